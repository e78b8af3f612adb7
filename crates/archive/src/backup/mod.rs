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
//!
//! Nothing leaves the head until what replaces it has been read back. A new backup takes the gaps that the
//! cluster's history has. One that holds blocks already is not continued across a gap.

mod entries;
pub(crate) mod gaps;
pub(crate) mod protocol;
mod scrub;

use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{ArchiveId, CheckpointId};
pub use protocol::{Description, Donor, Line, Replies, give};
use protocol::{Gift, Question, failed};
pub use scrub::{SCRUB_DAYS, Scrub};

use crate::archive::{BACKUP_HOME, Kind, Name};
use crate::head::{self, Head};
use crate::objects::bound;
use crate::parallel::in_parallel;
use crate::part::OBJECT_BYTES;
use crate::seal::Object;
use crate::{Checkpoint, Error, Notes, Objects, Result, Saved};

/// A checkpoint is due once the entries since the last are this many times its size. So it adds half to
/// what is new, and a restore applies no more than that.
const GROWTH_PER_CHECKPOINT: u64 = 2;
/// Besides the first. The older is for going back a little, or past damage.
const CHECKPOINTS_KEPT: usize = 2;
/// A check of what is new begins this far before it, at most.
const RECENT_BLOCKS: u64 = 512;

#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub objects: &'a Arc<dyn Objects>,
    /// The cluster's tag.
    pub cluster: &'a str,
    /// Random. It names the run, and a backup that is new.
    pub fresh: ArchiveId,
    /// The backup that must be there, since an earlier run has left it.
    pub follows: Option<ArchiveId>,
    pub donor: Line<'a>,
    pub is_leaderless: bool,
    pub scrub: Scrub<'a>,
    /// Unix time.
    pub now_ms: u64,
    /// An earlier attempt failed its check. Nothing unchecked is built on, and all that is recent is read.
    pub doubts: bool,
}

pub struct Update<'a> {
    run: Run<'a>,
    step: u64,
    /// What the backup will be.
    saved: Saved,
    has_genesis: bool,
    cluster_has_gaps: bool,
    /// The cluster has its last block, and has given up the entries after that.
    ends_astray: bool,
    /// It has held no block until now.
    is_new: bool,
    /// How much of the time since the last scrub this one has failed to make up for.
    owed_ms: u64,
    findings: Findings,
}

/// What a run that has done its work must still tell.
#[derive(Debug, Default)]
pub struct Findings {
    /// New damage that it could not mend.
    pub damage: Option<Error>,
    /// The folder of the first period that has such damage, from this run or an earlier one.
    pub spoilt: Option<String>,
    /// It cannot be restored until it has a checkpoint of this block or a later one, because of a gap.
    pub awaits_block: Option<u64>,
    pub has_unread_objects: bool,
    /// The scrub's time ran out before its share did.
    pub is_behind: bool,
    /// For how many days that has been so, if it is too many.
    pub overdue_days: Option<u64>,
}

impl<'a> Run<'a> {
    /// Writes nothing unless the backup is new, or lies on the donor's chain. A `wrong_block` is noted at
    /// once, since it may be one that the backup has already.
    pub fn begin(self, wrong_block: Option<u64>) -> Result<Update<'a>> {
        let objects = bound(self.objects.clone());
        let mut found = head::list_twice(&*objects, BACKUP_HOME)?;
        let step = found.keys().next_back().map_or(1, |last| last + 1);
        let sound = |it: head::Found| it.head.ok_or(Error::Damaged(it.damaged.unwrap_or_default()));
        let old = found.pop_last().map(|it| sound(it.1)).transpose()?;
        if old.as_ref().is_some_and(|it| it.cluster != self.cluster) {
            return Err(Error::OtherCluster(objects.to_string()));
        } else if self.follows.is_some() && self.follows != old.as_ref().map(|it| it.id) {
            return Err(Error::Vanished(objects.to_string()));
        }
        let mut head =
            old.unwrap_or(Head { cluster: self.cluster.into(), id: self.fresh, ..Head::default() });
        let (description, ends_astray) = match (self.describe(&head), &head.marks[..]) {
            (Err(gone @ Error::GoneBack(_)), &[block, last]) if !self.is_leaderless => {
                let short = self.describe(&Head { marks: vec![block], ..head.clone() })?;
                // Otherwise the donor may only be behind.
                (Some(short).filter(|it| it.last_index >= last.at.index).ok_or(gone)?, true)
            }
            (described, _) => (described?, false),
        };
        let Description { ancestors, has_genesis, has_gaps: cluster_has_gaps, beginning, .. } =
            description;
        (head.ancestors, head.beginning, head.writer) = (ancestors, beginning, Some(self.fresh));
        head.notes.wrong_block = wrong_block.into_iter().chain(head.notes.wrong_block).min();
        let (is_new, findings) = (head.marks.is_empty(), Findings::default());
        let saved = Saved::new(objects, BACKUP_HOME, head);
        let update = Update {
            run: self,
            step,
            saved,
            has_genesis,
            cluster_has_gaps,
            ends_astray,
            is_new,
            owed_ms: 0,
            findings,
        };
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

    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Some blocks up to this one are lost, or lack their write sets. 0 if the backup is whole.
    pub fn gaps_through(&self) -> u64 {
        self.saved.head.gaps.as_ref().map_or(0, |it| it.1).max(self.saved.beginning().after.block)
    }

    /// The first block whose checkpoint a restore could begin with.
    fn first_restorable(&self) -> u64 {
        match self.saved.head.gaps {
            Some((_, last @ 1..)) => last + Checkpoint::BLOCKS_BEFORE,
            _ => 0,
        }
    }

    /// The block after which no check has been, and the checkpoints that none has seen.
    pub fn unchecked(&self) -> (u64, Vec<CheckpointId>) {
        let Head { checkpoints, checked: (block, step), .. } = &self.saved.head;
        let first = match (self.gaps_through(), checkpoints.last()) {
            (last @ 1.., Some(newest)) => newest.block.min(last + RECENT_BLOCKS),
            _ => 0,
        };
        (first.max(*block), checkpoints.iter().copied().filter(|it| it.step >= *step).collect())
    }

    pub fn copy(&mut self) -> Result<()> {
        self.find_gaps()?;
        let old = self.saved.head.clone();
        if self.ends_astray {
            self.leave_out_the_end();
        }
        if self.run.doubts {
            self.leave_out_the_unchecked();
        }
        self.scrub_the_recent()?;
        let added = self.add_entries()?;
        self.scrub_periods(added)?;
        self.sum_up_the_scrub();
        let Head { checkpoints, grown, notes, .. } = &self.saved.head;
        let last_piece = self.saved.head.tail.last().map(|it| it.end().block);
        let reached = last_piece.unwrap_or(0).max(self.saved.last_sealed_block());
        // A halted cluster's state may not match its root.
        let is_outgrown = |it: &CheckpointId| {
            let is_before_a_gap = it.block.saturating_sub(RECENT_BLOCKS) < self.gaps_through();
            let is_spoilt =
                self.findings.damage.is_some() && (checkpoints.len() == 1 || is_before_a_gap);
            let is_too_early = (it.block + 1..=reached).contains(&self.first_restorable());
            (*grown > GROWTH_PER_CHECKPOINT * it.bytes || is_spoilt || is_too_early)
                && notes.wrong_block.is_none()
        };
        let replaces = checkpoints.len() < old.checkpoints.len();
        let is_due = replaces || checkpoints.last().is_none_or(is_outgrown);
        if is_due {
            let id = self.fetch_state(false)?;
            self.saved.head.grown = 0;
            self.saved.head.checkpoints.push(id);
        }
        if self.has_genesis && self.gaps_through() == 0 && self.saved.head.checkpoints[0].block > 0
        {
            let id = self.fetch_state(true)?;
            self.saved.head.checkpoints.push(id);
        }
        self.saved.head.checkpoints.sort_by_key(|it| it.block);
        if is_due {
            // The entries must reach the checkpoint.
            self.add_entries()?;
        }
        if replaces {
            self.read_new_checkpoints()?;
        }
        let newest = self.saved.head.checkpoints.last().map(|it| it.block);
        self.findings.awaits_block = Some(self.first_restorable()).filter(|it| Some(*it) > newest);
        self.read_what_replaces(&old.tail)?;
        self.saved.mark_end()
    }

    /// All that may have an entry after the last block. The pieces are fetched again, and a checkpoint is replaced.
    fn leave_out_the_end(&mut self) {
        let Saved { archive, head, .. } = &mut self.saved;
        head.marks.truncate(1);
        let end = head.end();
        head.tail.retain(|it| it.last_index <= end.index);
        let is_before =
            |id| Checkpoint::open(archive, id).is_ok_and(|it| it.stored.position <= end);
        head.checkpoints.retain(|it| it.block < end.block || is_before(*it));
    }

    /// But not the oldest, if no node can give it again, unless it is seen to be wrong.
    fn leave_out_the_unchecked(&mut self) {
        let (Saved { archive, head, .. }, mut doubted) = (&self.saved, self.unchecked().1);
        let oldest = head.checkpoints.first().filter(|_| !self.has_genesis);
        doubted.retain(|id| {
            let read = || Checkpoint::read(archive, *id, &|_| Ok(()), |_, _| ());
            Some(id) != oldest || matches!(read(), Err(Error::WrongState(_) | Error::Format(_)))
        });
        self.saved.head.checkpoints.retain(|it| !doubted.contains(it));
    }

    fn read_new_checkpoints(&self) -> Result<()> {
        let Saved { archive, head, .. } = &self.saved;
        for &id in head.checkpoints.iter().filter(|it| it.step == self.step) {
            let names = Checkpoint::open(archive, id)?.names(id);
            names.iter().try_for_each(|it| archive.read(it).map(drop))?;
        }
        Ok(())
    }

    /// Makes what [`Self::copy`] fetched the backup.
    pub fn keep(mut self, notes: Notes, is_checked: bool) -> Result<(Saved, Findings)> {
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
        self.publish(self.step + 1).map(|()| (self.saved, self.findings))
    }

    /// Gives back the room of a run that has failed. Its periods stay, for the next. Fails if
    /// another run has begun, and so has deleted what this one wrote.
    pub fn abandon(self) -> Result<()> {
        let Saved { archive, .. } = &self.saved;
        let _ = head::collect(archive, self.step + 1, [], |it| it.contains_key(&self.step));
        match head::numbers(&*archive.objects, BACKUP_HOME) {
            Ok(all) if all.last() > Some(&self.step) => {
                Err(Error::Contended(self.run.objects.to_string()))
            }
            _ => Ok(()),
        }
    }

    fn publish(&self, number: u64) -> Result<()> {
        let Saved { archive, head, .. } = &self.saved;
        head.write(archive, number)?;
        let all = head::numbers(&*archive.objects, BACKUP_HOME)?;
        // A later run has been through this number, and has deleted what this one wrote.
        if all.last() > Some(&number) {
            head::delete(archive, number)?;
            return Err(Error::Contended(archive.objects.to_string()));
        } else if !all.contains(&number) {
            return Err(Error::NotShown(format!("{}/{BACKUP_HOME}/heads", archive.objects)));
        }
        all.range(..number).try_for_each(|it| head::delete(archive, *it))?;
        head::collect(archive, number, [], |it| it.contains_key(&number))
    }

    /// Asks, and stores each object that `name` finds in a gift, even if the donor then fails. Returns the last gift.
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
                let asked = self.run.donor.ask(question, |gift| match name(gift) {
                    Some((name, bytes)) => {
                        store((name, bytes.clone()), bytes.len() > OBJECT_BYTES / 16)
                    }
                    None => Ok(()),
                });
                if matches!(asked, Err(Error::Donor(_))) { Ok(asked) } else { asked.map(Ok) }
            },
        )?
    }

    /// A call that breaks is made again, for as long as each gets further than the last.
    fn fetch_state(&self, is_genesis: bool) -> Result<CheckpointId> {
        let mut held = None::<Vec<Object>>;
        loop {
            let mut parts = Vec::new();
            let last = self.fetch(&Question::State(is_genesis, held.clone()), |gift| match gift {
                Gift::Object(_, bytes) => {
                    parts.push(Object::of(bytes));
                    Some((parts.last()?.name(self.step, Kind::State), bytes.clone()))
                }
                Gift::Held(part) => {
                    parts.push(*part);
                    None
                }
                _ => None,
            });
            match last {
                Err(Error::Donor(why)) if parts.len() > held.as_ref().map_or(0, Vec::len) => {
                    tracing::warn!("{why}; asking for the rest of the state");
                    held = Some(parts);
                }
                Ok(Some(Gift::Checkpoint(stored, logged))) => {
                    let checkpoint =
                        Checkpoint { stored, logged: *logged, parts, tail: Vec::new() };
                    return checkpoint.write(&self.saved.archive, self.step, 0);
                }
                last => return last.and(Err(failed("it sent no checkpoint"))),
            }
        }
    }

    fn doubt_after(&mut self, block: u64) {
        self.saved.head.checked.0 = block.min(self.saved.head.checked.0);
    }
}
