//! The [rows](super::row) of some consecutive blocks, sorted by account and block, in a file with no name.
//!
//! ```text
//! chunk  rows, zeros, 2 length of the rows, 4 CRC-32 that also covers the table's serial and the chunk's number
//! ```

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::Path;

use forewarn_disk::Priority::Background;
use forewarn_disk::{Disk, ReadFile, WriteFile};

use super::row::{Place, ROW_BYTES_MAX, Row, read_rows};
use crate::Stamp;

/// About 110 rows.
pub const CHUNK_BYTES: usize = 8 << 10;
const ROWS_BYTES: usize = CHUNK_BYTES - size_of::<u16>() - size_of::<u32>();
/// What is written, or freed, at once. More would hold up the log's fsync.
const WRITE_BYTES: usize = 1 << 20;
const FREE_BYTES: u64 = 8 << 20;

pub struct Table {
    pub blocks: RangeInclusive<u64>,
    pub reader: ReadFile,
    pub writer: WriteFile,
    pub bytes: u64,
    serial: u32,
    /// Each chunk's first.
    places: Vec<Place>,
    /// Of the blocks that have rows, ascending.
    pub stamps: Vec<Stamp>,
}

impl Table {
    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.places) + size_of_val(&*self.stamps)
    }

    pub fn chunk_count(&self) -> usize {
        self.places.len()
    }

    /// Those that may have rows in `places`.
    pub fn chunks(&self, places: &RangeInclusive<Place>) -> Range<usize> {
        let first = self.places.partition_point(|it| it < places.start());
        first.saturating_sub(1)..self.places.partition_point(|it| it <= places.end())
    }

    pub fn first_block_in(&self, chunk: usize) -> u64 {
        self.places[chunk].1
    }

    pub fn stamp(&self, number: u64) -> Stamp {
        self.stamps[self.stamps.partition_point(|it| it.number < number)]
    }

    /// Gives `visit` the rows in `bytes`, which were read from the chunk `first` on.
    pub fn decode(
        &self,
        first: usize,
        bytes: &[u8],
        mut visit: impl FnMut(&Row),
    ) -> io::Result<()> {
        for (number, chunk) in (first..).zip(bytes.as_chunks::<CHUNK_BYTES>().0) {
            let (body, checksum) = chunk.split_last_chunk().expect("a chunk is longer");
            if *checksum != self.checksum(number, body) {
                return Err(io::Error::other("a chunk has a wrong checksum"));
            }
            let (rows, length) = body.split_last_chunk().expect("a chunk is longer");
            let length = ROWS_BYTES.min(u16::from_le_bytes(*length).into());
            read_rows(&rows[..length], &mut visit).map_err(io::Error::other)?;
        }
        Ok(())
    }

    fn checksum(&self, chunk: usize, body: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.serial);
        hasher.update(body);
        hasher.update(&chunk.to_le_bytes());
        hasher.finalize().to_le_bytes()
    }

    /// Frees some of its space. True while there is more.
    pub fn shrink(&mut self) -> bool {
        self.bytes = self.bytes.saturating_sub(FREE_BYTES);
        self.bytes > 0 && self.writer.set_len(self.bytes).is_ok()
    }
}

pub struct Draft {
    table: Table,
    /// Whole chunks, and then the rows of the next.
    unwritten: Vec<u8>,
    previous: Row,
}

impl Draft {
    /// `path` is its name for an instant.
    pub fn new(
        (disk, path): (&Disk, &Path),
        serial: u32,
        blocks: RangeInclusive<u64>,
        stamps: Vec<Stamp>,
    ) -> io::Result<Self> {
        let (writer, reader) = (disk.create(path, Background)?, disk.open(path));
        disk.volume().remove_file(path)?;
        let (bytes, places, unwritten, previous) = Default::default();
        let table = Table { blocks, reader: reader?, writer, bytes, serial, places, stamps };
        Ok(Self { table, unwritten, previous })
    }

    /// In the order of their places.
    pub fn add(&mut self, row: &Row) -> io::Result<()> {
        if self.unwritten.len().is_multiple_of(CHUNK_BYTES) {
            self.table.places.push(row.place());
            self.previous = Row::default();
        }
        row.put(&self.previous, &mut self.unwritten);
        self.previous = *row;
        if self.unwritten.len() % CHUNK_BYTES + ROW_BYTES_MAX > ROWS_BYTES {
            self.end_chunk();
            if self.unwritten.len() >= WRITE_BYTES {
                self.write()?;
            }
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Table> {
        if !self.unwritten.len().is_multiple_of(CHUNK_BYTES) {
            self.end_chunk();
        }
        self.write()?;
        self.table.places.shrink_to_fit();
        self.table.stamps.shrink_to_fit();
        Ok(self.table)
    }

    fn end_chunk(&mut self) {
        let length = self.unwritten.len() % CHUNK_BYTES;
        let start = self.unwritten.len() - length;
        self.unwritten.resize(start + ROWS_BYTES, 0);
        self.unwritten.extend((length as u16).to_le_bytes());
        let checksum = self.table.checksum(self.table.places.len() - 1, &self.unwritten[start..]);
        self.unwritten.extend(checksum);
    }

    fn write(&mut self) -> io::Result<()> {
        self.table.writer.write_all_at(&self.unwritten, self.table.bytes)?;
        self.table.bytes += self.unwritten.len() as u64;
        self.unwritten.clear();
        self.table.writer.write_back()
    }
}
