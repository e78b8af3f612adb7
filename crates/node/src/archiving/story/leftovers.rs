//! Fixed stories, for what the seeded ones excuse or do not draw.

use std::sync::Arc;

use forewarn_archive::Saved;
use forewarn_cluster::Command;
use forewarn_ledger::testing::StoppedChain;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::backups::{HOME, Promise};
use super::cluster::Cluster;
use super::model::Model;
use super::restores::restore;
use super::store::Store;

const HEIR: &str = "0000000000000002";

/// A cluster at rest, with at least so many periods in its only archive.
fn grown(periods: u64) -> (Cluster, Arc<Store>, StdRng) {
    let (mut rng, store) = (StdRng::seed_from_u64(1), Store::new(0));
    let mut cluster = Cluster::found(format!("{:016x}", 1), vec![store.clone()], &mut rng);
    cluster.grow_to(periods, &mut rng);
    (cluster, store, rng)
}

impl Cluster {
    fn grow_to(&mut self, periods: u64, rng: &mut StdRng) {
        while self.model.periods() < periods {
            self.grow(16, rng);
        }
        self.await_index();
        self.come_to_rest();
    }

    fn saved(&self, store: &Store) -> Saved {
        Saved::find_in(&store.objects(), [&*self.tag]).unwrap().remove(0).unwrap()
    }

    /// Its old blocks stay in that archive.
    fn restored(&self, store: &Store) -> (StoppedChain, Model) {
        let saved = self.saved(store);
        let head = saved.end().block;
        (restore(saved, Vec::new(), head, (true, false)).unwrap(), self.model.up_to(head))
    }

    fn thin_two_periods(&mut self, rng: &mut StdRng) {
        self.order(Command::DropWriteSets(*self.model.blocks_of(1).end())).unwrap();
        while self.state().archives().thinned().is_none_or(|it| it.period < 1) {
            assert!(self.model.periods() < 200, "it never thins");
            self.grow_to(self.model.periods() + 9, rng);
        }
    }

    fn blocks_object(&self, store: &Store, period: u64) -> Option<String> {
        let is_it =
            |it: &String| it.starts_with(&self.folder_of(period)) && it.ends_with(".blocks");
        store.contents().into_keys().find(is_it)
    }
}

#[test]
fn a_stopped_heir_passes_verify_though_its_ancestor_has_merged_the_summaries_that_it_inherited() {
    let (mut old, store, mut rng) = grown(24);
    // A restored cluster inherits those that its checkpoint knows.
    old.grow_to(34, &mut rng);
    let (folder, model) = old.restored(&store);
    let mut heir = Cluster::start(HEIR.into(), folder, model, vec![store.clone()], &mut rng);
    heir.come_to_rest();
    let holding = heir.state().archives().iter().next().unwrap().1.clone();
    let inherited = holding.summaries.whole().filter(|it| it.maker.is_some()).last().unwrap();
    let name = format!("/{}-{}-", inherited.periods.0, inherited.periods.1);
    let is_inherited = |it: &String| it.starts_with("0000000000000001/") && it.contains(&name);
    while store.contents().keys().any(is_inherited) {
        assert!(old.model.periods() < 200, "it is never merged");
        old.grow_to(old.model.periods() + 8, &mut rng);
    }
    Promise::of(&store, HEIR).unwrap();

    store.edit(|it| it.retain(|name, _| !name.ends_with(".shard")));
    let error = Promise::of(&store, HEIR).unwrap_err().to_string();
    assert!(error.contains("a shard for period"), "{error}");
}

#[test]
fn thinning_spares_the_write_sets_of_a_restored_cluster_that_has_yet_to_start() {
    let (mut old, store, mut rng) = grown(40);
    let (folder, model) = old.restored(&store);
    old.saved(&store).note_heir(&*store.objects(), HEIR, model.head()).unwrap();
    old.thin_two_periods(&mut rng);
    assert!(old.blocks_object(&store, 0).is_some(), "they are deleted");
    let mut heir = Cluster::start(HEIR.into(), folder, model, vec![store.clone()], &mut rng);
    heir.come_to_rest();
    heir.must_answer(30, &mut rng);
    assert_eq!(heir.state().archives().iter().count(), 1, "it took the archive for a new one");
}

#[test]
#[should_panic(expected = "known bug thinning-misses-an-unstarted-heir")]
fn thinning_spares_an_unstarted_cluster_whose_restore_could_not_write_to_the_archive() {
    let (mut old, store, mut rng) = grown(40);
    let (folder, model) = old.restored(&store);
    old.thin_two_periods(&mut rng);
    let heir = Cluster::start(HEIR.into(), folder, model, vec![store.clone()], &mut rng);
    assert!(heir.blocks_object(&store, 0).is_some(), "known bug thinning-misses-an-unstarted-heir");
}

#[test]
#[should_panic(expected = "known bug damaged-leftover-shard")]
fn a_damaged_shard_that_nobody_keeps_fails_no_verify_after_a_scrub() {
    let (mut cluster, store, _) = grown(10);
    Promise::of(&store, &cluster.tag).unwrap();
    // As a node leaves it that has described a summary otherwise, and was outvoted.
    let name = format!("{}/summaries/000/0-7-1-0.shard", cluster.tag);
    store.edit(|it| it.insert(name, "rot".into()));
    cluster.scrub();
    assert!(Promise::of(&store, &cluster.tag).is_ok(), "known bug damaged-leftover-shard");
}

#[test]
#[should_panic(expected = "known bug damaged-spared-write-sets")]
fn damage_to_write_sets_that_thinning_has_spared_is_repaired_or_has_an_alarm() {
    let (mut cluster, store, mut rng) = grown(10);
    assert!(cluster.back_up(&store, 0, &mut rng).unwrap());
    cluster.thin_two_periods(&mut rng);
    Promise::of(&store, HOME).unwrap();
    store.spoil(&cluster.blocks_object(&store, 0).unwrap(), Some("rot".into()));
    cluster.pass_hours();
    cluster.run_for(200_000);
    let has_alarm = cluster.alarms().iter().any(|it| it.to_string().contains("in doubt"));
    let passes = Promise::of(&store, &cluster.tag).is_ok();
    assert!(has_alarm || passes, "known bug damaged-spared-write-sets");
}

#[test]
#[should_panic(expected = "known bug gap-needs-an-index")]
fn a_member_whose_index_is_new_sees_the_gap_between_its_archive_and_its_log() {
    let (mut cluster, store, mut rng) = grown(40);
    let kept = Vec::from_iter((0..cluster.trimmed_periods() - 3).map(|it| cluster.folder_of(it)));
    let stays =
        |name: &str| name.ends_with("/archive") || kept.iter().any(|it| name.starts_with(it));
    store.edit(|it| it.retain(|name, _| stays(name)));
    let gap = |it: &Cluster| it.own.bridge(&*it.upkeep.sight, u64::MAX).ok().flatten();
    assert!(gap(&cluster).is_some());
    cluster = cluster.restart(false, &mut rng);
    cluster.run_for(20_000);
    assert!(gap(&cluster).is_some(), "known bug gap-needs-an-index");
}
