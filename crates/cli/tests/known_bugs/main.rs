//! Bugs that are open. Each test asserts what should hold, and is expected to fail at that assertion
//! alone. With the fix, drop its `should_panic`, and move it beside the tests of its subject.

#[path = "../harness/mod.rs"]
mod harness;
mod limits;
#[path = "../harness/read_faults.rs"]
mod read_faults;
mod repairs;

use std::process::Command;

use alloy_primitives::Address;
use harness::{Devnet, Wallet, eventually, forewarn, succeeds};
use serde_json::json;

/// The folder that has the authority's key.
const CLUSTER: &str = "cluster";

/// A command from an operator's folder. That, and its other paths, are in the test's own.
fn from(devnet: &Devnet, folder: &str, line: &str) -> Command {
    let mut command = forewarn(line.split(' '));
    command.args(["--dir", folder]).current_dir(devnet.scratch());
    command
}

#[track_caller]
fn run(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut from(devnet, CLUSTER, line))
}
