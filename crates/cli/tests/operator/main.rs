//! Operators' commands under faults, on real processes: each does what it says, or fails.

mod durable;
mod halts;
#[path = "../harness/mod.rs"]
mod harness;
mod logs;
mod restarts;

use alloy_primitives::{Address, U256};
use forewarn_config::NodeFolder;
use forewarn_disk::Disk;
use forewarn_store::Store;
use forewarn_types::{Account, Key, Write};
use harness::{Devnet, Signal, Wallet, eventually};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);

fn alarm(devnet: &Devnet, id: u8) -> Option<String> {
    let status = devnet.client(id).try_call("forewarn_status", json!([])).ok()?;
    Some(status["alarm"].as_str()?.to_owned())
}

/// Gives a node's store balances that the chain never gave, with sound checksums.
fn invent(devnet: &mut Devnet, id: u8, accounts: &[Address]) {
    devnet.end_node(id, Signal::TERM);
    let dir = devnet.node_dir(id).join("data/store");
    let store = Store::open(&dir, Disk::cached().unwrap(), Default::default()).unwrap();
    let account = Account { balance: U256::from(1000), ..Account::default() };
    for &address in accounts {
        let (old, new) = (forewarn_types::Value::Absent, forewarn_types::Value::Account(account));
        store
            .apply(store.position(), &[Write { key: Key::Account(address), old, new }], &[])
            .unwrap();
    }
    store.flush().unwrap();
    drop(store);
    devnet.start_node(id);
    devnet.wait_until_serving(id);
}

/// Starts a stopped node, with a peer port that nobody dials.
fn start_cut_off(devnet: &mut Devnet, id: u8) {
    let folder = NodeFolder::new(devnet.node_dir(id));
    let mut config = folder.load_config().unwrap();
    config.listen.peers = config.listen.peers.replace("127.0.0.1", "127.0.0.2");
    folder.save_config(&config).unwrap();
    devnet.start_node(id);
    let status = || devnet.client(id).try_call("forewarn_status", json!([])).ok();
    eventually("it has opened its data", || status().filter(|it| it["term"] != 0));
}
