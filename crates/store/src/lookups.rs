//! Looks up many keys at once for one thread, which also finishes their reads.
//!
//! A page never changes, so a batch's look-ups that need it share one read: the same key twice, the
//! fields of one struct, or a key and its bucket.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use alloy_primitives::map::HashMap;
use forewarn_disk::{Priority, Ring};
use forewarn_types::{Bucket, Key, Value, prefetch};
use slab::Slab;
use smallvec::SmallVec;

use crate::entries::Placed;
use crate::page::length;
use crate::prefix::{Prefixes, prefix, prefix_range};
use crate::read::{Gathered, Search, Spot, holders, prefetch_searches};
use crate::run::Run;
use crate::shared::{Shared, Version};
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
    pub bucket: Option<(&'a Ask, &'a [(Key, Value)])>,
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
    entries: Gathered,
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
    /// Searches that a filter misled, on their way to the next run.
    onward: Vec<Visit>,
    spare: Vec<Gathered>,
    live: Vec<(Key, Value)>,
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
        let (jobs, gatherings, pages, ended, onward, spare, live) = Default::default();
        Lookups {
            ring: shared.disk.ring(),
            shared,
            jobs,
            gatherings,
            pages,
            ended,
            onward,
            spare,
            live,
        }
    }
}

/// A bucket takes a read from each run that has some of it, where its key alone takes one. So as
/// the disk fills, the dearest buckets are left out, until [`crate::crowding`] has had the runs merged.
fn bucket_reads_max(load: f32) -> usize {
    match load {
        ..0.7 => usize::MAX,
        ..0.8 => 3,
        ..0.9 => 2,
        _ => 1,
    }
}

impl Lookups {
    /// Gives `known` the tag and value of each ask that memory can answer, and starts the others.
    pub fn start(&mut self, asks: &[Ask], mut known: impl FnMut(u32, Value)) {
        if asks.is_empty() {
            return;
        }
        let (held, mut load) = (Arc::new(Held(self.shared.version())), None);
        let version = &*held.0;
        for asks in asks.chunks(GROUP) {
            let keys = asks.iter().map(|ask| Placed::with_prefix(prefix(ask.place), &ask.key));
            let keys: SmallVec<[_; GROUP]> = keys.collect();
            prefetch_searches(&self.shared, version, &keys);
            for (ask, key) in asks.iter().zip(keys) {
                let (search, spot) = match Search::start(&self.shared, version, key) {
                    Ok(value) => {
                        known(ask.tag, value);
                        continue;
                    }
                    Err(begun) => begun,
                };
                let (tag, priority) = (ask.tag, ask.priority);
                let job = Job { tag, version: held.clone(), priority, search, gathering: None };
                let at = self.jobs.insert(job);
                if let Some(bits) = ask.bucket_bits.filter(|bits| *bits <= 32 && !key.is_code()) {
                    let load = *load.get_or_insert_with(|| self.shared.disk_load());
                    if self.start_bucket(at, ask, Bucket::of(ask.place, bits), load) {
                        continue;
                    }
                }
                let visit = Visit { job: at as u32, spot, prefixes: key.prefix..=key.prefix };
                self.pages.read(&mut self.ring, &self.jobs[at], visit);
            }
        }
        self.pages.submit(&mut self.ring);
    }

    /// False if it is too dear.
    fn start_bucket(&mut self, at: usize, ask: &Ask, bucket: Bucket, load: f32) -> bool {
        let job = &mut self.jobs[at];
        let (version, prefixes) =
            (&*job.version.0, prefix_range(bucket.number.into(), bucket.bits.into()));
        let (horizon, search) = (self.shared.horizon.load(Relaxed), &job.search);
        let oldest = version.runs.last().expect("the search has found a run");
        let through = oldest.overlaps(prefixes.clone()).next().filter(|it| it.1 == prefixes);
        let through = through.map_or(0, |(part, _)| part.through);
        let is_wanted = |number, run: &Run| {
            let is_printed = run.is_after(horizon) || through > horizon;
            let is_taken_in = *run.blocks.end() < through;
            run.id == oldest.id || !is_taken_in && (!is_printed || search.may_be_in(number, run))
        };
        let reads: SmallVec<[_; 8]> =
            holders(&self.shared, version, prefixes.clone(), is_wanted).collect();
        let runs = reads.iter().map(|(spot, _)| spot.run(version).id);
        self.shared.crowding.charge(load, ask.place, runs);
        let bytes = |(spot, some): &(Spot, Prefixes)| length(&spot.part(version).span(some));
        if !(1..=bucket_reads_max(load)).contains(&reads.len())
            || reads.iter().map(bytes).sum::<usize>() > BUCKET_BYTES_MAX
        {
            return false;
        }
        let mut entries = self.spare.pop().unwrap_or_default();
        entries.add_buffers(version, prefixes);
        let gathering = Gathering { ask: *ask, entries, reads_left: reads.len(), result: Ok(()) };
        job.gathering = Some(self.gatherings.insert(gathering) as u32);
        for (spot, prefixes) in reads {
            self.pages.read(&mut self.ring, job, Visit { job: at as u32, spot, prefixes });
        }
        true
    }

    /// Answers the asks whose reads have ended.
    pub fn poll(&mut self, mut found: impl FnMut(Found)) {
        let Self { shared, ring, jobs, gatherings, pages, ended, onward, spare, live } = self;
        // The pages that were read meanwhile have pushed all this out of the processor's cache.
        ring.collect(|page| {
            prefetch(&pages.all[page as usize]);
            ended.push(page);
        });
        for page in ended.drain(..).map(|page| &pages.all[page as usize]) {
            page.visits.iter().for_each(|visit| prefetch(&jobs[visit.job as usize]));
        }
        ring.reap(|page, bytes| {
            let Page { offset, visits, .. } = pages.all.remove(page as usize);
            let bytes: Result<&[u8]> = bytes.map_err(Into::into);
            for Visit { job: at, spot, prefixes } in visits {
                let job = &mut jobs[at as usize];
                let (tag, version, bytes) = (job.tag, &*job.version.0, bytes.clone());
                let noticed = |error| shared.noticed(error);
                if let Some(number) = job.gathering.map(|it| it as usize) {
                    let Gathering { entries, reads_left, result, .. } = &mut gatherings[number];
                    let add = |it| entries.add_pages(version, spot, offset, it, &prefixes);
                    (*reads_left, *result) =
                        (*reads_left - 1, result.clone().and(bytes.and_then(add)));
                    if *reads_left > 0 {
                        continue;
                    }
                    let Gathering { ask, mut entries, result, .. } = gatherings.remove(number);
                    entries.drain_live(live);
                    spare.push(entries);
                    let bucket = result.is_ok().then_some((&ask, &live[..]));
                    let entry = live.iter().find(|(key, _)| *key == ask.key);
                    let value = entry.map(|(_, value)| value.clone()).unwrap_or_default();
                    found(Found { tag, value: result.map(|()| value).map_err(noticed), bucket });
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
