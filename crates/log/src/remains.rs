//! Segments that were found damaged at a start. They stay until the log is as good again, because
//! their sound records may be the last copies, and because they show how far the log reached.
//!
//! ```text
//! log/remains/TERM-INDEX-N/*.log   the segments that followed that entry; N tells repeats apart
//! log/remains/0-INDEX-unread-N/    a segment with bad sectors; see `unread.rs`
//! log/given-up-N/                  remains, and their commit mark, that an operator gave up
//! ```

mod traces;
mod unread;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use forewarn_consensus::{Claim, Force, LogShape, Piece};
use forewarn_disk::{Priority, ReadFile};
use forewarn_types::{Entry, LogId, Position, planted};

pub use self::unread::BadSectors;
use crate::catalog::{Catalog, Shared};
use crate::format::{self, SEGMENT_MAGIC};
use crate::segment::{self, Record, Walk};
use crate::{Disk, Error, Log, LogReader, Result, mark};

pub const REMAINS_DIR: &str = "remains";

/// A log, with whatever can still be read of its damaged segments.
#[derive(Clone)]
pub struct Remains {
    log: LogReader,
    ends: Vec<End>,
    /// Counts the calls of [`Self::read_again`].
    turn: usize,
}

/// The segments that one start set aside.
#[derive(Clone)]
struct End {
    /// The entry before them.
    after: LogId,
    /// Each with the index before its first.
    segments: Vec<(u64, ReadFile, Vec<Record>)>,
    /// The index of their last record, sound or not. `None` if damage hides it.
    reach: Option<u64>,
    unread: Option<(ReadFile, BadSectors)>,
}

/// Moves the segment `first` of the log `shape`, and those `beyond` it, out of the log.
pub fn set_aside(
    dir: &Path,
    disk: &Disk,
    shape: &LogShape,
    first: Position,
    beyond: &[Position],
) -> Result<()> {
    let LogId { term, index } = shape.id_at(first.index);
    // An attempt that failed, as on a full disk, left a folder that serves again.
    let volume = disk.volume();
    let ids_in = |folder: &Path| -> io::Result<Vec<_>> {
        let stat = |&after| volume.stat_link(&segment::path(folder, after));
        [&first].into_iter().chain(beyond).map(|it| Ok(stat(it)?.map(|it| it.id))).collect()
    };
    let own = ids_in(dir)?;
    let kept = numbered(&dir.join(REMAINS_DIR), &format!("{term}-{index}"), |folder| {
        let held = ids_in(folder)?;
        let agrees = held.iter().zip(&own).all(|(held, own)| held.is_none() || held == own);
        Ok(!volume.exists(folder)? || held[0].is_some() && agrees)
    })?;
    volume.create_dir_all(&kept)?;
    for (&after, held) in [&first].into_iter().chain(beyond).zip(ids_in(&kept)?) {
        if held.is_none() {
            volume.hard_link(&segment::path(dir, after), &segment::path(&kept, after))?;
        }
    }
    for folder in [&kept, &dir.join(REMAINS_DIR), dir] {
        disk.sync_dir(folder)?;
    }
    // Oldest first, so that after a crash the next start finds a gap, and does the rest. Without those that
    // followed it, an old copy would pass for the log's end, and damage for a torn write.
    disk.replace(segment::path(dir, first), SEGMENT_MAGIC)?;
    for &after in beyond {
        volume.remove_file(&segment::path(dir, after))?;
        disk.sync_dir(dir)?;
    }
    Ok(())
}

/// Whether the log in `dir`, which now ends with `last`, may have held entries that neither its
/// remains nor its commit mark name.
pub fn may_hide_entries(dir: &Path, disk: &Disk, last: LogId) -> Result<bool> {
    if planted("damage-hides-a-lost-write") {
        return Ok(false);
    }
    let (ends, mark) = (End::all(dir, disk)?, mark::read(disk, dir).unwrap_or_default());
    let hides = |end: &End| end.reach.is_none_or(|it| it > end.last().index.max(mark.index));
    // What cut the log short of its mark may have taken more.
    let shows_mark = |end: &End| end.last() >= mark || end.reach == Some(mark.index);
    Ok(ends.iter().any(hides) || last < mark && !ends.iter().any(shows_mark))
}

impl LogReader {
    /// For a log whose blocks show that its last segment does not follow the one before. If that can
    /// be for an old copy of either, both become remains, and the log must be opened again.
    pub fn set_aside_if_stale(self) -> Result<bool> {
        let Shared { dir, disk, catalog, .. } = &*self.shared;
        let Catalog { sealed, open, shape } = &*catalog.read();
        let Some(&first) = sealed.last() else { return Ok(false) };
        let mut walk = Walk::new(disk, dir, open.after, Priority::Needed)?;
        if walk.follows(shape.id_at(open.after.index).term)?.is_some() {
            return Ok(false);
        }
        set_aside(dir, disk, shape, first, &[open.after]).map(|()| true)
    }
}

impl Remains {
    pub fn open(log: &LogReader) -> Result<Self> {
        Ok(Self { ends: End::all(&log.shared.dir, &log.shared.disk)?, ..Self::none(log) })
    }

    /// For a log that has met their claim.
    pub fn none(log: &LogReader) -> Self {
        Self { log: log.clone(), ends: Vec::new(), turn: 0 }
    }

    pub fn claim(&self) -> Claim {
        Claim {
            last: self.ends.iter().flat_map(End::ids).max().unwrap_or_default(),
            committed: self.log.commit_mark().unwrap_or_default(),
        }
    }

    /// The log as it is, and as it was before each cut.
    pub fn pieces(&self) -> Vec<Piece> {
        let shape = self.log.shape();
        let before_cuts = self.ends.iter().flat_map(|end| end.pieces(&shape));
        [Piece::of(&shape)].into_iter().chain(before_cuts).collect()
    }

    /// The best entry that is known to continue the log as it was. The claim may lie beyond it.
    pub fn unbroken_end(&self) -> LogId {
        let shape = self.log.shape();
        let ends = self.ends.iter().filter(|end| !end.is_kept_unread());
        ends.map(|end| end.pieces(&shape)[0].last()).max().unwrap_or_default()
    }

    /// The entry `first` and some that follow it in its term, up to about `bytes_max`. None if there
    /// is no sound copy here.
    ///
    /// A record in doubt is given only once the log has been rebuilt up to it. The lengths of the
    /// entries before it then show where the true one starts.
    pub fn entries(&self, first: LogId, bytes_max: usize) -> Result<Vec<Entry>> {
        let continues = |index: u64, id: LogId| id == LogId { term: first.term, index };
        for (after, file, records) in self.ends.iter().flat_map(|end| &end.segments) {
            let rest = &records[records.partition_point(|record| record.id < first)..];
            let Some(start) = rest.first().filter(|record| record.id == first) else { continue };
            let mut next_offset = start.offset;
            if start.in_doubt {
                let Some(bytes) = self.log.record_bytes(*after, first.index - 1)? else { continue };
                next_offset = SEGMENT_MAGIC.len() as u64 + bytes;
            }
            let run = (first.index..).zip(rest).take_while(|(index, record)| {
                continues(*index, record.id) && record.offset - start.offset <= bytes_max as u64
            });
            let adjoins = |it: &&Record| it.offset == std::mem::replace(&mut next_offset, it.end());
            let run = Vec::from_iter(run.map(|(_, record)| record).take_while(adjoins));
            if run.is_empty() {
                continue;
            }
            let length = run.iter().map(|record| record.bytes).sum();
            let mut read = read(&self.log.shared.disk, file, start.offset, length)?;
            let parse = |it: &Record| format::parse_record(&read.split_to(it.bytes), it.offset);
            let entries = Vec::from_iter(run.into_iter().map_while(parse));
            if !entries.is_empty() {
                return Ok(entries);
            }
        }
        if first.index <= self.log.base().index {
            return Ok(Vec::new());
        }
        let found = (first.index..).zip(self.log.entries(first.index, bytes_max)?);
        Ok(found.take_while(|(index, it)| continues(*index, it.id)).map(|(_, it)| it).collect())
    }

    pub fn is_claim_met(&self) -> bool {
        self.claim().is_met(&self.log.shape())
    }

    /// Deletes them, unless a forced start may have done without a file that could not be read, or the log
    /// has got past them by a new base. It must meet their claim.
    pub fn discard(&mut self) -> Result<()> {
        assert!(self.is_claim_met(), "the remains may hold the last copies");
        let term = self.ends.iter().map(|end| end.last().term).max().unwrap_or(0);
        let was_forced = Force::came_between(term, self.log.shape().last().term);
        let base = self.log.base().index;
        let is_skipped = self.ends.iter().flat_map(End::ids).any(|id| id.index <= base);
        if is_skipped || was_forced && self.ends.iter().any(End::is_kept_unread) {
            let kept = self.move_aside(&[REMAINS_DIR])?;
            tracing::warn!("the log's old end stays in {}", kept.display());
        }
        self.ends.clear();
        // All at once, since a part of them would look like a log that has lost its end.
        let Shared { dir, disk, .. } = &*self.log.shared;
        let (volume, folder) = (disk.volume(), dir.join(REMAINS_DIR));
        let discarded = folder.with_added_extension("tmp");
        if volume.exists(&folder)? {
            volume.remove_dir_all(&discarded)?;
            volume.rename(&folder, &discarded)?;
            disk.sync_dir(dir)?;
        }
        Ok(volume.remove_dir_all(&discarded)?)
    }

    /// Drops their claim, and returns the folder that they are kept in from now on. The commit mark
    /// goes back to the log's entry `committed`, so that what is left cannot be replaced in silence.
    pub fn give_up(&mut self, committed: u64) -> Result<PathBuf> {
        let kept = self.move_aside(&[REMAINS_DIR, mark::MARK_FILE])?;
        self.ends.clear();
        if committed > 0 {
            self.log.set_commit_mark(committed)?;
            self.log.sync_commit_mark()?;
        }
        self.log.shared.disk.sync_dir(&self.log.shared.dir)?;
        Ok(kept)
    }

    fn move_aside(&self, names: &[&str]) -> Result<PathBuf> {
        let (dir, volume) = (&self.log.shared.dir, self.log.shared.disk.volume());
        let kept = numbered(dir, "given-up", |path| Ok(!volume.exists(path)?))?;
        volume.create_dir(&kept)?;
        for name in names {
            if volume.exists(&dir.join(name))? {
                volume.rename(&dir.join(name), &kept.join(name))?;
            }
        }
        Ok(kept)
    }
}

impl End {
    fn all(dir: &Path, disk: &Disk) -> Result<Vec<Self>> {
        Self::all_with(dir, disk, Log::is_kept_unread)
    }

    /// The same, with zeros for the bad sectors of each file that `is_read_around`.
    fn all_with(dir: &Path, disk: &Disk, is_read_around: fn(&Path) -> bool) -> Result<Vec<Self>> {
        let folders = match disk.volume().list(&dir.join(REMAINS_DIR)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            names => names?.iter().map(|name| dir.join(REMAINS_DIR).join(name)).collect(),
        };
        folders
            .iter()
            .filter_map(|folder| Self::open(dir, disk, folder, is_read_around).transpose())
            .collect()
    }

    /// `None` for a folder of anything else, or one that a crash left empty.
    fn open(
        dir: &Path,
        disk: &Disk,
        folder: &Path,
        is_read_around: fn(&Path) -> bool,
    ) -> Result<Option<Self>> {
        let name = folder.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        let mut numbers = name.split('-').map(|number| number.parse().ok());
        let (Some(Some(term)), Some(Some(index))) = (numbers.next(), numbers.next()) else {
            return Ok(None);
        };
        let files = match segment::list(disk, folder) {
            Err(Error::Missing(_)) => return Ok(None),
            files => files?,
        };
        let (mut segments, mut reach, mut unread) = (Vec::new(), None, None);
        for after in files.into_iter().filter(|after| after.index >= index) {
            reach = None;
            let mut walk = match Walk::new(disk, folder, after, Priority::Needed) {
                // A link to a lost archive.
                Err(Error::Damaged { .. }) => continue,
                walk => walk?,
            };
            walk.bad_sectors = is_read_around(walk.segment.file.path()).then(BadSectors::default);
            let records = walk.sound_records()?;
            let last = records.last();
            let first = (SEGMENT_MAGIC.len() as u64, after.index);
            let (offset, before) = last.map_or(first, |it| (it.end(), it.id.index));
            reach =
                walk.count_from(offset, mark::is_readable(disk, dir))?.map(|count| before + count);
            let bad_sectors = walk.bad_sectors.filter(|it| !it.is_empty());
            unread = bad_sectors.map(|it| (walk.segment.file.clone(), it));
            segments.push((after.index, walk.segment.file, records));
        }
        Ok(Some(Self { after: LogId { term, index }, segments, reach, unread }))
    }

    /// A piece says that its entries were in one log, and peers repair theirs by that. But a file may
    /// be an old copy, which ends in entries that never committed. So the next file goes on the
    /// same piece only if it goes on in the same term. The first piece begins with the `log`.
    fn pieces(&self, log: &LogShape) -> Vec<Piece> {
        let mut start = log.clone();
        start.truncate_after(if log.contains(self.after) { self.after.index } else { 0 });
        let (mut pieces, mut piece) = (Vec::new(), Piece::of(&start));
        for (after, _, records) in &self.segments {
            let (last, Some(first)) = (piece.last(), records.first().map(|it| it.id)) else {
                continue;
            };
            // The segment before the first has a sound footer, and the first is known to follow it.
            let may_start_term = *after == self.after.index || planted("stale-segment-is-spliced");
            if first <= last || first.term > last.term && !may_start_term {
                pieces.push(std::mem::take(&mut piece));
            }
            records.iter().for_each(|record| piece.push(record.id));
        }
        pieces.push(piece);
        pieces
    }

    fn is_kept_unread(&self) -> bool {
        self.segments.iter().any(|(_, file, _)| Log::is_kept_unread(file.path()))
    }

    fn last(&self) -> LogId {
        self.ids().max().unwrap_or(self.after)
    }

    fn ids(&self) -> impl Iterator<Item = LogId> {
        self.segments.iter().flat_map(|(.., records)| records).map(|record| record.id)
    }
}

fn read(disk: &Disk, file: &ReadFile, offset: u64, length: usize) -> Result<Bytes> {
    Ok(Bytes::from(match Log::is_kept_unread(file.path()) {
        true => BadSectors::default().read_around(disk, file, offset, length)?,
        false => disk.read_blocking(file, offset, length, Priority::Needed)?,
    }))
}

fn numbered(
    dir: &Path,
    stem: &str,
    fits: impl Fn(&Path) -> io::Result<bool>,
) -> io::Result<PathBuf> {
    let mut paths = (1u64..).map(|n| dir.join(format!("{stem}-{n}")));
    paths.find_map(|path| fits(&path).map(|it| it.then_some(path)).transpose()).expect("endless")
}
