//! A node's claims, in a file in memory that outlasts its process.
//!
//! The file has little-endian words, and its times are milliseconds since the machine booted. First is the time
//! since which it has every claim. Then comes a ring with a slot for each claim that can be live: a serial
//! number, the time, the digest and the ticket.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use forewarn_types::Moment;

use super::{CLAIMS_MAX, LIFETIME};

const HEADER_BYTES: u64 = 8;
const SLOT_BYTES: u64 = 32;
const SLOTS: u64 = CLAIMS_MAX as u64;

pub(super) struct Kept {
    file: File,
    serial: u64,
    pub since_ms: u64,
}

impl Kept {
    /// Calls `live` with the age, digest and ticket of each claim that has not ended, newest first.
    pub fn open(path: &Path, mut live: impl FnMut(Duration, u64, u64)) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = Vec::new();
        (&file).take(HEADER_BYTES + SLOTS * SLOT_BYTES).read_to_end(&mut bytes)?;
        let now_ms = Moment::now().steady_ms;
        let found =
            bytes.split_first_chunk().map(|(since, ring)| (u64::from_le_bytes(*since), ring));
        let (since_ms, ring) = found.filter(|it| it.0 <= now_ms).unwrap_or((now_ms, &[]));
        file.write_all_at(&since_ms.to_le_bytes(), 0)?;
        let claims = live_claims(ring, now_ms);
        claims.iter().for_each(|&(_, age, digest, ticket)| live(age, digest, ticket));
        let serial = claims.first().map_or(0, |it| it.0.wrapping_add(1));
        Ok(Self { file, serial, since_ms })
    }

    /// A failure empties the file, so that the next run does not take it for complete. Push no more then.
    pub fn push(&mut self, digest: u64, ticket: u64) -> io::Result<()> {
        let slot = [self.serial, Moment::now().steady_ms, digest, ticket].map(u64::to_le_bytes);
        let offset = HEADER_BYTES + self.serial % SLOTS * SLOT_BYTES;
        self.serial = self.serial.wrapping_add(1);
        self.file
            .write_all_at(slot.as_flattened(), offset)
            .inspect_err(|_| _ = self.file.set_len(0))
    }
}

/// The serial number, age, digest and ticket of each, newest first.
pub fn live_claims(bytes: &[u8], now_ms: u64) -> Vec<(u64, Duration, u64, u64)> {
    let if_live = |slot: &[[u8; 8]; 4]| {
        let [serial, at_ms, digest, ticket] = slot.map(u64::from_le_bytes);
        let age = Duration::from_millis(now_ms.checked_sub(at_ms)?);
        (age < LIFETIME).then_some((serial, age, digest, ticket))
    };
    let mut claims = Vec::from_iter(bytes.as_chunks().0.as_chunks().0.iter().filter_map(if_live));
    claims.sort_unstable_by_key(|it| Reverse(it.0));
    claims
}
