//! A disk that gives no error, and no answer.

use super::read_faults::ReadFaults;
use super::*;

/// Node 1 starts with that fault in its `data/`.
fn start_with(fault: impl Fn(&ReadFaults, &Path)) -> (Cluster, ReadFaults) {
    let mut cluster = Cluster::start(5);
    cluster.pay(2);
    cluster.kill(0..5);
    let faults = ReadFaults::new(&mut cluster.nodes);
    fault(&faults, &cluster.data(1));
    cluster.run(0..5);
    let alarm = eventually("it has the alarm", || {
        let status = cluster.nodes.client(1).try_call("forewarn_status", json!([])).ok()?;
        status["alarms"].as_array()?.iter().find(|it| it["code"] == "disk-hung").cloned()
    });
    assert!(alarm["detail"].as_str().unwrap().contains("resume --lost"), "{alarm}");
    cluster.assert_stopped();
    (cluster, faults)
}

#[test]
fn a_node_whose_disk_hangs_in_a_cold_start_has_an_alarm() {
    let (cluster, faults) = start_with(ReadFaults::freeze);
    faults.end();
    cluster.check();
}

#[test]
fn the_advice_of_a_node_whose_store_hangs_in_a_cold_start_brings_the_cluster_back() {
    let (mut cluster, _faults) =
        start_with(|faults, data| faults.hang(data.join("genesis").to_str().unwrap()));
    cluster.kill([1]);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost=1"]));
    cluster.check();
}
