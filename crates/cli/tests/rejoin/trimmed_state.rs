//! What becomes of the genesis state and the sums when the log is trimmed.

use super::bases::{Chain, with_two_archives};
use super::*;

#[test]
fn the_genesis_state_goes_and_the_sums_outlast_the_blocks_that_they_were_saved_at() {
    let mut chain = Chain::start(5, with_two_archives);
    let stale = fs::read(chain.data(1).join("sums")).unwrap();
    chain.outgrow(&[0, 1, 2, 3, 4]);
    let has_none = |id| parts(&chain.data(id).join("genesis")).is_empty();
    eventually("no node keeps the genesis state", || (0..5).all(has_none).then_some(()));
    for (id, scanned) in [(0, false), (1, true)] {
        chain.devnet.end_node(id, Signal::TERM);
        succeeds(&mut chain.devnet.node_command(id, &["verify"]));
        if scanned {
            fs::write(chain.data(id).join("sums"), &stale).unwrap();
        }
        let log = chain.devnet.node_dir(id).join("node.log");
        fs::write(&log, "").unwrap();
        chain.devnet.start_node(id);
        let words = format!("ready for witnesses scanned={scanned}");
        eventually(&words, || fs::read_to_string(&log).ok().filter(|it| it.contains(&words)));
        chain.devnet.wait_until_serving(id);
    }
}

#[test]
fn a_wrong_value_that_only_the_genesis_could_contradict_is_repaired() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    // That saves its store. One that is far behind would be replaced at the next start, unread.
    succeeds(&mut chain.devnet.command(&["restart", "1"]));
    let idle = Wallet::new(3).address;
    let ask =
        |devnet: &Devnet| devnet.client(1).try_call("eth_getBalance", json!([idle, "latest"]));
    let right = ask(&chain.devnet).unwrap();
    chain.devnet.rot(1, &[idle]);
    chain.devnet.start_node(1);
    chain.devnet.wait_until_serving(1);
    ask(&chain.devnet).unwrap_err();
    let answer = || chain.devnet.client(1).role().and_then(|_| ask(&chain.devnet).ok());
    assert_eq!(eventually("it has copied a peer's store", answer), right);
}
