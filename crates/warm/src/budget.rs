//! How long a run may take.

use std::mem::take;
use std::time::Duration;

/// Runs that get no second try after one has failed, so that costly calls gain little by them.
const REST_RUNS: u8 = 16;

/// A limit on a thread's CPU time, from when it is first asked.
pub struct Budget {
    limit: Duration,
    end: Option<Duration>,
}

impl Budget {
    pub fn new(limit: Duration) -> Self {
        Self { limit, end: None }
    }

    pub fn left(&mut self, cpu_time: Duration) -> Duration {
        self.end.get_or_insert(cpu_time + self.limit).saturating_sub(cpu_time)
    }

    pub fn spent(&self, cpu_time: Duration) -> Duration {
        self.end.map_or(Duration::ZERO, |end| cpu_time.saturating_sub(end - self.limit))
    }
}

/// A thread is charged for interrupts and page faults too. One of those must not send a payment to wait
/// for seconds among costly calls, so an ordinary run that was over its time is made once more.
#[derive(Default)]
pub struct SecondTries {
    is_trying: bool,
    rest: u8,
}

impl SecondTries {
    /// Takes every ordinary run of one thread. Returns whether this one is to be made again, at once.
    pub fn repeats(&mut self, was_late: bool) -> bool {
        if take(&mut self.is_trying) {
            self.rest = if was_late { REST_RUNS } else { 0 };
        } else {
            self.is_trying = was_late && self.rest == 0;
            self.rest = self.rest.saturating_sub(1);
        }
        self.is_trying
    }
}
