//! Calls, estimates, access lists and traces.

use alloy_primitives::{Address, B256, U64, U256};
use alloy_sol_types::{Revert, SolError};
use forewarn_ledger::testing::{REGISTER, Wallet};
use serde_json::{Value, from_value, json};

use crate::cluster::{Cluster, Node, assert_error, eventually, hex};

pub const PROBE: Address = Address::repeat_byte(0xaa);

/// Runs `code` as the contract `PROBE`.
async fn probe(node: &Node, method: &str, code: &str, call: Value) -> Result<Value, Value> {
    let mut call = call;
    call["to"] = json!(PROBE);
    node.try_ask(method, json!([call, "latest", {PROBE.to_string(): {"code": code}}])).await
}

pub fn word(number: u64) -> Value {
    json!(B256::from(U256::from(number)))
}

#[tokio::test]
async fn a_call_sees_its_block_and_its_overrides_and_changes_nothing() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    cluster.commit([wallet.register(1, 10), wallet.register(2, 200)]);
    cluster.commit([wallet.register(1, 30)]);
    // Returns slot 1 + slot 2 + NUMBER.
    let code = "0x6001546002540143015f5260205ff3";
    let one = word(1).as_str().unwrap().to_owned();
    for (block, account, overrides, expected) in [
        ("0x1", json!({"code": code}), json!(null), 211),
        ("latest", json!({"code": code}), json!(null), 232),
        ("pending", json!({"code": code}), json!(null), 233),
        ("latest", json!({"code": code}), json!({"number": "0x64"}), 330),
        ("latest", json!({"code": code, "stateDiff": {&one: word(5)}}), json!(null), 207),
        ("latest", json!({"code": code, "state": {&one: word(5)}}), json!(null), 7),
    ] {
        let params = json!([{"to": REGISTER}, block, {REGISTER.to_string(): account}, overrides]);
        assert_eq!(node.ask("eth_call", params).await, word(expected));
    }
    assert_eq!(node.ask("eth_getStorageAt", json!([REGISTER, "0x1"])).await, word(30));
}

#[tokio::test]
async fn a_failed_call_says_why_in_geths_words() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let (revert_with_input, spin) = ("0x365f5f37365ffd", "0x5b5f56");
    let reason = hex(Revert::from("over the limit").abi_encode());
    for method in ["eth_call", "eth_estimateGas"] {
        let error = probe(node, method, revert_with_input, json!({"data": reason})).await;
        let expected =
            json!({"code": 3, "message": "execution reverted: over the limit", "data": reason});
        assert_eq!(error, Err(expected));
        for (call, code, words) in [
            (json!({"value": "0x1"}), -32000, "insufficient funds"),
            (json!({"gasPrice": "0x7"}), -32000, "insufficient funds"),
            (json!({"gasPrice": "0x1"}), -32000, "less than block base fee"),
            (json!({"gasPrice": "0x7", "maxFeePerGas": "0x7"}), -32602, "both gasPrice"),
            (json!({"chainId": "0x1"}), -32602, "chainId"),
            (json!({"data": "0x01", "input": "0x02"}), -32602, "not equal"),
        ] {
            assert_error(&probe(node, method, "0x00", call).await.unwrap_err(), code, words);
        }
    }
    let endless = json!({"gas": "0xffffffffffffffff"});
    let error = probe(node, "eth_call", spin, endless.clone()).await.unwrap_err();
    assert_error(&error, -32000, "out of gas");
    let error = probe(node, "eth_estimateGas", spin, endless).await.unwrap_err();
    assert_error(&error, -32000, "gas required exceeds allowance (16777216)");
}

#[tokio::test]
async fn a_sender_who_cannot_pay_for_the_gas_is_told_that_funds_are_short() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let call = json!({"to": PROBE, "data": hex([1; 68]), "maxFeePerGas": "0x10"});
    let with = |gas: u64| {
        let funds = json!({"balance": format!("{:#x}", 16 * gas)});
        json!([call, "latest", {hex([0; 20]): funds, hex(PROBE): {"code": "0x5b5f56"}}])
    };
    // For nothing, for a plain transfer, and for the data but not for its floor.
    for gas in [0, 21_000, 22_500] {
        for method in ["eth_call", "eth_estimateGas", "eth_createAccessList"] {
            assert_error(&node.error(method, with(gas)).await, -32000, "insufficient funds");
        }
    }
    assert_error(&node.error("eth_call", with(50_000)).await, -32000, "insufficient funds");
    let stingy = json!([{"to": PROBE, "data": "0x01", "gas": "0x5208"}]);
    assert_error(&node.error("eth_call", stingy).await, -32000, "intrinsic gas too low");
}

#[tokio::test]
async fn an_estimate_is_enough_and_not_much_more() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    assert_eq!(probe(node, "eth_estimateGas", "0x", json!({})).await.unwrap(), "0x5208");
    for (code, input) in [
        // Sets and clears a slot, for a refund.
        ("0x60015f555f5f55", 0),
        // Needs a million gas left, and uses none of it.
        ("0x5a620f424010600a57fe5b", 0),
        // Does nothing, but pays the calldata floor.
        ("0x00", 4_000),
    ] {
        let input = hex(vec![1; input]);
        let gas = probe(node, "eth_estimateGas", code, json!({"input": input})).await.unwrap();
        let gas: u64 = from_value::<U64>(gas).unwrap().to();
        let with = |gas: u64| {
            probe(node, "eth_call", code, json!({"input": input, "gas": U64::from(gas)}))
        };
        assert!(with(gas).await.is_ok(), "{code}");
        assert!(with(gas - gas / 8).await.is_err(), "{code}");
    }
}

#[tokio::test]
async fn an_estimate_runs_at_the_present_time_however_old_the_head() {
    let cluster = Cluster::start(1).await;
    // Fails unless TIMESTAMP is past 2020.
    let time_lock = "0x42635e0be10010600b57fe5b";
    assert!(probe(&cluster.nodes[0], "eth_call", time_lock, json!({})).await.is_err());
    assert!(probe(&cluster.nodes[0], "eth_estimateGas", time_lock, json!({})).await.is_ok());
}

#[tokio::test]
async fn an_access_list_names_the_slots_touched() {
    let cluster = Cluster::start(1).await;
    let listed = probe(&cluster.nodes[0], "eth_createAccessList", "0x6009545f5ffd", json!({}));
    let listed = listed.await.unwrap();
    assert_eq!(listed["accessList"], json!([{"address": PROBE, "storageKeys": [word(9)]}]));
    assert_eq!(listed["error"], "execution reverted");
}

#[tokio::test]
async fn a_trace_starts_from_the_state_just_before_its_transaction() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let block = cluster.commit([1, 2, 3].map(|value| wallet.register(5, value)));
    cluster.commit([wallet.register(5, 4)]);
    let traced = &block.transactions[1];
    let trace = |options| node.ask("debug_traceTransaction", json!([traced.hash, options]));

    let call = trace(json!({"tracer": "callTracer", "tracerConfig": {"withLog": true}})).await;
    assert_eq!(call["gasUsed"], json!(U64::from(traced.outcome.gas_used)));
    assert_eq!(call["logs"][0]["data"], word(2));
    let before = trace(json!({"tracer": "prestateTracer"})).await;
    assert_eq!(before[hex(REGISTER)]["storage"][word(5).as_str().unwrap()], word(1));
    assert_eq!(trace(Value::Null).await["structLogs"][0]["op"], "PUSH1");

    let all = node.ask("debug_traceBlockByNumber", json!(["0x1", {"tracer": "prestateTracer"}]));
    assert_eq!(all.await[1], json!({"txHash": traced.hash, "result": before}));

    let unknown = node.error("debug_traceTransaction", json!([B256::ZERO])).await;
    assert_error(&unknown, -32000, "transaction not found");
    let script = node.error("debug_traceTransaction", json!([traced.hash, {"tracer": "{}"}])).await;
    assert_eq!(script["code"], -32602);
}

#[tokio::test]
async fn a_trace_that_would_fill_memory_is_refused() {
    let cluster = Cluster::start(1).await;
    // Spins; and calls an empty account for ever with 64 KiB of input.
    for (code, tracer) in [("0x5b5f56", ""), ("0x5b5f5f61ffff5f60ff5afa505f56", "callTracer")] {
        let options =
            json!({"tracer": tracer, "stateOverrides": {PROBE.to_string(): {"code": code}}});
        let params = json!([{"to": PROBE}, "latest", options]);
        // A busy machine may give it so little of a core that its time ends first.
        eventually(async || {
            let error = cluster.nodes[0].error("debug_traceCall", params.clone()).await;
            let is_late = error.to_string().contains("timeout");
            assert_error(&error, -32000, if is_late { "aborted" } else { "exceeds" });
            !is_late
        })
        .await;
    }
}

#[tokio::test]
async fn an_estimate_at_a_price_leaves_its_sender_the_ether_that_the_call_spends() {
    let cluster = Cluster::start(1).await;
    // Each reverts if its account has under 2^20 wei. The second also stores the gas price.
    let (plain, priced) =
        ("0x63001000004710600b57005b5f5ffd", "0x3a5f5563001000004710600e57005b5f5ffd");
    for (code, gas, succeeds) in
        [(plain, 21_100, true), (priced, 100_000, true), (plain, 21_000, false)]
    {
        let balance = U64::from((1 << 20) + 7 * gas);
        let state = json!({PROBE.to_string(): {"code": code, "balance": balance}});
        let mut call = json!({"from": PROBE, "to": PROBE, "maxFeePerGas": "0x7"});
        let ask =
            |method, call: &Value| cluster.nodes[0].try_ask(method, json!([call, "latest", state]));
        match ask("eth_estimateGas", &call).await {
            Ok(gas) if succeeds => call["gas"] = gas,
            Err(error) if !succeeds => return assert_error(&error, 3, "reverted"),
            other => panic!("{code} with {gas}: {other:?}"),
        }
        assert_eq!(ask("eth_call", &call).await, Ok(json!("0x")));
    }
}

#[tokio::test]
async fn an_estimate_finds_the_few_limits_that_a_nearly_empty_account_can_afford() {
    let cluster = Cluster::start(1).await;
    // Each needs 2^20 wei in its account. The first stores the gas price, the second reverts at a price
    // of zero, and the third runs out of gas if it lacks the wei.
    for code in [
        "0x3a5f5563001000004710600e57005b5f5ffd",
        "0x3a156300100000471017600e57005b5f5ffd",
        "0x63001000004710600b57005b5f1951",
    ] {
        let ask = async |method, funded: u64, gas: Option<u64>| {
            let balance = U64::from((1 << 20) + 7 * funded);
            let state = json!({PROBE.to_string(): {"code": code, "balance": balance}});
            let gas = gas.map(U64::from);
            let call = json!({"from": PROBE, "to": PROBE, "maxFeePerGas": "0x9", "gas": gas});
            cluster.nodes[0].try_ask(method, json!([call, "latest", state])).await
        };
        let estimate = ask("eth_estimateGas", 44_000, None).await.expect(code);
        let mut least = serde_json::from_value::<U64>(estimate).unwrap().to::<u64>();
        assert_eq!(ask("eth_call", 44_000, Some(least)).await, Ok(json!("0x")));
        while ask("eth_call", 44_000, Some(least - 1)).await.is_ok() {
            least -= 1;
        }
        // Only one limit works, and then none.
        assert_eq!(
            ask("eth_estimateGas", least, None).await,
            Ok(json!(U64::from(least))),
            "{code}"
        );
        assert!(ask("eth_estimateGas", least - 1, None).await.is_err(), "{code}");
    }
}

#[tokio::test]
async fn only_an_estimate_for_the_next_block_allows_for_later_ones() {
    let cluster = Cluster::start(1).await;
    let time = 4_000_000_000;
    cluster.script().time_ms = Some(time * 1000);
    // Stores the time, which it has already.
    let state =
        json!({PROBE.to_string(): {"code": "0x425f55", "state": {hex([0; 32]): word(time)}}});
    let estimate = async |block, overrides| {
        let params = json!([{"to": PROBE}, block, state, overrides]);
        from_value::<U64>(cluster.nodes[0].ask("eth_estimateGas", params).await)
            .unwrap()
            .to::<u64>()
    };
    let (same, changed) = (21_000 + 2_200, 21_000 + 5_000);
    assert!(estimate("latest", json!(null)).await > changed);
    assert!((same..changed).contains(&estimate("latest", json!({"time": U64::from(time)})).await));
}
