//! Each run reads a share of what the backup holds, going on where the last one stopped, and fetches again what
//! is damaged or unreadable. What the cluster cannot give again stays as it is, and every run reports it.

use std::time::Duration;

use forewarn_cluster::archives::{CheckpointId, SealId};

use super::entries::blocks_of;
use super::gaps::Lack;
use super::{RECENT_BLOCKS, Update};
use crate::archive::{Kind, Name};
use crate::seal::walk;
use crate::{Checkpoint, Error, Presence, Result, Saved, Seal};

/// The scrub reads everything in about this time, however rare the runs are.
pub const SCRUB_DAYS: u64 = 30;
/// One that has been behind for so long is reported.
const OVERDUE_DAYS: u64 = 7;
const DAY_MS: u64 = 24 * 3_600_000;
const SCRUB_MS: u64 = SCRUB_DAYS * DAY_MS;
/// What a request counts as, so that small objects take no longer than large ones.
const REQUEST_BYTES: u64 = 256 << 10;
/// For so much of its budget, a run also lists one period. That finds a lost object a thousand times sooner.
const BYTES_PER_LISTING: u64 = 1 << 20;

/// How much of its old objects a run reads.
#[derive(Clone, Copy)]
pub struct Scrub<'a> {
    /// Besides as much as the run adds. Unless it is 0, the run also reads the share that has fallen due: all, in
    /// [`SCRUB_DAYS`].
    pub bytes: u64,
    /// It reads the periods, and the other objects, for at least and at most this long, whatever their share.
    pub time: [Duration; 2],
    /// Never goes back.
    pub clock: &'a dyn Fn() -> Duration,
}

impl Scrub<'_> {
    /// Just so much, however long it takes.
    pub fn untimed(bytes: u64) -> Self {
        Self { bytes, time: [Duration::ZERO, Duration::MAX], clock: &|| Duration::ZERO }
    }
}

/// What one part of a scrub may still read.
struct Budget<'a> {
    left: Scrub<'a>,
    began: Duration,
    read: u64,
}

impl<'a> Budget<'a> {
    fn of(left: Scrub<'a>) -> Self {
        Self { left, began: (left.clock)(), read: 0 }
    }

    fn whole() -> Self {
        Self::of(Scrub::untimed(u64::MAX))
    }

    fn pay(&mut self, bytes: u64) {
        self.left.bytes = self.left.bytes.saturating_sub(cost(bytes));
        self.read += cost(bytes);
    }

    fn is_spent(&self) -> bool {
        let Scrub { bytes, time: [least, most], clock } = self.left;
        clock() - self.began >= if bytes == 0 { least } else { most }
    }
}

fn cost(bytes: u64) -> u64 {
    bytes.max(REQUEST_BYTES)
}

fn scale(value: u64, by: u64, over: u64) -> u64 {
    u64::try_from(u128::from(value) * u128::from(by) / u128::from(over.max(1))).unwrap_or(u64::MAX)
}

impl<'a> Update<'a> {
    fn scrubbed_ms(&self) -> u64 {
        self.saved.head.scrubbed_ms.unwrap_or(self.saved.head.notes.at_ms)
    }

    fn due_ms(&self) -> u64 {
        match self.run.scrub.bytes == 0 || self.is_new {
            true => 0,
            false => self.run.now_ms.saturating_sub(self.scrubbed_ms()).min(SCRUB_MS),
        }
    }

    /// For the periods, or for the other objects, given what it costs to read them all.
    fn budget(&self, whole: u64, added: u64) -> Budget<'a> {
        let bytes = self.run.scrub.bytes / 2 + scale(whole, self.due_ms(), SCRUB_MS) + added;
        let [least, most] = self.run.scrub.time;
        // All of a new one is read by its check.
        let least = if self.is_new { Duration::ZERO } else { least };
        Budget::of(Scrub { bytes, time: [least, most], ..self.run.scrub })
    }

    /// For a part of the scrub that has ended before it had read the `whole`.
    fn note_unread(&mut self, budget: &Budget, whole: u64) {
        if budget.left.bytes > 0 {
            let owed_ms = self.due_ms().saturating_sub(scale(SCRUB_MS, budget.read, whole));
            self.owed_ms = self.owed_ms.max(owed_ms);
        }
        self.findings.has_unread_objects |= !self.is_new;
    }

    pub(super) fn sum_up_the_scrub(&mut self) {
        let (last_ms, now_ms) = (self.scrubbed_ms(), self.run.now_ms);
        let Saved { archive, head, .. } = &mut self.saved;
        if self.run.scrub.bytes > 0 {
            head.behind_since_ms =
                head.behind_since_ms.or(Some(last_ms)).filter(|_| self.owed_ms > 0);
        }
        // The head's own time moves with every run.
        head.scrubbed_ms = Some(match self.run.scrub.bytes > 0 || self.is_new {
            true => now_ms - self.owed_ms,
            false => last_ms,
        });
        let days = head.behind_since_ms.map(|it| now_ms.saturating_sub(it) / DAY_MS);
        self.findings.is_behind = days.is_some();
        self.findings.overdue_days = days.filter(|it| *it >= OVERDUE_DAYS);
        let folder = |period: &u64| format!("{}/{}", archive.objects, archive.folder_of(*period));
        self.findings.spoilt = head.spoilt.keys().next().map(folder);
    }

    /// Reads the object, out of `budget`. Returns what is wrong with it, and fails if the storage does not say.
    fn fault_of(
        &self,
        name: &Name,
        may_be_thin: bool,
        budget: &mut Budget,
    ) -> Result<Option<Error>> {
        let archive = &self.saved.archive;
        let read =
            if may_be_thin { archive.read_either(name).map(|it| it.1) } else { archive.read(name) };
        let read = read.map(|it| it.len() as u64);
        budget.pay(*read.as_ref().unwrap_or(&0));
        match read {
            Err(fault) if fault.needs_repair() => Ok(Some(fault)),
            read => read.map(|_| None),
        }
    }

    /// The same for an object that would be given up.
    fn lasting_fault_of(&self, name: &Name, budget: &mut Budget) -> Result<Option<Error>> {
        match self.fault_of(name, false, budget)? {
            Some(damage @ Error::Damaged(_)) => match self.saved.archive.is_lost(name) {
                Err(fault @ Error::Unreadable(..)) => Ok(Some(fault)),
                is_lost => Ok(is_lost?.then_some(damage)),
            },
            fault => Ok(fault),
        }
    }

    /// Leaves a faulty checkpoint, and the tail from any fault on, out of the new head. Others take their place.
    pub(super) fn scrub_the_recent(&mut self) -> Result<()> {
        let (archive, head) = (&self.saved.archive, &self.saved.head);
        let mut names = Vec::from_iter(head.tail.iter().map(|it| (it.name(), None)));
        let mut faults = Vec::new();
        for &id in &head.checkpoints {
            match self.lasting_fault_of(&id.into(), &mut Budget::whole())? {
                Some(fault) => faults.push(((id.into(), Some(id)), fault)),
                None => {
                    let own = Checkpoint::open(archive, id)?.names(id);
                    names.extend(own.into_iter().map(|it| (it, Some(id))));
                }
            }
        }
        let pieces = head.tail.iter().map(|it| u64::from(it.part.object.bytes));
        let bytes: u64 = head.checkpoints.iter().map(|it| it.bytes).chain(pieces).sum();
        let whole = bytes + REQUEST_BYTES * names.len() as u64;
        let mut budget = if self.run.doubts { Budget::whole() } else { self.budget(whole, 0) };
        let (mut next, mut unread) = (head.scrub_next[1].1, names.len());
        while unread > 0 && !budget.is_spent() {
            (next, unread) = ((next + 1) % names.len(), unread - 1);
            let fault = self.lasting_fault_of(&names[next].0, &mut budget)?;
            faults.extend(fault.map(|it| (names[next], it)));
        }
        let oldest = head.checkpoints.first().copied().filter(|_| !self.has_genesis);
        if unread > 0 {
            self.note_unread(&budget, whole);
        }
        let mut goes_on = true;
        for ((name, checkpoint), fault) in faults {
            match checkpoint {
                Some(id) if checkpoint == oldest => goes_on &= self.give_up_the_oldest(id, fault),
                _ => {
                    tracing::warn!("{fault}; it is copied again");
                    let head = &mut self.saved.head;
                    head.checkpoints.retain(|it| Some(*it) != checkpoint);
                    head.tail.truncate(head.tail.iter().take_while(|it| it.name() != name).count());
                }
            }
        }
        // Otherwise the next run meets the same fault, and reports it again.
        if goes_on {
            self.saved.head.scrub_next[1].1 = next;
        }
        Ok(())
    }

    /// No node has that state any more, so it goes only for damage that is certain. False if it stays.
    fn give_up_the_oldest(&mut self, id: CheckpointId, fault: Error) -> bool {
        let is_certain = !fault.is_unknown();
        self.saved.head.checkpoints.retain(|it| *it != id || !is_certain);
        if is_certain && self.gaps_through() == 0 {
            tracing::warn!("{fault}; old states will be made from a later checkpoint");
        } else {
            self.findings.damage = Some(fault);
        }
        is_certain
    }

    /// Finds the gaps of a backup whose head does not say.
    pub(super) fn find_gaps(&mut self) -> Result<()> {
        let is_unknown = self.saved.head.gaps.is_none();
        self.saved.head.gaps.get_or_insert_default();
        if is_unknown && self.cluster_has_gaps {
            for period in self.saved.beginning().period..self.saved.periods() {
                self.note_lack(period, self.listed_lack(&self.seal_of(period)?)?)?;
            }
        }
        Ok(())
    }

    fn known_lack(&self, period: u64) -> Lack {
        self.saved.head.gaps.as_ref().map_or(Lack::Nothing, |it| it.0.get(period))
    }

    pub(super) fn note_lack(&mut self, period: u64, lack: Lack) -> Result<()> {
        if lack != self.known_lack(period) {
            let (mut gaps, _) = self.saved.head.gaps.clone().unwrap_or_default();
            gaps.set(period, lack);
            let last = gaps.last().map(|it| self.seal_of(it)).transpose()?;
            self.saved.head.gaps = Some((gaps, last.map_or(0, |it| it.last_block)));
        }
        Ok(())
    }

    /// By names alone.
    fn listed_lack(&self, seal: &Seal) -> Result<Lack> {
        let archive = &self.saved.archive;
        let presence = match archive.presence(seal) {
            Ok(Presence::Thin) => archive.presence_of(seal.period, blocks_of(seal)),
            presence => presence,
        };
        match presence {
            Ok(Presence::Lacks(_)) | Err(Error::Unreadable(..)) => Ok(Lack::Objects),
            Ok(Presence::Thin) => Ok(Lack::WriteSets),
            presence => presence.map(|_| Lack::Nothing),
        }
    }

    pub(super) fn scrub_periods(&mut self, added: u64) -> Result<()> {
        if let Some(tip) = self.saved.head.tip {
            if self.run.doubts {
                let from = self.unchecked().0.saturating_sub(RECENT_BLOCKS).min(tip.last_block);
                let first = walk(tip, |it| it.last_block >= from, |id| self.seal(id))?.period;
                for period in first..=tip.period {
                    self.scrub_period((period, 0), &mut Budget::whole())?;
                }
            }
            let Seal { parts, index, .. } = self.seal(tip)?;
            let objects = parts.iter().map(|it| &it.object).chain(&index);
            let each = objects.map(|it| cost(it.bytes.into())).sum::<u64>() + 2 * REQUEST_BYTES;
            let count = self.saved.periods() - self.saved.beginning().period;
            self.look_at_the_spoilt(self.budget(each * count, 0))?;
            self.list_periods(count, self.budget(each * count, 0))?;
            let mut budget = self.budget(each * count, added);
            if !self.read_periods(count, &mut budget)? {
                self.note_unread(&budget, each * count);
            }
        }
        Ok(())
    }

    /// An operator may have put their objects back. The first that is still spoilt is the one to report.
    fn look_at_the_spoilt(&mut self, budget: Budget) -> Result<()> {
        while let Some(&period) = self.saved.head.spoilt.keys().next()
            && self.run.scrub.bytes > 0
        {
            match self.mend(&self.seal_of(period)?) {
                // New blocks must not wait for it.
                Err(Error::Donor(_)) => {}
                mended => mended?,
            }
            if self.saved.head.spoilt.contains_key(&period) || budget.is_spent() {
                break;
            }
        }
        Ok(())
    }

    /// The first, if `period` is past the last.
    fn in_turn(&self, period: u64) -> u64 {
        self.saved.beginning().period.max(period % self.saved.periods())
    }

    fn list_periods(&mut self, count: u64, budget: Budget) -> Result<()> {
        let share = 0..count.min(budget.left.bytes / BYTES_PER_LISTING);
        for _ in share.take_while(|_| !budget.is_spent()) {
            let period = self.in_turn(self.saved.head.list_next.unwrap_or(0));
            let seal = self.seal_of(period)?;
            if self.listed_lack(&seal)? != self.known_lack(period) {
                self.mend(&seal)?;
            }
            self.saved.head.list_next = Some(period + 1);
        }
        Ok(())
    }

    /// True if it has read them all.
    fn read_periods(&mut self, count: u64, budget: &mut Budget) -> Result<bool> {
        let mut next = self.saved.head.scrub_next[0];
        // One more than a pass, for the start of the period in which it began.
        let mut unread = count + u64::from(next.1 > 0);
        while unread > 0 && !budget.is_spent() {
            next = self.scrub_period((self.in_turn(next.0), next.1), budget)?;
            unread -= u64::from(next.1 == 0);
        }
        self.saved.head.scrub_next[0] = next;
        Ok(unread == 0)
    }

    /// From that object of that period. Returns the next.
    fn scrub_period(
        &mut self,
        (period, first): (u64, usize),
        budget: &mut Budget,
    ) -> Result<(u64, usize)> {
        let seal = self.seal_of(period)?;
        self.saved.archive.tidy(period)?;
        let known = self.known_lack(period);
        for (nth, name) in seal.names().enumerate().skip(first) {
            let may_be_thin = name.kind != Kind::Blocks || known > Lack::Nothing;
            if nth > first && budget.is_spent() {
                return Ok((period, nth));
            } else if self.fault_of(&name, may_be_thin, budget)?.is_some() {
                self.mend(&seal)?;
                break;
            }
        }
        Ok((period + 1, 0))
    }

    /// Reads all of a period. Returns its worst fault, if it has any.
    fn examine(&self, seal: &Seal) -> Result<Option<(Lack, Error)>> {
        let (mut worst, budget) = (None, &mut Budget::whole());
        for name in seal.names() {
            if let Some(fault) = self.fault_of(&name, name.kind != Kind::Blocks, budget)? {
                if self.fault_of(&name, true, budget)?.is_some() {
                    return Ok(Some((Lack::Objects, fault)));
                }
                worst = Some((Lack::WriteSets, fault));
            }
        }
        Ok(worst)
    }

    /// Fetches the period again if it has a fault, and notes what it then lacks. A new lack is damage.
    fn mend(&mut self, seal: &Seal) -> Result<()> {
        let (known, mut found) = (self.known_lack(seal.period), self.examine(seal)?);
        if let Some((lack, fault)) = found {
            if lack > known {
                tracing::warn!("{fault}; its period is copied again");
            }
            let previous = seal.earlier.last().map(|it| self.seal(*it)).transpose()?;
            let (fetched, donors) = self.fetch_period(seal.period, previous.as_ref())?;
            if fetched != *seal {
                return Err(Error::Differs(seal.period));
            }
            found = match self.examine(seal)? {
                Some((lack, fault)) if lack > donors => return Err(fault),
                found => found,
            };
        }
        let (lack, fault) = found.map_or((Lack::Nothing, None), |it| (it.0, Some(it.1)));
        if !fault.as_ref().is_some_and(Error::is_unknown) {
            self.note_lack(seal.period, lack)?;
        }
        let spoilt = &mut self.saved.head.spoilt;
        let before = spoilt.remove(&seal.period).unwrap_or(known);
        spoilt.extend((lack > before).then_some((seal.period, before)));
        self.findings.damage = fault.filter(|_| lack > known).or(self.findings.damage.take());
        Ok(())
    }

    fn seal_of(&self, period: u64) -> Result<Seal> {
        let tip = self.saved.head.tip.expect("it holds the period");
        walk(tip, |it| it.period >= period, |id| self.seal(id))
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
                let fetch = |last: Option<Seal>, it| {
                    self.fetch_period(it, last.as_ref()).map(|it| Some(it.0))
                };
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
