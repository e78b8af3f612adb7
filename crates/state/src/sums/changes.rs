//! What each block added to the sums, kept on disk between saves. A start that took this from the
//! log would decode and hash every block since the last save, which is a hundred times as slow.
//!
//! ```text
//! name    the first block's number | "-" | the last one's
//! file    "FWDIFF" | version u16 | the rest of the sums' header | blocks | trailer
//! block   number u64 | count u32 | for each write: bucket u32, change u64
//! trailer hash of the last block, 32 | CRC-32 of all that came before, u32
//! ```
//!
//! Numbers are little-endian. A file's blocks were applied by one run, so the last one's hash stands
//! for them all. A file is used whole or not at all, and what no file gives comes from the log.

use std::fs;
use std::io::{self, Write as _};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use alloy_primitives::B256;
use forewarn_disk::{Disk, Priority};
use forewarn_types::Bucket;
use forewarn_types::wire::{DecodeError, Reader};

use super::Sums;
use super::saved::{create_private, header};

const MAGIC: [u8; 8] = *b"FWDIFF\x01\0";
const CHANGE_BYTES: usize = 12;
/// A block counts as this many writes besides its own, since the log gives it at a price.
const BLOCK_WEIGHT: u64 = 64;
/// A file has a quarter of what comes between saves, within these. The most is about a second of a
/// burst. A crash loses up to that much, which the log then gives.
const FILE_WEIGHT_MIN: u64 = 1 << 16;
const FILE_WEIGHT_MAX: u64 = 1 << 18;
/// Changes that have not been written by this many are dropped.
const UNWRITTEN_WEIGHT_MAX: u64 = 4 * FILE_WEIGHT_MAX;
/// No file is larger: one block may overshoot the weight.
const FILE_BYTES_MAX: u64 = 64 << 20;
/// The log's fsync may have to wait for one of these.
const SYNC_BYTES: usize = 1 << 20;

/// What a block of so many changes adds to the work of a start.
pub(super) fn weight(changes: usize) -> u64 {
    changes as u64 + BLOCK_WEIGHT
}

/// The blocks that are in no file yet.
#[derive(Default)]
pub(super) struct Unwritten {
    bytes: Vec<u8>,
    first: u64,
    last: u64,
    weight: u64,
}

impl Unwritten {
    pub fn push(&mut self, block: u64, changes: &[(Bucket, u64)]) {
        if self.weight == 0 || self.weight > UNWRITTEN_WEIGHT_MAX {
            self.bytes.clear();
            (self.first, self.weight) = (block, 0);
        }
        (self.last, self.weight) = (block, self.weight + weight(changes.len()));
        self.bytes.extend(block.to_le_bytes());
        self.bytes.extend((changes.len() as u32).to_le_bytes());
        for (bucket, change) in changes {
            self.bytes.extend(bucket.number.to_le_bytes());
            self.bytes.extend(change.to_le_bytes());
        }
    }

    pub fn take_if_full(&mut self, between_saves: u64) -> Option<Self> {
        let full = (between_saves / 4).clamp(FILE_WEIGHT_MIN, FILE_WEIGHT_MAX);
        (self.weight >= full).then(|| std::mem::take(self))
    }

    pub fn last(&self) -> u64 {
        self.last
    }
}

/// The folder of changes.
pub(super) struct Changes {
    disk: Disk,
    dir: PathBuf,
}

impl Changes {
    pub fn beside(sums_file: &Path, disk: Disk) -> Self {
        Self { disk, dir: sums_file.with_added_extension("changes") }
    }

    /// The files, each with the blocks that its name claims.
    pub fn list(&self) -> Vec<(PathBuf, RangeInclusive<u64>)> {
        let named = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (first, last) = name.to_str()?.split_once('-')?;
            Some((entry.path(), first.parse().ok()?..=last.parse().ok()?))
        };
        fs::read_dir(&self.dir).into_iter().flatten().flatten().filter_map(named).collect()
    }

    /// Removes the files that have no block after `block`.
    pub fn remove_through(&self, block: u64) {
        for (path, _) in self.list().iter().filter(|(_, blocks)| *blocks.end() <= block) {
            let _ = self.disk.discard(path, || fs::remove_file(path));
        }
    }

    /// `hash` is that of the last block.
    pub fn write(&self, sums: &Sums, blocks: &Unwritten, hash: B256) -> io::Result<()> {
        let mut bytes = [&header(MAGIC, sums)[..], &blocks.bytes, &hash[..]].concat();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        fs::create_dir_all(&self.dir)?;
        let path = self.dir.join(format!("{}-{}", blocks.first, blocks.last));
        let mut file = create_private(&self.disk, &path)?;
        for piece in bytes.chunks(SYNC_BYTES) {
            file.write_all(piece)?;
            file.sync()?;
        }
        self.disk.sync_dir(&self.dir)
    }

    /// Gives `take` each block of a file, unless that is damaged, or of other sums, or of another
    /// chain than `hash` tells of.
    pub fn read(
        &self,
        path: &Path,
        sums: &Sums,
        hash: impl FnOnce(u64) -> io::Result<B256>,
        mut take: impl FnMut(u64, &[(Bucket, u64)]),
    ) -> io::Result<()> {
        let file = self.disk.open(path)?;
        let length = file.size()?.min(FILE_BYTES_MAX) as usize;
        let bytes = self.disk.read_blocking(&file, 0, length, Priority::Background)?;
        let (blocks, last_hash) = parse(&bytes, &header(MAGIC, sums)).map_err(io::Error::other)?;
        if hash(blocks.last().map_or(0, |(number, _)| *number))? != last_hash {
            return Err(io::Error::other("it is of another chain"));
        }
        let (bits, mut changes) = (sums.bits, Vec::new());
        for (number, encoded) in blocks {
            changes.clear();
            changes.extend(encoded.iter().map(|&[a, b, c, d, change @ ..]| {
                let number = (u64::from(u32::from_le_bytes([a, b, c, d])) % (1 << bits)) as u32;
                (Bucket { bits, number }, u64::from_le_bytes(change))
            }));
            take(number, &changes);
        }
        Ok(())
    }
}

type Blocks<'a> = Vec<(u64, &'a [[u8; CHANGE_BYTES]])>;

fn parse<'a>(bytes: &'a [u8], header: &[u8]) -> Result<(Blocks<'a>, B256), DecodeError> {
    let sound =
        |(rest, checksum): &(&[u8], &[u8; 4])| crc32fast::hash(rest).to_le_bytes() == **checksum;
    let (rest, _) =
        bytes.split_last_chunk().filter(sound).ok_or(DecodeError("its checksum is wrong"))?;
    let body = rest.strip_prefix(header).and_then(<[u8]>::split_last_chunk);
    let (body, hash) = body.ok_or(DecodeError("it is of other sums, or of another version"))?;
    let (mut reader, mut blocks) = (Reader::new(body), Vec::new());
    while reader.remaining() > 0 {
        let number = u64::from_le_bytes(reader.array()?);
        let count = u32::from_le_bytes(reader.array()?) as usize;
        blocks.push((number, reader.take(count * CHANGE_BYTES)?.as_chunks().0));
    }
    Ok((blocks, B256::new(*hash)))
}
