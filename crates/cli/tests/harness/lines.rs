//! An operator's commands, each given as one line.

use std::process::Command;

use super::{Devnet, forewarn, succeeds};

/// The folder that has the authority's key.
pub const CLUSTER: &str = "cluster";

/// A command from an operator's folder. That, and its other paths, are in the test's own.
pub fn from(devnet: &Devnet, folder: &str, line: &str) -> Command {
    let mut command = forewarn(line.split(' '));
    command.args(["--dir", folder]).current_dir(devnet.scratch());
    command
}

#[track_caller]
pub fn run(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut from(devnet, CLUSTER, line))
}
