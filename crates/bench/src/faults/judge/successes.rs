//! Judges which of a transaction's calls succeeded: only once it was committed, and one of those
//! that came together.

use super::history::{History, Transaction};
use super::{Promise, Verdict};
use crate::faults::record::{Answer, Sent};

const SECOND: u64 = 1_000_000;
/// For this long after a node learns of a commit, equal bytes are a duplicate.
const WINDOW: u64 = 2 * SECOND;
/// A call that took longer may have met a failure that the record does not show.
const UNTROUBLED: u64 = SECOND;
/// The error of a node that has just started or was held up, and cannot tell whether a repeat is late.
const UNDATED: &str = "undated: ";

pub(super) fn transaction(history: &History, transaction: &Transaction, verdict: &mut Verdict) {
    let Transaction { signed, sends, place, .. } = transaction;
    let succeeded = |sent: &Sent| matches!(sent.answer, Answer::Receipt(_) | Answer::Hash(_));
    let is_duplicate = |sent: &Sent| matches!(sent.answer, Answer::Duplicate(_));
    let is_undated = |sent: &Sent| matches!(&sent.answer, Answer::Error { message, .. } if message.starts_with(UNDATED));
    // Each tells the client not to send again.
    let settles = |sent: &Sent| succeeded(sent) || is_duplicate(sent) || is_undated(sent);

    // A receipt names its place, and is judged as durable.
    for sent in sends.iter().filter(|it| settles(it) && !matches!(it.answer, Answer::Receipt(_))) {
        let in_time = place.is_some_and(|(block, _)| history.not_before(block) <= sent.span.end);
        verdict.check(Promise::SuccessMeansCommitted, in_time, || {
            format!("{sent:?} came before any commit: in the end {signed:?} is at {place:?}")
        });
    }
    let Some((block, _)) = *place else { return };

    // A call reached its node before it was answered, and no node knew of a block before it was made.
    let window_end = history.not_before(block).saturating_add(WINDOW);
    let inside: Vec<_> = sends.iter().filter(|sent| sent.span.end < window_end).collect();
    let successes = inside.iter().filter(|sent| succeeded(sent)).count();
    let is_calm = |sent: &Sent| {
        sent.span.end - sent.span.start < UNTROUBLED && !history.is_troubled(sent.span)
    };
    let nothing_failed = !inside.is_empty() && sends.iter().all(|it| settles(it) && is_calm(it));
    // The call that succeeded may be one that cannot be shown to be inside.
    let unclaimed = nothing_failed && !sends.iter().any(|sent| succeeded(sent));
    verdict.check(Promise::SuccessMeansCommitted, successes <= 1 && !unclaimed, || {
        format!("{successes} calls succeeded for {signed:?}, among {inside:?}")
    });

    // Later ones get the original answer. A node may be unsure in a run's first 2 s or after a pause, but never mistaken.
    for sent in sends.iter().filter(|sent| is_duplicate(sent) || is_undated(sent)) {
        let Some(known) = history.served_at(sent.span.node, block) else { continue };
        // A run logs that it has caught up just after it begins to answer.
        let lately = sent.span.start.saturating_sub(WINDOW)..sent.span.end + SECOND;
        let may_be_unsure = is_undated(sent)
            && (history.may_have_caught_up(sent.span.node, lately)
                || history.may_have_lain(sent.span, known + WINDOW + SECOND));
        let is_late = sent.span.start > known + WINDOW + SECOND && !may_be_unsure;
        verdict.check(Promise::ResubmissionIsSafe, !is_late, || {
            format!("{sent:?}, though that node had served its block, {block}, at {known}")
        });
    }
}
