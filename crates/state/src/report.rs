//! What the cache has done. A reader counts by itself, and hands in its tally after each batch.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use metrics::{Counter, counter};

use crate::{Source, Use};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Real uses of an entry that had been really used before.
    pub hits: u64,
    /// The other real uses.
    pub misses: u64,
    /// The misses that took a disk read or a witness.
    pub cold_reads: u64,
    /// Values from the disk, whatever their use.
    pub disk_fills: u64,
    /// Disk reads that a witness saved.
    pub witness_fills: u64,
    /// Witnesses that could not be checked, or that could not show their key to be absent.
    pub witnesses_unusable: u64,
    /// Disk reads for a transaction whose witnesses were all of other keys.
    pub witnesses_missing: u64,
    /// Disk reads that were to make a witness, and made none.
    pub witnesses_withheld: u64,
}

impl Usage {
    #[inline]
    pub(crate) fn count_miss(&mut self, usage: Use, source: Source) {
        self.misses += u64::from(usage.is_real());
        self.cold_reads += u64::from(usage.is_real() && source != Source::Memory);
        self.disk_fills += u64::from(source == Source::Disk);
        self.witness_fills += u64::from(source == Source::Witness);
    }
}

pub(crate) struct Totals([(AtomicU64, Counter); 8]);

impl<B: crate::Backing> crate::State<B> {
    /// Counts further uses of values that [`Self::resident`] gave.
    pub fn count_hits(&self, hits: u64) {
        self.0.totals.add(Usage { hits, ..Usage::default() });
    }
}

impl Totals {
    pub fn new() -> Self {
        let counters = [
            counter!("forewarn_cache_hits_total"),
            counter!("forewarn_cache_misses_total"),
            counter!("forewarn_cold_reads_total"),
            counter!("forewarn_cache_fills_total", "source" => "disk"),
            counter!("forewarn_cache_fills_total", "source" => "witness"),
            counter!("forewarn_witnesses_unusable_total"),
            counter!("forewarn_witnesses_missing_total"),
            counter!("forewarn_witnesses_withheld_total"),
        ];
        Self(counters.map(|counter| (0.into(), counter)))
    }

    #[inline]
    pub fn add(&self, mut tally: Usage) {
        for ((total, counter), count) in self.0.iter().zip(tally.counts()).filter(|it| *it.1 > 0) {
            total.fetch_add(*count, Relaxed);
            counter.increment(*count);
        }
    }

    pub fn usage(&self) -> Usage {
        let mut usage = Usage::default();
        self.0
            .iter()
            .zip(usage.counts())
            .for_each(|((total, _), count)| *count = total.load(Relaxed));
        usage
    }
}

impl Usage {
    /// In the order of [`Totals`].
    #[inline]
    fn counts(&mut self) -> [&mut u64; 8] {
        [
            &mut self.hits,
            &mut self.misses,
            &mut self.cold_reads,
            &mut self.disk_fills,
            &mut self.witness_fills,
            &mut self.witnesses_unusable,
            &mut self.witnesses_missing,
            &mut self.witnesses_withheld,
        ]
    }
}
