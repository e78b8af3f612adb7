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
fn files_that_were_moved_before_the_setting_followed_them_are_used() {
    let mut cluster = start();
    release_held(&mut cluster, 3);
    let [old, new] = ["archive", "larger"].map(|it| cluster.devnet.scratch().join(it));
    let before = Vec::from_iter((0..5).flat_map(|id| archived(&cluster, id)));
    let firsts = Vec::from_iter((0..5).map(|id| archived(&cluster, id).remove(0).0));
    (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::TERM));
    succeeds(std::process::Command::new("cp").arg("-a").args([&old, &new]));
    firsts.iter().for_each(|link| fs::remove_file(link.canonicalize().unwrap()).unwrap());
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    eventually("each has a stand-in", || firsts.iter().all(|it| it.exists()).then_some(()));

    for id in 0..5 {
        cluster.devnet.end_node(id, Signal::TERM);
        configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
        cluster.devnet.start_node(id);
    }
    await_return(&cluster, &before);
    fs::remove_dir_all(old).unwrap();
    await_return(&cluster, &before);
    cluster.check(0);
}

#[test]
fn a_new_archive_gets_the_files_of_the_old_one() {
    let mut cluster = start();
    release_held(&mut cluster, 3);
    let [old, new] = ["archive", "larger"].map(|it| cluster.devnet.scratch().join(it));
    let before = Vec::from_iter((0..5).flat_map(|id| archived(&cluster, id)));
    fs::create_dir(&new).unwrap();
    // It stays behind while the rest move, for as long as its reads fail on every node.
    let faults = ReadFaults::new(&mut cluster.devnet);
    faults.fail(before[0].0.file_name().unwrap().to_str().unwrap());
    cluster.devnet.stop();
    for id in 0..5 {
        configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
        cluster.devnet.start_node(id);
    }
    let left = || before.iter().filter(|it| it.0.read_link().unwrap().starts_with(&old)).count();
    eventually("the others have moved", || (left() == 5).then_some(()));
    let warnings = || cluster.devnet.problems().matches("so keep it").count();
    eventually("every node warns", || (warnings() == 5).then_some(()));
    faults.end();
    await_return(&cluster, &[]);
    assert_eq!(left(), 0);
    fs::remove_dir_all(&old).unwrap();
    cluster.check(0);
}

/// The operator deletes the old folder as soon as there is no alarm.
#[test]
fn a_move_has_its_alarm_from_the_first_and_while_the_new_volume_hangs_or_is_away() {
    let mut cluster = start();
    let [old, new] = ["archive", "larger"].map(|it| cluster.devnet.scratch().join(it));
    let faults = ReadFaults::new(&mut cluster.devnet);
    fs::create_dir(&new).unwrap();
    faults.hang_new_folders(&new);
    let id = cluster.stop_follower();
    let before = archived(&cluster, id);
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);
    let await_alarm = |cause: &str| {
        eventually(cause, || {
            let problems = cluster.devnet.problems();
            let keep = format!("{}/node-{id}, so keep it", old.canonicalize().unwrap().display());
            assert!(problems.contains(&keep), "no alarm keeps the old folder: {problems}");
            let mut alarms = problems.split("; ");
            alarms.any(|it| it.contains("archiving the log") && it.contains(cause)).then_some(())
        })
    };
    await_alarm("does not answer");
    // The old volume is sound, and still read.
    cluster.devnet.client(id).call("eth_getBlockByNumber", json!(["0x1", true]));
    fs::remove_dir(&new).unwrap();
    faults.end();
    await_alarm("No such file");
    fs::create_dir(&new).unwrap();
    await_return(&cluster, &[]);
    fs::remove_dir_all(old.join(format!("node-{id}"))).unwrap();
    assert!(before.iter().all(|(link, _)| link.exists()));
    cluster.check(id);
}

#[test]
fn an_old_archive_that_is_away_on_every_node_is_used_again_once_it_is_back() {
    for is_moving in [false, true] {
        let mut cluster = start();
        release_held(&mut cluster, 3);
        let [old, new, away] =
            ["archive", "larger", "away"].map(|it| cluster.devnet.scratch().join(it));
        cluster.devnet.stop();
        let before = Vec::from_iter((0..5).flat_map(|id| archived(&cluster, id)));
        // What a copy by hand has left, when the volume went.
        for (link, bytes) in &before {
            let file = link.canonicalize().unwrap();
            let copy = new.join(file.strip_prefix(old.canonicalize().unwrap()).unwrap());
            fs::create_dir_all(copy.parent().unwrap()).unwrap();
            fs::write(copy, &fs::read(file).unwrap()[..*bytes as usize / 2]).unwrap();
        }
        fs::rename(&old, &away).unwrap();
        for id in 0..5 {
            configure(&cluster.devnet, id, |it| it.archive = is_moving.then(|| new.clone()));
            cluster.devnet.start_node(id);
        }
        (0..5).for_each(|id| cluster.await_log(id, "repairing the log fails"));
        let firsts = Vec::from_iter((0..5).map(|id| segments(&cluster.data(id)).remove(0)));
        let is_kept = |link: &PathBuf| link.read_link().is_ok_and(|it| it.starts_with(&old));
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(firsts.iter().all(is_kept), "a link has forgotten its file");
        let named = format!("{}/node-", old.display());
        let warnings =
            || cluster.devnet.problems().lines().filter(|it| it.contains(&named)).count();
        eventually("every node names the old folder", || (warnings() == 5).then_some(()));
        fs::rename(&away, &old).unwrap();
        if !is_moving {
            let is_mended = || !cluster.devnet.problems().contains("repairing the log");
            eventually("the files are used again", || is_mended().then_some(()));
            // Until it is set again, an alarm says to keep the folder.
            for id in 0..5 {
                cluster.devnet.end_node(id, Signal::TERM);
                configure(&cluster.devnet, id, |it| it.archive = Some(old.clone()));
                cluster.devnet.start_node(id);
            }
        }
        await_return(&cluster, &before);
        cluster.check(0);
    }
}

#[test]
fn a_damaged_file_on_an_old_volume_that_is_read_only_does_not_hold_up_a_move() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let (id, new) = (cluster.stop_follower(), cluster.devnet.scratch().join("larger"));
    let before = archived(&cluster, id);
    let link = &before[1].0;
    flip(&link.canonicalize().unwrap(), 100);
    let _ = fs::remove_file(link.with_file_name("held").join(link.file_name().unwrap()));
    faults.make_read_only(link);
    fs::create_dir(&new).unwrap();
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
    cluster.devnet.start_node(id);
    await_return(&cluster, &before);
    fs::remove_dir_all(archive(&cluster, id)).unwrap();
    cluster.check(id);
}

#[test]
fn a_node_with_no_archive_set_says_which_folder_it_still_needs() {
    let mut cluster = start();
    let id = cluster.stop_follower();
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = None);
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);
    let problems = cluster.devnet.problems();
    assert!(problems.contains(&format!("archive/node-{id}, so keep it")), "{problems}");
}

/// A cluster whose archive is away, and whose new one has a copy of it. One file of each node has a bit
/// flipped there, at `offset` for that node and length. Returns once every node names the old folder.
fn with_damaged_copy(offset: fn(u8, u64) -> u64) -> (Cluster, Vec<(PathBuf, u64)>, [PathBuf; 3]) {
    let mut cluster = start();
    release_held(&mut cluster, 3);
    let [old, away, new] = ["archive", "away", "copy"].map(|it| cluster.devnet.scratch().join(it));
    cluster.devnet.stop();
    succeeds(std::process::Command::new("cp").arg("-a").args([&old, &new]));
    let mut damaged = Vec::new();
    for id in 0..5 {
        let (link, bytes) = archived(&cluster, id).remove(0);
        let file = link.canonicalize().unwrap();
        let file = new.join(file.strip_prefix(old.canonicalize().unwrap()).unwrap());
        flip(&file, offset(id, bytes));
        damaged.push((link, bytes));
        configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
    }
    fs::rename(&old, &away).unwrap();
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    let is_named = |problems: &str, id| problems.contains(&format!("node-{id}, so keep that"));
    eventually("every node names the old folder, or has its file", || {
        let problems = cluster.devnet.problems();
        let is_settled = |id: usize| is_named(&problems, id) || damaged[id].0.exists();
        (0..5).all(is_settled).then_some(())
    });
    (cluster, damaged, [old, away, new])
}

fn in_another_record(id: u8, bytes: u64) -> u64 {
    bytes * (u64::from(id) + 1) / 7
}

#[test]
fn a_copy_that_cannot_be_mended_does_not_hide_an_old_archive_that_comes_back() {
    let (mut cluster, damaged, [old, away, _]) = with_damaged_copy(|_, bytes| bytes / 2);
    assert!(damaged.iter().all(|it| !it.0.exists()), "a link has left the old folder");
    fs::rename(away, old).unwrap();
    await_return(&cluster, &damaged);
    cluster.check(0);
}

#[test]
fn damaged_copies_mend_each_other_once_the_old_path_leads_to_them() {
    let (mut cluster, damaged, [old, _, new]) = with_damaged_copy(in_another_record);
    std::os::unix::fs::symlink(new, old).unwrap();
    await_return(&cluster, &damaged);
    cluster.check(0);
}

#[test]
#[should_panic(expected = "known bug L-stand-in")]
fn files_that_are_mounted_elsewhere_mend_each_other_if_each_is_damaged() {
    let (mut cluster, damaged, _) = with_damaged_copy(in_another_record);
    // Several rounds of repairs.
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(damaged.iter().all(|it| it.0.exists()), "known bug L-stand-in: no copy is used");
    await_return(&cluster, &damaged);
    cluster.check(0);
}

/// As when a mount hides the stand-ins that were made under its mount point.
#[test]
fn files_without_a_tag_are_found_in_a_folder_that_is_the_archive_no_more() {
    let mut cluster = start();
    release_held(&mut cluster, 3);
    let new = cluster.devnet.scratch().join("larger");
    fs::create_dir(&new).unwrap();
    cluster.devnet.stop();
    let mut before = Vec::new();
    for id in 0..5 {
        for (link, bytes) in archived(&cluster, id) {
            let untagged = archive(&cluster, id).join(link.file_name().unwrap());
            fs::rename(link.canonicalize().unwrap(), untagged).unwrap();
            before.push((link, bytes));
        }
        configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
    }
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    await_return(&cluster, &before);
    cluster.check(0);
}

#[test]
fn a_mount_point_is_remembered_after_a_move_to_another() {
    let mut cluster = start();
    let volumes = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
    let points = ["one", "two"].map(|it| cluster.devnet.scratch().join(it));
    let id = cluster.stop_follower();
    for (volume, point) in volumes.iter().zip(&points) {
        std::os::unix::fs::symlink(volume.path(), point).unwrap();
        configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(point.clone()));
        cluster.devnet.start_node(id);
        await_return(&cluster, &[]);
        cluster.devnet.end_node(id, Signal::TERM);
    }
    fs::remove_file(&points[0]).and_then(|()| fs::create_dir(&points[0])).unwrap();
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(points[0].clone()));
    cluster.devnet.start_node(id);
    eventually("it warns", || {
        assert!(points[0].read_dir().unwrap().next().is_none(), "the mount point is written");
        cluster.devnet.problems().contains("is not mounted").then_some(())
    });
}

#[test]
fn a_move_that_hangs_in_the_new_volume_says_so_and_refuses_a_restart() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let (id, new) = (cluster.stop_follower(), cluster.devnet.scratch().join("larger"));
    fs::create_dir(&new).unwrap();
    faults.hang_new_folders(Path::new(".log.new"));
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new));
    cluster.devnet.start_node(id);
    eventually("it says so", || {
        cluster.devnet.problems().contains("takes no writes").then_some(())
    });
    let error = harness::fails(&mut cluster.devnet.command(&["restart", &id.to_string()]));
    assert!(error.contains("could hang on the archive"), "{error}");
    faults.end();
    await_return(&cluster, &[]);
    cluster.check(id);
}

#[test]
fn a_volume_that_is_mounted_elsewhere_is_used_as_it_is() {
    let mut cluster = start();
    let [old, new] = ["archive", "elsewhere"].map(|it| cluster.devnet.scratch().join(it));
    cluster.devnet.stop();
    let before = Vec::from_iter((0..5).flat_map(|id| archived(&cluster, id)));
    flip(&before[1].0, 100);
    fs::rename(old, &new).unwrap();
    for id in 0..5 {
        configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(new.clone()));
        cluster.devnet.start_node(id);
    }
    await_return(&cluster, &before);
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
    let warns = || cluster.devnet.problems().contains("does not answer");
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

#[test]
fn an_archive_that_is_named_by_a_link_is_not_taken_for_another() {
    let mut cluster = start();
    let [volume, link] = ["archive", "link"].map(|it| cluster.devnet.scratch().join(it));
    std::os::unix::fs::symlink(volume, &link).unwrap();
    let id = cluster.stop_follower();
    configure(&cluster.devnet, id, |upkeep| upkeep.archive = Some(link));
    cluster.devnet.start_node(id);
    cluster.check(id);
    assert!(!cluster.log(id).contains("so keep it"), "{}", cluster.log(id));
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
fn release_held(cluster: &mut Cluster, last: usize) {
    for id in cluster.devnet.ids() {
        let is_released = |cluster: &Cluster| {
            let held = files(&cluster.data(id).join("log/held"), |it| it == "log");
            let needed = segments(&cluster.data(id)).into_iter().nth(last);
            needed.zip(held.first()).is_some_and(|(it, held)| it.file_name() < held.file_name())
        };
        while !is_released(cluster) {
            cluster.pay(10);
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
            (upkeep.archive, upkeep.archive_after) = (Some(volume), ByteSize::kib(8))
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
