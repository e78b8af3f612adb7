//! Brings a run up to date at its transaction's turn, and turns it into a result.

use alloy_primitives::U256;
use forewarn_types::{Account, BlockEnv, Key, Outcome, Transaction, Value, Write};

use super::keys::{Answer, Fed, Source};
use super::{Bench, Pause, Run};
use crate::machine::Executed;
use crate::program::gas::Meter;
use crate::program::library::Shelf;
use crate::program::path::{Operation, Path};
use crate::view::{StateView, Unavailable};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Conclusion {
    /// Exactly what [`Machine::execute`](crate::Machine::execute) gives on this view, with all
    /// checks.
    Exact(Executed),
    /// The view lacked a value. The run went on along the likeliest path without it, and asked the
    /// view for every key that it could still compute. These are the writes that it expects to keys
    /// that pick keys.
    Blocked(Vec<(Key, Value)>),
    /// The transaction is revm's.
    Left,
}

impl Conclusion {
    pub fn is_exact(&self) -> bool {
        matches!(self, Self::Exact(_))
    }
}

/// The state at the transaction's turn. It is asked about each key once, and what it says is
/// believed for this turn only.
struct Turn<'a, V> {
    view: &'a mut V,
    others: Vec<Value>,
}

impl<V: StateView> Source for Turn<'_, V> {
    const EXACT: bool = true;

    #[inline(always)]
    fn answer(&mut self, run: &mut Run, index: usize) -> Answer {
        if run.marks[index].asked_at != run.turn {
            let answer = match run.ask(self.view, index) {
                Err(Unavailable) => Answer::Unavailable,
                Ok(None) => Answer::AsSupplied,
                Ok(Some(value)) => {
                    self.others.push(value);
                    Answer::Other(self.others.len() as u16 - 1)
                }
            };
            (run.marks[index].asked_at, run.marks[index].answer) = (run.turn, answer);
        }
        run.marks[index].answer
    }

    fn others(&self) -> &[Value] {
        &self.others
    }
}

impl Run {
    /// `sampled` also has it report which keys have changed since the worker.
    pub(in crate::program) fn conclude(
        &mut self,
        shelf: &Shelf,
        view: &mut impl StateView,
        env: &BlockEnv,
        transaction: &Transaction,
        bench: &mut Bench,
        sampled: bool,
    ) -> Conclusion {
        let Some(mut path) = shelf.path(self.path) else { return Conclusion::Left };
        let before = (sampled && self.turn == 0).then(|| self.key_words(path));
        let source = &mut Turn { view, others: std::mem::take(&mut bench.others) };
        bench.batched_as = None;
        self.turn += 1;
        self.switches = 0;
        self.recheck(path, env, source);
        if let Some(before) = before {
            self.evaluate(path, transaction, bench);
            self.report_restless(path, &before);
        }
        let mut pause = self.drive(shelf, &mut path, transaction, bench, source);
        if let Some(likelier) = self.likelier_path(shelf, path, &pause) {
            self.switch(&mut path, likelier);
            pause = self.drive(shelf, &mut path, transaction, bench, source);
        }
        let conclusion = match pause {
            _ if self.abandoned => Conclusion::Left,
            Pause::OnPath if self.registers.all_known() => self
                .finish(path, transaction, &source.others)
                .map_or(Conclusion::Left, Conclusion::Exact),
            Pause::OnPath => Conclusion::Blocked(self.expected_writes(path)),
            Pause::Astray(position) if self.lacks_value_before(path, position) => {
                Conclusion::Blocked(Vec::new())
            }
            Pause::Astray(_) | Pause::Digests => Conclusion::Left,
        };
        source.others.clear();
        bench.others = std::mem::take(&mut source.others);
        conclusion
    }

    /// Replaces all that the worker, or an earlier turn, took from the state and the block.
    fn recheck(&mut self, path: &Path, env: &BlockEnv, source: &mut Turn<impl StateView>) {
        if self.env != *env {
            self.env = *env;
            path.clocks.iter().for_each(|&operation| self.registers.edit(path).schedule(operation));
        }
        for at in 0..self.bindings.len() {
            let binding = self.bindings[at];
            let Some(index) = binding.index() else { continue };
            if !matches!(
                (source.answer(self, index), binding.fed),
                (Answer::AsSupplied, Fed::Supplied)
            ) {
                self.feed_one(path, at, source);
            }
        }
    }

    /// Values that are no longer known may have led the run onto a rare path.
    fn likelier_path<'s>(&self, shelf: &'s Shelf, path: &Path, pause: &Pause) -> Option<&'s Path> {
        if self.registers.all_known() {
            return None;
        }
        let guard = path.steps[self.registers.first_unknown_guard(path)?].operation;
        let Operation::Guard { position, .. } = guard else { unreachable!("it is a guard") };
        if matches!(*pause, Pause::Astray(at) if at < position) {
            return None;
        }
        let at = usize::from(position);
        shelf.likeliest(path.shape, at, path.trail[at]).filter(|next| next.serial != path.serial)
    }

    fn lacks_value_before(&self, path: &Path, position: u16) -> bool {
        (path.reads.iter())
            .any(|read| read.position < position && !self.registers.is_known(read.operation))
    }

    fn expected_writes(&self, path: &Path) -> Vec<(Key, Value)> {
        let expected = |&(read, word): &(u8, u16)| {
            let index = self.bindings[usize::from(read)].index()?;
            let read = &path.reads[usize::from(read)];
            (read.picks_keys && read.slot.is_some() && self.registers.is_known(word))
                .then(|| (self.reads[index].0, Value::slot(*self.registers.word(path, word))))
        };
        path.writes.iter().filter_map(expected).collect()
    }

    /// Every guard holds. What remains is the transaction's validity, and its fees.
    fn finish(
        &mut self,
        path: &Path,
        transaction: &Transaction,
        others: &[Value],
    ) -> Option<Executed> {
        self.order_writes(path);
        let call = &self.call;
        let meter = Meter::unpack(self.registers.word(path, path.gas_at_end))?;
        let spent = call.gas_limit - meter.left;
        let gas_used = (spent - meter.refund.min(spent / 5)).max(call.gas_floor);

        let mut writes = Vec::with_capacity(path.writes.len());
        for &write in &self.order {
            let (read, word) = path.writes[usize::from(write)];
            let index = self.bindings[usize::from(read)].index()?;
            let (key, supplied) = &self.reads[index];
            let old = match self.marks[index].answer {
                Answer::Other(other) => &others[usize::from(other)],
                Answer::AsSupplied => supplied,
                Answer::Unavailable => unreachable!("all reads are known"),
            };
            let word = *self.registers.word(path, word);
            if matches!(key, Key::Slot(..)) {
                if word != old.word() {
                    let old = Value::slot(old.word());
                    writes.push(Write { key: *key, old, new: Value::slot(word) });
                }
                continue;
            }
            let before = old.account();
            let mut after = Account { balance: word, ..before };
            if read == path.sender {
                if before.nonce != transaction.nonce() || before.balance < call.upfront {
                    return None;
                }
                let unused = call.gas_price * u128::from(call.gas_limit - gas_used);
                credit(&mut after, unused);
                after.nonce += 1;
            }
            if read == path.coinbase {
                credit(&mut after, call.tip * u128::from(gas_used));
            }
            if after != before {
                writes.push(Write { key: *key, old: stored(before), new: stored(after) });
            }
        }

        // They are built again if the run is concluded again.
        let logs = std::mem::take(&mut self.logs);
        (path.registers..path.guards.start)
            .for_each(|log| self.registers.edit(path).schedule(log as u16));
        Some(Executed { outcome: Outcome { success: path.success, gas_used, logs }, writes })
    }

    /// The value of the key at `index`, unless it is the one that was supplied.
    #[inline(always)]
    fn ask(&self, view: &mut impl StateView, index: usize) -> Result<Option<Value>, Unavailable> {
        let (key, seen) = &self.reads[index];
        if self.marks[index].supplied { view.changed(key, seen) } else { view.get(key).map(Some) }
    }

    /// Reads one of its keys anew. `None` for any other key.
    pub(in crate::program) fn read_again(
        &self,
        view: &mut impl StateView,
        key: &Key,
    ) -> Option<Result<Value, Unavailable>> {
        let index = self.find(key)?;
        Some(self.ask(view, index).map(|new| new.unwrap_or_else(|| self.reads[index].1.clone())))
    }
}

/// As revm does, it pays nothing that would overflow.
#[inline]
fn credit(account: &mut Account, amount: u128) {
    account.balance = account.balance.checked_add(U256::from(amount)).unwrap_or(account.balance);
}

#[inline]
fn stored(account: Account) -> Value {
    if account == Account::default() { Value::Absent } else { Value::Account(account) }
}
