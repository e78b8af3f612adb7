//! Replicas on running clusters, as docs/replicas.md says.

mod clients;
mod disaster;
#[path = "../harness/mod.rs"]
mod harness;
mod old_folders;
mod operations;
#[path = "../harness/read_faults.rs"]
mod read_faults;
mod second_chains;
mod sources;
mod tree;

use std::time::{Duration, Instant};

use alloy_primitives::{Address, hex};
use harness::{Client, Devnet, Wallet, eventually, succeeds};
use serde_json::{Value, json};

/// The replicas' ids follow the members'.
fn cluster(members: u8, replicas: u8, flags: &[&str]) -> Devnet {
    let mut devnet = Devnet::start(members, flags);
    (members..members + replicas).for_each(|id| devnet.add_replica(id));
    devnet
}

#[track_caller]
fn run(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut devnet.command(&Vec::from_iter(line.split(' '))))
}

fn try_send(client: &Client, raw: &[u8]) -> Result<Value, Value> {
    client.try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(raw)]))
}

fn source_of(devnet: &Devnet, id: u8) -> u8 {
    eventually("the replica has a source", || {
        let output = devnet.command(&["status", "--json"]).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let node = status["nodes"].as_array()?.iter().find(|it| it["id"] == id)?;
        node["status"]["source"].as_u64().map(|it| it as u8)
    })
}

/// Pays through node `id` until the command ends, and for a moment more. It may refuse none.
fn run_while_paying(devnet: &Devnet, wallet: &mut Wallet, id: u8, line: &str) {
    let (client, mut command) =
        (devnet.client(id), devnet.command(&Vec::from_iter(line.split(' '))));
    std::thread::scope(|scope| {
        let (command, mut ran) = (scope.spawn(|| succeeds(&mut command)), Instant::now());
        while !command.is_finished() || ran.elapsed() < Duration::from_millis(500) {
            client.send_unrefused(&wallet.pay(Address::ZERO, 1));
            ran = if command.is_finished() { ran } else { Instant::now() };
        }
    });
}
