//! The sender's choice of relays.
//!
//! A route from a relay to a follower is taken to be quick until that follower says otherwise. Routes
//! that are out of use are measured by *trials*: the relay forwards a spare. So a dead, slow or distant
//! relay delays nothing while it stays so.
//!
//! That holds only while the sender could send more copies. Once its own frames stand in a queue, it is
//! *strained*: avoiding a relay would load the rest and itself, until all seemed slow. So every
//! follower that still reports then takes its turn.

use std::collections::BTreeMap;

use forewarn_types::NodeId;

/// A route that adds more than this is not used.
const DELAY_MAX_US: u64 = 10_000;
/// A longer one counts as this, so that a few good reports open the route again.
const DELAY_HEEDED_MAX_US: u64 = 30_000;
/// Relays take turns with the quickest while they are within this of it.
const SLACK_US: u64 = 2_000;
/// A relay that has not forwarded to every follower for this long is due a trial.
const TRIAL_AFTER_US: u64 = 500_000;
/// A trial leaves its message with no real spare, so they are at least this far apart.
const TRIAL_GAP_US: u64 = 100_000;
/// A queue this long, for the whole time between two reports of most followers, is strain. Any
/// minority of the members may have queues of their own.
const STRAIN_BACKLOG_US: u64 = 10_000;
/// Strain outlasts its last sign by this, so that the routes' figures can recover from it.
const STRAIN_US: u64 = 5_000_000;
/// A follower that has missed two reports may be gone.
const HEARD_US: u64 = 500_000;

/// Who gets a piece from the sender, and to whom each of them forwards it.
#[derive(Debug, Default)]
pub struct Plan {
    pub carriers: BTreeMap<NodeId, Vec<NodeId>>,
    /// Each other follower, and the relay that it depends on.
    pub relayed: BTreeMap<NodeId, NodeId>,
}

#[derive(Default)]
pub struct Routes {
    relays: BTreeMap<NodeId, Record>,
    plans: u64,
    next_trial_us: u64,
}

#[derive(Default)]
struct Record {
    /// What going through this relay adds, for each follower that has said.
    delays_us: BTreeMap<NodeId, u64>,
    /// Until when its last report shows it alive, and its last report of a queue counts.
    heard_until_us: u64,
    strained_until_us: u64,
    /// The last plan that depended on it.
    used_in: u64,
    /// When it last forwarded to every follower.
    tried_us: u64,
}

/// What one relay could do for the followers that are left.
struct Offer {
    relay: NodeId,
    onward: Vec<NodeId>,
    mean_delay_us: u64,
}

impl Routes {
    pub fn is_strained(&self, now_us: u64, followers: &[NodeId]) -> bool {
        let records = followers.iter().filter_map(|id| self.relays.get(id));
        let heard = records.filter(|record| now_us < record.heard_until_us);
        2 * heard.clone().filter(|record| now_us < record.strained_until_us).count() > heard.count()
    }

    /// For each of `count` pieces, and then for their spare.
    pub fn plan(&mut self, now_us: u64, followers: &[NodeId], count: usize) -> Vec<Plan> {
        followers.iter().for_each(|follower| _ = self.record(now_us, *follower));
        let mut plans = Vec::from_iter((0..count).map(|_| self.plan_piece(now_us, followers, &[])));
        let used = Vec::from_iter(plans.iter().flat_map(|plan| plan.relayed.values().copied()));
        let spare = match self.start_trial(now_us, followers) {
            Some(relay) => {
                let onward = Vec::from_iter(followers.iter().copied().filter(|id| *id != relay));
                let relayed = onward.iter().map(|id| (*id, relay)).collect();
                Plan { carriers: [(relay, onward)].into(), relayed }
            }
            None => {
                let mut spare = self.plan_piece(now_us, followers, &used);
                let depends = |id: &NodeId| plans.iter().any(|plan| plan.relayed.contains_key(id));
                spare.carriers.retain(|id, onward| !onward.is_empty() || depends(id));
                spare
            }
        };
        plans.push(spare);
        plans
    }

    fn plan_piece(&mut self, now_us: u64, followers: &[NodeId], shunned: &[NodeId]) -> Plan {
        self.plans += 1;
        let is_strained = self.is_strained(now_us, followers);
        let mut plan = Plan::default();
        let mut left = followers.to_vec();
        while let Some(Offer { relay, onward, .. }) = match is_strained {
            true => self.offer_under_strain(now_us, &left),
            false => self.best_offer(&left, shunned),
        } {
            left.retain(|id| *id != relay && !onward.contains(id));
            let record = self.relays.entry(relay).or_default();
            record.used_in = self.plans;
            if onward.len() + 1 == followers.len() {
                record.tried_us = now_us;
            }
            plan.relayed.extend(onward.iter().map(|id| (*id, relay)));
            plan.carriers.insert(relay, onward);
        }
        plan.carriers.extend(left.into_iter().map(|id| (id, Vec::new())));
        plan
    }

    fn record(&mut self, now_us: u64, id: NodeId) -> &mut Record {
        self.relays.entry(id).or_insert_with(|| Record { tried_us: now_us, ..Record::default() })
    }

    /// Bad news counts for more than good, so that a relay that is often slow stays out.
    pub fn report(
        &mut self,
        now_us: u64,
        follower: NodeId,
        backlog_us: u64,
        delays_us: &[(NodeId, u64)],
    ) {
        let record = self.record(now_us, follower);
        record.heard_until_us = now_us + HEARD_US;
        if backlog_us >= STRAIN_BACKLOG_US {
            record.strained_until_us = now_us + STRAIN_US;
        }
        for &(relay, delay_us) in delays_us {
            let delay_us = delay_us.min(DELAY_HEEDED_MAX_US);
            let known =
                self.relays.entry(relay).or_default().delays_us.entry(follower).or_insert(delay_us);
            *known = if delay_us > *known {
                (*known + delay_us) / 2
            } else {
                (3 * *known + delay_us) / 4
            };
        }
    }

    fn offer_under_strain(&self, now_us: u64, left: &[NodeId]) -> Option<Offer> {
        let heard = left.iter().filter(|id| now_us < self.relays[id].heard_until_us);
        let relay = *heard.min_by_key(|id| self.relays[id].used_in)?;
        let onward = left.iter().copied().filter(|id| *id != relay).collect();
        Some(Offer { relay, onward, mean_delay_us: 0 })
    }

    /// Of the relays that reach the most of `left` and are nearly the quickest, the least lately used.
    /// One that is `shunned` only if no other reaches as many.
    fn best_offer(&self, left: &[NodeId], shunned: &[NodeId]) -> Option<Offer> {
        let mut offers: Vec<_> = left.iter().filter_map(|relay| self.offer(*relay, left)).collect();
        let widest = offers.iter().map(|offer| offer.onward.len()).max()?;
        offers.retain(|offer| offer.onward.len() == widest);
        if offers.iter().any(|offer| !shunned.contains(&offer.relay)) {
            offers.retain(|offer| !shunned.contains(&offer.relay));
        }
        let quickest_us = offers.iter().map(|offer| offer.mean_delay_us).min()?;
        offers.retain(|offer| offer.mean_delay_us <= quickest_us + SLACK_US);
        offers.into_iter().min_by_key(|offer| self.relays[&offer.relay].used_in)
    }

    fn offer(&self, relay: NodeId, left: &[NodeId]) -> Option<Offer> {
        let delays_us = &self.relays[&relay].delays_us;
        let (onward, delays_us): (Vec<_>, Vec<_>) = (left.iter().filter(|id| **id != relay))
            .map(|id| (*id, delays_us.get(id).copied().unwrap_or(0)))
            .filter(|(_, delay_us)| *delay_us <= DELAY_MAX_US)
            .unzip();
        let mean_delay_us = delays_us.iter().sum::<u64>().checked_div(onward.len() as u64)?;
        Some(Offer { relay, onward, mean_delay_us })
    }

    fn start_trial(&mut self, now_us: u64, followers: &[NodeId]) -> Option<NodeId> {
        let relay = followers.iter().copied().min_by_key(|id| self.relays[id].tried_us)?;
        let due_us = self.next_trial_us.max(self.relays[&relay].tried_us + TRIAL_AFTER_US);
        (now_us >= due_us).then(|| {
            self.next_trial_us = now_us + TRIAL_GAP_US;
            self.relays.entry(relay).or_default().tried_us = now_us;
            relay
        })
    }
}
