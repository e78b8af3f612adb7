//! Real clusters that stop, and start again on old or damaged disks. No receipt may be lost.

#[path = "recovery/disks.rs"]
mod disks;
#[path = "recovery/forced.rs"]
mod forced;
mod harness;
#[path = "recovery/signs.rs"]
mod signs;
#[path = "recovery/waits.rs"]
mod waits;

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use alloy_primitives::Address;
use forewarn_config::{NodeFolder, OperatorFolder};
use forewarn_disk::Disk;
use forewarn_log::Log;
use forewarn_types::{Entry, LogId, Members, Payload};
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds, write_genesis};
use serde_json::{Value, json};

/// Its nodes run as they do in production, with no devnet to stand in for the operator.
struct Cluster {
    nodes: Devnet,
    wallet: Wallet,
    receipts: Vec<Value>,
}

impl Cluster {
    fn start(size: u8) -> Self {
        let mut nodes = Devnet::start(size, &[]);
        nodes.stop();
        let mut cluster = Self { nodes, wallet: Wallet::new(0), receipts: Vec::new() };
        cluster.run(0..size);
        if size == 4 {
            cluster.await_alarm(0, "forewarn resume");
            succeeds(&mut cluster.nodes.command(&["resume"]));
        }
        cluster.check();
        cluster
    }

    /// The folders as set-up leaves them.
    fn create(size: u8) -> Self {
        let nodes = Devnet::unstarted();
        let (port, genesis) = (nodes.ports.base(), nodes.scratch().join("genesis.json"));
        write_genesis(&genesis);
        let mut create = nodes.command(&["devnet", "--create-only", "--cache=64MiB"]);
        create.args([format!("--nodes={size}"), format!("--base-port={port}")]);
        succeeds(create.args(["--worker-threads=2", "--genesis"]).arg(genesis));
        Self { nodes, wallet: Wallet::new(0), receipts: Vec::new() }
    }

    fn run(&mut self, ids: impl IntoIterator<Item = u8>) {
        ids.into_iter().for_each(|id| self.nodes.start_node(id));
    }

    fn kill(&mut self, ids: impl IntoIterator<Item = u8>) {
        ids.into_iter().for_each(|id| self.nodes.end_node(id, Signal::KILL));
    }

    /// Waits until each running node has marked the last of them as committed.
    fn pay(&mut self, count: usize) {
        let client = self.nodes.client(self.nodes.leader());
        for _ in 0..count {
            self.receipts.push(client.send(&self.wallet.pay(Address::repeat_byte(0x77), 1)));
        }
        let log = |id| Log::read_only(&self.data(id).join("log"), Disk::cached().unwrap()).ok();
        let end = eventually("the leader's log is read", || log(self.nodes.leader())).end().index;
        for id in self.nodes.ids() {
            eventually("the mark moves", || log(id)?.commit_mark().filter(|it| it.index >= end));
            let noted = || fs::read_to_string(self.note(id)).ok()?.split(' ').nth(1)?.parse().ok();
            eventually("the note moves", || noted().filter(|index: &u64| *index >= end));
        }
    }

    /// Starts node `id`, and gives the command that makes it a member.
    fn invite(&mut self, id: u8) -> Command {
        let host = format!("127.0.0.1:{}", self.nodes.ports.base() + u16::from(id));
        succeeds(&mut self.nodes.command(&["add-node", "--host", &host, "--create-only"]));
        self.nodes.start_node(id);
        self.nodes.command(&["add-node", "--host", &host])
    }

    fn data(&self, id: u8) -> PathBuf {
        self.nodes.node_dir(id).join("data")
    }

    fn saved(&self, id: u8) -> PathBuf {
        self.nodes.scratch().join(format!("saved{id}"))
    }

    fn save(&mut self, id: u8) {
        self.kill([id]);
        succeeds(Command::new("cp").arg("-a").args([self.data(id), self.saved(id)]));
        self.run([id]);
        self.nodes.wait_until_serving(id);
    }

    fn note(&self, id: u8) -> PathBuf {
        NodeFolder::new(self.nodes.node_dir(id)).remembered_file()
    }

    /// As if the whole folder went back, so that nothing shows it.
    fn roll_back(&self, id: u8) {
        self.roll_back_data(id);
        fs::write(self.note(id), "").unwrap();
    }

    fn roll_back_data(&self, id: u8) {
        fs::remove_dir_all(self.data(id)).unwrap();
        fs::rename(self.saved(id), self.data(id)).unwrap();
    }

    /// Flips a bit in a stopped node's copy of the block that gave the `nth` receipt.
    fn damage(&self, ids: impl IntoIterator<Item = u8>, nth: impl Fn(u8) -> usize) {
        self.damage_at(5, ids, nth);
    }

    /// The same, `offset` bytes from the block's start.
    fn damage_at(
        &self,
        offset: isize,
        ids: impl IntoIterator<Item = u8>,
        nth: impl Fn(u8) -> usize,
    ) {
        for id in ids {
            let dir = self.data(id).join("log");
            let number = self.receipts[nth(id)]["blockNumber"].as_str().unwrap();
            let log = Log::read_only(&dir, Disk::cached().unwrap()).unwrap();
            let block = log.block(u64::from_str_radix(&number[2..], 16).unwrap()).unwrap();
            let path = dir.join("0000000000000001-0000000000000001.log");
            let mut bytes = fs::read(&path).unwrap();
            let at = bytes.windows(block.len()).position(|it| it == block).unwrap();
            bytes[at.strict_add_signed(offset)] ^= 1;
            fs::write(path, bytes).unwrap();
        }
    }

    fn await_alarm(&self, id: u8, words: &str) {
        eventually(&format!("node {id}'s alarm says '{words}'"), || {
            let status = self.nodes.client(id).try_call("forewarn_status", json!([])).ok()?;
            status["alarm"].as_str()?.contains(words).then_some(())
        });
    }

    fn assert_stopped(&self) {
        for id in self.nodes.ids() {
            assert_eq!(eventually("it answers", || self.nodes.client(id).role()), "recovering");
        }
    }

    /// Every running node serves, and has every receipt.
    fn check(&self) {
        for id in self.nodes.ids() {
            self.nodes.wait_until_serving(id);
            for receipt in &self.receipts {
                let hash = json!([receipt["transactionHash"]]);
                let found = eventually("the receipt is there", || {
                    let found =
                        self.nodes.client(id).try_call("eth_getTransactionReceipt", hash.clone());
                    found.ok().filter(|it| !it.is_null())
                });
                assert_eq!(found["blockHash"], receipt["blockHash"]);
            }
        }
    }
}

#[test]
fn four_old_founders_of_a_cluster_of_nine_do_not_start_by_themselves() {
    let mut cluster = Cluster::start(4);
    (0..4).for_each(|id| cluster.save(id));
    (4..9).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(10);
    cluster.kill(0..9);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.run(0..4);
    (0..4).for_each(|id| cluster.await_alarm(id, "forewarn resume"));
    assert!(fails(&mut cluster.nodes.command(&["resume"])).contains("does not list node 4"));
    cluster.assert_stopped();
    cluster.run(4..9);
    cluster.check();
}

#[test]
fn forced_old_founders_give_way_to_a_newer_node_that_runs() {
    let mut cluster = Cluster::start(4);
    (0..4).for_each(|id| cluster.save(id));
    (4..7).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(10);
    cluster.kill(0..7);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.run(1..6);
    cluster.await_alarm(4, "the members [0, 6] do not answer");
    cluster.run([0]);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "6"]));
    cluster.check();
}

#[test]
fn four_first_folders_wait_for_the_operator_and_are_no_cluster_once_it_has_grown() {
    let mut cluster = Cluster::create(4);
    for id in 0..4 {
        succeeds(Command::new("cp").arg("-a").args([cluster.data(id), cluster.saved(id)]));
    }
    cluster.run(0..4);
    cluster.await_alarm(0, "forewarn resume");
    cluster.assert_stopped();
    succeeds(&mut cluster.nodes.command(&["resume"]));
    cluster.check();

    (4..9).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(10);
    cluster.kill(0..9);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.run(0..4);
    (0..4).for_each(|id| cluster.await_alarm(id, "forewarn resume"));
    cluster.assert_stopped();
    cluster.run(4..9);
    cluster.check();
}

#[test]
fn a_cluster_does_not_outgrow_members_that_could_muster_with_old_disks() {
    let mut cluster = Cluster::start(7);
    cluster.kill(4..7);
    succeeds(&mut cluster.invite(7));
    let mut ninth = cluster.invite(8);
    assert!(fails(&mut ninth).contains("node 4 must catch up, or be removed"));
    cluster.run([4]);
    cluster.nodes.wait_until_serving(4);
    succeeds(&mut ninth);
}

#[test]
fn a_removed_node_is_not_waited_for_though_no_mark_shows_its_removal() {
    let mut cluster = Cluster::start(6);
    cluster.pay(1);
    succeeds(&mut cluster.nodes.command(&["remove-node", "5"]));
    cluster.kill(0..6);
    (0..5).for_each(|id| fs::remove_file(cluster.data(id).join("log/committed")).unwrap());
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn a_late_node_is_waited_for_past_a_minute() {
    let mut cluster = Cluster::start(5);
    (0..2).for_each(|id| cluster.save(id));
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    (0..2).for_each(|id| cluster.roll_back(id));
    cluster.run([0, 1, 3, 4]);
    cluster.await_alarm(3, "the members [2] do not answer");
    std::thread::sleep(Duration::from_secs(65));
    cluster.assert_stopped();
    cluster.run([2]);
    cluster.check();
}

#[test]
fn logs_that_are_all_damaged_in_different_places_mend_each_other() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage(0..3, |id| [1, 5, 9][usize::from(id)]);
    cluster.run(0..5);
    cluster.check();

    cluster.pay(1);
    cluster.kill(0..5);
    cluster.damage(0..5, |id| 2 * usize::from(id));
    cluster.run(0..5);
    cluster.check();

    // In the records' headers, so that all that follows each is in doubt.
    cluster.pay(1);
    cluster.kill(0..5);
    cluster.damage_at(-16, 0..5, |id| 8 - 2 * usize::from(id));
    cluster.run(0..5);
    cluster.check();
    cluster.nodes.stop();
    (0..5).for_each(|id| drop(succeeds(&mut cluster.nodes.node_command(id, &["verify"]))));
}

#[test]
fn the_only_sound_copy_is_waited_for_through_restarts() {
    let mut cluster = Cluster::start(5);
    cluster.pay(10);
    cluster.kill(0..5);
    cluster.damage(0..4, |_| 3);
    cluster.damage([4], |_| 6);
    for _ in 0..2 {
        cluster.run(0..4);
        (0..4).for_each(|id| cluster.await_alarm(id, "no member that answers has a sound copy"));
        cluster.assert_stopped();
        cluster.kill(0..4);
    }
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn an_entry_with_no_sound_copy_stops_the_cluster_until_it_is_forced() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage(0..3, |_| 6);
    cluster.run(0..5);
    (0..3).for_each(|id| cluster.await_alarm(id, "no member that answers has a sound copy"));
    cluster.await_alarm(4, "the members [0, 1, 2] do not answer");
    cluster.assert_stopped();
    assert!(fails(&mut cluster.nodes.command(&["status"])).contains("no node leads"));

    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1,2"]));
    cluster.receipts.truncate(6);
    cluster.check();
    assert!(cluster.data(0).join("log/given-up-1/remains").is_dir());
}

#[test]
fn a_store_that_is_ahead_of_every_other_gets_its_log_back_in_a_cold_start() {
    let mut cluster = Cluster::start(5);
    cluster.pay(10);
    cluster.kill(0..5);
    cluster.flush_store(0);
    fs::remove_dir_all(cluster.data(0).join("log")).unwrap();
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn a_forced_start_needs_every_member_that_it_does_not_name() {
    let mut cluster = Cluster::start(7);
    cluster.kill(4..7);
    cluster.pay(10);
    cluster.kill(0..4);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.run([1, 4, 5, 6]);
    cluster.await_alarm(1, "the members [0, 2, 3] do not answer");
    let problems = cluster.nodes.problems();
    assert!(problems.contains("node 1 waits (its disk may have lost entries, and its log ends"));
    let end = Log::read_only(&cluster.data(4).join("log"), Disk::cached().unwrap()).unwrap().end();
    let line = format!("node 4 waits (its log ends at entry {} of term", end.index);
    assert!(problems.contains(&line), "{problems}");

    let mut force = cluster.nodes.command(&["resume", "--lost", "0"]);
    assert!(fails(&mut force).contains("the members [2, 3] do not answer"));
    cluster.assert_stopped();
    cluster.run(2..4);
    succeeds(&mut force);
    cluster.check();
    cluster.run([0]);
    cluster.check();
}

#[test]
fn a_forced_start_keeps_a_damaged_entry_until_every_other_member_has_been_asked_for_it() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage([1], |_| 3);
    cluster.damage([2], |_| 6);
    cluster.run([1, 3, 4]);
    let mut force = cluster.nodes.command(&["resume", "--lost", "0"]);
    assert!(fails(&mut force).contains("Start the members [2]"));
    cluster.run([2]);
    succeeds(&mut force);
    cluster.check();
}

#[test]
fn a_removed_founder_never_completes_a_muster_of_old_disks() {
    let mut cluster = Cluster::start(5);
    (0..5).for_each(|id| cluster.save(id));
    (5..10).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.kill([1]);
    let keys = cluster.nodes.node_dir(1).join("keys");
    assert!(succeeds(&mut cluster.nodes.command(&["remove-node", "1"])).contains("not be told"));
    // Its own machine would not have the mark that the operator's copy has got.
    fs::remove_file(keys.join("removed")).unwrap();
    succeeds(&mut cluster.invite(10));
    let mut eleventh = cluster.invite(11);
    assert!(fails(&mut eleventh).contains("Node 1 is removed, but may not know it"));
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.run([1]);
    cluster.await_alarm(1, "has been removed");
    eventually("it records that", || keys.join("removed").exists().then_some(()));
    cluster.kill([1]);
    succeeds(&mut cluster.nodes.command(&["remove-node", "1", "--destroyed"]));
    succeeds(&mut eleventh);
    cluster.pay(10);
    eventually("all is well", || cluster.nodes.problems().is_empty().then_some(()));

    cluster.kill(cluster.nodes.ids());
    (0..5).for_each(|id| cluster.roll_back(id));
    cluster.run(0..5);
    cluster.await_alarm(1, "has been removed");
    cluster.await_alarm(0, "the members [1] do not answer");
    cluster.assert_stopped();
    cluster.kill([1]);
    cluster.run(5..12);
    cluster.check();
}

#[test]
fn old_disks_do_not_tell_a_member_that_it_has_been_removed() {
    let mut cluster = Cluster::start(5);
    (0..2).for_each(|id| cluster.save(id));
    cluster.kill([2]);
    succeeds(&mut cluster.invite(5));
    succeeds(&mut cluster.nodes.command(&["remove-node", "4"]));
    cluster.kill([4]);
    cluster.pay(5);
    cluster.kill([0, 1, 3, 5]);
    (0..2).for_each(|id| cluster.roll_back(id));
    cluster.run([0, 1, 2, 5]);
    // It takes a whole poll to say that, by when it has heard all three.
    cluster.await_alarm(5, "the members [3] do not answer");
    cluster.run([3]);
    cluster.check();
    assert!(!cluster.nodes.node_dir(5).join("keys/removed").exists());
    let log = fs::read_to_string(cluster.nodes.node_dir(5).join("node.log")).unwrap();
    // It may have turned away the node that really was.
    assert!(!log.replace("node 4 has been removed", "").contains("removed"), "{log}");
}

#[test]
fn a_cold_start_does_not_wait_while_empty_disks_copy_the_chain() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    let folders = [0, 1].map(|id| NodeFolder::new(cluster.nodes.node_dir(id)));
    for folder in &folders {
        fs::remove_dir_all(folder.data()).unwrap();
        // No copy can be finished while this is in the way.
        fs::create_dir(folder.data()).unwrap();
        fs::write(folder.data().join("rejoin"), "").unwrap();
    }
    cluster.run(0..5);
    (2..5).for_each(|id| cluster.nodes.wait_until_serving(id));
    cluster.receipts.push(cluster.nodes.client(4).send(&cluster.wallet.pay(Address::ZERO, 1)));
    (0..2).for_each(|id| cluster.await_alarm(id, "not whole yet"));
    folders.iter().for_each(|folder| fs::remove_file(folder.data().join("rejoin")).unwrap());
    cluster.check();
}

/// The marks are as a power cut can leave them, so nothing shows that the write had finished.
#[test]
fn a_last_write_that_is_unreadable_on_a_majority_stops_the_cluster() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    for id in 0..3 {
        let (dir, name) = (cluster.data(id).join("log"), "0000000000000001-0000000000000001.log");
        let mut bytes = fs::read(dir.join(name)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(dir.join(name), bytes).unwrap();
        fs::remove_file(dir.join("committed")).unwrap();
    }
    for _ in 0..2 {
        cluster.kill(cluster.nodes.ids());
        cluster.run(0..5);
        cluster.await_alarm(4, "the members [0, 1, 2] have lost their disks or their last writes");
        cluster.assert_stopped();
    }
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1,2"]));
    cluster.check();
    assert!(!Log::garbled_mark(&cluster.data(0).join("log")).exists());
}

/// Of the three holders two go back whole, and one loses only its `data/`.
#[test]
fn old_disks_and_an_empty_one_that_make_a_majority_wait_for_the_entries_that_it_remembers() {
    let mut cluster = Cluster::start(5);
    (0..2).for_each(|id| cluster.save(id));
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    (0..2).for_each(|id| cluster.roll_back(id));
    fs::rename(cluster.data(2), cluster.saved(2)).unwrap();
    cluster.run(0..5);
    cluster.await_alarm(4, "node 2 once saw entry");
    cluster.assert_stopped();
    cluster.kill([2]);
    cluster.roll_back_data(2);
    cluster.run([2]);
    cluster.check();
}

/// Five founders, grown to twelve, with their first disks saved. No command makes such a log now, so
/// the changes are written into it.
fn grown_by_an_earlier_release() -> Cluster {
    let mut cluster = Cluster::create(12);
    let all = OperatorFolder::new(cluster.nodes.dir()).load_roster().unwrap().members();
    let first = |size| Members(all.0[..size].to_vec());
    let changes = [Payload::Blank].into_iter().chain((6..=12).map(first).map(Payload::Members));
    let entry = |(index, payload)| Entry { id: LogId { term: 1, index }, payload };
    let entries: Vec<_> = (2..).zip(changes).map(entry).collect();
    for id in 0..12 {
        let dir = cluster.data(id).join("log");
        fs::remove_dir_all(&dir).unwrap();
        Log::create(&dir, &first(5)).unwrap();
        succeeds(Command::new("cp").arg("-a").args([cluster.data(id), cluster.saved(id)]));
        let (mut writer, _) = Log::open(&dir, Disk::cached().unwrap()).unwrap();
        writer.set_term(1).unwrap();
        writer.append(&entries).unwrap();
    }
    cluster.run(0..12);
    cluster.check();
    cluster.pay(5);
    cluster
}

#[test]
fn one_founder_that_remembers_the_growth_stops_five_old_disks() {
    let mut cluster = grown_by_an_earlier_release();
    cluster.kill(0..12);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.roll_back_data(4);
    let waits = |cluster: &mut Cluster| {
        cluster.run(0..5);
        (0..4).for_each(|id| cluster.await_alarm(id, "node 4 once saw entry"));
        cluster.assert_stopped();
    };
    waits(&mut cluster);

    // The same by its stand-in: no copy can be finished while this file is in the way.
    cluster.kill(0..5);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    fs::create_dir(cluster.data(4)).unwrap();
    fs::write(cluster.data(4).join("rejoin"), "").unwrap();
    waits(&mut cluster);
    fs::remove_file(cluster.data(4).join("rejoin")).unwrap();
    cluster.run(5..12);
    cluster.check();
}

#[test]
fn a_remembered_growth_that_no_log_holds_is_given_up_only_by_force() {
    let mut cluster = grown_by_an_earlier_release();
    cluster.kill(0..12);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.roll_back_data(4);
    cluster.run(0..5);
    cluster.await_alarm(0, "forewarn resume --lost 4");
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "4,5,6,7,8,9,10,11"]));
    cluster.receipts.clear();
    cluster.check();
    cluster.kill(0..5);
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn five_that_an_earlier_release_let_grow_to_eleven_do_not_start_on_old_disks_and_are_reported() {
    let mut cluster = grown_by_an_earlier_release();
    cluster.kill(0..12);
    (0..5).for_each(|id| cluster.roll_back_data(id));
    cluster.run(0..5);
    cluster.await_alarm(0, "the members [0, 1, 2, 3, 4] have lost their disks");
    cluster.assert_stopped();
    cluster.run(5..12);
    cluster.check();
    let await_problem = |cluster: &Cluster, words| {
        eventually(words, || cluster.nodes.problems().contains(words).then_some(()))
    };
    await_problem(&cluster, "5 nodes were once the whole cluster");

    cluster.kill([4]);
    succeeds(&mut cluster.nodes.command(&["remove-node", "4"]));
    await_problem(&cluster, "Node 4 is removed, but may not know it");
    succeeds(&mut cluster.nodes.command(&["remove-node", "4", "--destroyed"]));
    eventually("all is well", || cluster.nodes.problems().is_empty().then_some(()));
}

/// Runs `command` until every node is killed, `after_ms` into it.
fn interrupt(cluster: &mut Cluster, command: &[&str], after_ms: u64) {
    let mut command = cluster.nodes.command(command);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(after_ms));
    child.kill().unwrap();
    cluster.nodes.ids().into_iter().for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.kill(cluster.nodes.ids());
    child.wait().unwrap();
}

#[test]
fn a_removal_that_a_power_cut_interrupts_stops_nothing_and_can_be_finished() {
    let mut cluster = Cluster::start(9);
    for (id, after_ms) in [(8, 15), (7, 30), (6, 50), (5, 80)] {
        cluster.pay(2);
        let name = id.to_string();
        interrupt(&mut cluster, &["remove-node", &name], after_ms);
        fs::remove_dir_all(cluster.data(id - 5)).unwrap();
        cluster.run(0..=id);
        (0..id).for_each(|id| cluster.nodes.wait_until_serving(id));
        let roster = OperatorFolder::new(cluster.nodes.dir()).load_roster().unwrap();
        if !roster.retired.contains(&id) {
            succeeds(&mut cluster.nodes.command(&["remove-node", &name]));
        }
        cluster.await_alarm(id, "has been removed");
        cluster.kill([id]);
        cluster.check();
    }
}

/// Of the five holders one is lost, one empty, one old and one damaged.
#[test]
fn a_forced_start_that_power_cuts_interrupt_keeps_what_one_sound_disk_holds() {
    let mut cluster = Cluster::start(9);
    cluster.save(2);
    cluster.kill(5..9);
    cluster.pay(10);
    cluster.kill(0..5);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.roll_back(2);
    cluster.damage([3], |_| 4);
    // First without the sound one, and then around the end of the 3 s that a forced start listens.
    for (absent, after_ms) in [(4, 4_500), (0, 1_000), (0, 3_300), (0, 3_600), (0, 4_000)] {
        cluster.run((1..9).filter(|id| *id != absent));
        interrupt(&mut cluster, &["resume", "--lost", "0"], after_ms);
    }
    cluster.run(1..9);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0"]));
    cluster.check();
    cluster.run([0]);
    cluster.check();
}

#[test]
fn a_repeat_gets_its_original_answer_from_a_node_that_has_just_restarted() {
    let mut cluster = Cluster::start(5);
    let (id, raw) = (cluster.nodes.follower(), cluster.wallet.pay(Address::repeat_byte(0x77), 1));
    let (client, path) = (cluster.nodes.client(id), cluster.nodes.node_dir(id).join("settled"));
    let receipt = client.send(&raw);
    let number = u64::from_str_radix(&receipt["blockNumber"].as_str().unwrap()[2..], 16).unwrap();
    let noted = || fs::read_to_string(&path).ok()?.split_once(' ')?.0.parse::<u64>().ok();
    eventually("the block is noted", || noted().filter(|noted| *noted >= number));
    let first_answer = || {
        let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
        let is_untaken = |error: &Value| error["code"] != 4;
        eventually("the node answers", || {
            Some(client.try_call("eth_sendRawTransactionSync", params.clone()))
                .filter(|answer| !answer.as_ref().is_err_and(is_untaken))
        })
    };

    succeeds(&mut cluster.nodes.command(&["restart", &id.to_string()]));
    assert_eq!(first_answer(), Ok(receipt.clone()));
    for is_emptied in [false, true] {
        cluster.kill([id]);
        if is_emptied {
            fs::remove_dir_all(cluster.data(id)).unwrap();
        }
        cluster.run([id]);
        assert_eq!(first_answer(), Ok(receipt.clone()));
    }

    // A note from another chain settles nothing.
    cluster.kill([id]);
    fs::write(&path, format!("{number:020} 0x{:064}\n", 0)).unwrap();
    let started = Instant::now();
    cluster.run([id]);
    match first_answer() {
        Ok(_) => assert!(started.elapsed() >= Duration::from_secs(2)),
        Err(error) => assert!(error["message"].as_str().unwrap().starts_with("undated: applied")),
    }
    assert_eq!(client.send(&raw), receipt);
}

#[test]
fn equal_bytes_do_not_both_succeed_because_their_node_was_paused() {
    let mut cluster = Cluster::start(5);
    let (id, mut tried) = (cluster.nodes.follower(), 0);
    // Once on the first call's connection, and once on a new one.
    while tried < 2 {
        let (client, raw) = (cluster.nodes.client(id), cluster.wallet.pay(Address::ZERO, 1));
        let (began, receipt) = (Instant::now(), client.send(&raw));
        cluster.nodes.signal(id, Signal::STOP);
        let client = if tried == 0 { client } else { cluster.nodes.client(id) };
        let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
        let repeat = || (began.elapsed(), client.try_call("eth_sendRawTransaction", params));
        let (sent_after, answer) = std::thread::scope(|scope| {
            let repeat = scope.spawn(repeat);
            std::thread::sleep(Duration::from_millis(2500));
            cluster.nodes.signal(id, Signal::CONT);
            repeat.join().unwrap()
        });
        // Only a repeat that left within the 2 s, and that the node took, shows anything.
        let is_untaken = answer.as_ref().is_err_and(|error| error["code"] != 4);
        if sent_after < Duration::from_secs(1) && !is_untaken {
            assert_eq!(answer.unwrap_err()["data"], receipt["transactionHash"]);
            tried += 1;
        }
        eventually("a later one gets the original answer", || {
            let params = json!([alloy_primitives::hex::encode_prefixed(&raw)]);
            client.try_call("eth_sendRawTransactionSync", params).ok().filter(|it| *it == receipt)
        });
    }
}
