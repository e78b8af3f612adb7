//! A snapshot of a volume keeps its files' ages, so only other nodes can show that it is old.

use alloy_primitives::keccak256;
use forewarn_peers::Credentials;

use super::read_faults::ReadFaults;
use super::signs::LOST;
use super::*;

const AWAY: &str = "[3, 4] were already away";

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
    fn disk_reports(&self, id: u8) -> Option<(u64, u64)> {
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
    fn await_later_notes(&self, notes: &[(u8, Vec<u8>)]) {
        for (id, note) in notes {
            let then = numbers(&String::from_utf8_lossy(note))[1];
            eventually("node 4 has heard of a later note", || {
                self.disk_reports(*id).filter(|(synced, _)| *synced > then)
            });
        }
    }
}

/// The first `count` nodes go back to their snapshots, and the rest of the three holders are emptied.
fn lose_the_holders(count: u8, others_run_on: bool) {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..count);
    cluster.await_later_notes(&notes);
    match others_run_on {
        true => (3..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP)),
        false => cluster.kill(3..5),
    }
    let client = cluster.nodes.client(0);
    client.send(&cluster.wallet.pay(Address::ZERO, 1));
    cluster.kill(0..3);
    cluster.revert(notes);
    (count..3).for_each(|id| cluster.empty(id));
    cluster.run(0..3);
    match others_run_on {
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
    cluster.await_later_notes(&notes);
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
        eventually("node 4 has heard", || cluster.disk_reports(id).filter(|it| it.1 >= later));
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
    cluster.await_later_notes(&notes);
    cluster.pay(2);
    cluster.kill(0..5);
    cluster.revert(notes);
    cluster.run(0..5);
    cluster.check();
}

/// A stopped cluster that has grown to `size`, and whose five founders have gone back to before that.
fn outgrow_the_founders(size: u8) -> Cluster {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(0..5);
    // So that no founder shows another to be old.
    let notes = Vec::from_iter(notes.into_iter().map(|(id, _)| (id, Vec::new())));
    (5..size).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(3);
    cluster.kill(0..size);
    cluster.revert(notes);
    cluster
}

#[test]
fn snapshots_of_all_the_founders_wait_for_a_later_member_whose_disk_hangs() {
    let mut cluster = outgrow_the_founders(6);
    let faults = ReadFaults::new(&mut cluster.nodes);
    faults.hang("node5/data/");
    cluster.run([5]);
    eventually("it has begun", || std::net::TcpStream::connect(cluster.nodes.host(5)).ok());
    cluster.run(0..5);
    let has_started = eventually("they start, or one says why not", || {
        (0..5).find_map(|id| cluster.has_started_without(id, "node 5 is no member by this log"))
    });
    assert!(!has_started, "the cluster started without receipted blocks");
    faults.end();
    cluster.check();
}

#[test]
fn snapshots_of_all_the_founders_give_way_to_later_members_that_run() {
    let mut cluster = outgrow_the_founders(7);
    cluster.run(5..7);
    cluster.await_alarm(5, "the members [0, 1, 2, 3, 4] do not answer");
    cluster.run(0..5);
    cluster.check();
}

impl Cluster {
    /// Waits until node 0 has noted that just these have long been silent.
    fn await_missed(&self, ids: &[u64]) {
        eventually("node 0 has noted who is away", || {
            let note = fs::read_to_string(self.note(0)).ok()?;
            numbers(note.lines().nth(3)?).iter().step_by(3).eq(ids).then_some(())
        });
    }

    /// Nodes 3 and 4 are down. Of the others, two go back to snapshots from before the last receipts, and
    /// one is emptied. Then all start.
    fn lose_the_holders_unseen(&mut self) {
        (0..2).for_each(|id| self.nodes.signal(id, Signal::STOP));
        (0..2).for_each(|id| self.save_data(id));
        let notes = Vec::from_iter((0..2).map(|id| (id, fs::read(self.note(id)).unwrap())));
        (0..3).for_each(|id| self.nodes.signal(id, Signal::CONT));
        self.pay(5);
        self.kill(0..3);
        self.revert(notes);
        self.empty(2);
        self.run(0..5);
    }
}

#[test]
fn snapshots_and_an_empty_disk_wait_if_the_other_members_had_long_been_away() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.await_missed(&[3, 4]);
    cluster.lose_the_holders_unseen();
    assert!(!cluster.starts_without(4, AWAY), "the cluster started without receipted blocks");
}

#[test]
fn a_wait_for_members_that_were_away_loses_nothing_and_ends_with_their_return() {
    let mut cluster = Cluster::start(5);
    let cut_power_and_lose_a_disk = |cluster: &mut Cluster| {
        cluster.pay(2);
        cluster.kill(cluster.nodes.ids());
        cluster.empty(2);
        cluster.run(0..5);
    };
    cluster.kill(3..5);
    cluster.await_missed(&[3, 4]);
    cut_power_and_lose_a_disk(&mut cluster);
    cluster.await_alarm(0, AWAY);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "2"]));
    cluster.check();
    cut_power_and_lose_a_disk(&mut cluster);
    cluster.check();
}

/// The power fails before the others have heard from them, or have written that down.
#[test]
fn members_that_have_only_just_returned_do_not_count_as_away() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.await_missed(&[3, 4]);
    cluster.run(3..5);
    (3..5).for_each(|id| cluster.nodes.wait_until_serving(id));
    (0..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.kill(0..5);
    (1..3).for_each(|id| cluster.empty(id));
    cluster.run(0..5);
    assert!(cluster.starts_without(0, "were already away"));
    cluster.check();
}

#[test]
fn members_that_report_follower_after_a_long_pause_do_not_count_as_away() {
    let mut cluster = Cluster::start(5);
    (3..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.await_missed(&[3, 4]);
    // So that they cannot catch up yet.
    (0..3).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    for id in 3..5 {
        cluster.nodes.signal(id, Signal::CONT);
        let client = cluster.nodes.client(id);
        assert_eq!(eventually("it answers", || client.role()), "recovering");
        assert!(client.balance(cluster.wallet.address, &json!("0x0")) > 0);
    }
    (0..3).for_each(|id| cluster.nodes.signal(id, Signal::CONT));
    cluster.check();
    (0..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.kill(0..5);
    (1..3).for_each(|id| cluster.empty(id));
    cluster.run(0..5);
    assert!(cluster.starts_without(0, "were already away"));
}

#[test]
fn members_that_were_away_stop_nothing_if_only_their_own_disks_are_empty() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.await_missed(&[3, 4]);
    cluster.pay(2);
    cluster.kill(0..3);
    cluster.empty(3);
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn snapshots_wait_if_one_of_their_machines_has_stayed_up() {
    let mut cluster = Cluster::create(5);
    cluster.run(1..5);
    let runtime = cluster.nodes.scratch().display().to_string().leak();
    cluster.nodes.env.push(("RUNTIME_DIRECTORY", runtime));
    cluster.run([0]);
    cluster.check();
    // All at once, so that only node 0's copy in memory can know better, however slow this machine is.
    (0..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.kill(3..5);
    cluster.lose_the_holders_unseen();
    let has_started = eventually("it starts, or says why not", || {
        // The others only on a slow machine, where node 0 has also noted node 1's progress, or who is away.
        ["node 0 once saw entry", LOST, AWAY]
            .iter()
            .find_map(|it| cluster.has_started_without(4, it))
    });
    assert!(!has_started, "the cluster started without receipted blocks");
}

/// No node has a runtime folder, as if every start followed a reboot.
#[test]
fn snapshots_of_every_volume_wait_beside_the_systems_disks_until_one_forced_start() {
    let mut cluster = Cluster::create(5);
    let cache = cluster.nodes.scratch().display().to_string().leak();
    cluster.nodes.env.push(("CACHE_DIRECTORY", cache));
    cluster.run(0..5);
    cluster.check();
    cluster.kill(0..5);
    (0..5).for_each(|id| cluster.save_data(id));
    let notes = Vec::from_iter((0..5).map(|id| (id, fs::read(cluster.note(id)).unwrap())));
    cluster.run(0..5);
    cluster.check();
    cluster.nodes.client(0).send(&cluster.wallet.pay(Address::ZERO, 1));
    cluster.kill(0..5);
    cluster.revert(notes);
    cluster.run(0..5);
    assert!(
        !cluster.starts_without(0, "[0, 1, 2, 3, 4] have lost"),
        "it started without receipted blocks"
    );
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1,2,3,4"]));
    cluster.check();
    cluster.kill(0..5);
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn old_disks_wait_although_the_systems_disks_had_hung() {
    let mut cluster = Cluster::create(5);
    let cache = cluster.nodes.scratch().join("system");
    fs::create_dir(&cache).unwrap();
    cluster.nodes.env.push(("CACHE_DIRECTORY", cache.display().to_string().leak()));
    ReadFaults::new(&mut cluster.nodes).freeze(&cache);
    cluster.run(0..5);
    cluster.check();
    cluster.snapshot(0..5);
    cluster.pay(2);
    cluster.kill(0..5);
    (0..5).for_each(|id| cluster.roll_back_data(id));
    cluster.run(0..5);
    let has_started = eventually("it starts, or says why not", || {
        ["once saw entry", "have lost"].iter().find_map(|it| cluster.has_started_without(0, it))
    });
    assert!(!has_started, "the cluster started without receipted blocks");
}

#[test]
fn old_disks_whose_notes_cannot_be_read_count_as_empty() {
    let mut cluster = Cluster::start(5);
    cluster.snapshot(0..3);
    cluster.kill(3..5);
    cluster.pay(2);
    cluster.kill(0..3);
    (0..3).for_each(|id| cluster.roll_back_data(id));
    (3..5).for_each(|id| fs::write(cluster.note(id), "").unwrap());
    let mut faults = ReadFaults::new(&mut cluster.nodes);
    (0..3).for_each(|id| faults.spoil(&cluster.note(id), 0..4096));
    cluster.run(0..5);
    assert!(!cluster.starts_without(4, LOST), "the cluster started without receipted blocks");
}

/// These disks are the same as after a power cut at the time of the snapshots, which reached two nodes a moment
/// before the others, with one disk replaced.
#[test]
#[should_panic(expected = "known bug L18")]
fn snapshots_from_just_after_the_others_stopped_and_an_empty_disk_wait() {
    let mut cluster = Cluster::start(5);
    // All at once, so that no note can say that any was away, however slow this machine is.
    (0..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.kill(3..5);
    cluster.lose_the_holders_unseen();
    let has_started = cluster.starts_without(4, "have lost their disks");
    if has_started {
        let ask = json!([cluster.wallet.address, "pending"]);
        let ask = || cluster.nodes.client(4).try_call("eth_getTransactionCount", ask.clone()).ok();
        let (kept, receipted) = (eventually("it answers", ask), cluster.wallet.nonce);
        assert_eq!(kept, json!(format!("{receipted:#x}")), "known bug L18: receipts are gone");
    }
}

#[test]
fn a_snapshot_may_stand_in_for_a_member_that_is_only_cut_off() {
    let mut cluster = Cluster::start(5);
    let notes = cluster.snapshot(2..3);
    cluster.await_later_notes(&notes);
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
