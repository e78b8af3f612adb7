//! Judges deadlines, and what clients were told of their transactions' fates.

use foldhash::HashMap;

use super::history::{History, Transaction};
use super::{Promise, SECOND, Verdict};
use crate::faults::record::{Answer, Event, Fate, Status};

/// How a refusal for lateness begins.
pub(super) const EXPIRED: &str = "transaction expired";
/// A node tries for this long to catch up with a leader.
const UNKNOWN_AFTER: u64 = 5 * SECOND;

pub(super) fn all(history: &History, events: &[Event], verdict: &mut Verdict) {
    let time_of = |block| history.blocks.get(&block).and_then(|it| it.time_ms).unwrap_or(0);
    let numbers = Vec::from_iter(history.blocks.keys().copied());
    let applied = history.transactions.values();
    let used_in = HashMap::from_iter(
        applied.filter_map(|it| Some(((it.signed.wallet, it.signed.nonce), it.place?.0))),
    );
    // By the final chain, with the block that decides it.
    let fate_of = |Transaction { signed, place, .. }: &Transaction| {
        let is_in_time = |&block: &u64| signed.deadline_ms.is_none_or(|it| time_of(block) <= it);
        match (place, used_in.get(&(signed.wallet, signed.nonce))) {
            (Some((block, _)), _) => Some((Fate::Applied, *block)),
            (_, Some(block)) if is_in_time(block) => Some((Fate::Superseded, *block)),
            _ => Some((Fate::Expired, *numbers.get(numbers.partition_point(is_in_time))?)),
        }
    };
    for transaction @ Transaction { signed, place, sends, .. } in history.transactions.values() {
        if let (Some(deadline_ms), Some((block, _))) = (signed.deadline_ms, *place) {
            verdict.check(Promise::FinalAnswers, time_of(block) <= deadline_ms, || {
                format!("{signed:?} is in block {block}, whose time is {}", time_of(block))
            });
        }
        for sent in sends {
            if matches!(&sent.answer, Answer::Error { message, .. } if message.starts_with(EXPIRED))
            {
                let fate = fate_of(transaction);
                verdict.check(
                    Promise::FinalAnswers,
                    matches!(fate, Some((Fate::Expired, _))),
                    || format!("{signed:?}: {sent:?}, but in the end it is {fate:?}"),
                );
            }
        }
    }
    for event in events {
        let Event::Status(status @ Status { id, span, fate: told }) = event else { continue };
        let fate = history.transactions.get(id).and_then(fate_of);
        let is_right = match told {
            Fate::Unknown => span.end - span.start >= UNKNOWN_AFTER,
            Fate::Pending => {
                fate.is_none_or(|(_, block)| history.receipted.before(span.start) < block)
            }
            _ => fate.is_some_and(|(fate, _)| fate == *told),
        };
        verdict.check(Promise::FinalAnswers, is_right, || {
            format!("{status:?}, but in the end it is {fate:?}")
        });
    }
}
