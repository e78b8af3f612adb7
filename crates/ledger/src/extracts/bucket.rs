//! A block's events, dealt into buckets by an account or a topic, so that a reader needs only one.
//!
//! ```text
//! bucket  32 block hash, varint timestamp, varint timestamp_ms, events up to the end
//! event   varint offset (see `fold`), varint transaction index, 32 transaction hash, 20 address,
//!         byte count of topics, the topics as words, varint length of data, the data: a word if it is 32 bytes
//! ```
//!
//! The first topic is stored XOR `Transfer`'s, which so takes one byte.

use alloy_primitives::{B256, U256};
use forewarn_block::{Block, LogRef};
use forewarn_types::wire::{DecodeError, Reader, put_varint, put_word};

use crate::{Event, EventRef, Offset, Selection, Stamp, TRANSFER, for_each_event};

/// About 2 KiB, so that most buckets are within one page of the disk.
const BUCKET_EVENTS: usize = 16;
/// A selection with more keys would read much of each block anyway.
const KEYS_MAX: usize = 4;

/// Which events an extract holds, and under which keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Filing {
    /// Ether and `Transfer` logs, under each of their two accounts.
    Transfers,
    /// Logs, under their topic at this position.
    Topic(u8),
}

impl Filing {
    /// With the keys under which it has all that `selection` wants.
    pub fn of(selection: &Selection) -> Option<(Self, &[B256])> {
        let (filing, keys) = match selection {
            Selection::Transfers { accounts, .. } => (Self::Transfers, accounts),
            Selection::Logs { topics, .. } => {
                let named = topics.iter().enumerate().skip(1).filter(|(_, any)| !any.is_empty());
                let (position, keys) = named.min_by_key(|(_, any)| any.len())?;
                let is_account = topics[0] == [TRANSFER] && position <= 2;
                (if is_account { Self::Transfers } else { Self::Topic(position as u8) }, keys)
            }
        };
        (1..=KEYS_MAX).contains(&keys.len()).then_some((filing, keys))
    }

    fn for_each(self, block: &Block, mut visit: impl FnMut(&B256, &EventRef)) {
        for_each_event(block, 0..block.transactions.len(), self == Self::Transfers, |event| {
            let (first, count) = match self {
                Self::Transfers if event.log.topics.first() == Some(&TRANSFER) => (1, 2),
                Self::Transfers => return,
                Self::Topic(position) => (position.into(), 1),
            };
            event.log.topics.iter().skip(first).take(count).for_each(|key| visit(key, event));
        });
    }

    /// At least one bucket. `place` picks a key's among so many.
    pub fn deal(self, block: &Block, place: impl Fn(&B256, usize) -> usize) -> Vec<Vec<u8>> {
        let (mut events, mut head) = (0, block.hash.to_vec());
        self.for_each(block, |_, _| events += 1);
        put_varint(&mut head, block.header.timestamp);
        put_varint(&mut head, block.timestamp_ms);
        let count = events / BUCKET_EVENTS + 1;
        let mut buckets = vec![head; count];
        self.for_each(block, |key, event| put(&mut buckets[place(key, count)], event));
        buckets
    }
}

/// Makes a log's offset small.
pub(crate) fn fold(offset: u64) -> u64 {
    (offset ^ u64::from(u32::MAX)).rotate_left(32)
}

pub(crate) fn unfold(folded: u64) -> u64 {
    folded.rotate_left(32) ^ u64::from(u32::MAX)
}

fn masks() -> impl Iterator<Item = B256> {
    [TRANSFER].into_iter().chain(std::iter::repeat(B256::ZERO))
}

fn put(out: &mut Vec<u8>, event: &EventRef) {
    let LogRef { address, topics, data } = event.log;
    put_varint(out, fold(event.offset.0));
    put_varint(out, event.transaction_index as u64);
    out.extend_from_slice(event.transaction_hash.as_slice());
    out.extend_from_slice(address.as_slice());
    out.push(topics.len() as u8);
    topics.iter().zip(masks()).for_each(|(&topic, mask)| put_word(out, &(topic ^ mask).into()));
    put_varint(out, data.len() as u64);
    match data.len() {
        U256::BYTES => put_word(out, &U256::from_be_slice(data)),
        _ => out.extend_from_slice(data),
    }
}

/// Gives `visit` the events of a bucket of block `number`, ascending. One whose two keys share it comes twice.
pub fn read_bucket(
    number: u64,
    bucket: &[u8],
    mut visit: impl FnMut(&EventRef),
) -> Result<Stamp, DecodeError> {
    let mut reader = Reader::new(bucket);
    let (hash, timestamp, timestamp_ms) = (reader.array()?, reader.varint()?, reader.varint()?);
    while reader.remaining() > 0 {
        let (offset, transaction_index) = (Offset(unfold(reader.varint()?)), reader.varint()? as _);
        let (transaction_hash, address) = (reader.array()?.into(), &reader.array()?.into());
        let mut topics = [B256::ZERO; 4];
        let topics = (topics.get_mut(..reader.byte()?.into()))
            .ok_or(DecodeError("a log has over four topics"))?;
        for (topic, mask) in topics.iter_mut().zip(masks()) {
            *topic = B256::from(reader.word()?) ^ mask;
        }
        let word: B256;
        let data = match reader.varint()? as usize {
            U256::BYTES => {
                word = reader.word()?.into();
                word.as_slice()
            }
            length => reader.take(length)?,
        };
        let log = LogRef { address, topics, data };
        visit(&Event { offset, transaction_index, transaction_hash, log });
    }
    Ok(Stamp { number, hash: hash.into(), timestamp, timestamp_ms })
}
