//! Commands from a copy of `operator/` that lacks the last change of nodes.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::disaster::{PAYEE, assert_paid, destroy};
use crate::harness::{Devnet, Signal, Wallet, fails, forewarn, succeeds};
use crate::{cluster, run};

pub struct OldFolder(PathBuf);

impl OldFolder {
    pub fn copy(devnet: &Devnet) -> Self {
        let dir = devnet.scratch().join("old-folder");
        fs::create_dir(&dir).unwrap();
        succeeds(Command::new("cp").arg("-a").arg(devnet.dir().join("operator")).arg(&dir));
        Self(dir)
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = forewarn(line.split(' '));
        command.arg("--dir").arg(&self.0);
        command
    }
}

#[test]
fn a_forced_start_keeps_what_a_newer_replica_holds() {
    let mut devnet = cluster(5, 0, &[]);
    let old = OldFolder::copy(&devnet);
    // Only the replica's own calls can tell these two of it.
    (3..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    devnet.add_replica(5);
    devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..2).for_each(|id| destroy(&mut devnet, id));
    devnet.end_node(2, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    let _ = fs::remove_file(devnet.node_dir(2).join("replicas"));
    (2..5).for_each(|id| devnet.start_node(id));
    let refusal = fails(&mut old.command("resume --lost 0,1"));
    assert!(refusal.contains("with --promote 5"), "{refusal}");
    succeeds(&mut old.command("resume --lost 0,1 --promote 5"));
    assert_paid(&devnet, &[2, 3, 4, 5], 1);
}

#[test]
fn a_forced_start_can_name_a_member_that_was_promoted_since() {
    let mut devnet = cluster(5, 1, &[]);
    let old = OldFolder::copy(&devnet);
    run(&devnet, "promote-node 5");
    devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..6).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..5).for_each(|id| devnet.start_node(id));
    succeeds(&mut old.command("resume --lost 5"));
    assert_paid(&devnet, &[0, 1, 2, 3, 4], 1);
}
