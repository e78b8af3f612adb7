//! At the end of a run with archives: restores a cluster from them, and records what it has.

use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use anyhow::{Context, Result};
use serde_json::{Value, json};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::COMEBACK;
use super::clients::Clients;
use super::closing::whole_state;
use super::corner::{Header, header_call};
use super::injector::Injector;
use super::ports::{Ports, RETRY};
use super::record::{Event, Restored, Revived, Wanted, Way};
use super::walks::Walker;
use crate::client::Client;

const BASE_GAUGE: &str = "forewarn_log_base_block ";
const PAGE: u32 = 1_000;

/// The newest block that any node says it has dropped.
pub(super) async fn trimmed_to(ports: &Ports) -> Result<u64> {
    let mut bases = Vec::new();
    for node in ports.seated() {
        let mut client = Client::new(ports.endpoint(node));
        let metrics = spawn_blocking(move || client.get("/metrics")).await?.unwrap_or_default();
        bases.extend(
            metrics.lines().find_map(|it| it.strip_prefix(BASE_GAUGE)?.parse::<u64>().ok()),
        );
    }
    Ok(bases.into_iter().max().unwrap_or(0))
}

/// The injector's nodes have stopped. `last` is the record's last block.
pub(super) async fn record(
    injector: &mut Injector,
    clients: &Clients,
    trimmed_to: u64,
    last: (u64, B256),
) -> Result<()> {
    let cluster = match restore(injector, trimmed_to.max(clients.corner.opening.block)).await? {
        Ok(block) => {
            let examined = timeout(2 * COMEBACK, examine(clients, block, last)).await;
            Ok(examined.context("the restored cluster does not answer every read")?)
        }
        Err(complaint) => Err(complaint),
    };
    clients.ports.recorder.put(Event::Restored(Restored { trimmed_to, cluster }));
    Ok(())
}

/// An archive's own fault may outlast the clients, and `restore` rightly fails meanwhile. The
/// nodes have stopped, so no wait repairs what an archive lacks.
async fn restore(injector: &mut Injector, needed: u64) -> Result<Result<u64, String>> {
    let until = Instant::now() + COMEBACK;
    loop {
        let complaints = match injector.restore(needed).await? {
            Ok(block) => return Ok(Ok(block)),
            Err(complaints) => complaints,
        };
        let (places, all) = (injector.places(), complaints.join("; "));
        let shows_absence = |complaint: &String| {
            complaint.contains("Connection refused")
                || places.iter().any(|it| complaint.contains(&format!("cannot open {it}: No such")))
        };
        if !complaints.iter().all(shows_absence) || until < Instant::now() {
            return Ok(Err(all));
        }
        eprintln!("An archive is away, so the restore waits: {all}");
        sleep(Duration::from_secs(1)).await;
    }
}

/// Asks until it has every answer. The caller bounds it.
async fn examine(clients: &Clients, block: u64, (last, last_hash): (u64, B256)) -> Revived {
    let (ports, opening) = (&clients.ports, &clients.corner.opening);
    let calls = [block.min(last), block + 1].map(|number| header_call(U64::from(number)));
    let (_, headers) = ports.insist::<Header>(0..1, &calls).await;
    // An order that the restore kept is given before the cluster serves, perhaps after its first block.
    let (_, newest) = ports.insist::<Header>(0..1, &[header_call("pending")]).await;
    let next = [header_call(newest[0].number + U64::ONE)];
    let (_, own) = ports.insist::<Header>(0..1, &next).await;

    let wanted = Wanted::Transfers { account: opening.lockers, is_inward: None };
    let mut walker = Walker::new(clients, wanted, opening.block + 1, Way::Ascending);
    for node in ports.seated().into_iter().cycle() {
        walker.turn_page(node, PAGE).await;
        if walker.is_done() {
            break;
        }
        sleep(RETRY).await;
    }

    let cursor = json!({"blockNumber": U64::from(last), "logIndex": "0x0", "blockHash": last_hash});
    let resume = [("forewarn_getLogs", json!([{"cursor": cursor, "limit": 1}]))];
    let knows_last_cursor = loop {
        match ports.ask::<Value>(0, &resume).await.1.and_then(|mut replies| replies.pop()) {
            Some(reply) if reply.result.is_some() => break true,
            Some(reply)
                if reply.error.as_ref().is_some_and(|it| it.message.contains("unknown cursor")) =>
            {
                break false;
            }
            _ => sleep(RETRY).await,
        }
    };
    let mut knocks = Vec::new();
    while let Some(guest) = clients.guests.get(knocks.len()) {
        knocks.extend(guest.knock(0).await);
        sleep(RETRY).await;
    }
    Revived {
        block,
        shared: (headers[0].number.to(), headers[0].hash),
        base_fee: own[0].base_fee_per_gas.to(),
        values: whole_state(clients, 0, own[0].number.to()).await.values,
        statement: walker.walk.pages.into_iter().flat_map(|page| page.shown).collect(),
        knows_last_cursor,
        knocks,
    }
}
