//! One term's leader and its preparers, wired as the real driver wires them, over a cache whose
//! reads end late.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use bytes::Bytes;
use forewarn_block::{Alone, Block, Tip};
use forewarn_evm::Rehearser;
use forewarn_leader::{
    AdmissionHost, Cut, ExecutorHost, Host, Job, Leader, Options, Premise, Preparer, Task, rehearse,
};
use forewarn_ledger::testing::SPEC;
use forewarn_protocol::cost::{Costs, Tier};
use forewarn_protocol::{Downward, Upward};
use forewarn_state::{Simulated, State, Use};
use forewarn_types::{Key, NodeId, Value, Warming};
use rand::RngExt;
use rand::rngs::SmallRng;

use super::station::{Chain, Station};
use super::{Load, Replica, WiringBug, pipeline_time};

pub struct Term {
    pub term: u64,
    leader: Leader,
    preparers: [Preparer<Simulated>; 2],
    costs: Costs,
    desk: Desk,
}

/// What a turn asks of the node.
#[derive(Default)]
pub struct Turn {
    pub blocks: Vec<(Arc<Block>, Bytes)>,
    pub messages: Vec<(NodeId, Downward)>,
    /// It wants [`Term::confirmed`].
    pub confirms: bool,
    pub run_ahead: u64,
}

/// All that the leader's host owns.
struct Desk {
    bug: Option<WiringBug>,
    load: Load,
    id: NodeId,
    members: Vec<NodeId>,
    checkers: Vec<NodeId>,
    flips_bits: bool,
    state: State<Simulated>,
    tip: Tip,
    sealed: BTreeMap<u64, Arc<Block>>,
    tasks: [Vec<Task>; 2],
    rehearsals: VecDeque<Box<Job>>,
    /// The lanes' reads, each with the value that it had at its start.
    fetches: Vec<(Key, Value, u64)>,
    cpu_time: Duration,
    turn: Turn,
}

impl Term {
    pub fn new(
        term: u64,
        (id, members): (NodeId, Vec<NodeId>),
        now_ms: u64,
        (station, replica): (&Station, &Replica),
        (load, bug): (Load, Option<WiringBug>),
    ) -> Self {
        let (head, warming, state) = (replica.head(), Warming::Hints, &station.state);
        let options = Options {
            term,
            warming,
            capacity: 0,
            capacity_assumed: load.capacity_assumed,
            rehearsals_max: 2,
            remembered_keys_max: 4,
            min_block_interval: std::time::Duration::ZERO,
            head: head.number(),
            head_timestamp_ms: head.timestamp_ms,
        };
        let preparer = |tier| Preparer::new(tier, warming, &SPEC, &station.lessons, state.clone());
        let desk = Desk {
            bug,
            load,
            id,
            members,
            checkers: Vec::new(),
            flips_bits: false,
            state: state.clone(),
            tip: replica.tip(),
            sealed: BTreeMap::new(),
            tasks: Default::default(),
            rehearsals: VecDeque::new(),
            fetches: Vec::new(),
            cpu_time: Duration::ZERO,
            turn: Turn::default(),
        };
        Self {
            term,
            leader: Leader::new(options, &SPEC, &station.lessons, pipeline_time(now_ms)),
            preparers: [Tier::Ordinary, Tier::Large].map(preparer),
            costs: station.lessons.costs.clone(),
            desk,
        }
    }

    pub fn hear(
        &mut self,
        from: NodeId,
        message: Upward,
        now_ms: u64,
        replica: &Replica,
        rng: &mut SmallRng,
    ) {
        self.leader.hear(
            from,
            message,
            &mut Machinery { desk: &mut self.desk, replica, now_ms, rng },
        );
    }

    /// Moves every stage on by a few steps, and leaves some work half done.
    pub fn turn(&mut self, now_ms: u64, replica: &Replica, rng: &mut SmallRng) -> Turn {
        let (leader, desk) = (&mut self.leader, &mut self.desk);
        let (mut tasks_left, run_ahead) = ([desk.load.tasks_max; 2], leader.run_ahead());
        for _ in 0..rng.random_range(1..8) {
            if desk.bug == Some(WiringBug::ForgetWritesEarly) {
                leader.applied(desk.tip.header.number);
            }
            desk.state.store().end_reads(|| rng.random_bool(0.8));
            for (tier, preparer) in self.preparers.iter_mut().enumerate() {
                let count = desk.tasks[tier].len().min(tasks_left[tier]);
                tasks_left[tier] -= count;
                let chain = Chain::new(replica, desk.load, rng);
                preparer.turn(desk.tasks[tier].drain(..count).collect(), &chain, |prepared| {
                    prepared.into_iter().for_each(|prepared| leader.prepared(prepared));
                });
            }
            for (key, value, seen_at) in desk.fetches.extract_if(.., |_| rng.random_bool(0.8)) {
                leader.loaded(&key, Some(value), seen_at);
            }
            if let Some(mut job) = desk.rehearsals.pop_front() {
                let timestamp = replica.head().env().timestamp;
                let cpu_time = || {
                    desk.cpu_time += desk.load.tick(rng);
                    desk.cpu_time
                };
                rehearse(
                    &mut job,
                    &mut Rehearser::new(&SPEC),
                    (timestamp, &self.costs),
                    cpu_time,
                    |key| Some(replica.value(key)),
                );
                leader.rehearsed(job);
            }
            leader.turn(&mut Machinery { desk, replica, now_ms, rng });
        }
        Turn { run_ahead: leader.run_ahead() - run_ahead, ..take(&mut desk.turn) }
    }

    pub fn is_empty(&self) -> bool {
        self.leader.is_empty()
    }

    pub fn deal_to(&mut self, checkers: Vec<NodeId>) {
        self.desk.checkers = checkers;
    }

    pub fn flipping_bits(mut self, flips_bits: bool) -> Self {
        self.desk.flips_bits = flips_bits;
        self
    }

    pub fn load_mut(&mut self) -> &mut Load {
        &mut self.desk.load
    }

    pub fn link_broke(&mut self, peer: NodeId) {
        self.leader.link_broke(peer);
    }

    pub fn confirmed(&mut self) {
        self.leader.confirmed();
    }

    pub fn sealed(&self, number: u64) -> Option<Arc<Block>> {
        self.desk.sealed.get(&number).cloned()
    }

    pub fn applied(&mut self, number: u64) {
        if self.desk.bug != Some(WiringBug::ForgetWritesEarly) {
            self.leader.applied(number);
        }
    }
}

struct Machinery<'a> {
    desk: &'a mut Desk,
    replica: &'a Replica,
    now_ms: u64,
    rng: &'a mut SmallRng,
}

impl Host for Machinery<'_> {
    fn now(&mut self) -> Duration {
        pipeline_time(self.now_ms)
    }

    fn is_halted(&mut self) -> bool {
        self.rng.random_bool(self.desk.load.halts)
    }

    fn delays_batch(&mut self) -> bool {
        self.desk.load.delays > 0.0 && self.rng.random_bool(self.desk.load.delays)
    }
}

impl AdmissionHost for Machinery<'_> {
    fn witness_bits(&mut self) -> Option<u8> {
        self.desk.state.bucket_bits()
    }

    fn prepare(&mut self, tier: Tier, tasks: Vec<Task>) {
        self.desk.tasks[tier.pool()].extend(tasks);
    }

    fn rehearse(&mut self, job: Box<Job>) {
        self.desk.rehearsals.push_back(job);
    }

    fn members(&mut self) -> Vec<NodeId> {
        self.desk.members.clone()
    }

    fn send(&mut self, to: NodeId, message: Downward) {
        self.desk.turn.messages.push((to, message));
    }
}

impl ExecutorHost for Machinery<'_> {
    fn cpu_time(&mut self) -> Duration {
        self.desk.cpu_time += self.desk.load.tick(self.rng);
        self.desk.cpu_time
    }

    fn unix_ms(&mut self) -> Option<u64> {
        Some(self.now_ms)
    }

    fn has_arrivals(&mut self) -> bool {
        self.rng.random_ratio(1, 10)
    }

    fn resident(&mut self, key: &Key) -> Option<Value> {
        self.desk.state.resident(key, Use::Real)
    }

    fn load(&mut self, key: &Key) -> Option<Value> {
        Some(self.replica.value(key))
    }

    fn fetch(&mut self, keys: &[Key], seen_at: u64) {
        self.desk.fetches.extend(keys.iter().map(|key| (*key, self.replica.value(key), seen_at)));
    }

    fn block_hash(&mut self, number: u64) -> Option<B256> {
        self.desk
            .sealed
            .get(&number)
            .map(|block| block.hash)
            .or_else(|| self.replica.hash(number).ok())
    }

    fn seal(&mut self, mut cut: Cut, _: Vec<Box<Job>>) {
        let Desk { id, checkers, tip, flips_bits, .. } = self.desk;
        if *flips_bits && self.rng.random_ratio(1, 20) {
            cut.transactions.iter_mut().take(1).for_each(|it| it.outcome.gas_used ^= 1);
        }
        let (block, bytes) = tip.seal(cut.into_body(*id, checkers, &Alone));
        self.desk.sealed.insert(block.number(), block.clone());
        self.desk.turn.blocks.push((block, bytes));
    }

    fn confirm(&mut self) {
        self.desk.turn.confirms = true;
    }

    fn vouch(&mut self, premises: Vec<Premise>) -> Option<Vec<bool>> {
        let is_true = |Premise { block, key, value }| {
            let mut later = self.replica.blocks.iter().skip(block as usize + 1);
            let old = later.find_map(|block| Some(block.write(&key)?.old.clone()));
            old.or_else(|| super::station::confirmed(&self.desk.state, key)) == Some(value)
        };
        Some(premises.into_iter().map(is_true).collect())
    }
}
