//! What a node answers even while it is recovering.

use std::time::Duration;

use forewarn_types::NodeId;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::args::Plain;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::PENDING_WAIT;
use crate::prometheus;
use crate::protocol::Params;
use crate::request::Request;

/// Short, so that one paused node does not hold up a page that asks about all of them.
const RELAY_TIMEOUT: Duration = Duration::from_millis(700);
const OPENING_POLL: Duration = Duration::from_millis(20);

/// web3.py asks for it after each payment, perhaps of a node that has only just started.
pub(super) async fn chain_id(request: &Request<'_>) -> Result<u64> {
    let deadline = Instant::now() + PENDING_WAIT;
    loop {
        match request.api.backend.chain_id() {
            Some(id) => return Ok(id),
            None if request.attempt.request.is_some() || Instant::now() >= deadline => {
                return request.ledger().map(|ledger| ledger.spec().chain_id);
            }
            None => sleep(OPENING_POLL).await,
        }
    }
}

/// Any node's status and metrics, through this one, for the status page.
pub(super) async fn report(request: &Request<'_>, params: &Params<'_>) -> Result<Json> {
    let api = request.api;
    let node = params.at_most(1)?.optional(0)?.map(|Plain::<NodeId>(node)| node);
    if let Some(node) = node.filter(|&node| node != api.id) {
        let answer = api.relay.call(node, "forewarn_report", (), RELAY_TIMEOUT).await;
        return answer
            .ok_or_else(|| Error::unavailable(format_args!("node {node} is unreachable")))?;
    }
    let (status, started) = (api.status(), api.started);
    let report = move || {
        let (metrics, uptime) = (prometheus::render(), started.elapsed().as_millis());
        Ok(Json::of(json!({"status": status, "metrics": metrics, "uptimeMillis": uptime})))
    };
    api.pools.lookups.run(report).await
}
