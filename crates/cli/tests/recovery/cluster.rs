//! A cluster that keeps its receipts, and checks them.

use super::*;

/// Its nodes run as they do in production, with no devnet to stand in for the operator.
pub struct Cluster {
    pub nodes: Devnet,
    pub wallet: Wallet,
    pub receipts: Vec<Value>,
}

impl Cluster {
    pub fn start(size: u8) -> Self {
        let mut nodes = Devnet::start(size, &[]);
        nodes.stop();
        let mut cluster = Self { nodes, wallet: Wallet::new(0), receipts: Vec::new() };
        cluster.run(0..size);
        if size == 4 {
            cluster.await_alarm(0, "forewarn resume");
            succeeds(&mut cluster.nodes.command(&["resume"]));
        }
        cluster.check();
        cluster
    }

    /// Five stopped nodes. Of the three that had the receipts' blocks, 0 and 1 have gone back whole.
    pub fn with_one_holder() -> Self {
        let mut cluster = Self::start(5);
        (0..2).for_each(|id| cluster.save(id));
        cluster.kill(3..5);
        cluster.pay(10);
        cluster.kill(0..3);
        (0..2).for_each(|id| cluster.roll_back(id));
        cluster
    }

    /// The folders as set-up leaves them.
    pub fn create(size: u8) -> Self {
        let nodes = Devnet::unstarted();
        let (port, genesis) = (nodes.ports.base(), nodes.scratch().join("genesis.json"));
        write_genesis(&genesis);
        let mut create = nodes.command(&["devnet", "--create-only", "--cache=64MiB"]);
        create.args([format!("--nodes={size}"), format!("--base-port={port}")]);
        succeeds(create.args(["--worker-threads=2", "--genesis"]).arg(genesis));
        Self { nodes, wallet: Wallet::new(0), receipts: Vec::new() }
    }

    /// The folders as `restore` leaves them, from the backup of a cluster that has run.
    pub fn restore(size: u8) -> Self {
        let (mut old, nodes) = (Self::start(size), Devnet::unstarted());
        old.pay(2);
        let backup = nodes.scratch().join("backup");
        succeeds(old.nodes.command(&["backup"]).arg("--to").arg(&backup));
        let hosts = Vec::from_iter((0..size).map(|id| nodes.host(id))).join(",");
        let mut restore = nodes.command(&["restore", "--lose-later-blocks", "--hosts", &hosts]);
        succeeds(restore.args(["--cache=64MiB", "--worker-threads=2", "--from"]).arg(backup));
        Self { nodes, ..old }
    }

    pub fn run(&mut self, ids: impl IntoIterator<Item = u8>) {
        ids.into_iter().for_each(|id| self.nodes.start_node(id));
    }

    pub fn kill(&mut self, ids: impl IntoIterator<Item = u8>) {
        ids.into_iter().for_each(|id| self.nodes.end_node(id, Signal::KILL));
    }

    /// Waits until each running node has marked the last of them as committed.
    pub fn pay(&mut self, count: usize) {
        let client = self.nodes.client(self.nodes.leader());
        for _ in 0..count {
            self.receipts.push(client.send(&self.wallet.pay(Address::repeat_byte(0x77), 1)));
        }
        let log = |id| Log::read_only(&self.data(id).join("log"), Disk::cached().unwrap()).ok();
        let end = eventually("the leader's log is read", || log(self.nodes.leader())).end().index;
        for id in self.nodes.ids() {
            eventually("the mark moves", || log(id)?.commit_mark().filter(|it| it.index >= end));
            let noted = || fs::read_to_string(self.note(id)).ok()?.split(' ').nth(1)?.parse().ok();
            eventually("the note moves", || noted().filter(|index: &u64| *index >= end));
        }
    }

    /// Starts node `id`, and gives the command that makes it a member.
    pub fn invite(&mut self, id: u8) -> Command {
        let host = format!("127.0.0.1:{}", self.nodes.ports.base() + u16::from(id));
        succeeds(&mut self.nodes.command(&["add-node", "--host", &host, "--create-only"]));
        self.nodes.start_node(id);
        self.nodes.command(&["add-node", "--host", &host])
    }

    pub fn await_alarm(&self, id: u8, words: &str) {
        eventually(&format!("node {id}'s alarm says '{words}'"), || {
            let status = self.nodes.client(id).try_call("forewarn_status", json!([])).ok()?;
            status["alarm"].as_str()?.contains(words).then_some(())
        });
    }

    pub fn assert_stopped(&self) {
        for id in self.nodes.ids() {
            assert_eq!(eventually("it answers", || self.nodes.client(id).role()), "recovering");
        }
    }

    /// Every running node serves, and has every receipt.
    pub fn check(&self) {
        for id in self.nodes.ids() {
            self.nodes.wait_until_serving(id);
            for receipt in &self.receipts {
                let hash = json!([receipt["transactionHash"]]);
                let found = eventually("the receipt is there", || {
                    let found =
                        self.nodes.client(id).try_call("eth_getTransactionReceipt", hash.clone());
                    found.ok().filter(|it| !it.is_null())
                });
                assert_eq!(found["blockHash"], receipt["blockHash"]);
            }
        }
    }
}

/// Runs `command` until every node is killed, `after_ms` into it.
pub fn interrupt(cluster: &mut Cluster, command: &[&str], after_ms: u64) {
    let mut command = cluster.nodes.command(command);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    std::thread::sleep(Duration::from_millis(after_ms));
    child.kill().unwrap();
    cluster.nodes.ids().into_iter().for_each(|id| cluster.nodes.signal(id, Signal::STOP));
    cluster.kill(cluster.nodes.ids());
    child.wait().unwrap();
}
