//! Keeps a copy of each filter on each member that runs, however seldom the filter is polled.
//!
//! Members that have filters greet each other, and so learn who has restarted, joined or gone. The first of a
//! filter's [`keepers`] that still has its copy, and reaches a majority, then [spreads](super::keeper::spread) it again.

pub(crate) mod stock;
pub(super) mod traffic;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use alloy_primitives::U128;
use forewarn_types::NodeId;
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::copies::Holder;
use super::cursors::first_keeper;
use super::keeper;
use crate::api::Api;
use crate::json::Json;
use crate::relay::HOLDER_CALLS_MAX;

/// Only a node may call it.
pub(super) const GREET: &str = "forewarn_greetHolder";
const PERIOD: Duration = Duration::from_millis(250);
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// For so long a node counts as live after its last answer, or as silent after a missing one.
const MEMORY: Duration = Duration::from_secs(3);
/// How often all filters are looked over while no member changes, and those that could not be spread are tried again.
const LOOK_PERIOD: Duration = Duration::from_secs(2);
const RETRY_PERIOD: Duration = Duration::from_secs(30);
const SPREADS_MAX: usize = 64;
/// After a change of the live members, a spread that fails is tried without that pause, until so many passes
/// have left no fewer to do.
const PASSES_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Greeting {
    run: u32,
    /// It serves, and a majority answers it.
    can_spread: bool,
}

/// A greeting, and whether its node has its own copies.
type Reply = (Greeting, bool);

/// The members that are live.
type View = BTreeMap<NodeId, Greeting>;

pub(crate) struct Holders {
    greeted: Mutex<HashMap<NodeId, (Reply, Instant)>>,
    silent: Mutex<HashMap<NodeId, Instant>>,
    /// Those among whom this node has done its part of the spreading. Empty while it is at that.
    spread_to: Mutex<View>,
    /// Those that have been left out of it, and not yet taken in again.
    missed: Mutex<HashSet<NodeId>>,
    pub stock: stock::Stock,
    /// Questions in flight.
    pub asking: Semaphore,
    pub(super) traffic: traffic::Traffic,
}

impl Default for Holders {
    fn default() -> Self {
        let (greeted, silent, spread_to, missed, stock, traffic) = Default::default();
        Self {
            greeted,
            silent,
            spread_to,
            missed,
            stock,
            traffic,
            asking: Semaphore::new(HOLDER_CALLS_MAX),
        }
    }
}

impl Holders {
    pub(super) fn is_live(&self, node: NodeId) -> bool {
        self.greeting(node).is_some()
    }

    fn greeting(&self, node: NodeId) -> Option<Greeting> {
        self.greeted.lock().get(&node).filter(|it| it.1.elapsed() < MEMORY).map(|it| it.0.0)
    }

    fn is_stocked(&self, node: NodeId) -> bool {
        let answers = self.is_live(node) && !self.is_silent(node);
        answers && self.greeted.lock().get(&node).is_some_and(|it| it.0.1)
    }

    /// Whether it is not worth waiting for.
    pub(super) fn is_silent(&self, node: NodeId) -> bool {
        self.silent.lock().get(&node).is_some_and(|at| at.elapsed() < MEMORY)
    }

    pub(super) fn note_silence(&self, node: NodeId) {
        self.silent.lock().insert(node, Instant::now());
    }
}

/// The nodes that may keep a filter, in the order in which every node asks them.
pub(super) fn keepers(api: &Api, id: U128) -> Vec<NodeId> {
    let (mut all, first) = (api.backend.members(), first_keeper(id));
    if !all.contains(&first) && (first == api.id || api.backend.has_peer(first)) {
        all.push(first);
    }
    all.sort_unstable_by_key(|&node| rank(id, node));
    all
}

/// After the first keeper, each filter has its own order.
fn rank(id: U128, node: NodeId) -> (bool, u64) {
    let random = (id >> NodeId::BITS).wrapping_to::<u64>();
    (node != first_keeper(id), random.wrapping_mul(2 * u64::from(node) + 1))
}

fn own_greeting(api: &Api) -> Greeting {
    let members = api.backend.members();
    let live = members.iter().filter(|&&it| it == api.id || api.holders.is_live(it)).count();
    let can_spread = api.backend.ledger().is_some() && 2 * live > members.len();
    Greeting { run: api.filters.run, can_spread }
}

pub(super) fn greet(api: &Api) -> Json {
    Json::of((own_greeting(api), api.holders.stock.is_whole()))
}

/// Never returns.
pub(crate) async fn run(api: Arc<Api>) {
    let members = || {
        let members = Some(api.backend.members()).filter(|all| all.contains(&api.id));
        members.filter(|_| !api.filters.is_empty()).unwrap_or_default()
    };
    let greet = async |node: NodeId| {
        let answer = api.relay.call(node, GREET, [(); 0], ANSWER_WAIT).await;
        match answer.and_then(|it| serde_json::from_slice(&it.ok()?.0).ok()) {
            Some(greeting) => {
                api.holders.greeted.lock().insert(node, (greeting, Instant::now()));
                api.holders.silent.lock().remove(&node);
            }
            None => api.holders.note_silence(node),
        }
    };
    let greeting = async {
        loop {
            join_all(members().into_iter().filter(|&it| it != api.id).map(greet)).await;
            sleep(PERIOD).await;
        }
    };
    tokio::join!(greeting, keep_spread(&api, members), stock::keep(&api));
}

async fn keep_spread(api: &Api, members: impl Fn() -> Vec<NodeId>) {
    let view = || {
        let (members, own) = (members(), own_greeting(api));
        let greeting = |node| if node == api.id { Some(own) } else { api.holders.greeting(node) };
        let view = View::from_iter(members.iter().filter_map(|&it| Some((it, greeting(it)?))));
        (own.can_spread && 2 * view.len() > members.len()).then_some(view)
    };
    let (mut last, mut looked, mut retried) = (View::new(), Instant::now(), Instant::now());
    let (mut failed, mut tried, mut passes_left) = (HashSet::new(), HashSet::new(), 0);
    let (mut unlisted, mut listed) = (HashSet::new(), Instant::now());
    loop {
        sleep(PERIOD).await;
        let is_time = passes_left > 0 || looked.elapsed() > LOOK_PERIOD;
        let Some(now) = view().filter(|it| *it != last || is_time) else { continue };
        if now != last {
            passes_left = PASSES_MAX;
            api.holders.spread_to.lock().clear();
            api.holders.missed.lock().extend(members().iter().filter(|it| !now.contains_key(it)));
        }
        if now != last || retried.elapsed() > RETRY_PERIOD {
            (failed, retried) = (HashSet::new(), Instant::now());
        }
        // A copy that stays unlisted has missed a record, by which it may be for this node to spread it.
        let mut stale = HashSet::new();
        if listed.elapsed() > LOOK_PERIOD {
            let before = std::mem::replace(&mut unlisted, api.filters.unlisted());
            (stale, listed) = (&before & &unlisted, Instant::now());
        }
        // One that is half spread may now be due from a member that has said that it owes nothing.
        let due = |id, holders: &[Holder]| {
            let is_unfinished =
                stale.contains(&id) || tried.contains(&id) && !is_whole(holders, &now);
            (is_unfinished || is_due(api.id, id, holders, &now)) && !failed.contains(&id)
        };
        let due = api.filters.with_holders(due);
        let is_stuck = usize::from(due.len() >= tried.len());
        passes_left = if due.is_empty() { 0 } else { passes_left.saturating_sub(is_stuck) };
        tried = due.iter().filter(|_| passes_left > 0).map(|it| it.0).collect();
        let spreads = stream::iter(due).map(async |id| (id.0, keeper::spread(api, id).await));
        let outcomes: Vec<_> = spreads.buffer_unordered(SPREADS_MAX).collect().await;
        let rests = |is_whole: Option<bool>| is_whole.map_or(passes_left == 0, |it| !it);
        failed.extend(outcomes.into_iter().filter(|it| rests(it.1)).map(|it| it.0));
        if passes_left == 0 {
            api.holders.spread_to.lock().clone_from(&now);
            api.holders.missed.lock().retain(|it| !now.contains_key(it));
        }
        (last, looked) = (now, Instant::now());
    }
}

fn is_sound(holder: &Holder, view: &View) -> bool {
    view.get(&holder.node).is_some_and(|live| live.run == holder.run)
}

/// Whether the `holders` are the live members.
fn is_whole(holders: &[Holder], view: &View) -> bool {
    holders.len() == view.len() && holders.iter().all(|it| is_sound(it, view))
}

/// Whether they are not, and it is for this `node` to mend that.
fn is_due(node: NodeId, id: U128, holders: &[Holder], view: &View) -> bool {
    let sound = holders.iter().filter(|it| is_sound(it, view));
    let able = sound.map(|it| it.node).filter(|it| view[it].can_spread);
    !is_whole(holders, view) && able.min_by_key(|&it| rank(id, it)).is_none_or(|it| it == node)
}
