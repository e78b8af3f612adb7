//! From a gateway's message to a warm job.

use std::collections::VecDeque;
use std::mem::take;
use std::time::Duration;

use forewarn_protocol::cost::{Cost, Function, Tier};
use forewarn_protocol::planted::{self, Bug};
use forewarn_protocol::room::{Room, Shares, Tenant};
use forewarn_protocol::{ASK_INTERVAL, Forward, Hint, Hinting, Recall, Reply, Stranded, Upward};
use forewarn_types::wire::Wire;
use forewarn_types::{NodeId, Refusal, briefly, prefetch};
use forewarn_warm::Warmth;

use super::admission::{Cause, Outcome};
use super::job::{Job, Label, Parcel};
use super::parking::Parked;
use super::queue::Queue;
use super::windows::{Seat, Source};
use super::{Host, Leader, Prepared, Stage, Task};

/// Undecided transactions, their hints and their packs. A transaction is refused beyond the first
/// and loses its hint beyond the second. Beyond the third, which is by pool, it waits.
const BYTES_MAX: usize = 160 << 20;
const HINT_BYTES_MAX: usize = 96 << 20;
const PACK_BYTES_MAX: [usize; 2] = [96 << 20, 64 << 20];
/// A message in a burst is a few dozen kilobytes.
const SHARED_BYTES_MAX: usize = 128 << 10;
const PACK_BYTES_CROWDED: usize = 64 << 20;
/// A transaction's memory, besides its encoding and a copy of its input.
const OVERHEAD_BYTES: usize = 1024;
/// The least time between batches, and what each transaction adds, up to a limit. Signatures cost
/// half as much in a batch of 256 as in one of 16.
const BATCH_INTERVAL: Duration = Duration::from_micros(600);
const BATCH_INTERVAL_STEP: Duration = Duration::from_micros(7);
const BATCH_MAX: usize = 256;
/// The work that a pool may have been given and the executor has not reached, where no fair turn can
/// overtake it: seconds of the leader's capacity, and at least this much.
const DISPATCHED_SECONDS: f32 = 0.025;
const DISPATCHED_MIN: [u64; 2] = [256 * Cost::PAYMENT.0 as u64, 4096 * Cost::PAYMENT.0 as u64];
/// But a very slow leader gives out only so much, or the nonces that senders wait for grow overdue behind it.
const DISPATCHED_SECONDS_MAX: [f32; 2] = [0.5, f32::INFINITY];
/// A large job may take 3 MB whatever it was charged. So it counts for this at least, and 128 fill a share.
const DISPATCHED_LARGE_MIN: Cost = Cost(DISPATCHED_MIN[1] as u32 / 128);
/// Each pool has a share for its new jobs. This one is for large jobs that are warmed again.
const AGAIN: usize = 2;

#[derive(Default)]
pub(crate) struct Intake {
    pub queue: Queue,
    /// By pool: its jobs to warm again, and when its next batch is due.
    again: [VecDeque<(Box<Job>, Hint)>; 2],
    batch_due: [Duration; 2],
    /// By share: the cost that has been given to preparers.
    dispatched: [u64; 3],
    pub slow: VecDeque<Box<Job>>,
    rehearsing: usize,
    bytes: usize,
    room: Room<Seat>,
    hint_bytes: Shares,
    pub pack_bytes: [usize; 2],
    /// When an ordinary transaction last came.
    pub ordinary_at: Option<Duration>,
}

impl Intake {
    pub fn has_queued_payments(&self) -> bool {
        self.queue.lined_up(Tier::Ordinary.pool()) > 0
    }

    pub fn is_crowded(&self) -> bool {
        self.bytes > BYTES_MAX / 2 || self.pack_bytes.iter().sum::<usize>() > PACK_BYTES_CROWDED
    }

    /// Whether a job that must wait may keep its pack. Otherwise those that wait could stop their pool.
    pub fn has_room_to_hold(&self, label: &Label) -> bool {
        self.pack_bytes[label.pack_pool] <= PACK_BYTES_MAX[label.pack_pool] / 8 * 7
    }

    /// Counts a job's pack again, since attempts add to it.
    pub fn recount(&mut self, job: &mut Job) {
        let (bytes, Label { pack_bytes, pack_pool, .. }) = (job.pack_bytes(), &mut job.label);
        self.pack_bytes[*pack_pool] -= std::mem::replace(pack_bytes, bytes);
        self.pack_bytes[*pack_pool] += bytes;
    }

    /// Its transactions' memory, where 1 is crowded.
    pub fn fullness(&self) -> f32 {
        self.bytes as f32 / (BYTES_MAX / 2) as f32
    }

    pub fn is_empty(&self) -> bool {
        self.bytes + self.hint_bytes.total() + self.rehearsing == 0
            && self.pack_bytes == [0; 2]
            && self.dispatched == [0; 3]
            && self.queue.is_empty()
    }

    /// Counts a job in a share until its first attempt.
    pub fn dispatch(&mut self, label: &mut Label, share: usize) {
        let cost = if share == 0 { label.cost } else { label.cost.max(DISPATCHED_LARGE_MIN) };
        label.dispatched = Some((share, cost));
        self.dispatched[share] += u64::from(cost.0);
    }

    #[inline]
    pub fn leave_pool(&mut self, label: &mut Label) {
        if let Some((share, cost)) = label.dispatched.take() {
            self.dispatched[share] -= u64::from(cost.0);
        }
    }
}

impl Leader {
    /// Reports that the link to `node` has broken, so that nobody waits for a credit of its gateway's.
    pub fn link_broke(&mut self, node: NodeId) {
        self.origins.link_broke(node);
    }

    pub fn hear(&mut self, node: NodeId, message: Upward, host: &mut impl Host) {
        if message.round.term != self.options.term {
            return;
        }
        self.now = host.now();
        let epoch = self.origins.receive(node, message.round, message.sequence);
        if take(&mut self.origins.has_withdrawn) && !planted::has(Bug::KeepWithdrawn) {
            self.withdraw();
        }
        let (Some(epoch), is_halted) = (epoch, host.is_halted()) else { return };
        let source = |ticket| Source { node, epoch, ticket };
        // Witnesses are slices of their message. A few must not keep a long one in memory.
        let is_padded = message.bytes() > SHARED_BYTES_MAX;
        prefetch(&message.forwards[..]);
        self.windows.prefetch_senders(message.forwards.iter().map(|forward| &forward.sender));
        self.intake.queue.prefetch_unhinted(epoch, message.forwards.iter().map(|it| it.ticket));
        for forward in message.forwards {
            let (source, bytes) = (source(forward.ticket), 2 * forward.raw.len() + OVERHEAD_BYTES);
            if is_halted {
                self.turn_away(source, Cause::Halted);
            } else if !self.make_room(Tenant {
                sender: forward.sender,
                nonce: forward.nonce,
                bytes,
            }) {
                self.turn_away(source, Cause::Memory);
            } else {
                let name = forewarn_protocol::tags::name(message.round.boot, forward.tag);
                self.take_forward(source, name, forward, bytes, host);
            }
        }
        prefetch(&message.hints[..]);
        self.intake.queue.prefetch_unhinted(epoch, message.hints.iter().map(|(ticket, _)| *ticket));
        for (ticket, hint) in message.hints {
            self.take_hint(source(ticket), hint, is_padded);
        }
        for Stranded { ticket, sender, nonce, missing } in message.stranded {
            let Some(seat) = self.windows.seat_of(&sender, nonce, source(ticket)) else { continue };
            self.windows.note_refusal(seat, missing);
            if self.windows.is_stranded(seat) {
                self.end(seat, Outcome::Dropped(Cause::EarlierNonce));
            }
        }
        let is_new = self.now < self.began + ASK_INTERVAL;
        message.letters.into_iter().for_each(|letter| self.origins.relay(letter, is_new));
        for Recall { ticket, sender, nonce } in message.recalls {
            let Some(seat) = self.windows.seat_of(&sender, nonce, source(ticket)) else { continue };
            // A slow job that has had its turn ends by itself, however long its call waited.
            if self.windows.place(seat).is_some_and(|place| place.cause == Cause::Overdue) {
                self.origins.reply(source(ticket), Reply::Dropped(Refusal::Overloaded));
                self.end(seat, Outcome::Withdrawn);
            }
        }
    }

    fn make_room(&mut self, newcomer: Tenant) -> bool {
        let (bytes, tenants) = ((self.intake.bytes, BYTES_MAX), || self.windows.tenants());
        let (has_room, evicted) = self.intake.room.admit(newcomer, bytes, self.now, tenants);
        evicted.into_iter().for_each(|seat| self.end(seat, Outcome::Dropped(Cause::Memory)));
        has_room
    }

    fn take_forward(
        &mut self,
        source: Source,
        gateway: u64,
        forward: Forward,
        bytes: usize,
        host: &mut impl Host,
    ) {
        let Forward { sender, nonce, function, mut proof, hinting, raw, .. } = forward;
        let cost = self.guess(function);
        self.meter.arrive(cost);
        let seat = self.windows.enter(sender, nonce, source, (cost, bytes), self.now);
        self.locate(seat, 2, host);
        let Some(turn) = self.admit(seat) else { return };
        if cost.tier() == Tier::Ordinary {
            self.intake.ordinary_at = Some(self.now);
        }
        proof.take_if(|_| !self.wishes.hints || !self.origins.get(source.node).may_prove(self.now));
        self.intake.bytes += bytes;
        let label =
            Label { gateway, bytes, since: self.now, ..Label::new(source, sender, seat, cost) };
        let expects_hint = self.wishes.hints && hinting != Hinting::No;
        let parcel = briefly(|| {
            Box::new(Parcel { label, function, raw, proof, hint: Hint::default(), checked: None })
        });
        if self.must_park(seat, cost, host) {
            return self.park(Parked::new(parcel, expects_hint));
        } else if hinting == Hinting::IfAdmitted {
            return self.intake.queue.push_unasked(parcel, turn);
        }
        self.intake.queue.push(parcel, turn, expects_hint);
    }

    /// A slow job is charged only until its rehearsal, which takes nothing that payments need.
    fn guess(&self, function: Function) -> Cost {
        self.costs.guess(function).min(Tier::Slow.cost_min())
    }

    fn take_hint(&mut self, source: Source, mut hint: Hint, is_padded: bool) {
        let Some(slot) = self.intake.queue.claim(source.epoch, source.ticket, self.now) else {
            return;
        };
        let has_room = self.intake.hint_bytes.has_room(source.node, hint.bytes(), HINT_BYTES_MAX);
        self.origins.get(source.node).screen(&mut hint, has_room);
        self.intake.hint_bytes.add(source.node, hint.bytes());
        hint.maker = Some(source.node);
        if is_padded && !hint.witnesses.is_empty() {
            hint.witnesses = Wire::from_bytes(&hint.witnesses.to_bytes()).unwrap_or_default();
        }
        let label = &mut self.intake.queue.get(slot).0.label;
        self.tallies.end_stage(label, Stage::Unhinted, self.now);
        let (seat, cost) = (label.seat, hint.cost.min(Tier::Slow.cost_min()));
        let is_costlier = cost.0 > 2 * label.cost.0 || cost.tier() > label.cost.tier();
        let later_turn = is_costlier.then(|| self.charge(seat, cost)).flatten();
        let (parcel, turn) = self.intake.queue.get(slot);
        if let Some(later_turn) = later_turn {
            (parcel.label.cost, *turn) = (cost, later_turn);
        }
        (parcel.label.hint_bytes, parcel.hint) = (hint.bytes(), hint);
        self.intake.queue.line_up(slot);
    }

    /// Ends the copies whose round is over, and frees the queued ones' room for the new copies.
    fn withdraw(&mut self) {
        for seat in self.windows.seats_where(|source| !self.origins.is_live(source)) {
            self.end(seat, Outcome::Withdrawn);
        }
        if !planted::has(Bug::QueueWithdrawn) {
            let has_ended = |parcel: &Parcel| self.windows.place(parcel.label.seat).is_none();
            let ended = self.intake.queue.take_if(has_ended);
            ended.into_iter().for_each(|mut parcel| self.free_label(&mut parcel.label));
        }
    }

    /// Gives the preparers and the slow threads what they have room for.
    pub(crate) fn dispatch(&mut self, host: &mut impl Host) {
        self.unpark();
        let ask = |it: Source| self.origins.reply(it, Reply::Admitted);
        self.intake.queue.ask_for_hints(self.meter.capacity(), self.now, &mut self.tallies, ask);
        self.intake.queue.give_up_hints(self.now);
        for tier in [Tier::Ordinary, Tier::Large] {
            let again = self.take_again(tier);
            if !again.is_empty() {
                host.prepare(tier, again);
            }
            while let Some(batch) = self.next_batch(tier.pool()) {
                host.prepare(tier, batch);
            }
        }
        // A result can be megabytes, so none is made that the executor could not take.
        while self.intake.rehearsing < self.options.rehearsals_max
            && !self.intake.slow.is_empty()
            && !self.is_paused()
            && let Some(mut job) = self.intake.slow.pop_front()
        {
            if self.windows.place(job.label.seat).is_none() {
                self.free(&mut job);
                continue;
            }
            self.intake.rehearsing += 1;
            job.label.seen_at = self.pending.applied_through();
            host.rehearse(job);
        }
    }

    fn take_again(&mut self, tier: Tier) -> Vec<Task> {
        let mut tasks = Vec::new();
        while (tier == Tier::Ordinary || self.intake.dispatched[AGAIN] < DISPATCHED_MIN[1] / 2)
            && let Some((mut job, hint)) = self.intake.again[tier.pool()].pop_front()
        {
            if self.windows.place(job.label.seat).is_none() {
                self.free(&mut job);
                continue;
            } else if tier != Tier::Ordinary {
                self.intake.dispatch(&mut job.label, AGAIN);
            }
            let pin = self.pending.pin();
            (job.label.seen_at, job.label.pin) = (pin, Some(pin));
            tasks.push(Task::Again(job, hint));
        }
        tasks
    }

    fn next_batch(&mut self, pool: usize) -> Option<Vec<Task>> {
        let (waiting, dispatched) =
            (self.intake.queue.lined_up(pool), self.intake.dispatched[pool]);
        if waiting == 0 || self.intake.pack_bytes[pool] > PACK_BYTES_MAX[pool] {
            return None;
        }
        let work = |seconds: f32| (self.meter.capacity() * seconds) as u64;
        let most = DISPATCHED_MIN[pool]
            .clamp(work(DISPATCHED_SECONDS), work(DISPATCHED_SECONDS_MAX[pool]));
        let is_full_batch = waiting >= BATCH_MAX && 2 * dispatched < most;
        if dispatched >= most || self.now < self.intake.batch_due[pool] && !is_full_batch {
            return None;
        }
        let room = (most - dispatched).div_ceil(Cost::PAYMENT.0.into()) as usize;
        let count = waiting.min(BATCH_MAX).min(room);
        if pool == 0 {
            self.windows.prefetch(self.intake.queue.prefetch_line(pool, count).iter().copied());
        }
        let mut batch = Vec::with_capacity(count);
        while batch.len() < BATCH_MAX
            && self.intake.dispatched[pool] < most
            && let Some((mut parcel, is_unhinted)) = self.intake.queue.pop(pool)
        {
            let label = &mut parcel.label;
            if self.windows.place(label.seat).is_none() && !planted::has(Bug::QueueWithdrawn) {
                self.free_label(label);
                continue;
            }
            // A burst is admitted before any of it has run. Its first jobs may have shown what it costs.
            let cost = self.guess(parcel.function);
            if cost.tier().pool() > pool || pool > 0 && cost.0 > 2 * label.cost.0 {
                label.cost = cost;
                match self.charge(label.seat, cost) {
                    Some(turn) => self.intake.queue.push(parcel, turn, false),
                    None => self.free_label(label),
                }
                continue;
            }
            let pin = self.pending.pin();
            (label.seen_at, label.pin) = (pin, Some(pin));
            self.intake.dispatch(label, pool);
            self.tallies.unhinted += u64::from(is_unhinted);
            if is_unhinted {
                self.trim.late_hints += 1;
                self.origins.get(label.source.node).unhinted += u64::from(Cost::PAYMENT.0);
            }
            let stage = if is_unhinted { Stage::Unhinted } else { Stage::Queued };
            self.tallies.end_stage(label, stage, self.now);
            if !parcel.hint.keys.is_empty() {
                label.charged = self.origins.get(label.source.node).charge(&mut parcel.hint);
            }
            batch.push(Task::New(parcel));
        }
        self.intake.batch_due[pool] =
            self.now + BATCH_INTERVAL + BATCH_INTERVAL_STEP * batch.len() as u32;
        Some(batch)
    }

    /// [`Self::prepared`] for each.
    pub fn all_prepared(&mut self, all: Vec<Prepared>) {
        for prepared in &all {
            if let Prepared::Warm(job, _) = prepared {
                prefetch::<Job>(job);
            }
        }
        all.into_iter().for_each(|prepared| self.prepared(prepared));
    }

    /// Takes what a [`super::Preparer`] has made of a task.
    pub fn prepared(&mut self, prepared: Prepared) {
        let (mut job, tally) = match prepared {
            Prepared::Warm(job, tally) => (job, tally),
            Prepared::Spoiled(node) => return self.origins.get(node).spoiled(self.now),
            Prepared::Invalid(mut label, refusal) => {
                self.judge(&label, refusal, Vec::new());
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
                self.ready.push(job);
            }
            _ => self.ready.push(job),
        }
    }

    /// Admits a job under its true sender and nonce, since its follower named others.
    fn reseat(&mut self, job: &mut Job) {
        let Label { source, seat, cost, bytes, .. } = job.label;
        if self.windows.remove(seat, |job| self.ready.push_released(job)).is_some() {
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

    /// Has a job's values read afresh.
    pub(crate) fn warm_again(&mut self, mut job: Box<Job>) {
        job.drop_pack(&mut self.intake, &mut self.origins, &mut self.pending);
        self.intake.leave_pool(&mut job.label);
        self.intake.again[job.tier.pool()].push_back((job, Hint::default()));
    }

    /// Leaves a job's cold code until its turn. Read any sooner, it would be gone by then.
    fn put_off(&mut self, mut job: Box<Job>) {
        job.drop_pack(&mut self.intake, &mut self.origins, &mut self.pending);
        self.intake.leave_pool(&mut job.label);
        job.tier = job.tier.max(Tier::Large);
        job.label.cost = job.label.cost.max(Tier::Large.cost_min());
        match self.charge(job.label.seat, job.label.cost) {
            None => self.free(&mut job),
            Some(_) => self.ready.push(job),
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
            Some(_) if job.warmth != Warmth::OutOfTime => self.ready.push(job),
            Some(turn) => self.queue_again(job, turn),
        }
    }

    /// Has a job that was taken for a payment wait for its turn among its like.
    fn queue_again(&mut self, mut job: Box<Job>, turn: u64) {
        job.drop_pack(&mut self.intake, &mut self.origins, &mut self.pending);
        self.intake.leave_pool(&mut job.label);
        let Job { label, transaction, sender, .. } = *job;
        let (function, raw) = (Function::of(&transaction), transaction.raw.clone());
        let checked = Some(Box::new((transaction, sender)));
        let parcel = Parcel { label, function, raw, proof: None, hint: Hint::default(), checked };
        self.intake.queue.push(Box::new(parcel), turn, false);
    }

    /// Takes a job back from [`Host::rehearse`].
    pub fn rehearsed(&mut self, mut job: Box<Job>) {
        self.intake.rehearsing -= 1;
        let slow = job.slow.as_ref().expect("it was rehearsed");
        // A rehearsal that stops early measures nothing. Only another tier can show that the guess is old.
        if take(&mut job.is_guessed_slow)
            && slow.rehearsal.is_none()
            && slow.took < Tier::Large.time()
        {
            return self.move_down(job);
        }
        job.pack = Some(Default::default());
        self.ready.push(job);
    }

    fn move_down(&mut self, mut job: Box<Job>) {
        (job.tier, job.label.cost) = (Tier::Large, Tier::Large.cost_min());
        let Some(place) = self.windows.place(job.label.seat) else { return self.free(&mut job) };
        place.cause = Cause::Overdue;
        self.windows.charge(job.label.seat, Some(job.label.cost), true);
        self.warm_again(job);
    }

    /// Gives back all that a job holds, once it has ended.
    pub(crate) fn free(&mut self, job: &mut Job) {
        job.refund_hint(&mut self.origins);
        self.free_label(&mut job.label);
    }

    pub(crate) fn free_label(&mut self, label: &mut Label) {
        self.intake.bytes -= label.bytes;
        self.intake.hint_bytes.remove(label.source.node, label.hint_bytes);
        label.release_pack(&mut self.intake, &mut self.pending);
        self.intake.leave_pool(label);
    }

    /// Takes a transaction as from node 0, without the checks that precede execution. Public test
    /// suites have many that no client of ours could send.
    #[cfg(feature = "testing")]
    pub fn take_checked(
        &mut self,
        transaction: std::sync::Arc<forewarn_types::Transaction>,
        sender: alloy_primitives::Address,
        hint: Hint,
    ) {
        let round = forewarn_protocol::Round { term: self.options.term, boot: 0, number: 1 };
        let epoch = self.origins.receive(0, round, 0).expect("it is the first message");
        let (source, cost) = (Source { node: 0, epoch, ticket: 0 }, hint.cost);
        let seat = self.windows.enter(sender, transaction.nonce(), source, (cost, 0), self.now);
        let job = Job::new(Label::new(source, sender, seat, cost), transaction, sender);
        self.intake.again[job.tier.pool()].push_back((job, hint));
    }
}
