//! What keeps a running node's data whole: threads that repair the log, and one that slowly
//! reads everything, so that damage is found while peers still hold sound copies.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use forewarn_disk::Priority;
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_recovery::Hole;
use forewarn_recovery::{Standing, supports};
use forewarn_store::Checkpoint;
use forewarn_types::alarm::{Alarm, Code};
use metrics::gauge;

use crate::base::blocks_before;
use crate::pace::Pace;
use crate::protocol::Part;
use crate::serve::Server;
use crate::unreadable::parts::Watch;
use crate::{Site, folder, log};

const REPAIR_POLL: Duration = Duration::from_millis(200);
const POLL: Duration = Duration::from_secs(1);
/// After each pass, so that a small node is not read without end.
const SCRUB_PAUSE: Duration = Duration::from_secs(10);

/// The code of its alarm, and what it does.
pub(crate) type Job = (Code, &'static str);

const SCRUBBING: Job = (Code::ScrubFailing, "looking for damage");
const REPAIRING: Job = (Code::RepairFailing, "repairing the log");
const REPLACING: Job = (Code::RepairFailing, "replacing a file");
const ROLL_CALL: Job = (Code::ScrubFailing, "looking for missing files");
const PATROL: Job = (Code::ScrubFailing, "looking for lost files");

/// Goes round the segments that are `left`, from the newest, and has the log note any that is lost or empty.
/// Nothing else may read an old one for years.
fn patrol(log: &LogReader, left: &mut Vec<u64>) -> Result<()> {
    /// As many damaged segments as the log remembers.
    const PER_ROUND: usize = 64;
    if left.is_empty() {
        *left = log.segments();
    }
    for first in (log.all_damage().len()..PER_ROUND).map_while(|_| left.pop()) {
        let is_lost = match log.segment_path(first).symlink_metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => true,
            file => file?.len() == 0,
        };
        if is_lost {
            drop(log.verify_segment(first, |_| {}));
        }
    }
    Ok(())
}

enum File<'a> {
    Part { dir: &'a Path, part: Part },
    Segment { first: u64 },
    Index,
}

impl Site {
    /// Serves peers that need a copy, as `standing` describes this node.
    pub fn serve(
        self: &Arc<Self>,
        ledger: Ledger,
        log: &LogReader,
        standing: impl Fn() -> Standing + Send + Sync + 'static,
    ) {
        let log = log.with_priority(Priority::Background);
        let server = Server { site: self.clone(), ledger, log, standing: Box::new(standing) };
        self.peers.serve(move |from, call| server.serve(from, call));
    }

    /// Starts threads that last as long as the process. The log is repaired in place. A damaged part
    /// of the store is unlinked and `must_reopen` called, as it is for a missing file: the node should stop using the ledger,
    /// and the next [`Site::recover`] fetches what is missing.
    pub fn keep_up(
        self: &Arc<Self>,
        ledger: &Ledger,
        log: &LogReader,
        must_reopen: impl Fn() + Send + Sync + 'static,
    ) -> std::io::Result<()> {
        let (site, must_reopen) = (self.clone(), Arc::new(must_reopen));
        let (reopen, restart) = (must_reopen.clone(), must_reopen.clone());
        let on_damage = Arc::new(move |error: &forewarn_store::Error| {
            if site.discard_damaged(error) {
                must_reopen();
            }
        });
        let alarm = on_damage.clone();
        ledger.store().on_damage(move |error| alarm(error));

        let (reader, store, replace) =
            (log.with_priority(Priority::Query), ledger.store().clone(), restart.clone());
        let mut links = log::Links::of(self, log);
        self.repeat("log-repair", REPAIRING, REPAIR_POLL, move |site| {
            while let Some(index) = reader.damage() {
                let repaired = log::repair(site, &reader, index);
                if !supports(reader.base(), store.position(), blocks_before()) {
                    tracing::error!("the log no longer leads to the store, which will be copied");
                    replace();
                }
                let Err(error) = repaired else { continue };
                match site.leave_hole_if_forced(&reader, &store)? {
                    Hole::Stays => return Err(error),
                    Hole::Passed => {}
                    Hole::Noted => {
                        replace();
                        return Err(error);
                    }
                }
            }
            links.copy_one(site, &reader)
        })?;
        let mut watch = Watch::new(self);
        self.repeat("bad-sectors", REPLACING, REPAIR_POLL, move |site| {
            if site.recovery.has_found_entries()? || watch.look(site)? {
                restart();
            }
            Ok(())
        })?;
        let log = log.with_priority(Priority::Background);
        let (reader, report) = (log.clone(), on_damage.clone());
        self.repeat("roll-call", ROLL_CALL, POLL, move |site| {
            if reader.has_lost_its_end()? {
                tracing::error!("the log's last file is gone; it will be copied from peers");
                reopen();
            } else if reader.ends_in_a_bad_sector() {
                tracing::error!("the log ends in a bad sector; it will be repaired from peers");
                reopen();
            }
            site.call_roll(&*report)
        })?;
        let (reader, mut left) = (log.clone(), Vec::new());
        self.repeat("log-patrol", PATROL, POLL, move |_| patrol(&reader, &mut left))?;
        if self.upkeep.scrub_rate.as_u64() > 0 {
            let ledger = ledger.clone();
            self.repeat("scrub", SCRUBBING, POLL, move |site| {
                site.scrub(&ledger, &log, &*on_damage).map(|()| thread::sleep(SCRUB_PAUSE))
            })?;
        }
        Ok(())
    }

    /// What is failing, for the operator. The node still commits, and serves what it can read.
    pub fn warnings(&self) -> Vec<Alarm> {
        self.failing.lock().values().cloned().collect()
    }

    /// Keeps a job's failure among the warnings until the job works, and logs each new one once.
    pub(crate) fn note(&self, job: Job, outcome: Result<()>) {
        let mut failing = self.failing.lock();
        match outcome.map_err(|error| crate::alarms::of_job(job, &error)) {
            Ok(()) => drop(failing.remove(&job)),
            Err(alarm) if failing.get(&job) == Some(&alarm) => {}
            Err(alarm) => {
                tracing::error!("{alarm}. It will be tried again");
                failing.insert(job, alarm);
            }
        }
        gauge!("forewarn_upkeep_failing").set(failing.len() as f64);
    }

    /// Does `work` after each `pause`.
    pub(crate) fn repeat(
        self: &Arc<Self>,
        thread_name: &str,
        job: Job,
        pause: Duration,
        mut work: impl FnMut(&Self) -> Result<()> + Send + 'static,
    ) -> std::io::Result<()> {
        let site = self.clone();
        let run = move || {
            loop {
                thread::sleep(pause);
                site.note(job, work(&site));
            }
        };
        thread::Builder::new().name(thread_name.into()).spawn(run).map(drop)
    }

    /// An open store goes on reading files that are gone, and would find out only at its next start.
    fn call_roll(&self, on_damage: &dyn Fn(&forewarn_store::Error)) -> Result<()> {
        let missing = |path: PathBuf| {
            let cause = "the file is missing or cut short";
            on_damage(&forewarn_store::Error::Damaged { path: path.into(), offset: 0, cause });
        };
        let (genesis, store) = (&self.folders.genesis, &self.folders.store);
        let manifests = [genesis, store].map(|dir| dir.join(folder::MANIFEST));
        for path in manifests.into_iter().chain([self.folders.genesis_record()]) {
            if !path.try_exists()? {
                missing(path);
            }
        }
        let listed = |dir| Checkpoint::read(dir).inspect_err(on_damage).map(folder::parts);
        for dir in [genesis, store] {
            for part in listed(dir)? {
                let path = dir.join(&part.name);
                let is_whole = match path.metadata() {
                    Err(error) if error.kind() == ErrorKind::NotFound => false,
                    file => file?.len() == part.bytes,
                };
                // In this order, since a merge removes a part only once no manifest names it.
                if !is_whole && listed(dir)?.contains(&part) {
                    missing(path);
                }
            }
        }
        Ok(())
    }

    /// One pass. It starts at a random place, so frequent restarts do not leave the end unread.
    fn scrub(
        &self,
        ledger: &Ledger,
        log: &LogReader,
        on_damage: &dyn Fn(&forewarn_store::Error),
    ) -> Result<()> {
        let mut pace = Pace::new(self.upkeep.scrub_rate.as_u64());
        let listed = |dir| Checkpoint::read(dir).inspect_err(on_damage).map(folder::parts);
        let mut parts = BTreeMap::new();
        for dir in [&self.folders.genesis, &self.folders.store] {
            for part in listed(dir)? {
                // A part in both folders is one file, unless a copy of the node has split it.
                let inode = dir.join(&part.name).metadata().map(|file| file.ino()).ok();
                parts.insert((part.name.clone(), inode), File::Part { dir, part });
            }
        }
        // Nothing else fails a pass, and the rest of it may take days.
        self.note(SCRUBBING, Ok(()));
        let segments = log.segments().into_iter().map(|first| File::Segment { first });
        let mut files: Vec<_> = parts.into_values().chain(segments).chain([File::Index]).collect();
        let start = rand::random_range(0..files.len());
        files.rotate_left(start);
        for file in files {
            match file {
                File::Part { dir, part } => {
                    // One that a merge removes meanwhile fails too, but not as damaged.
                    let path = dir.join(&part.name);
                    if folder::holds(dir, &part) {
                        let checked =
                            forewarn_store::check_part(&self.disk, &path, |it| pace.pay(it));
                        checked.unwrap_or_else(|error| on_damage(&error));
                    }
                }
                File::Index => ledger.index().scrub(rand::random(), |it| pace.pay(it)),
                // The reader notes any damage for the repairing thread.
                File::Segment { first } => drop(log.verify_segment(first, |it| pace.pay(it))),
            }
        }
        Ok(())
    }
}
