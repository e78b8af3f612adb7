//! Reads, counted.

use std::sync::Arc;

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};

use super::*;

#[derive(Default)]
struct Reads(Arc<AtomicU64>);

impl Recorder for Reads {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        let is_it = key.name() == "forewarn_index_reads_total";
        if is_it { Counter::from_arc(self.0.clone()) } else { Counter::noop() }
    }

    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
}

impl Reads {
    fn reopen(&self, node: Node, model: &Model, memory_bytes: usize) -> Node {
        node.index.flush_through(model.head()).unwrap();
        let open = || Node::open(node.memory, model, model.head(), memory_bytes).unwrap();
        metrics::with_local_recorder(self, open)
    }

    fn take(&self) -> u64 {
        self.0.swap(0, Relaxed)
    }

    fn for_unknown_hashes(&self, node: &Node, count: u64) -> Vec<u64> {
        let mut random = SmallRng::seed_from_u64(count);
        self.take();
        let ask = |_| {
            let tag = Kind::Hash.tag(random.random());
            assert_eq!(node.index.find(tag, 1..=u64::MAX, Order::Descending, 1).unwrap(), [0; 0]);
            self.take()
        };
        (0..count).map(ask).collect()
    }
}

#[test]
fn a_start_and_an_unknown_hash_cost_no_more_after_many_periods() {
    let (mut model, reads) = (Model::new(5, 10_000), Reads::default());
    let mut node = Node::new(&model, 4 << 10);
    for periods in [20, 150, 1300] {
        while node.index.periods() < periods {
            model.grow(20, 10);
            node.follow(&model, 20).unwrap();
        }
        reads.take();
        node = reads.reopen(node, &model, 4 << 10);
        assert!(reads.take() <= 60);
        node.settle(&model).unwrap();
        // The filters let one in 800 through, for each of a dozen tables.
        assert!(reads.for_unknown_hashes(&node, 1000).iter().sum::<u64>() <= 3030);
        assert_eq!(node.refusals(&model, 300), 0);
        assert!(node.index.pieces.lock().all().len() <= 128);
    }
}

#[test]
fn a_hash_takes_one_read_of_a_table_and_none_behind_a_filter() {
    for blocks in [300, 1100, 4500, 7000] {
        let (mut model, reads) = (Model::new(blocks, 0), Reads::default());
        let mut node = Node::new(&model, 16 << 20);
        model.grow(blocks, 100);
        model.period_bytes = model.blocks.iter().map(|block| block.bytes).sum();
        node.follow(&model, 1000).unwrap();
        node = reads.reopen(node, &model, 16 << 20);
        node.index.period(0).unwrap();
        assert!(reads.for_unknown_hashes(&node, 20_000) == [1; 20_000]);
        node.settle(&model).unwrap();
        assert!(reads.for_unknown_hashes(&node, 20_000).iter().sum::<u64>() <= 50);
        let header = &node.index.pieces.lock().get(0).unwrap().header;
        assert!(header.hash_pages * 4096 <= 8 * header.plan.hashes);
    }
}

#[test]
fn a_search_that_found_nothing_is_not_read_again_and_hides_nothing_beside_it() {
    let (mut model, reads) = (Model::new(3, 200_000), Reads::default());
    let mut node = Node::new(&model, 16 << 20);
    model.grow(1000, 20);
    let tag = Kind::Key.tag(u64::MAX / 3);
    model.blocks[99].tags.push(tag);
    node.follow(&model, 50).unwrap();
    node = reads.reopen(node, &model, 16 << 20);
    let from = |first| node.index.find(tag, first..=1000, Order::Ascending, 1).unwrap();
    reads.take();
    assert!(from(101).is_empty() && reads.take() > 1);
    assert!(from(101).is_empty() && from(150).is_empty());
    assert_eq!(reads.take(), 0);
    assert_eq!(from(100), [100]);
}
