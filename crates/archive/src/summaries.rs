//! Makes, scrubs and deletes the shards of [an archive's summaries](forewarn_cluster::archives::Summaries).
//!
//! ```text
//! HOME/summaries/NNN/FIRST-LAST-LINK-SHARD.shard   4,096 shards of each summary to a folder
//! ```
//!
//! A reader must find a shard among millions with no list, so it is named by what it holds. It has checksums
//! of its own, which cover that name.
//!
//! A shard leaves out the periods that are lost. Readers learn which from shard 0, so that is written first.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use forewarn_cluster::archives::{
    ArchiveId, Archives, Batch, Finding, Holding, Shards, Summary, Work,
};
use metrics::counter;
use parking_lot::Mutex;

use crate::archive::OBJECT_BYTES_MAX;
use crate::parallel::in_parallel;
use crate::{Archive, Error, Result, Visit};

/// A summary with no more is not worth threads.
const SERIAL_SHARDS_MAX: u64 = 8;

/// What a node's index does for the archives. Every node gives the same results.
pub trait Summariser: Sync {
    fn describe(&self, periods: Range<u64>) -> io::Result<Summary>;

    /// `inputs` are smaller summaries, each with its shard that has those tags. Other periods' pieces are read.
    fn make(&self, summary: &Summary, shard: u64, inputs: &[(Summary, Bytes)])
    -> io::Result<Bytes>;

    fn is_sound(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> bool;

    /// Whether a sound one has all that its periods' pieces can give. Another cluster may have made it.
    fn is_complete(&self, summary: &Summary, shard: u64, bytes: &Bytes) -> io::Result<bool>;

    /// How much of the start of that piece serves every search but that for a key.
    fn bytes_without_keys(&self, period: u64) -> io::Result<u64>;

    /// Whether the archive should still have it. A job's own state may be from before it was merged.
    fn is_kept(&self, archive: ArchiveId, summary: &Summary) -> bool;
}

impl Archive {
    pub(crate) fn shard_path(&self, summary: &Summary, shard: u64) -> String {
        let Summary { periods: (first, last), link, .. } = summary;
        let home = summary.maker.map_or_else(|| self.home.to_string(), |tag| format!("{tag:016x}"));
        format!("{home}/summaries/{:03}/{first}-{last}-{link:x}-{shard}.shard", shard >> 12)
    }

    fn shard(&self, summary: &Summary, shard: u64) -> Result<Option<Bytes>> {
        let bytes = self.get(&self.shard_path(summary, shard), 0..OBJECT_BYTES_MAX)?;
        counter!("forewarn_archive_read_bytes_total")
            .increment(bytes.as_ref().map_or(0, Bytes::len) as u64);
        Ok(bytes)
    }

    fn put_shard(&self, summary: &Summary, shard: u64, bytes: Bytes) -> Result<()> {
        counter!("forewarn_archive_written_bytes_total").increment(bytes.len() as u64);
        Ok(self.objects.replace(&self.shard_path(summary, shard), bytes)?)
    }
}

#[derive(Clone, Copy)]
struct Workshop<'a> {
    target: &'a Archive,
    archives: &'a [Archive],
    state: &'a Archives,
    index: &'a dyn Summariser,
}

impl<'a> Workshop<'a> {
    fn new(visit: &Visit<'a>, target: &'a Archive) -> Result<Self> {
        let index = visit.source.summariser().ok_or(io::Error::from(io::ErrorKind::Unsupported))?;
        Ok(Self { target, archives: visit.archives, state: visit.state, index })
    }

    fn sound(&self, archive: &Archive, summary: &Summary, shard: u64) -> Result<Option<Bytes>> {
        // A piece that fails says nothing against it. Readers and merges ask that piece for themselves.
        let is_sound = |it: &Bytes| {
            self.index.is_sound(summary, shard, it)
                && !matches!(self.index.is_complete(summary, shard, it), Ok(false))
        };
        Ok(archive.shard(summary, shard)?.filter(is_sound))
    }

    fn has_lost_period(&self, summary: &Summary) -> bool {
        self.state.lost().iter().any(|it| summary.range().contains(it))
    }

    /// Takes the lost periods out of shard 0. True if it had any.
    fn declare_losses(&self, summary: &Summary) -> Result<bool> {
        if !self.has_lost_period(summary) || summary.maker.is_some() {
            return Ok(false);
        }
        let (old, is_repaired) = self.repaired(summary, 0)?;
        match self.index.make(summary, 0, &[(*summary, old.clone())])? {
            new if new == old => Ok(is_repaired),
            new => self.target.put_shard(summary, 0, new).map(|()| true),
        }
    }

    /// Making a shard reads some of every piece, so with many lost it is quicker to merge the summary anew.
    fn has_lost_much(&self, summary: &Summary, shard: u64) -> Result<bool> {
        let others = [1, 2].map(|bit| shard ^ bit).map(|it| self.sound(self.target, summary, it));
        others.into_iter().try_fold(summary.shards() >= 4, |all, it| match it {
            Err(Error::Unreadable(..)) => Ok(false),
            read => Ok(all && read?.is_none()),
        })
    }

    /// A shard that the target should have, and whether it had to be repaired: from another archive, or else
    /// from its part of each of its periods' pieces.
    fn repaired(&self, summary: &Summary, shard: u64) -> Result<(Bytes, bool)> {
        let check_kept =
            || self.index.is_kept(self.target.id(), summary).then_some(()).ok_or(Error::Overtaken);
        match self.sound(self.target, summary, shard) {
            Ok(Some(bytes)) => return Ok((bytes, false)),
            Err(error) if !error.needs_repair() => return Err(error),
            _ => check_kept()?,
        }
        tracing::warn!(
            "an archive's {} is missing or damaged",
            self.target.shard_path(summary, shard)
        );
        counter!("forewarn_archive_damaged_objects_total").increment(1);
        // What this cluster has given up, its ancestor still needs.
        let is_thin = self.state.thinned().is_some_and(|it| it.period >= summary.periods.0);
        if summary.maker.is_some() && (is_thin || self.has_lost_period(summary)) {
            return Err(Error::Unsummarised(*summary));
        }
        let mut others = self.archives.iter().filter(|it| it.id() != self.target.id());
        let bytes = match others.find_map(|it| self.sound(it, summary, shard).ok()?) {
            Some(bytes) => bytes,
            None if self.has_lost_much(summary, shard)? => {
                return Err(Error::Unsummarised(*summary));
            }
            None => self.index.make(summary, shard, &[])?,
        };
        if shard > 0 {
            self.declare_losses(summary)?;
        }
        check_kept()?;
        self.target.put_shard(summary, shard, bytes.clone()).map(|()| (bytes, true))
    }
}

/// Does the next batch.
pub(crate) fn work(visit: &Visit, target: &Archive, holding: &Holding) -> Result<Finding> {
    let shop = Workshop::new(visit, target)?;
    let (summary, shards) = match holding
        .summaries
        .next(holding.periods())
        .ok_or(Error::Overtaken)?
    {
        Work::Begin(periods) => shop.index.describe(periods).map(|it| (it, it.batch_from(0)))?,
        Work::Make(summary, shards) => (summary, shards),
        Work::Delete(summary, shards) => {
            let delete = |shard| Ok(target.objects.delete(&target.shard_path(&summary, shard))?);
            for_each(&summary, shards.clone(), delete, |()| (visit.pace)(0))?;
            let batch = Batch { shards: Shards { summary, done: shards.end }, digest: [0; 32] };
            return Ok(Finding::Summarised(batch, false));
        }
    };
    if shards.start > 0 {
        shop.declare_losses(&summary)?;
    }
    // Each with its last shard, since that of a small input serves many.
    let inputs = holding.summaries.inputs(&summary.range()).into_iter();
    let inputs = Vec::from_iter(inputs.map(|it| (it, Mutex::new(None::<(u64, Bytes)>))));
    let make = |shard: u64| {
        let read = |(input, last): &(Summary, Mutex<Option<(u64, Bytes)>>)| {
            let shard = shard >> (summary.bits() - input.bits());
            let cached = last.lock().clone().filter(|it| it.0 == shard);
            let bytes =
                cached.map_or_else(|| shop.repaired(input, shard).map(|it| it.0), |it| Ok(it.1))?;
            *last.lock() = Some((shard, bytes.clone()));
            Ok((*input, bytes))
        };
        let inputs = inputs.iter().map(read).collect::<Result<Vec<_>>>()?;
        let bytes = shop.index.make(&summary, shard, &inputs)?;
        let is_there = match target.shard(&summary, shard) {
            Err(Error::Unreadable(..)) => false,
            read => read?.as_ref() == Some(&bytes),
        };
        if !is_there {
            target.put_shard(&summary, shard, bytes.clone())?;
        }
        Ok((blake3::hash(&bytes), bytes.len() as u64, is_there))
    };
    let (mut all, mut has_written) = (blake3::Hasher::new(), false);
    for_each(&summary, shards.clone(), make, |(digest, bytes, was_there)| {
        all.update(digest.as_bytes());
        has_written |= !was_there;
        (visit.pace)(bytes)
    })?;
    let shards = Shards { summary, done: shards.end };
    Ok(Finding::Summarised(Batch { shards, digest: all.finalize().into() }, has_written))
}

/// Scrubs the job's period's share of the shards of each summary that covers it. True if it wrote any.
pub(crate) fn scrub(visit: &Visit, target: &Archive, holding: &Holding) -> Result<bool> {
    let (period, mut has_written) = (visit.job.period, false);
    let covers = |it: &&Shards| it.summary.range().contains(&period);
    for Shards { summary, done } in holding.summaries.all.iter().filter(covers) {
        let shop = Workshop::new(visit, target)?;
        let [start, end] = [period, period + 1]
            .map(|it| ((it - summary.periods.0) * summary.shards() / summary.length()).min(*done));
        // 0.5.0 could leave a period out of a later shard alone.
        if (start..end).contains(&1) {
            has_written |= shop.declare_losses(summary)?;
        }
        for shard in start..end {
            let (bytes, is_new) = shop.repaired(summary, shard)?;
            has_written |= is_new;
            (visit.pace)(bytes.len() as u64)?;
        }
    }
    Ok(has_written)
}

fn for_each<U: Send>(
    summary: &Summary,
    mut shards: Range<u64>,
    work: impl Fn(u64) -> Result<U> + Sync,
    take: impl FnMut(U) -> Result<()>,
) -> Result<()> {
    in_parallel(work, take, |push| {
        shards.try_for_each(|shard| push(shard, summary.shards() > SERIAL_SHARDS_MAX))
    })
}
