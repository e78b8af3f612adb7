//! An ending in which a forced start gives committed entries up, and the lost then return.

use forewarn_types::{Entry, Payload};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Report, SETTLE_MS_MAX, Storm};
use crate::checkers::{Promise, Violation, require};
use crate::disk::{Image, Stored};
use crate::world::Setup;

/// After the storm a bare majority goes on alone, and all of it or all but one is lost. One that is
/// left starts late. Once the rest have gone on, the lost machines turn out to be there after all.
pub fn run_with_loss(seed: u64, adjust: impl FnOnce(&mut Setup)) -> Result<Report, Violation> {
    let mut storm = Storm::pass(seed, adjust)?;
    if !storm.report.stayed_stopped {
        storm.lose()?;
    }
    Ok(storm.report())
}

impl Storm {
    fn lose(&mut self) -> Result<(), Violation> {
        let (mut lost, rest) = self.go_on_alone()?;
        let world = &mut self.world;
        lost.shuffle(&mut world.rng);
        let late = lost.pop_if(|_| world.rng.random());
        let is_block = |entry: &&Entry| matches!(entry.payload, Payload::Block { .. });
        let mut blocks = Vec::from_iter(world.history.entries().filter(is_block).map(|it| it.id));
        let transactions = world.books.transactions();
        world.force_without(&lost);
        blocks.retain(|id| id.index > world.committed());
        self.report.given_up = blocks.len() as u64;
        self.report.transactions_given_up = (transactions - world.books.transactions()) as u64;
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
        if let Err(mut violation) = world.settle(patience_ms) {
            for id in world.ids().filter(|&id| world.is_up(id) && world.waits_in_vain(id)) {
                let next = world.backup(id).log.len() + 1;
                violation.detail += &format!("; node {id} has no sound copy of entry {next}");
            }
            return Err(violation);
        }

        let mut stopped = Vec::new();
        for &id in returning {
            // A replica here is served as soon as it is applied. So the mark stands for the store.
            let mut disk = world.backup(id);
            // Not by the log, which may have damage that the node has yet to find.
            let applied = world.files(id).store().unwrap_or_default();
            disk.applied = 0;
            disk.commit_mark = disk.commit_mark.max((applied.index > 0).then_some(applied));
            // The power cut may have taken every sign that they committed.
            if world.rng.random_ratio(1, 4) {
                disk.commit_mark = None;
            }
            let is_kept = |mark| world.history.entries().any(|entry| entry.id == mark);
            let knows_of_loss = disk.commit_mark.is_some_and(|mark| !is_kept(mark));
            let has_block = blocks.iter().any(|block| disk.copy_of(*block).is_some());
            if disk.remains.is_empty() {
                world.restore(id, disk);
            } else {
                // An image is written only up to its first hole.
                let files = world.files(id);
                files.set_store(Stored::after(&disk.log[..0]));
                files.set_commit_mark(disk.commit_mark);
                world.swap_disk(id, &files.snapshot());
            }
            world.start(id);
            world.settle(SETTLE_MS_MAX)?;
            require(!knows_of_loss || world.alarm(id).is_some(), Promise::NeverLost, || {
                format!("node {id} let entries go that it knew to be committed")
            })?;
            self.report.alarms += u64::from(knows_of_loss && has_block);
            self.report.rejoined += u64::from(!knows_of_loss && has_block);
            stopped.extend(knows_of_loss.then_some(id));
            // A node that has stopped passes for settled.
            let diverged = Vec::from_iter(world.ids().filter(|&id| world.alarm(id).is_some()));
            require(diverged.iter().all(|id| stopped.contains(id)), Promise::Live, || {
                format!("nodes {diverged:?} have stopped, but only {stopped:?} knew of a loss")
            })?;
        }
        Ok(())
    }
}
