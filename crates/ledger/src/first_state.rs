//! The genesis state, and whether it matches its root. A value that only it gives has no other record.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_block::Lattice;
use forewarn_store::Sparse;
use parking_lot::{Condvar, Mutex};

/// Reads wait for this much of the scan, which is all of it for a small state.
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct FirstState {
    pub entries: Sparse,
    check: Mutex<Check>,
    ended: Condvar,
}

enum Check {
    Due,
    Running { since: Instant },
    Failed(forewarn_store::Error),
    Ended { matches: bool },
}

impl FirstState {
    pub fn new(entries: Sparse) -> Arc<Self> {
        Arc::new(Self { entries, check: Check::Due.into(), ended: Condvar::new() })
    }

    /// Whether a scan has matched it with `root`. The first call begins one, and so does the next after an error.
    pub fn has_matched(self: &Arc<Self>, root: B256) -> forewarn_store::Result<bool> {
        let mut check = self.check.lock();
        if let Check::Due = *check {
            let own = self.clone();
            thread::Builder::new().name("genesis-scan".into()).spawn(move || own.scan(root))?;
            *check = Check::Running { since: Instant::now() };
        }
        if let Check::Running { since } = *check {
            let is_running = |it: &mut Check| matches!(it, Check::Running { .. });
            self.ended.wait_while_until(&mut check, is_running, since + PATIENCE);
        }
        match std::mem::replace(&mut *check, Check::Due) {
            Check::Failed(error) => Err(error),
            other => {
                *check = other;
                Ok(matches!(*check, Check::Ended { matches: true }))
            }
        }
    }

    fn scan(&self, root: B256) {
        let mut lattice = Lattice::default();
        let outcome = match self.entries.scan(|key, value| lattice.add(key, value)) {
            Ok(()) => Check::Ended { matches: lattice.digest() == root },
            Err(error) => Check::Failed(error),
        };
        if let Check::Ended { matches: false } = outcome {
            tracing::error!(
                "this node's genesis state does not match its root, so old values that only it has are \
                 refused. Stop the node, move its data folder aside, and start it to rejoin"
            );
        }
        *self.check.lock() = outcome;
        self.ended.notify_all();
    }
}
