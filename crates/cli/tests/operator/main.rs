//! Operators' commands under faults, on real processes: each does what it says, or fails.

mod alarms;
mod backups;
mod commands;
mod deployments;
mod durable;
mod going_back;
mod halts;
#[path = "../harness/mod.rs"]
mod harness;
mod hosts;
mod logs;
#[path = "../harness/read_faults.rs"]
mod read_faults;
mod restarts;
mod restores;
mod shortfalls;
mod strength;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use alloy_primitives::{Address, U256};
use forewarn_config::NodeFolder;
use harness::{Devnet, Signal, Wallet, eventually, succeeds};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(0x77);

fn block_of(receipt: &Value) -> u64 {
    serde_json::from_value::<U256>(receipt["blockNumber"].clone()).unwrap().to()
}

/// Pays `count` times through node 0, and returns the last payment's block.
fn pay(devnet: &Devnet, wallet: &mut Wallet, count: usize) -> u64 {
    let receipts = (0..count).map(|_| devnet.client(0).send(&wallet.pay(PAYEE, 1)));
    receipts.map(|receipt| block_of(&receipt)).max().unwrap()
}

fn alarm(devnet: &Devnet, id: u8) -> Option<String> {
    let status = devnet.client(id).try_call("forewarn_status", json!([])).ok()?;
    Some(status["alarm"].as_str()?.to_owned())
}

fn backup_dir(devnet: &Devnet) -> PathBuf {
    devnet.scratch().join("backup")
}

fn objects(devnet: &Devnet, kind: &str) -> Vec<PathBuf> {
    harness::objects(&backup_dir(devnet), kind)
}

fn backup(devnet: &Devnet, flags: &[&str]) -> Command {
    let mut command = devnet.command(&["backup"]);
    command.args(flags).arg("--to").arg(backup_dir(devnet));
    command
}

/// The number that ends the line.
#[track_caller]
fn last_number(said: &str) -> u64 {
    said.trim().rsplit(' ').next().unwrap().parse().expect(said)
}

/// Makes `new` from the backup of `old`.
fn restore(old: &Devnet, new: &Devnet, flags: &[&str]) -> Command {
    let hosts: Vec<_> = (0..5).map(|id| new.host(id)).collect();
    let mut command = new.command(&["restore", "--lose-later-blocks", "--hosts", &hosts.join(",")]);
    command.args(flags).arg("--from").arg(backup_dir(old));
    command
}

/// The last block of a cluster that is restored from the backup of `old`.
#[track_caller]
fn restored_head(old: &Devnet, flags: &[&str]) -> u64 {
    let said = succeeds(&mut restore(old, &Devnet::unstarted(), flags));
    let (_, rest) = said.split_once("goes on from block ").unwrap();
    rest.split('.').next().unwrap().parse().unwrap()
}

/// Gives a node's store balances that the chain never gave, with sound checksums.
fn invent(devnet: &mut Devnet, id: u8, accounts: &[Address]) {
    devnet.invent(id, accounts);
    devnet.pass_unchecked(id);
    devnet.start_node(id);
    devnet.wait_until_serving(id);
}

/// Starts a stopped node, with a peer port that nobody dials.
fn start_cut_off(devnet: &mut Devnet, id: u8) {
    let folder = NodeFolder::new(devnet.node_dir(id));
    let mut config = folder.load_config().unwrap();
    config.listen.peers = config.listen.peers.replace("127.0.0.1", "127.0.0.2");
    folder.save_config(&config).unwrap();
    devnet.start_node(id);
    let status = || devnet.client(id).try_call("forewarn_status", json!([])).ok();
    eventually("it has opened its data", || status().filter(|it| it["term"] != 0));
}

/// Changes one bit in a file of its own, whatever was linked to the old one.
fn flip(path: &Path, at: impl FnOnce(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    fs::remove_file(path).and_then(|()| fs::write(path, bytes)).unwrap();
}

/// The files in `dir` that `is_wanted`, in order.
fn files(dir: &Path, is_wanted: impl Fn(&Path) -> bool) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect();
    paths.retain(|path| is_wanted(path));
    paths.sort();
    paths
}

/// Copies what `from` holds into `to`, and leaves whatever else is there.
fn copy_over(from: &Path, to: &Path) {
    succeeds(Command::new("cp").args(["-aT", "--remove-destination"]).args([from, to]));
}
