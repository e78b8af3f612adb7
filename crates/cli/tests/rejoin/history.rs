//! Old state on a node that has copied its store.

use super::harness::Client;
use super::*;

const BLOCKS: u64 = 5596;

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
fn a_rejoin_and_a_backup_keep_all_old_state() {
    let mut devnet = Devnet::start(5, &["--cache", "256KiB"]);
    let (client, mut wallet) = (devnet.client(devnet.leader()), Wallet::new(0));
    let pay = |_| client.send(&wallet.pay(PAYEE, 1))["blockNumber"].take();
    let blocks: Vec<_> = (0..BLOCKS).map(pay).collect();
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
    (0..5).for_each(|id| new.start_node(id));
    await_whole_history(&new.client(2), &blocks);
    new.stop();
    succeeds(&mut new.node_command(2, &["verify"]));
}
