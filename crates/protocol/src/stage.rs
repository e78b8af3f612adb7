//! The parts of a transaction's time that are spent off the executor, whose own are in its tallies.

use std::time::Duration;

use metrics::{Counter, counter};

pub struct Stage(Counter);

impl Stage {
    pub fn new(name: &'static str) -> Self {
        Self(counter!("forewarn_stage_microseconds_total", "stage" => name))
    }

    /// Each of `transactions` has spent `time` in it.
    pub fn add(&self, time: Duration, transactions: usize) {
        if transactions > 0 {
            self.0.increment((time.as_nanos() as u64).saturating_mul(transactions as u64) / 1000);
        }
    }
}
