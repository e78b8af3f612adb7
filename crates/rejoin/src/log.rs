//! Copying and mending the log.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use forewarn_config::is_unwritable;
use forewarn_consensus::Piece;
use forewarn_log::{LogReader, LogWriter};
use forewarn_types::{Entry, LogId, NodeId};
use metrics::counter;
use rand::seq::IteratorRandom;

use crate::archive::relink;
use crate::donor::{self, Donor, Reach};
use crate::{Report, Site};

const LEFT_TO_THE_LEADER_BYTES: usize = 16 << 20;
const REBUILD_PAUSE_MAX: Duration = Duration::from_secs(5);

/// Makes the log hold all that `donor` has applied. Entries up to `applied`, or the commit mark,
/// are known here to be committed. Later ones give way to the donor's, as to a leader's.
/// `copied` is told each index up to which the log has come to be the donor's.
pub fn copy(
    donor: &mut Donor,
    writer: &mut LogWriter,
    reader: &LogReader,
    applied: u64,
    copied: impl Fn(u64),
) -> Result<()> {
    // A log that ends before the store is an old one, and may end in entries that never committed.
    let applied = if reader.end().index < applied { 0 } else { applied };
    let mark = reader.commit_mark().filter(|&mark| reader.shape().contains(mark));
    let applied = mark.map_or(applied, |mark| mark.index.max(applied));
    // The donor's end moves on under load, so each round copies what came during the last. They
    // end when the rest is little for the leader to send, or when they stop getting shorter.
    let mut previous = usize::MAX;
    loop {
        donor.describe(u64::MAX)?;
        let bytes = copy_described(donor, writer, reader, applied, &copied)?;
        if bytes <= LEFT_TO_THE_LEADER_BYTES || bytes >= std::mem::replace(&mut previous, bytes) {
            return Ok(());
        }
    }
}

/// Copies as far as the donor's description says, and returns how many bytes that was.
fn copy_described(
    donor: &mut Donor,
    writer: &mut LogWriter,
    reader: &LogReader,
    applied: u64,
    copied: impl Fn(u64),
) -> Result<usize> {
    // Every donor gives the first entry, applied or not.
    let (mut shape, end) = (reader.shape(), donor.description.position.index.max(1));
    // One shared entry proves that all before it are. Each miss goes back a whole term.
    let mut held = shape.last_index.min(end);
    while held > 0 && !donor.entries(held, true)?.first().is_some_and(|it| shape.contains(it.id)) {
        let term_start = shape.term_starts.iter().rfind(|start| start.index <= held);
        held = term_start.map_or(0, |start| start.index - 1);
    }
    let (mut report, mut bytes) = (Report::new("copying the log", "entries", end), 0);
    while held < end {
        donor.while_busy(|| copied(held));
        let entries = donor.entries(held + 1, true)?;
        held =
            entries.last().with_context(|| format!("node {} sent no entries", donor.id))?.id.index;
        let shared = entries.iter().take_while(|it| shape.contains(it.id)).count();
        if let Some(first) = entries.get(shared).map(|entry| entry.id.index) {
            if first <= reader.end().index {
                ensure!(
                    first > applied,
                    "entry {first} is committed here, but node {} has committed another",
                    donor.id
                );
                let newest = donor.pieces()?.iter().map(|piece| piece.last().term).max();
                reader.keep_if_forced_out(first - 1, newest.unwrap_or(0))?;
                writer.truncate_after(first - 1)?;
                shape.truncate_after(first - 1);
            }
            writer.append(&entries[shared..])?;
        }
        bytes += entries.iter().map(Entry::weight_bytes).sum::<usize>();
        report.show(held);
    }
    Ok(bytes)
}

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

/// What one donor lacks is asked of the next.
fn repair_one(site: &Site, reader: &LogReader, index: u64) -> Result<()> {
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
