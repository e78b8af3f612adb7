//! The checker that an early nonce waits for as long as its sender makes progress.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_primitives::Address;
use forewarn_types::Account;

use super::books::Submission;
use super::pipeline_time;
use crate::checkers::{Checked, Promise, require};

/// How long a sender must have stood still before the nonce that it needs counts as never sent.
const HOLD_TIME: Duration = Duration::from_secs(5);

/// A value that an account has had.
#[derive(Clone, Copy)]
pub(super) struct Standing {
    pub account: Account,
    /// How many transactions had been applied by then.
    pub after: usize,
    /// It came about between these: its block's time, and that of the commit.
    pub from_ms: u64,
    pub by_ms: u64,
}

pub(super) type Standings = BTreeMap<Address, Vec<Standing>>;

/// The sender's standings since a submission.
pub(super) fn since<'a>(standings: &'a Standings, submission: &Submission) -> &'a [Standing] {
    let history = &standings[&submission.sender];
    &history[history.partition_point(|it| it.after <= submission.after) - 1..]
}

/// A call has been told that its sender's next nonce is still `expected`.
pub(super) fn check_wait(
    standings: &Standings,
    sender: Address,
    expected: u64,
    now_ms: u64,
) -> Checked {
    let history = &standings[&sender];
    let first = history.iter().find(|it| it.account.nonce == expected).map_or(0, |it| it.from_ms);
    let end = history.iter().find(|it| it.account.nonce > expected).map_or(now_ms, |it| it.by_ms);
    require(pipeline_time(end - first) >= HOLD_TIME, Promise::GapsAreWaitedFor, || {
        format!("{sender} stood at nonce {expected} for only {} ms", end - first)
    })
}
