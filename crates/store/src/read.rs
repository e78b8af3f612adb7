//! Reads of keys and buckets. None is older than the last `apply` before it began.

use std::ops::Range;
use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_types::{Key, Value};
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::entries::{Entries, Placed, decode_value, visit_pages};
use crate::filter::Columns;
use crate::page::length;
use crate::prefix::{Prefixes, prefix_range};
use crate::run::{Part, Run};
use crate::shared::{Shared, Version};
use crate::{Result, Store};

fn buffered(bytes: &[u8]) -> Value {
    decode_value(bytes).expect("the buffer holds what it encoded")
}

/// A part of the entries, in some version.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    run: u32,
    part: u32,
}

impl Spot {
    #[inline]
    fn of(number: usize, run: &Run, part: &Part) -> Self {
        let part = run.parts.element_offset(part).expect("it is one of the run's");
        Self { run: number as u32, part: part as u32 }
    }

    #[inline]
    pub fn run(self, version: &Version) -> &Run {
        &version.runs[self.run as usize]
    }

    #[inline]
    pub fn part(self, version: &Version) -> &Part {
        &self.run(version).parts[self.part as usize]
    }
}

/// The search for one key in one version, from the newest run to the oldest.
pub(crate) struct Search {
    key: Placed,
    columns: Columns,
    /// The run to look in next.
    run: usize,
}

impl Search {
    /// The value if memory can tell, or else the search and where it reads first.
    #[inline]
    pub fn start(shared: &Shared, version: &Version, key: Placed) -> Result<Value, (Self, Spot)> {
        if let Some(value) = version.buffers().find_map(|buffer| buffer.get(&key)) {
            return Ok(buffered(value));
        }
        let columns = shared.directory.columns(&(key.prefix..=key.prefix));
        let mut search = Self { key, columns, run: 0 };
        search.next(version).map_or(Ok(Value::Absent), |spot| Err((search, spot)))
    }

    /// The next part that may hold the key.
    #[inline]
    pub fn next(&mut self, version: &Version) -> Option<Spot> {
        version.runs[self.run..].iter().find_map(|run| {
            self.run += 1;
            let part = run.is_among(self.columns).then(|| run.part_for(&self.key))??;
            Some(Spot::of(self.run - 1, run, part))
        })
    }

    /// Whether the run that it has stopped at, or a later one, may hold the key.
    #[inline]
    pub fn may_be_in(&self, number: usize, run: &Run) -> bool {
        number + 1 >= self.run && run.is_among(self.columns) && run.part_for(&self.key).is_some()
    }

    fn span(&self, part: &Part) -> Range<u64> {
        part.span(&(self.key.prefix..=self.key.prefix))
    }

    pub fn look(&self, part: &Part, offset: u64, bytes: &[u8]) -> Result<Option<Value>> {
        let (prefixes, mut found) = (self.key.prefix..=self.key.prefix, None);
        visit_pages(part.file(), offset, bytes, &prefixes, |key, value| {
            if *key == self.key {
                found = Some(decode_value(value)?);
            }
            Ok(())
        })?;
        Ok(found)
    }

    fn read_blocking(
        mut self,
        shared: &Shared,
        version: &Version,
        first: Spot,
        priority: Priority,
    ) -> Result<Value> {
        let mut next = Some(first);
        while let Some(spot) = next {
            let part = spot.part(version);
            let (file, span) = (&part.file().file, self.span(part));
            let bytes = shared.disk.read_blocking(file, span.start, length(&span), priority);
            let found = bytes.map_err(Into::into).and_then(|it| self.look(part, span.start, &it));
            if let Some(value) = found.map_err(|error| shared.noticed(error))? {
                return Ok(value);
            }
            next = self.next(version);
        }
        Ok(Value::Absent)
    }

    fn read(
        mut self,
        (shared, version): (&Arc<Shared>, Arc<Version>),
        spot: Spot,
        priority: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) {
        let (part, kept) = (spot.part(&version), shared.clone());
        let (file, span) = (part.file().file.clone(), self.span(part));
        shared.disk.read(&file, span.start, length(&span), priority, move |bytes| {
            let look = |bytes| self.look(spot.part(&version), span.start, bytes);
            match bytes.map_err(Into::into).and_then(look) {
                Ok(Some(value)) => done(Ok(value)),
                Ok(None) => match self.next(&version) {
                    Some(spot) => self.read((&kept, version), spot, priority, done),
                    None => done(Ok(Value::Absent)),
                },
                Err(error) => done(Err(kept.noticed(error))),
            }
        });
    }
}

/// A bucket's accounts and slots as they come in, each with the age of its source.
#[derive(Default)]
pub(crate) struct Gathered(Vec<(Placed, usize, Value)>);

impl Gathered {
    pub fn add_buffers(&mut self, version: &Version, prefixes: Prefixes) {
        for (age, buffer) in version.buffers().enumerate() {
            let wanted = buffer.range(prefixes.clone()).filter(|(key, _)| !key.is_code());
            self.0.extend(wanted.map(|(key, value)| (*key, age, buffered(value))));
        }
    }

    pub fn add_pages(
        &mut self,
        version: &Version,
        spot: Spot,
        offset: u64,
        bytes: &[u8],
        prefixes: &Prefixes,
    ) -> Result<()> {
        let age = 1 + version.frozen.len() + spot.run as usize;
        visit_pages(spot.part(version).file(), offset, bytes, prefixes, |key, value| {
            if !key.is_code() {
                self.0.push((*key, age, decode_value(value)?));
            }
            Ok(())
        })
    }

    /// Fills `live` with the newest value of each key, unless it is absent.
    pub fn drain_live(&mut self, live: &mut Vec<(Key, Value)>) {
        self.0.sort_unstable_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
        self.0.dedup_by(|older, newer| older.0 == newer.0);
        let present = self.0.drain(..).filter(|(_, _, value)| !value.is_absent());
        live.clear();
        live.extend(present.map(|(key, _, value)| (key.key(), value)));
    }
}

/// The parts that may hold an entry with one of `prefixes`, newest first, and which of them.
pub(crate) fn holders<'a, F: Fn(usize, &Run) -> bool>(
    shared: &Shared,
    version: &'a Version,
    prefixes: Prefixes,
    is_wanted: F,
) -> impl Iterator<Item = (Spot, Prefixes)> + use<'a, F> {
    let columns = shared.directory.columns(&prefixes);
    let runs = version.runs.iter().enumerate();
    let runs = runs.filter(move |(number, run)| is_wanted(*number, run) && run.is_among(columns));
    runs.flat_map(move |(number, run)| {
        run.overlaps(prefixes.clone())
            .filter(|(part, some)| part.filter.as_ref().is_none_or(|it| it.may_hold_any(some)))
            .map(move |(part, some)| (Spot::of(number, run, part), some))
    })
}

/// Brings what a [`Search`] will look at into the processor's cache, for a few dozen keys.
/// Buffers, filters and indexes are all far larger than it, and this way their misses overlap.
pub(crate) fn prefetch_searches(shared: &Shared, version: &Version, keys: &[Placed]) {
    let runs = &version.runs;
    for key in keys {
        shared.directory.prefetch(key.prefix);
        version.buffers().for_each(|buffer| buffer.prefetch_head(key));
        // The oldest run is the largest, and has most of the keys that the cache lacks.
        let oldest = runs.last().and_then(|run| run.overlaps(key.prefix..=key.prefix).next());
        oldest.inspect(|(part, _)| part.fences().prefetch(&part.prefixes(), key.prefix));
    }
    let mut probes = SmallVec::<[_; 128]>::new();
    for key in keys {
        version.buffers().for_each(|buffer| buffer.prefetch_chain(key));
        let (probe, prefixes) = (Entries::probe(key), key.prefix..=key.prefix);
        let columns = shared.directory.columns(&prefixes);
        for run in runs.iter().filter(|run| run.is_among(columns)) {
            let part = run.overlaps(prefixes.clone()).next();
            if let Some(filter) = part.and_then(|(part, _)| part.filter.as_deref()) {
                filter.prefetch_first(probe);
                probes.push((filter, probe));
            }
        }
    }
    probes.iter().for_each(|(filter, probe)| filter.prefetch_second(*probe));
}

impl Store {
    /// Returns the value if memory can tell, and then never calls `done`. Otherwise `done` gets
    /// it on a disk thread, nearly always after one read. [`Self::lookups`] is cheaper for many.
    ///
    /// Either way it is the value as of the call, whatever is applied while the read is under way.
    pub fn get(
        &self,
        key: &Key,
        priority: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value> {
        let (shared, version) = (self.shared(), self.shared().version());
        let started = Search::start(shared, &version, Placed::new(&shared.salt, key));
        started.map_err(|(search, spot)| search.read((shared, version), spot, priority, done)).ok()
    }

    pub fn get_blocking(&self, key: &Key, priority: Priority) -> Result<Value> {
        self.get_noting_reads(key, priority).map(|(value, _)| value)
    }

    /// [`Self::get_blocking`], and whether it took the disk.
    pub fn get_noting_reads(&self, key: &Key, priority: Priority) -> Result<(Value, bool)> {
        let (shared, version) = (self.shared(), self.shared().version());
        match Search::start(shared, &version, Placed::new(&shared.salt, key)) {
            Ok(value) => Ok((value, false)),
            Err((search, spot)) => {
                Ok((search.read_blocking(shared, &version, spot, priority)?, true))
            }
        }
    }

    /// Gives `done` the accounts and slots whose place has `prefix` as its top `bits` bits, of
    /// which there may be 32 at most.
    ///
    /// It costs one read for each run that has some of the bucket, all at once. With none, `done`
    /// runs on this thread. A block being applied meanwhile may be seen in part.
    pub fn bucket(
        &self,
        prefix: u64,
        bits: u8,
        priority: Priority,
        done: impl FnOnce(Result<Vec<(Key, Value)>>) + Send + 'static,
    ) {
        assert!(bits <= 32 && prefix >> bits == 0, "{prefix} is no bucket of {bits} bits");
        let (version, prefixes) = (self.shared().version(), prefix_range(prefix, bits.into()));
        let live = |gathered: &mut Gathered| {
            let mut live = Vec::new();
            gathered.drain_live(&mut live);
            live
        };
        let mut gathered = Gathered::default();
        gathered.add_buffers(&version, prefixes.clone());
        let reads: Vec<_> = holders(self.shared(), &version, prefixes, |_, _| true).collect();
        if reads.is_empty() {
            return done(Ok(live(&mut gathered)));
        }
        // The callback is taken by the last read, or the first to fail.
        let gathering = Arc::new(Mutex::new((gathered, reads.len(), Some(done))));
        for (spot, some) in reads {
            let part = spot.part(&version);
            let (span, file) = (part.span(&some), &part.file().file);
            let (version, shared, gathering) =
                (version.clone(), self.shared().clone(), gathering.clone());
            self.shared().disk.read(file, span.start, length(&span), priority, move |bytes| {
                let (gathered, reads_left, done) = &mut *gathering.lock();
                let add = |bytes| gathered.add_pages(&version, spot, span.start, bytes, &some);
                let added =
                    bytes.map_err(Into::into).and_then(add).map_err(|it| shared.noticed(it));
                *reads_left -= 1;
                if let Some(done) = done.take_if(|_| added.is_err() || *reads_left == 0) {
                    done(added.map(|()| live(gathered)));
                }
            });
        }
    }
}
