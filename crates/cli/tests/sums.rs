//! The sums' life on real nodes.

mod harness;

use std::fs;

use alloy_primitives::{Address, U256};
use forewarn_config::NodeFolder;
use harness::{Devnet, Signal, Wallet, eventually, succeeds, write_genesis};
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
    let log = fs::read_to_string(devnet.node_dir(id).join("node.log")).unwrap();
    assert!(!log.contains("witnesses are off"), "{log}");
    ["building finer sums", "finer sums now serve"].map(|words| {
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
