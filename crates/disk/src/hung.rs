//! Reads that the device does not end. Only the time in the kernel counts, not that in a queue here.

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
    /// When each blocking read that is under way began, oldest first.
    blocking: Mutex<Vec<Instant>>,
    /// When a read that blocks no thread was last seen to be hung.
    sighted: Mutex<Option<Instant>>,
    /// See [`crate::Disk::leave_out`].
    pub left_out: OnceLock<PathBuf>,
}

impl Watch {
    /// Whether the file at `path` is on this device, unless it is a link.
    pub fn covers(&self, path: &Path) -> bool {
        self.left_out.get().is_none_or(|dir| !path.starts_with(dir))
    }

    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let mut blocking = self.blocking.lock();
        let began = Instant::now();
        blocking.push(began);
        drop(blocking);
        let result = read();
        let mut blocking = self.blocking.lock();
        let at = blocking.iter().position(|it| *it == began);
        blocking.remove(at.expect("each read is listed"));
        result
    }

    #[cold]
    pub fn sight(&self) {
        *self.sighted.lock() = Some(Instant::now());
    }

    pub fn is_hung(&self) -> bool {
        self.blocking.lock().first().is_some_and(|began| began.elapsed() >= HUNG)
            || self.sighted.lock().is_some_and(|at| at.elapsed() < SIGHTING_LIFE)
    }
}
