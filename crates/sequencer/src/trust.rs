//! Which predictions have earned a disk read.
//!
//! Every cold key that someone predicts is a [`Claim`], and execution later shows whether it was
//! used. Scores are kept for each predictor, and within it for each *site*: the n-th key of one
//! kind of call. So one key that is always wrong, such as a slot that a hot value picks, stops
//! being read while the rest of the hint is followed. Claims that are not followed are scored
//! all the same, which is how trust comes back at no cost in reads.
//!
//! Scores only steer reads, so lost updates and colliding sites are harmless.

use std::sync::atomic::{AtomicI16, Ordering::Relaxed};

use forewarn_speculation::Call;
use forewarn_types::Key;
use metrics::{Counter, counter};

const SITES: usize = 2048;
/// Sites of one call. Later keys share the last.
const ORDINALS: usize = 48;
/// One in this many hints from a distrusted follower is scored, and as many of the calls whose
/// rehearsals tend to fall are rehearsed.
pub(crate) const PROBATION_SAMPLE: usize = 8;

/// Ordinal 0 of every call is taken by its score for completeness.
fn site(call: Call, ordinal: usize) -> usize {
    (call.0 as usize).wrapping_add(ordinal) % SITES
}

/// A running score. It gains 1 for a hit and loses `PENALTY` for a miss, so it stays positive while
/// fewer than one in `PENALTY + 1` are misses. `LIMIT` sets how soon it changes its mind.
#[derive(Default)]
struct Score<const PENALTY: i16, const LIMIT: i16>(AtomicI16);

impl<const PENALTY: i16, const LIMIT: i16> Score<PENALTY, LIMIT> {
    fn good(&self) -> bool {
        self.0.load(Relaxed) >= 0
    }

    fn record(&self, hit: bool) {
        let old = self.0.load(Relaxed);
        let new = (old + if hit { 1 } else { -PENALTY }).clamp(-LIMIT, LIMIT);
        // At the limit nothing is stored, so that the warmers' cache lines stay shared.
        if new != old {
            self.0.store(new, Relaxed);
        }
    }
}

/// The kinds of call whose rehearsals usually stand. The others write something hot.
pub(crate) struct Prospects(Vec<Score<1, 64>>);

impl Prospects {
    pub fn new() -> Self {
        Self((0..SITES).map(|_| Score::default()).collect())
    }

    pub fn are_good(&self, call: Call) -> bool {
        self.0[site(call, 0)].good()
    }

    pub fn record(&self, call: Call, stood: bool) {
        self.0[site(call, 0)].record(stood);
    }
}

/// A prediction that a cold key will be read.
pub(crate) struct Claim {
    pub key: Key,
    site: u16,
    /// Whether the site was in good standing. Only such claims count for or against the predictor.
    credible: bool,
    /// Whether a read was spent on it.
    pub followed: bool,
}

/// The record of one predictor: a follower, the leader's own speculation, or its scouts.
pub(crate) struct Trust {
    overall: Score<10, 250>,
    sites: Vec<Score<6, 48>>,
    used: Counter,
    wasted: Counter,
    ignored: Counter,
}

impl Trust {
    pub fn new(predictor: &str) -> Self {
        let outcome = |outcome: &'static str| {
            let follower = predictor.to_owned();
            counter!("forewarn_hint_keys_total", "follower" => follower, "outcome" => outcome)
        };
        Self {
            overall: Score::default(),
            sites: (0..SITES).map(|_| Score::default()).collect(),
            used: outcome("used"),
            wasted: outcome("wasted"),
            ignored: outcome("ignored"),
        }
    }

    /// Whether this predictor's hints are followed at all.
    pub fn is_trusted(&self) -> bool {
        self.overall.good()
    }

    /// Whether its hints for this call tend to name everything that is cold.
    pub fn suffices(&self, call: Call) -> bool {
        self.sites[site(call, 0)].good()
    }

    /// Notes a prediction. It is followed if `affordable` and its site is in good standing.
    pub fn claim(&self, call: Call, ordinal: usize, key: Key, affordable: bool) -> Claim {
        let site = site(call, 1 + ordinal.min(ORDINALS));
        let credible = self.sites[site].good();
        Claim { key, site: site as u16, credible, followed: credible && affordable }
    }

    /// Scores predictions by the keys that execution really read.
    pub fn settle(&self, claims: &[Claim], reads: &[Key]) {
        let (mut used, mut wasted) = (0, 0);
        for claim in claims {
            let hit = reads.contains(&claim.key);
            self.sites[usize::from(claim.site)].record(hit);
            if claim.credible {
                self.overall.record(hit);
            }
            used += u64::from(claim.followed && hit);
            wasted += u64::from(claim.followed && !hit);
        }
        let ignored = claims.len() as u64 - used - wasted;
        for (counter, count) in
            [(&self.used, used), (&self.wasted, wasted), (&self.ignored, ignored)]
        {
            if count > 0 {
                counter.increment(count);
            }
        }
    }

    /// Scores whether following a hint left nothing else to read.
    pub fn settle_sufficiency(&self, call: Call, sufficed: bool) {
        self.sites[site(call, 0)].record(sufficed);
    }
}
