//! One thread's payments and senders: who may send, and what became of each payment. No I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use alloy_primitives::B256;
use rand::RngExt;
use rand::rngs::SmallRng;

use super::Shared;
use crate::check::Wrong;
use crate::client::{Receipt, RpcError};
use crate::model::LogDigest;
use crate::workload::{Payment, uneven};
use crate::world::World;

/// Tries at finding a free sender, before a turn counts as unsent.
const DRAWS_MAX: usize = 64;
const ERROR_KINDS_MAX: usize = 32;
/// Codes that leave the outcome open: EIP-7966's timeout, and an internal error.
const UNKNOWN_OUTCOME: [i64; 2] = [4, -32603];
/// No funded payment here deserves one of these.
const UNDESERVED: [&str; 4] = ["nonce too low", "insufficient funds", "invalid sender", "rlp"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Pending,
    Receipted,
    Refused,
    /// No verdict in time. It may have been applied.
    Lost,
    /// No sender or connection was free in time.
    Unsent,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub stream: u8,
    pub payment: Payment,
    pub nonce: u32,
    /// Zero until it is sent.
    pub hash: B256,
    pub due_us: u64,
    pub decided_us: u64,
    pub fate: Fate,
    /// Sent again, because its connection broke.
    pub resubmitted: bool,
    pub inclusion: Option<Inclusion>,
}

/// What a receipt said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inclusion {
    pub block: u64,
    pub index: u32,
    pub block_hash_start: [u8; 4],
    pub fee: u64,
    pub logs: LogDigest,
}

impl Record {
    pub fn latency_us(&self) -> u64 {
        self.decided_us.saturating_sub(self.due_us)
    }

    /// Keeps a receipt for this payment, or says what is wrong with it.
    pub fn include(&mut self, receipt: &Receipt, world: &World) -> Result<(), String> {
        let inclusion = Inclusion {
            block: receipt.block_number.to(),
            index: receipt.transaction_index.saturating_to(),
            block_hash_start: std::array::from_fn(|at| receipt.block_hash[at]),
            fee: receipt.gas_used.saturating_mul(receipt.effective_gas_price).to(),
            logs: receipt.log_digest(),
        };
        let (hash, sender) = (self.hash, self.payment.sender);
        let flaw = if sender >= world.wallets.count() {
            "its sender has no money"
        } else if receipt.transaction_hash != hash || receipt.from != world.wallets.address(sender)
        {
            "it is another transaction's"
        } else if receipt.status.is_zero() {
            "it reverted"
        } else if receipt.gas_used.to::<u64>() < 21_000 {
            "it used too little gas"
        } else if self.fate == Fate::Refused {
            "it had been refused"
        } else if *self.inclusion.get_or_insert(inclusion) != inclusion {
            "an earlier receipt differs"
        } else {
            return Ok(());
        };
        Err(format!("the receipt for {hash} is wrong: {flaw}"))
    }
}

#[derive(Clone, Copy)]
struct Sender {
    nonce: u32,
    /// Payments that are pending or lost. Only a sender with none is free.
    undecided: u32,
}

pub(super) struct Book {
    shared: Arc<Shared>,
    /// This thread has the wallets `first_wallet`, `first_wallet + stride`, and so on.
    first_wallet: u32,
    stride: u32,
    senders: Vec<Sender>,
    /// In order of falling due.
    pub records: Vec<Record>,
    /// No record before this one is pending.
    oldest: usize,
    pub wrong: Wrong,
    pub errors: BTreeMap<String, u64>,
}

impl Book {
    pub fn new(shared: Arc<Shared>, thread: u32) -> Self {
        let settings = &shared.settings;
        let first_wallet = settings.shard.index + settings.shard.count * thread;
        let stride = settings.shard.count * settings.threads;
        let nonces =
            settings.first_nonces.iter().skip(first_wallet as usize).step_by(stride as usize);
        let senders = nonces.map(|&nonce| Sender { nonce, undecided: 0 }).collect();
        let (records, wrong, errors) = Default::default();
        Self { shared, first_wallet, stride, senders, records, oldest: 0, wrong, errors }
    }

    /// Records one sender's turn, and returns the records to send.
    pub fn open_turn(&mut self, stream: usize, due_us: u64, random: &mut SmallRng) -> Range<usize> {
        let turn = self.shared.settings.streams[stream].turn;
        let part = self.shared.settings.streams[stream].part;
        let workload = &self.shared.world.parts[part].workload;
        let sender = if workload.senders_are_funded() {
            let mut draws =
                (0..DRAWS_MAX).map(|_| uneven(self.senders.len() as u64, random) as usize);
            draws.find(|&at| self.senders[at].undecided == 0).map(|at| {
                self.senders[at].undecided = turn.into();
                (self.first_wallet + at as u32 * self.stride, self.senders[at].nonce)
            })
        } else {
            Some((random.random_range(self.shared.world.wallets.count()..u32::MAX), 0))
        };
        let first = self.records.len();
        for step in 0..turn {
            let (wallet, nonce) = sender.unwrap_or_default();
            let amount = random.random_range(1..=10_000);
            let payment = Payment { sender: wallet, amount, ..Payment::default() };
            self.records.push(Record {
                stream: stream as u8,
                payment: workload.draw(payment, step, random),
                nonce: nonce + u32::from(step),
                hash: B256::ZERO,
                due_us,
                decided_us: due_us,
                fate: if sender.is_some() { Fate::Pending } else { Fate::Unsent },
                resubmitted: false,
                inclusion: None,
            });
        }
        first..sender.map_or(first, |_| self.records.len())
    }

    /// Signs a payment into `raw`, the same way every time.
    pub fn sign(&mut self, id: usize, raw: &mut Vec<u8>) -> B256 {
        let Shared { world, signer, settings, .. } = &*self.shared;
        let record = &mut self.records[id];
        let part = settings.streams[usize::from(record.stream)].part;
        let call = world.parts[part].workload.call(&record.payment);
        let serial = id * self.stride as usize + self.first_wallet as usize;
        record.hash = signer.sign(record.payment.sender, record.nonce.into(), call, serial, raw);
        record.hash
    }

    /// Checks and keeps a receipt. Returns whether it could be right.
    pub fn include(&mut self, id: usize, receipt: &Receipt) -> bool {
        let verdict = self.records[id].include(receipt, &self.shared.world);
        verdict.map_err(|flaw| self.wrong.add(flaw)).is_ok()
    }

    /// Takes the error that a submission was answered with.
    pub fn fail(&mut self, id: usize, error: &RpcError, now_us: u64) {
        self.count_error(&error.message);
        let record = &self.records[id];
        let funded = record.payment.sender < self.shared.world.wallets.count();
        if funded && UNDESERVED.iter().any(|start| error.message.starts_with(start)) {
            self.wrong.add(format!("{} was refused: {error}", record.hash));
        }
        // Refusing a second copy says nothing of the first.
        let unknown = UNKNOWN_OUTCOME.contains(&error.code) || record.resubmitted;
        self.decide(id, if unknown { Fate::Lost } else { Fate::Refused }, now_us);
    }

    pub fn count_error(&mut self, message: &str) {
        let kind = message.split(':').next().unwrap_or_default();
        if let Some(count) = self.errors.get_mut(kind) {
            *count += 1;
        } else {
            let kind = if self.errors.len() < ERROR_KINDS_MAX { kind } else { "other" };
            *self.errors.entry(kind.to_owned()).or_default() += 1;
        }
    }

    /// Gives a payment its fate, unless it has one.
    pub fn decide(&mut self, id: usize, fate: Fate, now_us: u64) {
        let record = &mut self.records[id];
        if record.fate != Fate::Pending {
            return;
        }
        (record.fate, record.decided_us) = (fate, now_us);
        if record.payment.sender < self.shared.world.wallets.count() && fate != Fate::Lost {
            let sender = &mut self.senders[(record.payment.sender / self.stride) as usize];
            sender.undecided -= 1;
            sender.nonce += u32::from(fate == Fate::Receipted);
        }
    }

    /// Gives up on the payments that are past the timeout. Returns whether any is still pending.
    pub fn expire(&mut self, now_us: u64) -> bool {
        let timeout_us = self.shared.settings.timeout.as_micros() as u64;
        while let Some(record) = self.records.get(self.oldest) {
            if record.fate == Fate::Pending && now_us < record.due_us + timeout_us {
                return true;
            }
            let fate = if record.hash.is_zero() { Fate::Unsent } else { Fate::Lost };
            self.decide(self.oldest, fate, now_us);
            self.oldest += 1;
        }
        false
    }
}
