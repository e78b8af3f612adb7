//! What a restored cluster keeps of the archives that it came from. It reads their periods where they are,
//! and stores its own under its own name.

use std::collections::BTreeMap;

use super::{ArchiveId, Archives, Beginning, Holding, SealId};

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

    pub(super) fn refound(&mut self) {
        let Inheritance { ancestors, tips, beginning, gaps } =
            self.bequest.take().unwrap_or_default();
        if let Some(Gaps { thinned, lost }) = gaps {
            // The old order would thin what a backup had kept, or new blocks that have the old ones' numbers.
            (self.thin_through, self.thinned, self.lost) = (0, thinned, lost);
        }
        let held = |(id, tip): (ArchiveId, SealId)| {
            let new = Holding::new(beginning);
            let old = self.holdings.get(&id).zip(ancestors.last());
            let summaries =
                old.map(|(it, maker)| it.summaries.inherited(&maker.cluster, tip.period));
            let summaries = summaries.unwrap_or(new.summaries);
            (id, Holding { tip: Some(tip), is_inherited: true, summaries, ..new })
        };
        self.holdings = tips.into_iter().map(held).collect();
        (self.ancestors, self.beginning) = (ancestors, beginning);
    }
}
