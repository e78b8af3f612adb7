//! Judges calls that got no result. None may deny what exists, and a node that is seen to be well turns none away.
//!
//! A busy machine is a fault and an overload that the record does not show. So a node counts as well only by what it
//! did: it gave quick receipts for new payments, with no gap, from some seconds before the call until after it.

use std::ops::Range;

use foldhash::HashMap;

use super::answers::FOR_LOAD;
use super::estimates::is_fill_put_off;
use super::history::History;
use super::{Promise, SECOND, Verdict, is_refusal};
use crate::faults::ports::PATIENCE;
use crate::faults::record::{Answer, Asked, Event, Failed, Lack, Sent, Span};

/// Such a receipt takes no longer, and the next is asked for within as long.
const QUICK: u64 = SECOND / 5;
/// Longer than a node takes to call itself behind or cut off.
const BEFORE: u64 = 3 * SECOND;
const AFTER: u64 = SECOND / 2;
/// The time that a node gives a call, a trace or a search.
const WORK_MAX: u64 = 5 * SECOND;
/// Invalid input and parameters, a key that is refused, and a call that reverts. Each says that asking again is no use.
const FINAL: [i64; 4] = [-32_000, -32_602, 4100, 3];
/// In the error for a send, of a node that is recovering, behind or cut off.
const NOT_TAKEN: &str = "did not take this copy";
/// In its errors for reads. Others may rest on an archive, an index or a peer, or on threads that give way to payments.
const UNFIT: [&str; 3] = ["is recovering", "cannot catch up", "more calls than it can answer"];
/// A command that took longer may have waited for a node that the machine held up.
const COMMAND_MAX: u64 = SECOND;

pub(super) fn all(history: &History, events: &[Event], verdict: &mut Verdict) {
    let spells = quick_spells(history);
    let is_well = |Span { node, start, end }| {
        let covers = |it: &Range<u64>| it.start + BEFORE <= start && end + AFTER <= it.end;
        spells.get(&node).is_some_and(|all| all.iter().any(covers))
            && !history.troubles.may_have_failed(start..end + AFTER)
    };
    for event in events {
        match event {
            Event::Sent(sent) if is_well(sent.span) => {
                verdict
                    .check(Promise::ServesWhenWell, !is_turned_away(sent), || format!("{sent:?}"));
            }
            Event::Failed(failed @ Failed { span, asked, lack, .. }) => {
                let code = if let Lack::Error { code, .. } = lack { Some(*code) } else { None };
                let is_in_time = span.end - span.start < WORK_MAX;
                let denies = matches!(lack, Lack::Null)
                    || code.is_some_and(|it| FINAL.contains(&it) && (is_in_time || it != FINAL[0]));
                let denies = denies && !is_fill_put_off(failed);
                let receipted = history.receipted.before(span.start);
                let exists = !matches!(asked, Asked::Block(block) if *block > receipted);
                verdict.check(Promise::NoFalseNone, !(denies && exists), || {
                    format!("{failed:?}, after a receipt from block {receipted}")
                });
                if matches!(lack, Lack::Error { message, .. } if UNFIT.iter().any(|it| message.contains(it)))
                    && is_well(*span)
                {
                    verdict.check(Promise::ServesWhenWell, false, || format!("{failed:?}"));
                }
            }
            // A scheduled change is refused while an earlier run's is due, or if its time has passed.
            Event::Declined { during, command } if !command.contains("--at") => {
                let has_cause = history.troubles.may_have_failed(during.clone())
                    || during.end - during.start >= COMMAND_MAX;
                verdict.check(Promise::ServesWhenWell, has_cause, || {
                    format!("`{command}` failed in {during:?}")
                });
            }
            _ => {}
        }
    }
}

fn is_turned_away(sent: &Sent) -> bool {
    match &sent.answer {
        Answer::Error { code, message } => {
            message.starts_with(FOR_LOAD) || !is_refusal(*code) && message.contains(NOT_TAKEN)
        }
        // A connection that was idle may have ended long before.
        Answer::Silence => u128::from(sent.span.end - sent.span.start) >= PATIENCE.as_micros(),
        _ => false,
    }
}

/// For each node, the times throughout which it gave quick receipts.
fn quick_spells(history: &History) -> HashMap<usize, Vec<Range<u64>>> {
    let mut spans = Vec::new();
    for transaction in history.transactions.values() {
        let paid = transaction.sends.iter().filter(|it| matches!(it.answer, Answer::Receipt(_)));
        spans
            .extend(paid.map(|it| it.span).filter(|it| it.end <= transaction.first_sent() + QUICK));
    }
    spans.sort_unstable_by_key(|span| span.start);
    let mut spells = HashMap::<_, Vec<Range<u64>>>::default();
    for Span { node, start, .. } in spans {
        let own = spells.entry(node).or_default();
        match own.last_mut().filter(|last| start <= last.end + QUICK) {
            Some(last) => last.end = start,
            None => own.push(start..start),
        }
    }
    spells
}
