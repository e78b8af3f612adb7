//! A forced start gives up only what no member can read.

use super::*;

/// Forces a start while node 2 cannot write, and then makes room there.
fn force_beside_a_full_disk(cluster: &mut Cluster, lost: &str, others: &[u8]) {
    cluster.run([2]);
    cluster.await_alarm(2, "no member that answers has a sound copy");
    cluster.set_full(2, true);
    cluster.run(others.iter().copied());
    others
        .iter()
        .for_each(|&id| drop(eventually("it answers", || cluster.nodes.client(id).role())));
    let force = || cluster.nodes.command(&["resume", "--lost", lost]);
    let mut first = force().stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    // The order comes ten times a second at most, and a node tries to mend four times a second.
    eventually("the order has stood for a while", || {
        let has_ended = first.try_wait().unwrap().is_some();
        (has_ended || cluster.said(3).matches("request=Force").count() >= 25).then_some(())
    });
    cluster.set_full(2, false);
    first.wait().unwrap();
    for id in cluster.nodes.ids() {
        assert!(!cluster.data(id).join("log/given-up-1").exists(), "node {id} gave entries up");
    }
    succeeds(&mut force());
    cluster.check();
}

#[test]
fn a_full_disk_is_no_reason_to_give_entries_up() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage([2], |_| 1);
    force_beside_a_full_disk(&mut cluster, "0,1", &[3, 4]);
}

#[test]
fn a_member_that_is_still_mending_is_waited_for() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    let [early, middle, late] = [2, 5, 8].map(|nth| cluster.index_of(0, nth));
    // Node 2 can vouch for its copy of the late entry only once it has stored the middle one.
    cluster.harm(1, &[early, late], |record| record[0] ^= 1);
    cluster.harm(2, &[middle], |record| record[0] ^= 1);
    force_beside_a_full_disk(&mut cluster, "0", &[1, 3, 4]);
}

#[test]
fn the_order_reaches_a_node_that_asks_for_it_while_the_rest_go_on() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    let id = cluster.nodes.follower();
    cluster.kill([id]);
    let (LogId { term, index: last }, mut writer) =
        (cluster.log(id).shape().last(), cluster.writer(id));
    for index in last + 1..=last + 3 {
        let entry = Entry { id: LogId { term: term + 100, index }, payload: Payload::Blank };
        writer.append(&[entry]).unwrap();
    }
    drop(writer);
    cluster.harm(id, &[last + 1], |record| record[disks::HEADER_BYTES] ^= 1);
    cluster.run([id]);
    cluster.await_alarm(id, &format!("forewarn resume --lost {id}"));
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", &id.to_string()]));
    assert!(cluster.data(id).join("log/given-up-1").is_dir());
    cluster.check();
}
