//! One transaction's way along a program.
//!
//! A run keeps only what is costly to get again: values and digests. It is cold whenever a thread
//! returns to it, so its size matters more than the arithmetic, which each [`pass`] does afresh in
//! the thread's own memory. On a leader its last worker adds a [`kit`], with which the executor needs
//! only the path's slice ([`sliced`]).

mod advance;
mod answers;
mod conclude;
#[cfg(test)]
mod forgeries;
mod keys;
mod kit;
mod memo;
mod nonces;
mod pass;
mod sheet;
mod sliced;
mod tape;

use std::time::Duration;

use alloy_primitives::{Address, U256};
use forewarn_types::{BlockEnv, Key, KeyHash, Rules, Value, briefly, prefetch};
use smallvec::SmallVec;

pub use self::advance::advance_together;
pub use self::conclude::{Conclusion, Desk, Turn};
use self::keys::Keys;
use self::kit::Kit;
use self::memo::Memo;
use self::nonces::Nonces;
pub use self::pass::Bench;
pub use self::sliced::Exit;
pub use self::tape::{Entry, Tape};
use super::call::Call;
use super::path::Path;

/// The unit of a path's work.
const OPERATION_TIME: Duration = Duration::from_nanos(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// It needs [`Runner::advance`](super::Runner::advance), after any values that it wants.
    Reading,
    /// It wants nothing more before its turn.
    Ready,
    /// With these values, no known path goes on. With those at its turn one still may.
    Left,
}

/// For each of the path's reads, the print of the key that the worker computed, or zero.
type Foreseen = SmallVec<[u16; 32]>;

/// What a worker has kept of a path's [settled](Path::settled) sections, whose guards all held.
#[derive(Clone, Debug, Default)]
struct Settled {
    path: Option<u64>,
    /// One for each of [`Path::carried`].
    words: Vec<U256>,
    /// Where the later digests are likely to begin in the memo.
    next_digest: usize,
}

/// One transaction's run. It belongs to that transaction, and to the library that started it.
#[derive(Clone, Debug)]
pub struct Run {
    /// The serial of its path. A pointer would make every run write to the path's count.
    path: u64,
    /// That path's [`Path::work_at_turn`] and [`Path::output_bytes`].
    weight: (u32, u32),
    stage: Stage,
    call: Call,
    /// The worker's guess.
    env: BlockEnv,
    keys: Keys,
    kit: Option<Kit>,
    /// Why its last turn did without the kit.
    exit: Option<Exit>,
    memo: Memo,
    nonces: Nonces,
    settled: Settled,
    foreseen: Foreseen,
    /// The path's writes, in the order that their keys last had.
    order: SmallVec<[u16; 24]>,
    /// Its path is a guess among several codes, so it wants no slot until it knows the callee's.
    wary: bool,
    /// Names its pass, if that waits on a worker's bench.
    ticket: Option<u64>,
}

impl Run {
    pub(super) fn new(path: &Path, call: Call, env: BlockEnv, wary: bool) -> Self {
        let mut run = Self {
            path: path.serial,
            weight: (0, 0),
            stage: Stage::Reading,
            call,
            env,
            keys: briefly(|| Keys::with_capacity(path.reads.len())),
            kit: None,
            exit: None,
            memo: briefly(|| Memo::new(path)),
            nonces: Nonces::default(),
            settled: Settled::default(),
            foreseen: SmallVec::new(),
            order: SmallVec::new(),
            wary,
            ticket: None,
        };
        run.take_path(path);
        run
    }

    fn take_path(&mut self, path: &Path) {
        self.path = path.serial;
        self.weight = (path.work_at_turn as u32, path.output_bytes as u32);
        self.foreseen = SmallVec::from_elem(0, path.reads.len());
        self.order = (0..path.ending.writes.len() as u16).collect();
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// Why its last turn left its slice, if it did.
    pub fn exit(&self) -> Option<Exit> {
        self.exit
    }

    /// How many keys its slice computes at the turn.
    pub fn picks(&self) -> usize {
        self.kit.as_ref().map_or(0, |kit| kit.slice.picks.len())
    }

    /// The most that its turn takes, roughly, if it stays on its path.
    pub fn time_at_turn(&self) -> Duration {
        OPERATION_TIME * self.weight.0
    }

    /// See [`Executed::output_bytes`](crate::Executed::output_bytes).
    pub fn output_bytes(&self) -> usize {
        self.weight.1 as usize
    }

    /// How many signatures it has checked, on any thread.
    pub fn signatures(&self) -> usize {
        self.memo.signatures()
    }

    /// The memory that it points to, roughly.
    pub fn bytes(&self) -> usize {
        size_of::<(Key, Value)>() * self.keys.entries.capacity()
            + size_of::<U256>() * self.settled.words.capacity()
            + self.memo.bytes()
            + self.kit.as_ref().map_or(0, Kit::bytes)
    }

    /// Every key that it has wanted, once, with the value that was supplied. Concluding changes
    /// none. Code is never among them, because a path fixes the hash in the account. A new run has
    /// none until it is advanced.
    #[inline]
    pub fn reads(&self) -> &[(Key, Value)] {
        &self.keys.entries[..self.keys.wanted]
    }

    /// The value that was supplied for a key.
    pub fn get(&self, key: &Key) -> Option<&Value> {
        let index = self.keys.find(key).filter(|index| self.is_supplied(*index))?;
        Some(&self.keys.entries[index].1)
    }

    /// One for each of [`Self::reads`], and then for the keys that came up when it was last concluded.
    #[inline]
    pub fn hashes(&self) -> &[KeyHash] {
        &self.keys.hashes
    }

    /// Those of [`Self::reads`] that have been supplied.
    pub fn into_reads(mut self) -> Vec<(Key, Value)> {
        self.keys.entries.truncate(self.keys.supplied);
        std::mem::take(&mut self.keys.entries)
    }

    /// The index of the first read that has no value. The reads from there on are wanted now.
    #[inline]
    pub fn supplied(&self) -> usize {
        self.keys.supplied
    }

    #[inline]
    pub fn is_supplied(&self, index: usize) -> bool {
        self.keys.marks[index].supplied
    }

    /// Gives a wanted read its value. A read that has one keeps it.
    #[inline]
    pub fn supply(&mut self, index: usize, value: Value) {
        self.keys.supply(index, value);
    }

    /// Whether this read's value goes into another read's key. It also knows the keys that came up
    /// when it was last concluded.
    pub fn picks_keys(&self, key: &Key) -> bool {
        self.picking().any(|it| it == key)
    }

    /// The keys of which [`Self::picks_keys`] holds.
    pub fn picking(&self) -> impl Iterator<Item = &Key> {
        let marked = self.keys.entries.iter().zip(&self.keys.marks);
        marked.filter(|(_, mark)| mark.picks_keys).map(|((key, _), _)| key)
    }

    /// Starts bringing what it points to into this core's cache. The run itself should be there.
    pub fn prefetch(&self) {
        match &self.kit {
            Some(kit) => kit.prefetch(&self.keys, &self.memo),
            None => {
                self.keys.prefetch();
                prefetch(&self.settled.words[..]);
                self.memo.prefetch(self.settled.next_digest);
            }
        }
    }

    pub(super) fn path(&self) -> u64 {
        self.path
    }

    /// Which of its path's cuts gave its last turn's result.
    pub(super) fn cut(&self) -> Option<u32> {
        self.kit.as_ref().filter(|_| self.exit.is_none()).map(|kit| kit.cut)
    }

    /// The worker's guess.
    pub(super) fn block(&self) -> u64 {
        self.env.number
    }

    /// Those that priced its call.
    pub(super) fn rules(&self) -> Option<Rules> {
        self.env.rules
    }

    pub(super) fn sender(&self) -> Address {
        self.call.sender
    }

    pub(super) fn callee(&self) -> Address {
        self.call.to
    }

    pub(super) fn is_wary(&self) -> bool {
        self.wary
    }
}
