//! The process's log, on standard error.
//!
//! Threads log while they hold locks, so none may wait for whoever reads it. Lines go through a
//! bounded queue to a thread of their own, and those that do not fit are counted and dropped.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{mem, panic, thread};

use forewarn_config::{LogFormat, Logging};
use parking_lot::{Condvar, Mutex};

const QUEUED_BYTES_MAX: usize = 4 << 20;
/// For the last lines, before the process ends or is replaced.
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

static IS_STARTED: AtomicBool = AtomicBool::new(false);
static QUEUE: Mutex<Queue> = Mutex::new(Queue { lines: Vec::new(), dropped: 0, is_writing: false });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: Vec<u8>,
    dropped: u64,
    is_writing: bool,
}

/// Standard error, by way of the queue once there is one. Each write is kept or dropped whole.
pub struct Stderr;

impl Write for Stderr {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if !IS_STARTED.load(Ordering::Relaxed) {
            return io::stderr().write(line);
        }
        let mut queue = QUEUE.lock();
        match queue.lines.len() < QUEUED_BYTES_MAX {
            true => queue.lines.extend(line),
            false => queue.dropped += 1,
        }
        CHANGED.notify_all();
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let is_behind = |queue: &mut Queue| queue.is_writing || !queue.lines.is_empty();
        CHANGED.wait_while_for(&mut QUEUE.lock(), is_behind, FLUSH_PATIENCE);
        Ok(())
    }
}

/// For a command, whose log is its progress.
pub fn start_logging(logging: &Logging) {
    let level = logging.level.parse().unwrap_or(tracing::Level::INFO);
    let logger = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_writer(|| Stderr)
        .log_internal_errors(false);
    match logging.format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
}

/// For a node, which must go on, or end, whether or not its log is read.
pub fn start_queued_logging(logging: &Logging) -> io::Result<()> {
    thread::Builder::new().name("logging".into()).spawn(write_queued)?;
    IS_STARTED.store(true, Ordering::Relaxed);
    panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (thread::current(), std::backtrace::Backtrace::capture());
        let mut text = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if trace.status() == std::backtrace::BacktraceStatus::Captured {
            text += &trace.to_string();
        }
        let _ = Stderr.write_all(text.as_bytes()).and_then(|()| Stderr.flush());
        // As the release build would by itself. A test must not pass on a node that lost a thread.
        std::process::abort();
    }));
    start_logging(logging);
    Ok(())
}

fn write_queued() {
    loop {
        let mut queue = QUEUE.lock();
        queue.is_writing = false;
        CHANGED.notify_all();
        CHANGED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        queue.is_writing = true;
        let (lines, dropped) = (mem::take(&mut queue.lines), mem::take(&mut queue.dropped));
        drop(queue);
        // A line at a time, so that those of processes that share a pipe do not mix.
        for line in lines.split_inclusive(|byte| *byte == b'\n') {
            let _ = io::stderr().write_all(line);
        }
        if dropped > 0 {
            tracing::warn!(lines = dropped, "the log's reader fell behind, and lines were dropped");
        }
    }
}
