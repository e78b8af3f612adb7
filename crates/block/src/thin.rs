//! A block without its write set, as an archive keeps it at an operator's order. It is never in a log, and
//! [`Block::decode`] refuses it.
//!
//! ```text
//! "FT", version 1 | extraData 32 | the full block's size, varint | a frame of version 1, with no writes
//! ```
//!
//! The header is the full block's, and so is the hash. The trail, the gateways and the lattice are gone too.

use alloy_primitives::B256;
use bytes::Bytes;
use forewarn_types::ChainSpec;
use forewarn_types::wire::{DecodeError, Reader, put_bytes, put_varint};

use crate::checksums::Checksums;
use crate::contents::Contents;
use crate::frame::{self, Frame};
use crate::gateways::Parties;
use crate::{Block, header};

const MAGIC: [u8; 3] = *b"FT\x01";
/// What is left has far fewer hashes than the write set, and is written only once.
const COMPRESSION_LEVEL: i32 = 7;

impl Block {
    /// The thin form of an encoded block.
    pub fn thin(full: &[u8]) -> Result<Bytes, DecodeError> {
        let frame = Frame::parse(full)?;
        let Contents { env, timestamp_ms, roots, transactions, .. } = Contents::decode(&frame)?;
        let mut plain = Contents::encode_head(env, timestamp_ms, &roots);
        Contents::encode_rest(&mut plain, &transactions, &[]);
        let packed =
            zstd::bulk::compress(&plain, COMPRESSION_LEVEL).expect("zstd compresses anything");
        let mut out = [&MAGIC[..], frame.digest().as_slice()].concat();
        put_varint(&mut out, full.len() as u64);
        frame::begin(&mut out, frame::VERSION, env.rules);
        put_varint(&mut out, plain.len() as u64);
        put_bytes(&mut out, &packed);
        out.extend(
            [&frame.link.parent_hash[..], &frame.link.state_root[..], &frame.hash_prefix].concat(),
        );
        Ok(out.into())
    }

    /// Like [`Self::decode`], for what may be either form.
    pub fn decode_archived(spec: &ChainSpec, bytes: &[u8]) -> Result<Self, DecodeError> {
        let Some(rest) = bytes.strip_prefix(&MAGIC) else { return Self::decode(spec, bytes) };
        let mut reader = Reader::new(rest);
        let (digest, full_bytes) = (reader.array()?.into(), reader.varint()? as usize);
        let frame = Frame::parse(reader.take(reader.remaining())?)?;
        Self::from_frame(spec, &frame, digest, full_bytes)
    }

    /// Decodes a full block as if it were thin, at about half the cost. What it gives is still checked against its hash.
    pub fn decode_thin(spec: &ChainSpec, full: &[u8]) -> Result<Self, DecodeError> {
        let frame = Frame::parse(full)?;
        Self::from_frame(spec, &frame, frame.digest(), full.len())
    }

    fn from_frame(
        spec: &ChainSpec,
        frame: &Frame,
        digest: B256,
        full_bytes: usize,
    ) -> Result<Self, DecodeError> {
        let contents = Contents::decode_as(frame, true)?;
        let header = header::build(spec, &contents, digest, &frame.link);
        let sums = Checksums::new(&contents.transactions, &[], &contents.writes);
        let mut block =
            Self::assemble(header, contents, sums, Parties::default(), true, None, full_bytes);
        block.is_thin = true;
        let is_sound = block.hash.starts_with(&frame.hash_prefix);
        is_sound.then_some(block).ok_or(DecodeError("a block does not match its hash"))
    }
}
