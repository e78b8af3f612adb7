//! Filters that pass to another member before their node is removed.
//!
//! Nobody heeds a removed node, so it sends its cursors while it drains. Each is sent at most once, and never
//! moves here again, so no two nodes have it. An id still names its first keeper. So the heir keeps saying whose
//! filters it has, and a node asks it once the first keeper has none.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forewarn_types::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::cursors::{Cursors, first_keeper};
use crate::api::Api;
use crate::args::Plain;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::FILTER_LIFETIME;
use crate::protocol::Params;

/// Only a node may call these.
pub(super) const INHERIT: &str = "forewarn_inheritFilters";
pub(super) const NOTE: &str = "forewarn_noteHeir";
const LOOK_PERIOD: Duration = Duration::from_millis(100);
const ANNOUNCE_PERIOD: Duration = Duration::from_millis(250);
const ANSWER_WAIT: Duration = Duration::from_secs(3);
const HEIRS_MAX: usize = 256;

/// First keepers with their heirs, oldest first, and when each pair was last announced.
#[derive(Default)]
pub(crate) struct Heirs(Mutex<Vec<((NodeId, NodeId), Instant)>>);

impl Heirs {
    /// The oldest heir of `keeper` that has not been `asked`.
    pub(super) fn next(&self, keeper: NodeId, asked: &[NodeId]) -> Option<NodeId> {
        let mut all = self.0.lock();
        all.retain(|(_, heard)| heard.elapsed() < FILTER_LIFETIME);
        all.iter().map(|it| it.0).find(|it| it.0 == keeper && !asked.contains(&it.1)).map(|it| it.1)
    }

    fn note(&self, keepers: &BTreeSet<NodeId>, heir: NodeId) {
        let (mut all, now) = (self.0.lock(), Instant::now());
        for pair in keepers.iter().take(HEIRS_MAX).map(|&keeper| (keeper, heir)) {
            match all.iter_mut().find(|it| it.0 == pair) {
                Some((_, heard)) => *heard = now,
                None => all.push((pair, now)),
            }
        }
        let excess = all.len().saturating_sub(HEIRS_MAX);
        all.drain(..excess);
    }
}

/// Never returns.
pub(crate) async fn run(api: Arc<Api>) {
    let giving = async {
        loop {
            sleep(LOOK_PERIOD).await;
            if api.backend.status().is_being_removed {
                bequeath(&api).await;
            }
        }
    };
    let announcing = async {
        loop {
            announce(&api, api.filters.first_keepers(), api.id);
            sleep(ANNOUNCE_PERIOD).await;
        }
    };
    tokio::join!(giving, announcing);
}

fn announce(api: &Api, mut keepers: BTreeSet<NodeId>, heir: NodeId) {
    keepers.remove(&heir);
    if !keepers.is_empty() {
        api.heirs.note(&keepers, heir);
        api.relay.notify(NOTE, (keepers, heir));
    }
}

/// Sends the filters that are between polls to the first member that will have them.
async fn bequeath(api: &Api) {
    let others = api.backend.members().into_iter().filter(|&it| it != api.id);
    let offers = FuturesUnordered::from_iter(others.map(|member| async move {
        let answer = api.relay.call(member, INHERIT, (Cursors::new(),), ANSWER_WAIT).await;
        answer?.ok().map(|_| member)
    }));
    let Some(heir) = offers.filter_map(std::future::ready).next().await else { return };
    while let Some((ids, cursors)) = api.filters.freeze_some() {
        announce(api, ids.iter().copied().map(first_keeper).collect(), heir);
        let answer = api.relay.call(heir, INHERIT, (cursors,), ANSWER_WAIT).await;
        // With no answer, it may have them.
        api.filters.thaw(&ids, matches!(answer, Some(Err(_))));
        if !matches!(answer, Some(Ok(_))) {
            return;
        }
    }
}

/// Fails only if it has taken none.
pub(super) fn inherit(api: &Api, params: &Params) -> Result<Json> {
    let status = api.backend.status();
    if status.is_being_removed || status.is_restarting || api.backend.ledger().is_none() {
        return Err(Error::unavailable("the node is leaving or recovering; try another"));
    }
    let Plain(cursors) = params.required(0)?;
    api.filters.take_over(cursors, false);
    Ok(Json::null())
}

pub(super) fn note(api: &Api, params: &Params) -> Result<Json> {
    let (Plain(keepers), Plain(heir)) = (params.required(0)?, params.required(1)?);
    api.heirs.note(&keepers, heir);
    Ok(Json::null())
}
