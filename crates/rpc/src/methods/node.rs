//! What a node answers even while it is recovering.

use std::time::Duration;

use forewarn_cluster::Revision;
use forewarn_ledger::HashSpan;
use forewarn_types::{NodeId, Rules};
use serde::Serialize;
use serde_json::json;

use crate::args::Plain;
use crate::error::{Error, Result};
use crate::json::Json;
use crate::protocol::Params;
use crate::request::Request;
use crate::{Status, prometheus};

/// Short, so that one paused node does not hold up a page that asks about all of them.
const RELAY_TIMEOUT: Duration = Duration::from_millis(700);

pub(super) fn status(request: &Request<'_>) -> Json {
    #[derive(Serialize)]
    #[serde(rename_all = "camelCase")]
    struct Shown {
        #[serde(flatten)]
        status: Status,
        hash_span: Option<serde_json::Value>,
        rules: Option<Rules>,
        scheduled_rules: Option<Vec<Revision>>,
    }
    let hash_span = request.ledger().ok().map(|ledger| {
        let HashSpan { at_least, first_block, is_complete } = ledger.index().hash_span();
        json!({"fromBlock": first_block, "seconds": at_least.as_secs(), "complete": is_complete})
    });
    let rules = request.ledger().ok().map(|ledger| {
        let head = ledger.head_rules();
        (head.rules, ledger.cluster().rulebook().scheduled_after(head.time_ms))
    });
    let (rules, scheduled_rules) = rules.unzip();
    Json::of(Shown { status: request.api.backend.status(), hash_span, rules, scheduled_rules })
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
    let (status, started) = (api.backend.status(), api.started);
    let report = move || {
        let (metrics, uptime) =
            (prometheus::render_without_clients(), started.elapsed().as_millis());
        Ok(Json::of(json!({"status": status, "metrics": metrics, "uptimeMillis": uptime})))
    };
    api.pools.lookups.run(request.client.id, report).await
}
