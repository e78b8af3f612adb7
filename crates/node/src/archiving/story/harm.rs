//! What happens to stored objects behind the product's back.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Story;
use super::copies::Lack;
use super::store::{Contents, Store};
use crate::archiving::InReach;

/// So that the few heads and checkpoints are hit as often as the many periods.
const KINDS: [&str; 11] = [
    ".blocks",
    ".index",
    ".thin",
    ".seal",
    ".shard",
    ".shard",
    ".state",
    ".checkpoint",
    ".tail",
    "/heads/",
    "/archive",
];

impl Story {
    /// It takes no last copy of a period, unless a cluster's log has that too.
    pub fn harm(&mut self) {
        let store = self.stores_in_use().choose(&mut self.rng).unwrap().clone();
        let (before, snapshot) = (store.contents(), self.snapshots.get(&store.number));
        let kind = KINDS.choose(&mut self.rng).unwrap();
        let Some((name, bytes)) =
            before.iter().filter(|it| it.0.contains(kind)).choose(&mut self.rng)
        else {
            return;
        };
        let (at, folder) =
            (self.rng.random_range(0..bytes.len()), name.rsplit_once('/').unwrap().0);
        let what = match (self.rng.random_range(0..12), snapshot) {
            (0 | 1, _) => store.edit(|it| it.remove(name)).map_or("", |_| "loses"),
            (2, _) => {
                store.edit(|it| it.retain(|it, _| !it.starts_with(folder)));
                "loses the folder of"
            }
            (3, _) => {
                store.edit(Contents::clear);
                "is emptied, with"
            }
            (4, _) => {
                store.edit(|it| *it = it.split_off(name));
                "is being emptied, and has got to"
            }
            (5, _) => {
                store.edit(|it| it.retain(|it, _| !it.contains("/periods/") || it < name));
                "loses the periods from"
            }
            (6 | 7, Some(old)) => {
                store.edit(|it| it.clone_from(old));
                "goes back to a snapshot, with"
            }
            // An archive whose marker cannot be read is away.
            (8, _) if !name.ends_with("/archive") => {
                store.spoil(name, None);
                "cannot read"
            }
            (9, _) => {
                store.spoil(name, Some(bytes[..at.max(1).min(bytes.len() - 1)].into()));
                "cuts short"
            }
            _ => {
                let mut flipped = bytes.to_vec();
                flipped[at] ^= 4;
                store.spoil(name, Some(flipped));
                "flips a bit of"
            }
        };
        // Nothing looks for wrong bytes before a period leaves the log.
        let is_hidden = !store.names(false).is_empty();
        let takes_a_last_copy = self.clusters.iter_mut().any(|it| {
            let stored = it.state().archives().iter().map(|it| it.1.periods()).max().unwrap_or(0);
            let is_hidden =
                is_hidden || it.upkeep.places.iter().any(|it| !it.names(false).is_empty());
            !it.losses(it.trimmed_periods().max(if is_hidden { stored } else { 0 })).is_empty()
        });
        if takes_a_last_copy {
            return store.edit(|it| *it = before);
        }
        println!("  store {} {what} {name}", store.number);
        self.note_harm(&store);
    }

    /// Any can be made again, but then under the marks of now.
    pub fn lose_shards(&mut self, nth: usize) {
        for store in self.clusters[nth].upkeep.places.clone() {
            store.edit(|it| it.retain(|name, _| !name.ends_with("-0.shard")));
            self.note_harm(&store);
        }
    }

    pub fn take_snapshot(&mut self) {
        let store = self.stores_in_use().choose(&mut self.rng).unwrap().clone();
        println!("  of store {}", store.number);
        self.snapshots.insert(store.number, store.contents());
    }

    /// From every archive of a cluster, long after it has left the log.
    pub fn lose_a_period(&mut self, nth: usize) {
        let cluster = &mut self.clusters[nth];
        let old = cluster.model.period_of(cluster.model.head().saturating_sub(800));
        let old = old.min(cluster.trimmed_periods().saturating_sub(2));
        let Some(period) = (0..old).choose(&mut self.rng) else { return };
        let kinds = [&[".blocks"][..], &[".index"], &[".blocks", ".index"]];
        let (kinds, folder) = (*kinds.choose(&mut self.rng).unwrap(), cluster.folder_of(period));
        println!("  {folder} loses {kinds:?}");
        let is_lost = |name: &String| {
            name.starts_with(&folder) && kinds.iter().chain([&".thin"]).any(|it| name.ends_with(it))
        };
        let places = cluster.upkeep.places.clone();
        let take = |it: &mut Contents| Vec::from_iter(it.extract_if(.., |it, _| is_lost(it)));
        let taken = Vec::from_iter(places.into_iter().map(|it| (it.edit(take), it)));
        // A newer cluster's log may begin there.
        let is_needed = |it: &mut super::Cluster| {
            let is_recent = it.model.blocks_of(period).end() + 800 > it.model.head()
                || period + 2 > it.trimmed_periods();
            is_recent && it.folder_of(period) == folder && period < it.model.periods()
        };
        let is_needed = self.clusters.iter_mut().any(is_needed);
        for (objects, store) in taken {
            match is_needed {
                true => store.edit(|it| it.extend(objects)),
                false => {
                    self.note_harm(&store);
                    self.buried.push((store, objects.into_iter().collect()));
                }
            }
        }
        self.clusters.iter_mut().for_each(|it| it.excuse_losses());
    }

    /// All of a cluster's archives at once, or all that they have from some period on.
    pub fn lose_the_archives(&mut self) {
        let [cluster] = &mut self.clusters[..] else { return };
        let (trimmed, first) = (cluster.trimmed_periods(), cluster.state().archives().beginning());
        let index = cluster.own.ledger.index();
        // The node must know the last that is left for its own.
        let known = cluster.model.period_of(index.hash_span().first_block) + 1;
        let left = (known.max(first.unwrap_or_default().period + 1)..trimmed.saturating_sub(2))
            .choose(&mut self.rng);
        let left =
            left.filter(|it| self.rng.random() && cluster.copies.excused(it - 1) < Lack::Objects);
        if trimmed == 0
            || index.lacking() > 0
            || index.periods() < cluster.model.periods()
            || cluster.model.blocks_of(trimmed).end() + 600 > cluster.model.head()
        {
            return;
        }
        println!("  but for the periods before {left:?}, of {trimmed} that are trimmed");
        let places = cluster.upkeep.places.clone();
        let kept = Vec::from_iter((0..left.unwrap_or(0)).map(|it| cluster.folder_of(it)));
        for store in &places {
            let stays = |name: &String| {
                left.is_some() && name.ends_with("/archive")
                    || kept.iter().any(|it| name.starts_with(it))
            };
            store.edit(|it| it.retain(|it, _| stays(it)));
        }
        cluster.excuse_losses();
        places.iter().for_each(|it| self.note_harm(it));
        (self.snapshots, self.buried) = Default::default();
        // As `Archiver::watch_remnant` does, unless the node is paused meanwhile.
        let (cluster, rng) = (&mut self.clusters[0], &mut self.rng);
        let sight = cluster.upkeep.sight.clone();
        if rng.random() {
            let bridge = cluster.own.bridge(&*sight, u64::MAX).ok().flatten();
            sight.history().set_remnant(bridge.map(|it| it.from));
            cluster.question(10, rng);
        }
        cluster.come_to_rest();
        sight.history().set_remnant(None);
    }

    /// As from a backup.
    pub fn put_back(&mut self) {
        for (store, objects) in std::mem::take(&mut self.buried) {
            println!("  {:?} in store {}", objects.keys(), store.number);
            store.edit(|it| it.extend(objects));
            self.note_harm(&store);
        }
    }

    fn note_harm(&mut self, store: &Arc<Store>) {
        store.removals.lock().clear();
        self.promises.retain(|it, _| it.0 != store.number);
        self.harmed.insert(store.number);
    }
}
