//! Advice to the executable's allocator about how long objects will live. It changes no behaviour.

use std::cell::Cell;

thread_local! {
    static IS_BRIEF: Cell<bool> = const { Cell::new(false) };
}

/// What `make` allocates goes down the pipeline with one transaction, and usually ends with those made
/// around it, within a tenth of a second. It may live longer, but then takes up room in a small arena.
#[inline(always)]
pub fn briefly<T>(make: impl FnOnce() -> T) -> T {
    let outer = IS_BRIEF.replace(true);
    let made = make();
    IS_BRIEF.set(outer);
    made
}

/// Whether the calling thread is inside [`briefly`].
#[inline(always)]
pub fn is_brief() -> bool {
    IS_BRIEF.get()
}
