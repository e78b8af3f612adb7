//! Repairs between logs whose segments end in different places, as they do once a follower has lagged.

use std::collections::BTreeSet;

use super::archive::{archive, await_return, objects, outgrow};
use super::bad_sectors::{await_replaced, cut_entry_by_entry};
use super::*;

/// Adds payments that wait for no follower, and leaves the cluster stopped, with no two logs cut alike.
fn cut_unevenly() -> (Cluster, ReadFaults) {
    let mut cluster = Cluster::start(|_, _| {});
    cluster.pay(150);
    cluster.await_payments();
    cluster.devnet.stop();
    let cut = |id| {
        cut_entry_by_entry(&cluster.data(id), ByteSize::kib([4, 5, 6, 7, 9][usize::from(id)]));
        segments(&cluster.data(id))[1].file_name().unwrap().to_owned()
    };
    assert_eq!(BTreeSet::from_iter((0..5).map(cut)).len(), 5);
    let faults = ReadFaults::new(&mut cluster.devnet);
    (cluster, faults)
}

/// The files overlap, and each begins with another entry.
fn second_segments(cluster: &Cluster) -> Vec<PathBuf> {
    let name =
        |id, place: usize| segments(&cluster.data(id))[place].file_name().unwrap().to_owned();
    assert!(name(0, 2) <= name(4, 1), "some entry is in all five");
    (0..5).map(|id| segments(&cluster.data(id)).remove(1)).collect()
}

fn check_all(mut cluster: Cluster) {
    cluster.check(0);
    cluster.devnet.stop();
    (1..5).for_each(|id| drop(succeeds(&mut cluster.devnet.node_command(id, &["verify"]))));
}

#[test]
fn damaged_and_lost_files_are_repaired_on_every_node() {
    let (mut cluster, _) = cut_unevenly();
    let mut files = second_segments(&cluster);
    // Its entries come back in the file before.
    fs::remove_file(files.remove(0)).unwrap();
    let sound = Vec::from_iter(files.iter().map(|it| fs::read(it).ok()));
    files.iter().for_each(|file| flip(file, 30));
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    let are_repaired = || files.iter().map(|it| fs::read(it).ok()).eq(sound.clone());
    eventually("each is as it was", || are_repaired().then_some(()));
    cluster.await_log(0, "repaired the log");
    check_all(cluster);
}

#[test]
fn files_with_bad_sectors_are_replaced_on_every_node() {
    let (mut cluster, mut faults) = cut_unevenly();
    let files = second_segments(&cluster);
    files.iter().for_each(|file| faults.spoil(file, 30..31));
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    await_replaced(&faults, &files);
    check_all(cluster);
}

#[test]
fn a_lost_archive_and_an_emptied_node_are_filled_again() {
    let (mut cluster, _) = cut_unevenly();
    let volume = cluster.devnet.scratch().join("archive");
    fs::create_dir(&volume).unwrap();
    fs::remove_dir_all(cluster.data(0)).unwrap();
    for id in 0..5 {
        configure(&cluster.devnet, id, |it| it.archive_after = ByteSize::kib(8));
        archive::start_with_archive(&mut cluster, id, Some(&volume));
    }
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    outgrow(&mut cluster, &[0, 1, 2, 3, 4]);
    let before = objects(&archive(&cluster, 2));
    fs::rename(archive(&cluster, 2), cluster.devnet.scratch().join("lost")).unwrap();
    await_return(&cluster, &before);
    check_all(cluster);
}
