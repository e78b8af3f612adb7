//! A disk that shows itself to be old counts as such, whatever is copied onto it.

use forewarn_config::ByteSize;

use super::*;

pub const LOST: &str = "the members [0, 1, 2] have lost their disks";

/// Nodes 0 to 2 go back to before a chain of several segments, and only they held its end.
fn go_far_back(mut cluster: Cluster, keeps_notes: bool) {
    for id in 0..5 {
        let folder = NodeFolder::new(cluster.nodes.node_dir(id));
        let mut config = folder.load_config().unwrap();
        config.upkeep.segment = ByteSize::kib(4);
        folder.save_config(&config).unwrap();
        if !keeps_notes {
            cluster.save_data(id);
        }
    }
    cluster.run(0..5);
    cluster.check();
    (0..3).filter(|_| keeps_notes).for_each(|id| cluster.save(id));
    cluster.pay(60);
    let notes = [0, 1, 2].map(|id| fs::read(cluster.note(id)).unwrap());
    cluster.pay(1);
    cluster.kill(3..5);
    cluster.pay(1);
    cluster.kill(0..3);
    (3..5).for_each(|id| cluster.flush_store(id));
    for (id, note) in (0..).zip(notes) {
        cluster.roll_back(id);
        if keeps_notes {
            fs::write(cluster.note(id), note).unwrap();
        }
    }
    for _ in 0..2 {
        cluster.run(3..5);
        (3..5).for_each(|id| cluster.await_alarm(id, "do not answer"));
        cluster.run(0..3);
        (0..5).for_each(|id| cluster.await_alarm(id, LOST));
        cluster.assert_stopped();
        cluster.kill(0..5);
    }
}

#[test]
fn unused_disks_do_not_pass_for_sound_once_they_have_copied_a_log() {
    go_far_back(Cluster::create(5), false);
}

/// As `init` leaves one, to close the cluster.
#[test]
fn unused_disks_with_an_order_do_not_pass_for_sound_once_they_have_copied_a_log() {
    use forewarn_cluster::{Command, Order, Orderer};
    use forewarn_types::wire::Wire;
    use forewarn_types::{Entry, LogId, Payload};
    let (cluster, command) = (Cluster::create(5), Command::SetAccess(Default::default()));
    let payload = Payload::Command(Order { by: Orderer::Operator, at_ms: 0, command }.to_bytes());
    // After the members, their five announcements and the raise.
    let entries = [Entry { id: LogId { term: 0, index: 8 }, payload }];
    (0..5).for_each(|id| cluster.writer(id).append(&entries).unwrap());
    go_far_back(cluster, false);
}

#[test]
fn a_restored_clusters_unused_disks_do_not_pass_for_sound_once_they_have_copied_a_log() {
    go_far_back(Cluster::restore(5), false);
}

#[test]
fn disks_that_are_older_than_their_notes_do_not_pass_for_sound_once_they_have_copied_a_log() {
    go_far_back(Cluster::create(5), true);
}

/// Two of the three holders have copied a part of a lagging log, and vote while they wait for the rest.
#[test]
fn unused_disks_do_not_pass_for_sound_while_they_are_still_copying() {
    let mut cluster = Cluster::create(5);
    (0..3).for_each(|id| cluster.save_data(id));
    cluster.run(0..5);
    cluster.check();
    cluster.pay(2);
    cluster.kill(3..5);
    cluster.pay(2);
    cluster.kill(0..3);
    (0..3).for_each(|id| cluster.roll_back(id));
    (3..5).for_each(|id| cluster.flush_store(id));
    cluster.run(2..5);
    (2..5).for_each(|id| cluster.await_alarm(id, "do not answer"));
    // Node 2 can then give no copy, and the others' stop halfway through the log.
    fs::write(cluster.data(2).join("offers"), "").unwrap();
    cluster.damage(3..5, |_| 1);
    (0..2).for_each(|id| fs::remove_file(cluster.data(id).join("store/manifest")).unwrap());
    cluster.run(0..2);
    let log = |id| Log::read_only(&cluster.data(id).join("log"), Disk::cached().unwrap()).ok();
    (0..2).for_each(|id| drop(eventually("it copies", || log(id).filter(|it| it.end().index > 1))));
    // Longer than a pre-vote and the muster that it would allow.
    std::thread::sleep(Duration::from_secs(3));
    let status = cluster.nodes.client(2).call("forewarn_status", json!([]));
    assert_eq!(status["term"], 0, "a leader was elected");
    cluster.await_alarm(4, LOST);
}

#[test]
fn unused_disks_do_not_pass_for_sound_by_taking_the_end_of_a_node_that_cannot_lead() {
    deploy_again_beside_a_node_that_cannot_lead(Cluster::create(5));
}

#[test]
fn a_restored_clusters_unused_disks_do_not_pass_for_sound_by_taking_that_end() {
    deploy_again_beside_a_node_that_cannot_lead(Cluster::restore(5));
}

fn deploy_again_beside_a_node_that_cannot_lead(mut cluster: Cluster) {
    (0..3).for_each(|id| cluster.save_data(id));
    cluster.run(0..5);
    cluster.check();
    for lagging in [4, 3] {
        cluster.pay(2);
        cluster.kill([lagging]);
    }
    cluster.pay(2);
    cluster.kill(0..3);
    (0..3).for_each(|id| cluster.roll_back(id));
    fs::remove_file(cluster.data(3).join("store/manifest")).unwrap();
    // No copy can be finished while this is in the way.
    fs::write(cluster.data(3).join("rejoin"), "").unwrap();
    cluster.run(0..5);
    assert!(!cluster.starts_without(0, LOST), "the cluster started without receipted blocks");
    cluster.assert_stopped();
}

impl Cluster {
    fn copy_folder(&self, id: u8) {
        copy(&self.nodes.node_dir(id), &self.saved(id));
    }

    fn put_folder_back(&self, id: u8) {
        fs::remove_dir_all(self.nodes.node_dir(id)).unwrap();
        fs::rename(self.saved(id), self.nodes.node_dir(id)).unwrap();
    }
}

#[test]
fn folders_from_copies_and_an_empty_disk_that_make_a_majority_wait() {
    put_two_back_and_empty_one(true);
}

#[test]
fn copies_that_leave_the_note_out_are_known_for_copies() {
    put_two_back_and_empty_one(false);
}

fn put_two_back_and_empty_one(with_notes: bool) {
    let mut cluster = Cluster::start(5);
    cluster.kill(0..5);
    (0..2).for_each(|id| cluster.copy_folder(id));
    cluster.run(0..5);
    cluster.check();
    cluster.kill(3..5);
    cluster.pay(5);
    cluster.kill(0..3);
    (0..2).for_each(|id| cluster.put_folder_back(id));
    (0..2).filter(|_| !with_notes).for_each(|id| fs::remove_file(cluster.note(id)).unwrap());
    fs::remove_dir_all(cluster.data(2)).unwrap();
    fs::remove_file(cluster.note(2)).unwrap();
    cluster.run(0..5);
    cluster.await_alarm(4, LOST);
    cluster.assert_stopped();
}

#[test]
fn a_cluster_starts_by_itself_when_a_minority_of_its_folders_or_all_have_been_moved() {
    let mut cluster = Cluster::start(5);
    for moved in [0..2, 2..4, 0..5] {
        cluster.kill(0..5);
        moved.for_each(|id| {
            cluster.copy_folder(id);
            cluster.put_folder_back(id);
        });
        cluster.run(0..5);
        cluster.check();
    }
}

#[test]
fn folders_that_stopped_soon_after_a_move_still_show_later_copies_for_what_they_are() {
    let mut cluster = Cluster::start(5);
    cluster.kill(0..5);
    for id in 0..5 {
        cluster.copy_folder(id);
        cluster.put_folder_back(id);
    }
    cluster.run(0..5);
    cluster.check();
    cluster.kill(3..5);
    cluster.pay(1);
    (0..3).for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    (0..3).for_each(|id| cluster.copy_folder(id));
    (0..3).for_each(|id| cluster.nodes.signal(id, Signal::CONT));
    cluster.pay(2);
    cluster.kill(0..3);
    (0..3).for_each(|id| cluster.put_folder_back(id));
    cluster.run(0..5);
    assert!(!cluster.starts_without(4, LOST), "the cluster started without receipted blocks");
}

#[test]
fn a_moved_cluster_starts_by_itself_beside_an_empty_disk_and_after_an_early_power_cut() {
    let mut cluster = Cluster::start(5);
    cluster.pay(1);
    cluster.kill(0..5);
    let notes = [2, 3, 4].map(|id| fs::read(cluster.note(id)).unwrap());
    for id in 0..5 {
        cluster.copy_folder(id);
        cluster.put_folder_back(id);
    }
    fs::remove_dir_all(cluster.data(0)).unwrap();
    fs::remove_file(cluster.note(0)).unwrap();
    cluster.run(0..5);
    cluster.nodes.wait_until_serving(1);
    // As if only node 1 had renewed its note.
    cluster.kill(0..5);
    fs::write(cluster.note(0), "").unwrap();
    (2..).zip(notes).for_each(|(id, note)| fs::write(cluster.note(id), note).unwrap());
    // It would then not have heard that the others had.
    let renewed = fs::read_to_string(cluster.note(1)).unwrap();
    fs::write(cluster.note(1), String::from_iter(renewed.split_inclusive('\n').take(2))).unwrap();
    cluster.run(0..5);
    cluster.check();
}

/// Of the three holders two go back whole, and one loses only its `data/`.
#[test]
fn old_disks_and_an_empty_one_that_make_a_majority_wait_for_the_entries_that_it_remembers() {
    let mut cluster = Cluster::with_one_holder();
    fs::rename(cluster.data(2), cluster.saved(2)).unwrap();
    cluster.run(0..5);
    cluster.await_alarm(4, "node 2 once saw entry");
    cluster.assert_stopped();
    cluster.kill([2]);
    cluster.roll_back_data(2);
    cluster.run([2]);
    cluster.check();
}
