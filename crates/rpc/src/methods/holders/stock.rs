//! Whether a member that has started has been given its copies of filters. It fails its health check until then,
//! so that whoever waits for that between faults loses no filter.

use std::collections::HashMap;
use std::time::Duration;

use forewarn_types::NodeId;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::{ANSWER_WAIT, MEMORY, PERIOD, are_shared};
use crate::api::Api;
use crate::args::Plain;
use crate::error::Result;
use crate::json::Json;
use crate::protocol::Params;

/// Only a node may call it.
pub(in crate::methods) const ASK: &str = "forewarn_askDebt";
const WAIT_MAX: Duration = Duration::from_secs(300);
const LOOK_PERIOD: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Unknown,
    Lacking,
    /// So do too many others. If they all failed their checks, too few would be left to take payments.
    Needed,
    Stocked,
}

#[derive(Default)]
pub(crate) struct Stock(watch::Sender<State>);

#[derive(Serialize, Deserialize)]
struct Debt {
    /// It may have filters left to give the node that asks.
    owes: bool,
    is_stocked: bool,
}

impl Stock {
    pub fn is_awaited(&self) -> bool {
        matches!(*self.0.borrow(), State::Unknown | State::Lacking)
    }

    /// Waits briefly for the first answers, so that a node with nothing to get is healthy as soon as it serves.
    pub async fn known(&self) {
        let _ = timeout(PERIOD, self.0.subscribe().wait_for(|it| *it != State::Unknown)).await;
    }
}

pub(in crate::methods) fn answer(api: &Api, params: &Params) -> Result<Json> {
    let (Plain(node), Plain::<u32>(run)) = (params.required(0)?, params.required(1)?);
    let has_spread = api.holders.spread_to.lock().get(&node).is_some_and(|it| it.run == run);
    let owes = !has_spread && !api.filters.is_empty() && api.backend.ledger().is_some();
    Ok(Json::of(Debt { owes, is_stocked: *api.holders.stock.0.borrow() == State::Stocked }))
}

pub(super) async fn take(api: &Api) {
    while api.backend.ledger().is_none() {
        sleep(LOOK_PERIOD).await;
    }
    let ask = async |node: NodeId| {
        let answer = api.relay.call(node, ASK, (api.id, api.filters.run), ANSWER_WAIT).await?;
        Some((node, (serde_json::from_slice::<Debt>(&answer.ok()?.0).ok()?, Instant::now())))
    };
    let (began, mut debts) = (Instant::now(), HashMap::new());
    while are_shared(api) && began.elapsed() < WAIT_MAX {
        let members = api.backend.members();
        let others = members.iter().filter(|&&it| it != api.id && members.contains(&api.id));
        debts.extend(join_all(others.map(|it| ask(*it))).await.into_iter().flatten());
        // By then the others have taken over the filters that a silent one was to spread.
        debts.retain(|_, (_, at)| at.elapsed() < 2 * MEMORY);
        if !debts.values().any(|it| it.0.owes) {
            break;
        }
        let stocked =
            debts.values().filter(|it| it.0.is_stocked && it.1.elapsed() < 2 * ANSWER_WAIT);
        let is_spared = 2 * stocked.count() > members.len();
        api.holders.stock.0.send_replace(if is_spared { State::Lacking } else { State::Needed });
        sleep(PERIOD).await;
    }
    api.holders.stock.0.send_replace(State::Stocked);
}
