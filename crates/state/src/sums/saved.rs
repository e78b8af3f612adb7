//! The sums on disk, which save a restart from scanning the state.
//!
//! ```text
//! file    "FWSUMS" | version u16 | bits u8 | the store's salt, 16 | secret, 16 | chunks | trailer
//! chunk   block number u64 | up to 32,768 sums, u64 each
//! trailer hash of the last chunk's block, 32 | CRC-32 of all that came before, u32
//! ```
//!
//! Numbers are little-endian. Blocks go on being applied during a save, so each chunk is as of a
//! block of its own. The file is replaced atomically, and losing it costs only a scan.

use std::fs::{self, File};
use std::io::{self, Write as _};
use std::ops::RangeInclusive;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use alloy_primitives::B256;
use forewarn_disk::{Disk, Priority, WriteFile};
use forewarn_store::Salt;
use forewarn_types::Bucket;
use forewarn_types::wire::{DecodeError, Reader};

use super::Sums;

const MAGIC: [u8; 8] = *b"FWSUMS\x06\0";
const HEADER_BYTES: usize = MAGIC.len() + 1 + 16 + 16;
const CHUNK_BITS: u8 = 15;
const CHUNKS_PER_READ: usize = 16;
const CHUNKS_PER_WRITE: usize = 4;
const PAUSE: Duration = Duration::from_millis(50);

/// Sums as they were saved, not yet moved to the store's block.
pub(super) struct Saved {
    /// Each chunk's block, ascending.
    blocks: Vec<u64>,
    last_hash: B256,
}

impl Saved {
    pub fn blocks(&self) -> RangeInclusive<u64> {
        self.blocks[0]..=self.blocks[self.blocks.len() - 1]
    }

    /// Fails unless `hash`, which is of the log's block with their last number, is the one they had.
    pub fn check(&self, hash: B256) -> io::Result<()> {
        match hash == self.last_hash {
            true => Ok(()),
            false => Err(io::Error::other("the saved sums are of another chain")),
        }
    }

    /// The blocks that lie between some chunk and `target`.
    pub fn gap(&self, target: u64) -> RangeInclusive<u64> {
        let (first, last) = self.blocks().into_inner();
        first.min(target) + 1..=last.max(target)
    }

    /// Adds `block` to the chunks that need it to reach `target`, and takes it out of those that
    /// are past `target` by it.
    pub fn close_gap(&self, sums: &Sums, target: u64, block: u64, changes: &[(Bucket, u64)]) {
        sums.add_all(changes, |(bucket, change)| {
            match (block <= self.block_of(bucket), block <= target) {
                (false, true) => Some((bucket, change)),
                (true, false) => Some((bucket, change.wrapping_neg())),
                _ => None,
            }
        });
    }

    fn block_of(&self, bucket: Bucket) -> u64 {
        self.blocks[(bucket.number >> CHUNK_BITS) as usize]
    }
}

/// Reads a file that has this `salt` and some of `bits`, for a store that is at `block`.
pub(super) fn load(
    disk: &Disk,
    path: &Path,
    salt: Salt,
    bits: RangeInclusive<u8>,
    block: u64,
) -> io::Result<(Sums, Saved)> {
    let file = disk.open(path)?;
    let (mut offset, mut checksum) = (0, crc32fast::Hasher::new());
    let mut next = |length: usize| {
        let bytes = disk.read_blocking(&file, offset, length, Priority::Background)?;
        let before = checksum.clone().finalize();
        offset += length as u64;
        checksum.update(&bytes);
        io::Result::Ok((bytes, before))
    };
    let (saved_bits, secret) =
        parse_header(&next(HEADER_BYTES)?.0, salt, bits).map_err(io::Error::other)?;
    let sums = Sums::new(secret, salt, saved_bits, block);
    let mut blocks = Vec::new();
    for some in sums.sums.chunks(CHUNKS_PER_READ << CHUNK_BITS) {
        let chunks = some.chunks(1 << CHUNK_BITS);
        let (bytes, _) = next((some.len() + chunks.len()) * size_of::<u64>())?;
        let mut words = bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        for chunk in chunks {
            blocks.extend(words.next());
            chunk.iter().zip(&mut words).for_each(|(sum, word)| sum.store(word, Relaxed));
        }
    }
    let last_hash = B256::from_slice(&next(B256::len_bytes())?.0);
    let (stored, computed) = next(size_of::<u32>())?;
    if stored != computed.to_le_bytes() || !blocks.is_sorted() || offset != file.size()? {
        return Err(io::Error::other("its checksum is wrong"));
    }
    Ok((sums, Saved { blocks, last_hash }))
}

fn parse_header(
    bytes: &[u8],
    salt: Salt,
    wanted_bits: RangeInclusive<u8>,
) -> Result<(u8, [u8; 16]), DecodeError> {
    let mut reader = Reader::new(bytes);
    if reader.array()? != MAGIC {
        return Err(DecodeError("not a file of sums, or of another version"));
    }
    let bits = reader.byte()?;
    if !wanted_bits.contains(&bits) || reader.array()? != salt.0 {
        return Err(DecodeError("the sums are for another size or another store"));
    }
    Ok((bits, reader.array()?))
}

pub(super) fn header(magic: [u8; 8], sums: &Sums) -> Vec<u8> {
    [&magic[..], &[sums.bits], &sums.salt.0, &sums.secret].concat()
}

/// A new file that only its owner can read.
pub(super) fn create_private(disk: &Disk, path: &Path) -> io::Result<WriteFile> {
    // One left by a crash may have other permissions, or another writer.
    let _ = fs::remove_file(path);
    File::options().write(true).create_new(true).mode(0o600).open(path)?;
    disk.open_for_write(path, Priority::Background)
}

/// Keeps a save near 20 MB a second, and out of the way of the log's fsync.
pub(super) fn slowly(file: &WriteFile) -> io::Result<()> {
    file.sync().map(|()| thread::sleep(PAUSE))
}

/// Saves complete sums. `pace` follows each write, and `hash` gives a block's.
pub(super) fn save(
    disk: &Disk,
    path: &Path,
    sums: &Sums,
    pace: impl Fn(&WriteFile) -> io::Result<()>,
    hash: impl FnOnce(u64) -> io::Result<B256>,
) -> io::Result<()> {
    let draft = path.with_added_extension("tmp");
    let written = create_private(disk, &draft).and_then(|file| write(file, sums, pace, hash));
    // A draft would keep a nearly full disk full.
    written
        .and_then(|()| disk.discard(path, || fs::rename(&draft, path)))
        .inspect_err(|_| _ = disk.discard(&draft, || fs::remove_file(&draft)))
}

fn write(
    mut file: WriteFile,
    sums: &Sums,
    pace: impl Fn(&WriteFile) -> io::Result<()>,
    hash: impl FnOnce(u64) -> io::Result<B256>,
) -> io::Result<()> {
    let mut checksum = crc32fast::Hasher::new();
    let mut out = header(MAGIC, sums);
    let mut block = 0;
    for (index, chunk) in sums.sums.chunks(1 << CHUNK_BITS).enumerate() {
        if index > 0 && index.is_multiple_of(CHUNKS_PER_WRITE) {
            checksum.update(&out);
            file.write_all(&out)?;
            out.clear();
            pace(&file)?;
        }
        let applied = sums.applied.lock();
        block = applied.block;
        out.extend(block.to_le_bytes());
        out.extend(chunk.iter().flat_map(|sum| sum.load(Relaxed).to_le_bytes()));
    }
    out.extend(hash(block)?);
    checksum.update(&out);
    out.extend(checksum.finalize().to_le_bytes());
    file.write_all(&out)?;
    file.sync()
}

#[cfg(test)]
mod tests {
    use alloy_primitives::{Address, U256};
    use forewarn_types::{Key, Value, Write};

    use super::*;

    /// Block `number` sets 64 slots, each in a place of its own, to `number`.
    fn writes(number: u64) -> Vec<Write> {
        let [old, new] = [number - 1, number].map(|word| Value::slot(U256::from(word)));
        let key = |slot: u64| Key::Slot(Address::ZERO, U256::from(slot << 5).into());
        (0..64).map(|slot| Write { key: key(slot), old: old.clone(), new: new.clone() }).collect()
    }

    fn sums_at(block: u64) -> Sums {
        let sums = Sums::new([1; 16], Salt::default(), CHUNK_BITS + 2, 0);
        (1..=block).for_each(|number| sums.apply(number, &writes(number)));
        sums
    }

    fn numbers(sums: &Sums) -> Vec<u64> {
        sums.sums.iter().map(|sum| sum.load(Relaxed)).collect()
    }

    fn in_shuttle(test: fn()) {
        // The sums' atomics are shuttle's here, and work only inside it.
        let scheduler = shuttle::scheduler::RoundRobinScheduler::new(1);
        let mut config = shuttle::Config::new();
        config.max_steps = shuttle::MaxSteps::None;
        shuttle::Runner::new(scheduler, config).run(test);
    }

    #[test]
    fn a_save_that_fails_leaves_no_draft() {
        in_shuttle(|| {
            let (dir, full) =
                (tempfile::tempdir().unwrap(), |_| Err(io::ErrorKind::StorageFull.into()));
            let disk = Disk::cached().unwrap();
            save(&disk, &dir.path().join("sums"), &sums_at(1), |_| Ok(()), full).unwrap_err();
            assert_eq!(dir.path().read_dir().unwrap().count(), 0);
        });
    }

    #[test]
    fn chunks_of_different_blocks_all_move_to_the_stores_block() {
        in_shuttle(move_chunks);
    }

    fn move_chunks() {
        let saved = Saved { blocks: vec![2, 2, 3, 6], last_hash: B256::ZERO };
        for target in 0..9 {
            let mut mixed = sums_at(0);
            for (chunk, block) in saved.blocks.iter().enumerate() {
                let span = chunk << CHUNK_BITS..(chunk + 1) << CHUNK_BITS;
                mixed.sums[span.clone()].swap_with_slice(&mut sums_at(*block).sums[span]);
            }
            for at in saved.gap(target) {
                saved.close_gap(&mixed, target, at, &mixed.effects(&writes(at)).changes);
            }
            assert!(numbers(&mixed) == numbers(&sums_at(target)), "moving to {target}");
        }
    }
}
