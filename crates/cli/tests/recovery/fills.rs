//! No transaction is filled in twice within 10 s, whichever nodes restart.

use super::*;

const FILL: &str = "eth_fillTransaction";

#[test]
fn a_cluster_that_was_killed_fills_in_new_transactions_at_once_and_no_recent_one_again() {
    let mut cluster = Cluster::create(5);
    let runtime = cluster.nodes.scratch().display().to_string().leak();
    cluster.nodes.env.push(("RUNTIME_DIRECTORY", runtime));
    cluster.run(0..5);
    cluster.check();
    let from = cluster.wallet.address;
    let price = cluster.nodes.client(0).call("eth_gasPrice", json!([]));
    let fixed = |nonce: &str| json!([{"from": from, "to": from, "nonce": nonce, "gas": "0x5208", "gasPrice": price}]);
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
