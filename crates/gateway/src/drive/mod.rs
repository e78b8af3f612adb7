//! Runs a node's [`Gateway`]: under one lock, for its checkers and hinters, the link from the leader
//! and the applier.

mod checker;
mod faults;
mod heads;
mod hinter;
mod searches;
mod understudy;
mod waiting;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use alloy_primitives::{Address, B256, keccak256};
use bytes::Bytes;
use forewarn_block::Block;
use forewarn_check::Groundwork;
use forewarn_config::Faults;
use forewarn_evm::{Machine, Programs};
use forewarn_ledger::Ledger;
use forewarn_pool::{Pool, Shape};
use forewarn_protocol::cost::{Function, Tier};
use forewarn_protocol::{Cue, Downward, Hint, Message, Stage, rehearsals_max, tags};
use forewarn_state::{Errand, ErrandRunner};
use forewarn_types::{Moment, Niceness, NodeId, Refusal, Transaction};
use forewarn_warm::Lessons;
use metrics::{Counter, counter};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::checker::{CHECKS_MAX, Unbegun};
use self::faults::Spoiler;
pub use self::heads::HeadQuestion;
use self::hinter::{Hinter, Wanted};
use self::searches::Searches;
use self::understudy::Understudy;
use self::waiting::{Standing, Waiting};
use crate::{
    Answer, Batch, Call, Committed, Door, Effects, Gateway, Recalled, Search, SubmitError, Verdict,
};

/// Of a slow function's calls, one in so many is still hinted, which shows if it has become cheap.
const SLOW_HINTED_ONE_IN: u64 = 16;
/// About a disk read. A hinter that wakes for one or two values finds its code and tables cold each time.
const HINTERS_PERIOD: Duration = Duration::from_micros(500);

/// Sends to a node's leader, this node's own included. False if the message was dropped.
pub type Link = Box<dyn Fn(NodeId, Message) -> bool + Send + Sync>;

pub struct GatewayOptions {
    pub id: NodeId,
    /// The most threads that check transactions and make hints.
    pub workers: usize,
    pub stretches: bool,
    pub faults: Faults,
}

/// When a call came.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// The earliest that it can have reached this machine, or its load balancer.
    pub earliest: Instant,
    /// A balancer may have had it while this node's last run still answered. Any other call that is older
    /// than this run has lain in the node's socket, and only since that run stopped reading.
    pub is_relayed: bool,
    /// Whose it is, so that clients can take turns: a client's id, or a replica's for all of its own.
    pub client: u64,
}

/// What the driver shares with its threads.
struct Shared {
    pub ledger: Ledger,
    pub lessons: Lessons,
    pub spoiler: Spoiler,
    gateway: Mutex<Gateway<Waiting>>,
    /// It may be locked under the gateway's lock, and never the other way round.
    door: Mutex<Door<(Bytes, Call<Waiting>)>>,
    /// An item stands for a call at the door, or for something to send.
    checkers: Pool<()>,
    /// By [`Tier::pool`].
    pub hinters: [Pool<Wanted>; 2],
    /// Parts of the large hinters' wide levels.
    pub errands: Pool<Errand>,
    unbegun: Mutex<Unbegun>,
    /// See [`forewarn_protocol::Wishes::line_ms`].
    pub line_ms: AtomicU16,
    is_wary: AtomicBool,
    /// See [`Gateway::is_behind`].
    is_behind: AtomicBool,
    /// That of the newest entry which this node has applied.
    applied_term: watch::Sender<u64>,
    link: Link,
    /// Held while sending, so that messages leave in the order of their numbers.
    sending: Mutex<()>,
    started: Instant,
    recoveries: Counter,
    pub unchecked: Stage,
    pub checking: Stage,
    delivering: Stage,
    waking: Stage,
}

impl Shared {
    pub fn now(&self) -> Duration {
        self.started.elapsed()
    }

    /// See [`Call::earliest`].
    fn earliest(
        &self,
        Arrival { earliest, is_relayed, .. }: Arrival,
        at: Duration,
    ) -> Option<Duration> {
        let is_dated = !is_relayed || earliest >= self.started;
        is_dated.then(|| earliest.saturating_duration_since(self.started).min(at))
    }

    /// Gives the gateway an input, with the time, and then does what it asks.
    pub fn with_gateway(
        &self,
        input: impl FnOnce(&mut Gateway<Waiting>, Duration, &mut Effects<Waiting>),
    ) {
        let (mut effects, mut gateway) = (Effects::default(), self.gateway.lock());
        let now = self.now();
        gateway.tally(now);
        let had_letters = gateway.has_letters();
        input(&mut gateway, now, &mut effects);
        let (since, testify) = (Instant::now(), gateway.wishes().witness_bits);
        if testify.is_some() {
            self.ledger.state().set_leaders_horizon(gateway.wishes().horizon);
        }
        self.line_ms.store(gateway.wishes().line_ms, Relaxed);
        self.is_wary.store(gateway.wishes().is_wary, Relaxed);
        self.is_behind.store(gateway.is_behind(), Relaxed);
        let mut wanted = [Vec::new(), Vec::new()];
        for (ticket, checked) in effects.to_hint {
            let cost = self.lessons.costs.guess(Function::of(&checked.transaction));
            if cost.tier() == Tier::Slow && !ticket.is_multiple_of(SLOW_HINTED_ONE_IN) {
                gateway.hinted(ticket, Hint { cost, ..Hint::default() }, self.now());
            } else {
                wanted[cost.tier().pool()].push(Wanted {
                    ticket,
                    checked,
                    since,
                    testify,
                    read_since: Some(u64::MAX),
                    progress: None,
                });
            }
        }
        // A checker goes on until they have left. Woken for each of its own inputs, it would never nap.
        let has_new_letters = !had_letters && gateway.has_letters();
        self.door.lock().hear(gateway.take_news(), now);
        drop(gateway);
        if has_new_letters {
            self.flush_later();
        }
        effects.verdicts.into_iter().for_each(|(client, verdict)| client.tell(verdict, since));
        if let count @ 1.. = wanted[Tier::Ordinary.pool()].len() {
            self.unbegun.lock().add(count, now);
        }
        let wanted = self.hinters.iter().zip(wanted).filter(|(_, wanted)| !wanted.is_empty());
        wanted.for_each(|(pool, wanted)| pool.push(wanted));
    }

    /// See [`Gateway::needs_hint`].
    pub fn needs_hint(&self, ticket: u64) -> bool {
        self.gateway.lock().needs_hint(ticket)
    }

    /// Ends the calls that have waited too long for a leader or a credit. Returns whether any were waiting.
    pub fn watch_waits(&self) -> bool {
        let has_waits = self.gateway.lock().has_waits();
        if has_waits {
            self.with_gateway(Gateway::end_waits);
        }
        has_waits
    }

    /// Waits until the block numbers that leaders have named mean this node's blocks. Before that its chain may
    /// be one that a forced start has given up, and long enough to seem to cover them.
    async fn join_history(&self) -> Option<()> {
        let term = self.gateway.lock().term();
        self.applied_term.subscribe().wait_for(|applied| *applied >= term).await.ok().map(drop)
    }

    /// Answers a call whose nonce was used. `None` if the search itself failed, which proves nothing.
    async fn search(
        &self,
        (searches, client): (&Searches, u64),
        search: Search,
        standing: &Standing,
    ) -> Option<Answer> {
        self.join_history().await?;
        let (search, found) = searches.find(&self.ledger, client, search).await?;
        let (client, verdict) = standing.wait();
        self.with_gateway(|gateway, now, out| gateway.searched(client, (search, found), now, out));
        match verdict.await.ok()?.0 {
            Verdict::Answer(answer) => Some(answer),
            Verdict::Search(_) => unreachable!("a search ends in an answer"),
        }
    }

    /// Takes a call to the door.
    fn arrive(&self, raw: Bytes, call: Call<Waiting>) {
        let (id, at, batch) = (call.client.id, call.at, call.batch.clone());
        let arrived = self.door.lock().arrive((id, &raw, batch.as_ref()), (raw.clone(), call), at);
        match arrived {
            Ok(()) => self.checkers.push([()]),
            // The gateway needs to hear only of a batch's first refusal.
            Err((_, call)) if batch.is_some_and(|it| !it.is_shed()) => {
                self.with_gateway(|gateway, _, out| gateway.turn_away(call, out));
                if self.gateway.lock().has_outbox() {
                    self.flush_later();
                }
            }
            Err((_, call)) => {
                let refusal = Verdict::Answer(Err(SubmitError::Refused(Refusal::Overloaded)));
                call.client.tell(refusal, Instant::now());
            }
        }
    }

    /// Has a checker send the outbox when its time comes.
    pub fn flush_later(&self) {
        self.checkers.push([()]);
    }

    /// Sends what is due. Returns whether more waits for its time.
    pub fn flush(&self) -> bool {
        let Some(_sending) = self.sending.try_lock() else { return true };
        loop {
            let mut gateway = self.gateway.lock();
            let Some((leader, upward)) = gateway.take_upward(self.now()) else {
                return gateway.has_outbox();
            };
            drop(gateway);
            if !(self.link)(leader, Message::Upward(upward)) {
                self.gateway.lock().link_broke(leader);
            }
        }
    }
}

pub struct GatewayDriver {
    shared: Arc<Shared>,
    understudy: Arc<Understudy>,
    searches: Arc<Searches>,
    head: Mutex<HeadQuestion>,
    answered: AtomicU64,
    newest: Mutex<(u64, B256)>,
}

impl GatewayDriver {
    /// It runs for the life of the process.
    pub fn start(options: GatewayOptions, ledger: Ledger, link: Link) -> io::Result<Self> {
        let shape = |name, threads, niceness, batch_max, wake_at| Shape {
            name,
            threads,
            niceness,
            batch_max,
            wake_at,
        };
        let many = (3 * options.workers).div_ceil(4);
        // As many as the API can keep busy, so that a refusal never waits for a checker.
        let checking = shape("checker", many, Niceness::Pipeline, CHECKS_MAX, 48);
        let hinting = [
            shape("hinter", many, Niceness::Ordinary, 48, 48),
            shape("large-hinter", many, Niceness::Costly, 4, 1),
        ];
        let programs = match options.faults.no_programs {
            true => Programs::never(ledger.spec()),
            false => Programs::spawn(ledger.spec())?,
        };
        let machine = if options.stretches { Machine::quick } else { Machine::new };
        let reading = shape("reader", many, Niceness::Costly, 1, 1);
        let head = ledger.head();
        let newest = Mutex::new((head.number(), head.hash));
        let gateway = Gateway::new(options.id, rand::random(), head.number(), Duration::ZERO);
        let shared = Arc::new(Shared {
            lessons: Lessons { machine, ..Lessons::new(programs) },
            ledger,
            spoiler: Spoiler::new(options.faults),
            gateway: Mutex::new(gateway),
            door: Mutex::default(),
            checkers: Pool::new(&checking),
            hinters: hinting.each_ref().map(|it| Pool::paced(it, HINTERS_PERIOD)),
            errands: Pool::new(&reading),
            unbegun: Mutex::default(),
            line_ms: AtomicU16::new(0),
            is_wary: AtomicBool::new(false),
            is_behind: AtomicBool::new(false),
            applied_term: watch::Sender::new(0),
            link,
            sending: Mutex::default(),
            started: Instant::now(),
            recoveries: counter!("forewarn_senders_recovered_total"),
            unchecked: Stage::new("unchecked"),
            checking: Stage::new("checking"),
            delivering: Stage::new("delivering"),
            waking: Stage::new("waking"),
        });
        let for_checkers = shared.clone();
        shared.checkers.start(&checking, move || {
            let shared = for_checkers.clone();
            move |_| usize::from(checker::turn(&shared))
        })?;
        for tier in [Tier::Ordinary, Tier::Large] {
            let for_hinters = shared.clone();
            shared.hinters[tier.pool()].start(&hinting[tier.pool()], move || {
                let mut hinter = Hinter::new(for_hinters.clone(), tier, many);
                let shared = for_hinters.clone();
                move |batch| {
                    if tier == Tier::Ordinary && !batch.is_empty() {
                        shared.unbegun.lock().remove(batch.len());
                    }
                    hinter.turn(batch)
                }
            })?;
        }
        let state = shared.ledger.state().clone();
        shared.errands.start(&reading, move || {
            let mut runner = ErrandRunner::new(&state);
            move |errands| runner.turn(errands)
        })?;
        let (understudy, sender) =
            (Understudy::new(rehearsals_max(options.workers)), shared.clone());
        understudy
            .start(shared.ledger.clone(), move |to, message| _ = (sender.link)(to, message))?;
        let searches = Arc::default();
        Ok(Self {
            shared,
            understudy,
            searches,
            head: Mutex::default(),
            answered: 0.into(),
            newest,
        })
    }

    pub fn lessons(&self) -> &Lessons {
        &self.shared.lessons
    }

    pub fn programs(&self) -> &Programs {
        &self.shared.lessons.programs
    }

    /// The last that any leader stated.
    pub fn leaders_capacity(&self) -> u32 {
        self.shared.gateway.lock().wishes().capacity
    }

    /// See [`forewarn_protocol::Wishes::is_wary`].
    pub fn is_leader_wary(&self) -> bool {
        self.shared.is_wary.load(Relaxed)
    }

    /// See [`Gateway::is_behind`].
    pub fn is_behind(&self) -> bool {
        self.shared.is_behind.load(Relaxed)
    }

    /// For a call of that `batch` that was refused before it came here, so that no other waits for its nonce.
    pub fn strand(&self, batch: &Batch, place: (Address, u64), refusal: &Refusal) {
        self.shared.with_gateway(|gateway, _, _| gateway.strand(batch, place, refusal));
        self.shared.flush_later();
    }

    /// Queues a signed transaction at once. The future needs a Tokio runtime.
    pub fn submit(
        &self,
        raw: Bytes,
        batch: Option<Batch>,
        arrival: Arrival,
        timeout: Duration,
    ) -> impl Future<Output = Answer> + use<> {
        self.submit_tagged((raw, None), batch, arrival, timeout)
    }

    /// The same, with the [tag](tags) of a replica's call.
    pub fn submit_tagged(
        &self,
        (raw, tag): (Bytes, Option<u64>),
        batch: Option<Batch>,
        arrival: Arrival,
        timeout: Duration,
    ) -> impl Future<Output = Answer> + use<> {
        let standing = Standing::new();
        let (mut client, verdict) = standing.wait();
        (client.id, client.tag) = (arrival.client, tag);
        let (shared, at) = (&self.shared, self.shared.now());
        if self.is_behind() {
            // The gateway would say the same, after a check that this node has no time for.
            client.tell(Verdict::Answer(Err(SubmitError::Unavailable)), Instant::now());
        } else {
            shared.arrive(raw, Call { client, at, earliest: shared.earliest(arrival, at), batch });
        }
        let (deadline, shared, searches) =
            (shared.started + at + timeout, shared.clone(), self.searches.clone());
        async move {
            let answer = async {
                let (verdict, given) = verdict.await.ok()?;
                shared.waking.add(given.elapsed(), 1);
                match verdict {
                    Verdict::Answer(answer) => Some(answer),
                    Verdict::Search(search) => {
                        Box::pin(shared.search((&searches, arrival.client), search, &standing))
                            .await
                    }
                }
            };
            standing.until(deadline, answer).await
        }
    }

    /// See [`Gateway::release`].
    pub fn release(&self, tag: u64) {
        self.shared.gateway.lock().release(tag);
    }

    /// For a call that came `at` that time, and went to another node's gateway, by whose word its transaction is
    /// in a block up to `through`. Unless it `is_first`, or the block names its tag, it is a repeat, and this node
    /// dates it.
    pub async fn applied_elsewhere(
        &self,
        (raw, tag): (Bytes, Option<u64>),
        (through, is_first): (u64, bool),
        (arrival, at): (Arrival, Instant),
    ) -> Option<Answer> {
        let (shared @ Shared { ledger, .. }, hash) = (&*self.shared, keccak256(&raw));
        ledger.heads().wait_for(|head| *head >= through).await.ok()?;
        let recent = ledger.recent_transaction(hash);
        if is_first && recent.is_some() {
            return recent.map(Ok);
        }
        let transaction = Transaction::decode_submitted(raw, ledger.spec().chain_id).ok()?;
        let slot = (transaction.recover_sender().ok()?, transaction.nonce());
        let at = at.saturating_duration_since(shared.started);
        let search =
            shared.gateway.lock().repeat((hash, slot), through, (shared.earliest(arrival, at), at));
        let (search, found) = self.searches.find(ledger, arrival.client, search).await?;
        let is_named = |(block, index): &Committed| tags::is_tagged((block, *index), tag);
        found.map(|it| if is_first || is_named(&it) { Ok(it) } else { search.answer(Some(it)) })
    }

    /// Answers the calls whose transactions are in the next committed block, of whose commit this
    /// node `learnt` at that time.
    pub fn committed(&self, block: &Arc<Block>, learnt: Instant) {
        *self.newest.lock() = (block.number(), block.hash);
        self.shared.with_gateway(|gateway, now, out| {
            gateway.committed(block, now, out);
            self.shared.delivering.add(learnt.elapsed(), out.verdicts.len());
            // Sending the verdicts publishes it.
            self.answered.store(gateway.answered(), Relaxed);
        });
    }

    /// See [`Gateway::groundwork`].
    pub fn groundwork(&self, block: &Block, indexes: &[usize]) -> Vec<Option<Groundwork>> {
        let mut groundwork =
            self.shared.gateway.lock().groundwork(block, indexes, &self.shared.lessons.costs);
        self.understudy.supply(block, indexes, &mut groundwork);
        groundwork
    }

    /// Rehearses a slow transaction that this node will have to check.
    pub fn cue(&self, leader: NodeId, cue: Cue) {
        self.understudy.take(leader, cue);
    }

    /// Reports that this node has applied an entry of `term`.
    pub fn applied(&self, term: u64) {
        self.shared.applied_term.send_if_modified(|last| std::mem::replace(last, term) != term);
    }

    /// See [`Gateway::settled`].
    pub fn settled(&self, at: Instant) -> u64 {
        self.shared.gateway.lock().settled(at.saturating_duration_since(self.shared.started))
    }

    /// The number and hash of the last block that it knows to be committed.
    pub fn newest(&self) -> (u64, B256) {
        *self.newest.lock()
    }

    /// See [`Gateway::caught_up`]. The last run had `settled` a block while it read calls, and knew of `later`
    /// ones, which settle at those times of [`Moment::steady_ms`].
    pub fn caught_up(&self, settled: (u64, B256), later: &[((u64, B256), u64)]) {
        let (steady, now) = (Duration::from_millis(Moment::now().steady_ms), self.shared.now());
        let own_time = |ms| (now + Duration::from_millis(ms)).saturating_sub(steady);
        let later =
            later.iter().map(|&(block, ms)| (block, own_time(ms) + Duration::from_nanos(1)));
        let recalled = [(settled, Duration::ZERO)].into_iter().chain(later);
        let recalled = recalled.map(|((number, hash), settles)| Recalled { number, hash, settles });
        self.shared.gateway.lock().caught_up(recalled.collect());
    }

    /// See [`Gateway::answered`].
    pub fn answered(&self) -> u64 {
        self.answered.load(Relaxed)
    }

    pub fn hear(&self, from: NodeId, message: Downward) {
        let is_beacon = message.replies.is_empty() && message.letters.is_empty();
        self.shared.with_gateway(|gateway, now, out| gateway.hear(from, message, now, out));
        if self.shared.gateway.lock().has_outbox() {
            self.shared.flush_later();
        }
        if is_beacon {
            self.ask_head();
        }
    }

    /// Reports that messages to or from `peer` may have been lost.
    pub fn link_reset(&self, peer: NodeId) {
        self.shared.gateway.lock().link_broke(peer);
    }

    /// See [`Gateway::close`].
    pub fn close(&self) {
        self.shared.with_gateway(|gateway, _, out| gateway.close(out));
    }

    /// See [`Gateway::leader_lost`].
    pub fn leader_lost(&self) {
        self.shared.gateway.lock().leader_lost();
    }

    /// See [`Gateway::leader_found`].
    pub fn leader_found(&self) {
        self.shared.gateway.lock().leader_found();
    }

    /// A committed block number that covers everything receipted anywhere before this call.
    pub fn leader_head(&self) -> impl Future<Output = Option<u64>> + use<> {
        let ((answer, is_new), shared) = (self.head.lock().ask(), self.shared.clone());
        if is_new {
            self.ask_head();
        }
        async move {
            let number = answer.await.ok()?;
            shared.join_history().await.map(|()| number)
        }
    }

    pub fn head_answered(&self, question: u64, number: u64) {
        let has_next = self.head.lock().answer(question, number);
        if has_next {
            self.ask_head();
        }
    }

    /// Repeated at each beacon, in case the question or its answer was lost.
    fn ask_head(&self) {
        let question = self.head.lock().unanswered();
        let leader = self.shared.gateway.lock().leader();
        if let (Some(question), Some((leader, term))) = (question, leader) {
            (self.shared.link)(leader, Message::AskHead { term, question });
        }
    }
}
