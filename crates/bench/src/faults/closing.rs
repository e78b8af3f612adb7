//! Once faults and clients have stopped: records the chain as it stands, and every node's state.

use std::time::Duration;

use alloy_primitives::{B256, U64, U256};
use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::clients::Clients;
use super::corner::{ALL_LOCKERS, Header, WALLETS, header_call};
use super::ports::RETRY;
use super::record::{Block, Event, Item, Read};

const BATCH: usize = 32;
const FETCHES: usize = 16;
const FETCH_TIMEOUT: Duration = Duration::from_secs(60);

/// Each node gets `patience` to serve, and as long again to read its state. Returns the last block's number and hash.
pub(super) async fn record(clients: &Clients, patience: Duration) -> Result<(u64, B256)> {
    let Clients { ports, corner, .. } = clients;
    // Only a node that has a leader answers at `pending`, and its head then covers every receipt.
    let calls = [
        ("eth_blockNumber", json!([])),
        ("eth_getBalance", json!([corner.opening.lockers, "pending"])),
    ];
    let head_of = async |node: usize| {
        let mut head = timeout(patience, ports.insist::<U256>(node..node + 1, &calls)).await.ok();
        if head.is_none() {
            ports.recorder.outage(format!("node {node} does not serve at the end"));
            // It may still show its chain, and with it what went wrong.
            head = ports.results(node, &calls[..1]).await;
        }
        Some((node, head?.1[0].saturating_to::<u64>()))
    };
    let heads = join_all(ports.seated().into_iter().map(head_of)).await;
    let (serving, heads): (Vec<_>, Vec<_>) = heads.into_iter().flatten().unzip();
    let last =
        heads.into_iter().max().context("no node answers, so there is no chain to judge by")?;
    let first = corner.opening.block;
    ensure!(last >= first, "the chain ends at block {last}, though {first} was receipted");

    let numbers: Vec<_> = (first..=last).collect();
    let fetches = numbers.chunks(BATCH).enumerate().map(|(turn, numbers)| {
        let mut nodes = serving.clone();
        nodes.rotate_left(turn % serving.len());
        async move {
            let fetched = timeout(FETCH_TIMEOUT, fetch(clients, &nodes, numbers)).await;
            fetched.with_context(|| format!("no node gives the blocks from {}", numbers[0]))
        }
    });
    stream::iter(fetches).buffer_unordered(FETCHES).try_collect::<()>().await?;

    join_all(serving.iter().map(|&node| async move {
        match timeout(patience, whole_state(clients, node, last)).await {
            Ok(read) => ports.recorder.put(Event::Closing(read)),
            Err(_) => ports.recorder.outage(format!("node {node} cannot read block {last}")),
        }
    }))
    .await;
    let call = [header_call(U64::from(last))];
    let header = timeout(FETCH_TIMEOUT, ports.insist::<Header>(serving.into_iter(), &call)).await;
    Ok((last, header.context("no node gives the last block again")?.1[0].hash))
}

/// Records these blocks, and the receipts in them that no client has seen.
async fn fetch(clients: &Clients, nodes: &[usize], numbers: &[u64]) {
    let calls: Vec<_> = numbers.iter().map(|&number| header_call(U64::from(number))).collect();
    let mut unseen = Vec::new();
    for header in clients.ports.insist::<Header>(nodes.iter().copied(), &calls).await.1 {
        let (signed, mut ours) = (clients.signed.lock().expect("no panics"), Vec::new());
        for (index, hash) in (0..).zip(header.transactions) {
            if let Some(&(id, seen)) = signed.get(&hash) {
                ours.push((index, id));
                unseen.extend((!seen).then_some((id, hash)));
            }
        }
        let (number, hash, parent) = (header.number.to(), header.hash, header.parent_hash);
        let time_ms = header.timestamp_millis.map(|ms| ms.to());
        let base_fee = header.base_fee_per_gas.try_into().ok();
        clients.ports.recorder.put(Event::Block(Block {
            number,
            hash,
            parent,
            time_ms,
            base_fee,
            ours,
        }));
    }
    for wanted in unseen.chunks(BATCH) {
        for &node in nodes.iter().cycle() {
            if clients.look_up(node, wanted).await {
                break;
            }
            sleep(RETRY).await;
        }
    }
}

pub(super) async fn whole_state(clients: &Clients, node: usize, block: u64) -> Read {
    let wallets = (0..WALLETS).flat_map(|at| [Item::Balance(at), Item::Nonce(at)]);
    let items = wallets.chain((0..ALL_LOCKERS).map(Item::Locker)).collect::<Vec<_>>();
    let read = async |items: &[Item]| loop {
        match clients.corner.read(&clients.ports, node, json!(U64::from(block)), items).await {
            Some(read) => break read,
            None => sleep(RETRY).await,
        }
    };
    let mut whole = read(&[Item::Deposits]).await;
    for items in items.chunks(4 * BATCH) {
        whole.values.extend(read(items).await.values);
    }
    whole
}
