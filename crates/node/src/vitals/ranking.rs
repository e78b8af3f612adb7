//! Compares the members' [`Power`]. The leader names its heir, hands over to it if that is much
//! fitter, and says which followers may shed their clients. It does no I/O and reads no clock.
//!
//! A preferred site narrows the comparison: while a member there could lead, no other is considered. So
//! the lead leaves that site only for an illness, and the two reasons to move it cannot take turns.

use std::collections::{BTreeMap, VecDeque};

use forewarn_types::{Members, NodeId};

use super::homing::Homing;
use super::power::{Power, Spell};
use super::rule::{EXCUSE_MS, HANDOVERS_SPAN_MS, REPORT_LIFE_MS};
use super::standing::{Means, Orders, Standing};
use super::strain::{Calls, Strain};

/// Of a quarter of a second each.
const PERIODS: usize = 40;
const PERIODS_LATELY: usize = 3;
/// A leader hands over if it is this much slower than [`FITTER_MIN`] others.
const TIMES_SLOWER: f64 = 1.5;
/// After a handover, more than the two fifths of its time that a shared host may take for a minute.
const TIMES_SLOWER_AGAIN: f64 = 1.7;
/// A leader that cannot keep up goes for so much less, since its speed then sets the rate.
const OVERLOADED_LESS: f64 = 0.3;
/// One would too often be only the luckiest.
const FITTER_MIN: usize = 2;
/// For how long it must be so.
const WEAK_MS: u64 = 10_000;
/// An heir has had the leader's hot keys after this long.
const HEIR_MS_MIN: u64 = 5_000;
/// An heir is replaced once another is this much fitter.
const HEIR_TIMES_SLOWER: f64 = 1.3;
/// A difference that is not worth a warm cache, even for a successor.
const AS_FIT: f64 = 1.1;
/// In the whole cluster, in any [`HANDOVERS_SPAN_MS`]. Those for an illness are counted apart.
const HANDOVERS_MAX: usize = 3;
/// A successor that seems weak this soon has caught it from the work.
const CONTAGION_MS: u64 = 15_000;
const RELIEVED_MAX: usize = 2;
/// A node that has turned payments away is strained for so long.
const OVERRUN_MS: u64 = 3_000;

/// What a node knows at the end of a period.
pub(super) struct Period<'a> {
    pub now_ms: u64,
    pub spell: Spell,
    pub place: u64,
    pub calls: Calls,
    pub members: &'a Members,
    pub leader: Option<NodeId>,
    pub has_caught_up: bool,
    pub has_sums: bool,
    /// The leader refuses, paces or queues payments.
    pub is_overloaded: bool,
    pub is_overrun: bool,
    pub has_index: bool,
    pub is_being_removed: bool,
    pub means: Means,
    /// The members that would hand over at once if they led.
    pub ill: &'a [NodeId],
    /// Those that have lately handed over for an illness.
    pub deposed: &'a [NodeId],
    /// The members in the preferred site.
    pub home: &'a [NodeId],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Reason {
    /// This machine is so many times slower.
    Slower(f64),
    PreferredSite,
}

pub(super) struct Ranking {
    id: NodeId,
    /// The newest first.
    spells: VecDeque<Spell>,
    /// Since this node started.
    periods: usize,
    /// Its orders are the last leader's, unless this node leads.
    own: Standing,
    /// Each with the time that it came.
    others: BTreeMap<NodeId, (u64, Standing)>,
    leader: Option<NodeId>,
    relieved_max: usize,
    strain: Strain,
    /// The last word of `strain`.
    is_starved: bool,
    overrun_until_ms: u64,
    homing: Homing,
    handovers_ms: VecDeque<u64>,
    weak_since_ms: Option<u64>,
    heir_since_ms: u64,
    excused_until_ms: u64,
}

impl Ranking {
    pub fn new(id: NodeId) -> Self {
        let (spells, own, others, strain, homing, handovers_ms) = Default::default();
        let (leader, relieved_max, weak_since_ms, heir_since_ms, excused_until_ms) =
            Default::default();
        Self {
            id,
            spells,
            periods: 0,
            own,
            others,
            leader,
            relieved_max,
            strain,
            is_starved: false,
            overrun_until_ms: 0,
            homing,
            handovers_ms,
            weak_since_ms,
            heir_since_ms,
            excused_until_ms,
        }
    }

    pub fn standing(&self) -> &Standing {
        &self.own
    }

    pub fn hear(&mut self, now_ms: u64, from: NodeId, standing: Standing) {
        if self.leader == Some(from) {
            self.own.orders = standing.orders.clone();
        }
        self.others.insert(from, (now_ms, standing));
        self.relieve(now_ms);
    }

    /// What a member last said of its means, unless it has gone quiet.
    pub fn means(&self, now_ms: u64, of: NodeId) -> Option<Means> {
        let mut all = self.fresh(now_ms).chain([(self.id, &self.own)]);
        all.find(|(id, _)| *id == of).map(|(_, standing)| standing.means)
    }

    /// Whether this node should fail `/health`. A leader that does not hear it gives its place away.
    pub fn is_relieved(&self, now_ms: u64) -> bool {
        let leader = self.fresh(now_ms).find(|(id, _)| Some(*id) == self.leader);
        // If others are overrun too, its clients would only add to their load.
        let strained = self.fresh(now_ms).filter(|(_, it)| it.is_strained).count();
        let has_cause = self.is_starved || self.own.is_strained && strained < self.relieved_max;
        has_cause && leader.is_some_and(|(_, it)| it.orders.relieved.contains(&self.id))
    }

    pub fn others_with_index(&self, now_ms: u64) -> usize {
        self.fresh(now_ms).filter(|(_, it)| it.has_index).count()
    }

    /// Returns the member to hand over to.
    pub fn step(&mut self, period: &Period) -> Option<(NodeId, Reason)> {
        let Period { now_ms, members, leader, .. } = *period;
        (self.leader, self.relieved_max) = (leader, RELIEVED_MAX.min(members.majority() - 1));
        // The standing of a member that has gone quiet is kept for the handovers that it counts.
        self.others
            .retain(|id, (at_ms, _)| members.contains(*id) && now_ms < *at_ms + HANDOVERS_SPAN_MS);
        self.measure(period);
        self.relieve(now_ms);
        self.homing.step(now_ms, period.home, leader);
        if !self.leads() {
            (self.weak_since_ms, self.excused_until_ms, self.heir_since_ms) = (None, 0, now_ms);
            return None;
        }
        let (is_home, mut candidates) = (period.home.contains(&self.id), self.able(period, true));
        let may_host =
            |(id, _): &(NodeId, f64)| period.home.contains(id) && !period.deposed.contains(id);
        let has_host = candidates.iter().any(may_host);
        if has_host {
            candidates.retain(may_host);
        }
        let theirs = self.others.values().map(|(_, it)| usize::from(it.handovers));
        let handovers = self.handovers_ms.len() + theirs.sum::<usize>();
        let margin = if handovers == 0 { TIMES_SLOWER } else { TIMES_SLOWER_AGAIN };
        let margin = margin - if period.is_overloaded { OVERLOADED_LESS } else { 0.0 };
        let fitter = &candidates[..candidates.partition_point(|(_, times)| *times >= margin)];
        // Power moves the lead neither into the preferred site nor out of it.
        let is_among_equals = is_home == has_host;
        let is_weak = is_among_equals
            && self.own.is_ready
            && fitter.len() >= FITTER_MIN
            && !self.excuse(now_ms);
        if !is_weak || handovers >= HANDOVERS_MAX {
            self.weak_since_ms = None;
            let mut rivals = self.nearly_ready(period);
            rivals.retain(|it| !has_host || may_host(it));
            let best =
                candidates.iter().chain(&rivals).map(|(_, times)| *times).fold(0.0, f64::max);
            let mut fit = candidates.clone();
            fit.retain(|(_, times)| times * HEIR_TIMES_SLOWER > best);
            // Among equals, the one that would be heir if none were named.
            fit.sort_by_key(|(id, _)| members.turn(*id, self.id));
            if period.is_being_removed {
                // Members are replaced in turn, and the next by id would hand over again at once.
                fit = Vec::from_iter(fit.into_iter().max_by_key(|(id, _)| *id));
            }
            let (heir, _) = self.keep_heir_among(&fit, now_ms)?;
            let is_due = has_host && !is_home && self.homing.is_due(now_ms, self.heir_since_ms);
            return is_due.then_some((heir, Reason::PreferredSite));
        }
        // The fittest, which then has the whole wait in which to warm its cache.
        let fittest = fitter.partition_point(|(_, times)| times * AS_FIT > fitter[0].1);
        let choice = if self.weak_since_ms.is_none() { &fitter[..fittest] } else { fitter };
        let heir = self.keep_heir_among(choice, now_ms);
        let since_ms = *self.weak_since_ms.get_or_insert(now_ms);
        heir.filter(|_| now_ms >= (since_ms + WEAK_MS).max(self.heir_since_ms + HEIR_MS_MIN))
            .map(|(heir, times)| (heir, Reason::Slower(times)))
    }

    /// On the leader.
    pub fn has_warm_heir(&self, now_ms: u64) -> bool {
        self.own.orders.heir.is_some() && now_ms >= self.heir_since_ms + HEIR_MS_MIN
    }

    pub fn handed_over(&mut self, now_ms: u64, reason: Reason) {
        match reason {
            Reason::Slower(_) => self.handovers_ms.push_front(now_ms),
            Reason::PreferredSite => self.homing.note_return(now_ms),
        }
    }

    fn leads(&self) -> bool {
        self.leader == Some(self.id)
    }

    fn measure(&mut self, period: &Period) {
        let Period { now_ms, place, has_sums, has_index, .. } = *period;
        self.periods += 1;
        self.spells.push_front(period.spell);
        self.spells.truncate(PERIODS);
        self.handovers_ms.retain(|at_ms| now_ms < at_ms + HANDOVERS_SPAN_MS);
        let lately = Power::of(place, self.spells.iter().take(PERIODS_LATELY));
        let others = self.fresh(now_ms).map(|(_, it)| lately.times_slower(&it.lately));
        let mut others = Vec::from_iter(others);
        others.sort_by(f64::total_cmp);
        let times_slower = others.get(others.len() / 2).filter(|_| !self.leads());
        self.is_starved = self.strain.step(now_ms, period.calls, *times_slower.unwrap_or(&1.0));
        if period.is_overrun {
            self.overrun_until_ms = now_ms + OVERRUN_MS;
        }
        self.own = Standing {
            power: Power::of(place, self.spells.iter()),
            lately,
            is_ready: period.has_caught_up && self.spells.len() == PERIODS,
            has_sums,
            has_index,
            means: period.means,
            handovers: self.handovers_ms.len() as u8,
            has_just_left: self.handovers_ms.front().is_some_and(|at| now_ms < at + CONTAGION_MS),
            is_strained: self.is_starved || now_ms < self.overrun_until_ms,
            orders: std::mem::take(&mut self.own.orders),
        };
    }

    /// A place is freed only by its holder, or by its silence, so that no more ever fail at once.
    fn relieve(&mut self, now_ms: u64) {
        if self.leads() {
            let strained = self.fresh(now_ms).filter(|(_, it)| it.is_strained).map(|(id, _)| id);
            let mut strained = Vec::from_iter(strained);
            let Orders { relieved, .. } = &mut self.own.orders;
            strained.sort_by_key(|id| !relieved.contains(id));
            strained.truncate(self.relieved_max);
            *relieved = strained;
        }
    }

    /// Those that could lead, at once or when they are ready. The fittest first, with how many times slower this node is.
    fn able(&self, period: &Period, is_ready: bool) -> Vec<(NodeId, f64)> {
        let able = self.fresh(period.now_ms).filter(|(id, it)| {
            let has_all = it.has_sums >= self.own.has_sums && it.means.covers(self.own.means);
            it.is_ready == is_ready && has_all && !period.ill.contains(id)
        });
        let mut able =
            Vec::from_iter(able.map(|(id, it)| (id, self.own.power.times_slower(&it.power))));
        able.sort_by(|a, b| b.1.total_cmp(&a.1));
        able
    }

    /// Members that start together are ready a moment apart, and the first may be the slowest.
    fn nearly_ready(&self, period: &Period) -> Vec<(NodeId, f64)> {
        let is_first_choice = self.own.orders.heir.is_none() && self.periods < 2 * PERIODS;
        if is_first_choice { self.able(period, false) } else { Vec::new() }
    }

    /// Keeps the heir if it is one of `choice`, and otherwise names the first.
    fn keep_heir_among(&mut self, choice: &[(NodeId, f64)], now_ms: u64) -> Option<(NodeId, f64)> {
        let heir = &mut self.own.orders.heir;
        let kept = choice.iter().find(|(id, _)| Some(*id) == *heir);
        if kept.is_none() {
            (*heir, self.heir_since_ms) = (choice.first().map(|(id, _)| *id), now_ms);
        }
        kept.or(choice.first()).copied()
    }

    /// Whether this weakness came with the office.
    fn excuse(&mut self, now_ms: u64) -> bool {
        if now_ms < self.excused_until_ms || self.fresh(now_ms).any(|(_, it)| it.has_just_left) {
            self.excused_until_ms = now_ms + EXCUSE_MS;
        }
        now_ms < self.excused_until_ms
    }

    fn fresh(&self, now_ms: u64) -> impl Iterator<Item = (NodeId, &Standing)> {
        let fresh = self.others.iter().filter(move |(_, (at, _))| now_ms < at + REPORT_LIFE_MS);
        fresh.map(|(id, (_, standing))| (*id, standing))
    }
}
