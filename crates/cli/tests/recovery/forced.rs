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
    // The order comes ten times a second at most, and a node tries to repair four times a second.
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
fn a_member_that_is_still_repairing_is_waited_for() {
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
        let entry = Entry { id: LogId { term: term + 100, index }, payload: Payload::NoOp };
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

/// Nodes 3 and 4 hold the last entry of one term, and only node 2 holds the next term. If its log
/// `is_old`, an earlier release wrote it.
fn lose_the_end_of_a_term(
    ends_in_a_no_op: bool,
    is_old: bool,
    harm: impl Fn(&mut [u8]),
) -> Cluster {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    let mut last = cluster.log(0).shape().id_at(cluster.index_of(0, 2));
    // Any entry after that block is an idle one.
    (0..5).for_each(|id| cluster.cut_back(id, last.index));
    if ends_in_a_no_op {
        last.index += 1;
        let no_op = [Entry { id: last, payload: Payload::NoOp }];
        (0..5).for_each(|id| cluster.writer(id).append(&no_op).unwrap());
    }
    (3..5).for_each(|id| cluster.save_data(id));
    cluster.run(0..5);
    cluster.check();
    cluster.pay(5);
    cluster.kill(0..5);
    (3..5).for_each(|id| cluster.roll_back(id));
    (0..2).for_each(|id| fs::remove_dir_all(cluster.data(id)).unwrap());
    if is_old {
        Cluster::as_of_earlier_release(&cluster.data(2).join(disks::SEGMENT));
    }
    cluster.harm(2, &[last.index], harm);
    cluster.run(0..5);
    cluster
}

#[test]
fn a_flipped_bit_in_the_last_block_of_a_term_is_repaired() {
    for is_old in [false, true] {
        lose_the_end_of_a_term(false, is_old, |record| *record.last_mut().unwrap() ^= 1).check();
    }
}

#[test]
fn a_flipped_bit_in_the_header_of_a_no_op_that_ends_a_term_is_repaired() {
    for is_old in [false, true] {
        lose_the_end_of_a_term(true, is_old, |record| record[0] ^= 1).check();
    }
}

#[test]
fn the_last_block_of_a_term_is_known_by_its_child_when_nothing_is_left_of_it() {
    for is_old in [false, true] {
        lose_the_end_of_a_term(false, is_old, |record| record.fill(0)).check();
    }
}

#[test]
fn a_term_is_not_given_up_for_an_entry_that_others_may_hold() {
    let cluster = lose_the_end_of_a_term(true, true, |record| record.fill(0));
    cluster.await_alarm(2, "whether the members [");
    assert!(fails(&mut cluster.nodes.command(&["resume", "--lost", "2"])).contains("resuming"));
    assert!(!cluster.data(2).join("log/given-up-1").exists());
}

#[test]
fn a_destroyed_no_op_at_a_terms_end_is_repaired() {
    let cluster = lose_the_end_of_a_term(true, false, |record| record.fill(0));
    let has_started = cluster.starts_without(2, "whether the members [");
    assert!(has_started, "the node cannot tell its peers' copy from a rival");
    cluster.check();
}

/// The disks are as after a block of one term has committed two terms later. Node 1 holds the block, and
/// node 2 the first entry of the term between. Only the lost knew of the commit.
#[test]
fn the_operator_chooses_between_rival_ends_and_the_other_is_kept() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(0..5);
    let LogId { term, index } = cluster.log(1).shape().id_at(cluster.index_of(1, 2));
    for id in 1..5 {
        fs::remove_file(cluster.data(id).join("log/committed")).unwrap();
        fs::remove_file(cluster.note(id)).unwrap();
        cluster.writer(id).truncate_after(index - u64::from(id != 1)).unwrap();
    }
    let rival = Entry { id: LogId { term: term + 1, index }, payload: Payload::NoOp };
    cluster.writer(2).append(&[rival]).unwrap();
    (3..5).for_each(|id| fs::remove_dir_all(cluster.data(id)).unwrap());
    cluster.run(1..5);
    let refusal = fails(&mut cluster.nodes.command(&["resume", "--lost", "0,3,4"]));
    assert!(refusal.contains("the logs of nodes 2 and 1 end differently"), "{refusal}");
    cluster.assert_stopped();

    cluster.kill([2]);
    let said = succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,2,3,4"]));
    let number = cluster.receipts[2]["blockNumber"].as_str().unwrap();
    let number = u64::from_str_radix(&number[2..], 16).unwrap();
    assert!(said.contains(&format!("the blocks up to {number} are kept")), "{said}");
    cluster.run([2]);
    cluster.check();
    let cut = cluster.data(2).join(format!("log/given-up-{}-{index}.cut", term + 1));
    assert!(fs::read(cut).unwrap().len() > disks::HEADER_BYTES);
}

/// Node 1 knows that its blocks committed, and one of them has no sound copy. Node 2 has a dead end
/// of a later term, which parts from them earlier.
#[test]
fn committed_blocks_before_the_damage_do_not_give_way_to_a_rival() {
    let mut cluster = Cluster::start(5);
    cluster.pay(6);
    cluster.kill(0..5);
    let (term, index) = (cluster.writer(1).term(), cluster.index_of(2, 1));
    (2..5).for_each(|id| cluster.cut_back(id, index - 1));
    let rival = Entry { id: LogId { term: term + 1, index }, payload: Payload::NoOp };
    cluster.writer(2).append(&[rival]).unwrap();
    let sound = cluster.index_of(1, 4) - 1;
    cluster.damage([1], |_| 4);
    cluster.run(1..5);
    cluster.await_alarm(1, "no member that answers has a sound copy");
    let refusal = fails(&mut cluster.nodes.command(&["resume", "--lost", "0"]));
    assert!(refusal.contains(&format!("entry {sound} is committed on node 1")), "{refusal}");

    cluster.kill([2]);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,2"]));
    cluster.run([2]);
    cluster.receipts.truncate(4);
    cluster.check();
}

/// The only holder has lost the end of a sealed segment, and its last segment begins a term.
#[test]
fn a_file_that_nothing_joins_to_the_next_is_not_given_up_with_it() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(6);
    cluster.kill(0..3);
    let (lost, LogId { term, index }) = (cluster.index_of(2, 5), cluster.log(2).shape().last());
    let mut writer = cluster.writer(2);
    writer.set_segment_bytes(1);
    let id = LogId { term: term + 1, index: index + 1 };
    writer.append(&[Entry { id, payload: Payload::NoOp }]).unwrap();
    cluster.harm(2, &Vec::from_iter(lost..=index), |record| record.fill(0));
    let path = cluster.data(2).join(disks::SEGMENT);
    fs::write(&path, fs::read(&path).unwrap().split_last().unwrap().1).unwrap();
    cluster.run(2..5);
    cluster.await_alarm(2, "no member that answers has a sound copy");
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1"]));
    cluster.receipts.truncate(5);
    cluster.check();
}

#[test]
fn members_that_may_only_be_cut_off_are_not_forced_out_without_the_operators_word() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(2..5);
    (0..2).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    fs::remove_dir_all(cluster.data(2)).unwrap();
    cluster.run(2..5);
    (2..5).for_each(|id| cluster.await_alarm(id, "the members [0, 1] do not answer"));
    let mut force = cluster.nodes.command(&["resume", "--lost", "0,1"]);
    assert!(fails(&mut force).contains("the nodes [0, 1] are silent"));
    succeeds(force.arg("--lost-are-stopped"));
    cluster.kill(0..2);
    cluster.check();
}

#[test]
fn no_order_is_given_while_a_member_that_is_down_could_come_up_as_such_a_stand_in() {
    let mut cluster = Cluster::start(5);
    cluster.pay(3);
    cluster.kill(2..5);
    (0..2).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.run(3..5);
    (3..5).for_each(|id| cluster.await_alarm(id, "do not answer"));
    let refusals =
        ["0,1", "0,1,2"].map(|lost| fails(&mut cluster.nodes.command(&["resume", "--lost", lost])));
    cluster.kill(0..2);
    assert!(!cluster.said(3).contains("request=Force"), "an order was given");
    for refusal in refusals {
        assert!(refusal.contains("the nodes [0, 1] are silent"), "{refusal}");
    }
}

#[test]
fn a_copied_folder_may_stand_in_for_a_member_that_is_only_cut_off() {
    // The last is a note that does not show its origin, as on a file system without birth times.
    for note_lines in [None, Some(3), Some(1)] {
        let mut cluster = Cluster::create(5);
        cluster.save_data(2);
        cluster.run(0..5);
        cluster.check();
        cluster.pay(3);
        cluster.kill(2..5);
        (0..2).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
        let (note, old) = (cluster.note(2), cluster.nodes.scratch().join("note"));
        fs::rename(&note, &old).unwrap();
        let text = fs::read_to_string(old).unwrap();
        match note_lines {
            None => cluster.roll_back_data(2),
            Some(lines) => {
                fs::write(note, String::from_iter(text.split_inclusive('\n').take(lines))).unwrap()
            }
        }
        cluster.run(2..5);
        (2..5).for_each(|id| cluster.await_alarm(id, "the members [0, 1] do not answer"));
        let mut force = cluster.nodes.command(&["resume", "--lost", "0,1"]);
        assert!(fails(&mut force).contains("the nodes [0, 1] are silent"));
        cluster.kill(0..2);
    }
}

#[test]
fn a_store_that_holds_blocks_which_were_given_up_waits_with_an_alarm() {
    let mut cluster = Cluster::start(5);
    cluster.pay(1);
    cluster.kill(3..5);
    cluster.pay(3);
    cluster.kill(0..3);
    cluster.flush_store(0);
    fs::remove_dir_all(cluster.data(0).join("log")).unwrap();
    fs::remove_dir_all(cluster.data(2)).unwrap();
    cluster.run(2..5);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0,1,2"]));
    (cluster.wallet, cluster.receipts) = (Wallet::new(1), Vec::new());
    cluster.check();
    cluster.pay(10);
    cluster.run([0]);
    cluster.await_alarm(0, "of another history");
    assert_eq!(cluster.nodes.client(0).role().unwrap(), "recovering");
}

#[test]
fn a_forced_start_needs_every_member_that_it_does_not_name() {
    let mut cluster = Cluster::start(7);
    cluster.kill(4..7);
    cluster.pay(10);
    cluster.kill(0..4);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.run([1, 4, 5, 6]);
    cluster.await_alarm(1, "the members [0, 2, 3] do not answer");
    let problems = cluster.nodes.problems();
    assert!(problems.contains("node 1 waits (its disk may have lost entries, and its log ends"));
    let end = Log::read_only(&cluster.data(4).join("log"), Disk::cached().unwrap()).unwrap().end();
    let line = format!("node 4 waits (its log ends at entry {} of term", end.index);
    assert!(problems.contains(&line), "{problems}");

    let mut force = cluster.nodes.command(&["resume", "--lost", "0"]);
    let error = fails(&mut force);
    assert!(error.contains("the members [2, 3] do not answer"), "{error}");
    assert!(error.contains("No order was given"), "{error}");
    assert!(!cluster.said(4).contains("request=Force"), "an order was given");
    cluster.assert_stopped();
    cluster.run(2..4);
    succeeds(&mut force);
    cluster.check();
    cluster.run([0]);
    cluster.check();
}

#[test]
fn a_forced_start_keeps_a_damaged_entry_until_every_other_member_has_been_asked_for_it() {
    let mut cluster = Cluster::start(5);
    cluster.kill(3..5);
    cluster.pay(10);
    cluster.kill(0..3);
    cluster.damage([1], |_| 3);
    cluster.damage([2], |_| 6);
    cluster.run([1, 3, 4]);
    let mut force = cluster.nodes.command(&["resume", "--lost", "0"]);
    assert!(fails(&mut force).contains("Start the members [2]"));
    cluster.run([2]);
    succeeds(&mut force);
    cluster.check();
}

/// Of the five holders one is lost, one empty, one old and one damaged.
#[test]
fn a_forced_start_that_power_cuts_interrupt_keeps_what_one_sound_disk_holds() {
    let mut cluster = Cluster::start(9);
    cluster.save(2);
    cluster.kill(5..9);
    cluster.pay(10);
    cluster.kill(0..5);
    fs::remove_dir_all(cluster.data(1)).unwrap();
    cluster.roll_back(2);
    cluster.damage([3], |_| 4);
    // First without the sound one, and then around the end of the 3 s that a forced start listens.
    for (absent, after_ms) in [(4, 4_500), (0, 1_000), (0, 3_300), (0, 3_600), (0, 4_000)] {
        cluster.run((1..9).filter(|id| *id != absent));
        interrupt(&mut cluster, &["resume", "--lost", "0"], after_ms);
    }
    cluster.run(1..9);
    succeeds(&mut cluster.nodes.command(&["resume", "--lost", "0"]));
    cluster.check();
    cluster.run([0]);
    cluster.check();
}

#[test]
fn an_order_that_was_not_needed_names_no_blocks_as_given_up() {
    let mut cluster = Cluster::start(5);
    cluster.kill(0..5);
    cluster.run(0..4);
    let force = |cluster: &Cluster| cluster.nodes.command(&["resume", "--lost", "4"]);
    let first = succeeds(&mut force(&cluster));
    let (kept, _) = first.split_once("up to ").unwrap().1.split_once(" are kept").unwrap();
    cluster.run([4]);
    cluster.pay(3);
    (2..5).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    for id in 0..2 {
        eventually("it has no leader", || cluster.nodes.client(id).health_problem());
    }
    let (orders, mut again) =
        (|| cluster.said(0).matches("request=Force").count(), force(&cluster));
    // No order is given unless the silent are named, with that word.
    again.args(["--lost", "2,3", "--lost-are-stopped"]);
    let before = orders();
    let said = std::thread::scope(|scope| {
        let said = scope.spawn(|| succeeds(&mut again));
        eventually("the order is given", || (orders() > before).then_some(()));
        (2..5).for_each(|id| cluster.nodes.signal(id, Signal::CONT));
        said.join().unwrap()
    });
    cluster.check();
    assert!(!said.contains("are given up"), "{said}");
    // A first run may have timed out after its order took effect, so no later one is silent.
    for said in [said, succeeds(&mut force(&cluster))] {
        assert!(said.contains(&format!("before this run. The blocks up to {kept} are")), "{said}");
    }
}

#[test]
fn a_run_that_sees_two_forced_starts_names_what_the_first_kept() {
    let mut cluster = Cluster::start(5);
    cluster.pay(1);
    cluster.kill(0..5);
    cluster.run(0..4);
    let force = |cluster: &Cluster| cluster.nodes.command(&["resume", "--lost", "4"]);
    let kept = |said: &str| -> u64 {
        said.split_once("up to ").unwrap().1.split_once(" are kept").unwrap().0.parse().unwrap()
    };
    let held_up = force(&cluster).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let signal = |it| rustix::process::kill_process(rustix::process::Pid::from_child(&held_up), it);
    eventually("the order is given", || cluster.said(0).find("request=Force"));
    signal(Signal::STOP).unwrap();
    let first = kept(&succeeds(&mut force(&cluster)));
    cluster.pay(1);
    cluster.kill(0..4);
    cluster.run(0..4);
    assert!(kept(&succeeds(&mut force(&cluster))) > first);
    signal(Signal::CONT).unwrap();
    let output = held_up.wait_with_output().unwrap();
    let [said, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    match output.status.success() {
        true => assert_eq!(kept(&said), first, "{said}"),
        // On a slow machine its time has run out.
        false => assert!(!said.contains("are kept"), "{said}{error}"),
    }
}

/// The first run may have been interrupted before it could say so.
#[test]
fn a_run_that_forces_again_names_what_the_earlier_starts_kept() {
    let mut cluster = Cluster::start(5);
    cluster.kill([4]);
    let mut kept = Vec::<u64>::new();
    for _ in 0..3 {
        cluster.pay(1);
        cluster.kill(0..4);
        cluster.run(0..4);
        let said = eventually("the start is forced", || {
            let output = cluster.nodes.command(&["resume", "--lost", "4"]).output().unwrap();
            output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
        });
        let earlier = format!("earlier forced starts went on after the blocks {kept:?}");
        assert_eq!(said.contains(&earlier), !kept.is_empty(), "{said}");
        let (block, _) = said.split_once("up to ").unwrap().1.split_once(" are kept").unwrap();
        kept.push(block.parse().unwrap());
    }
}

/// These stores have yet to be saved, so they do not show the cluster's version.
#[test]
fn a_forced_start_takes_its_term_from_the_clock_though_no_store_has_applied_anything() {
    let mut cluster = Cluster::create(5);
    cluster.run(0..5);
    cluster.pay(1);
    cluster.kill(0..5);
    cluster.run(0..4);
    eventually("the start is forced", || {
        let output = cluster.nodes.command(&["resume", "--lost", "4"]).output().unwrap();
        output.status.success().then_some(())
    });
    cluster.check();
    let term = cluster.nodes.client(0).call("forewarn_status", json!([]))["term"].as_u64().unwrap();
    assert!(term > 1 << 40, "the term {term} is only a leap above the last");
}
