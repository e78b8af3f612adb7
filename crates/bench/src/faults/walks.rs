//! Clients that page through statements, and follow feeds by their own cursors. Each step is at any node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::U64;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout_at};

use super::clients::{Clients, locker};
use super::corner::OUTSIDER;
use super::record::{Asked, Event, Page, Span, Walk, Wanted, Way};
use super::sockets::Subscription;

const GAP_MAX: Duration = Duration::from_millis(150);
/// Long enough to span several faults.
const LIFE_MAX: Duration = Duration::from_secs(20);
const SUBSCRIPTION_MAX: Duration = Duration::from_secs(2);
/// A feed most often begins this near the head, so that it gets there.
const RECENT: u64 = 200;

/// `turn` chooses between statements and feeds.
pub(super) async fn keep_walking(all: Arc<Clients>, turn: usize, mut random: SmallRng) {
    let opening = &all.corner.opening;
    while !all.stop.load(Relaxed) {
        let way = match turn % 2 {
            0 if random.random() => Way::Ascending,
            0 => Way::Descending,
            _ => Way::Following,
        };
        let is_inward = [None, Some(true), Some(false)][random.random_range(0..3)];
        let wanted = match random.random_range(0..6) {
            0 => Wanted::Logs(Vec::new()),
            1 => Wanted::Logs(vec![locker(&mut random)]),
            2 => Wanted::Transfers { account: opening.lockers, is_inward: None },
            _ => {
                let (account, _) = opening.wallets[random.random_range(0..OUTSIDER + 1)];
                Wanted::Transfers { account, is_inward }
            }
        };
        let recent = all.block_near_head(&mut random).saturating_sub(RECENT);
        let floor = if way == Way::Following && random.random_ratio(3, 4) { recent } else { 0 };
        let first = all.old_block(&mut random).max(floor) + 1;
        let mut walker = Walker::new(&all, wanted, first, way);
        let until = Instant::now() + LIFE_MAX.mul_f64(random.random::<f64>().powi(2));
        while Instant::now() < until && !all.stop.load(Relaxed) && !walker.is_done() {
            let node = all.ports.pick(&mut random);
            if way == Way::Following && random.random_ratio(1, 4) {
                walker.listen(node, SUBSCRIPTION_MAX.mul_f64(random.random())).await;
            } else {
                walker.turn_page(node, 1 << random.random_range(0..9)).await;
            }
            sleep(GAP_MAX.mul_f64(random.random())).await;
        }
        all.ports.recorder.put(Event::Walk(walker.walk));
    }
}

pub(super) struct Walker<'a> {
    all: &'a Clients,
    pub walk: Walk,
    cursor: Value,
}

impl<'a> Walker<'a> {
    pub fn new(all: &'a Clients, wanted: Wanted, first: u64, way: Way) -> Self {
        Self { all, walk: Walk { wanted, first, way, pages: Vec::new() }, cursor: Value::Null }
    }

    pub fn is_done(&self) -> bool {
        self.walk.way != Way::Following && self.walk.pages.last().is_some_and(|it| it.is_last)
    }

    /// The parameters of a subscription from where it has got to.
    fn onward(&self) -> (Value, Asked) {
        let Walk { wanted, first, .. } = &self.walk;
        let mut params = self.all.corner.subscription(wanted);
        params[1]["fromBlock"] = json!(U64::from(*first));
        params[1]["cursor"] = self.cursor.clone();
        (params, if self.cursor.is_null() { Asked::Block(*first) } else { Asked::Past })
    }

    pub async fn turn_page(&mut self, node: usize, limit: u32) {
        let (mut params, asked) = self.onward();
        let (mut query, way) = (params[1].take(), self.walk.way);
        query["limit"] = limit.into();
        query["order"] = if way == Way::Descending { "desc" } else { "asc" }.into();
        let (method, field) = match self.walk.wanted {
            Wanted::Transfers { .. } => ("forewarn_getTransfers", "transfers"),
            _ => ("forewarn_getLogs", "logs"),
        };
        let call = [(method, json!([query]))];
        let Some((span, mut pages)) = self.all.ports.read::<Value>(node, &call, asked).await else {
            return;
        };
        let page = &mut pages[0];
        let shown = match page[field].take() {
            Value::Array(events) => events.into_iter().map(Into::into).collect(),
            other => vec![other.into()],
        };
        self.walk.pages.push(Page { span, shown, is_last: page["nextCursor"].is_null() });
        self.cursor = page[if way == Way::Following { "endCursor" } else { "nextCursor" }].take();
    }

    /// An event is its own cursor.
    async fn listen(&mut self, node: usize, time: Duration) {
        let ((params, asked), ports) = (self.onward(), &self.all.ports);
        let (start, mut shown) = (ports.recorder.now(), Vec::new());
        let Some(mut subscription) = Subscription::open(ports, node, params, asked).await else {
            return;
        };
        let until = Instant::now() + time;
        while Instant::now() < until
            && let Ok(Some(event)) = timeout_at(until, subscription.next()).await
        {
            shown.push(event.clone().into());
            self.cursor = event;
        }
        let span = Span { node, start, end: ports.recorder.now() };
        self.walk.pages.push(Page { span, shown, is_last: false });
    }
}
