//! What a load must know before it starts: from the options, and from the ledger.

use std::time::Duration;

use alloy_primitives::{U64, U256};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::args::Options;
use crate::check::ask;
use crate::client::{Client, Endpoint, RpcError};
use crate::load::{Confirm, LookupMix, Pace, Quirks, Settings, Shard, Stream};
use crate::model::Saved;
use crate::wallets::CHAIN_ID;
use crate::workload::{Kind, Senders};
use crate::world::World;

const RATE_PER_THREAD: u32 = 40_000;
/// Their receipts have more logs to read.
const REALISTIC_RATE_PER_THREAD: u32 = 30_000;
/// An operation has two signatures to make and two logs to read.
const OPERATIONS_PER_THREAD: u32 = 12_000;
const NO_SUCH_METHOD: i64 = -32601;

/// Makes sure that the ledger holds `world`. With `--model`, also returns where the model stands.
pub(crate) fn settings(
    options: &Options,
    world: &World,
    mut endpoints: Vec<Endpoint>,
) -> Result<(Settings, Option<Saved>)> {
    let mut client = Client::new(&endpoints[0]);
    ensure!(
        holds(&mut client, world)?,
        "{} does not hold this state: start it from --write-genesis, with the same state flags",
        endpoints[0]
    );
    let confirm = options.confirm.unwrap_or_else(|| {
        let error = client.call::<Value>("eth_sendRawTransactionSync", json!(["0x"])).err();
        match error.as_ref().and_then(|error| error.downcast_ref::<RpcError>()) {
            Some(RpcError { code: NO_SUCH_METHOD, .. }) => Confirm::Poll,
            _ => Confirm::Sync,
        }
    });

    ensure!(
        options.client.is_none() || confirm == Confirm::Sync,
        "--client needs a ledger that answers a send once it is committed, as Forewarn does"
    );

    let saved = options.model.as_ref().map(|dir| Saved::open(dir, world, &mut client));
    let mut saved = saved.transpose()?.flatten();
    let first_nonces = match &saved {
        Some(saved) => saved.nonces(),
        None => nonces(&endpoints[0], world, options.shard)?,
    };
    if let Some(dir) = options.model.as_ref().filter(|_| saved.is_none()) {
        ensure!(
            first_nonces.iter().all(|&nonce| nonce == Some(0)),
            "this chain has been used, and {} does not hold its model: start a new chain, or \
             leave out --model to check nonces only",
            dir.display()
        );
        saved = Some(Saved::empty(dir, world));
    }

    // In quarters of a batched payment. A call in a request of its own costs far more to send.
    let (payment, lookup) = if options.batch == 1 { (12, 6) } else { (4, 1) };
    let payment = options.client.map_or(payment, |library| 6 + 6 * library.calls());
    let quarters = payment + lookup * u32::from(options.lookups);
    let streams = streams(options, world);
    let is_of_batches = |kind: &Kind| matches!(kind, Kind::Bundles | Kind::Clearing);
    ensure!(
        options.client.is_none() || streams.iter().any(|stream| stream.library.is_some()),
        "--client needs a workload whose payments come one at a time, from funded wallets"
    );
    let rate_per_thread = match streams.iter().all(|stream| stream.senders == Senders::Waiting) {
        true => RATE_PER_THREAD,
        false if options.main_workloads().iter().any(is_of_batches) => OPERATIONS_PER_THREAD,
        false => REALISTIC_RATE_PER_THREAD,
    };
    let threads = 1 + options.rate_max().saturating_mul(quarters) / 4 / rate_per_thread;
    let threads = options.threads.unwrap_or(threads.min(64));
    let threads = threads + u32::from(streams.iter().any(|stream| stream.quirks.apart));
    // Each thread has a connection to each endpoint, at least.
    endpoints.truncate(options.connections as usize);
    let threads = threads.min(options.connections / endpoints.len() as u32);
    ensure!(
        threads * options.shard.count <= world.wallets.count(),
        "too few wallets for so many generators"
    );
    let lookups @ LookupMix { all, old, unknown } = LookupMix {
        all: options.lookups,
        old: options.old_lookups,
        unknown: options.unknown_lookups,
    };
    ensure!(
        old.checked_add(unknown).is_some_and(|others| others <= all.saturating_sub(1)),
        "--lookups must be more than --old-lookups and --unknown-lookups together"
    );
    let tomorrow_ms = std::time::UNIX_EPOCH.elapsed()?.as_millis() as u64 + 86_400_000;
    let settings = Settings {
        endpoints,
        streams,
        confirm,
        first_deadline_ms: options.deadlines.then_some(tomorrow_ms),
        after_refusal: options.after_refusal,
        batch_calls_max: options.batch.into(),
        alone_one_in: options.alone.filter(|&count| count > 0).map(|count| count as usize),
        connections_max: options.connections as usize,
        websocket: options.websocket,
        is_balanced: options.balanced,
        queued_max: options.queue.unwrap_or(usize::MAX),
        lookups,
        timeout: Duration::from_secs(options.timeout),
        threads,
        shard: options.shard,
        seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
        first_nonces,
    };
    Ok((settings, saved))
}

fn holds(client: &mut Client, world: &World) -> Result<bool> {
    let mut holds = client.call::<U64>("eth_chainId", json!([]))? == U64::from(CHAIN_ID);
    let published = world.published().map(|it| (it.address)(it.count - 1));
    for contract in world.contracts().map(|(contract, _)| contract).chain(published) {
        holds &= client.call::<String>("eth_getCode", json!([contract, "latest"]))? != "0x";
    }
    let last_wallet = json!([world.wallets.address(world.wallets.count() - 1), "latest"]);
    holds &= !client.call::<U256>("eth_getBalance", last_wallet)?.is_zero();
    // A smaller state lacks the last row of each workload's largest table.
    for part in world.parts.iter().filter(|part| part.kind.fills_slots()) {
        let table = part.tables.iter().max_by_key(|table| table.rows).expect("it has tables");
        if let Some(last) = table.rows.checked_sub(1).filter(|&it| (table.initial)(it) != [0; 4]) {
            let last_row = json!([(table.contract)(last), (table.slot)(last), "latest"]);
            holds &= !client.call::<U256>("eth_getStorageAt", last_row)?.is_zero();
        }
    }
    Ok(holds)
}

/// Whether the state is still the genesis's. An idle chain makes blocks too.
fn is_unused(client: &mut Client) -> Result<bool> {
    let head = client.head()?;
    let mut root = |block| client.header(block).ok()?.state_root.filter(|it| !it.is_zero());
    Ok(head == 0 || root(0).is_some_and(|first| root(head) == Some(first)))
}

/// Every wallet's. Those of other shards are left at zero.
fn nonces(node: &Endpoint, world: &World, shard: Shard) -> Result<Vec<Option<u32>>> {
    let mut nonces = vec![Some(0); world.wallets.count() as usize];
    if !is_unused(&mut Client::new(node))? {
        let own = || (shard.index..world.wallets.count()).step_by(shard.count as usize);
        let call =
            |wallet| ("eth_getTransactionCount", json!([world.wallets.address(wallet), "latest"]));
        for (wallet, nonce) in own().zip(ask::<U64>(node, &own().map(call).collect::<Vec<_>>())?) {
            nonces[wallet as usize] = Some(nonce.context("a nonce is null")?.saturating_to());
        }
    }
    Ok(nonces)
}

fn streams(options: &Options, world: &World) -> Vec<Stream> {
    let stream = |of: Kind, kind: Kind, pace, turn: Option<u16>, quirks: Quirks| {
        let (home, method) = kind.home();
        let part = world.parts.iter().position(|part| part.kind == home).expect("in the recipe");
        let workload = &world.parts[part].workload;
        let senders = match workload.senders() {
            Senders::Waiting if of == Kind::Mix => Senders::Crowd,
            _ if quirks.lone || matches!(pace, Pace::Every { .. }) => Senders::Crowd,
            senders => senders,
        };
        let turn = turn.unwrap_or(1).next_multiple_of(workload.turn());
        // A library asks the ledger for its nonce, so it cannot sign ahead.
        let is_wallets = matches!(senders, Senders::Waiting | Senders::Crowd)
            && matches!(pace, Pace::Main { .. })
            && turn == 1
            && workload.senders_are_funded()
            && kind != Kind::Authorizations;
        let library = options.client.filter(|_| is_wallets);
        let senders = library.map_or(senders, |_| Senders::Waiting);
        Stream { part, method, pace, senders, turn, quirks, library }
    };
    let mut streams = Vec::new();
    for of in options.main_workloads() {
        let pace = Pace::Main { of, share: 1.0 / of.parts().len() as f64 };
        let quirks =
            Quirks { gas_limit: options.gas_limit, tries: options.tries, ..Quirks::default() };
        streams.extend(of.parts().into_iter().map(|kind| stream(of, kind, pace, None, quirks)));
    }
    if let Some(beside) = options.beside {
        let (of, parts, quirks) =
            (beside.workload, beside.workload.parts(), options.manner.quirks());
        let steady = Pace::Beside { rate: f64::from(beside.rate) / parts.len() as f64 };
        let pace = beside.every.map_or(steady, |seconds| Pace::Every { seconds });
        streams.extend(parts.into_iter().map(|kind| stream(of, kind, pace, beside.turn, quirks)));
    }
    streams
}
