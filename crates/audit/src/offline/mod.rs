//! The checks of a stopped node, however it stopped. They hold its lock, read `data/`, and write
//! only to `scratch-*` folders in it, which they delete. If that volume is read-only, or fills,
//! they begin again with a copy of the state in the temporary folder.
//!
//! After a crash the log runs ahead of the store, and may end in blocks that no entry in it passes.
//! Those are left out: this node has shown them to nobody, and they may yet be withdrawn.

mod archived;
mod chain;
mod record;
mod rerun;
mod scan;
mod stopped;
mod walk;

use std::fmt;
use std::path::Path;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_block::Genesis;
use forewarn_cluster::archives::Gaps;
use forewarn_config::{FolderLock, NodeFolder, is_unwritable};
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, IndexCheck, Tagger, check_index, read_genesis};
use forewarn_log::Log;
use forewarn_store::Scratch;
use rayon::prelude::*;
pub use scan::{check_store, scan_state};

pub use self::archived::{Archived, clear_scratch};
pub use self::record::{Record, Start};
pub use self::stopped::{Stopped, is_genesis_state};
use self::walk::{Depth, Walk};
use crate::{Error, Progress, Result};

/// What a check that found no difference covered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub first_block: u64,
    /// The last block, and its state root.
    pub blocks: u64,
    pub state_root: B256,
    pub transactions: u64,
    /// The first block that was executed again, in a replay.
    pub executed_from: Option<u64>,
    /// The time spent on the log, without the scans.
    pub log_time: Duration,
    /// The block of the newest state that was scanned, and the number of its accounts, slots and code.
    pub store: Option<(u64, u64)>,
    /// Blocks after the last that nothing has passed, and that were left out.
    pub unpassed: u64,
    /// What an operator has given up of a backup's or an archive's history.
    pub gaps: Gaps,
}

/// Checks every checksum, hash and root in the log, the genesis state and the newest state against
/// their state roots, and the index against the log.
pub fn verify(node_dir: &Path, progress: &Progress) -> Result<Report> {
    check(node_dir, None, progress)
}

/// Does all that [`verify`] does, and also executes every block from `from` on again, comparing
/// senders, results, the write set and the state root after each. Earlier write sets are believed.
pub fn replay(node_dir: &Path, from: u64, progress: &Progress) -> Result<Report> {
    check(node_dir, Some(from.max(1)), progress)
}

fn check(node_dir: &Path, executed_from: Option<u64>, progress: &Progress) -> Result<Report> {
    let node = NodeFolder::new(node_dir);
    let genesis = read_genesis(&node.data())?;
    let _lock = FolderLock::take_to_read(node_dir)?;
    if node.config_file().exists() {
        let (found, configured) = (genesis.identity(), node.load_config()?.cluster.genesis);
        if found != configured {
            return Err(Error::Genesis { found, configured });
        }
    }
    with_room(&node.data(), |scratch| check_in(scratch, &node, &genesis, executed_from, progress))
}

/// Fails if a check is to begin at a block that is not among those that follow `after`, up to `last`.
/// Block 1 stands for all that there are.
fn check_range(from: u64, after: u64, last: u64) -> Result<()> {
    let is_held = from <= 1 || (after + 1..=last).contains(&from);
    is_held.then_some(()).ok_or(Error::Range { from, first: after + 1, last })
}

/// Does `work` with `data` for its scratch, and again in a temporary folder if it could not write there.
fn with_room<T>(data: &Path, work: impl Fn(&Path) -> Result<T>) -> Result<T> {
    match work(data) {
        Err(Error::Store(forewarn_store::Error::Io(error))) if is_unwritable(&error) => {
            work(tempfile::tempdir().map_err(Error::io(std::env::temp_dir()))?.path())
        }
        done => done,
    }
}

fn check_in(
    scratch: &Path,
    node: &NodeFolder,
    genesis: &Genesis,
    executed_from: Option<u64>,
    progress: &Progress,
) -> Result<Report> {
    let folders = Folders::new(&node.data());
    let disk = Disk::cached().map_err(Error::io(node.dir()))?;
    let threads = rayon::current_num_threads();
    let log = Log::read_only(&node.place_of(&folders.log)?, disk.clone())?;
    let [for_store, for_genesis] = NodeFolder::SCRATCH.map(|name| scratch.join(name));
    let newest = Scratch::copy(&node.place_of(&folders.store)?, for_store, &disk)?;
    let stored = newest.store.position();
    let mut record = Stopped::new(node, log.clone())?;
    record.end_before_unpassed(stored)?;

    // A replay that begins there scans it anyway.
    let first = record.first_block();
    let is_start = first == 0 && executed_from.is_some_and(|it| it <= stored.block);
    if is_genesis_state(&folders.genesis) {
        let oldest = Scratch::copy(&folders.genesis, for_genesis.clone(), &disk)?;
        progress.start("scanning the genesis state", None);
        if !is_start {
            check_store(&oldest.store, genesis.lattice.digest(), threads, progress)?;
        }
    }
    if !(log.base().index..=log.end().index).contains(&stored.index) {
        return Err(Error::Position(stored));
    }
    executed_from.map_or(Ok(()), |from| check_range(from, first, record.end().block))?;
    let mut walk = match executed_from {
        Some(from) => Walk::new(&record, first, Depth::Execute(from), for_genesis, progress)?,
        None => Walk::of_chain(&record, first, progress),
    };
    let mut index = check_index(&node.data(), disk, genesis, &newest.store, &log)?;
    let tagger = Tagger(newest.store.salt());
    let report = walk.run(|blocks| {
        let sums = blocks.par_iter().map(|it| (it.number(), IndexCheck::sum(&tagger.posted(it))));
        for (number, sum) in sums.collect::<Vec<_>>() {
            index.expect(number, sum).map_err(forewarn_ledger::Error::from)?;
        }
        Ok(())
    })?;
    if let Some((from, begun)) = executed_from.zip(report.executed_from) {
        check_range(from, begun - 1, report.blocks)?;
    }
    log.verify()?;

    progress.start("scanning the newest state", None);
    let stored_root = (&record as &dyn Record).state_root(stored.block)?;
    let entries = check_store(&newest.store, stored_root, threads, progress)?;
    forewarn_ledger::check_tie(&genesis.spec, &newest.store, &log)?;
    progress.start("checking the index", None);
    index.finish().map_err(forewarn_ledger::Error::from)?;
    let unpassed = log.end().block - report.blocks;
    Ok(Report { store: Some((stored.block, entries)), unpassed, ..report })
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { first_block, blocks, state_root, transactions, log_time, unpassed, .. } = *self;
        let verb = match self.executed_from {
            None => "verified".into(),
            Some(from) if from == first_block => "replayed".into(),
            Some(from) => format!("replayed from block {from} on, and verified"),
        };
        let count = blocks + 1 - first_block;
        write!(
            out,
            "no difference: {verb} {count} blocks and {transactions} transactions in {log_time:.1?}, "
        )?;
        if first_block > 1 {
            write!(out, "from block {first_block} ")?;
        }
        write!(out, "to the state root {state_root}")?;
        if unpassed > 0 {
            write!(out, "; {unpassed} later blocks have no pass here, and were left out")?;
        }
        if let Some(thin) = self.gaps.thinned {
            write!(out, "; write sets up to block {} were dropped", thin.last_block)?;
        }
        if !self.gaps.lost.is_empty() {
            write!(out, "; the loss of periods {:?} was accepted", self.gaps.lost)?;
        }
        let matched =
            |(block, entries)| write!(out, "; the store's {entries} entries match block {block}");
        self.store.map_or(Ok(()), matched)
    }
}

#[test]
fn work_that_fills_the_datas_volume_begins_again_elsewhere_but_only_once() {
    use std::io::ErrorKind::{InvalidData, StorageFull};

    let (data, tries) = (Path::new("data"), std::cell::Cell::new(0));
    let fail = |kind| Err(forewarn_store::Error::Io(std::io::Error::from(kind).into()).into());
    let elsewhere =
        with_room(data, |dir| if dir == data { fail(StorageFull) } else { Ok(dir.is_dir()) });
    assert!(elsewhere.unwrap());
    for (kind, expected) in [(StorageFull, 2), (InvalidData, 1)] {
        tries.set(0);
        let counted = |_: &Path| (tries.set(tries.get() + 1), fail(kind)).1;
        assert_eq!((with_room(data, counted).is_err(), tries.get()), (true, expected));
    }
}
