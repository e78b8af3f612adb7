//! Values that do not fit an entry: code, and contracts with a huge balance or nonce.
//!
//! One counts only while its key's entry says so, and it changes only under that entry's lock.
//! A value that is never really used leaves from staging, and displaces none that was.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::map::HashMap;
use forewarn_types::Value;

use super::name::Name;
use crate::Use;

/// What a value takes besides its code and jump table.
const OVERHEAD_BYTES: usize = 256;

struct Held {
    value: Value,
    used: AtomicBool,
    queue: usize,
}

const STAGING: usize = 0;
const MAIN: usize = 1;

#[derive(Default)]
struct Queue {
    names: VecDeque<Name>,
    bytes: usize,
}

pub(super) struct Large {
    values: HashMap<Name, Held>,
    queues: [Queue; 2],
    bytes_max: usize,
}

pub(crate) fn bytes(value: &Value) -> usize {
    OVERHEAD_BYTES + if let Value::Code(code) = value { code.len() + code.len() / 8 } else { 0 }
}

impl Large {
    pub fn new(bytes_max: usize) -> Self {
        Self { values: HashMap::default(), queues: Default::default(), bytes_max }
    }

    pub fn bytes(&self) -> usize {
        self.queues[STAGING].bytes + self.queues[MAIN].bytes
    }

    pub fn get(&self, name: Name, usage: Use) -> Option<Value> {
        let held = self.values.get(&name)?;
        if usage.is_real() && !held.used.load(Relaxed) {
            held.used.store(true, Relaxed);
        }
        Some(held.value.clone())
    }

    /// The newest value stays even if it alone is over the budget.
    pub fn put(&mut self, name: Name, value: &Value, usage: Use) {
        let held = self.values.entry(name).or_insert_with(|| {
            self.queues[STAGING].names.push_back(name);
            self.queues[STAGING].bytes += bytes(&Value::Absent);
            Held { value: Value::Absent, used: false.into(), queue: STAGING }
        });
        *held.used.get_mut() |= usage.is_real();
        let queue = &mut self.queues[held.queue];
        queue.bytes = queue.bytes - bytes(&held.value) + bytes(value);
        held.value = value.clone();
        while self.bytes() > self.bytes_max && self.step() {}
    }

    /// Gives one value another round in main if it was used, and otherwise drops it.
    fn step(&mut self) -> bool {
        let from = if self.queues[MAIN].bytes > self.bytes_max / 4 * 3 { MAIN } else { STAGING };
        if from == STAGING && self.queues[STAGING].names.len() < 2 {
            return false;
        }
        let name = self.queues[from].names.pop_front().expect("it has bytes");
        let held = self.values.get_mut(&name).expect("a queued name has a value");
        self.queues[from].bytes -= bytes(&held.value);
        if std::mem::take(held.used.get_mut()) {
            held.queue = MAIN;
            self.queues[MAIN].bytes += bytes(&held.value);
            self.queues[MAIN].names.push_back(name);
        } else {
            self.values.remove(&name);
        }
        true
    }
}
