//! Keeps this node's [`Retirements`] in step with its programs, its peers and `data/retired`.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use forewarn_disk::Disk;
use forewarn_evm::{Mismatch, Programs};
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use metrics::gauge;
use parking_lot::Mutex;

use super::file::{self, Magic};
use super::retirements::Retirements;
use crate::{Error, Result};

const FILE_NAME: &str = "retired";
const MAGIC: Magic = *b"FWRETIRE\x01";

pub(super) struct Recall {
    /// Never held during I/O.
    pub retirements: Mutex<Retirements>,
    /// `None` if the file is lost.
    saved: Mutex<Option<Retirements>>,
    /// From then until this node knows which programs are retired: the peers that know of none.
    deniers: Mutex<Option<BTreeSet<NodeId>>>,
    programs: Programs,
    ledger: Ledger,
    path: PathBuf,
    disk: Disk,
}

impl Recall {
    pub fn open(data_dir: &Path, disk: Disk, ledger: Ledger, programs: Programs) -> Self {
        let path = data_dir.join(FILE_NAME);
        let saved = file::read(MAGIC, &path).map(Option::unwrap_or_default).inspect_err(|error| {
            tracing::error!(
                "{}: {error}; no program is used until peers have said which are retired",
                path.display()
            );
        });
        programs.suspend(saved.is_err());
        let (deniers, saved) = (Mutex::new(saved.is_err().then(BTreeSet::new)), saved.ok());
        let retirements: Retirements = saved.clone().unwrap_or_default();
        retirements.programs().into_iter().for_each(|program| _ = programs.retire(program));
        let (retirements, saved) = (Mutex::new(retirements), Mutex::new(saved));
        let recall = Self { retirements, saved, deniers, programs, ledger, path, disk };
        recall.save();
        recall
    }

    /// Takes in what this node's own programs have met. Returns whether any of it is news.
    pub fn collect(&self) -> bool {
        self.merge(&Retirements::of(self.programs.take_mismatches()))
    }

    pub fn is_unsure(&self) -> bool {
        self.deniers.lock().is_some()
    }

    /// Merges a peer's word. That none is retired takes a majority's, since an empty disk says so too.
    pub fn hear(&self, from: NodeId, theirs: &Retirements, members: &[NodeId]) -> bool {
        let is_news = self.merge(theirs);
        let is_settled = |deniers: &mut BTreeSet<NodeId>| {
            deniers.insert(from);
            !theirs.programs().is_empty()
                || 2 * members.iter().filter(|id| deniers.contains(id)).count() > members.len()
        };
        if self.deniers.lock().take_if(is_settled).is_some() {
            self.programs.suspend(false);
        }
        is_news
    }

    /// Returns whether a program is newly retired.
    pub fn merge(&self, other: &Retirements) -> bool {
        let mut retirements = self.retirements.lock();
        let new = retirements.merge(other);
        for Mismatch { program, .. } in &new {
            retirements.reach(self.programs.retire(*program));
        }
        // Only this node knows what it sealed before it heard, perhaps before a restart. One that
        // hears long after, as a new member does, adds nothing.
        if !new.is_empty() && !retirements.is_acknowledged() {
            retirements.reach(self.ledger.last_logged());
        }
        drop(retirements);
        for Mismatch { program, what } in &new {
            tracing::error!("{program} is retired on every node: {what}");
        }
        !new.is_empty()
    }

    pub fn alarm(&self) -> Option<String> {
        self.retirements.lock().alarm(self.ledger.head_number())
    }

    /// Also sets the metrics. If the disk fails, the next call tries again.
    pub fn save(&self) {
        let mut saved = self.saved.lock();
        let (now, head) = (self.retirements.lock().clone(), self.ledger.head_number());
        gauge!("forewarn_programs_retired").set(now.programs().len() as f64);
        gauge!("forewarn_program_alarm").set(u8::from(now.alarm(head).is_some()));
        gauge!("forewarn_program_blocks_unchecked").set(now.unchecked(head) as f64);
        // A lost file stays until then, so that a restart forgets no doubt.
        if saved.as_ref() != Some(&now) && !self.is_unsure() {
            match self.disk.replace(&self.path, &file::encode(MAGIC, &now)) {
                Ok(()) => *saved = Some(now),
                Err(error) => tracing::error!("could not save the retired programs: {error}"),
            }
        }
    }

    /// For [`inherit_retirements`].
    pub fn export(&self) -> Vec<u8> {
        file::encode(MAGIC, &*self.retirements.lock())
    }
}

/// Retires in a restored `data_dir`, whose chain ends at `head`, the programs that the old cluster
/// had retired. `exported` is from [`Auditor::retirements`](super::Auditor::retirements).
pub fn inherit_retirements(exported: &[u8], data_dir: &Path, head: u64) -> Result<()> {
    let path = data_dir.join(FILE_NAME);
    let write = || {
        let old = import(exported)?;
        std::fs::write(&path, file::encode(MAGIC, &old.inherit(head)))
    };
    write().map_err(Error::io(&path))
}

/// Fails if [`inherit_retirements`] could not read `exported`.
pub fn check_retirements(exported: &[u8]) -> std::io::Result<()> {
    import(exported).map(drop)
}

fn import(exported: &[u8]) -> std::io::Result<Retirements> {
    file::decode(MAGIC, exported).map_err(std::io::Error::other)
}
