//! A node's watch on its disk. The log repairs its own old segments, and this stands in for the thread and
//! the calls.

use std::io;

use forewarn_log::LogReader;
use forewarn_recovery::{Hole, Source, holds, leave_hole, skip_damage, supports};
use forewarn_types::{Entry, NodeId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::bases::BLOCKS_BEFORE;
use crate::checkers::{Checked, Promise, require};
use crate::node::{Input, Node};
use crate::world::{Crash, World};

const TURN_MS_MAX: u64 = 500;

impl World {
    pub fn keep_up(&mut self, id: NodeId) {
        let Node { run: Some(run), process, .. } = &self.nodes[usize::from(id)] else { return };
        let has_found_entries = process.is_some() && run.shared.has_found_entries() == Ok(true);
        let is_end_bad = process.as_ref().is_some_and(|it| it.reader.ends_in_a_bad_sector());
        if has_found_entries || is_end_bad || run.disk().volume().check_in_place().is_err() {
            return self.restart(id, Crash::Kill);
        }
        if let Some(process) = process
            && let Some(&index) = process.reader.all_damage().choose(&mut self.rng)
        {
            let log = process.reader.clone();
            let (is_repaired, store) = (self.repair(id, &log, index), self.files(id).stored());
            self.repaired += u64::from(is_repaired);
            // The operator's command goes on until a leader serves.
            if !is_repaired && self.overridden {
                let store = store.unwrap_or_default().position();
                let lost = Vec::from_iter(self.ids().filter(|it| !self.runs(*it)));
                let blocks_before = if self.setup.has_bases { BLOCKS_BEFORE } else { u64::MAX };
                let hole = self.with_peers(id, async |mut it| {
                    leave_hole((&mut it, &lost), &log, store, blocks_before).await
                });
                if hole == Ok(Hole::Noted) {
                    return self.restart(id, Crash::Kill);
                }
            }
            if store.is_some_and(|it| !supports(log.base(), it.position(), BLOCKS_BEFORE)) {
                return self.restart(id, Crash::Kill);
            }
            let _ = self.process(id).expect("it runs").writer.seal_if_asked();
        }
        if !self.keep_base(id) {
            return;
        }
        let at_ms = self.now_ms + self.rng.random_range(1..=TURN_MS_MAX);
        self.schedule(at_ms, id, Input::Upkeep);
    }

    /// Whether a node has caught up, on its own volume, has its history, and knows of no damage.
    pub fn is_sound(&self, id: NodeId) -> bool {
        let node = &self.nodes[usize::from(id)];
        let is_undamaged = node.process.as_ref().is_some_and(|it| {
            it.reader.damage().is_none() && holds(it.reader.base(), self.bases.safe_block)
        });
        self.is_recovered(id) && node.is_on_its_volume() && is_undamaged
    }

    /// Requires every member to come to give each committed entry that is not archived from its own files, and to find no damage there.
    pub fn scrub(&mut self, limit_ms: u64) -> Checked {
        let deadline_ms = self.now_ms + limit_ms;
        let flaw = |world: &Self, id: NodeId| {
            let Some(process) = &world.nodes[usize::from(id)].process else {
                return Some(world.describe(id));
            };
            let differs = |entry: &&Entry| {
                !process.reader.entries(entry.id.index, 1).is_ok_and(|it| it.first() == Some(entry))
            };
            let dropped = world.archived().index.min(process.reader.base().index);
            let mut owed =
                world.history.entries().take(process.announced as usize).skip(dropped as usize);
            let wrong = owed.find(differs);
            let damage = process.reader.verify().err().map(|it| it.to_string());
            damage.or(wrong.map(|it| format!("it does not give {:?}", it.id)))
        };
        while let Some((id, flaw)) = self.ids().find_map(|id| Some((id, flaw(self, id)?))) {
            if self.now_ms >= deadline_ms {
                return require(self.needs_a_lost_entry(id), Promise::Repaired, || {
                    format!("node {id}: {flaw}")
                });
            }
            self.run_for(TURN_MS_MAX)?;
        }
        Ok(())
    }

    /// Returns whether the segment that holds `index` is sound again.
    pub fn repair(&mut self, id: NodeId, log: &LogReader, index: u64) -> bool {
        let fetch = |first| {
            let mut sources = self.ids().filter_map(|peer| self.source_in_reach(id, peer));
            let entries =
                sources.find_map(|it| log.own_among(first, it.entries(first, None).ok()?).ok());
            entries.ok_or(io::Error::other("no peer gives it"))
        };
        let repaired = match log.is_unreadable(index).then(|| log.ask_to_rebuild(index)) {
            None => log.repair(index, fetch).map(drop),
            Some(Some(index)) => log.rebuild(index, fetch),
            Some(None) => return false,
        };
        if self.setup.trace {
            eprintln!(
                "{:>6} node {id}: the repair at entry {index} gave {repaired:?}",
                self.now_ms
            );
        }
        let skip = async |mut peers: Vec<_>| skip_damage(&mut peers, log, index).await == Ok(true);
        repaired.is_ok() || self.setup.has_bases && self.with_peers(id, skip)
    }

    /// What node `to` answers from, if a call from `from` reaches it now.
    pub fn source_in_reach(&self, from: NodeId, to: NodeId) -> Option<Source> {
        let node = &self.nodes[usize::from(to)];
        let is_cut = [(from, to), (to, from)].iter().any(|it| self.network.cuts.contains(it));
        let is_paused = node.process.as_ref().is_some_and(|it| it.paused_until_ms > self.now_ms);
        node.run.as_ref().filter(|_| from != to && !is_cut && !is_paused)?.source()
    }
}
