//! Buffered entries. Each chain is kept sorted, so walking the chains in turn gives a run without
//! sorting. A new value takes its old one's place in the chain; a reader already on the old node
//! carries on from there, and still sees everything that was applied before it began.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::{iter, ptr, slice};

use forewarn_types::wire::Wire;
use forewarn_types::{Write, on_huge_pages, prefetch};
use parking_lot::Mutex;

use super::{END, GROUP, Heads, Link};
use crate::Salt;
use crate::entries::Placed;
use crate::prefix::{Prefixes, prefix};

/// Followed in the arena by its value.
struct Node {
    next: Link,
    value_bytes: u32,
    key: Placed,
}

type Word = UnsafeCell<MaybeUninit<u32>>;
const NODE_WORDS: usize = size_of::<Node>() / size_of::<Word>();
const LINE_WORDS: usize = 64 / size_of::<Word>();
const _: () = assert!(align_of::<Node>() == align_of::<Word>());

fn words(value_bytes: usize) -> usize {
    NODE_WORDS + value_bytes.div_ceil(size_of::<Word>())
}

/// One block's writes, encoded.
#[derive(Default)]
pub struct Batch {
    keys: Vec<(Placed, Range<usize>)>,
    values: Vec<u8>,
    words: usize,
}

impl Batch {
    pub fn set(&mut self, salt: &Salt, writes: &[Write]) {
        self.keys.clear();
        self.values.clear();
        self.words = 0;
        let places = salt.places(writes.iter().map(|write| &write.key));
        for (write, place) in writes.iter().zip(places) {
            let start = self.values.len();
            write.new.encode(&mut self.values);
            let key = Placed::with_prefix(prefix(place), &write.key);
            self.keys.push((key, start..self.values.len()));
            self.words += words(self.values.len() - start);
        }
    }

    pub fn bytes(&self) -> usize {
        self.words * size_of::<Word>()
    }
}

#[derive(Default)]
struct Filled {
    words: usize,
    keys: u64,
}

pub struct Buffer {
    heads: Heads,
    /// A link is one more than its node's first word.
    arena: Box<[Word]>,
    filled: Mutex<Filled>,
}

// SAFETY: words of the arena are written only under `filled`'s lock, past every node, and before
// the release store that links them. After that only a node's atomic `next` changes.
unsafe impl Sync for Buffer {}

impl Buffer {
    pub fn new(bytes: usize) -> Self {
        let words = bytes / size_of::<Word>();
        assert!(words < u32::MAX as usize, "a write buffer is under 16 GiB");
        let arena = on_huge_pages(words, || Word::new(MaybeUninit::uninit()));
        Self { heads: Heads::new(2 * words / NODE_WORDS), arena, filled: Mutex::default() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.heads.0) + size_of_val(&*self.arena)
    }

    pub fn clear(&mut self) {
        self.heads.clear();
        *self.filled.get_mut() = Filled::default();
    }

    /// The number of distinct keys.
    pub fn keys(&self) -> u64 {
        self.filled.lock().keys
    }

    pub fn has_room(&self, batch: &Batch) -> bool {
        self.filled.lock().words + batch.words <= self.arena.len()
    }

    pub fn insert(&self, batch: &Batch) {
        let mut filled = self.filled.lock();
        for keys in batch.keys.chunks(GROUP) {
            // Each step's misses of the processor's cache overlap.
            let heads = keys.iter().map(|(key, _)| self.heads.of(key.prefix));
            heads.clone().for_each(prefetch);
            let room = &self.arena[filled.words..];
            room.iter().step_by(LINE_WORDS).take(2 * keys.len()).for_each(prefetch);
            heads.clone().for_each(|head| self.prefetch_first(head));
            heads.for_each(|head| self.prefetch_second(head));
            self.link(&mut filled, keys, &batch.values);
        }
    }

    fn link(&self, filled: &mut Filled, keys: &[(Placed, Range<usize>)], values: &[u8]) {
        for (key, value) in keys {
            let mut link = self.heads.of(key.prefix);
            let next = loop {
                match self.follow(link) {
                    Some((node, _)) if node.key < *key => link = &node.next,
                    Some((node, _)) if node.key == *key => break node.next.load(Relaxed),
                    _ => {
                        filled.keys += 1;
                        break link.load(Relaxed);
                    }
                }
            };
            let value = &values[value.clone()];
            let node = Node { next: Link::new(next), value_bytes: value.len() as u32, key: *key };
            let room = &self.arena[filled.words..][..words(value.len())];
            // SAFETY: `room` is aligned and large enough, and nothing links to it yet.
            unsafe {
                let start = UnsafeCell::raw_get(room.as_ptr()).cast::<Node>();
                start.write(node);
                ptr::copy_nonoverlapping(value.as_ptr(), start.add(1).cast(), value.len());
            }
            link.store(filled.words as u32 + 1, Release);
            filled.words += room.len();
        }
    }

    #[inline]
    pub fn prefetch_head(&self, key: &Placed) {
        prefetch(self.heads.of(key.prefix));
    }

    /// Waits for the head, and starts loading its first node.
    #[inline]
    pub fn prefetch_chain(&self, key: &Placed) {
        self.prefetch_first(self.heads.of(key.prefix));
    }

    #[inline]
    pub fn get(&self, key: &Placed) -> Option<&[u8]> {
        let mut chain = self.chain(self.heads.of(key.prefix));
        chain.find(|(other, _)| *other == key).map(|(_, value)| value)
    }

    /// The entries within `prefixes`, in order.
    pub fn range(&self, prefixes: Prefixes) -> impl Iterator<Item = (&Placed, &[u8])> {
        let heads = self.heads.number(*prefixes.start())..=self.heads.number(*prefixes.end());
        let entries = self.heads.0[heads].iter().flat_map(|head| self.chain(head));
        entries.filter(move |(key, _)| prefixes.contains(&key.prefix))
    }

    /// Visits all entries in order, a hundred or so at a time. Each batch's misses of the
    /// processor's cache overlap, and an empty chain costs no branch.
    pub fn in_batches<E>(
        &self,
        mut visit: impl FnMut(&[(&Placed, &[u8])]) -> Result<(), E>,
    ) -> Result<(), E> {
        const CHAINS: usize = 256;
        let mut entries = Vec::new();
        for heads in self.heads.0.chunks(CHAINS) {
            let (mut used, mut count) = ([&heads[0]; CHAINS], 0);
            for head in heads {
                used[count] = head;
                count += usize::from(head.load(Relaxed) != END);
            }
            used[..count].iter().for_each(|head| self.prefetch_first(head));
            used[..count].iter().for_each(|head| self.prefetch_second(head));
            entries.clear();
            used[..count].iter().for_each(|head| entries.extend(self.chain(head)));
            visit(&entries)?;
        }
        Ok(())
    }

    #[inline]
    fn chain<'a>(&'a self, head: &'a Link) -> impl Iterator<Item = (&'a Placed, &'a [u8])> {
        let mut link = head;
        iter::from_fn(move || {
            let (node, value) = self.follow(link)?;
            link = &node.next;
            Some((&node.key, value))
        })
    }

    #[inline]
    fn prefetch_first(&self, head: &Link) {
        let start = head.load(Relaxed).saturating_sub(1) as usize;
        for word in [start, start + LINE_WORDS, start + NODE_WORDS + 2] {
            self.arena.get(word).inspect(|word| prefetch(*word));
        }
    }

    #[inline]
    fn prefetch_second(&self, head: &Link) {
        self.follow(head).inspect(|(first, _)| self.prefetch_first(&first.next));
    }

    /// `link` must be one of this buffer's.
    #[inline]
    fn follow(&self, link: &Link) -> Option<(&Node, &[u8])> {
        let link = link.load(Acquire);
        // SAFETY: a link is stored only after its node and value were written there.
        (link != END).then(|| unsafe {
            let node = self.arena.as_ptr().add(link as usize - 1).cast::<Node>();
            (&*node, slice::from_raw_parts(node.add(1).cast(), (*node).value_bytes as usize))
        })
    }
}
