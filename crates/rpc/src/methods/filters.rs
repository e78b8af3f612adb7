//! Polled filters that work through any node.
//!
//! A filter is a cursor into the chain. The node that is polled searches its own chain, so the answer is as
//! current as any of its others, and only the cursor passes between it and the filter's [keeper](super::keeper).
//! That is the node which made it, and which its id names, or another member while that one is away.
//!
//! A filter with a `fromBlock` starts there. viem only polls, and web3.py and web3j first ask for all its
//! logs. So if that call is the first to read the filter, polls go on from its answer.

use std::borrow::Cow;
use std::mem::take;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use alloy_eips::BlockNumHash;
use alloy_primitives::{B256, U128};
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};

use super::cursors::{
    Cursor, Handle, Order, Outcome, Place, Poll, SILENCE_MAX, Topic, first_keeper, not_found,
};
use super::holders::traffic::LastWord;
use super::logs::{self, Portion};
use super::table::Method;
use super::{holders, keeper};
use crate::api::{Api, read_block};
use crate::args::{Filter, Plain};
use crate::clients::Client;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::POLL_BYTES_MAX;
use crate::objects::transaction_bytes;
use crate::protocol::{Call, Params};
use crate::reply::Fate;
use crate::request::Request;
use crate::room::Room;

/// The method that carries an [`Order`]. Only a node may call it.
pub(super) const ORDER: &str = "forewarn_orderFilter";
/// For how long an order is repeated to a keeper that does not answer. It outlasts a restart.
const KEEPER_WAIT: Duration = Duration::from_secs(5);
/// For how long, before another member is asked in its place.
const SILENCE_WAIT: Duration = Duration::from_secs(1);
/// How long a poll waits for another of the same filter.
const TURN_WAIT: Duration = Duration::from_secs(3);
/// For how long a poll's last word is repeated to keepers that are busy.
const SETTLE_WAIT: Duration = Duration::from_secs(60);
/// The same for a second try's first order. With its last wait, that is under a balancer's timeout.
const RECALL_WAIT: Duration = Duration::from_secs(30);
const TURN_PAUSE: Duration = Duration::from_millis(10);
const TURN_PAUSE_MAX: Duration = Duration::from_millis(320);
const NO_CHANGES: &[u8] = b"[]";
/// A poll returns about this much of blocks or transactions, and leaves the rest for the next.
const LIST_BYTES: usize = 1 << 20;

/// Random, but for the low bits, which name the keeper. The top bit is set because clients differ on leading zeros.
pub(super) fn new_id(owner: NodeId) -> U128 {
    U128::from(1 << 127 | rand::random::<u128>() << NodeId::BITS | u128::from(owner))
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

fn handle(request: &Request, params: &Params) -> Result<Handle> {
    Ok(Handle(id(params)?, request.client.id))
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
    let (id, head) = (new_id(request.api.id), request.identify(request.current().await?).await?);
    request.api.filters.install(id, Cursor::new(request.client.id, topic, head))?;
    let api = request.api;
    // A replica has its filters alone.
    if is_member(api)
        && let Ok(_place) = api.holders.traffic.place(Some(request.client)).await
    {
        keeper::spread(api, Handle(id, request.client.id)).await;
    }
    Ok(Json::of(id))
}

/// Has the filter's keeper carry out a call's first order.
async fn begin(request: &Request<'_>, id: Handle, order: Order) -> Result<Outcome> {
    let (api, began) = (request.api, Instant::now());
    let recalls = order.is_look() && request.has_yet_to_recall(id.0);
    loop {
        match send(api, id, order, Some(request.client)).await {
            // The order may have been carried out, and a third try at another node would then end the filter.
            Err(error)
                if recalls
                    && (error.is_limit() || error.is_unavailable())
                    && began.elapsed() < RECALL_WAIT
                    && !api.closing.is_cancelled() =>
            {
                sleep(SILENCE_WAIT).await;
            }
            Ok(outcome) if recalls => {
                request.note_recalled(id.0);
                return Ok(outcome);
            }
            outcome => return outcome,
        }
    }
}

/// The filter whose changes the `call` may take.
pub(crate) fn filter_read_by(call: &Call) -> Option<U128> {
    call.reads_filter().then(|| id(call.open().ok()?.1).ok())?
}

/// For a second try that is not to run: gives its filter back the changes that the first took.
pub(crate) async fn recall(request: &Request<'_>, call: &Call<'_>) -> Result<()> {
    let Some(id) = filter_read_by(call).filter(|_| request.ledger().is_ok()) else { return Ok(()) };
    let look = if call.polls() { Order::Look } else { Order::LookAtAll };
    let looking = Box::pin(begin(request, Handle(id, request.client.id), look(request.attempt)));
    let _room = request.reserve(size_of_val(&*looking))?;
    looking.await.map(drop)
}

/// The same for an order that follows from another.
async fn give(api: &Api, id: Handle, order: Order) -> Result<Outcome> {
    send(api, id, order, None).await
}

async fn send(api: &Api, id: Handle, order: Order, waiter: Option<&Client>) -> Result<Outcome> {
    if !id.0.bit(127) {
        return Err(not_found());
    }
    let (first, mut spent) = (first_keeper(id.0), Duration::ZERO);
    let has_answered = |node, within| api.relay.has_answered(node, within);
    let mut tried = Vec::new();
    loop {
        let mut keepers = holders::keepers(api, id.0).into_iter();
        let Some(keeper) = keepers.find(|it| !tried.contains(it) && !api.holders.is_silent(*it))
        else {
            if spent >= KEEPER_WAIT {
                return Err(keeper::unanswered());
            }
            tried.clear();
            sleep(SILENCE_WAIT / 2).await;
            spent += SILENCE_WAIT / 2;
            continue;
        };
        // A replica's orders are paced by their postage.
        let _place =
            if is_member(api) { Some(api.holders.traffic.place(waiter).await?) } else { None };
        let began = Instant::now();
        let answer = send_to(api, keeper, (id, order, true), waiter, SILENCE_WAIT).await?;
        spent += began.elapsed();
        tried.push(keeper);
        match answer {
            Some(Err(error)) if error.is_limit() => {}
            // The first keeper may have it alone.
            Some(Err(error)) if error == not_found() && keeper != first => break,
            Some(outcome) => return outcome,
            None if has_answered(keeper, SILENCE_WAIT) => {}
            None => api.holders.note_silence(keeper),
        }
    }
    if first != api.id && !api.backend.has_peer(first) {
        return Err(not_found());
    }
    match send_to(api, first, (id, order, false), waiter, KEEPER_WAIT).await? {
        Some(outcome) => outcome,
        None if has_answered(first, KEEPER_WAIT / 2) => {
            Err(Error::limit("server busy: messages to the filter's node were lost; poll again"))
        }
        // Its only node cannot be reached, so its client must make another.
        None => Err(not_found()),
    }
}

fn is_member(api: &Api) -> bool {
    api.backend.members().contains(&api.id)
}

/// The keeper's answer, if it gives one in time. It `may_seek` the filter on other members.
async fn send_to(
    api: &Api,
    keeper: NodeId,
    params @ (id, order, may_seek): (Handle, Order, bool),
    waiter: Option<&Client>,
    wait: Duration,
) -> Result<Option<Result<Outcome>>> {
    if keeper == api.id {
        return Ok(Some(keeper::obey(api, id, order, may_seek).await));
    }
    match waiter {
        _ if is_member(api) => {}
        Some(client) => api.relay.postage.await_turn(client).await?,
        None => _ = api.relay.postage.charge(),
    }
    let answer = api.relay.insist_in_turn(keeper, ORDER, params, wait).await;
    Ok(answer.map(|answer| serde_json::from_slice(&answer?.0).map_err(Error::internal)))
}

pub(super) async fn obey(api: &Api, params: &Params<'_>) -> Result<Json> {
    let (Plain(id), Plain(order)) = (params.required(0)?, params.required(1)?);
    if let Order::Inquire(poll) = order {
        return Ok(Json::of(api.holders.traffic.answer(poll)));
    }
    keeper::obey(api, id, order, params.optional(2)?.unwrap_or(false)).await.map(Json::of)
}

pub(super) async fn uninstall(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    match begin(request, handle(request, params)?, Order::Remove).await {
        Err(error) if error.is_limit() => Err(error),
        removed => Ok(Json::of(removed.is_ok())),
    }
}

pub(super) async fn all_logs(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (id, head) = (handle(request, params)?, request.current().await?);
    let found = begin(request, id, Order::LookAtAll(request.attempt)).await?;
    let Outcome::Found { topic: Topic::Logs(filter), next: unread, .. } = found else {
        return Err(not_found());
    };
    let _room = request.reserve(filter.terms() * size_of::<B256>())?;
    let (logs, last) = logs::whole(request, filter, None).await?;
    permit_still(request, "eth_getFilterLogs")?;
    if let Some(from) = unread {
        let head = request.identify(head.max(last)).await?;
        take_changes(request, id, from, Place::after(last), head).await?;
    }
    Ok(logs)
}

pub(super) async fn changes(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (api, id) = (request.api, handle(request, params)?);
    let head = request.identify(request.current().await?).await?;
    permit_still(request, "eth_getFilterChanges")?;
    let (deadline, mut pause) = (Instant::now() + TURN_WAIT, TURN_PAUSE);
    loop {
        let found = begin(request, id, Order::Look(request.attempt)).await?;
        if let Outcome::Found { topic, next: Some(from), head: followed } = found {
            // A forced start may have given it up, and the blocks in its place would be skipped.
            if !request.is_kept(followed).await? {
                give(api, id, Order::Remove).await?;
                return Err(not_found());
            }
            if let Some(changes) = deliver(request, id, topic, from, head).await? {
                return Ok(changes);
            }
        }
        if Instant::now() > deadline {
            return Err(Error::limit("server busy: another poll has the filter; poll again"));
        }
        sleep(pause).await;
        pause = TURN_PAUSE_MAX.min(2 * pause);
    }
}

/// For when the last block of a call's answer is fixed, and its changes are not yet taken.
fn permit_still(request: &Request, method: &str) -> Result<()> {
    request.permit_still(Method::named(method).ok_or_else(|| Error::no_such_method(method))?)
}

/// The first changes from `from` on. `None` if another poll has taken them.
async fn deliver(
    request: &Request<'_>,
    id: Handle,
    topic: Topic,
    from: Place,
    head: BlockNumHash,
) -> Result<Option<Json>> {
    let (first, last) = match &topic {
        Topic::Logs(filter) => filter.blocks.bounds().map_or((0, 0), RangeInclusive::into_inner),
        _ => (0, u64::MAX),
    };
    let (api, range) = (request.api, from.block.max(first)..=head.number.min(last));
    if range.is_empty() {
        return Ok(Some(Json(NO_CHANGES.into())));
    }
    let to = *range.end();
    api.vouch(to)?;
    let search = |bytes_max| {
        search(request, topic.clone(), range.clone(), Portion { given: from.given, bytes_max })
    };
    let (changes, next) = match search(POLL_BYTES_MAX).await? {
        found if found.0.0 == NO_CHANGES => found,
        // The cursor moves only once nothing can refuse the changes any more.
        found => request.admit_changes(found, search).await?,
    };
    if changes.0 == NO_CHANGES {
        give(api, id, Order::Pass { from, next, head }).await?;
        // An empty answer says that nothing is left.
        let more = || Error::limit("server busy: the filter has more blocks to search; poll again");
        return (next.block > to).then_some(Some(changes)).ok_or_else(more);
    }
    Ok(take_changes(request, id, from, next, head).await?.then_some(changes))
}

/// Moves the cursor past changes that the reply will have. False if another call has taken them.
async fn take_changes(
    request: &Request<'_>,
    id: Handle,
    from: Place,
    next: Place,
    head: BlockNumHash,
) -> Result<bool> {
    let (api, poll) = (
        request.api,
        Poll { ticket: rand::random(), from, attempt: request.attempt, node: Some(request.api.id) },
    );
    // Begun first, since an order whose answer is lost may have been carried out.
    let (teller, fate) = oneshot::channel();
    api.holders.traffic.open(poll);
    api.tasks.spawn(settle(api.clone(), id, poll, fate));
    let Outcome::Done = give(api, id, Order::Take { poll, next, head }).await? else {
        return Ok(false);
    };
    request.tell_fate(teller);
    Ok(true)
}

/// The first changes in `range`, and the place after them.
async fn search(
    request: &Request<'_>,
    topic: Topic,
    range: RangeInclusive<u64>,
    portion: Portion,
) -> Result<(Json, Place)> {
    if let Topic::Logs(filter) = topic {
        let _room = request.reserve(filter.terms() * size_of::<B256>())?;
        let page = logs::page(request, filter, range, Some(portion)).await?;
        return Ok((page.logs, page.next));
    }
    let ledger = request.ledger()?.clone();
    let list =
        move |room: &mut Room, deadline| list(&ledger, &topic, range, portion, room, deadline);
    request.api.work(request.client, &request.api.pools.scans, list).await
}

/// Tells the keeper what becomes of a poll's changes. A batch or a slow client may take long.
async fn settle(api: Arc<Api>, id: Handle, poll: Poll, mut fate: oneshot::Receiver<Fate>) {
    let fate = loop {
        match timeout(SILENCE_MAX / 5, &mut fate).await {
            Ok(fate) => break fate.unwrap_or(Fate::Lost),
            Err(_) => {
                if let Ok(Outcome::Watched) = give(&api, id, Order::Hold(poll)).await {
                    break fate.await.unwrap_or(Fate::Lost);
                }
            }
        }
    };
    // Silence ends the filter, unless a balancer's second try has taken this poll's place.
    match fate {
        Fate::Unknown => api.holders.traffic.close(poll),
        _ => {
            let word = LastWord { id, poll, is_sent: fate == Fate::Received };
            api.holders.traffic.owe(word);
            repeat(&api, word, SETTLE_WAIT).await;
        }
    }
}

/// Gives a poll's last word to keepers that may be busy or stopping. If this node stops first, it stays owed.
pub(super) async fn repeat(api: &Api, LastWord { id, poll, is_sent }: LastWord, wait: Duration) {
    let began = Instant::now();
    while let Err(error) = give(api, id, Order::Settle { poll, is_sent }).await {
        if api.closing.is_cancelled() {
            return;
        }
        if !error.is_limit() && !error.is_unavailable() || began.elapsed() > wait {
            break;
        }
        sleep(SILENCE_WAIT).await;
    }
    api.holders.traffic.close(poll);
}

/// The first blocks of `range`, or their transactions, and the place after them.
fn list(
    ledger: &Ledger,
    topic: &Topic,
    range: RangeInclusive<u64>,
    Portion { mut given, bytes_max }: Portion,
    room: &mut Room,
    deadline: std::time::Instant,
) -> Result<(Json, Place)> {
    let (mut json, mut through) = (Json::default(), *range.start());
    json.raw("[");
    for number in range {
        let block = read_block(ledger, number)?;
        if let Topic::Transactions { whole } = *topic {
            for (index, included) in block.sound_transactions().enumerate().skip(take(&mut given)) {
                if json.len() > 1 && json.len() + transaction_bytes(included) > bytes_max {
                    json.raw("]");
                    return Ok((json, Place { block: number, given: index }));
                }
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
        if json.len() >= LIST_BYTES.min(bytes_max) || std::time::Instant::now() > deadline {
            break;
        }
    }
    json.raw("]");
    Ok((json, Place::after(through)))
}
