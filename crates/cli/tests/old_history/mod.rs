//! Shared archives that `upkeep.archive` no longer names.

use super::*;

impl Cluster {
    fn reopen_with(&mut self, change: impl Fn(&mut Upkeep)) {
        self.devnet.stop();
        (0..NODES).for_each(|id| self.configure(id, &change));
        self.devnet.open(&[]);
    }

    /// The operator deletes it as soon as there is no alarm.
    fn delete_when_calm(&mut self, archive: &Path) {
        self.await_calm();
        fs::remove_dir_all(archive).unwrap();
        self.restart(|_, _| {});
        self.await_answers(0);
    }
}

#[test]
fn an_archive_that_is_left_is_needed_until_what_remains_has_been_read() {
    let (mut cluster, first) = Cluster::with_folder();
    let second = first.with_file_name("second");
    fs::create_dir(&second).unwrap();
    cluster.reopen_with(|it| it.archive.push(second.clone().into()));
    cluster.await_metric(0, r#"forewarn_archive_periods{archive="2"}"#, 32);
    cluster.await_calm();

    cluster.devnet.stop();
    objects(&first, 1, "blocks").iter().for_each(|it| fs::write(it, "rot").unwrap());
    cluster.reopen_with(|it| {
        (it.archive, it.scrub_rate) = (vec![first.clone().into()], ByteSize::b(0))
    });
    cluster.delete_when_calm(&second);
}

#[test]
fn a_shared_archive_gives_way_to_a_volume_on_each_node() {
    let (mut cluster, shared) = Cluster::with_folder();
    let own = shared.with_file_name("own");
    fs::create_dir(&own).unwrap();
    cluster
        .reopen_with(|it| (it.archive, it.archive_is_durable) = (vec![own.clone().into()], false));
    cluster.delete_when_calm(&shared);
}

#[test]
fn a_new_node_copies_thin_history_from_its_peers_annexes() {
    let (mut cluster, archive) = Cluster::with_folder();
    thin(&mut cluster, &archive, 4);
    cluster.answers.retain(|it| !["eth_getBalance", "debug_traceTransaction"].contains(&it.0.0));
    cluster.reopen_with(|it| (it.archive, it.archive_is_durable) = Default::default());
    cluster.delete_when_calm(&archive);
    cluster.restart(|_, data| fs::remove_dir_all(data).unwrap());
    cluster.await_answers(0);
    cluster.await_calm();
}
