//! One window for each sender: its next nonce, the nonces that it has room for, and a place for each of its jobs, in nonce order.
//!
//! A job lives for as long as it has its place. Whatever takes the place away has ended the job,
//! which is freed wherever it next turns up. Rivals for one nonce keep the order in which they came,
//! and only the first may run.

use std::collections::VecDeque;
use std::hint::black_box;
use std::ops::Range;
use std::time::Duration;

use alloy_primitives::Address;
use forewarn_protocol::cost::Cost;
use forewarn_protocol::planted::{self, Bug};
use forewarn_protocol::room::Tenant;
use forewarn_types::{Key, KeyHash, briefly, prefetch};
use hashbrown::HashTable;
use slab::Slab;
use smallvec::SmallVec;

use super::backlog::Backlog;
use super::custody::{Custody, Parked};
use super::pace::{Pace, Run};
use crate::exchange::{Cause, NONCES_MAX, Seat, Source};
use crate::job::Job;

/// A window grows by this many times its width, and by so many nonces at most. If its edge moved with
/// every nonce, most of a busy sender's batches would straddle it. A batch is answered whole, so each
/// refusal would then reach its client only once the nonces before it had run.
const STRIDE_FACTOR: u64 = 2;
const STRIDE_MAX: u64 = 384;

pub(crate) struct Place {
    nonce: u64,
    serial: u64,
    pub source: Source,
    pub cost: Cost,
    /// Its transaction's memory.
    bytes: u32,
    /// Whether it counts in the backlog. One that waits for its sender or its contract does not.
    is_queued: bool,
    /// Why it would be dropped, if it were overdue.
    pub cause: Cause,
    pub came_at: Duration,
    /// Its sender had no other job then.
    pub came_alone: bool,
    /// This nonce was refused in its batch, which its client cannot learn until this has ended.
    hides_refusal: Option<u64>,
    pub custody: Custody,
}

/// A window keeps room for four times so many, or four times what it holds.
const PLACES_KEPT: usize = 16;

pub(crate) struct Window {
    sender: Address,
    /// As of its last job's turn.
    next: Option<u64>,
    /// The nonces that the overload rule has found room for.
    open: Range<u64>,
    places: VecDeque<Place>,
    /// The nonces from its first that all have places.
    whole: Range<u64>,
    /// None before this nonce is parked.
    parked_from: Option<u64>,
    /// Of all places, and of the queued ones.
    cost: u64,
    queued: u64,
    /// When `next` last changed, or the first job was held.
    pub moved_at: Duration,
    /// When its first job came, or the last of the nonces before that, if later.
    pub waits_since: Duration,
    /// When its held jobs are to be looked at.
    pub review_at: Option<Duration>,
    /// Whether the overload rule has refused one of its jobs.
    pub was_shed: bool,
}

impl Window {
    /// The lowest nonce that is known to be undecided.
    fn first(&self) -> u64 {
        self.next.unwrap_or(self.places[0].nonce)
    }

    fn first_from(&self, nonce: u64) -> usize {
        let is_before = |at: usize| self.places.get(at).is_some_and(|place| place.nonce < nonce);
        // Each step of a search is a miss, and most windows have one place for each nonce.
        let first = self.places.front().map_or(nonce, |place| place.nonce);
        match nonce.saturating_sub(first).min(self.places.len() as u64) as usize {
            0 => 0,
            at if is_before(at - 1) && !is_before(at) => at,
            _ => self.places.partition_point(|place| place.nonce < nonce),
        }
    }

    fn find(&self, seat: Seat) -> Option<usize> {
        let (first, name) = (self.first_from(seat.nonce), (seat.nonce, seat.serial));
        match self.places.get(first) {
            Some(place) if (place.nonce, place.serial) == name => Some(first),
            _ => self.places.binary_search_by_key(&name, |it| (it.nonce, it.serial)).ok(),
        }
    }

    fn has(&self, nonce: u64) -> bool {
        self.places.get(self.first_from(nonce)).is_some_and(|place| place.nonce == nonce)
    }

    /// The lowest nonce that has yet to come.
    fn missing(&mut self) -> u64 {
        let first = self.first();
        let is_kept = (self.whole.start..=self.whole.end).contains(&first);
        let mut end = if is_kept { self.whole.end } else { first };
        for place in self.places.range(self.first_from(end)..) {
            if place.nonce > end {
                break;
            }
            end = place.nonce.saturating_add(1);
        }
        self.whole = first..end;
        end
    }

    pub fn has_parked(&self) -> bool {
        self.parked_from.is_some()
    }

    /// Takes the parked one with the lowest nonce, if that is at most `last`.
    fn take_parked(&mut self, last: u64) -> Option<Box<Parked>> {
        let from = self.first_from(self.parked_from?);
        let place = self.places.range_mut(from..).find(|place| place.custody.is_parked());
        self.parked_from = place.as_ref().map(|place| place.nonce);
        place.filter(|place| place.nonce <= last)?.custody.take_parked_if(|_| true)
    }

    /// Takes the parked ones that are `wanted`, lowest nonce first.
    pub fn take_parked_if(&mut self, wanted: impl Fn(&Parked) -> bool) -> Vec<Parked> {
        let Some(from) = self.parked_from.map(|it| self.first_from(it)) else { return Vec::new() };
        let places = self.places.range_mut(from..);
        let taken =
            places.filter_map(|place| Some(*place.custody.take_parked_if(&wanted)?)).collect();
        self.parked_from =
            self.places.range(from..).find(|it| it.custody.is_parked()).map(|it| it.nonce);
        taken
    }

    /// The next nonce, if the leader has no job with it.
    pub fn gap(&self) -> Option<u64> {
        self.next.filter(|next| !self.has(*next))
    }

    /// The places of its held jobs, up to `count` nonces ahead.
    pub fn held(&mut self, count: u64) -> impl Iterator<Item = &mut Custody> {
        let end = self.next.unwrap_or(0).saturating_add(count);
        let near = self.places.iter_mut().take_while(move |place| place.nonce < end);
        near.map(|place| &mut place.custody).filter(|it| it.held().is_some())
    }
}

/// What stands between a job and its turn, in units of [`Cost`].
pub(crate) struct Ahead {
    /// Its sender's earlier nonces that are in the backlog, or wait only for its pace.
    pub own: u64,
    /// Its sender's earlier nonces that are not: those that wait for a gap, and the gaps.
    pub absent: u64,
    /// Other senders' part of the backlog that goes first, if all take turns.
    pub others: u64,
    /// If its sender is paced: all other senders' work, since the backlog hides those that are too.
    pub paced: u64,
}

#[derive(Default)]
pub(crate) struct Windows {
    windows: Slab<Window>,
    /// Only their indexes, so that it takes few lines.
    by_sender: HashTable<u32>,
    backlog: Backlog,
    /// The cost of all places.
    total: u64,
    /// Those with parked jobs that have changed since they were last looked at.
    stirred: Vec<usize>,
    serial: u64,
}

#[inline]
fn hash_of(sender: &Address) -> u64 {
    // The table uses both ends of it.
    u64::from(KeyHash::of(&Key::Account(*sender)).0) * 0x1_0000_0001
}

impl Windows {
    pub fn backlog(&self) -> u64 {
        self.backlog.total()
    }

    pub fn firsts(&self) -> u64 {
        self.backlog.firsts()
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn is_empty(&self) -> bool {
        self.windows.is_empty() && self.by_sender.is_empty() && self.backlog() + self.total == 0
    }

    pub fn of(&self, sender: &Address) -> Option<usize> {
        let is_its = |index: &u32| self.windows[*index as usize].sender == *sender;
        self.by_sender.find(hash_of(sender), is_its).map(|index| *index as usize)
    }

    pub fn get(&mut self, window: usize) -> Option<&mut Window> {
        self.windows.get_mut(window)
    }

    pub fn enter(
        &mut self,
        sender: Address,
        nonce: u64,
        source: Source,
        (cost, bytes): (Cost, usize),
        now: Duration,
    ) -> Seat {
        let index = self.of(&sender).unwrap_or_else(|| {
            let (next, open, cost, queued, moved_at, review_at) = Default::default();
            let places = briefly(|| VecDeque::with_capacity(1));
            let index = self.windows.insert(Window {
                sender,
                next,
                open,
                places,
                whole: nonce..nonce,
                parked_from: None,
                cost,
                queued,
                moved_at,
                waits_since: now,
                review_at,
                was_shed: false,
            });
            let rehash = |index: &u32| hash_of(&self.windows[*index as usize].sender);
            self.by_sender.insert_unique(hash_of(&sender), index as u32, rehash);
            index
        });
        self.serial += 1;
        let (window, serial) = (&mut self.windows[index], self.serial);
        let at = match window.places.back() {
            Some(last) if nonce < last.nonce => window.first_from(nonce + 1),
            _ => window.places.len(),
        };
        if at == 0 && window.next.is_none_or(|next| next <= nonce) {
            window.waits_since = now;
        }
        let (cause, came_at, came_alone) = (Cause::Overdue, now, window.places.is_empty());
        window.places.insert(
            at,
            Place {
                nonce,
                serial,
                source,
                cost,
                bytes: bytes as u32,
                is_queued: true,
                cause,
                came_at,
                came_alone,
                hides_refusal: None,
                custody: Custody::Intake,
            },
        );
        window.cost += u64::from(cost.0);
        self.total += u64::from(cost.0);
        let queued = window.queued + u64::from(cost.0);
        self.backlog.set(&mut window.queued, queued);
        self.stirred.extend(window.parked_from.map(|_| index));
        Seat { window: index, nonce, serial }
    }

    /// Fetches the seats' windows, and then where their places are likely to be.
    pub fn prefetch(&self, seats: impl Iterator<Item = Seat> + Clone) {
        let windows = seats.filter_map(|seat| Some((self.windows.get(seat.window)?, seat.nonce)));
        windows.clone().for_each(|(window, _)| prefetch(window));
        for (Window { next, places, .. }, nonce) in windows {
            let at = next.map_or(0, |next| nonce.saturating_sub(next) as usize);
            places.get(at).or(places.back()).into_iter().for_each(prefetch);
        }
    }

    /// Looks for the senders, with nothing else to do between, so that the misses overlap.
    pub fn prefetch_senders<'a>(&self, senders: impl Iterator<Item = &'a Address>) {
        let hashes = SmallVec::<[_; 64]>::from_iter(senders.map(hash_of));
        hashes
            .into_iter()
            .for_each(|hash| _ = black_box(self.by_sender.iter_hash(hash).next().copied()));
    }

    /// Its sender, if that has at least so many `jobs` and its next nonce is not known.
    pub fn unlocated(&self, seat: Seat, jobs: usize) -> Option<Address> {
        let window = &self.windows[seat.window];
        (window.next.is_none() && window.places.len() >= jobs).then_some(window.sender)
    }

    /// Whether it is more than `reach` behind a missing nonce, or behind one that is parked.
    pub fn must_park(&mut self, seat: Seat, reach: u64) -> bool {
        let window = &mut self.windows[seat.window];
        window.parked_from.is_some_and(|from| from < seat.nonce)
            || seat.nonce > window.missing().saturating_add(reach)
    }

    /// Whether its sender's other jobs in the backlog are all that the pace allows.
    pub fn outruns(&self, seat: Seat, cost: Cost, pace: Pace) -> bool {
        let Window { queued, was_shed, open, .. } = &self.windows[seat.window];
        let run = Run { queued: queued - u64::from(cost.0), was_shed: *was_shed };
        !pace.lets_in(run, open.contains(&seat.nonce), *queued < self.backlog(), &self.backlog)
    }

    /// Whether it has earlier nonces, and none was refused for load. Those that have yet to come must be few
    /// enough to be on their way: up to `reach`, or half of them.
    pub fn is_unbroken_run(&self, seat: Seat, reach: u64) -> bool {
        let window = &self.windows[seat.window];
        let present = window.first_from(seat.nonce) as u64;
        let earlier = seat.nonce.saturating_sub(window.first());
        !window.was_shed && (1..=present + present.max(reach)).contains(&earlier)
    }

    /// Counts a held job in the backlog if all that it waits for is there, and otherwise takes it out.
    pub fn recount(&mut self, seat: Seat) {
        let window = &mut self.windows[seat.window];
        let front = &window.places[0];
        let is_queued =
            front.is_queued && front.custody.held().is_none() && seat.nonce < window.missing();
        self.charge(seat, None, is_queued);
    }

    pub fn recount_held(&mut self, window: usize) {
        let held = self.windows[window].places.iter().filter(|it| it.custody.held().is_some());
        let seats =
            Vec::from_iter(held.map(|it| Seat { window, nonce: it.nonce, serial: it.serial }));
        seats.into_iter().for_each(|seat| self.recount(seat));
    }

    pub fn park(&mut self, seat: Seat, parked: Parked) {
        let from = &mut self.windows[seat.window].parked_from;
        *from = Some(from.map_or(seat.nonce, |from| from.min(seat.nonce)));
        self.charge(seat, None, false);
        self.place(seat).expect("it has a place").custody = Custody::Parked(Box::new(parked));
    }

    /// Returns a parked job to the backlog, if it is within reach and the pace allows it.
    pub fn unpark(&mut self, reach: u64, pace: Pace) -> Option<Box<Parked>> {
        while let Some(index) = self.stirred.pop() {
            let Some(window) = self.windows.get_mut(index) else { continue };
            let last = window.missing().saturating_add(reach);
            let run = Run { queued: window.queued, was_shed: window.was_shed };
            let has_room =
                window.places[0].custody.is_parked() || pace.lets_back(run, &self.backlog);
            if let Some(parked) = has_room.then(|| window.take_parked(last)).flatten() {
                self.charge(parked.parcel.label.seat, None, true);
                return Some(parked);
            }
        }
        None
    }

    /// `None` once the job has ended.
    pub fn place(&mut self, seat: Seat) -> Option<&mut Place> {
        let window = self.windows.get_mut(seat.window)?;
        window.find(seat).map(|at| &mut window.places[at])
    }

    /// Notes that the executor is to have a job, unless that has ended. Returns whether a rival came before it.
    pub fn lend(&mut self, seat: Seat) -> Option<bool> {
        let window = self.windows.get_mut(seat.window)?;
        let at = window.find(seat)?;
        window.places[at].custody = Custody::Executor;
        Some(at > 0 && window.places[at - 1].nonce == seat.nonce)
    }

    /// Whether its nonce is its sender's next, and no rival came before it.
    pub fn is_next(&self, seat: Seat) -> bool {
        let window = &self.windows[seat.window];
        window.next == Some(seat.nonce)
            && window.places[window.first_from(seat.nonce)].serial == seat.serial
    }

    pub fn ahead_of(&self, seat: Seat) -> Ahead {
        let window = &self.windows[seat.window];
        let at = window.find(seat).expect("it has a place");
        let cost = u64::from(window.places[at].cost.0);
        // The nonces that are missing are likely to cost what the others do.
        let count = seat.nonce.saturating_sub(window.first()).max(at as u64);
        let before = count.min(NONCES_MAX) * (window.cost / window.places.len() as u64);
        // Arrears from before a refusal must not count in full, or their sender would never catch up.
        let is_paced =
            !window.was_shed && window.parked_from.is_some_and(|it| it < window.whole.end);
        let own =
            before.min(if is_paced { window.cost } else { window.queued }.saturating_sub(cost));
        let paced = if is_paced { self.total - window.cost } else { 0 };
        let all = self.backlog.up_to(before + cost);
        let others = all.saturating_sub(window.queued.min(before + cost));
        Ahead { own, absent: before - own, others, paced }
    }

    /// Whether its window has room for it already. That allows for one rival or repeat of each nonce.
    pub fn is_open(&self, seat: Seat) -> bool {
        let Window { open, places, .. } = &self.windows[seat.window];
        open.contains(&seat.nonce)
            && places.len() as u64 <= 2 * (open.end - open.start).min(NONCES_MAX / 2)
    }

    /// Makes room for the nonces up to this one's, and a stride more.
    pub fn open(&mut self, seat: Seat) {
        let window = &mut self.windows[seat.window];
        let first = window.first().min(seat.nonce);
        let width = (seat.nonce - first).min(NONCES_MAX);
        let end = seat.nonce.saturating_add(1 + (STRIDE_FACTOR * width).min(STRIDE_MAX));
        window.open = window.places[0].nonce..end.min(first.saturating_add(NONCES_MAX));
    }

    /// Whether this one's window has too many places, or reaches too far beyond its next nonce.
    pub fn is_overfull(&self, seat: Seat) -> bool {
        let window = &self.windows[seat.window];
        let span = window.next.map_or(0, |next| self.highest(seat).nonce.saturating_sub(next));
        let count = window.places.len();
        count > NONCES_MAX as usize || count > 1 && span >= NONCES_MAX
    }

    /// Has the rule look at a job again, unless later nonces rely on it.
    pub fn close_at(&mut self, seat: Seat) {
        if self.highest(seat) == seat {
            let open = &mut self.windows[seat.window].open;
            *open = open.start.min(seat.nonce)..seat.nonce;
        }
    }

    /// The seat with the highest nonce in this one's window.
    pub fn highest(&self, seat: Seat) -> Seat {
        let last = self.windows[seat.window].places.back().expect("a window is never empty");
        Seat { window: seat.window, nonce: last.nonce, serial: last.serial }
    }

    /// The seat of a copy, unless it has ended.
    pub fn seat_of(&self, sender: &Address, nonce: u64, source: Source) -> Option<Seat> {
        let index = self.of(sender)?;
        let window = &self.windows[index];
        let rivals = window.places.range(window.first_from(nonce)..);
        let place = rivals.take_while(|it| it.nonce == nonce).find(|it| it.source == source)?;
        Some(Seat { window: index, nonce, serial: place.serial })
    }

    /// Notes that a job's batch has a refusal for the nonce `missing`.
    pub fn note_refusal(&mut self, seat: Seat, missing: u64) {
        self.place(seat).expect("it has a place").hides_refusal = Some(missing);
    }

    /// Whether it is known to wait for a nonce that was refused in its batch and that no job has, or
    /// hides such a refusal while it is parked behind any gap.
    pub fn is_stranded(&mut self, seat: Seat) -> bool {
        let window = &mut self.windows[seat.window];
        let place = &window.places[window.find(seat).expect("it has a place")];
        let (Some(next), Some(missing)) = (window.next, place.hides_refusal) else { return false };
        next <= missing && !window.has(missing)
            || place.custody.is_parked() && seat.nonce > window.missing()
    }

    /// The seats that keep a refusal from their clients while their sender stands at a gap, highest first.
    pub fn hiding(&self, window: usize) -> Vec<Seat> {
        let places =
            self.windows[window].places.iter().rev().filter(|it| it.hides_refusal.is_some());
        let seats = places.map(|it| Seat { window, nonce: it.nonce, serial: it.serial });
        let gap = self.windows[window].gap();
        seats.take_while(|it| gap.is_some_and(|gap| gap < it.nonce)).collect()
    }

    /// Changes what a job is charged, and whether that counts in the backlog.
    pub fn charge(&mut self, seat: Seat, cost: Option<Cost>, is_queued: bool) {
        let window = &mut self.windows[seat.window];
        let at = window.find(seat).expect("it has a place");
        let place = &mut window.places[at];
        let (old, new) = (u64::from(place.cost.0), u64::from(cost.unwrap_or(place.cost).0));
        let queued = window.queued - old * u64::from(place.is_queued) + new * u64::from(is_queued);
        (place.cost, place.is_queued) = (cost.unwrap_or(place.cost), is_queued);
        window.cost = window.cost - old + new;
        self.total = self.total - old + new;
        self.stirred.extend(window.parked_from.map(|_| seat.window));
        self.backlog.set(&mut window.queued, queued);
    }

    /// Notes a sender's next nonce. Hands over the held jobs that no longer wait.
    pub fn advance(
        &mut self,
        window: usize,
        next: u64,
        now: Duration,
        mut ready: impl FnMut(Box<Job>),
    ) {
        let (index, window) = (window, &mut self.windows[window]);
        let before = window.next.replace(next);
        self.stirred.extend(window.parked_from.map(|_| index));
        if before != Some(next) && !planted::has(Bug::IgnoreProgress) {
            window.moved_at = now;
        }
        let from = window.first_from(before.unwrap_or(0).min(next));
        for place in window.places.range_mut(from..).take_while(|place| place.nonce <= next) {
            place.custody.release().into_iter().for_each(&mut ready);
            if place.nonce == next {
                break;
            }
        }
        // A run of nonces is released one by one.
        let held = |at: usize| window.places.get(from + at)?.custody.held();
        held(2).into_iter().for_each(Job::prefetch_parts);
        held(3).into_iter().for_each(prefetch);
        window.places.get(from + 4).into_iter().for_each(prefetch);
    }

    /// Takes a place away, and hands over the rival that waited behind it.
    pub fn remove(&mut self, seat: Seat, mut ready: impl FnMut(Box<Job>)) -> Option<Place> {
        let window = self.windows.get_mut(seat.window)?;
        let at = window.find(seat)?;
        let place = window.places.remove(at)?;
        if 4 * window.places.len().max(PLACES_KEPT) < window.places.capacity() {
            window.places.shrink_to(window.places.capacity() / 2);
        }
        let cost = u64::from(place.cost.0);
        let queued = window.queued - cost * u64::from(place.is_queued);
        window.cost -= cost;
        self.total -= cost;
        self.backlog.set(&mut window.queued, queued);
        let Some(first) = window.places.front() else {
            let hash = hash_of(&window.sender);
            let listed = self.by_sender.find_entry(hash, |index| *index as usize == seat.window);
            listed.expect("each window is listed").remove();
            self.windows.remove(seat.window);
            return Some(place);
        };
        window.waits_since = window.waits_since.max(first.came_at);
        if (window.first()..window.whole.end).contains(&seat.nonce) && !window.has(seat.nonce) {
            window.whole.end = seat.nonce;
        }
        self.stirred.extend(window.parked_from.map(|_| seat.window));
        if window.next == Some(seat.nonce) {
            let first = window.first_from(seat.nonce);
            let rival = window.places.get_mut(first).filter(|it| it.nonce == seat.nonce);
            rival.and_then(|rival| rival.custody.release()).into_iter().for_each(&mut ready);
        }
        Some(place)
    }

    pub fn waiting_before(&self, time: Duration) -> Vec<usize> {
        self.windows
            .iter()
            .filter(|(_, it)| it.waits_since < time)
            .map(|(index, _)| index)
            .collect()
    }

    /// In the windows that were shed, the jobs that came before `time`, with their later nonces. Highest first.
    pub fn shed_before(&self, time: Duration) -> Vec<(Seat, Cause)> {
        let mut seats = Vec::new();
        for (index, Window { places, .. }) in self.windows.iter().filter(|(_, it)| it.was_shed) {
            // A slow job that has had its turn is not kept waiting by a gap.
            let is_late = |it: &Place| it.came_at < time && it.cause == Cause::Overdue;
            if let Some(first) = places.iter().position(is_late) {
                seats.extend(self.highest_first(index).into_iter().take(places.len() - first));
            }
        }
        seats
    }

    /// A window's seats, each with its [`Place::cause`]. In this order, none is released by another's end.
    pub fn highest_first(&self, window: usize) -> Vec<(Seat, Cause)> {
        let places = self.windows[window].places.iter().rev();
        places.map(|it| (Seat { window, nonce: it.nonce, serial: it.serial }, it.cause)).collect()
    }

    pub fn tenants(&self) -> impl Iterator<Item = (Seat, Tenant)> {
        self.windows.iter().flat_map(|(window, Window { sender, places, .. })| {
            places.iter().map(move |&Place { nonce, serial, bytes, .. }| {
                let tenant = Tenant { sender: *sender, nonce, bytes: bytes as usize };
                (Seat { window, nonce, serial }, tenant)
            })
        })
    }

    pub fn seats_where(&self, is_wanted: impl Fn(Source) -> bool) -> Vec<Seat> {
        let mut seats = Vec::new();
        for (window, Window { places, .. }) in &self.windows {
            let wanted = places.iter().filter(|place| is_wanted(place.source));
            seats.extend(wanted.map(|it| Seat { window, nonce: it.nonce, serial: it.serial }));
        }
        seats
    }
}
