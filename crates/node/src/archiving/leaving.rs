//! Lets go of a node's former volumes, and of the segments that 0.4.0 left in its present one, once its
//! history is safe without them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forewarn_archive::{Archive, Visit};
use forewarn_cluster::ClusterState;
use forewarn_cluster::archives::{ArchiveId, Job, Task};
use forewarn_recovery::holds;
use forewarn_rejoin::{Archived, Pace};
use forewarn_types::Position;

use super::{Archiver, Place, Reached, Volume};

const RETRY: Duration = Duration::from_secs(2);

pub fn start(archiver: &Arc<Archiver>) -> io::Result<()> {
    let folders = archiver.formers.folders().into_iter();
    let mut places = BTreeMap::from_iter(folders.map(|it| (it.clone(), Place::new(it.into()))));
    if !places.is_empty() {
        archiver.repeat(move |own| own.find_formers(&mut places))?;
        let mut periods_read = BTreeMap::new();
        archiver.repeat(move |own| own.leave_formers(&mut periods_read))?;
    }
    let Some(volume) = archiver.volume.clone() else { return Ok(()) };
    let (mut done, mut files) = (Position::default(), None);
    archiver.repeat(move |own| {
        if let Some(base) = own.safe_base(&own.own.ledger.cluster()).filter(|it| *it != done) {
            match own.remove_segments(&volume, (done, base), &mut files) {
                Ok(true) => return done = base,
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!("old segments stay in {} for now: {error}", volume.dir.display())
                }
            }
            std::thread::sleep(RETRY);
        }
    })
}

impl Archiver {
    fn find_formers(&self, places: &mut BTreeMap<PathBuf, Place>) {
        let (state, needed) = (self.own.ledger.cluster(), self.formers.folders());
        places.retain(|folder, _| needed.contains(folder));
        let find = |objects| Archive::find(objects, &self.cluster, state.archives());
        let found = places.values_mut().flat_map(|it| it.reach(self.key_file.as_deref(), find));
        *self.formers.reached.lock() = found.collect();
    }

    /// An archive that was copied by hand has the old one's id, and perhaps not all its objects. Any may have lost
    /// some since it was filled. So each is read through first, and repaired.
    fn leave_formers(&self, periods_read: &mut BTreeMap<ArchiveId, u64>) {
        let state = self.own.ledger.cluster();
        let base = self.safe_base(&state).filter(|_| !self.formers.folders().is_empty());
        let Some(base) = base else { return };
        let rate = RefCell::new(Pace::new(self.upkeep.copy_rate.as_u64()));
        let own = state.archives().iter().filter(|it| it.1.nodes.contains_key(&self.id));
        for (&archive, holding) in own.filter(|it| it.1.counts(state.nodes())) {
            let read = periods_read.entry(archive).or_default();
            for period in holding.first_period().max(*read)..holding.periods() {
                let job = Job { archive, task: Task::Repair, period, step: 0 };
                let archives = &Vec::from_iter(self.readable(&state).map(|it| it.for_jobs));
                let pace = &|bytes| {
                    rate.borrow_mut().pay(bytes);
                    Ok(())
                };
                let visit =
                    Visit { job, state: state.archives(), archives, source: &self.own, pace };
                if !matches!(visit.run(), Ok((_, None))) {
                    self.machine.lock().doubt(archive, period);
                    return std::thread::sleep(RETRY);
                }
                *read = period + 1;
            }
        }
        // That may have taken days.
        if !self.upkeep.archive.is_empty() && !self.sees_safe(1..=base.block) {
            return std::thread::sleep(RETRY);
        }
        // The alarm stays until this works.
        let _ = self.formers.forget();
    }

    /// `left` are the files that are still there, once they have been listed. Those before `done` have gone.
    /// False if the archive does not show their blocks.
    fn remove_segments(
        &self,
        volume: &Volume,
        (done, base): (Position, Position),
        left: &mut Option<Vec<PathBuf>>,
    ) -> forewarn_log::Result<bool> {
        let files = match left {
            Some(files) => files,
            None => left.insert(self.own.log.tagged_files(&volume.dir, &self.cluster)?),
        };
        if !files.is_empty() && !self.sees_safe(done.block + 1..=base.block + 1) {
            return Ok(false);
        }
        while let Some(file) = files.last()
            && self.own.log.remove_if_before(file, base)?
        {
            files.pop();
        }
        Ok(true)
    }

    /// The log's base, if all before it is safe in the archives that the node's places have now.
    fn safe_base(&self, state: &ClusterState) -> Option<Position> {
        let logged = state.archives().reach_of(self.id);
        let is_logged = |it: &Reached| logged.contains_key(&it.for_jobs.id());
        let is_current = self.has_caught_up.load(Relaxed)
            && self.reached.lock().iter().all(|it| it.as_ref().is_some_and(is_logged));
        let cover = state.archives().cover(state.nodes(), self.id, self.upkeep.keeping(), 0);
        let safe =
            self.upkeep.keeping().map_or(self.annex.last_block(state.archives()), |_| cover.safe);
        Some(self.own.log.base()).filter(|it| is_current && holds(*it, safe))
    }
}
