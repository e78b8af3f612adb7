//! The processor time that has been used.

use std::cell::Cell;
use std::time::{Duration, Instant};

/// How long [`rough_thread_cpu_time`] takes the thread to have kept its core.
const ASSUMED_MAX: Duration = Duration::from_micros(100);

/// The processor time that all this process's threads have had.
pub fn process_cpu_time() -> Duration {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

/// The processor time that the calling thread has had.
pub fn thread_cpu_time() -> Duration {
    read_clock(libc::CLOCK_THREAD_CPUTIME_ID)
}

/// [`thread_cpu_time`] to within 0.1 ms. That is a system call, which a run under revm would make
/// several times, and this is mostly none.
pub fn rough_thread_cpu_time() -> Duration {
    thread_local! {
        /// The last true reading and its moment, and the last answer.
        static LAST: Cell<Option<(Duration, Instant, Duration)>> = const { Cell::new(None) };
    }
    let now = Instant::now();
    let (read, at, answered) = match LAST.get() {
        Some(last @ (_, at, _)) if now - at < ASSUMED_MAX => last,
        last => (thread_cpu_time(), now, last.map_or(Duration::ZERO, |last| last.2)),
    };
    let answer = answered.max(read + (now - at));
    LAST.set(Some((read, at, answer)));
    answer
}

pub(crate) fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes one `timespec`.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
