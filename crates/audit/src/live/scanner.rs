//! Scans the store against the state root once a read has met a value that the log can neither confirm nor
//! contradict, as when it comes from a genesis that was dropped. A store that fails is copied from a peer.
//!
//! That is only where every block is checked before it is applied. Elsewhere the root itself may be wrong,
//! and every node would give up a sound store. So such a store is kept, with an alarm, and confirms nothing.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use forewarn_ledger::{Ledger, Scan};
use forewarn_types::Niceness;

use crate::offline::check_snapshot;
use crate::{Error, Progress, Result};

const POLL: Duration = Duration::from_millis(500);
const THREADS: usize = 2;
/// Wrong sums make every read of their bucket ask again. So the rest is this many times as long as the scan.
const REST: u32 = 100;

pub(super) fn run(ledger: &Ledger, is_root_checked: bool, stopped: &Receiver<()>) {
    Niceness::Upkeep.set();
    let mut rest = Duration::ZERO;
    while stopped.recv_timeout(POLL + rest) == Err(RecvTimeoutError::Timeout) {
        rest = Duration::ZERO;
        if ledger.take_undecided() && !ledger.is_unsound() {
            let began = Instant::now();
            match scan(ledger, is_root_checked) {
                Ok(()) => rest = began.elapsed() * REST,
                Err(error) => tracing::warn!("this node cannot scan its store: {error}"),
            }
        }
    }
}

fn scan(ledger: &Ledger, is_root_checked: bool) -> Result<()> {
    let snapshot = ledger.store().snapshot()?;
    // First, since the block may leave the log during the scan.
    let block = snapshot.position().block;
    let root = ledger.committed_block(block)?.header.state_root;
    match check_snapshot(&snapshot, root, THREADS, &Progress::default()) {
        Ok(_) => {
            tracing::info!("a value had no second record, and a scan finds its store right");
            ledger.note_scan(Scan::Matched);
        }
        // A wrong block explains that, and the blocks before it must still be read.
        Err(Error::State { .. }) if ledger.doubted_by_audit() != 0 => {
            ledger.note_scan(Scan::Useless)
        }
        Err(Error::State { .. }) if is_root_checked => {
            tracing::error!("this node's store contradicts its state root");
            ledger.condemn_store();
        }
        Err(Error::State { .. }) => {
            tracing::error!(block, "this node's store does not match the state root");
            ledger.note_scan(Scan::Differed(block));
        }
        Err(error) => return Err(error),
    }
    Ok(())
}
