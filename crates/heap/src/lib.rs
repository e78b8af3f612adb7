//! The executable's allocator. It decides when freed memory goes back to the system.
//!
//! Left alone, mimalloc returns all of it every second, on whichever thread notices, and a busy node
//! faults most of it in again. So a thread here does that. While there is room, it waits the longer
//! the more it returned last time, which bounds those faults.
//!
//! What is kept may be reused for pages that stay nearly empty. That suits payments, but under large
//! reads it doubles what is resident. So a node that nears its cache plus 1 GiB returns memory whenever
//! it is past a line, up to ten times a second. If that is not enough it turns *eager*: each thread returns
//! what it frees, and waits for all other cores to hear of it. See journal/returning-memory.md.
//!
//! Nothing can return a page that a thread owns. So `.cargo/config.toml` builds mimalloc without its 4 MiB pages, of which
//! each of a hundred threads would own one for each of eleven sizes. A busy thread gives up its empty
//! pages after each return, and the API's pools do before they idle. The figures are in journal/memory.md.

mod arena;
mod bulk;
mod large;
mod spares;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ffi::{c_int, c_long};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use crate::spares::Spares;

/// Above the cache.
const OFTEN_ABOVE_BYTES: u64 = 864 << 20;
const EAGER_ABOVE_BYTES: u64 = 928 << 20;
/// If a return leaves this much, the next would soon be due. So caches make room, for a while.
const SCARCE_ABOVE_BYTES: u64 = 768 << 20;
const SCARCE_TIME: Duration = Duration::from_secs(60);
const OFTEN_PERIOD: Duration = Duration::from_millis(100);
/// About as fast as memory can be touched. It sets how soon to look again.
const GROWTH_BYTES_PER_MS: u64 = 4 << 20;
const PAUSE_MIN: Duration = Duration::from_millis(10);
/// Between returns of freed memory, while there is room.
const PERIOD_MIN: Duration = Duration::from_secs(1);
const PERIOD_MAX: Duration = Duration::from_secs(30);
/// If all of it is needed again, that is 4,000 page faults a second.
const RETURNED_BYTES_PER_MS: u64 = 16 << 10;
/// Told never to purge, mimalloc would not note what is free, and could not be asked to.
const DELAY_NEVER_REACHED_MS: c_long = 3_600_000;
/// `mi_option_purge_delay`, in milliseconds.
const PURGE_DELAY: c_int = 15;

/// Smaller objects are too many to look at [`RETURNS`] for each.
const TIDYING_BYTES_MIN: usize = 1024;

static RETURNS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static RETURNS_SEEN: Cell<u32> = const { Cell::new(0) };
}

// SAFETY: these are their declarations in `mimalloc.h`. An option is one aligned word, which the
// allocator reads afresh for each decision, and either value is right for any of them.
unsafe extern "C" {
    safe fn mi_collect(force: bool);
    #[cfg(test)]
    safe fn mi_option_get(option: c_int) -> c_long;
    safe fn mi_option_set(option: c_int, value: c_long);
}

pub struct Allocator;

/// Gives up the calling thread's empty pages, once after each return.
#[inline]
fn tidy_if_due() {
    let returns = RETURNS.load(Relaxed);
    if RETURNS_SEEN.replace(returns) != returns {
        tidy();
    }
}

/// Gives up the calling thread's spare objects and empty pages.
pub fn tidy() {
    arena::leave();
    spares::give_up();
    mi_collect(false);
}

// None is inlined, since LLVM 22 then crashes in link-time optimisation.
// SAFETY: each block goes back to whichever of the arena and `Spares` it came from.
#[allow(clippy::undocumented_unsafe_blocks, reason = "the comment above is about them all")]
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() >= TIDYING_BYTES_MIN {
            tidy_if_due();
            bulk::note_allocated(layout.size());
        }
        let brief = forewarn_types::is_brief().then(|| arena::allocate(layout));
        brief.flatten().unwrap_or_else(|| unsafe { Spares.alloc(layout) })
    }

    #[inline(never)]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Spares.alloc_zeroed(layout) }
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if arena::owns(block) {
            return unsafe { arena::free(block) };
        }
        bulk::note_freed(layout.size());
        unsafe { Spares.dealloc(block, layout) }
    }

    #[inline(never)]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match arena::owns(block) {
            true => unsafe { spares::move_to_new(self, block, layout, size) },
            false => unsafe { Spares.realloc(block, layout, size) },
        }
    }
}

pub fn watch(cache_bytes: u64) -> io::Result<()> {
    thread::Builder::new()
        .name("memory".into())
        .spawn(move || return_in_time(cache_bytes))
        .map(drop)
}

fn return_in_time(cache_bytes: u64) {
    let beside_cache = || resident_bytes().saturating_sub(cache_bytes);
    let (mut returned_at, mut period, mut is_eager) = (Instant::now(), PERIOD_MIN, false);
    let mut scarce_until = returned_at;
    loop {
        let wait = match beside_cache() {
            EAGER_ABOVE_BYTES.. if !is_eager => Duration::ZERO,
            OFTEN_ABOVE_BYTES.. => OFTEN_PERIOD,
            _ => period,
        };
        if returned_at.elapsed() >= wait {
            // With no delay it would not look at what was freed before.
            mi_option_set(PURGE_DELAY, DELAY_NEVER_REACHED_MS);
            let paid_in = Duration::from_millis(return_freed() / RETURNED_BYTES_PER_MS);
            (returned_at, period) = (Instant::now(), paid_in.clamp(PERIOD_MIN, PERIOD_MAX));
            if beside_cache() > SCARCE_ABOVE_BYTES {
                scarce_until = returned_at + SCARCE_TIME;
            }
            forewarn_types::set_memory_scarce(returned_at < scarce_until);
        }
        let room = EAGER_ABOVE_BYTES.saturating_sub(beside_cache());
        is_eager = room == 0;
        mi_option_set(PURGE_DELAY, if is_eager { 0 } else { DELAY_NEVER_REACHED_MS });
        let pause = Duration::from_millis(room / GROWTH_BYTES_PER_MS);
        thread::sleep(pause.clamp(PAUSE_MIN, PERIOD_MIN));
    }
}

/// Returns about how many bytes that was.
fn return_freed() -> u64 {
    let before = resident_bytes();
    arena::shrink();
    mi_collect(true);
    RETURNS.fetch_add(1, Relaxed);
    before.saturating_sub(resident_bytes())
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

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    #[test]
    fn the_option_is_still_the_purge_delay() {
        assert_eq!(mi_option_get(PURGE_DELAY), 1_000);
    }

    /// Two such objects that shared a page would lie 112 KiB apart.
    #[test]
    fn a_large_object_has_pages_of_its_own() {
        let objects = [(); 4].map(|()| Vec::<u8>::with_capacity(100 << 10));
        let offsets = objects.each_ref().map(|object| object.as_ptr().addr() % (64 << 10));
        assert_eq!(offsets, [offsets[0]; 4], "build with .cargo/config.toml");
    }
}
