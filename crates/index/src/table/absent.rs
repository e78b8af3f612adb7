//! Searches that lately found nothing. A call at an old block asks every later table about the same
//! code and settings, which nobody writes. A table never changes, so neither does such an answer.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::Posting;
use crate::buffer::spread;

/// One opening of a table. A damaged one that is made again has the same digest, but not this.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Serial(u64);

impl Serial {
    pub fn next() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

/// A table, and a range in which it has no posting.
type Empty = Option<(Serial, RangeInclusive<Posting>)>;

/// Each table and tag has one place here, and the newest search takes it.
pub(super) struct Absent(Box<[Mutex<Empty>]>);

impl Absent {
    pub fn new(bytes: usize) -> Self {
        let places = (bytes / size_of::<Mutex<Empty>>()).max(1);
        Self((0..places).map(|_| Mutex::default()).collect())
    }

    pub fn covers(&self, table: Serial, range: &RangeInclusive<Posting>) -> bool {
        self.place(table, range).lock().as_ref().is_some_and(|(serial, empty)| {
            *serial == table && empty.contains(range.start()) && empty.contains(range.end())
        })
    }

    pub fn note(&self, table: Serial, range: RangeInclusive<Posting>) {
        let place = self.place(table, &range);
        *place.lock() = Some((table, range));
    }

    fn place(&self, table: Serial, range: &RangeInclusive<Posting>) -> &Mutex<Empty> {
        &self.0[(spread(table.0 ^ range.start().tag) >> 32) as usize % self.0.len()]
    }
}
