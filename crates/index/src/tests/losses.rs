//! Files that are gone, damaged or of another chain, and disks that fail.

use forewarn_disk::simulated::{Faults, Tearing};

use super::*;

/// Some 20 periods, so that there are summaries of both kinds, pieces in none, and runs.
fn grown(seed: u64) -> (Model, Node) {
    let mut model = Model::new(seed, 50_000);
    let mut node = Node::new(&model, 40 << 10);
    while node.index.periods() < 22 || node.index.view().runs.len() < 3 {
        model.grow(10, 10);
        node.follow(&model, 10).unwrap();
    }
    node.index.flush_through(model.head()).unwrap();
    (model, node)
}

#[test]
fn any_file_that_is_lost_or_damaged_gives_errors_until_it_is_made_again_from_its_own_blocks() {
    for case in 0..42 {
        let (model, mut node) = grown(case);
        let (frozen, disk) = (node.frozen(), node.memory.disk());
        let path = match case % 7 {
            0 => node.files("run").swap_remove(1),
            1 => node.files("hashes").swap_remove(0),
            2 => node.files("tags").swap_remove(0),
            piece => node.index.folder.piece([0, 9, 20, 21][piece as usize - 3]),
        };
        let medium = &node.index.folder.medium;
        let table = crate::table::Table::open(medium, &path, forewarn_disk::Priority::Query);
        let header = table.unwrap().header.clone();
        let own_blocks = header.plan.span.blocks().count() as u64;
        let own_blocks = if matches!(case % 7, 1 | 2) { 0 } else { own_blocks };
        match case / 7 % 3 {
            0 => disk.volume().remove_file(&path).unwrap(),
            1 => node.memory.flip_bit(&path, 20),
            _ => node.memory.flip_bit(&path, 4096 * header.pages - 4000),
        }
        assert_eq!(node.verify(&model).is_ok(), case / 7 % 3 == 0, "case {case}");
        if case >= 21 {
            node = node.reopen(&model, model.head());
        }
        node.refusals(&model, 200);
        node.index.patrol(&mut Default::default());
        node.index.scrub(case, drop);
        assert_eq!(node.refusals(&model, 300) > 0, own_blocks > 0, "case {case}");
        assert_eq!(node.index.lacking() > 0, own_blocks > 0, "case {case}");

        node.settle(&model).unwrap();
        assert_eq!((node.refusals(&model, 300), node.index.lacking()), (0, 0), "case {case}");
        assert!(node.frozen() == frozen, "case {case}");
        // The block that does not fit a buffer is read twice.
        let read = model.blocks_read.load(Relaxed);
        assert!(own_blocks <= read && read <= own_blocks * 9 / 8, "case {case}: {read}");
        node.verify(&model).unwrap();
    }
}

#[test]
fn with_the_log_away_a_lost_piece_fails_only_the_searches_that_need_it() {
    let (mut model, node) = grown(1);
    let lost = [4, 5, 6, 18].map(|period| node.index.period(period).unwrap().unwrap());
    lost.iter().for_each(|it| node.memory.disk().volume().remove_file(&it.path).unwrap());
    model.is_away.store(true, Relaxed);
    let mut node = node.reopen(&model, model.head());
    node.index.patrol(&mut Default::default());
    model.grow(300, 10);
    assert!(node.follow(&model, 300).is_err());
    assert!(node.index.periods() > 23);
    for block in &model.blocks {
        let is_lost = lost.iter().any(|it| it.blocks.contains(&block.edge.block));
        let found = node.index.find_any(block.edge.link, 1..=u64::MAX, |it| Ok(Some(it)));
        assert_eq!(found.map_err(drop::<Error>).ok(), (!is_lost).then_some(Some(block.edge.block)));
        assert_eq!(node.index.holds(block.edge).ok(), (!is_lost).then_some(true));
    }
    model.is_away.store(false, Relaxed);
    node.settle(&model).unwrap();
    assert_eq!([4, 5, 6, 18].map(|period| node.index.period(period).unwrap().unwrap()), lost);
}

#[test]
fn a_power_cut_or_a_failing_disk_at_any_point_loses_nothing_and_changes_no_piece() {
    let (model, sound) = grown(2);
    for seed in 0..30 {
        let (memory, mut random) = (Memory::new(seed), SmallRng::seed_from_u64(seed));
        let mut node = Node::open(memory.clone(), &model, 0, 4 << 10).unwrap();
        while node.index.head() < model.head() {
            match random.random_range(0..4) {
                0 => memory.set_faults(Faults { room_bytes: Some(200_000), ..Faults::default() }),
                1 => memory.set_faults(Faults { fails_syncs: true, ..Faults::default() }),
                _ => memory.kill_after(random.random_range(0..1500)),
            }
            let _ = node.follow(&model, random.random_range(1..60));
            memory.set_faults(Faults::default());
            if memory.is_dead() || random.random() {
                memory.cut_power(Tearing::Unordered);
                let back = random.random_range(0..150) >> random.random_range(0..6);
                let head = node.index.head().saturating_sub(back);
                node = node.reopen(&model, head);
            }
            node.refusals(&model, 20 + seed);
        }
        memory.restart();
        node = node.reopen(&model, model.head());
        node.settle(&model).unwrap();
        assert_eq!(node.refusals(&model, 200), 0, "seed {seed}");
        assert!(node.frozen() == sound.frozen(), "seed {seed}");
        assert!(node.files("tmp").is_empty());
    }
}

/// The same first `shared` blocks as [`grown`] has, and then others of the same sizes.
fn forked(model: &Model, shared: u64) -> Model {
    let mut other = Model::new(99, model.period_bytes);
    for block in &model.blocks {
        let mut block = Posted { parent: other.edge(block.parent.block), ..block.clone() };
        if block.edge.block > shared {
            block.edge = Edge::new(block.edge.block, other.random.random());
            block.tags.iter_mut().for_each(|tag| *tag ^= 2);
        }
        other.blocks.push(block);
    }
    other
}

#[test]
fn an_index_of_another_history_counts_only_as_far_as_the_two_agree() {
    for shared in [0, 700, 2000] {
        let (model, node) = grown(3);
        let other = forked(&model, shared);
        let mut node = node.reopen(&other, other.head());
        assert!(node.refusals(&other, 300) > 0);
        node.settle(&other).unwrap();
        assert_eq!(node.refusals(&other, 300), 0);
        assert!(other.blocks_read.load(Relaxed) < (other.head() - shared + 120) * 9 / 8);
        node.verify(&other).unwrap();
    }
}

#[test]
fn one_file_from_another_history_is_never_believed() {
    let (model, _) = grown(4);
    let other = forked(&model, 0);
    let mut stranger = Node::new(&other, 40 << 10);
    stranger.follow(&other, 100).unwrap();
    for (number, bytes) in stranger.frozen().into_iter().enumerate() {
        let (_, node) = grown(4);
        let (frozen, view) = (node.frozen(), node.index.view());
        let path = match number.checked_sub(view.periods as usize) {
            None => node.index.folder.piece(number as u64),
            Some(at) => view.summaries.iter().flatten().nth(at).unwrap().path().into(),
        };
        node.memory.disk().replace(path, &bytes).unwrap();
        let mut node = node.reopen(&model, model.head());
        node.refusals(&model, 500);
        node.index.scrub(0, drop);
        node.settle(&model).unwrap();
        assert!(node.frozen() == frozen, "file {number}");
    }
}

#[test]
fn blocks_that_do_not_lead_to_the_head_vouch_for_nothing() {
    let (model, _) = grown(5);
    let mut spliced = forked(&model, 500);
    spliced.blocks[900..].clone_from_slice(&model.blocks[900..]);
    let mut node = Node::open(Memory::new(0), &model, model.head(), 40 << 10).unwrap();
    assert!(matches!(node.settle(&spliced), Err(Error::Seam(901))));
    assert!(node.index.holds(spliced.edge(700)).is_err());
    node.refusals(&model, 300);
    // The log is repaired, but what was made from the wrong blocks is still there.
    assert!(node.settle(&model).is_err());
    node.refusals(&model, 300);
    node = node.reopen(&model, model.head());
    node.settle(&model).unwrap();
    assert_eq!(node.refusals(&model, 300), 0);
}

#[test]
fn a_false_posting_with_sound_checksums_is_found() {
    let (mut model, node) = grown(6);
    model.blocks[1000].tags.push(Kind::Topic.tag(1));
    assert!(node.verify(&model).unwrap_err().to_string().contains("does not match the log"));
}

#[test]
fn a_node_with_no_index_makes_that_of_the_newest_blocks_first() {
    let (model, _) = grown(7);
    let mut node = Node::open(Memory::new(0), &model, model.head(), 1 << 20).unwrap();
    assert!(node.index.step(&model, &mut node.cutter).unwrap());
    assert!(node.index.holds(model.edge(model.head() - 50)).unwrap());
    assert!(node.index.holds(model.edge(1)).is_err());
}

#[test]
#[should_panic(expected = "known bug summary-without-its-header")]
fn unknown_hashes_are_answered_while_a_summary_that_lost_its_header_is_made_again() {
    let mut model = Model::new(8, 2_000);
    let mut node = Node::new(&model, 40 << 10);
    while node.index.periods() < 600 {
        model.grow(100, 10);
        node.follow(&model, 100).unwrap();
    }
    node.index.flush_through(model.head()).unwrap();
    let find = |node: &Node| {
        node.index.find_any(Kind::Hash.tag(1), 1..=u64::MAX, |it| Ok::<_, Error>(Some(it)))
    };
    assert!(matches!(find(&node), Ok(None)));
    node.files("hashes").iter().for_each(|it| node.memory.flip_bit(it, 20));
    let mut node = node.reopen(&model, model.head());
    let meanwhile = find(&node);
    node.settle(&model).unwrap();
    assert!(matches!(find(&node), Ok(None)));
    assert!(matches!(meanwhile, Ok(None)), "known bug summary-without-its-header");
}
