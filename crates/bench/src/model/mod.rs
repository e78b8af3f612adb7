//! The independent model: what the state and the logs must be after payments in a given order.
//!
//! It holds only what has been written. It takes three things from the ledger on trust: the order
//! and the blocks' times, which are the ledger's to choose, and the gas that each payment used, which
//! must then match the balances.

mod saved;

use std::hash::{BuildHasher, Hasher};

use alloy_primitives::{Address, B256, U256};
use foldhash::HashMap;
use foldhash::quality::FixedState;

pub use self::saved::Saved;
use crate::workload::{Payment, Table, Word};
use crate::world::{WALLET_BALANCE, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    pub nonce: u64,
    pub balance: u128,
}

impl Account {
    pub const INITIAL: Self = Self { nonce: 0, balance: WALLET_BALANCE };
}

pub struct Model<'a> {
    world: &'a World,
    /// By wallet.
    pub accounts: Vec<Account>,
    /// The rows written, by the world's part and table.
    written: Vec<Vec<HashMap<u64, Word>>>,
}

impl<'a> Model<'a> {
    pub fn new(world: &'a World) -> Self {
        let accounts = vec![Account::INITIAL; world.wallets.count() as usize];
        let written = world.parts.iter().map(|part| vec![HashMap::default(); part.tables.len()]);
        Self { world, accounts, written: written.collect() }
    }

    /// Applies a payment of the world's workload number `part`.
    pub fn apply(
        &mut self,
        part: usize,
        payment: &Payment,
        fee: u64,
        measured_gas: &[u32],
        block: Block,
    ) -> Outcome {
        self.charge(payment, fee);
        let workload = &self.world.parts[part].workload;
        let mut effects = self.effects(part, measured_gas, block);
        workload.apply(payment, &mut effects);
        effects.outcome
    }

    /// All that a payment does if it runs out of gas.
    pub fn charge(&mut self, payment: &Payment, fee: u64) {
        let sender = &mut self.accounts[payment.sender as usize];
        sender.nonce += 1;
        sender.balance -= u128::from(fee);
    }

    /// Changes nothing.
    pub fn would_revert(&mut self, part: usize, payment: &Payment, block: Block) -> bool {
        let workload = &self.world.parts[part].workload;
        let mut effects = Effects { undo: Some(Vec::new()), ..self.effects(part, &[], block) };
        workload.apply(payment, &mut effects);
        for (table, row, before) in effects.undo.into_iter().flatten().rev() {
            match before {
                Some(word) => effects.written[table].insert(row, word),
                None => effects.written[table].remove(&row),
            };
        }
        effects.outcome.reverted
    }

    fn effects<'b>(
        &'b mut self,
        part: usize,
        measured_gas: &'b [u32],
        block: Block,
    ) -> Effects<'b> {
        Effects {
            tables: &self.world.parts[part].tables,
            written: &mut self.written[part],
            accounts: &mut self.accounts,
            measured_gas,
            block,
            outcome: Outcome::default(),
            undo: None,
        }
    }

    /// Each table, with the rows written in it.
    pub fn tables(&self) -> impl Iterator<Item = (&'a Table, &HashMap<u64, Word>)> {
        self.world.tables().zip(self.written.iter().flatten())
    }
}

/// What one payment may read and change. Tables are numbered as its workload lists them.
pub struct Effects<'a> {
    tables: &'a [Table],
    written: &'a mut [HashMap<u64, Word>],
    accounts: &'a mut [Account],
    measured_gas: &'a [u32],
    block: Block,
    outcome: Outcome,
    /// In a trial: each table and row that is written, and what was there. No coin moves.
    undo: Option<Vec<(usize, u64, Option<Word>)>>,
}

/// What a contract can learn of the block that it runs in.
#[derive(Clone, Copy, Debug)]
pub struct Block {
    pub number: u64,
    /// In Unix seconds.
    pub time: u64,
    /// Zero, for the workloads that do not use it.
    pub parent_hash: B256,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    pub reverted: bool,
    pub logs: LogDigest,
}

impl Effects<'_> {
    pub(crate) fn block(&self) -> Block {
        self.block
    }

    /// The figure at that place in [`crate::workload::Workload::measured_gas`], or zero.
    pub(crate) fn measured_gas(&self, at: usize) -> u64 {
        self.measured_gas.get(at).copied().unwrap_or(0).into()
    }

    pub(crate) fn revert(&mut self) {
        self.outcome.reverted = true;
    }

    pub(crate) fn get(&self, table: usize, row: u64) -> Word {
        self.written[table].get(&row).copied().unwrap_or_else(|| (self.tables[table].initial)(row))
    }

    pub(crate) fn edit(&mut self, table: usize, row: u64) -> &mut Word {
        if let Some(undo) = &mut self.undo {
            undo.push((table, row, self.written[table].get(&row).copied()));
        }
        self.written[table].entry(row).or_insert_with(|| (self.tables[table].initial)(row))
    }

    /// Adds to a row's first field, and returns the sum.
    pub(crate) fn credit(&mut self, table: usize, row: u64, amount: u64) -> u64 {
        let balance = &mut self.edit(table, row)[0];
        *balance += amount;
        *balance
    }

    pub(crate) fn debit(&mut self, table: usize, row: u64, amount: u64) {
        self.edit(table, row)[0] -= amount;
    }

    pub(crate) fn get_whole(&self, table: usize, row: u64) -> U256 {
        U256::from_limbs(self.get(table, row))
    }

    pub(crate) fn set_whole(&mut self, table: usize, row: u64, value: U256) {
        *self.edit(table, row) = value.into_limbs();
    }

    /// A contract pays a wallet in the native coin.
    pub(crate) fn receive(&mut self, wallet: u32, amount: u64) {
        if self.undo.is_none() {
            self.accounts[wallet as usize].balance += u128::from(amount);
        }
    }

    /// Moves the native coin between wallets.
    pub(crate) fn send(&mut self, from: u32, to: u32, amount: u64) {
        if self.undo.is_none() {
            self.accounts[from as usize].balance -= u128::from(amount);
        }
        self.receive(to, amount);
    }

    pub(crate) fn log(&mut self, contract: Address, topics: &[B256], data: &[u64]) {
        let data: Vec<_> = data.iter().map(|&word| U256::from(word).to_be_bytes::<32>()).collect();
        self.log_bytes(contract, topics, data.as_flattened());
    }

    pub(crate) fn log_bytes(&mut self, contract: Address, topics: &[B256], data: &[u8]) {
        self.outcome.logs.add(contract, topics, data);
    }
}

/// A receipt's logs in eight bytes. It catches mistakes, not forgeries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogDigest(u64);

impl LogDigest {
    pub fn add(&mut self, contract: Address, topics: &[B256], data: &[u8]) {
        let mut hasher = FixedState::with_seed(self.0).build_hasher();
        hasher.write(contract.as_slice());
        hasher.write_usize(topics.len());
        topics.iter().for_each(|topic| hasher.write(topic.as_slice()));
        hasher.write(data);
        self.0 = hasher.finish();
    }
}
