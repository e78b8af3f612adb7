//! Where the node's applier and herald wait for their [`Mailbox`](crate::apply::Mailbox). Entries come
//! from memory while they keep up, and from the log when they lag.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use forewarn_log::LogReader;
use forewarn_types::Entry;
use parking_lot::MutexGuard;

use crate::apply::{Due, Event, News};
use crate::driver::{Driver, State};

/// Of entries in one [`Event::Committed`]. One entry may overshoot it.
const BATCH_BYTES_MAX: usize = 1 << 20;
/// Between attempts to read a damaged entry, which is being repaired meanwhile.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) type Done = Box<dyn FnOnce() + Send>;

/// Blocks for each event, and ends after [`Replication::stop`](crate::Replication::stop). Asking
/// for the next event says that the last one has been applied.
pub struct Events(pub(crate) Arc<Driver>);

impl Events {
    /// Blocks for each piece of news, and ends likewise. It is for one thread.
    pub fn news(&self) -> impl Iterator<Item = News> + Send + use<> {
        let (driver, mut fetched) = (self.0.clone(), VecDeque::<Entry>::new());
        std::iter::from_fn(move || {
            let mut state = driver.state.lock();
            while !state.stopped {
                let State { mailbox, tail, .. } = &mut *state;
                let news = mailbox.news(|index| {
                    while fetched.pop_front_if(|entry| entry.id.index < index).is_some() {}
                    let fetched = fetched.pop_front_if(|entry| entry.id.index == index);
                    fetched.or_else(|| tail.get(index).cloned())
                });
                match mailbox.unproclaimed().map(RangeInclusive::into_inner) {
                    _ if news.is_some() => return news,
                    None => driver.wake.herald.wait(&mut state),
                    Some((first, last)) => {
                        // From there on, the disk may hold entries that it has yet to replace.
                        let last = tail.first().map_or(last, |kept| last.min(kept - 1));
                        // The applier reports a failure.
                        let entries =
                            MutexGuard::unlocked(&mut state, || fetch(&driver.log, first));
                        // Later ones may yet be replaced.
                        fetched
                            .extend(entries.into_iter().flatten().filter(|it| it.id.index <= last));
                    }
                }
            }
            None
        })
    }
}

/// Pauses if it finds nothing.
fn fetch(log: &LogReader, first: u64) -> forewarn_log::Result<Vec<Entry>> {
    let entries = log.entries(first, BATCH_BYTES_MAX);
    if !entries.as_ref().is_ok_and(|entries| !entries.is_empty()) {
        std::thread::sleep(RETRY_DELAY);
    }
    entries
}

impl Iterator for Events {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        let Driver { state, log, wake, .. } = &*self.0;
        let mut state = state.lock();
        let taken = state.mailbox.note_applied();
        state.core.applied(taken);
        if state.mailbox.has_news() {
            wake.herald.notify_one();
        }
        let mut failing = false;
        loop {
            let (first, last) = match state.mailbox.due() {
                Some(Due::Event(event)) => return Some(event),
                Some(Due::Confirmed(done)) => {
                    MutexGuard::unlocked(&mut state, done);
                    continue;
                }
                Some(Due::Entries(range)) => range.into_inner(),
                None if state.stopped => return None,
                None => {
                    wake.applier.wait(&mut state);
                    continue;
                }
            };
            let entries = match state.tail.read(first, last, BATCH_BYTES_MAX) {
                // Delivered even after a stop, since clients may be waiting for their receipts.
                Some(entries) => entries,
                None if state.stopped => return None,
                None => MutexGuard::unlocked(&mut state, || {
                    fetch(log, first).unwrap_or_else(|error| {
                        if !std::mem::replace(&mut failing, true) {
                            tracing::error!("cannot apply entry {first} yet: {error}");
                        }
                        Vec::new()
                    })
                }),
            };
            if let Some(event) = state.mailbox.deliver(entries, last) {
                return Some(event);
            }
        }
    }
}
