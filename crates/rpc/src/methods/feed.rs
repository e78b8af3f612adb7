//! Sends one subscription's notifications.
//!
//! A feed is a cursor into the chain, not a queue, so a slow client costs no memory and
//! misses nothing. All of them are rendered by one low-priority thread, which the applier wakes
//! once for each block however many there are.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U128};
use forewarn_block::{Block, LogRef};
use forewarn_ledger::Ledger;
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};

use super::cursors::{Topic, WatchRoom};
use super::logs;
use super::seams::Join;
use super::sleepers::Sleepers;
use crate::Backend;
use crate::api::Api;
use crate::budget::{Claim, Hold, Pinned};
use crate::clients::Client;
use crate::error::Result;
use crate::json::Json;
use crate::limits::{FEED_SILENCE_MAX, STALL_TIMEOUT, SUBSCRIBER_LAG_MAX};
use crate::pool::Background;

/// Messages are handed to a socket once they come to this much.
const NOTICE_BYTES: usize = 16 << 10;
/// How often a feed looks for room in a full budget.
const BUDGET_POLL: Duration = Duration::from_millis(100);
/// For a client that answers no pings.
const PONG_PATIENCE: Duration = Duration::from_secs(2);
/// How long a client that has read its subscription's id gets to query the past by itself.
const QUERY_WAIT: Duration = Duration::from_millis(250);
/// The most old blocks that one search of the index finds.
const PAST_BLOCKS_MAX: usize = 256;
const GONE: &str = "the node no longer follows the chain, or cannot read it; subscribe on another";

/// Or why the feed ends.
type Fed<T = ()> = std::result::Result<T, &'static str>;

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

    pub(super) fn spawn(&self, task: impl Future<Output: Send> + Send + 'static) {
        self.thread.handle().spawn(task);
    }

    pub(super) fn heads(&self, ledger: &Ledger, backend: &Arc<dyn Backend>) -> Heads {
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
    /// It has asked for a ping.
    Ping,
    /// The feed cannot go on. The socket must close, or its client would miss blocks unawares.
    Ended(&'static str),
}

/// The numbers of a socket's last ping that was asked for, and of the last that was answered.
#[derive(Clone, Default)]
pub(super) struct Pings(watch::Sender<(u64, u64)>);

impl Pings {
    pub fn ask(&self) -> u64 {
        self.0.send_modify(|(asked, _)| *asked += 1);
        self.asked()
    }

    pub fn note_pong(&self, number: u64) {
        self.0.send_modify(|(_, answered)| *answered = number);
    }

    pub fn asked(&self) -> u64 {
        self.0.borrow().0
    }

    pub fn answered(&self) -> u64 {
        self.0.borrow().1
    }
}

pub(super) struct Feed {
    pub id: U128,
    pub client: Arc<Client>,
    pub topic: Topic,
    /// Unless the client's own query gets further.
    pub next: u64,
    pub join: Option<Join>,
    pub pings: Pings,
    pub heads: watch::Receiver<u64>,
    pub sleepers: Arc<Sleepers>,
    pub outbox: mpsc::Sender<Notice>,
    pub _room: WatchRoom,
}

impl Feed {
    pub async fn run(mut self, api: Arc<Api>) {
        let Err(reason) = self.follow(&api).await;
        let _ = self.outbox.send(Notice::Ended(reason)).await;
    }

    async fn follow(&mut self, api: &Api) -> Fed<std::convert::Infallible> {
        if let Some(join) = self.join.take() {
            self.next = self.last_queried(join).await.map_or(self.next, |last| last + 1);
            Box::pin(self.deliver_past(api)).await?;
        }
        loop {
            if let Topic::Logs(filter) = &self.topic {
                self.next = self.sleepers.skip(self.id, filter, self.next).await;
            }
            self.deliver_next(api).await?;
            self.next += 1;
            tokio::task::coop::consume_budget().await;
        }
    }

    /// The last block of the client's own query, once it has read the answer.
    async fn last_queried(&self, join: Join) -> Option<u64> {
        let query = match join {
            Join::Made(query) => query,
            Join::Awaited(query) => {
                // web3.js queries before it reads again, so even a busy one does before its second pong.
                let chance = async {
                    self.await_reading().await;
                    sleep(QUERY_WAIT).await;
                    self.await_reading().await;
                };
                tokio::select! {
                    biased;
                    query = query => query.ok()?,
                    () = chance => return None,
                }
            }
        };
        let last = query.await.ok();
        // web3.js handles a notification before a reply that it reads with it. If that gives its id, it is lost.
        self.await_reading().await;
        last
    }

    /// Waits until the client has read all that has been sent.
    async fn await_reading(&self) {
        let (ping, mut pings) = (self.pings.ask(), self.pings.0.subscribe());
        let _ = self.outbox.send(Notice::Ping).await;
        if timeout(PONG_PATIENCE, pings.wait_for(|it| it.1 > 0)).await.is_ok() {
            let _ = timeout(STALL_TIMEOUT, pings.wait_for(|it| it.1 >= ping)).await;
        }
    }

    /// Goes by the index until it is near the head. However long that takes, the subscriber is not too slow.
    async fn deliver_past(&mut self, api: &Api) -> Fed {
        let Topic::Logs(filter) = self.topic.clone() else { return Ok(()) };
        loop {
            let ledger = api.backend.ledger().ok_or(GONE)?;
            let (from, head) = (self.next, ledger.head_number());
            if head.saturating_sub(from) < PAST_BLOCKS_MAX as u64 {
                return Ok(());
            }
            let search = || {
                let (ledger, filter) = (ledger.clone(), filter.clone());
                api.work(&self.client, &api.pools.scans, move |_, deadline| {
                    let mut found = Vec::new();
                    for number in
                        ledger.blocks_with_logs(from..=head, &filter.addresses, &filter.topics)?
                    {
                        let number = *found.push_mut(number?);
                        if found.len() == PAST_BLOCKS_MAX || Instant::now() > deadline {
                            return Ok((found, number));
                        }
                    }
                    Ok((found, head))
                })
            };
            let (found, through) = patiently(search).await?;
            for number in found {
                self.deliver(api, number).await?;
            }
            self.next = through + 1;
        }
    }

    async fn deliver_next(&mut self, api: &Api) -> Fed {
        let next = self.next;
        let head = *self.heads.wait_for(|&head| head >= next).await.map_err(|_| GONE)?;
        if head - next > SUBSCRIBER_LAG_MAX {
            return Err("the subscriber is too slow; fetch what it missed, and subscribe again");
        }
        self.deliver(api, next).await
    }

    async fn deliver(&self, api: &Api, next: u64) -> Fed {
        let ledger = api.backend.ledger().ok_or(GONE)?;
        let fetch = || patiently(|| api.block(&self.client, &ledger, next));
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

/// Waits out the limits that `read` meets.
async fn patiently<T, F: Future<Output = Result<T>>>(read: impl Fn() -> F) -> Fed<T> {
    loop {
        match read().await {
            Err(error) if error.is_limit() => sleep(BUDGET_POLL).await,
            result => return result.map_err(|_| GONE),
        }
    }
}

/// What one notification is about.
enum Item<'a> {
    Header,
    Hash(B256),
    Transaction(usize),
    Log((usize, usize, LogRef<'a>)),
}
