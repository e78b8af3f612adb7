//! The one overload rule, and the ways in which a job ends.
//!
//! A window is opened to a nonce if, with senders taking turns, that job's turn would come within the
//! [`Meter`]'s limit. Beyond that an unbroken run is [paced](super::pace), while there is room. Otherwise its
//! sender's highest nonce is refused: the job's own, unless it fills a gap.
//!
//! [`Meter`]: super::meter::Meter

use forewarn_protocol::Reply;
use forewarn_protocol::cost::{Cost, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_types::Refusal;

use super::Admission;
use super::custody::Custody;
use super::windows::{Ahead, Place};
use crate::exchange::{Cause, Order, Seat, Source};
use crate::job::Job;

/// In overload, windows are kept this much narrower than the limit. A refusal reaches its client only
/// once the rest of its batch has run, so every job that waits for long keeps other gaps open.
const ABSENT_WEIGHT_PRESSED: f32 = 3.0;

/// Paced runs never crowd the leader's memory, which would cost held jobs their packs.
const PACED_FULLNESS_MAX: f32 = 0.95;

/// How a job ends. Each has a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Outcome {
    Applied,
    /// It was refused by a verdict on the state, or on its own bytes.
    Judged,
    /// Its round is over.
    Withdrawn,
    /// Its gateway has asked for it back.
    Recalled,
    Dropped(Cause),
}

impl Admission {
    /// Applies the rule to a job that has a place. Returns its turn, unless it has lost the place.
    pub(crate) fn admit(&mut self, seat: Seat) -> Option<u64> {
        let ahead = self.windows.ahead_of(seat);
        // A job that is far ahead of its sender costs a leader with time and memory to spare nothing, and
        // a sender that is sending refused ones again may be far ahead.
        let fullness = self.meter.fullness(self.windows.backlog()).max(self.intake.fullness());
        let weight = (fullness * fullness).max(ABSENT_WEIGHT_PRESSED * self.meter.pressure());
        let wait =
            ahead.own + ahead.others.max(ahead.paced) + (ahead.absent as f32 * weight) as u64;
        let Place { cost, source, .. } = *self.windows.place(seat)?;
        if !self.windows.is_open(seat) {
            let mut is_in_time = wait <= self.meter.limit();
            if ahead.own + ahead.absent == 0 && cost.tier() == Tier::Ordinary {
                self.meter.note_newcomer(is_in_time);
                // Only where some must be refused anyway.
                if self.meter.is_refusing_newcomers() {
                    is_in_time = wait + self.origins.handicap(source.node) <= self.meter.limit();
                }
            }
            let has_room = !self.windows.is_overfull(seat);
            if has_room && is_in_time {
                self.windows.open(seat);
            } else if !(has_room && self.may_pace(seat)) && self.refuse_highest(seat) == seat {
                return None;
            }
        }
        Some(self.turn_of(&ahead, cost))
    }

    fn may_pace(&mut self, seat: Seat) -> bool {
        let has_memory = self.intake.fullness() < PACED_FULLNESS_MAX;
        self.windows.is_unbroken_run(seat, self.reach())
            && self.meter.may_pace(self.windows.total(), has_memory)
    }

    /// Its sender's part counts twice, which leaves room for senders that have yet to come.
    pub(crate) fn turn_of(&self, Ahead { own, absent, others, .. }: &Ahead, cost: Cost) -> u64 {
        self.intake.queue.turn_after(others + 2 * (own + absent), cost)
    }

    fn refuse_highest(&mut self, seat: Seat) -> Seat {
        self.meter.note_refusal();
        self.windows.get(seat.window).expect("it has a place").was_shed = true;
        let highest = self.windows.highest(seat);
        self.end(highest, Outcome::Dropped(Cause::Backlog));
        highest
    }

    /// Applies the rule again, to a job that has proved to cost more than it was charged.
    pub(crate) fn charge(&mut self, seat: Seat, cost: Cost) -> Option<u64> {
        self.windows.place(seat)?;
        self.windows.charge(seat, Some(cost), true);
        self.windows.close_at(seat);
        self.admit(seat)
    }

    /// Takes a job out of the backlog, since it waits for something other than the leader.
    pub(crate) fn set_aside(&mut self, seat: Seat) {
        self.windows.charge(seat, None, false);
    }

    /// Takes the queued payments out of the backlog, so that newcomers get a share beside them.
    pub(crate) fn pile_up(&mut self) {
        let ask = |it| self.origins.reply(it, Reply::Admitted);
        for seat in self.intake.queue.pile_up(ask) {
            if self.windows.place(seat).is_some() {
                self.set_aside(seat);
            }
        }
    }

    /// Ends a job, wherever it is, unless it has ended already.
    pub(crate) fn end(&mut self, seat: Seat, outcome: Outcome) {
        let Some(place) = self.windows.remove(seat, |job| self.orders.push(Order::Release(job)))
        else {
            return;
        };
        let (source, cost) = (place.source, place.cost);
        if matches!(outcome, Outcome::Applied | Outcome::Judged) {
            self.meter.complete(cost);
        } else if matches!(place.custody, Custody::Executor) {
            self.recalled.insert(seat, Some((source, outcome)));
            if planted::has(Bug::RefuseLent) {
                self.end_recalled(seat);
            }
            return self.orders.push(Order::Recall(seat));
        }
        self.announce(source, outcome);
        if outcome == Outcome::Applied {
            self.flight.include(cost.0.into());
            let is_single = place.came_alone && cost.tier() == Tier::Ordinary;
            self.trim.note_applied(is_single.then(|| self.now - place.came_at));
        }
        match place.custody {
            Custody::Held(mut job) => self.free(&mut job),
            Custody::Parked(mut parked) => self.free_label(&mut parked.parcel.label),
            Custody::Intake | Custody::Executor => {}
        }
    }

    /// Counts an outcome that is certain, and tells the gateway if nothing else will.
    pub(crate) fn announce(&mut self, source: Source, outcome: Outcome) {
        match outcome {
            Outcome::Applied => self.tallies.outcomes[0] += 1,
            Outcome::Judged => self.tallies.outcomes[1] += 1,
            Outcome::Withdrawn => self.tallies.outcomes[2] += 1,
            Outcome::Recalled => {
                self.tallies.outcomes[2] += 1;
                self.origins.reply(source, Reply::Dropped(Refusal::Overloaded));
            }
            Outcome::Dropped(cause) => self.turn_away(source, cause),
        }
    }

    pub(crate) fn turn_away(&mut self, source: Source, cause: Cause) {
        self.tallies.overloads[cause as usize] += 1;
        self.origins.reply(source, Reply::Dropped(cause.refusal()));
    }

    /// Ends a job that is in hand, for load.
    pub(crate) fn shed(&mut self, mut job: Box<Job>, cause: Cause) {
        self.end(job.label.seat, Outcome::Dropped(cause));
        self.free(&mut job);
    }
}
