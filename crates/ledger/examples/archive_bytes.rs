//! What an archive keeps for each transaction, with write sets and without: `archive_bytes DATA`, on a copy
//! of the `data/` of a node that has all its log and at least one period.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use forewarn_block::Block;
use forewarn_cluster::archives::{SealId, Shards, Summary};
use forewarn_disk::Disk;
use forewarn_ledger::{Folders, IndexArchive, Ledger, Options, Pages};
use forewarn_log::Log;

/// It holds nothing, and says how many periods are thin.
struct Thinned(AtomicU64);

impl IndexArchive for Thinned {
    fn tip(&self) -> Option<SealId> {
        None
    }

    fn thinned(&self) -> u64 {
        self.0.load(Relaxed)
    }

    fn lost(&self) -> Vec<u64> {
        Vec::new()
    }

    fn period_of(&self, _: u64) -> io::Result<u64> {
        unreachable!("it has no tip")
    }

    fn piece(&self, _: u64) -> io::Result<(Vec<u8>, Arc<dyn Pages>)> {
        unreachable!("it has no tip")
    }

    fn summaries(&self) -> Vec<Shards> {
        Vec::new()
    }

    fn shard(&self, _: &Summary, _: u64) -> Arc<dyn Pages> {
        unreachable!("it has no summaries")
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let data = PathBuf::from(std::env::args_os().nth(1).ok_or("name a data folder")?);
    let (_writer, log) = Log::open(&Folders::new(&data).log, Disk::cached()?)?;
    let ledger = Ledger::open(&data, Disk::cached()?, log.clone(), Options::default())?;
    let (index, archive) = (ledger.index(), Arc::new(Thinned(0.into())));
    index.set_archive(archive.clone());

    let mut sizes = BTreeMap::<u32, [usize; 4]>::new();
    for number in 1..=index.frozen_block() {
        let bytes = log.block(number)?;
        let count = ledger.decode(number, &bytes)?.transactions.len();
        let Some(bits) = count.checked_ilog2() else { continue };
        let own = [1, count, bytes.len(), Block::thin(&bytes)?.len()];
        sizes.entry(bits).or_default().iter_mut().zip(own).for_each(|(sum, own)| *sum += own);
    }
    for [blocks, count, full, thin] in sizes.into_values() {
        println!("{blocks} blocks of {}: {}, thin {}", count / blocks, full / count, thin / count);
    }

    let summary = index.describe(0..index.periods())?;
    let (each, mut pieces) = (|bytes: u64| bytes as f64 / summary.transactions as f64, (0, 0));
    for period in summary.range() {
        pieces.0 += index.period(period)?.ok_or("a piece is missing")?.path.metadata()?.len();
        pieces.1 += index.bytes_without_keys(period)?;
    }
    println!("{} pieces: {:.1}, thin {:.1}", summary.length(), each(pieces.0), each(pieces.1));
    for (name, thinned) in [("summary", 0), ("thin summary", u64::MAX)] {
        archive.0.store(thinned, Relaxed);
        let shards =
            (0..summary.shards()).map(|it| Ok(index.make_shard(&summary, it, &[])?.len() as u64));
        println!("{name}: {:.1}", each(shards.sum::<forewarn_ledger::Result<u64>>()?));
    }
    Ok(())
}
