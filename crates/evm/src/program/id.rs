//! A program's name, which is the same on every node and after every restart.

use std::fmt;

use alloy_consensus::Transaction as _;
use alloy_primitives::{B256, hex};
use forewarn_types::wire::{DecodeError, Reader, Wire};
use forewarn_types::{Key, Transaction};

use super::call::Shape;
use crate::view::StateView;

/// The calls with one selector and length of data, to one code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProgramId {
    pub(super) shape: Shape,
    pub(super) code_hash: B256,
}

impl ProgramId {
    /// The only program that could serve `transaction` on `view`, whether or not a node has it.
    /// What programs never cover has a name too, so that retiring it can deny it every short cut.
    pub fn of(transaction: &Transaction, view: &mut impl StateView) -> Option<Self> {
        let code_hash = match transaction.envelope.to() {
            Some(to) => view.get(&Key::Account(to)).ok()?.account().code_hash,
            None => B256::ZERO,
        };
        Some(Self { shape: Shape::of(transaction), code_hash })
    }
}

impl fmt::Display for ProgramId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { shape: Shape { selector, data_bytes }, code_hash } = self;
        let selector = hex::encode_prefixed(selector);
        write!(
            out,
            "the program for {selector} with {data_bytes} bytes of data on code {code_hash}"
        )
    }
}

impl Wire for ProgramId {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.shape.selector);
        out.extend_from_slice(&self.shape.data_bytes.to_le_bytes());
        out.extend_from_slice(self.code_hash.as_slice());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (selector, data_bytes) = (reader.array()?, u32::from_le_bytes(reader.array()?));
        Ok(Self { shape: Shape { selector, data_bytes }, code_hash: reader.array()?.into() })
    }
}
