//! Every byte of a part's file belongs to a page, and every page is checked whenever it is read.
//!
//! ```text
//! page   checksum u32 | payload length u32 | payload | zeros, to a multiple of 4,096 bytes
//! ```
//!
//! Numbers are little-endian. The checksum is the CRC-32 of the rest of the page, started from a
//! mix of the file's id and the page's offset, so that a good page in the wrong place fails too.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use forewarn_disk::{Disk, Priority, ReadFile, WriteFile};
use forewarn_types::wire::{DecodeError, Reader};

use crate::{Error, Result};

pub const BLOCK_BYTES: usize = 4096;
const HEADER_BYTES: usize = 8;
/// The largest payload of a page of one block.
pub const PAYLOAD_BYTES: usize = BLOCK_BYTES - HEADER_BYTES;

/// A journalling file system makes the log's fsync wait for ours, so ours must be short.
const SYNC_BYTES: u64 = 4 << 20;

pub fn checksum(id: u64, offset: u64, bytes: &[u8]) -> u32 {
    let start = (id ^ id >> 32).wrapping_add(offset / BLOCK_BYTES as u64);
    let mut hasher = crc32fast::Hasher::new_with_initial(start as u32);
    hasher.update(bytes);
    hasher.finalize()
}

/// The size on disk of a page with this payload.
pub fn page_bytes(payload_bytes: usize) -> usize {
    (HEADER_BYTES + payload_bytes).next_multiple_of(BLOCK_BYTES)
}

/// The checksum and payload length that `bytes` start with.
fn header(bytes: &[u8]) -> Result<(u32, usize), DecodeError> {
    let mut reader = Reader::new(bytes);
    Ok((u32::from_le_bytes(reader.array()?), u32::from_le_bytes(reader.array()?) as usize))
}

pub struct PageFile {
    pub id: u64,
    pub file: ReadFile,
}

impl PageFile {
    /// Checks the page that starts `bytes`, which were read at `offset`, and returns its payload.
    pub fn payload<'a>(&self, offset: u64, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let checked = header(bytes).and_then(|(stored, length)| {
            let rest = bytes.get(4..page_bytes(length)).ok_or(DecodeError("a page is too long"))?;
            if checksum(self.id, offset, rest) == stored {
                Ok(&bytes[HEADER_BYTES..][..length])
            } else {
                Err(DecodeError("a page's checksum is wrong"))
            }
        });
        checked.map_err(self.damaged(offset))
    }

    /// Reads the one page that fills `span`, and decodes it.
    pub fn read<T>(
        &self,
        disk: &Disk,
        span: Range<u64>,
        priority: Priority,
        decode: impl FnOnce(&[u8]) -> Result<T, DecodeError>,
    ) -> Result<T> {
        let bytes = disk.read_blocking(&self.file, span.start, length(&span), priority)?;
        decode(self.payload(span.start, &bytes)?).map_err(self.damaged(span.start))
    }

    pub fn open_to_sync(&self, disk: &Disk) -> Result<WriteFile> {
        Ok(disk.open_for_write(self.file.path(), Priority::Background)?)
    }

    pub fn damaged(&self, offset: u64) -> impl FnOnce(DecodeError) -> Error {
        Error::damaged(self.file.path(), offset)
    }
}

pub fn length(span: &Range<u64>) -> usize {
    span.end.saturating_sub(span.start) as usize
}

/// Steps through the pages of a span, reading a chunk at a time.
#[derive(Default)]
pub struct PageReader {
    /// What follows the current page.
    rest: Range<u64>,
    chunk: Vec<u8>,
    chunk_offset: u64,
    /// Within `chunk`.
    payload: Range<usize>,
}

impl PageReader {
    pub fn new(span: Range<u64>) -> Self {
        Self { chunk_offset: span.start, rest: span, ..Self::default() }
    }

    /// Empty before the first page.
    #[inline]
    pub fn payload(&self) -> &[u8] {
        &self.chunk[self.payload.clone()]
    }

    pub fn offset(&self) -> u64 {
        self.chunk_offset + self.payload.start.saturating_sub(HEADER_BYTES) as u64
    }

    /// Moves to the next page, if there is one.
    pub fn advance(&mut self, disk: &Disk, file: &PageFile, chunk_bytes: usize) -> Result<bool> {
        if self.rest.is_empty() {
            return Ok(false);
        }
        let offset = self.rest.start;
        loop {
            let held = &self.chunk[(offset - self.chunk_offset) as usize..];
            let needed = header(held).map_or(BLOCK_BYTES, |(_, length)| page_bytes(length));
            if needed > length(&self.rest) {
                return Err(file.damaged(offset)(DecodeError("a page is too long")));
            } else if needed <= held.len() {
                let start = (offset - self.chunk_offset) as usize + HEADER_BYTES;
                self.payload = start..start + file.payload(offset, held)?.len();
                self.rest.start += needed as u64;
                return Ok(true);
            }
            let wanted = needed.max(chunk_bytes).min(length(&self.rest));
            self.chunk = disk.read_blocking(&file.file, offset, wanted, Priority::Background)?;
            self.chunk_offset = offset;
        }
    }
}

/// Writes a new file, and removes it again if dropped unfinished.
pub struct PageWriter {
    id: u64,
    file: WriteFile,
    /// Present until the file is complete.
    unfinished: Option<PathBuf>,
    chunk: Vec<u8>,
    chunk_bytes: usize,
    written: u64,
    synced: u64,
}

impl PageWriter {
    pub fn create(disk: &Disk, path: PathBuf, id: u64, chunk_bytes: usize) -> Result<Self> {
        let file = disk.create(&path, Priority::Background)?;
        let chunk = Vec::with_capacity(chunk_bytes);
        Ok(Self { id, file, unfinished: Some(path), chunk, chunk_bytes, written: 0, synced: 0 })
    }

    /// Where the next page will start.
    #[inline]
    pub fn offset(&self) -> u64 {
        self.written + self.chunk.len() as u64
    }

    /// Adds a page whose payload is `pieces`, joined.
    pub fn push(&mut self, pieces: &[&[u8]]) -> Result<()> {
        let (offset, start) = (self.offset(), self.chunk.len());
        let length: usize = pieces.iter().map(|piece| piece.len()).sum();
        self.chunk.extend([0; 4]);
        self.chunk.extend(u32::try_from(length).expect("a payload is under 4 GiB").to_le_bytes());
        pieces.iter().for_each(|piece| self.chunk.extend_from_slice(piece));
        self.chunk.resize(start + page_bytes(length), 0);
        let (stored, rest) = self.chunk[start..].split_at_mut(4);
        stored.copy_from_slice(&checksum(self.id, offset, rest).to_le_bytes());
        if self.chunk.len() >= self.chunk_bytes { self.write() } else { Ok(()) }
    }

    /// Keeps the file, and opens it for reading. Its last few megabytes are not yet durable.
    pub fn finish(mut self, disk: &Disk) -> Result<PageFile> {
        self.write()?;
        self.file.write_back()?;
        let file = disk.open(self.unfinished.as_ref().expect("only this takes it"))?;
        self.unfinished = None;
        Ok(PageFile { id: self.id, file })
    }

    fn write(&mut self) -> Result<()> {
        if self.chunk.is_empty() {
            return Ok(());
        }
        self.file.write_all_at(&self.chunk, self.written)?;
        self.written = self.offset();
        self.chunk.clear();
        if self.written - self.synced >= SYNC_BYTES {
            self.file.sync()?;
            self.file.write_back()?;
            self.synced = self.written;
        }
        Ok(())
    }
}

impl Drop for PageWriter {
    fn drop(&mut self) {
        if let Some(path) = &self.unfinished {
            // If this fails, the next open removes the file, since no manifest names it.
            let _ = fs::remove_file(path);
        }
    }
}
