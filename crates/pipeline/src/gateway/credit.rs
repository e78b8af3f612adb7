//! Which of equal calls succeeds.
//!
//! A block gives each transaction's *credit* to the gateway whose copy it holds. If that has no call left to
//! spend it on, it keeps it, and hands it to the first gateway that asks. So a call is told that it is a duplicate
//! only once its gateway has asked in vain. A credit is handed over once and never sent again: a failure can
//! lose it, but nothing can double it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;

use super::{Client, Committed, Effects, Gateway, Search, SubmitError, Verdict};
use crate::planted::{self, Bug};
use crate::protocol::{Letter, Word};

/// An answer takes two round trips through the leader, whose executor may be held up for half of this.
pub const CLAIM_WAIT_MAX: Duration = Duration::from_millis(500);
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
/// Of claims, of the calls in each, and of others' claims that wait for their block. One beyond gets no credit.
const WAITING_MAX: usize = 4096;
/// The oldest go first.
const UNSPENT_MAX: usize = 1 << 14;

/// A block's number, and a transaction's hash.
type Name = (u64, B256);

struct Claim<C> {
    committed: Committed,
    since: Duration,
    /// Each with what it is told if the claim fails.
    calls: Vec<(C, SubmitError)>,
}

pub(super) struct Credits<C> {
    unspent: BTreeSet<Name>,
    claims: BTreeMap<Name, Claim<C>>,
    /// Others' claims to credits in blocks that have yet to come here.
    early: Vec<Letter>,
    swept_at: Duration,
}

impl<C> Default for Credits<C> {
    fn default() -> Self {
        let (unspent, claims, early, swept_at) = Default::default();
        Self { unspent, claims, early, swept_at }
    }
}

impl<C> Credits<C> {
    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn keep(&mut self, name: Name) {
        self.unspent.insert(name);
        if self.unspent.len() > UNSPENT_MAX {
            self.unspent.pop_first();
        }
    }
}

/// Answers calls with equal bytes, each with its error unless it gets the credit. Returns whether that is left.
pub(super) fn answer<C: Client>(
    calls: impl IntoIterator<Item = (C, SubmitError)>,
    (block, index): (&Arc<Block>, usize),
    mut has_credit: bool,
    out: &mut Effects<C>,
) -> bool {
    for (client, error) in calls {
        let succeeds = has_credit && !client.has_gone();
        has_credit &= !succeeds;
        let answer = succeeds.then(|| (block.clone(), index)).ok_or(error);
        out.verdicts.push((client, Verdict::Answer(answer)));
    }
    has_credit
}

impl<C: Client> Gateway<C> {
    /// Takes what a [`Verdict::Search`] has found. The call's next verdict is an answer.
    pub fn searched(
        &mut self,
        client: C,
        (search, found): (Search, Option<Committed>),
        now: Duration,
        out: &mut Effects<C>,
    ) {
        self.answered = self.answered.max(found.as_ref().map_or(0, |it| it.0.number()));
        match (search.answer(found.clone()), found) {
            (Err(error), Some(found)) => self.claim((client, error), found, now, out),
            (answer, _) => out.verdicts.push((client, Verdict::Answer(answer))),
        }
    }

    /// Gives a repeat that may be inside the window its error, unless its transaction's credit is unspent.
    pub(super) fn claim(
        &mut self,
        call: (C, SubmitError),
        committed: Committed,
        now: Duration,
        out: &mut Effects<C>,
    ) {
        let (block, index) = (&committed.0, committed.1);
        let (name, from) = ((block.number(), block.transactions[index].hash), self.round.boot);
        let holder = block.gateways.get(index).copied().filter(|_| !call.0.has_gone());
        let (is_led, credits) = (self.is_led(now), &mut self.credits);
        match holder {
            Some(holder) if holder == from => {
                let has_credit = credits.unspent.remove(&name);
                if answer([call], (block, index), has_credit, out) {
                    credits.keep(name);
                }
            }
            Some(to) if is_led && credits.claims.len() < WAITING_MAX => {
                let claim = credits.claims.entry(name).or_insert_with(|| {
                    let (block, hash) = name;
                    self.outbox.letters.push(Letter { from, to, block, hash, word: Word::Ask });
                    Claim { committed, since: now, calls: Vec::new() }
                });
                match claim.calls.len() < WAITING_MAX {
                    true => claim.calls.push(call),
                    false => out.fail(call.0, call.1),
                }
            }
            _ => out.fail(call.0, call.1),
        }
    }

    pub(super) fn take_letter(&mut self, letter: Letter, out: &mut Effects<C>) {
        let (name, credits) = ((letter.block, letter.hash), &mut self.credits);
        match letter.word {
            Word::Ask if letter.block > self.learnt.head() && credits.early.len() < WAITING_MAX => {
                credits.early.push(letter);
            }
            Word::Ask => {
                let gives = credits.unspent.remove(&name) || planted::has(Bug::GiveSpentCredit);
                self.outbox.letters.push(letter.answer(if gives {
                    Word::Give
                } else {
                    Word::Deny
                }));
            }
            word => credits.claims.remove(&name).into_iter().for_each(|it| it.end(word, out)),
        }
    }

    /// Answers the claims that waited for the newest block.
    pub(super) fn answer_early_claims(&mut self, out: &mut Effects<C>) {
        let head = self.learnt.head();
        for letter in Vec::from_iter(self.credits.early.extract_if(.., |it| it.block <= head)) {
            self.take_letter(letter, out);
        }
    }

    pub(super) fn give_up_claims(&mut self, now: Duration, out: &mut Effects<C>) {
        let Credits { claims, swept_at, .. } = &mut self.credits;
        if now >= *swept_at + SWEEP_INTERVAL {
            *swept_at = now;
            let late = claims.extract_if(.., |_, claim| now >= claim.since + CLAIM_WAIT_MAX);
            late.for_each(|(_, claim)| claim.end(Word::Deny, out));
        }
    }
}

impl<C: Client> Claim<C> {
    fn end(self, word: Word, out: &mut Effects<C>) {
        answer(self.calls, (&self.committed.0, self.committed.1), word == Word::Give, out);
    }
}
