//! Judges statements, and feeds that go by cursors. Each must show an unbroken stretch of the model's events, and may
//! say that there is no more only once it has shown all that had a receipt.

use super::history::History;
use super::{Promise, Verdict};
use crate::faults::record::{Page, Shown, Walk, Way};

pub(super) fn walk(history: &History, walk: &Walk, verdict: &mut Verdict) {
    let Walk { wanted, first, way, pages } = walk;
    let promise =
        if *way == Way::Following { Promise::CursorsResume } else { Promise::StatementsAreExact };
    let due = match way {
        Way::Descending => Box::new(newest_first(history, walk)),
        _ => history.events(*first, wanted),
    };
    let mut due = due.peekable();
    for Page { span, shown, is_last } in pages {
        let mut slip = shown.iter().find_map(|shown| {
            let next = due.next().map(|(_, next)| next);
            (next.as_ref() != Some(shown)).then(|| format!("{shown:?} came, not {next:?}"))
        });
        if slip.is_none() && *is_last {
            let receipted = history.receipted.before(span.start);
            let left =
                due.peek().filter(|(block, _)| *way == Way::Descending || *block <= receipted);
            slip = left.map(|(_, left)| format!("it ended before {left:?}"));
        }
        verdict.check(promise, slip.is_none(), || {
            format!(
                "{span:?}: {}, for {wanted:?} from block {first}, {way:?}",
                slip.as_deref().unwrap_or_default()
            )
        });
        // After one slip, all the rest would be out of step too.
        if slip.is_some() {
            return;
        }
    }
}

/// From where the statement began, unless a later event had a receipt by then.
fn newest_first(history: &History, walk: &Walk) -> impl Iterator<Item = (u64, Shown)> + use<> {
    let mut all = Vec::from_iter(history.events(walk.first, &walk.wanted));
    let receipted = walk.pages.first().map_or(0, |page| history.receipted.before(page.span.start));
    let top = walk.pages.iter().flat_map(|page| &page.shown).next();
    let began = all.iter().rposition(|(_, event)| Some(event) == top).map_or(0, |at| at + 1);
    all.truncate(began.max(all.partition_point(|(block, _)| *block <= receipted)));
    all.into_iter().rev()
}
