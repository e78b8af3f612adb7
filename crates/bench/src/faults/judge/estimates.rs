//! Judges estimates and fills against what a sweep needs in the model, and the payments that were signed with them.

use super::history::History;
use super::{Promise, Verdict};
use crate::faults::corner::{FILL, sweep_input};
use crate::faults::record::{Estimated, Failed, Item, Lack};

/// A transaction's own gas, two cold slots, and the contract's other instructions but its stores.
const SWEEP_GAS: u64 = 21_000 + 2 * 2_100 + 1_333;
/// How any failure of a fill begins, but a revert.
const NOT_FILLED: &str = "not filled in: ";
/// Causes that blame the payment, and not the node. None is true of these clients' sweeps.
const BLAMES: [&str; 6] =
    ["insufficient funds", "gas required", "out of gas", "invalid", "nonce", "an equal"];

/// The nonce and the limit are those of one committed block, which covers every earlier receipt.
pub(super) fn estimate(history: &History, estimated: &Estimated, verdict: &mut Verdict) {
    let &Estimated { span, is_fill, wallet, from, to, nonce, gas } = estimated;
    let first = history.receipted.before(span.start).max(history.opening.block);
    let blocks = history.blocks.range(first..).map(|(&number, _)| number);
    let mut blocks = blocks.take_while(|&number| history.not_before(number) <= span.end);
    let fits = |block| {
        let least = least_gas(history, from, to, block);
        // A fill may raise its limit, so that equal payments differ.
        let most = if is_fill { u64::MAX } else { least + 2_400 + least / 60 };
        history.value(Item::Nonce(wallet), block) == nonce.into() && (least..=most).contains(&gas)
    };
    verdict.check(Promise::EstimatesAreEnough, blocks.any(fits), || {
        let nonce = history.value(Item::Nonce(wallet), first);
        let least = least_gas(history, from, to, first);
        format!(
            "{estimated:?} fits no block from {first}, which has nonce {nonce} and needs {least}"
        )
    });
}

/// For a sweep of some value between two lockers, after `block`.
fn least_gas(history: &History, from: u64, to: u64, block: u64) -> u64 {
    let is_empty = |locker| history.value(Item::Locker(locker), block) == 0;
    let input = sweep_input(from, to).into_iter().map(|byte| if byte == 0 { 4 } else { 16 });
    let emptying = if is_empty(from) { 100 } else { 2_900 };
    let filling = if is_empty(to) { 20_000 } else { 2_900 };
    SWEEP_GAS + input.sum::<u64>() + emptying + filling
}

/// Such a failure has the code of a revert, and yet is not final.
pub(super) fn is_fill_put_off(failed: &Failed) -> bool {
    let Lack::Error { message, .. } = &failed.lack else { return false };
    let cause = message.strip_prefix(NOT_FILLED).filter(|_| failed.method == FILL);
    cause.is_some_and(|cause| !BLAMES.iter().any(|it| cause.starts_with(it)))
}
