//! Archives whose setting changes, or that are mounted elsewhere.

use super::archive::{archive, archived, await_return, release_held, start, start_with_archive};
use super::*;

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
        start_with_archive(&mut cluster, id, Some(&new));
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
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, Some(&new)));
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
    start_with_archive(&mut cluster, id, Some(&new));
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
        (0..5).for_each(|id| start_with_archive(&mut cluster, id, is_moving.then_some(&new)));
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
                start_with_archive(&mut cluster, id, Some(&old));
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
    start_with_archive(&mut cluster, id, Some(&new));
    await_return(&cluster, &before);
    fs::remove_dir_all(archive(&cluster, id)).unwrap();
    cluster.check(id);
}

#[test]
fn a_node_with_no_archive_set_says_which_folder_it_still_needs() {
    let mut cluster = start();
    let id = cluster.stop_follower();
    start_with_archive(&mut cluster, id, None);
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
    }
    fs::rename(&old, &away).unwrap();
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, Some(&new)));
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
    if !bad_sectors::holds_within(30, || damaged.iter().any(|it| it.0.exists())) {
        let problems = cluster.devnet.problems();
        let waits = |id| problems.contains(&format!("node-{id}, so keep that"));
        assert!(!(0..5).all(waits), "known bug L-stand-in: every node waits for the old folder");
    }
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
    }
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, Some(&new)));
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
        start_with_archive(&mut cluster, id, Some(point));
        await_return(&cluster, &[]);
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
fn a_move_that_hangs_in_the_new_volume_says_so_and_refuses_a_restart() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let (id, new) = (cluster.stop_follower(), cluster.devnet.scratch().join("larger"));
    fs::create_dir(&new).unwrap();
    faults.hang_new_folders(Path::new(".log.new"));
    start_with_archive(&mut cluster, id, Some(&new));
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
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, Some(&new)));
    await_return(&cluster, &before);
    cluster.check(0);
}

#[test]
fn an_archive_that_is_named_by_a_link_is_not_taken_for_another() {
    let mut cluster = start();
    let [volume, link] = ["archive", "link"].map(|it| cluster.devnet.scratch().join(it));
    std::os::unix::fs::symlink(volume, &link).unwrap();
    let id = cluster.stop_follower();
    start_with_archive(&mut cluster, id, Some(&link));
    cluster.check(id);
    assert!(!cluster.log(id).contains("so keep it"), "{}", cluster.log(id));
}
