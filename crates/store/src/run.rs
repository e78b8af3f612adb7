//! A run is entries in order, cut by prefix into parts. A part is a file, written once
//! and never changed, so nodes and checkpoints can share it by hard links.
//!
//! ```text
//! part         data pages | filter page, if any | index page
//! index page   "FWPART" | version u16 | the pages' fences
//! ```

use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use forewarn_disk::{Disk, Priority};
use forewarn_types::wire::DecodeError;

use crate::Result;
use crate::entries::{Entries, Placed, RawEntry};
use crate::fences::Fences;
use crate::filter::{Column, Columns, Filter, Whole};
use crate::page::{PageFile, PageWriter};
use crate::prefix::Prefixes;

pub const EXTENSION: &str = "entries";
pub const MAGIC: &[u8] = b"FWPART\x01\0";

#[derive(Clone)]
pub struct Run<P = Part> {
    pub id: u64,
    /// Includes the blocks of all its writes.
    pub blocks: RangeInclusive<u64>,
    /// Ascending and disjoint.
    pub parts: Vec<P>,
}

impl Run {
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.summary.data_bytes).sum()
    }

    /// Whether all of it was written after `block`. A run from block 0 that has no filter holds the genesis.
    #[inline]
    pub fn is_after(&self, block: u64) -> bool {
        let start = *self.blocks.start();
        start >= block && (start > 0 || self.has_filters())
    }

    pub fn has_filters(&self) -> bool {
        self.parts.first().is_some_and(|part| !part.summary.filter_page().is_empty())
    }

    /// Each part that has some of `prefixes`, and which of them it has.
    #[inline]
    pub fn overlaps(&self, prefixes: Prefixes) -> impl Iterator<Item = (&Part, Prefixes)> {
        let (first, last) = prefixes.into_inner();
        // Most runs' parts have equal ranges.
        let guess = ((u64::from(first) * self.parts.len() as u64) >> 32) as usize;
        let start = match self.parts.get(guess) {
            Some(part) if part.prefixes().contains(&first) => guess,
            _ => self.parts.partition_point(|part| part.summary.last < first),
        };
        let parts = self.parts[start..].iter().take_while(move |part| part.summary.first <= last);
        parts.map(move |part| (part, first.max(part.summary.first)..=last.min(part.summary.last)))
    }

    /// False if the directory, which gave `columns`, shows that the run has none of those keys.
    #[inline]
    pub fn is_among(&self, columns: Columns) -> bool {
        !matches!(&self.parts[..], [Part { column: Some(column), .. }] if !columns.include(column))
    }

    /// The part that may hold `key`.
    #[inline]
    pub fn part_for(&self, key: &Placed) -> Option<&Part> {
        let (part, _) = self.overlaps(key.prefix..=key.prefix).next()?;
        match &part.filter {
            Some(filter) if !filter.may_hold(Entries::probe(key)) => None,
            _ => Some(part),
        }
    }

    /// Its [bare](Part::bare) parts that have some of `prefixes`, if any do.
    pub fn bare_within(&self, prefixes: &Prefixes) -> Option<Self> {
        let parts = Vec::from_iter(self.overlaps(prefixes.clone()).map(|(part, _)| part.bare()));
        (!parts.is_empty()).then(|| Self { id: self.id, blocks: self.blocks.clone(), parts })
    }

    /// Gives up the records before `prefix`, or with `None` all of them.
    pub fn trim(&mut self, prefix: Option<u32>) {
        self.parts.retain(|part| prefix.is_some_and(|prefix| prefix <= part.summary.last));
        if let (Some(part), Some(prefix)) = (self.parts.first_mut(), prefix) {
            part.summary.first = part.summary.first.max(prefix);
            if let Some(Filter::Whole(whole)) = part.filter.as_deref()
                && let Some(rest) = whole.without_those_before(prefix)
            {
                part.filter = Some(Filter::Whole(rest).into());
            }
        }
    }
}

/// What the manifest says of a part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// Random, so that equal names mean equal contents on any two nodes.
    pub id: u64,
    /// The prefixes that count. A merge under way raises `first` past records still in the file.
    pub first: u32,
    pub last: u32,
    /// The keys that a filter would cover.
    pub filtered_keys: u64,
    pub data_bytes: u64,
    pub index_offset: u64,
    pub bytes: u64,
}

impl Summary {
    pub fn file_name(&self, extension: &str) -> String {
        format!("{:016x}.{extension}", self.id)
    }

    /// The file, and its index.
    pub fn open(&self, disk: &Disk, dir: &Path, extension: &str) -> Result<(PageFile, Vec<u8>)> {
        let file = PageFile { id: self.id, file: disk.open(dir.join(self.file_name(extension)))? };
        let size = file.file.size()?;
        if size != self.bytes {
            let cause = DecodeError("the file's length is not the manifest's");
            return Err(file.damaged(size.min(self.bytes))(cause));
        }
        let index = file.read(disk, self.index_page(), Priority::Background, |payload| {
            payload.strip_prefix(MAGIC).map(Vec::from).ok_or(DecodeError("unknown format"))
        })?;
        Ok((file, index))
    }

    pub fn filter_page(&self) -> Range<u64> {
        self.data_bytes..self.index_offset
    }

    pub fn index_page(&self) -> Range<u64> {
        self.index_offset..self.bytes
    }
}

#[derive(Clone)]
pub struct Part {
    pub summary: Summary,
    pub open: Arc<OpenPart>,
    /// Absent if the file has none, or memory has no room for it.
    pub filter: Option<Arc<Filter>>,
    /// Only a flushed part has one.
    pub column: Option<Column>,
    /// If it is of the oldest run, it has all writes up to this block, though newer runs have some too.
    /// A restart forgets that.
    pub through: u64,
}

pub struct OpenPart {
    pub file: PageFile,
    fences: Fences,
}

impl Part {
    /// See [`Fences::new`] for `stride`.
    pub fn open(disk: &Disk, dir: &Path, summary: Summary, stride: usize) -> Result<Self> {
        let (file, index) = summary.open(disk, dir, EXTENSION)?;
        let open = Arc::new(OpenPart { file, fences: Fences::new(&index, stride) });
        Ok(Self { summary, open, filter: None, column: None, through: 0 })
    }

    /// The part without its filter and column, which it would keep from others.
    pub fn bare(&self) -> Self {
        Self {
            summary: self.summary,
            open: self.open.clone(),
            filter: None,
            column: None,
            through: 0,
        }
    }

    pub fn file(&self) -> &PageFile {
        &self.open.file
    }

    pub fn prefixes(&self) -> Prefixes {
        self.summary.first..=self.summary.last
    }

    pub fn fences(&self) -> &Fences {
        &self.open.fences
    }

    pub fn span(&self, prefixes: &Prefixes) -> Range<u64> {
        self.fences().span(prefixes)
    }

    /// Whether the index has `prefix` on the page at `offset`. Prefixes are stored as steps, so a wrong one
    /// shifts the page's last, even where that takes it out of the range that is being read.
    pub fn places(&self, prefix: u32, offset: u64) -> bool {
        self.span(&(prefix..=prefix)).contains(&offset)
    }

    pub fn read_filter(&self, disk: &Disk) -> Result<Whole> {
        self.file().read(disk, self.summary.filter_page(), Priority::Background, Whole::decode)
    }
}

/// Where and how the parts of one run are written.
#[derive(Clone, Copy)]
pub struct Plan<'a> {
    pub disk: &'a Disk,
    pub dir: &'a Path,
    pub chunk_bytes: usize,
    /// The run's expected number of filtered keys, if the part is to have a filter.
    pub filtered_keys: Option<u64>,
    /// See [`Fences::new`].
    pub stride: usize,
}

/// Writes one part. The file is made with the first record.
pub struct PartWriter<'a> {
    plan: Plan<'a>,
    table: Entries,
    pages: Option<PageWriter>,
    filter: Option<Whole>,
    summary: Summary,
}

impl<'a> PartWriter<'a> {
    pub fn new(plan: Plan<'a>, id: u64) -> Self {
        Self {
            plan,
            table: Entries::new(),
            pages: None,
            filter: plan.filtered_keys.map(Whole::new),
            summary: Summary { id, ..Summary::default() },
        }
    }

    pub fn push(&mut self, key: &Placed, value: &[u8]) -> Result<()> {
        self.extend([(key, value)].into_iter())
    }

    /// For a part without a filter.
    #[inline(always)]
    pub fn copy(&mut self, entry: &RawEntry) -> Result<()> {
        let Self { plan, table, pages, summary, .. } = self;
        let pages = Self::pages(pages, plan, summary, entry.prefix)?;
        (summary.last, summary.filtered_keys) = (entry.prefix, summary.filtered_keys + 1);
        table.copy(entry, pages)
    }

    #[inline(always)]
    fn pages<'p>(
        pages: &'p mut Option<PageWriter>,
        plan: &Plan,
        summary: &mut Summary,
        prefix: u32,
    ) -> Result<&'p mut PageWriter> {
        Ok(match pages {
            Some(pages) => pages,
            None => {
                std::hint::cold_path();
                let path = plan.dir.join(summary.file_name(EXTENSION));
                summary.first = prefix;
                pages.insert(PageWriter::create(plan.disk, path, summary.id, plan.chunk_bytes)?)
            }
        })
    }

    /// Keys must ascend.
    #[inline]
    pub fn extend<'r>(
        &mut self,
        records: impl Iterator<Item = (&'r Placed, &'r [u8])>,
    ) -> Result<()> {
        let Self { plan, table, pages, filter, summary } = self;
        let mut records = records;
        let Some(first) = records.next() else { return Ok(()) };
        let pages = Self::pages(pages, plan, summary, first.0.prefix)?;
        let mut next = Some(first);
        while let Some((key, value)) = next {
            summary.last = key.prefix;
            summary.filtered_keys += 1;
            if let Some(filter) = filter {
                filter.push(Entries::probe(key));
            }
            table.push(key, value, pages)?;
            next = records.next();
        }
        Ok(())
    }

    /// The part, unless it had no records. It can be read, but is not yet durable.
    pub fn finish(self) -> Result<Option<Part>> {
        let Self { table, pages, mut filter, mut summary, .. } = self;
        let Some(mut pages) = pages else { return Ok(None) };
        let index = table.finish(&mut pages)?;
        summary.data_bytes = pages.offset();
        if let Some(filter) = &mut filter {
            filter.shrink_to_fit();
            pages.push(&[&filter.encode()])?;
        }
        summary.index_offset = pages.offset();
        pages.push(&[MAGIC, &index])?;
        summary.bytes = pages.offset();
        let fences = Fences::new(&index, self.plan.stride);
        let open = Arc::new(OpenPart { file: pages.finish(self.plan.disk)?, fences });
        let filter = filter.map(|whole| Filter::Whole(whole).into());
        Ok(Some(Part { summary, open, filter, column: None, through: 0 }))
    }
}
