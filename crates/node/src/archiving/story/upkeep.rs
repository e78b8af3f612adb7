//! What the threads of each node's [`Archiver`](crate::archiving::Archiver) do, in turns and with no clock.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use forewarn_archive::{Archive, History, Notes, Retention, Timing, View, Visit};
use forewarn_cluster::archives::{Archives, CheckpointId, Job, Keeping, LANES, SealId, Task};
use forewarn_cluster::{ClusterState, Command, Orderer};
use forewarn_ledger::{Leave, Ledger};
use forewarn_types::NodeId;
use forewarn_types::alarm::Alarm;
use forewarn_types::tagged::Raw;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;

use super::cluster::Cluster;
use super::shards::Sharded;
use super::store::Store;
use crate::archiving::{DAY_MS, InReach, Reached, reads};

/// A majority of the five members. The first leads, trims and answers.
const NODES: NodeId = 3;
/// The scrub comes by only when the story lets hours pass.
pub const TIMING: Timing = Timing {
    patience: 3_000,
    retry: 500,
    look: 4_000,
    scrub: DAY_MS / 4,
    scrub_gap: 200,
    checkpoint: DAY_MS,
};
const TICK_MS: u64 = 100;
const IDLE_TICK_MS: u64 = 500;
const PIN_INTERVAL_MS: u64 = 20_000;

pub struct Upkeep {
    pub places: Vec<Arc<Store>>,
    pub now_ms: u64,
    pub wall_ms: u64,
    /// The first node's.
    pub sight: Arc<Sight>,
    nodes: Vec<Node>,
    /// Each with when it commits.
    in_flight: Vec<(u64, NodeId, Command)>,
    /// See [`Sharded`].
    sharding: u64,
    rng: StdRng,
}

struct Node {
    machine: Retention,
    sight: Arc<Sight>,
    desks: Vec<Desk>,
}

/// A node's work in one place.
#[derive(Default)]
struct Desk {
    /// Each with when it is done, and the state that gave it.
    jobs: [Option<(u64, Job, Arc<ClusterState>)>; LANES],
    pin_due_ms: u64,
    pinned: (Option<SealId>, Vec<CheckpointId>, u64),
}

pub struct Sight {
    state: watch::Receiver<Arc<ClusterState>>,
    reached: Mutex<Vec<Option<Reached>>>,
    history: History,
}

impl InReach for Sight {
    fn cluster(&self) -> Arc<ClusterState> {
        self.state.borrow().clone()
    }

    fn known<'a>(&self, state: &'a Archives) -> Cow<'a, Archives> {
        Cow::Borrowed(state)
    }

    fn own_archives(&self) -> Vec<Reached> {
        self.reached.lock().iter().flatten().cloned().collect()
    }

    fn history(&self) -> &History {
        &self.history
    }

    fn lent(&self, _: &ClusterState) -> Vec<Reached> {
        Vec::new()
    }
}

impl Sight {
    pub fn archives(&self) -> Vec<Archive> {
        self.own_archives().into_iter().map(|it| it.for_jobs).collect()
    }

    pub fn archive(&self, place: usize) -> Option<Archive> {
        self.reached.lock()[place].as_ref().map(|it| it.for_jobs.clone())
    }
}

impl Upkeep {
    pub fn new(ledger: &Ledger, places: Vec<Arc<Store>>, rng: &mut StdRng) -> Self {
        let sight = || {
            let (state, reached) = (ledger.cluster_changes(), vec![None; places.len()].into());
            Arc::new(Sight { state, reached, history: History::default() })
        };
        let sights = Vec::from_iter((0..NODES).map(|_| sight()));
        reads::serve(ledger, sights[0].clone());
        ledger.index().hurry();
        let mut upkeep = Self {
            places,
            now_ms: 0,
            wall_ms: 0,
            sight: sights[0].clone(),
            nodes: Vec::new(),
            in_flight: Vec::new(),
            sharding: [1, 64, 256][usize::from(ledger.store().salt().0[0]) % 3],
            rng: StdRng::seed_from_u64(rng.random()),
        };
        let node = |(id, sight)| Node {
            machine: Retention::new(id, upkeep.places.len(), upkeep.keeping(), TIMING),
            sight,
            desks: upkeep.places.iter().map(|_| Desk::default()).collect(),
        };
        upkeep.nodes = (0..).zip(sights).map(node).collect();
        upkeep
    }

    pub fn keeping(&self) -> Keeping {
        if self.places.len() == 1 { Keeping::Durable } else { Keeping::Shared }
    }

    pub fn sees_safe(&mut self, state: &ClusterState, blocks: RangeInclusive<u64>) -> bool {
        let doubt = |archive, period| self.nodes[0].machine.doubt(archive, period);
        forewarn_archive::sees_safe(state, &self.sight.archives(), blocks, doubt)
    }

    pub fn is_idle(&self) -> bool {
        let desks = self.nodes.iter().flat_map(|it| &it.desks);
        self.in_flight.is_empty() && desks.flat_map(|it| &it.jobs).all(Option::is_none)
    }
}

impl Cluster {
    pub fn tick(&mut self) {
        self.await_index();
        let passed_ms = if self.upkeep.is_idle() { IDLE_TICK_MS } else { TICK_MS };
        let Upkeep { now_ms, wall_ms, in_flight, .. } = &mut self.upkeep;
        (*now_ms, *wall_ms) = (*now_ms + passed_ms, *wall_ms + passed_ms);
        for (_, id, command) in Vec::from_iter(in_flight.extract_if(.., |it| it.0 <= *now_ms)) {
            self.commit(Orderer::Node(id), command).unwrap();
        }
        let state = self.state();
        let view = self.view(&state);
        for node in 0..self.upkeep.nodes.len() {
            for place in 0..self.upkeep.places.len() {
                self.look((node, place), &view);
                self.pin((node, place), &state);
                (0..LANES).for_each(|lane| self.work((node, place), lane, &state, &view));
            }
            let Upkeep { nodes, in_flight, rng, .. } = &mut self.upkeep;
            let Node { machine, sight, .. } = &mut nodes[node];
            sight.history.take_doubts().into_iter().for_each(|it| machine.doubt(it.0, it.1));
            let delay_ms = if rng.random_ratio(1, 50) { rng.random_range(0..5_000) } else { 0 };
            in_flight.extend(machine.wish(&view).map(|it| (view.now_ms + delay_ms, node as _, it)));
        }
        self.trim();
    }

    pub fn alarms(&mut self) -> Vec<Alarm> {
        let state = self.state();
        let view = self.view(&state);
        self.upkeep.nodes.iter_mut().flat_map(|it| it.machine.alarms(&view)).collect()
    }

    /// What a head says besides the chain.
    pub fn notes(&self) -> Notes {
        let state = self.state();
        let decrees = Some(crate::owed::decrees(&state, &self.own.ledger, &self.own.log));
        Notes { version: state.version(), decrees, ..Notes::default() }
    }

    fn view<'a>(&self, state: &'a ClusterState) -> View<'a> {
        View {
            state,
            ready_periods: self.own.ledger.index().periods(),
            checked_block: self.model.head(),
            base_block: self.own.log.base().block,
            checkpoint_ms: 0,
            leader: Some(0),
            now_ms: self.upkeep.now_ms,
            wall_ms: self.upkeep.wall_ms,
        }
    }

    fn look(&mut self, (node, place): (usize, usize), view: &View) {
        let Upkeep { nodes, places, rng, .. } = &mut self.upkeep;
        let (Node { machine, sight, .. }, state) = (&mut nodes[node], view.state.archives());
        if machine.should_look(place, view.now_ms) {
            let objects = places[place].objects();
            let found =
                Archive::reach_as_heir(objects.clone(), &self.tag, state, Raw(rng.random()));
            sight.reached.lock()[place] =
                found.as_ref().ok().map(|it| Reached::new(it.clone(), objects));
            machine.looked(place, found.map(|it| it.id()), view.now_ms);
        }
        if let Some(archive) = sight.archive(place)
            && let Some(call) = machine.roll_call(place, view)
        {
            machine.called(place, &call, call.run(state, &archive), view.now_ms);
        }
    }

    fn pin(&mut self, (node, place): (usize, usize), state: &ClusterState) {
        let (now_ms, Node { sight, desks, .. }) = (self.upkeep.now_ms, &self.upkeep.nodes[node]);
        let Some(archive) = sight.archive(place) else { return };
        let Some(holding) = state.archives().get(&archive.id()) else { return };
        let ordered = state.records().next_back().map_or(0, |it| it.stamp.index);
        let wanted = (holding.tip, holding.checkpoints.kept().collect(), ordered);
        if now_ms < desks[place].pin_due_ms && (node > 0 || wanted == desks[place].pinned) {
            return;
        }
        let notes = Notes { access: Some((ordered, state.access().clone())), ..self.notes() };
        let outcome = forewarn_archive::pin(&archive, holding, &self.own, notes);
        if outcome.is_ok() && (wanted.0.is_some() || holding.has_checkpoint()) {
            let mut removals = self.upkeep.places[place].removals.lock();
            removals.insert(self.tag.clone(), self.model.removed.clone());
        }
        let Node { machine, desks, .. } = &mut self.upkeep.nodes[node];
        desks[place].pinned = wanted;
        desks[place].pin_due_ms = now_ms + if outcome.is_ok() { PIN_INTERVAL_MS } else { 1000 };
        machine.pinned(place, outcome);
    }

    /// A job is done some time after it was given, by the state of then.
    fn work(
        &mut self,
        (node, place): (usize, usize),
        lane: usize,
        state: &Arc<ClusterState>,
        view: &View,
    ) {
        let Upkeep { nodes, rng, sharding, .. } = &mut self.upkeep;
        let Node { machine, sight, desks } = &mut nodes[node];
        let slot = &mut desks[place].jobs[lane];
        if let Some((_, job, given)) = slot.take_if(|it| it.0 <= view.now_ms) {
            let holding = state.archives().get(&job.archive);
            let is_open = holding.is_some_and(|it| it.lane(job.task).step == job.step);
            let visit = Visit {
                job,
                state: given.archives(),
                archives: &sight.archives(),
                source: &Sharded(&self.own, *sharding),
                pace: &|_| is_open.then_some(()).ok_or(forewarn_archive::Error::Overtaken),
            };
            let leave = if job.task == Task::Check { Leave::Always } else { Leave::None };
            machine.visited(place, job, leave.during(|| visit.run()), view.now_ms);
        } else if slot.is_none() {
            let delay_ms = if rng.random_ratio(1, 50) { rng.random_range(0..10_000) } else { 0 };
            let job = machine.job(place, lane, view);
            *slot = job.map(|it| (view.now_ms + delay_ms, it, state.clone()));
        }
    }
}
