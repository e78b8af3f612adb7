//! Where a job goes when it comes back from a preparer or a slow thread, or could not run at its turn.

use std::mem::take;

use forewarn_protocol::Hint;
use forewarn_protocol::cost::{Function, Tier};
use forewarn_types::prefetch;
use forewarn_warm::{Warmth, are_many_codes};

use super::Admission;
use super::rule::Outcome;
use crate::Prepared;
use crate::exchange::{Cause, Order};
use crate::forecast::Forecast;
use crate::job::{Job, Label, Parcel, SLOW_QUEUED_MAX};
use crate::tallies::Stage;

const REHEARSALS_MAX: u8 = 3;

impl Admission {
    /// [`Self::prepared`] for each.
    pub fn all_prepared(&mut self, all: Vec<Prepared>) {
        let jobs = all
            .iter()
            .filter_map(|it| if let Prepared::Warm(job, _) = it { Some(job) } else { None });
        jobs.clone().for_each(|job| prefetch::<Job>(job));
        self.windows.prefetch(jobs.clone().map(|job| job.label.seat));
        self.windows.prefetch_senders(jobs.map(|job| &job.sender));
        all.into_iter().for_each(|prepared| self.prepared(prepared));
    }

    /// Takes what a [`crate::Preparer`] has made of a task.
    pub fn prepared(&mut self, prepared: Prepared) {
        let (mut job, tally) = match prepared {
            Prepared::Warm(job, tally) => (job, tally),
            Prepared::Spoiled(node) => return self.origins.get(node).spoiled(self.now),
            Prepared::Invalid(mut label, refusal) => {
                if self.windows.place(label.seat).is_some() {
                    self.orders.push(Order::Judge(label.source, refusal));
                    self.end(label.seat, Outcome::Judged);
                }
                if label.charged > 0 {
                    self.origins.get(label.source.node).refund(label.charged);
                }
                return self.free_label(&mut label);
            }
        };
        self.tallies.end_stage(&mut job.label, Stage::Preparing, self.now);
        self.intake.hint_bytes.remove(job.label.source.node, take(&mut job.label.hint_bytes));
        job.label.pack_pool = job.tier.pool();
        self.intake.pack_bytes[job.label.pack_pool] += job.label.pack_bytes;
        let charged = take(&mut job.label.charged);
        if charged + tally.hinted + tally.witnessed + tally.doubted > 0 {
            self.origins.get(job.label.source.node).warmed(charged, tally);
        }
        if (job.label.sender, job.label.seat.nonce) != (job.sender, job.nonce) {
            self.reseat(&mut job);
        }
        match (job.warmth, job.tier) {
            (Warmth::ColdCode, _) => self.put_off(job),
            (Warmth::OutOfTime, Tier::Ordinary) => self.move_up(job),
            (Warmth::OutOfTime, _) => {
                // The executor still checks its nonce and its funds first.
                job.tier = Tier::Slow;
                self.lend(job, Order::Run);
            }
            _ => self.lend(job, Order::Run),
        }
    }

    /// Admits a job under its true sender and nonce, since its follower named others.
    fn reseat(&mut self, job: &mut Job) {
        let Label { source, seat, cost, bytes, .. } = job.label;
        if self.windows.remove(seat, |job| self.orders.push(Order::Release(job))).is_some() {
            let seat = self.windows.enter(
                job.sender,
                job.transaction.nonce(),
                source,
                (cost, bytes),
                self.now,
            );
            (job.label.sender, job.label.seat) = (job.sender, seat);
            self.admit(seat);
        }
    }

    /// Warms a job again, and with it the sender's next ones that would be as cold.
    pub(crate) fn cool(&mut self, mut job: Box<Job>, lacks_code: bool, fresh_from: u64) {
        let mut successors = self.take_cold(job.label.seat.window, lacks_code, fresh_from);
        for job in successors.iter_mut().chain([&mut job]) {
            if lacks_code && are_many_codes(job.codes) {
                job.tier = job.tier.max(Tier::Large);
            }
        }
        job.stalls += 1;
        if job.stalls > job.tier.passes_max() {
            self.move_up(job)
        } else {
            self.warm_again(job)
        }
        successors.into_iter().for_each(|job| self.warm_again(job));
    }

    /// Has a job's values read afresh.
    fn warm_again(&mut self, mut job: Box<Job>) {
        self.intake.drop_pack(&mut job, &mut self.origins);
        self.intake.leave_pool(&mut job.label);
        self.intake.again[job.tier.pool()].push_back((job, Hint::default()));
    }

    /// Leaves a job's cold code until its turn. Read any sooner, it would be gone by then.
    fn put_off(&mut self, mut job: Box<Job>) {
        self.intake.drop_pack(&mut job, &mut self.origins);
        self.intake.leave_pool(&mut job.label);
        job.tier = job.tier.max(Tier::Large);
        job.label.cost = job.label.cost.max(Tier::Large.cost_min());
        match self.charge(job.label.seat, job.label.cost) {
            None => self.free(&mut job),
            Some(_) => self.lend(job, Order::Run),
        }
    }

    /// Moves a job that has used up its tier's time, or its tier's waits, to the next.
    pub(crate) fn move_up(&mut self, mut job: Box<Job>) {
        (job.tier, job.stalls) = (job.tier.next(), 0);
        if job.tier == Tier::Slow {
            return self.rehearse(job);
        }
        job.label.cost = job.label.cost.max(job.tier.cost_min());
        match self.charge(job.label.seat, job.label.cost) {
            None => self.free(&mut job),
            // Only the executor ran out, and the values that it had are still the likeliest.
            Some(_) if job.warmth != Warmth::OutOfTime => self.lend(job, Order::Run),
            Some(turn) => self.queue_again(job, turn),
        }
    }

    /// Has a job that was taken for a payment wait for its turn among its like.
    fn queue_again(&mut self, mut job: Box<Job>, turn: u64) {
        self.intake.drop_pack(&mut job, &mut self.origins);
        self.intake.leave_pool(&mut job.label);
        let Job { label, transaction, sender, .. } = *job;
        let (function, raw) = (Function::of(&transaction), transaction.raw.clone());
        let checked = Some(Box::new((transaction, sender)));
        let parcel = Parcel { label, function, raw, proof: None, hint: Hint::default(), checked };
        self.intake.queue.push(Box::new(parcel), turn, false);
    }

    /// Has a slow job rehearsed, unless it has been often enough.
    fn rehearse(&mut self, mut job: Box<Job>) {
        let slow = job.slow.get_or_insert_default();
        // They spare the rehearsal its reads, one after another, and are checked with the rest.
        if let Forecast::Values(values) | Forecast::Ahead(values, _) = &mut job.forecast {
            values.drain().for_each(|(key, value)| _ = slow.known.entry(key).or_insert(value));
        }
        let is_stuck = slow.rehearsals >= REHEARSALS_MAX;
        if is_stuck {
            slow.stuck_since.get_or_insert(self.now);
        } else if self.intake.slow.len() >= SLOW_QUEUED_MAX {
            return self.shed(job, Cause::Slow);
        }
        self.intake.drop_pack(&mut job, &mut self.origins);
        self.set_aside(job.label.seat);
        self.windows.place(job.label.seat).expect("it has just had its turn").cause =
            job.slow_cause();
        if is_stuck { self.lend(job, Order::Stuck) } else { self.intake.slow.push_back(job) }
    }

    /// Takes a job back from [`crate::AdmissionHost::rehearse`].
    pub fn rehearsed(&mut self, mut job: Box<Job>) {
        self.intake.rehearsing -= 1;
        let slow = job.slow.as_ref().expect("it was rehearsed");
        // A rehearsal that stops early measures nothing. Only another tier can show that the guess is old.
        if take(&mut job.is_guessed_slow)
            && !matches!(job.forecast, Forecast::Slow(_))
            && slow.took < Tier::Large.time()
        {
            return self.move_down(job);
        }
        self.lend(job, Order::Run);
    }

    fn move_down(&mut self, mut job: Box<Job>) {
        (job.tier, job.label.cost) = (Tier::Large, Tier::Large.cost_min());
        let Some(place) = self.windows.place(job.label.seat) else { return self.free(&mut job) };
        place.cause = Cause::Overdue;
        self.windows.charge(job.label.seat, Some(job.label.cost), true);
        self.warm_again(job);
    }
}
