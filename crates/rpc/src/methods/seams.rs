//! Joins a subscription to its client's own query of the same logs.
//!
//! web3.js begins a listener with a `fromBlock` by making both calls. Blocks come between the two, and would be
//! in neither answer, or in both. So the subscription goes on from the query's answer.
//!
//! | Listener | Order | What shows that they belong together |
//! |---|---|---|
//! | A contract's `events` | Query, then a subscription with no blocks | The client read nothing between. A numbered ping goes out as the query comes in, and its pong would show that |
//! | `eth.subscribe` | Subscription, then query | They name the same blocks |

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::args::Filter;
use crate::limits::SUBSCRIPTIONS_MAX;

/// For a client that answers no pings.
const JOINED_WITHIN: Duration = Duration::from_secs(5);

/// A query's side of a join. Dropped if it fails.
pub(super) struct Seam {
    /// Is sent its last block, once its reply is on its way.
    pub last_block: oneshot::Sender<u64>,
    /// The first new block of the subscription that has joined it. A query from `latest` that has waited for
    /// its node must start no later, or the blocks between would be in neither answer.
    pub first_owed: Arc<OnceLock<u64>>,
}

type LastBlock = Shared<oneshot::Receiver<u64>>;

/// The query that a subscription goes on from.
pub(super) enum Join {
    /// With the later queries that may be its own instead, whose answers it must not overtake.
    Made(LastBlock, Vec<LastBlock>),
    /// It may yet come.
    Awaited(oneshot::Receiver<LastBlock>),
}

/// One socket's last queries and subscriptions that have not been joined, oldest first.
#[derive(Default)]
pub(super) struct Seams(Mutex<(VecDeque<Query>, VecDeque<Waiting>)>);

struct Query {
    wants: Wants,
    came: Instant,
    ping: u64,
    last_block: LastBlock,
    first_owed: Arc<OnceLock<u64>>,
}

struct Waiting {
    wants: Wants,
    query: oneshot::Sender<LastBlock>,
}

#[derive(PartialEq, Eq)]
struct Wants {
    /// A digest of the addresses and topics, so that a socket keeps no filter.
    terms: u64,
    start: Option<u64>,
    end: u64,
}

impl Wants {
    fn of(Filter { addresses, topics, blocks }: &Filter) -> Option<Self> {
        let mut hasher = DefaultHasher::new();
        (addresses, topics).hash(&mut hasher);
        Some(Self { terms: hasher.finish(), start: blocks.start(), end: *blocks.bounds()?.end() })
    }

    fn leads_to(&self, subscription: &Self) -> bool {
        self == subscription || self.terms == subscription.terms && subscription.start.is_none()
    }
}

impl Seams {
    /// `None` if no subscription can go on from this query.
    pub fn note(&self, filter: &Filter, ping: impl FnOnce() -> u64) -> Option<Seam> {
        let (wants, (teller, last_block)) = (Wants::of(filter)?, oneshot::channel());
        let (last_block, first_owed) = (last_block.shared(), Arc::default());
        let seam = Seam { last_block: teller, first_owed: Arc::clone(&first_owed) };
        let (queries, waiting) = &mut *self.0.lock();
        let at = waiting.iter().position(|it| it.wants == wants && !it.query.is_closed());
        if let Some(subscription) = at.and_then(|at| waiting.remove(at)) {
            return subscription.query.send(last_block).ok().map(|()| seam);
        }
        (wants.end == u64::MAX).then(|| {
            if queries.len() == SUBSCRIPTIONS_MAX {
                queries.pop_front();
            }
            let (came, ping) = (Instant::now(), ping());
            queries.push_back(Query { wants, came, ping, last_block, first_owed });
            seam
        })
    }

    /// For a subscription that was sent when its client had `answered` that ping.
    pub fn join(&self, filter: &Filter, answered: u64, first_new: u64) -> Option<Join> {
        let wants = Wants::of(filter)?;
        let (queries, waiting) = &mut *self.0.lock();
        queries.retain(|it| it.ping > answered && it.came.elapsed() <= JOINED_WITHIN);
        let at = queries.iter().position(|it| it.wants.leads_to(&wants));
        if let Some(query) = at.and_then(|at| queries.remove(at)) {
            if query.wants.start.is_none() {
                let _ = query.first_owed.set(first_new);
            }
            let others = queries.iter().filter(|it| it.wants.leads_to(&wants));
            let others = others.map(|it| it.last_block.clone()).collect();
            return Some(Join::Made(query.last_block, others));
        }
        wants.start.map(|_| {
            let (query, awaited) = oneshot::channel();
            waiting.retain(|it| !it.query.is_closed());
            waiting.push_back(Waiting { wants, query });
            Join::Awaited(awaited)
        })
    }
}
