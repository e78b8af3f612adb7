//! The transactions whose hash this node has given, and whose block its ledger does not have yet.
//!
//! A call is answered at the commit, and its library asks for the receipt next. If a hung disk made that
//! fail, the caller would be shown an error for a payment that is made.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_gateway::Committed;
use parking_lot::Mutex;

use crate::budget::{Budget, Claim, Hold};

/// Past this the oldest blocks go, whose callers have had the longest to ask.
const BYTES_MAX: usize = 16 << 20;

/// By number.
#[derive(Default)]
pub(crate) struct Unapplied(Mutex<BTreeMap<u64, Kept>>);

struct Kept {
    block: Arc<Block>,
    /// Those that have been answered.
    places: Vec<usize>,
    hold: Hold,
}

impl Unapplied {
    /// `head` is the ledger's.
    pub fn note(&self, (block, index): Committed, head: u64, budget: &Budget) {
        let number = block.number();
        if number <= head {
            return;
        }
        let mut all = self.0.lock();
        if let Some(kept) = all.get_mut(&number) {
            return kept.places.push(index);
        }
        let mut hold = budget.hold();
        if hold.grow(block.memory_bytes(), Claim::Receipt) {
            all.insert(number, Kept { block, places: vec![index], hold });
        }
        let mut bytes = all.values().map(|kept| kept.hold.bytes()).sum::<usize>();
        while all.len() > 1
            && let Some(oldest) = all.first_entry()
            && (*oldest.key() <= head || bytes > BYTES_MAX)
        {
            bytes -= oldest.remove().hold.bytes();
        }
    }

    /// Gives back the room of the blocks that the ledger has.
    pub fn forget_through(&self, head: u64) {
        self.0.lock().retain(|number, _| *number > head);
    }

    /// Among the blocks after `head`.
    pub fn find(&self, hash: B256, head: u64) -> Option<Committed> {
        self.0.lock().range(head + 1..).rev().find_map(|(_, Kept { block, places, .. })| {
            let index =
                places.iter().find(|&&index| block.sound_transaction(index).hash == hash)?;
            Some((block.clone(), *index))
        })
    }
}

#[test]
fn blocks_count_against_the_budget_until_they_are_applied() {
    use forewarn_ledger::testing::{TestChain, Wallet};

    let block = TestChain::new([], TestChain::OPTIONS).commit([Wallet::new(0).register(0, 1)]);
    let (unapplied, budget) = (Unapplied::default(), Budget::default());
    (0..2).for_each(|_| unapplied.note((block.clone(), 0), 0, &budget));
    unapplied.forget_through(0);
    assert_eq!(budget.used(), block.memory_bytes());
    unapplied.forget_through(1);
    assert_eq!(budget.used(), 0);
}
