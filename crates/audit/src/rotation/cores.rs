//! Bounds the examiners' CPU and memory.
//!
//! A block is executed in order, and waits for each cold key that it only reads. So it takes many
//! threads to keep up, of which only a few may run at once, or they would slow the payments.

use forewarn_block::Block;
use parking_lot::{Condvar, Mutex};

const CORES: usize = 3;
/// What the examiners that wait for the disk without a core may hold between them.
const ASIDE_BYTES_MAX: usize = 96 << 20;
/// About the most memory that a large transaction can buy, by spreading it over its frames.
const BYTES_PER_GAS: usize = 4;

#[derive(Default)]
pub(super) struct Cores {
    taken: Mutex<Taken>,
    freed: Condvar,
}

#[derive(Default)]
struct Taken {
    cores: usize,
    aside_bytes: usize,
}

/// The right to run.
pub(super) struct Core<'a>(&'a Cores);

impl Cores {
    pub fn take(&self) -> Core<'_> {
        self.resume(0);
        Core(self)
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
    /// Lets any thread that waits for this processor go first. Call it often, and with no lock held.
    ///
    /// Niceness does not do that: it leaves a thread its whole slice, and a payment passes a dozen
    /// threads. `SCHED_IDLE` does, but also while the thread holds a lock that the applier needs.
    pub fn give_way(&self) {
        std::thread::yield_now();
    }

    /// Lends the core to another while this thread waits for the disk, unless it holds too much.
    pub fn aside<T>(&self, held_bytes: usize, wait: impl FnOnce() -> T) -> T {
        let has_left = self.0.leave(held_bytes);
        let result = wait();
        if has_left {
            self.0.resume(held_bytes);
        }
        result
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        self.0.leave(0);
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
