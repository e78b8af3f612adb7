//! `forewarn export`: committed blocks with their receipts, as JSON Lines.
//!
//! It reads through the public API, so the objects are exactly those that clients get, and the node
//! serves it at the priority of any other query.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::thread;
use std::time::Duration;

use alloy_primitives::U64;
use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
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
    let client = Client::new(&args.endpoint.rpc, Duration::from_secs(60));
    let head: u64 = client.call::<U64>("eth_blockNumber", json!([]))?.to();
    let (first, last) = (args.from, args.to.unwrap_or(head));
    ensure!(
        first.max(last) <= head,
        "block {} does not exist yet: the newest is {head}",
        first.max(last)
    );
    ensure!(first <= last, "--from is after --to");

    let (mut out, mut line) = (BufWriter::new(io::stdout().lock()), ProgressLine::new());
    for start in (first..=last).step_by((FETCHERS * BLOCKS_EACH) as usize) {
        let texts: Vec<Result<String>> = thread::scope(|scope| {
            let fetchers: Vec<_> = (0..FETCHERS)
                .map(|fetcher| start + fetcher * BLOCKS_EACH)
                .map(|start| start..=last.min(start + BLOCKS_EACH - 1))
                .map(|numbers| {
                    scope.spawn(|| numbers.map(|number| fetch(&client, number)).collect())
                })
                .collect();
            fetchers
                .into_iter()
                .map(|fetcher| fetcher.join().expect("fetching does not panic"))
                .collect()
        });
        for text in texts {
            match out.write_all(text?.as_bytes()).and_then(|()| out.flush()) {
                // The reader, such as `head`, has all that it wants.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
                written => written.context("cannot write the blocks")?,
            }
        }
        line.show(&format!("exporting: block {} of {}", HumanCount(start), HumanCount(last)));
    }
    Ok(())
}

fn fetch(client: &Client, number: u64) -> Result<String> {
    let get = |method, params| -> Result<Box<RawValue>> {
        let object: Option<_> =
            client.call(method, params).with_context(|| format!("cannot export block {number}"))?;
        object.with_context(|| format!("the node does not have block {number}"))
    };
    let block = get("eth_getBlockByNumber", json!([U64::from(number), true]))?;
    let receipts = get("eth_getBlockReceipts", json!([U64::from(number)]))?;
    Ok(format!("{{\"block\":{block},\"receipts\":{receipts}}}\n"))
}
