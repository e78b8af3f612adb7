//! Makes the runs durable, behind the flushes and merges that change them.
//!
//! The block log can replay whatever the manifest lacks, so nothing has to wait for a sync. Readers
//! get a new part as soon as it is written, and about once a second a *save* syncs the parts that
//! are still in use and replaces the manifest. One that is merged away sooner is never synced.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use forewarn_types::wire::DecodeError;

use crate::legacy::{self, Legacy};
use crate::manifest::Manifest;
use crate::options::{BUFFER_APPLIES_MAX, BUFFER_BYTES_MAX};
use crate::run::{OpenPart, Part, Run};
use crate::shared::{Shared, parts};
use crate::{Error, Result};

const INTERVAL: Duration = Duration::from_secs(1);

/// What the folder holds durably.
pub struct Saved {
    pub manifest: Manifest,
    /// Why no manifest may be written again. A failed sync may have dropped its pages, and the next would
    /// succeed without them. Or the store is condemned, and its manifest is removed to say so.
    pub lost: Option<Error>,
}

impl Saved {
    pub fn new(manifest: Manifest) -> Self {
        Self { manifest, lost: None }
    }
}

/// The difference between the runs and the manifest.
#[derive(Default)]
pub struct Unsaved {
    is_changed: bool,
    is_failing: bool,
    flushes: usize,
    /// The parts that a crash could leave named.
    named: HashSet<u64>,
    /// Named, but no longer in any run.
    retired: Vec<Part>,
}

impl Unsaved {
    pub fn new(manifest: &Manifest) -> Self {
        Self { named: manifest.part_ids(), ..Self::default() }
    }

    /// Notes an edit that took `gone` out of the runs, and returns those that can be removed now.
    pub fn note(&mut self, is_flush: bool, gone: Vec<Part>) -> Vec<Part> {
        self.is_changed = true;
        self.flushes += usize::from(is_flush);
        self.retired.extend(gone.iter().map(Part::bare));
        self.take_unnamed()
    }

    /// Notes a change to the manifest that is not in the runs.
    pub fn touch(&mut self) {
        self.is_changed = true;
    }

    fn take_unnamed(&mut self) -> Vec<Part> {
        let is_unnamed = |part: &mut Part| !self.named.contains(&part.summary.id);
        self.retired.extract_if(.., is_unnamed).collect()
    }
}

/// Saves now and then, until the store closes.
pub fn run(shared: &Shared) {
    while shared.pause(INTERVAL) {
        if let Err(error) = shared.save() {
            shared.back_off("save", error, Duration::ZERO);
        }
    }
}

impl Shared {
    /// Returns once every edit before the call is durable.
    pub fn save(&self) -> Result<()> {
        let mut saved = self.saved.lock();
        let mut unsaved = self.unsaved.lock();
        if !std::mem::take(&mut unsaved.is_changed) {
            return Ok(());
        }
        let (version, flushes) = (self.version(), unsaved.flushes);
        let summarise = |run: &Run| Run {
            id: run.id,
            blocks: run.blocks.clone(),
            parts: run.parts.iter().map(|part| part.summary).collect(),
        };
        let tie = self.ties.lock().at(version.flushed.index);
        let manifest = Manifest {
            salt: self.salt,
            position: version.flushed,
            runs: version.runs.iter().map(summarise).collect(),
            annex: self.annexes.lock().at(version.flushed.index).sound(),
            legacy: if tie.is_some() { Legacy::default() } else { saved.manifest.legacy.clone() },
            tie,
        };
        // Until the rename is durable, a crash could leave either manifest.
        unsaved.named.extend(manifest.part_ids());
        let synced = saved.manifest.part_ids();
        let fresh = parts(&version.runs).filter(|part| !synced.contains(&part.summary.id));
        let fresh: Vec<_> = fresh.map(|part| part.open.clone()).collect();
        drop((unsaved, version));

        let written = self.write_manifest(&mut saved, &fresh, &manifest);
        let mut unsaved = self.unsaved.lock();
        unsaved.is_failing = written.is_err();
        unsaved.is_changed |= written.is_err();
        written?;
        (unsaved.named, unsaved.flushes) = (manifest.part_ids(), unsaved.flushes - flushes);
        let unnamed = unsaved.take_unnamed();
        drop(unsaved);
        self.progress.lock().saved = manifest.position;
        let before = std::mem::replace(&mut saved.manifest, manifest);
        for part in before.legacy.parts().filter(|_| tie.is_some()) {
            self.remove_file(&self.dir.join(part.file_name(legacy::EXTENSION)));
        }
        self.remove(unnamed);
        Ok(())
    }

    /// Saves if a crash would otherwise replay more than a full-sized buffer beyond those in
    /// memory. Also if saves are failing, as no part can then be removed to make room for more.
    pub fn save_if_overdue(&self) -> Result<()> {
        let entries = self.version().flushed.index.saturating_sub(self.progress.lock().saved.index);
        let unsaved = self.unsaved.lock();
        let is_overdue = unsaved.is_failing
            || unsaved.flushes * self.budget.buffer_bytes() > BUFFER_BYTES_MAX
            || entries > BUFFER_APPLIES_MAX as u64;
        drop(unsaved);
        if is_overdue { self.save() } else { Ok(()) }
    }

    fn write_manifest(
        &self,
        saved: &mut Saved,
        fresh: &[Arc<OpenPart>],
        manifest: &Manifest,
    ) -> Result<()> {
        saved.lost.clone().map_or(Ok(()), Err)?;
        for part in fresh {
            if let Err(error) = part.file.open_to_sync(&self.disk)?.sync() {
                tracing::error!(%error, "cannot sync a part");
                let error = part.file.damaged(0)(DecodeError("the file could not be synced"));
                return Err(saved.lost.insert(self.noticed(error)).clone());
            }
        }
        self.before_save.get().inspect(|prepare| prepare(manifest.position));
        self.step("parts written")?;
        manifest.write(&self.disk, &self.dir)?;
        self.step("manifest replaced")
    }
}
