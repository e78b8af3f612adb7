//! Nodes whose old segments 0.4.0 or earlier moved to a volume, each leaving a link.

use super::archive::{
    archive, await_calm, await_problem, base, objects, outgrow, pay_bulky, pay_until_saved,
    start_with_archive, start_without_archive,
};
use super::*;

/// A stopped cluster as 0.4.0 left it. It has too little for a period, so the links stay until it grows.
fn linked() -> Cluster {
    let mut cluster = Cluster::start(|_, _| {});
    cluster.devnet.stop();
    (0..5).for_each(|id| link(&cluster, id, true));
    cluster
}

/// Before 0.4.0, files had no tag, and none was also held on the node's own volume.
fn link(cluster: &Cluster, id: u8, is_0_4_0: bool) {
    let (dir, held) = (archive(cluster, id), cluster.data(id).join("log/held"));
    let authority = fs::read(cluster.devnet.node_dir(id).join("keys/authority.pem")).unwrap();
    let tag =
        if is_0_4_0 { forewarn_types::certificate_stamp(&authority) + "-" } else { "".into() };
    fs::create_dir_all(&dir).and_then(|()| fs::create_dir_all(&held)).unwrap();
    for path in segments(&cluster.data(id)).iter().rev().skip(3) {
        let name = path.file_name().unwrap();
        let file = dir.join(format!("{tag}{}", name.display()));
        fs::copy(path, &file).unwrap();
        if is_0_4_0 { fs::rename(path, held.join(name)) } else { fs::remove_file(path) }.unwrap();
        std::os::unix::fs::symlink(file, path).unwrap();
    }
    configure(&cluster.devnet, id, |upkeep| {
        upkeep.archive = vec![dir.parent().unwrap().to_owned().into()];
        upkeep.archive_after = ByteSize::kib(8);
    });
}

fn start_all(cluster: &mut Cluster) {
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
}

fn old_files(dir: &Path) -> Vec<PathBuf> {
    files(dir, |it| it == "log")
}

#[test]
fn links_give_way_to_objects_while_the_nodes_are_killed_and_only_tagged_files_are_removed() {
    let mut cluster = Cluster::start(|_, _| {});
    (0..8).for_each(|_| pay_bulky(&mut cluster));
    pay_until_saved(&mut cluster, &[0, 1, 2, 3, 4], 750);
    cluster.await_payments();
    cluster.devnet.stop();
    (0..5).for_each(|id| link(&cluster, id, id > 0));
    let untagged = old_files(&archive(&cluster, 0));
    for trimmed in [0, 200, 250, 300] {
        (0..5).for_each(|id| cluster.devnet.start_node(id));
        eventually("it goes on", || (base(&cluster, 1) > trimmed).then_some(()));
        (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    }
    start_all(&mut cluster);
    outgrow(&mut cluster, &[0, 1, 2, 3, 4]);
    let is_clear = |id| {
        [archive(&cluster, id), cluster.data(id).join("log/held")]
            .iter()
            .all(|it| old_files(it).is_empty())
    };
    eventually("the old files are gone", || (1..5).all(is_clear).then_some(()));
    assert_eq!(old_files(&archive(&cluster, 0)), untagged);
    untagged.iter().for_each(|it| fs::remove_file(it).unwrap());
    await_calm(&cluster);
    cluster.check(0);
    cluster.check(1);
    succeeds(harness::forewarn(["replay", "--dir"]).arg(archive(&cluster, 1)));
}

#[test]
fn a_file_that_is_lost_damaged_or_unreadable_is_replaced_and_never_written() {
    let mut cluster = Cluster::start(|_, _| {});
    let (id, mut faults) = (cluster.stop_follower(), ReadFaults::new(&mut cluster.devnet));
    link(&cluster, id, false);
    let (links, old) = (segments(&cluster.data(id)), old_files(&archive(&cluster, id)));
    fs::remove_file(&old[0]).unwrap();
    flip(&old[1], 100);
    faults.spoil(&old[2], 100..101);
    let (theirs, draft) = (fs::read(&old[1]).unwrap(), links[3].with_added_extension("new"));
    fs::create_dir(&draft).unwrap();
    cluster.devnet.start_node(id);
    eventually("they are replaced", || links[..3].iter().all(|it| !it.is_symlink()).then_some(()));
    await_calm(&cluster);
    cluster.check(id);
    assert!(fs::read(&old[1]).unwrap() == theirs && links[3].is_symlink() && !draft.exists());
}

#[test]
fn a_volume_that_is_lost_before_it_is_converted_is_filled_again() {
    let mut cluster = linked();
    fs::remove_dir_all(archive(&cluster, 0)).unwrap();
    fs::remove_dir_all(cluster.data(0).join("log/held")).unwrap();
    start_all(&mut cluster);
    outgrow(&mut cluster, &[0, 1]);
    assert!(objects(&archive(&cluster, 0)).values().eq(objects(&archive(&cluster, 1)).values()));
    await_calm(&cluster);
    cluster.check(0);
}

#[test]
fn an_old_archive_that_is_away_on_every_node_is_used_again_once_it_is_back() {
    for is_moving in [false, true] {
        let mut cluster = linked();
        let [old, new, away] =
            ["archive", "larger", "away"].map(|it| cluster.devnet.scratch().join(it));
        fs::rename(&old, &away).and_then(|()| fs::create_dir(&new)).unwrap();
        (0..5).for_each(|id| start_with_archive(&mut cluster, id, is_moving.then_some(&new)));
        await_problem(&cluster, 5, "so keep that");
        await_problem(&cluster, 5, &format!("copied from {}/node-", old.display()));
        cluster.pay(3);
        assert!((0..5).all(|id| segments(&cluster.data(id))[0].is_symlink()));
        fs::rename(&away, &old).unwrap();
        await_problem(&cluster, 0, "so keep that");
        if is_moving {
            outgrow(&mut cluster, &[0, 1, 2, 3, 4]);
            await_calm(&cluster);
            fs::remove_dir_all(old).unwrap();
        }
        cluster.check(0);
    }
}

/// Each node's oldest file has a bit flipped in another record.
#[test]
fn damaged_files_of_a_moved_volume_repair_each_other_once_the_old_path_leads_to_them() {
    let mut cluster = linked();
    let [old, new] = ["archive", "elsewhere"].map(|it| cluster.devnet.scratch().join(it));
    let firsts = Vec::from_iter((0..5).map(|id| segments(&cluster.data(id)).remove(0)));
    for (id, first) in (0..).zip(&firsts) {
        flip(first, first.metadata().unwrap().len() * (u64::from(id) + 1) / 7);
        let held = cluster.data(id).join("log/held");
        fs::remove_file(held.join(first.file_name().unwrap())).unwrap();
    }
    fs::rename(&old, &new).unwrap();
    (0..5).for_each(|id| start_with_archive(&mut cluster, id, Some(&new)));
    await_problem(&cluster, 5, "so keep that");
    std::os::unix::fs::symlink(new, old).unwrap();
    eventually("each is repaired", || firsts.iter().all(|it| !it.is_symlink()).then_some(()));
    cluster.check(0);
}

/// Stops a follower, and leaves what it lacks only behind links. It comes back with segments so large that it
/// does not copy the log for itself.
fn leave_behind() -> (Cluster, ReadFaults, u8) {
    let mut cluster = Cluster::start(|_, _| {});
    let (behind, faults) = (cluster.stop_follower(), ReadFaults::new(&mut cluster.devnet));
    for _ in 0..30 {
        cluster.pay(5);
        cluster.await_payments();
    }
    for id in cluster.devnet.ids() {
        cluster.devnet.end_node(id, Signal::TERM);
        link(&cluster, id, false);
        configure(&cluster.devnet, id, |upkeep| upkeep.scrub_rate = ByteSize::b(0));
        cluster.devnet.start_node(id);
        cluster.devnet.wait_until_serving(id);
    }
    configure(&cluster.devnet, behind, |upkeep| upkeep.segment = ByteSize::mib(64));
    (cluster, faults, behind)
}

#[test]
fn a_follower_catches_up_with_a_leader_that_cannot_read_its_archive() {
    let (mut cluster, faults, behind) = leave_behind();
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
    let (mut cluster, faults, behind) = leave_behind();
    faults.fail("/archive/");
    cluster.devnet.start_node(behind);
    let is_alarmed = || cluster.devnet.problems().contains("reading the log for a follower fails");
    eventually("the leader says so", || is_alarmed().then_some(()));
    cluster.pay(3);
    faults.end();
    await_calm(&cluster);
    cluster.check(behind);
}

#[test]
fn a_start_that_needs_a_hung_archive_waits_for_it_and_holds_up_no_other_node() {
    let mut cluster = linked();
    let (id, faults) = (0, ReadFaults::new(&mut cluster.devnet));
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
#[should_panic(expected = "known bug H-archive-away")]
fn the_first_start_after_an_upgrade_does_without_the_archive() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.stop_follower();
    link(&cluster, id, false);
    start_without_archive(&mut cluster, id).expect("known bug H-archive-away");
}
