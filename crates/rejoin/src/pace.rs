//! Holds background work to a rate.

use std::time::{Duration, Instant};

/// The most that time spent on other things may be made up for by a burst.
const CREDIT_MAX: Duration = Duration::from_millis(20);

pub struct Pace {
    bytes_per_second: u64,
    /// When the bytes so far have been paid for.
    due: Instant,
}

impl Pace {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), due: Instant::now() }
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second as f64)
    }

    /// Sleeps as long as moving `bytes` should take, less the time that it did take.
    pub fn pay(&mut self, bytes: u64) {
        let now = Instant::now();
        self.due = self.due.max(now - CREDIT_MAX) + self.time_for(bytes);
        // Small debts add up to one sleep.
        if self.due > now + CREDIT_MAX / 4 {
            std::thread::sleep(self.due - now);
        }
    }
}
