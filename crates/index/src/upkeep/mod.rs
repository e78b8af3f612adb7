//! The work behind the applier: flushing, freezing, merging, summarising, and making again what is
//! lost. Each step looks at the view and does what it calls for, so a failure or a crash only delays it.

mod fetch;
mod freeze;
mod remake;
mod repair;
mod summarise;
mod watch;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use forewarn_types::alarm::Alarm;
use forewarn_types::{Niceness, alarm, start_thread};
use metrics::gauge;
use parking_lot::Mutex;

pub(crate) use self::freeze::Cutter;
use crate::cover::Family;
use crate::posting::Span;
use crate::view::Stretch;
use crate::{Chain, Error, Index, Leave, Result};

/// Between looks for work that nobody announces, and after a failure.
const PAUSE: Duration = Duration::from_millis(250);
const RETRIES_MAX: usize = 20;
/// Summaries that are made at once. A large one takes hours, and must not hold up the small ones.
const SUMMARISERS_MAX: usize = 6;

/// The index's threads. Dropping this closes the index, and waits for them.
pub struct Workers {
    index: Index,
    threads: Vec<JoinHandle<()>>,
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.index.close();
        // A thread that panicked has already said why.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Index {
    pub fn start(&self, chain: Arc<dyn Chain>) -> io::Result<Workers> {
        let mut workers = Workers { index: self.clone(), threads: Vec::new() };
        let (flusher, keeper) = (self.clone(), self.clone());
        let named = |name: &str| thread::Builder::new().name(name.into());
        workers.threads.push(named("index-flush").spawn(move || {
            flusher.repeat("writing it", || flusher.flush_sealed(u64::MAX).map(|()| false));
        })?);
        let (fetcher, log, mut settled) = (self.clone(), chain.clone(), None);
        workers.threads.push(named("index-fetch").spawn(move || {
            Niceness::LargeMerge.set();
            let follow = || Leave::Always.during(|| fetcher.follow_base(&*log, &mut settled));
            fetcher.repeat("fetching it", follow);
        })?);
        workers.threads.push(named("index-upkeep").spawn(move || keeper.keep_up(&*chain))?);
        Ok(workers)
    }

    /// How many blocks cannot be searched until their index is made again, as far as is known.
    pub fn lacking(&self) -> u64 {
        let view = self.view();
        let is_lacking = |(_, stretch): &(_, _)| match stretch {
            Stretch::Archived(periods) if view.is_before_span(periods) => false,
            // No wait brings those that are lost for good.
            Stretch::Archived(periods) => {
                let (lost, first) = (self.lost_for_good(), view.hashes_from().unwrap_or(0));
                (periods.start.max(first)..periods.end).any(|it| lost.binary_search(&it).is_err())
            }
            _ => matches!(stretch, Stretch::Gap),
        };
        let gaps = view.stretches(Family::Hashes).into_iter().filter(is_lacking);
        let given_up = self.beginning().after.block;
        let lengths = gaps.map(|(it, _)| it.length().min(it.last.block.saturating_sub(given_up)));
        let in_gaps: u64 = lengths.sum();
        let lost = self.pieces.lock().lost.len() as u64;
        in_gaps + lost * view.frozen.block / view.periods.max(1)
    }

    /// The same, of those that the log alone can give.
    fn lacking_after(&self, base: u64) -> u64 {
        let after = |gap: Span| gap.last.block.saturating_sub(gap.after.block.max(base));
        if base == 0 { self.lacking() } else { self.view().gaps().map(after).sum() }
    }

    /// It does no I/O.
    pub fn alarms(&self) -> impl Iterator<Item = Alarm> + use<> {
        let failing =
            self.failure().map(|it| alarm!(IndexingFailing, "indexing fails").because(it));
        let lacking = Some(self.lacking()).filter(|&blocks| blocks > 0);
        let lacking = lacking
            .map(|it| alarm!(IndexIncomplete, "the index of about {} blocks is being made", it));
        failing.into_iter().chain(lacking)
    }

    /// What fails, and why. It is tried again.
    pub(crate) fn failure(&self) -> Option<String> {
        self.failures.lock().iter().next().map(|(work, cause)| format!("{work}: {cause}"))
    }

    /// Waits while blocks after `base` are lacking and nothing fails, unless that looks like taking over `patience`.
    pub fn await_whole(&self, base: u64, patience: Duration) {
        let (began, all) = (Instant::now(), self.lacking_after(base));
        loop {
            let seen = *self.changes.lock();
            let left = self.lacking_after(base);
            let earned = patience.mul_f64((1.0 - left as f64 / all.max(1) as f64).max(0.25));
            if left == 0 || self.failure().is_some() || began.elapsed() >= earned {
                return;
            }
            self.pause(Some(seen));
        }
    }

    /// One step of all but flushing and summarising. False if there was nothing to do.
    pub(crate) fn step(&self, chain: &dyn Chain, cutter: &mut Cutter) -> Result<bool> {
        // One kind of work may fail for long, as while the log's archive is away. The others go on.
        let _turn = self.freezing.lock();
        self.drop_old_summaries();
        let mut outcome = self.fit_filters().map(|()| false);
        let works: [&mut dyn FnMut() -> Result<bool>; 4] = [
            &mut || self.freeze(chain, cutter),
            &mut || self.merge_runs(chain),
            &mut || self.fill_gap(chain),
            &mut || self.remake_piece(chain),
        ];
        for work in works {
            match work() {
                Ok(true) => return Ok(true),
                done => outcome = outcome.and(done),
            }
        }
        outcome
    }

    fn keep_up(&self, chain: &dyn Chain) {
        Niceness::Upkeep.set();
        let (mut cutter, mut patrol) = Default::default();
        let running = Mutex::new(Vec::new());
        thread::scope(|scope| {
            self.repeat("keeping it up", || {
                for job in self.summaries_wanted() {
                    let mut jobs = running.lock();
                    if jobs.len() < SUMMARISERS_MAX && !jobs.iter().any(|it| job.overlaps(it)) {
                        jobs.push(job.clone());
                        let running = &running;
                        start_thread(scope, "index-summary", move || {
                            Niceness::LargeMerge.set();
                            let outcome = Leave::Always.during(|| self.summarise(&job));
                            self.note("summarising it", outcome.map(|()| true));
                            running.lock().retain(|it| *it != job);
                            self.announce();
                        });
                    }
                }
                gauge!("forewarn_index_periods").set(self.periods() as f64);
                gauge!("forewarn_index_first_period").set(self.first_period() as f64);
                gauge!("forewarn_index_runs").set(self.view().runs.len() as f64);
                gauge!("forewarn_history_lacking_blocks").set(self.lacking() as f64);
                self.patrol(&mut patrol);
                self.step(chain, &mut cutter)
            });
        });
    }

    /// Does `work` until the index closes: at once while it finds something to do, and else at a change.
    fn repeat(&self, name: &'static str, mut work: impl FnMut() -> Result<bool>) {
        while !self.is_closed() {
            let seen = *self.changes.lock();
            if !self.note(name, work()) {
                self.pause(Some(seen));
            }
        }
    }

    /// Keeps a failure until that work succeeds, logs each new one once, and pauses after it.
    fn note(&self, work: &'static str, outcome: Result<bool>) -> bool {
        let cause = match outcome {
            Ok(has_worked) => {
                self.failures.lock().remove(work);
                return has_worked;
            }
            // An input has turned out to be lost, and will be made first.
            Err(Error::Lacking(_)) => None,
            // An archive has alarms of its own.
            Err(Error::Archive(cause)) => {
                tracing::debug!("the index: {work} waits for an archive: {cause}");
                None
            }
            Err(error) => Some(error.to_string()).filter(|_| !self.is_closed()),
        };
        if let Some(cause) = cause
            && self.failures.lock().insert(work, cause.clone()).is_none()
        {
            tracing::error!("the index: {work} fails, and will be tried again: {cause}");
            self.announce();
        }
        self.pause(None);
        true
    }

    /// For one step of a long job, which a failed request to an archive must not send back to its start.
    pub(crate) fn persist<T>(&self, mut step: impl FnMut() -> Result<T>) -> Result<T> {
        for _ in 0..RETRIES_MAX {
            match step() {
                Err(Error::Archive(_)) if self.is_hurried.load(Relaxed) => {}
                Err(Error::Archive(_)) if !self.is_closed() => self.pause(None),
                outcome => return outcome,
            }
        }
        step()
    }

    /// It ends early if the index closes, or the count of changes is no longer `seen`.
    fn pause(&self, seen: Option<u64>) {
        let is_quiet =
            |changes: &mut u64| !self.is_closed() && seen.is_none_or(|it| it == *changes);
        self.changed.wait_while_for(&mut self.changes.lock(), is_quiet, PAUSE);
    }
}
