//! Reading another node's volume, through that node. What it sends is checked like any archive's answer.
//!
//! ```text
//! request   an object's name, and the start and end of a range, with tagged fields
//! reply     0 and the bytes, or 1 if there is no such object, or 2 and why the read failed
//! ```

use std::io;
use std::ops::Range;

use bytes::Bytes;

use crate::Archive;
use crate::archive::OBJECT_BYTES_MAX;

#[derive(minicbor::Encode, minicbor::Decode)]
struct Request<'a>(#[b(0)] &'a str, #[n(1)] u64, #[n(2)] u64);

pub fn request(name: &str, range: Range<u64>) -> Vec<u8> {
    minicbor::to_vec(Request(name, range.start, range.end)).expect("it is in memory")
}

/// The owner's side. `volume` is `None` while it cannot be read.
pub fn reply(volume: Option<&Archive>, request: &[u8]) -> Vec<u8> {
    let read = || {
        let Request(name, start, end) = minicbor::decode(request).map_err(io::Error::other)?;
        let volume = volume.ok_or_else(|| io::Error::other("it cannot be reached"))?;
        let end = end.min(OBJECT_BYTES_MAX);
        volume.objects.get(name, start.min(end)..end)
    };
    match read() {
        Ok(Some(bytes)) => [&[0][..], &bytes].concat(),
        Ok(None) => vec![1],
        Err(why) => [&[2], why.to_string().as_bytes()].concat(),
    }
}

/// What [`Objects::get`](crate::Objects::get) gave the owner.
pub fn outcome(reply: &Bytes) -> io::Result<Option<Bytes>> {
    match &reply[..] {
        [0, ..] => Ok(Some(reply.slice(1..))),
        [1] => Ok(None),
        [2, why @ ..] => Err(io::Error::other(format!("{:.500}", String::from_utf8_lossy(why)))),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}
