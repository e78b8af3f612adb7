//! Runs a transaction before its turn, on another thread, so that its turn costs only a check.
//!
//! Execution is a pure function of the transaction, the block's environment and the values read.
//! So a rehearsal *is* the execution, if those turn out the same. Two of them never would:
//!
//! - The block's number is not known yet. A transaction that asks for it has no rehearsal.
//! - Every transaction pays the coinbase. If nothing else looked at that account, the payment is
//!   the same whatever its balance, and is moved onto the balance that it has by then.

use std::time::Duration;

use alloy_primitives::{Address, B256};
use forewarn_types::{
    Account, BlockEnv, ChainSpec, Key, Rules, Transaction, Value, Write, prefetch,
};

use crate::machine::{ASKED_TIME, Checks, Executed, Machine};
use crate::view::{StateView, Unavailable};

pub struct Rehearser {
    machine: Machine,
    coinbase: Key,
    rules: Option<Rules>,
}

pub struct Rehearsal {
    /// If the transaction asked for it.
    timestamp: Option<u64>,
    rules: Option<Rules>,
    reads: Vec<(Key, Value)>,
    /// The read of the coinbase, if that was only to pay it.
    payment: Option<usize>,
    /// The price of the precompiles that it computed.
    pub precompile_gas: u64,
    /// Taken by the first check.
    executed: Option<Executed>,
}

impl Rehearser {
    pub fn new(spec: &ChainSpec) -> Self {
        Self {
            machine: Machine::numberless(spec),
            coinbase: Key::Account(spec.coinbase),
            rules: None,
        }
    }

    /// Guesses the block's rules for the rehearsals to come. Under any others they are not confirmed.
    pub fn under(&mut self, rules: Option<Rules>) -> &mut Self {
        self.rules = rules;
        self
    }

    /// For test suites that dictate what our chains keep constant.
    pub fn machine_mut(&mut self) -> &mut Machine {
        &mut self.machine
    }

    /// `None` if `read` lacks a value, or the transaction is refused or cannot be rehearsed.
    pub fn rehearse(
        &mut self,
        read: &mut dyn FnMut(&Key) -> Option<Value>,
        timestamp: u64,
        transaction: &Transaction,
        sender: Address,
    ) -> Option<Rehearsal> {
        self.rehearse_within(&mut || None, read, timestamp, transaction, sender)
    }

    /// The same, and also `None` once there is no [time left](StateView::time_left).
    pub fn rehearse_within(
        &mut self,
        time_left: &mut dyn FnMut() -> Option<Duration>,
        read: &mut dyn FnMut(&Key) -> Option<Value>,
        timestamp: u64,
        transaction: &Transaction,
        sender: Address,
    ) -> Option<Rehearsal> {
        let mut view =
            Recording { read, time_left, reads: Vec::with_capacity(8), asked_time: false };
        let env = BlockEnv { number: 0, timestamp, rules: self.rules };
        let executed =
            self.machine.execute(&mut view, &env, transaction, sender, Checks::All).ok()?;
        let Recording { reads, asked_time, .. } = view;
        let payment = reads.iter().rposition(|(key, _)| *key == self.coinbase);
        let payment = payment.filter(|_| !self.machine.used_coinbase());
        let timestamp = asked_time.then_some(timestamp);
        let precompile_gas = self.machine.precompile_gas();
        Some(Rehearsal {
            timestamp,
            rules: env.rules,
            reads,
            payment,
            precompile_gas,
            executed: Some(executed),
        })
    }
}

impl Rehearsal {
    /// What executing the transaction on `view` would give, if the rehearsal shows that. Only the
    /// first call can succeed.
    pub fn confirm(&mut self, view: &mut impl StateView, env: &BlockEnv) -> Option<Executed> {
        let in_time = self.timestamp.is_none_or(|timestamp| timestamp == env.timestamp);
        let mut executed = self.executed.take().filter(|_| in_time && self.rules == env.rules)?;
        for (index, (key, seen)) in self.reads.iter().enumerate() {
            match view.changed(key, seen).ok()? {
                None => {}
                Some(now) if self.payment == Some(index) => {
                    match executed.writes.iter_mut().find(|write| write.key == *key) {
                        Some(write) => move_payment(write, now)?,
                        // It paid no tip, which changes no account but an empty one.
                        None if is_unmoved_by_nothing(seen, &now) => {}
                        None => return None,
                    }
                }
                Some(_) => return None,
            }
        }
        Some(executed)
    }

    /// Whether it would stand in a block of this time, if it is right about each key that has no `value`.
    pub fn agrees<'a>(&self, timestamp: u64, value: impl Fn(&Key) -> Option<&'a Value>) -> bool {
        let mut reads = self.reads.iter().enumerate().filter(|(at, _)| Some(*at) != self.payment);
        self.timestamp.is_none_or(|seen| seen == timestamp)
            && reads.all(|(_, (key, seen))| value(key).is_none_or(|it| it == seen))
    }

    /// Each key that it read, with the value that it saw, except for code that was there.
    pub fn reads(&self) -> &[(Key, Value)] {
        &self.reads
    }

    /// Its memory, roughly.
    pub fn bytes(&self) -> usize {
        let result = self.executed.iter().map(|it| size_of_val(&*it.writes) + it.output_bytes());
        size_of_val(&*self.reads) + result.sum::<usize>()
    }

    /// See [`Executed::output_bytes`].
    pub fn output_bytes(&self) -> usize {
        self.executed.as_ref().map_or(0, Executed::output_bytes)
    }

    /// Starts bringing what it points to into this core's cache.
    pub fn prefetch(&self) {
        prefetch(&self.reads[..]);
        if let Some(Executed { outcome, writes }) = &self.executed {
            prefetch(&writes[..]);
            prefetch(&outcome.logs[..]);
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

/// Whether a payment that did not change `seen` was of nothing, and would not change `now`. One that
/// overflows a balance changes nothing either.
fn is_unmoved_by_nothing(seen: &Value, now: &Value) -> bool {
    let Account { nonce, balance, .. } = now.account();
    seen.account().balance.leading_zeros() > 0 && (nonce > 0 || !balance.is_zero())
}

struct Recording<'a> {
    read: &'a mut dyn FnMut(&Key) -> Option<Value>,
    time_left: &'a mut dyn FnMut() -> Option<Duration>,
    reads: Vec<(Key, Value)>,
    asked_time: bool,
}

impl StateView for Recording<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let value = (self.read)(key).ok_or(Unavailable)?;
        // Code never changes, and a rehearsal that waits must not keep megabytes of it.
        if !matches!(value, Value::Code(_)) {
            self.reads.push((*key, value.clone()));
        }
        Ok(value)
    }

    fn time_left(&mut self) -> Option<Duration> {
        (self.time_left)()
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.asked_time = true;
        if number == ASKED_TIME { Ok(B256::ZERO) } else { Err(Unavailable) }
    }
}
