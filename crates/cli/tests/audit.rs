//! The audit on real nodes, one of which holds a balance that the chain never gave it.

mod harness;

use std::fs;

use alloy_primitives::{Address, U256, hex};
use harness::{Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);
const CORRUPT: u8 = 2;

/// Five nodes, led by `leader`. The corrupt one has `invented` accounts, and its checksums are right.
fn cluster(leader: u8, invented: &[Address]) -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    devnet.invent(CORRUPT, invented);
    if leader == CORRUPT {
        devnet.pass_unchecked(CORRUPT);
    }
    devnet.start_node(CORRUPT);
    devnet.wait_until_serving(CORRUPT);
    succeeds(&mut devnet.command(&["move-leader", "--to", &leader.to_string()]));
    for id in devnet.ids() {
        let led = || (status(&devnet, id)?["leader"] == leader).then_some(());
        eventually("every node knows its leader", led);
    }
    devnet
}

fn status(devnet: &Devnet, id: u8) -> Option<serde_json::Value> {
    devnet.client(id).role()?;
    Some(devnet.client(id).call("forewarn_status", json!([])))
}

fn alarm(devnet: &Devnet, id: u8) -> Option<String> {
    Some(status(devnet, id)?["alarm"].as_str()?.to_owned())
}

fn number(receipt: &serde_json::Value) -> u64 {
    serde_json::from_value::<U256>(receipt["blockNumber"].clone()).unwrap().to()
}

/// Returns the block at which every node has halted. An empty one may have been on its way.
fn await_halt(devnet: &Devnet) -> u64 {
    devnet.ids().into_iter().for_each(|id| drop(eventually("it halts", || alarm(devnet, id))));
    // Long enough for another, if the halt did not stop them.
    let heads = || {
        std::thread::sleep(std::time::Duration::from_millis(1200));
        devnet
            .ids()
            .into_iter()
            .map(|id| status(devnet, id)?["head"].as_u64())
            .collect::<Option<Vec<_>>>()
    };
    eventually("the chain stands", || {
        let heads = [heads()?, heads()?].concat();
        heads.iter().all(|head| *head == heads[0]).then_some(heads[0])
    })
}

/// The receipt's block claims that the payee held what its leader had invented.
#[track_caller]
fn assert_true_history(devnet: &Devnet, id: u8, receipt: &serde_json::Value) {
    let client = devnet.client(id);
    assert_eq!(client.balance(PAYEE, &json!("0x0")), U256::ZERO, "node {id}");
    let tracer = json!({"tracer": "prestateTracer", "tracerConfig": {"diffMode": true}});
    let trace = client.call("debug_traceBlockByNumber", json!([receipt["blockNumber"], tracer]));
    let after = &trace[0]["result"]["post"][hex::encode_prefixed(PAYEE)];
    assert_eq!(after["balance"], "0x1", "node {id}");
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_corrupt_leader_that_waits_for_no_check_halts_the_cluster_until_an_operator_clears_it() {
    let (mut devnet, mut wallet) = (cluster(CORRUPT, &[PAYEE]), Wallet::new(0));
    assert!(fails(&mut devnet.command(&["clear-halt"])).contains("not halted"));
    // Through another node it would come with a witness, and the leader would not read its own store.
    let wrong = devnet.client(CORRUPT).send(&wallet.pay(PAYEE, 1));
    let mut halted_at = None;
    let next = wallet.pay(Address::repeat_byte(0x78), 1);
    for restart in [false, true] {
        if restart {
            devnet.stop();
            devnet.open(&[]);
        }
        let halted_at = halted_at.get_or_insert_with(|| await_halt(&devnet));
        for id in devnet.ids() {
            let alarm = eventually("the node halts", || alarm(&devnet, id));
            assert!(alarm.contains("halted") && alarm.contains(&PAYEE.to_string()), "{alarm}");
            let client = devnet.client(id);
            let sent =
                client.try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(&next)]));
            assert!(sent.is_err());
            assert_eq!(client.call("eth_blockNumber", json!([])), format!("{halted_at:#x}"));
            assert_eq!(client.balance(PAYEE, &json!("0x0")), U256::ZERO, "node {id}");
        }
    }

    let backup = devnet.node_dir(0).with_file_name("backup");
    let mut back_up = devnet.command(&["backup", "--node", "0", "--to", backup.to_str().unwrap()]);
    // It must not look sound, and must still lead back to before the wrong block.
    succeeds(&mut back_up);
    let restore = |to_block: Option<u64>| {
        let mut command = forewarn(["restore", "--lose-later-blocks", "--hosts", "a,b,c,d"]);
        command.arg("--from").arg(&backup).arg("--dir").arg(backup.with_file_name("restored"));
        command.args(to_block.map(|block| format!("--to-block={block}")));
        command
    };
    for to_block in [None, Some(number(&wrong))] {
        assert!(fails(&mut restore(to_block)).contains("the audit found block"));
    }
    succeeds(&mut restore(Some(number(&wrong) - 1)));
    succeeds(forewarn(["replay", "--dir"]).arg(backup.with_file_name("restored").join("node3")));

    succeeds(&mut devnet.command(&["clear-halt"]));
    for id in devnet.ids() {
        eventually("the node resumes", || alarm(&devnet, id).is_none().then_some(()));
    }
    assert_eq!(devnet.client(0).send(&next)["status"], "0x1");

    // A block had a wrong old value. Rejoining and `verify` both compare the state with its root.
    devnet.end_node(CORRUPT, Signal::TERM);
    fs::remove_dir_all(devnet.node_dir(CORRUPT).join("data")).unwrap();
    devnet.start_node(CORRUPT);
    devnet.wait_until_serving(CORRUPT);
    assert_eq!(devnet.client(CORRUPT).balance(PAYEE, &json!("latest")), U256::from(1001));
    devnet.ids().into_iter().for_each(|id| assert_true_history(&devnet, id, &wrong));
    assert!(devnet.ids().into_iter().all(|id| alarm(&devnet, id).is_none()));
    devnet.stop();
    succeeds(&mut devnet.node_command(0, &["verify"]));
    let wrong = number(&wrong);
    let differs = format!("block {wrong} differs");
    assert!(fails(&mut devnet.node_command(0, &["replay"])).contains(&differs));
    succeeds(&mut devnet.node_command(0, &["replay", "--from", &(wrong + 1).to_string()]));
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_halt_is_not_cleared_while_a_node_with_another_state_runs() {
    let untouched = Address::repeat_byte(0x79);
    let (mut devnet, mut wallet) = (cluster(CORRUPT, &[PAYEE, untouched]), Wallet::new(0));
    devnet.client(CORRUPT).send(&wallet.pay(PAYEE, 1));
    await_halt(&devnet);
    assert!(fails(&mut devnet.command(&["clear-halt"])).contains("node 2 holds another state"));
    assert!(alarm(&devnet, CORRUPT).is_some());

    devnet.end_node(CORRUPT, Signal::TERM);
    succeeds(&mut devnet.command(&["clear-halt", "--emptied", "2"]));
    eventually("the node resumes", || alarm(&devnet, 0).is_none().then_some(()));
    let receipt = devnet.client(0).send(&wallet.pay(untouched, 1));
    assert_eq!(devnet.client(0).balance(untouched, &receipt["blockNumber"]), U256::from(1));
}

#[test]
fn a_corrupt_follower_whose_check_differs_repairs_itself() {
    let invented: Vec<_> = (0x80..=0xff).map(Address::repeat_byte).collect();
    let (devnet, mut wallet) = (cluster(0, &invented), Wallet::new(0));
    // The followers that keep up take turns at these.
    invented.iter().for_each(|payee| drop(devnet.client(0).send(&wallet.pay(*payee, 1))));
    let payee = invented[0];
    devnet.await_repair(CORRUPT, "store contradicts its log");
    assert_eq!(devnet.client(1).send(&wallet.pay(payee, 1))["status"], "0x1");
    for id in devnet.ids() {
        assert_eq!(devnet.client(id).metric("forewarn_withdrawals_total"), 0.0);
        assert_eq!(devnet.client(id).metric("forewarn_audit_alarm"), 0.0);
    }
    let balance = |payee| devnet.client(CORRUPT).balance(payee, &json!("pending"));
    assert_eq!(balance(payee), U256::from(2));
    invented[1..].iter().for_each(|payee| assert_eq!(balance(*payee), U256::ONE));
}

#[test]
fn the_leader_reports_blocks_as_checked_although_a_follower_is_down() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let client = devnet.client(devnet.leader());
    let checked = |block: u64| {
        let is_checked = || client.metric("forewarn_audit_checked_block") >= block as f64;
        eventually("the audit gets there", || is_checked().then_some(()));
    };
    let mut pay = || number(&client.send(&wallet.pay(PAYEE, 1)));
    checked(pay());
    devnet.end_node(devnet.follower(), Signal::KILL);
    checked((0..12).map(|_| pay()).max().unwrap());
    assert!(devnet.ids().into_iter().all(|id| alarm(&devnet, id).is_none()));
}
