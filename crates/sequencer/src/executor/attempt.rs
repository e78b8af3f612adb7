//! One run of one candidate, and what it is allowed to see.

use std::mem::discriminant;

use alloy_primitives::B256;
use foldhash::HashMap;
use forewarn_evm::{Checks, Executed, Failure, Rehearsal, StateView, Unavailable};

use forewarn_speculation::Call;
use forewarn_types::{Key, Refusal, Value};

use super::lanes::{LaneId, Lanes};
use super::packed::Unpacking;
use super::pending::Pending;
use super::{Candidate, Executor, Host, Miss};

/// Cold keys after which a scout gives up. Wide transactions are the warmers' work.
const MISSES_PER_ATTEMPT_MAX: usize = 32;
const GUESSES_MAX: usize = 4096;

/// `Err(None)` is an attempt that was abandoned.
pub(super) type Attempt = Result<Executed, Option<Refusal>>;

/// How an attempt gets its result.
enum Means<'a> {
    Rehearsal(&'a mut Rehearsal),
    Machine,
    Heedless,
}

/// What the last attempt met, and what scouts remember between attempts.
#[derive(Default)]
pub(super) struct Scratch {
    pub reads: Vec<Key>,
    pub misses: Vec<Miss>,
    /// The lanes whose planned writes it read.
    pub lanes: Vec<LaneId>,
    /// The value last loaded for a miss at each point of each kind of call. Zero would be the
    /// obvious guess, but it trips most `require`s.
    guesses: HashMap<(Call, usize), (Key, Value)>,
}

impl Scratch {
    /// Whether the last attempt saw no guess and no plan, so that its result may stand.
    pub fn is_real(&self) -> bool {
        self.misses.is_empty() && self.lanes.is_empty()
    }

    pub fn overflowed(&self) -> bool {
        self.misses.len() >= MISSES_PER_ATTEMPT_MAX
    }
}

impl<T> Executor<T> {
    /// Runs a candidate for the open block, and changes no state. `None` if it was withdrawn.
    ///
    /// It sees every lane's plan, except that of the lane it is the front of, which comes after it.
    pub(super) fn attempt(
        &mut self,
        candidate: &mut Candidate<T>,
        front_of: Option<LaneId>,
        host: &mut impl Host<Notes = T>,
    ) -> Option<Attempt> {
        if host.withdrawn(candidate) {
            return None;
        }
        if !self.pending.has_room(&candidate.transaction) {
            self.cut(host);
        }
        let mut rehearsal = candidate.rehearsal.take();
        let confirmed = rehearsal
            .as_mut()
            .and_then(|it| self.run(candidate, front_of, Means::Rehearsal(it), host).ok());
        candidate.rehearsal = rehearsal;
        let attempt =
            confirmed.map_or_else(|| self.run(candidate, front_of, Means::Machine, host), Ok);
        let reverted = attempt.as_ref().is_ok_and(|executed| !executed.outcome.success);
        let Some(&miss) = self.scratch.misses.first().filter(|_| reverted) else {
            return Some(attempt);
        };
        // No guess passes a check like `require(record.id == id)`, and the revert would hide the
        // hot write that the plan needs.
        let attempt = self.run(candidate, front_of, Means::Heedless, host);
        // The key may have come in meanwhile, but this run must never pass for real.
        if self.scratch.misses.is_empty() {
            self.scratch.misses.push(miss);
        }
        Some(attempt)
    }

    fn run(
        &mut self,
        candidate: &Candidate<T>,
        front_of: Option<LaneId>,
        means: Means,
        host: &mut impl Host<Notes = T>,
    ) -> Attempt {
        let env = self.pending.env(self.time_ms);
        self.scratch.reads.clear();
        self.scratch.misses.clear();
        self.scratch.lanes.clear();
        let mut view = View {
            candidate,
            lanes: &self.lanes,
            front_of,
            pending: &self.pending,
            packed: candidate.packed.open(self.pending.forgotten_through()),
            scratch: &mut self.scratch,
            host,
            sender: None,
        };
        view.check_nonce().and_then(|()| {
            let machine = match means {
                Means::Rehearsal(rehearsal) => {
                    return rehearsal.confirm(&mut view, &env).ok_or(None);
                }
                Means::Machine => &mut self.machine,
                Means::Heedless => &mut self.heedless,
            };
            let result = machine.execute(
                &mut view,
                &env,
                &candidate.transaction,
                candidate.sender,
                Checks::All,
            );
            result.map_err(|failure| match failure {
                Failure::Refused(refusal) => Some(refusal),
                Failure::Unavailable => None,
            })
        })
    }
}

struct View<'a, H: Host> {
    candidate: &'a Candidate<H::Notes>,
    lanes: &'a Lanes<H::Notes>,
    front_of: Option<LaneId>,
    pending: &'a Pending,
    packed: Unpacking<'a>,
    scratch: &'a mut Scratch,
    host: &'a mut H,
    /// The sender's account, from the nonce check.
    sender: Option<Value>,
}

impl<H: Host> View<'_, H> {
    /// The nonce comes before every other check: a transaction that was already applied must be
    /// recognised as such, whatever its sender can afford by now.
    fn check_nonce(&mut self) -> Result<(), Option<Refusal>> {
        let (sender, nonce) = (self.candidate.sender, self.candidate.transaction.nonce());
        let account = self.look_up(&Key::Account(sender)).ok_or(None)?;
        let expected = account.account().nonce;
        self.sender = Some(account);
        match nonce.cmp(&expected) {
            std::cmp::Ordering::Less => Err(Some(Refusal::NonceTooLow { sender, nonce, expected })),
            std::cmp::Ordering::Greater => {
                Err(Some(Refusal::NonceTooHigh { sender, nonce, expected }))
            }
            std::cmp::Ordering::Equal => Ok(()),
        }
    }

    /// Looks through the plans, the recent writes, the pack and the cache, and records a miss.
    fn look_up(&mut self, key: &Key) -> Option<Value> {
        let ordinal = self.scratch.reads.len();
        self.scratch.reads.push(*key);
        if let Some((lane, value)) = self.lanes.planned(key)
            && Some(lane) != self.front_of
        {
            if !self.scratch.lanes.contains(&lane) {
                self.scratch.lanes.push(lane);
            }
            return Some(value.clone());
        }
        if let Some(value) = self.pending.get(key) {
            return Some(value.clone());
        }
        let Some(value) = self.packed.get(key).or_else(|| self.host.resident(key)) else {
            self.scratch.misses.push(Miss { key: *key, ordinal });
            return None;
        };
        if self.candidate.missed.as_ref() == Some(key) {
            if self.scratch.guesses.len() >= GUESSES_MAX {
                self.scratch.guesses.clear();
            }
            self.scratch
                .guesses
                .insert((Call::of(&self.candidate.transaction), ordinal), (*key, value.clone()));
        }
        Some(value)
    }
}

impl<H: Host> StateView for View<'_, H> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        if *key == Key::Account(self.candidate.sender)
            && let Some(account) = &self.sender
        {
            return Ok(account.clone());
        }
        if let Some(value) = self.look_up(key) {
            return Ok(value);
        }
        if matches!(key, Key::Code(_)) || self.scratch.overflowed() {
            return Err(Unavailable);
        }
        let site = (Call::of(&self.candidate.transaction), self.scratch.reads.len() - 1);
        let guess = self
            .scratch
            .guesses
            .get(&site)
            .filter(|(like, _)| discriminant(like) == discriminant(key));
        Ok(guess.map(|(_, value)| value.clone()).unwrap_or_default())
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.host.block_hash(number)
    }
}
