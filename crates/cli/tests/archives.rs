//! Shared archives, on a running cluster.

mod disasters;
mod harness;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use alloy_primitives::{Address, B256, TxKind, U256, hex, keccak256};
use forewarn_archive::testing::S3Server;
use forewarn_config::{ByteSize, Location, NodeFolder};
use harness::{Devnet, Signal, Wallet, eventually};
use rustix::process::{Pid, kill_process};
use serde_json::{Value, json};

const NODES: u8 = 5;
/// Code that writes one log, and stops.
const LOGGER: [u8; 6] = hex!("60076000a000");

struct Cluster {
    devnet: Devnet,
    wallet: Wallet,
    sent: Vec<(Vec<u8>, Value)>,
    periods: u64,
}

impl Cluster {
    /// Its periods are 256 KiB, and each node cuts its log into other segments.
    fn start(mut devnet: Devnet, archives: &[Location], is_durable: bool) -> Self {
        devnet.stop();
        for id in 0..NODES {
            let folder = NodeFolder::new(devnet.node_dir(id));
            let mut config = folder.load_config().unwrap();
            config.upkeep.segment = ByteSize::kib(4 << id);
            (config.upkeep.archive, config.upkeep.archive_is_durable) =
                (archives.into(), is_durable);
            folder.save_config(&config).unwrap();
        }
        devnet.open(&[]);
        let is_ordered = |id| {
            fs::read_to_string(devnet.node_dir(id).join("node.log"))
                .ok()?
                .find("orders: end periods")
        };
        eventually("periods are small", || (0..NODES).find_map(is_ordered));
        Self { devnet, wallet: Wallet::new(0), sent: Vec::new(), periods: 0 }
    }

    fn with_folders<const N: usize>(names: [&str; N], is_durable: bool) -> (Self, [PathBuf; N]) {
        let devnet = Devnet::start(NODES, &[]);
        let folders = names.map(|name| devnet.scratch().join(name));
        folders.iter().for_each(|it| fs::create_dir(it).unwrap());
        (Self::start(devnet, &folders.clone().map(Location::from), is_durable), folders)
    }

    /// Sends enough noise to fill that many more periods.
    fn fill(&mut self, periods: u64) {
        let client = self.devnet.client(self.devnet.leader());
        let mut noise = std::iter::successors(Some(B256::ZERO), |it| Some(keccak256(it))).flatten();
        for _ in 0..8 * periods + 4 {
            let input = Vec::from_iter(LOGGER.into_iter().chain(noise.by_ref().take(32 << 10)));
            let raw = self.wallet.sign(TxKind::Create, U256::ZERO, &input);
            self.sent.push((raw.to_vec(), client.send_unrefused(&raw)));
        }
        self.periods += periods;
    }

    fn metric(&self, id: u8, name: &str) -> u64 {
        let metrics = self.devnet.client(id).metrics();
        let name = format!("forewarn_archive_{name} ");
        metrics.lines().find_map(|it| it.strip_prefix(&name)).map_or(0, |it| it.parse().unwrap())
    }

    #[track_caller]
    fn await_safe(&self) {
        let leader = self.devnet.leader();
        eventually("all is safe", || {
            (self.metric(leader, "safe_periods") >= self.periods).then_some(())
        });
    }

    #[track_caller]
    fn await_calm(&self) {
        self.await_safe();
        eventually("nothing is wrong", || self.devnet.problems().is_empty().then_some(()));
    }
}

/// Every file under `dir`, by its path from there.
fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut all = BTreeMap::new();
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        let name = PathBuf::from(entry.file_name());
        all.extend(contents(&entry.path()).into_iter().map(|(path, it)| (name.join(path), it)));
        all.extend(fs::read(entry.path()).map(|bytes| (name, bytes)));
    }
    all
}

/// The objects of the first periods.
fn periods(archive: &Path, count: u64) -> BTreeMap<PathBuf, Vec<u8>> {
    let is_early = |path: &Path| {
        (0..count).any(|it| path.parent().unwrap().ends_with(format!("0000/{it:03}")))
    };
    contents(archive).into_iter().filter(|(path, _)| is_early(path)).collect()
}

#[test]
fn two_folders_get_one_copy_each_and_are_repaired_while_nodes_fail() {
    let (mut cluster, [one, other]) = Cluster::with_folders(["one", "the other"], false);
    cluster.fill(4);
    cluster.await_calm();
    let leader = cluster.devnet.leader();
    for archive in 1..=2 {
        let name = format!(r#"checkpoint_block{{archive="{archive}"}}"#);
        eventually("it has a checkpoint", || (cluster.metric(leader, &name) > 0).then_some(()));
    }

    // An emptied node must make the same bytes, and others must take over from one that is down.
    let followers = (0..NODES).filter(|&id| id != leader);
    let busiest = followers.max_by_key(|&id| cluster.metric(id, "written_bytes_total")).unwrap();
    cluster.devnet.end_node(leader, Signal::KILL);
    fs::remove_dir_all(cluster.devnet.node_dir(leader).join("data")).unwrap();
    cluster.devnet.start_node(leader);
    cluster.devnet.wait_until_serving(leader);
    cluster.devnet.end_node(busiest, Signal::KILL);
    cluster.fill(4);
    cluster.await_safe();
    cluster.devnet.start_node(busiest);
    let sound = periods(&one, 8);
    assert!(sound.len() == 3 * 8 && sound == periods(&other, 8), "{:?}", sound.keys());

    // Some objects are lost in both, and come from the log.
    for (nth, name) in sound.keys().enumerate() {
        (nth % 2 == 0).then(|| fs::remove_file(one.join(name)).unwrap());
        (nth % 5 == 0).then(|| fs::write(other.join(name), "rot").unwrap());
    }
    let is_repaired = || [&one, &other].iter().all(|it| periods(it, 8) == sound);
    eventually("both are repaired", || is_repaired().then_some(()));
    cluster.await_calm();

    fs::rename(&one, one.with_extension("lost")).unwrap();
    eventually("it raises an alarm", || cluster.devnet.problems().find("archive-failing"));
    let leader = cluster.devnet.leader();
    eventually("one is not enough", || (cluster.metric(leader, "safe_periods") == 0).then_some(()));
    cluster.fill(1);
    fs::create_dir_all(&one).unwrap();
    cluster.await_calm();
    assert!(is_repaired());
}

#[test]
fn blocks_that_every_node_has_lost_are_read_from_the_archive_or_give_an_error() {
    let (mut cluster, [archive]) = Cluster::with_folders(["archive"], true);
    cluster.fill(4);
    // A start has the newest 256 blocks in memory.
    let client = cluster.devnet.client(cluster.devnet.leader());
    (0..260).for_each(|_| drop(client.send_unrefused(&cluster.wallet.pay(Address::ZERO, 1))));
    cluster.fill(2);
    cluster.await_calm();
    let (raw, receipt) = cluster.sent[12].clone();
    let (number, hash) = (&receipt["blockNumber"], &receipt["transactionHash"]);
    let questions = [
        ("eth_getTransactionReceipt", json!([hash])),
        ("eth_getTransactionByHash", json!([hash])),
        ("eth_getBlockByNumber", json!([number, true])),
        ("eth_getBlockByHash", json!([receipt["blockHash"], false])),
        ("eth_getBlockReceipts", json!([number])),
        ("eth_getLogs", json!([{"fromBlock": "0x1", "address": receipt["contractAddress"]}])),
        ("eth_sendRawTransactionSync", json!([hex::encode_prefixed(&raw), 5000])),
    ];
    let ask = |(method, params): &(&str, Value)| client.try_call(method, params.clone());
    let answers = || questions.each_ref().map(|it| eventually(it.0, || ask(it).ok()));
    let expected = answers();
    assert!(expected[5] == receipt["logs"] && receipt["logs"][0].is_object(), "{receipt}");

    cluster.devnet.stop();
    for id in 0..NODES {
        let log = cluster.devnet.node_dir(id).join("data/log");
        let damage = |(name, mut bytes): (PathBuf, Vec<u8>)| {
            let at = bytes.windows(64).position(|it| it == &raw[1000..1064])?;
            bytes[at] ^= 1;
            fs::write(log.join(name), bytes).ok()
        };
        contents(&log).into_iter().find_map(damage).unwrap();
    }
    let away = archive.with_extension("away");
    fs::rename(&archive, &away).unwrap();
    cluster.devnet.open(&[]);
    for question in &questions {
        let error = ask(question).expect_err(question.0).to_string();
        assert!(!error.contains("nonce"), "{error}");
    }
    fs::rename(&away, &archive).unwrap();
    assert_eq!(answers(), expected);
    assert!(client.metric(r#"forewarn_archive_blocks_total{outcome="read"}"#) > 0.0);
}

#[test]
#[ignore = "needs SeaweedFS"]
fn s3_that_hangs_or_stops_holds_up_no_payment_and_no_start() {
    let (mut server, mut devnet) = (S3Server::start(), Devnet::start(NODES, &[]));
    devnet
        .env
        .extend(server.variables().into_iter().map(|(name, it)| (&*name.leak(), &*it.leak())));
    let bucket = Location::Bucket { name: S3Server::BUCKET.into(), prefix: "ledger/main".into() };
    let mut cluster = Cluster::start(devnet, &[bucket], true);
    cluster.fill(3);
    cluster.await_calm();
    let checkpoint = |it: &Cluster| it.metric(0, r#"checkpoint_block{archive="1"}"#);
    let first =
        eventually("it has a checkpoint", || Some(checkpoint(&cluster)).filter(|&it| it > 0));

    kill_process(Pid::from_raw(server.pid() as i32).unwrap(), Signal::STOP).unwrap();
    cluster.fill(4);
    cluster.devnet.stop();
    cluster.devnet.open(&[]);
    cluster.fill(4);
    assert!(cluster.metric(0, "safe_periods") <= 3);
    server.kill();
    eventually("it raises an alarm", || cluster.devnet.problems().find("archive-failing"));
    let status = cluster.devnet.client(0).call("forewarn_status", json!([])).to_string();
    assert!(!status.contains("ledger/main"), "{status}");
    cluster.fill(1);

    server.resume();
    cluster.await_calm();
    eventually("it has a newer checkpoint", || (checkpoint(&cluster) > first).then_some(()));
}
