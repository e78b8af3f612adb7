//! An ending in which a majority of the machines goes back to snapshots, notes and all.

use forewarn_consensus::Wait;
use forewarn_disk::simulated::Snapshot;
use forewarn_types::NodeId;

use super::{DRAIN_MS_MAX, Report, SETTLE_MS_MAX, Storm};
use crate::checkers::{Checked, Promise, Violation, require};
use crate::node::{Node, Note};
use crate::world::{Setup, World};

/// The old disks of this storm are snapshots. After it, the holders of the last entries all go back to
/// before the rest last heard from them. The cluster must wait until only a minority is old.
pub fn run_with_snapshots(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::pass(seed, |setup| {
        (setup.remembers, setup.takes_snapshots) = (true, true);
        adjust(setup);
    })?;
    if !storm.report.stayed_stopped {
        storm.go_back()?;
    }
    Ok(storm.report())
}

impl Storm {
    fn go_back(&mut self) -> Checked {
        let world = &mut self.world;
        let machine = |node: &Node| (node.disk.snapshot(), node.note.clone());
        let snapshots = Vec::from_iter(world.nodes.iter().map(machine));
        let members = world.history.members.clone();
        let has_noted = world.run_until(DRAIN_MS_MAX, |world| {
            let mut ids = members.ids().map(usize::from);
            ids.all(|id| world.nodes[id].note.remembered > snapshots[id].1.remembered)
        })?;
        require(has_noted.is_some(), Promise::Live, || "a note stands still".into())?;

        let (holders, _) = self.go_on_alone()?;
        let world = &mut self.world;
        let excess = &holders[(members.0.len() - 1) / 2..];
        let true_ones =
            Vec::from_iter(excess.iter().map(|&id| (id, machine(&world.nodes[usize::from(id)]))));
        let put = |world: &mut World, id: NodeId, (disk, note): (Snapshot, Note)| {
            world.swap_disk(id, &disk);
            world.nodes[usize::from(id)].note = note;
        };
        holders.iter().for_each(|&id| put(world, id, snapshots[usize::from(id)].clone()));
        world.ids().for_each(|id| world.start(id));
        world.run_for(SETTLE_MS_MAX)?;
        let mut waits = members.ids().filter_map(|id| world.status(id)?.waiting);
        self.report.knew_snapshots = waits.any(|wait| matches!(wait, Wait::EmptyDisks(_)));

        for (id, machine) in true_ones {
            put(world, id, machine);
            world.start(id);
        }
        world.settle(SETTLE_MS_MAX).map(drop)
    }
}
