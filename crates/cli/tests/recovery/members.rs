//! Lists of members that old disks, or a power cut, have left out of date.

use super::*;

/// Four founders, whose disks have been saved, grow to `size`. Then all stop, and those disks go back.
fn outgrow_founders(cluster: &mut Cluster, size: u8) {
    (4..size).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.pay(10);
    cluster.kill(0..size);
    (0..4).for_each(|id| cluster.roll_back(id));
}

#[test]
fn four_old_founders_of_a_cluster_of_nine_do_not_start_by_themselves() {
    let mut cluster = Cluster::start(4);
    (0..4).for_each(|id| cluster.save(id));
    outgrow_founders(&mut cluster, 9);
    cluster.run(0..4);
    (0..4).for_each(|id| cluster.await_alarm(id, "forewarn resume"));
    assert!(fails(&mut cluster.nodes.command(&["resume"])).contains("does not list node 4"));
    cluster.assert_stopped();
    cluster.run(4..9);
    cluster.check();
}

#[test]
fn forced_old_founders_give_way_to_a_newer_node_that_runs() {
    let mut cluster = Cluster::start(4);
    (0..4).for_each(|id| cluster.save(id));
    outgrow_founders(&mut cluster, 7);
    cluster.run(1..6);
    cluster.await_alarm(4, "the members [0, 6] do not answer");
    cluster.run([0]);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "6"]));
    cluster.check();
}

#[test]
fn four_first_folders_wait_for_the_operator_and_are_no_cluster_once_it_has_grown() {
    let mut cluster = Cluster::create(4);
    (0..4).for_each(|id| cluster.save_data(id));
    cluster.run(0..4);
    cluster.await_alarm(0, "forewarn resume");
    cluster.assert_stopped();
    succeeds(&mut cluster.nodes.command(&["resume"]));
    cluster.check();

    outgrow_founders(&mut cluster, 9);
    cluster.run(0..4);
    (0..4).for_each(|id| cluster.await_alarm(id, "forewarn resume"));
    cluster.assert_stopped();
    cluster.run(4..9);
    cluster.check();
}

#[test]
fn a_cluster_does_not_outgrow_members_that_could_muster_with_old_disks() {
    let mut cluster = Cluster::start(7);
    cluster.kill(4..7);
    succeeds(&mut cluster.invite(7));
    let mut ninth = cluster.invite(8);
    assert!(fails(&mut ninth).contains("node 4 must catch up, or be removed"));
    cluster.run([4]);
    cluster.nodes.wait_until_serving(4);
    succeeds(&mut ninth);
}

#[test]
fn a_removed_node_is_not_waited_for_though_no_mark_shows_its_removal() {
    let mut cluster = Cluster::start(6);
    cluster.pay(1);
    succeeds(&mut cluster.nodes.command(&["remove-node", "5"]));
    cluster.kill(0..6);
    (0..5).for_each(|id| fs::remove_file(cluster.data(id).join("log/committed")).unwrap());
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn a_removed_founder_never_completes_a_muster_of_old_disks() {
    let mut cluster = Cluster::start(5);
    (0..5).for_each(|id| cluster.save(id));
    (5..10).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.kill([1]);
    let keys = cluster.nodes.node_dir(1).join("keys");
    assert!(succeeds(&mut cluster.nodes.command(&["remove-node", "1"])).contains("not be told"));
    // Its own machine would not have the mark that the operator's copy has got.
    fs::remove_file(keys.join("removed")).unwrap();
    succeeds(&mut cluster.invite(10));
    let mut eleventh = cluster.invite(11);
    assert!(fails(&mut eleventh).contains("Node 1 is removed, but may not know it"));
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.run([1]);
    cluster.await_alarm(1, "has been removed");
    eventually("it records that", || keys.join("removed").exists().then_some(()));
    cluster.kill([1]);
    succeeds(&mut cluster.nodes.command(&["remove-node", "1", "--destroyed"]));
    succeeds(&mut eleventh);
    cluster.pay(10);
    eventually("all is well", || cluster.nodes.problems().is_empty().then_some(()));

    cluster.kill(cluster.nodes.ids());
    (0..5).for_each(|id| cluster.roll_back(id));
    cluster.run(0..5);
    cluster.await_alarm(1, "has been removed");
    cluster.await_alarm(0, "the members [1] do not answer");
    cluster.assert_stopped();
    cluster.kill([1]);
    cluster.run(5..12);
    cluster.check();
}

#[test]
fn old_disks_do_not_tell_a_member_that_it_has_been_removed() {
    let mut cluster = Cluster::start(5);
    (0..2).for_each(|id| cluster.save(id));
    cluster.kill([2]);
    succeeds(&mut cluster.invite(5));
    succeeds(&mut cluster.nodes.command(&["remove-node", "4"]));
    cluster.kill([4]);
    cluster.pay(5);
    cluster.kill([0, 1, 3, 5]);
    (0..2).for_each(|id| cluster.roll_back(id));
    cluster.run([0, 1, 2, 5]);
    // It takes a whole poll to say that, by when it has heard all three.
    cluster.await_alarm(5, "the members [3] do not answer");
    cluster.run([3]);
    cluster.check();
    assert!(!cluster.nodes.node_dir(5).join("keys/removed").exists());
    let log = fs::read_to_string(cluster.nodes.node_dir(5).join("node.log")).unwrap();
    // It may have turned away the node that really was.
    assert!(!log.replace("node 4 has been removed", "").contains("removed"), "{log}");
}

/// Five founders, grown to twelve, with their first disks saved. No command makes such a log now, so
/// the changes are written into it.
fn grown_by_an_earlier_release() -> Cluster {
    let mut cluster = Cluster::create(12);
    let all = OperatorFolder::new(cluster.nodes.dir()).load_roster().unwrap().members();
    let first = |size| Members(all.0[..size].to_vec());
    let changes = [Payload::NoOp].into_iter().chain((6..=12).map(first).map(Payload::Members));
    let entry = |(index, payload)| Entry { id: LogId { term: 1, index }, payload };
    let entries: Vec<_> = (2..).zip(changes).map(entry).collect();
    for id in 0..12 {
        let dir = cluster.data(id).join("log");
        fs::remove_dir_all(&dir).unwrap();
        Log::create(&dir, &first(5)).unwrap();
        cluster.save_data(id);
        let (mut writer, _) = Log::open(&dir, Disk::cached().unwrap()).unwrap();
        writer.set_term(1).unwrap();
        writer.append(&entries).unwrap();
    }
    cluster.run(0..12);
    cluster.check();
    succeeds(&mut cluster.nodes.command(&["finalize-upgrade"]));
    cluster.pay(5);
    cluster
}

#[test]
fn one_founder_that_remembers_the_growth_stops_five_old_disks() {
    let mut cluster = grown_by_an_earlier_release();
    cluster.kill(0..12);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.roll_back_data(4);
    let waits = |cluster: &mut Cluster| {
        cluster.run(0..5);
        (0..4).for_each(|id| cluster.await_alarm(id, "node 4 once saw entry"));
        cluster.assert_stopped();
    };
    waits(&mut cluster);

    // The same while it copies: no copy can be finished while this file is in the way.
    cluster.kill(0..5);
    fs::remove_dir_all(cluster.data(4)).unwrap();
    fs::create_dir(cluster.data(4)).unwrap();
    fs::write(cluster.data(4).join("rejoin"), "").unwrap();
    waits(&mut cluster);
    fs::remove_file(cluster.data(4).join("rejoin")).unwrap();
    cluster.run(5..12);
    cluster.check();
}

#[test]
fn a_remembered_growth_that_no_log_holds_is_given_up_only_by_force() {
    let mut cluster = grown_by_an_earlier_release();
    cluster.kill(0..12);
    (0..4).for_each(|id| cluster.roll_back(id));
    cluster.roll_back_data(4);
    cluster.run(0..5);
    cluster.await_alarm(0, "forewarn resume --lost 4");
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "4,5,6,7,8,9,10,11"]));
    cluster.receipts.clear();
    cluster.check();
    cluster.kill(0..5);
    cluster.run(0..5);
    cluster.check();
}

#[test]
fn five_that_an_earlier_release_let_grow_to_eleven_do_not_start_on_old_disks_and_are_reported() {
    let mut cluster = grown_by_an_earlier_release();
    cluster.kill(0..12);
    (0..5).for_each(|id| cluster.roll_back_data(id));
    cluster.run(0..5);
    cluster.await_alarm(0, "the members [0, 1, 2, 3, 4] have lost their disks");
    cluster.assert_stopped();
    cluster.run(5..12);
    cluster.check();
    let await_problem = |cluster: &Cluster, words| {
        eventually(words, || cluster.nodes.problems().contains(words).then_some(()))
    };
    await_problem(&cluster, "5 nodes were once the whole cluster");

    cluster.kill([4]);
    succeeds(&mut cluster.nodes.command(&["remove-node", "4"]));
    await_problem(&cluster, "Node 4 is removed, but may not know it");
    succeeds(&mut cluster.nodes.command(&["remove-node", "4", "--destroyed"]));
    eventually("all is well", || cluster.nodes.problems().is_empty().then_some(()));
}

#[test]
fn a_removal_that_a_power_cut_interrupts_stops_nothing_and_can_be_finished() {
    let mut cluster = Cluster::start(9);
    for (id, after_ms) in [(8, 15), (7, 30), (6, 50), (5, 80)] {
        cluster.pay(2);
        let name = id.to_string();
        interrupt(&mut cluster, &["remove-node", &name], after_ms);
        fs::remove_dir_all(cluster.data(id - 5)).unwrap();
        cluster.run(0..=id);
        (0..id).for_each(|id| cluster.nodes.wait_until_serving(id));
        let roster = OperatorFolder::new(cluster.nodes.dir()).load_roster().unwrap();
        if !roster.retired.contains(&id.into()) {
            succeeds(&mut cluster.nodes.command(&["remove-node", &name]));
        }
        cluster.await_alarm(id, "has been removed");
        cluster.kill([id]);
        cluster.check();
    }
}

#[test]
fn a_dead_founder_is_replaced_in_a_cluster_that_grew_to_an_even_size() {
    let mut cluster = Cluster::start(4);
    (4..6).for_each(|id| drop(succeeds(&mut cluster.invite(id))));
    cluster.check();
    succeeds(&mut cluster.nodes.command(&["move-leader", "--to", "1"]));
    cluster.kill([0]);
    // It has then missed an election.
    succeeds(&mut cluster.nodes.command(&["move-leader", "--to", "2"]));
    let replace = ["replace-node", "0", "--host", &cluster.nodes.host(6)];
    succeeds(cluster.nodes.command(&replace).arg("--create-only"));
    cluster.run([6]);
    let said = succeeds(&mut cluster.nodes.command(&replace));
    assert!(said.contains("node 6 is a member") && said.contains("node 0 is removed"), "{said}");
    cluster.check();
}
