//! Appending, truncating and sealing.
//!
//! Each call is durable when it returns. One that fails, as on a full disk, may be made again: the
//! catalog says what the log is, and the files are brought back in line with it first.

mod tail;

use std::ffi::OsString;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_consensus::LogWrite;
use forewarn_disk::{Fault, Kind, Priority, WriteFile};
use forewarn_types::{Entry, Position, planted};

use self::tail::LastPage;
use crate::catalog::{Catalog, Shared};
use crate::format::{self, Link, SEGMENT_MAGIC, Table};
use crate::segment::{self, Segment};
use crate::{Base, Error, LogReader, Result, TERM_FILE};

/// Bounds a segment's table when blocks are tiny.
const SEGMENT_ENTRIES_MAX: usize = 1 << 16;
/// A larger buffer is freed after use.
const BUFFER_BYTES_KEPT: usize = 4 << 20;
/// The end of the log stays in the page cache, for a follower or an applier that lags a little. The
/// rest leaves in steps so small that the write which pays for one is hardly slower.
const CACHED_BYTES: u64 = 8 << 20;
const UNCACHE_BYTES: u64 = 512 << 10;

pub struct LogWriter {
    shared: Arc<Shared>,
    /// The open segment. `None` while the files may hold more than the catalog.
    file: Option<WriteFile>,
    /// Segments that are no longer part of the log but may still have files, ascending.
    dropped: Vec<Position>,
    /// The newest sealed segment's `after` and table, for cutting it if its footer cannot be read.
    last_sealed: Option<(Position, Table)>,
    term: u64,
    segment_bytes: u64,
    buffer: Vec<u8>,
    last_page: LastPage,
}

impl LogWriter {
    pub(crate) fn new(shared: Arc<Shared>, term: u64) -> Result<Self> {
        let (file, dropped, buffer) = (None, Vec::new(), Vec::new());
        let span = {
            let catalog = shared.catalog.read();
            catalog.sealed.last().map(|after| (*after, catalog.open.after))
        };
        // Not in the archive, which may hang.
        let span = span.filter(|span| !shared.is_archived(span.0));
        let last_sealed = span.and_then(|span| shared.by_footer(span, Priority::Needed).ok());
        let last_sealed = last_sealed.map(|it| (it.after, it.table));
        let mut writer = Self {
            shared,
            file,
            dropped,
            last_sealed,
            term,
            segment_bytes: u64::MAX,
            buffer,
            last_page: LastPage::default(),
        };
        // A killed process leaves unsynced writes in the page cache, where they look durable. So it does
        // with names: a segment that it had removed would come back after the footer before it was cut.
        writer.shared.disk.sync_dir(&writer.shared.dir)?;
        let (file, Shared { disk, catalog, .. }) = (writer.take_file()?, &*writer.shared);
        let uncache = || file.uncache_before(i64::MAX as u64);
        if !planted("failed-sync-is-taken-over") {
            tail::make_durable(disk, &catalog.read().open, &file, uncache)?;
        }
        writer.last_page = LastPage::read(disk, &catalog.read().open);
        writer.file = Some(file);
        Ok(writer)
    }

    /// The size past which a segment is sealed. Until it is set, only the number of entries counts.
    pub fn set_segment_bytes(&mut self, bytes: u64) {
        self.segment_bytes = bytes;
    }

    /// The highest term that this node has stored, which is also its vote.
    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn set_term(&mut self, term: u64) -> Result<()> {
        let (name, magic) = TERM_FILE;
        self.shared
            .disk
            .replace(self.shared.dir.join(name), &format::encode_number(magic, term))?;
        self.term = term;
        Ok(())
    }

    /// Carries out a write that consensus has asked for.
    pub fn apply(&mut self, write: &LogWrite) -> Result<()> {
        let reader = || LogReader::new(self.shared.clone());
        match write {
            LogWrite::Term(term) => self.set_term(*term),
            LogWrite::Copied => {
                crate::Log::mark_loss(&self.shared.dir, &self.shared.disk, crate::Loss::Unused)
            }
            LogWrite::TruncateAfter(index) => {
                reader().keep_if_forced_out(*index, self.term)?;
                self.truncate_after(*index)
            }
            LogWrite::Append(entries) => self.append(entries),
        }
    }

    /// Adds all of `entries` or none, with one write and one sync. Their indexes, and their blocks'
    /// numbers, must continue the log's.
    pub fn append(&mut self, entries: &[Entry]) -> Result<()> {
        // A file that cannot be read may take no footer either, and that must not stop the log.
        let _ = self.seal_if_asked();
        if self.check_order(entries)? >= self.segment_bytes {
            self.seal()?;
        }
        let (start, mut term) = {
            let catalog = self.shared.catalog.read();
            (catalog.open.table.end(), catalog.shape.last().term)
        };
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES_KEPT);
        let mut lengths = Vec::with_capacity(entries.len());
        for (place, entry) in (0..).zip(entries) {
            let offset = start + self.buffer.len() as u64;
            let link = Link::new(place, std::mem::replace(&mut term, entry.id.term), entry.id);
            lengths.push(format::put_record(&mut self.buffer, entry, link, offset));
        }
        let mut file = self.take_file()?;
        self.extend(&mut file, &self.buffer, start)?;
        self.last_page.extend(start, &self.buffer);
        if (start + self.buffer.len() as u64) / UNCACHE_BYTES > start / UNCACHE_BYTES {
            file.uncache_before(start.saturating_sub(CACHED_BYTES));
        }
        self.file = Some(file);

        let mut catalog = self.shared.catalog.write();
        for (entry, length) in entries.iter().zip(lengths) {
            catalog.open.table.push(entry, length);
            catalog.shape.push(entry);
        }
        Ok(())
    }

    /// Whether a repair waits for the open segment to be sealed.
    pub fn is_asked_to_seal(&self) -> bool {
        self.shared.wants_seal.load(Relaxed)
    }

    /// Every append does this first.
    pub fn seal_if_asked(&mut self) -> Result<()> {
        let is_asked = self.is_asked_to_seal() && self.shared.wants_seal.swap(false, Relaxed);
        if is_asked && self.shared.catalog.read().open.table.records() > 0 {
            self.seal()?;
        }
        Ok(())
    }

    /// Removes every entry after `index`.
    pub fn truncate_after(&mut self, index: u64) -> Result<()> {
        let shared = self.shared.clone();
        if let base = shared.catalog.read().base()
            && index < base.index
        {
            return Err(Error::BeforeBase(base));
        }
        let span = shared.catalog.read().sealed_span(|after| after.index <= index);
        let known = |after| self.last_sealed.as_ref().filter(|it| it.0 == after).map(|it| &it.1);
        let reopened = span.map(|span| shared.reopen(span, index, known(span.0))).transpose()?;

        let mut truncations = shared.truncations.lock();
        if reopened.as_ref().is_some_and(|it| matches!(it.file.is_in_place(), Ok(false))) {
            return Err(std::io::Error::other("a repair has just replaced the segment").into());
        }
        *truncations += 1;
        *shared.cutting.lock() = None;
        let mut catalog = shared.catalog.write();
        if let Some(segment) = reopened {
            let kept = catalog.sealed.partition_point(|&after| after <= segment.after);
            let mut dropped = catalog.sealed.split_off(kept);
            dropped.push(std::mem::replace(&mut catalog.open, segment).after);
            catalog.sealed.pop();
            self.last_sealed = None;
            self.dropped.splice(..0, dropped);
            shared.handles.lock().clear();
        }
        let records = (index - catalog.open.after.index) as usize;
        catalog.open.table.truncate(records);
        catalog.shape.truncate_after(index);
        drop(catalog);
        (self.file, self.last_page) = (None, LastPage::default());
        self.file = Some(self.take_file()?);
        self.last_page = LastPage::read(&shared.disk, &shared.catalog.read().open);
        Ok(())
    }

    /// Makes this an empty log that follows `base`, which must be past its end. The old segments stay, and
    /// are ignored. After a failure, nothing else may be written until this has worked.
    pub fn rebase(&mut self, base: &Base) -> Result<()> {
        let (log, after) = (LogReader::new(self.shared.clone()), base.after);
        let shared @ Shared { dir, disk, .. } = &*log.shared;
        assert!(log.end().index < after.index, "the log reaches that base");
        let _moving = shared.moving_base.lock();
        log.keep_if_forced_out(log.shape().shared_with(&base.shape), base.shape.last().term)?;
        let (draft, path) = (segment::draft_path(dir, after), segment::path(dir, after));
        if !self.dropped.is_empty() {
            self.take_file()?;
        }
        disk.replace(&draft, SEGMENT_MAGIC)?;
        base.write(disk, dir)?;
        disk.volume().rename(&draft, &path)?;
        disk.sync_dir(dir)?;
        let open = Segment { after, file: disk.open(&path)?, table: Table::default() };
        if let [.., last] = log.starts()[..]
            && last == log.end()
        {
            // It has no entries.
            let _ = disk.volume().remove_file(&segment::path(dir, last));
        }
        let mut truncations = shared.truncations.lock();
        *truncations += 1;
        *shared.catalog.write() = Catalog { sealed: Vec::new(), open, shape: base.shape.clone() };
        shared.handles.lock().clear();
        shared.damage.lock().clear();
        (self.file, self.last_sealed, self.last_page) = Default::default();
        Ok(())
    }

    /// Returns how full the open segment is, in bytes; one that is full of entries counts as full.
    fn check_order(&self, entries: &[Entry]) -> Result<u64> {
        let catalog = self.shared.catalog.read();
        let (mut end, mut term) = (catalog.open.end(), catalog.shape.last().term);
        for entry in entries {
            end = segment::advance(end, entry)
                .filter(|_| entry.id.term >= term)
                .ok_or(Error::OutOfOrder { entry: entry.id, end })?;
            term = entry.id.term;
        }
        Ok(match catalog.open.table.records() {
            0 => 0,
            SEGMENT_ENTRIES_MAX.. => u64::MAX,
            _ => catalog.open.table.end(),
        })
    }

    /// The footer is durable before the next segment exists, so only the last segment is unsealed.
    /// After a crash between the two, the footer is cut. The next segment's draft comes before both,
    /// and tells that from the loss of a segment.
    fn seal(&mut self) -> Result<()> {
        let mut file = self.take_file()?;
        let Shared { dir, disk, catalog, .. } = &*self.shared;
        let (footer, offset, after) = {
            let catalog = catalog.read();
            let table = &catalog.open.table;
            (format::encode_footer(table, &catalog.shape), table.end(), catalog.open.end())
        };
        let (draft, path) = (segment::draft_path(dir, after), segment::path(dir, after));
        // A rename that was said to fail may have left one with no entries.
        let found = disk.volume().stat(&path)?;
        if found.is_some_and(|it| it.kind == Kind::File && it.bytes > SEGMENT_MAGIC.len() as u64)
            && !planted("late-volume-is-overwritten")
        {
            let cause = format!("{} is in the way, and this log did not make it", path.display());
            return Err(Fault::Foreign.error(cause).into());
        }
        let next = disk.create(&draft, Priority::Log)?;
        next.write_all_at(SEGMENT_MAGIC, 0)?;
        next.sync()?;
        disk.sync_dir(dir)?;
        self.extend(&mut file, &footer, offset)?;
        disk.volume().rename(&draft, &path)?;
        self.dropped.push(after);
        disk.sync_dir(dir)?;
        let next = Segment { after, file: disk.open(&path)?, table: Table::default() };
        self.file = Some(disk.open_for_write(&path, Priority::Log)?);
        self.dropped.pop();

        let mut catalog = catalog.write();
        let sealed = std::mem::replace(&mut catalog.open, next);
        catalog.sealed.push(sealed.after);
        self.last_page.extend(0, SEGMENT_MAGIC);
        self.last_sealed = Some((sealed.after, sealed.table));
        Ok(())
    }

    /// The open segment's file, holding just what the catalog says. The caller puts it back if its
    /// own writes succeed.
    fn take_file(&mut self) -> Result<WriteFile> {
        if let Some(file) = self.file.take() {
            return Ok(file);
        }
        let Shared { dir, disk, catalog, .. } = &*self.shared;
        let volume = disk.volume();
        // Newest first, so that a crash on the way leaves no gap. Each becomes a draft again, or the footer
        // before it would then look like the sign of a lost segment.
        while let Some(&after) = self.dropped.last() {
            if volume.stat_link(&segment::path(dir, after))?.is_some() {
                volume.rename(&segment::path(dir, after), &segment::draft_path(dir, after))?;
            }
            disk.sync_dir(dir)?;
            self.dropped.pop();
        }
        let (after, table_end) = {
            let catalog = catalog.read();
            (catalog.open.after, catalog.open.table.end())
        };
        let mut file = disk.open_for_write(segment::path(dir, after), Priority::Log)?;
        if table_end == SEGMENT_MAGIC.len() as u64 {
            file.write_all_at(SEGMENT_MAGIC, 0)?;
        }
        file.set_len(table_end)?;
        file.sync()?;
        let is_draft = |name: &&OsString| {
            name.as_encoded_bytes().ends_with(b".log.tmp")
                && !planted("stale-draft-hides-a-lost-write")
        };
        for draft in volume.list(dir)?.iter().filter(is_draft) {
            // One that cannot be removed is not one that a seal made.
            let _ = volume.remove_file(&dir.join(draft));
        }
        disk.sync_dir(dir)?;
        Ok(file)
    }

    /// Durably adds `bytes` to a `file` that ends at `end`. If that fails they are cut at once, since there may
    /// be no next call, and the next run could not read what the device never took.
    fn extend(&self, file: &mut WriteFile, bytes: &[u8], end: u64) -> Result<()> {
        let again = |error: std::io::Error| match Fault::of(&error) {
            Some(Fault::Unreadable) => self.last_page.rewrite_with(file, bytes, end).ok_or(error),
            _ => Err(error),
        };
        let written = file.write_all_at(bytes, end).or_else(again).and_then(|()| file.sync());
        let is_unreadable =
            written.as_ref().is_err_and(|it| Fault::of(it) == Some(Fault::Unreadable));
        self.shared.is_end_bad.store(is_unreadable && !self.last_page.is_known(end), Relaxed);
        if written.is_err() && !planted("failed-sync-is-taken-over") {
            let _ = file.set_len(end);
        }
        Ok(written?)
    }
}
