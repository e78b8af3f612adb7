use std::time::Instant;

use alloy_primitives::{Address, B256, Log, U256, keccak256};
use bytes::Bytes;
use forewarn_block::Unsealed;
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_ledger::testing::{REGISTER, TestChain};
use forewarn_ledger::{Folders, Ledger, Options};
use forewarn_types::{Key, Outcome, Payload, Value, Write};

use crate::timed;

const BLOCKS: u64 = 102_000;
const TRANSACTIONS: usize = 20;
const WRITES_EACH: usize = 4;
const KEYS: usize = 4_000_000;
const WALLETS: u64 = 100_000;
const READS: usize = 500;

fn key(index: usize) -> Key {
    Key::Slot(REGISTER, keccak256(index.to_be_bytes()))
}

fn wallet(index: u64) -> Address {
    Address::from_word(keccak256(index.to_be_bytes()))
}

/// As large as a payment, but never executed.
fn transaction() -> Unsealed {
    let raw = Bytes::from([rand::random::<[u8; 100]>(), [2; 100]].concat());
    let [sender, payee] = [(); 2].map(|()| wallet(rand::random_range(0..WALLETS)));
    let topics = vec![B256::repeat_byte(1), sender.into_word(), payee.into_word()];
    let logs = vec![Log::new_unchecked(REGISTER, topics, [0; 32].into())];
    let outcome = Outcome { success: true, gas_used: 50_000, logs };
    Unsealed { hash: keccak256(&raw), raw, sender, outcome }
}

fn measure(name: &str, mut read: impl FnMut()) {
    let mut cpu_us = 0.0;
    let mut times = Vec::from_iter((0..READS).map(|_| {
        let start = Instant::now();
        cpu_us += timed(&mut read).1 / READS as f64;
        start.elapsed()
    }));
    times.sort();
    let (median, p99) = (times[READS / 2], times[READS * 99 / 100]);
    println!("{name}: median {median:.1?}, p99 {p99:.1?}, CPU {cpu_us:.0} us");
}

pub fn run() {
    let genesis = (0..KEYS).map(|index| (key(index), Value::slot(U256::ONE)));
    let mut chain = TestChain::new(genesis, Options::default());
    // For each key, the blocks that wrote it. A block writes its own number, plus one.
    let mut written = vec![Vec::new(); KEYS];
    let value = |blocks: &[u64]| Value::slot(U256::from(blocks.last().map_or(1, |last| last + 1)));
    let (mut hashes, mut apply_us) = (Vec::new(), 0.0);
    for first in (1..=BLOCKS).step_by(100) {
        let entries = Vec::from_iter((first..first + 100).map(|number| {
            let indexes =
                rand::seq::index::sample(&mut rand::rng(), KEYS, TRANSACTIONS * WRITES_EACH);
            let writes = Vec::from_iter(indexes.iter().map(|index| {
                let old = value(&written[index]);
                written[index].push(number);
                Write { key: key(index), old, new: value(&written[index]) }
            }));
            let transactions = Vec::from_iter((0..TRANSACTIONS).map(|_| transaction()));
            hashes.push(transactions[0].hash);
            chain.seal(transactions, writes)
        }));
        chain.append(&entries);
        for entry in &entries {
            let Payload::Block { number, bytes } = &entry.payload else { unreachable!() };
            let block = chain.ledger.decode(*number, bytes).unwrap();
            apply_us += timed(|| chain.ledger.apply(entry, Some(block)).unwrap()).1;
        }
    }
    println!("apply: {:.2} us a transaction", apply_us / BLOCKS as f64 / TRANSACTIONS as f64);
    chain.ledger.store().flush().unwrap();
    let stopped = chain.stop();

    let (data_dir, disk) = (stopped.data_dir(), Disk::new(DiskModel::Io2).unwrap());
    let log = forewarn_log::Log::read_only(&Folders::new(&data_dir).log, disk.clone()).unwrap();
    let start = Instant::now();
    let ledger = Ledger::open(&data_dir, disk, log, Options::default()).unwrap();
    println!("open: {:.0?}", start.elapsed());
    for age in [0, 10, 1000, 100_000] {
        let (number, view) = (BLOCKS - age, ledger.at(BLOCKS - age).unwrap());
        measure(&format!("a cold slot, {age} blocks old"), || {
            let index = rand::random_range(0..KEYS);
            let blocks =
                &written[index][..written[index].partition_point(|&block| block <= number)];
            assert_eq!(view.value(&key(index)).unwrap(), value(blocks));
        });
    }
    measure("a transaction by hash", || {
        ledger.find_transaction(hashes[rand::random_range(..hashes.len())]).unwrap().unwrap();
    });
    measure("an unknown transaction", || {
        assert!(ledger.find_transaction(B256::new(rand::random())).unwrap().is_none());
    });
    let cold = Vec::from_iter((0..1000).map(|_| key(rand::random_range(0..KEYS))));
    let start_read = |key| drop(ledger.store().get(key, Priority::Background, drop));
    let ((), us) = timed(|| cold.iter().for_each(start_read));
    println!("starting 1,000 cold reads, as the applier does in an audit's turn: CPU {us:.0} us");
    measure("finding one wallet's blocks in the whole chain", || {
        let wallet = wallet(rand::random_range(0..WALLETS)).into_word();
        let topics = [vec![B256::repeat_byte(1)], vec![wallet]];
        assert!(ledger.blocks_with_logs(0..=BLOCKS, &[REGISTER], &topics).unwrap().count() < 200);
    });
}
