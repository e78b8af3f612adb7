//! Spoils hints on purpose, in clusters that were made for testing.

use std::sync::Arc;
use std::time::Instant;

use alloy_primitives::{Address, B256, U256};
use forewarn_config::Faults;
use forewarn_disk::Priority;
use forewarn_ledger::{Ledger, View};
use forewarn_types::wire::Reader;
use forewarn_types::{Account, HINT_KEYS_MAX, Hint, HintFault, Key, Value, Witness};
use parking_lot::Mutex;

/// About as many as a payment touches.
const WRONG_KEYS: usize = 10;
const SAMPLES_MAX: usize = 4096;

/// Real keys, drawn from all over the state.
struct Samples {
    keys: Vec<Key>,
    /// The prefix length at which a bucket holds a useful number of keys, found by trial.
    bits: u8,
}

pub(crate) struct Spoiler {
    faults: Faults,
    started: Instant,
    samples: Arc<Mutex<Samples>>,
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
    pub fn old_state(&self, ledger: &Ledger, hint: &mut Hint) -> Option<View> {
        hint.seen_at =
            hint.seen_at.saturating_sub(self.faults.hint_lag_blocks).max(ledger.oldest_state());
        ledger.at(hint.seen_at).ok()
    }

    /// Fills the hint with real but unrelated keys.
    pub fn mislead(&self, ledger: &Ledger, hint: &mut Hint) {
        let mut samples = self.samples.lock();
        let (rest, bits) = (samples.keys.len().saturating_sub(WRONG_KEYS), samples.bits);
        (hint.keys, hint.complete) = (samples.keys.split_off(rest), true);
        drop(samples);
        if rest >= SAMPLES_MAX {
            return;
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
    }

    /// Makes half of the witnesses lie about the hinted keys, in a way that would change a result.
    /// The true ones among them earn the forger more tries.
    pub fn forge(hint: &mut Hint) {
        for witness in hint.witnesses.iter_mut().filter(|_| rand::random()) {
            let mut entries: Vec<(Key, Value)> = Vec::new();
            let decoded = witness.visit(|entry| {
                let mut reader = Reader::new(entry);
                entries.extend(reader.read().ok().zip(reader.read().ok()));
            });
            decoded.expect("this node made the witness");
            let hinted = entries.iter().position(|(key, _)| hint.keys.contains(key));
            match hinted.map(|at| (at, entries[at].1.clone())) {
                Some((at, _)) if rand::random_ratio(1, 3) => drop(entries.swap_remove(at)),
                Some((at, Value::Account(account))) => {
                    entries[at].1 = Value::Account(Account { balance: !account.balance, ..account })
                }
                Some((at, slot)) => {
                    entries[at].1 = Value::Slot(slot.word().wrapping_add(U256::ONE))
                }
                // The key is absent, so every hinted slot is claimed to exist.
                None => {
                    let slots = hint.keys.iter().filter(|key| matches!(key, Key::Slot(..)));
                    entries.extend(slots.map(|key| (*key, Value::slot(U256::MAX))));
                }
            }
            *witness = Witness::new(witness.bucket, &entries).unwrap_or_default();
        }
    }

    /// Fills the hint with as many cold keys as it may hold.
    pub fn flood(contract: Address, hint: &mut Hint) {
        let random_slot = |_| Key::Slot(contract, B256::from(rand::random::<[u8; 32]>()));
        (hint.keys, hint.complete) = ((0..HINT_KEYS_MAX).map(random_slot).collect(), true);
    }
}
