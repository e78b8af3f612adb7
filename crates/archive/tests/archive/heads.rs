//! What can be had from an archive with no log.

use std::rc::Rc;

use forewarn_archive::testing::Chain;
use forewarn_archive::{Checkpoint, Notes, Result, Saved};
use forewarn_cluster::archives::{CheckpointId, Holding};
use forewarn_cluster::{Command, Decrees, Order, Orderer};
use forewarn_types::{LogId, Member, Members, NodeId, Payload};

use crate::world::{CLUSTER, TIMING, World};

/// Reads all of it, and returns its last block. Whatever it gives must be right.
pub fn read(saved: &Saved, chain: &Chain) -> Result<u64> {
    let mut blocks = Vec::new();
    for entries in saved.entries_after(0) {
        blocks.extend(entries?.into_iter().filter_map(|it| match it.entry.payload {
            Payload::Block { bytes, .. } if !it.is_withdrawn => Some(bytes),
            _ => None,
        }));
    }
    assert_eq!(blocks, chain.blocks[..saved.end().block as usize]);
    for &id in saved.checkpoints() {
        let mut entries = Vec::new();
        Checkpoint::read(saved.archive(), id, &|_| Ok(()), |key, value| {
            entries.push((key, value))
        })?;
        assert!(id.block <= saved.end().block && chain.state(id.block).eq(entries));
    }
    (0..saved.periods()).try_for_each(|it| saved.check_period(it, true, &|_, _, _| Some(1)))?;
    saved.check_head().map(|()| saved.end().block)
}

fn histories(world: &World, store: usize) -> Vec<Result<Saved>> {
    Saved::find_in(&world.stores[store], [CLUSTER]).unwrap()
}

pub fn gives_all(world: &World, store: usize) -> bool {
    let [Ok(only)] = &histories(world, store)[..] else { return false };
    !only.checkpoints().is_empty() && read(only, &world.chain).ok() == Some(world.head())
}

#[test]
fn a_checkpoint_past_the_last_period_is_of_use_at_once_and_a_damaged_one_is_replaced() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(40, 3, 10));
    world.pins = true;
    world.run_until(|it| gives_all(it, 0));
    assert!(world.safe_periods() < 20);
    world.run_until(World::is_settled);
    world.run_for(TIMING.patience);
    let began_ms = world.now_ms;
    stores[0].shelf().objects.retain(|name, _| !name.ends_with(".state"));
    world.run_until(|it| {
        !it.state.archives().iter().any(|it| it.1.has_checkpoint()) || gives_all(it, 0)
    });
    world.run_until(|it| gives_all(it, 0));
    assert!(world.now_ms - began_ms < TIMING.checkpoint);
}

#[test]
fn a_history_that_was_given_up_stays_whole_beside_the_one_that_took_its_place() {
    let (mut lost, _) = World::in_memory(1, 5, (1, true), Chain::new(10, 3, 10));
    lost.pins = true;
    lost.run_until(|it| it.is_settled() && gives_all(it, 0));
    let mut rival = World::new(2, 5, (lost.stores.clone(), true), Chain::new(30, 3, 11));
    rival.pins = true;
    rival.run_for(5 * TIMING.checkpoint);
    let chains: [&Rc<Chain>; 2] = [&rival.chain, &lost.chain];
    let found = histories(&rival, 0);
    let ends =
        found.iter().zip(chains).map(|(it, chain)| read(it.as_ref().unwrap(), chain).unwrap());
    assert!(found.len() == 2 && ends.eq([90, 30]));
}

#[test]
fn the_only_archive_keeps_its_id_when_that_is_lost_or_damaged() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(9, 3, 10));
    (world.pins, world.ready_periods) = (true, 0);
    for harmed in [None, Some("rot".into()), None] {
        world.ready_periods += 3;
        world.run_until(|it| it.is_settled() && gives_all(it, 0));
        world.nodes.iter_mut().for_each(|it| it.log.first_period = world.ready_periods);
        let (objects, marker) = (&mut stores[0].shelf().objects, format!("{CLUSTER}/archive"));
        objects.remove(&marker).unwrap();
        objects.extend(harmed.map(|it| (marker, it)));
    }
}

#[test]
fn a_reader_gets_every_entry_though_the_nodes_have_replaced_its_tail() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(40, 3, 10));
    world.pins = true;
    world.run_until(|it| gives_all(it, 0));
    let begun = histories(&world, 0).remove(0).unwrap();
    let is_tail = |name: &&String| name.ends_with(".tail");
    let tail = stores[0].shelf().objects.keys().find(is_tail).unwrap().clone();
    world.run_until(|_| !stores[0].shelf().objects.contains_key(&tail));
    let entries = begun.entries_after(0).flat_map(Result::unwrap);
    assert!(entries.filter_map(|it| it.block()).eq(1..=120));
    begun.check_head().unwrap();
    let gone = Checkpoint::open(begun.archive(), begun.checkpoints()[0]).unwrap_err();
    assert!(begun.successor().unwrap().unwrap().has_dropped(&gone) && !begun.has_dropped(&gone));
}

#[test]
fn an_archive_that_is_filled_with_thin_periods_has_a_head_that_says_so() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(80, 20, 10));
    world.pins = true;
    world.run_until(World::is_settled);
    world.entries += 1;
    let order = Order { by: Orderer::Operator, at_ms: 0, command: Command::DropWriteSets(600) };
    Rc::make_mut(&mut world.state).apply(world.entries, &order).unwrap();
    let count = |kind| stores[0].shelf().objects.keys().filter(|it| it.ends_with(kind)).count();
    world.run_until(|_| count(".blocks") == 50);
    stores[0].shelf().objects.retain(|name, _| !name.contains("/heads/"));
    let (archive, is_filling) = (&world.nodes[0].archives()[0], || {
        Saved::is_being_filled(&world.stores[0], CLUSTER).unwrap()
    });
    assert!(!is_filling());
    for period in [0, 29, 30] {
        let holding = Holding { tip: Some(world.truth[period].0), ..Holding::default() };
        forewarn_archive::pin(archive, &holding, &*world.chain, Default::default()).unwrap();
        assert!(is_filling() == (period < 30) && count(".head") == 1);
        assert_eq!(histories(&world, 0).len(), usize::from(period == 30));
    }
}

#[test]
fn the_entries_after_a_period_are_found_and_read_without_it() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(9, 3, 10));
    world.pins = true;
    world.run_until(|it| histories(it, 0).iter().flatten().any(|it| it.periods() == 9));
    let is_lost = |name: &str| name.contains("/0000/004/") && name.ends_with(".blocks");
    stores[0].shelf().objects.retain(|name, _| !is_lost(name));
    let saved = histories(&world, 0).remove(0).unwrap();
    for block in 15..=27 {
        let indexes =
            saved.entries_after(block).flat_map(Result::unwrap).map(|it| it.entry.id.index);
        let index = world.chain.position(block).index;
        assert!(indexes.eq(index + 1..=saved.end().index));
        let period = (block - 1) / 3;
        assert_eq!(saved.blocks_around_entry(index).unwrap(), (3 * period, 3 * period + 3));
    }
    assert!(saved.entries_after(14).any(|it| it.is_err()));
}

#[test]
fn a_snapshots_head_whose_tail_lies_in_a_lost_period_is_no_other_history() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(40, 3, 10));
    (world.pins, world.ready_periods) = (true, 20);
    world.run_until(|it| gives_all(it, 0));
    let snapshot = stores[0].shelf().objects.clone();
    assert!(histories(&world, 0)[0].as_ref().unwrap().periods() < 19);
    world.ready_periods = 40;
    world.run_until(|it| it.is_settled() && gives_all(it, 0));
    world.pins = false;
    world.nodes.iter_mut().for_each(|it| it.log.first_period = 40);
    stores[0].shelf().objects.retain(|it, _| !(it.contains("/019/") && it.ends_with(".blocks")));
    world.run_until(|it| {
        it.entries += 1;
        let order = Order { by: Orderer::Operator, at_ms: 0, command: Command::AcceptLoss(19) };
        Rc::make_mut(&mut it.state).apply(it.entries, &order).is_ok()
    });
    stores[0].shelf().objects.extend(snapshot.into_iter().filter(|it| !it.0.contains("/periods/")));
    assert_eq!(histories(&world, 0).len(), 2);

    let (archive, decrees) =
        (&world.nodes[0].archives()[0], world.state.decrees(Default::default()));
    let notes =
        Notes { decrees: Some(decrees), access: Some(Default::default()), ..Notes::default() };
    let holding = world.state.archives().get(&archive.id()).unwrap();
    forewarn_archive::pin(archive, holding, &Chain::default(), notes).unwrap();
    let [Ok(only)] = &histories(&world, 0)[..] else { panic!("there is not just one") };
    assert_eq!(only.end().block, 120);
}

/// A forced start waits for every member that the heads name, and do not know as removed.
#[test]
fn a_head_learns_of_a_members_removal_with_no_new_period_or_order() {
    let (mut world, _) = World::in_memory(1, 5, (1, true), Chain::new(3, 3, 10));
    world.pins = true;
    world.run_until(|it| it.is_settled() && gives_all(it, 0));
    let archive = &world.nodes[0].archives()[0];
    let holding = world.state.archives().get(&archive.id()).unwrap();
    let asked_after = |count: NodeId, removed: &[NodeId]| {
        let mut decrees = world.state.decrees(Default::default());
        decrees.members =
            Some(Members((0..count).map(|id| Member::new(id, "h:1".into())).collect()));
        decrees.removed.extend(removed);
        let notes = Notes { decrees: Some(decrees), ..Notes::default() };
        forewarn_archive::pin(archive, holding, &*world.chain, notes).unwrap();
        let all = histories(&world, 0).into_iter();
        let found = Decrees::latest(all.filter_map(|it| it.unwrap().notes().decrees.clone()));
        Vec::from_iter(found.unwrap().staying_members().ids())
    };
    assert_eq!(asked_after(5, &[]), [0, 1, 2, 3, 4]);
    assert_eq!(asked_after(6, &[]), [0, 1, 2, 3, 4, 5]);
    assert_eq!(asked_after(5, &[]), [0, 1, 2, 3, 4, 5], "a node that is behind took a member out");
    assert_eq!(asked_after(5, &[5]), [0, 1, 2, 3, 4]);
}

#[test]
fn a_head_that_reaches_further_by_a_lost_checkpoint_deletes_none_that_knows_more() {
    for (order, members) in [(9, 5), (1, 6)] {
        let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(6, 3, 10));
        (world.ready_periods, world.unsealed) = (3, 2);
        world.run_until(|it| it.state.archives().iter().any(|it| it.1.has_checkpoint()));
        world.run_until(|it| it.safe_periods() == 3);
        stores[0].shelf().objects.retain(|name, _| !name.contains("/heads/"));
        let archive = &world.nodes[0].archives()[0];
        let lagging = world.state.archives().get(&archive.id()).unwrap();
        let current = Holding { checkpoints: Default::default(), ..lagging.clone() };
        for (holding, index, count) in [(&current, order, members), (lagging, 1, 5)] {
            let mut decrees = world.state.decrees(LogId { term: 1, index });
            decrees.members =
                Some(Members((0..count).map(|id| Member::new(id, "h:1".into())).collect()));
            let (access, decrees) = (Some((index, Default::default())), Some(decrees));
            let notes = Notes { access, decrees, ..Notes::default() };
            forewarn_archive::pin(archive, holding, &*world.chain, notes).unwrap();
        }
        let [Ok(only)] = &histories(&world, 0)[..] else { panic!("there is not just one") };
        let decrees = only.notes().decrees.as_ref().unwrap();
        assert_eq!(only.end().block, 11);
        assert_eq!(
            (decrees.last.index, decrees.staying_members().0.len()),
            (order, members.into())
        );
    }
}

#[test]
fn an_archive_that_returns_after_thinning_is_not_relied_on_for_its_old_checkpoint() {
    let (mut world, stores) = World::in_memory(1, 5, (2, true), Chain::new(80, 20, 10));
    (world.pins, world.ready_periods) = (true, 2);
    world.run_until(|it| it.is_settled() && gives_all(it, 0) && gives_all(it, 1));
    let id = world.nodes[0].archives()[0].id();
    stores[0].shelf().is_away = true;
    world.ready_periods = 80;
    world.run_until(|it| it.safe_periods() == 80);
    world.entries += 1;
    let order = Order { by: Orderer::Operator, at_ms: 0, command: Command::DropWriteSets(600) };
    Rc::make_mut(&mut world.state).apply(world.entries, &order).unwrap();
    world.run_until(|it| it.state.archives().thinned().is_some_and(|it| it.last_block == 600));
    world.nodes.iter_mut().for_each(|it| it.log.first_period = 80);

    // No new checkpoint can be confirmed meanwhile.
    (world.unchecked, stores[0].shelf().is_away) = (1, false);
    world.run_until(|it| it.state.archives().get(&id).unwrap().periods() == 80);
    stores[1].shelf().is_away = true;
    world.run_until(|it| it.state.archives().iter().any(|it| it.1.nodes.is_empty()));
    let safe_block = |it: &World| it.state.archives().safe_block(it.state.nodes());
    let can_be_restored = |it: &World| {
        histories(it, 0).into_iter().flatten().any(|saved| {
            let after = |it: &CheckpointId| saved.entries_after(it.block).all(|it| it.is_ok());
            saved.end().block == it.head() && saved.checkpoints().iter().any(after)
        })
    };
    assert_eq!((can_be_restored(&world), safe_block(&world)), (false, 0));
    world.unchecked = 0;
    world.run_until(|it| safe_block(it) == it.head());
    world.run_for(TIMING.patience);
    assert!(can_be_restored(&world));
}
