//! Fixed stories, for what a seed has found that needs real blocks to show.

use std::time::Instant;

use forewarn_archive::Saved;
use forewarn_cluster::Command;
use forewarn_cluster::archives::Beginning;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::backups::HOME;
use super::cluster::{Cluster, REAL_PATIENCE};
use super::copies::Lack;
use super::restores::restore;
use super::store::Store;
use super::upkeep::TIMING;

#[test]
fn a_backup_without_its_heads_is_not_given_the_periods_of_another_cluster_in_its_place() {
    for (is_heirs, stays) in [(true, true), (false, false)] {
        let (rng, store) = (&mut StdRng::seed_from_u64(1), Store::new(0));
        let mut old = Cluster::found(format!("{:016x}", 1), vec![store.clone()], rng);
        old.grow(100, rng);
        old.come_to_rest();
        let saved = Saved::find_in(&store.objects(), [&*old.tag]).unwrap().remove(0).unwrap();
        let head = saved.end().block;
        let folder = restore(saved, Vec::new(), head, (stays, true)).unwrap();
        let (tag, model) = (format!("{:016x}", 2), old.model.up_to(head));
        let heir = Cluster::start(tag, folder, model, vec![store.clone()], rng);
        let (mut own, mut other) = if is_heirs { (heir, old) } else { (old, heir) };
        own.grow(if is_heirs { 50 } else { 0 }, rng);
        own.come_to_rest();
        assert!(own.back_up(&store, 0, rng).unwrap());
        other.grow(500, rng);
        other.come_to_rest();

        store.edit(|it| it.retain(|name, _| !name.starts_with("backup/heads/")));
        let salvaged = Saved::salvage(&store.objects(), HOME).unwrap();
        assert_eq!((salvaged.cluster(), salvaged.end().block), (&*own.tag, own.model.head()));
    }
}

#[test]
fn a_new_node_whose_log_begins_just_where_history_does_fills_an_archive() {
    let (rng, store) = (&mut StdRng::seed_from_u64(1), Store::new(0));
    let mut cluster = Cluster::found(format!("{:016x}", 1), vec![store.clone()], rng);
    cluster.grow(400, rng);
    cluster.await_index();
    // The log gets a segment that begins there.
    let period = cluster.model.periods() + 1;
    while cluster.model.periods() < period {
        cluster.grow(1, rng);
    }
    let after = cluster.own.log.end();
    cluster.grow_in_a_new_segment(rng);
    cluster.grow(400, rng);
    cluster.order(Command::BeginHistory(Beginning { period, after })).unwrap();
    cluster.own.ledger.store().flush().unwrap();
    cluster.own.log.trim(after).unwrap();
    (0..period).for_each(|it| cluster.copies.excuse(it, Lack::Objects));

    let mut cluster = cluster.restart(false, rng);
    let began = Instant::now();
    while cluster.state().archives().iter().all(|it| it.1.periods() < cluster.model.periods()) {
        assert!(began.elapsed() < REAL_PATIENCE, "{:?}", cluster.alarms());
        cluster.tick();
    }
    cluster.must_answer(10, rng);
}

#[test]
fn nodes_without_an_index_take_up_periods_that_were_put_into_a_new_archive() {
    let (rng, store) = (&mut StdRng::seed_from_u64(1), Store::new(0));
    let mut cluster = Cluster::found(format!("{:016x}", 1), vec![store.clone()], rng);
    cluster.grow(600, rng);
    cluster.come_to_rest();
    assert!(cluster.trimmed_periods() > 1);
    store.edit(|it| it.retain(|name, _| name.contains("/periods/") || name.contains("/seals/")));
    cluster.upkeep.places[0] = Store::new(1);
    cluster.run_for(2 * TIMING.look);
    cluster.upkeep.places[0].edit(|it| it.extend(store.contents()));
    let mut cluster = cluster.restart(false, rng);
    cluster.come_to_rest();
    cluster.must_answer(10, rng);
}

#[test]
fn a_restore_takes_no_state_that_is_past_the_entries_which_it_can_read() {
    let (rng, store) = (&mut StdRng::seed_from_u64(1), Store::new(0));
    let mut old = Cluster::found(format!("{:016x}", 1), vec![store.clone()], rng);
    // The last block ends a period, so the tail has only the archive's reports.
    while old.model.periods() < 3 {
        old.grow(1, rng);
    }
    old.await_index();
    old.come_to_rest();
    let backup = Store::new(1);
    old.own.ledger.store().flush().unwrap();
    assert!(old.back_up(&backup, 0, rng).unwrap());
    let tails = backup.names(true).into_iter().filter(|it| it.ends_with(".tail"));
    assert_eq!(tails.map(|it| backup.spoil(&it, Some("rot".into()))).count(), 1);

    let (saved, head) =
        (Saved::find(&backup.objects()).unwrap().remove(0).unwrap(), old.model.head());
    let folder = restore(saved, Vec::new(), head, (false, false)).unwrap();
    let (tag, places) = (format!("{:016x}", 2), vec![Store::new(2)]);
    let mut heir = Cluster::start(tag, folder, old.model.up_to(head), places, rng);
    let (applied, logged) = (heir.own.ledger.position(), heir.own.log.end());
    assert!(
        applied.index <= logged.index,
        "its store is at {applied:?}, and its log at {logged:?}"
    );
    heir.assert_state_is_the_models();
    heir.come_to_rest();
}
