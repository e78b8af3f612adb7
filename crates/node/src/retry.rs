//! Waiting out the faults of the ledger that pass: a full disk, and a log under repair.

use std::thread;
use std::time::Duration;

use forewarn_ledger::Result;

use crate::replica::Replica;

pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Tries `work` until it succeeds or fails for good. Meanwhile this node holds up the applier, so
/// it gives leadership away.
pub(crate) fn patiently<T>(replica: &Replica, mut work: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match work() {
            Err(error) if error.may_pass() => {
                if replica.stuck_on.lock().replace(crate::stall::of_ledger(&error)).is_none() {
                    tracing::error!("the ledger cannot go on, and will keep trying: {error}");
                    // Only once: when every disk is full, leadership would go round without end.
                    let _ = replica.replication.transfer_leadership(None);
                }
                thread::sleep(RETRY_DELAY);
            }
            result => {
                if replica.stuck_on.lock().take().is_some() && result.is_ok() {
                    tracing::info!("the ledger goes on");
                }
                return result;
            }
        }
    }
}
