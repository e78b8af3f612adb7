//! A filter's cursor: what it follows, and how far it has been delivered.
//!
//! The node that is polled does the search, and gives [`Order`]s to the node that keeps the cursor.
//! It takes the changes before it writes them to its client, and then says whether they arrived. No other
//! poll runs between the two. If it falls silent nobody knows, so the filter ends. Any order may be
//! given twice.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use alloy_eips::BlockNumHash;
use alloy_primitives::U128;
use forewarn_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::args::Filter;
use crate::attempt::Attempt;
use crate::clients::ClientId;
use crate::error::Error;

/// How long a poll that has taken changes may be silent.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(5);
/// How many of a balancer's tries that took changes a filter remembers, and how many of its second tries.
const ATTEMPTS_KEPT: usize = 16;

/// What a filter follows.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Topic {
    Blocks,
    /// There is no pool to watch, so these are the committed transactions.
    Transactions {
        whole: bool,
    },
    Logs(Arc<Filter>),
}

impl Topic {
    pub fn terms(&self) -> usize {
        if let Self::Logs(filter) = self { filter.terms() } else { 0 }
    }

    /// Where its client has asked it to start.
    pub fn start(&self) -> Option<Place> {
        let Self::Logs(filter) = self else { return None };
        filter.blocks.start().map(|block| Place { block, given: 0 })
    }
}

/// Where a filter goes on. One block may have more changes than a client takes in one reply.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    pub block: u64,
    /// Its changes that come before this place.
    pub given: usize,
}

impl Place {
    pub fn after(block: u64) -> Self {
        Self { block: block + 1, given: 0 }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Order {
    Look(Attempt),
    /// The same for `eth_getFilterLogs`, which is given a place only while the filter is unread.
    LookAtAll(Attempt),
    /// There is nothing for the filter from `from` to before `next`.
    Pass {
        from: Place,
        next: Place,
        head: BlockNumHash,
    },
    /// The changes from the poll's place to before `next` are about to be written.
    Take {
        poll: Poll,
        next: Place,
        head: BlockNumHash,
    },
    /// They are still on their way.
    Hold(Poll),
    Settle {
        poll: Poll,
        is_sent: bool,
    },
    Remove,
    /// From a keeper to the node that was polled: whether it may yet settle.
    Inquire(Poll),
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Poll {
    pub ticket: u64,
    pub from: Place,
    pub attempt: Attempt,
    /// The node that was polled. One of 0.5.0 does not say.
    #[serde(default)]
    pub node: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Outcome {
    Found {
        topic: Topic,
        /// `None` while another poll has changes on their way, or the filter is doubted.
        next: Option<Place>,
        head: BlockNumHash,
    },
    Done,
    /// Another poll was first.
    Overtaken,
    /// The poll is open, and needs no [`Order::Hold`]: a shared filter's keeper inquires.
    Watched,
}

/// A filter's id, and the client that gives it. Only its owner finds a filter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Handle(pub U128, pub ClientId);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cursor {
    #[serde(default)]
    pub owner: ClientId,
    pub topic: Topic,
    #[serde(flatten)]
    pub progress: Progress,
}

/// The part of a cursor that orders change.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The first change that no poll has taken.
    pub next: Place,
    /// That of the node which last moved it. `next` means nothing in a history without this block.
    head: BlockNumHash,
    /// The last poll that took changes.
    last: Option<Poll>,
    /// Whether it has yet to say what became of them.
    is_unsettled: bool,
    /// From then on its client may count on polls alone.
    #[serde(default)]
    is_polled: bool,
    /// Tries that have taken changes.
    #[serde(rename = "firsts")]
    takers: VecDeque<Attempt>,
    /// Second tries that have come. Kept apart, so that ordinary polls do not push them out.
    seconds: VecDeque<Attempt>,
    #[serde(default)]
    forgotten_takers: Forgotten,
    #[serde(default)]
    forgotten_seconds: Forgotten,
    /// The ticket of the last poll that was given up. Its `Take` may still be on its way.
    #[serde(default)]
    abandoned: Option<u64>,
}

pub(crate) fn not_found() -> Error {
    Error::failed("filter not found")
}

/// The node that made a filter.
pub(super) fn first_keeper(id: U128) -> NodeId {
    id.wrapping_to()
}

impl Cursor {
    pub fn new(owner: ClientId, topic: Topic, head: BlockNumHash) -> Self {
        let next = topic.start().unwrap_or(Place::after(head.number));
        Self { owner, topic, progress: Progress { next, head, ..Progress::default() } }
    }

    /// `None` if changes may have been lost, which ends the filter. The poll that has changes on their way
    /// last said so when it was `heard`. A cursor that `is_doubted` does not move.
    pub fn obey(&mut self, order: Order, heard: &mut Instant, is_doubted: bool) -> Option<Outcome> {
        let (progress, now) = (&mut self.progress, Instant::now());
        match order {
            Order::Look(attempt) | Order::LookAtAll(attempt) => {
                let is_poll = matches!(order, Order::Look(_));
                progress.is_polled |= is_poll;
                progress.replace_first_try(attempt)?;
                if progress.is_unsettled && now - *heard > SILENCE_MAX {
                    return None;
                }
                let is_free = !progress.is_unsettled && !is_doubted;
                let is_unread = !progress.is_polled && self.topic.start() == Some(progress.next);
                let next = (is_free && (is_poll || is_unread)).then_some(progress.next);
                return Some(Outcome::Found {
                    topic: self.topic.clone(),
                    next,
                    head: progress.head,
                });
            }
            Order::Pass { from, next, head } if !is_doubted && progress.is_free_at(from) => {
                (progress.next, progress.head) = (next, head);
            }
            Order::Take { poll, .. } | Order::Hold(poll) if progress.is_last(poll) => {
                *heard = now;
            }
            Order::Take { poll, next, head } if !is_doubted && progress.may_take(poll) => {
                (progress.next, progress.head) = (next, head);
                (progress.last, progress.is_unsettled) = (Some(poll), true);
                remember(poll.attempt, &mut progress.takers, &mut progress.forgotten_takers);
                *heard = now;
            }
            Order::Settle { poll, is_sent: true } if progress.is_last(poll) => {
                progress.is_unsettled = false;
            }
            Order::Settle { poll, is_sent: false } => {
                progress.abandoned = Some(poll.ticket);
                if progress.is_last(poll) {
                    progress.give_back(poll);
                }
            }
            Order::Remove => {}
            _ => return Some(Outcome::Overtaken),
        }
        Some(Outcome::Done)
    }
}

impl Order {
    /// Whether it comes from a client's call, and so keeps the filter alive.
    pub fn is_look(self) -> bool {
        matches!(self, Self::Look(_) | Self::LookAtAll(_))
    }
}

impl Progress {
    pub fn unsettled(&self) -> Option<Poll> {
        self.last.filter(|_| self.is_unsettled)
    }

    fn is_last(&self, poll: Poll) -> bool {
        self.last.is_some_and(|last| last.ticket == poll.ticket)
    }

    fn is_free_at(&self, from: Place) -> bool {
        !self.is_unsettled && self.next == from
    }

    /// A try may come after a later one, from a node that was frozen. Nobody reads its reply.
    fn may_take(&self, Poll { ticket, from, attempt, .. }: Poll) -> bool {
        self.is_free_at(from)
            && self.abandoned != Some(ticket)
            && match try_of(&self.seconds, attempt) {
                Some(second) => second == attempt,
                None => !self.forgotten_seconds.may_have(attempt),
            }
    }

    fn give_back(&mut self, poll: Poll) {
        (self.next, self.last, self.is_unsettled) = (poll.from, None, false);
        self.takers.retain(|taker| *taker != poll.attempt);
    }

    /// The client has had nothing from the first try. `None` if later changes have been taken since,
    /// or if another second try has come: either may be the late one, whose reply nobody reads.
    fn replace_first_try(&mut self, attempt: Attempt) -> Option<()> {
        if !attempt.is_second {
            // With no time, no later poll could show that it is not a late try either.
            let is_undated = attempt.time_ms.is_none();
            return (!is_undated || !self.forgotten_seconds.may_have(attempt)).then_some(());
        }
        if let Some(second) = try_of(&self.seconds, attempt) {
            return (second == attempt).then_some(());
        }
        match try_of(&self.takers, attempt) {
            Some(taker) => {
                self.give_back(self.last.filter(|last| last.attempt == taker && !taker.is_second)?);
            }
            None if self.forgotten_takers.may_have(attempt) => return None,
            None => {}
        }
        if !self.forgotten_seconds.may_have(attempt) {
            remember(attempt, &mut self.seconds, &mut self.forgotten_seconds);
        }
        Some(())
    }
}

/// The latest time of the tries that a list has dropped. One that had no time counts as 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Forgotten(Option<u64>);

impl Forgotten {
    /// Whether a try of the same request may be among them.
    fn may_have(self, attempt: Attempt) -> bool {
        attempt.request.is_some() && self.0.is_some() && attempt.time_ms <= self.0
    }
}

/// A try of the same request.
fn try_of(kept: &VecDeque<Attempt>, attempt: Attempt) -> Option<Attempt> {
    kept.iter().copied().find(|it| it.request == attempt.request)
}

fn remember(attempt: Attempt, kept: &mut VecDeque<Attempt>, forgotten: &mut Forgotten) {
    if attempt.request.is_none() || kept.contains(&attempt) {
        return;
    }
    if kept.len() >= ATTEMPTS_KEPT {
        let dropped = kept.pop_back().filter(|it| it.time_ms != crate::attempt::unsaid_time());
        forgotten.0 = forgotten.0.max(dropped.map(|it| it.time_ms.unwrap_or(0)));
    }
    kept.push_front(attempt);
}

#[test]
fn a_try_that_an_older_node_passes_on_is_not_taken_for_a_forgotten_one() {
    let passed_on = r#"{"request": 1, "is_second": true, "arrival": 2}"#;
    assert!(!Forgotten(Some(5)).may_have(serde_json::from_str(passed_on).unwrap()));
}
