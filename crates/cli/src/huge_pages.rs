//! Moves the parts of the heap that are nearly all resident onto huge pages.
//!
//! With small pages, a look-up in a large table misses the TLB as well as the cache. But huge pages
//! from the first touch would make each thread's few objects keep megabytes resident, and make
//! whichever thread touches one wait while the kernel compacts memory. So the allocator asks for
//! none, and one thread promotes what has proved dense. Before Linux 6.1 nothing is promoted.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Duration;
use std::{fs, io, ptr, thread};

const PAGE_BYTES: usize = 4096;
const HUGE_BYTES: usize = 2 << 20;
const PAGES: usize = HUGE_BYTES / PAGE_BYTES;
/// So a promotion adds at most a third to what it covers.
const RESIDENT_PAGES_MIN: usize = PAGES * 3 / 4;
/// The allocator's arenas are larger than this, and stacks are smaller.
const MAPPING_BYTES_MIN: usize = 64 << 20;
const SCAN_INTERVAL: Duration = Duration::from_secs(2);
/// A huge page that is split and refilled between two scans looks unchanged, so after this many
/// scans all are promoted again. For one that is still whole, that costs almost nothing.
const SCANS_REMEMBERED: usize = 30;
const MADV_COLLAPSE: libc::c_int = 25;

/// Does nothing where the administrator has turned huge pages off.
pub fn start() -> io::Result<()> {
    let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    // SAFETY: no pointers are passed.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
    if page_bytes == PAGE_BYTES as libc::c_long && setting.is_ok_and(|it| !it.contains("[never]")) {
        thread::Builder::new().name("huge-pages".into()).spawn(run)?;
    }
    Ok(())
}

fn run() {
    loop {
        let mut tried = HashSet::new();
        for _ in 0..SCANS_REMEMBERED {
            thread::sleep(SCAN_INTERVAL);
            let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
            let mut dense: Vec<_> = maps.lines().filter_map(arena).flat_map(dense).collect();
            // Once each, or memory that the allocator keeps giving back would be copied each time.
            dense.retain(|&start| tried.insert(start));
            dense.chunk_by(|start, next| start + HUGE_BYTES == *next).for_each(promote);
        }
    }
}

/// The whole huge pages of a line of `/proc/self/maps`, if it is large, private and anonymous.
fn arena(line: &str) -> Option<Range<usize>> {
    let [range, "rw-p", _, _, "0", ..] = line.split(' ').collect::<Vec<_>>()[..] else {
        return None;
    };
    let (start, end) = range.split_once('-')?;
    let [start, end] = [start, end].map(|address| usize::from_str_radix(address, 16).ok());
    let range = start?.next_multiple_of(HUGE_BYTES)..end? / HUGE_BYTES * HUGE_BYTES;
    (range.len() >= MAPPING_BYTES_MIN).then_some(range)
}

/// Where each of the arena's dense stretches of a huge page's size starts.
fn dense(arena: Range<usize>) -> impl Iterator<Item = usize> {
    arena.step_by(HUGE_BYTES).filter(|&start| {
        let mut pages = [0; PAGES];
        // SAFETY: it writes one byte a page, and only fails if the mapping has gone.
        unsafe {
            libc::mincore(ptr::without_provenance_mut(start), HUGE_BYTES, pages.as_mut_ptr())
        };
        pages.iter().filter(|page| *page & 1 == 1).count() >= RESIDENT_PAGES_MIN
    })
}

/// `starts` are adjacent. A failure leaves small pages, which work as well.
fn promote(starts: &[usize]) {
    let start = ptr::without_provenance_mut(starts[0]);
    // SAFETY: this advice changes the contents of no memory, whatever is now mapped there.
    unsafe { libc::madvise(start, starts.len() * HUGE_BYTES, MADV_COLLAPSE) };
}

#[test]
fn only_dense_parts_of_large_anonymous_mappings_are_chosen() {
    let line = |rest| arena(&format!("40001000-80001000 {rest}"));
    assert_eq!(line("rw-p 00000000 00:00 0  [anon:mimalloc]"), Some(0x4020_0000..0x8000_0000));
    assert_eq!(line("rw-p 00000000 08:01 77  /a/file"), None);
    assert_eq!(line("---p 00000000 00:00 0"), None);
    assert_eq!(arena("40000000-40800000 rw-p 00000000 00:00 0"), None);

    let mut memory = Vec::<u8>::with_capacity(MAPPING_BYTES_MIN);
    let start = memory.as_ptr().addr().next_multiple_of(HUGE_BYTES);
    memory.resize(start - memory.as_ptr().addr() + HUGE_BYTES, 1);
    let chosen: Vec<_> = dense(start..start + 4 * HUGE_BYTES).collect();
    assert_eq!(chosen, [start], "{} bytes were written", std::hint::black_box(memory).len());
}
