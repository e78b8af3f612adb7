//! Keys are renewed, revoked and replaced on running clusters, as docs/security.md says.

mod authority;
#[path = "../harness/mod.rs"]
mod harness;
mod nodes;
mod operators;
mod own_authorities;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use alloy_primitives::Address;
use harness::{Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds};

#[track_caller]
fn run(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut from(&devnet.dir(), line))
}

/// A command from the operator's folder `dir`. Its paths are relative to the folder above.
fn from(dir: &Path, line: &str) -> Command {
    let mut command = forewarn(line.split(' '));
    command.arg("--dir").arg(dir).current_dir(dir.parent().unwrap());
    command
}

fn beside(devnet: &Devnet, name: &str) -> PathBuf {
    devnet.dir().with_file_name(name)
}

/// In the folder above the cluster's, which is `$CLUSTER`.
#[track_caller]
fn shell(devnet: &Devnet, script: &str) {
    let mut shell = Command::new("sh");
    shell.args(["-ec", script]).env("CLUSTER", devnet.dir());
    succeeds(shell.current_dir(devnet.dir().parent().unwrap()));
}

/// Pays through each node in turn until the command ends. None may refuse, or drop the connection.
fn run_under_load(devnet: &Devnet, wallet: &mut Wallet, line: &str) {
    let mut command = from(&devnet.dir(), line);
    std::thread::scope(|scope| {
        let command = scope.spawn(|| succeeds(&mut command));
        for id in devnet.ids().into_iter().cycle().take_while(|_| !command.is_finished()) {
            devnet.client(id).send_unrefused(&wallet.pay(Address::ZERO, 1));
        }
    });
}

fn pay_through_each(devnet: &Devnet, wallet: &mut Wallet) {
    for id in devnet.ids() {
        devnet.wait_until_serving(id);
        devnet.client(id).send(&wallet.pay(Address::ZERO, 1));
    }
}

/// Kills every node and starts it again. Node 3 has lost its data.
fn cold_start(devnet: &mut Devnet) {
    let ids = devnet.ids();
    ids.iter().for_each(|&id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(3).join("data")).unwrap();
    ids.iter().for_each(|&id| devnet.start_node(id));
    ids.iter().for_each(|&id| devnet.wait_until_serving(id));
}

fn await_logged(devnet: &Devnet, id: u8, words: &str) {
    let log = || fs::read_to_string(devnet.node_dir(id).join("node.log")).ok();
    eventually(words, || log()?.contains(words).then_some(()));
}
