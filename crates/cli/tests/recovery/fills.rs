//! No transaction is filled in twice within 10 s, whichever nodes restart.

use super::*;

const FILL: &str = "eth_fillTransaction";

/// By their nonces.
fn fixed_payments(cluster: &Cluster) -> impl Fn(&str) -> Value + use<> {
    let from = cluster.wallet.address;
    let price = cluster.nodes.client(0).call("eth_gasPrice", json!([]));
    move |nonce| json!([{"from": from, "to": from, "nonce": nonce, "gas": "0x5208", "gasPrice": price}])
}

#[test]
fn a_cluster_that_was_killed_fills_in_new_transactions_at_once_and_no_recent_one_again() {
    let mut cluster = Cluster::create(5);
    let runtime = cluster.nodes.scratch().display().to_string().leak();
    cluster.nodes.env.push(("RUNTIME_DIRECTORY", runtime));
    cluster.run(0..5);
    cluster.check();
    let fixed = fixed_payments(&cluster);
    let began = Instant::now();
    cluster.nodes.client(0).call(FILL, fixed("0x70"));
    for nonce in ["0x71", "0x72"] {
        cluster.kill(0..5);
        cluster.run(0..5);
        cluster.check();
        match cluster.nodes.client(1).try_call(FILL, fixed("0x70")) {
            Ok(_) => assert!(began.elapsed() >= Duration::from_secs(10), "it was filled in twice"),
            Err(error) => assert!(error.to_string().contains("an equal transaction"), "{error}"),
        }
        cluster.nodes.client(1).call(FILL, fixed(nonce));
    }
}

/// With no runtime folder, a kill is like a reboot.
#[test]
fn a_cluster_that_has_rebooted_fills_in_no_recent_transaction_again() {
    let mut cluster = Cluster::create(5);
    cluster.run(0..5);
    cluster.check();
    let payment = fixed_payments(&cluster)("0x70");
    let began = Instant::now();
    cluster.nodes.client(0).call(FILL, payment.clone());
    cluster.kill(0..5);
    cluster.run(0..5);
    eventually("it is filled in", || cluster.nodes.client(1).try_call(FILL, payment.clone()).ok());
    assert!(began.elapsed() >= Duration::from_secs(10), "it was filled in twice");
}

#[test]
fn a_restart_in_place_keeps_the_fills_with_no_runtime_folder() {
    let nodes = Devnet::start(5, &[]);
    let ring = || {
        let open = fs::read_dir(format!("/proc/{}/fd", nodes.pid(1).as_raw_nonzero())).unwrap();
        let is_ring =
            |it: &_| fs::read_link(it).is_ok_and(|it| it.to_string_lossy().contains("fills"));
        let rings = open.map(|it| it.unwrap().path()).filter(is_ring).flat_map(fs::read);
        std::collections::BTreeSet::from_iter(rings)
    };
    let from = Wallet::new(0).address;
    nodes.client(1).call(FILL, json!([{"from": from, "to": from}]));
    let before = ring();
    assert!(before.first().is_some_and(|ring| ring.len() > 32));
    succeeds(&mut nodes.command(&["restart", "1"]));
    assert_eq!(ring(), before);
}
