//! Makes one table of several neighbours, a slice at a time, so that new blocks never wait for a long merge.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::sync::Arc;

use forewarn_disk::Disk;
use forewarn_disk::Priority::Background;

use super::row::{Place, Row};
use super::table::{CHUNK_BYTES, Draft, Table};

const READ_CHUNKS: usize = 32;

pub struct Merge {
    sources: Vec<Source>,
    /// Each source's next place, unless it has ended.
    next: BinaryHeap<Reverse<(Place, usize)>>,
    draft: Draft,
}

struct Source {
    table: Arc<Table>,
    /// The next to decode, and the bytes that were read with the one before.
    chunk: usize,
    bytes: Vec<u8>,
    rows: VecDeque<Row>,
}

impl Source {
    fn peek(&mut self, disk: &Disk) -> io::Result<Option<Place>> {
        let Self { table, chunk, bytes, rows } = self;
        if rows.is_empty() && *chunk < table.chunk_count() {
            let start = *chunk % READ_CHUNKS * CHUNK_BYTES;
            if start == 0 {
                let length = READ_CHUNKS.min(table.chunk_count() - *chunk) * CHUNK_BYTES;
                let offset = (*chunk * CHUNK_BYTES) as u64;
                *bytes = disk.read_blocking(&table.reader, offset, length, Background)?;
            }
            table.decode(*chunk, &bytes[start..][..CHUNK_BYTES], |row| rows.push_back(*row))?;
            *chunk += 1;
        }
        Ok(rows.front().map(Row::place))
    }
}

impl Merge {
    pub fn new(disk: &Disk, tables: &[Arc<Table>], draft: Draft) -> io::Result<Self> {
        let mut merge = Self { sources: Vec::new(), next: BinaryHeap::new(), draft };
        for (at, table) in tables.iter().cloned().enumerate() {
            let (chunk, bytes, rows) = Default::default();
            let source = merge.sources.push_mut(Source { table, chunk, bytes, rows });
            merge.next.extend(source.peek(disk)?.map(|place| Reverse((place, at))));
        }
        Ok(merge)
    }

    pub fn reads(&self, table: &Arc<Table>) -> bool {
        self.sources.iter().any(|it| Arc::ptr_eq(&it.table, table))
    }

    /// Moves up to so many `rows`. True once none is left.
    pub fn advance(&mut self, disk: &Disk, rows: usize) -> io::Result<bool> {
        for _ in 0..rows {
            let Some(mut least) = self.next.peek_mut() else { break };
            let source = &mut self.sources[least.0.1];
            self.draft.add(&source.rows[0])?;
            source.rows.pop_front();
            match source.peek(disk)? {
                Some(place) => least.0.0 = place,
                None => _ = PeekMut::pop(least),
            }
        }
        Ok(self.next.is_empty())
    }

    pub fn finish(self) -> io::Result<Table> {
        self.draft.finish()
    }
}
