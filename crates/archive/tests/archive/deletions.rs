//! What an archive's upkeep may not delete, whatever its storage answers.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use forewarn_archive::testing::{Chain, Memory, Mishap, Verb};
use forewarn_archive::{Archive, Saved};
use forewarn_cluster::archives::{Ancestor, Inheritance};
use forewarn_cluster::{Command, Order, Orderer};
use forewarn_types::alarm::Code;

use crate::backup_faults::Trimmed;
use crate::heads::{gives_all, read};
use crate::world::{CLUSTER, TIMING, World};

pub fn settled(chain: Chain) -> (World, Arc<Memory>) {
    let (mut world, mut stores) = World::in_memory(1, 5, (1, true), chain);
    world.pins = true;
    world.run_until(|it| it.is_settled() && gives_all(it, 0));
    world.run_for(TIMING.patience);
    (world, stores.remove(0))
}

/// A cluster that has given up the history of `lost`.
fn rival_of(lost: &World, chain: Chain) -> World {
    let mut rival = World::new(2, 5, (lost.stores.clone(), true), chain);
    rival.pins = true;
    rival
}

fn named(store: &Memory, part: &str) -> BTreeSet<String> {
    store.shelf().objects.keys().filter(|it| it.contains(part)).cloned().collect()
}

pub fn order(world: &mut World, command: Command) {
    world.entries += 1;
    let order = Order { by: Orderer::Operator, at_ms: world.now_ms, command };
    Rc::make_mut(&mut world.state).apply(world.entries, &order).unwrap();
}

fn thin_ten_periods(world: &mut World) {
    order(world, Command::DropWriteSets(world.truth[9].0.last_block));
    world.run_until(|it| it.state.archives().thinned().is_some_and(|it| it.period == 9));
    world.run_for(3 * TIMING.patience);
}

#[test]
fn a_history_that_was_given_up_outlasts_empty_listings_of_the_heads() {
    for every in 1..=3 {
        let (lost, store) = settled(Chain::new(10, 3, 10));
        let (mut rival, mut count) = (rival_of(&lost, Chain::new(30, 3, 11)), 0);
        store.shelf().mishap = Some(Box::new(move |verb, name, _| {
            (verb == Verb::List && name.ends_with("/heads")).then_some(())?;
            count += 1;
            (count % every == 0).then_some(Mishap::Blank)
        }));
        rival.run_for(5 * TIMING.checkpoint);
        store.shelf().mishap = None;
        let found = Saved::find_in(&rival.stores[0], [CLUSTER]).unwrap();
        let own = found.into_iter().flatten().find(|it| it.end().block == 30).unwrap();
        assert_eq!(read(&own, &lost.chain).unwrap(), 30);
    }
}

#[test]
fn all_that_a_damaged_head_may_have_named_stays_until_an_operator_says_otherwise() {
    let (lost, store) = settled(Chain::new(10, 3, 10));
    let states = named(&store, "/checkpoints/");
    let mut heads = store.shelf().objects.clone();
    heads.retain(|it, _| it.contains("/heads/"));
    store.shelf().objects.extend(heads.keys().map(|it| (it.clone(), "rot".into())));
    let mut rival = rival_of(&lost, Chain::new(30, 3, 11));
    rival.run_until(|it| it.alarms().contains(&Code::ArchiveDamaged));
    rival.run_for(9 * TIMING.checkpoint);
    assert_eq!(rival.alarms(), BTreeSet::<Code>::new());
    // A mark spares a step, and both histories have used the first ones.
    let (mut others, marks) = (named(&store, ".checkpoint"), named(&store, "-spared"));
    others.retain(|it| !marks.contains(&format!("{}-spared", it.split_once('-').unwrap().0)));
    assert_eq!((marks.len(), others.len()), (2, 3));
    store.shelf().objects.extend(heads.clone());
    let put_back = Saved::find_in(&rival.stores[0], [CLUSTER]).unwrap().remove(1).unwrap();
    assert_eq!(read(&put_back, &lost.chain).unwrap(), 30);

    store.shelf().objects.retain(|it, _| !heads.contains_key(it) && !it.ends_with("-spared"));
    rival.run_until(|it| it.is_settled() && states.is_disjoint(&named(&store, "")));
    assert!(gives_all(&rival, 0));
}

#[test]
fn a_checkpoint_that_reads_miss_is_not_given_up_while_it_is_listed() {
    let (mut world, store) = settled(Chain::new(3, 3, 10));
    let newest = |it: &World| it.state.archives().iter().next().unwrap().1.checkpoints.newest;
    let before = newest(&world);
    let (missed, misses) = std::sync::mpsc::channel();
    store.shelf().mishap = Some(Box::new(move |verb, name, _| {
        (verb == Verb::Get && name.ends_with(".state")).then(|| missed.send(()).unwrap())?;
        Some(Mishap::Blank)
    }));
    world.run_until(|_| misses.try_recv().is_ok());
    world.run_for(TIMING.patience);
    assert_eq!(newest(&world), before);
}

#[test]
fn an_offer_that_cannot_be_read_gives_way_to_another() {
    let (mut world, stores) = World::in_memory(1, 5, (1, true), Chain::new(3, 3, 10));
    (world.pins, world.unchecked) = (true, 1);
    world.run_until(|_| !named(&stores[0], ".state").is_empty());
    let bad = named(&stores[0], ".state");
    stores[0].shelf().mishap = Some(Box::new(move |verb, name, _| {
        (verb == Verb::Get && bad.contains(name)).then_some(Mishap::Refused)
    }));
    world.unchecked = 0;
    world.run_until(|it| gives_all(it, 0));
}

#[test]
fn thinning_spares_a_history_that_was_given_up() {
    let (lost, _) = settled(Chain::new(5, 20, 10));
    let mut rival = rival_of(&lost, Chain::new(60, 20, 10));
    // Such a head stays for good, and shares its first periods with the chain.
    let heads = rival.stores[0].list(&format!("{CLUSTER}/heads")).unwrap();
    let path = |it| format!("{CLUSTER}/heads/{it}");
    let head = rival.stores[0].get(&path(&*heads[0]), 0..1 << 20).unwrap().unwrap();
    rival.run_until(|it| it.is_settled() && gives_all(it, 0));
    rival.pins = false;
    rival.stores[0].replace(&path("0.head"), head).unwrap();
    thin_ten_periods(&mut rival);
    assert!((0..10).all(|period| rival.has(0, period) == (period < 5)));
}

#[test]
fn a_head_that_cannot_be_compared_holds_up_no_other() {
    let (mut world, store) = settled(Chain::new(5, 20, 10));
    let old = store.shelf().objects.clone().into_iter().find(|it| it.0.ends_with(".head")).unwrap();
    world = rival_of(&world, Chain::new(70, 20, 10));
    world.ready_periods = 60;
    world.run_until(|it| it.is_settled() && gives_all(it, 0));
    thin_ten_periods(&mut world);
    (world.pins, world.ready_periods) = (false, 70);
    world.run_until(World::is_settled);
    store.shelf().objects.insert(format!("{CLUSTER}/heads/0.head"), old.1);
    let (archive, trimmed) = (&world.nodes[0].archives()[0], Trimmed::at(&world.chain, 1400));
    let holding = world.state.archives().get(&archive.id()).unwrap();
    forewarn_archive::pin(archive, holding, &trimmed, Default::default()).unwrap();
    let heads = named(&store, ".head");
    assert!(heads.len() == 2 && heads.first().unwrap().ends_with("/0.head"), "{heads:?}");
}

#[test]
fn thinning_spares_what_a_backup_or_a_restored_cluster_in_the_same_place_names() {
    for (home, kept) in [("backup", 10), ("00000000000000ab", 4)] {
        let (mut world, store) = settled(Chain::new(60, 20, 10));
        let (id, holding) = world.state.archives().iter().next().unwrap();
        if home == "backup" {
            let own = named(&store, ".head").pop_first().unwrap();
            let head = store.shelf().objects[&own].clone();
            store.shelf().objects.insert("backup/heads/1.head".into(), head);
        } else {
            let mut heir = rival_of(&world, Chain::default());
            let ancestors = vec![Ancestor { cluster: CLUSTER.into(), periods: kept }];
            order(&mut heir, Command::Bequeath(Inheritance { ancestors, ..Default::default() }));
            heir.log_members(9);
            let archive = Archive::known(store.clone(), home, heir.state.archives(), *id);
            let mut holding = holding.clone();
            holding.tip = Some(world.truth[3].0);
            forewarn_archive::pin(&archive, &holding, &*world.chain, Default::default()).unwrap();
        }
        thin_ten_periods(&mut world);
        assert!((0..10).all(|period| world.has(0, period) == (period < kept)), "{home}");
        assert_eq!(world.alarms(), [Code::ArchiveBehind].into(), "{home}");
        store.shelf().objects.retain(|it, _| !it.starts_with(home));
        world.run_until(|it| it.is_settled() && (0..10).all(|period| !it.has(0, period)));
    }
}

#[test]
fn thinning_deletes_nothing_while_a_folder_shows_no_head() {
    for home in [CLUSTER, "00000000000000ab"] {
        let (mut world, store) = settled(Chain::new(60, 20, 10));
        world.run_for(3 * TIMING.checkpoint);
        Archive::reach(store.clone(), home, Default::default()).unwrap();
        world.pins = false;
        store.shelf().mishap = Some(Box::new(move |verb, name, _| {
            (verb == Verb::List && name == format!("{home}/heads")).then_some(Mishap::Blank)
        }));
        order(&mut world, Command::DropWriteSets(200));
        world.run_for(TIMING.checkpoint);
        assert!((0..10).all(|period| world.has(0, period)), "{home}");
        assert!(!world.alarms().is_empty(), "{home}");
        store.shelf().mishap = None;
        store.shelf().objects.remove("00000000000000ab/archive");
        world.run_until(|it| it.is_settled() && (0..10).all(|period| !it.has(0, period)));
    }
}

#[test]
fn a_head_that_has_lost_either_copy_is_written_again() {
    let (mut world, store) = settled(Chain::new(3, 3, 10));
    for copy in [".head", ".spare"] {
        store.shelf().objects.retain(|it, _| !it.ends_with(copy));
        world.pin(0, 0);
        assert_eq!(named(&store, "/heads/").len(), 2, "{copy}");
    }
}
