//! What a value costs in CPU, by where it comes from, on a store with several runs and a cache of
//! a twentieth. Every answer is checked.
//!
//! `cargo run --release -p forewarn-state --example reads -- FOLDER [io2|none] [SUMS' SHARE]`

use std::collections::HashMap;
use std::path::Path;
use std::time::Duration;
use std::{env, fs, io, thread};

use alloy_primitives::{Address, B256, U256};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_state::{Reader, Source, State, Use, Want, Witnessing, save_first_sums};
use forewarn_store::{Importer, Salt};
use forewarn_types::wire::Wire;
use forewarn_types::{Account, Key, Position, Value, Witnesses, Write};
use forewarn_types::{process_cpu_time, thread_cpu_time};
use rand::RngExt;

const RECORDS: u64 = 7_000_000;
const WALLETS: u64 = 100_000;
const CACHE_BYTES: usize = 32 << 20;
const BATCH_PAYMENTS: usize = 64;
const BATCHES: usize = 1000;
const POLL_EVERY: Duration = Duration::from_micros(150);
const CODE: B256 = B256::repeat_byte(9);

fn word(number: u64) -> U256 {
    let mix =
        |step: u64| (number ^ number << 29 ^ step).wrapping_mul(0x9e37_79b9_7f4a_7c15 + 2 * step);
    U256::from_limbs([mix(1) << 5, mix(2), mix(3), mix(4)])
}

/// Even records are one slot, and odd ones a struct of two.
fn field(record: u64, field: u64) -> Key {
    Key::Slot(Address::repeat_byte(record as u8 % 4), (word(record) + U256::from(field)).into())
}

fn wallet(number: u64) -> Key {
    Key::Account(Address::from_word(word(number).into()))
}

fn first_value(key: &Key) -> Value {
    match key {
        Key::Account(address) => Value::Account(Account {
            nonce: address[0].into(),
            balance: U256::from(10u128.pow(20)),
            ..Account::default()
        }),
        Key::Slot(address, _) if address[0] >= 4 => Value::Absent,
        Key::Slot(_, slot) if slot[31] % 2 == 1 => Value::slot(U256::from_be_slice(&slot[..20])),
        Key::Slot(_, slot) => Value::slot(U256::from_be_slice(&slot[..8]) | U256::ONE),
        Key::Code(_) => Value::code(vec![0x5b; 6000].into()),
    }
}

fn hot_keys() -> impl Iterator<Item = Key> {
    (0..11).map(|record| field(record, 0)).chain([Key::Code(CODE)])
}

/// Twenty keys: twelve that all share, two of a wallet drawn by Zipf's law, five cold, and a new one.
fn payment() -> Vec<Key> {
    let mut random = rand::rng();
    let payer = (WALLETS as f64).powf(random.random()) as u64;
    let [a, b, c, pair, new] = [(); 5].map(|()| random.random_range(0..RECORDS));
    let new = Key::Slot(Address::repeat_byte(7), word(new).into());
    let cold = [field(a, 0), field(b, 0), field(pair | 1, 1), field(pair | 1, 0), field(c, 0), new];
    hot_keys().chain(cold).chain([wallet(payer), field(payer, 0)]).collect()
}

#[derive(Default)]
struct Model(HashMap<Key, Value>);

impl Model {
    fn value(&self, key: &Key) -> Value {
        self.0.get(key).cloned().unwrap_or_else(|| first_value(key))
    }

    /// Each payment writes a total and its last five keys. Returns the leader's time.
    fn commit(&mut self, nodes: [&State; 2], payments: usize) -> (Duration, usize) {
        let mut keys: Vec<_> = (0..payments).flat_map(|_| payment().split_off(15)).collect();
        keys.push(field(0, 0));
        keys.sort();
        keys.dedup();
        let write = |key: Key| {
            let new = match self.value(&key) {
                Value::Account(it) => Value::Account(Account { nonce: it.nonce + 1, ..it }),
                slot => Value::slot(slot.word() + U256::from(1000)),
            };
            Write { key, old: self.0.insert(key, new.clone()).unwrap_or(first_value(&key)), new }
        };
        let writes: Vec<_> = keys.into_iter().map(write).collect();
        let block = nodes[0].store().position().block + 1;
        let times = nodes.map(|node| {
            timed(|| node.apply(Position { index: block, block }, &writes).expect("apply"))
        });
        (times[0], writes.len())
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let before = thread_cpu_time();
    work();
    thread_cpu_time() - before
}

#[derive(Default)]
struct Tally {
    time: Duration,
    /// From memory, a witness and the disk.
    keys: [usize; 3],
    doubted: usize,
}

/// Payments, each with the witnesses that came with it.
type Batch = Vec<(Vec<Key>, Witnesses)>;

fn batches(count: usize, payment: impl Fn() -> Vec<Key>) -> Vec<Batch> {
    let batch = |_| (0..BATCH_PAYMENTS).map(|_| (payment(), Witnesses::default())).collect();
    (0..count).map(batch).collect()
}

/// With `testify`, it adds witnesses to the batches. The time leaves out sleeps and checks.
fn read(reader: &mut Reader, model: &Model, batches: &mut [Batch], testify: Option<u8>) -> Tally {
    let (mut tally, mut answers) = (Tally::default(), Vec::new());
    for batch in batches {
        let (priority, usage, mut wants) = (Priority::Needed, Use::Real, Vec::new());
        for (payment, (keys, witnesses)) in (0u64..).zip(&*batch) {
            let want = |(at, &key)| Want {
                key,
                token: payment << 8 | at,
                priority,
                usage,
                witnesses,
                testify,
            };
            wants.extend((0u64..).zip(keys).map(want));
        }
        tally.time += timed(|| reader.read(&wants, |loaded| answers.push(loaded)));
        while reader.in_flight() > 0 {
            thread::sleep(POLL_EVERY);
            tally.time += timed(|| reader.poll(|loaded| answers.push(loaded)));
        }
        assert_eq!(answers.len(), wants.len());
        for loaded in answers.drain(..) {
            let (keys, witnesses) = &mut batch[loaded.token as usize >> 8];
            let key = &keys[loaded.token as usize & 255];
            match loaded.value.expect("a value") {
                Value::Code(code) => assert_eq!(code.original_byte_slice().len(), 6000),
                value => assert_eq!(value, model.value(key)),
            }
            let sources = [Source::Memory, Source::Witness, Source::Disk];
            tally.keys[sources.iter().position(|it| *it == loaded.source).expect("one")] += 1;
            tally.doubted += usize::from(loaded.doubted);
            loaded.witness.into_iter().for_each(|witness| witnesses.push(witness));
        }
    }
    tally
}

/// Adds the time of the disk's and the store's threads.
fn report(name: &str, payments: usize, work: impl FnOnce() -> Tally) {
    let others = || process_cpu_time().saturating_sub(thread_cpu_time());
    let before = others();
    let mut tally = work();
    tally.time += others().saturating_sub(before);
    let [memory, witness, disk, doubted] =
        [tally.keys[0], tally.keys[1], tally.keys[2], tally.doubted]
            .map(|it| it as f64 / payments as f64);
    let time_us = tally.time.as_secs_f64() * 1e6 / payments as f64;
    println!("{name:32} {time_us:8.2} {memory:8.2} {witness:8.2} {disk:8.2} {doubted:8.3}");
}

/// As the API reads them.
fn clients_reads(state: &State) -> forewarn_state::Result<()> {
    const READS: u32 = 10_000;
    let time = |name: &str, read: &dyn Fn(Key) -> forewarn_state::Result<()>| {
        let started = process_cpu_time();
        let done = (0..READS).try_for_each(|_| read(field(rand::random_range(0..RECORDS), 0)));
        println!("  a client's {name}: {:.2?}", (process_cpu_time() - started) / READS);
        done
    };
    let (hot, query) = (field(0, 0), Priority::Query);
    state.confirm(hot, query)()?;
    let found =
        |value: Option<Value>| value.map(drop).ok_or_else(|| io::Error::other("it is cold").into());
    time("hot key, unconfirmed", &|_| found(state.resident(&hot, Use::Speculative)))?;
    time("hot key", &|_| found(state.resident_confirmed(&hot)))?;
    time("cold key, unconfirmed", &|key| state.store().get_blocking(&key, query).map(drop))?;
    time("cold key, alone", &|key| state.confirm(key, query)().map(drop))?;
    for each_nap in [1, 4, 16] {
        let (mut confirmer, started) = (state.confirmer(), process_cpu_time());
        let (mut keys, mut left) =
            ((0..READS).map(|_| field(rand::random_range(0..RECORDS), 0)), 0);
        while keys.len() + confirmer.in_flight() > 0 {
            confirmer.start(keys.by_ref().take(each_nap).map(|key| (key, ())).collect());
            thread::sleep(Duration::from_micros(280));
            confirmer.poll(|(), value| left += u32::from(value.is_none()));
        }
        let each = (process_cpu_time() - started) / READS;
        println!(
            "  a client's cold key, among {each_nap} a nap: {each:.2?}; {left} of {READS} unconfirmed"
        );
    }
    Ok(())
}

fn import(dir: &Path) -> forewarn_state::Result<()> {
    let importer = Importer::new(dir, Salt::random(), 256 << 20)?;
    let mut writer = importer.writer();
    let fields = (0..RECORDS).flat_map(|record| (0..=record % 2).map(move |at| field(record, at)));
    for key in fields.chain((0..WALLETS).map(wallet)).chain([Key::Code(CODE)]) {
        writer.put(&key, &first_value(&key))?;
    }
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {}).map(drop)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let args: Vec<_> = env::args().collect();
    let dir = tempfile::tempdir_in(args.get(1).ok_or("give a folder on the disk to measure")?)?;
    let model =
        if args.get(2).is_some_and(|it| it == "none") { DiskModel::None } else { DiskModel::Io2 };
    let bytes_max = (CACHE_BYTES as f64 * args.get(3).map_or(Ok(0.25), |it| it.parse())?) as usize;
    let [stores, sums] =
        ["store", "sums"].map(|it| [0, 1].map(|node| dir.path().join(format!("{it}{node}"))));
    import(&stores[0])?;
    fs::create_dir(&stores[1])?;
    for file in fs::read_dir(&stores[0])?.flatten() {
        fs::hard_link(file.path(), stores[1].join(file.file_name()))?;
    }
    let started = process_cpu_time();
    save_first_sums(&stores[0], B256::ZERO, None, bytes_max, &sums)?;
    println!("two nodes' sums took {:.1?} of CPU", process_cpu_time() - started);
    let open = |node: usize| -> Result<State, Box<dyn std::error::Error>> {
        let history = Box::new(|_| io::Result::Ok((B256::ZERO, Vec::new())));
        let (file, bits_min) = (sums[node].clone(), Witnessing::BITS_MIN);
        let witnessing =
            Witnessing { file, bytes_max, bits_min, history, roots: Box::new(|_| Ok(B256::ZERO)) };
        Ok(State::open(&stores[node], Disk::new(model)?, CACHE_BYTES, Some(witnessing))?)
    };
    let (leader, follower, mut model) = (open(0)?, open(1)?, Model::default());
    let applied: Vec<_> = (0..300).map(|_| model.commit([&leader, &follower], 500)).collect();
    let (time, writes) = applied.iter().fold((Duration::ZERO, 0), |a, b| (a.0 + b.0, a.1 + b.1));
    // Merges end meanwhile.
    thread::sleep(Duration::from_secs(3));
    let bits = leader.bucket_bits().ok_or("the sums are not ready")?;
    println!("{} MB, 2^{bits} buckets", leader.store().entry_bytes() / 1_000_000);
    println!("apply: {:?} a write, with the store's buffer", time / writes as u32);

    let (mut leading, mut following) = (leader.reader(), follower.reader());
    let payments = BATCHES * BATCH_PAYMENTS;
    read(&mut leading, &model, &mut batches(BATCHES, payment), None);
    read(&mut following, &model, &mut batches(BATCHES / 2, payment), None);
    println!("{:32}   CPU µs   memory  witness     disk  doubted", "a payment");
    let mut hot = batches(BATCHES, || hot_keys().collect());
    report("hot keys", payments, || read(&mut leading, &model, &mut hot, None));
    let on_threads = || read(&mut leader.reader(), &model, &mut hot.clone(), None).time;
    let times: Duration = thread::scope(|scope| {
        [(); 4]
            .map(|()| scope.spawn(on_threads))
            .map(|it| it.join().expect("no panic"))
            .iter()
            .sum()
    });
    println!(
        "{:32} {:8.2}",
        "the same on four threads",
        times.as_secs_f64() * 1e6 / (4 * payments) as f64
    );
    clients_reads(&follower)?;
    let mut plain = batches(BATCHES, payment);
    report("leader, reading", payments, || read(&mut leading, &model, &mut plain, None));
    for (name, backlog) in [("leader, with witnesses", 0), ("the same, 20,000 writes later", 4000)]
    {
        let mut all = batches(BATCHES, payment);
        report("follower, making witnesses", payments, || {
            read(&mut following, &model, &mut all, Some(bits))
        });
        let witnesses = all.iter().flatten().map(|(_, it)| (it.len(), it.to_bytes().len()));
        let (count, bytes) = witnesses.fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1));
        (0..backlog / 500).for_each(|_| _ = model.commit([&leader, &follower], 500));
        report(name, payments, || read(&mut leading, &model, &mut all, None));
        println!("  {} bytes a payment, {} a witness", bytes / payments, bytes / count);
    }
    Ok(())
}
