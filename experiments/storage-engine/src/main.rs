//! One microbenchmark for Forewarn's store and for RocksDB. See journal/storage-engine.md.
//!
//! ```text
//! storage-engine ours|ours-small|ours-steady|rocksdb-ingest|rocksdb-memtable DIR SLOTS SECONDS
//! ```
//!
//! `DIR` must not exist, and is removed afterwards. RocksDB needs `--features rocksdb`.

mod ours;
#[cfg(feature = "rocksdb")]
mod rocksdb;

use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use alloy_primitives::{Address, B256, U256};
use forewarn_store::Salt;
use forewarn_types::{Key, Value, Write};

/// As in the product.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SALT: Salt = Salt([1; 16]);
const BLOCKS_A_SECOND: u64 = 400;
const BLOCK_WRITES: u64 = 1_000;
const BLOCK_POSTINGS: u64 = 2_000;
const GETS: u64 = 200_000;

#[cfg_attr(not(feature = "rocksdb"), expect(dead_code))]
struct Posting {
    tag: u64,
    block: u64,
}

enum TagKind {
    Transaction = 0,
    Key = 2,
    Topic = 4,
}

trait Engine: Sized {
    /// Forewarn's store had them up to 0.4.0.
    const HAS_POSTINGS: bool = false;

    fn load(dir: &Path, slots: u64);
    /// `direct` reads bypass the page cache.
    fn open(dir: &Path, direct: bool) -> Self;
    fn get(&self, key: &Key) -> Value;
    /// Reads keys that exist.
    fn get_many(&self, keys: &[Key]);
    fn first_posting(&self, _tag: u64, _from: u64) -> Option<u64> {
        None
    }
    fn apply(&mut self, block: u64, writes: &[Write], postings: &[Posting]);
    fn flush(&mut self);
    fn memory_bytes(&self) -> u64;
}

fn mix(number: u64) -> u64 {
    let number = number.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

/// A mapping's slot in one of four contracts.
fn key(number: u64) -> Key {
    let slot = U256::from_limbs([0, 1, 2, 3].map(|limb| mix(4 * number + limb)));
    Key::Slot(Address::repeat_byte(1 + number as u8 % 4), B256::from(slot))
}

fn value(number: u64) -> Value {
    Value::slot(U256::from(mix(number) | 1))
}

/// A block's postings: an eighth are transactions, and the rest keys and topics, which recur.
fn tag(block: u64, number: u64) -> u64 {
    let unique = block * BLOCK_POSTINGS + number;
    let (kind, source) = match number % 8 {
        0 => (TagKind::Transaction, unique << 32),
        1..6 => (TagKind::Key, mix(unique) % 100_000_000),
        _ => (TagKind::Topic, mix(unique) % 1_500_000),
    };
    mix(source) & !7 | kind as u64
}

/// A number from a file of /proc/self, such as `syscr:` in `io`.
fn own(file: &str, label: &str) -> f64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file)).unwrap();
    text.split_once(label).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

/// The process's user and system microseconds, read calls and bytes written.
fn usage() -> [f64; 4] {
    // SAFETY: the struct is plain integers, and the call only fills it.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    let micros = |time: libc::timeval| time.tv_sec as f64 * 1e6 + time.tv_usec as f64;
    [micros(usage.ru_utime), micros(usage.ru_stime), own("io", "syscr:"), own("io", "wchar:")]
}

fn measure(name: &str, count: u64, work: impl FnOnce()) {
    let (before, start) = (usage(), Instant::now());
    work();
    let (seconds, after) = (start.elapsed().as_secs_f64(), usage());
    let [user, system, reads, written] =
        [0, 1, 2, 3].map(|at| (after[at] - before[at]) / count as f64);
    println!(
        "{name:28} {seconds:6.2} s; each {user:7.3} user + {system:7.3} system µs, \
         {reads:.3} reads, {written:.1} bytes written; resident {:.0} MB",
        own("status", "VmRSS:") / 1e3
    );
}

/// Sums `each` over a folder's files, which a merge may remove meanwhile.
fn sum_files(dir: &Path, each: fn(&Path) -> io::Result<u64>) -> u64 {
    let paths = dir.read_dir().unwrap().map(|file| file.unwrap().path());
    paths.map(|it| if it.is_dir() { sum_files(&it, each) } else { each(&it).unwrap_or(0) }).sum()
}

fn folder_bytes(dir: &Path) -> u64 {
    sum_files(dir, |path| Ok(path.metadata()?.len()))
}

/// Lets merges end, and fills the page cache, from which RocksDB drops the files that it ingests.
fn settle(dir: &Path) {
    thread::sleep(Duration::from_secs(2));
    sum_files(dir, |path| io::copy(&mut fs::File::open(path)?, &mut io::sink()));
}

/// Offers blocks at a steady rate, and prints how long each `apply` took.
fn offer<E: Engine>(
    engine: &mut E,
    blocks: u64,
    block: impl Fn(u64) -> (u64, Vec<Write>, Vec<Posting>),
) {
    let (start, mut waits, mut memory) = (Instant::now(), Vec::new(), 0);
    for number in 0..blocks {
        let (block, writes, postings) = block(number);
        let due = start + Duration::from_micros(number * 1_000_000 / BLOCKS_A_SECOND);
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        engine.apply(block, &writes, &postings);
        waits.push(began.elapsed());
        if number % 50 == 0 {
            memory = memory.max(engine.memory_bytes());
        }
    }
    engine.flush();
    waits.sort();
    let [median, p99, p999, most] =
        [500, 990, 999, 1000].map(|it| waits[(waits.len() - 1) * it / 1000]);
    println!(
        "  apply: median {median:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}, most {most:.2?}; \
         peak memory {} MB",
        memory / 1_000_000
    );
}

fn run<E: Engine>(dir: &Path, slots: u64, seconds: u64) {
    measure("load", slots, || E::load(dir, slots));
    let loaded = folder_bytes(dir);
    println!(
        "  {:.1} bytes a slot; peak resident {:.0} MB",
        loaded as f64 / slots as f64,
        own("status", "VmHWM:") / 1e3
    );
    let keys = |seed: u64, count| (0..count).map(move |it| key(mix(seed << 32 | it) % slots));
    let gets = |name, engine: &E, seed, count| {
        measure(name, count, || {
            keys(seed, count).for_each(|key| assert!(!engine.get(&key).is_absent()))
        });
    };
    let batches = |name, engine: &E, seed| {
        let keys: Vec<_> = keys(seed, GETS).collect();
        measure(name, GETS, || keys.chunks(256).for_each(|keys| engine.get_many(keys)));
    };
    let began = Instant::now();
    let engine = E::open(dir, true);
    println!("  open {:.1?}; memory {:.1} MB", began.elapsed(), engine.memory_bytes() as f64 / 1e6);
    gets("direct get, fresh", &engine, 1, GETS / 10);
    drop(engine);

    let mut engine = E::open(dir, false);
    settle(dir);
    gets("cached get, fresh", &engine, 2, GETS);
    batches("cached batch, fresh", &engine, 5);
    let blocks = seconds * BLOCKS_A_SECOND;
    measure("write", blocks * BLOCK_WRITES, || {
        offer(&mut engine, blocks, |block| {
            let write =
                |it: u64| Write { key: key(mix(!it) % slots), old: Value::Absent, new: value(it) };
            (
                1 + block,
                (block * BLOCK_WRITES..(block + 1) * BLOCK_WRITES).map(write).collect(),
                vec![],
            )
        });
    });
    settle(dir);
    gets("cached get, after writes", &engine, 3, GETS);
    batches("cached batch, after writes", &engine, 6);
    if E::HAS_POSTINGS {
        measure_postings(&mut engine, dir, blocks);
    }
    drop(engine);
    gets("direct get, after writes", &E::open(dir, true), 4, GETS / 10);
}

fn measure_postings(engine: &mut impl Engine, dir: &Path, blocks: u64) {
    let written = folder_bytes(dir);
    measure("posting", blocks * BLOCK_POSTINGS, || {
        offer(engine, blocks, |number| {
            let block = 1 + blocks + number;
            (
                block,
                vec![],
                (0..BLOCK_POSTINGS).map(|it| Posting { tag: tag(block, it), block }).collect(),
            )
        });
    });
    settle(dir);
    let bytes = folder_bytes(dir) as f64 - written as f64;
    println!(
        "  {:.1} bytes a posting; memory {} MB",
        bytes / (blocks * BLOCK_POSTINGS) as f64,
        engine.memory_bytes() / 1_000_000
    );
    let some = GETS / 20;
    measure("unknown hash", some, || {
        (0..some).for_each(|it| assert_eq!(engine.first_posting(mix(!it) & !7, 0), None));
    });
    measure("known hash", some, || {
        for block in (0..some).map(|it| 1 + blocks + mix(it) % blocks) {
            assert_eq!(engine.first_posting(tag(block, 8), 0), Some(block));
        }
    });
    measure("a key's next posting", some, || {
        for it in 0..some {
            let from = 1 + blocks + mix(it) % blocks;
            engine.first_posting(tag(1 + blocks + mix(!it) % blocks, 1), from);
        }
    });
}

/// Writes 70,000 keys a second, with gets among them. On 40 million slots and 8 MiB, as much of the
/// state is written during one rewrite as at Quillmark's size.
fn steady<E: Engine>(dir: &Path, slots: u64, seconds: u64) {
    const WRITES: u64 = 175;
    const BLOCK_GETS: u64 = 10;
    E::load(dir, slots);
    let (mut engine, start) = (E::open(dir, false), Instant::now());
    let own_reads = || own("../thread-self/io", "syscr:");
    let (blocks, mut each_second, mut before) = (seconds * BLOCKS_A_SECOND, vec![], own_reads());
    measure("write", blocks * WRITES, || {
        for block in 1..=blocks {
            let due = start + Duration::from_micros(block * 1_000_000 / BLOCKS_A_SECOND);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            let write =
                |it: u64| Write { key: key(mix(!it) % slots), old: Value::Absent, new: value(it) };
            let writes: Vec<_> = (block * WRITES..(block + 1) * WRITES).map(write).collect();
            engine.apply(block, &writes, &[]);
            (0..BLOCK_GETS).for_each(|it| drop(engine.get(&key(mix(block << 8 | it) % slots))));
            if block % BLOCKS_A_SECOND == 0 {
                let reads = own_reads() - before;
                each_second.push(reads / (BLOCKS_A_SECOND * BLOCK_GETS) as f64);
                before = own_reads();
            }
        }
    });
    let mean = each_second.iter().sum::<f64>() / seconds as f64;
    let worst = each_second.into_iter().fold(0.0, f64::max);
    println!("  reads a get: {mean:.3}, and {worst:.3} in the worst second");
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, engine, dir, slots, seconds] = &arguments[..] else {
        panic!("usage: storage-engine ENGINE DIR SLOTS SECONDS");
    };
    let run = match engine.as_str() {
        "ours" => run::<ours::Ours<340>>,
        // So little memory that a short run outgrows the filters, as a long history would.
        "ours-small" => run::<ours::Ours<8>>,
        "ours-steady" => steady::<ours::Ours<8>>,
        #[cfg(feature = "rocksdb")]
        "rocksdb-ingest" => run::<rocksdb::Rocks<true>>,
        #[cfg(feature = "rocksdb")]
        "rocksdb-memtable" => run::<rocksdb::Rocks<false>>,
        _ => panic!("{engine} is not an engine of this build"),
    };
    fs::create_dir(dir).unwrap();
    run(Path::new(dir), slots.parse().unwrap(), seconds.parse().unwrap());
    fs::remove_dir_all(dir).unwrap();
}
