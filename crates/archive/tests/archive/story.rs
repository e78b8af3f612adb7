//! One place's life, drawn from a seed: a cluster grows, drops write sets and is backed up, beside a history that
//! it has given up, while the storage errs. Nothing harms a stored byte, so whatever could once be read in full
//! must stay so. `FOREWARN_ARCHIVE_SEEDS=0..5000` runs other seeds.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use forewarn_archive::Saved;
use forewarn_archive::testing::{Chain, Memory, Mishap, Verb};
use forewarn_cluster::Command;
use forewarn_types::alarm::Code;
use rand::RngExt;

use crate::backup_faults::Trimmed;
use crate::backups::{PERIOD, Place, at};
use crate::deletions::{order, settled};
use crate::heads::read;
use crate::world::{CLUSTER, TIMING, World};

/// Thinning stays 17 periods and 512 blocks behind.
const PERIODS: u64 = 64;
const STEPS: usize = 24;
const MISHAPS: [Mishap; 4] = [Mishap::Blank, Mishap::Refused, Mishap::Unanswered, Mishap::Repeated];

/// Spoils one request in `rarity`, in bursts for each name. It goes by names, so threads do not matter.
fn disturb(store: &Memory, seed: u64, rarity: usize, spares: &'static [&str]) {
    let mut tries = BTreeMap::<String, u64>::new();
    store.shelf().mishap = Some(Box::new(move |verb, name, _| {
        let (tries, mut hasher) = (tries.entry(name.into()).or_default(), DefaultHasher::new());
        *tries += 1;
        (seed, name, *tries / (1 + seed % 3)).hash(&mut hasher);
        let mishap = *MISHAPS.get(hasher.finish() as usize % (rarity * MISHAPS.len()))?;
        // A write that is not kept is a lost byte.
        let is_fair = (verb, mishap) != (Verb::Put, Mishap::Blank);
        (is_fair && !spares.iter().any(|it| name.contains(it))).then_some(mishap)
    }));
}

/// Returns how many runs of the backup succeeded, and whether any period was thinned.
fn story(seed: u64) -> (usize, bool) {
    let (lost, store) = settled(Chain::new(2, PERIOD, 11));
    let name = Saved::find_in(&lost.stores[0], [CLUSTER]).unwrap().remove(0).unwrap().to_string();
    let mut world =
        World::new(seed, 5, (lost.stores.clone(), true), Chain::new(PERIODS, PERIOD, 10));
    (world.pins, world.ready_periods) = (true, 1);
    world.run_until(World::is_settled);
    let mut backup = Place::new();
    backup.cluster = CLUSTER;
    if world.rng.random() {
        (backup.memory, backup.objects) = (store.clone(), store.clone());
    }
    let (mut promised, mut oldest, mut head, mut runs) = (None, None, 0, 0);
    for step in 0..STEPS {
        let (draw, rarity) = (world.rng.random(), [10, 100, 1000][world.rng.random_range(0..3)]);
        if step % 2 == 0 {
            world.ready_periods = PERIODS.min(world.ready_periods + world.rng.random_range(0..16));
            if world.rng.random_ratio(1, 4) {
                let through = world.rng.random_range(1..=world.head());
                order(&mut world, Command::DropWriteSets(through));
            }
            // The world reads periods itself, to judge the nodes' reports.
            disturb(&store, draw, rarity, &["/periods/", "/seals/"]);
            world.run_for(TIMING.checkpoint);
        } else {
            let tip = world
                .state
                .archives()
                .iter()
                .filter_map(|it| it.1.tip)
                .max_by_key(|it| it.period)
                .unwrap();
            let tail = world.rng.random_range(0..PERIOD);
            head = (tip.last_block + tail).clamp(head, PERIODS * PERIOD);
            disturb(&backup.memory, draw, rarity, &[]);
            let donor = Trimmed::over(at(&world.chain, head), store.clone(), CLUSTER, tip);
            if let Ok(saved) = backup.run(&donor) {
                (promised, runs) = (Some(head), runs + 1);
                oldest.get_or_insert((
                    saved.checkpoints()[0],
                    world.state.archives().thinned().is_none(),
                ));
            }
        }
        store.shelf().mishap = None;
        backup.memory.shelf().mishap = None;

        let case = format!("seed {seed}, step {step}");
        let mut histories =
            Saved::find_in(&world.stores[0], [CLUSTER]).unwrap().into_iter().flatten();
        let given_up = histories.find(|it| it.to_string() == name).expect(&case);
        read(&given_up, &lost.chain).expect(&case);
        if let Some((oldest, began_whole)) = oldest {
            let saved =
                Saved::find_in(&backup.objects, ["backup"]).unwrap().remove(0).expect(&case);
            assert!(Some(saved.end().block) >= promised, "{case}");
            assert_eq!(saved.checkpoints()[0], oldest, "{case}");
            if began_whole {
                read(&saved, &world.chain).expect(&case);
            }
        }
    }
    // Write sets that another history in the place needs have an alarm, until that is deleted.
    world.run_until(|it| it.alarms().iter().all(|it| *it == Code::ArchiveBehind));
    let histories = Saved::find_in(&world.stores[0], [CLUSTER]).unwrap().into_iter().flatten();
    let ended = Vec::from_iter(histories.filter(|it| it.to_string() == name));
    let is_of =
        |name: &str| ended.iter().any(|it| name.starts_with(&format!("{}.", it.head_files())));
    store.shelf().objects.retain(|name, _| !name.starts_with("backup/") && !is_of(name));
    world.run_until(World::is_settled);
    (runs, world.state.archives().thinned().is_some())
}

#[test]
fn no_upkeep_or_backup_reduces_what_can_be_restored() {
    let seeds = std::env::var("FOREWARN_ARCHIVE_SEEDS").unwrap_or("0..12".into());
    let [first, end] =
        <[_; 2]>::from(seeds.split_once("..").unwrap()).map(|it| it.parse().unwrap());
    let told = Vec::from_iter((first..end).inspect(|it| println!("seed {it}")).map(story));
    assert!(told.iter().any(|&(runs, has_thinned)| runs > 3 && has_thinned), "{told:?}");
}
