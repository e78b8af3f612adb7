//! Old segments on a second volume, and their loss.

use super::*;

fn start() -> Cluster {
    let cluster = Cluster::start(|upkeep, scratch| {
        let volume = scratch.join("archive");
        fs::create_dir_all(&volume).unwrap();
        upkeep.archive = Some(volume);
        upkeep.archive_after = ByteSize::kib(8);
    });
    for id in 0..5 {
        eventually("segments move", || (own_segments(&cluster, id) <= 4).then_some(()));
    }
    cluster
}

fn own_segments(cluster: &Cluster, id: u8) -> usize {
    segments(&cluster.data(id)).iter().filter(|path| !path.is_symlink()).count()
}

fn archive(cluster: &Cluster, id: u8) -> PathBuf {
    cluster.devnet.scratch().join(format!("archive/node-{id}"))
}

/// Each archived file's link and length.
fn archived(cluster: &Cluster, id: u8) -> Vec<(PathBuf, u64)> {
    let links = segments(&cluster.data(id)).into_iter().filter(|path| path.is_symlink());
    let archived: Vec<_> =
        links.map(|link| (link.clone(), link.metadata().unwrap().len())).collect();
    assert!(archived.len() > 5);
    archived
}

fn await_return(cluster: &Cluster, archived: &[(PathBuf, u64)]) {
    let is_back =
        |(link, bytes): &(PathBuf, u64)| link.metadata().is_ok_and(|it| it.len() == *bytes);
    eventually("every file is back", || archived.iter().all(is_back).then_some(()));
    eventually("nothing is wrong", || cluster.devnet.problems().is_empty().then_some(()));
}

#[test]
fn old_segments_are_still_served_and_a_rejoin_archives_as_it_copies() {
    let mut cluster = start();
    let (id, emptied) = (cluster.devnet.follower(), cluster.devnet.leader());
    assert!(!files(&archive(&cluster, id), |it| it == "log").is_empty());
    cluster.wipe(emptied);
    configure(&cluster.devnet, emptied, |upkeep| upkeep.copy_rate = ByteSize::kib(64));
    cluster.devnet.start_node(emptied);
    // Its store comes only after its log, and nothing else archives until there is one.
    let mut most = 0;
    eventually("it has copied", || {
        most = most.max(own_segments(&cluster, emptied));
        cluster.data(emptied).join("store/manifest").exists().then_some(())
    });
    assert!(most <= 5 && archived(&cluster, emptied).len() > most, "{most} were on its own volume");
    cluster.check(emptied);
    cluster.check(id);
}

#[test]
fn a_lost_file_or_folder_is_copied_again_unasked() {
    let mut cluster = start();
    let id = cluster.devnet.follower();
    let before = archived(&cluster, id);
    fs::remove_file(before[1].0.canonicalize().unwrap()).unwrap();
    await_return(&cluster, &before);

    // The start needs some of these, for the newest blocks.
    cluster.devnet.end_node(id, Signal::KILL);
    fs::remove_dir_all(archive(&cluster, id)).unwrap();
    cluster.devnet.start_node(id);
    await_return(&cluster, &before);
    assert!(before.iter().all(|(link, _)| link.is_symlink()));
    cluster.check(id);
}

#[test]
fn a_lost_volume_is_reported_and_filled_again_once_there_is_another() {
    let mut cluster = start();
    let (id, volume) = (cluster.devnet.follower(), cluster.devnet.scratch().join("archive"));
    let before = archived(&cluster, id);
    let away = volume.with_extension("away");
    fs::rename(&volume, &away).unwrap();
    eventually("every node warns", || {
        (cluster.devnet.problems().matches("has an alarm: ").count() == 5).then_some(())
    });
    assert!(cluster.devnet.problems().contains(&format!("{} is unusable", volume.display())));
    assert!(cluster.devnet.client(id).metric("forewarn_upkeep_failing") > 0.0);
    cluster.pay(3);

    fs::remove_dir_all(away.join(format!("node-{id}"))).unwrap();
    fs::rename(&away, &volume).unwrap();
    await_return(&cluster, &before);
    cluster.check(id);

    // With no archive in its settings, a node takes them back onto its own volume.
    fs::remove_dir_all(archive(&cluster, id)).unwrap();
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = None);
    cluster.devnet.start_node(id);
    await_return(&cluster, &before);
    assert!(before.iter().all(|(link, _)| !link.is_symlink()));
    cluster.check(id);
}

/// Before 0.4.0 a file in the archive had its link's name, which another cluster's may have too.
#[test]
fn files_without_a_tag_are_served_found_again_and_never_written() {
    let mut cluster = start();
    let id = cluster.stop_follower();
    let (before, dir) = (archived(&cluster, id), archive(&cluster, id));
    let untagged = |link: &Path| dir.join(link.file_name().unwrap());
    // Their links now lead nowhere, as if the volume had been mounted elsewhere.
    for (link, _) in &before {
        fs::rename(link.canonicalize().unwrap(), untagged(link)).unwrap();
    }
    let (sound, damaged) = (&before[0].0, &before[1].0);
    flip(&untagged(damaged), 100);
    let theirs = fs::read(untagged(damaged)).unwrap();
    cluster.devnet.start_node(id);
    await_return(&cluster, &before);
    eventually("it is mended", || (fs::read(damaged).unwrap() != theirs).then_some(()));
    cluster.check(id);
    assert_eq!(sound.canonicalize().unwrap(), untagged(sound).canonicalize().unwrap());
    assert!(fs::read(untagged(damaged)).unwrap() == theirs);
}

/// A link to another file system stands in for a mount, which needs root.
#[test]
fn the_mount_point_of_a_volume_that_is_away_is_not_taken_for_a_new_volume() {
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let mount = |point: &Path| std::os::unix::fs::symlink(volume.path(), point);
    let mut cluster = Cluster::start(|upkeep, scratch| {
        _ = mount(&scratch.join("archive"));
        upkeep.archive = Some(scratch.join("archive"));
        upkeep.archive_after = ByteSize::kib(8);
    });
    for id in 0..5 {
        eventually("segments move", || (own_segments(&cluster, id) <= 4).then_some(()));
    }
    let (id, point) = (cluster.devnet.follower(), cluster.devnet.scratch().join("archive"));
    (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    fs::remove_file(&point).and_then(|()| fs::create_dir(&point)).unwrap();
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    let is_unused = || point.read_dir().unwrap().next().is_none();
    eventually("every node warns", || {
        assert!(is_unused(), "the disk under the mount point is written");
        let alarms = cluster.devnet.problems();
        (alarms.lines().filter(|it| it.contains("is not mounted")).count() == 5).then_some(())
    });
    fs::remove_dir(&point).and_then(|()| mount(&point)).unwrap();
    await_return(&cluster, &[]);
    cluster.check(id);
}
