//! Tells the other nodes what each client has used of its quotas here, and hears the same from them.
//!
//! A report is sent once. One that is lost or late only lets a client have a little more.

use std::time::Duration;

use alloy_primitives::B256;
use alloy_primitives::map::HashMap;
use forewarn_cluster::KeyHash;
use forewarn_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Kind;
use crate::api::Api;
use crate::args::Plain;
use crate::error::Result;
use crate::json::Json;
use crate::protocol::Params;

/// Only a node may call it.
pub(crate) const NOTE: &str = "forewarn_noteUsage";
/// Between two reports: at least, and at most while there is anything to tell.
const PAUSE_MIN: Duration = Duration::from_millis(5);
const PAUSE_MAX: Duration = Duration::from_millis(100);
/// After a pause or a partition, many seconds of reports come at once. Charged then, they would refuse a client
/// that has kept to its quota.
const DELAY_MAX: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Usage {
    pub urgent: Notify,
    clocks: Mutex<HashMap<NodeId, (Sent, Instant)>>,
}

/// When a report was made, by its sender's monotonic clock.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sent {
    node: NodeId,
    run: u64,
    uptime_ms: u64,
}

/// Never returns.
pub(crate) async fn tell(api: &Api) {
    let run = rand::random();
    loop {
        sleep(PAUSE_MIN).await;
        let _ = timeout(PAUSE_MAX - PAUSE_MIN, api.usage.urgent.notified()).await;
        let (roll, _) = api.roll();
        let used = roll.by_key.iter().map(|(key, client)| {
            (B256::from(key.0), Kind::ALL.map(|kind| client.quota(kind).take_untold()))
        });
        let used = Vec::from_iter(used.filter(|(_, calls)| *calls != [0, 0]));
        if !used.is_empty() {
            let sent =
                Sent { node: api.id, run, uptime_ms: api.started.elapsed().as_millis() as u64 };
            api.relay.notify(NOTE, (sent, used));
        }
    }
}

pub(crate) fn note(api: &Api, params: &Params) -> Result<Json> {
    let (Plain(sent), Plain::<Vec<(B256, [u32; 2])>>(used)) =
        (params.required(0)?, params.required(1)?);
    if api.usage.delay_of(sent) <= DELAY_MAX {
        let (roll, _) = api.roll();
        for (key, calls) in used {
            let Some(client) = roll.find(&KeyHash(key.0)) else { continue };
            Kind::ALL
                .into_iter()
                .zip(calls)
                .for_each(|(kind, calls)| client.quota(kind).charge(calls));
        }
    }
    Ok(Json::null())
}

impl Usage {
    /// How much longer a report has taken than the quickest from the same run.
    fn delay_of(&self, sent: Sent) -> Duration {
        let (mut clocks, now) = (self.clocks.lock(), Instant::now());
        let due =
            clocks.get(&sent.node).filter(|it| it.0.run == sent.run).and_then(|(first, came)| {
                let later = Duration::from_millis(sent.uptime_ms.saturating_sub(first.uptime_ms));
                // Two clocks may differ in speed by a thousandth.
                came.checked_add(later + later / 1_000).filter(|&due| due < now)
            });
        if due.is_none() {
            clocks.insert(sent.node, (sent, now));
        }
        now - due.unwrap_or(now)
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn reports_that_were_held_up_are_late_and_those_of_a_new_run_are_not() {
    let usage = Usage::default();
    let is_late = |run, uptime_ms| usage.delay_of(Sent { node: 1, run, uptime_ms }) > DELAY_MAX;
    assert!(!is_late(1, 7_000));
    sleep(Duration::from_secs(30)).await;
    assert_eq!([7_100, 36_000, 36_900].map(|ms| is_late(1, ms)), [true, true, false]);
    sleep(Duration::from_secs(300)).await;
    assert!(!is_late(2, 40_000));
}
