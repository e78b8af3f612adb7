//! What a transaction costs under revm and on a quick machine, in microseconds on one thread.
//!
//! `cargo run --release -p forewarn-conformance --example machines [WORKLOAD...]`. Each machine runs
//! a batch in turn, on values that are in a small hash map for each transaction, as on a leader. Every
//! result is compared. Each figure is the median of many batches.
//!
//! `quick` is a first run, as a follower's. `digests` is what a preparer then takes to compute that
//! run's hashes and signature checks, and `executor` is the run that has them.

use std::time::{Duration, Instant};

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use clap::Parser;
use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::{Partial, Sent};
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_evm::{Checks, Digests, Executed, Machine, StateView, Unavailable};
use forewarn_types::{BlockEnv, Key, Value};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLETS: u32 = 5_000;
const BATCH: usize = 64;

#[derive(Default)]
struct Pack(HashMap<Key, Value>, Digests);

impl StateView for Pack {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        self.0.get(key).cloned().ok_or(Unavailable)
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }

    fn time_left(&mut self) -> Option<Duration> {
        Some(Duration::from_secs(1))
    }

    fn digests(&mut self) -> Option<&mut Digests> {
        Some(&mut self.1)
    }
}

#[derive(Parser)]
struct Args {
    #[arg(default_values = ["transfer", "pay", "checkout", "bulk", "banks", "auction"])]
    workloads: Vec<Kind>,
    #[arg(long, default_value_t = 300)]
    batches: u64,
}

fn main() {
    let args = Args::parse();
    println!("workload       revm    quick  digests executor");
    for &kind in &args.workloads {
        let [revm, quick, digests, executor] = measure(kind, args.batches);
        let name = format!("{kind:?}").to_lowercase();
        println!("{name:10} {revm:8.2} {quick:8.2} {digests:8.2} {executor:8.2}");
    }
}

fn measure(kind: Kind, batches: u64) -> [f64; 4] {
    let (mut traffic, mut state) = Traffic::new(kind, WALLETS, 1);
    let mut machines = [Machine::new(&SPEC), Machine::quick(&SPEC)];
    let mut samples = [const { Vec::new() }; 4];
    for number in 1..=batches {
        let env = BlockEnv { number, timestamp: 1_800_000_000 + number / 99, rules: None };
        let prepare = |sent: Sent| {
            let mut pack = Pack::default();
            let lacks = |key: &Key| (pack.0.insert(*key, state.value(key)), false).1;
            let view = &mut Partial { state: &state, lacks, missed: Vec::new() };
            let truth =
                machines[0].execute(view, &env, &sent.transaction, sent.sender, Checks::All);
            state.apply(&truth.as_ref().unwrap().writes);
            (sent, pack, truth.unwrap())
        };
        let mut batch: Vec<_> = traffic.by_ref().take(BATCH).map(prepare).collect();
        let mut spent = [Duration::ZERO; 4];
        spent[0] = time(&mut machines[0], &env, &mut batch);
        spent[1] = time(&mut machines[1], &env, &mut batch);
        let inputs = Vec::from_iter(batch.iter().map(|(_, pack, _)| pack.1.inputs(usize::MAX)));
        let began = Instant::now();
        let digests = Digests::compute(&SPEC.under(None), inputs.iter());
        spent[2] = began.elapsed();
        batch.iter_mut().zip(digests).for_each(|((_, pack, _), digests)| pack.1 = digests);
        spent[3] = time(&mut machines[1], &env, &mut batch);
        for (samples, spent) in samples.iter_mut().zip(spent) {
            samples.push(spent.as_secs_f64() * 1e6 / BATCH as f64);
        }
    }
    samples.map(|mut samples| {
        samples.sort_by(f64::total_cmp);
        samples[samples.len() / 2]
    })
}

fn time(machine: &mut Machine, env: &BlockEnv, batch: &mut [(Sent, Pack, Executed)]) -> Duration {
    let each = batch.iter_mut().map(|(Sent { transaction, sender }, pack, truth)| {
        let began = Instant::now();
        let executed = machine.execute(pack, env, transaction, *sender, Checks::All);
        let took = began.elapsed();
        assert_eq!(executed.as_ref(), Ok(&*truth));
        took
    });
    each.sum()
}
