//! `forewarn pay`, against a stand-in for a node whose verdicts the test chooses.

mod harness;
#[path = "harness/stand_in.rs"]
mod stand_in;

use std::process::Output;
use std::sync::{Arc, Mutex};

use alloy_consensus::{Transaction, TxEnvelope};
use alloy_eips::Decodable2718;
use alloy_primitives::{Bytes, U256, keccak256};
use harness::forewarn;
use serde_json::{Value, json};

fn receipt(send: &Value) -> Value {
    let hash = keccak256(serde_json::from_value::<Bytes>(send["params"][0].clone()).unwrap());
    json!({"result": {"transactionHash": hash, "status": "0x1", "blockNumber": "0x1"}})
}

/// How it ended, and what it sent. Its first sends get `errors`, in which null is a lost reply, and a
/// list is a gateway's own.
fn pay(value: &str, errors: &[Value]) -> (Output, Vec<Bytes>) {
    let (sent, errors) = (Arc::new(Mutex::new(Vec::new())), errors.to_vec());
    let record = sent.clone();
    let address = stand_in::serve(move |request| match request["method"].as_str()? {
        "eth_sendRawTransactionSync" => {
            let mut sent = record.lock().unwrap();
            sent.push(serde_json::from_value(request["params"][0].clone()).unwrap());
            match errors.get(sent.len() - 1) {
                None => Some(receipt(request)),
                Some(Value::Null) => None,
                Some(own @ Value::Array(_)) => Some(own.clone()),
                Some(error) => Some(json!({"error": error})),
            }
        }
        "eth_getTransactionReceipt" => Some(json!({"result": null})),
        _ => Some(json!({"result": "0x1"})),
    });
    let payee = format!("0x{}", "11".repeat(20));
    let mut command = forewarn(["pay", "--rpc", &address, "--to", &payee]);
    let output = command.arg(format!("--value={value}")).output().unwrap();
    let sent = sent.lock().unwrap().clone();
    (output, sent)
}

#[test]
fn it_sends_the_same_bytes_until_they_have_a_verdict() {
    let error = |code, message| json!({"code": code, "message": message});
    let (unknown, busy) = (error(4, "timeout"), error(5, "did not take"));
    let used = error(-32000, "nonce too low: next nonce 2");
    let mut firsts = Vec::new();
    for (errors, sends, is_paid) in [
        (vec![], 1, true),
        (vec![unknown.clone(), busy.clone()], 3, true),
        (vec![Value::Null, error(-32000, "insufficient funds")], 3, true),
        (vec![busy], 1, false),
        (vec![unknown, used], 2, false),
    ] {
        let (output, sent) = pay("1", &errors);
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!((output.status.success(), sent.len()), (is_paid, sends), "{errors:?}: {said}");
        assert!(sent.iter().all(|raw| *raw == sent[0]));
        assert_eq!(said.contains("nothing was paid"), !is_paid, "{said}");
        assert_eq!(said.contains(&sent[0].to_string()), sends > 1, "{said}");
        assert!(!firsts.contains(&sent[0]), "two runs would share one receipt");
        firsts.push(sent[0].clone());
    }
}

#[test]
fn an_amount_is_read_exactly_or_refused() {
    let most = U256::MAX.to_string();
    let (huge, over) = (format!("{}ether", &most[..70]), format!("{most}0"));
    let refused = "1.000_000ether 1.0_1ether 1_000 1,5ether 1.2.3ether . ether -1 +1 0x10 1e18 1.5 \
                   0.0000000001gwei 1ether5 ١";
    for text in refused.split(' ').chain(["", "1 000", &huge, &over]) {
        let (output, sent) = pay(text, &[]);
        assert!(!output.status.success() && sent.is_empty(), "{text:?} was paid");
    }
    for (text, wei) in [
        ("0", "0"),
        ("007", "7"),
        ("1.0", "1"),
        (" 1.5 gwei ", "1500000000"),
        (".5ether", "500000000000000000"),
        ("2.ether", "2000000000000000000"),
        ("1.000000000000000001000ether", "1000000000000000001"),
        (&most, &most),
    ] {
        let raw = pay(text, &[]).1.pop().expect(text);
        assert_eq!(TxEnvelope::decode_2718_exact(&raw).unwrap().value().to_string(), wei, "{text}");
    }
}

#[test]
fn its_gas_is_estimated_at_the_price_that_it_pays() {
    let (asked, estimates) = std::sync::mpsc::channel();
    let address = stand_in::serve(move |request| match request["method"].as_str()? {
        "eth_sendRawTransactionSync" => Some(receipt(request)),
        method => {
            if method == "eth_estimateGas" {
                asked.send(request["params"][0]["maxFeePerGas"].clone()).unwrap();
            }
            Some(json!({"result": if method == "eth_gasPrice" { "0x7" } else { "0x1" }}))
        }
    });
    let payee = format!("0x{}", "11".repeat(20));
    harness::succeeds(&mut forewarn(["pay", "--rpc", &address, "--to", &payee, "--value", "1"]));
    assert_eq!(Vec::from_iter(estimates.try_iter()), ["0x7"]);
}

#[test]
fn an_address_with_a_wrong_checksum_is_neither_paid_nor_exported() {
    let node =
        stand_in::serve(|_| Some(json!({"error": {"code": -32602, "message": "it was asked"}})));
    for command in [["pay", "--value=1", "--to"], ["export", "--logs", "--address"]] {
        let mistyped = "0x70997970C51812dc3A010C7d01b50e0d17dc79C9";
        let error = harness::fails(forewarn(command).args([mistyped, "--rpc", &node]));
        assert!(error.contains("do not match its checksum"), "{error}");
    }
}

#[test]
fn a_gateways_own_answer_is_no_verdict() {
    let error =
        |code| json!({"jsonrpc": "2.0", "id": 1, "error": {"code": code, "message": "lost"}});
    for answer in [
        json!([502, {"message": "Bad Gateway"}]),
        json!([503, {"error": "Bad Gateway"}]),
        json!([200, {"error": {"code": 5, "message": "Bad Gateway"}}]),
        json!([502, error(-32000)]),
        json!([200, error(-32603)]),
        json!([503, error(503)]),
        json!([200, {"jsonrpc": "2.0", "id": 1}]),
        json!([200, {"jsonrpc": "2.0", "id": 1, "result": null}]),
    ] {
        let (output, sent) = pay("1", std::slice::from_ref(&answer));
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() && sent.len() == 2, "{answer}: {said}");
        assert_eq!(sent[0], sent[1]);
    }
}
