//! Finding out what the disk holds, before anything on it is repaired.

use super::{Phase, Recovery};
use crate::{Action, Finding, Loss, Result};

impl Recovery {
    pub(super) fn inspecting(&mut self, done: Action, outcome: Result<Finding>) -> Action {
        match (done, outcome) {
            (done, Err(failure)) => self.insist(done, failure),
            (Action::Tidy, _) => Action::Survey,
            (Action::Survey, _) => {
                let applied = self.survey.applied();
                if self.settings.remembered.index < applied.index {
                    self.outlook.unnoted = applied.index;
                }
                self.withdraw_ballot();
                Action::OpenLog { applied_block: applied.block }
            }
            (Action::OpenLog { .. }, _) if let Some(loss) = self.loss() => Action::Mark(loss),
            (Action::OpenLog { .. } | Action::Mark(_), _) => {
                // The configuration does not name those that joined later.
                if let Some((_, members)) = self.log.shape.members.last() {
                    self.members = members.clone();
                }
                self.enter(Phase::RepairingLog, Action::ServeLog)
            }
            (done, outcome) => self.unexpected(done, outcome),
        }
    }

    /// Judged now, since a log that has been repaired or copied would no longer show it.
    fn loss(&self) -> Option<Loss> {
        let reach = self.log.claim.best().max(self.last());
        if self.last().index == 0 && self.log.claim.last.index == 0 {
            tracing::warn!("there is no log: this node will copy its data from a peer");
            Some(Loss::NoLog)
        } else if (reach < self.settings.remembered || reach.index < self.applied())
            && !forewarn_types::planted("copying-hides-an-old-disk")
        {
            tracing::warn!("the log is older than what this node once applied");
            Some(Loss::OldLog)
        } else {
            None
        }
    }
}
