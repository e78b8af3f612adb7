//! What a chain starts from: its rules and block 0. Block 0 is in no log.
//!
//! ```text
//! magic "FWGENESI", version 1
//! varint chain id, byte fork (0 Cancun, 1 Prague, 2 Osaka), varint base fee,
//! varint block gas limit, 20 coinbase
//! varint timestamp, bytes extra data, varint nonce, 32 mix hash, word difficulty
//! 2048   the lattice of the state at block 0
//! 32     the identity: the BLAKE3 digest of all the above
//! ```

use alloy_consensus::Header;
use alloy_primitives::{B256, Bytes, U256};
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint, put_word};
use forewarn_types::{BlockEnv, BlockSpec, ChainSpec};

use crate::contents::Contents;
use crate::{Block, Lattice, Roots, Tip, header};

const MAGIC: [u8; 8] = *b"FWGENESI";
const VERSION: u8 = 1;

/// The fields of block 0's header that a `genesis.json` may set, besides the chain's rules.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GenesisHeader {
    pub timestamp: u64,
    pub extra_data: Bytes,
    pub nonce: u64,
    pub mix_hash: B256,
    pub difficulty: U256,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Genesis {
    pub spec: ChainSpec,
    pub header: GenesisHeader,
    pub lattice: Lattice,
}

impl Genesis {
    pub fn block(&self) -> Block {
        let GenesisHeader { timestamp, extra_data, nonce, mix_hash, difficulty } =
            self.header.clone();
        let header = Header {
            state_root: self.lattice.digest(),
            timestamp,
            extra_data,
            nonce: nonce.into(),
            mix_hash,
            difficulty,
            ..header::empty(&self.spec.under(None))
        };
        let contents = Contents {
            env: BlockEnv { number: 0, timestamp, rules: None },
            timestamp_ms: timestamp.saturating_mul(1000),
            roots: Roots::compute(&[]),
            transactions: Vec::new(),
            writes: Vec::new(),
            trail: Box::default(),
            held_bytes: 0,
        };
        let lattice = Some(Box::new(self.lattice.clone()));
        let (checksums, parties) = Default::default();
        Block::assemble(header, contents, checksums, parties, false, lattice, self.to_bytes().len())
    }

    pub fn tip(&self) -> Tip {
        Tip::new(&self.spec, &self.block(), self.lattice.clone())
    }

    /// Differs between any two chains. Block 0's hash does not: it leaves out the chain id.
    pub fn identity(&self) -> B256 {
        B256::new(blake3::hash(&self.fields()).into())
    }

    fn fields(&self) -> Vec<u8> {
        let Self { spec, header, lattice } = self;
        let (mut out, spec) = (MAGIC.to_vec(), spec.under(None));
        out.push(VERSION);
        put_varint(&mut out, spec.chain_id);
        spec.fork.encode(&mut out);
        put_varint(&mut out, spec.base_fee);
        put_varint(&mut out, spec.block_gas_limit);
        out.extend_from_slice(spec.coinbase.as_slice());
        put_varint(&mut out, header.timestamp);
        put_bytes(&mut out, &header.extra_data);
        put_varint(&mut out, header.nonce);
        out.extend_from_slice(header.mix_hash.as_slice());
        put_word(&mut out, &header.difficulty);
        lattice.encode(&mut out);
        out
    }
}

impl Wire for Genesis {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.fields());
        out.extend_from_slice(self.identity().as_slice());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        if reader.array()? != MAGIC {
            return Err(DecodeError("not a genesis record"));
        }
        if reader.byte()? != VERSION {
            return Err(DecodeError("a genesis record of an unknown version"));
        }
        let spec = BlockSpec {
            chain_id: reader.varint()?,
            fork: reader.read()?,
            base_fee: reader.varint()?,
            block_gas_limit: reader.varint()?,
            coinbase: reader.array()?.into(),
        }
        .into_chain();
        let header = GenesisHeader {
            timestamp: reader.varint()?,
            extra_data: reader.shared_bytes()?.into(),
            nonce: reader.varint()?,
            mix_hash: reader.array()?.into(),
            difficulty: reader.word()?,
        };
        let genesis = Self { spec, header, lattice: reader.read()? };
        if genesis.identity() != reader.array::<32>()? {
            return Err(DecodeError("a genesis record does not match its digest"));
        }
        Ok(genesis)
    }
}
