//! Runs the product's record of what a node has applied. Storms that try the rules of a cold start use
//! a [`Note`](crate::node::Note) in its place, which is never stale, and which they can set.

use std::path::Path;

use forewarn_log::Log;
use forewarn_recovery::{NodeRecord, Place};
use forewarn_types::NodeId;

use crate::disk::LOG;
use crate::node::{Input, Node};
use crate::start::Run;
use crate::world::World;

pub const RECORD: &str = "/remembered";

impl World {
    /// For a run that is beginning.
    pub fn read_record(&mut self, id: NodeId) -> NodeRecord {
        let node = &mut self.nodes[usize::from(id)];
        let (disk, place) =
            (node.disk.memory.disk(), Place { id, path: RECORD.into(), ..Place::default() });
        // A process that could not read its folder at all would not have come this far.
        let faults = node.disk.memory.faults();
        node.disk.memory.set_faults(Default::default());
        let has_run = Log::commit_mark(Path::new(LOG), &disk).is_some();
        let record = NodeRecord::read(disk, place).expect("no later version wrote it");
        node.origin = record.origin(has_run);
        node.disk.memory.set_faults(faults);
        record
    }

    /// Writes the record of a node that serves, and tells those that can hear it.
    pub fn keep_record(&mut self, id: NodeId) {
        let now_ms = self.now_ms;
        self.schedule(now_ms + NodeRecord::INTERVAL_MS, id, Input::Record);
        let Node { run: Some(Run { record: Some(record), .. }), process: Some(process), .. } =
            &self.nodes[usize::from(id)]
        else {
            return;
        };
        if process.is_serving {
            let log = process.reader.shape();
            let _ = record.write(now_ms, log.id_at(process.announced), log.voters());
        }
        let told = record.told();
        for peer in self.ids() {
            if self.source_in_reach(id, peer).is_some()
                && let Node {
                    run: Some(Run { record: Some(record), .. }),
                    process: Some(process),
                    ..
                } = &mut self.nodes[usize::from(peer)]
                && record.hear_disk(now_ms, id, told)
            {
                process.core.hear_disk(id, told);
            }
        }
    }
}
