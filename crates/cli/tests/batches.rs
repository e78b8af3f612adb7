//! A batch whose first payment is refused before it reaches the gateway.

mod harness;

use alloy_primitives::{Address, U256, hex};
use harness::{Devnet, PATIENCE, Wallet, eventually};
use serde_json::{Value, json};

const NOT_TAKEN: i64 = 5;
const NONCE_GAP: i64 = 6;

#[test]
fn a_payment_does_not_wait_for_an_oversized_one_in_its_batch() {
    assert_eq!(
        second_code(&Devnet::start(5, &[]), 0),
        NOT_TAKEN,
        "it waited for the refused nonce"
    );
}

#[test]
fn nor_does_it_at_a_replica() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.add_replica(5);
    assert_eq!(second_code(&devnet, 5), NOT_TAKEN, "its source is not told");
}

fn second_code(devnet: &Devnet, id: u8) -> i64 {
    let mut wallet = Wallet::new(0);
    let oversized = wallet.sign(Address::ZERO.into(), U256::ZERO, &[0; 140_000]);
    let batch = [(0, oversized), (1, wallet.pay(Address::ZERO, 1))].map(|(id, raw)| {
        let (method, params) = ("eth_sendRawTransactionSync", [hex::encode_prefixed(raw)]);
        json!({"jsonrpc": "2.0", "id": id, "method": method, "params": params})
    });
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(PATIENCE));
    let agent = config.build().new_agent();
    eventually("the second is refused for its nonce", || {
        let mut response = agent.post(devnet.url(id)).send_json(&batch).ok()?;
        let replies: Vec<Value> = response.body_mut().read_json().ok()?;
        let [first, second] = [0, 1].map(|at| &replies[at]["error"]);
        // A node that is held up refuses both, for another reason.
        let is_for_its_nonce = first["code"] != NOT_TAKEN
            && (second["code"] == NONCE_GAP || second["message"].as_str()?.contains("same batch"));
        second["code"].as_i64().filter(|_| is_for_its_nonce)
    })
}
