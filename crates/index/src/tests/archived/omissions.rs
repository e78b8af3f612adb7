//! Shards that were made under other marks than their reader's. Here every piece is whole.

use super::*;
use crate::Posting;
use crate::table::{Sink, Writer};

impl Shelf {
    fn widest(&self) -> Summary {
        self.summaries().iter().map(|it| it.summary).max_by_key(Summary::length).unwrap()
    }

    /// The shards that a cluster with those marks makes.
    fn made_with(
        &self,
        node: &Node,
        summary: &Summary,
        (thinned, lost): (u64, &[u64]),
    ) -> Vec<(ShardName, Bytes)> {
        let own = (self.thinned.swap(thinned, Relaxed), self.lost());
        *self.lost.lock() = lost.into();
        let make = |it| ((summary.periods, it), node.index.make_shard(summary, it, &[]).unwrap());
        let made = (0..summary.shards()).map(make).collect();
        self.thinned.store(own.0, Relaxed);
        *self.lost.lock() = own.1;
        made
    }
}

#[test]
fn pieces_answer_for_what_another_cluster_left_out() {
    for marks in [(9, &[][..]), (40, &[]), (0, &[3]), (5, &[20, 21])] {
        let (model, node, shelf) = grown(8, 60);
        let made = shelf.made_with(&node, &shelf.widest(), marks);
        shelf.shards.lock().extend(made);
        assert_eq!(node.refusals(&model, 1500), 0, "{marks:?}");
    }
}

#[test]
fn an_ancestor_may_leave_a_period_out_at_any_time() {
    let (model, node, shelf) = grown(9, 60);
    shelf.summaries.lock().all.iter_mut().for_each(|it| it.summary.maker = Some(1));
    assert_eq!(node.refusals(&model, 300), 0);
    let made = shelf.made_with(&node, &shelf.widest(), (0, &[7]));
    shelf.shards.lock().extend(made);
    assert_eq!(node.refusals(&model, 1500), 0);
}

#[test]
fn pages_of_two_versions_give_no_wrong_answer() {
    for (thinned, lost) in [(9, &[][..]), (0, &[3, 4, 5])] {
        let (model, node, shelf) = grown(10, 60);
        // One shard, so that it has many leaves.
        let summary = Summary { pages: 1, ..shelf.widest() };
        shelf.summaries.lock().all = vec![Shards { summary, done: 1 }];
        let [whole, less] =
            [(0, &[][..]), (thinned, lost)].map(|it| shelf.made_with(&node, &summary, it));
        shelf.shards.lock().extend(whole);
        shelf.twins.lock().extend(less);
        shelf.thinned.store(thinned, Relaxed);
        *shelf.lost.lock() = lost.into();
        assert_eq!(node.refusals(&model, 1500), 0);
    }
}

#[test]
fn a_hole_that_a_merge_has_copied_misleads_nobody_and_is_found() {
    let (model, node, shelf) = grown(11, 60);
    let (summary, index) = (shelf.widest(), &node.index);
    for number in 0..summary.shards() {
        let sound = shelf.shards.lock()[&(summary.periods, number)].clone();
        let table = index.open_shard(&summary, number, Arc::new(sound.clone())).unwrap();
        let mut bytes = Vec::new();
        let mut out = Writer::new(&index.folder.medium, Sink::Memory(&mut bytes), *table.plan());
        let keep = |it: Posting| {
            if !Kind::Key.marks(it.tag) || !(16..19).contains(&it.at) {
                out.push(it).unwrap();
            }
        };
        table.scan_tags(0..=Kind::Key.exact(u64::MAX), keep).unwrap();
        out.finish().unwrap();
        assert!(index.is_complete(&summary, number, &sound).unwrap());
        assert!(!index.is_complete(&summary, number, &bytes.clone().into()).unwrap());
        shelf.shards.lock().insert((summary.periods, number), bytes.into());
    }
    assert_eq!(node.refusals(&model, 3000), 0);
}

fn is_answered_after(harm: impl FnOnce(&Shelf)) {
    let (model, node, shelf) = grown(8, 150);
    assert_eq!(node.refusals(&model, 300), 0);
    harm(&shelf);
    assert_eq!(node.refusals(&model, 300), 0, "known bug wide-search-needs-a-summary");
}

/// The state names summaries that the archive has since merged and deleted, as after snapshots of the nodes.
#[test]
#[should_panic(expected = "known bug wide-search-needs-a-summary")]
fn a_search_of_over_64_old_periods_is_answered_while_their_summary_is_made_again() {
    is_answered_after(|it| it.shards.lock().clear());
}

#[test]
#[should_panic(expected = "known bug wide-search-needs-a-summary")]
fn a_search_of_over_64_old_periods_is_answered_though_one_shard_is_damaged() {
    is_answered_after(|shelf| {
        let (name, mut shards) = ((shelf.widest().periods, 0), shelf.shards.lock());
        let rot = vec![0xaa; shards[&name].len()];
        shards.insert(name, rot.into());
    });
}

/// As after a restore from a backup with `--as-archive`.
#[test]
#[should_panic(expected = "known bug wide-search-needs-a-summary")]
fn a_search_of_over_64_old_periods_is_answered_before_any_summary_is_made() {
    is_answered_after(|shelf| {
        *shelf.summaries.lock() = Summaries::default();
        shelf.shards.lock().clear();
    });
}
