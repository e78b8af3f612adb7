//! Decides a node's share of the archives' work, what it tells the log, and its alarms. It does no I/O.
//!
//! Nobody hands out work. The cluster's state says which job is next in each of an archive's lanes, and
//! ranks the nodes for it. The first begins at once, and each later one after waiting that much longer
//! for the lane to move. Whoever last got a job done ranks first, so a node that is down costs one wait.
//! Two nodes at one job only waste effort.
//!
//! A *place* is an entry of `upkeep.archive`. A node does one job at a time in each lane of each place, so
//! a slow one holds up no other.

mod roll;

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Range;

use forewarn_cluster::archives::{
    ArchiveId, Archives, Finding, Holding, Job, Keeping, LANES, Reach, Task,
};
use forewarn_cluster::{ClusterState, Command};
use forewarn_types::alarm::Alarm;
use forewarn_types::{NodeId, alarm};

use self::roll::Roll;
use crate::archive::digest;
use crate::{Absent, Error, Result, RollCall};

/// The wait after a failure doubles this many times.
const DOUBLINGS_MAX: u32 = 5;
/// An archive that lacks more periods than this is not keeping up: an hour's, at 20,000 payments a second.
const BEHIND_MAX: u64 = 36;
/// A checkpoint is due before its time once the periods since the last are this many, and this many times
/// its size.
const PERIODS_PER_CHECKPOINT: u64 = 8;
/// Periods in which reads have met damage, for each place. More are met again, or left to the scrub.
const DOUBTS_MAX: usize = 64;

/// In milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// For each node that ranks higher. A job should take less.
    pub patience: u64,
    /// After a first failure.
    pub retry: u64,
    /// Between looks at which archive is in a place.
    pub look: u64,
    /// Between two passes of the scrub.
    pub scrub: u64,
    /// Between two periods of a pass.
    pub scrub_gap: u64,
    /// The most between two checkpoints.
    pub checkpoint: u64,
}

/// What the node knows now.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub state: &'a ClusterState,
    /// How many of the first periods it has frozen, and the cluster has checked.
    pub ready_periods: u64,
    pub checked_block: u64,
    /// Its log has only the blocks after this one.
    pub base_block: u64,
    /// How much longer than other jobs a checkpoint may take.
    pub checkpoint_ms: u64,
    pub leader: Option<NodeId>,
    /// Never goes back.
    pub now_ms: u64,
    /// Unix time. Only the scrub goes by it.
    pub wall_ms: u64,
}

pub struct Retention {
    id: NodeId,
    keeping: Keeping,
    timing: Timing,
    places: Vec<Place>,
    /// The periods that no archive has, nor this node's log, if the newest seal is lost too.
    pub missing: Option<Range<u64>>,
}

#[derive(Default)]
struct Place {
    /// Which archive is there, and since when this node has known that.
    archive: Option<(ArchiveId, u64)>,
    look_at_ms: u64,
    /// Why the last look failed.
    unreachable: Option<String>,
    /// Why its head could not be written, and how many times running.
    unpinned: Option<(String, u32)>,
    /// That was for damage: to a checkpoint's tail, or else to the newest period.
    doubts_tail: bool,
    doubts_tip: bool,
    /// Whether a damaged head has just been given up, and until when that has an alarm.
    lost_head: (bool, u64),
    /// Periods in which a read or a roll call of this node has met damage. It looks at each before it tells the log.
    doubts: BTreeSet<u64>,
    lanes: [Watch; LANES],
    /// It outlasts an outage.
    roll: Roll,
}

/// A node's view of one lane.
#[derive(Default)]
struct Watch {
    /// The step at which a job is due, and since when.
    due: Option<(u64, u64)>,
    /// The same for the lane's [`progress`].
    stalled: Option<(u64, u64)>,
    /// The period that its last job wrote.
    written: Option<u64>,
    /// Until the log has it, or has moved on.
    report: Option<(Job, Finding)>,
    failures: u32,
    rest_until_ms: u64,
    /// Why its last job failed, and at what [`progress`].
    failure: Option<(u64, String)>,
}

impl Retention {
    pub fn new(id: NodeId, places: usize, keeping: Keeping, timing: Timing) -> Self {
        let places = (0..places).map(|_| Place::default()).collect();
        Self { id, keeping, timing, places, missing: None }
    }

    /// Whether to do [`Archive::reach`](crate::Archive::reach) now, and tell [`Self::looked`].
    pub fn should_look(&self, place: usize, now_ms: u64) -> bool {
        self.places[place].look_at_ms <= now_ms
    }

    /// For a lane in which this node is idle: a [`Visit`](crate::Visit) to do, and tell [`Self::visited`] of.
    pub fn job(&mut self, place: usize, lane: usize, view: &View) -> Option<Job> {
        self.observe(view);
        let is_first = self.first_with(self.places[place].id()) == Some(place);
        let (archive, holding) = self.places[place].holding(view).filter(|_| is_first)?;
        let Place { doubts, lanes, roll, doubts_tail, doubts_tip, .. } = &mut self.places[place];
        doubts.extend(holding.tip.filter(|_| take(doubts_tip)).map(|it| it.period));
        let is_news = |it: &u64| {
            !holding.suspects.contains_key(it) && !view.state.archives().lost().contains(it)
        };
        doubts.retain(|it| is_news(it) && holding.has(*it) && holding.may_scrub());
        if lanes[lane].report.is_some() || lanes[lane].rest_until_ms > view.now_ms {
            return None;
        } else if let Some(&period) = doubts.first().filter(|_| lane == Task::Repair.lane()) {
            return Some(Job {
                archive,
                task: Task::Repair,
                period,
                step: holding.lanes[lane].step,
            });
        }
        let kept = &holding.checkpoints;
        let may_review = lane == Task::Review.lane() && kept.offer.is_none();
        let mut is_absent =
            || roll.absent_checkpoint.take().is_some_and(|it| Some(it) == kept.newest);
        if may_review && (is_absent() || take(doubts_tail)) {
            let (period, step) = (kept.periods, holding.lanes[lane].step);
            return Some(Job { archive, task: Task::Review, period, step });
        }
        let first = roll.first_restorable(archive, view.state.archives());
        let job = next_job((archive, holding, first), lane, view, self.timing)?;
        let wait_ms = rank(self.id, holding, &job, view.leader)? * self.patience(lane, view);
        (self.places[place].lanes[lane].due?.1 + wait_ms <= view.now_ms).then_some(job)
    }

    /// Takes what [`History::take_doubts`](crate::History::take_doubts) gives.
    pub fn doubt(&mut self, archive: ArchiveId, period: u64) {
        let doubts = self.first_with(Some(archive)).map(|it| &mut self.places[it].doubts);
        doubts.filter(|it| it.len() < DOUBTS_MAX).map(|it| it.insert(period));
    }

    /// A call to [run](RollCall::run) now, and tell [`Self::called`] of.
    pub fn roll_call(&mut self, place: usize, view: &View) -> Option<RollCall> {
        let is_first = self.first_with(self.places[place].id()) == Some(place);
        let held = self.places[place].holding(view).filter(|_| is_first)?;
        self.places[place].roll.next(held, view.state.archives().lost(), self.timing, view.now_ms)
    }

    pub fn called(&mut self, place: usize, call: &RollCall, outcome: Result<Absent>, now_ms: u64) {
        self.places[place].roll.called(call, &outcome, self.timing, now_ms);
        if matches!(outcome, Err(Error::Replaced(_))) {
            self.places[place].look_at_ms = now_ms;
        }
        for (period, _) in outcome.iter().flat_map(|it| &it.periods) {
            self.doubt(call.archive, *period);
        }
    }

    /// Begins a round of the roll, unless one has begun for that `token`. Returns how many periods it has yet to
    /// see, or what is wrong. `None` if the place is out of reach.
    pub fn see(&mut self, place: usize, token: u64, view: &View) -> Result<Option<u64>, String> {
        let place = &mut self.places[place];
        let Some(held) = place.holding(view) else { return Ok(None) };
        let left = place.roll.see(held, token)?;
        match view.base_block > 0 && !view.state.archives().can_restore(held.1) {
            true => Err("its volume has no checkpoint yet, and cannot be restored".into()),
            false => Ok(Some(left)),
        }
    }

    /// The first block from whose checkpoint that archive could be restored, or 0.
    pub fn first_restorable(&self, archive: ArchiveId, state: &Archives) -> u64 {
        let each = self.places.iter().map(|it| it.roll.first_restorable(archive, state));
        each.fold(state.first_restorable(), u64::max)
    }

    /// The oldest period that was absent from a place, until all have been found there since.
    pub fn lack(&self, place: usize) -> Option<u64> {
        self.places[place].roll.lack.as_ref().map(|it| it.0)
    }

    fn patience(&self, lane: usize, view: &View) -> u64 {
        self.timing.patience + if lane == Task::Make.lane() { view.checkpoint_ms } else { 0 }
    }

    pub fn looked(&mut self, place: usize, found: Result<ArchiveId>, now_ms: u64) {
        let place = &mut self.places[place];
        let wait_ms = if found.is_ok() { self.timing.look } else { self.timing.retry };
        let (unreachable, found) = (found.as_ref().err().map(Error::to_string), found.ok());
        if place.id() != found {
            let roll = take(&mut place.roll);
            *place = Place { archive: found.map(|id| (id, now_ms)), roll, ..Place::default() };
        }
        (place.look_at_ms, place.unreachable) = (now_ms + wait_ms, unreachable);
    }

    /// Takes the outcome of [`pin`](crate::pin).
    pub fn pinned(&mut self, place: usize, outcome: Result<bool>) {
        let place = &mut self.places[place];
        place.lost_head.0 |= matches!(outcome, Ok(true));
        let (before, times) = place.unpinned.take().unwrap_or_default();
        let times = times.saturating_add(1);
        // Once for each cause, since a review is costly, and holds up the next checkpoint.
        if let Err(why @ (Error::Damaged(path) | Error::Unreadable(path, _))) = &outcome
            && (times == 3 || times > 3 && why.to_string() != before)
        {
            place.doubts_tail = path.ends_with(".tail");
            place.doubts_tip = !place.doubts_tail;
        }
        place.unpinned = outcome.err().map(|why| (why.to_string(), times));
    }

    pub fn visited(
        &mut self,
        place: usize,
        job: Job,
        outcome: Result<(Finding, Option<Error>)>,
        now_ms: u64,
    ) {
        // These read a period that is held, perhaps in another place. The scrub may take months to come by.
        if matches!(job.task, Task::Add | Task::Thin)
            && outcome.as_ref().is_err_and(Error::needs_repair)
        {
            let all = Vec::from_iter(self.places.iter().filter_map(Place::id));
            all.into_iter().for_each(|it| self.doubt(it, job.period));
        }
        let place = &mut self.places[place];
        if place.id() != Some(job.archive) || matches!(outcome, Err(Error::Overtaken)) {
            return;
        }
        place.doubts.retain(|it| (Task::Repair, *it) != (job.task, job.period));
        let watch = &mut place.lanes[job.task.lane()];
        watch.report = outcome.as_ref().ok().map(|(finding, _)| (job, *finding));
        let written = matches!(outcome, Ok((Finding::Written(_), _))).then_some(job.period);
        let again =
            std::mem::replace(&mut watch.written, written).filter(|&it| Some(it) == written);
        let error = outcome.map_or_else(Some, |(_, why)| why).or(again.map(Error::NotKept));
        watch.failure = error.map(|it| (progress(&job), it.to_string()));
        if watch.failure.is_none() {
            watch.failures = 0;
            return;
        }
        watch.rest_until_ms = now_ms + (self.timing.retry << watch.failures);
        watch.failures = DOUBLINGS_MAX.min(watch.failures + 1);
        place.look_at_ms = now_ms;
    }

    /// What to tell the log. It is asked again until the state shows that the log has it.
    pub fn wish(&mut self, view: &View) -> Option<Command> {
        self.observe(view);
        view.state.nodes().get(self.id)?;
        let logged = view.state.archives().reach_of(self.id);
        let found = self.places.iter().filter_map(Place::id);
        let mut reach = Reach::from_iter(found.map(|id| (id, self.keeping)));
        // A start says nothing against the places that have yet to answer.
        let silent = self.places.iter().filter(|it| it.look_at_ms == 0).count();
        let unseen = logged.iter().filter(|(id, _)| !reach.contains_key(id)).take(silent);
        reach.extend(Vec::from_iter(unseen));
        if reach != logged {
            return Some(Command::ReachArchives(reach));
        }
        let mut watches = self.places.iter().flat_map(|it| &it.lanes);
        watches.find_map(|it| it.report).map(|(job, finding)| Command::NotePeriod(job, finding))
    }

    /// Archives are numbered from 1, as the setting lists them.
    pub fn alarms(&mut self, view: &View) -> Vec<Alarm> {
        self.observe(view);
        let (mut all, nodes) = (Vec::new(), view.state.nodes());
        for (number, place) in (1usize..).zip(&self.places) {
            let unreachable = alarm!(ArchiveFailing, "archive {} cannot be reached", number);
            all.extend(place.unreachable.as_ref().map(|why| unreachable.because(why)));
            let Some(((archive, holding), (_, found_ms))) = place.holding(view).zip(place.archive)
            else {
                continue;
            };
            let first = self.first_with(place.id()).map_or(number, |it| it + 1);
            if first != number {
                all.push(alarm!(ArchiveUnshared, "archives {} and {} are the same", first, number));
                continue;
            }
            let is_unused = !holding.counts(nodes) && found_ms + self.timing.patience < view.now_ms;
            if view.state.archives().is_outvoted(holding) {
                all.push(alarm!(ArchiveDamaged, "this node's archive differs from most others"));
            } else if is_unused && self.keeping == Keeping::Own && holding.nodes.len() > 1 {
                all.push(alarm!(
                    ArchiveUnshared,
                    "another node has this node's archive, or a copy of it"
                ));
            } else if is_unused {
                let reach = holding.nodes.len();
                all.push(alarm!(
                    ArchiveUnshared,
                    "archive {} is reached by only {} of the nodes, so it is not used",
                    number,
                    reach
                ));
            }
            let failure = [Task::Repair, Task::Add, Task::Make, Task::Summarise, Task::Thin]
                .iter()
                .find_map(|it| place.lanes[it.lane()].failure.as_ref().map(|it| &it.1));
            // Once or twice, it may only have met the start of an outage.
            let uncalled = place.roll.failure.as_ref().filter(|it| it.1 > 2).map(|it| &it.0);
            let (lack, failure) = (place.roll.lack.as_ref(), failure.or(uncalled));
            let doubted = holding.suspects.keys().next().or(lack.map(|it| &it.0));
            // The earlier ones are in doubt only for want of a later seal.
            let missing = self.missing.as_ref().filter(|_| doubted.is_some() || failure.is_some());
            let alarm = match missing.map(|it| &it.start).or(doubted) {
                Some(&at) => Some(alarm!(
                    ArchiveDamaged,
                    "archive {} is in doubt from period {}",
                    number,
                    at
                )),
                None => failure.map(|_| alarm!(ArchiveFailing, "work on archive {} fails", number)),
            };
            let missing = missing.map(|it| {
                let (first, last) = (it.start, it.end - 1);
                format!("no archive has periods {first} to {last}. Put them back, or give them all up with `forewarn accept-loss --period {first}`")
            });
            let cause = missing.as_ref().or(failure).or(lack.map(|it| &it.1));
            all.extend(alarm.map(|it| cause.iter().fold(it, |it, why| it.because(why))));
            // Once or twice, it may only have met another writer.
            let unpinned = place.unpinned.as_ref().filter(|it| it.1 > 2);
            let stale = alarm!(ArchiveFailing, "archive {}'s head cannot be written", number);
            all.extend(unpinned.map(|(why, _)| stale.because(why)));
            let headless = alarm!(ArchiveDamaged, "archive {} had a damaged head", number);
            all.extend((view.now_ms < place.lost_head.1).then(|| {
                headless.because("the checkpoints that it may have named stay until their `-spared` files are deleted")
            }));
            let unthinned =
                alarm!(ArchiveBehind, "archive {} keeps write sets that were dropped", number);
            all.extend(place.roll.spared.as_ref().map(|(_, head)| {
                unthinned
                    .because(format!("another history there needs them. Move or delete {head}"))
            }));
            let first = place.roll.first_restorable(archive, view.state.archives());
            // Until then the archive that it replaces, or another node's volume, must stay.
            let is_relied_on = view.base_block > 0 && !holding.is_inherited;
            if (first > 0 || is_relied_on)
                && holding.counts(nodes)
                && !holding.has_checkpoint_from(first)
            {
                let useless =
                    alarm!(ArchiveBehind, "archive {} cannot be restored from yet", number);
                all.push(useless.because(match first > view.checked_block {
                    true => format!(
                        "after its lost period it needs a checkpoint of block {first} or later, which the nodes make \
                         once the chain is that long"
                    ),
                    false => "it needs a checkpoint, which the nodes make by themselves".into(),
                }));
            }
            // Every node that may be down has had its turn.
            let turns = nodes.voters.majority() as u64;
            let is_stuck = place.lanes.iter().enumerate().any(|(lane, watch)| {
                watch
                    .stalled
                    .is_some_and(|it| it.1 + turns * self.patience(lane, view) < view.now_ms)
            });
            let behind = view.ready_periods.saturating_sub(holding.periods());
            let archived = view.state.archives().iter().map(|it| it.1.last_block()).max();
            // Another archive may then have the only copy of those.
            let given_up = holding.beginning.unwrap_or_default().after.block;
            if holding.last_block().max(given_up) < view.base_block.min(archived.unwrap_or(0)) {
                all.push(alarm!(
                    ArchiveBehind,
                    "archive {} is being filled, and lacks {} periods",
                    number,
                    behind
                ));
            } else if is_stuck || (behind > BEHIND_MAX && holding.counts(nodes)) {
                all.push(alarm!(
                    ArchiveBehind,
                    "archive {} is slow or stuck, and lacks {} periods",
                    number,
                    behind
                ));
            }
        }
        all
    }

    fn first_with(&self, archive: Option<ArchiveId>) -> Option<usize> {
        self.places.iter().position(|it| it.id() == archive)
    }

    /// Dates what has come due, and forgets what the log has passed.
    fn observe(&mut self, view: &View) {
        for place in &mut self.places {
            if take(&mut place.lost_head.0) {
                place.lost_head.1 = view.now_ms + self.timing.patience;
            }
            let Some((archive, holding)) = place.holding(view) else { continue };
            let first = place.roll.first_restorable(archive, view.state.archives());
            for (lane, watch) in place.lanes.iter_mut().enumerate() {
                let step = holding.lanes[lane].step;
                let job = next_job((archive, holding, first), lane, view, self.timing);
                let date = |old: Option<(u64, u64)>, at| {
                    old.filter(|it| it.0 == at).unwrap_or((at, view.now_ms))
                };
                watch.due = job.map(|_| date(watch.due, step));
                watch.stalled = job.map(|job| date(watch.stalled, progress(&job)));
                watch.report.take_if(|(job, _)| job.step != step);
                let is_repairing = lane == Task::Repair.lane() && !holding.suspects.is_empty();
                watch
                    .failure
                    .take_if(|it| Some(it.0) != job.as_ref().map(progress) && !is_repairing);
            }
        }
    }
}

/// It rises when the lane gets somewhere. Steps alone do not show that: nodes may store one period for ever.
fn progress(job: &Job) -> u64 {
    if job.task.lane() == Task::Scrub.lane() { job.step } else { job.period }
}

impl Place {
    fn id(&self) -> Option<ArchiveId> {
        self.archive.map(|(id, _)| id)
    }

    fn holding<'a>(&self, view: &View<'a>) -> Option<(ArchiveId, &'a Holding)> {
        self.id().and_then(|id| Some((id, view.state.archives().get(&id)?)))
    }
}

/// A restore could use only a checkpoint of the `first` block or a later one.
fn next_job(
    (archive, holding, first): (ArchiveId, &Holding, u64),
    lane: usize,
    view: &View,
    timing: Timing,
) -> Option<Job> {
    let job = |task, period| Job { archive, task, period, step: holding.lane(task).step };
    if !holding.counts(view.state.nodes()) {
        return None;
    } else if lane == Task::Add.lane() {
        // An index that is empty comes from the archive. So it cannot wait for one, to count what a lost one held.
        let lost =
            view.state.archives().iter().filter(|it| it.1.nodes.is_empty() && !it.1.is_volume);
        let ready = match view.ready_periods {
            0 if view.base_block > 0 => lost.map(|it| it.1.periods()).max().unwrap_or(0),
            ready => ready,
        };
        return Some(job(Task::Add, holding.periods())).filter(|it| it.period < ready);
    } else if lane == Task::Thin.lane() {
        let limit = view.state.archives().thinning_limit();
        let is_due = limit.is_some() && limit != holding.thinning.stopped_at;
        return is_due.then(|| job(Task::Thin, holding.thinning.periods));
    } else if lane == Task::Summarise.lane() {
        let work = holding.summaries.next(holding.periods());
        return work.map(|_| job(Task::Summarise, holding.summaries.batches));
    } else if lane == Task::Make.lane() {
        // Each would carry some of the backlog as its tail, and one that cannot is of no use until the end.
        let waits =
            holding.owner().is_some() && view.ready_periods > holding.periods() + BEHIND_MAX;
        return checkpoint_task(holding, first, view, timing)
            .filter(|_| !waits)
            .map(|it| job(it, holding.checkpoints.periods));
    }
    // Either clock may be wrong, and one that was ahead must not put the scrub off.
    let wait_ms = if holding.scrub_next == 0 { timing.scrub } else { timing.scrub_gap };
    let is_scrubbing = holding.may_scrub() && view.wall_ms.abs_diff(holding.scrubbed_ms) >= wait_ms;
    let scrub = is_scrubbing.then(|| job(Task::Scrub, holding.next_to_scrub()));
    let repairs = holding.suspects.keys().map(|&period| job(Task::Repair, period));
    // By lot, so that damage which cannot be repaired holds up nothing else for good.
    let lot = digest(&holding.lane(Task::Repair).step.to_le_bytes())[0];
    let count = holding.suspects.len() + usize::from(is_scrubbing);
    repairs.chain(scrub).nth(usize::from(lot).checked_rem(count)?)
}

fn checkpoint_task(holding: &Holding, first: u64, view: &View, timing: Timing) -> Option<Task> {
    let kept = &holding.checkpoints;
    if let Some((offer, _)) = kept.offer {
        // A wrong block's state adds up to its root as well.
        return (offer.block <= view.checked_block).then_some(Task::Check);
    }
    let Some(newest) = kept.newest else {
        return (holding.tip.is_some() || view.ready_periods == 0).then_some(Task::Make);
    };
    let size = newest.bytes.div_ceil(view.state.periods().bytes_at(newest.block));
    let wanted = if kept.periods == 0 { 1 } else { size * PERIODS_PER_CHECKPOINT };
    // One that was made while the archive filled has no tail, and on a quiet chain no period may come to reach it.
    let most =
        view.state.archives().iter().map(|it| it.1.periods()).fold(view.ready_periods, u64::max);
    let would_be_of_use = holding.periods() >= most && view.checked_block >= first;
    // Until the periods reach the newest, another would only take its place, and the older would stay for good.
    let is_reached = newest.block <= holding.last_block();
    if !holding.has_checkpoint_from(first) && would_be_of_use
        || holding.periods() - kept.periods >= wanted && is_reached
        || view.wall_ms.abs_diff(kept.at_ms) >= timing.checkpoint
    {
        return Some(Task::Make);
    }
    // Two are read, at no more than the rate of the periods' scrub.
    let wait_ms = timing.scrub.saturating_add(timing.scrub_gap.saturating_mul(2 * size));
    // Each new one puts the review off. If they come too often for that, it falls due at fixed times.
    let is_passed = wait_ms >= timing.checkpoint && view.wall_ms / wait_ms > kept.read_ms / wait_ms;
    (is_passed || view.wall_ms.abs_diff(kept.read_ms) >= wait_ms).then_some(Task::Review)
}

/// How many nodes come before `id` for the job. The leader has payments to order, and a node cannot
/// confirm its own work.
fn rank(id: NodeId, holding: &Holding, job: &Job, leader: Option<NodeId>) -> Option<u64> {
    let key = |&node: &NodeId| {
        let has_had_its_say = match job.task {
            Task::Add => holding.offers.contains_key(&node),
            Task::Thin => holding.thinning.offer == Some(node),
            Task::Summarise => holding.summaries.offers.contains_key(&node),
            Task::Scrub | Task::Repair => holding.suspects.get(&job.period) == Some(&Some(node)),
            Task::Make | Task::Check | Task::Review => {
                holding.checkpoints.offer.is_some_and(|it| it.1 == node)
            }
        };
        let done_at = holding.lane(job.task).done_at.get(&node);
        // So that lanes begin with different nodes, and one that always fails is not always first.
        let [low, high] = node.to_le_bytes();
        let lot = digest(&[low, high, job.task.lane() as u8, job.step as u8, job.archive.0[0]]);
        (has_had_its_say, Some(node) == leader, Reverse(done_at), lot)
    };
    holding.nodes.get(&id)?;
    let own = key(&id);
    let before = holding.nodes.keys().filter(|it| key(it) < own).count();
    // If all have had their say, none repeats it at once.
    Some(before as u64 + u64::from(own.0 && holding.owner().is_none()))
}
