//! Tells whether a part may hold a key, so that a cold key costs one read however many runs there
//! are. A poorer filter, or none, costs reads and never answers.
//!
//! Parts store whole filters. As memory runs short, those of the largest runs are kept at ever
//! lower *grades*, with fewer bits a key and more mistakes.

mod directory;
mod thin;
mod whole;

use std::sync::Arc;

use forewarn_disk::Disk;

pub use self::directory::{Column, Columns, Directory};
use self::thin::Thin;
pub use self::whole::Whole;
use crate::Result;
use crate::options::Budget;
use crate::page::length;
use crate::prefix::Prefixes;
use crate::run::{Part, Run};
use crate::shared::index_bytes;

/// 2^64 divided by the golden ratio.
pub const MIX: u64 = 0x9e37_79b9_7f4a_7c15;

/// Bits a key, and the share of absent keys that pass. The first is whole, and the last is nothing.
const GRADES: [(u32, f64); 7] =
    [(20, 0.0), (12, 0.005), (8, 0.024), (6, 0.058), (4, 0.16), (2, 0.4), (0, 1.0)];
const NO_FILTER: usize = GRADES.len() - 1;

/// What a filter knows of a key.
#[derive(Clone, Copy)]
pub struct Probe {
    /// A hash that starts with the key's prefix.
    pub spot: u64,
    /// Its low six bits tell apart keys with one spot.
    pub mark: u8,
}

pub enum Filter {
    Whole(Whole),
    Thin { grade: usize, thin: Thin },
}

impl Filter {
    /// Whether `room` could keep any filter of so many keys.
    pub fn could_fit(keys: u64, room: u64) -> bool {
        keys * u64::from(GRADES[NO_FILTER - 1].0) / 8 <= room
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Whole(whole) => whole.bytes(),
            Self::Thin { thin, .. } => thin.bytes(),
        }
    }

    #[inline]
    pub fn may_hold(&self, probe: Probe) -> bool {
        match self {
            Self::Whole(whole) => whole.may_hold(probe),
            Self::Thin { thin, .. } => thin.may_hold(probe),
        }
    }

    pub fn may_hold_any(&self, prefixes: &Prefixes) -> bool {
        !matches!(self, Self::Whole(whole) if !whole.may_hold_any(prefixes))
    }

    /// Starts loading the first thing that [`Self::may_hold`] reads.
    #[inline]
    pub fn prefetch_first(&self, probe: Probe) {
        match self {
            Self::Whole(whole) => whole.prefetch_start(probe),
            Self::Thin { thin, .. } => thin.prefetch(probe),
        }
    }

    /// Waits for that, and starts loading the second.
    #[inline]
    pub fn prefetch_second(&self, probe: Probe) {
        if let Self::Whole(whole) = self {
            whole.prefetch_cell(probe);
        }
    }
}

fn grade(part: &Part) -> usize {
    match part.filter.as_deref() {
        Some(Filter::Whole(_)) => 0,
        Some(Filter::Thin { grade, .. }) => *grade,
        None => NO_FILTER,
    }
}

/// The share of all keys that fall in the part's range.
fn coverage(part: &Part) -> f64 {
    (f64::from(part.summary.last.saturating_sub(part.summary.first)) + 1.0) / 2f64.powi(32)
}

/// The reads of `runs` that a key which is in none of them costs, on average.
pub fn vain_reads(runs: &[Run]) -> f64 {
    runs.iter().flat_map(|run| &run.parts).map(|part| coverage(part) * GRADES[grade(part)].1).sum()
}

/// Gives a store's parts their filters, as it opens.
pub fn load(disk: &Disk, budget: &Budget, runs: &mut [Run]) -> Result<()> {
    let stored = |part: &Part| if part.summary.filter_page().is_empty() { NO_FILTER } else { 0 };
    share_room(disk, budget, runs, stored)
}

/// Lowers grades until the filters fit. None is ever raised: that would read a filter again for
/// every small change in the runs, and a merge soon replaces the part anyway.
pub fn fit(disk: &Disk, budget: &Budget, runs: &mut [Run]) -> Result<()> {
    share_room(disk, budget, runs, grade)
}

fn share_room(
    disk: &Disk,
    budget: &Budget,
    runs: &mut [Run],
    best: impl Fn(&Part) -> usize,
) -> Result<()> {
    let room = budget.filter_bytes(index_bytes(runs));
    let parts = runs.iter_mut().flat_map(|run| &mut run.parts);
    let mut parts: Vec<_> = parts.map(|part| (best(part), part)).collect();
    let mut bytes: u64 = parts.iter().map(|(grade, part)| bytes_at(part, *grade)).sum();
    // Each step frees memory where that adds the fewest reads for each byte.
    while bytes > room {
        let price = |(grade, part): &&mut (usize, &mut Part)| {
            let ((bits, vain), (fewer, more)) = (GRADES[*grade], GRADES[grade + 1]);
            let freed = f64::from(bits - fewer) * part.summary.filtered_keys as f64;
            (more - vain) * coverage(part) / freed
        };
        let filtered = parts.iter_mut().filter(|(grade, _)| *grade < NO_FILTER);
        let cheapest = filtered.min_by(|a, b| price(a).total_cmp(&price(b)));
        let (grade, part) = cheapest.expect("the bytes are some filter's");
        bytes = bytes - bytes_at(part, *grade) + bytes_at(part, *grade + 1);
        *grade += 1;
    }
    for (wanted, part) in parts.into_iter().filter(|(wanted, part)| *wanted != grade(part)) {
        part.filter = at_grade(disk, part, wanted)?.map(Arc::new);
    }
    Ok(())
}

fn bytes_at(part: &Part, wanted: usize) -> u64 {
    let thin_bytes = |keys: u64| (keys * u64::from(GRADES[wanted].0)).div_ceil(512) * 64;
    match &part.filter {
        Some(filter) if wanted == grade(part) => filter.bytes() as u64,
        Some(filter) if let Filter::Whole(whole) = &**filter => thin_bytes(whole.keys()),
        _ if wanted == 0 => length(&part.summary.filter_page()) as u64,
        _ => thin_bytes(part.summary.filtered_keys),
    }
}

fn at_grade(disk: &Disk, part: &Part, grade: usize) -> Result<Option<Filter>> {
    let thin = |whole: &Whole| Filter::Thin { grade, thin: Thin::new(whole, GRADES[grade].0) };
    Ok(match (grade, part.filter.as_deref()) {
        (NO_FILTER, _) => None,
        (0, _) => Some(Filter::Whole(part.read_filter(disk)?)),
        (_, Some(Filter::Whole(whole))) => Some(thin(whole)),
        _ => Some(thin(&part.read_filter(disk)?)),
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn each_grade_holds_every_key_and_errs_as_often_as_it_says() {
        const KEYS: usize = 100_000;
        let mut random = SmallRng::seed_from_u64(1);
        let mut probe = || Probe { spot: random.random(), mark: random.random() };
        let mut held: Vec<_> = (0..KEYS).map(|_| probe()).collect();
        held.sort_by_key(|probe| probe.spot);
        let mut whole = Whole::new(KEYS as u64);
        held.iter().for_each(|&probe| whole.push(probe));
        for &(bits, stated) in &GRADES[1..NO_FILTER] {
            let thin = Thin::new(&whole, bits);
            assert!(held.iter().all(|&probe| thin.may_hold(probe)));
            let vain = (0..KEYS).filter(|_| thin.may_hold(probe())).count() as f64 / KEYS as f64;
            assert!((0.8..1.2).contains(&(vain / stated)), "{bits} bits: {vain}");
        }
    }
}
