//! Clients that follow the chain, by a subscription or a filter, for some seconds at a time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::U64;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::clients::{Clients, locker};
use super::corner::header_call;
use super::ports::RETRY;
use super::record::{Asked, End, Event, Feed, Span, Wanted};
use super::sockets::Subscription;

/// Long enough to span several faults.
const LIFE_MAX: Duration = Duration::from_secs(20);
const POLL_GAP_MAX: Duration = Duration::from_millis(200);
/// Now and then a client falls this far behind, so that it is served from older blocks.
const NAP: Duration = Duration::from_secs(2);

/// `turn` chooses among subscriptions and filters, of blocks and of logs.
pub(super) async fn keep_following(all: Arc<Clients>, turn: usize, mut random: SmallRng) {
    while !all.stop.load(Relaxed) {
        let wanted = match turn / 2 % 3 {
            0 => Wanted::Blocks,
            1 if random.random() => Wanted::Logs(Vec::new()),
            _ => Wanted::Logs((0..64).map(|_| locker(&mut random)).collect()),
        };
        let node = all.ports.pick(&mut random);
        // The record has no blocks from before the opening to compare with.
        let opening = [header_call(U64::from(all.corner.opening.block))];
        if all.ports.results::<Value>(node, &opening).await.is_some() {
            let until = Instant::now() + LIFE_MAX.mul_f64(random.random());
            let watcher = Watcher { all: &all, random: &mut random, node, until };
            let feed = match turn % 2 {
                0 => watcher.subscribe(wanted).await,
                _ => watcher.poll(wanted).await,
            };
            feed.into_iter().for_each(|feed| all.ports.recorder.put(Event::Feed(feed)));
        }
        sleep(RETRY).await;
    }
}

struct Watcher<'a> {
    all: &'a Clients,
    random: &'a mut SmallRng,
    node: usize,
    until: Instant,
}

impl Watcher<'_> {
    fn goes_on(&self) -> bool {
        Instant::now() < self.until && !self.all.stop.load(Relaxed)
    }

    fn since(&self, start: u64) -> Span {
        Span { node: self.node, start, end: self.all.ports.recorder.now() }
    }

    async fn subscribe(self, wanted: Wanted) -> Option<Feed> {
        let Clients { ports, corner, .. } = self.all;
        let (params, start) = (corner.subscription(&wanted), ports.recorder.now());
        let mut subscription = Subscription::open(ports, self.node, params, Asked::Head).await?;
        let (opened, mut deliveries) = (self.since(start), Vec::new());
        // When it last found that nothing had come.
        let mut heard_all = opened.end;
        let end = loop {
            if !self.goes_on() {
                break End::Left(heard_all);
            }
            let start = ports.recorder.now();
            match timeout(RETRY, subscription.next()).await {
                Err(_) => heard_all = start,
                Ok(None) => break End::Cut,
                Ok(Some(shown)) => {
                    deliveries.push((self.since(start), vec![shown.into()]));
                    if self.random.random_ratio(1, 2_000) {
                        sleep(NAP).await;
                    }
                }
            }
        };
        Some(Feed { opened, is_filter: false, wanted, deliveries, end })
    }

    /// Polls through every node, as a client behind a load balancer does.
    async fn poll(self, wanted: Wanted) -> Option<Feed> {
        let Clients { ports, corner, .. } = self.all;
        let call = match &wanted {
            Wanted::Logs(lockers) => ("eth_newFilter", json!([corner.log_filter(lockers)])),
            _ => ("eth_newBlockFilter", json!([])),
        };
        let (opened, id) = ports.read::<Value>(self.node, &[call], Asked::Head).await?;
        let mut feed =
            Feed { opened, is_filter: true, wanted, deliveries: Vec::new(), end: End::Cut };
        let changes = [("eth_getFilterChanges", json!(id))];
        feed.end = loop {
            if !self.goes_on() {
                break End::Left(ports.recorder.now());
            }
            let naps = self.random.random_ratio(1, 100);
            sleep(if naps { NAP } else { POLL_GAP_MAX.mul_f64(self.random.random()) }).await;
            let node = ports.pick(self.random);
            // A node that is down cannot have taken the poll, and need not end the filter.
            if ports.results::<Value>(node, &[("forewarn_status", json!([]))]).await.is_none() {
                continue;
            }
            let (span, replies) = ports.ask::<Vec<Value>>(node, &changes).await;
            // A reply that is lost takes its changes with it. No error does, so it polls on.
            let Some(reply) = replies.and_then(|mut replies| replies.pop()) else { break End::Cut };
            if let Some(shown) = reply.result {
                feed.deliveries.push((span, shown.into_iter().map(Into::into).collect()));
            } else if node == self.node
                && reply.error.is_some_and(|error| error.message == "filter not found")
            {
                // Any other node says the same when it cannot reach this one.
                break End::NotFound(span);
            }
        };
        ports.ask::<bool>(self.node, &[("eth_uninstallFilter", json!(id))]).await;
        Some(feed)
    }
}
