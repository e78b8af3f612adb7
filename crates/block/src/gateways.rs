//! Whose copy of each transaction a block holds. A gateway's run is named by a random number.
//!
//! ```text
//! varint      how many different runs
//! 8 each      their numbers, little-endian
//! varint each for each transaction, the place of its run among those
//! ```

use forewarn_types::wire::{DecodeError, Reader, put_varint};

/// Empty if there are none.
pub(crate) fn encode(gateways: &[u64]) -> Vec<u8> {
    let (mut runs, mut places) = (Vec::new(), Vec::with_capacity(gateways.len()));
    for gateway in gateways {
        let place = runs.iter().position(|run| run == gateway).unwrap_or(runs.len());
        runs.extend((place == runs.len()).then_some(*gateway));
        put_varint(&mut places, place as u64);
    }
    let mut bytes = Vec::new();
    if !runs.is_empty() {
        put_varint(&mut bytes, runs.len() as u64);
        bytes.extend(runs.iter().flat_map(|run| run.to_le_bytes()).chain(places));
    }
    bytes
}

pub(crate) fn decode(bytes: &[u8], transactions: usize) -> Result<Vec<u64>, DecodeError> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let mut reader = Reader::new(bytes);
    let runs = (0..reader.count()?).map(|_| reader.array().map(u64::from_le_bytes));
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    let mut gateways = Vec::with_capacity(transactions);
    for _ in 0..transactions {
        let run = usize::try_from(reader.varint()?).ok().and_then(|place| runs.get(place));
        gateways.push(*run.ok_or(DecodeError("a transaction names no gateway of its block"))?);
    }
    reader.finish()?;
    Ok(gateways)
}
