//! `forewarn_transactionStatus`, long after the event.

use alloy_consensus::{SignableTransaction, TxEip7702, TxEnvelope};
use alloy_eips::eip2718::Encodable2718;
use alloy_eips::eip7702::Authorization;
use alloy_primitives::U256;
use forewarn_ledger::testing::{REGISTER, SPEC, Wallet};
use serde_json::json;

use crate::cluster::{Cluster, hex};

#[tokio::test]
async fn a_final_status_outlasts_later_blocks() {
    let cluster = Cluster::start(1).await;
    let [mut wallet, sponsor] = [0, 1].map(Wallet::new);
    let grant = Authorization { chain_id: U256::ZERO, address: REGISTER, nonce: 0 };
    let sponsored = TxEip7702 {
        chain_id: SPEC.chain_id,
        gas_limit: 100_000,
        max_fee_per_gas: 100,
        authorization_list: vec![
            grant.clone().into_signed(wallet.sign_hash(grant.signature_hash())),
        ],
        ..TxEip7702::default()
    };
    let signature = sponsor.sign_hash(sponsored.signature_hash());
    let used =
        cluster.commit([TxEnvelope::from(sponsored.into_signed(signature)).encoded_2718().into()]);
    let unsent = json!([hex(wallet.set_deadline(used.timestamp_ms).pay(REGISTER, 1))]);
    for _ in 0..10 {
        let status = cluster.nodes[0].ask("forewarn_transactionStatus", unsent.clone()).await;
        assert_eq!(status, json!({"status": "superseded", "by": null}));
        cluster.commit([]);
    }
    assert!(cluster.ledger().head().timestamp_ms > used.timestamp_ms);
}
