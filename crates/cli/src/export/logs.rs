//! A line for each log, from the pages of `forewarn_getLogs`.

use std::thread;
use std::time::Duration;

use alloy_primitives::{B256, U64};
use anyhow::{Context, Result};
use indicatif::HumanCount;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::{Args, Source, output};
use crate::progress::ProgressLine;

const PAGE_LOGS: usize = 10_000;
const POLL_PAUSE: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Page {
    logs: Vec<Box<RawValue>>,
    next_cursor: Option<String>,
    end_cursor: Value,
}

/// As much of a log as makes a cursor.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "camelCase")]
struct Place {
    block_number: U64,
    block_hash: B256,
    log_index: U64,
}

pub(super) fn export(args: &Args, source: Source) -> Result<()> {
    let (mut out, last) = args.open::<Place>(r#"{"address":"#)?;
    let given = args.cursor.as_deref().map(str::trim).filter(|it| !it.is_empty());
    let given = given.map(|text| serde_json::from_str(text).unwrap_or_else(|_| json!(text)));
    let cursor = last.map(|place| json!(place)).or(given);
    // A node of 0.5.0 starts at the later of the two.
    let first = if cursor.is_some() { 0 } else { args.from };
    let mut params = json!([{
        "fromBlock": U64::from(first),
        "toBlock": super::blocks::last(args, &source, first)?.map(U64::from),
        "address": args.address,
        "topics": (!args.event.is_empty()).then_some([&args.event]),
        "limit": PAGE_LOGS,
        "cursor": cursor,
    }]);
    let (mut count, mut progress) = (0, ProgressLine::new());
    loop {
        let stopped = "the export stops here; go on with its last line as --cursor";
        let page: Page = source.call("forewarn_getLogs", &params).context(stopped)?;
        let lines = String::from_iter(page.logs.iter().flat_map(|log| [log.get(), "\n"]));
        output::write(&mut out, &lines).context(stopped)?;
        (params[0]["cursor"], count) = (page.end_cursor, count + page.logs.len() as u64);
        match page.next_cursor {
            Some(_) => progress.show(&format!("exporting: {} logs", HumanCount(count))),
            None if args.follow => thread::sleep(POLL_PAUSE),
            None => return Ok(()),
        }
    }
}
