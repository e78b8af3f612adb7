//! The encoding of everything that is not on a payment's path: CBOR with numbered fields, from
//! `minicbor`. Blocks, appends and hints keep the positional codecs of [`crate::wire`].
//!
//! ```
//! # use alloy_primitives::B256;
//! # use forewarn_types::{tagged, wire::Wire};
//! #[derive(Debug, PartialEq, minicbor::Encode, minicbor::Decode)]
//! struct Note {
//!     #[n(0)]
//!     block: u64,
//!     #[cbor(n(1), with = "tagged::bytes")]
//!     hash: B256,
//! }
//! forewarn_types::tagged_wire!(Note);
//!
//! let note = Note { block: 7, hash: B256::ZERO };
//! assert_eq!(Note::from_bytes(&note.to_bytes()), Ok(note));
//! ```
//!
//! Names may change freely. Once a release has used a number, it keeps its meaning for ever.
//!
//! | Change | An older executable | So |
//! |---|---|---|
//! | A new field, an `Option` or `#[cbor(default)]` | Skips it | If that would do harm, set it only from the [version](crate::Versions) that adds it |
//! | A new variant | Gets [`DecodeError::TOO_NEW`], or `None` inside an `Option` | Use it only from the version that adds it |

use minicbor::decode::Error;
use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::wire::{DecodeError, Reader};

/// Implements [`Wire`](crate::wire::Wire) for types that derive `Encode` and `Decode`.
#[macro_export]
macro_rules! tagged_wire {
    ($($name:ty),+) => {$(
        impl $crate::wire::Wire for $name {
            fn encode(&self, out: &mut Vec<u8>) {
                $crate::tagged::put(out, self)
            }

            fn decode(
                reader: &mut $crate::wire::Reader,
            ) -> ::std::result::Result<Self, $crate::wire::DecodeError> {
                $crate::tagged::read(reader)
            }
        }
    )+};
}

pub fn put(out: &mut Vec<u8>, value: &impl Encode<()>) {
    minicbor::encode(value, out).expect("a vector takes any bytes");
}

/// Reads one value, and leaves what follows it.
pub fn read<T: for<'b> Decode<'b, ()>>(reader: &mut Reader) -> Result<T, DecodeError> {
    let mut decoder = Decoder::new(reader.rest());
    match decoder.decode() {
        Ok(value) => reader.take(decoder.position()).map(|_| value),
        Err(error) if error.is_unknown_variant() => Err(DecodeError::TOO_NEW),
        Err(error) if error.is_end_of_input() => Err(DecodeError("cut short")),
        Err(error) if error.is_missing_value() => Err(DecodeError("a field is missing")),
        Err(_) => Err(DecodeError("a field has the wrong type or size")),
    }
}

/// A small file: `magic`, whose last byte is the format's version, the value, and a CRC-32 of both.
pub fn seal(magic: &[u8; 8], value: &impl Encode<()>) -> Vec<u8> {
    let mut out = magic.to_vec();
    put(&mut out, value);
    out.extend(crc32fast::hash(&out).to_le_bytes());
    out
}

/// Any error but [`DecodeError::TOO_NEW`] is damage.
pub fn unseal<T: for<'b> Decode<'b, ()>>(magic: &[u8; 8], file: &[u8]) -> Result<T, DecodeError> {
    let (body, checksum) = file.split_last_chunk().ok_or(DecodeError("cut short"))?;
    if crc32fast::hash(body).to_le_bytes() != *checksum {
        return Err(DecodeError("wrong checksum"));
    }
    let mut reader = Reader::new(body);
    match reader.array()? {
        found if found == *magic => read(&mut reader).and_then(|it| reader.finish().map(|()| it)),
        found if found[..7] == magic[..7] && found > *magic => Err(DecodeError::TOO_NEW),
        _ => Err(DecodeError("the magic is wrong")),
    }
}

/// For a field that is a string of bytes, such as `Bytes`, `Vec<u8>`, `B256` or `Address`.
pub mod bytes {
    use super::*;

    pub trait ByteString: AsRef<[u8]> + Sized {
        /// `None` if the length is wrong.
        fn copied(bytes: &[u8]) -> Option<Self>;
    }

    impl ByteString for ::bytes::Bytes {
        fn copied(bytes: &[u8]) -> Option<Self> {
            Some(Self::copy_from_slice(bytes))
        }
    }

    impl ByteString for Vec<u8> {
        fn copied(bytes: &[u8]) -> Option<Self> {
            Some(bytes.into())
        }
    }

    impl<const N: usize> ByteString for [u8; N] {
        fn copied(bytes: &[u8]) -> Option<Self> {
            bytes.try_into().ok()
        }
    }

    impl<const N: usize> ByteString for alloy_primitives::FixedBytes<N> {
        fn copied(bytes: &[u8]) -> Option<Self> {
            bytes.try_into().ok()
        }
    }

    impl ByteString for alloy_primitives::Address {
        fn copied(bytes: &[u8]) -> Option<Self> {
            bytes.try_into().ok()
        }
    }

    pub fn encode<C, W: Write>(
        value: &impl ByteString,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.bytes(value.as_ref())?.ok()
    }

    pub fn decode<C, T: ByteString>(decoder: &mut Decoder, _: &mut C) -> Result<T, Error> {
        T::copied(decoder.bytes()?).ok_or_else(|| Error::message("wrong length"))
    }
}

/// The same for an `Option` of one.
pub mod optional_bytes {
    use super::bytes::ByteString;
    use super::*;

    pub fn encode<C, W: Write>(
        value: &Option<impl ByteString + Clone>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        value.clone().map(Raw).encode(encoder, context)
    }

    pub fn decode<C, T: ByteString>(decoder: &mut Decoder, _: &mut C) -> Result<Option<T>, Error> {
        Ok(decoder.decode::<Option<Raw<T>>>()?.map(|raw| raw.0))
    }
}

/// The same as a type, for use inside a list or a map.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Raw<T>(pub T);

impl<C, T: bytes::ByteString> Encode<C> for Raw<T> {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        bytes::encode(&self.0, encoder, context)
    }
}

impl<C, T: bytes::ByteString> Decode<'_, C> for Raw<T> {
    fn decode(decoder: &mut Decoder, context: &mut C) -> Result<Self, Error> {
        bytes::decode(decoder, context).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use alloy_primitives::B256;

    use super::*;
    use crate::wire::Wire;

    #[derive(Debug, PartialEq, Encode, Decode)]
    enum Old {
        #[n(0)]
        Ask(#[n(0)] u64),
    }

    #[derive(Debug, PartialEq, Encode, Decode)]
    enum New {
        #[n(0)]
        Ask(#[n(0)] u64, #[n(1)] Option<Raw<B256>>),
        #[n(1)]
        Tell,
    }

    tagged_wire!(Old, New);

    #[test]
    fn a_new_field_is_skipped_and_a_new_variant_is_not_taken_for_damage() {
        let longer = New::Ask(7, Some(Raw(B256::repeat_byte(1))));
        assert_eq!(Old::from_bytes(&longer.to_bytes()), Ok(Old::Ask(7)));
        assert_eq!(New::from_bytes(&Old::Ask(7).to_bytes()), Ok(New::Ask(7, None)));
        assert_eq!(Old::from_bytes(&New::Tell.to_bytes()), Err(DecodeError::TOO_NEW));
        assert_eq!(New::from_bytes(&longer.to_bytes().slice(..9)), Err(DecodeError("cut short")));
        assert_eq!(New::from_bytes(&longer.to_bytes()), Ok(longer));
    }

    #[test]
    fn a_later_file_is_too_new_and_a_damaged_one_never_is() {
        let (magic, later) = (b"FWTEST\0\x01", b"FWTEST\0\x02");
        let file = seal(magic, &Old::Ask(7));
        assert_eq!(unseal(magic, &file), Ok(Old::Ask(7)));
        assert_eq!(unseal::<Old>(magic, &seal(later, &Old::Ask(7))), Err(DecodeError::TOO_NEW));
        for bit in 0..8 * file.len() {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unseal::<Old>(magic, &flipped), Err(DecodeError("wrong checksum")));
        }
    }
}
