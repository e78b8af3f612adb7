//! Reads the entries of a closed store, in bounded memory whatever its size. It keeps only some of
//! each index, so a look-up in a large store reads several pages. It changes nothing in the folder.

use std::path::Path;

use forewarn_disk::{Disk, Priority};
use forewarn_types::{Key, Position, Value};

use crate::entries::{ABSENT, Placed, decode_value, visit_pages};
use crate::fences::Fences;
use crate::manifest::Manifest;
use crate::merge::Merge;
use crate::page::length;
use crate::prefix::ALL_PREFIXES;
use crate::run::{Part, Run};
use crate::snapshot::SCAN_CHUNK_BYTES_MIN;
use crate::{Result, Salt, findable};

pub struct Sparse {
    disk: Disk,
    salt: Salt,
    pub position: Position,
    /// Newest first.
    runs: Vec<Run>,
}

impl Sparse {
    /// Its indexes take `memory_bytes` at most, and one mark for each part.
    pub fn open(dir: &Path, disk: Disk, memory_bytes: usize) -> Result<Self> {
        let manifest @ Manifest { salt, position, .. } = Manifest::read_unless_hollow(dir)?;
        let stride = Fences::stride(manifest.data_bytes(), memory_bytes);
        let runs = manifest.runs.into_iter().map(|Run { id, blocks, parts }| {
            let parts = parts.into_iter().map(|it| Part::open(&disk, dir, it, stride));
            Ok(Run { id, blocks, parts: parts.collect::<Result<_>>()? })
        });
        Ok(Self { runs: runs.collect::<Result<_>>()?, disk, salt, position })
    }

    fn parts(&self) -> impl Iterator<Item = &Part> {
        self.runs.iter().flat_map(|run| &run.parts)
    }

    /// Visits every live entry, and checks that a look-up finds it.
    pub fn scan(&self, mut visit: impl FnMut(&Key, &Value)) -> Result<()> {
        for part in self.parts() {
            findable::check(&self.disk, part, &self.salt, SCAN_CHUNK_BYTES_MIN)?;
        }
        let mut merge = Merge::new(&self.disk, &self.runs, ALL_PREFIXES, SCAN_CHUNK_BYTES_MIN)?;
        while let Some((key, value)) = merge.current() {
            if value != ABSENT {
                visit(&key.key(), &decode_value(value).map_err(|cause| merge.damaged(cause))?);
            }
            merge.advance()?;
        }
        Ok(())
    }

    pub fn get_blocking(&self, key: &Key, priority: Priority) -> Result<Value> {
        let key = Placed::new(&self.salt, key);
        let prefixes = key.prefix..=key.prefix;
        for part in self.parts().filter(|part| part.prefixes().contains(&key.prefix)) {
            let (file, span) = (part.file(), part.span(&prefixes));
            let bytes = self.disk.read_blocking(&file.file, span.start, length(&span), priority)?;
            let mut found = None;
            visit_pages(file, span.start, &bytes, &prefixes, |held, value| {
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
        self.parts().map(|part| part.fences().bytes()).sum()
    }
}
