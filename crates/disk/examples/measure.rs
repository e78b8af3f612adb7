//! Offers a disk 4 KiB reads at steady rates, and prints what it delivers and at what cost.
//!
//! `cargo run --release -p forewarn-disk --example measure`

use std::io::{self, Write};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use forewarn_disk::{Disk, DiskModel, Priority, ReadFile};
use parking_lot::Mutex;

const PAGES: u64 = 1 << 17;
const RUN: Duration = Duration::from_secs(2);
/// About what the store and the cache spend on one page.
const CALLBACK: Duration = Duration::from_micros(3);

fn main() -> io::Result<()> {
    let dir = tempfile::tempdir_in(".")?;
    let path = dir.path().join("pages");
    let mut file = Disk::new(DiskModel::None)?.create(&path, Priority::Background)?;
    (0..PAGES / 256).try_for_each(|_| file.write_all(&[1; 256 * 4096]))?;
    file.sync()?;
    println!("model  offered/s  delivered/s  mean µs   p99 µs  CPU µs/read");
    for (model, rates) in [
        (DiskModel::Io2, [2_000, 30_000, 200_000, 300_000]),
        (DiskModel::Gp3, [2_000, 30_000, 70_000, 100_000]),
        (DiskModel::None, [2_000, 30_000, 70_000, 200_000]),
    ] {
        let disk = Disk::new(model)?;
        let file = disk.open(&path)?;
        rates.into_iter().for_each(|rate| offer(&disk, &file, rate));
    }
    Ok(())
}

fn offer(disk: &Disk, file: &ReadFile, rate: u64) {
    let total = rate * RUN.as_secs();
    let latencies = Arc::new(Mutex::new(Vec::with_capacity(total as usize)));
    let (start, cpu_before) = (Instant::now(), cpu_of_other_threads());
    for sent in 0..total {
        // Spins, so that reads arrive one by one and not in a sleeper's bursts.
        while start.elapsed() < RUN.mul_f64(sent as f64 / total as f64) {}
        let (latencies, asked) = (latencies.clone(), Instant::now());
        disk.read(file, rand::random_range(0..PAGES) * 4096, 4096, Priority::Needed, move |page| {
            page.expect("a page of the file");
            let latency = asked.elapsed();
            while asked.elapsed() < latency + CALLBACK {}
            latencies.lock().push(latency);
        });
    }
    while Arc::strong_count(&latencies) > 1 {
        thread::sleep(Duration::from_millis(1));
    }
    let delivered = total as f64 / start.elapsed().as_secs_f64();
    let cpu_us = (cpu_of_other_threads() - cpu_before).as_secs_f64() * 1e6 / total as f64;
    let mut latencies = latencies.lock();
    latencies.sort();
    let mean_us = (latencies.iter().sum::<Duration>() / total as u32).as_micros();
    let p99_us = latencies[latencies.len() * 99 / 100].as_micros();
    let model = format!("{:?}", disk.model());
    println!("{model:5} {rate:10} {delivered:12.0} {mean_us:8} {p99_us:8} {cpu_us:12.1}");
}

fn cpu_of_other_threads() -> Duration {
    let [own, all] = [libc::CLOCK_THREAD_CPUTIME_ID, libc::CLOCK_PROCESS_CPUTIME_ID].map(|clock| {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the kernel writes one timespec to `time`.
        unsafe { libc::clock_gettime(clock, &raw mut time) };
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    });
    all.saturating_sub(own)
}
