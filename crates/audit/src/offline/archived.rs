//! A backup or an archive as a [`Record`], and its checks.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use forewarn_archive::{Checkpoint, Saved, Stored};
use forewarn_block::{Genesis, Lattice};
use forewarn_cluster::archives::CheckpointId;
use forewarn_disk::Disk;
use forewarn_store::{Salt, Store, Tie};
use forewarn_types::Position;
use forewarn_types::wire::Wire;
use rayon::prelude::*;

use super::record::{Entries, Record, import};
use super::walk::{Depth, Walk};
use super::{Report, with_room};
use crate::{Error, Progress, Result};

/// Parts of a checkpoint that are read at once. Each takes up to 48 MiB.
const READERS: usize = 8;

const SCRATCH_PREFIX: &str = "scratch-forewarn-";

pub struct Archived {
    pub saved: Saved,
    genesis: Genesis,
}

impl Archived {
    pub fn new(saved: Saved) -> Result<Self> {
        let mut opened = Err(forewarn_archive::Error::NoCheckpoint);
        for &id in saved.checkpoints() {
            opened = opened.or_else(|_| Checkpoint::open(saved.archive(), id));
        }
        let genesis = Genesis::from_bytes(&opened?.logged.genesis);
        Ok(Self { genesis: genesis.map_err(forewarn_archive::Error::from)?, saved })
    }

    /// Checks every object and block from the last checkpoint before block `from`, or all if that is 1,
    /// and that they lead to a state which matches the last root. That state is made in the folder
    /// `room`, or else in the temporary folder. With `executes`, the blocks from `from` on are executed again.
    /// Where write sets were dropped, "all" begins at the first checkpoint after those.
    pub fn check(
        &self,
        from: u64,
        executes: bool,
        room: &Path,
        progress: &Progress,
    ) -> Result<Report> {
        let first =
            self.states().into_iter().rfind(|it| *it < from).unwrap_or(from.saturating_sub(1));
        let depth =
            |first| if executes { Depth::Execute(from.max(first + 1)) } else { Depth::Apply };
        let mut later = self.states().into_iter().filter(|it| from <= 1 && *it > first);
        let mut checked = self.check_after(first, depth(first), room, progress);
        while checked.as_ref().is_err_and(Error::is_thinned)
            && let Some(first) = later.next()
        {
            checked = self.check_after(first, depth(first), room, progress);
        }
        checked
    }

    fn check_after(
        &self,
        first: u64,
        depth: Depth,
        room: &Path,
        progress: &Progress,
    ) -> Result<Report> {
        self.saved.check_the_rest(first)?;
        for &id in self.saved.checkpoints().iter().filter(|it| it.block >= first) {
            self.check_checkpoint(id, progress)?;
        }
        with_room(room, |room| {
            let (own, _lock) = own_folder(room).map_err(forewarn_store::Error::from)?;
            let mut walk = Walk::new(self, first, depth, own.path().join("store"), progress)?;
            let report = walk.run(|_| Ok(()))?;
            Ok(Report { store: Some((report.blocks, walk.check_state()?)), ..report })
        })
    }

    /// Checks the blocks after `block`, and those checkpoints. It costs nothing for the rest.
    pub fn check_new(
        &self,
        block: u64,
        checkpoints: &[CheckpointId],
        progress: &Progress,
    ) -> Result<Report> {
        let mut report = Walk::of_chain(self, block, progress).run(|_| Ok(()))?;
        for &id in checkpoints {
            report.store = Some((id.block, self.check_checkpoint(id, progress)?));
        }
        Ok(report)
    }

    /// Returns the number of its entries.
    fn check_checkpoint(&self, id: CheckpointId, progress: &Progress) -> Result<u64> {
        let (archive, block) = (self.saved.archive(), id.block);
        let checkpoint = Checkpoint::open(archive, id)?;
        let sums = each_part(&checkpoint, progress, |nth| {
            let (mut lattice, mut entries) = (Box::<Lattice>::default(), 0);
            checkpoint.read_part(archive, id, nth, |key, value| {
                lattice.add(&key, &value);
                entries += 1;
            })?;
            Ok((lattice, entries))
        })?;
        let (mut lattice, entries) = (Lattice::default(), sums.iter().map(|it| it.1).sum());
        sums.iter().for_each(|it| lattice.merge(&it.0));
        let (scanned, expected) = (lattice.digest(), (self as &dyn Record).state_root(block)?);
        if scanned == expected {
            Ok(entries)
        } else {
            Err(Error::State { block, entries, scanned, expected })
        }
    }
}

/// A new folder in `room`, and its lock. Those that no process has locked were left by checks that were killed.
fn own_folder(room: &Path) -> io::Result<(tempfile::TempDir, File)> {
    clear_scratch(room);
    let own = tempfile::Builder::new().prefix(SCRATCH_PREFIX).tempdir_in(room)?;
    let lock = File::create(own.path().join("lock"))?;
    lock.lock().map(|()| (own, lock))
}

/// Deletes what [`Archived::check`] has left in `room`, unless it is still running.
pub fn clear_scratch(room: &Path) {
    for folder in fs::read_dir(room).into_iter().flatten().flatten() {
        let is_free = || {
            File::options()
                .write(true)
                .open(folder.path().join("lock"))
                .is_ok_and(|it| it.try_lock().is_ok())
        };
        if folder.file_name().to_string_lossy().starts_with(SCRATCH_PREFIX) && is_free() {
            let _ = fs::remove_dir_all(folder.path());
        }
    }
}

fn each_part<T: Send>(
    checkpoint: &Checkpoint,
    progress: &Progress,
    read: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let count = checkpoint.part_count();
    progress.start("reading a checkpoint's parts", Some(count as u64));
    let parts = (0..count).into_par_iter().with_min_len(count.div_ceil(READERS).max(1));
    parts.map(|nth| read(nth).inspect(|_| progress.advance(1))).collect()
}

impl Record for Archived {
    fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    fn first_block(&self) -> u64 {
        0
    }

    fn end(&self) -> Position {
        self.saved.end()
    }

    fn entries_after(&self, block: u64) -> Entries<'_> {
        Box::new(self.saved.entries_after(block).map(|it| Ok(it?)))
    }

    fn states(&self) -> Vec<u64> {
        self.saved.checkpoints().iter().map(|it| it.block).collect()
    }

    fn copy_state(&self, nth: usize, dir: &Path, progress: &Progress) -> Result<()> {
        let (archive, id) = (self.saved.archive(), self.saved.checkpoints()[nth]);
        let checkpoint = Checkpoint::open(archive, id)?;
        import(dir, Salt(checkpoint.logged.salt), |importer| {
            let read = |nth| {
                let (mut writer, mut written) = (importer.writer(), Ok(()));
                checkpoint.read_part(archive, id, nth, |key, value| {
                    if written.is_ok() {
                        written = writer.put(&key, &value);
                    }
                })?;
                Ok(written?)
            };
            each_part(&checkpoint, progress, read).map(drop)
        })?;
        // At block 0 it is the genesis, to which the first entries are applied again.
        let Stored { position, cluster, corrected } = checkpoint.stored;
        let Some(hash) = checkpoint.logged.hashes.last().filter(|_| position.block > 0) else {
            return Ok(());
        };
        let store = Store::open(dir, Disk::cached().map_err(Error::io(dir))?, Default::default())?;
        store.set_annex(cluster);
        store.set_tie(Tie { hash: hash.0.into(), corrected });
        store.apply(position, &[])?;
        Ok(store.flush()?)
    }
}
