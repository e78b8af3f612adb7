//! Keeps a thread that frees much at once from owning all the pages that it was in.
//!
//! mimalloc lets go of a full page, and gives it back to its thread when that frees any object in it. A run that
//! drops 150 MB of code thus gets hundreds of pages, each kept by a code or two that a cache also has. Once others
//! have freed those, the pages are empty, but no other thread can use or return them. So such a thread takes back
//! only a few from then on. Others have no limit, since a free into one's own page is cheaper.

use std::cell::Cell;
use std::ffi::{c_int, c_long};
use std::ops::RangeInclusive;

use crate::mi_option_set;

/// Of objects that count. Larger ones have pages of their own.
const SIZES: RangeInclusive<usize> = 4 << 10..=80 << 10;
/// Freed with none allocated in between.
const BULK_BYTES: usize = 2 << 20;
/// For each size.
const OWN_PAGES_MAX: c_long = 4;
/// `mi_option_page_cross_thread_max_reclaim`, which by default applies only to threads of a pool.
const POOL_RECLAIM_MAX: c_int = 42;

thread_local! {
    static FREED: Cell<usize> = const { Cell::new(0) };
}

// SAFETY: this is its declaration in `mimalloc.h`. It sets a flag of the calling thread.
unsafe extern "C" {
    safe fn mi_thread_set_in_threadpool();
}

#[inline(always)]
pub fn note_allocated(size: usize) {
    if SIZES.contains(&size) {
        FREED.set(0);
    }
}

#[inline(always)]
pub fn note_freed(size: usize) {
    if SIZES.contains(&size) && FREED.replace(FREED.get() + size) >= BULK_BYTES {
        limit_own_pages();
    }
}

#[cold]
fn limit_own_pages() {
    FREED.set(0);
    mi_option_set(POOL_RECLAIM_MAX, OWN_PAGES_MAX);
    mi_thread_set_in_threadpool();
}

#[test]
fn what_an_idle_thread_has_freed_in_bulk_can_be_returned() {
    use std::sync::mpsc::channel;

    use crate::{resident_bytes, return_freed};

    let ((give, cached), (end, ended)) = (channel(), channel::<()>());
    let before = resident_bytes();
    let runner = std::thread::spawn(move || {
        let codes = Vec::from_iter((0..16_000).map(|_| vec![1u8; 12 << 10]));
        give.send(Vec::from_iter(codes.into_iter().step_by(32))).unwrap();
        ended.recv()
    });
    drop(cached.recv().unwrap());
    return_freed();
    let kept_mib = resident_bytes().saturating_sub(before) >> 20;
    assert!(kept_mib < 100, "{kept_mib} MiB of 190 are kept");
    end.send(()).unwrap();
    runner.join().unwrap().unwrap();
}
