//! One node's gateway, cache and hinter, and the clients that use them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_check::{Groundwork, Reads};
use forewarn_disk::Priority;
use forewarn_evm::Programs;
use forewarn_gateway::{
    Batch, Call, Checked as Valid, Client, Committed, Effects, Gateway, Recalled, SubmitError,
    Verdict,
};
use forewarn_ledger::testing::SPEC;
use forewarn_protocol::cost::Tier;
use forewarn_protocol::{Downward, Hint, Upward};
use forewarn_state::{Backing, Confirmation, Simulated, State};
use forewarn_types::{BlockEnv, Key, NodeId, Position, Value};
use forewarn_warm::{Lessons, Order, Surroundings, Warmer, Warmth};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::books::Submission;
use super::workload::{NONCES, WORKLOAD};
use super::{Books, Load, Replica, pipeline_time};
use crate::checkers::{Checked, Promise, require};
use crate::checks::Fault;

/// Small enough that most values are cold.
const CACHE_BYTES: usize = 4 << 10;
/// How long after its node learns of a commit a repeat is a duplicate.
const REPEAT_WINDOW: Duration = Duration::from_secs(2);
/// A node's sums go round these. Real ones only get finer, but so seldom that no run would see it twice.
const BUCKET_BITS: [u8; 3] = [3, 4, 5];
/// Sums serve alone for about so long, and then for as long beside the next ones.
const GROWTH_MS: u64 = 1_500;

pub struct Station {
    gateway: Gateway<Caller>,
    /// A transaction's tag is its ticket, and the head before its first read.
    warmer: Warmer<(u64, u64), Simulated>,
    pub(super) state: State<Simulated>,
    pub(super) lessons: Lessons,
    effects: Effects<Caller>,
    /// Each transaction that this node knows to be committed, and since when.
    known: BTreeMap<B256, (Committed, Duration)>,
    /// The calls whose clients wait, and have been told nothing.
    pub waiting: usize,
    /// Its head when it had caught up.
    caught_up_at: u64,
    /// Its note at that time.
    recalled: u64,
    /// Whether its clients send again what gets no receipt, as long as its nonce is unused.
    pub insists: bool,
    /// When its sums next change. Never on the faulty machine, whose scan would not match the state root.
    growth_ms: u64,
    /// Ends the scan for other sums.
    scan: Option<Box<dyn FnOnce()>>,
}

/// What outlasts a node's runs and its disks.
#[derive(Default)]
pub struct Memory {
    /// The node's note of a block that it has long known. It may be old, or lost.
    pub settled: u64,
    /// For the checkers: when any run first knew of each block from 1 on.
    pub first_knew: Vec<Duration>,
}

struct Caller {
    submission: Submission,
    at: Duration,
    has_gone: bool,
}

impl Client for Caller {
    fn has_gone(&self) -> bool {
        self.has_gone
    }
}

/// A warmer's surroundings.
pub(super) struct Chain<'a> {
    replica: &'a Replica,
    load: Load,
    cpu_time: RefCell<(Duration, SmallRng)>,
}

impl<'a> Chain<'a> {
    pub fn new(replica: &'a Replica, load: Load, rng: &mut SmallRng) -> Self {
        Self { replica, load, cpu_time: (Duration::ZERO, SmallRng::from_rng(rng)).into() }
    }
}

impl Surroundings for Chain<'_> {
    fn env(&self) -> BlockEnv {
        BlockEnv { number: self.replica.head().number() + 1, ..self.replica.head().env() }
    }

    fn block_hash(&self, number: u64) -> Option<B256> {
        self.replica.hash(number).ok()
    }

    fn cpu_time(&self) -> Duration {
        let (time, rng) = &mut *self.cpu_time.borrow_mut();
        *time += self.load.tick(rng);
        *time
    }
}

/// What a client is told of a key. `None` where a real node would ask its log.
pub(super) fn confirmed(state: &State<Simulated>, key: Key) -> Option<Value> {
    state.resident_confirmed(&key).or_else(|| match state.confirm(key, Priority::Query)().ok()? {
        Confirmation::Agreed(value) | Confirmation::StaleCache(value) => Some(value),
        Confirmation::Disputed(_) | Confirmation::Alone(..) => None,
    })
}

impl Station {
    pub fn new(id: NodeId, boot: u64, now_ms: u64, fault: Option<Fault>) -> Self {
        let (mut entries, rot) = (WORKLOAD.state.0.clone(), WORKLOAD.rot());
        if (id, fault) == (Fault::MACHINE, Some(Fault::WrongStore)) {
            entries.insert(rot.key, rot.new);
        }
        let state = Fault::afflict(fault, id, || {
            State::simulated(entries, CACHE_BYTES, BUCKET_BITS[0], boot)
        });
        if (id, fault) == (Fault::MACHINE, Some(Fault::RottenStore)) {
            let rot = [WORKLOAD.rot(), WORKLOAD.theft()];
            state.store().apply(Position::default(), &rot).expect("memory does not fail");
        }
        let lessons = Lessons::new(Programs::new(&SPEC));
        let warmer = Warmer::new(Tier::Ordinary, &SPEC, &lessons, state.clone());
        let is_sound = fault.is_none() || id != Fault::MACHINE;
        Self {
            gateway: Gateway::new(id, boot, 0, pipeline_time(now_ms)),
            warmer,
            state,
            lessons,
            effects: Effects::default(),
            known: BTreeMap::new(),
            waiting: 0,
            caught_up_at: 0,
            recalled: 0,
            insists: false,
            growth_ms: if is_sound { now_ms + boot % (2 * GROWTH_MS) } else { u64::MAX },
            scan: None,
        }
    }

    fn grow_sums(&mut self, now_ms: u64) {
        if now_ms < self.growth_ms {
            return;
        }
        self.growth_ms = now_ms + GROWTH_MS;
        if let Some(end) = self.scan.take() {
            return end();
        }
        let present = self.state.bucket_bits();
        let bits = BUCKET_BITS.into_iter().find(|it| Some(*it) > present).unwrap_or(BUCKET_BITS[0]);
        self.scan = Some(Box::new(self.state.begin_finer_sums(bits, now_ms)));
    }

    /// Clients know the committed nonce, but resubmit, run ahead, and race themselves. In a lull
    /// they only resubmit, so that a leader deposed then has no block to hold its refusals back.
    pub fn submit(&mut self, now_ms: u64, load: Load, books: &mut Books, rng: &mut SmallRng) {
        let sender = WORKLOAD.senders.choose(rng).expect("there are senders");
        let lead = *[-1, 0, 0, 0, 0, 1, 1, 2].choose(rng).expect("there are options");
        let lead = if now_ms % 4_000 > 2_500 { i64::MIN } else { lead };
        let nonce = books.nonce(sender.address).saturating_add_signed(lead).min(NONCES - 1);
        let is_burst = lead >= 0 && rng.random_ratio(1, 8);
        let count = if is_burst { rng.random_range(1..=load.burst_max) } else { 1 };
        let batch = rng.random::<bool>().then(Batch::default);
        for rivals in sender.transactions[nonce as usize..].iter().take(count as usize) {
            let kind = *[0, 0, 0, 1, 1, 2].choose(rng).expect("there are options");
            let mut checked = rivals[kind].clone();
            if rng.random_ratio(1, 16) {
                checked.proof.iter_mut().for_each(|proof| proof.0[95] ^= 1);
            }
            self.send(checked, (batch.clone(), rng.random_ratio(1, 16)), now_ms, books);
        }
    }

    pub fn send(
        &mut self,
        checked: Valid,
        (batch, has_gone): (Option<Batch>, bool),
        now_ms: u64,
        books: &mut Books,
    ) {
        let (submission, at) = (books.submit(&checked), pipeline_time(now_ms));
        let call =
            Call { client: Caller { submission, at, has_gone }, at, earliest: Some(at), batch };
        self.waiting += usize::from(!has_gone);
        self.gateway.submit(checked, call, &mut self.effects);
    }

    /// Ends some reads, makes hints, good and bad, and returns the messages that are due.
    pub fn tick(
        &mut self,
        now_ms: u64,
        replica: &Replica,
        load: Load,
        rng: &mut SmallRng,
    ) -> Vec<(NodeId, Upward)> {
        self.grow_sums(now_ms);
        let bits = self.gateway.wishes().witness_bits.unwrap_or(BUCKET_BITS[0]);
        for (ticket, checked) in take(&mut self.effects.to_hint) {
            if rng.random_ratio(1, 4) {
                self.gateway.hinted(ticket, Hint::default(), pipeline_time(now_ms));
                continue;
            }
            self.warmer.start(Order {
                transaction: checked.transaction.clone(),
                sender: checked.sender,
                tag: (ticket, replica.head().number()),
                hint: Hint::default(),
                heeds_funds: true,
                reads_much_code: true,
                testify: rng.random::<bool>().then_some(bits),
            });
        }
        for _ in 0..3 {
            self.state.store().end_reads(|| rng.random_bool(0.8));
            self.warmer.turn(&Chain::new(replica, load, rng), |mut warmed| {
                match rng.random_range(0..16) {
                    0 | 1 => warmed.keys = WORKLOAD.keys.sample(rng, 8).copied().collect(),
                    2 | 3 => {
                        warmed.witnesses.iter_mut().for_each(|it| *it = it.falsified(rng.random()))
                    }
                    4 => warmed.warmth = Warmth::Unfunded,
                    5 if rng.random_ratio(1, 4) => warmed.cost.0 = rng.random_range(0..70_000),
                    _ => {}
                }
                let (ticket, since) = warmed.tag;
                self.gateway.hinted(ticket, warmed.hint(), pipeline_time(now_ms));
                let preimages = warmed.preimages();
                let reads = Reads::new(since, warmed.pack.into_values(), preimages);
                self.gateway.keep_reads(ticket, reads);
            });
        }
        self.gateway.end_waits(pipeline_time(now_ms), &mut self.effects);
        std::iter::from_fn(|| self.gateway.take_upward(pipeline_time(now_ms))).collect()
    }

    /// Clients read `keys`. Only a store that `is_rotten` may leave them without an answer.
    pub fn check_reads(&self, keys: &[Key], replica: &Replica, is_rotten: bool) -> Checked {
        keys.iter().try_for_each(|key| {
            let told = confirmed(&self.state, *key);
            let is_right = told.as_ref().map_or(is_rotten, |it| *it == replica.value(key));
            require(is_right, Promise::ExactReads, || format!("{key:?} was read as {told:?}"))
        })
    }

    pub fn hear(&mut self, from: NodeId, message: Downward, now_ms: u64) {
        self.gateway.hear(from, message, pipeline_time(now_ms), &mut self.effects);
    }

    pub fn is_empty(&self) -> bool {
        self.gateway.is_empty() && self.waiting == 0
    }

    pub fn leader_lost(&mut self) {
        self.gateway.leader_lost();
    }

    pub fn leader_found(&mut self) {
        self.gateway.leader_found();
    }

    pub fn link_broke(&mut self, peer: NodeId) {
        self.gateway.link_broke(peer);
    }

    pub fn apply(&mut self, index: u64, block: &Block) {
        let position = Position { index, block: block.number() };
        self.state.apply(position, &block.writes).expect("memory does not fail");
    }

    pub fn caught_up(&mut self, memory: &Memory) {
        self.caught_up_at =
            self.known.values().map(|((block, _), _)| block.number()).max().unwrap_or(0);
        self.recalled = memory.settled;
        self.gateway.caught_up(vec![Recalled { number: memory.settled, ..Recalled::default() }]);
    }

    pub fn note_settled(&self, memory: &mut Memory, now_ms: u64) {
        memory.settled = self.gateway.settled(pipeline_time(now_ms));
    }

    pub fn groundwork(&mut self, block: &Block, own: &[usize]) -> Vec<Option<Groundwork>> {
        self.gateway.groundwork(block, own, &self.lessons.costs)
    }

    pub fn committed(&mut self, block: &Arc<Block>, memory: &mut Memory, now_ms: u64) {
        let now = pipeline_time(now_ms);
        if memory.first_knew.len() < block.number() as usize {
            memory.first_knew.push(now);
        }
        let places = block.transactions.iter().enumerate();
        self.known.extend(places.map(|(at, it)| (it.hash, ((block.clone(), at), now))));
        self.gateway.committed(block, now, &mut self.effects);
    }

    /// Judges what clients have been told since the last call.
    pub fn check_verdicts(&mut self, books: &mut Books, memory: &Memory, now_ms: u64) -> Checked {
        for (Caller { submission, at, has_gone }, verdict) in take(&mut self.effects.verdicts) {
            let known = self.known.get(&submission.transaction.hash);
            let number = known.map(|((block, _), _)| block.number());
            let is_late = number
                .is_some_and(|number| memory.first_knew[number as usize - 1] + REPEAT_WINDOW <= at);
            // Only a block from before it caught up, which neither this run nor its note shows to be old.
            let is_in_doubt = known.is_some_and(|(_, since)| at < *since + REPEAT_WINDOW)
                && number.is_some_and(|number| {
                    (self.recalled + 1..=self.caught_up_at).contains(&number)
                });
            let answer = match verdict {
                Verdict::Answer(answer) => answer,
                Verdict::Search(mut search) => {
                    let found = known.map(|(found, _)| found.clone());
                    let found = found.filter(|(block, _)| block.number() <= search.through);
                    // Its notes have no hashes.
                    let Ok(()) =
                        search.recall::<Infallible>(number.unwrap_or(0), |_| Ok(B256::ZERO));
                    let (caller, now) =
                        (Caller { submission, at, has_gone }, pipeline_time(now_ms));
                    self.gateway.searched(caller, (search, found), now, &mut self.effects);
                    continue;
                }
            };
            self.waiting -= usize::from(!has_gone);
            // The block that this node's next read waits for.
            let read_at = self.gateway.answered();
            let is_unused = books.nonce(submission.sender) <= submission.transaction.nonce();
            let is_read = known.is_some_and(|((block, _), _)| block.number() <= read_at);
            let is_told =
                matches!(answer, Ok(_) | Err(SubmitError::Duplicate | SubmitError::Undated));
            require(is_read || !is_told, Promise::ReadsCoverAnswers, || {
                format!("a read at block {read_at} would miss {}", submission.transaction.hash)
            })?;
            match answer {
                Ok(committed) => books.check_success(&submission, &committed, is_late)?,
                Err(SubmitError::Duplicate) => books.check_duplicate(&submission, is_late)?,
                Err(SubmitError::Undated) => require(is_in_doubt, Promise::OneSuccess, || {
                    format!("a node was unsure of block {number:?} for no reason")
                })?,
                Err(SubmitError::Refused(why)) => books.check_refusal(&submission, &why, now_ms)?,
                Err(SubmitError::Unavailable) => books.check_untaken(&submission)?,
                Err(SubmitError::Unknown) => {}
            }
            if self.insists && is_unused {
                let Submission { transaction, sender, .. } = submission;
                self.send(Valid { transaction, sender, proof: None }, (None, false), now_ms, books);
            }
        }
        Ok(())
    }
}
