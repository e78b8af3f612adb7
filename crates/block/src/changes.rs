//! What a block's transactions have written so far: the makings of its write set and its trail.
//!
//! The executor records here, so it only hands over each transaction's writes, and numbers their keys.
//! The sealer works out the rest, and copies each key once, straight to its place in the block.

use std::mem::replace;

use alloy_primitives::map::HashMap;
use forewarn_types::{Key, Value, Write, free_unread, prefetch};

use crate::order::order;

/// How many writes ahead the sealer asks for memory.
const AHEAD: usize = 12;

#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// By transaction.
    writes: Vec<Vec<Write>>,
    /// For each of those in turn, its key's *place*: how many other keys the block wrote before that one.
    places: Vec<u32>,
    keys: u32,
}

impl Changes {
    /// From each transaction's writes, in the block's order.
    pub fn of(transactions: impl IntoIterator<Item = Vec<Write>>) -> Self {
        let (mut changes, mut places) = (Self::default(), HashMap::<_, _>::default());
        for writes in transactions {
            changes.push(writes, |write, next| *places.entry(write.key).or_insert(next));
        }
        changes
    }

    /// Takes the next transaction's writes, which have each key once. `place` returns what it did before for
    /// a write's key, or else the number that it is offered.
    #[inline]
    pub fn push(&mut self, writes: Vec<Write>, mut place: impl FnMut(&Write, u32) -> u32) {
        self.places.extend(writes.iter().map(|write| {
            let place = place(write, self.keys);
            self.keys += u32::from(place == self.keys);
            place
        }));
        self.writes.push(writes);
    }

    /// Each written key once, in the order of first writes. Some may have ended as they began.
    pub fn writes(&self) -> Vec<Write> {
        let history = History::of(self);
        (0..self.keys).map(|place| history.net(place)).collect()
    }

    /// Frees it without reading each write, where `write_set` shows that none owns anything.
    pub(crate) fn discard(self, write_set: &[Write]) {
        // Only code does, which sorts last, and is never removed.
        if !write_set.last().is_some_and(|write| matches!(write.key, Key::Code(_))) {
            self.writes.into_iter().for_each(free_unread);
        }
    }

    /// Leaves room for a block that is a little larger.
    pub fn take(&mut self) -> Self {
        fn like<T>(last: &[T]) -> Vec<T> {
            Vec::with_capacity(last.len() * 5 / 4)
        }
        replace(self, Self { writes: like(&self.writes), places: like(&self.places), keys: 0 })
    }
}

/// One transaction's write of a key.
#[derive(Clone, Copy)]
struct Step<'a> {
    write: &'a Write,
    transaction: u32,
    /// The key's step before it, or else none that exists.
    earlier: u32,
}

/// A block's [`Changes`], by key.
pub(crate) struct History<'a> {
    steps: Vec<Step<'a>>,
    /// By place: the first step and the last.
    ends: Vec<[u32; 2]>,
}

impl<'a> History<'a> {
    pub fn of(Changes { writes, places, keys }: &'a Changes) -> Self {
        let mut steps = Vec::with_capacity(places.len());
        let mut ends = Vec::<[u32; 2]>::with_capacity(*keys as usize);
        for (transaction, writes) in (0..).zip(writes) {
            for write in writes {
                let step = steps.len() as u32;
                let place = places[steps.len()] as usize;
                ends.extend((place == ends.len()).then_some([step, u32::MAX]));
                steps.push(Step {
                    write,
                    transaction,
                    earlier: replace(&mut ends[place][1], step),
                });
            }
        }
        Self { steps, ends }
    }

    #[inline]
    fn ends(&self, place: u32) -> [&'a Write; 2] {
        self.ends[place as usize].map(|step| self.steps[step as usize].write)
    }

    /// What the whole block did to a key.
    #[inline]
    pub fn net(&self, place: u32) -> Write {
        let [first, last] = self.ends(place);
        Write { key: first.key, old: first.old.clone(), new: last.new.clone() }
    }

    /// The write set, and the place of each key in it, followed by those that ended as they began.
    pub fn write_set(&self) -> (Vec<Write>, Vec<u32>) {
        let (places, changed) = order(self.ends.len(), |place| {
            if place + AHEAD < self.ends.len() {
                prefetch(self.ends((place + AHEAD) as u32)[0]);
            }
            let [first, last] = self.ends(place as u32);
            (first.old != last.new).then_some(&first.key)
        });
        let writes = (0..changed).map(|at| {
            places.get(at + AHEAD).inspect(|place| prefetch(self.ends(**place)[0]));
            self.net(places[at])
        });
        (writes.collect(), places)
    }

    /// A key's writers, latest first, each with the value that it left.
    #[inline]
    pub fn writers(&self, place: u32) -> impl Iterator<Item = (u32, &Value)> {
        let at = |step: u32| self.steps.get(step as usize);
        let steps =
            std::iter::successors(at(self.ends[place as usize][1]), move |it| at(it.earlier));
        steps.map(|step| (step.transaction, &step.write.new))
    }
}
