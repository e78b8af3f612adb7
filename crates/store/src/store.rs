//! Opening, applying, flushing and closing. Reads are in [`crate::read`].

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};

use forewarn_disk::{Disk, DiskModel};
use forewarn_types::{Key, Position, Write};
use parking_lot::Mutex;

use crate::annex::{Annex, Dated};
use crate::buffer::{Batch, Buffer};
use crate::filter::Directory;
use crate::manifest::Manifest;
use crate::options::{BUFFER_APPLIES_MAX, Budget, FROZEN_MAX};
use crate::run::{Part, Run, Summary};
use crate::save::{Saved, Unsaved};
use crate::shared::{Progress, Shared, Version, index_bytes, parts, report};
use crate::{Checkpoint, Error, Options, Result, Salt, Snapshot};
use crate::{compaction, filter, flush, save};

/// Dropping the last clone closes the store and loses its write buffers, as a crash would.
#[derive(Clone)]
pub struct Store(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
    applier: Mutex<Applier>,
    position: Mutex<Position>,
    threads: Vec<JoinHandle<()>>,
    /// A second opener would take this one's new parts for garbage.
    folder_lock: File,
}

struct Applier {
    active: Arc<Buffer>,
    applies: usize,
    batch: Batch,
}

impl Store {
    /// Makes an empty store at the genesis.
    pub fn create(dir: &Path, salt: Salt) -> Result<()> {
        Manifest::prepare(dir)?;
        Manifest { salt, ..Manifest::default() }.write_first(&Disk::new(DiskModel::None)?, dir)
    }

    pub fn open(dir: &Path, disk: Disk, options: Options) -> Result<Self> {
        let mut handle = Self::load(dir, disk, options)?;
        handle.spawn("store-flush", flush::run)?;
        handle.spawn("store-compact", compaction::run)?;
        handle.spawn("store-save", save::run)?;
        Ok(Self(handle.into()))
    }

    /// It starts no merge, and so leaves the files as they are. Nothing may be applied to it.
    pub fn open_to_check(dir: &Path, disk: Disk) -> Result<Self> {
        Ok(Self(Self::load(dir, disk, Options::default())?.into()))
    }

    fn load(dir: &Path, disk: Disk, options: Options) -> Result<Handle> {
        let folder_lock = File::open(dir).map_err(Error::io(dir))?;
        folder_lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Locked(dir.into()),
            TryLockError::Error(error) => Error::io(dir)(error),
        })?;
        let manifest = Manifest::read_unless_hollow(dir)?;
        let (mut runs, stride) = (Vec::new(), options.stride(manifest.data_bytes()));
        // A filter is fifty times the size of the fences beside it.
        let stride = |part: Summary| if part.filter_page().is_empty() { stride } else { 1 };
        for Run { id, blocks, parts } in manifest.runs.iter().cloned() {
            let parts = parts.into_iter().map(|part| Part::open(&disk, dir, part, stride(part)));
            runs.push(Run { id, blocks, parts: parts.collect::<Result<_>>()? });
        }
        let budget = Budget::new(options, index_bytes(&runs));
        filter::load(&disk, &budget, &mut runs)?;
        // A process that died may have left this manifest unsynced, and the one before it needs
        // what is garbage to this one.
        disk.sync_dir(dir)?;
        manifest.remove_garbage(dir)?;
        report(&runs);

        let (batch, flushed) = (Batch::default(), manifest.position);
        let active = Arc::new(Buffer::within(&budget, &batch));
        let version = Version { active: active.clone(), frozen: Vec::new(), flushed, runs };
        let shared = Arc::new(Shared {
            dir: dir.into(),
            disk,
            directory: Directory::new(budget.directory_bytes()),
            budget,
            salt: manifest.salt,
            version: Arc::new(version).into(),
            spare: Default::default(),
            progress: Progress { saved: flushed, ..Progress::default() }.into(),
            changed: Default::default(),
            closing: Default::default(),
            closed: Default::default(),
            annexes: Dated::new(Annex::new(manifest.annex.clone())).into(),
            ties: Dated::new(manifest.tie).into(),
            before_save: Default::default(),
            unsaved: Unsaved::new(&manifest).into(),
            saved: Saved::new(manifest).into(),
            working_bytes: Default::default(),
            damage: Default::default(),
            crowding: Default::default(),
            horizon: u64::MAX.into(),
            #[cfg(test)]
            load: Default::default(),
            #[cfg(test)]
            fault: Default::default(),
            #[cfg(test)]
            merges_are_manual: Default::default(),
        });
        Ok(Handle {
            shared,
            applier: Applier { active, applies: 0, batch }.into(),
            position: flushed.into(),
            threads: Vec::new(),
            folder_lock,
        })
    }

    #[inline]
    pub(crate) fn shared(&self) -> &Arc<Shared> {
        &self.0.shared
    }

    /// The last position applied.
    pub fn position(&self) -> Position {
        *self.0.position.lock()
    }

    /// The position that a crash would go back to.
    pub fn saved(&self) -> Position {
        self.shared().progress.lock().saved
    }

    pub fn salt(&self) -> Salt {
        self.shared().salt
    }

    /// See [`Salt::place`].
    #[inline]
    pub fn place(&self, key: &Key) -> u64 {
        self.shared().salt.place(key)
    }

    /// Applies one log entry, which must be committed and locally durable.
    ///
    /// Every read that starts after this returns sees all of it. A read beside it may see some.
    /// It waits only if the disk is two buffers behind; if the disk is also failing (full, say), it
    /// returns that error with nothing applied, and may be called again.
    pub fn apply(&self, position: Position, writes: &[Write]) -> Result<()> {
        let applier = &mut *self.0.applier.lock();
        applier.batch.set(&self.shared().salt, writes);
        if !applier.active.has_room(&applier.batch) || applier.applies == BUFFER_APPLIES_MAX {
            self.freeze(applier)?;
        }
        applier.active.insert(&applier.batch);
        applier.applies += 1;
        *self.0.position.lock() = position;
        Ok(())
    }

    /// Returns once everything applied before the call is durable.
    pub fn flush(&self) -> Result<()> {
        // Waiting for room under the applier's lock would hold up `apply`.
        self.await_flushes(self.frozen())?;
        let mut applier = self.0.applier.lock();
        if applier.applies > 0 {
            applier.batch = Batch::default();
            self.freeze(&mut applier)?;
        }
        drop(applier);
        self.await_flushes(self.frozen())?;
        self.shared().save()
    }

    /// Flushes, and holds the result still. Its parts take disk space until it is dropped.
    pub fn snapshot(&self) -> Result<Snapshot> {
        self.flush()?;
        Ok(Snapshot::new(self.shared().clone()))
    }

    /// Flushes, and hard-links the result into the new folder `dir`.
    pub fn checkpoint(&self, dir: &Path) -> Result<Checkpoint> {
        self.flush()?;
        let shared = self.shared();
        Checkpoint::write(&shared.disk, &shared.saved.lock().manifest, &shared.dir, dir)
    }

    /// Has each save first call `prepare` with its position, so that what the owner keeps beside the
    /// store is durable as far as that. It must not use the store. Only the first call counts.
    pub fn before_save(&self, prepare: impl Fn(Position) + Send + Sync + 'static) {
        self.shared().before_save.get_or_init(|| Box::new(prepare));
    }

    /// Calls `alarm` once, with the first damage that any read or merge finds or has found. No
    /// caller gets such an error before it returns. It may run on a disk thread, so it must be quick,
    /// and must not use the store.
    pub fn on_damage(&self, alarm: impl Fn(&Error) + Send + Sync + 'static) {
        let mut damage = self.shared().damage.lock();
        if let Some(error) = &damage.first {
            alarm(error);
        } else {
            damage.alarm = Some(Arc::new(alarm));
        }
    }

    /// Whether any read has met a value that does not decode, since the last call. A scan then finds the damage.
    pub fn take_malformed(&self) -> bool {
        std::mem::take(&mut self.shared().damage.lock().is_malformed)
    }

    /// Has [`Self::on_damage`] hear of damage that another reader found among this node's files.
    pub fn notice(&self, error: Error) -> Error {
        self.shared().noticed(error)
    }

    /// The same for a store that is wrong in no file in particular. Its manifest stands for all of it,
    /// and is not written again. This waits for a save that is under way.
    pub fn condemn(&self, cause: &'static str) -> Error {
        let path = self.shared().dir.join(crate::manifest::FILE_NAME).into();
        let error = Error::Damaged { path, offset: 0, cause };
        self.shared().saved.lock().lost.get_or_insert(error.clone());
        self.notice(error)
    }

    /// About how large the state is on disk.
    pub fn entry_bytes(&self) -> u64 {
        self.shared().version().runs.iter().map(Run::bytes).sum()
    }

    /// The memory in use now, which [`Options::memory_bytes`] bounds.
    pub fn memory_bytes(&self) -> usize {
        let version = self.shared().version();
        let buffers: usize = version.buffers().map(Buffer::bytes).sum();
        let filters = parts(&version.runs).filter_map(|part| part.filter.as_ref());
        let filters: usize = filters.map(|filter| filter.bytes()).sum();
        let rest = index_bytes(&version.runs) + self.shared().working_bytes.load(Relaxed);
        let spare = self.shared().spare.lock().as_deref().map_or(0, Buffer::bytes);
        buffers + spare + filters + self.shared().directory.bytes() + rest as usize
    }

    /// Hands the active buffer to the flusher, and starts one with room for the block in hand.
    fn freeze(&self, applier: &mut Applier) -> Result<()> {
        let shared = self.shared();
        self.await_flushes((self.frozen() + 1).saturating_sub(FROZEN_MAX as u64))?;
        let mut spare = shared.spare.lock().take().and_then(Arc::into_inner);
        spare.iter_mut().for_each(Buffer::clear);
        let spare = spare.filter(|it| it.has_room(&applier.batch));
        let fresh = || Buffer::within(&shared.budget, &applier.batch);
        applier.active = spare.unwrap_or_else(fresh).into();
        applier.applies = 0;
        let position = self.position();
        let mut current = shared.version.write();
        let version = Arc::make_mut(&mut current);
        let full = std::mem::replace(&mut version.active, applier.active.clone());
        version.frozen.insert(0, (full, position));
        drop(current);
        shared.announce(|progress| progress.frozen += 1);
        Ok(())
    }

    fn frozen(&self) -> u64 {
        self.shared().progress.lock().frozen
    }

    /// Waits until `count` buffers have been flushed, unless flushing is failing.
    fn await_flushes(&self, count: u64) -> Result<()> {
        let mut progress = self.shared().progress.lock();
        while progress.flushed < count {
            if let Some(error) = &progress.flush_error {
                return Err(error.clone());
            }
            self.shared().changed.wait(&mut progress);
        }
        Ok(())
    }
}

impl Handle {
    fn spawn(&mut self, name: &str, work: fn(&Shared)) -> Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || work(&shared))?);
        Ok(())
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.announce(|_| self.shared.closing.store(true, Relaxed));
        self.shared.closed.notify_all();
        for thread in self.threads.drain(..) {
            // A thread that panicked has already said why.
            let _ = thread.join();
        }
        // If this fails, the next opener replays more and removes what is left.
        let _ = self.shared.save();
        // Closing alone would leave the lock with any child process between its fork and exec.
        let _ = self.folder_lock.unlock();
    }
}
