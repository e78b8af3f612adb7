//! A message as several pieces and a *spare*, which is their XOR. Any one of them can be done without.

use bytes::Bytes;

/// `count` pieces, and the spare last.
pub fn cut(message: &Bytes, count: usize) -> Vec<Bytes> {
    let edge = |place: usize| message.len() * place / count;
    let mut pieces = Vec::from_iter((0..count).map(|at| message.slice(edge(at)..edge(at + 1))));
    pieces.push(xor(pieces.iter()).into());
    pieces
}

/// How many more of `pieces` must come. A message that was not cut is one piece, with no spare.
pub fn lacking(pieces: &[Option<Bytes>]) -> usize {
    let spares = usize::from(pieces.len() > 1);
    pieces.iter().filter(|piece| piece.is_none()).count().saturating_sub(spares)
}

/// The message of `bytes` bytes, once nothing is [`lacking`].
pub fn join(pieces: &[Option<Bytes>], bytes: usize) -> Bytes {
    let parts = match pieces {
        [] => return Bytes::new(),
        [whole] => return whole.clone().unwrap_or_default(),
        [parts @ .., _spare] => parts,
    };
    let held: usize = parts.iter().flatten().map(Bytes::len).sum();
    let mut rebuilt = Vec::new();
    if parts.contains(&None) {
        rebuilt = xor(pieces.iter().flatten());
        rebuilt.truncate(bytes.saturating_sub(held));
    }
    Vec::from_iter(parts.iter().map(|part| part.as_deref().unwrap_or(&rebuilt))).concat().into()
}

fn xor<'a>(pieces: impl Iterator<Item = &'a Bytes>) -> Vec<u8> {
    pieces.fold(Vec::new(), |mut sum, piece| {
        sum.resize(sum.len().max(piece.len()), 0);
        let (words, bytes) = piece.as_chunks::<16>();
        let (sums, rest) = sum.split_at_mut(piece.len() - bytes.len());
        for (sum, word) in sums.as_chunks_mut().0.iter_mut().zip(words) {
            *sum = (u128::from_ne_bytes(*sum) ^ u128::from_ne_bytes(*word)).to_ne_bytes();
        }
        rest.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
        sum
    })
}
