//! A table: one file of sorted postings, which never changes.
//!
//! ```text
//! table    header | pages of hashes | leaves, with each inner page after its children
//! page     CRC-32 u32 | kind u8 | count u16 | payload, padded with zeros to 4 KiB
//! fence    a page's first tag u64 | its first `at` u64 | its number u32
//! ```
//!
//! Hashes are spread evenly, so a hash's page follows from its tag, and a search takes one read
//! however large the table is. Other tags may have any number of postings, and are in a B-tree.
//! A checksum also covers the table's id and the page's number. Every read checks it.

mod absent;
mod excerpt;
mod header;
mod leaf;
mod write;

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
pub use excerpt::Excerpt;
use forewarn_disk::{Disk, Fault, Priority, ReadFile};
use forewarn_types::wire::DecodeError;
pub use header::{Header, Plan, Role, Slice};
use metrics::Counter;
use parking_lot::{Mutex, RwLock};
pub use write::{Sink, Writer};

use self::absent::{Absent, Serial};
use crate::filter::Filter;
use crate::posting::Span;
use crate::{Edge, Kind, Order, Pages, Posting};

pub const PAGE_BYTES: usize = 4096;
const PAYLOAD_BYTES: usize = PAGE_BYTES - 7;
const FENCE_BYTES: usize = 20;

/// Of a sequential read from an archive, where each request takes tens of milliseconds.
const ARCHIVED_CHUNK_PAGES: u64 = 512;
const CUT_SHORT: DecodeError = DecodeError("its length is wrong");

const HEADER: u8 = 0;
const HASHES: u8 = 1;
/// Hashes of its bucket, or an earlier one, go on in the next page.
const OVERFLOWING: u8 = 2;
const LEAF: u8 = 3;
const INNER: u8 = 4;

pub fn checksum(id: u32, number: u64, page: &[u8]) -> [u8; 4] {
    let mut sum = crc32fast::Hasher::new_with_initial(id);
    sum.update(&number.to_le_bytes());
    sum.update(&page[4..]);
    sum.finalize().to_le_bytes()
}

struct Page<'a> {
    kind: u8,
    count: u16,
    payload: &'a [u8],
}

impl<'a> Page<'a> {
    fn parse(id: u32, number: u64, bytes: &'a [u8]) -> Result<Self, DecodeError> {
        if bytes[..4] != checksum(id, number, bytes) {
            return Err(DecodeError("wrong checksum"));
        }
        let count = u16::from_le_bytes([bytes[5], bytes[6]]);
        Ok(Self { kind: bytes[4], count, payload: &bytes[7..] })
    }
}

/// An inner page's fences, after its table's digest and its number.
type Cached = Option<([u8; 32], u64, Arc<[u8]>)>;

/// What all of an index's tables share.
pub struct Medium {
    pub disk: Disk,
    /// Seeds the headers' checksums, so that another cluster's table does not open.
    pub seed: u32,
    /// Of a sequential read or write.
    pub chunk_pages: u64,
    /// Each page has one place here, so nothing is kept in order and nobody waits for long.
    inner: Box<[Mutex<Cached>]>,
    absent: Absent,
    reads: Counter,
}

impl Medium {
    pub fn new(disk: Disk, seed: u32, chunk_pages: usize, cached_pages: usize) -> Arc<Self> {
        let inner = (0..(cached_pages * 3 / 4).max(1)).map(|_| Mutex::default()).collect();
        let absent = Absent::new(cached_pages / 4 * PAGE_BYTES);
        let reads = metrics::counter!("forewarn_index_reads_total");
        Arc::new(Self { disk, seed, chunk_pages: chunk_pages as u64, inner, absent, reads })
    }

    /// `id` seeds those pages' checksums.
    fn read(
        &self,
        source: &Source,
        id: u32,
        pages: &Range<u64>,
        priority: Priority,
    ) -> io::Result<Bytes> {
        let start = pages.start * PAGE_BYTES as u64;
        let length = (pages.end - pages.start) as usize * PAGE_BYTES;
        match source {
            Source::File(file) => {
                self.reads.increment(u64::from(priority != Priority::Background));
                let read = || self.disk.read_blocking(file, start, length, priority);
                // A table that fails is made again, which costs far more than a second try.
                read().or_else(|_| read()).map(Bytes::from)
            }
            Source::Archived(copies) => {
                let is_sound = |bytes: &[u8]| {
                    let mut numbered = pages.clone().zip(bytes.chunks(PAGE_BYTES));
                    bytes.len() == length && numbered.all(|it| Page::parse(id, it.0, it.1).is_ok())
                };
                match copies.read(start..start + length as u64, &is_sound)? {
                    bytes if bytes.len() == length => Ok(bytes),
                    _ => Err(damaged(source.path(), pages.start)(CUT_SHORT)),
                }
            }
        }
    }

    fn header(&self, source: &Source, priority: Priority) -> io::Result<Header> {
        let bytes = self.read(source, self.seed, &(0..1), priority)?;
        Page::parse(self.seed, 0, &bytes)
            .and_then(|page| Header::decode(page.payload, page.count))
            .map_err(damaged(source.path(), 0))
    }
}

enum Source {
    File(ReadFile),
    Archived(Arc<dyn Pages>),
}

impl Source {
    fn path(&self) -> &Path {
        match self {
            Self::File(file) => file.path(),
            Self::Archived(_) => Path::new("a table of the archive"),
        }
    }
}

pub struct Table {
    medium: Arc<Medium>,
    source: Source,
    pub header: Header,
    id: u32,
    serial: Serial,
    pub filter: RwLock<Option<Filter>>,
    /// Some of a summary's pages are lost. It serves with the others until it has been repaired.
    pub is_damaged: AtomicBool,
}

/// The leaf in which a posting would be.
struct Leaf {
    page: u64,
    first: Posting,
    /// The first posting of the next leaf.
    next: Option<Posting>,
    /// The highest page on the way to it.
    reach: u64,
}

pub fn damaged(path: &Path, page: u64) -> impl Fn(DecodeError) -> io::Error {
    let offset = page.saturating_mul(PAGE_BYTES as u64);
    move |cause| {
        Fault::Corrupt.error(format!("{} is damaged at offset {offset}: {cause}", path.display()))
    }
}

impl Table {
    pub fn open(medium: &Arc<Medium>, path: &Path, priority: Priority) -> io::Result<Arc<Self>> {
        let file = medium.disk.open(path)?;
        let (size, source) = (file.size()?, Source::File(file));
        let header = (size >= PAGE_BYTES as u64).then(|| medium.header(&source, priority));
        let header = header.transpose()?.filter(|it| it.pages * PAGE_BYTES as u64 == size);
        Ok(Self::new(medium, source, header.ok_or(CUT_SHORT).map_err(damaged(path, 0))?))
    }

    /// The header is read from `first`, which may be the table itself.
    pub fn open_archived(
        medium: &Arc<Medium>,
        first: Arc<dyn Pages>,
        pages: Arc<dyn Pages>,
    ) -> io::Result<Arc<Self>> {
        let header = medium.header(&Source::Archived(first), Priority::Query)?;
        Ok(Self::new(medium, Source::Archived(pages), header))
    }

    /// Only the buckets of an archived table, whose places follow from its plan. It reads nothing.
    pub fn buckets_of(medium: &Arc<Medium>, plan: Plan, pages: Arc<dyn Pages>) -> Arc<Self> {
        let (buckets, hash_pages) = (plan.buckets(), u32::MAX.into());
        let header = Header { plan, buckets, hash_pages, pages: 1 + buckets, ..Header::default() };
        Self::new(medium, Source::Archived(pages), header)
    }

    fn new(medium: &Arc<Medium>, source: Source, header: Header) -> Arc<Self> {
        let (id, (filter, is_damaged)) = (header.plan.id(medium.seed), Default::default());
        let (medium, serial) = (medium.clone(), Serial::next());
        Arc::new(Self { medium, source, header, id, serial, filter, is_damaged })
    }

    pub fn path(&self) -> &Path {
        self.source.path()
    }

    pub fn is_archived(&self) -> bool {
        matches!(self.source, Source::Archived(_))
    }

    pub fn plan(&self) -> &Plan {
        &self.header.plan
    }

    pub fn span(&self) -> Span {
        self.header.plan.span
    }

    pub fn hash_pages(&self) -> Range<u64> {
        1..1 + self.header.hash_pages
    }

    pub fn tree_pages(&self) -> Range<u64> {
        self.hash_pages().end..self.header.pages
    }

    /// False if memory shows that it lacks the tag.
    pub fn may_hold(&self, tag: u64) -> bool {
        !Kind::Hash.marks(tag) || self.filter.read().as_ref().is_none_or(|it| it.may_hold(tag))
    }

    /// Whether it was made from the chain that ends at `edge`, as far as that block.
    pub fn holds(&self, Edge { block, link }: Edge) -> io::Result<bool> {
        Ok(self.first(Posting::of(link, &(block..=block)), Priority::Query)?.is_some())
    }

    pub fn first(
        &self,
        range: RangeInclusive<Posting>,
        priority: Priority,
    ) -> io::Result<Option<Posting>> {
        Ok(self.find(range, Order::Ascending, 1, priority)?.pop())
    }

    /// The first `limit` postings of `range`, in `order`. A range of hashes must have only one tag.
    pub fn find(
        &self,
        range: RangeInclusive<Posting>,
        order: Order,
        limit: usize,
        priority: Priority,
    ) -> io::Result<Vec<Posting>> {
        let mut found = match range.start().tag {
            tag if !self.may_hold(tag) => Vec::new(),
            tag if Kind::Hash.marks(tag) => order.arrange(self.find_hash(&range, priority)?),
            _ => self.find_in_tree(range, order, limit, priority)?,
        };
        found.truncate(limit);
        Ok(found)
    }

    /// From the bucket of the range's end on.
    fn find_hash(
        &self,
        range: &RangeInclusive<Posting>,
        priority: Priority,
    ) -> io::Result<Vec<Posting>> {
        let (mut found, mut goes_on, end) = (Vec::new(), true, self.hash_pages().end);
        let mut next = self.header.bucket(range.end().tag);
        while goes_on && next < end {
            // With the next page, if there is known to be one.
            let pages = next..(next + 2).min(end.min(self.header.pages)).max(next + 1);
            next = pages.end;
            self.read(pages, priority, |page| {
                goes_on =
                    goes_on && self.gather(page, range, &mut found)? && page.kind == OVERFLOWING;
                Ok(())
            })?;
        }
        Ok(found)
    }

    fn find_in_tree(
        &self,
        range: RangeInclusive<Posting>,
        order: Order,
        limit: usize,
        priority: Priority,
    ) -> io::Result<Vec<Posting>> {
        let absent = &self.medium.absent;
        if self.header.root.is_empty() || limit == 0 || absent.covers(self.serial, &range) {
            return Ok(Vec::new());
        }
        let (mut found, (mut low, mut high)) = (Vec::new(), range.clone().into_inner());
        while found.len() < limit && low <= high {
            let leaf =
                self.descend(if order == Order::Ascending { low } else { high }, priority)?;
            let mut more = Vec::new();
            if leaf.first <= high {
                let gather = |page: &Page| self.gather(page, &(low..=high), &mut more).map(drop);
                self.read(leaf.page..leaf.page + 1, priority, gather)?;
            }
            found.extend(order.arrange(more));
            match (order, leaf.next, leaf.first) {
                (Order::Ascending, Some(next), _) if next > low => low = next,
                (Order::Descending, _, first @ Posting { tag, at })
                    if low < first && first <= high =>
                {
                    high = Posting { tag: tag - u64::from(at == 0), at: at.wrapping_sub(1) };
                }
                _ => break,
            }
        }
        if found.is_empty() {
            absent.note(self.serial, range);
        }
        Ok(found)
    }

    /// Adds the page's postings of `range` to `found`. False if it has any beyond.
    fn gather(
        &self,
        page: &Page,
        range: &RangeInclusive<Posting>,
        found: &mut Vec<Posting>,
    ) -> Result<bool, DecodeError> {
        let mut is_within = true;
        leaf::unpack(page.payload, page.count, self.plan().domain(), |posting| {
            is_within = posting <= *range.end();
            if is_within && posting >= *range.start() {
                found.push(posting);
            }
            is_within
        })?;
        Ok(is_within)
    }

    /// The length of a start of the table in which any posting before `end` can be searched for.
    pub fn bytes_before(&self, end: Posting) -> io::Result<u64> {
        Ok((self.descend(end, Priority::Background)?.reach + 1) * PAGE_BYTES as u64)
    }

    fn descend(&self, target: Posting, priority: Priority) -> io::Result<Leaf> {
        let mut leaf = Leaf { page: 0, first: Posting::default(), next: None, reach: 0 };
        for level in 0..=self.header.depth {
            let inner = (level > 0).then(|| self.inner(leaf.page, priority)).transpose()?;
            let fences = inner.as_deref().unwrap_or(&self.header.root).as_chunks().0;
            let after = fences.partition_point(|fence| read_fence(fence).0 <= target).max(1);
            let fence = fences.get(after - 1).map(read_fence);
            let (first, page) = (fence.filter(|(_, page)| self.tree_pages().contains(page)))
                .ok_or(DecodeError("a fence leads nowhere"))
                .map_err(damaged(self.path(), leaf.page))?;
            let next = fences.get(after).map(|fence| read_fence(fence).0).or(leaf.next);
            leaf = Leaf { page, first, next, reach: page.max(leaf.reach) };
        }
        Ok(leaf)
    }

    fn inner(&self, number: u64, priority: Priority) -> io::Result<Arc<[u8]>> {
        let cache = &self.medium.inner;
        let place = crate::buffer::spread(number + u64::from(self.id)) >> 32;
        let place = &cache[place as usize % cache.len()];
        if let Some((digest, page, fences)) = &*place.lock()
            && (digest, *page) == (&self.header.digest, number)
        {
            return Ok(fences.clone());
        }
        let mut fences = Arc::<[u8]>::default();
        self.read(number..number + 1, priority, |page| {
            let held = page.payload.get(..usize::from(page.count) * FENCE_BYTES);
            let held = held.filter(|_| page.kind == INNER);
            fences = held.ok_or(DecodeError("an inner page is missing"))?.into();
            Ok(())
        })?;
        // A shard's page may be of another version than its header.
        if !self.is_archived() || self.plan().role == Role::Piece {
            *place.lock() = Some((self.header.digest, number, fences.clone()));
        }
        Ok(fences)
    }

    /// Reads `pages` at once, checks and visits each, and returns their bytes.
    fn read(
        &self,
        pages: Range<u64>,
        priority: Priority,
        mut visit: impl FnMut(&Page) -> Result<(), DecodeError>,
    ) -> io::Result<Bytes> {
        let bytes = self.medium.read(&self.source, self.id, &pages, priority)?;
        for (number, bytes) in pages.zip(bytes.chunks(PAGE_BYTES)) {
            let visited = Page::parse(self.id, number, bytes).and_then(|page| visit(&page));
            visited.map_err(damaged(self.path(), number))?;
        }
        Ok(bytes)
    }

    /// Takes a chunk off the front of `pages`, and gives its postings to `visit`.
    pub fn scan(&self, pages: &mut Range<u64>, mut visit: impl FnMut(Posting)) -> io::Result<()> {
        let domain = self.plan().domain();
        let unpack = |page: &Page| match page.kind {
            INNER => Ok(()),
            _ => leaf::unpack(page.payload, page.count, domain, |it| (visit(it), true).1),
        };
        self.read(self.take_chunk(pages), Priority::Background, unpack).map(drop)
    }

    /// Gives `visit` all postings of `tags`, in order, by long reads.
    pub fn scan_tags(
        &self,
        tags: RangeInclusive<u64>,
        mut visit: impl FnMut(Posting),
    ) -> io::Result<()> {
        let (low, high, priority) = (*tags.start(), *tags.end(), Priority::Background);
        let ends = |high| Posting { tag: low, at: 0 }..=Posting { tag: high, at: u64::MAX };
        let mut visit = |it: Posting| {
            if tags.contains(&it.tag) {
                visit(it);
            }
        };
        if Kind::Hash.marks(low) {
            let high = high.min(Kind::Hash.exact(u64::MAX));
            let mut pages = self.header.bucket(low)..self.header.bucket(high);
            while !pages.is_empty() {
                self.scan(&mut pages, &mut visit)?;
            }
            self.find_hash(&ends(high), priority)?.into_iter().for_each(&mut visit);
        }
        if !Kind::Hash.marks(high) && !self.header.root.is_empty() {
            let (first, last) = ends(high).into_inner();
            let mut pages =
                self.descend(first, priority)?.page..self.descend(last, priority)?.page + 1;
            while !pages.is_empty() {
                self.scan(&mut pages, &mut visit)?;
            }
        }
        Ok(())
    }

    fn take_chunk(&self, pages: &mut Range<u64>) -> Range<u64> {
        let length =
            if self.is_archived() { ARCHIVED_CHUNK_PAGES } else { self.medium.chunk_pages };
        let chunk = pages.start..pages.end.min(pages.start + length);
        pages.start = chunk.end;
        chunk
    }

    /// Checked, by the seed of headers.
    fn first_page(&self) -> io::Result<Bytes> {
        let seed = self.medium.seed;
        let page = self.medium.read(&self.source, seed, &(0..1), Priority::Background)?;
        Page::parse(seed, 0, &page).map_err(damaged(self.path(), 0))?;
        Ok(page)
    }

    /// Their bytes, checked.
    pub fn pages(&self, mut pages: Range<u64>) -> io::Result<Vec<u8>> {
        let mut all = Vec::new();
        if pages.contains(&0) {
            all.extend_from_slice(&self.first_page()?);
            pages.start = 1;
        }
        while !pages.is_empty() {
            let chunk = self.take_chunk(&mut pages);
            all.extend_from_slice(&self.read(chunk, Priority::Background, |_| Ok(()))?);
        }
        Ok(all)
    }

    /// Checks every page, and the digest. `pace` is told each read's length.
    pub fn verify(&self, mut pace: impl FnMut(u64)) -> io::Result<()> {
        self.copy(|bytes, _| {
            pace(bytes.len() as u64);
            Ok(())
        })
    }

    /// The same, and gives `take` all the bytes, with their offsets.
    pub fn copy(&self, mut take: impl FnMut(&[u8], u64) -> io::Result<()>) -> io::Result<()> {
        let (path, mut digest) = (self.path(), blake3::Hasher::new());
        take(&self.first_page()?, 0)?;
        let mut pages = 1..self.header.pages;
        while !pages.is_empty() {
            let offset = pages.start * PAGE_BYTES as u64;
            let bytes = self.read(self.take_chunk(&mut pages), Priority::Background, |_| Ok(()))?;
            digest.update(&bytes);
            take(&bytes, offset)?;
        }
        match *digest.finalize().as_bytes() == self.header.digest {
            true => Ok(()),
            // Its pages pass, so none of them can be believed.
            false => {
                Err(Fault::Foreign.error(damaged(path, 0)(DecodeError("wrong digest")).to_string()))
            }
        }
    }

    pub fn load_filter(&self) -> io::Result<()> {
        let (mut filter, mut pages) = (Filter::new(self.plan().hashes), self.hash_pages());
        while !pages.is_empty() {
            self.scan(&mut pages, |Posting { tag, .. }| {
                if Kind::Hash.marks(tag) {
                    filter.insert(tag);
                }
            })?;
        }
        *self.filter.write() = Some(filter);
        Ok(())
    }
}

/// A page's first posting, and its number.
fn read_fence(fence: &[u8; FENCE_BYTES]) -> (Posting, u64) {
    let ([tag, at], page) = fence.as_chunks::<8>() else { unreachable!("a fence has two words") };
    let page = u32::from_le_bytes(page.try_into().expect("four bytes are left"));
    (Posting { tag: u64::from_le_bytes(*tag), at: u64::from_le_bytes(*at) }, page.into())
}
