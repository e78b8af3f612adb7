//! A cache on disk, in which an account's events in one block take one small read.
//!
//! A block is one compressed frame of hundreds of payments, and a statement wants one of them. So whoever
//! has to decode an old block for a statement leaves its *extract* here: its events, in [buckets](bucket).
//! Payments cost nothing for it, and each block is decoded once however many statements it is in.
//!
//! The file is a ring with no name, made at the first use and gone with the process. Memory says where each
//! bucket is. A read may race with the write that takes its place, so each bucket has a checksum that also
//! covers what it should be. Every failure is a miss.

pub(crate) mod bucket;

use std::collections::VecDeque;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{OnceLock, mpsc};

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_disk::Priority::Query;
use metrics::{Counter, counter};
use parking_lot::RwLock;

use self::bucket::{Filing, read_bucket};
use crate::unnamed::{File, PAGE_BYTES};
use crate::{Found, Selection, Tagger};

/// At most one extract for so much of the file, which keeps memory to about a hundredth of that.
const BYTES_PER_EXTRACT: u64 = 16 << 10;
/// The file takes at most so many times the node's cache.
const CACHES_MAX: u64 = 4;
const CHECKSUM_BYTES: usize = size_of::<u64>();

pub(crate) struct Extracts {
    disk: Disk,
    path: PathBuf,
    bytes_max: u64,
    tagger: Tagger,
    file: OnceLock<File>,
    directory: RwLock<Directory>,
    hits: Counter,
    misses: Counter,
}

type Name = (u64, Filing);

/// Places count all the bytes that have passed through the ring.
#[derive(Default)]
struct Directory {
    /// Each extract's place, and its buckets' bounds from there.
    extracts: HashMap<Name, (u64, Box<[u32]>)>,
    oldest_first: VecDeque<(u64, Name)>,
    end: u64,
}

impl Directory {
    /// Takes `length` of a ring of `bytes`, and forgets what was there.
    fn reserve(&mut self, name: Name, length: u64, bytes: u64) -> u64 {
        let fits = self.end % bytes + length <= bytes;
        let place = if fits { self.end } else { self.end.next_multiple_of(bytes) };
        self.end = place + length;
        while let Some(&(oldest, name)) = self.oldest_first.front()
            && (oldest + bytes < self.end
                || self.oldest_first.len() as u64 > bytes / BYTES_PER_EXTRACT)
        {
            self.oldest_first.pop_front();
            if self.extracts.get(&name).is_some_and(|(place, _)| *place == oldest) {
                self.extracts.remove(&name);
            }
        }
        self.oldest_first.push_back((place, name));
        place
    }

    /// Unless its place has been taken again meanwhile.
    fn publish(&mut self, name: Name, place: u64, bounds: Box<[u32]>) {
        if self.oldest_first.front().is_some_and(|&(oldest, _)| oldest <= place) {
            self.extracts.insert(name, (place, bounds));
        }
    }
}

impl Extracts {
    pub fn new(disk: Disk, data_dir: &Path, cache_bytes: usize, tagger: Tagger) -> Self {
        let bytes_max = CACHES_MAX * cache_bytes as u64;
        let [hits, misses] = ["hit", "miss"]
            .map(|result| counter!("forewarn_statement_cache_total", "result" => result));
        let (path, (file, directory)) = (data_dir.join("statement-cache.tmp"), Default::default());
        Self { disk, path, bytes_max, tagger, file, directory, hits, misses }
    }

    /// What the first of `blocks` have of `selection`, where that is here. They are read at once, and end
    /// with the one that brings the reads to `bytes_max`.
    pub fn read(
        &self,
        selection: &Selection,
        blocks: &[u64],
        bytes_max: usize,
    ) -> Vec<Option<Found>> {
        let Some(((filing, keys), file)) = Filing::of(selection).zip(self.file.get()) else {
            return vec![None; blocks.len()];
        };
        let (mut reads, mut found, mut bytes) = (Vec::new(), Vec::new(), 0);
        let directory = self.directory.read();
        while let Some(&number) = blocks.get(found.len()).filter(|_| bytes < bytes_max) {
            if let Some((place, bounds)) = directory.extracts.get(&(number, filing)) {
                for bucket in keys.iter().map(|key| self.bucket_of(key, bounds.len() - 1)) {
                    let length = (bounds[bucket + 1] - bounds[bucket]) as usize;
                    let start = place % file.bytes + u64::from(bounds[bucket]);
                    reads.push((found.len(), bucket, start, length));
                    bytes += length;
                }
            }
            found.push(Some((None, Vec::new())));
        }
        drop(directory);
        let (done, results) = mpsc::channel();
        for (at, bucket, start, length) in reads {
            let done = done.clone();
            self.disk.read(&file.reader, start, length, Query, move |bytes| {
                let _ = done.send((at, bucket, bytes.map(<[u8]>::to_vec).unwrap_or_default()));
            });
        }
        drop(done);
        for (at, bucket, bytes) in results {
            found[at] = found[at].take().and_then(|(_, mut events)| {
                let (checksum, bytes) = bytes.split_first_chunk()?;
                (*checksum == self.checksum((blocks[at], filing), bucket, bytes)).then_some(())?;
                let stamp = read_bucket(blocks[at], bytes, |event| {
                    events.extend(selection.wants(event).then(|| event.owned()));
                });
                Some((Some(stamp.ok()?), events))
            });
        }
        let whole = |(stamp, mut events): (Option<_>, Vec<crate::Event>)| {
            events.sort_by_key(|event| event.offset);
            events.dedup_by_key(|event| event.offset);
            Some(Found { stamp: stamp?, events })
        };
        let found = Vec::from_iter(found.into_iter().map(|it| it.and_then(whole)));
        self.hits.increment(found.iter().flatten().count() as u64);
        found
    }

    /// Keeps the extract of `block` that would have served `selection`, if it can.
    pub fn keep(&self, selection: &Selection, block: &Block) {
        if let Some((filing, _)) = Filing::of(selection) {
            self.misses.increment(1);
            let _ = self.write((block.number(), filing), block);
        }
    }

    fn write(&self, name @ (_, filing): Name, block: &Block) -> io::Result<()> {
        let file = self.file()?;
        let buckets = filing.deal(block, |key, count| self.bucket_of(key, count));
        let length = buckets.iter().map(|it| CHECKSUM_BYTES + it.len()).sum::<usize>();
        let length = length.next_multiple_of(PAGE_BYTES as usize);
        if length as u64 > file.bytes {
            return Ok(());
        }
        let (mut bytes, mut bounds) = (Vec::with_capacity(length), vec![0]);
        for (index, bucket) in buckets.iter().enumerate() {
            bytes.extend_from_slice(&self.checksum(name, index, bucket));
            bytes.extend_from_slice(bucket);
            bounds.push(bytes.len() as u32);
        }
        bytes.resize(length, 0);
        let place = self.directory.write().reserve(name, length as u64, file.bytes);
        file.writer.write_all_at(&bytes, place % file.bytes)?;
        file.writer.write_back()?;
        self.directory.write().publish(name, place, bounds.into());
        Ok(())
    }

    fn file(&self) -> io::Result<&File> {
        let _alone = self.directory.upgradable_read();
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = File::create(&self.disk, &self.path, self.bytes_max)?;
        Ok(self.file.get_or_init(|| file))
    }

    fn bucket_of(&self, key: &B256, buckets: usize) -> usize {
        (self.tagger.hash(key.as_slice()) % buckets as u64) as usize
    }

    fn checksum(
        &self,
        (number, filing): Name,
        bucket: usize,
        bytes: &[u8],
    ) -> [u8; CHECKSUM_BYTES] {
        let filing = if let Filing::Topic(position) = filing { position.into() } else { 0 };
        let parts = [self.tagger.hash(bytes), number, filing, bucket as u64].map(u64::to_le_bytes);
        self.tagger.hash(parts.as_flattened()).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Asset;
    use crate::testing::{TestChain, Wallet};

    #[test]
    fn what_the_ring_has_passed_over_or_the_disk_has_changed_is_a_miss() {
        let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
        let payments = |wallet: &mut Wallet| {
            Vec::from_iter((1..40).map(|payee| wallet.pay(Wallet::new(payee).address, payee)))
        };
        let blocks = Vec::from_iter((0..12).map(|_| chain.commit(payments(&mut wallet))));
        let accounts = vec![Wallet::new(7).address.into_word()];
        let selection = Selection::Transfers { accounts, direction: None, asset: Asset::Any };
        let extracts =
            Extracts::new(Disk::plain(), &chain.data_dir(), 16 << 10, chain.ledger.0.tagger);
        let kept = || {
            let found = extracts.read(&selection, &Vec::from_iter(1..=12), usize::MAX);
            let found = found.into_iter().zip(&blocks).filter_map(|(found, block)| {
                assert_eq!(
                    found?,
                    Found { stamp: (&**block).into(), events: selection.pick(block, 0..39) }
                );
                Some(block.number())
            });
            Vec::from_iter(found)
        };
        blocks.iter().for_each(|block| extracts.keep(&selection, block));
        assert_eq!(kept(), [8, 9, 10, 11, 12]);

        let place = |number| extracts.directory.read().extracts[&(number, Filing::Transfers)].0;
        let (file, length) = (extracts.file().unwrap(), (place(12) - place(11)) as usize);
        let older =
            extracts.disk.read_blocking(&file.reader, place(11) % file.bytes, length, Query);
        file.writer.write_all_at(&older.unwrap(), place(12) % file.bytes).unwrap();
        file.writer.write_all_at(&vec![0; length], place(9) % file.bytes).unwrap();
        assert_eq!(kept(), [8, 10, 11]);
        assert!(!extracts.path.exists());
    }
}
