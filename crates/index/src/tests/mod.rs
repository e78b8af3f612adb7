//! An index on a simulated volume, driven step by step, beside a made-up chain that says what it must answer.

mod answers;
mod archived;
mod costs;
mod losses;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;
use std::{io, iter};

use forewarn_disk::simulated::Memory;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::upkeep::Cutter;
use crate::{Chain, Check, Edge, Error, Index, Kind, Options, Order, Posted, Result};

const GENESIS: Edge = Edge { block: 0, link: 1 };
const DIR: &str = "/index";

struct Model {
    blocks: Vec<Posted>,
    period_bytes: u64,
    random: SmallRng,
    blocks_read: AtomicU64,
    is_away: AtomicBool,
    base: u64,
    hash_span: Duration,
}

impl Model {
    fn new(seed: u64, period_bytes: u64) -> Self {
        let (blocks, blocks_read, is_away, base, hash_span) = Default::default();
        Self {
            blocks,
            period_bytes,
            random: SmallRng::seed_from_u64(seed),
            blocks_read,
            is_away,
            base,
            hash_span,
        }
    }

    fn edge(&self, block: u64) -> Edge {
        block.checked_sub(1).map_or(GENESIS, |at| self.blocks[at as usize].edge)
    }

    fn head(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Each payment takes 100 bytes. A few accounts are in nearly every block, and most in one or two.
    fn grow(&mut self, blocks: u64, payments_max: u64) {
        for _ in 0..blocks {
            let (parent, random) = (self.edge(self.head()), &mut self.random);
            let (payments, mut tags) = (random.random_range(0..=payments_max), Vec::new());
            for _ in 0..payments {
                let account = random.random::<u64>() >> random.random_range(44..64);
                let account = SmallRng::seed_from_u64(account).random();
                tags.extend([Kind::Hash.tag(random.random()), Kind::Nonce.tag(random.random())]);
                tags.extend([Kind::Transfer.tag(account), Kind::Key.tag(account)]);
            }
            let time_ms = self.blocks.last().map_or(9, |it| it.time_ms) + random.random_range(0..5);
            let edge = Edge::new(parent.block + 1, random.random());
            self.blocks.push(Posted { parent, edge, time_ms, bytes: 10 + 100 * payments, tags });
        }
    }
}

impl Chain for Model {
    fn base(&self) -> u64 {
        self.base
    }

    fn read(&self, blocks: RangeInclusive<u64>) -> io::Result<Vec<Posted>> {
        if self.is_away.load(Relaxed) {
            return Err(io::ErrorKind::TimedOut.into());
        }
        assert!(*blocks.start() > self.base);
        self.blocks_read.fetch_add(1, Relaxed);
        Ok(vec![self.blocks[*blocks.start() as usize - 1].clone()])
    }

    fn period_bytes(&self, _: u64) -> u64 {
        self.period_bytes
    }

    fn keep(&self, _: u64) -> io::Result<bool> {
        Ok(true)
    }
}

struct Node {
    memory: Memory,
    index: Index,
    cutter: Cutter,
}

impl Node {
    fn new(model: &Model, memory_bytes: usize) -> Self {
        Self::open(Memory::new(0), model, 0, memory_bytes).unwrap()
    }

    fn open(memory: Memory, model: &Model, head: u64, memory_bytes: usize) -> io::Result<Self> {
        let Model { base, hash_span, .. } = *model;
        let options =
            Options { dir: DIR.into(), seed: 7, genesis: GENESIS, memory_bytes, base, hash_span };
        let index =
            Index::open(memory.disk(), options, model.edge(head), |it| Some(model.edge(it)));
        Ok(Self { memory, index: index?, cutter: Cutter::default() })
    }

    fn reopen(self, model: &Model, head: u64) -> Self {
        Self::open(self.memory, model, head, self.index.options.memory_bytes).unwrap()
    }

    /// Does all the work that is due.
    fn settle(&mut self, model: &Model) -> Result<()> {
        loop {
            self.index.flush_sealed(u64::MAX)?;
            if self.index.follow_base(model, &mut None)? {
                continue;
            }
            let worked = match self.index.summaries_wanted().first() {
                Some(job) => self.index.summarise(job).map(|()| true),
                None => self.index.step(model, &mut self.cutter),
            };
            match worked {
                Ok(true) | Err(Error::Lacking(_)) => {}
                ended => return ended.map(drop),
            }
        }
    }

    /// Adds the blocks that it lacks, and settles after each `batch`.
    fn follow(&mut self, model: &Model, batch: usize) -> Result<()> {
        for blocks in model.blocks[self.index.head() as usize..].chunks(batch) {
            blocks.iter().for_each(|block| self.index.add(block));
            self.settle(model)?;
        }
        self.settle(model)
    }

    fn files(&self, extension: &str) -> Vec<PathBuf> {
        let names = self.memory.disk().volume().list(DIR.as_ref()).unwrap();
        let paths = names.into_iter().map(|name| Path::new(DIR).join(name));
        paths.filter(|path| path.extension().is_some_and(|it| it == extension)).collect()
    }

    /// The bytes of its pieces, and then of its summaries.
    fn frozen(&self) -> Vec<Vec<u8>> {
        let (view, disk) = (self.index.view(), self.memory.disk());
        let pieces = (0..view.periods).map(|period| self.index.folder.piece(period));
        let summaries = view.summaries.iter().flatten().map(|it| it.path().into());
        pieces.chain(summaries).map(|path| disk.volume().read(&path).unwrap()).collect()
    }

    fn verify(&self, model: &Model) -> Result<()> {
        let (options, head) = (self.index.options.clone(), model.edge(model.head()));
        let mut check = Check::new(self.memory.disk(), options, head, |it| Some(model.edge(it)))?;
        model.blocks.iter().try_for_each(|it| check.expect(it.edge.block, Check::sum(it)))?;
        check.finish()
    }

    /// Asks about things at random, panics at a wrong answer, and counts the errors.
    fn refusals(&self, model: &Model, questions: u64) -> usize {
        let (index, mut refusals) = (&self.index, 0);
        let (head, mut random) = (index.head(), SmallRng::seed_from_u64(questions));
        let blocks = &model.blocks[..head as usize];
        for _ in 0..questions * u64::from(head > 0) {
            let block = &blocks[random.random_range(0..blocks.len())];
            let unknown = [Kind::Hash, Kind::Topic].map(|kind| kind.tag(random.random()));
            let tags = [&block.tags[..block.tags.len().min(8)], &unknown].concat();
            let tag = tags[random.random_range(0..tags.len())];
            let all = blocks.iter().filter(|it| it.tags.contains(&tag)).map(|it| it.edge.block);
            let all = Vec::from_iter(all);
            // An archive has no summaries of hashes.
            let far = if Kind::Hash.marks(tag) && model.base > 0 { 300 } else { 2 * head };
            let mut reach = || random.random_range(0..=far) >> random.random_range(0..8);
            let range = block.edge.block.saturating_sub(reach())..=block.edge.block + reach();
            let order = if random.random() { Order::Ascending } else { Order::Descending };
            let limit = [1, 5, usize::MAX][random.random_range(0..3)];
            let within = all.iter().copied().filter(|it| range.contains(it)).collect();
            let mut expected = order.arrange(within);
            expected.truncate(limit);

            let time_ms = block.time_ms + random.random_range(0..3);
            let first = blocks.partition_point(|it| it.time_ms < time_ms) as u64 + 1;
            let other = Edge::new(block.edge.block, random.random());
            let span = index.hash_span();
            let is_before_span = |block: &u64| {
                let age_ms =
                    blocks[head as usize - 1].time_ms - blocks[*block as usize - 1].time_ms;
                let is_old = u128::from(age_ms) > span.at_least.as_millis() && *block <= model.base;
                Kind::Hash.marks(tag) && span.is_complete && *block < span.first_block && is_old
            };
            let may_be_unknown = all.iter().all(is_before_span);
            let outcomes = [
                index.find(tag, range, order, limit).map(|it| assert_eq!(it, expected)),
                (index.find_any(tag, 1..=head, |it| Ok(Some(it))))
                    .map(|it| assert!(it.map_or(may_be_unknown, |it| all.contains(&it)))),
                index.holds(block.edge).map(|holds| assert!(holds)),
                index.holds(other).map(|holds| assert!(!holds)),
                (index.around(time_ms).map(RangeInclusive::into_inner))
                    .map(|(low, high)| assert!(low == first || low < first && high == head)),
            ];
            refusals += outcomes.iter().filter(|it| it.is_err()).count();
            assert!(may_be_unknown || !Kind::Hash.marks(tag) || index.may_have(tag));
        }
        refusals
    }
}

#[test]
fn any_bytes_open_or_fail_without_a_panic() {
    let mut random = SmallRng::seed_from_u64(1);
    for _ in 0..3000 {
        let length = random.random_range(0..400);
        let byte = || random.random::<u8>() >> random.random_range(0..8);
        crate::fuzzing::table(&Vec::from_iter(iter::repeat_with(byte).take(length)));
    }
}
