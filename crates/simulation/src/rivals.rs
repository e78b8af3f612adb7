//! The operator's part when a forced start finds logs that end differently.

use forewarn_consensus::Wait;
use forewarn_types::NodeId;

use crate::checkers::{Checked, Promise, require};
use crate::world::World;

impl World {
    /// The nodes that a [`Wait::Rival`] names, the newest first.
    pub fn rivals(&self) -> Option<(NodeId, NodeId)> {
        self.ids().find_map(|id| match self.status(id)?.waiting? {
            Wait::Rival { newest, rival } => Some((newest, rival)),
            _ => None,
        })
    }

    /// Goes by the receipts that the clients hold. The nodes of the other side lose their ends. The
    /// question must have been one that no running member's disk could answer.
    pub fn choose_a_side(&mut self) -> Checked {
        let Some((newest, rival)) = self.rivals() else { return Ok(()) };
        let (log, end) = (self.backup(newest).shape(), self.backup(rival).shape().last());
        let running = self.history.members.ids().filter(|&id| self.is_up(id));
        let marks = Vec::from_iter(running.filter_map(|id| self.backup(id).commit_mark));
        let is_dead = marks.into_iter().any(|mark| log.contains(mark) && mark.term > end.term);
        require(!log.contains(end) && !is_dead, Promise::Live, || {
            format!(
                "node {newest} asks the operator about node {rival}'s end, {end:?}, for nothing"
            )
        })?;

        let committed = Vec::from_iter(self.history.entries().cloned());
        let logs = self.ids().filter(|&id| self.is_up(id)).map(|id| self.backup(id).log);
        let whole = logs.filter(|log| log.starts_with(&committed));
        let chosen = whole.max_by_key(|it| it.last().map(|it| it.id)).unwrap_or(committed.clone());
        for id in self.ids() {
            let mut disk = self.backup(id);
            let shared = disk.log.iter().zip(&chosen).take_while(|(own, it)| own == it).count();
            if self.is_up(id) && shared < disk.log.len() {
                disk.cut_after(shared as u64);
                self.restore(id, disk);
                self.boot(id);
            }
        }
        Ok(())
    }
}
