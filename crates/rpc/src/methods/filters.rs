//! Polled filters that work through any node.
//!
//! A filter is a cursor into the chain, kept on the node that made it. Its id names that node, and
//! the others relay to it, so each change is delivered once whichever node a poll reaches. If that
//! node is gone the answer is "filter not found", at which clients make a new one.
//!
//! Changes may be lost on their way to the relaying node, after the cursor has moved. So that node
//! confirms them, and no later poll runs until it has. A filter whose changes are not confirmed ends.

use std::borrow::Cow;
use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U128;
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout_at};

use super::logs;
use crate::api::read_block;
use crate::args::Filter;
use crate::budget::Claim;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{FILTER_LIFETIME, WATCH_TERMS, WATCHES_MAX, WORK_TIMEOUT};
use crate::objects::transaction_bytes;
use crate::protocol::Params;
use crate::request::{Origin, Request};
use crate::room::Room;

/// Covers the owner's queue and its work.
const RELAY_TIMEOUT: Duration = WORK_TIMEOUT.saturating_mul(2);
/// How long the owner waits for a relaying node to confirm a poll's changes.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(5);
/// The method that does so. Only a node may call it.
pub(super) const CONFIRM: &str = "forewarn_confirmChanges";
const NO_CHANGES: &[u8] = b"[]";
/// A poll returns about this much of blocks or transactions, and leaves the rest for the next.
const POLL_BYTES_MAX: usize = 1 << 20;

/// What a filter or a subscription follows.
#[derive(Clone)]
pub(super) enum Topic {
    Blocks,
    /// There is no pool to watch, so these are the committed transactions.
    Transactions {
        whole: bool,
    },
    Logs(Arc<Filter>),
}

pub(crate) struct Filters {
    /// Each with the time of its last poll.
    cursors: Mutex<HashMap<U128, (Instant, Arc<Cursor>)>>,
    /// Shared with the subscriptions.
    room: Arc<Semaphore>,
}

struct Cursor {
    topic: Topic,
    /// The first block not yet delivered. Held during a poll, so two polls never overlap.
    next: tokio::sync::Mutex<u64>,
    /// While the last changes are unconfirmed, when the filter ends for that. There is one such poll
    /// at most, and it is confirmed once at most, so a confirmation need not say which it means.
    unconfirmed: watch::Sender<Option<Instant>>,
    _room: OwnedSemaphorePermit,
}

/// Random, but for the low byte. The top bit is set because clients differ on leading zeros.
pub(super) fn new_id(owner: NodeId) -> U128 {
    U128::from(1 << 127 | rand::random::<u128>() << 8 | u128::from(owner))
}

impl Filters {
    pub fn new() -> Self {
        Self { cursors: Mutex::default(), room: Arc::new(Semaphore::new(WATCHES_MAX)) }
    }

    /// Room on this node for one more filter or subscription.
    pub(super) fn reserve(&self, topic: &Topic) -> Result<OwnedSemaphorePermit> {
        let terms = if let Topic::Logs(filter) = topic { filter.terms() } else { 0 };
        let weight = (1 + terms / WATCH_TERMS) as u32;
        self.room.clone().try_acquire_many_owned(weight).map_err(|_| {
            Error::limit(format_args!("too many filters and subscriptions: limit {WATCHES_MAX}"))
        })
    }

    /// Forgets the filters that nobody polls. Never returns.
    pub async fn expire(&self) {
        loop {
            sleep(FILTER_LIFETIME / 10).await;
            self.cursors.lock().retain(|_, (polled, _)| polled.elapsed() < FILTER_LIFETIME);
        }
    }

    fn poll(&self, id: U128) -> Option<Arc<Cursor>> {
        let mut cursors = self.cursors.lock();
        let (polled, cursor) = cursors.get_mut(&id)?;
        *polled = Instant::now();
        Some(cursor.clone())
    }

    fn remove(&self, id: U128) -> bool {
        self.cursors.lock().remove(&id).is_some()
    }
}

impl Cursor {
    /// Waits for the last changes to be confirmed. False if they were not in time.
    async fn confirmed(&self) -> bool {
        let Some(deadline) = *self.unconfirmed.borrow() else { return true };
        timeout_at(deadline, self.unconfirmed.subscribe().wait_for(Option::is_none)).await.is_ok()
    }
}

pub(super) async fn new_logs(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let filter: Filter = params.at_most(1)?.required(0)?;
    check_bounds(&filter)?;
    install(request, Topic::Logs(Arc::new(filter))).await
}

pub(super) fn check_bounds(filter: &Filter) -> Result<()> {
    match filter.blocks.bounds() {
        Some(bounds) if bounds.is_empty() => {
            Err(Error::invalid_params("invalid block range params"))
        }
        _ => Ok(()),
    }
}

/// The id in the first argument. Any string is one, but only ours are ever found.
pub(super) fn id(params: &Params) -> Result<U128> {
    params.at_most(1)?.required::<Cow<str>>(0)?;
    Ok(U128::from(params.required::<u128>(0).unwrap_or(0)))
}

pub(super) async fn new_blocks(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    params.at_most(0)?;
    install(request, Topic::Blocks).await
}

pub(super) async fn new_transactions(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let whole = params.at_most(1)?.optional(0)?.unwrap_or(false);
    install(request, Topic::Transactions { whole }).await
}

async fn install(request: &Request<'_>, topic: Topic) -> Result<Json> {
    let (filters, id) = (&request.api.filters, new_id(request.api.id));
    let next = (request.latest().await? + 1).into();
    let unconfirmed = watch::Sender::new(None);
    let cursor = Cursor { _room: filters.reserve(&topic)?, topic, next, unconfirmed };
    filters.cursors.lock().insert(id, (Instant::now(), Arc::new(cursor)));
    Ok(Json::of(id))
}

pub(super) async fn use_filter(
    request: &Request<'_>,
    method: &str,
    params: &Params<'_>,
) -> Result<Json> {
    let (api, id) = (request.api, id(params)?);
    let owner = id.byte(0);
    if owner != api.id
        && !matches!(request.origin, Origin::Peer)
        && let Some(answer) = api.relay.call(owner, method, [id], RELAY_TIMEOUT).await
    {
        let answer = answer?;
        if method == "eth_getFilterChanges" && answer.0 != NO_CHANGES {
            if !request.hold(answer.len(), Claim::Read) {
                return Err(not_found());
            }
            api.relay.tell(owner, CONFIRM, [id]);
        }
        return Ok(answer);
    }
    if method == "eth_uninstallFilter" {
        return Ok(Json::of(api.filters.remove(id)));
    }
    match (method, api.filters.poll(id).as_deref()) {
        ("eth_getFilterChanges", Some(cursor)) => changes(request, id, cursor).await,
        (_, Some(Cursor { topic: Topic::Logs(filter), .. })) => {
            logs::get(request, Filter::clone(filter)).await
        }
        _ => Err(not_found()),
    }
}

pub(super) fn confirm(request: &Request, params: &Params) -> Result<Json> {
    let cursor = request.api.filters.poll(id(params)?).ok_or_else(not_found)?;
    cursor.unconfirmed.send_replace(None);
    Ok(Json::null())
}

fn not_found() -> Error {
    Error::failed("filter not found")
}

async fn changes(request: &Request<'_>, id: U128, cursor: &Cursor) -> Result<Json> {
    let mut next = cursor.next.lock().await;
    if !cursor.confirmed().await {
        request.api.filters.remove(id);
        return Err(not_found());
    }
    let (mut from, mut to) = (*next, request.latest().await?);
    if let Topic::Logs(filter) = &cursor.topic {
        let (first, last) = filter.blocks.bounds().map_or((0, 0), RangeInclusive::into_inner);
        (from, to) = (from.max(first), to.min(last));
    }
    if from > to {
        return Ok(Json(NO_CHANGES.into()));
    }
    let (changes, through) = match cursor.topic.clone() {
        Topic::Logs(filter) => {
            let page = logs::page(request, filter, from..=to).await?;
            (page.logs, page.through)
        }
        topic => {
            let ledger = request.ledger()?.clone();
            let list =
                move |room: &mut Room, deadline| list(&ledger, &topic, from..=to, room, deadline);
            request.api.work(&request.api.pools.scans, list).await?
        }
    };
    // The cursor moves only once nothing can refuse the changes any more.
    let changes = request.admit(changes)?;
    *next = through + 1;
    // An empty answer says that nothing is left.
    if changes.0 == NO_CHANGES && through < to {
        return Err(Error::limit("server busy: the filter has more blocks to search; poll again"));
    }
    if matches!(request.origin, Origin::Peer) && changes.0 != NO_CHANGES {
        cursor.unconfirmed.send_replace(Some(Instant::now() + CONFIRM_TIMEOUT));
    }
    Ok(changes)
}

/// The first blocks of `range`, or their transactions, and the last block covered.
fn list(
    ledger: &Ledger,
    topic: &Topic,
    range: RangeInclusive<u64>,
    room: &mut Room,
    deadline: std::time::Instant,
) -> Result<(Json, u64)> {
    let (mut json, mut through) = (Json::default(), *range.start());
    json.raw("[");
    for number in range {
        let block = read_block(ledger, number)?;
        if let Topic::Transactions { whole } = *topic {
            for (index, included) in block.transactions.iter().enumerate() {
                room.fit(2 * (json.len() + transaction_bytes(included)))?;
                let json = json.element();
                if whole {
                    json.transaction(&block, index)
                } else {
                    json.data(included.hash)
                };
            }
        } else {
            json.element().data(block.hash);
        }
        through = number;
        if json.len() >= POLL_BYTES_MAX || std::time::Instant::now() > deadline {
            break;
        }
    }
    json.raw("]");
    Ok((json, through))
}
