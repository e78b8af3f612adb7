//! One statement's reads of the tables, in waves that grow.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use alloy_primitives::Address;
use forewarn_disk::Priority::Query;

use super::note_page;
use super::row::{Place, Row, address, place};
use super::table::{CHUNK_BYTES, Table};
use crate::extracts::bucket::Filing;
use crate::picking::{Room, fit};
use crate::{Error, EventRef, Found, Ledger, Order, Result, Selection};

/// A search gives up once it has passed over so many rows, and so many more for each that it wanted.
/// The index then finds a shop's few refunds among its sales.
const UNWANTED_MAX: usize = 1024;
const UNWANTED_EACH: usize = 64;
/// The chunks of one read, unless a single block has more.
const READ_CHUNKS: RangeInclusive<usize> = 2..=16;
/// What a chunk may take as rows, and then as events.
const DECODED_CHUNK_BYTES: usize = 16 * CHUNK_BYTES;
const FIRST_WAVE_TABLES: usize = 4;

pub struct Search<'a> {
    ledger: &'a Ledger,
    selection: &'a Selection,
    order: Order,
    accounts: Vec<Address>,
    /// Empty if they are of no use to it.
    tables: Arc<[Arc<Table>]>,
    wave_tables: usize,
    read_chunks: usize,
    /// With their tables. The next is last.
    rows: Vec<(usize, Row)>,
    patience: usize,
}

struct Read {
    table: usize,
    chunks: Range<usize>,
    places: RangeInclusive<Place>,
}

impl<'a> Search<'a> {
    pub fn new(ledger: &'a Ledger, selection: &'a Selection, order: Order) -> Self {
        let (mut accounts, mut tables, rows) = Default::default();
        if let Some((Filing::Transfers, words)) = Filing::of(selection)
            && let Some(all) = words.iter().map(address).collect()
        {
            note_page(ledger);
            (accounts, tables) = (all, ledger.0.accounts.tables.read().clone());
        }
        let (wave_tables, read_chunks) = (FIRST_WAVE_TABLES, *READ_CHUNKS.start());
        let patience = UNWANTED_MAX;
        Self {
            ledger,
            selection,
            order,
            accounts,
            tables,
            wave_tables,
            read_chunks,
            rows,
            patience,
        }
    }

    /// The blocks that it can read.
    pub fn blocks(&self) -> Option<RangeInclusive<u64>> {
        let (first, last) = (self.tables.first()?, self.tables.last()?);
        (self.patience > 0).then(|| *first.blocks.start()..=*last.blocks.end())
    }

    /// Reads the first of `blocks`, which it must have, for [`Self::next`] to give. Returns which.
    /// If that fails it has no blocks any more.
    pub fn read(
        &mut self,
        blocks: RangeInclusive<u64>,
        room: Room,
    ) -> Result<Option<RangeInclusive<u64>>> {
        let (blocks, reads) = self.plan(blocks);
        // A read's first and last chunks are mostly other accounts'.
        let bytes = |it: &Read| {
            it.chunks.len() * CHUNK_BYTES + it.chunks.len().saturating_sub(2) * DECODED_CHUNK_BYTES
        };
        fit(room, reads.iter().map(bytes).sum())?;
        self.wave_tables = self.tables.len().min(2 * self.wave_tables);
        self.read_chunks = (2 * self.read_chunks).min(*READ_CHUNKS.end());
        if self.fetch(reads).is_err() {
            self.ledger.0.accounts.is_spoilt.store(true, Relaxed);
            (self.tables, self.rows) = Default::default();
            return Ok(None);
        }
        self.rows.sort_by_cached_key(|(_, row)| (row.block, row.offset));
        self.rows.dedup_by_key(|(_, row)| (row.block, row.offset));
        if self.order == Order::Ascending {
            self.rows.reverse();
        }
        Ok(Some(blocks))
    }

    /// A wave ends within the first table that has more than one read's worth.
    fn plan(&self, mut blocks: RangeInclusive<u64>) -> (RangeInclusive<u64>, Vec<Read>) {
        let table_of = |block| self.tables.partition_point(|it| it.blocks.end() < block);
        let (mut tables, mut reads) =
            (table_of(blocks.start())..=table_of(blocks.end()), Vec::new());
        let ascends = self.order == Order::Ascending;
        let places = |account, blocks: &RangeInclusive<u64>| {
            place(account, *blocks.start())..=place(account, *blocks.end())
        };
        for left in (0..self.wave_tables).rev() {
            let Some(at) = (if ascends { tables.next() } else { tables.next_back() }) else {
                break;
            };
            let (table, uncut) = (&self.tables[at], blocks.clone());
            for account in &self.accounts {
                // The block at the cut is read whole, whichever chunks that takes.
                blocks = match table.chunks(&places(account, &blocks)) {
                    chunks if chunks.len() <= self.read_chunks + 1 => continue,
                    chunks if ascends => {
                        *blocks.start()..=table.first_block_in(chunks.start + self.read_chunks)
                    }
                    chunks => table.first_block_in(chunks.end - self.read_chunks)..=*blocks.end(),
                };
            }
            for places in self.accounts.iter().map(|account| places(account, &blocks)) {
                reads.push(Read { table: at, chunks: table.chunks(&places), places });
            }
            if blocks != uncut {
                break;
            } else if left == 0 && ascends {
                blocks = *blocks.start()..=*blocks.end().min(table.blocks.end());
            } else if left == 0 {
                blocks = *blocks.start().max(table.blocks.start())..=*blocks.end();
            }
        }
        reads.retain(|read| !read.chunks.is_empty());
        (blocks, reads)
    }

    fn fetch(&mut self, reads: Vec<Read>) -> io::Result<()> {
        let ((done, results), count) = (mpsc::channel(), reads.len());
        // Nothing is sent on this, so the thread wakes only once, when the last read lets go of it.
        let (pending, ended) = mpsc::channel::<()>();
        for read in reads {
            let (file, done, pending) =
                (&self.tables[read.table].reader, done.clone(), pending.clone());
            let [offset, length] =
                [read.chunks.start, read.chunks.len()].map(|it| it * CHUNK_BYTES);
            self.ledger.0.accounts.disk.read(file, offset as u64, length, Query, move |bytes| {
                let _ = done.send((read, bytes.map(<[u8]>::to_vec)));
                drop(pending);
            });
        }
        drop((done, pending));
        let _ = ended.recv();
        for _ in 0..count {
            let (Read { table, chunks, places }, bytes) =
                results.recv().map_err(io::Error::other)?;
            self.tables[table].decode(chunks.start, &bytes?, |row| {
                if places.contains(&row.place()) {
                    self.rows.push((table, *row));
                }
            })?;
        }
        Ok(())
    }

    /// The next block that was read and may have wanted events, which ascend.
    pub fn next(&mut self, room: Room) -> Option<Result<Found>> {
        let Self { ledger, selection, .. } = *self;
        loop {
            let &(table, Row { block, .. }) = self.rows.last()?;
            let (mut events, mut has_odd) = (Vec::new(), false);
            while let Some((_, row)) = self.rows.pop_if(|(_, row)| row.block == block) {
                has_odd |= row.is_odd();
                self.patience = self.patience.saturating_sub(1);
                let own =
                    |it: &EventRef| (!row.is_odd() && selection.wants(it)).then(|| it.owned());
                events.extend(row.with_event(own));
            }
            if has_odd && matches!(selection, Selection::Logs { .. }) {
                // The index knows such logs' contracts, so fewer blocks are read in vain.
                self.patience = self.patience.saturating_sub(UNWANTED_EACH);
                let found = ledger.pick_small(selection, block).or_else(|error| match error {
                    Error::Large { bytes } => {
                        Ok(ledger.pick_large(selection, (block, bytes), |_| Vec::new(), room)?.0)
                    }
                    _ => Err(error),
                });
                match found {
                    Ok(found) => events = found.events,
                    Err(error) => return Some(Err(error)),
                }
            }
            // A block that was read in vain is given too, since the caller bounds the work by blocks.
            if has_odd || !events.is_empty() {
                self.patience += UNWANTED_EACH * events.len();
                events.sort_by_key(|event| event.offset);
                return Some(Ok(Found { stamp: self.tables[table].stamp(block), events }));
            }
        }
    }
}
