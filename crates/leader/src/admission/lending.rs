//! Jobs that the executor has, and its reports of them.

use std::time::Duration;

use alloy_primitives::Address;

use super::Admission;
use super::custody::Custody;
use super::rule::Outcome;
use crate::exchange::{Order, Report, Seat};
use crate::job::{Job, Label};

impl Admission {
    /// Gives the executor a job, unless it has ended.
    pub(crate) fn lend(&mut self, mut job: Box<Job>, order: impl FnOnce(Box<Job>) -> Order) {
        let Some(follows_rival) = self.windows.lend(job.label.seat) else {
            return self.free(&mut job);
        };
        job.follows_rival = follows_rival;
        self.orders.push(order(job));
    }

    /// Empties a batch that left the executor `at` that time.
    pub fn take(&mut self, reports: &mut Vec<Report>, at: Duration) {
        self.now = self.now.max(at);
        for report in reports.drain(..) {
            match report {
                Report::Applied(label) => {
                    let next = label.seat.nonce + 1;
                    self.decided(label, Some(next), Outcome::Applied);
                }
                Report::Judged(label, next) => self.decided(label, next, Outcome::Judged),
                Report::Early(job, next) => {
                    self.advance_sender(&job.label.sender, next);
                    self.take_back(job, Self::hold);
                }
                Report::Cold { job, lacks_code, fresh_from } => {
                    self.take_back(job, |own, job| own.cool(job, lacks_code, fresh_from));
                }
                Report::OutOfTime(job) => self.take_back(job, Self::move_up),
                Report::Shed(job, cause) => self.take_back(job, |own, job| own.shed(job, cause)),
                Report::Unwanted(job) => {
                    self.take_back(job, |_, _| unreachable!("it was recalled"))
                }
                Report::Recalled(seat) => self.end_recalled(seat),
                Report::Advanced(address, next) => self.advance_sender(&address, next),
                Report::Used { node, hinted, used } => self.origins.get(node).settle(hinted, used),
                Report::Reached(share, cost) => self.intake.dispatched[share] -= u64::from(cost.0),
                Report::Grown { pool, from, to } => {
                    self.intake.pack_bytes[pool] = self.intake.pack_bytes[pool] - from + to;
                }
                Report::Pinned(block) => _ = self.intake.pins.add(block),
                Report::Serial(seat) if self.recalled.contains_key(&seat) => {}
                Report::Serial(seat) => self.set_aside(seat),
                Report::Reply(source, reply) => self.origins.reply(source, reply),
                Report::Cut => self.flight.cut(self.now),
                Report::Passed => self.flight.pass(self.now),
                Report::Turn(turn) => self.turn = turn,
            }
        }
    }

    /// Ends a job that has its result or its verdict, which goes before any recall.
    fn decided(&mut self, mut label: Label, next: Option<u64>, outcome: Outcome) {
        if self.forget(label.seat) {
            self.announce(label.source, outcome);
            next.into_iter().for_each(|next| self.advance_sender(&label.sender, next));
        } else {
            next.into_iter().for_each(|next| self.advance(label.seat.window, next));
            self.end(label.seat, outcome);
        }
        self.free_label(&mut label);
    }

    /// Passes a job that has not run to `route`, unless it has ended.
    fn take_back(&mut self, mut job: Box<Job>, route: impl FnOnce(&mut Self, Box<Job>)) {
        let seat = job.label.seat;
        self.intake.leave_pool(&mut job.label);
        self.end_recalled(seat);
        if self.forget(seat) {
            return self.free(&mut job);
        }
        self.windows.place(seat).expect("only a recall ends a lent job").custody = Custody::Intake;
        route(self, job);
    }

    /// If that job was recalled, it is now certain not to run.
    pub(crate) fn end_recalled(&mut self, seat: Seat) {
        if let Some((source, outcome)) = self.recalled.get_mut(&seat).and_then(Option::take) {
            self.announce(source, outcome);
        }
    }

    /// For a job that the executor no longer has. Returns whether it was recalled.
    fn forget(&mut self, seat: Seat) -> bool {
        let was_recalled = !self.recalled.is_empty() && self.recalled.remove(&seat).is_some();
        if was_recalled {
            self.orders.push(Order::Forget(seat));
        }
        was_recalled
    }

    fn advance_sender(&mut self, sender: &Address, next: u64) {
        self.windows.of(sender).into_iter().for_each(|window| self.advance(window, next));
    }

    pub(crate) fn advance(&mut self, window: usize, next: u64) {
        self.windows.advance(window, next, self.now, |job| self.orders.push(Order::Release(job)));
    }
}
