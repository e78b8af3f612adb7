//! A cluster without threads or clocks: the real machines, visits and state, over a log that delays,
//! loses and repeats commands. The promises are checked after every entry.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use forewarn_archive::testing::{Chain, Memory};
use forewarn_archive::{
    Archive, Bounds, Error, History, Logged, Objects, Result, Retention, Source, Stored,
    Summariser, Timing, View, Visit, read_only, remote,
};
use forewarn_cluster::archives::{ArchiveId, Finding, Job, Keeping, LANES, SealId, Task};
use forewarn_cluster::{ClusterState, Nodes, Order, Orderer};
use forewarn_types::alarm::Code;
use forewarn_types::tagged::Raw;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, Key, Member, Members, NodeId, Position, Value};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub const CLUSTER: &str = "cluster";
pub const TICK_MS: u64 = 100;
pub const TIMING: Timing = Timing {
    patience: 3_000,
    retry: 300,
    look: 2_000,
    scrub: 60_000,
    scrub_gap: 400,
    checkpoint: 90_000,
};

pub struct World {
    pub rng: StdRng,
    pub now_ms: u64,
    pub chain: Rc<Chain>,
    pub truth: Vec<(SealId, BTreeMap<String, Bytes>)>,
    pub ready_periods: u64,
    /// How many of the newest blocks are not checked.
    pub unchecked: u64,
    /// How many blocks follow the periods that are ready.
    pub unsealed: u64,
    pub state: Rc<ClusterState>,
    pub entries: u64,
    pub leader: Option<NodeId>,
    pub nodes: Vec<Node>,
    pub stores: Vec<Arc<dyn Objects>>,
    /// The longest that each half of a piece of work takes in each store.
    pub latency_ms: Vec<u64>,
    pub is_lossy: bool,
    /// Nodes write heads.
    pub pins: bool,
    keeping: Keeping,
    timing: Timing,
    in_flight: Vec<(u64, Order)>,
    /// The digests of the checkpoints that nodes with the true chain have made.
    made_right: BTreeSet<[u8; 32]>,
    /// The store in which each archive was found.
    homes: BTreeMap<ArchiveId, usize>,
    /// Who has finished adding each period, and whether the store then really had all of it.
    visits: BTreeMap<(ArchiveId, u64), BTreeMap<NodeId, bool>>,
}

pub struct Node {
    pub id: NodeId,
    pub log: Log,
    pub is_paused: bool,
    pub places: Vec<Place>,
    /// How many periods it has stored or read back.
    pub visits: u64,
    machine: Retention,
    state: Rc<ClusterState>,
    pub history: History,
}

#[derive(Default)]
pub struct Place {
    pub store: usize,
    archive: Option<Archive>,
    /// When the look that is under way ends.
    look_ms: Option<u64>,
    /// Each with when it next moves on.
    busy: [Option<(u64, Job, Stage)>; LANES],
}

enum Stage {
    Given(Rc<ClusterState>),
    Done(Result<(Finding, Option<Error>)>),
}

pub struct Log {
    pub chain: Rc<Chain>,
    /// It has dropped those before.
    pub first_period: u64,
    pub head: u64,
}

impl Source for Log {
    fn summariser(&self) -> Option<&dyn Summariser> {
        self.chain.summariser()
    }

    fn bounds(&self, period: u64) -> io::Result<Bounds> {
        period.checked_sub(self.first_period).ok_or(io::ErrorKind::NotFound)?;
        self.chain.bounds(period)
    }

    fn entries(&self, first: u64) -> io::Result<Vec<Entry>> {
        self.chain.entries(first)
    }

    fn scan(&self, take: &mut dyn FnMut(&Key, &Value) -> Result<()>) -> Result<Stored> {
        self.chain.scan_at(self.head, take)
    }

    fn logged(&self, position: Position) -> io::Result<Logged> {
        self.chain.logged(position)
    }

    fn is_withdrawn(&self, index: u64, number: u64) -> bool {
        self.chain.is_withdrawn(index, number)
    }

    fn index(&self, period: u64, range: Range<u64>) -> io::Result<Bytes> {
        self.chain.index(period, range)
    }
}

impl Node {
    pub fn archives(&self) -> Vec<Archive> {
        self.places.iter().filter_map(|it| it.archive.clone()).collect()
    }

    pub fn block(&self, number: u64) -> Result<Bytes> {
        self.history.block(self.state.archives(), &self.archives(), number)
    }
}

impl World {
    pub fn in_memory(
        seed: u64,
        nodes: NodeId,
        (stores, is_durable): (usize, bool),
        chain: Chain,
    ) -> (Self, Vec<Arc<Memory>>) {
        let stores = Vec::from_iter((0..stores).map(|_| Arc::<Memory>::default()));
        let objects = stores.iter().map(|it| it.clone() as _).collect();
        (Self::new(seed, nodes, (objects, is_durable), chain), stores)
    }

    pub fn new(
        seed: u64,
        nodes: NodeId,
        (stores, is_durable): (Vec<Arc<dyn Objects>>, bool),
        chain: Chain,
    ) -> Self {
        let (truth, chain) = (chain.objects(CLUSTER), Rc::new(chain));
        let keeping = if is_durable { Keeping::Durable } else { Keeping::Shared };
        let node = |id| Node {
            id,
            log: Log { chain: chain.clone(), first_period: 0, head: 0 },
            is_paused: false,
            places: (0..stores.len()).map(|store| Place { store, ..Place::default() }).collect(),
            visits: 0,
            machine: Retention::new(id, stores.len(), keeping, TIMING),
            state: Rc::default(),
            history: History::default(),
        };
        let mut world = Self {
            rng: StdRng::seed_from_u64(seed),
            now_ms: 0,
            nodes: (1..=nodes).map(node).collect(),
            ready_periods: truth.len() as u64,
            chain,
            truth,
            state: Rc::default(),
            entries: 0,
            unchecked: 0,
            unsealed: 0,
            made_right: BTreeSet::new(),
            leader: Some(1),
            latency_ms: vec![TICK_MS; stores.len()],
            stores,
            is_lossy: false,
            pins: false,
            keeping,
            timing: TIMING,
            in_flight: Vec::new(),
            homes: BTreeMap::new(),
            visits: BTreeMap::new(),
        };
        world.log_members(0);
        world
    }

    /// Each node has the store of its own number.
    pub fn with_volumes(seed: u64, nodes: NodeId, chain: Chain) -> (Self, Vec<Arc<Memory>>) {
        let (mut world, stores) = Self::in_memory(seed, nodes, (nodes.into(), false), chain);
        world.keeping = Keeping::Own;
        for store in 0..stores.len() {
            world.nodes[store].places = vec![Place { store, ..Place::default() }];
            world.restart(store);
        }
        (world, stores)
    }

    /// The volumes that nodes which are up would lend.
    fn lent(&self) -> Vec<Archive> {
        let owners = self.nodes.iter().filter(|it| self.keeping == Keeping::Own && !it.is_paused);
        let lend = |volume: Archive| {
            let own = volume.clone();
            let get = move |name: &str, range| {
                remote::outcome(&remote::reply(Some(&own), &remote::request(name, range)).into())
            };
            volume.through(read_only("a peer".into(), Box::new(get)))
        };
        owners.flat_map(Node::archives).map(lend).collect()
    }

    pub fn log_members(&mut self, founded_at: u64) {
        let voters = Members(self.nodes.iter().map(|it| Member::new(it.id, "".into())).collect());
        Rc::make_mut(&mut self.state).set_nodes(Nodes { founded_at, voters });
    }

    pub fn restart(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.machine = Retention::new(node.id, node.places.len(), self.keeping, self.timing);
        node.places.iter_mut().for_each(|it| *it = Place { store: it.store, ..Place::default() });
        node.history = History::default();
    }

    /// Gives a node's place an empty store of its own, as when a shared volume is not mounted.
    pub fn unmount(&mut self, node: usize, place: usize) -> Arc<Memory> {
        let bare = Arc::<Memory>::default();
        self.nodes[node].places[place].store = self.stores.len();
        self.stores.push(bare.clone());
        self.latency_ms.push(TICK_MS);
        bare
    }

    pub fn safe_periods(&self) -> u64 {
        self.state.archives().safe_periods(self.state.nodes())
    }

    pub fn has(&self, store: usize, period: u64) -> bool {
        let get = |name| self.stores[store].get(name, 0..1 << 30).ok().flatten();
        self.truth[period as usize].1.iter().all(|(name, bytes)| get(name).as_ref() == Some(bytes))
    }

    /// As a copy of one that the cluster has thinned.
    fn has_thin(&self, store: usize, period: u64) -> bool {
        let get = |name: &str| self.stores[store].get(name, 0..1 << 30).ok().flatten();
        let has = |(name, bytes): (&String, &Bytes)| match name.rsplit_once('.') {
            Some((stem, "blocks" | "index")) => get(&format!("{stem}.thin")).is_some(),
            _ => get(name).as_ref() == Some(bytes),
        };
        self.state.archives().thinned().is_some_and(|it| period <= it.period)
            && self.truth[period as usize].1.iter().all(has)
    }

    /// Every archive that counts holds all that is ready beyond doubt, and no node has an alarm.
    pub fn is_settled(&mut self) -> bool {
        let counted = self.state.archives().iter().filter(|it| it.1.counts(self.state.nodes()));
        let whole = counted.filter(|it| it.1.sound_periods() == self.ready_periods).count();
        whole == self.nodes[0].places.len() && self.alarms().is_empty()
    }

    pub fn alarms(&mut self) -> BTreeSet<Code> {
        let nodes = 0..self.nodes.len();
        let alarms = |at: usize| {
            let state = self.nodes[at].state.clone();
            let (view, node) = (self.view(&state), &mut self.nodes[at]);
            if node.is_paused { Vec::new() } else { node.machine.alarms(&view) }
        };
        nodes.flat_map(alarms).map(|it| it.code()).collect()
    }

    pub fn run_for(&mut self, ms: u64) {
        (0..ms / TICK_MS).for_each(|_| self.tick());
    }

    #[track_caller]
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now_ms + 30 * TIMING.scrub;
        while !is_done(self) {
            assert!(self.now_ms < deadline, "{:?}: {:?}", self.alarms(), self.state.archives());
            self.tick();
        }
    }

    fn view<'a>(&self, state: &'a ClusterState) -> View<'a> {
        let Self { ready_periods, leader, now_ms, .. } = *self;
        let dropped = self.nodes.iter().map(|it| it.log.first_period).min().unwrap_or(0);
        let dropped = &self.truth[..self.truth.len().min(dropped as usize)];
        let checked_block = self.head().saturating_sub(self.unchecked);
        View {
            state,
            ready_periods,
            checked_block,
            base_block: dropped.last().map_or(0, |it| it.0.last_block),
            checkpoint_ms: 0,
            leader,
            now_ms,
            wall_ms: now_ms,
        }
    }

    pub fn head(&self) -> u64 {
        self.truth[..self.ready_periods as usize].last().map_or(0, |it| it.0.last_block)
            + self.unsealed
    }

    pub fn tick(&mut self) {
        self.now_ms += TICK_MS;
        for (_, order) in Vec::from_iter(self.in_flight.extract_if(.., |it| it.0 <= self.now_ms)) {
            self.commit(&order);
        }
        for node in 0..self.nodes.len() {
            if self.nodes[node].is_paused {
                continue;
            } else if !self.is_lossy || self.rng.random_bool(0.5) {
                self.nodes[node].state = self.state.clone();
            }
            self.nodes[node].log.head = self.head();
            for place in 0..self.nodes[node].places.len() {
                self.look(node, place);
                self.call_roll(node, place);
                (0..LANES).for_each(|lane| self.work(node, place, lane));
            }
            self.send(node);
        }
    }

    fn send(&mut self, node: usize) {
        let state = self.nodes[node].state.clone();
        let (view, node) = (self.view(&state), &mut self.nodes[node]);
        node.history.take_doubts().into_iter().for_each(|it| node.machine.doubt(it.0, it.1));
        let Some(command) = node.machine.wish(&view).filter(|_| self.leader.is_some()) else {
            return;
        };
        let delay_ms = match self.rng.random_range(0..40) {
            0..8 if self.is_lossy => return,
            8 if self.is_lossy => self.rng.random_range(0..20_000),
            _ => 0,
        };
        let order = Order { by: Orderer::Node(node.id), at_ms: self.now_ms, command };
        self.in_flight.push((self.now_ms + delay_ms, order));
    }

    fn next_ms(&mut self, at: usize, place: usize) -> u64 {
        self.now_ms + self.rng.random_range(0..=self.latency_ms[self.nodes[at].places[place].store])
    }

    fn look(&mut self, at: usize, nth: usize) {
        let (next_ms, Node { machine, places, .. }) = (self.next_ms(at, nth), &mut self.nodes[at]);
        let place = &mut places[nth];
        if machine.should_look(nth, self.now_ms)
            && *place.look_ms.get_or_insert(next_ms) <= self.now_ms
        {
            let objects = self.stores[place.store].clone();
            let found = Archive::reach(objects, CLUSTER, Raw(self.rng.random()));
            (place.archive, place.look_ms) = (found.as_ref().ok().cloned(), None);
            self.homes.extend(found.iter().map(|it| (it.id(), place.store)));
            machine.looked(nth, found.map(|it| it.id()), self.now_ms);
            if self.pins {
                self.pin(at, nth);
            }
        }
    }

    fn call_roll(&mut self, at: usize, place: usize) {
        let state = self.nodes[at].state.clone();
        let (view, Node { machine, places, .. }) = (self.view(&state), &mut self.nodes[at]);
        if let Some((call, archive)) =
            machine.roll_call(place, &view).zip(places[place].archive.as_ref())
        {
            machine.called(place, &call, call.run(state.archives(), archive), self.now_ms);
        }
    }

    pub fn see(&mut self, at: usize, token: u64) -> Result<Option<u64>, String> {
        let state = self.nodes[at].state.clone();
        let view = self.view(&state);
        self.nodes[at].machine.see(0, token, &view)
    }

    /// As with real sizes, where it takes months.
    pub fn stop_scrub(&mut self) {
        self.timing =
            Timing { scrub: u64::MAX, scrub_gap: u64::MAX, checkpoint: u64::MAX, ..TIMING };
        (0..self.nodes.len()).for_each(|it| self.restart(it));
    }

    /// As with a large state, whose review is due only after several new checkpoints.
    pub fn slow_scrub(&mut self) {
        self.timing = Timing { scrub: 3 * TIMING.checkpoint + TIMING.scrub, ..TIMING };
        (0..self.nodes.len()).for_each(|it| self.restart(it));
    }

    pub fn pin(&mut self, at: usize, place: usize) {
        let Node { machine, places, state, log, .. } = &mut self.nodes[at];
        let Some(archive) = &places[place].archive else { return };
        if let Some(holding) = state.archives().get(&archive.id()) {
            machine.pinned(place, forewarn_archive::pin(archive, holding, log, Default::default()));
        }
    }

    fn work(&mut self, at: usize, place: usize, lane: usize) {
        let (state, next_ms) = (self.nodes[at].state.clone(), self.next_ms(at, place));
        let lent = if self.nodes[at].places[place].busy[lane].is_some() {
            self.lent()
        } else {
            Vec::new()
        };
        let (view, node) = (self.view(&state), &mut self.nodes[at]);
        self.nodes[at].places[place].busy[lane] = match node.places[place].busy[lane].take() {
            None => {
                node.machine.job(place, lane, &view).map(|it| (next_ms, it, Stage::Given(state)))
            }
            Some(busy) if busy.0 > self.now_ms => Some(busy),
            Some((_, job, Stage::Given(state))) => {
                let (state, archives, id) =
                    (state.archives(), &[node.archives(), lent].concat(), node.id);
                let (source, pace) = (&node.log, &|_| Ok(()));
                let outcome = Visit { job, state, archives, source, pace }.run();
                node.visits += u64::from(job.task == Task::Add);
                if let Ok((Finding::Made(made), _)) = outcome
                    && Rc::ptr_eq(&source.chain, &self.chain)
                {
                    self.made_right.insert(made.digest);
                }
                if job.task == Task::Add && matches!(outcome, Ok((_, None))) {
                    assert!(job.period < self.ready_periods);
                    // A second try, since one answer may be lost.
                    let has = (0..2).any(|_| self.has(self.homes[&job.archive], job.period))
                        || self.has_thin(self.homes[&job.archive], job.period);
                    let visits = self.visits.entry((job.archive, job.period)).or_default();
                    *visits.entry(id).or_default() |= has;
                }
                Some((next_ms, job, Stage::Done(outcome)))
            }
            Some((_, job, Stage::Done(outcome))) => {
                node.machine.visited(place, job, outcome, self.now_ms);
                None
            }
        };
    }

    fn commit(&mut self, order: &Order) {
        let order = Order::from_bytes(&order.to_bytes()).unwrap();
        if !self.state.would_change(&order).unwrap() {
            return;
        }
        self.entries += 1;
        Rc::make_mut(&mut self.state).apply(self.entries, &order).unwrap();
        assert!(!self.state.would_change(&order).unwrap(), "a repeat counts: {order:?}");
        let saved = self.state.to_bytes();
        // Only one test has enough archives for more: the most that the state keeps.
        let most = (128 * self.state.archives().iter().count()).max(16 << 10);
        assert!(saved.len() < most, "the state has {} bytes", saved.len());
        assert_eq!(ClusterState::from_bytes(&saved).unwrap().archives(), self.state.archives());

        let (mut copies, safe) = (BTreeSet::new(), self.safe_periods());
        for (id, holding) in self.state.archives().iter() {
            let Some(tip) = holding.tip else { continue };
            assert_eq!(tip, self.truth[tip.period as usize].0, "a wrong seal is recorded");
            let newest = holding.checkpoints.newest;
            assert!(newest.is_none_or(|it| self.made_right.contains(&it.digest)), "a wrong state");
            let visits = &self.visits[&(*id, tip.period)];
            assert!(
                visits.len() >= 2 || self.keeping == Keeping::Own,
                "one node alone has vouched for {tip:?}"
            );
            let is_lost = self.state.archives().lost().contains(&tip.period);
            assert!(is_lost || visits.values().any(|it| *it), "{tip:?} was never there");
            copies.extend((holding.periods() >= safe).then_some(self.homes[id]));
        }
        assert!(
            safe == 0 || copies.len() + usize::from(self.keeping == Keeping::Durable) >= 2,
            "too few copies"
        );
    }
}
