//! A recent entry that the node has applied, kept outside `data/`.
//!
//! An old copy of `data/` looks like a clean restart, and a majority of them like a power cut. Beside
//! this note such a log shows that it is old, and one note is enough to stop a muster that lacks its
//! entry. A note that is stale or torn only claims less.
//!
//! When the whole folder goes back, the note does too. So it also says when its own file was made, which
//! no copy of the file can imitate. A copy that leaves the note out shows itself by that.
//!
//! A snapshot of the volume imitates even that. So each node tells the others what it has synced here,
//! and what it has applied, and they note both in turn: any of them can then show that this disk has gone back.
//! Those that are away hear nothing, so each node also notes which have long been silent.
//!
//! A volume can go back while its machine stays up, which no power cut does. So the note is kept in
//! systemd's `$RUNTIME_DIRECTORY` too, and the later of the two counts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{env, io, thread};

use alloy_primitives::keccak256;
use anyhow::Context;
use forewarn_config::NodeFolder;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::{Log, LogReader};
use forewarn_peers::Credentials;
use forewarn_replication::{Options, Origin, Witnessed};
use forewarn_types::{LogId, Members, Niceness, NodeId, certificate_stamp};
use parking_lot::Mutex;

use crate::note_file;

const INTERVAL: Duration = Duration::from_millis(100);
/// Seldom enough that the log's own syncs hardly ever queue behind one.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
const SETTLING: Duration = Duration::from_secs(60);
/// Well over the time between the first and the last machine to stop in one power cut.
const LONG_SILENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub(crate) struct Remembered {
    id: NodeId,
    path: PathBuf,
    runtime_path: Option<PathBuf>,
    /// In the checksum, since a restored cluster's folder may be copied over one of the lost cluster's.
    cluster: String,
    /// The file at `path`, as this run found it.
    text: String,
    /// Its read failed, and it may have shown that the log is old.
    pub is_unread: bool,
    /// From the later note, or the default if neither is sound.
    recalled: LogId,
    missed: BTreeSet<NodeId>,
    origin: Arc<OnceLock<Origin>>,
    /// Until then a folder that came as a copy does not call itself an original. The rest of a moved
    /// cluster may not have caught up yet, and would pass for old copies beside it.
    settled_at: Option<Instant>,
    /// By this run, or the default.
    told: Arc<Mutex<Witnessed>>,
    /// The same of each other node, as last heard in any run.
    witnessed: Arc<Mutex<BTreeMap<NodeId, Witnessed>>>,
    /// When that was, if in this run.
    heard_at: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
}

impl Remembered {
    /// It does not touch `data/`.
    pub fn new(folder: &NodeFolder, id: NodeId, credentials: &Credentials) -> Self {
        let cluster = credentials.authority();
        let name = format!("remembered-{}-{id}", certificate_stamp(cluster.as_bytes()));
        let runtime =
            env::var_os("RUNTIME_DIRECTORY").and_then(|all| env::split_paths(&all).next());
        let runtime_path = runtime.filter(|dir| dir.is_absolute()).map(|dir| dir.join(name));
        Self { id, ..Self::at(folder.remembered_file(), runtime_path, cluster) }
    }

    fn at(path: PathBuf, runtime_path: Option<PathBuf>, cluster: &str) -> Self {
        let mut is_unread = false;
        let mut read = |path: &PathBuf| {
            note_file::read(path).unwrap_or_else(|error| {
                let path = path.display();
                tracing::error!("cannot read {path}, so this disk counts as emptied: {error}");
                is_unread = true;
                String::new()
            })
        };
        let (text, copy) = (read(&path), runtime_path.as_ref().map(read).unwrap_or_default());
        let cluster = cluster.into();
        let this = Self { path, runtime_path, cluster, text, is_unread, ..Self::default() };
        let later = if this.recall(&copy) > this.recall(&this.text) { &copy } else { &this.text };
        *this.witnessed.lock() = this.recall_witnessed(later);
        Self { recalled: this.recall(later), missed: this.recall_missed(later), ..this }
    }

    /// What the notes say of earlier runs.
    pub fn past(&self) -> Options {
        let (witnessed, missed) = (self.witnessed(), self.missed.clone());
        Options { remembered: self.recalled, witnessed, missed, ..Options::default() }
    }

    pub fn told(&self) -> Witnessed {
        *self.told.lock()
    }

    fn witnessed(&self) -> BTreeMap<NodeId, Witnessed> {
        self.witnessed.lock().clone()
    }

    /// Takes note of what `node` has [told](Self::told), and returns whether that is news.
    pub fn witness(&self, node: NodeId, told: Witnessed) -> bool {
        if told.noted.index == 0 {
            return false;
        }
        self.heard_at.lock().insert(node, Instant::now());
        self.witnessed.lock().insert(node, told) != Some(told)
    }

    /// Those that had long been silent when a majority was last heard, and so are a minority. This node has
    /// listened `since` then.
    fn missed_among(&self, members: &Members, since: Instant) -> BTreeSet<NodeId> {
        let mut heard = self.heard_at.lock().clone();
        heard.insert(self.id, Instant::now());
        let at = |id| heard.get(&id).map_or(since, |at| since.max(*at));
        let outlived = |id| members.ids().filter(|&it| at(it) > at(id) + LONG_SILENCE).count();
        members.ids().filter(|&id| outlived(id) >= members.majority()).collect()
    }

    fn recall(&self, text: &str) -> LogId {
        let (line, numbers) = nth_line(text, 0);
        let id = numbers.first_chunk().map(|&[term, index]| LogId { term, index });
        id.filter(|id| line == self.note(*id)).unwrap_or_default()
    }

    fn recall_witnessed(&self, text: &str) -> BTreeMap<NodeId, Witnessed> {
        let (line, numbers) = nth_line(text, 2);
        let id = |term, index| LogId { term, index };
        let entry = |it: &[u64; 5]| {
            (it[0] as NodeId, Witnessed { noted: id(it[1], it[2]), applied: id(it[3], it[4]) })
        };
        let all = numbers.as_chunks().0.iter().map(entry).collect();
        if line == self.witnessing(&all) { all } else { BTreeMap::new() }
    }

    fn recall_missed(&self, text: &str) -> BTreeSet<NodeId> {
        let (line, numbers) = nth_line(text, 3);
        let all = numbers.into_iter().map(|it| it as NodeId).collect();
        if line == self.missing(&all) { all } else { BTreeSet::new() }
    }

    /// As this run found it. The first call reads `data/`.
    pub fn origin(&self, folder: &NodeFolder) -> Origin {
        let log = Folders::new(&folder.data()).log;
        let has_run = || Log::has_commit_mark(&log) || Log::has_damaged_mark(&log);
        *self.origin.get_or_init(|| self.find_origin(has_run()))
    }

    /// `has_run` if the rest of the folder shows that there was once a note.
    fn find_origin(&self, has_run: bool) -> Origin {
        if has_run && matches!(self.path.try_exists(), Ok(false)) {
            return Origin::Copy;
        }
        let (line, numbers) = nth_line(&self.text, 1);
        let noted = numbers.first().copied().unwrap_or(0);
        let is_settling = [false, true].into_iter().find(|it| line == self.dating(noted, *it));
        match (is_settling, self.birth_ns()) {
            (None, _) | (_, 0) => Origin::Unknown,
            (_, birth) if ![0, birth].contains(&noted) => Origin::Copy,
            (Some(false), birth) if birth == noted => Origin::Original,
            (Some(true), birth) if birth == noted => Origin::Settling,
            _ => Origin::Unknown,
        }
    }

    /// For a node that has just caught up. What it remembered until now, the cluster either holds or
    /// was forced to give up.
    pub fn keep(mut self, log: LogReader, ledger: Ledger) -> io::Result<()> {
        let began = Instant::now();
        self.settled_at = (self.origin.get() == Some(&Origin::Copy)).then(|| began + SETTLING);
        self.missed.clear();
        // Before the node serves, so that no copy of its folder lacks the note. The first write may make
        // the file, and only the second can then date it. A failure is met again, and reported, below.
        for _ in 0..2 {
            let _ = self.overwrite(log.shape().id_at(ledger.position().index), false);
        }
        let keep = move || {
            Niceness::Upkeep.set();
            let (mut sync_at, mut has_warned) = (Instant::now(), false);
            loop {
                let applied = ledger.position().index;
                let shape = log.shape();
                let missed = self.missed_among(shape.voters(), began);
                // A power cut must not bring back the absence of a member that has returned.
                let syncs = sync_at <= Instant::now() || missed != self.missed;
                self.missed = missed;
                if syncs {
                    sync_at = Instant::now() + SYNC_INTERVAL;
                }
                if let Err(error) = self.overwrite(shape.id_at(applied), syncs)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!("cannot write what this node remembers: {error:#}");
                }
                thread::sleep(INTERVAL);
            }
        };
        thread::Builder::new().name("remembered".into()).spawn(keep).map(drop)
    }

    /// Always of one length.
    fn note(&self, LogId { term, index }: LogId) -> String {
        self.line(format!("{term:020} {index:020}"))
    }

    fn dating(&self, birth_ns: u64, is_settling: bool) -> String {
        self.line(format!("{birth_ns:020} {}", u8::from(is_settling)))
    }

    fn witnessing(&self, all: &BTreeMap<NodeId, Witnessed>) -> String {
        let each = all.iter().map(|(node, Witnessed { noted, applied })| {
            format!("{node} {} {} {} {}", noted.term, noted.index, applied.term, applied.index)
        });
        self.line(Vec::from_iter(each).join(" "))
    }

    fn missing(&self, all: &BTreeSet<NodeId>) -> String {
        self.line(Vec::from_iter(all.iter().map(NodeId::to_string)).join(" "))
    }

    fn line(&self, numbers: String) -> String {
        format!("{numbers} {}\n", keccak256(format!("{numbers}{}", self.cluster)))
    }

    /// In Unix time, or 0 if the file system does not say.
    fn birth_ns(&self) -> u64 {
        let birth = self.path.metadata().and_then(|file| file.created()).unwrap_or(UNIX_EPOCH);
        birth.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
    }

    fn overwrite(&self, id: LogId, syncs: bool) -> anyhow::Result<()> {
        self.told.lock().applied = id;
        let is_settling = self.settled_at.is_some_and(|at| Instant::now() < at);
        let note = self.note(id) + &self.dating(self.birth_ns(), is_settling);
        let note = note + &self.witnessing(&self.witnessed()) + &self.missing(&self.missed);
        let write = |path: &PathBuf| {
            note_file::overwrite(path, &note).with_context(|| path.display().to_string())
        };
        let copied = self.runtime_path.as_ref().map(write).transpose();
        let file = write(&self.path)?;
        if syncs {
            file.sync_data()?;
            self.told.lock().noted = id;
        }
        copied.map(drop)
    }
}

/// With the numbers that it begins with.
fn nth_line(text: &str, nth: usize) -> (&str, Vec<u64>) {
    let line = text.split_inclusive('\n').nth(nth).unwrap_or_default();
    (line, line.split(' ').map_while(|it| it.parse().ok()).collect())
}

#[test]
fn a_note_that_is_damaged_or_of_another_cluster_claims_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let of = |cluster: &str| Remembered::at(dir.path().join("note"), None, cluster);
    let (own, id) = (of("own"), LogId { term: 3, index: 77 });
    assert_eq!(of("own").recalled, LogId::default());
    own.overwrite(id, true).unwrap();
    assert_eq!([of("own").recalled, of("other").recalled], [id, LogId::default()]);
    for at in 0..own.note(id).len() {
        let mut bytes = own.note(id).into_bytes();
        bytes[at] ^= 1;
        std::fs::write(&own.path, bytes).unwrap();
        assert_eq!(of("own").recalled, LogId::default());
    }
    std::fs::write(&own.path, [0xff; 4096]).unwrap();
    own.overwrite(id, true).unwrap();
    assert_eq!(of("own").recalled, id);
}

#[test]
fn what_the_others_have_synced_outlasts_a_restart_unless_it_is_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let start = || Remembered::at(dir.path().join("note"), None, "own");
    let (own, id) = (start(), LogId { term: 3, index: 77 });
    for noted in [LogId { term: 1 << 40, index: 5 }, id] {
        let heard = Witnessed { noted, applied: LogId { index: 90, ..noted } };
        assert!(own.witness(7, heard) && !own.witness(7, heard));
        assert!(!own.witness(7, Witnessed::default()));
        own.overwrite(id, false).unwrap();
        assert_eq!(start().witnessed(), [(7, heard)].into());
    }
    assert_eq!(own.told(), Witnessed { noted: LogId::default(), applied: id });
    let text = note_file::read(&own.path).unwrap();
    std::fs::write(&own.path, text.replace("7 3 77 ", "7 3 78 ")).unwrap();
    assert_eq!((start().witnessed().len(), start().recalled), (0, id));
}

#[test]
fn only_members_that_a_majority_has_long_outlived_are_missed() {
    let members =
        Members((0..5).map(|id| forewarn_types::Member::new(id, String::new())).collect());
    let since = Instant::now() - 4 * LONG_SILENCE;
    let missed = |last_heard: [u32; 4]| {
        let own = Remembered::default();
        own.heard_at.lock().extend((1..).zip(last_heard.map(|it| since + it * LONG_SILENCE)));
        Vec::from_iter(own.missed_among(&members, since))
    };
    assert_eq!(missed([4, 4, 2, 0]), [3, 4]);
    assert_eq!(missed([4, 4, 3, 0]), [4]);
    // The rest lost power together, and two went on alone.
    assert!(missed([4, 1, 1, 1]).is_empty());
}
