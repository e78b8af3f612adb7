//! Repairing the log's sealed segments, and taking entries from peers for a running node.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use forewarn_consensus::{Force, Piece};
use forewarn_disk::Priority;
use forewarn_log::LogReader;
use forewarn_recovery::{Hole, Reach, leave_hole, skip_damage};
use forewarn_store::Store;
use forewarn_types::{Entry, LogId, NodeId};
use metrics::counter;
use rand::seq::IteratorRandom;

use crate::Site;
use crate::base::blocks_before;
use crate::donor::{self, Donor, blocking};
use crate::pace::Pace;

const REBUILD_PAUSE_MAX: Duration = Duration::from_secs(5);

impl Site {
    pub fn note_force(&self, lost: &[NodeId]) {
        *self.forced.lock() = Some((Instant::now(), lost.into()));
    }

    /// See [`leave_hole`].
    pub(crate) fn leave_hole_if_forced(&self, log: &LogReader, store: &Store) -> Result<Hole> {
        let lapse = Duration::from_millis(Force::LAPSE_MS);
        let forced = self.forced.lock().clone().filter(|it| it.0.elapsed() < lapse);
        let Some((_, lost)) = forced else { return Ok(Hole::Stays) };
        // It may have applied the entry while that was sound.
        store.flush()?;
        let mut peers = donor::find_logs(self, Reach::All);
        Ok(blocking(leave_hole((&mut peers, &lost), log, store.saved(), blocks_before()))?)
    }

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

/// Repairs the segment that holds `index`. If it cannot, another gets a turn, since nobody may have
/// this one for long.
pub fn repair(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    repair_one(site, reader, index).inspect_err(|_| {
        let others = reader.all_damage().into_iter().filter(|other| *other != index);
        drop(others.choose(&mut rand::rng()).map(|other| repair_one(site, reader, other)));
    })
}

fn repair_one(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    repair_from_donors(site, reader, index).or_else(|error| {
        let skip = || blocking(skip_damage(&mut donor::find_logs(site, Reach::All), reader, index));
        if index <= reader.base().index || skip()? { Ok(()) } else { Err(error) }
    })
}

/// What one donor lacks is asked of the next.
fn repair_from_donors(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    if let Some(folder) = linked_folder(reader, index) {
        let keep = || format!("a file may be only in {}, so keep that", folder.display());
        return replace_link(site, reader, index, &folder).with_context(keep);
    }
    if reader.is_unreadable(index) {
        return rebuild(site, reader, reader.next_to_rebuild(index)?);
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
    Err(failure.context("no peer answers")?.into())
}

/// The folder of the segment that holds `index`, if that is a link. It touches only the node's own volume.
pub fn linked_folder(log: &LogReader, index: u64) -> Option<PathBuf> {
    Some(log.segment_path(index).read_link().ok()?.parent()?.into())
}

/// The links of a node with no archive to convert them into. It copies them onto its own disk, oldest first, at
/// `upkeep.copy_rate` and while there is room.
pub(crate) struct Links {
    /// Their first entries, newest first.
    left: Vec<u64>,
    due: Instant,
}

impl Links {
    pub fn of(site: &Site, log: &LogReader) -> Self {
        let all = log.segments().into_iter().rev().filter(|_| site.upkeep.archive.is_empty());
        Self {
            left: all.filter(|it| linked_folder(log, *it).is_some()).collect(),
            due: Instant::now(),
        }
    }

    pub fn copy_one(&mut self, site: &Site, log: &LogReader) -> Result<()> {
        let Some(&first) = self.left.last().filter(|_| self.due <= Instant::now()) else {
            return Ok(());
        };
        if linked_folder(log, first).is_some() {
            // The alarm that the links are needed says enough.
            if site.ensure_room().is_err() || log.check_links().is_err() {
                return Ok(());
            }
            let began = Instant::now();
            write_anew(site, &log.with_priority(Priority::Background), first)?;
            let bytes = log.segment_path(first).metadata()?.len();
            self.due = began + Pace::new(site.upkeep.copy_rate.as_u64()).time_for(bytes);
        }
        self.left.pop();
        Ok(())
    }
}

/// Puts a file on the node's own volume in the place of a link that an earlier release left.
fn replace_link(site: &Site, reader: &LogReader, index: u64, folder: &Path) -> Result<()> {
    reader.check_links()?;
    // This makes the node's folder on a volume that is new. Any other failure shows below.
    site.volume.iter().for_each(|it| drop(it.prepare()));
    // Or a volume that is only away would be copied whole.
    let there = folder.to_owned();
    ensure!(
        site.far.run(move || there.is_dir())?,
        "that folder is missing. Mount it, or make an empty one if it is lost"
    );
    if reader.recheck(index) {
        return Ok(());
    }
    site.ensure_room()?;
    rebuild(site, reader, index)
}

fn rebuild(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    write_anew(site, reader, index)?;
    counter!("forewarn_log_repairs_total").increment(1);
    tracing::warn!(segment = index, "repaired the log, in a new file");
    Ok(())
}

fn write_anew(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
    let (path, mut donor) = (reader.segment_path(index), None);
    let fetch = |first| borrow(site, &mut donor, reader, first).map_err(io::Error::other);
    let began = Instant::now();
    (reader.rebuild(index, fetch))
        // The next attempt writes it all again, on a disk that the running log needs.
        .inspect_err(|_| thread::sleep(REBUILD_PAUSE_MAX.min(4 * began.elapsed())))
        .with_context(|| format!("{} cannot be read", path.display()))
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
