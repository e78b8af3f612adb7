//! Shares numbered tasks among short-lived threads.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{panic, thread};

use crate::Result;

/// Runs tasks `0..tasks` on up to `threads` threads, and returns each thread's tally. After a
/// failure no more are started.
pub fn share<S: Default + Send>(
    threads: usize,
    tasks: usize,
    work: impl Fn(&mut S, usize) -> Result<()> + Sync,
) -> Result<Vec<S>> {
    let next = AtomicUsize::new(0);
    let worker = || {
        let mut tally = S::default();
        loop {
            match next.fetch_add(1, Relaxed) {
                task if task >= tasks => return Ok(tally),
                task => work(&mut tally, task).inspect_err(|_| next.store(tasks, Relaxed))?,
            }
        }
    };
    thread::scope(|scope| {
        let start = |_| forewarn_types::start_thread(scope, "store-worker", worker);
        let workers: Vec<_> = (0..threads.min(tasks).max(1)).map(start).collect();
        let joined = workers.into_iter().map(|worker| worker.join());
        joined.map(|result| result.unwrap_or_else(|cause| panic::resume_unwind(cause))).collect()
    })
}
