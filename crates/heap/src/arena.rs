//! Room for [brief](forewarn_types::briefly) objects, which one thread makes and another frees.
//!
//! A thread takes them one after another from a *chunk*, so the next lines can be fetched ahead, and a
//! transaction's objects lie together, on huge pages. Freeing only counts. A chunk is used again once
//! its thread has left it and all its objects are freed.
//!
//! One object that lives long keeps a whole chunk. So the arena has a fixed size, and while no chunk is
//! free the caller allocates as usual. See journal/leader-arena.md.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicPtr};
use std::sync::{Mutex, MutexGuard, PoisonError};

const CHUNK_BYTES: usize = 64 << 10;
/// Room for about 5,000 prepared payments.
const CHUNKS: usize = 1024;
const BYTES: usize = CHUNKS * CHUNK_BYTES;
const OBJECT_BYTES_MAX: usize = CHUNK_BYTES / 4;
const LINE_BYTES: usize = 64;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// How far beyond the last object a chunk's lines are fetched.
const AHEAD_BYTES: usize = 1024;

/// Null until the first use.
static START: AtomicPtr<u8> = AtomicPtr::new(null_mut());
static SHELF: Mutex<Shelf> = Mutex::new(Shelf { free: [0; CHUNKS], free_count: 0, used_count: 0 });
/// Spares each allocation the lock while the arena is full.
static IS_FULL: AtomicBool = AtomicBool::new(false);
static LIVE: [Live; CHUNKS] = [const { Live(AtomicIsize::new(0)) }; CHUNKS];

/// A chunk's objects. Its thread adds them only as it leaves, so until then each free takes it further
/// below zero, and it returns to zero exactly once.
#[repr(align(64))]
struct Live(AtomicIsize);

struct Shelf {
    /// The last is used first.
    free: [u16; CHUNKS],
    free_count: usize,
    /// The chunks from here on take no memory.
    used_count: usize,
}

/// A thread's chunk, by offsets into the arena.
struct Open {
    next: Cell<usize>,
    end: Cell<usize>,
    objects: Cell<isize>,
}

thread_local! {
    static OPEN: Open = const { Open { next: Cell::new(0), end: Cell::new(0), objects: Cell::new(0) } };
}

/// `None` if it is large, or there is no room. Its size must be above zero.
#[inline]
pub fn allocate(layout: Layout) -> Option<*mut u8> {
    let fits = layout.size() <= OBJECT_BYTES_MAX && layout.align() <= LINE_BYTES;
    fits.then(|| OPEN.try_with(|open| open.allocate(layout)).ok()?)?
}

#[inline]
pub fn owns(object: *mut u8) -> bool {
    let start = START.load(Relaxed);
    object.addr().wrapping_sub(start.addr()) < BYTES && !start.is_null()
}

/// # Safety
/// `object` came from [`allocate`], and is not used or freed again.
#[inline]
pub unsafe fn free(object: *mut u8) {
    count((object.addr() - START.load(Relaxed).addr()) / CHUNK_BYTES, -1);
}

/// Has the calling thread leave its chunk.
pub fn leave() {
    let _ = OPEN.try_with(Open::leave);
}

/// Gives the system each huge page at the arena's end whose chunks are all free.
pub fn shrink() {
    const EACH: usize = HUGE_PAGE_BYTES / CHUNK_BYTES;
    let Shelf { free, free_count, used_count } = &mut *shelf();
    // The lowest are then used first, so that the end can empty.
    free[..*free_count].sort_unstable_by(|a, b| b.cmp(a));
    let highest = free[..*free_count].iter().zip((0..*used_count).rev());
    let at_end = highest.take_while(|(chunk, last)| usize::from(**chunk) == *last).count();
    // Twice what is in use stays, or a busy node would clear huge pages again at once.
    let kept = (*used_count - at_end).max(2 * (*used_count - *free_count)).next_multiple_of(EACH);
    let Some(given @ 1..) = used_count.checked_sub(kept) else { return };
    free.copy_within(given..*free_count, 0);
    (*free_count, *used_count) = (*free_count - given, kept);
    let unused = START.load(Relaxed).wrapping_add(kept * CHUNK_BYTES);
    // SAFETY: the range is the end of the arena, and nobody can take a chunk there without the lock.
    unsafe { libc::madvise(unused.cast(), BYTES - kept * CHUNK_BYTES, libc::MADV_DONTNEED) };
}

fn shelf() -> MutexGuard<'static, Shelf> {
    SHELF.lock().unwrap_or_else(PoisonError::into_inner)
}

#[inline]
fn count(chunk: usize, change: isize) {
    if LIVE[chunk].0.fetch_add(change, AcqRel) + change == 0 {
        shelve(chunk);
    }
}

#[cold]
fn shelve(chunk: usize) {
    let Shelf { free, free_count, .. } = &mut *shelf();
    free[*free_count] = chunk as u16;
    *free_count += 1;
    IS_FULL.store(false, Relaxed);
}

fn take_chunk() -> Option<usize> {
    let Shelf { free, free_count, used_count } = &mut *shelf();
    if *free_count > 0 {
        *free_count -= 1;
        return Some(free[*free_count].into());
    } else if *used_count < CHUNKS && (!START.load(Relaxed).is_null() || map()) {
        *used_count += 1;
        return Some(*used_count - 1);
    }
    IS_FULL.store(true, Relaxed);
    None
}

/// Returns whether the system had the room.
fn map() -> bool {
    let (access, kind) = (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANON);
    // SAFETY: it makes a new mapping, which is never removed.
    let start = unsafe { libc::mmap(null_mut(), BYTES + HUGE_PAGE_BYTES, access, kind, -1, 0) };
    if start == libc::MAP_FAILED {
        return false;
    }
    let start = start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_BYTES));
    // SAFETY: the range lies within the mapping, and the advice changes no contents.
    unsafe { libc::madvise(start, BYTES, libc::MADV_HUGEPAGE) };
    START.store(start.cast(), Relaxed);
    true
}

impl Open {
    #[inline]
    fn allocate(&self, layout: Layout) -> Option<*mut u8> {
        let mut offset = (self.next.get() + layout.align() - 1) & !(layout.align() - 1);
        if offset + layout.size() > self.end.get() {
            offset = self.move_on()?;
        }
        self.next.set(offset + layout.size());
        self.objects.set(self.objects.get() + 1);
        let start = START.load(Relaxed);
        for line in (offset.next_multiple_of(LINE_BYTES)..self.next.get()).step_by(LINE_BYTES) {
            if line + AHEAD_BYTES < self.end.get() {
                prefetch_to_write(start.wrapping_add(line + AHEAD_BYTES));
            }
        }
        Some(start.wrapping_add(offset))
    }

    /// Returns the offset of its new chunk.
    #[cold]
    fn move_on(&self) -> Option<usize> {
        self.leave();
        let offset = (!IS_FULL.load(Relaxed)).then(take_chunk)?? * CHUNK_BYTES;
        self.end.set(offset + CHUNK_BYTES);
        Some(offset)
    }

    fn leave(&self) {
        self.next.set(0);
        if let Some(last) = self.end.take().checked_sub(1) {
            count(last / CHUNK_BYTES, self.objects.take());
        }
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.leave();
    }
}

/// Other cores have read the line since it was last written, and a plain prefetch would leave them their copies.
#[inline(always)]
fn prefetch_to_write(_line: *mut u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it never faults, and an x86-64 processor that lacks it does nothing.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _line, options(nostack, readonly, preserves_flags));
    }
}

#[test]
fn objects_keep_their_contents_and_every_chunk_comes_back() {
    use std::{slice, thread};
    let make = |serial: usize| {
        let layout = Layout::from_size_align(1 + serial * 37 % 9000, 1 << (serial % 7)).unwrap();
        let object = allocate(layout)?;
        assert!(owns(object) && object.addr().is_multiple_of(layout.align()));
        // SAFETY: it has just been allocated, and all of the arena is initialised.
        let object = unsafe { slice::from_raw_parts_mut(object, layout.size()) };
        object.fill(serial as u8);
        Some((serial, object))
    };
    let end = |(serial, object): (usize, &'static mut [u8])| {
        assert!(*object == *vec![serial as u8; object.len()]);
        // SAFETY: this was the only reference to it.
        unsafe { free(object.as_mut_ptr()) };
    };
    let mut kept = Vec::new();
    for round in 0..3 {
        let fill = |_| thread::spawn(move || Vec::from_iter((round..).map_while(make)));
        let mut all =
            Vec::from_iter([0; 3].map(fill).into_iter().flat_map(|it| it.join().unwrap()));
        assert!(shelf().used_count == CHUNKS && all.len() > 5000 && make(0).is_none());
        kept.extend(all.extract_if(.., |(serial, _)| *serial % 500 == 0));
        let churn = thread::spawn(move || (0..20_000).filter_map(make).for_each(end));
        all.into_iter().for_each(end);
        shrink();
        churn.join().unwrap();
    }
    kept.into_iter().for_each(end);
    shrink();
    assert_eq!(shelf().used_count, 0);
}
