//! Chooses merges of neighbouring runs of like size, so that their number stays logarithmic.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use crate::options::{Budget, MERGES_MAX};
use crate::rewrite::Job;
use crate::run::Run;
use crate::shared::{Shared, extra_reads};

/// Runs in one merge. Each record is rewritten once for each fourfold growth of its run, or less.
const WIDTH: Range<usize> = 4..17;

/// A merge that reads have paid for leaves no run behind, if it can.
const PAID_WIDTH_MAX: usize = 48;

/// Smaller runs cost too little to be worth waiting for a wide merge.
const WIDE_RUN_BYTES_MIN: u64 = 1 << 20;
/// With smaller chunks, a wide merge's reads would be too short to keep up.
const WIDE_CHUNK_BYTES_MIN: usize = 256 << 10;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// What poor filters may add to the reads of a cold key, before the oldest run is rewritten early.
const EXTRA_READS_MAX: f64 = 0.05;

/// Rewriting an oldest run that is shared multiplies the space taken, so it waits until it is at
/// most this many times the size of the newer ones.
const SHARED_RATIO: u64 = 4;

/// Starts merges until the store closes, each on a thread of its own.
pub fn run(shared: &Shared) {
    let claims = Mutex::new(Vec::new());
    let look_every = LOOK_EVERY / shared.budget.options.shrunk_by.min(8) as u32;
    thread::scope(|scope| {
        let mut progress = shared.progress.lock();
        while !shared.is_closing() {
            let Some(job) = claim(shared, &mut claims.lock()) else {
                // Reads pay for merges too, and announce nothing.
                shared.changed.wait_for(&mut progress, look_every);
                continue;
            };
            progress.merges += 1;
            let claims = &claims;
            let work = move || {
                let output = job.output;
                if let Err(error) = job.run(shared) {
                    shared.back_off("merge", error, RETRY_PAUSE);
                }
                shared.announce(|progress| {
                    progress.merges -= 1;
                    claims.lock().retain(|claim: &Job| claim.output != output);
                });
            };
            let start = || forewarn_types::start_thread(scope, "store-merge", work);
            parking_lot::MutexGuard::unlocked(&mut progress, start);
        }
    });
}

/// Whether no merge is under way or due.
#[cfg(test)]
pub fn is_idle(shared: &Shared) -> bool {
    let progress = shared.progress.lock();
    progress.merges == 0 && claim(shared, &mut Vec::new()).is_none()
}

fn claim(shared: &Shared, claims: &mut Vec<Job>) -> Option<Job> {
    #[cfg(test)]
    if *shared.merges_are_manual.lock() {
        return None;
    }
    let runs = &shared.version().runs;
    let is_claimed =
        |run: &Run| claims.iter().any(|it| it.output == run.id || it.inputs.contains(&run.id));
    let sizes: Vec<_> = runs.iter().map(|run| (!is_claimed(run)).then(|| run.bytes())).collect();
    // Merges of unlike sizes run side by side. Otherwise runs would pile up, behind a large one
    // or behind an unbroken line of small ones.
    let may_start = |bytes: u64| {
        claims.len() < MERGES_MAX
            && claims.iter().all(|other| 2 * bytes.min(other.bytes) <= bytes.max(other.bytes))
    };
    let width = |oldest: usize, bytes| width(&shared.budget, runs[oldest].id, bytes);
    let extra_reads = extra_reads(runs);
    let is_linked = extra_reads > EXTRA_READS_MAX && is_shared(runs.last()?);
    let paid_for = |sizes| shared.crowding.choose(runs, sizes, PAID_WIDTH_MAX, may_start);
    let chosen =
        choose_entries(&sizes, extra_reads, is_linked, width, may_start).or_else(|| {
            let chosen = paid_for(&sizes)?;
            let (oldest, newer) = runs.split_last()?;
            let is_put_off = chosen.end == runs.len()
                && newer.iter().map(Run::bytes).sum::<u64>() * SHARED_RATIO < oldest.bytes()
                && is_shared(oldest);
            if is_put_off { paid_for(&sizes[..newer.len()]) } else { Some(chosen) }
        })?;
    let has_oldest = chosen.end == runs.len();
    let job = Job::new(&runs[chosen], has_oldest);
    claims.push(job.clone());
    Some(job)
}

/// How many runs a merge needs, if the largest has `bytes`. It varies with the oldest one's random
/// `id`, or all nodes would merge at the same moment.
fn width(budget: &Budget, id: u64, bytes: u64) -> usize {
    let is_small = bytes < WIDE_RUN_BYTES_MIN / budget.buffers_shrunk_by() as u64;
    let is_narrow = is_small || budget.chunk_bytes() < WIDE_CHUNK_BYTES_MIN;
    if is_narrow {
        return WIDTH.start;
    }
    // The directory spares a cold key the filters of flushed runs, but not those of others.
    let widths = if bytes <= 2 * budget.buffer_bytes() as u64 { 10..15 } else { WIDTH.start..7 };
    widths.start + id as usize % widths.len()
}

/// The newest stretch of runs in which none is over twice the size of the largest before it, and
/// that has the `width` for its oldest run's place and its largest's size. `sizes` are newest
/// first, with `None` for a run that is being merged.
fn choose(
    sizes: &[Option<u64>],
    width: impl Fn(usize, u64) -> usize,
    may_start: impl Fn(u64) -> bool,
) -> Option<Range<usize>> {
    (0..sizes.len()).find_map(|start| {
        let (mut largest, mut total) = (sizes[start]?, 0);
        let alike = sizes[start..].iter().take(WIDTH.end - 1).map_while(|size| {
            let size = size.filter(|&size| size <= 2 * largest)?;
            (largest, total) = (largest.max(size), total + size);
            Some(())
        });
        let chosen = start..start + alike.count();
        (chosen.len() >= width(chosen.end - 1, largest) && may_start(total)).then_some(chosen)
    })
}

/// The oldest run of entries is the genesis, and later most of the state, so it is normally left
/// until newer runs equal it. But once their filters no longer fit in memory, they add
/// `extra_reads` to every cold key, and rewriting is cheaper than that. While the oldest run is
/// `shared`, rewriting it multiplies the space taken, so the largest of them are folded instead.
fn choose_entries(
    sizes: &[Option<u64>],
    extra_reads: f64,
    shared: bool,
    width: impl Fn(usize, u64) -> usize,
    may_start: impl Fn(u64) -> bool,
) -> Option<Range<usize>> {
    let is_strained = extra_reads > EXTRA_READS_MAX;
    let ratio = match (is_strained, shared) {
        (false, _) => 1,
        (true, true) => SHARED_RATIO,
        (true, false) => 64,
    };
    let (_, newer) = sizes.split_last()?;
    // Past one extra read, a second run has next to no filter.
    let newer_ratio = if extra_reads > 1.5 { 16 } else { 1 };
    fold(sizes, ratio, &may_start)
        .or_else(|| fold(newer, newer_ratio, &may_start).filter(|_| is_strained))
        .or_else(|| choose(newer, width, may_start))
}

/// The last run and those before it, if it is at most `ratio` times their size.
fn fold(
    sizes: &[Option<u64>],
    ratio: u64,
    may_start: impl Fn(u64) -> bool,
) -> Option<Range<usize>> {
    let free: Vec<u64> = sizes.iter().rev().take(WIDTH.end - 1).map_while(|&size| size).collect();
    let (&last, newer) = free.split_first()?;
    let newer: u64 = newer.iter().sum();
    let worthwhile = newer * ratio >= last && may_start(last + newer);
    worthwhile.then(|| sizes.len() - free.len()..sizes.len())
}

/// Whether another node or a checkpoint links the run's files, besides the genesis folder.
fn is_shared(run: &Run) -> bool {
    let metadata = run.parts.last().and_then(|part| part.file().file.path().metadata().ok());
    metadata.is_some_and(|metadata| metadata.nlink() > 2)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;

    fn narrow(_: usize, _: u64) -> usize {
        WIDTH.start
    }

    #[test]
    fn nodes_merge_flushed_runs_at_different_counts_unless_memory_is_short() {
        let counts = |memory_bytes| {
            let budget = Budget::new(Options { memory_bytes, ..Options::default() }, 0);
            let merges = |id, count| {
                let width = |_, bytes| width(&budget, id, bytes);
                choose(&vec![Some(2 << 20); count], width, |_| true) == Some(0..count)
            };
            (0..5).filter_map(|id| (1..20).find(|&count| merges(id, count))).collect::<Vec<_>>()
        };
        assert_eq!(counts(256 << 20), [10, 11, 12, 13, 14]);
        assert_eq!(counts(32 << 20), [4; 5]);
    }

    #[test]
    fn the_oldest_run_waits_for_a_rival_or_for_filters_to_run_out() {
        for (extra_reads, shared, enough) in
            [(0.01, false, 6400), (0.1, true, 1600), (0.1, false, 100)]
        {
            let choose = |newer| {
                let sizes = [Some(1), None, Some(newer), Some(6400)];
                choose_entries(&sizes, extra_reads, shared, narrow, |_| true)
            };
            assert_eq!((choose(enough - 1), choose(enough)), (None, Some(2..4)));
        }
    }

    #[test]
    fn unfiltered_runs_are_folded_into_one() {
        let sizes = [Some(10), Some(100), Some(6400)];
        assert_eq!(choose_entries(&sizes, 1.0, true, narrow, |_| true), None);
        assert_eq!(choose_entries(&sizes, 2.0, true, narrow, |_| true), Some(0..2));
    }
}
