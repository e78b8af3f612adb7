//! The filters that this node keeps: what each follows, and how far it has been delivered.
//!
//! The node that is polled does the search, and gives [`Order`]s to the node that keeps the cursor.
//! It takes the changes before it writes them to its client, and then says whether they arrived. No other
//! poll runs between the two. If it falls silent nobody knows, so the filter ends. Any order may be
//! given twice.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use alloy_eips::BlockNumHash;
use alloy_primitives::U128;
use forewarn_types::NodeId;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use crate::args::Filter;
use crate::attempt::Attempt;
use crate::clients::{Client, ClientId};
use crate::error::{Error, Result};
use crate::limits::{FILTER_LIFETIME, WATCH_TERMS, WATCHES_MAX};

/// How long a poll that has taken changes may be silent.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(5);
/// How many of a balancer's tries that took changes a filter remembers, and how many of its second tries.
const ATTEMPTS_KEPT: usize = 16;
/// About how many small filters go to [an heir](super::heirs) at once.
const FROZEN_MAX: usize = 64;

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
    fn terms(&self) -> usize {
        if let Self::Logs(filter) = self { filter.terms() } else { 0 }
    }

    /// Where its client has asked it to start.
    pub fn start(&self) -> Option<Place> {
        let Self::Logs(filter) = self else { return None };
        filter.blocks.start().map(|block| Place { block, given: 0 })
    }
}

/// Where a filter goes on. One block may have more changes than a client takes in one reply.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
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
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Poll {
    pub ticket: u64,
    pub from: Place,
    pub attempt: Attempt,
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
}

pub(crate) struct Filters {
    /// `None` once they have been handed to the node's next run.
    kept: Mutex<Option<HashMap<U128, Kept>>>,
    /// Shared with the subscriptions.
    room: Arc<Semaphore>,
    /// Each client's half of that, while it uses any.
    shares: Mutex<HashMap<ClientId, Weak<Semaphore>>>,
}

pub(super) type Cursors = Vec<(U128, Cursor)>;
pub(super) type WatchRoom = [OwnedSemaphorePermit; 2];

/// A filter's id, and the client that gives it. Only its owner finds a filter.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Handle(pub U128, pub ClientId);

struct Kept {
    cursor: Cursor,
    polled: Instant,
    /// When the poll that has changes on their way last said so.
    heard: Instant,
    /// It is from the last run, and [another](super::handover) may have moved it since.
    is_doubted: bool,
    /// It is on its way to [an heir](super::heirs).
    is_frozen: bool,
    _room: WatchRoom,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Cursor {
    #[serde(default)]
    owner: ClientId,
    topic: Topic,
    /// The first change that no poll has taken.
    next: Place,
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
}

pub(super) fn not_found() -> Error {
    Error::failed("filter not found")
}

pub(super) fn frozen() -> Error {
    Error::unavailable("the filter is passing to another node; poll again")
}

/// The node that made a filter.
pub(super) fn first_keeper(id: U128) -> NodeId {
    id.wrapping_to()
}

impl Filters {
    pub fn new() -> Self {
        let kept = Mutex::new(Some(HashMap::new()));
        Self { kept, room: Arc::new(Semaphore::new(2 * WATCHES_MAX)), shares: Mutex::default() }
    }

    /// Room for one more filter or subscription: on this node, and in its client's half of that.
    pub(super) fn reserve(&self, client: ClientId, terms: usize) -> Result<WatchRoom> {
        let take = |room: &Arc<Semaphore>| {
            room.clone().try_acquire_many_owned((1 + terms / WATCH_TERMS) as u32).map_err(|_| {
                Error::limit(format_args!(
                    "too many filters and subscriptions: limit {WATCHES_MAX}"
                ))
            })
        };
        let mut shares = self.shares.lock();
        let share = shares.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(WATCHES_MAX));
            shares.retain(|_, it| it.strong_count() > 0);
            shares.insert(client, Arc::downgrade(&share));
            share
        });
        Ok([take(&share)?, take(&self.room)?])
    }

    fn kept(&self) -> Result<MappedMutexGuard<'_, HashMap<U128, Kept>>> {
        MutexGuard::try_map(self.kept.lock(), Option::as_mut)
            .map_err(|_| Error::unavailable("the node is stopping; try another"))
    }

    pub(super) fn install(
        &self,
        client: &Client,
        id: U128,
        topic: Topic,
        head: BlockNumHash,
    ) -> Result<()> {
        let next = topic.start().unwrap_or(Place::after(head.number));
        let (last, is_unsettled, is_polled, takers, seconds) = Default::default();
        let (forgotten_takers, forgotten_seconds) = Default::default();
        self.keep(
            id,
            Cursor {
                owner: client.id,
                topic,
                next,
                head,
                last,
                is_unsettled,
                is_polled,
                takers,
                seconds,
                forgotten_takers,
                forgotten_seconds,
            },
            false,
        )
    }

    fn keep(&self, id: U128, cursor: Cursor, is_doubted: bool) -> Result<()> {
        let (_room, now) = (self.reserve(cursor.owner, cursor.topic.terms())?, Instant::now());
        self.kept()?.insert(
            id,
            Kept { cursor, polled: now, heard: now, is_doubted, is_frozen: false, _room },
        );
        Ok(())
    }

    /// Forgets the filters that nobody polls. Never returns.
    pub async fn expire(&self) {
        loop {
            sleep(FILTER_LIFETIME / 10).await;
            if let Ok(mut kept) = self.kept() {
                kept.retain(|_, kept| kept.polled.elapsed() < FILTER_LIFETIME);
            }
        }
    }

    pub fn keep_only(&self, is_client: impl Fn(ClientId) -> bool) {
        if let Ok(mut kept) = self.kept() {
            kept.retain(|_, kept| is_client(kept.cursor.owner));
        }
    }

    pub(super) fn obey(&self, Handle(id, client): Handle, order: Order) -> Result<Outcome> {
        let mut all = self.kept()?;
        let kept = all.get_mut(&id).filter(|kept| kept.cursor.owner == client);
        let outcome = match kept.ok_or_else(not_found)? {
            Kept { is_frozen: true, .. } => return Err(frozen()),
            kept => kept.obey(order),
        };
        if outcome.is_none() || matches!(order, Order::Remove) {
            all.remove(&id);
        }
        outcome.ok_or_else(not_found)
    }

    pub(super) fn hand_over(&self) -> Cursors {
        let all = self.kept.lock().take().into_iter().flatten();
        all.filter(|(_, kept)| !kept.is_doubted && !kept.is_frozen)
            .map(|(id, kept)| (id, kept.cursor))
            .collect()
    }

    /// If they `are_doubted`, their polls wait for [`Self::confirm`]. Those that find no room end.
    pub(super) fn take_over(&self, cursors: Cursors, are_doubted: bool) {
        cursors.into_iter().for_each(|(id, cursor)| _ = self.keep(id, cursor, are_doubted));
    }

    pub(super) fn first_keepers(&self) -> BTreeSet<NodeId> {
        let mut keepers = BTreeSet::new();
        keepers.extend(self.kept.lock().iter().flatten().map(|(&id, _)| first_keeper(id)));
        keepers
    }

    /// Stops some filters that are between polls, until [`Self::thaw`]. Gives their ids and their [`Cursors`].
    pub(super) fn freeze_some(&self) -> Option<(Vec<U128>, Box<RawValue>)> {
        let (mut all, mut cursors, mut weight) = (self.kept().ok()?, Vec::new(), 0);
        for (&id, kept) in
            all.iter_mut().filter(|(_, it)| !it.is_doubted && !it.cursor.is_unsettled)
        {
            kept.is_frozen = true;
            weight += 1 + kept.cursor.topic.terms() / WATCH_TERMS;
            cursors.push((id, &kept.cursor));
            if weight >= FROZEN_MAX {
                break;
            }
        }
        let json = to_raw_value(&cursors).expect("cursors are plain data");
        (weight > 0).then(|| (cursors.iter().map(|it| it.0).collect(), json))
    }

    pub(super) fn thaw(&self, ids: &[U128], are_kept: bool) {
        let Ok(mut all) = self.kept() else { return };
        for id in ids {
            match all.get_mut(id) {
                Some(kept) if are_kept => kept.is_frozen = false,
                _ => drop(all.remove(id)),
            }
        }
    }

    pub(super) fn confirm(&self, are_sound: bool) {
        if let Ok(mut all) = self.kept() {
            all.retain(|_, kept| !std::mem::take(&mut kept.is_doubted) || are_sound);
        }
    }
}

impl Kept {
    /// `None` if changes may have been lost, which ends the filter.
    fn obey(&mut self, order: Order) -> Option<Outcome> {
        let (cursor, now) = (&mut self.cursor, Instant::now());
        match order {
            Order::Look(attempt) | Order::LookAtAll(attempt) => {
                let is_poll = matches!(order, Order::Look(_));
                self.polled = now;
                cursor.is_polled |= is_poll;
                cursor.replace_first_try(attempt)?;
                if cursor.is_unsettled && now - self.heard > SILENCE_MAX {
                    return None;
                }
                let is_free = !cursor.is_unsettled && !self.is_doubted;
                let next = (is_free && (is_poll || cursor.is_unread())).then_some(cursor.next);
                return Some(Outcome::Found {
                    topic: cursor.topic.clone(),
                    next,
                    head: cursor.head,
                });
            }
            Order::Pass { from, next, head } if !self.is_doubted && cursor.is_free_at(from) => {
                (cursor.next, cursor.head) = (next, head);
            }
            Order::Take { poll, .. } | Order::Hold(poll) if cursor.last == Some(poll) => {
                self.heard = now;
            }
            Order::Take { poll, next, head } if !self.is_doubted && cursor.may_take(poll) => {
                (cursor.next, cursor.head) = (next, head);
                (cursor.last, cursor.is_unsettled) = (Some(poll), true);
                remember(poll.attempt, &mut cursor.takers, &mut cursor.forgotten_takers);
                self.heard = now;
            }
            Order::Settle { poll, is_sent } if cursor.last == Some(poll) => match is_sent {
                true => cursor.is_unsettled = false,
                false => cursor.give_back(poll),
            },
            Order::Remove => {}
            _ => return Some(Outcome::Overtaken),
        }
        Some(Outcome::Done)
    }
}

impl Cursor {
    fn is_unread(&self) -> bool {
        !self.is_polled && self.topic.start() == Some(self.next)
    }

    fn is_free_at(&self, from: Place) -> bool {
        !self.is_unsettled && self.next == from
    }

    /// A try may come after a later one, from a node that was frozen. Nobody reads its reply.
    fn may_take(&self, Poll { from, attempt, .. }: Poll) -> bool {
        self.is_free_at(from)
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
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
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
