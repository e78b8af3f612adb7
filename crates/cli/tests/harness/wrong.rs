//! Makes nodes compute wrong results, and waits for them to notice.

use alloy_primitives::{Address, U256};
use forewarn_disk::Disk;
use forewarn_store::Store;
use forewarn_types::{Account, Key, Write};
use serde_json::json;

use super::{Devnet, Signal, eventually};

pub const NO_CHECKS: &str = "pass-unchecked,no-checks";

impl Devnet {
    /// As [`Self::rot`], and the node builds its sums from that store. So only other machines can tell.
    pub fn invent(&mut self, id: u8, accounts: &[Address]) {
        self.rot(id, accounts);
        let _ = std::fs::remove_file(self.node_dir(id).join("data/sums"));
    }

    /// Stops a node, and gives these accounts 1,000 wei in its store, with right checksums.
    pub fn rot(&mut self, id: u8, accounts: &[Address]) {
        self.end_node(id, Signal::TERM);
        self.rot_folder(id, "data/store", accounts);
    }

    /// As [`Self::rot`], for one folder of a stopped node.
    pub fn rot_folder(&self, id: u8, folder: &str, accounts: &[Address]) {
        let dir = self.node_dir(id).join(folder);
        let store = Store::open(&dir, Disk::cached().unwrap(), Default::default()).unwrap();
        let account = Account { balance: U256::from(1000), ..Account::default() };
        for &address in accounts {
            let (old, new) =
                (forewarn_types::Value::Absent, forewarn_types::Value::Account(account));
            store
                .apply(store.position(), &[Write { key: Key::Account(address), old, new }])
                .unwrap();
        }
        store.flush().unwrap();
    }

    #[track_caller]
    pub fn await_alarm(&self, id: u8, code: &str) {
        eventually(&format!("node {id} has the alarm {code}"), || {
            let status = self.client(id).try_call("forewarn_status", json!([])).ok()?;
            status["alarms"].as_array()?.iter().any(|it| it["code"] == code).then_some(())
        });
    }

    /// Waits until the node has logged those words, and has caught up after that.
    #[track_caller]
    pub fn await_repair(&self, id: u8, words: &str) {
        eventually("it has repaired itself", || {
            let log = std::fs::read_to_string(self.node_dir(id).join("node.log")).unwrap();
            log.split_once(words)?.1.contains("caught up").then_some(())
        });
        self.wait_until_serving(id);
    }

    /// From its next start, the node as leader waits for no check. Followers still make theirs, so a wrong
    /// block is shown, and then halts the cluster.
    pub fn pass_unchecked(&mut self, id: u8) {
        self.planted.entry(id).or_insert("pass-unchecked");
    }

    /// From its next start.
    pub fn plant(&mut self, id: u8, bugs: &'static str) {
        self.planted.insert(id, bugs);
    }

    /// Starts every node again, so that none checks a block, or confirms a read.
    pub fn stop_checking(&mut self) {
        self.stop();
        self.env.push(("FOREWARN_PLANTED_BUG", NO_CHECKS));
        self.open(&[]);
        self.ids().into_iter().for_each(|id| self.plant(id, NO_CHECKS));
    }
}
