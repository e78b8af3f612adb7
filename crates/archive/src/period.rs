//! Makes a period's objects from a node's own log and index. They depend only on committed entries, so
//! every node makes the same bytes.

use std::io;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use forewarn_types::{Entry, Key, LogId, Payload, Position, Value, Version, Versions};

use crate::archive::{Kind, Name};
use crate::part::{OBJECT_BYTES, Writer};
use crate::seal::Object;
use crate::{Logged, Result, Seal, Stored, Summariser};

const INDEX_PAGE_BYTES: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// From the one after the previous period's last block, to its own last block.
    pub entries: RangeInclusive<u64>,
    pub blocks: RangeInclusive<u64>,
    pub last_hash: [u8; 32],
    /// Of its piece of the index.
    pub index_bytes: u64,
}

/// A node's own copy of history.
pub trait Source {
    /// Fails unless the node holds the period, frozen.
    fn bounds(&self, period: u64) -> io::Result<Bounds>;

    /// A few entries from `first` on: at least one.
    fn entries(&self, first: u64) -> io::Result<Vec<Entry>>;

    /// Whether the block in entry `index` was taken out of the chain.
    fn is_withdrawn(&self, index: u64, number: u64) -> bool;

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes>;

    /// The cluster's version when that block was made. It alone decides the form of a period's objects.
    fn version_at(&self, _block: u64) -> Version {
        Versions::FIRST
    }

    /// Of an encoded block, if it can tell.
    fn hash_of(&self, _block: &[u8]) -> Option<[u8; 32]> {
        None
    }

    /// Only a running node has one.
    fn summariser(&self) -> Option<&dyn Summariser> {
        None
    }

    /// Gives `take` every entry of the state at some recent position, and stops if that fails.
    fn scan(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored>;

    /// Fails unless the node has applied the log that far.
    fn logged(&self, position: Position) -> io::Result<Logged>;
}

/// Gives each object but the seal to `take`, one at a time. The seal has yet to be put [`Seal::after`] another.
pub(crate) fn make(
    source: &dyn Source,
    period: u64,
    mut take: impl FnMut(Name, Bytes) -> Result<()>,
) -> Result<Seal> {
    let Bounds { entries, blocks, last_hash, index_bytes } = source.bounds(period)?;
    let gap = || io::Error::other(format!("this node's log has a gap in period {period}"));
    let (mut parts, mut writer) = (Vec::new(), Writer::default());
    let mut last_entry = LogId { term: 0, index: entries.start() - 1 };
    let mut last_block = blocks.start() - 1;
    let mut read = Vec::new().into_iter();
    for index in entries.clone() {
        if read.len() == 0 {
            read = source.entries(index)?.into_iter();
        }
        let entry = read.next().filter(|it| it.id.index == index).ok_or_else(gap)?;
        let is_in_chain = match entry.payload {
            Payload::Block { number, .. } if source.is_withdrawn(index, number) => false,
            Payload::Block { number, .. } if number == last_block + 1 => true,
            Payload::Block { .. } => return Err(gap().into()),
            _ => false,
        };
        writer.push(&entry, is_in_chain);
        (last_entry, last_block) = (entry.id, last_block + u64::from(is_in_chain));
        if writer.is_full() || index == *entries.end() {
            let (part, bytes) = std::mem::take(&mut writer).finish(last_block);
            take(part.object.name(period, Kind::Blocks), bytes)?;
            parts.push(part);
        }
    }
    if last_block != *blocks.end() {
        return Err(gap().into());
    }
    let (mut index, mut index_header) = (Vec::new(), Vec::new());
    for start in (0..index_bytes).step_by(OBJECT_BYTES) {
        let bytes = source.index(period, start..index_bytes.min(start + OBJECT_BYTES as u64))?;
        if start == 0 {
            let page = &bytes[..bytes.len().min(INDEX_PAGE_BYTES)];
            index_header
                .extend(&page[..page.iter().rposition(|&it| it != 0).map_or(0, |it| it + 1)]);
        }
        let object = Object::of(&bytes);
        take(object.name(period, Kind::Index), bytes)?;
        index.push(object);
    }
    Ok(Seal {
        period,
        last_entry,
        last_block,
        last_hash,
        parts,
        index,
        earlier: Vec::new(),
        index_header,
        #[cfg(feature = "next-version")]
        first_block: (source.version_at(last_block) >= Versions::NEXT).then_some(*blocks.start()),
        stands_for: None,
    })
}
