//! The messages between each node's gateway and the leader.
//!
//! The leader writes to every gateway at least ten times a second. A gateway then starts a
//! *round*, in which each side numbers its messages. If one goes missing the gateway starts another
//! round, which withdraws what the earlier one left with the leader. So a refusal always concerns
//! the only live copy.
//!
//! Success needs no message: the gateway finds the transaction in a committed block.

use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use bytes::Bytes;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};
use forewarn_types::{Key, Proof, Refusal, Transaction, Witnesses};

/// Keys in one hint: all that a transaction's gas can pay for.
pub const HINT_KEYS_MAX: usize = 8192;
const GAS_PER_UNIT: u64 = 1 << 15;
const BYTES_PER_UNIT: usize = 1 << 10;
/// A million gas. A payment asks for a third of that or less.
const ORDINARY_UNITS_MAX: u16 = 32;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Round {
    /// The leader's term.
    pub term: u64,
    /// Drawn at random when the gateway starts.
    pub boot: u64,
    /// Counts up within a boot.
    pub number: u64,
}

/// A transaction's cost, as far as that is known before any work. Its gas limit bounds its time,
/// its reads and its logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Weight(pub u16);

impl Weight {
    pub const LARGE_MIN: Self = Self(ORDINARY_UNITS_MAX + 1);

    pub fn of(transaction: &Transaction) -> Self {
        let gas = transaction.envelope.gas_limit() / GAS_PER_UNIT;
        let units = 1 + gas + (transaction.raw.len() / BYTES_PER_UNIT) as u64;
        Self(units.try_into().unwrap_or(u16::MAX))
    }

    /// Large transactions have a backlog and threads of their own, so they cannot delay the others.
    pub fn is_large(self) -> bool {
        self.0 > ORDINARY_UNITS_MAX
    }
}

/// What the leader needs to admit or refuse a transaction. It checks all this later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The gateway's name for the transaction, repeated in replies.
    pub ticket: u64,
    pub sender: Address,
    pub nonce: u64,
    pub weight: Weight,
    /// Its client has its hash, or an earlier copy may yet be applied. So it cannot be refused for
    /// load, only put off.
    pub patient: bool,
}

/// What a follower adds to a transaction. The leader believes none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hint {
    /// Makes the signature cheaper to check.
    pub proof: Option<Proof>,
    /// The sender could not pay, so nothing else is worth reading.
    pub unfunded: bool,
    /// What it reads, unless a program gives that.
    pub keys: Vec<Key>,
    /// Of the values that the follower read from its disk, if the leader can check them.
    pub witnesses: Witnesses,
}

impl Hint {
    /// Roughly what it takes, in memory and in a message.
    pub fn bytes(&self) -> usize {
        self.keys.len() * size_of::<Key>() + self.witnesses.bytes()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forward {
    pub offer: Offer,
    pub raw: Bytes,
    pub hint: Hint,
}

/// From a gateway to the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Upward {
    pub round: Round,
    pub sequence: u64,
    /// Transactions that wait for [`Reply::Come`] before any work is spent on them.
    pub offers: Vec<Offer>,
    pub forwards: Vec<Forward>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The offer is admitted.
    Come,
    /// The transaction waits for an earlier nonce, and its client may have its hash.
    Held,
    /// With the committed block whose state the verdict rests on.
    Refused(Refusal, u64),
}

/// How the leader wants its transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wishes {
    pub hints: bool,
    /// The size of its buckets, if it can check witnesses. It then wants one for every disk read:
    /// a witness costs it a third of what the read would.
    pub witness_bits: Option<u8>,
    /// Whether to offer ordinary transactions, and large ones, before forwarding them.
    pub offers_first: [bool; 2],
    /// The weight that it can complete in a second, for whichever node leads next.
    pub capacity: u32,
}

/// From the leader to a gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Downward {
    pub term: u64,
    pub wishes: Wishes,
    /// The gateway's latest round that the leader knows of.
    pub round: Round,
    pub sequence: u64,
    /// Each with its ticket.
    pub replies: Vec<(u64, Reply)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Upward(Upward),
    Downward(Downward),
    AskHead {
        term: u64,
        question: u64,
    },
    /// Every block receipted before the question was asked is at or below `number`.
    Head {
        question: u64,
        number: u64,
    },
}

impl Wire for Round {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.term, self.boot, self.number].into_iter().for_each(|field| put_varint(out, field));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { term: reader.varint()?, boot: reader.varint()?, number: reader.varint()? })
    }
}

impl Wire for Offer {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.ticket);
        out.extend_from_slice(self.sender.as_slice());
        put_varint(out, self.nonce);
        out.extend_from_slice(&self.weight.0.to_le_bytes());
        out.push(self.patient.into());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            ticket: reader.varint()?,
            sender: reader.array()?.into(),
            nonce: reader.varint()?,
            weight: Weight(u16::from_le_bytes(reader.array()?)),
            patient: reader.flag()?,
        })
    }
}

impl Wire for Forward {
    fn encode(&self, out: &mut Vec<u8>) {
        let Hint { proof, unfunded, keys, witnesses } = &self.hint;
        self.offer.encode(out);
        put_bytes(out, &self.raw);
        out.push(proof.is_some().into());
        proof.iter().for_each(|proof| out.extend_from_slice(&proof.0));
        out.push((*unfunded).into());
        keys.encode(out);
        witnesses.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (offer, raw) = (reader.read()?, reader.shared_bytes()?);
        let hint = Hint {
            proof: if reader.flag()? { Some(Proof(reader.array()?)) } else { None },
            unfunded: reader.flag()?,
            keys: reader.list(HINT_KEYS_MAX)?,
            witnesses: reader.read()?,
        };
        Ok(Self { offer, raw, hint })
    }
}

impl Wire for Wishes {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.hints, self.offers_first[0], self.offers_first[1]].map(u8::from));
        out.push(self.witness_bits.unwrap_or(u8::MAX));
        out.extend_from_slice(&self.capacity.to_le_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            hints: reader.flag()?,
            offers_first: [reader.flag()?, reader.flag()?],
            witness_bits: match reader.byte()? {
                bits @ ..=32 => Some(bits),
                u8::MAX => None,
                _ => return Err(DecodeError("a bucket has over 32 bits")),
            },
            capacity: u32::from_le_bytes(reader.array()?),
        })
    }
}

impl Wire for Reply {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Come => out.push(0),
            Self::Held => out.push(1),
            Self::Refused(refusal, basis) => {
                out.push(2);
                refusal.encode(out);
                put_varint(out, *basis);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Come,
            1 => Self::Held,
            2 => Self::Refused(reader.read()?, reader.varint()?),
            _ => return Err(DecodeError("unknown kind of reply")),
        })
    }
}

impl Wire for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Upward(Upward { round, sequence, offers, forwards }) => {
                out.reserve(forwards.iter().map(|it| it.raw.len() + it.hint.bytes() + 160).sum());
                out.push(0);
                round.encode(out);
                put_varint(out, *sequence);
                offers.encode(out);
                forwards.encode(out);
            }
            Self::Downward(Downward { term, wishes, round, sequence, replies }) => {
                out.push(1);
                put_varint(out, *term);
                wishes.encode(out);
                round.encode(out);
                put_varint(out, *sequence);
                put_varint(out, replies.len() as u64);
                for (ticket, reply) in replies {
                    put_varint(out, *ticket);
                    reply.encode(out);
                }
            }
            Self::AskHead { term, question } => {
                out.push(2);
                [term, question].into_iter().for_each(|field| put_varint(out, *field));
            }
            Self::Head { question, number } => {
                out.push(3);
                [question, number].into_iter().for_each(|field| put_varint(out, *field));
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Upward(Upward {
                round: reader.read()?,
                sequence: reader.varint()?,
                offers: reader.read()?,
                forwards: reader.read()?,
            }),
            1 => Self::Downward(Downward {
                term: reader.varint()?,
                wishes: reader.read()?,
                round: reader.read()?,
                sequence: reader.varint()?,
                replies: (0..reader.count()?)
                    .map(|_| Ok((reader.varint()?, reader.read()?)))
                    .collect::<Result<_, DecodeError>>()?,
            }),
            2 => Self::AskHead { term: reader.varint()?, question: reader.varint()? },
            3 => Self::Head { question: reader.varint()?, number: reader.varint()? },
            _ => return Err(DecodeError("unknown kind of gateway message")),
        })
    }
}
