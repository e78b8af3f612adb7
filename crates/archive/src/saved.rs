//! Reads what a head names, with no cluster to ask. It writes nothing, and takes no lock.

mod check;
mod find;
mod later;
mod mended;
mod salvage;

use std::sync::Arc;
use std::{fmt, iter};

use forewarn_cluster::archives::{
    Ancestor, Archives, Beginning, CheckpointId, Holding, Inheritance, SealId,
};
use forewarn_types::wire::{DecodeError, Wire};
use forewarn_types::{Entry, Position};

use crate::archive::{BACKUP_HOME, Kind, Name};
use crate::backup::gaps::Lack;
use crate::head::Head;
use crate::seal::{Part, walk};
use crate::{Archive, Error, Mark, Notes, Objects, Result, Seal, part};

const GAP: DecodeError = DecodeError("its entries are not those that its head says");

type Parts = Box<dyn Iterator<Item = Result<(Name, Part)>> + Send>;
type Entries = Box<dyn Iterator<Item = Result<Vec<Recorded>>> + Send>;

/// One history in an archive or a backup: every entry from its beginning, and checkpoints among them.
#[derive(Clone)]
pub struct Saved {
    pub(crate) archive: Archive,
    pub(crate) head: Head,
    /// Its head's.
    number: u64,
    /// A head's file that is damaged.
    damaged: Option<String>,
}

pub struct Recorded {
    pub entry: Entry,
    /// It is a block that was taken out of the chain.
    pub is_withdrawn: bool,
}

impl Recorded {
    /// Its number, if it is a block of the chain.
    pub fn block(&self) -> Option<u64> {
        self.entry.block_number().filter(|_| !self.is_withdrawn)
    }
}

impl Saved {
    pub(crate) fn new(objects: Arc<dyn Objects>, home: &str, head: Head) -> Self {
        let archive = Archive::at(objects, home, &head.cluster, &head.ancestors, head.id);
        Self { archive, head, number: 0, damaged: None }
    }

    /// What a running cluster's log says that an archive holds.
    pub fn periods_of(archive: &Archive, &Holding { tip, beginning, .. }: &Holding) -> Self {
        Self {
            archive: archive.clone(),
            head: Head { tip, beginning, ..Head::empty(archive) },
            number: 0,
            damaged: None,
        }
    }

    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// The tag of the cluster that it is of.
    pub fn cluster(&self) -> &str {
        &self.head.cluster
    }

    /// Within its place, and less their endings.
    pub fn head_files(&self) -> String {
        format!("{}/heads/{}", self.archive.home, self.number)
    }

    pub fn is_backup(&self) -> bool {
        &*self.archive.home == BACKUP_HOME
    }

    pub fn end(&self) -> Position {
        self.head.end()
    }

    pub fn notes(&self) -> &Notes {
        &self.head.notes
    }

    /// Oldest first.
    pub fn checkpoints(&self) -> &[CheckpointId] {
        &self.head.checkpoints
    }

    pub fn beginning(&self) -> Beginning {
        self.head.beginning.unwrap_or_default()
    }

    /// The number of its next.
    pub fn periods(&self) -> u64 {
        self.head.tip.map_or(self.beginning().period, |it| it.period + 1)
    }

    pub fn last_sealed_block(&self) -> u64 {
        self.head.tip.map_or(0, |it| it.last_block)
    }

    /// How many of its periods end at or before `block`.
    pub fn periods_through(&self, block: u64) -> Result<u64> {
        Ok(self.first_seal(|it| it.last_block > block)?.map_or(self.periods(), |it| it.period))
    }

    /// Where the log stood when `period` began, or its first if that is later.
    pub fn start_of(&self, period: u64) -> Result<Position> {
        let first = self.beginning();
        if period <= first.period {
            return Ok(first.after);
        }
        let before = self.seal(period - 1)?;
        if before.stands_for.is_none() {
            return Ok(before.end());
        }
        let mut entries = Vec::new();
        self.read_part(self.parts_of(period, 0).next().ok_or(GAP)??, &mut entries)?;
        Ok(Position {
            index: entries.first().ok_or(GAP)?.entry.id.index - 1,
            block: before.last_block,
        })
    }

    /// The same, or where it stood after them if `period` is among lost ones, whose starts went with them.
    fn start_from(&self, mut period: u64) -> Result<Position> {
        loop {
            match self.start_of(period) {
                Err(Error::Damaged(_)) if self.has_lost(period) && period < self.periods() => {
                    period += 1;
                }
                found => return found,
            }
        }
    }

    /// The period after the last one before `end` whose loss was accepted, or 0.
    pub fn period_after_losses(&self, end: u64) -> u64 {
        let lost = self.notes().decrees.iter().flat_map(|it| it.lost_periods());
        lost.filter(|it| **it < end).max().map_or(0, |it| it + 1)
    }

    /// The last block before the period or the tail that has entry `index`, and the last block of that. It reads only
    /// seals.
    pub fn blocks_around_entry(&self, index: u64) -> Result<(u64, u64)> {
        let mut unsure = self.beginning().period..self.periods();
        while !unsure.is_empty() {
            let middle = unsure.start.midpoint(unsure.end);
            match self.start_from(middle + 1)?.index < index {
                true => unsure.start = middle + 1,
                false => unsure.end = middle,
            }
        }
        let is_sealed = unsure.start < self.periods();
        let end = if is_sealed { self.start_from(unsure.start + 1)? } else { self.end() };
        Ok((self.start_of(unsure.start)?.block, end.block))
    }

    /// What a cluster that is restored to `block` finds in this place, and in the archives that it had then.
    pub fn inheritance(&self, block: u64, state: &Archives) -> Result<Inheritance> {
        let (periods, mut left) = (self.periods_through(block)?, Inheritance::default());
        let own = Ancestor { cluster: self.head.cluster.clone(), periods };
        let cut = |it: &Ancestor| Ancestor { periods: it.periods.min(periods), ..it.clone() };
        left.ancestors = self.head.ancestors.iter().map(cut).chain([own]).collect();
        left.beginning = self.head.beginning;
        left.doubts_summaries = self.notes().decrees.as_ref().is_none_or(|it| !it.knows_losses());
        left.ancestors.dedup_by_key(|it| it.periods);
        let shared = state.iter().filter(|it| !it.1.is_volume);
        let others = shared.map(|(id, it)| (*id, it.sound_periods().min(periods)));
        let first = self.beginning().period;
        for (id, held) in others.chain([(self.head.id, periods)]).filter(|it| it.1 > first) {
            left.tips.insert(id, self.seal(held - 1)?.id());
        }
        Ok(left)
    }

    /// The entries that follow `block`'s, an object at a time. Those before any damage come before its error.
    pub fn entries_after(&self, block: u64) -> impl Iterator<Item = Result<Vec<Recorded>>> + use<> {
        let lost = self.beginning().after.block;
        // A period ends with its last block's entry, and may be thin or lost.
        let next = self.periods_through(block).and_then(|it| Ok((it, self.start_of(it)?)));
        let next = next.ok().filter(|it| it.1.block == block);
        let mut is_past = block == lost || next.is_some();
        let refusal = (block < lost).then_some(Err(Error::GivenUp(lost)));
        let held = refusal.is_none().then(|| match next {
            Some((period, start)) => self.entries_in(self.parts_of(period, block), start),
            None => self.entries_around(block),
        });
        let held = held.into_iter().flatten();
        held.chain(refusal).map(move |entries| {
            let is_early = |it: &Recorded| {
                let was_past = is_past;
                is_past |= it.block() == Some(block);
                !was_past
            };
            Ok(entries?.into_iter().skip_while(is_early).collect())
        })
    }

    /// A block about so many `bytes` of entries before `block`, but in its period or at the end of the last.
    pub fn block_before(&self, block: u64, bytes: u64) -> Result<u64> {
        let first = self.start_of(self.periods_through(block.saturating_sub(1))?)?.block;
        let earlier = self
            .parts_from(first + 1)
            .take_while(|it| !it.as_ref().is_ok_and(|it| it.1.last_block >= block));
        let ends = earlier.map(|it| Ok(it?.1.last_block)).collect::<Result<Vec<_>>>()?;
        Ok(ends.into_iter().nth_back(bytes as usize / part::OBJECT_BYTES).unwrap_or(first))
    }

    pub(crate) fn sealed(&self) -> Result<Position> {
        self.start_of(self.periods())
    }

    pub(crate) fn seal(&self, period: u64) -> Result<Seal> {
        let seal = self.first_seal(|it| it.period >= period)?.filter(|it| it.period == period);
        seal.ok_or_else(|| Error::NotHeld(format!("period {period}")))
    }

    /// The same, where the cluster has accepted the loss of that `period`.
    pub(crate) fn without(mut self, period: u64) -> Self {
        self.head.gaps.get_or_insert_default().0.set(period, Lack::Objects);
        self
    }

    /// Whether it is known to lack some of the period's objects for good.
    pub(crate) fn has_lost(&self, period: u64) -> bool {
        self.head.gaps.as_ref().is_some_and(|it| it.0.get(period) == Lack::Objects)
            || self.notes().decrees.as_ref().is_some_and(|it| it.lost_periods().contains(&period))
    }

    fn first_seal(&self, is_late_enough: impl Fn(&SealId) -> bool) -> Result<Option<Seal>> {
        let read = |id: SealId| match self.archive.seal(id) {
            Err(lost @ Error::Damaged(_))
                if self.has_lost(id.period) && Some(id) != self.head.tip =>
            {
                Seal::standing_in(id).ok_or(lost)
            }
            read => read,
        };
        self.head.tip.filter(&is_late_enough).map(|tip| walk(tip, is_late_enough, read)).transpose()
    }

    /// Makes the head's marks those of its last period or its tail.
    pub(crate) fn mark_end(&mut self) -> Result<()> {
        let end = self.head.tail.last().map_or_else(|| self.sealed(), |it| Ok(it.end()))?;
        let (mut of_block, mut last) = (None, None);
        self.head.marks.clear();
        for entries in self.entries_around(end.block) {
            let (entries, mark) = (entries?, |it: &Recorded| Mark::of(&it.entry, end.block));
            of_block = entries.iter().rfind(|it| it.block().is_some()).map(mark).or(of_block);
            last = entries.last().map(mark).or(last);
        }
        self.head.marks = of_block.into_iter().chain(last).collect();
        if self.end() == end { Ok(()) } else { Err(GAP.into()) }
    }

    pub(crate) fn has(&self, marks: &[Mark]) -> Result<bool> {
        'each: for mark in marks {
            for entries in self.entries_around(mark.at.block) {
                match entries?.iter().find(|it| {
                    it.entry.id.index >= mark.at.index || it.block() > Some(mark.at.block)
                }) {
                    Some(it) if Mark::of(&it.entry, mark.at.block) == *mark => continue 'each,
                    Some(_) => break,
                    None => {}
                }
            }
            return Ok(false);
        }
        Ok(true)
    }

    /// From the start of the part that has `block`.
    fn entries_around(&self, block: u64) -> Entries {
        self.entries_in(self.parts_from(block), Position { index: 0, block })
    }

    /// Those after the entry that is `at`.
    fn entries_in(&self, mut parts: Parts, mut at: Position) -> Entries {
        let last = self.head.marks.last().map_or(u64::MAX, |it| it.at.index);
        let (mut saved, block) = (self.clone(), at.block);
        let (mut failure, mut is_over) = (None::<Error>, false);
        Box::new(iter::from_fn(move || {
            if is_over || at.index == last {
                return None;
            } else if let Some(error) = failure.take() {
                let Some(newer) = error.needs_repair().then(|| saved.with_another_tail()).flatten()
                else {
                    is_over = true;
                    return Some(Err(error));
                };
                (parts, saved) = (newer.parts_from(at.block), newer);
            }
            let mut entries = Vec::new();
            failure = match parts.next() {
                None if last == u64::MAX || block > saved.end().block => return None,
                None => Some(GAP.into()),
                Some(part) => part.and_then(|it| saved.read_part(it, &mut entries)).err(),
            };
            entries.retain(|it| (at.index + 1..=last).contains(&it.entry.id.index));
            at.index = entries.last().map_or(at.index, |it| it.entry.id.index);
            at.block = entries.iter().rev().find_map(Recorded::block).unwrap_or(at.block);
            Some(Ok(entries))
        }))
    }

    fn parts_from(&self, block: u64) -> Parts {
        match block.checked_sub(1).map_or(Ok(0), |it| self.periods_through(it)) {
            Ok(first) => self.parts_of(first, block),
            Err(error) => Box::new(iter::once(Err(error))),
        }
    }

    /// From the `first` period on, less those that end before `block`.
    fn parts_of(&self, first: u64, block: u64) -> Parts {
        let saved = self.clone();
        let sealed = (first..self.periods()).flat_map(move |period| match saved.seal(period) {
            Ok(seal) => Vec::from_iter(
                seal.parts.iter().map(|it| Ok((it.object.name(period, Kind::Blocks), *it))),
            ),
            Err(error) => vec![Err(error)],
        });
        let tail = self.head.tail.clone().into_iter().map(|it| Ok((it.name(), it.part)));
        Box::new(
            sealed
                .chain(tail)
                .filter(move |it| !it.as_ref().is_ok_and(|it| it.1.last_block < block)),
        )
    }

    /// If the whole cannot be read, each entry is read by itself, as far as they are sound.
    fn read_part(&self, (name, part): (Name, Part), entries: &mut Vec<Recorded>) -> Result<()> {
        let whole = match self.archive.read_either(&name) {
            Ok((found, _)) if found != name => return Err(Error::Thinned(name.number)),
            Ok((_, whole)) => Some(whole),
            Err(error) if error.needs_repair() => None,
            Err(error) => return Err(error),
        };
        let read = |range: std::ops::Range<u64>, digest: &[u8]| match &whole {
            Some(whole) if range.end > whole.len() as u64 => Err(GAP.into()),
            Some(whole) => Ok(whole.slice(range.start as usize..range.end as usize)),
            None => self.archive.read_range(&name, range, digest),
        };
        for (row, is_in_chain) in
            part::rows(&read(0..part.table.bytes.into(), &part.table.digest)?)?
        {
            let entry = Entry::from_bytes(&read(row.range, &row.digest)?)?;
            let is_withdrawn = entry.block_number().is_some() && !is_in_chain;
            entries.push(Recorded { entry, is_withdrawn });
        }
        Ok(())
    }
}

/// Its name among the histories of one place: its home, and the start of its last entry's digest.
impl fmt::Display for Saved {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let digest =
            blake3::Hash::from(self.head.marks.last().map(|it| it.digest).unwrap_or_default());
        write!(out, "{}/{}", self.archive.home, &digest.to_hex()[..8])
    }
}

#[test]
fn entries_on_both_sides_of_lost_periods_are_found() {
    use crate::testing::{Chain, Memory};

    const TAG: &str = "00000000000000ab";
    let (chain, memory, lost) = (Chain::new(12, 4, 10), Arc::<Memory>::default(), 2..9);
    let periods = (0..).zip(chain.objects(TAG));
    let holding = Holding { tip: periods.clone().last().map(|it| it.1.0), ..Holding::default() };
    memory.shelf().objects.extend(periods.filter(|it| !lost.contains(&it.0)).flat_map(|it| it.1.1));
    let archive = Archive::reach(memory, TAG, Default::default()).unwrap();
    let saved = lost.fold(Saved::periods_of(&archive, &holding), Saved::without);
    for period in [0, 1, 9, 10, 11] {
        let (first, last) = (4 * period, 4 * period + 4);
        for index in chain.position(first).index + 1..=chain.position(last).index {
            assert_eq!(saved.blocks_around_entry(index).unwrap(), (first, last));
        }
    }
}
