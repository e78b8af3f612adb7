//! The checker that a hash implies a receipt.

use std::collections::BTreeMap;
use std::time::Duration;

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256};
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

/// A gateway that gave out a transaction's hash has let go of it. Its nonce must have been used, or
/// it must have been invalid at its turn, or an earlier nonce must have stayed away.
pub(super) fn check_let_go(standings: &Standings, submission: &Submission, now_ms: u64) -> Checked {
    let (transaction, history) = (&submission.transaction, &standings[&submission.sender]);
    let (nonce, envelope) = (transaction.nonce(), &transaction.envelope);
    let cost = U256::from(envelope.gas_limit()) * U256::from(envelope.max_fee_per_gas());
    let stood_for = |at: u64| {
        let first = history.iter().find(|it| it.account.nonce == at).map_or(0, |it| it.from_ms);
        let end = history.iter().find(|it| it.account.nonce > at).map_or(now_ms, |it| it.by_ms);
        pipeline_time(end - first)
    };
    let excuses = |Standing { account, .. }: &Standing| {
        account.nonce > nonce
            || account.nonce == nonce && account.balance < cost + envelope.value()
            || account.nonce < nonce && stood_for(account.nonce) >= HOLD_TIME
    };
    require(since(standings, submission).iter().any(excuses), Promise::HashImpliesReceipt, || {
        format!("nonce {nonce} of {} got its hash, and was dropped", submission.sender)
    })
}
