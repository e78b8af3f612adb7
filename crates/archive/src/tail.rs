//! The *tail*: entries that no period has yet, in parts like a period's. Its pieces lie among the
//! checkpoints' objects, and are deleted once a period has taken their place.

use std::{io, iter};

use bytes::Bytes;
use forewarn_cluster::archives::Digest;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Position, tagged};

use crate::archive::{Kind, Name, digest};
use crate::part::Writer;
use crate::seal::Part;
use crate::{Error, Result, Saved, Seal, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub(crate) struct Piece {
    #[n(0)]
    pub step: u64,
    #[n(1)]
    pub part: Part,
    #[n(2)]
    pub after: Position,
    #[n(3)]
    pub last_index: u64,
}

/// An entry, by which two histories are told apart: terms and indexes repeat once a cluster has gone back.
/// A block's covers every block before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
pub struct Mark {
    #[n(0)]
    pub at: Position,
    #[cbor(n(1), with = "tagged::bytes")]
    pub digest: Digest,
}

impl Mark {
    /// `block` is the chain's last as of the entry.
    pub fn of(entry: &Entry, block: u64) -> Self {
        Self { at: Position { index: entry.id.index, block }, digest: digest(&entry.to_bytes()) }
    }
}

impl Piece {
    pub fn name(&self) -> Name {
        self.part.object.name(self.step, Kind::Tail)
    }

    pub fn end(&self) -> Position {
        Position { index: self.last_index, block: self.part.last_block }
    }
}

impl Seal {
    pub fn end(&self) -> Position {
        Position { index: self.last_entry.index, block: self.last_block }
    }
}

/// Whether a node's chain has those entries. Its older ones may be only in the periods of `archives`.
pub(crate) fn has(source: &dyn Source, archives: &[Saved], marks: &[Mark]) -> Result<bool> {
    marks.iter().try_fold(true, |has_all, mark| {
        let is_first =
            |it: Vec<Entry>| it.first().map(|it| Mark::of(it, mark.at.block)) == Some(*mark);
        let own = source.entries(mark.at.index).map(is_first).map_err(Error::from);
        let holders = archives
            .iter()
            .filter(|it| it.head.tip.is_some_and(|it| mark.at.block <= it.last_block));
        Ok(has_all && holders.fold(own, |has, it| has.or_else(|_| it.has(&[*mark])))?)
    })
}

/// The entries that follow `after`, up to entry `last`. The same range always gives the same bytes.
pub(crate) fn cut(
    source: &dyn Source,
    mut end: Position,
    last: u64,
    step: u64,
) -> impl Iterator<Item = Result<(Piece, Bytes)>> {
    let mut read = Vec::new().into_iter();
    let mut next = move || {
        let (after, mut writer) = (end, Writer::default());
        while end.index < last && !writer.is_full() {
            let index = end.index + 1;
            if read.len() == 0 {
                read = source.entries(index)?.into_iter();
            }
            let gap = || io::Error::other(format!("this node's log lacks entry {index}"));
            let entry = read.next().filter(|it| it.id.index == index).ok_or_else(gap)?;
            let block = entry.block_number().filter(|&it| !source.is_withdrawn(index, it));
            writer.push(&entry, block.is_some());
            end = Position { index, block: block.unwrap_or(end.block) };
        }
        let (part, bytes) = writer.finish(end.block);
        Ok((end != after).then_some((Piece { step, part, after, last_index: end.index }, bytes)))
    };
    iter::from_fn(move || next().transpose())
}
