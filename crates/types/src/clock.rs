//! The only way to the time that goes into a block: this machine's wall clock, for as long as the
//! clocks of a majority of the members are known to agree with it.
//!
//! Timers never use it. They run on [`std::time::Instant`].

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

/// A wall clock that has moved this far against the steady one has stepped, and must be compared
/// with the others again.
const STEP_MS_MAX: u64 = 500;

/// This machine's two clocks at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    /// Unix time, which may be wrong and may step.
    pub wall_ms: u64,
    /// Since the machine booted. Unlike `Instant`, it counts the time spent suspended.
    pub steady_ms: u64,
}

impl Moment {
    pub fn now() -> Self {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let steady = crate::cpu_time::read_clock(libc::CLOCK_BOOTTIME);
        Self { wall_ms: wall.as_millis() as u64, steady_ms: steady.as_millis() as u64 }
    }

    /// The Unix time of the boot, by the wall clock. Only a step or a slew changes it.
    pub fn origin_ms(self) -> i64 {
        self.wall_ms.wrapping_sub(self.steady_ms) as i64
    }
}

/// Clones share one agreement. A new one has none.
#[derive(Clone, Debug, Default)]
pub struct AgreedClock(Arc<Agreement>);

#[derive(Debug, Default)]
struct Agreement {
    origin_ms: AtomicI64,
    /// On the steady clock.
    expires_ms: AtomicU64,
}

impl AgreedClock {
    /// Clocks this close agree. NTP keeps them within milliseconds.
    pub const TOLERANCE_MS: u64 = 2000;

    /// Unix time, or `None` while no majority is known to agree with it. It may go back a little.
    /// It takes no lock and makes no system call.
    pub fn now_ms(&self) -> Option<u64> {
        self.at(Moment::now())
    }

    pub fn at(&self, now: Moment) -> Option<u64> {
        let is_fresh = now.steady_ms < self.0.expires_ms.load(SeqCst);
        let step_ms = now.origin_ms().abs_diff(self.0.origin_ms.load(SeqCst));
        (is_fresh && step_ms <= STEP_MS_MAX).then_some(now.wall_ms)
    }

    /// A majority agrees with the wall clock as it was `at`, by evidence that holds until
    /// `expires_ms` on the steady clock.
    pub fn vouch(&self, at: Moment, expires_ms: u64) {
        self.0.origin_ms.store(at.origin_ms(), SeqCst);
        self.0.expires_ms.store(expires_ms, SeqCst);
    }

    pub fn withdraw(&self) {
        self.0.expires_ms.store(0, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_is_given_until_the_clock_steps_or_the_agreement_ends() {
        let at = |wall_ms, steady_ms| Moment { wall_ms, steady_ms };
        let clock = AgreedClock::default();
        assert_eq!(clock.at(at(900_000, 1000)), None);
        clock.vouch(at(900_000, 1000), 5000);
        assert_eq!(clock.at(at(900_100, 1100)), Some(900_100));
        assert_eq!(clock.at(at(901_100, 1100)), None, "a step forward");
        assert_eq!(clock.at(at(899_100, 1100)), None, "a step back");
        assert_eq!(clock.at(at(904_000, 5000)), None, "a pause");
        clock.withdraw();
        assert_eq!(clock.at(at(900_100, 1100)), None);
    }
}
