//! Fetches ahead what checks will look up in their block and its ancestors. It decides nothing.
//!
//! Other cores made all of that, and one key takes up to five waits for memory, each for the address of the next.
//! So a dozen transactions' keys take each step together.

use forewarn_types::{Key, prefetch};

use crate::Lineage;
use crate::claims::{Claims, Hashed};

struct Sought<'a> {
    hash: u64,
    transaction: usize,
    /// The block as of which its value is known.
    since: u64,
    /// Probably, in the block's write set.
    place: Option<usize>,
    /// Probably the last ancestor to write it.
    writer: Option<&'a Claims>,
}

/// Takes each key with its transaction's index, and the block as of which its value is known.
pub(crate) fn foresee<'k>(lineage: &Lineage, keys: impl Iterator<Item = (&'k Key, usize, u64)>) {
    let (own, block) = (lineage.claims(), lineage.block());
    let Ok(trail) = own.trail() else { return };
    let mut all = Vec::with_capacity(256);
    keys.for_each(|(key, transaction, since)| {
        let hash = Hashed::new(key).1;
        all.push(Sought { hash, transaction, since, place: None, writer: None });
    });
    all.iter().for_each(|it| lineage.prefetch(it.hash));
    for it in &mut all {
        it.place = own.places.of(it.hash).next();
        if let Some(place) = it.place {
            prefetch(&block.writes[place]);
            trail.prefetch_place(place);
            own.earlier.get(place).inspect(|stamp| prefetch(*stamp));
        }
    }
    for it in &mut all {
        it.place.inspect(|place| trail.prefetch_writers(*place));
        it.writer = lineage.writers_after(it.since, it.hash, it.place).and_then(|mut it| it.next());
        it.writer.inspect(|writer| writer.places.prefetch(it.hash));
    }
    for it in &all {
        if let Some(left) = it.place.and_then(|at| trail.left_before(block, at, it.transaction)) {
            prefetch(left);
        } else if let Some(writer) = it.writer
            && let Some(place) = writer.places.of(it.hash).next()
        {
            prefetch(&writer.block().writes[place]);
        }
    }
}
