//! How the allocator tells caches outside the setting `cache` to make room.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_SCARCE: AtomicBool = AtomicBool::new(false);

/// Whether the process has lately been near its bound, though it had just returned all that was free.
pub fn is_memory_scarce() -> bool {
    IS_SCARCE.load(Relaxed)
}

pub fn set_memory_scarce(is_scarce: bool) {
    IS_SCARCE.store(is_scarce, Relaxed);
}
