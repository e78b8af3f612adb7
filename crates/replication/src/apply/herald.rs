//! Decodes a block while it is being committed, and tells the gateway as soon as it has passed.
//!
//! The applier does both too, for whatever the herald has not reached. Whichever comes first does it,
//! so each block is decoded once, and the gateway is told of each once, in order.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forewarn_types::{Entry, LogId, Payload};
use parking_lot::Mutex;

use super::News;

/// Of decoded blocks that wait for the applier. One block may overshoot it.
const KEPT_BYTES_MAX: usize = 48 << 20;

/// The part of a node that hears of blocks before they are applied.
pub trait Audience {
    type Block: Clone;
    type Error;

    fn decode(&mut self, id: LogId, number: u64, bytes: &Bytes)
    -> Result<Self::Block, Self::Error>;

    fn memory_bytes(block: &Self::Block) -> usize;

    /// `block` is the next that is committed, and has passed.
    fn tell_gateway(&mut self, block: &Self::Block);

    /// The blocks after that one are withdrawn.
    fn tell_withdrawal(&mut self);
}

pub struct Herald<B> {
    /// The last entry that the gateway has had. Held while it is told.
    told: Mutex<u64>,
    kept: Mutex<Kept<B>>,
}

struct Kept<B> {
    applied: u64,
    /// `None` is a block that did not decode.
    blocks: BTreeMap<LogId, Arc<OnceLock<Option<B>>>>,
}

impl<B: Clone> Herald<B> {
    pub fn new(applied: u64) -> Self {
        Self { told: applied.into(), kept: Kept { applied, blocks: BTreeMap::new() }.into() }
    }

    /// A block that does not decode is left for the applier to report.
    pub fn take(&self, news: News, audience: &mut impl Audience<Block = B>) {
        match news {
            News::Appended(entry) => drop(self.share(&entry, audience)),
            News::Decided(entry) if entry.id.index <= *self.told.lock() => {}
            News::Decided(entry) => {
                if let Ok(block) = self.block(&entry, audience) {
                    self.tell(&entry, block.as_ref(), audience);
                }
            }
        }
    }

    pub(super) fn block<A: Audience<Block = B>>(
        &self,
        entry: &Entry,
        audience: &mut A,
    ) -> Result<Option<B>, A::Error> {
        let Payload::Block { number, bytes } = &entry.payload else { return Ok(None) };
        let shared = self.share(entry, audience);
        shared.map_or_else(|| audience.decode(entry.id, *number, bytes), Ok).map(Some)
    }

    pub(super) fn tell(
        &self,
        entry: &Entry,
        block: Option<&B>,
        audience: &mut impl Audience<Block = B>,
    ) {
        let (mut told, index) = (self.told.lock(), entry.id.index);
        if index > *told && matches!(entry.payload, Payload::Withdraw { .. }) {
            *told = index;
            audience.tell_withdrawal();
        } else if index == *told + 1 {
            *told = index;
            block.inspect(|block| audience.tell_gateway(block));
        }
    }

    pub(super) fn forget_through(&self, index: u64) {
        let mut kept = self.kept.lock();
        kept.applied = index;
        kept.blocks.retain(|id, _| id.index > index);
    }

    /// The entry's block, if it is kept or there is room to keep it.
    fn share<A: Audience<Block = B>>(&self, entry: &Entry, audience: &mut A) -> Option<B> {
        let Payload::Block { number, bytes } = &entry.payload else { return None };
        let mut kept = self.kept.lock();
        let decoded = kept.blocks.values().filter_map(|cell| cell.get()?.as_ref());
        let has_room = decoded.map(A::memory_bytes).sum::<usize>() < KEPT_BYTES_MAX;
        let cell = match has_room && entry.id.index > kept.applied {
            true => kept.blocks.entry(entry.id).or_default().clone(),
            false => kept.blocks.get(&entry.id)?.clone(),
        };
        drop(kept);
        cell.get_or_init(|| audience.decode(entry.id, *number, bytes).ok()).clone()
    }
}
