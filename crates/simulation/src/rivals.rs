//! The operator's part when a forced start finds logs that end differently.

use forewarn_consensus::Wait;
use forewarn_types::NodeId;

use crate::checkers::{Checked, Promise, Violation, require};
use crate::disk::Image;
use crate::world::{Crash, World};

impl World {
    /// Does what each alarm says until a node leads, and nothing unasked: stops and names the nodes that
    /// hold any of one of two ends, or starts new machines in the place of lost ones. Those that were stopped
    /// then return with their disks as they were.
    pub fn choose_sides(&mut self, limit_ms: u64) -> Checked {
        let (deadline_ms, mut stopped) = (self.now_ms + limit_ms, Vec::new());
        loop {
            let has_chosen = !stopped.is_empty();
            let is_asked = |it: &World| it.question(has_chosen).is_some();
            let left_ms = deadline_ms.saturating_sub(self.now_ms);
            self.run_until(left_ms, |it| it.leader().is_some() || is_asked(it))?;
            match self.question(has_chosen) {
                Some(Wait::Rival { newest, rival }) => {
                    let loser = self.choose_loser(newest, rival)?;
                    let winner = if loser == rival { newest } else { rival };
                    let log = |id| self.backup(id).shape();
                    let holds = |&id: &NodeId| {
                        let end = log(id).last();
                        let has_part = log(loser).contains(end) && !log(winner).contains(end);
                        self.runs(id) && (has_part || log(id).contains(log(loser).last()))
                    };
                    for id in Vec::from_iter(self.ids().filter(holds)) {
                        self.crash(id, Crash::Kill);
                        self.force.as_mut().expect("it is being forced").lost.push(id);
                        stopped.push(id);
                    }
                }
                Some(Wait::NoMajority(lost)) => {
                    let members = &self.history.members;
                    let running = members.ids().filter(|&id| self.runs(id)).count();
                    let lacking = members.majority().saturating_sub(running).max(1);
                    for id in lost.into_iter().take(lacking) {
                        self.restore(id, Image::default());
                        self.start(id);
                    }
                }
                _ => break,
            }
        }
        stopped.into_iter().for_each(|id| self.start(id));
        Ok(())
    }

    /// An alarm that the operator has not acted on yet.
    fn question(&self, has_chosen: bool) -> Option<Wait> {
        let named = &self.force.as_ref()?.lost;
        self.ids().filter_map(|id| self.status(id)?.waiting).find(|wait| match wait {
            Wait::Rival { rival, .. } => !named.contains(rival),
            Wait::NoMajority(lost) => {
                has_chosen && !lost.is_empty() && !lost.iter().any(|id| self.runs(*id))
            }
            _ => false,
        })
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
