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

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn members_and_replicas_that_lost_their_sums_believe_only_a_store_that_matches_the_root() {
    const REPLICA: u8 = 5;
    let idle = |number: u8| Address::repeat_byte(0x80 + number);
    let (wrong_on_two, cold) = (idle(0x10), |id: u8| idle(0x20 + id));
    let mut chain = Chain::start(5, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    let has_none = |id| parts(&chain.data(id).join("genesis")).is_empty();
    eventually("no node keeps the genesis state", || (0..5).all(has_none).then_some(()));
    let devnet = &mut chain.devnet;
    // That saves their stores.
    succeeds(&mut devnet.command(&["restart", "--drain=300ms"]));
    devnet.add_replica(REPLICA);
    let restart = |devnet: &mut Devnet, id, wrong: &[Address]| {
        devnet.invent(id, wrong);
        // No scan repairs a store.
        devnet.pass_unchecked(id);
        devnet.start_node(id);
        devnet.wait_until_serving(id);
    };
    (0..=REPLICA).for_each(|id| restart(devnet, id, &[]));

    let latest = json!("latest");
    for id in 0..=REPLICA {
        assert_eq!(devnet.client(id).balance(cold(id), &latest), U256::ZERO);
    }
    let funds = |id| devnet.client(id).balance(Wallet::new(3).address, &latest);
    assert!(funds(REPLICA) > U256::ZERO);
    assert_eq!(funds(REPLICA), funds(0));

    // A sound store needs no other.
    let head = devnet.client(2).try_call("eth_blockNumber", json!([])).unwrap();
    [0, 1, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    assert_eq!(devnet.client(2).balance(cold(0x10), &head), U256::ZERO);
    [0, 1, 4].into_iter().for_each(|id| devnet.start_node(id));
    (0..=REPLICA).for_each(|id| devnet.wait_until_serving(id));

    for id in 0..=REPLICA {
        // The replica shares a wrong value with its source, whichever that is.
        let wrong = match id {
            REPLICA => (0..REPLICA).map(idle).collect(),
            2 | 3 => vec![idle(id), wrong_on_two],
            _ => vec![idle(id)],
        };
        restart(devnet, id, &wrong);
    }
    (0..REPLICA).for_each(|id| assert_unconfirmed(devnet, REPLICA, idle(id), &latest));
    for _ in 0..4 {
        assert_unconfirmed(devnet, 2, wrong_on_two, &latest);
    }
    let head = devnet.client(2).try_call("eth_blockNumber", json!([])).unwrap();
    [0, 1, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    assert_unconfirmed(devnet, 2, wrong_on_two, &head);
}

#[test]
fn a_majority_of_stores_that_are_wrong_alike_give_no_wrong_read() {
    read_with_a_wrong_majority(false);
}

#[test]
#[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
fn a_majority_of_stores_that_are_wrong_alike_give_no_wrong_read_with_unchecked_blocks() {
    let chain = read_with_a_wrong_majority(true);
    // The root may be the wrong one, so the store is kept.
    chain.devnet.await_alarm(0, "root-mismatch");
    assert_unconfirmed(&chain.devnet, 0, WRONG_ALIKE, &json!("latest"));
}

#[test]
fn one_wrong_peer_fails_no_read_of_a_sound_node_without_sums_and_is_repaired() {
    const WRONG: u8 = 1;
    let idle = Vec::from_iter((0x80..0xc0).map(Address::repeat_byte));
    let chain = without_sums(false, |id| if id == WRONG { &idle[1..] } else { &[] });
    let ask =
        |address| chain.devnet.client(0).try_call("eth_getBalance", json!([address, "latest"]));
    idle.iter().for_each(|address| assert_eq!(ask(address).unwrap(), "0x0"));
    assert_unconfirmed(&chain.devnet, WRONG, idle[1], &json!("latest"));
    chain.devnet.await_repair(WRONG, "store contradicts its state root");
}

const WRONG_ALIKE: Address = Address::repeat_byte(0x80);

#[track_caller]
fn assert_unconfirmed(devnet: &Devnet, id: u8, address: Address, block: &serde_json::Value) {
    let answer = devnet.client(id).try_call("eth_getBalance", json!([address, block]));
    let said = format!("{answer:?}");
    assert!(said.contains("-32002") && said.contains("cannot confirm that value"), "{id}: {said}");
}

/// A trimmed cluster, in which each node's store has invented the balances that are `wrong` for it.
fn without_sums<'a>(is_unchecked: bool, wrong: impl Fn(u8) -> &'a [Address]) -> Chain {
    let mut chain = Chain::start(5, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    let has_none = |id| parts(&chain.data(id).join("genesis")).is_empty();
    eventually("no node keeps the genesis state", || (0..5).all(has_none).then_some(()));
    let devnet = &mut chain.devnet;
    // That saves their stores.
    succeeds(&mut devnet.command(&["restart", "--drain=300ms"]));
    for id in 0..5 {
        devnet.invent(id, wrong(id));
        if is_unchecked {
            devnet.pass_unchecked(id);
        }
        devnet.start_node(id);
        devnet.wait_until_serving(id);
    }
    chain
}

/// No node had sums at its start. The read must fail.
fn read_with_a_wrong_majority(is_unchecked: bool) -> Chain {
    let mut chain = without_sums(is_unchecked, |id| if id < 4 { &[WRONG_ALIKE] } else { &[] });
    let devnet = &mut chain.devnet;
    let ask = |devnet: &Devnet, id, address: Address| {
        devnet.client(id).try_call("eth_getBalance", json!([address, "latest"]))
    };
    let sound = || ask(devnet, 4, Address::repeat_byte(0x81)).ok();
    assert_eq!(eventually("a store that matches the root serves", sound), "0x0");
    devnet.end_node(4, Signal::TERM);
    devnet.leader();
    assert_unconfirmed(devnet, 0, WRONG_ALIKE, &json!("latest"));
    chain
}

#[test]
fn wrong_sums_of_a_sound_store_are_made_again() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.outgrow(&[0, 1, 2, 3, 4]);
    let has_none = || parts(&chain.data(1).join("genesis")).is_empty().then_some(());
    eventually("it has dropped the genesis state", has_none);
    chain.devnet.end_node(1, Signal::TERM);
    // Each sum of the first chunk, and so about an eighth of all, behind a right checksum.
    let file = chain.data(1).join("sums");
    let mut bytes = fs::read(&file).unwrap();
    bytes[49..][..8 << 15].iter_mut().for_each(|it| *it ^= 1);
    let (covered, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = crc32fast::hash(covered).to_le_bytes();
    fs::write(&file, bytes).unwrap();
    chain.devnet.start_node(1);
    chain.devnet.wait_until_serving(1);
    let client = chain.devnet.client(1);
    let is_ready = || (client.metric("forewarn_witness_sums_ready") == 1.0).then_some(());
    eventually("it has loaded them", is_ready);

    let ask = |address| client.try_call("eth_getBalance", json!([address, "latest"])).ok();
    let mut idle = (0x80..=0xff).map(Address::repeat_byte);
    let disputed = idle.find(|it| ask(*it).is_none()).expect("the wrong sums are in use");
    assert_eq!(eventually("it reads that key again", || ask(disputed)), "0x0");
    assert!(idle.all(|it| ask(it).is_some()));
}
