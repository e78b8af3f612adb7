//! Merges neighbouring runs of like size, so that their number stays logarithmic.
//!
//! A merge commits after each part that it writes: the output gains the part, and the inputs give
//! up that range of prefixes. So it needs spare disk for only a few parts, and a crash costs only
//! the part in hand. The half-merged runs that a crash leaves are ordinary runs.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::entries::{ABSENT, Entries};
use crate::filter::Filter;
use crate::merge::Merge;
use crate::postings::Postings;
use crate::run::{PartWriter, Run};
use crate::shared::{Shared, index_bytes};
use crate::table::{ALL_PREFIXES, Table};
use crate::{Result, TagKind};

/// Runs in one merge. Each record is rewritten once for each fourfold growth of its run.
const WIDTH: Range<usize> = 4..17;

/// A large run has larger parts, so that open files do not grow in step with history.
const RUN_PARTS_MAX: u64 = 32;

const RETRY_PAUSE: Duration = Duration::from_secs(5);

/// A merge rests for as long as it has worked, after this many records. Flat out, it takes the
/// device's whole bandwidth, and the log's fsync waits behind it.
const RECORDS_PER_REST: u32 = 16_384;
/// So that closing the store does not wait long.
const REST_MAX: Duration = Duration::from_millis(200);

/// A merge under way.
struct Claim {
    table: usize,
    output: u64,
    inputs: Vec<u64>,
    bytes: u64,
}

/// Starts merges until the store closes, each on a thread of its own.
pub fn run(shared: &Shared) {
    let claims = Mutex::new(Vec::new());
    thread::scope(|scope| {
        let mut progress = shared.progress.lock();
        while !shared.is_closing() {
            let Some(job) = claim(shared, &mut claims.lock()) else {
                shared.changed.wait(&mut progress);
                continue;
            };
            let claims = &claims;
            let work = move || {
                let output = job.output;
                if let Err(error) = job.run(shared) {
                    shared.back_off("merge", error, RETRY_PAUSE);
                }
                shared.announce(|_| claims.lock().retain(|claim: &Claim| claim.output != output));
            };
            let thread = thread::Builder::new().name("store-merge".into());
            thread.spawn_scoped(scope, work).expect("a thread can be started");
        }
    });
}

fn claim(shared: &Shared, claims: &mut Vec<Claim>) -> Option<Job> {
    let version = shared.version();
    version.tables.iter().enumerate().find_map(|(table, runs)| {
        let is_claimed =
            |run: &Run| claims.iter().any(|it| it.output == run.id || it.inputs.contains(&run.id));
        let sizes: Vec<_> =
            runs.iter().map(|run| (!is_claimed(run)).then(|| run.bytes())).collect();
        // Small merges go ahead beside a large one, or runs would pile up behind it. Each is at
        // most half the last, which bounds how many there are.
        let running = claims.iter().filter(|claim| claim.table == table);
        let bytes_max = running.map(|claim| claim.bytes / 2).min().unwrap_or(u64::MAX);
        let chosen = if table == Entries::NUMBER {
            let (oldest, newer) = runs.split_last()?;
            let lacks_filter = |run: &&Run| run.parts.iter().any(|part| part.filter.is_none());
            let unfiltered = newer.iter().filter(lacks_filter).count();
            choose_entries(&sizes, unfiltered, unfiltered > 0 && is_linked(oldest), bytes_max)
        } else {
            choose(&sizes, bytes_max)
        }?;
        let has_oldest = chosen.end == runs.len();
        let job = Job { table, output: rand::random(), inputs: runs[chosen].to_vec(), has_oldest };
        let inputs = job.inputs.iter().map(|run| run.id).collect();
        claims.push(Claim { table, output: job.output, inputs, bytes: job.bytes() });
        Some(job)
    })
}

/// The newest stretch of runs in which none is over twice the size of the largest before it.
/// `sizes` are newest first, with `None` for a run that is being merged.
fn choose(sizes: &[Option<u64>], bytes_max: u64) -> Option<Range<usize>> {
    (0..sizes.len()).find_map(|start| {
        let (mut largest, mut total) = (sizes[start]?, 0);
        let alike = sizes[start..].iter().take(WIDTH.end - 1).map_while(|size| {
            let size = size.filter(|&size| size <= 2 * largest && total + size <= bytes_max)?;
            (largest, total) = (largest.max(size), total + size);
            Some(())
        });
        Some(alike.count()).filter(|width| WIDTH.contains(width)).map(|width| start..start + width)
    })
}

/// The oldest run of entries is the genesis, and later most of the state, so it is normally left
/// until newer runs equal it. But each of the `unfiltered` newer runs, whose filters no longer fit
/// in memory, adds a read to every cold key, and rewriting is cheaper than that. While the oldest
/// run is `linked`, rewriting it also takes new space, so they are first folded into one.
fn choose_entries(
    sizes: &[Option<u64>],
    unfiltered: usize,
    linked: bool,
    bytes_max: u64,
) -> Option<Range<usize>> {
    let ratio = match (unfiltered, linked) {
        (0, _) => 1,
        (_, true) => 4,
        (_, false) => 64,
    };
    let (_, newer) = sizes.split_last()?;
    fold(sizes, ratio, bytes_max)
        .or_else(|| fold(newer, 16, bytes_max).filter(|_| unfiltered > 1))
        .or_else(|| choose(newer, bytes_max))
}

/// The last run and those before it, if it is at most `ratio` times their size.
fn fold(sizes: &[Option<u64>], ratio: u64, bytes_max: u64) -> Option<Range<usize>> {
    let free: Vec<u64> = sizes.iter().rev().take(WIDTH.end - 1).map_while(|&size| size).collect();
    let (&last, newer) = free.split_first()?;
    let newer: u64 = newer.iter().sum();
    let worthwhile = newer * ratio >= last && last + newer <= bytes_max;
    worthwhile.then(|| sizes.len() - free.len()..sizes.len())
}

/// Whether the genesis folder, another node or a checkpoint shares the run's files.
fn is_linked(run: &Run) -> bool {
    let metadata = run.parts.last().and_then(|part| part.file().file.path().metadata().ok());
    metadata.is_some_and(|metadata| metadata.nlink() > 1)
}

struct Job {
    table: usize,
    output: u64,
    inputs: Vec<Run>,
    has_oldest: bool,
}

impl Job {
    fn bytes(&self) -> u64 {
        self.inputs.iter().map(Run::bytes).sum()
    }

    fn run(self, shared: &Shared) -> Result<()> {
        let chunks = (self.inputs.len() + 1) * shared.options.chunk_bytes();
        shared.using(chunks, || {
            if self.table == Entries::NUMBER {
                // Below the oldest run there is nothing to hide, and nowhere else to look.
                let oldest = self.has_oldest;
                self.merge::<Entries>(shared, !oldest, |_, value| !oldest || value != ABSENT)
            } else {
                let from = shared.keys_kept_from.load(Relaxed);
                let keep = |tag, block| block >= from || !TagKind::Key.marks(tag);
                self.merge::<Postings>(shared, true, |key, _| keep(key.tag, key.block))
            }
        })
    }

    fn merge<T: Table>(
        self,
        shared: &Shared,
        filtered: bool,
        keep: impl Fn(&T::Key, &[u8]) -> bool,
    ) -> Result<()> {
        let (options, bytes) = (&shared.options, self.bytes());
        let Self { output, inputs, .. } = self;
        let part_bytes = options.part_bytes.max(bytes / RUN_PARTS_MAX);
        let parts = inputs.iter().flat_map(|run| &run.parts);
        let keys: u64 = parts.map(|part| part.summary.filtered_keys).sum();
        // No filter is built that memory could not keep.
        let room = options.filter_bytes(index_bytes(&shared.version().tables))[T::NUMBER];
        let part_filter_bytes = Filter::bytes_for(keys) / (bytes / part_bytes).max(1);
        let mut filters_left = if filtered { room / part_filter_bytes.max(1) } else { 0 };
        let blocks = inputs.iter().map(|run| run.blocks.clone());
        let blocks = blocks.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
        let blocks = blocks.expect("a merge has inputs");

        let mut merge =
            Merge::<T>::new(&shared.disk, &inputs, ALL_PREFIXES, options.chunk_bytes())?;
        let inputs: Vec<u64> = inputs.into_iter().map(|run| run.id).collect();
        let (mut records, mut rested_at) = (0u32, Instant::now());
        loop {
            let plan = shared.plan(bytes, (filters_left > 0).then_some(keys));
            filters_left = filters_left.saturating_sub(1);
            let mut writer = PartWriter::<T>::new(plan, rand::random());
            while let Some((key, value)) = merge.current()
                && !writer.is_full(part_bytes, key)
            {
                if shared.is_closing() {
                    return Ok(());
                } else if keep(key, value) {
                    writer.push(key, value)?;
                }
                records = (records + 1) % RECORDS_PER_REST;
                if records == 0 {
                    thread::sleep(rested_at.elapsed().min(REST_MAX));
                    rested_at = Instant::now();
                }
                merge.advance()?;
            }
            shared.step("records merged")?;
            let part = writer.finish()?;
            let rest = merge.current().map(|(key, _)| T::prefix(key));
            shared.edit(None, |tables| {
                let runs = &mut tables[T::NUMBER];
                let is_input = |run: &Run| inputs.contains(&run.id);
                let at = runs.iter().position(|run| run.id == output).unwrap_or_else(|| {
                    let at = 1 + runs.iter().rposition(is_input).expect("inputs are claimed");
                    runs.insert(at, Run { id: output, blocks: blocks.clone(), parts: Vec::new() });
                    at
                });
                runs[at].parts.extend(part);
                runs.iter_mut().filter(|run| is_input(run)).for_each(|run| run.trim(rest));
            })?;
            if rest.is_none() {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_flushes_leaves_few_runs_and_few_rewrites() {
        const FLUSHES: u64 = 5_000_000;
        let (mut sizes, mut runs_max, mut rewritten) = (Vec::new(), 0, 0);
        for flush in 0..FLUSHES {
            sizes.insert(0, Some(750 + flush * 7919 % 251));
            runs_max = runs_max.max(sizes.len());
            while let Some(chosen) = choose(&sizes, u64::MAX) {
                let bytes: u64 = sizes[chosen.clone()].iter().flatten().sum();
                sizes.splice(chosen, [Some(bytes)]);
                rewritten += bytes;
            }
        }
        assert!(runs_max <= 34, "{runs_max} runs");
        assert!(rewritten <= 11 * 875 * FLUSHES);
    }

    #[test]
    fn the_oldest_run_waits_for_a_rival_or_for_filters_to_run_out() {
        for (unfiltered, linked, enough) in [(0, false, 6400), (1, true, 1600), (1, false, 100)] {
            let choose = |newer| {
                let sizes = [Some(1), None, Some(newer), Some(6400)];
                choose_entries(&sizes, unfiltered, linked, u64::MAX)
            };
            assert_eq!((choose(enough - 1), choose(enough)), (None, Some(2..4)));
        }
    }

    #[test]
    fn unfiltered_runs_are_folded_into_one() {
        let sizes = [Some(10), Some(100), Some(6400)];
        assert_eq!(choose_entries(&sizes, 1, true, u64::MAX), None);
        assert_eq!(choose_entries(&sizes, 2, true, u64::MAX), Some(0..2));
    }
}
