//! Moves leadership, and clients, off a machine that is slow, though not dead.
//!
//! Every node measures its own machine in the same way four times a second, and the results travel
//! with the clock's questions. A leader that is ill in one [`Vital`] leaves within seconds, by the
//! [`rule`]. Lesser differences take longer to be sure of, and are for the [`ranking`]. A leader that
//! payments cannot reach leaves by its [`links`]. One outside the preferred site leaves by [`homing`].

mod disk;
mod homing;
mod links;
mod power;
mod ranking;
mod report;
mod rule;
mod soundings;
mod standing;
mod strain;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{io, thread};

use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_peers::{Channel, Peers};
use forewarn_replication::{Replication, Role, Status};
use forewarn_types::alarm;
use forewarn_types::alarm::{Alarm, Code};
use forewarn_types::{Members, Moment, Niceness, NodeId, process_cpu_time};
use metrics::{counter, gauge};
use parking_lot::Mutex;

use self::disk::{DiskProbe, Pages};
use self::links::{Ages, Links};
use self::power::{Probe, time_sum};
use self::ranking::{Period, Ranking, Reason};
pub(crate) use self::report::Report;
use self::report::{Levels, Vital};
use self::rule::{Finding, Reading, Rule};
pub(crate) use self::standing::{Means, Standing};
use self::strain::Tally;

const PERIOD: Duration = Duration::from_millis(250);
/// Between soundings, while a link is jammed.
const SOUNDING_PAUSE: Duration = Duration::from_secs(5);
/// Out of step with the 100 ms slices in which kernels ration disks and cores.
const TICK: Duration = Duration::from_millis(31);
/// Of its cores. A node that uses more makes its own threads wait.
const BUSY_SHARE: f64 = 0.75;
/// A member that has not answered for this long has no round trip.
const ROUND_TRIP_LIFE_MS: u64 = 2000;
/// A volume is nearly full with less free than this, and than this part of it. A burst of payments
/// takes half a minute to write as much.
const ROOM_BYTES_MIN: u64 = 1 << 30;
const ROOM_PART_MIN: u64 = 20;
/// By then a member has measured its [`Means`], and sent them.
pub(crate) const MEANS_DELAY: Duration = Duration::from_millis(600);
/// What metrics call a machine's [`power`], beside the vitals.
const WORK: &str = "work";

pub(crate) struct Vitals {
    id: NodeId,
    peers: Peers,
    links: Mutex<Links>,
    started: Instant,
    replication: Replication,
    ledger: Ledger,
    rule: Mutex<Rule>,
    ranking: Mutex<Ranking>,
    tally: Mutex<Tally>,
    /// For each member: when it last answered, and how long that took, in milliseconds.
    round_trips: Mutex<BTreeMap<NodeId, (u64, u64)>>,
    disk: DiskProbe,
    store: PathBuf,
    pub has_time: AtomicBool,
    pub has_history: AtomicBool,
    pub is_overloaded: AtomicBool,
    /// The API has turned payments away in this period.
    pub is_overrun: AtomicBool,
    pub has_index: AtomicBool,
    pub is_being_removed: AtomicBool,
    /// An operator has asked for a restart. Whoever leads must then not count on this node.
    pub is_leaving: AtomicBool,
}

impl Vitals {
    /// It runs for the life of the process.
    pub fn start(
        peers: Peers,
        replication: Replication,
        ledger: Ledger,
        (device, store): (Disk, PathBuf),
    ) -> io::Result<Arc<Self>> {
        let id = peers.id();
        let (rule, ranking) = (Mutex::new(Rule::new(id)), Mutex::new(Ranking::new(id)));
        let (started, (tally, round_trips, disk)) = (Instant::now(), Default::default());
        let vitals = Arc::new(Self {
            id,
            peers,
            links: Mutex::default(),
            started,
            replication,
            ledger,
            rule,
            ranking,
            tally,
            round_trips,
            disk,
            store: store.clone(),
            has_time: false.into(),
            has_history: false.into(),
            is_overloaded: false.into(),
            is_overrun: false.into(),
            has_index: false.into(),
            is_being_removed: false.into(),
            is_leaving: false.into(),
        });
        // So that the first scrape already has them.
        show(&Standing::default(), id);
        let (taker, reader) = (vitals.clone(), vitals.clone());
        thread::Builder::new().name("vitals".into()).spawn(move || {
            Niceness::Urgent.set();
            taker.run();
        })?;
        thread::Builder::new().name("vitals-disk".into()).spawn(move || {
            Niceness::Urgent.set();
            reader.disk.run(&device, store);
        })?;
        if !vitals.peers.is_replica() {
            soundings::serve(&vitals.peers);
            let sounder = vitals.clone();
            thread::Builder::new().name("vitals-links".into()).spawn(move || sounder.sound())?;
        }
        Ok(vitals)
    }

    /// Why this node cannot read its data, if it cannot.
    pub fn read_fault(&self) -> Option<String> {
        self.disk.fault()
    }

    /// With whom it cannot exchange payments.
    pub fn alarm(&self) -> Option<Alarm> {
        let links = self.links.lock();
        (!links.jammed.is_empty()).then(|| {
            alarm!(
                code = if links.is_unfit { Code::MostLinksJammed } else { Code::LinksJammed },
                "payments cannot pass between this node and nodes {:?}, though small messages do; \
                 check the network's MTU",
                links.jammed
            )
        })
    }

    pub fn report(&self) -> Option<Report> {
        self.rule.lock().report(Moment::now().steady_ms)
    }

    pub fn standing(&self) -> Standing {
        self.ranking.lock().standing().clone()
    }

    pub fn hear(&self, from: NodeId, standing: Standing, report: Option<Report>) {
        let now_ms = Moment::now().steady_ms;
        self.ranking.lock().hear(now_ms, from, standing);
        report.into_iter().for_each(|report| self.rule.lock().hear(now_ms, from, report));
    }

    /// `None` for a member that has gone quiet.
    pub fn means(&self, of: NodeId) -> Option<Means> {
        self.ranking.lock().means(Moment::now().steady_ms, of)
    }

    /// The member that the last leader named to stand first.
    pub fn heir(&self) -> Option<NodeId> {
        self.ranking.lock().standing().orders.heir
    }

    pub fn has_warm_heir(&self) -> bool {
        self.ranking.lock().has_warm_heir(Moment::now().steady_ms)
    }

    /// Whether a load balancer should send this node's clients elsewhere.
    pub fn is_relieved(&self) -> bool {
        self.ranking.lock().is_relieved(Moment::now().steady_ms)
    }

    /// Whether a majority could answer what this node cannot yet. After a restore or an upgrade, none can.
    pub fn have_most_an_index(&self) -> bool {
        let others = self.ranking.lock().others_with_index(Moment::now().steady_ms);
        others >= self.peers.members().majority()
    }

    /// A send call that `arrived` then has just succeeded, in that block.
    pub fn call_answered(&self, block: u64, arrived: Instant) {
        let now = self.started.elapsed();
        self.tally.lock().answered(block, arrived - self.started, now);
    }

    /// `peer` has just answered a question that left at `asked_ms` on the steady clock.
    pub fn answered(&self, peer: NodeId, asked_ms: u64) {
        let now_ms = Moment::now().steady_ms;
        self.round_trips.lock().insert(peer, (now_ms, now_ms.saturating_sub(asked_ms)));
    }

    fn run(&self) {
        let gauges = Vital::ALL.map(|it| gauge!("forewarn_vital_seconds", "vital" => it.name()));
        let handovers = |vital| counter!("forewarn_unfit_handovers_total", "vital" => vital);
        Vital::ALL.map(Vital::name).into_iter().chain([WORK]).for_each(|it| drop(handovers(it)));
        let returns = counter!("forewarn_site_returns_total");
        // A handover takes a moment, and must be counted once.
        let mut ceded_term = None;
        let (mut probe, mut is_readable) = (Probe::new(), true);
        loop {
            let mut reading = self.watch(&mut probe);
            let fault = self.disk.fault();
            if std::mem::replace(&mut is_readable, fault.is_none()) != is_readable {
                match fault {
                    Some(fault) => tracing::error!("this node cannot read its data: {fault}"),
                    None => tracing::info!("this node can read its data again"),
                }
            }
            let (status, now_ms) = (self.replication.status(), Moment::now().steady_ms);
            self.judge_links(now_ms, &status.members);
            reading.levels[Vital::Network] = self.round_trip_ms(now_ms, &status.members) * 1000;
            let leads = status.role == Role::Leader && ceded_term != Some(status.term);
            let mut rule = self.rule.lock();
            let finding = rule.step(now_ms, reading, &status.members, leads);
            self.disk.pages_wanted.store(rule.pages_wanted(now_ms), Relaxed);
            let levels = rule.report(now_ms).map_or(reading.levels, |report| report.levels);
            let unwell = (rule.ill(now_ms), rule.deposed());
            drop(rule);
            gauges.iter().zip(levels.0).for_each(|(gauge, us)| gauge.set(us as f64 / 1e6));
            let fitter = self.rank(&mut probe, &reading, &status, &unwell).filter(|_| leads);

            let accepts = |to: &NodeId| self.replication.start_handover(status.term, *to);
            if let Some(Finding { vital, own_us, others_us, mut successors }) = finding {
                // The heir keeps its cache warm.
                successors.sort_by_key(|id| Some(*id) != self.heir());
                let Some(to) = successors.into_iter().find(accepts) else { continue };
                ceded_term = Some(status.term);
                self.rule.lock().handed_over(now_ms, vital);
                handovers(vital.name()).increment(1);
                let (own, others) = (vital.describe(own_us), vital.describe(others_us));
                tracing::warn!(
                    "handing over to node {to}, since this machine is unfit to lead: {own}; on the \
                     others, {others}"
                );
            } else if let Some((to, reason)) = fitter.filter(|(to, _)| accepts(to)) {
                ceded_term = Some(status.term);
                self.ranking.lock().handed_over(now_ms, reason);
                let Reason::Slower(times) = reason else {
                    returns.increment(1);
                    tracing::info!("handing over to node {to}, which is in the preferred site");
                    continue;
                };
                handovers(WORK).increment(1);
                tracing::warn!(
                    "handing over to node {to}, whose machine is {times:.1} times as fast"
                );
            }
        }
    }

    fn sound(&self) {
        loop {
            thread::sleep(PERIOD);
            let links = self.links.lock();
            let heard = (!links.jammed.is_empty()).then(|| links.heard.clone());
            drop(links);
            let Some(heard) = heard else { continue };
            let taken = soundings::take(&self.peers, &heard);
            let mut links = self.links.lock();
            (links.soundings, links.awaits_soundings) = (taken, false);
            drop(links);
            thread::sleep(SOUNDING_PAUSE);
        }
    }

    fn judge_links(&self, now_ms: u64, members: &Members) {
        let ages = |peer| {
            let age = |channel| self.peers.link_age(peer, channel).unwrap_or_default();
            Ages { peer, clock: age(Channel::Clock), gateway: age(Channel::Gateway) }
        };
        let ages = Vec::from_iter(members.ids().filter(|id| *id != self.id).map(ages));
        let mut links = self.links.lock();
        links.awaits_soundings |= links.jammed.is_empty();
        let was_unfit = links.is_unfit;
        links.step(now_ms, &ages);
        let is_unfit = links.is_unfit;
        drop(links);
        if is_unfit != was_unfit {
            match self.alarm().filter(|_| is_unfit) {
                Some(alarm) => tracing::error!("unfit to lead: {alarm}"),
                None => tracing::info!("payments can reach this node from enough others again"),
            }
        }
    }

    /// Ends the period for the [`ranking`], and returns its choice of a fitter leader.
    fn rank(
        &self,
        probe: &mut Probe,
        reading: &Reading,
        status: &Status,
        (ill, deposed): &(Vec<NodeId>, Vec<NodeId>),
    ) -> Option<(NodeId, Reason)> {
        let state = self.ledger.cluster();
        let home =
            Vec::from_iter(status.members.ids().filter(|id| state.sites().is_preferred(*id)));
        let own = status.members.0.iter().find(|member| member.id == self.id);
        let host = own.and_then(|it| it.address.rsplit_once(':')).map_or("", |(host, _)| host);
        let sum = Duration::from_micros(reading.levels[Vital::Speed]);
        let cores = (1_000_000 / reading.levels[Vital::Cores]) as u32;
        let period = Period {
            now_ms: Moment::now().steady_ms,
            spell: probe.take(sum, cores),
            place: probe.place(host, cores),
            calls: std::mem::take(&mut self.tally.lock().calls),
            members: &status.members,
            leader: status.leader,
            has_caught_up: matches!(status.role, Role::Leader | Role::Follower),
            has_sums: self.ledger.state().bucket_bits().is_some(),
            is_overloaded: self.is_overloaded.load(Relaxed),
            is_overrun: self.is_overrun.swap(false, Relaxed),
            has_index: self.has_index.load(Relaxed),
            is_being_removed: self.is_being_removed.load(Relaxed),
            means: Means {
                is_able: self.has_time.load(Relaxed)
                    && !self.is_leaving.load(Relaxed)
                    && !self.links.lock().is_unfit
                    && !self.replication.is_stalled()
                    && self.read_fault().is_none(),
                has_room: self.has_room(),
                has_history: self.has_history.load(Relaxed),
            },
            ill,
            deposed,
            home: &home,
        };
        let mut ranking = self.ranking.lock();
        let fitter = ranking.step(&period);
        let standing = ranking.standing().clone();
        drop(ranking);
        self.replication.set_heir(standing.orders.heir);
        show(&standing, self.id);
        fitter
    }

    fn has_room(&self) -> bool {
        [&self.store, &self.store.with_file_name("log")].into_iter().all(|dir| {
            rustix::fs::statvfs(dir).is_ok_and(|it| {
                let (free, size) = (it.f_bavail * it.f_frsize, it.f_blocks * it.f_frsize);
                free >= ROOM_BYTES_MIN.min(size / ROOM_PART_MIN)
            })
        })
    }

    /// Takes a period, and measures all but the network.
    fn watch(&self, probe: &mut Probe) -> Reading {
        let (began, used, pages) = (Instant::now(), process_cpu_time(), Pages::moved());
        let (mut pause, mut writing, mut ticks) = (Duration::ZERO, Duration::ZERO, 0);
        let mut woke = began;
        while woke + TICK / 2 < began + PERIOD {
            // Timed from the last waking, the ticks would fall into step with a pause that repeats.
            let into_tick = (woke - self.started).as_nanos() % TICK.as_nanos();
            let due = woke + TICK - Duration::from_nanos(into_tick as u64);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            woke = Instant::now();
            probe.woke(woke - due, TICK);
            pause = pause.max(woke - due);
            writing += self.replication.writing_for();
            ticks += 1;
        }
        let cores = thread::available_parallelism().map_or(1, usize::from) as u32;
        let mut levels = Levels::default();
        for (vital, time) in [
            (Vital::Cores, Duration::from_secs(1) / cores),
            // The quicker of two, since either may be interrupted.
            (Vital::Speed, time_sum().min(time_sum())),
            (Vital::Pause, pause),
            // A write that is met at a random moment is half over.
            (Vital::Disk, self.disk.wait().max(2 * writing / ticks)),
        ] {
            levels[vital] = time.as_micros() as u64;
        }
        let (took, pages) = (woke - began, Pages::moved().since(pages));
        let in_period = |pages| (pages as f64 * PERIOD.div_duration_f64(took)).round() as u64;
        Reading {
            levels,
            is_busy: (process_cpu_time() - used).div_duration_f64(took * cores) >= BUSY_SHARE,
            pages_read: in_period(pages.read),
            pages_written: in_period(pages.written),
        }
    }

    /// Until enough members have answered to make a majority with this one.
    fn round_trip_ms(&self, now_ms: u64, members: &Members) -> u64 {
        let mut round_trips = self.round_trips.lock();
        round_trips
            .retain(|id, (at, _)| members.contains(*id) && now_ms < *at + ROUND_TRIP_LIFE_MS);
        let mut times: Vec<_> = round_trips.values().map(|(_, ms)| *ms).chain([0]).collect();
        times.sort_unstable();
        times.get(members.majority() - 1).copied().unwrap_or(ROUND_TRIP_LIFE_MS)
    }
}

fn show(standing: &Standing, id: NodeId) {
    gauge!("forewarn_vital_seconds", "vital" => WORK).set(standing.power.work_ns() / 1e9);
    gauge!("forewarn_strained").set(u8::from(standing.is_strained));
    gauge!("forewarn_is_heir").set(u8::from(standing.orders.heir == Some(id)));
    gauge!("forewarn_heir").set(standing.orders.heir.map_or(-1.0, f64::from));
}

fn median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}
