//! Encrypts [`Objects`] with AES-256-GCM, in chunks, so that a range is still one request.
//!
//! ```text
//! chunk   "FWCRYPT" and the version (1) | the key's id (4) | a random nonce (12) | up to 16 KiB | tag (16)
//! ```
//!
//! Each object has a key of its own, from the secret and its name, and each chunk's number is authenticated.
//! An object that is cut short fails its digest or checksum, as a plain one would. Names and sizes are not
//! hidden. A wrong or missing key is an error, and never passes for damage, which would be written over.

use std::fmt::{self, Display};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use bytes::Bytes;

use crate::Objects;

const MAGIC: &[u8; 8] = b"FWCRYPT\x01";
/// How plain objects begin, at any version. Those with no magic are read only after their seal, and written only
/// after a part.
const PLAIN_MAGICS: [&str; 7] =
    ["FWARCHV", "FWHEAD", "FWSEAL", "FWPART", "FWINDEX", "FWCHKPT", "FWSTATE"];
const ID_BYTES: usize = 4;
const PLAIN_BYTES: u64 = 16 << 10;
const STORED_BYTES: u64 = (MAGIC.len() + ID_BYTES + NONCE_LEN + 16) as u64 + PLAIN_BYTES;
const KEY_FILE_BYTES_MAX: u64 = 4096;

#[derive(Clone)]
pub struct SecretKey(pub [u8; 32]);

struct Encrypted {
    inner: Arc<dyn Objects>,
    key: [u8; 32],
    id: [u8; ID_BYTES],
}

impl SecretKey {
    /// The file has 64 hex digits.
    pub fn read(path: &Path) -> io::Result<Self> {
        let mut bytes = Vec::new();
        let failed = |kind, why: &dyn Display| {
            io::Error::new(kind, format!("the key file {}: {why}", path.display()))
        };
        let read = std::fs::File::open(path)
            .and_then(|it| it.take(KEY_FILE_BYTES_MAX).read_to_end(&mut bytes));
        read.map_err(|error| failed(error.kind(), &error))?;
        let digits = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes).trim_ascii();
        let advice = "it must hold 64 hex digits, as `openssl rand -hex 32` prints";
        let key =
            blake3::Hash::from_hex(digits).map_err(|_| failed(ErrorKind::InvalidData, &advice));
        Ok(Self(key?.into()))
    }
}

pub fn encrypted(inner: Arc<dyn Objects>, SecretKey(secret): &SecretKey) -> Arc<dyn Objects> {
    let key = blake3::derive_key("Forewarn archive: objects' keys", secret);
    let id = blake3::derive_key("Forewarn archive: a key's id", secret);
    Arc::new(Encrypted { inner, key, id: *id.first_chunk().expect("it has 32") })
}

/// For the objects that are read first in any place: its marker and its heads.
pub(crate) fn refuse_encrypted(object: &[u8]) -> io::Result<()> {
    if object.starts_with(MAGIC) {
        Err(refusal("is encrypted, and no key was given"))
    } else {
        Ok(())
    }
}

pub(crate) fn is_refusal(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidInput
}

fn refusal(why: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, format!("what is stored there {why}"))
}

impl Encrypted {
    fn key_of(&self, name: &str) -> RandomizedNonceKey {
        let key = blake3::keyed_hash(&self.key, name.as_bytes());
        RandomizedNonceKey::new(&AES_256_GCM, key.as_bytes()).expect("it has 32 bytes")
    }

    fn seal(&self, name: &str, plain: &[u8]) -> io::Result<Bytes> {
        let (key, mut out) =
            (self.key_of(name), Vec::with_capacity(plain.len() + plain.len() / 256));
        for (number, chunk) in (0u64..).zip(plain.chunks(PLAIN_BYTES as usize)) {
            let mut body = chunk.to_vec();
            let sealed = key.seal_in_place_separate_tag(Aad::from(number.to_le_bytes()), &mut body);
            let (nonce, tag) = sealed.map_err(io::Error::other)?;
            let nonce: &[u8; NONCE_LEN] = nonce.as_ref();
            [&MAGIC[..], &self.id, nonce, &body, tag.as_ref()]
                .iter()
                .for_each(|it| out.extend_from_slice(it));
        }
        Ok(out.into())
    }

    /// `None` if the chunk is damaged.
    fn open(&self, key: &RandomizedNonceKey, number: u64, chunk: &[u8]) -> Option<Vec<u8>> {
        let (nonce, body) =
            chunk.strip_prefix(MAGIC)?.strip_prefix(&self.id)?.split_first_chunk()?;
        let (nonce, mut body) = (Nonce::assume_unique_for_key(*nonce), body.to_vec());
        let length =
            key.open_in_place(nonce, Aad::from(number.to_le_bytes()), &mut body).ok()?.len();
        body.truncate(length);
        Some(body)
    }

    /// Fails if a first chunk that did not open is no damage.
    fn explain(&self, key: &RandomizedNonceKey, chunk: &[u8]) -> io::Result<()> {
        let has_only_a_bad_id =
            |rest| self.open(key, 0, &[&MAGIC[..], &self.id, rest].concat()).is_some();
        match chunk.strip_prefix(MAGIC).and_then(|it| it.split_first_chunk()) {
            Some((id, rest)) if *id != self.id && !has_only_a_bad_id(rest) => {
                Err(refusal("is encrypted with another key"))
            }
            None if PLAIN_MAGICS.iter().any(|it| chunk.starts_with(it.as_bytes())) => {
                Err(refusal("is not encrypted, and a key was given"))
            }
            _ => Ok(()),
        }
    }
}

impl Objects for Encrypted {
    /// The answer ends where damage begins.
    fn get(&self, name: &str, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let (first, end) = (range.start / PLAIN_BYTES, range.end.div_ceil(PLAIN_BYTES));
        let Some(stored) = self.inner.get(name, first * STORED_BYTES..end * STORED_BYTES)? else {
            return Ok(None);
        };
        let (key, mut plain) = (self.key_of(name), Vec::with_capacity(stored.len()));
        for (number, chunk) in (first..).zip(stored.chunks(STORED_BYTES as usize)) {
            match self.open(&key, number, chunk) {
                Some(opened) => plain.extend_from_slice(&opened),
                None if number == 0 => {
                    return self.explain(&key, chunk).map(|()| Some(Bytes::new()));
                }
                None => break,
            }
        }
        let within = |at: u64| plain.len().min((at - first * PLAIN_BYTES) as usize);
        let wanted = within(range.start)..within(range.end);
        Ok(Some(Bytes::from(plain).slice(wanted)))
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<bool> {
        self.inner.put_if_absent(name, self.seal(name, &bytes)?)
    }

    fn replace(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.inner.replace(name, self.seal(name, &bytes)?)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.inner.list(folder)
    }

    fn folders(&self, folder: &str) -> io::Result<Vec<String>> {
        self.inner.folders(folder)
    }

    fn tidy(&self, folder: &str) -> io::Result<()> {
        self.inner.tidy(folder)
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.inner.delete(name)
    }

    fn bound(&self) -> Option<Arc<dyn Objects>> {
        Some(Arc::new(Self { inner: self.inner.bound()?, ..*self }))
    }
}

impl Display for Encrypted {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.inner.fmt(out)
    }
}
