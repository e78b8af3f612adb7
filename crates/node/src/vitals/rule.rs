//! Decides whether the leader's machine is unfit to lead. It does no I/O and reads no clock.
//!
//! Nothing here knows how many payments are offered, carried or refused. Traffic can still reach a
//! vital in three ways, and each has its guard:
//!
//! - It fills the node's own cores, so that everything waits. Such a period shows no pause and no
//!   wait for the disk.
//! - It fills the leader's disk, which does more than a follower's. So a follower's disk is fitter
//!   only if it stays quick while it does more than the leader's.
//! - It fills the leader's link, or does something unforeseen. Then the successor falls ill in the
//!   same way as soon as it leads, and stays.

use std::collections::{BTreeMap, VecDeque};

use forewarn_types::{Members, NodeId};

use super::median;
use super::report::{Levels, Report, Vital};

/// Of a quarter of a second each.
const PERIODS: usize = 10;
/// A stray good period must not begin the count again.
const PERIODS_BAD: usize = 8;
/// A node owns up to what it met in this many. That rises sooner than the leader's own count, and
/// falls later, so a slowness that comes to all, even by fits, never singles out the leader.
const PERIODS_REPORTED: usize = 3;
/// Shared machines differ by a factor of two.
const TIMES_WORSE: u64 = 3;
/// Long enough to use up the burst that a capped disk allows after a rest.
const PERIODS_OF_PAGES: usize = 7;
/// After this many in which its disk waited, a leader asks the others to load theirs.
const PERIODS_SUSPECT: usize = 3;
pub(super) const REPORT_LIFE_MS: u64 = 1500;
/// In the whole cluster, in any [`HANDOVERS_SPAN_MS`].
const HANDOVERS_MAX: usize = 4;
pub(super) const HANDOVERS_SPAN_MS: u64 = 30 * 60_000;
/// A successor that falls ill this soon, as its predecessor did, has caught it from the work.
const CONTAGION_MS: u64 = 10_000;
/// It is judged on that vital again once it has been well for this long.
pub(super) const EXCUSE_MS: u64 = 60_000;

/// One period's measurements.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reading {
    pub levels: Levels,
    /// The node's own threads used nearly all its cores.
    pub is_busy: bool,
    pub pages_read: u64,
    pub pages_written: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Finding {
    pub vital: Vital,
    pub own_us: u64,
    /// The median of the fitter members.
    pub others_us: u64,
    /// The best choice first. Never empty.
    pub successors: Vec<NodeId>,
}

pub(super) struct Rule {
    id: NodeId,
    /// The newest first.
    readings: VecDeque<Reading>,
    /// Each with the time that it came.
    reports: BTreeMap<NodeId, (u64, Report)>,
    handovers: VecDeque<(u64, Vital)>,
    excused_until_ms: [u64; Vital::ALL.len()],
    /// For how many readings it has led.
    led: usize,
}

impl Reading {
    fn blamed_us(&self, vital: Vital) -> u64 {
        match vital {
            Vital::Pause | Vital::Disk if self.is_busy => 0,
            _ => self.levels[vital],
        }
    }

    /// What a fitter disk must be seen to move. Every node writes the same, but reads are the
    /// leader's burden, so there must be room to spare for them.
    fn pages_to_match(&self) -> u64 {
        2 * self.pages_read + self.pages_written
    }
}

impl Rule {
    pub fn new(id: NodeId) -> Self {
        let (readings, reports, handovers, excused_until_ms) = Default::default();
        Self { id, readings, reports, handovers, excused_until_ms, led: 0 }
    }

    pub fn hear(&mut self, now_ms: u64, from: NodeId, report: Report) {
        self.reports.insert(from, (now_ms, report));
    }

    /// Takes a period's reading, and says whether to hand over.
    pub fn step(
        &mut self,
        now_ms: u64,
        reading: Reading,
        members: &Members,
        leads: bool,
    ) -> Option<Finding> {
        self.led = if leads { self.led + 1 } else { 0 };
        self.readings.push_front(reading);
        self.readings.truncate(PERIODS);
        self.handovers.retain(|(at_ms, _)| now_ms < at_ms + HANDOVERS_SPAN_MS);
        // The report of a member that has gone quiet is kept for the handovers that it counts.
        self.reports
            .retain(|id, (at_ms, _)| members.contains(*id) && now_ms < *at_ms + HANDOVERS_SPAN_MS);
        if !leads {
            self.excused_until_ms = Default::default();
        }
        // Until then the readings may be of a trouble that has ended, such as being cut off.
        if self.led < PERIODS_BAD {
            return None;
        }
        let mut finding = None;
        for vital in Vital::ALL {
            let own_us = self.reached(PERIODS_BAD, |it| it.blamed_us(vital));
            if own_us >= vital.bad_us() && !self.excuse(now_ms, vital) {
                finding = finding.or_else(|| self.compare(now_ms, vital, own_us, members));
            }
        }
        let theirs = self.reports.values().map(|(_, report)| usize::from(report.handovers));
        finding.filter(|_| self.handovers.len() + theirs.sum::<usize>() < HANDOVERS_MAX)
    }

    pub fn handed_over(&mut self, now_ms: u64, vital: Vital) {
        self.handovers.push_front((now_ms, vital));
    }

    /// `None` until there are enough readings to speak for the machine.
    pub fn report(&self, now_ms: u64) -> Option<Report> {
        let typical = |vital| self.reached(PERIODS_REPORTED, |it| it.levels[vital]);
        let mut latest = self.readings.iter().take(PERIODS_SUSPECT);
        let asks =
            self.led > 0 && latest.all(|it| it.blamed_us(Vital::Disk) >= Vital::Disk.bad_us());
        // Half as much again, so that a follower which does it is not failed by the next reading.
        let pages_wanted = self.pages(PERIODS_SUSPECT, Reading::pages_to_match) * 3 / 2;
        let last = self.handovers.front().filter(|(at_ms, _)| now_ms < at_ms + CONTAGION_MS);
        (self.readings.len() == PERIODS).then(|| Report {
            levels: Levels(Vital::ALL.map(typical)),
            pages: self.pages(PERIODS_OF_PAGES, |it| it.pages_read + it.pages_written),
            pages_wanted: if asks { pages_wanted } else { 0 },
            handovers: self.handovers.len() as u8,
            just_left_for: last.map(|(_, vital)| *vital),
        })
    }

    /// How many pages this node's disk should move in a period, to be compared with the leader's.
    pub fn pages_wanted(&self, now_ms: u64) -> u64 {
        self.fresh(now_ms).map(|(_, report)| report.pages_wanted).max().unwrap_or(0)
    }

    /// The others that are bad in some vital, and far worse in it than is usual.
    pub fn ill(&self, now_ms: u64) -> Vec<NodeId> {
        let usual = |vital| median(self.fresh(now_ms).map(|(_, report)| report.levels[vital]));
        let limits = Vital::ALL.map(|it| it.bad_us().max(usual(it).saturating_mul(TIMES_WORSE)));
        let is_ill =
            |report: &Report| report.levels.0.iter().zip(limits).any(|(us, max)| *us >= max);
        self.fresh(now_ms).filter(|(_, report)| is_ill(report)).map(|(id, _)| id).collect()
    }

    /// The others that have lately handed over for an illness, which may come with the office.
    pub fn deposed(&self) -> Vec<NodeId> {
        self.reports.iter().filter(|(_, (_, it))| it.handovers > 0).map(|(id, _)| *id).collect()
    }

    fn pages(&self, periods: usize, count: impl Fn(&Reading) -> u64) -> u64 {
        median(self.readings.iter().take(periods).map(count))
    }

    fn fresh(&self, now_ms: u64) -> impl Iterator<Item = (NodeId, &Report)> {
        let fresh = self.reports.iter().filter(move |(_, (at, _))| now_ms < at + REPORT_LIFE_MS);
        fresh.map(|(id, (_, report))| (*id, report))
    }

    /// The highest level that at least `periods` of the readings reached.
    fn reached(&self, periods: usize, level: impl Fn(&Reading) -> u64) -> u64 {
        let mut levels: Vec<_> = self.readings.iter().map(level).collect();
        levels.sort_unstable();
        levels.into_iter().nth_back(periods - 1).unwrap_or(0)
    }

    /// Whether this illness came with the office.
    fn excuse(&mut self, now_ms: u64, vital: Vital) -> bool {
        let caught = self.fresh(now_ms).any(|(_, report)| report.just_left_for == Some(vital));
        let until_ms = &mut self.excused_until_ms[vital as usize];
        if caught || now_ms < *until_ms {
            *until_ms = now_ms + EXCUSE_MS;
        }
        now_ms < *until_ms
    }

    fn compare(
        &self,
        now_ms: u64,
        vital: Vital,
        own_us: u64,
        members: &Members,
    ) -> Option<Finding> {
        let pages = self.pages(PERIODS_OF_PAGES, Reading::pages_to_match);
        let is_fitter = |(_, report): &(NodeId, &Report)| {
            report.levels[vital].saturating_mul(TIMES_WORSE) <= own_us
                && (vital != Vital::Disk || report.pages >= pages)
        };
        let mut fitter: Vec<_> = self.fresh(now_ms).filter(is_fitter).collect();
        if fitter.len() < members.0.len() / 2 {
            return None;
        }
        let others_us = median(fitter.iter().map(|(_, report)| report.levels[vital]));
        // One that is ill in another way would only hand over in its turn.
        let ill = self.ill(now_ms);
        fitter.retain(|(id, _)| !ill.contains(id));
        fitter.sort_by_key(|(id, report)| (report.handovers, members.turn(*id, self.id)));
        let successors: Vec<_> = fitter.into_iter().map(|(id, _)| id).collect();
        (!successors.is_empty()).then_some(Finding { vital, own_us, others_us, successors })
    }
}
