//! One thread's payments: what became of each, and which must be sent again. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256};

use super::senders::Roster;
use super::{AfterRefusal, Quirks, Shared, Tries};
use crate::check::Wrong;
use crate::client::{Receipt, RpcError};
use crate::model::Outcome;
use crate::wallets::Call;
use crate::workload::{Payment, Senders, Workload};
use crate::world::World;

/// The wait before a payment is sent again. It doubles each time, up to 640 ms.
const RESEND_AFTER_US: u64 = 20_000;
const RESEND_DOUBLINGS_MAX: u8 = 5;
/// The same for [`Tries`], up to 800 ms.
const TRY_AFTER_US: u64 = 100_000;
const TRY_DOUBLINGS_MAX: u8 = 3;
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
    /// Its estimate reverted, so its library did not send it.
    Declined,
}

/// What a library signs, from the answers that it was given.
#[derive(Clone, Copy, Debug)]
pub struct Terms {
    pub gas: u32,
    pub fee_max: u64,
    /// The latest block, if it asked for that before it signed.
    pub after_block: u64,
}

#[derive(Clone, Debug)]
pub struct Record {
    pub stream: u8,
    pub payment: Payment,
    /// How many payments it counts as.
    pub weight: u8,
    pub nonce: u32,
    /// Its place among its thread's records, which picks its presignature. A resend keeps it.
    pub ordinal: u32,
    /// Zero until it is sent.
    pub hash: B256,
    pub due_us: u64,
    /// That of its first try.
    pub first_due_us: u64,
    /// When it was first sent, and the place among the endpoints of the one that got it.
    pub sent: Option<(u64, u16)>,
    /// With a library, `sent` has its first call's time, and it was submitted this much later.
    pub preparing_us: u32,
    pub terms: Option<Terms>,
    pub decided_us: u64,
    pub fate: Fate,
    /// Sent again, because its connection broke.
    pub resubmitted: bool,
    /// A call said that it was committed, without giving its receipt.
    pub succeeded: bool,
    /// It was refused after it had been given up as lost.
    pub refused_late: bool,
    /// Later nonces of its sender were out before it fell due.
    pub fills_gap: bool,
    /// How often these bytes had been sent and turned down. Only a first try counts as offered.
    pub earlier_tries: u8,
    /// A later record sends the same bytes, and any receipt is that one's.
    pub resent: bool,
    pub inclusion: Option<Inclusion>,
    /// See [`Workload::measured_gas`].
    pub measured_gas: Box<[u32]>,
}

/// What a receipt said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inclusion {
    pub block: u64,
    pub index: u32,
    pub block_hash_start: [u8; 4],
    pub fee: u64,
    pub outcome: Outcome,
}

impl Record {
    pub fn latency_us(&self) -> u64 {
        self.decided_us.saturating_sub(self.due_us)
    }

    pub fn submitted_us(&self) -> Option<u64> {
        Some(self.sent?.0 + u64::from(self.preparing_us))
    }

    /// Not refused in time, and not applied either.
    pub fn is_undecided(&self) -> bool {
        self.fate == Fate::Lost && !self.resent && self.inclusion.is_none()
    }

    /// Keeps a receipt for this payment, or says what is wrong with it.
    pub fn include(
        &mut self,
        receipt: &Receipt,
        world: &World,
        workload: &dyn Workload,
    ) -> Result<(), String> {
        let inclusion = Inclusion {
            block: receipt.block_number.to(),
            index: receipt.transaction_index.saturating_to(),
            block_hash_start: std::array::from_fn(|at| receipt.block_hash[at]),
            fee: receipt.gas_used.saturating_mul(receipt.effective_gas_price).to(),
            outcome: Outcome { reverted: receipt.status.is_zero(), logs: receipt.log_digest() },
        };
        let (hash, sender) = (self.hash, self.payment.sender);
        let flaw = if sender >= world.wallets.count() {
            "its sender has no money"
        } else if receipt.transaction_hash != hash || receipt.from != world.wallets.address(sender)
        {
            "it is another transaction's"
        } else if self.terms.is_some_and(|it| inclusion.block <= it.after_block) {
            "its block was the latest before it was signed"
        } else if self.terms.is_some_and(|it| receipt.gas_used.to::<u64>() > it.gas.into()) {
            "it used more gas than its limit"
        } else if inclusion.outcome.reverted && !workload.may_revert() {
            "it reverted"
        } else if receipt.gas_used.to::<u64>() < 21_000 {
            "it used too little gas"
        } else if self.fate == Fate::Refused || self.refused_late {
            "it had been refused"
        } else if *self.inclusion.get_or_insert(inclusion) != inclusion {
            "an earlier receipt differs"
        } else {
            self.measured_gas = workload.measured_gas(&receipt.logs);
            return Ok(());
        };
        Err(format!("the receipt for {hash} is wrong: {flaw}"))
    }
}

pub(super) struct Book {
    shared: Arc<Shared>,
    /// This thread's number among those of all shards, and how many they are.
    lane: u32,
    lanes: u32,
    pub roster: Roster,
    /// In order of falling due.
    pub records: Vec<Record>,
    /// No record before this one is pending.
    oldest: usize,
    /// Until then a verdict is awaited for a lost payment, which spent some of its time unsent.
    awaited_until_us: u64,
    /// Set while no more payments may wait for a connection.
    pub is_full: bool,
    /// With so many payments waiting for their next try, new ones are unsent.
    pub held_max: usize,
    far_nonce_sent: bool,
    /// Times and records. Each decided record adds one at most.
    resends: BTreeSet<(u64, usize)>,
    /// The highest answer to `eth_blockNumber`.
    pub head_seen: u64,
    pub wrong: Wrong,
    pub errors: BTreeMap<String, u64>,
}

impl Book {
    pub fn new(shared: Arc<Shared>, lane: u32) -> Self {
        let lanes = shared.settings.shard.count * shared.settings.threads;
        let roster = Roster::new(&shared.settings.first_nonces, lane, lanes);
        let (records, resends, wrong, errors) = Default::default();
        let (oldest, awaited_until_us, is_full, far_nonce_sent) = Default::default();
        Self {
            shared,
            lane,
            lanes,
            roster,
            records,
            oldest,
            awaited_until_us,
            is_full,
            held_max: usize::MAX,
            far_nonce_sent,
            resends,
            head_seen: 0,
            wrong,
            errors,
        }
    }

    fn quirks(&self, id: usize) -> Quirks {
        self.shared.settings.streams[usize::from(self.records[id].stream)].quirks
    }

    fn is_funded(&self, wallet: u32) -> bool {
        wallet < self.shared.world.wallets.count()
    }

    /// Records a payment that has fallen due, or one that found no sender.
    pub fn open(&mut self, stream: usize, payment: Option<Payment>, due_us: u64) {
        let weight = payment.map_or(1, |it| self.shared.workload(stream).weight(&it));
        let payment = payment.filter(|_| !self.is_full && self.resends.len() < self.held_max);
        let ahead = self.shared.settings.streams[stream].quirks.nonces_ahead;
        let (stream, funded) = (stream as u8, payment.filter(|it| self.is_funded(it.sender)));
        let fills_gap = funded.is_some_and(|it| self.roster.has_gap(it.sender));
        let nonce = match funded {
            None => ahead,
            Some(it) if ahead > 0 && !std::mem::replace(&mut self.far_nonce_sent, true) => {
                self.roster.take_far_nonce(it.sender, stream, ahead)
            }
            Some(it) => self.roster.take_nonce(it.sender, stream),
        };
        self.records.push(Record {
            stream,
            payment: payment.unwrap_or_default(),
            weight,
            nonce,
            ordinal: self.records.len() as u32,
            hash: B256::ZERO,
            due_us,
            first_due_us: due_us,
            sent: None,
            preparing_us: 0,
            terms: None,
            decided_us: due_us,
            fate: if payment.is_some() { Fate::Pending } else { Fate::Unsent },
            resubmitted: false,
            succeeded: false,
            refused_late: false,
            fills_gap,
            earlier_tries: 0,
            resent: false,
            inclusion: None,
            measured_gas: Box::default(),
        });
    }

    pub fn next_resend_us(&self) -> u64 {
        self.resends.first().map_or(u64::MAX, |&(due_us, _)| due_us)
    }

    /// Records the next resend, unless its nonce is no longer a gap.
    pub fn resend(&mut self) {
        let Some((due_us, id)) = self.resends.pop_first() else { return };
        let (keeps_nonce, tries) = (self.keeps_nonce(id), self.quirks(id).tries);
        let earlier = &mut self.records[id];
        if keeps_nonce && tries.is_some() {
            self.roster.release(earlier.payment.sender);
        }
        let in_doubt = earlier.fate == Fate::Lost;
        let needed = match in_doubt {
            true => earlier.inclusion.is_none(),
            false => keeps_nonce || self.roster.retake(earlier.payment.sender, earlier.nonce, id),
        };
        if needed {
            let again = Record {
                due_us,
                sent: None,
                preparing_us: 0,
                fate: Fate::Pending,
                resubmitted: in_doubt,
                succeeded: false,
                fills_gap: true,
                earlier_tries: earlier.earlier_tries.saturating_add(1),
                ..earlier.clone()
            };
            earlier.resent = true;
            self.records.push(again);
        }
    }

    /// Gives up on the gaps that are still open, and on their senders.
    pub fn drop_resends(&mut self) {
        for (_, id) in std::mem::take(&mut self.resends) {
            self.roster.retire(self.records[id].payment.sender);
        }
    }

    pub fn call(&self, id: usize) -> Call {
        let record = &self.records[id];
        self.shared.workload(record.stream.into()).call(&record.payment)
    }

    /// It must be funded.
    pub fn sender(&self, id: usize) -> Address {
        self.shared.world.wallets.address(self.records[id].payment.sender)
    }

    /// Signs a payment into `raw`, the same way every time.
    pub fn sign(&mut self, id: usize, raw: &mut Vec<u8>) -> B256 {
        let (gas_limit, mut call) = (self.quirks(id).gas_limit, self.call(id));
        let record = &mut self.records[id];
        let workload = self.shared.workload(record.stream.into());
        call.gas = record.terms.map(|it| it.gas.into()).or(gas_limit).unwrap_or(call.gas);
        let serial = record.ordinal as usize * self.lanes as usize + self.lane as usize;
        let (sender, fee_max) =
            ((record.payment.sender, record.nonce.into()), record.terms.map(|it| it.fee_max));
        let (signer, delegations) = (&self.shared.signer, workload.delegations(&record.payment));
        record.hash = signer.sign_offering(sender, call, fee_max, delegations, serial, raw);
        record.hash
    }

    /// Checks and keeps a receipt. Returns whether it could be right.
    pub fn include(&mut self, id: usize, receipt: &Receipt) -> bool {
        let record = &mut self.records[id];
        let workload = self.shared.workload(record.stream.into());
        record.resent
            || (record.include(receipt, &self.shared.world, workload))
                .map_err(|flaw| self.wrong.add(flaw))
                .is_ok()
    }

    /// Takes the error that a submission was answered with.
    pub fn fail(&mut self, id: usize, error: &RpcError, now_us: u64) {
        self.count_error(&error.message);
        let record = &self.records[id];
        let funded = self.is_funded(record.payment.sender);
        if funded && UNDESERVED.iter().any(|start| error.message.starts_with(start)) {
            self.wrong.add(format!("{} was refused: {error}", record.hash));
        }
        // Refusing a second copy says nothing of the first.
        let unknown = UNKNOWN_OUTCOME.contains(&error.code) || record.resubmitted;
        // Its later nonces would wait for ever, if this one turned out not to be applied.
        if unknown && funded && record.fate == Fate::Pending && self.fills_gaps(id) {
            self.plan_resend(id, now_us);
        }
        let record = &mut self.records[id];
        record.refused_late |= record.fate == Fate::Lost && !unknown;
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
        let (sender, nonce) = (record.payment.sender, record.nonce);
        if !self.is_funded(sender) {
            return;
        }
        match fate {
            Fate::Pending => unreachable!("that is no decision"),
            Fate::Receipted => self.roster.settle(sender),
            Fate::Refused if self.keeps_nonce(id) => {
                if self.quirks(id).tries.is_some() {
                    self.roster.hold(sender);
                }
                self.plan_resend(id, now_us);
            }
            // It has given up. Any later nonces wait for its next payment.
            Fate::Refused if self.quirks(id).tries.is_some() => {
                _ = self.roster.free(sender, nonce, id)
            }
            _ if self.signs_ahead(id) && !self.fills_gaps(id) => {
                self.roster.settle(sender);
                self.roster.strand(sender);
            }
            // It stays undecided, and a resend takes that over.
            Fate::Lost => self.roster.retire(sender),
            Fate::Refused | Fate::Unsent | Fate::Declined => {
                if self.roster.free(sender, nonce, id) && self.fills_gaps(id) {
                    self.plan_resend(id, now_us);
                }
            }
        }
    }

    /// Whether it was refused, and is to be tried again.
    fn keeps_nonce(&self, id: usize) -> bool {
        let (record, quirks) = (&self.records[id], self.quirks(id));
        record.fate == Fate::Refused
            && match quirks.tries {
                Some(Tries::AtMost(tries)) => record.earlier_tries < tries - 1,
                Some(Tries::UntilTaken) => true,
                None => quirks.resend_after_us.is_some(),
            }
    }

    fn signs_ahead(&self, id: usize) -> bool {
        let stream = usize::from(self.records[id].stream);
        self.shared.settings.streams[stream].senders != Senders::Waiting
    }

    fn fills_gaps(&self, id: usize) -> bool {
        self.signs_ahead(id) && self.shared.settings.after_refusal == AfterRefusal::Fill
    }

    fn plan_resend(&mut self, id: usize, now_us: u64) {
        let (tries, quirks) = (self.records[id].earlier_tries, self.quirks(id));
        let wait_us = quirks.resend_after_us.unwrap_or(match quirks.tries {
            Some(_) => TRY_AFTER_US << tries.min(TRY_DOUBLINGS_MAX),
            None => RESEND_AFTER_US << tries.min(RESEND_DOUBLINGS_MAX),
        });
        self.resends.insert((now_us + wait_us, id));
    }

    /// Gives up on the payments that are past the timeout. Returns whether any is still
    /// pending, awaited, or to be sent again.
    pub fn expire(&mut self, now_us: u64) -> bool {
        let timeout_us = self.shared.settings.timeout.as_micros() as u64;
        while let Some(record) = self.records.get(self.oldest) {
            if record.fate == Fate::Pending && now_us < record.due_us + timeout_us {
                return true;
            }
            if let (Fate::Pending, Some((sent_us, _))) = (record.fate, record.sent) {
                self.awaited_until_us = self.awaited_until_us.max(sent_us + timeout_us);
            }
            let fate = if record.hash.is_zero() { Fate::Unsent } else { Fate::Lost };
            self.decide(self.oldest, fate, now_us);
            self.oldest += 1;
        }
        !self.resends.is_empty() || now_us < self.awaited_until_us
    }
}

#[cfg(test)]
mod tests;
