//! Repairing a summary: its sound pages are copied, and only the tags between them come from the pieces.

use std::io;
use std::sync::Arc;

use forewarn_disk::Priority::Background;

use crate::cover::Family;
use crate::index::is_loss;
use crate::merge::{about_period, summarise_tags};
use crate::table::Table;
use crate::{Error, Index, Posting, Result};

/// The postings of so many chunks in a row may be in memory. With more lost, the summary is made anew.
const LOST_CHUNKS_MAX: usize = 16;

impl Index {
    pub(super) fn repair(&self, family: Family, table: &Arc<Table>) -> Result<()> {
        let draft = self.folder.write(*table.plan(), |out| {
            let (mut unread, mut last, mut lost) = (1..table.header.pages, None, 0);
            while !unread.is_empty() {
                self.check_open()?;
                let mut chunk = Vec::new();
                match table.scan(&mut unread, |it| chunk.push(it)) {
                    Err(error) if is_loss(&error) => (chunk, lost) = (Vec::new(), lost + 1),
                    read => read?,
                }
                if lost > LOST_CHUNKS_MAX {
                    self.edit(|view| view.remove(table));
                    return Err(io::Error::other(Error::Lacking(table.span().blocks())));
                } else if lost > 0 && (unread.is_empty() || !chunk.is_empty()) {
                    let patch = self.between(family, table, last, chunk.first().copied());
                    chunk.splice(..0, patch.map_err(io::Error::other)?);
                    lost = 0;
                }
                last = chunk.last().copied().or(last);
                chunk.into_iter().try_for_each(|it| out.push(it))?;
            }
            Ok(())
        });
        let repaired = draft.map_err(|it| it.downcast().unwrap_or_else(Error::Io))?.publish()?;
        self.edit(|view| view.add_summary(family, repaired));
        Ok(())
    }

    /// What the summary should have between two of its postings, or from its start, or to its end.
    fn between(
        &self,
        family: Family,
        table: &Table,
        after: Option<Posting>,
        before: Option<Posting>,
    ) -> Result<Vec<Posting>> {
        let (low, high) = family.tags().into_inner();
        let tags = after.map_or(low, |it| it.tag)..=before.map_or(high, |it| it.tag.min(high));
        let mut found = Vec::new();
        for period in table.plan().periods() {
            self.check_open()?;
            self.persist(|| {
                let piece = self.any_piece(&self.view(), period, Background)?;
                found.extend(about_period(&piece, family));
                match tags.is_empty() {
                    true => Ok(()),
                    false => self.heed(&piece, summarise_tags(&piece, tags.clone(), &mut found)),
                }
            })?;
        }
        found.retain(|&it| after < Some(it) && before.is_none_or(|before| it < before));
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }
}
