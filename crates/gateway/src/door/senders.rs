//! The senders of the last transactions that were refused, and may come again.

use std::mem::take;

use alloy_primitives::{Address, B256};
use foldhash::HashMap;
use forewarn_types::Proof;

use crate::Checked;

/// It remembers between so many and twice as many, in at most 10 MB.
const GENERATION: usize = 28_000;

#[derive(Default)]
pub(super) struct Senders {
    newer: HashMap<B256, (Address, Option<Proof>)>,
    older: HashMap<B256, (Address, Option<Proof>)>,
}

impl Senders {
    pub fn put(&mut self, Checked { transaction, sender, proof }: &Checked) {
        if self.newer.len() == GENERATION {
            self.older = take(&mut self.newer);
        }
        self.newer.insert(transaction.hash, (*sender, *proof));
    }

    /// The hash covers the signature, so equal hashes have one sender.
    pub fn get(&self, hash: &B256) -> Option<(Address, Option<Proof>)> {
        self.newer.get(hash).or_else(|| self.older.get(hash)).copied()
    }
}
