//! A bounded model check of the real core, with `stateright`.
//!
//! Time stands still and every timer is always due, so nothing can rest on a clock. Writes are
//! durable at once; the simulation covers those that are not. A step is one of two things.
//!
//! - A node restarts on its own disk, or on any earlier or empty one. At most a minority of disks
//!   is old at once.
//! - Some group of nodes can talk. One of them times out or proposes, or held messages are let go.
//!   Messages then travel for some number of hops. Those that leave the group are lost, and those
//!   still under way at the end are held for a later step.
//!
//! Every sequence of steps up to a length is tried. To go further than the quick default:
//!
//! ```text
//! MODEL_NODES=3 MODEL_STEPS=4 cargo test --release -p forewarn-simulation recovery_holds -- --nocapture
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use forewarn_consensus::{
    Boot, Bug, Config, Core, Event, LogShape, LogWrite, Message, Output, Role,
};

use forewarn_types::{Entry, LogId, Members, NodeId, Payload};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::checkers::Promise;
use crate::world::World;

const SAFE: &str = "no promise is broken";
const LIVE: &str = "a healed cluster commits again";
const OLD_DISK_RECOVERS: &str = "a node recovers from an old disk";

/// From a poll to a commit notice is seven hops. The last choice runs until all is quiet.
const HOPS: [u8; 8] = [1, 2, 3, 4, 5, 6, 7, u8::MAX];

type Packet = (NodeId, NodeId, Message);

struct Cluster {
    nodes: NodeId,
    steps_max: u8,
    config: Config,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    core: Core,
    nonce: u64,
    term: u64,
    log: Vec<Entry>,
    announced: usize,
    committed_at_boot: usize,
    old: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Arc<Node>>,
    held: Vec<Packet>,
    committed: Vec<LogId>,
    /// The nonce of each term's leader.
    leaders: BTreeMap<u64, u64>,
    steps: u8,
    old_disk_recovered: bool,
    broken: Option<Promise>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// With `keep`, the disk goes back to when it held that many entries.
    Restart {
        id: NodeId,
        keep: Option<usize>,
    },
    Talk {
        cause: Cause,
        group: u16,
        hops: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cause {
    Timeout(NodeId),
    Proposal(NodeId),
    Release,
}

impl Cluster {
    fn new(nodes: NodeId, steps_max: u8, bug: Option<Bug>) -> Self {
        let timers = Config {
            heartbeat_ms: 0,
            election_ms: 0,
            turn_ms: 0,
            quorum_ms: 0,
            ..Config::default()
        };
        Self { nodes, steps_max, config: Config { bug, ..timers } }
    }

    fn boot(&self, id: NodeId, nonce: u64, term: u64, log: Vec<Entry>, state: &State) -> Node {
        let mut shape = LogShape::default();
        log.iter().for_each(|entry| shape.push(entry));
        let boot = Boot {
            id,
            nonce,
            term,
            log: shape,
            applied: 0,
            commit_mark: None,
            force: false,
            copied: false,
        };
        let core = Core::new(self.config.clone(), boot, 0);
        let committed_at_boot = state.committed.len();
        Node { core, nonce, term, log, announced: 0, committed_at_boot, old: false }
    }

    /// Lets everyone talk, and times each node out in turn, until all have announced a new entry.
    fn heal(&self, mut state: State) -> Option<State> {
        let before = state.committed.len();
        for id in (0..self.nodes).cycle().take(6 * usize::from(self.nodes)) {
            state.talk(Cause::Timeout(id), u16::MAX, u8::MAX);
            state.talk(Cause::Proposal(id), u16::MAX, u8::MAX);
            let settled =
                |node: &Arc<Node>| node.announced > before && node.role() != Role::Recovering;
            if state.nodes.iter().all(settled) {
                return state.broken.is_none().then_some(state);
            }
        }
        None
    }
}

impl Node {
    fn role(&self) -> Role {
        self.core.status().role
    }
}

impl State {
    fn talk(&mut self, cause: Cause, group: u16, hops: u8) {
        let inside = |id: NodeId| group >> id & 1 == 1;
        let mut wave = Vec::new();
        match cause {
            Cause::Release => (wave, self.held) = self.held.drain(..).partition(|it| inside(it.1)),
            Cause::Proposal(id) => self.feed(id, &mut wave, |core| {
                core.propose(0, core.status().term, 0, Default::default());
            }),
            Cause::Timeout(id) => {
                // Loyalty to a leader rests on a clock, so the model does without it.
                for peer in (0..self.nodes.len() as NodeId).filter(|&peer| inside(peer)) {
                    let leader = self.nodes[usize::from(peer)].core.status().leader;
                    self.feed(peer, &mut wave, |core| core.link_reset(0, leader.unwrap_or(peer)));
                }
                self.feed(id, &mut wave, |core| core.tick(0));
            }
        }
        wave.retain(|(_, to, _)| inside(*to));
        for _ in 0..hops {
            for (from, to, message) in std::mem::take(&mut wave) {
                if self.broken.is_none() {
                    self.feed(to, &mut wave, |core| core.receive(0, from, message));
                }
            }
            wave.retain(|(_, to, _)| inside(*to));
            if wave.is_empty() {
                return;
            }
        }
        self.held = wave;
    }

    /// Gives a core one input, and does all that it asks.
    fn feed(&mut self, id: NodeId, sent: &mut Vec<Packet>, input: impl FnOnce(&mut Core)) {
        let node = Arc::make_mut(&mut self.nodes[usize::from(id)]);
        let mut require = |holds: bool, promise| {
            self.broken = self.broken.or((!holds).then_some(promise));
        };
        input(&mut node.core);
        while let Some(output) = node.core.output() {
            match output {
                Output::Send { to, message } => sent.push((id, to, message)),
                Output::Read { to, first, .. } => {
                    node.core.loaded(to, node.log[first as usize - 1..].to_vec());
                }
                Output::Write { ticket, write } => {
                    match write {
                        LogWrite::Term(term) => node.term = term,
                        LogWrite::TruncateAfter(index) => node.log.truncate(index as usize),
                        LogWrite::Append(entries) => node.log.extend(entries),
                    }
                    if !node.core.status().followers.is_empty() {
                        let leader = self.leaders.entry(node.term).or_insert(node.nonce);
                        require(*leader == node.nonce, Promise::OneLeader);
                    }
                    node.core.flushed(0, ticket);
                }
                Output::Event(Event::Committed(index)) => {
                    node.announced = index as usize;
                    let ids = node.log[..node.announced].iter().map(|entry| entry.id);
                    self.committed.extend(ids.clone().skip(self.committed.len()));
                    require(ids.zip(&self.committed).all(|(a, b)| a == *b), Promise::NeverLost);
                }
                Output::Event(Event::CaughtUp) => {
                    require(node.announced >= node.committed_at_boot, Promise::CaughtUpFirst);
                    self.old_disk_recovered |= std::mem::take(&mut node.old);
                }
                Output::Event(Event::Halted(_)) => require(false, Promise::NeverLost),
                Output::Event(_) | Output::Peers(_) => {}
            }
        }
    }

    fn restart(&mut self, cluster: &Cluster, id: NodeId, keep: Option<usize>) {
        let Node { nonce, mut term, mut log, old, .. } = Node::clone(&self.nodes[usize::from(id)]);
        if let Some(keep) = keep {
            log.truncate(keep);
            term = log.last().map_or(0, |entry| entry.id.term);
        }
        let node = cluster.boot(id, nonce + 1, term, log, self);
        self.nodes[usize::from(id)] = Arc::new(Node { old: old || keep.is_some(), ..node });
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    /// The first start; a running cluster; and one whose last entry is on a bare majority, running
    /// or just after a power cut.
    fn init_states(&self) -> Vec<State> {
        let members = Payload::Members(Members((0..self.nodes).map(World::member).collect()));
        let first = Entry { id: LogId { term: 0, index: 1 }, payload: members };
        let mut new = State::default();
        let boot = |id| Arc::new(self.boot(id, u64::from(id) << 8, 0, vec![first.clone()], &new));
        new.nodes = (0..self.nodes).map(boot).collect();

        let mut running = new.clone();
        running.talk(Cause::Timeout(0), u16::MAX, u8::MAX);
        let mut uneven = running.clone();
        uneven.talk(Cause::Proposal(0), (1 << (self.nodes / 2 + 1)) - 1, u8::MAX);
        let mut cold = uneven.clone();
        (0..self.nodes).for_each(|id| cold.restart(self, id, None));
        vec![new, running, uneven, cold]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.steps == self.steps_max || state.broken.is_some() {
            return;
        }
        let old = state.nodes.iter().filter(|node| node.old).count();
        let mut causes = Vec::from_iter((!state.held.is_empty()).then_some(Cause::Release));
        for (id, node) in (0..).zip(&state.nodes) {
            steps.push(Step::Restart { id, keep: None });
            if node.old || old < usize::from(self.nodes - 1) / 2 {
                steps.extend((0..=node.log.len()).map(|n| Step::Restart { id, keep: Some(n) }));
            }
            causes.push(Cause::Timeout(id));
            causes.extend((node.role() == Role::Leader).then_some(Cause::Proposal(id)));
        }
        for (cause, group) in
            causes.iter().flat_map(|&it| (1..1 << self.nodes).map(move |g| (it, g)))
        {
            if !matches!(cause, Cause::Timeout(id) | Cause::Proposal(id) if group >> id & 1 == 0) {
                steps.extend(HOPS.map(|hops| Step::Talk { cause, group, hops }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = State { steps: state.steps + 1, ..state.clone() };
        match step {
            Step::Restart { id, keep } => state.restart(self, id, keep),
            Step::Talk { cause, group, hops } => state.talk(cause, group, hops),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties =
            vec![Property::always(SAFE, |_, state: &State| state.broken.is_none())];
        if self.config.bug.is_none() {
            properties.extend([
                Property::always(LIVE, |it: &Self, state: &State| it.heal(state.clone()).is_some()),
                Property::sometimes(OLD_DISK_RECOVERS, |_, state: &State| state.old_disk_recovered),
            ]);
        }
        properties
    }
}

fn check(cluster: Cluster) -> impl Checker<Cluster> {
    let threads = crate::threads();
    cluster.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join()
}

#[test]
fn recovery_holds_in_every_short_history() {
    let setting = |name| std::env::var(name).ok().map(|it| it.parse().expect("a small number"));
    let (nodes, steps) = (setting("MODEL_NODES").unwrap_or(3), setting("MODEL_STEPS").unwrap_or(3));
    let checker = check(Cluster::new(nodes, steps, None));
    println!("{nodes} nodes, {steps} steps: {} distinct states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_caught(bug: Bug) {
    let find = |steps| check(Cluster::new(3, steps, Some(bug))).discovery(SAFE);
    let path = (1..=4).find_map(find).expect("the bug went unnoticed");
    let broken = path.last_state().broken;
    println!("{bug:?} breaks {broken:?}: {:?}", path.into_actions());
}

#[test]
fn a_second_vote_in_one_term_is_caught() {
    assert_caught(Bug::VoteTwice);
}

#[test]
fn a_vote_from_an_emptied_node_is_caught() {
    assert_caught(Bug::RecoveringNodeVotes);
}

#[test]
fn counting_a_recovering_nodes_copy_is_caught() {
    assert_caught(Bug::RecoveringAckCounts);
}

#[test]
fn an_early_admission_is_caught() {
    assert_caught(Bug::AdmitBeforeBarrierCommits);
}

#[test]
fn a_cold_start_by_a_bare_majority_is_caught() {
    assert_caught(Bug::MusterOfMajority);
}
