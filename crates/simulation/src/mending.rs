//! Damaged logs, and their mending. The product chooses the route, and this stands in for the files
//! and the calls.

use std::collections::BTreeSet;

use forewarn_consensus::{Bug, Claim, Piece, Route};
use forewarn_types::{Entry, LogId, NodeId};
use rand::RngExt;

use crate::disk::{Disk, Image};
use crate::node::Input;
use crate::world::{Crash, World};

const RETRY_MS_MAX: u64 = 100;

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

    pub fn is_whole(&self) -> bool {
        self.claim().is_met(&self.shape())
    }

    /// Whether the next entry that it needs was damaged, and no disk has a copy that is known to
    /// fit. The last entry of a term is known to fit only beside an entry of the next.
    pub fn waits_in_vain(&self, disks: &[&Image], damaged: &BTreeSet<LogId>) -> bool {
        let next = self.log.len() as u64 + 1;
        let best = self.remains.iter().max_by_key(|it| it.last().map(|it| it.id));
        let after = best.and_then(|it| it.iter().map(|it| it.id).find(|id| id.index > next));
        let fits = |lost: LogId, piece: &[Entry]| {
            piece.iter().any(|it| it.id == lost)
                && after.is_none_or(|after| piece.iter().any(|it| it.id.term == after.term))
        };
        let has_copy = |lost| disks.iter().flat_map(|it| it.sound()).any(|it| fits(lost, it));
        !self.is_whole() && damaged.iter().any(|&lost| lost.index == next && !has_copy(lost))
    }

    pub fn copy_of(&self, id: LogId) -> Option<&Entry> {
        self.sound().find_map(|it| it.get(it.binary_search_by_key(&id, |it| it.id).ok()?))
    }

    /// One attempt, which ends after `entries_max`. Returns the entries that it wrote.
    pub fn mend(&mut self, peers: &[&Image], entries_max: usize) -> Vec<Entry> {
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

    /// A store that has applied more than is left must be copied again.
    fn give_up(&mut self, peers: &[&Image]) {
        let log = self.shape();
        let committed = self.claim().committed_within(&log, &self.pieces(peers));
        (self.remains, self.commit_mark) =
            (Vec::new(), (committed > 0).then(|| log.id_at(committed)));
        self.cut_after(self.log.len() as u64);
    }

    fn pieces(&self, peers: &[&Image]) -> Vec<Piece> {
        let piece = |entries: &[Entry]| entries.iter().map(|entry| entry.id).collect();
        [self].iter().chain(peers).flat_map(|it| it.sound()).map(piece).collect()
    }

    fn claim(&self) -> Claim {
        let last = self.remains.iter().filter_map(|it| it.last()).map(|it| it.id).max();
        Claim { last: last.unwrap_or_default(), committed: self.commit_mark.unwrap_or_default() }
    }

    fn sound(&self) -> impl Iterator<Item = &[Entry]> {
        [&self.log].into_iter().chain(&self.remains).map(Vec::as_slice)
    }
}

impl World {
    /// Cuts a node's power, and damages the entry at `index`. Not the last: that would be a torn
    /// write, which is an old disk.
    pub fn damage(&mut self, id: NodeId, index: u64) {
        self.crash(id, Crash::PowerLoss);
        let mut image = self.backup(id);
        if (1..image.log.len() as u64).contains(&index) {
            self.damaged.insert(image.log[index as usize - 1].id);
            image.damage(index, self.setup.consensus.bug);
            self.restore(id, image);
        }
    }

    pub fn lacks_a_last_copy(&self) -> bool {
        let disks: Vec<_> = self.nodes.iter().map(|node| &node.disk.durable).collect();
        self.mending.iter().any(|&id| disks[usize::from(id)].waits_in_vain(&disks, &self.damaged))
    }

    pub fn mend(&mut self, id: NodeId) {
        if !self.mending.contains(&id) {
            return;
        }
        let answers = |peer: &NodeId| {
            let linked =
                [(id, *peer), (*peer, id)].iter().all(|it| !self.network.cuts.contains(it));
            linked
                && *peer != id
                && (self.is_up(*peer)
                    || self.mending.contains(peer)
                    || self.copying.contains_key(peer))
        };
        let disk = |peer| &self.nodes[usize::from(peer)].disk.durable;
        let peers: Vec<_> = self.ids().filter(answers).map(disk).collect();
        let mut image = self.backup(id);
        let needed = self.force.as_ref().map(|force| force.needs(image.shape().voters().ids()));
        let has_heard_all = needed.is_some_and(|it| it.iter().all(|it| *it == id || answers(it)));
        let entries = image.mend(&peers, 1 << self.rng.random_range(0..14));
        if has_heard_all && entries.is_empty() && !image.is_whole() {
            image.give_up(&peers);
        }
        self.history.flushed(id, &entries);
        let is_whole = image.is_whole();
        self.nodes[usize::from(id)].disk = Disk::holding(image);
        if is_whole {
            self.mending.remove(&id);
            self.mended += 1;
            self.start(id);
        } else {
            let at_ms = self.now_ms + self.rng.random_range(1..=RETRY_MS_MAX);
            self.schedule(at_ms, id, Input::Mend);
        }
    }
}
