//! What checkers and the leader tell each other.
//!
//! ```text
//! mark      varint number, 32 hash
//! task      mark, byte 1, the share's checker
//! vote      task, byte verdict: 0 passed, 1 differed, 2 declined
//! report    varint first, varint last, byte 0, list of votes
//! ```

use alloy_primitives::B256;
use forewarn_block::Block;
use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

/// Names a block, and so all before it. A number alone may be given to several.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub number: u64,
    pub hash: B256,
}

impl Mark {
    pub fn of(block: &Block) -> Self {
        Self { number: block.number(), hash: block.hash }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Task {
    pub block: Mark,
    /// All that names this checker, whoever checks it in the end.
    pub share: NodeId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    Differed,
    /// This node cannot say: it has no room, or a read failed, or it made the block.
    Declined,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub task: Task,
    pub verdict: Verdict,
}

/// From a checker to the leader: with each batch of votes, and at intervals without any.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first block whose share it takes unasked. Earlier ones are from before it had caught up.
    pub first: u64,
    /// The newest block that it has.
    pub last: u64,
    pub votes: Vec<Vote>,
}

impl Report {
    pub const VOTES_MAX: usize = 4096;
}

impl Wire for Mark {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.number);
        out.extend_from_slice(self.hash.as_slice());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { number: reader.varint()?, hash: reader.array()?.into() })
    }
}

impl Wire for Task {
    fn encode(&self, out: &mut Vec<u8>) {
        self.block.encode(out);
        out.push(1);
        self.share.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match (reader.read()?, reader.flag()?) {
            (block, true) => Ok(Self { block, share: reader.read()? }),
            (_, false) => Err(DecodeError("a task names no share")),
        }
    }
}

impl Wire for Vote {
    fn encode(&self, out: &mut Vec<u8>) {
        self.task.encode(out);
        out.push(self.verdict as u8);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        use Verdict::{Declined, Differed, Passed};
        let (task, code) = (reader.read()?, reader.byte()?);
        let verdict = [Passed, Differed, Declined].into_iter().find(|it| *it as u8 == code);
        Ok(Self { task, verdict: verdict.ok_or(DecodeError("unknown kind of verdict"))? })
    }
}

impl Wire for Report {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.first);
        put_varint(out, self.last);
        out.push(0);
        self.votes.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match (reader.varint()?, reader.varint()?, reader.flag()?) {
            (first, last, false) => Ok(Self { first, last, votes: reader.list(Self::VOTES_MAX)? }),
            _ => Err(DecodeError("a report has an unknown part")),
        }
    }
}
