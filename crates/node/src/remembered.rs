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

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{io, thread};

use alloy_primitives::keccak256;
use forewarn_config::NodeFolder;
use forewarn_ledger::{Folders, Ledger};
use forewarn_log::{Log, LogReader};
use forewarn_peers::Credentials;
use forewarn_replication::{Origin, Witnessed};
use forewarn_types::{LogId, Niceness, NodeId};
use parking_lot::Mutex;

use crate::note_file;

const INTERVAL: Duration = Duration::from_millis(100);
/// Seldom enough that the log's own syncs hardly ever queue behind one.
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
const SETTLING: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct Remembered {
    path: PathBuf,
    /// In the checksum, since a restored cluster's folder may be copied over one of the lost cluster's.
    cluster: String,
    /// As this run found it.
    pub origin: Origin,
    /// Until then a folder that came as a copy does not call itself an original. The rest of a moved
    /// cluster may not have caught up yet, and would pass for old copies beside it.
    settled_at: Option<Instant>,
    /// By this run, or the default.
    told: Arc<Mutex<Witnessed>>,
    /// The same of each other node, as last heard in any run.
    witnessed: Arc<Mutex<BTreeMap<NodeId, Witnessed>>>,
}

impl Remembered {
    pub fn new(folder: &NodeFolder, credentials: &Credentials) -> Self {
        let mut this = Self::at(folder.remembered_file(), credentials.authority());
        this.origin = this.find_origin(Log::has_commit_mark(&Folders::new(&folder.data()).log));
        this
    }

    fn at(path: PathBuf, cluster: &str) -> Self {
        let (cluster, told, witnessed) = (cluster.into(), Arc::default(), Arc::default());
        let this =
            Self { path, cluster, origin: Origin::Unknown, settled_at: None, told, witnessed };
        *this.witnessed.lock() = this.recall_witnessed();
        this
    }

    pub fn told(&self) -> Witnessed {
        *self.told.lock()
    }

    pub fn witnessed(&self) -> BTreeMap<NodeId, Witnessed> {
        self.witnessed.lock().clone()
    }

    /// Takes note of what `node` has [told](Self::told), and returns whether that is news.
    pub fn witness(&self, node: NodeId, told: Witnessed) -> bool {
        told.noted.index > 0 && self.witnessed.lock().insert(node, told) != Some(told)
    }

    fn recall_witnessed(&self) -> BTreeMap<NodeId, Witnessed> {
        let text = note_file::read(&self.path);
        let line = text.split_inclusive('\n').nth(2).unwrap_or_default();
        let numbers = Vec::from_iter(line.split(' ').map_while(|it| it.parse::<u64>().ok()));
        let id = |term, index| LogId { term, index };
        let entry = |it: &[u64; 5]| {
            (it[0] as NodeId, Witnessed { noted: id(it[1], it[2]), applied: id(it[3], it[4]) })
        };
        let all = numbers.as_chunks().0.iter().map(entry).collect();
        if line == self.witnessing(&all) { all } else { BTreeMap::new() }
    }

    /// The default if there is no sound note.
    pub fn recall(&self) -> LogId {
        let text = note_file::read(&self.path);
        let mut numbers = text.split(' ').map(|number| number.parse().ok());
        let mut next = || numbers.next().flatten().unwrap_or(0);
        let id = LogId { term: next(), index: next() };
        if text.starts_with(&self.note(id)) { id } else { LogId::default() }
    }

    /// `has_run` if the rest of the folder shows that there was once a note.
    fn find_origin(&self, has_run: bool) -> Origin {
        if has_run && matches!(self.path.try_exists(), Ok(false)) {
            return Origin::Copy;
        }
        let text = note_file::read(&self.path);
        let line = text.split_inclusive('\n').nth(1).unwrap_or_default();
        let noted = line.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0);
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
        self.settled_at = (self.origin == Origin::Copy).then(|| Instant::now() + SETTLING);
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
                let syncs = sync_at <= Instant::now();
                if syncs {
                    sync_at = Instant::now() + SYNC_INTERVAL;
                }
                if let Err(error) = self.overwrite(log.shape().id_at(applied), syncs)
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::warn!("cannot write {}: {error}", self.path.display());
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

    fn line(&self, numbers: String) -> String {
        format!("{numbers} {}\n", keccak256(format!("{numbers}{}", self.cluster)))
    }

    /// In Unix time, or 0 if the file system does not say.
    fn birth_ns(&self) -> u64 {
        let birth = self.path.metadata().and_then(|file| file.created()).unwrap_or(UNIX_EPOCH);
        birth.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_nanos() as u64)
    }

    fn overwrite(&self, id: LogId, syncs: bool) -> io::Result<()> {
        self.told.lock().applied = id;
        let is_settling = self.settled_at.is_some_and(|at| Instant::now() < at);
        let note = self.note(id) + &self.dating(self.birth_ns(), is_settling);
        let file = note_file::overwrite(&self.path, &(note + &self.witnessing(&self.witnessed())))?;
        if syncs {
            file.sync_data()?;
            self.told.lock().noted = id;
        }
        Ok(())
    }
}

#[test]
fn a_note_that_is_damaged_or_of_another_cluster_claims_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let of = |cluster: &str| Remembered::at(dir.path().join("note"), cluster);
    let (own, id) = (of("own"), LogId { term: 3, index: 77 });
    assert_eq!(own.recall(), LogId::default());
    own.overwrite(id, true).unwrap();
    assert_eq!([own.recall(), of("other").recall()], [id, LogId::default()]);
    for at in 0..own.note(id).len() {
        let mut bytes = own.note(id).into_bytes();
        bytes[at] ^= 1;
        std::fs::write(&own.path, bytes).unwrap();
        assert_eq!(own.recall(), LogId::default());
    }
    std::fs::write(&own.path, [0xff; 4096]).unwrap();
    own.overwrite(id, true).unwrap();
    assert_eq!(own.recall(), id);
}

#[test]
fn what_the_others_have_synced_outlasts_a_restart_unless_it_is_damaged() {
    let dir = tempfile::tempdir().unwrap();
    let start = || Remembered::at(dir.path().join("note"), "own");
    let (own, id) = (start(), LogId { term: 3, index: 77 });
    for noted in [LogId { term: 1 << 40, index: 5 }, id] {
        let heard = Witnessed { noted, applied: LogId { index: 90, ..noted } };
        assert!(own.witness(7, heard) && !own.witness(7, heard));
        assert!(!own.witness(7, Witnessed::default()));
        own.overwrite(id, false).unwrap();
        assert_eq!(start().witnessed(), [(7, heard)].into());
    }
    assert_eq!(own.told(), Witnessed { noted: LogId::default(), applied: id });
    let text = note_file::read(&own.path);
    std::fs::write(&own.path, text.replace("7 3 77 ", "7 3 78 ")).unwrap();
    assert_eq!((start().witnessed().len(), own.recall()), (0, id));
}
