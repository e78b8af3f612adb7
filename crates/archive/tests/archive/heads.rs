//! What can be had from an archive with no log.

use std::rc::Rc;

use forewarn_archive::testing::Chain;
use forewarn_archive::{Checkpoint, Result, Saved};
use forewarn_types::Payload;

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
