//! The leader's executor over a cold cache, for one transaction.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256, keccak256};
use forewarn_disk::Priority;
use forewarn_evm::{Checks, Machine, MemoryState, Speculator, StateView, Unavailable};
use forewarn_sequencer::executor::{Candidate, Cut, Executor, Host, Miss, Ticket};
use forewarn_state::{State, Use};
use forewarn_store::Store;
use forewarn_types::{BlockEnv, ChainSpec, HINT_KEYS_MAX, Key, Refusal, Transaction, Value};

const CACHE_BYTES: usize = 16 << 20;

pub struct Attempt<'a> {
    pub store: &'a Store,
    pub spec: &'a ChainSpec,
    pub env: BlockEnv,
    /// Our chains keep it at zero, but the tests do not.
    pub prevrandao: B256,
    pub transaction: Arc<Transaction>,
    pub sender: Address,
}

impl Attempt<'_> {
    /// The keys that a follower would name.
    pub fn right_hint(&self) -> Vec<Key> {
        let speculator = Speculator::new(self.spec);
        let mut speculation = speculator.start(self.env, self.transaction.clone(), self.sender);
        let mut keys = Vec::new();
        let mut read = |key: &Key| {
            (keys.len() < HINT_KEYS_MAX).then(|| {
                keys.push(*key);
                self.store.get_blocking(key, Priority::Guess).unwrap()
            })
        };
        // It stops early only when the hint is full.
        speculation.run(&mut read);
        keys
    }

    /// Every other key is replaced by one that is not needed, so that the executor meets a cache
    /// that is warm in part.
    pub fn wrong_hint(right: &[Key]) -> Vec<Key> {
        let spoil = |(index, key): (usize, &Key)| match *key {
            _ if index % 2 == 1 => *key,
            Key::Account(address) => Key::Slot(address, keccak256(address)),
            Key::Slot(address, slot) => Key::Slot(address, keccak256(slot)),
            Key::Code(hash) => Key::Account(Address::from_word(hash)),
        };
        right.iter().enumerate().map(spoil).collect()
    }

    /// Warms a new cache from `hint`, and runs the executor until it decides.
    pub fn execute(&self, hint: &[Key]) -> (State, Result<Cut, Refusal>) {
        let state = State::over(self.store.clone(), CACHE_BYTES);
        let mut leader =
            Leader { attempt: self, state, loaded: Vec::new(), wide: None, verdict: None };
        hint.iter().for_each(|key| drop(leader.load(key)));

        let now = Duration::from_secs(self.env.timestamp);
        let mut executor = Executor::new(self.spec, self.env.number - 1, 0, 16);
        executor.machine_mut().block_mut().prevrandao = Some(self.prevrandao);
        executor.set_time(now.as_millis() as u64, &mut leader);
        executor.enqueue(Candidate::new(self.transaction.clone(), self.sender, ()));
        while executor.step(&mut leader) {
            leader.loaded.drain(..).for_each(|ticket| executor.loaded(ticket));
            leader.wide.take().into_iter().for_each(|candidate| executor.enqueue(candidate));
        }
        executor.cut(&mut leader);
        (leader.state, leader.verdict.expect("the executor went idle without a verdict"))
    }
}

struct Leader<'a> {
    attempt: &'a Attempt<'a>,
    state: State,
    loaded: Vec<Ticket>,
    wide: Option<Candidate<()>>,
    verdict: Option<Result<Cut, Refusal>>,
}

impl Leader<'_> {
    fn load(&self, key: &Key) -> Value {
        self.state.load_blocking(*key, Priority::Guess).unwrap()
    }
}

impl StateView for Leader<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.load(key))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        MemoryState::default().block_hash(number)
    }
}

impl Host for Leader<'_> {
    type Notes = ();

    fn resident(&mut self, key: &Key) -> Option<Value> {
        self.state.resident(key, Use::Real)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        StateView::block_hash(self, number)
    }

    fn fetch(&mut self, _: &mut Candidate<()>, misses: &[Miss], ticket: Ticket) {
        misses.iter().for_each(|miss| drop(self.load(&miss.key)));
        self.loaded.push(ticket);
    }

    fn withdrawn(&self, _: &Candidate<()>) -> bool {
        false
    }

    fn included(&mut self, _: Candidate<()>, _: &[Key]) {}

    fn refused(&mut self, _: Candidate<()>, refusal: Refusal, _: u64) {
        self.verdict = Some(Err(refusal));
    }

    fn held(&mut self, _: &Candidate<()>) {}

    fn too_wide(&mut self, candidate: Candidate<()>) {
        let Attempt { spec, env, prevrandao, transaction, sender, .. } = self.attempt;
        let mut warmer = Machine::new(spec);
        warmer.block_mut().prevrandao = Some(*prevrandao);
        let _ = warmer.execute(self, env, transaction, *sender, Checks::Speculative);
        self.wide = Some(candidate);
    }

    fn cut(&mut self, cut: Cut) {
        self.verdict = Some(Ok(cut));
    }
}
