//! Parts that a start lacks and no peer gives, but of which the node's own folder has a sound file.
//!
//! A copy that rewrites a part in place, as `cp` does, cuts it short for a while. Every node may have
//! set it aside in that time, and it is whole again once the copy ends.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::slice;
use std::time::Instant;

use forewarn_recovery::Result;
use forewarn_store::{Checkpoint, Error, check_part};

use crate::unreadable::PATIENCE;
use crate::{Site, folder};

/// The files that have been tried, each with the time at which it was last written. One whose read
/// failed also has a time for another try.
#[derive(Default)]
pub(super) struct Spares(HashMap<(PathBuf, i64, i64), Option<Instant>>);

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
                    let began = Instant::now();
                    if self.0.get(&version).is_some_and(|due| due.is_none_or(|it| began < it)) {
                        continue;
                    }
                    match check_part(&site.disk, &path, drop) {
                        Ok(()) => {
                            folder::link(&site.disk, from, dir, slice::from_ref(&part))?;
                            tracing::warn!("{} is sound, and is used again", path.display());
                            self.0.insert(version, None);
                            break;
                        }
                        Err(Error::Damaged { .. }) => drop(self.0.insert(version, None)),
                        Err(_) => {
                            let due = Instant::now() + PATIENCE.max(4 * began.elapsed());
                            self.0.insert(version, Some(due));
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
