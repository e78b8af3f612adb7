//! A bin holds the unsorted records of one range of prefixes: in memory at first, and then in a
//! file that has no name, so that it vanishes when the bin is dropped or the process dies. The file's
//! checksum stays in memory. Nothing else would show damage, since the state root is summed afterwards.
//!
//! ```text
//! record   prefix u32 | length u32 | key | value      (key and value in their `Wire` encodings)
//! ```

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use forewarn_types::wire::Wire;
use forewarn_types::{Key, Value};

use crate::{Error, Result};

const HEADER_BYTES: usize = 8;

pub fn put_record(out: &mut Vec<u8>, prefix: u32, key: &Key, value: &Value) {
    out.extend((u64::from(prefix)).to_le_bytes());
    let start = out.len();
    key.encode(out);
    value.encode(out);
    let length = (out.len() - start) as u32;
    out[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

pub struct Record<'a> {
    pub prefix: u32,
    pub bytes: &'a [u8],
}

impl<'a> Record<'a> {
    /// The record that starts `bytes`, if all of it is there.
    #[inline]
    pub fn first(bytes: &'a [u8]) -> Option<Self> {
        let header = u64::from_le_bytes(*bytes.first_chunk()?);
        let bytes = bytes.get(..HEADER_BYTES + (header >> 32) as usize)?;
        Some(Self { prefix: header as u32, bytes })
    }

    /// The key and the value.
    pub fn body(&self) -> &'a [u8] {
        &self.bytes[HEADER_BYTES..]
    }
}

#[derive(Default)]
pub struct Bin {
    file: Option<File>,
    file_bytes: usize,
    file_checksum: crc32fast::Hasher,
    /// The records after those in the file.
    pub tail: Vec<u8>,
}

impl Bin {
    pub fn bytes(&self) -> usize {
        self.file_bytes + self.tail.len()
    }

    /// Adds whole records, keeping at most `tail_bytes` of earlier ones in memory.
    pub fn append(&mut self, records: &[u8], dir: &Path, tail_bytes: usize) -> Result<()> {
        if !self.tail.is_empty() && self.tail.len() + records.len() > tail_bytes {
            let file = match &self.file {
                Some(file) => file,
                None => self.file.insert(unnamed_file(dir).map_err(Error::io(dir))?),
            };
            file.write_all_at(&self.tail, self.file_bytes as u64).map_err(Error::io(dir))?;
            self.file_bytes += self.tail.len();
            self.file_checksum.update(&self.tail);
            self.tail.clear();
        }
        self.tail.extend_from_slice(records);
        Ok(())
    }

    /// Replaces `records` with all of the bin's.
    pub fn load(self, records: &mut Vec<u8>, dir: &Path) -> Result<()> {
        records.reserve_exact(self.bytes().saturating_sub(records.len()));
        records.resize(self.file_bytes, 0);
        self.read(records, 0, dir)?;
        self.check(crc32fast::hash(records), dir)?;
        records.extend_from_slice(&self.tail);
        Ok(())
    }

    /// Deals the records into 16 bins, by the four bits of their prefixes from `shift` up.
    pub fn split(self, shift: u32, dir: &Path, tail_bytes: usize) -> Result<[Self; 16]> {
        let mut bins: [Self; 16] = Default::default();
        let mut deal = |mut rest: &[u8]| -> Result<usize> {
            while let Some(Record { prefix, bytes }) = Record::first(rest) {
                bins[(prefix >> shift) as usize % 16].append(bytes, dir, tail_bytes)?;
                rest = &rest[bytes.len()..];
            }
            Ok(rest.len())
        };
        let (mut chunk, mut checksum) = (Vec::new(), crc32fast::Hasher::new());
        for offset in (0..self.file_bytes).step_by(tail_bytes) {
            let carried = chunk.len();
            chunk.resize(carried + tail_bytes.min(self.file_bytes - offset), 0);
            self.read(&mut chunk[carried..], offset, dir)?;
            checksum.update(&chunk[carried..]);
            let left = deal(&chunk)?;
            chunk.drain(..chunk.len() - left);
        }
        self.check(checksum.finalize(), dir)?;
        deal(&self.tail)?;
        Ok(bins)
    }

    fn check(&self, checksum: u32, dir: &Path) -> Result<()> {
        if checksum == self.file_checksum.clone().finalize() {
            return Ok(());
        }
        let cause = "the import's scratch file has changed since it was written: check this disk, and try again";
        Err(Error::io(dir)(std::io::Error::other(cause)))
    }

    fn read(&self, bytes: &mut [u8], offset: usize, dir: &Path) -> Result<()> {
        let read = self.file.as_ref().map(|file| file.read_exact_at(bytes, offset as u64));
        read.unwrap_or(Ok(())).map_err(Error::io(dir))
    }
}

fn unnamed_file(dir: &Path) -> std::io::Result<File> {
    let path = dir.join(format!("{:016x}.import", rand::random::<u64>()));
    let file = File::create_new(&path)?;
    fs::remove_file(path).map(|()| file)
}

#[test]
fn any_flipped_bit_in_a_bins_file_is_an_error() {
    let dir = tempfile::tempdir().unwrap();
    let mut record = Vec::new();
    put_record(&mut record, 7, &Key::Account([1; 20].into()), &Value::Absent);
    let flipped = |bit: usize| {
        let mut bin = Bin::default();
        (0..4).for_each(|_| bin.append(&record, dir.path(), 64).unwrap());
        let byte = [record[bit / 8] ^ 1 << (bit % 8)];
        bin.file.as_ref().unwrap().write_all_at(&byte, bit as u64 / 8).unwrap();
        bin
    };
    for bit in 0..8 * record.len() {
        assert!(flipped(bit).load(&mut Vec::new(), dir.path()).is_err(), "bit {bit}");
        assert!(flipped(bit).split(0, dir.path(), 64).is_err(), "bit {bit}");
    }
}
