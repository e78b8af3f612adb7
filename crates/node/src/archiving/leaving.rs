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
use forewarn_cluster::archives::{Job, Task};
use forewarn_recovery::holds;
use forewarn_rejoin::Pace;
use forewarn_types::Position;

use super::{Archiver, Place, Reached, Volume};

const RETRY: Duration = Duration::from_secs(2);

pub fn start(archiver: &Arc<Archiver>) -> io::Result<()> {
    let folders = archiver.formers.folders().into_iter();
    let mut places = BTreeMap::from_iter(folders.map(|it| (it.clone(), Place::new(it.into()))));
    if !places.is_empty() {
        archiver.repeat(move |own| own.find_formers(&mut places))?;
        let mut periods_read = 0;
        archiver.repeat(move |own| own.leave_formers(&mut periods_read))?;
    }
    let Some(volume) = archiver.volume.clone() else { return Ok(()) };
    let (mut tried, mut files) = (Position::default(), None);
    archiver.repeat(move |own| {
        if let Some(base) = own.safe_base(&own.own.ledger.cluster()).filter(|it| *it != tried) {
            tried = base;
            if let Err(error) = own.remove_segments(&volume, base, &mut files) {
                tracing::warn!("old segments stay in {} for now: {error}", volume.dir.display());
            }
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

    /// A volume that was copied by hand has the old one's id, and perhaps not all its objects. So it is read
    /// through first, and repaired.
    fn leave_formers(&self, periods_read: &mut u64) {
        let state = self.own.ledger.cluster();
        if self.formers.folders().is_empty() || self.safe_base(&state).is_none() {
            return;
        }
        let own = state.archives().iter().find(|it| it.1.owner() == Some(self.id));
        *periods_read = own.map_or(0, |it| it.1.first_period()).max(*periods_read);
        let rate = RefCell::new(Pace::new(self.upkeep.copy_rate.as_u64()));
        while let Some((&archive, _)) = own.filter(|it| *periods_read < it.1.periods()) {
            let job = Job { archive, task: Task::Repair, period: *periods_read, step: 0 };
            let archives = &Vec::from_iter(self.readable(&state).map(|it| it.for_jobs));
            let pace = &|bytes| {
                rate.borrow_mut().pay(bytes);
                Ok(())
            };
            match (Visit { job, state: state.archives(), archives, source: &self.own, pace }).run()
            {
                Ok((_, None)) => *periods_read += 1,
                _ => {
                    self.machine.lock().doubt(archive, job.period);
                    return std::thread::sleep(RETRY);
                }
            }
        }
        // The alarm stays until this works.
        let _ = self.formers.forget();
    }

    /// `left` are the files that are still there, once they have been listed.
    fn remove_segments(
        &self,
        volume: &Volume,
        base: Position,
        left: &mut Option<Vec<PathBuf>>,
    ) -> forewarn_log::Result<()> {
        let files = match left {
            Some(files) => files,
            None => left.insert(self.own.log.tagged_files(&volume.dir, &self.cluster)?),
        };
        while let Some(file) = files.last()
            && self.own.log.remove_if_before(file, base)?
        {
            files.pop();
        }
        Ok(())
    }

    /// The log's base, if all before it is safe in the archives that the node's places have now.
    fn safe_base(&self, state: &ClusterState) -> Option<Position> {
        let logged = state.archives().reach_of(self.id);
        let is_logged = |it: &Reached| logged.contains_key(&it.for_jobs.id());
        let is_current = self.has_caught_up.load(Relaxed)
            && self.reached.lock().iter().all(|it| it.as_ref().is_some_and(is_logged));
        let cover = state.archives().cover(state.nodes(), self.id, self.upkeep.keeping(), 0);
        Some(self.own.log.base()).filter(|it| is_current && holds(*it, cover.safe))
    }
}
