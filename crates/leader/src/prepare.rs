//! The leader's work on a transaction before its turn, which other threads do.

use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::Address;
use forewarn_evm::{Machine, Rehearser, TOGETHER, precheck_for_any_rules};
use forewarn_protocol::Hint;
use forewarn_protocol::cost::{Cost, Costs, Function, Tier};
use forewarn_state::{Backing, State};
use forewarn_types::{
    ChainSpec, Key, NodeId, Proof, Refusal, Transaction, Value, Warming, briefly, prefetch,
};
use forewarn_warm::{Lessons, Order, Surroundings, Tally, Warmed, Warmer, Warmth};

use crate::ahead::Forerunner;
use crate::forecast::Forecast;
use crate::job::{Job, Label, PREFETCHED_BYTES_MAX, Parcel};

pub enum Task {
    New(Box<Parcel>),
    Again(Box<Job>, Hint),
}

pub enum Prepared {
    Warm(Box<Job>, Tally),
    Invalid(Box<Label>, Refusal),
    /// This follower sent a false proof of a signature.
    Spoiled(NodeId),
}

/// Checks and warms batches. One for each thread.
pub struct Preparer<B: Backing> {
    spec: ChainSpec,
    warming: Warming,
    costs: Costs,
    warmer: Warmer<Box<Job>, B>,
    forerunner: Forerunner<B>,
}

impl<B: Backing> Preparer<B> {
    pub fn new(
        tier: Tier,
        warming: Warming,
        spec: &ChainSpec,
        lessons: &Lessons,
        state: State<B>,
    ) -> Self {
        let forerunner = Forerunner::new(spec, state.clone(), lessons.falls.clone());
        let (costs, warmer) = (lessons.costs.clone(), Warmer::new(tier, spec, lessons, state));
        Self { spec: spec.clone(), warming, costs, warmer, forerunner }
    }

    /// For test suites that dictate what our chains keep constant.
    pub fn machine_mut(&mut self) -> &mut Machine {
        self.forerunner.rehearser.machine_mut()
    }

    /// The jobs whose reads are under way, for which it needs another turn soon.
    pub fn in_hand(&self) -> usize {
        self.warmer.in_hand()
    }

    /// Starts `tasks`, and takes everything as far as it can go without waiting for the disk.
    /// `done` gets the results a few at a time, so that the first need not wait for the last.
    pub fn turn(
        &mut self,
        tasks: Vec<Task>,
        surroundings: &impl Surroundings,
        mut done: impl FnMut(Vec<Prepared>),
    ) {
        let (mut parcels, mut out) = (Vec::with_capacity(tasks.len()), Vec::new());
        for task in &tasks {
            if let Task::New(parcel) = task {
                prefetch::<Parcel>(parcel);
            }
        }
        for task in tasks {
            match task {
                Task::New(mut parcel) => match parcel.checked.take() {
                    Some(it) => {
                        self.take_up(Job::new(parcel.label, it.0, it.1), parcel.hint, &mut out)
                    }
                    None => {
                        prefetch(&parcel.raw[..parcel.raw.len().min(PREFETCHED_BYTES_MAX)]);
                        parcels.push(parcel);
                    }
                },
                Task::Again(job, hint) => self.warm(job, hint, false, &mut out),
            }
        }
        if !parcels.is_empty() {
            self.check(parcels, &mut out);
        }
        self.warmer.turn(surroundings, |warmed| {
            let Warmed { tag: mut job, warmth, pack, digests, tally, cost, codes, set_up, .. } =
                warmed;
            (job.forecast, job.digests, job.warmth) = (pack.into(), digests, warmth);
            // It will be warmed afresh in the next tier, and a thousand may be on their way there.
            if (warmth, job.tier) == (Warmth::OutOfTime, Tier::Ordinary) {
                (job.forecast, job.digests) = Default::default();
                job.label.cost = job.label.cost.max(cost.min(Cost(Tier::Slow.cost_min().0 - 1)));
            }
            (job.hinted, job.codes) = (tally.hinted - tally.needless, codes);
            job.set_up = job.set_up.max(set_up);
            self.forerunner.run(&mut job, surroundings);
            job.label.pack_bytes = job.pack_bytes();
            out.push(Prepared::Warm(job, tally));
            if out.len() >= TOGETHER {
                done(std::mem::take(&mut out));
            }
        });
        if !out.is_empty() {
            done(out);
        }
    }

    fn check(&mut self, parcels: Vec<Box<Parcel>>, out: &mut Vec<Prepared>) {
        let raws: Vec<_> = parcels.iter().map(|it| briefly(|| it.raw.clone())).collect();
        let mut valid = Vec::with_capacity(parcels.len());
        let mut decoded = Transaction::decode_all_submitted(&raws, self.spec.chain_id);
        for parcel in parcels {
            let decoded = briefly(|| decoded.next().expect("one for each").map(Arc::new));
            match decoded.and_then(|it| precheck_for_any_rules(&self.spec, &it).map(|()| it)) {
                Ok(transaction) => valid.push((parcel, transaction)),
                Err(refusal) => out.push(Prepared::Invalid(Box::new(parcel.label), refusal)),
            }
        }
        let signed =
            valid.iter().map(|(parcel, it)| (parcel.label.source.node, (&**it, parcel.proof)));
        let senders = check_senders(signed.collect(), out);
        for ((parcel, transaction), sender) in valid.into_iter().zip(senders) {
            match sender {
                Ok(sender) => {
                    self.take_up(Job::new(parcel.label, transaction, sender), parcel.hint, out)
                }
                Err(refusal) => out.push(Prepared::Invalid(Box::new(parcel.label), refusal)),
            }
        }
    }

    fn take_up(&mut self, job: Box<Job>, hint: Hint, out: &mut Vec<Prepared>) {
        match job.label.overdue_for {
            // Its verdict needs only its sender's account.
            Some(_) => out.push(Prepared::Warm(job, Tally::default())),
            None => self.warm(job, hint, true, out),
        }
    }

    fn warm(&mut self, mut job: Box<Job>, hint: Hint, is_new: bool, out: &mut Vec<Prepared>) {
        // A thousand calls may have been admitted before the first showed that their function is slow.
        if job.tier == Tier::Large
            && job.slow.is_none()
            && self.costs.guess(Function::of(&job.transaction)).tier() == Tier::Slow
        {
            (job.tier, job.is_guessed_slow) = (Tier::Slow, true);
        }
        // A slow job makes its reads as it is rehearsed.
        let is_slow = job.tier == Tier::Slow && job.transaction.unrecovered_authorities() == 0;
        if self.warming == Warming::Off || is_slow {
            job.transaction.authorities();
            (job.forecast, job.warmth) = (Forecast::empty(), Warmth::Whole);
            return out.push(Prepared::Warm(job, Tally::default()));
        }
        let (transaction, sender) = (job.transaction.clone(), job.sender);
        let reads_much_code = !is_new && job.tier != Tier::Ordinary;
        self.warmer.start(Order {
            tag: job,
            transaction,
            sender,
            hint,
            heeds_funds: is_new,
            reads_much_code,
            testify: None,
        });
    }
}

type Signed<'a> = (&'a Transaction, Option<Proof>);

/// Checks all followers' signatures together. If a proof is false, it also finds whose.
fn check_senders(
    batch: Vec<(NodeId, Signed)>,
    out: &mut Vec<Prepared>,
) -> Vec<Result<Address, Refusal>> {
    let (nodes, signed): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let checked = Transaction::check_senders(&signed);
    if checked.spoiled {
        let mut suspects = nodes.clone();
        suspects.sort_unstable();
        suspects.dedup();
        let is_culprit = |suspect: &NodeId| {
            let own = nodes.iter().zip(&signed).filter(|(node, _)| *node == suspect);
            Transaction::check_senders(&own.map(|(_, signed)| *signed).collect::<Vec<_>>()).spoiled
        };
        out.extend(suspects.into_iter().filter(is_culprit).map(Prepared::Spoiled));
    }
    checked.senders
}

/// Runs a slow job to its end, on committed values from `load` and the newer ones that it
/// brings. It may take seconds.
/// Returns whether it gave a result.
pub fn rehearse(
    job: &mut Job,
    rehearser: &mut Rehearser,
    (timestamp, costs): (u64, &Costs),
    mut cpu_time: impl FnMut() -> Duration,
    mut load: impl FnMut(&Key) -> Option<Value>,
) -> bool {
    let slow = job.slow.get_or_insert_default();
    let mut read = |key: &Key| slow.known.get(key).cloned().or_else(|| load(key));
    let start = cpu_time();
    let rehearsal = rehearser.rehearse(&mut read, timestamp, &job.transaction, job.sender);
    let took = cpu_time() - start;
    (slow.rehearsals, slow.took) = (slow.rehearsals + 1, slow.took.max(took));
    if let Some(rehearsal) = &rehearsal {
        let cost = Cost::measured(
            &job.transaction,
            rehearsal.reads().len(),
            rehearsal.output_bytes(),
            took,
        );
        costs.learn(Function::of(&job.transaction), cost);
    }
    job.forecast = rehearsal.map_or_else(Forecast::empty, |it| Forecast::Slow(it.into()));
    matches!(job.forecast, Forecast::Slow(_))
}
