//! A backup that succeeds holds every receipted block. One that fails leaves the earlier one as it was.

use std::fs;
use std::process::Stdio;

use alloy_primitives::{Address, keccak256};

use crate::harness::{Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds};
use crate::read_faults::ReadFaults;
use crate::*;

#[test]
fn a_cluster_that_cannot_start_gives_a_backup_only_as_incomplete() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let receipted = pay(&devnet, &mut wallet, 10);
    // Every node has then marked the earlier ones as committed.
    let later = pay(&devnet, &mut wallet, 2);
    for id in 0..5 {
        let head = || devnet.client(id).call("forewarn_status", json!([]))["head"].as_u64();
        eventually("it has the block", || head().filter(|head| *head >= later));
    }
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..4).for_each(|id| devnet.start_node(id));
    (0..4).for_each(|id| drop(eventually("it waits", || alarm(&devnet, id))));

    assert!(fails(&mut backup(&devnet, &[])).contains("--incomplete"));
    let output = backup(&devnet, &["--incomplete"]).output().unwrap();
    let [said, warned] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(warned.contains("later ones may have receipts"), "{warned}");
    assert!(last_number(&said) >= receipted, "{said}");
    assert_eq!(restored_head(&devnet, &[]), last_number(&said));
}

#[test]
fn a_node_that_is_behind_gives_no_backup() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    devnet.end_node(4, Signal::TERM);
    start_cut_off(&mut devnet, 4);
    let receipted = pay(&devnet, &mut wallet, 5);
    assert!(fails(&mut backup(&devnet, &["--node", "4"])).contains("node 4 is at block"));
    assert!(last_number(&succeeds(&mut backup(&devnet, &[]))) >= receipted);
}

#[test]
fn a_backup_that_is_the_only_copy_is_left_as_it_is() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let snapshot = devnet.scratch().join("snapshot");
    pay(&devnet, &mut wallet, 2);
    // Copies start by themselves only if all show that they are copies, which takes this note.
    for note in (0..5).map(|id| NodeFolder::new(devnet.node_dir(id)).remembered_file()) {
        eventually("it has its note", || fs::read(&note).ok().filter(|it| !it.is_empty()));
    }
    devnet.stop();
    copy_over(&devnet.dir(), &snapshot);
    devnet.open(&[]);
    pay(&devnet, &mut wallet, 30);
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    devnet.stop();
    fs::remove_dir_all(devnet.dir()).unwrap();
    copy_over(&snapshot, &devnet.dir());
    devnet.open(&[]);

    // While the other chain is shorter, and once it is longer.
    let mut other = Wallet::new(1);
    for count in [1, end as usize] {
        pay(&devnet, &mut other, count);
        for flags in [&[][..], &["--no-verify"]] {
            assert!(fails(&mut backup(&devnet, flags)).contains("the cluster has gone back"));
        }
    }
    succeeds(forewarn(["replay", "--dir"]).arg(backup_dir(&devnet)));
    assert_eq!(restored_head(&devnet, &[]), end);
}

#[test]
fn a_node_of_a_history_that_was_given_up_adds_nothing_to_a_backup() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let [snapshot, rival, other] =
        ["snapshot", "rival", "other"].map(|it| devnet.scratch().join(it));
    pay(&devnet, &mut wallet, 2);
    succeeds(&mut backup(&devnet, &[]));
    for note in (0..5).map(|id| NodeFolder::new(devnet.node_dir(id)).remembered_file()) {
        eventually("it has its note", || fs::read(&note).ok().filter(|it| !it.is_empty()));
    }
    devnet.stop();
    copy_over(&devnet.dir(), &snapshot);
    devnet.open(&[]);
    pay(&devnet, &mut wallet, 10);
    // That flushes its store, so it starts with those blocks applied.
    let rivals =
        last_number(&succeeds(devnet.command(&["backup", "--node", "4"]).arg("--to").arg(other)));
    devnet.stop();
    fs::rename(devnet.node_dir(4), &rival).unwrap();
    fs::remove_dir_all(devnet.dir()).unwrap();
    copy_over(&snapshot, &devnet.dir());
    devnet.open(&[]);
    devnet.end_node(4, Signal::TERM);
    fs::remove_dir_all(devnet.node_dir(4))
        .and_then(|()| fs::rename(&rival, devnet.node_dir(4)))
        .unwrap();
    start_cut_off(&mut devnet, 4);

    // While it is ahead of the cluster, and when it is level.
    let mut payer = Wallet::new(1);
    for _ in 0..2 {
        let error = fails(&mut backup(&devnet, &["--node", "4"]));
        assert!(error.contains("node 4 is at block") || error.contains("differ at"), "{error}");
        while pay(&devnet, &mut payer, 1) < rivals {}
    }
    succeeds(&mut backup(&devnet, &[]));
}

#[test]
fn a_donor_that_cannot_read_gives_way_to_another() {
    let mut devnet = Devnet::start(5, &[]);
    let faults = ReadFaults::new(&mut devnet);
    for id in 1..5 {
        devnet.end_node(id, Signal::TERM);
        devnet.start_node(id);
        devnet.wait_until_serving(id);
    }
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    let receipted = pay(&devnet, &mut Wallet::new(0), 3);
    // A donor reads its genesis state by these links, and nothing else does.
    faults.fail("/data/offers/");
    assert!(last_number(&succeeds(&mut backup(&devnet, &[]))) >= receipted);
}

#[test]
fn donors_whose_state_fails_the_check_give_way_to_a_sound_one() {
    let mut devnet = Devnet::start(5, &[]);
    let receipted = pay(&devnet, &mut Wallet::new(0), 3);
    (1..5).for_each(|id| invent(&mut devnet, id, &[Address::repeat_byte(0x79)]));
    // A leader is asked last.
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    assert!(last_number(&succeeds(&mut backup(&devnet, &[]))) >= receipted);
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
}

#[test]
fn a_wrong_state_does_not_replace_the_backups() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay(&devnet, &mut wallet, 3);
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    invent(&mut devnet, 2, &[Address::repeat_byte(0x79)]);
    let receipted = pay(&devnet, &mut wallet, 3);
    // With a checkpoint gone, a new one is due.
    let (newest, aside) = (largest(&devnet, "checkpoint"), devnet.scratch().join("aside"));
    fs::rename(&newest, &aside).unwrap();
    let error = fails(&mut backup(&devnet, &["--node", "2"]));
    assert!(error.contains("does not match its state root"), "{error}");
    fs::rename(&aside, &newest).unwrap();
    succeeds(&mut verify(&devnet));
    assert_eq!(restored_head(&devnet, &[]), end);

    // Unchecked, it does. The blocks still give the right one, and so does the next run.
    fs::remove_file(&newest).unwrap();
    succeeds(&mut backup(&devnet, &["--node", "2", "--no-verify"]));
    assert!(fails(&mut verify(&devnet)).contains("does not match its state root"));
    assert!(restored_head(&devnet, &[]) >= receipted);
    succeeds(&mut backup(&devnet, &["--node", "3"]));
    succeeds(&mut verify(&devnet));
}

fn verify(devnet: &Devnet) -> Command {
    let mut command = forewarn(["verify", "--dir"]);
    command.arg(backup_dir(devnet));
    command
}

fn largest(devnet: &Devnet, kind: &str) -> PathBuf {
    objects(devnet, kind).into_iter().max_by_key(|it| it.metadata().unwrap().len()).unwrap()
}

fn genesis_state(devnet: &Devnet) -> PathBuf {
    objects(devnet, "state").into_iter().min_by_key(|it| it.metadata().unwrap().len()).unwrap()
}

/// A state that takes seconds to copy at the lowest rate.
fn with_a_large_state() -> Devnet {
    let scratch = tempfile::tempdir().unwrap();
    let state = scratch.path().join("state");
    let account = |number: u64| {
        let address = Address::from_word(keccak256(number.to_be_bytes()));
        format!("{}\n", json!({"address": address, "balance": "100000000000000000000"}))
    };
    fs::write(&state, (0..100_000).map(account).collect::<String>()).unwrap();
    Devnet::start(5, &["--state", state.to_str().unwrap()])
}

#[test]
fn another_donor_does_not_send_the_state_or_the_genesis_again() {
    let (devnet, mut wallet) = (with_a_large_state(), Wallet::new(0));
    pay(&devnet, &mut wallet, 3);
    succeeds(&mut backup(&devnet, &["--node", "1"]));
    let (receipted, held) = (pay(&devnet, &mut wallet, 3), objects(&devnet, "state"));
    succeeds(&mut backup(&devnet, &["--node", "2"]));
    assert!(held.len() == 2 && objects(&devnet, "state") == held);
    let checked = succeeds(forewarn(["replay", "--dir"]).arg(backup_dir(&devnet)));
    assert!(last_number(&checked) >= receipted, "{checked}");
}

#[test]
fn a_write_may_take_longer_than_a_peer_would_wait() {
    let devnet = Devnet::start(4, &[]);
    let (command, trace) = (backup(&devnet, &[]), devnet.scratch().join("trace"));
    let mut slowed = Command::new("strace");
    // The second is that of a part of the state.
    slowed.args(["-f", "-e", "trace=/^link", "-e", "inject=/^link:delay_enter=32s:when=2", "-o"]);
    succeeds(slowed.arg(&trace).arg(command.get_program()).args(command.get_args()));
    assert!(fs::read_to_string(trace).unwrap().contains("DELAYED"));
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_halt_during_the_copy_is_noted() {
    let mut devnet = with_a_large_state();
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));

    let mut command = backup(&devnet, &["--node", "4", "--rate", "1MB"]);
    let mut run = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let pid = rustix::process::Pid::from_child(&run);
    eventually("the copy begins", || objects(&devnet, "spare").pop());
    rustix::process::kill_process(pid, Signal::STOP).unwrap();
    let wrong = block_of(&devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1)));
    eventually("it halts", || alarm(&devnet, 4));
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    assert!(run.wait().unwrap().success());

    let error = fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
    assert!(error.contains(&format!("the audit found block {wrong} wrong")), "{error}");
    // Had no follower audited it, its state root would still give it away.
    let error = fails(&mut verify(&devnet));
    assert!(error.contains("does not match its state root"), "{error}");
    assert_eq!(restored_head(&devnet, &["--to-block", &(wrong - 1).to_string()]), wrong - 1);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_wrong_block_that_no_audit_noted_is_not_restored() {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop_checking();
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));
    let wrong = block_of(&devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1)));
    succeeds(&mut backup(&devnet, &["--node", "4", "--no-verify"]));

    let error = fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
    assert!(error.contains("does not match its state root"), "{error}");
    assert_eq!(restored_head(&devnet, &["--to-block", &(wrong - 1).to_string()]), wrong - 1);
}

#[test]
fn damage_is_reported_and_the_next_run_repairs_it() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let dir = backup_dir(&devnet);
    pay(&devnet, &mut wallet, 10);
    succeeds(&mut backup(&devnet, &[]));
    let cut = |path: &Path| {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap()
    };
    let damages: [&dyn Fn(); 9] = [
        &|| flip(&largest(&devnet, "tail"), |length| length - 1),
        &|| flip(&largest(&devnet, "tail"), |length| length / 2),
        &|| cut(&largest(&devnet, "tail")),
        &|| fs::remove_file(largest(&devnet, "tail")).unwrap(),
        &|| flip(&genesis_state(&devnet), |length| length / 2),
        &|| flip(&largest(&devnet, "state"), |length| length / 2),
        &|| flip(&largest(&devnet, "checkpoint"), |length| length / 2),
        &|| flip(&largest(&devnet, "head"), |length| length / 2),
        &|| cut(&largest(&devnet, "spare")),
    ];
    for damage in damages {
        damage();
        for check in ["verify", "replay"] {
            assert!(fails(forewarn([check, "--dir"]).arg(&dir)).contains("damaged"));
        }
        let end = last_number(&succeeds(&mut backup(&devnet, &[])));
        succeeds(forewarn(["replay", "--dir"]).arg(&dir));
        assert_eq!(restored_head(&devnet, &[]), end);
    }

    // Nothing then shows how far it reached, or that the cluster has its blocks.
    ["head", "spare"].iter().for_each(|it| flip(&largest(&devnet, it), |length| length / 2));
    let held = objects(&devnet, "tail");
    for mut command in
        [verify(&devnet), backup(&devnet, &[]), restore(&devnet, &Devnet::unstarted(), &[])]
    {
        assert!(fails(&mut command).contains("damaged"));
    }
    assert_eq!(objects(&devnet, "tail"), held);
}

#[test]
fn a_run_whose_reads_fail_removes_nothing() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay(&devnet, &mut wallet, 3);
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    pay(&devnet, &mut wallet, 3);
    let faults = ReadFaults::new(&mut devnet);
    for files in [".state", ".tail", ".checkpoint", "/heads/"] {
        faults.fail(files);
        fails(backup(&devnet, &[]).envs(devnet.env.clone()));
        faults.end();
        succeeds(&mut verify(&devnet));
        assert_eq!(restored_head(&devnet, &[]), end);
    }
}

#[test]
fn a_run_that_fails_or_is_killed_as_it_repairs_leaves_the_blocks_before_the_damage() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 3);
    pay(&devnet, &mut wallet, 30);
    succeeds(&mut backup(&devnet, &[]));
    flip(&largest(&devnet, "tail"), |length| length * 3 / 4);
    ReadFaults::new(&mut devnet).fail(".state");
    fails(backup(&devnet, &[]).envs(devnet.env.clone()));
    for later in [1, 2] {
        assert_eq!(restored_head(&devnet, &["--to-block", &early.to_string()]), early);
        let head = objects(&devnet, "head").remove(0);
        let number: u64 = head.file_stem().unwrap().to_str().unwrap().parse().unwrap();
        let (command, mut killed) = (backup(&devnet, &[]), Command::new("strace"));
        killed.args([
            "-f",
            "-e",
            "trace=/^link",
            "-e",
            "inject=/^link:error=EIO:signal=KILL",
            "-P",
        ]);
        killed.arg(format!("backup/heads/{}.head", number + later));
        let said =
            killed.arg(command.get_program()).args(command.get_args()).output().unwrap().stderr;
        assert!(String::from_utf8(said).unwrap().contains("killed by SIGKILL"));
    }
    assert_eq!(restored_head(&devnet, &["--to-block", &early.to_string()]), early);
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    assert_eq!(restored_head(&devnet, &[]), end);
}

#[test]
fn a_bad_sector_is_repaired_by_the_next_run() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 2);
    pay(&devnet, &mut wallet, 40);
    succeeds(&mut backup(&devnet, &[]));
    let mut faults = ReadFaults::new(&mut devnet);
    for kind in ["tail", "state", "checkpoint", "head"] {
        let (object, env) = (largest(&devnet, kind), || devnet.env.clone());
        let at = object.metadata().unwrap().len() * 3 / 4;
        faults.spoil(&object, at..at + 1);
        fails(verify(&devnet).envs(env()));
        let to_early = ["--to-block", &early.to_string()];
        succeeds(restore(&devnet, &Devnet::unstarted(), &to_early).envs(env()));
        let end = last_number(&succeeds(backup(&devnet, &[]).envs(env())));
        succeeds(verify(&devnet).envs(env()));
        assert_eq!(restored_head(&devnet, &[]), end);
    }
}

#[test]
fn a_backups_volume_needs_no_symbolic_links() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    for _ in 0..2 {
        let receipted = pay(&devnet, &mut wallet, 3);
        let (command, mut refused) = (backup(&devnet, &[]), Command::new("strace"));
        refused.args(["-f", "-e", "trace=/symlink", "-e", "inject=/symlink:error=EOPNOTSUPP"]);
        let said = succeeds(refused.arg(command.get_program()).args(command.get_args()));
        assert!(last_number(&said) >= receipted, "{said}");
        succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
    }
}

#[test]
fn an_operators_own_files_beside_a_backup_stay() {
    let devnet = Devnet::start(4, &[]);
    let kept = ["data.old/log", "notes.json"].map(|it| backup_dir(&devnet).join(it));
    fs::create_dir_all(kept[0].parent().unwrap()).unwrap();
    kept.iter().for_each(|it| fs::write(it, "{}").unwrap());
    succeeds(&mut backup(&devnet, &[]));
    assert!(kept.iter().all(|it| it.exists()));
}

/// A link to another file system stands in for a mount.
#[test]
fn no_new_backup_begins_where_a_volume_is_missing() {
    let (devnet, volume) = (Devnet::start(4, &[]), tempfile::tempdir_in("/dev/shm").unwrap());
    let point = backup_dir(&devnet);
    std::os::unix::fs::symlink(volume.path(), &point).unwrap();
    succeeds(&mut backup(&devnet, &[]));
    fs::remove_file(&point).and_then(|()| fs::create_dir(&point)).unwrap();
    let refusal = fails(&mut backup(&devnet, &[]));
    assert!(refusal.contains("is not mounted") && point.read_dir().unwrap().next().is_none());
    fs::remove_file(refusal.trim().rsplit_once("remove ").unwrap().1).unwrap();
    succeeds(&mut backup(&devnet, &[]));
}

#[test]
fn a_backup_learns_of_nodes_that_another_operators_folder_has_added() {
    let mut devnet = Devnet::start(4, &[]);
    let copy = devnet.scratch().join("copy");
    fs::create_dir(&copy).unwrap();
    succeeds(Command::new("cp").arg("-a").args([&devnet.dir().join("operator"), &copy]));
    devnet.add_node(4);
    succeeds(
        forewarn(["backup", "--node", "4", "--dir"])
            .arg(&copy)
            .arg("--to")
            .arg(backup_dir(&devnet)),
    );
    let roster = forewarn_config::OperatorFolder::new(copy).load_roster().unwrap();
    assert!(roster.ids().eq(0..5));
}
