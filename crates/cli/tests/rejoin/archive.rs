//! Old segments on a second volume, and their loss.

use super::*;

pub fn start() -> Cluster {
    let cluster = Cluster::start(|upkeep, scratch| {
        let volume = scratch.join("archive");
        fs::create_dir_all(&volume).unwrap();
        upkeep.archive = vec![volume.into()];
        upkeep.archive_after = ByteSize::kib(8);
    });
    for id in 0..5 {
        eventually("segments move", || (own_segments(&cluster, id) <= 4).then_some(()));
    }
    cluster
}

pub fn start_with_archive(cluster: &mut Cluster, id: u8, volume: Option<&Path>) {
    configure(&cluster.devnet, id, |upkeep| {
        upkeep.archive = Vec::from_iter(volume.map(|it| it.to_owned().into()))
    });
    cluster.devnet.start_node(id);
}

fn own_segments(cluster: &Cluster, id: u8) -> usize {
    segments(&cluster.data(id)).iter().filter(|path| !path.is_symlink()).count()
}

pub fn archive(cluster: &Cluster, id: u8) -> PathBuf {
    cluster.devnet.scratch().join(format!("archive/node-{id}"))
}

/// Each archived file's link and length.
pub fn archived(cluster: &Cluster, id: u8) -> Vec<(PathBuf, u64)> {
    let links = segments(&cluster.data(id)).into_iter().filter(|path| path.is_symlink());
    let archived: Vec<_> =
        links.map(|link| (link.clone(), link.metadata().unwrap().len())).collect();
    assert!(archived.len() > 5);
    archived
}

pub fn await_return(cluster: &Cluster, archived: &[(PathBuf, u64)]) {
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
fn an_archive_shows_its_room_and_says_how_to_make_it_writable() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let volume = rustix::fs::statvfs(archive(&cluster, 0)).unwrap();
    let size = || cluster.devnet.client(0).metric("forewarn_archive_size_bytes") as u64;
    eventually("it has a size", || (size() == volume.f_blocks * volume.f_frsize).then_some(()));
    faults.make_read_only(&archive(&cluster, 0));
    cluster.pay(60);
    eventually("it advises", || cluster.devnet.problems().find("systemctl restart"));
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
    fs::remove_dir_all(cluster.data(id).join("log/held")).unwrap();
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
    start_with_archive(&mut cluster, id, None);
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
    // One file needs no such reserve.
    configure(&cluster.devnet, id, |upkeep| upkeep.archive_after = ByteSize::pib(1));
    cluster.devnet.start_node(id);
    await_return(&cluster, &before);
    eventually("it is mended", || (fs::read(damaged).unwrap() != theirs).then_some(()));
    cluster.check(id);
    assert_eq!(sound.canonicalize().unwrap(), untagged(sound).canonicalize().unwrap());
    assert!(fs::read(untagged(damaged)).unwrap() == theirs);
}

#[test]
fn files_without_a_tag_that_come_back_after_their_stand_ins_are_used() {
    let mut cluster = start();
    let ids = cluster.devnet.ids();
    release_held(&mut cluster, 3);
    cluster.devnet.stop();
    let mut lost = Vec::new();
    for &id in &ids {
        for (link, _) in archived(&cluster, id).drain(..3) {
            let untagged = archive(&cluster, id).join(link.file_name().unwrap());
            lost.push((link.clone(), untagged, fs::read(&link).unwrap()));
            fs::remove_file(link.canonicalize().unwrap()).unwrap();
        }
    }
    ids.iter().for_each(|id| cluster.devnet.start_node(*id));
    // No node can mend the newest of them, which must not keep the others waiting.
    eventually("each has a stand-in", || lost.iter().all(|it| it.0.exists()).then_some(()));
    lost.iter().for_each(|(_, untagged, bytes)| fs::write(untagged, bytes).unwrap());
    await_return(
        &cluster,
        &Vec::from_iter(lost.iter().map(|it| (it.0.clone(), it.2.len() as u64))),
    );
    assert!(lost.iter().all(|(_, untagged, bytes)| fs::read(untagged).unwrap() == *bytes));
    cluster.check(0);
}

#[test]
fn an_emptied_node_copies_the_chain_while_its_archive_hangs() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let id = cluster.devnet.follower();
    cluster.wipe(id);
    fs::remove_dir_all(archive(&cluster, id)).unwrap();
    faults.hang_new_folders(&archive(&cluster, id));
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);
    let warns = || cluster.devnet.problems().contains("volume does not answer");
    eventually("it says so", || warns().then_some(()));
    let error = harness::fails(&mut cluster.devnet.command(&["restart", &id.to_string()]));
    assert!(error.contains("could hang on the archive"), "{error}");
    faults.end();
    await_return(&cluster, &[]);
    cluster.check(id);
}

/// A thread that waits on a frozen volume cannot be ended, and would hold up a restart.
#[test]
fn an_archive_for_which_nothing_is_due_is_not_written() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let id = cluster.stop_follower();
    configure(&cluster.devnet, id, |upkeep| upkeep.archive_after = ByteSize::gib(1));
    faults.hang_new_folders(&archive(&cluster, id));
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(!cluster.log(id).contains("does not answer"), "{}", cluster.log(id));
    succeeds(&mut cluster.devnet.command(&["restart", &id.to_string()]));
    cluster.check(id);
}

#[test]
fn a_file_that_no_node_has_does_not_end_the_search_for_other_lost_ones() {
    let mut cluster = start();
    release_held(&mut cluster, 3);
    let id = cluster.devnet.follower();
    cluster.devnet.stop();
    let before = archived(&cluster, id);
    for id in 0..5 {
        configure(&cluster.devnet, id, |upkeep| upkeep.scrub_rate = ByteSize::b(0));
        fs::remove_file(archived(&cluster, id)[0].0.canonicalize().unwrap()).unwrap();
        cluster.devnet.start_node(id);
    }
    cluster.await_log(id, "repairing the log fails");
    // No peer's first file reaches this far.
    let (link, bytes) = &before[2];
    fs::remove_file(link.canonicalize().unwrap()).unwrap();
    eventually("it is back", || link.metadata().is_ok_and(|it| it.len() == *bytes).then_some(()));
}

#[test]
fn a_copy_that_waits_for_its_archive_says_so() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let id = cluster.devnet.follower();
    cluster.wipe(id);
    // It reads the files that it had there.
    faults.hang(&format!("/archive/node-{id}/"));
    cluster.devnet.start_node(id);
    let warns = || cluster.devnet.problems().contains("the archive's volume takes no writes");
    eventually("it says so", || warns().then_some(()));
    faults.end();
    cluster.check(id);
}

#[test]
fn what_an_interrupted_rebuild_left_is_removed_unless_it_is_another_clusters() {
    let mut cluster = start();
    let id = cluster.stop_follower();
    let link = archived(&cluster, id).remove(0).0;
    let theirs =
        archive(&cluster, id).join(format!("0123-{}", link.file_name().unwrap().display()));
    let [here, there, theirs] = [link.clone(), link.canonicalize().unwrap(), theirs].map(|file| {
        let drafts = file.with_added_extension("new");
        fs::create_dir(&drafts).unwrap();
        fs::copy(&link, drafts.join(link.file_name().unwrap())).unwrap();
        drafts
    });
    cluster.devnet.start_node(id);
    eventually("they are removed", || (!here.exists() && !there.exists()).then_some(()));
    cluster.check(id);
    assert!(theirs.exists());
}

/// A link to another file system stands in for a mount, which needs root.
#[test]
fn the_mount_point_of_a_volume_that_is_away_is_not_taken_for_a_new_volume() {
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let mount = |point: &Path| std::os::unix::fs::symlink(volume.path(), point);
    let mut cluster = Cluster::start(|upkeep, scratch| {
        _ = mount(&scratch.join("archive"));
        upkeep.archive = vec![scratch.join("archive").into()];
        upkeep.archive_after = ByteSize::kib(8);
    });
    for id in 0..5 {
        eventually("segments move", || (own_segments(&cluster, id) <= 4).then_some(()));
    }
    let (id, point) = (cluster.devnet.follower(), cluster.devnet.scratch().join("archive"));
    (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(cluster.data(id)).unwrap();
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

/// Writes until no node holds any segment up to the `last`, counted from 0.
pub fn release_held(cluster: &mut Cluster, last: usize) {
    for id in cluster.devnet.ids() {
        let is_released = |cluster: &Cluster| {
            let held = files(&cluster.data(id).join("log/held"), |it| it == "log");
            let needed = segments(&cluster.data(id)).into_iter().nth(last);
            needed.zip(held.first()).is_some_and(|(it, held)| it.file_name() < held.file_name())
        };
        while !is_released(cluster) {
            cluster.pay(10);
            // Payments must outrun neither a follower nor the archiver, which looks once a second.
            cluster.await_payments();
            std::thread::sleep(std::time::Duration::from_millis(20));
            assert!(cluster.paid < 5000, "held files are never released");
        }
    }
}

/// Stops a follower, and writes until what it lacks is only in archives, and in no leader's memory. It
/// comes back with segments so large that it does not copy the log for itself.
fn leave_behind(cluster: &mut Cluster) -> u8 {
    let behind = cluster.stop_follower();
    let lacking = segments(&cluster.data(behind)).len() + 5;
    release_held(cluster, lacking);
    for id in cluster.devnet.ids() {
        cluster.devnet.end_node(id, Signal::TERM);
        cluster.devnet.start_node(id);
        cluster.devnet.wait_until_serving(id);
    }
    configure(&cluster.devnet, behind, |upkeep| upkeep.segment = ByteSize::mib(64));
    behind
}

#[test]
fn a_follower_catches_up_with_a_leader_that_cannot_read_its_archive() {
    let mut cluster = start();
    let faults = ReadFaults::new(&mut cluster.devnet);
    let behind = leave_behind(&mut cluster);
    let leader = cluster.devnet.leader();
    faults.fail(&format!("/archive/node-{leader}/"));
    cluster.devnet.start_node(behind);
    cluster.devnet.wait_until_serving(behind);
    assert!(cluster.log(leader).contains("peers' copies"), "it needed no archived block");
    assert_eq!(cluster.devnet.client(leader).health_problem(), None);
    faults.end();
    cluster.check(behind);
}

#[test]
fn a_leader_raises_an_alarm_while_no_archive_gives_what_a_follower_needs() {
    let mut cluster = start();
    let faults = ReadFaults::new(&mut cluster.devnet);
    let behind = leave_behind(&mut cluster);
    faults.fail("/archive/");
    cluster.devnet.start_node(behind);
    let is_alarmed = || cluster.devnet.problems().contains("reading the log for a follower fails");
    eventually("the leader says so", || is_alarmed().then_some(()));
    cluster.pay(3);
    faults.end();
    await_return(&cluster, &[]);
    cluster.check(behind);
}

#[test]
fn an_archived_segment_with_a_bad_sector_is_replaced_in_the_archive() {
    let (mut cluster, mut faults) = bad_sectors::with_faults(start());
    let link = archived(&cluster, 0).remove(1).0;
    faults.spoil(&link, 100..101);
    eventually("it is replaced", || faults.is_replaced(&link).then_some(()));
    assert!(link.is_symlink());
    cluster.check(0);
}

#[test]
fn a_cluster_starts_and_pays_while_every_archive_is_away() {
    let mut cluster = start();
    let volume = cluster.devnet.scratch().join("archive");
    (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    fs::rename(&volume, volume.with_extension("away")).unwrap();
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    cluster.pay(3);
    fs::rename(volume.with_extension("away"), &volume).unwrap();
    cluster.check(0);
}

/// Earlier versions held nothing that they had archived.
#[test]
fn a_start_that_needs_a_hung_archive_waits_for_it_and_holds_up_no_other_node() {
    let mut cluster = start();
    let (id, faults) = (cluster.devnet.follower(), ReadFaults::new(&mut cluster.devnet));
    cluster.wipe(id);
    cluster.devnet.start_node(id);
    cluster.check(id);
    cluster.devnet.stop();
    fs::remove_dir_all(cluster.data(id).join("log/held")).unwrap();
    faults.hang(&format!("/archive/node-{id}/"));
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    cluster.await_log(id, "the archive's volume does not answer");
    cluster.pay(3);
    assert_eq!(cluster.devnet.client(id).role().unwrap(), "recovering");
    faults.end();
    cluster.check(id);
}

#[test]
fn a_node_that_has_just_copied_its_log_starts_while_its_archive_is_away() {
    let mut cluster = start();
    let id = cluster.devnet.follower();
    cluster.wipe(id);
    cluster.devnet.start_node(id);
    cluster.check(id);
    start_without_archive(&mut cluster, id).unwrap();
}

#[test]
fn a_node_takes_back_what_its_start_needs_and_an_earlier_version_archived() {
    let mut cluster = start();
    let id = cluster.stop_follower();
    let held = cluster.data(id).join("log/held");
    fs::remove_dir_all(&held).unwrap();
    cluster.devnet.start_node(id);
    eventually("it holds what it needs", || {
        let saved = forewarn_store::Checkpoint::read(&cluster.data(id).join("store")).ok()?;
        let log = Log::read_only(&cluster.data(id).join("log"), Disk::cached().unwrap()).ok()?;
        let first = forewarn_ledger::Ledger::first_to_open(saved.position);
        log.last_unheld().is_none_or(|(_, end)| end.block < first).then_some(())
    });
    cluster.devnet.end_node(id, Signal::KILL);
    start_without_archive(&mut cluster, id).unwrap();
}

#[test]
#[should_panic(expected = "known bug H-archive-away")]
fn the_first_start_after_an_upgrade_does_without_the_archive() {
    let mut cluster = start();
    let id = cluster.stop_follower();
    fs::remove_dir_all(cluster.data(id).join("log/held")).unwrap();
    start_without_archive(&mut cluster, id).expect("known bug H-archive-away");
}

/// Fails, with its log, if the node waits.
fn start_without_archive(cluster: &mut Cluster, id: u8) -> Result<(), String> {
    let volume = cluster.devnet.scratch().join("archive");
    fs::write(cluster.devnet.node_dir(id).join("node.log"), "").unwrap();
    fs::rename(&volume, volume.with_extension("away")).unwrap();
    cluster.devnet.start_node(id);
    let serves = eventually("it serves, or says that it waits", || {
        let serves = cluster.shows_every_payment(id);
        (serves || cluster.log(id).contains("is not whole yet")).then_some(serves)
    });
    let said = cluster.log(id);
    fs::rename(volume.with_extension("away"), &volume).unwrap();
    cluster.check(id);
    if serves { Ok(()) } else { Err(said) }
}

#[test]
fn a_bad_sector_that_only_the_archiver_meets_is_mended() {
    for is_copying in [false, true] {
        let cluster = Cluster::start(|upkeep, _| upkeep.scrub_rate = ByteSize::b(0));
        let (mut cluster, mut faults) = bad_sectors::with_faults(cluster);
        let (id, volume) = (cluster.devnet.follower(), cluster.devnet.scratch().join("archive"));
        // Until no start reads the first segment.
        let first = segments(&cluster.data(id)).remove(0);
        let store = cluster.data(id).join("store");
        while forewarn_store::Checkpoint::read(&store).unwrap().position.block < 320 {
            cluster.pay(10);
            assert!(cluster.paid < 5000, "the store is never saved");
        }
        cluster.devnet.end_node(id, Signal::TERM);
        cluster.pay(if is_copying { 100 } else { 0 });
        fs::create_dir(&volume).unwrap();
        configure(&cluster.devnet, id, |upkeep| {
            (upkeep.archive, upkeep.archive_after) = (vec![volume.into()], ByteSize::kib(8))
        });
        faults.spoil(&first, 100..101);
        cluster.devnet.start_node(id);
        eventually("it is archived", || first.is_symlink().then_some(()));
        await_return(&cluster, &[]);
        cluster.check(id);
    }
}

/// The archiver reads the files that an emptied node has left there, by their own paths.
#[test]
fn an_archive_that_hangs_under_the_archiver_is_not_taken_for_the_nodes_own_disk() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let id = cluster.devnet.follower();
    let file = archived(&cluster, id).remove(0).0.canonicalize().unwrap();
    let (tag, _) = file.file_name().unwrap().to_str().unwrap().split_once('-').unwrap();
    let left = format!("{tag}-{:016}-{:016}.log", 2, 1);
    faults.hang(&left);
    fs::copy(&file, file.with_file_name(left)).unwrap();
    while own_segments(&cluster, id) < 6 {
        cluster.pay(10);
        assert!(cluster.paid < 5000, "the archiver does not hang");
    }
    std::thread::sleep(forewarn_disk::HUNG * 3 / 2);
    assert!(!cluster.log(id).contains("cannot read its data"), "{}", cluster.log(id));
    assert!(own_segments(&cluster, id) >= 6, "the archiver did not hang");
    cluster.devnet.client(id).send(&cluster.wallet.pay(PAYEE, 1));
}
