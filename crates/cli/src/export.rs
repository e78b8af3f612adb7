//! `forewarn export`: committed blocks with their receipts, as JSON Lines.
//!
//! It reads through the public API, so the objects are exactly those that clients get, and the node
//! serves it at the priority of any other query.

use std::io::{self, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::thread;
use std::time::Duration;

use alloy_primitives::U64;
use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use crate::client::{Client, Endpoint};
use crate::progress::ProgressLine;

/// Requests in flight, and the blocks that each fetches in a row before its lines are written.
const FETCHERS: u64 = 4;
const BLOCKS_EACH: u64 = 32;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoint: Endpoint,
    /// The first block
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    from: u64,
    /// The last block [default: the newest]
    #[arg(long, value_name = "NUMBER")]
    to: Option<u64>,
}

pub fn run(args: &Args) -> Result<()> {
    let client = Client::new(&args.endpoint.rpc, Duration::from_secs(60))?;
    let head = newest(&client, args.to)?;
    let (first, last) = (args.from, args.to.unwrap_or(head));
    ensure!(
        first.max(last) <= head,
        "block {} does not exist yet: the newest is {head}",
        first.max(last)
    );
    ensure!(first <= last, "--from is after --to");

    let (mut out, mut line) = (io::stdout().lock(), ProgressLine::new());
    for start in (first..=last).step_by((FETCHERS * BLOCKS_EACH) as usize) {
        let end = last.min(start + FETCHERS * BLOCKS_EACH - 1);
        for (number, text) in (start..).zip(fetch_all(&client, start..=end)) {
            // Every block before this one has been written, and none after it.
            let stopped =
                || format!("the export stops before block {number}; go on with --from {number}");
            match out.write_all(text.with_context(stopped)?.as_bytes()).and_then(|()| out.flush()) {
                // The reader, such as `head`, has all that it wants.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                written => written
                    .context("cannot write it, so remove any unfinished last line")
                    .with_context(stopped)?,
            }
        }
        line.show(&format!("exporting: block {} of {}", HumanCount(end), HumanCount(last)));
    }
    Ok(())
}

/// A node that is behind may not say which block is the newest, but can export those that it has.
fn newest(client: &Client, wanted: Option<u64>) -> Result<u64> {
    #[derive(Deserialize)]
    struct Header {
        number: U64,
    }
    if let Some(wanted) = wanted {
        let own = client.call::<U64>("eth_blockNumber", json!([]))?.to();
        if wanted <= own {
            return Ok(own);
        }
    }
    let header = client.call::<Header>("eth_getBlockByNumber", json!(["pending", false]));
    let context =
        "cannot tell which block is the newest; ask another node, or give an earlier --to";
    Ok(header.context(context)?.number.to())
}

/// Each block's line, in order, as far as the first failure. What follows that is of no use.
fn fetch_all(client: &Client, numbers: RangeInclusive<u64>) -> Vec<Result<String>> {
    let last = *numbers.end();
    let fetch_from = |start: u64| {
        let mut texts = Vec::new();
        for number in start..=last.min(start + BLOCKS_EACH - 1) {
            if texts.last().is_none_or(Result::is_ok) {
                texts.push(fetch(client, number));
            }
        }
        texts
    };
    thread::scope(|scope| {
        let starts = numbers.step_by(BLOCKS_EACH as usize);
        let fetchers: Vec<_> = starts.map(|start| scope.spawn(move || fetch_from(start))).collect();
        fetchers.into_iter().flat_map(|it| it.join().expect("fetching does not panic")).collect()
    })
}

fn fetch(client: &Client, number: u64) -> Result<String> {
    let get = |method, params| -> Result<Box<RawValue>> {
        client.call::<Option<_>>(method, params)?.context("the node does not have that block")
    };
    let block = get("eth_getBlockByNumber", json!([U64::from(number), true]))?;
    let receipts = get("eth_getBlockReceipts", json!([U64::from(number)]))?;
    Ok(format!("{{\"block\":{block},\"receipts\":{receipts}}}\n"))
}
