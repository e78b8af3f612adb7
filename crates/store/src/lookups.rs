//! Looks up many keys at once for one thread, which also finishes their reads.
//!
//! A page never changes, so a batch's look-ups that need it share one read: the same key twice, the
//! fields of one struct, or a key and its bucket.

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::map::HashMap;
use forewarn_disk::{Priority, Ring};
use forewarn_types::{Key, Value, prefetch};
use slab::Slab;
use smallvec::SmallVec;

use crate::gathered::Gathered;
use crate::page::length;
use crate::prefix::Prefixes;
use crate::read::{Holder, Search, Spot};
use crate::shared::{Shared, Version};
use crate::survey::{Covers, Reads, Sought, survey};
use crate::{Result, Store};

/// Keys whose misses of the processor's cache overlap.
const GROUP: usize = 32;
/// A bucket that is spread over more than this is not worth reading.
const BUCKET_BYTES_MAX: usize = 128 << 10;

#[derive(Clone, Copy)]
pub struct Ask {
    pub key: Key,
    /// The key's [`crate::Salt::place`].
    pub place: u64,
    pub priority: Priority,
    /// If the key takes a read, bring all of its bucket of so many bits, unless that is too dear.
    pub bucket_bits: Option<u8>,
    pub tag: u32,
}

pub struct Found<'a> {
    pub tag: u32,
    /// As of the call that asked for it.
    pub value: Result<Value>,
    /// The ask, and its bucket's accounts and slots. A block that was being applied may be seen in part,
    /// as may all after [the horizon](Store::set_horizon).
    pub bucket: Option<(&'a Ask, &'a Gathered)>,
}

/// One count for a batch, so that threads do not share the version's for each key.
struct Held(Arc<Version>);

struct Job {
    tag: u32,
    version: Arc<Held>,
    priority: Priority,
    search: Search,
    /// Among the gatherings.
    gathering: Option<u32>,
}

/// A job that brings a whole bucket.
struct Gathering {
    ask: Ask,
    /// Taken as late as can be, so that it is still in the processor's cache.
    entries: Option<Gathered>,
    reads_left: usize,
    /// Of the first read to fail.
    result: Result<()>,
}

/// A job's use of a page.
struct Visit {
    job: u32,
    spot: Spot,
    prefixes: Prefixes,
}

/// A part's id, and a span of its file.
type PageName = (u64, Range<u64>);

struct Page {
    offset: u64,
    priority: Priority,
    visits: SmallVec<[Visit; 2]>,
}

/// The reads under way.
#[derive(Default)]
struct Pages {
    all: Slab<Page>,
    /// Only those that have not been submitted, so that it stays small and in the processor's cache.
    by_name: HashMap<PageName, usize>,
}

impl Pages {
    fn read(&mut self, ring: &mut Ring, job: &Job, visit: Visit) {
        let (part, priority) = (visit.spot.part(&job.version.0), job.priority);
        let span = part.span(&visit.prefixes);
        let (name, fresh) = ((part.summary.id, span.clone()), self.all.vacant_key());
        let at = self.by_name.entry(name).or_insert(fresh);
        match self.all.get_mut(*at) {
            // An urgent look-up must not wait in a slower queue.
            Some(page) if page.priority <= priority => page.visits.push(visit),
            _ => {
                *at = self.all.insert(Page {
                    offset: span.start,
                    priority,
                    visits: [visit].into_iter().collect(),
                });
                ring.push(&part.file().file, span.start, length(&span), priority, *at as u32);
            }
        }
    }

    fn submit(&mut self, ring: &mut Ring) {
        self.by_name.clear();
        ring.submit();
    }
}

/// It never blocks. The caller bounds its unanswered asks.
pub struct Lookups {
    shared: Arc<Shared>,
    ring: Ring,
    jobs: Slab<Job>,
    gatherings: Slab<Gathering>,
    pages: Pages,
    /// Pages that are about to be handed over.
    ended: Vec<u32>,
    /// Reads that are about to start.
    onward: Vec<Visit>,
    spare: Vec<Gathered>,
}

impl Store {
    /// Lets the bucket that comes with a key lack the other keys' writes after `block`. It then takes no
    /// read of the newer runs.
    pub fn set_horizon(&self, block: u64) {
        // A store would take the line from every reader's cache.
        if self.horizon() != block {
            self.shared().horizon.store(block, Relaxed);
        }
    }

    pub fn horizon(&self) -> u64 {
        self.shared().horizon.load(Relaxed)
    }

    pub fn lookups(&self) -> Lookups {
        let shared = self.shared().clone();
        let (jobs, gatherings, pages, ended, onward, spare) = Default::default();
        Lookups { ring: shared.disk.ring(), shared, jobs, gatherings, pages, ended, onward, spare }
    }
}

/// A bucket takes a read from each run that has some of it, where its key alone takes one. So as
/// the disk fills, the dearest buckets are left out, until [`crate::crowding`] has had the runs merged.
#[inline]
fn is_affordable(
    shared: &Shared,
    version: &Version,
    place: u64,
    reads: &[&Holder],
    load: impl Fn() -> f32,
) -> bool {
    if reads.len() > 1 {
        shared.crowding.charge(load(), place, reads.iter().map(|it| it.spot.run(version).id));
        let reads_max = match load() {
            ..0.8 => usize::MAX,
            ..0.85 => 3,
            ..0.9 => 2,
            _ => 1,
        };
        if reads.len() > reads_max {
            return false;
        }
    }
    let bytes = reads.iter().map(|it| length(&it.part.span(&it.prefixes)));
    !reads.is_empty() && bytes.sum::<usize>() <= BUCKET_BYTES_MAX
}

impl Lookups {
    /// Gives `known` the tag and value of each ask that memory can answer, and starts the others.
    pub fn start(&mut self, asks: &[Ask], mut known: impl FnMut(u32, Value)) {
        if asks.is_empty() {
            return;
        }
        let Self { shared, ring, jobs, gatherings, pages, onward, spare, .. } = self;
        let (held, horizon) = (Arc::new(Held(shared.version())), shared.horizon.load(Relaxed));
        let (version, load) = (&*held.0, LazyCell::new(|| shared.disk_load()));
        let (mut sought, mut covers) = (SmallVec::<[_; GROUP]>::new(), Covers::new());
        for asks in asks.chunks(GROUP) {
            sought.extend(asks.iter().map(|ask| Sought::new(&ask.key, ask.place, ask.bucket_bits)));
            survey(shared, version, &mut sought, &mut covers);
            for (ask @ &Ask { tag, priority, .. }, sought) in asks.iter().zip(sought.drain(..)) {
                let first = match sought.start(version, &covers) {
                    Ok(value) => {
                        known(tag, value);
                        continue;
                    }
                    Err(first) => first,
                };
                let (job, mut reads) = (jobs.vacant_key() as u32, Reads::new());
                let mut visit = |holder: &Holder, prefixes: Prefixes| {
                    holder.part.fences().prefetch(*prefixes.start());
                    onward.push(Visit { job, spot: holder.spot, prefixes });
                };
                sought.bucket_reads(version, &covers, horizon, &mut reads);
                let gathering =
                    is_affordable(shared, version, ask.place, &reads, || *load).then(|| {
                        reads.iter().for_each(|holder| visit(holder, holder.prefixes.clone()));
                        let mut entries = None;
                        if version.flushed.block < horizon {
                            let entries: &mut Gathered =
                                entries.insert(spare.pop().unwrap_or_default());
                            entries.add_buffers(version, sought.prefixes.clone());
                        }
                        let (ask, reads_left) = (*ask, reads.len());
                        gatherings.insert(Gathering { ask, entries, reads_left, result: Ok(()) })
                            as u32
                    });
                if gathering.is_none() {
                    visit(first, sought.key.prefix..=sought.key.prefix);
                }
                let search = Search::at(sought.key, first.spot);
                jobs.insert(Job { tag, version: held.clone(), priority, search, gathering });
            }
            onward.drain(..).for_each(|visit| pages.read(ring, &jobs[visit.job as usize], visit));
        }
        pages.submit(ring);
    }

    /// Answers the asks whose reads have ended.
    pub fn poll(&mut self, mut found: impl FnMut(Found)) {
        let Self { shared, ring, jobs, gatherings, pages, ended, onward, spare } = self;
        // The pages that were read meanwhile have pushed all this out of the processor's cache.
        ring.collect(|page| {
            prefetch(&pages.all[page as usize]);
            ended.push(page);
        });
        let visits = ended.iter().flat_map(|page| &pages.all[*page as usize].visits);
        let waiting = visits.map(|visit| &jobs[visit.job as usize]);
        waiting.clone().for_each(prefetch);
        waiting.filter_map(|job| job.gathering).for_each(|it| prefetch(&gatherings[it as usize]));
        ended.clear();
        ring.reap(|page, bytes| {
            let Page { offset, visits, .. } = pages.all.remove(page as usize);
            let bytes: Result<&[u8]> = bytes.map_err(Into::into);
            for Visit { job: at, spot, prefixes } in visits {
                let job = &mut jobs[at as usize];
                let (tag, version, bytes) = (job.tag, &*job.version.0, bytes.clone());
                let noticed = |error| shared.noticed(error);
                if let Some(number) = job.gathering.map(|it| it as usize) {
                    let Gathering { entries, reads_left, result, .. } = &mut gatherings[number];
                    let entries = entries.get_or_insert_with(|| spare.pop().unwrap_or_default());
                    let add = |it| entries.add_pages(version, spot, offset, it, &prefixes);
                    (*reads_left, *result) =
                        (*reads_left - 1, result.clone().and(bytes.and_then(add)));
                    if *reads_left > 0 {
                        continue;
                    }
                    let Gathering { ask, entries, result, .. } = gatherings.remove(number);
                    let mut entries = entries.expect("a page has come");
                    entries.settle();
                    let value = result.and_then(|()| entries.value(&ask.key));
                    let bucket = value.is_ok().then_some((&ask, &entries));
                    found(Found { tag, value: value.map_err(noticed), bucket });
                    entries.clear();
                    spare.push(entries);
                } else {
                    let value =
                        bytes.and_then(|it| job.search.look(spot.part(version), offset, it));
                    if let Ok(None) = value
                        && let Some(spot) = job.search.next(version)
                    {
                        onward.push(Visit { job: at, spot, prefixes });
                        continue;
                    }
                    let value = value.map(Option::unwrap_or_default).map_err(noticed);
                    found(Found { tag, value, bucket: None });
                }
                jobs.remove(at as usize);
            }
        });
        onward.drain(..).for_each(|visit| pages.read(ring, &jobs[visit.job as usize], visit));
        pages.submit(ring);
    }
}
