//! Admitted transactions that have yet to be prepared. Each waits for its hint, for as long as that
//! is worth it, and then for its turn. A hint that has yet to be begun is asked for only once that turn is
//! near. So however long the queue, hints are fresh for the leader and for their checks.
//!
//! A line of payments that has shut newcomers out becomes the *pile*, and shares the preparers with a new line.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::mem::replace;
use std::time::Duration;

use foldhash::HashMap;
use forewarn_protocol::cost::Cost;
use forewarn_types::prefetch;
use slab::Slab;
use smallvec::SmallVec;

use crate::exchange::{Seat, Source};
use crate::job::Parcel;
use crate::tallies::{Stage, Tallies};

/// Without its hint the leader makes a transaction's reads itself, which doubles its work. So it waits
/// this many times as long as most hints take, within limits. That gives up on a slow follower's
/// hints, and does not flood the leader when all followers are slow.
const WAIT_FACTOR: u32 = 3;
const WAIT_MIN: Duration = Duration::from_millis(12);
const WAIT_MAX: Duration = Duration::from_millis(100);
/// How far each hint moves the estimate of their median time, as a part of it.
const MEDIAN_STEP_PART: u32 = 64;

/// How much sooner a hint is asked for than it may be waited for, and the payments that always may be.
const ASKED_AHEAD: Duration = Duration::from_millis(40);
const ASKED_MIN: u64 = 256;

/// Its place among the lines, after the pools'.
const PILE: usize = 2;
/// The pile gets so many times what newcomers do, so that little of it is left to be overdue.
pub(crate) const PILE_WEIGHT: u32 = 2;

/// An epoch and a ticket.
type Name = (u64, u64);

struct Waiting {
    parcel: Box<Parcel>,
    turn: u64,
    is_lined_up: bool,
    /// It was put among the unhinted, and no hint has claimed it.
    lacks_hint: bool,
}

/// The hints of one pool's transactions.
struct Awaited {
    /// Oldest first, with some whose hints have come.
    names: VecDeque<(Duration, Name)>,
    median: Duration,
}

impl Default for Awaited {
    fn default() -> Self {
        Self { names: VecDeque::new(), median: WAIT_MIN }
    }
}

impl Awaited {
    fn note(&mut self, is_above_median: bool) {
        let step = self.median / MEDIAN_STEP_PART;
        let median = if is_above_median { self.median + step } else { self.median - step };
        self.median = median.clamp(WAIT_MIN / WAIT_FACTOR, WAIT_MAX / WAIT_FACTOR);
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    waiting: Slab<Waiting>,
    /// Those whose hints have yet to come. One that comes late is still of use before its turn.
    unhinted: HashMap<Name, usize>,
    awaited: [Awaited; 2],
    /// By pool, and then the pile: each one's turn, a serial number and its slot.
    lines: [BinaryHeap<Reverse<(u64, u64, usize)>>; 3],
    /// Likewise, by pool, those whose hints have yet to be asked for.
    unasked: [BinaryHeap<Reverse<(u64, u64, usize)>>; 2],
    /// The cost that the pile gets before the next newcomer.
    pile_owed: u32,
    serial: u64,
    /// The cost of all that has left for each pool. Turns are reckoned in this and not in time, so that jobs which
    /// take longer than they were charged for do not all fall due at once, ahead of every newcomer.
    served: [u64; 2],
}

fn name(parcel: &Parcel) -> Name {
    (parcel.label.source.epoch, parcel.label.source.ticket)
}

fn pool(parcel: &Parcel) -> usize {
    parcel.label.cost.tier().pool()
}

impl Queue {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.unhinted.is_empty()
    }

    /// How many wait only for their turn.
    pub fn lined_up(&self, pool: usize) -> usize {
        self.lines[pool].len() + if pool == 0 { self.lines[PILE].len() } else { 0 }
    }

    pub fn has_pile(&self) -> bool {
        !self.lines[PILE].is_empty()
    }

    /// Makes a pile of the payments that wait for their turn, and returns their seats.
    pub fn pile_up(&mut self, mut ask: impl FnMut(Source)) -> Vec<Seat> {
        while let Some(Reverse((.., slot))) = self.unasked[0].pop() {
            ask(self.waiting[slot].parcel.label.source);
            self.await_hint(slot);
            self.line_up(slot);
        }
        let [line, _, pile] = &mut self.lines;
        let seats = line.iter().map(|Reverse((.., slot))| self.waiting[*slot].parcel.label.seat);
        let seats = seats.collect();
        pile.append(line);
        seats
    }

    /// The turn of a job of this cost that is to wait for so much.
    pub fn turn_after(&self, wait: u64, cost: Cost) -> u64 {
        self.served[cost.tier().pool()] + wait
    }

    pub fn push(&mut self, parcel: Box<Parcel>, turn: u64, expects_hint: bool) {
        let slot = self.insert(parcel, turn);
        if expects_hint { self.await_hint(slot) } else { self.line_up(slot) }
    }

    /// For one whose follower makes its hint only when [asked](Self::ask_for_hints).
    pub fn push_unasked(&mut self, parcel: Box<Parcel>, turn: u64) {
        let (pool, slot) = (pool(&parcel), self.insert(parcel, turn));
        self.serial += 1;
        self.unasked[pool].push(Reverse((turn, self.serial, slot)));
    }

    /// Asks for the hints of those whose turns are near, at this `capacity`. A large one's is asked for at once,
    /// since it takes long and its sender's later nonces wait.
    pub fn ask_for_hints(
        &mut self,
        capacity: f32,
        now: Duration,
        tallies: &mut Tallies,
        mut ask: impl FnMut(Source),
    ) {
        let (ahead, payment) =
            (ASKED_AHEAD + WAIT_FACTOR * self.awaited[0].median, u64::from(Cost::PAYMENT.0));
        let near = (ASKED_MIN * payment).max((capacity * ahead.as_secs_f32()) as u64);
        for pool in 0..self.unasked.len() {
            while let Some(&Reverse((turn, _, slot))) = self.unasked[pool].peek() {
                let asked = (self.lines[0].len() + self.awaited[0].names.len()) as u64 * payment;
                let is_next = self.lines[0].peek().is_some_and(|Reverse(first)| turn < first.0);
                if pool == 0 && !is_next && asked > near {
                    break;
                }
                self.unasked[pool].pop();
                let label = &mut self.waiting[slot].parcel.label;
                tallies.end_stage(label, Stage::Queued, now);
                ask(label.source);
                self.await_hint(slot);
            }
        }
    }

    fn insert(&mut self, parcel: Box<Parcel>, turn: u64) -> usize {
        self.waiting.insert(Waiting { parcel, turn, is_lined_up: false, lacks_hint: false })
    }

    fn await_hint(&mut self, slot: usize) {
        let Waiting { parcel, lacks_hint, .. } = &mut self.waiting[slot];
        let (name, since, pool) = (name(parcel), parcel.label.since, pool(parcel));
        *lacks_hint = true;
        self.awaited[pool].names.push_back((since, name));
        // Only a faulty gateway repeats a ticket.
        if let Some(other) = self.unhinted.insert(name, slot) {
            self.line_up(other);
        }
    }

    /// Fetches the parcels that these hints are for, with nothing else to do between, so that the misses overlap.
    pub fn prefetch_unhinted(&self, epoch: u64, tickets: impl Iterator<Item = u64>) {
        let slots = tickets.filter_map(|ticket| self.unhinted.get(&(epoch, ticket)).copied());
        let slots = SmallVec::<[_; 64]>::from_iter(slots);
        slots.into_iter().for_each(|slot| prefetch::<Parcel>(&self.waiting[slot].parcel));
    }

    /// Fetches about the next `count` of a pool's line, and gives their seats.
    pub fn prefetch_line(&self, pool: usize, count: usize) -> Vec<Seat> {
        let slots = self.lines[pool].iter().take(count);
        let labels = slots.map(|Reverse((.., slot))| &self.waiting[*slot].parcel.label);
        labels.clone().for_each(prefetch);
        labels.map(|label| label.seat).collect()
    }

    /// The slot of the parcel that a hint is for. The caller must then call [`Self::line_up`].
    pub fn claim(&mut self, epoch: u64, ticket: u64, now: Duration) -> Option<usize> {
        let slot = self.unhinted.remove(&(epoch, ticket))?;
        let Waiting { parcel, is_lined_up, lacks_hint, .. } = &mut self.waiting[slot];
        *lacks_hint = false;
        if !*is_lined_up {
            let awaited = &mut self.awaited[pool(parcel)];
            awaited.note(now - parcel.label.since > awaited.median);
        }
        Some(slot)
    }

    /// A parcel, and its turn.
    pub fn get(&mut self, slot: usize) -> (&mut Parcel, &mut u64) {
        let Waiting { parcel, turn, .. } = &mut self.waiting[slot];
        (parcel, turn)
    }

    pub fn line_up(&mut self, slot: usize) {
        let Waiting { parcel, turn, is_lined_up, .. } = &mut self.waiting[slot];
        if !replace(is_lined_up, true) {
            self.serial += 1;
            self.lines[pool(parcel)].push(Reverse((*turn, self.serial, slot)));
        }
    }

    /// Lines up those whose hints are no longer worth waiting for.
    pub fn give_up_hints(&mut self, now: Duration) {
        for pool in 0..self.awaited.len() {
            let wait = WAIT_FACTOR * self.awaited[pool].median;
            while let Some((_, name)) =
                self.awaited[pool].names.pop_front_if(|it| now >= it.0 + wait)
            {
                if let Some(&slot) = self.unhinted.get(&name) {
                    self.awaited[pool].note(true);
                    self.line_up(slot);
                }
            }
        }
    }

    /// The parcel whose turn is first, and whether its hint has yet to come.
    pub fn pop(&mut self, pool: usize) -> Option<(Box<Parcel>, bool)> {
        let (line, slot) = loop {
            let is_piles_turn = self.has_pile() && (self.pile_owed > 0 || self.lines[0].is_empty());
            let line = if pool == 0 && is_piles_turn { PILE } else { pool };
            let Reverse((_, serial, slot)) = self.lines[line].pop()?;
            // A late hint may have shown that it belongs to the other pool.
            let Waiting { parcel, turn, .. } = &self.waiting[slot];
            match self::pool(parcel) {
                own if own == pool => break (line, slot),
                own => self.lines[own].push(Reverse((*turn, serial, slot))),
            }
        };
        let Waiting { parcel, lacks_hint, .. } = self.waiting.remove(slot);
        self.served[pool] += u64::from(parcel.label.cost.0);
        match line {
            0 => self.pile_owed = PILE_WEIGHT * parcel.label.cost.0,
            PILE => self.pile_owed = self.pile_owed.saturating_sub(parcel.label.cost.0),
            _ => {}
        }
        let is_unhinted = lacks_hint && self.unhinted.get(&name(&parcel)) == Some(&slot);
        if is_unhinted {
            self.unhinted.remove(&name(&parcel));
        }
        Some((parcel, is_unhinted))
    }

    /// Takes out the parcels that have ended.
    pub fn take_if(&mut self, mut has_ended: impl FnMut(&Parcel) -> bool) -> Vec<Box<Parcel>> {
        let slots = self.waiting.iter().filter(|(_, waiting)| has_ended(&waiting.parcel));
        let slots = Vec::from_iter(slots.map(|(slot, _)| slot));
        let parcels = slots.into_iter().map(|slot| self.waiting.remove(slot).parcel).collect();
        self.unhinted.retain(|_, slot| self.waiting.contains(*slot));
        for line in self.lines.iter_mut().chain(&mut self.unasked) {
            line.retain(|Reverse((.., slot))| self.waiting.contains(*slot));
        }
        parcels
    }
}
