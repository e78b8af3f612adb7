//! Merges tables into one, with a bounded number open at a time.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use crate::cover::Family;
use crate::folder::Draft;
use crate::posting::{Span, VALUE_MAX};
use crate::sort::{BATCH, Sorter};
use crate::table::{Plan, Role, Table};
use crate::view::Run;
use crate::{Edge, Error, Index, Kind, Posting, Result};

/// Inputs of like size in one merge.
pub const WIDTH: usize = 16;

/// The postings that one table gives a merge.
pub struct Input<'a> {
    table: Arc<Table>,
    pub span: Span,
    /// The first and the last, as in a plan.
    periods: (u64, u64),
    /// Of a summary whose first periods are left out.
    hashes: Option<u64>,
    unread: Range<u64>,
    /// If it is a piece that is being summarised, its period.
    summarised: Option<u64>,
    /// Ascending, and taken from `next` on.
    chunk: Vec<Posting>,
    next: usize,
    /// They follow the table's own.
    tail: Vec<Posting>,
    _draft: Option<Draft<'a>>,
}

impl<'a> Input<'a> {
    pub fn run(Run { table, span }: Run) -> Self {
        let (unread, periods) = (1..table.header.pages, table.plan().periods);
        let (hashes, summarised, chunk, next, tail, _draft) = Default::default();
        Self { table, span, periods, hashes, unread, summarised, chunk, next, tail, _draft }
    }

    /// A summary, less its periods before `first`. Only one of hashes may have any.
    pub fn summary_from(index: &Index, table: Arc<Table>, first: u64) -> Result<Self> {
        let whole = Self::run(Run::whole(table.clone()));
        if first == whole.periods.0 {
            return Ok(whole);
        }
        let (mut after, mut hashes) = (Edge::default(), 0);
        let own = Kind::Size.exact(0)..=Kind::Link.exact(u64::MAX);
        let read = table.scan_tags(own, |Posting { tag, at }| match tag & VALUE_MAX {
            count if Kind::Size.marks(tag) => hashes += count * u64::from(at >= first),
            _ if at + 1 != first => {}
            block if Kind::Bound.marks(tag) => after.block = block,
            link => after.link = link,
        });
        index.heed(&table, read)?;
        let (span, periods) = (Span { after, ..whole.span }, (first, whole.periods.1));
        Ok(Self { span, periods, hashes: Some(hashes), ..whole })
    }

    pub fn draft(draft: Draft<'a>) -> io::Result<Self> {
        let whole = Self::run(Run::whole(draft.open()?));
        Ok(Self { _draft: Some(draft), ..whole })
    }

    /// Each of a piece's tags of `family`, once, at its period.
    pub fn summary_of(piece: Arc<Table>, family: Family) -> Self {
        let (at, own) = (piece.plan().periods.0, about_period(&piece, family));
        let (unread, chunk, tail) = match family {
            Family::Hashes => (piece.hash_pages(), Vec::new(), own),
            Family::Tags => (piece.tree_pages(), own, Vec::new()),
        };
        Self { unread, chunk, tail, summarised: Some(at), ..Self::run(Run::whole(piece)) }
    }

    pub fn next(&mut self, index: &Index) -> Result<Option<Posting>> {
        let next = self.ahead(index)?.first().copied();
        self.next += usize::from(next.is_some());
        Ok(next)
    }

    /// Its next postings. There are none only at its end.
    fn ahead(&mut self, index: &Index) -> Result<&[Posting]> {
        if self.next == self.chunk.len() {
            self.refill(index)?;
        }
        Ok(&self.chunk[self.next..])
    }

    #[cold]
    fn refill(&mut self, index: &Index) -> Result<()> {
        let mut last_tag = self.chunk.last().map(|it| it.tag);
        let kept = if self.hashes.is_some() {
            self.periods.0..=self.periods.1
        } else {
            self.span.blocks()
        };
        let (is_whole, summarised) = (self.span == self.table.span(), self.summarised);
        self.chunk.clear();
        self.next = 0;
        while self.chunk.is_empty() && !self.unread.is_empty() {
            index.check_open()?;
            let read =
                self.table.scan(
                    &mut self.unread,
                    |posting @ Posting { tag, at }| match summarised {
                        None if is_whole || kept.contains(&at) => self.chunk.push(posting),
                        Some(_) if Kind::Time.marks(tag) || Kind::Size.marks(tag) => {}
                        Some(at) if last_tag.replace(tag) != Some(tag) => {
                            self.chunk.push(Posting { tag, at });
                        }
                        _ => {}
                    },
                );
            index.heed(&self.table, read)?;
        }
        if self.chunk.is_empty() {
            self.chunk.append(&mut self.tail);
        }
        Ok(())
    }

    /// Exact, since a piece's layout depends on it, and must not on where a node's runs happened to end.
    fn hashes(&self, index: &Index) -> Result<u64> {
        if self.span == self.table.span() {
            return Ok(self.table.plan().hashes);
        } else if let Some(hashes) = self.hashes {
            return Ok(hashes);
        }
        let (mut count, mut pages, blocks) = (0, self.table.hash_pages(), self.span.blocks());
        while !pages.is_empty() {
            let read =
                self.table.scan(&mut pages, |it| count += u64::from(blocks.contains(&it.at)));
            index.heed(&self.table, read)?;
        }
        Ok(count)
    }
}

/// What a summary says of a piece's period itself.
pub fn about_period(piece: &Table, family: Family) -> Vec<Posting> {
    let (at, last) = (piece.plan().periods.0, piece.span().last);
    let time = [Kind::Time.exact(piece.header.last_time_ms)].into_iter();
    let count = (family == Family::Hashes).then(|| Kind::Size.exact(piece.plan().hashes));
    let all = time.chain(count).chain([Kind::Bound.exact(last.block), Kind::Link.exact(last.link)]);
    all.map(|tag| Posting { tag, at }).collect()
}

/// Adds to `out` each of a piece's fingerprints among `tags`, once, at its period.
pub fn summarise_tags(
    piece: &Table,
    tags: RangeInclusive<u64>,
    out: &mut Vec<Posting>,
) -> io::Result<()> {
    let at = piece.plan().periods.0;
    piece.scan_tags(tags, |Posting { tag, .. }| {
        let is_fingerprint = !Kind::Time.marks(tag) && !Kind::Size.marks(tag);
        if is_fingerprint && out.last() != Some(&Posting { tag, at }) {
            out.push(Posting { tag, at });
        }
    })
}

/// Takes consecutive inputs, oldest first, and merges some into drafts whenever there are too many.
pub struct Merge<'a> {
    index: &'a Index,
    role: Role,
    /// Each with the number of merges that it has been through.
    inputs: Vec<(Input<'a>, u32)>,
}

impl<'a> Merge<'a> {
    /// Of runs or of summaries.
    pub fn new(index: &'a Index, role: Role) -> Self {
        Self { index, role, inputs: Vec::new() }
    }

    /// Fails with [`Error::Seam`] unless it follows the last.
    pub fn push(&mut self, input: Input<'a>) -> Result<()> {
        if self.inputs.last().is_some_and(|(last, _)| last.span.last != input.span.after) {
            return Err(Error::Seam(input.span.after.block + 1));
        }
        while let Some(start) = self.inputs.len().checked_sub(2 * WIDTH)
            && let level = self.inputs[start].1
            && self.inputs.last().is_some_and(|last| last.1 == level)
        {
            let inputs = self.inputs.split_off(start);
            let draft = Self { inputs, ..*self }.finish(None)?;
            self.inputs.push((Input::draft(draft)?, level + 1));
        }
        self.inputs.push((input, 0));
        Ok(())
    }

    /// With a period, the result is its piece.
    pub fn finish(self, period: Option<u64>) -> Result<Draft<'a>> {
        let index = self.index;
        let mut inputs = Vec::from_iter(self.inputs.into_iter().map(|(input, _)| input));
        let (first, last) = (&inputs[0], &inputs[inputs.len() - 1]);
        let (role, periods) = match (period, self.role) {
            (Some(period), _) => (Role::Piece, (period, period)),
            (None, Role::Run) => (Role::Run, (0, 0)),
            (None, role) => (role, (first.periods.0, last.periods.1)),
        };
        let span = Span { after: first.span.after, last: last.span.last };
        let hashes = inputs.iter().map(|it| it.hashes(index)).sum::<Result<u64>>()?;
        let draft =
            index.folder.write(Plan { role, periods, span, hashes, ..Plan::default() }, |out| {
                let (mut batch, mut sorter) = (Vec::new(), Sorter::default());
                while take_least(index, &mut inputs, &mut batch).map_err(io::Error::other)? {
                    sorter.by_tag(&batch).iter().try_for_each(|it| out.push(*it))?;
                }
                Ok(())
            });
        draft.map_err(|error| error.downcast().unwrap_or_else(Error::Io))
    }
}

/// Fills `batch` with postings that come before all that are left, one input after another. False if there are none.
fn take_least(index: &Index, inputs: &mut [Input], batch: &mut Vec<Posting>) -> Result<bool> {
    // Inputs are in the order of `at`, so a tag and an input's number order all postings.
    let (share, mut last) = (BATCH / inputs.len().min(WIDTH), (u64::MAX, 0));
    for (number, input) in inputs.iter_mut().enumerate() {
        if let Some(posting) = input.ahead(index)?.iter().take(share).next_back() {
            last = last.min((posting.tag, number));
        }
    }
    batch.clear();
    for (number, input) in inputs.iter_mut().enumerate() {
        let ahead = &input.chunk[input.next..input.chunk.len().min(input.next + share)];
        let count = ahead.partition_point(|it| (it.tag, number) <= last);
        batch.extend_from_slice(&ahead[..count]);
        input.next += count;
    }
    Ok(!batch.is_empty())
}
