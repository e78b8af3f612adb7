//! What a node cannot know, or a signature cannot say.

use std::time::SystemTime;

use alloy_primitives::{U64, hex};

use crate::*;

const PAYEE: Address = Address::repeat_byte(0x77);

#[test]
#[should_panic(expected = "known bug drill-payment-is-valid")]
fn a_payment_that_was_signed_for_a_drill_is_refused_by_the_live_ledger() {
    let (live, mut drill) = (Devnet::start(5, &[]), Devnet::unstarted());
    run(&live, "backup --to backup");
    let hosts = Vec::from_iter((0..5).map(|id| drill.host(id))).join(",");
    let mut restore = drill.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
    succeeds(
        restore
            .args(["--cache=64MiB", "--worker-threads=2", "--from"])
            .arg(live.scratch().join("backup")),
    );
    (0..5).for_each(|id| drill.start_node(id));
    drill.wait_until_serving(0);
    let raw = Wallet::new(0).pay(PAYEE, 1);
    drill.client(0).send_unrefused(&raw);
    let answer = eventually("the live ledger judges it", || {
        let sent = live
            .client(0)
            .try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(&raw)]));
        Some(sent).filter(|it| !it.as_ref().is_err_and(|it| it["code"] == 4 || it["code"] == 5))
    });
    assert!(answer.is_err(), "known bug drill-payment-is-valid: both have one chain id");
}

#[test]
#[should_panic(expected = "known bug old-folder-serves-metrics")]
fn a_folder_from_before_the_closing_shows_no_status_without_a_key() {
    let mut devnet = Devnet::start(5, &[]);
    run(&devnet, &format!("add-node --create-only --host {}", devnet.host(5)));
    run(&devnet, "set-access --closed");
    devnet.stop();
    devnet.start_node(5);
    let is_served = eventually("it answers", || {
        match devnet.client(5).try_call("forewarn_status", json!([])) {
            Ok(_) => Some(true),
            Err(error) => error["code"].as_i64().map(|_| false),
        }
    });
    assert!(!is_served, "known bug old-folder-serves-metrics");
}

#[test]
#[should_panic(expected = "known bug block-time-ahead")]
#[ignore = "needs libfaketime"]
fn block_time_follows_the_clocks_again_after_all_were_briefly_ahead() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.stop();
    (0..5).for_each(|id| devnet.shift_clock(id, 0));
    (0..5).for_each(|id| devnet.start_node(id));
    let client = devnet.client(0);
    let mut ahead_ms = |devnet: &Devnet| {
        devnet.wait_until_serving(0);
        let block = client.send_unrefused(&wallet.pay(PAYEE, 1))["blockNumber"].clone();
        let block = client.call("eth_getBlockByNumber", json!([block, false]));
        let time: U64 = serde_json::from_value(block["timestampMillis"].clone()).unwrap();
        time.to::<u64>()
            .saturating_sub(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64)
    };
    ahead_ms(&devnet);
    (0..5).for_each(|id| devnet.shift_clock(id, 3600));
    eventually("it is ahead", || (ahead_ms(&devnet) > 60_000).then_some(()));
    (0..5).for_each(|id| devnet.shift_clock(id, 0));
    devnet.await_alarm(0, "block-time-ahead");
    assert!(
        ahead_ms(&devnet) < 60_000,
        "known bug block-time-ahead: every near deadline has passed"
    );
}

#[test]
#[should_panic(expected = "known bug absent-node-takes-a-removed-key")]
fn a_node_that_missed_a_removal_refuses_the_key() {
    let mut devnet = Devnet::start(5, &[]);
    let key = run(&devnet, "add-client bank --role monitor");
    run(&devnet, "set-access --closed");
    let saved = devnet.node_dir(4).join("access");
    let knows_it = || std::fs::read(&saved).ok().filter(|it| it.windows(4).any(|it| it == b"bank"));
    eventually("it has saved the client", knows_it);
    devnet.end_node(4, harness::Signal::KILL);
    run(&devnet, "remove-client bank");
    devnet.stop();
    devnet.start_node(4);
    let client = harness::Client::new(format!("{}/{}", devnet.url(4), key.trim()));
    let is_served =
        eventually("it answers", || match client.try_call("forewarn_status", json!([])) {
            Ok(_) => Some(true),
            Err(error) => error["code"].as_i64().map(|_| false),
        });
    assert!(!is_served, "known bug absent-node-takes-a-removed-key");
}
