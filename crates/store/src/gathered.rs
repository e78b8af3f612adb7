//! A bucket's accounts and slots, put together from buffers and runs. Values stay encoded, since a
//! witness only hashes most of them.

use std::ops::Range;

use forewarn_types::wire::Wire;
use forewarn_types::{Key, Value};

use crate::entries::{ABSENT, Placed, decode_value, visit_pages};
use crate::prefix::Prefixes;
use crate::read::Spot;
use crate::shared::Version;
use crate::{Error, Result};

#[derive(Default)]
pub struct Gathered {
    /// Each with the age of its source, and where it is in `values`.
    entries: Vec<(Key, u32, Range<u32>)>,
    values: Vec<u8>,
}

impl Gathered {
    #[inline]
    fn push(&mut self, key: &Placed, age: usize, value: &[u8]) {
        if !key.is_code() {
            let start = self.values.len() as u32;
            self.values.extend_from_slice(value);
            self.entries.push((key.key(), age as u32, start..self.values.len() as u32));
        }
    }

    pub(crate) fn add_buffers(&mut self, version: &Version, prefixes: Prefixes) {
        for (age, buffer) in version.buffers().enumerate() {
            buffer.range(prefixes.clone()).for_each(|(key, value)| self.push(key, age, value));
        }
    }

    pub(crate) fn add_pages(
        &mut self,
        version: &Version,
        spot: Spot,
        offset: u64,
        bytes: &[u8],
        prefixes: &Prefixes,
    ) -> Result<()> {
        let age = 1 + version.frozen.len() + spot.run as usize;
        visit_pages(spot.part(version).file(), offset, bytes, prefixes, |key, value| {
            self.push(key, age, value);
            Ok(())
        })
    }

    /// Keeps the newest value of each key.
    pub(crate) fn settle(&mut self) {
        if !self.entries.is_sorted_by(|a, b| a.1 == b.1) {
            self.entries.sort_unstable_by(|a, b| (&a.0, a.1).cmp(&(&b.0, b.1)));
            self.entries.dedup_by(|older, newer| older.0 == newer.0);
        }
    }

    pub(crate) fn clear(&mut self) {
        self.entries.clear();
        self.values.clear();
    }

    #[inline]
    fn bytes(&self, at: &Range<u32>) -> &[u8] {
        &self.values[at.start as usize..at.end as usize]
    }

    pub(crate) fn value(&self, key: &Key) -> Result<Value> {
        let entry = self.entries.iter().find(|it| it.0 == *key);
        entry.map_or(Ok(Value::Absent), |it| decode(self.bytes(&it.2)))
    }

    pub(crate) fn finish(&mut self) -> Result<Vec<(Key, Value)>> {
        self.settle();
        self.decoded()
    }

    /// The present entries, each with its value's `Wire` encoding.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        let all = self.entries.iter().map(|(key, _, at)| (key, self.bytes(at)));
        all.filter(|(_, value)| *value != ABSENT)
    }

    pub fn decoded(&self) -> Result<Vec<(Key, Value)>> {
        self.iter().map(|(key, value)| Ok((*key, decode(value)?))).collect()
    }
}

/// Its page had the right checksum, so it fails only if it was written wrongly.
fn decode(value: &[u8]) -> Result<Value> {
    decode_value(value).map_err(Error::Malformed)
}

/// For a simulated store.
impl FromIterator<(Key, Value)> for Gathered {
    fn from_iter<T: IntoIterator<Item = (Key, Value)>>(entries: T) -> Self {
        let mut all = Self::default();
        for (key, value) in entries {
            all.push(&Placed::with_prefix(0, &key), 0, &value.to_bytes());
        }
        all
    }
}
