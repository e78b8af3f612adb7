//! What keeps a running node's data whole: threads that mend and archive the log, and one that
//! slowly reads everything, so that damage is found while peers still hold sound copies.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use forewarn_disk::Priority;
use forewarn_ledger::Ledger;
use forewarn_log::LogReader;
use forewarn_store::Checkpoint;

use crate::pace::Pace;
use crate::protocol::Standing;
use crate::serve::Server;
use crate::{Site, folder, log};

const REPAIR_POLL: Duration = Duration::from_millis(200);
const ARCHIVE_POLL: Duration = Duration::from_secs(1);
/// Before each pass, so that a small node is not read without end, and a starting one not at all.
const SCRUB_PAUSE: Duration = Duration::from_secs(10);

enum File {
    Part(PathBuf),
    Segment { first: u64 },
}

impl Site {
    /// Serves peers that need a copy, as `standing` describes this node.
    pub fn serve(
        self: &Arc<Self>,
        ledger: Ledger,
        log: &LogReader,
        standing: impl Fn() -> Standing + Send + Sync + 'static,
    ) -> Arc<Server> {
        let log = log.with_priority(Priority::Background);
        let server =
            Arc::new(Server { site: self.clone(), ledger, log, standing: Box::new(standing) });
        let for_peers = server.clone();
        self.peers.serve(move |from, call| for_peers.serve(from, call));
        server
    }

    /// Starts threads that last as long as the process. The log is mended in place. A damaged part
    /// of the store is unlinked and `must_reopen` called: the node should stop using the ledger,
    /// and the next [`Site::open`] fetches what is missing.
    pub fn keep_up(
        self: &Arc<Self>,
        ledger: &Ledger,
        log: &LogReader,
        must_reopen: impl Fn() + Send + Sync + 'static,
    ) -> std::io::Result<()> {
        let site = self.clone();
        let on_damage = Arc::new(move |error: &forewarn_store::Error| {
            if site.discard_damaged(error) {
                must_reopen();
            }
        });
        let alarm = on_damage.clone();
        ledger.store().on_damage(move |error| alarm(error));

        let (site, reader) = (self.clone(), log.with_priority(Priority::Query));
        repeat("log-repair", REPAIR_POLL, move || match reader.damage() {
            Some(index) => log::repair(&site, &reader, index),
            None => Ok(()),
        })?;
        let log = log.with_priority(Priority::Background);
        if let Some(archive) = &self.upkeep.archive {
            // A folder for each node, so that several can share a volume.
            let archive = archive.join(format!("node-{}", self.peers.id()));
            let (upkeep, ledger, log) = (self.upkeep.clone(), ledger.clone(), log.clone());
            let kept = (upkeep.archive_after.as_u64() / upkeep.segment.as_u64()) as usize;
            repeat("log-archive", ARCHIVE_POLL, move || {
                // Not its parents: a volume that is not mounted must not be stood in for.
                if !archive.is_dir() {
                    fs::create_dir(&archive)
                        .map_err(|error| anyhow::anyhow!("{}: {error}", archive.display()))?;
                }
                let mut pace = Pace::new(upkeep.copy_rate.as_u64());
                while log.archive_one(&archive, ledger.position().index, kept, |it| pace.pay(it))? {
                }
                Ok(())
            })?;
        }
        if self.upkeep.scrub_rate.as_u64() > 0 {
            let site = self.clone();
            repeat("scrub", SCRUB_PAUSE, move || site.scrub(&log, &*on_damage))?;
        }
        Ok(())
    }

    /// One pass. It starts at a random place, so frequent restarts do not leave the end unread.
    fn scrub(&self, log: &LogReader, on_damage: &dyn Fn(&forewarn_store::Error)) -> Result<()> {
        let mut pace = Pace::new(self.upkeep.scrub_rate.as_u64());
        let mut paths = BTreeMap::new();
        for dir in [&self.folders.genesis, &self.folders.store] {
            let parts = folder::parts(Checkpoint::read(dir).inspect_err(on_damage)?);
            paths.extend(parts.into_iter().map(|part| (part.name.clone(), dir.join(part.name))));
        }
        let segments = log.segments().into_iter().map(|first| File::Segment { first });
        let mut files: Vec<_> = paths.into_values().map(File::Part).chain(segments).collect();
        let start = rand::random_range(0..files.len());
        files.rotate_left(start);
        for file in files {
            match file {
                File::Part(part) => {
                    // One that a merge has since removed fails too, but not as damaged.
                    let checked = forewarn_store::check_part(&self.disk, &part, |it| pace.pay(it));
                    checked.unwrap_or_else(|error| on_damage(&error));
                }
                // The reader notes any damage for the repairing thread.
                File::Segment { first } => drop(log.verify_segment(first, |it| pace.pay(it))),
            }
        }
        Ok(())
    }
}

/// Does `work` after each `pause`, and logs each new kind of failure once.
fn repeat(
    name: &'static str,
    pause: Duration,
    mut work: impl FnMut() -> Result<()> + Send + 'static,
) -> std::io::Result<()> {
    let mut last_failure = None;
    let run = move || {
        loop {
            thread::sleep(pause);
            let failure = work().err().map(|error| format!("{error:#}"));
            if let Some(new) = failure.as_ref().filter(|_| failure != last_failure) {
                tracing::warn!("{name} failed, and will try again: {new}");
            }
            last_failure = failure;
        }
    };
    thread::Builder::new().name(name.into()).spawn(run).map(drop)
}
