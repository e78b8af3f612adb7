//! How fast the state is scanned for new sums while others serve.
//!
//! Even at the lowest priority a scan slows a busy node: it shares cores with the pipeline's
//! hyperthreads, and leaves its wake-ups no idle one. But it must not dawdle either: its snapshot
//! keeps every file that merges have replaced since it began.

use std::thread;
use std::time::{Duration, Instant};

use forewarn_types::process_cpu_time;

/// A scan rests after this many entries, or about a millisecond.
pub(super) const STRIDE: usize = 4096;
/// Also the time over which the node's use of its cores is measured.
const REST: Duration = Duration::from_millis(50);
/// The share of its cores that a node may use, scan included, before they stop being spare.
const SPARE_BELOW: f32 = 0.6;

/// How soon the sums are needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// They get the cores that are spare.
    Soon,
    /// Payments wait for a disk that witnesses would relieve.
    Now,
}

/// One thread's pace.
pub(super) struct Pace {
    cores: f32,
    looked_at: Instant,
    used: Duration,
    crowded: bool,
}

impl Default for Pace {
    fn default() -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from) as f32;
        Self { cores, looked_at: Instant::now(), used: process_cpu_time(), crowded: false }
    }
}

impl Pace {
    /// Follows each stride.
    pub fn rest(&mut self, urgency: Urgency) {
        match urgency {
            Urgency::Soon if self.is_crowded(Instant::now(), process_cpu_time) => {
                thread::sleep(REST)
            }
            Urgency::Soon | Urgency::Now => {}
        }
    }

    fn is_crowded(&mut self, now: Instant, used: impl FnOnce() -> Duration) -> bool {
        let elapsed = now - self.looked_at;
        if elapsed >= REST {
            let used = used();
            self.crowded = (used - self.used).div_duration_f32(elapsed) > self.cores * SPARE_BELOW;
            (self.looked_at, self.used) = (now, used);
        }
        self.crowded
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_spare_while_the_node_leaves_many_of_them_idle() {
        let (mut now, mut used) = (Instant::now(), Duration::ZERO);
        let mut pace = Pace { cores: 8.0, looked_at: now, used, crowded: false };
        let crowded = [4, 6, 5, 3].map(|busy_cores| {
            (now, used) = (now + REST, used + REST * busy_cores);
            pace.is_crowded(now, || used)
        });
        assert_eq!(crowded, [false, true, true, false]);
    }
}
