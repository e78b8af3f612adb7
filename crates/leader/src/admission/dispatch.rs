//! From the queue to the preparers and the slow threads, as far as each has room.

use std::time::Duration;

use forewarn_protocol::Reply;
use forewarn_protocol::cost::{Cost, Tier};
use forewarn_protocol::planted::{self, Bug};

use super::Admission;
use super::intake::{Intake, PACK_BYTES_MAX};
use crate::exchange::Source;
use crate::job::Label;
use crate::tallies::Stage;
use crate::{AdmissionHost, Task};

/// Batches are apart by this part of the backlog's time, up to a limit. Signatures cost half as much in a batch
/// of 256 as in one of 16, which is worth a wait only as the leader falls behind.
const LINE_PART: u32 = 8;
const BATCH_INTERVAL_MAX: Duration = Duration::from_micros(2400);
const BATCH_MAX: usize = 256;
/// The work that a pool may have been given and the executor has not reached, where no fair turn can
/// overtake it: seconds of the leader's capacity, and at least this much.
const DISPATCHED_SECONDS: f32 = 0.025;
const DISPATCHED_MIN: [u64; 2] = [256 * Cost::PAYMENT.0 as u64, 4096 * Cost::PAYMENT.0 as u64];
/// But a very slow leader gives out only so much, or the nonces that senders wait for grow overdue behind it.
const DISPATCHED_SECONDS_MAX: [f32; 2] = [0.5, f32::INFINITY];
/// Each pool has a share for its new jobs. This one is for large jobs that are warmed again.
const AGAIN: usize = 2;
/// A large job may take 3 MB whatever it was charged. So it counts for this at least, and 128 fill a share.
const DISPATCHED_LARGE_MIN: Cost = Cost(DISPATCHED_MIN[1] as u32 / 128);

impl Intake {
    /// Counts a job in a share until its first attempt.
    pub fn dispatch(&mut self, label: &mut Label, share: usize) {
        let cost = if share == 0 { label.cost } else { label.cost.max(DISPATCHED_LARGE_MIN) };
        label.dispatched = Some((share, cost));
        self.dispatched[share] += u64::from(cost.0);
    }

    #[inline]
    pub fn leave_pool(&mut self, label: &mut Label) {
        if let Some((share, cost)) = label.dispatched.take() {
            self.dispatched[share] -= u64::from(cost.0);
        }
    }
}

impl Admission {
    /// Gives the preparers and the slow threads what they have room for.
    pub(crate) fn dispatch(&mut self, host: &mut impl AdmissionHost) {
        self.unpark();
        let ask = |it: Source| self.origins.reply(it, Reply::Admitted);
        self.intake.queue.ask_for_hints(self.meter.capacity(), self.now, &mut self.tallies, ask);
        self.intake.queue.give_up_hints(self.now);
        for tier in [Tier::Ordinary, Tier::Large] {
            let again = self.take_again(tier);
            if !again.is_empty() {
                host.prepare(tier, again);
            }
            while let Some(batch) = self.next_batch(tier.pool()) {
                host.prepare(tier, batch);
            }
        }
        // A result can be megabytes, so none is made that the executor could not take.
        while self.intake.rehearsing < self.options.rehearsals_max
            && !self.intake.slow.is_empty()
            && !self.turn.is_paused
            && !self.flight.is_full(self.now)
            && let Some(mut job) = self.intake.slow.pop_front()
        {
            if self.windows.place(job.label.seat).is_none() {
                self.free(&mut job);
                continue;
            }
            self.intake.rehearsing += 1;
            job.label.seen_at = self.applied;
            host.rehearse(job);
        }
    }

    fn take_again(&mut self, tier: Tier) -> Vec<Task> {
        let mut tasks = Vec::new();
        while (tier == Tier::Ordinary || self.intake.dispatched[AGAIN] < DISPATCHED_MIN[1] / 2)
            && let Some((mut job, hint)) = self.intake.again[tier.pool()].pop_front()
        {
            if self.windows.place(job.label.seat).is_none() {
                self.free(&mut job);
                continue;
            } else if tier != Tier::Ordinary {
                self.intake.dispatch(&mut job.label, AGAIN);
            }
            let pin = self.intake.pins.add(self.applied);
            (job.label.seen_at, job.label.pin) = (pin, Some(pin));
            tasks.push(Task::Again(job, hint));
        }
        tasks
    }

    fn next_batch(&mut self, pool: usize) -> Option<Vec<Task>> {
        let (waiting, dispatched) =
            (self.intake.queue.lined_up(pool), self.intake.dispatched[pool]);
        if waiting == 0 || self.intake.pack_bytes[pool] > PACK_BYTES_MAX[pool] {
            return None;
        }
        let work = |seconds: f32| (self.meter.capacity() * seconds) as u64;
        let most = DISPATCHED_MIN[pool]
            .clamp(work(DISPATCHED_SECONDS), work(DISPATCHED_SECONDS_MAX[pool]));
        let is_full_batch = waiting >= BATCH_MAX && 2 * dispatched < most;
        if dispatched >= most || self.now < self.intake.batch_due[pool] && !is_full_batch {
            return None;
        }
        let room = (most - dispatched).div_ceil(Cost::PAYMENT.0.into()) as usize;
        let count = waiting.min(BATCH_MAX).min(room);
        if pool == 0 {
            self.windows.prefetch(self.intake.queue.prefetch_line(pool, count).iter().copied());
        }
        let mut batch = Vec::with_capacity(count);
        while batch.len() < BATCH_MAX
            && self.intake.dispatched[pool] < most
            && let Some((mut parcel, is_unhinted)) = self.intake.queue.pop(pool)
        {
            let label = &mut parcel.label;
            if self.windows.place(label.seat).is_none() && !planted::has(Bug::QueueWithdrawn) {
                self.free_label(label);
                continue;
            }
            // A burst is admitted before any of it has run. Its first jobs may have shown what it costs.
            let cost = self.guess(parcel.function);
            if cost.tier().pool() > pool || pool > 0 && cost.0 > 2 * label.cost.0 {
                label.cost = cost;
                match self.charge(label.seat, cost) {
                    Some(turn) => self.intake.queue.push(parcel, turn, false),
                    None => self.free_label(label),
                }
                continue;
            }
            let pin = self.intake.pins.add(self.applied);
            (label.seen_at, label.pin) = (pin, Some(pin));
            self.intake.dispatch(label, pool);
            self.tallies.unhinted += u64::from(is_unhinted);
            if is_unhinted {
                self.trim.late_hints += 1;
                self.origins.get(label.source.node).unhinted += u64::from(Cost::PAYMENT.0);
            }
            let stage = if is_unhinted { Stage::Unhinted } else { Stage::Queued };
            self.tallies.end_stage(label, stage, self.now);
            if !parcel.hint.keys.is_empty() {
                label.charged = self.origins.get(label.source.node).charge(&mut parcel.hint);
            }
            batch.push(Task::New(parcel));
        }
        let line = self.meter.time_of(self.windows.backlog());
        self.intake.batch_due[pool] = self.now + (line / LINE_PART).min(BATCH_INTERVAL_MAX);
        Some(batch)
    }
}
