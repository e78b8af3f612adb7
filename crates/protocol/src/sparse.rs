//! Bytes on the wire without their runs of zeros. A call's arguments are padded to words, so much of most
//! transactions is zeros, and each byte that the leader receives costs it CPU.
//!
//! ```text
//! sparse  varint length, and until that is reached: bytes, varint count of the zeros that follow
//! ```

use forewarn_types::wire::{DecodeError, Reader, put_bytes, put_varint};

/// In all, and in one run, so that a short message cannot take much memory or time. Any more are sent as they are.
const ZEROS_MAX: usize = 4096;
const RUN_MAX: usize = 64;
/// A shorter run costs more to describe.
const RUN_MIN: [u8; 3] = [0; 3];

pub(crate) fn put_sparse(out: &mut Vec<u8>, mut bytes: &[u8]) {
    put_varint(out, bytes.len() as u64);
    let mut allowed = ZEROS_MAX;
    while !bytes.is_empty() {
        let run = bytes.array_windows().position(|it| *it == RUN_MIN).filter(|_| allowed > 0);
        let (plain, rest) = bytes.split_at(run.unwrap_or(bytes.len()));
        let zeros = rest.iter().take(allowed.min(RUN_MAX)).take_while(|byte| **byte == 0).count();
        put_bytes(out, plain);
        put_varint(out, zeros as u64);
        (bytes, allowed) = (&rest[zeros..], allowed - zeros);
    }
}

pub(crate) fn read_sparse(reader: &mut Reader) -> Result<Vec<u8>, DecodeError> {
    const MISFIT: DecodeError = DecodeError("sparse bytes do not fit their length");
    let length = reader.varint()?;
    if length > (reader.remaining() + ZEROS_MAX) as u64 {
        return Err(MISFIT);
    }
    let (mut bytes, mut allowed) = (Vec::with_capacity(length as usize), ZEROS_MAX as u64);
    while bytes.len() < length as usize {
        bytes.extend_from_slice(reader.bytes()?);
        let zeros = reader.varint()?;
        allowed = allowed.checked_sub(zeros).filter(|_| zeros <= RUN_MAX as u64).ok_or(MISFIT)?;
        bytes.resize(bytes.len() + zeros as usize, 0);
    }
    (bytes.len() == length as usize).then_some(bytes).ok_or(MISFIT)
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn sparse_bytes_round_trip(runs in proptest::collection::vec((0..3u8, 0..12u32), 0..40)) {
        let bytes = Vec::from_iter(runs.into_iter().flat_map(|(byte, log)| vec![byte; (1 << log) - 1]));
        let mut out = Vec::new();
        put_sparse(&mut out, &bytes);
        proptest::prop_assert!(out.len() <= bytes.len() + 6 && bytes.len() <= out.len() + ZEROS_MAX);
        proptest::prop_assert_eq!(read_sparse(&mut Reader::new(&out)), Ok(bytes));
    }
}

#[test]
fn too_many_zeros_are_malformed() {
    let zeros = |length: u64, runs: &[u64]| {
        let mut out = Vec::new();
        let fields = runs.iter().flat_map(|run| [0, *run]);
        [length].into_iter().chain(fields).for_each(|field| put_varint(&mut out, field));
        read_sparse(&mut Reader::new(&out)).is_ok()
    };
    assert!(zeros(4096, &[64; 64]) && !zeros(65, &[65]));
    assert!(!zeros(4160, &[64; 65]) && !zeros(5, &[6]) && !zeros(u64::MAX, &[u64::MAX]));
}
