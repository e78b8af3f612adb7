//! Judges subscriptions and filters. Each must show an unbroken stretch of the final chain, which
//! begins when it was made.

use super::history::History;
use super::{Promise, SECOND, Verdict};
use crate::faults::record::{End, Feed, Shown, Span};

/// A node closes a socket for which it has had no block in this time.
const SILENCE_MAX: u64 = 10 * SECOND;
/// A poll's node that is silent for this long has failed.
const POLL_MAX: u64 = 5 * SECOND;

pub(super) fn feed(history: &History, feed: &Feed, verdict: &mut Verdict) {
    let Feed { opened, is_filter, wanted, deliveries, end } = feed;
    let promise =
        if *is_filter { Promise::FiltersMissNothing } else { Promise::SubscriptionsSkipNothing };
    let mut due = due_from(history, feed, first_block(history, feed)).peekable();
    let what =
        |span: &Span, how: String| format!("{span:?}: {how}, for {wanted:?} since {opened:?}");
    for (span, all_shown) in deliveries {
        // After one slip, all the rest would be out of step too.
        for shown in all_shown {
            let next = due.next().map(|(_, next)| next);
            let held = next.as_ref() == Some(shown);
            verdict.check(promise, held, || what(span, format!("{shown:?} came, not {next:?}")));
            if !held {
                return;
            }
        }
        // A backlog may take several polls, but an empty one says that there is none.
        if all_shown.is_empty() {
            let served = history.served_before(Span { node: opened.node, ..*span });
            let missed = due.peek().filter(|(block, _)| *block <= served);
            let how = || what(span, format!("nothing came, though its node had {missed:?}"));
            verdict.check(promise, missed.is_none(), how);
            if missed.is_some() {
                return;
            }
        }
    }
    let last = deliveries.last().map_or(*opened, |(span, _)| *span);
    match *end {
        End::Left(at) if !is_filter && last.end + SILENCE_MAX < at => {
            let span = Span { node: opened.node, start: at - SILENCE_MAX, end: at };
            let missed = due.peek().filter(|(block, _)| *block <= history.served_before(span));
            // A node that is paused can neither deliver nor close.
            let may_be_paused = history.troubles.is_unwatched || history.troubles.was_paused(span);
            // Nor can one that was killed, and a busy machine may take seconds to close its sockets.
            let is_excused = may_be_paused || history.troubles.was_dying(span.node, at);
            let how = || what(&span, format!("nothing came, though its node had {missed:?}"));
            verdict.check(promise, missed.is_none() || is_excused, how);
        }
        End::NotFound(span) => {
            let has_cause = history.troubles.may_have_failed(opened.start..span.end)
                || span.end - last.start >= POLL_MAX;
            verdict.check(promise, has_cause, || what(&span, "it was not found".into()));
        }
        _ => {}
    }
}

/// Where the feed began, if that is after what its node had served, and no later than the first
/// block that was made after it. Otherwise the nearer of those.
fn first_block(history: &History, feed: &Feed) -> u64 {
    let first = feed.deliveries.iter().flat_map(|(_, shown)| shown).next();
    let began = first.and_then(|shown| match shown {
        Shown::Hash(hash) => {
            history.blocks.values().find(|it| it.hash == *hash).map(|it| it.number)
        }
        Shown::Head(number, _) => Some(*number),
        Shown::Log(log) => Some(log.block),
        Shown::Transfer(_) | Shown::Other(_) => None,
    });
    let latest = history.first_made_after(feed.opened.end).unwrap_or(u64::MAX);
    began.unwrap_or(u64::MAX).max(history.served_before(feed.opened) + 1).min(latest)
}

/// A filter gives only a block's hash.
fn due_from<'a>(
    history: &'a History,
    feed: &'a Feed,
    first: u64,
) -> impl Iterator<Item = (u64, Shown)> {
    history.events(first, &feed.wanted).map(|(block, shown)| match shown {
        Shown::Head(_, hash) if feed.is_filter => (block, Shown::Hash(hash)),
        shown => (block, shown),
    })
}
