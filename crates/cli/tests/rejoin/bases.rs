//! Logs that begin after entry 1: new nodes that copy history behind their work, and nodes that trim.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use alloy_primitives::{B256, Bytes, TxKind};
use rustix::process::{Pid, kill_process};

use super::*;

/// A chain that is too long to be copied before a node serves.
pub struct Chain {
    pub devnet: Devnet,
    pub wallet: Wallet,
    pauses: harness::Pauses,
    pub receipts: Vec<serde_json::Value>,
}

impl Chain {
    /// Its periods are 1 MiB.
    pub fn start(nodes: u8, adjust: impl Fn(&mut Upkeep, &Path)) -> Self {
        Self::start_from(nodes, &[], adjust)
    }

    fn start_from(nodes: u8, flags: &[&str], adjust: impl Fn(&mut Upkeep, &Path)) -> Self {
        let mut devnet = Devnet::start(nodes, flags);
        devnet.stop();
        for id in 0..nodes {
            configure(&devnet, id, |upkeep| {
                (upkeep.segment, upkeep.archive_after) = (ByteSize::kib(256), ByteSize::mib(1));
                adjust(upkeep, devnet.scratch());
            });
        }
        devnet.open(&[]);
        let pauses = harness::Pauses::watch(devnet.scratch());
        let mut chain = Self { devnet, pauses, wallet: Wallet::new(0), receipts: Vec::new() };
        chain.grow(560, 32 << 10);
        chain.grow(300, 0);
        chain
    }

    /// Adds so many blocks, each with that much that cannot be compressed.
    pub fn grow(&mut self, blocks: usize, bytes: usize) {
        let client = self.devnet.client(self.devnet.leader());
        let noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it)));
        let noise = Vec::from_iter(noise.flatten().take(bytes));
        for _ in 0..blocks {
            let raw = self.wallet.sign(TxKind::Call(PAYEE), U256::ONE, &noise);
            self.receipts.push(client.send_unless_paused(&raw, &self.pauses));
        }
    }

    pub fn head(&self) -> u64 {
        let number = self.receipts.last().unwrap()["blockNumber"].as_str().unwrap();
        u64::from_str_radix(&number[2..], 16).unwrap()
    }

    pub fn base(&self, id: u8) -> Option<u64> {
        self.devnet.client(id).role()?;
        let metrics = self.devnet.client(id).metrics();
        metrics.lines().find_map(|it| it.strip_prefix("forewarn_log_base_block ")?.parse().ok())
    }

    pub fn data(&self, id: u8) -> PathBuf {
        self.devnet.node_dir(id).join("data")
    }

    /// Starts the node again with no data, and waits until it serves.
    pub fn empty(&mut self, id: u8, copy_rate: ByteSize) {
        self.devnet.end_node(id, Signal::KILL);
        fs::remove_dir_all(self.data(id)).unwrap();
        self.start_with(id, copy_rate);
    }

    pub fn start_with(&mut self, id: u8, copy_rate: ByteSize) {
        configure(&self.devnet, id, |upkeep| upkeep.copy_rate = copy_rate);
        self.devnet.start_node(id);
        self.devnet.wait_until_serving(id);
    }

    /// The node comes to give receipts of every age, and meanwhile never calls one absent.
    #[track_caller]
    pub fn await_history(&self, id: u8) {
        let client = self.devnet.client(id);
        for receipt in self.receipts.iter().step_by(37) {
            let ask = || {
                client.try_call("eth_getTransactionReceipt", json!([receipt["transactionHash"]]))
            };
            assert_eq!(&eventually("it answers", || ask().ok()), receipt);
        }
    }

    #[track_caller]
    pub fn await_calm(&self) {
        eventually("nothing is wrong", || self.devnet.problems().is_empty().then_some(()));
    }

    /// While a client pays. Returns the new nodes.
    pub fn replace_every_node(&mut self) -> std::ops::Range<u8> {
        let (count, is_done) = (self.devnet.ids().len() as u8, &AtomicBool::new(false));
        let upkeep = NodeFolder::new(self.devnet.node_dir(0)).load_config().unwrap().upkeep;
        let mut payer = Wallet::new(1);
        for (old, new) in (0..count).zip(count..) {
            let (old_id, host) = (old.to_string(), self.devnet.host(new));
            let replace = ["replace-node", &old_id, "--host", &host];
            succeeds(self.devnet.command(&replace).arg("--create-only"));
            configure(&self.devnet, new, |it| it.clone_from(&upkeep));
            let (client, payer) = (self.devnet.client(old + 1), &mut payer);
            is_done.store(false, Relaxed);
            let (replaced, receipts) = std::thread::scope(|scope| {
                let pay = move || {
                    (!is_done.load(Relaxed)).then(|| client.send_unrefused(&payer.pay(PAYEE, 1)))
                };
                let paying = scope.spawn(|| Vec::from_iter(std::iter::from_fn(pay)));
                self.devnet.start_node(new);
                let replaced = self.devnet.command(&replace).output();
                is_done.store(true, Relaxed);
                (replaced.unwrap(), paying.join().unwrap())
            });
            assert!(replaced.status.success(), "{replaced:?}");
            self.receipts.extend(receipts);
            self.devnet.end_node(old, Signal::KILL);
            fs::remove_dir_all(self.data(old)).unwrap();
        }
        count..2 * count
    }
}

#[test]
fn emptied_nodes_serve_at_once_and_count_as_faults_until_they_have_copied_history() {
    let mut chain = Chain::start(5, |_, _| {});
    let leader = chain.devnet.leader();
    let [one, other, old] = [1, 2, 3].map(|it| (leader + it) % 5);
    for id in [one, other] {
        chain.empty(id, ByteSize::kib(100));
        let client = chain.devnet.client(id);
        client.send_unless_paused(&chain.wallet.pay(PAYEE, 1), &chain.pauses);
        let first = json!([chain.receipts[0]["transactionHash"]]);
        client.try_call("eth_getTransactionReceipt", first).unwrap_err();
        assert!(client.health_problem().is_some());
    }
    assert!(harness::fails(&mut chain.devnet.command(&["status"])).contains("lack history"));
    assert_eq!(chain.devnet.problems().matches("history-incomplete").count(), 2);
    let refusal = harness::fails(&mut chain.devnet.command(&["remove-node", &old.to_string()]));
    assert!(refusal.contains("no majority would hold all of history"), "{refusal}");

    for id in [one, other] {
        let base = chain.base(id).unwrap();
        eventually("the base comes down", || chain.base(id).filter(|it| *it < base));
        chain.devnet.end_node(id, Signal::KILL);
        chain.start_with(id, ByteSize::mib(200));
        chain.await_history(id);
    }
    chain.await_calm();
    assert_eq!([0, 1, 2, 3, 4].map(|id| chain.base(id)), [Some(0); 5]);
    let is_healthy = |id| chain.devnet.client(id).health_problem().is_none();
    eventually("all pass their health checks", || (0..5).all(is_healthy).then_some(()));
    chain.devnet.end_node(one, Signal::TERM);
    succeeds(&mut chain.devnet.node_command(one, &["replay"]));
}

#[test]
fn a_new_node_gets_no_clients_and_replaces_nobody_until_it_has_made_its_index() {
    let mut chain = Chain::start(4, |_, _| {});
    let (faults, host) = (ReadFaults::new(&mut chain.devnet), chain.devnet.host(4));
    let replace = ["replace-node", "0", "--host", &host, "--drain", "0s"];
    succeeds(chain.devnet.command(&replace).arg("--create-only"));
    configure(&chain.devnet, 4, |it| it.copy_rate = ByteSize::mib(3));
    chain.devnet.start_node(4);
    let mut replacing = chain.devnet.command(&replace).spawn().unwrap();
    chain.devnet.wait_until_serving(4);
    faults.freeze(&chain.data(4).join("index"));
    eventually("it has every block", || chain.base(4).filter(|it| *it == 0));
    std::thread::sleep(Duration::from_secs(3));
    let (client, first) = (chain.devnet.client(4), &chain.receipts[0]);
    let ask = || client.try_call("eth_getTransactionReceipt", json!([first["transactionHash"]]));
    let seen = (ask().is_ok(), client.health_problem(), replacing.try_wait().unwrap());
    faults.end();
    assert!(replacing.wait().unwrap().success());
    assert_eq!(seen, (false, Some("copying history".into()), None));
    assert_eq!(ask().as_ref(), Ok(first));
    eventually("it is healthy", || client.health_problem().is_none().then_some(()));
}

#[test]
fn a_node_whose_history_is_needed_is_not_removed_during_a_pause() {
    let mut chain = Chain::start(5, |_, _| {});
    let leader = chain.devnet.leader();
    let [one, other, old] = [1, 2, 3].map(|it| (leader + it) % 5);
    [one, other].into_iter().for_each(|id| chain.empty(id, ByteSize::kib(100)));
    let mut remove = chain.devnet.command(&["remove-node", &old.to_string()]);
    let refusal = std::thread::spawn(move || harness::fails(&mut remove));
    for (seconds, signal) in [(2, Signal::STOP), (4, Signal::CONT)] {
        std::thread::sleep(Duration::from_secs(seconds));
        chain.devnet.signal(old, signal);
    }
    let refusal = refusal.join().unwrap();
    assert!(refusal.contains("no majority would hold all of history"), "{refusal}");

    chain.devnet.end_node(old, Signal::KILL);
    let faults = harness::fails(&mut chain.devnet.command(&["status"]));
    assert!(faults.contains("lack history"), "{faults}");
    succeeds(&mut chain.devnet.command(&["remove-node", &old.to_string(), "--lost"]));
}

#[test]
fn no_length_of_silence_gives_up_a_needed_copy_of_history() {
    let mut chain = Chain::start(5, |_, _| {});
    let leader = chain.devnet.leader();
    let [one, other, old] = [1, 2, 3].map(|it| (leader + it) % 5);
    [one, other].into_iter().for_each(|id| chain.empty(id, ByteSize::kib(100)));
    let name = old.to_string();
    chain.devnet.signal(old, Signal::STOP);
    let refusal = harness::fails(&mut chain.devnet.command(&["remove-node", &name]));
    assert!(refusal.contains(&format!("`forewarn remove-node {old} --lost`")), "{refusal}");

    chain.devnet.signal(old, Signal::CONT);
    chain.devnet.wait_until_serving(old);
    let refusal = harness::fails(&mut chain.devnet.command(&["remove-node", &name, "--lost"]));
    assert!(refusal.contains("no majority would hold all of history"), "{refusal}");
}

#[test]
fn a_dead_node_whose_history_is_needed_is_replaced_once_its_heir_has_a_copy() {
    let mut chain = Chain::start(4, |_, _| {});
    let leader = chain.devnet.leader();
    let [emptied, old] = [1, 2].map(|it| (leader + it) % 4);
    chain.empty(emptied, ByteSize::kib(100));
    chain.devnet.end_node(old, Signal::KILL);
    let (name, host) = (old.to_string(), chain.devnet.host(4));
    let replace = ["replace-node", &name, "--host", &host];
    succeeds(chain.devnet.command(&replace).arg("--create-only"));
    configure(&chain.devnet, 4, |upkeep| upkeep.copy_rate = ByteSize::kib(100));
    chain.devnet.start_node(4);
    let mut replace = chain.devnet.command(&replace);
    let replaced = std::thread::spawn(move || succeeds(&mut replace));
    // For longer than a refused removal is repeated.
    std::thread::sleep(Duration::from_secs(30));
    assert!(!replaced.is_finished());

    chain.devnet.end_node(4, Signal::TERM);
    chain.start_with(4, ByteSize::mib(200));
    assert!(replaced.join().unwrap().contains(&format!("node {old} is removed")));
    assert_eq!(chain.base(4), Some(0));
}

#[test]
fn a_donor_keeps_the_log_that_a_backups_state_needs_however_long_that_takes() {
    let scratch = tempfile::tempdir().unwrap();
    let (state, backup) = (scratch.path().join("state"), scratch.path().join("backup"));
    // Six parts, so that the donor is still reading them when the first is stored.
    let mut noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it)));
    let account = |_| {
        let code = Vec::from_iter([0].into_iter().chain(noise.by_ref().take(750).flatten()));
        let (address, code) = (Address::from_word(keccak256(&code)), Bytes::from(code));
        format!("{}\n", json!({"address": address, "code": code}))
    };
    fs::write(&state, (0..4000).map(account).collect::<String>()).unwrap();
    let mut chain = Chain::start_from(4, &["--state", state.to_str().unwrap()], with_two_archives);

    let mut command = chain.devnet.command(&["backup", "--node", "1", "--rate", "8MB"]);
    let mut run = command.arg("--to").arg(&backup).spawn().unwrap();
    let signal = |it| kill_process(Pid::from_child(&run), it).unwrap();
    let has_begun = || backup.exists() && !harness::objects(&backup, "state").is_empty();
    eventually("it copies the state", || has_begun().then_some(()));
    signal(Signal::STOP);
    let head = chain.head();
    (0..2).for_each(|_| chain.outgrow(&[0, 2, 3]));
    let base = chain.base(1).unwrap();
    signal(Signal::CONT);
    assert!(
        run.wait().unwrap().success() && base < head,
        "the donor dropped blocks up to {base} of {head}"
    );
}

#[test]
fn replacing_all_nine_nodes_with_no_archive_loses_no_history() {
    let mut chain = Chain::start(9, |_, _| {});
    let new = chain.replace_every_node();
    new.clone().for_each(|id| chain.await_history(id));
    chain.devnet.end_node(new.end - 1, Signal::TERM);
    succeeds(&mut chain.devnet.node_command(new.end - 1, &["replay"]));
}

pub fn with_two_archives(upkeep: &mut Upkeep, scratch: &Path) {
    let folders = ["one", "other"].map(|it| scratch.join(it));
    folders.iter().for_each(|it| fs::create_dir_all(it).unwrap());
    upkeep.archive = folders.map(Into::into).into();
}

impl Chain {
    /// Goes on until these nodes have dropped every block that there is now.
    pub fn outgrow(&mut self, ids: &[u8]) {
        let head = self.head();
        self.grow(20, 32 << 10);
        self.grow(260, 0);
        self.grow(100, 32 << 10);
        let has_trimmed = |&id| self.base(id) > Some(head);
        eventually("they have trimmed", || ids.iter().all(has_trimmed).then_some(()));
    }
}

#[test]
fn nothing_more_is_dropped_while_one_of_two_archives_is_away() {
    let mut chain = Chain::start(5, with_two_archives);
    let archive = chain.devnet.scratch().join("one");
    fs::rename(&archive, archive.with_extension("away")).unwrap();
    let head = chain.head();
    chain.grow(100, 32 << 10);
    chain.grow(260, 0);
    chain.grow(100, 32 << 10);
    let held = || chain.devnet.client(0).metric(r#"forewarn_archive_last_block{archive="2"}"#);
    eventually("the other has it", || (held() as u64 > head + 360).then_some(()));
    assert!((0..5).all(|id| chain.base(id).unwrap() < head));
    assert!(!archive.exists(), "the folder was made again");
    fs::rename(archive.with_extension("away"), &archive).unwrap();
    chain.outgrow(&[0, 1, 2, 3, 4]);
}

#[test]
fn replacing_all_nine_nodes_that_trim_loses_no_history() {
    let mut chain = Chain::start(9, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4, 5, 6, 7, 8]);
    for id in chain.replace_every_node() {
        chain.await_history(id);
        assert!(chain.base(id) > Some(800));
    }
    chain.await_calm();
}

#[test]
fn followers_that_were_stopped_or_paused_while_the_rest_trimmed_rejoin() {
    rejoin_after_the_rest_have_trimmed(true);
}

#[test]
fn they_also_rejoin_a_leader_that_has_run_on() {
    rejoin_after_the_rest_have_trimmed(false);
}

fn rejoin_after_the_rest_have_trimmed(the_rest_restart: bool) {
    let mut chain = Chain::start(5, with_two_archives);
    let leader = chain.devnet.leader();
    let [stopped, paused, rest @ ..] = [1, 2, 3, 4, 5].map(|it| (leader + it) % 5);
    chain.devnet.end_node(stopped, Signal::KILL);
    flip(segments(&chain.data(stopped)).last().unwrap(), 2);
    chain.devnet.signal(paused, Signal::STOP);
    // The sockets hold some entries for it.
    chain.grow(400, 32 << 10);
    chain.outgrow(&rest);
    chain.devnet.start_node(stopped);
    chain.devnet.wait_until_serving(stopped);
    // A leader also has recent entries in memory.
    for id in rest.into_iter().filter(|_| the_rest_restart) {
        chain.devnet.end_node(id, Signal::TERM);
        chain.start_with(id, ByteSize::mib(200));
    }
    chain.devnet.signal(paused, Signal::CONT);
    chain.outgrow(&[stopped, paused]);
    for id in [stopped, paused] {
        let log = fs::read_to_string(chain.devnet.node_dir(id).join("node.log")).unwrap();
        assert!(log.contains("the log begins anew") || (id == paused && !the_rest_restart));
        chain.await_history(id);
        assert!(segments(&chain.data(id)).len() < 30);
    }
    chain.await_calm();
}

#[test]
fn a_member_rejoins_after_every_node_that_it_knew_has_left_and_the_rest_have_trimmed() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.devnet.end_node(4, Signal::KILL);
    for old in 0..4 {
        chain.devnet.add_node(5 + old);
        succeeds(&mut chain.devnet.command(&["remove-node", &old.to_string()]));
        chain.devnet.end_node(old, Signal::KILL);
    }
    chain.outgrow(&[5, 6, 7, 8]);
    chain.devnet.start_node(4);
    chain.devnet.wait_until_serving(4);
    chain.await_history(4);
}

#[test]
fn trimmed_nodes_start_cold_and_tell_lost_files_from_dropped_ones() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    (0..5).for_each(|id| chain.devnet.end_node(id, Signal::KILL));
    fs::remove_file(chain.data(0).join("log/base")).unwrap();
    fs::remove_file(&segments(&chain.data(1))[0]).unwrap();
    fs::remove_dir_all(chain.data(2)).unwrap();
    (0..5).for_each(|id| chain.devnet.start_node(id));
    (0..5).for_each(|id| chain.devnet.wait_until_serving(id));
    let has_met_damage = |chain: &Chain, id| {
        let log = fs::read_to_string(chain.devnet.node_dir(id).join("node.log")).unwrap();
        // A node also quotes what a damaged donor says.
        log.lines()
            .any(|it| it.contains("the log is damaged") && !it.contains("cannot copy from node"))
    };
    eventually("the loss is noticed", || has_met_damage(&chain, 1).then_some(()));
    chain.outgrow(&[0, 1, 2, 3, 4]);
    (0..5).for_each(|id| chain.await_history(id));
    chain.await_calm();
    assert!(!(2..5).any(|id| has_met_damage(&chain, id)));
}
