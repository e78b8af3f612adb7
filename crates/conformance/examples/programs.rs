//! What a payment costs under revm and as a program, in microseconds on one thread.
//!
//! `cargo run --release -p forewarn-conformance --example programs [WORKLOAD...]`. The state is in
//! a hash map. Each batch is warmed on the state before it, as on a leader whose workers run a
//! block ahead. Allocating and freeing are counted, and the worker's look-ups are not, so revm
//! runs on values that are in the processor's cache. Each figure is the median of many batches.

use std::time::Instant;

use alloy_consensus::Transaction as _;
use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use clap::Parser;
use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::{Rig, State};
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_evm::{Checks, Conclusion, Executed, Run, StateView, Unavailable};
use forewarn_types::{BlockEnv, Key, Value, prefetch};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WALLETS: u32 = 20_000;
const BATCH: usize = 256;

/// The state, and what the batch has written to it so far.
struct Block<'a> {
    state: &'a State,
    written: HashMap<Key, Value>,
}

impl StateView for Block<'_> {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.written.get(key).cloned().unwrap_or_else(|| self.state.value(key)))
    }

    fn changed(&mut self, key: &Key, _: &Value) -> Result<Option<Value>, Unavailable> {
        Ok(self.written.get(key).cloned())
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

#[derive(Parser)]
struct Args {
    #[arg(default_values = ["transfer", "pay", "heavy", "hot", "checkout", "bulk", "banks", "auction"])]
    workloads: Vec<Kind>,
    #[arg(long, default_value_t = 600)]
    batches: u64,
    /// Mebibytes to walk before each level and each block, which empties the processor's caches.
    #[arg(long, default_value_t = 0)]
    evict: usize,
}

fn main() {
    let args = Args::parse();
    println!("workload    covered     revm   worker conclude  freeing    whole");
    for &kind in &args.workloads {
        let name = format!("{kind:?}").to_lowercase();
        let (covered, [revm, worker, conclude, freeing]) = measure(kind, &args);
        let whole = worker + conclude + freeing;
        println!(
            "{name:10} {covered:7.2}% {revm:8.2} {worker:8.2} {conclude:8.2} {freeing:8.2} {whole:8.2}"
        );
    }
}

/// Times only the transactions that a program covers.
fn measure(kind: Kind, &Args { batches, evict, .. }: &Args) -> (f64, [f64; 4]) {
    let (mut traffic, mut state) = Traffic::new(kind, WALLETS, 1);
    let (mut rig, mut env) =
        (Rig::new(&SPEC), BlockEnv { number: 1, timestamp: 1_800_000_000, rules: None });
    let (mut samples, mut covered_in_all) = ([const { Vec::new() }; 4], 0);
    rig.evictor = vec![0; evict << 20];
    let mut written = HashMap::default();
    for round in 0..batches {
        let batch: Vec<_> = traffic.by_ref().take(BATCH).collect();
        let (mut spent, mut covered) = ([0.0; 4], 0);
        let began = Instant::now();
        let mut runs = rig.warm(&state, &env, &batch);
        spent[1] = (began.elapsed() - std::mem::take(&mut rig.looking_up)).as_secs_f64();
        env = BlockEnv {
            number: env.number + 1,
            timestamp: env.timestamp + round / 99 % 2,
            rules: None,
        };

        // The programs first and revm after, each over the whole batch, so that both stay hot.
        let (mut block, mut results) = (Block { state: &state, written }, Vec::new());
        rig.evict();
        for (at, sent) in batch.iter().enumerate() {
            let (transaction, began) = (&sent.transaction, Instant::now());
            // As the leader does.
            runs.get(at + 1).into_iter().flatten().for_each(Run::prefetch);
            runs.get(at + 2).into_iter().for_each(prefetch);
            batch
                .get(at + 1)
                .into_iter()
                .for_each(|it| prefetch(&it.transaction.envelope.input()[..]));
            batch.get(at + 2).into_iter().for_each(prefetch);
            let conclusion =
                runs[at].as_mut().map(|it| rig.runner.conclude(it, &mut block, &env, transaction));
            let seconds = began.elapsed().as_secs_f64();
            let (exact, executed) = if let Some(Conclusion::Exact(executed)) = conclusion {
                (spent[2], covered) = (spent[2] + seconds, covered + 1);
                (true, executed)
            } else {
                rig.runner.learn(&mut block, &env, transaction, sent.sender);
                let truth =
                    rig.machine.execute(&mut block, &env, transaction, sent.sender, Checks::All);
                (false, truth.unwrap())
            };
            block.written.extend(executed.writes.iter().map(|it| (it.key, it.new.clone())));
            // A copy, so that the next result reuses this memory, as it does on the leader.
            results.push((
                exact,
                Executed { writes: executed.writes.clone(), outcome: executed.outcome },
            ));
        }
        block.written.clear();
        for ((exact, executed), sent) in results.iter().zip(&batch) {
            let began = Instant::now();
            let truth =
                rig.machine.execute(&mut block, &env, &sent.transaction, sent.sender, Checks::All);
            spent[0] += if *exact { began.elapsed().as_secs_f64() } else { 0.0 };
            assert_eq!(truth.as_ref(), Ok(executed));
            block.written.extend(executed.writes.iter().map(|it| (it.key, it.new.clone())));
        }
        let began = Instant::now();
        drop(runs);
        spent[3] = began.elapsed().as_secs_f64();

        written = block.written;
        state.0.extend(written.drain());
        covered_in_all += covered;
        for (samples, seconds) in samples.iter_mut().zip(spent) {
            samples.push(seconds * 1e6 / f64::from(covered.max(1)));
        }
    }
    assert_eq!(rig.programs.totals().mismatches, 0);
    let median = |mut samples: Vec<f64>| {
        samples.sort_by(f64::total_cmp);
        samples[samples.len() / 2]
    };
    (100.0 * f64::from(covered_in_all) / (batches as f64 * BATCH as f64), samples.map(median))
}
