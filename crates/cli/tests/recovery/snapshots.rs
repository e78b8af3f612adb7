//! A snapshot of a volume keeps its files' ages, so only other nodes can show that it is old.

use alloy_primitives::keccak256;
use forewarn_peers::Credentials;

use super::signs::LOST;
use super::*;

fn numbers(line: &str) -> Vec<u64> {
    line.split(' ').map_while(|it| it.parse().ok()).collect()
}

impl Cluster {
    /// Returns the notes, which `save` leaves out.
    fn snapshot(&mut self, ids: std::ops::Range<u8>) -> Vec<(u8, Vec<u8>)> {
        let take = |id| {
            self.kill([id]);
            self.save_data(id);
            let note = fs::read(self.note(id)).unwrap();
            self.run([id]);
            self.check();
            (id, note)
        };
        ids.map(take).collect()
    }

    fn revert(&self, notes: Vec<(u8, Vec<u8>)>) {
        for (id, note) in notes {
            self.roll_back_data(id);
            fs::write(self.note(id), note).unwrap();
        }
    }

    fn empty(&self, id: u8) {
        fs::remove_dir_all(self.data(id)).unwrap();
        fs::remove_file(self.note(id)).unwrap();
    }

    /// What node 4 has noted of node `id`: the indexes that it had synced in its note, and applied.
    fn witnessed(&self, id: u8) -> Option<(u64, u64)> {
        let seen = numbers(fs::read_to_string(self.note(4)).ok()?.lines().nth(2)?);
        let seen = seen.as_chunks::<5>().0.iter().find(|it| it[0] == u64::from(id))?;
        Some((seen[2], seen[4]))
    }

    /// As if a stopped node had heard of no sync since the first entry.
    fn forget_syncs(&self, id: u8) {
        let keys = Credentials::load(&NodeFolder::new(self.nodes.node_dir(id)).keys()).unwrap();
        let text = fs::read_to_string(self.note(id)).unwrap();
        let lines = Vec::from_iter(text.lines());
        let each = |it: &[u64]| format!("{} 0 1 {} {}", it[0], it[3], it[4]);
        let seen = Vec::from_iter(numbers(lines[2]).chunks(5).map(each)).join(" ");
        let sum = keccak256(format!("{seen}{}", keys.authority()));
        fs::write(self.note(id), format!("{}\n{}\n{seen} {sum}\n", lines[0], lines[1])).unwrap();
    }

    /// Waits until node 4 has noted that each of these nodes is past its snapshot.
    fn await_witness(&self, notes: &[(u8, Vec<u8>)]) {
        for (id, note) in notes {
            let then = numbers(&String::from_utf8_lossy(note))[1];
            eventually("node 4 has heard of a later note", || {
                self.witnessed(*id).filter(|(synced, _)| *synced > then)
            });
        }
    }
}

/// The first `count` nodes go back to their snapshots, and the rest of the three holders are emptied.
fn lose_the_holders(count: u8, witnesses_run_on: bool) {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..count);
    cluster.await_witness(&notes);
    match witnesses_run_on {
        true => (3..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP)),
        false => cluster.kill(3..5),
    }
    let client = cluster.nodes.client(0);
    client.send(&cluster.wallet.pay(Address::ZERO, 1));
    cluster.kill(0..3);
    cluster.revert(notes);
    (count..3).for_each(|id| cluster.empty(id));
    cluster.run(0..3);
    match witnesses_run_on {
        true => (3..5).for_each(|id| cluster.nodes.signal(id, Signal::CONT)),
        false => cluster.run(3..5),
    }
    assert!(!cluster.starts_without(0, LOST), "the cluster started without receipted blocks");
}

#[test]
fn snapshots_and_an_empty_disk_that_make_a_majority_wait() {
    lose_the_holders(2, false);
}

#[test]
fn a_majority_of_snapshots_waits_beside_nodes_that_never_stopped() {
    lose_the_holders(3, true);
}

#[test]
fn a_majority_of_snapshots_waits_beside_nodes_that_must_copy_their_stores() {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..3);
    cluster.await_witness(&notes);
    cluster.kill(3..5);
    cluster.pay(1);
    cluster.kill(0..3);
    cluster.revert(notes);
    for id in 3..5 {
        fs::remove_dir_all(cluster.data(id).join("store")).unwrap();
        cluster.run_full(id);
    }
    cluster.run(0..3);
    assert!(!cluster.starts_without(0, LOST), "the cluster started without receipted blocks");
}

/// As if the snapshots came just after a sync of the notes, and the others stopped before the next.
#[test]
fn snapshots_wait_if_another_node_has_seen_only_their_logs_move_on() {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..2);
    cluster.pay(1);
    let later = numbers(&fs::read_to_string(cluster.note(4)).unwrap())[1];
    for id in 0..2 {
        eventually("node 4 has heard", || cluster.witnessed(id).filter(|it| it.1 >= later));
    }
    cluster.kill(3..5);
    cluster.pay(1);
    cluster.kill(0..3);
    cluster.empty(2);
    cluster.revert(notes);
    (3..5).for_each(|id| cluster.forget_syncs(id));
    cluster.run(0..5);
    assert!(!cluster.starts_without(0, LOST), "the cluster started without receipted blocks");
}

#[test]
fn a_minority_of_snapshots_stops_nothing() {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..2);
    cluster.await_witness(&notes);
    cluster.pay(2);
    cluster.kill(0..5);
    cluster.revert(notes);
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn snapshots_of_all_the_founders_give_way_to_later_members_that_run() {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..5);
    // So that no founder shows another to be old.
    let notes = Vec::from_iter(notes.into_iter().map(|(id, _)| (id, Vec::new())));
    (5..7).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(3);
    cluster.kill(0..7);
    cluster.revert(notes);
    cluster.run(5..7);
    cluster.await_alarm(5, "the members [0, 1, 2, 3, 4] do not answer");
    cluster.run(0..5);
    cluster.check();
}

/// These disks are the same as after a power cut at the time of the snapshots, with two nodes already
/// down, and one disk replaced.
#[test]
#[should_panic(expected = "known bug L18")]
fn snapshots_that_no_other_node_has_seen_past_and_an_empty_disk_wait() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(1);
    (0..2).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    (0..2).for_each(|id| cluster.save_data(id));
    let notes = Vec::from_iter((0..2).map(|id| (id, fs::read(cluster.note(id)).unwrap())));
    (0..2).for_each(|id| cluster.nodes.signal(id, Signal::CONT));
    cluster.pay(5);
    cluster.kill(0..3);
    cluster.revert(notes);
    cluster.empty(2);
    cluster.run(0..5);
    let has_started = cluster.starts_without(4, LOST);
    assert!(!has_started, "known bug L18: the cluster started without receipted blocks");
}

#[test]
fn a_snapshot_may_stand_in_for_a_member_that_is_only_cut_off() {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(2..3);
    cluster.await_witness(&notes);
    cluster.kill(2..5);
    (0..2).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.revert(notes);
    cluster.run(2..5);
    (2..5).for_each(|id| cluster.await_alarm(id, "the members [0, 1] do not answer"));
    let refusal = fails(&mut cluster.nodes.command(&["resume", "--lost", "0,1"]));
    cluster.kill(0..2);
    assert!(refusal.contains("the nodes [0, 1] are silent"), "{refusal}");
    assert!(!cluster.said(3).contains("request=Force"), "an order was given");
}
