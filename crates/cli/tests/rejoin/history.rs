//! A copy from nodes that serve no old state, on a node that does.

use alloy_primitives::U64;

use super::harness::Client;
use super::*;

const WINDOW: u64 = 4096;

/// Each of `blocks` paid one more wei.
fn await_whole_history(client: &Client, blocks: &[serde_json::Value]) {
    eventually("the oldest state is served", || {
        client.try_call("eth_getBalance", json!([PAYEE, "0x0"])).ok()
    });
    for (paid, block) in (1..).zip(blocks).step_by(7) {
        assert_eq!(client.balance(PAYEE, block), U256::from::<u64>(paid), "at {block}");
    }
}

#[test]
fn a_rejoin_and_a_backup_keep_the_history_that_their_donor_has_dropped() {
    let mut devnet = Devnet::start(5, &["--cache", "256KiB"]);
    devnet.stop();
    for id in 1..5 {
        let folder = NodeFolder::new(devnet.node_dir(id));
        let mut config = folder.load_config().unwrap();
        config.history_blocks = Some(WINDOW);
        folder.save_config(&config).unwrap();
    }
    devnet.open(&[]);
    let (client, mut wallet) = (devnet.client(devnet.leader()), Wallet::new(0));
    let pay = |_| client.send(&wallet.pay(PAYEE, 1))["blockNumber"].take();
    let blocks: Vec<_> = (0..WINDOW + 1500).map(pay).collect();
    // It may lag, and then still have that state.
    let read = || devnet.client(1).try_call("eth_getBalance", json!([PAYEE, "pending"]));
    eventually("it is current", || read().ok());
    assert!(devnet.client(1).try_call("eth_getBalance", json!([PAYEE, U64::from(5)])).is_err());
    let backup = devnet.scratch().join("backup");
    succeeds(devnet.command(&["backup", "--node", "1"]).arg("--to").arg(&backup));

    devnet.end_node(0, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(0).join("data")).unwrap();
    devnet.start_node(0);
    // New blocks are indexed meanwhile, beside the old ones.
    let (rejoined, payee) = (devnet.client(0), Address::repeat_byte(0x78));
    std::thread::scope(|scope| {
        let waiter = scope.spawn(|| await_whole_history(&rejoined, &blocks));
        while !waiter.is_finished() {
            devnet.client(1).send(&wallet.pay(payee, 1));
        }
    });
    devnet.stop();
    succeeds(&mut devnet.node_command(0, &["verify"]));

    let mut new = Devnet::unstarted();
    let hosts: Vec<_> = (0..5).map(|id| new.host(id)).collect();
    let mut restore = new.command(&["restore", "--hosts", &hosts.join(","), "--cache", "64MiB"]);
    succeeds(restore.args(["--worker-threads", "2", "--lose-later-blocks", "--from"]).arg(&backup));
    let folder = NodeFolder::new(new.node_dir(2));
    let mut config = folder.load_config().unwrap();
    assert_eq!(config.history_blocks.take(), Some(WINDOW));
    folder.save_config(&config).unwrap();
    (0..5).for_each(|id| new.start_node(id));
    await_whole_history(&new.client(2), &blocks);
    new.stop();
    succeeds(&mut new.node_command(2, &["verify"]));
}
