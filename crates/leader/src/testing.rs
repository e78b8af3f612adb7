//! A leader with its preparers on one thread and a made-up clock, for tests.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_disk::Priority;
use forewarn_evm::{MemoryState, Programs, Rehearser, StateView};
use forewarn_protocol::cost::Tier;
use forewarn_protocol::{Downward, Upward};
use forewarn_state::{Backing, Reader, State, Use, Want};
use forewarn_types::{BlockEnv, ChainSpec, Key, NodeId, Rules, Value, Warming, Witnesses};
use forewarn_warm::{Lessons, Surroundings};
use slab::Slab;

use crate::{
    AdmissionHost, Cut, ExecutorHost, Host, Job, Leader, Options, Premise, Prepared, Preparer,
    Task, rehearse,
};

/// By tier: the threads that share the preparers' work, and the most that they take at once.
const THREADS: [u32; 2] = [4, 1];
const BATCH_MAX: [usize; 2] = [256, 32];

type Load = dyn Fn(&Key) -> Option<Value>;

pub struct Rig<B: Backing> {
    pub leader: Leader,
    pub rehearser: Rehearser,
    pub desk: Desk<B>,
    pub lessons: Lessons,
    preparers: [Preparer<B>; 2],
    /// When each stage's work ends, and what comes of it then.
    preparing: [(Duration, Vec<Prepared>); 2],
    rehearsing: VecDeque<(Duration, Box<Job>)>,
    executing_until: Duration,
}

/// The leader's [`Host`]. A test moves the clocks, and takes the outputs.
pub struct Desk<B: Backing> {
    pub state: State<B>,
    pub now: Duration,
    pub unix_ms: u64,
    pub is_halted: bool,
    pub members: Vec<NodeId>,
    pub rules: Option<Rules>,
    /// No second record agrees with this key's value.
    pub disputed: Option<Key>,
    pub cuts: VecDeque<Cut>,
    pub sent: Vec<(NodeId, Downward)>,
    pub wants_confirmation: bool,
    /// The keys that lanes have asked for.
    pub fetched: usize,
    /// Those that checkers have been told of.
    pub foretold: Vec<Key>,
    /// What each pool of preparers has been given.
    pub tasks_given: [usize; 2],
    /// For [`Leader::hear`], once the executor is free.
    pub arrivals: VecDeque<(NodeId, Upward)>,
    /// If set, something arrives in the middle of any turn that is longer.
    pub lull_max: Option<Duration>,
    /// What each look at the CPU clock, and so each 25,000 gas, is taken to cost.
    pub cpu_tick: Duration,
    /// If set, one look in so many finds that a millisecond more has gone, as to an interrupt.
    pub cpu_jumps_one_in: Option<u64>,
    /// Instead, the CPU clock is the thread's own.
    pub has_real_cpu: bool,
    looks: Cell<u64>,
    /// If set, work keeps its stage busy for its CPU time, and a rehearsal takes this long.
    pub rehearsal_time: Option<Duration>,
    /// What [`ExecutorHost::load`] does.
    load: Box<Load>,
    next_block: u64,
    /// Since the present stage's turn began.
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
        Self::adjusted(|_, _| {}, spec, env, state, load)
    }

    /// Every machine whose results can stand.
    pub fn machines(&mut self) -> impl Iterator<Item = &mut forewarn_evm::Machine> {
        let preparers = self.preparers.iter_mut().map(Preparer::machine_mut);
        preparers.chain([self.leader.machine_mut(), self.rehearser.machine_mut()])
    }

    /// One whose leader has other options, or other lessons.
    pub fn adjusted(
        adjust: impl FnOnce(&mut Options, &mut Lessons),
        spec: &ChainSpec,
        env: BlockEnv,
        state: State<B>,
        load: impl Fn(&Key) -> Option<Value> + 'static,
    ) -> Self {
        let mut lessons =
            Lessons { machine: forewarn_evm::Machine::eager, ..Lessons::new(Programs::new(spec)) };
        let warming = Warming::Hints;
        let mut options = Options {
            term: 1,
            warming,
            capacity: 0,
            capacity_assumed: crate::CAPACITY_ASSUMED,
            min_block_interval: Duration::ZERO,
            rehearsals_max: 2,
            remembered_keys_max: 100_000,
            head: env.number - 1,
            head_timestamp_ms: 0,
        };
        adjust(&mut options, &mut lessons);
        let preparer = |tier| Preparer::new(tier, warming, spec, &lessons, state.clone());
        Self {
            leader: Leader::new(options, spec, &lessons, Duration::ZERO),
            rehearser: Rehearser::new(spec),
            preparers: [Tier::Ordinary, Tier::Large].map(preparer),
            preparing: Default::default(),
            rehearsing: VecDeque::new(),
            executing_until: Duration::ZERO,
            lessons,
            desk: Desk {
                reader: state.reader(),
                state,
                now: Duration::ZERO,
                unix_ms: env.timestamp.saturating_mul(1000),
                is_halted: false,
                members: vec![0],
                rules: None,
                disputed: None,
                cuts: VecDeque::new(),
                sent: Vec::new(),
                wants_confirmation: false,
                fetched: 0,
                foretold: Vec::new(),
                tasks_given: [0; 2],
                arrivals: VecDeque::new(),
                lull_max: None,
                cpu_tick: Duration::from_micros(20),
                cpu_jumps_one_in: None,
                has_real_cpu: false,
                looks: Cell::default(),
                rehearsal_time: None,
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

    /// Gives each stage that is free one turn. Returns whether the leader executed anything.
    pub fn step(&mut self) -> bool {
        let Self { leader, rehearser, desk, preparers, preparing, rehearsing, lessons, .. } = self;
        for (tier, (until, prepared)) in preparing.iter_mut().enumerate() {
            if desk.now >= *until && prepared.is_empty() {
                let count = desk.tasks[tier].len().min(BATCH_MAX[tier]);
                let tasks = desk.tasks[tier].drain(..count).collect();
                desk.cpu_time.take();
                preparers[tier].turn(tasks, desk, |more| prepared.extend(more));
                *until = desk.now + desk.spent() / THREADS[tier];
            }
            if desk.now >= *until {
                prepared.drain(..).for_each(|prepared| leader.prepared(prepared));
            }
        }
        desk.reader.poll(|loaded| desk.loaded.push(loaded));
        for loaded in desk.loaded.drain(..) {
            let (key, seen_at) = desk.fetches.remove(loaded.token as usize);
            leader.loaded(&key, loaded.value.ok(), seen_at);
        }
        for mut job in desk.rehearsals.drain(..) {
            let (mut clock, took) = (Duration::ZERO, desk.rehearsal_time.unwrap_or_default());
            let cpu_time = || std::mem::replace(&mut clock, took);
            rehearse(
                &mut job,
                rehearser,
                (desk.unix_ms / 1000, &lessons.costs),
                cpu_time,
                &desk.load,
            );
            rehearsing.push_back((desk.now + took, job));
        }
        while let Some((_, job)) = rehearsing.pop_front_if(|(until, _)| desk.now >= *until) {
            leader.rehearsed(job);
        }
        if desk.now < self.executing_until {
            return false;
        }
        desk.cpu_time.take();
        while let Some((from, message)) = desk.arrivals.pop_front() {
            leader.hear(from, message, desk);
        }
        let worked = leader.turn(desk);
        self.executing_until = desk.now + desk.spent();
        worked
    }

    /// Whether a preparer or a lane waits for the disk.
    pub fn is_reading(&self) -> bool {
        !self.desk.fetches.is_empty() || self.preparers.iter().any(|it| it.in_hand() > 0)
    }

    /// Whether the executor's last turn has yet to end, so that its outputs are not out.
    pub fn is_executing(&self) -> bool {
        self.desk.now < self.executing_until
    }
}

impl<B: Backing> Desk<B> {
    fn spent(&self) -> Duration {
        self.rehearsal_time.map_or(Duration::ZERO, |_| self.cpu_time.get())
    }
}

impl<B: Backing> Surroundings for Desk<B> {
    fn env(&self) -> BlockEnv {
        BlockEnv { number: self.next_block, timestamp: self.unix_ms / 1000, rules: None }
    }

    fn block_hash(&self, number: u64) -> Option<B256> {
        MemoryState::default().block_hash(number).ok()
    }

    fn cpu_time(&self) -> Duration {
        if self.has_real_cpu {
            return forewarn_types::thread_cpu_time();
        }
        let look = self.looks.replace(self.looks.get() + 1);
        let jumps = self.cpu_jumps_one_in.is_some_and(|period| look.is_multiple_of(period));
        let jump = Duration::from_millis(jumps.into());
        self.cpu_time.replace(self.cpu_time.get() + self.cpu_tick + jump)
    }
}

impl<B: Backing> Host for Desk<B> {
    fn now(&mut self) -> Duration {
        self.now + self.spent()
    }

    fn is_halted(&mut self) -> bool {
        self.is_halted
    }
}

impl<B: Backing> AdmissionHost for Desk<B> {
    fn witness_bits(&mut self) -> Option<u8> {
        None
    }

    fn prepare(&mut self, tier: Tier, tasks: Vec<Task>) {
        self.tasks_given[tier.pool()] += tasks.len();
        self.tasks[tier.pool()].extend(tasks);
    }

    fn rehearse(&mut self, job: Box<Job>) {
        self.rehearsals.push_back(job);
    }

    fn members(&mut self) -> Vec<NodeId> {
        self.members.clone()
    }

    fn send(&mut self, to: NodeId, message: Downward) {
        self.sent.push((to, message));
    }
}

impl<B: Backing> ExecutorHost for Desk<B> {
    fn cpu_time(&mut self) -> Duration {
        Surroundings::cpu_time(self)
    }

    fn now_in_run(&mut self) -> Duration {
        Surroundings::cpu_time(self);
        self.now()
    }

    fn unix_ms(&mut self) -> Option<u64> {
        Some(self.unix_ms)
    }

    fn has_arrivals(&mut self) -> bool {
        !self.arrivals.is_empty() || self.lull_max.is_some_and(|lull| self.spent() > lull)
    }

    fn rules_at(&mut self, _: u64) -> Option<Rules> {
        self.rules
    }

    fn resident(&mut self, key: &Key) -> Option<Value> {
        self.state.resident(key, Use::Real)
    }

    fn load(&mut self, key: &Key) -> Option<Value> {
        (self.load)(key)
    }

    fn fetch(&mut self, keys: &[Key], seen_at: u64) {
        self.fetched += keys.len();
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

    fn foretell(&mut self, _: &mut Job, keys: &[Key]) {
        self.foretold.extend(keys);
    }

    fn seal(&mut self, cut: Cut, _: Vec<Box<Job>>) {
        self.next_block += 1;
        self.cuts.push_back(cut);
    }

    fn confirm(&mut self) {
        self.wants_confirmation = true;
    }

    fn vouch(&mut self, premises: Vec<Premise>) -> Option<Vec<bool>> {
        Some(premises.iter().map(|it| Some(it.key) != self.disputed).collect())
    }
}
