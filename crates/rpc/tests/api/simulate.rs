//! `eth_simulateV1`.

use alloy_rpc_types_eth::Block;
use forewarn_cluster::{Command, RuleChange};
use forewarn_ledger::testing::{REGISTER, Wallet};
use forewarn_types::{DEADLINE_ADDRESS, Fork};
use serde_json::{Value, from_value, json};

use crate::cluster::{Cluster, assert_error, quantity};
use crate::execute::{PROBE, word};

fn block(code: &str, calls: Value) -> Value {
    json!({"stateOverrides": {PROBE.to_string(): {"code": code}}, "calls": calls})
}

#[tokio::test]
async fn simulated_calls_give_the_receipts_that_their_transactions_get() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    cluster.commit([wallet.register(1, 5), wallet.register(1, 0), wallet.pay(PROBE, 3)]);
    let real = node.ask("eth_getBlockByNumber", json!(["0x1", true])).await;
    let mut calls = real["transactions"].clone();
    calls.as_array_mut().unwrap().iter_mut().for_each(|call| call["gasPrice"] = Value::Null);
    let payload = json!({"blockStateCalls": [{"calls": calls}], "validation": true, "returnFullTransactions": true});
    let simulated = node.ask("eth_simulateV1", json!([payload, "0x0"])).await[0].take();
    for field in ["receiptsRoot", "logsBloom", "gasUsed", "parentHash", "number", "baseFeePerGas"] {
        assert_eq!(simulated[field], real[field], "{field}");
    }
    assert_eq!(simulated["transactions"][2]["from"], json!(wallet.address));
    let clearing = &simulated["calls"][1];
    assert_ne!(clearing["maxUsedGas"], clearing["gasUsed"]);
    assert_eq!(clearing["logs"][0]["logIndex"], "0x1");
    let Block { header, .. }: Block = from_value(simulated).unwrap();
    assert_eq!(header.inner.hash_slow(), header.hash);
}

#[tokio::test]
async fn later_blocks_see_earlier_ones_and_the_ledger_sees_none() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    // Returns its parent's hash.
    let first = block("0x60014303405f5260205ff3", json!([]));
    let last = json!({"blockOverrides": {"number": "0x4"}, "calls": [{"to": PROBE}]});
    let blocks = node.ask("eth_simulateV1", json!([{"blockStateCalls": [first, last]}])).await;
    assert_eq!(blocks[2]["number"], "0x3");
    assert_eq!(
        [&blocks[3]["calls"][0]["returnData"], &blocks[3]["parentHash"]],
        [&blocks[2]["hash"]; 2]
    );
    assert_eq!(node.ask("eth_getCode", json!([PROBE])).await, "0x");
}

#[tokio::test]
async fn every_type_of_call_has_a_transaction() {
    let cluster = Cluster::start(1).await;
    let authorization = json!({"chainId": "0x0", "address": PROBE, "nonce": "0x0", "yParity": "0x0", "r": "0x1", "s": "0x1"});
    for (call, kind) in [
        (json!({"gasPrice": "0x0"}), "0x0"),
        (json!({"gasPrice": "0x0", "accessList": []}), "0x1"),
        (json!({"nonce": "0x9", "authorizationList": []}), "0x2"),
        (json!({"to": PROBE, "authorizationList": [authorization]}), "0x4"),
        (json!({"to": PROBE, "gasPrice": "0x0", "authorizationList": [authorization]}), "0x4"),
    ] {
        let payload =
            json!([{"blockStateCalls": [{"calls": [call]}], "returnFullTransactions": true}]);
        assert_eq!(
            cluster.nodes[0].ask("eth_simulateV1", payload).await[0]["transactions"][0]["type"],
            kind
        );
    }
}

#[tokio::test]
async fn transfers_are_logged_in_order_unless_their_frame_fails() {
    let cluster = Cluster::start(1).await;
    let call =
        json!([{"from": Wallet::new(0).address, "to": PROBE, "value": "0x5", "gas": "0x30000"}]);
    // Logs, and pays 2 wei to 0xbb. Then it stops, reverts or halts.
    let blocks = ["00", "5f5ffd", "fe"]
        .map(|end| block(&format!("0x5f5fa05f5f5f5f600260bb5af1{end}"), call.clone()));
    let payload = json!([{"blockStateCalls": blocks, "traceTransfers": true}]);
    let blocks = cluster.nodes[0].ask("eth_simulateV1", payload).await;
    let [paid, reverted, halted] = [0, 1, 2].map(|at| &blocks[at]["calls"][0]);
    let data =
        Vec::from_iter(paid["logs"].as_array().unwrap().iter().map(|log| log["data"].clone()));
    assert_eq!(data, [word(5), json!("0x"), word(2)]);
    assert_eq!(paid["logs"][2]["topics"][2], word(0xbb));
    assert_eq!([&reverted["logs"], &halted["logs"]], [&json!([]); 2]);
    assert_error(&reverted["error"], 3, "execution reverted");
    assert_error(&halted["error"], -32015, "invalid opcode");
}

#[tokio::test]
async fn a_call_that_names_no_gas_and_halts_has_its_own_error() {
    let cluster = Cluster::start(1).await;
    let payload = json!([{"blockStateCalls": [block("0xfe", json!([{"to": PROBE}]))]}]);
    let blocks = cluster.nodes[0].ask("eth_simulateV1", payload).await;
    assert_error(&blocks[0]["calls"][0]["error"], -32015, "invalid opcode: INVALID");
}

#[tokio::test]
async fn what_cannot_be_a_chain_or_is_past_a_limit_has_its_own_code() {
    let cluster = Cluster::start(1).await;
    let mut wallet = Wallet::new(0);
    cluster.commit([wallet.register(1, 1)]);
    let with = |field: &str, value: Value| {
        let mut call = json!({"from": wallet.address, "to": REGISTER, "maxFeePerGas": "0x10"});
        call[field] = value;
        json!([{"calls": [call]}])
    };
    let burn = json!({"from": wallet.address, "to": PROBE, "maxFeePerGas": "0x10", "gas": quantity(15_000_000u64)});
    for (blocks, code, words) in [
        (json!([]), -32602, "empty input"),
        (with("nonce", json!("0x0")), -38010, "nonce too low"),
        (with("nonce", json!("0x2")), -38011, "nonce too high"),
        (with("maxFeePerGas", Value::Null), -38012, "base fee"),
        (with("gas", json!("0x1")), -38013, "intrinsic gas"),
        (with("from", json!(PROBE)), -38014, "insufficient funds"),
        (with("gas", quantity(u64::MAX)), -38015, "block gas limit"),
        (json!([{"blockOverrides": {"number": "0x1"}}]), -38020, "in order"),
        (json!([{"blockOverrides": {"time": "0x0"}}]), -38021, "in order"),
        (json!([{"blockOverrides": {"number": "0x102"}}]), -38026, "256 blocks"),
        (json!(vec![json!({}); 257]), -38026, "256 blocks"),
        (json!(vec![json!({"calls": vec![json!({}); 501]}); 2]), -38026, "1000 calls"),
        // It asks for more memory than any gas buys.
        (json!([block("0x63ffffffff51", json!(vec![burn; 4]))]), -38026, "call_gas_max"),
    ] {
        let payload = json!([{"blockStateCalls": blocks, "validation": true}]);
        assert_error(&cluster.nodes[0].error("eth_simulateV1", payload).await, code, words);
    }
}

#[tokio::test]
async fn calls_that_name_no_gas_and_abort_leave_gas_for_the_next() {
    let cluster = Cluster::start(1).await;
    let (node, wallet) = (&cluster.nodes[0], Wallet::new(0));
    let call = |to| json!({"from": wallet.address, "to": to, "maxFeePerGas": "0x10"});
    let calls = json!([call(PROBE), call(PROBE), call(PROBE), call(wallet.address)]);
    for validation in [false, true] {
        let payload = |code| json!([{"blockStateCalls": [block(code, calls.clone())], "validation": validation}]);
        let ran = node.ask("eth_simulateV1", payload("0xfe")).await[0]["calls"].take();
        assert_error(&ran[2]["error"], -32015, "invalid opcode");
        assert_eq!(ran[3]["status"], "0x1");
        // Work that is done before an abort still counts: this buys 19 million gas of memory.
        let error = node.error("eth_simulateV1", payload("0x6230000051fe")).await;
        assert_error(&error, -38026, "call_gas_max");
    }
}

#[tokio::test]
async fn a_call_in_a_later_block_has_the_rules_that_are_scheduled_for_its_time() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let at = cluster.commit([wallet.register(1, 1)]).header.timestamp + 100;
    let change = RuleChange {
        fork: Some(Fork::Osaka),
        base_fee: Some(0x20),
        block_gas_limit: Some(9_000_000),
        ..RuleChange::default()
    };
    cluster.order(Command::ChangeRules(change, Some(at * 1000), cluster.ledger().head_rules()));
    // Returns the block's gas limit.
    let state = json!({PROBE.to_string(): {"code": "0x455f5260205ff3"}});
    for (time, is_due) in [(at - 1, false), (at, true)] {
        let overrides = json!({"time": quantity(time)});
        let call = json!({"from": wallet.address, "to": PROBE, "maxFeePerGas": "0x10"});
        let blocks = json!([{"blockOverrides": overrides, "calls": [call]}]);
        let payload = json!([{"blockStateCalls": blocks, "validation": true}]);
        let ran = node.try_ask("eth_simulateV1", payload).await;
        assert_eq!(ran.err().map(|it| it["code"].clone()), is_due.then(|| json!(-38012)));

        cluster.script().time_ms = Some(time * 1000);
        let call = json!({"to": PROBE});
        for params in [json!([call, "latest", state, overrides]), json!([call, "pending", state])] {
            assert_eq!(node.ask("eth_call", params).await == word(9_000_000), is_due);
        }
    }
}

#[tokio::test]
async fn a_call_whose_gas_was_cut_gives_the_chains_outcome_or_an_error() {
    let cluster = Cluster::start(1).await;
    let call = |data| json!({"to": PROBE, "gas": quantity(16_000_000u64), "data": data});
    // With data, it burns all its gas.
    let simulate = |code: &str| {
        let code = format!("0x3615600b5763ffffffff515b{code}");
        let mut block = block(&code, json!([call("0x01"), call("0x01"), call("0x01"), call("0x")]));
        // It needs 8 million gas for its memory, and 2 million are left.
        block["stateOverrides"][format!("0x{:040x}", 0xbb)] = json!({"code": "0x6220000051"});
        block["blockOverrides"] = json!({"gasLimit": quantity(100_000_000u64)});
        cluster.nodes[0].try_ask("eth_simulateV1", json!([{"blockStateCalls": [block]}]))
    };
    // It catches that callee's failure, or returns its gas, or reverts after a look at it.
    for code in ["5f5f5f5f5f60bb5af1", "5a5f5260205ff3", "5a505f5ffd"] {
        assert_error(&simulate(code).await.unwrap_err(), -38026, "call_gas_max");
    }
    let sound = simulate("5f5f5f5f5f60cc5af1").await.unwrap();
    assert_eq!(sound[0]["calls"][3]["status"], "0x1");
}

#[tokio::test]
async fn validation_holds_a_call_to_its_deadline() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let next_ms = (cluster.commit([wallet.register(1, 1)]).header.timestamp + 1) * 1000;
    let simulate = |deadline_ms| {
        let list = json!([{"address": DEADLINE_ADDRESS, "storageKeys": [word(deadline_ms)]}]);
        let call = json!({"from": wallet.address, "to": PROBE, "maxFeePerGas": "0x10", "accessList": list});
        node.try_ask(
            "eth_simulateV1",
            json!([{"blockStateCalls": [{"calls": [call]}], "validation": true}]),
        )
    };
    assert_eq!(simulate(next_ms).await.unwrap()[0]["calls"][0]["status"], "0x1");
    assert_error(&simulate(next_ms - 1).await.unwrap_err(), -32000, "transaction expired");
    assert!(!simulate(next_ms - 1).await.unwrap_err().to_string().contains("never"));
}

#[tokio::test]
async fn a_call_that_names_no_fee_pays_none_and_sees_its_blocks_base_fee() {
    let cluster = Cluster::start(1).await;
    for (overrides, fee) in [(json!({"baseFeePerGas": "0xa"}), 10), (json!({}), 0)] {
        let mut block = block("0x485f5260205ff3", json!([{"to": PROBE}]));
        block["blockOverrides"] = overrides;
        let ran =
            cluster.nodes[0].ask("eth_simulateV1", json!([{"blockStateCalls": [block]}])).await;
        assert_eq!(ran[0]["baseFeePerGas"], quantity(fee));
        assert_eq!(ran[0]["calls"][0]["returnData"], word(fee));
    }
}
