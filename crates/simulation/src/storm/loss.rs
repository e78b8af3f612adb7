//! An ending in which a forced start gives committed entries up, and the lost then return.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::{OUTAGE_MS_MAX, Report, SETTLE_MS_MAX, Storm};
use crate::checkers::{Promise, Violation, require};
use crate::disk::Image;
use crate::world::{Crash, Setup};

/// After the storm a bare majority goes on alone, and all of it or all but one is lost. One that is
/// left starts late. Once the rest have gone on, the lost machines turn out to be there after all.
pub fn run_with_loss(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::draw(seed, adjust);
    storm.rage()?;
    storm.bounded = false;
    storm.calm_down()?;
    if !storm.report.stayed_stopped {
        storm.lose()?;
    }
    Ok(storm.report())
}

impl Storm {
    fn lose(&mut self) -> Result<(), Violation> {
        let leader = self.world.leader().expect("it has settled");
        let mut lost = Vec::from_iter(self.world.history.members.ids().filter(|id| *id != leader));
        lost.shuffle(&mut self.world.rng);
        let rest = lost.split_off(self.world.history.members.majority() - 1);
        lost.push(leader);
        self.split(&lost, false);
        let world = &mut self.world;
        let target = world.committed() + world.rng.random_range(1..20);
        world.run_until(SETTLE_MS_MAX, |world| world.committed() >= target)?;
        world.ids().for_each(|id| world.crash(id, Crash::PowerLoss));
        world.heal();
        world.run_for(2 * OUTAGE_MS_MAX)?;

        lost.shuffle(&mut world.rng);
        let late = lost.pop_if(|_| world.rng.random());
        let committed = world.committed();
        world.force_without(&lost);
        self.report.given_up = committed - world.committed();
        // A majority must run, so new machines take the place of some.
        let (replaced, returning) = lost.split_at(world.history.members.majority() - rest.len());
        for &id in replaced {
            world.restore(id, Image::default());
            world.start(id);
        }
        rest.iter().for_each(|&id| world.start(id));
        let patience_ms = world.setup.consensus.forced_patience_ms + SETTLE_MS_MAX;
        if let Some(id) = late {
            world.run_for(patience_ms)?;
            world.start(id);
        }
        world.settle(patience_ms)?;

        for &id in returning {
            // A replica here is served as soon as it is applied. So the mark stands for the store.
            let mut disk = world.backup(id);
            let applied = disk.shape().id_at(std::mem::take(&mut disk.applied));
            disk.commit_mark = disk.commit_mark.max((applied.index > 0).then_some(applied));
            let is_kept = |mark| world.history.entries().any(|entry| entry.id == mark);
            let knows_of_loss = disk.commit_mark.is_some_and(|mark| !is_kept(mark));
            world.restore(id, disk);
            world.start(id);
            world.settle(SETTLE_MS_MAX)?;
            require(!knows_of_loss || world.alarm(id).is_some(), Promise::NeverLost, || {
                format!("node {id} let entries go that it knew to be committed")
            })?;
            self.report.alarms += u64::from(knows_of_loss);
        }
        Ok(())
    }
}
