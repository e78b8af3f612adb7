//! Finds what a few dozen look-ups must read, in one pass over the runs for each key and its bucket.
//!
//! Buffers, filters and indexes are all far larger than the processor's cache. So each step is taken for
//! all the keys before the next, and their misses overlap.

use std::ops::Range;

use forewarn_types::{Bucket, Key, Value};
use smallvec::SmallVec;

use crate::entries::{Entries, Placed};
use crate::filter::Probe;
use crate::prefix::{Prefixes, prefix, prefix_range};
use crate::read::{Holder, buffered, visit_covers};
use crate::shared::{Shared, Version};

pub type Covers<'a> = SmallVec<[Holder<'a>; 256]>;
pub type Reads<'a> = SmallVec<[&'a Holder<'a>; 8]>;

pub struct Sought {
    pub key: Placed,
    probe: Probe,
    brings_bucket: bool,
    /// Its bucket's, or else its own.
    pub prefixes: Prefixes,
    /// Among the covers.
    covers: Range<usize>,
}

/// Replaces `covers` with the parts that may have something of each.
#[inline]
pub fn survey<'a>(
    shared: &Shared,
    version: &'a Version,
    all: &mut [Sought],
    covers: &mut Covers<'a>,
) {
    for Sought { key, .. } in &*all {
        shared.directory.prefetch(key.prefix);
        version.buffers().for_each(|buffer| buffer.prefetch_head(key));
    }
    covers.clear();
    for sought in &mut *all {
        version.buffers().for_each(|buffer| buffer.prefetch_chain(&sought.key));
        let start = covers.len();
        visit_covers(shared, version, &sought.prefixes, |holder| {
            match &holder.part.filter {
                Some(filter) => filter.prefetch_first(sought.probe),
                None => holder.part.fences().prefetch(sought.key.prefix),
            }
            covers.push(holder);
        });
        sought.covers = start..covers.len();
    }
    for sought in &*all {
        let filters = covers[sought.covers.clone()].iter().filter_map(|it| it.part.filter.as_ref());
        filters.for_each(|filter| filter.prefetch_second(sought.probe));
    }
}

impl Sought {
    #[inline]
    pub fn new(key: &Key, place: u64, bucket_bits: Option<u8>) -> Self {
        let key = Placed::with_prefix(prefix(place), key);
        let bits = bucket_bits.filter(|bits| *bits <= 32 && !key.is_code());
        let bucket = Bucket::of(place, bits.unwrap_or(32));
        let prefixes = prefix_range(bucket.number.into(), bucket.bits.into());
        Self {
            key,
            probe: Entries::probe(&key),
            brings_bucket: bits.is_some(),
            prefixes,
            covers: 0..0,
        }
    }

    #[inline]
    fn may_be_in(&self, holder: &Holder) -> bool {
        holder.prefixes.contains(&self.key.prefix)
            && holder.part.filter.as_ref().is_none_or(|it| it.may_hold(self.probe))
    }

    /// The value if memory can tell, or else the first part to read.
    #[inline]
    pub fn start<'a>(
        &self,
        version: &Version,
        covers: &'a [Holder<'a>],
    ) -> Result<Value, &'a Holder<'a>> {
        if let Some(value) = version.buffers().find_map(|buffer| buffer.get(&self.key)) {
            return Ok(buffered(value));
        }
        covers[self.covers.clone()]
            .iter()
            .find(|it| self.may_be_in(it))
            .map_or(Ok(Value::Absent), Err)
    }

    /// If it brings its bucket: the parts that give the key's value, and the rest as of `horizon` or later.
    #[inline]
    pub fn bucket_reads<'a>(
        &self,
        version: &Version,
        covers: &'a [Holder<'a>],
        horizon: u64,
        reads: &mut Reads<'a>,
    ) {
        let (true, [newer @ .., oldest]) = (self.brings_bucket, &covers[self.covers.clone()])
        else {
            return;
        };
        let through = if oldest.prefixes == self.prefixes { oldest.part.through } else { 0 };
        // Only from the bottom up. After a graft, a run with later blocks may lie under one that corrects it.
        let last_left = newer.iter().rposition(|it| *it.spot.run(version).blocks.end() >= through);
        let left = newer.iter().take(last_left.map_or(0, |at| at + 1));
        reads.extend(left.chain([oldest]).filter(|holder| {
            match through > horizon || holder.spot.run(version).is_after(horizon) {
                true => self.may_be_in(holder),
                false => holder.may_hold_any(),
            }
        }));
    }
}
