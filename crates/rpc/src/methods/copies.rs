//! The filters that this node has in memory: those that it has alone, and its copies of shared ones.
//!
//! A shared filter is one Paxos register, and this is its acceptor. The acceptor is the copy, not the node: a copy
//! that is made again gets a new number, and counts for nothing until a [keeper](super::keeper) lists it. So a copy
//! may be dropped at any time, and a node that has crashed needs no memory of what it promised.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};

use alloy_primitives::U128;
use forewarn_types::NodeId;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep};

use super::cursors::{Cursor, Handle, Order, Outcome, Progress, Topic, first_keeper, not_found};
use crate::budget::{Budget, Hold};
use crate::clients::ClientId;
use crate::error::{Error, Result};
use crate::limits::{COPIES_MAX, FILTER_LIFETIME, WATCH_BYTES, WATCH_TERMS, WATCHES_MAX};

/// A keeper's right to a filter: a round, and a random number.
pub(super) type Ballot = (u32, u64);

/// One copy of a filter.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(NodeId, u32, u64)", into = "(NodeId, u32, u64)")]
pub(super) struct Holder {
    pub node: NodeId,
    /// The [run](Filters::run) in which it last answered. It only shows that the copy may be gone.
    pub run: u32,
    pub copy: u64,
}

/// What the holders agree on.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Record {
    /// Its keeper's ballot, and how many records that has written. The highest is the newest.
    pub stamp: (Ballot, u64),
    pub holders: Vec<Holder>,
    /// While the holders change, a majority of these is needed too.
    pub former: Vec<Holder>,
    pub progress: Progress,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Ask {
    /// To heed no lower ballot, and to give its record.
    Promise(Ballot),
    /// Whether it has promised no higher one.
    Confirm(Ballot),
    Write(Record),
    /// The same, and to make a copy if it has none.
    Spread(Record, Topic),
    Drop(Ballot),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Answer {
    Agreed(Holder, Option<Box<(Record, Topic)>>),
    Outbid(Ballot),
    Lacks,
}

/// What a keeper knows, while nobody has outbid it. Its lock orders this node's work on the filter.
pub(super) type Turn = Arc<tokio::sync::Mutex<Option<Box<super::keeper::Lead>>>>;
pub(super) type WatchRoom = ([OwnedSemaphorePermit; 2], Hold);

/// What a filter takes, with so many `terms`. Their lists may have grown by doubling.
fn filter_bytes(terms: usize) -> usize {
    768 + 64 * terms
}

pub(crate) struct Filters {
    node: NodeId,
    /// Random for each start.
    pub run: u32,
    /// The node's, in which they all count.
    pub budget: Budget,
    /// `None` once they have been handed to the node's next run.
    kept: Mutex<Option<HashMap<U128, Box<Kept>>>>,
    /// For those that this node has made, and for its subscriptions.
    own_room: Room,
    copies_room: Room,
}

struct Kept {
    cursor: Cursor,
    /// `None` while no other node has had it.
    share: Option<Share>,
    polled: Instant,
    /// When the poll that has changes on their way last said so.
    heard: Instant,
    /// It is from the last run, and [another](super::handover) may have moved it since.
    is_doubted: bool,
    _room: WatchRoom,
}

#[derive(Serialize, Deserialize)]
struct Share {
    copy: u64,
    promised: Ballot,
    stamp: (Ballot, u64),
    holders: Vec<Holder>,
    former: Vec<Holder>,
    #[serde(skip)]
    turn: Turn,
}

/// What one run of a node leaves to the next.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Saved {
    cursors: Vec<(U128, Cursor)>,
    #[serde(default)]
    copies: Vec<(U128, Cursor, Share)>,
}

struct Room {
    all: Arc<Semaphore>,
    each_max: usize,
    /// For each of those.
    bytes: usize,
    /// Each client's part, while it uses any.
    shares: Mutex<HashMap<ClientId, Weak<Semaphore>>>,
}

impl Room {
    fn new([each_max, all_max]: [usize; 2], bytes: usize) -> Self {
        Self {
            all: Arc::new(Semaphore::new(all_max * bytes)),
            each_max,
            bytes,
            shares: Mutex::default(),
        }
    }

    fn reserve(
        &self,
        client: ClientId,
        terms: usize,
        bytes: usize,
        budget: &Budget,
    ) -> Result<WatchRoom> {
        let counted = bytes.max(self.bytes * (1 + terms / WATCH_TERMS));
        let take = |room: &Arc<Semaphore>| {
            room.clone().try_acquire_many_owned(counted as u32).map_err(|_| {
                let limit = self.each_max;
                Error::limit(format_args!("too many filters and subscriptions: limit {limit}"))
            })
        };
        let mut shares = self.shares.lock();
        let share = shares.get(&client).and_then(Weak::upgrade).unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.each_max * self.bytes));
            shares.retain(|_, it| it.strong_count() > 0);
            shares.insert(client, Arc::downgrade(&share));
            share
        });
        let (permits, mut hold) = ([take(&share)?, take(&self.all)?], budget.hold());
        hold.add(bytes);
        Ok((permits, hold))
    }
}

impl Filters {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            run: rand::random(),
            budget: Budget::default(),
            kept: Mutex::new(Some(HashMap::new())),
            own_room: Room::new([WATCHES_MAX, 2 * WATCHES_MAX], WATCH_BYTES[0]),
            copies_room: Room::new(COPIES_MAX, WATCH_BYTES[1]),
        }
    }

    /// Room for one more subscription, of so many `bytes`: on this node, and in its client's half of that.
    pub(super) fn reserve(
        &self,
        client: ClientId,
        terms: usize,
        bytes: usize,
    ) -> Result<WatchRoom> {
        self.own_room.reserve(client, terms, bytes, &self.budget)
    }

    fn kept(&self) -> Result<MappedMutexGuard<'_, HashMap<U128, Box<Kept>>>> {
        MutexGuard::try_map(self.kept.lock(), Option::as_mut)
            .map_err(|_| Error::unavailable("the node is stopping; try another"))
    }

    fn admit(&self, id: U128, cursor: Cursor, share: Option<Share>) -> Result<Box<Kept>> {
        let room = if first_keeper(id) == self.node { &self.own_room } else { &self.copies_room };
        let (terms, now) = (cursor.topic.terms(), Instant::now());
        let _room = room.reserve(cursor.owner, terms, filter_bytes(terms), &self.budget)?;
        Ok(Box::new(Kept { cursor, share, polled: now, heard: now, is_doubted: false, _room }))
    }

    pub(super) fn install(&self, id: U128, cursor: Cursor) -> Result<()> {
        let kept = self.admit(id, cursor, None)?;
        self.kept()?.insert(id, kept);
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.kept().is_ok_and(|all| all.is_empty())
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

    /// Carries out an order for a filter that this node has alone. `None` for any other.
    pub(super) fn obey(&self, id: Handle, order: Order) -> Result<Option<Outcome>> {
        let mut all = self.kept()?;
        let Some(kept) = find(&mut all, id).filter(|it| it.share.is_none()) else {
            return Ok(None);
        };
        if order.is_look() {
            kept.polled = Instant::now();
        }
        let outcome = kept.cursor.obey(order, &mut kept.heard, kept.is_doubted);
        if outcome.is_none() || matches!(order, Order::Remove) {
            all.remove(&id.0);
        }
        outcome.ok_or_else(not_found).map(Some)
    }

    /// Makes a filter that this node has alone a shared one, with one holder.
    pub(super) fn share(&self, id: Handle) {
        let Ok(mut all) = self.kept() else { return };
        if let Some(kept) = find(&mut all, id).filter(|it| it.share.is_none() && !it.is_doubted) {
            let share = kept.share.insert(Share::new());
            share.holders.push(Holder { node: self.node, run: self.run, copy: share.copy });
        }
    }

    /// If this node has a copy: its turn, the highest ballot that it knows, and the holders.
    pub(super) fn copy(&self, id: Handle) -> Option<(Turn, Ballot, Vec<Holder>)> {
        let mut all = self.kept().ok()?;
        let share = find(&mut all, id)?.share.as_ref()?;
        Some((share.turn.clone(), share.promised, [&share.holders[..], &share.former].concat()))
    }

    /// The filters whose holders are `wanted`. One that this node has alone has none, and nor has one whose
    /// holders were left changing.
    pub(super) fn with_holders(&self, wanted: impl Fn(U128, &[Holder]) -> bool) -> Vec<Handle> {
        let Ok(all) = self.kept() else { return Vec::new() };
        let found = all.iter().filter(|(id, kept)| {
            let share = kept.share.as_ref().filter(|it| it.former.is_empty());
            !kept.is_doubted && wanted(**id, share.map_or(&[], |it| &it.holders))
        });
        found.map(|(&id, kept)| Handle(id, kept.cursor.owner)).collect()
    }

    /// The copies that are not among the holders of their own record.
    pub(super) fn unlisted(&self) -> HashSet<U128> {
        let Ok(all) = self.kept() else { return HashSet::new() };
        let is_unlisted = |share: &Share| share.holders.iter().all(|it| it.copy != share.copy);
        all.iter()
            .filter(|it| it.1.share.as_ref().is_some_and(is_unlisted))
            .map(|it| *it.0)
            .collect()
    }

    /// Any question may come twice, or late. One that `is_poll` keeps the copy alive.
    pub(super) fn answer(&self, id: Handle, ask: &Ask, is_poll: bool) -> Result<Answer> {
        let mut all = self.kept()?;
        if let Ask::Spread(Record { progress, .. }, topic) = ask
            && !all.contains_key(&id.0)
        {
            let cursor = Cursor { owner: id.1, topic: topic.clone(), progress: progress.clone() };
            all.extend(self.admit(id.0, cursor, Some(Share::new())).map(|kept| (id.0, kept)));
        }
        let Some(Kept { cursor, share: Some(share), polled, is_doubted, .. }) = find(&mut all, id)
        else {
            return Ok(Answer::Lacks);
        };
        if *is_doubted {
            return Err(Error::unavailable("the node has yet to take over its filters"));
        }
        let ballot = match ask {
            Ask::Promise(ballot) | Ask::Confirm(ballot) | Ask::Drop(ballot) => *ballot,
            Ask::Write(record) | Ask::Spread(record, _) => record.stamp.0,
        };
        if ballot < share.promised {
            return Ok(Answer::Outbid(share.promised));
        }
        share.promised = ballot;
        if is_poll {
            *polled = Instant::now();
        }
        let holder = Holder { node: self.node, run: self.run, copy: share.copy };
        match ask {
            Ask::Promise(_) => {
                let record = Record {
                    stamp: share.stamp,
                    holders: share.holders.clone(),
                    former: share.former.clone(),
                    progress: cursor.progress.clone(),
                };
                return Ok(Answer::Agreed(holder, Some(Box::new((record, cursor.topic.clone())))));
            }
            Ask::Write(record) | Ask::Spread(record, _) if record.stamp > share.stamp => {
                Record {
                    stamp: share.stamp,
                    holders: share.holders,
                    former: share.former,
                    progress: cursor.progress,
                } = record.clone();
            }
            Ask::Drop(_) => drop(all.remove(&id.0)),
            _ => {}
        }
        Ok(Answer::Agreed(holder, None))
    }

    pub(super) fn hand_over(&self) -> Option<Saved> {
        let mut saved = Saved::default();
        for (id, kept) in self.kept.lock().take()?.into_iter().filter(|it| !it.1.is_doubted) {
            match kept.share {
                Some(share) => saved.copies.push((id, kept.cursor, share)),
                None => saved.cursors.push((id, kept.cursor)),
            }
        }
        (saved.cursors.len() + saved.copies.len() > 0).then_some(saved)
    }

    /// They wait for [`Self::confirm`].
    pub(super) fn take_over(&self, Saved { cursors, copies }: Saved) {
        let Ok(mut all) = self.kept() else { return };
        let alone = cursors.into_iter().map(|(id, cursor)| (id, cursor, None));
        let shared = copies.into_iter().map(|(id, cursor, share)| (id, cursor, Some(share)));
        for (id, cursor, share) in alone.chain(shared) {
            if let Ok(mut kept) = self.admit(id, cursor, share) {
                kept.is_doubted = true;
                all.insert(id, kept);
            }
        }
    }

    pub(super) fn confirm(&self, are_sound: bool) {
        if let Ok(mut all) = self.kept() {
            all.retain(|_, kept| !std::mem::take(&mut kept.is_doubted) || are_sound);
        }
    }
}

/// Only its owner finds a filter.
fn find(all: &mut HashMap<U128, Box<Kept>>, Handle(id, client): Handle) -> Option<&mut Kept> {
    all.get_mut(&id).map(AsMut::as_mut).filter(|kept| kept.cursor.owner == client)
}

impl Share {
    fn new() -> Self {
        let (promised, stamp, holders, former, turn) = Default::default();
        Self { copy: rand::random(), promised, stamp, holders, former, turn }
    }
}

impl Record {
    /// Whether the holders that `count` are enough to decide.
    pub fn has_quorum(&self, counts: impl Fn(&Holder) -> bool) -> bool {
        let has_most = |all: &[Holder]| 2 * all.iter().filter(|it| counts(it)).count() > all.len();
        has_most(&self.holders) && (self.former.is_empty() || has_most(&self.former))
    }
}

impl From<(NodeId, u32, u64)> for Holder {
    fn from((node, run, copy): (NodeId, u32, u64)) -> Self {
        Self { node, run, copy }
    }
}

impl From<Holder> for (NodeId, u32, u64) {
    fn from(Holder { node, run, copy }: Holder) -> Self {
        (node, run, copy)
    }
}

#[test]
#[should_panic(expected = "known bug H29-subscriptions-are-not-counted")]
fn two_clients_that_fill_both_rooms_leave_a_third_room_for_a_large_read() {
    let (filters, mut kept) = (Filters::new(0), Vec::new());
    for room in [&filters.own_room, &filters.copies_room] {
        for client in [1, 2].map(ClientId) {
            let reserve = || room.reserve(client, 0, 64 << 10, &filters.budget).ok();
            kept.extend(std::iter::from_fn(reserve));
        }
    }
    let fits = filters.budget.share().hold().grow(1 << 20, crate::budget::Claim::Read);
    assert!(fits, "known bug H29-subscriptions-are-not-counted");
}
