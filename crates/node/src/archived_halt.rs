//! A forced start that keeps a wrong block takes the halt that an archive's head notes. Every node that knew of that
//! may be lost, and the block would then be served. A halt is in no entry, so no log shows that its node heard of it.

use std::fmt::Display;
use std::time::{Duration, Instant};

use forewarn_admin::{Archived, Declined};
use forewarn_archive::Saved;
use forewarn_recovery::archive_id;
use forewarn_replication::Force;
use forewarn_types::NodeId;

use crate::Node;

/// The order is repeated ten times a second, and the heads are not read for each.
const READING_LASTS: Duration = Duration::from_millis(Force::LAPSE_MS);

#[derive(Clone, Copy)]
pub(crate) struct Reading {
    end: Archived,
    at: Instant,
    wrong_block: Option<u64>,
}

impl Node {
    /// If that `end` or this node's log has the block. It tells the others.
    pub(crate) fn take_archived_halt(
        &self,
        end: Archived,
        lost: &[NodeId],
    ) -> Result<(), Declined> {
        let replica = self.replica.get();
        if end.index == 0 && replica.is_none() {
            return Ok(());
        }
        let known = *self.archived_halt.lock();
        let known = known.filter(|it| it.end == end && it.at.elapsed() < READING_LASTS);
        let reading = known.map_or_else(|| self.read_halt(end, lost), Ok)?;
        if let Some(block) = reading.wrong_block {
            if let Some(replica) = replica.filter(|it| block <= it.log.end().block) {
                replica.auditor.halt_for(block);
            } else if block <= end.block && known.is_none() {
                // It has yet to open its data, or restarts to copy that block.
                forewarn_audit::add_wrong_block(&self.disk, &self.folder.data(), block)
                    .map_err(failed)?;
            }
        }
        *self.archived_halt.lock() = Some(reading);
        Ok(())
    }

    /// A halt ends the chain, so only the heads with that `end` count.
    fn read_halt(&self, end: Archived, lost: &[NodeId]) -> Result<Reading, Declined> {
        let (places, mut blocks) = (self.places(), Vec::new());
        for place in places.all.iter().filter(|it| !lost.contains(&archive_id(it.number))) {
            let objects = place.opened.as_ref().map_err(failed)?;
            for saved in Saved::find_in(objects, [&*places.cluster]).map_err(failed)? {
                let saved = saved.map_err(failed)?;
                blocks.extend(saved.notes().wrong_block.filter(|_| saved.end().index == end.index));
            }
        }
        Ok(Reading { end, at: Instant::now(), wrong_block: blocks.into_iter().min() })
    }
}

fn failed(error: impl Display) -> Declined {
    Declined::ForNow(format!("cannot learn whether the archived chain was halted: {error}"))
}
