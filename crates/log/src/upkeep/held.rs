//! Archived segments that the node cannot do without yet. Each keeps its old file too, which is read
//! when the archive fails.
//!
//! ```text
//! log/held/*.log   under the segments' own names
//! ```

use std::io;

use forewarn_types::Position;

use crate::segment::{self, Segment};
use crate::{Error, LogReader, Result};

const HELD_DIR: &str = "held";

impl LogReader {
    /// Keeps the file of the segment that starts at `after`, which is about to be archived.
    pub fn hold(&self, after: Position) -> Result<()> {
        let (dir, disk) = (&self.shared.dir, &self.shared.disk);
        let held = dir.join(HELD_DIR);
        disk.volume().create_dir_all(&held)?;
        disk.volume().remove_file(&segment::path(&held, after))?;
        disk.volume().hard_link(&segment::path(dir, after), &segment::path(&held, after))?;
        disk.sync_dir(&held)?;
        Ok(disk.sync_dir(dir)?)
    }

    /// Where the newest archived segment that is not held begins and ends.
    pub fn last_unheld(&self) -> Option<(Position, Position)> {
        let (held, sealed) =
            (self.shared.dir.join(HELD_DIR), self.shared.catalog.read().sealed.clone());
        let archived = &sealed[..self.shared.count_links(&sealed)];
        let is_held = |after| self.shared.disk.volume().exists(&segment::path(&held, after));
        let after = *archived.iter().rfind(|&&after| !is_held(after).unwrap_or(false))?;
        Some((after, self.bounds(after.index + 1).end))
    }

    /// Holds a copy of the archived segment that starts at `after`.
    pub fn hold_again(&self, after: Position) -> Result<()> {
        let (dir, disk) = (&self.shared.dir, &self.shared.disk);
        let (held, bounds) = (dir.join(HELD_DIR), self.bounds(after.index + 1));
        let drafts = held.join("new");
        disk.volume().create_dir_all(&drafts)?;
        let unread = |_| Err(io::Error::other("the archive does not give what a start would need"));
        let written = self.write_anew(&bounds, &drafts, unread).and_then(|()| {
            Ok(disk
                .volume()
                .rename(&segment::path(&drafts, after), &segment::path(&held, after))?)
        });
        let _ = disk.volume().remove_dir_all(&drafts);
        written?;
        disk.sync_dir(&held)?;
        Ok(disk.sync_dir(dir)?)
    }

    /// Removes the held files, oldest first, while they `may_go`. That is told where each ends.
    pub fn release<E: From<Error>>(
        &self,
        may_go: impl Fn(Position) -> Result<bool, E>,
    ) -> Result<(), E> {
        let (held, disk) = (self.shared.dir.join(HELD_DIR), &self.shared.disk);
        let segments = match segment::list(disk, &held) {
            Err(Error::Missing(_)) => Vec::new(),
            segments => segments?,
        };
        for after in segments {
            let path = segment::path(&held, after);
            if disk.volume().exists(&path).map_err(Error::from)? {
                if !may_go(self.bounds(after.index + 1).end)? {
                    break;
                }
                disk.discard(&path, || disk.volume().remove_file(&path)).map_err(Error::from)?;
            }
        }
        Ok(())
    }

    /// The held file of the archived segment that starts at `after`.
    pub(crate) fn held(&self, after: Position) -> Option<Segment> {
        let (dir, span) =
            (self.shared.dir.join(HELD_DIR), (after, self.bounds(after.index + 1).end));
        let open = || Segment::open_sealed(&self.shared.disk, &dir, span, self.priority).ok();
        Some(self.shared.is_archived(after).then(open)??.0)
    }
}
