//! Parts with a bad sector. A running node notes them and restarts in place, once a peer has sent a
//! sample and the device has read that back. The start then copies beside them, and opens with them
//! if it cannot.
//!
//! ```text
//! data/unreadable   their names, a line each, until they are replaced
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use forewarn_recovery::{Context, Failure, Result};
use forewarn_store::Checkpoint;

use super::PATIENCE;
use crate::donor::{Donor, Turns};
use crate::pool::Pool;
use crate::protocol::{Offer, Part};
use crate::{Site, folder};

/// Each sample costs its donor a checkpoint, so the pause doubles up to this.
const PAUSE_MAX: Duration = Duration::from_secs(60);
/// After a start that could not replace them. Each further try takes the node from its clients.
const PAUSE_AFTER_START: Duration = Duration::from_secs(600);

/// What a running node does about them.
pub struct Watch {
    turns: Turns,
    due: Instant,
    pause: Duration,
    failure: String,
}

/// What a start knows of them.
#[derive(Default)]
pub struct Suspects {
    /// When each will have failed for long enough.
    names: BTreeMap<String, Instant>,
    last: Vec<Part>,
}

impl Watch {
    pub fn new(site: &Site) -> Self {
        let pause = if site.note_file().exists() { PAUSE_AFTER_START } else { Duration::ZERO };
        let failure = "the last start could not copy it".into();
        Self { turns: Turns::default(), due: Instant::now() + pause, pause: PATIENCE, failure }
    }

    /// Whether the node should now restart.
    pub fn look(&mut self, site: &Site) -> Result<bool> {
        let failing = Vec::from_iter(site.disk.failing_reads(|_| true));
        let failing = Vec::from_iter(failing.iter().filter(|read| read.age() >= PATIENCE));
        if failing.is_empty() {
            return Ok(false);
        }
        let parts = site.parts_named(|name| failing.iter().any(|it| it.path().ends_with(name)));
        let Some(Part { name, .. }) = parts.first() else { return Ok(false) };
        if Instant::now() >= self.due {
            let Err(error) = self.turns.take(site, u64::MAX, |it| site.sample(it, &parts)) else {
                tracing::error!("{name} cannot be read; it will be replaced from a peer");
                (self.due, self.failure) = (Instant::now() + PAUSE_MAX, "the node restarts".into());
                return Ok(true);
            };
            (self.due, self.failure) = (Instant::now() + self.pause, format!("{error:#}"));
            self.pause = PAUSE_MAX.min(2 * self.pause);
        }
        Err(Failure::other(format_args!("{name} cannot be read, and {}", self.failure)))
    }
}

impl Suspects {
    pub fn noted(site: &Site) -> Self {
        let names = fs::read_to_string(site.note_file()).unwrap_or_default();
        let names = names.lines().map(|name| (name.into(), Instant::now())).collect();
        Self { names, ..Self::default() }
    }

    /// Those that cannot be read now.
    pub fn confirm(&mut self, site: &Site) -> &[Part] {
        // It may have been read by another link, such as the candidate's.
        for read in site.disk.failing_reads(|_| true) {
            let name = read.path().file_name().unwrap_or_default().to_string_lossy();
            self.names.entry(name.into()).or_insert(Instant::now() + PATIENCE);
        }
        let is_due = |name: &str| self.names.get(name).is_some_and(|due| *due <= Instant::now());
        let fails = |file: &PathBuf| forewarn_store::check_part(&site.disk, file, drop).is_err();
        let (parts, sound): (Vec<_>, Vec<_>) = site
            .parts_named(is_due)
            .into_iter()
            .partition(|it| site.files_of(it).iter().any(fails));
        sound.iter().for_each(|part| _ = self.names.remove(&part.name));
        self.last = parts;
        &self.last
    }

    /// As last confirmed.
    pub fn parts(&self) -> &[Part] {
        &self.last
    }

    /// For a store that has opened.
    pub fn settle(&self, site: &Site) -> Result<()> {
        match self.last.is_empty() {
            true => folder::remove(&site.disk, &site.note_file()),
            // A full disk is no reason not to start.
            false => site.note_unreadable(&self.last).or(Ok(())),
        }
    }
}

impl Site {
    /// The part's links in the genesis and the store.
    pub(crate) fn files_of(&self, part: &Part) -> Vec<PathBuf> {
        let files = [&self.folders.genesis, &self.folders.store].map(|dir| dir.join(&part.name));
        files.into_iter().filter(|file| file.exists()).collect()
    }

    /// Gives up an unreadable part as damaged, and so its store.
    pub(crate) fn make_room(&self, unreadable: &[Part]) {
        let is_own = |part: &&Part| !folder::holds(&self.folders.genesis, part);
        if let Some(Part { name, .. }) = unreadable.iter().find(is_own) {
            let (path, cause) = (self.folders.store.join(name).into(), "it cannot be read");
            self.discard_damaged(&forewarn_store::Error::Damaged { path, offset: 0, cause });
        }
    }

    fn parts_named(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<Part> {
        let dirs = [&self.folders.genesis, &self.folders.store].into_iter();
        let parts = dirs.flat_map(|dir| Checkpoint::read(dir)).flat_map(folder::parts);
        Vec::from_iter(parts.filter(|part| is_wanted(&part.name)).collect::<BTreeSet<_>>())
    }

    /// Fetches those of `parts` that `donor` has, and notes them all. With none, it takes a part of the
    /// genesis: a file that the donor has just written would say little of its disk.
    fn sample(&self, mut donor: Donor, parts: &[Part]) -> Result<()> {
        let Offer { genesis, store, .. } = donor.offer()?;
        let offered = || genesis.parts.iter().chain(&store.parts);
        let mut wanted = BTreeSet::from_iter(offered().filter(|it| parts.contains(it)).cloned());
        if wanted.is_empty() {
            let best = offered().min_by_key(|it| (!genesis.parts.contains(it), it.bytes));
            wanted.extend(best.cloned());
        }
        let pool = Pool::open(&self.disk, self.pool(), Some(&self.folders), &wanted)?;
        pool.distrust(&Vec::from_iter(wanted.iter().flat_map(|part| self.files_of(part))))?;
        pool.fill(&mut donor, &wanted, |_| Vec::new())?;
        self.note_unreadable(parts)
    }

    fn note_unreadable(&self, parts: &[Part]) -> Result<()> {
        let names = String::from_iter(parts.iter().map(|part| format!("{}\n", part.name)));
        self.disk.replace(self.note_file(), names.as_bytes()).context("cannot note that")
    }

    fn note_file(&self) -> PathBuf {
        self.data.join("unreadable")
    }
}
