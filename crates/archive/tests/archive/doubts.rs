//! Damage that other work runs into is repaired at once. The scrub may be months away.

use std::sync::Arc;

use forewarn_archive::testing::{Chain, Memory, Mishap, Verb};
use forewarn_cluster::Command;
use forewarn_types::alarm::Code;

use crate::deletions::order;
use crate::heads::gives_all;
use crate::world::World;

fn without_scrub(periods: u64) -> (World, Vec<Arc<Memory>>) {
    let (mut world, stores) = World::in_memory(1, 5, (2, false), Chain::new(periods, 20, 10));
    world.pins = true;
    world.run_until(|it| it.is_settled() && gives_all(it, 0) && gives_all(it, 1));
    world.stop_scrub();
    (world, stores)
}

fn spoil(store: &Memory, is_it: impl Fn(&str) -> bool) {
    let mut shelf = store.shelf();
    let spoilt = shelf.objects.iter_mut().filter(|it| is_it(it.0)).map(|it| *it.1 = "rot".into());
    assert!(spoilt.count() > 0);
}

#[test]
fn a_new_archive_is_filled_though_one_copy_of_a_seal_is_damaged() {
    let (mut world, stores) = without_scrub(9);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = 9);
    spoil(&stores[0], |it| it.contains("/periods/0000/004/") && it.ends_with(".seal"));
    stores[1].shelf().objects.clear();
    world.run_until(|it| (0..9).all(|period| it.has(0, period) && it.has(1, period)));
}

#[test]
fn a_last_copy_that_cannot_be_copied_is_known_to_be_damaged() {
    let (mut world, stores) = without_scrub(9);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = 9);
    spoil(&stores[0], |it| it.contains("/periods/0000/004/") && it.ends_with(".blocks"));
    stores[1].shelf().objects.clear();
    world.run_until(|it| it.alarms().contains(&Code::ArchiveDamaged));
}

#[test]
fn thinning_gets_past_a_damaged_object() {
    let (mut world, stores) = World::in_memory(1, 5, (2, false), Chain::new(70, 20, 10));
    world.pins = true;
    world.run_until(World::is_settled);
    let limit = |it: &World| it.state.archives().thinning_limit().map(|it| it.checkpoint);
    order(&mut world, Command::DropWriteSets(1));
    world.run_until(|it| limit(it) == Some(it.head()));
    world.stop_scrub();
    spoil(&stores[0], |it| it.contains("/periods/0000/004/") && it.ends_with(".blocks"));
    order(&mut world, Command::DropWriteSets(200));
    world.run_until(|it| it.state.archives().iter().all(|it| it.1.thinning.periods == 10));
}

#[test]
fn a_head_is_written_again_though_its_last_entries_are_damaged() {
    let (mut world, stores) = without_scrub(9);
    spoil(&stores[0], |it| it.contains("/periods/0000/008/") && it.ends_with(".blocks"));
    stores[0].shelf().objects.retain(|it, _| !it.contains("/heads/"));
    world.run_until(|it| gives_all(it, 0));

    // Its checkpoint has a tail, since no period is stored.
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(40, 3, 10));
    world.pins = true;
    world.run_until(|it| gives_all(it, 0));
    stores[0].shelf().mishap = Some(Box::new(|verb, name, _| {
        let is_new = verb == Verb::Put && name.contains("/periods/");
        is_new.then_some(Mishap::Refused)
    }));
    world.stop_scrub();
    spoil(&stores[0], |it| it.ends_with(".tail"));
    stores[0].shelf().objects.retain(|it, _| !it.contains("/heads/"));
    world.run_until(|it| gives_all(it, 0));
}

#[test]
fn a_summary_is_made_though_an_unreadable_shard_was_left_under_its_name() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(9, 3, 10));
    let mut is_rewritten = false;
    stores[0].shelf().mishap = Some(Box::new(move |verb, name, _| {
        is_rewritten |= verb == Verb::Put && name.ends_with(".shard");
        (name.ends_with(".shard") && !is_rewritten).then_some(Mishap::Refused)
    }));
    world.run_until(|it| it.state.archives().iter().any(|it| it.1.summaries.periods() == 8));
}
