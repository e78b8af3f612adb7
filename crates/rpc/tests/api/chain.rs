//! Blocks, transactions, receipts, state and fees.

use alloy_consensus::proofs::{calculate_receipt_root, calculate_transaction_root};
use alloy_eips::eip2718::Encodable2718;
use alloy_primitives::{B256, TxKind, U256, hex};
use alloy_rlp::Encodable;
use alloy_rpc_types_eth::{Block, TransactionReceipt};
use forewarn_ledger::Options;
use forewarn_ledger::testing::{BALANCE, REGISTER, SPEC, TestChain, Wallet};
use forewarn_rpc::Limits;
use serde_json::{Value, from_value, json};

use crate::cluster::{Cluster, assert_error, hex, quantity};

#[tokio::test]
async fn a_client_can_check_a_block_against_its_hash_and_roots() {
    let cluster = Cluster::start(1).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let deploy = wallet.sign(TxKind::Create, U256::ZERO, &hex!("602a5f5360015ff3"));
    let failing = wallet.sign(TxKind::Create, U256::ZERO, &hex!("5f5ffd"));
    let payee = Wallet::new(1).address;
    let calls = [wallet.register(1, 2), wallet.pay(payee, 5), wallet.register(3, 4)];
    let committed = cluster.commit([deploy, failing].into_iter().chain(calls));

    let json = node.ask("eth_getBlockByNumber", json!(["0x1", true])).await;
    assert_eq!(json, node.ask("eth_getBlockByHash", json!([committed.hash, true])).await);
    assert_eq!(json["timestampMillis"], quantity(1000 * committed.header.timestamp));
    let block: Block = from_value(json.clone()).unwrap();
    assert_eq!(block.header.inner.hash_slow(), committed.hash);
    let size = block.header.size.unwrap();
    let block = block.into_consensus().map_transactions(|tx| tx.into_inner());
    assert_eq!(size, U256::from(block.length()));
    assert_eq!(calculate_transaction_root(&block.body.transactions), block.transactions_root);

    let receipts = node.ask("eth_getBlockReceipts", json!(["latest"])).await;
    for (index, tx) in block.body.transactions.iter().enumerate() {
        let (hash, listed) = (json!([tx.hash()]), &json["transactions"][index]);
        assert_eq!(node.ask("eth_getTransactionReceipt", hash.clone()).await, receipts[index]);
        assert_eq!(&node.ask("eth_getTransactionByHash", hash.clone()).await, listed);
        let place = json!(["0x1", quantity(index as u64)]);
        assert_eq!(&node.ask("eth_getTransactionByBlockNumberAndIndex", place).await, listed);
        assert_eq!(node.ask("eth_getRawTransactionByHash", hash).await, hex(tx.encoded_2718()));
    }
    assert_eq!(receipts[0]["contractAddress"], json!(wallet.address.create(0)));
    assert_eq!(receipts[1]["status"], "0x0");
    assert_eq!(receipts[3]["effectiveGasPrice"], quantity(SPEC.first_rules().base_fee + 1));
    assert_eq!(receipts[4]["logs"][0]["logIndex"], "0x1");
    let receipts: Vec<TransactionReceipt> = from_value(receipts).unwrap();
    let receipts: Vec<_> =
        receipts.into_iter().map(|r| r.into_primitives_receipt().inner).collect();
    assert_eq!(calculate_receipt_root(&receipts), block.receipts_root);
    assert_eq!(node.ask("eth_getCode", json!([wallet.address.create(0)])).await, "0x2a");
}

#[tokio::test]
async fn old_blocks_are_served_exactly_after_they_leave_memory() {
    let options = Options { blocks_bytes: 1, ..TestChain::OPTIONS };
    let cluster = Cluster::with_options(1, Limits::default(), options).await;
    let (node, mut wallet, payee) = (&cluster.nodes[0], Wallet::new(0), Wallet::new(1).address);
    let blocks: Vec<_> =
        (1..=300).map(|n| cluster.commit([wallet.pay(payee, 1), wallet.register(7, n)])).collect();
    for block in [&blocks[0], &blocks[20], &blocks[299]] {
        let number = block.number();
        for id in [quantity(number), json!(block.hash), json!({"blockHash": block.hash})] {
            let balance = node.ask("eth_getBalance", json!([payee, id])).await;
            assert_eq!(balance, quantity(BALANCE + u128::from(number)));
            let nonce = node.ask("eth_getTransactionCount", json!([wallet.address, id])).await;
            assert_eq!(nonce, quantity(2 * number));
            let word = node.ask("eth_getStorageAt", json!([REGISTER, "0x7", id])).await;
            assert_eq!(word, json!(B256::from(U256::from(number))));
            let slots = json!([{hex(REGISTER): ["0x7", "0x8"]}, id]);
            assert_eq!(
                node.ask("eth_getStorageValues", slots).await[hex(REGISTER)],
                json!([word, B256::ZERO])
            );
        }
        let receipt = node.ask("eth_getTransactionReceipt", json!([block.transactions[1].hash]));
        assert_eq!(receipt.await["blockHash"], json!(block.hash));
    }
    assert_eq!(node.ask("eth_getBalance", json!([payee, "earliest"])).await, quantity(BALANCE));
}

#[tokio::test]
async fn a_receipt_that_has_left_memory_is_the_same_from_its_block_and_from_the_cache() {
    let options = Options { blocks_bytes: 1, ..TestChain::OPTIONS };
    let cluster = Cluster::with_options(1, Limits::default(), options).await;
    let (node, mut wallet) = (&cluster.nodes[0], Wallet::new(0));
    let block = cluster.commit([1, 2, 3].map(|it| wallet.register(it, it)));
    let receipts = node.ask("eth_getBlockReceipts", json!([block.hash])).await;
    cluster.commit([wallet.register(0, 1)]);
    for index in [0, 2, 1, 0] {
        let hash = block.transactions[index].hash;
        assert_eq!(node.ask("eth_getTransactionReceipt", json!([hash])).await, receipts[index]);
        assert!(cluster.ledger().kept_receipt(hash).is_some());
    }
}

#[tokio::test]
async fn what_does_not_exist_is_null_but_its_state_is_an_error() {
    let cluster = Cluster::start(1).await;
    let (node, unknown) = (&cluster.nodes[0], B256::repeat_byte(9));
    for (method, params) in [
        ("eth_getBlockByNumber", json!(["0xffffffffffffffff", false])),
        ("eth_getBlockByHash", json!([unknown, false])),
        ("eth_getBlockReceipts", json!([unknown])),
        ("eth_getBlockTransactionCountByHash", json!([unknown])),
        ("eth_getTransactionByHash", json!([unknown])),
        ("eth_getTransactionReceipt", json!([unknown])),
        ("eth_getTransactionByBlockNumberAndIndex", json!(["0x0", "0x0"])),
    ] {
        assert_eq!(node.ask(method, params).await, Value::Null, "{method}");
    }
    for (id, words) in
        [(json!("0xffffff"), "header not found"), (json!(unknown), "header for hash not found")]
    {
        let error = node.error("eth_getBalance", json!([REGISTER, id])).await;
        assert_error(&error, -32000, words);
    }
}

#[tokio::test]
async fn fee_history_reports_the_fixed_base_fee_and_the_tips_paid() {
    let cluster = Cluster::start(1).await;
    let node = &cluster.nodes[0];
    cluster.commit([Wallet::new(0).register(1, 1)]);
    assert_eq!(node.ask("eth_gasPrice", json!([])).await, quantity(SPEC.first_rules().base_fee));
    for count in [json!("0x5"), json!(5)] {
        let history = node.ask("eth_feeHistory", json!([count, "latest", [0, 100]])).await;
        assert_eq!(history["oldestBlock"], "0x0");
        assert_eq!(history["baseFeePerGas"], json!(["0x7", "0x7", "0x7"]));
        assert_eq!(history["reward"], json!([["0x0", "0x0"], ["0x1", "0x1"]]));
    }
    let unsorted = node.error("eth_feeHistory", json!([1, "latest", [9, 1]])).await;
    assert_error(&unsorted, -32602, "percentile");
}
