//! Who made a block, and which follower is to check each part of it.

use forewarn_types::NodeId;

/// A *share* is all of a block that names one checker.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shares {
    pub maker: NodeId,
    /// Checks the roots of the transactions, the receipts and the state, and the bloom.
    pub roots: NodeId,
    /// One for each transaction.
    pub checkers: Vec<NodeId>,
}

/// A follower that takes over the roots first hashes the writes since the last lattice, which is
/// about a tenth of the work of this many blocks at 20,000 payments a second.
const ROOTS_TURN_BLOCKS: u64 = 64;

impl Shares {
    /// Gives each transaction to the node that forwarded it, which has its sender and its values.
    /// `followers` take turns at the roots, and at what was sent to the maker itself. If there are
    /// none, those name the maker, and wait for a stand-in.
    pub fn deal(
        number: u64,
        maker: NodeId,
        mut origins: Vec<NodeId>,
        followers: &[NodeId],
    ) -> Self {
        let in_turn = |turn: u64| {
            turn.checked_rem(followers.len() as u64).map_or(maker, |it| followers[it as usize])
        };
        let stand_in = in_turn(number);
        origins.iter_mut().filter(|origin| **origin == maker).for_each(|it| *it = stand_in);
        // By lot, so that the roots stay where they are while other followers come and go.
        let lot = |id: &NodeId| {
            let mix = |it: u64| it.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
            mix(mix(mix(number / ROOTS_TURN_BLOCKS).wrapping_mul(2 * u64::from(*id) + 1)))
        };
        let roots = followers.iter().copied().min_by_key(lot).unwrap_or(maker);
        Self { maker, roots, checkers: origins }
    }

    /// Each share once, by the checker that it names.
    pub fn all(&self) -> Vec<NodeId> {
        let mut all = vec![self.roots];
        for checker in &self.checkers {
            if !all.contains(checker) {
                all.push(*checker);
            }
        }
        all
    }

    /// The indexes of a share's transactions.
    pub fn transactions_of(&self, share: NodeId) -> impl Iterator<Item = usize> {
        (0..).zip(&self.checkers).filter(move |(_, it)| **it == share).map(|(index, _)| index)
    }
}
