//! The last freed large objects, which any thread's next ones take first.
//!
//! Blocks and messages are made and freed by the gigabyte. mimalloc would spread them over all its free memory, and
//! each return of that would cost as many page faults. These stay resident. See journal/returning-memory.md.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::c_void;
use std::ops::RangeInclusive;
use std::ptr::null_mut;
use std::sync::Mutex;

use mimalloc::MiMalloc;

const SIZES: RangeInclusive<usize> = 16 << 10..=8 << 20;
const ALIGN_MAX: usize = 8;
const KEPT_BYTES_MAX: usize = 32 << 20;
const KEPT_MAX: usize = 256;

/// It is only ever tried, so no thread waits for a less urgent one.
static KEPT: Mutex<Kept> = Mutex::new(Kept::new());

/// Oldest first.
struct Kept {
    sizes: [u32; KEPT_MAX],
    blocks: [*mut u8; KEPT_MAX],
    count: usize,
    bytes: usize,
}

// SAFETY: it owns its blocks, and any thread may use or free one of mimalloc's.
unsafe impl Send for Kept {}

unsafe extern "C" {
    fn mi_usable_size(block: *const c_void) -> usize;
}

impl Kept {
    const fn new() -> Self {
        Self { sizes: [0; _], blocks: [null_mut(); _], count: 0, bytes: 0 }
    }

    /// The newest of those that fit best, unless over a fifth of it would be wasted.
    fn take(&mut self, size: usize) -> Option<*mut u8> {
        let wastes = self.sizes[..self.count].iter().map(|it| it.wrapping_sub(size as u32));
        let least = wastes.clone().min().filter(|it| *it as usize <= size / 4)?;
        Some(self.remove(wastes.clone().rposition(|it| it == least)?))
    }

    fn remove(&mut self, at: usize) -> *mut u8 {
        let block = self.blocks[at];
        self.bytes -= self.sizes[at] as usize;
        self.sizes.copy_within(at + 1..self.count, at);
        self.blocks.copy_within(at + 1..self.count, at);
        self.count -= 1;
        block
    }

    /// If there is no room, it gives up the oldest instead.
    fn keep(&mut self, block: *mut u8, size: usize) -> Result<(), *mut u8> {
        if self.count == KEPT_MAX || self.bytes + size > KEPT_BYTES_MAX {
            return Err(self.remove(0));
        }
        (self.sizes[self.count], self.blocks[self.count]) = (size as u32, block);
        (self.count, self.bytes) = (self.count + 1, self.bytes + size);
        Ok(())
    }
}

#[inline(always)]
pub fn is_large(layout: Layout) -> bool {
    SIZES.contains(&layout.size()) && layout.align() <= ALIGN_MAX
}

/// `layout` must be [large](is_large).
pub fn allocate(layout: Layout) -> *mut u8 {
    let kept = KEPT.try_lock().ok().and_then(|mut kept| kept.take(layout.size()));
    // SAFETY: its size is above zero. Every block is aligned to a word at least.
    kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(layout) })
}

/// # Safety
/// `block` is mimalloc's, and is not used again. `layout` is its own, and is [large](is_large).
pub unsafe fn free(block: *mut u8, layout: Layout) {
    // mimalloc may have rounded it up by more than a quarter, and it must still suit its own size.
    // SAFETY: the caller vouches for the block.
    let size = unsafe { mi_usable_size(block.cast()) }.min(layout.size() + layout.size() / 8);
    loop {
        let unwanted = match KEPT.try_lock().map(|mut kept| kept.keep(block, size)) {
            Ok(Ok(())) => return,
            Ok(Err(oldest)) => oldest,
            Err(_) => block,
        };
        // SAFETY: nobody else has it, and mimalloc needs no layout.
        unsafe { MiMalloc.dealloc(unwanted, layout) };
        if unwanted == block {
            return;
        }
    }
}

#[test]
fn it_gives_the_best_fit_and_gives_up_the_oldest() {
    let (mut kept, block) = (Kept::new(), std::ptr::without_provenance_mut);
    for (name, size) in [(1, 1100), (2, 1000), (3, 1000), (4, 2000), (5, 989)] {
        assert_eq!(kept.keep(block(name), size), Ok(()));
    }
    let taken = Vec::from_iter(std::iter::from_fn(|| kept.take(990)));
    assert_eq!(taken, [3, 2, 1].map(block));
    let outcomes = [(); 3].map(|()| kept.keep(block(6), KEPT_BYTES_MAX));
    assert_eq!(outcomes, [Err(block(4)), Err(block(5)), Ok(())]);
}
