//! A storm in which an operator restarts nodes into the next version and back, and keeps trying to finalize.
//!
//! The cluster's state, each node's own orders and the leader's check are the product's. An executable is only
//! its range of versions, so formats are left to the tests that run two real executables.

use std::collections::BTreeMap;

use forewarn_cluster::{ClusterState, Command, Nodes, Order, Orderer};
use forewarn_types::wire::Wire;
use forewarn_types::{NodeId, Payload, Versions};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{ACTS, Report, SETTLE_MS_MAX, STORM_MS, Storm};
use crate::checkers::{Checked, Promise, Violation, require};
use crate::network::Weather;
use crate::world::Crash;

const OLD: Versions = Versions { oldest: Versions::FIRST, newest: Versions::FIRST };
const NEW: Versions = Versions { newest: Versions::NEXT, ..OLD };
const STEP_MS: u64 = 20;
/// How long the order to finalize may be held up after its check.
const HOLD_UP_MS_MAX: u64 = 3_000;

#[derive(Clone, Copy)]
struct Machine {
    /// What its next run will be.
    installed: Versions,
    running: Versions,
    run: Option<u64>,
    /// The leave that this run wants, and the executable to restart into.
    leave: Option<(u64, Versions)>,
}

struct Upgrade {
    storm: Storm,
    machines: Vec<Machine>,
    /// After each committed entry that changed it, up to `folded`.
    states: BTreeMap<u64, ClusterState>,
    folded: u64,
    /// When an order to finalize, which has passed its check, reaches the leader.
    raise_at_ms: Option<u64>,
    takes_leave: bool,
}

/// Without `takes_leave`, nodes go back unannounced, which must be caught.
pub fn run_with_upgrade(seed: u64, trace: bool, takes_leave: bool) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, |setup| setup.trace = trace);
    storm.bounded = false;
    let machine = |id| {
        let executable = if id < storm.world.setup.members { OLD } else { NEW };
        Machine { installed: executable, running: executable, run: None, leave: None }
    };
    let (machines, states) =
        (storm.world.ids().map(machine).collect(), [Default::default()].into());
    let mut upgrade =
        Upgrade { storm, machines, states, folded: 0, raise_at_ms: None, takes_leave };
    upgrade.rage()?;
    upgrade.storm.report.was_finalized = upgrade.newest().version() == Versions::NEXT;
    upgrade.storm.calm_down()?;
    if !upgrade.storm.report.stayed_stopped {
        upgrade.finish()?;
    }
    Ok(upgrade.storm.report())
}

impl Upgrade {
    fn rage(&mut self) -> Checked {
        let world = &mut self.storm.world;
        world.ids().for_each(|id| world.start(id));
        let weather = std::mem::replace(&mut world.weather, Weather::CALM);
        world.settle(SETTLE_MS_MAX)?;
        world.weather = weather;
        let steps_per_act = 4 << world.rng.random_range(0..5);
        while self.storm.world.now_ms < STORM_MS {
            let (id, world) = (self.storm.any(), &mut self.storm.world);
            if world.rng.random_ratio(1, steps_per_act) {
                let (act, _) = ACTS.choose_weighted(&mut world.rng, |it| it.1).expect("weights");
                self.storm.act(*act)?;
            }
            // Going back is most dangerous while the order to finalize is on its way.
            let back_share = if self.raise_at_ms.is_some() { 0.01 } else { 0.005 };
            let goes_back = self.storm.world.rng.random_bool(back_share);
            self.restart(id, if goes_back { OLD } else { NEW });
            self.step()?;
        }
        Ok(())
    }

    /// With every fault over, the upgrade must end, and leave no node on leave.
    fn finish(&mut self) -> Checked {
        let deadline_ms = self.storm.world.now_ms + 4 * SETTLE_MS_MAX;
        loop {
            let state = self.newest();
            let members = Vec::from_iter(state.nodes().ids());
            let is_over = state.version() == Versions::NEXT
                && members.iter().all(|&id| state.leaves().of(id).is_none());
            if is_over || self.storm.world.now_ms > deadline_ms {
                return require(is_over, Promise::Live, || {
                    format!("the upgrade stands at {state:?}")
                });
            }
            members.into_iter().for_each(|id| self.restart(id, NEW));
            self.step()?;
        }
    }

    fn restart(&mut self, id: NodeId, executable: Versions) {
        let machine = &mut self.machines[usize::from(id)];
        if machine.running != executable {
            machine.leave.get_or_insert((self.storm.world.now_ms, executable));
        }
    }

    fn step(&mut self) -> Checked {
        self.storm.world.run_for(STEP_MS)?;
        let Storm { world, invited, old, .. } = &mut self.storm;
        invited.retain(|&id| !world.nodes[usize::from(id)].removed);
        old.retain(|id| !world.is_recovered(*id));
        self.fold();
        self.storm.world.ids().try_for_each(|id| self.tend(id))?;
        let state = self.newest();
        let is_stranded =
            |id: &NodeId| !self.machines[usize::from(*id)].installed.contains(state.version());
        let stranded = state.nodes().ids().find(is_stranded);
        require(stranded.is_none(), Promise::Live, || {
            format!("node {stranded:?} cannot follow the raise")
        })?;
        self.finalize()
    }

    fn fold(&mut self) {
        for entry in self.storm.world.history.entries().skip(self.folded as usize) {
            self.folded = entry.id.index;
            let mut state = self.newest().clone();
            match &entry.payload {
                Payload::Members(voters) => {
                    state.set_nodes(Nodes { founded_at: 1, voters: voters.clone() })
                }
                Payload::Command(order) => {
                    _ = state.apply(self.folded, &Order::from_bytes(order).expect("it was encoded"))
                }
                _ => continue,
            }
            self.states.insert(self.folded, state);
        }
    }

    fn newest(&self) -> &ClusterState {
        self.states.values().next_back().expect("there is a first")
    }

    /// As far as the node has applied the log, if it serves.
    fn state_of(&self, id: NodeId) -> Option<&ClusterState> {
        let process = self.storm.world.nodes[usize::from(id)].process.as_ref()?;
        let state = self.states.range(..=process.mailbox.delivered()).next_back()?.1;
        process.is_serving.then_some(state)
    }

    fn tend(&mut self, id: NodeId) -> Checked {
        let (at, by) = (usize::from(id), Orderer::Node(id));
        let run = self.storm.world.nodes[at].run.as_ref().map(|it| it.id());
        let machine = &mut self.machines[at];
        if machine.run != run {
            *machine = Machine { running: machine.installed, run, leave: None, ..*machine };
        }
        let Machine { running, leave, .. } = *machine;
        let Some(state) = self.state_of(id).cloned() else { return Ok(()) };
        if let Some(command) = state.duty_of(id, running, leave.map(|it| it.0)) {
            self.order(by.clone(), command)?;
        }
        match leave {
            Some((number, _)) if self.takes_leave && state.leaves().of(id) != Some(number) => {
                self.order(by, Command::TakeLeave(number, state.nodes().ids().collect()))?
            }
            Some((_, executable)) if executable.contains(state.version()) => {
                self.machines[at].installed = executable;
                self.storm.world.restart(id, Crash::Kill);
                return self.tend(id);
            }
            _ => self.machines[at].leave = None,
        }
        Ok(())
    }

    fn finalize(&mut self) -> Checked {
        let world = &self.storm.world;
        if self.raise_at_ms.take_if(|it| *it <= world.now_ms).is_some() {
            return self.order(Orderer::Operator, Command::RaiseVersion(Versions::NEXT));
        }
        let running = |id| world.runs(id).then_some(self.machines[usize::from(id)].running);
        let state = world.leader().and_then(|leader| self.state_of(leader));
        if let Some(state) =
            state.filter(|it| it.version_to_raise_to(running) == Ok(Versions::NEXT))
            && state.nodes().ids().all(|id| state.versions_of(id) == NEW)
        {
            let at_ms = world.now_ms + self.storm.world.rng.random_range(0..HOLD_UP_MS_MAX);
            self.raise_at_ms.get_or_insert(at_ms);
        }
        Ok(())
    }

    /// Most are lost. The leader does not wait for the last one's commit, so some meet another state than it tried.
    fn order(&mut self, by: Orderer, command: Command) -> Checked {
        let Some(leader) = self.storm.world.leader() else { return Ok(()) };
        let is_lost = by != Orderer::Operator && self.storm.world.rng.random_bool(0.7);
        let order = Order { by, at_ms: self.storm.world.now_ms, command };
        if !is_lost && self.state_of(leader).is_some_and(|it| it.would_change(&order) == Ok(true)) {
            self.storm.world.command(leader, |core, now_ms| {
                core.propose_command(now_ms, core.status().term, order.to_bytes())
            })?;
        }
        Ok(())
    }
}
