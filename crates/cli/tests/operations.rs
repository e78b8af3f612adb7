//! Operators' commands, on real processes.

mod harness;

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use alloy_primitives::{Address, U256};
use harness::{
    Client, Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds, write_genesis,
};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(0x77);
const SMALL: [&str; 4] = ["--cache", "64MiB", "--worker-threads", "2"];

fn hosts(devnet: &Devnet, count: u8) -> String {
    (0..count).map(|id| devnet.host(id)).collect::<Vec<_>>().join(",")
}

fn start_nodes(devnet: &mut Devnet, count: u8) {
    (0..count).for_each(|id| devnet.start_node(id));
    if count == 4 {
        succeeds(&mut devnet.command(&["resume"]));
    }
    (0..count).for_each(|id| devnet.wait_until_serving(id));
}

fn status(devnet: &Devnet) -> Value {
    // It fails while a member is down, and still prints.
    let output = devnet.command(&["status", "--json"]).output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap()
}

fn members(devnet: &Devnet) -> Vec<u64> {
    let status = status(devnet);
    let leader =
        status["nodes"].as_array().unwrap().iter().find(|node| node["id"] == status["leader"]);
    let members = leader.unwrap()["status"]["members"].as_array().unwrap();
    members.iter().map(|member| member["id"].as_u64().unwrap()).collect()
}

/// Runs `work` while a client of each node pays without pause. Any error that a client sees, a
/// refused connection included, fails the test, and so does a payment lost or made twice.
fn under_load(clients: &[Client], work: impl FnOnce()) {
    let working = AtomicBool::new(true);
    let paid: u64 = thread::scope(|scope| {
        let pay = |(index, client): (u64, &Client)| {
            let mut wallet = Wallet::new(index);
            while working.load(Ordering::Relaxed) {
                // A new connection each time, as one that idles may be closed at any moment.
                Client::new(client.url.clone()).send_unrefused(&wallet.pay(PAYEE, 1));
            }
            wallet.nonce
        };
        let payers: Vec<_> =
            (0..).zip(clients).map(|payer| scope.spawn(move || pay(payer))).collect();
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        working.store(false, Ordering::Relaxed);
        outcome.unwrap();
        payers.into_iter().map(|payer| payer.join().unwrap()).sum()
    });
    let last = clients[0].send(&Wallet::new(63).pay(PAYEE, 0));
    assert_eq!(clients[0].balance(PAYEE, &last["blockNumber"]), U256::from(paid));
}

#[test]
fn init_makes_a_production_cluster_that_only_its_operator_administers() {
    let (mut cluster, stranger) = (Devnet::unstarted(), Devnet::unstarted());
    let genesis = cluster.scratch().join("genesis.json");
    let funded = json!({forewarn_genesis::DEVELOPMENT_ACCOUNT.to_string(): {"balance": u64::MAX}});
    fs::write(&genesis, json!({"config": {"chainId": 5}, "alloc": funded}).to_string()).unwrap();
    let init = |at: &Devnet, hosts: &str| {
        let mut command = at.command(&["init", "--open", "--hosts", hosts]);
        command.args(SMALL).arg("--genesis").arg(&genesis);
        command
    };
    assert!(fails(&mut init(&cluster, "a,b,c")).contains("at least three"));
    assert!(
        fails(&mut init(&cluster, "a,b,c,a:8578")).contains("two nodes would listen on a:8578")
    );
    assert!(fails(&mut init(&cluster, "a,b,c,d:http")).contains("not HOST or HOST:PORT"));
    let hosts = hosts(&cluster, 4);
    succeeds(&mut init(&cluster, &hosts));
    assert!(fails(&mut init(&cluster, &hosts)).contains("exists already"));
    assert!(
        fails(&mut cluster.command(&["devnet", "--hint-fault", "wrong"])).contains("production")
    );
    assert!(fails(&mut cluster.command(&["status"])).contains("no node leads"));

    start_nodes(&mut cluster, 4);
    let follower = cluster.follower();
    let pay =
        ["pay", "--rpc", &cluster.host(follower), "--to", &PAYEE.to_string(), "--value", "1.5gwei"];
    let receipt: Value = serde_json::from_str(&succeeds(&mut forewarn(pay))).unwrap();
    assert_eq!(
        cluster.client(follower).balance(PAYEE, &receipt["blockNumber"]),
        U256::from(1_500_000_000)
    );
    assert!(
        fails(forewarn(pay).env("FOREWARN_KEY", "11".repeat(32))).contains("insufficient funds")
    );

    // The same addresses, under another authority.
    succeeds(&mut init(&stranger, &hosts));
    let refused = stranger.command(&["status"]).output().unwrap();
    assert!(!refused.status.success());
    assert!(String::from_utf8_lossy(&refused.stdout).contains("another cluster"));

    succeeds(&mut cluster.command(&["move-leader", "--to", &follower.to_string()]));
    assert_eq!(
        eventually("it leads", || Some(cluster.leader()).filter(|id| *id == follower)),
        follower
    );
    assert!(fails(&mut cluster.command(&["move-leader", "--to", "9"])).contains("no node 9"));
    assert!(fails(&mut cluster.command(&["remove-node", "0"])).contains("at least 4"));
}

#[test]
fn a_rolling_restart_refuses_nothing_and_takes_new_settings() {
    let mut devnet = Devnet::start(5, &[]);
    let started = |devnet: &Devnet| -> Vec<_> {
        (0..5).map(|id| status(devnet)["nodes"][id]["status"]["started_ms"].clone()).collect()
    };
    let (before, file) = (started(&devnet), devnet.node_dir(2).join("forewarn.toml"));
    let config = fs::read_to_string(&file).unwrap();
    fs::write(&file, config.replace("format = \"text\"", "format = \"xml\"")).unwrap();
    assert!(fails(&mut devnet.command(&["restart", "2"])).contains("forewarn.toml, line"));
    fs::write(&file, config.replace("format = \"text\"", "format = \"json\"")).unwrap();

    let clients: Vec<_> = (0..5).map(|id| devnet.client(id)).collect();
    under_load(&clients, || drop(succeeds(&mut devnet.command(&["restart"]))));
    assert!(started(&devnet).iter().zip(before).all(|(after, before)| *after != before));
    let log = fs::read_to_string(devnet.node_dir(2).join("node.log")).unwrap();
    let mut records = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    assert!(records.any(|record| record["message"] == "caught up" && record["head"].is_u64()));

    devnet.end_node(0, Signal::KILL);
    devnet.end_node(1, Signal::KILL);
    assert!(fails(&mut devnet.command(&["restart", "2"])).contains("no majority"));
}

#[test]
fn nodes_are_added_replaced_and_removed_under_load() {
    let mut devnet = Devnet::start(5, &[]);
    succeeds(&mut devnet.command(&["move-leader", "--to", "0"]));
    under_load(&[devnet.client(1), devnet.client(2)], || {
        let add = ["add-node", "--host", &devnet.host(5)];
        succeeds(devnet.command(&add).arg("--create-only"));
        devnet.start_node(5);
        succeeds(&mut devnet.command(&add));
        succeeds(&mut devnet.command(&add));
        assert_eq!(members(&devnet), [0, 1, 2, 3, 4, 5]);

        // The new machine takes the dead one's address, but not its id.
        devnet.end_node(4, Signal::KILL);
        let replace = ["replace-node", "4", "--host", &devnet.host(4)];
        succeeds(devnet.command(&replace).arg("--create-only"));
        devnet.start_node(6);
        succeeds(&mut devnet.command(&replace));
        succeeds(&mut devnet.command(&["remove-node", "0"]));
        assert_eq!(members(&devnet), [1, 2, 3, 5, 6]);
    });

    // Only with both newcomers is there a majority.
    for id in [0, 2, 3] {
        devnet.end_node(id, Signal::TERM);
    }
    assert_eq!(devnet.client(4).send(&Wallet::new(9).pay(PAYEE, 1))["status"], "0x1");
    let added =
        succeeds(&mut devnet.command(&["add-node", "--create-only", "--host", &devnet.host(0)]));
    assert!(added.contains("node 7"), "{added}");
}

#[test]
fn a_backup_is_brought_up_to_date_and_restored_as_a_new_cluster() {
    let (mut old, mut wallet) = (Devnet::start(4, &[]), Wallet::new(0));
    let (client, node) = (old.client(1), ["--node", "1"]);
    let backup = old.scratch().join("backup");
    client.send(&wallet.register(1, 10));
    succeeds(old.command(&["backup"]).arg("--to").arg(&backup));
    let kept = client.send(&wallet.pay(PAYEE, 5));
    succeeds(old.command(&["backup"]).args(node).arg("--to").arg(&backup));
    succeeds(forewarn(["replay", "--dir"]).arg(&backup));
    let lost = wallet.pay(PAYEE, 100);
    let lost_receipt = client.send(&lost);
    old.stop();

    let mut new = Devnet::unstarted();
    let mut restore = new.command(&["restore", "--hosts", &hosts(&new, 5)]);
    restore.args(SMALL).arg("--from").arg(&backup);
    let ends_at = number_after(&fails(&mut restore), "the backup ends at block ");
    assert!((block_of(&kept)..block_of(&lost_receipt)).contains(&ends_at), "{ends_at}");
    assert!(!new.dir().exists());
    succeeds(restore.arg("--lose-later-blocks"));
    start_nodes(&mut new, 5);
    assert_eq!(members(&new), [0, 1, 2, 3, 4]);
    let client = new.client(4);
    assert_eq!(client.call("eth_getTransactionReceipt", json!([kept["transactionHash"]])), kept);
    assert_eq!(client.balance(PAYEE, &json!("latest")), U256::from(5));
    assert_eq!(client.balance(PAYEE, &client.send(&lost)["blockNumber"]), U256::from(105));
    assert!(fails(new.command(&["backup"]).arg("--to").arg(&backup)).contains("another cluster"));
    new.stop();
    succeeds(&mut new.node_command(4, &["replay"]));

    let segment = harness::objects(&backup, "tail").remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    bytes[40] ^= 1;
    fs::write(&segment, bytes).unwrap();
    let mut restore = forewarn(["restore", "--lose-later-blocks", "--hosts", "a,b,c,d", "--from"]);
    assert!(
        fails(restore.arg(&backup).arg("--dir").arg(new.scratch().join("third")))
            .contains("damaged")
    );
}

#[test]
fn an_updated_backup_is_restored_to_any_block_with_its_settings() {
    let mut old = Devnet::start(5, &["--cache", "48MiB", "--programs", "false"]);
    let (client, mut wallet) = (old.client(1), Wallet::new(0));
    let backup = old.scratch().join("backup");
    let mut receipts = Vec::new();
    for _ in 0..2 {
        receipts.extend((0..3).map(|_| client.send(&wallet.pay(PAYEE, 1))));
        succeeds(old.command(&["backup", "--node", "1"]).arg("--to").arg(&backup));
    }
    old.stop();
    let restore = |new: &Devnet, block: u64| {
        let mut command =
            new.command(&["restore", "--lose-later-blocks", "--hosts", &hosts(new, 5)]);
        command.args(["--to-block", &block.to_string(), "--witness-share", "0.5", "--from"]);
        command.arg(&backup);
        command
    };
    assert!(fails(&mut restore(&Devnet::unstarted(), 1 << 40)).contains("before block"));

    for kept in [0, 2, 5] {
        let mut new = Devnet::unstarted();
        succeeds(&mut restore(&new, receipts[..kept].last().map_or(0, block_of)));
        let config = forewarn_config::NodeFolder::new(new.node_dir(4)).load_config().unwrap();
        assert_eq!(
            (config.cache_bytes(), config.programs, config.worker_threads, config.witness_share),
            (48 << 20, false, Some(2), 0.5)
        );
        start_nodes(&mut new, 5);
        let client = new.client(4);
        for (at, receipt) in receipts.iter().enumerate() {
            let found =
                client.call("eth_getTransactionReceipt", json!([receipt["transactionHash"]]));
            assert_eq!(&found, if at < kept { receipt } else { &Value::Null });
        }
        wallet.nonce = kept as u64;
        let next = client.send(&wallet.pay(PAYEE, 100));
        assert_eq!(client.balance(PAYEE, &next["blockNumber"]), U256::from(kept + 100));
        new.stop();
        succeeds(&mut new.node_command(4, &["replay"]));
    }
    succeeds(forewarn(["replay", "--dir"]).arg(&backup));
}

#[test]
fn a_bare_majority_starts_a_stopped_cluster_only_when_forced() {
    let mut cluster = Devnet::unstarted();
    let genesis = cluster.scratch().join("genesis.json");
    write_genesis(&genesis);
    succeeds(
        cluster
            .command(&["init", "--open", "--hosts", &hosts(&cluster, 5)])
            .args(SMALL)
            .arg("--genesis")
            .arg(genesis),
    );
    start_nodes(&mut cluster, 5);
    let mut wallet = Wallet::new(0);
    let receipt = cluster.client(0).send(&wallet.pay(PAYEE, 5));
    cluster.stop();

    (0..3).for_each(|id| cluster.start_node(id));
    (0..3).for_each(|id| drop(eventually("it answers", || cluster.client(id).role())));
    assert!(fails(&mut cluster.command(&["status"])).contains("no node leads"));
    assert!(fails(&mut cluster.node_command(3, &["node", "--force-start"])).contains("--lost"));
    succeeds(&mut cluster.command(&["resume", "--lost", "3,4"]));
    cluster.wait_until_serving(0);
    assert_eq!(cluster.client(0).balance(PAYEE, &receipt["blockNumber"]), U256::from(5));
}

#[test]
fn export_gives_each_block_in_order_with_its_receipts() {
    let (devnet, mut wallet) = (Devnet::start(4, &[]), Wallet::new(0));
    let client = devnet.client(devnet.follower());
    let receipts: Vec<_> = (0..140).map(|slot| client.send(&wallet.register(slot, 1))).collect();
    let export = |flags: &[&str]| {
        let mut command = forewarn(["export", "--rpc", &client.url]);
        command.args(flags);
        command
    };
    let lines: Vec<Value> =
        succeeds(&mut export(&["--from", "1"])).lines().map(|line| line.parse().unwrap()).collect();
    assert!(
        lines
            .iter()
            .zip(1..)
            .all(|(line, number)| line["block"]["number"] == format!("{number:#x}"))
    );
    let lines: Vec<_> = lines.into_iter().filter(|line| line["receipts"] != json!([])).collect();
    assert_eq!(lines.len(), receipts.len());
    for (line, receipt) in lines.iter().zip(receipts) {
        assert_eq!(line["block"]["transactions"][0]["hash"], receipt["transactionHash"]);
        assert_eq!(line["receipts"], json!([receipt]));
    }
    assert_eq!(succeeds(&mut export(&["--to", "0"])).lines().count(), 1);
    let head = || quantity(&client.call("eth_blockNumber", json!([])));
    let (before, error, after) = (head(), fails(&mut export(&["--to", "99999"])), head());
    assert!((before..=after).contains(&number_after(&error, "the newest is ")), "{error}");
}

fn quantity(value: &Value) -> u64 {
    serde_json::from_value::<U256>(value.clone()).unwrap().to()
}

fn block_of(receipt: &Value) -> u64 {
    quantity(&receipt["blockNumber"])
}

#[track_caller]
fn number_after(message: &str, words: &str) -> u64 {
    let (_, rest) = message.split_once(words).expect(message);
    rest.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}
