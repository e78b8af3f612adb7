//! Measures the real device with direct reads of the store's largest file.
//!
//! They bypass the node's `Disk`, whose queues and model are part of the traffic.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use forewarn_disk::{Disk, HUNG};
use parking_lot::Mutex;

use super::PERIOD;

const PAGE_BYTES: u64 = 4096;
/// Reads in flight during a trial: 32,000 a second on a disk that takes a millisecond for each.
const TRIAL_THREADS: u64 = 32;
/// A leader that asks for more than this in a period has a disk that is full, not slow.
const TRIAL_PAGES_MAX: u64 = 12_500;
/// A disk that cannot keep up is hurt by trying, so after this many failures in a row it rests.
const FAILURES_MAX: u32 = 3;
const REST: Duration = Duration::from_secs(15);
const SEARCH_EVERY: Duration = Duration::from_secs(10);

#[repr(align(4096))]
struct Page([u8; PAGE_BYTES as usize]);

#[derive(Default)]
pub(super) struct DiskProbe {
    /// How long the last read took, and when the unfinished one began.
    read: Mutex<(Duration, Option<Instant>)>,
    pub pages_wanted: AtomicU64,
    /// A read that somebody needed, and that fails each time that it is made again, or one that hangs.
    failing: Mutex<Option<String>>,
}

impl DiskProbe {
    pub fn wait(&self) -> Duration {
        let (last, unfinished) = *self.read.lock();
        last.max(unfinished.map_or(Duration::ZERO, |began| began.elapsed()))
    }

    /// Why this node cannot read its data, if it cannot.
    pub fn fault(&self) -> Option<String> {
        let is_hung = self.read.lock().1.is_some_and(|began| began.elapsed() >= HUNG);
        self.failing.lock().clone().or_else(|| is_hung.then(hung))
    }

    /// A bad sector that only background work meets must not take a node from its clients.
    fn retry_failed(&self, disk: &Disk, data: &Path) {
        let failing = disk.failing_reads(|it| it.is_needed && it.path().starts_with(data)).next();
        // A process that was paused finds its reads old, and they then end at once.
        let is_hung = disk.has_hung_read() && {
            thread::sleep(PERIOD / 2);
            disk.has_hung_read()
        };
        *self.failing.lock() = failing.map(|read| read.to_string()).or_else(|| is_hung.then(hung));
    }

    /// One read in each period, and a trial in those for which the leader wants one.
    pub fn run(&self, disk: &Disk, store: PathBuf) {
        let (mut path, mut search_at) = (None, Instant::now());
        let (mut failures, mut rest_until) = (0, Instant::now());
        let mut before = Pages::moved();
        loop {
            let began = Instant::now();
            if began >= search_at {
                (path, search_at) = (largest_file(&store), began + SEARCH_EVERY);
            }
            // Opened each time, so that the space of a file that was merged away is not held.
            let sample = path.as_deref().and_then(Sample::open);
            if path.is_some() && sample.is_none() {
                search_at = began;
            }
            self.read.lock().1 = Some(Instant::now());
            let took = sample.as_ref().map_or(Duration::ZERO, Sample::read);
            self.retry_failed(disk, store.parent().expect("a store is in a node's data"));
            *self.read.lock() = (took, None);

            let wanted = self.pages_wanted.load(Relaxed);
            let own = Pages::moved().since(before);
            let lacking = wanted.saturating_sub(own.read + own.written);
            let mut tried = 0;
            before = Pages::moved();
            if let Some(sample) = sample.filter(|_| began >= rest_until)
                && (1..=TRIAL_PAGES_MAX).contains(&lacking)
            {
                tried = sample.read_many(lacking, began + PERIOD);
                failures = if tried < lacking * 2 / 3 { failures + 1 } else { 0 };
            }
            before.read += tried;
            if failures == FAILURES_MAX {
                (failures, rest_until) = (0, began + REST);
            }
            thread::sleep(PERIOD.saturating_sub(began.elapsed()));
        }
    }
}

fn hung() -> String {
    format!("a read has not ended in {HUNG:?}")
}

struct Sample {
    file: File,
    pages: u64,
}

impl Sample {
    fn open(path: &Path) -> Option<Self> {
        let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path).ok()?;
        Some(Self { pages: file.metadata().ok()?.len().div_ceil(PAGE_BYTES).max(1), file })
    }

    /// Times the read of a random page. A failure counts only once somebody needs that page.
    fn read(&self) -> Duration {
        let offset = RandomState::new().hash_one(0) % self.pages * PAGE_BYTES;
        let (mut page, began) = (Page([0; _]), Instant::now());
        let _ = self.file.read_at(&mut page.0, offset);
        began.elapsed()
    }

    /// Returns how many were read by the deadline.
    fn read_many(&self, pages: u64, deadline: Instant) -> u64 {
        let begun = AtomicU64::new(0);
        let read = || {
            while Instant::now() < deadline && begun.fetch_add(1, Relaxed) < pages {
                self.read();
            }
        };
        thread::scope(|scope| {
            for _ in 0..TRIAL_THREADS.min(pages) {
                // With fewer threads the disk only seems slower.
                let _ = thread::Builder::new().name("disk-trial".into()).spawn_scoped(scope, read);
            }
        });
        begun.into_inner().min(pages)
    }
}

fn largest_file(folder: &Path) -> Option<PathBuf> {
    let files = fs::read_dir(folder).ok()?.flatten().filter_map(|entry| {
        let metadata = entry.metadata().ok().filter(fs::Metadata::is_file)?;
        Some((metadata.len(), entry.path()))
    });
    files.max().map(|(_, path)| path)
}

/// What this process has moved to and from real devices, as the kernel counts it.
#[derive(Clone, Copy, Default)]
pub(super) struct Pages {
    pub read: u64,
    pub written: u64,
}

impl Pages {
    pub fn moved() -> Self {
        let text = fs::read_to_string("/proc/self/io").unwrap_or_default();
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        let pages = |name| field(name).map_or(0, |bytes: u64| bytes / PAGE_BYTES);
        Self { read: pages("read_bytes: "), written: pages("write_bytes: ") }
    }

    pub fn since(self, before: Self) -> Self {
        let read = self.read.saturating_sub(before.read);
        Self { read, written: self.written.saturating_sub(before.written) }
    }
}

#[test]
fn a_read_that_fails_in_the_archive_is_no_fault_of_the_nodes_disk() {
    let (data, archive) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (own, archived) = (data.path().join("own"), data.path().join("archived"));
    // A folder can be opened, and every read of it fails.
    std::fs::create_dir(&own).unwrap();
    std::os::unix::fs::symlink(archive.path(), &archived).unwrap();
    let (disk, probe) = (Disk::cached().unwrap(), DiskProbe::default());
    for (path, is_fault) in [(archived, false), (own, true)] {
        disk.read_blocking(&disk.open(&path).unwrap(), 0, 1, forewarn_disk::Priority::Query)
            .unwrap_err();
        probe.retry_failed(&disk, data.path());
        assert_eq!(probe.fault().is_some(), is_fault, "{path:?}");
    }
}
