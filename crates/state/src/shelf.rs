//! The code that warmers have read most lately.
//!
//! A transaction may read megabytes of code, and thousands may wait for their turn. So none keeps
//! its code: it finds it here, or in the cache, and is warmed again if it has waited too long.
//! Code is named by its hash, so nothing here can be stale.

use std::mem::{replace, take};

use alloy_primitives::map::B256Map;
use forewarn_types::{Key, Value};
use parking_lot::RwLock;

use crate::cache::large_bytes;

/// The newest so much is always there, and at most as much again. It is outside the cache's budget,
/// which may be far smaller than the code of the transactions in flight.
const GENERATION_BYTES: usize = 48 << 20;

#[derive(Default)]
pub(crate) struct Shelf(RwLock<Generations>);

#[derive(Default)]
struct Generations {
    young: B256Map<Value>,
    young_bytes: usize,
    old: B256Map<Value>,
}

impl Shelf {
    #[inline]
    pub fn get(&self, key: &Key) -> Option<Value> {
        let Key::Code(hash) = key else { return None };
        let all = self.0.read();
        all.young.get(hash).or_else(|| all.old.get(hash)).cloned()
    }

    #[inline]
    pub fn remove(&self, key: &Key) {
        let Key::Code(hash) = key else { return };
        let mut all = self.0.write();
        all.young.remove(hash);
        all.old.remove(hash);
    }

    /// Ignores whatever is not code.
    #[inline]
    pub fn put(&self, key: &Key, value: &Value) {
        let (Key::Code(hash), Value::Code(_)) = (key, value) else { return };
        let mut all = self.0.write();
        if all.young.insert(*hash, value.clone()).is_none() {
            all.young_bytes += large_bytes(value);
        }
        if all.young_bytes >= GENERATION_BYTES {
            let young = take(&mut all.young);
            let old = replace(&mut all.old, young);
            all.young_bytes = 0;
            // Freed outside the lock, which the executor takes too.
            drop(all);
            drop(old);
        }
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;

    use super::*;

    #[test]
    fn it_keeps_the_newest_code_and_no_more_than_two_generations() {
        let (shelf, code) = (Shelf::default(), Value::code(vec![1; 24_000].into()));
        let key = |number: usize| Key::Code(U256::from(number).into());
        let generation = GENERATION_BYTES.div_ceil(large_bytes(&code));
        for number in 0..5 * generation {
            shelf.put(&key(number), &code);
            assert!(shelf.get(&key(number.saturating_sub(generation - 1))).is_some());
            assert!(
                number.checked_sub(2 * generation).is_none_or(|old| shelf.get(&key(old)).is_none())
            );
        }
    }
}
