//! The one overload rule, by sender.
//!
//! A transaction is admitted if its sender's share fits in the [`Meter`]. Two things keep a refusal
//! from stranding a busy sender's other nonces:
//!
//! - A nonce below one that is admitted is not refused for load, if the gap was counted in the share.
//!   No hash is given out across a gap that was not.
//! - Once a nonce is refused, the sender's later ones are refused too, until it is sent again.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem::{replace, take};
use std::time::Duration;

use alloy_primitives::Address;
use foldhash::HashMap;

use super::meter::Meter;
use crate::protocol::{Offer, Weight};

/// Undecided transactions of one sender, with the gaps between them.
pub(super) const SENDER_COUNT_MAX: u64 = 16_384;
/// A gap of up to this many nonces need not be counted: a sender's first few overtake each other.
const DISORDER: u64 = 8;
/// A transaction that outruns the ordinary tier weighs this many times what its gas said.
const OUTRUN_FACTOR: u16 = 16;
/// Large transactions are assumed to be this many times slower for their weight: they have fewer
/// threads, and no programs.
const LARGE_SLOWER: u32 = 4;
/// Undecided transactions in all.
const COUNT_MAX: usize = 150_000;
/// Refused senders are remembered in two generations of this many.
const SHED_MAX: usize = 100_000;
/// How long a refusal turns later nonces away unseen. It may have been of a copy that was applied.
const SHED_FOR: Duration = Duration::from_secs(1);
/// How far beyond its lowest undecided nonce a sender that is sending again may go. Each refused
/// transaction may have a timer of its own, so they come in any order.
const RESENT_DISORDER: u64 = 1024;
/// For how long after it sent a refused nonce again a sender is expected to send the others too.
const RESENDS_FOR: Duration = Duration::from_secs(2);
/// A sender's transactions queue behind others' for this many times as long as its own will take.
const BUSY_PENALTY: f32 = 2.0;

/// Why a transaction is refused as overloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Backlog,
    EarlierNonce,
    Memory,
    Holds,
    Lane,
    Slow,
    Halted,
}

impl Cause {
    /// Their labels in the metrics, in order.
    pub const NAMES: [&str; 7] =
        ["backlog", "earlier_nonce", "memory", "holds", "lane", "slow", "halted"];
}

/// A sender with undecided transactions.
struct Sender {
    count: u64,
    /// Of its ordinary transactions, and of its large ones.
    weights: [u64; 2],
    /// The lowest nonce that is undecided, as far as is known, and the highest.
    low: u64,
    top: u64,
    /// The nonces, gaps included, that its share was last found to have room for.
    span: u64,
    /// The highest nonce whose client may have its hash.
    hashed: u64,
    /// Each one's nonce, in order. Most senders have one transaction, so it is empty until a second.
    nonces: VecDeque<u64>,
}

impl Sender {
    /// Counts a gap of so many nonces in its share, if there is room. Returns whether it is counted.
    fn count_gap(&mut self, gap: u64, weight: u64, meter: &Meter) -> bool {
        let is_counted = gap < self.span.max(DISORDER)
            || gap < SENDER_COUNT_MAX && meter.has_room((gap + 1) * weight);
        if is_counted {
            self.span = self.span.max(gap + 1);
        }
        is_counted
    }
}

/// The nonces of one sender that were refused for load.
#[derive(Clone, Copy)]
struct Shed {
    /// The lowest that has not been admitted since.
    next: u64,
    last: u64,
    is_resending: bool,
    at: Duration,
    resent_at: Option<Duration>,
}

impl Shed {
    fn resends(&self, now: Duration) -> bool {
        self.resent_at.is_some_and(|at| now < at + RESENDS_FOR)
    }
}

/// An admitted transaction's place in the books. It must be given to [`Admission::finish`].
#[derive(Debug)]
pub struct Admitted {
    pub offer: Offer,
    /// Whether it counts in the backlog. One that waits for its sender or its contract does not.
    is_metered: bool,
    /// When the fair queue would serve it.
    pub(super) turn: Duration,
}

impl Admitted {
    fn class(&self) -> usize {
        self.offer.weight.is_large().into()
    }

    fn weight(&self) -> u64 {
        self.offer.weight.0.into()
    }
}

pub(super) struct Admission {
    /// For ordinary transactions, and for large ones.
    pub meters: [Meter; 2],
    senders: HashMap<Address, Sender>,
    count: usize,
    /// The newer generation first.
    shed: [HashMap<Address, Shed>; 2],
}

impl Admission {
    pub fn new(capacity: u32, capacity_assumed: u32) -> Self {
        Self {
            meters: [
                Meter::new(capacity, capacity_assumed),
                Meter::new(0, capacity_assumed / LARGE_SLOWER),
            ],
            senders: HashMap::default(),
            count: 0,
            shed: Default::default(),
        }
    }

    pub fn admit(&mut self, offer: Offer, now: Duration) -> Result<Admitted, Cause> {
        let (class, weight) = (usize::from(offer.weight.is_large()), u64::from(offer.weight.0));
        let mut sender = self.senders.get_mut(&offer.sender);
        if let Some(sender) = sender.as_mut().filter(|sender| offer.nonce < sender.low) {
            sender.count_gap(sender.top - offer.nonce, weight, &self.meters[class]);
        }
        let sender = sender.as_deref();
        let count = sender.map_or(1, |sender| sender.count + 1);
        if self.count >= COUNT_MAX || count > 2 * SENDER_COUNT_MAX {
            return Err(Cause::Memory);
        }
        // Twice the span leaves room for copies and rivals.
        let is_waited_for =
            sender.is_some_and(|it| offer.nonce < it.top && count <= 2 * it.span + DISORDER);
        let mut judged_span = None;
        if !offer.patient && !is_waited_for {
            // The nonces in between will have to be taken, and are likely to be as heavy.
            let above = sender.filter(|sender| offer.nonce >= sender.top);
            let span = above.map_or(1, |it| (offer.nonce - it.low).saturating_add(1)).max(count);
            judged_span = above.map(|_| span);
            let share = sender.map_or(weight, |sender| {
                (sender.weights[class] + weight).saturating_mul(span) / count
            });
            if self.follows_refusal(&offer, now) {
                return Err(Cause::EarlierNonce);
            } else if span > SENDER_COUNT_MAX || !self.meters[class].has_room(share) {
                return Err(Cause::Backlog);
            }
        }
        if let Some(shed) = self.shed_of(&offer.sender) {
            if offer.nonce <= shed.last && (offer.nonce == shed.next || shed.resends(now)) {
                (shed.at, shed.resent_at) = (now, Some(now));
            }
            if offer.nonce >= shed.next {
                (shed.next, shed.is_resending) = (offer.nonce.saturating_add(1), true);
            }
        }
        Ok(self.book(offer, judged_span, now))
    }

    /// Books a transaction without asking.
    pub fn enter(&mut self, offer: Offer, now: Duration) -> Admitted {
        self.book(offer, None, now)
    }

    fn book(&mut self, offer: Offer, judged_span: Option<u64>, now: Duration) -> Admitted {
        let mut admitted = Admitted { offer, is_metered: true, turn: now };
        let (class, weight, nonce) = (admitted.class(), admitted.weight(), offer.nonce);
        let (count, weights, hashed, nonces) = Default::default();
        let new = Sender { count, weights, low: nonce, top: nonce, span: 1, hashed, nonces };
        let sender = self.senders.entry(offer.sender).or_insert(new);
        if sender.count > 0 {
            if sender.nonces.is_empty() {
                sender.nonces.push_back(sender.low);
            }
            sender.nonces.insert(sender.nonces.partition_point(|it| *it <= nonce), nonce);
            let own_delay = sender.weights[class] as f32 / self.meters[class].calm_capacity();
            admitted.turn += Duration::from_secs_f32(BUSY_PENALTY * own_delay);
        }
        (sender.low, sender.top) = (sender.low.min(nonce), sender.top.max(nonce));
        if let Some(span) = judged_span {
            sender.span = span;
        } else if offer.patient {
            // An earlier leader may have counted any gap.
            (sender.span, sender.hashed) = (SENDER_COUNT_MAX, sender.hashed.max(nonce));
        }
        sender.count += 1;
        sender.weights[class] += weight;
        self.count += 1;
        self.meters[class].enter(weight);
        admitted
    }

    /// Whether a held transaction's client may have its hash: if so, the nonces from `expected` on
    /// will not be refused for load.
    pub fn promise(&mut self, offer: &Offer, expected: u64) -> bool {
        let sender = self.senders.get_mut(&offer.sender).expect("it has a transaction");
        let meter = &self.meters[usize::from(offer.weight.is_large())];
        let gap = offer.nonce.saturating_sub(expected);
        let is_counted = sender.count_gap(gap, offer.weight.0.into(), meter);
        if is_counted {
            sender.hashed = sender.hashed.max(offer.nonce);
        }
        is_counted
    }

    /// Whether a later nonce, whose client may have its hash, waits for this one.
    pub fn is_relied_on(&self, offer: &Offer) -> bool {
        self.senders.get(&offer.sender).is_some_and(|sender| offer.nonce < sender.hashed)
    }

    /// Moves a transaction that has proved costly among the large ones, where it delays no payment.
    /// Returns whether they have room for it.
    pub fn reweigh(&mut self, admitted: &mut Admitted, now: Duration) -> bool {
        let weight = admitted.offer.weight.0.saturating_mul(OUTRUN_FACTOR);
        let offer = Offer { weight: Weight(weight.max(Weight::LARGE_MIN.0)), ..admitted.offer };
        let has_room = self.meters[1].has_room(offer.weight.0.into());
        let mut lighter = replace(admitted, self.enter(offer, now));
        self.finish(&mut lighter, false);
        has_room
    }

    /// Takes a transaction out of the backlog. It still counts in its sender's share.
    pub fn set_aside(&mut self, admitted: &mut Admitted) {
        if take(&mut admitted.is_metered) {
            self.meters[admitted.class()].leave(admitted.weight());
        }
    }

    /// `is_served` if the executor gave it a verdict. What is shed or withdrawn proves no capacity.
    pub fn finish(&mut self, admitted: &mut Admitted, is_served: bool) {
        self.set_aside(admitted);
        let (class, weight) = (admitted.class(), admitted.weight());
        self.count -= 1;
        let Entry::Occupied(mut entry) = self.senders.entry(admitted.offer.sender) else {
            unreachable!("a sender is listed while it has a transaction")
        };
        let sender = entry.get_mut();
        sender.count -= 1;
        sender.nonces.remove(sender.nonces.partition_point(|it| *it < admitted.offer.nonce));
        sender.weights[class] -= weight;
        if is_served {
            self.meters[class].complete(weight);
            sender.low = admitted.offer.nonce.clamp(sender.low, sender.top);
        }
        if sender.count == 0 {
            entry.remove();
        }
    }

    /// Notes a refusal for load. Every one must come here.
    pub fn shed(&mut self, offer: &Offer, cause: Cause, now: Duration) {
        self.meters[usize::from(offer.weight.is_large())].refuse_if(cause == Cause::Backlog);
        // Its gateway offers it again.
        if offer.patient {
            return;
        }
        let nonce = offer.nonce;
        match self.shed_of(&offer.sender) {
            Some(shed) if cause == Cause::EarlierNonce => shed.last = shed.last.max(nonce),
            Some(shed) => {
                let next = if shed.next > shed.last { nonce } else { shed.next.min(nonce) };
                *shed = Shed {
                    next,
                    last: shed.last.max(nonce),
                    is_resending: false,
                    at: now,
                    ..*shed
                };
            }
            None => {
                if self.shed[0].len() >= SHED_MAX {
                    self.shed.swap(0, 1);
                    self.shed[0].clear();
                }
                let shed = Shed {
                    next: nonce,
                    last: nonce,
                    is_resending: false,
                    at: now,
                    resent_at: None,
                };
                self.shed[0].insert(offer.sender, shed);
            }
        }
    }

    /// Whether the nonce that a sender's held transactions wait for may have been refused, with no
    /// sign that it will be sent again.
    pub fn has_shed(&mut self, sender: &Address, expected: u64, now: Duration) -> bool {
        self.shed_of(sender).is_some_and(|shed| expected <= shed.last && !shed.resends(now))
    }

    /// The executor has found that a sender is still waiting for `expected`, which was refused.
    pub fn confirm_shed(&mut self, sender: &Address, expected: u64, now: Duration) {
        if let Some(shed) = self.shed_of(sender) {
            *shed = Shed { next: expected, is_resending: false, at: now, ..*shed };
        }
    }

    /// Whether the nonce that a sender's held transactions wait for is admitted, and on its way.
    pub fn is_coming(&self, sender: &Address, expected: u64) -> bool {
        self.senders.get(sender).is_some_and(|it| it.nonces.binary_search(&expected).is_ok())
    }

    /// The number of a sender's undecided transactions.
    pub fn count_of(&self, sender: &Address) -> u64 {
        self.senders.get(sender).map_or(0, |sender| sender.count)
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0 && self.senders.is_empty() && self.meters.iter().all(Meter::is_empty)
    }

    fn follows_refusal(&mut self, offer: &Offer, now: Duration) -> bool {
        let Some(&mut shed) = self.shed_of(&offer.sender) else { return false };
        let mut reach = shed.next;
        if shed.is_resending {
            let low = self.senders.get(&offer.sender).map_or(shed.next, |sender| sender.low);
            reach = reach.max(low.saturating_add(RESENT_DISORDER));
        }
        shed.next <= shed.last && now < shed.at + SHED_FOR && offer.nonce > reach
    }

    /// Also moves it to the newer generation, so that a busy sender is not forgotten.
    fn shed_of(&mut self, sender: &Address) -> Option<&mut Shed> {
        let [newer, older] = &mut self.shed;
        if !older.is_empty() {
            newer.extend(older.remove_entry(sender));
        }
        newer.get_mut(sender)
    }
}
