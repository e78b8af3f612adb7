//! Adding a segment before the log's first, while the log is in use.
//!
//! ```text
//! log/earlier.new   the segment, until it is whole. The next one overwrites it
//! log/rest.new      the same for the rest of a segment into which the base rises
//! ```

use std::io;

use forewarn_disk::WriteFile;
use forewarn_types::{Entry, Position, planted};

use super::Base;
use crate::catalog::Shared;
use crate::format::{self, Link, SEGMENT_MAGIC, Table};
use crate::{Error, LogReader, Result, segment};

const DRAFT_FILE: &str = "earlier.new";
const REST_FILE: &str = "rest.new";
const COPY_BYTES: usize = 1 << 20;

/// A segment that is to end where the log begins. There is one at a time.
pub struct Earlier {
    log: LogReader,
    file: WriteFile,
    table: Table,
    after: Position,
    end: Position,
    goal: Base,
}

impl LogReader {
    /// Begins a segment of the entries between `after` and the base.
    pub fn begin_earlier(&self, after: Position) -> Result<Earlier> {
        self.begin_segment(DRAFT_FILE, after, self.base())
    }

    /// Like [`Self::raise_base`], for a place in the sealed segment that goes on to `end`. Its entries after that
    /// place must be sound.
    pub fn raise_base_into(&self, after: Position, end: Position) -> Result<()> {
        let Shared { dir, disk, moving_base, .. } = &*self.shared;
        let mut rest = self.begin_segment(REST_FILE, after, end)?;
        while !rest.lacking().is_empty() {
            let entries = self.entries(*rest.lacking().start(), COPY_BYTES)?;
            if entries.is_empty() {
                return Err(io::Error::other("the log has just been cut").into());
            }
            rest.append(&entries)?;
        }
        rest.seal()?;
        let (_moving, draft) = (moving_base.lock(), segment::draft_path(dir, after));
        let is_around = |it: &[Position]| it[0].index < after.index && it[1] == rest.end;
        if after.index >= end.index || !self.starts().windows(2).any(is_around) {
            return Err(io::Error::other("the log's segments have changed").into());
        }
        // Only for the next start, since the writer may remove any draft.
        disk.volume().remove_file(&draft)?;
        disk.volume().hard_link(&dir.join(REST_FILE), &draft)?;
        disk.sync_dir(dir)?;
        self.base_at(after).write(disk, dir)?;
        disk.volume().rename(&dir.join(REST_FILE), &segment::path(dir, after))?;
        self.forget_before(after);
        disk.sync_dir(dir)?;
        Ok(disk.volume().remove_file(&draft)?)
    }

    fn begin_segment(&self, draft: &str, after: Position, end: Position) -> Result<Earlier> {
        let Shared { dir, disk, .. } = &*self.shared;
        // After a power cut it may be one file with the segment that it became.
        disk.volume().remove_file(&dir.join(draft))?;
        let file = disk.create(dir.join(draft), self.priority)?;
        file.write_all_at(SEGMENT_MAGIC, 0)?;
        let (table, goal) = (Table::default(), self.base_at(end));
        Ok(Earlier { log: self.clone(), file, table, after, end: after, goal })
    }
}

impl Earlier {
    /// The entries that it still lacks.
    pub fn lacking(&self) -> std::ops::RangeInclusive<u64> {
        self.end.index + 1..=self.goal.after.index
    }

    /// Fails unless they come next, and the log's shape has them.
    pub fn append(&mut self, entries: &[Entry]) -> Result<()> {
        let (shape, start) = (&self.goal.shape, self.table.end());
        let mut records = Vec::with_capacity(entries.iter().map(Entry::weight_bytes).sum());
        for entry in entries {
            self.end = segment::advance(self.end, entry)
                .filter(|_| shape.contains(entry.id))
                .ok_or(Error::OutOfOrder { entry: entry.id, end: self.end })?;
            let link = Link::new(0, shape.id_at(entry.id.index - 1).term, entry.id);
            let length = format::put_record(&mut records, entry, link, self.table.end());
            self.table.push(entry, length);
        }
        // The last call's records, which went to the disk while these arrived.
        self.file.sync()?;
        self.file.write_all_at(&records, start)?;
        self.file.uncache_before(self.table.end());
        Ok(())
    }

    fn seal(&self) -> Result<()> {
        let Self { file, table, goal, .. } = self;
        file.write_all_at(&format::encode_footer(table, &goal.shape), table.end())?;
        Ok(file.sync()?)
    }

    /// Durably makes it the log's first segment.
    pub fn finish(self) -> Result<()> {
        self.seal()?;
        let Self { log, table, after, end, goal, .. } = self;
        let shared @ Shared { dir, disk, .. } = &*log.shared;
        let _moving = shared.moving_base.lock();
        if (end, end) != (goal.after, log.base()) || table.records() == 0 {
            return Err(io::Error::other("the copy does not end where the log begins").into());
        }
        if planted("the-base-moves-before-its-segment-is-there") {
            log.base_at(after).write(disk, dir)?;
        }
        disk.volume().rename(&dir.join(DRAFT_FILE), &segment::path(dir, after))?;
        disk.sync_dir(dir)?;
        log.lower(after)
    }
}
