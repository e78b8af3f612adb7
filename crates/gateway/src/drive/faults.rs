//! Spoils hints on purpose, in clusters that were made for testing.

use std::sync::Arc;
use std::time::Instant;

use alloy_consensus::Transaction as _;
use alloy_primitives::B256;
use forewarn_config::Faults;
use forewarn_disk::Priority;
use forewarn_ledger::{Ledger, View};
use forewarn_types::{HintFault, Key, Proof};
use forewarn_warm::Warmed;
use parking_lot::Mutex;

/// About as many as a payment touches.
const WRONG_KEYS: usize = 10;
const FLOOD_KEYS: usize = 256;
const SAMPLES_MAX: usize = 4096;

/// Real keys, drawn from all over the state.
struct Samples {
    keys: Vec<Key>,
    /// The prefix length at which a bucket holds a useful number of keys, found by trial.
    bits: u8,
}

pub(super) struct Spoiler {
    faults: Faults,
    started: Instant,
    samples: Arc<Mutex<Samples>>,
}

pub(super) fn spoil_proof(fault: Option<HintFault>, mut proof: Proof) -> Option<Proof> {
    // One in a batch costs the leader as much as all of them would.
    if fault == Some(HintFault::Proofs) && rand::random_ratio(1, 8) {
        proof.0[rand::random_range(0..Proof::BYTES)] ^= 1;
    }
    (!matches!(fault, Some(HintFault::Missing | HintFault::Late))).then_some(proof)
}

impl Spoiler {
    pub fn new(faults: Faults) -> Self {
        let samples = Arc::new(Mutex::new(Samples { keys: Vec::new(), bits: 28 }));
        Self { faults, started: Instant::now(), samples }
    }

    pub fn fault(&self, now: Instant) -> Option<HintFault> {
        self.faults.hint_at(now.saturating_duration_since(self.started))
    }

    /// The state that a lagging follower would have.
    pub fn old_state(&self, fault: Option<HintFault>, ledger: &Ledger) -> Option<View> {
        fault.filter(|fault| *fault == HintFault::Lagging)?;
        let number = ledger.head_number().saturating_sub(self.faults.hint_lag_blocks);
        ledger.at(number.max(ledger.oldest_state())).ok()
    }

    /// Spoils what a hint is about to be made of, for the faults that do.
    pub fn spoil<T>(&self, fault: Option<HintFault>, warmed: &mut Warmed<T>, ledger: &Ledger) {
        match fault {
            Some(HintFault::Wrong) => warmed.keys = self.unrelated_keys(ledger),
            Some(HintFault::Flood) => {
                let contract = warmed.transaction.envelope.to().unwrap_or(warmed.sender);
                let random_slot = |_| Key::Slot(contract, B256::from(rand::random::<[u8; 32]>()));
                warmed.keys = (0..FLOOD_KEYS).map(random_slot).collect();
            }
            // The true ones among them earn the forger more tries.
            Some(HintFault::Forged) => {
                for witness in warmed.witnesses.iter_mut().filter(|_| rand::random()) {
                    *witness = witness.falsified(rand::random());
                }
            }
            _ => {}
        }
    }

    /// Real keys, from all over the state.
    fn unrelated_keys(&self, ledger: &Ledger) -> Vec<Key> {
        let mut samples = self.samples.lock();
        let (rest, bits) = (samples.keys.len().saturating_sub(WRONG_KEYS), samples.bits);
        let keys = samples.keys.split_off(rest);
        drop(samples);
        if rest >= SAMPLES_MAX {
            return keys;
        }
        let samples = self.samples.clone();
        ledger.store().bucket(
            rand::random::<u64>() >> (64 - bits),
            bits,
            Priority::Query,
            move |entries| {
                let entries = entries.unwrap_or_default();
                let mut samples = samples.lock();
                samples.bits =
                    if entries.len() < 2 * WRONG_KEYS { (bits - 1).max(1) } else { bits + 1 };
                samples.keys.extend(entries.into_iter().map(|(key, _)| key));
            },
        );
        keys
    }
}
