//! Segments from an old copy of the log that begin among entries which never committed. Such a name may count
//! other blocks than this log has there, and then neither that segment nor the one before can be repaired.
//!
//! ```text
//! NAME.log.foreign   such a file, once it is found. Nothing reads it
//! ```

use std::io;

use forewarn_types::{Entry, Payload, Position};

use super::Bounds;
use crate::catalog::Shared;
use crate::{LogReader, Result, segment};

impl LogReader {
    /// For a segment whose repair has failed. If either of its `bounds` is false, the segment before that one
    /// takes over its entries, and awaits repair.
    pub(super) fn drop_false_bound(
        &self,
        bounds: &Bounds,
        mut fetch: impl FnMut(u64) -> io::Result<Vec<Entry>>,
    ) -> Result<()> {
        let shared @ Shared { dir, disk, .. } = &*self.shared;
        let place_of =
            |bound| shared.catalog.read().sealed.iter().skip(1).position(|it| *it == bound);
        let truncations_before = *shared.truncations.lock();
        let is_false = |it: &Position| place_of(*it).is_some() && self.is_false(*it, &mut fetch);
        let Some(bound) = [bounds.after, bounds.end].into_iter().find(is_false) else {
            return Ok(());
        };
        let (_moving, mut truncations) = (shared.moving_base.lock(), shared.truncations.lock());
        let Some(before) = place_of(bound).filter(|_| *truncations == truncations_before) else {
            return Ok(());
        };
        let path = segment::path(dir, bound);
        disk.volume().rename(&path, &path.with_added_extension("foreign"))?;
        *truncations += 1;
        let mut catalog = shared.catalog.write();
        catalog.sealed.remove(before + 1);
        let after = catalog.sealed[before];
        drop(catalog);
        shared.handles.lock().clear();
        shared.note_damage(
            after,
            &segment::damaged(&path, bound.index + 1, "it is of another history"),
        );
        Ok(disk.sync_dir(dir)?)
    }

    /// Whether the next block after `bound`, by a peer's copy of this log's entries, has another number.
    fn is_false(
        &self,
        bound: Position,
        fetch: &mut impl FnMut(u64) -> io::Result<Vec<Entry>>,
    ) -> bool {
        let mut next = bound.index + 1;
        while let Some(entries) = fetch(next).ok().and_then(|it| self.own_among(next, it).ok()) {
            for entry in entries {
                match entry.payload {
                    Payload::Block { number, .. } => return number != bound.block + 1,
                    Payload::Withdraw { .. } => return false,
                    _ => next += 1,
                }
            }
        }
        false
    }
}
