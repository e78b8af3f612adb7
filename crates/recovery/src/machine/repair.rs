//! Making a log that was damaged near its end whole again, before the node follows any leader.
//!
//! An entry is given up only by force, and only when every member has answered that it has no sound
//! copy, and no archive has one. So an attempt that meets any other failure proves nothing, and is made again.

use std::fmt;

use forewarn_disk::Fault;
use forewarn_types::alarm::Public;
use forewarn_types::{NodeId, alarm, planted};

use super::{Ballot, Recovery};
use crate::{Action, Failure, Finding, Order, Result, is_archive};

impl Recovery {
    pub(super) fn repairing_log(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        let is_met = self.log.claim.is_met(&self.log.shape);
        match (done, outcome) {
            (Action::RepairLog { claim, .. }, _) if !is_met && planted("vote-with-cut-log") => {
                Action::GiveUp(claim)
            }
            // This node's own records come first, so that its peers need send only the rest. What
            // fails here is tried again with them.
            (Action::RepairLog { with_peers: false, .. }, _) if !is_met => Action::AskLogs,
            (Action::RepairLog { .. }, outcome) if !is_met => {
                self.setback =
                    outcome.err().filter(|_| !planted("forced-start-gives-up-after-any-failure"));
                Action::Refute { newest: self.running_end() }
            }
            (Action::RepairUnbroken, Err(_))
                if planted("forced-start-gives-up-after-any-failure") =>
            {
                self.give_up_if(self.order.clone())
            }
            (done @ Action::Rebase(_), Err(failure)) => self.insist(done, failure),
            (_, Err(failure)) => self.repair_later(failure),
            (Action::ServeLog | Action::Rebase(_) | Action::CopyLog { .. }, _)
            | (Action::Refute { .. }, Ok(Finding::Refuted)) => Action::Reread,
            (Action::Reread | Action::RepairLog { .. }, _) if is_met => Action::DropRemains,
            (Action::Reread, _) => {
                self.before = self.last();
                self.repair(false)
            }
            (Action::AskLogs, _) => self.repair(true),
            (Action::Refute { .. }, _) => match self.setback.take() {
                Some(failure) => self.repair_later(failure),
                None => self.nearest_base().unwrap_or_else(|| self.without_a_copy()),
            },
            (Action::AskBase { peer, .. }, Ok(Finding::Base(base))) => {
                let mark = self.log.claim.committed;
                let has_mark = mark.index > base.after.index || base.shape.contains(mark);
                let rebase = self.rebase(peer, base).ok().flatten().filter(|_| has_mark);
                rebase.unwrap_or_else(|| match is_archive(peer) {
                    true => {
                        self.repair_later(Failure::other("the archives are of another history"))
                    }
                    false => self.without_a_copy(),
                })
            }
            (_, Ok(Finding::Archives(all))) => match self.choose_archive(all) {
                Ok((donor, it)) if self.joins(&it) => Action::CopyLog { donor, applied: 0 },
                Ok((peer, _)) => Action::AskBase { peer, block: 0 },
                Err(failure) => self.repair_later(failure),
            },
            (Action::RepairUnbroken, _) => self.give_up_if(self.order.clone()),
            (Action::DropRemains | Action::GiveUp(_), _) => {
                self.withdraw_ballot();
                (self.outlook.waiting, self.setback) = (None, None);
                let (term, unused) = (self.log.term, self.log.shape.is_unused(self.log.term));
                self.sound_ballot = Ballot::Copying { term, unused };
                self.fetch_if_far_behind()
            }
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    fn repair(&self, with_peers: bool) -> Action {
        let claim = self.log.claim;
        // A log that never reached the store is an old one, and may end in entries that never committed.
        let applied = if claim.best().index < self.applied() { 0 } else { self.applied() };
        Action::RepairLog { claim, applied, with_peers }
    }

    fn without_a_copy(&mut self) -> Action {
        if self.order.is_some() && self.lacked_entry().is_some() {
            return Action::AskArchives;
        }
        // Files that cannot be joined to the claim are not given up with it.
        if self.order.is_some() { Action::RepairUnbroken } else { self.give_up_if(None) }
    }

    /// None of the peers that answered has a sound copy of the entry that the log needs next.
    fn give_up_if(&mut self, order: Option<Order>) -> Action {
        if self.last() != self.before {
            return self.repair_later(Failure::other("the log is being repaired"));
        }
        // A fault that passes must not cost the entry, so only the operator may do without these.
        let (absent, unread) = (self.absent(order.as_ref()), self.with_unread());
        if order.is_some_and(|it| unread.iter().all(|id| it.names(*id))) && absent.is_empty() {
            return Action::GiveUp(self.log.claim);
        }
        let advice = Advice { own_id: self.settings.id, kept: self.log.last_block, absent, unread };
        let alarm = alarm!(
            NoSoundCopy,
            "the log reached entry {}, and no member that answers has a sound copy of entry {}. {}",
            self.log.claim.best().index,
            self.last().index + 1,
            advice
        );
        self.repair_later(alarm.into())
    }

    /// A cold start need not wait for a node that only cannot write.
    fn repair_later(&mut self, failure: Failure) -> Action {
        let is_unwritable = matches!(failure.fault(), Some(Fault::Full | Fault::ReadOnly));
        if !is_unwritable {
            self.withdraw_ballot();
        }
        self.wait(failure, is_unwritable, Action::Reread)
    }
}

/// What to do about a damaged log that no peer can repair past block `kept`.
struct Advice {
    own_id: NodeId,
    kept: u64,
    absent: Vec<NodeId>,
    unread: Vec<NodeId>,
}

impl Public for Advice {}

impl fmt::Display for Advice {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { own_id, kept, absent, unread } = self;
        match absent.is_empty() {
            true if unread.is_empty() => write!(
                out,
                "To give up this log's blocks after {kept}, run `forewarn resume --lost {own_id}`"
            ),
            true => write!(
                out,
                "The members {unread:?} may have it in sectors that they cannot read, and keep \
                 trying. To give up this log's blocks after {kept}, name them in `forewarn resume --lost`"
            ),
            false => write!(
                out,
                "Start the members {absent:?}, or name those that are gone for good in \
                 `forewarn resume --lost`"
            ),
        }
    }
}
