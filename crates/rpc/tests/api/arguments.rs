//! Every argument is read as geth reads it, or refused with its cause.

use alloy_primitives::{Address, B256};
use forewarn_ledger::testing::{REGISTER, Wallet};
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_error, hex};
use crate::execute::{PROBE, word};

#[tokio::test]
async fn a_storage_key_is_hex_with_or_without_its_prefix() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    cluster.commit([0, 10, 16].map(|slot| wallet.register(slot, slot + 1)));
    for (key, value) in [("10", 17), ("0x10", 17), ("0X010", 17), ("a", 11), ("0x", 1), ("", 1)] {
        assert_eq!(
            node.ask("eth_getStorageAt", json!([REGISTER, key])).await,
            word(value),
            "{key}"
        );
    }
}

#[tokio::test]
async fn what_geth_refuses_or_would_not_understand_is_refused_with_its_cause() {
    let cluster = Cluster::start(1).await;
    let block = cluster.commit([Wallet::new(0).register(1, 1)]);
    let (hash, tx) = (block.hash, block.transactions[0].hash);
    let call = |call: Value| ("eth_call", json!([call]));
    let state = |at: Address, it: Value| ("eth_call", json!([{}, null, {at.to_string(): it}]));
    let header = |it: Value| ("eth_estimateGas", json!([{}, null, null, it]));
    let logs = |filter: Value| ("eth_getLogs", json!([filter]));
    let trace = |options: Value| ("debug_traceTransaction", json!([tx, options]));
    let both = json!({"diffMode": true, "includeEmpty": true});
    for ((method, params), words) in [
        (("eth_getStorageAt", json!([REGISTER, format!("0x{}", "0".repeat(65))])), "too long"),
        (("eth_getStorageAt", json!([REGISTER, "0b1z"])), "invalid hex in storage key"),
        (("eth_getStorageAt", json!([REGISTER, 10])), "want a string"),
        (("eth_getStorageValues", json!([{}])), "empty request"),
        (("eth_getBalance", json!([&hex(REGISTER)[2..]])), "without 0x prefix"),
        (("eth_getBalance", json!([REGISTER, "1"])), "without 0x prefix"),
        (("eth_getBalance", json!([REGISTER, "0x"])), "hex string \"0x\""),
        (
            ("eth_getBalance", json!([REGISTER, {"blockHash": hash, "blockNumber": "0x1"}])),
            "either",
        ),
        (("eth_getBlockByNumber", json!([hash, false])), "64 bits"),
        (("eth_getBlockByHash", json!(["0x1", false])), "length 1, want 64"),
        (("eth_getBlockTransactionCountByHash", json!(["latest"])), "0x prefix"),
        (("eth_getTransactionByBlockNumberAndIndex", json!(["0x1", "10"])), "argument 1"),
        (("eth_getUncleByBlockHashAndIndex", json!([hash])), "required argument 1"),
        (("eth_sendRawTransaction", json!(["0x0x02"])), "invalid hex"),
        (("web3_sha3", json!(["abcd"])), "without 0x prefix"),
        (("eth_newFilter", json!([{"fromBlock": "0x1", "toBlock": "earliest"}])), "block range"),
        (call(json!({"value": "100"})), "value: hex string without 0x prefix"),
        (call(json!({"value": 100})), "value: want a string"),
        (call(json!({"calldata": "0x01"})), "name it input"),
        (call(json!({"gas": "0x1", "GAS": "0x2"})), "gas is given twice"),
        (call(json!({"type": "0x3"})), "type not supported"),
        (call(json!({"maxFeePerBlobGas": "0x1"})), "no blobs"),
        (state(PROBE, json!({"storage": {}})), "unknown field \"storage\""),
        (state(Address::with_last_byte(1), json!({"code": "0x00"})), "is a precompile"),
        (header(json!({"beaconRoot": hash})), "beaconRoot is not supported"),
        (header(json!({"withdrawals": [{}]})), "withdrawals is not supported"),
        (header(json!({"difficulty": "0x1"})), "difficulty is not supported"),
        (header(json!({"baseFeePerGas": "0x10000000000000000"})), "64 bits"),
        (logs(json!({"blockHash": hash, "toBlock": "0x1"})), "cannot specify both"),
        (logs(json!({"topics": [null, null, null, null, null]})), "max topics"),
        (logs(json!({"addresses": [REGISTER]})), "unknown field"),
        (trace(json!({"tracer": "flatCallTracer"})), "unsupported"),
        (trace(json!({"tracer": "prestateTracer", "tracerConfig": both})), "cannot use diffMode"),
        (header(json!({"clock": "0x1"})), "unknown field \"clock\""),
        (trace(json!({"stateOverrides": {hex(PROBE): {}}})), "only debug_traceCall"),
        (trace(json!({"timeout": "5"})), "invalid duration"),
        (trace(json!({"overrides": {"pragueTime": 0}})), "own rules"),
    ] {
        assert_error(&cluster.nodes[0].error(method, params).await, -32602, words);
    }
    for (method, params, words) in [
        ("debug_traceBlockByNumber", json!(["0xffff"]), "block #65535 not found"),
        ("debug_traceCall", json!([{}, "0x1", {"txIndex": "0x1"}]), "index 1 out of range"),
        ("eth_getBalance", json!([REGISTER, B256::ZERO]), "header for hash not found"),
        ("eth_getFilterChanges", json!(["mine"]), "filter not found"),
    ] {
        assert_error(&cluster.nodes[0].error(method, params).await, -32000, words);
    }
}

#[tokio::test]
async fn the_fields_that_libraries_add_change_no_answer() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let tx = cluster.commit([Wallet::new(0).register(1, 1)]).transactions[0].hash;
    let entry = json!({"address": REGISTER, "storageKeys": [], "note": 1});
    let call = json!({
        "to": PROBE, "accessList": [entry], "chain": "mainnet", "hardfork": "london",
        "networkId": "0x539", "common": {"customChain": {"name": "ledger"}},
    });
    let block = json!({"blockNumber": "0x1", "note": 1});
    assert_eq!(node.ask("eth_estimateGas", json!([call, block])).await, "0x5b68");
    let plain = json!({"tracer": "prestateTracer", "tracerConfig": {"diffMode": true}});
    let mut padded = plain.clone();
    (padded["reexec"], padded["tracerConfig"]["onlyTopCall"]) = (json!(9), json!(false));
    let trace = async |options| node.ask("debug_traceTransaction", json!([tx, options])).await;
    assert_eq!(trace(padded).await, trace(plain).await);
}

#[tokio::test]
async fn the_genesis_is_traced_as_an_empty_block() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    assert_eq!(node.ask("debug_traceBlockByNumber", json!(["0x0"])).await, json!([]));
    let params = json!([{"to": PROBE}, "0x0", {"txIndex": "0x0", "tracer": "callTracer"}]);
    assert_eq!(node.ask("debug_traceCall", params).await["gasUsed"], "0x5208");
}

#[tokio::test]
async fn each_block_override_reaches_its_opcode_whatever_the_case_of_its_name() {
    let cluster = Cluster::start(1).await;
    let payer = Wallet::new(0).address;
    let nine = json!("0x9");
    for (name, value, opcode) in [
        ("number", &nine, "43"),
        ("Time", &nine, "42"),
        ("gaslimit", &nine, "45"),
        ("feeRecipient", &json!(Address::with_last_byte(9)), "41"),
        ("prevRandao", &word(9), "44"),
        ("baseFeePerGas", &nine, "48"),
        ("blobBaseFee", &nine, "4a"),
    ] {
        let call =
            json!({"From": payer, "TO": PROBE, "gasprice": "0x20", "type": "0x0", "nonce": null});
        let state = json!({PROBE.to_string(): {"code": format!("0x{opcode}5f5260205ff3")}});
        let params = json!([call, "latest", state, {name: value}]);
        assert_eq!(cluster.nodes[0].ask("eth_call", params).await, word(9), "{name}");
    }
    // The hash of a block that an override makes recent, but which does not exist.
    let state = json!({PROBE.to_string(): {"code": "0x6008405f5260205ff3"}});
    let params = json!([{"to": PROBE}, "latest", state, {"number": "0x9"}]);
    assert_eq!(cluster.nodes[0].ask("eth_call", params).await, word(0));
    let params = json!([{"from": payer, "gasPrice": "0x8"}, null, null, {"baseFeePerGas": "0x9"}]);
    assert_error(&cluster.nodes[0].error("eth_call", params).await, -32000, "baseFee: 9");
}

#[tokio::test]
async fn an_estimate_is_bounded_by_the_senders_funds_and_the_overridden_block() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let call = json!({"to": PROBE, "gas": "0x100000", "gasPrice": "0x10"});
    let just_enough = json!({Address::ZERO.to_string(): {"balance": "0x52080"}});
    assert_eq!(node.ask("eth_estimateGas", json!([call, null, just_enough])).await, "0x5208");
    let spin = json!({PROBE.to_string(): {"code": "0x5b5f56"}});
    let params = json!([{"to": PROBE}, null, spin, {"gasLimit": "0x10000"}]);
    assert_error(&node.error("eth_estimateGas", params).await, -32000, "allowance (65536)");
}

#[tokio::test]
async fn an_access_list_drops_a_given_entry_that_only_costs_gas() {
    let cluster = Cluster::start(1).await;
    let entry = |address| json!({"address": address, "storageKeys": [word(1)]});
    let call = json!([{"to": PROBE, "accessList": [entry(PROBE), entry(REGISTER)]}]);
    let listed = cluster.nodes[0].ask("eth_createAccessList", call).await;
    assert_eq!(listed["accessList"], json!([entry(REGISTER)]));
}

#[tokio::test]
async fn a_fee_historys_count_may_be_decimal_or_zero() {
    let cluster = Cluster::start(1).await;
    (0..20).for_each(|_| _ = cluster.commit([]));
    for (count, oldest) in
        [(json!("10"), "0xb"), (json!(10), "0xb"), (json!("0x10"), "0x5"), (json!(0), "0x0")]
    {
        let history = cluster.nodes[0].ask("eth_feeHistory", json!([count, "latest"])).await;
        assert_eq!(history["oldestBlock"], oldest);
    }
}
