//! Mending the end of a backup's log. It may be read after a crash at any point, and its reads may only
//! have failed for a while. So the old files stay until new ones have all that they should.
//!
//! ```text
//! log/end.new/*.log   the new files
//! ```

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use forewarn_types::Entry;

use crate::catalog::{Catalog, Shared};
use crate::format::{SEGMENT_MAGIC, Table};
use crate::segment::{self, Segment};
use crate::{Error, LogReader, LogWriter, Result};

const DRAFTS_DIR: &str = "end.new";
const READ_BYTES: usize = 4 << 20;

impl LogReader {
    /// For a log from [`crate::Log::read_sound`], all of whose entries are committed. Writes its last
    /// segment anew, and any past the damage, at least as far as entry `last` and the commit mark.
    /// `fetch` gives the entries that follow the sound ones.
    pub fn rebuild_end<E: From<Error>>(
        self,
        last: u64,
        segment_bytes: u64,
        mut fetch: impl FnMut(u64) -> Result<Vec<Entry>, E>,
    ) -> Result<(), E> {
        let (mut writer, new) = self.draft_end()?;
        writer.set_segment_bytes(segment_bytes);
        let mut cuts = segment::list(&self.shared.disk, &self.shared.dir)?;
        cuts.retain(|after| *after > new.end());
        let marked = self.commit_mark().unwrap_or_default().index;
        let last = last.max(marked).max(self.end().index);
        // Each old file gets a new one of its name, which reaches as far.
        for cut in cuts.into_iter().map(Some).chain([None]) {
            let end = cut.map_or(last, |it| it.index);
            while let first = new.end().index + 1
                && first <= end
            {
                let own = self.entries(first, READ_BYTES).ok().filter(|it| !it.is_empty());
                let mut entries = own.map_or_else(|| fetch(first), Ok)?;
                entries.retain(|entry| cut.is_none() || entry.id.index <= end);
                if entries.is_empty() {
                    let lack = io::Error::other(format!("the peer lacks entry {first}"));
                    return Err(Error::from(lack).into());
                }
                writer.append(&entries)?;
            }
            new.shared.wants_seal.store(cut.is_some(), Relaxed);
            writer.seal_if_asked()?;
        }
        Ok(self.take_end(&new)?)
    }

    /// An empty log that begins where this one's last segment does.
    fn draft_end(&self) -> Result<(LogWriter, Self)> {
        let Shared { dir, disk, catalog, .. } = &*self.shared;
        let (drafts, after, mut shape) =
            (dir.join(DRAFTS_DIR), catalog.read().open.after, self.shape());
        shape.truncate_after(after.index);
        disk.volume().remove_dir_all(&drafts)?;
        disk.volume().create_dir(&drafts)?;
        disk.replace(segment::path(&drafts, after), SEGMENT_MAGIC)?;
        let file = segment::open_file(disk, &drafts, after)?;
        let open = Segment { after, file, table: Table::default() };
        let shared = Shared::new(&drafts, disk.clone(), Catalog { sealed: vec![], open, shape });
        Ok((LogWriter::new(shared.clone(), 0)?, Self::new(shared)))
    }

    fn take_end(&self, new: &Self) -> Result<()> {
        let (Shared { dir, disk, .. }, drafts) = (&*self.shared, &new.shared.dir);
        let segments = new.segments();
        // On a device that fails every read, the new files would be no better.
        segments.iter().try_for_each(|&first| new.verify_segment(first, drop).map(drop))?;
        // Newest first, so that a crash on the way leaves no gap.
        for &first in segments.iter().rev() {
            let after = new.bounds(first).after;
            disk.volume().rename(&segment::path(drafts, after), &segment::path(dir, after))?;
            disk.sync_dir(dir)?;
        }
        Ok(disk.volume().remove_dir_all(drafts)?)
    }
}
