//! The index's pieces, on a running cluster.

use std::collections::BTreeMap;

use alloy_primitives::B256;

use super::*;

const PERIODS: u64 = 10;

/// Payments with 32 KB of noise each, so that eight fill a period. The nodes' caches differ, and so do
/// their segments, though any of those gives the smallest periods.
fn with_periods() -> (Cluster, Vec<(Vec<u8>, serde_json::Value)>) {
    let mut cluster = Cluster::start(|_, _| {});
    cluster.devnet.stop();
    for id in 0..5 {
        let folder = NodeFolder::new(cluster.devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        (config.cache, config.upkeep.segment) =
            (ByteSize::kib(256 << (2 * id)), ByteSize::kib(4 << id));
        folder.save_config(&config).unwrap();
    }
    cluster.devnet.open(&[]);
    let (client, mut wallet) = (cluster.devnet.client(cluster.devnet.leader()), Wallet::new(1));
    let mut noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it))).flatten();
    let sent = Vec::from_iter((0..8 * PERIODS + 4).map(|_| {
        let input = Vec::from_iter(noise.by_ref().take(32 << 10));
        let raw = wallet.sign(Address::repeat_byte(0x79).into(), U256::ONE, &input);
        (raw.to_vec(), client.send(&raw))
    }));
    // A start has the newest 256 blocks in memory, and would not ask the index about them.
    cluster.pay(260);
    (0..5).for_each(|id| drop(pieces(&cluster, id)));
    (cluster, sent)
}

/// Waits until it has them all.
fn pieces(cluster: &Cluster, id: u8) -> BTreeMap<u64, B256> {
    let digest = |period| Some((period, keccak256(fs::read(piece(cluster, id, period)).ok()?)));
    eventually("it has every piece", || (0..PERIODS).map(digest).collect())
}

fn piece(cluster: &Cluster, id: u8, period: u64) -> PathBuf {
    cluster.data(id).join(format!("index/periods/0000/{period:07}.piece"))
}

fn check_receipts(cluster: &Cluster, id: u8, sent: &[(Vec<u8>, serde_json::Value)]) {
    let client = cluster.devnet.client(id);
    let ask = |hash: B256| client.try_call("eth_getTransactionReceipt", json!([hash])).ok();
    for (raw, receipt) in sent {
        assert_eq!(eventually("it answers", || ask(keccak256(raw))), *receipt);
    }
    assert_eq!(eventually("it answers", || ask(B256::ZERO)), json!(null));
}

#[test]
fn all_nodes_make_the_same_pieces_and_so_does_one_that_is_emptied_and_has_other_settings() {
    let (mut cluster, sent) = with_periods();
    let (id, expected) = (cluster.devnet.follower(), pieces(&cluster, 0));
    (1..5).for_each(|id| assert_eq!(pieces(&cluster, id), expected));
    cluster.wipe(id);
    configure(&cluster.devnet, id, |upkeep| upkeep.segment = ByteSize::mib(256));
    cluster.devnet.start_node(id);
    assert_eq!(pieces(&cluster, id), expected);
    check_receipts(&cluster, id, &sent);
    cluster.check(id);
}

#[test]
fn a_deleted_and_a_damaged_piece_are_made_again_from_their_own_blocks_while_the_node_runs() {
    let (mut cluster, sent) = with_periods();
    let id = cluster.devnet.follower();
    let (expected, pid) = (pieces(&cluster, id), cluster.devnet.pid(id));
    fs::remove_file(piece(&cluster, id, 2)).unwrap();
    flip(&piece(&cluster, id, 6), 5000);
    eventually("both are back", || (pieces(&cluster, id) == expected).then_some(()));
    let remade = cluster.devnet.client(id).metric("forewarn_index_remade_blocks_total");
    let number = |at: usize| serde_json::from_value::<U256>(sent[at].1["blockNumber"].clone());
    // Idle blocks may come between the payments.
    let idle =
        (number(sent.len() - 1).unwrap() - number(0).unwrap()).to::<usize>() + 1 - sent.len();
    assert!((16..=16 + idle).contains(&(remade as usize)), "{remade}");
    assert_eq!(cluster.devnet.pid(id), pid);
    check_receipts(&cluster, id, &sent);
    cluster.check(id);
}

#[test]
fn while_a_piece_cannot_be_made_its_payments_get_an_error_and_never_null_or_nonce_too_low() {
    let (mut cluster, sent) = with_periods();
    let (id, faults) = (cluster.stop_follower(), ReadFaults::new(&mut cluster.devnet));
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);
    let client = cluster.devnet.client(id);
    // Its store is saved, so that its next start does not apply those blocks again.
    let mut backup = cluster.devnet.command(&["backup", "--node", &id.to_string()]);
    succeeds(backup.arg("--to").arg(cluster.devnet.scratch().join("backup")));
    cluster.devnet.end_node(id, Signal::KILL);
    fs::remove_file(piece(&cluster, id, 2)).unwrap();
    faults.forbid_writes(&cluster.data(id).join("index"));
    cluster.devnet.start_node(id);
    cluster.devnet.wait_until_serving(id);

    let receipt_of = |hash: B256| client.try_call("eth_getTransactionReceipt", json!([hash]));
    let is_refused = |(raw, receipt): &&(Vec<u8>, _)| match receipt_of(keccak256(raw)) {
        Ok(found) => (assert_eq!(found, *receipt), false).1,
        Err(error) => (assert!(error.to_string().contains("is being made"), "{error}"), true).1,
    };
    let refused = Vec::from_iter(sent.iter().filter(is_refused));
    assert_eq!(refused.len(), 8);
    let again = client
        .try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(&refused[0].0), 2000]));
    assert!(again.as_ref().is_err_and(|it| !it.to_string().contains("nonce")), "{again:?}");
    eventually("it raises an alarm", || {
        client.call("forewarn_status", json!([]))["alarms"].to_string().find("indexing-failing")
    });
    client.send(&Wallet::new(2).pay(Address::ZERO, 1));

    faults.end();
    check_receipts(&cluster, id, &sent);
    assert_eq!(client.send(&refused[1].0), refused[1].1);
    cluster.check(id);
}
