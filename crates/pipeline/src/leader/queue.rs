//! Admitted transactions that have yet to be prepared. Each waits for its hint, for as long as that
//! is worth it, and then for its turn.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem::replace;
use std::time::Duration;

use foldhash::HashMap;
use slab::Slab;

use super::job::Parcel;

/// How long a hint is waited for: at least, and at most. Without it the leader makes the reads
/// itself, which triples its work. So in between it gives up on only a share of them, the oldest
/// first. That covers one or two slow followers, and cannot flood the leader when all are slow.
const HINT_WAIT: [Duration; 2] = [Duration::from_millis(12), Duration::from_millis(100)];
/// That share: of all transactions; and so many more a second, which an idle leader does not feel.
const UNHINTED_SHARE: f32 = 0.2;
const UNHINTED_PER_SECOND: f32 = 2000.0;
const UNHINTED_SAVED_MAX: f32 = 512.0;

/// An epoch and a ticket.
type Name = (u64, u64);

struct Waiting {
    parcel: Parcel,
    turn: Duration,
    is_lined_up: bool,
}

#[derive(Default)]
pub(super) struct Queue {
    waiting: Slab<Waiting>,
    /// Those whose hints have yet to come. One that comes late is still of use before its turn.
    unhinted: HashMap<Name, usize>,
    /// Oldest first, with some whose hints have come.
    awaited: VecDeque<(Duration, Name)>,
    /// How many may go on without their hints, and as of when.
    spare: (f32, Duration),
    /// By pool: each one's turn, a serial number and its slot.
    lines: [BinaryHeap<Reverse<(Duration, u64, usize)>>; 2],
    serial: u64,
}

fn name(parcel: &Parcel) -> Name {
    (parcel.label.source.epoch, parcel.label.source.ticket)
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.unhinted.is_empty()
    }

    /// How many wait only for their turn.
    pub fn lined_up(&self, pool: usize) -> usize {
        self.lines[pool].len()
    }

    pub fn push(&mut self, parcel: Parcel, turn: Duration, expects_hint: bool) {
        let (name, since) = (name(&parcel), parcel.label.since);
        let slot = self.waiting.insert(Waiting { parcel, turn, is_lined_up: false });
        self.spare.0 += UNHINTED_SHARE;
        if !expects_hint {
            return self.line_up(slot);
        }
        self.awaited.push_back((since, name));
        // Only a faulty gateway repeats a ticket.
        if let Some(other) = self.unhinted.insert(name, slot) {
            self.line_up(other);
        }
    }

    /// The slot of the parcel that a hint is for. The caller must then call [`Self::line_up`].
    pub fn claim(&mut self, epoch: u64, ticket: u64) -> Option<usize> {
        self.unhinted.remove(&(epoch, ticket))
    }

    /// A parcel, and its turn.
    pub fn get(&mut self, slot: usize) -> (&mut Parcel, &mut Duration) {
        let Waiting { parcel, turn, .. } = &mut self.waiting[slot];
        (parcel, turn)
    }

    pub fn line_up(&mut self, slot: usize) {
        let Waiting { parcel, turn, is_lined_up } = &mut self.waiting[slot];
        if !replace(is_lined_up, true) {
            self.serial += 1;
            self.lines[parcel.label.cost.tier().pool()].push(Reverse((*turn, self.serial, slot)));
        }
    }

    /// Lines up those whose hints are no longer worth waiting for.
    pub fn give_up_hints(&mut self, now: Duration) {
        let earned = UNHINTED_PER_SECOND * (now - self.spare.1).as_secs_f32();
        self.spare = ((self.spare.0 + earned).min(UNHINTED_SAVED_MAX), now);
        while let Some((since, name)) = self.awaited.front().filter(|it| now >= it.0 + HINT_WAIT[0])
        {
            if let Some(&slot) = self.unhinted.get(name) {
                if self.spare.0 < 1.0 && now < *since + HINT_WAIT[1] {
                    return;
                }
                self.spare.0 = (self.spare.0 - 1.0).max(0.0);
                self.line_up(slot);
            }
            self.awaited.pop_front();
        }
    }

    /// The parcel whose turn is first, and whether its hint has yet to come.
    pub fn pop(&mut self, pool: usize) -> Option<(Parcel, bool)> {
        let Reverse((.., slot)) = self.lines[pool].pop()?;
        let parcel = self.waiting.remove(slot).parcel;
        let is_unhinted = self.unhinted.get(&name(&parcel)) == Some(&slot);
        if is_unhinted {
            self.unhinted.remove(&name(&parcel));
        }
        Some((parcel, is_unhinted))
    }

    /// Takes out the parcels that have ended.
    pub fn take_if(&mut self, mut has_ended: impl FnMut(&Parcel) -> bool) -> Vec<Parcel> {
        let slots = self.waiting.iter().filter(|(_, waiting)| has_ended(&waiting.parcel));
        let slots = Vec::from_iter(slots.map(|(slot, _)| slot));
        let parcels = slots.into_iter().map(|slot| self.waiting.remove(slot).parcel).collect();
        self.unhinted.retain(|_, slot| self.waiting.contains(*slot));
        for line in &mut self.lines {
            line.retain(|Reverse((.., slot))| self.waiting.contains(*slot));
        }
        parcels
    }
}
