//! Real nodes whose wall clocks are wrong. libfaketime shifts them, so `scripts/test` installs it
//! and runs the tests that are ignored here.

mod harness;

use std::time::SystemTime;

use alloy_primitives::{Address, U64, hex};
use harness::{Client, Devnet, Signal, Wallet, eventually, fails, succeeds};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(0x77);
const YEAR: i64 = 365 * 86_400;
/// The promise's "few seconds".
const ERROR_MS_MAX: u64 = 3000;

fn true_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

fn number(quantity: &Value) -> u64 {
    serde_json::from_value::<U64>(quantity.clone()).unwrap().to()
}

fn block(client: &Client, id: Value) -> Value {
    client.call("eth_getBlockByNumber", json!([id, false]))
}

fn alarm(devnet: &Devnet, id: u8) -> Option<String> {
    Some(devnet.client(id).try_call("forewarn_status", json!([])).ok()?["alarm"].as_str()?.into())
}

/// Five nodes whose clocks can be shifted.
fn cluster() -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    (0..5).for_each(|id| devnet.shift_clock(id, 0));
    start_all(&mut devnet);
    devnet
}

fn start_all(devnet: &mut Devnet) {
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
}

/// Pays, and returns the time of the payment's block.
fn pay(client: &Client, wallet: &mut Wallet) -> u64 {
    let receipt = client.send(&wallet.pay(PAYEE, 1));
    number(&block(client, receipt["blockNumber"].clone())["timestampMillis"])
}

#[track_caller]
fn pay_at_the_true_time(client: &Client, wallet: &mut Wallet) {
    let (before, time_ms, after) = (true_ms(), pay(client, wallet), true_ms());
    let allowed = before - ERROR_MS_MAX..after + ERROR_MS_MAX;
    assert!(allowed.contains(&time_ms), "{time_ms} is not in {allowed:?}");
}

#[test]
fn an_idle_chain_makes_an_empty_block_each_second_and_still_checks_out() {
    let mut devnet = Devnet::start(4, &[]);
    let client = devnet.client(devnet.follower());
    let started = true_ms() / 1000;
    let head = eventually("blocks come", || {
        Some(block(&client, json!("latest"))).filter(|it| number(&it["timestamp"]) >= started + 3)
    });
    assert_eq!(head["transactions"], json!([]));
    let parent = block(&client, json!(U64::from(number(&head["number"]) - 1)));
    assert!(number(&parent["timestamp"]) < number(&head["timestamp"]));
    devnet.stop();
    succeeds(&mut devnet.node_command(1, &["replay"]));
}

#[test]
#[ignore = "needs libfaketime"]
fn a_leader_whose_clock_steps_is_replaced_and_no_block_shows_it() {
    let (mut devnet, mut wallet) = (cluster(), Wallet::new(0));
    for seconds in [YEAR, -3600, 10] {
        let wrong = devnet.leader();
        let client = devnet.client(wrong);
        devnet.shift_clock(wrong, seconds);
        eventually("it raises an alarm", || {
            pay_at_the_true_time(&client, &mut wallet);
            alarm(&devnet, wrong).filter(|alarm| alarm.contains("clock"))
        });
        eventually("another leads", || (devnet.leader() != wrong).then_some(()));
        pay_at_the_true_time(&client, &mut wallet);
        devnet.shift_clock(wrong, 0);
        eventually("the alarm ends", || alarm(&devnet, wrong).is_none().then_some(()));
    }
}

#[test]
#[ignore = "needs libfaketime"]
fn a_cold_start_goes_on_with_a_minority_of_clocks_far_out() {
    let (mut devnet, mut wallet) = (cluster(), Wallet::new(0));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    // A dead battery gives 1970, before any certificate is valid.
    devnet.shift_clock(0, 86_400 - (true_ms() / 1000) as i64);
    devnet.shift_clock(1, YEAR);
    start_all(&mut devnet);
    pay_at_the_true_time(&devnet.client(0), &mut wallet);
    assert!(devnet.leader() > 1);
}

#[test]
#[ignore = "needs libfaketime"]
fn the_chain_waits_while_no_majority_of_all_members_agrees() {
    let (mut devnet, mut wallet) = (cluster(), Wallet::new(0));
    devnet.end_node(4, Signal::KILL);
    [0, 1].into_iter().for_each(|id| devnet.shift_clock(id, YEAR));
    (0..4).for_each(|id| drop(eventually("it raises an alarm", || alarm(&devnet, id))));
    let raw = hex::encode_prefixed(Wallet::new(1).pay(PAYEE, 1));
    assert!(devnet.client(2).try_call("eth_sendRawTransactionSync", json!([raw, 2000])).is_err());
    devnet.start_node(4);
    pay_at_the_true_time(&devnet.client(0), &mut wallet);
}

#[test]
#[ignore = "needs libfaketime"]
fn a_chain_that_is_ahead_holds_its_time_with_an_alarm_and_its_timers_run() {
    let (mut devnet, mut wallet) = (cluster(), Wallet::new(0));
    let client = devnet.client(0);
    (0..5).for_each(|id| devnet.shift_clock(id, YEAR));
    eventually("it is ahead", || (pay(&client, &mut wallet) > true_ms() + 60_000).then_some(()));
    (0..5).for_each(|id| devnet.shift_clock(id, 0));
    for id in 0..5 {
        eventually("it says so", || alarm(&devnet, id).filter(|it| it.contains("block time")));
    }
    assert_eq!(pay(&client, &mut wallet), pay(&client, &mut wallet));

    wallet.nonce += 1;
    let early = hex::encode_prefixed(wallet.pay(PAYEE, 1));
    eventually("an early nonce's hold ends", || {
        let error = client.try_call("eth_sendRawTransactionSync", json!([early])).unwrap_err();
        error["message"].as_str()?.contains("nonce too high").then_some(())
    });
}

#[test]
#[ignore = "needs libfaketime"]
fn no_node_is_taken_away_from_members_with_wrong_clocks() {
    let mut devnet = Devnet::start(5, &[]);
    for id in [2, 3] {
        devnet.end_node(id, Signal::TERM);
        devnet.shift_clock(id, 3600 * i64::from(id));
        devnet.start_node(id);
        devnet.wait_until_serving(id);
    }
    for command in ["restart", "remove-node"] {
        let error = fails(&mut devnet.command(&[command, "4"]));
        assert!(error.contains("[2, 3] have a nearly full disk or a wrong clock"), "{error}");
    }
    succeeds(&mut devnet.command(&["remove-node", "3"]));
    devnet.client(0).send(&Wallet::new(0).pay(PAYEE, 1));
}

/// Four sound nodes are a majority of seven, but not of eight.
#[test]
#[ignore = "needs libfaketime"]
fn of_two_newcomers_with_wrong_clocks_that_come_at_once_only_one_is_added() {
    let mut devnet = Devnet::start(6, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    let adds = [6, 7].map(|id| {
        let add = ["add-node", "--host", &devnet.host(id)];
        succeeds(devnet.command(&add).arg("--create-only"));
        devnet.shift_clock(id, -3600);
        devnet.start_node(id);
        eventually("it has copied", || {
            let status = devnet.client(id).try_call("forewarn_status", json!([])).ok()?;
            (status["term"] != 0).then_some(())
        });
        devnet.command(&add)
    });
    [4, 5].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    let adds = adds.map(|mut add| std::thread::spawn(move || add.output().unwrap()));
    let adds = adds.map(|add| add.join().unwrap());
    let refused = Vec::from_iter(adds.iter().filter(|it| !it.status.success()));
    assert_eq!(refused.len(), 1, "{adds:?}");
    let error = String::from_utf8_lossy(&refused[0].stderr);
    assert!(error.contains("has a nearly full disk or a wrong clock"), "{error}");
    devnet.client(1).send(&Wallet::new(0).pay(PAYEE, 1));
}

#[test]
#[ignore = "needs libfaketime"]
fn a_newcomer_with_a_wrong_clock_is_not_added_if_the_majority_would_need_it() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    [3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    let add = ["add-node", "--host", &devnet.host(5)];
    succeeds(devnet.command(&add).arg("--create-only"));
    devnet.shift_clock(5, -3600);
    devnet.start_node(5);
    let error = fails(&mut devnet.command(&add));
    assert!(error.contains("node 5 has a nearly full disk or a wrong clock"), "{error}");
    let mut wallet = Wallet::new(0);
    devnet.client(1).send(&wallet.pay(PAYEE, 1));

    devnet.shift_clock(5, 0);
    succeeds(&mut devnet.command(&add));
    devnet.client(1).send(&wallet.pay(PAYEE, 1));
}
