//! The bounds of a slice. They say nothing about whether its results are right.

use std::ops::Range;

use super::{Load, Slice, Stage};
use crate::program::call::Input;
use crate::program::gas::Charge;
use crate::program::limits::{OPERATIONS_MAX, PATH_BYTES_MAX, READS_MAX};
use crate::program::path::{Needs, Operation, Register, Text};
use crate::program::word::is_arithmetic;

impl Slice {
    /// What a run takes without computing a digest, roughly, in plain operations.
    pub fn work(&self) -> usize {
        let clashes = if self.picks.is_empty() { 0 } else { self.firsts.len() / 16 };
        self.operations.iter().map(Operation::work).sum::<usize>()
            + self.digests.iter().map(|it| 8 + it.input.words.len()).sum::<usize>()
            + (self.constants.len() + self.inputs) / 4
            + self.stages.len() * (1 + clashes)
            + self.guards.len()
            + self.pins.len()
            + self.watched.len()
            + self.live.len()
            + 8 * self.picks.len()
            + 2 * self.ending.events.len()
            + self.logged.len()
    }

    /// Whether every index is in range, every operation has a result, and its work is within `work_max`.
    pub fn check(&self, work_max: usize) -> bool {
        let is_small =
            [self.kit_words, self.first_result].iter().all(|it| *it <= Register::MAX.into())
                && self.inputs <= self.kit_words
                && self.constants.len() + self.inputs <= self.first_result
                && self.first_result + self.operations.len() <= Register::MAX.into()
                && self.firsts.len() <= READS_MAX
                && self.ending.writes.len() <= self.firsts.len()
                && self.ending.events.len() <= OPERATIONS_MAX;
        is_small
            && self.work().saturating_add(self.spare_work) <= work_max
            && self.has_whole_stages()
            && self.has_sound_reads()
            && self.has_sound_steps()
            && self.has_sound_ending()
    }

    fn has(&self, register: &Register) -> bool {
        usize::from(*register) < self.first_result + self.operations.len()
    }

    fn has_read(&self, read: &u16) -> bool {
        usize::from(*read) < self.firsts.len()
    }

    fn has_needs(&self, needs: Needs) -> bool {
        usize::from(needs) < self.needs.len()
    }

    /// Each list is gone through once, in order.
    fn has_whole_stages(&self) -> bool {
        let tiles = |part: fn(&Stage) -> &Range<usize>, length| {
            let next =
                |at, part: &Range<usize>| (part.start == at && at <= part.end).then_some(part.end);
            self.stages.iter().map(part).try_fold(0, next) == Some(length)
        };
        tiles(|it| &it.operations, self.operations.len())
            && tiles(|it| &it.pins, self.pins.len())
            && tiles(|it| &it.guards, self.guards.len())
            && tiles(|it| &it.digests, self.digests.len())
            && tiles(|it| &it.picks, self.picks.len())
    }

    fn has_sound_reads(&self) -> bool {
        let loads =
            |it: &Load| self.has_read(&it.read) && it.target.registers().all(|it| self.has(&it));
        let is_picked = |read: &u16| self.picks.iter().any(|pick| pick.load.read == *read);
        let mut given = self.watched.iter().chain(self.live.iter().map(|it| &it.read));
        self.watched.len() + self.live.len() + self.picks.len() <= self.firsts.len()
            && self.firsts.iter().all(|read| self.has_read(read))
            && given.all(|read| self.has_read(read) && !is_picked(read))
            && self.live.iter().all(loads)
            && self.picks.iter().all(|pick| {
                let mut key = [&pick.address].into_iter().chain(&pick.slot);
                loads(&pick.load) && key.all(|it| self.has(it)) && self.has_needs(pick.needs)
            })
    }

    fn has_sound_steps(&self) -> bool {
        let (has_all, mut metered) = (|all: &[Register]| all.iter().all(|it| self.has(it)), 0);
        let mut is_total = |operation: &Operation| match *operation {
            Operation::Input(input) => matches!(input, Input::Timestamp | Input::Number),
            Operation::Apply(opcode, _) => is_arithmetic(opcode),
            Operation::GasLeft { events, .. } => {
                std::mem::replace(&mut metered, events) <= events
                    && usize::from(events) <= self.ending.events.len()
            }
            _ => true,
        };
        self.operations.iter().all(|it| is_total(it) && has_all(it.operands()))
            && self.pins.iter().all(|it| has_all(&it.words))
            && self.guards.iter().all(|it| has_all(&it.operands) && self.has_needs(it.needs))
            && self.digests.iter().all(|it| {
                let has_registers = has_all(&it.input.words) && self.has(&it.output);
                has_registers && is_whole(&it.input) && self.has_needs(it.needs)
            })
            && has_all(&self.logged)
    }

    fn has_sound_ending(&self) -> bool {
        let ending = &self.ending;
        let depth = ending.events.iter().try_fold(0usize, |depth, event| {
            let mut has_words = true;
            event.map(|register| has_words &= self.has(&register));
            match event.charge {
                _ if !has_words => None,
                Charge::Call { .. } => Some(depth + 1),
                Charge::Return => depth.checked_sub(1),
                _ => Some(depth),
            }
        });
        let shown = self.constants.len() + self.kit_words + self.logged.len();
        let logged_words = ending.logs.iter().map(|log| 5 + log.data.words.len()).sum::<usize>();
        depth.is_some()
            && self.has_read(&ending.sender)
            && ending
                .writes
                .iter()
                .all(|it| self.has_read(&it.read) && self.has(&it.word) && self.has_needs(it.needs))
            && logged_words <= PATH_BYTES_MAX / size_of::<Register>()
            && ending.logs.iter().all(|log| {
                let mut words =
                    [&log.address].into_iter().chain(&log.topics).chain(&log.data.words);
                log.topics.len() <= 4
                    && is_whole(&log.data)
                    && words.all(|it| usize::from(*it) < shown)
            })
    }
}

fn is_whole(text: &Text) -> bool {
    usize::from(text.bytes).div_ceil(32) == text.words.len()
}
