//! Fetching a store's parts from one donor, and checking a copied store before it is used.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use forewarn_audit::{Progress, check_store, is_genesis_state};
use forewarn_block::Genesis;
use forewarn_ledger::{decode_block, read_genesis};
use forewarn_log::LogReader;
use forewarn_recovery::{Peer, Result, ensure};
use forewarn_state::ScannedSums;
use forewarn_store::{Checkpoint, Graft, Store};
use forewarn_types::wire::Wire;
use forewarn_types::{Niceness, Position, alarm, start_thread};

use super::Start;
use crate::donor::{self, Donor};
use crate::failures::{of_ledger, of_store};
use crate::pool::Pool;
use crate::protocol::{Listing, Offer, Part};
use crate::saved::SavedDonor;
use crate::{Report, Site, folder};

/// More would take memory bandwidth from anything else on the machine, and wait for the disk.
const CHECK_THREADS_MAX: usize = 16;

impl Start<'_> {
    /// Makes the candidate from an archive, which has no genesis state.
    pub(super) fn import_checkpoint(&self, donor: &SavedDonor) -> Result<Position> {
        let site @ Site { disk, folders, .. } = self.site;
        *self.checkpoints_tried.borrow_mut().entry(donor.id()).or_default() += 1;
        folder::remove_all(disk, &site.staging())?;
        // It stands at the genesis until the last step, and must not pass for a candidate before then.
        let draft = site.staging().join("import");
        std::fs::create_dir(site.staging())?;
        let genesis = site.own_genesis(donor.copy_state(&draft)?)?;
        if !self.own.borrow().genesis_is_whole {
            disk.volume().create_dir_all(&folders.genesis)?;
            Checkpoint::hollow(&folders.genesis).map_err(of_store)?;
            disk.replace(folders.genesis_record(), &genesis.to_bytes())?;
        }
        disk.volume().rename(&draft, &site.candidate())?;
        Ok(Checkpoint::read(&site.candidate()).map_err(of_store)?.position)
    }

    /// See [`forewarn_recovery::Action::FetchState`].
    pub(super) fn fetch_parts(
        &self,
        donor: &mut Donor,
        keeps_store: bool,
    ) -> Result<Option<Position>> {
        let site @ Site { disk, folders, .. } = self.site;
        let (own, suspects) = (self.own.borrow(), self.suspects.borrow());
        let unreadable = suspects.parts();
        let Offer { genesis_record, genesis, store } = donor.offer()?;
        site.own_genesis(Genesis::from_bytes(&genesis_record)?)?;
        let offered = |part: &Part| genesis.parts.contains(part) || store.parts.contains(part);
        let lost = own.lacking.as_ref().filter(|_| keeps_store).map(|lacking| {
            let held = unreadable.iter().filter(|it| folder::holds(&folders.store, it));
            Vec::from_iter(lacking.iter().chain(held).cloned())
        });
        let repairs = lost.clone().filter(|parts| parts.iter().all(offered));
        let lost =
            lost.filter(|it| repairs.is_none() && !it.is_empty() && !self.was_rejected.get());
        let graft = lost.and_then(|lost| graft(&folders.store, &lost, &store));
        let is_graft = graft.is_some();
        let store = graft.unwrap_or(store);
        let for_store = repairs.as_ref().unwrap_or(&store.parts);
        let wanted: BTreeSet<Part> = genesis.parts.iter().chain(for_store).cloned().collect();
        let is_donors_own =
            |it: &&Part| !genesis.parts.contains(it) && !folder::holds(&folders.store, it);
        self.donors_own.replace(for_store.iter().filter(is_donors_own).cloned().collect());

        folder::remove_all(disk, &site.candidate())?;
        let trusts_own = !self.had_wrong_root.get();
        let pool = Pool::open(disk, site.pool(), trusts_own.then_some(folders), &wanted)?;
        pool.distrust(&Vec::from_iter(unreadable.iter().flat_map(|it| site.files_of(it))))?;
        if repairs.is_none() && own.lacking.as_ref().is_none_or(|it| !it.is_empty()) {
            // It can never be opened again, and the copy may need its room.
            let needed = store.parts.iter().map(|it| &*it.name).chain([folder::MANIFEST]);
            folder::remove_files(
                disk,
                &folders.store,
                &Vec::from_iter(needed.filter(|_| is_graft)),
            )?;
        }
        let first = (donor.id, donor.description.distance);
        pool.fill(donor, &wanted, |count| donor::find_more(site, first, count))?;
        if !own.genesis_is_whole || !unreadable.is_empty() {
            folder::assemble(disk, &pool.dir, &folders.genesis, &genesis)?;
        } else if !trusts_own {
            let held = wanted.iter().filter(|it| folder::holds(&folders.genesis, it)).cloned();
            folder::link(disk, &pool.dir, &folders.genesis, &Vec::from_iter(held))?;
        }
        if !own.has_genesis_record {
            disk.replace(folders.genesis_record(), &genesis_record)?;
        }
        if let Some(parts) = &repairs {
            return folder::link(disk, &pool.dir, &folders.store, parts).map(|()| None);
        }
        folder::assemble(disk, &pool.dir, &site.candidate(), &store)?;
        Ok(Some(Checkpoint::read(&site.candidate()).map_err(of_store)?.position))
    }
}

/// The sound parts of the store in `dir`, and as little of the `offered` one as makes up for the `lost`.
fn graft(dir: &Path, lost: &[Part], offered: &Listing) -> Option<Listing> {
    let graft = Graft::plan(dir, |name| lost.iter().any(|it| it.name == name), &offered.manifest)?;
    tracing::info!(files = lost.len(), "copying only the ranges of the lost files");
    Some(Listing { manifest: graft.manifest, parts: folder::parts(graft.checkpoint) })
}

impl Site {
    pub(super) fn install_candidate(&self, log: &LogReader, sums_bytes_max: usize) -> Result<()> {
        self.check_candidate(log, sums_bytes_max)?;
        let (candidate, store) = (self.candidate(), &self.folders.store);
        let listing = folder::listing(&candidate)?;
        folder::remove_files(&self.disk, store, &[])?;
        folder::assemble(&self.disk, &candidate, store, &listing)?;
        folder::remove_all(&self.disk, &candidate)
    }

    /// Scans the whole candidate against the state root of the block that it claims to hold. That also gives its sums.
    fn check_candidate(&self, log: &LogReader, sums_bytes_max: usize) -> Result<()> {
        let genesis = read_genesis(&self.data).map_err(of_ledger)?;
        let store = Store::open_to_check(&self.candidate(), self.disk.clone()).map_err(of_store)?;
        let position = store.position();
        ensure!(position.index <= log.end().index, "the log does not reach the copied store");
        let block = match position.block {
            0 => genesis.block(),
            number => {
                decode_block(&genesis.spec, number, &log.block(number)?).map_err(of_ledger)?
            }
        };
        let (root, number) = (block.header.state_root, position.block);
        let sum = |threads, progress: &Progress| {
            ScannedSums::of(&store, root, sums_bytes_max, threads, |it| progress.advance(it))
        };
        let Some(sums) = scan(sum).map_err(of_store)? else {
            let in_full =
                format!("the state at block {number} does not match its state root, {root}");
            return Err(alarm!(CopyRejected, "it does not match its state root")
                .in_full(in_full)
                .into());
        };
        tracing::info!(block = number, "the copy matches its state root");
        // They are right for this chain at that block, whichever store the node then opens.
        if sums_bytes_max > 0
            && let Err(error) = sums.save(&self.disk, &self.folders.sums, block.hash)
        {
            tracing::warn!(%error, "cannot save the copy's sums, so it will be scanned again");
        }
        drop(sums);
        // It has just been scanned, if the copy is made of the same files.
        let parts = |dir: &Path| Checkpoint::read(dir).map(folder::parts).ok();
        if is_genesis_state(&self.folders.genesis)
            && parts(&self.folders.genesis) != parts(&self.candidate())
        {
            self.check_genesis(&genesis)?;
        }
        Ok(())
    }

    /// The genesis state judges the store, so a wrong one would condemn every copy. It is dropped, as by a trim.
    fn check_genesis(&self, genesis: &Genesis) -> Result<()> {
        let dir = &self.folders.genesis;
        let store = Store::open_to_check(dir, self.disk.clone()).map_err(Into::into);
        let root = genesis.lattice.digest();
        match store
            .and_then(|it| scan(|threads, progress| check_store(&it, root, threads, progress)))
        {
            Ok(_) => {}
            Err(error @ forewarn_audit::Error::State { .. }) => {
                tracing::error!(
                    "the genesis state is wrong, and this node does without it: {error}"
                );
                Checkpoint::hollow(dir).map_err(of_store)?;
            }
            // The scrub finds damage, and has it mended.
            Err(error) => tracing::warn!("could not check the genesis state: {error}"),
        }
        Ok(())
    }
}

/// Runs `check` with its number of threads, and reports its progress.
fn scan<T: Send>(check: impl FnOnce(usize, &Progress) -> T + Send) -> T {
    let threads =
        std::thread::available_parallelism().map_or(1, usize::from).min(CHECK_THREADS_MAX);
    let (progress, (sender, result)) = (Progress::default(), mpsc::sync_channel(1));
    std::thread::scope(|scope| {
        let progress = &progress;
        start_thread(scope, "check-copy", move || {
            Niceness::Upkeep.set();
            sender.send(check(threads, progress))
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
