//! A leader that computes a wrong result, on real nodes: no client sees it, and the cluster goes on by itself.

mod harness;

use std::fs;
use std::time::Instant;

use alloy_primitives::{Address, U256};
use harness::{Devnet, Signal, Wallet, eventually, forewarn, succeeds};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);
const FAULTY: u8 = 2;
#[cfg(feature = "planted-bugs")]
const SOUND: [u8; 4] = [0, 1, 3, 4];

fn lead_with(devnet: &Devnet, id: u8) {
    devnet.wait_until_serving(id);
    succeeds(&mut devnet.command(&["move-leader", "--to", &id.to_string()]));
}

/// The payee has had only these balances, in any block on any of these nodes.
#[track_caller]
fn assert_history(devnet: &Devnet, ids: &[u8], expected: impl IntoIterator<Item = u64>) {
    let expected = Vec::from_iter(expected.into_iter().map(U256::from));
    for client in ids.iter().map(|id| devnet.client(*id)) {
        let has_all = || Some(client.balance(PAYEE, &json!("latest"))) >= expected.last().copied();
        eventually("it has the last payment", || has_all().then_some(()));
        let head = client.call("forewarn_status", json!([]))["head"].as_u64().unwrap();
        let at = |block| client.balance(PAYEE, &json!(format!("{block:#x}")));
        let mut balances = Vec::from_iter((0..=head).map(at));
        balances.dedup();
        assert_eq!(balances, expected);
    }
}

fn assert_replays(devnet: &mut Devnet) {
    devnet.stop();
    (0..5).for_each(|id| drop(succeeds(&mut devnet.node_command(id, &["replay"]))));
}

#[test]
fn a_leader_with_a_wrong_store_leaves_and_every_copy_of_the_chain_is_right() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.invent(FAULTY, &[PAYEE]);
    devnet.start_node(FAULTY);
    lead_with(&devnet, FAULTY);
    let backup = devnet.scratch().join("backup");
    succeeds(devnet.command(&["backup", "--node", "0"]).arg("--to").arg(&backup));
    // It meets the withdrawal only when it catches up.
    devnet.end_node(4, Signal::KILL);

    // Through another node it would come with a witness, and the leader would not read its own store.
    let (payment, began) = (wallet.pay(PAYEE, 1), Instant::now());
    std::thread::scope(|scope| {
        let raw = json!([alloy_primitives::hex::encode_prefixed(&payment)]);
        let faulty = devnet.client(FAULTY);
        let first = scope.spawn(move || faulty.try_call("eth_sendRawTransactionSync", raw));
        devnet.await_alarm(0, "block-withdrawn");
        let receipt = devnet.client(0).send(&Wallet::new(1).pay(Address::repeat_byte(0x78), 1));
        println!("paid again after {:?}: {}", began.elapsed(), receipt["blockNumber"]);
        if first.join().unwrap().is_err() {
            devnet.client(0).send(&payment);
        }
    });
    devnet.await_alarm(FAULTY, "state-damaged");
    assert_eq!(devnet.client(0).metric("forewarn_withdrawals_total"), 1.0);
    assert_eq!(devnet.client(0).metric("forewarn_programs_retired"), 0.0);

    devnet.end_node(FAULTY, Signal::TERM);
    fs::remove_dir_all(devnet.node_dir(FAULTY).join("data")).unwrap();
    // Its store is from before the withdrawal.
    devnet.end_node(3, Signal::KILL);
    [FAULTY, 3, 4].into_iter().for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    let last = devnet.client(FAULTY).send(&wallet.pay(PAYEE, 1));
    assert_history(&devnet, &devnet.ids(), 0..=2);

    succeeds(devnet.command(&["backup", "--node", "0"]).arg("--to").arg(&backup));
    let last: u64 = serde_json::from_value::<U256>(last["blockNumber"].clone()).unwrap().to();
    for block in 0..=last {
        let dir = devnet.scratch().join(format!("restored-{block}"));
        let mut restore = forewarn(["restore", "--lose-later-blocks", "--hosts", "a,b,c,d"]);
        succeeds(
            restore
                .arg(format!("--to-block={block}"))
                .arg("--from")
                .arg(&backup)
                .arg("--dir")
                .arg(&dir),
        );
        succeeds(forewarn(["replay", "--dir"]).arg(dir.join("node3")));
        fs::remove_dir_all(dir).unwrap();
    }
    assert_replays(&mut devnet);
}

#[test]
fn a_read_of_a_wrong_stored_value_fails_and_the_node_copies_a_peers_store() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.rot(FAULTY, &[PAYEE]);
    devnet.start_node(FAULTY);
    devnet.wait_until_serving(FAULTY);
    devnet.client(FAULTY).try_call("eth_getBalance", json!([PAYEE, "latest"])).unwrap_err();
    devnet.await_repair(FAULTY, "store contradicts its log");
    devnet.client(FAULTY).send(&Wallet::new(0).pay(PAYEE, 1));
    assert_history(&devnet, &devnet.ids(), 0..=1);
    assert_replays(&mut devnet);
}

#[test]
fn a_leader_whose_store_has_lost_a_payers_money_does_not_say_that_it_lacks_funds() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    devnet.rot(FAULTY, &[wallet.address]);
    devnet.start_node(FAULTY);
    lead_with(&devnet, FAULTY);
    let payment = wallet.pay(PAYEE, 1001);
    let raw = json!([alloy_primitives::hex::encode_prefixed(&payment)]);
    let answer = format!("{:?}", devnet.client(FAULTY).try_call("eth_sendRawTransactionSync", raw));
    assert!(!answer.contains("insufficient funds"), "{answer}");
    devnet.await_repair(FAULTY, "store contradicts its log");
    devnet.client(FAULTY).send_unrefused(&payment);
    assert_history(&devnet, &devnet.ids(), [0, 1001]);
}

/// Five nodes, led by one that has a planted bug.
#[cfg(feature = "planted-bugs")]
fn led_by_one_with(bug: &'static str, invented: &[Address]) -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    devnet.invent(FAULTY, invented);
    devnet.env.push(("FOREWARN_PLANTED_BUG", bug));
    devnet.start_node(FAULTY);
    devnet.env.pop();
    lead_with(&devnet, FAULTY);
    devnet
}

#[test]
#[cfg(feature = "planted-bugs")]
fn a_leader_whose_cache_is_stale_restarts_and_is_then_sound() {
    let (mut devnet, mut wallet) = (led_by_one_with("lost-cache-write", &[]), Wallet::new(0));
    // The leader goes by its own recent writes until a new term.
    devnet.client(FAULTY).send(&wallet.pay(PAYEE, 1));
    [0, FAULTY].into_iter().for_each(|id| lead_with(&devnet, id));
    devnet.client(0).send_unrefused(&wallet.pay(PAYEE, 1));
    SOUND.into_iter().for_each(|id| devnet.await_alarm(id, "block-withdrawn"));
    devnet.await_repair(FAULTY, "memory contradicts its store");
    lead_with(&devnet, FAULTY);
    devnet.client(FAULTY).send(&wallet.pay(PAYEE, 1));
    assert_history(&devnet, &devnet.ids(), 0..=3);
    assert_eq!(devnet.client(0).metric("forewarn_programs_retired"), 0.0);
    assert_replays(&mut devnet);
}

#[test]
#[cfg(feature = "planted-bugs")]
fn calls_that_are_in_withdrawn_blocks_are_each_applied_once_and_answered() {
    let mut devnet = led_by_one_with("flipped-bit", &[]);
    std::thread::scope(|scope| {
        for id in 0..5 {
            let (client, mut wallet) = (devnet.client(id), Wallet::new(id.into()));
            scope.spawn(move || {
                for _ in 0..100 {
                    let raw = json!([alloy_primitives::hex::encode_prefixed(wallet.pay(PAYEE, 1))]);
                    let receipt = client.call("eth_sendRawTransactionSync", raw);
                    assert_eq!(receipt["gasUsed"], "0x5208");
                }
            });
        }
    });
    SOUND.into_iter().for_each(|id| devnet.await_alarm(id, "block-withdrawn"));
    devnet.await_alarm(FAULTY, "made-wrong-block");
    assert_ne!(devnet.leader(), FAULTY);
    assert_eq!(devnet.client(0).balance(PAYEE, &json!("pending")), U256::from(500));
    assert_replays(&mut devnet);
}

#[test]
#[cfg(feature = "planted-bugs")]
fn a_block_that_does_not_decode_is_withdrawn() {
    let mut devnet = led_by_one_with("garbled-block", &[]);
    devnet.client(0).send_unrefused(&Wallet::new(0).pay(PAYEE, 1));
    devnet.await_alarm(FAULTY, "made-wrong-block");
    assert_history(&devnet, &devnet.ids(), 0..=1);
    assert_replays(&mut devnet);
}

#[test]
#[cfg(feature = "planted-bugs")]
fn after_a_forced_start_a_wrong_block_halts_the_cluster_until_an_operator_gives_it_up() {
    let (mut devnet, payment) =
        (led_by_one_with("no-withdrawal", &[PAYEE]), Wallet::new(0).pay(PAYEE, 1));
    let raw = json!([alloy_primitives::hex::encode_prefixed(&payment), 3000]);
    devnet.client(FAULTY).try_call("eth_sendRawTransactionSync", raw).unwrap_err();
    devnet.await_alarm(FAULTY, "checks-stalled");
    SOUND.into_iter().chain([FAULTY]).for_each(|id| devnet.end_node(id, Signal::KILL));
    [3, 4].into_iter().for_each(|id| fs::remove_dir_all(devnet.node_dir(id).join("data")).unwrap());
    SOUND.into_iter().for_each(|id| devnet.start_node(id));
    eventually("the start is forced", || {
        let mut resume = devnet.command(&["resume", "--lost", "2,3,4", "--lost-are-stopped"]);
        resume.output().unwrap();
        let status = devnet.client(0).try_call("forewarn_status", json!([])).ok()?;
        status["leader"].as_u64()
    });
    for id in SOUND {
        devnet.await_alarm(id, "halted");
        devnet.client(id).try_call("eth_getBalance", json!([PAYEE, "latest"])).unwrap_err();
    }
    succeeds(&mut devnet.command(&["clear-halt", "--emptied", "2"]));
    SOUND.into_iter().for_each(|id| devnet.wait_until_serving(id));
    devnet.client(0).send(&payment);
    assert_history(&devnet, &SOUND, 0..=1);
}

#[test]
#[cfg(feature = "planted-bugs")]
fn a_maker_that_was_down_when_its_block_was_withdrawn_examines_its_store_on_its_return() {
    let mut devnet = led_by_one_with("no-withdrawal", &[PAYEE]);
    let raw = json!([alloy_primitives::hex::encode_prefixed(Wallet::new(0).pay(PAYEE, 1)), 3000]);
    devnet.client(FAULTY).try_call("eth_sendRawTransactionSync", raw).unwrap_err();
    devnet.await_alarm(FAULTY, "checks-stalled");
    devnet.end_node(FAULTY, Signal::KILL);
    devnet.await_alarm(0, "block-withdrawn");
    assert!(devnet.problems().contains("node 2 computed a wrong result"));
    devnet.start_node(FAULTY);
    devnet.await_alarm(FAULTY, "state-damaged");
    assert_history(&devnet, &SOUND, [0]);
}
