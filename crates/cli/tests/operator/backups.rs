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
    // A donor reads its state by these links, and nothing else does.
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
    // With a part gone, the backup cannot build on its own state.
    let store = backup_dir(&devnet).join("data/store");
    let (part, aside) = (parts(&store).remove(0), devnet.scratch().join("part"));
    fs::rename(&part, &aside).unwrap();
    let error = fails(&mut backup(&devnet, &["--node", "2"]));
    assert!(error.contains("does not match its state root"), "{error}");
    fs::rename(&aside, &part).unwrap();
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
    assert_eq!(restored_head(&devnet, &[]), end);

    // Unchecked, it does. The blocks still give the right one, and so does the next run.
    fs::remove_dir_all(&store).unwrap();
    succeeds(&mut backup(&devnet, &["--node", "2", "--no-verify"]));
    assert!(restored_head(&devnet, &[]) >= receipted);
    succeeds(&mut backup(&devnet, &["--node", "3"]));
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
}

fn parts(store: &Path) -> Vec<PathBuf> {
    files(store, |path| path.extension().is_some())
}

#[test]
fn another_donor_does_not_send_the_state_again() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay(&devnet, &mut wallet, 3);
    succeeds(&mut backup(&devnet, &["--node", "1"]));
    let receipted = pay(&devnet, &mut wallet, 3);
    succeeds(&mut backup(&devnet, &["--node", "2"]));

    let [genesis, store] = ["genesis", "store"].map(|it| backup_dir(&devnet).join("data").join(it));
    for name in parts(&store).iter().map(|part| part.file_name().unwrap()) {
        let is_sent = devnet.node_dir(2).join("data/store").join(name).exists();
        assert!(!is_sent || genesis.join(name).exists(), "{name:?}");
    }
    let checked = succeeds(forewarn(["replay", "--dir"]).arg(backup_dir(&devnet)));
    assert!(last_number(&checked) >= receipted, "{checked}");
}

#[test]
fn a_donor_that_imported_the_genesis_for_itself_adds_no_second_copy_of_it() {
    let (mut devnet, other) = (Devnet::start(4, &[]), Devnet::start(4, &[]));
    devnet.end_node(2, Signal::TERM);
    let genesis = |dir: PathBuf| dir.join("data/genesis");
    fs::remove_dir_all(genesis(devnet.node_dir(2))).unwrap();
    copy_over(&genesis(other.node_dir(2)), &genesis(devnet.node_dir(2)));
    devnet.start_node(2);
    devnet.wait_until_serving(2);
    pay(&devnet, &mut Wallet::new(0), 3);
    succeeds(&mut backup(&devnet, &["--node", "1"]));
    let held = || parts(&genesis(backup_dir(&devnet)));
    let first = held();
    succeeds(&mut backup(&devnet, &["--node", "2"]));
    assert_eq!(held(), first);

    // With a part gone it takes the donor's, and then keeps no other.
    fs::remove_file(&first[0]).unwrap();
    fs::write(genesis(backup_dir(&devnet)).join("0000000000000000.entries"), "left").unwrap();
    succeeds(&mut backup(&devnet, &["--node", "2"]));
    assert_eq!(held().len(), first.len());
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
}

#[test]
fn a_part_may_take_longer_to_check_than_its_donor_waits() {
    let devnet = Devnet::start(4, &[]);
    let part = parts(&devnet.node_dir(0).join("data/genesis")).remove(0);
    let copy = backup_dir(&devnet).join("data/incoming").join(part.file_name().unwrap());
    let (command, trace) = (backup(&devnet, &[]), devnet.scratch().join("trace"));
    let mut slowed = Command::new("strace");
    slowed.args(["-f", "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=32s:when=1", "-P"]);
    slowed.arg(copy.with_added_extension("partial")).arg("-o").arg(&trace);
    succeeds(slowed.arg(command.get_program()).args(command.get_args()));
    assert!(fs::read_to_string(trace).unwrap().contains("DELAYED"));
}

#[test]
fn a_halt_during_the_copy_is_noted() {
    // Enough state that copying it takes seconds.
    let scratch = tempfile::tempdir().unwrap();
    let state = scratch.path().join("state");
    let account = |number: u64| {
        let address = Address::from_word(keccak256(number.to_be_bytes()));
        format!("{}\n", json!({"address": address, "balance": "100000000000000000000"}))
    };
    fs::write(&state, (0..100_000).map(account).collect::<String>()).unwrap();
    let mut devnet = Devnet::start(5, &["--state", state.to_str().unwrap()]);
    invent(&mut devnet, 2, &[PAYEE]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "2"]));

    let mut command = backup(&devnet, &["--node", "4", "--rate", "1MB"]);
    let mut run = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let pid = rustix::process::Pid::from_child(&run);
    eventually("the copy begins", || {
        backup_dir(&devnet).join("data/incoming").exists().then_some(())
    });
    rustix::process::kill_process(pid, Signal::STOP).unwrap();
    let wrong = block_of(&devnet.client(2).send(&Wallet::new(0).pay(PAYEE, 1)));
    eventually("it halts", || alarm(&devnet, 4));
    rustix::process::kill_process(pid, Signal::CONT).unwrap();
    assert!(run.wait().unwrap().success());

    let error = fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
    assert!(error.contains(&format!("the audit found block {wrong} wrong")), "{error}");
    // Had no follower audited it, its state root would still give it away.
    fs::remove_file(backup_dir(&devnet).join(format!("halted-{wrong}"))).unwrap();
    fs::remove_file(backup_dir(&devnet).join("notes.json")).unwrap();
    let error = fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
    assert!(error.contains("does not match its state root"), "{error}");
    assert_eq!(restored_head(&devnet, &["--to-block", &(wrong - 1).to_string()]), wrong - 1);
}

#[test]
fn damage_is_reported_and_the_next_run_mends_it() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let dir = backup_dir(&devnet);
    pay(&devnet, &mut wallet, 10);
    succeeds(&mut backup(&devnet, &[]));
    let genesis_part = || parts(&dir.join("data/genesis")).remove(0);
    let cut = |path: &Path| {
        let file = fs::File::options().write(true).open(path).unwrap();
        file.set_len(file.metadata().unwrap().len() - 1).unwrap()
    };
    let damages: [&dyn Fn(); 4] = [
        &|| flip(&last_segment(&dir), |length| length - 1),
        &|| flip(&last_segment(&dir), |length| length / 2),
        &|| cut(&last_segment(&dir)),
        &|| flip(&genesis_part(), |length| length / 2),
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

    let notes = dir.join("notes.json");
    fs::write(&notes, fs::read_to_string(&notes).unwrap().replace("64MiB", "65MiB")).unwrap();
    assert!(fails(forewarn(["verify", "--dir"]).arg(&dir)).contains("damaged"));
}

#[test]
fn a_check_fails_on_a_lost_or_damaged_file_beside_the_chain_and_the_next_run_mends_it() {
    let devnet = Devnet::start(5, &[]);
    let dir = backup_dir(&devnet);
    pay(&devnet, &mut Wallet::new(0), 3);
    succeeds(&mut backup(&devnet, &[]));
    let lose: fn(&Path) = |path| fs::remove_file(path).unwrap();
    let damage: fn(&Path) = |path| flip(path, |length| length / 2);
    let harms = [
        ("cluster.pem", lose),
        ("cluster.pem", damage),
        ("notes.json", lose),
        ("data/log/committed", damage),
    ];
    for (name, harm) in harms {
        harm(&dir.join(name));
        for check in ["verify", "replay"] {
            let error = fails(forewarn([check, "--dir"]).arg(&dir));
            assert!(error.contains(name), "{error}");
        }
        let end = last_number(&succeeds(&mut backup(&devnet, &[])));
        succeeds(forewarn(["verify", "--dir"]).arg(&dir));
        assert_eq!(restored_head(&devnet, &[]), end);
    }
}

#[test]
fn notes_without_a_digest_pass_a_check_only_if_a_restore_takes_them() {
    let devnet = Devnet::start(5, &[]);
    succeeds(&mut backup(&devnet, &[]));
    let (dir, sound) = (backup_dir(&devnet), as_earlier_versions_left_it(&backup_dir(&devnet)));
    succeeds(forewarn(["verify", "--dir"]).arg(&dir));
    for (field, damaged) in [("settings", json!("cachd = 1")), ("retirements", json!([1, 2]))] {
        let mut notes = sound.clone();
        notes[field] = damaged;
        fs::write(dir.join("notes.json"), notes.to_string()).unwrap();
        fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
        assert!(fails(forewarn(["verify", "--dir"]).arg(&dir)).contains("notes.json"));
    }
}

/// Takes from a backup what 0.4.0 added, and returns its notes.
fn as_earlier_versions_left_it(dir: &Path) -> Value {
    let path = dir.join("notes.json");
    let mut notes: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    notes
        .as_object_mut()
        .unwrap()
        .retain(|key, _| !["head", "cluster", "digest"].contains(&&**key));
    fs::write(&path, notes.to_string()).unwrap();
    fs::remove_file(dir.join("data/log/committed")).unwrap();
    notes
}

#[test]
fn a_run_whose_reads_fail_removes_nothing() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay(&devnet, &mut wallet, 3);
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    pay(&devnet, &mut wallet, 3);
    let mut faults = ReadFaults::new(&mut devnet);
    faults.fail(".entries");
    fails(backup(&devnet, &[]).envs(devnet.env.clone()));
    faults.end();
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
    assert_eq!(restored_head(&devnet, &[]), end);

    let part = parts(&backup_dir(&devnet).join("data/genesis")).remove(0);
    faults.spoil(&part, 0..u64::MAX);
    succeeds(backup(&devnet, &[]).envs(devnet.env.clone()));
    assert!(faults.is_replaced(&part));
}

#[test]
fn the_copy_of_a_part_that_was_checked_is_the_one_that_is_kept() {
    let devnet = Devnet::start(5, &[]);
    succeeds(&mut backup(&devnet, &[]));
    let data = backup_dir(&devnet).join("data");
    let part = parts(&data.join("genesis")).remove(0);
    // As a run leaves it that has fetched the part again, and is then killed.
    fs::create_dir(data.join("incoming")).unwrap();
    fs::copy(&part, data.join("incoming").join(part.file_name().unwrap())).unwrap();
    flip(&part, |length| length / 2);
    succeeds(&mut backup(&devnet, &[]));
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
}

#[test]
fn a_run_that_fails_to_mend_the_log_leaves_the_blocks_before_the_damage() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 3);
    pay(&devnet, &mut wallet, 30);
    succeeds(&mut backup(&devnet, &[]));
    flip(&last_segment(&backup_dir(&devnet)), |length| length * 3 / 4);
    // It must fetch a part before the log, and cannot check it.
    fs::remove_dir_all(backup_dir(&devnet).join("data/store")).unwrap();
    ReadFaults::new(&mut devnet).fail(".partial");
    fails(backup(&devnet, &[]).envs(devnet.env.clone()));
    assert_eq!(restored_head(&devnet, &["--to-block", &early.to_string()]), early);
}

/// Cuts a backup's log into segments, as a long one would be.
fn cut_log(devnet: &Devnet) -> forewarn_log::LogReader {
    let (dir, disk) = (backup_dir(devnet).join("data/log"), Disk::cached().unwrap());
    let (mut writer, log) = forewarn_log::Log::open(&dir, disk).unwrap();
    let entries = log.entries(2, usize::MAX).unwrap();
    writer.truncate_after(1).unwrap();
    writer.set_segment_bytes(1);
    entries.chunks(10).for_each(|some| writer.append(some).unwrap());
    log
}

#[test]
fn a_run_that_is_killed_as_it_mends_the_log_leaves_the_blocks_before_the_damage() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 3);
    pay(&devnet, &mut wallet, 30);
    succeeds(&mut backup(&devnet, &[]));
    let segment = last_segment(&backup_dir(&devnet));
    let draft = segment.with_file_name("end.new").join(segment.file_name().unwrap());
    flip(&segment, |length| length * 3 / 4);
    for (calls, path) in [("/write", &draft), ("/rename", &draft), ("/write|sync", &segment)] {
        let (command, mut killed) = (backup(&devnet, &[]), Command::new("strace"));
        killed.args(["-f", "-e", &format!("trace={calls}")]);
        killed.args(["-e", &format!("inject={calls}:error=EIO:signal=KILL"), "-P"]);
        // A backup names its files from the folder that it holds open.
        killed.arg(path.strip_prefix(backup_dir(&devnet).join("data")).unwrap()).arg("-P");
        killed.arg(path).arg(command.get_program()).args(command.get_args());
        let said = String::from_utf8(killed.output().unwrap().stderr).unwrap();
        assert!(said.contains("killed by SIGKILL"), "{calls} {path:?}: {said}");
        assert_eq!(restored_head(&devnet, &["--to-block", &early.to_string()]), early);
    }
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    assert_eq!(restored_head(&devnet, &[]), end);
}

#[test]
fn a_bad_sector_in_the_log_is_mended_by_the_next_run() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 2);
    pay(&devnet, &mut wallet, 40);
    succeeds(&mut backup(&devnet, &[]));
    let mut faults = ReadFaults::new(&mut devnet);
    let mut check = |segment: &Path, at: fn(u64) -> u64| {
        let (at, env) = (at(segment.metadata().unwrap().len()), || devnet.env.clone());
        faults.spoil(segment, at..at + 1);
        fails(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)).envs(env()));
        let to_early = ["--to-block", &early.to_string()];
        succeeds(restore(&devnet, &Devnet::unstarted(), &to_early).envs(env()));
        let end = last_number(&succeeds(backup(&devnet, &[]).envs(env())));
        assert!(faults.is_replaced(segment));
        succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)).envs(env()));
        assert_eq!(restored_head(&devnet, &[]), end);
    };
    check(&last_segment(&backup_dir(&devnet)), |length| length / 2);

    let log = cut_log(&devnet);
    let segments = Vec::from_iter(log.segments().into_iter().map(|it| log.segment_path(it)));
    let [.., older, _, newest_sealed, last] = &segments[..] else { panic!("{segments:?}") };
    check(older, |length| length / 2);
    check(newest_sealed, |length| length - 1);
    check(last, |_| 0);
    check(&last.with_file_name("committed"), |_| 0);
}

#[test]
fn a_run_that_cannot_read_the_log_for_a_while_leaves_it_whole() {
    let mut devnet = Devnet::start(5, &[]);
    pay(&devnet, &mut Wallet::new(0), 30);
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    cut_log(&devnet);
    ReadFaults::new(&mut devnet).fail("/backup/data/log/");
    fails(backup(&devnet, &[]).envs(devnet.env.clone()));
    succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
    assert_eq!(restored_head(&devnet, &[]), end);
}

#[test]
fn damage_in_several_of_the_last_segments_is_mended() {
    let devnet = Devnet::start(5, &[]);
    pay(&devnet, &mut Wallet::new(0), 40);
    succeeds(&mut backup(&devnet, &[]));
    let log = cut_log(&devnet);
    for first in log.segments().into_iter().rev().take(3) {
        flip(&log.segment_path(first), |length| length / 2);
        flip(&log.segment_path(first), |length| length - 1);
    }
    let end = last_number(&succeeds(&mut backup(&devnet, &["--no-verify"])));
    succeeds(forewarn(["replay", "--dir"]).arg(backup_dir(&devnet)));
    assert_eq!(restored_head(&devnet, &[]), end);
}

#[test]
fn an_older_segment_is_mended_too() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 2);
    pay(&devnet, &mut wallet, 40);
    let mut end = last_number(&succeeds(&mut backup(&devnet, &[])));
    let log = cut_log(&devnet);
    let segment = log.segment_path(log.index_of_block(early + 20).unwrap());

    // Each with whether it takes a record. Sound ones are read without their footer.
    let damages: [(&dyn Fn(), bool); 3] = [
        (&|| flip(&segment, |length| length / 2), true),
        (&|| flip(&segment, |length| length - 1), false),
        (&|| fs::remove_file(&segment).unwrap(), true),
    ];
    for (damage, takes_record) in damages {
        damage();
        fails(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
        if takes_record {
            let error = fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
            assert!(error.contains("restored only up to block"), "{error}");
        } else {
            assert_eq!(restored_head(&devnet, &[]), end);
        }
        assert_eq!(restored_head(&devnet, &["--to-block", &early.to_string()]), early);
        end = last_number(&succeeds(&mut backup(&devnet, &[])));
        succeeds(forewarn(["verify", "--dir"]).arg(backup_dir(&devnet)));
        assert_eq!(restored_head(&devnet, &[]), end);
    }
}

#[test]
fn the_loss_of_the_only_sealed_segment_is_mended() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    pay(&devnet, &mut wallet, 5);
    succeeds(&mut backup(&devnet, &[]));
    let (dir, disk) = (backup_dir(&devnet).join("data/log"), Disk::cached().unwrap());
    let (mut writer, log) = forewarn_log::Log::open(&dir, disk).unwrap();
    let later = log.entries(4, usize::MAX).unwrap();
    writer.truncate_after(3).unwrap();
    writer.set_segment_bytes(1);
    writer.append(&later).unwrap();
    fs::remove_file(log.segment_path(1)).unwrap();
    let end = last_number(&succeeds(&mut backup(&devnet, &[])));
    assert_eq!(restored_head(&devnet, &[]), end);
}

#[test]
fn a_backup_with_no_noted_head_does_not_pass_for_a_shorter_one() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (dir, early) = (backup_dir(&devnet), pay(&devnet, &mut wallet, 2));
    pay(&devnet, &mut wallet, 30);
    succeeds(&mut backup(&devnet, &[]));
    as_earlier_versions_left_it(&dir);
    let (path, segment) = (dir.join("notes.json"), last_segment(&dir));

    let whole = fs::read(&segment).unwrap();
    let damages: [&dyn Fn(); 2] = [&|| flip(&segment, |length| length - 1), &|| {
        fs::write(&segment, &whole[..whole.len() * 3 / 4]).unwrap()
    }];
    for damage in damages {
        damage();
        fails(forewarn(["verify", "--dir"]).arg(&dir));
        let error = fails(&mut restore(&devnet, &Devnet::unstarted(), &[]));
        assert!(error.contains("With --to-block"), "{error}");
        assert_eq!(restored_head(&devnet, &["--to-block", &early.to_string()]), early);

        let held = || [&path, &segment, &dir.join("data/store/manifest")].map(fs::read);
        let before = held().map(Result::unwrap);
        assert!(fails(&mut backup(&devnet, &[])).contains("choose a new folder"));
        assert!(held().map(Result::unwrap) == before);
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
