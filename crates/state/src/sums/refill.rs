//! Gives new prints what the store's newer runs hold, so that a node that has just started need not be
//! sent whole buckets when it leads.

use std::ops::ControlFlow;
use std::sync::Weak;
use std::thread;

use forewarn_store::Snapshot;
use forewarn_types::{Key, Value, Write};

use super::Sums;

/// On a thread of its own. The snapshot must be newer than the sums.
pub(super) fn start(sums: Weak<Sums>, snapshot: Snapshot) {
    // It shares a lock with the applier, so it keeps an ordinary priority.
    let run = move || {
        if let Err(error) = refill(&sums, &snapshot) {
            tracing::warn!(%error, "going on with fewer prints");
        }
    };
    // Prints are never needed.
    let _ = thread::Builder::new().name("prints".into()).spawn(run);
}

/// It must end at the first failure: an older run may have stale values of the keys that were missed.
fn refill(weak: &Weak<Sums>, snapshot: &Snapshot) -> forewarn_store::Result<()> {
    for run in snapshot.newer_runs() {
        let offer = |entries: &[(Key, Value)]| {
            let Some(sums) = weak.upgrade() else { return ControlFlow::Break(()) };
            let write = |(key, new): (Key, Value)| Write { key, old: Value::Absent, new };
            let writes = Vec::from_iter(entries.iter().cloned().map(write));
            sums.prints.refill(run.last_block, &sums.effects(&writes).prints);
            ControlFlow::Continue(())
        };
        let is_whole = run.try_for_each(offer)?.is_continue();
        let Some(sums) = weak.upgrade().filter(|_| is_whole) else { break };
        sums.prints.reach(run.rest_through);
        if sums.prints.horizon() > run.rest_through {
            break;
        }
    }
    Ok(())
}
