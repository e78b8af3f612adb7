//! What a load balancer says of a request that it may send twice.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{Arrival, Backend};

/// Longer than a balancer looks for a node that takes a request, and than all of its tries together.
pub(crate) const SEARCH_MAX: Duration = Duration::from_secs(30);
const TRIES_MAX: Duration = Duration::from_secs(600);
/// A balancer whose clock is further ahead says nothing of how long it has had a request.
const AHEAD_MS_MAX: u64 = 1000;

/// When a request came to a balancer, from the header `Forewarn-Time`.
#[derive(Clone, Copy)]
pub(crate) struct Stamp {
    /// By the balancer's clock.
    pub time_ms: u64,
    /// By comparison with that balancer's other stamps.
    pub made: Instant,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The same for each try. A balancer that gives it also tries another node after HTTP 503.
    pub request: Option<u64>,
    /// Whether another node may have run the request, unknown to the client.
    pub is_second: bool,
    /// Tells second tries apart, since a balancer names all but the first alike.
    arrival: u32,
    /// When the request came to the balancer, by its clock. It is the same for each try.
    #[serde(default = "unsaid_time")]
    pub time_ms: Option<u64>,
}

/// For a try that a node of 0.5.0 has passed on, without the balancer's time. It counts as the newest.
pub(crate) fn unsaid_time() -> Option<u64> {
    Some(u64::MAX)
}

impl Attempt {
    /// From the headers `Forewarn-Request`, `Forewarn-Try` and `Forewarn-Time`.
    pub fn of(request: Option<&[u8]>, attempt: Option<&[u8]>, time_ms: Option<u64>) -> Self {
        let digest = |name| alloy_primitives::keccak256(name).0;
        let is_second = attempt == Some(b"again");
        Self {
            request: request
                .and_then(|name| digest(name).first_chunk().copied())
                .map(u64::from_le_bytes),
            is_second,
            arrival: if is_second { rand::random() } else { 0 },
            time_ms,
        }
    }

    /// The earliest that the request can have come to the balancer, if it `arrived` here then. Dated
    /// here, an equal payment that a dead node had held up would pass for a late repeat, and succeed too.
    ///
    /// `stamp` is by another clock, so it only adds doubt.
    pub fn began(self, arrived: Instant, stamp: Option<Stamp>, backend: &dyn Backend) -> Arrival {
        let before = |at: Instant, age| at.checked_sub(age).unwrap_or(at);
        let earliest = match stamp {
            _ if self.is_second => before(arrived, TRIES_MAX),
            Some(Stamp { time_ms, made }) => {
                let (now, now_ms) = (Instant::now(), backend.latest_time_ms());
                let age = match time_ms.saturating_sub(now_ms) > AHEAD_MS_MAX {
                    true => SEARCH_MAX,
                    false => Duration::from_millis(now_ms.saturating_sub(time_ms)),
                };
                before(now, age).min(made).clamp(before(arrived, SEARCH_MAX), arrived)
            }
            None => arrived,
        };
        Arrival { earliest, is_relayed: self.is_second || stamp.is_some(), client: 0 }
    }

    /// Whether this is the first try of the same request.
    pub fn is_first_of(self, other: Self) -> bool {
        !self.is_second && self.request == other.request
    }
}
