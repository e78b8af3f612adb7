//! What the node's applier is told, in order.
//!
//! The applier pulls. Committed entries are not queued for it, but fetched when it asks: from
//! memory while it keeps up, and from the log when it lags. So a slow applier costs no memory, and
//! delays neither acknowledgements nor the rest of the cluster.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use forewarn_consensus::Alarm;
use forewarn_types::{Entry, NodeId};
use parking_lot::MutexGuard;

use crate::driver::Driver;

/// Of entries in one [`Event::Committed`]. One entry may overshoot it.
const BATCH_BYTES_MAX: usize = 1 << 20;
/// The most committed entries that may still be waiting for the applier when recovery ends.
const CAUGHT_UP_LAG_MAX: u64 = 32;
/// Between attempts to read a damaged entry, which is being repaired meanwhile.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Questions that wait for a majority or for the applier. Each node repeats its own, ten times a
/// second, so only a stuck leader has this many.
const QUESTIONS_MAX: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next entries that are committed, and durable here. Never empty.
    Committed(Vec<Entry>),
    /// This node leads and takes proposals. Its term's first entry has been delivered.
    Leading { term: u64 },
    /// This node does not lead. It comes before any entry of a successor.
    Following { term: u64, leader: Option<NodeId> },
    /// Recovery is over: all that was committed before this start has been delivered, and nearly
    /// all since. Comes once.
    CaughtUp,
    /// This node holds a committed entry that the cluster lacks, and must stop.
    Halted(Alarm),
    /// This node has been removed, and takes no more part. It must never be started again.
    Removed,
}

pub(crate) type Done = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct Mailbox {
    committed: u64,
    /// [`Event::CaughtUp`] has had its turn, but waits for the applier to near the head.
    is_catching_up: bool,
    /// Each waits until the entries up to its index have been applied. It grows only with
    /// elections, with confirmations, which their caller bounds, and with questions.
    notices: VecDeque<(u64, Notice)>,
    /// Confirmations whose entries have not committed yet.
    unconfirmed: VecDeque<(u64, Done)>,
    /// Those that the core has not confirmed yet, in its order.
    questions: VecDeque<Done>,
}

enum Notice {
    Event(Event),
    Confirmed(Done),
}

impl Mailbox {
    pub fn commit(&mut self, index: u64) {
        self.committed = index;
        while let Some((at, done)) = self.unconfirmed.pop_front_if(|(at, _)| *at <= index) {
            self.notices.push_back((at, Notice::Confirmed(done)));
        }
    }

    pub fn post(&mut self, event: Event) {
        if matches!(event, Event::Following { .. }) {
            // Another leader's entries may yet commit at those indexes.
            self.unconfirmed.clear();
            self.questions.clear();
        }
        self.notices.push_back((self.committed, Notice::Event(event)));
    }

    pub fn confirm(&mut self, index: u64, done: Done) {
        self.unconfirmed.push_back((index, done));
    }

    pub fn takes_questions(&self) -> bool {
        self.questions.len() + self.notices.len() < QUESTIONS_MAX
    }

    pub fn question(&mut self, done: Done) {
        self.questions.push_back(done);
    }

    pub fn answer(&mut self) {
        let done = self.questions.pop_front().expect("the core confirms what it was asked");
        self.notices.push_back((self.committed, Notice::Confirmed(done)));
    }
}

/// Blocks for each event, and ends after [`Replication::stop`](crate::Replication::stop). Asking
/// for the next event says that the last one has been applied.
pub struct Events {
    pub(crate) driver: Arc<Driver>,
    pub(crate) delivered: u64,
}

impl Iterator for Events {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        let Driver { state, log, wake, .. } = &*self.driver;
        let mut state = state.lock();
        state.core.applied(self.delivered);
        let mut failing = false;
        loop {
            let Mailbox { committed, notices, is_catching_up, .. } = &mut state.mailbox;
            if *committed <= self.delivered + CAUGHT_UP_LAG_MAX && std::mem::take(is_catching_up) {
                return Some(Event::CaughtUp);
            }
            match notices.pop_front_if(|(at, _)| *at <= self.delivered) {
                Some((_, Notice::Event(Event::CaughtUp))) => {
                    *is_catching_up = true;
                    continue;
                }
                Some((_, Notice::Event(event))) => return Some(event),
                Some((_, Notice::Confirmed(done))) => {
                    MutexGuard::unlocked(&mut state, done);
                    continue;
                }
                None => {}
            }
            let first = self.delivered + 1;
            let last = notices.front().map_or(*committed, |(at, _)| *at);
            let in_memory = (first <= last).then(|| state.tail.read(first, last, BATCH_BYTES_MAX));
            let mut entries = match in_memory {
                // Delivered even after a stop, since clients may be waiting for their receipts.
                Some(Some(entries)) => entries,
                _ if state.stopped => return None,
                None => {
                    wake.applier.wait(&mut state);
                    continue;
                }
                Some(None) => MutexGuard::unlocked(&mut state, || {
                    log.entries(first, BATCH_BYTES_MAX).unwrap_or_else(|error| {
                        if !std::mem::replace(&mut failing, true) {
                            tracing::error!("cannot apply entry {first} yet: {error}");
                        }
                        std::thread::sleep(RETRY_DELAY);
                        Vec::new()
                    })
                }),
            };
            entries.retain(|entry| entry.id.index <= last);
            if let Some(entry) = entries.last() {
                self.delivered = entry.id.index;
                return Some(Event::Committed(entries));
            }
        }
    }
}
