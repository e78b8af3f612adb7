//! Joins a subscription to a query of the same logs, if its client read nothing between the two.
//!
//! That is how web3.js begins a listener with a `fromBlock`. Blocks come between the two calls, and
//! would be in neither answer, or in both. A numbered ping goes out as the query comes in, and
//! its pong shows that the client has read since.

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::args::Filter;
use crate::limits::SUBSCRIPTIONS_MAX;

/// For a client that answers no pings.
const JOINED_WITHIN: Duration = Duration::from_secs(5);

/// One socket's last queries that reach to the newest block.
#[derive(Default)]
pub(super) struct Seams(Mutex<VecDeque<Query>>);

struct Query {
    wants: u64,
    came: Instant,
    ping: u64,
    last_block: oneshot::Receiver<u64>,
}

impl Seams {
    /// The query must send its last block, once it knows that.
    pub fn note(&self, filter: &Filter, ping: u64) -> oneshot::Sender<u64> {
        let ((sender, last_block), mut queries) = (oneshot::channel(), self.0.lock());
        if queries.len() == SUBSCRIPTIONS_MAX {
            queries.pop_front();
        }
        queries.push_back(Query { wants: wants(filter), came: Instant::now(), ping, last_block });
        sender
    }

    /// The last block of the newest such query that no subscription has gone on from yet, unless its
    /// ping is among those `answered`.
    pub async fn join(&self, filter: &Filter, answered: u64) -> Option<u64> {
        let query = self.take(wants(filter))?;
        if query.ping <= answered || query.came.elapsed() > JOINED_WITHIN {
            return None;
        }
        query.last_block.await.ok()
    }

    fn take(&self, wants: u64) -> Option<Query> {
        let mut queries = self.0.lock();
        let at = queries.iter().rposition(|it| it.wants == wants)?;
        queries.remove(at)
    }
}

/// A digest, so that a socket keeps no filter.
fn wants(Filter { addresses, topics, .. }: &Filter) -> u64 {
    let mut hasher = DefaultHasher::new();
    (addresses, topics).hash(&mut hasher);
    hasher.finish()
}
