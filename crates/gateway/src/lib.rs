//! The calls that this node has taken from its clients and the cluster has not decided.
//!
//! Each call has a copy of its own, even if another has the same bytes, and ends in one of three ways:
//!
//! - Its transaction is in a committed block. The block says which gateway's copy was applied, and
//!   that gateway lets one call succeed: its own, or else another's that asks (`credit`).
//! - The leader judges it against the state. That covers every earlier copy.
//! - The leader drops it. That is a refusal, unless an earlier round (see [`forewarn_protocol`]) left
//!   a copy that may yet be applied.
//!
//! Calls come through a [`Door`], which turns away those that are not worth checking.
//! A call that has no copy yet is turned away once the node has gone long without a leader, or is far behind it.
//! One that nobody waits for is forgotten, and its copy recalled.
//!
//! Times are from any monotonic clock.

#![forbid(unsafe_code)]

mod answer;
mod batch;
mod credit;
mod door;
pub mod drive;
mod groundwork;
mod kept;
mod lateness;
mod outbox;
mod recall;

use std::collections::hash_map::Entry;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use foldhash::HashMap;
use forewarn_block::Block;
use forewarn_protocol::planted::{self, Bug};
use forewarn_protocol::room::Room;
use forewarn_protocol::tags::{self, Released};
use forewarn_protocol::{Downward, Hint, Reply, Round, Stage, Upward, Wishes};
use forewarn_types::{NodeId, Proof, Refusal, Transaction};
use smallvec::SmallVec;

use self::answer::Learnt;
pub use self::answer::{Answer, Committed, REPEAT_WINDOW, Recalled, Search, SubmitError, Verdict};
pub use self::batch::Batch;
use self::batch::Gap;
use self::credit::{Credits, Place};
use self::door::Flow;
pub use self::door::{Door, News, Turn};
pub use self::drive::Arrival;
use self::kept::{HintState, Kept, size};
pub use self::lateness::LATE_MAX;
use self::lateness::Lateness;
use self::outbox::Outbox;

/// Several seconds of a burst, so that a failover refuses nothing. Hints may fill only a third.
const KEPT_BYTES_MAX: usize = 96 << 20;
/// Several failovers. A node that kept calls for longer would hold up their senders' later nonces on every
/// other node, and would bury the leader under them when it came back.
pub const UNLED_MAX: Duration = Duration::from_millis(1500);
/// Three beacons. A leader's last one can come after consensus has given it up, on another connection.
const BEACON_LIFETIME: Duration = Duration::from_millis(300);

/// Whoever waits for a [`Verdict`].
pub trait Client {
    fn has_gone(&self) -> bool;

    /// Whether it will take a success, which must then follow.
    fn choose(&self) -> bool {
        !self.has_gone()
    }

    /// What it should be told if its time ends before its verdict comes.
    fn note_error(&self, _error: &SubmitError) {}

    /// See [`Arrival::client`].
    fn id(&self) -> u64 {
        0
    }

    /// That of [a replica's call](tags).
    fn tag(&self) -> Option<u64> {
        None
    }
}

/// One send call.
pub struct Call<C> {
    pub client: C,
    /// When this node read it.
    pub at: Duration,
    /// The earliest that it can have come. `None` if that may be before the last run noted what it had settled.
    pub earliest: Option<Duration>,
    pub batch: Option<Batch>,
}

/// A well-formed transaction, with its sender.
#[derive(Clone, Debug)]
pub struct Checked {
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    pub proof: Option<Proof>,
}

/// What the caller must do.
pub struct Effects<C> {
    /// Make a hint for each, if only an empty one, and call [`Gateway::hinted`] with the ticket.
    pub to_hint: Vec<(u64, Checked)>,
    pub verdicts: Vec<(C, Verdict)>,
}

impl<C> Default for Effects<C> {
    fn default() -> Self {
        Self { to_hint: Vec::new(), verdicts: Vec::new() }
    }
}

impl<C> Effects<C> {
    fn fail(&mut self, client: C, error: SubmitError) {
        self.verdicts.push((client, Verdict::Answer(Err(error))));
    }
}

pub struct Gateway<C> {
    id: NodeId,
    kept: HashMap<u64, Box<Kept<C>>>,
    /// Oldest first.
    tickets: HashMap<B256, SmallVec<[u64; 1]>>,
    /// Tickets, each with its refusal and the block that it rests on.
    outdone: Vec<(u64, Refusal, u64)>,
    credits: Credits<C>,
    released: Released,
    next_ticket: u64,
    bytes: usize,
    /// Of the values that are kept for checks.
    read_bytes: usize,
    room: Room<u64>,
    swept_at: Duration,
    learnt: Learnt,
    learnt_at: Duration,
    lateness: Lateness,
    answered: u64,
    round: Round,
    /// The round's leader, until the link to it breaks.
    leader: Option<NodeId>,
    /// Consensus knows of no leader. One is then taken to be there only until `heard_until`.
    is_leader_lost: bool,
    heard_until: Duration,
    is_closed: bool,
    /// Since a leader was last heard from: when the first call came that found none, and the tickets of all such.
    unled_since: Option<Duration>,
    unsent: Vec<u64>,
    wishes: Wishes,
    /// Messages received in this round.
    received: u64,
    outbox: Outbox,
    news: News,
    hinting: Stage,
    in_outbox: Stage,
    tallied_at: Duration,
}

impl<C: Client> Gateway<C> {
    /// `boot` must differ from that of every other run of any node. `head` is the last block that
    /// [`Self::committed`] will not be told of.
    pub fn new(id: NodeId, boot: u64, head: u64, now: Duration) -> Self {
        Self {
            id,
            kept: HashMap::default(),
            tickets: HashMap::default(),
            outdone: Vec::new(),
            credits: Credits::default(),
            released: Released::default(),
            next_ticket: 0,
            bytes: 0,
            read_bytes: 0,
            room: Room::default(),
            swept_at: now,
            learnt: Learnt::new(head, now),
            learnt_at: now,
            lateness: Lateness::default(),
            answered: 0,
            round: Round { term: 0, boot, number: 0 },
            leader: None,
            is_leader_lost: false,
            heard_until: now,
            is_closed: false,
            unled_since: None,
            unsent: Vec::new(),
            wishes: Wishes::default(),
            received: 0,
            outbox: Outbox::default(),
            news: News::default(),
            hinting: Stage::new("hinting"),
            in_outbox: Stage::new("outbox"),
            tallied_at: now,
        }
    }

    /// The leader and its term.
    pub fn leader(&self) -> Option<(NodeId, u64)> {
        self.leader.map(|leader| (leader, self.round.term))
    }

    /// The newest leader's that it has heard from.
    pub fn term(&self) -> u64 {
        self.round.term
    }

    /// The last that any leader stated.
    pub fn wishes(&self) -> Wishes {
        self.wishes
    }

    /// The newest block that a call was answered from. This node's reads must wait until it is applied.
    pub fn answered(&self) -> u64 {
        self.answered
    }

    /// The newest block that this node has known of for [`REPEAT_WINDOW`], perhaps in a chain that is gone.
    pub fn settled(&self, now: Duration) -> u64 {
        self.learnt.settled_in_any_run(now)
    }

    /// It has been told of all that was committed before this run began, and calls may now come.
    pub fn caught_up(&mut self, recalled: Vec<Recalled>) {
        self.learnt.caught_up(recalled);
    }

    /// Whether it has yet to learn of a block that the leader had applied [`LATE_MAX`] ago.
    pub fn is_behind(&self) -> bool {
        self.learnt.head() < self.lateness.due
    }

    pub fn is_empty(&self) -> bool {
        self.kept.is_empty()
            && self.tickets.is_empty()
            && self.bytes + self.read_bytes == 0
            && !self.credits.has_claims()
    }

    /// Takes a call whose transaction is valid in some state.
    pub fn submit(&mut self, checked: Checked, call: Call<C>, out: &mut Effects<C>) {
        let is_led = self.is_led(call.at);
        if self.is_closed
            || self.is_behind()
            || !is_led && call.at > *self.unled_since.get_or_insert(call.at) + UNLED_MAX
        {
            return out.fail(call.client, SubmitError::Unavailable);
        }
        let (bytes, ticket) = (size(&checked.transaction), self.next_ticket);
        if !self.make_room(&checked, call.at, out) {
            return self.refuse(&checked, call, Refusal::Overloaded, out);
        }
        (self.bytes, self.next_ticket) = (self.bytes + bytes, ticket + 1);
        self.tickets.entry(checked.transaction.hash).or_default().push(ticket);
        let join = |batch: &Batch| batch.join(checked.sender, checked.transaction.nonce(), ticket);
        let (behind, hint) = (call.batch.as_ref().and_then(join), HintState::Unbegun);
        let mut kept = Box::new(Kept {
            checked,
            call,
            hint,
            reads: None,
            is_in_block: false,
            copies: 0,
            behind,
            is_outdone: false,
        });
        if self.wants_hints() && !self.wishes.is_wary {
            kept.begin_hint(ticket, out);
        }
        if is_led {
            kept.forward(ticket, self.wants_hints(), &mut self.outbox);
        } else {
            self.unsent.push(ticket);
        }
        self.kept.insert(ticket, kept);
    }

    /// Whether calls wait for a leader or a credit, and so for [`Self::end_waits`].
    pub fn has_waits(&self) -> bool {
        !self.unsent.is_empty() || self.credits.has_claims()
    }

    /// Sends the calls that have no copy to another node, once the first has waited for [`UNLED_MAX`].
    /// Those that have asked for a credit [`ASK_INTERVAL`] ago ask again, or go without after that long with no leader.
    pub fn end_waits(&mut self, now: Duration, out: &mut Effects<C>) {
        self.renew_claims(now, out);
        if self.unled_since.is_some_and(|since| now > since + UNLED_MAX) {
            for ticket in take(&mut self.unsent) {
                // An equal transaction may have been committed meanwhile.
                if self.kept.contains_key(&ticket) {
                    out.fail(self.forget(ticket).call.client, SubmitError::Unavailable);
                }
            }
        }
    }

    /// Its node will hear of no more blocks. So every call ends now, and its client can try another node.
    pub fn close(&mut self, out: &mut Effects<C>) {
        self.is_closed = true;
        for ticket in Vec::from_iter(self.kept.keys().copied()) {
            let Kept { call, copies, .. } = *self.forget(ticket);
            let error = if copies == 0 { SubmitError::Unavailable } else { SubmitError::Unknown };
            out.fail(call.client, error);
        }
    }

    /// Refuses a call that was never forwarded.
    pub fn refuse(&mut self, checked: &Checked, call: Call<C>, why: Refusal, out: &mut Effects<C>) {
        self.strand_batch(checked, &call, &why);
        out.fail(call.client, SubmitError::Refused(why));
    }

    /// Refuses a call that the [`Door`] has turned away.
    pub fn turn_away(&mut self, call: Call<C>, out: &mut Effects<C>) {
        call.batch.iter().for_each(|batch| self.shed(batch));
        out.fail(call.client, SubmitError::Refused(Refusal::Overloaded));
    }

    /// For [`Door::hear`]. It grows until it is taken.
    pub fn take_news(&mut self) -> News {
        News { wishes: self.wishes, ..take(&mut self.news) }
    }

    /// Takes the hint for a ticket from [`Effects::to_hint`].
    pub fn hinted(&mut self, ticket: u64, hint: Hint, now: Duration) {
        let Some(kept) = self.kept.get_mut(&ticket) else { return };
        self.hinting.add(now.saturating_sub(kept.call.at), 1);
        kept.hint = HintState::Unbegun;
        if self.bytes + hint.bytes() < KEPT_BYTES_MAX / 3 {
            self.bytes += hint.bytes();
            kept.hint = HintState::Made(hint.clone(), self.learnt_at);
        }
        if self.leader.is_some() && kept.copies > 0 {
            self.outbox.push_hint(ticket, hint);
        }
    }

    /// Counts the time that transactions have spent in the outbox. Call it before any change to that.
    pub fn tally(&mut self, now: Duration) {
        let since = std::mem::replace(&mut self.tallied_at, now);
        self.in_outbox.add(now.saturating_sub(since), self.outbox.forwards.len());
    }

    /// Whether a message waits for its time.
    pub fn has_outbox(&self) -> bool {
        self.leader.is_some() && !self.outbox.is_empty()
    }

    /// The next message to send now, and its receiver. They must be sent in this order.
    pub fn take_upward(&mut self, now: Duration) -> Option<(NodeId, Upward)> {
        self.tally(now);
        let line = Duration::from_millis(self.wishes.line_ms.into());
        Some((self.leader?, self.outbox.take(self.round, now, line)?))
    }

    /// Reports that messages to or from `peer` may have been lost.
    pub fn link_broke(&mut self, peer: NodeId) {
        self.leader.take_if(|leader| *leader == peer);
    }

    /// Reports that consensus knows of no leader. That is seconds before a silent link breaks, and a call that
    /// was forwarded meanwhile could not be turned away. The round goes on, in case the leader only paused.
    pub fn leader_lost(&mut self) {
        (self.is_leader_lost, self.heard_until) = (true, Duration::ZERO);
    }

    /// Reports that consensus knows of a leader, whose silence is then only a busy executor's.
    pub fn leader_found(&mut self) {
        self.is_leader_lost = false;
    }

    pub fn hear(&mut self, from: NodeId, message: Downward, now: Duration, out: &mut Effects<C>) {
        if message.term < self.round.term {
            return;
        }
        self.wishes = message.wishes;
        self.lateness.hear((message.term, self.wishes.head), now);
        (self.heard_until, self.unled_since) = (now + BEACON_LIFETIME, None);
        let unsent = take(&mut self.unsent);
        let is_current = message.round == self.round;
        let has_lost = is_current && message.sequence != self.received;
        if message.term > self.round.term || self.leader.is_none() || has_lost {
            return self.start_round(from, message.term, now);
        }
        let wants_hints = self.wants_hints();
        for ticket in unsent {
            if let Some(kept) = self.kept.get_mut(&ticket) {
                kept.forward(ticket, wants_hints, &mut self.outbox);
            }
        }
        if is_current {
            self.received += 1;
            for (ticket, reply) in message.replies {
                self.take_reply(ticket, reply, now, out);
            }
            message.letters.into_iter().for_each(|letter| self.take_letter(letter, out));
            self.release_outdone(out);
        }
        self.sweep(now);
        if !self.kept.is_empty() {
            self.outbox.break_silence(now);
        }
    }

    /// Answers the calls whose transactions are in the next committed block.
    pub fn committed(&mut self, block: &Arc<Block>, now: Duration, out: &mut Effects<C>) {
        assert_eq!(block.number(), self.learnt.head() + 1, "it is told of every block, once");
        self.learnt.push(block.number(), now);
        self.learnt_at = now;
        self.news.committed += block.transactions.len();
        for (index, included) in block.transactions.iter().enumerate() {
            let boot = self.round.boot;
            let is_ours =
                |&name| name == boot || tags::is_of(name, boot) && self.released.has(name);
            let mut has_credit = block.gateways.get(index).is_some_and(is_ours);
            if let Some(mut tickets) = self.tickets.get(&included.hash).cloned() {
                block.sound_transaction(index);
                self.answered = block.number();
                let is_named =
                    |it: &u64| tags::is_tagged((block, index), self.kept[it].call.client.tag());
                if let Some(named) = tickets.iter().position(is_named) {
                    let call = self.forget_committed(tickets.remove(named));
                    credit::answer([call], (block, index), true, out);
                }
                if has_credit || planted::has(Bug::CreditAnyCopy) {
                    let calls = tickets.into_iter().map(|it| self.forget_committed(it));
                    has_credit = credit::answer(calls, (block, index), true, out);
                } else {
                    for ticket in tickets {
                        let call = self.forget_committed(ticket);
                        self.claim(call, (block.clone(), index), now, out);
                    }
                }
            }
            if has_credit {
                self.credits.put((block.number(), included.hash), Place::Here);
            }
        }
        self.answer_early_claims(out);
        self.release_outdone(out);
    }

    /// Reports that the call with this [tag](tags) has ended at its replica, with no outcome.
    pub fn release(&mut self, tag: u64) {
        self.released.add(tag);
    }

    /// Whether a letter about a credit waits in the outbox.
    pub fn has_letters(&self) -> bool {
        !self.outbox.letters.is_empty()
    }

    fn is_led(&self, now: Duration) -> bool {
        self.leader.is_some() && (!self.is_leader_lost || now < self.heard_until)
    }

    /// The leader's own gateway would only read everything twice.
    fn wants_hints(&self) -> bool {
        self.wishes.hints && self.leader != Some(self.id)
    }

    /// Forwards afresh whatever somebody still waits for.
    fn start_round(&mut self, leader: NodeId, term: u64, now: Duration) {
        self.round = Round { term, boot: self.round.boot, number: self.round.number + 1 };
        (self.leader, self.received, self.outbox) = (Some(leader), 0, Outbox::for_new_round());
        let (mut tickets, wants_hints) =
            (Vec::from_iter(self.kept.keys().copied()), self.wants_hints());
        tickets.sort_unstable();
        for ticket in tickets {
            let kept = self.kept.get_mut(&ticket).expect("it was just listed");
            if kept.call.client.has_gone() {
                self.forget(ticket);
            } else if !kept.is_outdone {
                self.bytes -= kept.drop_old_hint(now);
                kept.forward(ticket, wants_hints, &mut self.outbox);
            }
        }
    }

    fn take_reply(&mut self, ticket: u64, reply: Reply, now: Duration, out: &mut Effects<C>) {
        let Some(kept) = self.kept.get_mut(&ticket) else { return };
        let (refusal, is_certain) = match reply {
            // The leader keeps no hint for a transaction that it has parked.
            Reply::Admitted => {
                self.bytes -= kept.drop_old_hint(now);
                if let HintState::Made(hint, _) = &kept.hint {
                    self.outbox.push_hint(ticket, hint.clone());
                }
                return kept.begin_hint(ticket, out);
            }
            // It stays until that block, which may hold its own earlier copy.
            Reply::Judged(refusal @ Refusal::NonceTooLow { .. }, basis) => {
                kept.is_outdone = true;
                return self.outdone.push((ticket, refusal, basis));
            }
            Reply::Judged(refusal, _) => (refusal, true),
            Reply::Dropped(refusal) => {
                let gap = kept.behind.take().filter(|_| refusal == Refusal::Stranded);
                let is_only_copy = kept.copies == 1 || planted::has(Bug::ForgetCopies);
                (gap.map_or(refusal, |gap| gap.refusal), is_only_copy)
            }
        };
        let Kept { checked, call, .. } = *self.forget(ticket);
        self.strand_batch(&checked, &call, &refusal);
        if self.wishes.is_wary && !refusal.is_final() {
            let flow = (refusal == Refusal::Overloaded).then(|| flow_of(&checked, &call));
            self.news.refused.push((checked, flow));
        }
        let error = if is_certain { SubmitError::Refused(refusal) } else { SubmitError::Unknown };
        out.fail(call.client, error);
    }

    /// Tells the leader of the calls that now hold up a refusal's answer by waiting for its nonce.
    fn strand_batch(&mut self, checked: &Checked, call: &Call<C>, refusal: &Refusal) {
        let Some(batch) = &call.batch else { return };
        self.strand(batch, (checked.sender, checked.transaction.nonce()), refusal);
    }

    /// The same for a call that was refused before it came here.
    pub fn strand(&mut self, batch: &Batch, (sender, nonce): (Address, u64), refusal: &Refusal) {
        let is_load = *refusal == Refusal::Overloaded;
        let refusal = if is_load { Refusal::Overloaded } else { Refusal::Stranded };
        let gap = Gap { nonce, refusal };
        for ticket in batch.refuse(sender, &gap) {
            let Some(kept) = self.kept.get_mut(&ticket) else { continue };
            kept.behind = Some(gap.clone());
            self.outbox.stranded.extend(kept.stranded(ticket));
        }
        if is_load {
            self.shed(batch);
        }
    }

    /// A call that waits at any gap would hide a refusal for as long, and so on in a chain.
    fn shed(&mut self, batch: &Batch) {
        for ticket in batch.shed() {
            let Some(kept) = self.kept.get_mut(&ticket) else { continue };
            let nonce = kept.checked.transaction.nonce();
            kept.behind = Some(Gap { nonce, refusal: Refusal::Overloaded });
            self.outbox.stranded.extend(kept.stranded(ticket));
        }
    }

    fn release_outdone(&mut self, out: &mut Effects<C>) {
        let head = self.learnt.head();
        let due = Vec::from_iter(self.outdone.extract_if(.., |(.., basis)| *basis <= head));
        for (ticket, refusal, through) in due {
            if self.kept.contains_key(&ticket) {
                let Kept { checked, call, .. } = *self.forget(ticket);
                let search = self.learnt.search(
                    (checked.transaction.hash, (checked.sender, checked.transaction.nonce())),
                    through,
                    refusal,
                    (call.earliest, call.at),
                );
                out.verdicts.push((call.client, Verdict::Search(search)));
            }
        }
    }

    /// Its client, and what that is told unless it gets the credit.
    fn forget_committed(&mut self, ticket: u64) -> (C, SubmitError) {
        (self.forget(ticket).call.client, SubmitError::Duplicate)
    }

    fn forget(&mut self, ticket: u64) -> Box<Kept<C>> {
        let kept = self.kept.remove(&ticket).expect("both maps list each one");
        if let Entry::Occupied(mut tickets) = self.tickets.entry(kept.checked.transaction.hash) {
            tickets.get_mut().retain(|other| *other != ticket);
            if tickets.get().is_empty() {
                tickets.remove();
            }
        }
        self.bytes -= size(&kept.checked.transaction) + kept.hint_bytes();
        self.read_bytes -= kept.reads.as_ref().map_or(0, |reads| reads.bytes());
        if self.wishes.is_wary {
            self.news.ended.push(flow_of(&kept.checked, &kept.call));
        }
        kept
    }
}

fn flow_of<C: Client>(checked: &Checked, call: &Call<C>) -> Flow {
    Flow::of(call.client.id(), &checked.transaction.raw).0
}
