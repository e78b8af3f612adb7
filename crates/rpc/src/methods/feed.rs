//! Sends one subscription's notifications.
//!
//! A feed is a cursor into the chain, not a queue, so a slow client costs no memory and
//! misses nothing. All of them are rendered by one low-priority thread, which the applier wakes
//! once for each block however many there are. Clients take turns on it, by time.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use alloy_primitives::U128;
use forewarn_block::Block;
use forewarn_ledger::{Leave, Ledger, Offset, Order, Selection, for_each_event};
use parking_lot::Mutex;
use tokio::sync::{MutexGuard, mpsc, watch};
use tokio::time::{sleep, timeout};

use super::copies::WatchRoom;
use super::matcher::{Lead, Matcher, WHOLE_BLOCK};
use super::seams::Join;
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
/// One client's turn on the thread.
const TURN: Duration = Duration::from_micros(500);
/// How often a feed looks for room in a full budget.
const BUDGET_POLL: Duration = Duration::from_millis(100);
/// For a client that answers no pings.
const PONG_PATIENCE: Duration = Duration::from_secs(2);
/// How long a client that has read its subscription's id gets to query the past by itself.
const QUERY_WAIT: Duration = Duration::from_millis(250);
/// The most old blocks that one search of the index finds.
const PAST_BLOCKS_MAX: usize = 64;
const ARCHIVED_BLOCKS_MAX: usize = 512;
const ARCHIVE_SEARCH_TIME: Duration = Duration::from_secs(1);
const ARCHIVE_STEP_MAX: Duration = Duration::from_secs(120);
/// A feed that is this near the head has delivered its past.
const LIVE_LAG_MAX: u64 = 256;
const GONE: &str = "the node no longer follows the chain, or cannot read it; subscribe on another";

/// Or why the feed ends.
type Fed<T = ()> = std::result::Result<T, &'static str>;

/// The thread that renders notifications.
pub(crate) struct Feeds {
    thread: Background,
    /// The ledger's head, as announced again from that thread.
    heads: Mutex<Option<Heads>>,
}

type Heads = (watch::Receiver<u64>, Arc<Matcher>);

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
            let mut seen = *heads.borrow();
            let matcher = Arc::new(Matcher::new(seen));
            let own = matcher.clone();
            self.spawn(async move {
                // Ending the echo ends every feed. The next subscription starts another.
                while let Ok(Ok(())) = timeout(FEED_SILENCE_MAX, source.changed()).await {
                    let head = *source.borrow_and_update();
                    for number in std::mem::replace(&mut seen, head) + 1..=head {
                        let Some(block) = backend.ledger().and_then(|it| it.recent_block(number))
                        else {
                            own.pass(number..=head);
                            break;
                        };
                        own.look(&block);
                        // So that feeds take their leads before more come.
                        tokio::task::yield_now().await;
                    }
                    echo.send_replace(head);
                }
                own.close();
            });
            (heads, matcher)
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

/// What a subscription follows.
pub(super) enum Subject {
    Heads,
    /// There is no pool to watch, so these are the committed transactions.
    Transactions {
        whole: bool,
    },
    Events(Arc<Selection>),
}

pub(super) struct Feed {
    pub id: U128,
    pub client: Arc<Client>,
    pub subject: Subject,
    /// The block and the place in it that it goes on after, unless it joins a query.
    pub after: (u64, Offset),
    pub last_block: u64,
    pub join: Option<Join>,
    pub pings: Pings,
    pub heads: watch::Receiver<u64>,
    pub matcher: Arc<Matcher>,
    pub outbox: mpsc::Sender<Notice>,
    pub _room: WatchRoom,
}

impl Feed {
    /// What one takes while it runs, with so many `terms`: each in a list, and under two of the matcher's keys.
    pub fn bytes(terms: usize) -> usize {
        fn size_of_future<F>(_: fn(Feed, Arc<Api>) -> F) -> usize {
            size_of::<F>()
        }
        size_of_future(Self::run) + 1024 + 96 * terms
    }

    pub async fn run(mut self, api: Arc<Api>) {
        let Err(reason) = self.follow(&api).await;
        let _ = self.outbox.send(Notice::Ended(reason)).await;
    }

    async fn follow(&mut self, api: &Api) -> Fed<std::convert::Infallible> {
        if let Some(join) = self.join.take()
            && let Some(last) = Box::pin(self.last_queried(join)).await
        {
            self.after = (last + 1, Offset::START);
        }
        let watch = match &self.subject {
            Subject::Events(selection) => Some(self.matcher.watch(selection.clone())),
            _ => None,
        };
        // However long its past takes, the subscriber is not too slow.
        let mut is_live = false;
        loop {
            let (next, _) = self.after;
            let Lead { blocks, transactions } = match &watch {
                Some(watch) => watch.next().await.ok_or(GONE)?,
                None => {
                    self.heads.wait_for(|&head| head >= next).await.map_err(|_| GONE)?;
                    Lead { blocks: next..=next, transactions: WHOLE_BLOCK }
                }
            };
            let (mut first, last) = (next.max(*blocks.start()), self.last_block.min(*blocks.end()));
            while first <= last {
                let lag = self.heads.borrow().saturating_sub(first);
                is_live |= lag < LIVE_LAG_MAX;
                if is_live && lag > SUBSCRIBER_LAG_MAX {
                    return Err(
                        "the subscriber is too slow; fetch what it missed, and subscribe again",
                    );
                }
                let (numbers, through) = match &self.subject {
                    Subject::Events(it) if first < last => {
                        Box::pin(self.search(api, it, first, last)).await?
                    }
                    _ => (vec![first], first),
                };
                for (at, &number) in numbers.iter().enumerate() {
                    self.deliver(api, number, &numbers[at + 1..], transactions.clone()).await?;
                }
                first = through + 1;
                self.after = (first, Offset::START);
                tokio::task::coop::consume_budget().await;
            }
        }
    }

    /// The last block of the client's own query, once it has read the answer.
    async fn last_queried(&self, join: Join) -> Option<u64> {
        let query = match join {
            Join::Made(query, others) => {
                for other in others {
                    let _ = other.await;
                }
                query
            }
            Join::Awaited(query) => {
                // web3.js queries before it reads again, so even a busy one does before its second pong.
                // But a pong counts as soon as it is read, and a query only once it runs.
                let chance = async {
                    for _ in 0..2 {
                        self.await_reading().await;
                        sleep(QUERY_WAIT).await;
                    }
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

    /// Some blocks from `first` on that may have events, and how far up to `last` there are no others.
    async fn search(
        &self,
        api: &Api,
        selection: &Arc<Selection>,
        first: u64,
        last: u64,
    ) -> Fed<(Vec<u64>, u64)> {
        let ledger = api.backend.ledger().ok_or(GONE)?;
        let pool = if selection.is_narrow() { &api.pools.statements } else { &api.pools.scans };
        let search = || {
            let (ledger, selection) = (ledger.clone(), selection.clone());
            api.work(&self.client, pool, move |_, deadline| {
                // No reply waits for it, so one step in an archive may take long.
                let leave = match Leave::current() {
                    Leave::Until(_) => Leave::until(Instant::now() + ARCHIVE_STEP_MAX),
                    leave => leave,
                };
                leave.during(|| candidates(&ledger, &selection, first..=last, deadline))
            })
        };
        patiently(search).await
    }

    async fn deliver(
        &mut self,
        api: &Api,
        number: u64,
        following: &[u64],
        mut rest: Range<usize>,
    ) -> Fed {
        let (ledger, client) = (api.backend.ledger().ok_or(GONE)?, &self.client);
        let fetch = || patiently(|| api.block_before(client, &ledger, number, following));
        // One that was read ahead is not worth a trip to another thread.
        let mut waiting = match ledger.kept_block(number) {
            Some(block) => Arc::downgrade(&block),
            None => fetch().await?.downgrade(),
        };
        while !rest.is_empty() {
            // A feed that waits does not keep its block in memory.
            let room = self.outbox.reserve().await.map_err(|_| GONE)?;
            api.vouch(number).map_err(|_| "commits are halted, because a block is wrong")?;
            let turn = take_turn(&client.rendering).await;
            let (block, mut turn) = match waiting.upgrade() {
                Some(block) => (Pinned::recent(block), turn),
                None => {
                    drop(turn);
                    (fetch().await?, take_turn(&client.rendering).await)
                }
            };
            let began = Instant::now();
            let ((messages, after, later), mut hold) =
                (self.messages(&block, rest.clone()), client.budget.hold());
            *turn += began.elapsed();
            drop(turn);
            waiting = block.downgrade();
            if hold.grow(messages.iter().map(|message| message.0.capacity()).sum(), Claim::Read) {
                (self.after, rest) = (after, later);
                if !messages.is_empty() {
                    room.send(Notice::Messages(messages, hold));
                }
            } else {
                drop((messages, room));
                sleep(BUDGET_POLL).await;
            }
        }
        Ok(())
    }

    /// The next messages about the `rest` of a block's transactions, the place after them, and what is left.
    fn messages(
        &self,
        block: &Block,
        mut rest: Range<usize>,
    ) -> (Vec<Json>, (u64, Offset), Range<usize>) {
        let (mut batch, mut after) =
            (Batch { id: self.id, messages: Vec::new(), bytes: 0 }, self.after);
        rest.end = rest.end.min(block.transactions.len());
        match &self.subject {
            Subject::Heads => {
                batch.add(|json| json.header(block));
                rest = 0..0;
            }
            Subject::Transactions { whole } => {
                while !batch.is_full()
                    && let Some(index) = rest.next()
                {
                    batch.add(|json| match whole {
                        true => json.transaction(block, index),
                        false => json.data(block.sound_transaction(index).hash),
                    });
                }
            }
            Subject::Events(selection) => {
                while !batch.is_full() && !rest.is_empty() {
                    for_each_event(
                        block,
                        rest.start..rest.start + 1,
                        selection.wants_ether(),
                        |event| {
                            let place = (block.number(), event.offset);
                            if !batch.is_full() && place > after && selection.wants(event) {
                                batch.add(|json| json.event(selection, &block.into(), event));
                                after = place;
                            }
                        },
                    );
                    rest.start += usize::from(!batch.is_full());
                }
            }
        }
        (batch.messages, after, rest)
    }
}

/// See [`Feed::search`].
fn candidates(
    ledger: &Ledger,
    selection: &Selection,
    range: RangeInclusive<u64>,
    deadline: Instant,
) -> Result<(Vec<u64>, u64)> {
    let (last, began, mut found) = (*range.end(), Instant::now(), Vec::new());
    let mut all = ledger.candidates(selection, range, Order::Ascending, PAST_BLOCKS_MAX)?;
    while let Some(number) = all.next() {
        let number = match (number, found.last()) {
            (Err(_), Some(&through)) => return Ok((found, through)),
            (number, _) => *found.push_mut(number?),
        };
        // What an archive has given is too dear to look up again.
        let has_enough = match Leave::current() {
            Leave::None => found.len() >= PAST_BLOCKS_MAX || Instant::now() > deadline,
            _ => {
                found.len() >= ARCHIVED_BLOCKS_MAX
                    || all.size_hint().0 == 0 && began.elapsed() > ARCHIVE_SEARCH_TIME
            }
        };
        if has_enough {
            return Ok((found, number));
        }
    }
    Ok((found, last))
}

/// One subscription's notifications.
struct Batch {
    id: U128,
    messages: Vec<Json>,
    bytes: usize,
}

impl Batch {
    fn is_full(&self) -> bool {
        self.bytes >= NOTICE_BYTES
    }

    fn add(&mut self, result: impl FnOnce(&mut Json) -> &mut Json) {
        let json = self.messages.push_mut(Json::with_capacity(1 << 10));
        json.raw(r#"{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":"#);
        self.bytes += result(json.value(self.id).raw(r#","result":"#)).raw("}}").len();
    }
}

/// A client's feeds wait here, so that only one of them is ever in the thread's queue with work to do.
async fn take_turn(rendering: &tokio::sync::Mutex<Duration>) -> MutexGuard<'_, Duration> {
    let mut used = rendering.lock().await;
    if *used >= TURN {
        *used = Duration::ZERO;
        tokio::task::yield_now().await;
    }
    used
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

#[test]
fn a_client_has_room_for_all_its_subscriptions_if_each_has_a_few_terms() {
    assert!(Feed::bytes(6) <= crate::limits::WATCH_BYTES[0], "{}", Feed::bytes(6));
}

#[tokio::test]
async fn a_thousand_feeds_of_one_client_take_one_turn_before_anothers() {
    let (clients, order) =
        (Arc::new([(); 2].map(|()| Default::default())), Arc::new(Mutex::new(Vec::new())));
    let feeds = [0; 1000].into_iter().chain([1]).map(|client| {
        let (clients, order) = (clients.clone(), order.clone());
        async move {
            *take_turn(&clients[client]).await += TURN / 4;
            order.lock().push(client);
        }
    });
    tokio::task::JoinSet::from_iter(feeds).join_all().await;
    assert_eq!(order.lock().iter().position(|&client| client == 1), Some(4));
}
