//! Fetching what a start lacks from one donor, and checking a store before it is used.

use std::collections::BTreeSet;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, ensure};
use forewarn_audit::{Progress, check_store};
use forewarn_block::Genesis;
use forewarn_ledger::decode_block;
use forewarn_log::{LogReader, LogWriter};
use forewarn_store::Store;
use forewarn_types::alarm;
use forewarn_types::wire::Wire;
use forewarn_types::{Niceness, start_thread};

use super::{OwnStore, Survey};
use crate::donor::{self, Donor};
use crate::pool::Pool;
use crate::protocol::{Offer, Part, Standing};
use crate::upkeep::ARCHIVING;
use crate::{Report, Site, folder, log};

/// A node this far behind copies the log from a follower, to spare the leader.
const FAR_BEHIND_SEGMENTS: u64 = 2;
/// More would take memory bandwidth from anything else on the machine, and wait for the disk.
const CHECK_THREADS_MAX: usize = 16;

impl Site {
    pub(super) fn is_far_behind(&self, donor: &Donor) -> bool {
        donor.description.unapplied_bytes > FAR_BEHIND_SEGMENTS * self.upkeep.segment.as_u64()
    }

    /// One attempt with one donor.
    pub(super) fn fetch(
        &self,
        mut donor: Donor,
        survey: &Survey,
        writer: &mut LogWriter,
        reader: &LogReader,
    ) -> Result<()> {
        tracing::info!(donor = donor.id, block = donor.description.position.block, "copying");
        let applied = survey.applied();
        // A folder that has never been used, in a cluster that has run.
        if reader.shape().is_unused(writer.term())
            && donor.description.position.index > reader.end().index
        {
            self.mark_emptied()?;
        }
        // Applying a byte of log takes longer than copying and checking a byte of store.
        let kept = survey.store.as_ref().filter(|store| {
            !self.is_far_behind(&donor) || donor.description.unapplied_bytes < store.bytes
        });
        let whole = survey.genesis_is_whole && kept.is_some_and(|store| store.lacking.is_empty());
        let whole = whole && survey.unreadable.is_empty();
        let candidate = if whole { None } else { self.fetch_parts(&mut donor, survey, kept)? };
        // The node's own volume may have no room for the whole log.
        let archive = |copied| self.note(ARCHIVING, self.archive_old(reader, copied));
        log::copy(&mut donor, writer, reader, applied, archive)?;
        let Some(genesis) = candidate else {
            ensure!(reader.end().index >= applied.max(1), "node {} is too far behind", donor.id);
            return Ok(());
        };
        // Ending the call lets the donor free its checkpoint.
        drop(donor);
        self.check_candidate(&genesis, reader)?;
        let (candidate, store) = (self.candidate(), &self.folders.store);
        let listing = folder::listing(&candidate)?;
        folder::remove_files(&self.disk, store, &[])?;
        folder::assemble(&self.disk, &candidate, store, &listing)?;
        folder::remove_all(&self.disk, &candidate)?;
        match donor::find(self, reader.end().index).first_mut() {
            Some(donor) => log::copy(donor, writer, reader, reader.end().index, archive),
            None => Ok(()),
        }
    }

    /// Completes the genesis, and the `kept` store if the donor has every part that it lacks.
    /// Otherwise the donor's store becomes the candidate, and this returns its genesis.
    fn fetch_parts(
        &self,
        donor: &mut Donor,
        survey: &Survey,
        kept: Option<&OwnStore>,
    ) -> Result<Option<Genesis>> {
        let Offer { genesis_record, genesis: first, store } = donor.offer()?;
        let genesis = self.own_genesis(Genesis::from_bytes(&genesis_record)?)?;
        let offered = |part: &Part| first.parts.contains(part) || store.parts.contains(part);
        let mends = |kept: &OwnStore| {
            let held = survey.unreadable.iter().filter(|it| folder::holds(&self.folders.store, it));
            Vec::from_iter(kept.lacking.iter().chain(held).cloned())
        };
        let mends = kept.map(mends).filter(|parts| parts.iter().all(offered));
        let for_store = mends.as_ref().unwrap_or(&store.parts);
        let wanted: BTreeSet<Part> = first.parts.iter().chain(for_store).cloned().collect();

        folder::remove_all(&self.disk, &self.candidate())?;
        let pool = Pool::open(&self.disk, self.pool(), &self.folders, &wanted)?;
        pool.distrust(&Vec::from_iter(survey.unreadable.iter().flat_map(|it| self.files_of(it))))?;
        if mends.is_none() && survey.store.as_ref().is_none_or(|own| !own.lacking.is_empty()) {
            // It can never be opened again, and the copy may need its room.
            folder::remove_files(&self.disk, &self.folders.store, &[])?;
        }
        let id = donor.id;
        let is_other = |it: &Donor| it.id != id && it.description.standing != Standing::Leader;
        let find_others = || donor::find(self, u64::MAX).into_iter().filter(is_other).collect();
        pool.fill(donor, &wanted, find_others)?;
        if !survey.genesis_is_whole || !survey.unreadable.is_empty() {
            folder::assemble(&self.disk, &pool.dir, &self.folders.genesis, &first)?;
        }
        if survey.genesis.is_none() {
            self.disk.replace(self.folders.genesis_record(), &genesis_record)?;
        }
        match &mends {
            Some(parts) => folder::link(&self.disk, &pool.dir, &self.folders.store, parts)?,
            None => folder::assemble(&self.disk, &pool.dir, &self.candidate(), &store)?,
        }
        Ok(mends.is_none().then_some(genesis))
    }

    /// Scans the whole candidate against the state root of the block that it claims to hold.
    fn check_candidate(&self, genesis: &Genesis, log: &LogReader) -> Result<()> {
        let checked = || {
            let store = Store::open(&self.candidate(), self.disk.clone(), Default::default())?;
            let position = store.position();
            ensure!(position.index <= log.end().index, "the log does not reach the copied store");
            let state_root = match position.block {
                0 => genesis.lattice.digest(),
                number => {
                    decode_block(&genesis.spec, number, &log.block(number)?)?.header.state_root
                }
            };
            let entries = scan(&store, state_root)?;
            tracing::info!(block = position.block, entries, "the copy matches its state root");
            Ok(())
        };
        let Err(error) = checked() else { return Ok(()) };
        if let Some(forewarn_log::Error::Damaged { index, .. }) = error.downcast_ref() {
            log::repair(self, log, *index)?;
        }
        let audit = error.downcast_ref::<forewarn_audit::Error>();
        if let Some(cause) = error.downcast_ref().or(audit.and_then(store_error)) {
            self.discard_damaged(cause);
        }
        let rejected = "the copied store is rejected";
        let alarm = match audit {
            Some(forewarn_audit::Error::State { .. }) => {
                alarm!(CopyRejected, "{}: it does not match its state root", rejected)
            }
            _ => alarm!(CopyRejected, "{}", rejected),
        };
        Err(alarm.in_full(format_args!("{rejected}: {error:#}")).into())
    }
}

fn store_error(error: &forewarn_audit::Error) -> Option<&forewarn_store::Error> {
    if let forewarn_audit::Error::Store(cause) = error { Some(cause) } else { None }
}

fn scan(store: &Store, state_root: alloy_primitives::B256) -> forewarn_audit::Result<u64> {
    let threads =
        std::thread::available_parallelism().map_or(1, usize::from).min(CHECK_THREADS_MAX);
    let (progress, (sender, result)) = (Progress::default(), mpsc::sync_channel(1));
    std::thread::scope(|scope| {
        let progress = &progress;
        start_thread(scope, "check-copy", move || {
            Niceness::Upkeep.set();
            sender.send(check_store(store, state_root, threads, progress))
        });
        let mut report = Report::new("checking the copy", "entries", 0);
        loop {
            match result.recv_timeout(Duration::from_secs(1)) {
                Err(RecvTimeoutError::Timeout) => report.show(progress.now().1),
                result => return result.expect("the scan does not panic"),
            }
        }
    })
}
