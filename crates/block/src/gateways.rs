//! Whose copy of each transaction a block holds, and who is to check it. A gateway's run is named by
//! a random number. A replica's call has a name of its own, and so counts as a run.
//!
//! ```text
//! varint      how many runs
//! 8 each      their numbers, little-endian
//! varint each for each transaction, the place of its run among those
//! from version 4 of the frame:
//! 2 varints   the block's maker, and the checker of its roots
//! varint each for each run, its checker. A run with several is listed once for each
//! ```

use forewarn_types::wire::{DecodeError, Reader, Wire, put_varint};

use crate::Shares;

/// See [`Block::gateways`](crate::Block::gateways) and [`Block::shares`](crate::Block::shares).
#[derive(Default)]
pub(crate) struct Parties {
    pub gateways: Vec<u64>,
    pub shares: Option<Shares>,
}

pub(crate) fn encode(gateways: &[u64], shares: &Shares) -> Vec<u8> {
    let (mut runs, mut places) = (Vec::new(), Vec::with_capacity(gateways.len()));
    let mut known = foldhash::HashMap::default();
    for named in gateways.iter().zip(&shares.checkers) {
        let place = *known.entry(named).or_insert(runs.len());
        runs.extend((place == runs.len()).then_some(named));
        put_varint(&mut places, place as u64);
    }
    let mut bytes = Vec::new();
    put_varint(&mut bytes, runs.len() as u64);
    bytes.extend(runs.iter().flat_map(|(run, _)| run.to_le_bytes()).chain(places));
    let checkers = runs.iter().map(|(_, checker)| *checker);
    [shares.maker, shares.roots].iter().chain(checkers).for_each(|id| id.encode(&mut bytes));
    bytes
}

pub(crate) fn decode(
    bytes: &[u8],
    transactions: usize,
    has_shares: bool,
) -> Result<Parties, DecodeError> {
    if bytes.is_empty() && !has_shares {
        return Ok(Parties::default());
    }
    let mut reader = Reader::new(bytes);
    let runs = (0..reader.count()?).map(|_| reader.array().map(u64::from_le_bytes));
    let runs = runs.collect::<Result<Vec<_>, _>>()?;
    let mut places = Vec::with_capacity(transactions);
    for _ in 0..transactions {
        let place = usize::try_from(reader.varint()?).ok().filter(|place| *place < runs.len());
        places.push(place.ok_or(DecodeError("a transaction names no gateway of its block"))?);
    }
    let mut shares = None;
    if has_shares {
        let (maker, roots) = (reader.read()?, reader.read()?);
        let checkers = runs.iter().map(|_| reader.read()).collect::<Result<Vec<_>, _>>()?;
        let checkers = places.iter().map(|place| checkers[*place]).collect();
        shares = Some(Shares { maker, roots, checkers });
    }
    reader.finish()?;
    Ok(Parties { gateways: places.into_iter().map(|place| runs[place]).collect(), shares })
}
