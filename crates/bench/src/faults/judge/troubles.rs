//! When the record shows that something had failed, which the manual lets cost a client an answer.

use std::ops::Range;

use foldhash::HashMap;

use super::SECOND;
use crate::faults::record::{Event, Span};

/// How long after a failure has ended it may still cost a call its answer.
const AFTERMATH: u64 = 3 * SECOND;
/// Orders during which nothing fails.
const HARMLESS: [&str; 4] = ["rules", "operator", "fork", "remove-client"];

#[derive(Default)]
pub(super) struct Troubles {
    /// Each failure's time, with its aftermath.
    failures: Vec<Range<u64>>,
    /// Those of them in which a fault was held.
    faults: Vec<Range<u64>>,
    /// For each node, when each of its runs may have caught up.
    restarts: HashMap<usize, Vec<Range<u64>>>,
    /// When each node was stopped, with a second to read what came meanwhile.
    pauses: Vec<(usize, Range<u64>)>,
    /// When each node had been killed, and its process had yet to end.
    deaths: Vec<(usize, Range<u64>)>,
    /// The record cannot show failures.
    pub is_unwatched: bool,
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start <= other.end && other.start <= one.end
}

impl Troubles {
    pub fn new(events: &[Event]) -> Self {
        let mut all = Self::default();
        // Faults whose nodes have not all been seen to serve again.
        let mut lasting = Vec::new();
        for event in events {
            match event {
                Event::Fault { at, held_ms, kind, .. } if !HARMLESS.contains(&kind.as_str()) => {
                    let end = at + 1_000 * held_ms;
                    all.faults.push(*at..end + AFTERMATH);
                    all.fail(*at..end);
                    lasting.push(*at);
                }
                Event::Paused { at, node, held_ms } => {
                    all.pauses.push((*node, *at..at + 1_000 * held_ms + SECOND))
                }
                Event::Killed { during, node } => all.deaths.push((*node, during.clone())),
                Event::Whole { at } => lasting.drain(..).for_each(|began| all.fail(began..*at)),
                Event::Shaken { after, by } => all.fail(*after..*by),
                Event::CaughtUp { after, by, node } => {
                    all.restarts.entry(*node).or_default().push(*after..*by);
                    all.fail(*after..*by);
                }
                Event::Unwatched => all.is_unwatched = true,
                _ => {}
            }
        }
        all
    }

    fn fail(&mut self, during: Range<u64>) {
        self.failures.push(during.start..during.end + AFTERMATH);
    }

    pub fn shows_fault(&self, during: Range<u64>) -> bool {
        self.faults.iter().any(|it| overlap(it, &during))
    }

    pub fn may_have_failed(&self, during: Range<u64>) -> bool {
        self.is_unwatched || self.failures.iter().any(|it| overlap(it, &during))
    }

    pub fn may_have_caught_up(&self, node: usize, during: Range<u64>) -> bool {
        self.restarts.get(&node).is_some_and(|all| all.iter().any(|it| overlap(it, &during)))
    }

    pub fn was_paused(&self, span: Span) -> bool {
        self.pauses
            .iter()
            .any(|(paused, at)| *paused == span.node && overlap(at, &(span.start..span.end)))
    }

    pub fn was_dying(&self, node: usize, at: u64) -> bool {
        self.deaths.iter().any(|(killed, during)| *killed == node && during.contains(&at))
    }

    /// Whether a call may have lain unread at a node that stopped before `by`.
    pub fn may_have_lain(&self, span: Span, by: u64) -> bool {
        let covers = |at: &Range<u64>| at.start <= by && at.contains(&span.start);
        self.pauses.iter().any(|(paused, at)| *paused == span.node && covers(at))
    }
}
