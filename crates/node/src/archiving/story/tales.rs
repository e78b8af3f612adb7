//! Fixed stories, for what a seed has found that needs real blocks to show.

use forewarn_archive::Saved;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::backups::HOME;
use super::cluster::Cluster;
use super::restores::restore;
use super::store::Store;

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
