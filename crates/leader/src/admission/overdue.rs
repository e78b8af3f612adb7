//! The bound on every wait.
//!
//! Admission goes by a guess of the leader's speed, and queues, lanes and slow threads each let other
//! work go first. So none of them bounds a job's wait in time. This does, wherever the job is, while its
//! call still waits to be told. A job's time runs from when the last of its own and its earlier nonces came.
//! For a sender in overload it runs from its own coming, since such a sender fills gaps for as long as that lasts.

use std::time::Duration;

use forewarn_protocol::planted::{self, Bug};

use super::Admission;
use super::rule::Outcome;
use crate::exchange::Cause;

/// Longer than a gap is waited for, and with the next, shorter than a call's 10 s.
const WAIT_MAX: Duration = Duration::from_secs(8);
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

impl Admission {
    /// Drops each job that is overdue, with its sender's later ones.
    pub(crate) fn end_overdue(&mut self) {
        if self.now < self.swept_at + SWEEP_INTERVAL || planted::has(Bug::WaitForEver) {
            return;
        }
        self.swept_at = self.now;
        let (now, has_payments) = (self.now, self.now < self.quiet_at);
        for index in self.windows.waiting_before(now.saturating_sub(WAIT_MAX)) {
            let mut seats = self.windows.highest_first(index);
            // Only payments keep a slow job out. Without them it ends, however slow the machine.
            if seats.pop_if(|(_, cause)| *cause != Cause::Overdue && !has_payments).is_some() {
                self.windows.get(index).expect("it was just listed").waits_since = now;
            }
            for (seat, cause) in seats {
                self.end(seat, Outcome::Dropped(cause));
            }
        }
        for (seat, cause) in self.windows.shed_before(now.saturating_sub(WAIT_MAX)) {
            self.end(seat, Outcome::Dropped(cause));
        }
    }
}
