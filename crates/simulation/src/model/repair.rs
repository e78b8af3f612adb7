//! Damage and repairing for the model, whose states must be small and comparable, and so hold no files. The
//! product chooses the route.

use forewarn_consensus::{Bug, Piece, Route};
use forewarn_types::{Entry, LogId};

use crate::disk::Image;

impl Image {
    /// Damages the entry at `index`, and sets the log aside as the next start would.
    pub fn damage(&mut self, index: u64, bug: Option<Bug>) {
        if bug == Some(Bug::VoteWithCutLog) {
            self.commit_mark = None;
            return self.cut_after(index - 1);
        }
        self.remains.push(self.log.iter().filter(|it| it.id.index != index).cloned().collect());
        self.log.truncate(index as usize - 1);
    }

    /// One attempt, which ends after `entries_max`. Returns the entries that it wrote.
    pub fn repair(&mut self, peers: &[&Image], entries_max: usize) -> Vec<Entry> {
        let disks = || [&*self].into_iter().chain(peers.iter().copied());
        let pieces = self.pieces(peers);
        let Route { kept, runs } = self.claim().route(&self.shape(), self.applied, &pieces);
        let ids = runs
            .iter()
            .flat_map(|run| (run.first..=run.last).map(|index| LogId { term: run.term, index }));
        let fetch = |id| disks().find_map(|it| it.copy_of(id)).expect("a piece holds it").clone();
        let entries: Vec<_> = ids.take(entries_max).map(fetch).collect();
        self.log.truncate(kept as usize);
        self.log.extend_from_slice(&entries);
        if self.is_whole() {
            self.remains.clear();
        }
        entries
    }

    fn pieces(&self, peers: &[&Image]) -> Vec<Piece> {
        let piece = |entries: &[Entry]| entries.iter().map(|entry| entry.id).collect();
        [self].iter().chain(peers).flat_map(|it| it.sound()).map(piece).collect()
    }
}
