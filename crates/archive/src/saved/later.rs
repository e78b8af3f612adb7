//! A reader takes no lock, so a writer may replace the head that it reads, and delete what only that one named:
//! checkpoints and the tail. That is no damage.

use forewarn_cluster::archives::CheckpointId;

use crate::archive::Name;
use crate::{Checkpoint, Error, Result, Saved, head};

impl Saved {
    /// The head that a writer has since put in this one's place.
    pub fn successor(&self) -> Result<Option<Self>> {
        let (objects, home) = (&self.archive.objects, &self.archive.home);
        // One that stands for a running cluster's log has no marks.
        if self.head.marks.is_empty() {
            return Ok(None);
        }
        for (number, found) in head::list(&**objects, home)?.into_iter().rev() {
            let is_later = |it: &head::Head| {
                number > self.number && it.id == self.head.id && it.end().index >= self.end().index
            };
            let Some(head) = found.head.filter(is_later) else { continue };
            let later = Self { number, ..Self::new(objects.clone(), home, head) };
            // A backup has one history.
            if self.is_backup() || later.has(&self.head.marks)? {
                return Ok(Some(later));
            }
        }
        Ok(None)
    }

    /// The same, if it has these entries in other objects.
    pub(super) fn with_another_tail(&self) -> Option<Self> {
        let later = (!self.head.tail.is_empty()).then(|| self.successor().ok()?)?;
        later.filter(|it| it.head.tail != self.head.tail)
    }

    /// Whether `error` is about an object of a checkpoint or of the tail, which this head does not name.
    pub fn has_dropped(&self, error: &Error) -> bool {
        let (Error::Damaged(path), Self { archive, head, .. }) = (error, self) else {
            return false;
        };
        let is_it = |name: &Name| path.ends_with(&archive.path(name));
        let may_have_it = |&id: &CheckpointId| {
            path.contains(&format!("{}/{}-", archive.checkpoints(), id.step))
                && Checkpoint::open(archive, id).map_or(true, |it| it.names(id).iter().any(is_it))
        };
        path.contains(&archive.checkpoints())
            && !head.checkpoints.iter().any(may_have_it)
            && !head.tail.iter().any(|it| is_it(&it.name()))
    }

    /// With only those checkpoints that `earlier` has too, if there are any. A backup keeps its oldest for good.
    pub fn with_checkpoints_of(mut self, earlier: &Self) -> Option<Self> {
        self.head.checkpoints.retain(|it| earlier.checkpoints().contains(it));
        (!self.head.checkpoints.is_empty()).then_some(self)
    }
}
