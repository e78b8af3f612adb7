//! Files that go missing under a running node.

use super::*;

#[test]
fn a_leader_copies_its_last_segment_its_store_and_its_genesis_again() {
    // A pass of the scrub may take days.
    let mut cluster = Cluster::start(|upkeep, _| {
        (upkeep.scrub_rate, upkeep.segment) = (ByteSize::kib(0), ByteSize::kib(1 << 10));
    });
    let id = cluster.devnet.leader();
    let data = cluster.data(id);
    for gone in [segments(&data).pop().unwrap(), data.join("store"), data.join("genesis")] {
        let starts = |cluster: &Cluster| cluster.log(id).matches("caught up").count();
        let before = starts(&cluster);
        fs::rename(&gone, cluster.devnet.scratch().join(gone.file_name().unwrap())).unwrap();
        eventually("it has recovered", || (starts(&cluster) > before).then_some(()));
        assert!(gone.exists());
        cluster.pay(1);
    }
    cluster.check(id);
}
