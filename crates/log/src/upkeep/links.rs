//! What 0.4.0 and earlier left of their archive. It is only read, until the log is trimmed past it.
//!
//! ```text
//! log/NAME.log           a symbolic link to an old segment on another volume
//! log/held/NAME.log      a second copy, of one that a start needs
//! FOLDER/TAG-NAME.log    the segment. Before 0.4.0 it had no tag, and other clusters may link to it too
//! ```

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use forewarn_types::Position;

use crate::segment::{self, Segment};
use crate::{LogReader, Result};

pub(crate) const HELD_DIR: &str = "held";

impl LogReader {
    /// Fails while a read through a link is overdue.
    pub fn check_links(&self) -> Result<()> {
        Ok(self.shared.far.check()?)
    }

    /// The segments with that `tag` in `folder`, newest first.
    pub fn tagged_files(&self, folder: &Path, tag: &str) -> Result<Vec<PathBuf>> {
        let after = |name: &str| segment::parse_name(name.strip_prefix(tag)?.strip_prefix('-')?);
        let names = self.shared.disk.volume().list(folder)?.into_iter();
        let files = names.filter_map(|it| Some((after(it.to_str()?)?, folder.join(it))));
        Ok(BTreeMap::from_iter(files).into_values().rev().collect())
    }

    /// Removes such a `file` if this log had all its entries before `base`. One of another history, or whose
    /// footer is unsound, is left. Returns false if it ends later.
    pub fn remove_if_before(&self, file: &Path, base: Position) -> Result<bool> {
        let disk = &self.shared.disk;
        if !disk.volume().exists(file)? {
            return Ok(true);
        }
        let last = match Segment::read_footer(disk, &disk.open(file)?, self.priority) {
            Err(error) if error.is_failed_read() => None,
            footer => footer?.map(|(_, shape)| shape.last()),
        };
        match last.filter(|it| self.shape().contains(*it)) {
            Some(last) if last.index > base.index => return Ok(false),
            Some(_) => disk.volume().remove_file(file)?,
            None => {}
        }
        Ok(true)
    }

    /// The held file of the linked segment that starts at `after`.
    pub(crate) fn held(&self, after: Position) -> Option<Segment> {
        let (dir, span) =
            (self.shared.dir.join(HELD_DIR), (after, self.bounds(after.index + 1).end));
        let open = || Segment::open_sealed(&self.shared.disk, &dir, span, self.priority).ok();
        Some(self.shared.is_archived(after).then(open)??.0)
    }
}
