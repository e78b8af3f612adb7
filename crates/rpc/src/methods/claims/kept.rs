//! A node's claims, in a file in memory that outlasts its process.
//!
//! The file is a ring with a slot for each claim that can be live. A slot is four little-endian words: a
//! serial number, the milliseconds since the machine booted, the digest and the ticket. Any bytes are a valid
//! ring, so damage only loses claims.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use forewarn_types::Moment;

use super::{CLAIMS_MAX, LIFETIME};

const SLOT_BYTES: u64 = 32;
const SLOTS: u64 = CLAIMS_MAX as u64;

pub(super) struct Kept {
    file: File,
    serial: u64,
    has_warned: bool,
}

impl Kept {
    /// Calls `live` with the age, digest and ticket of each claim that has not ended, newest first.
    pub fn open(path: &Path, mut live: impl FnMut(Duration, u64, u64)) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut bytes = Vec::new();
        (&file).take(SLOTS * SLOT_BYTES).read_to_end(&mut bytes)?;
        let claims = live_claims(&bytes, Moment::now().steady_ms);
        claims.iter().for_each(|&(_, age, digest, ticket)| live(age, digest, ticket));
        let serial = claims.first().map_or(0, |it| it.0.wrapping_add(1));
        Ok(Self { file, serial, has_warned: false })
    }

    /// A failure stops no fill, since a majority still has the claim.
    pub fn push(&mut self, digest: u64, ticket: u64) {
        let slot = [self.serial, Moment::now().steady_ms, digest, ticket].map(u64::to_le_bytes);
        let offset = self.serial % SLOTS * SLOT_BYTES;
        if let Err(error) = self.file.write_all_at(slot.as_flattened(), offset)
            && !std::mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!("cannot keep fills for this node's next run: {error}");
        }
        self.serial = self.serial.wrapping_add(1);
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
