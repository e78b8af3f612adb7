//! Progress of the offline checks.

use parking_lot::Mutex;

/// How far a long check has come, for another thread to show.
#[derive(Default)]
pub struct Progress(Mutex<(&'static str, u64, Option<u64>)>);

impl Progress {
    /// The stage, the items done in it, and their total if that is known.
    pub fn now(&self) -> (&'static str, u64, Option<u64>) {
        *self.0.lock()
    }

    pub(crate) fn start(&self, stage: &'static str, total: Option<u64>) {
        *self.0.lock() = (stage, 0, total);
    }

    pub fn advance(&self, items: u64) {
        self.0.lock().1 += items;
    }
}
