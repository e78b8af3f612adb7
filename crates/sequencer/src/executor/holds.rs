//! Candidates whose nonce is early. Eight followers reorder one sender's transactions, so a gap
//! usually closes within milliseconds.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use alloy_primitives::Address;

use super::Candidate;

/// How long a candidate waits for the nonces before it.
const HOLD_TIME_MAX: Duration = Duration::from_secs(5);
/// Past this size the oldest hold ends early. A flood of gaps then shortens the wait, but still
/// leaves room for the brief ones that honest senders need.
const HELD_BYTES_MAX: usize = 24 << 20;
/// A held candidate's memory besides its encoded transaction.
const OVERHEAD_BYTES: usize = 1024;
/// A shorter hold is not worth telling the client about.
const ANNOUNCE_AFTER: Duration = Duration::from_millis(25);

/// Sender, nonce and serial number: rivals for one nonce are all held, and run in arrival order.
type Place = (Address, u64, u64);

pub(super) struct Holds<T> {
    by_sender: BTreeMap<Place, Candidate<T>>,
    by_serial: BTreeMap<u64, (Place, Duration)>,
    next_serial: u64,
    /// The first serial number not yet announced.
    announced: u64,
    bytes: usize,
}

impl<T> Default for Holds<T> {
    fn default() -> Self {
        Self {
            by_sender: BTreeMap::new(),
            by_serial: BTreeMap::new(),
            next_serial: 0,
            announced: 0,
            bytes: 0,
        }
    }
}

impl<T> Holds<T> {
    pub fn insert(&mut self, candidate: Candidate<T>, now: Duration) {
        let place = (candidate.sender, candidate.transaction.nonce(), self.next_serial);
        self.bytes += size(&candidate);
        self.by_serial.insert(self.next_serial, (place, now));
        self.by_sender.insert(place, candidate);
        self.next_serial += 1;
    }

    /// Moves the sender's candidates with nonces up to `nonce` to `ready`.
    pub fn release(&mut self, sender: Address, nonce: u64, ready: &mut VecDeque<Candidate<T>>) {
        let range = (sender, 0, 0)..=(sender, nonce, u64::MAX);
        while let Some((&place, _)) = self.by_sender.range(range.clone()).next() {
            ready.push_back(self.remove(place));
        }
    }

    /// Visits, once, each candidate that has been held for a noticeable time.
    pub fn announce(&mut self, now: Duration, mut visit: impl FnMut(&Candidate<T>)) {
        for (serial, (place, since)) in self.by_serial.range(self.announced..) {
            if now < *since + ANNOUNCE_AFTER {
                break;
            }
            visit(&self.by_sender[place]);
            self.announced = serial + 1;
        }
    }

    pub fn pop_overdue(&mut self, now: Duration) -> Option<Candidate<T>> {
        let (_, &(place, since)) = self.by_serial.first_key_value()?;
        (now >= since + HOLD_TIME_MAX || self.bytes > HELD_BYTES_MAX).then(|| self.remove(place))
    }

    fn remove(&mut self, place: Place) -> Candidate<T> {
        self.by_serial.remove(&place.2);
        let candidate = self.by_sender.remove(&place).expect("both indexes list every hold");
        self.bytes -= size(&candidate);
        candidate
    }
}

fn size<T>(candidate: &Candidate<T>) -> usize {
    candidate.transaction.raw.len() + OVERHEAD_BYTES
}
