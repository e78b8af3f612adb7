//! Runs a transaction before its turn, on another thread, so that its turn costs only a check.
//!
//! Execution is a pure function of the transaction, the block's environment and the values read.
//! So a rehearsal *is* the execution, if those turn out the same. Two of them never would:
//!
//! - The block's number is not known yet. A transaction that asks for it has no rehearsal.
//! - Every transaction pays the coinbase. If nothing else looked at that account, the payment is
//!   the same whatever its balance, and is moved onto the balance that it has by then.

use alloy_primitives::{Address, B256};
use forewarn_types::{BlockEnv, ChainSpec, Key, Transaction, Value, Write, prefetch};

use crate::machine::{Checks, Executed, Machine};
use crate::view::{StateView, Unavailable};

/// A transaction that reads more is too likely to meet another's write.
const READS_MAX: usize = 64;

pub struct Rehearser {
    machine: Machine,
    coinbase: Key,
}

pub struct Rehearsal {
    timestamp: u64,
    reads: Vec<(Key, Value)>,
    /// Whether the last read was the coinbase, and only to pay it.
    pays_coinbase: bool,
    /// Taken by the first check.
    executed: Option<Executed>,
    stood: bool,
}

impl Rehearser {
    pub fn new(spec: &ChainSpec) -> Self {
        Self { machine: Machine::numberless(spec), coinbase: Key::Account(spec.coinbase) }
    }

    /// `None` if `read` lacks a value, or the transaction is refused or cannot be rehearsed.
    pub fn rehearse(
        &mut self,
        read: &mut dyn FnMut(&Key) -> Option<Value>,
        timestamp: u64,
        transaction: &Transaction,
        sender: Address,
    ) -> Option<Rehearsal> {
        let mut view = Recording { read, reads: Vec::with_capacity(16) };
        let env = BlockEnv { number: 0, timestamp };
        let executed =
            self.machine.execute(&mut view, &env, transaction, sender, Checks::All).ok()?;
        let reads = view.reads;
        let pays_coinbase = !self.machine.used_coinbase() && reads.last()?.0 == self.coinbase;
        Some(Rehearsal { timestamp, reads, pays_coinbase, executed: Some(executed), stood: false })
    }
}

impl Rehearsal {
    /// What executing the transaction on `view` would give, if the rehearsal shows that. Only the
    /// first call can succeed.
    pub fn confirm(&mut self, view: &mut impl StateView, env: &BlockEnv) -> Option<Executed> {
        let mut executed = self.executed.take().filter(|_| env.timestamp == self.timestamp)?;
        for (index, (key, seen)) in self.reads.iter().enumerate() {
            match (seen, view.get(key).ok()?) {
                // The key is the code's hash.
                (Value::Code(_), Value::Code(_)) => {}
                (seen, now) if *seen == now => {}
                (_, now) if self.pays_coinbase && index + 1 == self.reads.len() => {
                    move_payment(executed.writes.iter_mut().find(|write| write.key == *key)?, now)?;
                }
                _ => return None,
            }
        }
        self.stood = true;
        Some(executed)
    }

    /// Whether [`Self::confirm`] has succeeded.
    pub fn stood(&self) -> bool {
        self.stood
    }

    pub fn prefetch(&self) {
        prefetch(&*self.reads);
        if let Some(executed) = &self.executed {
            prefetch(&*executed.writes);
            prefetch(&*executed.outcome.logs);
        }
    }
}

/// Makes `write`, which only adds to a balance, add the same to `now`.
fn move_payment(write: &mut Write, now: Value) -> Option<()> {
    let paid = write.new.account().balance.checked_sub(write.old.account().balance)?;
    let mut account = now.account();
    // Paying nothing is how an empty account gets removed, which depends on the account.
    account.balance = account.balance.checked_add(paid).filter(|_| !paid.is_zero())?;
    (write.old, write.new) = (now, Value::Account(account));
    Some(())
}

struct Recording<'a> {
    read: &'a mut dyn FnMut(&Key) -> Option<Value>,
    reads: Vec<(Key, Value)>,
}

impl StateView for Recording<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let value = (self.read)(key).filter(|_| self.reads.len() < READS_MAX).ok_or(Unavailable)?;
        self.reads.push((*key, value.clone()));
        Ok(value)
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}
