//! `forewarn_getLogs` and `forewarn_getTransfers`: a page of events, from a cursor that the client keeps.
//!
//! A page may end early at any limit, since its cursor says where. So it never leaves an event out: history
//! that cannot be read ends the page before it, and fails the next. Recent events never wait for an archive.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::time::Instant;

use forewarn_ledger::{Found, Ledger, Offset, Order, Selection};

use super::logs;
use crate::args::{Cursor, PageQuery};
use crate::error::{Error, Result};
use crate::json::Json;
use crate::limits::{POLL_BYTES_MAX, STATEMENT_EVENTS_MAX};
use crate::objects::EVENT_BYTES;
use crate::request::Request;
use crate::room::Room;

/// The most that one block's reading counts for, so that a client's share always has room for any.
const READING_BYTES_MAX: usize = 48 << 20;

pub(super) async fn page(request: &Request<'_>, query: PageQuery) -> Result<Json> {
    if let Some(cursor) = query.cursor {
        check_cursor(request, cursor).await?;
    }
    let range = match query.blocks.bounds().map(RangeInclusive::into_inner) {
        // A feed may be polled before its first block has come.
        Some((first, u64::MAX)) if first == request.current().await? + 1 => first..=first - 1,
        _ => logs::range(request, query.blocks).await?,
    };
    let (ledger, pools) = (request.ledger()?.clone(), &request.api.pools);
    let is_light = query.selection.is_narrow() && query.limit <= STATEMENT_EVENTS_MAX;
    let pool = if is_light { &pools.statements } else { &pools.scans };
    let blocks_max = match request.api.limits.log_blocks_max {
        blocks if is_light => blocks.min(2 * STATEMENT_EVENTS_MAX),
        blocks => blocks,
    };
    let job =
        move |room: &mut Room, deadline| write(&ledger, &query, range, blocks_max, room, deadline);
    request.api.work(request.client, pool, job).await
}

/// Fails unless the cursor's block is in this chain.
pub(super) async fn check_cursor(request: &Request<'_>, cursor: Cursor) -> Result<()> {
    let (ledger, Cursor { block, hash, .. }) = (request.ledger()?.clone(), cursor);
    let exists = request.has_block(block).await?;
    let is_own = match hash.filter(|&hash| exists && ledger.block_hash(block) != Some(hash)) {
        Some(hash) => {
            let holds = move || Ok(ledger.holds(block, hash)?);
            request.api.pools.lookups.run(request.client.id, holds).await?
        }
        None => exists,
    };
    is_own.then_some(()).ok_or_else(|| {
        Error::invalid_params(format_args!(
            "unknown cursor: its block {block} is not in this chain. It is from another cluster, or a \
             forced start or a restore gave that block up"
        ))
    })
}

fn write(
    ledger: &Ledger,
    &PageQuery { ref selection, limit, order, cursor, .. }: &PageQuery,
    range: RangeInclusive<u64>,
    blocks_max: usize,
    room: &mut Room,
    deadline: Instant,
) -> Result<Json> {
    let (mut first, mut last) = range.into_inner();
    let (far_block, far_offset) = match order {
        Order::Ascending => {
            first = cursor.map_or(first, |it| first.max(it.block));
            (last, Offset::END)
        }
        Order::Descending => {
            let far_block = first.min(last);
            last = cursor.map_or(last, |it| last.min(it.block));
            (far_block, Offset::START)
        }
    };
    let is_new = |block, offset| cursor.is_none_or(|it| it.precedes(block, offset, order));
    let is_logs = matches!(selection, Selection::Logs { .. });
    let mut json = Json::with_capacity(EVENT_BYTES * limit.min(64));
    json.raw(if is_logs { r#"{"logs":["# } else { r#"{"transfers":["# });
    let (mut end, mut count) = (cursor, 0);
    // One more shows whether there is another page, and the cursor's own is found again.
    let wanted = limit + 1 + usize::from(cursor.is_some());
    // For what is being read, and for the page.
    let held = RefCell::new((room, [0; 2]));
    let fit = |part: usize, bytes| {
        let (room, parts) = &mut *held.borrow_mut();
        parts[part] = bytes;
        room.fit(parts[0].min(READING_BYTES_MAX) + parts[1])
    };
    let fit_reading = |bytes| fit(0, bytes).is_ok();
    let has_more = 'page: {
        let statement = ledger.statement(selection, first..=last, order, wanted)?;
        for (opened, found) in statement.within(&fit_reading).enumerate() {
            let Found { stamp, events } = match found {
                Err(_) if count > 0 => break 'page true,
                found => found?,
            };
            for event in events.iter().filter(|it| is_new(stamp.number, it.offset)) {
                let bytes = json.len() + EVENT_BYTES + 2 * event.log.data.data.len();
                if count == limit || count > 0 && bytes > POLL_BYTES_MAX {
                    break 'page true;
                }
                // The buffer grows by doubling, and is copied as it does.
                fit(1, 2 * bytes)?;
                json.element().event(selection, &stamp, &event.borrowed());
                (end, count) = (Some(Cursor::new(&stamp, event.offset)), count + 1);
            }
            end = Some(Cursor::new(&stamp, far_offset));
            // The first block may be the cursor's own, and so no progress.
            if opened > 0 && (opened >= blocks_max || Instant::now() > deadline) {
                break 'page true;
            }
        }
        false
    };
    let end = match end {
        Some(end) if has_more || !is_new(far_block, far_offset) => end,
        _ => Cursor::new(&(&*ledger.committed_block(far_block)?).into(), far_offset),
    };
    json.raw(r#"],"nextCursor":"#).data_or_null(has_more.then(|| end.token()));
    json.raw(r#","endCursor":"#).data(end.token()).raw("}").0.shrink_to_fit();
    Ok(json)
}
