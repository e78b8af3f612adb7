//! The newest blocks, decoded, with an index of their transactions.
//!
//! A block is first *staged*, which shows it only to searches of history, and later *published*,
//! which makes it the head. The head is always kept; older blocks are kept while they fit.
//!
//! The index is a hash table whose chains run from the newest transaction back, through the blocks
//! themselves. A chain ends where it points into a block that has gone, so nothing is ever removed.
//!
//! All this may lie in memory for days. So a flipped bit in a filter is outvoted, and one in a place or a hash ends the node.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::mem;
use std::sync::Arc;

use alloy_primitives::B256;
use alloy_primitives::map::DefaultHashBuilder;
use forewarn_block::Block;
use forewarn_types::{Key, Position, Value, prefetch};

/// `BLOCKHASH` reaches 256 blocks back, from blocks that may themselves be a little old.
const HASHES_MAX: usize = 4096;
/// Blocks that one search of history looks through. At about 10 ns a block, going further would
/// hold up the applier, and soon cost more than asking the index.
const SEARCH_BLOCKS_MAX: u64 = 4096;
/// The index has a chain for this much of the blocks' memory: about one for each payment.
const BYTES_PER_CHAIN: usize = 2048;

/// Where a transaction is. The default is in block 0, which has none.
#[derive(Clone, Copy, Default)]
struct Place {
    block: u64,
    index: u32,
    /// The start of its hash, so that a search passes it without a look into its block.
    mark: [u8; 3],
    /// Of all the other bytes.
    parity: u8,
}

impl Place {
    fn new(block: u64, index: u32, mark: [u8; 3]) -> Self {
        let [a, b, c] = mark;
        let rest = u64::from(index) << 32 | u64::from(u32::from_le_bytes([a, b, c, 0]));
        Self { block, index, mark, parity: parity(block ^ rest) }
    }

    fn sound(self) -> Self {
        assert_unchanged(Self::new(self.block, self.index, self.mark).parity == self.parity);
        self
    }
}

/// A block's hash, and the parity of its bytes.
struct Hash(B256, u8);

impl Hash {
    fn new(hash: B256) -> Self {
        Self(hash, hash.iter().fold(0, |all, byte| all ^ byte))
    }

    fn sound(&self) -> B256 {
        assert_unchanged(Self::new(self.0).1 == self.1);
        self.0
    }
}

fn parity(word: u64) -> u8 {
    [32, 16, 8].into_iter().fold(word, |word, shift| word ^ word >> shift) as u8
}

fn assert_unchanged(is_so: bool) {
    assert!(
        is_so,
        "a table of recent blocks has changed in this node's memory: test the machine's memory"
    );
}

pub(crate) struct Kept {
    block: Arc<Block>,
    /// A Bloom filter of the written keys' tags, with all of a tag's bits in one word. Each word is
    /// there twice, and a bit counts if either has it.
    written: Box<[[u64; 2]]>,
    /// Once published, what follows each transaction in its chain.
    links: Vec<Place>,
}

impl Kept {
    /// `tags` begin with those of the block's writes.
    pub fn new(block: Arc<Block>, tags: &[u64]) -> Self {
        const WRITES_PER_WORD: usize = 4;
        let words = block.writes.len() / WRITES_PER_WORD + 1;
        let mut written = vec![[0; 2]; words].into_boxed_slice();
        for &tag in &tags[..block.writes.len()] {
            written[word_of(tag, words)].iter_mut().for_each(|word| *word |= bits_of(tag));
        }
        Self { links: Vec::with_capacity(block.transactions.len()), block, written }
    }

    fn may_have_written(&self, tag: u64, bits: u64) -> bool {
        let [word, copy] = self.written[word_of(tag, self.written.len())];
        (word | copy) & bits == bits
    }

    pub fn discard(self) {
        Arc::into_inner(self.block).into_iter().for_each(Block::discard);
    }

    fn memory_bytes(&self) -> usize {
        self.block.memory_bytes()
            + size_of_val(&*self.written)
            + self.block.transactions.len() * size_of::<Place>()
    }
}

fn chain_of(hasher: &DefaultHashBuilder, hash: &B256, chains: usize) -> usize {
    word_of(hasher.hash_one(hash), chains)
}

fn mark_of(hash: &B256) -> [u8; 3] {
    std::array::from_fn(|at| hash[at])
}

fn word_of(tag: u64, words: usize) -> usize {
    ((u64::from(tag as u32) * words as u64) >> 32) as usize
}

/// From bits that do not pick the word. Only a tag's low 44 vary.
fn bits_of(tag: u64) -> u64 {
    [0, 6, 32, 38].into_iter().fold(0, |bits, shift| bits | 1 << (tag >> shift & 63))
}

/// What a run of blocks says about a key's value before them.
pub(crate) enum Before {
    /// The first of them to write the key, and what it says the key held.
    Written { block: u64, old: Value },
    /// None of the blocks before `next`, which is not yet staged, wrote the key.
    Unwritten { next: u64 },
}

impl Before {
    /// `None` unless `block` wrote the key.
    pub fn of(block: &Block, key: &Key) -> Option<Self> {
        Some(Self::Written { block: block.number(), old: block.write(key)?.old.clone() })
    }
}

pub(crate) struct Recent {
    /// Consecutive, and never empty once the first is published.
    blocks: VecDeque<Kept>,
    position: Position,
    /// Of the blocks up to the head.
    hashes: VecDeque<Hash>,
    /// The newest published transaction of each chain.
    chains: Box<[Place]>,
    /// Seeded at random, because clients can grind their hashes.
    hasher: DefaultHashBuilder,
    bytes: usize,
    bytes_max: usize,
}

impl Recent {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            blocks: VecDeque::new(),
            position: Position::default(),
            hashes: VecDeque::new(),
            chains: vec![Place::default(); bytes_max / BYTES_PER_CHAIN + 1].into(),
            hasher: DefaultHashBuilder::default(),
            bytes: 0,
            bytes_max,
        }
    }

    /// Staging a block again, after a failure to apply it, changes nothing.
    pub fn stage(&mut self, kept: Kept) {
        if self.blocks.back().is_none_or(|last| last.block.hash != kept.block.hash) {
            self.bytes += kept.memory_bytes();
            self.blocks.push_back(kept);
        }
    }

    /// Makes the staged block the head, as of entry `index`. Returns the blocks that no longer
    /// fit, for the caller to drop once it has let go of the lock.
    #[must_use]
    pub fn publish(&mut self, index: u64) -> Vec<Kept> {
        let Self { blocks, chains, hasher, .. } = self;
        let Kept { block, links, .. } = blocks.back_mut().expect("a block was staged");
        self.position = Position { index, block: block.number() };
        let count = chains.len();
        let own = block.transactions.iter().map(|it| chain_of(hasher, &it.hash, count));
        own.clone().for_each(|chain| prefetch(&chains[chain]));
        for ((index, chain), included) in (0..).zip(own).zip(&block.transactions) {
            let place = Place::new(block.number(), index, mark_of(&included.hash));
            links.push(mem::replace(&mut chains[chain], place));
        }
        if self.hashes.len() == HASHES_MAX {
            self.hashes.pop_front();
        }
        self.hashes.push_back(Hash::new(block.hash));

        let mut evicted = Vec::new();
        let bytes_max = self.bytes_max >> u8::from(forewarn_types::is_memory_scarce());
        while self.bytes > bytes_max && self.blocks.len() > 1 {
            let oldest = self.blocks.pop_front().expect("there are several");
            self.bytes -= oldest.memory_bytes();
            evicted.push(oldest);
        }
        evicted
    }

    /// Notes an entry that is not a block.
    pub fn pass(&mut self, index: u64) {
        self.position.index = index;
    }

    pub fn position(&self) -> Position {
        self.position
    }

    /// The number of the oldest block kept.
    pub fn first(&self) -> u64 {
        self.blocks[0].block.number()
    }

    pub fn head(&self) -> &Arc<Block> {
        self.block(self.position.block).expect("the head is always kept")
    }

    pub fn block(&self, number: u64) -> Option<&Arc<Block>> {
        let offset = number.checked_sub(self.first()).filter(|_| number <= self.position.block)?;
        Some(&self.blocks[offset as usize].block)
    }

    pub fn block_hash(&self, number: u64) -> Option<B256> {
        let age = usize::try_from(self.position.block.checked_sub(number)?).ok()?;
        self.hashes.iter().rev().nth(age).map(Hash::sound)
    }

    pub fn block_number(&self, hash: &B256) -> Option<u64> {
        let age = self.hashes.iter().rev().position(|known| known.0 == *hash)?;
        self.hashes[self.hashes.len() - 1 - age].sound();
        Some(self.position.block - age as u64)
    }

    /// In the blocks from `from` on.
    pub fn transaction(&self, hash: &B256, from: u64) -> Option<(Arc<Block>, usize)> {
        let (mut place, first) =
            (self.chains[chain_of(&self.hasher, hash, self.chains.len())].sound(), self.first());
        while place.block >= first.max(from).max(1) {
            let (kept, index) =
                (&self.blocks[(place.block - first) as usize], place.index as usize);
            if place.mark == mark_of(hash) {
                if kept.block.transactions[index].hash == *hash {
                    return Some((kept.block.clone(), index));
                }
                kept.block.sound_transaction(index);
            }
            place = kept.links[index].sound();
        }
        None
    }

    /// Searches the blocks from `from` on, a staged one included. If that is too far back, fails
    /// with the first block that it would search from, which is at most the head.
    pub fn before(&self, key: &Key, tag: u64, from: u64) -> Result<Before, u64> {
        let first = self.first();
        let reach = first.max(self.position.block.saturating_sub(SEARCH_BLOCKS_MAX));
        if from < reach {
            return Err(reach);
        }
        let bits = bits_of(tag);
        let written = (self.blocks.range((from - first) as usize..))
            .filter(|kept| kept.may_have_written(tag, bits))
            .find_map(|kept| Before::of(&kept.block, key));
        Ok(written.unwrap_or(Before::Unwritten { next: first + self.blocks.len() as u64 }))
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;
    use crate::testing::{TestChain, Wallet, register_slot};

    fn with_one_call() -> (TestChain, Arc<Block>) {
        let mut chain = TestChain::default();
        let block = chain.commit([Wallet::new(0).register(1, 7)]);
        (chain, block)
    }

    /// It may end the node instead.
    #[track_caller]
    fn assert_is_not_false(answer: impl FnOnce() -> bool) {
        assert!(catch_unwind(AssertUnwindSafe(answer)).unwrap_or(true));
    }

    #[test]
    fn a_flipped_bit_of_a_filter_gives_no_later_value() {
        let (chain, _) = with_one_call();
        for (copy, bit) in (0..2).flat_map(|copy| (0..64).map(move |bit| (copy, bit))) {
            let flip = || {
                let written = &mut chain.ledger.0.recent.write().blocks[1].written;
                written.iter_mut().for_each(|it| it[copy] ^= 1 << bit);
            };
            flip();
            assert_eq!(
                chain.ledger.at(0).unwrap().value(&register_slot(1)).unwrap(),
                Value::Absent
            );
            flip();
        }
    }

    #[test]
    fn a_flipped_bit_of_a_hash_is_not_shown() {
        let (chain, block) = with_one_call();
        chain.ledger.0.recent.write().hashes[1].0[9] ^= 4;
        assert_is_not_false(|| chain.ledger.block_hash(1) == Some(block.hash));
        let flipped = chain.ledger.0.recent.read().hashes[1].0;
        assert_is_not_false(|| chain.ledger.block_by_hash(flipped).unwrap().is_none());
    }

    #[test]
    fn a_flipped_bit_of_a_chain_hides_no_transaction() {
        let flips: [fn(&mut Place); 2] = [|it| it.block ^= 1, |it| it.mark[2] ^= 8];
        for flip in flips {
            let (chain, block) = with_one_call();
            let mut recent = chain.ledger.0.recent.write();
            flip(recent.chains.iter_mut().find(|it| it.block == 1).unwrap());
            drop(recent);
            let hash = block.transactions[0].hash;
            assert_is_not_false(|| chain.ledger.may_have_transaction_after(0, hash));
        }
    }
}
