//! What travels on the channel `Entries`.
//!
//! ```text
//! frame     kind (1 byte), then the kind's fields in the order declared below
//! id        varint
//! message   varint length, then the bytes
//! ```

use bytes::Bytes;
use forewarn_types::NodeId;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};

/// The first three kinds each stand for the sender's next message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Direct(Bytes),
    /// The receiver also sends a copy to each of `onward`.
    Carry {
        id: u64,
        onward: Vec<NodeId>,
        message: Bytes,
    },
    /// The message comes as a copy.
    Notice {
        id: u64,
    },
    /// From a relay, or from `origin` itself when it was asked.
    Copy {
        origin: NodeId,
        id: u64,
        message: Bytes,
    },
    /// No copy came in time.
    Missing {
        id: u64,
    },
    /// For each relay, the longest that its copies lately came after the origin's own frame, in µs.
    Report(Vec<(NodeId, u64)>),
}

impl Wire for Frame {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Direct(message) => {
                out.push(0);
                put_bytes(out, message);
            }
            Self::Carry { id, onward, message } => {
                out.push(1);
                put_varint(out, *id);
                put_bytes(out, onward);
                put_bytes(out, message);
            }
            Self::Notice { id } => {
                out.push(2);
                put_varint(out, *id);
            }
            Self::Copy { origin, id, message } => {
                out.extend([3, *origin]);
                put_varint(out, *id);
                put_bytes(out, message);
            }
            Self::Missing { id } => {
                out.push(4);
                put_varint(out, *id);
            }
            Self::Report(delays) => {
                out.push(5);
                put_varint(out, delays.len() as u64);
                for (relay, delay_us) in delays {
                    out.push(*relay);
                    put_varint(out, *delay_us);
                }
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Direct(reader.shared_bytes()?),
            1 => Self::Carry {
                id: reader.varint()?,
                onward: (0..node_count(reader)?)
                    .map(|_| reader.byte())
                    .collect::<Result<_, _>>()?,
                message: reader.shared_bytes()?,
            },
            2 => Self::Notice { id: reader.varint()? },
            3 => Self::Copy {
                origin: reader.byte()?,
                id: reader.varint()?,
                message: reader.shared_bytes()?,
            },
            4 => Self::Missing { id: reader.varint()? },
            5 => {
                let count = node_count(reader)?;
                let delay = |_| Ok((reader.byte()?, reader.varint()?));
                Self::Report((0..count).map(delay).collect::<Result<_, _>>()?)
            }
            _ => return Err(DecodeError("unknown kind of frame")),
        })
    }
}

fn node_count(reader: &mut Reader) -> Result<usize, DecodeError> {
    let count = reader.count()?;
    if count <= 1 << NodeId::BITS { Ok(count) } else { Err(DecodeError("too many nodes")) }
}
