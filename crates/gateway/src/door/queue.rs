//! The calls that wait to be checked. Clients take turns, and so do each one's flows.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use super::Flow;

/// A call's kind, its rank, and its number in the order of arrival.
type Place = (u8, u64, u64);

struct Line<T> {
    /// Each with its bytes.
    calls: BTreeMap<Place, (T, usize)>,
    last_kind: u8,
}

pub(super) struct Queue<T> {
    /// By client. None is empty.
    lines: BTreeMap<u64, Line<T>>,
    last_client: u64,
    /// Every call since the oldest that waits.
    arrivals: VecDeque<(Duration, u64, Place)>,
    next_number: u64,
    bytes: usize,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (lines, last_client, arrivals, next_number, bytes) = Default::default();
        Self { lines, last_client, arrivals, next_number, bytes }
    }
}

/// The first key after `last`, or else the first of all.
fn next_after<K: Ord + Copy, V>(map: &BTreeMap<K, V>, last: K) -> Option<K> {
    let next = map.range((Excluded(last), Unbounded)).next();
    next.or_else(|| map.first_key_value()).map(|(key, _)| *key)
}

impl<T> Queue<T> {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, (flow, rank): (Flow, u64), (call, bytes): (T, usize), now: Duration) {
        let place = (flow.kind, rank, self.next_number);
        let empty = || Line { calls: BTreeMap::new(), last_kind: 0 };
        self.lines.entry(flow.client).or_insert_with(empty).calls.insert(place, (call, bytes));
        self.arrivals.push_back((now, flow.client, place));
        (self.next_number, self.bytes) = (self.next_number + 1, self.bytes + bytes);
    }

    /// Those whose turn it is, in the order in which they came.
    pub fn take(&mut self, count_max: usize) -> Vec<T> {
        let mut taken = Vec::new();
        while taken.len() < count_max
            && let Some(client) = next_after(&self.lines, self.last_client)
        {
            let line = self.lines.get_mut(&client).expect("it was just found");
            let place = next_after(&line.calls, (line.last_kind, u64::MAX, u64::MAX));
            let place @ (kind, _, number) = place.expect("no line is empty");
            (self.last_client, line.last_kind) = (client, kind);
            taken.extend(self.remove(client, place).map(|call| (number, call)));
        }
        if self.lines.is_empty() {
            self.arrivals.clear();
        }
        taken.sort_unstable_by_key(|(number, _)| *number);
        taken.into_iter().map(|(_, call)| call).collect()
    }

    /// Those that came before `time`.
    pub fn take_older(&mut self, time: Duration) -> Vec<T> {
        let mut taken = Vec::new();
        while let Some((_, client, place)) = self.arrivals.pop_front_if(|(at, ..)| *at < time) {
            taken.extend(self.remove(client, place));
        }
        taken
    }

    fn remove(&mut self, client: u64, place: Place) -> Option<T> {
        let line = self.lines.get_mut(&client)?;
        let (call, bytes) = line.calls.remove(&place)?;
        if line.calls.is_empty() {
            self.lines.remove(&client);
        }
        self.bytes -= bytes;
        Some(call)
    }
}
