//! Whole clusters in one process, over real sockets and files.

#[path = "../../peers/tests/support/mod.rs"]
mod support;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_disk::{Disk, DiskModel};
use forewarn_log::Log;
use forewarn_peers::{Authority, Peers};
use forewarn_replication::apply::{Event, News};
use forewarn_replication::{ChangeError, Options, Replication, Role, Voter};
use forewarn_types::{Entry, LogId, Members, NodeId, Payload, Position};
use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use parking_lot::Mutex;
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(30);

/// What a node's applier has been told.
#[derive(Default)]
struct Applied {
    index: u64,
    blocks: Vec<Bytes>,
    leading: Option<u64>,
    /// The index at which it caught up.
    caught_up: Option<u64>,
}

struct Node {
    peers: Peers,
    replication: Replication,
    applied: Arc<Mutex<Applied>>,
    /// While a test holds it, the applier is stuck.
    gate: Arc<Mutex<()>>,
    applier: Option<JoinHandle<()>>,
    proclaimed: Proclaimed,
}

/// The blocks that a herald was told are committed, by number. While a test holds it, the herald is stuck.
type Proclaimed = Arc<Mutex<BTreeMap<u64, Bytes>>>;

struct Cluster {
    dir: TempDir,
    disk: Disk,
    authority: Authority,
    /// The members, then one spare.
    machines: Members,
    nodes: Vec<Option<Node>>,
    segment_bytes: u64,
    committed: Vec<Bytes>,
}

fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt() {
            Some(value) => return value,
            None => assert!(Instant::now() < deadline, "still waiting for {what}"),
        }
        std::thread::sleep(Duration::from_millis(1));
    }
}

impl Applied {
    fn apply(&mut self, event: Event) {
        match event {
            Event::Committed(entries) => {
                for entry in entries {
                    self.index += 1;
                    assert_eq!(entry.id.index, self.index);
                    if let Payload::Block { bytes, .. } = entry.payload {
                        self.blocks.push(bytes);
                    }
                }
            }
            Event::Leading { term } => self.leading = Some(term),
            Event::Following { .. } => self.leading = None,
            Event::CaughtUp => self.caught_up = Some(self.index),
            Event::Diverged(alarm) => panic!("{alarm}"),
            Event::Removed | Event::Held(_) | Event::Elected { .. } => {}
        }
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.peers.stop();
        self.replication.abort();
        let ended = self.applier.take().unwrap().join();
        assert!(ended.is_ok() || std::thread::panicking());
    }
}

impl Cluster {
    fn start(size: NodeId, segment_bytes: u64) -> Self {
        let mut cluster = Self {
            dir: TempDir::new().unwrap(),
            disk: Disk::new(DiskModel::None).unwrap(),
            authority: Authority::generate().unwrap(),
            machines: support::members(size + 1),
            nodes: (0..=size).map(|_| None).collect(),
            segment_bytes,
            committed: Vec::new(),
        };
        let members = Members(cluster.machines.0[..size.into()].to_vec());
        for id in 0..size {
            Log::create(&cluster.log_dir(id), &members).unwrap();
            cluster.boot(id);
            cluster.node(id).replication.vouch(members.ids().collect());
        }
        cluster.await_agreement();
        cluster
    }

    fn log_dir(&self, id: NodeId) -> std::path::PathBuf {
        self.dir.path().join(id.to_string())
    }

    fn boot(&mut self, id: NodeId) {
        self.boot_with(id, Arc::default(), Arc::default(), || {});
    }

    fn boot_with(
        &mut self,
        id: NodeId,
        applied: Arc<Mutex<Applied>>,
        proclaimed: Proclaimed,
        once_open: impl FnOnce(),
    ) {
        let (mut writer, reader) = Log::open(&self.log_dir(id), self.disk.clone()).unwrap();
        writer.set_segment_bytes(self.segment_bytes);
        once_open();
        let peers = Peers::start(forewarn_peers::Options {
            id,
            listen: self.machines.0[usize::from(id)].address.clone(),
            members: self.machines.clone(),
            credentials: self.authority.issue(id).unwrap(),
            genesis: alloy_primitives::B256::ZERO,
        })
        .unwrap();
        let (replication, events) = Replication::start(
            writer,
            &reader,
            peers.clone(),
            Position::default(),
            Voter::new(id, 0, Default::default()),
            Options::default(),
        )
        .unwrap();
        let gate = Arc::new(Mutex::new(()));
        let (news, shared) = (events.news(), proclaimed.clone());
        std::thread::spawn(move || {
            for news in news {
                if let News::Decided(entry) = news
                    && let Payload::Block { number, bytes } = entry.payload
                {
                    shared.lock().insert(number, bytes);
                }
            }
        });
        let (shared, passage) = (applied.clone(), gate.clone());
        let applier = std::thread::spawn(move || {
            for event in events {
                drop(passage.lock());
                shared.lock().apply(event);
            }
        });
        self.nodes[usize::from(id)] =
            Some(Node { peers, replication, applied, gate, applier: Some(applier), proclaimed });
    }

    fn crash(&mut self, id: NodeId) {
        self.nodes[usize::from(id)] = None;
    }

    fn node(&self, id: NodeId) -> &Node {
        self.nodes[usize::from(id)].as_ref().unwrap()
    }

    fn running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().flatten()
    }

    /// The leader and its term.
    fn leader(&self) -> (NodeId, u64) {
        let leads = |node: &Node| {
            let status = node.replication.status();
            (status.role == Role::Leader && node.applied.lock().leading == Some(status.term))
                .then_some((node.peers.id(), status.term))
        };
        eventually("a leader", || self.running().find_map(leads))
    }

    fn followers(&self) -> Vec<NodeId> {
        let (leader, _) = self.leader();
        self.running().map(|node| node.peers.id()).filter(|&id| id != leader).collect()
    }

    /// Commits at least `count` more blocks, whatever elections come between.
    fn commit(&mut self, count: usize, block_bytes: usize) {
        let goal = self.committed.len() + count;
        while self.committed.len() < goal {
            let (leader, term) = self.leader();
            let Node { replication, applied, .. } = self.node(leader);
            for number in applied.lock().blocks.len() + 1..=goal {
                let mut block = format!("block {number} of term {term}").into_bytes();
                block.resize(block_bytes, number as u8);
                replication.propose(term, number as u64, framed(&block));
            }
            let blocks = eventually("the blocks to commit", || {
                let applied = applied.lock();
                (applied.blocks.len() >= goal || applied.leading != Some(term))
                    .then(|| applied.blocks.clone())
            });
            assert!(blocks.starts_with(&self.committed), "a committed block changed");
            self.committed = blocks;
        }
    }

    fn await_agreement(&self) {
        for node in self.running() {
            eventually(&format!("node {} to catch up", node.peers.id()), || {
                let applied = node.applied.lock();
                (applied.caught_up.is_some() && applied.blocks.len() >= self.committed.len())
                    .then_some(())
            });
            assert!(node.applied.lock().blocks.starts_with(&self.committed));
        }
    }
}

/// In the frame of a block without shares, which needs no pass.
fn framed(contents: &[u8]) -> Bytes {
    let mut frame = b"FB\x01\0".to_vec();
    forewarn_types::wire::put_bytes(&mut frame, contents);
    frame.extend([0; 72]);
    frame.into()
}

#[test]
fn a_slow_applier_catches_up_only_near_the_head() {
    let mut cluster = Cluster::start(5, 1 << 20);
    let (slow, applied) = (cluster.followers()[0], Arc::<Mutex<Applied>>::default());
    cluster.crash(slow);
    let held = applied.lock();
    cluster.boot_with(slow, applied.clone(), Arc::default(), || {});
    let status = |cluster: &Cluster| cluster.node(slow).replication.status();
    eventually("admission", || (status(&cluster).role == Role::Follower).then_some(()));
    cluster.commit(200, 100);
    eventually("the commits to arrive", || (status(&cluster).committed > 200).then_some(()));
    drop(held);
    cluster.await_agreement();
    assert!(applied.lock().caught_up > Some(150));
}

#[test]
fn nine_nodes_keep_committing_after_losing_four_with_the_leader() {
    let mut cluster = Cluster::start(9, 1 << 20);
    cluster.commit(50, 20_000);
    let mut lost = cluster.followers()[..3].to_vec();
    lost.push(cluster.leader().0);
    lost.iter().for_each(|&id| cluster.crash(id));
    cluster.commit(50, 20_000);
    lost.iter().for_each(|&id| cluster.boot(id));
    cluster.await_agreement();
}

/// Adds up what the nodes that start under it forward for a leader.
#[derive(Default)]
struct ForwardedBytes(Arc<AtomicU64>);

impl Recorder for ForwardedBytes {
    fn register_counter(&self, key: &Key, _: &Metadata) -> Counter {
        let is_it = key.labels().any(|label| label.value() == "forward");
        if is_it { Counter::from_arc(self.0.clone()) } else { Counter::noop() }
    }
    fn register_gauge(&self, _: &Key, _: &Metadata) -> Gauge {
        Gauge::noop()
    }
    fn register_histogram(&self, _: &Key, _: &Metadata) -> Histogram {
        Histogram::noop()
    }
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
}

/// Relaying needs the core to send equal messages one after another, which nothing else checks.
#[test]
fn large_blocks_are_relayed_to_all_and_outlive_their_relays() {
    // Eight copies of one are more than the leader allows itself at once.
    const BLOCK_BYTES: usize = 260_000;
    let forwarded = ForwardedBytes::default();
    let mut cluster = metrics::with_local_recorder(&forwarded, || Cluster::start(9, 4 << 20));
    eventually("a block to be forwarded to seven followers", || {
        let before = forwarded.0.load(Relaxed);
        cluster.commit(1, BLOCK_BYTES);
        cluster.await_agreement();
        (forwarded.0.load(Relaxed) - before >= 7 * BLOCK_BYTES as u64).then_some(())
    });
    for lost in cluster.followers().into_iter().take(4) {
        (0..20).for_each(|_| cluster.commit(1, BLOCK_BYTES));
        cluster.crash(lost);
    }
    (0..20).for_each(|_| cluster.commit(1, BLOCK_BYTES));
    cluster.await_agreement();
}

#[test]
fn a_cluster_that_crashed_whole_keeps_its_blocks() {
    let mut cluster = Cluster::start(5, 10_000);
    for _ in 0..3 {
        cluster.commit(20, 1000);
        (0..5).for_each(|id| cluster.crash(id));
        (0..5).for_each(|id| cluster.boot(id));
        cluster.await_agreement();
    }
}

#[test]
fn an_emptied_follower_is_sent_entries_that_have_left_memory() {
    let mut cluster = Cluster::start(4, 4 << 20);
    let emptied = cluster.followers()[0];
    cluster.crash(emptied);
    std::fs::remove_dir_all(cluster.log_dir(emptied)).unwrap();
    (0..6).for_each(|_| cluster.commit(10, 400_000));
    Log::create_empty(&cluster.log_dir(emptied)).unwrap();
    cluster.boot(emptied);
    cluster.await_agreement();
}

#[test]
fn a_stuck_applier_holds_up_nobody_and_then_catches_up_from_its_log() {
    let mut cluster = Cluster::start(4, 4 << 20);
    let gate = cluster.node(cluster.followers()[0]).gate.clone();
    let held = gate.lock();
    (0..50).for_each(|_| cluster.commit(1, 400_000));
    drop(held);
    cluster.await_agreement();
}

#[test]
fn a_herald_runs_ahead_of_a_stuck_applier_even_from_the_log_but_not_far() {
    let mut cluster = Cluster::start(4, 4 << 20);
    let Node { gate, proclaimed, .. } = cluster.node(cluster.followers()[0]);
    let (gate, proclaimed) = (gate.clone(), proclaimed.clone());
    let (stuck, held) = (gate.lock(), proclaimed.lock());
    (0..50).for_each(|_| cluster.commit(1, 400_000));
    cluster.commit(200, 100);
    drop(held);
    eventually("the herald to go on", || (proclaimed.lock().len() >= 100).then_some(()));
    cluster.commit(1, 100);
    let proclaimed = proclaimed.lock().clone();
    assert!(proclaimed.len() <= 128);
    assert!(proclaimed.values().eq(&cluster.committed[..proclaimed.len()]));
    drop(stuck);
    cluster.await_agreement();
}

#[test]
fn a_herald_is_not_given_entries_that_a_slow_disk_has_yet_to_replace() {
    let mut cluster = Cluster::start(5, 64 << 20);
    // More than one read of the log gives.
    cluster.commit(4, 400_000);
    cluster.await_agreement();
    let late = cluster.followers()[0];
    cluster.crash(late);
    let (dir, away) = (cluster.log_dir(late), cluster.dir.path().join("away"));
    let (mut writer, reader) = Log::open(&dir, cluster.disk.clone()).unwrap();
    let (last, end) = (reader.shape().last(), reader.end());
    let never_committed = |step| Entry {
        id: LogId { index: last.index + step, ..last },
        payload: Payload::Block { number: end.block + step, bytes: framed(b"never committed") },
    };
    writer.append(&Vec::from_iter((1..=3).map(never_committed))).unwrap();
    drop((writer, reader));
    eventually("another term", || {
        let (leader, term) = cluster.leader();
        let _ = cluster.node(leader).replication.transfer_leadership(None);
        (term > last.term).then_some(())
    });
    cluster.commit(5, 100);

    // No write works while its folder is away.
    let proclaimed = Proclaimed::default();
    let held = proclaimed.lock();
    cluster.boot_with(late, Arc::default(), proclaimed.clone(), || {
        std::fs::rename(&dir, &away).unwrap();
    });
    let goal = cluster.node(cluster.leader().0).replication.status().committed;
    eventually("the leader's entries", || {
        let status = cluster.node(late).replication.status();
        (status.last.index >= goal && status.heard_committed >= goal).then_some(())
    });
    drop(held);
    eventually("the herald", || (proclaimed.lock().len() >= cluster.committed.len()).then_some(()));
    assert!(proclaimed.lock().values().eq(&cluster.committed), "a false block was proclaimed");
    std::fs::rename(&away, &dir).unwrap();
    cluster.await_agreement();
}

#[test]
fn a_leader_without_a_majority_confirms_nothing_and_its_block_is_replaced() {
    let mut cluster = Cluster::start(5, 1 << 20);
    cluster.commit(3, 100);
    let confirm = |cluster: &Cluster, (leader, term)| {
        let (done, confirmed) = mpsc::channel();
        cluster.node(leader).replication.confirm(term, Box::new(move || done.send(()).unwrap()));
        confirmed.recv_timeout(PATIENCE)
    };
    let (leader, term) = eventually("a confirmation", || {
        Some(cluster.leader()).filter(|office| confirm(&cluster, *office).is_ok())
    });
    let followers: Vec<_> = (0..5).filter(|&id| id != leader).collect();
    followers.iter().for_each(|&id| cluster.crash(id));
    cluster.node(leader).replication.propose(term, 4, framed(b"never committed"));
    assert_eq!(confirm(&cluster, (leader, term)), Err(mpsc::RecvTimeoutError::Disconnected));
    assert_eq!(cluster.node(leader).applied.lock().blocks.len(), 3);
    assert!(!cluster.node(leader).replication.propose(term, 5, "refused".into()));
    followers.iter().for_each(|&id| cluster.boot(id));
    cluster.commit(3, 100);
    cluster.await_agreement();
}

#[test]
fn an_idle_leader_is_current_only_with_a_majority_and_logs_nothing_for_it() {
    let mut cluster = Cluster::start(5, 1 << 20);
    cluster.commit(3, 100);
    let is_current = |cluster: &Cluster, (leader, term)| {
        let (done, current) = mpsc::channel();
        cluster.node(leader).replication.when_current(term, Box::new(move || _ = done.send(())));
        current.recv().is_ok()
    };
    // An election may come between, and adds an entry of its own.
    let office = eventually("a question that leaves the log as it is", || {
        let office = cluster.leader();
        let last = || cluster.node(office.0).replication.status().last;
        let before = last();
        (is_current(&cluster, office) && last() == before).then_some(office)
    });
    (1..=3).for_each(|step| cluster.crash((office.0 + step) % 5));
    assert!(!is_current(&cluster, office));
}

#[test]
fn a_leader_whose_log_takes_no_writes_steps_down_and_carries_on_later() {
    let mut cluster = Cluster::start(5, 100);
    cluster.commit(2, 1000);
    cluster.await_agreement();
    let (leader, term) = cluster.leader();
    let (dir, away) = (cluster.log_dir(leader), cluster.dir.path().join("away"));
    std::fs::rename(&dir, &away).unwrap();
    cluster.node(leader).replication.propose(term, 3, framed(b"needs a new segment"));
    eventually("another leader", || (cluster.leader().0 != leader).then_some(()));
    cluster.commit(5, 1000);
    std::fs::rename(&away, &dir).unwrap();
    cluster.await_agreement();
}

#[test]
fn leadership_moves_on_request_and_before_a_planned_stop() {
    let mut cluster = Cluster::start(5, 1 << 20);
    cluster.commit(5, 100);
    let chosen = cluster.followers()[2];
    assert_eq!(
        cluster.node(chosen).replication.transfer_leadership(None),
        Err(ChangeError::NotLeader)
    );
    eventually("the chosen leader", || {
        let moved = cluster.node(cluster.leader().0).replication.transfer_leadership(Some(chosen));
        (moved == Ok(chosen)).then_some(())
    });
    cluster.commit(5, 100);
    let ceded = eventually("a handover that does not wait", || {
        let (leader, term) = cluster.leader();
        let replication = &cluster.node(leader).replication;
        let to = cluster.followers()[0];
        assert!(!replication.start_handover(term - 1, to));
        replication.start_handover(term, to).then_some(term)
    });
    eventually("the next term", || (cluster.leader().1 > ceded).then_some(()));
    cluster.commit(5, 100);
    let (leader, term) = cluster.leader();
    cluster.node(leader).replication.stop();
    let last_seen = cluster.node(leader).replication.status();
    assert!(last_seen.term > term && last_seen.leader.is_some_and(|id| id != leader));
    cluster.crash(leader);
    cluster.commit(5, 100);
    cluster.await_agreement();
}

#[test]
fn a_member_is_replaced_by_a_new_one_that_then_counts() {
    let mut cluster = Cluster::start(4, 1 << 20);
    cluster.commit(10, 1000);
    let leading = |cluster: &Cluster| cluster.node(cluster.leader().0).replication.clone();
    eventually("a refusal to shrink", || {
        let outcome = leading(&cluster).remove_member(cluster.followers()[0]);
        assert_ne!(outcome, Ok(()));
        (outcome == Err(ChangeError::TooFew)).then_some(())
    });
    Log::create_empty(&cluster.log_dir(4)).unwrap();
    cluster.boot(4);
    // An election interrupts a change, which may still take effect.
    eventually("the new member", || {
        let outcome = leading(&cluster).add_member(cluster.machines.0[4].clone());
        matches!(outcome, Ok(()) | Err(ChangeError::AlreadyMember(4))).then_some(())
    });
    cluster.await_agreement();
    let (leaving, crashing) = (cluster.followers()[0], cluster.followers()[1]);
    eventually("the removal", || match leading(&cluster).remove_member(leaving) {
        Ok(()) | Err(ChangeError::NotMember(_)) => Some(()),
        Err(ChangeError::RemovesLeader) => {
            leading(&cluster).transfer_leadership(None).ok().and(None)
        }
        Err(_) => None,
    });
    cluster.crash(leaving);
    cluster.crash(crashing);
    cluster.commit(10, 1000);
    cluster.await_agreement();
}

#[test]
fn an_unused_disk_is_marked_when_it_joins_a_cluster_that_has_run_and_not_in_a_first_start() {
    let mut cluster = Cluster::start(5, u64::MAX);
    let is_marked = |cluster: &Cluster, id| Log::record_file(&cluster.log_dir(id)).exists();
    assert!(!(0..5).any(|id| is_marked(&cluster, id)));
    cluster.nodes[4] = None;
    std::fs::remove_dir_all(cluster.log_dir(4)).unwrap();
    Log::create(&cluster.log_dir(4), &Members(cluster.machines.0[..5].to_vec())).unwrap();
    cluster.boot(4);
    cluster.await_agreement();
    assert!(is_marked(&cluster, 4));
}
