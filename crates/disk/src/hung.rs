//! Reads and writes that the device does not end. Only the time in the kernel counts, not that in a queue here.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// As long as a write to the log may take.
pub const HUNG: Duration = Duration::from_secs(10);
/// A thread that waits for its reads looks at them far more often.
const SIGHTING_LIFE: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Watch {
    /// Those that block their threads.
    pub reads: Calls,
    pub writes: Calls,
    /// When a read that blocks no thread was last seen to be hung.
    sighted: Mutex<Option<Instant>>,
    /// See [`crate::Disk::leave_out`].
    pub left_out: OnceLock<PathBuf>,
}

/// When each call that is under way began, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Calls(Mutex<Vec<Instant>>);

impl Watch {
    /// Whether the file at `path` is on this device, unless it is a link.
    pub fn covers(&self, path: &Path) -> bool {
        self.left_out.get().is_none_or(|dir| !path.starts_with(dir))
    }

    #[cold]
    pub fn sight(&self) {
        *self.sighted.lock() = Some(Instant::now());
    }

    pub fn has_hung_read(&self) -> bool {
        self.reads.is_hung() || self.sighted.lock().is_some_and(|at| at.elapsed() < SIGHTING_LIFE)
    }
}

impl Calls {
    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let mut all = self.0.lock();
        let began = Instant::now();
        all.push(began);
        drop(all);
        let result = call();
        let mut all = self.0.lock();
        let at = all.iter().position(|it| *it == began);
        all.remove(at.expect("each call is listed"));
        result
    }

    pub fn is_hung(&self) -> bool {
        self.0.lock().first().is_some_and(|began| began.elapsed() >= HUNG)
    }
}
