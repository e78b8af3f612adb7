//! Repairing a segment in place, from a peer's entries.

use std::collections::VecDeque;
use std::io;

use forewarn_types::Entry;

use super::{Bounds, TRUNCATED};
use crate::catalog::Shared;
use crate::format::{self, Link, SEGMENT_MAGIC};
use crate::segment::{self, Walk};
use crate::{LogReader, Result};

impl LogReader {
    /// Repairs the segment that holds `index`, in place, and returns how many entries it replaced.
    /// `fetch` gives a peer's entries from some index on. A record is kept, or taken, only if it is this
    /// log's. So it has the length of the one that was written, and such records never move.
    pub fn repair(
        &self,
        index: u64,
        mut fetch: impl FnMut(u64) -> io::Result<Vec<Entry>>,
    ) -> Result<u64> {
        let truncations = *self.shared.truncations.lock();
        let (bounds, mut replaced) = (self.bounds(index), 0);
        let rewritten = self.rewrite(&bounds, truncations, &mut fetch, &mut replaced);
        // Peers may need even what a repair that failed has repaired.
        if rewritten.is_ok() || replaced > 0 {
            self.shared.forget(bounds.after);
        }
        rewritten.or_else(|error| self.drop_false_bound(&bounds, fetch).and(Err(error)))?;
        let repaired = bounds.after.index + 1..=index;
        self.shared.damage.lock().retain(|first| !repaired.contains(first));
        Ok(replaced)
    }

    fn rewrite(
        &self,
        &Bounds { after, end, sealed }: &Bounds,
        truncations_before: u64,
        mut fetch: impl FnMut(u64) -> io::Result<Vec<Entry>>,
        replaced: &mut u64,
    ) -> Result<()> {
        let shared @ Shared { dir, disk, truncations, .. } = &*self.shared;
        let mut shape = self.shape();
        shape.truncate_after(end.index);
        // Another cluster may link to that file too.
        if shared.is_archived(after) {
            return Err(io::Error::other("a file behind a link is never written").into());
        }
        let unless_truncated = |change: &mut dyn FnMut() -> io::Result<()>| {
            let truncations = truncations.lock();
            if after.index < self.base().index || *truncations != truncations_before {
                return Err(io::Error::other(TRUNCATED));
            }
            change()
        };
        let path = segment::path(dir, after);
        if sealed && !disk.volume().exists(&path)? {
            unless_truncated(&mut || disk.create(&path, self.priority).map(drop))?;
        }
        let mut file = disk.open_for_write(&path, self.priority)?;
        let mut walk = Walk::new(disk, dir, after, self.priority)?;
        if !walk.has_magic()? {
            file.write_all_at(SEGMENT_MAGIC, 0)?;
        }

        let (mut fetched, mut foreign_through) = (VecDeque::<Entry>::new(), 0);
        while let index = walk.segment.end().index + 1
            && index <= end.index
        {
            if index > foreign_through {
                let (records, run) =
                    (walk.segment.table.records(), shared.own_run(&mut walk, end.index)?);
                if !run.is_empty() && shared.is_of_chain(&run)? {
                    continue;
                }
                foreign_through = walk.segment.end().index;
                walk.segment.table.truncate(records);
            }
            while fetched.pop_front_if(|entry| entry.id.index < index).is_some() {}
            if fetched.is_empty() {
                let own = fetch(index).map_err(Into::into).and_then(|it| self.own_among(index, it));
                let note =
                    |_: &_| shared.note_progress(after, &walk.segment.table, truncations_before);
                fetched = own.inspect_err(note)?.into();
            }
            let entry = fetched
                .pop_front()
                .filter(|entry| shape.contains(entry.id))
                .filter(|entry| segment::advance(walk.segment.end(), entry).is_some())
                .ok_or_else(|| io::Error::other(format!("the peer lacks entry {index}")))?;
            let (mut record, offset) = (Vec::new(), walk.segment.table.end());
            let link = Link::new(0, shape.id_at(index - 1).term, entry.id);
            let length = format::put_record(&mut record, &entry, link, offset);
            unless_truncated(&mut || file.write_all_at(&record, offset))?;
            walk.segment.table.push(&entry, length);
            *replaced += 1;
        }
        if sealed {
            let (table, offset) = (&walk.segment.table, walk.segment.table.end());
            let footer = format::encode_footer(table, &shape);
            unless_truncated(&mut || {
                file.write_all_at(&footer, offset)?;
                file.set_len(offset + footer.len() as u64)
            })?;
        }
        file.sync()?;
        disk.sync_dir(dir)?;
        if sealed {
            shared.by_footer((after, end), self.priority)?;
        }
        Ok(())
    }
}
