//! When nodes that are not trusted may hold an election all the same. `docs/consensus.md` has the
//! argument that these rules lose nothing.
//!
//! A *muster* needs every member. A committed entry is on a majority and at most a minority of
//! disks are old, so the best log of all holds it. Each vote must come from the same run of the
//! node as its answer did. All those runs were then alive at one instant, which is what "at most
//! four at once" speaks of: otherwise the five holders of an entry could each be old just when asked.
//!
//! The list of members comes from those same disks. `membership` sees to it that a list which is
//! out of date can be mustered only if every disk on it is old.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::{Members, NodeId};

use crate::Wait;
use crate::core::Core;
use crate::election::Poll;
use crate::message::Answer;

/// A cluster of nine tolerates four old disks, which could be all the members that it once had.
pub(crate) const UNVOUCHED_MEMBERS_MIN: usize = 5;

/// The muster that a poll's answers allow.
pub(crate) struct Muster {
    /// The nonce of every other node that must vote.
    pub nonces: BTreeMap<NodeId, u64>,
    pub patience_ms: u64,
    pub forced: bool,
}

impl Core {
    /// The operator's word that the cluster has no members but these. It ends a [`Wait::Word`] if
    /// the log names them all, and lapses once there is a leader.
    pub fn vouch(&mut self, members: Vec<NodeId>) {
        self.campaign.word = Some(members);
    }

    /// Whom a muster needs: the members, and a node whose removal may not have committed. Another
    /// leader could since have counted that node's copies.
    pub(crate) fn summoned(&self) -> BTreeSet<NodeId> {
        let former = self.log.members_before_unsettled(self.known_commit());
        let former = former.filter(|_| !planted!(self.config, MusterWithoutRemovedNode));
        self.log.voters().ids().chain(former.into_iter().flat_map(Members::ids)).collect()
    }

    /// `None` if it is another node's turn to act.
    pub(crate) fn possible_muster(&self, poll: &Poll) -> Result<Option<Muster>, Wait> {
        let (Poll { answers, stranger, .. }, summoned) = (poll, self.summoned());
        let present = || answers.iter().filter(|(id, _)| summoned.contains(id));
        let those = |test: fn(&Answer) -> bool| -> Vec<NodeId> {
            present().filter(|(_, answer)| test(answer)).map(|(id, _)| *id).collect()
        };
        if !those(|answer| answer.led).is_empty() {
            return Ok(None);
        }
        let (voters, forced) = (self.log.voters(), !those(|answer| answer.force).is_empty());
        let has_majority =
            present().filter(|(id, _)| voters.contains(**id)).count() >= voters.majority();
        let absent: Vec<_> =
            summoned.iter().copied().filter(|id| !answers.contains_key(id)).collect();
        let minority = (summoned.len() - 1) / 2;
        let absent_max = if forced || planted!(self.config, MusterOfMajority) {
            summoned.len()
        } else if planted!(self.config, MusterWithoutLateNodes) {
            minority / 2
        } else {
            0
        };
        if absent.len() > absent_max || !has_majority {
            return Err(Wait::Members(absent));
        }
        let trusted = those(|answer| answer.trusted).len();
        if !forced {
            // A first start finds every disk unused.
            let empty = match self.log.last_index {
                ..=1 => those(|answer| answer.emptied),
                _ => those(|answer| answer.emptied || answer.unused),
            };
            if empty.len() > minority {
                return Err(Wait::EmptyDisks(empty));
            }
            // Whoever just made the folders has vouched for their first start. And so many trusted nodes
            // cannot all have missed a change of members.
            let is_new = self.just_made && self.log.is_new();
            let evident = is_new && those(|answer| answer.emptied).is_empty()
                || trusted > minority
                || voters.0.len() >= UNVOUCHED_MEMBERS_MIN
                || planted!(self.config, MusterOfFounders);
            let word = self.campaign.word.as_ref();
            if !evident && !word.is_some_and(|word| word.iter().all(|id| summoned.contains(id))) {
                return Err(Wait::Word);
            }
        }
        // Only one node tries, because a single rival would split a vote that must be unanimous.
        let best = present().max_by_key(|(id, answer)| (answer.last, Reverse(**id)));
        if best.is_none_or(|(id, _)| *id != self.id) {
            return Ok(None);
        }
        let lost = present().find(|(_, answer)| !self.log.contains(answer.committed));
        if let Some((&node, answer)) = lost.filter(|_| !forced) {
            return Err(Wait::OtherHistory { node, index: answer.committed.index });
        }
        // Force gives up only what no running node holds, and this log's members may be out of date.
        if let Some(node) = stranger.filter(|_| forced) {
            return Err(Wait::Stranger(node));
        }
        let patience_ms = if forced {
            self.config.forced_patience_ms
        } else if trusted >= voters.majority() {
            // Trusted nodes that can elect one of their own should: its caches are warm.
            2 * self.config.quorum_ms
        } else {
            0
        };
        let others = present().filter(|(id, _)| **id != self.id);
        let nonces = others.map(|(id, answer)| (*id, answer.nonce)).collect();
        Ok(Some(Muster { nonces, patience_ms, forced }))
    }
}
