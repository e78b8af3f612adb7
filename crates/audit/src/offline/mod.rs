//! The checks of a stopped node, however it stopped. They hold its lock, read `data/`, and write
//! only to `scratch-*` folders in it, which they delete. If that volume is read-only, or fills,
//! they begin again with a copy of the state in the temporary folder.
//!
//! After a crash the log runs ahead of the store, and may end in blocks that were never committed.
//! Those are checked too: a leader sealed them all on one chain.

mod chain;
mod rerun;
mod scan;

use std::fmt;
use std::path::Path;
use std::time::{Duration, Instant};

use alloy_primitives::B256;
use forewarn_block::Genesis;
use forewarn_config::{FolderLock, NodeFolder, is_unwritable};
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, IndexCheck, Tagger, check_index, read_genesis};
use forewarn_log::Log;
use forewarn_store::Scratch;
use forewarn_types::Position;
use rayon::prelude::*;
pub use scan::{check_store, scan_state};

use self::chain::Chain;
use self::rerun::Rerun;
use crate::{Error, Progress, Result};

/// The log is read in pieces of this size, which for payments is about one batch.
const READ_BYTES: usize = 16 << 20;

/// What a check that found no difference covered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The log's last block, and its state root.
    pub blocks: u64,
    pub state_root: B256,
    pub transactions: u64,
    /// The first block that was executed again, in a replay.
    pub executed_from: Option<u64>,
    /// The time spent on the log, without the scans.
    pub log_time: Duration,
    /// The block that the store holds, and its accounts, slots and code.
    pub store_block: u64,
    pub store_entries: u64,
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
    let oldest = Scratch::copy(&folders.genesis, for_genesis, &disk)?;
    let stored = newest.store.position();

    progress.start("scanning the genesis state", None);
    check_store(&oldest.store, genesis.lattice.digest(), threads, progress)?;

    let stage = if executed_from.is_some() { "replaying blocks" } else { "checking blocks" };
    progress.start(stage, Some(log.end().block));
    let started = Instant::now();
    let mut chain = Chain::new(genesis);
    let mut rerun = executed_from.map(|from| Rerun::new(genesis, &oldest.store, from));
    let mut index = check_index(&node.data(), disk, genesis, &newest.store, &log)?;
    let tagger = Tagger(newest.store.salt());
    let mut stored_root = (stored == Position::default()).then(|| genesis.lattice.digest());
    let mut unchecked = Vec::new();
    while chain.position().index < log.end().index {
        if unchecked.is_empty() {
            unchecked = log.chain_entries(chain.position().index + 1, READ_BYTES)?;
        }
        let batch = chain.extend(&mut unchecked)?;
        if let Some(rerun) = &mut rerun {
            rerun.run(&batch.blocks, chain.position())?;
        }
        let sums =
            batch.blocks.par_iter().map(|it| (it.number(), IndexCheck::sum(&tagger.posted(it))));
        for (number, sum) in sums.collect::<Vec<_>>() {
            index.expect(number, sum).map_err(forewarn_ledger::Error::from)?;
        }
        let at_store = batch.state_roots.iter().find(|(position, _)| *position == stored);
        stored_root = stored_root.or(at_store.map(|&(_, root)| root));
        progress.advance(batch.blocks.len() as u64);
    }
    log.verify()?;
    let log_time = started.elapsed();

    progress.start("scanning the newest state", None);
    let stored_root = stored_root.ok_or(Error::Position(stored))?;
    let store_entries = check_store(&newest.store, stored_root, threads, progress)?;
    forewarn_ledger::check_tie(&genesis.spec, &newest.store, &log)?;
    progress.start("checking the index", None);
    index.finish().map_err(forewarn_ledger::Error::from)?;

    Ok(Report {
        blocks: chain.position().block,
        state_root: chain.state_root(),
        transactions: chain.transactions(),
        executed_from,
        log_time,
        store_block: stored.block,
        store_entries,
    })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { blocks, state_root, transactions, store_block, store_entries, .. } = self;
        let verb = match self.executed_from {
            None => "verified".into(),
            Some(1) => "replayed".into(),
            Some(from) => format!("replayed from block {from} on, and verified"),
        };
        write!(
            formatter,
            "no difference: {verb} {blocks} blocks and {transactions} transactions in {:.1?}, to \
             the state root {state_root}; the store's {store_entries} entries match block \
             {store_block}",
            self.log_time,
        )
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
