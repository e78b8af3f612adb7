//! What a payment's turn costs the executor, in nanoseconds, and how many stay on their slices.
//!
//! `cargo run --release -p forewarn-conformance --example turns [WORKLOAD...]`. A worker on another
//! thread warms each batch on a state that is `--lag` batches old, so the executor finds every run in
//! another core's cache. Its view has the same tables whatever is measured, and is never short of a value.
//! Each result is then compared with revm's. Figures are of the second half of the batches.
//! Times are those of the batch that a tenth beat, since other work on the machine only adds to them.
//!
//! For instructions, run one workload under `valgrind --tool=callgrind --toggle-collect='*timed_turn::<true>'`,
//! and divide by the turns.

use std::collections::{BTreeMap, VecDeque};
use std::sync::mpsc::{Receiver, SyncSender, channel, sync_channel};
use std::time::{Duration, Instant};

use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{B256, address};
use clap::Parser;
use forewarn_bench::workload::Kind;
use forewarn_conformance::rig::{Rig, Sent, State};
use forewarn_conformance::traffic::{SPEC, Traffic};
use forewarn_evm::{Checks, Conclusion, Executed, Programs, Run, Runner, StateView, Unavailable};
use forewarn_evm::{Tape, Turn};
use forewarn_types::{BlockEnv, Key, KeyHash, Value, Write, prefetch};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCH: usize = 256;
const HEADS: usize = 1 << 19;
const RING: usize = 1 << 18;

#[derive(Parser)]
struct Args {
    #[arg(default_values = ["transfer", "pay", "heavy", "hot", "checkout", "bulk", "banks", "auction", "mix"])]
    workloads: Vec<Kind>,
    #[arg(long, default_value_t = 400)]
    batches: u64,
    #[arg(long, default_value_t = 16)]
    lag: u64,
    #[arg(long, default_value_t = 50_000)]
    wallets: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The block's time moves on by a second after so many batches.
    #[arg(long, default_value_t = 80)]
    batches_a_second: u64,
    /// Gives every transaction a deadline.
    #[arg(long)]
    deadlines: bool,
    /// Leaves results on the tape, and makes them up outside the turn.
    #[arg(long)]
    taped: bool,
}

impl Args {
    fn env(&self, number: u64) -> BlockEnv {
        BlockEnv { number, timestamp: 1_800_000_000 + number / self.batches_a_second, rules: None }
    }
}

/// The true state, with the latest writes in a ring as on the leader.
struct Newest {
    state: State,
    heads: Vec<Head>,
    ring: Vec<(Key, Value)>,
    /// Writes so far, and those of them that workers have seen.
    written: u32,
    seen: u32,
}

/// The number of the last write with a hash that leads here, and of the last with another key.
#[derive(Clone, Copy, Default)]
struct Head {
    hash: u32,
    last: u32,
    displaced: u32,
}

impl Newest {
    fn head(&self, hash: KeyHash) -> &Head {
        &self.heads[hash.0 as usize % HEADS]
    }

    fn write(&mut self, Write { key, new, .. }: &Write) {
        let KeyHash(hash) = KeyHash::of(key);
        let head = &mut self.heads[hash as usize % HEADS];
        if head.hash != hash || self.ring[head.last as usize % RING].0 != *key {
            head.displaced = head.last;
        }
        self.written += 1;
        assert!(((self.written - self.seen) as usize) < RING, "the lag is too long");
        (head.hash, head.last) = (hash, self.written);
        self.ring[self.written as usize % RING] = (*key, new.clone());
    }
}

impl StateView for Newest {
    fn get(&mut self, key: &Key) -> Result<Value, Unavailable> {
        Ok(self.state.value(key))
    }

    #[inline]
    fn changed_by_hash(
        &mut self,
        key: &Key,
        hash: KeyHash,
        seen: &Value,
    ) -> Result<Option<Value>, Unavailable> {
        let head = self.head(hash);
        if head.last > self.seen
            && head.hash == hash.0
            && let (written, value) = &self.ring[head.last as usize % RING]
            && written == key
        {
            return Ok((value != seen).then(|| value.clone()));
        }
        if head.displaced > self.seen { self.changed(key, seen) } else { Ok(None) }
    }

    fn block_hash(&mut self, _: u64) -> Result<B256, Unavailable> {
        Err(Unavailable)
    }
}

struct Warmed {
    batch: Vec<Sent>,
    runs: Vec<Option<Run>>,
    took: Duration,
}

fn work(
    args: &Args,
    programs: Programs,
    (mut traffic, mut state): (Traffic, State),
    (warmed, written): (SyncSender<Warmed>, Receiver<Vec<Write>>),
) {
    let (mut rig, mut unapplied) = (Rig::with(programs, &SPEC), VecDeque::new());
    for number in 1..=args.batches {
        unapplied.extend((number > 1).then(|| written.recv().expect("the executor answers")));
        if number > args.lag + 1 {
            state.apply(&unapplied.pop_front().expect("it lags"));
        }
        let batch: Vec<_> = traffic.by_ref().take(BATCH).collect();
        let began = Instant::now();
        let runs = rig.warm(&state, &args.env(number.saturating_sub(args.lag)), &batch);
        let took = began.elapsed() - std::mem::take(&mut rig.looking_up);
        warmed.send(Warmed { batch, runs, took }).expect("the executor waits");
    }
}

/// As the leader does.
fn fetch_ahead(view: &Newest, batch: &[Sent], runs: &[Option<Run>]) {
    runs.get(4).into_iter().for_each(prefetch);
    batch.get(4).into_iter().for_each(prefetch);
    let heads =
        |at| runs.get(at).into_iter().flatten().flat_map(Run::hashes).map(|it| view.head(*it));
    heads(2).for_each(|head| prefetch(&head.last));
    runs.get(1).into_iter().flatten().for_each(Run::prefetch);
    for head in heads(1).filter(|head| head.last > view.seen) {
        prefetch(&view.ring[head.last as usize % RING]);
    }
}

/// There are two copies, so that a profiler can leave out the first half.
#[inline(never)]
fn timed_turn<const COUNTED: bool>(
    runner: &mut Runner,
    view: &mut Newest,
    env: &BlockEnv,
    (batch, runs): (&[Sent], &mut [Option<Run>]),
    tape: Option<&mut Tape>,
) -> Option<Turn> {
    std::hint::black_box(COUNTED);
    fetch_ahead(view, batch, runs);
    let (run, transaction) = (runs[0].as_mut()?, &batch[0].transaction);
    Some(match tape {
        Some(tape) => runner.take_turn(run, view, env, transaction, tape),
        None => Turn::Concluded(runner.conclude(run, view, env, transaction)),
    })
}

#[derive(Default)]
struct Tally {
    /// For each batch: the worker's time, and the executor's for turns with a result.
    samples: [Vec<f64>; 2],
    ends: BTreeMap<&'static str, u64>,
    turns: u64,
}

fn execute(
    args: &Args,
    programs: Programs,
    state: State,
    (warmed, written): (Receiver<Warmed>, impl Fn(Vec<Write>)),
) -> Tally {
    let (mut rig, mut tally, mut tape) =
        (Rig::with(programs, &SPEC), Tally::default(), Tape::default());
    let ring = vec![(Key::Code(B256::ZERO), Value::Absent); RING];
    let mut view = Newest { state, heads: vec![Head::default(); HEADS], ring, written: 0, seen: 0 };
    let mut unseen = VecDeque::from(vec![0; args.lag as usize]);
    for (number, Warmed { batch, mut runs, took }) in (1..).zip(warmed) {
        let (env, mut spent, mut results) = (args.env(number), Duration::ZERO, Vec::new());
        unseen.push_back(view.written);
        view.seen = unseen.pop_front().expect("it was just pushed");
        tape.clear();
        let timed_turn =
            if number < args.batches / 2 { timed_turn::<false> } else { timed_turn::<true> };
        if number == args.batches / 2 {
            tally = Tally::default();
        }
        for (at, Sent { transaction, sender }) in batch.iter().enumerate() {
            let (rest, began) = ((&batch[at..], &mut runs[at..]), Instant::now());
            let turn =
                timed_turn(&mut rig.runner, &mut view, &env, rest, args.taped.then_some(&mut tape));
            let took = began.elapsed();
            let (end, executed) = match turn.zip(runs[at].as_ref()) {
                Some((turn, run))
                    if let Conclusion::Exact(executed) =
                        turn.clone().into_conclusion(&tape, run) =>
                {
                    spent += took;
                    (run.exit().map_or("slice", |exit| exit.name()), executed)
                }
                _ => {
                    rig.runner.may_cut_short(&env, transaction);
                    rig.runner.learn(&mut view, &env, transaction, *sender);
                    let truth =
                        rig.machine.execute(&mut view, &env, transaction, *sender, Checks::All);
                    ("revm", truth.expect("it is valid"))
                }
            };
            *tally.ends.entry(end).or_default() += 1;
            executed.writes.iter().for_each(|write| view.write(write));
            view.state.apply(&executed.writes);
            results.push((end != "revm", executed));
        }
        let exact = results.iter().filter(|(is_exact, _)| *is_exact).count();
        tally.samples[0].push(took.as_secs_f64() * 1e9 / BATCH as f64);
        tally.samples[1].push(spent.as_secs_f64() * 1e9 / exact.max(1) as f64);
        tally.turns += runs.iter().flatten().count() as u64;
        let results = results.into_iter().map(|(_, executed)| executed).collect();
        written(check(&mut rig, &mut view.state, &env, &batch, results));
    }
    assert_eq!(rig.programs.totals().mismatches, 0);
    tally
}

/// Undoes the batch, and runs it again under revm. Returns its writes.
fn check(
    rig: &mut Rig,
    state: &mut State,
    env: &BlockEnv,
    batch: &[Sent],
    results: Vec<Executed>,
) -> Vec<Write> {
    let writes = Vec::from_iter(results.iter().flat_map(|it| it.writes.clone()));
    state.0.extend(writes.iter().rev().map(|write| (write.key, write.old.clone())));
    for (Sent { transaction, sender }, executed) in batch.iter().zip(&results) {
        let truth = rig.machine.execute(&mut &*state, env, transaction, *sender, Checks::All);
        assert_eq!(truth.as_ref(), Ok(executed));
        state.apply(&executed.writes);
    }
    writes
}

fn main() {
    let args = &Args::parse();
    println!("workload     turns   worker     turn  how they ended");
    for &kind in &args.workloads {
        let (mut traffic, state) = Traffic::new(kind, args.wallets, args.seed);
        traffic.access_list.0.extend(args.deadlines.then(|| AccessListItem {
            address: address!("0000000000000000000000000000000000004657"),
            storage_keys: vec![B256::repeat_byte(0xff)],
        }));
        let (programs, warmed, written) = (Programs::new(&SPEC), sync_channel(1), channel());
        let Tally { samples, ends, turns } = std::thread::scope(|scope| {
            let (theirs, committed) = (programs.clone(), state.clone());
            scope.spawn(move || work(args, theirs, (traffic, committed), (warmed.0, written.1)));
            execute(args, programs, state, (warmed.1, |writes| _ = written.0.send(writes)))
        });
        let [worker, turn] = samples.map(|mut samples| {
            samples.sort_by(f64::total_cmp);
            samples[samples.len() / 10]
        });
        let all = ends.values().sum::<u64>() as f64;
        let ends =
            ends.iter().map(|(end, count)| format!("{end} {:.2}%", 100.0 * *count as f64 / all));
        let (name, ends) = (format!("{kind:?}").to_lowercase(), Vec::from_iter(ends).join(", "));
        println!("{name:10} {turns:7} {worker:8.0} {turn:8.0}  {ends}");
    }
}
