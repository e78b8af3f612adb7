//! What a slice needs of one transaction, besides its run's call, keys and digests.

use std::sync::Arc;

use alloy_primitives::U256;
use forewarn_types::{briefly, prefetch};
use smallvec::SmallVec;

use super::keys::Keys;
use super::memo::Memo;
use super::pass::Pass;
use super::sheet::{UNBOUND, listed};
use crate::program::slice::{Cut, Slice};

#[derive(Clone, Debug)]
pub struct Kit {
    pub slice: Arc<Slice>,
    /// The serial of the slice's path, and which of that path's cuts it is.
    pub path: u64,
    pub cut: u32,
    /// The still words that the slice uses, and then those that only its logs do.
    pub words: Box<[U256]>,
    /// See [`Prices::tolls`](crate::program::gas::Prices::tolls).
    pub tolls: SmallVec<[u32; 24]>,
    /// For each read, its index among the run's keys. A pick's is a guess, or [`UNBOUND`].
    pub bound: SmallVec<[u16; 32]>,
    /// The writes, in the order of those keys.
    pub order: SmallVec<[u16; 24]>,
    /// Where the slice's digests are likely to begin in the memo.
    pub next_digest: usize,
}

impl Kit {
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.words)
    }

    /// A watched key needs only its hash, unless it has changed.
    pub fn prefetch(&self, keys: &Keys, memo: &Memo) {
        prefetch(&self.words[..]);
        let picks = self.slice.picks.iter().map(|pick| &pick.load);
        for load in self.slice.live.iter().chain(picks) {
            let index = usize::from(self.bound[usize::from(load.read)]);
            keys.entries.get(index).into_iter().for_each(prefetch);
        }
        if !self.slice.digests.is_empty() {
            memo.prefetch(self.next_digest);
        }
    }

    /// Whether its slice, if [sound](Slice::check), stays within it and within `keys`.
    pub fn fits(&self, keys: &Keys) -> bool {
        let slice = &self.slice;
        let is_supplied = |index: u16| {
            keys.marks[..keys.wanted].get(usize::from(index)).is_some_and(|it| it.supplied)
        };
        let mut given = slice.watched.iter().chain(slice.live.iter().map(|load| &load.read));
        let writes = slice.ending.writes.len();
        self.words.len() == slice.kit_words
            && self.tolls.len() == slice.ending.events.len()
            && self.bound.len() == slice.firsts.len()
            && self.bound.iter().all(|&index| index == UNBOUND || is_supplied(index))
            && given.all(|&read| self.bound[usize::from(read)] != UNBOUND)
            && self.order.len() == writes
            && self.order.iter().all(|&write| usize::from(write) < writes)
    }
}

impl Pass<'_> {
    /// At the end of a worker's pass in which no guard has failed.
    #[inline(never)]
    pub fn pack(&self) -> Option<Kit> {
        let kit = self.path.cuts.with(self.path, self.unknown.reads(), |cut| self.pack_for(cut))?;
        debug_assert!(kit.fits(&self.run.keys));
        Some(kit)
    }

    fn pack_for(&self, cut: &Cut) -> Option<Kit> {
        let (run, sheet, slice) = (&*self.run, &self.bench.sheet, cut.slice.as_ref()?);
        // Still words must come from the values that are watched, and not from a guessed nonce.
        let is_guessed =
            |&read: &u16| sheet.bound(read).is_some_and(|it| run.keys.marks[it].is_nonce);
        if run.nonces.ahead > 0 && slice.watched.iter().any(is_guessed) {
            return None;
        }
        briefly(|| {
            let (mut tolls, list) =
                (SmallVec::from_elem(0u32, slice.ending.events.len()), listed(self.transaction));
            for &(charge, before) in &cut.tolls {
                let toll = &mut tolls[usize::from(before)];
                *toll = u32::checked_add(*toll, charge.toll(list, &sheet.words))?;
            }
            Some(Kit {
                slice: slice.clone(),
                path: self.path.serial,
                cut: cut.number,
                words: cut.sources.iter().map(|&at| sheet.words[usize::from(at)]).collect(),
                tolls,
                bound: SmallVec::from_slice(&sheet.bound),
                order: SmallVec::from_slice(&run.order),
                next_digest: run.settled.next_digest,
            })
        })
    }
}
