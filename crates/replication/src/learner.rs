//! The two ends of a replica's feed: committed entries out of this node's log, and into a learner's.

use forewarn_types::{Entry, LogId, NodeId};

use crate::Replication;

impl Replication {
    /// See [`Core::committed_at`](forewarn_consensus::Core::committed_at).
    pub fn committed_at(&self, index: u64) -> LogId {
        self.driver.state.lock().core.committed_at(index)
    }

    /// The committed entries after `index`, and no more once they reach `bytes_max`. Old ones are read from
    /// the disk, behind this node's own work.
    pub fn committed_after(
        &self,
        index: u64,
        bytes_max: usize,
    ) -> forewarn_log::Result<Vec<Entry>> {
        let state = self.driver.state.lock();
        let last = state.core.committed_at(u64::MAX).index;
        if last <= index {
            return Ok(Vec::new());
        } else if let Some(entries) = state.tail.read(index + 1, last, bytes_max) {
            return Ok(entries);
        }
        drop(state);
        let log = self.driver.log.with_priority(forewarn_disk::Priority::Background);
        let mut entries = log.entries(index + 1, bytes_max)?;
        entries.retain(|it| it.id.index <= last);
        Ok(entries)
    }

    /// See [`Core::last_committed`](forewarn_consensus::Core::last_committed).
    pub fn last_committed(&self) -> LogId {
        self.driver.state.lock().core.last_committed()
    }

    /// See [`Core::learn`](forewarn_consensus::Core::learn). False if the disk is too far behind to take them.
    pub fn learn(&self, source: NodeId, previous: LogId, entries: &[Entry]) -> bool {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            let has_room = entries.is_empty() || !state.writes.is_full() && !state.stopped;
            has_room.then(|| state.core.learn(now_ms, source, previous, entries.into())).is_some()
        })
    }

    /// See [`Core::hear_source`](forewarn_consensus::Core::hear_source).
    pub fn hear_source(&self, term: u64, leader: Option<NodeId>, commit: u64) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            state.core.hear_source(now_ms, term, leader, commit)
        });
    }

    /// See [`Core::admit_learner`](forewarn_consensus::Core::admit_learner).
    pub fn admit_learner(&self) {
        self.driver.step(&mut self.driver.state.lock(), |state, _| state.core.admit_learner());
    }
}
