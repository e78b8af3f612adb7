//! When `upkeep.archive` names another folder, the files that are still elsewhere are copied there.
//! The old ones stay, since another cluster may link to them.
//!
//! The operator deletes the old folder once there is no alarm. So the alarm is up before the node
//! serves, and only a look at every link ends it.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, bail};
use forewarn_log::LogReader;
use forewarn_types::alarm::Code;

use super::relink;
use crate::Site;
use crate::pace::Pace;
use crate::upkeep::Job;

pub(crate) const MOVING: Job = (Code::ArchiveMoving, "keeping every old file in the archive");
/// For a start's look at the links, of which there may be a million.
const LOOK_PATIENCE: Duration = Duration::from_secs(1);
const UNSEEN: &str = "it has yet to see where they all are, so keep any older folder";

/// The first index of each segment that may be elsewhere. New ones never are.
pub(crate) struct Move(Vec<u64>);

impl Move {
    /// Raises the alarm, unless every link leads to the archive on `volume`.
    pub fn begin(site: &Site, log: &LogReader, volume: &Path) -> Self {
        let (mut left, mut archive) = (log.segments(), site.archive_path(volume));
        let mut look = |archive: &Path| {
            let deadline = Instant::now() + LOOK_PATIENCE;
            left.retain(|&first| {
                Instant::now() > deadline || !matches!(elsewhere(log, first, archive), Ok(None))
            });
            left.first().copied()
        };
        let mut first = look(&archive);
        // Links hold the folder's real path, which only the volume can give.
        let named = archive.clone();
        if first.is_some()
            && let Ok(Ok(real)) = site.far.run(move || named.canonicalize())
        {
            archive = real;
            first = look(&archive);
        }
        if let Some(first) = first {
            let old = elsewhere(log, first, &archive).ok().flatten();
            site.note(MOVING, Err(anyhow!(old.map_or(UNSEEN.into(), |old| keep(&old)))));
        }
        Self(left)
    }

    /// Gives each a turn.
    pub fn round(&mut self, site: &Site, log: &LogReader) -> Result<()> {
        let Some(&first) = self.0.first() else { return Ok(()) };
        let reach = || {
            let archive = site.archive()?.context("no archive is set")?.canonicalize()?;
            // The folder may be new.
            site.disk.sync_dir(archive.join(".."))?;
            anyhow::Ok(archive)
        };
        let archive = reach().with_context(|| match folder_of(log, first) {
            Ok(Some(old)) => keep(&old),
            _ => UNSEEN.into(),
        })?;
        let (mut pace, mut outcome) = (Pace::new(site.upkeep.copy_rate.as_u64()), Ok(()));
        self.0.retain(|&first| {
            let copied = elsewhere(log, first, &archive).context(UNSEEN).and_then(|old| {
                let Some(old) = old else { return Ok(()) };
                copy(site, log, first).map(|bytes| pace.pay(bytes)).with_context(|| keep(&old))
            });
            let is_left = copied.is_err();
            outcome = std::mem::replace(&mut outcome, Ok(())).and(copied);
            is_left
        });
        outcome
    }
}

/// For a node with no archive set, which copies nothing that it can still read: the first index of each
/// segment that may be a link, from the newest.
pub(crate) struct Unset(Vec<u64>);

impl Unset {
    pub fn new(log: &LogReader) -> Self {
        Self(log.segments().into_iter().rev().collect())
    }

    /// Fails while any link is left.
    pub fn round(&mut self, log: &LogReader) -> Result<()> {
        while let Some(&first) = self.0.last() {
            if let Some(old) = folder_of(log, first).context(UNSEEN)? {
                bail!(
                    "upkeep.archive is not set to a folder of this node's own, and some are in {}, so keep it",
                    old.display()
                );
            }
            self.0.pop();
        }
        Ok(())
    }
}

fn keep(old: &Path) -> String {
    format!("some are still to be copied from {}, so keep it", old.display())
}

/// The folder of the segment's file, if that is archived. It touches only the node's own volume.
fn folder_of(log: &LogReader, first: u64) -> io::Result<Option<PathBuf>> {
    match fs::read_link(log.segment_path(first)) {
        Err(it) if matches!(it.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound) => Ok(None),
        file => Ok(file?.parent().map(Path::to_owned)),
    }
}

fn elsewhere(log: &LogReader, first: u64, archive: &Path) -> io::Result<Option<PathBuf>> {
    Ok(folder_of(log, first)?.filter(|dir| dir != archive))
}

/// Returns the file's length. Only sound records are copied, so a file of that name loses nothing.
fn copy(site: &Site, log: &LogReader, first: u64) -> Result<u64> {
    let mending = || io::Error::other("one must first be mended");
    if log.all_damage().contains(&first) {
        return Err(mending().into());
    }
    let link = log.segment_path(first);
    let target = site.place_for(&link)?;
    log.rebuild(
        first,
        &target,
        |_| Err(mending()),
        || relink(&site.disk, &link, &target).map_err(io::Error::other),
    )?;
    Ok(target.metadata()?.len())
}
