//! Jobs that wait in their windows for earlier nonces, for as long as their sender makes progress.
//!
//! Eight followers reorder one sender's transactions, so a gap usually closes within milliseconds. A job near
//! one is prepared all the same, and then *held* with its pack. Far behind a gap, its hint and its pack would be
//! stale by its turn. So there it is *parked* as it came, and costs only memory until the gap is near. So are
//! those that a run has beyond its [pace](super::pace).

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use forewarn_protocol::cost::{Cost, Tier};
use forewarn_types::Key;

use super::custody::{Custody, Parked};
use super::rule::Outcome;
use super::{Admission, Look};
use crate::exchange::{Cause, NONCES_MAX, Order, Seat};
use crate::job::Job;
use crate::tallies::Stage;

/// Followers reorder a run by less than this much of what a leader is assumed to carry: 256 nonces.
const REORDERING: Duration = Duration::from_micros(6400);
/// How long a sender may stand still before its held jobs lose their packs, and before they are refused.
const PATIENCE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(5)];
/// The same, while the leader's memory is filling.
const PATIENCE_CROWDED: [Duration; 2] = [Duration::ZERO, Duration::from_secs(1)];
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);
/// Jobs of one sender that are warmed again together, once its gap has closed.
const REWARMED_MAX: u64 = 512;
/// And their codes: 14 MiB of the largest, so that the state still has the first when the last is in.
const REWARMED_CODES_MAX: u32 = 512;

/// When to look at which window.
pub(crate) type Reviews = BinaryHeap<Reverse<(Duration, usize)>>;

impl Admission {
    pub(crate) fn hold(&mut self, mut job: Box<Job>) {
        let seat = job.label.seat;
        // Its rival has ended since it was lent.
        if self.windows.is_next(seat) {
            return self.lend(job, Order::Release);
        }
        if !self.intake.has_room_to_hold(&job.label) {
            self.intake.drop_pack(&mut job, &mut self.origins);
        }
        self.windows.place(seat).expect("it has just had its turn").custody = Custody::Held(job);
        if self.windows.is_stranded(seat) {
            return self.end(seat, Outcome::Dropped(Cause::EarlierNonce));
        }
        self.windows.recount(seat);
        self.plan_review(seat.window);
    }

    /// How many nonces behind a missing one are warmed all the same.
    pub(crate) fn reach(&self) -> u64 {
        let payments = u64::from(self.options.capacity_assumed / Cost::PAYMENT.0);
        payments * REORDERING.as_micros() as u64 / 1_000_000
    }

    /// The same, but none amid refusals: their gaps stand for long, and what is behind one is refused next.
    fn reach_now(&self) -> u64 {
        if self.meter.is_refusing() { 0 } else { self.reach() }
    }

    /// Looks for the next nonce of a sender that has so many `jobs`. Its first job's turn would tell, but only
    /// after many more had been warmed.
    pub(crate) fn locate(&mut self, seat: Seat, jobs: usize, look: &mut impl Look) {
        let Some(key) = self.windows.unlocated(seat, jobs).map(Key::Account) else { return };
        if let Some(value) = look(&key) {
            self.advance(seat.window, value.account().nonce);
        }
    }

    /// Of a job that has just been admitted.
    pub(crate) fn must_park(&mut self, seat: Seat, cost: Cost, look: &mut impl Look) -> bool {
        if self.reach_now() == 0 {
            self.locate(seat, 1, look);
        }
        let outruns = self.windows.outruns(seat, cost, self.meter.pace(&self.trim));
        let must_park = outruns || self.windows.must_park(seat, self.reach_now());
        if outruns || must_park {
            self.meter.note_paced();
        }
        must_park
    }

    pub(crate) fn park(&mut self, parked: Parked) {
        let seat = parked.parcel.label.seat;
        self.windows.park(seat, parked);
        self.plan_review(seat.window);
    }

    /// Queues those that their windows have reached.
    pub(crate) fn unpark(&mut self) {
        let pace = self.meter.pace(&self.trim);
        while let Some(parked) = self.windows.unpark(self.reach_now(), pace) {
            let Parked { mut parcel, expects_hint, .. } = *parked;
            self.trim.has_unparked = true;
            self.tallies.end_stage(&mut parcel.label, Stage::Ready, self.now);
            let turn = self.turn_of(&self.windows.ahead_of(parcel.label.seat), parcel.label.cost);
            match expects_hint {
                true => self.intake.queue.push_unasked(parcel, turn),
                false => self.intake.queue.push(parcel, turn, false),
            }
        }
    }

    fn plan_review(&mut self, index: usize) {
        let window = self.windows.get(index).expect("it has a place");
        if window.review_at.is_none() {
            let at = self.now + REVIEW_INTERVAL;
            (window.moved_at, window.review_at) = (self.now, Some(at));
            self.reviews.push(Reverse((at, index)));
        }
    }

    pub(crate) fn review_waiting(&mut self) {
        while let Some(&Reverse((at, index))) = self.reviews.peek().filter(|it| it.0.0 <= self.now)
        {
            self.reviews.pop();
            // Its sender may have gone, and another taken its slot.
            if self.windows.get(index).is_some_and(|window| window.review_at == Some(at)) {
                self.review(index);
            }
        }
    }

    fn review(&mut self, index: usize) {
        for seat in self.windows.hiding(index) {
            self.end(seat, Outcome::Dropped(Cause::EarlierNonce));
        }
        if self.windows.get(index).is_none() {
            return;
        }
        self.windows.recount_held(index);
        let [keeps_packs, waits] =
            if self.intake.is_crowded() { PATIENCE_CROWDED } else { PATIENCE };
        let window = self.windows.get(index).expect("it was just found");
        let (stood_for, gap) = (self.now - window.moved_at, window.gap());
        // A nonce that the leader has will end by itself, and work that was thrown away behind it
        // would only lengthen the queue that it is in.
        let is_overdue = gap.is_some() && stood_for >= waits;
        let drops_packs = keeps_packs.is_zero() || gap.is_some() && stood_for >= keeps_packs;
        // A refusal for lateness needs no earlier nonce.
        for parked in window.take_parked_if(|it| is_overdue || it.is_late(self.turn.unix_ms)) {
            let mut parcel = parked.parcel;
            (parcel.label.overdue_for, parcel.label.since) = (gap.filter(|_| is_overdue), self.now);
            let turn = self.intake.queue.turn_after(0, parcel.label.cost);
            self.intake.queue.push(parcel, turn, false);
        }
        let is_late = |job: &Job| job.transaction.check_deadline(self.turn.unix_ms).is_err();
        let mut to_judge =
            Vec::from_iter(window.held(NONCES_MAX).filter_map(|it| it.take_held_if(is_late)));
        let mut holds_any = window.has_parked();
        for custody in window.held(NONCES_MAX) {
            // Like any verdict, it comes from the state.
            if let Some(mut job) = custody.take_held_if(|_| is_overdue) {
                job.label.overdue_for = gap;
                to_judge.push(job);
                continue;
            }
            holds_any = true;
            match custody {
                Custody::Held(job) if drops_packs => self.intake.drop_pack(job, &mut self.origins),
                _ => break,
            }
        }
        let deadline = Some(window.moved_at + waits).filter(|at| *at > self.now);
        let next = deadline.unwrap_or(Duration::MAX).min(self.now + REVIEW_INTERVAL);
        window.review_at = holds_any.then_some(next);
        self.reviews.extend(window.review_at.map(|at| Reverse((at, index))));
        to_judge.into_iter().for_each(|job| self.lend(job, Order::Run));
    }

    /// Takes a window's next jobs that need warming again, so that their reads overlap. If the job
    /// before them `lacks_code`, theirs is likely to have gone too.
    pub(crate) fn take_cold(
        &mut self,
        window: usize,
        lacks_code: bool,
        fresh_from: u64,
    ) -> Vec<Box<Job>> {
        let is_cold = |job: &Job| {
            let is_stale = job.forecast.is_dropped() || job.label.seen_at < fresh_from;
            job.tier != Tier::Slow && (is_stale || lacks_code && job.codes > 0)
        };
        let mut codes = 0;
        let is_near = |custody: &&mut Custody| {
            codes += custody.held().map_or(0, |job| job.codes);
            !lacks_code || codes <= REWARMED_CODES_MAX
        };
        let window = self.windows.get(window).expect("it has just had a turn");
        window
            .held(REWARMED_MAX)
            .take_while(is_near)
            .filter_map(|it| it.take_held_if(is_cold))
            .collect()
    }
}
