//! Judges each answer that a client got against the history.

use foldhash::HashMap;

use super::history::{History, Transaction};
use super::{Promise, Verdict, is_refusal};
use crate::faults::record::{Answer, Item, LookedUp, Read, Sent};

/// EIP-7966's "not ready", and EIP-1474's "unavailable" and "limit exceeded".
const NOT_TAKEN: [i64; 3] = [5, -32_002, -32_005];
/// EIP-7966's "timeout".
const UNKNOWN: i64 = 4;
const TOO_LONG: &str = "transaction takes too long";
/// The refusal that rests on the load, not on any state.
pub(super) const FOR_LOAD: &str = "txpool is full";

pub(super) fn transaction(history: &History, transaction: &Transaction, verdict: &mut Verdict) {
    let Transaction { signed, sends, receipts, place } = transaction;
    let original = receipts.iter().min_by_key(|(span, _)| span.end);
    for (span, receipt) in receipts {
        let block = history.blocks.get(&receipt.block);
        let stands = *place == Some((receipt.block, receipt.index))
            && block.is_some_and(|block| block.hash == receipt.block_hash);
        verdict.check(Promise::Durable, stands && receipt.hash == signed.hash, || {
            format!("{span:?} gave {receipt:?}, but in the end {signed:?} is at {place:?}")
        });
        if let Some((_, first)) = original.filter(|(_, first)| !std::ptr::eq(*first, *receipt)) {
            verdict.check(Promise::ResubmissionIsSafe, first == receipt, || {
                format!("{span:?} gave {receipt:?} after {first:?}")
            });
        }
    }

    let mut all_turned_away = true;
    for sent in sends {
        let Answer::Error { code, message } = &sent.answer else {
            all_turned_away = false;
            let hash = match sent.answer {
                Answer::Hash(hash) => Some(hash),
                Answer::Duplicate(hash) => hash,
                _ => continue,
            };
            verdict.check(Promise::ResubmissionIsSafe, hash == Some(signed.hash), || {
                format!("{sent:?} is not the hash of {signed:?}")
            });
            continue;
        };
        // No transaction of these clients is slow, and their key is never ended.
        let is_possible = (is_refusal(*code) || NOT_TAKEN.contains(code) || *code == UNKNOWN)
            && !message.starts_with(TOO_LONG);
        verdict.check(Promise::AdvisoryHints, is_possible, || format!("{signed:?}: {sent:?}"));
        all_turned_away &= is_refusal(*code) || NOT_TAKEN.contains(code);
        if is_refusal(*code) && !message.starts_with(FOR_LOAD) {
            let receipted = original.is_some_and(|(span, _)| span.end < sent.span.start);
            let invites_another = place.is_some() && message.starts_with("nonce too low");
            verdict.check(Promise::ResubmissionIsSafe, !receipted && !invites_another, || {
                format!("{signed:?} is at {place:?}, but {sent:?}")
            });
            refusal(history, transaction, sent, message, verdict);
        }
    }
    if all_turned_away {
        verdict.check(Promise::RefusedIsNotApplied, place.is_none(), || {
            format!("{signed:?} is at {place:?}, but all that came of sending it was {sends:?}")
        });
    }
}

/// The state that a refusal quotes must be in the final chain, justify it, and be no older than
/// what had been receipted when the transaction was first sent.
fn refusal(
    history: &History,
    transaction: &Transaction,
    sent: &Sent,
    message: &str,
    verdict: &mut Verdict,
) {
    let signed = transaction.signed;
    let number_after = |word| {
        let rest = message.split_once(word)?.1;
        rest.split(|it: char| !it.is_ascii_digit()).next()?.parse::<u128>().ok()
    };
    let (nonce, state) = (Item::Nonce(signed.wallet), number_after("state: "));
    let (item, quoted) = if message.starts_with("nonce too low") {
        (nonce, state.filter(|&state| state > signed.nonce.into()))
    } else if message.starts_with("nonce too high") {
        (nonce, state.filter(|&state| state < signed.nonce.into()))
    } else if message.starts_with("insufficient funds") {
        let have = number_after("have ").filter(|&have| have < history.cost(signed));
        (Item::Balance(signed.wallet), have)
    } else if message.starts_with(super::finals::EXPIRED)
        || message.starts_with(super::orders::BARRED)
    {
        return;
    } else {
        // The clients send nothing that could be invalid for any other reason.
        return verdict.check(Promise::AdvisoryHints, false, || format!("{signed:?}: {sent:?}"));
    };
    let floor = history.receipted.before(transaction.first_sent());
    let sound = quoted.is_some_and(|value| history.had(item, value, floor, sent.span.end));
    verdict.check(Promise::RefusalsRestOnCommits, sound, || {
        format!("{signed:?}: {sent:?}, which the chain from block {floor} on does not bear out")
    });
}

pub(super) fn lookup(history: &History, looked: &LookedUp, verdict: &mut Verdict) {
    let place = history.transactions.get(&looked.id).and_then(|it| it.place);
    if let (None, Some((block, _))) = (&looked.receipt, place) {
        verdict.check(Promise::ExactReads, history.served_before(looked.span) < block, || {
            format!("{looked:?}, though that node had served its block, {block}")
        });
        let covers = history.receipted.before(looked.span.start) < block;
        verdict.check(Promise::PendingCoversReceipts, covers, || {
            format!("{looked:?}, though a receipt had named its block, {block}, or a later one")
        });
    }
}

/// `starts` has the times at which each node's processes began, in order.
pub(super) fn read(
    history: &History,
    read: &Read,
    starts: &HashMap<usize, Vec<u64>>,
    verdict: &mut Verdict,
) {
    let Read { span, values, .. } = read;
    verdict.check(Promise::NoFalseNone, true, String::new);
    let Some((number, hash)) = read.block else {
        let floor = history.receipted.before(span.start);
        for &(item, value) in values {
            let covers = history.had(item, value, floor, span.end);
            verdict.check(Promise::PendingCoversReceipts, covers, || {
                format!("{span:?}: pending {item:?} was {value}, but not in block {floor} or later")
            });
        }
        return;
    };
    // A node that has gone back to before the corner opened is judged below.
    if number >= history.opening.block {
        let committed = history.blocks.get(&number).map(|block| block.hash);
        verdict.check(Promise::ExactReads, committed == Some(hash), || {
            format!("{span:?}: block {number} was {hash}, but in the end is {committed:?}")
        });
        for &(item, value) in values {
            let right = history.value(item, number);
            verdict.check(Promise::ExactReads, value == right, || {
                format!("{span:?}: {item:?} in block {number} was {value}, not {right}")
            });
        }
    }
    if read.latest {
        let floor = history.receipted.before(span.start);
        for &(item, value) in values.iter().filter(|(item, _)| matches!(item, Item::Nonce(_))) {
            verdict.check(
                Promise::PendingCoversReceipts,
                value >= history.value(item, floor),
                || format!("{span:?}: {item:?} was {value}, which is from before block {floor}"),
            );
        }
        let started =
            starts.get(&span.node).and_then(|all| all.iter().rfind(|&&at| at < span.start));
        let missed = started.map_or(0, |&at| history.receipted.before(at));
        let floor = missed.max(history.served_before(*span));
        verdict.check(Promise::CaughtUpFirst, number >= floor, || {
            format!("{span:?}: latest was {number}; it had served, or restarted after, {floor}")
        });
    }
}

/// Adds up what one node reports, with no help from the model but the fees in the receipts.
pub(super) fn totals(history: &History, closing: &Read, verdict: &mut Verdict) {
    let sum = |wanted: fn(Item) -> bool| {
        let values = closing.values.iter().filter(|(item, _)| wanted(*item));
        values.fold(0, |sum: u128, (_, value)| sum.saturating_add(*value))
    };
    let (node, deposits) = (closing.span.node, sum(|item| item == Item::Deposits));
    let lockers = sum(|item| matches!(item, Item::Locker(_)));
    verdict.check(Promise::MoneyConserved, lockers == deposits, || {
        format!("on node {node} the lockers hold {lockers}, and their contract {deposits}")
    });
    let funded = history.opening.wallets.iter().fold(0, |sum, it| it.1.saturating_add(sum));
    let paid = history.fees.iter().filter(|it| Some(it.0) <= closing.block.map(|block| block.0));
    let fees = paid.fold(0, |sum, it| it.1.saturating_add(sum));
    let held = sum(|item| matches!(item, Item::Balance(_) | Item::Deposits));
    verdict.check(Promise::MoneyConserved, held.saturating_add(fees) == funded, || {
        format!("on node {node}, {held} is left of {funded} after fees of {fees}")
    });
}
