//! What a cluster's history is, whatever is left of it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use alloy_primitives::{Address, B256, U256};
use bytes::Bytes;
use forewarn_block::Block;
use forewarn_ledger::testing::{Wallet, genesis_state};
use forewarn_types::{Key, Value};
use rand::RngExt;
use rand::rngs::StdRng;

/// Of payees and of slots.
const TARGETS: u64 = 400;

pub static WALLETS: LazyLock<Vec<Wallet>> = LazyLock::new(|| (0..12).map(Wallet::new).collect());
static GENESIS: LazyLock<Vec<(Key, Value)>> = LazyLock::new(|| genesis_state().collect());

#[derive(Clone, Default)]
pub struct Model {
    pub period_bytes: u64,
    /// From block 1.
    blocks: Vec<Arc<Made>>,
    /// The clients that have been added, and of those the ones that have been removed.
    pub clients: BTreeSet<String>,
    pub removed: BTreeSet<String>,
}

pub struct Made {
    pub hash: B256,
    pub time_ms: u64,
    pub payments: Vec<Payment>,
    writes: Vec<(Key, Value)>,
    period: u64,
    /// Of its period, up to its own end.
    bytes: u64,
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub hash: B256,
    pub sender: Address,
    pub nonce: u64,
    pub target: Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Payee(Address),
    Slot(u64),
}

impl Target {
    /// Some are in most periods, and most are in a few or none.
    pub fn draw(rng: &mut StdRng) -> Self {
        let most = rng.random_range(1..=TARGETS);
        match (rng.random_range(0..most), rng.random()) {
            (number, true) => Self::Payee(Address::from_word(U256::from(1 << 20 | number).into())),
            (number, false) => Self::Slot(number),
        }
    }
}

impl Model {
    pub fn new(period_bytes: u64) -> Self {
        Self { period_bytes, ..Self::default() }
    }

    pub fn head(&self) -> u64 {
        self.blocks.len() as u64
    }

    pub fn block(&self, number: u64) -> &Made {
        &self.blocks[number as usize - 1]
    }

    pub fn sign(&self, rng: &mut StdRng, wallet: &Wallet) -> (Bytes, Payment) {
        let nonce = self.next_nonce(wallet.address);
        let (mut wallet, target) = (Wallet::clone(wallet), Target::draw(rng));
        wallet.nonce = nonce;
        let raw = match target {
            Target::Slot(slot) => wallet.register(slot, rng.random_range(0..4)),
            Target::Payee(payee) => wallet.pay(payee, rng.random_range(1..1000)),
        };
        let (hash, sender) = (alloy_primitives::keccak256(&raw), wallet.address);
        (raw, Payment { hash, sender, nonce, target })
    }

    pub fn next_nonce(&self, sender: Address) -> u64 {
        let mut all = self.blocks.iter().rev().flat_map(|it| &it.payments);
        all.find(|it| it.sender == sender).map_or(0, |it| it.nonce + 1)
    }

    pub fn push(&mut self, block: &Block, payments: Vec<Payment>) {
        let before = self.blocks.last().map_or(0, |it| it.bytes);
        self.blocks.push(Arc::new(Made {
            hash: block.hash,
            time_ms: block.timestamp_ms,
            payments,
            writes: block.writes.iter().map(|it| (it.key, it.new.clone())).collect(),
            period: self.periods(),
            bytes: block.encoded_bytes as u64 + if before < self.period_bytes { before } else { 0 },
        }));
    }

    pub fn up_to(&self, block: u64) -> Self {
        Self { blocks: self.blocks[..block as usize].into(), ..self.clone() }
    }

    /// How many have ended.
    pub fn periods(&self) -> u64 {
        self.blocks.last().map_or(0, |it| it.period + u64::from(it.bytes >= self.period_bytes))
    }

    pub fn period_of(&self, block: u64) -> u64 {
        if block.max(1) > self.head() { self.periods() } else { self.block(block.max(1)).period }
    }

    pub fn blocks_of(&self, period: u64) -> RangeInclusive<u64> {
        let before = |period| self.blocks.partition_point(|it| it.period < period) as u64;
        before(period) + 1..=before(period + 1)
    }

    /// All that was written up to `block`, the newest first.
    pub fn writes(&self, block: u64) -> impl Iterator<Item = &(Key, Value)> {
        self.blocks[..block as usize].iter().rev().flat_map(|it| &it.writes).chain(&*GENESIS)
    }

    pub fn value(&self, block: u64, key: &Key) -> Value {
        let written = self.writes(block).find(|it| it.0 == *key);
        written.map_or_else(|| Value::Absent, |it| it.1.clone())
    }

    /// Each with its block.
    pub fn payments(&self, blocks: RangeInclusive<u64>) -> impl Iterator<Item = (u64, Payment)> {
        blocks.flat_map(|number| self.block(number).payments.iter().map(move |it| (number, *it)))
    }
}
