//! A node whose store has a wrong value with a right checksum, and which has no sums from before that.

mod harness;

use alloy_primitives::{Address, U256};
use forewarn_ledger::testing::BALANCE;
use harness::{Devnet, Signal, Wallet, eventually, succeeds};
use serde_json::json;

const PAYEE: Address = Address::repeat_byte(0x77);
const FAULTY: u8 = 2;

fn with_sums_of_a_wrong_store(wrong: &[Address]) -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    devnet.invent(FAULTY, wrong);
    devnet.start_node(FAULTY);
    devnet.wait_until_serving(FAULTY);
    let is_ready = || devnet.client(FAULTY).metric("forewarn_witness_sums_ready") == 1.0;
    eventually("it has scanned its store", || is_ready().then_some(()));
    devnet
}

/// No node has any at its start, as after an upgrade from `warming = "self"`.
fn without_sums(wrong: &[Address]) -> Devnet {
    let mut devnet = Devnet::start(5, &[]);
    devnet.stop();
    devnet.rot_folder(FAULTY, "data/store", wrong);
    (0..5).for_each(|id| std::fs::remove_file(devnet.node_dir(id).join("data/sums")).unwrap());
    (0..5).for_each(|id| devnet.start_node(id));
    (0..5).for_each(|id| devnet.wait_until_serving(id));
    devnet
}

/// Flips bits of a byte in the file that a stopped node's store shares with its genesis, behind a right
/// checksum. Returns the file's name.
fn forge(devnet: &Devnet, choose: impl Fn(&[u8]) -> (usize, u8)) -> String {
    let data = devnet.node_dir(FAULTY).join("data");
    let mut names = data
        .join("genesis")
        .read_dir()
        .unwrap()
        .map(|it| it.unwrap().file_name().into_string().unwrap());
    let name = names.find(|it| it.ends_with(".entries")).unwrap();
    let [genesis, store] = ["genesis", "store"].map(|it| data.join(it).join(&name));
    let (mut bytes, id) =
        (std::fs::read(&store).unwrap(), u64::from_str_radix(&name[..16], 16).unwrap());
    let (at, bits) = choose(&bytes);
    bytes[at] ^= bits;
    let (checksum, page) = bytes[at / 4096 * 4096..][..4096].split_at_mut(4);
    let mut hasher =
        crc32fast::Hasher::new_with_initial(((id ^ id >> 32) + at as u64 / 4096) as u32);
    hasher.update(page);
    checksum.copy_from_slice(&hasher.finalize().to_le_bytes());
    // A devnet's other nodes have links to the same file.
    [&genesis, &store].into_iter().for_each(|it| std::fs::remove_file(it).unwrap());
    std::fs::write(&store, bytes).and_then(|()| std::fs::hard_link(&store, &genesis)).unwrap();
    name
}

fn first_balance(devnet: &Devnet, address: Address) -> U256 {
    let ask = || devnet.client(FAULTY).try_call("eth_getBalance", json!([address, "latest"])).ok();
    let answer = eventually("it answers", || devnet.client(FAULTY).role().and_then(|_| ask()));
    serde_json::from_value(answer).unwrap()
}

fn assert_refuses_no_sound_payment(start: fn(&[Address]) -> Devnet) {
    let mut wallet = Wallet::new(0);
    let devnet = start(&[wallet.address]);
    succeeds(&mut devnet.command(&["move-leader", "--to", &FAULTY.to_string()]));
    let raw = json!([alloy_primitives::hex::encode_prefixed(wallet.pay(PAYEE, 1001))]);
    let answer = format!("{:?}", devnet.client(FAULTY).try_call("eth_sendRawTransactionSync", raw));
    assert!(!answer.contains("insufficient funds"), "{answer}");
    devnet.await_repair(FAULTY, "store contradicts its log");
    assert!(first_balance(&devnet, wallet.address) > U256::from(1001));
}

fn assert_gives_no_wrong_read(devnet: &Devnet) {
    devnet.client(FAULTY).try_call("eth_getBalance", json!([PAYEE, "latest"])).unwrap_err();
    devnet.await_repair(FAULTY, "store contradicts its log");
    assert_eq!(first_balance(devnet, PAYEE), U256::ZERO);
}

#[test]
fn sums_that_were_built_from_a_wrong_store_confirm_no_read() {
    let devnet = with_sums_of_a_wrong_store(&[PAYEE]);
    assert_gives_no_wrong_read(&devnet);
}

#[test]
fn sums_that_were_built_from_a_wrong_store_raise_an_alarm_and_do_not_outlast_a_restart() {
    let mut devnet = with_sums_of_a_wrong_store(&[PAYEE]);
    devnet.await_alarm(FAULTY, "root-mismatch");
    devnet.end_node(FAULTY, Signal::TERM);
    devnet.start_node(FAULTY);
    devnet.wait_until_serving(FAULTY);
    devnet.await_alarm(FAULTY, "root-mismatch");
}

#[test]
fn sums_that_were_built_from_a_wrong_store_confirm_no_refusal() {
    assert_refuses_no_sound_payment(with_sums_of_a_wrong_store);
}

#[test]
fn sums_that_were_built_from_a_sound_store_need_no_peer() {
    let mut devnet = with_sums_of_a_wrong_store(&[]);
    [0, 1, 3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    assert_eq!(devnet.client(FAULTY).balance(PAYEE, &json!("0x0")), U256::ZERO);
}

#[test]
fn a_node_without_sums_gives_no_wrong_read() {
    assert_gives_no_wrong_read(&without_sums(&[PAYEE]));
}

#[test]
fn stores_that_are_wrong_alike_do_not_confirm_each_other() {
    let mut devnet = without_sums(&[PAYEE]);
    for id in [FAULTY + 1, FAULTY + 2] {
        devnet.invent(id, &[PAYEE]);
        devnet.start_node(id);
        devnet.wait_until_serving(id);
    }
    first_balance(&devnet, Wallet::new(0).address);
    assert_gives_no_wrong_read(&devnet);
}

#[test]
fn a_node_without_usable_sums_reads_a_sound_key_by_its_genesis() {
    let devnet = with_sums_of_a_wrong_store(&[PAYEE]);
    (0..2).for_each(|_| {
        assert_eq!(first_balance(&devnet, Wallet::new(0).address), U256::from(BALANCE))
    });
}

#[test]
fn a_leader_without_sums_refuses_no_sound_payment() {
    assert_refuses_no_sound_payment(without_sums);
}

#[test]
fn a_node_without_usable_sums_asks_its_log_and_needs_no_peer() {
    let mut devnet = without_sums(&[PAYEE]);
    let (mut wallet, written, funds) =
        (Wallet::new(0), [1, 2].map(Address::repeat_byte), U256::from(5));
    let [_, last] = written.map(|it| devnet.client(FAULTY).send(&wallet.pay(it, 5)));
    // It forgets the checksums of what those blocks wrote.
    devnet.end_node(FAULTY, Signal::TERM);
    devnet.start_node(FAULTY);
    devnet.wait_until_serving(FAULTY);
    assert_eq!(first_balance(&devnet, written[0]), funds);
    assert_eq!(first_balance(&devnet, written[0]), funds);

    [0, 1, 3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    assert_eq!(devnet.client(FAULTY).balance(written[1], &last["blockNumber"]), funds);
    assert_eq!(
        devnet.client(FAULTY).balance(Wallet::new(1).address, &json!("0x0")),
        U256::from(BALANCE)
    );
    devnet.client(FAULTY).try_call("eth_getBalance", json!([PAYEE, "0x0"])).unwrap_err();
}

#[test]
fn the_genesis_that_a_store_was_made_from_does_not_confirm_it() {
    for spoil in [Devnet::rot, Devnet::invent] {
        let mut devnet = Devnet::start(5, &[]);
        spoil(&mut devnet, FAULTY, &[PAYEE]);
        devnet.rot_folder(FAULTY, "data/genesis", &[PAYEE]);
        devnet.start_node(FAULTY);
        devnet.wait_until_serving(FAULTY);
        devnet.client(FAULTY).try_call("eth_getBalance", json!([PAYEE, "latest"])).unwrap_err();
        devnet.await_repair(FAULTY, "store contradicts its state root");
    }
}

#[test]
fn a_wrong_file_that_is_also_the_genesis_is_not_used_for_its_own_repair() {
    let (mut devnet, wallet) = (Devnet::start(5, &[]), Wallet::new(0).address);
    let funds = first_balance(&devnet, wallet);
    devnet.end_node(FAULTY, Signal::TERM);
    let name = forge(&devnet, |bytes| {
        (bytes.windows(20).position(|it| it == wallet.as_slice()).unwrap(), 1)
    });
    devnet.start_node(FAULTY);
    assert_eq!(first_balance(&devnet, wallet), funds);
    let sound = devnet.node_dir(0).join("data/genesis").join(&name);
    let own = devnet.node_dir(FAULTY).join("data/genesis").join(&name);
    assert!(std::fs::read(own).unwrap() == std::fs::read(sound).unwrap());
}

#[test]
fn a_minority_without_sums_reads_unwritten_keys_once_its_store_has_matched_the_root() {
    let mut devnet = without_sums(&[]);
    let funds = first_balance(&devnet, Wallet::new(0).address);
    [0, 1, 3, 4].into_iter().for_each(|id| devnet.end_node(id, Signal::KILL));
    let unread = json!([Wallet::new(1).address, "0x0"]);
    let ask = || devnet.client(FAULTY).try_call("eth_getBalance", unread.clone()).ok();
    assert_eq!(eventually("it has scanned its store", ask), json!(funds));
}

fn assert_is_repaired(choose: fn(&[u8], U256) -> (usize, u8), words: &str) {
    let mut devnet = Devnet::start(5, &[]);
    let wallets =
        Vec::from_iter((0..forewarn_ledger::testing::WALLETS).map(|it| Wallet::new(it).address));
    let funds = first_balance(&devnet, wallets[0]);
    devnet.end_node(FAULTY, Signal::TERM);
    forge(&devnet, |bytes| choose(bytes, funds));
    harness::fails(&mut devnet.node_command(FAULTY, &["verify"]));
    devnet.start_node(FAULTY);
    wallets.into_iter().for_each(|it| assert_eq!(first_balance(&devnet, it), funds));
    devnet.await_repair(FAULTY, words);
}

#[test]
fn a_wrong_index_of_pages_fails_verify_and_is_repaired() {
    let first_fence = |bytes: &[u8], _| {
        let at = bytes.windows(8).rposition(|it| it == b"FWPART\x01\0").unwrap() + 8 + 3;
        // Past most keys, and seldom past the last, which a scan would notice.
        (at, bytes[at] ^ 0xc0)
    };
    assert_is_repaired(first_fence, "is damaged");
}

#[test]
fn a_value_that_cannot_be_decoded_is_repaired() {
    let length_of_a_balance = |bytes: &[u8], funds: U256| {
        let funds = funds.to_be_bytes_trimmed_vec();
        (bytes.windows(funds.len()).position(|it| it == funds).unwrap() - 1, 1)
    };
    assert_is_repaired(length_of_a_balance, "is damaged");
}

#[test]
fn a_node_that_has_replaced_its_wrong_store_has_an_alarm() {
    let devnet = without_sums(&[PAYEE]);
    assert_gives_no_wrong_read(&devnet);
    let repairs = |id| {
        let status = eventually("it answers", || {
            devnet.client(id).try_call("forewarn_status", json!([])).ok()
        });
        let mut alarms = status["alarms"].as_array().unwrap().clone();
        alarms.retain(|it| it["code"] == "self-repaired");
        alarms
    };
    assert!(repairs(FAULTY)[0]["detail"].as_str().unwrap().contains("store"));
    assert!(repairs(0).is_empty());
}

#[test]
fn a_wrong_genesis_does_not_condemn_sound_stores_for_ever() {
    let mut devnet = Devnet::start(5, &[]);
    // Only a node whose sums confirm nothing asks its genesis.
    devnet.invent(FAULTY, &[Address::repeat_byte(0x79)]);
    devnet.rot_folder(FAULTY, "data/genesis", &[PAYEE]);
    devnet.start_node(FAULTY);
    assert_eq!(first_balance(&devnet, PAYEE), U256::ZERO);
    devnet.end_node(FAULTY, Signal::TERM);
    succeeds(&mut devnet.node_command(FAULTY, &["verify"]));
}
