//! What a follower adds to a transaction, so that the leader need not wait for its disk.

use forewarn_evm::Inputs;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Key, NodeId, Witnesses};

use crate::cost::Cost;
use crate::sparse::{put_sparse, read_sparse};

/// Keys in one hint: all that a transaction's gas can pay for.
pub const HINT_KEYS_MAX: usize = 8192;
/// A follower leaves out the witnesses beyond this, so that no message is over 4 MiB.
pub const HINT_WITNESS_BYTES_MAX: usize = 3 << 19;
/// A follower's allowance is in keys, and this much of a precompile's price counts as one.
pub const GAS_PER_KEY: u32 = 500;

/// What a follower found by running a transaction. The leader believes none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hint {
    /// The sender could not pay, so nothing else is worth reading.
    pub unfunded: bool,
    pub cost: Cost,
    /// What it reads, unless a program gives that.
    pub keys: Vec<Key>,
    /// With the keys: what it hashes, and gives to precompiles.
    pub inputs: Inputs,
    /// Of the values that the follower read from its disk, if the leader can check them.
    pub witnesses: Witnesses,
    /// Not sent: the leader notes whose link it came on.
    pub maker: Option<NodeId>,
}

impl Hint {
    /// Roughly what it takes, in memory and in a message.
    pub fn bytes(&self) -> usize {
        self.keys.len() * size_of::<Key>() + self.inputs.bytes.len() + self.witnesses.bytes()
    }

    /// The work that it asks of the leader, in keys.
    pub fn asks(&self) -> u32 {
        self.keys.len() as u32 + self.inputs.gas / GAS_PER_KEY
    }

    /// Leaves it with no work to ask. Returns how many keys it had.
    pub fn strip(&mut self) -> u64 {
        self.inputs = Inputs::default();
        std::mem::take(&mut self.keys).len() as u64
    }
}

impl Wire for Hint {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.unfunded.into());
        out.extend_from_slice(&self.cost.0.to_le_bytes());
        self.keys.encode(out);
        put_sparse(out, &self.inputs.bytes);
        put_varint(out, self.inputs.gas.into());
        self.witnesses.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            unfunded: reader.flag()?,
            cost: Cost(u32::from_le_bytes(reader.array()?)),
            keys: reader.list(HINT_KEYS_MAX)?,
            inputs: Inputs {
                bytes: read_sparse(reader)?,
                gas: reader.varint()?.try_into().map_err(|_| DecodeError("too much gas"))?,
            },
            witnesses: reader.read()?,
            maker: None,
        })
    }
}
