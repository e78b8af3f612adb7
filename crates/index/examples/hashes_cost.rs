//! What hashes cost as history grows, with periods of the real size and the default memory.
//!
//! `hashes_cost DIR [PERIODS]` adds two million made-up hashes a period, and nothing else. Each period
//! takes about 20 MB in `DIR`, which must not exist.

#![expect(clippy::disallowed_methods, reason = "it measures the real disk")]

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use forewarn_disk::Disk;
use forewarn_index::{Chain, Edge, Index, Kind, Options, Order, Posted};
use forewarn_types::process_cpu_time;

const BLOCK_HASHES: u64 = 100;
const PERIOD_BLOCKS: u64 = 20_000;
const SEARCHES: u64 = 20_000;

struct Unread;

impl Chain for Unread {
    fn base(&self) -> u64 {
        0
    }

    fn read(&self, _: RangeInclusive<u64>) -> io::Result<Vec<Posted>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn period_bytes(&self, _: u64) -> u64 {
        PERIOD_BLOCKS
    }

    fn keep(&self, _: u64) -> io::Result<bool> {
        Ok(true)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let dir = std::path::PathBuf::from(args.next().ok_or("name a folder")?);
    let periods: u64 = args.next().map_or(Ok(79), |it| it.parse())?;
    let mut edge = Edge::new(0, 0);
    let options = Options {
        dir: dir.clone(),
        seed: 0,
        genesis: edge,
        base: 0,
        hash_span: std::time::Duration::MAX,
        memory_bytes: (1 << 30) / 12,
    };
    let index = Index::open(Disk::cached()?, options, edge, |_| None)?;
    let _workers = index.start(Arc::new(Unread))?;
    for period in 1..=periods {
        for _ in 0..PERIOD_BLOCKS {
            let parent = edge;
            edge = Edge::new(parent.block + 1, rand::random());
            let tags = (0..BLOCK_HASHES).map(|_| Kind::Hash.tag(rand::random())).collect();
            index.add(&Posted { parent, edge, time_ms: edge.block, bytes: 1, tags });
        }
        let mut spent = Duration::ZERO;
        while index.periods() < period || process_cpu_time() - spent > Duration::from_millis(2) {
            spent = process_cpu_time();
            thread::sleep(Duration::from_millis(300));
        }
        if period % 8 == 7 {
            let (before, hashes) = (reads()?, period * PERIOD_BLOCKS * BLOCK_HASHES);
            for _ in 0..SEARCHES {
                index.find(Kind::Hash.tag(rand::random()), 1..=u64::MAX, Order::Descending, 1)?;
            }
            let reads = (reads()? - before) as f64 / SEARCHES as f64;
            let files = fs::read_dir(&dir)?.flatten();
            let summaries =
                files.filter(|it| it.path().extension().is_some_and(|it| it == "hashes"));
            let bytes: u64 = summaries.flat_map(|it| it.metadata()).map(|it| it.len()).sum();
            let bytes = bytes as f64 / (hashes / period * (period - 3)) as f64;
            let micros = spent.as_micros() as f64 / hashes as f64;
            println!(
                "{hashes} hashes: {reads:.3} reads if unknown; each {bytes:.2} bytes in a summary, {micros:.2} µs"
            );
        }
    }
    Ok(())
}

fn reads() -> io::Result<u64> {
    let counts = fs::read_to_string("/proc/thread-self/io")?;
    Ok(counts.lines().find_map(|line| line.strip_prefix("syscr: ")?.parse().ok()).unwrap_or(0))
}
