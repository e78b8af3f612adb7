//! Sorts records that begin with a hash, on disk.
//!
//! They are dealt into files by the hash's first byte, so memory holds a 256th of them at a time. The
//! files have no names, and so end with the process.

use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};
use std::path::Path;

use parking_lot::Mutex;

use crate::Error;

pub(crate) type Record<const WORDS: usize> = [[u8; 32]; WORDS];

#[derive(Debug)]
pub(crate) struct Bins<const WORDS: usize>(Vec<Mutex<BufWriter<File>>>);

impl<const WORDS: usize> Bins<WORDS> {
    pub fn new(dir: &Path) -> Result<Self, Error> {
        let bin = |_| Ok(Mutex::new(BufWriter::new(tempfile::tempfile_in(dir)?)));
        (0..=u8::MAX).map(bin).collect::<Result<_, _>>().map(Self).map_err(Error::Scratch)
    }

    pub fn add(&self, record: &Record<WORDS>) -> Result<(), Error> {
        let mut bin = self.0[usize::from(record[0][0])].lock();
        bin.write_all(record.as_flattened()).map_err(Error::Scratch)
    }

    /// Gives `visit` all the records of each hash, in the order of the hashes.
    pub fn for_each_hash(
        &self,
        mut visit: impl FnMut(&[Record<WORDS>]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let mut bytes = Vec::new();
        for bin in &self.0 {
            let mut bin = bin.lock();
            bytes.clear();
            bin.rewind()
                .and_then(|()| bin.get_mut().read_to_end(&mut bytes))
                .map_err(Error::Scratch)?;
            let records: &mut [Record<WORDS>] = bytes.as_chunks_mut().0.as_chunks_mut().0;
            records.sort_unstable();
            records.chunk_by(|a, b| a[0] == b[0]).try_for_each(&mut visit)?;
        }
        Ok(())
    }
}
