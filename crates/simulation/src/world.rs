//! The simulated cluster: its clock, its queue of things to happen, and what can be done to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use forewarn_consensus::{Boot, Bug, Config, Core, Event, Force, Role, Status};
use forewarn_disk::simulated::{Faults, Snapshot, Tearing};
use forewarn_protocol::planted::PLANTED;
use forewarn_recovery::Opened;
use forewarn_replication::apply::{Applier, Herald, Mailbox};
use forewarn_types::{Entry, LogId, Member, Members, NodeId, Payload};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::bases::Bases;
use crate::checkers::{Checked, History, Promise, Violation, require};
use crate::checks::{Fault, Letter};
use crate::disk::{DATA, Disk, Files, Image, STORE, Stored, write_store};
use crate::network::{Network, Weather};
use crate::node::{Input, Node, Process};
use crate::payments::{Books, Load, Replica, Station, WiringBug};
use crate::start::Run;

#[derive(Clone, Debug)]
pub struct Setup {
    pub seed: u64,
    pub members: NodeId,
    /// Further machines, with empty disks, that can be added as members.
    pub spares: NodeId,
    pub block_gap_ms_max: u64,
    pub segment_bytes: u64,
    /// The chance that a turn of the applier ends in a flush of the store.
    pub flush_share: f64,
    /// An empty disk copies the chain for up to this long, and only votes meanwhile.
    pub copy_ms_max: u64,
    /// Whether some disks that have a log do so too, as if they had lost their stores.
    pub copies_stores: bool,
    /// Whether nodes keep their notes when their disks go back. Without them the rules have less to go by.
    pub remembers: bool,
    /// Whether they keep the product's record instead.
    pub keeps_records: bool,
    /// Whether those notes also say what the other nodes have noted.
    pub remembers_peers: bool,
    /// Whether a storm's old disks are snapshots, with which the notes go back.
    pub takes_snapshots: bool,
    /// Whether an old disk shows that it is a copy.
    pub shows_copies: bool,
    /// Whether a node with no log serves before it has copied history.
    pub has_bases: bool,
    /// Whether history becomes safe elsewhere, so that nodes trim.
    pub has_archive: bool,
    /// Whether followers poll each other, as they do for their replicas.
    pub polls: bool,
    pub load: Load,
    pub consensus: Config,
    pub wiring_bug: Option<WiringBug>,
    pub fault: Option<Fault>,
    /// Prints faults and events as they happen.
    pub trace: bool,
}

impl Setup {
    pub fn nine(seed: u64) -> Self {
        let consensus = Config::default();
        Self {
            seed,
            members: 9,
            spares: 0,
            block_gap_ms_max: 20,
            segment_bytes: u64::MAX,
            flush_share: 0.2,
            copy_ms_max: 0,
            copies_stores: false,
            remembers: false,
            keeps_records: false,
            remembers_peers: true,
            takes_snapshots: false,
            shows_copies: false,
            has_bases: false,
            has_archive: false,
            polls: false,
            load: Load::LIGHT,
            consensus,
            wiring_bug: None,
            fault: None,
            trace: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Crash {
    /// The process dies: peers see their links reset, and what it has written survives.
    Kill,
    /// The machine dies: peers hear nothing, and unsynced writes may be lost.
    PowerLoss,
    /// The same, on a file system that may make a file longer before it has written the new sectors.
    Tear,
}

pub struct World {
    pub weather: Weather,
    pub setup: Setup,
    pub now_ms: u64,
    pub rng: SmallRng,
    pub nodes: Vec<Node>,
    pub network: Network,
    pub history: History,
    pub books: Books,
    /// Running nodes that have reported `CaughtUp`.
    pub recovered: BTreeSet<NodeId>,
    pub repaired: u64,
    pub bases: Bases,
    pub changes_reported: u64,
    /// Every entry of which some copy was damaged.
    pub damaged: BTreeSet<LogId>,
    /// The members that had not settled when that was last required.
    pub unsettled: Vec<NodeId>,
    pub overridden: bool,
    /// The operator repeats it to every node until one leads.
    pub force: Option<Force>,
    /// The nodes that the operator does not reach.
    pub untold: Vec<NodeId>,
    /// Spares that take the places of the lost in that order.
    pub promoted: Vec<NodeId>,
    pub messages: u64,
    /// Keyed by time, then by the order of scheduling.
    agenda: BTreeMap<(u64, u64), (NodeId, Input)>,
    scheduled: u64,
}

impl World {
    /// A cluster as set-up leaves it. No node runs yet.
    pub fn new(setup: Setup) -> Self {
        forewarn_types::KeyHash::fix_seed();
        PLANTED.set(match setup.wiring_bug {
            Some(WiringBug::Pipeline(bug)) => Some(bug),
            _ => None,
        });
        forewarn_types::PLANTED_HERE.set(match setup.wiring_bug {
            Some(WiringBug::StaleFill) => "no-lease-check",
            Some(WiringBug::TrustWitness) => "trusted-witness",
            Some(WiringBug::Recovery(name)) => name,
            _ if setup.consensus.bug == Some(Bug::VoteWithCutLog) => "vote-with-cut-log",
            _ => "",
        });
        let members = Members((0..setup.members).map(Self::member).collect());
        let id = LogId { term: 0, index: 1 };
        let first = Entry { id, payload: Payload::Members(members.clone()) };
        let node = |id: NodeId| {
            let log = if id < setup.members { vec![first.clone()] } else { Vec::new() };
            let data = Files::holding(&Image { log, ..Image::default() }, u64::MAX).snapshot();
            Node { disk: Disk::new(setup.seed << 8 | u64::from(id), &data), ..Node::default() }
        };
        let mut books = Books::default();
        books.has_fault = setup.fault.is_some();
        Self {
            weather: Weather::CALM,
            now_ms: 0,
            rng: SmallRng::seed_from_u64(setup.seed),
            nodes: (0..setup.members + setup.spares).map(node).collect(),
            network: Network::default(),
            history: History::new(first, members),
            books,
            recovered: BTreeSet::new(),
            repaired: 0,
            bases: Bases::default(),
            changes_reported: 0,
            damaged: BTreeSet::new(),
            unsettled: Vec::new(),
            overridden: false,
            force: None,
            untold: Vec::new(),
            promoted: Vec::new(),
            messages: 0,
            agenda: BTreeMap::new(),
            scheduled: 0,
            setup,
        }
    }

    pub fn member(id: NodeId) -> Member {
        Member::new(id, format!("node{id}"))
    }

    pub fn ids(&self) -> std::ops::Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    /// The last index that any node has announced as committed.
    pub fn committed(&self) -> u64 {
        self.history.last_index()
    }

    pub fn status(&self, id: NodeId) -> Option<Status> {
        self.nodes[usize::from(id)].process.as_ref().map(|process| process.core.status())
    }

    pub fn alarm(&self, id: NodeId) -> Option<&str> {
        self.nodes[usize::from(id)].alarm.as_deref()
    }

    /// The node that leads the newest term, among those that believe they lead.
    pub fn leader(&self) -> Option<NodeId> {
        let term = |id: NodeId| {
            self.nodes[usize::from(id)].process.as_ref()?.leading.as_ref().map(|it| it.term)
        };
        self.ids().filter(|&id| term(id).is_some()).max_by_key(|&id| term(id))
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.nodes[usize::from(id)].process.is_some()
    }

    /// Whether it has been started, though it may have no core yet.
    pub fn runs(&self, id: NodeId) -> bool {
        self.nodes[usize::from(id)].run.is_some()
    }

    pub fn is_starting(&self, id: NodeId) -> bool {
        self.runs(id) && !self.is_up(id)
    }

    pub fn is_recovered(&self, id: NodeId) -> bool {
        self.recovered.contains(&id)
    }

    /// The operator forces a start without `lost`. From now on, losing an entry is excused only if
    /// no other member has a sound copy of it, or of some entry before it.
    pub fn force_without(&mut self, lost: &[NodeId]) {
        let members: Vec<_> = self.history.members.ids().chain(self.promoted.clone()).collect();
        let kept = self.reached_by(members.iter().copied().filter(|id| !lost.contains(id))).max(1);
        for id in self.ids().filter(|_| self.setup.trace) {
            eprintln!(
                "{:>6} node {id} has {}, and {kept} must be kept",
                self.now_ms,
                self.backup(id)
            );
        }
        (self.overridden, self.force) = (true, Some(Force { members, lost: lost.into() }));
        // A store that is ahead of its damaged log is copied again.
        for id in self.ids().filter(|id| !lost.contains(id)) {
            let last = Stored::after(self.history.entries().take(kept as usize));
            if self.files(id).store().is_some_and(|applied| applied.index > kept) {
                let _ = write_store(&self.nodes[usize::from(id)].disk.memory.disk(), STORE, last);
            }
        }
        self.history.forget_after(kept);
        self.bases.safe_block =
            self.bases.safe_block.min(Stored::after(self.history.entries()).block);
        for id in Vec::from_iter(
            self.history.members.ids().filter(|&id| !lost.contains(&id) && !self.runs(id)),
        ) {
            let disk = self.backup(id);
            let held =
                self.history.entries().map(|it| it.id).filter(|it| disk.copy_of(*it).is_some());
            self.nodes[usize::from(id)].salvageable = held.max().unwrap_or_default();
        }
        // Its hash would show a note to be of a lost block.
        self.nodes.iter_mut().for_each(|node| node.memory = Default::default());
        self.books.cut_to(self.history.entries(), self.now_ms);
        for process in self.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
            process.committed_at_boot = process.committed_at_boot.min(kept);
        }
    }

    /// Gives a node its core.
    pub fn boot(&mut self, id: NodeId, Opened { writer, reader, store: applied }: Opened<u64>) {
        let node = &mut self.nodes[usize::from(id)];
        let (shape, mut entries) = (reader.shape(), Vec::new());
        while let next = entries.len() as u64 + 1
            && next <= shape.last_index
        {
            // The replica needs even those that a store would have applied before they were damaged.
            let damaged = |_| vec![self.history.flushed_entry(shape.id_at(next))];
            entries.extend(reader.entries(next, usize::MAX).unwrap_or_else(damaged));
        }
        self.history.flushed(id, &entries);
        let (term, nonce) = (writer.term(), self.rng.random());
        node.disk.written = Image { term, log: entries.clone(), ..Image::default() };
        node.disk.flushed = entries;
        let run = node.run.as_mut().expect("it runs");
        run.voter.has_unread = run.shared.has_unread();
        let voter = run.voter.clone();
        let boot = Boot {
            nonce,
            term,
            log: shape,
            applied,
            commit_mark: reader.commit_mark(),
            copied: run.shared.is_emptied(),
        };
        // Its replica is in memory, so it applies from the first entry.
        let mut mailbox = Mailbox::new(0);
        mailbox.hear(&Event::Committed(applied));
        let mut core = Core::new(self.setup.consensus.clone(), voter, boot, self.now_ms);
        // Whoever deploys the cluster is there to give the word.
        if self.history.terms_led() == 0 {
            core.vouch(self.history.members.ids().collect());
        }
        node.process = Some(Process {
            least_saved: if self.setup.has_bases { applied } else { 0 },
            pins: Vec::new(),
            headway: Default::default(),
            core,
            writer,
            reader,
            nonce,
            paused_until_ms: 0,
            applier_stalled_until_ms: 0,
            timer_ms: self.now_ms,
            flushing: false,
            announced: applied,
            committed_at_boot: if self.history.last_index() > 1 {
                self.history.last_index()
            } else {
                0
            },
            mailbox,
            applier: Applier::default(),
            herald: Arc::new(Herald::new(0)),
            is_applying: false,
            is_heralding: false,
            is_serving: false,
            replica: Replica::default(),
            station: Box::new(Station::new(id, nonce, self.now_ms, self.setup.fault)),
            checks: Box::default(),
            leading: None,
        });
        self.schedule(self.now_ms, id, Input::Clients);
        self.schedule(self.now_ms, id, Input::Checks(Letter::Tick));
        self.schedule(self.now_ms, id, Input::Timer);
    }

    pub fn crash(&mut self, id: NodeId, how: Crash) {
        let node = &mut self.nodes[usize::from(id)];
        if node.is_on_its_volume() {
            node.owed = node.owed.max(node.disk.acknowledged());
        }
        if let Some(process) = &mut node.process {
            // It may have come any way through the writes that it had begun.
            node.disk
                .memory
                .kill_after(self.rng.random_range(0..=3 * node.disk.unsynced.len() as u32));
            while let Ok(Some(_)) = node.disk.sync_one(&mut process.writer, u64::MAX) {}
        }
        match how {
            Crash::Kill => node.disk.memory.restart(),
            Crash::PowerLoss => node.disk.memory.cut_power(Tearing::Ordered),
            Crash::Tear => node.disk.memory.cut_power(Tearing::Unordered),
        }
        (node.process, node.doom) = (None, None);
        if node.run.take().is_none() {
            return;
        }
        if how != Crash::Kill {
            // The note is never synced.
            node.memory.settled *= self.now_ms % 2;
        }
        node.disk = Disk::idle(node.disk.memory.clone());
        self.recovered.remove(&id);
        // Messages under way may still reach the node's next run.
        self.agenda.retain(|_, (to, input)| *to != id || input.outlasts_a_run());
        if how == Crash::Kill {
            self.ids().for_each(|peer| self.reset_link(peer, id));
        }
    }

    /// Tells `id` that its link to `peer` broke.
    pub fn reset_link(&mut self, id: NodeId, peer: NodeId) {
        let at_ms = self.now_ms + self.weather.delay_ms_max + self.rng.random_range(0..=2);
        self.schedule(at_ms, id, Input::LinkReset(peer));
    }

    /// A copy of what is durable on a node's disk.
    pub fn files(&self, id: NodeId) -> Files {
        Files::of(&self.nodes[usize::from(id)].disk.snapshot())
    }

    pub fn backup(&self, id: NodeId) -> Image {
        self.files(id).image()
    }

    /// Cuts a node's power, if it runs, and swaps its disk.
    pub fn swap_disk(&mut self, id: NodeId, data: &Snapshot) {
        self.crash(id, Crash::PowerLoss);
        let Node { disk, owed, salvageable, .. } = &mut self.nodes[usize::from(id)];
        (*owed, *salvageable) = Default::default();
        disk.memory.restore(DATA.as_ref(), data);
        disk.memory.set_faults(Faults::default());
        *disk = Disk::idle(disk.memory.clone());
    }

    /// The same, for one that holds `image`.
    pub fn restore(&mut self, id: NodeId, image: Image) {
        self.swap_disk(id, &Files::holding(&image, self.setup.segment_bytes).snapshot());
    }

    pub fn pause(&mut self, id: NodeId, for_ms: u64) {
        let until_ms = self.now_ms + for_ms;
        if let Some(process) = self.process(id) {
            process.paused_until_ms = process.paused_until_ms.max(until_ms);
        }
    }

    /// No flush finishes for a while. If `failing`, the node is told.
    pub fn stall_disk(&mut self, id: NodeId, for_ms: u64, failing: bool) {
        let disk = &mut self.nodes[usize::from(id)].disk;
        disk.stalled_until_ms = disk.stalled_until_ms.max(self.now_ms + for_ms);
        if failing {
            self.schedule(
                self.now_ms + for_ms.min(2 * self.setup.block_gap_ms_max),
                id,
                Input::WriteFailed,
            );
        }
    }

    pub fn stall_applier(&mut self, id: NodeId, for_ms: u64) {
        let until_ms = self.now_ms + for_ms;
        if let Some(process) = self.process(id) {
            process.applier_stalled_until_ms = until_ms;
        }
    }

    /// Loses all that `from` sends to `to`, until [`Self::heal`].
    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.network.cuts.insert((from, to));
    }

    pub fn isolate(&mut self, id: NodeId) {
        for peer in self.ids() {
            self.cut(id, peer);
            self.cut(peer, id);
        }
    }

    pub fn heal(&mut self) {
        self.network.cuts.clear();
    }

    /// An operator's command to a running node. `command` is also given the time.
    pub fn command<T>(
        &mut self,
        id: NodeId,
        command: impl FnOnce(&mut Core, u64) -> T,
    ) -> Result<Option<T>, Violation> {
        let now_ms = self.now_ms;
        let silenced = Vec::from_iter(self.ids().filter(|&id| self.nodes[usize::from(id)].removed));
        let awake = self.process(id).filter(|process| process.paused_until_ms <= now_ms);
        let Some(process) = awake else { return Ok(None) };
        process.core.note_silenced(silenced);
        let result = command(&mut process.core, now_ms);
        self.drain(id).map(|()| Some(result))
    }

    pub fn run_for(&mut self, ms: u64) -> Checked {
        self.run_until(ms, |_| false).map(drop)
    }

    /// Returns how long `done` took to hold, or `None` if it did not within `limit_ms`.
    pub fn run_until(
        &mut self,
        limit_ms: u64,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Result<Option<u64>, Violation> {
        let start_ms = self.now_ms;
        while !done(self) {
            let next = self.agenda.first_entry().filter(|it| it.key().0 <= start_ms + limit_ms);
            let Some(((at_ms, _), (id, input))) = next.map(|it| it.remove_entry()) else {
                self.now_ms = start_ms + limit_ms;
                return Ok(None);
            };
            self.now_ms = self.now_ms.max(at_ms);
            match self.process(id).map(|process| process.paused_until_ms) {
                Some(until_ms) if until_ms > at_ms => self.schedule(until_ms, id, input),
                _ => self.handle(id, input)?,
            }
            let node = &self.nodes[usize::from(id)];
            if let Some(how) = node.doom.filter(|_| node.disk.memory.is_dead()) {
                self.restart(id, how);
            }
        }
        Ok(Some(self.now_ms - start_ms))
    }

    /// Requires every running member to recover and announce an entry made from now on, within
    /// `limit_ms`. Returns how long that took.
    pub fn settle(&mut self, limit_ms: u64) -> Result<u64, Violation> {
        let last = |id| match self.is_up(id) {
            true => self.nodes[usize::from(id)].disk.written.log.last().map(|it| it.id),
            false => self.backup(id).log.last().map(|it| it.id),
        };
        let newest = self.ids().filter_map(last).max();
        let settled = |world: &Self, id: NodeId| {
            let node = &world.nodes[usize::from(id)];
            !world.is_starting(id)
                && node.process.as_ref().is_none_or(|process| {
                    let announced = node.disk.written.log[..process.announced as usize].last();
                    let leads = process.core.status().role == Role::Leader;
                    process.is_serving
                        && leads == process.leading.is_some()
                        && announced.map(|entry| entry.id) > newest
                })
        };
        let all_settled = |world: &Self| {
            // A withdrawal may have just ended a term.
            let is_led = world.setup.fault.is_none() || world.leader().is_some();
            is_led && world.history.members.ids().all(|id| settled(world, id))
        };
        let took_ms = self.run_until(limit_ms, all_settled)?;
        self.unsettled = self.history.members.ids().filter(|&id| !settled(self, id)).collect();
        require(took_ms.is_some(), Promise::Live, || {
            let describe =
                |id| format!("\n  node {id}: {}. It has {}", self.describe(id), self.backup(id));
            format!("not settled in {limit_ms} ms{}", self.ids().map(describe).collect::<String>())
        })?;
        Ok(took_ms.unwrap_or(limit_ms))
    }

    pub fn describe(&self, id: NodeId) -> String {
        match (self.status(id), &self.nodes[usize::from(id)].run) {
            (Some(Status { role, term, last, committed, members, waiting, emptied, .. }), _) => {
                let (members, emptied) =
                    (Vec::from_iter(members.ids()), if emptied { ", emptied" } else { "" });
                format!(
                    "{role:?} in term {term} of {members:?}, at {last:?}, committed {committed}, waiting for {waiting:?}{emptied}"
                )
            }
            (None, Some(Run { shared, .. })) => {
                format!(
                    "{:?}: {}",
                    shared.phase(),
                    shared.waiting().map_or(String::new(), |it| it.to_string())
                )
            }
            (None, None) => "stopped".into(),
        }
    }

    pub fn process(&mut self, id: NodeId) -> Option<&mut Process> {
        self.nodes[usize::from(id)].process.as_mut()
    }

    pub fn schedule(&mut self, at_ms: u64, id: NodeId, input: Input) {
        if self.runs(id) || input.outlasts_a_run() {
            self.scheduled += 1;
            self.agenda.insert((at_ms, self.scheduled), (id, input));
        }
    }
}
