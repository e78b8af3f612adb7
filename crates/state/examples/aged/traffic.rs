//! Payments in the shape of `checkout`: each writes eight slots, and reads those and three more. Every answer is checked.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{Address, U256};
use forewarn_disk::Priority;
use forewarn_state::{Loaded, State, Use, Want};
use forewarn_types::{Key, Position, Value, Witnesses, Write, prefetch};
use rand::random_range;
use slab::Slab;

use crate::Settings;

const BLOCK_PAYMENTS: u64 = 100;
/// What payments touch at full size: the wallets, and so many slots, of which they write half.
const WALLETS: u64 = 30_000_000;
const LIVE_SLOTS: u64 = 1_500_000_000;
const FIRST_VALUE: u128 = 1 << 80;
/// On each thread.
const WANTS_MAX: usize = 1000;
/// What a full disk or a pause holds up beyond these is not made up for, and shows in the report.
const BLOCKS_BEHIND_MAX: Duration = Duration::from_millis(50);
const HINTS_BEHIND_MAX: u64 = 200;
/// One witness in so many is judged as a leader would judge it.
const JUDGED_ONE_IN: u64 = 16;

#[derive(Default)]
pub struct Counts {
    pub payments: AtomicU64,
    pub hints: AtomicU64,
    pub witness_bytes: AtomicU64,
    pub judged: AtomicU64,
    pub failed: AtomicU64,
}

pub struct Traffic {
    pub state: State,
    pub rate: AtomicU64,
    pub is_over: AtomicBool,
    pub counts: Counts,
    entries: u64,
    live: u64,
    wallets: u64,
    grows: bool,
    /// How often each of the slots that are written again has been.
    versions: Vec<AtomicU32>,
}

fn key(number: u64) -> Key {
    let word = U256::from_limbs([number << 5, !number, number, u64::MAX]);
    Key::Slot(Address::repeat_byte(number as u8 % 4), word.into())
}

pub fn first_entries(count: u64) -> impl Iterator<Item = (Key, Value)> {
    (0..count).map(|number| (key(number), Value::slot(U256::from(FIRST_VALUE))))
}

impl Traffic {
    pub fn new(state: State, settings: &Settings) -> Self {
        let entries = settings.entries();
        let live = entries.min(LIVE_SLOTS / settings.scale);
        Self {
            state,
            rate: settings.rate.into(),
            is_over: false.into(),
            counts: Counts::default(),
            entries,
            live,
            wallets: WALLETS / settings.scale,
            grows: !settings.no_growth,
            versions: Vec::from_iter((0..live / 2).map(|_| AtomicU32::new(0))),
        }
    }

    fn value(&self, number: u64, version: u32) -> Value {
        match number >= self.entries && version == 0 {
            true => Value::Absent,
            false => Value::slot(U256::from(FIRST_VALUE + u128::from(version))),
        }
    }

    fn version(&self, number: u64) -> u32 {
        self.versions.get(number as usize).map_or(0, |it| it.load(Acquire))
    }

    /// Three slots of a wallet that is drawn unevenly, a new one, and four others.
    fn written(&self) -> [u64; 8] {
        let wallet = 3 * random_range(0..self.wallets / [50, 5, 5, 1][random_range(0..4)]);
        let [a, b, c, d, e] = [(); 5].map(|()| random_range(0..self.versions.len() as u64));
        let new = if self.grows { random_range(1 << 40..1 << 59) } else { e };
        [wallet, wallet + 1, wallet + 2, new, a, b, c, d]
    }

    pub fn apply(&self) {
        let mut due = Instant::now();
        for block in (1..).take_while(|_| !self.is_over.load(Relaxed)) {
            let interval =
                Duration::from_secs(BLOCK_PAYMENTS).div_f64(self.rate.load(Relaxed) as f64);
            due = due.max(Instant::now() - BLOCKS_BEHIND_MAX) + interval;
            thread::sleep(due - Instant::now());
            let mut numbers = Vec::from_iter((0..BLOCK_PAYMENTS).flat_map(|_| self.written()));
            numbers.sort_unstable();
            numbers.dedup();
            let versions = numbers.iter().filter_map(|&it| self.versions.get(it as usize));
            versions.clone().for_each(prefetch);
            let writes = Vec::from_iter(numbers.iter().map(|&number| {
                let [old, new] = [0, 1].map(|step| self.value(number, self.version(number) + step));
                Write { key: key(number), old, new }
            }));
            self.state.apply(Position { index: block, block }, &writes).expect("a write");
            self.state.set_leaders_horizon(self.state.horizon());
            versions.for_each(|it| _ = it.fetch_add(1, Release));
            self.counts.payments.fetch_add(BLOCK_PAYMENTS, Relaxed);
        }
    }

    /// For one payment in `share`.
    pub fn hint(&self, share: u64) {
        let (counts, mut reader, mut asked) = (&self.counts, self.state.reader(), Slab::new());
        let (mut hinted, mut due, mut last) = (0, 0.0, Instant::now());
        while !self.is_over.load(Relaxed) {
            let seconds = std::mem::replace(&mut last, Instant::now()).elapsed().as_secs_f64();
            let applied = (counts.payments.load(Relaxed) + BLOCK_PAYMENTS) / share;
            due += seconds * self.rate.load(Relaxed) as f64 / share as f64;
            due = due.min(applied.min(hinted + HINTS_BEHIND_MAX) as f64);
            let testify = self.state.bucket_bits();
            let usage = if testify.is_some() { Use::Witnessed } else { Use::Real };
            let (mut wants, mut answers) = (Vec::new(), Vec::new());
            while (hinted as f64) < due && reader.in_flight() + wants.len() < WANTS_MAX {
                let read = [(); 3].map(|()| random_range(0..self.live));
                wants.extend(self.written().into_iter().chain(read).map(|number| {
                    let token = asked.insert((number, self.version(number))) as u64;
                    let (priority, witnesses) = (Priority::Needed, Witnesses::NONE);
                    Want { key: key(number), token, priority, usage, witnesses, testify }
                }));
                hinted += 1;
                counts.hints.fetch_add(1, Relaxed);
            }
            reader.read(&wants, |loaded| answers.push(loaded));
            reader.poll(|loaded| answers.push(loaded));
            let mut made = Witnesses::default();
            for Loaded { token, value, witness, .. } in answers {
                let ((number, first), value) =
                    (asked.remove(token as usize), value.expect("a read"));
                // A block is applied just before its versions are counted.
                let mut versions = first..=self.version(number) + 1;
                assert!(
                    versions.any(|it| self.value(number, it) == value),
                    "slot {number} is wrong"
                );
                let Some(witness) = witness else { continue };
                if random_range(0..JUDGED_ONE_IN) == 0 {
                    let has_passed = self.state.passes(&key(number), witness.clone());
                    counts.judged.fetch_add(1, Relaxed);
                    counts.failed.fetch_add(u64::from(!has_passed), Relaxed);
                }
                made.push(witness);
            }
            counts.witness_bytes.fetch_add(made.bytes() as u64, Relaxed);
            thread::sleep(Duration::from_micros(300));
        }
    }
}
