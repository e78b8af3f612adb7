//! The audit's small files: a magic, a value, and the BLAKE3 digest of both.

use forewarn_types::wire::{DecodeError, Reader, Wire};

/// Its last byte is the version.
pub type Magic = [u8; 9];

pub fn encode(magic: Magic, value: &impl Wire) -> Vec<u8> {
    let mut out = magic.to_vec();
    value.encode(&mut out);
    let digest = blake3::hash(&out);
    out.extend_from_slice(digest.as_bytes());
    out
}

pub fn decode<T: Wire>(magic: Magic, bytes: &[u8]) -> Result<T, DecodeError> {
    let mut reader = Reader::new(bytes);
    if reader.array()? != magic {
        return Err(DecodeError("not a file of a known version"));
    }
    let value = reader.read()?;
    if encode(magic, &value) != bytes {
        return Err(DecodeError("the file does not match its digest"));
    }
    Ok(value)
}
