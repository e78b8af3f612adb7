//! Counts each thread's memory. A test's whole cluster is on one thread.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    /// Now, and the most.
    static BYTES: Cell<(isize, isize)> = const { Cell::new((0, 0)) };
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it only passes each call on.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let (now, most) = BYTES.get();
        let now = now + layout.size() as isize;
        BYTES.set((now, most.max(now)));
        // SAFETY: the caller's promises hold.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        let (now, most) = BYTES.get();
        BYTES.set((now - layout.size() as isize, most));
        // SAFETY: the caller's promises hold.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// The most that `work` adds.
pub fn peak_mib(work: impl FnOnce()) -> isize {
    BYTES.take();
    work();
    BYTES.get().1 >> 20
}
