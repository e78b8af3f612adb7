//! Reads a set of keys side by side.

use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_state::{Fetch, State, Waiter};
use forewarn_types::{Key, Value};
use parking_lot::Mutex;

struct Countdown<T, D> {
    each: fn(&mut T, &Key, Value),
    /// The reads still out, and what waits for them.
    waiting: Mutex<(usize, Option<(T, D)>)>,
}

impl<T: Send, D: FnOnce(T) + Send> Waiter for Countdown<T, D> {
    fn loaded(&self, key: &Key, value: forewarn_state::Result<Value>) {
        let mut waiting = self.waiting.lock();
        if let (Some((subject, _)), Ok(value)) = (&mut waiting.1, value) {
            (self.each)(subject, key, value);
        }
        waiting.0 -= 1;
        if waiting.0 == 0 {
            let (subject, done) = waiting.1.take().expect("the count reaches zero once");
            drop(waiting);
            done(subject);
        }
    }
}

/// Shows `subject` each value as it comes in, then hands it to `done`, here or on a disk's thread.
/// A failed read counts as in: whoever needs the key will miss it again.
pub(crate) fn fetch_all<T: Send + 'static>(
    state: &State,
    keys: &[(Key, Priority)],
    subject: T,
    each: fn(&mut T, &Key, Value),
    done: impl FnOnce(T) + Send + 'static,
) {
    if keys.is_empty() {
        return done(subject);
    }
    let waiting = Mutex::new((keys.len(), Some((subject, done))));
    let waiter: Arc<dyn Waiter> = Arc::new(Countdown { each, waiting });
    for (key, priority) in keys {
        if let Fetch::Resident(value) = state.fetch(key, *priority, &waiter) {
            waiter.loaded(key, Ok(value));
        }
    }
}
