//! Runs this node's part in the archives: [`Retention`] decides, and threads do as it says.
//!
//! Each place has a thread for each lane, one that looks at which archive is there, one that calls the roll of
//! its periods, and one for its head.
//! Nothing else waits for an archive, but a read of a block that the node's own log has failed to give.

mod annex;
mod beginning;
mod formers;
mod giving;
mod leaving;
mod lending;
mod pins;
mod places;
mod reads;
mod source;
#[cfg(test)]
mod story;

use std::borrow::Cow;
use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};
use std::{io, thread};

use annex::Annex;
use forewarn_admin::Declined;
use forewarn_archive::{Archive, Error, History, Retention, Saved, Timing, View, Visit};
use forewarn_audit::Auditor;
use forewarn_cluster::archives::{Archives, Cover, Job, Keeping, LANES, Task};
use forewarn_cluster::{ClusterState, Periods};
use forewarn_config::{Location, Upkeep};
use forewarn_disk::Priority;
use forewarn_ledger::{Leave, Ledger};
use forewarn_log::{Far, LogReader};
use forewarn_rejoin::{Archived, Mounts, Pace, Volume};
use forewarn_replication::Replication;
use forewarn_types::alarm::Alarm;
use forewarn_types::tagged::Raw;
use forewarn_types::{Moment, Niceness, NodeId, Position, alarm, certificate_stamp};
use formers::Formers;
pub use formers::{left_places, left_unplaced, open_left};
use lending::Lenders;
pub use places::open_place;
use places::{Place, Reached};

use metrics::gauge;
use parking_lot::Mutex;
use reads::InReach;
use source::Own;

use crate::Node;
use crate::orders::Orders;

const TICK: Duration = Duration::from_millis(100);
/// A backlog is a chain of jobs, which each wait for the last one's report. So a lane that has moved is watched this
/// closely, for a tick.
const BUSY_TICK: Duration = Duration::from_millis(5);
/// Bytes a second. A node that is slower than this is joined by the next.
const SLOW_RATE: u64 = 10 << 20;
const PATIENCE_MS_MIN: u64 = 10_000;
/// One node scrubs a shared archive for all, at the rate of this many.
const SCRUBBERS: u64 = 8;
/// Each scrubbed period is an entry in the log, however small it is.
const SCRUB_GAP_MS_MIN: u64 = 200;
const DAY_MS: u64 = 24 * 3_600_000;

pub(crate) struct Archiver {
    id: NodeId,
    own: Own,
    /// A copy, since threads of low priority must not take the lock of consensus.
    leader: Mutex<Option<NodeId>>,
    /// Until then its state may name archives that have since been lost.
    has_caught_up: AtomicBool,
    auditor: Arc<Auditor>,
    log_pins: Arc<forewarn_rejoin::Pins>,
    upkeep: Upkeep,
    key_file: Option<PathBuf>,
    /// Names this cluster's objects.
    cluster: String,
    machine: Mutex<Retention>,
    /// What is in each place.
    reached: Arc<Mutex<Vec<Option<Reached>>>>,
    /// The last order, and the members and replicas, that this node has seen in the head of each.
    pinned: Mutex<Vec<(u64, Vec<NodeId>)>>,
    volume: Option<Volume>,
    mounts: Mounts,
    far: Arc<Far>,
    formers: Formers,
    annex: Arc<Annex>,
    lenders: Arc<Lenders>,
    /// For reads of the node's own places.
    history: History,
    ready_periods: AtomicU64,
    alarms: Mutex<Vec<Alarm>>,
}

fn ms_to_copy(upkeep: &Upkeep, bytes: u64) -> u64 {
    bytes * 1000 / (upkeep.copy_rate.as_u64() / 2).clamp(1, SLOW_RATE)
}

fn timing(upkeep: &Upkeep) -> Timing {
    let period_bytes = Periods::bytes_for(upkeep.segment.as_u64());
    let patience = PATIENCE_MS_MIN + ms_to_copy(upkeep, period_bytes);
    let scrubbers = upkeep.own_archive().map_or(SCRUBBERS, |_| 1);
    let gap = (period_bytes * 1000 / scrubbers).checked_div(upkeep.scrub_rate.as_u64());
    let scrub_gap = gap.unwrap_or(u64::MAX).max(SCRUB_GAP_MS_MIN);
    let scrub = scrub_gap.saturating_mul(64);
    Timing { patience, retry: 1000, look: patience / 4, scrub, scrub_gap, checkpoint: DAY_MS }
}

impl Archiver {
    pub fn start(
        node: &Node,
        (ledger, log): (&Ledger, &LogReader),
        replication: &Replication,
        auditor: &Arc<Auditor>,
        orders: &Orders,
    ) -> io::Result<Arc<Self>> {
        let (upkeep, log) = (&node.config.upkeep, log.with_priority(Priority::Background));
        let (id, volume) = (node.config.id, node.site.volume.clone());
        let places =
            volume.as_ref().map_or(upkeep.archive.clone(), |it| vec![it.dir.clone().into()]);
        let keeping = upkeep.keeping().unwrap_or(Keeping::Shared);
        let reached = Arc::new(Mutex::new(vec![None::<Reached>; places.len()]));
        let lent = volume.as_ref().map(|_| reached.clone());
        let annex = Arc::new(Annex::of(&forewarn_ledger::Folders::new(&node.folder.data()).log)?);
        let annexed = annex.clone();
        let lend = move || {
            let own = lent.as_ref().map_or_else(|| annexed.reached(), |it| it.lock()[0].clone());
            own.map(|it| it.for_jobs)
        };
        let archiver = Arc::new(Self {
            id,
            formers: Formers::of(node, volume.clone(), &log),
            annex,
            own: Own { ledger: ledger.clone(), log, disk: node.disk.clone() },
            leader: Mutex::default(),
            has_caught_up: false.into(),
            auditor: auditor.clone(),
            log_pins: node.site.pins.clone(),
            upkeep: upkeep.clone(),
            key_file: upkeep.archive_key_file.as_ref().map(|it| node.folder.dir().join(it)),
            cluster: certificate_stamp(node.authority.as_bytes()),
            machine: Retention::new(id, places.len(), keeping, timing(upkeep)).into(),
            reached,
            pinned: vec![Default::default(); places.len()].into(),
            volume,
            mounts: Mounts::of_archives(node.folder.dir()),
            far: node.site.far.clone(),
            lenders: Lenders::start(&node.peers, lend),
            history: History::default(),
            ready_periods: 0.into(),
            alarms: Mutex::default(),
        });
        // Even with no archive, since the log may say that this node has one.
        let (own, replication) = (archiver.clone(), replication.clone());
        orders.pursue(move |state| {
            *own.leader.lock() = replication.status().leader;
            own.ask(state, Retention::wish)
        });
        annex::start(&archiver)?;
        node.site.archived.get_or_init(|| archiver.clone());
        reads::serve(ledger, archiver.clone());
        leaving::start(&archiver)?;
        if !places.is_empty() {
            archiver.repeat(Self::take_stock)?;
            archiver.repeat(Self::watch_remnant)?;
        }
        for (number, location) in places.into_iter().enumerate() {
            let mut place = Place::new(location);
            archiver.repeat(move |own| own.look(number, &mut place))?;
            archiver.repeat(move |own| own.call_roll(number))?;
            let mut pins = pins::Pins::new(&node.config);
            archiver.repeat(move |own| pins.keep_up(own, number))?;
            for lane in 0..LANES {
                let waker = orders.waker();
                archiver.repeat(move |own| own.follow_lane(number, lane, &waker))?;
            }
        }
        Ok(archiver)
    }

    pub fn caught_up(&self) {
        self.has_caught_up.store(true, Relaxed);
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        let hung = self.check_folders().err();
        let hung = hung.map(|it| alarm!(ArchiveFailing, "an archive hangs").because(it));
        let mut found = self.alarms.lock().clone();
        found.extend(self.annex.alarm());
        found.into_iter().chain(hung).chain(self.formers.alarm(self.own.log.base())).collect()
    }

    /// Fails while a thread is overdue from an archive's folder.
    pub fn check_folders(&self) -> anyhow::Result<()> {
        anyhow::ensure!(
            !forewarn_archive::has_hung_folder(),
            "the archive's volume does not answer"
        );
        self.far.check()?;
        Ok(self.own.log.check_links()?)
    }

    fn repeat(self: &Arc<Self>, mut round: impl FnMut(&Self) + Send + 'static) -> io::Result<()> {
        let own = self.clone();
        let run = move || {
            Niceness::LargeMerge.set();
            loop {
                round(&own);
                thread::sleep(TICK);
            }
        };
        thread::Builder::new().name("archive".into()).spawn(run).map(drop)
    }

    fn ask<T>(&self, state: &ClusterState, question: impl FnOnce(&mut Retention, &View) -> T) -> T {
        let Moment { wall_ms, steady_ms: now_ms } = Moment::now();
        let view = View {
            state,
            ready_periods: self.ready_periods.load(Relaxed),
            checked_block: self.auditor.checked(),
            base_block: self.own.log.base().block,
            checkpoint_ms: ms_to_copy(&self.upkeep, self.own.ledger.store().entry_bytes()),
            leader: *self.leader.lock(),
            now_ms,
            wall_ms,
        };
        question(&mut self.machine.lock(), &view)
    }

    fn take_stock(&self) {
        let (state, checked) = (self.own.ledger.cluster(), self.auditor.checked());
        let frozen = self.own.ledger.index().periods();
        let dropped = self.own.ledger.index().first_period();
        let mut unsure = self.ready_periods.load(Relaxed).max(dropped)..frozen;
        while !unsure.is_empty() {
            let middle = unsure.start.midpoint(unsure.end);
            match self.own.period(middle).is_ok_and(|it| *it.blocks.end() <= checked) {
                true => unsure.start = middle + 1,
                false => unsure.end = middle,
            }
        }
        self.ready_periods.store(unsure.start, Relaxed);
        for (archive, period) in self.history.take_doubts() {
            self.machine.lock().doubt(archive, period);
        }
        *self.alarms.lock() = self.ask(&state, Retention::alarms);

        let archives = state.archives();
        gauge!("forewarn_archive_ready_periods").set(unsure.start as f64);
        let own = archives.volume_of(self.id).map(|it| it.sound_periods());
        let safe = own.unwrap_or_else(|| archives.safe_periods(state.nodes()));
        gauge!("forewarn_archive_safe_periods").set(safe as f64);
        let places = self.reached.lock().clone();
        for (number, reached) in (1..).zip(places) {
            let Some(held) = reached.and_then(|it| archives.get(&it.for_jobs.id())) else {
                continue;
            };
            let (labels, checkpoint) =
                ([("archive", format!("{number}"))], held.checkpoints.newest);
            let lack = self.machine.lock().lack(number - 1).unwrap_or(u64::MAX);
            gauge!("forewarn_archive_periods", &labels).set(held.sound_periods().min(lack) as f64);
            gauge!("forewarn_archive_summarised_periods", &labels)
                .set(held.summaries.periods() as f64);
            gauge!("forewarn_archive_thinned_periods", &labels).set(held.thinning.periods as f64);
            gauge!("forewarn_archive_last_block", &labels).set(held.last_block() as f64);
            gauge!("forewarn_archive_checkpoint_block", &labels)
                .set(checkpoint.map_or(0, |it| it.block) as f64);
        }
    }

    fn look(&self, number: usize, place: &mut Place) {
        // Until its founding is applied, a restored cluster does not know what it has inherited.
        let state = self.own.ledger.cluster();
        if state.nodes().founded_at != self.own.ledger.logged_founding()
            || !self.machine.lock().should_look(number, Moment::now().steady_ms)
        {
            return;
        }
        let found = place.reach(self.key_file.as_deref(), |objects| {
            match (&self.volume, &self.upkeep.archive[number]) {
                (Some(volume), _) => volume.prepare()?,
                // The listing has a deadline, in case the volume hangs.
                (None, Location::Folder(dir)) => objects
                    .folders("")
                    .and_then(|_| self.mounts.check_archive(&self.own.disk, dir))?,
                (None, Location::Bucket { .. }) => {}
            }
            self.formers.note_present()?;
            Archive::reach_as_heir(objects, &self.cluster, state.archives(), Raw(rand::random()))
        });
        // A replica's place may be one that no member fills. A full disk is no reason not to archive.
        let is_member = state.nodes().get(self.id).is_some();
        let is_filled = |id| state.archives().get(&id).is_some_and(|it| it.tip.is_some());
        if found.as_ref().is_ok_and(|it| is_member || is_filled(it.for_jobs.id())) {
            let _ = self.formers.note_use(self.upkeep.shared_archives().get(number));
        }
        self.reached.lock()[number] = found.as_ref().ok().cloned();
        let found = found.map(|it| it.for_jobs.id());
        self.machine.lock().looked(number, found, Moment::now().steady_ms);
    }

    /// See [`forewarn_admin::Request::SeeVolume`].
    pub fn see_volume(&self, token: u64) -> Result<Option<u64>, Declined> {
        let state = self.own.ledger.cluster();
        let own = state.archives().volume_of(self.id).filter(|_| self.volume.is_some());
        if own.is_none_or(|it| !forewarn_recovery::holds(self.own.log.base(), it.last_block())) {
            return Ok(None);
        }
        self.ask(&state, |machine, view| machine.see(0, token, view)).map_err(Declined::ForNow)
    }

    /// Until a cluster has risen, its state may have another cluster's order to thin.
    fn is_current(&self) -> bool {
        self.has_caught_up.load(Relaxed) && !self.own.ledger.cluster().must_rise()
    }

    fn call_roll(&self, place: usize) {
        let (state, reached) = (self.own.ledger.cluster(), self.reached.lock()[place].clone());
        if let Some(reached) = reached.filter(|_| self.is_current())
            && let Some(call) = self.ask(&state, |machine, view| machine.roll_call(place, view))
        {
            let outcome = call.run(state.archives(), &reached.for_jobs);
            self.machine.lock().called(place, &call, outcome, Moment::now().steady_ms);
        }
    }

    /// Returns once the lane has stood still for a tick.
    fn follow_lane(&self, place: usize, lane: usize, reporter: &SyncSender<()>) {
        let step = || {
            let id = self.reached.lock()[place].as_ref()?.for_jobs.id();
            Some(self.own.ledger.cluster().archives().get(&id)?.lanes[lane].step)
        };
        let (mut seen, mut busy_until) = (step(), Instant::now());
        loop {
            let has_worked = self.work(place, lane);
            if has_worked {
                let _ = reporter.try_send(());
            }
            if std::mem::replace(&mut seen, step()) != seen || has_worked {
                busy_until = Instant::now() + TICK;
            } else if busy_until <= Instant::now() {
                return;
            }
            thread::sleep(BUSY_TICK);
        }
    }

    /// Whether there was a job.
    fn work(&self, place: usize, lane: usize) -> bool {
        if !self.is_current() {
            return false;
        }
        let state = self.own.ledger.cluster();
        let Some(job) = self.ask(&state, |machine, view| machine.job(place, lane, view)) else {
            return false;
        };
        let rate = RefCell::new(Pace::new(self.upkeep.copy_rate.as_u64()));
        let visit = Visit {
            job,
            state: &self.annex.beside(state.archives()),
            archives: &Vec::from_iter(self.readable(&state).map(|it| it.for_jobs)),
            source: &self.own,
            pace: &|bytes| {
                rate.borrow_mut().pay(bytes);
                if self.is_open(&job) { Ok(()) } else { Err(Error::Overtaken) }
            },
        };
        // A checkpoint may take longer to make, or to check, than the log keeps its blocks.
        let _pin = (job.task == Task::Make).then(|| self.log_pins.add(self.own.log.base()));
        let leave = if job.task == Task::Check { Leave::Always } else { Leave::None };
        let outcome = leave.during(|| visit.run());
        if let Err(error) | Ok((_, Some(error))) = &outcome {
            tracing::warn!(task = ?job.task, job.period, "archive {}: {error}", place + 1);
        }
        self.machine.lock().visited(place, job, outcome, Moment::now().steady_ms);
        true
    }

    fn is_open(&self, job: &Job) -> bool {
        let state = self.own.ledger.cluster();
        state.archives().get(&job.archive).is_some_and(|it| it.lane(job.task).step == job.step)
    }
}

impl Archived for Archiver {
    fn cover(&self) -> Cover {
        let state = self.own.ledger.cluster();
        let annexed = self.annex.last_block(state.archives());
        let former = self.formers.last_block(state.archives()).max(annexed);
        let cover = state.archives().cover(state.nodes(), self.id, self.upkeep.keeping(), former);
        // Those left the node's disk long ago. To wait for a checkpoint would take the volume's room twice.
        let own = state.archives().volume_of(self.id).filter(|_| self.volume.is_some());
        let moved = own.map_or(0, |it| it.last_block_if_sound().min(self.formers.moved_through()));
        Cover { safe: cover.safe.max(moved), stored: cover.stored.max(annexed), ..cover }
    }

    fn why_never_safe(&self) -> Option<&'static str> {
        let (state, reached) = (self.own.ledger.cluster(), self.reached.lock().first()?.clone());
        if let Some(volume) = &self.volume {
            return volume.is_shared_by_most(&state.nodes().voters).then_some(
                "most members' own archives are on one network volume. Give each a volume of its own, or set \
                 upkeep.archive_is_durable if that one may be the only copy of history",
            );
        }
        let holding = reached.and_then(|it| state.archives().get(&it.for_jobs.id()));
        let is_durable = match holding.filter(|it| it.counts(state.nodes())) {
            Some(holding) => holding.is_durable(state.nodes()),
            None => self.upkeep.archive_is_durable,
        };
        (self.upkeep.archive.len() == 1 && !is_durable).then_some(
            "one archive is not safe. List a second, or set upkeep.archive_is_durable on every member if this one \
             may be the only copy of history",
        )
    }

    fn annex(&self, base: Position, period: u64) -> forewarn_archive::Result<bool> {
        self.fill_annex(base, period)
    }

    fn sees_safe(&self, blocks: RangeInclusive<u64>) -> bool {
        let places = self.reached.lock().clone().into_iter().flatten();
        let archives = Vec::from_iter(places.map(|it| it.for_jobs));
        let doubt = |archive, period| self.machine.lock().doubt(archive, period);
        self.why_never_safe().is_none()
            && forewarn_archive::sees_safe(&self.own.ledger.cluster(), &archives, blocks, doubt)
    }

    fn saved(&self) -> Vec<Saved> {
        self.sound_periods()
    }
}

impl InReach for Archiver {
    fn cluster(&self) -> Arc<ClusterState> {
        self.own.ledger.cluster()
    }

    fn known<'a>(&self, state: &'a Archives) -> Cow<'a, Archives> {
        self.annex.beside(state)
    }

    fn own_archives(&self) -> Vec<Reached> {
        let annex = self.annex.reached();
        let present = self.reached.lock().clone();
        present
            .into_iter()
            .flatten()
            .chain(self.formers.reached.lock().clone())
            .chain(annex)
            .collect()
    }

    fn history(&self) -> &History {
        &self.history
    }

    fn lent(&self, state: &ClusterState) -> Vec<Reached> {
        [self.lenders.volumes(&self.cluster, state.archives()), self.annex.lent()].concat()
    }
}
