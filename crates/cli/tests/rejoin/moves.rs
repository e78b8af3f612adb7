//! Volumes whose setting changes, or that are mounted elsewhere.

use super::archive::{
    archive, await_calm, await_problem, await_the_past, base, objects, oldest, start,
    start_with_archive,
};
use super::*;

fn folders(cluster: &Cluster) -> [PathBuf; 3] {
    ["archive", "larger", "away"].map(|it| cluster.devnet.scratch().join(it))
}

/// Once no alarm says to keep the old folder, every node's new one has all that it had.
fn finish(mut cluster: Cluster, before: &archive::Objects) {
    let [old, new, _] = folders(&cluster);
    await_calm(&cluster);
    for id in 0..5 {
        assert!(objects(&new.join(format!("node-{id}"))).values().eq(before.values()));
    }
    let _ = fs::remove_dir_all(old);
    cluster.check(0);
}

#[test]
fn a_new_archive_gets_the_files_of_the_old_one_once_that_is_back_and_can_be_read() {
    let mut cluster = start();
    let ([old, new, away], before) = (folders(&cluster), objects(&archive(&cluster, 0)));
    let faults = ReadFaults::new(&mut cluster.devnet);
    faults.fail(oldest(&before).file_name().unwrap().to_str().unwrap());
    cluster.devnet.stop();
    fs::rename(&old, &away).and_then(|()| fs::create_dir(&new)).unwrap();
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, Some(&new)));
    await_problem(&cluster, 5, &format!("copied from {}/node-", old.display()));
    await_problem(&cluster, 5, "history-incomplete");
    fs::rename(&away, &old).unwrap();
    await_problem(&cluster, 0, "history-incomplete");
    await_problem(&cluster, 5, "so keep it");
    faults.end();
    finish(cluster, &before);
}

/// The operator deletes the old folder as soon as there is no alarm.
#[test]
fn a_move_has_its_alarm_from_the_first_and_while_the_new_volume_hangs_or_is_away() {
    let mut cluster = start();
    let [old, new, _] = folders(&cluster);
    let faults = ReadFaults::new(&mut cluster.devnet);
    fs::create_dir(&new).unwrap();
    faults.hang_new_folders(&new);
    let id = cluster.stop_follower();
    let before = objects(&archive(&cluster, id));
    start_with_archive(&mut cluster, id, Some(&new));
    cluster.devnet.wait_until_serving(id);
    let await_alarm = |cause: &str| {
        eventually(cause, || {
            let problems = cluster.devnet.problems();
            let keep = format!("{}/node-{id}, so keep it", old.display());
            assert!(problems.contains(&keep), "no alarm keeps the old folder: {problems}");
            problems.find(cause)
        })
    };
    await_alarm("does not answer");
    let error = harness::fails(&mut cluster.devnet.command(&["restart", &id.to_string()]));
    assert!(error.contains("could hang on the archive"), "{error}");
    await_the_past(&cluster, id);
    fs::remove_dir(&new).unwrap();
    faults.end();
    await_alarm("No such file");
    fs::create_dir(&new).unwrap();
    await_calm(&cluster);
    assert!(objects(&new.join(format!("node-{id}"))).values().eq(before.values()));
    cluster.check(id);
}

#[test]
fn a_damaged_file_on_an_old_volume_that_is_read_only_does_not_hold_up_a_move() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let (id, [_, new, _]) = (cluster.stop_follower(), folders(&cluster));
    let before = objects(&archive(&cluster, id));
    flip(oldest(&before), 100);
    faults.make_read_only(&archive(&cluster, id));
    fs::create_dir(&new).unwrap();
    start_with_archive(&mut cluster, id, Some(&new));
    await_calm(&cluster);
    assert!(objects(&new.join(format!("node-{id}"))).values().eq(before.values()));
    cluster.check(id);
}

#[test]
fn nodes_with_no_archive_set_say_which_folder_they_need_until_their_logs_have_it_all() {
    let mut cluster = start();
    let [old, _, away] = folders(&cluster);
    cluster.devnet.stop();
    fs::rename(&old, &away).unwrap();
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, None));
    cluster.devnet.wait_until_serving(0);
    let problems = cluster.devnet.problems();
    assert!(problems.contains("archive/node-0, so keep it"), "{problems}");
    fs::rename(&away, &old).unwrap();
    await_calm(&cluster);
    assert!((0..5).all(|id| base(&cluster, id) == 0));
    fs::remove_dir_all(old).unwrap();
    cluster.check(0);
}

/// A cluster whose volume is away, and whose new one has a copy of it. `harm` is given each node's oldest file there.
fn with_copy(harm: fn(u8, &Path)) -> (Cluster, archive::Objects) {
    let mut cluster = start();
    let ([old, new, away], before) = (folders(&cluster), objects(&archive(&cluster, 0)));
    cluster.devnet.stop();
    succeeds(std::process::Command::new("cp").arg("-a").args([&old, &new]));
    (0..5).for_each(|id| harm(id, oldest(&objects(&new.join(format!("node-{id}"))))));
    fs::rename(&old, &away).unwrap();
    (0..5).for_each(|id| {
        configure(&cluster.devnet, id, |upkeep| upkeep.scrub_rate = ByteSize::b(0));
        start_with_archive(&mut cluster, id, Some(&new))
    });
    (cluster, before)
}

#[test]
fn a_copy_that_cannot_be_repaired_does_not_hide_an_old_archive_that_comes_back() {
    let (cluster, before) = with_copy(|_, file| fs::remove_file(file).unwrap());
    await_problem(&cluster, 5, "archive-damaged");
    await_problem(&cluster, 5, "so keep it");
    let [old, _, away] = folders(&cluster);
    fs::rename(away, old).unwrap();
    finish(cluster, &before);
}

#[test]
fn a_volume_that_is_mounted_elsewhere_is_used_as_it_is() {
    let (cluster, before) = with_copy(|id, file| _ = (id == 0).then(|| flip(file, 100)));
    finish(cluster, &before);
}

#[test]
fn files_that_are_mounted_elsewhere_repair_each_other_if_each_is_damaged() {
    let harm =
        |id, file: &Path| flip(file, file.metadata().unwrap().len() * (u64::from(id) + 1) / 7);
    let (cluster, before) = with_copy(harm);
    finish(cluster, &before);
}

#[test]
fn a_mount_point_is_remembered_after_a_move_to_another() {
    let mut cluster = start();
    let volumes = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
    let points = ["one", "two"].map(|it| cluster.devnet.scratch().join(it));
    let id = cluster.stop_follower();
    for (volume, point) in volumes.iter().zip(&points) {
        std::os::unix::fs::symlink(volume.path(), point).unwrap();
        start_with_archive(&mut cluster, id, Some(point));
        await_calm(&cluster);
        cluster.devnet.end_node(id, Signal::TERM);
    }
    fs::remove_file(&points[0]).and_then(|()| fs::create_dir(&points[0])).unwrap();
    start_with_archive(&mut cluster, id, Some(&points[0]));
    eventually("it warns", || {
        assert!(points[0].read_dir().unwrap().next().is_none(), "the mount point is written");
        cluster.devnet.problems().contains("is not mounted").then_some(())
    });
}

#[test]
fn an_archive_that_is_named_by_a_link_is_not_taken_for_another() {
    let mut cluster = start();
    let [volume, link, _] = folders(&cluster);
    std::os::unix::fs::symlink(volume, &link).unwrap();
    let id = cluster.stop_follower();
    start_with_archive(&mut cluster, id, Some(&link));
    await_calm(&cluster);
    cluster.check(id);
    assert!(!cluster.log(id).contains("history-incomplete"), "{}", cluster.log(id));
}
