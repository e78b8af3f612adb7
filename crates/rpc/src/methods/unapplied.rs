//! The transactions whose hash this node has given, and whose block its ledger does not have yet.
//!
//! A call is answered at the commit, and its library asks for the receipt next. If a hung disk made that
//! fail, the caller would be shown an error for a payment that is made.

use std::collections::BTreeMap;
use std::sync::Arc;

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_pipeline::Committed;
use parking_lot::Mutex;

/// Past this the oldest blocks go, whose callers have had the longest to ask.
const BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Unapplied(Mutex<Blocks>);

#[derive(Default)]
struct Blocks {
    /// By number, each with the places that have been answered.
    kept: BTreeMap<u64, (Arc<Block>, Vec<usize>)>,
    bytes: usize,
}

impl Unapplied {
    /// `head` is the ledger's.
    pub fn note(&self, (block, index): Committed, head: u64) {
        if block.number() <= head {
            return;
        }
        let Blocks { kept, bytes } = &mut *self.0.lock();
        let (_, places) = kept.entry(block.number()).or_insert_with(|| {
            *bytes += block.memory_bytes();
            (block, Vec::new())
        });
        places.push(index);
        while kept.len() > 1
            && let Some(oldest) = kept.first_entry()
            && (*oldest.key() <= head || *bytes > BYTES_MAX)
        {
            *bytes -= oldest.remove().0.memory_bytes();
        }
    }

    /// Among the blocks after `head`.
    pub fn find(&self, hash: B256, head: u64) -> Option<Committed> {
        self.0.lock().kept.range(head + 1..).rev().find_map(|(_, (block, places))| {
            let index = places.iter().find(|&&index| block.transactions[index].hash == hash)?;
            Some((block.clone(), *index))
        })
    }
}
