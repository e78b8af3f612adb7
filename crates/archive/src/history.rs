//! Reads blocks from archives. Every byte is checked against the seal that the cluster's log names.
//!
//! A block takes one request if its part was read lately, and otherwise one more for the part's table
//! and up to four for seals.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{ArchiveId, Archives, Digest, SealId};
use forewarn_types::wire::{DecodeError, Wire};
use forewarn_types::{Entry, Payload};
use parking_lot::Mutex;

use crate::archive::{Kind, from_any};
use crate::part::{self, Row};
use crate::seal::walk;
use crate::{Archive, Result, Seal};

/// Of seals, and of tables. Either takes 64 KiB at most.
const CACHED_MAX: usize = 64;
const MISPLACED: DecodeError = DecodeError("a block is not where its seal says");

#[derive(Default)]
pub struct History {
    seals: Recent<Seal>,
    tables: Recent<Vec<Row>>,
    /// It is asked first, so that one which hangs costs only one read its deadline.
    last_to_answer: Mutex<Option<ArchiveId>>,
}

/// By digest, and the last used first.
struct Recent<T>(Mutex<VecDeque<(Digest, Arc<T>)>>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Recent<T> {
    fn get(&self, digest: Digest, read: impl FnOnce() -> Result<T>) -> Result<Arc<T>> {
        let cached = self.0.lock().iter().find(|it| it.0 == digest).map(|it| it.1.clone());
        let value = cached.map_or_else(|| read().map(Arc::new), Ok)?;
        let mut all = self.0.lock();
        all.retain(|it| it.0 != digest);
        all.push_front((digest, value.clone()));
        all.truncate(CACHED_MAX);
        Ok(value)
    }
}

impl History {
    /// The encoded block, as the log has it, from any of `archives` that holds it.
    pub fn block(&self, state: &Archives, archives: &[Archive], number: u64) -> Result<Bytes> {
        let tip = |archive: &Archive| {
            state.get(&archive.id())?.tip.filter(|tip| (1..=tip.last_block).contains(&number))
        };
        let mut holders = Vec::from_iter(archives.iter().filter(|it| tip(it).is_some()));
        let first = *self.last_to_answer.lock();
        holders.sort_by_key(|it| Some(it.id()) != first);
        from_any(holders, format_args!("block {number}"), |archive| {
            let block = self.read(archive, tip(archive).expect("it is a holder"), number)?;
            *self.last_to_answer.lock() = Some(archive.id());
            Ok(block)
        })
    }

    fn read(&self, archive: &Archive, tip: SealId, number: u64) -> Result<Bytes> {
        let step =
            |id: SealId| self.seals.get(id.digest, || Seal::decode(&archive.read(&id.into())?));
        let seal = walk(tip, |it| it.last_block >= number, step)?;
        let part = seal.parts.iter().find(|it| it.last_block >= number).ok_or(MISPLACED)?;
        let (name, table) = (part.object.name(seal.period, Kind::Blocks), part.table);
        let rows = self.tables.get(table.digest, || {
            Ok(part::blocks(&archive.read_range(&name, 0..table.bytes.into(), &table.digest)?)?)
        })?;
        let row = rows.iter().nth_back((part.last_block - number) as usize).ok_or(MISPLACED)?;
        let entry =
            Entry::from_bytes(&archive.read_range(&name, row.range.clone(), &row.digest)?)?;
        match entry.payload {
            Payload::Block { number: found, bytes } if found == number => Ok(bytes),
            _ => Err(MISPLACED.into()),
        }
    }
}
