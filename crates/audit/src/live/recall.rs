//! Keeps this node's compiled paths in step with those that the cluster has disabled.
//!
//! A path that this node finds wrong is disabled here at once. It reaches the others through the log.
//! Until then it waits in `data/retired`, since there may be no leader.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use forewarn_cluster::{Command, DisabledPaths, PathId, Reason, Sweep};
use forewarn_disk::Disk;
use forewarn_evm::{Mismatch, ProgramId, Programs};
use forewarn_ledger::Ledger;
use forewarn_types::wire::{Reader, Wire};
use metrics::gauge;
use parking_lot::Mutex;

use super::retirements;

const _: () = assert!(DisabledPaths::MAX == Programs::RETIRED_MAX);

#[derive(Clone, Copy, PartialEq)]
enum File {
    Absent,
    Sound,
    Damaged,
}

pub(super) struct Recall {
    /// The cluster's, and what this node has yet to report. Never held during I/O.
    paths: Mutex<DisabledPaths>,
    file: Mutex<File>,
    /// What was last written there.
    saved: Mutex<DisabledPaths>,
    path: PathBuf,
    disk: Disk,
    programs: Programs,
    ledger: Ledger,
}

impl Recall {
    pub fn open(data_dir: &Path, disk: Disk, ledger: Ledger, programs: Programs) -> Self {
        let path = data_dir.join(retirements::FILE_NAME);
        let old = retirements::read(&path, ledger.logged_founding()).transpose();
        if let Some(Err(error)) = &old {
            tracing::error!(
                "{}: {error}. No program is used until the cluster names those that are retired. If \
                 none is, delete the file and restart the node",
                path.display()
            );
            programs.suspend(true);
        }
        let file = Mutex::new(match old {
            None => File::Absent,
            Some(Ok(_)) => File::Sound,
            Some(Err(_)) => File::Damaged,
        });
        let mut paths = ledger.cluster().disabled_paths().clone();
        old.iter().flatten().for_each(|old| paths.merge(old));
        let recall = Self {
            paths: paths.into(),
            file,
            saved: Mutex::default(),
            path,
            disk,
            programs,
            ledger,
        };
        recall.update([]);
        recall
    }

    /// Takes in the cluster's paths, what this node's own have met, and those `found` by the audit.
    pub fn update(&self, found: impl IntoIterator<Item = Mismatch>) {
        let (mut paths, state) = (self.paths.lock(), self.ledger.cluster());
        let found = found.into_iter().chain(self.programs.take_mismatches()).map(|it| {
            let id = it.program.to_bytes()[..].try_into().expect("an id has one length");
            (id, Reason { why: it.what, is_acknowledged: false })
        });
        let before = std::mem::replace(&mut *paths, state.disabled_paths().clone());
        paths.merge(&before);
        paths.merge(&DisabledPaths::new([], state.nodes().founded_at, Sweep::default()));
        paths.add_found(found);
        if paths.revival() != before.revival() {
            let revived = before.iter().filter(|(id, _)| !paths.contains(id));
            self.programs.revive(revived.map(|(id, _)| program(id)));
        }
        for (id, Reason { why, .. }) in paths.iter().filter(|(id, _)| !before.contains(id)) {
            tracing::error!("{} is retired on every node: {why}", program(id));
        }
        paths.iter().for_each(|(id, _)| _ = self.programs.retire(program(id)));
    }

    /// The command that would tell the cluster what only this node knows. Also sets the metrics.
    pub fn report(&self, is_leader: bool) -> Option<Command> {
        let state = self.ledger.cluster();
        self.update([]);
        let (agreed, own) = (state.disabled_paths(), self.paths.lock().clone());
        let count = own.iter().len();
        gauge!("forewarn_programs_retired").set(count as f64);
        gauge!("forewarn_program_alarm").set(u8::from(self.alarm().is_some()));
        if !own.has_the_paths_of(agreed) {
            self.save(&own);
            return Some(Command::DisablePaths(own.into()));
        }
        self.remove_file(count > 0);
        agreed.end_of_sweep().filter(|_| is_leader).map(|it| Command::NoteSweep(it.into()))
    }

    /// If the disk fails, the next report tries again.
    fn save(&self, own: &DisabledPaths) {
        let mut saved = self.saved.lock();
        if !saved.has_the_paths_of(own)
            && *self.file.lock() != File::Damaged
            && self.disk.replace(&self.path, &retirements::export(own)).is_ok()
        {
            (*saved, *self.file.lock()) = (own.clone(), File::Sound);
        }
    }

    /// A damaged one stays until another node's has reached the cluster.
    fn remove_file(&self, has_paths: bool) {
        let (mut saved, file) = (self.saved.lock(), *self.file.lock());
        if (file == File::Sound || file == File::Damaged && has_paths)
            && !std::fs::remove_file(&self.path).is_err_and(|it| it.kind() != ErrorKind::NotFound)
        {
            (*saved, *self.file.lock()) = (DisabledPaths::default(), File::Absent);
            self.programs.suspend(false);
        }
    }

    /// For a backup's notes. `None` while this node does not know.
    pub fn export(&self) -> Option<Vec<u8>> {
        let is_sure = *self.file.lock() != File::Damaged;
        is_sure.then(|| retirements::export(&self.paths.lock()))
    }

    /// It stands until an operator has seen it.
    pub fn alarm(&self) -> Option<String> {
        let paths = self.paths.lock();
        let (id, Reason { why, .. }) = paths.iter().find(|(_, reason)| !reason.is_acknowledged)?;
        let others = match paths.iter().len() {
            1 => String::new(),
            DisabledPaths::MAX.. => ", with all others".into(),
            count => format!(", with {} more", count - 1),
        };
        let left = match paths.sweep.first_wrong.unwrap_or(0).max(paths.sweep.beyond_history) {
            0 => String::new(),
            block => format!("; an earlier release left blocks up to {block} to `forewarn replay`"),
        };
        Some(format!("{} disagreed with revm and is retired{others} ({why}){left}", program(id)))
    }
}

fn program(id: &PathId) -> ProgramId {
    Reader::new(id).read().expect("any bytes of that length are an id")
}
