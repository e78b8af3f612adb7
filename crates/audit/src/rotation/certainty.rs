//! Whether this node can say that there is no halt. It does no I/O.
//!
//! One that has lost its alarm file cannot, until a majority that are sure have told it what they
//! know. One peer's word would not do: it may have an empty disk, or have been down during the halt.
//! For the same reason a node becomes unsure itself once those that are sure cannot be a majority.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::NodeId;

/// An unsure node asks at every tick, and each question counts for this many.
const QUESTION_TICKS: u32 = 3;

#[derive(Default)]
pub(super) struct Certainty {
    /// Those that have answered since this node became unsure.
    witnesses: BTreeSet<NodeId>,
    /// Peers that are unsure, and for how many ticks that is still believed.
    askers: BTreeMap<NodeId, u32>,
    /// After a clearing, questions from before it may be on their way.
    deaf_ticks: u32,
}

impl Certainty {
    /// Returns whether too many of `members` are unsure for the rest to be a majority.
    pub fn hear_question(&mut self, from: NodeId, members: &[NodeId]) -> bool {
        self.witnesses.remove(&from);
        if self.deaf_ticks == 0 {
            self.askers.insert(from, QUESTION_TICKS);
        }
        !members.is_empty() && !is_majority(members, |id| !self.askers.contains_key(id))
    }

    /// Returns whether a majority of `members` have now answered.
    pub fn hear_answer(&mut self, from: NodeId, members: &[NodeId]) -> bool {
        self.askers.remove(&from);
        self.witnesses.insert(from);
        is_majority(members, |id| self.witnesses.contains(id))
    }

    pub fn forget_answers(&mut self) {
        self.witnesses.clear();
    }

    pub fn note_clearing(&mut self) {
        *self = Self { deaf_ticks: QUESTION_TICKS, ..Self::default() };
    }

    pub fn tick(&mut self) {
        self.deaf_ticks = self.deaf_ticks.saturating_sub(1);
        self.askers.values_mut().for_each(|ticks| *ticks -= 1);
        self.askers.retain(|_, ticks| *ticks > 0);
    }
}

pub(super) fn is_majority(members: &[NodeId], counts: impl Fn(&NodeId) -> bool) -> bool {
    2 * members.iter().filter(|id| counts(id)).count() > members.len()
}
