//! A node's own history, whose summaries have many shards though its periods are tiny.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use forewarn_archive::{Bounds, Logged, Result, Source, Stored, Summariser};
use forewarn_cluster::archives::{ArchiveId, Summary};
use forewarn_types::{Entry, Key, Position, Value, Version};

use crate::archiving::Own;

/// With the factor by which a summary's pages are overstated. They decide only how many shards it has.
pub struct Sharded<'a>(pub &'a Own, pub u64);

impl Summariser for Sharded<'_> {
    fn describe(&self, periods: Range<u64>) -> io::Result<Summary> {
        self.0.describe(periods).map(|it| Summary { pages: it.pages * self.1, ..it })
    }

    fn make(&self, of: &Summary, shard: u64, inputs: &[(Summary, Bytes)]) -> io::Result<Bytes> {
        self.0.make(of, shard, inputs)
    }

    fn is_sound(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> bool {
        self.0.is_sound(summary, shard, bytes)
    }

    fn is_complete(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> io::Result<bool> {
        self.0.is_complete(summary, shard, bytes)
    }

    fn bytes_without_keys(&self, period: u64) -> io::Result<u64> {
        self.0.bytes_without_keys(period)
    }

    fn is_kept(&self, archive: ArchiveId, summary: &Summary) -> bool {
        self.0.is_kept(archive, summary)
    }
}

impl Source for Sharded<'_> {
    fn summariser(&self) -> Option<&dyn Summariser> {
        Some(self)
    }

    fn bounds(&self, period: u64) -> io::Result<Bounds> {
        self.0.bounds(period)
    }

    fn entries(&self, first: u64) -> io::Result<Vec<Entry>> {
        self.0.entries(first)
    }

    fn is_withdrawn(&self, index: u64, number: u64) -> bool {
        self.0.is_withdrawn(index, number)
    }

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes> {
        self.0.index(period, range)
    }

    fn version_at(&self, block: u64) -> Version {
        self.0.version_at(block)
    }

    fn hash_of(&self, block: &[u8]) -> Option<[u8; 32]> {
        self.0.hash_of(block)
    }

    fn scan(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        self.0.scan(take)
    }

    fn logged(&self, position: Position) -> io::Result<Logged> {
        self.0.logged(position)
    }
}
