//! The executor's thread. It feeds the [`Executor`], lends it the cache, and decides when a block
//! ends.

use std::collections::VecDeque;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use alloy_consensus::Transaction as _;
use alloy_primitives::B256;
use crossbeam_channel::Receiver;
use foldhash::HashMap;
use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_evm::{Rehearsal, Unavailable};
use forewarn_speculation::Call;
use forewarn_state::Use;
use forewarn_types::{
    Key, Niceness, Refusal, Value, Warming, WitnessRequest, prefetch, process_cpu_time,
    thread_cpu_time,
};
use metrics::{Counter, Gauge, counter, gauge};

use crate::admission::{Class, Flow, Relief};
use crate::executor::{Cut, Executor, Host, Miss, Ticket};
use crate::job::Notes;
use crate::outlet::Batch;
use crate::protocol::{Form, Message, Reply};
use crate::sealer::{Chores, Sealers};
use crate::slump::{Sample, Slump};
use crate::strain::Strain;
use crate::trust::Trust;
use crate::warmer::Ready;
use crate::witnesses::{Demand, is_saturated, urgency_of_sums};
use crate::{Cluster, Shared};

/// The least time between blocks. Every block costs each node a write, an fsync and several
/// wake-ups, whatever it holds. After a quiet spell a block is cut at once.
const BLOCK_INTERVAL: Duration = Duration::from_millis(3);
/// Each transaction lengthens it by this, up to a limit, because in a burst CPU is scarcer than
/// milliseconds: a block lasts 4 ms at 20,000 a second, and 7.5 ms at 60,000.
const BLOCK_INTERVAL_STEP: Duration = Duration::from_micros(10);
const BLOCK_INTERVAL_MAX: Duration = Duration::from_millis(14);
/// Execution pauses while an unapplied block is older than this, which bounds uncommitted state
/// and moves the wait to admission.
const UNAPPLIED_AGE_MAX: Duration = Duration::from_millis(100);
/// Refusals that may wait for a commit before execution pauses.
const REFUSALS_WAITING_MAX: usize = 8192;
/// About 50 ms of a burst. A candidate that has waited longer reads the cache, not its pack.
const REMEMBERED_KEYS: usize = 12_000;
const BEACON_INTERVAL: Duration = Duration::from_millis(100);
/// Under load the executor naps between bursts, so that nobody pays to wake it.
const NAP: Duration = Duration::from_micros(100);
const IDLE_WAIT: Duration = Duration::from_millis(10);
/// How long the executor works before it looks at its inputs and its open block again.
const TURN: Duration = Duration::from_micros(250);
/// Warm jobs that wait for an executor that is too busy to start its own reads.
const DELEGATING_BACKLOG: usize = 16;
/// Contracts whose code the executor keeps at hand.
const CODES_MAX: usize = 256;
/// Times that a transaction is warmed as wide before it is refused: its keys keep changing.
const WIDE_ROUNDS_MAX: u8 = 4;

pub(crate) enum Input {
    /// From admission, by way of a warmer.
    Warmed(Ready),
    /// Sent back to a warmer, and now warmed again.
    Rewarmed(Ready),
    Loaded(Ticket),
    Applied(u64),
    /// The refusals that waited for a confirmation have left.
    Confirmed,
    Stop,
}

pub(crate) fn start(
    shared: Arc<Shared>,
    inputs: Receiver<Input>,
    sealers: Sealers,
    cluster: Arc<dyn Cluster>,
    head: Arc<Block>,
) -> std::io::Result<()> {
    let run = move || {
        Niceness::Urgent.set();
        let now = Instant::now();
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let driver = Driver {
            demand: Demand::new(shared.options.witness_share),
            slump: Slump::new(shared.options.last_leaders_form, now),
            executor: Executor::new(
                shared.ledger.spec(),
                head.number(),
                head.timestamp_ms,
                REMEMBERED_KEYS,
            ),
            host: Surroundings {
                shared,
                sealers,
                scout_trust: Trust::new("scout"),
                unhinted_misses: counter!("forewarn_unhinted_misses_total"),
                rehearsals: ["fell", "stood"]
                    .map(|outcome| counter!("forewarn_rehearsals_total", "outcome" => outcome)),
                notices: Batch::default(),
                refusals: Batch::default(),
                chores: Chores::default(),
                codes: HashMap::default(),
                unapplied: VecDeque::new(),
                first_block: head.number() + 1,
                cut_at: now,
            },
            inputs,
            cluster,
            warmed: VecDeque::new(),
            confirming: false,
            commit_delay: gauge!("forewarn_commit_delay_seconds"),
            strain: Strain::new(now, cores, cpu_times()),
            beacon_due: now,
            started: now,
            second: None,
        };
        drop(head);
        driver.run();
    };
    thread::Builder::new().name("executor".into()).spawn(run).map(drop)
}

fn cpu_times() -> [Duration; 2] {
    [thread_cpu_time(), process_cpu_time()]
}

struct Driver {
    executor: Executor<Box<Notes>>,
    host: Surroundings,
    inputs: Receiver<Input>,
    cluster: Arc<dyn Cluster>,
    /// They enter the executor one at a time, so that they count as backlog until their turn.
    warmed: VecDeque<Ready>,
    confirming: bool,
    strain: Strain,
    beacon_due: Instant,
    demand: Demand,
    slump: Slump,
    /// From the last block's cut to its being applied here.
    commit_delay: Gauge,
    started: Instant,
    /// The Unix second, as last read.
    second: Option<u64>,
}

impl Driver {
    fn run(mut self) {
        while !self.host.shared.stopped.load(Relaxed) {
            while let Ok(input) = self.inputs.try_recv() {
                self.accept(input);
            }
            let now = Instant::now();
            self.executor.tick(now - self.started, &mut self.host);
            let worked = self.keep_time() && !self.is_paused(now) && self.work();
            self.host.shared.warmed.store(self.warmed.len(), Relaxed);
            self.publish(Instant::now());
            if worked {
                continue;
            }
            if self.executor.open_len() > 0 || !self.host.refusals.is_empty() && !self.confirming {
                thread::sleep(NAP);
            } else if let Ok(input) = self.inputs.recv_timeout(IDLE_WAIT) {
                self.accept(input);
            }
        }
    }

    fn accept(&mut self, input: Input) {
        match input {
            Input::Warmed(candidate) => self.warmed.push_back(candidate),
            Input::Rewarmed(candidate) => self.executor.enqueue(candidate),
            Input::Loaded(ticket) => self.executor.loaded(ticket),
            Input::Applied(number) => {
                self.executor.applied(number);
                while let Some((_, cut_at)) =
                    self.host.unapplied.pop_front_if(|(block, _)| *block <= number)
                {
                    self.commit_delay.set(cut_at.elapsed());
                }
            }
            Input::Confirmed => self.confirming = false,
            Input::Stop => {}
        }
    }

    /// Gives the executor the time, if there is one, and starts each idle second with an empty
    /// block, so that the head's time is never old.
    fn keep_time(&mut self) -> bool {
        let Some(time_ms) = self.cluster.time_ms() else { return false };
        self.executor.set_time(time_ms, &mut self.host);
        let is_idle = self.executor.open_len() == 0 && self.host.unapplied.is_empty();
        let is_new = self.second.replace(time_ms / 1000) != Some(time_ms / 1000);
        if is_new && is_idle && !self.cluster.is_halted() {
            self.executor.cut_even_if_empty(&mut self.host);
        }
        true
    }

    fn is_paused(&self, now: Instant) -> bool {
        let stalled = self
            .host
            .unapplied
            .front()
            .is_some_and(|(_, cut_at)| now > *cut_at + UNAPPLIED_AGE_MAX);
        stalled || self.host.refusals.len() >= REFUSALS_WAITING_MAX
    }

    /// Takes a few steps. Returns whether there was anything to do.
    fn work(&mut self) -> bool {
        let end = Instant::now() + TURN;
        let (mut worked, mut entered, mut departed, mut admitted) = (false, 0, 0, None);
        while Instant::now() < end || !worked {
            if !self.executor.step(&mut self.host) {
                let Some(candidate) = self.warmed.pop_front() else { break };
                self.look_ahead();
                entered += 1;
                if candidate.notes.class != Class::Doubtful {
                    departed += 1;
                    admitted = Some(candidate.notes.admitted);
                }
                self.executor.enqueue(candidate);
                self.executor.step(&mut self.host);
            }
            worked = true;
        }
        let shared = &self.host.shared;
        shared.warming.fetch_sub(entered, Relaxed);
        if let Some(admitted) = admitted {
            let now = Instant::now();
            shared.admission.departed(departed, now - admitted, now);
        }
        worked
    }

    /// Other cores wrote the next candidates, so each line of them is a slow miss. This fetches the
    /// one after next, and what the next one points to.
    fn look_ahead(&self) {
        if let Some(candidate) = self.warmed.get(1) {
            prefetch(&*candidate.transaction);
            prefetch(&*candidate.notes);
            candidate.packed.prefetch();
            candidate.rehearsal.iter().for_each(Rehearsal::prefetch);
        }
        if let Some(candidate) = self.warmed.front() {
            let input = candidate.transaction.envelope.input();
            prefetch(&input[..input.len().min(512)]);
            prefetch(&*candidate.notes.hinted);
        }
    }

    /// Sends what is due: a block, replies, the beacon.
    fn publish(&mut self, now: Instant) {
        let interval = BLOCK_INTERVAL + BLOCK_INTERVAL_STEP * self.executor.open_len() as u32;
        if now >= self.host.cut_at + interval.min(BLOCK_INTERVAL_MAX) {
            self.executor.cut(&mut self.host);
        }
        let host = &mut self.host;
        if !host.notices.is_empty() {
            host.shared.outlet.send_batch(take(&mut host.notices));
        }
        let no_block_coming = self.executor.open_len() == 0 && host.unapplied.is_empty();
        if !host.refusals.is_empty()
            && no_block_coming
            && !self.confirming
            && now >= host.cut_at + BLOCK_INTERVAL
        {
            (self.confirming, host.cut_at) = (true, now);
            let to_executor = host.shared.to_executor.clone();
            host.shared.outlet.confirm_and_send(take(&mut host.refusals), move || {
                drop(to_executor.send(Input::Confirmed))
            });
        }
        let rehearsing = self.strain.wants_rehearsals(now, self.warmed.len(), cpu_times);
        host.shared.rehearsing.store(rehearsing, Relaxed);
        if now >= self.beacon_due {
            self.beacon_due = now + BEACON_INTERVAL;
            let Shared { disk, admission, .. } = &*host.shared;
            let (load, flow) = (disk.load(), admission.take_flow());
            self.send_beacon(load, flow, now);
            self.watch_for_slump(load, flow, now);
        }
    }

    fn send_beacon(&mut self, load: f32, flow: Flow, now: Instant) {
        let Shared { options, ledger, admission, .. } = &*self.host.shared;
        ledger.state().hurry_sums(urgency_of_sums(load, flow));
        // Steering while witnesses cannot be checked would only wind the demand up.
        let witnesses = ledger.state().bucket_bits().map_or_else(Default::default, |bits| {
            if self.demand.expects_relief(load, flow) {
                admission.await_relief(Relief::Witnesses, now);
            }
            WitnessRequest { bits, share: self.demand.steer(load, flow) }
        });
        self.cluster.broadcast(Message::Open { term: options.term, witnesses });
    }

    fn watch_for_slump(&mut self, load: f32, flow: Flow, now: Instant) {
        let oldest = self.host.unapplied.front();
        let cut_at = oldest.map_or(now, |(_, cut_at)| *cut_at);
        let sample = Sample {
            flow,
            unapplied_for: now.saturating_duration_since(cut_at),
            flat_out: is_saturated(load, flow) || self.strain.is_flat_out(),
        };
        let Some(form) = self.slump.observe(sample, now) else { return };
        self.cluster.broadcast(Message::Form(form));
        if form == Form::Slumped {
            self.cluster.start_handover();
        } else if self.slump.is_suspected() {
            self.host.shared.admission.await_relief(Relief::Handover, now);
        }
    }
}

/// The executor's [`Host`] on a real node.
struct Surroundings {
    shared: Arc<Shared>,
    sealers: Sealers,
    /// The record of reads that scouts asked for on the strength of a guess.
    scout_trust: Trust,
    unhinted_misses: Counter,
    /// Those that fell, and those that stood.
    rehearsals: [Counter; 2],
    /// Replies that rest on no state.
    notices: Batch,
    /// Refusals since the last cut.
    refusals: Batch,
    chores: Chores,
    /// Code never changes, and every warmer contends for its lock in the cache.
    codes: HashMap<Key, Value>,
    /// The number of each block that is cut but not applied, and when it was cut.
    unapplied: VecDeque<(u64, Instant)>,
    first_block: u64,
    cut_at: Instant,
}

impl Surroundings {
    /// Follows up on sending a candidate back to the warmers.
    fn returned(&mut self, turned_away: Option<Ready>) {
        match turned_away {
            Some(candidate) => self.refused(candidate, Refusal::Overloaded, 0),
            None => self.shared.wake_warmers(),
        }
    }
}

impl Host for Surroundings {
    type Notes = Box<Notes>;

    fn resident(&mut self, key: &Key) -> Option<Value> {
        if matches!(key, Key::Code(_))
            && let Some(code) = self.codes.get(key)
        {
            return Some(code.clone());
        }
        let state = self.shared.ledger.state();
        let value = match self.shared.options.warming {
            Warming::Off => state.load_blocking(*key, Priority::Needed).ok(),
            // Only an attempt that stands is a real use, and a sealer reports those.
            Warming::Hints | Warming::Own => state.resident(key, Use::Speculative),
        }?;
        if matches!(value, Value::Code(_)) {
            if self.codes.len() == CODES_MAX {
                self.codes.clear();
            }
            self.codes.insert(*key, value.clone());
        }
        Some(value)
    }

    fn block_hash(&mut self, number: u64) -> Result<B256, Unavailable> {
        let sealed = (number >= self.first_block).then(|| self.shared.sealed.wait_for_hash(number));
        sealed.flatten().or_else(|| self.shared.ledger.block_hash(number)).ok_or(Unavailable)
    }

    fn fetch(&mut self, candidate: &mut Ready, misses: &[Miss], ticket: Ticket) {
        self.unhinted_misses.increment(1);
        let call = Call::of(&candidate.transaction);
        let notes = &mut candidate.notes;
        notes.settle_hint(call, false);
        let mut reads = vec![(misses[0].key, Priority::Needed)];
        // Only the first guesses are scored, so that a long chain cannot pile up claims.
        let scored = notes.scouted.is_empty();
        for miss in &misses[1..] {
            let claim = self.scout_trust.claim(call, miss.ordinal, miss.key, true);
            reads.extend(claim.followed.then_some((miss.key, Priority::Guess)));
            notes.scouted.extend(scored.then_some(claim));
        }
        // Starting a read costs a third of an attempt, so a busy executor leaves it to a warmer.
        if self.shared.warmed.load(Relaxed) > DELEGATING_BACKLOG {
            self.shared.scouted.lock().push((reads, ticket));
            self.shared.wake_warmers();
        } else {
            self.shared.fetch_scouted(&reads, ticket);
        }
    }

    fn withdrawn(&self, candidate: &Ready) -> bool {
        candidate.notes.charge.origin.is_withdrawn()
    }

    fn included(&mut self, mut candidate: Ready, reads: &[Key]) {
        let notes = &mut candidate.notes;
        notes.charge.origin.follower.trust.settle(&notes.hinted, reads);
        let call = Call::of(&candidate.transaction);
        notes.settle_hint(call, true);
        if let Some(rehearsal) = &candidate.rehearsal {
            self.shared.prospects.record(call, rehearsal.stood());
            self.rehearsals[usize::from(rehearsal.stood())].increment(1);
        }
        self.shared.own_trust.settle(&notes.speculated, reads);
        self.scout_trust.settle(&notes.scouted, reads);
        if self.shared.options.warming != Warming::Off {
            self.chores.reads.extend_from_slice(reads);
        }
        self.chores.candidates.push(candidate);
    }

    fn refused(&mut self, candidate: Ready, refusal: Refusal, basis: u64) {
        let notes = &candidate.notes;
        let origin = &notes.charge.origin;
        // A follower can see that a sender cannot pay. It cannot foresee a nonce verdict.
        if matches!(refusal, Refusal::Invalid(_)) {
            origin.follower.trust.settle(&notes.hinted, &[]);
        }
        let batch =
            if refusal == Refusal::Overloaded { &mut self.notices } else { &mut self.refusals };
        batch.push(origin.route, Reply::Refused { hash: notes.hash, refusal, basis });
    }

    fn held(&mut self, candidate: &Ready) {
        self.notices
            .push(candidate.notes.charge.origin.route, Reply::Held { hash: candidate.notes.hash });
    }

    fn hint_fell_short(&mut self, mut candidate: Ready) {
        self.unhinted_misses.increment(1);
        candidate.notes.settle_hint(Call::of(&candidate.transaction), false);
        let turned_away = self.shared.short.push(candidate);
        self.returned(turned_away);
    }

    fn too_wide(&mut self, mut candidate: Ready) {
        candidate.notes.wide_rounds += 1;
        let given_up = candidate.notes.wide_rounds > WIDE_ROUNDS_MAX;
        let turned_away = if given_up { Some(candidate) } else { self.shared.wide.push(candidate) };
        self.returned(turned_away);
    }

    fn cut(&mut self, cut: Cut) {
        self.cut_at = Instant::now();
        self.unapplied.push_back((cut.env.number, self.cut_at));
        self.shared.outlet.cut(take(&mut self.refusals));
        let Chores { reads, candidates } = &self.chores;
        let next = Chores {
            reads: Vec::with_capacity(reads.len()),
            candidates: Vec::with_capacity(candidates.len()),
        };
        self.sealers.seal(cut, std::mem::replace(&mut self.chores, next));
    }
}
