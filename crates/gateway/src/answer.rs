//! What a call is told. Success always means that its transaction is committed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{Address, B256};
use forewarn_block::Block;
use forewarn_protocol::planted::{self, Bug};
use forewarn_types::Refusal;

/// A library that caches nonces signs two equal payments into the same bytes, and would take each
/// success for a payment. So for this long after a node learns of a commit, a repeat is an error.
pub const REPEAT_WINDOW: Duration = Duration::from_secs(2);
/// Milliseconds whose blocks a gateway remembers: more than the longest call and that window together.
const LEARNT_MAX: usize = 1 << 16;

/// The block, and the transaction's place in it.
pub type Committed = (Arc<Block>, usize);
pub type Answer = Result<Committed, SubmitError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubmitError {
    /// No copy of this call can be applied.
    Refused(Refusal),
    /// It is committed, and another call with the same bytes may have been told so.
    Duplicate,
    /// It is committed, but this node has just started or was held up, and cannot tell for how long it
    /// had known that when the call came. Or it is a replica, and cannot tell whether this call made it.
    Undated,
    /// It may still be applied.
    Unknown,
    /// The node is recovering, halted, stopping, behind or cut off, and did not take the transaction.
    Unavailable,
}

#[derive(Clone, Debug)]
pub enum Verdict {
    Answer(Answer),
    Search(Search),
}

/// A block that an earlier run of the node knew of. A restore or a forced start may have replaced it since.
#[derive(Clone, Copy, Debug, Default)]
pub struct Recalled {
    pub number: u64,
    pub hash: B256,
    /// When it had been known for [`REPEAT_WINDOW`]. Zero only if that run was still reading calls then.
    pub settles: Duration,
}

/// A call whose nonce was used before its copy's turn, perhaps by this very transaction. To say
/// "nonce too low" about that would invite a second payment, so the chain must be searched.
#[derive(Clone, Debug)]
pub struct Search {
    pub hash: B256,
    /// Its sender and nonce.
    pub slot: (Address, u64),
    /// The search must cover the blocks up to this one.
    pub through: u64,
    refusal: Refusal,
    /// The newest block that this run had known of for [`REPEAT_WINDOW`] when the call came.
    settled: u64,
    /// Later ones that earlier runs had known of for so long.
    recalled: Vec<Recalled>,
    /// The newest that the node may have known of for so long.
    doubtful: u64,
}

impl Search {
    /// Lets earlier runs vouch for the block that it `found`. Their hashes are compared only now, since a node
    /// that has rejoined serves before it has those blocks.
    pub fn recall<E>(
        &mut self,
        found: u64,
        hash_of: impl Fn(u64) -> Result<B256, E>,
    ) -> Result<(), E> {
        for block in self.recalled.iter().filter(|it| it.number >= found) {
            if found > self.settled && hash_of(block.number)? == block.hash {
                self.settled = block.number;
            }
        }
        Ok(())
    }

    pub(crate) fn answer(self, found: Option<Committed>) -> Answer {
        match found {
            None => Err(SubmitError::Refused(self.refusal)),
            Some(found) if found.0.number() <= self.settled => Ok(found),
            Some(found) if found.0.number() <= self.doubtful => Err(SubmitError::Undated),
            Some(_) => Err(SubmitError::Duplicate),
        }
    }
}

impl<C> super::Gateway<C> {
    /// Dates a call whose transaction is known to be in a block up to `through`, and so is not refused.
    pub(crate) fn repeat(
        &self,
        transaction: (B256, (Address, u64)),
        through: u64,
        came: (Option<Duration>, Duration),
    ) -> Search {
        let (_, (sender, nonce)) = transaction;
        let refusal = Refusal::NonceTooLow { sender, nonce, expected: nonce.saturating_add(1) };
        self.learnt.search(transaction, through, refusal, came)
    }
}

/// When this node learnt of each commit.
pub(crate) struct Learnt {
    /// The newest block of each millisecond, with that millisecond's end.
    recent: VecDeque<(Duration, u64)>,
    /// The newest that has left that list, with its time.
    forgotten: (Duration, u64),
    recalled: Vec<Recalled>,
    /// The newest that an earlier run of the node can have known.
    inherited: u64,
}

impl Learnt {
    pub fn new(head: u64, now: Duration) -> Self {
        Self {
            recent: [(now, head)].into(),
            forgotten: (now, 0),
            recalled: Vec::new(),
            inherited: head,
        }
    }

    pub fn head(&self) -> u64 {
        self.recent.back().expect("the newest stays").1
    }

    pub fn push(&mut self, number: u64, now: Duration) {
        let at = Duration::from_millis(now.as_nanos().div_ceil(1_000_000) as u64);
        self.recent.pop_back_if(|(last, _)| *last == at);
        if self.recent.len() == LEARNT_MAX {
            self.forgotten = self.recent.pop_front().expect("it is full");
        }
        self.recent.push_back((at, number));
    }

    /// See [`super::Gateway::caught_up`].
    pub fn caught_up(&mut self, mut recalled: Vec<Recalled>) {
        recalled.retain(|it| it.number <= self.head());
        (self.recalled, self.inherited) = (recalled, self.head());
    }

    /// See [`super::Gateway::settled`].
    pub fn settled_in_any_run(&self, at: Duration) -> u64 {
        self.recalled_at(at).map(|it| it.number).fold(self.settled_at(at), u64::max)
    }

    fn recalled_at(&self, at: Duration) -> impl Iterator<Item = Recalled> {
        self.recalled.iter().copied().filter(move |it| it.settles <= at)
    }

    /// See [`Search::settled`].
    fn settled_at(&self, at: Duration) -> u64 {
        let is_settled = |(learnt, _): &(Duration, u64)| *learnt + REPEAT_WINDOW <= at;
        let last = self.recent.partition_point(is_settled).checked_sub(1).map(|at| self.recent[at]);
        last.or(Some(self.forgotten).filter(is_settled)).map_or(0, |it| it.1)
    }

    /// For a call that came between `earliest` and `at`. See [`super::Call`].
    pub fn search(
        &self,
        (hash, slot): (B256, (Address, u64)),
        through: u64,
        refusal: Refusal,
        (earliest, at): (Option<Duration>, Duration),
    ) -> Search {
        let inherited = if planted::has(Bug::ForgetEarlierRuns) { 0 } else { self.inherited };
        let settled = earliest.map_or(0, |at| self.settled_at(at));
        let recalled = earliest.into_iter().flat_map(|at| self.recalled_at(at));
        let recalled = recalled.filter(|it| it.number > settled).collect();
        let forgotten = self.forgotten.1;
        let doubtful = self.settled_at(at).max(inherited).max(forgotten);
        Search { hash, slot, through, refusal, settled, recalled, doubtful }
    }
}

#[test]
fn a_flood_of_blocks_does_not_make_old_ones_new() {
    let mut learnt = Learnt::new(7, Duration::ZERO);
    let at = |number| REPEAT_WINDOW + Duration::from_micros(number);
    (8..4 * LEARNT_MAX as u64).for_each(|number| learnt.push(number, at(number)));
    assert_eq!(learnt.settled_at(at(1_000_000)), 7);
}

#[test]
fn a_block_that_is_forgotten_was_not_settled_before_its_time() {
    let (mut learnt, ms) = (Learnt::new(0, Duration::ZERO), Duration::from_millis);
    (1..=LEARNT_MAX as u64 + 100).for_each(|number| learnt.push(number, ms(number)));
    assert_eq!([ms(50), ms(2100), ms(2200)].map(|at| learnt.settled_at(at)), [0, 100, 200]);
}
