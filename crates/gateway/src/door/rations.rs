//! How many calls of a flow are worth showing to a leader that refuses it.
//!
//! The leader may refuse about a quarter as many calls as it takes. Clients share that equally, and then each one's flows. A
//! flow that has used up its part is *rationed*: a call gets in for each that ends otherwise, and for each further
//! refusal that it earns. So the leader is always offered more than it takes, and no rate is estimated.
//!
//! Only refusals of different senders count. A busy sender's calls are not alike: the leader takes its lowest nonces,
//! and one that was turned away blindly would hold up the later ones on every other node.

use std::collections::BTreeMap;
use std::mem::{replace, take};
use std::time::Duration;

use alloy_primitives::Address;

use super::Flow;
use crate::Batch;

/// Refusals that are earned by a call that ends otherwise, by a transaction of any gateway's, and by a second.
/// With eight gateways the first two are equal. The second brings back one whose batches were unlucky.
const EARNED_BY_A_CALL: f32 = 1.0 / 8.0;
const EARNED_BY_A_TRANSACTION: f32 = EARNED_BY_A_CALL / 8.0;
const EARNED_BY_A_SECOND: f32 = 100.0;
const SHARING_INTERVAL: Duration = Duration::from_millis(5);
/// The most that a flow saves up. A client's first begins with that, and each further one with less.
const SAVED_MAX: f32 = 256.0;
/// A flow that has saved all that it may is forgotten, unless it was turned away this recently.
const RATIONED_FOR: Duration = Duration::from_millis(250);

struct Ration {
    /// Below zero after a batch, which gets in whole.
    saved: f32,
    is_rationed: bool,
    kept_until: Duration,
}

pub(super) struct Rations {
    /// By client and kind. Only of those that the leader has refused.
    flows: BTreeMap<u64, BTreeMap<u8, Ration>>,
    /// The last that were refused, each at its last byte.
    senders: Box<[Address; 256]>,
    /// Since the last sharing.
    earned: f32,
    shared_at: Duration,
}

impl Default for Rations {
    fn default() -> Self {
        let (flows, earned, shared_at) = Default::default();
        Self { flows, senders: Box::new([Address::ZERO; _]), earned, shared_at }
    }
}

impl Rations {
    fn rationed(&mut self, flow: Flow) -> Option<&mut Ration> {
        self.flows.get_mut(&flow.client)?.get_mut(&flow.kind).filter(|it| it.is_rationed)
    }

    /// Whether a call gets in. The first rationed call of a `batch` decides for the others, since a
    /// refusal would wait for their receipts, and might leave a gap before them.
    pub fn take(&mut self, flow: Flow, batch: Option<&Batch>, now: Duration) -> bool {
        let Some(ration) = self.rationed(flow) else { return true };
        let has_saved = ration.saved >= 1.0;
        let gets_in = batch.map_or(has_saved, |batch| batch.gets_in(has_saved));
        match gets_in {
            true => ration.saved -= 1.0,
            false => ration.kept_until = now + RATIONED_FOR,
        }
        gets_in
    }

    /// A call has ended, in any way.
    pub fn end(&mut self, flow: Flow) {
        self.earned += EARNED_BY_A_CALL;
        self.rationed(flow).into_iter().for_each(|ration| ration.saved += 1.0);
    }

    /// One that has ended was refused for load.
    pub fn refuse(&mut self, flow: Flow, sender: Address) {
        self.earned -= EARNED_BY_A_CALL;
        if replace(&mut self.senders[usize::from(sender[19])], sender) == sender {
            return;
        }
        let kinds = self.flows.entry(flow.client).or_default();
        let saved = SAVED_MAX / (kinds.len() + 1) as f32;
        let fresh = Ration { saved, is_rationed: false, kept_until: Duration::ZERO };
        let ration = kinds.entry(flow.kind).or_insert(fresh);
        // Only a rationed call's end has given this back.
        ration.saved = (ration.saved - 1.0).max(if ration.is_rationed { f32::MIN } else { 0.0 });
    }

    pub fn clear(&mut self) {
        self.flows.clear();
    }

    /// Shares out what has been earned. So many transactions have just been `committed`.
    pub fn share_out(&mut self, committed: usize, now: Duration) {
        self.earned += EARNED_BY_A_TRANSACTION * committed as f32;
        if now < self.shared_at + SHARING_INTERVAL {
            return;
        }
        let elapsed = (now - replace(&mut self.shared_at, now)).min(RATIONED_FOR);
        let earned = take(&mut self.earned).max(0.0) + EARNED_BY_A_SECOND * elapsed.as_secs_f32();
        let for_each_client = earned / self.flows.len().max(1) as f32;
        self.flows.retain(|_, kinds| {
            let share = for_each_client / kinds.len() as f32;
            kinds.retain(|_, ration| {
                ration.is_rationed |= ration.saved < 1.0;
                ration.saved = SAVED_MAX.min(ration.saved + share);
                ration.saved < SAVED_MAX || now < ration.kept_until
            });
            !kinds.is_empty()
        });
    }
}
