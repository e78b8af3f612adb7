//! Reads the entries of a closed store, in bounded memory whatever its size. It keeps only some of
//! each index, so a look-up in a large store reads several pages. It changes nothing in the folder.

use std::path::Path;

use forewarn_disk::{Disk, Priority};
use forewarn_types::{Key, Position, Value};

use crate::entries::{Placed, decode_value, visit_pages};
use crate::manifest::Manifest;
use crate::page::{BLOCK_BYTES, PageFile, length};
use crate::run::{Part, Summary};
use crate::{Result, Salt};

pub struct Sparse {
    disk: Disk,
    salt: Salt,
    pub position: Position,
    /// Those of newer runs first.
    parts: Vec<SparsePart>,
}

struct SparsePart {
    summary: Summary,
    file: PageFile,
    marks: Box<[Mark]>,
}

/// The start of a page.
struct Mark {
    prefix: u32,
    block: u32,
}

impl Sparse {
    /// Its indexes take `memory_bytes` at most, and one mark for each part.
    pub fn open(dir: &Path, disk: Disk, memory_bytes: usize) -> Result<Self> {
        let Manifest { salt, position, runs, .. } = Manifest::read_unless_hollow(dir)?;
        let summaries = runs.iter().flat_map(|run| &run.parts);
        let bytes: u64 = summaries.clone().map(|summary| summary.data_bytes).sum();
        let stride = (bytes as usize / BLOCK_BYTES).div_ceil(memory_bytes / size_of::<Mark>());
        let open = |&summary: &Summary| {
            let part = Part::open(&disk, dir, crate::run::EXTENSION, summary)?;
            let file = PageFile { id: summary.id, file: part.file().file.clone() };
            Ok(SparsePart { summary, file, marks: marks(part.index(), stride) })
        };
        let parts = summaries.map(open).collect::<Result<_>>()?;
        Ok(Self { disk, salt, position, parts })
    }

    pub fn get_blocking(&self, key: &Key, priority: Priority) -> Result<Value> {
        let key = Placed::new(&self.salt, key);
        for SparsePart { summary, file, marks } in &self.parts {
            if !(summary.first..=summary.last).contains(&key.prefix) {
                continue;
            }
            let next = marks.partition_point(|mark| mark.prefix <= key.prefix);
            let offset = |mark: &Mark| u64::from(mark.block) * BLOCK_BYTES as u64;
            let Some(start) = marks[..next].last().map(offset) else { continue };
            let span = start..marks.get(next).map_or(summary.data_bytes, offset);
            let bytes = self.disk.read_blocking(&file.file, start, length(&span), priority)?;
            let mut found = None;
            visit_pages(file, start, &bytes, &(key.prefix..=key.prefix), |held, value| {
                if *held == key {
                    found = Some(decode_value(value)?);
                }
                Ok(())
            })?;
            if let Some(value) = found {
                return Ok(value);
            }
        }
        Ok(Value::Absent)
    }

    pub fn memory_bytes(&self) -> usize {
        self.parts.iter().map(|part| size_of_val(&*part.marks)).sum()
    }
}

/// At least `stride` blocks apart. A page of several blocks has one prefix in the index for them all.
fn marks(index: &[u8], stride: usize) -> Box<[Mark]> {
    let (mut marks, mut due, mut previous) = (Vec::new(), 0, None);
    for (block, fence) in index.as_chunks().0.iter().enumerate() {
        let prefix = u32::from_le_bytes(*fence);
        if previous.replace(prefix) != Some(prefix) && block >= due {
            marks.push(Mark { prefix, block: block as u32 });
            due = block + stride;
        }
    }
    marks.into()
}
