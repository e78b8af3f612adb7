//! A backup or an archive as a [`Record`], and its checks.

mod gaps;

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;

use forewarn_archive::{
    Checkpoint, Error as ArchiveError, Logged, Objects, Presence, Saved, Stored,
};
use forewarn_block::{Block, Genesis, Lattice};
use forewarn_cluster::archives::CheckpointId;
use forewarn_disk::Disk;
use forewarn_ledger::Tagger;
use forewarn_store::{Salt, Store, Tie};
use forewarn_types::Position;
use forewarn_types::wire::Wire;
use rayon::prelude::*;

use super::record::{Entries, Record, import};
use super::walk::{Depth, LEAD_BLOCKS, Walk};
use super::{Report, check_range, with_room};
use crate::{Error, Progress, Result};

/// Parts of a checkpoint that are read at once. Each takes up to 48 MiB.
const READERS: usize = 8;

const SCRATCH_PREFIX: &str = "scratch-forewarn-";

/// Heads that a writer may outdate during a check, one after another.
const HEADS_MAX: usize = 20;
/// After so many, it reads only the checkpoints that the writer has left in place.
const WHOLE_HEADS_MAX: usize = 2;

pub struct Archived {
    pub saved: Saved,
    genesis: Genesis,
    tagger: Tagger,
}

impl Archived {
    pub fn new(saved: Saved) -> Result<Self> {
        let mut opened = Err(ArchiveError::NoCheckpoint);
        for &id in saved.checkpoints() {
            opened = opened.or_else(|first| {
                let next = Checkpoint::open(saved.archive(), id);
                next.map_err(|error| if first.is_unknown() { first } else { error })
            });
        }
        let Logged { genesis, salt, .. } = opened?.logged;
        let genesis = Genesis::from_bytes(&genesis).map_err(ArchiveError::from)?;
        Ok(Self { saved, genesis, tagger: Tagger(Salt(salt)) })
    }

    /// See [`Saved::mended`].
    pub fn mended(self, spares: Vec<Arc<dyn Objects>>) -> Self {
        let genesis = self.genesis.clone();
        let hash = move |bytes: &[u8]| Some(Block::decode(&genesis.spec, bytes).ok()?.hash.0);
        Self { saved: self.saved.mended(spares, Box::new(hash)), ..self }
    }

    /// Checks every object and block from the last checkpoint before block `from`, or all if that is 1,
    /// and that they lead to a state which matches the last root. That state is made in the folder
    /// `room`, or else in the temporary folder. With `executes`, the blocks from `from` on are executed again.
    /// Before the first checkpoint that follows every gap, objects are checked only by their digests.
    pub fn check(
        &self,
        from: u64,
        executes: bool,
        room: &Path,
        progress: &Progress,
    ) -> Result<Report> {
        let (mut newer, mut is_whole) = (None::<Self>, true);
        for nth in 1..=HEADS_MAX {
            let own = newer.as_ref().unwrap_or(self);
            let damage = match own.check_once(from, executes, room, progress) {
                Err(Error::Archive(damage @ ArchiveError::Damaged(_))) => Some(damage),
                Err(Error::NoCheckpointAfter(_)) if !is_whole => None,
                checked => return checked,
            };
            // The nodes merge summaries, and then write a head.
            let is_explained = |later: &Saved, damage: &ArchiveError| {
                later.has_dropped(damage) || nth == 1 && damage.to_string().contains("/summaries")
            };
            let later = match (own.saved.successor()?, &damage) {
                (Some(later), None) => later,
                (Some(later), Some(damage)) if is_explained(&later, damage) => later,
                _ => return Err(damage.unwrap_or(ArchiveError::Outrun).into()),
            };
            let lasting = later.clone().with_checkpoints_of(&own.saved);
            let lasting = lasting.filter(|_| nth >= WHOLE_HEADS_MAX && damage.is_some());
            is_whole = lasting.is_none();
            newer = Some(Self::new(lasting.unwrap_or(later))?);
        }
        Err(ArchiveError::Outrun.into())
    }

    fn check_once(
        &self,
        from: u64,
        executes: bool,
        room: &Path,
        progress: &Progress,
    ) -> Result<Report> {
        let (saved, states) = (&self.saved, self.states());
        check_range(from, 0, saved.end().block)?;
        saved.check_head()?;
        let asked = states.iter().copied().rfind(|it| *it < from).unwrap_or(from.saturating_sub(1));
        let periods = saved.periods_through(asked.saturating_sub(LEAD_BLOCKS))?..saved.periods();
        let gaps = self.gaps(periods.clone(), progress)?;
        let first = self.first_after(&gaps, asked)?;
        if first > asked {
            check_range(from, first, saved.end().block)?;
        }
        let depth = if executes { Depth::Execute(from.max(first + 1)) } else { Depth::Apply };
        // Checkpoints come first, since a writer replaces those.
        for &id in saved.checkpoints().iter().filter(|it| it.block >= asked) {
            match id.block >= first {
                true => _ = self.check_checkpoint(id, progress)?,
                false => _ = Checkpoint::read(saved.archive(), id, &|_| Ok(()), |_, _| ())?,
            }
        }
        let report = with_room(room, |room| {
            let (own, _lock) = own_folder(room).map_err(forewarn_store::Error::from)?;
            let mut walk = Walk::new(self, first, depth, own.path().join("store"), progress)?;
            let report = walk.run(|_| Ok(()))?;
            Ok(Report { store: Some((report.blocks, walk.check_state()?)), ..report })
        })?;
        let walked = saved.periods_through(first)? + u64::from(first > 0);
        let kept = periods.filter(|it| !gaps.lost.contains(it));
        self.check_periods(kept.collect(), walked, progress)?;
        if from <= 1 && !saved.is_backup() {
            self.check_summaries()?;
        }
        Ok(Report { gaps, ..report })
    }

    /// It leaves out the blocks of the periods from `walked` on.
    fn check_periods(&self, periods: Vec<u64>, walked: u64, progress: &Progress) -> Result<()> {
        progress.start("reading periods", Some(periods.len() as u64));
        in_parallel(periods.len(), progress, |nth| {
            self.check_period(periods[nth], periods[nth] < walked)
        })
        .map(drop)
    }

    fn check_period(&self, period: u64, with_blocks: bool) -> Result<()> {
        let shards = |start: &_, offset, bytes: &_| self.tagger.check_pages(start, offset, bytes);
        Ok(self.saved.check_period(period, with_blocks, &shards)?)
    }

    fn check_summaries(&self) -> Result<()> {
        let shards = |start: &_, offset, bytes: &_| self.tagger.check_pages(start, offset, bytes);
        let periods = self.saved.beginning().period..self.recorded()?.summarised;
        let check = || self.saved.check_summaries(periods.clone(), &shards);
        // The nodes may have merged some between the listing and the reads.
        Ok(check().or_else(|_| check())?)
    }

    /// Checks the blocks after `block`, and those checkpoints. It costs nothing for the rest.
    pub fn check_new(
        &self,
        block: u64,
        checkpoints: &[CheckpointId],
        progress: &Progress,
    ) -> Result<Report> {
        let mut report = Walk::of_chain(self, block, progress).run(|_| Ok(()))?;
        // The run itself deals with what is lacking, and knows which losses were accepted.
        let periods = self.saved.periods_through(block)?..self.saved.periods();
        let has = |it: &u64| !matches!(self.saved.presence(*it), Ok(Presence::Lacks(_)));
        self.check_periods(periods.filter(has).collect(), 0, progress)?;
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
    let private = Permissions::from_mode(0o700);
    let own =
        tempfile::Builder::new().prefix(SCRATCH_PREFIX).permissions(private).tempdir_in(room)?;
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
    in_parallel(count, progress, read)
}

fn in_parallel<T: Send>(
    count: usize,
    progress: &Progress,
    read: impl Fn(usize) -> Result<T> + Sync,
) -> Result<Vec<T>> {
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
