//! What can be had from a backup, and how it reaches the hosts.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;

use rustix::process::geteuid;

use crate::harness::{fails, forewarn, program};
use crate::*;

const NOBODY: u32 = 65_534;

#[test]
fn a_bad_record_costs_only_the_blocks_from_it_on() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let early = pay(&devnet, &mut wallet, 3).to_string();
    pay(&devnet, &mut wallet, 30);
    succeeds(&mut backup(&devnet, &[]));
    flip(&last_segment(&backup_dir(&devnet)), |length| length * 3 / 4);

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
    succeeds(Command::new("install").arg(program()).arg(&installed));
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
    assert_eq!(cluster.node_dir(0).join("lock").metadata().unwrap().uid(), owner);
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
    let (store, left) =
        (devnet.node_dir(1).join("data/store"), devnet.node_dir(1).join("scratch-store"));
    copy_over(&store, &left);
    devnet.start_node(1);
    devnet.wait_until_serving(1);
    assert!(!left.exists());
}

#[test]
fn a_newcomers_folder_that_is_copied_over_an_old_one_is_refused() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["add-node", "--create-only", "--host", &devnet.host(5)]));
    devnet.end_node(4, Signal::TERM);
    copy_over(&devnet.node_dir(5), &devnet.node_dir(4));
    assert!(start_fails(&devnet.node_dir(4)).contains("copied over"));
}

#[test]
fn a_folder_that_is_copied_again_does_not_end_its_node() {
    let mut old = Devnet::start(5, &[]);
    succeeds(&mut backup(&old, &[]));
    old.stop();
    let mut new = Devnet::unstarted();
    succeeds(&mut restore(&old, &new, &[]));
    let [whole, settings] = ["whole", "settings"].map(|it| new.scratch().join(it));
    for copy in [&whole, &settings] {
        copy_over(&new.node_dir(1), copy);
    }
    fs::remove_dir_all(settings.join("data")).unwrap();
    (0..5).for_each(|id| new.start_node(id));
    (0..5).for_each(|id| new.wait_until_serving(id));

    copy_over(&settings, &new.node_dir(1));
    succeeds(&mut new.command(&["restart", "1", "--timeout", "60s"]));
    pay(&new, &mut Wallet::new(0), 3);
    let starts = || {
        let log = fs::read_to_string(new.node_dir(1).join("node.log")).unwrap();
        log.matches("caught up").count()
    };
    let before = starts();
    // This replaces its log's last file, so it restarts unasked.
    copy_over(&whole, &new.node_dir(1));
    eventually("it is back", || (starts() > before).then_some(()));
    new.wait_until_serving(1);
    assert_eq!(new.client(1).balance(PAYEE, &json!("pending")), U256::from(3));

    // With the list of another folder, it could not start again.
    let list = "data/packing-list";
    let other = format!("1{}", fs::read_to_string(whole.join(list)).unwrap());
    fs::write(new.node_dir(1).join(list), other).unwrap();
    let error = fails(&mut new.command(&["restart", "1"]));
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
    copy_over(&devnet.node_dir(4).join("data"), &folder.data());
    copy_over(&copy, folder.dir());
    folder.unpack().unwrap();

    // Another newcomer does not inherit that.
    let next = NodeFolder::new(copy);
    next.pack().unwrap();
    copy_over(next.dir(), folder.dir());
    assert!(start_fails(folder.dir()).contains("copied over"));
}

fn start_fails(folder: &Path) -> String {
    fails(Command::new("timeout").arg("20").arg(program()).args(["node", "--dir"]).arg(folder))
}
