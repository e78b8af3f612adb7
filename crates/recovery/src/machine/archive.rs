//! Turning to an archive for what no peer gives. An archive may be slow or away, so it comes last.
//!
//! | The node | Takes | When |
//! |---|---|---|
//! | Has no store that opens | A checkpoint that its log has passed, and the entries between | Peers have failed to give one for [`PATIENCE_MS`], though all answer and none has caught up |
//! | Lacks the entry that a forced start must reach | Entries up to there, and a checkpoint if it needs one | At once if its store opens, and otherwise once peers have failed for as long |
//!
//! An archive may have lost a period that this log needs, while a peer's log began after it and has reached the entry.
//! So a node whose store opens turns to its peers after each attempt that leaves it short.
//!
//! Only an order makes a log longer. An archive may end in a history that the cluster has left, and the
//! operator's command has asked every node about that.

use forewarn_types::{LogId, NodeId};

use super::{PATIENCE_MS, Phase, Recovery};
use crate::{Action, Description, Failure, Finding, Result};

#[derive(Clone, Debug, Default)]
pub struct Recourse {
    /// When the first attempt failed, of those since the archives last had a turn.
    pub(super) failing_since_ms: Option<u64>,
    turns: usize,
    /// The archives have had a turn.
    pub(super) were_asked: bool,
    /// An archive has been copied from since the peers last had a turn.
    was_tried: bool,
    /// An order's entry that only other nodes' archives hold. Those nodes copy it, and one of them leads.
    elsewhere: Option<LogId>,
}

impl Recovery {
    /// The entry that a forced start must reach, if the log does not and this node's archives may.
    pub(super) fn lacked_entry(&self) -> Option<LogId> {
        let wanted = self.order.as_ref().map_or(self.survey.archived, |it| it.archived);
        Some(wanted).filter(|&it| !self.log.shape.covers(it) && Some(it) != self.recourse.elsewhere)
    }

    pub(super) fn turn_to_archives(&mut self) -> Option<Action> {
        let (Recourse { failing_since_ms, turns, .. }, lacks) =
            (&self.recourse, self.lacked_entry().is_some());
        let is_due = match self.is_whole() {
            // Once the order has lapsed, the lost may be back, and a start must not wait for an archive.
            true => lacks && (self.order.is_some() || *turns == 0),
            false => failing_since_ms.is_some_and(|it| self.now_ms >= it + PATIENCE_MS),
        };
        (is_due && self.settings.has_archives).then(|| {
            self.recourse.failing_since_ms = None;
            self.vote_while_waiting();
            if std::mem::take(&mut self.recourse.was_tried) && self.is_whole() {
                return self.fetch_if_far_behind();
            }
            self.enter(
                Phase::AskingArchives,
                if lacks { Action::AskArchives } else { Action::AskLogs },
            )
        })
    }

    pub(super) fn asking_archives(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        self.recourse.were_asked |= done == Action::AskArchives;
        match (done, outcome) {
            (Action::AskLogs, _) => {
                let is_stopped = !self.peers.iter().any(|it| it.standing.is_running());
                match is_stopped && self.absent(self.order.clone().as_ref()).is_empty() {
                    true => Action::AskArchives,
                    false => self.plan(),
                }
            }
            (_, Ok(Finding::Archives(all))) => match self.choose_archive(all) {
                Ok(archive) => {
                    self.recourse.was_tried = true;
                    let first = self.fetch_from(archive);
                    self.enter(Phase::Fetching, first)
                }
                Err(failure) => self.fail_attempt(Some(failure)),
            },
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    /// Those that will do take turns.
    pub(super) fn choose_archive(
        &mut self,
        all: Vec<Result<(NodeId, Description, LogId)>>,
    ) -> Result<(NodeId, Description)> {
        let will_do =
            |last| self.lacked_entry().map_or(self.log.shape.contains(last), |it| it == last);
        let fit =
            Vec::from_iter(all.iter().flatten().filter(|it| will_do(it.2)).map(|it| (it.0, it.1)));
        if fit.is_empty() && all.iter().all(Result::is_ok) {
            self.recourse.elsewhere = self.lacked_entry().or(self.recourse.elsewhere);
        }
        self.recourse.turns += 1;
        let nth = (self.recourse.turns - 1).checked_rem(fit.len());
        nth.map(|nth| fit[nth]).ok_or_else(|| {
            all.into_iter().find_map(Result::err).unwrap_or_else(|| {
                Failure::other(
                    "no peer gives what this node lacks, and no archive of its own can. If one ends past \
                     its log, `forewarn resume --lost` goes on from there",
                )
            })
        })
    }
}
