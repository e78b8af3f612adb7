//! For each bucket of committed state, the sum of a keyed hash over its entries' tokens. A witness with
//! the same sum is the bucket's contents, but for a chance of 2^-64: docs/witnessed-hints.md
//! has the argument.
//!
//! The sums start at zero when the store opens. From then on `apply` adds every change, while
//! [`upkeep`] adds the state at the opening. Until it has, they prove nothing.
//! A state that outgrows its buckets gets new sums in the same way, beside the old ones: see [`growth`].
//!
//! Neither the secret nor a sum may ever leave the node.

mod build;
mod changes;
pub(crate) mod growth;
pub(crate) mod pace;
pub(crate) mod prints;
mod refill;
mod saved;
pub(crate) mod scan;
pub(crate) mod turns;
pub(crate) mod upkeep;

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use forewarn_store::Salt;
use forewarn_types::wire::Wire;
use forewarn_types::{
    Bucket, Helper, Key, SipHashes, Token, Value, Write, on_huge_pages, prefetch,
};
use parking_lot::Mutex;

use self::changes::Unwritten;
use self::prints::{Class, DELETED, Prints};
use crate::cache::GROUP;
use crate::sync::AtomicU64;
use crate::witnesses::{Tokens, mark};

/// So many stay in the processor's cache from their hashing until their entries are written.
const PIECE_WRITES: usize = 4 * GROUP;

pub(crate) struct Sums {
    secret: [u8; 16],
    salt: Salt,
    bits: u8,
    /// Each is read and changed alone, so relaxed order is enough. A lease's version orders a
    /// sum with the entries that it covers.
    sums: Box<[AtomicU64]>,
    pub prints: Prints,
    complete: AtomicBool,
    /// If they are from a file, when they should be complete.
    due: Option<Instant>,
    /// They were given a wrong old value. A forged witness might then pass, so they check none. But a bucket of the
    /// store that agrees with them is still right.
    condemned: AtomicBool,
    /// See [`Self::mismatch`]. It is set before they are complete.
    mismatch: OnceLock<u64>,
    /// How far the scan that builds them has come.
    strides: std::sync::atomic::AtomicU64,
    /// The oldest block of their file, while a start could use that.
    filed_from: std::sync::atomic::AtomicU64,
    /// The log would like to drop the blocks before this.
    floor: std::sync::atomic::AtomicU64,
    /// Locked while a block is added, so that whoever holds it sees sums between two blocks.
    applied: Mutex<Applied>,
}

/// What some writes do.
struct Effects {
    /// One number for each. Taking the old value out in a step of its own would leave a sum that proves
    /// the key absent.
    changes: Vec<(Bucket, u64)>,
    prints: Vec<(Class, u64)>,
}

#[derive(Default)]
struct Applied {
    block: u64,
    /// Of the blocks since the opening: see [`changes::weight`].
    weight: u64,
    unwritten: Unwritten,
}

/// Large sums take their room from the entries first, which miss it least: journal/smaller-buckets.md.
/// With a larger share, a leader that gets no witnesses falls to 90% of `self` warming: journal/bugs/P18-hints-that-go-wrong.md.
fn prints_bytes(bits: u8, room_bytes: usize) -> usize {
    let sums_bytes = size_of::<u64>() << bits;
    (room_bytes / 5).min(room_bytes.saturating_sub(sums_bytes) / 3 * 2).min(4 * sums_bytes)
}

impl Sums {
    /// Incomplete sums, for a store that is at `block`.
    pub fn new(secret: [u8; 16], salt: Salt, bits: u8, block: u64) -> Self {
        Self {
            secret,
            salt,
            bits,
            sums: on_huge_pages(1 << bits, || AtomicU64::new(0)),
            prints: Prints::new(bits, 0, block),
            complete: AtomicBool::new(false),
            due: None,
            condemned: AtomicBool::new(false),
            mismatch: OnceLock::new(),
            strides: 0.into(),
            filed_from: u64::MAX.into(),
            floor: 0.into(),
            applied: Mutex::new(Applied { block, ..Applied::default() }),
        }
    }

    fn with_prints(self, bytes: usize) -> Self {
        let block = self.applied.lock().block;
        Self { prints: Prints::new(self.bits, bytes, block), ..self }
    }

    pub fn bits(&self) -> u8 {
        self.bits
    }

    pub fn bytes(&self) -> usize {
        self.sums.len() * size_of::<u64>() + self.prints.bytes()
    }

    /// Whether witnesses of a state of this size can be made.
    pub fn fit(&self, state_bytes: u64) -> bool {
        // Ever more buckets are then too large for a witness, so the leader's reads rise by degrees.
        upkeep::are_small_enough(state_bytes / 2, self.bits)
    }

    pub fn needs_log_from(&self, floor: u64) -> u64 {
        self.floor.store(floor, Ordering::Relaxed);
        self.filed_from.load(Ordering::Relaxed)
    }

    pub fn is_complete(&self) -> bool {
        self.complete.load(Ordering::Acquire)
    }

    pub fn checks_witnesses(&self) -> bool {
        self.is_complete() && !self.is_condemned()
    }

    /// Waits for sums that lack only the last few blocks before the opening.
    pub fn await_if_due(&self) {
        while !self.is_complete() && self.due.is_some_and(|due| Instant::now() < due) {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// The block whose state root contradicts the scan that built them. They then only repeat the store: a witness
    /// that passes is as good as a read of it, but they confirm nothing, and are never saved.
    pub fn mismatch(&self) -> Option<u64> {
        self.mismatch.get().copied()
    }

    pub fn condemn(&self) {
        self.condemned.store(true, Ordering::Release);
    }

    /// A start trusts any file that it accepts.
    fn is_worth_saving(&self) -> bool {
        self.mismatch().is_none() && !self.is_condemned()
    }

    fn is_condemned(&self) -> bool {
        self.condemned.load(Ordering::Acquire)
    }

    pub fn declare_complete(&self) {
        self.complete.store(true, Ordering::Release);
    }

    /// `None` for code, which is in no bucket.
    #[inline]
    pub fn bucket(&self, key: &Key) -> Option<Bucket> {
        (!matches!(key, Key::Code(_))).then(|| Bucket::of(self.salt.place(key), self.bits))
    }

    #[cfg(test)]
    pub fn apply(&self, block: u64, writes: &[Write]) {
        self.apply_in_pieces(block, writes, None, drop);
    }

    /// Adds a block that the store has just taken, and tells `added` of each piece. A `helper` goes ahead, and so
    /// does the caller while its next piece is not ready. No key is in two pieces, so their order does not matter.
    pub fn apply_in_pieces<'a>(
        &self,
        block: u64,
        writes: &'a [Write],
        helper: Option<&Helper>,
        mut added: impl FnMut(&'a [Write]),
    ) {
        let (mut applied, mut changes) = (self.applied.lock(), Vec::with_capacity(writes.len()));
        let add = |piece| {
            let effects = self.effects(piece);
            self.prints.write(block, &effects.prints);
            self.add_all(&effects.changes, Some);
            effects.changes
        };
        let pieces = Vec::from_iter(writes.chunks(PIECE_WRITES).map(|it| (it, OnceLock::new())));
        let next = std::sync::atomic::AtomicUsize::new(0);
        let add_next = || {
            let next = pieces.get(next.fetch_add(1, Ordering::Relaxed));
            next.map(|(piece, once)| once.get_or_init(|| add(piece))).is_some()
        };
        let mut in_order = || {
            for (piece, once) in &pieces {
                while once.get().is_none() && add_next() {}
                changes.extend(once.get_or_init(|| add(piece)));
                added(piece);
            }
        };
        match helper {
            Some(helper) => _ = helper.both(|| while add_next() {}, in_order),
            None => in_order(),
        }
        // An entry that is no block repeats the last one's number.
        if block != applied.block {
            applied.block = block;
            applied.weight += changes::weight(changes.len());
            applied.unwritten.push(block, &changes);
        }
    }

    /// Adds what `adjust` makes of each change.
    #[inline]
    fn add_all(
        &self,
        changes: &[(Bucket, u64)],
        adjust: impl Fn((Bucket, u64)) -> Option<(Bucket, u64)>,
    ) {
        // Prefetches overlap only if they come close together.
        for changes in changes.chunks(GROUP) {
            changes.iter().for_each(|(bucket, _)| self.prefetch(*bucket));
            let changes = changes.iter().copied().filter_map(&adjust);
            changes.for_each(|(bucket, change)| self.add(bucket, change));
        }
    }

    pub fn salt(&self) -> &Salt {
        &self.salt
    }

    #[inline]
    pub fn prefetch(&self, bucket: Bucket) {
        prefetch(&self.sums[bucket.number as usize]);
    }

    #[inline]
    pub fn agree(known: u64, claimed: u64) -> bool {
        #[cfg(feature = "planted-bugs")]
        if forewarn_types::planted("trusted-witness") {
            return true;
        }
        known == claimed
    }

    #[inline]
    pub fn of(&self, bucket: Bucket) -> u64 {
        self.sums[bucket.number as usize].load(Ordering::Relaxed)
    }

    /// What each token adds to its bucket's sum.
    pub fn terms<'a>(
        &self,
        lists: impl IntoIterator<Item = &'a [Token], IntoIter: Clone>,
    ) -> Vec<u64> {
        let lists = lists.into_iter();
        let mut terms = SipHashes::<2, 4>::new(&self.secret, lists.clone().map(<[_]>::len).sum());
        lists.for_each(|tokens| tokens.iter().for_each(|token| terms.push(token)));
        terms.finish()
    }

    fn effects(&self, writes: &[Write]) -> Effects {
        let (changes, prints) =
            (Vec::with_capacity(writes.len()), Vec::with_capacity(writes.len()));
        let (mut effects, mut tokens) = (Effects { changes, prints }, Tokens::default());
        // A piece's tokens stay in the processor's cache, and reuse the last piece's memory.
        for writes in writes.chunks(2 * GROUP) {
            let writes = writes.iter().filter(|write| !matches!(write.key, Key::Code(_)));
            let places = self.salt.places(writes.clone().map(|write| &write.key));
            let marks = Vec::from_iter(writes.clone().map(|write| mark(&write.key)));
            for (Write { key, old, new }, &mark) in writes.clone().zip(&marks) {
                for value in [old, new].into_iter().filter(|value| !value.is_absent()) {
                    tokens.push_with(&self.salt, mark, key, |bytes| value.encode(bytes));
                }
            }
            let mut terms = self.terms([&*tokens.finish()]).into_iter();
            let mut term = |value: &Value| match value {
                Value::Absent => DELETED,
                _ => terms.next().expect("each value was hashed"),
            };
            for ((Write { old, new, .. }, place), mark) in writes.zip(places).zip(marks) {
                let (bucket, old, new) = (Bucket::of(place, self.bits), term(old), term(new));
                effects.changes.push((bucket, new.wrapping_sub(old)));
                effects.prints.push((self.prints.classes(bucket)(mark), new));
            }
        }
        effects
    }

    #[inline]
    fn add(&self, bucket: Bucket, change: u64) {
        self.sums[bucket.number as usize].fetch_add(change, Ordering::Relaxed);
    }
}
