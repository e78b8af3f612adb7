//! A chain and its state, in memory.

use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::{Block, Tip};
use forewarn_evm::{MemoryState, StateView, Unavailable};
use forewarn_ledger::testing::SPEC;
use forewarn_types::{Key, Value};

use super::workload::{WORKLOAD, lattice};

pub struct Replica {
    pub state: MemoryState,
    pub blocks: Vec<Arc<Block>>,
}

impl Default for Replica {
    fn default() -> Self {
        let state = MemoryState(WORKLOAD.state.0.clone());
        Self { state, blocks: vec![Arc::new(WORKLOAD.genesis.block())] }
    }
}

impl Replica {
    pub fn head(&self) -> &Block {
        self.blocks.last().expect("block 0 is always there")
    }

    pub fn value(&self, key: &Key) -> Value {
        self.state.0.get(key).cloned().unwrap_or_default()
    }

    pub fn hash(&self, number: u64) -> Result<B256, Unavailable> {
        self.blocks.get(number as usize).map(|block| block.hash).ok_or(Unavailable)
    }

    pub fn apply(&mut self, block: Arc<Block>) {
        self.state.apply(&block.writes);
        self.blocks.push(block);
    }

    /// Panics unless a scan of the state gives the head's `stateRoot`.
    pub fn tip(&self) -> Tip {
        Tip::new(&SPEC, self.head(), lattice(&self.state))
    }
}

impl StateView for Replica {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.value(key))
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.hash(number)
    }
}
