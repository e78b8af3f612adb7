//! What cores say to each other. The link's handshake carries the protocol's version.
//!
//! ```text
//! message   term (varint), kind (1 byte), then the kind's fields in the order declared below
//! nonce     8 bytes, little-endian
//! option    flag, then the value if the flag is 1
//! ```

use std::collections::BTreeMap;

use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};
use forewarn_types::{Entry, LogId, NodeId};

use crate::{DiskReport, Origin};

/// Far above any real term or index, and low enough that arithmetic on them cannot overflow.
const NUMBER_MAX: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Message {
    /// The sender's term.
    pub(crate) term: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Body {
    /// Without entries, a probe: it asks whether the follower has `previous`.
    Append {
        previous: LogId,
        commit: u64,
        entries: Vec<Entry>,
    },
    /// A commit notice. It may overtake the entries that it covers, and is not answered.
    Commit {
        commit: u64,
    },
    Heartbeat {
        commit: u64,
        admission: Option<Admission>,
    },
    Ack(Ack),
    /// The follower lacks the entry at `previous`, and can share nothing after `hint`.
    Mismatch {
        nonce: u64,
        previous: u64,
        hint: LogId,
    },
    /// The leader has stepped down, so nobody need wait for a timeout.
    Resign {
        successor: Option<NodeId>,
    },
    /// The pre-vote. It binds the receiver to nothing.
    PreVote {
        last: LogId,
    },
    Answer(Answer),
    /// Asks for a vote. `candidate` is the sender's nonce, and `muster` the one in the receiver's
    /// answer to the pre-vote.
    RequestVote {
        candidate: u64,
        last: LogId,
        muster: Option<u64>,
        /// By the operator's order. The term does not show it, since one that failed has raised that too.
        forced: bool,
    },
    Vote {
        candidate: u64,
        granted: bool,
        /// The term is durable there.
        stored: bool,
    },
    /// Tells a deposed leader the term.
    Outdated,
    /// Asks who is still in the sender's term.
    ReadIndex {
        call: u64,
    },
    Present {
        call: u64,
    },
    /// Committed entries prove that the receiver has been removed.
    Dismissed,
    /// Asks where the receiver's log ends. The nonce names the sender's run.
    Poll {
        nonce: u64,
        call: u64,
    },
    LogEnd {
        nonce: u64,
        call: u64,
        index: u64,
    },
}

/// The run of a node named by `nonce` may count itself trusted once it has flushed `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Admission {
    pub nonce: u64,
    pub index: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Ack {
    pub nonce: u64,
    /// The follower's log equals the leader's up to here,
    pub matched: u64,
    /// and is durable up to here.
    pub durable: u64,
    pub trusted: bool,
    /// It could take over without a pause.
    pub fit: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Answer {
    pub nonce: u64,
    pub last: LogId,
    /// The last entry that it knows to be committed.
    pub committed: LogId,
    /// As [`Boot::remembered`](crate::Boot::remembered).
    pub remembered: LogId,
    /// As [`Past::disk_reports`](crate::Past::disk_reports).
    pub disk_reports: BTreeMap<NodeId, DiskReport>,
    /// As [`Boot::missed`](crate::Boot::missed).
    pub missed: BTreeMap<NodeId, LogId>,
    pub trusted: bool,
    /// Its disk shows that it may have lost entries, and cannot say which.
    pub emptied: bool,
    /// Its disk shows no sign of ever having taken part.
    pub unused: bool,
    /// It leads, or hears a leader.
    pub led: bool,
    /// Its own log names it as a member, so it could lead.
    pub member: bool,
    /// It can store nothing for now: its data is not open yet, or its disk is full or hung.
    pub unable: bool,
    pub origin: Origin,
}

impl Message {
    /// Whether the message belongs to the stream of entries. The others are small, and may take a
    /// connection of their own so that entries never delay them.
    pub fn is_ordered(&self) -> bool {
        matches!(self.body, Body::Append { .. })
    }
}

impl Wire for Message {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.term);
        match &self.body {
            Body::Append { previous, commit, entries } => {
                out.push(0);
                previous.encode(out);
                put_varint(out, *commit);
                entries.encode(out);
            }
            Body::Commit { commit } => {
                out.push(1);
                put_varint(out, *commit);
            }
            Body::Heartbeat { commit, admission } => {
                out.push(2);
                put_varint(out, *commit);
                out.push(admission.is_some().into());
                if let Some(Admission { nonce, index }) = admission {
                    out.extend(nonce.to_le_bytes());
                    put_varint(out, *index);
                }
            }
            Body::Ack(Ack { nonce, matched, durable, trusted, fit }) => {
                out.push(3);
                out.extend(nonce.to_le_bytes());
                put_varint(out, *matched);
                put_varint(out, *durable);
                out.extend([*trusted, *fit].map(u8::from));
            }
            Body::Mismatch { nonce, previous, hint } => {
                out.push(4);
                out.extend(nonce.to_le_bytes());
                put_varint(out, *previous);
                hint.encode(out);
            }
            Body::Resign { successor } => {
                out.extend([5, successor.is_some().into()]);
                successor.iter().for_each(|it| it.encode(out));
            }
            Body::PreVote { last } => {
                out.push(6);
                last.encode(out);
            }
            Body::Answer(Answer {
                nonce,
                last,
                committed,
                remembered,
                disk_reports,
                missed,
                trusted,
                emptied,
                unused,
                led,
                member,
                unable,
                origin,
            }) => {
                out.push(7);
                out.extend(nonce.to_le_bytes());
                last.encode(out);
                committed.encode(out);
                remembered.encode(out);
                put_varint(out, disk_reports.len() as u64);
                for (node, told) in disk_reports {
                    node.encode(out);
                    told.encode(out);
                }
                put_varint(out, missed.len() as u64);
                for (node, recent) in missed {
                    node.encode(out);
                    recent.encode(out);
                }
                out.extend([*trusted, *emptied, *unused, *led, *member, *unable].map(u8::from));
                out.push(*origin as u8);
            }
            Body::RequestVote { candidate, last, muster, forced } => {
                out.push(8);
                out.extend(candidate.to_le_bytes());
                last.encode(out);
                out.push(muster.is_some().into());
                out.extend(muster.iter().flat_map(|nonce| nonce.to_le_bytes()));
                out.push((*forced).into());
            }
            Body::Vote { candidate, granted, stored } => {
                out.push(9);
                out.extend(candidate.to_le_bytes());
                out.extend([*granted, *stored].map(u8::from));
            }
            Body::Outdated => out.push(10),
            Body::ReadIndex { call } => {
                out.push(11);
                put_varint(out, *call);
            }
            Body::Present { call } => {
                out.push(12);
                put_varint(out, *call);
            }
            Body::Dismissed => out.push(13),
            Body::Poll { nonce, call } => {
                out.push(14);
                out.extend(nonce.to_le_bytes());
                put_varint(out, *call);
            }
            Body::LogEnd { nonce, call, index } => {
                out.push(15);
                out.extend(nonce.to_le_bytes());
                put_varint(out, *call);
                put_varint(out, *index);
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let term = number(reader)?;
        let body = match reader.byte()? {
            0 => {
                let (previous, commit) = (log_id(reader)?, number(reader)?);
                let entries: Vec<Entry> = reader.read()?;
                check_sequence(previous, &entries, term)?;
                Body::Append { previous, commit, entries }
            }
            1 => Body::Commit { commit: number(reader)? },
            2 => Body::Heartbeat { commit: number(reader)?, admission: option(reader, admission)? },
            3 => Body::Ack(Ack {
                nonce: nonce(reader)?,
                matched: number(reader)?,
                durable: number(reader)?,
                trusted: reader.flag()?,
                fit: reader.flag()?,
            }),
            4 => Body::Mismatch {
                nonce: nonce(reader)?,
                previous: number(reader)?,
                hint: log_id(reader)?,
            },
            5 => Body::Resign { successor: option(reader, |reader| reader.read())? },
            6 => Body::PreVote { last: log_id(reader)? },
            7 => Body::Answer(Answer {
                nonce: nonce(reader)?,
                last: log_id(reader)?,
                committed: log_id(reader)?,
                remembered: log_id(reader)?,
                disk_reports: by_node(reader, |it| it.read())?,
                missed: by_node(reader, log_id)?,
                trusted: reader.flag()?,
                emptied: reader.flag()?,
                unused: reader.flag()?,
                led: reader.flag()?,
                member: reader.flag()?,
                unable: reader.flag()?,
                origin: origin(reader)?,
            }),
            8 => Body::RequestVote {
                candidate: nonce(reader)?,
                last: log_id(reader)?,
                muster: option(reader, nonce)?,
                forced: reader.flag()?,
            },
            9 => Body::Vote {
                candidate: nonce(reader)?,
                granted: reader.flag()?,
                stored: reader.flag()?,
            },
            10 => Body::Outdated,
            11 => Body::ReadIndex { call: number(reader)? },
            12 => Body::Present { call: number(reader)? },
            13 => Body::Dismissed,
            14 => Body::Poll { nonce: nonce(reader)?, call: number(reader)? },
            15 => Body::LogEnd {
                nonce: nonce(reader)?,
                call: number(reader)?,
                index: number(reader)?,
            },
            _ => return Err(DecodeError("unknown kind of consensus message")),
        };
        Ok(Self { term, body })
    }
}

fn number(reader: &mut Reader) -> Result<u64, DecodeError> {
    let number = reader.varint()?;
    if number <= NUMBER_MAX { Ok(number) } else { Err(DecodeError("a term or index is too large")) }
}

fn log_id(reader: &mut Reader) -> Result<LogId, DecodeError> {
    Ok(LogId { term: number(reader)?, index: number(reader)? })
}

fn nonce(reader: &mut Reader) -> Result<u64, DecodeError> {
    reader.array().map(u64::from_le_bytes)
}

fn origin(reader: &mut Reader) -> Result<Origin, DecodeError> {
    let all = [Origin::Unknown, Origin::Original, Origin::Copy, Origin::Settling];
    all.get(usize::from(reader.byte()?)).copied().ok_or(DecodeError("unknown origin"))
}

/// These are only compared, so no size is too large. A limit would let one node spoil another's answers.
fn by_node<T>(
    reader: &mut Reader,
    value: impl Fn(&mut Reader) -> Result<T, DecodeError>,
) -> Result<BTreeMap<NodeId, T>, DecodeError> {
    let (count, mut all) = (reader.count()?, BTreeMap::new());
    for _ in 0..count {
        let node = reader.read()?;
        if all.last_key_value().is_some_and(|(last, _)| *last >= node) {
            return Err(DecodeError("nodes are out of order"));
        }
        all.insert(node, value(reader)?);
    }
    Ok(all)
}

impl Wire for DiskReport {
    fn encode(&self, out: &mut Vec<u8>) {
        self.noted.encode(out);
        self.applied.encode(out);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { noted: reader.read()?, applied: reader.read()? })
    }
}

fn admission(reader: &mut Reader) -> Result<Admission, DecodeError> {
    Ok(Admission { nonce: nonce(reader)?, index: number(reader)? })
}

fn option<T>(
    reader: &mut Reader,
    read: impl FnOnce(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Option<T>, DecodeError> {
    reader.flag()?.then(|| read(reader)).transpose()
}

pub(crate) fn check_sequence(
    mut previous: LogId,
    entries: &[Entry],
    term: u64,
) -> Result<(), DecodeError> {
    for Entry { id, .. } in entries {
        if id.index != previous.index + 1 || !(previous.term..=term).contains(&id.term) {
            return Err(DecodeError("entries are out of sequence"));
        }
        previous = *id;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
