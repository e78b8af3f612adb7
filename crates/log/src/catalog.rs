//! What the writer and its readers share: which segments there are, and what the open one holds.

mod far;
mod sealed;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use forewarn_consensus::LogShape;
use forewarn_disk::{Disk, Priority};
use forewarn_types::{Entry, Position, planted};
use parking_lot::{Mutex, RwLock};

pub use self::far::Far;
use self::sealed::Sealed;
use crate::base::Base;
use crate::format::Table;
use crate::segment::{self, Segment, Walk, damaged};
use crate::{Error, Result, mark};

/// Damaged segments remembered for repair. Older ones are found again by a later read.
const DAMAGE_MAX: usize = 64;
/// A walk's records are judged in runs of about this size.
const RUN_BYTES: u64 = 1 << 20;

type Judge = Arc<dyn Fn(&[Entry]) -> io::Result<bool> + Send + Sync>;

pub struct Shared {
    pub dir: PathBuf,
    pub disk: Disk,
    pub catalog: RwLock<Catalog>,
    /// Most recently used first.
    pub handles: Mutex<VecDeque<Arc<Sealed>>>,
    /// Held while a segment without a footer is walked for its table.
    walking: Mutex<()>,
    /// Counts truncations, and is held during one. Whoever else changes a segment's file holds it
    /// too and checks the count, or it could write an old entry over the one that replaced it.
    pub truncations: Mutex<u64>,
    /// Held while the base moves.
    pub moving_base: Mutex<()>,
    /// The first index of each segment in which a read met damage.
    pub damage: Mutex<BTreeSet<u64>>,
    /// The `after` of a sealed segment that the writer could not cut, and as much of its table as a repair
    /// has found since. No repair can finish there, if no peer has the entries that are to go.
    pub cutting: Mutex<Option<(Position, Table)>>,
    /// See [`crate::LogReader::next_to_rebuild`].
    pub wants_seal: AtomicBool,
    /// See [`crate::LogReader::ends_in_a_bad_sector`].
    pub is_end_bad: AtomicBool,
    /// Whether the commit mark's name is known to be durable.
    pub has_named_mark: AtomicBool,
    /// See [`crate::LogReader::judge_by`].
    pub judge: RwLock<Option<Judge>>,
    pub far: Arc<Far>,
}

/// Holds durable entries only.
pub struct Catalog {
    /// The `after` of each sealed segment, ascending.
    pub sealed: Vec<Position>,
    pub open: Segment,
    pub shape: LogShape,
}

/// A log as it was found.
pub struct Found {
    /// Past the last entry are bytes that could have been a whole record. Past `damage`, that is
    /// for the remains to say.
    pub is_garbled: bool,
    /// Reaches as far as the log is sound.
    pub catalog: Catalog,
    /// Why the log ends there, unless at its end or at a torn write.
    pub damage: Option<Error>,
    /// The segments past the damage.
    pub beyond: Vec<Position>,
}

impl Shared {
    pub fn new(dir: &Path, disk: Disk, catalog: Catalog) -> Arc<Self> {
        Arc::new(Self {
            dir: dir.into(),
            disk,
            catalog: RwLock::new(catalog),
            handles: Mutex::default(),
            walking: Mutex::default(),
            truncations: Mutex::default(),
            moving_base: Mutex::default(),
            damage: Mutex::default(),
            cutting: Mutex::default(),
            wants_seal: false.into(),
            is_end_bad: false.into(),
            has_named_mark: false.into(),
            judge: RwLock::default(),
            far: Arc::default(),
        })
    }

    /// Has the segment that starts at `after` repaired.
    pub fn note_damage(&self, after: Position, error: &Error) {
        let mut damage = self.damage.lock();
        // A trim may have overtaken the read.
        if after.index >= self.catalog.read().base().index && damage.insert(after.index + 1) {
            tracing::error!("{error}");
        }
        if damage.len() > DAMAGE_MAX {
            damage.pop_first();
        }
    }

    /// The same, if `result` is damage, or a read that the device failed.
    pub fn noting_damage<T>(&self, after: Position, result: Result<T>) -> Result<T> {
        if let Err(error) = &result
            && error.needs_repair()
        {
            self.note_damage(after, error);
        }
        result
    }

    /// Drops what is known of the file of the segment that starts at `after`.
    pub fn forget(&self, after: Position) {
        self.handles.lock().retain(|segment| segment.span.0 != after);
    }

    /// Steps over some records up to index `last`, while they are sound and have this log's terms.
    pub fn own_run(&self, walk: &mut Walk, last: u64) -> Result<Vec<Entry>> {
        let (mut run, end) = (Vec::new(), walk.segment.table.end() + RUN_BYTES);
        while walk.segment.end().index < last && walk.segment.table.end() < end {
            walk.term = 0;
            let Some(entry) = walk.step()? else { break };
            if !self.catalog.read().shape.contains(entry.id)
                && !planted("repair-keeps-foreign-records")
            {
                walk.segment.table.truncate(walk.segment.table.records() - 1);
                break;
            }
            run.push(entry);
        }
        Ok(run)
    }

    pub fn without_withdrawn(&self, mut entries: Vec<Entry>) -> Vec<Entry> {
        let shape = &self.catalog.read().shape;
        let withdrawn = entries.iter_mut().filter(|entry| shape.has_withdrawn(entry));
        withdrawn.for_each(|entry| entry.payload = forewarn_types::Payload::NoOp);
        entries
    }

    /// False if the judge finds another chain's block among these consecutive entries.
    pub fn is_of_chain(&self, entries: &[Entry]) -> Result<bool> {
        let judge = self.judge.read().clone();
        Ok(judge.map_or(Ok(true), |judge| judge(&self.without_withdrawn(entries.to_vec())))?)
    }
}

impl Catalog {
    /// Where the log stood before the first entry that it holds.
    pub fn base(&self) -> Position {
        self.sealed.first().copied().unwrap_or(self.open.after)
    }

    /// The bounds of the last sealed segment whose `after` is `reached`; `None` if the open
    /// segment's is. The base must be.
    pub fn sealed_span(&self, reached: impl Fn(&Position) -> bool) -> Option<(Position, Position)> {
        if reached(&self.open.after) {
            return None;
        }
        let next = self.sealed.partition_point(reached);
        Some((self.sealed[next - 1], self.sealed.get(next).copied().unwrap_or(self.open.after)))
    }

    /// Reads the newest sound footer, and walks the segments after it: normally just the open one.
    /// The log's terms come from that footer, so only the next segment can show it to be an old copy's.
    pub fn find(dir: &Path, disk: &Disk) -> Result<Found> {
        Self::find_from(dir, disk, u64::MAX)
    }

    /// The same, but no footer stands in for the entries from `index` on.
    pub fn find_from(dir: &Path, disk: &Disk, index: u64) -> Result<Found> {
        Self::find_with(dir, disk, index, |_| false)
    }

    /// The same, but a read that the device fails counts as damage.
    pub fn find_readable(dir: &Path, disk: &Disk) -> Result<Found> {
        Self::find_with(dir, disk, u64::MAX, Error::is_failed_read)
    }

    fn find_with(
        dir: &Path,
        disk: &Disk,
        from: u64,
        is_damage: fn(&Error) -> bool,
    ) -> Result<Found> {
        let (mark, mut segments) = (mark::read(disk, dir), segment::list(disk, dir)?);
        let (mut at, Base { after: base, mut shape }) = (0, Base::read(disk, dir)?);
        segments.retain(|after| after.index > base.index);
        segments.insert(0, base);
        let is_bad = |error: &Error| matches!(error, Error::Damaged { .. }) || is_damage(error);
        let follows = |next, shape: &LogShape| {
            let walk = Walk::new(disk, dir, next, Priority::Needed);
            match walk.and_then(|mut it| it.follows(shape.last().term)) {
                // It is met again when its turn comes.
                Err(error) if is_bad(&error) => Ok(true),
                follows => follows.map(|it| it != Some(false)),
            }
        };
        for next in (1..segments.len()).rev().filter(|it| segments[*it].index < from) {
            let span = (segments[next - 1], segments[next]);
            match Segment::open_sealed(disk, dir, span, Priority::Needed) {
                Ok((_, sealed_shape)) if follows(span.1, &sealed_shape)? => {
                    (at, shape) = (next, sealed_shape);
                    break;
                }
                Err(error) if !is_bad(&error) => return Err(error),
                _ => {}
            }
        }
        loop {
            let (mut walk, next) =
                (Walk::new(disk, dir, segments[at], Priority::Needed)?, segments.get(at + 1));
            let mut is_garbled = false;
            let mut find_fault = || {
                walk.term = shape.last().term;
                walk.check_version()?;
                if !walk.has_magic()? {
                    return Ok(Some("the magic is wrong"));
                }
                while let Some(entry) = walk.step()? {
                    shape.push(&entry);
                }
                walk.check_kinds()?;
                let end = walk.segment.end();
                Ok(match next {
                    Some(&next) if next != end => Some("the segment ends early"),
                    Some(&next) if follows(next, &shape)? => None,
                    Some(_) => Some("the next segment is not known to follow it"),
                    // What looks like a torn write was not one if it had committed.
                    None if walk.has_more() && mark > Some(shape.last())
                        || walk.stopped_at_damage()? =>
                    {
                        Some("the record is unsound")
                    }
                    None => {
                        // A footer that no draft goes with was followed by a segment, which is lost.
                        // A draft may be an old one, so it excuses nothing but a footer.
                        let rest =
                            walk.count_from(walk.segment.table.end(), mark::is_readable(disk, dir));
                        is_garbled = rest? != Some(0)
                            && !(disk.volume().exists(&segment::draft_path(dir, end))?
                                && (walk.ends_in_part_of_footer(&shape)?
                                    || planted("stale-draft-hides-a-lost-write")));
                        None
                    }
                })
            };
            let cause = match find_fault() {
                Err(error) if is_damage(&error) => Some("the device cannot read it"),
                cause => cause?,
            };
            if cause.is_none() && next.is_some() {
                at += 1;
                continue;
            }
            let (path, end) = (walk.segment.file.path(), walk.segment.end());
            let damage = cause.map(|cause| damaged(path, end.index + 1, cause));
            let beyond = segments.split_off(at + 1);
            segments.pop();
            let catalog = Self { sealed: segments, open: walk.segment, shape };
            return Ok(Found { catalog, damage, beyond, is_garbled });
        }
    }
}
