//! Waiting out the faults of the ledger that pass: a full disk, and a log under repair.

use std::thread;
use std::time::Duration;

use forewarn_ledger::{Error, Result};
use forewarn_replication::Replication;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Tries `work` until it succeeds or fails for good. Meanwhile this node holds up the applier, so it
/// gives leadership away.
pub(crate) fn patiently<T>(
    replication: &Replication,
    mut work: impl FnMut() -> Result<T>,
) -> Result<T> {
    let mut failed = false;
    loop {
        match work() {
            Err(
                error @ (Error::Store(forewarn_store::Error::Io(_))
                | Error::Log(forewarn_log::Error::Damaged { .. })),
            ) => {
                if !std::mem::replace(&mut failed, true) {
                    tracing::error!("the ledger cannot go on, and will keep trying: {error}");
                }
                // Fails on a follower, and while no follower is fit.
                let _ = replication.transfer_leadership(None);
                thread::sleep(RETRY_DELAY);
            }
            result => {
                if failed && result.is_ok() {
                    tracing::info!("the ledger goes on");
                }
                return result;
            }
        }
    }
}
