//! Finds the archived values that a call will read, so that it does not wait for the archive once per key.
//!
//! The call is tried with the newest values in place of those that need the archive, which are then read side by
//! side. That only guesses which keys to read: every value that it gives is exact.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use alloy_primitives::map::{HashMap, HashSet};
use forewarn_evm::{StateView, Unavailable};
use forewarn_ledger::{Leave, Ledger, View};
use forewarn_types::{Key, Value};
use parking_lot::Mutex;

/// An account, its code, its slots, and those that they pick, through a proxy or two.
const ROUNDS: usize = 8;
/// For all the tries together.
const TRYING_TIME: Duration = Duration::from_millis(500);
/// Of the values that it gives, which is within what a job may hold uncounted.
const FOUND_BYTES_MAX: usize = 1 << 20;
const VALUE_BYTES: usize = 256;

/// Values after block `height`. `attempt` runs the call on a view, until some time. It gets none if this thread
/// may not wait for an archive, and takes at most half of the time to the `deadline`.
pub(super) fn scout(
    ledger: &Ledger,
    height: u64,
    deadline: Instant,
    mut attempt: impl FnMut(&mut dyn StateView, Instant),
) -> HashMap<Key, Value> {
    let mut found = Mutex::new((HashMap::default(), 0));
    let end = deadline - deadline.saturating_duration_since(Instant::now()) / 2;
    let (mut time, rounds) =
        (TRYING_TIME, if Leave::current() == Leave::None { 0 } else { ROUNDS });
    for _ in 0..rounds {
        let (Ok(exact), Ok(newest)) = (ledger.at(height), ledger.at(ledger.head_number())) else {
            break;
        };
        let (began, (known, bytes)) = (Instant::now(), &*found.get_mut());
        if began >= end || time.is_zero() || *bytes >= FOUND_BYTES_MAX {
            break;
        }
        let mut view = Guessing { exact, newest, known, missed: HashSet::default() };
        Leave::None.during(|| attempt(&mut view, end.min(began + time)));
        time = time.saturating_sub(began.elapsed());
        let missed = Vec::from_iter(view.missed);
        if missed.is_empty() {
            break;
        }
        let keep = |key, value: Value| {
            let (known, bytes) = &mut *found.lock();
            *bytes += VALUE_BYTES + if let Value::Code(code) = &value { code.len() } else { 0 };
            known.insert(key, value);
            *bytes < FOUND_BYTES_MAX
        };
        let before = found.lock().1;
        Leave::until(end).during(|| ledger.values_at(height, missed, keep));
        if found.get_mut().1 == before {
            break;
        }
    }
    found.into_inner().0
}

struct Guessing<'a> {
    exact: View,
    newest: View,
    known: &'a HashMap<Key, Value>,
    missed: HashSet<Key>,
}

impl StateView for Guessing<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        match self.known.get(key).cloned().map_or_else(|| self.exact.value(key), Ok) {
            Err(error)
                if error.needs_archive() && self.missed.len() < FOUND_BYTES_MAX / VALUE_BYTES =>
            {
                self.missed.insert(*key);
                self.newest.get(key)
            }
            value => value.map_err(|_| Unavailable),
        }
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        self.exact.block_hash(number).or(Ok(B256::ZERO))
    }
}
