//! What auditors say to each other.
//!
//! ```text
//! 0 ask     varint block, 32 its hash, varint head, list of at most one key
//! 1 sound   varint block
//! 2 halt    varint accepted block, list of at most two: varint wrong block, text
//! 5 blame   32 a block's hash, 32 a transaction's, flag fatal
//! 8 votes   a report, on blocks that have yet to pass; varint µs by the sender's clock; list of each
//!           vote's three varint µs and a byte, for metrics
//! 9 stand in  list of tasks, likewise
//! 10 inquiry  varint ticket, varint block, key
//! 11 value    varint ticket, 32 Keccak-256 of the key's value after that block, flag bare
//! 12 mistaken  nothing
//! ```
//!
//! 0.6.0 also sends the kinds 4 and 7, about its check of applied blocks. It needs no answer to them.

use alloy_primitives::B256;
use forewarn_check::{Report, Task};
use forewarn_types::Key;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

use super::alarm::Halt;
use super::culprits::Blame;
use super::shares::Lap;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    /// The sender found a difference, and wants a second opinion.
    Ask(Question),
    /// The sender found none in the block that it was asked about.
    Sound {
        block: u64,
    },
    Halt(Halt),
    Votes {
        report: Report,
        sent_us: u64,
        laps: Vec<Lap>,
    },
    StandIn(Vec<Task>),
    Blame(Blame),
    Inquiry(Inquiry),
    /// Answers an inquiry.
    Value {
        ticket: u64,
        digest: B256,
        is_bare: bool,
    },
    /// The receiver has answered an inquiry with a value that two records contradict.
    Mistaken,
}

/// The sender has only one record of the key's value after that block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inquiry {
    pub ticket: u64,
    pub block: u64,
    pub key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Question {
    pub block: u64,
    pub hash: B256,
    /// The asker's head. Its view of the past rested on the old values in blocks up to there, so
    /// a node that lacks some of them could blame the asker for their mistake.
    pub head: u64,
    /// A key whose old value in the block is not what the asker held.
    pub doubted: Option<Key>,
}

impl Message {
    pub fn is_obsolete(bytes: &[u8]) -> bool {
        matches!(bytes.first(), Some(4 | 7))
    }
}

impl Wire for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Ask(Question { block, hash, head, doubted }) => {
                out.push(0);
                put_varint(out, *block);
                out.extend_from_slice(hash.as_slice());
                put_varint(out, *head);
                Vec::from_iter(*doubted).encode(out);
            }
            Self::Sound { block } => {
                out.push(1);
                put_varint(out, *block);
            }
            Self::Halt(halt) => {
                out.push(2);
                halt.encode(out);
            }
            Self::Votes { report, sent_us, laps } => {
                out.push(8);
                report.encode(out);
                put_varint(out, *sent_us);
                laps.encode(out);
            }
            Self::StandIn(tasks) => {
                out.push(9);
                tasks.encode(out);
            }
            Self::Blame(Blame { block, transaction, is_fatal }) => {
                out.push(5);
                out.extend_from_slice(block.as_slice());
                out.extend_from_slice(transaction.as_slice());
                out.push((*is_fatal).into());
            }
            Self::Inquiry(Inquiry { ticket, block, key }) => {
                out.push(10);
                put_varint(out, *ticket);
                put_varint(out, *block);
                key.encode(out);
            }
            Self::Value { ticket, digest, is_bare } => {
                out.push(11);
                put_varint(out, *ticket);
                out.extend_from_slice(digest.as_slice());
                out.push((*is_bare).into());
            }
            Self::Mistaken => out.push(12),
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Ask(Question {
                block: reader.varint()?,
                hash: reader.array()?.into(),
                head: reader.varint()?,
                doubted: reader.list(1)?.pop(),
            }),
            1 => Self::Sound { block: reader.varint()? },
            2 => Self::Halt(reader.read()?),
            5 => Self::Blame(Blame {
                block: reader.array()?.into(),
                transaction: reader.array()?.into(),
                is_fatal: reader.flag()?,
            }),
            8 => Self::Votes {
                report: reader.read()?,
                sent_us: reader.varint()?,
                laps: reader.list(Report::VOTES_MAX)?,
            },
            9 => Self::StandIn(reader.list(Report::VOTES_MAX)?),
            10 => Self::Inquiry(Inquiry {
                ticket: reader.varint()?,
                block: reader.varint()?,
                key: reader.read()?,
            }),
            11 => Self::Value {
                ticket: reader.varint()?,
                digest: reader.array()?.into(),
                is_bare: reader.flag()?,
            },
            12 => Self::Mistaken,
            _ => return Err(DecodeError("unknown kind of audit message")),
        })
    }
}
