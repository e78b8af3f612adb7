//! Runs this node's part in the shared archives: [`Retention`] decides, and threads do as it says.
//!
//! Each place has a thread for each lane, one that looks at which archive is there, and one for its head.
//! Nothing else waits for an archive, but a read of a block that the node's own log has failed to give.

mod giving;
mod pins;
mod reads;
mod source;

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{env, io, thread};

use forewarn_archive::{Archive, Error, Objects, Retention, SecretKey, Timing, View, Visit};
use forewarn_audit::Auditor;
use forewarn_cluster::archives::{Job, LANES, Task};
use forewarn_cluster::{ClusterState, Periods};
use forewarn_config::{Location, Upkeep};
use forewarn_disk::Priority;
use forewarn_ledger::{Leave, Ledger};
use forewarn_log::LogReader;
use forewarn_rejoin::Pace;
use forewarn_replication::Replication;
use forewarn_types::alarm::Alarm;
use forewarn_types::tagged::Raw;
use forewarn_types::{Moment, Niceness, NodeId, certificate_stamp};
use metrics::gauge;
use parking_lot::Mutex;
use source::Own;

use crate::Node;
use crate::orders::Orders;

const TICK: Duration = Duration::from_millis(100);
/// For one object, of about 16 MiB.
const JOB_DEADLINE: Duration = Duration::from_secs(60);
/// For each request of a read, for which a client waits.
const READ_DEADLINE: Duration = Duration::from_secs(2);
/// Bytes a second. A node that is slower than this is joined by the next.
const SLOW_RATE: u64 = 10 << 20;
const PATIENCE_MS_MIN: u64 = 10_000;
/// One node scrubs an archive for all, at the rate of this many.
const SCRUBBERS: u64 = 8;
/// Each scrubbed period is an entry in the log, however small it is.
const SCRUB_GAP_MS_MIN: u64 = 200;
const DAY_MS: u64 = 24 * 3_600_000;

pub(crate) struct Archiver {
    own: Own,
    /// A copy, since threads of low priority must not take the lock of consensus.
    leader: Mutex<Option<NodeId>>,
    auditor: Arc<Auditor>,
    log_pins: Arc<forewarn_rejoin::Pins>,
    upkeep: Upkeep,
    key_file: Option<PathBuf>,
    /// Names this cluster's objects.
    cluster: String,
    machine: Mutex<Retention>,
    /// What is in each place: for jobs, and for reads.
    reached: Mutex<Vec<Option<(Archive, Archive)>>>,
    ready_periods: AtomicU64,
    alarms: Mutex<Vec<Alarm>>,
}

fn ms_to_copy(upkeep: &Upkeep, bytes: u64) -> u64 {
    bytes * 1000 / (upkeep.copy_rate.as_u64() / 2).clamp(1, SLOW_RATE)
}

fn timing(upkeep: &Upkeep) -> Timing {
    let period_bytes = Periods::bytes_for(upkeep.segment.as_u64());
    let patience = PATIENCE_MS_MIN + ms_to_copy(upkeep, period_bytes);
    let gap = (period_bytes * 1000 / SCRUBBERS).checked_div(upkeep.scrub_rate.as_u64());
    let scrub_gap = gap.unwrap_or(u64::MAX).max(SCRUB_GAP_MS_MIN);
    let scrub = scrub_gap.saturating_mul(64);
    Timing { patience, retry: 1000, look: patience / 4, scrub, scrub_gap, checkpoint: DAY_MS }
}

/// A bucket's keys come from this process's environment.
pub fn open_place(
    location: &Location,
    key_file: Option<&Path>,
    deadline: Duration,
) -> io::Result<Arc<dyn Objects>> {
    let variables = env::vars_os()
        .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let key = key_file.map(SecretKey::read).transpose()?;
    let plain = match location {
        Location::Folder(path) => forewarn_archive::folder(path, deadline),
        Location::Bucket { name, prefix } => {
            forewarn_archive::bucket(name, prefix, variables, deadline)
        }
    }?;
    Ok(key.iter().fold(plain, forewarn_archive::encrypted))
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
        let places = upkeep.shared_archives();
        let machine =
            Retention::new(node.config.id, places.len(), upkeep.archive_is_durable, timing(upkeep));
        let archiver = Arc::new(Self {
            own: Own { ledger: ledger.clone(), log, disk: node.disk.clone() },
            leader: Mutex::default(),
            auditor: auditor.clone(),
            log_pins: node.site.pins.clone(),
            upkeep: upkeep.clone(),
            key_file: upkeep.archive_key_file.as_ref().map(|it| node.folder.dir().join(it)),
            cluster: certificate_stamp(node.authority.as_bytes()),
            machine: machine.into(),
            reached: vec![None; places.len()].into(),
            ready_periods: 0.into(),
            alarms: Mutex::default(),
        });
        // Even with no archive, since the log may say that this node has one.
        let (own, replication) = (archiver.clone(), replication.clone());
        orders.pursue(move |state| {
            *own.leader.lock() = replication.status().leader;
            own.ask(state, Retention::wish)
        });
        if places.is_empty() {
            return Ok(archiver);
        }
        archiver.repeat(Self::take_stock)?;
        for (place, location) in places.iter().cloned().enumerate() {
            let mut storage = None;
            archiver.repeat(move |own| own.look(place, &location, &mut storage))?;
            let mut pins = pins::Pins::new(&node.config);
            archiver.repeat(move |own| pins.keep_up(own, place))?;
            (0..LANES).try_for_each(|lane| archiver.repeat(move |own| own.work(place, lane)))?;
        }
        reads::serve(&archiver);
        Ok(archiver)
    }

    pub fn alarms(&self) -> Vec<Alarm> {
        self.alarms.lock().clone()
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
            checked_block: self.auditor.checked().unwrap_or(0),
            checkpoint_ms: ms_to_copy(&self.upkeep, self.own.ledger.store().entry_bytes()),
            leader: *self.leader.lock(),
            now_ms,
            wall_ms,
        };
        question(&mut self.machine.lock(), &view)
    }

    fn take_stock(&self) {
        let (state, checked) = (self.own.ledger.cluster(), self.auditor.checked().unwrap_or(0));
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
        *self.alarms.lock() = self.ask(&state, Retention::alarms);

        let archives = state.archives();
        gauge!("forewarn_archive_ready_periods").set(unsure.start as f64);
        gauge!("forewarn_archive_safe_periods").set(archives.safe_periods(state.nodes()) as f64);
        for (number, reached) in (1..).zip(self.reached.lock().clone()) {
            let Some(held) = reached.and_then(|it| archives.get(&it.0.id())) else { continue };
            let (labels, checkpoint) =
                ([("archive", format!("{number}"))], held.checkpoints.newest);
            gauge!("forewarn_archive_periods", &labels).set(held.sound_periods() as f64);
            gauge!("forewarn_archive_summarised_periods", &labels)
                .set(held.summaries.periods() as f64);
            gauge!("forewarn_archive_thinned_periods", &labels).set(held.thinning.periods as f64);
            gauge!("forewarn_archive_last_block", &labels)
                .set(held.tip.map_or(0, |it| it.last_block) as f64);
            gauge!("forewarn_archive_checkpoint_block", &labels)
                .set(checkpoint.map_or(0, |it| it.block) as f64);
        }
    }

    fn look(&self, place: usize, location: &Location, storage: &mut Option<[Arc<dyn Objects>; 2]>) {
        // Until its founding is applied, a restored cluster does not know what it has inherited.
        let state = self.own.ledger.cluster();
        if state.nodes().founded_at != self.own.ledger.logged_founding()
            || !self.machine.lock().should_look(place, Moment::now().steady_ms)
        {
            return;
        }
        let open = |deadline| open_place(location, self.key_file.as_deref(), deadline);
        let mut reach = || {
            let [for_jobs, for_reads] = match storage {
                Some(opened) => opened,
                None => storage.insert([open(JOB_DEADLINE)?, open(READ_DEADLINE)?]),
            };
            let (objects, fresh) = (for_jobs.clone(), Raw(rand::random()));
            let archive = Archive::reach_as_heir(objects, &self.cluster, state.archives(), fresh)?;
            Ok::<_, Error>((
                archive.clone(),
                archive.through(Arc::new(reads::ByLeave(for_reads.clone()))),
            ))
        };
        let found = reach();
        self.reached.lock()[place] = found.as_ref().ok().cloned();
        self.machine.lock().looked(place, found.map(|it| it.0.id()), Moment::now().steady_ms);
    }

    fn work(&self, place: usize, lane: usize) {
        let state = self.own.ledger.cluster();
        let Some(job) = self.ask(&state, |machine, view| machine.job(place, lane, view)) else {
            return;
        };
        let rate = RefCell::new(Pace::new(self.upkeep.copy_rate.as_u64()));
        let visit = Visit {
            job,
            state: state.archives(),
            archives: &Vec::from_iter(self.reached.lock().iter().flatten().map(|it| it.0.clone())),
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
    }

    fn is_open(&self, job: &Job) -> bool {
        let state = self.own.ledger.cluster();
        state.archives().get(&job.archive).is_some_and(|it| it.lane(job.task).step == job.step)
    }
}
