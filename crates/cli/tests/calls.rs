//! Clients' calls on a real node, which confirms what they read and keeps it for the payment.

mod harness;

use alloy_primitives::{Address, B256, U256};
use harness::{Client, Devnet, Wallet, eventually};
use serde_json::{Value, json};

fn await_sums(node: &Client) {
    eventually("it has its sums", || {
        (node.metric("forewarn_witness_sums_ready") == 1.0).then_some(())
    });
}

/// The ether of `account`, as a contract sees it.
fn call_for_balance(node: &Client, account: Address) -> Result<Value, Value> {
    node.try_call("eth_call", json!([{"input": format!("0x73{account:x}315f5260205ff3")}]))
}

#[test]
fn a_payment_reads_nothing_that_its_fill_has_read_and_still_has_its_witnesses() {
    let devnet = Devnet::start(5, &[]);
    let (id, leader) = (devnet.follower(), devnet.client(devnet.leader()));
    let follower = devnet.client(id);
    [&leader, &follower].into_iter().for_each(await_sums);
    let heard = format!(r#"forewarn_witnesses_total{{follower="{id}",outcome="passed"}}"#);
    let heard = || leader.try_metric(&heard).unwrap_or(0.0);
    let reads = || follower.metric(r#"forewarn_cache_fills_total{source="disk"}"#);
    let mut payers =
        (0..31).map(|index| (Wallet::new(2 * index), Wallet::new(2 * index + 1).address));
    // On a busy machine a hint may come too late, or a payment long after its fill.
    let is_spared = payers.any(|(mut wallet, to)| {
        let unfilled = reads();
        follower.call(
            "eth_fillTransaction",
            json!([{"from": wallet.address, "to": to, "value": "0x1"}]),
        );
        let (filled, unheard) = (reads(), heard());
        assert!(filled >= unfilled + 2.0);
        follower.send(&wallet.pay(to, 1));
        reads() == filled && heard() >= unheard + 2.0
    });
    assert!(is_spared);
}

#[test]
fn a_call_gets_no_wrong_value_from_its_store_with_sums_or_without() {
    const FAULTY: u8 = 2;
    let (sound, spoilt) = (Wallet::new(0).address, Wallet::new(1).address);
    for has_sums in [true, false] {
        let mut devnet = Devnet::start(5, &[]);
        let spoil = if has_sums { Devnet::rot } else { Devnet::invent };
        spoil(&mut devnet, FAULTY, &[spoilt]);
        devnet.start_node(FAULTY);
        devnet.wait_until_serving(FAULTY);
        let node = devnet.client(FAULTY);
        has_sums.then(|| await_sums(&node));
        let right = json!(B256::from(U256::from(forewarn_ledger::testing::BALANCE)));
        assert_eq!(call_for_balance(&node, sound), Ok(right.clone()));
        call_for_balance(&node, spoilt).unwrap_err();
        devnet.await_repair(FAULTY, "store contradicts its log");
        assert_eq!(eventually("it answers", || call_for_balance(&node, spoilt).ok()), right);
    }
}
