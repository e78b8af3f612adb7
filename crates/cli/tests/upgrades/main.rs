//! The cluster's version and its state, on running nodes. Those in `mixed` need two executables:
//!
//! ```sh
//! cargo build --release
//! FOREWARN_OLD_EXECUTABLE=$PWD/target/release/forewarn \
//!     cargo test -p forewarn --features next-version --test upgrades -- --include-ignored
//! ```

#[path = "../harness/mod.rs"]
mod harness;
#[cfg(feature = "next-version")]
mod mixed;

use std::fs;
use std::path::Path;

use harness::{Devnet, Signal, eventually, succeeds};
use serde_json::{Value, json};

/// One retired program, for which revm has found block 6 wrong.
const RETIRED: &[u8] = include_bytes!("../../../audit/tests/support/retired-0.4.0");

fn orders(devnet: &Devnet) -> String {
    succeeds(&mut devnet.command(&["orders"]))
}

fn restore(backup: &Path, flags: &[&str]) -> Devnet {
    let mut new = Devnet::unstarted();
    let hosts = Vec::from_iter((0..5).map(|id| new.host(id))).join(",");
    let mut restore = new.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
    succeeds(restore.args(flags).arg("--from").arg(backup));
    (0..5).for_each(|id| new.start_node(id));
    (0..5).for_each(|id| new.wait_until_serving(id));
    new
}

/// Kills every node, and starts them again. Node 3 has lost its data, and then leads.
fn restart_and_lead_from_a_copy(devnet: &mut Devnet) {
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    fs::remove_dir_all(devnet.node_dir(3).join("data")).unwrap();
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    succeeds(&mut devnet.command(&["move-leader", "--to", "3"]));
}

fn await_retired(devnet: &Devnet) {
    for id in devnet.ids() {
        let count = || devnet.client(id).metric("forewarn_programs_retired");
        eventually("the program is retired", || (count() == 1.0).then_some(()));
    }
}

#[test]
fn a_program_that_0_4_0_retired_on_one_node_or_in_a_backup_stays_retired() {
    let mut devnet = Devnet::start(5, &[]);
    let (backup, file) = (devnet.scratch().join("backup"), devnet.node_dir(2).join("data/retired"));
    let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/releases/0.4.0.tar.gz");
    succeeds(
        std::process::Command::new("tar")
            .args(["-xzof", sample, "backup"])
            .current_dir(devnet.scratch()),
    );
    devnet.end_node(2, Signal::TERM);
    fs::write(&file, RETIRED).unwrap();
    devnet.start_node(2);
    devnet.wait_until_serving(2);
    await_retired(&devnet);
    eventually("the file is gone", || (!file.exists()).then_some(()));
    assert!(succeeds(&mut devnet.command(&["clear-halt"])).contains("blocks up to 6 to"));
    let listed = orders(&devnet);
    assert!(listed.contains("node 2    retire") && listed.contains("operator  end"), "{listed}");

    restart_and_lead_from_a_copy(&mut devnet);
    await_retired(&devnet);
    assert_eq!(orders(&devnet), listed);
    eventually("no node has an alarm", || devnet.problems().is_empty().then_some(()));
    devnet.stop();

    let path = backup.join("notes.json");
    let notes: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let old = json!({"settings": notes["settings"], "retirements": RETIRED, "wrong_block": null});
    fs::write(path, old.to_string()).unwrap();
    await_retired(&restore(&backup, &[]));
}

fn await_version(devnet: &Devnet, version: u32) {
    for id in devnet.ids() {
        devnet.wait_until_serving(id);
        let status = || devnet.client(id).call("forewarn_status", json!([]));
        eventually("it has the version", || (status()["clusterVersion"] == version).then_some(()));
    }
}

#[test]
fn a_new_cluster_has_its_executables_newest_version_and_nothing_to_finalize() {
    let (devnet, newest) = (Devnet::start(5, &[]), forewarn_types::Versions::SUPPORTED.newest);
    await_version(&devnet, newest);
    let before = orders(&devnet);
    assert!(!succeeds(&mut devnet.command(&["status"])).contains("upgrade"));
    let said = succeeds(&mut devnet.command(&["finalize-upgrade"]));
    assert_eq!(
        said,
        format!("the cluster is at version {newest}, and no node supports a later one\n")
    );
    assert_eq!(orders(&devnet), before);
    assert_eq!(before.lines().count(), 7);
}
