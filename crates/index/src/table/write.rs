//! Writes a table in one pass. Its bytes depend only on its plan and its postings.

use std::io;

use forewarn_disk::WriteFile;

use super::header::ROOT_FENCES_MAX;
use super::leaf::Packer;
use super::{
    FENCE_BYTES, HASHES, HEADER, Header, INNER, LEAF, Medium, OVERFLOWING, PAGE_BYTES,
    PAYLOAD_BYTES, Plan, Role, checksum, read_fence,
};
use crate::posting::VALUE_MAX;
use crate::{Edge, Kind, Posting};

/// A sync of much more at once would hold up the log's.
const UNSYNCED_PAGES_MAX: u64 = 2048;

pub enum Sink<'a> {
    File(WriteFile),
    Memory(&'a mut Vec<u8>),
}

impl Sink<'_> {
    fn write_all_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self {
            Self::File(file) => file.write_all_at(bytes, offset)?,
            Self::Memory(all) => {
                all.resize(all.len().max(offset as usize + bytes.len()), 0);
                all[offset as usize..][..bytes.len()].copy_from_slice(bytes);
            }
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        if let Self::File(file) = self { file.sync() } else { Ok(()) }
    }
}

pub struct Writer<'a> {
    file: Sink<'a>,
    seed: u32,
    id: u32,
    header: Header,
    digest: blake3::Hasher,
    /// The newest pages, which are not yet in the file.
    chunk: Vec<u8>,
    chunk_bytes: usize,
    synced_pages: u64,
    packer: Packer,
    last: Option<Posting>,
    is_past_hashes: bool,
    /// From the lowest level up, the fences that are not yet in an inner page.
    levels: Vec<Vec<u8>>,
}

impl<'a> Writer<'a> {
    pub fn new(medium: &Medium, file: Sink<'a>, plan: Plan) -> Self {
        Self {
            file,
            seed: medium.seed,
            id: plan.id(medium.seed),
            header: Header { plan, buckets: plan.buckets(), pages: 1, ..Header::default() },
            digest: blake3::Hasher::new(),
            chunk: Vec::new(),
            chunk_bytes: 8 * medium.chunk_pages as usize * PAGE_BYTES,
            synced_pages: 0,
            packer: Packer::new(plan.domain()),
            last: None,
            is_past_hashes: false,
            levels: vec![Vec::new()],
        }
    }

    #[inline]
    pub fn push(&mut self, posting @ Posting { tag, at }: Posting) -> io::Result<()> {
        assert!(self.last.replace(posting) < Some(posting), "postings must ascend");
        if Kind::Hash.marks(tag) {
            while self.header.pages < self.header.bucket(tag) {
                self.close(HASHES)?;
            }
            if self.packer.is_full() {
                self.close(OVERFLOWING)?;
            }
            let Plan { role, span, .. } = &mut self.header.plan;
            if at == span.last.block && Edge::is_link(tag) && !matches!(role, Role::Summary(_)) {
                span.last.link = tag;
            }
        } else {
            if !self.is_past_hashes {
                self.end_hashes()?;
            } else if self.packer.is_full() {
                self.close(LEAF)?;
            }
            if Kind::Time.marks(tag) {
                self.header.last_time_ms = tag & VALUE_MAX;
            } else if Kind::Size.marks(tag) {
                self.header.log_bytes += tag & VALUE_MAX;
            }
        }
        self.packer.push(posting);
        Ok(())
    }

    /// Makes the file's contents durable.
    pub fn finish(mut self) -> io::Result<Header> {
        if self.is_past_hashes {
            self.close(LEAF)?
        } else {
            self.end_hashes()?
        }
        let mut level = 0;
        while level + 1 < self.levels.len()
            || self.levels[level].len() > ROOT_FENCES_MAX * FENCE_BYTES
        {
            self.close_inner(level)?;
            level += 1;
        }
        self.write_chunk()?;
        let (root, digest) = (self.levels.swap_remove(level), self.digest.finalize().into());
        let header = Header { depth: level as u64, root, digest, ..self.header };
        let fences = header.root.len() / FENCE_BYTES;
        put_page(&mut self.chunk, self.seed, 0, (HEADER, fences as u16), &header.encode());
        self.file.write_all_at(&self.chunk, 0)?;
        self.file.sync()?;
        let role = header.plan.role.extension();
        metrics::counter!("forewarn_index_written_bytes_total", "table" => role)
            .increment(header.pages * PAGE_BYTES as u64);
        Ok(header)
    }

    fn end_hashes(&mut self) -> io::Result<()> {
        while self.packer.count > 0 || self.header.pages <= self.header.buckets {
            self.close(HASHES)?;
        }
        (self.header.hash_pages, self.is_past_hashes) = (self.header.pages - 1, true);
        Ok(())
    }

    fn close(&mut self, kind: u8) -> io::Result<()> {
        let (number, packer) = (self.header.pages, &mut self.packer);
        put_page(&mut self.chunk, self.id, number, (kind, packer.count), packer.payload());
        packer.clear();
        self.count_page()?;
        if kind == LEAF { self.add_fence(0, self.packer.first, number) } else { Ok(()) }
    }

    fn close_inner(&mut self, level: usize) -> io::Result<()> {
        let (number, fences) = (self.header.pages, std::mem::take(&mut self.levels[level]));
        let Some(first) = fences.first_chunk() else { return Ok(()) };
        let count = (fences.len() / FENCE_BYTES) as u16;
        put_page(&mut self.chunk, self.id, number, (INNER, count), &fences);
        self.count_page()?;
        self.add_fence(level + 1, read_fence(first).0, number)
    }

    fn add_fence(&mut self, level: usize, first: Posting, page: u64) -> io::Result<()> {
        let page = u32::try_from(page).map_err(|_| io::ErrorKind::FileTooLarge)?;
        self.levels.resize(self.levels.len().max(level + 1), Vec::new());
        let fences = &mut self.levels[level];
        fences.extend([first.tag, first.at].map(u64::to_le_bytes).as_flattened());
        fences.extend(page.to_le_bytes());
        if fences.len() + FENCE_BYTES > PAYLOAD_BYTES { self.close_inner(level) } else { Ok(()) }
    }

    fn count_page(&mut self) -> io::Result<()> {
        self.header.pages += 1;
        if self.chunk.len() >= self.chunk_bytes { self.write_chunk() } else { Ok(()) }
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        let end = self.header.pages * PAGE_BYTES as u64;
        self.digest.update(&self.chunk);
        self.file.write_all_at(&self.chunk, end - self.chunk.len() as u64)?;
        self.chunk.clear();
        if self.header.pages - self.synced_pages >= UNSYNCED_PAGES_MAX {
            self.synced_pages = self.header.pages;
            self.file.sync()?;
        }
        Ok(())
    }
}

fn put_page(out: &mut Vec<u8>, id: u32, number: u64, (kind, count): (u8, u16), payload: &[u8]) {
    let start = out.len();
    out.extend([0, 0, 0, 0, kind]);
    out.extend(count.to_le_bytes());
    out.extend(payload);
    out.resize(start + PAGE_BYTES, 0);
    let sum = checksum(id, number, &out[start..]);
    out[start..start + 4].copy_from_slice(&sum);
}
