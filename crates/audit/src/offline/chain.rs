//! Walks the log from any block, checking what needs no state: each block's bytes, roots and
//! parent, and that its write set leads from its parent's state root to its own.

use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::{Block, Genesis, Lattice};
use forewarn_ledger::{check_parent, decode_block};
use forewarn_types::{ChainSpec, Entry, Payload, Position};
use rayon::prelude::*;

use crate::Result;
use forewarn_check::{Difference, check_header, check_state_root};

/// A batch ends once its decoded blocks take this much memory.
const BATCH_BYTES: usize = 128 << 20;
/// Blocks are decoded side by side, in waves whose contents are one part in this many of a batch.
/// Decoded, they usually take two or three times as much, and at worst forty.
const WAVE_SHARE: usize = 16;
/// What a block takes besides its contents: its header, and its change to the lattice.
const BLOCK_BYTES: usize = 4096;

pub(super) struct Chain {
    spec: ChainSpec,
    position: Position,
    /// After the genesis, neither is known until a block has shown it.
    last: Option<Arc<Block>>,
    lattice: Option<Lattice>,
}

#[derive(Default)]
pub(super) struct Batch {
    pub blocks: Vec<Arc<Block>>,
    memory_bytes: usize,
}

impl Chain {
    pub fn after(genesis: &Genesis, block: u64) -> Self {
        Self {
            spec: genesis.spec.clone(),
            position: Position { index: 0, block },
            last: (block == 0).then(|| Arc::new(genesis.block())),
            lattice: (block == 0).then(|| genesis.lattice.clone()),
        }
    }

    pub fn position(&self) -> Position {
        self.position
    }

    pub fn state_root(&self) -> B256 {
        self.last.as_ref().map(|it| it.header.state_root).unwrap_or_default()
    }

    /// Takes and checks as many of the next entries as fit in a batch.
    pub fn extend(&mut self, unchecked: &mut Vec<Entry>) -> Result<Batch> {
        self.take_batch(unchecked, BATCH_BYTES)
    }

    fn take_batch(&mut self, unchecked: &mut Vec<Entry>, bytes: usize) -> Result<Batch> {
        let mut batch = Batch::default();
        while !unchecked.is_empty() && batch.memory_bytes < bytes {
            self.take_wave(unchecked, bytes / WAVE_SHARE, &mut batch)?;
        }
        Ok(batch)
    }

    fn take_wave(
        &mut self,
        unchecked: &mut Vec<Entry>,
        mut room: usize,
        batch: &mut Batch,
    ) -> Result<()> {
        let last = unchecked.iter().position(|entry| {
            if let Payload::Block { bytes, .. } = &entry.payload {
                // A malformed block is reported when it is decoded.
                room = room.saturating_sub(BLOCK_BYTES + Block::plain_bytes(bytes).unwrap_or(0));
            }
            room == 0
        });
        let entries: Vec<_> =
            unchecked.drain(..last.map_or(unchecked.len(), |last| last + 1)).collect();
        let examined: Vec<_> = entries.par_iter().map(|entry| self.examine(entry)).collect();
        for (entry, examined) in entries.iter().zip(examined) {
            if let Some((block, change)) = examined? {
                self.link(&block, &change)?;
                batch.memory_bytes += block.memory_bytes();
                batch.blocks.push(block);
            }
            self.position.index = entry.id.index;
        }
        Ok(())
    }

    /// The entry's block, if it is one, and what that does to the lattice.
    fn examine(&self, entry: &Entry) -> Result<Option<(Arc<Block>, Box<Lattice>)>> {
        let Payload::Block { number, bytes } = &entry.payload else { return Ok(None) };
        let block = decode_block(&self.spec, *number, bytes)?;
        check_header(&block)?;
        let mut change = Box::<Lattice>::default();
        change.apply(&block.writes);
        Ok(Some((Arc::new(block), change)))
    }

    fn link(&mut self, block: &Arc<Block>, change: &Lattice) -> Result<()> {
        if let Some(last) = &self.last {
            check_parent(last, block)?;
            if block.header.timestamp < last.header.timestamp {
                return Err(Difference::of(block, "its timestamp is before its parent's").into());
            }
            let revision = |block: &Block| block.rules.map(|it| it.revision);
            if block.rules != last.rules && revision(block) <= revision(last) {
                return Err(Difference::of(block, "its rules do not follow its parent's").into());
            }
        }
        match (&mut self.lattice, block.correction()) {
            (Some(lattice), None) => lattice.merge(change),
            // The scan of the newest state judges a correction.
            _ => self.lattice = block.lattice.as_deref().cloned(),
        }
        self.lattice.iter().try_for_each(|it| check_state_root(block, it))?;
        (self.last, self.position.block) = (Some(block.clone()), block.number());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, Log};
    use forewarn_block::{Body, Unsealed};
    use forewarn_ledger::testing::TestChain;
    use forewarn_types::{BlockEnv, LogId, Outcome};

    use super::*;

    #[test]
    fn a_batch_of_tiny_logs_is_bounded_by_what_it_takes_decoded() {
        const BYTES: usize = 4 << 20;
        let genesis = TestChain::new([], Default::default()).ledger.genesis().clone();
        let (mut tip, log) =
            (genesis.tip(), Log::new_unchecked(Address::ZERO, vec![B256::ZERO; 4], [].into()));
        let entries = (1..=100).map(|number| {
            let outcome = Outcome { success: true, gas_used: 0, logs: vec![log.clone(); 2000] };
            let raw = vec![2].into();
            let tiny = Unsealed { raw, hash: B256::ZERO, sender: Address::ZERO, outcome };
            let env = BlockEnv { number, timestamp: genesis.header.timestamp, rules: None };
            let (_, bytes) = tip.seal(Body::new(env, 0, vec![tiny], Vec::new()));
            Entry {
                id: LogId { term: 1, index: number },
                payload: Payload::Block { number, bytes },
            }
        });
        let (mut unchecked, mut chain) = (entries.collect::<Vec<_>>(), Chain::after(&genesis, 0));
        while !unchecked.is_empty() {
            let blocks = chain.take_batch(&mut unchecked, BYTES).unwrap().blocks;
            let memory: usize = blocks.iter().map(|block| block.memory_bytes()).sum();
            assert!(memory >= blocks.len() * 2000 * 4 * size_of::<B256>(), "the logs are counted");
            assert!(memory <= 3 * BYTES, "{} blocks take {memory} bytes", blocks.len());
        }
        assert_eq!(chain.position().block, 100);
    }
}
