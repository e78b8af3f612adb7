//! Reads whose value no other machine will check, such as a client's. Each needs a second record on this
//! node that agrees with the cache or the store.
//!
//! | Second record | Covers | Costs |
//! |---|---|---|
//! | [`Checksums`] | Keys that were lately written or confirmed | One line of memory |
//! | The sums | Every account and slot, once they are complete and tied to the state root | A read of the key's bucket |
//! | The key itself | Code | Its hash |
//!
//! Where there is none, the caller must find one elsewhere.
//!
//! Records may disagree only because a block was being applied. So a disagreement counts only if it is
//! still there between two blocks.

mod batch;
mod checksums;
mod heard;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use alloy_primitives::keccak256;
use forewarn_disk::Priority;
use forewarn_store::Store;
use forewarn_types::{Bucket, Key, Value};

pub use self::batch::Confirmer;
pub(crate) use self::checksums::Checksums;
pub use self::checksums::Known;
use crate::sums::Sums;
use crate::witnesses::Tokens;
use crate::{Backing, Result, State, Usage, Use};

/// What this node's records say of a key. Each has the store's value.
#[derive(Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// A second record agrees, and none contradicts it.
    Agreed(Value),
    /// Only the cache does.
    StaleCache(Value),
    /// The second record does. That may be the wrong one, or the fault may lie with another key of the bucket.
    Disputed(Value),
    /// There is no second record. If the caller finds one, it may [note that](State::note_confirmed).
    Alone(Value, Known),
}

/// A store whose reads see the state at their start, and end on another thread.
pub trait Buckets: Backing {
    /// The entries of the key's `bucket`, or without one the key alone.
    fn entries(&self, key: Key, bucket: Option<Bucket>, priority: Priority) -> Entries;
}

pub(crate) type Entries = Receiver<Result<Vec<(Key, Value)>>>;

impl Buckets for Store {
    fn entries(&self, key: Key, bucket: Option<Bucket>, priority: Priority) -> Entries {
        let (sender, entries) = sync_channel(1);
        if let Some(Bucket { bits, number }) = bucket {
            self.bucket(number.into(), bits, priority, move |found| drop(sender.send(found)));
        } else {
            let done = move |value: Result<_>| drop(sender.send(value.map(|it| vec![(key, it)])));
            self.get(&key, priority, done.clone()).into_iter().map(Ok).for_each(done);
        }
        entries
    }
}

impl<B: Backing> State<B> {
    /// The sums, if they are a record that is independent of the store. Their buckets may be too large for witnesses.
    fn confirming_sums(&self) -> Option<Arc<Sums>> {
        self.complete_sums().filter(|sums| sums.mismatch().is_none())
    }
}

/// `None` unless both are of code.
fn is_named_code(key: &Key, value: &Value) -> Option<bool> {
    let (Key::Code(hash), Value::Code(code)) = (key, value) else { return None };
    Some(keccak256(code.original_byte_slice()) == *hash)
}

impl<B: Buckets> State<B> {
    /// The value, if memory holds it and confirms it. Never starts or waits for a read.
    pub fn resident_confirmed(&self, key: &Key) -> Option<Value> {
        let (cache, checksums) = (&self.0.cache, &self.0.checksums);
        let name = cache.namer.name(key);
        checksums.prefetch(&[name]);
        let cached = cache.get(name, Use::Speculative, &mut Usage::default(), None);
        let value = cached.ok().or_else(|| self.0.shelf.get(key))?;
        let known = checksums.get(name);
        let agrees = match known.checksum {
            Some(checksum) => checksum == checksums.of(&value),
            None if is_named_code(key, &value) == Some(true) => {
                checksums.offer(known, &value);
                true
            }
            None => false,
        };
        agrees.then_some(value)
    }

    /// Starts to compare all records of a key. The result waits for the disk. It leaves the cache as it is.
    pub fn confirm(&self, key: Key, priority: Priority) -> impl FnOnce() -> Result<Confirmation> {
        self.0.sums.as_ref().map(|sums| sums.read().clone()).inspect(|sums| sums.await_if_due());
        let first = self.compare(key, priority, false);
        move || match first()? {
            calm @ (Confirmation::Agreed(_) | Confirmation::Alone(..)) => Ok(calm),
            _ => {
                let between_blocks = self.0.applying.lock();
                let second = self.compare(key, priority, true);
                drop(between_blocks);
                second()
            }
        }
    }

    /// False if [`Self::confirm`] is likely to find the store's value alone.
    pub fn has_second_record(&self, key: &Key) -> bool {
        matches!(key, Key::Code(_))
            || self.confirming_sums().is_some()
            || self.0.checksums.get(self.0.cache.namer.name(key)).checksum.is_some()
    }

    /// Gives a value that was [alone](Confirmation::Alone) a checksum, unless it may have changed since.
    pub fn note_confirmed(&self, known: Known, value: &Value) {
        self.0.checksums.offer(known, value);
    }

    /// Every record is as of this call. A checksum may be another key's, so in a dispute the sums come before it.
    fn compare(
        &self,
        key: Key,
        priority: Priority,
        is_disputed: bool,
    ) -> impl FnOnce() -> Result<Confirmation> {
        let checksums = &self.0.checksums;
        let known = checksums.get(self.0.cache.namer.name(&key));
        let cached = self.resident(&key, Use::Speculative);
        let stored = self.stored(key, is_disputed || known.checksum.is_none(), priority);
        move || {
            let (value, agrees) = stored()?;
            let by_checksum = known.checksum.map(|it| it == checksums.of(&value));
            Ok(match cached {
                _ if agrees.or(by_checksum) == Some(false) => Confirmation::Disputed(value),
                Some(cached) if cached != value => Confirmation::StaleCache(value),
                _ if agrees.or(by_checksum).is_none() => Confirmation::Alone(value, known),
                _ => {
                    checksums.offer(known, &value);
                    Confirmation::Agreed(value)
                }
            })
        }
    }

    /// The store's value, and whether its hash or the sums agree if either can tell, all as of this call.
    fn stored(
        &self,
        key: Key,
        needs_sums: bool,
        priority: Priority,
    ) -> impl FnOnce() -> Result<(Value, Option<bool>)> {
        let sums = needs_sums.then(|| self.confirming_sums()).flatten();
        let bucket = sums.as_ref().and_then(|sums| sums.bucket(&key));
        let expected = sums.zip(bucket).map(|(sums, bucket)| (sums.of(bucket), sums));
        let entries = self.store().entries(key, bucket, priority);
        move || {
            let entries = entries.recv().map_err(std::io::Error::other)??;
            let value = entries.iter().find(|it| it.0 == key).map(|it| it.1.clone());
            let agrees = match (value.as_ref().and_then(|it| is_named_code(&key, it)), expected) {
                (Some(is_named), _) => Some(is_named),
                (None, Some((expected, sums))) => {
                    let mut tokens = Tokens::with_capacity(entries.len());
                    entries.iter().for_each(|(key, value)| tokens.push(sums.salt(), key, value));
                    let terms = sums.terms([&*tokens.finish()]);
                    Some(terms.into_iter().fold(0, u64::wrapping_add) == expected)
                }
                _ => None,
            };
            Ok((value.unwrap_or_default(), agrees))
        }
    }

    /// Changes the key's entry in the cache, if it has one, as a stale fill or a flipped bit would.
    #[cfg(feature = "planted-bugs")]
    pub fn spoil_cache(&self, key: &Key, value: &Value) {
        self.0.cache.write(self.0.cache.namer.name(key), value, Use::Speculative);
    }

    /// Gives the key the checksum of `value`, as another key with the same tag would.
    #[cfg(feature = "planted-bugs")]
    pub fn spoil_checksum(&self, key: &Key, value: &Value) {
        self.0.checksums.write(self.0.cache.namer.name(key), value);
    }
}
