//! Runs one term's [`Leader`] on a thread of its own, with the pools that work for it.

mod cues;
mod sealer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};
use forewarn_block::{Block, Tip};
use forewarn_disk::{Disk, Priority};
use forewarn_evm::Rehearser;
use forewarn_ledger::Ledger;
use forewarn_pool::{Pool, Shape};
use forewarn_protocol::cost::{Costs, Tier};
use forewarn_protocol::room::Shares;
use forewarn_protocol::{Downward, Message, Upward, rehearsals_max};
use forewarn_state::{Loaded, Urgency, Use, Want};
use forewarn_types::{
    BlockEnv, Key, Niceness, NodeId, Rules, Transaction, Value, Warming, Witnesses, thread_cpu_time,
};
use forewarn_warm::{Chain, Lessons, Surroundings};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use slab::Slab;

use self::cues::Cues;
use self::sealer::{Sealed, Sealers};
use crate::{
    AdmissionHost, Cut, ExecutorHost, Host, Job, Leader, Options, Premise, Prepared, Preparer,
    Task, rehearse,
};

/// Under load the executor naps between bursts, so that nobody pays to wake it.
const NAP: Duration = Duration::from_micros(150);
const IDLE_WAIT: Duration = Duration::from_millis(10);
/// Gateways' messages that wait for the executor. One beyond is lost, and its round starts again.
const ARRIVALS_BYTES_MAX: usize = 96 << 20;
/// Half a second of a burst, in 60 MB.
const REMEMBERED_KEYS_MAX: usize = 400_000;
const DISK_SATURATED: f32 = 0.9;
/// Inputs between turns.
const INPUTS_MAX: usize = 64;

/// What the leader needs from the rest of the cluster. No method may block for long.
pub trait Cluster: Send + Sync + 'static {
    /// The Unix time, if a majority of the members agree with it.
    fn time_ms(&self) -> Option<u64>;
    /// Whether the audit has stopped the chain.
    fn is_halted(&self) -> bool;
    fn id(&self) -> NodeId;
    fn members(&self) -> Vec<NodeId>;
    /// The followers that can check more than their own transactions.
    fn checkers(&self) -> Vec<NodeId>;
    /// Appends a block to the replicated log, unless this term is over.
    fn propose(&self, block: &Arc<Block>, bytes: Bytes);
    /// Calls `done` once an entry appended after this call has committed in this term.
    fn confirm(&self, done: Box<dyn FnOnce() + Send>);
    /// Calls `done` once this node has applied all that any node had committed by this call,
    /// unless the term ends first or too many wait.
    fn when_current(&self, done: Box<dyn FnOnce() + Send>);
    /// Sends to a node's gateway, this node's own included. It may be lost.
    fn send(&self, to: NodeId, message: Message);
}

pub struct LeaderOptions {
    pub term: u64,
    pub warming: Warming,
    /// See [`Options::min_block_interval`].
    pub min_block_interval: Duration,
    /// The most threads that check and warm transactions.
    pub workers: usize,
    /// The last leader's.
    pub capacity: u32,
    pub lessons: Lessons,
    /// See [`Leader::bar`]. Times are from now.
    pub barred: Vec<(B256, Duration)>,
}

/// A key that a lane waits for, and the block that was applied when it was asked for.
type Fetch = (Key, u64);

/// The channel for these has no bound. [`ARRIVALS_BYTES_MAX`] and admission limit what can be in it.
enum Input {
    Upward(NodeId, Upward, usize),
    LinkReset(NodeId),
    Prepared(Vec<Prepared>),
    Rehearsed(Box<Job>),
    Loaded(Vec<(Fetch, Option<Value>)>),
    Applied(u64),
    Confirmed,
    Vouched(Vec<bool>),
    Stop,
}

struct Shared {
    term: u64,
    ledger: Ledger,
    cluster: Arc<dyn Cluster>,
    sealed: Arc<Sealed>,
    inputs: Sender<Input>,
    arrivals_bytes: Mutex<Shares>,
    is_stopped: AtomicBool,
    cues: Cues,
}

impl Shared {
    fn tell(&self, input: Input) {
        // It fails only when the term is over.
        let _ = self.inputs.send(input);
    }

    /// Takes a value that has just been read. The executor outlives its term by a turn, while the next
    /// leader's blocks change the state. A program and revm could then see two values of one key, and
    /// the program would be retired for it.
    fn of_this_term(&self, value: Option<Value>) -> Option<Value> {
        value.filter(|_| !self.is_stopped.load(Relaxed))
    }
}

/// Lives for one term. Its threads end when it is dropped.
pub struct LeaderDriver(Arc<Shared>);

impl LeaderDriver {
    /// Starts leading. The ledger must have applied this term's first entry, and `tip` is its head.
    pub fn start(
        options: LeaderOptions,
        ledger: Ledger,
        tip: Tip,
        disk: Disk,
        cluster: Arc<dyn Cluster>,
    ) -> io::Result<Self> {
        let LeaderOptions { term, warming, workers, capacity, lessons, barred, min_block_interval } =
            options;
        let (inputs, receiver) = crossbeam_channel::unbounded();
        let (head, head_timestamp_ms) = (tip.header.number, tip.timestamp_ms);
        let rules = ledger.head().rules;
        let (sealed, arrivals_bytes, is_stopped, cues) = Default::default();
        let shared =
            Shared { term, ledger, cluster, sealed, inputs, arrivals_bytes, is_stopped, cues };
        let shared = Arc::new(shared);
        // The executor, the sealers, the applier and the links need about three cores.
        let preparers = workers.saturating_sub(3).max(workers.div_ceil(2));
        let preparers = [
            start_preparers(Tier::Ordinary, preparers, warming, &shared, &lessons)?,
            start_preparers(Tier::Large, preparers, warming, &shared, &lessons)?,
        ];
        let rehearsals_max = rehearsals_max(workers);
        let rehearsers = start_rehearsers(rehearsals_max, &shared, &lessons.costs)?;
        let fetcher = start_fetcher(&shared)?;
        let voucher = start_voucher(&shared)?;
        let sealers = sealer::start(&shared.sealed, tip, &shared.cluster)?;
        let driver = Self(shared.clone());
        thread::Builder::new().name("executor".into()).spawn(move || {
            Niceness::Executor.set();
            let options = Options {
                term,
                warming,
                capacity,
                capacity_assumed: crate::CAPACITY_ASSUMED,
                min_block_interval,
                rehearsals_max,
                remembered_keys_max: REMEMBERED_KEYS_MAX,
                head,
                head_timestamp_ms,
            };
            let mut leader = Leader::new(options, shared.ledger.spec(), &lessons, Duration::ZERO);
            leader.bar(barred);
            let host = Machinery {
                fetcher,
                voucher,
                shared,
                disk,
                preparers,
                rehearsers,
                sealers,
                fetches: Vec::new(),
                first_block: head + 1,
                rules,
                started: Instant::now(),
                cpu_micros: counter!("forewarn_executor_cpu_microseconds_total"),
            };
            run(leader, host, &receiver);
        })?;
        Ok(driver)
    }

    pub fn hear(&self, from: NodeId, message: Upward) {
        let bytes = message.bytes();
        let mut arrivals = self.0.arrivals_bytes.lock();
        if arrivals.has_room(from, bytes, ARRIVALS_BYTES_MAX) {
            arrivals.add(from, bytes);
            drop(arrivals);
            self.0.tell(Input::Upward(from, message, bytes));
        }
    }

    /// Reports that messages to or from `peer` may have been lost.
    pub fn link_reset(&self, peer: NodeId) {
        self.0.tell(Input::LinkReset(peer));
    }

    /// Names this node's head, once that is known to be current. It would not be on a leader that
    /// has been deposed, nor on one that applies a block after a follower has receipted it.
    pub fn ask_head(&self, from: NodeId, term: u64, question: u64) {
        let (ledger, cluster) = (self.0.ledger.clone(), self.0.cluster.clone());
        if term == self.0.term {
            self.0.cluster.when_current(Box::new(move || {
                cluster.send(from, Message::Head { question, number: ledger.head_number() });
            }));
        }
    }

    /// Takes [`Message::Rehearsed`].
    pub fn rehearsed(&self, id: u64) {
        self.0.cues.rehearsed(id);
    }

    /// Block `number` as this term sealed it, which saves the ledger from decoding it.
    pub fn sealed(&self, number: u64) -> Option<Arc<Block>> {
        self.0.sealed.get(number)
    }

    /// Reports that the ledger has applied this term's blocks up to `number`.
    pub fn applied(&self, number: u64) {
        self.0.sealed.forget_through(number);
        self.0.tell(Input::Applied(number));
    }

    /// Call before another term's block is applied. It does not wait for the threads to end.
    pub fn stop(&self) {
        self.0.is_stopped.store(true, Relaxed);
        self.0.sealed.close();
        self.0.tell(Input::Stop);
    }
}

impl Drop for LeaderDriver {
    fn drop(&mut self) {
        self.stop();
    }
}

fn start_preparers(
    tier: Tier,
    threads: usize,
    warming: Warming,
    shared: &Arc<Shared>,
    lessons: &Lessons,
) -> io::Result<Pool<Task>> {
    let shape = match tier {
        Tier::Ordinary => Shape {
            name: "preparer",
            threads,
            niceness: Niceness::Ordinary,
            batch_max: 256,
            wake_at: 32,
        },
        _ => Shape {
            name: "large-prep",
            threads,
            niceness: Niceness::Costly,
            batch_max: 4,
            wake_at: 1,
        },
    };
    let (pool, shared, lessons) = (Pool::new(&shape), shared.clone(), lessons.clone());
    pool.start(&shape, move || {
        let (shared, ledger) = (shared.clone(), &shared.ledger);
        let mut preparer =
            Preparer::new(tier, warming, ledger.spec(), &lessons, ledger.state().clone());
        move |tasks| {
            let chain = Chain { ledger: &shared.ledger, old_state: None };
            preparer.turn(tasks, &chain, |prepared| shared.tell(Input::Prepared(prepared)));
            preparer.in_hand()
        }
    })?;
    Ok(pool)
}

/// A read costs as much as an attempt, so the executor leaves the lanes' reads to another thread.
fn start_fetcher(shared: &Arc<Shared>) -> io::Result<Pool<Fetch>> {
    let niceness = Niceness::Pipeline;
    let shape = Shape { name: "fetcher", threads: 1, niceness, batch_max: 4096, wake_at: 64 };
    let (pool, shared) = (Pool::new(&shape), shared.clone());
    pool.start(&shape, move || {
        let (mut reader, mut under_way) = (shared.ledger.state().reader(), Slab::new());
        let shared = shared.clone();
        move |fetches: Vec<Fetch>| {
            let want = |fetch: Fetch| Want {
                key: fetch.0,
                token: under_way.insert(fetch) as u64,
                priority: Priority::Needed,
                usage: Use::Real,
                witnesses: Witnesses::NONE,
                testify: None,
            };
            let (wants, mut loaded) = (Vec::from_iter(fetches.into_iter().map(want)), Vec::new());
            let mut done = |Loaded { token, value, .. }| {
                loaded.push((under_way.remove(token as usize), value.ok()));
            };
            reader.read(&wants, &mut done);
            reader.poll(&mut done);
            if !loaded.is_empty() {
                shared.tell(Input::Loaded(loaded));
            }
            reader.in_flight()
        }
    })?;
    Ok(pool)
}

fn start_voucher(shared: &Arc<Shared>) -> io::Result<Pool<Vec<Premise>>> {
    let niceness = Niceness::Ordinary;
    let shape = Shape { name: "voucher", threads: 1, niceness, batch_max: 1, wake_at: 1 };
    let (pool, shared) = (Pool::new(&shape), shared.clone());
    pool.start(&shape, move || {
        let shared = shared.clone();
        move |batches: Vec<Vec<Premise>>| {
            for premises in batches {
                let start = |it: Premise| (shared.ledger.confirm_at(it.block, it.key), it.value);
                let reads = Vec::from_iter(premises.into_iter().map(start));
                let are_true =
                    reads.into_iter().map(|(read, taken)| read().is_ok_and(|it| it == taken));
                shared.tell(Input::Vouched(are_true.collect()));
            }
            0
        }
    })?;
    Ok(pool)
}

fn start_rehearsers(
    threads: usize,
    shared: &Arc<Shared>,
    costs: &Costs,
) -> io::Result<Pool<Box<Job>>> {
    let shape =
        Shape { name: "rehearser", threads, niceness: Niceness::Spare, batch_max: 1, wake_at: 1 };
    let (pool, shared, costs) = (Pool::new(&shape), shared.clone(), costs.clone());
    pool.start(&shape, move || {
        let (shared, costs) = (shared.clone(), costs.clone());
        move |jobs: Vec<Box<Job>>| {
            let ledger = &shared.ledger;
            for mut job in jobs {
                let BlockEnv { timestamp, rules, .. } = Chain { ledger, old_state: None }.env();
                let load = |key: &Key| ledger.state().load_blocking(*key, Priority::Guess).ok();
                // Made afresh, because a machine keeps the most memory that it has ever needed.
                let rehearser = &mut Rehearser::new(ledger.spec());
                shared.cues.beside_checker(&*shared.cluster, (&mut job, timestamp), |job| {
                    rehearse(
                        job,
                        rehearser.under(rules),
                        (timestamp, &costs),
                        thread_cpu_time,
                        load,
                    )
                });
                shared.tell(Input::Rehearsed(job));
            }
            0
        }
    })?;
    Ok(pool)
}

fn run(mut leader: Leader, mut host: Machinery, inputs: &Receiver<Input>) {
    let (mut waited, mut cpu_time) = (None, thread_cpu_time());
    while !host.shared.is_stopped.load(Relaxed) {
        for input in waited.take().into_iter().chain(inputs.try_iter().take(INPUTS_MAX)) {
            match input {
                Input::Upward(from, message, bytes) => {
                    host.shared.arrivals_bytes.lock().remove(from, bytes);
                    leader.hear(from, message, &mut host);
                }
                Input::LinkReset(peer) => leader.link_broke(peer),
                Input::Prepared(prepared) => leader.all_prepared(prepared),
                Input::Rehearsed(job) => leader.rehearsed(job),
                Input::Loaded(loaded) => {
                    for ((key, seen_at), value) in loaded {
                        leader.loaded(&key, value, seen_at);
                    }
                }
                Input::Applied(number) => {
                    leader.applied(number);
                    let before = std::mem::replace(&mut cpu_time, thread_cpu_time());
                    host.cpu_micros.increment((cpu_time - before).as_micros() as u64);
                }
                Input::Confirmed => leader.confirmed(),
                Input::Vouched(are_true) => leader.vouched(&are_true),
                Input::Stop => return,
            }
        }
        let worked = leader.turn(&mut host);
        if !host.fetches.is_empty() {
            host.fetcher.push(host.fetches.drain(..));
        }
        if worked || !inputs.is_empty() {
            continue;
        } else if leader.is_busy() {
            thread::sleep(NAP);
        } else {
            waited = inputs.recv_timeout(IDLE_WAIT).ok();
        }
    }
}

/// The leader's [`Host`] on a real node.
struct Machinery {
    shared: Arc<Shared>,
    disk: Disk,
    preparers: [Pool<Task>; 2],
    rehearsers: Pool<Box<Job>>,
    sealers: Sealers,
    fetcher: Pool<Fetch>,
    voucher: Pool<Vec<Premise>>,
    /// Those of this turn.
    fetches: Vec<Fetch>,
    first_block: u64,
    /// The newest that the leader has been given.
    rules: Option<Rules>,
    started: Instant,
    cpu_micros: Counter,
}

impl Host for Machinery {
    fn now(&mut self) -> Duration {
        self.started.elapsed()
    }

    fn is_halted(&mut self) -> bool {
        self.shared.cluster.is_halted()
    }
}

impl AdmissionHost for Machinery {
    fn witness_bits(&mut self) -> Option<u8> {
        let state = self.shared.ledger.state();
        // Building the sums slows a leader, so that is hurried only while its disk is the limit.
        state.hurry_sums(if self.disk.load() > DISK_SATURATED {
            Urgency::Now
        } else {
            Urgency::Soon
        });
        state.bucket_bits()
    }

    fn horizon(&self) -> u64 {
        self.shared.ledger.state().horizon()
    }

    fn prepare(&mut self, tier: Tier, tasks: Vec<Task>) {
        self.preparers[tier.pool()].push(tasks);
    }

    fn rehearse(&mut self, job: Box<Job>) {
        self.rehearsers.push([job]);
    }

    fn members(&mut self) -> Vec<NodeId> {
        self.shared.cluster.members()
    }

    fn send(&mut self, to: NodeId, message: Downward) {
        self.shared.cluster.send(to, Message::Downward(message));
    }
}

impl ExecutorHost for Machinery {
    fn cpu_time(&mut self) -> Duration {
        forewarn_types::rough_thread_cpu_time()
    }

    fn unix_ms(&mut self) -> Option<u64> {
        self.shared.cluster.time_ms()
    }

    fn has_arrivals(&mut self) -> bool {
        self.shared.arrivals_bytes.lock().total() > 0 || self.shared.is_stopped.load(Relaxed)
    }

    fn rules_at(&mut self, time_ms: u64) -> Option<Rules> {
        let time_ms = if forewarn_types::planted("early-rules") { u64::MAX } else { time_ms };
        self.rules = self.shared.ledger.cluster().rulebook().for_block(self.rules, time_ms);
        self.rules
    }

    fn is_ordered(&mut self, system: &Transaction) -> bool {
        self.shared.ledger.system_transaction().is_some_and(|it| it.hash == system.hash)
    }

    fn resident(&mut self, key: &Key) -> Option<Value> {
        self.shared.of_this_term(self.shared.ledger.state().resident(key, Use::Real))
    }

    fn load(&mut self, key: &Key) -> Option<Value> {
        self.shared
            .of_this_term(self.shared.ledger.state().load_blocking(*key, Priority::Needed).ok())
    }

    fn fetch(&mut self, keys: &[Key], seen_at: u64) {
        self.fetches.extend(keys.iter().map(|key| (*key, seen_at)));
    }

    fn block_hash(&mut self, number: u64) -> Option<B256> {
        let sealed = (number >= self.first_block).then(|| self.shared.sealed.wait_for_hash(number));
        sealed.flatten().or_else(|| self.shared.ledger.block_hash(number))
    }

    fn foretell(&mut self, job: &mut Job, keys: &[Key]) {
        cues::foretell(&*self.shared.cluster, job, keys);
    }

    fn seal(&mut self, cut: Cut, spent: Vec<Box<Job>>) {
        self.sealers.seal(cut, spent);
    }

    fn confirm(&mut self) {
        let inputs = self.shared.inputs.clone();
        self.shared.cluster.confirm(Box::new(move || drop(inputs.send(Input::Confirmed))));
    }

    fn vouch(&mut self, premises: Vec<Premise>) -> Option<Vec<bool>> {
        if !self.shared.ledger.confirms_reads() {
            return Some(vec![true; premises.len()]);
        }
        self.voucher.push([premises]);
        None
    }
}
