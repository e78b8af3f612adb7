//! The replicated log's entries. Most are blocks, but not all, so an entry's index and a block's
//! number are different things.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};

pub type NodeId = u8;

/// Names one entry for ever. Ordered as Raft compares logs: by term, then index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogId {
    pub term: u64,
    /// The first entry has index 1.
    pub index: u64,
}

/// How far a node has applied the log. The default is the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub index: u64,
    /// The last block at or before `index`.
    pub block: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub id: LogId,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Payload {
    /// Opens a term, or proves to a recovering node that the leader is current.
    Blank,
    Members(Members),
    /// An encoded block, opaque to the log and to consensus.
    Block {
        number: u64,
        bytes: Bytes,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: NodeId,
    /// `host:port` of the node's peer listener.
    pub address: String,
}

/// The cluster's voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members(pub Vec<Member>);

impl Entry {
    /// What it counts for against a bound in bytes: never less than its encoding, unless it lists
    /// members.
    pub fn weight_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        match &self.payload {
            Payload::Block { bytes, .. } => OVERHEAD_BYTES + bytes.len(),
            Payload::Blank | Payload::Members(_) => OVERHEAD_BYTES,
        }
    }
}

impl Members {
    /// The fewest voters whose majority is three: the leader and the two promised followers.
    pub const VOTERS_MIN: usize = 4;
    pub const VOTERS_MAX: usize = 32;

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().map(|member| member.id)
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.ids().any(|member| member == id)
    }

    /// How many members come before `id` in the succession to `leader`: by id, from the next one
    /// round to the leader itself.
    pub fn turn(&self, id: NodeId, leader: NodeId) -> usize {
        let distance = |id: NodeId| id.wrapping_sub(leader).wrapping_sub(1);
        self.ids().filter(|&other| distance(other) < distance(id)).count()
    }

    /// The same, but the `heir` that was named, if it is another member, comes before all.
    pub fn turn_after_heir(&self, id: NodeId, leader: NodeId, heir: Option<NodeId>) -> usize {
        let turn = self.turn(id, leader);
        match heir.filter(|&heir| heir != leader && self.contains(heir)) {
            Some(heir) if heir == id => 0,
            Some(heir) => turn + usize::from(turn < self.turn(heir, leader)),
            None => turn,
        }
    }

    pub fn majority(&self) -> usize {
        self.0.len() / 2 + 1
    }
}

impl Wire for LogId {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.term);
        put_varint(out, self.index);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { term: reader.varint()?, index: reader.varint()? })
    }
}

impl Wire for Member {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.id);
        self.address.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { id: reader.byte()?, address: reader.read()? })
    }
}

impl Wire for Members {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(reader.list(Self::VOTERS_MAX)?))
    }
}

impl Wire for Entry {
    fn encode(&self, out: &mut Vec<u8>) {
        self.id.encode(out);
        match &self.payload {
            Payload::Blank => out.push(0),
            Payload::Members(members) => {
                out.push(1);
                members.encode(out);
            }
            Payload::Block { number, bytes } => {
                out.push(2);
                put_varint(out, *number);
                put_bytes(out, bytes);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let id = reader.read()?;
        let payload = match reader.byte()? {
            0 => Payload::Blank,
            1 => Payload::Members(reader.read()?),
            2 => Payload::Block { number: reader.varint()?, bytes: reader.shared_bytes()? },
            _ => return Err(DecodeError("unknown kind of entry")),
        };
        Ok(Self { id, payload })
    }
}
