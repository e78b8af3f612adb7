//! Every kind of file under `data/`, damaged in every way, on a node that is then started.

use super::*;

#[derive(Clone, Copy, Debug)]
enum Harm {
    /// At this offset, or with a negative one from the end.
    Flip(i64),
    FlipMiddle,
    /// By a whole page if it has several, so that every checksum left is right.
    Cut,
    Empty,
    Lengthen,
    Remove,
}

/// The magic, its version, the last page's header, and the checksum at the end.
const HARMS: [Harm; 10] = [
    Harm::Flip(0),
    Harm::Flip(6),
    Harm::Flip(8),
    Harm::Flip(-4096),
    Harm::Flip(-1),
    Harm::FlipMiddle,
    Harm::Cut,
    Harm::Empty,
    Harm::Lengthen,
    Harm::Remove,
];

impl Harm {
    /// Returns what the file then holds.
    fn inflict(self, path: &Path) -> Option<Vec<u8>> {
        let length = path.metadata().unwrap().len();
        let resize = |to| fs::File::options().write(true).open(path).unwrap().set_len(to).unwrap();
        match self {
            Self::Flip(offset) => flip(path, offset.rem_euclid(length as i64) as u64),
            Self::FlipMiddle => flip(path, length / 2),
            Self::Cut => resize(length - if length > 4096 { 4096 } else { 1 }),
            Self::Empty => resize(0),
            Self::Lengthen => resize(length + 1),
            Self::Remove => fs::remove_file(path).unwrap(),
        }
        fs::read(path).ok()
    }
}

fn start_and_await_repair(cluster: &mut Cluster, id: u8, path: &Path, harmed: Option<Vec<u8>>) {
    let logged = cluster.log(id).len();
    cluster.devnet.start_node(id);
    eventually("the damage is gone", || {
        let has_started = cluster.log(id)[logged..].contains("caught up");
        (has_started && (harmed.is_none() || fs::read(path).ok() != harmed)).then_some(())
    });
    // Damage is logged before its file goes.
    eventually("the node is back", || {
        cluster.log(id)[logged..].rsplit("it will be replaced").next()?.find("caught up")
    });
}

/// Harms the file that `pick` names in each way in turn. Each time it must be replaced or removed,
/// and the node must then be right.
fn sweep(pick: impl Fn(&Path) -> PathBuf) {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.devnet.follower();
    // Giving a backup makes the node save its store, so that it has parts of every kind.
    let mut backup = cluster.devnet.command(&["backup", "--node", &id.to_string()]);
    succeeds(backup.arg("--to").arg(cluster.devnet.scratch().join("backup")));
    cluster.devnet.end_node(id, Signal::KILL);
    for harm in HARMS {
        let path = pick(&cluster.data(id));
        eprintln!("{harm:?} in {}", path.display());
        let harmed = harm.inflict(&path);
        start_and_await_repair(&mut cluster, id, &path, harmed);
        cluster.check(id);
    }
}

/// The largest of those that the store's manifest names, as the likeliest to outlive a merge.
fn part(dir: &Path, table: &str) -> PathBuf {
    let parts = forewarn_store::Checkpoint::read(dir).unwrap().files.into_iter();
    dir.join(parts.filter(|(name, _)| name.ends_with(table)).max_by_key(|it| it.1).unwrap().0)
}

#[test]
fn the_genesis_record_is_repaired() {
    sweep(|data| data.join("genesis/chain"));
}

#[test]
fn the_genesis_manifest_is_repaired() {
    sweep(|data| data.join("genesis/manifest"));
}

#[test]
fn a_part_of_the_genesis_is_repaired() {
    sweep(|data| part(&data.join("genesis"), "entries"));
}

#[test]
fn the_stores_manifest_is_repaired() {
    sweep(|data| data.join("store/manifest"));
}

#[test]
fn a_part_of_entries_is_repaired() {
    sweep(|data| part(&data.join("store"), "entries"));
}

#[test]
fn a_run_of_the_index_is_made_again() {
    sweep(|data| files(&data.join("index"), |extension| extension == "run").remove(0));
}

#[test]
fn a_sealed_segment_is_repaired() {
    sweep(|data| segments(data)[1].clone());
}

#[test]
fn the_sums_are_made_again() {
    sweep(|data| data.join("sums"));
}

#[test]
fn a_node_stays_damaged_whatever_becomes_of_the_file_that_says_so() {
    let mut cluster = Cluster::start(|_, _| {});
    let (id, mut faults) = (cluster.stop_follower(), ReadFaults::new(&mut cluster.devnet));
    add_wrong_slot(&cluster.data(id));
    let finding = cluster.data(id).join("damaged-1");
    fs::write(&finding, b"FWFINDNG\x01 and then noise").unwrap();
    for has_bad_sector in [false, true] {
        if has_bad_sector {
            faults.spoil(&finding, 0..4096);
        }
        cluster.devnet.start_node(id);
        let client = cluster.devnet.client(id);
        eventually("it says that it is damaged", || {
            let status = client.try_call("forewarn_status", json!([])).ok()?;
            status["alarm"].as_str()?.contains("this node's state is damaged").then_some(())
        });
        client.try_call("eth_getBalance", json!([PAYEE, "latest"])).unwrap_err();
        cluster.devnet.end_node(id, Signal::KILL);
    }
    faults.end();
    fs::remove_dir_all(cluster.data(id)).unwrap();
    cluster.devnet.start_node(id);
    cluster.check(id);
}

#[test]
fn a_bad_sector_in_the_record_of_a_cleared_halt_does_not_keep_a_node_down() {
    let mut cluster = Cluster::start(|_, _| {});
    let (id, mut faults) = (cluster.stop_follower(), ReadFaults::new(&mut cluster.devnet));
    for finding in ["halted-1", "accepted-1"].map(|name| cluster.data(id).join(name)) {
        fs::write(&finding, b"FWFINDNG\x01 and then a bad sector").unwrap();
        faults.spoil(&finding, 0..4096);
    }
    cluster.devnet.start_node(id);
    cluster.check(id);
}

#[test]
fn an_older_releases_damaged_alarm_file_is_left_to_the_operator() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.stop_follower();
    let alarm = cluster.data(id).join("alarm");
    fs::write(&alarm, b"FWALARMS\x01 and then noise").unwrap();
    let said = harness::fails(&mut cluster.devnet.node_command(id, &["node"]));
    assert!(said.contains("data/alarm, which an earlier version wrote, is unreadable"), "{said}");
    fs::remove_file(alarm).unwrap();
    cluster.devnet.start_node(id);
    cluster.check(id);
}

#[test]
fn whatever_interrupted_work_left_behind_may_be_damaged() {
    let mut cluster = Cluster::start(|_, _| {});
    let id = cluster.stop_follower();
    let (data, genesis) = (cluster.data(id), part(&cluster.data(id).join("genesis"), "entries"));
    let name = genesis.file_name().unwrap().to_str().unwrap();
    let noise = vec![0x5a; genesis.metadata().unwrap().len() as usize];
    for suffix in ["", ".partial"] {
        let leftovers = [
            &format!("rejoin/parts/{name}{suffix}"),
            "rejoin/store/manifest",
            "offers/1-0/manifest",
            "scratch-genesis/manifest",
            "damaged/manifest",
            "store/manifest.tmp",
            "sums.tmp",
            "sums.changes/1-18446744073709551615",
            "copied",
        ];
        for path in leftovers.map(|path| data.join(path)) {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, &noise).unwrap();
        }
        fs::remove_file(&genesis).unwrap();
        let _ = fs::remove_file(data.join("store").join(name));
        start_and_await_repair(&mut cluster, id, &genesis, Some(noise.clone()));
        cluster.check(id);
    }
}

#[test]
fn the_scrubs_alarm_ends_with_its_cause_and_not_with_its_next_pass() {
    let (cluster, faults) = bad_sectors::with_faults(Cluster::start(|_, _| {}));
    let is_alarmed = || cluster.devnet.problems().contains("looking for damage fails");
    faults.fail("node0/data/genesis/manifest");
    eventually("the scrub fails", || is_alarmed().then_some(()));
    faults.end();
    faults.hang(segments(&cluster.data(0))[0].to_str().unwrap());
    // The hung read has an alarm of its own, which would hide this one.
    let failing = || cluster.devnet.client(0).metric("forewarn_upkeep_failing");
    eventually("it fails no more", || (failing() == 0.0).then_some(()));
}

/// As by a `cp` of the first folders that stalls.
#[test]
fn a_file_of_the_genesis_that_every_node_saw_empty_is_used_once_it_is_whole_and_readable() {
    for name in ["manifest", "entries"] {
        let (mut cluster, faults) = bad_sectors::with_faults(Cluster::start(|_, _| {}));
        let dirs = Vec::from_iter((0..5).map(|id| cluster.data(id).join("genesis")));
        let file = |dir: &PathBuf| files(dir, |it| it == name).pop().unwrap_or(dir.join(name));
        let paths = Vec::from_iter(dirs.iter().map(file));
        let bytes = fs::read(&paths[0]).unwrap();
        (0..5).for_each(|id| cluster.devnet.signal(id, Signal::STOP));
        let emptied = Vec::from_iter(paths.iter().map(|it| fs::File::create(it).unwrap()));
        (0..5).for_each(|id| cluster.devnet.signal(id, Signal::CONT));
        (0..5).for_each(|id| cluster.await_log(id, "not whole yet"));
        faults.fail("/data/damaged/");
        for file in &emptied {
            std::os::unix::fs::FileExt::write_all_at(file, &bytes, 0).unwrap();
        }
        std::thread::sleep(std::time::Duration::from_secs(3));
        faults.end();
        (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
        cluster.check(0);
    }
}
