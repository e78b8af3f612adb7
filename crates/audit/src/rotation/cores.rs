//! Bounds the examiners' CPU and memory.
//!
//! A block is executed in order, and waits for each cold key that it only reads. So it takes many
//! threads to keep up, of which only a few may run at once, or they would slow the payments.

use std::cell::Cell;
use std::thread;
use std::time::{Duration, Instant};

use forewarn_block::Block;
use forewarn_types::thread_cpu_time;
use parking_lot::{Condvar, Mutex};

const CORES: usize = 3;
/// What the examiners that wait for the disk without a core may hold between them.
const ASIDE_BYTES_MAX: usize = 96 << 20;
/// About the most memory that a large transaction can buy, by spreading it over its frames.
const BYTES_PER_GAS: usize = 4;
/// A thread that is back sooner than this has found nobody to give way to.
const CROWDED: Duration = Duration::from_micros(50);
/// Otherwise it rests this many times as long, since payments wait on other processors too.
const REST_FACTOR: u32 = 8;
const REST_MAX: Duration = Duration::from_millis(20);
/// A pause earns this part of its length as time in which nobody is given way to. So the audit
/// keeps about a quarter of a core, however busy the machine is.
const PAUSE_PER_RUN: u32 = 4 * CORES as u32 - 1;

#[derive(Default)]
pub(super) struct Cores {
    taken: Mutex<Taken>,
    freed: Condvar,
}

#[derive(Default)]
struct Taken {
    cores: usize,
    aside_bytes: usize,
    /// CPU time that pauses have earned.
    earned: Duration,
}

/// The right to run, for the thread that took it.
pub(super) struct Core<'a> {
    cores: &'a Cores,
    /// The thread's CPU time, when it was last charged.
    charged_at: Cell<Duration>,
}

impl Cores {
    pub fn take(&self) -> Core<'_> {
        self.resume(0);
        Core { cores: self, charged_at: thread_cpu_time().into() }
    }

    fn resume(&self, aside_bytes: usize) {
        let mut taken = self.taken.lock();
        self.freed.wait_while(&mut taken, |taken| taken.cores == CORES);
        taken.cores += 1;
        taken.aside_bytes -= aside_bytes;
    }

    /// False if there is no room for `aside_bytes`.
    fn leave(&self, aside_bytes: usize) -> bool {
        let mut taken = self.taken.lock();
        if taken.aside_bytes + aside_bytes > ASIDE_BYTES_MAX {
            return false;
        }
        taken.cores -= 1;
        taken.aside_bytes += aside_bytes;
        self.freed.notify_one();
        true
    }
}

impl Core<'_> {
    /// Lets any thread that waits for this processor go first, and rests if one did. Call it often,
    /// and with no lock held.
    ///
    /// Niceness does not do that: it leaves a thread its whole slice, and a payment passes a dozen
    /// threads. `SCHED_IDLE` does, but leaves the audit nothing beside a busy neighbour.
    pub fn give_way(&self) {
        if self.charge().is_zero() {
            let began = Instant::now();
            thread::yield_now();
            if began.elapsed() > CROWDED {
                thread::sleep(REST_MAX.min(began.elapsed() * REST_FACTOR));
                self.cores.taken.lock().earned += began.elapsed() / PAUSE_PER_RUN;
            }
        }
    }

    /// Returns what is left of the time earned.
    fn charge(&self) -> Duration {
        let now = thread_cpu_time();
        let used = now.saturating_sub(self.charged_at.replace(now));
        let earned = &mut self.cores.taken.lock().earned;
        *earned = earned.saturating_sub(used);
        *earned
    }

    /// Lends the core to another while this thread waits for the disk, unless it holds too much.
    pub fn aside<T>(&self, held_bytes: usize, wait: impl FnOnce() -> T) -> T {
        let has_left = self.cores.leave(held_bytes);
        let result = wait();
        if has_left {
            self.cores.resume(held_bytes);
        }
        result
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        self.charge();
        self.cores.leave(0);
    }
}

/// What a thread may hold while it executes `block`, besides the code that it reads.
pub(super) fn held_bytes(block: &Block) -> usize {
    let gas = block.transactions.iter().map(|included| included.outcome.gas_used).max();
    block.memory_bytes() + gas.unwrap_or(0) as usize * BYTES_PER_GAS
}

#[test]
fn a_core_is_lent_during_a_wait_unless_too_much_memory_waits() {
    let cores = Cores::default();
    let running = || cores.taken.lock().cores;
    let first = cores.take();
    first.aside(ASIDE_BYTES_MAX, || {
        assert_eq!(running(), 0);
        assert_eq!(cores.take().aside(1, running), 1);
    });
    assert_eq!((running(), cores.take().aside(1, running)), (1, 1));
}
