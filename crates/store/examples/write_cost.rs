//! CPU time of applying, flushing and merging, for blocks shaped like those of `pay`.
//!
//! `cargo run --release -p forewarn-store --example write_cost [BLOCKS]`

use std::time::Duration;
use std::{env, fs, thread};

use alloy_primitives::{Address, B256, U256};
use forewarn_disk::{Disk, DiskModel};
use forewarn_store::{Options, Salt, Store};
use forewarn_types::{Account, Key, Position, Value, Write};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const BLOCKS: u64 = 10_000;
const BLOCK_PAYMENTS: u64 = 150;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let blocks = env::args().nth(1).map_or(Ok(BLOCKS), |blocks| blocks.parse())?;
    let (dir, salt) = (tempfile::tempdir()?, Salt::random());
    Store::create(dir.path(), salt)?;
    let store = Store::open(dir.path(), Disk::new(DiskModel::None)?, Options::default())?;
    let mut random = SmallRng::seed_from_u64(1);
    for block in 1..=blocks {
        let mut writes = Vec::new();
        for _ in 0..BLOCK_PAYMENTS {
            let mut write = |key, new| writes.push(Write { key, old: Value::Absent, new });
            let sender = Address::from_word(word(&mut random));
            write(Key::Account(sender), Value::Account(Account::default()));
            for _ in 0..4 {
                let key = Key::Slot(Address::ZERO, word(&mut random));
                write(key, Value::slot(U256::from(random.random::<u32>())));
            }
        }
        store.apply(Position { index: block, block }, &writes)?;
    }
    store.flush()?;
    let mut ticks = 0;
    while std::mem::replace(&mut ticks, cpu_ticks("/proc/self")?) + 1 < ticks {
        thread::sleep(Duration::from_secs(1));
    }
    let own = cpu_ticks("/proc/thread-self")?;
    let micros = |ticks| ticks as f64 * 1e4 / (blocks * BLOCK_PAYMENTS) as f64;
    println!(
        "µs a payment: {:.2} making and applying, {:.2} behind",
        micros(own),
        micros(ticks - own)
    );
    Ok(())
}

fn word(random: &mut SmallRng) -> B256 {
    U256::from_limbs(random.random()).into()
}

/// User and system time, in hundredths of a second.
fn cpu_ticks(task: &str) -> std::io::Result<u64> {
    let stat = fs::read_to_string(format!("{task}/stat"))?;
    Ok(stat.split(' ').skip(13).take(2).flat_map(str::parse::<u64>).sum())
}
