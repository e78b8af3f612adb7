//! A request to the processor, not to the disk.

/// Starts bringing `value` into this core's cache, so that several misses overlap.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for a value that is no longer borrowed, and may even have gone.
#[inline]
pub fn prefetch_at<T>(value: *const T) {
    prefetch_bytes(value.cast(), size_of::<T>());
}

#[inline]
fn prefetch_bytes(start: *const i8, bytes: usize) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        const LINE: usize = 64;
        let skew = start.addr() % LINE;
        for offset in (0..skew + bytes).step_by(LINE) {
            // SAFETY: every x86-64 processor has the instruction, and it never faults.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_sub(skew).wrapping_add(offset)) };
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (start, bytes);
}
