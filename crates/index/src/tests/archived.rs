//! Nodes whose logs have a base, beside an archive in memory that counts its requests.

mod omissions;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_cluster::archives::{Batch, SealId, Shards, Summaries, Summary, Work};
use forewarn_disk::simulated::Tearing;
use parking_lot::Mutex;

use super::*;
use crate::{Archive, Pages};

const MEMORY: usize = 40 << 10;
/// The log that a node keeps.
const WINDOW_BLOCKS: u64 = 60;

/// Its periods, and its number.
type ShardName = ((u64, u64), u64);

#[derive(Default)]
struct Shelf {
    /// Each with its last block.
    pieces: Mutex<Vec<(u64, Bytes)>>,
    summaries: Mutex<Summaries>,
    /// Given once in their place.
    stale: Mutex<Option<Vec<Shards>>>,
    shards: Mutex<BTreeMap<ShardName, Bytes>>,
    lost: Mutex<Vec<u64>>,
    thinned: AtomicU64,
    /// Other versions of shards. Each request gets either, by lot.
    twins: Mutex<BTreeMap<ShardName, Bytes>>,
    line: Arc<Line>,
}

#[derive(Default)]
struct Line {
    requests: AtomicU64,
    is_away: AtomicBool,
    needs_leave: AtomicBool,
}

/// With its versions.
struct Object(Arc<Line>, Vec<Bytes>);

impl Line {
    fn reach(&self) -> io::Result<()> {
        self.needs_leave.load(Relaxed).then(crate::Leave::check).transpose()?;
        if self.is_away.load(Relaxed) { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl Pages for Object {
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> io::Result<Bytes> {
        self.0.reach()?;
        let lot = SmallRng::seed_from_u64(self.0.requests.fetch_add(1, Relaxed)).random::<u8>();
        let version = self.1.iter().cycle().nth(lot.into());
        let read = version.ok_or(io::ErrorKind::NotFound)?.read(bytes, is_sound)?;
        if is_sound(&read) { Ok(read) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

impl Archive for Shelf {
    fn tip(&self) -> Option<SealId> {
        let pieces = self.pieces.lock();
        let last_block = pieces.last()?.0;
        Some(SealId { period: pieces.len() as u64 - 1, last_block, digest: [0; 32] })
    }

    fn thinned(&self) -> u64 {
        self.thinned.load(Relaxed)
    }

    fn lost(&self) -> Vec<u64> {
        self.lost.lock().clone()
    }

    fn period_of(&self, block: u64) -> io::Result<u64> {
        self.line.reach().map(|()| self.pieces.lock().partition_point(|it| it.0 < block) as u64)
    }

    fn piece(&self, period: u64) -> io::Result<(Vec<u8>, Arc<dyn Pages>)> {
        self.line.reach()?;
        let bytes = self.pieces.lock()[period as usize].1.clone();
        Ok((bytes[..4096].into(), Arc::new(Object(self.line.clone(), vec![bytes]))))
    }

    fn summaries(&self) -> Vec<Shards> {
        self.stale.lock().take().unwrap_or_else(|| self.summaries.lock().all.clone())
    }

    fn shard(&self, summary: &Summary, number: u64) -> Arc<dyn Pages> {
        let both = [&self.shards, &self.twins].into_iter();
        let versions = both.filter_map(|it| it.lock().get(&(summary.periods, number)).cloned());
        Arc::new(Object(self.line.clone(), versions.collect()))
    }
}

impl Shelf {
    fn take(&self) -> u64 {
        self.line.requests.swap(0, Relaxed)
    }

    /// Stores the node's new pieces, and does all the work on summaries that this calls for.
    fn fill(&self, node: &Node) {
        let (index, stored) = (&node.index, self.pieces.lock().len() as u64);
        for period in (stored..index.periods()).map(|it| index.period(it).unwrap().unwrap()) {
            let bytes = node.memory.disk().volume().read(&period.path).unwrap();
            self.pieces.lock().push((*period.blocks.end(), bytes.into()));
        }
        loop {
            let state = self.summaries.lock().clone();
            let (summary, shards) = match state.next(index.periods()) {
                None => return,
                Some(Work::Begin(periods)) => {
                    // As if they were large enough for two shards.
                    let summary = Summary { pages: 3000, ..index.describe(periods).unwrap() };
                    (summary, summary.batch_from(0))
                }
                Some(Work::Make(summary, shards) | Work::Delete(summary, shards)) => {
                    (summary, shards)
                }
            };
            let is_old = state.merged.iter().any(|it| it.summary == summary);
            for number in shards.clone() {
                if is_old {
                    self.shards.lock().remove(&(summary.periods, number)).unwrap();
                    continue;
                }
                let shard = |it: Summary| {
                    (
                        it,
                        self.shards.lock()[&(it.periods, number >> (summary.bits() - it.bits()))]
                            .clone(),
                    )
                };
                let inputs = Vec::from_iter(state.inputs(&summary.range()).into_iter().map(shard));
                let bytes = index.make_shard(&summary, number, &inputs).unwrap();
                self.shards.lock().insert((summary.periods, number), bytes);
            }
            let batch = Batch { shards: Shards { summary, done: shards.end }, digest: [0; 32] };
            let reports = if is_old { 1 } else { 2 };
            (0..reports).for_each(|by| {
                self.summaries.lock().note(by.into(), batch, false, index.periods())
            });
        }
    }

    fn open(self: &Arc<Self>, memory: Memory, model: &Model) -> Node {
        let node = Node::open(memory, model, model.head(), MEMORY).unwrap();
        node.index.set_archive(self.clone());
        node
    }

    fn grow(&self, model: &mut Model, node: &mut Node, periods: u64) {
        while node.index.periods() < periods {
            model.grow(20, 10);
            node.follow(model, 20).unwrap();
            self.fill(node);
            model.base = node.index.frozen_block().saturating_sub(WINDOW_BLOCKS);
        }
        node.index.flush_through(model.head()).unwrap();
        node.settle(model).unwrap();
    }
}

/// A period has some 20 blocks and lasts 40 ms, so the span is about 50 periods.
fn grown(seed: u64, periods: u64) -> (Model, Node, Arc<Shelf>) {
    let mut model = Model { hash_span: Duration::from_secs(2), ..Model::new(seed, 10_000) };
    let shelf = Arc::<Shelf>::default();
    let mut node = shelf.open(Memory::new(0), &model);
    shelf.grow(&mut model, &mut node, periods);
    (model, node, shelf)
}

impl Node {
    fn bytes(&self) -> usize {
        let pieces = (0..self.index.periods()).map(|it| self.index.folder.piece(it));
        let files = pieces.chain(self.files("hashes")).chain(self.files("tags"));
        files.flat_map(|it| self.memory.disk().volume().read(&it)).map(|it| it.len()).sum()
    }

    fn block_with(&self, tag: u64) -> Result<Option<u64>> {
        self.index.find_any(tag, 1..=u64::MAX, |it| Ok(Some(it)))
    }

    fn unknown_hashes_refused(&self) -> usize {
        let mut random = SmallRng::seed_from_u64(u64::MAX);
        let answers = (0..200).map(|_| self.block_with(Kind::Hash.tag(random.random())));
        answers.filter(|it| it.as_ref().inspect(|it| assert!(it.is_none())).is_err()).count()
    }
}

#[test]
fn ten_times_the_history_takes_no_more_room_and_few_requests() {
    let (mut model, mut node, shelf) = grown(1, 70);
    let mut most_bytes = Vec::new();
    for periods in [110, 1110] {
        let sizes = (periods - 40..=periods).map(|periods| {
            shelf.grow(&mut model, &mut node, periods);
            node.bytes()
        });
        most_bytes.push(sizes.max().unwrap());
        assert_eq!(node.refusals(&model, 300), 0);

        shelf.take();
        assert_eq!((node.unknown_hashes_refused(), shelf.take()), (0, 0));
        let span = node.index.hash_span();
        assert!(span.is_complete && span.first_block > 1);
        let paid = model.blocks.iter().filter(|it| !it.tags.is_empty()).step_by(7);
        for Posted { edge, tags, .. } in paid {
            // One for each summary, and one for the piece, whose leaves here are all in its root.
            assert_eq!(node.block_with(tags[1]).unwrap(), Some(edge.block));
            assert!(shelf.take() <= 4 + 1);
            let found = node.block_with(tags[0]).unwrap();
            assert_eq!(found, (edge.block >= span.first_block).then_some(edge.block));
            assert!(shelf.take() <= 1);
        }
        let unused = node.index.find(Kind::Transfer.tag(7), 1..=u64::MAX, Order::Descending, 9);
        assert!(unused.unwrap().is_empty() && shelf.take() <= 2 * 4);
    }
    assert!(most_bytes[1] * 10 <= most_bytes[0] * 12, "{most_bytes:?}");
    assert_eq!(shelf.summaries().len(), 4);
}

#[test]
fn a_search_by_time_goes_on_if_its_summary_has_just_been_merged_away() {
    let (mut model, mut node, shelf) = grown(2, 100);
    let before = shelf.summaries();
    shelf.grow(&mut model, &mut node, 1100);
    assert!(shelf.shards.lock().keys().all(|it| it.0 != before[0].summary.periods));
    *shelf.stale.lock() = Some(before);
    let time_ms = model.blocks[5].time_ms;
    let first = model.blocks.partition_point(|it| it.time_ms < time_ms) as u64 + 1;
    assert!(node.index.around(time_ms).unwrap().contains(&first));
}

#[test]
fn without_the_archive_only_what_needs_it_fails() {
    let (mut model, node, shelf) = grown(2, 150);
    shelf.line.is_away.store(true, Relaxed);
    let mut node = shelf.open(node.memory, &model);
    assert_eq!((node.unknown_hashes_refused(), node.index.lacking()), (0, 0));
    assert!(node.refusals(&model, 300) > 300);
    // The cluster may also forget an archive, or have an empty one put in its place.
    let pieces = std::mem::take(&mut *shelf.pieces.lock());
    let _ = node.index.follow_base(&model, &mut None);
    assert_eq!((node.unknown_hashes_refused(), node.index.lacking()), (0, 0));
    *shelf.pieces.lock() = pieces;
    model.grow(400, 10);
    model.blocks[node.index.head() as usize..].iter().for_each(|it| node.index.add(it));
    node.index.flush_through(model.head()).unwrap();
    while node.index.step(&model, &mut node.cutter).unwrap() {}
    assert!(node.index.periods() > 160);
    for Posted { edge, tags, time_ms, .. } in &model.blocks[model.base as usize..] {
        assert!(node.index.holds(*edge).unwrap() && node.index.around(*time_ms).is_ok());
        for &tag in tags.iter().take(4) {
            let found = node.index.find(tag, edge.block..=u64::MAX, Order::Ascending, 1);
            assert_eq!(found.unwrap(), [edge.block]);
            assert!(node.block_with(tag).unwrap() >= Some(edge.block));
        }
    }
}

#[test]
fn a_new_node_fetches_what_its_log_cannot_give_and_says_none_only_after_that() {
    let (mut model, mut old, shelf) = grown(3, 150);
    let (frozen, first) = (old.index.periods(), old.index.first_period());
    model.grow(100, 10);
    old.follow(&model, 100).unwrap();
    for seed in 0..12 {
        let memory = Memory::new(seed);
        let mut node = shelf.open(memory.clone(), &model);
        assert_eq!(node.unknown_hashes_refused(), 200);
        assert!(!node.index.hash_span().is_complete);
        let mut random = SmallRng::seed_from_u64(seed);
        for _ in 0..seed {
            memory.kill_after(random.random_range(0..200));
            let _ = node.settle(&model);
            memory.cut_power(Tearing::Unordered);
            memory.restart();
            node = shelf.open(memory.clone(), &model);
            node.refusals(&model, 50);
        }
        node.settle(&model).unwrap();
        assert_eq!((node.refusals(&model, 300), node.index.lacking()), (0, 0), "seed {seed}");
        shelf.take();
        assert_eq!((node.unknown_hashes_refused(), shelf.take()), (0, 0));
        let periods =
            |it: &Node| Vec::from_iter((first..frozen + 9).map(|at| it.index.period(at).unwrap()));
        assert_eq!(periods(&node), periods(&old));
    }
}

#[test]
fn a_lost_piece_is_fetched_and_a_longer_span_or_log_is_filled() {
    let (mut model, mut node, shelf) = grown(4, 150);
    let lost = node.index.period(node.index.first_period() + 1).unwrap().unwrap();
    node.memory.disk().volume().remove_file(&lost.path).unwrap();
    node.index.patrol(&mut Default::default());
    assert!(node.index.lacking() > 0);
    node.refusals(&model, 300);
    node.settle(&model).unwrap();
    assert_eq!(node.index.period(node.index.first_period() + 1).unwrap(), Some(lost));

    for (span_s, base) in [(4, model.base), (4, 300), (100, 300), (100, 0)] {
        (model.hash_span, model.base) = (Duration::from_secs(span_s), base);
        node = shelf.open(node.memory, &model);
        node.index.scrub(0, drop);
        node.settle(&model).unwrap();
        assert_eq!((node.refusals(&model, 300), node.index.lacking()), (0, 0));
        assert!(node.index.view().floor.1.block <= base);
    }
    assert_eq!((node.index.hash_span().first_block, model.blocks_read.load(Relaxed)), (1, 0));
}

#[test]
fn a_bad_page_of_a_summary_costs_only_its_own_tags() {
    let (mut model, mut node, shelf) = grown(5, 8);
    model.hash_span = Duration::MAX;
    node = shelf.open(node.memory, &model);
    shelf.grow(&mut model, &mut node, 230);
    let table = |node: &Node| node.index.view().summaries[0][0].clone();
    let bytes = |node: &Node| node.memory.disk().volume().read(table(node).path()).unwrap();
    let (sound, pages) = (bytes(&node), table(&node).header.pages);
    for page in 1..pages {
        node.memory.flip_bit(table(&node).path(), 4096 * page + 9);
        node.index.scrub(0, drop);
        assert!(node.unknown_hashes_refused() < 50, "page {page} of {pages}");
        node.refusals(&model, 100);
        node.settle(&model).unwrap();
        assert!(bytes(&node) == sound, "page {page}");
    }
}

#[test]
fn a_damaged_shard_fails_only_its_own_tags_and_is_the_same_from_the_pieces() {
    let (model, node, shelf) = grown(6, 150);
    let summary =
        shelf.summaries().iter().map(|it| it.summary).max_by_key(Summary::length).unwrap();
    for number in [0, 5, summary.shards() - 1] {
        let sound = shelf.shards.lock()[&(summary.periods, number)].clone();
        assert!(node.index.make_shard(&summary, number, &[]).unwrap() == sound);
        let other = shelf.shards.lock()[&(summary.periods, 1)].clone();
        assert!(node.index.is_shard(&summary, number, &sound));
        assert!(!node.index.is_shard(&summary, number, &other));
        shelf.shards.lock().insert((summary.periods, number), other);
        for Posted { edge, tags, .. } in model.blocks.iter().filter(|it| !it.tags.is_empty()) {
            match node.block_with(tags[1]) {
                Ok(found) => assert_eq!(found, Some(edge.block)),
                Err(_) => assert_eq!(crate::shards::shard_of(&summary, tags[1]), number),
            }
        }
        node.refusals(&model, 300);
        shelf.shards.lock().insert((summary.periods, number), sound);
    }
}

#[test]
fn a_period_that_summaries_leave_out_as_lost_is_never_passed_over() {
    let (mut model, mut node, shelf) = grown(7, 5);
    let blocks = node.index.period(3).unwrap().unwrap().blocks;
    shelf.lost.lock().push(3);
    shelf.grow(&mut model, &mut node, 150);
    assert_eq!(node.refusals(&model, 300), 0);
    shelf.pieces.lock()[3].1.truncate(4096);
    for Posted { edge, tags, .. } in model.blocks.iter().filter(|it| !it.tags.is_empty()) {
        let expected = (!blocks.contains(&edge.block)).then_some(Some(edge.block));
        assert_eq!(node.block_with(tags[1]).ok(), expected);
    }
    assert!(node.refusals(&model, 300) > 0);
}

#[test]
fn a_step_from_the_newest_block_needs_no_archive() {
    let (model, _, shelf) = grown(12, 150);
    let mut node = shelf.open(Memory::new(1), &model);
    node.settle(&model).unwrap();
    shelf.line.is_away.store(true, Relaxed);
    let (index, all) = (&node.index, 1..=model.head());
    let find = |blocks| index.find(Kind::Transfer.tag(7), blocks, Order::Descending, 9);
    let step = index.reach(all.clone(), Order::Descending);
    assert!(find(all.clone()).is_err() && find(step.clone()).unwrap().is_empty());
    assert!(*step.start() <= model.base + 1 && *step.end() == model.head());
    assert_eq!(index.reach(all, Order::Ascending), 1..=step.start() - 1);
}

#[test]
fn a_new_node_finds_every_hash_but_those_of_lost_periods() {
    let (model, _, shelf) = grown(13, 150);
    let (lost, sound) = ([104, 111, 112], shelf.pieces.lock().clone());
    // The loss of 120 left its piece whole.
    *shelf.lost.lock() = [&lost[..], &[120]].concat();
    lost.iter().for_each(|it| shelf.pieces.lock()[*it as usize].1.truncate(4096));
    let settle = |node: &mut Node| assert!((0..=lost.len()).any(|_| node.settle(&model).is_ok()));
    let mut node = shelf.open(Memory::new(1), &model);
    for _ in 0..2 {
        settle(&mut node);
        assert_eq!((node.index.lacking(), node.unknown_hashes_refused()), (0, 200));
        let paid = model.blocks[sound[101].0 as usize..].iter().filter(|it| !it.tags.is_empty());
        for Posted { edge, tags, .. } in paid {
            let period = shelf.period_of(edge.block).unwrap();
            let expected = (!lost.contains(&period)).then_some(Some(edge.block));
            assert_eq!(node.block_with(tags[0]).ok(), expected);
        }
        node = shelf.open(node.memory, &model);
    }
    // Past a lost period, a search must still say that it could go on with leave.
    shelf.line.needs_leave.store(true, Relaxed);
    let old = model.blocks[sound[101].0 as usize..].iter().find(|it| !it.tags.is_empty()).unwrap();
    let refusal = node.block_with(old.tags[0]).unwrap_err();
    assert!(matches!(refusal, Error::Archive(it) if it.kind() == io::ErrorKind::WouldBlock));
    shelf.line.needs_leave.store(false, Relaxed);
    *shelf.pieces.lock() = sound;
    node.settle(&model).unwrap();
    assert_eq!((node.unknown_hashes_refused(), node.refusals(&model, 300)), (0, 0));
    assert!(node.index.view().summaries[0].len() <= 3);
}

/// As with its own threads, where one kind of work that fails holds up no other.
fn persevere(node: &mut Node, model: &Model) -> Result<()> {
    for _ in 0..20 {
        drop((node.settle(model), node.index.step(model, &mut node.cutter)));
    }
    node.settle(model)
}

#[test]
fn a_piece_that_the_archive_has_lost_is_made_from_a_log_that_was_copied_back() {
    let (mut model, node, shelf) = grown(4, 150);
    let period = node.index.first_period() - 1;
    let bytes = shelf.pieces.lock()[period as usize].1.len();
    shelf.pieces.lock()[period as usize].1 = vec![0; bytes].into();
    model.base = shelf.pieces.lock()[period as usize - 2].0;
    let mut node = shelf.open(node.memory, &model);
    let outcome = persevere(&mut node, &model);
    let made = node.index.period(period).unwrap();
    assert!(made.is_some(), "{outcome:?}");
}

#[test]
fn a_log_that_was_copied_back_is_indexed_with_no_word_from_the_archive() {
    let (mut model, node, shelf) = grown(4, 150);
    let (floor, sound) = (node.index.first_period(), shelf.pieces.lock().clone());
    model.base = sound[floor as usize - 6].0 + 1;
    shelf.line.is_away.store(true, Relaxed);
    let mut node = shelf.open(node.memory, &model);
    persevere(&mut node, &model).unwrap_err();
    assert_eq!(node.index.first_period(), floor - 4);
    for period in floor - 4..floor {
        let path = node.index.period(period).unwrap().unwrap().path;
        assert_eq!(node.memory.disk().volume().read(&path).unwrap(), sound[period as usize].1);
    }
}

#[test]
fn a_new_node_whose_log_begins_where_a_lost_period_ends_gets_an_index() {
    let (mut model, _, shelf) = grown(13, 150);
    model.base = shelf.pieces.lock()[145].0;
    *shelf.lost.lock() = vec![144, 145];
    shelf.pieces.lock()[144..=145].iter_mut().for_each(|it| it.1.truncate(4096));
    let mut node = shelf.open(Memory::new(1), &model);
    persevere(&mut node, &model).unwrap();
    assert_eq!(node.index.lacking(), 0);
    assert!(node.index.periods() >= 150);
}
