//! All of a block that does not depend on its parent, before compression.
//!
//! ```text
//! contents  varint number, varint timestamp, varint timestamp_ms
//!           32 transactions root, 32 receipts root, 256 logs bloom
//!           list of transactions
//!           list of writes (see `writes`)
//!           from version 4 of the frame, up to the end: the trail (see `trail`)
//! transaction
//!           bytes raw, address sender, flag success, varint gas used, list of logs
//! log       address, byte count of topics, the topics, bytes data
//! topic     byte 33 and an address, or a word
//! address   varint 0 and 20 bytes, at its first use in the block; afterwards a varint n, for
//!           the nth address so introduced
//! ```
//!
//! Transaction hashes, receipts' blooms and running totals are derived, not stored.

use alloy_primitives::map::{AddressMap, Entry};
use alloy_primitives::{Address, B256, U256};
use forewarn_types::wire::{DecodeError, Reader, put_bytes, put_varint, put_word};
use forewarn_types::{BlockEnv, Write};

use crate::frame::Frame;
use crate::included::Gatherer;
use crate::{Included, LogRef, Roots, writes};

const TOPICS_MAX: usize = 4;
/// One more than a word's greatest length, which is a word's first byte.
const ADDRESS_TOPIC: u8 = 33;
/// An item is far larger in memory than encoded, so a count is trusted with no more up front.
pub(crate) const RESERVED_MAX: usize = 16_384;

pub(crate) struct Contents {
    pub env: BlockEnv,
    pub timestamp_ms: u64,
    pub roots: Roots,
    pub transactions: Vec<Included>,
    pub writes: Vec<Write>,
    pub trail: Box<[u8]>,
    /// What the raw transactions and the logs keep alive.
    pub held_bytes: usize,
}

impl Contents {
    /// All that comes before the transactions.
    pub fn encode_head(env: BlockEnv, timestamp_ms: u64, roots: &Roots) -> Vec<u8> {
        let mut out = Vec::new();
        put_varint(&mut out, env.number);
        put_varint(&mut out, env.timestamp);
        put_varint(&mut out, timestamp_ms);
        out.extend_from_slice(roots.transactions.as_slice());
        out.extend_from_slice(roots.receipts.as_slice());
        out.extend_from_slice(roots.bloom.as_slice());
        out
    }

    pub fn encode_rest(out: &mut Vec<u8>, transactions: &[Included], writes: &[Write]) {
        let mut addresses = AddressEncoder::with_capacity(2 * transactions.len());
        put_varint(out, transactions.len() as u64);
        transactions.iter().for_each(|it| put_transaction(out, &mut addresses, it));
        writes::encode(out, &mut addresses, writes);
    }

    pub fn decode(frame: &Frame) -> Result<Self, DecodeError> {
        Self::decode_as(frame, false)
    }

    /// With `is_thin`, it stops after the transactions.
    pub fn decode_as(frame: &Frame, is_thin: bool) -> Result<Self, DecodeError> {
        let (bytes, has_trail, rules) = (frame.unpack()?, frame.has_shares, frame.rules);
        let mut reader = Reader::new(&bytes);
        let env = BlockEnv { number: reader.varint()?, timestamp: reader.varint()?, rules };
        let timestamp_ms = reader.varint()?;
        let roots = Roots {
            transactions: reader.array()?.into(),
            receipts: reader.array()?.into(),
            bloom: reader.array()?.into(),
        };
        let count = reader.count()?;
        let reserved = count.min(RESERVED_MAX);
        let mut gatherer = Gatherer::with_capacity(reserved);
        let mut addresses = AddressDecoder(Vec::with_capacity(2 * reserved));
        let mut gas_used = 0u64;
        for _ in 0..count {
            gas_used = gas_used
                .checked_add(read_transaction(&mut reader, &mut addresses, &mut gatherer)?)
                .ok_or(DecodeError("a block's gas exceeds 64 bits"))?;
        }
        let (mut transactions, held_bytes) = gatherer.finish();
        forewarn_keccak::hash_each(transactions.iter_mut().map(|it| (&it.raw[..], &mut it.hash)));
        let (mut writes, mut trail) = Default::default();
        if !is_thin {
            writes = writes::decode(&mut reader, &mut addresses)?;
            trail = reader.take(if has_trail { reader.remaining() } else { 0 })?.into();
            reader.finish()?;
        }
        Ok(Self { env, timestamp_ms, roots, transactions, writes, trail, held_bytes })
    }
}

/// One transaction, as if it were the first.
pub(crate) fn put_alone(out: &mut Vec<u8>, included: &Included) {
    put_transaction(out, &mut AddressEncoder::with_capacity(14), included);
}

pub(crate) fn read_alone(hash: B256, reader: &mut Reader) -> Result<Included, DecodeError> {
    let mut gatherer = Gatherer::with_capacity(1);
    read_transaction(reader, &mut AddressDecoder(Vec::with_capacity(14)), &mut gatherer)?;
    Ok(Included { hash, ..gatherer.finish().0.remove(0) })
}

#[inline]
fn put_transaction(out: &mut Vec<u8>, addresses: &mut AddressEncoder, included: &Included) {
    let Included { raw, sender, outcome, .. } = included;
    put_bytes(out, raw);
    addresses.put(out, *sender);
    out.push(outcome.success.into());
    put_varint(out, outcome.gas_used);
    put_varint(out, outcome.logs.len() as u64);
    outcome.logs.iter().for_each(|log| put_log(out, addresses, log));
}

/// Leaves the hash to the caller, and returns the gas used.
fn read_transaction(
    reader: &mut Reader,
    addresses: &mut AddressDecoder,
    gatherer: &mut Gatherer,
) -> Result<u64, DecodeError> {
    let raw = reader.bytes()?;
    let (sender, success, gas_used) = (addresses.read(reader)?, reader.flag()?, reader.varint()?);
    for _ in 0..reader.count()? {
        read_log(reader, addresses, gatherer)?;
    }
    gatherer.push(raw, B256::ZERO, sender, success, gas_used);
    Ok(gas_used)
}

fn put_log(out: &mut Vec<u8>, addresses: &mut AddressEncoder, log: LogRef) {
    addresses.put(out, *log.address);
    out.push(log.topics.len() as u8);
    for topic in log.topics {
        let word = U256::from_be_bytes(topic.0);
        // A shorter word is more likely a number, and costs less as one.
        if (17..=20).contains(&word.byte_len()) {
            out.push(ADDRESS_TOPIC);
            addresses.put(out, Address::from_word(*topic));
        } else {
            put_word(out, &word);
        }
    }
    put_bytes(out, log.data);
}

fn read_log(
    reader: &mut Reader,
    addresses: &mut AddressDecoder,
    gatherer: &mut Gatherer,
) -> Result<(), DecodeError> {
    let (address, mut topics) = (addresses.read(reader)?, [B256::ZERO; TOPICS_MAX]);
    let topics = (topics.get_mut(..reader.byte()?.into()))
        .ok_or(DecodeError("a log has over four topics"))?;
    for topic in &mut *topics {
        *topic = match reader.byte()? {
            ADDRESS_TOPIC => addresses.read(reader)?.into_word(),
            length @ ..ADDRESS_TOPIC => B256::left_padding_from(reader.take(length.into())?),
            _ => return Err(DecodeError("unknown kind of topic")),
        };
    }
    gatherer.push_log(LogRef { address: &address, topics, data: reader.bytes()? });
    Ok(())
}

pub(crate) struct AddressEncoder(AddressMap<u64>);

impl AddressEncoder {
    fn with_capacity(capacity: usize) -> Self {
        Self(AddressMap::with_capacity_and_hasher(capacity, Default::default()))
    }

    pub fn put(&mut self, out: &mut Vec<u8>, address: Address) {
        let next = self.0.len() as u64 + 1;
        match self.0.entry(address) {
            Entry::Occupied(known) => put_varint(out, *known.get()),
            Entry::Vacant(unknown) => {
                unknown.insert(next);
                out.push(0);
                out.extend_from_slice(address.as_slice());
            }
        }
    }
}

pub(crate) struct AddressDecoder(Vec<Address>);

impl AddressDecoder {
    #[inline]
    pub fn read(&mut self, reader: &mut Reader) -> Result<Address, DecodeError> {
        let Some(index) = reader.varint()?.checked_sub(1) else {
            let address = reader.array()?.into();
            self.0.push(address);
            return Ok(address);
        };
        let known = usize::try_from(index).ok().and_then(|index| self.0.get(index));
        known.copied().ok_or(DecodeError("an address is used before it is introduced"))
    }
}
