//! The transactions that this node has taken from its clients and the cluster has not decided.
//!
//! Its rule: a client is told "refused" only when no copy of its submission can still be applied.
//! Rounds (see [`crate::protocol`]) leave one live copy at a time, and the leader's verdicts on
//! state cover every earlier copy. "Overloaded" is no such verdict, so for a transaction that was
//! forwarded before, or whose hash was given out, it means offering it again.
//!
//! Times are from any monotonic clock.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use foldhash::HashMap;
use forewarn_block::Block;
use forewarn_types::{NodeId, Proof, Refusal, Transaction};
use metrics::{Counter, counter};
use smallvec::{SmallVec, smallvec};

use crate::planted::{self, Bug};
use crate::protocol::{Downward, Forward, Hint, Offer, Reply, Round, Upward, Weight, Wishes};

/// Several seconds of a burst, so that a failover refuses nothing. Large ones may fill only half.
const KEPT_BYTES_MAX: usize = 96 << 20;
/// A kept transaction's memory, besides its encoding and a copy of its input.
const OVERHEAD_BYTES: usize = 768;
/// The least time between messages, each of which costs the leader as much as several payments.
const BATCH_INTERVAL: Duration = Duration::from_micros(700);
/// Each transaction in a message lengthens the wait for the next, up to a limit, because in a burst
/// the leader's CPU is scarcer than time.
const BATCH_INTERVAL_STEP: Duration = Duration::from_micros(150);
const BATCH_INTERVAL_MAX: Duration = Duration::from_micros(2500);
const MESSAGE_BYTES_MAX: usize = 256 << 10;
const MESSAGE_OFFERS_MAX: usize = 4096;
/// A gateway with undecided transactions writes this often, so that the leader notices a loss.
const SILENCE_MAX: Duration = Duration::from_millis(100);
const OUTDONE_MAX: usize = KEPT_BYTES_MAX / OVERHEAD_BYTES;
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// After this long a transaction is dropped, unless its hash was given out. No client waits as long.
const LIFETIME: Duration = Duration::from_secs(120);
const LIFETIME_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// When a submission is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// Once it is committed, or the leader holds it for a nonce gap.
    Accepted,
    /// Once it is committed and applied on this node.
    Receipt,
}

#[derive(Clone, Debug)]
pub enum Verdict {
    Included(Arc<Block>, usize),
    /// The leader holds it for an earlier nonce.
    Held,
    /// With the committed block that the refusal rests on.
    Refused(Refusal, u64),
}

/// Whoever waits for a [`Verdict`].
pub trait Client {
    fn wait(&self) -> Wait;
    fn has_gone(&self) -> bool;
}

/// A transaction that is valid in some state, with its sender.
#[derive(Clone, Debug)]
pub struct Checked {
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub proof: Option<Proof>,
}

/// What the caller must do.
pub struct Effects<C> {
    /// Make a hint for each, or decide not to, and call [`Gateway::hinted`] with the ticket.
    pub to_hint: Vec<(u64, Checked)>,
    pub verdicts: Vec<(C, Verdict)>,
}

impl<C> Default for Effects<C> {
    fn default() -> Self {
        Self { to_hint: Vec::new(), verdicts: Vec::new() }
    }
}

/// Where a transaction is in this round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Unoffered,
    Offered,
    Hinting,
    Forwarded,
}

struct Kept<C> {
    checked: Checked,
    offer: Offer,
    stage: Stage,
    held: bool,
    clients: SmallVec<[C; 1]>,
    /// Those that sent it again after it was forwarded. A verdict on that copy may be older than
    /// what they know, such as a receipt for the money that it needs.
    latecomers: Vec<C>,
    /// One of them was answered with its hash, and so is owed a new copy too.
    has_late_hash: bool,
    since: Duration,
}

pub struct Gateway<C> {
    kept: HashMap<u64, Box<Kept<C>>>,
    tickets: HashMap<B256, u64>,
    /// Held ones whose nonce was used by the block given here, perhaps by their own earlier copy.
    outdone: HashMap<B256, u64>,
    next_ticket: u64,
    bytes: usize,
    round: Round,
    /// The round's leader, until the link to it breaks.
    leader: Option<NodeId>,
    wishes: Wishes,
    /// Messages sent and received in this round.
    sent: u64,
    received: u64,
    offers: VecDeque<Offer>,
    forwards: VecDeque<Forward>,
    /// Patient transactions that the leader put off, and when to offer each again.
    retries: VecDeque<(Duration, u64)>,
    batch_due: Duration,
    /// The leader is owed a message, even an empty one.
    must_write: bool,
    lifetime_check_due: Duration,
    hinting_micros: Counter,
}

impl<C: Client> Gateway<C> {
    /// `boot` must differ from that of this node's earlier runs.
    pub fn new(boot: u64) -> Self {
        Self {
            kept: HashMap::default(),
            tickets: HashMap::default(),
            outdone: HashMap::default(),
            next_ticket: 0,
            bytes: 0,
            round: Round { term: 0, boot, number: 0 },
            leader: None,
            wishes: Wishes::default(),
            sent: 0,
            received: 0,
            offers: VecDeque::new(),
            forwards: VecDeque::new(),
            retries: VecDeque::new(),
            batch_due: Duration::ZERO,
            must_write: false,
            lifetime_check_due: Duration::ZERO,
            hinting_micros: counter!("forewarn_stage_microseconds_total", "stage" => "hinting"),
        }
    }

    /// The leader and its term.
    pub fn leader(&self) -> Option<(NodeId, u64)> {
        self.leader.map(|leader| (leader, self.round.term))
    }

    /// The last that any leader stated.
    pub fn wishes(&self) -> Wishes {
        self.wishes
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
    }

    /// Whether it has taken this transaction, and has no verdict on it yet.
    pub fn keeps(&self, hash: &B256) -> bool {
        self.tickets.contains_key(hash)
    }

    pub fn submit(&mut self, checked: Checked, client: C, now: Duration, out: &mut Effects<C>) {
        let (transaction, ticket) = (&checked.transaction, self.next_ticket);
        let (nonce, weight) = (transaction.nonce(), Weight::of(transaction));
        let bytes_max = KEPT_BYTES_MAX >> u32::from(weight.is_large());
        match self.tickets.entry(transaction.hash) {
            Entry::Occupied(ticket) => {
                let kept = self.kept.get_mut(ticket.get()).expect("both maps list each one");
                if kept.held && client.wait() == Wait::Accepted {
                    kept.has_late_hash = true;
                    return out.verdicts.push((client, Verdict::Held));
                }
                if kept.latecomers.len().is_power_of_two() {
                    kept.latecomers.retain(|client| !client.has_gone());
                }
                return kept.latecomers.push(client);
            }
            Entry::Vacant(_) if self.bytes + size(transaction) > bytes_max => {
                counter!("forewarn_overloads_total", "cause" => "gateway_full").increment(1);
                return out.verdicts.push((client, Verdict::Refused(Refusal::Overloaded, 0)));
            }
            Entry::Vacant(place) => place.insert(ticket),
        };
        self.next_ticket += 1;
        self.bytes += size(transaction);
        let offer = Offer { ticket, sender: checked.sender, nonce, weight, patient: false };
        let stage = if self.leader.is_none() {
            Stage::Unoffered
        } else if self.wishes.offers_first[usize::from(weight.is_large())] {
            self.offers.push_back(offer);
            Stage::Offered
        } else {
            out.to_hint.push((ticket, checked.clone()));
            Stage::Hinting
        };
        let (clients, latecomers) = (smallvec![client], Vec::new());
        let (held, has_late_hash) = (false, false);
        let kept =
            Kept { checked, offer, stage, held, clients, latecomers, has_late_hash, since: now };
        self.kept.insert(ticket, Box::new(kept));
    }

    /// Forwards a transaction from [`Effects::to_hint`], unless its turn has passed.
    pub fn hinted(&mut self, ticket: u64, hint: Hint, now: Duration) {
        if let Some(kept) = self.kept.get_mut(&ticket).filter(|it| it.stage == Stage::Hinting) {
            (kept.stage, kept.has_late_hash) = (Stage::Forwarded, false);
            self.hinting_micros.increment(now.saturating_sub(kept.since).as_micros() as u64);
            if !kept.latecomers.is_empty() {
                kept.clients.retain(|client| !client.has_gone());
                kept.clients.extend(kept.latecomers.drain(..));
            }
            let raw = kept.checked.transaction.raw.clone();
            self.forwards.push_back(Forward { offer: kept.offer, raw, hint });
        }
    }

    /// Whether a message waits for its time.
    pub fn has_outbox(&self) -> bool {
        let is_empty = self.offers.is_empty() && self.forwards.is_empty();
        self.leader.is_some() && (self.must_write || !is_empty)
    }

    /// The next message to send now, and its receiver. They must be sent in this order.
    pub fn take_upward(&mut self, now: Duration) -> Option<(NodeId, Upward)> {
        let leader = self.leader.filter(|_| self.has_outbox() && now >= self.batch_due)?;
        let offers: Vec<_> =
            self.offers.drain(..self.offers.len().min(MESSAGE_OFFERS_MAX)).collect();
        let mut bytes = 0;
        let fitting = self.forwards.iter().take_while(|forward| {
            let fits = bytes < MESSAGE_BYTES_MAX;
            bytes += forward.raw.len() + forward.hint.bytes();
            fits
        });
        let forwards: Vec<_> = self.forwards.drain(..fitting.count()).collect();
        self.must_write = false;
        if !self.has_outbox() {
            let count = (offers.len() + forwards.len()) as u32;
            self.batch_due =
                now + (BATCH_INTERVAL + BATCH_INTERVAL_STEP * count).min(BATCH_INTERVAL_MAX);
        }
        self.sent += 1;
        Some((leader, Upward { round: self.round, sequence: self.sent - 1, offers, forwards }))
    }

    /// Reports that messages to or from `peer` may have been lost.
    pub fn link_broke(&mut self, peer: NodeId) {
        self.leader.take_if(|leader| *leader == peer);
    }

    pub fn hear(&mut self, from: NodeId, message: Downward, now: Duration, out: &mut Effects<C>) {
        if message.term < self.round.term {
            return;
        }
        self.wishes = message.wishes;
        let is_current = message.round == self.round;
        let has_lost = is_current && message.sequence != self.received;
        // The leader may still have a copy of what is dropped here. A new round withdraws it.
        let has_dropped = self.drop_old(now);
        if message.term > self.round.term || self.leader.is_none() || has_lost || has_dropped {
            return self.start_round(from, message.term, now);
        }
        if is_current {
            self.received += 1;
            for (ticket, reply) in message.replies {
                self.take_reply(ticket, reply, now, out);
            }
        }
        while let Some((_, ticket)) = self.retries.pop_front_if(|(due, _)| *due <= now) {
            if let Some(kept) = self.kept.get_mut(&ticket) {
                kept.stage = Stage::Offered;
                self.offers.push_back(kept.offer);
            }
        }
        self.must_write |= !self.kept.is_empty() && now >= self.batch_due + SILENCE_MAX;
    }

    /// Answers the clients whose transactions are in a block that this node has applied.
    pub fn applied(&mut self, block: &Arc<Block>, out: &mut Effects<C>) {
        for (index, included) in block.transactions.iter().enumerate() {
            if let Some(&ticket) = self.tickets.get(&included.hash) {
                self.decide(ticket, Verdict::Included(block.clone(), index), out);
            }
        }
        if !self.outdone.is_empty() {
            block.transactions.iter().for_each(|included| _ = self.outdone.remove(&included.hash));
            let superseded = self.outdone.extract_if(|_, basis| *basis <= block.number());
            superseded.for_each(|_| count_dropped("superseded"));
        }
    }

    /// Offers everything afresh. Hints are made again too, since the old ones are stale, and a new
    /// leader needs witnesses most.
    fn start_round(&mut self, leader: NodeId, term: u64, now: Duration) {
        self.round = Round { term, boot: self.round.boot, number: self.round.number + 1 };
        (self.leader, self.sent, self.received, self.batch_due) = (Some(leader), 0, 0, now);
        // The leader hears of the new round at once, and drops the last one's copies.
        self.must_write = true;
        self.forwards.clear();
        self.retries.clear();
        let offer_again = |kept: &mut Box<Kept<C>>| {
            kept.offer.patient |=
                kept.stage == Stage::Forwarded && !planted::has(Bug::ForgetCopies);
            kept.stage = Stage::Offered;
            kept.offer
        };
        self.offers = self.kept.values_mut().map(offer_again).collect();
        self.offers.make_contiguous().sort_unstable_by_key(|offer| offer.ticket);
    }

    fn take_reply(&mut self, ticket: u64, reply: Reply, now: Duration, out: &mut Effects<C>) {
        let Some(kept) = self.kept.get_mut(&ticket) else { return };
        match reply {
            Reply::Come if kept.stage == Stage::Offered => {
                kept.stage = Stage::Hinting;
                out.to_hint.push((ticket, kept.checked.clone()));
            }
            Reply::Come => {}
            Reply::Held => {
                (kept.held, kept.offer.patient) = (true, true);
                let is_answered = |client: &mut C| client.wait() == Wait::Accepted;
                kept.has_late_hash |= kept.latecomers.iter_mut().any(is_answered);
                let mut clients = take(&mut kept.clients).into_vec();
                let answered = clients.extract_if(.., is_answered);
                let answered = answered.chain(kept.latecomers.extract_if(.., is_answered));
                out.verdicts.extend(answered.map(|client| (client, Verdict::Held)));
                kept.clients = clients.into();
            }
            Reply::Refused(Refusal::Overloaded, _) if kept.offer.patient => {
                kept.stage = Stage::Unoffered;
                self.retries.push_back((now + RETRY_AFTER, ticket));
            }
            Reply::Refused(refusal, basis) => {
                match refusal {
                    _ if !kept.held || kept.has_late_hash => {}
                    Refusal::NonceTooHigh { .. } => count_dropped("gap"),
                    Refusal::NonceTooLow { .. } if self.outdone.len() < OUTDONE_MAX => {
                        self.outdone.insert(kept.checked.transaction.hash, basis);
                    }
                    Refusal::NonceTooLow { .. } => count_dropped("superseded"),
                    _ => count_dropped("invalid"),
                }
                let is_final = refusal == Refusal::Overloaded
                    || kept.latecomers.is_empty() && !kept.has_late_hash;
                let verdict = Verdict::Refused(refusal, basis);
                if is_final {
                    return self.decide(ticket, verdict, out);
                }
                out.verdicts.extend(kept.clients.drain(..).map(|client| (client, verdict.clone())));
                (kept.stage, kept.held, kept.offer.patient) =
                    (Stage::Offered, kept.has_late_hash, kept.has_late_hash);
                self.offers.push_back(kept.offer);
            }
        }
    }

    fn decide(&mut self, ticket: u64, verdict: Verdict, out: &mut Effects<C>) {
        let Kept { mut clients, latecomers, .. } = *self.forget(ticket);
        clients.extend(latecomers);
        let last = clients.pop();
        out.verdicts.extend(clients.into_iter().map(|client| (client, verdict.clone())));
        out.verdicts.extend(last.map(|client| (client, verdict)));
    }

    fn forget(&mut self, ticket: u64) -> Box<Kept<C>> {
        let kept = self.kept.remove(&ticket).expect("both maps list each one");
        self.tickets.remove(&kept.checked.transaction.hash);
        self.bytes -= size(&kept.checked.transaction);
        kept
    }

    /// Returns whether it dropped any.
    fn drop_old(&mut self, now: Duration) -> bool {
        if now < self.lifetime_check_due {
            return false;
        }
        self.lifetime_check_due = now + LIFETIME_CHECK_INTERVAL;
        let old = self.kept.iter().filter(|(_, kept)| !kept.held && now >= kept.since + LIFETIME);
        let old: Vec<_> = old.map(|(ticket, _)| *ticket).collect();
        old.iter().for_each(|ticket| drop(self.forget(*ticket)));
        counter!("forewarn_dropped_total", "cause" => "undecided").increment(old.len() as u64);
        !old.is_empty()
    }
}

fn size(transaction: &Transaction) -> usize {
    2 * transaction.raw.len() + OVERHEAD_BYTES
}

/// Counts a transaction that was answered with its hash, and now gets no receipt from this copy.
fn count_dropped(cause: &'static str) {
    counter!("forewarn_dropped_total", "cause" => cause).increment(1);
}
