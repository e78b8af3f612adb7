//! Logs that are damaged or lost, on many nodes at once.

use super::*;

#[test]
fn logs_that_are_all_damaged_in_different_places_repair_each_other() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage(0..3, |id| [1, 5, 9][usize::from(id)]);
    cluster.run(0..5);
    cluster.check();

    cluster.pay(1);
    cluster.kill(0..5);
    cluster.damage(0..5, |id| 2 * usize::from(id));
    cluster.run(0..5);
    cluster.check();

    // In the records' headers, so that all that follows each is in doubt.
    cluster.pay(1);
    cluster.kill(0..5);
    cluster.damage_at(-16, 0..5, |id| 8 - 2 * usize::from(id));
    cluster.run(0..5);
    cluster.check();
    cluster.nodes.stop();
    (0..5).for_each(|id| drop(succeeds(&mut cluster.nodes.node_command(id, &["verify"]))));
}

#[test]
fn the_only_sound_copy_is_waited_for_through_restarts() {
    let mut cluster = Cluster::start(5);
    cluster.pay(10);
    cluster.kill(0..5);
    cluster.damage(0..4, |_| 3);
    cluster.damage([4], |_| 6);
    for _ in 0..2 {
        cluster.run(0..4);
        (0..4).for_each(|id| cluster.await_alarm(id, "no member that answers has a sound copy"));
        cluster.assert_stopped();
        cluster.kill(0..4);
    }
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn an_entry_with_no_sound_copy_stops_the_cluster_until_it_is_forced() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage(0..3, |_| 6);
    cluster.run(0..5);
    (0..3).for_each(|id| cluster.await_alarm(id, "no member that answers has a sound copy"));
    cluster.await_alarm(4, "the members [0, 1, 2] do not answer");
    cluster.assert_stopped();
    assert!(fails(&mut cluster.nodes.command(&["status"])).contains("no node leads"));

    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1,2"]));
    cluster.receipts.truncate(6);
    cluster.check();
    assert!(cluster.data(0).join("log/given-up-1/remains").is_dir());
}

#[test]
fn a_store_that_is_ahead_of_every_other_gets_its_log_back_in_a_cold_start() {
    let mut cluster = Cluster::start(5);
    cluster.pay(10);
    cluster.kill(0..5);
    cluster.flush_store(0);
    fs::remove_dir_all(cluster.data(0).join("log")).unwrap();
    cluster.run(0..5);
    cluster.check();
}

/// The marks are as a power cut can leave them, so nothing shows that the write had finished.
#[test]
fn a_last_write_that_is_unreadable_on_a_majority_stops_the_cluster() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    for id in 0..3 {
        let (dir, name) = (cluster.data(id).join("log"), "0000000000000001-0000000000000001.log");
        let mut bytes = fs::read(dir.join(name)).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(dir.join(name), bytes).unwrap();
        fs::remove_file(dir.join("committed")).unwrap();
    }
    for _ in 0..2 {
        cluster.kill(cluster.nodes.ids());
        cluster.run(0..5);
        cluster.await_alarm(4, "the members [0, 1, 2] have lost their disks or their last writes");
        cluster.assert_stopped();
    }
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1,2"]));
    cluster.check();
    assert!(!Log::record_file(&cluster.data(0).join("log")).exists());
}
