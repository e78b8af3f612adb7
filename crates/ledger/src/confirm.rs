//! The newest values, for those who get no second machine's check of them: clients, and a leader's refusals.
//!
//! The state compares its own records ([`forewarn_state::Confirmation`]), and a node serves only once it has its sums.
//! If the records differ, the log decides, as it does where the sums only repeat a store that contradicts the state root.
//! The genesis may contradict a store. It confirms one only if it has matched its own root, since the store began as
//! links to its files. If nothing decides, the read fails, and a scan compares the store with the state root.
//! So a store is given up only if the chain itself contradicts it. Sums that are
//! wrong on every node, as after a block with a wrong old value, cost reads of the log and no node.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, OnceLock};

use forewarn_disk::Priority;
use forewarn_state::{Confirmation, Use};
use forewarn_types::alarm::Alarm;
use forewarn_types::{Key, Value, Witness, alarm, planted};
use metrics::counter;

use crate::readers::Readers;
use crate::{Error, Ledger, Result};

/// This node's word on a value, for a peer.
pub struct Testimony {
    pub value: Value,
    /// Only its store says so.
    pub is_bare: bool,
}

/// Whose records a value needs.
#[derive(Clone, Copy, PartialEq)]
enum Records {
    /// This node's, though it may have only one.
    Own,
    /// The log's too, if need be.
    Two,
}

#[derive(Default)]
pub(crate) struct Confirming {
    restart: OnceLock<Box<dyn Fn() + Send + Sync>>,
    is_unsound: AtomicBool,
    readers: OnceLock<Readers>,
}

impl Ledger {
    /// Confirms values from now on. A wrong one in the cache calls `restart`, which must be quick. One in the
    /// store is [damage](forewarn_store::Store::on_damage).
    pub fn confirm_reads(&self, restart: impl Fn() + Send + Sync + 'static) {
        self.0.confirming.restart.get_or_init(|| Box::new(restart));
        self.0.confirming.readers.get_or_init(|| Readers::start(self.state().clone()));
        let ledger = Arc::downgrade(&self.0);
        self.state().on_mismatch(move |block| {
            ledger.upgrade().into_iter().for_each(|it| Self(it).judge_mismatch(block))
        });
    }

    pub fn confirms_reads(&self) -> bool {
        self.0.confirming.restart.get().is_some()
    }

    /// Whether it has found a wrong value of its own, and has asked for the repair.
    pub fn is_unsound(&self) -> bool {
        self.0.confirming.is_unsound.load(SeqCst)
    }

    /// Holds if the last scan for sums did not find the state that the chain has, and no halt explains that.
    pub fn root_alarm(&self) -> Option<Alarm> {
        let block =
            self.state().root_mismatch().filter(|block| !self.may_have_wrong_root(*block))?;
        Some(alarm!(
            RootMismatch,
            "this node's store does not match the state root of block {}",
            block
        ))
    }

    fn may_have_wrong_root(&self, block: u64) -> bool {
        block.max(1) <= self.doubted_by_audit() || block < self.0.doubt.corrected()
    }

    /// Once a block has caused a halt the root itself may be wrong, and every node would give up a sound store.
    fn judge_mismatch(&self, block: u64) {
        let is_root_sure = self.doubted_by_audit() == 0 && !self.may_have_wrong_root(block);
        if is_root_sure && !self.is_unsound() && !planted("pass-unchecked") {
            tracing::error!("this node's store contradicts its state root");
            self.condemn_store();
        }
    }

    /// Asks for a peer's store, since the chain contradicts this one.
    pub fn condemn_store(&self) -> Error {
        count("store");
        self.0.confirming.is_unsound.store(true, SeqCst);
        self.store().condemn("it holds a value that no block gave it").into()
    }

    /// Compares its own records of `keys`, and returns [`Self::is_unsound`]. It waits for the disk.
    pub fn finds_own_fault(&self, keys: impl IntoIterator<Item = Key>) -> bool {
        let keys = keys.into_iter().filter(|_| self.confirms_reads());
        let reads =
            Vec::from_iter(keys.map(|key| self.confirm(key, Priority::Needed, Records::Own)));
        reads.into_iter().for_each(|read| drop(read()));
        self.is_unsound()
    }

    /// Starts to read and confirm the key's value after a recent block. The result waits for the disk.
    pub fn confirm_at(&self, number: u64, key: Key) -> impl FnOnce() -> Result<Value> {
        let read = self.read_at(number, key, Priority::Guess, Records::Two);
        move || Ok(read()?.0)
    }

    /// The same for a peer of 0.6.0 that lacks sums. It has the other record itself.
    pub fn testify(&self, number: u64, key: Key) -> impl FnOnce() -> Result<Testimony> {
        let read = self.read_at(number, key, Priority::Query, Records::Own);
        move || read().map(|(value, is_bare)| Testimony { value, is_bare })
    }

    fn read_at(
        &self,
        number: u64,
        key: Key,
        priority: Priority,
        records: Records,
    ) -> impl FnOnce() -> Result<(Value, bool)> {
        let read =
            self.resident_at(number, &key).ok_or_else(|| self.confirm(key, priority, records));
        move || {
            read.map(|it| (it, false)).or_else(|read| {
                let (newest, view) = (read()?, self.at(number)?);
                if view.is_overwritten(&key)? { Ok((view.value(&key)?, false)) } else { Ok(newest) }
            })
        }
    }

    /// Has the newest value read and confirmed, together with other clients'. `done` must not block. It is dropped
    /// unless all goes well at the first try, and the caller then asks a [view](Self::at).
    pub fn read_soon(&self, key: Key, done: impl FnOnce(Value) + Send + 'static) {
        if let Some(readers) = self.0.confirming.readers.get()
            && !matches!(key, Key::Code(_))
            && self.state().has_second_record(&key)
        {
            readers.read(key, Box::new(done));
        }
    }

    /// The buckets whose witnesses [`Self::confirm_read`] needs, if any.
    pub fn confirming_bits(&self) -> Option<u8> {
        self.state().confirming_bits().filter(|_| self.confirms_reads())
    }

    /// Whether each of `newest`, which were read since block `number` was applied, is confirmed as the value after
    /// that block. It never waits, and so leaves some that a [view](Self::at) would confirm.
    pub fn confirm_read(
        &self,
        number: u64,
        newest: &[(Key, Value)],
        witnesses: &[Witness],
    ) -> Vec<bool> {
        let mut agrees = match self.confirms_reads() {
            true => self.state().confirm_read(newest, witnesses),
            false => vec![true; newest.len()],
        };
        for ((key, value), agrees) in newest.iter().zip(&mut agrees) {
            let then = self.recent_at(number, key, || agrees.then(|| value.clone()));
            *agrees = then.as_ref() == Some(value);
        }
        agrees
    }

    /// The newest value, if memory holds it. A client's is confirmed.
    pub(crate) fn newest_resident(&self, key: &Key, priority: Priority) -> Option<Value> {
        match priority == Priority::Query && self.confirms_reads() {
            true => self.state().resident_confirmed(key),
            false => self.state().resident(key, Use::Speculative),
        }
    }

    /// The same, from the disk if need be.
    pub(crate) fn newest(&self, key: &Key, priority: Priority) -> Result<Value> {
        match self.newest_resident(key, priority) {
            Some(value) => Ok(value),
            None if priority == Priority::Query && self.confirms_reads() => {
                let (done, value) = sync_channel(1);
                self.read_soon(*key, move |value| _ = done.send(value));
                value.recv().or_else(|_| Ok(self.confirm(*key, priority, Records::Two)()?.0))
            }
            None => Ok(self.store().get_blocking(key, priority)?),
        }
    }

    /// The value at some block from the present head on, and whether only the store gave it.
    fn confirm(
        &self,
        key: Key,
        priority: Priority,
        records: Records,
    ) -> impl FnOnce() -> Result<(Value, bool)> {
        let (head, confirmation) = (self.head_number(), self.state().confirm(key, priority));
        let judge = move |confirmation| match confirmation {
            Confirmation::Agreed(value) => Result::<_>::Ok(value),
            Confirmation::StaleCache(value) => {
                count("cache");
                if !self.0.confirming.is_unsound.swap(true, SeqCst) {
                    tracing::error!("this node's memory contradicts its store at {key:?}");
                    self.0.confirming.restart.get().inspect(|restart| restart());
                }
                Ok(value)
            }
            Confirmation::Disputed(stored) => {
                let value = self.settle(head, key, &stored, priority)?;
                if value == stored {
                    count("elsewhere");
                }
                Ok(value)
            }
            Confirmation::Alone(stored, lease) => {
                let value = self.settle(head, key, &stored, priority)?;
                if value == stored {
                    self.state().note_confirmed(lease, &value);
                }
                Ok(value)
            }
        };
        move || match confirmation()? {
            Confirmation::Alone(stored, _) if records == Records::Own => Ok((stored, true)),
            // To settle it may take a scan of the genesis.
            Confirmation::Disputed(stored)
                if records == Records::Own
                    && self.is_from_genesis(head, key, &stored, priority) =>
            {
                Ok((stored, true))
            }
            confirmation => Ok((judge(confirmation)?, false)),
        }
    }

    fn is_from_genesis(&self, head: u64, key: Key, stored: &Value, priority: Priority) -> bool {
        matches!(self.last_write(&key, head + 1, priority), Ok(None))
            && self.first_value(&key, priority).is_ok_and(|first| first == *stored)
    }

    /// The chain's value at `head`, to judge what is `stored` by.
    fn logged(&self, head: u64, key: Key, stored: &Value, priority: Priority) -> Result<Value> {
        if let Some(written) = self.last_write(&key, head + 1, priority)? {
            return Ok(written);
        }
        let first = self.first_value(&key, priority)?;
        // That gives no client a value: it only condemns the store.
        let contradicts = first != *stored && !self.at(head)?.is_overwritten(&key)?;
        if contradicts || self.has_genesis_matched()? {
            Ok(first)
        } else {
            Err(Error::UnmatchedGenesis)
        }
    }

    /// Has the log decide, since no other record agrees with what was `stored` at `head` or later.
    fn settle(&self, head: u64, key: Key, stored: &Value, priority: Priority) -> Result<Value> {
        let logged = self.logged(head, key, stored, priority).map_err(|cause| {
            count("unknown");
            self.state().doubt_store();
            Error::Unconfirmed { key, cause: cause.into() }
        })?;
        if logged != *stored && !self.at(head)?.is_overwritten(&key)? {
            tracing::error!("this node's store contradicts its log at {key:?}");
            return Err(self.condemn_store());
        }
        Ok(logged)
    }
}

fn count(fault: &'static str) {
    counter!("forewarn_contradicted_values_total", "fault" => fault).increment(1);
}
