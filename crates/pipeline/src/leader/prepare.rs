//! The leader's work on a transaction before its turn, which other threads do.

use std::sync::Arc;

use alloy_primitives::Address;
use bytes::Bytes;
use forewarn_evm::{Programs, Rehearser, precheck};
use forewarn_state::{Backing, State};
use forewarn_types::{ChainSpec, Key, NodeId, Proof, Refusal, Transaction, Value, Warming};

use super::job::{Job, Label, Parcel};
use crate::protocol::{Hint, Weight};
use crate::warm::{Order, Surroundings, Tally, Tier, Warmed, Warmer, Warmth};

pub enum Task {
    New(Parcel),
    Again(Box<Job>, Hint),
}

pub enum Prepared {
    /// With its true weight, if its offer was false in any way.
    Warm(Box<Job>, Tally, Option<Weight>),
    Invalid(Box<Label>, Refusal),
    /// This follower sent a false proof of a signature.
    Spoiled(NodeId),
}

/// Checks and warms batches. One for each thread.
pub struct Preparer<B: Backing> {
    spec: ChainSpec,
    warming: Warming,
    warmer: Warmer<Box<Job>, B>,
}

impl<B: Backing> Preparer<B> {
    pub fn new(
        tier: Tier,
        warming: Warming,
        spec: &ChainSpec,
        programs: &Programs,
        state: State<B>,
    ) -> Self {
        Self { spec: spec.clone(), warming, warmer: Warmer::new(tier, spec, programs, state) }
    }

    /// Whether reads are under way, so that it needs another turn soon.
    pub fn is_busy(&self) -> bool {
        self.warmer.in_hand() > 0
    }

    /// Starts `tasks`, and takes everything as far as it can go without waiting for the disk.
    pub fn turn(&mut self, tasks: Vec<Task>, surroundings: &impl Surroundings) -> Vec<Prepared> {
        let (mut parcels, mut out) = (Vec::with_capacity(tasks.len()), Vec::new());
        for task in tasks {
            match task {
                Task::New(parcel) => parcels.push(parcel),
                Task::Again(job, hint) => self.warm(job, hint, false, &mut out),
            }
        }
        if !parcels.is_empty() {
            self.check(parcels, &mut out);
        }
        self.warmer.turn(surroundings, |warmed| {
            let Warmed { tag: mut job, warmth, pack, tally, .. } = warmed;
            job.label.pack_bytes = pack.bytes();
            (job.pack, job.warmth) = (Some(pack), warmth);
            job.hinted = tally.hinted - tally.needless;
            out.push(finished(job, tally));
        });
        out
    }

    fn check(&mut self, parcels: Vec<Parcel>, out: &mut Vec<Prepared>) {
        // Copied, because a job that waits must not keep a whole message of hints alive.
        let raws: Vec<_> = parcels.iter().map(|it| Bytes::copy_from_slice(&it.raw)).collect();
        let mut valid = Vec::with_capacity(parcels.len());
        let decoded = Transaction::decode_all_submitted(&raws, self.spec.chain_id);
        for (Parcel { label, hint, .. }, decoded) in parcels.into_iter().zip(decoded) {
            match decoded.and_then(|it| precheck(&self.spec, &it).map(|()| it)) {
                Ok(transaction) => valid.push((label, Arc::new(transaction), hint)),
                Err(refusal) => out.push(Prepared::Invalid(Box::new(label), refusal)),
            }
        }
        let signed = valid.iter().map(|(label, it, hint)| (label.node, (&**it, hint.proof)));
        let senders = check_senders(signed.collect(), out);
        for ((label, transaction, hint), sender) in valid.into_iter().zip(senders) {
            match sender {
                Ok(sender) => self.warm(Job::new(label, transaction, sender), hint, true, out),
                Err(refusal) => out.push(Prepared::Invalid(Box::new(label), refusal)),
            }
        }
    }

    fn warm(&mut self, mut job: Box<Job>, hint: Hint, heeds_funds: bool, out: &mut Vec<Prepared>) {
        if self.warming == Warming::Off {
            (job.pack, job.warmth) = (Some(Default::default()), Warmth::Whole);
            return out.push(finished(job, Tally::default()));
        }
        let (transaction, sender) = (job.transaction.clone(), job.sender);
        self.warmer.start(Order {
            tag: job,
            transaction,
            sender,
            hint,
            heeds_funds,
            testify: None,
        });
    }
}

fn finished(job: Box<Job>, tally: Tally) -> Prepared {
    let (offer, weight) = (job.label.admitted.offer, Weight::of(&job.transaction));
    let is_true =
        (offer.sender, offer.nonce, offer.weight) == (job.sender, job.transaction.nonce(), weight);
    let correction = (!is_true && !job.is_reweighed).then_some(weight);
    Prepared::Warm(job, tally, correction)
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
pub fn rehearse(
    job: &mut Job,
    rehearser: &mut Rehearser,
    timestamp: u64,
    mut load: impl FnMut(&Key) -> Option<Value>,
) {
    let slow = job.slow.get_or_insert_default();
    let mut read = |key: &Key| slow.known.get(key).cloned().or_else(|| load(key));
    slow.rehearsal = rehearser.rehearse(&mut read, timestamp, &job.transaction, job.sender);
    slow.rehearsals += 1;
}
