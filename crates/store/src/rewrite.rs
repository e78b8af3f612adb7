//! Carries out one merge, a range of prefixes at a time.
//!
//! It commits after each part that it writes: the output gains the part, and the inputs give up that
//! range. So it needs spare disk for only a few parts, and a crash costs only those in hand. The
//! half-merged runs that a crash leaves are ordinary runs.
//!
//! Rewriting the oldest run takes long. So each of its parts also takes in whatever has been flushed
//! since the merge began. Those runs stay as they are, but a bucket of that part no longer needs them.

use std::ops::RangeInclusive;

use forewarn_types::Niceness;
use parking_lot::Mutex;

use crate::bulk::Bulk;
use crate::entries::ABSENT;
use crate::filter::Filter;
use crate::merge::Merge;
use crate::options::{BULK_THREADS, INPUT_CHUNKS};
use crate::prefix::Prefixes;
use crate::run::{Part, PartWriter, Plan, Run};
use crate::shared::{Shared, index_bytes, parts};
use crate::wear::{self, Work};
use crate::{Result, workers};

/// A large run has larger parts, so that open files do not grow in step with history.
const RUN_PARTS_MAX: u64 = 32;

/// With a disk so busy, witnesses will soon be withheld unless merges keep up.
const URGENT_LOAD: f32 = 0.5;

#[derive(Clone)]
pub struct Job {
    /// Ids of runs.
    pub output: u64,
    pub inputs: Vec<u64>,
    pub bytes: u64,
    keys: u64,
    blocks: RangeInclusive<u64>,
    has_oldest: bool,
}

impl Job {
    pub fn new(inputs: &[Run], has_oldest: bool) -> Self {
        let blocks = inputs.iter().map(|run| run.blocks.clone());
        let blocks = blocks.reduce(|a, b| *a.start().min(b.start())..=*a.end().max(b.end()));
        Self {
            output: rand::random(),
            inputs: inputs.iter().map(|run| run.id).collect(),
            bytes: inputs.iter().map(Run::bytes).sum(),
            keys: parts(inputs).map(|part| part.summary.filtered_keys).sum(),
            blocks: blocks.expect("a merge has inputs"),
            has_oldest,
        }
    }

    pub fn run(self, shared: &Shared) -> Result<()> {
        let budget = &shared.budget;
        let is_urgent = || shared.disk_load() >= URGENT_LOAD;
        // A large merge can wait for a lull, unless witnesses wait for it.
        if self.bytes > 4 * budget.buffer_bytes() as u64 {
            if is_urgent() { Niceness::Upkeep } else { Niceness::LargeMerge }.set();
        }
        shared.save_if_overdue()?;
        // The oldest run needs no filter, and none is built that memory could not keep.
        let room = budget.filter_bytes(index_bytes(&shared.version().runs));
        let full_bytes = self.bytes * budget.options.shrunk_by as u64;
        let plan = match !self.has_oldest && Filter::could_fit(self.keys, room) {
            true => shared.plan(Some(self.keys)),
            false => Plan { stride: budget.options.stride(full_bytes), ..shared.plan(None) },
        };
        let chunk_bytes =
            if self.has_oldest { budget.bulk_chunk_bytes() } else { plan.chunk_bytes };
        let plan = Plan { chunk_bytes, ..plan };
        let count = (self.bytes / budget.merged_part_bytes()).clamp(1, RUN_PARTS_MAX);
        let (start, mut done) = (|number: u64| (number << 32) / count, 0);
        loop {
            // One thread spends half of its time waiting for the disk.
            let threads = if self.has_oldest && is_urgent() { BULK_THREADS as u64 } else { 1 };
            let threads = threads.min(count - done);
            let range = |number| start(number) as u32..=(start(number + 1) - 1) as u32;
            let parts =
                self.write_parts(shared, plan, &Vec::from_iter((done..done + threads).map(range)))?;
            done += threads;
            if self.commit(shared, parts, start(done).try_into().ok())? {
                wear::count_rewrites((self.has_oldest && !shared.is_closing()).into());
                return Ok(());
            }
            // Only a save frees the input that has been passed.
            shared.save()?;
        }
    }

    /// Each on a thread of its own.
    fn write_parts(&self, shared: &Shared, plan: Plan, ranges: &[Prefixes]) -> Result<Vec<Part>> {
        let (parts, chunks) =
            (Mutex::new(Vec::new()), INPUT_CHUNKS + usize::from(!self.has_oldest));
        let write = |(): &mut (), task: usize| {
            let write = || self.write_part(shared, plan, ranges[task].clone());
            let part = shared.using(chunks * plan.chunk_bytes, write)?;
            let work = if self.has_oldest { Work::Rewrite } else { Work::Merge };
            part.iter().for_each(|part| work.count(part.summary.bytes));
            parts.lock().extend(part);
            Ok(())
        };
        let written = match ranges.len() {
            1 => write(&mut (), 0),
            count => workers::share(count, count, write).map(drop),
        };
        let mut parts = parts.into_inner();
        parts.sort_by_key(|part| part.summary.first);
        written.inspect_err(|_| shared.remove(parts.clone())).map(|()| parts)
    }

    /// It gives up, and returns none, if the store is closing.
    fn write_part(&self, shared: &Shared, plan: Plan, prefixes: Prefixes) -> Result<Option<Part>> {
        let version = shared.version();
        let runs =
            version.runs.iter().filter(|run| self.has_oldest || self.inputs.contains(&run.id));
        let mut runs = Vec::from_iter(runs.filter_map(|run| run.bare_within(&prefixes)));
        let through = if self.has_oldest { version.flushed.block } else { 0 };
        drop(version);
        // With no filter to build, most entries need not be decoded.
        let bulk = runs.pop_if(|_| self.has_oldest).map(|run| run.parts).unwrap_or_default();
        let chunk_bytes = plan.chunk_bytes >> u8::from(self.has_oldest);
        let mut bulk = Bulk::new(&shared.disk, bulk, prefixes.clone(), plan.chunk_bytes);
        let mut merge = Merge::new(&shared.disk, &runs, prefixes, chunk_bytes)?;
        let mut writer = PartWriter::new(plan, rand::random());
        while !merge.is_finished() && !shared.is_closing() {
            if self.has_oldest {
                for (key, value) in merge.batch() {
                    while bulk.copy_before(Some(key), &mut writer)? {}
                    // Below the oldest run there is nothing to hide.
                    if value != ABSENT {
                        writer.push(key, value)?;
                    }
                }
            } else {
                writer.extend(merge.batch())?;
            }
            merge.next_batch()?;
        }
        while !shared.is_closing() && bulk.copy_before(None, &mut writer)? {}
        if shared.is_closing() {
            return Ok(None);
        }
        shared.step("records merged")?;
        Ok(writer.finish()?.map(|part| Part { through, ..part }))
    }

    /// Puts `parts` in the place of the inputs' prefixes before `rest`. True if the merge is over.
    fn commit(&self, shared: &Shared, parts: Vec<Part>, rest: Option<u32>) -> Result<bool> {
        if shared.is_closing() {
            shared.remove(parts);
            return Ok(true);
        }
        let is_input = |run: &Run| self.inputs.contains(&run.id);
        shared.edit(None, |runs| {
            let at = runs.iter().position(|run| run.id == self.output).unwrap_or_else(|| {
                let at = 1 + runs.iter().rposition(is_input).expect("inputs are claimed");
                runs.insert(
                    at,
                    Run { id: self.output, blocks: self.blocks.clone(), parts: Vec::new() },
                );
                at
            });
            runs[at].parts.extend(parts);
            runs.iter_mut().filter(|run| is_input(run)).for_each(|run| run.trim(rest));
        })?;
        Ok(!shared.version().runs.iter().any(is_input))
    }
}
