//! A request to the processor, not to the disk.

const LINE: usize = 64;

/// Starts bringing `value` into this core's cache, so that several misses overlap.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    let (start, bytes) = (std::ptr::from_ref(value).cast(), size_of_val(value));
    // A word never crosses a line, and the compiler can tell which types are words.
    if bytes <= align_of_val(value).min(LINE) {
        prefetch_line(start)
    } else {
        prefetch_bytes(start, bytes)
    }
}

/// Frees a list whose items are known to own nothing. Dropping them, or even iterating, would wait for each.
#[inline]
pub fn free_unread<T>(mut items: Vec<T>) {
    // SAFETY: a shorter list only leaks.
    unsafe { items.set_len(0) };
}

#[inline]
fn prefetch_bytes(start: *const i8, bytes: usize) {
    let skew = start.addr() % LINE;
    for offset in (0..skew + bytes).step_by(LINE) {
        prefetch_line(start.wrapping_sub(skew).wrapping_add(offset));
    }
}

#[inline(always)]
fn prefetch_line(at: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has the instruction, and it never faults.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(at);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = at;
}
