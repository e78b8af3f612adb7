//! Copying what the store lacks: choosing a donor, and installing its checkpoint.
//!
//! What has been copied is kept. A whole checkpoint needs only the log, which any donor has. Half of one
//! can be finished only by its own donor, who is waited for as long as a new copy would take.

use std::collections::BTreeMap;

use forewarn_types::{NodeId, Position, alarm};

use super::{PATIENCE_MS, Phase, Recovery};
use crate::{
    Action, Cause, Description, DonorName, Failure, Finding, Reach, Result, StoreView, Survey,
    is_archive,
};

/// A node this far behind copies the log from a follower, to spare the leader.
const FAR_BEHIND_SEGMENTS: u64 = 2;
/// So many donors are tried before a store is opened with its unreadable parts, or a candidate that no
/// log reaches is dropped.
const ATTEMPTS: u32 = 3;
const DONOR_WAIT_MS_MAX: u64 = 300_000;
const NO_DONOR: &str = "no peer answers";

#[derive(Clone, Debug, Default)]
pub struct Fetch {
    /// Attempts with each donor. Even one that worked counts, since the next shows that it was not enough.
    turns: BTreeMap<NodeId, u64>,
    donor: Option<(NodeId, Description)>,
    /// The store could open, so a failure only leaves more for the leader to send.
    is_optional: bool,
    /// The highest base in the last search. A log that ends before it might get nothing from a leader.
    pub(super) highest_base: u64,
    /// Copies that were begun only for that reason.
    catch_ups: u32,
    unreadable: Vec<String>,
    /// Since those last changed.
    attempts: u32,
    /// The checkpoint that this attempt is to install.
    candidate: Option<Position>,
    /// How often that has been found wanting.
    candidate_misses: u32,
    /// The donor of half a checkpoint, and when its call closed.
    gone: Option<(NodeId, u64)>,
    /// [`Survey::sunk_ms`](crate::Survey::sunk_ms) when the last attempt began.
    sunk_ms: u64,
}

impl Recovery {
    pub(super) fn fetch_if_far_behind(&mut self) -> Action {
        if !self.is_whole() {
            return self.plan();
        }
        self.fetch.is_optional = true;
        self.enter(Phase::Fetching, Action::Search { applied: self.applied(), reach: Reach::Near })
    }

    pub(super) fn plan(&mut self) -> Action {
        (self.fetch.is_optional, self.setback) = (false, None);
        self.enter(Phase::Planning, Action::CheckParts)
    }

    pub(super) fn planning(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        match (done, outcome) {
            (Action::TakeBackParts, outcome) => {
                let failure = self.compound(outcome.err());
                self.wait(failure, false, Action::CheckParts)
            }
            (done, Err(failure)) => self.insist(done, failure),
            (Action::CheckParts, Ok(Finding::Unreadable(names))) => {
                if names != self.fetch.unreadable {
                    (self.fetch.unreadable, self.fetch.attempts) = (names, 0);
                }
                Action::Survey
            }
            (Action::Survey, _)
                if self.is_whole()
                    && self.last().index < self.fetch.highest_base
                    && self.fetch.catch_ups < ATTEMPTS =>
            {
                self.fetch.catch_ups += 1;
                self.fetch_if_far_behind()
            }
            (Action::Survey, _) if let Some(action) = self.turn_to_archives() => action,
            (Action::Survey, _) => {
                self.fetch.attempts += u32::from(self.is_whole());
                let is_tried = self.fetch.attempts.is_multiple_of(ATTEMPTS + 1);
                if self.is_whole() && (self.fetch.unreadable.is_empty() || is_tried) {
                    return self.enter(Phase::OpeningStore, Action::OpenStore);
                }
                self.outlook.ballot = self.sound_ballot;
                let applied = self.candidate().map_or(self.applied(), |it| it.position.index);
                self.enter(Phase::Fetching, self.search(applied))
            }
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    pub(super) fn fetching(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        match (done, outcome) {
            (done @ Action::Rebase(_), Err(failure)) => self.insist(done, failure),
            (Action::CopyBack { donor }, Err(failure))
                if failure.cause == Cause::Other && !is_archive(donor) =>
            {
                let advice = alarm!(
                    DataIncomplete,
                    "this node's log begins after block {}, and node {} has no state that leads there. \
                     It takes an archive's once every member answers, or is named in `forewarn resume \
                     --lost`. If there is none, stop this node and name it too, which gives up its blocks",
                    self.log.base.block,
                    donor
                );
                self.fetch_failed(failure.after(&advice.into()))
            }
            // The log may have begun anew, and the node must be able to start if the archive stays away.
            (Action::CopyLog { donor, .. }, Err(_))
                if is_archive(donor)
                    && self
                        .fetch
                        .candidate
                        .is_some_and(|at| at.index <= self.known_committed()) =>
            {
                self.enter(Phase::Installing, Action::Install)
            }
            (done, Err(failure)) => {
                if let (Action::FetchState { .. }, Cause::PeerGone(id)) = (done, &failure.cause) {
                    self.fetch.gone = Some((*id, self.now_ms));
                }
                self.fetch_failed(failure)
            }
            (Action::Search { applied, reach: Reach::Near }, Ok(Finding::Donors(donors)))
                if !donors.is_empty() && !donors.iter().any(|(_, it)| self.suits(it)) =>
            {
                Action::Search { applied, reach: Reach::All }
            }
            (Action::Search { .. }, Ok(Finding::Donors(donors))) if self.fetch.is_optional => {
                // In a cold start, the others may be waiting for this very log.
                let is_ahead = |it: &Description| {
                    it.standing.is_running() || it.position.index > self.last().index
                };
                let is_below = donors.iter().any(|(_, it)| self.is_below(it));
                let goal = self.fetch.highest_base.min(self.last().index + 1);
                let ahead = donors.iter().filter(|(_, it)| is_ahead(it));
                // One that suits may have a hole, so the last attempts go to the others.
                let tried = |id, it| {
                    self.fetch.turns.get(id).unwrap_or(&0)
                        + if self.suits(it) { 0 } else { u64::from(ATTEMPTS - 1) }
                };
                let best = ahead
                    .min_by_key(|(id, it)| (is_below && it.position.index < goal, tried(id, it)));
                match best.filter(|(_, it)| is_below || self.is_far_behind(it)) {
                    Some(&donor) => {
                        *self.fetch.turns.entry(donor.0).or_default() += 1;
                        self.fetch_from(donor)
                    }
                    None => self.plan(),
                }
            }
            (Action::Search { .. }, Ok(Finding::Donors(donors)))
                if donors.is_empty() && self.may_begin_at_genesis() =>
            {
                Action::LinkGenesis
            }
            (Action::LinkGenesis, Ok(Finding::Candidate(_))) => {
                tracing::warn!("no peer gives a store, so this node begins again from its genesis");
                self.enter(Phase::Installing, Action::Install)
            }
            (Action::LinkGenesis, _) => self.fetch_failed(Failure::other(NO_DONOR)),
            (Action::Search { .. }, Ok(Finding::Donors(donors))) => match self.choose(donors) {
                Ok(donor) => self.fetch_from(donor),
                Err(failure) => self.fetch_failed(failure),
            },
            (Action::FetchState { .. }, Ok(found)) => {
                if let Finding::Candidate(position) = found {
                    (self.fetch.candidate, self.fetch.candidate_misses) = (Some(position), 0);
                }
                self.fetch_log()
            }
            (Action::AskBase { peer, .. }, Ok(Finding::Base(base))) => {
                match self.rebase(peer, base) {
                    Ok(rebase) => rebase.unwrap_or_else(|| self.copy_log()),
                    Err(failure) => self.fetch_failed(failure),
                }
            }
            (Action::Rebase(_), _) => self.copy_log(),
            (Action::CopyBack { .. }, _) => self.fetch_log(),
            (Action::CopyLog { donor, .. }, Ok(Finding::Copied(committed))) => {
                match self.fetch.candidate {
                    // The donor has trimmed its log meanwhile.
                    Some(at) if !self.supports(self.log.base, at) => {
                        self.fetch.candidate_misses = ATTEMPTS;
                    }
                    // Past `committed`, the log may hold entries that the checkpoint never saw.
                    Some(at) if at.index <= committed => {
                        return self.enter(Phase::Installing, Action::Install);
                    }
                    Some(_) => self.fetch.candidate_misses += 1,
                    None if self.last().index >= self.applied().max(1) => return self.succeed(),
                    None => {}
                }
                self.fetch_failed(Failure::other(format_args!(
                    "{} is too far behind",
                    DonorName(donor)
                )))
            }
            (Action::MakeRoom, _) => self.fail_attempt(None),
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    pub(super) fn installing(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        let applied = self.last().index;
        match (done, outcome) {
            // The check took a while, so the log has fallen behind again.
            (Action::Install, Ok(_)) => Action::Search { applied, reach: Reach::Near },
            (Action::Install, Err(failure)) => {
                if !matches!(failure.cause, Cause::LogEntry(_)) {
                    self.fetch.candidate_misses = ATTEMPTS;
                }
                let failure = failure.or_reason(alarm!(CopyRejected, "it is unsound"));
                let (remedy, failure) =
                    (remedy(&failure), failure.step("the copied store is rejected"));
                let Some(remedy) = remedy else { return self.fetch_failed(failure) };
                self.setback = Some(failure);
                remedy
            }
            (Action::RepairEntry(_) | Action::Discard(..), outcome) => {
                let failure = self.compound(outcome.err());
                self.fetch_failed(failure)
            }
            (_, Err(failure)) => self.fetch_failed(failure),
            (_, Ok(Finding::Donors(donors)))
                if let Some(&(donor, _)) = donors.iter().find(|(_, it)| self.suits(it)) =>
            {
                Action::CopyLog { donor, applied }
            }
            (Action::Search { .. } | Action::CopyLog { .. }, _) => self.succeed(),
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    pub(super) fn search(&self, applied: u64) -> Action {
        let is_first = self.fetch.turns.is_empty() && self.fetch.gone.is_none();
        Action::Search { applied, reach: if is_first { Reach::Near } else { Reach::All } }
    }

    /// The best of the donors that have been tried least, so that every peer gets its turn.
    pub(super) fn choose(
        &mut self,
        mut donors: Vec<(NodeId, Description)>,
    ) -> Result<(NodeId, Description)> {
        let unsuited = Vec::from_iter(donors.iter().filter(|it| !self.suits(&it.1)).map(|it| it.0));
        let handicap = |id| if unsuited.contains(&id) { ATTEMPTS.into() } else { 0 };
        let Fetch { turns, gone, sunk_ms, .. } = &mut self.fetch;
        // One that keeps going away is waited for only while the copy gains by it.
        let patience_ms = if self.survey.sunk_ms == *sunk_ms { 0 } else { self.survey.sunk_ms };
        gone.take_if(|(_, at_ms)| self.now_ms >= *at_ms + patience_ms.min(DONOR_WAIT_MS_MAX));
        donors.retain(|(id, _)| gone.is_none_or(|(awaited, _)| *id == awaited));
        let tried = |id| turns.get(&id).unwrap_or(&0) + handicap(id);
        let Some(donor) = donors.into_iter().min_by_key(|(id, _)| tried(*id)) else {
            return Err(Failure::other(match gone {
                Some((id, _)) => {
                    format!("node {id} has stopped half way through a copy, and may return")
                }
                None => NO_DONOR.into(),
            }));
        };
        *turns.entry(donor.0).or_default() += 1;
        (*gone, *sunk_ms) = (None, self.survey.sunk_ms);
        Ok(donor)
    }

    pub(super) fn fetch_from(
        &mut self,
        donor @ (id, description): (NodeId, Description),
    ) -> Action {
        let block = description.position.block;
        match is_archive(id) {
            true => tracing::warn!(block, "copying from {}", DonorName(id)),
            false => tracing::info!(donor = id, block, "copying"),
        }
        (self.fetch.donor, self.outlook.ballot) = (Some(donor), self.sound_ballot);
        self.fetch_state()
    }

    fn fetch_state(&mut self) -> Action {
        let (donor, description) = self.fetch.donor.expect("one has been chosen");
        // Applying a byte of log takes longer than copying and checking a byte of store.
        let is_recent = |store: &StoreView| {
            (!self.is_far_behind(&description) || description.unapplied_bytes < store.bytes)
                && self.can_serve(&description, store.position)
        };
        let (store, candidate) =
            (self.survey.store.filter(is_recent), self.candidate().filter(is_recent));
        let is_sound = self.survey.genesis_is_whole && self.fetch.unreadable.is_empty();
        self.fetch.candidate = match candidate {
            _ if is_sound && store.is_some_and(|it| it.is_whole) => None,
            Some(candidate) if is_sound => Some(candidate.position),
            _ => {
                self.fetch.candidate = None;
                return Action::FetchState { donor, keeps_store: store.is_some() };
            }
        };
        self.fetch_log()
    }

    fn fetch_log(&self) -> Action {
        let store = self.fetch.candidate.unwrap_or(self.survey.applied());
        let donor = self.fetch.donor.expect("one has been chosen");
        self.move_base(donor, store).unwrap_or_else(|| self.copy_log())
    }

    fn copy_log(&self) -> Action {
        let (donor, _) = self.fetch.donor.expect("one has been chosen");
        Action::CopyLog { donor, applied: self.applied_against(donor) }
    }

    fn fetch_failed(&mut self, failure: Failure) -> Action {
        if failure.cause == Cause::Diverged {
            // No leader could send the entry that would stop this node.
            return Action::Fail(failure);
        } else if self.fetch.is_optional {
            tracing::warn!("the leader will have to send the log: {failure}");
            return self.plan();
        }
        self.recourse.failing_since_ms.get_or_insert(self.now_ms);
        // A peer has sent enough to fill the volume, so there is a sound copy.
        let needs_room = failure.cause == Cause::NoSpace && !self.fetch.unreadable.is_empty();
        self.setback = Some(failure);
        // Even a store that has applied nothing needs the first entry, which may be only beside no store.
        if self.survey.store.is_some() && self.last().index < self.applied().max(1) {
            self.enter(Phase::ReachingStore, Action::AskLogs)
        } else if needs_room {
            self.enter(Phase::Fetching, Action::MakeRoom)
        } else {
            self.fail_attempt(None)
        }
    }

    /// Applying the whole log may take far longer than any copy. So it needs an operator's order, and comes last.
    fn may_begin_at_genesis(&self) -> bool {
        let has_tried_all = match self.settings.has_archives {
            true => self.recourse.were_asked,
            false => {
                self.recourse.failing_since_ms.is_some_and(|it| self.now_ms >= it + PATIENCE_MS)
            }
        };
        let Survey { store, candidate, .. } = self.survey;
        let has_no_other = store.is_none()
            && candidate.is_none_or(|it| it.position.index == 0)
            && self.fetch.gone.is_none();
        self.order.is_some() && has_tried_all && has_no_other && self.can_replay()
    }

    /// Whether it has the genesis, and a log from the first entry.
    pub(super) fn can_replay(&self) -> bool {
        self.survey.genesis_is_whole && self.log.base.index == 0 && self.last().index > 0
    }

    /// One that an earlier attempt or run copied, if it is still worth installing.
    fn candidate(&self) -> Option<StoreView> {
        let is_of_use = |it: &StoreView| it.is_whole && it.position.index >= self.applied();
        self.survey.candidate.filter(|it| is_of_use(it) && self.fetch.candidate_misses < ATTEMPTS)
    }

    fn is_far_behind(&self, donor: &Description) -> bool {
        donor.unapplied_bytes > self.settings.segment_bytes.saturating_mul(FAR_BEHIND_SEGMENTS)
    }

    /// Whether the store has all that it needs to open.
    pub(super) fn is_whole(&self) -> bool {
        self.survey.genesis_is_whole
            && self.survey.store.is_some_and(|store| store.is_whole)
            && self.supports(self.log.base, self.survey.applied())
            && self.last().index >= self.applied().max(1)
    }
}

/// What replaces the damage that `failure` names, if it names any.
pub fn remedy(failure: &Failure) -> Option<Action> {
    match &failure.cause {
        Cause::LogEntry(index) => Some(Action::RepairEntry(*index)),
        Cause::Part(file) => Some(Action::Discard(file.clone(), failure.clone())),
        _ => None,
    }
}
