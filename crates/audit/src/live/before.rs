//! This node's own values from before a block, whether or not that block is applied by now.
//!
//! A read of the newest state will do, unless the block or a later one has written the key. That is
//! asked *after* the read, so whichever block's value the read met is found. The value then comes from
//! the last write before the block, at several disk reads. A block's word for it is never taken.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use alloy_primitives::B256;
use foldhash::{HashMap, HashSet};
use forewarn_block::Block;
use forewarn_check::Lineage;
use forewarn_disk::Priority;
use forewarn_evm::{StateView, Unavailable};
use forewarn_ledger::{Error, Ledger, Result, View};
use forewarn_state::{Loaded, Reader, Use, Want};
use forewarn_types::{Key, Value, Witnesses};

/// About half of a disk read.
pub(super) const NAP: Duration = Duration::from_micros(250);
/// Of code that is kept for a piece's other transactions. One can read hundreds of megabytes of it.
const CODE_KEPT_BYTES_MAX: usize = 4 << 20;
/// Keys of one round of reads, and values that are kept.
const MISSES_MAX: usize = 8192;
const KNOWN_MAX: usize = 32_768;

/// A block that the check of a later one needs. The audit never waits for an archive, so no later try
/// would read one from before this node's history.
pub(super) fn earlier_block(ledger: &Ledger, number: u64) -> Result<Arc<Block>> {
    let is_gone = || (1..=ledger.audit_floor()).contains(&number);
    ledger
        .committed_block(number)
        .map_err(|it| if is_gone() { Error::Doubted { number } } else { it })
}

pub(super) struct Before<'a> {
    ledger: &'a Ledger,
    lineage: &'a Lineage,
    priority: Priority,
    known: HashMap<Key, Value>,
    code_room: usize,
    /// While this is set, a value that memory lacks is noted, to be read with others, and ends the run.
    pub may_guess: bool,
    has_guessed: bool,
    /// Asked before each search of history. Once it has held, no value is exact.
    pub gives_up: &'a dyn Fn() -> bool,
    pub has_given_up: bool,
    misses: HashSet<Key>,
    error: Option<Error>,
}

impl<'a> Before<'a> {
    pub fn new(ledger: &'a Ledger, lineage: &'a Lineage, priority: Priority) -> Self {
        let (known, may_guess, has_guessed, has_given_up, misses, error) = Default::default();
        let code_room = CODE_KEPT_BYTES_MAX;
        Self {
            ledger,
            lineage,
            priority,
            known,
            code_room,
            may_guess,
            has_guessed,
            gives_up: &|| false,
            has_given_up,
            misses,
            error,
        }
    }

    /// Whether every value since the last call was a true one.
    pub fn was_exact(&mut self) -> Result<bool> {
        let is_exact = !std::mem::take(&mut self.has_guessed) && !self.has_given_up;
        self.error.take().map_or(Ok(is_exact), Err)
    }

    /// Adds these to the next round of reads. Returns whether any needs that.
    pub fn want(&mut self, keys: Vec<Key>) -> Result<bool> {
        let earlier = self.misses.len();
        for key in keys.into_iter().take(MISSES_MAX - earlier) {
            if !self.known.contains_key(&key) && !self.is_overwritten(&key)? {
                self.misses.insert(key);
            }
        }
        Ok(self.misses.len() > earlier)
    }

    pub fn read_misses(&mut self, reader: &mut Reader) -> Result<()> {
        if self.misses.is_empty() {
            return Ok(());
        }
        let (priority, witnesses) = (self.priority, &Witnesses::default());
        let want = |(token, key)| Want {
            key,
            token,
            priority,
            usage: Use::Real,
            witnesses,
            testify: None,
        };
        let (wants, mut loaded) =
            (Vec::from_iter((0..).zip(self.misses.drain()).map(want)), Vec::new());
        reader.read(&wants, |it| loaded.push(it));
        let mut outcome = Ok(());
        loop {
            // At once, so that the code which is not kept is dropped. The reader must end empty all the same.
            for Loaded { token, value, .. } in loaded.drain(..) {
                outcome =
                    outcome.and_then(|()| self.keep(&wants[token as usize].key, value?).map(drop));
            }
            if reader.in_flight() == 0 {
                return outcome;
            }
            thread::sleep(NAP);
            reader.poll(|it| loaded.push(it));
        }
    }

    /// The value, if it has it. Otherwise the caller reads that key, and the next round of reads need not.
    pub fn leave_unless_known(&mut self, key: &Key) -> Option<Value> {
        self.misses.remove(key);
        self.known.get(key).cloned()
    }

    /// `newest` has just been read. Returns the value to use.
    pub fn keep(&mut self, key: &Key, newest: Value) -> Result<Value> {
        let value = self.overwritten(key)?.unwrap_or(newest);
        let code = if let Value::Code(code) = &value { code.len() } else { 0 };
        if let Some(room) =
            self.code_room.checked_sub(code).filter(|_| self.known.len() < KNOWN_MAX)
        {
            self.code_room = room;
            self.known.insert(*key, value.clone());
        }
        Ok(value)
    }

    fn parent(&self) -> Result<View> {
        Ok(self.ledger.at(self.lineage.block().number() - 1)?.with_priority(self.priority))
    }

    fn is_overwritten(&self, key: &Key) -> Result<bool> {
        let may_be_applied = self.ledger.head_number() + 1 >= self.lineage.block().number();
        Ok(may_be_applied && self.parent()?.is_overwritten(key)?)
    }

    /// The value, if the state may no longer have it.
    fn overwritten(&mut self, key: &Key) -> Result<Option<Value>> {
        if !self.is_overwritten(key)? {
            return Ok(None);
        }
        self.has_given_up = self.has_given_up || (self.gives_up)();
        if self.has_given_up {
            return Ok(Some(Value::Absent));
        }
        let block = self.lineage.block().number();
        let mut ancestors = (0..block).rev().map_while(|number| self.lineage.get(number));
        if let Some(write) = ancestors.find_map(|ancestor| ancestor.write(key)) {
            return Ok(Some(write.new.clone()));
        }
        match self.ledger.written_before(key, block, self.priority) {
            // That write is from before this node's history, so only the next one's word is left.
            Err(Error::Doubted { .. }) => self.parent()?.value(key).map(Some),
            value => value.map(Some),
        }
    }

    fn read(&mut self, key: &Key) -> Result<Option<Value>> {
        let state = self.ledger.state();
        let newest = match state.resident(key, Use::Speculative) {
            Some(value) => value,
            // No run goes on past missing code.
            None if self.may_guess
                && !matches!(key, Key::Code(_))
                && !self.is_overwritten(key)? =>
            {
                self.has_guessed = true;
                self.misses.extend((self.misses.len() < MISSES_MAX).then_some(*key));
                return Ok(None);
            }
            None => state.load_blocking(*key, self.priority)?,
        };
        self.keep(key, newest).map(Some)
    }

    fn fail(&mut self, error: Error) -> Unavailable {
        self.error = Some(error);
        Unavailable
    }
}

impl StateView for Before<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        match self.known.get(key) {
            Some(value) => Ok(value.clone()),
            None => self.read(key).map_err(|error| self.fail(error))?.ok_or(Unavailable),
        }
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        let read = || Ok(earlier_block(self.ledger, number)?.hash);
        self.ledger.block_hash(number).map_or_else(read, Ok).map_err(|error| self.fail(error))
    }
}

/// Notes the keys that it is asked for.
pub(super) struct Noting<'a> {
    pub before: Before<'a>,
    pub read: BTreeSet<Key>,
}

impl StateView for Noting<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.read.insert(*key);
        self.before.get(key)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.before.block_hash(number)
    }
}

#[test]
fn only_so_much_of_the_code_that_a_check_reads_is_kept() {
    use alloy_primitives::Address;
    use forewarn_ledger::testing::{TestChain, contract};

    const CODE_BYTES: usize = 32 << 10;
    let codes = (0..=255)
        .flat_map(|it| contract(Address::repeat_byte(it), &[it; CODE_BYTES]).into_iter().skip(1));
    let mut chain = TestChain::new(codes.clone(), TestChain::OPTIONS);
    let lineage = Lineage::alone(chain.commit([]));
    let mut before = Before::new(&chain.ledger, &lineage, Priority::Needed);
    codes.for_each(|(key, code)| assert_eq!(before.get(&key), Ok(code)));
    assert_eq!(before.known.len(), CODE_KEPT_BYTES_MAX / CODE_BYTES);
}

#[test]
fn only_so_many_of_the_values_that_a_check_reads_are_wanted_at_once_or_kept() {
    use forewarn_ledger::testing::{TestChain, register_slot};

    let mut chain = TestChain::default();
    let lineage = Lineage::alone(chain.commit([]));
    let mut before = Before::new(&chain.ledger, &lineage, Priority::Needed);
    let keys = || (0..KNOWN_MAX as u64 + 100).map(register_slot);
    before.may_guess = true;
    keys().for_each(|key| assert_eq!(before.get(&key), Err(Unavailable)));
    assert_eq!(before.misses.len(), MISSES_MAX);
    before.misses.clear();
    before.want(keys().collect()).unwrap();
    assert_eq!(before.misses.len(), MISSES_MAX);

    before.may_guess = false;
    keys().for_each(|key| assert_eq!(before.get(&key), Ok(Value::Absent)));
    assert_eq!(before.known.len(), KNOWN_MAX);
}
