//! Parts that a start lacks and no peer gives, but of which the node's own folder has a sound file.
//!
//! A copy that rewrites a part in place, as `cp` does, cuts it short for a while. Every node may have
//! set it aside in that time, and it is whole again once the copy ends.

use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::slice;

use anyhow::Result;
use forewarn_store::{Checkpoint, check_part};

use crate::{Site, folder};

/// The files that have been tried, each with the time at which it was last written.
#[derive(Default)]
pub(super) struct Spares(HashSet<(PathBuf, i64, i64)>);

impl Spares {
    /// Puts back each such part, once all its pages have been checked.
    pub fn take_back(&mut self, site: &Site) -> Result<()> {
        let (genesis, store, aside) =
            (&site.folders.genesis, &site.folders.store, &site.set_aside());
        for dir in [genesis, store] {
            let parts = Checkpoint::read(dir).map(folder::parts).unwrap_or_default();
            for part in folder::lacking(dir, &parts) {
                for from in
                    [genesis, store, aside].into_iter().filter(|it| folder::holds(it, &part))
                {
                    let path = from.join(&part.name);
                    let file = path.metadata()?;
                    let version = (path.clone(), file.mtime(), file.mtime_nsec());
                    if self.0.contains(&version) {
                        continue;
                    }
                    match check_part(&site.disk, &path, drop) {
                        Ok(()) => {
                            folder::link(&site.disk, from, dir, slice::from_ref(&part))?;
                            tracing::warn!("{} is sound, and is used again", path.display());
                            self.0.insert(version);
                            break;
                        }
                        Err(_) => drop(self.0.insert(version)),
                    }
                }
            }
        }
        Ok(())
    }
}
