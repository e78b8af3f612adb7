//! What the index needs of a node: its folder, and the log to make any part of it from.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use forewarn_block::Genesis;
use forewarn_cluster::ClusterState;
use forewarn_disk::Disk;
use forewarn_index::{Chain, Check, Edge, Posted};
use forewarn_log::LogReader;
use forewarn_store::Store;
use forewarn_types::{ChainSpec, Payload, start_thread};
use tokio::sync::watch;

use crate::{Folders, Result, Tagger, decode_block};

/// Of the log at a time, and for each thread that decodes it.
const READ_BYTES: usize = 2 << 20;
const BYTES_PER_THREAD: usize = READ_BYTES / 4;
const CHECK_MEMORY_BYTES: usize = 64 << 20;

pub(crate) struct Logged {
    pub spec: ChainSpec,
    pub log: LogReader,
    pub store: Store,
    pub cluster: watch::Receiver<std::sync::Arc<ClusterState>>,
}

impl Logged {
    fn read(&self, blocks: RangeInclusive<u64>) -> Result<Vec<Posted>> {
        let entries = self.log.entries(self.log.index_of_block(*blocks.start())?, READ_BYTES)?;
        let logged = entries.iter().filter_map(|entry| match &entry.payload {
            Payload::Block { bytes, .. } => Some((entry.id.index, bytes)),
            _ => None,
        });
        let mut encoded = Vec::from_iter(blocks.zip(logged));
        // Some may have been withdrawn.
        if let [_, .., (number, (index, _))] = encoded[..]
            && self.log.index_of_block(number)? != index
        {
            encoded.truncate(1);
        }
        let post = |&(number, (_, bytes)): &(u64, (u64, &bytes::Bytes))| {
            let block = decode_block(&self.spec, number, bytes)?;
            let mut posted = Tagger(self.store.salt()).posted(&block);
            // Repeated topics take next to no room in the log.
            if posted.tags.len() > bytes.len() {
                posted.tags =
                    std::collections::BTreeSet::from_iter(posted.tags).into_iter().collect();
            }
            Ok(posted)
        };
        let bytes: usize = encoded.iter().map(|(_, (_, bytes))| bytes.len()).sum();
        let mut shares =
            encoded.chunks(encoded.len().div_ceil((bytes / BYTES_PER_THREAD).clamp(1, 4)));
        let own = shares.next().expect("there is a block");
        let work = |share: &[_]| share.iter().map(post).collect::<Result<Vec<_>>>();
        thread::scope(|scope| {
            let start = |share| start_thread(scope, "index-decode", move || work(share));
            let (others, mut all) = (Vec::from_iter(shares.map(start)), work(own)?);
            for other in others {
                all.extend(other.join().expect("decoding does not panic")?);
            }
            Ok(all)
        })
    }
}

impl Chain for Logged {
    fn base(&self) -> u64 {
        self.log.base().block
    }

    fn read(&self, blocks: RangeInclusive<u64>) -> io::Result<Vec<Posted>> {
        self.read(blocks).map_err(io::Error::other)
    }

    fn period_bytes(&self, block: u64) -> u64 {
        self.cluster.borrow().periods().bytes_at(block)
    }

    fn keep(&self, block: u64) -> io::Result<bool> {
        let is_applied = self.store.position().block >= block;
        if is_applied && self.store.saved().block < block {
            self.store.flush().map_err(io::Error::other)?;
        }
        Ok(is_applied)
    }
}

pub(crate) fn options(
    data_dir: &Path,
    genesis: &Genesis,
    tagger: Tagger,
    log: &LogReader,
    (memory_bytes, hash_span): (usize, Duration),
) -> forewarn_index::Options {
    let (dir, seed) = (Folders::new(data_dir).index, tagger.seed());
    let genesis = tagger.edge(0, &genesis.block().hash);
    forewarn_index::Options { dir, seed, genesis, memory_bytes, base: log.base().block, hash_span }
}

pub(crate) fn logged_edge(
    genesis: &Genesis,
    log: &LogReader,
    tagger: Tagger,
    number: u64,
) -> Result<Edge> {
    Ok(tagger.edge(number, &crate::ledger::logged_block(genesis, log, number)?.hash))
}

/// Begins to compare a stopped node's index with its `log`, as far as its `store` has come.
pub fn check_index(
    data_dir: &Path,
    disk: Disk,
    genesis: &Genesis,
    store: &Store,
    log: &LogReader,
) -> Result<Check> {
    let tagger = Tagger(store.salt());
    let edge = |number| logged_edge(genesis, log, tagger, number).ok();
    let options = options(data_dir, genesis, tagger, log, (CHECK_MEMORY_BYTES, Duration::MAX));
    // If the log is at fault, its own check says how.
    let head = edge(store.position().block).unwrap_or(options.genesis);
    Ok(Check::new(disk, options, head, edge)?)
}
