//! Adds a store's state to sums: a running node's own, or those of all a new cluster's nodes.

use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use alloy_primitives::B256;
use forewarn_block::Lattice;
use forewarn_disk::Disk;
use forewarn_store::{Options, Snapshot, Store};
use forewarn_types::{Bucket, Key, Value};

use super::changes::Changes;
use super::pace::{Pace, STRIDE};
use super::{Sums, saved, upkeep};
use crate::Result;
use crate::witnesses::Tokens;

/// The sums that one pass over a new cluster's state builds, unless one node's are larger.
const PASS_BYTES_MAX: usize = 2 << 30;

/// The entries that one thread has seen and not yet added.
#[derive(Default)]
struct Tally {
    tokens: Tokens,
    buckets: Vec<Bucket>,
    lattice: Lattice,
    pace: Pace,
}

impl Sums {
    /// For a state that is in memory.
    pub fn add_entries<'a>(&self, entries: impl Iterator<Item = (&'a Key, &'a Value)>) {
        let mut tally = Tally::default();
        entries.for_each(|(key, value)| tally.push(self, key, value));
        tally.hand_in(&[self]);
    }
}

impl Tally {
    fn push(&mut self, sums: &Sums, key: &Key, value: &Value) {
        let Some(bucket) = sums.bucket(key) else { return };
        self.tokens.push(sums.salt(), key, value);
        self.buckets.push(bucket);
    }

    fn hand_in(&mut self, all: &[&Sums]) {
        let tokens = &*self.tokens.finish();
        for sums in all {
            let mut terms = sums.terms([tokens]).into_iter();
            // The entries of one bucket come together, so they are added together.
            for same in self.buckets.chunk_by(|one, other| one == other) {
                sums.add(same[0], terms.by_ref().take(same.len()).fold(0, u64::wrapping_add));
            }
        }
        self.buckets.clear();
    }
}

/// `all` have the same buckets. Each thread calls `rest` after each stride. Returns false if the very entries
/// that went into the sums contradict `root`.
pub(super) fn scan(
    all: &[&Sums],
    snapshot: &Snapshot,
    root: Option<B256>,
    threads: usize,
    rest: impl Fn(&mut Pace) + Sync,
) -> Result<bool> {
    let tallies = snapshot.scan(threads, |tally: &mut Tally, key, value| {
        if root.is_some() {
            tally.lattice.add(key, value);
        }
        tally.push(all[0], key, value);
        if tally.buckets.len() == STRIDE {
            tally.hand_in(all);
            rest(&mut tally.pace);
        }
    });
    let mut lattice = Lattice::default();
    for mut tally in tallies? {
        tally.hand_in(all);
        lattice.merge(&tally.lattice);
    }
    Ok(root.is_none_or(|root| root == lattice.digest()))
}

/// The sums of a closed store that has matched its state root.
pub struct ScannedSums(Sums);

impl ScannedSums {
    /// Checks a store that a node is about to take for its own. `None` if it contradicts `root`. `bytes_max` is as
    /// in [`upkeep::Witnessing`], and `scanned` is told of each few thousand entries.
    pub fn of(
        store: &Store,
        root: B256,
        bytes_max: usize,
        threads: usize,
        scanned: impl Fn(u64) + Sync,
    ) -> Result<Option<Self>> {
        let snapshot = store.snapshot()?;
        // Its files come first, since damage to one is mended with less than a whole store.
        snapshot.check(threads)?;
        let bits = upkeep::bits(upkeep::Witnessing::BITS_MIN, bytes_max, store.entry_bytes());
        let sums = Sums::new(rand::random(), store.salt(), bits, store.position().block);
        let matches = scan(&[&sums], &snapshot, Some(root), threads, |_| scanned(STRIDE as u64))?;
        Ok(matches.then_some(Self(sums)))
    }

    /// In the place of the node's earlier ones. `hash` is that of the store's block.
    pub fn save(&self, disk: &Disk, file: &Path, hash: B256) -> io::Result<()> {
        saved::save(disk, file, &self.0, |_| Ok(()), |_| Ok(hash))?;
        Changes::beside(file, disk.clone()).remove_through(u64::MAX);
        Ok(())
    }
}

/// Saves the sums of the closed store in `dir` to each of `files`, under a secret for each. Nodes
/// that start from copies of that store can then check witnesses at once. `hash` is that of its
/// block, and `bytes_max` as in [`upkeep::Witnessing`]. Fails if the store contradicts `root`.
pub fn save_first_sums(
    dir: &Path,
    hash: B256,
    mut root: Option<B256>,
    bytes_max: usize,
    files: &[PathBuf],
) -> io::Result<()> {
    let disk = Disk::cached()?;
    let store = Store::open(dir, disk.clone(), Options::default()).map_err(io::Error::other)?;
    let bits = upkeep::bits(upkeep::Witnessing::BITS_MIN, bytes_max, store.entry_bytes());
    let snapshot = store.snapshot().map_err(io::Error::other)?;
    let threads = thread::available_parallelism().map_or(1, usize::from);
    for files in files.chunks(((PASS_BYTES_MAX / size_of::<u64>()) >> bits).max(1)) {
        let new = |_| Sums::new(rand::random(), store.salt(), bits, store.position().block);
        let all: Vec<_> = files.iter().map(new).collect();
        if !scan(&Vec::from_iter(&all), &snapshot, root.take(), threads, |_| ())
            .map_err(io::Error::other)?
        {
            return Err(io::Error::other("the new store does not match its state root"));
        }
        for (file, sums) in files.iter().zip(&all) {
            saved::save(&disk, file, sums, |_| Ok(()), |_| Ok(hash))?;
        }
    }
    Ok(())
}
