//! Looks for what the log says that an archive holds, by [the objects' names](crate::Presence).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use forewarn_cluster::ClusterState;
use forewarn_cluster::archives::{ArchiveId, Archives, CheckpointId, SealId};

use crate::parallel::in_parallel;
use crate::{Archive, Error, Presence, Result};

/// An archive with no more periods is gone round soon enough without threads.
const SERIAL_MAX: u64 = 1024;

/// One of those that [`Retention`](crate::Retention) gives.
pub struct RollCall {
    pub(crate) archive: ArchiveId,
    pub(crate) periods: BTreeSet<u64>,
    /// Where the round stands after it.
    pub(crate) cursor: u64,
    pub(crate) held: Range<u64>,
    /// A period that thinning had to spare at the last call.
    pub(crate) spared: Option<u64>,
    /// The last of those whose loss is accepted.
    pub(crate) lost: Option<u64>,
}

pub struct Absent {
    /// Ascending, each with what is missing.
    pub(crate) periods: Vec<(u64, String)>,
    pub(crate) checkpoint: Option<CheckpointId>,
    /// A period that thinning has had to spare, and for which head.
    pub(crate) spared: Option<(u64, String)>,
    /// The seal of the last period whose loss is accepted, if the way to it can be read.
    pub(crate) gap: Option<SealId>,
}

impl RollCall {
    /// `state` is the one for which it was given.
    pub fn run(&self, state: &Archives, archive: &Archive) -> Result<Absent> {
        let holding = state.get(&self.archive).filter(|_| archive.id() == self.archive);
        let (holding, tip) = holding.and_then(|it| Some((it, it.tip?))).ok_or(Error::Overtaken)?;
        let mut seals = Seals::new(archive, holding.first_period(), tip);
        let periods = seals.absent(state, self.periods.iter().copied())?;
        let gap = self.lost.and_then(|period| seals.first(|it| it.period >= period).ok());
        let mut checkpoint = holding.checkpoints.newest;
        if let Some(id) = checkpoint {
            match archive.get(&archive.path(&id.into()), 0..1) {
                Ok(None) => {}
                Ok(Some(_)) | Err(Error::Unreadable(..)) => checkpoint = None,
                Err(error) => return Err(error),
            }
        }
        let ends = [self.held.start, holding.thinning.periods.saturating_sub(1), self.cursor];
        let spared = self.spared.into_iter().chain(ends).find_map(|period| {
            Some((period, crate::thin::spared_for((state, holding), archive, period).ok()??))
        });
        // An archive that is not mounted has lost nothing.
        archive.confirm().map(|()| Absent { periods, checkpoint, spared, gap })
    }
}

/// Whether a node sees `blocks` now in as many of its own `archives` as make them safe. Only then may it drop a
/// copy of them. `doubt` gets each period that one of those lacks.
pub fn sees_safe(
    state: &ClusterState,
    archives: &[Archive],
    blocks: RangeInclusive<u64>,
    mut doubt: impl FnMut(ArchiveId, u64),
) -> bool {
    let given_up = state.archives().beginning().unwrap_or_default().after.block;
    let (first, last) = ((*blocks.start()).max(given_up + 1), *blocks.end());
    let (mut seen, mut copies) = (BTreeSet::new(), 0);
    for archive in archives.iter().filter(|it| first <= last && seen.insert(it.id())) {
        let holding = state.archives().get(&archive.id()).filter(|it| it.counts(state.nodes()));
        let Some((holding, tip)) = holding.and_then(|it| Some((it, it.tip?))) else { continue };
        let is_in_doubt = !holding.suspects.is_empty() || state.archives().is_outvoted(holding);
        if tip.last_block < last || is_in_doubt {
            continue;
        }
        let mut seals = Seals::new(archive, holding.first_period(), tip);
        let mut look = || {
            let [first, last] = [first, last].map(|block| seals.first(|it| it.last_block >= block));
            let absent = seals.absent(state.archives(), first?.period..=last?.period)?;
            archive.confirm().map(|()| absent)
        };
        let is_enough = holding.owner().is_some() || holding.is_durable(state.nodes());
        match look() {
            Ok(absent) if absent.is_empty() => copies += 1 + u32::from(is_enough),
            Ok(absent) => absent.iter().for_each(|it| doubt(archive.id(), it.0)),
            // The roll calls meet the same, and raise the alarm.
            Err(error) => tracing::debug!("blocks {first} to {last} stay for now: {error}"),
        }
    }
    first > last || copies >= 2
}

/// Finds seals' ids, and reads each seal on the way to them only once.
struct Seals<'a> {
    archive: &'a Archive,
    oldest: u64,
    tip: SealId,
    earlier: BTreeMap<u64, Vec<SealId>>,
}

impl<'a> Seals<'a> {
    fn new(archive: &'a Archive, oldest: u64, tip: SealId) -> Self {
        Self { archive, oldest, tip, earlier: BTreeMap::new() }
    }

    /// The first that `is_late_enough`, as the tip must be. That one need not be readable.
    fn first(&mut self, is_late_enough: impl Fn(&SealId) -> bool) -> Result<SealId> {
        // All before `least` are too early.
        let (mut id, mut least) = (self.tip, self.oldest);
        while least < id.period {
            if !self.earlier.contains_key(&id.period) {
                self.earlier.insert(id.period, self.archive.seal(id)?.earlier);
            }
            let earlier = &self.earlier[&id.period];
            let (early, late) = earlier.split_at(earlier.partition_point(|it| !is_late_enough(it)));
            let Some(link) = late.first() else { break };
            (id, least) = (*link, early.last().map_or(least, |it| it.period + 1));
        }
        Ok(id)
    }

    fn absent(
        &mut self,
        state: &Archives,
        periods: impl Iterator<Item = u64>,
    ) -> Result<Vec<(u64, String)>> {
        let (archive, mut absent) = (self.archive, Vec::new());
        let are_many = self.tip.period - self.oldest >= SERIAL_MAX;
        let damage = |it: Error| if it.needs_repair() { Ok(it.to_string()) } else { Err(it) };
        let look = |id: SealId| match archive.seal(id).and_then(|it| archive.presence(&it)) {
            Ok(Presence::Whole | Presence::Thin) => Ok(None),
            Ok(Presence::Lacks(path)) => Ok(Some((id.period, damage(Error::Damaged(path))?))),
            Err(error) => Ok(Some((id.period, damage(error)?))),
        };
        let take = |it| {
            absent.extend(it);
            Ok(())
        };
        let mut cut_off = Vec::new();
        in_parallel(look, take, |push| {
            for period in periods.filter(|it| !state.lost().contains(it)) {
                match self.first(|it| it.period >= period) {
                    Ok(id) => push(id, are_many)?,
                    Err(error) => cut_off.push((period, damage(error)?)),
                }
            }
            Ok(())
        })?;
        absent.extend(cut_off);
        absent.sort();
        Ok(absent)
    }
}
