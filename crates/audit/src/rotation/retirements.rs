//! The programs that the cluster has retired, and how far revm has checked what they may have served.
//!
//! Every node keeps a copy, and merges in those of its peers in any order. It does no I/O.
//!
//! ```text
//! list     program: 4 selector, 4 length of data, 32 code hash; text; flag acknowledged
//! varint   the last block that they may have served
//! 16 x     varint start, varint end: the checked part of each stripe
//! varint   the first block found wrong, or 0
//! varint   the last block that could not be checked, or 0
//! ```

use std::collections::BTreeMap;
use std::ops::Range;

use forewarn_evm::{Mismatch, ProgramId, Programs};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

/// Block `n` is number `n / STRIPES` of stripe `n % STRIPES`. Followers check different stripes.
pub const STRIPES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Retirements {
    programs: BTreeMap<ProgramId, Reason>,
    /// The last block that any of them may have served, by the word of each node that has heard.
    through: u64,
    /// For just these programs.
    checked: [Range<u64>; STRIPES],
    first_wrong: Option<u64>,
    /// The last block whose state was no longer kept.
    beyond_history: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Reason {
    what: String,
    /// An operator has ended its alarm.
    acknowledged: bool,
}

/// What revm made of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// As is each block before it, from this one on.
    SoundFrom(u64),
    Wrong,
    /// It needs a value that this node no longer keeps.
    Unreadable,
    /// Its state is no longer kept, nor any earlier block's.
    TooOld,
}

impl Retirements {
    pub fn of(mismatches: impl IntoIterator<Item = Mismatch>) -> Self {
        let reason = |what| Reason { what, acknowledged: false };
        let programs = mismatches.into_iter().map(|it| (it.program, reason(it.what)));
        Self { programs: programs.take(Programs::RETIRED_MAX).collect(), ..Self::default() }
    }

    pub fn programs(&self) -> Vec<ProgramId> {
        self.programs.keys().copied().collect()
    }

    pub fn is_acknowledged(&self) -> bool {
        self.programs.values().all(|reason| reason.acknowledged)
    }

    pub fn acknowledge(&mut self) {
        self.programs.values_mut().for_each(|reason| reason.acknowledged = true);
    }

    /// They may have served this block too.
    pub fn reach(&mut self, block: u64) {
        self.through = self.through.max(block);
    }

    /// For a new cluster whose chain ends at `head`. It checks afresh what nobody has accepted.
    pub fn inherit(self, head: u64) -> Self {
        let is_settled = self.is_acknowledged() && self.unchecked(head) == 0;
        let through = if is_settled { 0 } else { head };
        Self { programs: self.programs, through, ..Self::default() }
    }

    /// Returns the programs that are new here, and why they were retired.
    pub fn merge(&mut self, other: &Self) -> Vec<Mismatch> {
        let mut new = Vec::new();
        for (&program, theirs) in &other.programs {
            let ours = self.programs.entry(program).or_insert_with(|| {
                new.push(Mismatch { program, what: theirs.what.clone() });
                theirs.clone()
            });
            ours.what = ours.what.as_str().min(&theirs.what).into();
            ours.acknowledged |= theirs.acknowledged;
        }
        while self.programs.len() > Programs::RETIRED_MAX {
            self.programs.pop_last();
        }
        new.retain(|it| self.programs.contains_key(&it.program));
        // Up to 0.3.0, a block was executed only if it had a call that one of the programs could serve.
        if !new.is_empty() {
            self.checked = Default::default();
        }
        if other.programs.len() == self.programs.len() {
            let stripes = self.checked.iter_mut().zip(&other.checked);
            stripes.for_each(|(ours, theirs)| join(ours, theirs.clone()));
        }
        self.reach(other.through);
        self.first_wrong = self.first_wrong.into_iter().chain(other.first_wrong).min();
        self.beyond_history = self.beyond_history.max(other.beyond_history);
        new
    }

    /// How many blocks of `stripe` are both committed and in doubt.
    fn length(&self, stripe: usize, head: u64) -> u64 {
        let last = if self.programs.is_empty() { 0 } else { self.through.min(head) };
        if last == 0 { 0 } else { (last + (STRIPES - stripe) as u64) / STRIPES as u64 }
    }

    /// The newest come first: a bug that has just shown is likeliest to have struck there.
    pub fn next_in(&self, stripe: usize, head: u64) -> Option<u64> {
        let (length, checked) = (self.length(stripe, head), &self.checked[stripe]);
        let next = match checked {
            _ if checked.is_empty() => length.checked_sub(1),
            _ if checked.end < length => Some(checked.end),
            _ => checked.start.checked_sub(1).filter(|next| *next < length),
        };
        Some(next? * STRIPES as u64 + stripe as u64)
    }

    /// `programs` is how many were retired when the block was looked at.
    pub fn note(&mut self, block: u64, verdict: Verdict, programs: usize) {
        match verdict {
            Verdict::SoundFrom(_) => {}
            Verdict::Wrong => self.first_wrong = self.first_wrong.into_iter().chain([block]).min(),
            Verdict::Unreadable | Verdict::TooOld => {
                self.beyond_history = self.beyond_history.max(block);
            }
        }
        let (stripe, place) = (block as usize % STRIPES, block / STRIPES as u64);
        let start = match verdict {
            Verdict::SoundFrom(first) => place - (block - first) / STRIPES as u64,
            Verdict::TooOld => 0,
            Verdict::Wrong | Verdict::Unreadable => place,
        };
        if programs == self.programs.len() {
            join(&mut self.checked[stripe], start..place + 1);
        }
    }

    /// The blocks up to `head` that are still to be checked.
    pub fn unchecked(&self, head: u64) -> u64 {
        let left = |(stripe, checked): (usize, &Range<u64>)| {
            let length = self.length(stripe, head);
            length - (checked.end.min(length) - checked.start.min(length))
        };
        self.checked.iter().enumerate().map(left).sum()
    }

    /// It stands until every block is checked and an operator has seen it.
    pub fn alarm(&self, head: u64) -> Option<String> {
        let left = self.unchecked(head);
        let unseen = self.programs.iter().find(|(_, reason)| !reason.acknowledged);
        let (program, Reason { what, .. }) =
            unseen.or(self.programs.iter().next().filter(|_| left > 0))?;
        let others = match self.programs.len() {
            1 => String::new(),
            Programs::RETIRED_MAX.. => ", with all others".into(),
            count => format!(", with {} more", count - 1),
        };
        let through = self.through.min(head);
        let progress = match left {
            0 => format!("revm has checked its calls up to block {through}"),
            _ => {
                format!("revm is checking its calls up to block {through}, with {left} blocks left")
            }
        };
        let found = match self.first_wrong {
            Some(block) => format!("the first wrong block that it has found is {block}"),
            None => "it has found no wrong block".into(),
        };
        let gap = match self.beyond_history {
            0 => String::new(),
            block => format!(", but blocks up to {block} need `forewarn replay`"),
        };
        Some(format!(
            "{program} disagreed with revm and is retired{others} ({what}); {progress}, and \
             {found}{gap}"
        ))
    }
}

/// If there is a gap between them, the shorter is forgotten, and checked again.
fn join(ours: &mut Range<u64>, theirs: Range<u64>) {
    let size = |range: &Range<u64>| (range.end - range.start, range.start);
    if ours.start <= theirs.end && theirs.start <= ours.end {
        *ours = ours.start.min(theirs.start)..ours.end.max(theirs.end);
    } else if size(&theirs) > size(ours) {
        *ours = theirs;
    }
}

impl Wire for Retirements {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.programs.len() as u64);
        for (program, Reason { what, acknowledged }) in &self.programs {
            program.encode(out);
            what.encode(out);
            out.push((*acknowledged).into());
        }
        let checked = self.checked.iter().flat_map(|range| [range.start, range.end]);
        let found = [self.first_wrong.unwrap_or(0), self.beyond_history];
        [self.through].into_iter().chain(checked).chain(found).for_each(|it| put_varint(out, it));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let mut all = Self::default();
        let count = reader.count()?;
        if count > Programs::RETIRED_MAX {
            return Err(DecodeError("too many retired programs"));
        }
        for _ in 0..count {
            let (program, what, acknowledged) = (reader.read()?, reader.read()?, reader.flag()?);
            all.programs.insert(program, Reason { what, acknowledged });
        }
        all.through = reader.varint()?;
        for checked in &mut all.checked {
            *checked = reader.varint()?..reader.varint()?;
            if checked.start > checked.end {
                return Err(DecodeError("a range ends before it starts"));
            }
        }
        all.first_wrong = Some(reader.varint()?).filter(|block| *block > 0);
        all.beyond_history = reader.varint()?;
        Ok(all)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn retired(code: u8) -> Retirements {
        let program = Reader::new(&[code; 40]).read().unwrap();
        Retirements::of([Mismatch { program, what: String::new() }])
    }

    #[test]
    fn past_the_limit_every_node_keeps_the_same_programs() {
        let (mut rising, mut falling) = (Retirements::default(), Retirements::default());
        (0..100).for_each(|code| drop(rising.merge(&retired(code))));
        (0..100).rev().for_each(|code| drop(falling.merge(&retired(code))));
        assert_eq!((rising.programs().len(), &rising), (Programs::RETIRED_MAX, &falling));
        assert!(rising.merge(&retired(99)).is_empty());
    }

    #[test]
    fn blocks_that_the_audit_found_sound_are_passed_at_once_and_no_others() {
        let (mut all, mut executed) = (retired(0), BTreeSet::new());
        all.reach(200);
        for stripe in 0..STRIPES {
            while let Some(block) = all.next_in(stripe, 200) {
                let first = if (50..=150).contains(&block) { 50 } else { block };
                all.note(block, Verdict::SoundFrom(first), 1);
                executed.insert(block);
            }
        }
        assert!(executed.into_iter().eq((0..50).chain(151 - STRIPES as u64..=200)));
    }

    proptest! {
        /// Three nodes find programs, check blocks and hear from each other, in any order.
        #[test]
        fn no_block_is_passed_over_for_any_program(
            steps in prop::collection::vec((0..8u8, 0..3usize, 0..200u64), 1..400),
        ) {
            const HEAD: u64 = 150;
            let mut nodes = [(); 3].map(|()| Retirements::default());
            let (mut seen, mut through) = (BTreeSet::new(), 1);
            let mut check = |node: &mut Retirements, stripe| {
                let block = node.next_in(stripe, HEAD)?;
                seen.extend(node.programs().into_iter().map(|program| (program, block)));
                node.note(block, Verdict::SoundFrom(block), node.programs().len());
                Some(())
            };
            nodes[0] = retired(0);
            nodes[0].reach(through);
            for (kind, at, number) in steps {
                let told = nodes[number as usize % 3].to_bytes();
                match kind {
                    0 => {
                        nodes[at].merge(&retired(number as u8 % 3));
                        nodes[at].reach(number);
                        through = through.max(number);
                    }
                    1 | 2 => drop(nodes[at].merge(&Retirements::from_bytes(&told).unwrap())),
                    _ => drop(check(&mut nodes[at], number as usize % STRIPES)),
                }
            }
            let [mut all, second, third] = nodes;
            all.merge(&second);
            all.merge(&third);
            (0..STRIPES).for_each(|stripe| while check(&mut all, stripe).is_some() {});
            prop_assert_eq!(all.unchecked(HEAD), 0);
            for program in all.programs() {
                prop_assert!((1..=through.min(HEAD)).all(|block| seen.contains(&(program, block))));
            }
        }
    }
}
