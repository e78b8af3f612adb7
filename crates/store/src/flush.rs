//! The thread that turns each frozen buffer into a run. It neither merges nor saves,
//! and waits for those only when they are far behind.

use std::time::Duration;

use forewarn_types::Position;

use crate::Result;
use crate::buffer::Buffer;
use crate::run::{Part, PartWriter, Run};
use crate::shared::Shared;
use crate::wear::Work;

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Past this many runs, flushes wait for merges. Each run is an open file, and slows
/// every read.
const RUNS_MAX: usize = 96;

pub fn run(shared: &Shared) {
    loop {
        shared.changed.wait_while(&mut shared.progress.lock(), |progress| {
            let is_crowded = || shared.version().runs.len() > RUNS_MAX;
            let must_wait =
                progress.flushed == progress.frozen || progress.merges > 0 && is_crowded();
            must_wait && !shared.is_closing()
        });
        if shared.is_closing() {
            return;
        }
        let (buffer, position) = shared.version().frozen.last().expect("one is frozen").clone();
        let result = flush(shared, &buffer, position).map_err(|error| shared.noticed(error));
        if result.is_ok() && buffer.bytes() <= shared.budget.buffer_bytes() {
            *shared.spare.lock() = Some(buffer);
        }
        shared.announce(|progress| {
            progress.flushed += u64::from(result.is_ok());
            progress.flush_error = result.clone().err();
        });
        if let Err(error) = result {
            shared.back_off("flush", error, RETRY_PAUSE);
        }
    }
}

fn flush(shared: &Shared, buffer: &Buffer, position: Position) -> Result<()> {
    shared.save_if_overdue()?;
    shared.step("flush begun")?;
    let parts = Vec::from_iter(write_entries(shared, buffer)?);
    parts.iter().for_each(|part| Work::Flush.count(part.summary.bytes));
    shared.step("entries written").inspect_err(|_| shared.remove(parts.clone()))?;
    let blocks = shared.version().flushed.block..=position.block;
    shared.edit(Some(position), |runs| runs.insert(0, Run { id: rand::random(), blocks, parts }))
}

fn write_entries(shared: &Shared, buffer: &Buffer) -> Result<Option<Part>> {
    let plan = shared.plan(Some(buffer.keys()));
    let mut writer = PartWriter::new(plan, rand::random());
    let column = shared.directory.take_column();
    buffer.in_batches(|entries| {
        if let Some(column) = &column {
            entries.iter().for_each(|(key, _)| shared.directory.mark(column, key.prefix));
        }
        writer.extend(entries.iter().copied())
    })?;
    Ok(writer.finish()?.map(|part| Part { column, ..part }))
}
