//! Searches a table that has several versions, whose pages pass each other's checksums.
//!
//! Each request may get another version, so the header and the inner pages only say where to look. An answer
//! comes from the leaves of one request, which must themselves show that they have all of the range.

use std::io;
use std::ops::RangeInclusive;

use forewarn_disk::Priority::Query;
use forewarn_types::wire::DecodeError;

use super::{CUT_SHORT, INNER, LEAF, PAGE_BYTES, Page, Source, Table, damaged};
use crate::Posting;

const ALL: RangeInclusive<Posting> =
    Posting { tag: 0, at: 0 }..=Posting { tag: u64::MAX, at: u64::MAX };
const MIXED: DecodeError = DecodeError("its pages are of two versions");

/// All the postings that one version has in some range.
pub struct Excerpt {
    pub range: RangeInclusive<Posting>,
    pub postings: Vec<Posting>,
}

impl Table {
    /// Of an archived table's tree. It has at least `range`.
    pub fn excerpt(&self, range: &RangeInclusive<Posting>) -> io::Result<Excerpt> {
        let Source::Archived(copies) = &self.source else { unreachable!("a file has one version") };
        let tree = self.tree_pages();
        let (mut start, mut fence, mut next) = (tree.start - 1, None, None);
        if !self.header.root.is_empty() {
            let leaf = self.descend(*range.start(), Query)?;
            (start, fence) = (leaf.page, Some(leaf.first));
            next = self.descend(*range.end(), Query)?.next;
        }
        // Through the next leaf. If there is none, a read that falls short shows that.
        let last = next.map_or(Ok(tree.end), |it| self.descend(it, Query).map(|it| it.page))?;
        let length = ((last + 1).min(tree.end).saturating_sub(start)) as usize * PAGE_BYTES;
        let seed = |number| if number == 0 { self.medium.seed } else { self.id };
        let is_sound = |bytes: &[u8]| {
            let mut pages = (start..).zip(bytes.chunks(PAGE_BYTES));
            bytes.len() == length && pages.all(|it| Page::parse(seed(it.0), it.0, it.1).is_ok())
        };
        let bytes =
            copies.read(start * PAGE_BYTES as u64..(last + 1) * PAGE_BYTES as u64, &is_sound)?;
        let decode = || {
            (bytes.len() == length).then_some(()).ok_or(CUT_SHORT)?;
            let mut postings = Vec::new();
            for (number, bytes) in (start..).zip(bytes.chunks(PAGE_BYTES)) {
                match Page::parse(seed(number), number, bytes)? {
                    page if page.kind == LEAF => _ = self.gather(&page, &ALL, &mut postings)?,
                    page if page.kind == INNER || fence.is_none() => {}
                    _ => return Err(MIXED),
                }
            }
            let low = fence.filter(|_| start > tree.start).unwrap_or(*ALL.start());
            let high = next.and(postings.last().copied()).unwrap_or(*ALL.end());
            let is_right = postings.first() == fence.as_ref() && high >= *range.end();
            is_right.then_some(Excerpt { range: low..=high, postings }).ok_or(MIXED)
        };
        decode().map_err(damaged(self.path(), start))
    }
}
