//! How long a load balancer has had a request, by its own clock alone.
//!
//! It stamps each request as it comes, and each health check as it sends it. So a stamp that lags more than
//! its recent ones has been held up by the difference, however wrong that clock is. Only a health check is
//! sure to be prompt. Without one, every stamp may have been held up by as much as the clock is ahead.
//!
//! A clock that is set back makes every stamp lag. That ends once its checks have lagged evenly for some seconds,
//! for the stamps that are later than any from before the step.

use std::collections::HashMap;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use forewarn_types::Moment;
use parking_lot::Mutex;

use crate::attempt::{SEARCH_MAX, Stamp};

/// A stamp counts for one to two of these, so that a clock which is set back is believed again.
/// With less, a request that was stamped before such a step could still come, and pass for prompt.
const PERIOD_MS: u64 = SEARCH_MAX.as_millis() as u64;
/// Checks are even while they lag alike within the first time, and come within the second of each other.
const EVEN_MS: (u128, u64) = (250, 3_000);
/// No queue holds them up evenly for so long.
const EVEN_MS_MIN: u64 = 10_000;
/// The health checks of further ones are not noted.
const BALANCERS_MAX: usize = 1024;

/// By address, so that no other sender's stamps cast doubt on a balancer's requests.
#[derive(Default)]
pub(super) struct Clocks(Mutex<HashMap<Option<IpAddr>, Clock>>);

struct Clock {
    since_ms: u64,
    /// When it last stamped a health check.
    checked_ms: u64,
    /// The most that its stamps were ahead of the steady clock, in this period and in the last.
    leads_ms: [i128; 2],
    even: Even,
}

/// A balancer's last checks, as far back as they are even.
struct Even {
    since_ms: u64,
    /// The most that those, and the requests among them, were ahead.
    lead_ms: i128,
    /// The latest stamp that it can have made before them.
    earlier_ms: i128,
}

impl Clock {
    fn new(lead_ms: i128, now_ms: u64) -> Self {
        let even = Even { since_ms: now_ms, lead_ms, earlier_ms: lead_ms + i128::from(now_ms) };
        Self { since_ms: now_ms, checked_ms: now_ms, leads_ms: [lead_ms; 2], even }
    }

    fn note_check(&mut self, lead_ms: i128, now_ms: u64) {
        if lead_ms.abs_diff(self.even.lead_ms) > EVEN_MS.0 || now_ms > self.checked_ms + EVEN_MS.1 {
            let earlier_ms = self.leads_ms[0].max(self.leads_ms[1]) + i128::from(now_ms);
            self.even = Even { since_ms: now_ms, lead_ms, earlier_ms };
        }
        (self.checked_ms, self.even.lead_ms) = (now_ms, self.even.lead_ms.max(lead_ms));
    }

    fn is_known(&self, now_ms: u64) -> bool {
        now_ms < self.checked_ms + 2 * PERIOD_MS
    }
}

/// What a stamp is on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stamped {
    Check,
    Request,
}

impl Clocks {
    /// Takes a stamp that has just been read.
    pub fn note(&self, balancer: Option<IpAddr>, on: Stamped, time_ms: u64) -> Stamp {
        let (now, age) = (Instant::now(), self.age(balancer, on, time_ms, Moment::now().steady_ms));
        Stamp { time_ms, made: now.checked_sub(age).unwrap_or(now) }
    }

    fn age(&self, balancer: Option<IpAddr>, on: Stamped, time_ms: u64, now_ms: u64) -> Duration {
        let (mut clocks, lead_ms) = (self.0.lock(), i128::from(time_ms) - i128::from(now_ms));
        if on == Stamped::Check {
            if clocks.len() >= BALANCERS_MAX && !clocks.contains_key(&balancer) {
                clocks.retain(|_, clock| clock.is_known(now_ms));
            }
            if clocks.len() < BALANCERS_MAX || clocks.contains_key(&balancer) {
                let clock = clocks.entry(balancer).or_insert(Clock::new(lead_ms, now_ms));
                clock.note_check(lead_ms, now_ms);
            }
        }
        let known = clocks.get_mut(&balancer).filter(|clock| clock.is_known(now_ms));
        let Some(Clock { since_ms, leads_ms: [this, last], even, checked_ms }) = known else {
            return SEARCH_MAX;
        };
        // The last period's stay after any silence, since a pause makes every stamp late.
        if now_ms >= *since_ms + PERIOD_MS {
            (*since_ms, *last, *this) = (now_ms, *this, lead_ms);
        }
        *this = lead_ms.max(*this);
        let is_even =
            *checked_ms >= even.since_ms + EVEN_MS_MIN && now_ms <= *checked_ms + EVEN_MS.1;
        let mut most_ms = (*this).max(*last);
        if i128::from(time_ms) > even.earlier_ms {
            even.lead_ms = even.lead_ms.max(lead_ms);
            most_ms = if is_even { most_ms.min(even.lead_ms) } else { most_ms };
        }
        Duration::from_millis((most_ms - lead_ms).min(PERIOD_MS.into()) as u64)
    }
}

#[cfg(test)]
impl Clocks {
    fn age_ms(&self, host: u32, on: Stamped, time_ms: u64, now_ms: u64) -> u128 {
        self.age(Some(IpAddr::V4(host.into())), on, time_ms, now_ms).as_millis()
    }
}

#[test]
fn a_stamp_is_as_old_as_the_recent_ones_of_its_balancer_show() {
    let clocks = Clocks::default();
    let age = |host, time_ms, now_ms| clocks.age_ms(host, Stamped::Check, time_ms, now_ms);
    assert_eq!([age(1, 9_000, 0), age(2, u64::MAX, 0), age(1, 9_500, 3_500)], [0, 0, 3_000]);
    // A pause.
    assert_eq!(age(1, 104_000, 100_000), 5_000);
    // Its clock was set back.
    assert_eq!([age(1, 120_000, 120_000), age(1, 130_000, 130_000)], [9_000, 4_000]);
    assert_eq!(age(1, 160_000, 160_000), 0);

    (3..5_000).for_each(|host| _ = age(host, 0, 160_000));
    assert_eq!(clocks.0.lock().len(), BALANCERS_MAX);
    assert_eq!(clocks.age_ms(4_999, Stamped::Request, 0, 160_000), 30_000);
    assert_eq!(age(1, 160_000, 161_000), 1_000);
    assert_eq!([age(0, 0, 220_000), age(0, 0, 222_000)], [0, 2_000]);
}

#[test]
fn a_requests_stamp_counts_only_while_its_balancer_stamps_health_checks() {
    let clocks = Clocks::default();
    let age = |host, time_ms, now_ms| clocks.age_ms(host, Stamped::Request, time_ms, now_ms);
    assert_eq!([age(1, 0, 0), age(1, 1_000, 1_000)], [30_000; 2]);
    clocks.age_ms(1, Stamped::Check, 2_000, 2_000);
    assert_eq!([age(1, 2_500, 3_000), age(2, 3_000, 3_000)], [500, 30_000]);
    assert_eq!([age(1, 61_000, 61_000), age(1, 62_000, 62_000)], [0, 30_000]);
}

#[test]
fn a_request_that_is_held_up_while_its_balancers_clock_is_put_right_keeps_its_age() {
    let clocks = Clocks::default();
    let age = |time_ms, now_ms| clocks.age_ms(1, Stamped::Check, time_ms, now_ms);
    assert_eq!(age(25_000, 0), 0);
    // Only health checks get through.
    (1..25).for_each(|second| _ = age(second * 1000, second * 1000));
    assert_eq!(age(25_000, 25_000), 25_000);
}

#[test]
fn a_balancer_whose_clock_was_set_back_is_believed_once_it_has_passed_its_old_stamps() {
    let clocks = Clocks::default();
    let age = |time_ms, now_ms| clocks.age_ms(1, Stamped::Check, time_ms, now_ms);
    assert_eq!(age(20_000, 0), 0);
    for second in 1..=55 {
        // No request from before the step has a stamp past 21 s.
        assert_eq!(age(second * 1000, second * 1000), if second > 21 { 0 } else { 20_000 });
    }
    assert_eq!(clocks.age_ms(1, Stamped::Request, 52_000, 55_000), 3_000);
}

#[test]
fn checks_that_a_pause_has_held_up_do_not_pass_for_a_clock_that_was_set_back() {
    let clocks = Clocks::default();
    let age = |time_ms, now_ms| clocks.age_ms(1, Stamped::Check, time_ms, now_ms);
    assert_eq!(age(0, 0), 0);
    // Each waits for 4 s, and the node reads only that often.
    assert!((0..6).all(|turn| age(turn * 4_000, (turn + 1) * 4_000) == 4_000));
}
