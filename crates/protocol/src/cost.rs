//! What a transaction costs the leader, and the guess that stands in for it until it has run.
//!
//! A gas limit says nothing: wallets round it up a hundredfold, and a unit of gas takes from a
//! thousandth of a microsecond to a tenth. So each node remembers what the last calls of a function took.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use alloy_consensus::Transaction as _;
use foldhash::quality::FixedState;
use forewarn_types::Transaction;

/// A key costs a read or a witness, and its part of sealing and applying.
const MICROS_PER_KEY: usize = 4;
/// Every node seals, stores or applies them.
const BYTES_PER_MICRO: usize = 16;
/// A payment's logs, which the price of its keys covers.
const OUTPUT_BYTES_FREE: usize = 1 << 10;
/// The time of a run counts this many times, since it may be spent on the one executor.
const RUN_FACTOR: u128 = 3;
/// Costly functions that a node remembers. They share these places by a hash.
const FUNCTIONS: usize = 1 << 14;

/// About the microseconds of the leader's CPU that a transaction takes, over all its threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost(pub u32);

impl Cost {
    /// A payment's, and the least that anything is charged.
    pub const PAYMENT: Self = Self(100);

    /// Of a transaction that reads so many keys, makes so many bytes of logs and code, and runs for so long.
    pub fn measured(transaction: &Transaction, keys: usize, output: usize, run: Duration) -> Self {
        let bytes = transaction.raw.len() + output.saturating_sub(OUTPUT_BYTES_FREE);
        let besides = MICROS_PER_KEY * keys + bytes / BYTES_PER_MICRO;
        Self::of_micros(RUN_FACTOR * run.as_micros() + besides as u128)
    }

    /// With a program's time on the executor. What most take is already in the price of their keys.
    pub fn with_program(self, run: Duration) -> Self {
        self.max(Self::of_micros(RUN_FACTOR * run.as_micros()))
    }

    /// With time under revm that was not the executor's, and so counts once.
    pub fn and_elsewhere(self, run: Duration) -> Self {
        Self::of_micros(u128::from(self.0) + run.as_micros())
    }

    fn of_micros(micros: u128) -> Self {
        Self(micros.try_into().unwrap_or(u32::MAX)).max(Self::PAYMENT)
    }

    pub fn tier(self) -> Tier {
        let fits = |tier: &Tier| self < tier.next().cost_min();
        [Tier::Ordinary, Tier::Large].into_iter().find(fits).unwrap_or(Tier::Slow)
    }
}

impl Default for Cost {
    fn default() -> Self {
        Self::PAYMENT
    }
}

/// How much of a thread a transaction may take at a time, and so which threads run it. One that
/// runs out moves to the next tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    Ordinary,
    Large,
    /// Run to its end on a thread that no other tier waits for.
    Slow,
}

impl Tier {
    pub fn next(self) -> Self {
        if self == Self::Ordinary { Self::Large } else { Self::Slow }
    }

    /// For one run under revm, where a payment takes 10 to 100 µs, and 600 cold reads 2 ms.
    pub fn time(self) -> Duration {
        Duration::from_micros([400, 20_000, 0][self as usize])
    }

    /// The precompiles that a hint may have a preparer compute: a few times [`Self::time`] at worst.
    pub fn precompile_gas_max(self) -> u32 {
        50 * self.time().as_micros() as u32
    }

    /// What a transaction costs that has run out of the tier before.
    pub fn cost_min(self) -> Cost {
        let outrun = [Duration::ZERO, Self::Ordinary.time(), Self::Large.time()][self as usize];
        Cost::of_micros(RUN_FACTOR * outrun.as_micros())
    }

    /// Runs that may end at a cold key: one for each level of its reads.
    pub fn passes_max(self) -> u8 {
        [16, 24, 24][self as usize]
    }

    /// Which of two sets of threads warms it. A slow one needs only its sender's account.
    pub fn pool(self) -> usize {
        usize::from(self != Self::Ordinary)
    }
}

/// Names the calls that are likely to cost the same: those of one contract's function, whose sizes
/// are of one order, and whose gas limits are too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Function(pub u64);

impl Function {
    pub fn of(transaction: &Transaction) -> Self {
        let envelope = &transaction.envelope;
        let orders = [transaction.raw.len() as u64, envelope.gas_limit()].map(u64::checked_ilog2);
        Self(FixedState::default().hash_one((envelope.to(), envelope.input().get(..4), orders)))
    }

    fn tag(self) -> u64 {
        self.0 >> 32 << 32
    }
}

/// What one node's threads have measured. A function that is not here costs what a payment does.
#[derive(Clone)]
pub struct Costs(Arc<[AtomicU64]>);

impl Default for Costs {
    fn default() -> Self {
        Self((0..FUNCTIONS).map(|_| AtomicU64::new(0)).collect())
    }
}

impl Costs {
    fn place(&self, function: Function) -> &AtomicU64 {
        &self.0[function.0 as usize % FUNCTIONS]
    }

    pub fn guess(&self, function: Function) -> Cost {
        let known = self.place(function).load(Relaxed) ^ function.tag();
        u32::try_from(known).map_or(Cost::PAYMENT, |known| Cost(known).max(Cost::PAYMENT))
    }

    /// A guess falls at once, at most doubles, and takes two measurements running to leave the first tier. So
    /// neither a thread that lost its core nor a few costly calls can make a function's cheap calls look costly.
    pub fn learn(&self, function: Function, cost: Cost) {
        let (guess, edge) = (self.guess(function).0, Tier::Large.cost_min().0 - 1);
        // Small changes are left out, or every thread would write a busy function's line of memory.
        // But a slow call that a warmer gives up shows no more than the least that its tier costs.
        if cost.0.abs_diff(guess) > guess / 3 || cost.tier() == Tier::Slow || guess == edge {
            let most = if guess < edge { edge.min(2 * guess) } else { guess.saturating_mul(2) };
            let learnt = cost.0.min(most);
            self.place(function).store(function.tag() | u64::from(learnt), Relaxed);
        }
    }
}

#[test]
fn a_guess_rises_by_doubling_and_falls_at_once() {
    let (costs, function) = (Costs::default(), Function(7 << 32 | 5));
    let guesses = [1 << 20, 1 << 20, 1 << 20, 700, 120].map(|cost| {
        costs.learn(function, Cost(cost));
        costs.guess(function).0
    });
    assert_eq!(guesses, [200, 400, 800, 800, 120]);
    assert_eq!(costs.guess(Function(8 << 32 | 5)), Cost::PAYMENT, "it only shares the place");
}

#[test]
fn one_measurement_never_makes_a_function_large() {
    let (costs, function) = (Costs::default(), Function(7 << 32 | 5));
    let guesses = [900, 900, 900, 5000, 900, 5000, 5000].map(|cost| {
        costs.learn(function, Cost(cost));
        costs.guess(function).0
    });
    assert_eq!(guesses, [200, 400, 800, 1199, 900, 1199, 2398]);
}

#[test]
fn a_function_whose_calls_all_run_out_of_time_is_learnt_to_be_slow() {
    let (costs, function) = (Costs::default(), Function(7 << 32 | 5));
    (0..10).for_each(|_| costs.learn(function, Tier::Slow.cost_min()));
    assert_eq!(costs.guess(function).tier(), Tier::Slow);
}
