//! The sums' life on real nodes.

mod harness;
#[path = "harness/read_faults.rs"]
mod read_faults;

use std::fs;

use alloy_primitives::{Address, U256};
use forewarn_config::NodeFolder;
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds, write_genesis};
use read_faults::ReadFaults;
use serde_json::{Value, json};

const NODES: u8 = 5;

/// Its sums have 16 buckets, of about 3 KB each.
fn with_coarse_sums() -> Devnet {
    let mut devnet = Devnet::unstarted();
    let path = devnet.scratch().join("genesis.json");
    write_genesis(&path);
    let mut genesis: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    for number in 1000..2000 {
        let address = Address::from_word(U256::from(number).into());
        genesis["alloc"][address.to_string()] = json!({"balance": "1"});
    }
    fs::write(&path, genesis.to_string()).unwrap();
    let flags = "--nodes 5 --cache 64MiB --witness-share 0.000002 --worker-threads 2 --genesis";
    devnet.open(&Vec::from_iter(flags.split(' ').chain([path.to_str().unwrap()])));
    devnet
}

fn bits(devnet: &Devnet, id: u8) -> f64 {
    devnet.client(id).metric("forewarn_witness_bucket_bits")
}

/// The times in a node's log, which sort as text.
fn scan_times(devnet: &Devnet, id: u8) -> [String; 2] {
    let log = log(devnet, id);
    assert!(!log.contains("scanning the state"), "{log}");
    ["building new sums", "new sums now serve"].map(|words| {
        let line = log.lines().rfind(|line| line.contains(words)).expect(words);
        line.split(' ').next().unwrap().to_owned()
    })
}

#[test]
fn more_room_gives_each_node_finer_sums_in_turn_though_one_is_killed_as_it_waits() {
    let mut devnet = with_coarse_sums();
    let mut wallet = Wallet::new(0);
    eventually("it has its sums", || {
        devnet.client(0).try_metric("forewarn_witness_bucket_bits").filter(|bits| *bits == 4.0)
    });
    devnet.stop();
    for id in 0..NODES {
        let folder = NodeFolder::new(devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        config.witness_share = 0.36;
        folder.save_config(&config).unwrap();
    }
    devnet.open(&[]);
    let killed = (0..NODES).rfind(|id| *id != devnet.leader()).unwrap();
    devnet.end_node(killed, Signal::KILL);
    let others = Vec::from_iter((0..NODES).filter(|id| *id != killed));
    eventually("the others have finer sums", || {
        for client in others.iter().map(|id| devnet.client(*id)) {
            client.send_unrefused(&wallet.pay(Address::ZERO, 1));
            assert_eq!(client.metric("forewarn_witness_sums_ready"), 1.0);
        }
        others.iter().all(|id| bits(&devnet, *id) > 4.0).then_some(())
    });
    devnet.start_node(killed);
    devnet.wait_until_serving(killed);
    eventually("it has them too", || {
        devnet.client(killed).try_metric("forewarn_witness_bucket_bits").filter(|bits| *bits > 4.0)
    });

    let mut scans = Vec::from_iter((0..NODES).map(|id| scan_times(&devnet, id)));
    scans.sort();
    assert!(scans.as_flattened().is_sorted(), "{scans:?}");
    devnet.stop();
    succeeds(&mut devnet.node_command(killed, &["verify"]));
}

fn log(devnet: &Devnet, id: u8) -> String {
    fs::read_to_string(devnet.node_dir(id).join("node.log")).unwrap()
}

#[test]
fn a_node_that_has_lost_its_sums_follows_but_serves_nobody_until_it_has_scanned() {
    let (mut devnet, mut wallet) = (Devnet::start(NODES, &["--warming", "self"]), Wallet::new(0));
    let (id, faults) = (devnet.follower(), ReadFaults::new(&mut devnet));
    devnet.end_node(id, Signal::TERM);
    fs::remove_file(devnet.node_dir(id).join("data/sums")).unwrap();
    // That holds up its scan.
    faults.refuse_threads("sums");
    devnet.start_node(id);
    devnet.await_alarm(id, "sums-missing");
    let receipt = devnet.client(devnet.leader()).send(&wallet.pay(Address::ZERO, 1));
    let block = serde_json::from_value::<U256>(receipt["blockNumber"].clone()).unwrap().to::<u64>();
    let client = devnet.client(id);
    let head = || client.call("forewarn_status", json!([]))["head"].as_u64();
    eventually("it has the block", || head().filter(|head| *head >= block));
    eventually("it has caught up", || log(&devnet, id).contains("caught up").then_some(()));
    assert_eq!(client.role().as_deref(), Some("recovering"));
    assert!(client.health_problem().is_some());
    client.try_call("eth_getBalance", json!([wallet.address, "latest"])).unwrap_err();

    faults.end();
    devnet.wait_until_serving(id);
    assert_eq!(client.metric("forewarn_witness_sums_ready"), 1.0);
    assert_eq!(client.balance(Address::repeat_byte(0x80), &json!("latest")), U256::ZERO);
}

#[test]
fn a_rejoin_gets_its_sums_from_the_check_of_its_copy() {
    let (mut devnet, mut wallet) = (Devnet::start(NODES, &[]), Wallet::new(0));
    let id = devnet.follower();
    devnet.client(id).send(&wallet.pay(Address::ZERO, 1));
    devnet.end_node(id, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(id).join("data")).unwrap();
    devnet.start_node(id);
    devnet.wait_until_serving(id);
    let log = log(&devnet, id);
    let (_, since) = log.split_once("the copy matches its state root").unwrap();
    assert!(since.contains("ready for witnesses scanned=false"), "{log}");
    // Wrong sums would dispute these, and the log would have to decide.
    let client = devnet.client(id);
    (0..8).for_each(|it| {
        assert!(client.balance(Wallet::new(it).address, &json!("latest")) > U256::ZERO)
    });
    assert!(!client.metrics().contains("forewarn_contradicted_values_total{"));
}

#[test]
fn init_makes_no_cluster_without_sums_unless_it_is_for_testing() {
    let devnet = Devnet::unstarted();
    let said = fails(&mut devnet.command(&["init", "--hosts", "a,b,c,d", "--witness-share", "0"]));
    assert!(said.contains("--witness-share must be at least 0.01"), "{said}");
}
