//! The newest values, for those who get no second machine's check of them: clients, and a leader's refusals.
//!
//! The state compares its own records ([`forewarn_state::Confirmation`]). If it has only one, a peer that
//! has two gives the second. If that disputes the store's value, or no such peer answers, the log decides.
//! Only if the log cannot either do bare stores count, and it then takes a majority of them. They may
//! be wrong alike, so this node's own must also have matched the state root.
//! The genesis may contradict a store. It confirms only one that has matched the root, since the store began as links to its files.
//! So a store is given up only for a value that the chain itself contradicts. Sums that are
//! wrong on every node, as after a block with a wrong old value, cost reads of the log and no node.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::sync_channel;

use forewarn_disk::Priority;
use forewarn_state::{Confirmation, Use};
use forewarn_types::alarm::Alarm;
use forewarn_types::{Key, Value, Witness, alarm};
use metrics::counter;
use parking_lot::Mutex;

use crate::readers::Readers;
use crate::{Error, Ledger, Result};

/// Waits for peers' answers, and says whether that is this value. `None` if no answer counts.
/// A later call asks no peer again.
pub type Opinion = Box<dyn FnMut(&Value, Poll) -> Option<bool>>;
type Peers<'a> = &'a mut dyn FnMut(&Value, Poll) -> Option<bool>;
type AskPeer = Box<dyn Fn(u64, Key, Poll) -> Opinion + Send + Sync>;

/// Whose answers make an [`Opinion`].
#[derive(Clone, Copy, PartialEq)]
pub enum Poll {
    /// The first, if it rests on two records.
    Quick,
    /// Any that rests on two records, or else those of a majority, if none that came sooner differs.
    All,
    /// The same, but no number of bare stores will do.
    Sure,
    /// The same, but a majority outvotes bare stores that differ. For a store that has matched the state root.
    Most,
    /// None: the value is now confirmed, so the peers that gave another are told.
    Closed,
}

/// What scans have shown of the store since this node's start.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Scan {
    /// None can judge it.
    #[default]
    Useless,
    /// It has yet to match the state root, so no majority of bare stores confirms it.
    Awaited,
    /// It did not match the root of this block, though either may be the wrong one. No majority confirms it.
    Differed(u64),
    Matched,
}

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
    /// With the poll to begin with, if it has only one.
    Two(Poll),
}

/// For reads that start together and are finished in turn. A poll that began later would cost each its own round trip.
const TWO_AT_ONCE: Records = Records::Two(Poll::All);

#[derive(Default)]
pub(crate) struct Confirming {
    restart: OnceLock<Box<dyn Fn() + Send + Sync>>,
    ask_peer: OnceLock<AskPeer>,
    is_unsound: AtomicBool,
    readers: OnceLock<Readers>,
    is_undecided: AtomicBool,
    /// The log could not say whether the sums or the store were wrong.
    doubts_sums: AtomicBool,
    scan: Mutex<Scan>,
}

impl Ledger {
    /// Confirms values from now on. A wrong one in the cache calls `restart`, which must be quick. One in the
    /// store is [damage](forewarn_store::Store::on_damage).
    pub fn confirm_reads(&self, restart: impl Fn() + Send + Sync + 'static) {
        self.0.confirming.restart.get_or_init(|| Box::new(restart));
        self.0.confirming.readers.get_or_init(|| Readers::start(self.state().clone()));
    }

    /// `ask` starts to get the records that a poll needs, of a key after a block. It must not block.
    pub fn consult_peers(&self, ask: impl Fn(u64, Key, Poll) -> Opinion + Send + Sync + 'static) {
        self.0.confirming.ask_peer.get_or_init(|| Box::new(ask));
    }

    pub fn confirms_reads(&self) -> bool {
        self.0.confirming.restart.get().is_some()
    }

    /// Whether it has found a wrong value of its own, and has asked for the repair.
    pub fn is_unsound(&self) -> bool {
        self.0.confirming.is_unsound.load(SeqCst)
    }

    /// Whether the log has failed to decide a dispute since the last call, or the store is otherwise in doubt. A scan
    /// of the state can decide.
    pub fn take_undecided(&self) -> bool {
        self.0.confirming.is_undecided.swap(false, SeqCst) | self.store().take_malformed()
    }

    /// Asks for that scan.
    pub fn doubt_store(&self) {
        self.0.confirming.is_undecided.store(true, SeqCst);
    }

    pub fn note_scan(&self, scan: Scan) {
        *self.0.confirming.scan.lock() = scan;
        if scan == Scan::Matched && self.0.confirming.doubts_sums.swap(false, SeqCst) {
            tracing::error!("this node's sums contradict a sound store, so it makes them again");
            self.state().remake_sums();
        }
    }

    /// Holds if a scan, for the sums or for a read, did not find the state that the chain has.
    pub fn root_alarm(&self) -> Option<Alarm> {
        let block = match self.scan() {
            Scan::Differed(block) => block,
            _ => self.state().root_mismatch()?,
        };
        Some(alarm!(
            RootMismatch,
            "this node's store does not match the state root of block {}",
            block
        ))
    }

    fn scan(&self) -> Scan {
        *self.0.confirming.scan.lock()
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

    /// Starts to read and confirm the key's value after a recent block. The result waits for the disk, or a peer.
    pub fn confirm_at(&self, number: u64, key: Key) -> impl FnOnce() -> Result<Value> {
        let read = self.read_at(number, key, Priority::Guess, TWO_AT_ONCE);
        move || Ok(read()?.0)
    }

    /// The same for a peer, which has the other record itself.
    pub fn testify(&self, number: u64, key: Key) -> impl FnOnce() -> Result<Testimony> {
        let read = self.read_at(number, key, Priority::Query, Records::Own);
        move || read().map(|(value, is_bare)| Testimony { value, is_bare })
    }

    /// The same for a replica, which can ask no other node. So this one asks its peers and its log, as for a client.
    /// If they confirm nothing, the replica gets this node's own word.
    pub fn vouch(&self, number: u64, key: Key) -> impl FnOnce() -> Result<Testimony> {
        let read = self.read_at(number, key, Priority::Query, TWO_AT_ONCE);
        move || match read() {
            Ok((value, is_bare)) => Ok(Testimony { value, is_bare }),
            Err(_) => self.testify(number, key)(),
        }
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
                let records = Records::Two(Poll::Quick);
                value.recv().or_else(|_| Ok(self.confirm(*key, priority, records)()?.0))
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
        // The peer reads while this node does.
        let mut asked = match records {
            Records::Two(poll) if !self.state().has_second_record(&key) => {
                Some(self.ask_peer(head, key, poll))
            }
            _ => None,
        };
        let mut peers = move |value: &Value, poll| {
            asked.get_or_insert_with(|| self.ask_peer(head, key, poll))(value, poll)
        };
        let mut judge = move |confirmation| match confirmation {
            Confirmation::Agreed(value) => Ok(value),
            Confirmation::StaleCache(value) => {
                count("cache");
                if !self.0.confirming.is_unsound.swap(true, SeqCst) {
                    tracing::error!("this node's memory contradicts its store at {key:?}");
                    self.0.confirming.restart.get().inspect(|restart| restart());
                }
                Ok(value)
            }
            Confirmation::Disputed(stored) => self
                .settle(head, key, &stored, priority, &mut peers)
                .inspect_err(|_| self.0.confirming.doubts_sums.store(true, SeqCst)),
            Confirmation::Alone(stored, lease) => {
                let agrees = peers(&stored, Poll::Quick);
                let view = self.at(head)?.with_priority(priority);
                if view.is_overwritten(&key)? {
                    return view.value(&key);
                }
                let value = match agrees {
                    Some(true) => stored.clone(),
                    _ => match self.logged(head, key, &stored, priority, &mut peers) {
                        Ok(logged) => {
                            if agrees == Some(false) && logged == stored {
                                count("elsewhere");
                            }
                            self.judge_store(head, key, &stored, logged)?
                        }
                        // Every peer has just been asked. Only a scan can say more.
                        Err(cause @ Error::OnlyGenesis) => return Err(self.undecided(key, cause)),
                        Err(cause) => match peers(&stored, self.last_resort()) {
                            Some(true) => stored.clone(),
                            Some(false) => return Err(self.undecided(key, cause)),
                            None => return Err(Error::Alone { key, cause: cause.into() }),
                        },
                    },
                };
                if value == stored {
                    self.state().note_confirmed(lease, &value);
                    peers(&value, Poll::Closed);
                }
                Ok(value)
            }
        };
        move || match confirmation()? {
            Confirmation::Alone(stored, _) if records == Records::Own => Ok((stored, true)),
            // To settle it, this node would ask its peers in turn, and they might all wait for each other.
            Confirmation::Disputed(stored)
                if records == Records::Own
                    && self.is_from_genesis(head, key, &stored, priority) =>
            {
                Ok((stored, true))
            }
            confirmation => Ok((judge(confirmation)?, false)),
        }
    }

    fn ask_peer(&self, number: u64, key: Key, poll: Poll) -> Opinion {
        match self.0.confirming.ask_peer.get() {
            Some(ask) => ask(number, key, poll),
            None => Box::new(|_, _| None),
        }
    }

    /// The poll for a value that the log cannot give. Its use keeps scans coming.
    fn last_resort(&self) -> Poll {
        self.doubt_store();
        match self.scan() {
            Scan::Useless => Poll::All,
            Scan::Matched => Poll::Most,
            Scan::Awaited | Scan::Differed(_) => Poll::Sure,
        }
    }

    fn is_from_genesis(&self, head: u64, key: Key, stored: &Value, priority: Priority) -> bool {
        matches!(self.last_write(&key, head + 1, priority), Ok(None))
            && self.first_value(&key, priority).is_ok_and(|first| first == *stored)
    }

    /// The chain's value at `head`, to judge what is `stored` by. One from the genesis needs the peers' word too,
    /// unless it only condemns the store, or is that of a store which has matched the root.
    fn logged(
        &self,
        head: u64,
        key: Key,
        stored: &Value,
        priority: Priority,
        peers: Peers,
    ) -> Result<Value> {
        if let Some(written) = self.last_write(&key, head + 1, priority)? {
            return Ok(written);
        }
        let first = self.first_value(&key, priority)?;
        let is_enough = match first == *stored {
            true => self.scan() == Scan::Matched,
            false => !self.at(head)?.is_overwritten(&key)?,
        };
        match is_enough || peers(&first, Poll::All) == Some(true) {
            true => Ok(first),
            false => Err(Error::OnlyGenesis),
        }
    }

    fn undecided(&self, key: Key, cause: Error) -> Error {
        count("unknown");
        self.doubt_store();
        Error::Unconfirmed { key, cause: cause.into() }
    }

    /// Has the log decide, since another record disputes what was `stored` at `head` or later.
    fn settle(
        &self,
        head: u64,
        key: Key,
        stored: &Value,
        priority: Priority,
        peers: Peers,
    ) -> Result<Value> {
        let logged = self
            .logged(head, key, stored, priority, peers)
            .map_err(|cause| self.undecided(key, cause))?;
        if logged == *stored {
            count("elsewhere");
        }
        self.judge_store(head, key, stored, logged)
    }

    fn judge_store(&self, head: u64, key: Key, stored: &Value, logged: Value) -> Result<Value> {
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
