//! The last write of an earlier run, which may have ended while its sync failed. The kernel then keeps
//! those pages as if they were on the device: reads give them, and a new sync writes nothing.

use std::io;

use bytes::Bytes;
use forewarn_disk::{Disk, Priority, WriteFile};

use crate::Result;
use crate::format::{HEADER_BYTES, Header, SEGMENT_MAGIC, parse_record};
use crate::segment::Segment;

/// A write of part of a page would first have to read it.
const PAGE_BYTES: u64 = 4096;
/// Which a start waits out.
const EIO: i32 = 5;

/// What the open segment has in the page where it ends. To add to a page that has left the cache, the kernel
/// must read it, so a bad sector there would fail every append. A write of all of it needs no read.
#[derive(Default)]
pub struct LastPage {
    bytes: Vec<u8>,
    /// The file's length that they go with.
    end: u64,
}

impl LastPage {
    pub fn read(disk: &Disk, Segment { file, table, .. }: &Segment) -> Self {
        let (end, length) = (table.end(), table.end() % PAGE_BYTES);
        let read = disk.read_blocking(file, end - length, length as usize, Priority::Background);
        Self { bytes: read.unwrap_or_default(), end }
    }

    /// `added` has been written at `offset`, and now ends the file.
    pub fn extend(&mut self, offset: u64, added: &[u8]) {
        let end = offset + added.len() as u64;
        let length = (end % PAGE_BYTES) as usize;
        if std::mem::replace(&mut self.end, end) != offset || length <= added.len() {
            self.bytes.clear();
        }
        self.bytes.extend(&added[added.len().saturating_sub(length)..]);
    }

    pub fn is_known(&self, end: u64) -> bool {
        (self.end, self.bytes.len() as u64) == (end, end % PAGE_BYTES)
    }

    /// Writes the page again, with `added` at `end`. `None` if it is not known, or that fails.
    pub fn rewrite_with(&self, file: &WriteFile, added: &[u8], end: u64) -> Option<()> {
        self.is_known(end).then_some(())?;
        file.write_all_at(&[&self.bytes, added].concat(), end - end % PAGE_BYTES).ok()
    }
}

/// Writes it again, unless the device gives the same bytes once `uncache` has dropped the kernel's.
/// So a full disk whose writes all worked needs no room for this.
pub fn make_durable(
    disk: &Disk,
    segment: &Segment,
    file: &WriteFile,
    uncache: impl FnOnce(),
) -> Result<()> {
    let Segment { table, .. } = segment;
    let Some(last) = table.records().checked_sub(1) else { return Ok(()) };
    let read = |offset, bytes| disk.read_blocking(&segment.file, offset, bytes, Priority::Needed);
    let offset_of = |record| table.span(record, 1)[0];
    let header = Header::parse(&read(offset_of(last), HEADER_BYTES)?, offset_of(last));
    let place = header.map(|it| it.link.place).filter(|place| *place < u16::MAX);
    let first = offset_of(place.map_or(0, |place| last.saturating_sub(place.into())));
    let page = first - first % PAGE_BYTES;
    // From the start of a record, so that every byte that may be written has been checked.
    let bounds = table.span(0, usize::MAX);
    let bounds = &bounds[bounds.partition_point(|offset| *offset <= page).saturating_sub(1)..];
    let start = bounds[0].min(page);
    let bytes = Bytes::from(read(start, (table.end() - start) as usize)?);
    let is_sound = |it: &[u64]| {
        let record = bytes.slice((it[0] - start) as usize..(it[1] - start) as usize);
        parse_record(&record, it[0]).is_some()
    };
    if start == 0 && !bytes.starts_with(SEGMENT_MAGIC) || !bounds.windows(2).all(is_sound) {
        // They were sound a moment ago, and the next attempt judges them again.
        return Err(io::Error::from_raw_os_error(EIO).into());
    }
    uncache();
    if read(start, bytes.len()).is_ok_and(|stored| stored == bytes) {
        return Ok(());
    }
    tracing::warn!("the log's last write did not reach the disk, and is made again");
    file.write_all_at(&bytes[(page - start) as usize..], page)?;
    Ok(file.sync()?)
}

#[cfg(test)]
#[expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "it plays the device")]
mod tests {
    use std::fs;
    use std::os::unix::fs::FileExt;

    use forewarn_types::{Entry, LogId, Payload};

    use super::*;
    use crate::Log;

    /// The start of a last write is zeros either `in_cache` or on the device. Returns whether the check
    /// passed, and whether the device then has every byte.
    fn start_with_zeros(in_cache: bool) -> (bool, bool) {
        let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
        Log::create_empty(dir.path()).unwrap();
        let (mut writer, log) = Log::open(dir.path(), disk.clone()).unwrap();
        let block = |index| {
            let payload = Payload::Block { number: index, bytes: vec![7; 5000].into() };
            Entry { id: LogId { term: 1, index }, payload }
        };
        let path = log.segment_path(1);
        writer.append(&[block(1)]).unwrap();
        let at = path.metadata().unwrap().len();
        writer.append(&[block(2), block(3)]).unwrap();
        let whole = fs::read(&path).unwrap();
        let mut spoilt = whole.clone();
        spoilt[at as usize - 50..][..100].fill(0);

        let (cache, device) = if in_cache { (&spoilt, &whole) } else { (&whole, &spoilt) };
        let raw = fs::File::options().write(true).open(&path).unwrap();
        raw.write_all_at(cache, 0).unwrap();
        let mut device = Some(device);
        let mut uncache =
            || device.take().into_iter().for_each(|it| raw.write_all_at(it, 0).unwrap());
        let file = disk.open_for_write(&path, Priority::Log).unwrap();
        let made = make_durable(&disk, &log.shared.catalog.read().open, &file, &mut uncache);
        uncache();
        (made.is_ok(), fs::read(&path).unwrap() == whole)
    }

    #[test]
    fn a_last_write_that_only_the_kernel_holds_is_made_again() {
        assert_eq!(start_with_zeros(false), (true, true));
    }

    #[test]
    fn a_wrong_read_is_not_written_over_a_sound_last_write() {
        assert_eq!(start_with_zeros(true), (false, true));
    }
}
