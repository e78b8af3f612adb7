//! Reads of keys and buckets. None is older than the last `apply` before it began.

use std::ops::Range;
use std::sync::Arc;

use forewarn_disk::Priority;
use forewarn_types::{Key, Value};
use parking_lot::Mutex;

use crate::entries::{Placed, decode_value, visit_pages};
use crate::filter::Columns;
use crate::gathered::Gathered;
use crate::page::length;
use crate::prefix::{Prefixes, prefix_range};
use crate::run::{Part, Run};
use crate::shared::{Shared, Version};
use crate::{Result, Store};

pub(crate) fn buffered(bytes: &[u8]) -> Value {
    decode_value(bytes).expect("the buffer holds what it encoded")
}

/// A part of the entries, in some version.
#[derive(Clone, Copy)]
pub(crate) struct Spot {
    pub run: u32,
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

    /// One that has come as far as `spot`.
    #[inline]
    pub fn at(key: Placed, spot: Spot) -> Self {
        Self { key, columns: Columns::ALL, run: spot.run as usize + 1 }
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

/// A part that covers some wanted prefixes.
pub(crate) struct Holder<'a> {
    pub spot: Spot,
    pub part: &'a Part,
    pub prefixes: Prefixes,
}

impl Holder<'_> {
    #[inline]
    pub fn may_hold_any(&self) -> bool {
        self.part.filter.as_ref().is_none_or(|it| it.may_hold_any(&self.prefixes))
    }
}

/// Visits the parts that cover some of `prefixes`, newest first, but for those that the directory rules out.
#[inline(always)]
pub(crate) fn visit_covers<'a>(
    shared: &Shared,
    version: &'a Version,
    prefixes: &Prefixes,
    mut visit: impl FnMut(Holder<'a>),
) {
    let columns = shared.directory.columns(prefixes);
    for (number, run) in version.runs.iter().enumerate().filter(|it| it.1.is_among(columns)) {
        for (part, prefixes) in run.overlaps(prefixes.clone()) {
            visit(Holder { spot: Spot::of(number, run, part), part, prefixes });
        }
    }
}

/// The parts that may hold an entry with one of `prefixes`, newest first.
pub(crate) fn holders<'a>(
    shared: &Shared,
    version: &'a Version,
    prefixes: Prefixes,
) -> Vec<Holder<'a>> {
    let mut holders = Vec::new();
    visit_covers(shared, version, &prefixes, |it| holders.extend(it.may_hold_any().then_some(it)));
    holders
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
        let mut gathered = Gathered::default();
        gathered.add_buffers(&version, prefixes.clone());
        let reads = holders(self.shared(), &version, prefixes);
        if reads.is_empty() {
            return done(gathered.finish());
        }
        // The callback is taken by the last read, or the first to fail.
        let gathering = Arc::new(Mutex::new((gathered, reads.len(), Some(done))));
        for Holder { spot, part, prefixes: some } in reads {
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
                    done(added.and_then(|()| gathered.finish().map_err(|it| shared.noticed(it))));
                }
            });
        }
    }
}
