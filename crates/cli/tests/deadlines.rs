//! Signed deadlines and `forewarn_transactionStatus`, on a running cluster.

mod harness;

use alloy_consensus::{SignableTransaction, TxEip7702, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::{Address, B256, U256, hex};
use forewarn_ledger::testing::SPEC;
use forewarn_types::Moment;
use harness::{Client, Devnet, Signal, Wallet, eventually, succeeds};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(7);
const STATUS: &str = "forewarn_transactionStatus";

fn status(client: &Client, raw: &[u8]) -> Value {
    client.call(STATUS, json!([hex::encode_prefixed(raw)]))
}

fn send(client: &Client, raw: &[u8]) -> Result<Value, String> {
    let answer =
        client.try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(raw), 60_000]));
    answer.map_err(|error| format!("{} {}", error["code"], error["message"]))
}

#[track_caller]
fn assert_expired(client: &Client, raw: &[u8]) {
    let refusal = send(client, raw).unwrap_err();
    assert!(refusal.starts_with("-32000 \"transaction expired"), "{refusal}");
    assert_eq!(status(client, raw), json!({"status": "expired"}));
}

fn now_ms() -> u64 {
    Moment::now().wall_ms
}

#[test]
fn a_payment_is_applied_by_its_deadline_or_never_and_every_node_says_which() {
    let mut devnet = Devnet::start(5, &[]);
    let (node, mut wallet) = (devnet.client(devnet.follower()), Wallet::new(0));
    let late = wallet.clone().set_deadline(now_ms() - 1).pay(PAYEE, 1);
    assert_expired(&node, &late);

    // A busy machine may miss a deadline, and then the same nonce is signed again.
    let (deadline, rival, paid, receipt) = eventually("a payment is in time", || {
        let deadline = now_ms() + 2_500;
        let [rival, paid] = [2, 3].map(|wei| wallet.clone().set_deadline(deadline).pay(PAYEE, wei));
        send(&node, &paid).ok().map(|receipt| (deadline, rival, paid, receipt))
    });
    wallet.nonce += 1;
    let unsent = wallet.clone().set_deadline(deadline + 2_000).pay(PAYEE, 4);
    let patient = wallet.clone().set_deadline(u64::MAX).pay(PAYEE, 5);
    eventually("an idle chain passes a deadline", || {
        (status(&node, &unsent)["status"] != "pending").then_some(())
    });
    assert_eq!(node.send(&paid), receipt);
    assert_expired(&node, &unsent);
    assert_eq!(status(&node, &patient)["status"], "pending");
    assert_eq!(node.balance(PAYEE, &json!("pending")), U256::from(3));

    let finals = [
        (late, json!({"status": "expired"})),
        (rival, json!({"status": "superseded", "by": receipt["transactionHash"]})),
        (
            paid,
            json!({"status": "applied", "blockNumber": receipt["blockNumber"], "reverted": false}),
        ),
    ];
    let agrees = |client: &Client| {
        finals.iter().for_each(|(raw, fate)| assert_eq!(status(client, raw), *fate))
    };
    (0..5).for_each(|id| agrees(&devnet.client(id)));
    (1..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    agrees(&devnet.client(0));
    assert_eq!(status(&devnet.client(0), &patient)["status"], "unknown");
    succeeds(&mut devnet.node_command(1, &["replay"]));
}

#[test]
fn a_malformed_deadline_is_refused_and_further_keys_are_free() {
    let devnet = Devnet::start(5, &[]);
    let (node, time) = (devnet.client(devnet.follower()), B256::from(U256::from(u64::MAX)));
    let with = |entries: usize, keys: &[B256]| {
        let mut wallet = Wallet::new(0);
        wallet.set_deadline(0).access_list.0[0].storage_keys = keys.into();
        wallet.access_list.0 = vec![wallet.access_list[0].clone(); entries];
        wallet.pay(PAYEE, 1)
    };
    for raw in [with(1, &[]), with(2, &[time]), with(1, &[B256::right_padding_from(&[1])])] {
        assert!(send(&node, &raw).unwrap_err().contains("malformed deadline"));
        let error = node.try_call(STATUS, json!([hex::encode_prefixed(raw)])).unwrap_err();
        assert!(error.to_string().contains("malformed deadline"), "{error}");
    }
    assert!(node.try_call(STATUS, json!([time])).unwrap_err().to_string().contains("not its hash"));
    assert_eq!(node.send(&with(1, &[time, B256::ZERO]))["status"], "0x1");
}

#[test]
fn an_authorisation_supersedes_only_what_had_yet_to_expire() {
    let devnet = Devnet::start(5, &[]);
    let (node, wallet, sponsor) =
        (devnet.client(devnet.follower()), Wallet::new(0), Wallet::new(1));
    let authorization = Authorization { chain_id: U256::ZERO, address: PAYEE, nonce: 0 };
    let signature = wallet.sign_hash(authorization.signature_hash());
    let carrier = TxEip7702 {
        chain_id: SPEC.chain_id,
        gas_limit: 100_000,
        max_fee_per_gas: 100,
        authorization_list: vec![authorization.into_signed(signature)],
        ..TxEip7702::default()
    };
    let signature = sponsor.sign_hash(carrier.signature_hash());
    let number =
        node.send(&TxEnvelope::from(carrier.into_signed(signature)).encoded_2718())["blockNumber"]
            .take();
    let block = node.call("eth_getBlockByNumber", json!([number, false]));
    let used_ms: u64 =
        serde_json::from_value::<U256>(block["timestampMillis"].clone()).unwrap().to();
    eventually("a later block comes", || {
        (node.call("eth_blockNumber", json!([])) != number).then_some(())
    });
    for (deadline, fate) in
        [(used_ms - 1, "expired"), (used_ms, "superseded"), (u64::MAX, "superseded")]
    {
        assert_eq!(
            status(&node, &wallet.clone().set_deadline(deadline).pay(PAYEE, 1))["status"],
            fate
        );
    }
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_leader_that_ignores_a_deadline_is_caught_before_anybody_sees_its_block() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    devnet.env.push(("FOREWARN_PLANTED_BUG", "ignore-deadlines"));
    devnet.open(&[]);
    let (node, late) =
        (devnet.client(devnet.leader()), Wallet::new(0).set_deadline(1).pay(PAYEE, 1));
    let params = json!([hex::encode_prefixed(&late)]);
    assert!(node.try_call("eth_sendRawTransactionSync", params.clone()).is_err());
    eventually("the block is found wrong", || devnet.problems().contains("block").then_some(()));
    for id in 0..5 {
        let fate = devnet.client(id).try_call(STATUS, params.clone());
        assert!(fate.iter().all(|it| it["status"] == "expired"), "{fate:?}");
    }
}
