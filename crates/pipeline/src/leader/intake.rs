//! From a gateway's message to a warm job: admission, the fair queue, and the preparers.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem::{replace, take};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use forewarn_types::{NodeId, Refusal};
use slab::Slab;

use super::admission::{Admitted, Cause};
use super::job::{Job, Label, Parcel};
use super::{Host, Leader, Prepared, Stage, Task};
use crate::planted::{self, Bug};
use crate::protocol::{Forward, Hint, Offer, Reply, Upward, Weight};
use crate::warm::{Pack, Tier, Warmth};

/// Undecided transactions, their hints and their packs. A transaction is refused beyond the first
/// and loses its hint beyond the second. Beyond the third it waits. Large ones may fill only half of
/// the first and the third.
const BYTES_MAX: usize = 160 << 20;
const HINT_BYTES_MAX: usize = 96 << 20;
pub(super) const PACK_BYTES_MAX: usize = 128 << 20;
/// A transaction's memory, besides its encoding and a copy of its input.
const OVERHEAD_BYTES: usize = 1024;
/// How long an admitted offer keeps its place. If it comes later, it is judged again.
const RESERVED_FOR: Duration = Duration::from_secs(1);
/// The least time between batches, and what each transaction adds, up to a limit. Signatures cost
/// half as much in a batch of 256 as in one of 16.
const BATCH_INTERVAL: Duration = Duration::from_micros(600);
const BATCH_INTERVAL_STEP: Duration = Duration::from_micros(7);
const BATCH_MAX: usize = 256;
/// The work that may have left the fair queue and not yet reached the executor: seconds of the
/// leader's capacity, and at least this weight.
const WINDOW_SECONDS: f32 = 0.04;
const WINDOW_MIN: u64 = 8192;
/// Slow jobs that may wait for a thread, and for a lull.
pub(super) const SLOW_QUEUED_MAX: usize = 32;

/// Parcels of one class, each served at its [`Admitted::turn`].
#[derive(Default)]
struct FairQueue {
    turns: BinaryHeap<Reverse<(Duration, u64, usize)>>,
    parcels: Slab<Parcel>,
    serial: u64,
    window: u64,
    batch_due: Duration,
}

#[derive(Default)]
pub(super) struct Intake {
    /// Admitted offers, by epoch and ticket, with when each was admitted; and when each lapses.
    reserved: HashMap<(u64, u64), (NodeId, Admitted, Duration)>,
    lapses: VecDeque<(Duration, (u64, u64))>,
    queues: [FairQueue; 2],
    /// Jobs to warm again, by tier.
    again: [Vec<Task>; 2],
    slow: VecDeque<Box<Job>>,
    rehearsing: usize,
    pub bytes: usize,
    pub hint_bytes: usize,
    pub pack_bytes: usize,
    /// When an ordinary transaction last came.
    pub ordinary_at: Option<Duration>,
}

impl Intake {
    pub fn has_queued(&self, class: usize) -> bool {
        !self.queues[class].turns.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes + self.hint_bytes + self.pack_bytes + self.rehearsing == 0
            && self.queues.iter().all(|queue| queue.window == 0)
    }

    #[inline]
    pub fn leave_window(&mut self, label: &mut Label) {
        if let Some(weight) = label.window.take() {
            self.queues[usize::from(weight.is_large())].window -= u64::from(weight.0);
        }
    }
}

impl Leader {
    pub fn hear(&mut self, node: NodeId, message: Upward, host: &mut impl Host) {
        if message.round.term != self.options.term {
            return;
        }
        self.now = host.now();
        let epoch = self.origins.receive(node, message.round, message.sequence);
        if take(&mut self.origins.has_withdrawn) && !planted::has(Bug::QueueWithdrawn) {
            self.drop_withdrawn();
        }
        let (Some(epoch), is_halted) = (epoch, host.is_halted()) else { return };
        for offer in message.offers {
            let Some(admitted) = self.admit(node, epoch, offer, is_halted) else { continue };
            let place = (epoch, offer.ticket);
            let earlier = self.intake.reserved.insert(place, (node, admitted, self.now));
            if let Some((_, mut earlier, _)) = earlier {
                self.admission.finish(&mut earlier, false);
            }
            self.intake.lapses.push_back((self.now + RESERVED_FOR, place));
            self.origins.reply(node, epoch, offer.ticket, Reply::Come);
        }
        for forward in message.forwards {
            let reserved = self.intake.reserved.remove(&(epoch, forward.offer.ticket));
            let admitted = reserved.map(|(_, admitted, at)| {
                let class = usize::from(admitted.offer.weight.is_large());
                self.admission.meters[class].arrive(self.now - at);
                admitted
            });
            if let Some(admitted) =
                admitted.or_else(|| self.admit(node, epoch, forward.offer, is_halted))
            {
                self.enqueue(node, epoch, admitted, forward);
            }
        }
    }

    fn admit(
        &mut self,
        node: NodeId,
        epoch: u64,
        offer: Offer,
        is_halted: bool,
    ) -> Option<Admitted> {
        let admitted = match is_halted {
            true => Err(Cause::Halted),
            false => self.admission.admit(offer, self.now),
        };
        admitted.map_err(|cause| self.turn_away(node, epoch, &offer, cause)).ok()
    }

    pub(super) fn turn_away(&mut self, node: NodeId, epoch: u64, offer: &Offer, cause: Cause) {
        self.gauges.overloads[cause as usize].increment(1);
        self.admission.shed(offer, cause, self.now);
        if offer.patient {
            self.holds.put_off(offer);
        }
        self.origins.reply(node, epoch, offer.ticket, Reply::Refused(Refusal::Overloaded, 0));
    }

    fn enqueue(&mut self, node: NodeId, epoch: u64, mut admitted: Admitted, forward: Forward) {
        let Forward { mut raw, mut hint, .. } = forward;
        let bytes = 2 * raw.len() + OVERHEAD_BYTES;
        if self.intake.bytes + bytes > BYTES_MAX >> u32::from(admitted.offer.weight.is_large()) {
            self.turn_away(node, epoch, &admitted.offer, Cause::Memory);
            return self.admission.finish(&mut admitted, false);
        }
        let offered_bytes = hint.bytes();
        let has_room = self.intake.hint_bytes + offered_bytes <= HINT_BYTES_MAX;
        match self.wishes.hints {
            true => self.origins.get(node).screen(&mut hint, has_room, self.now),
            false => hint = Hint::default(),
        }
        let hint_bytes = hint.bytes();
        if hint_bytes < offered_bytes {
            // It would keep the message, and so the rest of the hint, in memory.
            raw = Bytes::copy_from_slice(&raw);
        }
        self.intake.bytes += bytes;
        self.intake.hint_bytes += hint_bytes;
        let (is_large, turn) = (admitted.offer.weight.is_large(), admitted.turn);
        if !is_large {
            self.intake.ordinary_at = Some(self.now);
        }
        let label =
            Label { bytes, hint_bytes, since: self.now, ..Label::new(node, epoch, admitted) };
        let queue = &mut self.intake.queues[usize::from(is_large)];
        let slot = queue.parcels.insert(Parcel { label, raw, hint });
        queue.serial += 1;
        queue.turns.push(Reverse((turn, queue.serial, slot)));
    }

    /// Frees the room of copies whose round is over, so that it is there for the new ones. Those
    /// that are under way are dropped at their turn.
    fn drop_withdrawn(&mut self) {
        let Self { intake, origins, admission, holds, .. } = self;
        let is_withdrawn = |label: &Label| !origins.is_live(label.node, label.epoch);
        intake.reserved.retain(|(epoch, _), (node, admitted, _)| {
            let is_live = origins.is_live(*node, *epoch);
            if !is_live {
                admission.finish(admitted, false);
            }
            is_live
        });
        let mut parcels = Vec::new();
        for FairQueue { turns, parcels: queued, .. } in &mut intake.queues {
            turns.retain(|Reverse((.., slot))| {
                let is_gone = is_withdrawn(&queued[*slot].label);
                parcels.extend(is_gone.then(|| queued.remove(*slot)));
                !is_gone
            });
        }
        let held = holds.take_if(|job| is_withdrawn(&job.label));
        parcels.iter_mut().for_each(|parcel| self.finish_label(&mut parcel.label, false));
        held.into_iter().for_each(|mut job| self.finish(&mut job, false));
    }

    /// Gives the preparers and the slow threads what they have room for.
    pub(super) fn dispatch(&mut self, host: &mut impl Host) {
        let now = self.now;
        while let Some((_, place)) = self.intake.lapses.pop_front_if(|(at, _)| *at <= now) {
            if let Some((_, mut admitted, _)) = self.intake.reserved.remove(&place) {
                self.admission.finish(&mut admitted, false);
            }
        }
        for (class, tier) in [Tier::Ordinary, Tier::Large].into_iter().enumerate() {
            if !self.intake.again[class].is_empty() {
                host.prepare(tier, take(&mut self.intake.again[class]));
            }
            while let Some(batch) = self.next_batch(class) {
                host.prepare(tier, batch);
            }
        }
        // A result can be megabytes, so none is made that the executor could not take.
        while self.intake.rehearsing < self.options.rehearsals_max
            && !self.intake.slow.is_empty()
            && !self.is_paused()
            && let Some(mut job) = self.intake.slow.pop_front()
        {
            self.intake.rehearsing += 1;
            job.label.seen_at = self.pending.applied_through();
            host.rehearse(job);
        }
    }

    fn next_batch(&mut self, class: usize) -> Option<Vec<Task>> {
        let queue = &mut self.intake.queues[class];
        if queue.turns.is_empty() || self.intake.pack_bytes > PACK_BYTES_MAX >> class {
            return None;
        }
        let window_max = self.admission.meters[class].capacity() * WINDOW_SECONDS;
        // A large transaction's pack can be a megabyte.
        let window_max =
            if class == 0 { WINDOW_MIN.max(window_max as u64) } else { 4 * WINDOW_MIN };
        let is_full_batch = queue.turns.len() >= BATCH_MAX && 2 * queue.window < window_max;
        if queue.window >= window_max || self.now < queue.batch_due && !is_full_batch {
            return None;
        }
        let mut batch = Vec::with_capacity(queue.turns.len().min(BATCH_MAX));
        while batch.len() < BATCH_MAX
            && queue.window < window_max
            && let Some(Reverse((.., slot))) = queue.turns.pop()
        {
            let mut parcel = queue.parcels.remove(slot);
            let (label, pin) = (&mut parcel.label, self.pending.pin());
            (label.seen_at, label.pin) = (pin, Some(pin));
            self.stages[Stage::Queued as usize] += self.now - replace(&mut label.since, self.now);
            queue.window += u64::from(label.window.insert(label.admitted.offer.weight).0);
            if !parcel.hint.keys.is_empty() {
                label.charged = self.origins.get(label.node).charge(&mut parcel.hint.keys);
            }
            batch.push(Task::New(parcel));
        }
        queue.batch_due = self.now + BATCH_INTERVAL + BATCH_INTERVAL_STEP * batch.len() as u32;
        Some(batch)
    }

    /// Takes what a [`super::Preparer`] has made of a task.
    pub fn prepared(&mut self, prepared: Prepared) {
        let (mut job, tally, weight) = match prepared {
            Prepared::Warm(job, tally, weight) => (job, tally, weight),
            Prepared::Spoiled(node) => return self.origins.get(node).spoiled(self.now),
            Prepared::Invalid(mut label, refusal) => {
                self.refuse(&label, refusal);
                return self.finish_label(&mut label, false);
            }
        };
        self.end_stage(&mut job.label, Stage::Preparing);
        self.intake.hint_bytes -= take(&mut job.label.hint_bytes);
        self.intake.pack_bytes += job.label.pack_bytes;
        let charged = take(&mut job.label.charged);
        if charged + tally.hinted + tally.witnessed + tally.doubted > 0 {
            self.origins.get(job.label.node).warmed(charged, tally);
        }
        if let Some(weight) = weight {
            self.correct_offer(&mut job, weight);
        }
        match (job.warmth, job.tier) {
            (Warmth::OutOfTime, Tier::Ordinary) => self.move_up(job),
            (Warmth::OutOfTime, _) => {
                // The executor still checks its nonce and its funds first.
                job.tier = Tier::Slow;
                self.ready.push(job);
            }
            _ => self.ready.push(job),
        }
    }

    /// Books a job under what it really is, since its follower said otherwise.
    fn correct_offer(&mut self, job: &mut Job, weight: Weight) {
        let (sender, nonce) = (job.sender, job.transaction.nonce());
        let offer = Offer { sender, nonce, weight, ..job.label.admitted.offer };
        self.admission.finish(&mut job.label.admitted, false);
        job.label.admitted = self.admission.enter(offer, self.now);
    }

    /// Has a job's values read afresh.
    pub(super) fn warm_again(&mut self, mut job: Box<Job>) {
        self.drop_pack(&mut job);
        self.intake.leave_window(&mut job.label);
        let pin = self.pending.pin();
        (job.label.seen_at, job.label.pin) = (pin, Some(pin));
        self.intake.again[usize::from(job.tier != Tier::Ordinary)]
            .push(Task::Again(job, Hint::default()));
    }

    /// Moves a job that has used up its tier's time, or its tier's waits, to the next.
    pub(super) fn move_up(&mut self, mut job: Box<Job>) {
        (job.tier, job.stalls) = (job.tier.next(), 0);
        if job.tier == Tier::Large {
            job.is_reweighed = true;
            return match self.admission.reweigh(&mut job.label.admitted, self.now) {
                true => self.warm_again(job),
                false => self.shed(job, Cause::Slow),
            };
        } else if self.intake.slow.len() >= SLOW_QUEUED_MAX {
            return self.shed(job, Cause::Slow);
        }
        // They spare the rehearsal its reads, one after another, and are checked with the rest.
        if let Some(Pack::Values(values)) = job.pack.take() {
            let known = &mut job.slow.get_or_insert_default().known;
            values.into_iter().for_each(|(key, value)| _ = known.entry(key).or_insert(value));
        }
        self.drop_pack(&mut job);
        self.admission.set_aside(&mut job.label.admitted);
        self.intake.slow.push_back(job);
    }

    /// Takes a transaction as from node 0, without the checks that precede execution. Public test
    /// suites have many that no client of ours could send.
    #[cfg(feature = "testing")]
    pub fn take_checked(
        &mut self,
        transaction: std::sync::Arc<forewarn_types::Transaction>,
        sender: alloy_primitives::Address,
        hint: Hint,
    ) {
        let round = crate::protocol::Round { term: self.options.term, boot: 0, number: 1 };
        let epoch = self.origins.receive(0, round, 0).expect("it is the first message");
        let (nonce, weight) = (transaction.nonce(), Weight::of(&transaction));
        let offer = Offer { ticket: 0, sender, nonce, weight, patient: false };
        let label = Label::new(0, epoch, self.admission.enter(offer, self.now));
        let mut job = Job::new(label, transaction, sender);
        job.label.seen_at = self.pending.applied_through();
        self.intake.again[job.tier as usize].push(Task::Again(job, hint));
    }

    /// Takes a job back from [`Host::rehearse`].
    pub fn rehearsed(&mut self, mut job: Box<Job>) {
        self.intake.rehearsing -= 1;
        job.pack = Some(Pack::default());
        self.ready.push(job);
    }
}
