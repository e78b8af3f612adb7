//! `eth_subscribe`: new heads, logs and transactions, pushed over a WebSocket.
//!
//! A subscription is a cursor into the chain, not a queue, so a slow client costs no memory and
//! misses nothing. All of them are rendered by one low-priority thread, which the applier wakes
//! once for each block however many there are.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::{B256, U128};
use forewarn_block::{Block, LogRef};
use forewarn_ledger::Ledger;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::cursors::Topic;
use super::filters::{self, new_id};
use super::logs;
use super::seams::Seams;
use super::sleepers::Sleepers;
use crate::Backend;
use crate::api::Api;
use crate::args::Filter;
use crate::budget::{Claim, Hold, Pinned};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{FEED_SILENCE_MAX, SUBSCRIBER_LAG_MAX, SUBSCRIPTIONS_MAX};
use crate::pool::Background;
use crate::protocol::Params;
use crate::request::{Origin, Request};

/// Messages are handed to a socket once they come to this much.
const NOTICE_BYTES: usize = 16 << 10;
/// How often a feed looks for room in a full budget.
const BUDGET_POLL: Duration = Duration::from_millis(100);
/// For a client that answers no pings.
const PONG_PATIENCE: Duration = Duration::from_secs(2);

/// The thread that renders notifications.
pub(crate) struct Feeds {
    thread: Background,
    /// The ledger's head, as announced again from that thread.
    heads: Mutex<Option<Heads>>,
}

type Heads = (watch::Receiver<u64>, Arc<Sleepers>);

impl Feeds {
    pub fn start() -> io::Result<Self> {
        Ok(Self { thread: Background::start("feeds", 1)?, heads: Mutex::default() })
    }

    fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        self.thread.handle().spawn(task);
    }

    fn heads(&self, ledger: &Ledger, backend: &Arc<dyn Backend>) -> Heads {
        let mut heads = self.heads.lock();
        heads.take_if(|(heads, _)| heads.has_changed().is_err());
        let heads = heads.get_or_insert_with(|| {
            let (mut source, backend) = (ledger.heads(), backend.clone());
            let (echo, heads) = watch::channel(*source.borrow_and_update());
            let sleepers = Arc::new(Sleepers::new(*heads.borrow()));
            let asleep = sleepers.clone();
            self.spawn(async move {
                // Ending the echo ends every feed. The next subscription starts another.
                while let Ok(Ok(())) = timeout(FEED_SILENCE_MAX, source.changed()).await {
                    let head = *source.borrow_and_update();
                    asleep.look(backend.ledger().as_ref(), head);
                    echo.send_replace(head);
                }
                asleep.look(None, u64::MAX);
            });
            (heads, sleepers)
        });
        heads.clone()
    }
}

/// From a feed to its socket.
pub(crate) enum Notice {
    Messages(Vec<Json>, Hold),
    /// The feed cannot go on. The socket must close, or its client would miss blocks unawares.
    Ended(&'static str),
}

/// One socket's subscriptions. Dropping it ends them.
pub(crate) struct Subscriptions {
    outbox: mpsc::Sender<Notice>,
    active: Mutex<HashMap<U128, DropGuard>>,
    seams: Seams,
    /// The numbers of the last ping that was asked for, and of the last that was answered.
    pings: watch::Sender<(u64, u64)>,
}

impl Subscriptions {
    pub fn new(outbox: mpsc::Sender<Notice>) -> Self {
        Self {
            outbox,
            active: Mutex::default(),
            seams: Seams::default(),
            pings: watch::Sender::default(),
        }
    }

    fn ask_for_ping(&self) -> u64 {
        self.pings.send_modify(|(asked, _)| *asked += 1);
        self.last_ping()
    }

    /// The socket sends each new number, after the replies that it has by then.
    pub fn last_ping(&self) -> u64 {
        self.pings.borrow().0
    }

    pub fn note_pong(&self, number: u64) {
        self.pings.send_modify(|(_, answered)| *answered = number);
    }
}

/// One message's access to its socket's subscriptions.
pub(crate) struct Subscriber {
    subscriptions: Arc<Subscriptions>,
    new: Mutex<Vec<(Feed, CancellationToken)>>,
    /// The last ping that the client had answered when it sent the message.
    answered: u64,
}

impl Subscriber {
    /// As the message is read, and before any later frame.
    pub fn new(subscriptions: Arc<Subscriptions>) -> Self {
        let answered = subscriptions.pings.borrow().1;
        Self { subscriptions, new: Mutex::default(), answered }
    }

    /// See [`Seams::note`].
    pub(super) fn note_query(&self, filter: &Filter) -> oneshot::Sender<u64> {
        self.subscriptions.seams.note(filter, self.subscriptions.ask_for_ping())
    }

    /// Starts the subscriptions that the message made.
    ///
    /// web3.js drops a notification that it reads together with the reply. So a feed that goes on from a
    /// query, and may leave no gap, waits until the client has read that far.
    pub fn start_feeds(self, api: &Arc<Api>) {
        for (feed, ended) in self.new.into_inner() {
            let ping = feed.is_joined.then(|| self.subscriptions.ask_for_ping());
            let (api_of_feed, mut pings) = (api.clone(), self.subscriptions.pings.subscribe());
            api.feeds.spawn(ended.run_until_cancelled_owned(async move {
                if let Some(ping) = ping {
                    let _ = timeout(PONG_PATIENCE, pings.wait_for(|it| it.1 >= ping)).await;
                }
                feed.run(api_of_feed).await
            }));
        }
    }
}

fn subscriber<'a>(request: &Request<'a>) -> Result<&'a Subscriber> {
    match request.origin {
        Origin::Socket(_, subscriber) => Ok(subscriber),
        _ => Err(Error::new(-32601, "notifications not supported: connect with a WebSocket")),
    }
}

pub(super) async fn subscribe(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (subscriber, ledger) = (subscriber(request)?, request.ledger()?);
    let topic = match &*params.at_most(2)?.required::<Cow<str>>(0)? {
        "newHeads" => params.at_most(1).map(|_| Topic::Blocks)?,
        "newPendingTransactions" => {
            Topic::Transactions { whole: params.optional(1)?.unwrap_or(false) }
        }
        "logs" => {
            let filter: Filter = params.optional(1)?.unwrap_or_default();
            filters::check_bounds(&filter)?;
            if filter.blocks.bounds().is_none() {
                let message = "a subscription follows new blocks; use eth_getLogs for a blockHash";
                return Err(Error::invalid_params(message));
            }
            Topic::Logs(Arc::new(filter))
        }
        _ => {
            let known = "newHeads, logs or newPendingTransactions";
            return Err(Error::invalid_params(format_args!("unknown subscription; use {known}")));
        }
    };
    let joined = match &topic {
        Topic::Logs(filter) => {
            subscriber.subscriptions.seams.join(filter, subscriber.answered).await
        }
        _ => None,
    };
    // A block whose receipts this node has given is not new, though it may not be applied yet.
    let after = joined.unwrap_or_else(|| ledger.head_number().max(request.api.backend.answered()));
    let mut active = subscriber.subscriptions.active.lock();
    if active.len() >= SUBSCRIPTIONS_MAX {
        let message =
            format_args!("too many subscriptions: limit {SUBSCRIPTIONS_MAX} a connection");
        return Err(Error::limit(message));
    }
    let room = request.api.filters.reserve(&topic)?;
    let (id, ended) = (new_id(request.api.id), CancellationToken::new());
    active.insert(id, ended.clone().drop_guard());
    let (heads, sleepers) = request.api.feeds.heads(ledger, &request.api.backend);
    let feed = Feed {
        id,
        topic,
        next: after + 1,
        is_joined: joined.is_some(),
        heads,
        sleepers,
        outbox: subscriber.subscriptions.outbox.clone(),
        _room: room,
    };
    subscriber.new.lock().push((feed, ended));
    Ok(Json::of(id))
}

pub(super) fn unsubscribe(request: &Request, params: &Params) -> Result<Json> {
    let id = filters::id(params)?;
    Ok(Json::of(subscriber(request)?.subscriptions.active.lock().remove(&id).is_some()))
}

struct Feed {
    id: U128,
    topic: Topic,
    next: u64,
    /// It goes on from a query.
    is_joined: bool,
    heads: watch::Receiver<u64>,
    sleepers: Arc<Sleepers>,
    outbox: mpsc::Sender<Notice>,
    _room: OwnedSemaphorePermit,
}

impl Feed {
    async fn run(mut self, api: Arc<Api>) {
        let reason = loop {
            if let Topic::Logs(filter) = &self.topic {
                self.next = self.sleepers.skip(self.id, filter, self.next).await;
            }
            if let Err(reason) = self.deliver_next(&api).await {
                break reason;
            }
            self.next += 1;
            tokio::task::coop::consume_budget().await;
        };
        let _ = self.outbox.send(Notice::Ended(reason)).await;
    }

    async fn deliver_next(&mut self, api: &Api) -> std::result::Result<(), &'static str> {
        const GONE: &str = "the node no longer follows the chain; subscribe on another";
        let next = self.next;
        let head = *self.heads.wait_for(|&head| head >= next).await.map_err(|_| GONE)?;
        if head - next > SUBSCRIBER_LAG_MAX {
            return Err("the subscriber is too slow; fetch what it missed, and subscribe again");
        }
        let ledger = api.backend.ledger().ok_or(GONE)?;
        let fetch = || async {
            loop {
                match api.block(&ledger, next).await {
                    Err(error) if error.is_limit() => sleep(BUDGET_POLL).await,
                    block => return block.map_err(|_| GONE),
                }
            }
        };
        let (mut block, mut sent) = (fetch().await?, 0);
        while self.items(&block).nth(sent).is_some() {
            // A feed that waits does not keep its block in memory.
            let waiting = block.downgrade();
            let room = self.outbox.reserve().await.map_err(|_| GONE)?;
            api.vouch(next).map_err(|_| "commits are halted, because a block is wrong")?;
            block = match waiting.upgrade() {
                Some(block) => Pinned::recent(block),
                None => fetch().await?,
            };
            let (messages, mut hold) = (self.messages(&block, sent), api.budget.hold());
            if hold.grow(messages.iter().map(|message| message.0.capacity()).sum(), Claim::Read) {
                sent += messages.len();
                room.send(Notice::Messages(messages, hold));
            } else {
                drop((messages, block, room));
                sleep(BUDGET_POLL).await;
                block = fetch().await?;
            }
        }
        Ok(())
    }

    fn items<'a>(&'a self, block: &'a Block) -> Box<dyn Iterator<Item = Item<'a>> + Send + 'a> {
        match &self.topic {
            Topic::Blocks => Box::new([Item::Header].into_iter()),
            Topic::Transactions { whole: true } => {
                Box::new((0..block.transactions.len()).map(Item::Transaction))
            }
            Topic::Transactions { whole: false } => {
                Box::new(block.transactions.iter().map(|tx| Item::Hash(tx.hash)))
            }
            Topic::Logs(filter) => match filter.blocks.bounds() {
                Some(bounds) if bounds.contains(&block.number()) => {
                    Box::new(logs::matching(block, filter).map(Item::Log))
                }
                _ => Box::new(std::iter::empty()),
            },
        }
    }

    /// The next messages about `block`, after those `sent`.
    fn messages(&self, block: &Block, sent: usize) -> Vec<Json> {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for item in self.items(block).skip(sent) {
            let mut json = Json::with_capacity(1 << 10);
            json.raw(r#"{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":"#);
            json.value(self.id).raw(r#","result":"#);
            match item {
                Item::Header => json.header(block),
                Item::Hash(hash) => json.data(hash),
                Item::Transaction(index) => json.transaction(block, index),
                Item::Log((index, log_index, log)) => json.log(block, index, log_index, log),
            };
            bytes += json.raw("}}").len();
            messages.push(json);
            if bytes >= NOTICE_BYTES {
                break;
            }
        }
        messages
    }
}

/// What one notification is about.
enum Item<'a> {
    Header,
    Hash(B256),
    Transaction(usize),
    Log((usize, usize, LogRef<'a>)),
}
