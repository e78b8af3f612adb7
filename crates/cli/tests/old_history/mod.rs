//! Shared archives that `upkeep.archive` no longer names, or that have lost their end.

use super::*;

impl Cluster {
    fn reopen_with(&mut self, change: impl Fn(&mut Upkeep)) {
        self.devnet.stop();
        (0..NODES).for_each(|id| self.configure(id, &change));
        self.devnet.open(&[]);
    }

    /// A log is trimmed only as its store is saved.
    fn trim_past(&mut self, block: u64) {
        while (0..NODES).any(|id| self.metric(id, "forewarn_log_base_block") < block) {
            assert!(self.periods < 150, "they never trim: {}", self.devnet.problems());
            self.pay(60);
            self.fill(2);
            let ready = self.metric(0, "forewarn_archive_ready_periods");
            self.await_metric(0, "forewarn_archive_safe_periods", ready);
        }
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
fn an_archive_that_is_left_at_the_upgrades_own_restart_keeps_an_alarm_while_it_is_needed() {
    let (mut cluster, first) = Cluster::with_folder();
    let second = first.with_file_name("second");
    fs::create_dir(&second).unwrap();
    // As 0.5.0 leaves their folders.
    let upgrade = |cluster: &mut Cluster, archives: &[&PathBuf]| {
        cluster.devnet.stop();
        for folder in (0..NODES).map(|id| NodeFolder::new(cluster.devnet.node_dir(id))) {
            fs::remove_file(folder.archive_places_file()).unwrap();
        }
        let archives = Vec::from_iter(archives.iter().map(|it| it.to_path_buf().into()));
        cluster.reopen_with(|it| it.archive.clone_from(&archives));
    };
    upgrade(&mut cluster, &[&first, &second]);
    assert!(!cluster.devnet.problems().contains("archive-moving"));
    cluster.await_metric(0, r#"forewarn_archive_periods{archive="2"}"#, 32);
    cluster.await_calm();

    cluster.devnet.stop();
    objects(&first, 1, "blocks").iter().for_each(|it| fs::write(it, "rot").unwrap());
    (0..NODES).for_each(|id| cluster.configure(id, |it| it.scrub_rate = ByteSize::b(0)));
    upgrade(&mut cluster, &[&first]);
    eventually("each asks for the other", || {
        let problems = cluster.devnet.problems();
        (problems.matches("before the upgrade").count() == usize::from(NODES)).then_some(())
    });
    eventually("they meet the rot", || cluster.devnet.problems().find("in doubt from period 1"));
    cluster.reopen_with(|it| it.archive.push(second.clone().into()));
    cluster.await_calm();
    cluster.await_answers(0);
}

#[test]
fn a_member_that_joins_during_a_move_needs_the_former_archive_too() {
    let (mut cluster, first) = Cluster::with_folder();
    let second = first.with_file_name("second");
    fs::create_dir(&second).unwrap();
    let slow = |it: &mut Upkeep| {
        (it.archive, it.copy_rate) = (vec![second.clone().into()], ByteSize::kib(64))
    };
    cluster.reopen_with(slow);
    eventually("the move begins", || harness::objects(&second, "head").pop());
    cluster.devnet.add_node(NODES);
    let note = NodeFolder::new(cluster.devnet.node_dir(NODES)).archive_places_file();
    assert!(fs::read_to_string(&note).unwrap().lines().any(|it| Path::new(it) == first));
    // As a promoted replica, it is told of none.
    cluster.devnet.end_node(NODES, Signal::TERM);
    fs::remove_file(note).unwrap();
    cluster.devnet.start_node(NODES);
    eventually("it has the alarm", || {
        let (problems, own) = (cluster.devnet.problems(), format!("node {NODES} "));
        problems
            .lines()
            .any(|it| it.starts_with(&own) && it.contains("archive-moving"))
            .then_some(())
    });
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
    for (id, (_, receipt)) in (0..NODES).cycle().zip(cluster.sent.iter().step_by(5)) {
        let question = ("eth_getTransactionReceipt", json!([receipt["transactionHash"]]));
        assert_eq!(&eventually(question.0, || cluster.ask(id, &question).ok()), receipt);
    }
    cluster.restart(|_, data| fs::remove_dir_all(data).unwrap());
    cluster.await_answers(0);
    cluster.await_calm();
}

/// The archive is lost, and `put_back` gives its place what is left. That ends before every node's log.
fn goes_on_from_what_is_left(cluster: &mut Cluster, archive: &Path, put_back: impl FnOnce()) {
    let (lost, held) = (cluster.sent.len() + 16, cluster.metric(0, "forewarn_index_periods"));
    cluster.fill(6);
    let last = number(&cluster.sent.last().unwrap().1["blockNumber"]);
    cluster.trim_past(last);
    cluster.devnet.stop();
    fs::remove_dir_all(archive).unwrap();
    put_back();
    cluster.devnet.open(&[]);

    let accept = |flags: &[&str]| {
        cluster.devnet.command(&[&["accept-loss", "--unused-are-lost"], flags].concat())
    };
    let first = eventually("the alarm names the way", || {
        let problems = cluster.devnet.problems();
        Some(problems.split_once("accept-loss --period ")?.1.split_once('`')?.0.to_owned())
    });
    assert!((held - 2..=held).contains(&first.parse().unwrap()), "{first}");
    for flags in [["--through", "999999"], ["--period", "0"]] {
        eventually("it is refused", || {
            fails(&mut accept(&flags)).find(&format!("--period {first}"))
        });
    }
    succeeds(&mut accept(&["--period", &first]));

    let (base, lost) = (cluster.metric(1, "forewarn_log_base_block"), cluster.questions(lost));
    cluster.trim_past(base + 300);
    cluster.await_calm();
    // A search that spans the lost blocks fails.
    cluster.answers.retain(|it| {
        !it.0.1[0].is_object() && it.0.0 != "eth_getBalance" && it.0.0 != "debug_traceTransaction"
    });
    cluster.restart(|_, data| fs::remove_dir_all(data).unwrap());
    cluster.await_known_answers(0);
    cluster.await_calm();
    cluster.assert_errors(&lost);
}

#[test]
fn an_archive_from_a_snapshot_goes_on_once_the_periods_after_it_are_given_up() {
    let (mut cluster, archive) = Cluster::with_folder();
    let snapshot = archive.with_file_name("snapshot");
    cluster.await_metric(
        0,
        "forewarn_archive_safe_periods",
        cluster.metric(0, "forewarn_index_periods"),
    );
    cluster.devnet.stop();
    succeeds(std::process::Command::new("cp").arg("-a").args([&archive, &snapshot]));
    cluster.devnet.open(&[]);
    goes_on_from_what_is_left(&mut cluster, &archive, || fs::rename(snapshot, &archive).unwrap());

    succeeds(&mut back_up(&cluster, "backup"));
    let backup = cluster.devnet.scratch().join("backup");
    succeeds(harness::forewarn(["verify", "--dir"]).arg(&backup));
    let _old = restore_as_told(&mut cluster, &backup, "With --as-archive");
    cluster.await_known_answers(0);
}

#[test]
fn a_backup_that_ends_before_the_logs_takes_the_place_of_the_only_archive() {
    let (mut cluster, archive) = Cluster::with_folder();
    succeeds(&mut back_up(&cluster, "backup"));
    let backup = cluster.devnet.scratch().join("backup");
    let home = objects(&backup, 0, "seal")[0].ancestors().nth(4).unwrap().to_owned();
    goes_on_from_what_is_left(&mut cluster, &archive, || {
        fs::create_dir(&archive).unwrap();
        succeeds(std::process::Command::new("cp").arg("-r").arg(home).arg(&archive));
    });
}

#[test]
fn an_archive_gets_a_key_by_a_move_to_a_new_place() {
    let (mut cluster, plain) = Cluster::with_folder();
    let [new, key] = ["new", "key"].map(|it| plain.with_file_name(it));
    fs::create_dir(&new).and_then(|()| fs::write(&key, "5A".repeat(32))).unwrap();
    cluster.reopen_with(|it| {
        (it.archive, it.archive_key_file) = (vec![new.clone().into()], Some(key.clone()))
    });
    cluster.delete_when_calm(&plain);
    assert!(fs::read(&objects(&new, 0, "blocks")[0]).unwrap().starts_with(b"FWCRYPT"));
}

#[test]
fn a_seal_that_is_lost_with_its_copy_is_made_again_from_its_periods_objects() {
    let (mut cluster, archive) = Cluster::with_folder();
    let seal = objects(&archive, 1, "seal").remove(0);
    let mut copies = harness::objects(&archive, "seal");
    copies.retain(|it| it.file_name() == seal.file_name());
    assert_eq!(copies.len(), 2);
    cluster.restart(|_, _| copies.iter().for_each(|it| fs::remove_file(it).unwrap()));
    eventually("both are back", || copies.iter().all(|it| it.exists()).then_some(()));
    cluster.await_answers(0);
    succeeds(&mut back_up(&cluster, "backup"));
}

#[test]
fn a_backup_is_made_once_the_loss_of_a_period_and_both_its_seals_is_accepted() {
    let (mut cluster, archive) = Cluster::with_folder();
    let seal = objects(&archive, 1, "seal").remove(0);
    let mut lost = harness::objects(&archive, "seal");
    lost.retain(|it| it.file_name() == seal.file_name());
    lost.extend(objects(&archive, 1, "blocks"));
    cluster.restart(|_, _| lost.iter().for_each(|it| fs::remove_file(it).unwrap()));
    eventually("the loss is accepted", || {
        let output = cluster.devnet.command(&["accept-loss", "--period", "1"]).output().unwrap();
        output.status.success().then_some(())
    });
    let output = back_up(&cluster, "backup").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let needs_the_seal = said.contains(seal.file_name().unwrap().to_str().unwrap());
    assert!(!needs_the_seal, "{said}");
    assert!(output.status.success(), "{said}");

    cluster.fill(2);
    succeeds(back_up(&cluster, "backup").arg("--scrub"));
    let backup = cluster.devnet.scratch().join("backup");
    let verify = |place| harness::forewarn(["verify", "--dir"]).arg(place).output().unwrap();
    assert!(verify(&backup).status.success(), "{:?}", verify(&backup));
    eventually("the archive passes", || verify(&archive).status.success().then_some(()));
    let receipt = cluster.sent[40].1.clone();
    let question = ("eth_getTransactionReceipt", json!([receipt["transactionHash"]]));
    let _old = restore_as_told(&mut cluster, &backup, "With --as-archive");
    assert_eq!(eventually(question.0, || cluster.ask(0, &question).ok()), receipt);
}
