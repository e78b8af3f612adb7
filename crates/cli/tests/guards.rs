//! Operators' commands that must refuse, because going on would stop a node or the cluster.

mod harness;

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use alloy_primitives::Address;
use harness::{Devnet, Signal, Wallet, eventually, executable, fails, succeeds};
use rustix::process::{Resource, Rlimit, prlimit};

const PAYEE: Address = Address::repeat_byte(0x77);

/// A limit on file sizes stands in for a full disk.
fn limit_files(devnet: &Devnet, id: u8, bytes: Option<u64>) {
    let limit = Rlimit { current: bytes, maximum: None };
    prlimit(Some(devnet.pid(id)), Resource::Fsize, limit).unwrap();
}

#[test]
fn no_node_is_taken_away_while_the_rest_could_not_commit() {
    let (devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    // They answer, follow the leader, and have not yet noticed anything wrong.
    [3, 4].into_iter().for_each(|id| limit_files(&devnet, id, Some(1)));
    for command in [["restart", "1"], ["restart", "0"], ["remove-node", "1"], ["remove-node", "0"]]
    {
        let error = fails(&mut devnet.command(&command));
        assert!(error.contains("no majority") && error.contains("[3, 4] do not"), "{error}");
        devnet.client(2).send(&wallet.pay(PAYEE, 1));
    }

    limit_files(&devnet, 3, None);
    succeeds(&mut devnet.command(&["restart", "1"]));
    // One that cannot commit is no loss.
    succeeds(&mut devnet.command(&["remove-node", "4"]));
    devnet.client(2).send(&wallet.pay(PAYEE, 1));
}

/// Renames a new file over `path`, as an upgrade does.
fn install(path: &Path, bytes: &[u8], mode: u32) {
    let draft = path.with_extension("new");
    fs::write(&draft, bytes).unwrap();
    // By another process, since a child that another test is starting could hold this one's file
    // open for writing, and such a file cannot be run.
    succeeds(std::process::Command::new("install").arg(&draft).arg(path));
    fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
}

#[test]
fn a_node_restarts_only_into_an_executable_and_settings_that_work() {
    let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
    let (installed, whole) = (devnet.scratch().join("forewarn"), fs::read(executable()).unwrap());
    install(&installed, &whole, 0o755);
    devnet.end_node(1, Signal::TERM);
    devnet.start_node_as(1, &installed, &[]);
    devnet.wait_until_serving(1);
    let mut is_refused = |words: &str| {
        let error = fails(&mut devnet.command(&["restart", "1"]));
        assert!(error.contains(words), "{error}");
        devnet.client(1).send(&wallet.pay(PAYEE, 1));
    };

    let (dir, stranger) = (devnet.node_dir(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let settings = fs::read_to_string(dir.join("forewarn.toml")).unwrap();
    let moved = settings.replace(&devnet.host(1), &stranger.local_addr().unwrap().to_string());
    let other_key = fs::read_to_string(devnet.node_dir(2).join("keys/node.key")).unwrap();
    for (file, wrong, words) in
        [("forewarn.toml", moved, "cannot listen"), ("keys/node.key", other_key, "keys")]
    {
        let right = fs::read(dir.join(file)).unwrap();
        fs::write(dir.join(file), wrong).unwrap();
        is_refused(words);
        fs::write(dir.join(file), right).unwrap();
    }
    for (bytes, mode, words) in [
        (&whole[..whole.len() - 1], 0o755, "cut short"),
        (&whole[..4096], 0o755, "cut short"),
        (b"", 0o755, "could not take over"),
        (b"#!/bin/sh\n", 0o755, "said nothing"),
        (b"#!/bin/sh\n", 0o644, "Permission denied"),
    ] {
        install(&installed, bytes, mode);
        is_refused(words);
    }

    // Damage restarts it unasked, and it keeps the executable that it has.
    fs::write(dir.join("data/genesis/manifest"), "damaged").unwrap();
    eventually("it has restarted and caught up", || {
        let log = fs::read_to_string(dir.join("node.log")).unwrap();
        log.split_once("restarting with the running executable")?.1.find("caught up")
    });
    install(&installed, &whole, 0o755);
    succeeds(&mut devnet.command(&["restart", "1"]));
    let running = fs::read_link(format!("/proc/{}/exe", devnet.pid(1).as_raw_nonzero())).unwrap();
    assert_eq!(running, installed.canonicalize().unwrap());
}
