//! Decides which periods a node [looks for](crate::RollCall) in one place.
//!
//! The log says what an archive held when it was read back, and the scrub may take months to come by again. So each
//! node goes round the periods by itself, newest first. Every call also has both ends, where losses begin: a place is
//! emptied in the order of its names, and a snapshot or a copy lacks the newest.

use std::collections::BTreeSet;

use forewarn_cluster::archives::{ArchiveId, CheckpointId, Holding};

use super::Timing;
use crate::{Absent, Result, RollCall};

/// Of the round, in each call.
const SHARE: u64 = 32;

#[derive(Default)]
pub(super) struct Roll {
    archive: Option<ArchiveId>,
    /// When the last call ended.
    called_ms: Option<u64>,
    /// The round goes on below this period.
    cursor: u64,
    /// How many the archive held at the last call.
    periods: u64,
    /// The round hurries for so many more. Losses come in runs, so after any it must go all the way without one.
    owed: u64,
    /// A repair can outrun whatever is deleting. So it also hurries until then.
    wary_until_ms: u64,
    suspects: Vec<u64>,
    /// The oldest period that was absent, and an object of it, until nothing is owed.
    pub lack: Option<(u64, String)>,
    pub absent_checkpoint: Option<CheckpointId>,
    /// Why the last call failed, and how many have running.
    pub failure: Option<(String, u32)>,
}

impl Roll {
    pub fn next(
        &mut self,
        (archive, holding): (ArchiveId, &Holding),
        timing: Timing,
        now_ms: u64,
    ) -> Option<RollCall> {
        let held = holding.first_period()..holding.periods();
        let count = held.end - held.start;
        if self.archive != Some(archive) || count == 0 {
            *self = Self { archive: Some(archive), owed: count, ..Self::default() };
        }
        if !holding.suspects.keys().eq(&self.suspects) {
            self.suspects = holding.suspects.keys().copied().collect();
            (self.owed, self.wary_until_ms) = (count, now_ms + timing.patience);
        }
        let is_hurried = self.owed > 0 || now_ms < self.wary_until_ms;
        let wait_ms = if is_hurried { timing.retry } else { timing.look };
        if count == 0 || self.called_ms.is_some_and(|it| now_ms < it + wait_ms) {
            return None;
        }
        let cursor = self.cursor.clamp(held.start, held.end);
        let round = (held.start..cursor).rev().chain((cursor..held.end).rev());
        let share = Vec::from_iter(round.take(SHARE as usize));
        let newest = (self.periods.clamp(held.start, held.end - 1)..held.end).rev();
        let ends = newest.take(SHARE as usize).chain([held.start]);
        let mut periods = BTreeSet::from_iter(ends.chain(share.iter().copied()));
        // They have their alarm, and count again only when they have been read.
        periods.retain(|it| !holding.suspects.contains_key(it));
        Some(RollCall { archive, periods, cursor: *share.last()?, held })
    }

    pub fn called(
        &mut self,
        call: &RollCall,
        outcome: &Result<Absent>,
        timing: Timing,
        now_ms: u64,
    ) {
        self.called_ms = Some(now_ms);
        let times = self.failure.take().map_or(0, |it| it.1).saturating_add(1);
        let absent = match outcome {
            Ok(absent) => absent,
            Err(why) => return self.failure = Some((why.to_string(), times)),
        };
        (self.cursor, self.periods) = (call.cursor, call.held.end);
        self.absent_checkpoint = absent.checkpoint;
        self.owed = self.owed.saturating_sub(SHARE);
        if let Some(oldest) = absent.periods.first() {
            self.lack = self.lack.take().into_iter().chain([oldest.clone()]).min();
            self.owed = call.held.end - call.held.start;
            self.wary_until_ms = now_ms + timing.patience;
        } else if self.owed == 0 {
            self.lack = None;
        }
    }
}
