//! What a restored cluster keeps of the archives that it came from. It reads their periods where they are,
//! and stores its own under its own name.

use std::collections::BTreeMap;

use super::{ArchiveId, Archives, Beginning, Holding, SealId, Task};
use crate::Command;

/// An earlier cluster of the same chain.
#[derive(Clone, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Ancestor {
    /// Its tag, which is the name of its folder in an archive.
    #[n(0)]
    pub cluster: String,
    /// That folder has the periods before this one, but for those of an earlier ancestor.
    #[n(1)]
    pub periods: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Inheritance {
    /// Oldest first.
    #[n(0)]
    pub ancestors: Vec<Ancestor>,
    /// The newest period of the restored chain that each archive holds.
    #[n(1)]
    pub tips: BTreeMap<ArchiveId, SealId>,
    #[n(2)]
    pub beginning: Option<Beginning>,
    /// 0.5.0 gave none, and its clusters kept their ancestor's.
    #[n(3)]
    pub gaps: Option<Gaps>,
    /// 0.5.0 wrote the head. It may have left periods out of some shards, for a loss that nothing else shows.
    #[cbor(n(4), default)]
    pub doubts_summaries: bool,
}

/// What the restored history lacks. The old cluster may have given up more, or have done so after the last block.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Gaps {
    /// The last period that has no write sets.
    #[n(0)]
    pub thinned: Option<SealId>,
    /// Ascending. An operator has accepted the loss of each.
    #[n(1)]
    pub lost: Vec<u64>,
}

impl Archives {
    pub fn ancestors(&self) -> &[Ancestor] {
        &self.ancestors
    }

    pub(crate) fn bequeath(&mut self, inheritance: &Inheritance) {
        self.bequest = Some(inheritance.clone());
    }

    /// Whether `restore` made the cluster. `init` founds one with the first entry.
    fn is_restored(&self) -> bool {
        self.founded_at > 1
    }

    /// Whether 0.5.0, if it restored the cluster, may have left it an order to thin. `is_own` tells an order that
    /// is known to have come after the founding.
    fn inherits_thinning(&self, is_own: impl Fn(&Command) -> bool) -> bool {
        self.is_restored() && !is_own(&Command::DropWriteSets(self.thin_through))
    }

    /// Ends what a restore by 0.5.0 kept of its ancestor's marks, and the summaries that may have been made under
    /// other marks than this cluster's. An order that is ended in doubt deletes nothing, and can be given again.
    pub(crate) fn disinherit(&mut self, is_own: impl Fn(&Command) -> bool) {
        if !self.is_restored() {
            return;
        }
        let marks = (self.thinned, self.lost.clone());
        if self.inherits_thinning(&is_own) {
            self.thin_through = 0;
        }
        // With no ancestors, it was restored with every block whole.
        if self.ancestors.is_empty() {
            let has_thinned = |it: &Holding| it.thinning.periods > it.first_period();
            self.thinned.take_if(|_| !self.holdings.values().any(has_thinned));
            self.lost.retain(|it| is_own(&Command::AcceptLoss(*it)));
        }
        if !self.ancestors.is_empty() || marks != (self.thinned, self.lost.clone()) {
            for holding in self.holdings.values_mut() {
                holding.summaries.give_up_from(0);
                holding.lanes[Task::Summarise.lane()].step += 1;
            }
        }
    }

    pub(super) fn refound(&mut self) {
        let Inheritance { ancestors, tips, beginning, gaps, mut doubts_summaries } =
            self.bequest.take().unwrap_or_default();
        if let Some(Gaps { thinned, lost }) = gaps {
            // A period that has been put back may still be left out.
            let inherited = ancestors.last().map_or(0, |it| it.periods);
            doubts_summaries |= self.lost.iter().any(|it| *it < inherited && !lost.contains(it));
            // The old order would thin what a backup had kept, or new blocks that have the old ones' numbers.
            (self.thin_through, self.thinned, self.lost) = (0, thinned, lost);
        }
        let held = |(id, tip): (ArchiveId, SealId)| {
            let new = Holding::new(beginning);
            let old = self.holdings.get(&id).zip(ancestors.last()).filter(|_| !doubts_summaries);
            let summaries =
                old.map(|(it, maker)| it.summaries.inherited(&maker.cluster, tip.period));
            let summaries = summaries.unwrap_or(new.summaries);
            (id, Holding { tip: Some(tip), is_inherited: true, summaries, ..new })
        };
        self.holdings = tips.into_iter().map(held).collect();
        (self.ancestors, self.beginning, self.bridge) = (ancestors, beginning, None);
    }
}
