//! Files of which the device fails reads.

use std::time::{Duration, Instant};

use forewarn_admin::Request;
use forewarn_config::OperatorFolder;
use forewarn_peers::{Authority, Operator};

use super::*;

/// Every node runs with the faults' library, and has no block or state in memory but the newest.
pub fn with_faults(mut cluster: Cluster) -> (Cluster, ReadFaults) {
    let faults = ReadFaults::new(&mut cluster.devnet);
    cluster.devnet.stop();
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    (cluster, faults)
}

pub fn await_replaced(faults: &ReadFaults, files: &[PathBuf]) {
    eventually("each is replaced", || files.iter().all(|it| faults.is_replaced(it)).then_some(()));
}

fn await_calm(cluster: &Cluster) {
    eventually("nothing is wrong", || cluster.devnet.problems().is_empty().then_some(()));
}

pub fn holds_within(seconds: u64, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !condition() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(100));
    }
    condition()
}

/// The parts of the store that no other node has.
fn own_parts(cluster: &Cluster, id: u8) -> Vec<PathBuf> {
    let (genesis, mut parts) =
        (cluster.data(id).join("genesis"), parts(&cluster.data(id).join("store")));
    parts.retain(|part| !genesis.join(part.file_name().unwrap()).exists());
    parts
}

#[test]
fn segments_with_bad_sectors_are_replaced_on_every_node_while_it_serves() {
    let (mut cluster, mut faults) = with_faults(Cluster::start(|_, _| {}));
    let mut spoilt = Vec::new();
    for id in 0..5 {
        let mut segments = segments(&cluster.data(id));
        spoilt.push(segments.remove(usize::from(id)));
        spoilt.extend(segments.pop().filter(|_| id == 0));
    }
    let starts = |cluster: &Cluster| cluster.log(0).matches("caught up").count();
    let before = starts(&cluster);
    spoilt.iter().for_each(|segment| faults.spoil(segment, 100..101));
    await_replaced(&faults, &spoilt);
    await_calm(&cluster);
    assert_eq!(starts(&cluster), before);
    cluster.check(0);
}

/// A segment ends only between writes, and nodes may have stored different runs of entries with one.
pub fn cut_entry_by_entry(data: &Path, segment: ByteSize) {
    let (mut writer, log) = Log::open(&data.join("log"), Disk::cached().unwrap()).unwrap();
    let entry = |index| log.entries(index, 1).unwrap().remove(0);
    let entries = Vec::from_iter((2..=log.end().index).map(entry));
    writer.truncate_after(1).unwrap();
    writer.set_segment_bytes(segment.as_u64());
    entries.chunks(1).for_each(|entry| writer.append(entry).unwrap());
}

/// Whether one segment is replaced on every node, if its first sector is bad on one, and on the others that
/// with the byte at `offset` for its length.
fn is_repaired_everywhere(offset: fn(u64) -> u64) -> bool {
    let segment = ByteSize::kib(16);
    let mut cluster = Cluster::start(|upkeep, _| upkeep.segment = segment);
    let mut faults = ReadFaults::new(&mut cluster.devnet);
    while (0..5).any(|id| segments(&cluster.data(id)).len() < 4) {
        cluster.pay(20);
    }
    cluster.devnet.stop();
    // Or a peer may have the first of its entries in another file.
    (0..5).for_each(|id| cut_entry_by_entry(&cluster.data(id), segment));
    let files = Vec::from_iter((0..5).map(|id| segments(&cluster.data(id)).remove(1)));
    assert!(files.iter().all(|it| it.file_name() == files[0].file_name()), "{files:?}");
    for (id, file) in files.iter().enumerate() {
        let at = if id == 0 { 100 } else { offset(file.metadata().unwrap().len()) };
        faults.spoil(file, at..at + 1);
    }
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    let was_repaired = holds_within(30, || files.iter().all(|it| faults.is_replaced(it)));
    faults.end();
    cluster.check(0);
    was_repaired
}

#[test]
fn a_segment_with_a_bad_sector_on_every_node_is_repaired_from_the_rest() {
    assert!(is_repaired_everywhere(|length| length * 2 / 3));
}

#[test]
fn a_segment_gives_its_sound_records_although_its_footer_has_a_bad_sector() {
    assert!(is_repaired_everywhere(|length| length - 1));
}

#[test]
fn a_start_replaces_what_it_cannot_read() {
    let (mut cluster, mut faults) = with_faults(Cluster::start(|_, _| {}));
    let id = cluster.stop_follower();
    type Choose = fn(&Cluster, u8) -> PathBuf;
    let files: [Choose; 8] = [
        |cluster, id| segments(&cluster.data(id)).pop().unwrap(),
        |cluster, id| segments(&cluster.data(id)).into_iter().nth_back(1).unwrap(),
        |cluster, id| segments(&cluster.data(id)).remove(1),
        |cluster, id| cluster.data(id).join("log/term"),
        |cluster, id| cluster.data(id).join("store/manifest"),
        |cluster, id| cluster.data(id).join("genesis/manifest"),
        |cluster, id| parts(&cluster.data(id).join("genesis")).remove(0),
        |cluster, id| own_parts(cluster, id).remove(0),
    ];
    for choose in files {
        let file = choose(&cluster, id);
        eprintln!("spoiling {}", file.display());
        faults.spoil(&file, 0..u64::MAX);
        cluster.devnet.start_node(id);
        cluster.devnet.wait_until_serving(id);
        eventually("it is gone", || (!file.exists() || faults.is_replaced(&file)).then_some(()));
        cluster.check(id);
    }
}

#[test]
fn a_part_that_no_peer_has_is_replaced_by_a_peers_store() {
    let (mut cluster, mut faults) = with_faults(Cluster::start(|_, _| {}));
    let id = cluster.devnet.leader();
    // A merge may take any of them before it is read.
    let mut spoilt = Vec::new();
    eventually("one is found", || {
        let parts = own_parts(&cluster, id);
        if cluster.log(id).contains("it will be replaced from a peer") {
            return Some(());
        }
        for part in parts {
            if !spoilt.contains(&part) {
                // The first page, which a start does not read.
                faults.spoil(&part, 0..1);
                spoilt.push(part);
            }
        }
        None
    });
    cluster.await_log(id, "the copy matches its state root");
    cluster.check(id);
    assert!(
        spoilt.iter().all(|part| !part.exists()) && !cluster.data(id).join("unreadable").exists()
    );
}

#[test]
fn a_fault_of_every_nodes_files_that_passes_costs_none_of_them() {
    let (mut cluster, mut faults) = with_faults(Cluster::start(|_, _| {}));
    let of_node = |id| {
        let data = cluster.data(id);
        [segments(&data), parts(&data.join("genesis")), parts(&data.join("store"))].concat()
    };
    let files = Vec::from_iter((0..5).flat_map(of_node));
    files.iter().for_each(|file| faults.spoil(file, 0..u64::MAX));
    for id in 0..5 {
        cluster.await_log(id, "replacing a file fails");
        cluster.await_log(id, "repairing the log fails");
    }
    (0..5).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
    // Some have begun new ones.
    let ends = (0..5).map(|id| segments(&cluster.data(id)).pop().unwrap());
    ends.for_each(|end| faults.spoil(&end, 0..u64::MAX));
    // Or the last to find the fault gone may be two segments behind a leader, and copy for that reason.
    (0..5).for_each(|id| configure(&cluster.devnet, id, |it| it.segment = ByteSize::mib(64)));
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    (0..5).for_each(|id| cluster.await_log(id, "it is replaced only while"));
    faults.end();
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    assert!((0..5).all(|id| !cluster.log(id).contains("copying")));
    cluster.check(0);
}

const MEMBERS: [u8; 5] = [0, 1, 2, 3, 5];

/// A cluster that was stopped after a replacement. Its first sector is bad in each of the `files`, which
/// are those of nodes 1 and 2.
fn stop_with_bad_sectors(files: &[fn(&Path) -> PathBuf]) -> (Cluster, ReadFaults) {
    let mut cluster = Cluster::start(|_, _| {});
    let mut faults = ReadFaults::new(&mut cluster.devnet);
    cluster.devnet.add_node(5);
    succeeds(&mut cluster.devnet.command(&["remove-node", "4"]));
    cluster.pay(3);
    cluster.devnet.stop();
    (1..).zip(files).for_each(|(id, file)| faults.spoil(&file(&cluster.data(id)), 0..1));
    (cluster, faults)
}

fn log_end(data: &Path) -> PathBuf {
    segments(data).pop().unwrap()
}

fn manifest(data: &Path) -> PathBuf {
    data.join("store/manifest")
}

/// As if it had led last, and stored an entry that reached no other node.
fn give_node_1_the_best_log(cluster: &Cluster) -> forewarn_log::LogReader {
    let open = |id| Log::open(&cluster.data(id).join("log"), Disk::cached().unwrap()).unwrap();
    let best = MEMBERS.map(|id| open(id).1).into_iter().max_by_key(|it| it.shape().last()).unwrap();
    let (mut writer, log) = open(1);
    while !best.shape().contains(log.shape().last()) {
        writer.truncate_after(log.end().index - 1).unwrap();
    }
    while log.end().index < best.end().index {
        writer.append(&best.entries(log.end().index + 1, 1).unwrap()).unwrap();
    }
    let LogId { term, index } = log.shape().last();
    let id = LogId { term: term + 10, index: index + 1 };
    writer.append(&[Entry { id, payload: Payload::NoOp }]).unwrap();
    log
}

fn comes_back_whole(mut cluster: Cluster) {
    MEMBERS.into_iter().for_each(|id| cluster.devnet.start_node(id));
    MEMBERS.into_iter().for_each(|id| cluster.devnet.wait_until_serving(id));
    for id in [1, 2] {
        cluster.check(id);
        assert!(!cluster.data(id).join("log/remains").exists());
    }
}

#[test]
fn a_node_that_cannot_read_does_not_hold_up_a_cold_start_after_a_replacement() {
    let (cluster, _faults) = stop_with_bad_sectors(&[log_end]);
    comes_back_whole(cluster);
}

#[test]
fn a_minority_that_cannot_read_does_not_hold_up_a_cold_start() {
    for files in [[log_end, manifest], [log_end, log_end], [manifest, manifest]] {
        let (cluster, _faults) = stop_with_bad_sectors(&files);
        comes_back_whole(cluster);
    }
}

#[test]
fn a_minority_that_cannot_read_does_not_hold_up_a_cold_start_though_it_has_the_best_log() {
    let (cluster, mut faults) = stop_with_bad_sectors(&[]);
    give_node_1_the_best_log(&cluster);
    faults.spoil(&manifest(&cluster.data(1)), 0..1);
    faults.spoil(&log_end(&cluster.data(2)), 0..1);
    comes_back_whole(cluster);
}

#[test]
fn a_node_that_cannot_read_votes_again_after_a_forced_start_has_been_abandoned() {
    let (mut cluster, mut faults) = stop_with_bad_sectors(&[]);
    give_node_1_the_best_log(&cluster);
    faults.spoil(&log_end(&cluster.data(2)), 0..1);
    (0..4).for_each(|id| cluster.devnet.start_node(id));
    let status = || cluster.devnet.client(1).try_call("forewarn_status", json!([])).ok();
    eventually("node 2 answers polls", || status()?["alarm"].as_str()?.find("members [5] do not"));
    // The order does not reach node 2, which withholds its vote.
    let folder = OperatorFolder::new(cluster.devnet.dir());
    let operator = Operator::new(&Authority::load(&folder.keys()).unwrap()).unwrap();
    let order = Request::Force {
        members: vec![0, 1, 3, 5],
        lost: vec![5],
        running: Vec::new(),
        archived: Default::default(),
        promoted: Vec::new(),
        decrees: None,
    };
    let hosts = folder.load_roster().unwrap().nodes;
    eventually("the terms leap", || {
        for host in hosts.iter().filter(|it| [0, 1, 3].contains(&it.id)) {
            let _ = forewarn_admin::ask::<()>(&operator, host.id, &host.admin, &order);
        }
        status()?["term"].as_u64().filter(|term| *term >= 1 << 24)
    });
    assert!((0..4).all(|id| cluster.devnet.client(id).role().unwrap() == "recovering"));
    cluster.devnet.start_node(5);
    MEMBERS.into_iter().for_each(|id| cluster.devnet.wait_until_serving(id));
    cluster.check(2);
}

#[test]
fn a_minority_that_can_read_the_best_log_only_after_a_while_does_not_hold_up_a_cold_start() {
    let (mut cluster, mut faults) = stop_with_bad_sectors(&[]);
    let log = give_node_1_the_best_log(&cluster);
    let own = [0, 1].map(|back| segments(&cluster.data(1)).into_iter().nth_back(back).unwrap());
    log.set_commit_mark(log.end().index).unwrap();
    let term_file = cluster.data(1).join("log/term");
    for file in own.iter().chain([&term_file, &log_end(&cluster.data(2))]) {
        faults.spoil(file, 0..u64::MAX);
    }
    MEMBERS.into_iter().for_each(|id| cluster.devnet.start_node(id));
    cluster.await_log(1, "it is replaced only while");
    // Only its term stays unreadable.
    own.iter().for_each(|file| faults.spoil(file, 0..0));
    MEMBERS.into_iter().for_each(|id| cluster.devnet.wait_until_serving(id));
    cluster.check(1);
}

#[test]
fn a_minority_that_cannot_read_and_is_damaged_too_does_not_hold_up_a_cold_start() {
    for damages_mark in [false, true] {
        let (cluster, mut faults) = stop_with_bad_sectors(&[]);
        faults.spoil(&log_end(&cluster.data(2)), 0..1);
        if damages_mark {
            flip(&cluster.data(1).join("log/committed"), 17);
            faults.spoil(&manifest(&cluster.data(1)), 0..1);
            // So that it must go first.
            give_node_1_the_best_log(&cluster);
        } else {
            // As a start leaves it that met the damage first.
            let end = log_end(&cluster.data(1));
            flip(&end, 0);
            Log::salvage(&cluster.data(1).join("log"), Disk::cached().unwrap()).unwrap();
            let folder = cluster.data(1).join("log/remains").read_dir().unwrap().next();
            faults.spoil(
                &folder.unwrap().unwrap().path().join(end.file_name().unwrap()),
                0..u64::MAX,
            );
        }
        comes_back_whole(cluster);
    }
}

#[test]
fn a_node_whose_whole_log_fails_reads_does_not_hold_up_a_cold_start() {
    let (mut cluster, faults) = stop_with_bad_sectors(&[]);
    faults.fail("node1/data/log");
    MEMBERS.into_iter().for_each(|id| cluster.devnet.start_node(id));
    let has_started =
        || matches!(cluster.devnet.client(0).role().as_deref(), Some("leader" | "follower"));
    eventually("the others go on", || has_started().then_some(()));
    faults.end();
    cluster.check(1);
}

#[test]
fn a_node_whose_volume_is_read_only_does_not_hold_up_a_cold_start() {
    let (mut cluster, faults) = stop_with_bad_sectors(&[]);
    faults.make_read_only(&cluster.data(1));
    MEMBERS.into_iter().for_each(|id| cluster.devnet.start_node(id));
    cluster.devnet.wait_until_serving(0);
    faults.end();
    cluster.check(1);
}

/// A limit on file sizes stands in for a full disk.
#[test]
fn a_node_with_a_full_disk_and_a_bad_sector_does_not_hold_up_a_cold_start() {
    use rustix::process::{Resource, Rlimit, prlimit};
    for file in [log_end, manifest] {
        let (mut cluster, _faults) = stop_with_bad_sectors(&[file]);
        let limit = |cluster: &Cluster, current| {
            let limit = Rlimit { current, maximum: None };
            prlimit(Some(cluster.devnet.pid(1)), Resource::Fsize, limit).unwrap();
        };
        // It writes no copy before its peers answer.
        cluster.devnet.start_node(1);
        cluster.await_log(1, "it is replaced only while");
        limit(&cluster, Some(1));
        [0, 2, 3, 5].into_iter().for_each(|id| cluster.devnet.start_node(id));
        cluster.devnet.wait_until_serving(0);
        cluster.pay(1);
        let draft = file(&cluster.data(1)).with_added_extension("blanked");
        let has_tried = || cluster.devnet.problems().contains("cannot replace");
        eventually("it leaves no draft", || (has_tried() && !draft.exists()).then_some(()));
        limit(&cluster, None);
        cluster.check(1);
    }
}

#[test]
fn a_fault_that_passes_does_not_cost_the_only_copies_of_blocks() {
    let cluster = Cluster::start(|_, _| {});
    // A file that began among the last payments would show the best log, whose node does not wait.
    (0..5).for_each(|id| configure(&cluster.devnet, id, |it| it.segment = ByteSize::mib(1)));
    let (mut cluster, mut faults) = with_faults(cluster);
    succeeds(&mut cluster.devnet.command(&["move-leader", "--to", "0"]));
    [3, 4].into_iter().for_each(|id| cluster.devnet.end_node(id, Signal::TERM));
    cluster.pay(3);
    cluster.devnet.stop();
    fs::remove_dir_all(cluster.data(2)).unwrap();
    for id in [0, 1] {
        faults.spoil(&segments(&cluster.data(id)).pop().unwrap(), 0..u64::MAX);
    }
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    std::thread::sleep(Duration::from_secs(6));
    assert!([0, 1].iter().all(|&id| !cluster.log(id).contains("has bad sectors; what")));
    faults.end();
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    cluster.check(3);
}

/// Brings back a leader whose log ends in `later` files, after the one in which it must be cut. That
/// one comes to `harm`, which is told its length, once the node has opened it.
fn return_with_a_dead_end(
    later: u64,
    harm: fn(&mut ReadFaults, &Path, u64),
) -> (Cluster, ReadFaults, u8) {
    let (mut cluster, mut faults) = with_faults(Cluster::start(|_, _| {}));
    let id = cluster.devnet.leader();
    cluster.devnet.end_node(id, Signal::KILL);
    cluster.pay(1);
    let (mut writer, log) =
        Log::open(&cluster.data(id).join("log"), Disk::cached().unwrap()).unwrap();
    // It may have sent entries that it had not stored, and their ids are taken.
    let leaders = cluster.data(cluster.devnet.leader()).join("log");
    let leaders =
        eventually("its log opens", || Log::read_only(&leaders, Disk::cached().unwrap()).ok());
    while let LogId { term, index } = log.shape().last()
        && leaders.shape().contains(LogId { term, index: index + 1 })
    {
        writer.append(&leaders.entries(index + 1, 1).unwrap()).unwrap();
    }
    // As if it had gone on alone, in a file that then filled.
    let LogId { term, index } = log.shape().last();
    let blank = |index| [Entry { id: LogId { term, index }, payload: Payload::NoOp }];
    writer.append(&blank(index + 1)).unwrap();
    writer.set_segment_bytes(1);
    (0..later).for_each(|file| writer.append(&blank(index + 2 + file)).unwrap());
    let sealed = log.segment_path(index + 1);

    let others = cluster.devnet.ids();
    others.iter().for_each(|other| cluster.devnet.signal(*other, Signal::STOP));
    cluster.devnet.start_node(id);
    let status = || cluster.devnet.client(id).try_call("forewarn_status", json!([])).ok();
    eventually("it has opened its data", || status().filter(|it| it["term"] != 0));
    harm(&mut faults, &sealed, sealed.metadata().unwrap().len());
    others.iter().for_each(|other| cluster.devnet.signal(*other, Signal::CONT));
    (cluster, faults, id)
}

#[test]
fn entries_that_never_committed_are_cut_though_their_footer_cannot_be_read() {
    let (mut cluster, faults, id) =
        return_with_a_dead_end(1, |faults, file, bytes| faults.spoil(file, bytes - 1..bytes));
    cluster.devnet.wait_until_serving(id);
    faults.end();
    cluster.check(id);
}

#[test]
fn entries_that_never_committed_are_cut_from_an_older_segment_that_cannot_be_read() {
    let (mut cluster, _faults, id) =
        return_with_a_dead_end(2, |faults, file, bytes| faults.spoil(file, 0..bytes));
    eventually("it has caught up", || cluster.shows_every_payment(id).then_some(()));
    await_calm(&cluster);
    cluster.check(id);
}

#[test]
fn entries_that_never_committed_are_cut_though_they_and_their_footer_are_destroyed() {
    let destroy = |_: &mut _, file: &Path, bytes| fs::write(file, vec![0; bytes as usize]).unwrap();
    let (mut cluster, _faults, id) = return_with_a_dead_end(2, destroy);
    eventually("it has caught up", || cluster.shows_every_payment(id).then_some(()));
    cluster.check(id);
}
