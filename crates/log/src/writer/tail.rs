//! The last write of an earlier run, which may have ended while its sync failed. The kernel then keeps
//! those pages as if they were on the device: reads give them, and a new sync writes nothing.

use forewarn_disk::{Disk, Priority, WriteFile};

use crate::Result;
use crate::format::{HEADER_BYTES, Header};
use crate::segment::Segment;

/// A write of part of a page would first have to read it.
const PAGE_BYTES: u64 = 4096;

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
    let start = first - first % PAGE_BYTES;
    let bytes = read(start, (table.end() - start) as usize)?;
    uncache();
    if read(start, bytes.len()).is_ok_and(|stored| stored == bytes) {
        return Ok(());
    }
    tracing::warn!("the log's last write did not reach the disk, and is made again");
    file.write_all_at(&bytes, start)?;
    Ok(file.sync()?)
}

#[test]
fn a_last_write_that_only_the_kernel_holds_is_made_again() {
    use std::os::unix::fs::FileExt;

    use forewarn_types::{Entry, LogId, Payload};

    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::cached().unwrap());
    crate::Log::create_empty(dir.path()).unwrap();
    let (mut writer, log) = crate::Log::open(dir.path(), disk.clone()).unwrap();
    let block = |index| {
        let payload = Payload::Block { number: index, bytes: vec![7; 5000].into() };
        Entry { id: LogId { term: 1, index }, payload }
    };
    let path = log.segment_path(1);
    writer.append(&[block(1)]).unwrap();
    let stored = path.metadata().unwrap().len();
    writer.append(&[block(2), block(3)]).unwrap();
    let whole = std::fs::read(&path).unwrap();

    // The device has only the end of that write.
    let device = std::fs::File::options().write(true).open(&path).unwrap();
    let uncache = || device.write_all_at(&[0; 100], stored).unwrap();
    let file = disk.open_for_write(&path, Priority::Log).unwrap();
    make_durable(&disk, &log.shared.catalog.read().open, &file, uncache).unwrap();
    assert!(std::fs::read(&path).unwrap() == whole);
}
