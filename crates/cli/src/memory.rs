//! Keeps freed memory from taking a node past its cache plus 1 GiB.
//!
//! mimalloc keeps what is freed for a second, and reuses it for pages that may stay nearly empty.
//! That suits payments, but under large reads it doubles what is resident. So a node that nears its
//! bound returns memory at once, at the price of more page faults, until it is well clear again.

use std::ffi::{c_int, c_long};
use std::time::Duration;
use std::{fs, io, thread};

/// Above the cache. A leader in a burst takes up to 850 MiB, and being eager costs it a tenth of its CPU.
const EAGER_ABOVE_BYTES: u64 = 896 << 20;
const LAZY_BELOW_BYTES: u64 = 800 << 20;
/// About as fast as memory can be touched. It sets how soon to look again.
const GROWTH_BYTES_PER_MS: u64 = 4 << 20;
const PAUSE_MIN: Duration = Duration::from_millis(10);
/// Whatever filled the memory is likely to come again.
const EAGER_PAUSE: Duration = Duration::from_secs(2);
/// `mi_option_purge_delay`, in milliseconds.
const PURGE_DELAY: c_int = 15;

// SAFETY: these are their declarations in `mimalloc.h`. An option is one aligned word, which the
// allocator reads afresh for each decision, and either value is right for any of them.
unsafe extern "C" {
    safe fn mi_collect(force: bool);
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
}

pub fn watch(cache_bytes: u64) -> io::Result<()> {
    let usual_delay = mi_option_get(PURGE_DELAY);
    let watch = move || {
        loop {
            while let Some(room) = (cache_bytes + EAGER_ABOVE_BYTES).checked_sub(resident_bytes()) {
                thread::sleep(Duration::from_millis(room / GROWTH_BYTES_PER_MS).max(PAUSE_MIN));
            }
            // First, because with no delay it would not look at what was freed before.
            mi_collect(true);
            mi_option_set(PURGE_DELAY, 0);
            thread::sleep(EAGER_PAUSE);
            while resident_bytes() > cache_bytes + LAZY_BELOW_BYTES {
                thread::sleep(EAGER_PAUSE);
            }
            mi_option_set(PURGE_DELAY, usual_delay);
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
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
