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
/// Transactions without a checker go to a follower in runs of at least the first, since signatures are recovered
/// by eights. Rather than exceed the second, slower followers take some too.
const RUN_MIN: usize = 8;
const RUN_MAX: usize = 32;

impl Shares {
    /// Gives each transaction to the node that forwarded it, which has its sender and its values, if that is
    /// among `followers`. They come quickest first, and the first half or so share the roots and all other
    /// transactions, such as those sent to the maker. If there are none, those wait for a stand-in.
    pub fn deal(
        number: u64,
        maker: NodeId,
        mut origins: Vec<NodeId>,
        followers: &[NodeId],
    ) -> Self {
        let quick = &followers[..followers.len().min(followers.len() / 2 + 1)];
        let mut strays = Vec::from_iter(origins.iter_mut().filter(|it| !followers.contains(it)));
        let takers = strays.len().div_ceil(RUN_MAX).clamp(quick.len(), followers.len());
        let run = strays.len().div_ceil(takers.max(1)).max(RUN_MIN);
        let in_turn = followers[..takers].iter().cycle().skip(number as usize % takers.max(1));
        for (run, taker) in strays.chunks_mut(run).zip(in_turn) {
            run.iter_mut().for_each(|origin| **origin = *taker);
        }
        // By lot, so that the roots stay where they are while other followers come and go.
        let lot = |id: &NodeId| {
            let mix = |it: u64| it.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32);
            mix(mix(mix(number / ROOTS_TURN_BLOCKS).wrapping_mul(2 * u64::from(*id) + 1)))
        };
        let roots = quick.iter().copied().min_by_key(lot).unwrap_or(maker);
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

#[test]
fn what_no_fit_follower_forwarded_is_divided_among_the_quickest() {
    let counts = |strays| {
        let origins = [0, 9].into_iter().cycle().take(strays).chain([1]).collect();
        let shares = Shares::deal(0, 0, origins, &[4, 3, 2, 1]);
        assert_ne!(shares.roots, 1);
        [4, 3, 2, 1].map(|id| shares.transactions_of(id).count())
    };
    assert_eq!([5, 60, 400].map(counts), [[5, 0, 0, 1], [20, 20, 20, 1], [100, 100, 100, 101]]);
    assert_eq!(Shares::deal(0, 0, vec![0, 9], &[]).all(), [0, 9]);
}
