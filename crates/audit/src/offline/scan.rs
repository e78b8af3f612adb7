//! A full scan of a store, against a state root.

use alloy_primitives::B256;
use forewarn_block::Lattice;
use forewarn_store::{Snapshot, Store};

use crate::{Error, Progress, Result};

const PROGRESS_STEP: u64 = 1 << 16;

/// Reads all of `store`, on `threads` threads, and checks it against the state root of the block
/// that it holds. Returns the number of its entries.
pub fn check_store(
    store: &Store,
    state_root: B256,
    threads: usize,
    progress: &Progress,
) -> Result<u64> {
    let snapshot = &store.snapshot()?;
    // Its files come first, since damage to one is mended with less than a whole store.
    snapshot.check(threads)?;
    let (lattice, entries) = scan_state(snapshot, threads, progress)?;
    let (block, scanned) = (snapshot.position().block, lattice.digest());
    if scanned != state_root {
        return Err(Error::State { block, entries, scanned, expected: state_root });
    }
    Ok(entries)
}

/// The lattice of all that `snapshot` holds, and the number of its entries.
pub fn scan_state(
    snapshot: &Snapshot,
    threads: usize,
    progress: &Progress,
) -> Result<(Lattice, u64)> {
    let parts = snapshot.scan(threads, |(lattice, entries): &mut (Lattice, u64), key, value| {
        lattice.add(key, value);
        *entries += 1;
        if *entries % PROGRESS_STEP == 0 {
            progress.advance(PROGRESS_STEP);
        }
    })?;
    let mut lattice = Lattice::default();
    parts.iter().for_each(|(part, _)| lattice.merge(part));
    Ok((lattice, parts.iter().map(|(_, entries)| entries).sum()))
}
