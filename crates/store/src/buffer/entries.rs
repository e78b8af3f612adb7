//! Buffered entries. Each chain is kept sorted, so walking the chains in turn gives a run without
//! sorting. A new value takes its old one's place in the chain; a reader already on the old node
//! carries on from there, and still sees everything that was applied before it began.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::{iter, ptr, slice};

use forewarn_types::Write;
use forewarn_types::wire::Wire;
use parking_lot::Mutex;

use super::{END, Heads, LOOKAHEAD, prefetch};
use crate::Salt;
use crate::entries::Placed;
use crate::table::Prefixes;

/// Followed in the arena by its value.
struct Node {
    next: AtomicU32,
    value_bytes: u32,
    key: Placed,
}

type Word = UnsafeCell<MaybeUninit<u32>>;
const NODE_WORDS: usize = size_of::<Node>() / size_of::<Word>();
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
        for write in writes {
            let start = self.values.len();
            write.new.encode(&mut self.values);
            self.keys.push((Placed::new(salt, &write.key), start..self.values.len()));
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

pub struct EntryBuffer {
    heads: Heads,
    /// A link is one more than its node's first word.
    arena: Box<[Word]>,
    filled: Mutex<Filled>,
}

// SAFETY: words of the arena are written only under `filled`'s lock, past every node, and before
// the release store that links them. After that only a node's atomic `next` changes.
unsafe impl Sync for EntryBuffer {}

impl EntryBuffer {
    pub fn new(bytes: usize) -> Self {
        let words = bytes / size_of::<Word>();
        assert!(words < u32::MAX as usize, "a write buffer is under 16 GiB");
        // SAFETY: a `Word` may be uninitialised.
        let arena = unsafe { Box::<[Word]>::new_uninit_slice(words).assume_init() };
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
        batch.keys.iter().for_each(|(key, _)| prefetch(self.heads.of(key.prefix)));
        let first = batch.keys.iter().take(2 * LOOKAHEAD);
        first.for_each(|(key, _)| self.prefetch_first(self.heads.of(key.prefix)));
        for (at, (key, value)) in batch.keys.iter().enumerate() {
            let ahead =
                |keys: usize| batch.keys.get(at + keys).map(|(key, _)| self.heads.of(key.prefix));
            ahead(2 * LOOKAHEAD).inspect(|head| self.prefetch_first(head));
            ahead(LOOKAHEAD).inspect(|head| self.prefetch_second(head));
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
            let value = &batch.values[value.clone()];
            let node = Node { next: next.into(), value_bytes: value.len() as u32, key: *key };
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

    #[inline]
    pub fn get(&self, key: &Placed) -> Option<&[u8]> {
        let mut chain = self.chain(self.heads.of(key.prefix));
        chain.find(|(other, _)| *other == key).map(|(_, value)| value)
    }

    /// The entries within `prefixes`, in order.
    pub fn range(&self, prefixes: Prefixes) -> impl Iterator<Item = (&Placed, &[u8])> {
        let heads = self.heads.number(*prefixes.start())..=self.heads.number(*prefixes.end());
        let heads = &self.heads.0[heads];
        let entries = heads.iter().enumerate().flat_map(|(at, head)| {
            heads.get(at + 12 * LOOKAHEAD).inspect(|ahead| self.prefetch_first(ahead));
            heads.get(at + 6 * LOOKAHEAD).inspect(|ahead| self.prefetch_second(ahead));
            self.chain(head)
        });
        entries.filter(move |(key, _)| prefixes.contains(&key.prefix))
    }

    #[inline]
    fn chain<'a>(&'a self, head: &'a AtomicU32) -> impl Iterator<Item = (&'a Placed, &'a [u8])> {
        let mut link = head;
        iter::from_fn(move || {
            let (node, value) = self.follow(link)?;
            link = &node.next;
            Some((&node.key, value))
        })
    }

    #[inline]
    fn prefetch_first(&self, head: &AtomicU32) {
        let start = head.load(Relaxed).saturating_sub(1) as usize;
        for word in [start, start + NODE_WORDS] {
            self.arena.get(word).inspect(|word| prefetch(*word));
        }
    }

    #[inline]
    fn prefetch_second(&self, head: &AtomicU32) {
        self.follow(head).inspect(|(first, _)| self.prefetch_first(&first.next));
    }

    /// `link` must be one of this buffer's.
    #[inline]
    fn follow(&self, link: &AtomicU32) -> Option<(&Node, &[u8])> {
        let link = link.load(Acquire);
        // SAFETY: a link is stored only after its node and value were written there.
        (link != END).then(|| unsafe {
            let node = self.arena.as_ptr().add(link as usize - 1).cast::<Node>();
            (&*node, slice::from_raw_parts(node.add(1).cast(), (*node).value_bytes as usize))
        })
    }
}
