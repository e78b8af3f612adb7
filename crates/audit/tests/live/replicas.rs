//! Five replicas in one process. Node 0 leads, and the test seals for it.

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, unbounded};
use forewarn_audit::{Alarm, Arrival, Auditor, Cluster};
use forewarn_cluster::{Command, Order, Orderer};
use forewarn_disk::Disk;
use forewarn_evm::Programs;
use forewarn_ledger::testing::{TestChain, Wallet};
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, LogId, NodeId, Payload};
use parking_lot::RwLock;

use crate::support::{Mistake, seal};

pub const NODES: NodeId = 5;

/// `None` for a node that is down.
type Auditors = [RwLock<Option<Auditor>>; NODES as usize];

struct Links {
    from: NodeId,
    auditors: Weak<Auditors>,
    rulings: Sender<Payload>,
}

impl Cluster for Links {
    fn members(&self) -> Vec<NodeId> {
        (0..NODES).collect()
    }

    fn leader(&self) -> Option<NodeId> {
        Some(0)
    }

    fn pass(&self, _: u64, through: u64) {
        let _ = self.rulings.send(Payload::Pass { through });
    }

    fn withdraw(&self, _: u64, kept: u64, _: bool) {
        let _ = self.rulings.send(Payload::Withdraw { kept });
    }

    fn send(&self, to: NodeId, message: Bytes) {
        let auditors = self.auditors.upgrade().expect("auditors stop before their cluster");
        if let Some(auditor) = &*auditors[usize::from(to)].read() {
            auditor.receive(self.from, &message);
        }
    }
}

pub struct Replicas {
    pub auditors: Arc<Auditors>,
    pub chains: Vec<TestChain>,
    pub wallet: Wallet,
    pub rulings: (Sender<Payload>, Receiver<Payload>),
}

impl Replicas {
    pub fn new() -> Self {
        Self::with(TestChain::OPTIONS)
    }

    pub fn with(options: forewarn_ledger::Options) -> Self {
        let chains = (0..NODES).map(|_| TestChain::new([], options.clone())).collect();
        let replicas =
            Self { auditors: Arc::default(), chains, wallet: Wallet::new(0), rulings: unbounded() };
        (0..NODES).for_each(|id| replicas.start(id));
        replicas
    }

    pub fn start(&self, id: NodeId) {
        let chain = &self.chains[usize::from(id)];
        let links = Arc::new(Links {
            from: id,
            auditors: Arc::downgrade(&self.auditors),
            rulings: self.rulings.0.clone(),
        });
        let (data_dir, disk) = (chain.data_dir(), Disk::cached().unwrap());
        let (ledger, programs) = (chain.ledger.clone(), Programs::new(chain.ledger.spec()));
        let auditor = Auditor::start(id, &data_dir, disk, ledger, programs, links);
        *self.auditors[usize::from(id)].write() =
            Some(auditor.inspect(Auditor::caught_up).unwrap());
    }

    pub fn stop(&self, id: NodeId) {
        let auditor = self.auditors[usize::from(id)].write().take();
        drop(auditor);
    }

    /// What the leader makes of a block that it finds committed when it takes office.
    pub fn rule_on(&self, entry: &Entry) -> Payload {
        self.inherit(entry, false);
        self.rulings.1.recv_timeout(Duration::from_secs(30)).unwrap()
    }

    pub fn inherit(&self, entry: &Entry, is_doubtful: bool) {
        let Payload::Block { number, bytes } = &entry.payload else { panic!() };
        let block = self.chains[0].ledger.decode(*number, bytes).unwrap();
        for auditor in &*self.auditors {
            auditor.read().iter().for_each(|it| it.take(&block, Arrival::Held, |_| Vec::new()));
        }
        self.auditors[0].read().as_ref().unwrap().take_office(1, vec![Some(block)], is_doubtful);
    }

    pub fn seal(&mut self, mistake: Mistake) -> Entry {
        seal(&mut self.chains[0], 0, [self.wallet.register(1, self.wallet.nonce + 1)], mistake)
    }

    /// Applies a block with no pass, as if a second checker had passed it. Block `n`'s transaction is the share
    /// of node `1 + n % 4`.
    pub fn commit(&mut self, mistake: Mistake) {
        let call = self.wallet.register(1, self.wallet.nonce + 1);
        self.commit_calls([call], mistake);
    }

    pub fn commit_calls(&mut self, calls: impl IntoIterator<Item = Bytes>, mistake: Mistake) {
        let entry = seal(&mut self.chains[0], 0, calls, mistake);
        self.commit_entry(entry);
    }

    /// Applies a block of which no node takes a share.
    pub fn commit_unchecked(&mut self, mistake: Mistake) {
        let call = self.wallet.register(1, self.wallet.nonce + 1);
        let (mut transactions, mut writes) = self.chains[0].execute([call]);
        mistake(&mut transactions[0], &mut writes);
        let entry = self.chains[0].seal(transactions, writes);
        self.commit_entry(entry);
    }

    /// Waits for the verdict of each node on any share that it has begun.
    pub fn await_verdicts(&self) {
        let is_idle =
            |it: &RwLock<Option<Auditor>>| it.read().as_ref().is_none_or(Auditor::is_idle);
        await_that("every check has ended", || self.auditors.iter().all(is_idle));
    }

    pub fn commit_entry(&mut self, entry: Entry) {
        let Payload::Block { number, bytes } = &entry.payload else { panic!() };
        for (chain, auditor) in self.chains.iter_mut().zip(&*self.auditors) {
            if let Some(auditor) = &*auditor.read() {
                let block = chain.ledger.decode(*number, bytes).unwrap();
                auditor.take(&block, Arrival::Passed, |_| Vec::new());
                auditor.before_apply(&block);
            }
            chain.commit_entries(std::slice::from_ref(&entry));
            // So that the next turn's values come from the disk.
            chain.ledger.store().flush().unwrap();
        }
    }

    /// Commits a command, as a leader would.
    pub fn order(&mut self, by: Orderer, command: Command) {
        let id = LogId { term: 1, index: self.chains[0].ledger.position().index + 1 };
        let payload = Payload::Command(Order { by, at_ms: 0, command }.to_bytes());
        for (chain, auditor) in self.chains.iter_mut().zip(&*self.auditors) {
            chain.commit_entries(&[Entry { id, payload: payload.clone() }]);
            auditor.read().iter().for_each(Auditor::after_order);
        }
    }

    pub fn commit_reports(&mut self) {
        for id in 0..NODES {
            let report = self.auditors[usize::from(id)].read().as_ref().and_then(Auditor::report);
            report.into_iter().for_each(|command| self.order(Orderer::Node(id), command));
        }
    }

    pub fn alarm(&self, id: NodeId) -> Option<Alarm> {
        self.auditors[usize::from(id)].read().as_ref()?.alarm()
    }

    #[track_caller]
    pub fn await_alarm(&self, id: NodeId, wanted: impl Fn(Option<&Alarm>) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !wanted(self.alarm(id).as_ref()) {
            assert!(Instant::now() < deadline, "node {id} has {:?}", self.alarm(id));
            thread::sleep(Duration::from_millis(2));
        }
    }

    pub fn program_alarm(&self, id: NodeId) -> Option<String> {
        self.auditors[usize::from(id)].read().as_ref()?.program_alarm()
    }

    #[track_caller]
    pub fn await_program_alarm(&mut self, id: NodeId, words: &[&str]) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !self.program_alarm(id).is_some_and(|it| words.iter().all(|word| it.contains(word))) {
            assert!(Instant::now() < deadline, "node {id} has {:?}", self.program_alarm(id));
            self.commit_reports();
            thread::sleep(Duration::from_millis(2));
        }
    }

    #[track_caller]
    pub fn await_halt(&self, id: NodeId, block: u64, words: &str) {
        self.await_alarm(id, |alarm| {
            matches!(alarm, Some(Alarm::Halted(it)) if it.block == block && it.what.contains(words))
        });
    }
}

impl Drop for Replicas {
    fn drop(&mut self) {
        (0..NODES).for_each(|id| self.stop(id));
    }
}

pub const SOUND: Mistake = |_, _| {};

#[track_caller]
pub fn await_that(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(2));
    }
}
