//! Results as plain words. The executor appends them, and any thread can make them up later.

use std::ops::Range;

use alloy_primitives::{B256, Log, U256};
use forewarn_types::{Account, KeyHash, Outcome, Value, Write, briefly};

use super::Run;
use super::answers::Answers;
use super::sheet::Sheet;
use crate::machine::Executed;
use crate::program::path::{Ending, Register, Written};
use crate::program::word::{is_equal, to_address};

/// The results of any number of turns. It keeps its memory when it is cleared.
#[derive(Debug, Default)]
pub struct Tape {
    changes: Vec<Change>,
    /// Those of the logs that were computed at the turn.
    words: Vec<U256>,
}

#[derive(Debug)]
struct Change {
    /// Among the run's keys.
    index: u16,
    /// The slot's word or the account's balance, before and after.
    words: [U256; 2],
    /// An account's nonce before and after, and its code.
    account: Option<([u64; 2], B256)>,
}

/// One turn's part of a [`Tape`]. It has a meaning only with that tape and that run, until the
/// tape is cleared or the run takes another turn.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    changes: Range<u32>,
    first_word: u32,
    gas_used: u64,
}

impl Entry {
    pub fn gas_used(&self) -> u64 {
        self.gas_used
    }
}

impl Tape {
    pub fn clear(&mut self) {
        self.changes.clear();
        self.words.clear();
    }

    /// Every guard holds, and `gas` is [what is left](Sheet::gas_at_end). What remains is the
    /// transaction's validity, and its fees. `order` sorts the writes.
    #[inline(never)]
    pub(super) fn record(
        &mut self,
        Run { call, keys, .. }: &Run,
        (ending, order): (&Ending, &[u16]),
        sheet: &Sheet,
        said: &Answers,
        (left, refund): (u64, u64),
    ) -> Option<Entry> {
        let spent = call.gas_limit.checked_sub(left)?;
        let gas_used = (spent - refund.min(spent / 5)).max(call.gas_floor);
        let next_nonce =
            call.next_nonce(&said.value(keys, sheet.bound(ending.sender)?)?.account())?;
        let start = self.changes.len() as u32;
        for &write in order {
            let Written { read, word, is_slot, .. } = ending.writes[usize::from(write)];
            let (index, mut word) = (sheet.bound(read)?, sheet.words[usize::from(word)]);
            let old = said.value(keys, index)?;
            if is_slot {
                let words = [old.word(), word];
                if !is_equal(&words[0], &word) {
                    self.changes.push(Change { index: index as u16, words, account: None });
                }
                continue;
            }
            let Account { nonce, balance, code_hash } = old.account();
            let mut nonces = [nonce; 2];
            if read == ending.sender {
                credit(&mut word, call.gas_price * u128::from(call.gas_limit - gas_used));
                nonces[1] = next_nonce;
            }
            if read == ending.coinbase {
                credit(&mut word, call.tip * u128::from(gas_used));
            }
            if nonces[1] != nonce || !is_equal(&balance, &word) {
                let (words, account) = ([balance, word], Some((nonces, code_hash)));
                self.changes.push(Change { index: index as u16, words, account });
            }
        }
        let changes = start..self.changes.len() as u32;
        Some(Entry { changes, first_word: self.words.len() as u32, gas_used })
    }

    /// For the entry that was just recorded.
    pub(super) fn keep(&mut self, registers: &[Register], words: &[U256]) {
        self.words.extend(registers.iter().map(|&at| words[usize::from(at)]));
    }

    /// What [`Self::executed`] would give as its writes, with their keys' hashes, and without allocating.
    #[inline]
    pub fn writes<'a>(
        &'a self,
        entry: &Entry,
        run: &'a Run,
    ) -> impl ExactSizeIterator<Item = (KeyHash, Write)> + use<'a> {
        let Range { start, end } = entry.changes;
        self.changes[start as usize..end as usize].iter().map(|change| {
            let value = |at: usize| match change.account {
                None => Value::slot(change.words[at]),
                Some((nonces, code_hash)) => {
                    stored(Account { nonce: nonces[at], balance: change.words[at], code_hash })
                }
            };
            let index = usize::from(change.index);
            let write = Write { key: run.keys.entries[index].0, old: value(0), new: value(1) };
            (run.keys.hashes[index], write)
        })
    }

    /// Exactly what [`Machine::execute`](crate::Machine::execute) gave on the view of that turn.
    pub fn executed(&self, entry: &Entry, run: &Run) -> Executed {
        let kit = run.kit.as_ref().expect("only a run with a kit is given an entry");
        let (constants, kept) = (&kit.slice.constants, &self.words[entry.first_word as usize..]);
        self.make_up(entry, run, &kit.slice.ending, |at| match at.checked_sub(constants.len()) {
            None => &constants[at],
            Some(at) => kit.words.get(at).unwrap_or_else(|| &kept[at - kit.words.len()]),
        })
    }

    /// `word` gives those of the logs.
    pub(super) fn make_up<'a>(
        &self,
        entry: &Entry,
        run: &Run,
        ending: &Ending,
        word: impl Fn(usize) -> &'a U256,
    ) -> Executed {
        let logs = ending.logs.iter().map(|log| {
            let topics = log.topics.iter().map(|&at| (*word(at.into())).into()).collect();
            let mut data = Vec::with_capacity(32 * log.data.words.len());
            log.data.append_to(&mut data, &word);
            Log::new_unchecked(to_address(word(log.address.into())), topics, data.into())
        });
        briefly(|| Executed {
            writes: self.writes(entry, run).map(|(_, write)| write).collect(),
            outcome: Outcome {
                success: ending.success,
                gas_used: entry.gas_used,
                logs: logs.collect(),
            },
        })
    }
}

/// As revm does, it pays nothing that would overflow.
#[inline]
fn credit(balance: &mut U256, amount: u128) {
    *balance = balance.checked_add(U256::from(amount)).unwrap_or(*balance);
}

#[inline]
fn stored(account: Account) -> Value {
    if account == Account::default() { Value::Absent } else { Value::Account(account) }
}
