//! Judges log queries, calls, traces and batches against the model at the block that each named.

use super::history::History;
use super::{Promise, Verdict};
use crate::faults::record::{Batch, Called, Item, Logs, Shown, Span, Traced};

pub(super) fn logs(history: &History, logs: &Logs, verdict: &mut Verdict) {
    let Logs { span, first, last, latest, lockers, shown } = logs;
    if *latest {
        covers_receipts(history, *span, *last, verdict);
    }
    let due = history.logs(*first, lockers).take_while(|log| log.block <= *last);
    let due: Vec<_> = due.cloned().map(Shown::Log).collect();
    let is_committed = *last < history.opening.block || history.blocks.contains_key(last);
    verdict.check(Promise::LogsAreExact, is_committed && *shown == due, || {
        let at = shown.iter().zip(&due).take_while(|(shown, due)| shown == due).count();
        let (shown, due) = (shown.get(at), due.get(at));
        format!("{span:?}: log {at} of {lockers:?} in {first}..={last} was {shown:?}, not {due:?}")
    });
}

fn covers_receipts(history: &History, span: Span, block: u64, verdict: &mut Verdict) {
    let floor = history.receipted.before(span.start);
    verdict.check(Promise::PendingCoversReceipts, block >= floor, || {
        format!("{span:?} read block {block}, after a receipt from block {floor}")
    });
}

pub(super) fn call(history: &History, called: &Called, verdict: &mut Verdict) {
    let Called { block, from, to, .. } = *called;
    if called.pending {
        covers_receipts(history, called.span, block, verdict);
    }
    if block >= history.opening.block {
        let [moved, held] = [from, to].map(|locker| history.value(Item::Locker(locker), block));
        let right = [moved, if from == to { moved } else { held.saturating_add(moved) }];
        let sound = history.blocks.contains_key(&block) && called.returned == right;
        verdict.check(Promise::CallsSeeTheirBlock, sound, || {
            format!("{called:?}, but the final chain gives {right:?}, or lacks that block")
        });
    }
}

/// A sweep returns what it logs, and a payment nothing.
pub(super) fn trace(history: &History, traced: &Traced, verdict: &mut Verdict) {
    let place = history.transactions.get(&traced.id).and_then(|it| it.place);
    let right = place.map(|(block, index)| {
        let mut logs = history.logs(block, &[]).take_while(|log| log.block == block);
        logs.find(|log| log.index == index).map_or(&[][..], |log| &log.logged)
    });
    verdict.check(Promise::CallsSeeTheirBlock, right == Some(&traced.returned), || {
        format!("{traced:?}, but at {place:?} it returned {right:?}")
    });
}

pub(super) fn batch(history: &History, batch: &Batch, verdict: &mut Verdict) {
    let Some(&block) = batch.numbers.first() else { return };
    if batch.pending {
        covers_receipts(history, batch.span, block, verdict);
    }
    let is_right = |&(item, value): &(Item, u128)| value == history.value(item, block);
    let is_exact = block < history.opening.block
        || history.blocks.contains_key(&block) && batch.values.iter().all(is_right);
    let is_one = batch.numbers.iter().all(|&number| number == block);
    verdict.check(Promise::BatchReadsOneBlock, is_one && is_exact, || {
        format!("{batch:?} is not all of the final chain's block {block}")
    });
}
