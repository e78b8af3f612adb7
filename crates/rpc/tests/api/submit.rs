//! Sending transactions: EIP-7966's codes, and telling "refused" from "outcome unknown".

use std::sync::Arc;
use std::time::Duration;

use alloy_consensus::{SignableTransaction, TxEnvelope, TxLegacy};
use alloy_eips::Encodable2718;
use alloy_primitives::{Signature, keccak256};
use forewarn_ledger::testing::Wallet;
use forewarn_rpc::Limits;
use forewarn_rpc::SubmitError::{Duplicate, Refused, Unavailable, Undated, Unknown};
use forewarn_types::Refusal;
use serde_json::{Value, json};
use tokio::sync::Barrier;

use crate::cluster::{Cluster, Script, assert_error, call, hex};

const SYNC: &str = "eth_sendRawTransactionSync";

#[tokio::test]
async fn the_sync_call_takes_a_timeout_in_any_form_that_clients_send() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    for (timeout, expected_ms) in [
        (vec![json!(1500)], 1500),
        (vec![json!("0x5dc")], 1500),
        (vec![], 10_000),
        (vec![Value::Null], 10_000),
        (vec![json!(0)], 10_000),
        (vec![json!(u64::MAX)], 60_000),
        (vec![json!(2000.0)], 2000),
        (vec![json!(1e30)], 60_000),
        (vec![json!(-1)], 10_000),
        (vec![json!(1.5)], 10_000),
        (vec![json!("soon")], 10_000),
    ] {
        let raw = wallet.register(1, 1);
        let receipt = node.ask(SYNC, json!([vec![json!(hex(&raw))], timeout].concat())).await;
        assert_eq!(cluster.script().last_timeout, Some(Duration::from_millis(expected_ms)));
        assert_eq!(receipt, node.ask("eth_getTransactionReceipt", json!([keccak256(raw)])).await);
    }
}

#[tokio::test]
async fn each_verdict_has_its_code_wording_and_data() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let raw = wallet.register(1, 1);
    let (hash, sender) = (keccak256(&raw), wallet.address);
    let low = Refusal::NonceTooLow { sender, nonce: 0, expected: 16 };
    let high = Refusal::NonceTooHigh { sender, nonce: 20, expected: 16 };
    let poor = Refusal::Invalid("insufficient funds".into());
    for (verdict, words, code, sync_code, sync_data) in [
        (Duplicate, "duplicate: applied as 0x", 4, 4, json!(hash)),
        (Undated, "has just started", 4, 4, json!(hash)),
        (Refused(Refusal::TooLong), "takes too long", -32000, 5, json!(hash)),
        (Refused(Refusal::Stranded), "send that first", -32000, 5, json!(hash)),
        (Unknown, "may still be applied", 4, 4, json!(hash)),
        (Unavailable, "did not take", -32002, 5, json!(hash)),
        (Refused(Refusal::Overloaded), "retry", -32000, 5, json!(hash)),
        (Refused(high), "nonce too high", -32000, 6, json!("0x10")),
        (Refused(low), "nonce too low", -32000, -32000, Value::Null),
        (Refused(poor), "insufficient funds", -32000, -32000, Value::Null),
    ] {
        cluster.script().verdict = Some(verdict);
        assert_error(&node.error("eth_sendRawTransaction", json!([hex(&raw)])).await, code, words);
        let error = node.error(SYNC, json!([hex(&raw)])).await;
        assert_error(&error, sync_code, words);
        assert_eq!(error["data"], sync_data);
        // A library may have sent the bytes before, unknown to its caller.
        assert_eq!(error.to_string().contains("do not sign again"), sync_code != -32000, "{error}");
    }
}

#[tokio::test]
async fn what_is_not_hex_never_reaches_the_gateway() {
    let cluster = Cluster::start(1).await;
    for params in [json!([]), json!(["02f8"]), json!(["0x0"]), json!(["0xzz"]), json!([7])] {
        assert_error(&cluster.nodes[0].error(SYNC, params).await, -32602, "argument 0");
    }
    assert_eq!(cluster.script().last_timeout, None);
}

#[tokio::test]
async fn the_payments_of_a_batch_are_queued_in_order_and_wait_together() {
    let cluster = Cluster::start(1).await;
    let mut wallet = Wallet::new(0);
    cluster.script().barrier = Some(Arc::new(Barrier::new(200)));
    let batch: Vec<_> =
        (0..200).map(|id| call(id, SYNC, json!([hex(wallet.register(1, 1))]))).collect();
    let replies = cluster.nodes[0].exchange(json!(batch)).await;
    for id in 0..200 {
        assert_eq!(replies[id]["id"], id);
        assert_eq!(replies[id]["result"]["blockNumber"], format!("{:#x}", id + 1));
    }
}

#[tokio::test]
async fn a_fee_over_one_ether_is_refused_unless_the_cap_is_lifted() {
    let offering = |gas_price| {
        let tx = TxLegacy { gas_price, gas_limit: 100_000, ..TxLegacy::default() };
        json!([hex(TxEnvelope::from(tx.into_signed(Signature::test_signature())).encoded_2718())])
    };
    let (capped, one_ether) = (Cluster::start(1).await, 10u128.pow(13));
    let lifted = Cluster::with(1, Limits { fee_gwei_max: 0, ..Limits::default() }).await;
    for (cluster, price, words) in [
        (&capped, one_ether, "passed on"),
        (&capped, one_ether + 1, "exceeds the configured cap (1.00 ether)"),
        (&capped, 21 * one_ether, "tx fee (21.00 ether) exceeds"),
        (&capped, u128::MAX, "exceeds"),
        (&lifted, u128::MAX, "passed on"),
    ] {
        cluster.script().verdict = Some(Refused(Refusal::Invalid("passed on".into())));
        for method in [SYNC, "eth_sendRawTransaction"] {
            assert_error(&cluster.nodes[0].error(method, offering(price)).await, -32000, words);
        }
    }
    // It cannot tell whether a node with a higher cap has taken it.
    for script in [
        Script { recovering: true, ..Script::default() },
        Script { alarms: vec![forewarn_types::alarm!(Removed, "removed")], ..Script::default() },
        Script { leaderless: true, ..Script::default() },
    ] {
        *capped.script() = script;
        assert_error(&capped.nodes[0].error(SYNC, offering(u128::MAX)).await, 5, "did not take");
    }
}
