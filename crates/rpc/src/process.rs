//! This process's CPU time and memory, as metrics. They are read from `/proc` for each scrape, so
//! that they cover the same time as the counters beside them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use metrics::{counter, gauge};
use parking_lot::Mutex;

/// Anybody may scrape, and a reading takes about a millisecond.
const INTERVAL_MIN: Duration = Duration::from_millis(100);
/// `/proc` counts hundredths of a second on every architecture.
const MICROS_PER_TICK: u64 = 10_000;

static LAST: Mutex<Reading> = Mutex::new(Reading { at: None, threads: BTreeMap::new(), named: 0 });

struct Reading {
    at: Option<Instant>,
    /// CPU time, by thread id.
    threads: BTreeMap<OsString, u64>,
    /// All the time that has been put down to a kind of thread.
    named: u64,
}

pub(crate) fn measure() {
    let is_due = |last: &Reading| last.at.is_none_or(|at| at.elapsed() >= INTERVAL_MIN);
    let Some(mut last) = LAST.try_lock().filter(|last| is_due(last)) else { return };
    last.at = Some(Instant::now());
    let cpu = |kind: &str| counter!("forewarn_cpu_microseconds_total", "thread" => kind.to_owned());
    let (total, before) = (cpu_time(Path::new("/proc/self")), std::mem::take(&mut last.threads));
    for thread in fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let Some((kind, micros)) = cpu_time(&thread.path()) else { continue };
        let spent = micros.saturating_sub(*before.get(&thread.file_name()).unwrap_or(&0));
        cpu(&kind).increment(spent);
        last.named += spent;
        last.threads.insert(thread.file_name(), micros);
    }
    cpu("ended").absolute(total.map_or(0, |(_, micros)| micros.saturating_sub(last.named)));

    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |field: &str| {
        let value = status.lines().find_map(|line| line.strip_prefix(field))?;
        Some(value.split_whitespace().next()?.parse::<f64>().ok()? * 1024.0)
    };
    gauge!("forewarn_resident_bytes").set(bytes("VmRSS:").unwrap_or(f64::NAN));
    gauge!("forewarn_resident_peak_bytes").set(bytes("VmHWM:").unwrap_or(f64::NAN));
}

/// A task's name without its number, and its CPU time in microseconds.
fn cpu_time(task: &Path) -> Option<(String, u64)> {
    let stat = fs::read_to_string(task.join("stat")).ok()?;
    let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let ticks: u64 = fields.split(' ').skip(11).take(2).flat_map(str::parse::<u64>).sum();
    let kind = name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '-');
    Some((kind.to_owned(), ticks * MICROS_PER_TICK))
}
