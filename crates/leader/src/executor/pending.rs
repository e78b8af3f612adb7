//! Uncommitted state: the open block, and the writes of blocks that are cut but not yet applied.
//!
//! It lies over the cache and dies with the leader, so a lost leadership leaves no trace. A write
//! stays here until the cache has it, and until no pack is older than it. So a value that a warmer
//! read is still right at its turn, unless its key is here.

use std::collections::VecDeque;
use std::mem::{replace, take};

use alloy_consensus::Transaction as _;
use forewarn_block::{Changes, Unsealed};
use forewarn_types::{BlockEnv, Key, KeyHash, NodeId, Rules, Transaction, Value, Write, prefetch};

use super::written::Ring;
use crate::forecast::Forecast;
use crate::job::{Job, Label};
use crate::{Cut, Options};

/// A block ends once it has passed this size, by a rough count.
const BLOCK_BYTES_MAX: usize = 1 << 20;
const SHRINK_EVERY_BLOCKS: u64 = 512;

pub(crate) struct Pending {
    gas_limit: u64,
    rules: Option<Rules>,
    keys_max: usize,
    ring: Ring,
    /// For each block after `fresh_from` that has been cut: the ring's entries that came with it.
    remembered: VecDeque<usize>,
    fresh_from: u64,
    applied: u64,
    peak_entries: usize,
    /// The time of the last block that was cut.
    cut_ms: u64,
    /// A verdict says that the chain is past a later time.
    owes_block: bool,
    // The open block.
    number: u64,
    timestamp_ms: u64,
    transactions: Vec<Unsealed>,
    gateways: Vec<u64>,
    origins: Vec<NodeId>,
    changes: Changes,
    entries: usize,
    gas_used: u64,
    bytes: usize,
}

impl Pending {
    pub fn new(gas_limit: u64, options: &Options) -> Self {
        let Options { head, head_timestamp_ms, remembered_keys_max: keys_max, .. } = *options;
        Self {
            gas_limit,
            rules: None,
            keys_max,
            ring: Ring::default(),
            remembered: VecDeque::new(),
            fresh_from: head,
            applied: head,
            peak_entries: 0,
            cut_ms: head_timestamp_ms,
            owes_block: false,
            number: head + 1,
            timestamp_ms: head_timestamp_ms,
            transactions: Vec::new(),
            gateways: Vec::new(),
            origins: Vec::new(),
            changes: Changes::default(),
            entries: 0,
            gas_used: 0,
            bytes: 0,
        }
    }

    #[inline]
    pub fn get(&self, key: &Key, hash: KeyHash) -> Option<&Value> {
        self.ring.get(key, hash)
    }

    /// Whether the value that [`Self::get`] gives is a transaction's result.
    pub fn has_written(&self, key: &Key) -> bool {
        self.ring.is_written(key)
    }

    /// The first of two steps that bring a job's keys near.
    pub fn prefetch_heads(&self, job: &Job) {
        job.forecast.each_hash(|hash| self.ring.prefetch_head(hash));
    }

    pub fn prefetch_entries(&self, job: &Job) {
        // Other keys would have to be hashed again.
        if let Forecast::Run(run) = &job.forecast {
            run.hashes().iter().for_each(|hash| self.ring.prefetch_entry(*hash));
        }
    }

    /// Every write of a later block is here.
    pub fn fresh_from(&self) -> u64 {
        self.fresh_from
    }

    pub fn applied_through(&self) -> u64 {
        self.applied
    }

    pub fn last_cut(&self) -> u64 {
        self.number - 1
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
        self.transactions.is_empty() || gas <= self.gas_limit && self.bytes < BLOCK_BYTES_MAX
    }

    /// The open block's environment. Its time runs until its first transaction fixes it.
    pub fn env(&mut self, unix_ms: u64) -> BlockEnv {
        if self.transactions.is_empty() {
            self.timestamp_ms = self.timestamp_ms.max(unix_ms);
        }
        BlockEnv { number: self.number, timestamp: self.timestamp_ms / 1000, rules: self.rules }
    }

    pub fn rules(&self) -> Option<Rules> {
        self.rules
    }

    /// For the open block, which must be empty, and all after it. None of them is dated before `time_ms`,
    /// even if the clock steps back.
    pub fn set_rules(&mut self, rules: Rules, time_ms: u64) {
        assert!(self.transactions.is_empty(), "a block has one set of rules");
        (self.rules, self.gas_limit) = (Some(rules), rules.block_gas_limit);
        self.timestamp_ms = self.timestamp_ms.max(time_ms);
    }

    /// The open block's, as [`Self::env`] last left it.
    pub fn time_ms(&self) -> u64 {
        self.timestamp_ms
    }

    /// For a time that the open block is past. A blank entry would not prove that: the next leader's clock may
    /// be behind, and only a block holds it to this one's.
    pub fn owe_block_after(&mut self, time_ms: u64) {
        self.owes_block |= self.cut_ms <= time_ms;
    }

    pub fn owes_block(&self) -> bool {
        self.owes_block
    }

    pub fn push(&mut self, included: Unsealed, label: &Label, writes: Vec<Write>) {
        let logs = included.outcome.logs.iter().map(|log| 128 + log.data.data.len());
        self.bytes += included.raw.len() + logs.sum::<usize>();
        self.gas_used += included.outcome.gas_used;
        self.transactions.push(included);
        self.transactions.spare_capacity_mut().get(1).into_iter().for_each(prefetch);
        self.gateways.push(label.gateway);
        self.origins.push(label.checker);
        self.changes.push(writes, |write, next| {
            let (entry, is_new) = self.ring.entry(&write.key, self.entries);
            self.entries += usize::from(is_new);
            entry.value = write.new.clone();
            self.bytes += match (entry.write, &write.new) {
                (Some(_), _) => 16,
                (None, Value::Code(code)) => 64 + code.len(),
                (None, _) => 64,
            };
            *entry.write.get_or_insert(next)
        });
    }

    /// Keeps a committed value that is as new as block `seen_at`, unless there is a newer one.
    pub fn remember(&mut self, key: &Key, value: Value, seen_at: u64) {
        // The state keeps code that was just read. Here it would count as one key.
        let is_code = matches!(value, Value::Code(_));
        if !is_code && seen_at >= self.fresh_from && self.get(key, KeyHash::of(key)).is_none() {
            self.ring.entry(key, self.entries).0.value = value;
            self.entries += 1;
        }
    }

    /// Ends the open block, even an empty one. Also returns its rough size.
    pub fn cut(&mut self, unix_ms: u64) -> (Cut, usize) {
        let env = self.env(unix_ms);
        let transactions = self.transactions.len();
        let cut = Cut {
            env,
            timestamp_ms: self.timestamp_ms,
            transactions: replace(&mut self.transactions, Vec::with_capacity(transactions * 5 / 4)),
            gateways: replace(&mut self.gateways, Vec::with_capacity(transactions * 5 / 4)),
            origins: replace(&mut self.origins, Vec::with_capacity(transactions * 5 / 4)),
            changes: self.changes.take(),
        };
        self.remembered.push_back(take(&mut self.entries));
        (self.cut_ms, self.owes_block) = (self.timestamp_ms, false);
        (self.number, self.gas_used) = (self.number + 1, 0);
        (cut, take(&mut self.bytes))
    }

    /// The cache now holds the state after block `number`. Writes after a `pinned` block stay, within a limit.
    pub fn applied(&mut self, number: u64, pinned: &[u64]) {
        self.applied = number;
        self.peak_entries = self.peak_entries.max(self.ring.len());
        if number.is_multiple_of(SHRINK_EVERY_BLOCKS) {
            self.ring.shrink(take(&mut self.peak_entries));
        }
        while self.fresh_from < number
            && (pinned.binary_search(&self.fresh_from).is_err() || self.ring.len() > self.keys_max)
        {
            self.ring.forget(self.remembered.pop_front().expect("that block was cut"));
            self.fresh_from += 1;
        }
    }
}
