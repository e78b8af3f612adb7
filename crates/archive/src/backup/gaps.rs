//! What each of a backup's periods is known to lack, so that a new loss is told from an old one.

use std::collections::BTreeMap;

/// From best to worst.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, minicbor::Encode, minicbor::Decode,
)]
#[cbor(index_only)]
pub(crate) enum Lack {
    #[n(0)]
    Nothing,
    #[n(1)]
    WriteSets,
    #[n(2)]
    Objects,
}

/// Each entry holds from its period up to the next. The last is always [`Lack::Nothing`].
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Gaps(#[n(0)] BTreeMap<u64, Lack>);

impl Gaps {
    pub fn get(&self, period: u64) -> Lack {
        self.0.range(..=period).next_back().map_or(Lack::Nothing, |it| *it.1)
    }

    pub fn set(&mut self, period: u64, lack: Lack) {
        self.0.extend([(period + 1, self.get(period + 1)), (period, lack)]);
        let mut before = Lack::Nothing;
        self.0.retain(|_, it| std::mem::replace(&mut before, *it) != *it);
    }

    /// The last period that lacks anything.
    pub fn last(&self) -> Option<u64> {
        self.0.keys().next_back()?.checked_sub(1)
    }
}
