//! The one way to find and read a transaction's values before it is run: for a hint, on the leader, for a
//! check, and for a client's call.
//!
//! All keys that are known are read at once, for a whole batch, and then the keys that those values
//! pick. A program gives them exactly. Without one they come from the hint, or from a [`scout`].
//! Values may be from different blocks, so what is computed here is a forecast.

#![forbid(unsafe_code)]

mod budget;
mod chain;
mod code;
mod common;
mod draft;
mod falls;
mod scout;
mod tries;
mod warmer;

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use foldhash::HashMap;
use forewarn_disk::Priority;
use forewarn_evm::{Digests, Machine, Preimages, Programs, Run};
use forewarn_protocol::cost::{Cost, Costs};
use forewarn_protocol::{HINT_KEYS_MAX, HINT_WITNESS_BYTES_MAX, Hint};
use forewarn_state::Use;
use forewarn_types::{BlockEnv, ChainSpec, Key, Transaction, Value, Witness};

pub use self::budget::{Budget, SecondTries};
pub use self::chain::Chain;
pub use self::code::{are_many as are_many_codes, is_code};
pub use self::falls::Falls;
pub use self::tries::Tries;
pub use self::warmer::Warmer;

/// What a hint may ask the leader to hash: about a tenth of what its keys and its transaction cost.
fn input_bytes_max(transaction: &Transaction, keys: usize) -> usize {
    128 * keys + 4 * transaction.raw.len()
}

/// What a node has learnt from the transactions that it has run. It serves it as leader too.
#[derive(Clone)]
pub struct Lessons {
    pub programs: Programs,
    pub costs: Costs,
    pub falls: Falls,
    pub tries: Tries,
    /// Makes the machine of each thread that runs transactions.
    pub machine: fn(&ChainSpec) -> Machine,
}

impl Lessons {
    pub fn new(programs: Programs) -> Self {
        let (costs, falls, tries) = Default::default();
        Self { programs, costs, falls, tries, machine: Machine::quick }
    }
}

/// What a warmer needs besides the state.
pub trait Surroundings {
    /// A guess at the next block's.
    fn env(&self) -> BlockEnv;
    fn block_hash(&self, number: u64) -> Option<B256>;
    /// Of the calling thread.
    fn cpu_time(&self) -> Duration;
    /// An older value to use instead of the committed one, for a follower that pretends to lag.
    fn outdated(&self, _: &Key) -> Option<Value> {
        None
    }
}

/// A transaction to warm.
pub struct Order<T> {
    pub tag: T,
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub hint: Hint,
    /// Stop early if the sender cannot pay.
    pub heeds_funds: bool,
    /// Otherwise it ends with [`Warmth::ColdCode`].
    pub reads_much_code: bool,
    /// Make a witness for each disk read, for buckets of these bits.
    pub testify: Option<u8>,
}

/// What a warmer's transactions are warmed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Their turn on the leader.
    Turn,
    /// The check of their block.
    Check { priority: Priority, teaches: bool },
    /// A client's call. It pays no fee, so it teaches no program and earns no place in the cache. Its
    /// witnesses are for [`State::confirm_read`](forewarn_state::State::confirm_read).
    Call,
}

impl Purpose {
    fn teaches(self) -> bool {
        matches!(self, Self::Turn | Self::Check { teaches: true, .. })
    }

    fn usage<T>(self, order: &Order<T>) -> Use {
        match (self, order.testify) {
            (Self::Call, Some(_)) => Use::Confirmed,
            (Self::Call, None) => Use::Speculative,
            (_, Some(_)) => Use::Witnessed,
            (_, None) => Use::Real,
        }
    }
}

/// For a transaction that is not about to join the next block.
#[derive(Clone, Copy)]
pub struct Setting {
    pub env: BlockEnv,
    /// Leave its program aside, which does not name the keys that are likely to change before a turn.
    pub scouts: bool,
    /// For one pass, if that is less than its tier allows.
    pub time: Duration,
}

/// Committed values that a transaction is likely to read. It has no code, which would be most of its
/// memory: [`State::resident`] has that for a while.
pub enum Pack {
    /// With its program's run on them.
    Run(Box<Run>),
    Values(HashMap<Key, Value>),
}

impl Default for Pack {
    fn default() -> Self {
        Self::Values(HashMap::default())
    }
}

impl Pack {
    pub fn get(&self, key: &Key) -> Option<&Value> {
        match self {
            Self::Run(run) => run.get(key),
            Self::Values(values) => values.get(key),
        }
    }

    pub fn into_values(self) -> Vec<(Key, Value)> {
        match self {
            Self::Run(run) => run.into_reads(),
            Self::Values(values) => values.into_iter().collect(),
        }
    }

    /// Roughly.
    pub fn bytes(&self) -> usize {
        match self {
            Self::Run(run) => size_of::<Run>() + run.bytes(),
            Self::Values(values) => values.capacity() * size_of::<(Key, Value)>(),
        }
    }
}

/// How far warming got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Warmth {
    /// The transaction ran to its end on the pack.
    Whole,
    /// The hint's keys are read, but nothing has shown them to be the right ones.
    Hinted,
    Unfunded,
    /// It has more cold code than its order allows for, and that is unread.
    ColdCode,
    /// It needs the next tier, for its time or its size, or a read failed.
    OutOfTime,
}

/// What came of a transaction's reads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    /// Keys that were read because the hint named them, or that it named far beyond a program's.
    pub hinted: u32,
    /// Those of them that a scout or the program did without.
    pub needless: u32,
    pub witnessed: u32,
    /// Witnesses that were tried and failed.
    pub doubted: u32,
    /// A scout's runs, and their time.
    pub passes: u32,
    pub scouting: Duration,
}

pub struct Warmed<T> {
    pub tag: T,
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub warmth: Warmth,
    pub pack: Pack,
    pub digests: Digests,
    pub tally: Tally,
    /// As far as warming showed.
    pub cost: Cost,
    /// The codes that it is known to need, and that its pack lacks.
    pub codes: u32,
    /// The part of its cost that no later run shows: recovering its authorities, and loading its cold code.
    pub set_up: Duration,
    /// What the last pass read, if it was scouted.
    pub keys: Vec<Key>,
    pub witnesses: Vec<Witness>,
}

/// What has been read and computed for a transaction that needs the next tier.
#[derive(Default)]
pub struct Progress {
    values: HashMap<Key, Value>,
    digests: Digests,
    witnesses: Vec<Witness>,
}

impl<T> Warmed<T> {
    pub fn into_progress(self) -> (T, Progress) {
        let Self { tag, pack, digests, witnesses, .. } = self;
        let values = if let Pack::Values(values) = pack { values } else { HashMap::default() };
        (tag, Progress { values, digests, witnesses })
    }

    /// What its runs gave to Keccak.
    pub fn preimages(&self) -> Preimages {
        match &self.pack {
            Pack::Run(run) => run.preimages(),
            Pack::Values(_) => self.digests.preimages(),
        }
    }

    /// What a follower tells the leader.
    pub fn hint(&mut self) -> Hint {
        self.keys.truncate(HINT_KEYS_MAX);
        let (unfunded, keys) = (self.warmth == Warmth::Unfunded, take(&mut self.keys));
        let inputs = self.digests.inputs(input_bytes_max(&self.transaction, keys.len()));
        let (made, mut bytes) = (take(&mut self.witnesses), 0);
        let fit = made.iter().take_while(|it| {
            bytes += it.bytes();
            bytes <= HINT_WITNESS_BYTES_MAX
        });
        let witnesses = made[..fit.count()].into();
        Hint { unfunded, cost: self.cost, keys, inputs, witnesses, maker: None }
    }
}
