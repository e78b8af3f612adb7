//! Calls on their way to the leader, and its replies.

use std::time::Duration;

use alloy_primitives::{Address, B256};
use bytes::Bytes;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Proof, Refusal, briefly};

use crate::cost::Function;
use crate::sparse::{put_sparse, read_sparse};
use crate::{Cue, Hint};

/// Of each kind in one message. Decoded, one can take a hundred times its bytes.
pub const ITEMS_MAX: usize = 4096;
/// A [`Letter`]'s question is repeated for as long as its calls wait. The leader denies it once the link to its receiver is broken.
pub const ASK_INTERVAL: Duration = Duration::from_millis(500);
/// Beside a forward's kind of hinting: a tag follows.
const TAGGED: u8 = 0x80;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Round {
    /// The leader's term.
    pub term: u64,
    /// Drawn at random when the gateway starts. A block names it for each of the gateway's copies.
    pub boot: u64,
    /// Counts up within a boot.
    pub number: u64,
}

/// A copy of a transaction, with what the leader needs to admit it unread. It checks all that later.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Forward {
    /// The gateway's name for this copy, repeated in its hint and in replies.
    pub ticket: u64,
    pub sender: Address,
    pub nonce: u64,
    pub function: Function,
    /// Makes the signature cheaper to check.
    pub proof: Option<Proof>,
    pub hinting: Hinting,
    /// That of [a replica's call](crate::tags). There are none before cluster version 6.
    pub tag: Option<u64>,
    pub raw: Bytes,
}

/// Whether a hint follows a [`Forward`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hinting {
    No,
    Begun,
    /// It will be begun at [`Reply::Admitted`].
    IfAdmitted,
}

/// A nonce was refused, in a batch whose answer a copy with a later nonce is holding up. Its client
/// cannot send the missing one until that answer, so the copy must not wait for it.
///
/// After a refusal for load, the batch's other copies name their own nonces as `missing`. They may not
/// wait long at any gap, since the nonce for that may be hidden in another such batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stranded {
    pub ticket: u64,
    pub sender: Address,
    pub nonce: u64,
    pub missing: u64,
}

/// A copy that the leader is to drop, since its call has ended or its gateway needs the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recall {
    pub ticket: u64,
    pub sender: Address,
    pub nonce: u64,
}

/// From one gateway to another, by way of the leader, about the right to let one of a committed
/// transaction's calls succeed. Gateways are named by their [`Round::boot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Letter {
    pub from: u64,
    pub to: u64,
    pub block: u64,
    pub hash: B256,
    pub word: Word,
    /// How often a question has been sent on after a credit that had moved.
    pub hops: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Word {
    Ask,
    Give,
    Deny,
}

impl Letter {
    pub fn answer(self, word: Word) -> Self {
        Self { from: self.to, to: self.from, word, ..self }
    }
}

/// From a gateway to the leader. A ticket's [`Forward`] comes before anything else about it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Upward {
    pub round: Round,
    pub sequence: u64,
    pub forwards: Vec<Forward>,
    /// Each with its ticket.
    pub hints: Vec<(u64, Hint)>,
    pub stranded: Vec<Stranded>,
    pub recalls: Vec<Recall>,
    pub letters: Vec<Letter>,
}

impl Upward {
    /// Roughly what it takes, in memory and in a message.
    pub fn bytes(&self) -> usize {
        let forwards = self.forwards.iter().map(|forward| size_of::<Forward>() + forward.raw.len());
        let hints = self.hints.iter().map(|(_, hint)| size_of::<Hint>() + hint.bytes());
        forwards.chain(hints).sum::<usize>()
            + size_of_val(&*self.stranded)
            + size_of_val(&*self.recalls)
            + size_of_val(&*self.letters)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// Only after [`Hinting::IfAdmitted`].
    Admitted,
    /// A verdict on state, with the committed block that it rests on. It covers every earlier copy.
    Judged(Refusal, u64),
    /// This copy will not be applied, for want of room or time.
    Dropped(Refusal),
}

/// How the leader wants its transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wishes {
    pub hints: bool,
    /// The size of its buckets, if it can check witnesses. It then wants one for every disk read:
    /// a witness costs it a third of what the read would.
    pub witness_bits: Option<u8>,
    /// Witnesses may leave out what was written after this block.
    pub horizon: u64,
    /// Refusals are near, so a hint should wait until its transaction is admitted.
    pub is_wary: bool,
    /// The cost that it can complete in a second, for whichever node leads next.
    pub capacity: u32,
    /// It would ignore the keys of a hint from this gateway that [asks](Hint::asks) for more.
    pub asks_max: u32,
    /// How long its backlog will take, rounded down. A hint that is later by so much is still in time, and
    /// may wait a little for a fuller message.
    pub line_ms: u16,
    /// The newest block that it had applied at its last beacon.
    pub head: u64,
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
    pub letters: Vec<Letter>,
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
    Cue(Cue),
    /// The cue's rehearsal is over, with or without a result.
    Rehearsed {
        id: u64,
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

impl Wire for Forward {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.ticket);
        out.extend_from_slice(self.sender.as_slice());
        put_varint(out, self.nonce);
        out.extend_from_slice(&self.function.0.to_le_bytes());
        out.push(self.proof.is_some().into());
        self.proof.iter().for_each(|proof| out.extend_from_slice(&proof.0));
        out.push(self.hinting as u8 | self.tag.map_or(0, |_| TAGGED));
        self.tag.iter().for_each(|tag| out.extend_from_slice(&tag.to_le_bytes()));
        put_sparse(out, &self.raw);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (ticket, sender, nonce) = (reader.varint()?, reader.array()?.into(), reader.varint()?);
        let function = Function(u64::from_le_bytes(reader.array()?));
        let proof = if reader.flag()? { Some(Proof(reader.array()?)) } else { None };
        let kind = reader.byte()?;
        Ok(Self {
            ticket,
            sender,
            nonce,
            function,
            proof,
            hinting: *[Hinting::No, Hinting::Begun, Hinting::IfAdmitted]
                .get(usize::from(kind & !TAGGED))
                .ok_or(DecodeError("unknown kind of hinting"))?,
            tag: if kind & TAGGED == 0 { None } else { Some(u64::from_le_bytes(reader.array()?)) },
            raw: briefly(|| read_sparse(reader))?.into(),
        })
    }
}

impl Wire for Stranded {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.sender.as_slice());
        [self.ticket, self.nonce, self.missing].into_iter().for_each(|it| put_varint(out, it));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            sender: reader.array()?.into(),
            ticket: reader.varint()?,
            nonce: reader.varint()?,
            missing: reader.varint()?,
        })
    }
}

impl Wire for Recall {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.sender.as_slice());
        [self.ticket, self.nonce].into_iter().for_each(|it| put_varint(out, it));
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            sender: reader.array()?.into(),
            ticket: reader.varint()?,
            nonce: reader.varint()?,
        })
    }
}

impl Wire for Letter {
    fn encode(&self, out: &mut Vec<u8>) {
        [self.from, self.to, self.block].into_iter().for_each(|it| put_varint(out, it));
        out.extend_from_slice(self.hash.as_slice());
        out.extend([self.word as u8, self.hops]);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            from: reader.varint()?,
            to: reader.varint()?,
            block: reader.varint()?,
            hash: reader.array()?.into(),
            word: *[Word::Ask, Word::Give, Word::Deny]
                .get(usize::from(reader.byte()?))
                .ok_or(DecodeError("unknown kind of letter"))?,
            hops: reader.byte()?,
        })
    }
}

impl Wire for Wishes {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.hints, self.is_wary].map(u8::from));
        out.push(self.witness_bits.unwrap_or(u8::MAX));
        out.extend_from_slice(&self.horizon.to_le_bytes());
        out.extend_from_slice(&self.capacity.to_le_bytes());
        out.extend_from_slice(&self.asks_max.to_le_bytes());
        out.extend_from_slice(&self.line_ms.to_le_bytes());
        out.extend_from_slice(&self.head.to_le_bytes());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            hints: reader.flag()?,
            is_wary: reader.flag()?,
            witness_bits: match reader.byte()? {
                bits @ ..=32 => Some(bits),
                u8::MAX => None,
                _ => return Err(DecodeError("a bucket has over 32 bits")),
            },
            horizon: u64::from_le_bytes(reader.array()?),
            capacity: u32::from_le_bytes(reader.array()?),
            asks_max: u32::from_le_bytes(reader.array()?),
            line_ms: u16::from_le_bytes(reader.array()?),
            head: u64::from_le_bytes(reader.array()?),
        })
    }
}

impl Wire for Reply {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Admitted => out.push(0),
            Self::Judged(refusal, basis) => {
                out.push(1);
                refusal.encode(out);
                put_varint(out, *basis);
            }
            Self::Dropped(refusal) => {
                out.push(2);
                refusal.encode(out);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Admitted,
            1 => Self::Judged(reader.read()?, reader.varint()?),
            2 => Self::Dropped(reader.read()?),
            _ => return Err(DecodeError("unknown kind of reply")),
        })
    }
}

fn put_ticketed<T: Wire>(out: &mut Vec<u8>, items: &[(u64, T)]) {
    put_varint(out, items.len() as u64);
    for (ticket, item) in items {
        put_varint(out, *ticket);
        item.encode(out);
    }
}

fn read_ticketed<T: Wire>(reader: &mut Reader) -> Result<Vec<(u64, T)>, DecodeError> {
    let count = Some(reader.count()?).filter(|count| *count <= ITEMS_MAX);
    (0..count.ok_or(DecodeError("a list is too long"))?)
        .map(|_| Ok((reader.varint()?, reader.read()?)))
        .collect()
}

impl Wire for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Upward(message) => {
                let Upward { round, sequence, forwards, hints, stranded, recalls, letters } =
                    message;
                out.reserve(message.bytes());
                out.push(0);
                round.encode(out);
                put_varint(out, *sequence);
                forwards.encode(out);
                put_ticketed(out, hints);
                stranded.encode(out);
                recalls.encode(out);
                letters.encode(out);
            }
            Self::Downward(Downward { term, wishes, round, sequence, replies, letters }) => {
                out.push(1);
                put_varint(out, *term);
                wishes.encode(out);
                round.encode(out);
                put_varint(out, *sequence);
                put_ticketed(out, replies);
                letters.encode(out);
            }
            Self::AskHead { term, question } => {
                out.push(2);
                [term, question].into_iter().for_each(|field| put_varint(out, *field));
            }
            Self::Head { question, number } => {
                out.push(3);
                [question, number].into_iter().for_each(|field| put_varint(out, *field));
            }
            Self::Cue(cue) => {
                out.push(4);
                cue.encode(out);
            }
            Self::Rehearsed { id } => {
                out.push(5);
                put_varint(out, *id);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Upward(Upward {
                round: reader.read()?,
                sequence: reader.varint()?,
                forwards: reader.list(ITEMS_MAX)?,
                hints: read_ticketed(reader)?,
                stranded: reader.list(ITEMS_MAX)?,
                recalls: reader.list(ITEMS_MAX)?,
                letters: reader.list(ITEMS_MAX)?,
            }),
            1 => Self::Downward(Downward {
                term: reader.varint()?,
                wishes: reader.read()?,
                round: reader.read()?,
                sequence: reader.varint()?,
                replies: read_ticketed(reader)?,
                letters: reader.list(ITEMS_MAX)?,
            }),
            2 => Self::AskHead { term: reader.varint()?, question: reader.varint()? },
            3 => Self::Head { question: reader.varint()?, number: reader.varint()? },
            4 => Self::Cue(reader.read()?),
            5 => Self::Rehearsed { id: reader.varint()? },
            _ => return Err(DecodeError("unknown kind of gateway message")),
        })
    }
}
