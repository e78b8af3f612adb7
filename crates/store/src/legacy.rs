//! The postings that a store held up to 0.4.0. They stay until the store is given its first [`Tie`],
//! and are read only to find that.
//!
//! ```text
//! part            leaves and inner pages | filter page, if any | index page
//! leaf payload    0 u8 | postings
//! posting         tag less the one before, varint | block less the one before, zigzag varint
//! inner payload   1 u8 | fences
//! fence           a page's first tag u64 | its first block u64 | its offset u64
//! index           depth u8 | the top level's fences
//! ```
//!
//! [`Tie`]: crate::Tie

use std::path::Path;

use forewarn_disk::{Disk, Priority};
use forewarn_types::sip_hash;
use forewarn_types::wire::{DecodeError, Reader};

use crate::page::BLOCK_BYTES;
use crate::run::{Run, Summary};
use crate::{Result, Salt, Store};

pub const EXTENSION: &str = "postings";

/// A tag and a block.
type Posting = (u64, u64);

/// What a manifest of version 1 or 2 says of them.
#[derive(Clone, Default)]
pub struct Legacy {
    pub keys_kept_from: u64,
    pub runs: Vec<Run<Summary>>,
}

impl Legacy {
    pub fn parts(&self) -> impl Iterator<Item = &Summary> {
        self.runs.iter().flat_map(|run| &run.parts)
    }
}

fn block_tag(salt: &Salt, name: &[u8]) -> u64 {
    sip_hash::<1, 3>(&salt.0, name) & !7 | 1
}

impl Store {
    /// The blocks that an earlier release posted under `name`, ascending: a block's hash, or
    /// `correction`. There are none once the store has been saved with a tie.
    pub fn legacy_blocks(&self, name: &[u8]) -> Result<Vec<u64>> {
        let (shared, mut blocks) = (self.shared(), Vec::new());
        let (tag, saved) = (block_tag(&shared.salt, name), shared.saved.lock());
        let may_hold = |it: &&Summary| (it.first..=it.last).contains(&crate::prefix::prefix(tag));
        for &summary in saved.manifest.legacy.parts().filter(may_hold) {
            find(&shared.disk, &shared.dir, summary, tag, &mut blocks)?;
        }
        blocks.sort_unstable();
        Ok(blocks)
    }
}

fn find(disk: &Disk, dir: &Path, part: Summary, tag: u64, blocks: &mut Vec<u64>) -> Result<()> {
    let (file, index) = part.open(disk, dir, EXTENSION)?;
    let page = |offset: u64| offset..offset.saturating_add(BLOCK_BYTES as u64);
    let (&depth, top) = index.split_first().unwrap_or((&0, &[]));
    let mut from = (tag, 0);
    loop {
        let mut next = None;
        let mut offset = descend(top, from, &mut next).map_err(file.damaged(part.index_offset))?;
        for _ in 0..depth {
            offset = file.read(disk, page(offset), Priority::Query, |payload| match payload {
                [1, fences @ ..] => descend(fences, from, &mut next),
                _ => Err(DecodeError("an inner page is missing")),
            })?;
        }
        file.read(disk, page(offset), Priority::Query, |leaf| gather(leaf, tag, blocks))?;
        match next {
            Some(next) if from < next && next.0 == tag => from = next,
            _ => return Ok(()),
        }
    }
}

/// The page where postings from `from` on begin. Lowers `next` to the following page's first.
pub fn descend(
    fences: &[u8],
    from: Posting,
    next: &mut Option<Posting>,
) -> Result<u64, DecodeError> {
    let read = |fence: &[u8; 24]| {
        let number = |at: usize| u64::from_le_bytes(fence.as_chunks().0[at]);
        ((number(0), number(1)), number(2))
    };
    let fences = fences.as_chunks().0;
    let after = fences.partition_point(|fence| read(fence).0 <= from).max(1);
    *next = fences.get(after).map(|fence| read(fence).0).or(*next);
    Ok(read(fences.get(after - 1).ok_or(DecodeError("an index is empty"))?).1)
}

pub fn gather(leaf: &[u8], wanted: u64, blocks: &mut Vec<u64>) -> Result<(), DecodeError> {
    let mut reader = Reader::new(leaf.strip_prefix(&[0]).ok_or(DecodeError("a leaf is missing"))?);
    let (mut tag, mut block) = (0u64, 0u64);
    while reader.remaining() > 0 {
        tag = tag.wrapping_add(reader.erratic_varint()?);
        let zigzag = reader.erratic_varint()?;
        block = block.wrapping_add(zigzag >> 1 ^ (zigzag & 1).wrapping_neg());
        blocks.extend((tag == wanted).then_some(block));
    }
    Ok(())
}

/// For tests: makes the closed store in `dir` one of an earlier release, with these few names posted.
#[cfg(any(test, feature = "testing"))]
pub fn rewrite_as_legacy(dir: &Path, posted: &[(&[u8], u64)]) -> Result<()> {
    use forewarn_types::wire::put_erratic_varint;

    let (disk, mut manifest) = (Disk::cached()?, crate::manifest::Manifest::read(dir)?);
    let postings = posted.iter().map(|(name, block)| (block_tag(&manifest.salt, name), *block));
    let (mut leaf, mut last) = (vec![0], (0, 0));
    for (tag, block) in std::collections::BTreeSet::from_iter(postings) {
        let step = block as i64 - last.1 as i64;
        put_erratic_varint(&mut leaf, tag - last.0);
        put_erratic_varint(&mut leaf, (step << 1 ^ step >> 63) as u64);
        last = (tag, block);
    }
    let mut part = Summary { id: 2, last: u32::MAX, ..Summary::default() };
    let path = dir.join(part.file_name(EXTENSION));
    let mut pages = crate::page::PageWriter::create(&disk, path, part.id, BLOCK_BYTES)?;
    pages.push(&[&leaf])?;
    (part.data_bytes, part.index_offset) = (pages.offset(), pages.offset());
    pages.push(&[crate::run::MAGIC, &[0; 25]])?;
    part.bytes = pages.offset();
    pages.finish(&disk)?;
    manifest.tie = None;
    manifest.legacy.runs = vec![Run { id: 3, blocks: 0..=0, parts: vec![part] }];
    manifest.write(&disk, dir)
}
