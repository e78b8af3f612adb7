//! Which of equal calls succeeds.
//!
//! A block gives each transaction's *credit* to the gateway whose copy it holds. If that has no call left to
//! spend it on, it keeps it, and hands it to the first gateway that asks. So a call is told that it is a duplicate
//! only once its gateway has asked in vain. A gateway that has handed a credit over sends later questions after it,
//! since the calls that it went to may have ended. No letter with a credit is sent again. But such a question comes
//! after that letter or not at all, so a gateway that has never had the credit then knows that it was lost, and takes it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_protocol::planted::{self, Bug};
use forewarn_protocol::{ASK_INTERVAL, Letter, Word};

use super::{Client, Committed, Effects, Gateway, Search, SubmitError, UNLED_MAX, Verdict};

/// Longer than any call.
const CLAIM_WAIT_MAX: Duration = Duration::from_secs(65);
const SWEEP_INTERVAL: Duration = Duration::from_millis(20);
/// Of claims, of the calls in each, and of others' claims that wait for their block. One beyond gets no credit.
const WAITING_MAX: usize = 4096;
/// The oldest go first.
const PLACES_MAX: usize = 1 << 14;
/// Twice the most members. A question goes round in a circle if the credit was lost on its way back.
const HOPS_MAX: u8 = 64;

/// A block's number, and a transaction's hash.
type Name = (u64, B256);

/// Where a credit is, as far as this gateway knows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Place {
    Here,
    /// By its [`forewarn_protocol::Round::boot`].
    With(u64),
    Spent,
}

struct Claim<C> {
    committed: Committed,
    question: Letter,
    since: Duration,
    asked_at: Duration,
    /// When it last had a leader to ask through, or began.
    led_at: Duration,
    /// Each with what it is told if the claim fails.
    calls: Vec<(C, SubmitError)>,
}

pub(crate) struct Credits<C> {
    /// Of those that no call took with its block.
    places: BTreeMap<Name, Place>,
    /// The newest block of which a place has been dropped.
    forgotten: u64,
    claims: BTreeMap<Name, Claim<C>>,
    /// Others' claims to credits in blocks that have yet to come here.
    early: Vec<Letter>,
    swept_at: Duration,
}

impl<C> Default for Credits<C> {
    fn default() -> Self {
        let (places, claims, early, swept_at) = Default::default();
        Self { places, forgotten: 0, claims, early, swept_at }
    }
}

impl<C> Credits<C> {
    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn put(&mut self, name: Name, place: Place) {
        self.places.insert(name, place);
        if self.places.len() > PLACES_MAX
            && let Some(((block, _), _)) = self.places.pop_first()
        {
            self.forgotten = self.forgotten.max(block);
        }
    }
}

/// Answers calls with equal bytes, each with its error unless it gets the credit. Returns whether that is left.
pub(crate) fn answer<C: Client>(
    calls: impl IntoIterator<Item = (C, SubmitError)>,
    (block, index): (&Arc<Block>, usize),
    mut has_credit: bool,
    out: &mut Effects<C>,
) -> bool {
    for (client, error) in calls {
        let succeeds = has_credit && client.choose();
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
    pub(crate) fn claim(
        &mut self,
        call: (C, SubmitError),
        committed: Committed,
        now: Duration,
        out: &mut Effects<C>,
    ) {
        let (block, index) = (&committed.0, committed.1);
        let (name, from) = ((block.number(), block.transactions[index].hash), self.round.boot);
        let credits = &mut self.credits;
        let holder = match credits.places.get(&name) {
            Some(Place::Here) => return credits.spend(name, [call], &committed, out),
            Some(Place::With(holder)) => Some(*holder),
            Some(Place::Spent) => None,
            None => block.gateways.get(index).copied().filter(|holder| *holder != from),
        };
        match holder {
            Some(to) if !call.0.has_gone() && credits.claims.len() < WAITING_MAX => {
                let claim = credits.claims.entry(name).or_insert_with(|| {
                    let (block, hash) = name;
                    let question = Letter { from, to, block, hash, word: Word::Ask, hops: 0 };
                    self.outbox.letters.push(question);
                    Claim {
                        committed,
                        question,
                        since: now,
                        asked_at: now,
                        led_at: now,
                        calls: Vec::new(),
                    }
                });
                call.0.note_error(&call.1);
                match claim.calls.len() < WAITING_MAX {
                    true => claim.calls.push(call),
                    false => out.fail(call.0, call.1),
                }
            }
            _ => out.fail(call.0, call.1),
        }
    }

    pub(crate) fn take_letter(&mut self, letter: Letter, out: &mut Effects<C>) {
        let (name, credits) = ((letter.block, letter.hash), &mut self.credits);
        match letter.word {
            Word::Ask if letter.block > self.learnt.head() && credits.early.len() < WAITING_MAX => {
                if !credits.early.contains(&letter) {
                    credits.early.push(letter);
                }
            }
            Word::Ask => {
                let is_new =
                    letter.block > credits.forgotten && !credits.places.contains_key(&name);
                if letter.hops > 0 && is_new {
                    credits.receive(name, out);
                }
                self.outbox.letters.extend(credits.reply(letter));
            }
            Word::Give => credits.receive(name, out),
            Word::Deny => credits.claims.remove(&name).into_iter().for_each(|it| it.fail(out)),
        }
    }

    /// Answers the claims that waited for the newest block.
    pub(crate) fn answer_early_claims(&mut self, out: &mut Effects<C>) {
        let head = self.learnt.head();
        for letter in Vec::from_iter(self.credits.early.extract_if(.., |it| it.block <= head)) {
            self.take_letter(letter, out);
        }
    }

    pub(crate) fn renew_claims(&mut self, now: Duration, out: &mut Effects<C>) {
        let is_led = self.is_led(now);
        let Credits { claims, swept_at, .. } = &mut self.credits;
        if now < *swept_at + SWEEP_INTERVAL {
            return;
        }
        *swept_at = now;
        let ended = claims.extract_if(.., |_, claim| {
            if is_led {
                claim.led_at = now;
            }
            if now < claim.asked_at + ASK_INTERVAL {
                return false;
            }
            let is_awaited = claim.calls.iter().any(|(client, _)| !client.has_gone());
            let is_renewed =
                now < claim.led_at + UNLED_MAX && is_awaited && now < claim.since + CLAIM_WAIT_MAX;
            claim.asked_at = now;
            self.outbox.letters.extend((is_renewed && is_led).then_some(claim.question));
            !is_renewed
        });
        ended.for_each(|(_, claim)| claim.fail(out));
    }
}

impl<C: Client> Credits<C> {
    fn receive(&mut self, name: Name, out: &mut Effects<C>) {
        match self.claims.remove(&name) {
            Some(claim) => self.spend(name, claim.calls, &claim.committed, out),
            None => self.put(name, Place::Here),
        }
    }

    /// Answers `calls` with a credit that is here, and keeps it if none takes it.
    fn spend(
        &mut self,
        name: Name,
        calls: impl IntoIterator<Item = (C, SubmitError)>,
        (block, index): &Committed,
        out: &mut Effects<C>,
    ) {
        match answer(calls, (block, *index), true, out) {
            true => self.put(name, Place::Here),
            false => self.put(name, Place::Spent),
        }
    }

    fn reply(&mut self, question: Letter) -> Option<Letter> {
        let name = (question.block, question.hash);
        Some(match self.places.get(&name) {
            // Its own repeated question has followed the credit here.
            Some(Place::Here) if question.from == question.to => return None,
            Some(Place::Here) => {
                self.put(name, Place::With(question.from));
                question.answer(Word::Give)
            }
            Some(&Place::With(to)) if question.hops < HOPS_MAX => {
                Letter { to, hops: question.hops + 1, ..question }
            }
            _ if planted::has(Bug::GiveSpentCredit) => question.answer(Word::Give),
            _ => question.answer(Word::Deny),
        })
    }
}

impl<C> Claim<C> {
    fn fail(self, out: &mut Effects<C>) {
        self.calls.into_iter().for_each(|(client, error)| out.fail(client, error));
    }
}
