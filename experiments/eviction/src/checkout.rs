//! The benchmark's `checkout` traffic on the real cache, at a tenth of the nine-machine test.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::Ours;
use crate::rivals::Policy;

const WALLETS: u64 = 75_000;
const CARDS_EACH: u64 = 30;
const MERCHANTS: u64 = 2_800_000;

/// Misses a payment, in the stretches that end at each of these counts of payments.
fn run(bytes: usize) -> String {
    let (mut cache, mut random) = (Ours::new(bytes), SmallRng::seed_from_u64(7));
    let mut played = 0;
    let stretch = |end: usize| {
        let (start, mut misses) = (std::mem::replace(&mut played, end), 0);
        for _ in start..end {
            let among =
                [WALLETS / 50, WALLETS / 5, WALLETS / 5, WALLETS][random.random_range(0..4)];
            let sender = random.random_range(0..among);
            let card = sender * CARDS_EACH + random.random_range(0..CARDS_EACH);
            let among = if random.random_ratio(1, 10) { MERCHANTS / 1000 } else { MERCHANTS };
            let (terminal, order) = (random.random_range(0..among), random.random::<u64>() >> 4);
            let rows = [[sender; 3], [card; 3], [terminal; 3], [terminal, order, 0]];
            for (table, row) in (0..).zip(rows.as_flattened()) {
                misses += usize::from(!cache.touch(table << 60 | row, true));
            }
        }
        format!("{:.2}", misses as f64 / (end - start) as f64)
    };
    [100_000, 150_000, 400_000, 1_000_000, 2_000_000].map(stretch).join(" ")
}

pub fn play() {
    // What the store leaves, less sums of 2^24 buckets and of 2^23.
    for bytes in [22_300_000, 29_000_000] {
        println!("{bytes} bytes: {}", run(bytes));
    }
}
