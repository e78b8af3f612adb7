//! Repairing a segment of which the device fails reads. A write in place would have to read the bad
//! sector, and the failure may pass, so the file stays as it is until a new one is whole.
//!
//! ```text
//! NAME.log.new/NAME.log   the new file, beside the old one
//! ```

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_disk::FailedRead;
use forewarn_types::Entry;

use super::{Bounds, TRUNCATED};
use crate::catalog::Shared;
use crate::format::{self, Link, SEGMENT_MAGIC, Table};
use crate::segment::{self, Segment, Walk};
use crate::{Error, LogReader, Result};

const READ_BYTES: usize = 1 << 20;
const SEAL_PATIENCE: Duration = Duration::from_secs(2);

impl Error {
    /// Whether the device failed a read.
    pub fn is_failed_read(&self) -> bool {
        matches!(self, Self::Io(error) if FailedRead::of(error).is_some_and(|it| !it.is_past_the_end()))
    }

    /// Whether it is that, or damage.
    pub fn needs_repair(&self) -> bool {
        matches!(self, Self::Damaged { .. }) || self.is_failed_read()
    }
}

impl LogReader {
    /// Whether the device fails a read of the segment that holds `index`.
    pub fn is_unreadable(&self, index: u64) -> bool {
        let (disk, after) = (&self.shared.disk, self.bounds(index).after);
        let read = || {
            let file = segment::open_file(disk, &self.shared.dir, after)?;
            let size = file.size()?;
            for offset in (0..size).step_by(READ_BYTES) {
                let length = READ_BYTES.min((size - offset) as usize);
                disk.read_blocking(&file, offset, length, self.priority)?;
            }
            Ok(())
        };
        read().is_err_and(|error: Error| error.is_failed_read())
    }

    /// The segment to rebuild for the sake of the one that holds `index`. The writer keeps its file,
    /// so it is asked to seal that: see [`crate::LogWriter::seal_if_asked`]. But the one before goes
    /// first, or a device that fails every read would get a new segment for each entry.
    /// `None` until the writer has done so.
    pub fn ask_to_rebuild(&self, index: u64) -> Option<u64> {
        let Bounds { after, sealed, .. } = self.bounds(index);
        let previous = self.bounds(after.index).after.index + 1;
        if sealed {
            return Some(index);
        } else if after.index > 0 && self.shared.damage.lock().contains(&previous) {
            return Some(previous);
        }
        self.shared.wants_seal.store(true, Relaxed);
        None
    }

    /// The same, but it waits for the seal.
    pub fn next_to_rebuild(&self, index: u64) -> Result<u64> {
        if let Some(index) = self.ask_to_rebuild(index) {
            return Ok(index);
        }
        let asked = Instant::now();
        while !self.bounds(index).sealed {
            if asked.elapsed() > SEAL_PATIENCE {
                return Err(io::Error::other("the log's last file is not sealed yet").into());
            }
            thread::sleep(Duration::from_millis(10));
        }
        Ok(index)
    }

    /// Writes the sealed segment that holds `index` anew, in the log's own folder. `fetch` gives what is not
    /// readable here, as [`Self::own_among`] returns it. One thread at a time may do this.
    pub fn rebuild(
        &self,
        index: u64,
        mut fetch: impl FnMut(u64) -> io::Result<Vec<Entry>>,
    ) -> Result<()> {
        let shared @ Shared { dir, disk, truncations, .. } = &*self.shared;
        let truncations_before = *truncations.lock();
        let bounds @ Bounds { after, sealed, .. } = self.bounds(index);
        let target = segment::path(dir, after);
        let drafts = target.with_added_extension("new");
        let mut replace = || {
            disk.volume().create_dir_all(&drafts)?;
            self.write_anew(&bounds, &drafts, &mut fetch)?;
            let now = truncations.lock();
            if !sealed || *now != truncations_before {
                return Err(io::Error::other(TRUNCATED).into());
            }
            disk.volume().rename(&segment::path(&drafts, after), &target)?;
            drop(now);
            shared.forget(after);
            Result::Ok(disk.sync_dir(dir)?)
        };
        let replaced: Result<()> = replace();
        let _ = disk.volume().remove_dir_all(&drafts);
        replaced.or_else(|error| self.drop_false_bound(&bounds, fetch).and(Err(error)))?;
        shared.forget(after);
        shared.damage.lock().remove(&(after.index + 1));
        Ok(())
    }

    fn write_anew(
        &self,
        &Bounds { after, end, .. }: &Bounds,
        dir: &Path,
        mut fetch: impl FnMut(u64) -> io::Result<Vec<Entry>>,
    ) -> Result<()> {
        let (disk, mut table) = (&self.shared.disk, Table::default());
        let truncations = *self.shared.truncations.lock();
        let mut shape = self.shape();
        if shape.last_index < end.index {
            return Err(io::Error::other(TRUNCATED).into());
        }
        shape.truncate_after(end.index);
        let file = disk.create(segment::path(dir, after), self.priority)?;
        file.write_all_at(SEGMENT_MAGIC, 0)?;
        let write =
            |bytes: &[u8], offset| file.write_all_at(bytes, offset).and_then(|()| file.sync());
        // On a device that fails every read, a new file would be no better.
        Walk::new(disk, dir, after, self.priority)?.has_magic()?;
        while let first = after.index + 1 + table.records() as u64
            && first <= end.index
        {
            // Peers may have bad sectors nearby, so in the end this one's is approached record by record.
            let entries = (self.entries(first, READ_BYTES))
                .or_else(|_| fetch(first))
                .or_else(|error| self.entries(first, 1).map_err(|_| error))
                .inspect_err(|_| self.shared.note_progress(after, &table, truncations))?;
            let (start, mut records) = (table.end(), Vec::new());
            for entry in entries.iter().take_while(|entry| shape.contains(entry.id)) {
                let link = Link::new(0, shape.id_at(entry.id.index - 1).term, entry.id);
                let length = format::put_record(&mut records, entry, link, table.end());
                table.push(entry, length);
            }
            if records.is_empty() {
                return Err(io::Error::other(TRUNCATED).into());
            }
            write(&records, start)?;
        }
        write(&format::encode_footer(&table, &shape), table.end())?;
        Segment::open_sealed(disk, dir, (after, end), self.priority).map(drop)
    }
}
