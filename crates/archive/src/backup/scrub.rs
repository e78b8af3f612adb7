//! Each run reads a bounded share of what the backup holds, going on where the last one stopped, and
//! fetches again what is damaged or unreadable. Nothing is deleted for that: reads may only fail for a while.

use forewarn_cluster::archives::SealId;

use super::Update;
use crate::archive::Name;
use crate::seal::walk;
use crate::{Checkpoint, Error, Result, Seal};

/// What a request counts as, so that small objects take no longer than large ones.
const REQUEST_BYTES: u64 = 256 << 10;
/// A check of what is new begins this far before it, at most.
const RECENT_BLOCKS: u64 = 512;

impl Update<'_> {
    /// Reads the object, out of `budget`.
    fn is_whole(&self, name: &Name, budget: &mut u64) -> bool {
        let read = self.saved.archive.read_either(name).map(|it| it.1);
        *budget =
            budget.saturating_sub(REQUEST_BYTES.max(read.as_ref().map_or(0, |it| it.len() as u64)));
        read.inspect_err(|error| tracing::warn!("{error}; it is copied again")).is_ok()
    }

    /// Leaves a damaged checkpoint, and the tail from any damage on, out of the new head.
    pub(super) fn scrub_the_recent(&mut self) -> Result<()> {
        let (archive, head) = (&self.saved.archive, &self.saved.head);
        let mut names = Vec::from_iter(head.tail.iter().map(|it| (it.name(), None)));
        let mut lost = Vec::new();
        for &id in &head.checkpoints {
            match Checkpoint::open(archive, id) {
                Ok(opened) => names.extend(opened.names(id).into_iter().map(|it| (it, Some(id)))),
                Err(_) => lost.push((id.into(), Some(id))),
            }
        }
        let mut budget = if self.run.doubts { u64::MAX } else { self.run.scrub_bytes / 2 };
        let mut next = head.scrub_next[1].1;
        for _ in 0..names.len() {
            if budget > 0 {
                next = (next + 1) % names.len();
                lost.extend(Some(names[next]).filter(|it| !self.is_whole(&it.0, &mut budget)));
            }
        }
        // The oldest cannot always be had again, so it is given up only for damage that is certain.
        let oldest = lost.iter().filter(|it| it.1.as_ref() == head.checkpoints.first());
        oldest.filter(|_| !self.has_genesis).try_for_each(|it| archive.check(&it.0).map(drop))?;

        let head = &mut self.saved.head;
        head.scrub_next[1].1 = next;
        head.checkpoints.retain(|id| lost.iter().all(|it| it.1 != Some(*id)));
        let sound = head.tail.iter().take_while(|piece| lost.iter().all(|it| it.0 != piece.name()));
        head.tail.truncate(sound.count());
        Ok(())
    }

    pub(super) fn scrub_periods(&mut self, added: u64) -> Result<()> {
        let Some(tip) = self.saved.head.tip else { return Ok(()) };
        if self.run.doubts {
            let from = self.unchecked().0.saturating_sub(RECENT_BLOCKS).min(tip.last_block);
            let first = walk(tip, |it| it.last_block >= from, |id| self.seal(id))?.period;
            for period in first..=tip.period {
                self.scrub_period(tip, (period, 0), &mut { u64::MAX })?;
            }
        }
        let mut budget = self.run.scrub_bytes / 2 + added;
        let mut next = self.saved.head.scrub_next[0];
        // One more than a pass, for the start of the period in which it began.
        let first = self.saved.beginning().period;
        for _ in first..=tip.period + u64::from(next.1 > 0) {
            if budget == 0 {
                break;
            }
            next = self.scrub_period(
                tip,
                (first.max(next.0 % (tip.period + 1)), next.1),
                &mut budget,
            )?;
        }
        self.saved.head.scrub_next[0] = next;
        Ok(())
    }

    /// From that object of that period. Returns the next.
    fn scrub_period(
        &self,
        tip: SealId,
        (period, first): (u64, usize),
        budget: &mut u64,
    ) -> Result<(u64, usize)> {
        let seal = walk(tip, |it| it.period >= period, |id| self.seal(id))?;
        self.saved.archive.tidy(period)?;
        for (nth, name) in seal.names().enumerate().skip(first) {
            if *budget == 0 {
                return Ok((period, nth));
            } else if !self.is_whole(&name, budget) {
                let previous = seal.earlier.last().map(|it| self.seal(*it)).transpose()?;
                if self.fetch_period(period, previous.as_ref())? != seal {
                    return Err(Error::Differs(period));
                }
            }
        }
        Ok((period + 1, 0))
    }

    /// A lost seal is made again from the last one before it that is stored.
    pub(super) fn seal(&self, id: SealId) -> Result<Seal> {
        if let Ok(seal) = self.saved.archive.seal(id) {
            return Ok(seal);
        }
        let oldest = self.saved.beginning().period;
        for first in (oldest..=id.period).rev() {
            let stored = match first.checked_sub(1).filter(|it| *it >= oldest) {
                Some(before) => self.stored_seals(before)?.into_iter().map(Some).collect(),
                None => vec![None],
            };
            for previous in &stored {
                let fetch = |last: Option<Seal>, it| self.fetch_period(it, last.as_ref()).map(Some);
                let made = (first..=id.period).try_fold(previous.clone(), fetch)?;
                if let Some(seal) = made.filter(|it| it.id() == id) {
                    return Ok(seal);
                }
            }
            if !stored.is_empty() {
                break;
            }
        }
        Err(Error::Differs(id.period))
    }
}
