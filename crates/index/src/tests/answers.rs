//! A sound index.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::*;

#[test]
fn every_search_is_exact_as_buffers_become_runs_pieces_and_summaries() {
    let mut model = Model::new(1, 20_000);
    let mut node = Node::new(&model, 16 << 10);
    for round in 0..40 {
        model.grow(90, 10);
        node.follow(&model, 50).unwrap();
        assert_eq!(node.refusals(&model, 100 + round), 0);
    }
    let view = node.index.view();
    assert!(view.periods > 80 && view.summaries.iter().all(|it| it.len() > 1));
    assert_eq!(model.blocks_read.load(Relaxed), 0);
    assert_eq!(node.files("run").len(), view.runs.len());
    node.verify(&model).unwrap();
}

#[test]
fn a_tree_with_inner_pages_is_searched_in_both_orders() {
    let mut model = Model::new(2, 15_000_000);
    let mut node = Node::new(&model, 1 << 20);
    model.grow(16_000, 20);
    node.follow(&model, 500).unwrap();
    let piece = node.index.pieces.lock().get(0).unwrap();
    assert_eq!(piece.header.depth, 1);
    assert_eq!(node.refusals(&model, 1000), 0);
}

#[test]
fn pieces_and_summaries_are_the_same_bytes_whatever_a_nodes_memory_and_history() {
    let mut model = Model::new(3, 50_000);
    model.grow(2000, 10);
    // The last makes everything from the log.
    let [first, others @ ..] =
        [(1 << 20, 7, 0), (2 << 10, 2000, 0), (20 << 10, 1, 777), (9 << 10, 1, 2000)].map(
            |(memory_bytes, batch, head)| {
                let mut node = Node::open(Memory::new(0), &model, head, memory_bytes).unwrap();
                node.follow(&model, batch).unwrap();
                node.frozen()
            },
        );
    assert!(first.len() > 20);
    assert!(others.iter().all(|other| *other == first));
}

/// The archive names pieces by their digests, so any change here is a new version of the format.
#[test]
fn the_format_is_pinned() {
    let mut model = Model::new(0, 40_000);
    for number in 1..=3300u64 {
        let hash = |of: u64| {
            u64::from_le_bytes(*blake3::hash(&of.to_le_bytes()).as_bytes().first_chunk().unwrap())
        };
        model.blocks.push(Posted {
            parent: model.edge(number - 1),
            edge: Edge::new(number, hash(number)),
            time_ms: 7 * number,
            bytes: 100,
            tags: vec![Kind::Hash.tag(hash(!number)), Kind::Topic.tag(hash(number % 50))],
        });
    }
    let mut node = Node::new(&model, 1 << 20);
    node.follow(&model, 100).unwrap();
    assert_eq!(node.index.period(1).unwrap().unwrap().blocks, 401..=800);
    assert_eq!(&blake3::hash(&node.frozen().concat()).to_hex()[..16], "614bf02a2fdaca0a");
}

#[test]
fn a_reader_misses_nothing_while_the_threads_work() {
    let mut model = Model::new(4, 20_000);
    let Node { index, .. } = Node::new(&model, 16 << 10);
    model.grow(3000, 10);
    let model = Arc::new(model);
    let workers = index.start(model.clone()).unwrap();
    let deadline = Instant::now() + Duration::from_secs(300);
    std::thread::scope(|scope| {
        scope.spawn(|| model.blocks.iter().for_each(|block| index.add(block)));
        let mut random = SmallRng::seed_from_u64(4);
        while index.head() < 3000 || index.periods() < 70 || !index.summaries_wanted().is_empty() {
            assert!(Instant::now() < deadline);
            let head = index.head();
            let block = head - (random.random_range(0..=head) >> random.random_range(0..12));
            let edge = model.edge(block);
            assert!(block == 0 || index.holds(edge).unwrap() && index.may_have(edge.link));
        }
    });
    drop(workers);
    assert_eq!((index.failure(), model.blocks_read.load(Relaxed)), (None, 0));
}
