//! The checkers of what clients see. They replay the committed log with no hints, scouts or cache,
//! and judge receipts, reads and refusals by the result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use alloy_primitives::{Address, B256};
use forewarn_block::{Block, Escrow, Trail};
use forewarn_evm::{Checks, Machine};
use forewarn_gateway::Committed;
use forewarn_ledger::testing::SPEC;
use forewarn_types::{Entry, Key, LogId, Payload, Refusal, Transaction, Write};

use super::Replica;
use super::gaps::{self, Standing, Standings};
use super::workload::WORKLOAD;
use crate::checkers::{Checked, Promise, require};

pub struct Books {
    machine: Machine,
    replay: Replica,
    escrow: Escrow,
    /// Whether some machine computes wrong results. No other checks its refusals.
    pub has_fault: bool,
    pub withdrawals: u64,
    applied: BTreeSet<B256>,
    accounts: Standings,
    /// For each transaction, its submissions that have not been refused.
    unrefused: BTreeMap<B256, u32>,
    decoded: BTreeMap<LogId, Arc<Block>>,
    pub refusals: u64,
    /// Of those, the ones for load.
    pub overloads: u64,
    pub duplicates: u64,
    /// The results that leaders took from their preparers.
    pub run_ahead: u64,
    /// The transactions for which a call has succeeded that was not a late retry.
    credited: BTreeSet<B256>,
}

/// A transaction that a client has sent.
#[derive(Clone)]
pub struct Submission {
    pub transaction: Arc<Transaction>,
    pub sender: Address,
    /// How many transactions were committed at the time.
    pub after: usize,
}

impl Default for Books {
    fn default() -> Self {
        let replay = Replica::default();
        let opening = |address| {
            let account = replay.value(&Key::Account(address)).account();
            (address, vec![Standing { account, after: 0, from_ms: 0, by_ms: 0 }])
        };
        Self {
            machine: Machine::new(&SPEC),
            escrow: Escrow::default(),
            has_fault: false,
            withdrawals: 0,
            applied: BTreeSet::new(),
            accounts: WORKLOAD.senders.iter().map(|sender| opening(sender.address)).collect(),
            unrefused: BTreeMap::new(),
            decoded: BTreeMap::new(),
            refusals: 0,
            overloads: 0,
            duplicates: 0,
            run_ahead: 0,
            credited: BTreeSet::new(),
            replay,
        }
    }
}

impl Books {
    /// For a log that an operator has cut short to the `kept` entries. What was given up may succeed again.
    pub fn cut_to<'a>(&mut self, mut kept: impl Iterator<Item = &'a Entry>, now_ms: u64) {
        let Self { has_fault, withdrawals, unrefused, credited, .. } = std::mem::take(self);
        *self = Self { has_fault, withdrawals, unrefused, ..Self::default() };
        kept.try_for_each(|entry| self.commit(entry, now_ms)).expect("it passed before");
        self.credited = &credited & &self.applied;
    }

    pub fn submit(&mut self, checked: &forewarn_gateway::Checked) -> Submission {
        let (transaction, sender) = (checked.transaction.clone(), checked.sender);
        *self.unrefused.entry(transaction.hash).or_default() += 1;
        Submission { transaction, sender, after: self.transactions() }
    }

    fn check_unrefused(&self, hash: &B256) -> Checked {
        let is_refused = self.unrefused.get(hash) == Some(&0);
        require(!(is_refused && self.applied.contains(hash)), Promise::RefusedIsNotApplied, || {
            format!("{hash} is applied, though every submission of it was refused")
        })
    }

    /// `is_late` if the call came once its node had known of the commit for long.
    pub fn check_success(
        &mut self,
        submission: &Submission,
        (block, index): &Committed,
        is_late: bool,
    ) -> Checked {
        let hash = submission.transaction.hash;
        let is_true = self.replay.hash(block.number()) == Ok(block.hash)
            && block.transactions[*index].hash == hash;
        require(is_true, Promise::ExactReads, || {
            format!("a receipt in block {} is not as committed", block.number())
        })?;
        require(is_late || self.credited.insert(hash), Promise::OneSuccess, || {
            format!("two calls were told that they made the payment {hash}")
        })
    }

    pub fn check_duplicate(&mut self, submission: &Submission, is_late: bool) -> Checked {
        self.duplicates += 1;
        let hash = submission.transaction.hash;
        let is_committed = self.applied.contains(&hash);
        require(is_committed, Promise::SuccessIsCommitted, || format!("{hash} is no duplicate"))?;
        require(!is_late, Promise::OneSuccess, || format!("a late retry of {hash} failed"))
    }

    /// How many transactions some call has been told that it made.
    pub fn successes(&self) -> usize {
        self.credited.len()
    }

    pub fn head_hash(&self) -> B256 {
        self.replay.head().hash
    }

    pub fn transactions(&self) -> usize {
        self.applied.len()
    }

    pub fn nonce(&self, sender: Address) -> u64 {
        self.replay.value(&Key::Account(sender)).account().nonce
    }

    /// The block in an entry, decoded once for all nodes.
    fn block(&mut self, entry: &Entry) -> Option<Arc<Block>> {
        let Payload::Block { bytes, .. } = &entry.payload else { return None };
        Some(self.decode(entry.id, bytes))
    }

    pub fn decode(&mut self, id: LogId, bytes: &[u8]) -> Arc<Block> {
        let decode = || Arc::new(Block::decode(&SPEC, bytes).expect("a leader sealed it"));
        self.decoded.entry(id).or_insert_with(decode).clone()
    }

    /// A gateway now answers its calls from `block`.
    pub fn check_told(&self, block: &Block) -> Checked {
        let is_true = self.replay.hash(block.number()) == Ok(block.hash);
        require(is_true, Promise::SuccessIsCommitted, || {
            format!("a gateway was told of a block {} that is not committed", block.number())
        })
    }

    /// Takes the next committed entry.
    pub fn commit(&mut self, entry: &Entry, now_ms: u64) -> Checked {
        let mut released = Vec::new();
        self.escrow.push(entry.clone(), &mut released);
        released.iter().try_for_each(|entry| self.replay(entry, now_ms))
    }

    fn replay(&mut self, entry: &Entry, now_ms: u64) -> Checked {
        if let Payload::Withdraw { kept } = entry.payload {
            self.withdrawals += 1;
            require(self.has_fault, Promise::Replayable, || {
                format!("a block after {kept} was wrong")
            })?;
            require(kept == self.replay.head().number(), Promise::NeverLost, || {
                format!("block {} had passed, and is withdrawn", kept + 1)
            })?;
        }
        let Some(block) = self.block(entry) else { return Ok(()) };
        let differs = |what: &str| format!("{what} of block {} differs on replay", block.number());
        let linked = block.header.parent_hash == self.replay.head().hash;
        require(linked, Promise::Replayable, || differs("the parent"))?;
        let mut net = BTreeMap::<Key, Write>::new();
        let trail = Trail::unfold(&block).ok();
        for (index, included) in block.transactions.iter().enumerate() {
            require(self.applied.insert(included.hash), Promise::AtMostOnce, || {
                format!("block {} applies {} again", block.number(), included.hash)
            })?;
            self.check_unrefused(&included.hash)?;
            let transaction =
                Transaction::decode(included.raw.clone()).expect("a client signed it");
            let (state, env) = (&mut self.replay, block.env());
            let executed =
                self.machine.execute(state, &env, &transaction, included.sender, Checks::All);
            let executed = executed.ok().filter(|it| it.outcome == included.to_unsealed().outcome);
            require(executed.is_some(), Promise::Replayable, || differs("an outcome"))?;
            let writes = executed.map(|it| it.writes).unwrap_or_default();
            let is_told = trail.as_ref().is_some_and(|it| it.writes_of(&block, index) == writes);
            require(is_told, Promise::Replayable, || differs("the trail"))?;
            self.replay.state.apply(&writes);
            for write in writes {
                if let Key::Account(address) = write.key {
                    let (account, after) = (write.new.account(), self.applied.len());
                    let value =
                        Standing { account, after, from_ms: block.timestamp_ms, by_ms: now_ms };
                    self.accounts.entry(address).or_default().push(value);
                }
                net.entry(write.key).and_modify(|it| it.new = write.new.clone()).or_insert(write);
            }
        }
        let same = net.values().filter(|write| write.old != write.new).eq(&block.writes);
        require(same, Promise::Replayable, || differs("the write set"))?;
        self.replay.blocks.push(block);
        Ok(())
    }

    /// A node now serves reads, and receipts, from `replica`.
    pub fn check_served(&self, replica: &Replica) -> Checked {
        let head = replica.head();
        let is_newest = head.number() == self.replay.head().number();
        let exact = self.replay.hash(head.number()) == Ok(head.hash)
            && (!is_newest || replica.state.0 == self.replay.state.0);
        require(exact, Promise::ExactReads, || {
            format!("block {} is not as committed", head.number())
        })
    }

    /// No copy of this call may ever be applied.
    pub fn check_untaken(&mut self, submission: &Submission) -> Checked {
        *self.unrefused.get_mut(&submission.transaction.hash).expect("it was submitted") -= 1;
        self.check_unrefused(&submission.transaction.hash)
    }

    /// The verdict must be true of some committed state that is no older than the submission.
    pub fn check_refusal(
        &mut self,
        submission: &Submission,
        refusal: &Refusal,
        now_ms: u64,
    ) -> Checked {
        self.refusals += 1;
        self.overloads += u64::from(*refusal == Refusal::Overloaded);
        let transaction = &submission.transaction;
        self.check_untaken(submission)?;
        let is_own_nonce = matches!(refusal, Refusal::NonceTooLow { .. })
            && self.applied.contains(&transaction.hash);
        require(!is_own_nonce, Promise::TrueRefusals, || {
            format!("{} was refused for the nonce that it had used", transaction.hash)
        })?;
        if let Refusal::NonceTooHigh { expected, .. } = refusal {
            gaps::check_wait(&self.accounts, submission.sender, *expected, now_ms)?;
        }
        let since = gaps::since(&self.accounts, submission);
        let justifies = |Standing { account, .. }: &Standing| match refusal {
            Refusal::NonceTooLow { expected, .. } | Refusal::NonceTooHigh { expected, .. } => {
                account.nonce == *expected
            }
            Refusal::Invalid(message) => {
                account.nonce == transaction.nonce()
                    && message.contains(&format!("have {} ", account.balance))
            }
            Refusal::Overloaded | Refusal::TooLong | Refusal::Stranded => true,
            // No simulated payer signs a deadline.
            Refusal::Expired { .. } => false,
        };
        require(since.iter().any(justifies), Promise::TrueRefusals, || {
            format!("no committed state since the submission justifies \"{refusal}\"")
        })
    }
}
