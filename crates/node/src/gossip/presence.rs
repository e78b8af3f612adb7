//! Whether a cold start might count this node as having been away. Until it would not, the node must not
//! report `follower`, since that tells an operator that another fault is tolerated.
//!
//! A member counts as away if another's [record](NodeRecord) names it as silent, and its own record is not
//! past a recent entry of that one's. So each answer that does not name it is a lease. While any lease has
//! lapsed, a node that loses the majority or falls behind is away, until it has synced a new entry.

use std::collections::{BTreeMap, VecDeque};

use forewarn_recovery::NodeRecord;
use forewarn_types::{LogId, Members, NodeId};

/// For the time between two questions, two reviews and two writes of a record.
const MARGIN_MS: u64 = 1_000;
const LEASE_MS: u64 = NodeRecord::LONG_SILENCE_MS - MARGIN_MS;
const LAG_MS_MAX: u64 = NodeRecord::RECENT_MS - MARGIN_MS;

pub(super) struct Presence {
    id: NodeId,
    members: Members,
    peers: BTreeMap<NodeId, Peer>,
    /// The latest entry that any member had applied, at each recent review since a majority has answered.
    goals: VecDeque<(u64, LogId)>,
    is_returning: bool,
}

/// Times are those of this node's questions, so an answer that lay in a socket proves nothing new.
struct Peer {
    answered_ms: u64,
    leased_ms: u64,
    applied: LogId,
}

impl Presence {
    pub fn new(id: NodeId) -> Self {
        let (members, peers, goals, is_returning) = Default::default();
        Self { id, members, peers, goals, is_returning }
    }

    /// A leader that a majority answers has the latest log.
    pub fn is_away(&self, now_ms: u64, leads: bool) -> bool {
        self.has_lapse(now_ms) && (self.is_cut_off(now_ms) || self.is_returning && !leads)
    }

    /// An answer to the question of `asked_ms`. It `misses` this node if its record names it as silent.
    pub fn hear(&mut self, now_ms: u64, from: NodeId, asked_ms: u64, applied: LogId, misses: bool) {
        self.note_absence(now_ms);
        if let Some(peer) = self.peers.get_mut(&from) {
            let leased_ms = if misses { peer.leased_ms } else { asked_ms };
            *peer = Peer { answered_ms: asked_ms, leased_ms, applied };
        }
    }

    /// Takes the entries that the node's record has, and has synced. Returns whether a sync would end the absence.
    pub fn review(
        &mut self,
        now_ms: u64,
        members: &Members,
        applied: LogId,
        synced: LogId,
    ) -> bool {
        self.members.clone_from(members);
        self.peers.retain(|id, _| members.contains(*id));
        for id in members.ids().filter(|id| *id != self.id) {
            let new = Peer { answered_ms: now_ms, leased_ms: now_ms, applied: LogId::default() };
            self.peers.entry(id).or_insert(new);
        }
        if self.note_absence(now_ms) {
            return false;
        }
        let latest = self.peers.values().map(|it| it.applied).max().unwrap_or_default();
        self.goals.push_back((now_ms, latest));
        let is_due = |(at_ms, _): &(u64, LogId)| at_ms + LAG_MS_MAX <= now_ms;
        while self.goals.get(1).is_some_and(is_due) {
            self.goals.pop_front();
        }
        let oldest @ (_, goal) = self.goals[0];
        self.is_returning |= is_due(&oldest) && applied < goal;
        self.is_returning &= self.has_lapse(now_ms) && synced <= goal;
        self.is_returning && applied > goal
    }

    /// Returns whether the node is cut off.
    fn note_absence(&mut self, now_ms: u64) -> bool {
        let is_cut_off = self.is_cut_off(now_ms);
        if is_cut_off {
            self.is_returning = true;
            self.goals.clear();
        }
        is_cut_off
    }

    fn has_lapse(&self, now_ms: u64) -> bool {
        self.peers.values().any(|it| it.leased_ms + LEASE_MS < now_ms)
    }

    fn is_cut_off(&self, now_ms: u64) -> bool {
        let silent = self.peers.values().filter(|it| it.answered_ms + LAG_MS_MAX < now_ms).count();
        silent > 0 && self.members.0.len() - silent < self.members.majority()
    }
}

#[cfg(test)]
mod tests {
    use forewarn_disk::Disk;
    use forewarn_recovery::Place;
    use forewarn_types::Member;

    use super::*;

    /// The cluster commits an entry each millisecond. Node 0 has applied and synced those up to `own`.
    fn round(presence: &mut Presence, now_ms: u64, answering: &[NodeId], own: u64) -> bool {
        let member = |id| Member { id, address: String::new(), key: None };
        let id = |index| LogId { term: 1, index };
        answering.iter().for_each(|&it| presence.hear(now_ms, it, now_ms, id(now_ms), false));
        presence.review(now_ms, &Members((0..5).map(member).collect()), id(own), id(own));
        presence.is_away(now_ms, false)
    }

    fn started() -> Presence {
        let mut presence = Presence::new(0);
        assert!(!round(&mut presence, 0, &[], 0));
        presence
    }

    #[test]
    fn a_paused_node_is_away_as_it_wakes_and_until_it_has_synced_a_new_entry() {
        let mut presence = started();
        assert!(!presence.is_away(3_000, false));
        assert!(presence.is_away(6_000, true));
        (1..5).for_each(|it| presence.hear(6_000, it, 0, LogId::default(), false));
        assert!(round(&mut presence, 6_000, &[], 100), "those answers are from before the pause");
        assert!(round(&mut presence, 6_250, &[1, 2], 6_250));
        assert!(!round(&mut presence, 6_500, &[1, 2], 6_251));
    }

    #[test]
    fn with_no_new_entry_it_is_back_once_no_record_names_it() {
        let mut presence = started();
        presence.hear(6_000, 4, 6_000, LogId::default(), true);
        assert!(round(&mut presence, 6_000, &[1, 2, 3], 0));
        assert!(!round(&mut presence, 6_250, &[4], 0));
    }

    #[test]
    fn beside_a_silent_member_it_is_away_only_if_it_falls_behind() {
        let mut presence = started();
        let mut is_away = |&now_ms: &u64| round(&mut presence, now_ms, &[1, 2], now_ms.min(9_000));
        assert_eq!((250..20_000).step_by(250).find(&mut is_away), Some(10_750));
    }

    /// Nodes 0 and 4 hear all but each other for 6 s, and nothing commits.
    #[test]
    #[should_panic(expected = "known bug H-unheard-member-counts-as-away")]
    fn a_member_that_one_record_counts_as_away_after_a_cut_does_not_report_follower() {
        let (dir, applied) = (tempfile::tempdir().unwrap(), LogId { term: 1, index: 9 });
        let place = Place { id: 4, path: dir.path().join("remembered"), ..Place::default() };
        let read = || NodeRecord::read(Disk::cached().unwrap(), place.clone()).unwrap();
        let members = Members((0..5).map(|id| Member::new(id, String::new())).collect());
        let (record, mut presence) = (read(), started());
        for now_ms in (250..=6_000).step_by(250) {
            for peer in 1..4 {
                presence.hear(now_ms, peer, now_ms, applied, false);
                record.hear_disk(now_ms, peer, record.told());
            }
            presence.review(now_ms, &members, applied, applied);
            record.write(now_ms, applied, &members).unwrap();
        }
        // As a muster reads it, after a power cut.
        let counts_as_away = read().past.missed.get(&0).is_some_and(|recent| applied <= *recent);
        assert!(
            !counts_as_away || presence.is_away(6_000, false),
            "known bug H-unheard-member-counts-as-away"
        );
    }
}
