//! The newest value of each key that the executor has lately written or read for itself.
//!
//! Values go into a ring in the order they come, and are numbered. A table gives the newest number
//! for each hash, and each entry the one before. So forgetting is only moving the ring's start, and
//! nearly every look-up of an absent key ends at one word of the table, which can be fetched ahead.

use forewarn_types::{Key, KeyHash, Value, prefetch};

const CAPACITY_FIRST: usize = 4 * CHUNK;
/// Entries are allocated so many at a time, and never move. Copying them all would stop the executor
/// for tens of milliseconds, just when a backlog makes the ring grow.
const CHUNK: usize = 256;

pub(crate) struct Written {
    pub key: Key,
    /// Its place among the writes of the block that was open when it came, if it is one of them.
    pub write: Option<u32>,
    pub value: Value,
}

/// Kept apart from the entries, so that a search need not touch those that it passes.
#[derive(Clone, Copy, Default)]
struct Link {
    hash: u32,
    /// How far back the last entry with this head is.
    back: u32,
}

#[derive(Clone, Copy, Default)]
struct Head {
    /// The low half of a number. One from 2^32 entries ago may pass for new, and leads to an entry
    /// with another hash or another key: nothing newer has that head, or it would be here instead.
    number: u32,
    /// The [`marks`] of all entries since the chain was last empty.
    marks: u32,
}

/// Two bits, from a part of the hash that the table's size leaves alone.
#[inline]
fn marks(hash: u32) -> u32 {
    1 << (hash >> 27) | 1 << (hash >> 22 & 31)
}

pub(crate) struct Ring {
    heads: Vec<Head>,
    /// By number, modulo their count, which is a power of two.
    links: Vec<Link>,
    /// The same, in chunks. A chunk's worth is always free, so the ends do not meet in one.
    entries: Vec<Option<Box<[Written; CHUNK]>>>,
    /// The number of the next entry, and how many before it are live.
    end: u32,
    len: u32,
}

impl Default for Ring {
    fn default() -> Self {
        Self::with_capacity(CAPACITY_FIRST)
    }
}

impl Ring {
    fn with_capacity(capacity: usize) -> Self {
        Self {
            heads: vec![Head::default(); capacity],
            links: vec![Link::default(); capacity],
            entries: std::iter::repeat_with(|| None).take(capacity / CHUNK).collect(),
            end: 1,
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    #[inline]
    fn head(&self, hash: u32) -> usize {
        hash as usize & (self.heads.len() - 1)
    }

    #[inline]
    fn place(&self, age: u32) -> usize {
        self.end.wrapping_sub(age) as usize & (self.links.len() - 1)
    }

    #[inline]
    pub fn prefetch_head(&self, KeyHash(hash): KeyHash) {
        prefetch(&self.heads[self.head(hash)].number);
    }

    /// Fetches the entry that a search is likeliest to find, if any. The head should have come by now.
    #[inline]
    pub fn prefetch_entry(&self, KeyHash(hash): KeyHash) {
        if let Some(age) = self.first_age(hash).filter(|age| (1..=self.len).contains(age)) {
            prefetch(&self.links[self.place(age)].hash);
            prefetch(self.at(self.place(age)));
        }
    }

    #[inline(always)]
    fn first_age(&self, hash: u32) -> Option<u32> {
        let head = self.heads[self.head(hash)];
        (head.marks & marks(hash) == marks(hash)).then(|| self.end.wrapping_sub(head.number))
    }

    /// The place of the key's newest entry, if that is among the newest `recent`.
    #[inline]
    fn find(&self, key: &Key, hash: u32, recent: u32) -> Option<usize> {
        let mut age = self.first_age(hash)?;
        while (1..=recent).contains(&age) {
            let (place, link) = (self.place(age), self.links[self.place(age)]);
            if link.hash == hash && self.at(place).key == *key {
                return Some(place);
            }
            age = age.saturating_add(link.back);
        }
        None
    }

    #[inline]
    pub fn get(&self, key: &Key, KeyHash(hash): KeyHash) -> Option<&Value> {
        Some(&self.at(self.find(key, hash, self.len)?).value)
    }

    pub fn is_written(&self, key: &Key) -> bool {
        self.find(key, KeyHash::of(key).0, self.len).is_some_and(|it| self.at(it).write.is_some())
    }

    /// The key's entry if it is among the newest `recent`, or else a new one, whose value the
    /// caller must set. Also says whether it is new.
    #[inline]
    pub fn entry(&mut self, key: &Key, recent: usize) -> (&mut Written, bool) {
        let KeyHash(hash) = KeyHash::of(key);
        if let Some(place) = self.find(key, hash, recent as u32) {
            return (self.at_mut(place), false);
        }
        if self.len() + CHUNK >= self.links.len() {
            self.resize(2 * self.links.len());
        }
        let place = self.link(hash, |ring, last| ring.at(last).key == *key);
        let ahead = (place + 8) & (self.links.len() - 1);
        self.entries[ahead / CHUNK].iter().for_each(|chunk| prefetch(&chunk[ahead % CHUNK]));
        let entry = self.at_mut(place);
        (entry.key, entry.write) = (*key, None);
        (entry, true)
    }

    #[inline]
    fn at(&self, place: usize) -> &Written {
        &self.entries[place / CHUNK].as_ref().expect("a live entry has a chunk")[place % CHUNK]
    }

    #[inline]
    fn at_mut(&mut self, place: usize) -> &mut Written {
        &mut self.entries[place / CHUNK].get_or_insert_with(new_chunk)[place % CHUNK]
    }

    /// Gives the next number to `hash`, and returns its place. `replaces` says whether the entry at a
    /// place has the same key.
    #[inline]
    fn link(&mut self, hash: u32, replaces: impl FnOnce(&Self, usize) -> bool) -> usize {
        let (head, place) = (self.head(hash), self.place(0));
        let head = &mut self.heads[head];
        let mut back = self.end.wrapping_sub(head.number);
        let last_marks = if (1..=self.len).contains(&back) { head.marks } else { 0 };
        *head = Head { number: self.end, marks: last_marks | marks(hash) };
        // A hot key has an entry in every block, which a search for another need not walk through.
        if last_marks & marks(hash) == marks(hash) {
            let (last, link) = (self.place(back), self.links[self.place(back)]);
            if link.hash == hash && replaces(self, last) {
                back = back.saturating_add(link.back);
            }
        }
        self.links[place] = Link { hash, back: if back == 0 { u32::MAX } else { back } };
        (self.end, self.len) = (self.end.wrapping_add(1), self.len + 1);
        place
    }

    /// Forgets the oldest `count` entries.
    pub fn forget(&mut self, count: usize) {
        self.len -= count as u32;
    }

    /// Gives back the room of a burst, which would keep the ring out of the processor's cache.
    pub fn shrink(&mut self, needed: usize) {
        let capacity = (2 * needed.max(self.len())).next_power_of_two().max(CAPACITY_FIRST);
        if capacity < self.links.len() {
            self.resize(capacity);
        }
    }

    #[cold]
    fn resize(&mut self, capacity: usize) {
        let mut old = std::mem::replace(self, Self::with_capacity(capacity));
        self.end = old.end.wrapping_sub(old.len);
        for age in (1..=old.len).rev() {
            let (from, to) = (old.place(age), self.place(0));
            if let Some(chunk) = old.entries[from / CHUNK].take() {
                self.entries[to / CHUNK] = Some(chunk);
            }
            self.link(old.links[from].hash, |ring, last| ring.at(last).key == ring.at(to).key);
        }
    }
}

#[cold]
fn new_chunk() -> Box<[Written; CHUNK]> {
    let blank =
        |_| Written { key: Key::Code(Default::default()), write: None, value: Value::Absent };
    Box::new(std::array::from_fn(blank))
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::test_runner::Config::with_cases(24))]
    #[test]
    fn the_ring_gives_each_keys_newest_live_value(
        steps in proptest::collection::vec((0..3000u16, 0..200u8), 0..6000),
        end: u32,
    ) {
        use alloy_primitives::{Address, U256};
        let key = |n: u16| Key::Slot(Address::ZERO, U256::from(n).into());
        let mut ring = Ring { end: end | 0xffff_f000, ..Ring::default() };
        let (mut model, mut recent) = (std::collections::VecDeque::new(), 0);
        for (serial, (n, choice)) in steps.into_iter().enumerate() {
            let newest = model.iter().rposition(|(other, _)| *other == key(n));
            proptest::prop_assert_eq!(ring.get(&key(n), KeyHash::of(&key(n))), newest.map(|at| &model[at].1));
            if choice == 0 {
                let count = (model.len() - recent) / 3;
                ring.forget(count);
                ring.shrink(0);
                model.drain(..count);
            } else if choice < 10 {
                recent = 0;
            }
            let newest = model.iter().rposition(|(other, _)| *other == key(n));
            let value = Value::slot(U256::from(serial + 1));
            let (entry, is_new) = ring.entry(&key(n), recent);
            entry.value = value.clone();
            proptest::prop_assert_eq!(is_new, newest.is_none_or(|at| at < model.len() - recent));
            match newest.filter(|_| !is_new) {
                Some(at) => model[at].1 = value,
                None => model.push_back((key(n), value)),
            }
            recent += usize::from(is_new);
        }
    }
}
