//! Forced starts with replicas.

use std::fs;
use std::process::Command;
use std::time::Duration;

use alloy_primitives::{Address, U256};
use forewarn_config::NodeFolder;
use serde_json::json;

use crate::harness::{Devnet, Signal, Wallet, eventually, fails, forewarn, objects, succeeds};
use crate::read_faults::ReadFaults;
use crate::{cluster, run, try_send};

pub const PAYEE: Address = Address::repeat_byte(0x77);

/// With its keys, of which the operator keeps no copy.
pub fn destroy(devnet: &mut Devnet, id: u8) {
    devnet.end_node(id, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(id)).unwrap();
}

pub fn refusal(devnet: &Devnet, line: &str) -> String {
    fails(&mut devnet.command(&Vec::from_iter(line.split(' '))))
}

pub fn assert_paid(devnet: &Devnet, ids: &[u8], wei: u64) {
    for &id in ids {
        devnet.wait_until_serving(id);
        let read = || devnet.client(id).try_call("eth_getBalance", json!([PAYEE, "pending"])).ok();
        assert_eq!(eventually("it hears a leader", read), json!(U256::from(wei)), "node {id}");
    }
}

#[test]
fn what_only_a_replica_holds_is_kept_and_a_lost_member_that_returns_is_dismissed() {
    let (mut devnet, mut wallet) = (cluster(5, 2, &[]), Wallet::new(0));
    [3, 4, 5].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    let receipt = devnet.client(6).send(&wallet.pay(PAYEE, 1));
    [0, 1].into_iter().for_each(|id| destroy(&mut devnet, id));
    devnet.end_node(2, Signal::KILL);
    (3..5).for_each(|id| devnet.start_node(id));
    assert!(
        refusal(&devnet, "resume --lost 0,1,2 --lost-are-stopped").contains("with --promote 6")
    );
    assert!(refusal(&devnet, "resume --lost 0,1,2 --promote 6").contains("leave 3 members"));
    devnet.start_node(5);

    let line = "resume --lost 0,1,2 --promote 5,6 --lost-are-stopped";
    let mut interrupted = devnet.command(&Vec::from_iter(line.split(' '))).spawn().unwrap();
    let key = devnet.node_dir(6).join("keys/renewed.key");
    eventually("it has its new key", || key.exists().then_some(()));
    interrupted.kill().unwrap();
    interrupted.wait().unwrap();
    for _ in 0..2 {
        assert!(run(&devnet, line).contains("the members are [3, 4, 5, 6]"));
    }
    let hash = json!([receipt["transactionHash"]]);
    devnet.client(3).send(&wallet.pay(PAYEE, 1));
    assert_eq!(devnet.client(3).call("eth_getTransactionReceipt", hash), receipt);
    assert_paid(&devnet, &[3, 4, 5, 6], 2);
    devnet.start_node(2);
    let mark = devnet.node_dir(2).join("keys/removed");
    eventually("it knows", || mark.exists().then_some(()));
    eventually("all is well", || devnet.problems().is_empty().then_some(()));
}

#[test]
fn replicas_and_a_new_node_go_on_when_every_member_is_destroyed() {
    let (mut devnet, mut wallet) = (cluster(4, 5, &[]), Wallet::new(0));
    devnet.client(0).send(&wallet.pay(PAYEE, 1));
    assert_paid(&devnet, &[4, 5, 6, 7, 8], 1);
    assert!(refusal(&devnet, "resume --lost 0 --promote 5").contains("has a leader"));
    assert_eq!(devnet.client(5).role().unwrap(), "replica");
    [0, 1, 2, 3, 8].into_iter().for_each(|id| destroy(&mut devnet, id));
    run(&devnet, &format!("add-node --replica --create-only --host {}", devnet.host(9)));
    devnet.start_node(9);
    let is_stuck = |line: &str| line.starts_with("node 9") && line.contains("no peer answers");
    eventually("it finds no donor", || devnet.problems().lines().any(is_stuck).then_some(()));
    let silent = refusal(&devnet, "resume --lost 0,1,2,3 --promote 5,6,7,9 --lost-are-stopped");
    assert!(silent.contains("the replicas [8] show no log"), "{silent}");
    run(&devnet, "resume --lost 0,1,2,3,8 --promote 5,6,7,9 --lost-are-stopped");
    devnet.client(9).send(&wallet.pay(PAYEE, 1));
    // Its list has every node that is left as a later replica.
    assert_paid(&devnet, &[4, 5, 6, 7, 9], 2);
    assert_eq!(devnet.client(4).role().unwrap(), "replica");
    run(&devnet, "remove-node 8");
    run(&devnet, "promote-node 4");
    (4..8).chain([9]).for_each(|id| devnet.end_node(id, Signal::KILL));
    (4..8).chain([9]).for_each(|id| devnet.start_node(id));
    assert_paid(&devnet, &[4, 5, 6, 7, 9], 2);
}

#[test]
fn what_a_replica_cannot_read_for_now_is_not_given_up() {
    let mut devnet = cluster(5, 1, &[]);
    (3..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    [0, 1, 2, 5].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..3).for_each(|id| fs::remove_dir_all(devnet.node_dir(id).join("data")).unwrap());
    (0..5).for_each(|id| devnet.start_node(id));
    let mut faults = ReadFaults::new(&mut devnet);
    let last = objects(&devnet.node_dir(5).join("data/log"), "log").pop().unwrap();
    faults.spoil(&last, 0..1 << 40);
    devnet.start_node(5);
    eventually("it waits", || devnet.problems().contains("no-sound-copy").then_some(()));
    let said = refusal(&devnet, "resume --lost 0,1,2");
    assert!(said.contains("the replicas [5] cannot read"), "{said}");
    faults.end();
    assert!(refusal(&devnet, "resume --lost 0,1,2").contains("with --promote 5"));
    // The named run, so they count towards the four.
    run(&devnet, "resume --lost 0,1,2 --promote 5");
    assert_paid(&devnet, &[0, 1, 2, 3, 4, 5], 1);
}

#[test]
fn a_promotion_that_is_refused_leaves_the_replicas_serving() {
    let mut devnet = cluster(5, 1, &[]);
    let (folder, archive) = (NodeFolder::new(devnet.node_dir(2)), devnet.scratch().join("away"));
    let receipt = devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![archive.join("one").into(), archive.join("other").into()];
    folder.save_config(&config).unwrap();
    devnet.start_node(2);
    let said = refusal(&devnet, "resume --lost 0,1 --promote 5");
    assert!(said.contains("--lost-archive 1"), "{said}");
    let hash = json!([receipt["transactionHash"]]);
    assert_eq!(devnet.client(5).call("eth_getTransactionReceipt", hash), receipt);
    run(&devnet, "resume --lost 0,1 --promote 5 --lost-archive 1,2");
    assert_paid(&devnet, &[2, 3, 4, 5], 1);
}

#[test]
fn a_replica_without_its_volume_is_refused_before_it_stops_serving() {
    let mut devnet = cluster(5, 1, &[]);
    let (folder, volume) = (NodeFolder::new(devnet.node_dir(5)), devnet.scratch().join("volume"));
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![volume.clone().into()];
    folder.save_config(&config).unwrap();
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.start_node(2);
    let said = refusal(&devnet, "resume --lost 0,1 --promote 5");
    assert_eq!(devnet.client(5).role().unwrap(), "replica");
    assert!(said.contains("needs its volume"), "{said}");
    fs::create_dir(volume).unwrap();
    run(&devnet, "resume --lost 0,1 --promote 5");
}

/// The members 0 to 4 are stopped, and have paid 1 wei. The members 5 to 8 have paid another, and 9 follows them.
pub fn superseded() -> Devnet {
    superseded_but(&[])
}

/// The `stopped` replicas miss that. The operator's folder from before it is in `earlier`.
pub fn superseded_but(stopped: &[u8]) -> Devnet {
    let (mut devnet, mut wallet) = (cluster(5, 5, &[]), Wallet::new(0));
    devnet.client(0).send(&wallet.pay(PAYEE, 1));
    assert_paid(&devnet, &Vec::from_iter(0..10), 1);
    // The members elect others as they are killed, and the replica that stays one must not hear the most of that.
    devnet.end_node(9, Signal::KILL);
    devnet.client(5).send(&Wallet::new(2).pay(PAYEE, 0));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.start_node(9);
    stopped.iter().for_each(|id| devnet.end_node(*id, Signal::KILL));
    let earlier = devnet.scratch().join("earlier");
    fs::create_dir(&earlier).unwrap();
    succeeds(Command::new("cp").arg("-a").args([devnet.dir().join("operator"), earlier]));
    // The command would mark folders that are on its own machine.
    let away = |id| devnet.scratch().join(format!("away{id}"));
    (0..5).for_each(|id| fs::rename(devnet.node_dir(id), away(id)).unwrap());
    let more = String::from_iter(stopped.iter().map(|id| format!(",{id}")));
    run(&devnet, &format!("resume --lost 0,1,2,3,4{more} --promote 5,6,7,8 --lost-are-stopped"));
    (0..5).for_each(|id| fs::rename(away(id), devnet.node_dir(id)).unwrap());
    devnet.client(5).send(&wallet.pay(PAYEE, 1));
    assert_paid(&devnet, &Vec::from_iter((5..10).filter(|id| !stopped.contains(id))), 2);
    devnet
}

pub fn await_dismissals(devnet: &Devnet, mut meanwhile: impl FnMut()) {
    eventually("all the lost know", || {
        meanwhile();
        (0..5).all(|id| devnet.node_dir(id).join("keys/removed").exists()).then_some(())
    });
}

pub fn assert_no_second_chain(devnet: &Devnet) {
    for id in 0..5 {
        let role = devnet.client(id).role();
        assert!(role.as_ref().is_none_or(|it| it == "recovering"), "node {id} is {role:?}");
    }
}

#[test]
fn lost_members_that_all_return_wait_for_new_ones_that_have_no_leader_and_are_then_dismissed() {
    let mut devnet = superseded();
    (5..10).for_each(|id| devnet.end_node(id, Signal::TERM));
    devnet.start_node(8);
    eventually("it runs", || devnet.client(8).role());
    (0..5).for_each(|id| devnet.start_node(id));
    eventually("they say whom they wait for", || {
        assert_no_second_chain(&devnet);
        let status = |id| devnet.client(id).try_call("forewarn_status", json!([])).ok();
        (0..5).filter_map(status).find(|it| it.to_string().contains("stranger-ahead"))
    });
    (5..8).for_each(|id| devnet.start_node(id));
    run(&devnet, "resume");
    await_dismissals(&devnet, || assert_no_second_chain(&devnet));
    assert_paid(&devnet, &[5, 6, 7, 8], 2);
}

#[test]
fn lost_members_that_all_return_find_the_present_ones_through_a_replica() {
    let mut devnet = superseded();
    (10..12).for_each(|id| devnet.add_node(id));
    assert_paid(&devnet, &[9, 10, 11], 2);
    (5..9).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..5).for_each(|id| devnet.start_node(id));
    await_dismissals(&devnet, || assert_no_second_chain(&devnet));
}

/// While no replica is in reach, by an operator who does not know of the promotion.
pub fn start_a_second_chain(devnet: &mut Devnet) {
    (5..10).for_each(|id| devnet.signal(id, Signal::STOP));
    (0..5).for_each(|id| devnet.start_node(id));
    eventually("they ask for the operator's word", || {
        assert_no_second_chain(devnet);
        let status = |id| devnet.client(id).try_call("forewarn_status", json!([])).ok();
        (0..5).filter_map(status).find(|it| it.to_string().contains("none of the replicas"))
    });
    // Silent replicas must not keep a cluster down against that word.
    succeeds(forewarn(["resume", "--dir"]).arg(devnet.scratch().join("earlier")));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    (5..10).for_each(|id| devnet.signal(id, Signal::CONT));
}

#[test]
fn a_second_chain_ends_once_it_reaches_a_promoted_replica() {
    let mut devnet = superseded();
    start_a_second_chain(&mut devnet);
    await_dismissals(&devnet, || {});
    for id in 0..5 {
        assert!(devnet.client(id).health_problem().is_some());
        try_send(&devnet.client(id), &Wallet::new(1).pay(PAYEE, 1)).unwrap_err();
    }
    assert_paid(&devnet, &[5, 6, 7, 8, 9], 2);
}

#[test]
fn a_second_chain_that_has_removed_the_promoted_replicas_does_not_dismiss_them() {
    let mut devnet = superseded_but(&[9]);
    (5..9).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..5).chain([9]).for_each(|id| devnet.start_node(id));
    succeeds(forewarn(["resume", "--dir"]).arg(devnet.scratch().join("earlier")));
    (0..5).chain([9]).for_each(|id| devnet.wait_until_serving(id));
    for id in 5..9 {
        let mut remove = forewarn(["remove-node", &id.to_string(), "--dir"]);
        succeeds(remove.arg(devnet.scratch().join("earlier")));
    }
    (5..9).for_each(|id| devnet.start_node(id));
    run(&devnet, "resume");
    // Replica 9 is the only one left to ask, once a second.
    std::thread::sleep(Duration::from_secs(5));
    assert!((5..9).all(|id| !devnet.node_dir(id).join("keys/removed").exists()));
    assert_paid(&devnet, &[5, 6, 7, 8], 2);
}

#[test]
fn a_node_that_is_made_while_only_a_replica_answers_gets_the_members_volume() {
    let mut devnet = cluster(4, 1, &[]);
    let (folder, volume) = (NodeFolder::new(devnet.node_dir(4)), devnet.scratch().join("volume"));
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![volume.into()];
    folder.save_config(&config).unwrap();
    run(&devnet, "restart 4 --drain 0s");
    (0..4).for_each(|id| devnet.end_node(id, Signal::KILL));
    run(&devnet, &format!("add-node --replica --create-only --host {}", devnet.host(5)));
    let made = NodeFolder::new(devnet.node_dir(5)).load_config().unwrap();
    assert_eq!(made.upkeep.archive, config.upkeep.archive);
}

#[test]
fn a_replica_can_be_made_at_a_lost_members_host_and_port() {
    let mut devnet = cluster(4, 0, &[]);
    devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1));
    let add = |id| ["add-node", "--replica", "--create-only", "--host", &devnet.host(id)].join(" ");
    let [first, second] = [0, 1].map(add);
    let refusal = refusal(&devnet, &first);
    assert!(refusal.contains("remove-node 0"), "{refusal}");
    assert_paid(&devnet, &[2, 3], 1);
    (0..2).for_each(|id| devnet.end_node(id, Signal::KILL));
    let is_leaderless = |id| devnet.client(id).metric("forewarn_has_leader") == 0.0;
    eventually("no node leads", || (2..4).all(is_leaderless).then_some(()));
    for (id, line) in [(4, first), (5, second)] {
        assert!([(); 2].iter().all(|()| run(&devnet, &line).contains(&format!("node {id}'s"))));
        devnet.start_node(id);
    }
    let line = "resume --lost 0,1 --lost-are-stopped --promote 4,5";
    let resume = || devnet.command(&Vec::from_iter(line.split(' '))).status().unwrap();
    eventually("they are promoted", || resume().success().then_some(()));
    // The new nodes listen there.
    assert_paid(&devnet, &[0, 1, 2, 3], 1);
    eventually("nothing is wrong", || devnet.problems().is_empty().then_some(()));
}
