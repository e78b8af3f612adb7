//! Binds a path's reads to a run's keys, and feeds their values into the registers.

use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::U256;
use forewarn_types::{Account, Key, Value};

use super::Run;
use crate::program::limits::{READS_MAX, RUN_KEYS_MAX};
use crate::program::path::Path;
use crate::program::word::{halves, to_address};

/// A read's [`restless`](crate::program::path::Read::restless) count stays within the first, and
/// from the second on workers do not want it.
const RESTLESS_MAX: u8 = 8;
const RESTLESS: u8 = 6;

/// What a run knows of one of its keys.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    /// Equal keys have equal prints.
    print: u32,
    pub supplied: bool,
    /// The last turn at which the view was asked, and what it said.
    pub asked_at: u32,
    pub answer: Answer,
    pub picks_keys: bool,
    /// Working space of [`Run::compare_keys`].
    first: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Answer {
    Unavailable,
    AsSupplied,
    /// The value at this index among those of the turn.
    Other(u16),
}

#[derive(Clone, Copy, Debug)]
pub struct Binding {
    /// Its index among the run's keys.
    index: u16,
    pub fed: Fed,
}

/// Which value of a read the registers hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fed {
    None,
    Supplied,
    Other,
}

impl Binding {
    pub const NONE: Self = Self { index: u16::MAX, fed: Fed::None };

    #[inline]
    pub fn index(self) -> Option<usize> {
        (self.index != u16::MAX).then_some(self.index.into())
    }
}

/// A set of small numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Set(u128);

const _: () = assert!(READS_MAX <= Set::SIZE);

impl Set {
    const SIZE: usize = 128;

    #[inline]
    fn has(self, number: usize) -> bool {
        self.0 >> number & 1 == 1
    }

    #[inline]
    fn put(&mut self, number: usize, present: bool) {
        self.0 = if present { self.0 | 1 << number } else { self.0 & !(1 << number) };
    }
}

impl IntoIterator for Set {
    type Item = usize;
    type IntoIter = Members;

    fn into_iter(self) -> Members {
        Members(self.0)
    }
}

pub struct Members(u128);

impl Iterator for Members {
    type Item = usize;

    #[inline]
    fn next(&mut self) -> Option<usize> {
        let lowest = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
        self.0 &= self.0 - 1;
        Some(lowest)
    }
}

/// Where values come from.
pub trait Source {
    /// Whether its values are those at the transaction's turn.
    const EXACT: bool;

    /// Where to find the value of the run's key at `index`.
    fn answer(&mut self, run: &mut Run, index: usize) -> Answer;

    /// The values to which [`Answer::Other`] refers.
    fn others(&self) -> &[Value];
}

/// What a worker has supplied.
pub struct Supplied;

impl Source for Supplied {
    const EXACT: bool = false;

    fn answer(&mut self, run: &mut Run, index: usize) -> Answer {
        if run.marks[index].supplied { Answer::AsSupplied } else { Answer::Unavailable }
    }

    fn others(&self) -> &[Value] {
        &[]
    }
}

#[inline]
fn print(key: &Key) -> u32 {
    let tail = |bytes: &[u8]| u32::from_le_bytes(*bytes.last_chunk().expect("keys are longer"));
    match key {
        Key::Account(address) => tail(address.as_slice()),
        Key::Slot(address, slot) => tail(address.as_slice()) ^ !tail(slot.as_slice()),
        Key::Code(hash) => tail(hash.as_slice()),
    }
}

/// `a < b`, without a call to compare bytes.
#[inline(always)]
fn precedes(a: &Key, b: &Key) -> bool {
    let number = |bytes: &[u8]| u128::from_be_bytes(*bytes.first_chunk().expect("keys are longer"));
    match (a, b) {
        (Key::Slot(a, x), Key::Slot(b, y)) if a == b => {
            (number(&x[..]), number(&x[16..])) < (number(&y[..]), number(&y[16..]))
        }
        (Key::Slot(a, _), Key::Slot(b, _)) | (Key::Account(a), Key::Account(b)) => {
            (number(&a[..]), number(&a[4..])) < (number(&b[..]), number(&b[4..]))
        }
        _ => a < b,
    }
}

impl Run {
    #[inline]
    pub(super) fn find(&self, key: &Key) -> Option<usize> {
        let print = print(key);
        if !self.prints.has(print as usize % Set::SIZE) {
            return None;
        }
        (self.marks.iter().zip(&self.reads))
            .position(|(mark, (known, _))| mark.print == print && known == key)
    }

    /// Binds the reads before `position` whose keys have become known. Returns whether it did any.
    pub(super) fn bind<S: Source>(&mut self, path: &Path, position: u16, _: &S) -> bool {
        let wary = !S::EXACT && self.wary && !self.registers.is_known(path.reads[0].operation);
        let mut bound = false;
        for at in self.keyed {
            let read = &path.reads[at];
            if read.position >= position
                || (wary && at > usize::from(path.sender.max(path.coinbase)))
                || (!S::EXACT && read.restless.load(Relaxed) >= RESTLESS)
            {
                continue;
            }
            let address = to_address(self.registers.word(path, read.address));
            let key = match read.slot {
                Some(slot) => Key::Slot(address, (*self.registers.word(path, slot)).into()),
                None => Key::Account(address),
            };
            let known = self.find(&key);
            let Some(index) = known.or_else(|| self.want(key)) else { break };
            self.marks[index].picks_keys |= read.picks_keys;
            self.bindings[at] = Binding { index: index as u16, fed: Fed::None };
            self.keyed.put(at, false);
            self.hungry.put(at, true);
            // A key that is new to the run is no other read's.
            self.may_clash |= known.is_some() || path.shares_keys;
            (self.ordered, bound) = (false, true);
        }
        bound
    }

    fn want(&mut self, key: Key) -> Option<usize> {
        if self.reads.len() == RUN_KEYS_MAX {
            self.abandoned = true;
            return None;
        }
        let print = print(&key);
        self.prints.put(print as usize % Set::SIZE, true);
        self.marks.push(Mark {
            print,
            asked_at: 0,
            answer: Answer::Unavailable,
            supplied: false,
            picks_keys: false,
            first: 0,
        });
        self.reads.push((key, Value::Absent));
        Some(self.reads.len() - 1)
    }

    /// The read's key has become known, has changed, or is no longer known.
    #[inline]
    pub(super) fn rekey(&mut self, path: &Path, at: usize) {
        if self.bindings[at].index().is_some() {
            self.starve(path, at);
            self.bindings[at] = Binding::NONE;
            self.hungry.put(at, false);
            self.may_clash |= self.clash.is_some();
        }
        self.keyed.put(at, self.registers.has_operands(path.reads[at].operation));
    }

    /// The read's value is no longer known.
    fn starve(&mut self, path: &Path, at: usize) {
        let read = &path.reads[at];
        for operation in [Some(read.operation), read.code_hash, read.nonce].into_iter().flatten() {
            self.registers.edit(path).forget(operation);
        }
        self.bindings[at].fed = Fed::None;
        self.hungry.put(at, true);
    }

    /// Feeds the bound reads that lack a value and can get one.
    pub(super) fn feed(&mut self, path: &Path, source: &mut impl Source) {
        for at in self.hungry {
            self.feed_one(path, at, source);
        }
    }

    /// Makes the registers agree with what the source says of this read, if it is bound.
    #[inline]
    pub(super) fn feed_one<S: Source>(&mut self, path: &Path, at: usize, source: &mut S) {
        let Some(index) = self.bindings[at].index() else { return };
        let (value, fed) = match source.answer(self, index) {
            Answer::Unavailable => return self.starve(path, at),
            Answer::AsSupplied => (&self.reads[index].1, Fed::Supplied),
            Answer::Other(other) => (&source.others()[usize::from(other)], Fed::Other),
        };
        let read = &path.reads[at];
        self.bindings[at].fed = fed;
        self.hungry.put(at, false);
        if read.slot.is_some() {
            return self.registers.edit(path).set(read.operation, halves(&value.word()));
        }
        let mut account = value.account();
        // Only a genesis can store such an account, and merely touching it would remove it.
        self.abandoned |= account.code_hash.is_zero()
            || (matches!(value, Value::Account(_)) && account == Account::default());
        // A worker's view of the sender may be a thousand transactions old.
        if !S::EXACT && at == usize::from(path.sender) && account.balance < self.call.upfront {
            account.balance = self.call.upfront;
            self.bindings[at].fed = Fed::Other;
        }
        self.registers.edit(path).set(read.operation, halves(&account.balance));
        if let Some(operation) = read.code_hash {
            self.registers.edit(path).set(operation, halves(&account.code_hash.into()));
        }
        if let Some(operation) = read.nonce {
            self.registers.edit(path).set(operation, halves(&U256::from(account.nonce)));
        }
    }

    /// Checks that the bound reads share keys exactly as they did in the trace.
    pub(super) fn compare_keys(&mut self, path: &Path) {
        let marks = &mut self.marks[..];
        marks.iter_mut().for_each(|mark| mark.first = u8::MAX);
        let bindings = &self.bindings[..];
        self.clash =
            (0..).zip(path.reads.iter().zip(bindings)).find_map(|(at, (read, binding))| {
                let first = &mut marks[binding.index()?].first;
                *first = (*first).min(at);
                (*first != read.first && bindings[usize::from(read.first)].index().is_some())
                    .then_some((at, *first))
            });
    }

    /// Sorts the writes whose keys are known. They are nearly in order already.
    pub(super) fn order_writes(&mut self, path: &Path) {
        if std::mem::replace(&mut self.ordered, true) {
            return;
        }
        let (order, bindings) = (&mut self.order[..], &self.bindings[..]);
        let key = |write: u8| {
            let (read, _) = path.writes[usize::from(write)];
            Some(&self.reads[bindings[usize::from(read)].index()?].0)
        };
        for sorted in 1..order.len() {
            let Some(next) = key(order[sorted]) else { continue };
            for at in (0..sorted).rev() {
                if key(order[at]).is_some_and(|earlier| precedes(earlier, next)) {
                    break;
                }
                order.swap(at, at + 1);
            }
        }
    }

    /// The key of each read, where it is known, as two words.
    pub(super) fn key_words(&self, path: &Path) -> Vec<Option<[U256; 2]>> {
        let word = |operand| *self.registers.word(path, operand);
        (path.reads.iter())
            .map(|read| {
                (self.registers.has_operands(read.operation))
                    .then(|| [word(read.address), read.slot.map_or(U256::ZERO, word)])
            })
            .collect()
    }

    /// Tells the path which of the keys that the worker knew have changed since.
    pub(super) fn report_restless(&self, path: &Path, before: &[Option<[U256; 2]>]) {
        for ((read, before), now) in path.reads.iter().zip(before).zip(self.key_words(path)) {
            let count = read.restless.load(Relaxed);
            let next = match before {
                None => count,
                _ if *before == now => count.saturating_sub(1),
                _ => RESTLESS_MAX.min(count + 1),
            };
            if next != count {
                read.restless.store(next, Relaxed);
            }
        }
    }
}
