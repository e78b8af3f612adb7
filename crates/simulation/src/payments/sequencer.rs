//! One term's executor and outlet, wired as the real sequencer's driver wires them, over a cache
//! that fills late and evicts at random.

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, U256};
use bytes::Bytes;
use forewarn_block::{Body, Tip};
use forewarn_evm::Unavailable;
use forewarn_ledger::testing::SPEC;
use forewarn_sequencer::Cluster;
use forewarn_sequencer::executor::{Candidate, Cut, Executor, Host, Miss, Packed, Ticket};
use forewarn_sequencer::outlet::{Batch, Outlet};
use forewarn_sequencer::protocol::{Message, Reply};
use forewarn_state::Sums;
use forewarn_types::{Key, NodeId, Refusal, Value, Write};
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;

use super::books::Submission;
use super::witnesses::{self, Witnessed};
use super::workload::{NONCES, WORKLOAD};
use super::{Books, Replica, WiringBug};
use crate::checkers::Checked;

/// The executor's clock runs fast, so that holds expire within a run.
const CLOCK_SPEED: u64 = 20;

type Done = Box<dyn FnOnce() + Send>;

pub struct Sequencer {
    pub term: u64,
    executor: Executor<usize>,
    desk: Desk,
    submissions: Vec<Submission>,
    /// The head as the executor knows it, which trails the cache's.
    told: u64,
    /// Each waits for the entry at its index.
    confirmations: VecDeque<(u64, Done)>,
}

/// Reads under way, with the values that their keys had at the start.
pub struct Fill {
    reads: Vec<(Key, Value)>,
    witnessed: Option<Witnessed>,
    ticket: Option<Ticket>,
}

/// What a turn asks of the node.
pub struct Turn {
    pub blocks: Vec<(u64, Bytes)>,
    pub fills: Vec<Fill>,
}

/// All that the executor's host owns.
struct Desk {
    bug: Option<WiringBug>,
    cache: BTreeMap<Key, Value>,
    sums: Sums,
    tip: Tip,
    sealed: BTreeMap<u64, B256>,
    outlet: Arc<Outlet>,
    postbox: Arc<Postbox>,
    refusals: Batch,
    blocks: Vec<(u64, Bytes)>,
    fills: Vec<Fill>,
}

/// Collects what the outlet lets out.
#[derive(Default)]
struct Postbox {
    replies: Mutex<Vec<Reply>>,
    confirmation: Mutex<Option<Done>>,
}

impl Cluster for Postbox {
    fn time_ms(&self) -> Option<u64> {
        None
    }

    fn is_halted(&self) -> bool {
        false
    }

    fn propose(&self, _: u64, _: Bytes) {}

    fn confirm(&self, done: Done) {
        *self.confirmation.lock() = Some(done);
    }

    fn when_current(&self, _: Done) {}

    fn send(&self, _: NodeId, message: Message) {
        if let Message::Replies { replies, .. } = message {
            self.replies.lock().extend(replies);
        }
    }

    fn broadcast(&self, _: Message) {}

    fn start_handover(&self) {}
}

impl Sequencer {
    pub fn new(term: u64, replica: &Replica, bug: Option<WiringBug>) -> Self {
        let (head, postbox) = (replica.head(), Arc::<Postbox>::default());
        let desk = Desk {
            bug,
            cache: BTreeMap::new(),
            sums: witnesses::sums(term, replica),
            tip: replica.tip(),
            sealed: BTreeMap::new(),
            outlet: Arc::new(Outlet::new(postbox.clone(), head.number())),
            postbox,
            refusals: Batch::default(),
            blocks: Vec::new(),
            fills: Vec::new(),
        };
        Self {
            term,
            executor: Executor::new(&SPEC, head.number(), head.timestamp_ms, 16),
            desk,
            submissions: Vec::new(),
            told: head.number(),
            confirmations: VecDeque::new(),
        }
    }

    /// Takes a few submissions, executes what can run, and cuts a block.
    pub fn turn(
        &mut self,
        now_ms: u64,
        replica: &Replica,
        books: &Books,
        rng: &mut SmallRng,
    ) -> Turn {
        let forgets = self.desk.bug == Some(WiringBug::ForgetWritesEarly);
        self.executor.applied(if forgets { self.desk.tip.header.number } else { self.told });
        self.told = replica.head().number();
        self.desk.cache.retain(|_, _| rng.random_bool(0.95));
        // A leader deposed in a lull has no uncommitted block to hold its refusals back.
        let lull = (now_ms + 1_500 * self.term) % 4_000 > 2_500;
        (0..rng.random_range(0..4)).for_each(|_| self.submit(lull, replica, books, rng));

        let mut host = Surroundings { desk: &mut self.desk, replica, rng };
        self.executor.tick(Duration::from_millis(now_ms * CLOCK_SPEED), &mut host);
        self.executor.set_time(now_ms * CLOCK_SPEED, &mut host);
        while self.executor.step(&mut host) {}
        self.executor.cut(&mut host);
        Turn { blocks: take(&mut self.desk.blocks), fills: take(&mut self.desk.fills) }
    }

    /// Clients know the committed nonce, but resubmit, run ahead, and race themselves. In a `lull`
    /// they only resubmit.
    fn submit(&mut self, lull: bool, replica: &Replica, books: &Books, rng: &mut SmallRng) {
        let sender = WORKLOAD.senders.choose(rng).expect("there are senders");
        let lead = *[-1, 0, 0, 0, 0, 1, 1, 2].choose(rng).expect("there are options");
        let lead = if lull { i64::MIN } else { lead };
        let nonce = books.nonce(sender.address).saturating_add_signed(lead).min(NONCES - 1);
        let transaction = sender.transactions[nonce as usize][rng.random_range(0..2)].clone();
        let hint = match rng.random_range(0..4) {
            0 => Vec::new(),
            1 => WORKLOAD.keys.sample(rng, 8).copied().collect(),
            _ => vec![Key::Account(sender.address), Key::Account(SPEC.coinbase)],
        };
        let witnessed = hint.choose(rng).filter(|_| rng.random_bool(0.5));
        let witnessed =
            witnessed.and_then(|key| Witnessed::new(*key, &self.desk.sums, replica, rng));
        let mut packed = Packed::new(replica.head().number(), hint.len());
        hint.iter().for_each(|key| packed.push(*key, Some(replica.value(key))));
        self.desk.fills.push(Fill { witnessed, ..Fill::start(hint, None, replica) });
        let tag = self.submissions.len();
        let mut candidate = Candidate::new(transaction.clone(), sender.address, tag);
        candidate.packed = packed;
        self.executor.enqueue(candidate);
        let after = books.transactions();
        self.submissions.push(Submission { transaction, sender: sender.address, after });
    }

    pub fn filled(&mut self, fill: Fill, replica: &Replica) {
        if let Some(witnessed) = fill.witnessed {
            let planted = self.desk.bug == Some(WiringBug::TrustWitness);
            let value = witnessed.verify(&self.desk.sums).or(planted.then_some(witnessed.claim));
            value
                .into_iter()
                .for_each(|value| _ = self.desk.cache.entry(witnessed.key).or_insert(value));
        }
        for (key, stale) in fill.reads {
            let planted = self.desk.bug == Some(WiringBug::StaleFill);
            self.desk.cache.entry(key).or_insert(if planted { stale } else { replica.value(&key) });
        }
        fill.ticket.into_iter().for_each(|ticket| self.executor.loaded(ticket));
    }

    /// A turn cut no block, and the node appended a blank entry at `index` instead.
    pub fn confirming(&mut self, index: u64, replica: &Replica) {
        let Desk { outlet, postbox, refusals, tip, bug, .. } = &mut self.desk;
        if tip.header.number == replica.head().number() {
            outlet.confirm_and_send(take(refusals), || {});
            let done = postbox.confirmation.lock().take().expect("the outlet asks for one");
            match bug {
                Some(WiringBug::RefuseUnconfirmed) => done(),
                _ => self.confirmations.push_back((index, done)),
            }
        }
    }

    /// The replica has applied the entry at `index`, which made these writes.
    pub fn applied(&mut self, index: u64, writes: &[Write], replica: &Replica) {
        self.desk.sums.apply(replica.head().number(), writes);
        for write in writes {
            self.desk.cache.entry(write.key).and_modify(|value| *value = write.new.clone());
        }
        self.desk.outlet.applied(replica.head().number());
        while let Some((_, done)) = self.confirmations.pop_front_if(|(at, _)| *at <= index) {
            done();
        }
    }

    /// Judges the refusals that have left since the last call.
    pub fn check_replies(&self, books: &mut Books) -> Checked {
        take(&mut *self.desk.postbox.replies.lock()).iter().try_for_each(|reply| match reply {
            Reply::Refused { hash, refusal, .. } => books.check_refusal(
                &self.submissions[U256::from_be_bytes(hash.0).to::<usize>()],
                refusal,
            ),
            _ => Ok(()),
        })
    }
}

impl Fill {
    fn start(keys: Vec<Key>, ticket: Option<Ticket>, replica: &Replica) -> Self {
        Self {
            reads: keys.into_iter().map(|key| (key, replica.value(&key))).collect(),
            witnessed: None,
            ticket,
        }
    }
}

struct Surroundings<'a> {
    desk: &'a mut Desk,
    replica: &'a Replica,
    rng: &'a mut SmallRng,
}

impl Host for Surroundings<'_> {
    /// The submission's number.
    type Notes = usize;

    fn resident(&mut self, key: &Key) -> Option<Value> {
        self.desk.cache.get(key).cloned()
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.desk.sealed.get(&number).copied().map_or_else(|| self.replica.hash(number), Ok)
    }

    fn fetch(&mut self, _: &mut Candidate<usize>, misses: &[Miss], ticket: Ticket) {
        let followed = &misses[..self.rng.random_range(1..=misses.len())];
        let keys = followed.iter().map(|miss| miss.key).collect();
        self.desk.fills.push(Fill::start(keys, Some(ticket), self.replica));
    }

    fn withdrawn(&self, _: &Candidate<usize>) -> bool {
        false
    }

    fn included(&mut self, _: Candidate<usize>, _: &[Key]) {}

    fn refused(&mut self, candidate: Candidate<usize>, refusal: Refusal, basis: u64) {
        let at_once =
            refusal == Refusal::Overloaded || self.desk.bug == Some(WiringBug::RefuseAtOnce);
        let reply = Reply::Refused { hash: U256::from(candidate.notes).into(), refusal, basis };
        if at_once {
            self.desk.outlet.send(Default::default(), vec![reply]);
        } else {
            self.desk.refusals.push(Default::default(), reply);
        }
    }

    fn held(&mut self, _: &Candidate<usize>) {}

    fn too_wide(&mut self, candidate: Candidate<usize>) {
        self.refused(candidate, Refusal::Overloaded, 0);
    }

    fn cut(&mut self, cut: Cut) {
        self.desk.outlet.cut(take(&mut self.desk.refusals));
        let body = Body::new(cut.env, cut.timestamp_ms, cut.transactions, cut.writes);
        let (block, bytes) = self.desk.tip.seal(body);
        self.desk.sealed.insert(block.number(), block.hash);
        self.desk.blocks.push((block.number(), bytes));
    }
}
