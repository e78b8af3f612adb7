//! A request to the kernel, for the few large tables that are wholly in use. The heap as a whole is
//! on small pages.

use std::sync::atomic::AtomicU64;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A table of `count` items on huge pages, where the system allows them. Otherwise each visit to a
/// random place in it also misses on the page tables, which in a virtual machine costs far more.
pub fn on_huge_pages<T>(count: usize, item: impl FnMut() -> T) -> Box<[T]> {
    let mut table = onto_huge_pages(Vec::with_capacity(count));
    table.resize_with(count, item);
    table.into()
}

/// The same for a table that has not been touched yet. It takes memory only as it is.
fn onto_huge_pages<T>(mut table: Vec<T>) -> Vec<T> {
    let start = table.as_mut_ptr().cast::<u8>();
    let lead = start.align_offset(HUGE_PAGE_BYTES);
    let bytes = (table.capacity() * size_of::<T>()).saturating_sub(lead) / HUGE_PAGE_BYTES
        * HUGE_PAGE_BYTES;
    if bytes > 0 {
        // SAFETY: the range lies within the allocation, and the advice changes no contents.
        unsafe { libc::madvise(start.add(lead).cast(), bytes, libc::MADV_HUGEPAGE) };
    }
    table
}

/// A table of zeros on huge pages, which takes memory only as it is written.
pub fn zeroed_words(count: usize) -> Box<[AtomicU64]> {
    const { assert!(align_of::<u64>() == align_of::<AtomicU64>()) };
    let words = Box::into_raw(onto_huge_pages(vec![0u64; count]).into_boxed_slice());
    // SAFETY: an atomic word has a word's size and values, and its alignment was just checked.
    unsafe { Box::from_raw(words as *mut [AtomicU64]) }
}

/// Gives back the memory of `words`, which nobody needs any more. Each stays as it is, or becomes zero.
pub fn release_words(words: &[AtomicU64]) {
    let start = words.as_ptr().cast::<u8>().cast_mut();
    let lead = start.align_offset(HUGE_PAGE_BYTES);
    let bytes = size_of_val(words).saturating_sub(lead) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    if bytes > 0 {
        // SAFETY: the range lies within `words`, which may change under a shared reference, and
        // zero is a value of theirs.
        unsafe { libc::madvise(start.add(lead).cast(), bytes, libc::MADV_DONTNEED) };
    }
}
