//! The hot set's hit rate under floods of useless prefetches, for the real cache and its rivals.
//! Then the real cache's memory and look-up time at full size. With `pay` or `checkout`,
//! it plays that workload's keys instead.

mod checkout;
mod pay;
mod rivals;

use std::time::Instant;

use alloy_primitives::{Address, U256};
use forewarn_disk::Priority;
use forewarn_state::{Simulated, State, Use};
use forewarn_types::Key;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::rivals::{Lru, Policy, S3Fifo};

const CACHE_BYTES: usize = 32 << 20;
/// What the real cache holds in those bytes.
const CAPACITY: usize = CACHE_BYTES * 15 / 16 / 68;
const PAYMENTS: usize = 1_500_000;

struct Ours(State<Simulated>);

impl Ours {
    fn new(bytes: usize) -> Self {
        Self(State::over(Simulated::default(), bytes))
    }
}

impl Policy for Ours {
    fn touch(&mut self, key: u64, real: bool) -> bool {
        let hit = self.0.resident(&slot(key), Use::Speculative).is_some();
        let priority = if real { Priority::Needed } else { Priority::Query };
        self.0.load_blocking(slot(key), priority).expect("it is in memory");
        hit
    }
}

fn slot(number: u64) -> Key {
    Key::Slot(Address::ZERO, U256::from(number).into())
}

type NewPolicy = fn() -> Box<dyn Policy>;

/// Draws a hot key.
type HotSet = fn(&mut SmallRng) -> u64;

/// How a hostile follower picks `count` keys for each payment.
#[derive(Clone, Copy)]
struct Flood {
    count: usize,
    /// Keys are drawn from this many, so a small range repeats them.
    range: u64,
}

/// Each payment uses two hot keys and three that never return. With hints, each is prefetched
/// first. A hit is a key that was resident before its own prefetch.
fn hot_hit_rate(policy: &mut dyn Policy, hot: HotSet, flood: Option<Flood>) -> f64 {
    let mut random = SmallRng::seed_from_u64(7);
    let mut hits = 0;
    for payment in 0..PAYMENTS {
        for index in 0..5 {
            let key = if index < 2 { hot(&mut random) } else { random.random() };
            let hit = policy.touch(key, flood.is_none());
            if flood.is_some() {
                policy.touch(key, true);
            }
            hits += usize::from(hit && index < 2 && payment >= PAYMENTS / 2);
        }
        if let Some(Flood { count, range }) = flood {
            (0..count).for_each(|_| _ = policy.touch(!random.random_range(0..range), false));
        }
    }
    100.0 * hits as f64 / PAYMENTS as f64
}

fn compare() {
    let hot_sets: [(&str, HotSet); 2] = [
        ("uniform over half the cache", |random| random.random_range(0..CAPACITY as u64 / 2)),
        ("Zipf(1) over 20 caches", |random| (20.0 * CAPACITY as f64).powf(random.random()) as u64),
    ];
    let floods = [(0, 1), (4, u64::MAX), (32, u64::MAX), (32, 2 * CAPACITY as u64)];
    let floods = floods.map(|(count, range)| Some(Flood { count, range }));
    let policies: [(&str, NewPolicy); 4] = [
        ("LRU", || Box::new(Lru::new(CAPACITY))),
        ("S3-FIFO", || Box::new(S3Fifo::new(CAPACITY, true))),
        ("S3-FIFO, hints are no use", || Box::new(S3Fifo::new(CAPACITY, false))),
        ("Forewarn", || Box::new(Ours::new(CACHE_BYTES))),
    ];
    for (name, hot) in hot_sets {
        println!("{name}: no hints, right hints, flood of 4, of 32, of 32 repeating");
        for (name, policy) in policies {
            let rates = std::thread::scope(|scope| {
                let run = |flood| scope.spawn(move || hot_hit_rate(&mut *policy(), hot, flood));
                let runs: Vec<_> = [None].into_iter().chain(floods).map(run).collect();
                runs.into_iter().map(|run| run.join().expect("a run")).collect::<Vec<_>>()
            });
            println!("  {name:26} {rates:5.1?}");
        }
    }
}

fn resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").expect("Linux");
    statm.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()).expect("a count") * 4096
}

fn time(name: &str, count: u64, mut step: impl FnMut(u64)) {
    let start = Instant::now();
    (0..count).for_each(&mut step);
    println!("{name}: {} ns", start.elapsed().as_nanos() / u128::from(count));
}

fn weigh() {
    const BYTES: usize = 680 << 20;
    let before = resident_bytes();
    let mut cache = Ours::new(BYTES);
    (0..8_000_000).for_each(|key| _ = cache.touch(key, true));
    time("fetch, evict, fill and use", 4_000_000, |key| _ = cache.touch(!key, true));
    let (counted, real) = (cache.0.entry_bytes() >> 20, (resident_bytes() - before) >> 20);
    println!("budget {} MiB, counted {counted} MiB, resident {real} MiB", BYTES >> 20);
    for keys in [1_000, 100_000, 4_000_000] {
        // Each key depends on the last value, so that look-ups cannot overlap.
        let mut carry = 0;
        time(&format!("resident, among {keys} keys"), 4_000_000, |step| {
            let value = cache.0.resident(&slot((step * 1_000_003 + carry) % keys), Use::Real);
            carry = value.unwrap_or_default().word().as_limbs()[1];
        });
    }
}

fn main() {
    if std::env::args().any(|it| it == "pay") {
        return pay::compare();
    } else if std::env::args().any(|it| it == "checkout") {
        return checkout::play();
    }
    weigh();
    compare();
}
