//! Storms of every fault that a volume can have, on a small cluster, where they overlap most.
//!
//! Any number of devices may be full, read-only or failing for a while, and any process may die between
//! two calls. What else happens depends on the seed.
//!
//! - **Tolerated:** at most a minority of the disks is harmed at once, in any way. The cluster must come back.
//! - **Beyond:** any number is harmed, but only in ways that leave a sign. The cluster may stop, but must lose
//!   nothing. A forced start must then keep every entry up to the first of which no member has a sound copy.
//!
//! In the end every log must pass its check.

use std::collections::BTreeSet;

use forewarn_disk::simulated::Faults;
use forewarn_types::NodeId;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::{Act, OUTAGE_MS_MAX, Report, SETTLE_MS_MAX, Storm};
use crate::checkers::{Checked, Promise, Violation, require};
use crate::damage::Harm;
use crate::network::Weather;
use crate::payments::Load;
use crate::world::{Crash, Setup};

const ROUNDS_MAX: u32 = 5;
/// Longer than a start waits for a fault to pass.
const FAULT_MS_MAX: u64 = 2 * forewarn_recovery::PATIENCE_MS;

struct Volumes {
    storm: Storm,
    is_beyond: bool,
    /// Each seed leaves some kinds out.
    harms: Vec<Harm>,
    /// Until they have recovered, and repaired their logs.
    harmed: BTreeSet<NodeId>,
    /// The faults have left a copy of every committed entry up to this one.
    spared: u64,
}

pub fn run_on_bad_volumes(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, |setup| {
        (setup.members, setup.spares) = (setup.members.min(5), 0);
        // Without records, the other signs must do.
        (setup.load, setup.keeps_records) = (Load::LIGHT, seed % 8 < 6);
        setup.block_gap_ms_max = setup.block_gap_ms_max.clamp(40, 100);
        setup.segment_bytes /= 16;
        setup.flush_share *= (seed % 3).pow(2) as f64 / 4.0;
        adjust(setup);
    });
    (storm.machines, storm.bounded) = (storm.world.setup.members, false);
    let (is_beyond, rng) = (seed % 2 == 1, &mut storm.world.rng);
    let is_drawn = |it: &Harm| (it.leaves_a_sign() || !is_beyond) && rng.random_ratio(1, 3);
    let harms = Harm::ALL.into_iter().filter(is_drawn).chain([Harm::FlipInRecord]).collect();
    Volumes { storm, is_beyond, harms, harmed: BTreeSet::new(), spared: u64::MAX }.run()
}

impl Volumes {
    fn run(mut self) -> Result<Report, Violation> {
        let world = &mut self.storm.world;
        let weather = std::mem::replace(&mut world.weather, Weather::CALM);
        world.ids().for_each(|id| world.start(id));
        world.settle(SETTLE_MS_MAX)?;
        world.weather = weather;
        for _ in 0..world.rng.random_range(1..=ROUNDS_MAX) {
            if self.storm.world.setup.has_bases {
                self.storm.world.run_for(OUTAGE_MS_MAX)?;
            }
            self.round()?;
            if self.is_beyond && self.storm.world.rng.random_ratio(1, 3) {
                return self.force();
            }
            self.struggle()?;
        }
        if self.storm.world.rng.random_ratio(3, 4) && self.comes_back()? {
            return self.storm.world.scrub(SETTLE_MS_MAX).map(|()| self.storm.report());
        }
        self.force()
    }

    /// The operator does not wait for the devices.
    fn force(mut self) -> Result<Report, Violation> {
        self.check_copies()?;
        self.storm.report.was_forced = true;
        self.storm.force(FAULT_MS_MAX, |world, id| {
            let for_ms = world.rng.random_range(0..FAULT_MS_MAX);
            // Above all on those that have a log to repair.
            if world.rng.random_ratio(1, 4) || !world.backup(id).is_whole() {
                let faults = draw_faults(&mut world.rng);
                world.fail_device(id, faults, for_ms);
            }
            world.heal_sectors_after(id, for_ms);
        })
    }

    /// Makes the logs differ, and strikes some nodes.
    fn round(&mut self) -> Checked {
        let (mut struck, holders) = self.divide()?;
        self.check_copies()?;
        let world = &mut self.storm.world;
        self.harmed.retain(|&id| !world.is_sound(id));
        if world.rng.random_ratio(2, 3) {
            world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        }
        world.heal();
        let any = world.rng.random_range(1..=struck.len());
        struck.truncate(if world.rng.random_ratio(2, 3) { holders } else { any });
        match world.rng.random_range(0..3) {
            0 if !self.is_beyond && self.harmed.is_empty() => {
                // One mistake that the hosts share.
                let late_ms = world.rng.random_range(0..OUTAGE_MS_MAX);
                struck.iter().for_each(|&id| world.mount_late(id, late_ms));
                self.harmed.extend(&struck);
                self.storm.report.harms += struck.len() as u64;
            }
            // Only one is left with any copy.
            0 if self.is_beyond => {
                let harm = *self.harms.choose(&mut world.rng).expect("there are options");
                struck[1..].iter().for_each(|&id| self.harm(id, Harm::LoseLog));
                self.harm(struck[0], harm);
            }
            // A deposed leader gets its old files back, and has newer ones beside them.
            2 if !self.is_beyond
                && let Some(id) = world.ids().find(|&id| {
                    self.storm.backups[usize::from(id)].iter().any(|it| world.has_dead_end(it))
                }) =>
            {
                self.harm(id, Harm::OldSegments);
                self.strike(struck[0]);
            }
            // The same befalls each.
            1 => {
                let seed = world.rng.random();
                for id in struck {
                    self.storm.world.rng = SmallRng::seed_from_u64(seed);
                    self.strike(id);
                }
            }
            _ => struck.into_iter().for_each(|id| self.strike(id)),
        }
        let world = &self.storm.world;
        if let held = world.held_by(world.ids())
            && held < world.committed()
        {
            self.spared = self.spared.min(held);
        }
        Ok(())
    }

    /// Lets the cluster deal with that, among lesser faults.
    fn struggle(&mut self) -> Checked {
        for _ in 0..self.storm.world.rng.random_range(0..12) {
            use Act::*;
            let acts =
                [StartAll, StartAll, StartAll, Start, Heal, Restart, Pause, Isolate, PowerCut];
            let act = *acts.choose(&mut self.storm.world.rng).expect("there are options");
            self.storm.act(act)?;
            let gap_ms = self.storm.world.rng.random_range(0..600);
            self.storm.world.run_for(gap_ms)?;
        }
        Ok(())
    }

    fn check_copies(&self) -> Checked {
        let world = &self.storm.world;
        let held = world.held_by(world.ids());
        require(held >= self.spared.min(world.committed()), Promise::LastCopy, || {
            format!("the faults left a copy of entry {}, and the nodes have not", held + 1)
        })
    }

    /// Cuts the leader off with some others, so that only they have the last entries, which may or may not
    /// commit. Returns all nodes, those first, and how many those are.
    fn divide(&mut self) -> Result<(Vec<NodeId>, usize), Violation> {
        let world = &mut self.storm.world;
        let mut ids = Vec::from_iter(world.ids());
        ids.shuffle(&mut world.rng);
        ids.sort_by_key(|&id| Some(id) != world.leader());
        let (any, ms) = (world.rng.random_range(1..=ids.len()), world.rng.random_range(0..1_500));
        let majority = ids.len() / 2 + 1;
        let count = [if self.is_beyond { majority } else { 1 }, any, majority]
            [world.rng.random_range(0..3)];
        self.storm.split(&ids[..count], false);
        self.storm.world.run_for(ms)?;
        self.storm.act(Act::Backup).map(|()| (ids, count))
    }

    fn harm(&mut self, id: NodeId, harm: Harm) {
        let Storm { world, backups, report, .. } = &mut self.storm;
        // Some disk must be left to show that the cluster has run, and to give the others a store.
        let is_left = |it: NodeId| it != id && world.files(it).has_run();
        let is_allowed = match self.is_beyond {
            true => !harm.takes_much() || world.ids().any(is_left),
            false => {
                self.harmed.iter().filter(|it| **it != id).count() < (world.nodes.len() - 1) / 2
            }
        };
        if is_allowed {
            report.harms += 1;
            self.harmed.insert(id);
            world.harm(id, harm, &backups[usize::from(id)]);
        }
    }

    fn strike(&mut self, id: NodeId) {
        for _ in 0..self.storm.world.rng.random_range(0..4) {
            let harm = *self.harms.choose(&mut self.storm.world.rng).expect("there are options");
            self.harm(id, harm);
        }
        let Storm { world, report, .. } = &mut self.storm;
        let rng = &mut world.rng;
        let (faults, for_ms) = (draw_faults(rng), rng.random_range(0..FAULT_MS_MAX));
        let (changes, how) =
            (rng.random_range(0..60), [Crash::Kill, Crash::PowerLoss][rng.random_range(0..2)]);
        if world.rng.random_ratio(1, 3) {
            world.fail_device(id, faults, for_ms);
        }
        if world.rng.random_ratio(1, 3) {
            world.doom(id, changes, how);
        }
        report.faults += 1;
    }

    /// False if it stays stopped, and may.
    fn comes_back(&mut self) -> Result<bool, Violation> {
        let world = &mut self.storm.world;
        world.heal();
        world.weather = Weather::CALM;
        world.ids().for_each(|id| world.start(id));
        match world.settle(FAULT_MS_MAX + OUTAGE_MS_MAX + SETTLE_MS_MAX) {
            Err(Violation { promise: Promise::Live, .. })
                if self.is_beyond && 2 * self.harmed.len() >= world.nodes.len()
                    || world.lacks_a_last_copy() =>
            {
                Ok(false)
            }
            settled => settled.map(|ms| self.storm.report.settle_ms = ms).map(|()| true),
        }
    }
}

fn draw_faults(rng: &mut impl RngExt) -> Faults {
    let kind = rng.random_range(0..6);
    Faults {
        room_bytes: [0, 100, rng.random_range(0..3_000)].get(kind).copied(),
        is_read_only: kind == 3,
        fails_reads: kind == 4,
        fails_syncs: kind == 5,
    }
}
