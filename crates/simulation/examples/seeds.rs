//! Runs many seeds of the simulation, or traces one.
//!
//! ```text
//! cargo run --release -p forewarn-simulation --example seeds -- --count 10000
//! cargo run --release -p forewarn-simulation --example seeds -- --first 4711 --count 1 --trace
//! ```

use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{panic, thread};

use clap::Parser;
use forewarn_simulation::{Report, run};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first: u64,
    #[arg(long, default_value_t = 1000)]
    count: u64,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Print faults and events as they happen.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let Arguments { first, count, threads, trace } = Arguments::parse();
    let next = AtomicU64::new(first);
    let work = || {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let passed = seeds.take_while(|seed| *seed < first + count).filter_map(|seed| {
            match panic::catch_unwind(|| run(seed, |setup| setup.trace = trace)) {
                Ok(Ok(report)) => return Some(report),
                Ok(Err(violation)) => println!("seed {seed}: {violation}"),
                Err(_) => println!("seed {seed}: panicked"),
            }
            None
        });
        passed.collect::<Vec<_>>()
    };
    let reports: Vec<Report> = thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("panics are caught")).collect()
    });
    let sum = |field: fn(&Report) -> u64| reports.iter().map(field).sum::<u64>();
    println!(
        "{} of {count} seeds passed: {} faults ({} old or empty disks), {} terms led, {} entries \
         committed; the slowest settled in {} ms",
        reports.len(),
        sum(|report| report.faults),
        sum(|report| report.old_disks),
        sum(|report| report.terms_led),
        sum(|report| report.committed),
        reports.iter().map(|report| report.settle_ms).max().unwrap_or(0),
    );
    if reports.len() as u64 == count { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
