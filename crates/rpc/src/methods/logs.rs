//! `eth_getLogs`, and the search that filters and subscriptions share with it.
//!
//! A range is answered whole or not at all. When it is too much, the error names a strictly
//! smaller range that fits, and a single block always fits, so a client can always go on.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use alloy_primitives::U64;
use forewarn_block::{Block, LogRef};
use forewarn_ledger::Ledger;
use serde_json::json;

use super::cursors::Place;
use super::seams::Seam;
use crate::Limits;
use crate::args::{Blocks, Filter};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{POLL_BYTES_MAX, REPLY_BYTES_MAX, WORK_TIMEOUT};
use crate::request::{Origin, Request, strictly};
use crate::room::Room;

const TIMEOUT: &str = "query timeout exceeded";

/// The logs of a range's first blocks.
pub(super) struct Page {
    pub logs: Json,
    /// The first log not covered.
    pub next: Place,
    /// The limit that ended the page early, and the last block of a range that will fit.
    cut: Option<(String, u64)>,
}

/// What a poll asks for.
#[derive(Clone, Copy)]
pub(super) struct Portion {
    /// The changes of its first block that were given before.
    pub given: usize,
    /// Its first change may pass this.
    pub bytes_max: usize,
}

pub(super) async fn get(request: &Request<'_>, filter: Filter) -> Result<Json> {
    let Origin::Socket(_, subscriber) = request.origin else {
        return Ok(whole(request, Arc::new(filter), None).await?.0);
    };
    let seam = subscriber.note_query(&filter);
    let (logs, last) = whole(request, Arc::new(filter), seam.as_ref()).await?;
    seam.into_iter().for_each(|seam| subscriber.note_answer(seam, last));
    Ok(logs)
}

/// All the logs that `filter` wants, admitted to the reply, and the last block that they cover.
pub(super) async fn whole(
    request: &Request<'_>,
    filter: Arc<Filter>,
    seam: Option<&Seam>,
) -> Result<(Json, u64)> {
    let (from, to) = range(request, filter.blocks).await?.into_inner();
    let from = seam.and_then(|it| it.first_owed.get()).map_or(from, |&owed| owed.min(from));
    let Page { logs, cut, .. } = page(request, filter, from..=to, None).await?;
    let Some((limit, through)) = cut else { return Ok((request.admit(logs)?, to)) };
    // Indexers each look for one of these sentences.
    let message = format_args!(
        "{limit}. Response size is larger than the limit. Try with this block range [{from:#x}, {through:#x}]."
    );
    Err(Error::limit(message).with_data(json!({"from": U64::from(from), "to": U64::from(through)})))
}

pub(super) async fn range(request: &Request<'_>, blocks: Blocks) -> Result<RangeInclusive<u64>> {
    let (from, to) = match blocks {
        Blocks::Hash(hash) => {
            let number = request.find_height(hash.into()).await?;
            return number
                .map(|number| number..=number)
                .ok_or_else(|| Error::failed("unknown block"));
        }
        Blocks::Range(from, to) => {
            (request.number(strictly(from)).await?, request.number(strictly(to)).await?)
        }
    };
    if from > to {
        let message = format_args!("invalid block range params: from {from} is after to {to}");
        return Err(Error::invalid_params(message));
    }
    if !request.has_block(to).await? {
        let head = request.ledger()?.head_number();
        return Err(Error::invalid_params(format_args!(
            "block range extends beyond current head block: requested {to}, head {head}"
        )));
    }
    Ok(from..=to)
}

/// As much of `range` as the limits allow, and at least its first block. But a poll's `portion` may
/// begin within a block, and end within its first.
pub(super) async fn page(
    request: &Request<'_>,
    filter: Arc<Filter>,
    range: RangeInclusive<u64>,
    portion: Option<Portion>,
) -> Result<Page> {
    let (ledger, limits) = (request.ledger()?.clone(), request.api.limits.clone());
    let search = move |room: &mut Room, deadline| {
        search(&ledger, &filter, range, portion, &limits, room, deadline)
    };
    request.api.work(request.client, &request.api.pools.scans, search).await
}

fn search(
    ledger: &Ledger,
    filter: &Filter,
    range: RangeInclusive<u64>,
    portion: Option<Portion>,
    limits: &Limits,
    room: &mut Room,
    deadline: Instant,
) -> Result<Page> {
    let Filter { addresses, topics, .. } = filter;
    let mut page = Page { logs: Json::default(), next: Place::after(*range.end()), cut: None };
    page.logs.raw("[");
    let (first, mut count) = (*range.start(), 0);
    // The block that takes the logs past what every library accepts.
    let mut overfilling = None;
    // The last that was reached in half the time. A second try may be slower than this one.
    let mut halfway = None::<u64>;
    let (mut candidates, mut done) = (ledger.blocks_with_logs(range, addresses, topics)?, None);
    'blocks: for opened in 0.. {
        let Some(number) = candidates.next() else { break };
        let block = number.and_then(|it| ledger.block_before(it, |most| candidates.upcoming(most)));
        let block = match (block, done) {
            (Err(_), Some(done)) if Instant::now() > deadline => {
                page.cut = Some((
                    TIMEOUT.into(),
                    halfway.unwrap_or(done).min(overfilling.unwrap_or(u64::MAX) - 1),
                ));
                page.next = Place::after(done);
                break;
            }
            (block, _) => block?,
        };
        let (number, count_before, bytes_before) = (block.number(), count, page.logs.len());
        done = Some(number);
        halfway = Some(number)
            .filter(|_| Instant::now() + WORK_TIMEOUT / 2 < deadline)
            .or(halfway)
            .or(done);
        let skipped = portion.filter(|_| number == first).map_or(0, |it| it.given);
        for (at, (index, log_index, log)) in matching(&block, filter).enumerate().skip(skipped) {
            let end = page.logs.len();
            // The buffer grows by doubling, and is copied as it does.
            room.fit(2 * (page.logs.len() + 2 * log.data.len()))?;
            page.logs.element().log(&block, index, log_index, log);
            if count > 0 && portion.is_some_and(|it| page.logs.len() > it.bytes_max) {
                // viem makes a lost filter again from the block after its last log.
                let (end, given) = if count_before > 0 { (bytes_before, 0) } else { (end, at) };
                page.logs.0.truncate(end);
                page.next = Place { block: number, given };
                break 'blocks;
            }
            count += 1;
        }
        let grew = count_before > 0 && count > count_before;
        if grew && page.logs.len() > POLL_BYTES_MAX {
            overfilling.get_or_insert(number);
        }
        let limit = match () {
            _ if opened == 0 => continue,
            _ if grew && count > limits.logs_max => {
                format!("query returned more than {} results", limits.logs_max)
            }
            _ if grew && page.logs.len() > REPLY_BYTES_MAX => {
                format!("query returned more than {} MiB", REPLY_BYTES_MAX >> 20)
            }
            _ if opened >= limits.log_blocks_max => {
                format!("query needs more than {} blocks to be read", limits.log_blocks_max)
            }
            _ if Instant::now() > deadline => TIMEOUT.into(),
            _ => continue,
        };
        let in_time = halfway.filter(|_| limit == TIMEOUT).unwrap_or(number);
        page.cut = Some((limit, in_time.min(overfilling.unwrap_or(number) - 1)));
        page.logs.0.truncate(bytes_before);
        page.next = Place { block: number, given: 0 };
        break;
    }
    page.logs.raw("]").0.shrink_to_fit();
    Ok(page)
}

/// Each matching log, after its transaction's index and its own index in the block.
pub(super) fn matching<'a>(
    block: &'a Block,
    filter: &'a Filter,
) -> impl Iterator<Item = (usize, usize, LogRef<'a>)> {
    let transactions = block.sound_transactions().enumerate();
    let logs =
        transactions.flat_map(|(index, tx)| tx.outcome.logs.iter().map(move |log| (index, log)));
    logs.enumerate()
        .filter(|(_, (_, log))| filter.matches(*log))
        .map(|(log_index, (index, log))| (index, log_index, log))
}
