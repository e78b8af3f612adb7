//! The operator's part when a forced start finds logs that end differently.

use forewarn_consensus::Wait;
use forewarn_types::NodeId;

use crate::checkers::{Checked, Promise, Violation, require};
use crate::disk::Image;
use crate::world::{Crash, World};

impl World {
    /// Does what each alarm says until a node leads: stops and names the nodes that hold one of the two
    /// ends. They then return with their disks as they were.
    pub fn choose_sides(&mut self, limit_ms: u64) -> Checked {
        let (deadline_ms, mut stopped) = (self.now_ms + limit_ms, Vec::new());
        loop {
            let left_ms = deadline_ms.saturating_sub(self.now_ms);
            self.run_until(left_ms, |it| it.leader().is_some() || it.rivals().is_some())?;
            let Some((newest, rival)) = self.rivals() else { break };
            let end = self.backup(self.choose_loser(newest, rival)?).shape().last();
            let holds = |id: &NodeId| self.runs(*id) && self.backup(*id).shape().contains(end);
            for id in Vec::from_iter(self.ids().filter(holds)) {
                self.crash(id, Crash::Kill);
                self.force.as_mut().expect("it is being forced").lost.push(id);
                stopped.push(id);
            }
            // A majority must run, so new machines take the place of some.
            let members = self.history.members.clone();
            let (running, down): (Vec<_>, Vec<_>) = members.ids().partition(|id| self.runs(*id));
            for &id in down.iter().take(members.majority().saturating_sub(running.len())) {
                self.restore(id, Image::default());
                self.start(id);
            }
        }
        stopped.into_iter().for_each(|id| self.start(id));
        Ok(())
    }

    /// The nodes that a [`Wait::Rival`] names, the newest first, unless the operator has acted on it.
    fn rivals(&self) -> Option<(NodeId, NodeId)> {
        let lost = &self.force.as_ref()?.lost;
        self.ids().find_map(|id| match self.status(id)?.waiting? {
            Wait::Rival { newest, rival } if !lost.contains(&rival) => Some((newest, rival)),
            _ => None,
        })
    }

    fn runs(&self, id: NodeId) -> bool {
        self.is_up(id) || self.copying.contains_key(&id) || self.mending.contains(&id)
    }

    /// Goes by the receipts that the clients hold. The question must have been one that no running
    /// member's disk could answer.
    fn choose_loser(&self, newest: NodeId, rival: NodeId) -> Result<NodeId, Violation> {
        let (disk, end) = (self.backup(newest), self.backup(rival).shape().last());
        let log = disk.shape();
        let running = self.history.members.ids().filter(|&id| self.is_up(id));
        let mut marks = running.filter_map(|id| self.backup(id).commit_mark);
        let is_dead = marks.any(|mark| log.contains(mark) && mark.term > end.term);
        require(!log.contains(end) && !is_dead, Promise::Live, || {
            format!(
                "node {newest} asks the operator about node {rival}'s end, {end:?}, for nothing"
            )
        })?;
        let has_receipts = self.history.entries().all(|entry| log.contains(entry.id));
        Ok(if has_receipts { rival } else { newest })
    }
}
