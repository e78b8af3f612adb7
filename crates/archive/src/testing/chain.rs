//! A made-up log, with entries that are no blocks and blocks that were withdrawn.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use forewarn_block::Lattice;
use forewarn_cluster::archives::{ArchiveId, SealId, Summary};
use forewarn_types::{Entry, Key, LogId, Payload, Position, Value};

use crate::archive::digest;
use crate::seal::copies;
use crate::{Bounds, Logged, Result, Seal, Source, Stored, Summariser, period};

#[derive(Clone, Default)]
pub struct Chain {
    entries: Vec<Entry>,
    withdrawn: BTreeSet<u64>,
    /// Each with its index.
    periods: Vec<(Bounds, Bytes)>,
    /// From block 1.
    pub blocks: Vec<Bytes>,
}

fn noise(seed: usize, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    blake3::Hasher::new().update(&(seed as u64).to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes.into()
}

impl Chain {
    /// A period's index is as large as its blocks.
    pub fn new(periods: u64, blocks_per_period: u64, block_bytes: usize) -> Self {
        let mut chain = Self::default();
        for period in 0..periods {
            let first = chain.entries.len() as u64 + 1;
            let blocks = period * blocks_per_period + 1..=(period + 1) * blocks_per_period;
            for number in blocks.clone() {
                if number % 5 == 1 {
                    chain.push(Payload::NoOp);
                }
                if number % 7 == 3 {
                    let index = chain.push(Payload::Block { number, bytes: "withdrawn".into() });
                    chain.withdrawn.insert(index);
                    chain.push(Payload::Withdraw { kept: number - 1 });
                }
                let bytes = noise(chain.entries.len(), block_bytes + number as usize % 11);
                chain.push(Payload::Block { number, bytes: bytes.clone() });
                chain.blocks.push(bytes);
            }
            let index = noise(chain.entries.len(), blocks_per_period as usize * block_bytes);
            let last_hash = digest(chain.blocks.last().expect("a period has a block"));
            let (entries, index_bytes) = (first..=chain.entries.len() as u64, index.len() as u64);
            chain.periods.push((Bounds { entries, blocks, last_hash, index_bytes }, index));
        }
        chain
    }

    /// As while indexing fails.
    pub fn without_periods(self) -> Self {
        Self { periods: Vec::new(), ..self }
    }

    pub fn spoil_index(&mut self, period: u64) {
        let index = &mut self.periods[period as usize].1;
        *index = index.iter().map(|it| it ^ 1).collect();
    }

    /// After `block`. Each block adds its own bytes, as code.
    pub fn state(&self, block: u64) -> impl Iterator<Item = (Key, Value)> {
        let entry = |it: &Bytes| (Key::Code(digest(it).into()), Value::code(it.clone().into()));
        self.blocks[..block as usize].iter().map(entry)
    }

    /// What [`Source::scan`] does on a node that has applied `block`.
    pub fn scan_at(
        &self,
        block: u64,
        take: &mut dyn FnMut(&Key, &Value) -> Result<()>,
    ) -> Result<Stored> {
        self.state(block).try_for_each(|(key, value)| take(&key, &value))?;
        Ok(Stored { position: self.position(block), ..Stored::default() })
    }

    pub fn position(&self, block: u64) -> Position {
        let entry = self.entries.iter().rfind(|it| it.block_number() == Some(block));
        Position { index: entry.map_or(0, |it| it.id.index), block }
    }

    /// Its log ends with that entry.
    pub fn with_another_entry_after(&self, block: u64) -> Self {
        let (mut rival, last) = (self.clone(), self.position(block).index);
        rival.entries.truncate(last as usize);
        rival
            .entries
            .push(Entry { id: LogId { term: 99, index: last + 1 }, payload: Payload::NoOp });
        rival
    }

    fn push(&mut self, payload: Payload) -> u64 {
        let index = self.entries.len() as u64 + 1;
        self.entries.push(Entry { id: LogId { term: 1 + index / 100, index }, payload });
        index
    }

    /// Each period's seal, and its objects by their names in the archive of `cluster`.
    pub fn objects(&self, cluster: &str) -> Vec<(SealId, BTreeMap<String, Bytes>)> {
        let mut previous = None::<Seal>;
        let make = |period| {
            let mut all = Vec::new();
            let made = period::make(self, period, |name, bytes| {
                all.push((name, bytes));
                Ok(())
            });
            let seal = made.expect("the chain is whole").after(previous.as_ref());
            all.extend(copies(seal.id()).map(|name| (name, seal.encode())));
            let named = all
                .into_iter()
                .map(|(name, bytes)| (format!("{cluster}/{}", name.in_periods()), bytes));
            (previous.insert(seal).id(), named.collect())
        };
        (0..self.periods.len() as u64).map(make).collect()
    }
}

/// A shard is only its own description.
impl Summariser for Chain {
    fn describe(&self, Range { start, end }: Range<u64>) -> io::Result<Summary> {
        let link = self.bounds(end - 1)?.last_hash[0].into();
        Ok(Summary { periods: (start, end - 1), link, pages: 1000, ..Summary::default() })
    }

    fn make(&self, summary: &Summary, shard: u64, _: &[(Summary, Bytes)]) -> io::Result<Bytes> {
        Ok(format!("{summary:?} {shard}").into())
    }

    fn is_sound(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> bool {
        self.make(summary, shard, &[]).is_ok_and(|it| it == bytes)
    }

    fn is_complete(&self, _: &Summary, _: u64, _: &Bytes) -> io::Result<bool> {
        Ok(true)
    }

    fn bytes_without_keys(&self, period: u64) -> io::Result<u64> {
        Ok(self.bounds(period)?.index_bytes / 2)
    }

    fn is_kept(&self, _: ArchiveId, _: &Summary) -> bool {
        true
    }
}

impl Source for Chain {
    fn summariser(&self) -> Option<&dyn Summariser> {
        Some(self)
    }

    fn bounds(&self, period: u64) -> io::Result<Bounds> {
        Ok(self.periods.get(period as usize).ok_or(io::ErrorKind::NotFound)?.0.clone())
    }

    fn entries(&self, first: u64) -> io::Result<Vec<Entry>> {
        Ok(self.entries.iter().skip(first as usize - 1).take(9).cloned().collect())
    }

    fn scan(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        self.scan_at(self.blocks.len() as u64, take)
    }

    fn logged(&self, position: Position) -> io::Result<Logged> {
        let mut lattice = Lattice::default();
        self.state(position.block).for_each(|(key, value)| lattice.add(&key, &value));
        Ok(Logged { state_root: lattice.digest().0, ..Logged::default() })
    }

    fn is_withdrawn(&self, index: u64, _: u64) -> bool {
        self.withdrawn.contains(&index)
    }

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.periods[period as usize].1.slice(range.start as usize..range.end as usize))
    }
}
