//! Uncommitted state: the open block, and the writes of blocks that are cut but not yet applied.
//!
//! It lies over the cache and dies with the executor, so a lost leadership leaves no trace. A write
//! stays here until the cache has it, so no read can fall between the two, and a little longer,
//! for the sake of [`Packed`](super::Packed) values.

use std::collections::VecDeque;
use std::mem::take;

use alloy_consensus::Transaction as _;
use forewarn_block::Included;
use forewarn_types::{BlockEnv, Key, Transaction, Value, Write};

use super::Cut;
use super::written::Written;

/// A block ends once it has passed this size, by a rough count.
const BLOCK_BYTES_MAX: usize = 1 << 20;

pub(super) struct Pending {
    gas_limit: u64,
    written: Written,
    /// Each block that is cut and not forgotten, oldest first, and where its entries end.
    remembered: VecDeque<(u64, u64)>,
    remembered_keys_max: usize,
    forgotten_through: u64,
    // The open block.
    number: u64,
    timestamp_ms: u64,
    transactions: Vec<Included>,
    /// In step with the entries of `written` from `first_entry` on.
    writes: Vec<Write>,
    first_entry: u64,
    gas_used: u64,
    bytes: usize,
}

impl Pending {
    pub fn new(
        gas_limit: u64,
        head: u64,
        head_timestamp_ms: u64,
        remembered_keys_max: usize,
    ) -> Self {
        Self {
            gas_limit,
            written: Written::default(),
            remembered: VecDeque::new(),

            remembered_keys_max,
            forgotten_through: head,
            number: head + 1,
            timestamp_ms: head_timestamp_ms,
            transactions: Vec::new(),
            writes: Vec::new(),
            first_entry: 0,
            gas_used: 0,
            bytes: 0,
        }
    }

    pub fn get(&self, key: &Key) -> Option<&Value> {
        self.written.get(key)
    }

    /// Every write of a later block is here.
    pub fn forgotten_through(&self) -> u64 {
        self.forgotten_through
    }

    pub fn open_len(&self) -> usize {
        self.transactions.len()
    }

    /// The newest block with a write that an attempt could have seen.
    pub fn basis(&self) -> u64 {
        self.number - u64::from(self.transactions.is_empty())
    }

    pub fn has_room(&self, transaction: &Transaction) -> bool {
        let gas = self.gas_used.saturating_add(transaction.envelope.gas_limit());
        gas <= self.gas_limit && self.bytes < BLOCK_BYTES_MAX
    }

    /// The open block's environment. Its time runs until its first transaction fixes it.
    pub fn env(&mut self, time_ms: u64) -> BlockEnv {
        if self.transactions.is_empty() {
            self.timestamp_ms = self.timestamp_ms.max(time_ms);
        }
        self.fixed_env()
    }

    fn fixed_env(&self) -> BlockEnv {
        BlockEnv { number: self.number, timestamp: self.timestamp_ms / 1000 }
    }

    pub fn push(&mut self, included: Included, writes: Vec<Write>) {
        let logs = included.outcome.logs.iter().map(|log| 128 + log.data.data.len());
        let written = writes.iter().map(|write| match &write.new {
            Value::Code(code) => 64 + code.len(),
            _ => 64,
        });
        self.bytes += included.raw.len() + logs.chain(written).sum::<usize>();
        self.gas_used += included.outcome.gas_used;
        self.transactions.push(included);
        for write in writes {
            match self.written.set(write.key, write.new.clone(), self.first_entry) {
                Some(entry) => self.writes[(entry - self.first_entry) as usize].new = write.new,
                None => self.writes.push(write),
            }
        }
    }

    pub fn cut(&mut self) -> Cut {
        let mut writes = take(&mut self.writes);
        let transactions = take(&mut self.transactions);
        self.writes.reserve(writes.len());
        self.transactions.reserve(transactions.len());
        self.first_entry = self.written.end();
        self.remembered.push_back((self.number, self.first_entry));
        writes.retain(|write| write.old != write.new);
        let cut =
            Cut { env: self.fixed_env(), timestamp_ms: self.timestamp_ms, transactions, writes };
        self.number += 1;
        self.gas_used = 0;
        self.bytes = 0;
        cut
    }

    pub fn applied(&mut self, number: u64) {
        while self.written.len() > self.remembered_keys_max
            && let Some((block, end)) = self.remembered.pop_front_if(|(block, _)| *block <= number)
        {
            self.written.forget_before(end);
            self.forgotten_through = block;
        }
    }
}
