//! Changes of the chain's rules, the allowlist and the usual contracts, on running clusters.

mod harness;

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use alloy_primitives::{Address, B256, TxKind, U256, hex, keccak256};
use forewarn_genesis::predeploys;
use forewarn_types::{ALLOWLIST_ADDRESS, Moment, SYSTEM_ADDRESS, SystemCall};
use harness::{Client, Devnet, Signal, Wallet, eventually, fails, forewarn, succeeds};
use humantime_serde::re::humantime::format_rfc3339;
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(7);
/// Deploys a contract that returns `BASEFEE` and `GASLIMIT`. Given any data, it first runs an opcode of Osaka.
const PROBE: [u8; 28] =
    hex!("6013 80 6009 5f 39 5f f3  48 5f 52 45 6020 52 36 15 600e 57 5f 1e 5b 6040 5f f3");

/// Five nodes, with that text of the usual genesis replaced.
fn start_with_genesis(usual: &str, other: &str) -> Devnet {
    let scratch = tempfile::tempdir().unwrap();
    let genesis = scratch.path().join("genesis.json");
    harness::write_genesis(&genesis);
    fs::write(&genesis, fs::read_to_string(&genesis).unwrap().replace(usual, other)).unwrap();
    Devnet::start(5, &["--genesis", genesis.to_str().unwrap()])
}

fn operate(devnet: &Devnet, line: &str) -> String {
    succeeds(&mut devnet.command(&Vec::from_iter(line.split(' '))))
}

fn declines(devnet: &Devnet, line: &str, why: &str) {
    let said = fails(&mut devnet.command(&Vec::from_iter(line.split(' '))));
    assert!(said.contains(why), "{said}");
}

#[track_caller]
fn refuses(node: &Client, raw: &[u8], why: &str) {
    let answer =
        node.try_call("eth_sendRawTransactionSync", json!([hex::encode_prefixed(raw), 60_000]));
    assert!(answer.as_ref().is_err_and(|it| it.to_string().contains(why)), "{answer:?}");
}

fn number(value: &Value) -> u64 {
    serde_json::from_value::<U256>(value.clone()).unwrap().to()
}

fn block(node: &Client, number: u64) -> Value {
    node.call("eth_getBlockByNumber", json!([U256::from(number), false]))
}

fn rules(node: &Client) -> Value {
    node.call("forewarn_status", json!([]))["rules"].take()
}

fn set_sender(enroller: &mut Wallet, account: Address, may_send: bool) -> Vec<u8> {
    let words = [64, may_send.into(), 1].map(B256::with_last_byte).map(|it| it.0);
    let selector = keccak256("setSenders(address[],bool)");
    let data = [&selector[..4], words.as_flattened(), &account.into_word().0].concat();
    enroller.sign(ALLOWLIST_ADDRESS.into(), U256::ZERO, &data).into()
}

#[test]
fn rules_change_at_their_time_under_load_and_old_blocks_keep_their_own() {
    let mut devnet = start_with_genesis("osaka", "cancun");
    let (node, mut wallet) = (devnet.client(devnet.follower()), Wallet::new(0));
    let probe = wallet.address.create(0);
    node.send(&wallet.sign(TxKind::Create, U256::ZERO, &PROBE));
    let early_raw = wallet.sign(probe.into(), U256::ZERO, &[1]);
    let early = node.send(&early_raw);

    let (at_ms, receipts) = std::thread::scope(|scope| {
        let payers = Vec::from_iter((1..=10).map(|index| {
            let (node, mut wallet) = (devnet.client(index % 5), Wallet::new(index.into()));
            scope.spawn(move || {
                let mut receipts = Vec::new();
                eventually("the fee has risen", || {
                    receipts.push(node.send(&wallet.pay(PAYEE, 1)));
                    receipts.iter().filter(|it| it["effectiveGasPrice"] == "0x33").nth(20).map(drop)
                });
                receipts
            })
        }));
        // On a busy machine the time can pass before the order comes.
        let at_ms = eventually("the change is scheduled", || {
            let at_ms = Moment::now().wall_ms + 2000;
            let at = format!("--at={}", format_rfc3339(UNIX_EPOCH + Duration::from_millis(at_ms)));
            let words = ["set-rules", "--fork=osaka", "--base-fee=50", "--gas-limit=6000000", &at];
            devnet.command(&words).output().unwrap().status.success().then_some(at_ms)
        });
        (at_ms, Vec::from_iter(payers.into_iter().flat_map(|it| it.join().unwrap())))
    });
    let late = node.send(&wallet.sign(probe.into(), U256::ZERO, &[1]));
    for receipt in &receipts {
        let is_late =
            number(&block(&node, number(&receipt["blockNumber"]))["timestampMillis"]) >= at_ms;
        assert_eq!(number(&receipt["effectiveGasPrice"]), if is_late { 51 } else { 8 });
    }
    assert_eq!(node.balance(PAYEE, &json!("pending")), U256::from(receipts.len()));
    assert_eq!(devnet.problems(), "");

    devnet.end_node(3, Signal::KILL);
    fs::remove_dir_all(devnet.node_dir(3).join("data")).unwrap();
    devnet.start_node(3);
    devnet.wait_until_serving(3);
    let node = devnet.client(3);
    for (receipt, base_fee, gas_limit, is_osaka) in
        [(&early, 7, 10_000_000_000, false), (&late, 50, 6_000_000, true)]
    {
        let (at, header) = (&receipt["blockNumber"], block(&node, number(&receipt["blockNumber"])));
        assert_eq!(
            [&header["baseFeePerGas"], &header["gasLimit"]].map(number),
            [base_fee, gas_limit]
        );
        let seen = node.call(
            "eth_call",
            json!([{"to": probe, "gasPrice": "0x64", "from": wallet.address}, at]),
        );
        assert_eq!(seen, format!("0x{base_fee:064x}{gas_limit:064x}"));
        let trace = node.call(
            "debug_traceTransaction",
            json!([receipt["transactionHash"], {"tracer": "callTracer"}]),
        );
        let called = node.try_call("eth_call", json!([{"to": probe, "data": "0x01"}, at]));
        let signs = [
            receipt["status"] == "0x1",
            trace["error"].is_null(),
            called.is_ok(),
            header["requestsHash"].is_string(),
        ];
        assert_eq!(signs, [is_osaka; 4]);
        assert_eq!(
            number(&node.call("eth_feeHistory", json!([1, at]))["baseFeePerGas"][0]),
            base_fee
        );
    }
    assert_eq!(node.call("eth_gasPrice", json!([])), "0x32");
    let mut greedy = wallet.clone();
    greedy.gas_limit = 6_000_001;
    refuses(&node, &greedy.pay(PAYEE, 1), "exceeds block gas limit");
    declines(&devnet, "set-rules --fork prague", "cannot go back");

    operate(&devnet, "move-leader --to 3");
    assert!(operate(&devnet, "set-rules --base-fee 1gwei").contains("base fee 1000000000 wei"));
    refuses(&node, &wallet.pay(PAYEE, 1), "max fee per gas less than block base fee");
    // That would be false of a payment that has been made.
    assert_eq!(node.send(&early_raw), early);
    devnet.stop();
    ["replay", "verify"]
        .iter()
        .for_each(|check| drop(succeeds(&mut devnet.node_command(3, &[check]))));
}

#[test]
fn a_node_that_has_missed_the_first_change_does_not_refuse_a_payment_that_it_allowed() {
    let devnet = start_with_genesis(r#""baseFeePerGas":7"#, r#""baseFeePerGas":1000"#);
    let (leader, late) = (devnet.client(devnet.leader()), devnet.follower());
    let payment = Wallet::new(0).pay(PAYEE, 1);
    refuses(&devnet.client(late), &payment, "max fee per gas less than block base fee");

    devnet.signal(late, Signal::STOP);
    operate(&devnet, "set-rules --base-fee 1");
    let receipt = leader.send(&payment);
    // With no majority to hear from, it cannot have caught up when it reads the call.
    let others = Vec::from_iter((0..5).filter(|id| *id != late));
    others.iter().for_each(|id| devnet.signal(*id, Signal::STOP));
    devnet.signal(late, Signal::CONT);
    let sent = json!([hex::encode_prefixed(&payment), 500]);
    match devnet.client(late).try_call("eth_sendRawTransactionSync", sent) {
        Ok(again) => assert_eq!(again, receipt),
        Err(error) => assert!(!error.to_string().contains("base fee"), "{error}"),
    }
    others.iter().for_each(|id| devnet.signal(*id, Signal::CONT));
}

#[test]
fn only_listed_accounts_send_and_an_enroller_keeps_the_list() {
    let mut devnet = Devnet::start(5, &[]);
    let (node, [mut bank, mut customer, other]) =
        (devnet.client(devnet.follower()), [0, 1, 2].map(Wallet::new));
    declines(&devnet, "set-rules --senders listed", "nobody could send");
    declines(
        &devnet,
        &format!("allow send 0xF{}", "39Fd6e51aad88F6F4ce6aB8827279cffFb92266"),
        "checksum",
    );
    let file = devnet.scratch().join("banks.txt");
    fs::write(
        &file,
        format!("\u{feff}# Banks\r\n{} # one\r\n\r\n\"{:#x}\"", bank.address, other.address),
    )
    .unwrap();
    operate(&devnet, &format!("allow send,enrol --file {}", file.display()));
    operate(&devnet, "set-rules --senders listed");

    let payment = customer.pay(PAYEE, 1);
    refuses(&node, &payment, "not authorized to send");
    assert_eq!(node.send(&set_sender(&mut bank, customer.address, true))["status"], "0x1");
    let receipt = node.send(&payment);
    assert_eq!(node.send(&set_sender(&mut customer, PAYEE, true))["status"], "0x0");
    assert_eq!(node.send(&set_sender(&mut bank, other.address, false))["status"], "0x0");
    // By now such a payment has a compiled path.
    (0..20).for_each(|_| drop(node.send(&customer.pay(PAYEE, 1))));
    node.send(&set_sender(&mut bank, customer.address, false));
    refuses(&node, &customer.pay(PAYEE, 1), "not authorized to send");
    assert_eq!(node.send(&payment), receipt);

    refuses(&node, &bank.clone().pay(SYSTEM_ADDRESS, 1), "only the cluster");
    refuses(
        &node,
        &SystemCall { number: 2, ..Default::default() }.transaction(1337).raw,
        "only the cluster",
    );
    operate(&devnet, &format!("disallow send {}", bank.address));
    refuses(&node, &bank.clone().pay(PAYEE, 1), "not authorized to send");
    operate(&devnet, "set-rules --senders anyone");
    node.send(&bank.pay(PAYEE, 1));
    let logs =
        node.call("eth_getLogs", json!([{"address": ALLOWLIST_ADDRESS, "fromBlock": "0x0"}]));
    assert_eq!(
        Vec::from_iter(logs.as_array().unwrap().iter().map(|it| number(&it["data"]))),
        [5, 5, 1, 0, 4]
    );
    let traces = node.call(
        "debug_traceBlockByNumber",
        json!([logs[0]["blockNumber"], {"tracer": "callTracer"}]),
    );
    assert_eq!(traces[0]["result"]["gasUsed"], "0x5208");
    assert_eq!(devnet.problems(), "");
    devnet.stop();
    succeeds(&mut devnet.node_command(0, &["replay"]));
}

#[test]
fn the_usual_contracts_come_to_a_running_chain_and_lend_a_stranger_no_right_to_deploy() {
    let devnet = Devnet::start(5, &[]);
    let (node, mut wallet) = (devnet.client(devnet.follower()), Wallet::new(0));
    let [factory, multicall] = predeploys::usual().map(|(_, it)| it.address);
    assert_eq!(operate(&devnet, "install-contracts"), operate(&devnet, "install-contracts"));
    let call = json!([{"to": multicall, "data": hex::encode_prefixed(&keccak256("getChainId()")[..4])}, "pending"]);
    assert_eq!(number(&node.call("eth_call", call)), 1337);
    let deploys = |wallet: &mut Wallet| {
        let salt = B256::with_last_byte(wallet.nonce as u8);
        node.send(&wallet.sign(factory.into(), U256::ZERO, &[&salt.0[..], &PROBE].concat()));
        node.call("eth_getCode", json!([factory.create2_from_code(salt, PROBE), "pending"])) != "0x"
    };
    assert!(deploys(&mut wallet));
    operate(&devnet, "set-rules --deployers listed");
    assert!(!deploys(&mut wallet));
    refuses(
        &node,
        &wallet.clone().sign(TxKind::Create, U256::ZERO, &PROBE),
        "not authorized to deploy",
    );
    for listed in [wallet.address, factory] {
        operate(&devnet, &format!("allow deploy {listed}"));
        assert!(deploys(&mut wallet));
        operate(&devnet, &format!("disallow deploy {listed}"));
        assert!(!deploys(&mut wallet));
    }
    assert_eq!(devnet.problems(), "");
}

#[test]
fn a_restore_keeps_later_rules_and_the_schedule_and_takes_the_allowlist_back_to_its_block() {
    let mut old = Devnet::start(5, &[]);
    let (backup, [mut first, mut second]) = (old.scratch().join("backup"), [0, 1].map(Wallet::new));
    operate(&old, &format!("allow send {}", first.address));
    operate(&old, "set-rules --base-fee 20");
    operate(&old, &format!("allow send {}", second.address));
    operate(&old, "set-rules --senders listed");
    let schedule = operate(&old, "set-rules --base-fee 30 --at 2099-01-01T00:00:00Z");
    assert!(schedule.ends_with("from 2099-01-01T00:00:00Z: base fee 30 wei\n"), "{schedule}");
    // A backup ends with a block.
    old.client(0).send(&first.clone().pay(PAYEE, 1));
    let logs = old.client(0).call("eth_getLogs", json!([{"fromBlock": "0x0"}]));
    succeeds(old.command(&["backup"]).arg("--to").arg(&backup));
    old.stop();
    succeeds(forewarn(["replay", "--dir"]).arg(&backup));

    let mut new = Devnet::unstarted();
    let hosts = Vec::from_iter((0..5).map(|id| new.host(id))).join(",");
    // The log then has the second `allow`, and lacks its transaction.
    let (to_block, from) = (number(&logs[1]["blockNumber"]) - 1, backup.display());
    operate(
        &new,
        &format!("restore --lose-later-blocks --hosts {hosts} --to-block {to_block} --from {from}"),
    );
    (0..5).for_each(|id| new.start_node(id));
    (0..5).for_each(|id| new.wait_until_serving(id));
    assert_eq!(new.client(0).send(&first.pay(PAYEE, 1))["effectiveGasPrice"], "0x15");
    refuses(&new.client(0), &second.pay(PAYEE, 1), "not authorized to send");
    assert_eq!(
        (operate(&new, "rules"), &rules(&new.client(0))["senders"]),
        (schedule, &json!("listed"))
    );
    assert_eq!(operate(&new, "set-rules --cancel").lines().count(), 1);
}

#[cfg(feature = "planted-bugs")]
#[test]
fn a_leader_that_takes_rules_before_their_time_is_caught_before_anybody_sees_its_block() {
    let mut devnet = Devnet::start(5, &[]);
    let hasty = devnet.follower();
    devnet.end_node(hasty, Signal::TERM);
    operate(&devnet, "set-rules --base-fee 30 --at 2099-01-01T00:00:00Z");
    devnet.env.push(("FOREWARN_PLANTED_BUG", "early-rules"));
    devnet.start_node(hasty);
    devnet.wait_until_serving(hasty);
    // It may have lost the lead again before the command looks.
    devnet.command(&["move-leader", "--to", &hasty.to_string()]).output().unwrap();
    let node = devnet.client((hasty + 1) % 5);
    eventually("its block is withdrawn", || {
        (node.metric("forewarn_withdrawals_total") > 0.0).then_some(())
    });
    let head = number(&node.send(&Wallet::new(0).pay(PAYEE, 1))["blockNumber"]);
    (0..=head).for_each(|at| assert_eq!(block(&node, at)["baseFeePerGas"], "0x7"));
}

/// No check withdraws a wrong block here, so the receipts show what the leader's programs gave.
#[cfg(feature = "planted-bugs")]
#[test]
fn programs_charge_for_the_precompile_of_a_later_fork_as_revm_does() {
    use alloy_eips::eip2930::AccessListItem;
    // Asks for the code size of `P256VERIFY`, which is warm from Osaka on.
    const LOOKER: [u8; 14] = hex!("6005 80 6009 5f 39 5f f3  610100 3b 00");
    // Its data, a push, and a warm access.
    const GAS: u64 = 21_000 + 4 * 16 + 3 + 100;

    let mut devnet = start_with_genesis("osaka", "prague");
    devnet.stop_checking();
    operate(&devnet, "set-rules --fork osaka");
    let (node, mut wallet) = (devnet.client(1), Wallet::new(1));
    let looker = wallet.address.create(0).into();
    node.send(&wallet.sign(TxKind::Create, U256::ZERO, &LOOKER));
    let address = Address::left_padding_from(&hex!("0100"));
    wallet.access_list = vec![AccessListItem { address, storage_keys: Vec::new() }].into();
    (0..30).for_each(|_| drop(node.send(&wallet.sign(looker, U256::ZERO, b"look"))));
    wallet.access_list = Default::default();
    for _ in 0..3 {
        assert_eq!(number(&node.send(&wallet.sign(looker, U256::ZERO, b"look"))["gasUsed"]), GAS);
    }
    devnet.stop();
    succeeds(&mut devnet.node_command(1, &["replay"]));
}

#[test]
fn a_keyless_deployment_may_have_the_signature_of_a_system_transaction() {
    use alloy_consensus::{SignableTransaction, TxEip1559};
    use alloy_eips::eip2718::Encodable2718;

    let (devnet, word) = (Devnet::start(4, &[]), U256::from_be_bytes([0x22; 32]));
    let chain_id = forewarn_ledger::testing::SPEC.chain_id;
    let fields =
        TxEip1559 { chain_id, gas_limit: 100_000, max_fee_per_gas: 1000, ..Default::default() };
    let raw =
        fields.into_signed(alloy_primitives::Signature::new(word, word, false)).encoded_2718();
    let sender = forewarn_types::Transaction::decode(raw.clone().into()).unwrap().recover_sender();
    devnet.client(0).send(&Wallet::new(0).pay(sender.unwrap(), 100_000_000));
    assert_eq!(devnet.client(0).send(&raw)["status"], "0x1");
}

#[test]
fn a_dated_order_that_schedules_nothing_fails() {
    let devnet = Devnet::start(4, &[]);
    let at = |year| format!("--at {year}-01-01T00:00:00Z");
    declines(
        &devnet,
        &format!("set-rules --deployers anyone {}", at(2098)),
        "nothing is scheduled",
    );
    for _twice in 0..2 {
        operate(&devnet, &format!("set-rules --base-fee 30 {}", at(2098)));
    }
    declines(&devnet, &format!("set-rules --base-fee 30 {}", at(2099)), "--cancel");
    declines(
        &devnet,
        &format!("set-rules --deployers anyone {}", at(2098)),
        "nothing is scheduled",
    );
    // No later order can undo a fork.
    operate(&devnet, &format!("set-rules --fork osaka {}", at(2099)));
}
