//! Which histories a place holds. What cannot be read may be any history, so it is never passed over.

use std::collections::BTreeSet;
use std::sync::Arc;

use forewarn_cluster::Decrees;

use crate::archive::{BACKUP_HOME, is_home};
use crate::head::{self, Found};
use crate::{Error, Objects, Result, Saved};

impl Saved {
    /// Every history in a place, less those that another of the same cluster continues. An error stands for
    /// a head that is lost, and that may have reached further than any.
    pub fn find(objects: &Arc<dyn Objects>) -> Result<Vec<Result<Self>>> {
        Self::find_in(objects, Self::homes(objects)?.iter().map(|it| &**it))
    }

    /// The folders at a place's top that may have heads. It lists them twice, since a listing may be short.
    pub fn homes(objects: &Arc<dyn Objects>) -> Result<BTreeSet<String>> {
        let both = objects.folders("")?.into_iter().chain(objects.folders("")?);
        Ok(both.filter(|it| is_home(it)).collect())
    }

    /// Whether a folder has checkpoints, and no head that could name them.
    pub fn is_headless(objects: &Arc<dyn Objects>, home: &str) -> Result<bool> {
        let has_none = || head::numbers(&**objects, home).map(|it| it.is_empty());
        Ok(has_none()? && !objects.folders(&format!("{home}/checkpoints"))?.is_empty())
    }

    /// [`Self::find`] for some of the folders at its top.
    pub fn find_in<'a>(
        objects: &Arc<dyn Objects>,
        homes: impl IntoIterator<Item = &'a str>,
    ) -> Result<Vec<Result<Self>>> {
        let (mut sound, mut lost) = (Vec::new(), Vec::new());
        for home in homes {
            let wanted = if home == BACKUP_HOME { 1 } else { usize::MAX };
            let all = head::list_twice(&**objects, home)?;
            for (number, Found { head, damaged }) in all.into_iter().rev().take(wanted) {
                match head {
                    Some(head) if head.marks.is_empty() => {}
                    Some(head) => sound.push(Self {
                        number,
                        damaged,
                        ..Self::new(objects.clone(), home, head)
                    }),
                    None => lost.extend(damaged.map(|it| Err(Error::Damaged(it)))),
                }
            }
        }
        Ok(Self::longest(sound)?.into_iter().map(Ok).chain(lost).collect())
    }

    /// Leaves out those that another continues, which takes over their notes.
    pub fn longest(mut all: Vec<Self>) -> Result<Vec<Self>> {
        all.sort_by_key(|it| {
            let ordered = it.notes().access.as_ref().map(|it| it.0);
            std::cmp::Reverse((it.end().index, !it.checkpoints().is_empty(), ordered, it.number))
        });
        let mut longest = Vec::<Self>::new();
        'each: for one in all {
            for other in &mut longest {
                if !other.checkpoints().is_empty() && other.heed(&one)? {
                    continue 'each;
                }
            }
            longest.push(one);
        }
        Ok(longest)
    }

    /// Takes over the halt and the orders that `other` knows of, unless that is shown to lie on another chain.
    /// Returns whether it is shown to lie on the same.
    pub fn heed(&mut self, other: &Self) -> Result<bool> {
        if (other.cluster(), other.beginning()) != (self.cluster(), self.beginning()) {
            return Ok(false);
        }
        let (long, short) =
            if other.end().index > self.end().index { (other, &*self) } else { (&*self, other) };
        let is_shown = match long.has(&short.head.marks) {
            Ok(false) => return Ok(false),
            Err(error @ Error::Io(_)) => return Err(error),
            has => has.is_ok(),
        };
        // A halt ends the chain, so one that goes on has had it cleared.
        let halt = other.notes().wrong_block.filter(|_| other.end().block >= self.end().block);
        let notes = &mut self.head.notes;
        notes.wrong_block = notes.wrong_block.or(halt);
        let both = [notes.decrees.take(), other.notes().decrees.clone()];
        notes.decrees = Decrees::latest(both.into_iter().flatten());
        Ok(is_shown)
    }

    /// The same for each of this cluster's heads in another place. One that cannot be read is an error, once the
    /// rest have been heeded.
    pub fn heed_place(&mut self, objects: &Arc<dyn Objects>) -> Result<()> {
        let (mut homes, mut failure) = (Self::homes(objects)?, Ok(()));
        homes.retain(|it| it == self.cluster() || it == BACKUP_HOME);
        for home in homes {
            for other in Self::find_in(objects, [&*home]).unwrap_or_else(|error| vec![Err(error)]) {
                failure = failure.and(other.and_then(|it| self.heed(&it)).map(drop));
            }
        }
        failure
    }
}
