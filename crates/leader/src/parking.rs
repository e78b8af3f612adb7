//! Transactions that are admitted far behind a missing nonce. Nobody knows when that will come, and
//! their hints and packs would be stale by then. So they are *parked* in their windows as they came, and
//! cost only memory until the gap is near. So are those that a run has beyond its [pace](super::pace).

use std::cell::OnceCell;
use std::time::Duration;

use forewarn_protocol::cost::Cost;
use forewarn_types::{Key, KeyHash, Transaction};

use super::job::Parcel;
use super::windows::Seat;
use super::{Host, Leader};

/// Followers reorder a run by less than this much of what a leader is assumed to carry: 256 nonces.
const REORDERING: Duration = Duration::from_micros(6400);

pub(crate) struct Parked {
    pub parcel: Box<Parcel>,
    expects_hint: bool,
    /// Looked for at its first review, which few stay to see.
    deadline_ms: OnceCell<Option<u64>>,
}

impl Parked {
    pub fn new(parcel: Box<Parcel>, expects_hint: bool) -> Self {
        Self { parcel, expects_hint, deadline_ms: OnceCell::new() }
    }

    pub fn is_late(&self, unix_ms: u64) -> bool {
        let deadline_ms =
            self.deadline_ms.get_or_init(|| Transaction::deadline_of(&self.parcel.raw));
        deadline_ms.is_some_and(|deadline_ms| unix_ms > deadline_ms)
    }
}

impl Leader {
    /// How many nonces behind a missing one are warmed all the same.
    pub(crate) fn reach(&self) -> u64 {
        let payments = u64::from(self.options.capacity_assumed / Cost::PAYMENT.0);
        payments * REORDERING.as_micros() as u64 / 1_000_000
    }

    /// The same, but none amid refusals: their gaps stand for long, and what is behind one is refused next.
    fn reach_now(&self) -> u64 {
        if self.meter.is_refusing() { 0 } else { self.reach() }
    }

    /// Looks for the next nonce of a sender that has so many `jobs`. Its first job's turn would tell, but only
    /// after many more had been warmed.
    pub(crate) fn locate(&mut self, seat: Seat, jobs: usize, host: &mut impl Host) {
        let Some(key) = self.windows.unlocated(seat, jobs).map(Key::Account) else { return };
        if let Some(value) =
            self.pending.get(&key, KeyHash::of(&key)).cloned().or_else(|| host.resident(&key))
        {
            self.advance(seat.window, value.account().nonce);
        }
    }

    /// Of a job that has just been admitted.
    pub(crate) fn must_park(&mut self, seat: Seat, cost: Cost, host: &mut impl Host) -> bool {
        if self.reach_now() == 0 {
            self.locate(seat, 1, host);
        }
        let outruns = self.windows.outruns(seat, cost, self.meter.pace(&self.trim));
        let must_park = outruns || self.windows.must_park(seat, self.reach_now());
        if outruns || must_park {
            self.meter.note_paced();
        }
        must_park
    }

    pub(crate) fn park(&mut self, parked: Parked) {
        let seat = parked.parcel.label.seat;
        self.windows.park(seat, parked);
        self.plan_review(seat.window);
    }

    /// Queues those that their windows have reached.
    pub(crate) fn unpark(&mut self) {
        let pace = self.meter.pace(&self.trim);
        while let Some(parked) = self.windows.unpark(self.reach_now(), pace) {
            let Parked { mut parcel, expects_hint, .. } = *parked;
            self.trim.has_unparked = true;
            self.tallies.end_stage(&mut parcel.label, super::Stage::Ready, self.now);
            let turn = self.turn_of(&self.windows.ahead_of(parcel.label.seat), parcel.label.cost);
            match expects_hint {
                true => self.intake.queue.push_unasked(parcel, turn),
                false => self.intake.queue.push(parcel, turn, false),
            }
        }
    }
}
