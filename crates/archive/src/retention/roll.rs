//! Decides which periods a node [looks for](crate::RollCall) in one place.
//!
//! The log says what an archive held when it was read back, and the scrub may take months to come by again. So each
//! node goes round the periods by itself, newest first. Every call also has both ends, where losses begin: a place is
//! emptied in the order of its names, and a snapshot or a copy lacks the newest.

use std::collections::{BTreeSet, VecDeque};

use forewarn_cluster::archives::{ArchiveId, Archives, CheckpointId, Holding, SealId};

use super::Timing;
use crate::{Absent, Checkpoint, Result, RollCall};

/// Of the round, in each call.
const SHARE: u64 = 32;
/// Commands that may wait for a round at once.
const TOKENS_MAX: usize = 8;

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
    /// Those of the commands for which a round was begun.
    tokens: VecDeque<u64>,
    /// One of them waits.
    is_awaited: bool,
    /// The call under way began before that, and counts for nothing.
    is_stale: bool,
    /// The oldest period that was absent, and an object of it, until nothing is owed.
    pub lack: Option<(u64, String)>,
    pub absent_checkpoint: Option<CheckpointId>,
    /// See [`Absent`].
    pub spared: Option<(u64, String)>,
    /// The last lost period that a call has asked about.
    lost: Option<u64>,
    gap: Option<SealId>,
    /// Why the last call failed, and how many have running.
    pub failure: Option<(String, u32)>,
}

impl Roll {
    /// See [`Retention::see`](super::Retention::see).
    pub fn see(
        &mut self,
        (archive, holding): (ArchiveId, &Holding),
        token: u64,
    ) -> Result<u64, String> {
        let count = holding.periods() - holding.first_period();
        if self.archive != Some(archive) {
            return Ok(count);
        } else if !self.tokens.contains(&token) {
            self.tokens.push_front(token);
            self.tokens.truncate(TOKENS_MAX);
            (self.owed, self.is_awaited, self.is_stale) = (count, true, true);
        }
        let failure = self.failure.as_ref().filter(|it| it.1 > 2);
        match (holding.suspects.keys().next(), failure) {
            (Some(period), _) => Err(format!("its volume is in doubt from period {period}")),
            (_, Some((why, _))) => Err(why.clone()),
            _ => Ok(self.owed),
        }
    }

    /// The first block whose checkpoint a restore could begin with, or 0.
    pub fn first_restorable(&self, archive: ArchiveId, state: &Archives) -> u64 {
        let lost = state.lost();
        let gap = self.gap.filter(|it| self.archive == Some(archive) && lost.contains(&it.period));
        gap.map_or(0, |it| it.last_block + Checkpoint::BLOCKS_BEFORE).max(state.first_restorable())
    }

    pub fn next(
        &mut self,
        (archive, holding): (ArchiveId, &Holding),
        lost: &[u64],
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
        self.is_awaited &= self.owed > 0;
        let lost = lost.iter().copied().rfind(|it| held.contains(it));
        let wait_ms = match is_hurried {
            _ if lost != self.lost => 0,
            true if self.is_awaited && self.failure.is_none() && self.lack.is_none() => 0,
            true => timing.retry,
            false => timing.look,
        };
        if count == 0 || self.called_ms.is_some_and(|it| now_ms < it + wait_ms) {
            return None;
        }
        (self.is_stale, self.lost) = (false, lost);
        let cursor = self.cursor.clamp(held.start, held.end);
        let round = (held.start..cursor).rev().chain((cursor..held.end).rev());
        let share = Vec::from_iter(round.take(SHARE as usize));
        let newest = (self.periods.clamp(held.start, held.end - 1)..held.end).rev();
        let ends = newest.take(SHARE as usize).chain([held.start]);
        let mut periods = BTreeSet::from_iter(ends.chain(share.iter().copied()));
        // They have their alarm, and count again only when they have been read.
        periods.retain(|it| !holding.suspects.contains_key(it));
        let spared = self.spared.as_ref().map(|it| it.0);
        Some(RollCall { archive, periods, cursor: *share.last()?, held, spared, lost })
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
        (self.absent_checkpoint, self.spared) = (absent.checkpoint, absent.spared.clone());
        self.gap = absent.gap.or(self.gap);
        self.owed = self.owed.saturating_sub(if self.is_stale { 0 } else { SHARE });
        if let Some(oldest) = absent.periods.first() {
            self.lack = self.lack.take().into_iter().chain([oldest.clone()]).min();
            self.owed = call.held.end - call.held.start;
            self.wary_until_ms = now_ms + timing.patience;
        } else if self.owed == 0 {
            self.lack = None;
        }
    }
}
