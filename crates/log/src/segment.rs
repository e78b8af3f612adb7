//! One segment's file: its name, its footer, and a walk through it that needs no table.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use forewarn_consensus::LogShape;
use forewarn_disk::{Disk, Priority, ReadFile};
use forewarn_types::wire::DecodeError;
use forewarn_types::{Entry, LogId, Payload, Position};

use crate::format::{self, HEADER_BYTES, Header, SEGMENT_MAGIC, TRAILER_BYTES, Table};
use crate::{BadSectors, Error, Result};

/// What a walk reads at once.
const WINDOW_BYTES: u64 = 4 << 20;

pub struct Segment {
    /// Where the log stood before this segment's first entry.
    pub after: Position,
    pub file: ReadFile,
    pub table: Table,
}

/// Where an entry is in a file.
#[derive(Clone, Copy)]
pub struct Record {
    pub id: LogId,
    pub offset: u64,
    pub bytes: usize,
    /// It comes after a lost header, so it may be no more than bytes inside a block.
    pub in_doubt: bool,
}

impl Record {
    pub fn end(&self) -> u64 {
        self.offset + self.bytes as u64
    }
}

/// Named for its first entry and the first block that it could hold.
pub fn path(dir: &Path, after: Position) -> PathBuf {
    dir.join(format!("{:016}-{:016}.log", after.index + 1, after.block + 1))
}

pub fn parse_name(name: &str) -> Option<Position> {
    let (index, block) = name.strip_suffix(".log")?.split_once('-')?;
    let before = |first: &str| first.parse::<u64>().ok()?.checked_sub(1);
    Some(Position { index: before(index)?, block: before(block)? })
}

/// What a segment is called from the start of its predecessor's seal until the end, and from its
/// removal until that seal has been undone.
pub fn draft_path(dir: &Path, after: Position) -> PathBuf {
    path(dir, after).with_added_extension("tmp")
}

/// The `after` of each segment in `dir`, ascending. The first is listed even if its file is gone.
pub fn list(disk: &Disk, dir: &Path) -> Result<Vec<Position>> {
    let names = disk.volume().list(dir).map_err(|error| match error.kind() {
        ErrorKind::NotFound => Error::Missing(dir.into()),
        _ => error.into(),
    })?;
    let mut segments = Vec::from_iter(names.iter().filter_map(|it| parse_name(it.to_str()?)));
    if segments.is_empty() {
        return Err(Error::Missing(dir.into()));
    }
    segments.push(Position::default());
    segments.sort_unstable();
    segments.dedup();
    Ok(segments)
}

/// `position`, moved past `entry`; `None` if that does not come next.
pub fn advance(position: Position, entry: &Entry) -> Option<Position> {
    let block = match entry.payload {
        Payload::Block { number, .. } if number == position.block + 1 => number,
        Payload::Withdraw { kept } if kept <= position.block => kept,
        Payload::Block { .. } | Payload::Withdraw { .. } => return None,
        _ => position.block,
    };
    (entry.id.index == position.index + 1).then_some(Position { index: entry.id.index, block })
}

pub fn damaged(path: &Path, index: u64, cause: &'static str) -> Error {
    Error::Damaged { path: path.into(), index, cause }
}

pub fn open_file(disk: &Disk, dir: &Path, after: Position) -> Result<ReadFile> {
    let path = path(dir, after);
    disk.open(&path).map_err(|error| match error.kind() {
        ErrorKind::NotFound => damaged(&path, after.index + 1, "the file is missing"),
        _ => error.into(),
    })
}

impl Segment {
    /// Opens the sealed segment that spans `after` to `end`. Also gives the log's shape at `end`.
    pub fn open_sealed(
        disk: &Disk,
        dir: &Path,
        (after, end): (Position, Position),
        priority: Priority,
    ) -> Result<(Self, LogShape)> {
        let file = open_file(disk, dir, after)?;
        let bad = || damaged(file.path(), after.index + 1, "the segment's footer is unsound");
        let (table, shape) = Self::read_footer(disk, &file, priority)?.ok_or_else(bad)?;
        let segment = Self { after, file: file.clone(), table };
        let fits = shape.last_index == end.index && segment.end() == end;
        if fits { Ok((segment, shape)) } else { Err(bad()) }
    }

    /// `None` if it is unsound.
    pub fn read_footer(
        disk: &Disk,
        file: &ReadFile,
        priority: Priority,
    ) -> Result<Option<(Table, LogShape)>> {
        let size = file.size()?;
        let last = |bytes: u64| {
            let read = |start| disk.read_blocking(file, start, bytes as usize, priority);
            size.checked_sub(bytes).map(read).transpose()
        };
        let Some(trailer) = last(TRAILER_BYTES as u64)? else { return Ok(None) };
        let Some(footer) = last(format::footer_bytes(&trailer))? else { return Ok(None) };
        let start = size - footer.len() as u64;
        match format::decode_footer(&footer) {
            Err(DecodeError::TOO_NEW) => Err(Error::TooNew(file.path().into())),
            decoded => Ok(decoded.ok().filter(|(table, _)| table.end() == start)),
        }
    }

    pub fn end(&self) -> Position {
        Position {
            index: self.after.index + self.table.records() as u64,
            block: self.table.last_block(self.after.block),
        }
    }
}

/// Reads a segment's records in order, trusting only their checksums.
pub struct Walk<'a> {
    disk: &'a Disk,
    priority: Priority,
    /// What has been walked so far.
    pub segment: Segment,
    /// The least term that the next entry may have.
    pub term: u64,
    pub size: u64,
    /// If set, they read as zeros, and are noted here.
    pub bad_sectors: Option<BadSectors>,
    window: Bytes,
    window_start: u64,
    /// 0 once a read has failed.
    window_bytes: u64,
}

impl<'a> Walk<'a> {
    pub fn new(disk: &'a Disk, dir: &Path, after: Position, priority: Priority) -> Result<Self> {
        Self::over(disk, open_file(disk, dir, after)?, after, priority)
    }

    pub fn over(
        disk: &'a Disk,
        file: ReadFile,
        after: Position,
        priority: Priority,
    ) -> Result<Self> {
        let size = file.size()?;
        let segment = Segment { after, file, table: Table::default() };
        let (window, window_bytes) = (Bytes::new(), WINDOW_BYTES);
        let (term, bad_sectors, window_start) = (0, None, 0);
        Ok(Self {
            disk,
            priority,
            segment,
            term,
            size,
            bad_sectors,
            window,
            window_start,
            window_bytes,
        })
    }

    pub fn has_magic(&mut self) -> Result<bool> {
        Ok(self.bytes(0, SEGMENT_MAGIC.len())?.is_some_and(|magic| magic == SEGMENT_MAGIC[..]))
    }

    /// Fails if another version wrote the file. One whose records are sound by this version's rules
    /// has only a damaged magic.
    pub fn check_version(&mut self) -> Result<()> {
        let (known, name) = SEGMENT_MAGIC.split_last().expect("not empty");
        match self.bytes(0, SEGMENT_MAGIC.len())?.as_ref().and_then(|magic| magic.split_last()) {
            Some((&version, found))
                if found == name
                    && version != *known
                    && self.has_more()
                    && self.sound_records()?.is_empty() =>
            {
                Err(Error::Version { path: self.segment.file.path().into(), version })
            }
            _ => Ok(()),
        }
    }

    /// Fails if a record from here on holds a kind of entry that only a later version knows. It looks no
    /// further than the headers lead, since a client can shape a block's bytes like such a record.
    pub fn check_kinds(&mut self) -> Result<()> {
        let mut offset = self.segment.table.end();
        while let Some((record, _)) = self.framed(offset)? {
            if format::is_too_new(&record, offset) {
                return Err(Error::TooNew(self.segment.file.path().into()));
            }
            offset += record.len() as u64;
        }
        Ok(())
    }

    /// False if the segment, of which nothing has been walked yet, may have followed another entry
    /// than one of `term`. `None` if it begins a later term, and an earlier release wrote it.
    pub fn follows(&mut self, term: u64) -> Result<Option<bool>> {
        Ok(match self.record(self.segment.table.end())? {
            Some((Entry { id, .. }, _)) if id.term == term => Some(true),
            Some((Entry { id, .. }, header)) => header.link.follows(term, id),
            None => Some(self.sound_records()?.first().is_none_or(|it| it.id.term <= term)),
        })
    }

    pub fn has_more(&self) -> bool {
        self.size > self.segment.table.end()
    }

    /// Whether the rest of the file is the start of the footer that would seal it here, or all of that.
    pub fn ends_in_part_of_footer(&mut self, shape: &LogShape) -> Result<bool> {
        let (table, start) = (&self.segment.table, self.segment.table.end());
        let (footer, length) = (format::encode_footer(table, shape), (self.size - start) as usize);
        Ok(length <= footer.len()
            && self.bytes(start, length)?.is_some_and(|it| footer.starts_with(&it)))
    }

    /// How many records the file holds from `offset` on, sound or not. `None` if a header is lost, so
    /// that there may be any number. One that the file's end cuts short was never durable, and does not
    /// count, but only a `readable_mark` would have shown that the file lost its end later.
    pub fn count_from(&mut self, mut offset: u64, readable_mark: bool) -> Result<Option<u64>> {
        let mut count = 0;
        while let Some(header) = self.bytes(offset, HEADER_BYTES)? {
            let Some(header) = Header::parse(&header, offset) else { return Ok(None) };
            let end = offset + (HEADER_BYTES + header.body_bytes) as u64;
            if end > self.size {
                break;
            }
            (offset, count) = (end, count + 1);
        }
        Ok((offset == self.size || offset < self.size && readable_mark).then_some(count))
    }

    /// Every sound record from here on, whatever lies between them.
    pub fn sound_records(&mut self) -> Result<Vec<Record>> {
        let (mut records, mut offset) = (Vec::<Record>::new(), self.segment.table.end());
        // Clients choose a block's bytes, and could shape some like a record. So a body is searched
        // only if its header is lost, and what is found there yields to the records around it.
        let (mut in_doubt, mut lost_index) = (false, self.segment.end().index + 1);
        while offset < self.size {
            let header = self.bytes(offset, HEADER_BYTES)?;
            let length = header.and_then(|bytes| Header::parse(&bytes, offset));
            let length = length.map(|header| HEADER_BYTES + header.body_bytes);
            match (length, self.record(offset)?) {
                (Some(bytes), Some((Entry { id, .. }, _))) => {
                    let precedes = |it: &Record| it.id.index < id.index && it.id.term <= id.term;
                    if !in_doubt || id.index > lost_index {
                        while records.pop_if(|last| last.in_doubt && !precedes(last)).is_some() {}
                        if records.last().is_none_or(precedes) {
                            records.push(Record { id, offset, bytes, in_doubt });
                        }
                    }
                    offset += bytes as u64;
                }
                (Some(bytes), None) if !in_doubt => offset += bytes as u64,
                _ => (offset, in_doubt) = (offset + 1, true),
            }
            lost_index += u64::from(!in_doubt);
        }
        Ok(records)
    }

    /// Steps over the next entry, unless the bytes there are anything else.
    pub fn step(&mut self) -> Result<Option<Entry>> {
        let record = self.record(self.segment.table.end())?;
        let next = record.filter(|(entry, _)| {
            entry.id.term >= self.term && advance(self.segment.end(), entry).is_some()
        });
        Ok(next.map(|(entry, header)| {
            self.term = entry.id.term;
            self.segment.table.push(&entry, HEADER_BYTES + header.body_bytes);
            entry
        }))
    }

    /// Whether the walk stopped at an entry that had been durable. One write's records can reach
    /// the disk in any order, so only a record of a later write proves it.
    pub fn stopped_at_damage(&mut self) -> Result<bool> {
        let stopped_at = self.segment.end().index + 1;
        let mut offset = self.segment.table.end();
        while offset < self.size {
            offset += match self.record(offset)? {
                Some((entry, header))
                    if entry.id.index > stopped_at + u64::from(header.link.place) =>
                {
                    return Ok(true);
                }
                Some((_, header)) => (HEADER_BYTES + header.body_bytes) as u64,
                None => 1,
            };
        }
        Ok(false)
    }

    pub fn record(&mut self, offset: u64) -> Result<Option<(Entry, Header)>> {
        let parse = |(record, header)| Some((format::parse_record(&record, offset)?, header));
        Ok(self.framed(offset)?.and_then(parse))
    }

    /// The record at `offset`, if its header is sound and the file has all of it.
    fn framed(&mut self, offset: u64) -> Result<Option<(Bytes, Header)>> {
        let header = self.bytes(offset, HEADER_BYTES)?;
        let Some(header) = header.and_then(|bytes| Header::parse(&bytes, offset)) else {
            return Ok(None);
        };
        Ok(self.bytes(offset, HEADER_BYTES + header.body_bytes)?.zip(Some(header)))
    }

    /// `None` past the end of the file.
    fn bytes(&mut self, offset: u64, length: usize) -> Result<Option<Bytes>> {
        let end = offset + length as u64;
        if end > self.size {
            return Ok(None);
        }
        if offset < self.window_start || end > self.window_start + self.window.len() as u64 {
            let wanted = (self.window_bytes.min(self.size - offset) as usize).max(length);
            let file = &self.segment.file;
            let mut read = |length| match &mut self.bad_sectors {
                Some(bad_sectors) => bad_sectors.read_around(self.disk, file, offset, length),
                None => Ok(self.disk.read_blocking(file, offset, length, self.priority)?),
            };
            // A bad sector further on need not stop the walk here.
            let window = read(wanted).inspect_err(|_| self.window_bytes = 0);
            self.window = window.or_else(|_| read(length))?.into();
            self.window_start = offset;
        }
        let start = (offset - self.window_start) as usize;
        Ok(Some(self.window.slice(start..start + length)))
    }
}
