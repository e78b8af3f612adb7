//! Node folders and backups that earlier releases wrote must open whole, for ever.
//!
//! `releases/VERSION.tar.gz` is a stopped cluster, a backup of it, and the answers that it gave. Some
//! nodes have an archive, but up to 0.3.0 that is in a second sample, `VERSION-archive.tar.gz`.
//! `0.4.0.tar.gz` is from shortly before that release, and `0.4.0-archive.tar.gz` from the release itself.
//! From 0.5.0 on, nodes have trimmed: onto their own volumes in the first, and onto a shared archive in the second.
//! None is ever changed or removed. Each release adds its own:
//!
//! ```sh
//! FOREWARN_EXECUTABLE=path/to/forewarn cargo test -p forewarn --test releases -- --ignored
//! ```

mod harness;
mod old_backups;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::Command;

use alloy_primitives::{Address, B256, TxKind, U64, U256, hex, keccak256};
use forewarn_ledger::testing::SPEC;
use harness::{
    Client, Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds, write_genesis,
};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(0x77);
/// The members at the end: node 5 was added, and node 0 removed.
const MEMBERS: [u8; 5] = [1, 2, 3, 4, 5];
/// Those with an archive. They share a volume.
const ARCHIVERS: [u8; 3] = [1, 2, 3];
/// Each round pays its number to [`PAYEE`], and stores it in the slot `round % SLOTS`.
const ROUNDS: u64 = 60;
const SLOTS: u64 = 7;
/// Deploys a contract that stores its second word in the slot that the first names, and logs it with
/// the topics caller and slot. It reverts if the word is 13.
const CONTRACT: &[u8] = &hex!(
    "601c 80 6009 5f 39 5f f3"
    "602035 80 600d 14 6018 57 80 5f52 5f35 55 5f35 33 6020 5f a2 00 5b 5f5f fd"
);

/// A sample's log keeps these addresses, so they are ones where nothing else on a machine listens.
fn sample_host(id: u8) -> String {
    format!("127.46.57.{}:{}", id + 1, sample_port(id))
}

fn sample_port(id: u8) -> u16 {
    11_900 + u16::from(id)
}

fn samples_dir() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases")
}

fn contract() -> Address {
    Wallet::new(1).address.create(0)
}

fn unpack(sample: &Path) -> Devnet {
    let cluster = Devnet::unstarted();
    succeeds(Command::new("tar").arg("-xzof").arg(sample).arg("-C").arg(cluster.scratch()));
    cluster
}

/// Unpacks each release's sample in turn. `check` is also told whether it is from 0.4.0 or earlier.
fn for_each_sample(check: impl Fn(Devnet, &[Value], bool)) {
    let samples = fs::read_dir(samples_dir()).unwrap().map(|file| file.unwrap().path());
    let samples: Vec<_> = samples.collect();
    let old = ["0.1.0", "0.2.0", "0.3.0", "0.4.0"];
    for release in old.iter().chain(&["0.5.0", "0.6.0"]) {
        for name in [format!("{release}.tar.gz"), format!("{release}-archive.tar.gz")] {
            assert!(samples.iter().any(|sample| sample.ends_with(&name)), "{name}");
        }
    }
    for sample in samples {
        eprintln!("opening {}", sample.display());
        let cluster = unpack(&sample);
        let (answers, name) = (answers(&cluster), sample.file_name().unwrap().to_str().unwrap());
        check(cluster, &answers, old.iter().any(|release| name.starts_with(release)));
    }
}

fn answers(cluster: &Devnet) -> Vec<Value> {
    serde_json::from_slice(&fs::read(cluster.scratch().join("answers.json")).unwrap()).unwrap()
}

/// Moves the cluster to the test's ports and archive. Every other byte of its settings stays as released.
fn relocate(cluster: &Devnet) {
    let volume = cluster.scratch().join("archive");
    let settings = MEMBERS.map(|id| cluster.node_dir(id).join("forewarn.toml"));
    for file in settings.iter().chain([&cluster.dir().join("operator/cluster.toml")]) {
        let mut text = fs::read_to_string(file).unwrap();
        for (id, stride) in (0..=5).flat_map(|id| [0, 33, 66].map(|stride| (id, stride))) {
            let (old, new) = (sample_port(id), cluster.ports.base() + u16::from(id));
            let new = format!("127.0.0.1:{}", new + stride);
            for host in [format!("127.46.57.{}", id + 1), "0.0.0.0".into()] {
                text = text.replace(&format!("{host}:{}", old + stride), &new);
            }
        }
        if let Some((_, old)) = text.split_once("\narchive = ") {
            text = text.replace(old.lines().next().unwrap(), &format!("{volume:?}"));
        }
        fs::write(file, text).unwrap();
    }
    let has_links = volume.exists() && is_open_to_old_releases(&cluster.node_dir(1));
    for id in ARCHIVERS.into_iter().filter(|_| has_links) {
        assert!(links(cluster, id).len() > 2);
        for link in links(cluster, id) {
            let old = link.read_link().unwrap();
            let new = volume.join(format!("node-{id}")).join(old.file_name().unwrap());
            fs::remove_file(&link).and_then(|()| symlink(new, &link)).unwrap();
        }
    }
}

/// A node's links to its archive.
fn links(cluster: &Devnet, id: u8) -> Vec<PathBuf> {
    let files = fs::read_dir(cluster.node_dir(id).join("data/log")).unwrap();
    files.map(|file| file.unwrap().path()).filter(|path| path.is_symlink()).collect()
}

/// A later release may add fields to an object, and change nothing else.
fn includes(now: &Value, then: &Value) -> bool {
    match (now, then) {
        (Value::Object(now), Value::Object(then)) => {
            then.iter().all(|(name, then)| now.get(name).is_some_and(|now| includes(now, then)))
        }
        (Value::Array(now), Value::Array(then)) => {
            now.len() == then.len() && now.iter().zip(then).all(|(now, then)| includes(now, then))
        }
        _ => now == then,
    }
}

/// The node gives the release's answers, and has the state that the rounds must leave.
fn check_history(client: &Client, answers: &[Value]) {
    assert!(answers.len() > 500);
    for answer in answers {
        let (method, params) = (answer["method"].as_str().unwrap(), &answer["params"]);
        let (now, then) = (client.call(method, params.clone()), &answer["result"]);
        assert!(includes(&now, then), "{method} {params} gives {now}, and gave {then}");
    }
    assert_eq!(client.balance(PAYEE, &json!("latest")), U256::from((1..=ROUNDS).sum::<u64>()));
    for round in ROUNDS + 1 - SLOTS..=ROUNDS {
        let slot = json!([contract(), U64::from(round % SLOTS), "latest"]);
        assert_eq!(client.call("eth_getStorageAt", slot), json!(word(round)));
    }
}

/// The cluster commits on top of the release's last block, and every node then checks out.
fn check_going_on(cluster: &mut Devnet, answers: &[Value]) {
    let (ids, mut payer) = (cluster.ids(), Wallet::new(0));
    for &id in &ids {
        cluster.wait_until_serving(id);
        check_history(&cluster.client(id), answers);
    }
    payer.nonce = ROUNDS;
    for (paid, &id) in (1..).zip(&ids) {
        let client = cluster.client(id);
        let receipt = client.send(&payer.pay(PAYEE, 1));
        let balance = client.balance(PAYEE, &receipt["blockNumber"]);
        assert_eq!(balance, U256::from((1..=ROUNDS).sum::<u64>() + paid));
    }
    let receipt = cluster.client(ids[0]).send(&store(&mut Wallet::new(40), 3, 99));
    assert_eq!(receipt["logs"][0]["data"], json!(word(99)));
    cluster.stop();
    for id in ids {
        succeeds(&mut cluster.node_command(id, &["verify"]));
        succeeds(&mut cluster.node_command(id, &["replay"]));
    }
}

/// Takes the first step that any release up to 0.4.0 takes in a node's folder or a backup.
fn is_open_to_old_releases(dir: &Path) -> bool {
    fs::File::options().write(true).create(true).truncate(false).open(dir.join("lock")).is_ok()
}

/// If `FOREWARN_OLD_EXECUTABLE` names 0.4.0, it is run too.
fn check_old_releases_refuse(dir: &Path) {
    assert!(!is_open_to_old_releases(dir), "{}", dir.display());
    let Some(executable) = std::env::var_os("FOREWARN_OLD_EXECUTABLE") else { return };
    let (before, scratch) = (contents(dir), tempfile::tempdir().unwrap());
    let own: &[_] = match dir.join("forewarn.toml").exists() {
        true => &["node", "--dir"],
        false => {
            &["restore", "--lose-later-blocks", "--hosts", "a,b,c,d", "--dir", "new", "--from"]
        }
    };
    for args in [own, &["verify", "--dir"], &["replay", "--dir"]] {
        let error = fails(Command::new(&executable).current_dir(&scratch).args(args).arg(dir));
        assert!(error.contains("lock: Is a directory"), "{error}");
    }
    assert!(contents(dir) == before);
}

/// It does if `data/unpacked` has two stamps, and neither is that of its key.
fn check_0_4_0_refuses_the_data_alone(dir: &Path) {
    let noted = fs::read_to_string(dir.join("data/unpacked")).unwrap();
    let (node, cluster) = noted.split_once(' ').unwrap();
    for (noted, key) in [(node, "keys/node.pem"), (cluster, "keys/authority.pem")] {
        let own = forewarn_types::certificate_stamp(&fs::read(dir.join(key)).unwrap());
        assert!(noted != own && noted.len() == own.len() && hex::decode(noted).is_ok());
    }
    let Some(executable) = std::env::var_os("FOREWARN_OLD_EXECUTABLE") else { return };
    let before = contents(&dir.join("data"));
    fs::remove_dir_all(dir.join("lock")).unwrap();
    fails(Command::new(executable).args(["node", "--dir"]).arg(dir));
    assert!(contents(&dir.join("data")) == before);
}

fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => contents(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

fn word(number: u64) -> B256 {
    U256::from(number).into()
}

fn store(wallet: &mut Wallet, slot: u64, value: u64) -> Vec<u8> {
    wallet.sign(contract().into(), U256::ZERO, &[word(slot), word(value)].concat()).into()
}

#[test]
fn a_releases_own_volumes_give_way_to_a_shared_archive() {
    let mut cluster = unpack(&samples_dir().join("0.4.0-archive.tar.gz"));
    let (answers, shared) = (answers(&cluster), cluster.scratch().join("shared"));
    relocate(&cluster);
    fs::create_dir(&shared).unwrap();
    for id in MEMBERS {
        let folder = forewarn_config::NodeFolder::new(cluster.node_dir(id));
        let mut config = folder.load_config().unwrap();
        (config.upkeep.archive, config.upkeep.archive_is_durable) =
            (vec![shared.clone().into()], true);
        folder.save_config(&config).unwrap();
        cluster.start_node(id);
    }
    MEMBERS.into_iter().for_each(|id| cluster.wait_until_serving(id));
    let mut wallet = Wallet::new(15);
    let noise = Vec::from_iter((0..=255).flat_map(|it| alloy_primitives::keccak256([it])));
    while ARCHIVERS.iter().any(|id| !links(&cluster, *id).is_empty()) {
        cluster.client(1).send_unrefused(&wallet.sign(Address::ZERO.into(), U256::ZERO, &noise));
        assert!(wallet.nonce < 20_000, "the links stay");
    }
    fs::remove_dir_all(cluster.scratch().join("archive")).unwrap();
    check_going_on(&mut cluster, &answers);
}

#[test]
fn a_node_with_links_and_no_archive_copies_them_onto_its_own_disk() {
    let mut cluster = unpack(&samples_dir().join("0.4.0-archive.tar.gz"));
    relocate(&cluster);
    for id in MEMBERS {
        let folder = forewarn_config::NodeFolder::new(cluster.node_dir(id));
        let mut config = folder.load_config().unwrap();
        config.upkeep.archive.clear();
        folder.save_config(&config).unwrap();
    }
    let before = links(&cluster, 1).len();
    MEMBERS.into_iter().for_each(|id| cluster.start_node(id));
    cluster.wait_until_serving(1);
    check_history(&cluster.client(1), &answers(&cluster));
    assert!(before > 0);
    eventually("the links and their alarm go", || {
        let has_none = MEMBERS.into_iter().all(|id| links(&cluster, id).is_empty());
        (has_none && !cluster.problems().contains("archive-moving")).then_some(())
    });
    cluster.stop();
    fs::remove_dir_all(cluster.scratch().join("archive")).unwrap();
    for id in ARCHIVERS {
        succeeds(&mut cluster.node_command(id, &["verify"]));
    }
}

#[test]
fn every_releases_node_folders_open_whole_and_go_on() {
    for_each_sample(|mut cluster, answers, is_old| {
        relocate(&cluster);
        for id in MEMBERS {
            succeeds(&mut cluster.node_command(id, &["verify"]));
        }
        assert_eq!(is_open_to_old_releases(&cluster.node_dir(1)), is_old, "a check is no upgrade");
        MEMBERS.into_iter().for_each(|id| cluster.start_node(id));
        for id in MEMBERS {
            cluster.wait_until_serving(id);
            // A folder that was taken for damaged, and replaced from a peer, did not open.
            let log = fs::read_to_string(cluster.node_dir(id).join("node.log")).unwrap();
            assert!(!log.contains("damaged") && !log.contains("copying"), "{log}");
        }
        for id in MEMBERS {
            let status = cluster.client(id).call("forewarn_status", json!([]));
            assert_eq!(status["clusterVersion"], 6, "it rises no further than it must");
        }
        // The operator's old keys still work, and the old backup can be brought up to date.
        let backup = cluster.scratch().join("backup");
        let way_back = is_old.then(|| contents(&backup.join("data")));
        succeeds(cluster.command(&["backup"]).arg("--to").arg(&backup));
        assert_eq!(is_open_to_old_releases(&backup), is_old, "it is the only way back");
        assert!(way_back == is_old.then(|| contents(&backup.join("data"))));
        if is_old {
            succeeds(&mut cluster.command(&["finalize-upgrade"]));
            succeeds(cluster.command(&["backup"]).arg("--to").arg(&backup));
        }
        check_going_on(&mut cluster, answers);
        MEMBERS.into_iter().for_each(|id| check_old_releases_refuse(&cluster.node_dir(id)));
        check_old_releases_refuse(&cluster.scratch().join("backup"));
        check_0_4_0_refuses_the_data_alone(&cluster.node_dir(1));
    });
}

#[test]
fn every_releases_backup_is_restored_and_goes_on() {
    for_each_sample(|old, answers, is_old| {
        let backup = old.scratch().join("backup");
        check_going_on(&mut restored(&backup), answers);
        assert_eq!(
            is_open_to_old_releases(&backup),
            is_old,
            "a restore is no upgrade of its backup"
        );
    });
}

#[test]
fn a_releases_shared_archive_is_restored_and_goes_on() {
    let old = unpack(&samples_dir().join("0.5.0-archive.tar.gz"));
    let mut new = restored(&old.scratch().join("archive"));
    for id in 0..5 {
        new.wait_until_serving(id);
        let has_its_index = || new.client(id).metric("forewarn_history_lacking_blocks") == 0.0;
        eventually("it has fetched its index", || has_its_index().then_some(()));
    }
    check_going_on(&mut new, &answers(&old));
}

#[test]
fn an_archive_that_an_annex_replaces_is_let_go() {
    let mut cluster = unpack(&samples_dir().join("0.5.0-archive.tar.gz"));
    relocate(&cluster);
    let blocks = harness::objects(&cluster.scratch().join("archive"), "blocks");
    let lost = blocks.iter().filter(|it| it.parent().unwrap().ends_with("periods/0000/002"));
    lost.for_each(|it| fs::remove_file(it).unwrap());
    MEMBERS.into_iter().for_each(|id| cluster.start_node(id));
    eventually("the loss is accepted", || {
        let output = cluster.command(&["accept-loss", "--period", "2"]).output().unwrap();
        output.status.success().then_some(())
    });
    cluster.end_node(1, Signal::TERM);
    let folder = forewarn_config::NodeFolder::new(cluster.node_dir(1));
    let mut config = folder.load_config().unwrap();
    (config.upkeep.archive, config.upkeep.archive_is_durable) = Default::default();
    folder.save_config(&config).unwrap();
    cluster.start_node(1);
    cluster.wait_until_serving(1);

    let has = |cluster: &Devnet, alarm| {
        cluster.problems().lines().any(|it| it.starts_with("node 1 ") && it.contains(alarm))
    };
    eventually("it has an annex, and all history", || {
        let has_annex = cluster.node_dir(1).join("data/log/annex/tip").exists();
        (has_annex && !has(&cluster, "history-incomplete")).then_some(())
    });
    eventually("it lets go", || (!has(&cluster, "archive-moving")).then_some(()));
}

#[test]
fn an_old_cluster_serves_only_once_a_lost_member_has_returned_or_is_removed() {
    for comes_back in [true, false] {
        let mut cluster = unpack(&samples_dir().join("0.5.0-archive.tar.gz"));
        relocate(&cluster);
        (1..5).for_each(|id| cluster.start_node(id));
        (1..5).for_each(|id| cluster.await_alarm(id, "members-silent"));
        succeeds(&mut cluster.command(&["resume", "--lost", "5", "--lost-are-stopped"]));
        eventually("the nodes name it", || {
            let problems = cluster.problems();
            (problems.matches("until the nodes [5] run this release").count() == 4).then_some(())
        });
        for id in 1..5 {
            assert_eq!(cluster.client(id).role().as_deref(), Some("recovering"));
        }
        assert!(fails(&mut cluster.command(&["restart"])).contains("a finalized 0.6.0"));
        match comes_back {
            true => {
                fs::remove_dir_all(cluster.node_dir(5).join("data")).unwrap();
                cluster.start_node(5);
            }
            false => drop(succeeds(&mut cluster.command(&["remove-node", "5"]))),
        }
        let answers = answers(&cluster);
        check_going_on(&mut cluster, &answers);
    }
}

fn restored(from: &Path) -> Devnet {
    let mut new = Devnet::unstarted();
    succeeds(forewarn(["replay", "--dir"]).arg(from));
    let hosts: Vec<_> = (0..5).map(|id| new.host(id)).collect();
    let mut restore = new.command(&["restore", "--hosts", &hosts.join(",")]);
    restore.args(["--cache", "64MiB", "--worker-threads", "2", "--lose-later-blocks"]);
    succeeds(restore.arg("--from").arg(from));
    check_old_releases_refuse(&new.node_dir(0));
    (0..5).for_each(|id| new.start_node(id));
    new
}

#[test]
#[ignore = "writes a new release's sample"]
fn write_sample_with_own_volumes() {
    write_sample(false);
}

#[test]
#[ignore = "writes a new release's sample"]
fn write_sample_with_a_shared_archive() {
    write_sample(true);
}

fn write_sample(is_shared: bool) {
    let version = succeeds(&mut forewarn(["--version"]));
    let (version, kind) =
        (version.split(' ').nth(1).unwrap().trim(), if is_shared { "-archive" } else { "" });
    let sample = samples_dir().join(format!("{version}{kind}.tar.gz"));
    assert!(!sample.exists(), "a release's sample is never replaced");

    let mut cluster = Devnet::unstarted();
    let (genesis, backup) = (cluster.scratch().join("genesis"), cluster.scratch().join("backup"));
    write_genesis(&genesis);
    let volume = cluster.scratch().join("archive");
    fs::create_dir(&volume).unwrap();
    let hosts: Vec<_> = (0..5).map(sample_host).collect();
    let mut init = cluster.command(&["init", "--hosts", &hosts.join(",")]);
    init.env("FOREWARN_OPEN", "true");
    // The cache is small, so that the store flushes and merges.
    succeeds(init.args(["--cache", "256KiB", "--worker-threads", "2", "--genesis"]).arg(genesis));
    for id in 0..5 {
        let file = cluster.node_dir(id).join("forewarn.toml");
        let text = fs::read_to_string(&file).unwrap();
        let mut text = text.replace("segment = \"256MiB\"", "segment = \"16KiB\"");
        if is_shared || ARCHIVERS.contains(&id) {
            text = text.replace("archive_is_durable = false\n", "");
            let archive = format!(
                "archive_after = \"16KiB\"\narchive = {volume:?}\narchive_is_durable = {is_shared}"
            );
            text = text.replace("archive_after = \"16GiB\"", &archive);
        }
        fs::write(file, text).unwrap();
        cluster.start_node(id);
    }
    let client = |id| Client::new(format!("http://{}", sample_host(id)));
    let serves = |id| eventually("it serves", || client(id).role().filter(|it| it != "recovering"));
    (0..5).for_each(|id| drop(serves(id)));

    let [mut payer, mut storer, mut spreader] = [0, 1, 2].map(Wallet::new);
    let client = client(2);
    client.send(&storer.sign(TxKind::Create, U256::ZERO, CONTRACT));
    for round in 1..=ROUNDS {
        match round {
            20 => {
                let add = ["add-node", "--host", &sample_host(5)];
                succeeds(cluster.command(&add).arg("--create-only"));
                cluster.start_node(5);
                succeeds(&mut cluster.command(&add));
            }
            30 => drop(succeeds(cluster.command(&["backup"]).arg("--to").arg(&backup))),
            40 => {
                succeeds(&mut cluster.command(&["move-leader", "--to", "0"]));
                succeeds(&mut cluster.command(&["remove-node", "0"]));
                cluster.end_node(0, Signal::TERM);
            }
            _ => {}
        }
        // Together, so that blocks hold several transactions.
        let fresh = Address::from_word(keccak256(word(round)));
        let sent = [
            payer.pay(PAYEE, round),
            store(&mut storer, round % SLOTS, round).into(),
            spreader.pay(fresh, 1),
        ];
        std::thread::scope(|scope| {
            sent.iter().for_each(|raw| drop(scope.spawn(|| client.send(raw))))
        });
    }
    let answers = record_answers(&client);
    let noise = Vec::from_iter((0..64).flat_map(|it| keccak256([it])));
    let first_period = |id| {
        Client::new(format!("http://{}", sample_host(id))).metric("forewarn_index_first_period")
    };
    while ARCHIVERS.iter().any(|id| first_period(*id) < 8.0) {
        client.send_unrefused(&spreader.sign(Address::ZERO.into(), U256::ZERO, &noise));
        assert!(spreader.nonce < 4000, "too little is archived");
    }
    succeeds(cluster.command(&["backup", "--node", "2"]).arg("--to").arg(&backup));
    [1, 3].into_iter().for_each(|id| cluster.end_node(id, Signal::KILL));
    cluster.stop();

    fs::write(cluster.scratch().join("answers.json"), answers.to_string()).unwrap();
    let mut pack = Command::new("tar");
    pack.args(["--exclude=node.log", "--exclude=node0", "--numeric-owner", "-czf"]).arg(sample);
    succeeds(pack.arg("-C").arg(cluster.scratch()).args([
        "cluster",
        "archive",
        "backup",
        "answers.json",
    ]));
}

fn record_answers(client: &Client) -> Value {
    let mut answers = Vec::new();
    let mut ask = |method: &str, params: Value| {
        let result = client.call(method, params.clone());
        answers.push(json!({"method": method, "params": params, "result": result}));
        result
    };
    assert_eq!(ask("eth_chainId", json!([])), json!(U64::from(SPEC.chain_id)));
    let head: U64 = serde_json::from_value(client.call("eth_blockNumber", json!([]))).unwrap();
    for number in (0..=head.to()).map(U64::from::<u64>) {
        let block = ask("eth_getBlockByNumber", json!([number, true]));
        ask("eth_getBlockTransactionCountByHash", json!([block["hash"]]));
        for transaction in block["transactions"].as_array().unwrap() {
            ask("eth_getTransactionReceipt", json!([transaction["hash"]]));
        }
        ask("eth_getBalance", json!([PAYEE, number]));
        ask("eth_getTransactionCount", json!([Wallet::new(1).address, number]));
        ask("eth_getStorageAt", json!([contract(), "0x1", number]));
        ask("eth_getCode", json!([contract(), number]));
    }
    let filter = json!({"fromBlock": "0x0", "toBlock": head, "topics": [null, word(3)]});
    assert!(ask("eth_getLogs", json!([filter])).as_array().unwrap().len() > 5);
    answers.into()
}
