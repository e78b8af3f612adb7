//! What comes between a step that failed and its next attempt.
//!
//! For [`PATIENCE_MS`] that is only a pause. After it, a node whose disk is full, read-only or failing votes by what
//! it can read in place, and a file with bad sectors is blanked if the other nodes are seen to be sound.
//! After [`UNREADABLE_MS`], one that can read too little for that votes by its record outside `data/`.

use std::path::PathBuf;

use forewarn_consensus::Claim;
use forewarn_disk::Fault;

use super::{Ballot, PATIENCE_MS, Phase, RETRY_MS, Recovery};
use crate::{Action, Cause, Failure, Finding, Result};

/// The record may be seconds behind the log, so a fault that passes soon is waited out.
pub const UNREADABLE_MS: u64 = 5 * PATIENCE_MS;

#[derive(Clone, Debug, Default)]
pub struct Stall {
    /// When the first of the attempts that have failed in a row began.
    since_ms: Option<u64>,
    retry: Option<Retry>,
    /// With the term. Sectors may heal or fail meanwhile, so this is the best that any reading has shown.
    in_place: Option<(u64, Claim)>,
    read_again_ms: u64,
    bad_file: PathBuf,
}

#[derive(Clone, Debug)]
struct Retry {
    action: Action,
    failure: Failure,
    votes: bool,
    may_blank: bool,
}

impl Stall {
    pub fn is_under_way(&self) -> bool {
        self.retry.is_some()
    }

    pub fn note_attempt(&mut self, began_ms: u64, has_worked: bool) {
        self.since_ms = (!has_worked).then(|| self.since_ms.unwrap_or(began_ms));
    }
}

impl Recovery {
    /// For a step that no peer can stand in for. It is repeated while the disk is full or failing.
    pub(super) fn insist(&mut self, action: Action, failure: Failure) -> Action {
        if !failure.may_pass() {
            return Action::Fail(failure);
        }
        let is_late = self.stall.since_ms.is_some_and(|it| self.now_ms >= it + PATIENCE_MS);
        let votes = is_late
            && self.outlook.phase == Phase::Inspecting
            && action != Action::Tidy
            && failure.fault().is_some_and(Fault::may_pass);
        self.stall(Retry { action, failure, votes, may_blank: is_late })
    }

    /// Goes on with `action` after a pause. If it `votes`, that is as an emptied disk.
    pub(super) fn wait(&mut self, failure: Failure, votes: bool, action: Action) -> Action {
        self.outlook.waits_at = Some(self.last());
        self.outlook.claimed = Some(self.log.claim.best());
        self.stall(Retry { action, failure, votes, may_blank: false })
    }

    pub(super) fn withdraw_ballot(&mut self) {
        (self.outlook.ballot, self.stall.in_place) = (Ballot::None, None);
    }

    fn stall(&mut self, retry: Retry) -> Action {
        let is_due = self.stall.in_place.is_none() || self.now_ms >= self.stall.read_again_ms;
        let reads = (retry.votes || retry.may_blank) && is_due;
        let next = if reads { Action::ReadInPlace } else { self.after_reading(&retry) };
        self.stall.retry = Some(retry);
        next
    }

    pub(super) fn stalled(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        let retry = self.stall.retry.take().expect("it is under way");
        let next = match (done, outcome) {
            (Action::Sleep { .. }, _) => return retry.action,
            (Action::ReadInPlace, outcome) => {
                if let Ok(Finding::InPlace { term, claim }) = outcome {
                    let all = self.stall.in_place.into_iter().chain([(term, claim)]);
                    self.stall.in_place =
                        all.max_by_key(|(term, it)| (it.last, it.committed, *term));
                }
                // Bad sectors are slow.
                let pause_ms = PATIENCE_MS.max(4 * (self.now_ms - self.began_ms));
                self.stall.read_again_ms = self.now_ms + pause_ms;
                self.after_reading(&retry)
            }
            (Action::FindBadFile { .. }, Ok(Finding::BadFile(file))) => {
                self.stall.bad_file = file;
                Action::AskLogs
            }
            (Action::AskLogs, _) => {
                let is_shown = |claim: &Claim| claim.best().index >= self.outlook.unnoted;
                let own = self.stall.in_place.map(|it| it.1).filter(is_shown).map(|it| it.last);
                if self.may_blank(retry.is_of_log(), own) {
                    Action::Blank(self.stall.bad_file.clone())
                } else {
                    let rule = "it is replaced only while the cluster has a leader, or enough other \
                                members answer";
                    self.pause(Failure::other(rule).after(&retry.failure))
                }
            }
            (_, Err(failure)) => self.pause(failure.after(&retry.failure)),
            (_, Ok(_)) => self.pause(retry.failure.clone()),
        };
        self.stall.retry = Some(retry);
        next
    }

    fn after_reading(&mut self, retry: &Retry) -> Action {
        if let Some((term, claim)) = self.stall.in_place.filter(|_| retry.votes) {
            self.outlook.ballot = Ballot::Stuck { term, claim };
        } else if let Some(ballot) = Ballot::by_record(self.settings.remembered)
            && self.outlook.phase == Phase::Inspecting
            && retry.failure.fault().is_some_and(Fault::may_pass)
            && self.stall.since_ms.is_some_and(|it| self.now_ms >= it + UNREADABLE_MS)
        {
            self.outlook.ballot = ballot;
        }
        match retry.failure.cause {
            _ if retry.may_blank => Action::FindBadFile { of_log: retry.is_of_log() },
            // As when a copy must cut a sealed segment whose footer is damaged.
            Cause::LogEntry(index) if self.outlook.phase > Phase::Inspecting => {
                Action::RepairEntry(index)
            }
            _ => self.pause(retry.failure.clone()),
        }
    }

    fn pause(&mut self, failure: Failure) -> Action {
        self.outlook.report(Some(failure));
        Action::Sleep { ms: RETRY_MS }
    }
}

impl Retry {
    /// No file of the log may be replaced once it is open.
    fn is_of_log(&self) -> bool {
        matches!(self.action, Action::OpenLog { .. })
    }
}
