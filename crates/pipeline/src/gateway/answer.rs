//! What a call is told. Success always means that its transaction is committed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_types::Refusal;

/// A library that caches nonces signs two equal payments into the same bytes, and would take each
/// success for a payment. So for this long after a node learns of a commit, a repeat is an error.
pub const REPEAT_WINDOW: Duration = Duration::from_secs(2);
/// Blocks whose times a gateway remembers: over half a minute's.
const LEARNT_MAX: usize = 1 << 15;

/// The block, and the transaction's place in it.
pub type Committed = (Arc<Block>, usize);
pub type Answer = Result<Committed, SubmitError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitError {
    /// No copy of this call can be applied.
    Refused(Refusal),
    /// It is committed, and another call with the same bytes may have been told so.
    Duplicate,
    /// It may still be applied.
    Unknown,
    /// The node is recovering, halted or stopping, and did not take the transaction.
    Unavailable,
}

#[derive(Clone, Debug)]
pub enum Verdict {
    Answer(Answer),
    Search(Search),
}

/// A call whose nonce was used before its copy's turn, perhaps by this very transaction. To say
/// "nonce too low" about that would invite a second payment, so the chain must be searched.
#[derive(Clone, Debug)]
pub struct Search {
    pub hash: B256,
    /// The search must cover the blocks up to this one.
    pub through: u64,
    pub(super) refusal: Refusal,
    /// The newest block that this node had known of for [`REPEAT_WINDOW`] when the call came.
    pub(super) settled: u64,
}

impl Search {
    pub fn answer(self, found: Option<Committed>) -> Answer {
        match found {
            Some((block, _)) if block.number() > self.settled => Err(SubmitError::Duplicate),
            found => found.ok_or(SubmitError::Refused(self.refusal)),
        }
    }
}

/// When this node learnt of each recent commit.
pub(super) struct Learnt(VecDeque<(Duration, u64)>);

impl Learnt {
    /// What an earlier run of the node knew counts from now, since it may have just learnt it.
    pub fn new(head: u64, now: Duration) -> Self {
        Self([(now, head)].into())
    }

    pub fn head(&self) -> u64 {
        self.0.back().expect("the newest stays").1
    }

    pub fn push(&mut self, number: u64, now: Duration) {
        if self.0.len() == LEARNT_MAX {
            self.0.pop_front();
        }
        self.0.push_back((now, number));
    }

    /// See [`Search::settled`].
    pub fn settled_at(&self, at: Duration) -> u64 {
        let count = self.0.partition_point(|(learnt, _)| *learnt + REPEAT_WINDOW <= at);
        count.checked_sub(1).map_or(0, |last| self.0[last].1)
    }
}
