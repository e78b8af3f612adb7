//! A token bucket for the whole cluster, of which every node has a copy.
//!
//! A node admits a call by its own copy, and [tells the others](super::usage), which take it from theirs. So
//! no call waits for another node, and a client gets its whole rate however it spreads its calls. Nodes that
//! spend the same tokens at once all fall into debt, and refuse until that is repaid.

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// Calls are told at once when they come to this share of what is left. All nodes together then hide less
/// than what is left, and a client within its quota is seldom told early.
const UNTOLD_SHARE_MAX: f64 = 1.0 / 16.0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Payments,
    Reads,
}

impl Kind {
    pub const ALL: [Self; 2] = [Self::Payments, Self::Reads];

    pub fn name(self) -> &'static str {
        ["payments", "reads"][self as usize]
    }
}

#[derive(Default)]
pub(crate) struct Quota {
    /// Also what the bucket holds. 0 for no limit.
    per_second: AtomicU32,
    bucket: Mutex<Bucket>,
}

#[derive(Default)]
struct Bucket {
    /// The tokens that it lacked at that time.
    spent: f64,
    at: Option<Instant>,
    untold: u32,
}

pub(crate) enum Verdict {
    Admitted { is_urgent: bool },
    Refused { wait: Duration, per_second: u32 },
}

impl Quota {
    /// A new rate starts with a full bucket, or a second of a high one could be hours of debt at a low one.
    pub(super) fn set(&self, per_second: Option<NonZeroU32>) {
        let per_second = per_second.map_or(0, u32::from);
        if self.per_second.swap(per_second, Relaxed) != per_second {
            *self.bucket.lock() = Bucket::default();
        }
    }

    /// `None` if there is no limit.
    fn refilled(&self) -> Option<(f64, MutexGuard<'_, Bucket>)> {
        let rate = f64::from(NonZeroU32::new(self.per_second.load(Relaxed))?.get());
        let (mut bucket, now) = (self.bucket.lock(), Instant::now());
        let rested = bucket.at.replace(now).map_or(0.0, |at| (now - at).as_secs_f64());
        bucket.spent = (bucket.spent - rested * rate).max(0.0);
        Some((rate, bucket))
    }

    /// For a call that comes after so many `refused` ones of its batch. It never passes those, whose nonces
    /// it may need, and its wait covers them.
    pub fn take(&self, refused: u32) -> Verdict {
        let Some((rate, mut bucket)) = self.refilled() else {
            return Verdict::Admitted { is_urgent: false };
        };
        let left = rate - bucket.spent - f64::from(refused + 1);
        if left < 0.0 || refused > 0 {
            let wait = Duration::from_secs_f64((-left / rate).max(0.0));
            return Verdict::Refused { wait, per_second: rate as u32 };
        }
        (bucket.spent, bucket.untold) = (bucket.spent + 1.0, bucket.untold.saturating_add(1));
        Verdict::Admitted { is_urgent: f64::from(bucket.untold) > left * UNTOLD_SHARE_MAX }
    }

    /// The calls that were admitted here since this was last asked.
    pub(super) fn take_untold(&self) -> u32 {
        self.refilled().map_or(0, |(_, mut bucket)| std::mem::take(&mut bucket.untold))
    }

    /// For calls that another node has admitted. More than two buckets are from before a change of rate.
    pub(super) fn charge(&self, calls: u32) {
        if let Some((rate, mut bucket)) = self.refilled() {
            bucket.spent += f64::from(calls).min(2.0 * rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// The calls that nine nodes admit in 20 s of a quota of 1,000. They tell each other as late as they may.
    async fn admitted(offered: impl Fn(usize, usize) -> usize) -> usize {
        let nodes: [Quota; 9] = Default::default();
        nodes.iter().for_each(|it| it.set(NonZeroU32::new(1_000)));
        let (mut admitted, mut urgent) = (0, [false; 9]);
        for ms in 0..20_000 {
            for (at, node) in nodes.iter().enumerate() {
                for _ in 0..offered(ms, at) {
                    if let Verdict::Admitted { is_urgent } = node.take(0) {
                        (admitted, urgent[at]) = (admitted + 1, urgent[at] || is_urgent);
                    }
                }
            }
            for at in 0..9 {
                if ms % 100 == 99 || ms % 5 == 4 && std::mem::take(&mut urgent[at]) {
                    let calls = nodes[at].take_untold();
                    (0..9).filter(|&it| it != at).for_each(|it| nodes[it].charge(calls));
                }
            }
            advance(Duration::from_millis(1)).await;
        }
        admitted
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_within_its_quota_is_never_refused_however_it_spreads_its_calls() {
        assert_eq!(admitted(|ms, node| usize::from(ms % 9 == node)).await, 20_000);
        assert_eq!(admitted(|_, node| usize::from(node == 0)).await, 20_000);
        let batches = |ms, node| if ms % 1_000 == 0 && ms / 1_000 % 9 == node { 990 } else { 0 };
        assert_eq!(admitted(batches).await, 19_800);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_every_node_gets_one_quota() {
        let admitted = admitted(|_, _| 10).await;
        assert!((20_000..21_500).contains(&admitted), "{admitted}");
    }
}
