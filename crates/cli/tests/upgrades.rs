//! The cluster's version and its state, on running nodes. Most need a program that has two versions:
//!
//! ```sh
//! cargo test -p forewarn --features next-version --test upgrades
//! ```

mod harness;

use harness::{Devnet, eventually, succeeds};
use serde_json::json;

fn await_version(devnet: &Devnet, version: u32) {
    for id in devnet.ids() {
        devnet.wait_until_serving(id);
        let status = || devnet.client(id).call("forewarn_status", json!([]));
        eventually("it has the version", || (status()["clusterVersion"] == version).then_some(()));
    }
}

#[test]
#[cfg(not(feature = "next-version"))]
fn a_cluster_with_no_later_version_has_nothing_to_finalize() {
    let devnet = Devnet::start(5, &[]);
    await_version(&devnet, 5);
    assert!(!succeeds(&mut devnet.command(&["status"])).contains("upgrade"));
    let said = succeeds(&mut devnet.command(&["finalize-upgrade"]));
    assert_eq!(said, "the cluster is at version 5, and no node supports a later one\n");
    assert_eq!(succeeds(&mut devnet.command(&["orders"])).lines().count(), 1);
}

#[cfg(feature = "next-version")]
mod next_version {
    use std::fs;

    use alloy_primitives::Address;
    use harness::{Signal, Wallet, fails};

    use super::*;

    fn orders(devnet: &Devnet) -> String {
        succeeds(&mut devnet.command(&["orders"]))
    }

    #[test]
    fn the_state_outlasts_restarts_a_rejoin_and_a_restore_to_an_earlier_block() {
        let (mut devnet, mut wallet) = (Devnet::start(5, &[]), Wallet::new(0));
        let mut pay = |devnet: &Devnet| devnet.client(0).send(&wallet.pay(Address::ZERO, 1));
        pay(&devnet);
        pay(&devnet);
        await_version(&devnet, 5);
        assert!(succeeds(&mut devnet.command(&["status"])).contains("finalize-upgrade"));

        devnet.end_node(4, Signal::KILL);
        let error = fails(&mut devnet.command(&["finalize-upgrade"]));
        assert!(error.contains("node 4 is down"), "{error}");
        devnet.start_node(4);
        await_version(&devnet, 5);
        assert!(succeeds(&mut devnet.command(&["finalize-upgrade"])).contains("at version 6"));
        await_version(&devnet, 6);
        assert!(!succeeds(&mut devnet.command(&["status"])).contains("upgrade"));
        let listed = orders(&devnet);
        let raised = "operator  raise the cluster's version to 6\n";
        assert!(listed.ends_with(raised), "{listed}");
        (0..5)
            .for_each(|id| assert!(listed.contains(&format!("node {id}    announce")), "{listed}"));
        pay(&devnet);

        (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
        fs::remove_dir_all(devnet.node_dir(3).join("data")).unwrap();
        (0..5).for_each(|id| devnet.start_node(id));
        await_version(&devnet, 6);
        succeeds(&mut devnet.command(&["move-leader", "--to", "3"]));
        assert_eq!(orders(&devnet), listed);

        let backup = devnet.scratch().join("backup");
        succeeds(&mut devnet.command(&["backup", "--node", "3", "--to", backup.to_str().unwrap()]));
        assert_eq!(forewarn_config::NodeFolder::new(&backup).version(), 6);
        devnet.stop();
        for flags in [&[][..], &["--to-block", "1"]] {
            let mut new = Devnet::unstarted();
            let hosts = Vec::from_iter((0..5).map(|id| new.host(id))).join(",");
            let mut restore = new.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
            succeeds(restore.args(flags).arg("--from").arg(&backup));
            (0..5).for_each(|id| new.start_node(id));
            await_version(&new, 6);
            assert!(orders(&new).contains(raised));
            new.client(1).send(&Wallet::new(1).pay(Address::ZERO, 1));
        }
    }
}
