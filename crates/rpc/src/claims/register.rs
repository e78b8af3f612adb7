//! The leader's record of which call holds each hash. It lives in memory, for seconds.

use std::collections::VecDeque;
use std::time::Duration;

use alloy_primitives::B256;
use alloy_primitives::map::{Entry, HashMap};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::limits::SUBMIT_TIMEOUT;

/// Equal bytes this soon after a payment are an error, and later they are a retry. ethers caches a
/// nonce for an eighth of it.
pub(super) const REPEAT_WINDOW: Duration = Duration::from_secs(2);
/// Longer than a payment takes, so that one review is enough for nearly every key.
const REVIEW_SLACK: Duration = Duration::from_millis(200);
/// Covers 200,000 plain sends a second, in about 70 MB. Past it they are refused as overload.
const HOLDERS_MAX: usize = 448 << 10;

/// A step, a transaction's hash, and the number that its call drew. Repeating one changes nothing.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Ask(pub(super) Step, pub(super) B256, pub(super) u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Step {
    /// The call is about to submit.
    Open,
    /// It was first under an earlier leader.
    Renew,
    /// It was not first, but takes over if that call has failed.
    Inherit,
    /// It was first, and has been given the hash.
    Keep,
    /// It has failed, or its client has gone.
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    First,
    /// Another call holds the hash.
    Taken,
    /// It was committed within the window, and before this call submitted it.
    Applied,
    /// There is no room to say.
    Full,
}

/// Half a hash, which nobody can match to another's transaction.
type Key = [u8; 16];

#[derive(Default)]
pub(super) struct Register {
    holders: HashMap<Key, Holder>,
    /// Each key once, with when to look at it next.
    reviews: VecDeque<(Instant, Key)>,
    /// The last term in which it was used, and the head at that term's first use.
    began: Option<(u64, u64)>,
}

struct Holder {
    /// `None` once released.
    ticket: Option<u64>,
    until: Instant,
}

impl Register {
    pub fn first_head(&mut self, term: u64, head: u64) -> u64 {
        self.began.take_if(|(last, _)| *last != term);
        self.began.get_or_insert((term, head)).1
    }

    pub fn decide(
        &mut self,
        &Ask(step, hash, ticket): &Ask,
        now: Instant,
        just_applied: impl Fn(B256) -> bool,
    ) -> Standing {
        if matches!(step, Step::Open) && just_applied(hash) {
            return Standing::Applied;
        }
        let key = *hash.0.first_chunk().expect("a hash is longer than a key");
        // Long enough for a call whose node dies to have timed out.
        let taking = Holder { ticket: Some(ticket), until: now + SUBMIT_TIMEOUT + REPEAT_WINDOW };
        let (full, may_start) =
            (self.holders.len() >= HOLDERS_MAX, matches!(step, Step::Open | Step::Renew));
        let holder = match self.holders.entry(key) {
            Entry::Occupied(holder) => holder.into_mut(),
            Entry::Vacant(_) if !may_start => return Standing::Taken,
            Entry::Vacant(_) if full => return Standing::Full,
            Entry::Vacant(place) => {
                self.reviews.push_back((now + REPEAT_WINDOW + REVIEW_SLACK, key));
                place.insert(taking);
                return Standing::First;
            }
        };
        let own = holder.ticket == Some(ticket);
        let free = holder.ticket.is_none() || may_start && now >= holder.until;
        *holder = match step {
            Step::Keep if own => Holder { until: now + REPEAT_WINDOW, ..taking },
            Step::Release if own => Holder { ticket: None, until: now + REPEAT_WINDOW },
            Step::Open | Step::Renew | Step::Inherit if own || free => taking,
            _ => return Standing::Taken,
        };
        Standing::First
    }

    pub fn expire(&mut self, now: Instant) {
        while let Some((_, key)) = self.reviews.pop_front_if(|(due, _)| *due <= now) {
            match self.holders.entry(key) {
                Entry::Occupied(holder) if holder.get().until <= now => _ = holder.remove(),
                _ => self.reviews.push_back((now + REPEAT_WINDOW + REVIEW_SLACK, key)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Standing::{First, Full, Taken};
    use super::Step::{Inherit, Keep, Open, Release, Renew};
    use super::*;

    /// Each row is a time in milliseconds, a step, a ticket and the answer expected.
    fn play(rows: &[(u64, Step, u64, Standing)]) {
        let (mut register, start) = (Register::default(), Instant::now());
        for (row, &(ms, step, ticket, expected)) in rows.iter().enumerate() {
            let now = start + Duration::from_millis(ms);
            register.expire(now);
            let standing = register.decide(&Ask(step, B256::ZERO, ticket), now, |_| false);
            assert_eq!(standing, expected, "row {row}");
        }
    }

    #[test]
    fn a_hash_is_held_while_its_call_waits_and_for_the_window_after() {
        play(&[
            (0, Open, 1, First),
            (1, Open, 1, First),
            (9_000, Open, 2, Taken),
            (9_001, Release, 2, Taken),
            (9_500, Keep, 1, First),
            (9_501, Inherit, 2, Taken),
            (11_400, Open, 3, Taken),
            (11_600, Open, 4, First),
        ]);
    }

    #[test]
    fn one_other_call_takes_over_from_one_that_failed() {
        play(&[
            (0, Open, 1, First),
            (1, Open, 2, Taken),
            (2, Release, 1, First),
            (3, Inherit, 2, First),
            (4, Inherit, 3, Taken),
        ]);
    }

    #[test]
    fn a_leader_with_no_record_credits_only_a_call_that_was_first_and_only_once() {
        play(&[(0, Inherit, 2, Taken), (1, Renew, 1, First), (2, Open, 3, Taken)]);
        play(&[(0, Open, 3, First), (1, Renew, 1, Taken)]);
    }

    #[test]
    fn a_full_register_says_so_and_empties_with_time() {
        let (mut register, now) = (Register::default(), Instant::now());
        let ask = |n: usize| Ask(Open, B256::right_padding_from(&n.to_le_bytes()), 1);
        assert!((0..HOLDERS_MAX).all(|n| register.decide(&ask(n), now, |_| false) == First));
        assert_eq!(register.decide(&ask(HOLDERS_MAX), now, |_| false), Full);
        register.expire(now + SUBMIT_TIMEOUT + REPEAT_WINDOW);
        assert!(register.holders.is_empty() && register.reviews.is_empty());
    }
}
