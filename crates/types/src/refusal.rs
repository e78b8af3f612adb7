//! Why a transaction was not applied. A refusal changes nothing, so resubmitting is safe.
//!
//! The messages begin with geth's wording, which client libraries match on.

use alloy_primitives::Address;

use crate::wire::{DecodeError, Reader, Wire, put_varint};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// Any verdict on the transaction itself that needs no handling of its own: encoding,
    /// signature, chain id, size, fees, gas or funds.
    #[error("{0}")]
    Invalid(String),
    #[error("nonce too low: address {sender}, tx: {nonce} state: {expected}")]
    NonceTooLow { sender: Address, nonce: u64, expected: u64 },
    #[error("nonce too high: address {sender}, tx: {nonce} state: {expected}")]
    NonceTooHigh { sender: Address, nonce: u64, expected: u64 },
    #[error("txpool is full: the ledger is overloaded and did not take the transaction; retry")]
    Overloaded,
    #[error(
        "transaction takes too long: it depends on state or on a block's number that other traffic \
         keeps changing, and would hold that traffic up; split it, or retry when the ledger is quiet"
    )]
    TooLong,
    #[error("an earlier transaction of this sender was refused in the same batch; send that first")]
    Stranded,
    #[error(
        "transaction expired: the chain is past its deadline of {deadline_ms} in Unix milliseconds, so it has not \
         been applied and never will be"
    )]
    Expired { deadline_ms: u64 },
}

impl Refusal {
    /// No copy can be applied once another transaction has its nonce, or after its deadline. Any other refusal
    /// speaks only of its own call's copy.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::NonceTooLow { .. } | Self::Expired { .. })
    }
}

impl Wire for Refusal {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Invalid(message) => {
                out.push(0);
                message.encode(out);
            }
            Self::NonceTooLow { sender, nonce, expected }
            | Self::NonceTooHigh { sender, nonce, expected } => {
                out.push(if matches!(self, Self::NonceTooLow { .. }) { 1 } else { 2 });
                out.extend_from_slice(sender.as_slice());
                put_varint(out, *nonce);
                put_varint(out, *expected);
            }
            Self::Overloaded => out.push(3),
            Self::TooLong => out.push(4),
            Self::Stranded => out.push(5),
            Self::Expired { deadline_ms } => {
                out.push(6);
                put_varint(out, *deadline_ms);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Invalid(reader.read()?),
            tag @ (1 | 2) => {
                let (sender, nonce, expected) =
                    (reader.array()?.into(), reader.varint()?, reader.varint()?);
                if tag == 1 {
                    Self::NonceTooLow { sender, nonce, expected }
                } else {
                    Self::NonceTooHigh { sender, nonce, expected }
                }
            }
            3 => Self::Overloaded,
            4 => Self::TooLong,
            5 => Self::Stranded,
            6 => Self::Expired { deadline_ms: reader.varint()? },
            _ => return Err(DecodeError("unknown kind of refusal")),
        })
    }
}
