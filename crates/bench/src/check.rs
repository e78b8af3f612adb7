//! After a load: every receipt, and the state at the last block, against the model.
//!
//! The model needs every transaction on the chain. When the chain was used before and the model
//! was not saved, or other generators share it, only what a payment's own receipt and its sender's
//! nonce show is checked.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U256};
use anyhow::{Context, Result, ensure};
use rand::RngExt;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::client::{Client, Endpoint, LIMIT_EXCEEDED, Receipt, RpcError};
use crate::estimates::Estimates;
use crate::load::{Fate, Inclusion, Load, Record};
use crate::model::{Account, Block, Model, Outcome, Saved};
use crate::wallets::BASE_FEE;
use crate::workload::Kind;
use crate::world::World;

const EXAMPLES_MAX: usize = 10;
const BATCH_CALLS: usize = 250;
/// Receipts that are held at once, while they are checked.
const RECEIPTS_AT_ONCE: usize = 50_000;
const CONNECTIONS: usize = 8;
/// A chain that has applied nothing for this long has applied all the lost payments that it will.
const STILLNESS: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(60);
/// Rows of each table that are checked whether or not they were written.
const RANDOM_ROWS: u64 = 200;

/// Wrong answers: how many, and the first few.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Wrong {
    pub count: u64,
    pub examples: Vec<String>,
}

impl Wrong {
    pub fn add(&mut self, example: String) {
        self.merge(&Self { count: 1, examples: vec![example] });
    }

    pub fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.examples
            .extend(other.examples.iter().take(EXAMPLES_MAX - self.examples.len()).cloned());
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Checked {
    /// Whether logs, balances and storage were checked too.
    pub against_model: bool,
    pub block: u64,
    pub receipts: usize,
    pub reverted: usize,
    /// Those that would have succeeded, but ran out of the gas that was estimated for them.
    pub short_estimates: usize,
    pub receipts_beside: usize,
    /// Payments that were not refused in time and, in the end, not applied either.
    pub undecided: usize,
    /// Those of them that were refused later, within the timeout of their sending.
    pub refused_late: usize,
    /// Those of them that a call had answered with a hash, or as a duplicate.
    pub successes_not_applied: usize,
    /// Nonces, balances and slots that the load wrote, and how many values each node was asked for.
    pub values_written: usize,
    pub values_read: usize,
    pub nodes_read: usize,
    pub wrong: Wrong,
}

/// A read at the last block, and its right answer.
struct Expected {
    method: &'static str,
    params: Value,
    value: U256,
}

/// Reads up to about `values_max` values, chosen at random, from each of `nodes`. Unless the load
/// was `alone` on the chain, its receipts may have gaps between them. The model starts from
/// `saved`, and is saved there again.
pub fn check(
    world: &World,
    load: &mut Load,
    nodes: &[Endpoint],
    values_max: usize,
    alone: bool,
    saved: Option<&Saved>,
) -> Result<Checked> {
    let mut client = Client::new(&nodes[0]);
    if (alone || saved.is_some()) && load.records().any(|record| record.fate == Fate::Lost) {
        wait_until_still(&mut client)?;
    }
    let block = common_head(nodes)?;
    let mut wrong = load.wrong();
    fetch_missing_receipts(world, load, &nodes[0], &mut wrong)?;
    let settings = load.settings();
    let is_new = settings.first_nonces.iter().all(|&nonce| nonce == Some(0));
    let against_model = settings.shard.count == 1 && (is_new || saved.is_some());

    let mut applied: Vec<(Inclusion, &Record)> =
        load.records().filter_map(|record| Some((record.inclusion?, record))).collect();
    // A lost payment may land even now.
    applied.retain(|(inclusion, record)| inclusion.block <= block || record.fate != Fate::Lost);
    applied.par_sort_unstable_by_key(|(inclusion, _)| (inclusion.block, inclusion.index));
    let mut model = saved.map_or_else(|| Ok(Model::new(world)), |saved| saved.restore(world))?;
    for (account, &nonce) in model.accounts.iter_mut().zip(&settings.first_nonces) {
        account.nonce = nonce.map_or(account.nonce, u64::from);
    }
    let mut times = BTreeMap::new();
    if let Some(((first, _), (last, _))) = applied.first().zip(applied.last()) {
        find_times(&mut client, first.block, last.block, &mut times)?;
    }
    let (mut previous, mut short_estimates) = (None, 0);
    let mut estimates = against_model.then(|| Estimates::new(load, &applied));
    for (inclusion, record) in &applied {
        let Inclusion { block, index, .. } = inclusion;
        let part = settings.streams[usize::from(record.stream)].part;
        let (_, &time) = times.range(..=block).next_back().expect("the first block's is known");
        let parent_hash = match world.parts[part].kind {
            Kind::Lottery => patiently(|| client.header(block - 1))?.hash,
            _ => B256::ZERO,
        };
        let context = Block { number: *block, time, parent_hash };
        estimates.iter_mut().for_each(|it| it.before(context, &mut model, &mut wrong));
        let mut flag = |flaw| wrong.add(format!("{}, at {block}:{index}, {flaw}", record.hash));
        if model.accounts[record.payment.sender as usize].nonce != u64::from(record.nonce) {
            flag("is out of nonce order");
        }
        let is_short = against_model
            && inclusion.spent_its_estimate(record)
            && !model.would_revert(part, &record.payment, context);
        let outcome = if is_short {
            short_estimates += 1;
            model.charge(&record.payment, inclusion.fee);
            Outcome { reverted: true, ..Outcome::default() }
        } else {
            model.apply(part, &record.payment, inclusion.fee, &record.measured_gas, context)
        };
        if against_model && outcome.reverted != inclusion.outcome.reverted {
            flag(if outcome.reverted { "should have reverted" } else { "should have succeeded" });
        } else if against_model && outcome != inclusion.outcome {
            flag("has other logs than the model's");
        }
        if against_model && alone && !inclusion.follows(previous.replace(inclusion)) {
            flag("does not come straight after the receipt before it");
        }
    }
    if let Some(estimates) = estimates {
        estimates.finish(
            patiently(|| client.header(block))?.timestamp.to(),
            &mut model,
            &mut wrong,
        );
    }
    if load.head_seen() > block && load.head_seen() > client.head()? {
        wrong.add(format!("block {} was given as the head, and does not exist", load.head_seen()));
    }

    let (expected, values_written) = sample(world, &model, load, against_model, values_max, block);
    for node in nodes {
        let calls: Vec<_> = expected.iter().map(|it| (it.method, it.params.clone())).collect();
        for (Expected { method, params, value }, found) in
            expected.iter().zip(ask::<U256>(node, &calls)?)
        {
            if found != Some(*value) {
                wrong.add(format!("{node}: {method}{params} is {found:?}, not {value}"));
            }
        }
    }
    if let Some(saved) = saved {
        saved.save(&model, &load.retired(), block, client.header(block)?.hash)?;
    }
    let is_beside = |record: &Record| !settings.streams[usize::from(record.stream)].is_main();
    let undecided = || load.records().filter(|it| it.is_undecided());
    Ok(Checked {
        against_model,
        block,
        receipts: applied.len(),
        reverted: applied.iter().filter(|(inclusion, _)| inclusion.outcome.reverted).count(),
        short_estimates,
        receipts_beside: applied.iter().filter(|(_, record)| is_beside(record)).count(),
        undecided: undecided().count(),
        refused_late: undecided().filter(|record| record.refused_late).count(),
        successes_not_applied: undecided().filter(|record| record.succeeded).count(),
        values_written,
        values_read: expected.len(),
        nodes_read: nodes.len(),
        wrong,
    })
}

impl Inclusion {
    /// Whether it may have run out of gas. Each call keeps a 64th back, so some is left even then.
    fn spent_its_estimate(&self, record: &Record) -> bool {
        let is_spent = |gas: u32| self.fee / BASE_FEE >= u64::from(gas) / 10 * 9;
        self.outcome.reverted && record.terms.is_some_and(|it| is_spent(it.gas))
    }

    fn follows(&self, previous: Option<&Self>) -> bool {
        match previous {
            Some(previous) if previous.block == self.block => {
                self.index == previous.index + 1
                    && self.block_hash_start == previous.block_hash_start
            }
            _ => self.index == 0,
        }
    }
}

/// Adds enough blocks' times that each block from `first` to `last` has that of the nearest at or
/// before it. Time never goes back, so the blocks between two with one time have it too.
fn find_times(
    client: &mut Client,
    first: u64,
    last: u64,
    times: &mut BTreeMap<u64, u64>,
) -> Result<()> {
    for block in [first, last] {
        if let Entry::Vacant(entry) = times.entry(block) {
            entry.insert(patiently(|| client.header(block))?.timestamp.to());
        }
    }
    if times[&first] != times[&last] && last - first > 1 {
        find_times(client, first, first.midpoint(last), times)?;
        find_times(client, first.midpoint(last), last, times)?;
    }
    Ok(())
}

fn wait_until_still(client: &mut Client) -> Result<()> {
    let (deadline, mut head) = (Instant::now() + PATIENCE, client.head()?);
    loop {
        std::thread::sleep(STILLNESS);
        let before = std::mem::replace(&mut head, client.head()?);
        if client.first_used(before + 1..=head)?.is_none() || Instant::now() > deadline {
            return Ok(());
        }
    }
}

/// The highest head among `nodes`, once they all have it.
fn common_head(nodes: &[Endpoint]) -> Result<u64> {
    let mut clients: Vec<_> = nodes.iter().map(Client::new).collect();
    let heads = clients.iter_mut().map(Client::head).collect::<Result<Vec<_>>>()?;
    let head = heads.into_iter().max().context("no node is left to check")?;
    let deadline = Instant::now() + PATIENCE;
    for (client, node) in clients.iter_mut().zip(nodes) {
        while client.head()? < head {
            ensure!(Instant::now() < deadline, "{node} has not reached block {head}");
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    Ok(head)
}

/// Asks for the receipts of payments that were only seen in a block, or lost.
fn fetch_missing_receipts(
    world: &World,
    load: &mut Load,
    node: &Endpoint,
    wrong: &mut Wrong,
) -> Result<()> {
    let parts: Vec<_> = load.settings().streams.iter().map(|it| &world.parts[it.part]).collect();
    let part_of = |record: &Record| parts[usize::from(record.stream)];
    let missing = load.records_mut().filter(|record| {
        let was_sent = matches!(record.fate, Fate::Receipted | Fate::Lost);
        was_sent && !record.resent && record.inclusion.is_none()
    });
    // A shout's receipt is 13 MB of text.
    let (mut large, mut small): (Vec<_>, Vec<_>) =
        missing.partition(|record| part_of(record).kind == Kind::Shout);
    let large = large.chunks_mut(CONNECTIONS).map(|records| (records, 1));
    let small = small.chunks_mut(RECEIPTS_AT_ONCE).map(|records| (records, BATCH_CALLS));
    for (records, batch_calls) in large.chain(small) {
        let calls: Vec<_> =
            records.iter().map(|it| ("eth_getTransactionReceipt", json!([it.hash]))).collect();
        let receipts = ask_in_batches::<Receipt>(node, &calls, batch_calls)?;
        for (record, receipt) in records.iter_mut().zip(receipts) {
            let verdict = match receipt {
                Some(receipt) => record.include(&receipt, world, &*part_of(record).workload),
                None if record.fate == Fate::Lost => Ok(()),
                None => Err(format!("{} was in a block, but has no receipt", record.hash)),
            };
            verdict.unwrap_or_else(|flaw| wrong.add(flaw));
        }
    }
    Ok(())
}

/// The reads to make, and the number of written values that they were drawn from.
fn sample(
    world: &World,
    model: &Model,
    load: &Load,
    against_model: bool,
    values_max: usize,
    block: u64,
) -> (Vec<Expected>, usize) {
    // The senders of refused payments are among them: their nonces must not have moved.
    let mut touched: Vec<_> =
        model.accounts.iter().map(|it| against_model && *it != Account::INITIAL).collect();
    for record in load.records().filter(|record| record.fate != Fate::Unsent) {
        if let Some(touched) = touched.get_mut(record.payment.sender as usize) {
            *touched = true;
        }
    }
    let wallets: Vec<_> = (0..world.wallets.count()).filter(|&it| touched[it as usize]).collect();
    let tables: Vec<_> = model.tables().filter(|_| against_model).collect();
    let written = wallets.len() * (1 + usize::from(against_model))
        + tables.iter().map(|(_, rows)| rows.len()).sum::<usize>();
    let share = (values_max as f64 / written.max(1) as f64).min(1.0);

    let (mut random, block) = (rand::rng(), format!("{block:#x}"));
    let mut expected = Vec::new();
    for wallet in wallets.into_iter().filter(|_| random.random_bool(share)) {
        let Account { nonce, balance } = model.accounts[wallet as usize];
        let params = json!([world.wallets.address(wallet), block]);
        let read = |method, value| Expected { method, params: params.clone(), value };
        expected.push(read("eth_getTransactionCount", U256::from(nonce)));
        expected.extend(against_model.then(|| read("eth_getBalance", U256::from(balance))));
    }
    for (table, written) in tables {
        let mut rows: Vec<_> =
            written.keys().copied().filter(|_| random.random_bool(share)).collect();
        rows.extend((0..RANDOM_ROWS.min(table.rows)).map(|_| random.random_range(0..table.rows)));
        expected.extend(rows.into_iter().map(|row| Expected {
            method: "eth_getStorageAt",
            params: json!([(table.contract)(row), (table.slot)(row), block]),
            value: U256::from_limbs(
                written.get(&row).copied().unwrap_or_else(|| (table.initial)(row)),
            ),
        }));
    }
    (expected, written)
}

/// Makes many calls, in batches on several connections. The results are in the calls' order.
pub fn ask<T: DeserializeOwned + Send>(
    node: &Endpoint,
    calls: &[(&str, Value)],
) -> Result<Vec<Option<T>>> {
    ask_in_batches(node, calls, BATCH_CALLS)
}

pub(crate) fn ask_in_batches<T: DeserializeOwned + Send>(
    node: &Endpoint,
    calls: &[(&str, Value)],
    batch_calls: usize,
) -> Result<Vec<Option<T>>> {
    let shares =
        calls.par_chunks(calls.len().div_ceil(CONNECTIONS).max(batch_calls)).map(|share| {
            let mut client = Client::new(node);
            share
                .chunks(batch_calls)
                .map(|batch| patiently(|| client.batch(batch)))
                .collect::<Result<Vec<_>>>()
        });
    Ok(shares.collect::<Result<Vec<_>>>()?.into_iter().flatten().flatten().collect())
}

/// Asks again for as long as the node says that it is busy, within reason.
fn patiently<T>(mut ask: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let result = ask();
        match result.as_ref().err().and_then(|error| error.downcast_ref()) {
            Some(RpcError { code: LIMIT_EXCEEDED, .. }) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(100));
            }
            _ => return result,
        }
    }
}
