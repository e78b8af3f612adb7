//! The benchmark's `pay` traffic on the real cache: what more entries are worth, and what the best
//! possible guess of which keys will return would be.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::Ours;
use crate::rivals::Policy;

/// Misses a payment, and the wallets' hit rate, over the last fifth of `payments`. With an
/// `oracle`, a wallet's key enters the main area at its first use.
fn run(bytes: usize, wallets: u64, each: u64, payments: usize, oracle: bool) -> String {
    let (mut cache, mut random) = (Ours::new(bytes), SmallRng::seed_from_u64(7));
    let band_start = |band: u64| band + (wallets - each) * band.pow(4) / each.pow(4);
    let (mut misses, measured) = ([0usize; 2], payments / 5);
    for payment in 0..payments {
        let among = [wallets / 50, wallets / 5, wallets / 5, wallets][random.random_range(0..4)];
        let (sender, band) = (random.random_range(0..among), random.random_range(0..each));
        let row = sender * each + band;
        let mut noise = SmallRng::seed_from_u64(row);
        let payee = noise.random_range(band_start(band)..band_start(band + 1));
        let mandate = noise.random_range(0..wallets * each);
        for (table, row) in [(0, sender), (1, sender), (1, payee), (2, row), (3, row), (4, mandate)]
        {
            let (key, is_wallet) = (table << 60 | row, table < 2);
            let missed = !cache.touch(key, true);
            misses[usize::from(is_wallet)] += usize::from(missed && payment >= payments - measured);
            if oracle && is_wallet && missed {
                (0..2).for_each(|_| _ = cache.touch(key, true));
            }
        }
    }
    let [records, wallets] = misses.map(|count| count as f64 / measured as f64);
    format!("{:.2} {:.1}%", records + wallets, 100.0 - 100.0 * wallets / 3.0)
}

pub fn compare() {
    // What the store and the sums leave, and for Quillmark a tenth of everything.
    let sizes = [
        ("eviction, self", 27_500_000, 100_000, 49, [800_000, 4_000_000]),
        ("sums of 2 MiB", 25_400_000, 100_000, 49, [800_000, 4_000_000]),
        ("sums of 4 MiB", 23_300_000, 100_000, 49, [800_000, 4_000_000]),
        ("sums of 8 MiB", 19_100_000, 100_000, 49, [800_000, 4_000_000]),
        // As if an entry took half the room.
        ("twice, self", 55_000_000, 100_000, 49, [800_000, 4_000_000]),
        ("twice, 8 MiB", 38_200_000, 100_000, 49, [800_000, 4_000_000]),
        ("Quillmark / 10", 58_200_000, 150_000, 82, [600_000, 4_000_000]),
    ];
    println!("as it is; with an oracle");
    for (name, bytes, wallets, each, lengths) in sizes {
        for payments in lengths {
            let cells = std::thread::scope(|scope| {
                let variants = [(bytes, false), (bytes, true)];
                let start = |(bytes, oracle)| {
                    scope.spawn(move || run(bytes, wallets, each, payments, oracle))
                };
                variants.map(start).map(|run| run.join().expect("a run"))
            });
            println!("{name:16} {payments:8} payments: {}", cells.join("; "));
        }
    }
}
