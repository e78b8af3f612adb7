//! One account's side of one transfer.
//!
//! ```text
//! row  byte of flags, 20 account, 20 token, 20 other account, varint block, varint offset,
//!      varint transaction index, 32 transaction hash, the value or the token's id as a word
//! ```
//!
//! An address is left out if it is the previous row's, and the block is stored XOR that row's.

use alloy_primitives::{Address, B256, U256};
use forewarn_block::{Block, LogRef};
use forewarn_types::wire::{DecodeError, Reader, put_varint, put_word};

use crate::extracts::bucket::{fold, unfold};
use crate::{Event, EventRef, Offset, TRANSFER, for_each_event};

pub const ROW_BYTES_MAX: usize = 160;

const INCOMING: u8 = 1;
const HAS_ID: u8 = 2;
/// A `Transfer` log of no standard's form. Only its block has all of it.
const ODD: u8 = 4;
/// Shifted by 0, 1 and 2 for each address that is stored.
const NEW_ADDRESS: u8 = 8;

/// An account's bytes as numbers, which compare fast, and a block.
pub type Place = ((u128, u32), u64);

pub fn place(account: &Address, block: u64) -> Place {
    let (first, last) = account.first_chunk().zip(account.last_chunk()).expect("it has 20 bytes");
    ((u128::from_le_bytes(*first), u32::from_le_bytes(*last)), block)
}

/// The address in a topic, if it is one.
pub fn address(word: &B256) -> Option<Address> {
    Some(Address::from_word(*word)).filter(|it| it.into_word() == *word)
}

#[derive(Clone, Copy, Default)]
pub struct Row {
    flags: u8,
    /// Its own account, the token and the other account.
    addresses: [Address; 3],
    pub block: u64,
    pub offset: u64,
    transaction_index: u32,
    transaction_hash: B256,
    value: U256,
}

impl Row {
    pub fn all_of(block: &Block, rows: &mut Vec<Self>) {
        for_each_event(block, 0..block.transactions.len(), true, |event| {
            let LogRef { address: &token, topics: [TRANSFER, rest @ ..], data } = event.log else {
                return;
            };
            let (flags, value) = match (event.asset(), rest) {
                (None, _) => (ODD, U256::ZERO),
                (_, [_, _, id]) => (HAS_ID, (*id).into()),
                _ => (0, U256::from_be_slice(data)),
            };
            let [from, to] = [0, 1].map(|at| rest.get(at).and_then(address));
            for (own, other, flags) in [(from, to, flags), (to, from, flags | INCOMING)] {
                rows.extend(own.map(|own| Self {
                    flags,
                    addresses: [own, token, other.unwrap_or_default()],
                    block: block.number(),
                    offset: event.offset.0,
                    transaction_index: event.transaction_index as u32,
                    transaction_hash: event.transaction_hash,
                    value,
                }));
            }
        });
    }

    pub fn place(&self) -> Place {
        place(&self.addresses[0], self.block)
    }

    pub fn is_odd(&self) -> bool {
        self.flags & ODD != 0
    }

    /// Unless it is odd.
    pub fn with_event<T>(&self, take: impl FnOnce(&EventRef) -> T) -> T {
        let ([own, token, other], value) = (&self.addresses, B256::from(self.value));
        let (from, to) = if self.flags & INCOMING == 0 { (own, other) } else { (other, own) };
        let topics = [TRANSFER, from.into_word(), to.into_word(), value];
        let (topics, data) = match self.flags & HAS_ID {
            0 => (&topics[..3], &value[..]),
            _ => (&topics[..], &[][..]),
        };
        take(&Event {
            offset: Offset(self.offset),
            transaction_index: self.transaction_index as usize,
            transaction_hash: self.transaction_hash,
            log: LogRef { address: token, topics, data },
        })
    }

    pub fn put(&self, previous: &Self, out: &mut Vec<u8>) {
        let flags_at = out.len();
        out.push(self.flags);
        for at in (0..3).filter(|&at| self.addresses[at] != previous.addresses[at]) {
            out[flags_at] |= NEW_ADDRESS << at;
            out.extend_from_slice(self.addresses[at].as_slice());
        }
        put_varint(out, self.block ^ previous.block);
        put_varint(out, fold(self.offset));
        put_varint(out, self.transaction_index.into());
        out.extend_from_slice(self.transaction_hash.as_slice());
        put_word(out, &self.value);
    }

    /// Becomes the next row.
    #[inline]
    fn advance(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        let flags = reader.byte()?;
        self.flags = flags % NEW_ADDRESS;
        for at in (0..3).filter(|at| flags & NEW_ADDRESS << at != 0) {
            self.addresses[at] = reader.array()?.into();
        }
        self.block ^= reader.varint()?;
        (self.offset, self.transaction_index) = (unfold(reader.varint()?), reader.varint()? as u32);
        (self.transaction_hash, self.value) = (reader.array()?.into(), reader.word()?);
        Ok(())
    }
}

pub fn read_rows(bytes: &[u8], mut visit: impl FnMut(&Row)) -> Result<(), DecodeError> {
    let (mut reader, mut row) = (Reader::new(bytes), Row::default());
    while reader.remaining() > 0 {
        row.advance(&mut reader)?;
        visit(&row);
    }
    Ok(())
}
