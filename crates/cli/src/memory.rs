//! Decides when freed memory goes back to the system.
//!
//! Left alone, mimalloc returns all of it every second, on whichever thread notices, and a busy node
//! faults most of it in again. So a thread here does that, and seldom while there is room.
//!
//! What is kept may be reused for pages that stay nearly empty. That suits payments, but under large
//! reads it doubles what is resident. So a node that nears its cache plus 1 GiB returns memory at
//! once, at the price of more page faults, until it is well clear again.

use std::ffi::{c_int, c_long};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

/// Above the cache. A leader in a burst takes up to 850 MiB, and being eager costs it a tenth of its CPU.
const EAGER_ABOVE_BYTES: u64 = 896 << 20;
const LAZY_BELOW_BYTES: u64 = 800 << 20;
/// About as fast as memory can be touched. It sets how soon to look again.
const GROWTH_BYTES_PER_MS: u64 = 4 << 20;
const PAUSE_MIN: Duration = Duration::from_millis(10);
/// Whatever filled the memory is likely to come again.
const EAGER_PAUSE: Duration = Duration::from_secs(2);
/// How often freed memory is returned, below [`LAZY_BELOW_BYTES`] and above it.
const ROOMY_PERIOD: Duration = Duration::from_secs(30);
const TIGHT_PERIOD: Duration = Duration::from_secs(1);
/// Told never to purge, mimalloc would not note what is free, and could not be asked to.
const DELAY_NEVER_REACHED_MS: c_long = 3_600_000;
/// `mi_option_purge_delay`, in milliseconds.
const PURGE_DELAY: c_int = 15;

// SAFETY: these are their declarations in `mimalloc.h`. An option is one aligned word, which the
// allocator reads afresh for each decision, and either value is right for any of them.
unsafe extern "C" {
    safe fn mi_collect(force: bool);
    #[cfg(test)]
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
}

pub fn watch(cache_bytes: u64) -> io::Result<()> {
    let watch = move || {
        loop {
            mi_option_set(PURGE_DELAY, DELAY_NEVER_REACHED_MS);
            return_lazily(cache_bytes);
            // First, because with no delay it would not look at what was freed before.
            mi_collect(true);
            mi_option_set(PURGE_DELAY, 0);
            thread::sleep(EAGER_PAUSE);
            while resident_bytes() > cache_bytes + LAZY_BELOW_BYTES {
                thread::sleep(EAGER_PAUSE);
            }
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Ends when the node nears its bound.
fn return_lazily(cache_bytes: u64) {
    let mut returned_at = Instant::now();
    while let Some(room) = (cache_bytes + EAGER_ABOVE_BYTES).checked_sub(resident_bytes()) {
        let is_roomy = room > EAGER_ABOVE_BYTES - LAZY_BELOW_BYTES;
        if returned_at.elapsed() >= if is_roomy { ROOMY_PERIOD } else { TIGHT_PERIOD } {
            mi_collect(true);
            returned_at = Instant::now();
        }
        let pause = Duration::from_millis(room / GROWTH_BYTES_PER_MS);
        thread::sleep(pause.clamp(PAUSE_MIN, ROOMY_PERIOD));
    }
}

/// Zero if it cannot be read just now.
fn resident_bytes() -> u64 {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    let pages = sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0);
    pages * rustix::param::page_size() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_is_still_the_purge_delay() {
        assert_eq!(mi_option_get(PURGE_DELAY), 1_000);
    }
}
