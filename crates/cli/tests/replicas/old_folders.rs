//! Commands from a copy of `operator/` that lacks the last change of nodes.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::process::Command;

use forewarn_config::{NodeFolder, OperatorFolder, Roster};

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

    /// As behind a firewall that rejects connections to their admin ports.
    fn shut_out(&self, ids: Range<u16>) {
        let shut = |roster: &mut Roster| {
            let hosts = roster.nodes.iter_mut().filter(|it| ids.contains(&it.id));
            // The same port, at an address on which no node listens.
            hosts.for_each(|it| it.admin = it.admin.replace("127.0.0.1", "127.0.0.2"));
            anyhow::Ok(())
        };
        OperatorFolder::new(&self.0).change_roster(shut).unwrap();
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

#[test]
fn a_majority_that_refuses_connections_is_not_taken_for_stopped() {
    let mut devnet = cluster(5, 4, &[]);
    let old = OldFolder::copy(&devnet);
    old.shut_out(0..5);
    let mut force = old.command("resume --lost 0,1,2,3,4 --promote 5,6,7,8");
    assert!(fails(&mut force).contains("add --lost-are-stopped"));
    assert!(fails(force.arg("--lost-are-stopped")).contains("is named as lost, but runs"));
    devnet.client(5).send(&Wallet::new(0).pay(PAYEE, 1));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    succeeds(&mut force);
    assert_paid(&devnet, &[5, 6, 7, 8], 1);
}

/// Node 2 is a new machine, whose original could be running beside the two that are cut off.
#[test]
fn a_minority_behind_a_firewall_is_not_taken_for_stopped_beside_a_stand_in() {
    let mut devnet = cluster(5, 0, &[]);
    let old = OldFolder::copy(&devnet);
    old.shut_out(0..2);
    (2..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    (0..2).for_each(|id| devnet.signal(id, Signal::STOP));
    fs::remove_dir_all(devnet.node_dir(2).join("data")).unwrap();
    (2..5).for_each(|id| devnet.start_node(id));
    assert!(fails(&mut old.command("resume --lost 0,1")).contains("add --lost-are-stopped"));
    (0..2).for_each(|id| devnet.end_node(id, Signal::KILL));
    succeeds(&mut old.command("resume --lost 0,1 --lost-are-stopped"));
}

#[test]
fn a_replacement_has_the_role_and_the_settings_that_the_cluster_has_now() {
    let mut devnet = cluster(5, 1, &[]);
    let old = OldFolder::copy(&devnet);
    let (folder, volume) = (NodeFolder::new(devnet.node_dir(5)), devnet.scratch().to_owned());
    let mut config = folder.load_config().unwrap();
    config.upkeep.archive = vec![volume.into()];
    folder.save_config(&config).unwrap();
    run(&devnet, "promote-node 5");
    // With no leader, nothing brings the folder up to date.
    (0..3).for_each(|id| devnet.end_node(id, Signal::KILL));
    succeeds(&mut old.command(&format!("replace-node 5 --create-only --host {}", devnet.host(6))));
    let made = OperatorFolder::new(&old.0);
    assert!(made.load_roster().unwrap().members().contains(6), "it is made a replica");
    assert_eq!(made.node(6).load_config().unwrap().upkeep.archive, config.upkeep.archive);
}

#[test]
fn remove_client_names_a_newer_node_that_has_not_confirmed_it() {
    let mut devnet = cluster(5, 0, &[]);
    run(&devnet, "add-client bank --role read");
    let old = OldFolder::copy(&devnet);
    devnet.add_node(5);
    devnet.add_replica(6);
    (5..7).for_each(|id| devnet.end_node(id, Signal::KILL));
    let said =
        String::from_utf8(old.command("remove-client bank").output().unwrap().stderr).unwrap();
    assert!(said.contains("node 5") && said.contains("node 6"), "{said}");
}
