//! The second volume, to which old segments of the log move, each leaving a link.
//!
//! A segment whose file is gone from there gets an empty stand-in, which the log then mends like
//! any other damage. So a lost volume is filled again in place, and takes no room from the node's own.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use forewarn_log::LogReader;

use crate::pace::Pace;
use crate::{Site, folder};

/// As many damaged segments as the log remembers. At a round a second, that covers a year's log of a
/// million in a few hours.
const LINKS_PER_ROUND: usize = 64;

impl Site {
    /// Moves every segment that is due, and ends before the `committed` index.
    pub(crate) fn archive_old(&self, log: &LogReader, committed: u64) -> Result<()> {
        let Some(archive) = self.archive()? else { return Ok(()) };
        // Opening the log needs the newest sealed segment, so that must not depend on the archive.
        let kept = (self.upkeep.archive_after.as_u64() / self.upkeep.segment.as_u64()).max(1);
        let mut pace = Pace::new(self.upkeep.copy_rate.as_u64());
        while log.archive_one(&archive, committed, kept as usize, |it| pace.pay(it))? {}
        Ok(())
    }

    /// If `link` leads nowhere, makes it lead to an empty file: in the archive, or without one in
    /// the link's own place.
    pub(crate) fn stand_in_if_lost(&self, link: &Path) -> Result<()> {
        if !is_lost(link)? {
            return Ok(());
        }
        // Renamed over the link, because the segment's name is all that records where it begins.
        let draft = link.with_file_name("stand-in.tmp");
        folder::remove(&draft)?;
        let Some(archive) = self.archive()? else {
            self.ensure_room(&self.folders.log)?;
            File::create(&draft)?;
            return Ok(fs::rename(draft, link)?);
        };
        self.ensure_room(&archive)?;
        // The volume may have been mounted elsewhere, with the file still on it.
        let target = archive.canonicalize()?.join(link.file_name().unwrap_or_default());
        File::options().create(true).append(true).open(&target)?;
        self.disk.sync_dir(&archive)?;
        symlink(&target, &draft)?;
        Ok(fs::rename(draft, link)?)
    }

    /// A volume that is not mounted looks like a new one, so this may be a disk that others need.
    fn ensure_room(&self, dir: &Path) -> Result<()> {
        let volume = rustix::fs::statvfs(dir)?;
        let reserve = self.upkeep.archive_after.max(self.upkeep.segment);
        ensure!(
            volume.f_bavail.saturating_mul(volume.f_frsize) > reserve.as_u64(),
            "archived files of the log are lost, and {} has under {reserve} free to replace them",
            dir.display()
        );
        Ok(())
    }

    /// This node's folder there, so that several can share a volume.
    fn archive(&self) -> Result<Option<PathBuf>> {
        let Some(volume) = &self.upkeep.archive else { return Ok(None) };
        let dir = volume.join(format!("node-{}", self.peers.id()));
        // Not its parents: they are the operator's word that the volume is there.
        match fs::create_dir(&dir) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                Err(error).with_context(|| format!("the archive {} is unusable", volume.display()))
            }
            _ => Ok(Some(dir)),
        }
    }
}

/// Goes round the links, from the newest, a few at a time. Nothing may read an old segment for years.
#[derive(Default)]
pub(crate) struct Patrol {
    /// The first index of each segment that is still to be looked at.
    left: Vec<u64>,
}

impl Patrol {
    /// Has the log note segments that are lost or empty, once it has mended those that it knows of.
    pub fn round(&mut self, log: &LogReader) -> Result<()> {
        if log.damage().is_some() {
            return Ok(());
        }
        if self.left.is_empty() {
            self.left = log.segments();
        }
        for _ in 0..LINKS_PER_ROUND {
            let Some(&first) = self.left.last() else { break };
            let path = log.segment_path(first);
            if is_lost(&path)? || fs::metadata(&path).is_ok_and(|file| file.len() == 0) {
                drop(log.verify_segment(first, |_| {}));
            }
            self.left.pop();
        }
        Ok(())
    }
}

fn is_lost(link: &Path) -> Result<bool> {
    let exists = || link.try_exists().with_context(|| format!("cannot reach {}", link.display()));
    Ok(link.is_symlink() && !exists()?)
}
