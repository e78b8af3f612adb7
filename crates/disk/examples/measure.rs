//! Offers a disk 4 KiB reads at steady rates, and prints what it delivers and at what cost.
//!
//! `cargo run --release -p forewarn-disk --example measure`

use std::io::{self, Write};
use std::thread;
use std::time::{Duration, Instant};

use forewarn_disk::{Disk, DiskModel, Priority, ReadFile};
use forewarn_types::process_cpu_time;

const PAGES: u64 = 1 << 17;
const RUN: Duration = Duration::from_secs(2);
/// Each has a ring, as a node's workers do.
const THREADS: u32 = 4;
const POLL_EVERY: Duration = Duration::from_micros(150);

fn main() -> io::Result<()> {
    let dir = tempfile::tempdir_in(".")?;
    let path = dir.path().join("pages");
    let mut file = Disk::new(DiskModel::None)?.create(&path, Priority::Background)?;
    (0..PAGES / 256).try_for_each(|_| file.write_all(&[1; 256 * 4096]))?;
    file.sync()?;
    println!("model  offered/s  delivered/s  mean µs   p99 µs  CPU µs/read   load");
    for (model, rates) in [
        (DiskModel::Io2, [2_000, 30_000, 200_000, 300_000]),
        (DiskModel::Gp3, [2_000, 30_000, 70_000, 100_000]),
        (DiskModel::None, [30_000, 300_000, 30_000, 70_000]),
    ] {
        let disk = Disk::new(model)?;
        let file = disk.open(&path)?;
        rates.into_iter().for_each(|rate| offer(&disk, &file, rate));
    }
    Ok(())
}

fn offer(disk: &Disk, file: &ReadFile, rate: u32) {
    let (start, cpu_before) = (Instant::now(), process_cpu_time());
    let (mut latencies, load) = thread::scope(|scope| {
        let threads =
            [(); THREADS as usize].map(|()| scope.spawn(|| read(disk, file, rate / THREADS)));
        thread::sleep(RUN * 3 / 4);
        let load = disk.load();
        (threads.map(|thread| thread.join().expect("no panic")).concat(), load)
    });
    let total = latencies.len();
    let delivered = total as f64 / start.elapsed().as_secs_f64();
    let cpu_us = (process_cpu_time() - cpu_before).as_secs_f64() * 1e6 / total as f64;
    latencies.sort();
    let mean_us = (latencies.iter().sum::<Duration>() / total as u32).as_micros();
    let p99_us = latencies[total * 99 / 100].as_micros();
    let model = format!("{:?}", disk.model());
    println!(
        "{model:5} {rate:10} {delivered:12.0} {mean_us:8} {p99_us:8} {cpu_us:12.1} {load:6.2}"
    );
}

/// Returns each read's latency.
fn read(disk: &Disk, file: &ReadFile, rate: u32) -> Vec<Duration> {
    let (mut ring, start) = (disk.ring(), Instant::now());
    let (mut asked, mut latencies) = (Vec::new(), Vec::new());
    while start.elapsed() < RUN || ring.unfinished() > 0 {
        let now = start.elapsed();
        for tag in asked.len() as u32..(now.min(RUN) * rate).as_secs() as u32 {
            ring.push(file, rand::random_range(0..PAGES) * 4096, 4096, Priority::Needed, tag);
            asked.push(now);
        }
        ring.submit();
        thread::sleep(POLL_EVERY);
        ring.collect(drop);
        ring.reap(|tag, page| {
            page.expect("a page of the file");
            latencies.push(start.elapsed() - asked[tag as usize]);
        });
    }
    latencies
}
