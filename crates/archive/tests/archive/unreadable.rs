//! Objects of which every read fails until they are written again, as on a bad sector.

use std::collections::BTreeSet;

use forewarn_archive::testing::{Chain, Memory, Mishap, Verb};
use forewarn_types::alarm::Code;

use crate::deletions::settled;
use crate::world::{TIMING, World};

/// The alarms that those objects leave in the end, though the nodes have all that was in them.
fn alarms_left(mut world: World, store: &Memory, is_hit: impl Fn(&str) -> bool) -> BTreeSet<Code> {
    let mut hit =
        BTreeSet::from_iter(store.shelf().objects.keys().filter(|it| is_hit(it)).cloned());
    assert!(!hit.is_empty());
    store.shelf().mishap = Some(Box::new(move |verb, name, objects| {
        if verb == Verb::Put || !objects.contains_key(name) {
            hit.remove(name);
        }
        (verb == Verb::Get && hit.contains(name)).then_some(Mishap::Refused)
    }));
    world.run_for(5 * TIMING.checkpoint);
    let alarms = (0..TIMING.checkpoint / 1000).flat_map(|_| {
        world.run_for(1000);
        world.alarms()
    });
    alarms.collect()
}

#[test]
fn one_of_a_period_is_written_again() {
    let (world, store) = settled(Chain::new(3, 3, 10));
    assert_eq!(alarms_left(world, &store, |it| it.ends_with(".blocks")), [].into());
}

#[test]
#[should_panic(expected = "known bug unreadable-marker")]
fn a_marker_that_can_never_be_read_is_written_again() {
    let (world, store) = settled(Chain::new(3, 3, 10));
    let alarms = alarms_left(world, &store, |it| it.ends_with("/archive"));
    assert_eq!(alarms, [].into(), "known bug unreadable-marker");
}

#[test]
#[should_panic(expected = "known bug unreadable-head")]
fn a_head_that_can_never_be_read_gives_way_to_another() {
    let (world, store) = settled(Chain::new(3, 3, 10));
    let alarms = alarms_left(world, &store, |it| it.contains("/heads/"));
    assert_eq!(alarms, [].into(), "known bug unreadable-head");
}

#[test]
#[should_panic(expected = "known bug unreadable-checkpoint")]
fn the_older_checkpoint_of_a_quiet_chain_is_replaced_if_it_can_never_be_read() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(2, 3, 10));
    (world.ready_periods, world.pins) = (1, true);
    world.run_for(TIMING.scrub);
    world.unsealed = 1;
    let alarms = alarms_left(world, &stores[0], |it| it.ends_with(".state"));
    assert_eq!(alarms, [].into(), "known bug unreadable-checkpoint");
}
