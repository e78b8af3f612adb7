//! What can be had from a backup, and how it reaches the hosts.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;

use rustix::process::geteuid;

use crate::harness::{executable, fails, forewarn};
use crate::*;

const NOBODY: u32 = 65_534;

#[test]
fn a_bad_record_costs_only_the_blocks_from_it_on() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 3).to_string();
    pay(&devnet, &mut wallet, 30);
    succeeds(&mut backup(&devnet, &[]));
    flip(&objects(&devnet, "tail")[0], |length| length * 3 / 4);

    for flags in [&[][..], &["--no-verify"]] {
        let error = fails(&mut restore(&devnet, &Devnet::unstarted(), flags));
        let (_, advice) = error.split_once("With --to-block ").expect(&error);
        for block in ["0", &early, advice.split(' ').next().unwrap()] {
            let flags = [flags, &["--to-block", block]].concat();
            assert_eq!(restored_head(&devnet, &flags).to_string(), block);
        }
    }
}

#[test]
fn a_backup_that_cannot_be_written_is_verified_and_restored() {
    let (devnet, new) = (Devnet::start(5, &[]), Devnet::unstarted());
    pay(&devnet, &mut Wallet::new(0), 3);
    succeeds(&mut backup(&devnet, &[]));
    let (dir, installed) = (backup_dir(&devnet), new.scratch().join("forewarn"));
    succeeds(Command::new("install").arg(executable()).arg(&installed));
    let chmod =
        |mode: &str, path: &Path| succeeds(Command::new("chmod").args(["-R", mode]).arg(path));
    chmod("a+rX", devnet.scratch());
    chmod("a+rwX", new.scratch());
    chmod("a-w", &dir);
    let mut verify = forewarn(["verify", "--dir"]);
    verify.arg(&dir);
    for command in [restore(&devnet, &new, &[]), verify] {
        let mut unprivileged = Command::new(&installed);
        // Root may write anywhere.
        if geteuid().is_root() {
            unprivileged.uid(NOBODY).gid(NOBODY);
        }
        succeeds(unprivileged.args(command.get_args()));
    }
    chmod("u+w", &dir);
}

#[test]
fn a_check_leaves_its_lock_to_the_folders_owner() {
    let cluster = Devnet::unstarted();
    succeeds(&mut cluster.command(&["init", "--for-testing", "--hosts", "a,b,c,d"]));
    let owner = if geteuid().is_root() { NOBODY } else { geteuid().as_raw() };
    std::os::unix::fs::chown(cluster.node_dir(0), Some(owner), None).unwrap();
    succeeds(&mut cluster.node_command(0, &["verify"]));
    for lock in ["lock", "lock/lock"] {
        assert_eq!(cluster.node_dir(0).join(lock).metadata().unwrap().uid(), owner);
    }
}

#[test]
fn a_restored_folder_that_is_copied_over_an_old_one_is_refused() {
    let (mut old, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let kept = pay(&old, &mut wallet, 3);
    pay(&old, &mut wallet, 3);
    succeeds(&mut backup(&old, &[]));
    old.stop();
    let mut new = Devnet::unstarted();
    succeeds(&mut restore(&old, &new, &["--to-block", &kept.to_string()]));

    copy_over(&new.node_dir(0), &old.node_dir(0));
    for _ in 0..2 {
        let error = start_fails(&old.node_dir(0));
        assert!(error.contains("copied over") && error.contains("data/log/committed"), "{error}");
    }

    // Once it has started, the folder is free to grow.
    for _ in 0..2 {
        (0..5).for_each(|id| new.start_node(id));
        (0..5).for_each(|id| new.wait_until_serving(id));
        assert_eq!(new.client(0).balance(PAYEE, &json!("latest")), U256::from(3));
        new.stop();
    }
}

#[test]
fn a_node_clears_what_an_interrupted_check_left() {
    let mut devnet = Devnet::start(4, &[]);
    devnet.end_node(1, Signal::TERM);
    let store = devnet.node_dir(1).join("data/store");
    let left = ["data/scratch-store", "scratch-store"].map(|it| devnet.node_dir(1).join(it));
    left.iter().for_each(|left| copy_over(&store, left));
    devnet.start_node(1);
    devnet.wait_until_serving(1);
    assert!(left.iter().all(|it| !it.exists()));
}

/// A second copy by root leaves one that the node's user cannot delete.
#[test]
fn a_store_is_replaced_without_deleting_a_folder_in_it() {
    let mut devnet = Devnet::start(4, &[]);
    pay(&devnet, &mut Wallet::new(0), 3);
    devnet.end_node(1, Signal::TERM);
    let store = devnet.node_dir(1).join("data/store");
    fs::create_dir(store.join("roots")).unwrap();
    fs::remove_file(store.join("manifest")).unwrap();
    devnet.start_node(1);
    let balance = || devnet.client(1).try_call("eth_getBalance", json!([PAYEE, "pending"])).ok();
    assert_eq!(eventually("it serves", balance), json!(U256::from(3)));
    assert!(store.join("roots").exists());
}

#[test]
fn a_check_copies_no_state_from_a_volume_that_holds_only_the_data() {
    let mut devnet = Devnet::start(4, &[]);
    devnet.end_node(1, Signal::TERM);
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    copy_over(&devnet.node_dir(1).join("data"), volume.path());
    std::os::unix::fs::symlink(volume.path(), folder.path().join("data")).unwrap();
    fs::copy(devnet.node_dir(1).join("forewarn.toml"), folder.path().join("forewarn.toml"))
        .unwrap();
    // No file may grow past 4 KiB, which is less than any part.
    let mut limited = Command::new("prlimit");
    limited.arg("--fsize=4096").arg(harness::executable());
    succeeds(limited.args(["verify", "--dir"]).arg(folder.path()));
}

#[test]
fn a_newcomers_folder_that_is_copied_over_an_old_one_is_refused() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["add-node", "--create-only", "--host", &devnet.host(5)]));
    devnet.end_node(4, Signal::TERM);
    copy_over(&devnet.node_dir(5), &devnet.node_dir(4));
    assert!(start_fails(&devnet.node_dir(4)).contains("copied over"));
}

/// As when a script that deploys the cluster is run twice.
#[test]
fn first_folders_that_are_copied_again_over_every_node_change_nothing() {
    let mut old = Devnet::start(5, &[]);
    succeeds(&mut backup(&old, &[]));
    old.stop();
    let (restored, made) = (Devnet::unstarted(), Devnet::unstarted());
    succeeds(&mut restore(&old, &restored, &[]));
    let hosts = Vec::from_iter((0..5).map(|id| made.host(id))).join(",");
    let mut init = made.command(&["init", "--for-testing", "--hosts", &hosts, "--cache=64MiB"]);
    succeeds(init.args(["--worker-threads=2", "--genesis-from"]).arg(old.dir()));

    for mut new in [restored, made] {
        let (first, mut wallet) = (new.scratch().join("first"), Wallet::new(0));
        copy_over(&new.dir(), &first);
        let first = |id| first.join(format!("node{id}"));
        let deploy = |new: &Devnet| (0..5).for_each(|id| copy_over(&first(id), &new.node_dir(id)));
        for round in 0..3 {
            (0..5).for_each(|id| new.start_node(id));
            for id in 0..5 {
                new.wait_until_serving(id);
                assert_eq!(new.client(id).balance(PAYEE, &json!("pending")), U256::from(6 * round));
                assert!(!new.node_dir(id).join("data/log/packed").exists());
            }
            pay(&new, &mut wallet, 3);
            deploy(&new);
            pay(&new, &mut wallet, 3);
            if round == 0 {
                succeeds(&mut new.command(&["restart", "1", "--timeout", "60s"]));
            }
            if round == 2 {
                // Its log is checked below, and need not be among those that gave the last receipt.
                let read = || new.client(2).try_call("eth_getBalance", json!([PAYEE, "pending"]));
                assert_eq!(eventually("it is current", || read().ok()), json!(U256::from(18)));
            }
            (0..5).for_each(|id| new.end_node(id, Signal::KILL));
            // A power cut may leave empty whatever the copy wrote.
            for dir in ["data", "data/log", "data/store"].map(|it| new.node_dir(0).join(it)) {
                let copied = fs::read_dir(dir.join("packed")).into_iter().flatten();
                copied.for_each(|it| fs::write(it.unwrap().path(), "").unwrap());
            }
        }
        let said = succeeds(&mut new.node_command(2, &["verify"]));
        assert!(said.contains("18 transactions"), "{said}");
        assert!(!first(0).join("lock/lock").exists());
    }
}

#[test]
fn a_node_does_not_restart_into_another_folders_data() {
    let (devnet, new) = (Devnet::start(5, &[]), Devnet::unstarted());
    succeeds(&mut backup(&devnet, &[]));
    succeeds(&mut restore(&devnet, &new, &[]));
    copy_over(&new.node_dir(1).join("data"), &devnet.node_dir(1).join("data"));
    let error = fails(&mut devnet.command(&["restart", "1"]));
    assert!(error.contains("could not take over") && error.contains("copied over"), "{error}");
}

#[test]
fn a_newcomer_takes_its_own_data_for_no_leftovers() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["add-node", "--create-only", "--host", &devnet.host(5)]));
    let (folder, copy) = (NodeFolder::new(devnet.node_dir(5)), devnet.scratch().join("copy"));
    copy_over(folder.dir(), &copy);
    folder.unpack().unwrap();
    devnet.end_node(4, Signal::TERM);
    // As peers send it, without their note of their keys.
    fs::remove_file(devnet.node_dir(4).join("data/unpacked")).unwrap();
    copy_over(&devnet.node_dir(4).join("data"), &folder.data());
    copy_over(&copy, folder.dir());
    folder.unpack().unwrap();
    assert!(folder.data().join("store/manifest").exists());

    // The note in data that was copied by hand becomes the newcomer's at a start.
    devnet.end_node(3, Signal::TERM);
    fs::remove_dir_all(folder.data()).unwrap();
    copy_over(&devnet.node_dir(3).join("data"), &folder.data());
    folder.unpack().unwrap();
    copy_over(&copy, folder.dir());
    folder.unpack().unwrap();

    // Another newcomer does not inherit that.
    succeeds(&mut devnet.command(&["add-node", "--create-only", "--host", &devnet.host(6)]));
    copy_over(&devnet.node_dir(6), folder.dir());
    assert!(start_fails(folder.dir()).contains("copied over"));
}

fn start_fails(folder: &Path) -> String {
    fails(Command::new("timeout").arg("20").arg(executable()).args(["node", "--dir"]).arg(folder))
}
