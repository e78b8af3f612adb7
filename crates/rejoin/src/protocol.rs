//! What a node asks of a *donor*, over a call. Each request gets one reply.
//!
//! ```text
//! request   kind (1 byte), then its fields in the order declared below
//! reply     0 and the answer, or 1 and the reason for failing (text)
//! listing   the manifest (bytes), list of (name, length)
//! ```

use bytes::Bytes;
use forewarn_types::wire::{DecodeError, Reader, Wire, put_bytes, put_varint};
use forewarn_types::{LogId, Position};

#[derive(Clone, Debug, PartialEq)]
pub enum Request {
    /// Answered by a [`Description`](forewarn_recovery::Description), for a node whose store has applied `applied`.
    Describe { applied: u64 },
    /// Answered by an [`Offer`], whose files stay until the call ends.
    Offer,
    /// Answered by a [`Chunk`] of an offered file.
    Read { name: String, offset: u64 },
    /// Answered by a list of entries, which is empty at the end. With `committed`, the end is the
    /// last that the donor has applied.
    Entries { first: u64, committed: bool },
    /// Answered by a list of pieces: what the donor can read of its log, and of its remains.
    Pieces,
    /// Answered by a list of entries of one term, from one of those pieces. It is empty if the
    /// donor's copy is unsound. A failure says nothing of the copy.
    Run { first: LogId },
    /// Answered by the last two lists of members in the donor's log.
    Rosters,
    /// Answered by a [`Flag`]: whether the donor's remains have sectors that it cannot read.
    HasUnread,
    /// Answered by a [`Chunk`] with an encoded [`Base`](forewarn_log::Base).
    BaseBefore { block: u64 },
    /// Answered by a [`Start`].
    SegmentStart { index: u64 },
    /// Answered by entries up to `last`. If `first` is 0, they follow those of the call's
    /// previous request of this kind, so several can be under way.
    Stretch { first: u64, last: u64, committed: bool },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Offer {
    pub genesis_record: Bytes,
    pub genesis: Listing,
    pub store: Listing,
}

/// A closed store.
#[derive(Clone, Debug, PartialEq)]
pub struct Listing {
    pub manifest: Bytes,
    pub parts: Vec<Part>,
}

/// A store's file. It never changes, and has the same name on every node that holds it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub name: String,
    pub bytes: u64,
}

pub struct Chunk(pub Bytes);

pub struct Flag(pub bool);

pub struct Start(pub Position);

pub struct Reply<T>(pub Result<T, String>);

impl Wire for Request {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Describe { applied } => {
                out.push(0);
                put_varint(out, *applied);
            }
            Self::Offer => out.push(1),
            Self::Read { name, offset } => {
                out.push(2);
                name.encode(out);
                put_varint(out, *offset);
            }
            Self::Entries { first, committed } => {
                out.push(3);
                put_varint(out, *first);
                out.push((*committed).into());
            }
            Self::Pieces => out.push(4),
            Self::Run { first } => {
                out.push(5);
                first.encode(out);
            }
            Self::Rosters => out.push(6),
            Self::HasUnread => out.push(7),
            Self::BaseBefore { block } => {
                out.push(8);
                put_varint(out, *block);
            }
            Self::SegmentStart { index } => {
                out.push(9);
                put_varint(out, *index);
            }
            Self::Stretch { first, last, committed } => {
                out.push(10);
                put_varint(out, *first);
                put_varint(out, *last);
                out.push((*committed).into());
            }
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(match reader.byte()? {
            0 => Self::Describe { applied: reader.varint()? },
            1 => Self::Offer,
            2 => Self::Read { name: file_name(reader)?, offset: reader.varint()? },
            3 => Self::Entries { first: reader.varint()?, committed: reader.flag()? },
            4 => Self::Pieces,
            5 => Self::Run { first: reader.read()? },
            6 => Self::Rosters,
            7 => Self::HasUnread,
            8 => Self::BaseBefore { block: reader.varint()? },
            9 => Self::SegmentStart { index: reader.varint()? },
            10 => Self::Stretch {
                first: reader.varint()?,
                last: reader.varint()?,
                committed: reader.flag()?,
            },
            _ => return Err(DecodeError("unknown kind of request")),
        })
    }
}

impl Wire for Flag {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.0.into());
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.flag().map(Self)
    }
}

impl Wire for Start {
    fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.0.index);
        put_varint(out, self.0.block);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(Position { index: reader.varint()?, block: reader.varint()? }))
    }
}

impl Wire for Offer {
    fn encode(&self, out: &mut Vec<u8>) {
        put_bytes(out, &self.genesis_record);
        for listing in [&self.genesis, &self.store] {
            put_bytes(out, &listing.manifest);
            listing.parts.encode(out);
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        let genesis_record = reader.shared_bytes()?;
        let mut listing =
            || Ok(Listing { manifest: reader.shared_bytes()?, parts: reader.read()? });
        Ok(Self { genesis_record, genesis: listing()?, store: listing()? })
    }
}

impl Wire for Part {
    fn encode(&self, out: &mut Vec<u8>) {
        self.name.encode(out);
        put_varint(out, self.bytes);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { name: file_name(reader)?, bytes: reader.varint()? })
    }
}

impl Wire for Chunk {
    fn encode(&self, out: &mut Vec<u8>) {
        put_bytes(out, &self.0);
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        reader.shared_bytes().map(Self)
    }
}

impl<T: Wire> Wire for Reply<T> {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.0.is_err().into());
        match &self.0 {
            Ok(answer) => answer.encode(out),
            Err(reason) => reason.encode(out),
        }
    }

    fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self(if reader.flag()? { Err(reader.read()?) } else { Ok(reader.read()?) }))
    }
}

/// A name that cannot lead out of the folder that it is joined to.
fn file_name(reader: &mut Reader) -> Result<String, DecodeError> {
    let name: String = reader.read()?;
    let word = |word: &str| !word.is_empty() && word.bytes().all(|it| it.is_ascii_alphanumeric());
    let plain = name.split_once('.').is_some_and(|(stem, extension)| word(stem) && word(extension));
    if plain { Ok(name) } else { Err(DecodeError("not the name of a store's part")) }
}

/// Takes `bytes` as a request and as each kind of reply. Panics if a decoder does.
#[cfg(any(test, feature = "fuzzing"))]
pub fn decode_each(bytes: &Bytes) {
    let _ = Request::from_bytes(bytes);
    let _ = Reply::<forewarn_recovery::Description>::from_bytes(bytes);
    let _ = Reply::<Offer>::from_bytes(bytes);
    let _ = Reply::<Start>::from_bytes(bytes);
    let _ = Reply::<Chunk>::from_bytes(bytes);
    let _ = Reply::<Vec<forewarn_types::Entry>>::from_bytes(bytes);
    let _ = Reply::<Flag>::from_bytes(bytes);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_name_that_is_a_path_is_rejected() {
        for name in ["../node.key", "/etc/a.b", "a/b.c", "..", "manifest", ""] {
            let request = Request::Read { name: name.into(), offset: 0 };
            assert!(Request::from_bytes(&request.to_bytes()).is_err(), "{name}");
        }
    }

    proptest! {
        #[test]
        fn an_offer_round_trips_and_survives_damage(
            manifest: Vec<u8>,
            parts in prop::collection::vec(("[a-f0-9]{16}\\.[a-z]{3}", any::<u64>()), 0..5),
            at: usize,
            byte: u8,
        ) {
            let parts = parts.into_iter().map(|(name, bytes)| Part { name, bytes }).collect();
            let store = Listing { manifest: manifest.into(), parts };
            let offer = Offer { genesis_record: "record".into(), genesis: store.clone(), store };
            let mut bytes = offer.to_bytes().to_vec();
            prop_assert_eq!(Offer::from_bytes(&bytes.clone().into()), Ok(offer));
            let at = at % bytes.len();
            prop_assert!(Offer::from_bytes(&bytes[..at].to_vec().into()).is_err());
            bytes[at] = byte;
            let _ = Offer::from_bytes(&bytes.into());
        }

        #[test]
        fn no_bytes_panic_a_decoder(bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..40)) {
            decode_each(&bytes.into());
        }
    }
}
