//! The threads that warm clients' calls, many at once, and run those that are brief.
//!
//! All clients share them, so each may have only so much of their time in hand. That is reckoned by what its last
//! calls took: a client with costly calls gets few at once, and its others wait in its own line.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::available_parallelism;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_evm::{CallError, Machine, Programs, Sandbox, StateView, Unavailable};
use forewarn_ledger::Ledger;
use forewarn_pool::{Pool, Shape};
use forewarn_protocol::Hint;
use forewarn_protocol::cost::Tier;
use forewarn_types::{Key, Niceness, Value, rough_thread_cpu_time};
use forewarn_warm::{Chain, Lessons, Order, Purpose, Setting, Warmed, Warmer, Warmth};
use metrics::{Counter, counter};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use super::{Call, Ground, Ran};
use crate::clients::Client;
use crate::error::{Error, Result};
use crate::pool::QUEUE_DELAY_MAX;

/// The CPU that one client's calls at one speed are expected to take, together.
const IN_HAND_MICROS: u32 = 32_000;
/// The least that a call counts for, by speed. So a client has at most 160 in hand, or 32.
const CALL_MICROS_MIN: [u32; 2] = [200, 1_000];
/// For all runs of a job that ends here. A payment's estimate takes a tenth of each.
const JOB_TIME_MAX: Duration = Duration::from_millis(2);
const JOB_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy)]
enum Speed {
    /// A payment waits for its estimate, so these run above other reads, though below hints.
    Brisk,
    Spare,
}

/// One client's, at each speed.
#[derive(Default)]
pub(crate) struct Shares([Arc<Share>; 2]);

struct Share {
    room: Arc<Semaphore>,
    /// A moving average over its calls.
    micros: AtomicU32,
}

impl Default for Share {
    fn default() -> Self {
        Self { room: Semaphore::new(IN_HAND_MICROS as usize).into(), micros: 0.into() }
    }
}

/// A call's place in its client's share, until its result has been taken.
struct Place(Arc<Share>, OwnedSemaphorePermit);

impl Place {
    /// Whether the client's calls have turned out far costlier than this one was admitted for.
    fn is_overdrawn(&self) -> bool {
        self.0.micros.load(Relaxed) as usize > 4 * self.1.num_permits()
    }

    fn charge(&self, took: Duration) {
        let took = took.as_micros().min(IN_HAND_MICROS.into()) as u32;
        self.0.micros.update(Relaxed, Relaxed, |mean| mean - mean / 8 + took / 8);
    }
}

pub(super) struct Task {
    pub call: Call,
    pub ground: Arc<Ground>,
    /// See [`Setting::scouts`].
    pub scouts: bool,
}

/// What a call reads, besides what its ground gave it.
#[derive(Default)]
pub(super) struct Found {
    /// Exact and confirmed.
    pub values: Vec<(Key, Value)>,
    /// Keys whose values are not known to be that, each with the one that was assumed.
    pub unread: Vec<(Key, Value)>,
    /// It ran to its end.
    pub is_whole: bool,
}

pub(super) enum Tried<T> {
    Ended(Ran<T>),
    /// It may end at another try. With the key that its run missed, if any.
    Unready(Found, Option<Key>),
    Costly(Found),
}

struct Job {
    task: Task,
    place: Place,
    then: Box<dyn Then>,
}

/// What follows a call's warming, on the same thread.
trait Then: Send {
    fn is_awaited(&self) -> bool;
    /// `took` is the CPU so far.
    fn run(
        self: Box<Self>,
        worker: &mut Worker,
        done: (Arc<Ground>, Place),
        found: Found,
        took: Duration,
    );
}

impl<R: Send, F> Then for (oneshot::Sender<(R, Place)>, F)
where
    F: FnOnce(&mut Worker, &Ground, &Place, Found) -> R + Send,
{
    fn is_awaited(&self) -> bool {
        !self.0.is_closed()
    }

    fn run(
        self: Box<Self>,
        worker: &mut Worker,
        (ground, place): (Arc<Ground>, Place),
        found: Found,
        took: Duration,
    ) {
        let ((reply, then), start) = (*self, rough_thread_cpu_time());
        let result = then(worker, &ground, &place, found);
        place.charge(took + rough_thread_cpu_time().saturating_sub(start));
        // Its owner would otherwise copy it, to add to it.
        drop(ground);
        let _ = reply.send((result, place));
    }
}

pub(super) struct Warmers {
    ledger: Ledger,
    pools: [Pool<Job>; 2],
    refusals: Counter,
}

impl Warmers {
    pub fn start(ledger: &Ledger, lessons: Option<Lessons>, runs: Counter) -> io::Result<Self> {
        let threads = available_parallelism().map_or(2, |cores| (3 * cores.get() / 4).clamp(2, 8));
        let lessons = lessons.unwrap_or_else(|| Lessons::new(Programs::never(ledger.spec())));
        // What calls cost must not decide how payments are run.
        let lessons = Lessons { machine: lessons.machine, ..Lessons::new(lessons.programs) };
        let start = |tier, shape: Shape| {
            let (pool, lessons) = (Pool::new(&shape), lessons.clone());
            let (ledger, runs) = (ledger.clone(), runs.clone());
            pool.start(&shape, move || {
                let warmer = Warmer::new(tier, ledger.spec(), &lessons, ledger.state().clone());
                let mut warmer = warmer.for_purpose(Purpose::Call);
                let machine = (lessons.machine)(ledger.spec());
                let mut worker = Worker { ledger: ledger.clone(), runs: runs.clone(), machine };
                let ledger = ledger.clone();
                move |batch| {
                    for job in batch.into_iter().filter(|job: &Job| job.then.is_awaited()) {
                        let (setting, order) = worker.order(tier, job);
                        warmer.start_in(setting, order);
                    }
                    let chain = Chain { ledger: &ledger, old_state: None };
                    let given = |job: &Job, key: &Key| job.task.ground.given(key).cloned();
                    warmer.turn_on(&chain, &given, |warmed| worker.finish(warmed));
                    warmer.in_hand()
                }
            })?;
            io::Result::Ok(pool)
        };
        let shape = |name, niceness, batch_max, wake_at| Shape {
            name,
            threads,
            niceness,
            batch_max,
            wake_at,
        };
        let pools = [
            start(Tier::Ordinary, shape("rpc-warmer", Niceness::Costly, 16, 8))?,
            start(Tier::Large, shape("rpc-gatherer", Niceness::Spare, 4, 4))?,
        ];
        let refusals = counter!("forewarn_rpc_busy_total", "pool" => "calls");
        Ok(Self { ledger: ledger.clone(), pools, refusals })
    }

    pub fn reads(&self, ledger: &Ledger) -> bool {
        std::ptr::eq(self.ledger.store(), ledger.store())
    }

    pub async fn find(&self, client: &Client, task: Task) -> Result<Found> {
        self.run(client, Speed::Spare, task, |_, _, _, found| found).await
    }

    /// Warms the task's call, and then runs `job` if memory has all that it reads.
    pub async fn attempt<T: Send + 'static>(
        &self,
        client: &Client,
        task: Task,
        gas_max: u64,
        job: impl FnOnce(&mut Sandbox) -> Ran<T> + Send + 'static,
    ) -> Result<Tried<T>> {
        let then = move |worker: &mut Worker, ground: &Ground, place: &Place, found: Found| match () {
            _ if !found.is_whole => Tried::Costly(found),
            _ if place.is_overdrawn() => Tried::Unready(found, None),
            _ => worker.attempt(ground, found, gas_max, job),
        };
        self.run(client, Speed::Brisk, task, then).await
    }

    async fn run<R: Send + 'static>(
        &self,
        client: &Client,
        speed: Speed,
        task: Task,
        then: impl FnOnce(&mut Worker, &Ground, &Place, Found) -> R + Send + 'static,
    ) -> Result<R> {
        let share = client.shares.0[speed as usize].clone();
        let micros =
            share.micros.load(Relaxed).clamp(CALL_MICROS_MIN[speed as usize], IN_HAND_MICROS);
        let room = timeout(QUEUE_DELAY_MAX, share.room.clone().acquire_many_owned(micros));
        let Ok(Ok(room)) = room.await else {
            self.refusals.increment(1);
            return Err(Error::limit("server busy: too many calls queued; retry"));
        };
        let (reply, result) = oneshot::channel();
        let job = Job { task, place: Place(share, room), then: Box::new((reply, then)) };
        self.pools[speed as usize].push([job]);
        Ok(result.await.map_err(|_| Error::internal("the call was abandoned"))?.0)
    }
}

struct Worker {
    ledger: Ledger,
    runs: Counter,
    machine: Machine,
}

impl Worker {
    fn order(&self, tier: Tier, job: Job) -> (Setting, Order<Job>) {
        let Task { call: Call { transaction, sender }, ground, scouts } = &job.task;
        let setting = Setting { env: ground.env, scouts: *scouts, time: Duration::MAX };
        let order = Order {
            transaction: transaction.clone(),
            sender: *sender,
            hint: Hint::default(),
            heeds_funds: false,
            reads_much_code: tier != Tier::Ordinary,
            testify: self.ledger.confirming_bits(),
            tag: job,
        };
        (setting, order)
    }

    fn finish(&mut self, warmed: Warmed<Job>) {
        let Warmed { tag: Job { task, place, then }, pack, witnesses, warmth, tally, .. } = warmed;
        self.runs.increment(tally.passes.into());
        let mut values = pack.into_values();
        values.retain(|(key, _)| task.ground.given(key).is_none());
        let mut are_exact =
            self.ledger.confirm_read(task.ground.height, &values, &witnesses).into_iter();
        let unread = values.extract_if(.., |_| are_exact.next() != Some(true)).collect();
        let found = Found { values, unread, is_whole: warmth == Warmth::Whole };
        then.run(self, (task.ground, place), found, tally.scouting);
    }

    fn attempt<T>(
        &mut self,
        ground: &Ground,
        found: Found,
        gas_max: u64,
        job: impl FnOnce(&mut Sandbox) -> Ran<T>,
    ) -> Tried<T> {
        let (Ground { height, env, .. }, ledger) = (ground, &self.ledger);
        let (start, end) = (rough_thread_cpu_time(), Instant::now() + JOB_TIME_MAX);
        let (mut view, room) =
            (Memory { ledger, height: *height, missed: None }, &mut |bytes| bytes <= JOB_BYTES_MAX);
        let mut sandbox = Sandbox::new(ledger.spec(), *env, *height, &mut view, gas_max, end, room);
        sandbox.keep_brief(&mut self.machine);
        sandbox.preload(ground.known().chain(found.values.iter().cloned()));
        let ran = job(&mut sandbox);
        self.runs.increment(sandbox.runs() as u64);
        drop(sandbox);
        let has_lost_core = || {
            Instant::now() >= end
                && rough_thread_cpu_time().saturating_sub(start) < JOB_TIME_MAX / 2
        };
        match (ran, view.missed) {
            (_, missed @ Some(_)) => Tried::Unready(found, missed),
            (Err(CallError::TimedOut), _) if has_lost_core() => Tried::Unready(found, None),
            (Err(CallError::TimedOut | CallError::NoRoom | CallError::Unavailable), _) => {
                Tried::Costly(found)
            }
            (ran, None) => Tried::Ended(ran),
        }
    }
}

/// The state after a recent block, as far as memory has it and confirms it.
struct Memory<'a> {
    ledger: &'a Ledger,
    height: u64,
    missed: Option<Key>,
}

impl StateView for Memory<'_> {
    fn get(&mut self, key: &Key) -> std::result::Result<Value, Unavailable> {
        self.ledger.resident_at(self.height, key).ok_or_else(|| {
            self.missed.get_or_insert(*key);
            Unavailable
        })
    }

    fn block_hash(&mut self, number: u64) -> std::result::Result<B256, Unavailable> {
        self.ledger.block_hash(number).ok_or(Unavailable)
    }
}
