//! Builds a store from entries in any order, in bounded memory.
//!
//! Prefixes are uniform, so no merge is needed: writers deal records into bins by the top of the
//! prefix, and each bin is then sorted in memory and written straight into its part. A bin too
//! large for memory is dealt again first. The bins take about 1.4 times the finished store's space,
//! and give it back as it is written.

mod bin;

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{mem, thread};

use forewarn_disk::Disk;
use forewarn_types::wire::{DecodeError, Reader, Wire};
use forewarn_types::{Key, Value, prefetch};
use parking_lot::Mutex;

use self::bin::{Bin, Record, put_record};
use crate::entries::{ABSENT, Placed, decode_value};
use crate::manifest::Manifest;
use crate::run::{PartWriter, Plan, Run};
use crate::{Conflict, Error, Result, Salt, prefix, workers};

const BIN_BITS: u32 = 8;
const BINS: usize = 1 << BIN_BITS;

/// A part for each this many bytes of records, up to [`PARTS_MAX`]. Parts are written in parallel.
const PART_BYTES: usize = 16 << 20;
const PARTS_MAX: usize = 64;

/// Rather than sort on fewer threads than this, bins are dealt again.
const THREADS_MIN: usize = 8;

pub struct Importer {
    dir: PathBuf,
    salt: Salt,
    memory_bytes: usize,
    bins: Vec<Mutex<Bin>>,
}

/// One thread's way in. Dropping it hands over its last entries.
pub struct ImportWriter<'a> {
    importer: &'a Importer,
    /// For each bin, records gathered so that its lock is seldom taken.
    gathered: Vec<Vec<u8>>,
}

impl Importer {
    /// Starts a new store in `dir`. Its writers take 2 MiB each at most, on top of `memory_bytes`.
    pub fn new(dir: &Path, salt: Salt, memory_bytes: usize) -> Result<Self> {
        Manifest::prepare(dir)?;
        Manifest::default().remove_garbage(dir)?;
        let bins = (0..BINS).map(|_| Mutex::default()).collect();
        Ok(Self { dir: dir.into(), salt, memory_bytes, bins })
    }

    pub fn writer(&self) -> ImportWriter<'_> {
        ImportWriter { importer: self, gathered: vec![Vec::new(); BINS] }
    }

    /// Writes the store, and shows `visit` each of its entries. Returns each thread's tally.
    ///
    /// A key given one value twice keeps it. `resolve` reconciles two different values, which it
    /// folds in the order absent, slots, accounts, code; if it will not, the result is
    /// [`Error::Conflict`]. A key whose value ends up absent is left out.
    pub fn finish<S: Default + Send>(
        self,
        resolve: impl Fn(&Key, &Value, &Value) -> Option<Value> + Sync,
        visit: impl Fn(&mut S, &Key, &Value) + Sync,
    ) -> Result<Vec<S>> {
        let sizes = self.bins.iter().map(|bin| bin.lock().bytes());
        let (total, largest) = (sizes.clone().sum::<usize>(), sizes.max().unwrap_or(0));
        let part_count = (total / PART_BYTES).next_power_of_two().min(PARTS_MAX);
        // The rest is for the bins' tails, and eight bytes a record to sort by.
        let room = self.memory_bytes / 10 * 7;
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = (room / largest.max(1)).max(THREADS_MIN).min(cores).min(part_count);

        // What it writes stays in the page cache, where a modelled disk expects to find it.
        let disk = Disk::cached()?;
        let plan = Plan {
            stride: 1,
            disk: &disk,
            dir: &self.dir,
            chunk_bytes: self.tail_bytes(),
            filtered_keys: None,
        };
        let parts = Mutex::new(Vec::new());
        let tallies = workers::share(threads, part_count, |tally, part| {
            let mut sorter = Sorter {
                importer: &self,
                bin_bytes_max: (room / threads).clamp(self.tail_bytes(), u32::MAX as usize),
                records: Vec::new(),
                resolve: &resolve,
                visit: &mut |key, value| visit(tally, key, value),
                writer: PartWriter::new(plan, rand::random()),
            };
            for bin in self.bins.chunks(BINS / part_count).nth(part).expect("a part's bins") {
                sorter.write_bin(mem::take(&mut bin.lock()), 32 - BIN_BITS)?;
            }
            if let Some(part) = sorter.writer.finish()? {
                // Every node gets this file, so none could contradict it.
                crate::findable::check(&disk, &part, &self.salt, plan.chunk_bytes)?;
                part.file().open_to_sync(&disk)?.sync()?;
                parts.lock().push(part.summary);
            }
            Ok(())
        });
        let mut manifest = Manifest { salt: self.salt, ..Manifest::default() };
        let tallies = tallies.inspect_err(|_| drop(manifest.remove_garbage(&self.dir)))?;
        let mut parts = parts.into_inner();
        parts.sort_by_key(|part| part.first);
        if !parts.is_empty() {
            manifest.runs.push(Run { id: rand::random(), blocks: 0..=0, parts });
        }
        manifest.write_first(&disk, &self.dir)?;
        Ok(tallies)
    }

    /// What each bin keeps in memory.
    fn tail_bytes(&self) -> usize {
        (self.memory_bytes / 16 / BINS).clamp(4 << 10, 256 << 10)
    }
}

impl ImportWriter<'_> {
    const GATHERED_BYTES: usize = 7 << 10;

    #[inline]
    pub fn put(&mut self, key: &Key, value: &Value) -> Result<()> {
        let importer = self.importer;
        let prefix = prefix::prefix(importer.salt.place(key));
        let bin = (prefix >> (32 - BIN_BITS)) as usize;
        let records = &mut self.gathered[bin];
        put_record(records, prefix, key, value);
        if records.len() >= Self::GATHERED_BYTES {
            importer.bins[bin].lock().append(records, &importer.dir, importer.tail_bytes())?;
            records.clear();
        }
        Ok(())
    }
}

impl Drop for ImportWriter<'_> {
    fn drop(&mut self) {
        for (bin, records) in self.importer.bins.iter().zip(&self.gathered) {
            bin.lock().tail.extend_from_slice(records);
        }
    }
}

/// Turns consecutive bins into one part.
struct Sorter<'a> {
    importer: &'a Importer,
    bin_bytes_max: usize,
    records: Vec<u8>,
    resolve: &'a dyn Fn(&Key, &Value, &Value) -> Option<Value>,
    visit: &'a mut dyn FnMut(&Key, &Value),
    writer: PartWriter<'a>,
}

impl Sorter<'_> {
    /// The prefixes in `bin` differ only in their low `bits` bits.
    fn write_bin(&mut self, bin: Bin, bits: u32) -> Result<()> {
        let dir = &self.importer.dir;
        if bin.bytes() > self.bin_bytes_max && bits > 0 {
            let bins = bin.split(bits - 4, dir, self.importer.tail_bytes())?;
            return bins.into_iter().try_for_each(|bin| self.write_bin(bin, bits - 4));
        }
        let mut records = mem::take(&mut self.records);
        bin.load(&mut records, dir)?;

        // Each is a prefix and an offset.
        let (mut order, mut at) = (Vec::<u64>::new(), 0);
        while let Some(record) = Record::first(&records[at..]) {
            let offset = u32::try_from(at).expect("one prefix has under 4 GiB of records");
            order.push(u64::from(record.prefix) << 32 | u64::from(offset));
            at += record.bytes.len();
        }
        order.sort_unstable();

        let mut ahead = order.iter().skip(16);
        let mut group = Vec::new();
        for alike in order.chunk_by(|a, b| a >> 32 == b >> 32) {
            for &item in alike {
                if let Some(&later) = ahead.next() {
                    records[later as u32 as usize..].iter().step_by(64).take(2).for_each(prefetch);
                }
                let record = Record::first(&records[item as u32 as usize..]).expect("seen above");
                let mut reader = Reader::new(record.body());
                let key = Key::decode(&mut reader).map_err(self.damaged())?;
                let value = &record.body()[record.body().len() - reader.remaining()..];
                group.push((Placed::with_prefix(record.prefix, &key), value));
            }
            group.sort_unstable();
            group.dedup();
            group.chunk_by(|a, b| a.0 == b.0).try_for_each(|values| self.write_key(values))?;
            group.clear();
        }
        self.records = records;
        Ok(())
    }

    /// `values` are the distinct values of one key.
    fn write_key(&mut self, values: &[(Placed, &[u8])]) -> Result<()> {
        let (placed, mut bytes) = values[0];
        let (key, mut value) = (placed.key(), decode_value(bytes).map_err(self.damaged())?);
        let mut resolved = Vec::new();
        for (_, other) in &values[1..] {
            let other = decode_value(other).map_err(self.damaged())?;
            let Some(both) = (self.resolve)(&key, &value, &other) else {
                return Err(Error::Conflict(Arc::new(Conflict { key, values: [value, other] })));
            };
            value = both;
        }
        if values.len() > 1 {
            value.encode(&mut resolved);
            bytes = &resolved;
        }
        if bytes == ABSENT {
            return Ok(());
        }
        (self.visit)(&key, &value);
        self.writer.push(&placed, bytes)
    }

    fn damaged(&self) -> impl FnOnce(DecodeError) -> Error {
        Error::damaged(&self.importer.dir, 0)
    }
}
