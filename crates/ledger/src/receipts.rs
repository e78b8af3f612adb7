//! A cache on disk, in which a receipt of the last minute takes one small read, and no thread.
//!
//! Memory holds only a few seconds of a busy chain, and wallets poll later than that. A block is one compressed
//! frame, so each of them would have it read and decoded again. Instead, the first leaves all of its receipts here.
//! No block is written twice, so this never writes faster than the chain grows, and not at all unless clients ask.
//!
//! ```text
//! row   CRC-32 of the rest, and a `Receipt`
//! ```
//!
//! The file is a ring. A row counts only if it is sound and has the wanted hash, so every failure is a miss.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::B256;
use forewarn_block::{Block, Receipt};
use forewarn_disk::Disk;
use forewarn_disk::Priority::Query;
use forewarn_types::prefetch;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::unnamed::{File, PAGE_BYTES};
use crate::{Ledger, Tagger};

/// Older blocks are seldom asked for twice.
const AGE_MS_MAX: u64 = 60_000;
const BYTES_MAX: u64 = 1 << 30;
/// The file has this much for each slot of the table, which is a little under a usual row.
const BYTES_PER_SLOT: u64 = 512;
const CHECKSUM_BYTES: usize = 4;

pub(crate) struct Receipts {
    disk: Disk,
    path: PathBuf,
    sets: usize,
    tagger: Tagger,
    ring: OnceLock<Ring>,
    /// The times and numbers of the young blocks that have been written.
    written: Mutex<BTreeSet<(u64, u64)>>,
}

struct Ring {
    file: File,
    table: Box<[Set]>,
    /// Counts all the bytes that have passed through.
    end: AtomicU64,
}

/// Eight [`Slot`]s.
#[derive(Default)]
#[repr(align(64))]
struct Set([AtomicU64; 8]);

/// Where a row is, with a part of its hash's hash. It is empty if its length is 0.
#[derive(Clone, Copy)]
struct Slot {
    offset: u32,
    length: u16,
    mark: u16,
}

impl Slot {
    fn load(word: &AtomicU64) -> Self {
        let word = word.load(Relaxed);
        Self { offset: (word >> 32) as u32, length: (word >> 16) as u16, mark: word as u16 }
    }

    fn store(self, word: &AtomicU64) {
        let Self { offset, length, mark } = self;
        word.store(u64::from(offset) << 32 | u64::from(length) << 16 | u64::from(mark), Relaxed);
    }
}

impl Set {
    fn find(&self, mark: u16) -> Option<Slot> {
        self.0.iter().map(Slot::load).find(|it| it.mark == mark && it.length > 0)
    }

    /// The newest is first. A race may lose one.
    fn push(&self, slot: Slot) {
        self.0.windows(2).rev().for_each(|pair| Slot::load(&pair[0]).store(&pair[1]));
        slot.store(&self.0[0]);
    }
}

/// A row that is very likely a transaction's.
pub struct KeptReceipt<'a> {
    disk: &'a Disk,
    file: &'a File,
    slot: Slot,
    hash: B256,
}

impl KeptReceipt<'_> {
    /// It does not block. The answer is dropped if the row is not that receipt after all.
    pub fn read(self) -> oneshot::Receiver<Receipt<'static>> {
        let (Self { disk, file, slot, hash }, (done, receipt)) = (self, oneshot::channel());
        disk.read(&file.reader, slot.offset.into(), slot.length.into(), Query, move |row| {
            if let Some((checksum, rest)) = row.ok().and_then(<[u8]>::split_first_chunk)
                && *checksum == crc32fast::hash(rest).to_le_bytes()
                && let Ok(receipt) = Receipt::decode(rest)
                && receipt.included.hash == hash
            {
                let _ = done.send(receipt);
            }
        });
        receipt
    }
}

impl Ledger {
    /// It never waits for the disk, and `None` shows nothing.
    pub fn kept_receipt(&self, hash: B256) -> Option<KeptReceipt<'_>> {
        self.0.receipts.find(hash)
    }

    /// For a committed block that had to be read for one of its receipts. It may wait for the disk.
    pub fn keep_receipts(&self, block: &Block) {
        let _ = self.0.receipts.keep(block, self.head().timestamp_ms);
    }
}

impl Receipts {
    pub fn new(disk: Disk, data_dir: &Path, memory_bytes: usize, tagger: Tagger) -> Self {
        let (path, (ring, written)) = (data_dir.join("receipt-cache.tmp"), Default::default());
        Self { disk, path, sets: memory_bytes / size_of::<Set>() + 1, tagger, ring, written }
    }

    fn find(&self, hash: B256) -> Option<KeptReceipt<'_>> {
        let Ring { file, table, .. } = self.ring.get()?;
        let (set, mark) = self.place_of(&hash);
        Some(KeptReceipt { disk: &self.disk, file, slot: table[set].find(mark)?, hash })
    }

    fn place_of(&self, hash: &B256) -> (usize, u16) {
        let mixed = self.tagger.hash(hash.as_slice());
        ((mixed >> 16) as usize % self.sets, mixed as u16)
    }

    fn keep(&self, block: &Block, now_ms: u64) -> io::Result<()> {
        let Some(Ring { file, table, end }) = self.claim(block, now_ms)? else { return Ok(()) };
        let (mut bytes, mut rows) = (Vec::with_capacity(block.encoded_bytes), Vec::new());
        for receipt in (0..block.transactions.len()).map(|index| block.receipt(index)) {
            let (start, (set, mark)) = (bytes.len(), self.place_of(&receipt.included.hash));
            prefetch(&table[set]);
            bytes.extend([0; CHECKSUM_BYTES]);
            receipt.encode(&mut bytes);
            let (checksum, rest) = bytes[start..].split_at_mut(CHECKSUM_BYTES);
            checksum.copy_from_slice(&crc32fast::hash(rest).to_le_bytes());
            match u16::try_from(bytes.len() - start) {
                Ok(length) => rows.push((set, Slot { offset: start as u32, length, mark })),
                Err(_) => bytes.truncate(start),
            }
        }
        let length = (bytes.len() as u64).next_multiple_of(PAGE_BYTES);
        if length == 0 || length > file.bytes {
            return Ok(());
        }
        bytes.resize(length as usize, 0);
        let place = |end: u64| match end % file.bytes + length <= file.bytes {
            true => end,
            false => end.next_multiple_of(file.bytes),
        };
        let (Ok(last) | Err(last)) =
            end.fetch_update(Relaxed, Relaxed, |it| Some(place(it) + length));
        let offset = place(last) % file.bytes;
        file.writer.write_all_at(&bytes, offset)?;
        file.writer.write_back()?;
        for (set, slot) in rows {
            table[set].push(Slot { offset: offset as u32 + slot.offset, ..slot });
        }
        Ok(())
    }

    /// The ring, if `block` is for this caller to write.
    fn claim(&self, block: &Block, now_ms: u64) -> io::Result<Option<&Ring>> {
        let oldest_ms = now_ms.saturating_sub(AGE_MS_MAX);
        if block.timestamp_ms < oldest_ms {
            return Ok(None);
        }
        let mut written = self.written.lock();
        *written = written.split_off(&(oldest_ms, 0));
        if !written.insert((block.timestamp_ms, block.number())) {
            return Ok(None);
        }
        if self.ring.get().is_none() {
            let bytes = BYTES_MAX.min(8 * self.sets as u64 * BYTES_PER_SLOT);
            let file = File::create(&self.disk, &self.path, bytes)?;
            let table = (0..self.sets).map(|_| Set::default()).collect();
            self.ring.get_or_init(|| Ring { file, table, end: 0.into() });
        }
        Ok(self.ring.get())
    }
}

#[test]
fn a_kept_receipt_is_right_and_one_that_was_overwritten_damaged_or_too_old_is_a_miss() {
    use crate::testing::{TestChain, Wallet};

    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    let mut commit = |_| chain.commit(Vec::from_iter((1..4).map(|it| wallet.register(it, it))));
    let blocks = Vec::from_iter((0..20).map(&mut commit));
    let receipts = Receipts::new(Disk::plain(), &chain.data_dir(), 1023, chain.ledger.0.tagger);
    let hits = |block: &Block| {
        let read = |index: usize| {
            let found = receipts.find(block.transactions[index].hash)?.read().blocking_recv().ok();
            found.inspect(|it| assert_eq!(*it, block.receipt(index)))
        };
        (0..3).filter_map(read).count()
    };
    receipts.keep(&blocks[0], blocks[0].timestamp_ms + AGE_MS_MAX + 1).unwrap();
    assert_eq!(hits(&blocks[0]), 0);
    // The ring has sixteen pages, and the first block is not written again.
    blocks.iter().chain(&blocks[..1]).for_each(|block| receipts.keep(block, 0).unwrap());
    assert!(blocks.iter().map(|it| hits(it)).eq([0; 4].into_iter().chain([3; 16])));
    let Ring { file, .. } = receipts.ring.get().unwrap();
    file.writer.write_all_at(&[!blocks[16].hash[0]], CHECKSUM_BYTES as u64).unwrap();
    assert_eq!(hits(&blocks[16]), 2);
}
