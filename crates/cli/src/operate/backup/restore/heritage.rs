//! The old cluster may run on, and drop write sets from an archive in which a restored one's old blocks stay. So each
//! such archive gets a note of the new cluster, before the restore reads it.

use anyhow::{Context, Result};
use forewarn_archive::Saved;
use forewarn_config::Location;

use crate::operate::backup::place::{KeyFile, absolute};
use crate::process::say;

pub struct Heritage<'a> {
    pub saved: &'a Saved,
    pub from: &'a Location,
    /// The new cluster's shared archives, which may include that one.
    pub others: Vec<Location>,
    pub key: &'a KeyFile,
    /// The block that it goes on from.
    pub head: u64,
}

impl Heritage<'_> {
    /// Does the `work` that makes the cluster `heir`, once the notes are there. They go again if it fails. An archive
    /// that `is_copied` never gets a head of the new cluster, which would make its note void.
    pub fn noted<T>(
        &self,
        heir: &str,
        is_copied: bool,
        work: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let (Self { saved, from, key, head, .. }, mut notes) = (self, Vec::new());
        let mut note = |place: &Location| -> Result<()> {
            let objects = key.open(place)?;
            if let Some(name) = saved.note_heir(&*objects, heir, *head)? {
                let end = match is_copied {
                    true => "once none of its nodes has the alarm archive-moving",
                    false => "if you never start that",
                };
                say(format_args!(
                    "{objects}/{name} keeps the old write sets for the new cluster. Delete it {end}"
                ));
                notes.push((objects, name));
            }
            Ok(())
        };
        note(from).with_context(|| {
            format!(
                "cannot write to {from}, where the old cluster could then drop write sets that the new one needs. \
                 Let this command write there. Or, if the old cluster is stopped for good, add --read-only"
            )
        })?;
        // A disaster may have taken them, and the first has all.
        let first = absolute(from)?;
        for place in self.others.iter().filter(|it| !absolute(it).is_ok_and(|it| it == first)) {
            if let Err(error) = note(place) {
                say(format_args!(
                    "cannot write to {place}, so only {from} is sure to keep the old write sets: {error:#}"
                ));
            }
        }
        // One that stays is named by an alarm, if it is ever in the way.
        work().inspect_err(|_| notes.iter().for_each(|(objects, name)| drop(objects.delete(name))))
    }
}
