//! Copies the oldest run's entries to its successor, between the few that have changed.

use forewarn_disk::Disk;

use crate::Result;
use crate::entries::{ABSENT, OUT_OF_ORDER, Placed, Walk};
use crate::page::PageReader;
use crate::prefix::Prefixes;
use crate::run::{Part, PartWriter};

pub struct Bulk<'a> {
    disk: &'a Disk,
    /// The current one last.
    parts: Vec<(Part, PageReader)>,
    chunk_bytes: usize,
    /// Where the next entry is in the page, and the prefix before it.
    next: (usize, u32),
    /// The prefix that it read last.
    reached: u32,
}

impl<'a> Bulk<'a> {
    /// `parts` ascend, and each has some of `prefixes`.
    pub fn new(disk: &'a Disk, parts: Vec<Part>, prefixes: Prefixes, chunk_bytes: usize) -> Self {
        let parts = parts.into_iter().rev().map(|mut part| {
            part.summary.first = part.summary.first.max(*prefixes.start());
            part.summary.last = part.summary.last.min(*prefixes.end());
            let pages = PageReader::new(part.span(&part.prefixes()));
            (part, pages)
        });
        Self { disk, parts: parts.collect(), chunk_bytes, next: (0, 0), reached: 0 }
    }

    /// Copies a page's present entries before `key`, and passes over the key's own. True if more may follow.
    pub fn copy_before(&mut self, key: Option<&Placed>, writer: &mut PartWriter) -> Result<bool> {
        let Some((part, pages)) = self.parts.last_mut() else { return Ok(false) };
        let (damaged, own) = (|cause| part.file().damaged(pages.offset())(cause), part.prefixes());
        let mut walk = Walk::resume(pages.payload(), self.next).map_err(damaged)?;
        let near = key.map_or(u32::MAX, |key| key.prefix);
        while !walk.is_finished() {
            let (before, entry) = (walk.place(), walk.next().map_err(damaged)?);
            if entry.prefix < std::mem::replace(&mut self.reached, entry.prefix)
                || walk.is_finished() && !part.places(entry.prefix, pages.offset())
            {
                return Err(damaged(OUT_OF_ORDER));
            } else if !own.contains(&entry.prefix) {
                continue;
            } else if let Some(key) = key.filter(|_| entry.prefix >= near) {
                let order = entry.prefix.cmp(&near).then_with(|| entry.key().cmp(key));
                if order.is_ge() {
                    self.next = if order.is_eq() { walk.place() } else { before };
                    return Ok(false);
                }
            }
            if entry.value != ABSENT {
                writer.copy(&entry)?;
            }
        }
        self.next = (0, 0);
        if !pages.advance(self.disk, part.file(), self.chunk_bytes)? {
            self.parts.pop();
        }
        Ok(true)
    }
}
