//! Judges which of a transaction's calls succeeded: only once it was committed, and one of those
//! that came together.

use super::history::{History, Transaction};
use super::{Promise, SECOND, Verdict};
use crate::faults::record::{Answer, Sent, Span};

/// For this long after a node learns of a commit, equal bytes are a duplicate.
const WINDOW: u64 = 2 * SECOND;
/// A call that took longer may have met a failure that was not one of ours.
const UNTROUBLED: u64 = SECOND;
/// A busy machine may hold a node up for this long, and the record would not show it.
const HELD_UP: u64 = SECOND;
/// Of the times that a node notes.
const ROUNDING: u64 = SECOND / 100;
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
        let (troubles, Span { start, end, .. }) = (&history.troubles, sent.span);
        !troubles.shows_fault(start..end)
            && (end - start < UNTROUBLED || !troubles.may_have_failed(start..end))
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
        let (node, settled) = (sent.span.node, known + WINDOW + HELD_UP);
        let is_late = match is_undated(sent) {
            true => {
                sent.span.start > settled
                    && !history.troubles.may_have_caught_up(node, lately)
                    && !history.troubles.may_have_lain(sent.span, settled)
            }
            false => {
                let paid = history.paid_at(node, block);
                sent.span.start > paid.map_or(settled, |at| settled.min(at + WINDOW + ROUNDING))
            }
        };
        verdict.check(Promise::ResubmissionIsSafe, !is_late, || {
            format!("{sent:?}, though that node had served its block, {block}, at {known}")
        });
    }
}
