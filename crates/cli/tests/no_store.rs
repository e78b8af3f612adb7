//! A cluster in which no node has a store.

mod harness;

use alloy_primitives::{Address, U256};
use harness::lines::{CLUSTER, from};
use harness::{Devnet, Signal, Wallet, eventually};
use serde_json::json;

#[test]
fn a_forced_start_goes_on_from_the_genesis_and_the_logs() {
    let (mut devnet, payee) = (Devnet::start(5, &[]), Address::repeat_byte(7));
    devnet.client(0).send(&Wallet::new(0).pay(payee, 9));
    (0..5).for_each(|id| devnet.end_node(id, Signal::KILL));
    for id in 1..5 {
        std::fs::remove_dir_all(devnet.node_dir(id).join("data/store")).unwrap();
        devnet.start_node(id);
    }
    eventually("the start is forced", || {
        let mut resume = from(&devnet, CLUSTER, "resume --lost 0 --lost-are-stopped");
        resume.output().unwrap().status.success().then_some(())
    });
    (1..5).for_each(|id| devnet.wait_until_serving(id));
    assert_eq!(devnet.client(1).balance(payee, &json!("latest")), U256::from(9));
}
