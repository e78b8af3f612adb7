//! Each thread's last freed small objects, which its next allocations take first.
//!
//! mimalloc hands out all of a page's other blocks before one that was just freed. Most of those were
//! freed by another core, long ago, so each allocation waits for memory: a fifth of the executor's
//! time under revm. See journal/memory.md.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use mimalloc::MiMalloc;

use crate::large::{self, is_large};

/// Sizes step by this up to eight times as much, and then four times to each doubling, as mimalloc's do.
const STEP: usize = 16;
const BYTES_MAX: usize = 2048;
const CLASSES: usize = class_of(BYTES_MAX).0 + 1;
/// For each size. A thread then keeps 220 KB at most.
const DEPTH: usize = 15;

struct Stack {
    count: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack::new() }; CLASSES])
    };
}

/// The class of a size above zero, and the largest size in it.
#[inline(always)]
const fn class_of(size: usize) -> (usize, usize) {
    let last = (size - 1) / STEP;
    let shift = (last | 4).ilog2() as usize - 2;
    (4 * shift + (last >> shift), (((last >> shift) + 1) * STEP) << shift)
}

/// The class of a layout that is kept, and what all its blocks are allocated as.
#[inline(always)]
fn kept(layout: Layout) -> Option<(usize, Layout)> {
    let is_kept = (1..=BYTES_MAX).contains(&layout.size()) && layout.align() <= STEP;
    let (class, size) = is_kept.then(|| class_of(layout.size()))?;
    Some((class, Layout::from_size_align(size, STEP).ok()?))
}

impl Stack {
    const fn new() -> Self {
        Self { count: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; DEPTH] }
    }

    #[inline(always)]
    fn pop(&self) -> Option<*mut u8> {
        let last = self.count.get().checked_sub(1)?;
        self.count.set(last);
        self.blocks.get(last).map(Cell::get)
    }

    #[inline(always)]
    fn push(&self, block: *mut u8) -> Option<()> {
        self.blocks.get(self.count.get())?.set(block);
        self.count.set(self.count.get() + 1);
        Some(())
    }
}

impl Stacks {
    fn empty(&self) {
        for block in self.0.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop())) {
            // SAFETY: it is mimalloc's, which needs no layout, and was freed once into this stack.
            unsafe { MiMalloc.dealloc(block, Layout::new::<u128>()) };
        }
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        self.empty();
    }
}

/// Frees the calling thread's spares, each of which keeps a page from being returned.
pub fn give_up() {
    let _ = STACKS.try_with(Stacks::empty);
}

pub struct Spares;

// SAFETY: every block is mimalloc's. One whose layout is kept was allocated with its class's size and
// alignment, by any of these, so it can serve any layout of that class. A stack has only freed blocks.
#[allow(clippy::undocumented_unsafe_blocks, reason = "the comment above is about them all")]
unsafe impl GlobalAlloc for Spares {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some((class, whole)) = kept(layout) else {
            return if is_large(layout) {
                large::allocate(layout)
            } else {
                unsafe { MiMalloc.alloc(layout) }
            };
        };
        let spare = STACKS.try_with(|stacks| stacks.0[class].pop()).ok().flatten();
        spare.unwrap_or_else(|| unsafe { MiMalloc.alloc(whole) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { MiMalloc.alloc_zeroed(kept(layout).map_or(layout, |(_, whole)| whole)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let keep =
            |(class, _): (usize, _)| STACKS.try_with(|stacks| stacks.0[class].push(block)).ok()?;
        if is_large(layout) {
            unsafe { large::free(block, layout) }
        } else if kept(layout).and_then(keep).is_none() {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (kept(layout), kept(wanted)) {
            (None, None) if size < layout.size() || !is_large(wanted) => unsafe {
                MiMalloc.realloc(block, layout, size)
            },
            (Some(old), Some(new)) if old == new => block,
            _ => unsafe { move_to_new(self, block, layout, size) },
        }
    }
}

/// # Safety
/// As for [`GlobalAlloc::realloc`].
#[inline]
pub unsafe fn move_to_new(
    heap: &impl GlobalAlloc,
    block: *mut u8,
    layout: Layout,
    size: usize,
) -> *mut u8 {
    // SAFETY: the caller vouches for the block and for the new layout.
    unsafe {
        let new = heap.alloc(Layout::from_size_align_unchecked(size, layout.align()));
        if !new.is_null() {
            new.copy_from_nonoverlapping(block, layout.size().min(size));
            heap.dealloc(block, layout);
        }
        new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_follow_each_other_and_hold_their_sizes() {
        let mut last = (0, STEP);
        for size in 1..=BYTES_MAX {
            let (class, most) = class_of(size);
            if size > last.1 {
                assert!(class == last.0 + 1 && (size..size * 5 / 4 + STEP).contains(&most));
                last = (class, most);
            }
            assert_eq!((class, most), last);
        }
        assert_eq!(last, (CLASSES - 1, BYTES_MAX));
    }

    #[test]
    fn the_last_freed_is_taken_first() {
        let address = || {
            let bytes = std::hint::black_box(Vec::<u8>::with_capacity(300));
            bytes.as_ptr().addr()
        };
        give_up();
        assert_eq!(address(), address());
    }

    #[test]
    fn vectors_keep_their_contents_across_classes_and_threads() {
        let filled = |length: usize| {
            let mut bytes = vec![length as u8];
            (1..length + 50).for_each(|_| bytes.push(length as u8));
            bytes.truncate(length);
            bytes.shrink_to_fit();
            bytes
        };
        let make = move || Vec::from_iter((1..2 * BYTES_MAX).map(filled));
        drop(std::thread::spawn(make).join().unwrap());
        let all = make();
        assert!(vec![0u8; 300].iter().all(|byte| *byte == 0));
        assert!((1..).zip(all).all(|(length, bytes)| bytes == vec![length as u8; length]));
    }
}
