//! A line for each block. The next ones are fetched at once, each on a thread, to hide the round trips.

use std::collections::VecDeque;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use alloy_primitives::{B256, U64};
use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::{Args, RETRY_PAUSE, Source, output};
use crate::client::{CONNECTIONS_KEPT, CallError};
use crate::progress::ProgressLine;

/// As many blocks are asked for as were written in this time. So an idle chain, a small quota or huge blocks have few.
const AHEAD: Duration = Duration::from_secs(1);
const FETCHERS: RangeInclusive<usize> = 8..=CONNECTIONS_KEPT;
/// Of those blocks' lines, judged by the last. It is well under a client's share of a node's memory.
const BYTES_AHEAD: usize = 32 << 20;
const UNAUTHORIZED: i64 = 4100;
const ANOTHER_CHAIN: &str =
    "this is another cluster, or a forced start or a restore gave blocks up";

#[derive(Deserialize)]
struct Line {
    block: Link,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Link {
    number: U64,
    hash: B256,
    parent_hash: B256,
    #[serde(default)]
    gas_used: U64,
}

pub(super) fn export(args: &Args, source: Source) -> Result<()> {
    let (mut out, written) = args.open::<Line>(r#"{"block":"#)?;
    let exported = Arc::new(Mutex::new(written.map(|line| line.block)));
    let written = exported.lock().map(|block| block.number.to::<u64>());
    let last = last(args, &source, written.unwrap_or(args.from))?;
    let numbers = written.map_or(args.from, |it| it + 1)..=last.unwrap_or(u64::MAX);
    // An export that lasts may see a forced start, or another cluster at the same address.
    let (source, is_linked) = (Arc::new(source), args.follow || args.output.is_some());
    let (mut unasked, mut fetchers, mut times) =
        (numbers.clone(), VecDeque::new(), VecDeque::new());
    let (mut progress, mut line_bytes) = (ProgressLine::new(), 1);
    for number in numbers {
        let now = *times.push_back_mut(Instant::now());
        while times.len() > *FETCHERS.end() || now - times[0] > AHEAD {
            times.pop_front();
        }
        let wanted = times.len().max(*FETCHERS.start()).min(BYTES_AHEAD.div_ceil(line_bytes));
        for ahead in unasked.by_ref().take(wanted.saturating_sub(fetchers.len())) {
            let (source, exported) = (source.clone(), exported.clone());
            let fetcher =
                thread::Builder::new().spawn(move || fetch(&source, ahead, is_linked, &exported));
            fetchers.push_back(fetcher.ok());
        }
        // Every block before this one has been written, and none after it.
        let stopped =
            || format!("the export stops before block {number}; go on with --from {number}");
        let fetched = match fetchers.pop_front().flatten() {
            Some(fetcher) => fetcher.join().expect("a fetcher does not panic"),
            None => fetch(&source, number, is_linked, &exported),
        };
        let (line, link) =
            fetched.map_err(|it| if it.is::<GivenUp>() { it } else { it.context(stopped()) })?;
        let parent = std::mem::replace(&mut *exported.lock(), link);
        ensure!(
            parent.zip(link).is_none_or(|(parent, it)| it.parent_hash == parent.hash),
            "block {number} does not follow the last one exported: {ANOTHER_CHAIN}"
        );
        output::write(&mut out, &line).with_context(stopped)?;
        line_bytes = line.len();
        if let Some(last) = last {
            progress.show(&format!(
                "exporting: block {} of {}",
                HumanCount(number),
                HumanCount(last)
            ));
        }
    }
    Ok(())
}

/// The last block of an export that goes on from `first`, unless it follows the chain.
pub(super) fn last(args: &Args, source: &Source, first: u64) -> Result<Option<u64>> {
    let head = newest(source, args.to)?;
    let last = args.to.unwrap_or(head);
    ensure!(
        first.max(last) <= head + u64::from(args.follow),
        "block {} does not exist yet: the newest is {head}",
        first.max(last)
    );
    ensure!(args.follow || first <= last, "--from is after --to");
    Ok((!args.follow).then_some(last))
}

/// A node that is behind may not say which block is the newest, but can export those that it has.
fn newest(source: &Source, wanted: Option<u64>) -> Result<u64> {
    #[derive(Deserialize)]
    struct Header {
        number: U64,
    }
    if let Some(wanted) = wanted {
        let own = source.call::<U64>("eth_blockNumber", &json!([]))?.to();
        if wanted <= own {
            return Ok(own);
        }
    }
    let header = source.call::<Header>("eth_getBlockByNumber", &json!(["pending", false]));
    let advice = "cannot tell which block is the newest; ask another node, or give an earlier --to";
    header.map(|header| header.number.to()).map_err(|error| {
        let code = error.downcast_ref::<CallError>().and_then(|it| it.code);
        if code == Some(UNAUTHORIZED) { error } else { error.context(advice) }
    })
}

/// The chain has lost a block that the export had got. So there is no block to go on from.
#[derive(Debug)]
struct GivenUp(U64);

impl fmt::Display for GivenUp {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "the chain no longer has block {}: {ANOTHER_CHAIN}", self.0)
    }
}

/// A node gives no block only once its leader has said that there is none.
fn check_kept(source: &Source, link: Link) -> Result<()> {
    let now = source.call::<Option<Link>>("eth_getBlockByNumber", &json!([link.number, false]))?;
    ensure!(now.is_some_and(|it| it.hash == link.hash), GivenUp(link.number));
    Ok(())
}

fn fetch(
    source: &Source,
    number: u64,
    is_linked: bool,
    exported: &Mutex<Option<Link>>,
) -> Result<(String, Option<Link>)> {
    let get = |method, params| loop {
        // A node waits a second for a block just past its head, and answers as soon as it has it.
        match source.call::<Option<Box<RawValue>>>(method, &params) {
            Ok(None) if source.is_patient => {
                let parent = exported.lock().filter(|it| it.number.to::<u64>() + 1 == number);
                parent.map_or(Ok(()), |parent| check_kept(source, parent))?;
                thread::sleep(RETRY_PAUSE / 10);
            }
            found => return found?.context("the node does not have that block"),
        }
    };
    let block = get("eth_getBlockByNumber", json!([U64::from(number), true]))?;
    let receipts = get("eth_getBlockReceipts", json!([U64::from(number)]))?;
    let link = is_linked.then(|| serde_json::from_str::<Link>(block.get())).transpose()?;
    if let Some(link) = link {
        // The chain may have changed between the two calls. Each receipt names its block.
        let are_its_own = match receipts.get() {
            "[]" => link.gas_used.is_zero(),
            _ => receipts.get().contains(&link.hash.to_string()),
        };
        ensure!(are_its_own, GivenUp(link.number));
    }
    Ok((format!("{{\"block\":{block},\"receipts\":{receipts}}}\n"), link))
}
