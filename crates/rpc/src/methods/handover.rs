//! Filters that pass from one run of a node to the next.
//!
//! They wait in the node's folder, which may be copied then and put back later. Two runs would then
//! start from the same cursors, and the second would repeat changes. Nothing on that disk can show it.
//! So no cursor moves until a majority of the other members has durably noted which run took them.
//! The file names those members, since majorities of two different lists need not overlap.
//!
//! It also has the last words of polls that no keeper has taken, since the other nodes may have stopped first.
//! Any order may be given twice, so those need no such note.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use forewarn_types::{Moment, NodeId};
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::copies::{Filters, Saved};
use super::filters::repeat;
use super::holders::traffic::LastWord;
use crate::api::Api;
use crate::args::Plain;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::FILTER_LIFETIME;
use crate::protocol::Params;
use crate::request::Request;

/// Only a node may call it.
pub(super) const ARBITRATE: &str = "forewarn_witnessFilters";
/// From the stop to the start, and again until the arbiters have answered. They forget old handovers.
const AGE_MAX: Duration = FILTER_LIFETIME;
const ANSWER_WAIT: Duration = Duration::from_millis(500);
const PAUSE: Duration = Duration::from_millis(50);
/// Twice the most members.
const ANSWERS_MAX: usize = 64;

#[derive(Serialize, Deserialize)]
struct Left {
    handover: Handover,
    left_ms: u64,
    #[serde(flatten)]
    filters: Saved,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Handover {
    id: u64,
    #[serde(rename = "witnesses")]
    arbiters: Vec<NodeId>,
    #[serde(default)]
    owed: Vec<LastWord>,
}

/// Gives up all filters, so that no cursor moves after it has been written down.
pub(crate) fn leave(api: &Api) -> Option<Vec<u8>> {
    let (filters, owed) = (api.filters.hand_over(), api.holders.traffic.owed());
    let filters = filters.or_else(|| (!owed.is_empty()).then(Saved::default))?;
    let arbiters = api.backend.members().into_iter().filter(|it| *it != api.id).collect();
    let handover = Handover { id: rand::random(), arbiters, owed };
    serde_json::to_vec(&Left { handover, left_ms: Moment::now().wall_ms, filters }).ok()
}

/// Returns what to [`resume`]. What is old or cannot be read is dropped, and those filters are not found.
pub(crate) fn take(filters: &Filters, left: &[u8]) -> Option<Handover> {
    let Left { handover, left_ms, filters: saved } = serde_json::from_slice(left).ok()?;
    let age = Duration::from_millis(Moment::now().wall_ms.checked_sub(left_ms)?);
    (age < AGE_MAX).then(|| filters.take_over(saved)).map(|()| handover)
}

/// Goes on where the last run stopped.
pub(crate) fn resume(api: Arc<Api>, handover: Handover) -> impl Future<Output = ()> {
    // At once, since a keeper may inquire, and this run may stop too.
    handover.owed.iter().for_each(|word| api.holders.traffic.owe(*word));
    async move {
        confirm(&api, &handover).await;
        // Until it has caught up, it does not know the keepers.
        while api.backend.ledger().is_none() {
            sleep(PAUSE).await;
        }
        join_all(handover.owed.iter().map(|word| repeat(&api, *word, AGE_MAX))).await;
    }
}

/// Frees the filters that were taken if no other run has had them, and otherwise ends them.
async fn confirm(api: &Api, handover: &Handover) {
    let is_first = timeout(AGE_MAX, is_first(api, handover)).await.unwrap_or(false);
    if !is_first {
        tracing::warn!(
            "ended the clients' filters: no majority confirms that no other run has had them"
        );
    }
    api.filters.confirm(is_first);
}

async fn is_first(api: &Api, &Handover { id, ref arbiters, .. }: &Handover) -> bool {
    let run = rand::random::<u64>();
    let ask = async |node: NodeId| {
        let answer = api.relay.call(node, ARBITRATE, (id, run), ANSWER_WAIT).await?.ok()?;
        serde_json::from_slice::<bool>(&answer.0).ok()
    };
    loop {
        let answers = join_all(arbiters.iter().copied().map(ask)).await;
        let remaining = arbiters.iter().zip(&answers).filter(|it| !api.backend.has_removed(*it.0));
        let remaining = Vec::from_iter(remaining.map(|it| *it.1));
        if answers.contains(&Some(false)) || 2 * remaining.len() < arbiters.len() {
            return false;
        }
        // Half will do if the rest are removed: it meets every majority, and no other half remains.
        if !remaining.contains(&None) || 2 * answers.iter().flatten().count() > arbiters.len() {
            return true;
        }
        sleep(PAUSE).await;
    }
}

/// This node's part in the others' handovers.
#[derive(Default)]
pub(crate) struct Arbiter {
    /// One note is written at a time, so that a disk which hangs keeps one thread.
    turn: tokio::sync::Mutex<()>,
    /// By handover and run. An answer that a slow disk made late is given when it is asked for again.
    answers: Mutex<VecDeque<((u64, u64), bool)>>,
}

pub(super) async fn arbitrate(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let (Plain(id), Plain(run)) = (params.required(0)?, params.required(1)?);
    let (backend, Arbiter { turn, answers }) = (request.api.backend.clone(), &request.api.arbiter);
    let known = || answers.lock().iter().find(|it| it.0 == (id, run)).map(|it| Json::of(it.1));
    if let Some(answer) = known() {
        return Ok(answer);
    }
    let _turn = timeout(ANSWER_WAIT, turn.lock()).await.map_err(Error::internal)?;
    if let Some(answer) = known() {
        return Ok(answer);
    }
    let noted = spawn_blocking(move || backend.arbitrate_filters(id, run)).await;
    let is_first = noted.map_err(Error::internal)?.map_err(Error::internal)?;
    let mut answers = answers.lock();
    answers.truncate(ANSWERS_MAX - 1);
    answers.push_front(((id, run), is_first));
    Ok(Json::of(is_first))
}
