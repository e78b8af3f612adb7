//! The part of a leader that decides what runs when, and what is refused for load. It alone talks to gateways.
//!
//! A job is its own from the gateway's message until it is warm. It then lends the job to the executor, and takes
//! it back if it could not run. It has no uncommitted state, but for each sender's next nonce.

mod backlog;
mod custody;
mod dispatch;
mod flight;
mod intake;
mod lending;
mod meter;
mod origins;
mod overdue;
mod pace;
mod pins;
mod queue;
mod routing;
mod rule;
mod waiting;
mod windows;

use std::time::Duration;

use foldhash::HashMap;
use forewarn_protocol::Wishes;
use forewarn_protocol::cost::Costs;
use forewarn_types::{Key, Value, Warming};
use forewarn_warm::Lessons;

use self::flight::Flight;
use self::intake::Intake;
pub use self::meter::CAPACITY_ASSUMED;
use self::meter::Meter;
use self::origins::Origins;
use self::pace::Trim;
use self::rule::Outcome;
use self::waiting::Reviews;
use self::windows::Windows;
use crate::exchange::{Load, Order, Seat, Source, Turn};
use crate::tallies::{SAMPLE_INTERVAL, Tallies};
use crate::{AdmissionHost, Options};

const REPLY_INTERVAL: Duration = Duration::from_micros(700);
/// Gateways hear of the backlog's length in these units. Between beacons they hear only of whole steps, and
/// of its end, since each change costs a message to each.
const LINE_UNIT_MS: u16 = 4;
const LINE_STEP_MS: u16 = 64;
const BEACON_INTERVAL: Duration = Duration::from_millis(100);

/// Gives an account's newest value, committed or not, if that is in memory.
pub(crate) trait Look: FnMut(&Key) -> Option<Value> {}

impl<T: FnMut(&Key) -> Option<Value>> Look for T {}

pub(crate) struct Admission {
    /// Its next batch.
    pub orders: Vec<Order>,
    pub now: Duration,
    options: Options,
    origins: Origins,
    windows: Windows,
    intake: Intake,
    reviews: Reviews,
    /// Jobs that ended while the executor had them, and have not come back. Each with its outcome, until that is certain.
    recalled: HashMap<Seat, Option<(Source, Outcome)>>,
    meter: Meter,
    trim: Trim,
    flight: Flight,
    costs: Costs,
    /// The executor's last.
    turn: Turn,
    /// The block whose state the cache holds.
    applied: u64,
    /// See [`Load::quiet_at`].
    quiet_at: Duration,
    wishes: Wishes,
    began: Duration,
    replied_at: Duration,
    sampled_at: Duration,
    swept_at: Duration,
    beacon_due: Duration,
    tallies: Tallies,
}

impl Admission {
    pub fn new(options: Options, lessons: &Lessons, now: Duration) -> Self {
        Self {
            orders: Vec::new(),
            now,
            options,
            origins: Origins::new(lessons.tries.clone()),
            windows: Windows::default(),
            intake: Intake::default(),
            reviews: Reviews::default(),
            recalled: HashMap::default(),
            meter: Meter::new(options.capacity, options.capacity_assumed),
            trim: Trim::default(),
            flight: Flight::new(options.capacity_assumed),
            costs: lessons.costs.clone(),
            turn: Turn::default(),
            applied: options.head,
            quiet_at: Duration::ZERO,
            wishes: Wishes { hints: options.warming == Warming::Hints, ..Wishes::default() },
            began: now,
            replied_at: now,
            sampled_at: now,
            swept_at: now,
            beacon_due: now,
            tallies: Tallies::default(),
        }
    }

    /// Whether it has no transaction, and all its room back.
    pub fn is_empty(&self) -> bool {
        self.windows.is_empty()
            && self.intake.is_empty()
            && self.recalled.is_empty()
            && !self.has_orders()
    }

    /// Other than the load, which every turn tells.
    pub fn has_orders(&self) -> bool {
        self.orders.iter().any(|order| !matches!(order, Order::Load(_)))
    }

    pub fn is_busy(&self) -> bool {
        self.windows.backlog() > 0 || self.intake.queue.has_pile() || self.origins.has_replies
    }

    /// Ends the waits that have lasted for too long.
    pub fn begin_turn(&mut self, now: Duration) {
        self.now = now;
        self.review_waiting();
        self.end_overdue();
        self.tell_load();
    }

    /// Hands out work, and notes how busy the leader is.
    pub fn end_turn(&mut self, host: &mut impl AdmissionHost) {
        self.dispatch(host);
        let Turn { could_work, has_worked, .. } = self.turn;
        let has_slack = could_work && !has_worked && !self.intake.has_queued_payments();
        if self.meter.take_shut_out() {
            self.pile_up();
        }
        self.meter.note_turn(self.windows.backlog(), has_slack, self.intake.queue.has_pile());
        self.trim.note_turn(has_slack, !could_work);
        self.tell_load();
    }

    fn tell_load(&mut self) {
        self.orders.push(Order::Load(Load {
            line: self.meter.time_of(self.windows.backlog()),
            is_busy: self.is_busy(),
            is_flight_full: self.flight.is_full(self.now),
            quiet_at: self.quiet_at,
        }));
    }

    /// The cache now holds the state after block `number`.
    pub fn applied(&mut self, number: u64) {
        self.applied = number;
        self.orders.push(Order::Applied { number, pinned: self.intake.pins.blocks() });
    }

    /// Sends the replies, and a beacon to every gateway when its time comes or the wishes change.
    pub fn write_to_gateways(&mut self, host: &mut impl AdmissionHost) {
        let (elapsed, backlog) = (self.now - self.sampled_at, self.windows.backlog());
        if elapsed >= SAMPLE_INTERVAL {
            self.sampled_at = self.now;
            self.meter.sample(backlog, self.windows.firsts(), elapsed);
            self.trim.sample(&self.flight, self.meter.has_flooders());
            self.origins.refill(elapsed);
            self.tallies.queue_delay.set(self.meter.time_of(backlog));
        }
        if elapsed >= SAMPLE_INTERVAL || self.windows.is_empty() {
            self.tallies.publish();
        }
        if self.now < self.replied_at + REPLY_INTERVAL && self.now < self.beacon_due {
            return;
        }
        let before = self.wishes;
        self.wishes.is_wary = self.meter.is_wary(backlog);
        let line_ms = self.meter.time_of(backlog).as_millis().try_into().unwrap_or(u16::MAX);
        let is_beacon = self.now >= self.beacon_due;
        if is_beacon || backlog == 0 || line_ms / LINE_STEP_MS != before.line_ms / LINE_STEP_MS {
            self.wishes.line_ms = line_ms / LINE_UNIT_MS * LINE_UNIT_MS;
        }
        if is_beacon {
            self.beacon_due = self.now + BEACON_INTERVAL;
            self.wishes.capacity = self.meter.calm_capacity() as u32;
            self.wishes.witness_bits = host.witness_bits().filter(|_| self.wishes.hints);
            self.wishes.horizon = host.horizon();
            self.wishes.head = self.applied;
        }
        let mut receivers = self.origins.take_owed();
        if is_beacon || self.wishes != before {
            receivers.extend(host.members());
            receivers.sort_unstable();
            receivers.dedup();
        }
        for node in receivers {
            self.replied_at = self.now;
            self.origins.write(node, self.options.term, self.wishes, |it| host.send(node, it));
        }
    }
}
