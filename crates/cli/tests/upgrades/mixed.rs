//! Clusters of two executables: this one, and a build without `next-version`.

use std::collections::BTreeMap;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use alloy_primitives::{Address, B256, TxKind, U256, keccak256};
use forewarn_config::{ByteSize, Location, NodeConfig, NodeFolder};
use forewarn_types::{Version, Versions};

use crate::harness::{Wallet, executable, fails, write_genesis};
use crate::*;

const NODES: std::ops::Range<u8> = 0..5;
const NEW: Version = Versions::NEXT;
const OLD: Version = NEW - 1;

#[derive(Clone, Copy)]
enum Executable {
    Old,
    New,
}
use Executable::{New, Old};

impl Executable {
    fn path(self) -> PathBuf {
        match self {
            Old => {
                std::env::var_os("FOREWARN_OLD_EXECUTABLE").expect("FOREWARN_OLD_EXECUTABLE").into()
            }
            New => executable(),
        }
    }

    fn runs(self, command: &Command) -> Command {
        let mut own = Command::new(self.path());
        own.args(command.get_args());
        own
    }
}

struct Cluster {
    devnet: Devnet,
    wallet: Wallet,
    receipts: Vec<Value>,
}

impl Cluster {
    /// As the old executable makes it. No node runs yet.
    fn create() -> Self {
        let devnet = Devnet::unstarted();
        let (genesis, port) = (devnet.scratch().join("genesis.json"), devnet.ports.base());
        write_genesis(&genesis);
        let mut create = devnet.command(&["devnet", "--create-only", "--nodes=5", "--cache=64MiB"]);
        create
            .args(["--worker-threads=2", &format!("--base-port={port}"), "--genesis"])
            .arg(genesis);
        succeeds(&mut Old.runs(&create));
        Self { devnet, wallet: Wallet::new(0), receipts: Vec::new() }
    }

    fn install(&self, id: u8, executable: Executable) -> PathBuf {
        let installed = self.devnet.scratch().join(format!("forewarn{id}"));
        let _ = fs::remove_file(&installed);
        symlink(executable.path(), &installed).unwrap();
        installed
    }

    fn start(&mut self, nodes: impl IntoIterator<Item = (u8, Executable)>) {
        for (id, executable) in nodes {
            self.devnet.start_node_as(id, &self.install(id, executable), &[]);
        }
        self.devnet.ids().into_iter().for_each(|id| self.devnet.wait_until_serving(id));
    }

    /// Does what the manual says, while a client pays. Returns what the command said.
    fn restart_into(&mut self, executable: Executable) -> String {
        NODES.for_each(|id| drop(self.install(id, executable)));
        let mut restart = executable.runs(&self.devnet.command(&["restart", "--drain=300ms"]));
        std::thread::scope(|scope| {
            let restart = scope.spawn(|| succeeds(&mut restart));
            for id in NODES.cycle().take_while(|_| !restart.is_finished()) {
                let raw = self.wallet.pay(Address::ZERO, 1);
                self.receipts.push(self.devnet.client(id).send_unrefused(&raw));
            }
            restart.join().unwrap()
        })
    }

    fn configure(&self, id: u8, change: impl FnOnce(&mut NodeConfig)) {
        let folder = NodeFolder::new(self.devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        change(&mut config);
        folder.save_config(&config).unwrap();
    }

    fn empty(&mut self, id: u8) {
        self.devnet.end_node(id, Signal::KILL);
        fs::remove_dir_all(self.devnet.node_dir(id).join("data")).unwrap();
    }

    /// Every node takes a payment, and has the first and the last receipts.
    fn check(&mut self) {
        for client in self.devnet.ids().into_iter().map(|id| self.devnet.client(id)) {
            self.receipts.push(client.send(&self.wallet.pay(Address::ZERO, 1)));
            for receipt in self.receipts.iter().rev().take(20).chain(self.receipts.first()) {
                let block =
                    client.call("eth_getBlockByNumber", json!([receipt["blockNumber"], false]));
                assert_eq!(block["hash"], receipt["blockHash"]);
            }
        }
    }

    fn finalize(&self) {
        assert!(
            succeeds(&mut self.devnet.command(&["finalize-upgrade"]))
                .contains(&format!("at version {NEW}"))
        );
        await_version(&self.devnet, NEW);
    }

    fn log(&self, id: u8) -> String {
        fs::read_to_string(self.devnet.node_dir(id).join("node.log")).unwrap()
    }

    fn hears_new_messages(&self, id: u8) -> bool {
        self.devnet.client(id).metrics().contains("forewarn_peer_head")
    }
}

/// Every file under `dir`.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    paths
        .flat_map(|it| contents(&it).into_iter().chain(fs::read(&it).map(|all| (it, all))))
        .collect()
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn a_cluster_goes_up_back_and_up_and_does_nothing_new_until_it_is_finalized() {
    let mut cluster = Cluster::create();
    cluster.start(NODES.map(|id| (id, Old)));
    cluster.configure(2, |it| it.label = Some(77));
    assert!(cluster.restart_into(New).contains("run `forewarn finalize-upgrade`"));
    assert!(cluster.devnet.problems().contains("run `forewarn finalize-upgrade`"));
    assert!(!NODES.into_iter().any(|id| cluster.hears_new_messages(id)));
    assert!(!orders(&cluster.devnet).contains("label") && !cluster.log(2).contains("label"));
    let backup = cluster.devnet.scratch().join("backup");
    succeeds(cluster.devnet.command(&["backup", "--node=2"]).arg("--to").arg(&backup));
    succeeds(Command::new(Old.path()).args(["replay", "--dir"]).arg(&backup));
    let hosts = Vec::from_iter((10..15).map(|id| cluster.devnet.host(id))).join(",");
    let mut restore = Command::new(Old.path());
    restore.args(["restore", "--lose-later-blocks", "--hosts", &hosts, "--from"]).arg(&backup);
    succeeds(restore.arg("--dir").arg(backup.with_file_name("restored")));

    let said = cluster.restart_into(Old);
    assert!(said.contains("node 2 ignores `label`") && !said.contains("upgrade"), "{said}");
    assert!(
        succeeds(&mut cluster.devnet.command(&["finalize-upgrade"]))
            .contains(&format!("at version {OLD}"))
    );
    let file = cluster.devnet.node_dir(2).join("forewarn.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(&file, settings.replace("label", "lapel")).unwrap();
    let error = fails(&mut Old.runs(&cluster.devnet.command(&["restart", "2"])));
    assert!(error.contains("line 1: unknown field `lapel`"), "{error}");
    fs::write(&file, settings).unwrap();

    cluster.restart_into(New);
    cluster.finalize();
    for id in NODES {
        eventually("messages have the new form", || cluster.hears_new_messages(id).then_some(()));
        assert!(!cluster.log(id).contains("dropped a"));
    }
    eventually("the new command commits", || orders(&cluster.devnet).find("label to 77"));
    assert!(!cluster.devnet.problems().contains("upgrade"));
    cluster.check();
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn a_mixed_cluster_copies_from_the_other_executable_starts_cold_and_cannot_be_finalized() {
    let mut cluster = Cluster::create();
    for (most, odd) in [(Old, New), (New, Old)] {
        cluster.start(NODES.map(|id| (id, most)));
        cluster.check();
        cluster.empty(3);
        cluster.start([(3, odd)]);
        for leader in ["3", "0"] {
            succeeds(&mut cluster.devnet.command(&["move-leader", "--to", leader]));
            let error = fails(&mut cluster.devnet.command(&["finalize-upgrade"]));
            let old = Versions { newest: OLD, ..Versions::SUPPORTED };
            assert!(error.contains(&format!("supports {old}, and could not follow")), "{error}");
            cluster.check();
        }
        assert!(cluster.devnet.problems().contains("have the old executable"));

        (0..4).for_each(|id| cluster.devnet.end_node(id, Signal::KILL));
        cluster.empty(4);
        cluster.start(NODES.zip([most, odd, odd, most, odd]));
        cluster.check();
        await_version(&cluster.devnet, OLD);
        cluster.devnet.stop();
        succeeds(&mut odd.runs(&cluster.devnet.node_command(3, &["replay"])));
    }
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn after_the_finalizing_the_old_executable_changes_nothing_and_is_kept_out() {
    let mut cluster = Cluster::create();
    cluster.start(NODES.map(|id| (id, New)));
    cluster.check();
    cluster.devnet.end_node(4, Signal::TERM);
    let error = fails(&mut cluster.devnet.command(&["finalize-upgrade"]));
    assert!(error.contains("node 4 is down"), "{error}");
    let (dir, snapshot) = (cluster.devnet.node_dir(4), cluster.devnet.scratch().join("snapshot"));
    succeeds(Command::new("cp").arg("-a").args([&dir, &snapshot]));
    cluster.start([(4, New)]);
    cluster.finalize();

    cluster.install(4, Old);
    let error = fails(&mut Old.runs(&cluster.devnet.command(&["restart", "4"])));
    assert!(error.contains(&format!("the cluster is at version {NEW}")), "{error}");
    cluster.devnet.end_node(4, Signal::TERM);
    let before = contents(&dir);
    for command in ["node", "verify", "replay"] {
        let error = fails(&mut Old.runs(&cluster.devnet.node_command(4, &[command])));
        assert!(error.contains(&format!("is of a cluster at version {NEW}")), "{error}");
    }
    assert!(contents(&dir) == before);

    // This folder does not show the version, so only its peers can keep the node out.
    fs::remove_dir_all(&dir).and_then(|()| fs::rename(&snapshot, &dir)).unwrap();
    cluster.devnet.start_node_as(4, &Old.path(), &[]);
    eventually("it is told why", || cluster.log(4).find("no common cluster version"));
    eventually("so is the operator", || {
        cluster.devnet.problems().find("node 4 has an executable that is too old")
    });
    assert_eq!(cluster.devnet.client(4).role().unwrap(), "recovering");
    cluster.devnet.end_node(4, Signal::KILL);
    cluster.start([(4, New)]);
    await_version(&cluster.devnet, NEW);
    cluster.check();
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn the_version_outlasts_a_rejoin_and_a_restore_to_a_block_from_before_it() {
    let mut cluster = Cluster::create();
    cluster.start(NODES.map(|id| (id, New)));
    cluster.check();
    cluster.finalize();
    cluster.check();
    let Cluster { mut devnet, .. } = cluster;
    let (listed, raised) =
        (orders(&devnet), format!("operator  raise the cluster's version to {NEW}\n"));
    assert!(listed.ends_with(&raised), "{listed}");
    NODES.for_each(|id| assert!(listed.contains(&format!("node {id}    announce")), "{listed}"));

    restart_and_lead_from_a_copy(&mut devnet);
    await_version(&devnet, NEW);
    assert_eq!(orders(&devnet), listed);

    let backup = devnet.scratch().join("backup");
    succeeds(&mut devnet.command(&["backup", "--node", "3", "--to", backup.to_str().unwrap()]));
    assert_eq!(NodeFolder::new(&backup).version(), NEW);
    devnet.stop();
    for flags in [&[][..], &["--to-block", "1"]] {
        let new = restore(&backup, flags);
        await_version(&new, NEW);
        assert!(orders(&new).contains(&raised));
        new.client(1).send(&Wallet::new(1).pay(Address::ZERO, 1));
    }
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn a_period_is_the_same_bytes_from_either_executable_before_the_finalizing_and_after() {
    let mut cluster = Cluster::create();
    let archive = cluster.devnet.scratch().join("archive");
    fs::create_dir(&archive).unwrap();
    for id in NODES {
        cluster.configure(id, |NodeConfig { upkeep, .. }| {
            upkeep.segment = ByteSize::kib(64);
            (upkeep.archive, upkeep.archive_is_durable) =
                (vec![Location::from(archive.clone())], true);
        });
    }
    let periods = || {
        let mut all = contents(&archive);
        all.retain(|path, _| path.iter().any(|it| it == "periods"));
        all
    };
    let seals = |version| {
        let is_one = |bytes: &Vec<u8>| bytes.starts_with(&[b"FWSEAL\0", &[version][..]].concat());
        BTreeMap::from_iter(
            periods()
                .into_iter()
                .filter(|(it, bytes)| it.extension().unwrap() == "seal" && is_one(bytes)),
        )
    };
    let fill_a_period = |Cluster { devnet, wallet, .. }: &mut Cluster| {
        let mut noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it))).flatten();
        for _ in 0..9 {
            let input = Vec::from_iter(noise.by_ref().take(32 << 10));
            devnet.client(0).send(&wallet.sign(TxKind::Call(Address::ZERO), U256::ZERO, &input));
        }
    };
    // A seal has the digests of its period's other objects.
    let are_made_again = |cluster: &mut Cluster, executable, seals: &BTreeMap<PathBuf, Vec<u8>>| {
        // A running node may have just read a seal, and would only write that back.
        cluster.devnet.stop();
        periods().keys().for_each(|path| fs::remove_file(path).unwrap());
        let spares = contents(&archive).into_iter().filter(|(_, it)| it.starts_with(b"FWSEAL"));
        spares.for_each(|(path, _)| fs::remove_file(path).unwrap());
        cluster.start(NODES.map(|id| (id, executable)));
        let is_back = |(path, bytes)| fs::read(path).ok().as_ref() == Some(bytes);
        eventually("the archive is repaired", || seals.iter().all(is_back).then_some(()));
    };
    let await_periods = |Cluster { devnet, .. }: &Cluster, count| {
        let metrics = || devnet.client(devnet.leader()).metrics();
        let line = format!("forewarn_archive_safe_periods {count}\n");
        eventually("the period is archived", || metrics().find(&line));
    };

    cluster.start(NODES.map(|id| (id, New)));
    eventually("periods are small", || orders(&cluster.devnet).find("end periods"));
    fill_a_period(&mut cluster);
    await_periods(&cluster, 1);
    let early = seals(1);
    assert_eq!((early.len(), seals(2).len()), (1, 0));
    are_made_again(&mut cluster, Old, &early);

    cluster.devnet.stop();
    cluster.start(NODES.map(|id| (id, New)));
    cluster.finalize();
    fill_a_period(&mut cluster);
    await_periods(&cluster, 2);
    assert_eq!(seals(2).len(), 1);
    are_made_again(&mut cluster, New, &seals(2).into_iter().chain(early).collect());
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn faults_among_nodes_of_both_executables_and_after_the_finalizing_break_no_promise() {
    let devnet = Devnet::unstarted();
    let mut bench = Command::new(Old.path());
    bench.args("bench --nodes 5 --rate 500 --faults 7 --seed 1 --keep --fault-kinds".split(' '));
    bench.arg("kill,stop,partition,roll-back,empty,blackout,replace");
    bench.arg(format!("--base-port={}", devnet.ports.base())).arg("--states").arg(devnet.scratch());
    let said = succeeds(bench.arg("--next-binary").arg(New.path()));
    let verdict: Value = serde_json::from_str(said.lines().last().unwrap()).unwrap();
    for (promise, finding) in verdict["promises"].as_object().unwrap() {
        assert!(finding["checks"].as_u64() > Some(0), "{promise} was not checked");
    }
    let run = fs::read_dir(devnet.scratch()).unwrap().next().unwrap().unwrap().path();
    assert!(
        fs::read_to_string(run.join("devnet/operator.log"))
            .unwrap()
            .contains(&format!("at version {NEW}"))
    );
}

#[test]
#[ignore = "needs FOREWARN_OLD_EXECUTABLE"]
fn rules_that_change_in_mid_upgrade_hold_after_going_back() {
    let mut cluster = Cluster::create();
    cluster.start(NODES.map(|id| (id, if id < 3 { New } else { Old })));
    succeeds(&mut cluster.devnet.command(&["move-leader", "--to=0"]));
    succeeds(&mut cluster.devnet.command(&["allow", "send", &cluster.wallet.address.to_string()]));
    let set =
        succeeds(&mut cluster.devnet.command(&["set-rules", "--base-fee=9", "--senders=listed"]));
    cluster.check();
    cluster.restart_into(Old);
    cluster.check();
    assert_eq!(succeeds(&mut Old.runs(&cluster.devnet.command(&["rules"]))), set);
    assert!(cluster.receipts.iter().all(|it| it["effectiveGasPrice"] == "0xa"));
}
