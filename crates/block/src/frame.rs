//! A block as it is stored and sent. The first part is made in parallel with other blocks; the
//! second, which depends on the parent, is appended in order.
//!
//! ```text
//! magic "FB", version 1; 2 for an idle block; 3 for one that names gateways; 4 with shares too
//! rules     if the version has 0x80 added   -+ the BLAKE3 digest of all this,
//! varint    size of the contents             | from the magic on, is the
//! bytes     the contents, as one zstd frame  | header's extraData
//! bytes     from version 3: the gateways    -+
//! 32        parent hash
//! 32        state root
//! 8         the start of the block's own hash, so that the newest block is checked too
//! 0 or 2048 the lattice after the block
//! ```
//!
//! In version 1, an empty block that carries the lattice is a correction. An idle chain's empty
//! blocks must carry it now and then too, so they have a version of their own. In version 4 every
//! empty block is idle. Version 3 is only read.

use std::cell::RefCell;

use alloy_primitives::B256;
use bytes::Bytes;
use forewarn_types::Rules;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::compress_bound;

use crate::gateways::Parties;
use crate::scratch::Scratch;
use crate::{Lattice, gateways};

const MAGIC: [u8; 2] = *b"FB";
pub(crate) const VERSION: u8 = 1;
const VERSION_IDLE: u8 = 2;
const VERSION_GATEWAYS: u8 = 3;
const VERSION_SHARES: u8 = 4;
/// Added to the version of a block whose rules are not the genesis's.
const HAS_RULES: u8 = 0x80;
const HASH_PREFIX_BYTES: usize = 8;
const TRAILER_BYTES: usize = 2 * size_of::<B256>() + HASH_PREFIX_BYTES;
/// A block ends with the transaction that takes it past 1 MiB, and 2^24 gas buys 2 MiB of logs. A
/// claim far beyond that is refused before anything is allocated for it.
const CONTENTS_BYTES_MAX: usize = 32 << 20;
/// Most of a block is signatures and hashes, so higher levels gain under 2%.
const COMPRESSION_LEVEL: i32 = -1;

// A context costs more to set up than a small block does to compress.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(COMPRESSION_LEVEL).expect("zstd has this level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// The header fields that depend on the blocks before.
pub(crate) struct Link {
    pub parent_hash: B256,
    pub state_root: B256,
}

/// The first part of a frame.
pub(crate) struct Packed {
    bytes: Vec<u8>,
    pub digest: B256,
    pub is_idle: bool,
}

impl Packed {
    /// `plain` is the encoded contents.
    pub fn new(plain: &[u8], rules: Option<Rules>, parties: &Parties, is_idle: bool) -> Self {
        const PREAMBLE_BYTES_MAX: usize = 52;
        let mut packed = Scratch::empty();
        assert!(plain.len() <= CONTENTS_BYTES_MAX, "no node could decode this block");
        packed.reserve(compress_bound(plain.len()));
        let compress = |zstd: &mut Compressor| zstd.compress_to_buffer(plain, &mut *packed);
        COMPRESSOR.with_borrow_mut(compress).expect("zstd compresses anything");
        let gateways = parties.shares.as_ref().map(|it| gateways::encode(&parties.gateways, it));
        let size = packed.len() + gateways.as_ref().map_or(0, Vec::len);
        let mut bytes = Vec::with_capacity(PREAMBLE_BYTES_MAX + size + TRAILER_BYTES);
        let bare = if is_idle { VERSION_IDLE } else { VERSION };
        begin(&mut bytes, if gateways.is_some() { VERSION_SHARES } else { bare }, rules);
        put_varint(&mut bytes, plain.len() as u64);
        put_bytes(&mut bytes, &packed);
        if let Some(gateways) = gateways {
            put_bytes(&mut bytes, &gateways);
        }
        Self { digest: digest(&bytes), is_idle, bytes }
    }

    pub fn finished_bytes(&self, lattice: Option<&Lattice>) -> usize {
        self.bytes.len() + TRAILER_BYTES + lattice.map_or(0, |_| Lattice::BYTES)
    }

    pub fn finish(mut self, link: &Link, hash: &B256, lattice: Option<&Lattice>) -> Bytes {
        self.bytes.reserve_exact(self.finished_bytes(lattice) - self.bytes.len());
        self.bytes.extend_from_slice(link.parent_hash.as_slice());
        self.bytes.extend_from_slice(link.state_root.as_slice());
        self.bytes.extend_from_slice(&hash[..HASH_PREFIX_BYTES]);
        if let Some(lattice) = lattice {
            lattice.encode(&mut self.bytes);
        }
        self.bytes.into()
    }
}

/// Writes all that comes before the contents' size.
pub(crate) fn begin(out: &mut Vec<u8>, version: u8, rules: Option<Rules>) {
    out.extend_from_slice(&MAGIC);
    out.push(if rules.is_some() { version | HAS_RULES } else { version });
    rules.inspect(|rules| rules.encode(out));
}

pub(crate) struct Frame<'a> {
    digested: &'a [u8],
    /// If the block is empty, it only marks the time.
    pub is_idle: bool,
    pub has_shares: bool,
    pub rules: Option<Rules>,
    pub plain_bytes: usize,
    packed: &'a [u8],
    /// Empty before version 3.
    pub gateways: &'a [u8],
    pub link: Link,
    pub hash_prefix: [u8; HASH_PREFIX_BYTES],
    pub lattice: Option<Box<Lattice>>,
}

impl<'a> Frame<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        if reader.array()? != MAGIC {
            return Err(DecodeError("not a block"));
        }
        let marked = reader.byte()?;
        let version = marked & !HAS_RULES;
        if !(VERSION..=VERSION_SHARES).contains(&version) {
            return Err(DecodeError("a block of an unknown version"));
        }
        let rules = (marked != version).then(|| reader.read()).transpose()?;
        let (plain_bytes, packed) = (reader.varint()?, reader.bytes()?);
        let gateways = if version >= VERSION_GATEWAYS { reader.bytes()? } else { &[] };
        if plain_bytes > CONTENTS_BYTES_MAX as u64 {
            return Err(DecodeError("a block claims more contents than a block may have"));
        }
        let digested = &bytes[..bytes.len() - reader.remaining()];
        let link = Link { parent_hash: reader.array()?.into(), state_root: reader.array()?.into() };
        let hash_prefix = reader.array()?;
        let lattice = if reader.remaining() > 0 { Some(Box::new(reader.read()?)) } else { None };
        reader.finish()?;
        Ok(Self {
            digested,
            is_idle: matches!(version, VERSION_IDLE | VERSION_SHARES),
            has_shares: version == VERSION_SHARES,
            rules,
            plain_bytes: plain_bytes as usize,
            packed,
            gateways,
            link,
            hash_prefix,
            lattice,
        })
    }

    pub fn digest(&self) -> B256 {
        digest(self.digested)
    }

    pub fn unpack(&self) -> Result<Scratch, DecodeError> {
        let mut plain = Scratch::empty();
        plain.reserve(self.plain_bytes);
        let unpack = |zstd: &mut Decompressor| zstd.decompress_to_buffer(self.packed, &mut *plain);
        match DECOMPRESSOR.with_borrow_mut(unpack) {
            Ok(length) if length == self.plain_bytes => Ok(plain),
            _ => Err(DecodeError("a block's contents do not decompress")),
        }
    }
}

fn digest(bytes: &[u8]) -> B256 {
    B256::new(blake3::hash(bytes).into())
}
