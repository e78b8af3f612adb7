//! Draws a cluster and a storm of faults from a seed, then requires the cluster to come back.
//!
//! A storm is one of two kinds.
//!
//! - **Bounded:** at most a minority of nodes is at fault at once, and a restarted node is at fault
//!   until it reports itself recovered. Dead nodes stay dead at the end, and the rest must go on.
//! - **Unbounded:** anything goes, up to the loss of all power, except that at most a minority of
//!   disks is old or empty at once. Any number may be damaged. Every node is started at the end,
//!   and the cluster may stay stopped only for an entry that is on no disk.
//!
//! A storm may instead end in a *forced start*: all power is cut, some members never return, and the
//! operator names them at once, while the others are still starting one by one.
//!
//! In a third of them the cluster starts smaller, and grows to nine before or during the storm. In
//! half of them the clients send more than the leader can take.

mod bases;
mod loss;
mod snapshots;
mod upgrades;
mod volumes;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use alloy_primitives::B256;
use forewarn_consensus::Origin;
use forewarn_disk::simulated::Snapshot;
use forewarn_types::NodeId;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

pub use self::bases::{run_left_behind, run_with_crashes};
pub use self::loss::run_with_loss;
pub use self::snapshots::run_with_snapshots;
pub use self::upgrades::run_with_upgrade;
pub use self::volumes::run_on_bad_volumes;
use crate::bases::Bases;
use crate::checkers::{Checked, Promise, Violation, require};
use crate::disk::{Files, Image};
use crate::network::Weather;
use crate::node::Note;
use crate::payments::Load;
use crate::world::{Crash, Setup, World};

const STORM_MS: u64 = 12_000;
/// Pauses, stalls and stragglers end within this long.
const OUTAGE_MS_MAX: u64 = 2_500;
const SETTLE_MS_MAX: u64 = 5_000;
/// An overloaded leader may prepare only twenty transactions a second, and have hundreds waiting.
const DRAIN_MS_MAX: u64 = 120_000;
/// Machines that are spared all faults until they are needed, since an id is never used twice.
const RESERVE: NodeId = 3;

/// What a run went through, to show that the checkers had something to check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub faults: u64,
    pub old_disks: u64,
    pub repaired_logs: u64,
    pub harms: u64,
    pub bases: Bases,
    pub was_forced: bool,
    /// It ended in a wait for a damaged entry that has no sound copy.
    pub stayed_stopped: bool,
    /// Committed blocks that a forced start gave up, and their transactions.
    pub given_up: u64,
    pub transactions_given_up: u64,
    /// Lost nodes that returned with such a block: those that stopped, and those that let it go.
    pub alarms: u64,
    pub rejoined: u64,
    /// It ended in a wait for a majority of disks that only the other nodes' notes showed to be old.
    pub knew_snapshots: bool,
    /// An upgrade was, before the faults ended.
    pub was_finalized: bool,
    pub terms_led: u64,
    pub member_changes: u64,
    pub committed: u64,
    pub transactions: u64,
    pub withdrawals: u64,
    pub refusals: u64,
    pub overloads: u64,
    pub duplicates: u64,
    pub run_ahead: u64,
    pub settle_ms: u64,
    pub head: B256,
}

#[derive(Clone, Copy, Debug)]
enum Act {
    Start,
    StartAll,
    Heal,
    Backup,
    Transfer,
    ChangeMembers,
    ResetLink,
    Crash,
    Restart,
    OldDisk,
    Pause,
    StallDisk,
    Isolate,
    Split,
    Defect,
    PowerCut,
    Damage,
    Rot,
    Relapse,
}

/// Each seed scales these weights, often to nothing, so that rare mixtures get whole runs.
const ACTS: [(Act, u32); 19] = [
    (Act::Start, 8),
    (Act::StartAll, 3),
    (Act::Heal, 3),
    (Act::Backup, 2),
    (Act::Transfer, 1),
    (Act::ChangeMembers, 2),
    (Act::ResetLink, 1),
    (Act::Crash, 3),
    (Act::Restart, 3),
    (Act::OldDisk, 5),
    (Act::Pause, 2),
    (Act::StallDisk, 2),
    (Act::Isolate, 3),
    (Act::Split, 3),
    (Act::Defect, 2),
    (Act::PowerCut, 1),
    (Act::Damage, 3),
    (Act::Rot, 1),
    (Act::Relapse, 1),
];

struct Storm {
    world: World,
    bounded: bool,
    minority: usize,
    /// The cluster grows to this, and then moves between it and one more.
    size: usize,
    /// Those below this are in use.
    machines: NodeId,
    /// Nodes whose disk went back, until they have recovered.
    old: BTreeSet<NodeId>,
    cut_off: BTreeSet<NodeId>,
    out_until_ms: BTreeMap<NodeId, u64>,
    /// The members, and nodes that may have become members.
    invited: BTreeSet<NodeId>,
    backups: Vec<Vec<Snapshot>>,
    /// Each node's note at the time of each backup.
    notes: Vec<Vec<Note>>,
    report: Report,
}

/// Runs one seed. `adjust` may change the drawn set-up, to plant a bug or turn tracing on.
pub fn run(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, adjust);
    storm.rage()?;
    storm.calm_down()?;
    Ok(storm.report())
}

/// The same storm, with a forced start at its end.
pub fn run_forced(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, adjust);
    storm.rage()?;
    storm.force(0, |_, _| {})
}

impl Storm {
    fn draw(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Self {
        let mut setup = Setup::nine(seed);
        let pick = |options: u64, salt: u64| {
            (seed ^ salt).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_right(32) % options
        };
        setup.members = [9, 9, 5, 5, 4][pick(5, 1 << 40) as usize];
        let mut size = setup.members;
        if pick(3, 4 << 40) == 0 {
            (setup.members, size) = ([4, 4, 5, 7][pick(4, 7 << 40) as usize], 9);
        }
        setup.spares = size + 2 + RESERVE - setup.members;
        setup.block_gap_ms_max = [10, 40, 400][pick(3, 2 << 40) as usize];
        if pick(2, 3 << 40) == 0 {
            (setup.consensus.window_bytes, setup.consensus.message_bytes) = (8_000, 1_000);
            (setup.consensus.lag_entries_max, setup.consensus.apply_stall_ms) = (8, 500);
        }
        let minority = usize::from(setup.members - 1) / 2;
        // Turns shorter than a round trip make rival candidates common.
        setup.consensus.turn_ms = [1, setup.consensus.turn_ms][pick(2, 6 << 40) as usize];
        // Safety must not rest on a deposed leader's clock.
        setup.consensus.quorum_ms *= 1 + 2 * pick(2, 5 << 40);
        if pick(2, 8 << 40) == 0 {
            setup.load =
                Load { burst_max: 12, capacity_assumed: 6_400, tasks_max: 4, ..setup.load };
        }
        setup.load.slowness = [0.0, 0.1, 0.5][pick(3, 9 << 40) as usize];
        setup.copy_ms_max = [0, 1_500][pick(2, 10 << 40) as usize];
        setup.segment_bytes = [u64::MAX, 64_000, 8_000][pick(3, 11 << 40) as usize];
        adjust(&mut setup);

        let mut world = World::new(setup);
        let rng = &mut world.rng;
        let mut choose = |options: &[u64]| *options.choose(rng).expect("there are options");
        world.weather = Weather {
            delay_ms_max: choose(&[1, 5, 40]),
            flush_ms_max: choose(&[2, 10, 80]),
            loss: choose(&[0, 0, 1, 10]) as f64 / 100.0,
            straggle: choose(&[0, 0, 1, 5]) as f64 / 100.0,
        };
        Self {
            bounded: choose(&[0, 1]) == 1,
            minority,
            size: size.into(),
            machines: size + 2,
            old: BTreeSet::new(),
            cut_off: BTreeSet::new(),
            out_until_ms: BTreeMap::new(),
            invited: world.history.members.ids().collect(),
            backups: world.nodes.iter().map(|node| vec![node.disk.snapshot()]).collect(),
            notes: world.ids().map(|_| vec![Note::default()]).collect(),
            report: Report::default(),
            world,
        }
    }

    fn rage(&mut self) -> Checked {
        self.world.ids().for_each(|id| self.world.start(id));
        let grows = usize::from(self.world.setup.members) < self.size;
        let grows_first = grows && self.world.rng.random_bool(0.5);
        // Until the first start is over, every node is at fault.
        if self.bounded || grows_first {
            let weather = std::mem::replace(&mut self.world.weather, Weather::CALM);
            self.world.settle(SETTLE_MS_MAX)?;
            for id in (self.world.setup.members..self.size as NodeId).filter(|_| grows_first) {
                self.act(Act::Backup)?;
                self.invited.insert(id);
                let leader = self.world.leader().expect("it has settled");
                self.world
                    .command(leader, |core, now_ms| core.add_member(now_ms, World::member(id)))?;
                self.world.run_until(SETTLE_MS_MAX, |world| world.history.members.contains(id))?;
                self.world.settle(SETTLE_MS_MAX)?;
            }
            self.world.weather = weather;
        }
        // Now, because later on other disks are old, and leave these no room.
        if grows_first && self.world.rng.random_bool(0.5) {
            self.act(Act::Relapse)?;
        }
        let rng = &mut self.world.rng;
        let acts = ACTS.map(|(act, weight)| match act {
            Act::Start | Act::Heal => (act, weight * rng.random_range(1..4)),
            Act::ChangeMembers if grows => (act, 4 * weight),
            _ => (act, weight * rng.random_range(0..3)),
        });
        let gap_ms_max = 30 << rng.random_range(0..5);
        while self.world.now_ms < STORM_MS {
            // Faults cluster around the moments that a node recovers or a term begins.
            let gap_ms = self.world.rng.random_range(0..gap_ms_max);
            let mark = |world: &World| (world.recovered.len(), world.history.terms_led());
            let (before, eager) = (mark(&self.world), self.world.rng.random_bool(0.5));
            self.world.run_until(gap_ms, |world| eager && mark(world) != before)?;
            self.invited.retain(|&id| !self.world.nodes[usize::from(id)].removed);
            self.old.retain(|id| !self.world.is_recovered(*id));
            let (act, _) = acts.choose_weighted(&mut self.world.rng, |it| it.1).expect("weights");
            self.act(*act)?;
        }
        Ok(())
    }

    fn calm_down(&mut self) -> Checked {
        self.world.heal();
        self.world.weather = Weather::CALM;
        if !self.bounded {
            self.world.ids().for_each(|id| self.world.start(id));
        }
        match self.world.settle(OUTAGE_MS_MAX + SETTLE_MS_MAX) {
            Err(Violation { promise: Promise::Live, .. })
                if !self.bounded && self.world.lacks_a_last_copy() =>
            {
                self.report.stayed_stopped = true;
            }
            settled => {
                self.report.settle_ms = settled?;
                self.world.ids().for_each(|id| self.world.start(id));
                self.world.settle(OUTAGE_MS_MAX + SETTLE_MS_MAX)?;
                self.world.drain_payments(DRAIN_MS_MAX)?;
            }
        }
        Ok(())
    }

    /// Ends the storm with every node running and the clients at work, unless the cluster must stay stopped.
    fn pass(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Self, Violation> {
        let mut storm = Storm::draw(seed, adjust);
        storm.rage()?;
        storm.bounded = false;
        let load = storm.world.setup.load;
        storm.calm_down()?;
        storm.world.setup.load = load;
        Ok(storm)
    }

    /// A bare majority goes on alone until it has applied a transaction, and then all power is cut. Returns it, and the rest.
    fn go_on_alone(&mut self) -> Result<(Vec<NodeId>, Vec<NodeId>), Violation> {
        let leader = self.world.leader().expect("it has settled");
        let mut side = Vec::from_iter(self.world.history.members.ids().filter(|id| *id != leader));
        side.shuffle(&mut self.world.rng);
        let rest = side.split_off(self.world.history.members.majority() - 1);
        side.push(leader);
        self.split(&side, false);
        let world = &mut self.world;
        let target = world.committed() + world.rng.random_range(1..20);
        let paid = world.books.transactions();
        world.run_until(SETTLE_MS_MAX, |world| {
            world.committed() >= target && world.books.transactions() > paid
        })?;
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        world.heal();
        world.run_for(2 * OUTAGE_MS_MAX).map(|()| (side, rest))
    }

    /// `before_start` is called for each node that returns, and may keep it at fault for up to `fault_ms`.
    fn force(
        mut self,
        fault_ms: u64,
        before_start: fn(&mut World, NodeId),
    ) -> Result<Report, Violation> {
        let world = &mut self.world;
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        world.heal();
        // Nothing that was sent before the power went is still on its way.
        world.run_for(2 * OUTAGE_MS_MAX)?;
        world.weather = Weather::CALM;
        let mut lost: Vec<_> = world.history.members.ids().collect();
        lost.shuffle(&mut world.rng);
        // No more than leave a majority, even of a list that is one change off.
        let mut late = lost.split_off(world.rng.random_range(0..=(lost.len() - 2) / 2));
        late.extend(world.ids().filter(|&id| !world.history.members.contains(id)));
        lost.extend(world.ids().filter(|&id| world.nodes[usize::from(id)].removed));
        // With no copy of even the first entry, or of any state, there is no cluster to start. That is settled before
        // any node runs, so that one which throws its log away earns no excuse.
        let first = world.history.entries().next().expect("set-up made it").id;
        let is_bare = |id| lost.contains(&id) || world.backup(id).copy_of(first).is_none();
        let lacks_state = |id| lost.contains(&id) || world.files(id).store().is_none();
        let members = &world.history.members;
        let is_hopeless = members.ids().all(is_bare) || members.ids().all(lacks_state);
        let kept = Vec::from_iter(members.ids().filter(|id| !lost.contains(id)));
        world.force_without(&lost);
        let is_hopeless = is_hopeless || world.setup.has_bases && !world.can_open_a_store(&kept);
        for id in late {
            before_start(world, id);
            world.start(id);
            let gap_ms = [0, 100, 2 * world.setup.consensus.forced_patience_ms];
            let gap_ms = *gap_ms.choose(&mut world.rng).expect("there are options");
            world.run_for(if world.leader().is_none() { gap_ms } else { 0 })?;
        }
        // The operator's choice between rivals counts against the one limit.
        let deadline_ms =
            world.now_ms + fault_ms + world.setup.consensus.forced_patience_ms + SETTLE_MS_MAX;
        world.choose_sides(deadline_ms - world.now_ms)?;
        let settled = world.settle(deadline_ms.saturating_sub(world.now_ms));
        match settled {
            Err(Violation { promise: Promise::Live, .. }) if is_hopeless => {
                self.report.stayed_stopped = true
            }
            settled => self.report.settle_ms = settled?,
        }
        let alarm = world.history.members.ids().find_map(|id| world.alarm(id));
        require(alarm.is_none(), Promise::NeverLost, || format!("{alarm:?}"))?;
        Ok(self.report())
    }

    fn report(&self) -> Report {
        let World { history, books, .. } = &self.world;
        Report {
            bases: self.world.bases,
            repaired_logs: self.world.repaired,
            terms_led: history.terms_led() as u64,
            member_changes: self.world.changes_reported,
            committed: history.last_index(),
            transactions: books.transactions() as u64,
            withdrawals: books.withdrawals,
            refusals: books.refusals,
            overloads: books.overloads,
            duplicates: books.duplicates,
            run_ahead: books.run_ahead,
            head: books.head_hash(),
            ..self.report
        }
    }

    fn act(&mut self, act: Act) -> Checked {
        let (any, leader) = (self.any(), self.world.leader());
        let id = leader.filter(|_| self.world.rng.random_bool(0.3)).unwrap_or(any);
        let outage_ms = self.world.rng.random_range(0..OUTAGE_MS_MAX);
        let coin = self.world.rng.random_bool(0.5);
        let how = if coin { Crash::Kill } else { Crash::PowerLoss };
        if self.world.setup.trace {
            eprintln!("{:>6} {act:?} {id}, if allowed", self.world.now_ms);
        }
        match act {
            Act::Start => self.world.start(any),
            Act::StartAll => self.world.ids().for_each(|id| self.world.start(id)),
            Act::Heal => {
                self.world.heal();
                self.cut_off.clear();
            }
            Act::Backup => {
                for (id, node) in self.world.nodes.iter().enumerate() {
                    self.backups[id].push(node.disk.snapshot());
                    self.notes[id].push(node.note.clone());
                }
            }
            Act::Transfer => {
                let to = coin.then_some(any);
                self.world.command(id, |core, now_ms| core.transfer_leadership(now_ms, to))?;
            }
            Act::ChangeMembers => self.change_members(leader.unwrap_or(id), any)?,
            Act::ResetLink => self.world.reset_link(any, id),
            Act::Split | Act::Defect | Act::PowerCut | Act::Rot | Act::Relapse if self.bounded => {}
            Act::Rot => {
                self.world.ids().for_each(|id| self.fail(Act::Damage, id, how, 0, false));
                self.world.ids().filter(|_| coin).for_each(|id| self.world.start(id));
            }
            Act::Relapse => self.relapse(outage_ms)?,
            Act::Defect => self.defect(outage_ms)?,
            Act::Split => {
                let side: Vec<_> = self.world.ids().filter(|_| self.world.rng.random()).collect();
                self.split(&side, coin);
            }
            Act::PowerCut => {
                self.report.faults += 1;
                self.world.ids().for_each(|id| self.world.crash(id, Crash::PowerLoss));
                self.world.ids().filter(|_| coin).for_each(|id| self.world.start(id));
            }
            _ if self.bounded && !self.may_fail(id) => {}
            fault => self.fail(fault, id, how, outage_ms, coin),
        }
        Ok(())
    }

    fn fail(&mut self, fault: Act, id: NodeId, how: Crash, outage_ms: u64, coin: bool) {
        self.report.faults += 1;
        match fault {
            Act::Pause => self.world.pause(id, outage_ms),
            Act::StallDisk if outage_ms.is_multiple_of(3) => {
                self.world.stall_applier(id, outage_ms)
            }
            Act::StallDisk => self.world.stall_disk(id, outage_ms, coin),
            Act::Isolate => {
                self.cut_off.insert(id);
                let (mute, deaf) =
                    [(true, true), (true, false), (false, true)][outage_ms as usize % 3];
                for peer in self.world.ids() {
                    self.world.network.cuts.extend(mute.then_some((id, peer)));
                    self.world.network.cuts.extend(deaf.then_some((peer, id)));
                }
            }
            Act::OldDisk => {
                let data = self.old_data(id);
                self.roll_back(id, data);
            }
            Act::Damage => {
                // Half the time near the end, where the copies are fewest.
                let last = self.world.files(id).records().last().map_or(0, |it| it.entry.id.index);
                let back = self.world.rng.random_range(0..=if coin { 8 } else { last });
                self.world.damage(id, last.saturating_sub(back));
            }
            _ => self.world.crash(id, how),
        }
        match fault {
            Act::Pause | Act::StallDisk => {
                let until_ms = self.out_until_ms.entry(id).or_default();
                *until_ms = (self.world.now_ms + outage_ms).max(*until_ms);
            }
            Act::Restart | Act::OldDisk => self.world.start(id),
            Act::Damage if outage_ms % 2 == 1 => self.world.start(id),
            _ => {}
        }
    }

    /// Only cuts the power, if a minority of the disks is old already.
    fn roll_back(&mut self, id: NodeId, data: Snapshot) {
        let old_max = (self.world.history.members.0.len().min(self.size) - 1) / 2;
        if !self.old.contains(&id) && self.old.len() >= old_max {
            return self.world.crash(id, Crash::PowerLoss);
        }
        self.report.old_disks += 1;
        self.old.insert(id);
        if self.world.setup.shows_copies {
            self.world.nodes[usize::from(id)].origin = Origin::Copy;
        }
        if self.world.setup.takes_snapshots {
            let image = Files::of(&data).image();
            let fits = |note: &&Note| image.copy_of(note.remembered).is_some();
            let note = self.notes[usize::from(id)].iter().rfind(fits);
            self.world.nodes[usize::from(id)].note = note.cloned().unwrap_or_default();
        }
        self.world.swap_disk(id, &data);
    }

    /// The members of some earlier time are cut off from the rest, and restarted. As many as may
    /// get their disks of that time, those with the best logs first.
    fn relapse(&mut self, for_ms: u64) -> Checked {
        // Half the time the first after the start, when the members were fewest.
        let (rng, times) = (&mut self.world.rng, self.backups[0].len());
        let time = if rng.random() { 1.min(times - 1) } else { rng.random_range(0..times) };
        let mut members: Vec<_> =
            Files::of(&self.backups[0][time]).image().shape().voters().ids().collect();
        members.sort_by_key(|&id| Reverse(self.world.backup(id).shape().last()));
        self.split(&members, false);
        for id in members {
            self.roll_back(id, self.backups[usize::from(id)][time].clone());
            self.world.start(id);
        }
        self.world.run_for(for_ms / 2)
    }

    fn old_data(&mut self, id: NodeId) -> Snapshot {
        let (world, backups) = (&mut self.world, &self.backups[usize::from(id)]);
        match world.rng.random_range(0..4) {
            0 => Snapshot::default(),
            1 => {
                let mut image = world.backup(id);
                for entry in image.log.iter_mut().filter(|it| it.payload == Image::BEFORE_BASE) {
                    *entry = world.history.flushed_entry(entry.id);
                }
                image.cut_after(world.rng.random_range(0..=image.log.len() as u64));
                Files::holding(&image, world.setup.segment_bytes).snapshot()
            }
            2 => backups[backups.len() - 1].clone(),
            _ => backups[world.rng.random_range(0..backups.len())].clone(),
        }
    }

    /// Cuts `side` off from the rest.
    fn split(&mut self, side: &[NodeId], one_way: bool) {
        self.report.faults += 1;
        self.world.heal();
        for outsider in self.world.ids().filter(|id| !side.contains(id)) {
            for &insider in side {
                self.world.cut(insider, outsider);
                self.world.network.cuts.extend((!one_way).then_some((outsider, insider)));
            }
        }
    }

    /// Strands the leader one short of a majority. A node from the other side, where a successor
    /// may have been elected, then joins it with an old disk. Independent faults hardly ever do
    /// this.
    fn defect(&mut self, after_ms: u64) -> Checked {
        let Some(leader) = self.world.leader() else { return Ok(()) };
        let mut members: Vec<_> =
            self.world.history.members.ids().filter(|id| *id != leader).collect();
        members.shuffle(&mut self.world.rng);
        members.insert(0, leader);
        let majority = self.world.history.members.majority();
        self.split(&members[..majority - 1], false);
        self.world.run_for(after_ms / 2)?;
        self.fail(Act::OldDisk, members[majority - 1], Crash::PowerLoss, 0, false);
        self.split(&members[..majority], false);
        self.world.run_for(after_ms / 8)
    }

    /// No change makes the cluster tolerate fewer faults than the storm allows itself.
    fn change_members(&mut self, leader: NodeId, id: NodeId) -> Checked {
        let Some(status) = self.world.status(leader) else { return Ok(()) };
        if status.members.0.len() > self.size {
            self.world.command(leader, |core, now_ms| core.remove_member(now_ms, id))?;
        } else if !self.bounded || self.at_fault().len() < self.minority {
            let is_unused = |id: &NodeId| {
                let mut rosters = self.world.history.rosters().chain([&status.members]);
                !rosters.any(|members| members.contains(*id))
            };
            let mut spares = self.world.ids().skip(id.into()).chain(0..id);
            let in_use = |id: &NodeId| *id < self.machines;
            let spare = spares.clone().filter(in_use).find(is_unused);
            let Some(spare) = spare.or_else(|| spares.find(is_unused)) else { return Ok(()) };
            self.machines = self.machines.max(spare + 1);
            self.invited.insert(spare);
            self.world
                .command(leader, |core, now_ms| core.add_member(now_ms, World::member(spare)))?;
        }
        Ok(())
    }

    fn may_fail(&self, id: NodeId) -> bool {
        let at_fault = self.at_fault();
        at_fault.contains(&id) || at_fault.len() < self.minority
    }

    fn at_fault(&self) -> Vec<NodeId> {
        let is_out =
            |id: &NodeId| self.out_until_ms.get(id).is_some_and(|ms| *ms >= self.world.now_ms);
        let is_well =
            |id: &NodeId| self.world.is_recovered(*id) && !self.cut_off.contains(id) && !is_out(id);
        self.invited.iter().filter(|id| !is_well(id)).copied().collect()
    }

    fn any(&mut self) -> NodeId {
        self.world.rng.random_range(0..self.machines)
    }
}
