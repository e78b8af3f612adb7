//! Nine writers on one device each write a block and `fdatasync` it every 3 ms, in several ways.
//! The ways take turns, so that other work on the machine falls on all alike.
//!
//! `cargo run --release -- DIR`

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{env, io, thread};

const WRITERS: usize = 9;
const BLOCKS: usize = 200;
const ROUNDS: usize = 4;
const INTERVAL: Duration = Duration::from_millis(3);
const PAGE_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// The product's.
    Append,
    Allocated,
    /// Zeros are written first, untimed. It doubles the bytes written.
    Zeroed,
    DirectAllocated,
    DirectZeroed,
}

fn write(path: &Path, way: Way, block_bytes: usize) -> io::Result<Vec<Duration>> {
    let direct = matches!(way, Way::DirectAllocated | Way::DirectZeroed);
    let flags = if direct { libc::O_DIRECT } else { 0 };
    let file = File::options().write(true).create_new(true).custom_flags(flags).open(path)?;
    let length = if direct { block_bytes.next_multiple_of(PAGE_BYTES) } else { block_bytes };
    let mut buffer = vec![0u8; length + PAGE_BYTES];
    let start = buffer.as_ptr().align_offset(PAGE_BYTES);
    let block = &mut buffer[start..start + length];
    let offsets = || (0..BLOCKS).map(|nth| (nth * length) as u64);
    match way {
        Way::Append => {}
        Way::Allocated | Way::DirectAllocated => {
            // SAFETY: the descriptor is open, and no pointers are passed.
            let code = unsafe { libc::fallocate(file.as_raw_fd(), 0, 0, (BLOCKS * length) as i64) };
            assert_eq!(code, 0, "the file system cannot allocate ahead");
        }
        Way::Zeroed | Way::DirectZeroed => {
            offsets().try_for_each(|offset| file.write_all_at(block, offset))?;
        }
    }
    file.sync_all()?;
    block.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at * at / 7) as u8);
    thread::sleep(Duration::from_millis(300));

    let (mut due, mut times) = (Instant::now(), Vec::new());
    for offset in offsets() {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        due += INTERVAL;
        let started = Instant::now();
        file.write_all_at(block, offset)?;
        file.sync_data()?;
        times.push(started.elapsed());
    }
    Ok(times)
}

fn main() -> io::Result<()> {
    let dir = PathBuf::from(env::args_os().nth(1).expect("a folder to write in"));
    let paths: Vec<_> = (0..WRITERS).map(|nth| dir.join(format!("log-sync-{nth}"))).collect();
    let ways = [Way::Append, Way::Allocated, Way::Zeroed, Way::DirectAllocated, Way::DirectZeroed];
    for block_bytes in [30_000, 130_000] {
        let mut times = ways.map(|_| Vec::new());
        for _ in 0..ROUNDS {
            for (way, times) in ways.into_iter().zip(&mut times) {
                thread::scope(|scope| {
                    let start = |path| scope.spawn(move || write(path, way, block_bytes));
                    let writers: Vec<_> = paths.iter().map(PathBuf::as_path).map(start).collect();
                    writers.into_iter().try_for_each(|writer| {
                        writer.join().expect("no panic").map(|own| times.extend(own))
                    })
                })?;
                paths.iter().try_for_each(fs::remove_file)?;
            }
        }
        for (way, mut times) in ways.into_iter().zip(times) {
            times.sort();
            let [p50, p99] = [50, 99].map(|percent| times[times.len() * percent / 100]);
            println!("{block_bytes} bytes, {way:?}: p50 {p50:.2?}, p99 {p99:.2?}");
        }
    }
    Ok(())
}
