//! Calls whose keys are found and read together, on threads that all clients share.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use alloy_primitives::{Address, Bytes, U256, hex};
use forewarn_ledger::testing::{REGISTER, Wallet};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_error, quantity};
use crate::execute::word;

/// Deploys `code`, with its slots 1 to `slots` set to 1.
fn deploy(cluster: &Cluster, wallet: u64, slots: u8, code: &[u8]) -> Address {
    let mut wallet = Wallet::new(wallet);
    wallet.gas_limit = 1 << 24;
    let fill = [&[0x60, slots][..], &hex!("5b 6001 81 55 6001 90 03 80 6002 57")].concat();
    let copy = [&[0x60, code.len() as u8][..], &hex!("80 6018 5f 39 5f f3")].concat();
    cluster.commit([wallet.sign(None.into(), U256::ZERO, &[&fill, &copy, code].concat())]);
    wallet.address.create(0)
}

#[tokio::test]
async fn a_call_reads_a_guarded_list_together_and_leaves_it_for_the_next() {
    let cluster = Cluster::start(1).await;
    // Reads the slots 100 down to 1, and reverts at an empty one.
    let list =
        deploy(&cluster, 0, 100, &hex!("6064 5b 8054 600b57 5f5ffd 5b 60019003 80 600257 00"));
    cluster.ledger().store().flush().unwrap();
    let fills = || cluster.ledger().state().usage().disk_fills;
    let before = fills();
    assert_eq!(cluster.nodes[0].ask("eth_call", json!([{"to": list}])).await, "0x");
    // A run that waits for each key in turn leaves none in the cache.
    let read = fills() - before;
    assert!(read >= 100, "{read}");
}

#[tokio::test]
async fn costly_calls_do_not_keep_their_clients_cheap_one_waiting_for_a_thread() {
    const COSTLY: usize = 64;
    let cluster = Cluster::start(1).await;
    let (node, spin) = (&cluster.nodes[0], deploy(&cluster, 0, 1, &hex!("5b5f56")));
    let (ended, (first_end, first_ended)) = (AtomicUsize::new(0), tokio::sync::watch::channel(()));
    let costly = (0..COSTLY).map(async |_| {
        // Out of gas, of time or of patience.
        node.error("eth_call", json!([{"to": spin, "gas": quantity(20_000_000u32)}])).await;
        ended.fetch_add(1, Relaxed);
        first_end.send_replace(());
    });
    let cheap = async {
        first_ended.clone().changed().await.unwrap();
        assert_eq!(node.ask("eth_estimateGas", json!([{"to": Address::ZERO}])).await, "0x5208");
        ended.load(Relaxed)
    };
    let ended_before = tokio::join!(join_all(costly), cheap).1;
    assert!(ended_before < COSTLY / 2, "{ended_before}");
}

#[tokio::test]
async fn a_call_sees_one_block_while_others_are_applied_and_no_other_calls_overrides() {
    let cluster = Cluster::start(1).await;
    // Stores the number in slot 0, and in the slot of that number. With an argument, it returns the second by the first.
    let code = hex!("36 600c 57 43 5f 55 43 43 55 00 00 5b 5f 54 54 43 03 5f 52 6020 5f f3");
    let (node, clock) = (&cluster.nodes[0], deploy(&cluster, 0, 1, &code));
    let mut wallet = Wallet::new(1);
    let mut tick = || cluster.commit([wallet.sign(clock.into(), U256::ZERO, &[])]);
    tick();
    let is_done = AtomicBool::new(false);
    let ticks = async {
        for _ in 0..100 {
            tick();
            tokio::task::yield_now().await;
        }
        is_done.store(true, Relaxed);
    };
    let call = json!({"to": clock, "input": "0x01"});
    // It points to slot 1, which holds 1.
    let state = json!({clock.to_string(): {"stateDiff": {word(0).as_str().unwrap(): word(1)}}});
    let asks = (0..8).map(async |it| {
        while !is_done.load(Relaxed) {
            let overrides = if it % 2 == 0 { &Value::Null } else { &state };
            let behind = node.ask("eth_call", json!([call, "latest", overrides])).await;
            assert_eq!(behind == word(0), overrides.is_null(), "{behind}");
        }
    });
    tokio::join!(ticks, join_all(asks));
}

#[tokio::test]
async fn a_call_that_no_block_would_take_still_gets_every_key() {
    let cluster = Cluster::start(1).await;
    // Returns the sum of the slots 30 down to 1.
    let sum = deploy(&cluster, 0, 30, &hex!("5f601e5b8054820191506001900380600357505f5260205ff3"));
    cluster.ledger().store().flush().unwrap();
    let from_a_contract = json!([{"from": REGISTER, "to": sum}]);
    assert_eq!(cluster.nodes[0].ask("eth_call", from_a_contract).await, word(30));
}

#[tokio::test]
async fn a_long_precompile_gets_all_its_time() {
    let cluster = Cluster::start(1).await;
    let blake = |rounds: u32| {
        let input = Bytes::from([&rounds.to_be_bytes()[..], &[0; 209]].concat());
        json!([{"to": Address::with_last_byte(9), "input": input}])
    };
    let hash = cluster.nodes[0].ask("eth_call", blake(1_000_000)).await;
    assert_eq!(hash.as_str().unwrap().len(), 2 + 128);
    assert_error(&cluster.nodes[0].error("eth_call", blake(u32::MAX)).await, -32000, "out of gas");
}
