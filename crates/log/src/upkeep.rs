//! Work on whole segments while the log is in use: checking and repairing.

pub(crate) mod links;
mod misnamed;
mod rebuild;
mod repair;

use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_types::{Entry, Position};

use crate::catalog::Shared;
use crate::reader::{FOREIGN, UNSOUND};
use crate::segment::{self, Walk, damaged};
use crate::{LogReader, Result};

const TRUNCATED: &str = "the log was truncated during the repair";

/// Where a segment begins and ends.
struct Bounds {
    after: Position,
    end: Position,
    sealed: bool,
}

impl LogReader {
    /// Checks every byte of the log.
    pub fn verify(&self) -> Result<()> {
        let mut next = self.base().index + 1;
        while next <= self.end().index {
            next = self.verify_segment(next, |_| {})? + 1;
        }
        Ok(())
    }

    /// Checks every byte of the segment that holds `index`, and returns its last index. `pace` is
    /// told each piece's length.
    pub fn verify_segment(&self, index: u64, mut pace: impl FnMut(u64)) -> Result<u64> {
        let shared @ Shared { dir, disk, .. } = &*self.shared;
        let Bounds { after, end, sealed } = self.bounds(index);
        let mut check = || {
            let mut walk = Walk::new(disk, dir, after, self.priority)?;
            let path = segment::path(dir, after);
            if !walk.has_magic()? {
                return Err(damaged(&path, after.index + 1, "the magic is wrong"));
            }
            while walk.segment.end().index < end.index {
                let (start, index) = (walk.segment.table.end(), walk.segment.end().index + 1);
                let run = shared.own_run(&mut walk, end.index)?;
                if run.is_empty() {
                    return Err(damaged(&path, index, UNSOUND));
                }
                if !shared.is_of_chain(&run)? {
                    return Err(damaged(&path, index, FOREIGN));
                }
                pace(walk.segment.table.end() - start);
            }
            if sealed {
                shared.by_footer((after, end), self.priority)?;
            }
            Ok(end.index)
        };
        shared.noting_damage(after, check())
    }

    /// The first index of each segment that awaits repair.
    pub fn all_damage(&self) -> Vec<u64> {
        self.shared.damage.lock().iter().copied().collect()
    }

    /// A log that has lost the file of its base takes all before that for its first segment, which may take weeks to
    /// repair. This has the repair begin.
    pub fn check_start(&self) {
        if let Some((_, error)) = self.unsealed_start().filter(|it| it.1.needs_repair()) {
            self.shared.note_damage(self.base(), &error);
        }
    }

    /// The last block of such a segment, until it is whole. It does I/O only while the first segment is damaged.
    pub fn lost_start(&self) -> Option<u64> {
        let is_damaged = self.all_damage().contains(&(self.base().index + 1));
        Some(is_damaged.then(|| self.unsealed_start())??.0)
    }

    /// The first segment's last block, and why its footer cannot be read. Links are left alone.
    fn unsealed_start(&self) -> Option<(u64, crate::Error)> {
        let Bounds { after, end, sealed } = self.bounds(self.base().index + 1);
        let read = || self.shared.by_footer((after, end), self.priority).err();
        Some((end.block, (sealed && !self.shared.is_archived(after)).then(read)??))
    }

    /// Whether the file that is being written has been removed or replaced. No repair helps then,
    /// since the writer keeps the old one: the log must be opened again.
    pub fn has_lost_its_end(&self) -> Result<bool> {
        let open = || {
            let truncations = *self.shared.truncations.lock();
            let open = &self.shared.catalog.read().open;
            ((truncations, open.after), open.file.clone())
        };
        let (before, file) = open();
        Ok(!file.is_in_place()? && open().0 == before)
    }

    /// Whether the last write failed for a sector of which the writer has no copy, as after a truncation that
    /// ended in it. No footer can be added either, so the log must be opened again.
    pub fn ends_in_a_bad_sector(&self) -> bool {
        self.shared.is_end_bad.load(Relaxed)
    }

    /// Whether the segment that holds `index` is sound, now that it has another file. If so, it
    /// awaits repair no more.
    pub fn recheck(&self, index: u64) -> bool {
        let after = self.bounds(index).after;
        self.shared.forget(after);
        let is_sound = self.verify_segment(index, |_| {}).is_ok();
        if is_sound {
            self.shared.damage.lock().remove(&(after.index + 1));
        }
        is_sound
    }

    /// Has the segment that holds block `number` repaired, since that block is not the chain's.
    pub fn reject_block(&self, number: u64) -> Result<()> {
        let index = self.index_of_block(number)?;
        let error = damaged(&self.segment_path(index), index, FOREIGN);
        self.shared.note_damage(self.bounds(index).after, &error);
        Ok(())
    }

    /// Those of a peer's `entries`, from `first` on, that are this log's too. Fails if none is.
    pub fn own_among(&self, first: u64, mut entries: Vec<Entry>) -> Result<Vec<Entry>> {
        let shape = self.shape();
        let is_own =
            |(entry, index): &(&Entry, u64)| entry.id.index == *index && shape.contains(entry.id);
        entries.truncate(entries.iter().zip(first..).take_while(is_own).count());
        let cause = match entries.is_empty() {
            true => format!("the peer lacks entry {first}"),
            false if self.shared.is_of_chain(&entries)? => return Ok(entries),
            false => format!("the peer's entry {first} is of another chain"),
        };
        Err(io::Error::other(cause).into())
    }

    /// The file, or the link to the archive, of the segment that holds `index`.
    pub fn segment_path(&self, index: u64) -> PathBuf {
        segment::path(&self.shared.dir, self.bounds(index).after)
    }

    fn bounds(&self, index: u64) -> Bounds {
        let catalog = self.shared.catalog.read();
        match catalog.sealed_span(|after| after.index < index || *after == catalog.base()) {
            Some((after, end)) => Bounds { after, end, sealed: true },
            None => Bounds { after: catalog.open.after, end: catalog.open.end(), sealed: false },
        }
    }
}
