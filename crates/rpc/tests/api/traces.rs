//! The tracers' options, and their results in geth's shapes.

use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, KECCAK256_EMPTY, Signature, U256, keccak256};
use forewarn_ledger::testing::{REGISTER, Wallet};
use serde_json::{Value, json};

use crate::cluster::{Cluster, Node, assert_error, hex};
use crate::execute::{PROBE, word};

const SPIN: &str = "0x5b5f56";

/// Traces a call with 600,000 gas to `code`.
async fn trace(node: &Node, code: &str, mut options: Value) -> Result<Value, Value> {
    options["stateOverrides"] = json!({PROBE.to_string(): {"code": code}});
    let params = json!([{"to": PROBE, "gas": "0x927c0"}, "latest", options]);
    node.try_ask("debug_traceCall", params).await
}

#[tokio::test]
async fn the_opcode_logger_shows_each_step_as_geth_does() {
    let cluster = Cluster::start(1).await;
    // Stores 7 in slot 0, clears it, reads it, writes a byte of memory, and pops too much.
    let (code, options) = ("0x60075f555f5f555f545f5350", json!({"EnableMemory": true}));
    let traced = trace(&cluster.nodes[0], code, options).await.unwrap();
    let (steps, zero) = (&traced["structLogs"], hex([0; 32]));
    let store = json!({
        "pc": 3, "op": "SSTORE", "gas": 578_995, "gasCost": 22_100, "depth": 1,
        "stack": ["0x7", "0x0"], "storage": {&zero: word(7)},
    });
    assert_eq!(steps[2], store);
    assert_eq!(
        (&steps[5]["refund"], &steps[7]["storage"]),
        (&json!(19_900), &json!({&zero: zero}))
    );
    assert_eq!((&steps[9]["memory"], &steps[10]["memory"]), (&Value::Null, &json!([zero])));
    assert_eq!(steps[10]["error"], "stack underflow (0 <=> 1)");
    assert_eq!((&traced["gas"], &traced["failed"]), (&json!(600_000), &json!(true)));
    assert_eq!(traced["returnValue"], "0x");
}

#[tokio::test]
async fn the_opcode_loggers_limit_is_in_bytes_and_the_transaction_runs_to_its_end() {
    let cluster = Cluster::start(1).await;
    let traced = trace(&cluster.nodes[0], SPIN, json!({"limit": 1_000})).await.unwrap();
    let sizes = traced["structLogs"].as_array().unwrap().iter().map(|step| step.to_string().len());
    let (total, last) = (sizes.clone().sum::<usize>(), sizes.clone().next_back().unwrap());
    assert!(total - last <= 1_000 && 1_000 < total, "{traced}");
    assert_eq!(traced["gas"], 600_000);
}

#[tokio::test]
async fn a_traces_timeout_stops_a_loop_that_reads_nothing() {
    let cluster = Cluster::start(1).await;
    let options = |timeout| json!({"tracer": "noopTracer", "timeout": timeout});
    let error = trace(&cluster.nodes[0], SPIN, options("50us")).await.unwrap_err();
    assert_error(&error, -32000, "execution timeout");
    assert_eq!(trace(&cluster.nodes[0], SPIN, options("1m0.5s")).await, Ok(json!({})));
}

#[tokio::test]
async fn a_call_may_be_traced_before_any_transaction_of_a_block() {
    let cluster = Cluster::start(1).await;
    let mut wallet = Wallet::new(0);
    cluster.commit([1, 2, 3].map(|value| wallet.register(0, value)));
    let (code, at) = ("0x5f545f5260205ff3", REGISTER.to_string());
    for (index, account, expected) in [
        (json!("0x0"), json!({"code": code}), 0),
        (json!("0x2"), json!({"code": code}), 2),
        (json!("0x2"), json!({"code": code, "state": {}}), 0),
        (json!(null), json!({"code": code}), 3),
    ] {
        let options = json!({"txIndex": index, "stateOverrides": {&at: account}});
        let traced =
            cluster.nodes[0].ask("debug_traceCall", json!([{"to": REGISTER}, "0x1", options]));
        assert_eq!(traced.await["returnValue"], word(expected));
    }
}

#[tokio::test]
async fn the_call_tracer_numbers_logs_as_receipts_do_and_records_no_more_than_is_asked() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let block = cluster.commit([1, 2].map(|value| wallet.register(0, value)));
    let config = |top| json!({"tracer": "callTracer", "tracerConfig": {"withLog": true, "onlyTopCall": top}});
    let traced =
        node.ask("debug_traceTransaction", json!([block.transactions[1].hash, config(false)]));
    assert_eq!(traced.await["logs"][0]["index"], "0x1");

    let calls_then_logs = format!("0x5f5f5f5f5f73{}5af15f5fa0", &hex(REGISTER)[2..]);
    for top in [false, true] {
        let traced = trace(node, &calls_then_logs, config(top)).await.unwrap();
        assert_eq!((&traced["logs"][0]["index"], traced["calls"].is_null()), (&json!("0x1"), top));
    }
    // Passes 64 KiB to an empty account, for as long as it has gas.
    let wide = "0x5b5f5f61ffff5f60ff5afa505f56";
    assert_error(&trace(node, wide, config(false)).await.unwrap_err(), -32000, "onlyTopCall");
    assert_eq!(trace(node, wide, config(true)).await.unwrap()["error"], "out of gas");
}

#[tokio::test]
async fn the_prestate_tracer_takes_each_of_geths_options() {
    let cluster = Cluster::start(1).await;
    let (code, probe, caller) = ("0x60075f55", hex(PROBE), hex(Address::ZERO));
    let traced = async |config| {
        let options = json!({"tracer": "prestateTracer", "tracerConfig": config});
        trace(&cluster.nodes[0], code, options).await.unwrap()
    };
    let (hash, zero) = (keccak256([0x60, 7, 0x5f, 0x55]), hex([0; 32]));
    let whole = json!({"balance": "0x0", "code": code, "codeHash": hash, "storage": {&zero: zero}});
    assert_eq!(traced(json!({})).await, json!({&probe: whole}));
    let bare = traced(json!({"disableCode": true, "disableStorage": true})).await;
    assert_eq!(bare, json!({&probe: {"balance": "0x0", "codeHash": hash}}));
    assert_eq!(traced(json!({"includeEmpty": true})).await[&caller], json!({"balance": "0x0"}));
    let diff = json!({
        "pre": {&probe: {"balance": "0x0", "code": code, "codeHash": hash}},
        "post": {&probe: {"storage": {&zero: word(7)}}, &caller: {"nonce": 1}},
    });
    assert_eq!(traced(json!({"diffMode": true})).await, diff);
}

#[tokio::test]
async fn a_cleared_delegation_shows_as_empty_code() {
    let cluster = Cluster::start(1).await;
    let clear = Authorization { chain_id: U256::ZERO, address: Address::ZERO, nonce: 0 };
    let clear = clear.into_signed(Signature::test_signature());
    let owner = hex(clear.recover_authority().unwrap());
    let options = json!({
        "tracer": "prestateTracer", "tracerConfig": {"diffMode": true},
        "stateOverrides": {&owner: {"code": format!("0xef0100{}", &hex(REGISTER)[2..])}},
    });
    let params = json!([{"to": PROBE, "authorizationList": [clear]}, "latest", options]);
    let traced = cluster.nodes[0].ask("debug_traceCall", params).await;
    assert_eq!(
        traced["post"][&owner],
        json!({"code": "0x", "codeHash": KECCAK256_EMPTY, "nonce": 1})
    );
}

#[tokio::test]
async fn a_call_that_fails_has_no_logs_in_its_trace() {
    let cluster = Cluster::start(1).await;
    for only_top in [false, true] {
        let config = json!({"withLog": true, "onlyTopCall": only_top});
        let options = json!({"tracer": "callTracer", "tracerConfig": config});
        // Each logs, and then stops, reverts, runs out of gas, or meets an invalid opcode.
        for (end, logs) in [("00", 1), ("5f5ffd", 0), ("5b600356", 0), ("fe", 0)] {
            let top = trace(&cluster.nodes[0], &format!("0x5f5fa0{end}"), options.clone()).await;
            let top = top.unwrap();
            assert_eq!(top["logs"].as_array().map_or(0, Vec::len), logs, "{top}");
        }
    }
}

#[tokio::test]
async fn a_log_of_the_top_call_keeps_its_index_after_an_equal_one_of_an_inner_call() {
    let cluster = Cluster::start(1).await;
    let options =
        json!({"tracer": "callTracer", "tracerConfig": {"withLog": true, "onlyTopCall": true}});
    // With no input it first calls itself with one byte. Either call then logs.
    let top = trace(&cluster.nodes[0], "0x36600e575f5f60015f5f305af1505b5f5fa000", options).await;
    assert_eq!(top.unwrap()["logs"][0]["index"], "0x1");
}

#[tokio::test]
async fn a_self_destruct_names_its_contract_and_its_heir_even_if_they_are_one() {
    let cluster = Cluster::start(1).await;
    let (doomed, other) = (Address::with_last_byte(0xd0), Address::with_last_byte(0xd1));
    for (code, heir) in [("0x30ff", doomed), ("0x60d1ff", other)] {
        let overrides = json!({
            doomed.to_string(): {"code": code, "balance": "0x64"},
            // Calls it twice.
            PROBE.to_string(): {"code": "0x5f5f5f5f5f60d05af15f5f5f5f5f60d05af1"},
        });
        let options = json!({"tracer": "callTracer", "stateOverrides": overrides});
        let ask =
            |to| cluster.nodes[0].ask("debug_traceCall", json!([{"to": to}, "latest", options]));
        let (direct, nested) = (ask(doomed).await, ask(PROBE).await);
        let left = if heir == doomed { "0x64" } else { "0x0" };
        for (call, value) in
            [(&direct, "0x64"), (&nested["calls"][0], "0x64"), (&nested["calls"][1], left)]
        {
            let frame = ["type", "from", "to", "value"].map(|field| &call["calls"][0][field]);
            assert_eq!(json!(frame), json!(["SELFDESTRUCT", doomed, heir, value]), "{call}");
        }
    }
}

#[tokio::test]
async fn a_call_and_its_trace_name_a_halt_in_geths_words() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    for (code, words) in [
        (SPIN, "out of gas"),
        ("0x630100000051", "out of gas"),
        ("0xfe", "invalid opcode: INVALID"),
        ("0x0c", "invalid opcode: opcode 0xc not defined"),
        ("0x50", "stack underflow (0 <=> 1)"),
        ("0x5f01", "stack underflow (1 <=> 2)"),
        ("0x5f82", "stack underflow (1 <=> 3)"),
        ("0x5f90", "stack underflow (1 <=> 2)"),
        ("0x5f1951", "gas uint64 overflow"),
        ("0x5b5f5f56", "stack limit reached 1024 (1023)"),
        ("0x5f56", "invalid jump destination"),
        ("0x60015f5f3e", "return data out of bounds"),
        ("0x620100005f5ff0", "max initcode size exceeded"),
    ] {
        let call =
            json!([{"to": PROBE, "gas": "0x927c0"}, "latest", {PROBE.to_string(): {"code": code}}]);
        let traced = trace(node, code, json!({"tracer": "callTracer"})).await.unwrap();
        assert_eq!([&node.error("eth_call", call).await["message"], &traced["error"]], [words; 2]);
    }
}

#[tokio::test]
async fn each_inner_frame_has_the_words_of_its_own_halt() {
    let cluster = Cluster::start(1).await;
    // Creates contracts that self-destruct, pop nothing and run 0x0c, with a precompile's call after each.
    let create = |init| format!("61{init}5f526002601e5ff05f5f5f5f60045afa");
    let code = format!("0x{}", ["5fff", "5000", "0c00"].map(create).concat());
    let options =
        json!({"tracer": "callTracer", "stateOverrides": {PROBE.to_string(): {"code": code}}});
    let top =
        cluster.nodes[0].ask("debug_traceCall", json!([{"to": PROBE}, "latest", options])).await;
    let errors = [0, 1, 2, 3, 4, 5].map(|at| top["calls"][at]["error"].as_str().unwrap_or(""));
    let halts = ["stack underflow (0 <=> 1)", "invalid opcode: opcode 0xc not defined"];
    assert_eq!(errors, ["", "", halts[0], "", halts[1], ""]);
}

#[tokio::test]
async fn a_precompile_fails_in_geths_words_in_a_call_and_in_any_frame_of_a_trace() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    let (zeros, ones) = (|bytes| "00".repeat(bytes), |bytes| "ff".repeat(bytes));
    let one = |bytes: usize| zeros(bytes - 1) + "01";
    let infinity = format!("c0{}", zeros(47));
    let its_hash = "010657f37554c781402a22917dee2f75def7ab966d7b770905398eba3c444014";
    let opening = [its_hash, &zeros(32), &one(32), &infinity, &infinity].concat();
    for (address, input, words) in [
        (5, zeros(30) + "0401", "one or more of base/exponent/modulus length exceeded 1024 bytes"),
        (6, one(32), "point is not on curve"),
        (7, ones(32), "invalid fp.Element encoding"),
        (8, one(1), "bad elliptic curve pairing size"),
        (9, one(1), "invalid input length"),
        (9, zeros(212) + "02", "invalid final flag"),
        (10, one(1), "invalid input length"),
        (10, zeros(192), "mismatched versioned hash"),
        (10, opening, "error verifying kzg proof"),
        (11, one(1), "invalid input length"),
        (11, one(256), "invalid point: not on curve"),
        (12, zeros(127) + "02" + &one(32), "g1 point is not on correct subgroup"),
        (13, one(512), "invalid point: not on curve"),
        (14, one(1), "invalid input length"),
        (15, one(1), "invalid input length"),
        (16, ones(64), "invalid field element top bytes"),
        (16, zeros(16) + &ones(48), "invalid fp.Element encoding"),
        (17, one(1), "invalid input length"),
    ] {
        let call = |to: String| json!({"to": to, "input": format!("0x{input}")});
        let direct = json!([call(format!("0x{address:040x}"))]);
        for method in ["eth_call", "eth_estimateGas"] {
            assert_eq!(node.error(method, direct.clone()).await["message"], words, "{address}");
        }
        // Passes its input on.
        let code = format!("0x365f5f375f5f365f60{address:02x}5afa");
        let options =
            json!({"tracer": "callTracer", "stateOverrides": {PROBE.to_string(): {"code": code}}});
        let traced = json!([call(PROBE.to_string()), "latest", options]);
        assert_eq!(node.ask("debug_traceCall", traced).await["calls"][0]["error"], words);
    }
}
