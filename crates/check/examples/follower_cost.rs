//! What one follower of eight pays for a real chain, with no network and no log.
//!
//! `follower_cost DATA SCRATCH [CACHE_MIB [heir]]` takes a stopped node's `data/`, such as one that `forewarn bench --keep`
//! leaves, and a folder on the same file system. As on a node, one thread decodes each block, another reads and
//! checks an eighth of its transactions, and a third applies it. Figures are µs of CPU, after the first quarter of the blocks.

use std::collections::BTreeMap;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use foldhash::HashMap;
use forewarn_block::{Block, Genesis};
use forewarn_check::{Groundwork, Lineage, Reads, Subject, Window};
use forewarn_disk::{Disk, DiskModel, Priority};
use forewarn_evm::{Checks, Digests, Machine, Preimages, StateView, Unavailable};
use forewarn_ledger::{Folders, Ledger, Options, read_genesis};
use forewarn_log::{Log, LogReader};
use forewarn_state::{Reader, State, Urgency, Use, Want};
use forewarn_store::{Checkpoint, Store};
use forewarn_types::{Entry, Key, LogId, Payload, Transaction, Value, Witnesses};
use forewarn_types::{process_cpu_time, start_thread, thread_cpu_time};

/// As on a node.
#[global_allocator]
static ALLOCATOR: forewarn_heap::Allocator = forewarn_heap::Allocator;

const FOLLOWERS: usize = 8;
/// Of a hint's values, in blocks, when they are checked.
const AGE: u64 = 6;
/// Transactions whose keys are read together.
const HINTED_TOGETHER: usize = 16;
const CHECKED_TOGETHER: usize = 12;
/// Blocks whose writes a follower caches, unless it is the heir.
const KEPT_EVERY: u64 = 16;
const POLL_EVERY: Duration = Duration::from_micros(250);

type Outcome<T> = Result<T, Box<dyn Error>>;

/// One of this follower's transactions.
struct Own {
    index: usize,
    transaction: Arc<Transaction>,
    keys: Vec<Key>,
    preimages: Preimages,
}

/// The state of the rehearsal, which notes what is read.
struct Noting {
    genesis: Store,
    written: HashMap<Key, Value>,
    keys: Vec<Key>,
    digests: Digests,
}

impl StateView for Noting {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.keys.extend((!matches!(key, Key::Code(_))).then_some(*key));
        let read = || self.genesis.get_blocking(key, Priority::Needed).expect("a read");
        Ok(self.written.entry(*key).or_insert_with(read).clone())
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(&mut self.digests)
    }
}

struct Applied<'a>(&'a State);

impl StateView for Applied<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.0.load_blocking(*key, Priority::Needed).expect("a read"))
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

/// Each block's entry, and what its hints would read.
fn rehearse(genesis: &Genesis, store: Store, log: &LogReader) -> Outcome<Vec<(Entry, Vec<Own>)>> {
    let (written, keys, digests) = Default::default();
    let mut state = Noting { genesis: store, written, keys, digests };
    let (mut machine, mut all) = (Machine::quick(&genesis.spec), Vec::new());
    for number in 1..=log.end().block {
        let bytes = log.block(number)?;
        let (block, mut own) = (Block::decode(&genesis.spec, &bytes)?, Vec::new());
        for (index, included) in block.transactions.iter().enumerate().step_by(FOLLOWERS) {
            let transaction = Arc::new(Transaction::decode(included.raw.to_vec().into())?);
            let (env, sender) = (block.env(), included.sender);
            let _ = machine.execute(&mut state, &env, &transaction, sender, Checks::Speculative);
            let preimages = std::mem::take(&mut state.digests).preimages();
            own.push(Own { index, transaction, keys: state.keys.split_off(0), preimages });
        }
        state.written.extend(block.writes.iter().map(|write| (write.key, write.new.clone())));
        let payload = Payload::Block { number, bytes };
        all.push((Entry { id: LogId { term: 1, index: number }, payload }, own));
    }
    Ok(all)
}

/// A ledger at the genesis, with its sums.
fn open(from: &Path, data: &Path, log: LogReader, cache_bytes: usize) -> Outcome<Ledger> {
    let (from, to) = (Folders::new(from), Folders::new(data));
    std::os::unix::fs::symlink(from.genesis.canonicalize()?, &to.genesis)?;
    Checkpoint::link(&from.genesis, &to.store)?;
    let options =
        Options { cache_bytes, sums_bytes_max: cache_bytes / 100 * 36, ..Options::default() };
    let ledger = Ledger::open(data, Disk::new(DiskModel::Io2)?, log, options)?;
    ledger.state().hurry_sums(Urgency::Now);
    while ledger.state().bucket_bits().is_none() {
        thread::sleep(Duration::from_millis(10));
    }
    Ok(ledger)
}

/// The values of each one's keys, with the witnesses that a hint would have.
fn hint(state: &State, reader: &mut Reader, own: &[Own]) -> Vec<Vec<(Key, Value)>> {
    let mut all = Vec::from_iter(own.iter().map(|it| Vec::with_capacity(it.keys.len())));
    let (priority, usage, testify) = (Priority::Needed, Use::Witnessed, state.bucket_bits());
    for (own, all) in own.chunks(HINTED_TOGETHER).zip(all.chunks_mut(HINTED_TOGETHER)) {
        let keys =
            own.iter().enumerate().flat_map(|(at, it)| it.keys.iter().map(move |key| (at, *key)));
        let (keys, witnesses) = (Vec::from_iter(keys), Witnesses::NONE);
        let want = |(token, &(_, key))| Want { key, token, priority, usage, witnesses, testify };
        let mut take = |loaded: forewarn_state::Loaded| {
            let (at, key) = keys[loaded.token as usize];
            all[at].push((key, loaded.value.expect("a read")));
        };
        reader.read(&Vec::from_iter((0..).zip(&keys).map(want)), &mut take);
        while reader.in_flight() > 0 {
            thread::sleep(POLL_EVERY);
            reader.poll(&mut take);
        }
    }
    all
}

#[derive(Default)]
struct Times(Mutex<BTreeMap<&'static str, Duration>>);

impl Times {
    fn of<T>(&self, name: &'static str, work: impl FnOnce() -> T) -> T {
        let (began, result) = (thread_cpu_time(), work());
        *self.0.lock().expect("no panic").entry(name).or_default() += thread_cpu_time() - began;
        result
    }
}

fn check(
    ledger: &Ledger,
    times: &Times,
    lineages: impl Iterator<Item = (Lineage, Vec<Own>)>,
    mut passed: impl FnMut(Arc<Block>),
) {
    let (state, spec) = (ledger.state(), ledger.spec());
    let (mut reader, mut machine) = (state.reader(), Machine::for_checks(spec));
    for (lineage, mut own) in lineages {
        let (applied, block) = (ledger.head_number(), lineage.block());
        let since = applied.saturating_sub(AGE).max(lineage.floor());
        let reads =
            times.of("own: reads", || {
                let all = hint(state, &mut reader, &own).into_iter().zip(&mut own);
                Vec::from_iter(all.map(|(values, it)| {
                    Reads::new(since, values, std::mem::take(&mut it.preimages))
                }))
            });
        let groundwork =
            own.into_iter().zip(reads).map(|(Own { index, transaction, .. }, reads)| {
                let (sender, reads) = (block.transactions[index].sender, Some(reads));
                (
                    index,
                    Some(Groundwork {
                        transaction,
                        sender,
                        reads,
                        rehearsal: None,
                        is_costly: false,
                    }),
                )
            });
        let mut groundwork = Vec::from_iter(groundwork).into_iter();
        times.of("own: check", || {
            while groundwork.len() > 0 {
                let piece = groundwork.by_ref().take(CHECKED_TOGETHER);
                let subjects =
                    Subject::identify(spec.chain_id, &lineage, piece).expect("right senders");
                subjects.iter().for_each(|subject| drop(subject.likely_reads(&lineage)));
                for subject in subjects {
                    let state = (applied, &mut Applied(state));
                    subject.check(&lineage, &mut machine, state).expect("the block is right");
                }
            }
        });
        passed(block.clone());
    }
}

fn main() -> Outcome<()> {
    let argument =
        |at| std::env::args().nth(at).ok_or("usage: follower_cost DATA SCRATCH [CACHE_MIB [heir]]");
    let (from, scratch) = (PathBuf::from(argument(1)?), tempfile::tempdir_in(argument(2)?)?);
    let cache_bytes = argument(3).map_or(Ok(1024usize), |it| it.parse())? << 20;
    let (genesis, folders) = (read_genesis(&from)?, Folders::new(&from));
    let log = Log::read_only(&folders.log, Disk::cached()?)?;
    // First, since tables in memory that has been used before would be on small pages.
    let (ledger, times) =
        (&open(&from, scratch.path(), log.clone(), cache_bytes)?, &Times::default());
    let store = Store::open_to_check(&folders.genesis, Disk::cached()?)?;
    let (entries, own): (Vec<_>, Vec<_>) = rehearse(&genesis, store, &log)?.into_iter().unzip();
    let warm_up = entries.len() / 4;
    let own_count: usize = own[warm_up..].iter().map(Vec::len).sum();

    let ((to_check, lineages), (to_apply, blocks)) = (sync_channel(1), sync_channel(1));
    let (mut began, entries, mut counts) = (Duration::ZERO, &entries, (0, 0));
    let (disk_fills, mut fills) = (|| ledger.state().usage().disk_fills, 0);
    let mut applying = Duration::ZERO;
    thread::scope(|scope| {
        start_thread(scope, "herald", move || {
            let mut window = Window::new(ledger.head());
            for (entry, own) in entries.iter().zip(own) {
                let Payload::Block { number, bytes } = &entry.payload else { unreachable!() };
                let block =
                    times.of("each: decode", || ledger.decode(*number, bytes).expect("a block"));
                let lineage = times.of("each: window", || {
                    window.applied(ledger.head_number());
                    window.commit(&block);
                    let lineage = window.lineage(*number, block.hash).expect("it was just added");
                    lineage.claims().index();
                    lineage
                });
                to_check.send((lineage, own)).expect("the checker is there");
            }
        });
        start_thread(scope, "check", move || {
            check(ledger, times, lineages.into_iter(), |it| {
                to_apply.send(it).expect("the applier is there")
            });
        });
        for (entry, block) in entries.iter().zip(blocks) {
            let block_number = block.number();
            if block_number == warm_up as u64 + 1 {
                times.0.lock().expect("no panic").clear();
                (began, counts, fills) = (process_cpu_time(), (0, 0), disk_fills());
            }
            counts = (counts.0 + block.transactions.len(), counts.1 + block.writes.len());
            if argument(4).is_ok() || block.number().is_multiple_of(KEPT_EVERY) {
                ledger.state().keep_next_writes();
            }
            let started = Instant::now();
            times.of("each: apply", || {
                assert!(ledger.state().contradiction(&block.writes).is_none());
                ledger.apply(entry, Some(block)).expect("it is the next block");
                ledger.state().set_leaders_horizon(ledger.state().horizon());
            });
            applying +=
                if block_number > warm_up as u64 { started.elapsed() } else { Duration::ZERO };
        }
    });
    ledger.store().flush()?;

    let (all, mut times) = (process_cpu_time() - began, times.0.lock().expect("no panic"));
    let background = all - times.values().sum();
    times.insert("each: other threads", background);
    let each = |time: &Duration, count: usize| time.as_secs_f64() * 1e6 / count as f64;
    for (name, time) in times.iter() {
        print!(
            "{name} {:.2}, ",
            each(time, if name.starts_with("own") { own_count } else { counts.0 })
        );
    }
    print!("apply by the clock {:.2}, ", each(&applying, counts.0));
    let fills = (disk_fills() - fills) as f64 / own_count as f64;
    println!("all {:.2}, own: keys from disk {fills:.2}", each(&all, counts.0));
    let [transactions, writes] = [counts.0, counts.1].map(|it| it / (entries.len() - warm_up));
    println!("A block has {transactions} transactions and {writes} writes");
    Ok(())
}
