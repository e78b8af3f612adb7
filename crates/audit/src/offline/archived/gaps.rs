//! Which of a history's periods are thin or lost. The objects say so, and not the cluster's state: a backup may
//! have kept what the cluster gave up, and an archive is thinned after the entries that it holds.

use std::collections::BTreeSet;
use std::ops::Range;

use forewarn_archive::{Checkpoint, Presence};
use forewarn_cluster::archives::{Finding, Gaps};
use forewarn_cluster::{ClusterState, Command, Order};
use forewarn_types::Payload;
use forewarn_types::wire::Wire;
use rayon::prelude::*;

use super::{Archived, LEAD_BLOCKS, Record};
use crate::{Error, Progress, Result};

/// What the cluster had recorded by the history's end, as far as that can be read.
#[derive(Default)]
pub(super) struct Recorded {
    /// The periods whose loss was accepted.
    lost: BTreeSet<u64>,
    /// How many of the first periods had summaries in this archive.
    pub summarised: u64,
}

impl Archived {
    /// Among `periods`. It lists each. One that lacks objects is no gap, but damage, until its loss is accepted.
    pub fn gaps(&self, periods: Range<u64>, progress: &Progress) -> Result<Gaps> {
        let mut lost = Vec::new();
        for &period in self.recorded()?.lost.iter().filter(|it| periods.contains(it)) {
            match self.check_period(period, true) {
                Err(Error::Archive(error)) if error.needs_repair() => lost.push(period),
                checked => checked?,
            }
        }
        progress.start("listing periods", Some(periods.end.saturating_sub(periods.start)));
        let thin = |period| {
            progress.advance(1);
            Ok::<_, Error>((self.saved.presence(period)? == Presence::Thin).then_some(period))
        };
        let last = periods.into_par_iter().map(thin).try_reduce(|| None, |a, b| Ok(a.max(b)))?;
        Ok(Gaps { thinned: last.map(|it| self.saved.seal_id(it)).transpose()?, lost })
    }

    /// The first of `asked` and the later checkpoints' blocks from which a walk meets no gap. It fails if a
    /// restore would meet one from every checkpoint.
    pub(super) fn first_after(&self, gaps: &Gaps, asked: u64) -> Result<u64> {
        let last = gaps.thinned.map(|it| it.period).max(gaps.lost.last().copied());
        let end = self.saved.start_of(last.map_or(0, |it| it + 1))?.block;
        let is_restorable =
            last.is_none() || self.states().last() >= Some(&(end + Checkpoint::BLOCKS_BEFORE));
        let mut all = [asked].into_iter().chain(self.states());
        let first = all.find(|it| *it >= asked && it.saturating_sub(LEAD_BLOCKS) >= end);
        first.filter(|_| is_restorable).ok_or(Error::NoCheckpointAfter(end))
    }

    pub(super) fn recorded(&self) -> Result<Recorded> {
        let (saved, unreadable) = (&self.saved, forewarn_archive::Error::from);
        let (id, mut found, mut block) = (saved.archive().id(), Recorded::default(), 0);
        for &checkpoint in saved.checkpoints() {
            let stored = match Checkpoint::open(saved.archive(), checkpoint) {
                Err(error) if error.needs_repair() => continue,
                opened => opened?.stored.cluster,
            };
            block = checkpoint.block;
            if !stored.is_empty() {
                let state = ClusterState::from_bytes(&stored).map_err(unreadable)?;
                found.lost = state.archives().lost().iter().copied().collect();
                found.summarised = state.archives().get(&id).map_or(0, |it| it.summaries.periods());
            }
        }
        for entries in saved.entries_after(block) {
            let entries = match entries {
                Err(error @ forewarn_archive::Error::Io(_)) => return Err(error.into()),
                entries => entries.unwrap_or_default(),
            };
            for recorded in entries {
                let Payload::Command(order) = &recorded.entry.payload else { continue };
                match Order::from_bytes(order).map_err(unreadable)?.command {
                    Command::AcceptLoss(period) => _ = found.lost.insert(period),
                    Command::NotePeriod(job, Finding::Summarised(batch, _))
                        if job.archive == id && batch.shards.is_whole() =>
                    {
                        found.summarised = found.summarised.max(batch.shards.summary.range().end);
                    }
                    _ => {}
                }
            }
        }
        found.lost.extend(saved.notes().decrees.iter().flat_map(|it| it.lost_periods()));
        Ok(found)
    }
}
