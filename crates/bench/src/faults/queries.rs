//! Clients that ask for logs, calls and traces, and send batches that mix the head's tags.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use alloy_primitives::{B256, Bytes, U64};
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::clients::{Clients, item, locker};
use super::corner::{Header, header_call, number, sweep_input, words};
use super::ports::Call;
use super::record::{Asked, Batch, Called, Event, Logs, Span, Traced, TransactionId};

const GAP: Duration = Duration::from_millis(40);
const HEAD_TAGS: [&str; 4] = ["latest", "safe", "finalized", "pending"];

pub(super) async fn keep_asking(all: Arc<Clients>, mut random: SmallRng) {
    while !all.stop.load(Relaxed) {
        let node = all.ports.pick(&mut random);
        let event = match random.random_range(0..3) {
            0 => logs(&all, node, &mut random).await,
            1 => call(&all, node, &mut random).await,
            _ => batch(&all, node, &mut random).await,
        };
        event.into_iter().for_each(|event| all.ports.recorder.put(event));
        sleep(GAP).await;
    }
}

pub(super) async fn trace(all: &Clients, node: usize, id: TransactionId, hash: B256) {
    let call = ("debug_traceTransaction", json!([hash, {"tracer": "callTracer"}]));
    if let Some((span, traces)) = all.ports.read::<Value>(node, &[call], Asked::Past).await {
        let returned = returned(&traces[0]["output"]);
        all.ports.recorder.put(Event::Traced(Traced { id, span, returned }));
    }
}

pub(super) fn returned(output: &Value) -> Vec<u128> {
    words(&Bytes::deserialize(output).unwrap_or_default())
}

/// A block's number, or `None` for `latest`.
fn some_block(all: &Clients, random: &mut SmallRng) -> Option<u64> {
    match random.random_range(0..3) {
        0 => Some(all.old_block(random)),
        1 => Some(all.block_near_head(random)),
        _ => None,
    }
}

/// Makes a call that names `block`, and says which block that was.
async fn ask_at(
    all: &Clients,
    node: usize,
    block: Option<u64>,
    asked: Asked,
    call: impl FnOnce(Value) -> Call,
) -> Option<(Span, u64, Value)> {
    let call = call(block.map_or(json!("latest"), |number| json!(U64::from(number))));
    let head = block.is_none().then(|| ("eth_blockNumber", json!([])));
    let calls: Vec<_> = [call].into_iter().chain(head).collect();
    let (span, mut results) = all.ports.read::<Value>(node, &calls, asked).await?;
    let block = block.unwrap_or_else(|| number(&results[1]) as u64);
    Some((span, block, results.swap_remove(0)))
}

/// Every log of a few blocks, or one locker's over many.
async fn logs(all: &Clients, node: usize, random: &mut SmallRng) -> Option<Event> {
    let last = some_block(all, random);
    let end = last.unwrap_or_else(|| all.block_near_head(random));
    let (first, lockers) = match random.random() {
        true => (end.saturating_sub(random.random_range(0..8)), Vec::new()),
        false => (all.old_block(random).min(end), vec![locker(random)]),
    };
    let query = |last| {
        let mut filter = all.corner.log_filter(&lockers);
        (filter["fromBlock"], filter["toBlock"]) = (json!(U64::from(first)), last);
        ("eth_getLogs", json!([filter]))
    };
    let (latest, asked) = (last.is_none(), Asked::Block(last.unwrap_or(first)));
    let (span, last, found) = ask_at(all, node, last, asked, query).await?;
    let found = if let Value::Array(found) = found { found } else { vec![found] };
    let shown = found.into_iter().map(Into::into).collect();
    Some(Event::Logs(Logs { span, first, last, latest, lockers, shown }))
}

async fn call(all: &Clients, node: usize, random: &mut SmallRng) -> Option<Event> {
    let (from, to, is_traced) = (locker(random), locker(random), random.random_ratio(1, 4));
    let input = Bytes::from(sweep_input(from, to));
    let sweep = json!({"to": all.corner.opening.lockers, "input": input});
    let call = |block| match is_traced {
        true => ("debug_traceCall", json!([sweep, block, {"tracer": "callTracer"}])),
        false => ("eth_call", json!([sweep, block])),
    };
    let block = some_block(all, random);
    let asked = block.map_or(Asked::Head, Asked::Block);
    let (span, block, result) = ask_at(all, node, block, asked, call).await?;
    let returned = returned(if is_traced { &result["output"] } else { &result });
    Some(Event::Called(Called { span, block, pending: false, from, to, returned }))
}

async fn batch(all: &Clients, node: usize, random: &mut SmallRng) -> Option<Event> {
    let items = [(); 16].map(|()| item(random));
    let tags = &HEAD_TAGS[..random.random_range(3..=4)];
    let mut tag = || json!(tags[random.random_range(0..tags.len())]);
    let mut calls = vec![header_call(tag())];
    calls.extend(items.map(|item| all.corner.item_call(item, &tag())));
    calls.push(header_call(tag()));
    let pending = calls.iter().any(|(_, params)| params.to_string().contains("pending"));
    let (span, results) = all.ports.read::<Value>(node, &calls, Asked::Head).await?;
    let headers = [results.first()?, results.last()?].map(Header::deserialize);
    let numbers = headers.map(|header| header.map_or(u64::MAX, |it| it.number.to())).into();
    let values = items.into_iter().zip(results[1..].iter().map(number)).collect();
    Some(Event::Batch(Batch { span, numbers, pending, values }))
}
