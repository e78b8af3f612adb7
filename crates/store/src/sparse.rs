//! Reads the entries of a closed store, in bounded memory whatever its size. It keeps only some of
//! each index, so a look-up in a large store reads several pages. It changes nothing in the folder.

use std::path::Path;

use forewarn_disk::{Disk, Priority};
use forewarn_types::{Key, Position, Value};

use crate::entries::{Placed, decode_value, visit_pages};
use crate::fences::Fences;
use crate::manifest::Manifest;
use crate::page::length;
use crate::run::Part;
use crate::{Result, Salt};

pub struct Sparse {
    disk: Disk,
    salt: Salt,
    pub position: Position,
    /// Those of newer runs first.
    parts: Vec<Part>,
}

impl Sparse {
    /// Its indexes take `memory_bytes` at most, and one mark for each part.
    pub fn open(dir: &Path, disk: Disk, memory_bytes: usize) -> Result<Self> {
        let manifest @ Manifest { salt, position, .. } = Manifest::read_unless_hollow(dir)?;
        let stride = Fences::stride(manifest.data_bytes(), memory_bytes);
        let summaries = manifest.runs.iter().flat_map(|run| &run.parts);
        let parts =
            summaries.map(|it| Part::open(&disk, dir, *it, stride)).collect::<Result<_>>()?;
        Ok(Self { disk, salt, position, parts })
    }

    pub fn get_blocking(&self, key: &Key, priority: Priority) -> Result<Value> {
        let key = Placed::new(&self.salt, key);
        let prefixes = key.prefix..=key.prefix;
        for part in self.parts.iter().filter(|part| part.prefixes().contains(&key.prefix)) {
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
        self.parts.iter().map(|part| part.fences().bytes()).sum()
    }
}
