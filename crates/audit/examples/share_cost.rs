//! What the trail costs a leader, and a share its checker, on one thread with no network.
//!
//! `share_cost DATA_DIR TRANSACTIONS_A_BLOCK [AGE]` cuts a stopped node's transactions into new blocks, and
//! checks an eighth of each, from values that were read `AGE` blocks earlier, or three.

use std::collections::BTreeMap;
use std::error::Error;
use std::hint::black_box;
use std::path::PathBuf;

use alloy_primitives::B256;
use foldhash::HashMap;
use forewarn_block::{Alone, Block, Body, Changes, Shares, Unsealed};
use forewarn_check::{Groundwork, Reads, Subject, Window, check_header};
use forewarn_disk::{Disk, Priority};
use forewarn_evm::{Checks, Machine, StateView, Unavailable};
use forewarn_ledger::{Folders, read_genesis};
use forewarn_log::Log;
use forewarn_store::Store;
use forewarn_types::{BlockEnv, Key, Transaction, Value, Write, thread_cpu_time};

const FOLLOWERS: [u16; 8] = [1, 2, 3, 4, 5, 6, 7, 8];

struct State {
    genesis: Store,
    applied: HashMap<Key, Value>,
    /// The open block's writes, each with its place among them.
    open: HashMap<Key, (Value, u32)>,
    reads: Vec<(Key, Value)>,
}

impl StateView for State {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        let load =
            || self.genesis.get_blocking(key, Priority::Needed).expect("the genesis is sound");
        let applied = self.applied.entry(*key).or_insert_with(load);
        self.reads.extend((!matches!(key, Key::Code(_))).then(|| (*key, applied.clone())));
        Ok(self.open.get(key).map_or(&*applied, |(value, _)| value).clone())
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

struct Totals {
    sums: BTreeMap<&'static str, f64>,
    /// Larger than a core's own caches.
    evictor: Vec<u8>,
}

impl Totals {
    fn add(&mut self, name: &'static str, amount: f64) {
        *self.sums.entry(name).or_default() += amount;
    }

    fn time<T>(&mut self, name: &'static str, scale: usize, work: impl FnOnce() -> T) -> T {
        black_box(&mut self.evictor).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
        let (start, result) = (thread_cpu_time(), black_box(work()));
        self.add(name, (thread_cpu_time() - start).as_secs_f64() * 1e6 * scale as f64);
        result
    }
}

/// For each transaction, its writes, with the place of each key that was written before.
type Steps = Vec<Vec<(Option<u32>, Write)>>;

fn record_net(steps: Steps, writes: &mut Vec<Write>) {
    for step in steps.into_iter().flatten() {
        match step {
            (Some(place), write) => writes[place as usize].new = write.new,
            (None, write) => writes.push(write),
        }
    }
}

fn record(steps: Steps, changes: &mut Changes) {
    for steps in steps {
        let (places, writes): (Vec<_>, _) = steps.into_iter().unzip();
        let mut places = places.into_iter();
        changes.push(writes, |_, next| places.next().flatten().unwrap_or(next));
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let argument = |at| {
        std::env::args().nth(at).ok_or("usage: share_cost DATA_DIR TRANSACTIONS_A_BLOCK [AGE]")
    };
    let age: u64 = argument(3).map_or(Ok(3), |it| it.parse())?;
    let (data_dir, size): (PathBuf, usize) = (argument(1)?.into(), argument(2)?.parse()?);
    let (genesis, folders) = (read_genesis(&data_dir)?, Folders::new(&data_dir));
    let (spec, log) = (&genesis.spec, Log::read_only(&folders.log, Disk::cached()?)?);
    let mut all = Vec::new();
    for number in 1..=log.end().block {
        let block = Block::decode(spec, &log.block(number)?)?;
        all.extend(block.transactions.iter().map(|it| (block.header.timestamp, it.clone())));
    }
    let store = Store::open(&folders.genesis, Disk::cached()?, Default::default())?;
    let (applied, open, reads, mut changes) = Default::default();
    let mut state = State { genesis: store, applied, open, reads };
    let mut totals = Totals { sums: BTreeMap::new(), evictor: vec![0; 8 << 20] };
    let (mut tip, mut bare_tip, mut lattice) =
        (genesis.tip(), genesis.tip(), genesis.lattice.clone());
    let (mut window, mut machine) =
        (Window::new(genesis.block().into()), Machine::for_checks(spec));

    for (number, chunk) in (1u64..).zip(all.chunks_exact(size)) {
        let env = BlockEnv { number, timestamp: chunk[0].0, rules: None };
        let (mut transactions, mut steps, mut own) = (Vec::new(), Steps::new(), Vec::new());
        for (index, (_, included)) in chunk.iter().enumerate() {
            let (transaction, sender) =
                (Transaction::decode(included.raw.clone())?, included.sender);
            let executed = machine.execute(&mut state, &env, &transaction, sender, Checks::All)?;
            transactions.push(Unsealed { outcome: executed.outcome, ..included.to_unsealed() });
            steps.push(Vec::from_iter(executed.writes.into_iter().map(|write| {
                let place = state.open.get(&write.key).map(|(_, place)| *place);
                state.open.insert(
                    write.key,
                    (write.new.clone(), place.unwrap_or(state.open.len() as u32)),
                );
                (place, write)
            })));
            let reads = Some(Reads::new(
                number.saturating_sub(1 + age),
                state.reads.split_off(0),
                Default::default(),
            ));
            let groundwork = Groundwork {
                transaction: transaction.into(),
                sender,
                reads,
                rehearsal: None,
                is_costly: false,
            };
            own.extend(index.is_multiple_of(FOLLOWERS.len()).then_some((index, Some(groundwork))));
        }

        let (copies, mut net) =
            ((steps.clone(), transactions.clone()), Vec::with_capacity(state.open.len()));
        totals.time("µs to record writes, without a trail", 1, || record_net(copies.0, &mut net));
        totals.time("µs to record writes, with a trail", 1, || record(steps, &mut changes));
        let origins = Vec::from_iter(FOLLOWERS.into_iter().cycle().take(size));
        let (gateways, changes) =
            (origins.iter().map(|it| u64::from(*it)).collect(), changes.take());
        let (bare, _) = totals.time("µs to seal, without a trail", 1, || {
            bare_tip.seal(Body::new(env, 0, copies.1, net))
        });
        let (block, _) = totals.time("µs to seal, with a trail", 1, || {
            let shares = Shares::deal(number, 0, origins, &FOLLOWERS);
            tip.seal(Body::shared(env, 0, transactions, gateways, shares, changes, &Alone))
        });
        totals.add("bytes, without a trail or gateways", bare.encoded_bytes as f64);
        totals.add("bytes, with both", block.encoded_bytes as f64);

        state.open.clear();
        window.applied(number - 1);
        totals.time("µs to take it into the window", 1, || window.commit(&block));
        totals.time("µs to check, for each own transaction", FOLLOWERS.len(), || {
            let lineage = window.lineage(number, block.hash).expect("it was just added");
            for subject in
                Subject::identify(spec.chain_id, &lineage, own).expect("the senders are right")
            {
                subject
                    .check(&lineage, &mut machine, (number - 1, &mut state))
                    .expect("the block is sound");
            }
        });
        totals
            .time("µs to check the roots", 1, || {
                (lattice.apply(&block.writes), check_header(&block))
            })
            .1?;
        state.applied.extend(block.writes.iter().map(|write| (write.key, write.new.clone())));
    }
    let count = (all.len() / size * size) as f64;
    totals.sums.iter().for_each(|(name, sum)| println!("{:8.2} {name}", sum / count));
    Ok(())
}
