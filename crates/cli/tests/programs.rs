//! A program with a planted bug on real nodes: it credits one wei more than a payment of
//! [`UNSAMPLED`] or [`SAMPLED`], and the leader compares only the second with revm.

#![cfg(feature = "planted-bugs")]

mod harness;

use std::fs;

use alloy_primitives::{Address, U256};
use forewarn_config::NodeFolder;
use harness::{Devnet, Signal, Wallet, eventually, fails, succeeds};
use serde_json::{Value, json};

const PAYEE: Address = Address::repeat_byte(0x77);
const UNSAMPLED: u64 = 777;
const SAMPLED: u64 = 999;
/// The program takes the payee to have held one more.
const MISREAD: u64 = 555;
const BUG: (&str, &str) = ("FOREWARN_PLANTED_BUG", "wrong-program");
const BY_PROGRAM: &str = r#"forewarn_executions_total{by="program"}"#;

struct Bank {
    devnet: Devnet,
    wallet: Wallet,
}

impl Bank {
    fn start(flags: &[&str]) -> Self {
        Self::with(flags, BUG.1)
    }

    fn with(flags: &[&str], bugs: &'static str) -> Self {
        let mut devnet = Devnet::start(5, flags);
        devnet.stop();
        devnet.env.push((BUG.0, bugs));
        devnet.open(&[]);
        Self { devnet, wallet: Wallet::new(0) }
    }

    /// Node 0 leads, and waits for no check.
    fn unchecked() -> Self {
        let bank = Self::with(&[], "wrong-program,pass-unchecked");
        bank.lead_with(0);
        bank
    }

    /// A wrong result is shown, and only a leader's sample can find it.
    fn without_checks() -> Self {
        Self::with(&[], "wrong-program,pass-unchecked,no-checks")
    }

    /// Returns its block.
    fn pay(&mut self, wei: u64) -> u64 {
        let receipt = self.devnet.client(0).send_unrefused(&self.wallet.pay(PAYEE, wei));
        serde_json::from_value::<U256>(receipt["blockNumber"].clone()).unwrap().to()
    }

    /// Enough payments for the leader to learn their program, and to end its probation.
    fn teach(&mut self) {
        (0..30).for_each(|_| _ = self.pay(1));
    }

    /// Returns its block, and what it credited.
    fn credit(&mut self, wei: u64) -> (u64, u64) {
        let block = self.pay(wei);
        let at = |block| self.devnet.client(0).balance(PAYEE, &json!(format!("{block:#x}")));
        (block, (at(block) - at(block - 1)).to())
    }

    /// A leader that could learn the program would get this wrong.
    #[track_caller]
    fn assert_revm_serves(&mut self) {
        self.teach();
        assert_eq!(self.credit(UNSAMPLED).1, UNSAMPLED);
    }

    fn status(&self, id: u8) -> Option<Value> {
        self.devnet.client(id).try_call("forewarn_status", json!([])).ok()
    }

    #[track_caller]
    fn await_alarms(&self, words: &[&str]) {
        for id in self.devnet.ids() {
            eventually(&format!("node {id}'s alarm has {words:?}"), || {
                let alarm = self.status(id)?["alarm"].as_str()?.to_owned();
                words.iter().all(|word| alarm.contains(word)).then_some(())
            });
        }
    }

    #[track_caller]
    fn await_metric(&self, name: &str, value: f64) {
        for id in self.devnet.ids() {
            let reads = || (self.devnet.client(id).metric(name) == value).then_some(());
            eventually(&format!("{name} is {value} on node {id}"), reads);
        }
    }

    fn clear(&self) {
        succeeds(&mut self.devnet.command(&["clear-halt"]));
        eventually("no node has an alarm", || self.devnet.problems().is_empty().then_some(()));
        self.await_metric("forewarn_program_alarm", 0.0);
    }

    fn lead_with(&self, id: u8) {
        succeeds(&mut self.devnet.command(&["move-leader", "--to", &id.to_string()]));
    }
}

#[test]
fn the_leaders_sample_retires_a_program_and_the_bug_never_returns() {
    let mut bank = Bank::without_checks();
    bank.lead_with(1);
    bank.teach();
    let (first, credited) = bank.credit(UNSAMPLED);
    assert_eq!(credited, UNSAMPLED + 1);
    // The node that finds the bug is not the one that served that block.
    bank.lead_with(2);
    bank.teach();
    assert_eq!(bank.credit(UNSAMPLED).1, UNSAMPLED + 1);
    assert_eq!(bank.credit(SAMPLED).1, SAMPLED);

    bank.await_alarms(&["is retired"]);
    bank.await_metric("forewarn_program_alarm", 1.0);
    let log = fs::read_to_string(bank.devnet.node_dir(2).join("node.log")).unwrap();
    assert!(log.contains(&format!("account {PAYEE}: the program changes it")), "{log}");

    bank.clear();
    bank.assert_revm_serves();
    bank.devnet.stop();
    bank.devnet.open(&[]);
    bank.assert_revm_serves();
    bank.devnet.end_node(3, Signal::KILL);
    fs::remove_dir_all(bank.devnet.node_dir(3).join("data")).unwrap();
    bank.devnet.start_node(3);
    bank.devnet.wait_until_serving(3);
    bank.lead_with(3);
    bank.assert_revm_serves();
    bank.await_metric("forewarn_programs_retired", 1.0);
    assert_eq!(bank.devnet.problems(), "");
    bank.devnet.stop();
    let error = fails(&mut bank.devnet.node_command(0, &["replay"]));
    assert!(error.contains(&format!("block {first} differs")), "{error}");
}

#[test]
fn a_mismatch_that_spoiled_no_block_raises_an_alarm_and_payments_go_on() {
    let mut bank = Bank::without_checks();
    bank.lead_with(1);
    bank.teach();
    bank.devnet.end_node(4, Signal::KILL);
    assert_eq!(bank.credit(SAMPLED).1, SAMPLED);
    // The node that missed it hears from the others.
    bank.devnet.end_node(1, Signal::TERM);
    [1, 4].into_iter().for_each(|id| bank.devnet.start_node(id));
    bank.await_alarms(&["is retired", &PAYEE.to_string()]);
    bank.await_metric("forewarn_program_alarm", 1.0);
    bank.devnet.wait_until_serving(4);
    bank.lead_with(4);
    bank.assert_revm_serves();
    bank.clear();
    assert!(fails(&mut bank.devnet.command(&["clear-halt"])).contains("not halted"));
}

#[test]
fn a_revived_program_serves_on_every_node_until_it_is_found_wrong_again() {
    let mut bank = Bank::without_checks();
    let revive = |bank: &Bank| bank.devnet.command(&["clear-halt", "--revive-programs"]);
    assert!(fails(&mut revive(&bank)).contains("no program is retired"));
    bank.lead_with(1);
    bank.teach();
    assert_eq!(bank.credit(SAMPLED).1, SAMPLED);
    bank.await_alarms(&["is retired"]);
    assert!(fails(&mut revive(&bank)).contains("the alarm about retired programs stands"));
    bank.clear();
    // It comes back with the old list.
    bank.devnet.end_node(4, Signal::KILL);
    succeeds(&mut revive(&bank));
    bank.devnet.start_node(4);
    bank.devnet.wait_until_serving(4);
    bank.await_metric("forewarn_programs_retired", 0.0);
    for id in [1, 4] {
        bank.lead_with(id);
        let served = |bank: &Bank| bank.devnet.client(id).try_metric(BY_PROGRAM).unwrap_or(0.0);
        let before = served(&bank);
        eventually("the program serves", || {
            bank.teach();
            (served(&bank) > before).then_some(())
        });
    }
    assert_eq!(bank.credit(SAMPLED).1, SAMPLED);
    bank.await_alarms(&["is retired"]);
    bank.assert_revm_serves();
}

#[test]
fn a_program_stays_retired_although_every_nodes_record_of_it_is_damaged() {
    let mut bank = Bank::without_checks();
    bank.lead_with(1);
    bank.teach();
    assert_eq!(bank.credit(SAMPLED).1, SAMPLED);
    bank.await_alarms(&["is retired"]);
    bank.devnet.stop();
    for id in 0..5 {
        fs::write(bank.devnet.node_dir(id).join("data/retired"), b"FWRETIRE\x01 noise").unwrap();
    }
    bank.devnet.open(&[]);
    bank.lead_with(1);
    bank.assert_revm_serves();
}

#[test]
fn an_audit_retires_the_program_and_a_backup_leads_back_to_before_its_block() {
    let mut bank = Bank::unchecked();
    let backup = bank.devnet.scratch().join("backup");
    bank.teach();
    succeeds(bank.devnet.command(&["backup"]).arg("--to").arg(&backup));
    bank.pay(5);
    let wrong = bank.pay(UNSAMPLED);
    bank.await_alarms(&["halted", "is retired", &format!("block {wrong} differs")]);
    succeeds(bank.devnet.command(&["backup"]).arg("--to").arg(&backup));
    let nonce = bank.wallet.nonce;
    bank.clear();
    bank.assert_revm_serves();
    bank.devnet.stop();

    let mut new = Bank { devnet: Devnet::unstarted(), wallet: bank.wallet };
    let hosts: Vec<_> = (0..5).map(|id| new.devnet.host(id)).collect();
    let mut restore = new.devnet.command(&["restore", "--hosts", &hosts.join(",")]);
    restore.args(["--lose-later-blocks", "--from"]).arg(&backup);
    assert!(fails(&mut restore).contains(&format!("found block {wrong} wrong")));
    succeeds(restore.args(["--to-block", &(wrong - 1).to_string()]));
    new.devnet.env.push(BUG);
    (0..5).for_each(|id| new.devnet.start_node(id));
    (0..5).for_each(|id| new.devnet.wait_until_serving(id));
    assert_eq!(new.devnet.client(0).balance(PAYEE, &json!("latest")), U256::from(35));
    new.wallet.nonce = nonce - 1;
    new.assert_revm_serves();
    new.devnet.stop();
    succeeds(&mut new.devnet.node_command(0, &["replay"]));
}

#[test]
fn a_program_that_reads_a_wrong_value_is_retired() {
    let mut bank = Bank::unchecked();
    bank.teach();
    let wrong = bank.pay(MISREAD);
    let found = format!("block {wrong} differs");
    bank.await_alarms(&["halted", "the block takes it to hold", "is retired", &found]);
    bank.clear();
    bank.assert_revm_serves();
}

#[test]
fn a_wrong_result_is_withdrawn_and_its_program_retired_and_the_call_gets_the_right_one() {
    for wei in [UNSAMPLED, MISREAD] {
        let mut bank = Bank::start(&[]);
        bank.lead_with(1);
        bank.teach();
        let client = bank.devnet.client(0);
        assert!(client.metric(r#"forewarn_audit_transactions_total{values="hint"}"#) > 0.0);
        assert_eq!(bank.credit(wei).1, wei);
        bank.await_alarms(&["No client saw it", "is retired", &PAYEE.to_string()]);
        println!("{} withdrawals", client.metric("forewarn_withdrawals_total"));
        bank.assert_revm_serves();
        bank.devnet.stop();
        succeeds(&mut bank.devnet.node_command(0, &["replay"]));
    }
}

#[test]
fn a_production_cluster_can_do_without_programs() {
    let mut bank = Bank::start(&["--programs", "false"]);
    bank.devnet.stop();
    for id in 0..5 {
        let folder = NodeFolder::new(bank.devnet.node_dir(id));
        fs::remove_file(folder.keys().join("for-testing")).unwrap();
        assert!(!folder.load_config().unwrap().programs);
        bank.devnet.start_node(id);
    }
    (0..5).for_each(|id| bank.devnet.wait_until_serving(id));
    bank.assert_revm_serves();
    assert_eq!(bank.devnet.client(bank.devnet.leader()).metric(BY_PROGRAM), 0.0);
    bank.await_metric("forewarn_programs_retired", 0.0);
}
