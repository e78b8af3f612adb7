//! The term of a forced start.
//!
//! Histories are told apart and ordered by their terms: those of logs, archives, replicas and operators' orders.
//! So **a forced start's term is a leap above every term of any earlier history**, also of one that no disk has.
//! It leaps from the highest that anything shows, and from the clock, for those of which nothing is left in reach.

use forewarn_types::LogId;

use crate::core::Core;
use crate::election::PreVote;
use crate::{Doubt, Force};

/// The clock's terms count from the start of 2026. JSON's and Prometheus's numbers hold them exactly until 2043.
const EPOCH_MS: u64 = 1_767_225_600_000;
/// No clock and no sign takes a leap's start beyond this, so a wild one leaves terms to use.
pub(crate) const TERM_SHOWN_MAX: u64 = 1 << 56;

/// A leap for each second. A forced start takes two at most, and listens for longer, so none outruns the clock.
fn term_at(wall_ms: u64) -> u64 {
    wall_ms.saturating_sub(EPOCH_MS).saturating_mul(Force::TERM_LEAP / 1_000)
}

impl Core {
    /// In place of the `next` term of an ordinary election.
    pub(crate) fn forced_term(&self, next: u64, pre_vote: &PreVote) -> u64 {
        let remembered = pre_vote.answers.values().map(|it| it.remembered);
        let signs = self.campaign.doubts.iter().filter_map(|it| match it {
            Doubt::Replica(_, id) | Doubt::Archive(id) => Some(*id),
            _ => None,
        });
        let elsewhere = self.campaign.elsewhere.map(|it| it.0);
        let seen = remembered.chain(signs).chain(elsewhere).map(|it: LogId| it.term);
        let order = self.voter.order(self.now_ms);
        let ordered = order.map(|it| it.used_term.max(term_at(it.wall_ms)));
        let shown = seen.chain(ordered).max().unwrap_or(0).min(TERM_SHOWN_MAX);
        next.max(shown + 1) + Force::TERM_LEAP + self.draw(Force::TERM_LEAP)
    }
}

#[cfg(test)]
mod tests;
