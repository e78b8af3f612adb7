//! `data/rejoin/parts/`, where parts are gathered before any store names them.
//!
//! A part under its own name is whole, checked and durable. `NAME.partial` is the start of one,
//! from which a later attempt goes on, with any donor that has that part.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use forewarn_disk::{Disk, Priority};
use forewarn_ledger::Folders;

use crate::Report;
use crate::donor::Donor;
use crate::folder::{self, holds};
use crate::protocol::Part;

/// More unsynced writes than this would hold back every other sync on the device.
const SYNC_BYTES: u64 = 4 << 20;

pub struct Pool<'a> {
    disk: &'a Disk,
    pub dir: PathBuf,
}

impl<'a> Pool<'a> {
    /// Keeps, and takes from the node's own folders, what it can of `wanted`, and drops the rest.
    pub fn open(
        disk: &'a Disk,
        dir: PathBuf,
        own: &Folders,
        wanted: &BTreeSet<Part>,
    ) -> Result<Self> {
        fs::create_dir_all(&dir).with_context(|| format!("cannot create {}", dir.display()))?;
        let names: BTreeSet<&str> = wanted.iter().map(|part| &*part.name).collect();
        for file in fs::read_dir(&dir)? {
            let file = file?;
            if !names.contains(file.file_name().to_string_lossy().trim_end_matches(".partial")) {
                folder::remove(&file.path())?;
            }
        }
        for own in [&own.genesis, &own.store] {
            let held: Vec<Part> = wanted.iter().filter(|part| holds(own, part)).cloned().collect();
            folder::link(disk, own, &dir, &held)?;
        }
        Ok(Self { disk, dir })
    }

    pub fn fill(&self, donor: &mut Donor, wanted: &BTreeSet<Part>) -> Result<()> {
        let lacking: Vec<&Part> = wanted.iter().filter(|part| !holds(&self.dir, part)).collect();
        let total: u64 = lacking.iter().map(|part| part.bytes).sum();
        let mut report = Report::new("copying state", "MB", total >> 20);
        let mut copied = 0;
        for part in lacking {
            self.fetch(donor, part, |offset| report.show((copied + offset) >> 20))?;
            copied += part.bytes;
        }
        Ok(self.disk.sync_dir(&self.dir)?)
    }

    fn fetch(&self, donor: &mut Donor, part: &Part, mut reached: impl FnMut(u64)) -> Result<()> {
        let (disk, path) = (self.disk, self.dir.join(&part.name));
        let partial = path.with_added_extension("partial");
        let (file, start) = match fs::metadata(&partial) {
            Ok(found) => (disk.open_for_write(&partial, Priority::Background)?, found.len()),
            Err(_) => (disk.create(&partial, Priority::Background)?, 0),
        };
        donor.read(part, start, |offset, chunk| {
            file.write_all_at(chunk, offset)?;
            if offset % SYNC_BYTES < chunk.len() as u64 {
                file.sync()?;
            }
            reached(offset);
            Ok(())
        })?;
        file.sync()?;
        if let Err(error) = forewarn_store::check_part(disk, &partial, |_| {}) {
            folder::remove(&partial)?;
            return Err(error)
                .with_context(|| format!("the copy from node {} is unsound", donor.id));
        }
        Ok(fs::rename(&partial, &path)?)
    }
}
