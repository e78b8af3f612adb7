//! Forced starts that follow earlier ones, which the members' disks do not show.

use std::process::Command;

use forewarn_cluster::Decrees;
use forewarn_types::tagged;

use super::bases::{Chain, with_two_archives};
use super::*;

const ALL: [u8; 5] = [0, 1, 2, 3, 4];
const NO_ARCHIVES: [&str; 2] = ["--lost-archive", "1,2"];

impl Chain {
    fn operate(&self, args: &[&str]) -> String {
        succeeds(&mut self.devnet.command(args))
    }

    fn cut_power(&mut self) {
        ALL.into_iter().for_each(|id| self.devnet.end_node(id, Signal::KILL));
    }

    fn start_all(&mut self) {
        ALL.into_iter().for_each(|id| self.devnet.start_node(id));
    }

    fn await_all(&self) {
        ALL.into_iter().for_each(|id| self.devnet.wait_until_serving(id));
    }

    /// After a power cut, with a member that is late. It loses nothing.
    fn force_without_one(&mut self) {
        (0..4).for_each(|id| self.devnet.start_node(id));
        self.force([4, 4], &[]);
        self.devnet.start_node(4);
        self.await_all();
    }

    fn empty_all(&self) {
        for id in ALL {
            fs::remove_dir_all(self.data(id)).unwrap();
            fs::remove_file(NodeFolder::new(self.devnet.node_dir(id)).remembered_file()).unwrap();
        }
    }

    fn move_archives(&self, from: &str, to: &str) {
        let path = |name, end| self.devnet.scratch().join(format!("{name}{end}"));
        ["one", "other"].iter().for_each(|it| fs::rename(path(it, from), path(it, to)).unwrap());
    }

    /// The archives get two forced starts and new blocks. Then every node goes back to before those, with its
    /// record, and the start is forced without the archives while the clocks are that far off.
    fn give_up_the_archived_history(clock_seconds: i64) -> Self {
        let mut chain = Self::start(5, with_two_archives);
        let copy = |from: &Path, to: &Path| succeeds(Command::new("cp").arg("-a").args([from, to]));
        let folders = ALL.map(|id| (chain.devnet.node_dir(id), format!("snapshot{id}")));
        let folders = folders.map(|(own, name)| (own, chain.devnet.scratch().join(name)));
        chain.cut_power();
        folders.iter().for_each(|(own, snapshot)| _ = copy(own, snapshot));
        chain.force_without_one();
        chain.cut_power();
        chain.force_without_one();
        chain.wallet = Wallet::new(1);
        chain.outgrow(&ALL);
        chain.cut_power();
        for (own, snapshot) in &folders {
            fs::remove_dir_all(own).and_then(|()| fs::rename(snapshot, own)).unwrap();
        }
        chain.move_archives("", "-away");
        ALL.into_iter().for_each(|id| chain.devnet.shift_clock(id, clock_seconds));
        (0..4).for_each(|id| chain.devnet.start_node(id));
        chain.force([4, 4], &NO_ARCHIVES);
        ALL.into_iter().for_each(|id| chain.devnet.shift_clock(id, 0));
        chain.devnet.start_node(4);
        chain.await_all();
        chain.move_archives("-away", "");
        chain.wallet = Wallet::new(2);
        chain
    }

    /// Adds blocks until they are archived, and returns the receipt of one.
    fn archive_a_payment(&mut self) -> serde_json::Value {
        self.grow(1, 0);
        let receipt = self.receipts.last().unwrap().clone();
        self.outgrow(&ALL);
        self.operate(&["add-client", "newest", "--role", "read"]);
        self.operate(&["orders", "--await-archives"]);
        receipt
    }

    /// After a cold start every node is emptied, and started again. Returns a receipt that only the archives have.
    fn leave_a_payment_to_the_archives(&mut self) -> serde_json::Value {
        let receipt = self.archive_a_payment();
        self.cut_power();
        self.start_all();
        self.await_all();
        self.cut_power();
        self.empty_all();
        self.start_all();
        receipt
    }

    fn assert_has(&self, receipt: &serde_json::Value) {
        let (client, hash) = (self.devnet.client(0), json!([receipt["transactionHash"]]));
        let ask = || client.try_call("eth_getTransactionReceipt", hash.clone()).ok();
        assert_eq!(&eventually("it answers", ask), receipt);
    }
}

#[test]
fn a_start_from_the_archives_keeps_orders_that_came_after_earlier_forced_starts() {
    let mut chain = Chain::start(5, with_two_archives);
    chain.operate(&["add-client", "leaked", "--role", "pay"]);
    chain.outgrow(&ALL);
    for _ in 0..2 {
        chain.cut_power();
        chain.force_without_one();
    }
    chain.operate(&["remove-client", "leaked"]);
    chain.cut_power();
    chain.empty_all();
    chain.start_all();
    chain.force([0, 0], &[]);
    chain.await_all();
    assert!(!chain.operate(&["clients"]).contains("leaked"));
}

#[test]
fn a_history_that_was_given_up_unseen_never_outranks_the_live_one() {
    let mut chain = Chain::give_up_the_archived_history(0);
    let receipt = chain.leave_a_payment_to_the_archives();
    chain.force([0, 0], &[]);
    chain.assert_has(&receipt);
}

/// Slow clocks stand in for 0.5.0, whose forced starts heed none.
#[test]
fn the_operator_chooses_between_heads_whose_terms_and_dates_disagree() {
    let mut chain = Chain::give_up_the_archived_history(-1_800);
    let receipt = chain.leave_a_payment_to_the_archives();
    // A power cut may leave a head without its spare, or beside the one that it replaces.
    let mut refusals = 0;
    eventually("the advice leads to a start", || {
        let output = chain.resume([0, 0]).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        if let Some((_, advice)) = said.rsplit_once("was given up: ") {
            let archive = if advice.contains("--lost-archive 1") { "one" } else { "other" };
            let older = chain.devnet.scratch().join(archive).join(advice.split_once(".*")?.0);
            let removed = ["head", "spare"].map(|it| fs::remove_file(older.with_extension(it)));
            assert!(removed.iter().any(Result::is_ok), "{said}");
            refusals += 1;
        }
        output.status.success().then_some(())
    });
    assert!(refusals >= 2);
    chain.assert_has(&receipt);
}

/// 0.5.0 leaves such a note when a forced start's term falls short of the archives' orders.
#[test]
fn a_note_of_orders_that_the_chain_has_gone_on_without_undoes_no_newer_ones() {
    let mut chain = Chain::start(5, with_two_archives);
    let mut stale = Decrees::default();
    stale.last = LogId { term: 1 << 23, index: 9 };
    let notes = ALL.map(|id| chain.devnet.node_dir(id).join("owed-orders"));
    chain.cut_power();
    notes.iter().for_each(|it| fs::write(it, tagged::seal(b"FWOWED\0\x01", &stale)).unwrap());
    chain.start_all();
    chain.await_all();
    chain.operate(&["add-client", "newer", "--role", "read"]);
    eventually("the notes are dropped", || notes.iter().all(|it| !it.exists()).then_some(()));
    chain.cut_power();
    chain.force_without_one();
    assert!(chain.operate(&["clients"]).contains("newer"));
}
