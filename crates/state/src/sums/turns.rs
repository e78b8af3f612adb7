//! Lets one member at a time scan its state for finer sums. It does no I/O and reads no clock.
//!
//! All members outgrow their sums at the same block, and scans on all at once would slow the whole cluster.
//! So each tells the others of its [`Claim`], several times a second while it has one. The leader goes first, since
//! the witnesses are of its buckets, and then the others by id.
//!
//! No result depends on the turns, and nothing but a scan that moves can hold one up for long. A member that is
//! down, cut off or of an earlier release makes no claim, and is not waited for. So scans overlap only where claims
//! do not get through, or the lead moves in the instant that a turn begins.

use std::collections::BTreeMap;

use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

/// A claim that has not been repeated for so long is void.
const CLAIM_LIFE_MS: u64 = 2_000;
/// A member must have been first in line for so long, so that it and any rival have heard of each other.
const NOTICE_MS: u64 = 1_000;
/// A member whose claim stands still for so long, while no other's moves, loses its place.
const PATIENCE_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Waiting,
    /// With a number that rises as the scan goes on.
    Scanning(u64),
}

pub struct Turns {
    id: NodeId,
    /// Each with the time that it last came.
    claims: BTreeMap<NodeId, (u64, Claim)>,
    /// When a scan last moved, or this member last had no wish for a turn.
    moved_ms: u64,
    first_since_ms: Option<u64>,
}

impl Turns {
    pub fn new(id: NodeId, now_ms: u64) -> Self {
        Self { id, claims: BTreeMap::new(), moved_ms: now_ms, first_since_ms: None }
    }

    pub fn hear(&mut self, now_ms: u64, from: NodeId, claim: Claim) {
        let last = self.claims.insert(from, (now_ms, claim)).map(|(_, last)| last);
        if claim != Claim::Waiting && last != Some(claim) {
            self.moved_ms = now_ms;
        }
    }

    /// Whether this member, whose claim is `own`, may now begin its scan.
    pub fn step(&mut self, now_ms: u64, own: Option<Claim>, leader: Option<NodeId>) -> bool {
        if own != Some(Claim::Waiting) {
            (self.moved_ms, self.first_since_ms) = (now_ms, None);
            return false;
        }
        let place = |id: NodeId| (Some(id) != leader, id);
        let is_ahead = |(id, (at_ms, claim)): &(&NodeId, &(u64, Claim))| {
            now_ms < at_ms + CLAIM_LIFE_MS
                && (*claim != Claim::Waiting || place(**id) < place(self.id))
        };
        let ahead = self.claims.iter().filter(is_ahead).count() as u64;
        let is_first = now_ms >= self.moved_ms + ahead * PATIENCE_MS;
        self.first_since_ms = is_first.then(|| self.first_since_ms.unwrap_or(now_ms));
        self.first_since_ms.is_some_and(|since_ms| now_ms >= since_ms + NOTICE_MS)
    }
}

impl Wire for Claim {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Waiting => put_varint(out, 0),
            Self::Scanning(strides) => put_varint(out, strides + 1),
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(reader.varint()?.checked_sub(1).map_or(Self::Waiting, Self::Scanning))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const MEMBERS: NodeId = 9;
    const LEADER: NodeId = 4;
    const TICK_MS: u64 = 50;
    const TICKS_PER_STEP: u64 = 5;
    const SCAN_MS: u64 = 90_000;

    #[derive(Clone, Copy, PartialEq)]
    enum Fault {
        /// It hears and says nothing from then on, as a member of an earlier release does from the start.
        GoesDown(u64),
        StuckInScan,
        NeverBegins,
    }

    /// The times at which the sound members begin. They all want a turn at about the same time, and a tenth of the
    /// claims is lost.
    fn beginnings(seed: u64, faulty: Option<(NodeId, Fault)>) -> Vec<(u64, NodeId)> {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let mut all = Vec::from_iter((0..MEMBERS).map(|id| (Turns::new(id, 0), None)));
        let phases = Vec::from_iter(all.iter().map(|_| rng.random_range(0..TICKS_PER_STEP)));
        let mut begun = Vec::new();
        for now_ms in (0..40 * SCAN_MS).step_by(TICK_MS as usize) {
            for id in 0..MEMBERS {
                let fault = faulty.filter(|it| it.0 == id).map(|it| it.1);
                let is_down = matches!(fault, Some(Fault::GoesDown(at_ms)) if now_ms >= at_ms);
                if is_down || now_ms / TICK_MS % TICKS_PER_STEP != phases[usize::from(id)] {
                    continue;
                }
                let (turns, began_ms) = &mut all[usize::from(id)];
                let own = match began_ms.map(|it: u64| now_ms - it) {
                    None => Some(Claim::Waiting),
                    Some(_) if fault == Some(Fault::StuckInScan) => Some(Claim::Scanning(7)),
                    Some(ms) => (ms < SCAN_MS).then_some(Claim::Scanning(ms)),
                };
                if turns.step(now_ms, own, Some(LEADER)) && fault != Some(Fault::NeverBegins) {
                    *began_ms = Some(now_ms);
                    begun.extend(fault.is_none().then_some((now_ms, id)));
                }
                for (turns, _) in all.iter_mut().filter(|it| it.0.id != id) {
                    let claim = own.filter(|_| !rng.random_ratio(1, 10));
                    claim.inspect(|it| {
                        turns.hear(now_ms, id, Claim::from_bytes(&it.to_bytes()).unwrap())
                    });
                }
            }
        }
        begun
    }

    fn assert_in_turn(begun: &[(u64, NodeId)], count: NodeId, gap_ms_max: u64) {
        assert_eq!(begun.len(), usize::from(count), "{begun:?}");
        for pair in begun.windows(2) {
            let gap_ms = (pair[1].0 - pair[0].0).checked_sub(SCAN_MS);
            assert!(gap_ms.is_some_and(|it| it <= gap_ms_max), "{begun:?}");
        }
    }

    #[test]
    fn members_scan_one_at_a_time_and_the_leader_first() {
        for seed in 0..8 {
            let begun = beginnings(seed, None);
            assert_in_turn(&begun, MEMBERS, 4_000);
            assert_eq!(Vec::from_iter(begun.iter().map(|it| it.1)), [4, 0, 1, 2, 3, 5, 6, 7, 8]);
        }
    }

    #[test]
    fn a_member_that_is_silent_or_stuck_delays_the_others_but_they_keep_their_turns() {
        for (seed, id) in (0..).zip([LEADER, 0, 5]) {
            for at_ms in [0, 500, SCAN_MS / 2, 3 * SCAN_MS / 2] {
                let begun = beginnings(seed, Some((id, Fault::GoesDown(at_ms))));
                assert_in_turn(&begun, MEMBERS - 1, SCAN_MS);
            }
            for fault in [Fault::StuckInScan, Fault::NeverBegins] {
                let begun = beginnings(seed, Some((id, fault)));
                assert_in_turn(&begun, MEMBERS - 1, PATIENCE_MS + 8_000);
            }
        }
    }
}
