//! How far 0.6.0 and earlier had run again the blocks that a disabled path may have served. Every block is now
//! checked before it is shown, so no node sweeps. But old orders must give the state that they gave then.

use std::ops::Range;

/// Block `n` is number `n / STRIPES` of stripe `n % STRIPES`.
const STRIPES: usize = 16;

/// Nodes' copies merge in any order.
#[derive(Clone, Debug, Default, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Sweep {
    /// The last block that is in doubt. Every block is, until a leader has named one.
    #[n(0)]
    pub through: Option<u64>,
    /// The checked part of each stripe.
    #[n(1)]
    pub checked: [Range<u64>; STRIPES],
    #[n(2)]
    pub first_wrong: Option<u64>,
    /// The last block whose state was no longer kept, or 0.
    #[n(3)]
    pub beyond_history: u64,
}

impl Sweep {
    /// The blocks up to `head` that are still to be checked.
    pub(crate) fn unchecked(&self, head: u64) -> u64 {
        let left = |(stripe, checked): (usize, &Range<u64>)| {
            let length = self.length(stripe, head);
            length - checked.end.min(length).saturating_sub(checked.start)
        };
        self.checked.iter().enumerate().map(left).fold(0, u64::saturating_add)
    }

    pub(crate) fn is_over(&self) -> bool {
        self.through.is_some_and(|through| self.unchecked(through) == 0)
    }

    /// What ends it, when merged. Blocks that it had yet to reach are noted as not checked.
    pub(crate) fn end(&self) -> Self {
        let through = self.through.unwrap_or(0);
        let checked = std::array::from_fn(|stripe| 0..self.length(stripe, through));
        Self { through: Some(through), checked, first_wrong: None, beyond_history: through }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.through = self.through.max(other.through);
        for stripe in 0..STRIPES {
            // A part that lies past the end would keep the blocks before it from ever being next.
            let length = self.length(stripe, u64::MAX);
            let clip = |it: &Range<u64>| match it.start..it.end.min(length) {
                clipped if clipped.is_empty() => 0..0,
                clipped => clipped,
            };
            self.checked[stripe] = join(clip(&self.checked[stripe]), clip(&other.checked[stripe]));
        }
        self.first_wrong = self.first_wrong.into_iter().chain(other.first_wrong).min();
        self.beyond_history = self.beyond_history.max(other.beyond_history);
    }

    /// One that has yet to begin, but knows what this one found.
    pub(crate) fn findings(&self) -> Self {
        let Self { first_wrong, beyond_history, .. } = *self;
        Self { first_wrong, beyond_history, ..Self::default() }
    }

    /// How many blocks of `stripe` are both committed and in doubt.
    fn length(&self, stripe: usize, head: u64) -> u64 {
        match self.through.map_or(head, |through| through.min(head)) {
            0 => 0,
            last => last.saturating_add((STRIPES - stripe) as u64) / STRIPES as u64,
        }
    }
}

/// If there is a gap between them, the shorter is forgotten, and checked again.
fn join(one: Range<u64>, other: Range<u64>) -> Range<u64> {
    if one.start <= other.end && other.start <= one.end {
        return one.start.min(other.start)..one.end.max(other.end);
    }
    std::cmp::max_by_key(one, other, |range| (range.end - range.start, range.start))
}
