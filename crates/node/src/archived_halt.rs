//! A forced start that goes on from an archive takes the halt that its head notes. Every node that knew of that
//! may be lost, and the wrong block would then be served.

use std::sync::atomic::Ordering::Relaxed;

use forewarn_admin::{Archived, Declined};
use forewarn_archive::Saved;
use forewarn_recovery::archive_id;
use forewarn_types::{LogId, NodeId};

use crate::Node;

impl Node {
    /// For a node that has yet to open its data, or that restarts to reach that `end`. It tells the others.
    pub(crate) fn take_archived_halt(
        &self,
        end: Archived,
        lost: &[NodeId],
    ) -> Result<(), Declined> {
        let last = LogId { term: end.term, index: end.index };
        let has_end = self.replica.get().is_some_and(|it| it.log.shape().covers(last));
        if end.index == 0 || has_end || self.has_archived_halt.load(Relaxed) {
            return Ok(());
        }
        let failed = |error: &dyn std::fmt::Display| {
            Declined::ForNow(format!("cannot learn whether the archived chain was halted: {error}"))
        };
        let places = self.places();
        for place in places.all.iter().filter(|it| !lost.contains(&archive_id(it.number))) {
            let objects = place.opened.as_ref().map_err(|it| failed(it))?;
            for saved in Saved::find_in(objects, [&*places.cluster]).map_err(|it| failed(&it))? {
                let saved = saved.map_err(|it| failed(&it))?;
                let is_kept = |block: &u64| saved.end().index == end.index && *block <= end.block;
                if let Some(block) = saved.notes().wrong_block.filter(is_kept) {
                    forewarn_audit::add_wrong_block(&self.disk, &self.folder.data(), block)
                        .map_err(|it| failed(&it))?;
                }
            }
        }
        self.has_archived_halt.store(true, Relaxed);
        Ok(())
    }
}
