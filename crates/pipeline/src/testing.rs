//! A leader with its preparers on one thread and a made-up clock, for tests.

use std::cell::Cell;
use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_disk::Priority;
use forewarn_evm::{MemoryState, Programs, Rehearser, StateView};
use forewarn_state::{Backing, Reader, State, Use, Want};
use forewarn_types::{BlockEnv, ChainSpec, Key, NodeId, Value, Warming, Witnesses};
use slab::Slab;

use crate::leader::{Cut, Host, Job, Leader, Options, Preparer, Task, rehearse};
use crate::protocol::Downward;
use crate::warm::{Surroundings, Tier};

/// What each look at the CPU clock, and so each 25,000 gas, is taken to cost.
const CPU_TICK: Duration = Duration::from_micros(20);

type Load = dyn Fn(&Key) -> Option<Value>;

pub struct Rig<B: Backing> {
    pub leader: Leader,
    pub rehearser: Rehearser,
    pub desk: Desk<B>,
    preparers: [Preparer<B>; 2],
}

/// The leader's [`Host`]. A test moves the clocks, and takes the outputs.
pub struct Desk<B: Backing> {
    pub state: State<B>,
    pub now: Duration,
    pub unix_ms: u64,
    pub is_halted: bool,
    pub members: Vec<NodeId>,
    pub cuts: VecDeque<Cut>,
    pub sent: Vec<(NodeId, Downward)>,
    pub wants_confirmation: bool,
    /// What [`Host::load`] does.
    load: Box<Load>,
    next_block: u64,
    cpu_time: Cell<Duration>,
    tasks: [Vec<Task>; 2],
    rehearsals: VecDeque<Box<Job>>,
    reader: Reader<B>,
    fetches: Slab<(Key, u64)>,
    loaded: Vec<forewarn_state::Loaded>,
}

impl<B: Backing> Rig<B> {
    /// Leads term 1, with `env` as its first block's. `load` gives committed values at once.
    pub fn new(
        spec: &ChainSpec,
        env: BlockEnv,
        state: State<B>,
        load: impl Fn(&Key) -> Option<Value> + 'static,
    ) -> Self {
        let (programs, warming) = (Programs::new(spec), Warming::Hints);
        let options = Options {
            term: 1,
            warming,
            capacity: 0,
            rehearsals_max: 2,
            remembered_keys_max: 100_000,
            head: env.number - 1,
            head_timestamp_ms: 0,
        };
        let preparer = |tier| Preparer::new(tier, warming, spec, &programs, state.clone());
        Self {
            leader: Leader::new(options, spec, &programs, Duration::ZERO),
            rehearser: Rehearser::new(spec),
            preparers: [Tier::Ordinary, Tier::Large].map(preparer),
            desk: Desk {
                reader: state.reader(),
                state,
                now: Duration::ZERO,
                unix_ms: env.timestamp.saturating_mul(1000),
                is_halted: false,
                members: vec![0],
                cuts: VecDeque::new(),
                sent: Vec::new(),
                wants_confirmation: false,
                load: Box::new(load),
                next_block: env.number,
                cpu_time: Cell::default(),
                tasks: Default::default(),
                rehearsals: VecDeque::new(),
                fetches: Slab::new(),
                loaded: Vec::new(),
            },
        }
    }

    /// Gives each stage one turn. Returns whether the leader executed anything.
    pub fn step(&mut self) -> bool {
        let Self { leader, rehearser, desk, preparers } = self;
        for (tier, preparer) in preparers.iter_mut().enumerate() {
            let prepared = preparer.turn(take(&mut desk.tasks[tier]), desk);
            prepared.into_iter().for_each(|prepared| leader.prepared(prepared));
        }
        desk.reader.poll(|loaded| desk.loaded.push(loaded));
        for loaded in desk.loaded.drain(..) {
            let (key, seen_at) = desk.fetches.remove(loaded.token as usize);
            leader.loaded(&key, loaded.value.ok(), seen_at);
        }
        if let Some(mut job) = desk.rehearsals.pop_front() {
            rehearse(&mut job, rehearser, desk.unix_ms / 1000, &desk.load);
            leader.rehearsed(job);
        }
        leader.turn(desk)
    }
}

impl<B: Backing> Surroundings for Desk<B> {
    fn env(&self) -> BlockEnv {
        BlockEnv { number: self.next_block, timestamp: self.unix_ms / 1000 }
    }

    fn block_hash(&self, number: u64) -> Option<B256> {
        MemoryState::default().block_hash(number).ok()
    }

    fn cpu_time(&self) -> Duration {
        self.cpu_time.replace(self.cpu_time.get() + CPU_TICK)
    }
}

impl<B: Backing> Host for Desk<B> {
    fn now(&mut self) -> Duration {
        self.now
    }

    fn cpu_time(&mut self) -> Duration {
        Surroundings::cpu_time(self)
    }

    fn unix_ms(&mut self) -> Option<u64> {
        Some(self.unix_ms)
    }

    fn is_halted(&mut self) -> bool {
        self.is_halted
    }

    fn has_arrivals(&mut self) -> bool {
        false
    }

    fn resident(&mut self, key: &Key) -> Option<Value> {
        self.state.resident(key, Use::Real)
    }

    fn load(&mut self, key: &Key) -> Option<Value> {
        (self.load)(key)
    }

    fn fetch(&mut self, keys: &[Key], seen_at: u64) {
        for key in keys {
            let token = self.fetches.insert((*key, seen_at)) as u64;
            let (priority, usage, witnesses) = (Priority::Needed, Use::Real, Witnesses::NONE);
            let want = Want { key: *key, token, priority, usage, witnesses, testify: None };
            self.reader.read(&[want], |loaded| self.loaded.push(loaded));
        }
    }

    fn block_hash(&mut self, number: u64) -> Option<B256> {
        Surroundings::block_hash(self, number)
    }

    fn witness_bits(&mut self) -> Option<u8> {
        None
    }

    fn prepare(&mut self, tier: Tier, tasks: Vec<Task>) {
        self.tasks[tier as usize].extend(tasks);
    }

    fn rehearse(&mut self, job: Box<Job>) {
        self.rehearsals.push_back(job);
    }

    fn seal(&mut self, cut: Cut, _: Vec<Box<Job>>) {
        self.next_block += 1;
        self.cuts.push_back(cut);
    }

    fn confirm(&mut self) {
        self.wants_confirmation = true;
    }

    fn members(&mut self) -> Vec<NodeId> {
        self.members.clone()
    }

    fn send(&mut self, to: NodeId, message: Downward) {
        self.sent.push((to, message));
    }
}
