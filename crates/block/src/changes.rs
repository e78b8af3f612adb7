//! What a block's transactions have written so far: the write set, and the makings of its trail.
//!
//! The executor records here, so a write costs a few stores, and no search. The caller knows each
//! key's place.

use std::mem::replace;

use alloy_primitives::map::{Entry, HashMap};
use forewarn_types::{Value, Write, prefetch};

/// The lists are new for each block, so their memory is fetched this many items ahead.
const AHEAD: usize = 8;

/// One transaction's write of a key.
#[derive(Clone, Copy, Debug)]
struct Writer {
    transaction: u32,
    /// The write before it, among [`Changes::overwritten`].
    earlier: Option<u32>,
}

#[derive(Clone, Debug, Default)]
pub struct Changes {
    pub(crate) writes: Vec<Write>,
    /// One for each write.
    last_writers: Vec<Writer>,
    overwritten: Vec<(Writer, Value)>,
}

impl Changes {
    /// From each transaction's writes, in the block's order.
    pub fn of(transactions: impl IntoIterator<Item = Vec<Write>>) -> Self {
        let (mut changes, mut places) = (Self::default(), HashMap::<_, _>::default());
        for (transaction, writes) in (0..).zip(transactions) {
            for write in writes {
                match places.entry(write.key) {
                    Entry::Occupied(at) => changes.overwrite(transaction, *at.get(), write.new),
                    Entry::Vacant(at) => _ = at.insert(changes.add(transaction, write)),
                }
            }
        }
        changes
    }

    /// Notes the block's first write of a key, and returns the key's place.
    #[inline(always)]
    pub fn add(&mut self, transaction: u32, write: Write) -> u32 {
        self.last_writers.push(Writer { transaction, earlier: None });
        self.writes.push(write);
        self.writes.spare_capacity_mut().get(AHEAD).into_iter().for_each(prefetch);
        self.writes.len() as u32 - 1
    }

    /// Notes a later write of the key at `place`.
    #[inline]
    pub fn overwrite(&mut self, transaction: u32, place: u32, new: Value) {
        let before = replace(&mut self.writes[place as usize].new, new);
        let last = &mut self.last_writers[place as usize];
        if last.transaction != transaction {
            let earlier = Some(self.overwritten.len() as u32);
            self.overwritten.push((replace(last, Writer { transaction, earlier }), before));
            self.overwritten.spare_capacity_mut().get(AHEAD).into_iter().for_each(prefetch);
        }
    }

    /// Each written key once, in the order of first writes. Some may have ended as they began.
    pub fn writes(&self) -> &[Write] {
        &self.writes
    }

    /// Leaves room for a block that is a little larger.
    pub fn take(&mut self) -> Self {
        fn like<T>(last: &[T]) -> Vec<T> {
            Vec::with_capacity(last.len() * 5 / 4)
        }
        let next = Self {
            writes: like(&self.writes),
            last_writers: like(&self.last_writers),
            overwritten: like(&self.overwritten),
        };
        replace(self, next)
    }

    /// The last writer of the key that was added at `place`, and the others, latest first, each with
    /// the value that it left.
    pub(crate) fn writers(&self, place: u32) -> (u32, impl Iterator<Item = (u32, &Value)>) {
        let last = self.last_writers[place as usize];
        let before = |writer: Writer| Some(&self.overwritten[writer.earlier? as usize]);
        let earlier = std::iter::successors(before(last), move |(writer, _)| before(*writer));
        (last.transaction, earlier.map(|(writer, value)| (writer.transaction, value)))
    }
}
