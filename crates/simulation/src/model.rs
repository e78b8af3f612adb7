//! A bounded model check of the real core, with `stateright`.
//!
//! Time stands still and every timer is always due, so nothing can rest on a clock. Writes are
//! durable at once; the simulation covers those that are not. A step is one of two things.
//!
//! - A node restarts on its own disk, or on any earlier or empty one. At most a minority of disks
//!   is old at once. Or it restarts with one entry damaged, which any number may.
//! - Some group of nodes can talk. One of them times out, repairs its log, proposes, adds or removes a node, or
//!   held messages are let go. Messages then travel for some number of hops. Those that leave the
//!   group are lost, and those still under way at the end are held for a later step. A node that is
//!   late to start is one that is in no group.
//!
//! Every sequence of steps up to a length is tried, in each [`Scene`]. To go further:
//!
//! ```text
//! MODEL_NODES=3 MODEL_STEPS=4 cargo test --release -p forewarn-simulation recovery_holds -- --nocapture
//! ```

mod checks;
mod repair;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forewarn_consensus::{
    Boot, Bug, Config, Core, Event, Force, Message, Output, Reply, Role, Voter, Wait,
};

use forewarn_types::{Entry, LogId, Members, NodeId, Payload};
use stateright::{Model, Property};

use crate::checkers::Promise;
use crate::disk::Image;
use crate::world::World;

const SAFE: &str = "no promise is broken";
const LIVE: &str = "a healed cluster commits again";
const OLD_DISK_RECOVERS: &str = "a node recovers from an old disk";
const REMOVAL_LEARNT: &str = "a node learns of its removal";

/// From a pre-vote to a commit notice is seven hops. The last choice runs until all is quiet.
const HOPS: [u8; 8] = [1, 2, 3, 4, 5, 6, 7, u8::MAX];

const ALL: u16 = u16::MAX;

type Packet = (NodeId, NodeId, Message);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scene {
    /// The first start; a running cluster; and one whose last entry is on a bare majority, running
    /// or just after a power cut.
    Fixed,
    /// The last node is not a member yet.
    Growing,
    /// Five nodes just after a power cut. They grew from two; or the last entry is on a bare
    /// majority; or a deposed leader holds a removal that never committed. Messages always travel
    /// until all is quiet.
    Blackout,
    /// The same three blackouts, with a disk old or empty, or both founders', and any one or two members gone for
    /// good. The operator names those in a forced start, and no more disks go back.
    Forced,
    /// Five running nodes, of which the last may be removed. If it learns of that it never runs again.
    Shrinking,
}

struct Cluster {
    scene: Scene,
    nodes: NodeId,
    steps_max: u8,
    config: Config,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Node {
    core: Core,
    nonce: u64,
    disk: Image,
    announced: usize,
    committed_at_boot: usize,
    old: bool,
    /// It was lost, or has recorded its removal.
    gone: bool,
    /// Its disk is empty, and until it times out only its voter speaks for it.
    copying: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Arc<Node>>,
    held: Vec<Packet>,
    committed: Vec<LogId>,
    /// As committed.
    members: Members,
    damaged: BTreeSet<LogId>,
    force: Option<Force>,
    /// The nonce of each term's leader.
    leaders: BTreeMap<u64, u64>,
    steps: u8,
    old_disk_recovered: bool,
    removal_learnt: bool,
    broken: Option<Promise>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// With `keep`, the disk goes back to when it held that many entries.
    Restart {
        id: NodeId,
        keep: Option<usize>,
    },
    /// The disk is emptied, and its node starts copying.
    Copy(NodeId),
    Damage {
        id: NodeId,
        index: u64,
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
    Addition(NodeId),
    Removal(NodeId),
    Release,
}

impl Cluster {
    fn new(scene: Scene, nodes: NodeId, steps_max: u8, bug: Option<Bug>) -> Self {
        let timers = Config {
            heartbeat_ms: 0,
            election_ms: 0,
            turn_ms: 0,
            quorum_ms: 0,
            patience_ms: 0,
            forced_patience_ms: 0,
            ..Config::default()
        };
        Self { scene, nodes, steps_max, config: Config { bug, ..timers } }
    }

    fn boot(&self, id: NodeId, nonce: u64, disk: Image, state: &State) -> Node {
        let boot = Boot {
            nonce,
            term: disk.term,
            log: disk.shape(),
            applied: 0,
            commit_mark: None,
            copied: false,
        };
        let core =
            Core::new(self.config.clone(), Voter::new(id, nonce, Default::default()), boot, 0);
        Node {
            core,
            nonce,
            disk,
            announced: 0,
            committed_at_boot: state.committed.len(),
            old: false,
            gone: false,
            copying: false,
        }
    }

    /// The first `founders` nodes are the members, and the rest are empty.
    fn found(&self, founders: NodeId) -> State {
        let members = Members((0..founders).map(World::member).collect());
        let first =
            Entry { id: LogId { term: 0, index: 1 }, payload: Payload::Members(members.clone()) };
        let mut state = State { members, ..State::default() };
        let boot = |id| {
            let log = Vec::from_iter((id < founders).then(|| first.clone()));
            Arc::new(self.boot(id, u64::from(id) << 8, Image { log, ..Image::default() }, &state))
        };
        state.nodes = (0..self.nodes).map(boot).collect();
        state
    }

    fn after(&self, state: &State, causes: &[(Cause, u16)]) -> State {
        let mut state = state.clone();
        causes.iter().for_each(|&(cause, group)| state.talk(self, cause, group, u8::MAX));
        state
    }

    fn after_power_cut(&self, mut state: State) -> State {
        (0..self.nodes).for_each(|id| state.restart(self, id, |_| {}));
        state
    }

    fn blackouts(&self, running: State, cold: State) -> [State; 3] {
        let mut grown = self.after(&self.found(2), &[(Cause::Timeout(0), ALL)]);
        for _ in 2..self.nodes {
            grown = self.after(&grown, &[(Cause::Addition(0), ALL)]);
            grown = self.heal(grown).expect("the newcomer catches up");
        }
        assert_eq!(grown.members.0.len(), usize::from(self.nodes));
        let mut doubted = running;
        doubted.feed(0, &mut Vec::new(), |core| core.remove_member(0, 4).expect("five"));
        doubted = self.after(&doubted, &[(Cause::Timeout(2), 0b11100)]);
        assert_eq!(doubted.nodes[2].role(), Role::Leader);
        [self.after_power_cut(grown), cold, self.after_power_cut(doubted)]
    }

    /// What no other member holds is no longer owed.
    fn after_loss(&self, mut state: State, lost: u16) -> State {
        let (lost, rest): (Vec<_>, Vec<_>) =
            state.members.ids().partition(|id| lost >> id & 1 == 1);
        let held = |id: &NodeId| {
            let log = &state.nodes[usize::from(*id)].disk.log;
            log.iter().zip(&state.committed).take_while(|(entry, id)| entry.id == **id).count()
        };
        state.committed.truncate(rest.iter().map(held).max().expect("most are left"));
        lost.iter().for_each(|&id| Arc::make_mut(&mut state.nodes[usize::from(id)]).gone = true);
        state.force = Some(Force { members: state.members.ids().collect(), lost });
        self.after_power_cut(state)
    }

    /// Lets everyone talk, and times each node out in turn, until all have announced a new entry.
    /// They may instead wait for a damaged entry that has no copy.
    fn heal(&self, mut state: State) -> Option<State> {
        let (before, mut stopped) = (state.committed.len(), Vec::new());
        for id in (0..self.nodes).cycle().take(6 * usize::from(self.nodes)) {
            state.talk(self, Cause::Timeout(id), ALL, u8::MAX);
            state.talk(self, Cause::Proposal(id), ALL, u8::MAX);
            // As the node asks, the operator starts the lost ones on empty disks.
            if let Some(Wait::NoMajority(lost)) = state.nodes[usize::from(id)].core.status().waiting
            {
                for id in lost.into_iter().filter(|id| !stopped.contains(id)) {
                    Arc::make_mut(&mut state.nodes[usize::from(id)]).gone = false;
                    state.restart(self, id, |disk| *disk = Image::default());
                }
            }
            // And stops and names the side that lacks receipts. It returns later, with its disks as they are.
            if let Some(Wait::Rival { newest, rival }) =
                state.nodes[usize::from(id)].core.status().waiting
            {
                let log = &state.nodes[usize::from(newest)].disk.shape();
                assert!(!log.contains(state.nodes[usize::from(rival)].disk.shape().last()));
                let loser =
                    if state.committed.iter().all(|id| log.contains(*id)) { rival } else { newest };
                Arc::make_mut(&mut state.nodes[usize::from(loser)]).gone = true;
                state.restart(self, loser, |_| {});
                state.force.as_mut().expect("it is being forced").lost.push(loser);
                stopped.push(loser);
            }
            if state.committed.len() > before {
                for id in stopped.drain(..) {
                    Arc::make_mut(&mut state.nodes[usize::from(id)]).gone = false;
                }
            }
            let settled = |node: &Arc<Node>| {
                node.gone || node.announced > before && node.role() != Role::Recovering
            };
            if state.members.ids().map(|id| &state.nodes[usize::from(id)]).all(settled) {
                return state.broken.is_none().then_some(state);
            }
        }
        let disks: Vec<_> = state.nodes.iter().map(|node| &node.disk).collect();
        let must_wait = disks.iter().any(|disk| disk.waits_in_vain(&disks, &state.damaged));
        (state.broken.is_none() && must_wait).then_some(state)
    }
}

impl Node {
    fn role(&self) -> Role {
        self.core.status().role
    }
}

impl State {
    fn talk(&mut self, cluster: &Cluster, cause: Cause, group: u16, hops: u8) {
        let inside = |id: NodeId| group >> id & 1 == 1;
        let mut wave = Vec::new();
        match cause {
            Cause::Release => (wave, self.held) = self.held.drain(..).partition(|it| inside(it.1)),
            Cause::Proposal(id) => self.feed(id, &mut wave, |core| {
                core.propose(0, core.status().term, 0, Default::default());
            }),
            Cause::Addition(id) => {
                let learner = World::member(self.members.0.len() as NodeId);
                self.feed(id, &mut wave, |core| {
                    if core.add_member(0, learner).is_ok() {
                        core.tick(0);
                    }
                });
            }
            Cause::Removal(id) => self.feed(id, &mut wave, |core| {
                let _ = core.remove_member(0, cluster.nodes - 1);
            }),
            Cause::Timeout(id) if self.nodes[usize::from(id)].copying => {
                self.restart(cluster, id, |_| {});
            }
            Cause::Timeout(id) if !self.nodes[usize::from(id)].disk.is_whole() => {
                let nodes = self.nodes.clone();
                let peers = (0..).zip(&nodes).filter(|(peer, _)| inside(*peer));
                let peers: Vec<_> = peers.map(|(_, node)| &node.disk).collect();
                self.restart(cluster, id, |disk| drop(disk.repair(&peers, usize::MAX)));
            }
            Cause::Timeout(id) => {
                // Loyalty to a leader rests on a clock, so the model does without it.
                for peer in (0..self.nodes.len() as NodeId).filter(|&peer| inside(peer)) {
                    let leader = self.nodes[usize::from(peer)].core.status().leader;
                    let force = self.force.clone();
                    self.feed(peer, &mut wave, |core| {
                        core.link_reset(0, leader.unwrap_or(peer));
                        force.into_iter().for_each(|force| core.force(0, force));
                    });
                }
                // The operator is prompt, and knows the members.
                let (members, force) = (self.members.ids().collect(), self.force.clone());
                self.feed(id, &mut wave, |core| {
                    force.into_iter().for_each(|force| core.force(0, force));
                    core.vouch(members);
                    core.tick(0);
                });
            }
        }
        wave.retain(|(_, to, _)| inside(*to));
        for _ in 0..hops {
            for (from, to, message) in std::mem::take(&mut wave) {
                let Node { copying, nonce, .. } = *self.nodes[usize::from(to)];
                if copying {
                    let mut voter = Voter::new(to, nonce, Default::default());
                    self.force.iter().for_each(|it| voter.force(0, it.clone().into()));
                    if let Some(Reply::Send(reply)) =
                        voter.receive(0, from, &message, Some(Default::default()))
                    {
                        wave.push((to, from, reply));
                    }
                } else if self.broken.is_none() {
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
        let Node { disk, gone, copying, .. } = &*self.nodes[usize::from(id)];
        if !disk.is_whole() || *gone || *copying {
            return;
        }
        let node = Arc::make_mut(&mut self.nodes[usize::from(id)]);
        let mut require = |holds: bool, promise| {
            self.broken = self.broken.or((!holds).then_some(promise));
        };
        input(&mut node.core);
        while let Some(output) = node.core.output() {
            match output {
                Output::Send { to, message } => sent.push((id, to, message)),
                Output::Read { to, first, .. } => {
                    node.core.loaded(to, node.disk.log[first as usize - 1..].to_vec());
                }
                Output::Write { ticket, write } => {
                    node.disk.apply(&write);
                    if !node.core.status().followers.is_empty() {
                        let leader = self.leaders.entry(node.disk.term).or_insert(node.nonce);
                        require(*leader == node.nonce, Promise::OneLeader);
                    }
                    node.core.flushed(0, ticket);
                }
                Output::Event(Event::Committed(index)) => {
                    node.announced = index as usize;
                    let entries = &node.disk.log[..node.announced];
                    for entry in entries.iter().skip(self.committed.len()) {
                        if let Payload::Members(members) = &entry.payload {
                            self.members = members.clone();
                        }
                    }
                    let ids = entries.iter().map(|entry| entry.id);
                    self.committed.extend(ids.clone().skip(self.committed.len()));
                    require(ids.zip(&self.committed).all(|(a, b)| a == *b), Promise::NeverLost);
                }
                Output::Event(Event::CaughtUp) => {
                    require(node.announced >= node.committed_at_boot, Promise::CaughtUpFirst);
                    self.old_disk_recovered |= std::mem::take(&mut node.old);
                }
                Output::Event(Event::Diverged(_)) => require(false, Promise::NeverLost),
                Output::Event(Event::Removed) => {
                    require(!self.members.contains(id), Promise::TrueRemoval);
                    (node.gone, self.removal_learnt) = (true, true);
                }
                Output::Event(_) | Output::Peers(_) => {}
            }
        }
    }

    fn restart(&mut self, cluster: &Cluster, id: NodeId, change: impl FnOnce(&mut Image)) {
        let Node { nonce, mut disk, old, gone, .. } = Node::clone(&self.nodes[usize::from(id)]);
        change(&mut disk);
        self.nodes[usize::from(id)] =
            Arc::new(Node { old, gone, ..cluster.boot(id, nonce + 1, disk, self) });
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let new = self.found(self.nodes - NodeId::from(self.scene == Scene::Growing));
        let running = self.after(&new, &[(Cause::Timeout(0), ALL)]);
        let uneven = self.after(&running, &[(Cause::Proposal(0), (1 << (self.nodes / 2 + 1)) - 1)]);
        let cold = self.after_power_cut(uneven.clone());
        match self.scene {
            Scene::Fixed => vec![new, running, uneven, cold],
            Scene::Growing => vec![running],
            Scene::Shrinking => vec![running],
            Scene::Blackout => self.blackouts(running, cold).into(),
            Scene::Forced => {
                let with_old_disks = |state: &State| {
                    let keeps = |id: NodeId| 0..=state.nodes[usize::from(id)].disk.log.len();
                    let steps = (0..self.nodes)
                        .flat_map(|id| keeps(id).map(move |n| Step::Restart { id, keep: Some(n) }));
                    Vec::from_iter(steps.filter_map(|step| self.next_state(state, step)))
                };
                let losses = (1..1u16 << self.nodes).filter(|lost| lost.count_ones() <= 2);
                let [grown, cold, doubted] = self.blackouts(running, cold);
                let founder = Step::Restart { id: 0, keep: Some(2) };
                let relapsed = self.next_state(&grown, founder).expect("a step always leads on");
                let states =
                    [grown, relapsed, cold, doubted].map(|it| with_old_disks(&it)).concat();
                let lose = |lost| states.iter().map(move |it| self.after_loss(it.clone(), lost));
                losses.flat_map(lose).map(|state| State { steps: 0, ..state }).collect()
            }
        }
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.steps == self.steps_max || state.broken.is_some() {
            return;
        }
        let old = state.nodes.iter().filter(|node| node.old).count();
        let mut causes = Vec::from_iter((!state.held.is_empty()).then_some(Cause::Release));
        for (id, node) in (0..).zip(&state.nodes) {
            if node.gone {
                continue;
            }
            let entries = node.disk.log.len();
            steps.push(Step::Restart { id, keep: None });
            if state.force.is_none() && (node.old || old < (state.members.0.len() - 1) / 2) {
                steps.extend((0..=entries).map(|n| Step::Restart { id, keep: Some(n) }));
                steps.push(Step::Copy(id));
            }
            if matches!(self.scene, Scene::Fixed | Scene::Growing) {
                steps.extend((1..entries as u64).map(|index| Step::Damage { id, index }));
            }
            causes.push(Cause::Timeout(id));
            if node.role() == Role::Leader {
                causes.push(Cause::Proposal(id));
                if self.scene == Scene::Shrinking {
                    causes.push(Cause::Removal(id));
                } else if state.members.0.len() < state.nodes.len() {
                    causes.push(Cause::Addition(id));
                }
            }
        }
        let is_cold = matches!(self.scene, Scene::Blackout | Scene::Forced);
        let hops = if is_cold { &[u8::MAX] } else { &HOPS[..] };
        for (cause, group) in
            causes.iter().flat_map(|&it| (1..1 << self.nodes).map(move |g| (it, g)))
        {
            let (Cause::Timeout(id)
            | Cause::Proposal(id)
            | Cause::Addition(id)
            | Cause::Removal(id)) = cause
            else {
                steps.extend(hops.iter().map(|&hops| Step::Talk { cause, group, hops }));
                continue;
            };
            if group >> id & 1 == 1 {
                steps.extend(hops.iter().map(|&hops| Step::Talk { cause, group, hops }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = State { steps: state.steps + 1, ..state.clone() };
        match step {
            Step::Restart { id, keep: None } => state.restart(self, id, |_| {}),
            Step::Restart { id, keep: Some(keep) } => {
                Arc::make_mut(&mut state.nodes[usize::from(id)]).old = true;
                state.restart(self, id, |disk| {
                    let log = disk.log[..keep].to_vec();
                    let term = log.last().map_or(0, |entry| entry.id.term);
                    *disk = Image { term, log, ..Image::default() };
                });
            }
            Step::Copy(id) => {
                state.restart(self, id, |disk| *disk = Image::default());
                let node = Arc::make_mut(&mut state.nodes[usize::from(id)]);
                (node.old, node.copying) = (true, true);
            }
            Step::Damage { id, index } => {
                state.damaged.insert(state.nodes[usize::from(id)].disk.log[index as usize - 1].id);
                state.restart(self, id, |disk| disk.damage(index, self.config.bug));
            }
            Step::Talk { cause, group, hops } => state.talk(self, cause, group, hops),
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
            let learnt = Property::sometimes(REMOVAL_LEARNT, |_, it: &State| it.removal_learnt);
            properties.extend((self.scene == Scene::Shrinking).then_some(learnt));
        }
        properties
    }
}
