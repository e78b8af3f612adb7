//! One fault at a time.

mod presence;

use std::collections::BTreeSet;
use std::sync::Arc;

use forewarn_archive::sees_safe;
use forewarn_archive::testing::{Chain, Memory, Shelf};
use forewarn_cluster::archives::Task;
use forewarn_types::alarm::Code;
use forewarn_types::wire::Wire;

use crate::world::{TICK_MS, TIMING, World};

const PERIODS: u64 = 12;

fn nine_nodes(stores: usize, is_durable: bool) -> (World, Vec<Arc<Memory>>) {
    World::in_memory(1, 9, (stores, is_durable), Chain::new(PERIODS, 4, 50))
}

#[test]
fn two_followers_store_each_period_once_with_two_entries_in_the_log() {
    let (mut world, stores) = nine_nodes(1, true);
    world.ready_periods = 0;
    world.run_until(|it| it.entries == 9);
    world.ready_periods = PERIODS;
    world.run_until(World::is_settled);
    let steps = world.state.archives().iter().next().unwrap().1.lane(Task::Add).step;
    assert_eq!((world.safe_periods(), steps), (PERIODS, 2 * PERIODS));
    let visits = Vec::from_iter(world.nodes.iter().map(|it| it.visits).filter(|&it| it > 0));
    assert_eq!((visits, world.nodes[0].visits), (vec![PERIODS; 2], 0));
    let shelf = stores[0].shelf();
    assert_eq!(shelf.written_bytes, shelf.objects.values().map(|it| it.len()).sum::<usize>());
    assert_eq!(
        shelf.objects.keys().filter(|it| it.contains("periods")).count() as u64,
        3 * PERIODS
    );
}

#[test]
fn nodes_that_are_down_cost_their_turns_only_once() {
    let time_with = |down: usize| {
        let (mut world, _) = nine_nodes(1, true);
        world.ready_periods = 1;
        world.run_until(World::is_settled);
        world.nodes[1..][..down].iter_mut().for_each(|it| it.is_paused = true);
        world.ready_periods = PERIODS;
        world.run_until(|it| it.safe_periods() == PERIODS);
        world.now_ms
    };
    // Once for a node to store, and once for another to read back.
    assert!(time_with(4) <= time_with(0) + (2 * 4 + 1) * TIMING.patience);
}

#[test]
fn one_archive_is_not_enough_even_under_two_names() {
    let (mut world, _) = nine_nodes(2, false);
    world.nodes.iter_mut().for_each(|it| it.places[1].store = 0);
    world.run_for(TIMING.scrub);
    assert!(world.has(0, PERIODS - 1));
    assert_eq!((world.safe_periods(), world.alarms()), (0, [Code::ArchiveUnshared].into()));
}

#[test]
fn an_emptied_archive_does_not_count_twice_through_nodes_that_are_down() {
    let (mut world, stores) = nine_nodes(1, false);
    world.run_until(World::is_settled);
    world.nodes[5..].iter_mut().for_each(|it| it.is_paused = true);
    stores[0].shelf().objects.clear();
    world.run_until(|it| it.has(0, PERIODS - 1) && it.is_settled());
    assert_eq!((world.state.archives().iter().count(), world.safe_periods()), (2, 0));
}

#[test]
fn a_bare_mount_point_gets_no_history() {
    let (mut world, _) = nine_nodes(1, true);
    let bare = world.unmount(1, 0);
    world.run_until(|it| it.safe_periods() == PERIODS && !it.alarms().is_empty());
    assert_eq!((bare.shelf().objects.len(), world.alarms()), (1, [Code::ArchiveUnshared].into()));
}

#[test]
fn a_faulty_archive_raises_an_alarm_holds_up_no_other_and_catches_up() {
    type Fault = fn(&mut Shelf, &mut u64, bool);
    let faults: [(Fault, Code); 4] = [
        (|shelf, _, is_on| shelf.is_away = is_on, Code::ArchiveFailing),
        (|shelf, _, is_on| shelf.is_full = is_on, Code::ArchiveFailing),
        (|shelf, _, is_on| shelf.drops_writes = is_on, Code::ArchiveBehind),
        (|_, ms, is_on| *ms = if is_on { 200_000 } else { TICK_MS }, Code::ArchiveBehind),
    ];
    for (fault, code) in faults {
        let (mut world, stores) = nine_nodes(2, false);
        world.ready_periods = 2;
        world.run_until(World::is_settled);
        fault(&mut stores[0].shelf(), &mut world.latency_ms[0], true);
        world.ready_periods = PERIODS;
        world.run_for(7 * TIMING.patience);
        assert!(world.has(1, PERIODS - 1) && world.alarms().contains(&code), "{code}");
        assert!(world.safe_periods() <= 2);
        fault(&mut stores[0].shelf(), &mut world.latency_ms[0], false);
        world.run_until(World::is_settled);
        assert_eq!(world.safe_periods(), PERIODS);
    }
}

#[test]
fn archives_repair_each_other_once_no_node_has_the_log() {
    let (mut world, stores) = nine_nodes(2, false);
    world.run_until(World::is_settled);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
    let names = world.truth.iter().flat_map(|it| it.1.keys());
    names.zip(stores.iter().cycle()).for_each(|(name, it)| _ = it.shelf().objects.remove(name));
    world.run_until(|it| it.alarms().contains(&Code::ArchiveDamaged));
    for (node, block) in world.nodes.iter().cycle().zip(1..=world.head()) {
        assert!(!sees_safe(&world.state, &node.archives(), block..=block, |_, _| ()));
    }
    let alarmed_ms = world.now_ms;
    world.run_until(|it| it.safe_periods() == 0);
    assert!(world.now_ms < alarmed_ms + TIMING.look);
    assert!(world.alarms().contains(&Code::ArchiveDamaged));
    world.run_until(World::is_settled);
    assert!((0..PERIODS).all(|period| world.has(0, period) && world.has(1, period)));
}

#[test]
fn a_sole_archive_that_has_lost_every_seal_is_repaired_from_the_log() {
    let (mut world, stores) = nine_nodes(1, true);
    world.run_until(World::is_settled);
    stores[0].shelf().objects.retain(|name, _| !name.ends_with(".seal"));
    world.run_until(|it| (0..PERIODS).all(|period| it.has(0, period)) && it.is_settled());
}

#[test]
fn what_cannot_be_repaired_keeps_its_alarm_and_the_scrub_goes_on() {
    let (mut world, stores) = nine_nodes(1, true);
    world.run_until(World::is_settled);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = 4);
    let is_lost = |name: &str| ["/002/", "/009/"].iter().any(|it| name.contains(it));
    stores[0].shelf().objects.retain(|name, _| !(is_lost(name) && name.ends_with(".blocks")));
    world.run_until(|it| it.has(0, 9));
    world.run_for(3 * TIMING.scrub);
    assert_eq!(world.safe_periods(), 2);
    assert!(world.alarms().contains(&Code::ArchiveDamaged));
    let unread = (1..=4 * PERIODS).filter(|&number| world.nodes[0].block(number).is_err());
    assert_eq!(BTreeSet::from_iter(unread), (9..=12).collect());
}

#[test]
fn the_state_grows_neither_with_periods_nor_with_archives_that_are_gone() {
    let (mut world, stores) = World::in_memory(1, 9, (1, true), Chain::new(600, 1, 1));
    world.run_until(World::is_settled);
    assert!(world.state.to_bytes().len() < 512);
    world.ready_periods = 1;
    for _ in 0..200 {
        stores[0].shelf().objects.clear();
        world.run_until(|it| it.has(0, 0) && it.is_settled());
    }
    assert_eq!((world.state.archives().iter().count(), world.safe_periods()), (160, 1));
}

#[test]
fn a_restored_cluster_counts_on_nothing_that_the_old_one_archived() {
    let (mut world, _) = nine_nodes(1, true);
    world.run_until(World::is_settled);
    world.log_members(world.entries + 1);
    assert_eq!((world.state.archives().iter().count(), world.safe_periods()), (0, 0));
}

#[test]
fn a_volume_that_is_unmounted_between_two_looks_gets_no_history() {
    let (mut world, stores) = nine_nodes(1, true);
    world.ready_periods = 0;
    world.run_until(World::is_settled);
    stores[0].shelf().objects.clear();
    world.ready_periods = PERIODS;
    world.run_until(|_| !stores[0].shelf().objects.is_empty());
    assert_eq!(Vec::from_iter(stores[0].shelf().objects.keys()), ["cluster/archive"]);
}
