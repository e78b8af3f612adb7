//! How much of history may leave the nodes.

use forewarn_types::NodeId;

use super::{ArchiveId, Archives, Checkpoints, Holding, Keeping, SealId, Summaries};
use crate::Nodes;

/// How far archives stand in for one node's log. Each is a last block, or 0. Blocks whose loss is
/// accepted count as stored and held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cover {
    /// Its log may drop these.
    pub safe: u64,
    /// It does not copy these into its log, since its archive has them or gets them from a volume.
    pub stored: u64,
    /// It lacks none of these, though its log may.
    pub held: u64,
}

impl Holding {
    pub fn last_block(&self) -> u64 {
        self.tip.map_or(0, |tip| tip.last_block)
    }

    pub fn last_block_if_sound(&self) -> u64 {
        if self.suspects.is_empty() { self.last_block() } else { 0 }
    }
}

impl Archives {
    /// The first block whose checkpoint is of use, or 0. A restore applies the write sets after it, and an archive that
    /// was away gets the thin periods without them.
    pub fn first_restorable(&self) -> u64 {
        self.thinned.map_or(0, |it| it.last_block + Checkpoints::BLOCKS_BEFORE)
    }

    /// Whether a cluster could be restored from that archive alone, up to its last period.
    pub fn can_restore(&self, holding: &Holding) -> bool {
        holding.has_checkpoint_from(self.first_restorable())
    }

    /// The last block that may leave a log for that archive, whether shared or a volume, or 0. It must be able to give
    /// the state there too, and none of its periods may be in doubt.
    fn stands_in_through(&self, holding: &Holding) -> u64 {
        if self.can_restore(holding) { holding.last_block_if_sound() } else { 0 }
    }

    /// The last block of the [safe periods](Self::safe_periods) that could be restored, or 0.
    pub fn safe_block(&self, nodes: &Nodes) -> u64 {
        self.held_twice(nodes, |it| self.stands_in_through(it))
    }

    /// For one node's own use: the same, and an archive of which the log knows nothing.
    pub fn with(&self, id: ArchiveId, tip: Option<SealId>) -> Self {
        let mut all = self.clone();
        all.holdings.insert(id, Holding { tip, is_volume: true, ..Holding::new(self.beginning) });
        all
    }

    /// Gives such an archive its summaries, if it has any.
    pub fn summarised(mut self, id: ArchiveId, summaries: Option<Summaries>) -> Self {
        if let Some((holding, summaries)) = self.holdings.get_mut(&id).zip(summaries) {
            holding.summaries = summaries;
        }
        self
    }

    pub fn volume_of(&self, node: NodeId) -> Option<&Holding> {
        self.holdings.values().find(|it| it.owner() == Some(node))
    }

    /// Whether more volumes have another seal for this one's newest period than have the same.
    pub fn is_outvoted(&self, volume: &Holding) -> bool {
        let tips = || self.holdings.values().filter_map(|it| it.owner().and(it.tip));
        let votes = |tip| tips().filter(|it| *it == tip).count();
        let own = volume.owner().and(volume.tip);
        own.is_some_and(|own| tips().any(|it| it.period == own.period && votes(it) > votes(own)))
    }

    /// For a `node` with those settings, whose earlier volumes hold the blocks up to `former`. Volumes are
    /// not shared, so each node keeps all history in its own or in its log, whatever the others have.
    pub fn cover(
        &self,
        nodes: &Nodes,
        node: NodeId,
        keeping: Option<Keeping>,
        former: u64,
    ) -> Cover {
        let last_block = |is_volume| {
            let all = self.holdings.values().filter(|it| it.is_volume == is_volume);
            all.map(Holding::last_block).max().unwrap_or(0)
        };
        let owned = self.holdings.values().filter(|it| it.owner().is_some());
        let offered = owned.map(Holding::last_block_if_sound).fold(former, u64::max);
        let (safe, stored, held) = match (keeping, self.volume_of(node)) {
            (None, _) => (0, 0, 0),
            // Its volume is away, and its own disk may have no room for history.
            (Some(Keeping::Own), None) => (0, last_block(true), 0),
            (Some(Keeping::Own), Some(own)) => {
                (self.stands_in_through(own), offered, own.last_block())
            }
            _ => (self.safe_block(nodes), offered, last_block(false)),
        };
        let lost = self.beginning.unwrap_or_default().after.block;
        Cover { safe, stored: stored.max(safe).max(lost), held: held.max(former).max(lost) }
    }

    /// The most that two shared archives reach by that measure, or one that is durable.
    pub(super) fn held_twice(&self, nodes: &Nodes, measure: impl Fn(&Holding) -> u64) -> u64 {
        let counted = self.holdings.values().filter(|it| it.owner().is_none() && it.counts(nodes));
        let copies = |it: &Holding| vec![measure(it); 1 + usize::from(it.is_durable(nodes))];
        let mut all = Vec::from_iter(counted.flat_map(copies));
        all.sort_unstable();
        all.into_iter().nth_back(1).unwrap_or(0)
    }
}

#[test]
fn a_volume_whose_seal_few_others_have_is_outvoted() {
    let volume = |(node, digest): (u8, u8)| {
        let tip = Some(SealId { period: 3, last_block: 9, digest: [digest; 32] });
        let nodes = [(node.into(), Keeping::Own)].into();
        (forewarn_types::tagged::Raw([node; 16]), Holding { nodes, tip, ..Holding::default() })
    };
    let holdings = (0..).zip([1, 2, 1]).map(volume).collect();
    let all = Archives { holdings, ..Archives::default() };
    assert!(all.iter().map(|it| all.is_outvoted(it.1)).eq([false, true, false]));
}
