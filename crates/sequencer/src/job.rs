//! What the pipeline keeps with a transaction: where it came from, and what was predicted for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

use alloy_primitives::B256;
use bytes::Bytes;
use forewarn_speculation::Call;
use forewarn_state::Pin;
use forewarn_types::{Hint, NodeId};
use metrics::{Counter, counter};

use crate::admission::Class;
use crate::outlet::Route;
use crate::protocol::Forwarded;
use crate::trust::{Claim, PROBATION_SAMPLE, Trust};
use crate::witnesses::{Queued, Tries};

/// Everything in the pipeline together, from admission to the verdict. Ordinary transactions may
/// take half, which leaves room for those that come again after a failover.
const PIPELINE_BYTES_MAX: usize = 256 << 20;
/// A transaction's memory besides its encoding and its hint.
const OVERHEAD_BYTES: usize = 768;

/// What the leader knows about one node's hints.
pub(crate) struct Follower {
    pub trust: Trust,
    pub tries: Tries,
    /// Hints that were not finished when their transaction had to go.
    late: Counter,
    distrusted_hints: AtomicUsize,
}

impl Follower {
    pub fn new(id: NodeId) -> Self {
        let name = id.to_string();
        Self {
            trust: Trust::new(&name),
            tries: Tries::new(&name, Instant::now()),
            late: counter!("forewarn_hints_late_total", "follower" => name),
            distrusted_hints: AtomicUsize::new(0),
        }
    }

    /// Empties a hint that will not be looked at. A flood's keys would otherwise take the
    /// pipeline's bytes, and get other followers' transactions refused.
    pub fn screen(&self, hint: &mut Hint) {
        if !hint.complete {
            self.late.increment(1);
        }
        let count = || self.distrusted_hints.fetch_add(1, Ordering::Relaxed);
        if !self.trust.is_trusted() && !count().is_multiple_of(PROBATION_SAMPLE) {
            (hint.keys, hint.complete) = (Vec::new(), false);
        }
    }
}

/// One gateway's round.
pub(crate) struct Origin {
    pub route: Route,
    pub follower: Arc<Follower>,
    withdrawn: AtomicBool,
    pipeline_bytes: Arc<AtomicUsize>,
}

impl Origin {
    pub fn new(route: Route, follower: Arc<Follower>, pipeline_bytes: Arc<AtomicUsize>) -> Self {
        Self { route, follower, withdrawn: AtomicBool::new(false), pipeline_bytes }
    }

    /// Happens before the next round's first job is queued, so the executor cannot run an old copy
    /// of a transaction after it has refused the new one.
    pub fn withdraw(&self) {
        self.withdrawn.store(true, Ordering::Release);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.withdrawn.load(Ordering::Acquire)
    }
}

/// A job's share of the pipeline's bytes, given back when it is dropped.
pub(crate) struct Charge {
    pub origin: Arc<Origin>,
    bytes: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.origin.pipeline_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
    }
}

/// What travels with a transaction from admission to its verdict.
pub(crate) struct Notes {
    pub charge: Charge,
    /// The gateway's name for it.
    pub hash: B256,
    pub class: Class,
    pub admitted: Instant,
    /// Cold keys predicted by its follower, by the leader's speculation, and by scouts.
    pub hinted: Vec<Claim>,
    pub speculated: Vec<Claim>,
    pub scouted: Vec<Claim>,
    /// Its hint was followed, and has covered every cold key so far.
    pub hint_on_trial: bool,
    /// Times that it has been warmed as a wide transaction, and what the last time loaded.
    pub wide_rounds: u8,
    pub pins: Vec<Pin>,
}

impl Notes {
    /// Scores, once, whether following the hint left nothing else to read. A failure is scored as
    /// soon as it shows, so that the next transaction is already warmed better.
    pub fn settle_hint(&mut self, call: Call, sufficed: bool) {
        if std::mem::take(&mut self.hint_on_trial) {
            self.charge.origin.follower.trust.settle_sufficiency(call, sufficed);
        }
    }
}

/// A transaction that was admitted and not yet looked at.
pub(crate) struct Job {
    pub raw: Bytes,
    /// Without its witnesses.
    pub hint: Hint,
    pub witnesses: Option<Queued>,
    pub notes: Box<Notes>,
}

impl Job {
    /// Fails with the transaction's name if the pipeline is full.
    pub fn new(
        mut forwarded: Forwarded,
        class: Class,
        origin: Arc<Origin>,
        now: Instant,
    ) -> Result<Self, B256> {
        let witnesses = origin.follower.tries.queue(&mut forwarded.hint);
        let bytes = forwarded.size() + OVERHEAD_BYTES;
        let Forwarded { hash, raw, hint, .. } = forwarded;
        let before = origin.pipeline_bytes.fetch_add(bytes, Ordering::Relaxed);
        let charge = Charge { origin, bytes };
        if before
            > if class == Class::Patient { PIPELINE_BYTES_MAX } else { PIPELINE_BYTES_MAX / 2 }
        {
            return Err(hash);
        }
        let notes = Notes {
            charge,
            hash,
            class,
            admitted: now,
            hinted: Vec::new(),
            speculated: Vec::new(),
            scouted: Vec::new(),
            hint_on_trial: false,
            wide_rounds: 0,
            pins: Vec::new(),
        };
        Ok(Self { raw, hint, witnesses, notes: Box::new(notes) })
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::Address;
    use forewarn_types::Key;

    use super::*;

    #[test]
    fn only_a_sample_of_a_distrusted_followers_hints_wait_in_the_pipeline() {
        let (follower, key) = (Follower::new(3), Key::Account(Address::ZERO));
        let kept = || {
            let is_kept = |_: &usize| {
                let mut hint = Hint { keys: vec![key], complete: true, ..Hint::default() };
                follower.screen(&mut hint);
                assert_eq!(hint.complete, !hint.keys.is_empty());
                hint.complete
            };
            (0..80).filter(is_kept).count()
        };
        assert_eq!(kept(), 80);
        follower.trust.settle(&[follower.trust.claim(Call::default(), 0, key, true)], &[]);
        assert_eq!(kept(), 80 / PROBATION_SAMPLE);
    }
}
