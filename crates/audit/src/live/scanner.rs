//! Scans the store against the state root once a read has met a value that the log can neither confirm nor
//! contradict, as when it comes from a genesis that was dropped. A store that fails is copied from a peer.
//!
//! That is only while no block has caused a halt. Otherwise the root itself may be wrong,
//! and every node would give up a sound store. So such a store is kept, with an alarm, and confirms nothing.

use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use forewarn_ledger::{Ledger, Scan};
use forewarn_types::{Niceness, planted};

use crate::offline::check_snapshot;
use crate::{Error, Progress, Result};

const POLL: Duration = Duration::from_millis(500);
const THREADS: usize = 2;
/// Wrong sums make every read of their bucket ask again. So the rest is this many times as long as the scan.
const REST: u32 = 100;

pub(super) fn run(ledger: &Ledger, stopped: &Receiver<()>) {
    Niceness::Upkeep.set();
    let mut rest = Duration::ZERO;
    while stopped.recv_timeout(POLL + rest) == Err(RecvTimeoutError::Timeout) {
        rest = Duration::ZERO;
        if ledger.take_undecided() && !ledger.is_unsound() {
            let began = Instant::now();
            match scan(ledger) {
                Ok(()) => rest = began.elapsed() * REST,
                Err(error) => tracing::warn!("this node cannot scan its store: {error}"),
            }
        }
    }
}

fn scan(ledger: &Ledger) -> Result<()> {
    let snapshot = ledger.store().snapshot()?;
    // First, since the block may leave the log during the scan.
    let block = snapshot.position().block;
    let root = ledger.committed_block(block)?.header.state_root;
    match check_snapshot(&snapshot, root, THREADS, &Progress::default()) {
        Ok(_) => {
            tracing::info!("a value had no second record, and a scan finds its store right");
            ledger.note_scan(Scan::Matched);
        }
        // A wrong block may explain that. So the store is kept, and the scan has shown nothing.
        Err(Error::State { .. }) if ledger.doubted_by_audit() >= block.max(1) => {}
        Err(Error::State { .. })
            if ledger.doubted_by_audit() == 0 && !planted("pass-unchecked") =>
        {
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

#[cfg(test)]
mod tests {
    use alloy_primitives::U256;
    use forewarn_ledger::Poll;
    use forewarn_ledger::testing::{TestChain, register_slot};
    use forewarn_types::{Value, Write};

    use super::*;

    /// A trimmed node without sums, at block 2. Its peers have none either, and their stores hold whatever its own does.
    fn among_stores_alike() -> TestChain {
        let mut chain = TestChain::default();
        (0..2).for_each(|_| drop(chain.commit([])));
        forewarn_store::Checkpoint::hollow(&chain.data_dir().join("genesis")).unwrap();
        chain.ledger.confirm_reads(|| {});
        let is_majority = |_: &Value, poll| matches!(poll, Poll::All | Poll::Most).then_some(true);
        chain.ledger.consult_peers(move |_, _, _| Box::new(is_majority));
        chain.ledger.note_scan(Scan::Awaited);
        chain
    }

    fn invent(ledger: &Ledger) {
        let rot = Write { key: register_slot(1), old: Value::Absent, new: Value::slot(U256::ONE) };
        ledger.store().apply(ledger.position(), &[rot]).unwrap();
    }

    fn read(ledger: &Ledger) -> Option<Value> {
        ledger.at(1).unwrap().value(&register_slot(1)).ok()
    }

    #[test]
    fn in_a_halt_and_after_it_a_majority_confirms_only_a_store_that_has_matched_the_root() {
        for (doubted, is_wrong) in
            [u64::MAX, 2, 1].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let TestChain { ledger, .. } = &among_stores_alike();
            ledger.doubt_through(doubted);
            if is_wrong {
                invent(ledger);
            }
            scan(ledger).unwrap();
            assert_eq!(read(ledger), (!is_wrong).then_some(Value::Absent), "{doubted}");
            assert!(!ledger.is_unsound());
            assert_eq!(ledger.root_alarm().is_some(), is_wrong && doubted == 1);
        }
    }

    #[test]
    #[should_panic(expected = "known bug W23-stores-that-are-wrong-alike")]
    fn stores_that_go_wrong_alike_after_a_scan_give_no_wrong_read() {
        let TestChain { ledger, .. } = &among_stores_alike();
        scan(ledger).unwrap();
        invent(ledger);
        assert!(
            read(ledger).is_none_or(|it| it.is_absent()),
            "known bug W23-stores-that-are-wrong-alike"
        );
    }
}
