//! What travels on the channel `Entries`.
//!
//! ```text
//! frame     kind (1 byte), then the kind's fields in the order declared below
//! u64       varint; so is a node's id
//! list      varint count, then the items; so are bytes
//! ```

use bytes::Bytes;
use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};

/// Of nodes, or of pieces.
const LIST_MAX: usize = 256;

/// The first two kinds each stand for the sender's next message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Direct(Bytes),
    /// `sources` has the node that each of the message's pieces comes from, the spare included.
    Notice {
        id: u64,
        sent_us: u64,
        bytes: u64,
        sources: Vec<NodeId>,
        carried: Vec<Piece>,
    },
    /// A piece from a relay, or from `origin` itself when it was asked.
    Copy {
        origin: NodeId,
        id: u64,
        place: u8,
        bytes: Bytes,
    },
    /// No copy of this piece came in time.
    Missing {
        id: u64,
        place: u8,
    },
    /// Since the last report: the least that a notice queued, and how late each relay usually was.
    Report {
        backlog_us: u64,
        delays_us: Vec<(NodeId, u64)>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Piece {
    pub place: u8,
    /// The receiver sends a copy to each.
    pub onward: Vec<NodeId>,
    pub bytes: Bytes,
}

impl Wire for Frame {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Direct(message) => {
                out.push(0);
                put_bytes(out, message);
            }
            Self::Notice { id, sent_us, bytes, sources, carried } => {
                out.push(1);
                put_varint(out, *id);
                put_varint(out, *sent_us);
                put_varint(out, *bytes);
                sources.encode(out);
                carried.encode(out);
            }
            Self::Copy { origin, id, place, bytes } => {
                out.push(2);
                origin.encode(out);
                put_varint(out, *id);
                out.push(*place);
                put_bytes(out, bytes);
            }
            Self::Missing { id, place } => {
                out.push(3);
                put_varint(out, *id);
                out.push(*place);
            }
            Self::Report { backlog_us, delays_us } => {
                out.push(4);
                put_varint(out, *backlog_us);
                put_varint(out, delays_us.len() as u64);
                for (relay, delay_us) in delays_us {
                    relay.encode(out);
                    put_varint(out, *delay_us);
                }
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Direct(reader.shared_bytes()?),
            1 => {
                let (id, sent_us, bytes) = (reader.varint()?, reader.varint()?, reader.varint()?);
                let sources = reader.list(LIST_MAX)?;
                let carried: Vec<Piece> = reader.list(LIST_MAX)?;
                if carried.iter().any(|piece| usize::from(piece.place) >= sources.len()) {
                    return Err(DecodeError("a piece has no place in its message"));
                }
                Self::Notice { id, sent_us, bytes, sources, carried }
            }
            2 => Self::Copy {
                origin: reader.read()?,
                id: reader.varint()?,
                place: reader.byte()?,
                bytes: reader.shared_bytes()?,
            },
            3 => Self::Missing { id: reader.varint()?, place: reader.byte()? },
            4 => Self::Report {
                backlog_us: reader.varint()?,
                delays_us: list(reader, |reader| Ok((reader.read()?, reader.varint()?)))?,
            },
            _ => return Err(DecodeError("unknown kind of frame")),
        })
    }
}

impl Wire for Piece {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.place);
        self.onward.encode(out);
        put_bytes(out, &self.bytes);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let (place, onward) = (reader.byte()?, reader.list(LIST_MAX)?);
        Ok(Self { place, onward, bytes: reader.shared_bytes()? })
    }
}

fn list<T>(
    reader: &mut Reader,
    read: impl Fn(&mut Reader) -> Result<T, DecodeError>,
) -> Result<Vec<T>, DecodeError> {
    match reader.count()? {
        count @ ..=LIST_MAX => (0..count).map(|_| read(reader)).collect(),
        _ => Err(DecodeError("a list is too long")),
    }
}
