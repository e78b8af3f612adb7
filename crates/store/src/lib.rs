//! Committed state and the postings index, as immutable sorted runs.
#![allow(unused)]

mod error;
mod salt;

use std::ops::RangeInclusive;
use std::path::Path;

pub use error::{Conflict, Error, Result};
use forewarn_disk::{Disk, Priority};
use forewarn_types::{Key, Position, Value, Write};
pub use salt::{Salt, TagKind};

#[derive(Clone, Debug)]
pub struct Options {
    /// Write buffers, indexes, filters and merge buffers together.
    pub memory_bytes: usize,
    pub part_bytes: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self { memory_bytes: 340 << 20, part_bytes: 256 << 20 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Posting {
    pub tag: u64,
    pub block: u64,
}

/// Files that open as a store. All but the manifest, which comes last, have random names and never change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checkpoint {
    pub position: Position,
    /// Names and sizes.
    pub files: Vec<(String, u64)>,
}

impl Checkpoint {
    /// Lists the closed store in `dir`.
    pub fn read(dir: &Path) -> Result<Self> {
        todo!()
    }
    /// Makes `to` a copy of the closed store in `from`, by hard links.
    pub fn link(from: &Path, to: &Path) -> Result<Self> {
        todo!()
    }
}

#[derive(Clone)]
pub struct Store;

impl Store {
    /// Makes an empty store at the genesis.
    pub fn create(dir: &Path, salt: Salt) -> Result<()> {
        todo!()
    }
    pub fn open(dir: &Path, disk: Disk, options: Options) -> Result<Self> {
        todo!()
    }
    pub fn position(&self) -> Position {
        todo!()
    }
    pub fn flushed(&self) -> Position {
        todo!()
    }
    pub fn salt(&self) -> Salt {
        todo!()
    }
    pub fn place(&self, key: &Key) -> u64 {
        todo!()
    }
    pub fn tag(&self, kind: TagKind, bytes: &[u8]) -> u64 {
        todo!()
    }
    pub fn key_tag(&self, key: &Key) -> u64 {
        todo!()
    }
    /// On an error (a full disk) nothing was applied.
    pub fn apply(&self, position: Position, writes: &[Write], postings: &[Posting]) -> Result<()> {
        todo!()
    }
    pub fn get(
        &self,
        key: &Key,
        priority: Priority,
        done: impl FnOnce(Result<Value>) + Send + 'static,
    ) -> Option<Value> {
        todo!()
    }
    pub fn get_blocking(&self, key: &Key, priority: Priority) -> Result<Value> {
        todo!()
    }
    /// The live accounts and slots with `place >> (64 - bits) == prefix`; `bits` is at most 32. `done` may run on this thread.
    pub fn bucket(
        &self,
        prefix: u64,
        bits: u8,
        priority: Priority,
        done: impl FnOnce(Result<Vec<(Key, Value)>>) + Send + 'static,
    ) {
        todo!()
    }
    pub fn postings(
        &self,
        tag: u64,
        blocks: RangeInclusive<u64>,
        limit: usize,
    ) -> Result<Vec<u64>> {
        todo!()
    }
    pub fn forget_keys_before(&self, block: u64) {
        todo!()
    }
    pub fn keys_kept_from(&self) -> u64 {
        todo!()
    }
    pub fn flush(&self) -> Result<()> {
        todo!()
    }
    /// Flushes, and freezes the result.
    pub fn snapshot(&self) -> Result<Snapshot> {
        todo!()
    }
    /// Flushes, and hard-links the result into `dir`.
    pub fn checkpoint(&self, dir: &Path) -> Result<Checkpoint> {
        todo!()
    }
    pub fn on_damage(&self, alarm: impl Fn(&Error) + Send + Sync + 'static) {
        todo!()
    }
    pub fn memory_bytes(&self) -> usize {
        todo!()
    }
}

pub struct Snapshot;

impl Snapshot {
    pub fn position(&self) -> Position {
        todo!()
    }
    /// Visits every live entry on up to `threads` threads, each with a tally of its own.
    pub fn scan<S: Default + Send>(
        &self,
        threads: usize,
        visit: impl Fn(&mut S, &Key, &Value) + Sync,
    ) -> Result<Vec<S>> {
        todo!()
    }
    /// Checks what a scan does not read: postings, indexes and filters.
    pub fn check(&self, threads: usize) -> Result<()> {
        todo!()
    }
}

pub struct Importer;
pub struct ImportWriter<'a>(&'a Importer);

impl Importer {
    pub fn new(dir: &Path, salt: Salt, memory_bytes: usize) -> Result<Self> {
        todo!()
    }
    /// One for each thread. Dropping it hands its entries in.
    pub fn writer(&self) -> ImportWriter<'_> {
        todo!()
    }
    /// Writes the store. `resolve` reconciles two different values of one key, in any order; `None` fails with [`Error::Conflict`].
    pub fn finish<S: Default + Send>(
        self,
        resolve: impl Fn(&Key, &Value, &Value) -> Option<Value> + Sync,
        visit: impl Fn(&mut S, &Key, &Value) + Sync,
    ) -> Result<Vec<S>> {
        todo!()
    }
}

impl ImportWriter<'_> {
    pub fn put(&mut self, key: &Key, value: &Value) -> Result<()> {
        todo!()
    }
}
