//! What checkers and the leader tell each other.
//!
//! ```text
//! mark      varint number, 32 hash
//! checked   mark, varint the last block that was let by without a check
//! task      mark, then byte 0 for the whole block, or byte 1 and the share's checker
//! vote      task, byte verdict: 0 passed, 1 differed, 2 declined, 3 skipped
//! report    varint first, varint last, list of at most one checked, list of votes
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

/// How far no share is left to check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checked {
    pub through: Mark,
    /// Every share of every later block has passed. This one was left out, or came before the checks
    /// began.
    pub sound_after: u64,
}

impl Checked {
    /// Checks begin after this block.
    pub fn after(block: Mark) -> Self {
        Self { through: block, sound_after: block.number }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Part {
    /// Of a block that has no shares.
    Whole,
    /// All that names this checker, whoever checks it in the end.
    Share(NodeId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Task {
    pub block: Mark,
    pub part: Part,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Passed,
    Differed,
    /// This node cannot say: it has no room, or a read failed, or it made the block.
    Declined,
    /// The state before the block is no longer kept.
    Skipped,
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
    /// The furthest that it has heard of.
    pub checked: Option<Checked>,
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

impl Wire for Checked {
    fn encode(&self, out: &mut Vec<u8>) {
        self.through.encode(out);
        put_varint(out, self.sound_after);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (through, sound_after): (Mark, _) = (reader.read()?, reader.varint()?);
        let checked = Some(Self { through, sound_after }).filter(|_| sound_after <= through.number);
        checked.ok_or(DecodeError("the sound blocks begin after they end"))
    }
}

impl Wire for Task {
    fn encode(&self, out: &mut Vec<u8>) {
        self.block.encode(out);
        match self.part {
            Part::Whole => out.push(0),
            Part::Share(checker) => {
                out.push(1);
                checker.encode(out);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (block, is_share) = (reader.read()?, reader.flag()?);
        Ok(Self { block, part: if is_share { Part::Share(reader.read()?) } else { Part::Whole } })
    }
}

impl Wire for Vote {
    fn encode(&self, out: &mut Vec<u8>) {
        self.task.encode(out);
        out.push(self.verdict as u8);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        use Verdict::{Declined, Differed, Passed, Skipped};
        let (task, code) = (reader.read()?, reader.byte()?);
        let verdict =
            [Passed, Differed, Declined, Skipped].into_iter().find(|it| *it as u8 == code);
        Ok(Self { task, verdict: verdict.ok_or(DecodeError("unknown kind of verdict"))? })
    }
}

impl Wire for Report {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.first);
        put_varint(out, self.last);
        Vec::from_iter(self.checked).encode(out);
        self.votes.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            first: reader.varint()?,
            last: reader.varint()?,
            checked: reader.list(1)?.pop(),
            votes: reader.list(Self::VOTES_MAX)?,
        })
    }
}
