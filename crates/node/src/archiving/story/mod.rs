//! A ledger's life, drawn from a seed, on storage that errs and loses things. It runs the real log, store, index,
//! upkeep, `backup`, `verify` and `restore` against a model. After each step:
//!
//! - Every answer is the model's, or an error.
//! - No last copy of a period has gone, unless by an order or by the story's own hand.
//! - If `verify` passes, `restore` works. Whatever it restores is the model's chain.
//! - A backup that a run has vouched for, and a stopped cluster's archive, give all that they once did.
//! - Left alone, a cluster ends its alarms. Then each of its archives is whole, and it answers.
//!
//! `FOREWARN_STORY_SEEDS=0..5000` runs other seeds. A seed fixes the steps, but the index has threads.

mod answers;
mod backups;
mod calm;
mod cluster;
mod copies;
mod harm;
mod heirs;
mod leftovers;
mod model;
mod operator;
mod restores;
mod shards;
mod steps;
mod store;
mod tales;
mod upkeep;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use self::backups::Promise;
use self::cluster::Cluster;
use self::model::Model;
use self::store::{Contents, Store, Weather};

const STEPS: usize = 30;

#[derive(Clone, Copy, Debug)]
enum Step {
    Grow,
    Run,
    Rest,
    Scrub,
    ChangeClients,
    FinalizeUpgrade,
    DropWriteSets,
    BackUp,
    Restore,
    Restart,
    ReplaceArchive,
    Snapshot,
    Harm,
    LoseShards,
    LosePeriod,
    LoseArchives,
    PutBack,
    SpoilIndex,
}

const WEIGHTS: [(Step, u32); 18] = [
    (Step::Grow, 4),
    (Step::Run, 5),
    (Step::Rest, 2),
    (Step::Scrub, 1),
    (Step::ChangeClients, 2),
    (Step::FinalizeUpgrade, 1),
    (Step::DropWriteSets, 2),
    (Step::BackUp, 4),
    (Step::Restore, 3),
    (Step::Restart, 1),
    (Step::ReplaceArchive, 1),
    (Step::Snapshot, 1),
    (Step::Harm, 6),
    (Step::LoseShards, 1),
    (Step::LosePeriod, 1),
    (Step::LoseArchives, 1),
    (Step::PutBack, 1),
    (Step::SpoilIndex, 1),
];

/// A story's first steps mostly follow one of these, for the first cluster. Chance alone seldom gets so far.
const OPENINGS: [&[Step]; 4] = {
    use Step::*;
    [
        &[Grow, Run, BackUp, Grow, Run, Snapshot],
        &[Grow, BackUp, Grow, Grow, Rest, ChangeClients, Run, DropWriteSets, Scrub, BackUp],
        &[Grow, Grow, Grow, Rest, Restore, DropWriteSets, Scrub, LoseShards, Scrub],
        &[Grow, Grow, Grow, Rest, ChangeClients, Run, Restore, LosePeriod, Scrub, PutBack],
    ]
};

struct Story {
    rng: StdRng,
    /// Those that run, oldest first.
    clusters: Vec<Cluster>,
    /// By their tags, each with its archives.
    stopped: BTreeMap<String, (Model, Vec<Arc<Store>>)>,
    stores: Vec<Arc<Store>>,
    /// The tag of the cluster whose backup each store has.
    backups: BTreeMap<usize, String>,
    /// By store, and folder at its top.
    promises: BTreeMap<(usize, String), Promise>,
    /// The stores that have ever been harmed.
    harmed: BTreeSet<usize>,
    snapshots: BTreeMap<usize, Contents>,
    /// The objects of periods that were lost everywhere.
    buried: Vec<(Arc<Store>, Contents)>,
}

impl Story {
    fn tell(seed: u64) {
        println!("seed {seed}");
        let rng = StdRng::seed_from_u64(seed);
        let mut story = Self {
            rng,
            clusters: Vec::new(),
            stopped: BTreeMap::new(),
            stores: Vec::new(),
            backups: BTreeMap::new(),
            promises: BTreeMap::new(),
            harmed: BTreeSet::new(),
            snapshots: BTreeMap::new(),
            buried: Vec::new(),
        };
        let (tag, places) = (story.new_tag(), story.new_places());
        story.clusters.push(Cluster::found(tag, places, &mut story.rng));
        // Each story has its own mix, so that rare steps meet.
        let weights = WEIGHTS.map(|(step, weight)| (step, weight * story.rng.random_range(0..4)));
        let opening = *OPENINGS.choose(&mut story.rng).unwrap();
        story.change_clients(0);
        for number in 0..STEPS {
            let drawn = weights.choose_weighted(&mut story.rng, |it| it.1).unwrap().0;
            let nth = story.rng.random_range(0..story.clusters.len());
            match opening.get(number).filter(|_| story.rng.random_ratio(15, 16)) {
                Some(&step) => story.take(step, 0),
                None => story.take(drawn, nth),
            }
            story.check();
        }
        story.end();
    }

    fn take(&mut self, step: Step, nth: usize) {
        let rarity = [30, 300, 3000, 0].choose(&mut self.rng).copied().filter(|it| *it > 0);
        let weather = rarity.map(|rarity| Weather { seed: self.rng.random(), rarity });
        println!("{step:?}, {}, {weather:?}", self.clusters[nth].tag);
        match step {
            Step::Grow => self.grow(nth),
            Step::Run => self.run(weather),
            Step::Rest => self.clusters[nth].come_to_rest(),
            Step::Scrub => self.scrub(),
            Step::ChangeClients => self.change_clients(nth),
            Step::FinalizeUpgrade => self.clusters[nth].finalize_upgrade(),
            Step::DropWriteSets => self.drop_write_sets(nth),
            Step::BackUp => self.back_up(nth, weather),
            Step::Restore => self.restore(weather),
            Step::Restart => self.restart(nth),
            Step::ReplaceArchive => self.replace_archive(nth),
            Step::Snapshot => self.take_snapshot(),
            Step::Harm => self.harm(),
            Step::LoseShards => self.lose_shards(nth),
            Step::LosePeriod => self.lose_a_period(nth),
            Step::LoseArchives => self.lose_the_archives(),
            Step::SpoilIndex => self.clusters[nth].flip_a_bit_of_the_index(&mut self.rng),
            Step::PutBack => self.put_back(),
        }
    }

    fn check(&mut self) {
        for cluster in &mut self.clusters {
            // An ancestor cannot know of an heir whose folder has gone.
            if std::mem::replace(&mut cluster.copies.is_headless, false) {
                cluster.excuse_thinning();
            }
            cluster.copies.is_headless = cluster.is_headless();
            let losses = cluster.losses(cluster.trimmed_periods());
            assert_eq!(losses, [], "{} has lost the last copies", cluster.tag);
            cluster.question(4, &mut self.rng);
        }
    }

    fn end(&mut self) {
        println!("The end");
        self.scrub();
        for (number, home) in Vec::from_iter(self.promises.keys().cloned()) {
            self.renew_promise(number, &home);
        }
    }

    fn in_weather<T>(&mut self, weather: Option<Weather>, work: impl FnOnce(&mut Self) -> T) -> T {
        self.stores.iter().for_each(|it| it.set_weather(weather));
        let outcome = work(self);
        self.stores.iter().for_each(|it| it.set_weather(None));
        outcome
    }

    fn new_tag(&self) -> String {
        format!("{:016x}", 0xa + self.clusters.len() + self.stopped.len())
    }

    fn new_store(&mut self) -> Arc<Store> {
        self.stores.push_mut(Store::new(self.stores.len())).clone()
    }

    fn new_places(&mut self) -> Vec<Arc<Store>> {
        (0..if self.rng.random_ratio(1, 3) { 1 } else { 2 }).map(|_| self.new_store()).collect()
    }

    fn stores_in_use(&self) -> Vec<Arc<Store>> {
        let places = self.clusters.iter().flat_map(|it| it.upkeep.places.clone());
        places.chain(self.backups.keys().map(|it| self.stores[*it].clone())).collect()
    }
}

/// Every second seed, so that two cores share them.
fn tell(first: u64) {
    let seeds = std::env::var("FOREWARN_STORY_SEEDS").unwrap_or("0..12".into());
    let (start, end) = seeds.split_once("..").expect("a range");
    let all = start.parse::<u64>().unwrap()..end.parse().unwrap();
    all.filter(|it| it % 2 == first).for_each(Story::tell);
}

#[test]
fn even_seeds_lose_no_history_and_give_no_wrong_answer() {
    tell(0);
}

#[test]
fn odd_seeds_lose_no_history_and_give_no_wrong_answer() {
    tell(1);
}
