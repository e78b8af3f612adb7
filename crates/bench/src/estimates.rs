//! Whether estimates were right to say that a payment would revert, or would not.
//!
//! An estimate names no block. It must have seen every block that had a receipt when it was asked
//! for, and none with a payment that was sent after its answer. At one between, the model must agree.

use crate::check::Wrong;
use crate::load::{Fate, Inclusion, Load, Record};
use crate::model::{Block, Model};

/// An estimate runs at the present time, which is later than the last block's by no more than this.
const IDLE_SECONDS_MAX: u64 = 60;

struct Claim<'a> {
    record: &'a Record,
    part: usize,
    reverts: bool,
    /// The blocks whose state it may have seen.
    first: u64,
    last: u64,
}

pub(crate) struct Estimates<'a> {
    /// With the lowest `first` at the end.
    later: Vec<Claim<'a>>,
    open: Vec<Claim<'a>>,
    /// The last block that the model has applied.
    applied: Option<Block>,
}

impl<'a> Estimates<'a> {
    /// Where a payment went on to succeed, that is taken as proof enough of its estimate.
    pub fn new(load: &'a Load, applied: &[(Inclusion, &'a Record)]) -> Self {
        let declined = load.records().filter(|it| it.fate == Fate::Declined);
        let reverted =
            applied.iter().filter(|(it, record)| it.outcome.reverted && record.terms.is_some());
        let doubted = Vec::from_iter(declined.chain(reverted.map(|(_, record)| *record)));
        let applied = if doubted.is_empty() { &[] } else { applied };
        let timed = |time: fn(&Record) -> Option<u64>| {
            let blocks = applied.iter().filter_map(|(it, record)| Some((time(record)?, it.block)));
            let mut blocks = Vec::from_iter(blocks);
            blocks.sort_unstable();
            blocks
        };
        let mut shown = timed(|it| (it.fate == Fate::Receipted).then_some(it.decided_us));
        let mut sent = timed(|it| it.submitted_us().filter(|_| it.earlier_tries == 0));
        (1..shown.len()).for_each(|at| shown[at].1 = shown[at].1.max(shown[at - 1].1));
        (1..sent.len()).rev().for_each(|at| sent[at - 1].1 = sent[at - 1].1.min(sent[at].1));
        let claim = |record: &'a Record| {
            // A further try has the estimate of the first.
            let asked_us = record.sent.filter(|_| record.earlier_tries == 0).map_or(0, |it| it.0);
            let shown = &shown[..shown.partition_point(|&(us, _)| us < asked_us)];
            let sent = &sent[sent.partition_point(|&(us, _)| us <= record.decided_us)..];
            let unseen = record.inclusion.map(|it| it.block).or(sent.first().map(|it| it.1));
            Claim {
                record,
                part: load.settings().streams[usize::from(record.stream)].part,
                reverts: record.fate == Fate::Declined,
                first: shown.last().map_or(0, |&(_, block)| block),
                last: unseen.map_or(u64::MAX - 1, |block| block.saturating_sub(1)),
            }
        };
        let mut later = Vec::from_iter(doubted.into_iter().map(claim));
        later.sort_unstable_by_key(|it| std::cmp::Reverse(it.first));
        Self { later, open: Vec::new(), applied: None }
    }

    /// Call this before the model applies each payment, with its block.
    pub fn before(&mut self, next: Block, model: &mut Model, wrong: &mut Wrong) {
        let applied = self.applied.replace(next);
        if applied.is_some_and(|it| it.number == next.number) {
            return;
        }
        while let Some(claim) = self.later.pop_if(|it| it.first < next.number) {
            self.open.push(claim);
        }
        self.open.retain(|Claim { record, part, reverts, first, last }| {
            let mut blocks = applied.into_iter().chain([next]);
            let is_right =
                blocks.any(|it| model.would_revert(*part, &record.payment, it) == *reverts);
            if !is_right && *last < next.number {
                let (payment, said) = (record.payment, if *reverts { "revert" } else { "succeed" });
                wrong.add(format!(
                    "{payment:?} was estimated to {said}, and would not at blocks {first} to {last}"
                ));
            }
            !is_right && *last >= next.number
        });
    }

    /// `time` is the head's.
    pub fn finish(mut self, time: u64, model: &mut Model, wrong: &mut Wrong) {
        let (time, parent_hash) = (time + IDLE_SECONDS_MAX, Default::default());
        self.before(Block { number: u64::MAX, time, parent_hash }, model, wrong);
    }
}
