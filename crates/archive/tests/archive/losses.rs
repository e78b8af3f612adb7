//! Summaries that are lost, and what an operator gives up.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::testing::{Chain, Memory};
use forewarn_archive::{Archive, Summariser, Visit};
use forewarn_cluster::archives::{
    Ancestor, Beginning, Bridge, Finding, Inheritance, Job, Keeping, Task,
};
use forewarn_cluster::{ClusterState, Command, Order, Orderer};
use forewarn_types::Versions;
use forewarn_types::alarm::Code;
use forewarn_types::tagged::Raw;

use crate::world::{CLUSTER, TIMING, World};

const PERIODS: u64 = 80;
const BLOCKS: u64 = 20;

fn settled(seed: u64, stores: usize) -> (World, Vec<Arc<Memory>>) {
    let (mut world, stores) =
        World::in_memory(seed, 5, (stores, true), Chain::new(PERIODS, BLOCKS, 10));
    world.run_until(World::is_settled);
    world.run_for(3 * TIMING.checkpoint);
    (world, stores)
}

fn order(world: &mut World, command: Command) -> Result<(), String> {
    world.entries += 1;
    let order = Order { by: Orderer::Operator, at_ms: world.now_ms, command };
    Rc::make_mut(&mut world.state).apply(world.entries, &order)
}

fn named(store: &Memory, part: &str) -> BTreeMap<String, Bytes> {
    store.shelf().objects.clone().into_iter().filter(|it| it.0.contains(part)).collect()
}

fn lose(store: &Memory, is_lost: impl Fn(&str) -> bool) {
    store.shelf().objects.retain(|name, _| !is_lost(name));
}

fn unreadable_blocks(world: &World) -> Vec<u64> {
    let read = |(number, block)| world.nodes[0].block(number).inspect(|it| assert_eq!(it, block));
    (1..).zip(&world.chain.blocks).filter(|it| read(*it).is_err()).map(|it| it.0).collect()
}

#[test]
fn one_lost_shard_is_repaired_and_all_are_made_anew() {
    let (mut world, stores) = settled(1, 1);
    let batches = |it: &World| it.state.archives().iter().next().unwrap().1.summaries.batches;
    let (sound, before) = (named(&stores[0], ".shard"), batches(&world));
    // Periods 0 to 39, 40 to 71, and 72 to 79. All that were merged are gone.
    assert_eq!(sound.len(), 4 + 2 + 1);
    stores[0].shelf().objects.insert(sound.keys().next().unwrap().clone(), "rot".into());
    world.run_until(|_| named(&stores[0], ".shard") == sound);
    assert_eq!(batches(&world), before);
    lose(&stores[0], |it| it.ends_with(".shard"));
    world.run_until(|it| {
        named(&stores[0], ".shard") == sound && batches(it) > before && it.is_settled()
    });
}

#[test]
fn a_restored_cluster_reads_the_summaries_that_it_inherits_and_deletes_none() {
    let (mut world, _) = settled(1, 1);
    let id = *world.state.archives().iter().next().unwrap().0;
    let ancestors = vec![Ancestor { cluster: "00000000000000ab".into(), periods: 75 }];
    let tips = [(id, world.truth[74].0)].into();
    order(&mut world, Command::Bequeath(Inheritance { ancestors, tips, ..Inheritance::default() }))
        .unwrap();
    world.log_members(9);
    let summaries = &world.state.archives().get(&id).unwrap().summaries;
    assert!(summaries.periods() == 72 && summaries.whole().all(|it| it.maker == Some(0xab)));
}

#[test]
fn a_restored_cluster_that_has_dropped_write_sets_writes_no_shard_for_its_ancestor() {
    let (mut world, stores) = settled(1, 1);
    order(&mut world, Command::DropWriteSets(3 * BLOCKS)).unwrap();
    world.run_until(|it| it.state.archives().thinned().is_some());
    let id = *world.state.archives().iter().next().unwrap().0;
    let ancestors = vec![Ancestor { cluster: "00000000000000ab".into(), periods: PERIODS }];
    let tips = [(id, world.truth[PERIODS as usize - 1].0)].into();
    order(&mut world, Command::Bequeath(Inheritance { ancestors, tips, ..Inheritance::default() }))
        .unwrap();
    world.log_members(9);
    let summaries = |it: &World| it.state.archives().get(&id).unwrap().summaries.clone();
    let first = summaries(&world).inputs(&(0..PERIODS))[0];
    // All but one.
    for shard in 1..first.shards() {
        let name = format!("00000000000000ab/summaries/000/0-39-{:x}-{shard}.shard", first.link);
        stores[0].shelf().objects.insert(name, world.chain.make(&first, shard, &[]).unwrap());
    }
    let before = named(&stores[0], "00000000000000ab/");
    world.run_until(|it| {
        assert_eq!(named(&stores[0], "00000000000000ab/"), before);
        summaries(it).periods() == PERIODS && summaries(it).whole().all(|it| it.maker.is_none())
    });
}

#[test]
fn one_copy_of_each_seal_is_enough_with_no_log() {
    for folder in ["/periods/", "/seals/"] {
        let (mut world, stores) = settled(1, 1);
        world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
        lose(&stores[0], |it| it.contains(folder) && it.ends_with(".seal"));
        assert_eq!(unreadable_blocks(&world), [0; 0]);
        world.run_until(|it| (0..PERIODS).all(|period| it.has(0, period)) && it.is_settled());
    }
}

#[test]
fn an_accepted_loss_ends_the_alarm_and_a_new_archive_copies_the_rest() {
    for with_seals in [false, true] {
        let (mut world, stores) = settled(2, 2);
        world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
        assert!(order(&mut world, Command::AcceptLoss(3)).unwrap_err().contains("no damage"));
        assert!(order(&mut world, Command::AcceptLoss(PERIODS)).is_err());
        let is_lost =
            |it: &str| world.truth[3].1.contains_key(it) && (with_seals || it.ends_with(".blocks"));
        stores.iter().for_each(|it| lose(it, is_lost));
        world.run_for(3 * TIMING.scrub);
        assert!(world.safe_periods() == 3 && world.alarms().contains(&Code::ArchiveDamaged));

        order(&mut world, Command::AcceptLoss(3)).unwrap();
        world.run_until(World::is_settled);
        for _ in 0..3 * TIMING.scrub / 1000 {
            world.run_for(1000);
            assert!(world.safe_periods() == PERIODS && world.alarms().is_empty());
        }
        lose(&stores[0], |_| true);
        world.run_until(|it| it.has(0, PERIODS - 1) && it.is_settled());
        assert!((0..PERIODS).all(|period| world.has(0, period) == (period != 3)));
        assert_eq!(unreadable_blocks(&world), Vec::from_iter(3 * BLOCKS + 1..=4 * BLOCKS));
    }
}

#[test]
fn thinning_loses_no_block_at_any_moment_and_stops_short_of_what_a_restore_needs() {
    for seed in 0..4 {
        let (mut world, stores) = settled(seed, 2);
        world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
        (world.is_lossy, world.pins) = (true, true);
        // The second order is past the checkpoints, less 512 blocks and 17 periods.
        for (through, thin) in [(10 * BLOCKS + 7, 10), (PERIODS * BLOCKS, 37)] {
            order(&mut world, Command::DropWriteSets(through)).unwrap();
            let is_done = |it: &Arc<Memory>| named(it, ".blocks").len() as u64 == PERIODS - thin;
            world.run_until(|world| {
                stores[0].shelf().drops_writes = world.now_ms % 20_000 < 3000;
                let thinned = world.state.archives().thinned().map_or(1, |it| it.last_block);
                for number in [1, thinned, thinned + 1] {
                    assert_eq!(
                        world.nodes[0].block(number).unwrap(),
                        world.chain.blocks[number as usize - 1]
                    );
                }
                stores.iter().all(is_done)
            });
            stores[0].shelf().drops_writes = false;
            world.run_for(2 * TIMING.scrub);
            assert!(
                stores.iter().all(|it| is_done(it) && named(it, ".thin").len() as u64 == 2 * thin)
            );
        }
        let sound = named(&stores[0], "/periods/");
        stores[0]
            .shelf()
            .objects
            .insert(named(&stores[1], ".thin").pop_first().unwrap().0, "rot".into());
        world.run_until(|it| named(&stores[0], "/periods/") == sound && it.is_settled());
    }
}

#[test]
fn seals_that_were_read_before_a_stretch_was_given_up_lead_no_read_astray() {
    let (mut world, stores) = settled(3, 1);
    world.nodes[0].block(76 * BLOCKS).unwrap();
    lose(&stores[0], |name| world.truth[10..].iter().any(|it| it.1.contains_key(name)));
    let apply = |world: &mut World, id, command| {
        world.entries += 1;
        let order = Order { by: Orderer::Node(id), at_ms: 0, command };
        Rc::make_mut(&mut world.state).apply(world.entries, &order).unwrap();
    };
    (1..=5).for_each(|id| apply(&mut world, id, Command::Announce(Versions::SUPPORTED)));
    order(&mut world, Command::RaiseVersion(Versions::SIXTH)).unwrap();
    let to = Beginning { period: 70, after: world.chain.position(70 * BLOCKS) };
    let bridge = Bridge { from: world.truth[9].0, to };
    order(&mut world, Command::BridgeHistory(bridge)).unwrap();
    let (archives, chain) = (&world.nodes[0].archives(), world.chain.clone());
    for (period, id) in (10..PERIODS).flat_map(|it| [(it, 1), (it, 2)]) {
        let (archive, state) = (archives[0].id(), world.state.archives());
        let step = state.get(&archive).unwrap().lane(Task::Add).step;
        let job = Job { archive, task: Task::Add, period, step };
        let visit = Visit { job, state, archives, source: &*chain, pace: &|_| Ok(()) };
        let note = Command::NotePeriod(job, visit.run().unwrap().0);
        apply(&mut world, id, note);
    }
    let read = world.nodes[0].history.block(world.state.archives(), archives, 72 * BLOCKS);
    assert_eq!(read.unwrap(), chain.blocks[72 * BLOCKS as usize - 1]);
}

#[test]
fn seals_that_were_read_before_a_loss_was_accepted_lead_no_read_astray() {
    let (world, stores) = settled(3, 1);
    world.nodes[0].block(76 * BLOCKS).unwrap();
    lose(&stores[0], |_| true);
    let archives = &[Archive::reach(stores[0].clone(), CLUSTER, Raw([7; 16])).unwrap()];
    let (archive, mut state, mut index) = (archives[0].id(), (*world.state).clone(), world.entries);
    let mut apply = |state: &mut ClusterState, by, command| {
        index += 1;
        state.apply(index, &Order { by, at_ms: 0, command }).unwrap();
    };
    for id in 1..=5 {
        let reach = Command::ReachArchives([(archive, Keeping::Durable)].into());
        apply(&mut state, Orderer::Node(id), reach);
    }
    let beginning = Beginning { period: 70, after: world.chain.position(70 * BLOCKS) };
    apply(&mut state, Orderer::Operator, Command::BeginHistory(beginning));
    // One node stores each period, and another reads it back.
    for (period, id) in (70..PERIODS).flat_map(|it| [(it, 1), (it, 2)]) {
        let step = state.archives().get(&archive).unwrap().lane(Task::Add).step;
        let (job, source) = (Job { archive, task: Task::Add, period, step }, &*world.chain);
        let visit = Visit { job, state: state.archives(), archives, source, pace: &|_| Ok(()) };
        let note = Command::NotePeriod(job, visit.run().unwrap().0);
        apply(&mut state, Orderer::Node(id), note);
    }
    for (number, block) in (1..).zip(&world.chain.blocks).skip(70 * BLOCKS as usize) {
        assert_eq!(
            world.nodes[0].history.block(state.archives(), archives, number).unwrap(),
            block
        );
    }
}

#[test]
fn an_accepted_loss_brings_the_checkpoint_that_a_restore_needs_and_an_alarm_until_then() {
    const LOST: u64 = 20;
    let first = (LOST + 1) * BLOCKS + 512;
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(PERIODS, BLOCKS, 10));
    let holding = |it: &World| it.state.archives().iter().next().map(|it| it.1.clone());
    let newest = |it: &World| holding(it)?.checkpoints.newest.map(|it| it.block);
    world.stop_scrub();
    // The last that falls due by itself is just too early.
    for periods in [LOST + 2, first / BLOCKS] {
        world.ready_periods = periods;
        world.run_until(|it| it.is_settled() && newest(it) == Some(it.head()));
        world.run_for(TIMING.patience);
    }
    world.nodes.iter_mut().for_each(|it| it.log.first_period = LOST + 1);
    lose(&stores[0], |it| it.contains(&format!("/0000/{LOST:03}/")) && it.ends_with(".blocks"));
    world.run_until(|it| order(it, Command::AcceptLoss(LOST)).is_ok());
    world.run_for(10 * TIMING.patience);
    let before = holding(&world).unwrap().lane(Task::Make).step;
    world.run_for(10 * TIMING.patience);
    assert!(world.alarms().into_iter().eq([Code::ArchiveBehind]));
    assert_eq!(holding(&world).unwrap().lane(Task::Make).step, before);

    world.ready_periods += 1;
    world.run_for(2 * TIMING.patience);
    assert!(newest(&world) >= Some(first) && world.is_settled());
}

#[test]
fn a_loss_is_put_back_only_for_the_periods_that_a_forced_start_kept() {
    const LOST: [u64; 2] = [3, 30];
    let lose_blocks = |world: &mut World, store: &Memory, period: u64| {
        world.nodes.iter_mut().for_each(|it| it.log.first_period = world.ready_periods);
        lose(store, |it| it.contains(&format!("/0000/{period:03}/")) && it.ends_with(".blocks"));
    };
    let (mut old, stores) = settled(1, 1);
    for period in LOST {
        lose_blocks(&mut old, &stores[0], period);
        old.run_until(|it| order(it, Command::AcceptLoss(period)).is_ok());
    }
    let mut decrees = old.state.decrees(Default::default());
    decrees.version = Some(Versions::SIXTH);

    // Another archive was behind, and the chain goes on from there with other blocks.
    let (mut world, stores) = World::in_memory(2, 5, (1, true), Chain::new(PERIODS, BLOCKS, 11));
    world.ready_periods = LOST[1];
    world.run_until(World::is_settled);
    order(&mut world, Command::Reinstate(decrees.into())).unwrap();
    world.ready_periods = PERIODS;
    world.run_until(World::is_settled);
    lose_blocks(&mut world, &stores[0], LOST[1]);
    world.run_for(3 * TIMING.scrub);
    assert!(world.alarms().contains(&Code::ArchiveDamaged), "its damage raises no alarm");
    assert_eq!(world.state.archives().lost(), &LOST[..1]);
}

#[test]
fn a_shard_is_repaired_though_the_period_with_which_it_is_scrubbed_is_lost() {
    let (mut world, stores) = settled(1, 1);
    world.nodes.iter_mut().for_each(|it| it.log.first_period = PERIODS);
    // A summary's last shard is read with its last period.
    let (shard, _) = named(&stores[0], "/0-39-").pop_last().unwrap();
    lose(&stores[0], |it| it.contains("/0000/039/") && it.ends_with(".blocks"));
    world.run_until(|it| order(it, Command::AcceptLoss(39)).is_ok());
    world.run_until(World::is_settled);
    lose(&stores[0], |it| it == shard);
    world.run_for(3 * TIMING.scrub);
    assert!(
        named(&stores[0], ".shard").contains_key(&shard) && world.is_settled(),
        "it stays lost"
    );
}

/// A newer checkpoint is confirmed while a job that met the old limit is reported.
#[test]
fn a_report_of_an_old_limit_does_not_stop_thinning_at_the_new_one() {
    let (mut world, _) = World::in_memory(1, 5, (1, true), Chain::new(PERIODS, BLOCKS, 10));
    let holding = |it: &World| it.state.archives().iter().next().unwrap().1.clone();
    let apply = |world: &mut World, id, command| {
        world.entries += 1;
        let order = Order { by: Orderer::Node(id), at_ms: world.now_ms, command };
        Rc::make_mut(&mut world.state).apply(world.entries, &order).unwrap();
    };
    world.stop_scrub();
    (1..=5).for_each(|id| apply(&mut world, id, Command::Announce(Versions::SUPPORTED)));
    order(&mut world, Command::RaiseVersion(Versions::SIXTH)).unwrap();
    world.ready_periods = 10;
    world.run_until(World::is_settled);
    order(&mut world, Command::DropWriteSets(5 * BLOCKS)).unwrap();
    world.run_until(|it| holding(it).thinning.stopped_at.is_some());
    let (archive, mut step) = (*world.state.archives().iter().next().unwrap().0, 0);
    world.run_until(|it| {
        // A restore needs 17 periods and 512 blocks.
        let has_passed =
            it.state.archives().thinning_limit().unwrap().checkpoint >= 18 * BLOCKS + 512;
        if !has_passed {
            step = holding(it).lane(Task::Thin).step;
            it.ready_periods = PERIODS.min(holding(it).periods() + 1);
        }
        has_passed
    });
    let (late, limit) = (
        Job { archive, task: Task::Thin, period: 0, step },
        world.state.archives().thinning_limit(),
    );
    apply(&mut world, 2, Command::NotePeriod(late, Finding::Sound));
    world.run_for(10 * TIMING.patience);
    assert_eq!(world.state.archives().thinning_limit(), limit);
    assert!(holding(&world).thinning.periods > 0);
}
