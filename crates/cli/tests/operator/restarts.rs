//! `restart` runs the executable that is installed, and takes no node into what would end it.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::path::Path;
use std::process::Command;

use forewarn_config::NodeConfig;

use crate::harness::{executable, fails, succeeds};
use crate::*;

/// Renames a new file over `path`. By another process, since a file that is open for writing, as in
/// a child that another test is starting, cannot be run.
fn install(from: &Path, path: &Path) {
    succeeds(Command::new("install").arg(from).arg(path.with_extension("new")));
    fs::rename(path.with_extension("new"), path).unwrap();
}

fn start_as(devnet: &mut Devnet, id: u8, executable: &Path) {
    devnet.end_node(id, Signal::TERM);
    devnet.start_node_as(id, executable, &[]);
    devnet.wait_until_serving(id);
}

#[test]
fn an_executable_that_replaces_a_link_is_run() {
    let mut devnet = Devnet::start(5, &[]);
    let installed = devnet.scratch().join("forewarn");
    symlink(executable(), &installed).unwrap();
    start_as(&mut devnet, 1, &installed);
    install(&executable(), &installed);
    succeeds(&mut devnet.command(&["restart", "1"]));
    let running = fs::metadata(format!("/proc/{}/exe", devnet.pid(1).as_raw_nonzero())).unwrap();
    assert_eq!(running.ino(), installed.metadata().unwrap().ino());
}

#[test]
fn settings_that_would_take_a_node_out_are_refused() {
    let (devnet, stranger) = (Devnet::start(5, &[]), Devnet::unstarted());
    succeeds(&mut stranger.command(&["init", "--for-testing", "--hosts", "a,b,c,d"]));
    let (folder, mut wallet) = (NodeFolder::new(devnet.node_dir(1)), Wallet::new(0));
    let sound = folder.load_config().unwrap();
    let take_keys = |from: &Path| {
        succeeds(Command::new("cp").arg("-rT").args([&from.join("keys"), &folder.keys()]));
    };
    let kept = devnet.scratch().join("kept");
    fs::create_dir(&kept).unwrap();
    succeeds(Command::new("cp").arg("-r").args([&folder.keys(), &kept]));
    let mut is_refused = |change: &dyn Fn(&mut NodeConfig), words: &str| {
        let mut config = sound.clone();
        change(&mut config);
        folder.save_config(&config).unwrap();
        let error = fails(&mut devnet.command(&["restart", "1", "--timeout", "5s"]));
        assert!(error.contains(words), "{error}");
        devnet.client(1).send(&wallet.pay(PAYEE, 1));
        take_keys(&kept);
    };

    let on_all = |address: &str| address.replace("127.0.0.1", "0.0.0.0");
    is_refused(&|it| it.listen.admin = on_all(&it.listen.peers), "another of the node's listeners");
    is_refused(&|it| it.listen.peers = stranger.host(0), "peers dial this node at");
    is_refused(&|it| it.listen.peers = it.listen.peers.replace(".1:", ".2:"), "peers dial");
    let lose_key = |it: &mut NodeConfig| {
        it.upkeep.archive = vec![kept.clone().into()];
        it.upkeep.archive_key_file = Some(kept.join("mistyped"));
    };
    is_refused(&lose_key, "cannot use upkeep.archive");
    is_refused(&|it| it.cache = "1PB".parse().unwrap(), "more than this machine's memory");
    let nearly_all = forewarn_config::ByteSize(forewarn_node::machine_memory() - (1 << 20));
    is_refused(&|it| it.cache = nearly_all, "more than this machine's memory");
    is_refused(&|_| take_keys(&stranger.node_dir(1)), "keys are of another cluster");
    let become_another = |it: &mut NodeConfig| {
        take_keys(&devnet.node_dir(2));
        it.id = 2;
    };
    is_refused(&become_another, "that of node 2");
    // Only root can give a folder away, and only root is refused in another's.
    if rustix::process::geteuid().is_root() {
        is_refused(&|_| chown(folder.dir(), Some(65_534), None).unwrap(), "belongs to user");
        chown(folder.dir(), Some(0), None).unwrap();
    }

    // The port that the public listener leaves is free for another.
    let mut config = sound.clone();
    (config.listen.rpc, config.listen.peers) = (stranger.host(0), sound.listen.rpc.clone());
    config.cluster.members.0[1].address = sound.listen.rpc.clone();
    folder.save_config(&config).unwrap();
    succeeds(&mut devnet.command(&["restart", "1", "--timeout", "60s"]));
    stranger.client(0).send(&wallet.pay(PAYEE, 1));
}

#[test]
fn an_executable_with_one_changed_byte_is_refused() {
    let mut devnet = Devnet::start(5, &[]);
    let (installed, changed) =
        (devnet.scratch().join("forewarn"), devnet.scratch().join("changed"));
    install(&executable(), &installed);
    start_as(&mut devnet, 1, &installed);
    // In a message, where it does no harm, and no trial would meet it.
    let mut bytes = fs::read(executable()).unwrap();
    let at = bytes.windows(20).position(|it| it == b"is not a backup: it ").unwrap();
    bytes[at] ^= 1;
    fs::write(&changed, bytes).unwrap();
    install(&changed, &installed);
    let pid = devnet.pid(1).as_raw_nonzero();
    let is_upgraded = || {
        fs::metadata(format!("/proc/{pid}/exe")).unwrap().ino()
            == installed.metadata().unwrap().ino()
    };
    assert!(fails(&mut devnet.command(&["restart", "1"])).contains("may be a damaged copy"));
    assert!(!is_upgraded());

    // It is an upgrade if the operator runs it too, or vouches for it.
    succeeds(Command::new(&installed).args(devnet.command(&["restart", "1"]).get_args()));
    assert!(is_upgraded());
    fs::write(&changed, [fs::read(executable()).unwrap(), vec![0]].concat()).unwrap();
    install(&changed, &installed);
    // By the name that the flag had in 0.4.0.
    succeeds(&mut devnet.command(&["restart", "1", "--any-program"]));
    assert!(is_upgraded());
}

#[test]
fn a_node_counts_again_if_its_restart_is_interrupted_during_the_trial() {
    let mut devnet = Devnet::start(5, &[]);
    let [installed, slow, trying] =
        ["forewarn", "slow", "trying"].map(|it| devnet.scratch().join(it));
    symlink(executable(), &installed).unwrap();
    start_as(&mut devnet, 1, &installed);
    let script = format!("#!/bin/sh\ntouch {trying:?}\nsleep 3\nexec {:?} \"$@\"\n", executable());
    fs::write(&slow, script).unwrap();
    install(&slow, &installed);
    let mut restart = devnet.command(&["restart", "1", "--any-executable"]).spawn().unwrap();
    eventually("the trial begins", || trying.exists().then_some(()));
    restart.kill().unwrap();
    restart.wait().unwrap();
    // Node 2 can now be spared only if node 1 counts, as it must once its leave has run out.
    devnet.end_node(4, Signal::TERM);
    let restarts = || devnet.command(&["restart", "2"]).output().unwrap().status.success();
    eventually("node 2 is restarted", || restarts().then_some(()));
}
