//! Damaging a node's log, and judging whether a cluster that stays stopped had to.

use forewarn_consensus::Bug;
use forewarn_types::NodeId;
use rand::RngExt;

use crate::disk::{STORE, write_store};
use crate::world::{Crash, World};

impl World {
    /// Cuts a node's power, and flips a bit of the entry at `index`, unless that would leave no sign of how
    /// far the log reached. Such a disk is an old one.
    pub fn damage(&mut self, id: NodeId, index: u64) {
        self.crash(id, Crash::PowerLoss);
        let files = self.files(id);
        let records = files.records();
        let marked = files.commit_mark().unwrap_or_default();
        let Some((last, earlier)) = records.split_last() else { return };
        if let Some(record) = earlier.iter().find(|it| it.entry.id.index == index)
            && (index < last.write_start || record.entry.id <= marked)
        {
            self.damaged.insert(record.entry.id);
            let offset = self.rng.random_range(record.bytes.clone());
            let memory = &self.nodes[usize::from(id)].disk.memory;
            memory.flip_bit(&record.file, offset);
            // A store that is past the cut would keep even such a node from voting.
            if self.setup.consensus.bug == Some(Bug::VoteWithCutLog) {
                let _ = write_store(&memory.disk(), STORE, Default::default());
            }
        }
    }

    /// Whether some node needs an entry that was damaged, and of which no disk has a copy that it can use.
    pub fn lacks_a_last_copy(&self) -> bool {
        let images =
            Vec::from_iter(self.ids().filter(|&id| self.runs(id)).map(|id| self.backup(id)));
        let disks = Vec::from_iter(&images);
        disks.iter().any(|disk| disk.waits_in_vain(&disks, &self.damaged))
    }
}
