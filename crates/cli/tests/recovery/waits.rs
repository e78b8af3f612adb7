//! Within the tolerated faults, a node and its cluster come back by themselves.

use super::*;

#[test]
fn a_donor_that_fails_is_passed_over() {
    let mut cluster = Cluster::start(5);
    cluster.pay(10);
    cluster.kill(0..5);
    // The store that is furthest ahead is the first choice, and can make no checkpoint.
    cluster.flush_store(0);
    cluster.run([0, 2, 3]);
    [0, 2, 3].iter().for_each(|&id| cluster.await_alarm(id, "the members [1, 4] do not answer"));
    fs::write(cluster.data(0).join("offers"), "").unwrap();
    fs::remove_file(cluster.data(1).join("store/manifest")).unwrap();
    cluster.run([1]);
    cluster.await_alarm(1, "the members [4] do not answer");
    cluster.run([4]);
    cluster.check();
}

#[test]
fn a_lost_log_does_not_wait_for_a_removed_node() {
    let mut cluster = Cluster::start(6);
    succeeds(&mut cluster.nodes.command(&["remove-node", "5"]));
    cluster.kill([5]);
    cluster.pay(5);
    cluster.kill(0..5);
    cluster.flush_store(0);
    fs::remove_dir_all(cluster.data(0).join("log")).unwrap();
    // So that nothing but the log can let it vote.
    fs::remove_file(cluster.note(0)).unwrap();
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn an_old_log_that_ends_in_a_dead_entry_is_copied_again_under_a_newer_store() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    let id = (0..5).max_by_key(|&id| cluster.log(id).shape().last()).unwrap();
    let (last, log) = (cluster.log(id).shape().last(), cluster.data(id).join("log"));
    succeeds(Command::new("cp").arg("-a").args([&log, &cluster.saved(id)]));
    let dead = Entry { id: LogId { index: last.index + 1, ..last }, payload: Payload::Blank };
    Log::open(&cluster.saved(id), Disk::cached().unwrap()).unwrap().0.append(&[dead]).unwrap();
    cluster.run(0..5);
    for stopped in [vec![id], Vec::from_iter(0..5)] {
        cluster.check();
        cluster.pay(5);
        cluster.kill(stopped.clone());
        cluster.flush_store(id);
        fs::remove_dir_all(&log).unwrap();
        succeeds(Command::new("cp").arg("-a").args([&cluster.saved(id), &log]));
        cluster.run(stopped);
    }
    cluster.check();
}

#[test]
fn a_start_that_cannot_write_waits_for_room() {
    let mut cluster = Cluster::start(5);
    cluster.pay(5);
    let id = cluster.nodes.follower();
    cluster.kill([id]);
    cluster.damage([id], |_| 2);
    cluster.run_full(id);
    cluster.await_alarm(id, "cannot open the log");
    cluster.set_full(id, false);
    cluster.check();
}
