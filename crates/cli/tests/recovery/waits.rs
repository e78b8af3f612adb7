//! Within the tolerated faults, a node and its cluster come back by themselves.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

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

/// Puts a stopped node's peer port behind a relay, which delays the connections that open while
/// `delay_ms` is set.
fn move_away(cluster: &Cluster, id: u8, delay_ms: Arc<AtomicU64>) {
    let folder = NodeFolder::new(cluster.nodes.node_dir(id));
    let mut config = folder.load_config().unwrap();
    let relay = TcpListener::bind(&config.listen.peers).unwrap();
    config.listen.peers = cluster.nodes.host(id + 10);
    folder.save_config(&config).unwrap();
    let carry = |mut from: TcpStream, mut to: TcpStream, delay| {
        let mut buffer = vec![0; 1 << 20];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            thread::sleep(delay);
            if to.write_all(&buffer[..count]).is_err() {
                break;
            }
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    thread::spawn(move || {
        for near in relay.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&config.listen.peers) else { continue };
            let delay = Duration::from_millis(delay_ms.load(Ordering::Relaxed));
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                to.set_nodelay(true).unwrap();
                thread::spawn(move || carry(from, to, delay));
            }
        }
    });
}

#[test]
fn distant_donors_are_asked_when_the_near_one_fails() {
    let mut cluster = Cluster::create(5);
    let delay_ms = Arc::new(AtomicU64::new(0));
    (0..3).for_each(|id| move_away(&cluster, id, delay_ms.clone()));
    cluster.run(0..5);
    cluster.check();
    cluster.pay(3);
    cluster.kill([4]);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    fs::write(cluster.data(3).join("offers"), "").unwrap();
    delay_ms.store(80, Ordering::Relaxed);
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
    put_back_a_log_with_dead_entries(1);
}

#[test]
fn an_old_log_whose_dead_end_reaches_the_store_is_copied_again() {
    put_back_a_log_with_dead_entries(500);
}

fn put_back_a_log_with_dead_entries(count: u64) {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    let id = (0..5).max_by_key(|&id| cluster.log(id).shape().last()).unwrap();
    let (last, log) = (cluster.log(id).shape().last(), cluster.data(id).join("log"));
    copy(&log, &cluster.saved(id));
    let dead = |n| Entry { id: LogId { index: last.index + n, ..last }, payload: Payload::NoOp };
    let dead = Vec::from_iter((1..=count).map(dead));
    Log::open(&cluster.saved(id), Disk::cached().unwrap()).unwrap().0.append(&dead).unwrap();
    cluster.run(0..5);
    for stopped in [vec![id], Vec::from_iter(0..5)] {
        cluster.check();
        cluster.pay(5);
        cluster.kill(stopped.clone());
        cluster.flush_store(id);
        fs::remove_dir_all(&log).unwrap();
        copy(&cluster.saved(id), &log);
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

#[test]
fn a_write_that_fails_leaves_nothing_for_the_next_run() {
    use rustix::process::{Resource, Rlimit, prlimit};
    let mut cluster = Cluster::start(5);
    let id = cluster.nodes.follower();
    let file = cluster.data(id).join("log/0000000000000001-0000000000000001.log");
    let length = || file.metadata().unwrap().len();
    let fail_halfway = || {
        let limit = length() + 1;
        let rlimit = Rlimit { current: Some(limit), maximum: None };
        prlimit(Some(cluster.nodes.pid(id)), Resource::Fsize, rlimit).unwrap();
        limit
    };
    let limit = fail_halfway();
    cluster.nodes.client(cluster.nodes.leader()).send(&cluster.wallet.pay(Address::ZERO, 1));
    cluster.await_alarm(id, "disk is full");
    // A write that had begun before the limit was set may have passed it.
    let limit = if length() > limit { fail_halfway() } else { limit };
    let is_cut = |_: &u32| {
        thread::sleep(std::time::Duration::from_millis(17));
        length() < limit
    };
    assert!((0..60).filter(is_cut).count() > 30, "the failed write stays in the file");
}

#[test]
fn a_cold_start_does_not_wait_for_room_on_a_disk_that_is_empty() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    cluster.run_full(0);
    cluster.run(1..5);
    (1..5).for_each(|id| cluster.nodes.wait_until_serving(id));
    cluster.set_full(0, false);
    cluster.check();
}

#[test]
fn a_cold_start_does_not_wait_for_room_on_one_disk() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill([0]);
    cluster.pay(1);
    cluster.kill(1..5);
    cluster.run([0]);
    cluster.await_alarm(0, "do not answer");
    cluster.set_full(0, true);
    cluster.run(1..5);
    (1..5).for_each(|id| cluster.nodes.wait_until_serving(id));
    cluster.set_full(0, false);
    cluster.check();
}

#[test]
fn a_cold_start_does_not_wait_while_a_node_with_a_whole_log_copies_a_store() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill([0]);
    cluster.pay(1);
    cluster.kill(1..5);
    fs::remove_file(cluster.data(0).join("store/manifest")).unwrap();
    // No copy can be finished while this is in the way.
    fs::write(cluster.data(0).join("rejoin"), "").unwrap();
    cluster.run(0..5);
    (1..5).for_each(|id| cluster.nodes.wait_until_serving(id));
    fs::remove_file(cluster.data(0).join("rejoin")).unwrap();
    cluster.check();
}

#[test]
fn a_cold_start_takes_the_last_blocks_from_a_node_that_copies_a_store() {
    let mut cluster = Cluster::start(5);
    (0..2).for_each(|id| cluster.save(id));
    cluster.kill(3..5);
    cluster.pay(5);
    cluster.kill(0..3);
    (0..2).for_each(|id| cluster.roll_back(id));
    fs::write(cluster.note(2), "").unwrap();
    fs::remove_file(cluster.data(2).join("store/manifest")).unwrap();
    fs::write(cluster.data(2).join("rejoin"), "").unwrap();
    cluster.run(0..5);
    [0, 1, 3, 4].iter().for_each(|&id| cluster.nodes.wait_until_serving(id));
    fs::remove_file(cluster.data(2).join("rejoin")).unwrap();
    cluster.check();
}

#[test]
fn damage_at_the_stores_position_is_repaired_though_a_dead_term_follows_it() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    let id = (0..5).max_by_key(|&id| cluster.log(id).shape().last()).unwrap();
    let log = cluster.log(id);
    let LogId { term, index } = log.shape().last();
    let others = Vec::from_iter((0..5).filter(|other| *other != id));
    for &other in &others {
        let lacking = log.entries(cluster.log(other).end().index + 1, usize::MAX).unwrap();
        let mut writer = cluster.writer(other);
        writer.append(&lacking).and_then(|()| writer.set_term(term + 1)).unwrap();
    }
    log.set_commit_mark(index).unwrap();
    cluster.flush_store(id);
    let dead = Entry { id: LogId { term: term + 1, index: index + 1 }, payload: Payload::NoOp };
    cluster.writer(id).append(&[dead]).unwrap();
    cluster.harm(id, &[index], |record| *record.last_mut().unwrap() ^= 1);
    cluster.run(others);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", &id.to_string()]));
    cluster.run([id]);
    cluster.check();
}

/// Node 0 has a dead end, and only the nodes that were added know better.
#[test]
fn a_lost_log_waits_for_members_that_only_the_best_log_names() {
    let mut cluster = Cluster::start(5);
    (5..7).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(3);
    cluster.kill(0..7);
    let id = (0..7).max_by_key(|&id| cluster.log(id).shape().last()).unwrap();
    let (log, last) = (cluster.log(id), cluster.log(id).shape().last());
    (0..4).for_each(|id| cluster.save_data(id));
    let mut dead = log.entries(cluster.log(0).end().index + 1, usize::MAX).unwrap();
    let no_op = |n| Entry { id: LogId { index: last.index + n, ..last }, payload: Payload::NoOp };
    dead.extend((1..500).map(no_op));
    cluster.run(0..7);
    cluster.check();
    cluster.pay(3);
    cluster.kill(0..7);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.writer(0).append(&dead).unwrap();
    cluster.flush_store(4);
    fs::remove_dir_all(cluster.data(4).join("log")).unwrap();
    cluster.run(0..5);
    cluster.await_alarm(4, "the members [5, 6] do not answer");
    cluster.run(5..7);
    cluster.check();
}

#[test]
fn a_late_node_is_waited_for_past_a_minute() {
    let mut cluster = Cluster::with_one_holder();
    cluster.run([0, 1, 3, 4]);
    cluster.await_alarm(3, "the members [2] do not answer");
    std::thread::sleep(Duration::from_secs(65));
    cluster.assert_stopped();
    cluster.run([2]);
    cluster.check();
}

#[test]
fn a_cold_start_does_not_wait_while_empty_disks_copy_the_chain() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    let folders = [0, 1].map(|id| NodeFolder::new(cluster.nodes.node_dir(id)));
    for folder in &folders {
        fs::remove_dir_all(folder.data()).unwrap();
        // No copy can be finished while this is in the way.
        fs::create_dir(folder.data()).unwrap();
        fs::write(folder.data().join("rejoin"), "").unwrap();
    }
    cluster.run(0..5);
    (2..5).for_each(|id| cluster.nodes.wait_until_serving(id));
    cluster.receipts.push(cluster.nodes.client(4).send(&cluster.wallet.pay(Address::ZERO, 1)));
    (0..2).for_each(|id| cluster.await_alarm(id, "not whole yet"));
    folders.iter().for_each(|folder| fs::remove_file(folder.data().join("rejoin")).unwrap());
    cluster.check();
}
