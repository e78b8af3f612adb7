//! `block-format sizes DATA_DIR` takes the transactions of a stopped node's log, cuts them into
//! blocks of several sizes, and measures each encoding. `block-format history` builds a long chain
//! and times reads at old blocks.

mod history;
mod sizes;

use rustix::time::{ClockId, clock_gettime};

/// The result, and this thread's CPU time in microseconds, which a busy machine disturbs less than
/// it does the clock.
fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let start = now();
    (work(), now() - start)
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["sizes", data_dir] => sizes::run(data_dir.as_ref()),
        ["history"] => history::run(),
        _ => eprintln!("usage: block-format sizes DATA_DIR | history"),
    }
}
