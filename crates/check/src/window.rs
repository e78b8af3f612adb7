//! The newest blocks of a node's log, committed or not. Their write sets bring a value that was read
//! at any of them up to date for a later one.

use std::collections::VecDeque;
use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_types::Value;

use crate::claims::{Claims, Hashed};
use crate::stamps::{Stamp, Stamps};

/// Applied blocks are kept for the sake of values that were read before them. This is most of a
/// second at 20,000 payments a second, and a fifth at 100,000. An older hint's values are read again.
const APPLIED_MAX: usize = 256;
const APPLIED_BYTES_MAX: usize = 48 << 20;

/// Each block is the child of the one before. The last applied one is always among them.
pub struct Window {
    blocks: VecDeque<Arc<Claims>>,
    /// The last block that has passed, and the last that only a withdrawal can replace.
    committed: u64,
    held: u64,
    /// How many of its blocks come before the last applied one, and their memory.
    earlier: (usize, usize),
    stamps: Arc<Stamps>,
    stamp: Stamp,
}

impl Window {
    pub fn new(applied: Arc<Block>) -> Self {
        let (committed, stamps, stamp) =
            (applied.number(), Arc::new(Stamps::new()), Stamp::default().next());
        let blocks = [Claims::stamped(applied, &stamps, stamp).into()].into();
        Self { blocks, committed, held: 0, earlier: (0, 0), stamps, stamp }
    }

    fn first(&self) -> u64 {
        self.blocks[0].block().number()
    }

    /// The newest block's number.
    pub fn last(&self) -> u64 {
        self.first() + self.blocks.len() as u64 - 1
    }

    fn place(&self, number: u64, hash: B256) -> Option<usize> {
        let place = usize::try_from(number.checked_sub(self.first())?).ok()?;
        (self.blocks.get(place)?.block().hash == hash).then_some(place)
    }

    /// Takes a block that may never commit, in place of any rival and its descendants. False if it is
    /// here already, or its parent is not, or a rival has committed.
    pub fn append(&mut self, block: &Arc<Block>) -> bool {
        let number = block.number();
        if number <= self.committed.max(self.held) || self.place(number, block.hash).is_some() {
            return false;
        }
        let Some(parent) = self.place(number - 1, block.header.parent_hash) else { return false };
        self.blocks.truncate(parent + 1);
        self.stamp = self.stamp.next();
        self.blocks.push_back(Claims::stamped(block.clone(), &self.stamps, self.stamp).into());
        true
    }

    /// Takes the next block that is committed and has yet to pass. False as for [`Self::append`].
    pub fn hold(&mut self, block: &Arc<Block>) -> bool {
        self.withdraw();
        let is_new = self.append(block);
        self.held = block.number();
        is_new
    }

    /// Lets rivals replace the blocks that have not passed.
    pub fn withdraw(&mut self) {
        self.held = 0;
    }

    /// Takes every block that has passed, in order, before it is applied. False if it has had that one, or
    /// if it is not the next of this chain, which the ledger will refuse.
    pub fn commit(&mut self, block: &Arc<Block>) -> bool {
        let held = std::mem::take(&mut self.held);
        let (number, is_new) = (block.number(), self.append(block));
        self.held = if is_new { 0 } else { held };
        if number > self.committed && self.place(number, block.hash).is_some() {
            self.committed = number;
        }
        is_new
    }

    /// The node's state is now at block `number` or later, so older blocks may go.
    pub fn applied(&mut self, number: u64) {
        let earlier = number.min(self.committed).saturating_sub(self.first()) as usize;
        let (count, bytes) = &mut self.earlier;
        while *count < earlier {
            (*count, *bytes) = (*count + 1, *bytes + self.blocks[*count].block().memory_bytes());
        }
        while *count > APPLIED_MAX || *bytes > APPLIED_BYTES_MAX {
            let oldest = self.blocks.pop_front().expect("it was counted");
            (*count, *bytes) = (*count - 1, *bytes - oldest.block().memory_bytes());
        }
    }

    pub fn lineage(&self, number: u64, hash: B256) -> Option<Lineage> {
        let blocks = self.blocks.range(..=self.place(number, hash)?).cloned().collect();
        Some(Lineage(blocks, Some(self.stamps.clone())))
    }
}

/// A block to check, and a run of its nearest ancestors. Cheap to clone.
#[derive(Clone)]
pub struct Lineage(Arc<[Arc<Claims>]>, Option<Arc<Stamps>>);

impl Lineage {
    /// With no ancestors.
    pub fn alone(block: Arc<Block>) -> Self {
        Self([Claims::new(block).into()].into(), None)
    }

    pub fn claims(&self) -> &Claims {
        self.0.last().expect("the block itself is there")
    }

    pub fn block(&self) -> &Arc<Block> {
        self.claims().block()
    }

    /// The block before its oldest. A value from any state between that one's and the parent's can be
    /// brought up to date.
    pub fn floor(&self) -> u64 {
        self.0[0].block().number().saturating_sub(1)
    }

    #[inline]
    pub(crate) fn prefetch(&self, hash: u64) {
        self.claims().places.prefetch(hash);
        self.1.iter().for_each(|stamps| stamps.prefetch(hash));
    }

    /// What the newest of the ancestors after block `number` to write the key left. `place` is the key's in
    /// the block's own write set.
    #[inline]
    pub(crate) fn written_after(
        &self,
        number: u64,
        key: Hashed,
        place: Option<usize>,
    ) -> Option<&Value> {
        let mut writers = self.writers_after(number, key.1, place)?;
        writers.find_map(|claims| Some(&claims.block().writes[claims.place(key)?].new))
    }

    /// Those of these ancestors that may have written a key with this hash, newest first.
    #[inline]
    pub(crate) fn writers_after(
        &self,
        number: u64,
        hash: u64,
        place: Option<usize>,
    ) -> Option<impl Iterator<Item = &Claims>> {
        let count = self.block().number().saturating_sub(number + 1) as usize;
        let (own, ancestors) = self.0.split_last()?;
        let ancestors = &ancestors[ancestors.len().saturating_sub(count)..];
        let (oldest, stamps) =
            (ancestors.first()?, self.1.as_ref().expect("ancestors are stamped"));
        let last = place.map_or_else(|| stamps.get(hash), |it| own.earlier[it]);
        let ancestors = ancestors.iter().rev().skip_while(move |it| last.is_before(it.stamp));
        (!last.is_before(oldest.stamp)).then_some(ancestors.map(|it| &**it))
    }

    /// The block itself, or one of these ancestors.
    pub fn get(&self, number: u64) -> Option<&Arc<Block>> {
        self.claims_of(number).map(Claims::block)
    }

    pub fn claims_of(&self, number: u64) -> Option<&Claims> {
        let place = usize::try_from(number.checked_sub(self.0[0].block().number())?).ok()?;
        Some(self.0.get(place)?)
    }
}
