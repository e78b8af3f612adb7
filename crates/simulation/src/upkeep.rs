//! A node's watch on its disk. The log repairs its own old segments, and this stands in for the thread and
//! the calls.

use std::io;

use forewarn_log::LogReader;
use forewarn_recovery::Source;
use forewarn_types::NodeId;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::node::{Input, Node};
use crate::world::{Crash, World};

const TURN_MS_MAX: u64 = 500;

impl World {
    pub fn keep_up(&mut self, id: NodeId) {
        let Node { run: Some(run), process, .. } = &self.nodes[usize::from(id)] else { return };
        let has_found_entries = process.is_some() && run.shared.has_found_entries() == Ok(true);
        if has_found_entries || run.disk().volume().check_in_place().is_err() {
            return self.restart(id, Crash::Kill);
        }
        if let Some(process) = process
            && let Some(&index) = process.reader.all_damage().choose(&mut self.rng)
        {
            self.mended += u64::from(self.repair(id, &process.reader, index));
        }
        let at_ms = self.now_ms + self.rng.random_range(1..=TURN_MS_MAX);
        self.schedule(at_ms, id, Input::Upkeep);
    }

    /// Returns whether the segment that holds `index` is sound again.
    pub fn repair(&self, id: NodeId, log: &LogReader, index: u64) -> bool {
        let fetch = |first| {
            let mut sources = self.ids().filter_map(|peer| self.source_in_reach(id, peer));
            let entries =
                sources.find_map(|it| log.own_among(first, it.entries(first, None).ok()?).ok());
            entries.ok_or(io::Error::other("no peer gives it"))
        };
        match log.is_unreadable(index) {
            true => log.rebuild(index, &log.segment_path(index), fetch, || Ok(())).is_ok(),
            false => log.repair(index, fetch).is_ok(),
        }
    }

    /// What node `to` answers from, if a call from `from` reaches it now.
    pub fn source_in_reach(&self, from: NodeId, to: NodeId) -> Option<Source> {
        let node = &self.nodes[usize::from(to)];
        let is_cut = [(from, to), (to, from)].iter().any(|it| self.network.cuts.contains(it));
        let is_paused = node.process.as_ref().is_some_and(|it| it.paused_until_ms > self.now_ms);
        node.run.as_ref().filter(|_| from != to && !is_cut && !is_paused)?.source()
    }
}
