//! What a store's readers, applier and background threads share, and how it changes.
//!
//! A [`Version`] never changes, apart from its active buffer. A reader takes the current one and
//! needs no lock after that; parts that leave the store stay readable while a version holds them.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{fs, iter, mem};

use forewarn_disk::{Disk, FailedRead};
use forewarn_types::Position;
use forewarn_types::wire::DecodeError;
use metrics::gauge;
use parking_lot::{Condvar, Mutex, RwLock};

use crate::annex::{Annex, Dated};
use crate::buffer::Buffer;
use crate::crowding::Crowding;
use crate::filter::Directory;
use crate::options::Budget;
use crate::run::{Part, Plan, Run};
use crate::save::{Saved, Unsaved};
use crate::{Error, Result, Salt, Tie, filter};

#[derive(Clone)]
pub struct Version {
    pub active: Arc<Buffer>,
    /// Full buffers, newest first, and the position that each ends at.
    pub frozen: Vec<(Arc<Buffer>, Position)>,
    /// The position that the runs hold.
    pub flushed: Position,
    /// Newest first.
    pub runs: Vec<Run>,
}

impl Version {
    /// Newest first.
    #[inline]
    pub fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        iter::once(&*self.active).chain(self.frozen.iter().map(|(buffer, _)| &**buffer))
    }
}

pub fn parts(runs: &[Run]) -> impl Iterator<Item = &Part> {
    runs.iter().flat_map(|run| &run.parts)
}

pub fn index_bytes(runs: &[Run]) -> u64 {
    parts(runs).map(|part| part.fences().bytes() as u64).sum()
}

/// What threads wait on, with [`Shared::changed`].
#[derive(Default)]
pub struct Progress {
    /// Buffers frozen and flushed since the store was opened.
    pub frozen: u64,
    pub flushed: u64,
    /// Why the last flush failed, until one succeeds.
    pub flush_error: Option<Error>,
    /// The manifest's position.
    pub saved: Position,
    /// Merges under way.
    pub merges: usize,
}

type Alarm = Arc<dyn Fn(&Error) + Send + Sync>;

#[derive(Default)]
pub struct Damage {
    pub first: Option<Error>,
    pub alarm: Option<Alarm>,
    /// A read has met an [`Error::Malformed`], which names no file.
    pub is_malformed: bool,
}

/// Called at each step that changes the folder. It may copy the folder, as a crash would leave
/// it, or fail, as a full disk would.
#[cfg(test)]
pub type Fault = Arc<dyn Fn(&'static str) -> Result<()> + Send + Sync>;

pub struct Shared {
    pub dir: PathBuf,
    pub disk: Disk,
    pub budget: Budget,
    pub salt: Salt,
    pub directory: Directory,
    pub version: RwLock<Arc<Version>>,
    /// Held while the manifest is replaced, and while its parts must stay in the folder.
    pub saved: Mutex<Saved>,
    /// Held while the runs change, and never during a sync. Taken after `saved`.
    pub unsaved: Mutex<Unsaved>,
    pub annexes: Mutex<Dated<Annex>>,
    pub ties: Mutex<Dated<Option<Tie>>>,
    pub before_save: std::sync::OnceLock<Box<dyn Fn(Position) + Send + Sync>>,
    /// A flushed buffer. Reusing it saves the applier a page fault for every 50 writes.
    pub spare: Mutex<Option<Arc<Buffer>>>,
    pub progress: Mutex<Progress>,
    pub changed: Condvar,
    pub closing: AtomicBool,
    pub closed: Condvar,
    /// Memory that flushes and merges are using.
    pub working_bytes: AtomicU64,
    pub damage: Mutex<Damage>,
    pub crowding: Crowding,
    /// See [`crate::Store::set_horizon`].
    pub horizon: AtomicU64,
    /// Stands in for the disk's.
    #[cfg(test)]
    pub load: Mutex<Option<f32>>,
    #[cfg(test)]
    pub fault: Mutex<Option<Fault>>,
    /// Set by a test that runs a merge itself, with no claim on its inputs.
    #[cfg(test)]
    pub merges_are_manual: Mutex<bool>,
}

impl Shared {
    #[inline]
    pub fn version(&self) -> Arc<Version> {
        self.version.read().clone()
    }

    #[inline]
    pub fn is_closing(&self) -> bool {
        self.closing.load(Relaxed)
    }

    pub fn disk_load(&self) -> f32 {
        #[cfg(test)]
        if let Some(load) = *self.load.lock() {
            return load;
        }
        self.disk.load()
    }

    /// Changes the progress, and wakes every waiter.
    pub fn announce<T>(&self, change: impl FnOnce(&mut Progress) -> T) -> T {
        let result = change(&mut self.progress.lock());
        self.changed.notify_all();
        result
    }

    /// Reports a background failure, and waits before it is tried again.
    pub fn back_off(&self, work: &str, error: Error, pause: Duration) {
        let error = self.noticed(error);
        tracing::error!(%error, "the store's {work} failed; retrying");
        self.pause(pause);
    }

    /// Returns false, and early, if the store is closing.
    pub fn pause(&self, time: Duration) -> bool {
        self.closed.wait_while_for(&mut self.progress.lock(), |_| !self.is_closing(), time);
        !self.is_closing()
    }

    /// Raises the alarm if `error` is the first damage found. It returns only once the alarm has
    /// run, on whichever thread.
    #[cold]
    pub fn noticed(&self, error: Error) -> Error {
        let failed = if let Error::Io(error) = &error { FailedRead::of(error) } else { None };
        // No part changes once it is written.
        let error = match failed.filter(|read| read.is_past_the_end()) {
            Some(read) => Error::damaged(read.path(), read.offset)(DecodeError("it is cut short")),
            None => error,
        };
        let mut damage = self.damage.lock();
        damage.is_malformed |= matches!(error, Error::Malformed(_));
        if matches!(error, Error::Damaged { .. }) && damage.first.is_none() {
            damage.first = Some(error.clone());
            damage.alarm.take().inspect(|alarm| alarm(&error));
        }
        error
    }

    /// Counts `bytes` as in use while `work` runs.
    pub fn using<T>(&self, bytes: usize, work: impl FnOnce() -> T) -> T {
        self.working_bytes.fetch_add(bytes as u64, Relaxed);
        let result = work();
        self.working_bytes.fetch_sub(bytes as u64, Relaxed);
        result
    }

    pub fn plan(&self, filtered_keys: Option<u64>) -> Plan<'_> {
        Plan {
            disk: &self.disk,
            dir: &self.dir,
            chunk_bytes: self.budget.chunk_bytes(),
            filtered_keys,
            stride: 1,
        }
    }

    /// Changes the runs for readers, and for the next save. A flush gives the position that it
    /// reached, and its buffer leaves in the same step.
    pub fn edit(
        &self,
        flushed: Option<Position>,
        change: impl FnOnce(&mut Vec<Run>),
    ) -> Result<()> {
        let mut unsaved = self.unsaved.lock();
        let before = self.version();
        let mut runs = before.runs.clone();
        change(&mut runs);
        runs.retain(|run| !run.parts.is_empty());
        filter::fit(&self.disk, &self.budget, &mut runs)
            .inspect_err(|_| self.remove(parts_only_in(&runs, &before.runs)))?;

        report(&runs);
        let unnamed = unsaved.note(flushed.is_some(), parts_only_in(&before.runs, &runs));
        let mut version = self.version.write();
        let mut frozen = version.frozen.clone();
        frozen.truncate(frozen.len() - usize::from(flushed.is_some()));
        let flushed = flushed.unwrap_or(before.flushed);
        let next = Version { active: version.active.clone(), frozen, flushed, runs };
        let replaced = mem::replace(&mut *version, next.into());
        drop(version);
        drop((unsaved, before, replaced));
        self.remove(unnamed);
        Ok(())
    }

    /// Removes parts that no manifest names.
    pub fn remove(&self, parts: impl IntoIterator<Item = Part>) {
        parts.into_iter().for_each(|part| self.remove_file(part.file().file.path()));
    }

    pub fn remove_file(&self, path: &Path) {
        if let Err(error) = self.disk.discard(path, || fs::remove_file(path)) {
            tracing::warn!(%error, path = %path.display(), "a part stays until the next start");
        }
    }

    /// A point at which tests crash or fail.
    pub fn step(&self, _name: &'static str) -> Result<()> {
        #[cfg(test)]
        if let Some(fault) = { self.fault.lock().clone() } {
            return fault(_name);
        }
        Ok(())
    }
}

fn parts_only_in(these: &[Run], those: &[Run]) -> Vec<Part> {
    let shared: HashSet<u64> = parts(those).map(|part| part.summary.id).collect();
    parts(these).filter(|part| !shared.contains(&part.summary.id)).cloned().collect()
}

/// What a cold key costs beyond the one read of the oldest run, which has no filter.
pub fn extra_reads(runs: &[Run]) -> f64 {
    (filter::vain_reads(runs) - 1.0).max(0.0)
}

/// Updates the metrics that describe the runs.
pub fn report(runs: &[Run]) {
    crate::wear::register();
    gauge!("forewarn_store_extra_reads").set(extra_reads(runs));
    let bytes: u64 = runs.iter().map(Run::bytes).sum();
    gauge!("forewarn_store_runs", "table" => "entries").set(runs.len() as f64);
    gauge!("forewarn_store_bytes", "table" => "entries").set(bytes as f64);
}
