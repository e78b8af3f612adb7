//! The audit on five replicas in one process. Node 0 leads, and the test seals for it.

mod support;

use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::U256;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, unbounded};
use forewarn_audit::{Alarm, Arrival, Auditor, Cluster, Message, inherit_retirements};
use forewarn_block::{Alone, Block, Body, Changes, Lattice, Shares, Tip, seal_correction};
use forewarn_cluster::{Command, Order, Orderer};
use forewarn_config::NodeConfig;
use forewarn_disk::{Disk, Priority};
use forewarn_evm::Programs;
use forewarn_ledger::testing::{REGISTER, TestChain, Wallet, contract, register_slot};
use forewarn_types::wire::Wire;
use forewarn_types::{Account, BlockEnv, Entry, Key, LogId, NodeId, Payload, Value, Write};
use parking_lot::RwLock;
use proptest::prelude::*;
use support::{MISTAKES, Mistake, seal};

const NODES: NodeId = 5;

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

struct Replicas {
    auditors: Arc<Auditors>,
    chains: Vec<TestChain>,
    wallet: Wallet,
    rulings: (Sender<Payload>, Receiver<Payload>),
    share: f64,
}

impl Replicas {
    fn new() -> Self {
        Self::auditing(1.0)
    }

    fn auditing(share: f64) -> Self {
        let chains = (0..NODES).map(|_| TestChain::default()).collect();
        let replicas = Self {
            auditors: Arc::default(),
            chains,
            wallet: Wallet::new(0),
            rulings: unbounded(),
            share,
        };
        (0..NODES).for_each(|id| replicas.start(id));
        replicas
    }

    fn start(&self, id: NodeId) {
        let chain = &self.chains[usize::from(id)];
        let links = Arc::new(Links {
            from: id,
            auditors: Arc::downgrade(&self.auditors),
            rulings: self.rulings.0.clone(),
        });
        let (data_dir, disk) = (chain.data_dir(), Disk::cached().unwrap());
        let (ledger, programs) = (chain.ledger.clone(), Programs::new(chain.ledger.spec()));
        let auditor = Auditor::start(id, self.share, &data_dir, disk, ledger, programs, links);
        *self.auditors[usize::from(id)].write() =
            Some(auditor.inspect(Auditor::caught_up).unwrap());
    }

    fn stop(&self, id: NodeId) {
        let auditor = self.auditors[usize::from(id)].write().take();
        drop(auditor);
    }

    /// Leaves them as a restore does, with no record of how far the audit had come.
    fn stop_and_forget(&self) {
        (0..NODES).for_each(|id| self.stop(id));
        self.chains
            .iter()
            .for_each(|it| std::fs::remove_file(it.data_dir().join("checked")).unwrap());
    }

    /// What the leader makes of a block that it finds committed when it takes office.
    fn rule_on(&self, entry: &Entry) -> Payload {
        self.inherit(entry, false);
        self.rulings.1.recv_timeout(Duration::from_secs(30)).unwrap()
    }

    fn inherit(&self, entry: &Entry, is_doubtful: bool) {
        let Payload::Block { number, bytes } = &entry.payload else { panic!() };
        let block = self.chains[0].ledger.decode(*number, bytes).unwrap();
        for auditor in &*self.auditors {
            auditor.read().iter().for_each(|it| it.take(&block, Arrival::Held, |_| Vec::new()));
        }
        self.auditors[0].read().as_ref().unwrap().take_office(1, vec![Some(block)], is_doubtful);
    }

    fn seal(&mut self, mistake: Mistake) -> Entry {
        seal(&mut self.chains[0], 0, [self.wallet.register(1, self.wallet.nonce + 1)], mistake)
    }

    /// Applies a block with no pass, as if the leader had not drawn it. Block `n`'s transaction is the share
    /// of node `1 + n % 4`.
    fn commit(&mut self, mistake: Mistake) {
        let call = self.wallet.register(1, self.wallet.nonce + 1);
        self.commit_calls([call], mistake);
    }

    fn commit_calls(&mut self, calls: impl IntoIterator<Item = Bytes>, mistake: Mistake) {
        let entry = seal(&mut self.chains[0], 0, calls, mistake);
        self.commit_entry(entry);
    }

    /// A block as 0.4.0 would check it, with no shares.
    fn commit_whole(&mut self, mistake: Mistake) {
        let value = self.wallet.nonce + 1;
        let (mut transactions, mut writes) =
            self.chains[0].execute([self.wallet.register(1, value)]);
        mistake(&mut transactions[0], &mut writes);
        let entry = self.chains[0].seal(transactions, writes);
        self.commit_entry(entry);
    }

    fn checked(&self, id: NodeId) -> Option<u64> {
        self.auditors[usize::from(id)].read().as_ref()?.checked()
    }

    fn commit_entry(&mut self, entry: Entry) {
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
    fn order(&mut self, by: Orderer, command: Command) {
        let id = LogId { term: 1, index: self.chains[0].ledger.position().index + 1 };
        let payload = Payload::Command(Order { by, at_ms: 0, command }.to_bytes());
        for (chain, auditor) in self.chains.iter_mut().zip(&*self.auditors) {
            chain.commit_entries(&[Entry { id, payload: payload.clone() }]);
            auditor.read().iter().for_each(Auditor::after_order);
        }
    }

    fn commit_reports(&mut self) {
        for id in 0..NODES {
            let report = self.auditors[usize::from(id)].read().as_ref().and_then(Auditor::report);
            report.into_iter().for_each(|command| self.order(Orderer::Node(id), command));
        }
    }

    fn alarm(&self, id: NodeId) -> Option<Alarm> {
        self.auditors[usize::from(id)].read().as_ref()?.alarm()
    }

    #[track_caller]
    fn await_alarm(&self, id: NodeId, wanted: impl Fn(Option<&Alarm>) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !wanted(self.alarm(id).as_ref()) {
            assert!(Instant::now() < deadline, "node {id} has {:?}", self.alarm(id));
            thread::sleep(Duration::from_millis(2));
        }
    }

    fn program_alarm(&self, id: NodeId) -> Option<String> {
        self.auditors[usize::from(id)].read().as_ref()?.program_alarm()
    }

    #[track_caller]
    fn await_program_alarm(&mut self, id: NodeId, words: &[&str]) {
        let deadline = Instant::now() + Duration::from_secs(30);
        while !self.program_alarm(id).is_some_and(|it| words.iter().all(|word| it.contains(word))) {
            assert!(Instant::now() < deadline, "node {id} has {:?}", self.program_alarm(id));
            self.commit_reports();
            thread::sleep(Duration::from_millis(2));
        }
    }

    #[track_caller]
    fn await_halt(&self, id: NodeId, block: u64, words: &str) {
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

const SOUND: Mistake = |_, _| {};

#[test]
fn each_mistake_of_the_leader_halts_every_node_and_sound_blocks_do_not() {
    for (words, mistake) in MISTAKES {
        let mut replicas = Replicas::new();
        (0..4).for_each(|_| replicas.commit(SOUND));
        replicas.commit(mistake);
        (0..NODES).for_each(|id| replicas.await_halt(id, 5, words));
    }
}

#[test]
fn an_old_value_that_a_followers_memory_contradicts_halts_every_node_in_a_block_that_is_not_drawn()
{
    let (words, mistake) = MISTAKES[6];
    let mut replicas = Replicas::auditing(f64::MIN_POSITIVE);
    replicas.commit(SOUND);
    replicas.chains[4]
        .ledger
        .state()
        .load_blocking(register_slot(1), Priority::Background)
        .unwrap();
    [SOUND, SOUND, mistake].into_iter().for_each(|mistake| replicas.commit(mistake));
    (0..NODES).for_each(|id| replicas.await_halt(id, 4, words));
}

#[test]
fn by_default_a_wrong_result_halts_the_cluster_in_a_block_that_a_lesser_share_would_not_draw() {
    let (words, mistake) = MISTAKES[3];
    let mut replicas = Replicas::auditing(NodeConfig::AUDIT_SHARE);
    replicas.commit(mistake);
    assert!(replicas.chains[0].ledger.head().hash[0] >= 0x20, "one in eight would draw it");
    let committed = Instant::now();
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, words));
    assert!(committed.elapsed() < Duration::from_secs(6), "{:?}", committed.elapsed());
}

#[test]
fn a_wrong_state_root_in_a_block_without_a_lattice_halts_every_node() {
    let mut replicas = Replicas::new();
    let ledger = replicas.chains[0].ledger.clone();
    // The leader has lost its lattice.
    let mut genesis = Block::clone(&ledger.head());
    genesis.header.state_root = Lattice::default().digest();
    let mut tip = Tip::new(ledger.spec(), &genesis, Lattice::default());
    while ledger.head_number() == 0 || ledger.head().lattice.is_none() {
        let (head, index) = (ledger.head(), ledger.position().index + 1);
        let env = BlockEnv { number: head.number() + 1, ..head.env() };
        let (shares, changes) =
            (Shares::deal(env.number, 0, Vec::new(), &[1, 2]), Changes::default());
        let (_, bytes) = tip.seal(Body::shared(
            env,
            head.timestamp_ms,
            Vec::new(),
            Vec::new(),
            shares,
            changes,
            &Alone,
        ));
        let payload = Payload::Block { number: env.number, bytes };
        replicas.commit_entry(Entry { id: LogId { term: 1, index }, payload });
    }
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "does not lead to its state root"));
}

#[test]
fn the_share_of_a_follower_that_is_down_is_checked_by_another() {
    let (pass, withdraw) = (Payload::Pass { through: 2 }, Payload::Withdraw { kept: 1 });
    for (mistake, ruling) in
        [(MISTAKES[0].1, &withdraw), (MISTAKES[6].1, &withdraw), (SOUND, &pass)]
    {
        let mut replicas = Replicas::new();
        replicas.commit(SOUND);
        replicas.stop(3);
        let entry = replicas.seal(mistake);
        assert_eq!(replicas.rule_on(&entry), *ruling);
    }
}

#[test]
fn each_mistake_in_a_block_that_has_yet_to_pass_has_it_withdrawn_and_halts_nobody() {
    for (_, mistake) in MISTAKES {
        let mut replicas = Replicas::new();
        (0..4).for_each(|_| replicas.commit(SOUND));
        let entry = replicas.seal(mistake);
        assert_eq!(replicas.rule_on(&entry), Payload::Withdraw { kept: 4 });
        assert!((0..NODES).all(|id| replicas.alarm(id).is_none()));
    }
}

#[test]
fn a_wrong_block_that_may_have_been_shown_is_withdrawn_only_on_an_operators_word() {
    let mut replicas = Replicas::new();
    let entry = replicas.seal(MISTAKES[0].1);
    replicas.inherit(&entry, true);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "may have shown it"));
    assert!(replicas.rulings.1.is_empty());
    replicas.auditors[0].read().as_ref().unwrap().clear_halt();
    let ruling = replicas.rulings.1.recv_timeout(Duration::from_secs(30));
    assert_eq!(ruling, Ok(Payload::Withdraw { kept: 0 }));
}

#[test]
fn whole_blocks_that_every_follower_missed_are_checked_after_a_restart() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    (0..NODES).for_each(|id| replicas.stop(id));
    (2..=70).for_each(|block| replicas.commit_whole(if block == 67 { mistake } else { SOUND }));
    (0..NODES).for_each(|id| replicas.start(id));
    (0..NODES).for_each(|id| replicas.await_halt(id, 67, words));
}

/// Later saves come every ten seconds.
#[test]
fn where_the_audit_began_is_saved_at_once() {
    let mut replicas = Replicas::new();
    replicas.stop_and_forget();
    replicas.commit(MISTAKES[0].1);
    let began = std::time::SystemTime::now();
    (0..NODES).for_each(|id| replicas.start(id));
    let path = replicas.chains[1].data_dir().join("checked");
    await_that("it is saved", || path.exists());
    assert!(path.metadata().unwrap().modified().unwrap() < began + Duration::from_millis(8_900));
    assert_eq!((replicas.checked(1), replicas.alarm(1)), (Some(1), None));
}

#[test]
fn nodes_that_have_lost_their_record_do_not_replace_an_earlier_beginning() {
    let (words, mistake) = MISTAKES[0];
    let mut replicas = Replicas::new();
    (0..NODES).for_each(|id| replicas.stop(id));
    [mistake, SOUND].into_iter().for_each(|mistake| replicas.commit_whole(mistake));
    for id in [0, 1] {
        std::fs::remove_file(replicas.chains[id].data_dir().join("checked")).unwrap();
    }
    (0..NODES).for_each(|id| replicas.start(id));
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, words));
}

/// What 0.4.0 saved when its audit had begun at the genesis, and left only this block.
fn record_of_turns(head: &Block, left: u8) -> Vec<u8> {
    let number = head.number() as u8;
    let stripes = (0..64).map(|stripe| if stripe == left { 0 } else { number });
    let mut file = [b"FWAUDITS\x02", &[number][..], head.hash.as_slice(), &[0, 0]].concat();
    file.extend(stripes);
    file.extend(*blake3::hash(&file).as_bytes());
    file
}

#[test]
fn an_upgrade_checks_the_blocks_from_the_first_that_the_old_audit_had_left() {
    for (words, mistake) in [MISTAKES[0], MISTAKES[6], ("", SOUND)] {
        let mut replicas = Replicas::new();
        replicas.stop_and_forget();
        // Block 2 would be found too, if it were checked again.
        [SOUND, MISTAKES[1].1, mistake, SOUND].into_iter().for_each(|it| replicas.commit_whole(it));
        let old = replicas.chains[0].data_dir().join("audited");
        std::fs::write(&old, record_of_turns(&replicas.chains[0].ledger.head(), 3)).unwrap();
        (0..NODES).for_each(|id| replicas.start(id));
        if words.is_empty() {
            await_that("all are checked", || (0..NODES).all(|id| replicas.checked(id) == Some(4)));
            await_that("the old record is gone", || !old.exists());
        } else {
            (0..NODES).for_each(|id| replicas.await_halt(id, 3, words));
        }
    }
}

#[test]
fn a_wrong_block_that_never_commits_raises_no_alarm() {
    let mut replicas = Replicas::new();
    let mut lost = TestChain::default();
    let entry = seal(&mut lost, 0, [Wallet::new(0).register(1, 1)], MISTAKES[0].1);
    lost.commit_entries(&[entry]);
    replicas.auditors[2].read().as_ref().unwrap().take(
        &lost.ledger.head(),
        Arrival::Appended,
        |_| Vec::new(),
    );
    (0..9).for_each(|_| replicas.commit(SOUND));
    await_that("all are checked", || (0..NODES).all(|id| replicas.checked(id) == Some(9)));
    assert!((0..NODES).all(|id| replicas.alarm(id).is_none()));
}

/// The first block only reads the value, and the second names it as its old one. History would agree with both.
#[test]
fn a_stale_value_that_a_later_block_repeats_is_laid_to_the_first_and_not_to_its_checker() {
    let mut replicas = Replicas::new();
    (0..NODES).for_each(|id| replicas.stop(id));
    let ledger = &replicas.chains[0].ledger;
    let rot = Write { key: register_slot(1), old: Value::Absent, new: Value::slot(U256::ONE) };
    ledger.state().apply(ledger.position(), &[rot]).unwrap();
    (0..2).for_each(|_| replicas.commit(SOUND));
    (0..NODES).for_each(|id| replicas.start(id));
    let block = replicas.chains[0].ledger.committed_block(1).unwrap();
    assert!(block.write(&register_slot(1)).is_none());
    let question = Bytes::from([&[0, 1], block.hash.as_slice(), &[2, 0]].concat());
    replicas.auditors[3].read().as_ref().unwrap().receive(2, &question);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "gas"));
}

/// A restore leaves a file that lists no program.
#[test]
fn the_retired_programs_of_0_4_0_move_to_the_log_and_a_damaged_copy_then_goes_too() {
    let (mut replicas, old) = (Replicas::new(), &include_bytes!("support/retired-0.4.0")[..]);
    (0..NODES).for_each(|id| replicas.stop(id));
    (0..42).for_each(|_| replicas.commit(SOUND));
    let [damaged, sound] = [1, 2].map(|id| replicas.chains[id].data_dir().join("retired"));
    std::fs::write(&damaged, &old[1..]).and_then(|()| std::fs::write(&sound, old)).unwrap();
    let noted = |replicas: &Replicas| replicas.auditors[1].read().as_ref().unwrap().retirements();
    [0, 1, 3, 4].into_iter().for_each(|id| replicas.start(id));
    replicas.commit_reports();
    assert!(damaged.exists() && noted(&replicas).is_none());

    replicas.start(2);
    let words = ["is retired (block 40", "has checked its calls up to block 40", "found is 6"];
    (0..NODES).for_each(|id| replicas.await_program_alarm(id, &words));
    replicas.commit_reports();
    assert!(!damaged.exists() && !sound.exists() && noted(&replicas).is_some());
    assert_eq!(replicas.chains[4].ledger.cluster().records().count(), 1);
    assert!(matches!(inherit_retirements(old), Ok(Some(Command::DisablePaths(_)))));
}

#[test]
fn a_finding_that_no_leader_has_taken_outlasts_a_restart() {
    let mut replicas = Replicas::new();
    replicas.commit(MISTAKES[3].1);
    let reports = |it: &RwLock<Option<Auditor>>| it.read().as_ref().unwrap().report().is_some();
    await_that("a node has found it", || replicas.auditors.iter().any(reports));
    (0..NODES).for_each(|id| replicas.stop(id));
    // So that nobody finds it again.
    replicas.share = 0.0;
    (0..NODES).for_each(|id| replicas.start(id));
    assert!(replicas.auditors.iter().any(reports));
    (0..NODES).for_each(|id| replicas.await_program_alarm(id, &["is retired (block 1"]));
}

#[track_caller]
fn await_that(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(2));
    }
}

/// A forced start has given the number of node 3's block to another, which no follower has had time for.
#[test]
fn a_lost_nodes_audit_of_its_own_history_counts_for_no_block_of_ours() {
    let (mistake, others) = (MISTAKES[0].1, [0, 1, 2, 4]);
    let mut replicas = Replicas::new();
    let [first, second] = [1, 2].map(|value| replicas.wallet.register(1, value));
    let seal =
        |chain: &mut TestChain, call: &Bytes, mistake| seal(chain, 0, [call.clone()], mistake);
    let [common, _] = [0, 3].map(|id| seal(&mut replicas.chains[id], &first, SOUND));
    replicas.commit_entry(common);
    others.into_iter().for_each(|id| replicas.stop(id));
    let lost = seal(&mut replicas.chains[3], &second, SOUND);
    let mut kept = seal(&mut replicas.chains[0], &second, mistake);
    kept.id.term += 1;
    let Payload::Block { bytes, .. } = &lost.payload else { panic!() };
    let block = replicas.chains[3].ledger.decode(2, bytes).unwrap();
    replicas.auditors[3].read().as_ref().unwrap().take(&block, Arrival::Passed, |_| Vec::new());
    replicas.chains[3].commit_entries(&[lost]);
    others.into_iter().for_each(|id| replicas.start(id));
    assert_eq!(replicas.rule_on(&kept), Payload::Withdraw { kept: 1 });
}

#[test]
fn a_halt_or_a_clearing_for_a_block_that_is_never_reached_hides_no_later_one() {
    let last = [[0xff; 9].as_slice(), &[1]].concat();
    for parts in [[&[2, 0, 1], &last[..], &[0]], [&[2], &last, &[0]]] {
        let (mut replicas, message) = (Replicas::new(), Bytes::from(parts.concat()));
        assert!(matches!(Message::from_bytes(&message), Ok(Message::Halt(_))));
        for auditor in &*replicas.auditors {
            auditor.read().as_ref().unwrap().receive(4, &message);
        }
        let (words, mistake) = MISTAKES[0];
        replicas.commit(mistake);
        (0..NODES).for_each(|id| replicas.await_halt(id, 1, words));
    }
}

#[test]
fn a_correction_that_no_operator_asked_for_halts_every_node() {
    let mut replicas = Replicas::new();
    let ledger = &replicas.chains[0].ledger;
    let bytes = seal_correction(ledger.spec(), &ledger.head(), Lattice::default());
    let id = LogId { term: 1, index: ledger.position().index + 1 };
    replicas.commit_entry(Entry { id, payload: Payload::Block { number: 1, bytes } });
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, "replaces the state root"));
}

#[test]
fn a_stale_value_from_before_any_write_is_confirmed_against_the_genesis() {
    let mut replicas = Replicas::new();
    // The leader's store is at fault, and its cache does not hold the key.
    let (ledger, key) = (&replicas.chains[0].ledger, Key::Account(replicas.wallet.address));
    let old = ledger.store().get_blocking(&key, Priority::Query).unwrap();
    let new =
        Value::Account(Account { balance: old.account().balance + U256::ONE, ..old.account() });
    ledger.store().apply(ledger.position(), &[Write { key, old, new }]).unwrap();
    replicas.commit(SOUND);
    replicas.await_halt(0, 1, "the block takes it to hold");
    assert!((0..NODES).all(|id| replicas.program_alarm(id).is_none()));
}

#[test]
fn a_wrong_old_balance_in_a_plain_transfer_of_a_sound_leader_halts_every_node_and_retires_its_program()
 {
    let mut replicas = Replicas::new();
    let payment = replicas.wallet.pay(Wallet::new(3).address, 1);
    replicas.commit_calls([payment], |included, writes| {
        let sender = writes.iter_mut().find(|it| it.key == Key::Account(included.sender)).unwrap();
        for value in [&mut sender.old, &mut sender.new] {
            let balance = value.account().balance + U256::ONE;
            *value = Value::Account(Account { balance, ..value.account() });
        }
    });
    for id in 0..NODES {
        replicas.await_halt(id, 1, "the block takes it to hold");
        replicas.await_program_alarm(id, &["with 0 bytes of data", "is retired (block 1"]);
    }
}

#[test]
fn a_replica_that_alone_disagrees_is_damaged_and_halts_nobody() {
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    // These replicas apply a block without waiting for its check, so the damage is where it does not write.
    let ledger = &replicas.chains[3].ledger;
    let account = ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
    let [_, (_, stop)] = contract(REGISTER, &[0]);
    let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
    ledger.state().apply(ledger.position(), &[rot]).unwrap();
    replicas.commit(SOUND);

    replicas.await_alarm(3, |alarm| matches!(alarm, Some(Alarm::Damaged(it)) if it.block == 2));
    assert!([0, 1, 2, 4].into_iter().all(|id| replicas.alarm(id).is_none()));
    replicas.stop(3);
    replicas.start(3);
    assert!(matches!(replicas.alarm(3), Some(Alarm::Damaged(_))));
}

#[test]
fn a_halt_outlasts_absences_and_restarts_until_an_operator_clears_it() {
    let (words, mistake) = MISTAKES[0];
    let mut replicas = Replicas::new();
    // The follower that would be asked first is down, and so is the leader.
    [0, 3].into_iter().for_each(|id| replicas.stop(id));
    replicas.commit(mistake);
    [1, 2, 4].into_iter().for_each(|id| replicas.await_halt(id, 1, words));
    replicas.start(0);
    replicas.await_halt(0, 1, words);

    (0..NODES).for_each(|id| replicas.stop(id));
    replicas.start(0);
    assert!(matches!(replicas.alarm(0), Some(Alarm::Halted(_))));
    replicas.start(1);
    replicas.auditors[0].read().as_ref().unwrap().clear_halt();
    [0, 1].into_iter().for_each(|id| replicas.await_alarm(id, |alarm| alarm.is_none()));

    // A node that missed the clearing learns of it, and does not halt the others again.
    replicas.start(2);
    replicas.await_alarm(2, |alarm| alarm.is_none());
    assert_eq!((replicas.alarm(0), replicas.alarm(1)), (None, None));

    replicas.start(3);
    replicas.commit(mistake);
    replicas.await_halt(0, 2, words);
}

#[test]
fn a_wrong_result_retires_its_program_and_the_followers_that_are_up_find_the_first_such_block() {
    let (words, mistake) = MISTAKES[3];
    let mut replicas = Replicas::new();
    // Block 6 comes before the audit begins. It is in a stripe of node 3, which is down throughout.
    replicas.stop_and_forget();
    (1..40).for_each(|block| replicas.commit(if block == 6 { mistake } else { SOUND }));
    [0, 1, 2, 4].into_iter().for_each(|id| replicas.start(id));
    replicas.commit(mistake);
    let found =
        ["is retired (block 40", words, "has checked its calls up to block 40", "found is 6"];
    [0, 1, 2, 4].into_iter().for_each(|id| replicas.await_program_alarm(id, &found));

    (0..NODES).for_each(|id| replicas.stop(id));
    replicas.start(0);
    assert!(replicas.program_alarm(0).is_some_and(|alarm| alarm.contains("found is 6")));
    replicas.start(3);
    replicas.await_program_alarm(3, &found);
}

#[test]
fn a_wrong_result_has_the_same_contracts_other_functions_checked_too() {
    let mut replicas = Replicas::new();
    // Block 1 comes before the audit begins, and has the same mistake under another selector.
    replicas.stop_and_forget();
    let other = Wallet::new(1).sign(REGISTER.into(), U256::ZERO, &[1; 64]);
    replicas.commit_calls([other], MISTAKES[0].1);
    (2..40).for_each(|_| replicas.commit(SOUND));
    (0..NODES).for_each(|id| replicas.start(id));
    replicas.commit(MISTAKES[0].1);
    replicas.await_program_alarm(0, &["has checked its calls up to block 40"]);
    let alarm = replicas.program_alarm(0).unwrap();
    assert!(alarm.ends_with("found is 1"), "{alarm}");
}

/// The leader's cache holds the slot, as it does whatever the leader has just run on.
fn leader_that_has_read_the_slot() -> Replicas {
    let mut replicas = Replicas::new();
    replicas.commit(SOUND);
    let state = replicas.chains[0].ledger.state();
    state.load_blocking(register_slot(1), Priority::Needed).unwrap();
    replicas
}

#[test]
fn a_wrong_old_value_of_a_slot_retires_the_program_that_read_it() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = leader_that_has_read_the_slot();
    let calls = [replicas.wallet.register(1, 2), Wallet::new(2).pay(Wallet::new(3).address, 1)];
    replicas.commit_calls(calls, mistake);
    for id in 0..NODES {
        replicas.await_halt(id, 2, words);
        replicas.await_program_alarm(id, &["with 64 bytes of data", "is retired (block 2", words]);
    }
}

/// The cache may have let the slot go between the leader's run and its applying the block.
#[test]
fn a_wrong_old_value_of_a_slot_that_has_left_the_leaders_cache_retires_the_program_too() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = Replicas::new();
    [SOUND, mistake].into_iter().for_each(|mistake| replicas.commit(mistake));
    (0..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    assert!(retires_a_program(&mut replicas), "no program is retired");
}

/// Only the leader's state just before the block can tell a wrong program from a wrong store.
#[test]
fn a_wrong_old_value_retires_the_program_although_the_leader_did_not_compare_its_block() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = leader_that_has_read_the_slot();
    replicas.stop(0);
    replicas.commit(mistake);
    replicas.start(0);
    (0..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    assert!(retires_a_program(&mut replicas), "no program is retired");
}

#[test]
fn a_wrong_old_value_retires_the_program_before_the_halt_although_the_leader_stays_away() {
    let (words, mistake) = MISTAKES[6];
    let mut replicas = leader_that_has_read_the_slot();
    replicas.stop(0);
    replicas.commit(mistake);
    (1..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    assert!((1..NODES).any(|id| replicas.program_alarm(id).is_some()), "no program is retired");
    (1..NODES).for_each(|id| replicas.await_program_alarm(id, &["with 64 bytes of data"]));
}

fn retires_a_program(replicas: &mut Replicas) -> bool {
    (0..60).any(|_| {
        replicas.commit_reports();
        thread::sleep(Duration::from_millis(100));
        (0..NODES).all(|id| replicas.program_alarm(id).is_some())
    })
}

#[test]
fn a_wrong_old_value_that_the_leaders_own_state_held_retires_no_program() {
    let mut replicas = leader_that_has_read_the_slot();
    let ledger = &replicas.chains[0].ledger;
    let new = Value::slot(U256::from(667));
    let rot = Write { key: register_slot(1), old: Value::Absent, new };
    ledger.state().apply(ledger.position(), &[rot]).unwrap();
    let (words, mistake) = MISTAKES[6];
    replicas.commit(mistake);
    (0..NODES).for_each(|id| replicas.await_halt(id, 2, words));
    (0..NODES).for_each(|id| replicas.stop(id));
    (0..NODES).for_each(|id| replicas.start(id));
    assert!((0..NODES).all(|id| replicas.program_alarm(id).is_none()));
}

#[test]
fn the_check_of_a_retired_program_does_not_believe_old_values() {
    let mut replicas = Replicas::new();
    // Nobody audits these. The second is consistent with itself, and the third with the second.
    replicas.stop_and_forget();
    [SOUND, MISTAKES[6].1, SOUND].into_iter().for_each(|mistake| replicas.commit(mistake));
    (0..NODES).for_each(|id| replicas.start(id));

    // The news of a mismatch in another chain's calls of the register.
    let mut other = Replicas::new();
    other.commit(MISTAKES[3].1);
    other.await_program_alarm(0, &["is retired"]);
    let exported = other.auditors[0].read().as_ref().unwrap().retirements().unwrap();
    replicas.order(Orderer::Operator, inherit_retirements(&exported).unwrap().unwrap());
    (0..NODES).for_each(|id| replicas.await_halt(id, 2, "the block takes it to hold 0x29b"));
}

#[test]
fn only_the_programs_that_touch_a_wrong_key_are_retired() {
    let mut replicas = Replicas::new();
    let calls = [Wallet::new(1).register(1, 1), Wallet::new(2).pay(Wallet::new(3).address, 1)];
    replicas.commit_calls(calls, MISTAKES[3].1);
    replicas.await_program_alarm(0, &["with 64 bytes of data", "is retired (block 1"]);
}

proptest! {
    #[test]
    fn any_bytes_are_refused_or_are_a_message(kind in 0..10u8, rest in prop::collection::vec(0..3u8, 0..60)) {
        let bytes = Bytes::from([vec![kind], rest].concat());
        if let Ok(message) = Message::from_bytes(&bytes) {
            prop_assert_eq!(Message::from_bytes(&message.to_bytes()), Ok(message));
        }
    }
}

/// Block 1 is wrong, but right by the store of its `maker`, which is by now a follower.
fn with_a_block_of_a_former_leader(maker: NodeId, has_shares: bool) -> (Replicas, Entry) {
    let mut replicas = Replicas::new();
    let chain = &mut replicas.chains[usize::from(maker)];
    // The call only reads this, so the block has no old value that would give it away.
    let account = chain.ledger.at(0).unwrap().value(&Key::Account(REGISTER)).unwrap().account();
    let [_, (_, stop)] = contract(REGISTER, &[0]);
    let rot = Write { key: Key::Code(account.code_hash), old: Value::Absent, new: stop };
    chain.ledger.state().apply(chain.ledger.position(), &[rot]).unwrap();
    let call = replicas.wallet.register(1, 1);
    let entry = if has_shares {
        seal(chain, maker, [call], SOUND)
    } else {
        let led = b"FWLEADER\x01\x01\x01";
        std::fs::write(
            chain.data_dir().join("led"),
            [&led[..], blake3::hash(led).as_bytes()].concat(),
        )
        .unwrap();
        let (transactions, writes) = chain.execute([call]);
        chain.seal(transactions, writes)
    };
    replicas.stop(maker);
    replicas.start(maker);
    (replicas, entry)
}

#[test]
fn a_former_leaders_share_of_its_own_block_goes_to_another() {
    let (replicas, entry) = with_a_block_of_a_former_leader(2, true);
    assert_eq!(replicas.rule_on(&entry), Payload::Withdraw { kept: 0 });
    let (mut replicas, entry) = with_a_block_of_a_former_leader(1, false);
    replicas.commit_entry(entry);
    (0..NODES).for_each(|id| replicas.await_halt(id, 1, ""));
}

#[test]
fn a_former_leader_is_no_second_opinion_on_its_own_block() {
    // The first checker asks the next follower first.
    for (maker, has_shares) in [(3, true), (2, false)] {
        let (mut replicas, entry) = with_a_block_of_a_former_leader(maker, has_shares);
        replicas.commit_entry(entry);
        (0..NODES).for_each(|id| replicas.await_halt(id, 1, ""));
    }
}

#[test]
fn a_block_that_is_left_raises_the_alarm_until_it_is_checked() {
    let mut replicas = Replicas::new();
    replicas.commit_whole(SOUND);
    await_that("the first is checked", || replicas.checked(0) == Some(1));
    (1..NODES).for_each(|id| replicas.stop(id));
    let left_at = Instant::now();
    replicas.commit_whole(SOUND);
    let is_behind = || {
        let mut alarms = replicas.auditors[0].read().as_ref().unwrap().conditions();
        alarms.any(|it| it.to_string().contains("behind: it has checked up to block 1 of 2"))
    };
    while !is_behind() {
        assert!(left_at.elapsed() < Duration::from_secs(600), "no alarm");
        thread::sleep(Duration::from_millis(100));
    }
    assert!(left_at.elapsed() > Duration::from_secs(55));
    (1..NODES).for_each(|id| replicas.start(id));
    await_that("the alarm ends", || {
        replicas.auditors[0].read().as_ref().unwrap().conditions().next().is_none()
    });
    assert_eq!(replicas.checked(0), Some(2));
}

#[test]
fn a_new_leader_passes_no_wrong_block_deep_among_those_that_it_inherits() {
    let (mut replicas, mut maker) = (Replicas::new(), TestChain::default());
    let held = Vec::from_iter((1..=70).map(|number| {
        let mistake = if number == 67 { MISTAKES[6].1 } else { SOUND };
        let entry = seal(&mut maker, 0, [replicas.wallet.register(1, number)], mistake);
        maker.commit_entries(&[entry]);
        maker.ledger.head()
    }));
    // With the leader away, every vote is lost.
    replicas.stop(0);
    for id in (0..NODES).rev() {
        if id == 0 {
            replicas.start(0);
        }
        let auditor = replicas.auditors[usize::from(id)].read();
        held.iter().for_each(|it| auditor.as_ref().unwrap().take(it, Arrival::Held, |_| vec![]));
    }
    let held = held.into_iter().map(Some).collect();
    replicas.auditors[0].read().as_ref().unwrap().take_office(1, held, false);
    loop {
        match replicas.rulings.1.recv_timeout(Duration::from_secs(30)).unwrap() {
            Payload::Pass { through: ..67 } => {}
            Payload::Withdraw { kept: ..67 } => break,
            ruling => panic!("{ruling:?}"),
        }
    }
}
