//! When `upkeep.archive` names another folder, the files that are still elsewhere are copied there.
//! The old ones stay, since another cluster may link to them.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, anyhow};
use forewarn_log::LogReader;

use super::relink;
use crate::Site;
use crate::pace::Pace;

pub(crate) const MOVING: &str = "keeping every old file in the archive";

/// The first index of each segment that may be elsewhere. New ones never are.
pub(crate) struct Move(Vec<u64>);

impl Move {
    pub fn new(log: &LogReader) -> Self {
        Self(log.segments())
    }

    /// Gives each a turn.
    pub fn round(&mut self, site: &Site, log: &LogReader) -> Result<()> {
        if self.0.is_empty() {
            return Ok(());
        }
        // The archiver says so if it is away.
        let Ok(Some(archive)) = site.archive() else { return Ok(()) };
        let archive = archive.canonicalize()?;
        let elsewhere = |first: u64| {
            let file = fs::read_link(log.segment_path(first)).ok()?;
            file.parent().filter(|dir| *dir != archive).map(Path::to_owned)
        };
        let (mut pace, mut outcome) = (Pace::new(site.upkeep.copy_rate.as_u64()), Ok(()));
        self.0.retain(|&first| {
            let Some(old) = elsewhere(first) else { return false };
            let keep = || format!("some are still to be copied from {}, so keep it", old.display());
            if !site.failing.lock().contains_key(MOVING) {
                site.note(MOVING, Err(anyhow!(keep())));
            }
            let copied = copy(site, log, first).map(|bytes| pace.pay(bytes)).with_context(keep);
            let is_left = copied.is_err();
            outcome = std::mem::replace(&mut outcome, Ok(())).and(copied);
            is_left
        });
        outcome
    }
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
        || relink(&link, &target).map_err(io::Error::other),
    )?;
    Ok(target.metadata()?.len())
}
