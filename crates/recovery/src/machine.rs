//! The machine. Its state is a [`Phase`] and the action under way, and each phase's file has the table of
//! what follows each action.
//!
//! ```text
//! Inspecting --> RepairingLog --> Planning --> OpeningStore --> Ready
//!                                  ^    |           |
//!                                  |    v           v
//!                                  +- Fetching    ReplacingEnd
//!                                  |    |           |
//!                                  +- Installing    |
//!                                  +- ReachingStore +
//! ```
//!
//! A step that fails is made again after a pause: see `stall.rs`. Planning may go to Fetching by way of
//! AskingArchives: see `archive.rs`.

mod archive;
mod base;
mod fetch;
mod inspect;
mod quorum;
mod repair;
mod stall;
mod store;
#[cfg(test)]
mod tests;

use forewarn_consensus::Claim;
use forewarn_types::alarm::Alarm;
use forewarn_types::{LogId, Members, NodeId};

use self::archive::Recourse;
use self::fetch::Fetch;
use self::stall::Stall;
pub use self::stall::UNREADABLE_MS;
use crate::{Action, Failure, Finding, Input, LogView, Order, PeerLog, Result, Survey};

/// Between attempts.
pub const RETRY_MS: u64 = 250;
/// A read that has failed for this long is not expected to work again.
pub const PATIENCE_MS: u64 = 2_000;

#[derive(Clone, Debug)]
pub struct Settings {
    pub id: NodeId,
    /// As the configuration names them, which may be years old.
    pub members: Members,
    /// An entry that the node once applied, by its record outside `data/`.
    pub remembered: LogId,
    pub segment_bytes: u64,
    /// See [`supports`](crate::supports).
    pub blocks_before: u64,
    /// A node with no log copies all of one that is no longer than this before it serves.
    pub short_log_bytes: u64,
    pub has_archives: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    /// Reads the manifests, opens the log, and judges whether that is an old one.
    #[default]
    Inspecting,
    /// Makes the log as good as the disk shows that it was. It never gets worse after this.
    RepairingLog,
    /// Looks at what the store lacks. Every attempt begins here.
    Planning,
    /// Sees whether an archive must be the donor.
    AskingArchives,
    /// Copies state and committed entries from one donor.
    Fetching,
    /// Checks a copied checkpoint, and puts it in the store's place.
    Installing,
    OpeningStore,
    /// The store does not fit the log, whose end may never have committed.
    ReplacingEnd,
    /// The log ends before the store, and no running node can say what is committed.
    ReachingStore,
    Ready,
}

/// What the node may vote by.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Ballot {
    #[default]
    None,
    /// The disk fails reads or writes, so the log can be neither opened nor repaired. The node votes as one
    /// that is emptied, and only for a log that would meet its claim.
    Stuck { term: u64, claim: Claim },
    /// The log meets its claim, and only committed entries are added to it. `unused` is judged before the
    /// copy, after which the log no longer shows it.
    Copying { term: u64, unused: bool },
}

impl Ballot {
    /// For a node that knows only the entry that it has `remembered`, if any.
    pub fn by_record(remembered: LogId) -> Option<Self> {
        let claim = Claim { last: remembered, ..Claim::default() };
        (remembered.index > 0).then_some(Self::Stuck { term: remembered.term, claim })
    }
}

/// What others see of the machine. It must be visible before the next action begins.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outlook {
    pub phase: Phase,
    pub ballot: Ballot,
    /// The index that the store has applied, if the node remembers less. No vote may name less.
    pub unnoted: u64,
    pub waiting: Option<Alarm>,
    pub waits_at: Option<LogId>,
    pub claimed: Option<LogId>,
}

impl Outlook {
    /// Logs what is lacking, unless that is no news.
    pub fn report(&mut self, failure: Option<Failure>) {
        let alarm = failure.map(|it| it.alarm());
        if let Some(news) = alarm.as_ref().filter(|_| alarm != self.waiting) {
            tracing::warn!("{news}");
        }
        self.waiting = alarm;
    }
}

#[derive(Clone, Debug)]
pub struct Recovery {
    settings: Settings,
    pub(crate) outlook: Outlook,
    /// Whom to call, by the best log seen.
    pub(crate) members: Members,
    action: Action,
    began_ms: u64,
    now_ms: u64,
    // The latest findings.
    log: LogView,
    order: Option<Order>,
    survey: Survey,
    peers: Vec<PeerLog>,
    /// The failure that the actions under way are a response to.
    setback: Option<Failure>,
    /// An entry that the log held when the repair under way began.
    before: LogId,
    /// As the log was once it had been repaired.
    sound_ballot: Ballot,
    stall: Stall,
    fetch: Fetch,
    recourse: Recourse,
}

impl Recovery {
    pub fn new(now_ms: u64, settings: Settings) -> Self {
        Self {
            members: settings.members.clone(),
            settings,
            outlook: Outlook::default(),
            action: Action::Tidy,
            began_ms: now_ms,
            now_ms,
            log: LogView::default(),
            order: None,
            survey: Survey::default(),
            peers: Vec::new(),
            setback: None,
            before: LogId::default(),
            sound_ballot: Ballot::None,
            stall: Stall::default(),
            fetch: Fetch::default(),
            recourse: Recourse::default(),
        }
    }

    /// What is to be done now.
    pub fn action(&self) -> &Action {
        &self.action
    }

    /// Takes the outcome of [`Self::action`], and returns the next.
    pub fn step(&mut self, now_ms: u64, Input { outcome, log, order }: Input) -> &Action {
        (self.now_ms, self.log, self.order) = (now_ms, log, order);
        match &outcome {
            Ok(Finding::Survey(survey)) => self.survey = *survey,
            Ok(Finding::Logs(peers)) => self.peers.clone_from(peers),
            Ok(Finding::Donors(all)) => {
                self.fetch.highest_base = all.iter().map(|it| it.1.base.index).max().unwrap_or(0);
            }
            _ => {}
        }
        let done = self.action.clone();
        self.action = if self.stall.is_under_way() {
            self.stalled(done, outcome)
        } else {
            self.stall.note_attempt(self.began_ms, outcome.is_ok());
            match self.outlook.phase {
                Phase::Inspecting => self.inspecting(done, outcome),
                Phase::RepairingLog => self.repairing_log(done, outcome),
                Phase::Planning => self.planning(done, outcome),
                Phase::AskingArchives => self.asking_archives(done, outcome),
                Phase::Fetching => self.fetching(done, outcome),
                Phase::Installing => self.installing(done, outcome),
                Phase::OpeningStore => self.opening_store(done, outcome),
                Phase::ReplacingEnd => self.replacing_end(done, outcome),
                Phase::ReachingStore => self.reaching_store(done, outcome),
                Phase::Ready => self.unexpected(done, outcome),
            }
        };
        self.began_ms = now_ms;
        &self.action
    }

    fn enter(&mut self, phase: Phase, first: Action) -> Action {
        self.outlook.phase = phase;
        self.stall.note_attempt(self.now_ms, true);
        first
    }

    fn unexpected(&self, done: Action, outcome: Result<Finding>) -> Action {
        unreachable!("{done:?} gave {outcome:?} in {:?}", self.outlook.phase)
    }

    fn last(&self) -> LogId {
        self.log.shape.last()
    }

    fn applied(&self) -> u64 {
        self.survey.applied().index
    }

    /// `failure`, after the setback that led to it.
    fn compound(&mut self, failure: Option<Failure>) -> Failure {
        match (self.setback.take(), failure) {
            (Some(setback), Some(failure)) => failure.after(&setback),
            (setback, failure) => setback.or(failure).expect("something has failed"),
        }
    }
}
