//! What a payment costs one follower once its store is hours or days old. docs/ageing.md has the settings and results.
//!
//! It runs a real cache, store and sums on a modelled disk, under all of a cluster's writes and one follower's share
//! of its reads. The state, the cache and the store's buffers are shrunk alike, and the rate is not, so hours pass in
//! minutes. Settings and results are in the units of the full size.
//!
//! `cargo run --release -p forewarn-state --example aged -- FOLDER`

mod meters;
mod report;
mod traffic;

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use alloy_primitives::B256;
use clap::Parser;
use forewarn_disk::{Disk, DiskModel};
use forewarn_state::{State, Witnessing, save_first_sums, store_options};
use forewarn_store::{Importer, Options, Salt, Store};
use forewarn_types::start_thread;

use self::meters::Meters;
use self::report::{Costs, Span};
use self::traffic::Traffic;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node's default.
const WITNESS_SHARE: f64 = 0.36;
/// A run that applied or hinted less than this share of its payments says nothing of that rate.
const KEPT_UP_MIN: f64 = 0.98;

/// Ages one follower's store, and prints what a payment costs it.
#[derive(Parser)]
struct Settings {
    /// Where to put the store. It is removed at the end.
    folder: PathBuf,
    /// How many times everything is shrunk, and so how many times faster the store ages.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..=4096))]
    scale: u64,
    /// Millions of slots at the start, of about 52 bytes.
    #[arg(long, default_value_t = 1500, value_parser = clap::value_parser!(u64).range(200..))]
    slots: u64,
    /// In MiB.
    #[arg(long, default_value_t = 4096, value_parser = clap::value_parser!(u64).range(256..))]
    cache: u64,
    #[arg(long, default_value = "io2")]
    disk: DiskModel,
    /// The cluster's payments a second.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1000..))]
    rate: u64,
    /// The age to reach, besides any bursts.
    #[arg(long, default_value_t = 120, value_parser = clap::value_parser!(u64).range(1..))]
    minutes: u64,
    /// Minutes to a line.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    every: u64,
    /// A rate for three minutes after each line, which then get a line each.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1000..))]
    burst: Option<u64>,
    /// Payments overwrite a slot in place of adding one.
    #[arg(long)]
    no_growth: bool,
    /// This one hints for its share of the payments.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u64).range(1..))]
    followers: u64,
    /// Threads that hint.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..))]
    hinters: u64,
}

impl Settings {
    /// The minutes and the rate of each line.
    fn steps(&self) -> Vec<(u64, u64)> {
        let burst = self.burst.into_iter().flat_map(|rate| [(1, rate); 3]);
        let steps = Vec::from_iter([(self.every, self.rate)].into_iter().chain(burst));
        steps.repeat(self.minutes.div_ceil(self.every) as usize)
    }

    fn entries(&self) -> u64 {
        self.slots * 1_000_000 / self.scale
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let late = run(&Settings::parse())?;
    if late.pace.min(late.hinted) < KEPT_UP_MIN {
        return Err(
            "it did not keep up, so these are not the counts of that rate: see `pace` and `hinted`"
                .into(),
        );
    }
    Ok(())
}

/// Returns the costs after the first third of the run.
fn run(settings: &Settings) -> Result<Costs, Box<dyn Error>> {
    let (meters, dir) = (Meters::install(), tempfile::tempdir_in(&settings.folder)?);
    let store = dir.path().join("store");
    let traffic = Traffic::new(open(settings, &store)?, settings);
    thread::scope(|scope| {
        let applier = start_thread(scope, "applier", || traffic.apply());
        let share = settings.followers * settings.hinters;
        let (traffic, mut threads) = (&traffic, vec![applier]);
        threads.extend(
            (0..settings.hinters)
                .map(|_| start_thread(scope, "hinter", move || traffic.hint(share))),
        );
        let steps = settings.steps();
        let minutes = steps.iter().map(|(minutes, _)| minutes).sum::<u64>();
        let (mut minute, mut due, mut late) = (0, 0, None);
        Costs::print_heading();
        for (length, rate) in steps {
            let mut span = Span::begin(traffic, &meters);
            if minute * 3 >= minutes {
                late.get_or_insert_with(|| span.clone());
            }
            (minute, due) = (minute + length, due + length * 60 * rate);
            traffic.rate.store(rate, Relaxed);
            while traffic.counts.payments.load(Relaxed) < due / settings.scale {
                if threads.iter().any(|it| it.is_finished()) {
                    traffic.is_over.store(true, Relaxed);
                    return Err("an answer was wrong, or the store failed".into());
                }
                thread::sleep(Duration::from_millis(20));
                [&mut span].into_iter().chain(&mut late).for_each(|it| it.sample(rate, &store));
            }
            span.costs(settings).print(&minute.to_string());
            if minute == minutes {
                late.get_or_insert(span);
            }
        }
        let late = late.expect("there is a step").costs(settings);
        traffic.is_over.store(true, Relaxed);
        late.print("late");
        Ok(late)
    })
}

/// A state as `init` leaves it.
fn open(settings: &Settings, dir: &Path) -> Result<State, Box<dyn Error>> {
    let importer = Importer::new(dir, Salt::random(), 1 << 30)?;
    let mut writer = importer.writer();
    traffic::first_entries(settings.entries())
        .try_for_each(|(key, value)| writer.put(&key, &value))?;
    drop(writer);
    importer.finish(|_, _, _| None, |(): &mut (), _, _| {})?;
    let cache_bytes = ((settings.cache << 20) / settings.scale) as usize;
    let (file, bytes_max) =
        (dir.with_file_name("sums"), (cache_bytes as f64 * WITNESS_SHARE) as usize);
    save_first_sums(dir, B256::ZERO, None, bytes_max, std::slice::from_ref(&file))?;
    let (history, roots) =
        (Box::new(|_| Ok((B256::ZERO, Vec::new()))), Box::new(|_| Ok(B256::ZERO)));
    let witnessing = Witnessing { file, bytes_max, bits_min: Witnessing::BITS_MIN, history, roots };
    let options = Options { shrunk_by: settings.scale as usize, ..store_options(cache_bytes) };
    let disk = Disk::new(settings.disk)?;
    let store = Store::open(dir, disk.clone(), options)?;
    Ok(State::start(store, disk, cache_bytes, Some(witnessing))?)
}

/// How large each count is depends on whether the machine keeps up.
#[test]
fn a_short_run_gives_right_answers_and_counts_everything() {
    let folder = std::env::temp_dir();
    let flags = ["aged", folder.to_str().unwrap(), "--scale=2048", "--minutes=120", "--every=40"];
    let late = run(&Settings::parse_from(flags)).unwrap();
    assert!([late.reads, late.written_kb, late.witness_kb].iter().all(|it| *it > 0.0), "{late:?}");
    assert!(late.failed < 1.0, "{late:?}");
}
