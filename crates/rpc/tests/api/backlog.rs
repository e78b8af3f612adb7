//! A node that is offered more calls than its threads can answer.

use std::cell::Cell;
use std::time::Duration;

use forewarn_ledger::testing::Wallet;
use forewarn_rpc::SubmitError;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::cluster::{Cluster, PATIENT, assert_error, call, eventually, hex};

#[tokio::test]
async fn it_refuses_lookups_and_payments_that_no_gateway_has_seen_until_it_has_caught_up() {
    let cluster = Cluster::start(1).await;
    cluster.script().verdict = Some(SubmitError::Duplicate);
    cluster.script().submit_time = Duration::from_micros(250);
    let (node, raw) = (&cluster.nodes[0], json!([hex(Wallet::new(0).register(1, 1))]));
    let batch =
        Value::from_iter((0..40).map(|id| call(id, "eth_sendRawTransactionSync", raw.clone())));
    let (taken, refused, is_read_refused) = (Cell::new(0), Cell::new(0), Cell::new(false));
    let flood = async |_| {
        while refused.get() == 0 || !is_read_refused.get() {
            for reply in node.exchange(&batch).await.as_array().unwrap() {
                if reply["error"]["code"] == 4 {
                    taken.set(taken.get() + 1);
                } else {
                    assert_error(&reply["error"], 5, "txpool is full");
                    refused.set(refused.get() + 1);
                }
            }
            node.ask("forewarn_status", json!([])).await;
        }
    };
    let read = async |_| {
        while !is_read_refused.get() {
            if let Err(error) = node.try_ask("eth_gasPrice", json!([])).await {
                assert_error(&error, -32005, "server busy");
                is_read_refused.set(true);
            }
        }
    };
    // A library would report a payment that was made as failed.
    let confirm = async |(method, params): (&str, Value)| {
        while refused.get() == 0 || !is_read_refused.get() {
            node.ask(method, params.clone()).await;
        }
    };
    let confirmations = [
        ("eth_chainId", json!([])),
        ("eth_blockNumber", json!([])),
        ("eth_getBlockByNumber", json!(["0x0", false])),
    ];
    let all = async {
        tokio::join!(
            join_all((0..200).map(flood)),
            join_all((0..8).map(read)),
            join_all(confirmations.map(confirm))
        )
    };
    timeout(PATIENT, all).await.unwrap();
    assert_eq!(cluster.script().submissions, taken.get());
    assert!(cluster.script().is_overrun);

    cluster.script().verdict = None;
    eventually(async || node.try_ask("eth_sendRawTransaction", raw.clone()).await.is_ok()).await;
    node.ask("eth_gasPrice", json!([])).await;
}
