//! Finding the records of sealed segments, and keeping the tables of those in use.

use std::sync::Arc;

use forewarn_disk::{Priority, ReadFile};
use forewarn_types::Position;

use super::Shared;
use crate::Result;
use crate::format::Table;
use crate::segment::{self, Segment, Walk, damaged};

/// Sealed segments kept open with their tables, which take 12 bytes an entry.
const HANDLES_MAX: usize = 32;

pub struct Sealed {
    pub span: (Position, Position),
    /// Without a sound footer, it ends at the first record that is unsound.
    pub table: Table,
    /// The device failed the footer's read, so nothing is known of the records past the table.
    pub is_unread: bool,
    /// `None` in the archive, where each read opens it: see [`super::far`].
    pub file: Option<ReadFile>,
}

impl Shared {
    pub fn sealed(
        self: &Arc<Self>,
        span: (Position, Position),
        priority: Priority,
    ) -> Result<Arc<Sealed>> {
        if let Some(segment) = self.cached(span) {
            return Ok(segment);
        }
        let truncations = *self.truncations.lock();
        let hold = move |shared: &Self, Segment { file, table, .. }, is_unread| {
            let file = (!shared.is_archived(span.0)).then_some(file);
            Arc::new(Sealed { span, table, is_unread, file })
        };
        let open = move |shared: &Self, priority| {
            Ok(hold(shared, shared.by_footer(span, priority)?, false))
        };
        let mut _turn = None;
        let segment = match self.reach(span.0, priority, open) {
            // Every node may have lost this footer, and need the others' records to write it again.
            Err(error) if error.needs_repair() && *self.truncations.lock() == truncations => {
                self.note_damage(span.0, &error);
                _turn = Some(self.walking.lock());
                if let Some(segment) = self.cached(span) {
                    return Ok(segment);
                }
                let mut walk = Walk::new(&self.disk, &self.dir, span.0, priority)?;
                let mut is_unread = error.is_failed_read();
                loop {
                    match self.own_run(&mut walk, span.1.index) {
                        Err(error) if error.is_failed_read() => is_unread = true,
                        Err(error) => return Err(error),
                        Ok(run) if !run.is_empty() => continue,
                        Ok(_) => {}
                    }
                    break hold(self, walk.segment, is_unread);
                }
            }
            opened => opened?,
        };
        let now = self.truncations.lock();
        let mut handles = self.handles.lock();
        if *now == truncations {
            handles.push_front(segment.clone());
        }
        let evicted = (handles.len() > HANDLES_MAX).then(|| handles.pop_back());
        // Closing a file may wait, and the writer needs these locks.
        drop((now, handles, evicted));
        Ok(segment)
    }

    /// Fails unless the footer is sound, and is of this log's history.
    pub fn by_footer(&self, span: (Position, Position), priority: Priority) -> Result<Segment> {
        let (segment, shape) = Segment::open_sealed(&self.disk, &self.dir, span, priority)?;
        if self.catalog.read().shape.contains(shape.last()) {
            return Ok(segment);
        }
        Err(damaged(segment.file.path(), span.0.index + 1, "the segment is of another history"))
    }

    /// The sealed segment, as far as `index` at least, for a writer that cuts it there. A footer that
    /// cannot be read is done without, since no peer can replace entries that never committed.
    pub fn reopen(
        &self,
        span: (Position, Position),
        index: u64,
        known: Option<&Table>,
    ) -> Result<Segment> {
        let error = match self.noting_damage(span.0, self.by_footer(span, Priority::Log)) {
            Err(error) if error.needs_repair() => error,
            opened => return opened,
        };
        let mut walk = Walk::new(&self.disk, &self.dir, span.0, Priority::Log)?;
        let mut cutting = self.cutting.lock();
        cutting.take_if(|(after, _)| *after != span.0);
        walk.segment.table = cutting.get_or_insert((span.0, Table::default())).1.clone();
        drop(cutting);
        // A damaged file may be another's, so only a repair can vouch for its records.
        if error.is_failed_read() {
            if let Some(known) = known {
                walk.segment.table = known.clone();
            }
            while !self.own_run(&mut walk, index)?.is_empty() {}
        }
        if walk.segment.end().index >= index { Ok(walk.segment) } else { Err(error) }
    }

    /// For a repair of the segment `after` that can get no further than `table`, and began at that count
    /// of `truncations`.
    pub fn note_progress(&self, after: Position, table: &Table, truncations: u64) {
        let now = self.truncations.lock();
        if let Some((wanted, known)) = &mut *self.cutting.lock()
            && (*wanted, *now) == (after, truncations)
            && table.records() > known.records()
        {
            *known = table.clone();
        }
    }

    /// See [`crate::upkeep::links`].
    pub fn is_archived(&self, after: Position) -> bool {
        self.disk.volume().is_link(&segment::path(&self.dir, after))
    }

    /// Does `work` on the segment that starts at `after`, with a deadline if that is in the archive.
    pub fn reach<T: Send + 'static>(
        self: &Arc<Self>,
        after: Position,
        priority: Priority,
        work: impl FnOnce(&Self, Priority) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        if !self.is_archived(after) {
            return work(self, priority);
        }
        // A wait behind the node's own disk must not pass for a hang of the other.
        let (shared, priority) = (self.clone(), priority.min(Priority::Query));
        self.far.run(move || work(&shared, priority))?
    }

    fn cached(&self, span: (Position, Position)) -> Option<Arc<Sealed>> {
        let mut handles = self.handles.lock();
        let at = handles.iter().position(|segment| segment.span == span)?;
        handles.remove(at).inspect(|hit| handles.push_front(hit.clone()))
    }
}
