//! The newest values, for those who get no second machine's check of them: clients, and a leader's refusals.
//!
//! The state compares its own records ([`forewarn_state::Confirmation`]). If they dispute the store's value,
//! the log decides. So a store is given up only for a value that the chain itself contradicts. Sums that are
//! wrong on every node, as after a block with a wrong old value, cost reads of the log and no node.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::sync_channel;

use forewarn_disk::Priority;
use forewarn_state::{Confirmation, Use};
use forewarn_types::{Key, Value};
use metrics::counter;

use crate::readers::Readers;
use crate::{Error, Ledger, Result};

#[derive(Default)]
pub(crate) struct Confirming {
    restart: OnceLock<Box<dyn Fn() + Send + Sync>>,
    is_unsound: AtomicBool,
    readers: OnceLock<Readers>,
    is_undecided: AtomicBool,
}

impl Ledger {
    /// Confirms values from now on. A wrong one in the cache calls `restart`, which must be quick. One in the
    /// store is [damage](forewarn_store::Store::on_damage).
    pub fn confirm_reads(&self, restart: impl Fn() + Send + Sync + 'static) {
        self.0.confirming.restart.get_or_init(|| Box::new(restart));
        self.0.confirming.readers.get_or_init(|| Readers::start(self.state().clone()));
    }

    pub fn confirms_reads(&self) -> bool {
        self.0.confirming.restart.get().is_some()
    }

    /// Whether it has found a wrong value of its own, and has asked for the repair.
    pub fn is_unsound(&self) -> bool {
        self.0.confirming.is_unsound.load(SeqCst)
    }

    /// Whether the log has failed to decide a dispute since the last call. A scan of the state still can.
    pub fn take_undecided(&self) -> bool {
        self.0.confirming.is_undecided.swap(false, SeqCst)
    }

    /// Asks for a peer's store, since the chain contradicts this one.
    pub fn condemn_store(&self) -> Error {
        count("store");
        self.0.confirming.is_unsound.store(true, SeqCst);
        self.store().condemn("it holds a value that no block gave it").into()
    }

    /// Confirms all of `keys`, and returns [`Self::is_unsound`]. It waits for the disk.
    pub fn finds_own_fault(&self, keys: impl IntoIterator<Item = Key>) -> bool {
        let keys = keys.into_iter().filter(|_| self.confirms_reads());
        let reads = Vec::from_iter(keys.map(|key| self.confirm(key, Priority::Needed)));
        reads.into_iter().for_each(|read| drop(read()));
        self.is_unsound()
    }

    /// Starts to read and confirm the key's value after a recent block. The result waits for the disk.
    pub fn confirm_at(&self, number: u64, key: Key) -> impl FnOnce() -> Result<Value> {
        let read = self.resident_at(number, &key).ok_or_else(|| self.confirm(key, Priority::Guess));
        move || {
            read.or_else(|read| {
                let (newest, view) = (read()?, self.at(number)?);
                if view.is_overwritten(&key)? { view.value(&key) } else { Ok(newest) }
            })
        }
    }

    /// Has the newest value read and confirmed, together with other clients'. `done` must not block. It is dropped
    /// unless all goes well at the first try, and the caller then asks a [view](Self::at).
    pub fn read_soon(&self, key: Key, done: impl FnOnce(Value) + Send + 'static) {
        if let Some(readers) =
            self.0.confirming.readers.get().filter(|_| !matches!(key, Key::Code(_)))
        {
            readers.read(key, Box::new(done));
        }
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
                value.recv().or_else(|_| self.confirm(*key, priority)())
            }
            None => Ok(self.store().get_blocking(key, priority)?),
        }
    }

    /// The value at some block from the present head on.
    fn confirm(&self, key: Key, priority: Priority) -> impl FnOnce() -> Result<Value> {
        let (head, confirmation) = (self.head_number(), self.state().confirm(key, priority));
        move || {
            let stored = match confirmation()? {
                Confirmation::Agreed(value) => return Ok(value),
                Confirmation::StaleCache(value) => {
                    count("cache");
                    if !self.0.confirming.is_unsound.swap(true, SeqCst) {
                        tracing::error!("this node's memory contradicts its store at {key:?}");
                        self.0.confirming.restart.get().inspect(|restart| restart());
                    }
                    return Ok(value);
                }
                Confirmation::Disputed(value) => value,
            };
            let logged = self.written_before(&key, head + 1, priority).map_err(|cause| {
                count("unknown");
                self.0.confirming.is_undecided.store(true, SeqCst);
                Error::Unconfirmed { key, cause: cause.into() }
            })?;
            if logged == stored {
                count("elsewhere");
            } else if !self.at(head)?.is_overwritten(&key)? {
                tracing::error!("this node's store contradicts its log at {key:?}");
                return Err(self.condemn_store());
            }
            Ok(logged)
        }
    }
}

fn count(fault: &'static str) {
    counter!("forewarn_contradicted_values_total", "fault" => fault).increment(1);
}
