//! Lets go of a node's former archives, and of the segments that 0.4.0 left in its volume, once its
//! history is safe without them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use forewarn_archive::{Archive, Source, Visit};
use forewarn_cluster::archives::{ArchiveId, Holding, Job, Keeping, Task};
use forewarn_cluster::{ClusterState, Command, Order, Orderer};
use forewarn_config::Location;
use forewarn_recovery::holds;
use forewarn_rejoin::{Archived, Pace};
use forewarn_types::alarm::{Alarm, Code};
use forewarn_types::wire::Wire;
use forewarn_types::{Payload, Position};

use super::{Archiver, InReach, Own, Place, Reached, Volume};

const RETRY: Duration = Duration::from_secs(2);

/// One place, under each key that the node has used.
type Keyed = Vec<(Option<PathBuf>, Place)>;

pub fn start(archiver: &Arc<Archiver>) -> io::Result<()> {
    // A node that has never had an archive would otherwise read the end of its log twice at every start.
    let has_any = archiver.own.ledger.cluster().archives().iter().any(|it| !it.1.is_volume);
    if has_any || !archiver.upkeep.archive.is_empty() {
        archiver.formers.note_earlier(|| archiver.logged_shared());
    }
    let all = archiver.formers.all().into_iter();
    let earlier = archiver.formers.keys().into_iter().filter(|it| *it != archiver.key_file);
    let keys = Vec::from_iter([archiver.key_file.clone()].into_iter().chain(earlier));
    let under_each =
        |at: &Location| keys.iter().map(|it| (it.clone(), Place::new(at.clone()))).collect();
    let mut places = Vec::from_iter(all.map(|it| (it.clone(), under_each(&it))));
    if !places.is_empty() || archiver.formers.has_unplaced() {
        let mut wants_shared = false;
        archiver.repeat(move |own| {
            let id = |it: &Option<Reached>| Some(it.as_ref()?.for_jobs.id());
            let found = Vec::from_iter(own.reached.lock().iter().map(id));
            // It is tried again.
            let _ = own
                .formers
                .note_found(&found, own.own.ledger.cluster().nodes().get(own.id).is_some());
            wants_shared = wants_shared || own.lacks_something();
            own.find_formers(&mut places, wants_shared)
        })?;
        let mut periods_read = BTreeMap::new();
        archiver.repeat(move |own| own.leave_formers(&mut periods_read))?;
    }
    if archiver.upkeep.archive.is_empty() && archiver.formers.has_links() {
        archiver.repeat(|own| own.formers.look_at_links(&own.own.log))?;
    }
    let Some(volume) = archiver.volume.clone() else { return Ok(()) };
    let (mut done, mut files) = (Position::default(), None);
    archiver.repeat(move |own| {
        if let Some(base) = own.safe_base(&own.own.ledger.cluster(), 0).filter(|it| *it != done) {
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
    /// The shared archives that this node may need, and of which it has no place noted.
    pub fn unplaced(&self) -> BTreeSet<ArchiveId> {
        self.formers.earlier().unwrap_or_else(|| self.logged_shared())
    }

    /// The shared archives that the log has this node reach, also past the store's last save, and any that has more
    /// than all those in use. Until its founding is applied, the state is empty or an earlier cluster's, and only the log
    /// counts.
    fn logged_shared(&self) -> BTreeSet<ArchiveId> {
        let Own { ledger, log, .. } = &self.own;
        let (mut read, state) = (ledger.position().index, ledger.cluster());
        let is_own = state.nodes().founded_at == ledger.logged_founding();
        let state = if is_own { state } else { Arc::default() };
        let used = state.archives().iter().filter(|it| !it.1.nodes.is_empty());
        let most = used.map(|it| it.1.periods()).max().filter(|_| !self.upkeep.archive.is_empty());
        let is_ahead = |it: &Holding| !it.is_volume && most.is_some_and(|most| it.periods() > most);
        let ahead = state.archives().iter().filter(|it| is_ahead(it.1)).map(|it| *it.0);
        if is_own && state.nodes().get(self.id).is_none() {
            return ahead.collect();
        }
        let mut reach = state.archives().reach_of(self.id);
        let end = log.end().index;
        while read < end
            && let Ok(entries @ [.., last]) = self.own.entries(read + 1).as_deref()
        {
            for entry in entries {
                if let Payload::Command(bytes) = &entry.payload
                    && let Ok(Order { by, command: Command::ReachArchives(later), .. }) =
                        Order::from_bytes(bytes)
                    && by == Orderer::Node(self.id)
                {
                    reach.extend(later);
                }
            }
            read = last.id.index;
        }
        reach.into_iter().filter(|it| it.1 != Keeping::Own).map(|it| it.0).chain(ahead).collect()
    }

    /// The archives that the log has this node reach. A replica tells the log nothing, so its places count as they are.
    fn used<'a>(&self, state: &'a ClusterState) -> BTreeMap<ArchiveId, &'a Holding> {
        let found = Vec::from_iter(self.reached.lock().iter().flatten().map(|it| it.for_jobs.id()));
        let is_used = |(id, it): &(&ArchiveId, &Holding)| match state.nodes().get(self.id) {
            Some(_) => it.nodes.contains_key(&self.id),
            None => found.contains(id),
        };
        state.archives().iter().filter(is_used).map(|(id, it)| (*id, it)).collect()
    }

    /// Until then a shared archive that was left is not touched. It may have been left because it hangs.
    fn lacks_something(&self) -> bool {
        let (state, base) = (self.own.ledger.cluster(), self.own.log.base());
        let own = self.used(&state).into_iter();
        let is_a_fault =
            |it: &Alarm| matches!(it.code(), Code::ArchiveDamaged | Code::ArchiveFailing);
        !holds(base, own.map(|it| it.1.last_block()).max().unwrap_or(0))
            || self.alarms.lock().iter().any(is_a_fault)
    }

    fn find_formers(&self, places: &mut Vec<(Location, Keyed)>, wants_shared: bool) {
        let (state, needed, volumes) =
            (self.own.ledger.cluster(), self.formers.all(), self.formers.volumes());
        places.retain(|it| needed.contains(&it.0));
        let find = |objects| Archive::find(objects, &self.cluster, state.archives());
        let wanted = places.iter_mut().filter(|it| wants_shared || volumes.contains(&it.0));
        let (mut found, mut failure) = (Vec::new(), None);
        for (_, keyed) in wanted {
            let mut tries = keyed.iter_mut().map(|(key, place)| place.reach(key.as_deref(), find));
            let first = tries.next().expect("there is the present key");
            match first.or_else(|why| tries.find_map(Result::ok).ok_or(why)) {
                Ok(reached) => found.push(reached),
                Err(why) => failure = Some(why.to_string()),
            }
        }
        (*self.formers.reached.lock(), *self.formers.failure.lock()) = (found, failure);
        if wants_shared && needed.iter().any(|it| matches!(it, Location::Bucket { .. })) {
            std::thread::sleep(RETRY);
        }
    }

    /// An archive that was copied by hand has the old one's id, and perhaps not all its objects. Any may have lost
    /// some since it was filled. So one is read through first, and repaired. It can then repair the others.
    fn leave_formers(&self, periods_read: &mut BTreeMap<ArchiveId, u64>) {
        let state = self.own.ledger.cluster();
        let given_up = state.archives().beginning().unwrap_or_default().after.block;
        let base = self.safe_base(&state, given_up).filter(|_| self.formers.are_needed());
        let Some(base) = base else { return };
        if self.annex_lacks_summaries() {
            return;
        }
        // The index follows a log that has grown backwards by fetching each piece, perhaps from a former archive.
        let own = self.used(&state).into_iter();
        let first = state.archives().beginning().unwrap_or_default().period;
        let held = own.map(|it| it.1.periods()).fold(self.annexed_periods().max(first), u64::max);
        if base.block > 0 && self.own.ledger.index().first_period() > held {
            return;
        }
        let rate = RefCell::new(Pace::new(self.upkeep.copy_rate.as_u64()));
        // A replica leaves that to the members.
        let own = state.archives().iter().filter(|it| it.1.nodes.contains_key(&self.id));
        let mut own = own.filter(|it| it.1.counts(state.nodes()));
        if let Some((&archive, holding)) = own.find(|it| holds(base, it.1.last_block())) {
            // Until then only the former one can be restored from.
            let first = self.machine.lock().first_restorable(archive, state.archives());
            let is_outdone = !holding.has_checkpoint_from(first)
                && state.archives().iter().any(|it| it.1.has_checkpoint_from(first));
            if holding.tip.is_some() && (is_outdone || !state.archives().can_restore(holding)) {
                return;
            }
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

    /// The log's base, if all between block `given_up` and it is safe in the archives that the node's places have now.
    fn safe_base(&self, state: &ClusterState, given_up: u64) -> Option<Position> {
        let logged = self.used(state);
        let is_logged = |it: &Reached| logged.contains_key(&it.for_jobs.id());
        let is_current = self.is_current()
            && self.reached.lock().iter().all(|it| it.as_ref().is_some_and(is_logged));
        let annexed = self.annex.last_block(state.archives());
        let safe = match self.upkeep.keeping() {
            None => annexed,
            // These blocks have left the log already.
            Some(Keeping::Own) => {
                state.archives().volume_of(self.id).map_or(0, Holding::last_block_if_sound)
            }
            Some(_) => state.archives().safe_block(state.nodes()),
        };
        Some(self.own.log.base()).filter(|it| is_current && holds(*it, safe.max(given_up)))
    }
}
