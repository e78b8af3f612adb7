//! Textbook policies, which cannot tell a prefetch from a use.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};

pub trait Policy {
    /// A hint or a use of `key`. Says whether it was resident.
    fn touch(&mut self, key: u64, real: bool) -> bool;
}

pub struct Lru {
    capacity: usize,
    clock: u64,
    touched: HashMap<u64, u64>,
    order: BTreeMap<u64, u64>,
}

impl Lru {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, clock: 0, touched: HashMap::new(), order: BTreeMap::new() }
    }
}

impl Policy for Lru {
    fn touch(&mut self, key: u64, _: bool) -> bool {
        self.clock += 1;
        let before = self.touched.insert(key, self.clock);
        before.and_then(|time| self.order.remove(&time));
        self.order.insert(self.clock, key);
        if self.order.len() > self.capacity {
            self.touched.remove(&self.order.pop_first().expect("over capacity").1);
        }
        before.is_some()
    }
}

/// With `counts_hints` off, a prefetch inserts a key but does not count as a reuse.
pub struct S3Fifo {
    capacity: usize,
    counts_hints: bool,
    uses: HashMap<u64, u8>,
    small: VecDeque<u64>,
    main: VecDeque<u64>,
    ghosts: HashSet<u64>,
    ghost_order: VecDeque<u64>,
}

impl S3Fifo {
    pub fn new(capacity: usize, counts_hints: bool) -> Self {
        let (uses, small, main, ghosts, ghost_order) = Default::default();
        Self { capacity, counts_hints, uses, small, main, ghosts, ghost_order }
    }

    fn evict(&mut self) {
        let from_small = self.small.len() > self.capacity / 10;
        let queue = if from_small { &mut self.small } else { &mut self.main };
        let key = queue.pop_front().expect("over capacity");
        let uses = self.uses.get_mut(&key).expect("queued keys are resident");
        if *uses > u8::from(from_small) {
            *uses = if from_small { 0 } else { *uses - 1 };
            self.main.push_back(key);
            return;
        }
        self.uses.remove(&key);
        if from_small {
            self.ghosts.insert(key);
            self.ghost_order.push_back(key);
            if self.ghost_order.len() > self.capacity {
                self.ghosts.remove(&self.ghost_order.pop_front().expect("over capacity"));
            }
        }
    }
}

impl Policy for S3Fifo {
    fn touch(&mut self, key: u64, real: bool) -> bool {
        if let Some(uses) = self.uses.get_mut(&key) {
            *uses = (*uses + u8::from(real || self.counts_hints)).min(3);
            return true;
        }
        while self.uses.len() >= self.capacity {
            self.evict();
        }
        self.uses.insert(key, 0);
        if self.ghosts.remove(&key) { &mut self.main } else { &mut self.small }.push_back(key);
        false
    }
}
