//! Repairing the log's sealed segments, and taking entries from peers for a running node.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use forewarn_config::is_unwritable;
use forewarn_consensus::Piece;
use forewarn_log::LogReader;
use forewarn_recovery::{Reach, skip_damage};
use forewarn_types::{Entry, LogId, NodeId};
use metrics::counter;
use rand::seq::IteratorRandom;

use crate::Site;
use crate::archive::relink;
use crate::donor::{self, Donor, blocking};

const REBUILD_PAUSE_MAX: Duration = Duration::from_secs(5);

impl Site {
    /// Some of the entries that follow `last` in the log of node `id`, committed or not.
    pub fn entries_after(&self, id: NodeId, last: LogId) -> Result<Vec<Entry>> {
        let mut donor = Donor::call(&self.peers, id, u64::MAX, self.upkeep.copy_rate.as_u64())?;
        let entries = donor.entries(last.index + 1, false)?;
        // One log that holds both ends shows that they fit.
        let end = entries.last().context("it has no more")?.id;
        let joins = |piece: &Piece| piece.holds(last) && piece.holds(end);
        ensure!(donor.pieces()?.first().is_some_and(joins), "its log ends differently");
        Ok(entries)
    }
}

/// Mends the segment that holds `index`. If it cannot, another gets a turn, since nobody may have
/// this one for long.
pub fn repair(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    repair_one(site, reader, index).inspect_err(|_| {
        let others = reader.all_damage().into_iter().filter(|other| *other != index);
        drop(others.choose(&mut rand::rng()).map(|other| repair_one(site, reader, other)));
    })
}

fn repair_one(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    mend(site, reader, index).or_else(|error| {
        let skip = || blocking(skip_damage(&mut donor::find_logs(site, Reach::All), reader, index));
        if index <= reader.base().index || skip()? { Ok(()) } else { Err(error) }
    })
}

/// What one donor lacks is asked of the next.
fn mend(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    if site.find_moved(reader, index)? {
        return Ok(());
    }
    if reader.is_unreadable(index) {
        return rebuild(site, reader, reader.next_to_rebuild(index)?);
    }
    let link = reader.segment_path(index);
    if let Some(old) = reader.timing_archive(|| site.stand_in_if_lost(&link))? {
        let keep = || format!("a file may be only in {}, so keep that", old.display());
        return rebuild(site, reader, index).with_context(keep);
    }
    let mut failure = None;
    for mut donor in each_log(site) {
        let fetch = |first| {
            donor.entries(first, false).map_err(|error| io::Error::other(format!("{error:#}")))
        };
        match reader.repair(index, fetch) {
            Ok(entries) => {
                counter!("forewarn_log_repairs_total").increment(1);
                tracing::warn!(segment = index, entries, donor = donor.id, "repaired the log");
                return Ok(());
            }
            Err(error) => failure = Some(error),
        }
    }
    match failure {
        _ if site.mend_from_archive(reader, index) => {
            counter!("forewarn_log_repairs_total").increment(1);
            tracing::warn!(segment = index, "repaired the log, from another file in the archive");
            Ok(())
        }
        // An archive that is being left may take no more writes.
        Some(forewarn_log::Error::Io(error))
            if is_unwritable(&error) && site.is_in_another_archive(&link) =>
        {
            rebuild(site, reader, index)
        }
        Some(error) => Err(error.into()),
        None => bail!("no peer answers"),
    }
}

fn rebuild(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    let (path, mut donor) = (reader.segment_path(index), None);
    let target = site.place_for(&path)?;
    let fetch = |first| borrow(site, &mut donor, reader, first).map_err(io::Error::other);
    let link = || {
        if target == path {
            Ok(())
        } else {
            relink(&site.disk, &path, &target).map_err(io::Error::other)
        }
    };
    let began = Instant::now();
    (reader.rebuild(index, &target, fetch, link))
        // The next attempt writes it all again, on a disk that the running log needs.
        .inspect_err(|_| thread::sleep(REBUILD_PAUSE_MAX.min(4 * began.elapsed())))
        .with_context(|| format!("{} cannot be read", path.display()))?;
    counter!("forewarn_log_repairs_total").increment(1);
    tracing::warn!(segment = index, "repaired the log, in a new file");
    Ok(())
}

/// Some of the `log`'s entries from `first` on, from the `donor`, or else from any peer, which then
/// becomes the donor.
pub fn borrow(
    site: &Site,
    donor: &mut Option<Donor>,
    log: &LogReader,
    first: u64,
) -> Result<Vec<Entry>> {
    for mut asked in donor.take().into_iter().chain(each_log(site)) {
        match asked.entries(first, false).and_then(|it| Ok(log.own_among(first, it)?)) {
            Ok(entries) => {
                *donor = Some(asked);
                return Ok(entries);
            }
            Err(error) => tracing::debug!(peer = asked.id, "no entries: {error:#}"),
        }
    }
    bail!("no peer gives entry {first}")
}

/// Every peer that can give entries, the near ones first.
fn each_log(site: &Site) -> impl Iterator<Item = Donor> {
    let (searches, mut asked) = ([Reach::Near, Reach::All].into_iter(), BTreeSet::new());
    searches.flat_map(|it| donor::find_logs(site, it)).filter(move |it| asked.insert(it.id))
}
