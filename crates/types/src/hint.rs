//! What a follower tells the leader about a transaction. The leader believes none of it.

use serde::{Deserialize, Serialize};

use crate::wire::{DecodeError, Reader, Wire, put_varint};
use crate::{Key, Witness};

/// Keys in one hint. A wider transaction travels with a partial hint.
pub const HINT_KEYS_MAX: usize = 256;
/// Witnesses in one hint. The leader reads any further cold keys itself.
pub const HINT_WITNESSES_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hint {
    /// The committed block that the follower speculated on.
    pub seen_at: u64,
    /// The keys touched, in order of first use.
    pub keys: Vec<Key>,
    /// Whether speculation ran to the transaction's end within its budget.
    pub complete: bool,
    /// Whether the sender could not have paid, at that block.
    pub unfunded: bool,
    /// The buckets of the keys that the follower read from its disk, if the leader asked for them.
    pub witnesses: Vec<Witness>,
}

impl Hint {
    /// Roughly what its witnesses take, in memory and in a message.
    pub fn witness_bytes(&self) -> usize {
        self.witnesses.iter().map(|witness| size_of::<Witness>() + witness.entries.len()).sum()
    }
}

impl Wire for Hint {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.seen_at);
        out.push(self.complete.into());
        out.push(self.unfunded.into());
        self.keys.encode(out);
        self.witnesses.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            seen_at: reader.varint()?,
            complete: reader.flag()?,
            unfunded: reader.flag()?,
            keys: reader.list(HINT_KEYS_MAX)?,
            witnesses: reader.list(HINT_WITNESSES_MAX)?,
        })
    }
}

/// The witnesses that a leader wants.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WitnessRequest {
    /// The size of its buckets, as in [`crate::Bucket`]. Zero if it cannot check witnesses.
    pub bits: u8,
    /// Roughly the share of its cold reads that they should spare it, in 255ths.
    pub share: u8,
}

impl Wire for WitnessRequest {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.bits, self.share]);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        match reader.array()? {
            [bits @ 0..=32, share] => Ok(Self { bits, share }),
            _ => Err(DecodeError("a bucket has over 32 bits")),
        }
    }
}

/// How the leader gets cold state into its cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Warming {
    /// Warm from the followers' hints, and speculate where one is missing or distrusted.
    #[default]
    Hints,
    /// Ignore hints, and speculate on the leader's spare threads.
    #[serde(rename = "self")]
    #[value(name = "self")]
    Own,
    /// Run in arrival order, and block on each cold read.
    Off,
}

/// A way to spoil a follower's hints, for tests and benchmarks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum HintFault {
    /// No hint at all.
    Missing,
    /// The hint is not ready when the transaction has waited as long as it may.
    Late,
    /// From state 100 or more blocks old.
    Lagging,
    /// Real but unrelated keys.
    Wrong,
    /// As many cold keys as a hint may hold.
    Flood,
    /// The right keys, with witnesses of which half lie about them.
    Forged,
}
