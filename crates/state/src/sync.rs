//! What the cache's threads share. In this crate's unit tests these are shuttle's, which explores
//! the orders in which threads can reach them.

#[cfg(not(test))]
pub(crate) use std::sync::{Mutex, atomic::AtomicU64};

#[cfg(test)]
pub(crate) use shuttle::sync::{Mutex, atomic::AtomicU64};

/// How often a look-up meets a locked set before it counts as a miss. The lock is held for tens of
/// nanoseconds, unless its holder has lost its core.
pub(crate) const LOOKS_MAX: u32 = if cfg!(test) { 1 } else { 64 };

/// Lets shuttle run another thread `here`, in the middle of an entry.
#[inline(always)]
pub(crate) fn interleave(_here: bool) {
    #[cfg(test)]
    if _here {
        shuttle::thread::sleep(std::time::Duration::ZERO);
    }
}
