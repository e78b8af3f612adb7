//! One follower's cache, store and modelled disk alone, under all of a cluster's writes and an eighth of
//! its reads, in the shape of `checkout`. Every answer is checked.
//!
//! `cargo run --release -p forewarn-state --example follower -- FOLDER [NAME=NUMBER]...`
//!
//! | Name | Default | |
//! |---|---|---|
//! | `entries` | 50 | Millions, of about 50 bytes |
//! | `cache` | 125 | MB |
//! | `rate` | 120000 | The cluster's payments a second |
//! | `seconds` | 60 | |
//! | `written` | 2 | Payments write one in so many of the entries |
//! | `witnesses` | 1 | With 0, hints have none |
//! | `gp3` | 0 | With 1, that disk. 37,500 a second then load it as 120,000 do `io2`, on a third of the CPU |

use std::collections::HashMap;
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use alloy_primitives::{Address, B256, U256};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_state::{Loaded, State, Use, Want, Witnessing, save_first_sums};
use forewarn_store::{Importer, Salt};
use forewarn_types::{Key, Position, Value, Witnesses, Write};
use forewarn_types::{prefetch, process_cpu_time, start_thread, thread_cpu_time};
use rand::random_range;

/// As on a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BLOCK_PAYMENTS: u64 = 800;
const FOLLOWERS: u64 = 8;
const HINTERS: u64 = 4;
const WANTS_MAX: usize = 500;
const ENTRIES_PER_WALLET: u64 = 266;
const POLL_EVERY: Duration = Duration::from_micros(200);
const LATE_MAX: Duration = Duration::from_millis(30);
const REPORT_EVERY: Duration = Duration::from_secs(10);

fn key(number: u64) -> Key {
    let word = U256::from_limbs([number << 5, !number, number, u64::MAX]);
    Key::Slot(Address::repeat_byte(number as u8 % 4), word.into())
}

/// What threads add up between two reports.
#[derive(Default)]
struct Counts {
    hints: AtomicU64,
    hint_ns: AtomicU64,
    reads: AtomicU64,
    witness_bytes: AtomicU64,
    apply_ns: AtomicU64,
    /// All the time of the applier and the hinters.
    foreground_ns: AtomicU64,
}

fn timed(total: &AtomicU64, work: impl FnOnce()) {
    let before = thread_cpu_time();
    work();
    total.fetch_add((thread_cpu_time() - before).as_nanos() as u64, Relaxed);
}

/// A counter of the kernel's, for `self` or `thread-self`.
fn io_count(of: &str, name: &str) -> u64 {
    let text = fs::read_to_string(format!("/proc/{of}/io")).expect("Linux counts I/O");
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).expect("a count")
}

struct Rig {
    state: State,
    entries: u64,
    /// How often each entry that payments write has been written. Its value says so too.
    versions: Vec<AtomicU32>,
    payments: AtomicU64,
    is_over: AtomicBool,
    counts: Counts,
}

impl Rig {
    const FIRST_VALUE: u128 = 1 << 80;

    fn value(&self, number: u64, version: u32) -> Value {
        match number >= self.entries && version == 0 {
            true => Value::Absent,
            false => Value::slot(U256::from(Self::FIRST_VALUE + u128::from(version))),
        }
    }

    fn version(&self, number: u64) -> u32 {
        self.versions.get(number as usize).map_or(0, |it| it.load(Acquire))
    }

    /// Three entries of a wallet, drawn unevenly, four others, and a new one.
    fn written(&self) -> [u64; 8] {
        let wallets = self.entries / ENTRIES_PER_WALLET / [50, 5, 5, 1][random_range(0..4)];
        let (wallet, new) = (3 * random_range(0..wallets), random_range(1 << 40..1 << 59));
        let [a, b, c, d] = [(); 4].map(|()| random_range(0..self.versions.len() as u64));
        [wallet, wallet + 1, wallet + 2, a, b, c, d, new]
    }

    fn apply_block(&self, block: u64) {
        let mut numbers = Vec::from_iter((0..BLOCK_PAYMENTS).flat_map(|_| self.written()));
        numbers.sort_unstable();
        numbers.dedup();
        numbers.iter().filter_map(|&number| self.versions.get(number as usize)).for_each(prefetch);
        let write = |&number: &u64| {
            let [old, new] = [0, 1].map(|step| self.value(number, self.version(number) + step));
            Write { key: key(number), old, new }
        };
        let writes = Vec::from_iter(numbers.iter().map(write));
        let began = Instant::now();
        self.state.apply(Position { index: block, block }, &writes).expect("a write");
        // By the clock, since a second thread helps. Its time is among the others'.
        self.counts.apply_ns.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
        // The leader is like this node.
        self.state.set_leaders_horizon(self.state.horizon());
        let versions = numbers.iter().filter_map(|&number| self.versions.get(number as usize));
        versions.for_each(|version| _ = version.fetch_add(1, Release));
        self.payments.fetch_add(BLOCK_PAYMENTS, Relaxed);
    }

    fn apply(&self, rate: u64) {
        let mut due = Instant::now();
        for block in (1..).take_while(|_| !self.is_over.load(Relaxed)) {
            // Time that a busy machine loses is not made up for by a burst.
            due = due.max(Instant::now() - LATE_MAX)
                + Duration::from_secs(BLOCK_PAYMENTS) / rate as u32;
            thread::sleep(due - Instant::now());
            timed(&self.counts.foreground_ns, || self.apply_block(block));
        }
    }

    fn hint(&self, rate: u64, testify: Option<u8>) {
        let (counts, mut reader, mut answers) = (&self.counts, self.state.reader(), Vec::new());
        let (priority, witnesses) = (Priority::Needed, Witnesses::NONE);
        let usage = if testify.is_some() { Use::Witnessed } else { Use::Real };
        // The token is the least that the value's low bits may be, plus one unless it is absent.
        let want = |number| {
            let token = u64::from(self.version(number)) + u64::from(number < self.entries);
            Want { key: key(number), token, priority, usage, witnesses, testify }
        };
        let (began, mut hinted, mut reads) = (Instant::now(), 0, 0);
        let mut turn = || {
            let due = began.elapsed().as_micros() as u64 * rate / (1_000_000 * FOLLOWERS * HINTERS);
            // On a busy machine, hints slow down with the blocks.
            let due =
                due.min((self.payments.load(Relaxed) + BLOCK_PAYMENTS) / (FOLLOWERS * HINTERS));
            let mut wants = Vec::new();
            while hinted < due && reader.in_flight() + wants.len() < WANTS_MAX {
                let only_read = [(); 3].map(|()| random_range(0..self.entries));
                wants.extend(self.written().into_iter().chain(only_read).map(want));
                hinted += 1;
                if hinted.is_multiple_of(256) {
                    let before = std::mem::replace(&mut reads, io_count("thread-self", "syscr:"));
                    counts.reads.fetch_add(reads - before, Relaxed);
                    counts.hints.fetch_add(256, Relaxed);
                }
            }
            timed(&counts.hint_ns, || {
                reader.read(&wants, |loaded| answers.push(loaded));
                reader.poll(|loaded| answers.push(loaded));
                let mut made = Witnesses::default();
                answers.iter_mut().filter_map(|it| it.witness.take()).for_each(|it| made.push(it));
                counts.witness_bytes.fetch_add(made.bytes() as u64, Relaxed);
            });
            for Loaded { token, value, .. } in answers.drain(..) {
                let word = value.expect("a read").word().to::<u128>();
                assert!(
                    word >= Self::FIRST_VALUE + u128::from(token) - 1 || (word, token) == (0, 0)
                );
            }
            thread::sleep(POLL_EVERY);
        };
        while !self.is_over.load(Relaxed) {
            timed(&counts.foreground_ns, &mut turn);
        }
    }

    fn report(&self, seconds: u64) {
        println!("            a hint's:                                a payment's:");
        println!(
            "   s   rate   cold  reads withheld  bytes     µs  apply µs  other µs  written B  store MB"
        );
        let totals = || {
            let Counts { hints, hint_ns, reads, witness_bytes, apply_ns, foreground_ns } =
                &self.counts;
            let (usage, get) = (self.state.usage(), |count: &AtomicU64| count.load(Relaxed));
            let other_ns = process_cpu_time().as_nanos() as u64 - get(foreground_ns);
            let of_hints = [
                usage.misses,
                get(reads),
                usage.witnesses_withheld,
                get(witness_bytes),
                get(hint_ns),
            ];
            let of_payments = [get(apply_ns), other_ns, io_count("self", "wchar:")];
            ((get(hints), of_hints), (get(&self.payments), of_payments))
        };
        let mut before = totals();
        for second in (0..=seconds).step_by(REPORT_EVERY.as_secs() as usize).skip(1) {
            thread::sleep(REPORT_EVERY);
            let after = totals();
            let rate = (after.1.0 - before.1.0) / REPORT_EVERY.as_secs();
            let [cold, reads, withheld, bytes, hint] = each(before.0, after.0);
            let [apply, other, written] = each(before.1, after.1);
            let [hint, apply, other] = [hint, apply, other].map(|ns| ns / 1e3);
            let size = self.state.store().entry_bytes() / 1_000_000;
            print!(
                "{second:4} {rate:6} {cold:6.2} {reads:6.2} {withheld:8.2} {bytes:6.0} {hint:6.1}"
            );
            println!(" {apply:9.2} {other:9.2} {written:10.0} {size:9}");
            before = after;
        }
        self.is_over.store(true, Relaxed);
    }
}

/// How much each total grew, for each that the count did.
fn each<const N: usize>(before: (u64, [u64; N]), after: (u64, [u64; N])) -> [f64; N] {
    std::array::from_fn(|at| {
        (after.1[at] as f64 - before.1[at] as f64) / (after.0 - before.0) as f64
    })
}

fn open(
    dir: &Path,
    entries: u64,
    cache_bytes: usize,
    model: DiskModel,
) -> Result<State, Box<dyn std::error::Error>> {
    let (store, file) = (dir.join("store"), dir.join("sums"));
    let importer = Importer::new(&store, Salt::random(), 1 << 30)?;
    let (mut writer, value) = (importer.writer(), Value::slot(U256::from(Rig::FIRST_VALUE)));
    (0..entries).try_for_each(|number| writer.put(&key(number), &value))?;
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {})?;
    let bytes_max = cache_bytes / 100 * 36;
    save_first_sums(&store, B256::ZERO, None, bytes_max, std::slice::from_ref(&file))?;
    let history = Box::new(|_| Ok((B256::ZERO, Vec::new())));
    let witnessing = Witnessing {
        file,
        bytes_max,
        bits_min: Witnessing::BITS_MIN,
        history,
        roots: Box::new(|_| Ok(B256::ZERO)),
    };
    let state = State::open(&store, Disk::new(model)?, cache_bytes, Some(witnessing))?;
    while state.bucket_bits().is_none() {
        thread::sleep(POLL_EVERY);
    }
    Ok(state)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let dir = tempfile::tempdir_in(env::args().nth(1).ok_or("give a folder for the store")?)?;
    let mut settings = HashMap::from([
        ("entries", 50),
        ("cache", 125),
        ("rate", 120_000),
        ("seconds", 60),
        ("written", 2),
        ("witnesses", 1),
        ("gp3", 0),
    ]);
    for arg in env::args().skip(2) {
        let (name, number) = arg.split_once('=').ok_or("give settings as NAME=NUMBER")?;
        *settings.get_mut(name).ok_or(format!("{name} is no setting"))? = number.parse::<u64>()?;
    }
    let (entries, rate) = (settings["entries"] * 1_000_000, settings["rate"]);
    let model = if settings["gp3"] > 0 { DiskModel::Gp3 } else { DiskModel::Io2 };
    let state = open(dir.path(), entries, settings["cache"] as usize * 1_000_000, model)?;
    let testify = state.bucket_bits().filter(|_| settings["witnesses"] > 0);
    let versions = (0..entries / settings["written"]).map(|_| AtomicU32::new(0)).collect();
    let (payments, is_over, counts) = Default::default();
    let rig = Rig { state, entries, versions, payments, is_over, counts };
    thread::scope(|scope| {
        start_thread(scope, "applier", || rig.apply(rate));
        (0..HINTERS).for_each(|_| drop(start_thread(scope, "hinter", || rig.hint(rate, testify))));
        rig.report(settings["seconds"]);
    });
    Ok(())
}
