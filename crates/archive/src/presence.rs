//! Whether a place has a period's objects, by their names. None is read through, so that is cheap at any size.
//!
//! A listing may be short, and a read may miss what is there. So an object is lacking only if both say so.

use crate::archive::Name;
use crate::{Archive, Error, Result, Saved, Seal};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Presence {
    Whole,
    /// Every object is there, and some only without write sets.
    Thin,
    /// With the path of one that is not there.
    Lacks(String),
}

impl Archive {
    /// Compares a period's listing with its seal. An error says nothing of the period.
    pub fn presence(&self, seal: &Seal) -> Result<Presence> {
        self.presence_of(seal.period, seal.names())
    }

    /// The same for some of its objects.
    pub(crate) fn presence_of(
        &self,
        period: u64,
        names: impl Iterator<Item = Name>,
    ) -> Result<Presence> {
        let folder = self.folder_of(period);
        let listed = self.objects.list(&folder)?;
        let has = |name: Name| -> Result<bool> {
            let path = self.path(&name);
            let is_listed = path.starts_with(&folder) && listed.contains(&name.to_string());
            Ok(is_listed || self.get(&path, 0..1)?.is_some())
        };
        let mut presence = Presence::Whole;
        for name in names {
            // Once a read has shown that the period is thin, the listing will do.
            let is_thin = || name.thin().map_or(Ok(false), has);
            if presence == Presence::Thin && is_thin()? || has(name)? {
                continue;
            } else if !is_thin()? {
                return Ok(Presence::Lacks(format!("{}/{}", self.objects, self.path(&name))));
            }
            presence = Presence::Thin;
        }
        Ok(presence)
    }
}

impl Saved {
    /// See [`Archive::presence`]. A period is lacking too if a seal on the way to it is.
    pub fn presence(&self, period: u64) -> Result<Presence> {
        match self.seal(period) {
            Err(Error::Damaged(path)) => Ok(Presence::Lacks(path)),
            seal => self.archive.presence(&seal?),
        }
    }
}
