//! From a gateway's message to the queue, and the memory that jobs may take.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_protocol::room::{Room, Shares, Tenant};
use forewarn_protocol::{ASK_INTERVAL, Forward, Hint, Hinting, Recall, Stranded, Upward};
use forewarn_types::wire::Wire;
use forewarn_types::{NodeId, briefly, prefetch};

use super::custody::Parked;
use super::origins::Origins;
use super::pins::Pins;
use super::queue::Queue;
use super::rule::Outcome;
use super::{Admission, Look};
use crate::exchange::{Cause, Seat, Source};
use crate::job::{Job, Label, Parcel};
use crate::tallies::Stage;

/// Undecided transactions, their hints and their packs. A transaction is refused beyond the first
/// and loses its hint beyond the second. Beyond the third, which is by pool, it waits.
const BYTES_MAX: usize = 160 << 20;
const HINT_BYTES_MAX: usize = 96 << 20;
pub(crate) const PACK_BYTES_MAX: [usize; 2] = [96 << 20, 64 << 20];
/// A message in a burst is a few dozen kilobytes.
const SHARED_BYTES_MAX: usize = 128 << 10;
const PACK_BYTES_CROWDED: usize = 64 << 20;
/// A transaction's memory, besides its encoding and a copy of its input.
const OVERHEAD_BYTES: usize = 1024;
/// A precompile cannot make way for a payment. So a long one is begun only after this much quiet.
const QUIET_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Intake {
    pub queue: Queue,
    /// By pool: its jobs to warm again, and when its next batch is due.
    pub again: [VecDeque<(Box<Job>, Hint)>; 2],
    pub batch_due: [Duration; 2],
    /// By share: the cost that has been given to preparers.
    pub dispatched: [u64; 3],
    pub slow: VecDeque<Box<Job>>,
    pub rehearsing: usize,
    bytes: usize,
    room: Room<Seat>,
    pub hint_bytes: Shares,
    pub pack_bytes: [usize; 2],
    pub pins: Pins,
}

impl Intake {
    pub fn has_queued_payments(&self) -> bool {
        self.queue.lined_up(Tier::Ordinary.pool()) > 0
    }

    pub fn is_crowded(&self) -> bool {
        self.bytes > BYTES_MAX / 2 || self.pack_bytes.iter().sum::<usize>() > PACK_BYTES_CROWDED
    }

    /// Whether a job that must wait may keep its pack. Otherwise those that wait could stop their pool.
    pub fn has_room_to_hold(&self, label: &Label) -> bool {
        self.pack_bytes[label.pack_pool] <= PACK_BYTES_MAX[label.pack_pool] / 8 * 7
    }

    pub fn drop_pack(&mut self, job: &mut Job, origins: &mut Origins) {
        job.forecast.drop_pack();
        job.digests = Default::default();
        origins.refund_hint(job);
        self.release_pack(&mut job.label);
    }

    fn release_pack(&mut self, label: &mut Label) {
        self.pack_bytes[label.pack_pool] -= take(&mut label.pack_bytes);
        label.pin.take().into_iter().for_each(|pin| self.pins.remove(pin));
    }

    /// Its transactions' memory, where 1 is crowded.
    pub fn fullness(&self) -> f32 {
        self.bytes as f32 / (BYTES_MAX / 2) as f32
    }

    pub fn is_empty(&self) -> bool {
        self.bytes + self.hint_bytes.total() + self.rehearsing == 0
            && self.pack_bytes == [0; 2]
            && self.dispatched == [0; 3]
            && self.queue.is_empty()
            && self.pins.is_empty()
    }
}

impl Admission {
    /// Reports that the link to `node` has broken, so that nobody waits for a credit of its gateway's.
    pub fn link_broke(&mut self, node: NodeId) {
        self.origins.link_broke(node);
    }

    pub fn hear(
        &mut self,
        (node, message): (NodeId, Upward),
        (now, is_halted): (Duration, bool),
        look: &mut impl Look,
    ) {
        if message.round.term != self.options.term {
            return;
        }
        self.now = now;
        let epoch = self.origins.receive(node, message.round, message.sequence);
        if take(&mut self.origins.has_withdrawn) && !planted::has(Bug::KeepWithdrawn) {
            self.withdraw();
        }
        let Some(epoch) = epoch else { return };
        let source = |ticket| Source { node, epoch, ticket };
        // Witnesses are slices of their message. A few must not keep a long one in memory.
        let is_padded = message.bytes() > SHARED_BYTES_MAX;
        prefetch(&message.forwards[..]);
        self.windows.prefetch_senders(message.forwards.iter().map(|forward| &forward.sender));
        self.intake.queue.prefetch_unhinted(epoch, message.forwards.iter().map(|it| it.ticket));
        for forward in message.forwards {
            let (source, bytes) = (source(forward.ticket), 2 * forward.raw.len() + OVERHEAD_BYTES);
            if is_halted {
                self.turn_away(source, Cause::Halted);
            } else if !self.make_room(Tenant {
                sender: forward.sender,
                nonce: forward.nonce,
                bytes,
            }) {
                self.turn_away(source, Cause::Memory);
            } else {
                let name = forewarn_protocol::tags::name(message.round.boot, forward.tag);
                self.take_forward(source, name, forward, bytes, look);
            }
        }
        prefetch(&message.hints[..]);
        self.intake.queue.prefetch_unhinted(epoch, message.hints.iter().map(|(ticket, _)| *ticket));
        for (ticket, hint) in message.hints {
            self.take_hint(source(ticket), hint, is_padded);
        }
        for Stranded { ticket, sender, nonce, missing } in message.stranded {
            let Some(seat) = self.windows.seat_of(&sender, nonce, source(ticket)) else { continue };
            self.windows.note_refusal(seat, missing);
            if self.windows.is_stranded(seat) {
                self.end(seat, Outcome::Dropped(Cause::EarlierNonce));
            }
        }
        let is_new = self.now < self.began + ASK_INTERVAL;
        message.letters.into_iter().for_each(|letter| self.origins.relay(letter, is_new));
        for Recall { ticket, sender, nonce } in message.recalls {
            let Some(seat) = self.windows.seat_of(&sender, nonce, source(ticket)) else { continue };
            // A slow job that has had its turn ends by itself, however long its call waited.
            if self.windows.place(seat).is_some_and(|place| place.cause == Cause::Overdue) {
                self.end(seat, Outcome::Recalled);
            }
        }
    }

    fn make_room(&mut self, newcomer: Tenant) -> bool {
        let (bytes, tenants) = ((self.intake.bytes, BYTES_MAX), || self.windows.tenants());
        let (has_room, evicted) = self.intake.room.admit(newcomer, bytes, self.now, tenants);
        evicted.into_iter().for_each(|seat| self.end(seat, Outcome::Dropped(Cause::Memory)));
        has_room
    }

    fn take_forward(
        &mut self,
        source: Source,
        gateway: u64,
        forward: Forward,
        bytes: usize,
        look: &mut impl Look,
    ) {
        let Forward { sender, nonce, function, mut proof, hinting, raw, .. } = forward;
        let cost = self.guess(function);
        self.meter.arrive(cost);
        let seat = self.windows.enter(sender, nonce, source, (cost, bytes), self.now);
        self.locate(seat, 2, look);
        let Some(turn) = self.admit(seat) else { return };
        if cost.tier() == Tier::Ordinary {
            self.quiet_at = self.now + QUIET_FOR;
        }
        proof.take_if(|_| !self.wishes.hints || !self.origins.get(source.node).may_prove(self.now));
        self.intake.bytes += bytes;
        let label =
            Label { gateway, bytes, since: self.now, ..Label::new(source, sender, seat, cost) };
        let expects_hint = self.wishes.hints && hinting != Hinting::No;
        let parcel = briefly(|| {
            Box::new(Parcel { label, function, raw, proof, hint: Hint::default(), checked: None })
        });
        if self.must_park(seat, cost, look) {
            return self.park(Parked::new(parcel, expects_hint));
        } else if hinting == Hinting::IfAdmitted {
            return self.intake.queue.push_unasked(parcel, turn);
        }
        self.intake.queue.push(parcel, turn, expects_hint);
    }

    /// A slow job is charged only until its rehearsal, which takes nothing that payments need.
    pub(crate) fn guess(&self, function: Function) -> Cost {
        self.costs.guess(function).min(Tier::Slow.cost_min())
    }

    fn take_hint(&mut self, source: Source, mut hint: Hint, is_padded: bool) {
        let Some(slot) = self.intake.queue.claim(source.epoch, source.ticket, self.now) else {
            return;
        };
        let has_room = self.intake.hint_bytes.has_room(source.node, hint.bytes(), HINT_BYTES_MAX);
        self.origins.get(source.node).screen(&mut hint, has_room);
        self.intake.hint_bytes.add(source.node, hint.bytes());
        hint.maker = Some(source.node);
        if is_padded && !hint.witnesses.is_empty() {
            hint.witnesses = Wire::from_bytes(&hint.witnesses.to_bytes()).unwrap_or_default();
        }
        let label = &mut self.intake.queue.get(slot).0.label;
        self.tallies.end_stage(label, Stage::Unhinted, self.now);
        let (seat, cost) = (label.seat, hint.cost.min(Tier::Slow.cost_min()));
        let is_costlier = cost.0 > 2 * label.cost.0 || cost.tier() > label.cost.tier();
        let later_turn = is_costlier.then(|| self.charge(seat, cost)).flatten();
        let (parcel, turn) = self.intake.queue.get(slot);
        if let Some(later_turn) = later_turn {
            (parcel.label.cost, *turn) = (cost, later_turn);
        }
        (parcel.label.hint_bytes, parcel.hint) = (hint.bytes(), hint);
        self.intake.queue.line_up(slot);
    }

    /// Ends the copies whose round is over, and frees the queued ones' room for the new copies.
    fn withdraw(&mut self) {
        for seat in self.windows.seats_where(|source| !self.origins.is_live(source)) {
            self.end(seat, Outcome::Withdrawn);
        }
        if !planted::has(Bug::QueueWithdrawn) {
            let has_ended = |parcel: &Parcel| self.windows.place(parcel.label.seat).is_none();
            let ended = self.intake.queue.take_if(has_ended);
            ended.into_iter().for_each(|mut parcel| self.free_label(&mut parcel.label));
        }
    }

    /// Gives back all that a job holds, once it has ended.
    pub(crate) fn free(&mut self, job: &mut Job) {
        self.origins.refund_hint(job);
        self.free_label(&mut job.label);
    }

    pub(crate) fn free_label(&mut self, label: &mut Label) {
        self.intake.bytes -= label.bytes;
        self.intake.hint_bytes.remove(label.source.node, label.hint_bytes);
        self.intake.release_pack(label);
        self.intake.leave_pool(label);
    }

    /// See [`crate::Leader::take_checked`].
    #[cfg(feature = "testing")]
    pub fn take_checked(
        &mut self,
        transaction: std::sync::Arc<forewarn_types::Transaction>,
        sender: alloy_primitives::Address,
        hint: Hint,
    ) {
        let round = forewarn_protocol::Round { term: self.options.term, boot: 0, number: 1 };
        let epoch = self.origins.receive(0, round, 0).expect("it is the first message");
        let (source, cost) = (Source { node: 0, epoch, ticket: 0 }, hint.cost);
        let seat = self.windows.enter(sender, transaction.nonce(), source, (cost, 0), self.now);
        let job = Job::new(Label::new(source, sender, seat, cost), transaction, sender);
        self.intake.again[job.tier.pool()].push_back((job, hint));
    }
}
