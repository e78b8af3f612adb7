//! What operators and clients do in a story.

use forewarn_cluster::{Command, KeyHash, Terms};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Story;
use super::backups::{self, Promise};
use super::cluster::Cluster;
use super::copies::Lack;
use super::store::Weather;

/// Thinning stays 17 periods and 512 blocks behind, and a node keeps the index of 16 periods.
const PERIODS_ENOUGH: u64 = 64;

impl Story {
    pub fn grow(&mut self, nth: usize) {
        let cluster = &mut self.clusters[nth];
        let most = if cluster.model.periods() < PERIODS_ENOUGH { 900 } else { 100 };
        let blocks =
            self.rng.random_range(if cluster.model.head() < 900 { most / 3 } else { 1 }..most);
        cluster.grow(blocks, &mut self.rng);
        println!("  to block {}, period {}", cluster.model.head(), cluster.model.periods());
    }

    /// The clusters take turns, and are asked meanwhile.
    pub fn run(&mut self, weather: Option<Weather>) {
        let (turns, is_hours_later) = (self.rng.random_range(1..12), self.rng.random_ratio(1, 3));
        self.in_weather(weather, |Self { clusters, rng, .. }| {
            clusters.iter_mut().filter(|_| is_hours_later).for_each(Cluster::pass_hours);
            for _ in 0..turns {
                for cluster in &mut *clusters {
                    cluster.run_for(rng.random_range(0..10_000));
                    cluster.question(1, rng);
                }
            }
        });
    }

    /// Afterwards every archive passes `verify`, and every question has its answer.
    pub fn scrub(&mut self) {
        for nth in 0..self.clusters.len() {
            self.clusters[nth].scrub();
            self.clusters.iter().for_each(|it| _ = it.question(10, &mut self.rng));
            let cluster = &mut self.clusters[nth];
            cluster.must_answer(30, &mut self.rng);
            let place = cluster.upkeep.places.choose(&mut self.rng).unwrap();
            // One that nobody keeps may be left over. The others must be there, to cover the periods.
            // Nor does the scrub read write sets that were spared for another history.
            let is_thin = |name: &str| {
                place.contents().contains_key(&format!(
                    "{}.thin",
                    name.rsplit_once('.').map_or(name, |it| it.0)
                ))
            };
            let is_left_over =
                |it: &String| it.ends_with(".shard") || !it.ends_with(".thin") && is_thin(it);
            let left_over = place.names(false).into_iter().filter(is_left_over);
            left_over.for_each(|name| _ = place.edit(|it| it.remove(&name)));
            if let Err(error) = Promise::of(place, &cluster.tag) {
                let is_too_short = matches!(error.downcast_ref(), Some(forewarn_audit::Error::NoCheckpointAfter(end)) if end + 512 > cluster.model.head());
                assert!(
                    is_too_short || cluster.model.head() == 0,
                    "{} in store {} has been scrubbed: {error:#}",
                    cluster.tag,
                    place.number
                );
            } else if self.rng.random() {
                let store = self.new_store();
                self.backups.insert(store.number, self.clusters[nth].tag.clone());
                let mut run = || self.clusters[nth].back_up(&store, 0, &mut self.rng);
                // The donor may drop its genesis state meanwhile, and the command then asks another.
                let is_vouched = run().or_else(|_| run());
                assert!(is_vouched.expect("a cluster at rest gives a new backup"));
                self.renew_promise(store.number, backups::HOME);
            }
        }
    }

    pub fn change_clients(&mut self, nth: usize) {
        let cluster = &mut self.clusters[nth];
        let model = &mut cluster.model;
        let removed = model.clients.difference(&model.removed).next().cloned();
        let name = format!("client{}", self.rng.random::<u32>());
        model.clients.insert(name.clone());
        model.removed.extend(removed.clone());
        cluster
            .order(Command::AddClient(name, KeyHash(self.rng.random()), Terms::default()))
            .unwrap();
        removed.into_iter().for_each(|it| cluster.order(Command::RemoveClient(it)).unwrap());
    }

    pub fn drop_write_sets(&mut self, nth: usize) {
        let cluster = &mut self.clusters[nth];
        let archived = cluster.state().archives().iter().map(|it| it.1.last_block()).max();
        let Some(through) = (1..=archived.unwrap_or(0)).choose(&mut self.rng) else { return };
        println!("  through block {through}, in period {}", cluster.model.period_of(through));
        cluster.order(Command::DropWriteSets(through)).unwrap();
        // It serves no state from before, though it leaves the periods that it has inherited as they are.
        for period in 0..cluster.model.period_of(through + 1) {
            cluster.copies.excuse(period, Lack::WriteSets);
        }
    }

    pub fn restart(&mut self, nth: usize) {
        let keeps_index = self.rng.random();
        println!("  keeps its index: {keeps_index}");
        let restarted = self.clusters.remove(nth).restart(keeps_index, &mut self.rng);
        self.clusters.insert(nth, restarted);
    }

    /// Once no alarm stands, the old one is gone at once.
    pub fn replace_archive(&mut self, nth: usize) {
        let (new, cluster) = (self.new_store(), &mut self.clusters[nth]);
        if cluster.upkeep.places.len() == 1 {
            return;
        } else if cluster.upkeep.places.iter().any(|it| !it.names(false).is_empty()) {
            cluster.scrub();
        }
        cluster.come_to_rest();
        let place = self.rng.random_range(0..cluster.upkeep.places.len());
        println!("  store {} by {}", cluster.upkeep.places[place].number, new.number);
        cluster.upkeep.places[place] = new;
        // An ancestor may have thinned the other.
        cluster.excuse_thinning();
        self.restart(nth);
    }

    pub fn back_up(&mut self, nth: usize, weather: Option<Weather>) {
        let Cluster { tag, upkeep, .. } = &self.clusters[nth];
        let own =
            self.backups.iter().filter(|it| it.1 == tag).map(|it| *it.0).choose(&mut self.rng);
        let beside =
            upkeep.places.iter().map(|it| it.number).find(|it| !self.backups.contains_key(it));
        let number = match (self.rng.random_range(0..6), own, beside) {
            (0..4, Some(own), _) => own,
            (0 | 4, _, Some(beside)) => beside,
            _ => self.new_store().number,
        };
        let is_harmed = self.harmed.contains(&number);
        let scrub_bytes = *[0, 4 << 20, u64::MAX].choose(&mut self.rng).unwrap();
        self.backups.insert(number, self.clusters[nth].tag.clone());
        let outcome = self.in_weather(weather, |Self { clusters, stores, rng, .. }| {
            clusters[nth].back_up(&stores[number], scrub_bytes, rng)
        });
        println!(
            "  to store {number}, reading {scrub_bytes}: {:?}",
            outcome.as_ref().map_err(ToString::to_string)
        );
        let is_promised = self.promises.contains_key(&(number, backups::HOME.into()));
        if is_promised || matches!(outcome, Ok(true)) && (scrub_bytes == u64::MAX || !is_harmed) {
            self.renew_promise(number, backups::HOME);
        }
    }

    pub fn renew_promise(&mut self, number: usize, home: &str) {
        let (key, now) = ((number, home.to_string()), Promise::of(&self.stores[number], home));
        let now = match now {
            Ok(now) => now,
            // A running ancestor deletes the summaries that it has merged. They can be made again.
            Err(why) if !home.ends_with('a') && why.to_string().contains("/summaries") => return,
            Err(why) => panic!("{home} in store {number} fails verify: {why:#}"),
        };
        let old = self.promises.get(&key);
        assert!(old.is_none_or(|it| it.is_kept_by(&now)), "{key:?} gave {old:?}, and now {now:?}");
        self.promises.insert(key, now);
    }
}
