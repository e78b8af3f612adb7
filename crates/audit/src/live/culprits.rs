//! Transactions that leaders must drop for a while, since each try at one would pause all payments.
//!
//! A checker tells every node in which transaction it found a difference. That counts only once the block is
//! withdrawn, so no single node can have one barred. One wrong result is laid to its machine. The
//! transaction is barred if a second leader gets it wrong too, or at once if it ended its checker.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_types::NodeId;

/// After that it gets another try, in case two machines failed on it by chance.
const BARRED_FOR: Duration = Duration::from_secs(60);
/// Of each list. The oldest give way.
const KEPT_MAX: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Blame {
    pub block: B256,
    pub transaction: B256,
    pub is_fatal: bool,
}

#[derive(Default)]
pub(super) struct Culprits {
    blames: VecDeque<Blame>,
    withdrawn: VecDeque<(B256, NodeId, Instant)>,
}

impl Culprits {
    pub fn blame(&mut self, blame: Blame) {
        self.blames.push_front(blame);
        self.blames.truncate(KEPT_MAX);
    }

    pub fn withdraw(&mut self, block: B256, maker: NodeId, now: Instant) {
        self.withdrawn.push_front((block, maker, now));
        self.withdrawn.truncate(KEPT_MAX);
    }

    pub fn is_fatal(&self, block: B256) -> bool {
        self.blames.iter().any(|it| it.is_fatal && it.block == block)
    }

    /// Each with the time that is left.
    pub fn barred(&self, now: Instant) -> Vec<(B256, Duration)> {
        let upheld = Vec::from_iter(self.blames.iter().filter_map(|blame| {
            let (_, maker, at) = self.withdrawn.iter().find(|it| it.0 == blame.block)?;
            Some((blame, *maker, *at))
        }));
        let bar = |(blame, maker, at): &(&Blame, NodeId, Instant)| {
            let is_repeated =
                upheld.iter().any(|it| it.0.transaction == blame.transaction && it.1 != *maker);
            let left = (*at + BARRED_FOR).checked_duration_since(now)?;
            (blame.is_fatal || is_repeated).then_some((blame.transaction, left))
        };
        upheld.iter().filter_map(bar).collect()
    }
}

#[test]
fn it_takes_withdrawn_blocks_of_two_makers_to_bar_a_transaction_for_a_minute() {
    let (mut culprits, now, transaction) = (Culprits::default(), Instant::now(), B256::ZERO);
    for (block, maker, is_barred) in [(1, 0, false), (2, 0, false), (3, 1, true)] {
        let block = B256::repeat_byte(block);
        culprits.blame(Blame { block, transaction, is_fatal: false });
        assert_eq!(culprits.barred(now), []);
        culprits.withdraw(block, maker, now);
        assert_eq!(culprits.barred(now).contains(&(transaction, BARRED_FOR)), is_barred);
    }
    assert_eq!(culprits.barred(now + 2 * BARRED_FOR), []);
}
