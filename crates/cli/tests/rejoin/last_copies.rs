//! Cold starts at which the last sound copy of a block is in a file that cannot be read for a while.

use super::bad_sectors::with_faults;
use super::harness::fails;
use super::*;

/// What still shows, on node 0, that its log went on.
#[derive(Clone, Copy, PartialEq)]
enum Sign {
    Mark,
    Store,
    /// As after a power cut.
    None,
}

/// Node 0 has given up reading its log's end. Of the last three payments, 3 and 4 have none, and 1 and 2
/// have the same record damaged, or else are `emptied`. Also gives the inode of node 0's file.
fn start_with_one_unreadable_copy(sign: Sign, emptied: bool) -> (Cluster, ReadFaults, u64) {
    let cluster = Cluster::start(|_, _| {});
    (0..5).for_each(|id| configure(&cluster.devnet, id, |it| it.segment = ByteSize::mib(1)));
    let (mut cluster, mut faults) = with_faults(cluster);
    succeeds(&mut cluster.devnet.command(&["move-leader", "--to", "0"]));
    let flush = |cluster: &Cluster| {
        let to = cluster.devnet.scratch().join("backup");
        succeeds(cluster.devnet.command(&["backup", "--node", "0"]).arg("--to").arg(&to));
        // Only a first run asks for the state.
        fs::remove_dir_all(to).unwrap();
    };
    // So that none is due during the last payments.
    flush(&cluster);
    let notes = [cluster.data(0).join("log/committed"), cluster.data(0).join("../remembered")];
    let noted = notes.each_ref().map(|note| fs::read(note).unwrap());
    cluster.pay(1);
    cluster.await_payments();
    [3, 4].into_iter().for_each(|id| cluster.devnet.end_node(id, Signal::TERM));
    cluster.pay(1);
    let ends = [0, 1, 2].map(|id| segments(&cluster.data(id)).pop().unwrap());
    let lengths = ends.each_ref().map(|end| end.metadata().unwrap().len());
    cluster.pay(2);
    if sign == Sign::Store {
        flush(&cluster);
    }
    cluster.devnet.stop();
    for id in [1, 2] {
        if emptied {
            fs::remove_dir_all(cluster.data(id)).unwrap();
            fs::remove_file(cluster.devnet.node_dir(id).join("remembered")).unwrap();
        } else {
            flip(&ends[usize::from(id)], lengths[usize::from(id)] + 30);
        }
    }
    let (mut writer, log) =
        Log::open(&cluster.data(0).join("log"), Disk::cached().unwrap()).unwrap();
    let LogId { term, index } = log.shape().last();
    match sign {
        Sign::Mark => log.set_commit_mark(log.index_of_block(log.end().block).unwrap()).unwrap(),
        _ => notes.iter().zip(noted).for_each(|(note, bytes)| fs::write(note, bytes).unwrap()),
    }
    if emptied {
        // A file that begins a term shows least of what it follows.
        let id = LogId { term: term + 1, index: index + 1 };
        writer.set_segment_bytes(1);
        writer.append(&[Entry { id, payload: Payload::NoOp }]).unwrap();
        faults.spoil(&log.segment_path(id.index), 0..u64::MAX);
    }
    let inode = ends[0].metadata().unwrap().ino();
    faults.spoil(&ends[0], lengths[0]..u64::MAX);
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    cluster.await_log(0, "has bad sectors; what");
    (cluster, faults, inode)
}

fn force(cluster: &Cluster, lost: &str) {
    let mut resume = cluster.devnet.command(&["resume", "--lost", lost]);
    eventually("the start is forced", || resume.output().unwrap().status.success().then_some(()));
}

fn holds_inode(dir: &Path, inode: u64) -> bool {
    fs::read_dir(dir).unwrap().map(Result::unwrap).any(|it| {
        let file = it.metadata().unwrap();
        file.ino() == inode || file.is_dir() && holds_inode(&it.path(), inode)
    })
}

#[test]
fn a_fault_that_passes_beside_two_damaged_logs_costs_no_block() {
    let (mut cluster, faults, inode) = start_with_one_unreadable_copy(Sign::Mark, false);
    cluster.await_log(0, "has a sound copy of entry");
    faults.end();
    (0..5).for_each(|id| cluster.devnet.wait_until_serving(id));
    assert!(!holds_inode(&cluster.data(0), inode));
    cluster.check(3);
    cluster.check(0);
}

#[test]
fn entries_that_no_mark_names_are_taken_up_when_they_can_be_read_again() {
    for sign in [Sign::None, Sign::Store] {
        let (mut cluster, faults, _) = start_with_one_unreadable_copy(sign, true);
        let status = || cluster.devnet.client(0).try_call("forewarn_status", json!([])).ok();
        eventually("it has gone on without them", || match sign {
            Sign::Store => cluster.log(0).find("in no member's log").map(drop),
            _ => status().filter(|it| it["term"] != 0).map(drop),
        });
        let refusal = fails(&mut cluster.devnet.command(&["resume", "--lost", "1,2"]));
        assert!(refusal.contains("the members [0] cannot read"), "{refusal}");
        // As when the command does not reach it.
        if sign == Sign::None {
            fails(&mut cluster.devnet.command(&[
                "resume",
                "--lost",
                "1,2",
                "--members",
                "1,2,3,4",
            ]));
        }
        faults.end();
        cluster.await_log(0, "can be read again");
        // Three disks count as empty.
        force(&cluster, "1,2");
        cluster.check(3);
        cluster.check(0);
        assert!(!cluster.log(0).contains("gave up"));
    }
}

#[test]
fn a_forced_start_gives_up_an_unreadable_file_only_by_name_and_keeps_it() {
    let (cluster, _faults, inode) = start_with_one_unreadable_copy(Sign::None, false);
    cluster.await_log(1, "has a sound copy of entry");
    fails(&mut cluster.devnet.command(&["resume", "--lost", "1"]));
    assert!((0..5).all(|id| !cluster.log(id).contains("gave up")));
    cluster.await_log(1, "The members [0] may have it");
    force(&cluster, "0");
    cluster.devnet.wait_until_serving(0);
    assert!(holds_inode(&cluster.data(0).join("log/given-up-1"), inode));
}

/// A file's name then shows that its node has the best log, so the node does not wait for the reads to work.
#[test]
fn a_fault_that_passes_costs_no_block_of_two_files_that_began_among_the_last_payments() {
    let (mut cluster, mut faults) = with_faults(Cluster::start(|_, _| {}));
    succeeds(&mut cluster.devnet.command(&["move-leader", "--to", "0"]));
    [3, 4].into_iter().for_each(|id| cluster.devnet.end_node(id, Signal::TERM));
    cluster.pay(2);
    let before = cluster.devnet.client(0).call("forewarn_status", json!([]))["head"].take();
    cluster.pay(1);
    cluster.devnet.stop();
    fs::remove_dir_all(cluster.data(2)).unwrap();
    for id in [0, 1] {
        let (mut writer, log) = Log::open(&cluster.data(id).join("log"), Disk::plain()).unwrap();
        let kept = log.index_of_block(before.as_u64().unwrap()).unwrap();
        let entry = |index| log.entries(index, 1).unwrap().remove(0);
        let rest = Vec::from_iter((kept + 1..=log.end().index).map(entry));
        writer.truncate_after(kept).unwrap();
        writer.set_segment_bytes(1);
        writer.append(&rest).unwrap();
        faults.spoil(&log.segment_path(kept + 1), 0..u64::MAX);
    }
    (0..5).for_each(|id| cluster.devnet.start_node(id));
    eventually("one stops waiting", || {
        (0..2).find_map(|id| cluster.log(id).find("has bad sectors; what"))
    });
    faults.end();
    // Three disks may count as empty by now.
    force(&cluster, "2");
    cluster.check(3);
    cluster.check(0);
}
