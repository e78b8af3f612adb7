//! Which of a cluster's periods still have a sound copy, by a look behind the product's back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::cluster::Cluster;
use super::store::Store;

/// From best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lack {
    #[default]
    Nothing,
    WriteSets,
    Objects,
}

#[derive(Default)]
pub struct Copies {
    /// The digests of each period's objects, as far as any has been seen, and which are seals.
    digests: BTreeMap<u64, BTreeSet<(String, bool)>>,
    /// What an order, or harm to the last copy, has taken of each period.
    excused: BTreeMap<u64, Lack>,
    /// After the last step, one of its archives had no head.
    pub is_headless: bool,
}

impl Copies {
    pub fn excused(&self, period: u64) -> Lack {
        self.excused.get(&period).copied().unwrap_or_default()
    }

    pub fn excuse(&mut self, period: u64, lack: Lack) {
        self.excused.insert(period, self.excused(period).max(lack));
    }
}

impl Cluster {
    /// How many of its first periods another cluster made.
    pub fn inherited_periods(&self) -> u64 {
        self.state().archives().ancestors().last().map_or(0, |it| it.periods)
    }

    /// How many of its first periods the log cannot give.
    pub fn trimmed_periods(&self) -> u64 {
        let base = self.own.log.base();
        if base.block == 0 { 0 } else { self.model.period_of(base.block + 1) + 1 }
    }

    pub fn folder_of(&self, period: u64) -> String {
        let state = self.state();
        let maker = state.archives().ancestors().iter().find(|it| period < it.periods);
        format!("{}/periods/0000/{period:03}/", maker.map_or(&self.tag, |it| &it.cluster))
    }

    /// What `stores` together lack of each of the first `periods`.
    pub fn lacks(&mut self, stores: &[Arc<Store>], periods: u64) -> Vec<Lack> {
        let names = BTreeSet::from_iter(stores.iter().flat_map(|it| it.names(true)));
        let spares = names.iter().filter(|it| it.contains("/seals/"));
        let spares = BTreeSet::from_iter(spares.map(|it| split(it).0));
        let lack = |period| {
            let folder = self.folder_of(period);
            let within = names.range(folder.clone()..).take_while(|it| it.starts_with(&folder));
            let files = Vec::from_iter(within.map(|it| split(it)));
            let digests = self.copies.digests.entry(period).or_default();
            digests.extend(files.iter().map(|it| (it.0.to_string(), it.1 == "seal")));
            let of = |digest: &String| {
                let kinds = files.iter().filter(|it| it.0 == digest);
                let best = kinds.map(|it| it.1 == "thin").min();
                match best.or(spares.contains(&**digest).then_some(false)) {
                    Some(false) => Lack::Nothing,
                    Some(true) => Lack::WriteSets,
                    None => Lack::Objects,
                }
            };
            // It has objects of blocks and of the index. An accepted loss may give it another seal.
            let all =
                |are_seals| digests.iter().filter(move |it| it.1 == are_seals).map(|it| of(&it.0));
            match (all(true).min(), all(false).count()) {
                (Some(seal), 2..) => all(false).fold(seal, Lack::max),
                _ => Lack::Objects,
            }
        };
        (0..periods).map(lack).collect()
    }

    /// Each of the first `periods` that its archives lack more of than they may.
    pub fn losses(&mut self, periods: u64) -> Vec<(u64, Lack)> {
        let lacks = self.lacks(&self.upkeep.places.clone(), periods);
        (0..).zip(lacks).filter(|it| it.1 > self.copies.excused(it.0)).collect()
    }

    pub fn is_headless(&self) -> bool {
        let heads = format!("{}/heads/", self.tag);
        self.upkeep.places.iter().any(|it| !it.names(true).iter().any(|it| it.starts_with(&heads)))
    }

    /// For what an ancestor has done to the periods that it has inherited.
    pub fn excuse_thinning(&mut self) {
        for (period, lack) in self.losses(self.inherited_periods()) {
            self.copies.excuse(period, lack.min(Lack::WriteSets));
        }
    }

    /// For what the story itself has taken from the periods that have left the log.
    pub fn excuse_losses(&mut self) {
        for (period, lack) in self.losses(self.trimmed_periods()) {
            self.copies.excuse(period, lack);
        }
    }
}

/// An object's digest and kind.
fn split(name: &str) -> (&str, &str) {
    name.rsplit_once('/').and_then(|it| it.1.split_once('.')).expect("it is a period's")
}
