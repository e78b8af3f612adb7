//! The replicated log's entries. Most are blocks, but not all, so an entry's index and a block's
//! number are different things.

use alloy_primitives::B256;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};

pub type NodeId = u8;

/// Names one entry for ever. Ordered as Raft compares logs: by term, then index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)] //
#[derive(minicbor::Encode, minicbor::Decode)]
pub struct LogId {
    #[n(0)]
    pub term: u64,
    /// The first entry has index 1.
    #[n(1)]
    pub index: u64,
}

/// How far a node has applied the log. The default is the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)] //
#[derive(Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
pub struct Position {
    #[n(0)]
    pub index: u64,
    /// The last block at or before `index`.
    #[n(1)]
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
    /// Removes a node that never became a member, so that its id and its keys are used up.
    Bar(NodeId),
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
    /// For a node that was added, the digest of the one certificate that holds this id. A founder has
    /// none, and nor has a node that was added before 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<B256>,
}

/// The cluster's voters.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Members(pub Vec<Member>);

/// What a log says of who holds each id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// The voters, and a node that is being added.
    pub members: Members,
    /// Those whose removal is known to have committed.
    pub removed: Vec<NodeId>,
}

impl Entry {
    /// What it counts for against a bound in bytes: never less than its encoding, unless it lists
    /// members.
    pub fn weight_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        match &self.payload {
            Payload::Block { bytes, .. } => OVERHEAD_BYTES + bytes.len(),
            Payload::Blank | Payload::Members(_) | Payload::Bar(_) => OVERHEAD_BYTES,
        }
    }
}

impl Member {
    pub fn new(id: NodeId, address: String) -> Self {
        Self { id, address, key: None }
    }
}

impl Members {
    /// The fewest voters whose majority is three: the leader and the two promised followers.
    pub const VOTERS_MIN: usize = 4;
    pub const VOTERS_MAX: usize = 32;

    pub fn ids(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.0.iter().map(|member| member.id)
    }

    pub fn get(&self, id: NodeId) -> Option<&Member> {
        self.0.iter().find(|member| member.id == id)
    }

    pub fn contains(&self, id: NodeId) -> bool {
        self.get(id).is_some()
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
        Self::majority_of(self.0.len())
    }

    pub fn majority_of(voters: usize) -> usize {
        voters / 2 + 1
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

/// Added to the count of a list in which any member has a key.
const WITH_KEYS: u8 = 64;

/// The count, and then each id and address. With keys, each of those is followed by 0, or by 1 and the key.
impl Wire for Members {
    fn encode(&self, out: &mut Vec<u8>) {
        let has_keys = self.0.iter().any(|member| member.key.is_some());
        out.push(self.0.len() as u8 + if has_keys { WITH_KEYS } else { 0 });
        for Member { id, address, key } in &self.0 {
            out.push(*id);
            address.encode(out);
            out.extend(has_keys.then_some(u8::from(key.is_some())));
            out.extend(key.iter().flatten());
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let first = reader.byte()?;
        let (has_keys, count) = (first & WITH_KEYS != 0, usize::from(first & !WITH_KEYS));
        if count > Self::VOTERS_MAX {
            return Err(DecodeError("too many members"));
        }
        let member = |_| {
            let (id, address) = (reader.byte()?, reader.read()?);
            let key = match if has_keys { reader.byte()? } else { 0 } {
                0 => None,
                1 => Some(reader.array()?.into()),
                _ => return Err(DecodeError("unknown kind of key")),
            };
            Ok(Member { id, address, key })
        };
        let members: Vec<_> = (0..count).map(member).collect::<Result<_, _>>()?;
        if has_keys != members.iter().any(|member| member.key.is_some()) {
            return Err(DecodeError("a list of keys has none"));
        }
        Ok(Self(members))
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
            Payload::Bar(id) => out.extend([3, *id]),
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let id = reader.read()?;
        let payload = match reader.byte()? {
            0 => Payload::Blank,
            1 => Payload::Members(reader.read()?),
            2 => Payload::Block { number: reader.varint()?, bytes: reader.shared_bytes()? },
            3 => Payload::Bar(reader.byte()?),
            _ => return Err(DecodeError("unknown kind of entry")),
        };
        Ok(Self { id, payload })
    }
}
