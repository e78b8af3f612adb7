//! Opening the store, fitting the log to it, and the end of each attempt.

use forewarn_consensus::Claim;
use forewarn_types::alarm;

use super::fetch::remedy;
use super::{Phase, Recovery};
use crate::{Action, Cause, Failure, Finding, Loss, Result, ensure};

impl Recovery {
    pub(super) fn opening_store(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        match (done, outcome) {
            (Action::OpenStore, Ok(_)) => {
                self.outlook.waiting = None;
                self.enter(Phase::Ready, Action::Finish)
            }
            (Action::OpenStore, Err(failure)) if let Some(remedy) = remedy(&failure) => {
                self.setback = Some(failure);
                remedy
            }
            (Action::OpenStore, Err(failure)) if failure.cause == Cause::OtherHistory => {
                (self.setback, self.before) = (Some(failure), self.log.shape.id_at(self.applied()));
                self.enter(Phase::ReplacingEnd, Action::Mark(Loss::OtherHistory))
            }
            (Action::OpenStore | Action::Discard(..), Err(failure)) => {
                let failure = self.compound(Some(failure)).step("cannot open the ledger");
                if failure.may_pass() {
                    self.fail_attempt(Some(failure))
                } else {
                    Action::Fail(failure)
                }
            }
            (Action::RepairEntry(index), Err(failure)) if failure.fault().is_none() => {
                let advice = alarm!(
                    DataIncomplete,
                    "the store opens only with entry {}. Start a member that has a sound copy. If none has, stop \
                     this node, move `data/store` aside, and start it again. `forewarn resume --lost` then gives \
                     up the blocks from there on",
                    index
                );
                self.fail_attempt(Some(Failure::from(advice).after(&failure)))
            }
            (Action::RepairEntry(_), Err(failure)) => self.fail_attempt(Some(failure)),
            (Action::RepairEntry(_) | Action::Discard(..), Ok(_)) => self.succeed(),
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    /// The log may be an old one whose dead end reaches the store, so only its commit mark is believed.
    pub(super) fn replacing_end(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        match (done, outcome) {
            (done @ Action::Mark(_), Err(failure)) => return self.insist(done, failure),
            (Action::Mark(_), Ok(_)) => {
                self.vote_while_waiting();
                return self.search(self.applied());
            }
            (_, Ok(Finding::Donors(donors))) => {
                if let Ok((donor, _)) = self.choose(donors) {
                    return Action::CopyLog { donor, applied: 0 };
                }
            }
            // In a stopped cluster no donor may have committed that far, so a failure here ends nothing.
            _ => {}
        }
        match self.log.shape.contains(self.before) {
            true => self.enter(Phase::ReachingStore, Action::AskLogs),
            false => self.succeed(),
        }
    }

    /// No peer can say that the store's entries are committed, but the best log of all holds them.
    pub(super) fn reaching_store(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        outcome
            .and_then(|_| self.reach_store(done))
            .unwrap_or_else(|it| self.fail_attempt(Some(it)))
    }

    fn reach_store(&mut self, done: Action) -> Result<Action> {
        let (applied, end) = (self.applied().max(1), self.last().index);
        Ok(match done {
            Action::AskLogs => {
                let absent = self.absent(self.order.clone().as_ref());
                if !absent.is_empty() {
                    return Err(Failure::from(alarm!(
                        DataIncomplete,
                        "the log lacks the store's entry {}, and the members {:?} do not answer",
                        applied,
                        absent
                    )));
                }
                Action::Reread
            }
            Action::Reread => {
                let own = self.last().max(self.log.claim.last);
                let last = self.peers.iter().fold(own, |last, peer| last.max(peer.best));
                // The store says nothing of a log that is older than itself.
                Action::RepairLog {
                    claim: Claim { last, ..self.log.claim },
                    applied: 0,
                    with_peers: true,
                }
            }
            Action::RepairLog { claim, .. } => {
                ensure!(
                    end >= applied || claim.last.index < applied,
                    "no member that answers has a sound copy of entry {}",
                    end + 1
                );
                let unread = match self.log.has_unread {
                    true => ", unless in sectors that this node cannot read, and keeps trying",
                    false => "",
                };
                ensure!(
                    end >= applied,
                    "entry {applied} is committed, but in no member's log{unread}. To give it up, stop \
                     this node, move `data/store` aside, and start it again. But if every member says so, and no \
                     archive has a checkpoint, {}",
                    way_on_without_stores(self.can_replay().then_some(self.log.last_block))
                );
                // If the cluster has the same entry, the store is of another history, and is kept for the operator.
                let is_foreign =
                    self.setback.as_ref().is_some_and(|it| it.cause == Cause::OtherHistory);
                match is_foreign && self.log.shape.contains(self.before) {
                    true => self.fail_attempt(None),
                    false => self.succeed(),
                }
            }
            done => self.unexpected(done, Ok(Finding::Nothing)),
        })
    }

    pub(super) fn succeed(&mut self) -> Action {
        (self.outlook.waiting, self.recourse.failing_since_ms) = (None, None);
        self.plan()
    }

    pub(super) fn fail_attempt(&mut self, failure: Option<Failure>) -> Action {
        self.setback = Some(self.compound(failure));
        self.vote_while_waiting();
        self.enter(Phase::Planning, Action::TakeBackParts)
    }

    /// The archive may be away for long, and a cold start waits for every node.
    pub(super) fn vote_while_waiting(&mut self) {
        if self.outlook.unnoted == 0 {
            self.outlook.ballot = self.sound_ballot;
        }
    }
}

/// `replayable` is the block to which the genesis and the log lead. A backup may reach further than that.
fn way_on_without_stores(replayable: Option<u64>) -> String {
    match replayable {
        None => "move nothing: restore a backup".into(),
        Some(block) => format!(
            "the genesis and the log lead to block {block}. If a backup has that block, move nothing, and \
             restore that. Otherwise move every member's store aside, and run `forewarn resume --lost`"
        ),
    }
}

#[test]
fn a_forced_start_from_the_genesis_is_advised_only_where_it_can_work() {
    use forewarn_types::{Entry, LogId, Payload, Position};

    let advice = |genesis_is_whole, base| {
        let settings = super::Settings {
            id: 0,
            members: Default::default(),
            remembered: LogId::default(),
            segment_bytes: 1,
            blocks_before: 0,
            short_log_bytes: 0,
            has_archives: false,
        };
        let (mut machine, position) = (Recovery::new(0, settings), Position { index: 9, block: 8 });
        let ids = (1..=5).map(|index| LogId { term: 1, index });
        ids.for_each(|id| machine.log.shape.push(&Entry { id, payload: Payload::NoOp }));
        (machine.log.base.index, machine.log.last_block) = (base, 4);
        machine.survey.store = Some(crate::StoreView { position, bytes: 1, is_whole: true });
        machine.survey.genesis_is_whole = genesis_is_whole;
        let repair = Action::RepairLog { claim: Claim::default(), applied: 0, with_peers: true };
        machine.reach_store(repair).unwrap_err().to_string()
    };
    assert!(advice(true, 0).contains("lead to block 4. If a backup has that block, move nothing"));
    for said in [advice(false, 0), advice(true, 2)] {
        assert!(said.ends_with("move nothing: restore a backup"), "{said}");
    }
}
