//! Jobs that wait in their windows for earlier nonces. Eight followers reorder one sender's
//! transactions, so a gap usually closes within milliseconds. A job waits for as long as its sender
//! makes progress.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use forewarn_protocol::cost::Tier;

use super::Leader;
use super::admission::{Cause, Outcome};
use super::job::Job;
use super::windows::NONCES_MAX;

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

impl Leader {
    pub(crate) fn hold(&mut self, mut job: Box<Job>) {
        let seat = job.label.seat;
        if !self.intake.has_room_to_hold(&job.label) {
            job.drop_pack(&mut self.intake, &mut self.origins, &mut self.pending);
        }
        self.windows.place(seat).expect("it has just had its turn").held = Some(job);
        if self.windows.is_stranded(seat) {
            return self.end(seat, Outcome::Dropped(Cause::EarlierNonce));
        }
        self.windows.recount(seat);
        self.plan_review(seat.window);
    }

    pub(crate) fn plan_review(&mut self, index: usize) {
        let window = self.windows.get(index).expect("it has a place");
        if window.review_at.is_none() {
            let at = self.now + REVIEW_INTERVAL;
            (window.moved_at, window.review_at) = (self.now, Some(at));
            self.reviews.push(Reverse((at, index)));
        }
    }

    pub(crate) fn review_holds(&mut self) {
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
        for parked in window.take_parked_if(|it| is_overdue || it.is_late(self.unix_ms)) {
            let mut parcel = parked.parcel;
            (parcel.label.overdue_for, parcel.label.since) = (gap.filter(|_| is_overdue), self.now);
            let turn = self.intake.queue.turn_after(0, parcel.label.cost);
            self.intake.queue.push(parcel, turn, false);
        }
        let is_late = |job: &mut Box<Job>| job.transaction.check_deadline(self.unix_ms).is_err();
        let late = window.held(NONCES_MAX).filter_map(|held| held.take_if(is_late));
        late.for_each(|job| self.ready.push(job));
        let mut holds_any = window.has_parked();
        for held in window.held(NONCES_MAX) {
            if is_overdue {
                // Like any verdict, it comes from the state.
                let mut job = held.take().expect("it is held");
                job.label.overdue_for = gap;
                self.ready.push(job);
                continue;
            }
            holds_any = true;
            if !drops_packs {
                break;
            }
            let job = held.as_mut().expect("it is held");
            job.drop_pack(&mut self.intake, &mut self.origins, &mut self.pending);
        }
        let deadline = Some(window.moved_at + waits).filter(|at| *at > self.now);
        let next = deadline.unwrap_or(Duration::MAX).min(self.now + REVIEW_INTERVAL);
        window.review_at = holds_any.then_some(next);
        self.reviews.extend(window.review_at.map(|at| Reverse((at, index))));
    }

    /// Takes a window's next jobs that need warming again, so that their reads overlap. If the job
    /// before them `lacks_code`, theirs is likely to have gone too.
    pub(crate) fn take_cold(&mut self, window: usize, lacks_code: bool) -> Vec<Box<Job>> {
        let fresh_from = self.pending.fresh_from();
        let is_cold = |job: &mut Box<Job>| {
            let is_stale = job.pack.is_none() || job.label.seen_at < fresh_from;
            job.tier != Tier::Slow && (is_stale || lacks_code && job.codes > 0)
        };
        let mut codes = 0;
        let is_near = |held: &&mut Option<Box<Job>>| {
            codes += held.as_ref().map_or(0, |job| job.codes);
            !lacks_code || codes <= REWARMED_CODES_MAX
        };
        let window = self.windows.get(window).expect("it has just had a turn");
        window
            .held(REWARMED_MAX)
            .take_while(is_near)
            .filter_map(|held| held.take_if(is_cold))
            .collect()
    }
}
