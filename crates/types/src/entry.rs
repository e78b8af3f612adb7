//! The replicated log's entries. Most are blocks, but not all, so an entry's index and a block's
//! number are different things.

use alloy_primitives::B256;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::tagged;
use crate::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};

/// Never used twice in a cluster's life, so there are enough for 17 new nodes a day for ten years.
pub type NodeId = u16;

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
    /// The chain's last block as of `index`. Only a [`Payload::Withdraw`] lowers it.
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
    NoOp,
    /// The voters from here on.
    Members(Members),
    /// Removes a node that never became a member, so that its id and its keys are used up.
    Bar(NodeId),
    /// An encoded block, opaque to the log and to consensus.
    Block { number: u64, bytes: Bytes },
    /// Every share of the blocks up to `through` has passed its check. None is applied before this commits.
    Pass { through: u64 },
    /// Passes the blocks up to `kept`, and takes the later ones out of the chain, so the next has the number
    /// `kept + 1`. Commands among them are void too. All their entries stay in the log.
    Withdraw { kept: u64 },
    /// A change to what the cluster agrees on, opaque to the log and to consensus.
    Command(Bytes),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)] //
#[derive(Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
#[serde(deny_unknown_fields)]
pub struct Member {
    #[n(0)]
    pub id: NodeId,
    /// `host:port` of the node's peer listener.
    #[n(1)]
    pub address: String,
    /// For a node that was added, the digest of the one certificate that holds this id. A founder has
    /// none, and nor has a node that was added before 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cbor(n(2), default, with = "tagged::optional_bytes")]
    pub key: Option<B256>,
}

/// A replica follows the log and serves clients, but takes no part in consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)] //
#[derive(Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
#[serde(rename_all = "lowercase")]
pub enum NodeRole {
    #[n(0)]
    Voter,
    #[n(1)]
    Replica,
}

/// A list of nodes: the cluster's voters, unless something else is said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)] //
#[derive(Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
#[cbor(transparent)]
pub struct Members(#[n(0)] pub Vec<Member>);

/// What a log says of who holds each id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Register {
    /// The voters, and a node that is being added.
    pub members: Members,
    /// Those whose removal is known to have committed.
    pub removed: Vec<NodeId>,
}

impl Entry {
    pub fn block_number(&self) -> Option<u64> {
        match self.payload {
            Payload::Block { number, .. } => Some(number),
            _ => None,
        }
    }

    /// Whether it is the next to apply. A withdrawal is applied in one step with all that it voids, so that
    /// no state is ever saved at a withdrawn block.
    pub fn comes_after(&self, applied: Position) -> bool {
        match self.payload {
            Payload::Withdraw { kept } => self.id.index > applied.index && kept == applied.block,
            _ => self.id.index == applied.index + 1,
        }
    }

    /// What it counts for against a bound in bytes: never less than its encoding, unless it lists
    /// members.
    pub fn weight_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 64;
        match &self.payload {
            Payload::Block { bytes, .. } | Payload::Command(bytes) => OVERHEAD_BYTES + bytes.len(),
            _ => OVERHEAD_BYTES,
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
    pub const VOTERS: std::ops::RangeInclusive<usize> = Self::VOTERS_MIN..=Self::VOTERS_MAX;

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

impl Wire for NodeId {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, u64::from(*self));
    }

    #[inline]
    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.varint()?.try_into().map_err(|_| DecodeError("a node's id is too large"))
    }
}

/// Added to the count of a list in which any member has a key.
const WITH_KEYS: u8 = 64;
/// Added to the count of a list in which any id exceeds a byte. Its ids are varints.
const WIDE: u8 = 128;

fn is_wide(id: NodeId) -> bool {
    id > u8::MAX.into()
}

/// The count, and then each id and address. With keys, each of those is followed by 0, or by 1 and the key.
impl Wire for Members {
    fn encode(&self, out: &mut Vec<u8>) {
        let has_keys = self.0.iter().any(|member| member.key.is_some());
        let has_wide = self.ids().any(is_wide);
        out.push(self.0.len() as u8 + WITH_KEYS * u8::from(has_keys) + WIDE * u8::from(has_wide));
        for Member { id, address, key } in &self.0 {
            if has_wide {
                id.encode(out)
            } else {
                out.push(*id as u8)
            }
            address.encode(out);
            out.extend(has_keys.then_some(u8::from(key.is_some())));
            out.extend(key.iter().flatten());
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let first = reader.byte()?;
        let (has_keys, has_wide) = (first & WITH_KEYS != 0, first & WIDE != 0);
        let count = usize::from(first & !(WITH_KEYS | WIDE));
        if count > Self::VOTERS_MAX {
            return Err(DecodeError("too many members"));
        }
        let member = |_| {
            let id = if has_wide { reader.read()? } else { reader.byte()?.into() };
            let address = reader.read()?;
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
        if has_wide != members.iter().any(|member| is_wide(member.id)) {
            return Err(DecodeError("a list of wide ids has none"));
        }
        Ok(Self(members))
    }
}

/// An entry has one encoding for ever, since a record is repaired in place from a peer's entry. So a
/// kind never gains a field: a later version adds a kind.
impl Wire for Entry {
    fn encode(&self, out: &mut Vec<u8>) {
        self.id.encode(out);
        match &self.payload {
            Payload::NoOp => out.push(0),
            Payload::Members(members) => {
                out.push(1);
                members.encode(out);
            }
            Payload::Block { number, bytes } => {
                out.push(2);
                put_varint(out, *number);
                put_bytes(out, bytes);
            }
            Payload::Bar(id) if is_wide(*id) => {
                out.push(8);
                id.encode(out);
            }
            Payload::Bar(id) => out.extend([3, *id as u8]),
            Payload::Command(bytes) => {
                out.push(4);
                put_bytes(out, bytes);
            }
            Payload::Withdraw { kept } => {
                out.push(6);
                put_varint(out, *kept);
            }
            Payload::Pass { through } => {
                out.push(7);
                put_varint(out, *through);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let id = reader.read()?;
        let payload = match reader.byte()? {
            0 => Payload::NoOp,
            1 => Payload::Members(reader.read()?),
            2 => Payload::Block { number: reader.varint()?, bytes: reader.shared_bytes()? },
            3 => Payload::Bar(reader.byte()?.into()),
            4 => Payload::Command(reader.shared_bytes()?),
            6 => Payload::Withdraw { kept: reader.varint()? },
            7 => Payload::Pass { through: reader.varint()? },
            8 => match reader.read()? {
                id if is_wide(id) => Payload::Bar(id),
                _ => return Err(DecodeError("a wide id fits a byte")),
            },
            _ => return Err(DecodeError::TOO_NEW),
        };
        Ok(Self { id, payload })
    }
}
