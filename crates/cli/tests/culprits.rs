//! Calls that are caught up in a withdrawal, on real nodes.

mod harness;

use std::time::{Duration, Instant};

use alloy_primitives::{Address, hex};
use harness::{Client, Devnet, Wallet, eventually, succeeds};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);
const OTHER: Address = Address::repeat_byte(0x78);
const TIMEOUT_MS: u64 = 30_000;

fn culprit() -> Vec<u8> {
    Wallet::new(0).pay(PAYEE, 1).into()
}

/// The node must give an error before the call's time is up.
#[track_caller]
fn assert_fails_in_time(client: &Client, raw: &[u8]) {
    let (raw, began) = (hex::encode_prefixed(raw), Instant::now());
    let answer = client.try_call("eth_sendRawTransactionSync", json!([raw, TIMEOUT_MS]));
    let error = answer.unwrap_err();
    assert!(began.elapsed() < Duration::from_millis(TIMEOUT_MS), "it timed out: {error}");
}

#[test]
fn a_call_that_waits_at_a_node_which_leaves_as_damaged_ends_then() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.invent(2, &[PAYEE]);
    devnet.start_node(2);
    devnet.wait_until_serving(2);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    let mut wallet = Wallet::new(1);
    let [first, second] = [(); 2].map(|()| wallet.pay(OTHER, 1));
    std::thread::scope(|scope| {
        // It waits for its earlier nonce, and is applied only after the node has left.
        let client = devnet.client(2);
        scope.spawn(move || assert_fails_in_time(&client, &second));
        // A call that times out before the new leader takes payments is dropped.
        let (client, wrong) =
            (devnet.client(2), json!([hex::encode_prefixed(culprit()), TIMEOUT_MS]));
        scope.spawn(move || client.try_call("eth_sendRawTransactionSync", wrong));
        eventually("it has left", || devnet.client(2).health_problem()?.find("is damaged"));
        devnet.client(0).send(&first);
    });
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use super::*;

    fn all_with(bug: &'static str) -> Devnet {
        let mut devnet = Devnet::start(5, &[]);
        devnet.stop();
        devnet.env.push(("FOREWARN_PLANTED_BUG", bug));
        (0..5).for_each(|id| devnet.start_node(id));
        (0..5).for_each(|id| devnet.wait_until_serving(id));
        devnet
    }

    fn logged(devnet: &Devnet, words: &str) -> usize {
        let log = |id| std::fs::read_to_string(devnet.node_dir(id).join("node.log")).unwrap();
        (0..5).map(|id| log(id).matches(words).count()).sum()
    }

    #[test]
    fn a_call_that_every_leader_gets_wrong_is_dropped_after_the_second() {
        let devnet = all_with("wrong-call");
        (0..5).for_each(|id| assert_fails_in_time(&devnet.client(id), &culprit()));
        assert_eq!(logged(&devnet, "two checkers have found"), 2);
        devnet.client(0).send_unrefused(&Wallet::new(0).pay(OTHER, 1));
    }

    #[test]
    fn a_call_that_ends_its_checkers_ends_only_two_and_is_dropped() {
        let devnet = all_with("fatal-check");
        let leader = devnet.leader();
        assert_fails_in_time(&devnet.client(leader), &culprit());
        let running = || (0..5).filter(|id| devnet.client(*id).role().is_some()).count();
        eventually("two have ended", || (running() <= 3).then_some(()));
        devnet.client(leader).send(&Wallet::new(0).pay(OTHER, 1));
        assert_eq!(logged(&devnet, "panicked"), 2);
    }
}
