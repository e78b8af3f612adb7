//! Nodes whose history leaves their logs for a volume of their own, and the faults of those volumes.

use std::collections::BTreeMap;

use super::*;

/// Every node has trimmed its first two periods.
pub fn start() -> Cluster {
    let mut cluster = Cluster::start(with_volume);
    outgrow(&mut cluster, &[0, 1, 2, 3, 4]);
    cluster
}

pub fn with_volume(upkeep: &mut Upkeep, scratch: &Path) {
    fs::create_dir_all(scratch.join("archive")).unwrap();
    upkeep.archive = vec![scratch.join("archive").into()];
    (upkeep.segment, upkeep.archive_after) = (ByteSize::kib(32), ByteSize::kib(64));
}

/// Pays over two periods' worth.
pub fn pay_bulky(cluster: &mut Cluster) {
    let client = cluster.devnet.client(cluster.devnet.leader());
    let noise = Vec::from_iter((0..512u16).flat_map(|it| keccak256(it.to_le_bytes())));
    for _ in 0..36 {
        client.send_unrefused(&cluster.wallet.sign(PAYEE.into(), U256::ONE, &noise));
        cluster.paid += 1;
    }
}

/// Adds two periods, and pays until those nodes have trimmed them.
pub fn outgrow(cluster: &mut Cluster, ids: &[u8]) {
    pay_bulky(cluster);
    let wanted = cluster.paid;
    pay_bulky(cluster);
    pay_until_saved(cluster, ids, wanted + 300);
    eventually("they trim", || ids.iter().all(|id| base(cluster, *id) >= wanted).then_some(()));
}

pub fn pay_until_saved(cluster: &mut Cluster, ids: &[u8], block: u64) {
    let saved = |data: PathBuf| forewarn_store::Checkpoint::read(&data.join("store"));
    while !ids.iter().all(|id| saved(cluster.data(*id)).is_ok_and(|it| it.position.block >= block))
    {
        cluster.pay(10);
        assert!(cluster.paid < block + 5000, "a store is never saved");
    }
}

pub fn base(cluster: &Cluster, id: u8) -> u64 {
    let file = fs::read(Log::base_file(&cluster.data(id).join("log")));
    file.map_or(0, |it| forewarn_log::Base::decode(&it).unwrap().after.block)
}

pub fn start_with_archive(cluster: &mut Cluster, id: u8, volume: Option<&Path>) {
    configure(&cluster.devnet, id, |upkeep| {
        upkeep.archive = Vec::from_iter(volume.map(|it| it.to_owned().into()))
    });
    cluster.devnet.start_node(id);
}

pub fn archive(cluster: &Cluster, id: u8) -> PathBuf {
    cluster.devnet.scratch().join(format!("archive/node-{id}"))
}

pub type Objects = BTreeMap<PathBuf, Vec<u8>>;

/// Those of the first two periods in a node's folder, which no log has.
pub fn objects(dir: &Path) -> Objects {
    let homes = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let periods =
        homes.flat_map(|it| ["periods/0000/000", "periods/0000/001"].map(|end| it.join(end)));
    let paths = periods.flat_map(|it| files(&it, |it| !it.contains('#')));
    let all = Objects::from_iter(paths.map(|it| (it.clone(), fs::read(it).unwrap())));
    assert!(all.len() >= 6);
    all
}

/// The object with the third payment.
pub fn oldest(objects: &Objects) -> &Path {
    objects.keys().find(|it| it.extension().unwrap() == "blocks").unwrap()
}

#[track_caller]
pub fn await_return(cluster: &Cluster, objects: &Objects) {
    let is_back = |(path, bytes): (_, &Vec<u8>)| fs::read(path).is_ok_and(|it| it == *bytes);
    eventually("every file is back", || objects.iter().all(is_back).then_some(()));
    await_calm(cluster);
}

#[track_caller]
pub fn await_calm(cluster: &Cluster) {
    eventually("nothing is wrong", || cluster.devnet.problems().is_empty().then_some(()));
}

/// Until that many nodes have a problem with those words.
#[track_caller]
pub fn await_problem(cluster: &Cluster, nodes: usize, words: &str) {
    let count = || cluster.devnet.problems().lines().filter(|it| it.contains(words)).count();
    eventually(words, || (count() == nodes).then_some(()));
}

/// It is right, or an error.
pub fn gives_the_past(cluster: &Cluster, id: u8) -> bool {
    let past = cluster.devnet.client(id).try_call("eth_getBalance", json!([PAYEE, cluster.third]));
    past.inspect(|it| assert_eq!(it, "0x3")).is_ok()
}

#[track_caller]
pub fn await_the_past(cluster: &Cluster, id: u8) {
    eventually("it gives an old balance", || gives_the_past(cluster, id).then_some(()));
}

#[test]
fn old_blocks_are_served_and_a_new_volume_is_filled_without_the_nodes_own() {
    let mut cluster = start();
    let (id, emptied) = (cluster.devnet.follower(), cluster.devnet.leader());
    let before = objects(&archive(&cluster, emptied));
    assert!(before.values().eq(objects(&archive(&cluster, id)).values()));
    cluster.wipe(emptied);
    fs::remove_dir_all(archive(&cluster, emptied)).unwrap();
    cluster.devnet.start_node(emptied);
    await_return(&cluster, &before);
    assert!(base(&cluster, emptied) > 150 && !cluster.log(emptied).contains("copying history"));
    cluster.check(emptied);
    cluster.check(id);
    succeeds(harness::forewarn(["replay", "--dir"]).arg(archive(&cluster, id)));
}

#[test]
fn a_node_with_no_volume_gets_history_from_those_of_its_peers_and_gives_it_to_a_new_one() {
    let mut cluster = start();
    let before = objects(&archive(&cluster, 1));
    cluster.wipe(0);
    fs::remove_dir_all(archive(&cluster, 0)).unwrap();
    start_with_archive(&mut cluster, 0, None);
    await_calm(&cluster);
    assert_eq!(base(&cluster, 0), 0);

    (1..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    (1..5).for_each(|id| fs::remove_dir_all(archive(&cluster, id)).unwrap());
    (1..5).for_each(|id| cluster.devnet.start_node(id));
    await_return(&cluster, &before);
    cluster.check(1);
    cluster.check(0);
}

#[test]
fn an_archive_shows_its_room_and_says_how_to_make_it_writable() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let volume = rustix::fs::statvfs(archive(&cluster, 0)).unwrap();
    let size = || cluster.devnet.client(0).metric("forewarn_archive_size_bytes") as u64;
    eventually("it has a size", || (size() == volume.f_blocks * volume.f_frsize).then_some(()));
    faults.make_read_only(&archive(&cluster, 0));
    pay_bulky(&mut cluster);
    eventually("it advises", || cluster.devnet.problems().find("systemctl restart"));
}

#[test]
fn a_lost_file_or_folder_is_copied_again_unasked() {
    let mut cluster = start();
    let id = cluster.devnet.follower();
    let before = objects(&archive(&cluster, id));
    fs::remove_file(oldest(&before)).unwrap();
    await_return(&cluster, &before);

    fs::rename(archive(&cluster, id), cluster.devnet.scratch().join("lost")).unwrap();
    await_return(&cluster, &before);
    cluster.check(id);
}

#[test]
fn a_lost_volume_is_reported_and_filled_again_once_there_is_another() {
    let mut cluster = start();
    let (id, volume) = (cluster.devnet.follower(), cluster.devnet.scratch().join("archive"));
    let before = objects(&archive(&cluster, id));
    let away = volume.with_extension("away");
    fs::rename(&volume, &away).unwrap();
    await_problem(&cluster, 5, &format!("{} is unusable", volume.display()));
    cluster.pay(3);

    fs::remove_dir_all(away.join(format!("node-{id}"))).unwrap();
    fs::rename(&away, &volume).unwrap();
    await_return(&cluster, &before);
    cluster.check(id);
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
    await_problem(&cluster, 1, "history-incomplete");
    await_the_past(&cluster, id);
    let error = harness::fails(&mut cluster.devnet.command(&["restart", &id.to_string()]));
    assert!(error.contains("could hang on the archive"), "{error}");
    faults.end();
    await_calm(&cluster);
    cluster.check(id);
}

#[test]
fn a_volume_that_hangs_is_not_taken_for_the_nodes_own_disk_and_peers_stand_in() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let id = cluster.devnet.follower();
    await_calm(&cluster);
    faults.hang(&format!("/archive/node-{id}/"));
    await_the_past(&cluster, id);
    await_problem(&cluster, 1, "volume does not answer");
    pay_bulky(&mut cluster);
    std::thread::sleep(forewarn_disk::HUNG * 3 / 2);
    assert!(!cluster.log(id).contains("cannot read its data"), "{}", cluster.log(id));
    assert_eq!(cluster.devnet.client(id).health_problem(), None);
    faults.end();
    await_calm(&cluster);
    cluster.check(id);
}

/// A thread that waits on a frozen volume cannot be ended, and would hold up a restart.
#[test]
fn an_archive_for_which_nothing_is_due_is_not_written() {
    let (mut cluster, faults) = bad_sectors::with_faults(start());
    let id = cluster.devnet.follower();
    let written = || cluster.devnet.client(id).metric("forewarn_archive_periods{archive=\"1\"}");
    let is_idle = || written() == cluster.devnet.client(id).metric("forewarn_index_periods");
    eventually("nothing is due", || is_idle().then_some(()));
    cluster.devnet.end_node(id, Signal::KILL);
    faults.hang_new_folders(&archive(&cluster, id));
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);
    std::thread::sleep(std::time::Duration::from_secs(5));
    assert!(!cluster.log(id).contains("does not answer"), "{}", cluster.log(id));
    succeeds(&mut cluster.devnet.command(&["restart", &id.to_string()]));
    cluster.check(id);
}

#[test]
fn a_file_that_no_node_has_does_not_keep_a_read_from_getting_another_repaired() {
    let mut cluster = start();
    cluster.devnet.stop();
    let before = objects(&archive(&cluster, 0));
    for id in 0..5 {
        configure(&cluster.devnet, id, |upkeep| upkeep.scrub_rate = ByteSize::b(0));
        fs::remove_file(oldest(&objects(&archive(&cluster, id)))).unwrap();
        cluster.devnet.start_node(id);
    }
    eventually("a read finds the loss", || {
        assert!(!gives_the_past(&cluster, 0));
        cluster.devnet.problems().find("archive-damaged")
    });
    let (path, bytes) = before.iter().rfind(|it| it.0.extension().unwrap() == "blocks").unwrap();
    fs::remove_file(path).unwrap();
    let read = |number| json!([format!("{number:#x}"), false]);
    for number in 150..base(&cluster, 0) {
        assert_ne!(
            cluster.devnet.client(0).try_call("eth_getBlockByNumber", read(number)),
            Ok(json!(null))
        );
    }
    eventually("it is back", || fs::read(path).ok().filter(|it| it == bytes));
}

/// A link to another file system stands in for a mount, which needs root.
#[test]
fn the_mount_point_of_a_volume_that_is_away_is_not_taken_for_a_new_volume() {
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let mount = |point: &Path| std::os::unix::fs::symlink(volume.path(), point);
    let mut cluster = Cluster::start(|upkeep, scratch| {
        _ = mount(&scratch.join("archive"));
        with_volume(upkeep, scratch);
    });
    outgrow(&mut cluster, &[0, 1, 2, 3, 4]);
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
    await_calm(&cluster);
    cluster.check(id);
}

#[test]
fn an_object_with_a_bad_sector_is_replaced() {
    let (mut cluster, mut faults) = bad_sectors::with_faults(start());
    let before = objects(&archive(&cluster, 0));
    faults.spoil(oldest(&before), 100..101);
    await_the_past(&cluster, 0);
    eventually("it is replaced", || faults.is_replaced(oldest(&before)).then_some(()));
    await_return(&cluster, &before);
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
    assert!(!gives_the_past(&cluster, 0));
    fs::rename(volume.with_extension("away"), &volume).unwrap();
    await_calm(&cluster);
    cluster.check(0);
}

#[test]
fn a_node_that_has_just_copied_its_log_starts_while_its_archive_is_away() {
    let mut cluster = start();
    let id = cluster.devnet.follower();
    cluster.wipe(id);
    cluster.devnet.start_node(id);
    await_calm(&cluster);
    cluster.check(id);
    start_without_archive(&mut cluster, id).unwrap();
}

/// Fails, with its log, if the node waits.
pub fn start_without_archive(cluster: &mut Cluster, id: u8) -> Result<(), String> {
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
    await_the_past(cluster, id);
    cluster.check(id);
    if serves { Ok(()) } else { Err(said) }
}

#[test]
fn a_bad_sector_that_only_the_archiver_meets_is_repaired() {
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
        outgrow(&mut cluster, &[id]);
        await_calm(&cluster);
        cluster.check(id);
    }
}
