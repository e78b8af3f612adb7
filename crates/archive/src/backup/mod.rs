//! A backup: an archive that one command keeps, whose head pins checkpoints, periods and the tail.
//!
//! ```text
//! begin   the donor shows the backup's last entries; the old head is written again, under the run's step
//! copy    a checkpoint if one is due, the new periods, and the tail; a share of the old is scrubbed
//!         (the caller checks what is new)
//! keep    the new head is written, and only then is anything deleted that the old one named
//! ```
//!
//! So a run that fails, at any point, leaves the earlier backup as it was. Writing the old head again
//! takes the number that any run under way would need, and so two runs need no lock.

pub(crate) mod protocol;
mod scrub;

use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{ArchiveId, CheckpointId, Holding};
pub use protocol::{Description, Donor, Line, Replies, give};
use protocol::{Gift, Question, failed};

use crate::archive::{BACKUP_HOME, Kind, Name};
use crate::head::{self, Head};
use crate::parallel::in_parallel;
use crate::part::OBJECT_BYTES;
use crate::seal::{Object, copies};
use crate::tail::Piece;
use crate::{Checkpoint, Error, Notes, Objects, Result, Saved, Seal};

/// A checkpoint is due once the entries since the last are this many times its size. So it adds half to
/// what is new, and a restore applies no more than that.
const GROWTH_PER_CHECKPOINT: u64 = 2;
/// Besides the first. The older is for going back a little, or past damage.
const CHECKPOINTS_KEPT: usize = 2;
/// A piece of the tail with this many entries is not merged again.
const PIECE_ENTRIES: u64 = 1024;

#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub objects: &'a Arc<dyn Objects>,
    /// The cluster's tag.
    pub cluster: &'a str,
    /// Random. It names a backup that is new.
    pub fresh: ArchiveId,
    pub donor: Line<'a>,
    pub is_leaderless: bool,
    /// How much of the old objects to read, besides as much as the run adds.
    pub scrub_bytes: u64,
    /// An earlier attempt failed its check. Nothing unchecked is built on, and all that is recent is read.
    pub doubts: bool,
}

pub struct Update<'a> {
    run: Run<'a>,
    step: u64,
    /// What the backup will be.
    saved: Saved,
    has_genesis: bool,
    has_gaps: bool,
}

impl<'a> Run<'a> {
    /// Writes nothing unless the backup is new, or lies on the donor's chain. A `wrong_block` is noted at
    /// once, since it may be one that the backup has already.
    pub fn begin(self, wrong_block: Option<u64>) -> Result<Update<'a>> {
        let mut found = head::list(&**self.objects, BACKUP_HOME)?;
        let step = found.keys().next_back().map_or(1, |last| last + 1);
        let sound = |it: head::Found| it.head.ok_or(Error::Damaged(it.damaged.unwrap_or_default()));
        let old = found.pop_last().map(|it| sound(it.1)).transpose()?;
        if old.as_ref().is_some_and(|it| it.cluster != self.cluster) {
            return Err(Error::OtherCluster(self.objects.to_string()));
        }
        let mut head =
            old.unwrap_or(Head { cluster: self.cluster.into(), id: self.fresh, ..Head::default() });
        let Description { ancestors, has_genesis, has_gaps, beginning, .. } =
            self.describe(&head)?;
        (head.ancestors, head.beginning) = (ancestors, beginning);
        head.notes.wrong_block = wrong_block.into_iter().chain(head.notes.wrong_block).min();
        let saved = Saved::new(self.objects.clone(), BACKUP_HOME, head);
        let update = Update { run: self, step, saved, has_genesis, has_gaps };
        update.publish(step).map(|()| update)
    }

    fn describe(&self, head: &Head) -> Result<Description> {
        match self
            .donor
            .ask(&Question::Describe(head.marks.clone(), self.is_leaderless), |_| Ok(()))?
        {
            Some(Gift::Description(Description { beginning: Some(later), .. }, _))
                if Some(later) != head.beginning && !head.marks.is_empty() =>
            {
                Err(Error::BeginsLater(later.after.block))
            }
            Some(Gift::Description(description, true)) => Ok(description),
            _ => Err(Error::GoneBack(head.end().block)),
        }
    }
}

impl Update<'_> {
    pub fn saved(&self) -> &Saved {
        &self.saved
    }

    /// The block after which no check has been, and the checkpoints that none has seen.
    pub fn unchecked(&self) -> (u64, Vec<CheckpointId>) {
        let Head { checkpoints, checked: (block, step), .. } = &self.saved.head;
        let first = checkpoints.first().filter(|_| self.has_gaps).map_or(0, |it| it.block);
        (first.max(*block), checkpoints.iter().copied().filter(|it| it.step >= *step).collect())
    }

    pub fn copy(&mut self) -> Result<()> {
        let (held, unchecked) = (self.saved.head.checkpoints.len(), self.unchecked().1);
        self.saved.head.checkpoints.retain(|it| !self.run.doubts || !unchecked.contains(it));
        self.scrub_the_recent()?;
        let added = self.add_entries()?;
        let Head { checkpoints, grown, notes, .. } = &self.saved.head;
        // A halted cluster's state may not match its root.
        let is_outgrown = |it: &CheckpointId| {
            *grown > GROWTH_PER_CHECKPOINT * it.bytes && notes.wrong_block.is_none()
        };
        let is_due = checkpoints.len() < held || checkpoints.last().is_none_or(is_outgrown);
        let lacks_genesis = self.has_genesis && checkpoints.first().is_none_or(|it| it.block > 0);
        if is_due {
            let id = self.fetch_state(false)?;
            self.saved.head.grown = 0;
            self.saved.head.checkpoints.push(id);
        }
        if lacks_genesis && self.saved.head.checkpoints[0].block > 0 {
            let id = self.fetch_state(true)?;
            self.saved.head.checkpoints.push(id);
        }
        self.saved.head.checkpoints.sort_by_key(|it| it.block);
        // The entries must reach the checkpoint.
        let later = if is_due { self.add_entries()? } else { 0 };
        self.scrub_periods(added + later)?;
        self.saved.mark_end()
    }

    /// Returns how many bytes the chain has gained.
    fn add_entries(&mut self) -> Result<u64> {
        let Description { last_index, periods, .. } = self.run.describe(&self.saved.head)?;
        let tail_bytes = |it: &Self| {
            it.saved.head.tail.iter().map(|it| u64::from(it.part.object.bytes)).sum::<u64>()
        };
        let (before, sealed) = (tail_bytes(self), self.add_periods(periods)?);
        self.add_tail(last_index.max(self.saved.end().index))?;
        let added = (sealed + tail_bytes(self)).saturating_sub(before);
        self.saved.head.grown += added;
        Ok(added)
    }

    /// Makes what [`Self::copy`] fetched the backup.
    pub fn keep(mut self, notes: Notes, is_checked: bool) -> Result<Saved> {
        let head = &mut self.saved.head;
        head.notes = notes;
        if is_checked {
            head.checked = (head.end().block, self.step + 1);
        }
        // One that is unchecked never takes the place of one that is checked.
        let (first, bound, mut room) = (head.checkpoints[0], head.checked.1, [1, CHECKPOINTS_KEPT]);
        head.checkpoints.reverse();
        head.checkpoints.retain(|it| {
            let room = &mut room[usize::from(it.step < bound)];
            std::mem::replace(room, room.saturating_sub(1)) > 0 || *it == first
        });
        head.checkpoints.reverse();
        self.publish(self.step + 1).map(|()| self.saved)
    }

    /// Gives back the room of a run that has failed. Its periods stay, for the next. Fails if
    /// another run has begun, and so has deleted what this one wrote.
    pub fn abandon(self) -> Result<()> {
        let _ = head::collect(&self.saved.archive, self.step + 1, []);
        match head::numbers(&**self.run.objects, BACKUP_HOME) {
            Ok(all) if all.last() > Some(&self.step) => {
                Err(Error::Contended(self.run.objects.to_string()))
            }
            _ => Ok(()),
        }
    }

    fn publish(&self, number: u64) -> Result<()> {
        let Saved { archive, head, .. } = &self.saved;
        head.write(archive, number)?;
        let mut others = head::numbers(&**self.run.objects, BACKUP_HOME)?;
        // A later run has been through this number, and has deleted what this one wrote.
        if others.pop_last() != Some(number) {
            head::delete(archive, number)?;
            return Err(Error::Contended(self.run.objects.to_string()));
        }
        others.into_iter().try_for_each(|it| head::delete(archive, it))?;
        head::collect(archive, number, [])
    }

    /// Asks, and stores each object that `name` finds in a gift. Returns the last gift.
    fn fetch(
        &self,
        question: &Question,
        mut name: impl FnMut(&Gift) -> Option<(Name, Bytes)>,
    ) -> Result<Option<Gift>> {
        let archive = &self.saved.archive;
        in_parallel(
            |(name, bytes)| archive.write(&name, bytes),
            Ok,
            |store| {
                self.run.donor.ask(question, |gift| match name(gift) {
                    Some((name, bytes)) => {
                        store((name, bytes.clone()), bytes.len() > OBJECT_BYTES / 16)
                    }
                    None => Ok(()),
                })
            },
        )
    }

    fn fetch_state(&self, is_genesis: bool) -> Result<CheckpointId> {
        let (archive, mut parts) = (&self.saved.archive, Vec::new());
        let last = self.fetch(&Question::State(is_genesis), |gift| {
            let Gift::Object(_, bytes) = gift else { return None };
            parts.push(Object::of(bytes));
            Some((parts.last()?.name(self.step, Kind::State), bytes.clone()))
        })?;
        let Some(Gift::Checkpoint(stored, logged)) = last else {
            return Err(failed("it sent no checkpoint"));
        };
        Checkpoint { stored, logged: *logged, parts, tail: Vec::new() }.write(archive, self.step, 0)
    }

    /// Returns the bytes of their entries.
    fn add_periods(&mut self, periods: u64) -> Result<u64> {
        let (mut last, mut bytes) = (self.saved.head.tip.map(|it| self.seal(it)).transpose()?, 0);
        for period in self.saved.periods()..periods {
            let left = if self.run.doubts { None } else { self.left_over(period, last.as_ref())? };
            let seal = match left.map_or_else(|| self.fetch_period(period, last.as_ref()), Ok) {
                // It may only be making its index again.
                Err(Error::Donor(why)) => {
                    tracing::warn!("{why}; the blocks from period {period} on go into the tail");
                    break;
                }
                seal => seal?,
            };
            self.doubt_after(last.as_ref().map_or(0, |it| it.last_block));
            bytes += seal.parts.iter().map(|it| u64::from(it.object.bytes)).sum::<u64>();
            self.saved.head.tip = Some(last.insert(seal).id());
        }
        Ok(bytes)
    }

    /// A period that a run which never finished has stored, if it lies on the donor's chain.
    fn left_over(&self, period: u64, previous: Option<&Seal>) -> Result<Option<Seal>> {
        let follows = |it: &Seal| it.earlier.last().copied() == previous.map(Seal::id);
        Ok(self.stored_seals(period)?.into_iter().filter(follows).find(|seal| {
            let (tip, beginning) = (Some(seal.id()), self.saved.head.beginning);
            let mut longer = Saved::periods_of(
                &self.saved.archive,
                &Holding { tip, beginning, ..Holding::default() },
            );
            longer.mark_end().and_then(|()| self.run.describe(&longer.head)).is_ok()
        }))
    }

    fn stored_seals(&self, period: u64) -> Result<Vec<Seal>> {
        let archive = &self.saved.archive;
        Ok(archive.seals(period)?.iter().flat_map(|it| Seal::decode(&archive.read(it)?)).collect())
    }

    /// An object that is there already is read, and written only if it is damaged. The seal comes last.
    fn fetch_period(&self, period: u64, previous: Option<&Seal>) -> Result<Seal> {
        let archive = &self.saved.archive;
        let last = self.fetch(&Question::Period(period), |gift| match gift {
            Gift::Object(kind, bytes) => Some((Name::of(period, *kind, bytes), bytes.clone())),
            _ => None,
        })?;
        let Some(Gift::Seal(seal)) = last else { return Err(failed("it sent no seal")) };
        let seal = seal.after(previous);
        copies(seal.id()).iter().try_for_each(|it| archive.write(it, seal.encode()))?;
        Ok(seal)
    }

    fn add_tail(&mut self, last: u64) -> Result<()> {
        let (sealed, step) = (self.saved.sealed()?, self.step);
        let tail = &mut self.saved.head.tail;
        tail.retain(|it| it.last_index > sealed.index);
        if tail.last().map_or(sealed, Piece::end).index >= last {
            return Ok(());
        }
        // Small pieces are fetched again as part of the new one, so each is twice the size of the next.
        let is_small = |it: &mut Piece| {
            let entries = it.last_index - it.after.index;
            entries < PIECE_ENTRIES.min(2 * (last - it.last_index))
                && (it.part.object.bytes as usize) < OBJECT_BYTES / 4
        };
        while tail.pop_if(is_small).is_some() {}
        let after = tail.last().map_or(sealed, Piece::end);
        self.doubt_after(after.block);
        let mut pieces = Vec::new();
        self.fetch(&Question::Tail(after, last), |gift| {
            let Gift::Piece(piece, bytes) = gift else { return None };
            pieces.push(Piece { step, ..*piece });
            Some((pieces.last()?.name(), bytes.clone()))
        })?;
        self.saved.head.tail.extend(pieces);
        Ok(())
    }

    fn doubt_after(&mut self, block: u64) {
        self.saved.head.checked.0 = block.min(self.saved.head.checked.0);
    }
}
