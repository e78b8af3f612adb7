//! Moves a running node's base: up to its floor, or down until it holds all that no archive does.
//! [`Needs`] has the rule.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use forewarn_archive::Saved;
use forewarn_cluster::archives::Cover;
use forewarn_disk::Priority;
use forewarn_ledger::Ledger;
use forewarn_log::{Disowned, LogReader};
use forewarn_recovery::{BackWriter, Failure, Needs, Reach, Standing, fetch_back, holds};
use forewarn_store::Checkpoint;
use forewarn_types::alarm;
use forewarn_types::alarm::{Alarm, Code};
use forewarn_types::{Position, start_thread};
use metrics::gauge;

use crate::donor::{self, Donor, blocking};
use crate::upkeep::Job;
use crate::{Pace, Report, Site};

const TRIMMING: Job = (Code::RepairFailing, "trimming the log");
const COUNTING: Job = (Code::ArchiveUnshared, "trimming the log");
const COPYING: Job = (Code::RepairFailing, "copying history");
const POLL: Duration = Duration::from_millis(200);
/// Between searches that find nothing to copy.
const SEARCH_PAUSE: Duration = Duration::from_secs(2);
/// Segments that are dropped at once, so that all their blocks have only just been seen in the archives.
const TRIMMED_MAX: usize = 256;
/// Each has up to about 4 MiB.
const STRETCHES_AHEAD: usize = 2;

/// A node's archives, as its log needs them. The first three calls do no I/O.
pub trait Archived: Send + Sync {
    fn cover(&self) -> Cover;

    /// Why the archives that it names can never make a period safe, with the ways on.
    fn why_never_safe(&self) -> Option<&'static str>;

    /// What each archive that it can read holds, those of other nodes among them.
    fn saved(&self) -> Vec<Saved>;

    /// See [`forewarn_archive::sees_safe`].
    fn sees_safe(&self, blocks: RangeInclusive<u64>) -> bool;

    /// If no log can hold `period`, which has the last block before `base`, it copies all that the log lacks to
    /// the node's annex. Returns whether it did.
    fn annex(&self, base: Position, period: u64) -> forewarn_archive::Result<bool>;
}

/// See [`forewarn_recovery::supports`].
pub(crate) fn blocks_before() -> u64 {
    u64::MAX - Ledger::first_to_open(Position { index: u64::MAX, block: u64::MAX })
}

impl Site {
    /// For the life of the process, once the node has caught up: an old state may name archives that have
    /// since been lost.
    pub fn keep_base(
        self: &std::sync::Arc<Self>,
        ledger: &Ledger,
        log: &LogReader,
        checked_block: impl Fn() -> u64 + Send + 'static,
    ) -> std::io::Result<()> {
        let (ledger, log) = (ledger.clone(), log.with_priority(Priority::Background));
        // Before the node serves, and so might pass for healthy.
        log.check_start();
        self.lack_of_history(&log);
        let mut disowned = log.disowned();
        let (mut trimmed, mut search_at) = (None, Instant::now());
        self.repeat("log-base", TRIMMING, POLL, move |site| {
            gauge!("forewarn_log_base_block").set(log.base().block as f64);
            if holds(log.base(), site.cover().stored) {
                *site.has_peer_with_more.lock() = Some(false);
                site.note(COPYING, Ok(()));
            } else if Instant::now() >= search_at {
                site.take_back(&log, &mut disowned);
                let copied = site.copy_history(&log, &mut disowned);
                site.note(COPYING, copied.and(site.copy_from_volumes(&log, &mut disowned)));
                (trimmed, search_at) = (None, Instant::now() + SEARCH_PAUSE);
            }
            site.note(COUNTING, site.ensure_enough_archives(&log));
            let mut needs = site.needs(&ledger, checked_block());
            let wanted = needs.floor(&log.starts()).map_or(0, |after| after.block + 1);
            needs.unfinished_block =
                needs.unfinished_block.min(ledger.state().needs_log_from(wanted));
            let starts = log.starts();
            let floor = needs
                .floor(&starts)
                .map(|it| starts.get(TRIMMED_MAX).map_or(it, |most| it.min(*most)));
            // The entries after a block are in the period of the next.
            let is_seen = |after: &Position| {
                site.archived
                    .get()
                    .is_some_and(|it| it.sees_safe(starts[0].block + 1..=after.block + 1))
            };
            if let Some(after) = floor.filter(|it| floor != trimmed && is_seen(it)) {
                log.trim(after)?;
                // The genesis state is history too. It is made again by undoing the archives' blocks,
                // unless one had a wrong old value.
                if after.block > 0 && ledger.store().tie().is_some_and(|it| it.corrected == 0) {
                    Checkpoint::hollow(&site.folders.genesis)?;
                    ledger.close_genesis();
                }
                trimmed = floor;
            }
            Ok(())
        })
    }

    /// While there is one, the node counts as a fault for history. An archive that fails has an alarm of its
    /// own, so what was dropped on its word is missed only if some peer still has it.
    pub fn lack_of_history(&self, log: &LogReader) -> Option<Alarm> {
        let (base, archived) = (log.base(), self.cover().held);
        let (is_lacking, has_donor) = (!holds(base, archived), *self.has_peer_with_more.lock());
        self.is_copying_history.store(is_lacking && has_donor != Some(false), Relaxed);
        // Until the first search has ended, any peer may have more.
        let may_have_donor = has_donor.unwrap_or_else(|| !holds(base, self.cover().stored));
        let lacking = (is_lacking || may_have_donor).then_some(base.block);
        log.lost_start().filter(|it| *it > archived).or(lacking).map(|last_block| {
            alarm!(
                HistoryIncomplete,
                "this node lacks blocks up to {} that none of its archives safely holds, and copies them from \
                 any peer that has them",
                last_block
            )
        })
    }

    /// Whether a peer could answer reads that this node cannot, as of the last [`Self::lack_of_history`].
    pub fn is_copying_history(&self) -> bool {
        self.is_copying_history.load(Relaxed)
    }

    /// Whether a peer has dropped the entry after `index`.
    pub fn is_dropped_by_a_peer(&self, index: u64) -> bool {
        let donors = donor::search(self, u64::MAX, Standing::Recovering, Reach::All);
        donors.iter().any(|it| it.description.base.index > index)
    }

    pub(crate) fn cover(&self) -> Cover {
        self.archived.get().map(|it| it.cover()).unwrap_or_default()
    }

    fn needs(&self, ledger: &Ledger, checked_block: u64) -> Needs {
        // In this order, since a pin that comes later is no older than this.
        let saved = ledger.store().saved();
        Needs {
            safe_block: self.cover().safe,
            store: self.pins.oldest().map_or(saved, |it| it.min(saved)),
            blocks_before: blocks_before(),
            unfinished_block: checked_block.min(ledger.needs_log_from()),
            window_segments: self.window_segments(),
        }
    }

    /// Fails once the log has outgrown its window, if these settings can never make a period safe. Only the
    /// operator knows whether one place may have the only copy.
    fn ensure_enough_archives(&self, log: &LogReader) -> Result<()> {
        match self.archived.get().and_then(|it| it.why_never_safe()) {
            Some(why) if log.starts().len() > self.window_segments() + 1 => bail!(why),
            _ => Ok(()),
        }
    }

    /// Opening the log reads the newest sealed segment, so that one always stays.
    fn window_segments(&self) -> usize {
        (self.upkeep.archive_after.as_u64() / self.upkeep.segment.as_u64()).max(1) as usize
    }

    /// A file that cannot be read is copied like any history.
    fn take_back(&self, log: &LogReader, disowned: &mut Disowned) {
        let report = |error: &_| tracing::debug!("an old segment is not taken back: {error}");
        while !holds(log.base(), self.cover().stored)
            && disowned.take_back().inspect_err(report).unwrap_or(false)
        {
            gauge!("forewarn_log_base_block").set(log.base().block as f64);
        }
    }

    /// Newest first. What one donor lacks is asked of the next.
    fn copy_history(&self, log: &LogReader, disowned: &mut Disowned) -> Result<()> {
        let donors = donor::search(self, u64::MAX, Standing::Recovering, Reach::All);
        let least = donors.iter().map(|it| it.description.base.index).min().unwrap_or(u64::MAX);
        let wants = |first| first < log.base().index && !holds(log.base(), self.cover().stored);
        *self.has_peer_with_more.lock() = Some(wants(least));
        let (from, mut outcome) = (log.base().block, Ok(()));
        let mut report =
            Report::new("copying history", "blocks", from.saturating_sub(self.cover().stored));
        for mut donor in donors {
            while wants(donor.description.base.index) {
                let (base, until) = (log.base(), disowned.newest()?.unwrap_or_default());
                let moved = |base| report.show(from.saturating_sub(base));
                outcome = self.copy_from(&mut donor, log, until, moved);
                self.take_back(log, disowned);
                if outcome.is_err() || log.base() == base {
                    break;
                }
            }
        }
        *self.has_peer_with_more.lock() = Some(wants(least));
        // The donor may have trimmed what has become safe meanwhile.
        if wants(least) { outcome } else { Ok(()) }
    }

    /// [`forewarn_recovery::copy_back`] for each segment in turn, with entries arriving while the disk is
    /// waited for. It stops at `until`. `moved` gets the block of each new base.
    fn copy_from(
        &self,
        donor: &mut Donor,
        log: &LogReader,
        until: Position,
        mut moved: impl FnMut(u64) + Send,
    ) -> Result<()> {
        let (mut writer, mut end) = (BackWriter::new(donor.id, log), log.base());
        let (sender, fetched) = mpsc::sync_channel(STRETCHES_AHEAD);
        let write = move || {
            fetched.into_iter().try_for_each(|fetched| {
                writer.write(fetched)?;
                gauge!("forewarn_log_base_block").set(log.base().block as f64);
                moved(log.base().block);
                anyhow::Ok(())
            })
        };
        let mut fetch = |sender: mpsc::SyncSender<_>| {
            while donor.description.base.index.max(until.index) < end.index
                && !holds(end, self.cover().stored)
            {
                if self.upkeep.own_archive().is_some() {
                    self.ensure_room()?;
                }
                end =
                    blocking(fetch_back(donor, end, |it| sender.send(it).map_err(Failure::other)))?;
            }
            Ok(())
        };
        thread::scope(|scope| {
            let (writer, fetched) = (start_thread(scope, "copy-write", write), fetch(sender));
            writer.join().expect("a write does not panic").and(fetched)
        })
    }

    /// A node with no archive keeps all history in its log, though the others may have it only in their volumes.
    /// Each period becomes a segment.
    fn copy_from_volumes(&self, log: &LogReader, disowned: &mut Disowned) -> Result<()> {
        let Some(archived) = self.archived.get().filter(|_| self.upkeep.archive.is_empty()) else {
            return Ok(());
        };
        let (mut outcome, mut pace) = (Ok(()), Pace::new(self.upkeep.copy_rate.as_u64()));
        for saved in archived.saved() {
            while !holds(log.base(), self.cover().stored)
                && holds(log.base(), saved.last_sealed_block())
            {
                self.ensure_room()?;
                outcome = copy_period(&**archived, &saved, log, &mut pace);
                self.take_back(log, disowned);
                if outcome.is_err() {
                    break;
                }
                gauge!("forewarn_log_base_block").set(log.base().block as f64);
            }
        }
        outcome
    }

    /// For history that was on another volume, and may not fit on the node's own.
    pub(crate) fn ensure_room(&self) -> Result<()> {
        let volume = rustix::fs::statvfs(&self.folders.log)?;
        let reserve = self.upkeep.archive_after.max(self.upkeep.segment).as_u64();
        ensure!(
            volume.f_bavail > (reserve / volume.f_frsize.max(1)).min(volume.f_blocks / 10),
            "{} has too little room for old blocks",
            self.folders.log.display()
        );
        Ok(())
    }
}

/// Moves the base down to the start of its period, unless only the annex can hold that.
fn copy_period(
    archived: &dyn Archived,
    saved: &Saved,
    log: &LogReader,
    pace: &mut Pace,
) -> Result<()> {
    let base = log.base();
    let period = saved.periods_through(base.block.saturating_sub(1))?;
    if archived.annex(base, period)? {
        return Ok(());
    }
    let after = saved.start_of(period)?;
    let mut segment = log.begin_earlier(after)?;
    for entries in saved.entries_after(after.block) {
        let entries = entries?.into_iter().map(|it| it.entry);
        let entries = entries.inspect(|it| pace.pay(it.weight_bytes() as u64));
        segment.append(&Vec::from_iter(entries.take_while(|it| it.id.index <= base.index)))?;
        if segment.lacking().is_empty() {
            break;
        }
    }
    Ok(segment.finish()?)
}
