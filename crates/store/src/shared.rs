//! What a store's readers, applier and background threads share, and how it changes.
//!
//! A [`Version`] never changes, apart from its active buffer. A reader takes the current one and
//! needs no lock after that; parts that leave the store stay readable while a version holds them.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};
use std::{fs, iter, mem, thread};

use forewarn_disk::Disk;
use forewarn_types::Position;
use metrics::gauge;
use parking_lot::{Condvar, Mutex, RwLock};

use crate::buffer::Buffer;
use crate::manifest::Manifest;
use crate::page::length;
use crate::run::{Part, Plan, Run, Tables};
use crate::table::NAMES;
use crate::{Error, Options, Result, Salt};

#[derive(Clone)]
pub struct Version {
    pub active: Arc<Buffer>,
    /// Full buffers, newest first, and the position that each ends at.
    pub frozen: Vec<(Arc<Buffer>, Position)>,
    /// The position that the runs hold.
    pub flushed: Position,
    pub tables: Tables,
}

impl Version {
    /// Newest first.
    #[inline]
    pub fn buffers(&self) -> impl Iterator<Item = &Buffer> {
        iter::once(&*self.active).chain(self.frozen.iter().map(|(buffer, _)| &**buffer))
    }
}

pub fn parts(tables: &Tables) -> impl Iterator<Item = &Part> {
    tables.iter().flatten().flat_map(|run| &run.parts)
}

pub fn index_bytes(tables: &Tables) -> u64 {
    parts(tables).map(|part| part.index().len() as u64).sum()
}

/// What threads wait on, with [`Shared::changed`].
#[derive(Default)]
pub struct Progress {
    /// Buffers frozen and flushed since the store was opened.
    pub frozen: u64,
    pub flushed: u64,
    /// Why the last flush failed, until one succeeds.
    pub flush_error: Option<Error>,
}

type Alarm = Arc<dyn Fn(&Error) + Send + Sync>;

#[derive(Default)]
pub struct Damage {
    pub first: Option<Error>,
    pub alarm: Option<Alarm>,
}

/// Called at each step that changes the folder. It may copy the folder, as a crash would leave
/// it, or fail, as a full disk would.
#[cfg(test)]
pub type Fault = Arc<dyn Fn(&'static str) -> Result<()> + Send + Sync>;

pub struct Shared {
    pub dir: PathBuf,
    pub disk: Disk,
    pub options: Options,
    pub salt: Salt,
    pub version: RwLock<Arc<Version>>,
    /// Held while the manifest is replaced, and while its parts must stay in the folder.
    pub editing: Mutex<()>,
    /// A flushed buffer, emptied. Reusing it saves the applier a page fault for every 50 writes.
    pub spare: Mutex<Option<Buffer>>,
    pub progress: Mutex<Progress>,
    pub changed: Condvar,
    pub closing: AtomicBool,
    pub keys_kept_from: AtomicU64,
    /// Memory that flushes and merges are using.
    pub working_bytes: AtomicU64,
    pub damage: Mutex<Damage>,
    #[cfg(test)]
    pub fault: Mutex<Option<Fault>>,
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

    /// Changes the progress, and wakes every waiter.
    pub fn announce<T>(&self, change: impl FnOnce(&mut Progress) -> T) -> T {
        let result = change(&mut self.progress.lock());
        self.changed.notify_all();
        result
    }

    /// Reports a background failure, and waits before it is tried again.
    pub fn back_off(&self, work: &str, error: Error, pause: Duration) {
        tracing::error!(error = %self.noticed(error), "the store's {work} failed; retrying");
        self.changed.wait_while_for(&mut self.progress.lock(), |_| !self.is_closing(), pause);
    }

    /// Raises the alarm if `error` is the first damage found.
    #[cold]
    pub fn noticed(&self, error: Error) -> Error {
        let mut damage = self.damage.lock();
        if matches!(error, Error::Damaged { .. }) && damage.first.is_none() {
            damage.first = Some(error.clone());
            let alarm = damage.alarm.take();
            drop(damage);
            alarm.inspect(|alarm| alarm(&error));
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

    pub fn plan(&self, run_bytes: u64, filtered_keys: Option<u64>) -> Plan<'_> {
        Plan {
            disk: &self.disk,
            dir: &self.dir,
            chunk_bytes: self.options.chunk_bytes(),
            run_bytes,
            index_bytes: self.options.postings_index_bytes(),
            filtered_keys,
        }
    }

    pub fn manifest(&self, tables: &Tables, position: Position) -> Manifest {
        let summarise = |run: &Run| Run {
            id: run.id,
            blocks: run.blocks.clone(),
            parts: run.parts.iter().map(|part| part.summary).collect(),
        };
        Manifest {
            salt: self.salt,
            position,
            keys_kept_from: self.keys_kept_from.load(Relaxed),
            tables: tables.each_ref().map(|runs| runs.iter().map(summarise).collect()),
        }
    }

    /// Changes the runs, durably and then for readers. A flush gives the position that it
    /// reached, and its buffer leaves in the same step.
    pub fn edit(&self, flushed: Option<Position>, change: impl FnOnce(&mut Tables)) -> Result<()> {
        let editing = self.editing.lock();
        let before = self.version();
        let mut tables = before.tables.clone();
        change(&mut tables);
        tables.iter_mut().for_each(|runs| runs.retain(|run| !run.parts.is_empty()));
        let position = flushed.unwrap_or(before.flushed);
        let manifest = self.manifest(&tables, position);
        let written = fit_filters(&self.disk, &self.options, &mut tables)
            .and_then(|()| self.step("parts written"))
            .and_then(|()| manifest.write(&self.disk, &self.dir))
            .and_then(|()| self.step("manifest replaced"));
        if let Err(error) = written {
            // If the rename happened, a crash could leave either manifest, so both sets of parts
            // stay. If not, the new parts go, or retries would fill the disk.
            if Manifest::read(&self.dir).is_ok_and(|stored| stored.encode() != manifest.encode()) {
                parts_only_in(&tables, &before.tables).iter().for_each(remove);
            }
            return Err(error);
        }

        report(&tables);
        let gone = parts_only_in(&before.tables, &tables);
        let mut version = self.version.write();
        let mut frozen = version.frozen.clone();
        frozen.truncate(frozen.len() - usize::from(flushed.is_some()));
        let next = Version { active: version.active.clone(), frozen, flushed: position, tables };
        let replaced = mem::replace(&mut *version, next.into());
        drop(version);
        drop((editing, before, replaced));

        gone.iter().for_each(remove);
        // Closing a removed file takes milliseconds, which its last reader, perhaps a disk thread,
        // would otherwise pay.
        gone.into_iter().for_each(|part| drop(reclaim(part.open)));
        Ok(())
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

fn parts_only_in(these: &Tables, those: &Tables) -> Vec<Part> {
    let shared: HashSet<u64> = parts(those).map(|part| part.summary.id).collect();
    parts(these).filter(|part| !shared.contains(&part.summary.id)).cloned().collect()
}

/// Updates the metrics that describe the runs.
pub fn report(tables: &Tables) {
    for (runs, table) in tables.iter().zip(NAMES) {
        let bytes: u64 = runs.iter().map(Run::bytes).sum();
        gauge!("forewarn_store_runs", "table" => table).set(runs.len() as f64);
        gauge!("forewarn_store_bytes", "table" => table).set(bytes as f64);
    }
}

/// Removes a part that no manifest names.
pub fn remove(part: &Part) {
    let path = part.file().file.path();
    if let Err(error) = fs::remove_file(path) {
        tracing::warn!(%error, path = %path.display(), "a part stays until the next start");
    }
}

/// Takes back what readers can no longer find, if those that still have it finish soon.
pub fn reclaim<T>(item: Arc<T>) -> Option<T> {
    let deadline = Instant::now() + Duration::from_millis(20);
    while Arc::strong_count(&item) > 1 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
    Arc::into_inner(item)
}

/// Keeps in memory the newest filters that fit. A part without its filter costs reads, never
/// answers.
pub fn fit_filters(disk: &Disk, options: &Options, tables: &mut Tables) -> Result<()> {
    let rooms = options.filter_bytes(index_bytes(tables));
    for (runs, mut room) in tables.iter_mut().zip(rooms) {
        for part in runs.iter_mut().flat_map(|run| &mut run.parts) {
            let bytes = length(&part.summary.filter_page()) as u64;
            if bytes == 0 || bytes > room {
                part.filter = None;
            } else if part.filter.is_none() {
                part.filter = Some(part.read_filter(disk)?.into());
            }
            room = room.saturating_sub(bytes);
        }
    }
    Ok(())
}
