//! The volumes that `upkeep.archive` used to name. They are only read, and only until the node has their
//! history elsewhere.
//!
//! The operator deletes an old folder once there is no alarm. So a volume is noted before it is first used, and
//! the alarm is up before the node serves.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;

use forewarn_cluster::archives::Archives;
use forewarn_disk::Disk;
use forewarn_log::LogReader;
use forewarn_rejoin::{PathList, Volume, linked_folder};
use forewarn_types::alarm::Alarm;
use forewarn_types::{Position, alarm};
use parking_lot::Mutex;

use super::places::Reached;
use crate::Node;

pub struct Formers {
    disk: Disk,
    present: Option<Volume>,
    note: PathList,
    /// What the note says, which includes the present one once that may be used.
    noted: Mutex<BTreeSet<PathBuf>>,
    /// Each folder that an earlier release's links lead to, and where the last of them begins.
    linked: BTreeMap<PathBuf, Position>,
    pub reached: Mutex<Vec<Reached>>,
}

impl Formers {
    pub fn of(node: &Node, present: Option<Volume>, log: &LogReader) -> Self {
        let note = PathList(node.folder.archive_folders_file());
        // History that was only in one of them then has an alarm of its own.
        let noted = note.read().inspect_err(|error| tracing::error!("{error}")).unwrap_or_default();
        let links =
            log.starts().into_iter().filter_map(|it| Some((linked_folder(log, it.index + 1)?, it)));
        let (disk, linked) = (node.disk.clone(), links.collect());
        Self { disk, present, note, noted: noted.into(), linked, reached: Mutex::default() }
    }

    pub fn folders(&self) -> Vec<PathBuf> {
        self.noted.lock().iter().filter(|it| !self.is_present(it)).cloned().collect()
    }

    pub fn note_present(&self) -> io::Result<()> {
        self.edit(|noted| noted.extend(self.present.iter().map(|it| it.dir.clone())))
    }

    pub fn forget(&self) -> io::Result<()> {
        self.edit(|noted| noted.retain(|it| self.present.iter().any(|own| own.dir == *it)))
    }

    /// The last block that any of those in reach holds, or 0.
    pub fn last_block(&self, state: &Archives) -> u64 {
        let last_block = |it: &Reached| Some(state.get(&it.for_jobs.id())?.last_block());
        self.reached.lock().iter().filter_map(last_block).max().unwrap_or(0)
    }

    pub fn alarm(&self, base: Position) -> Option<Alarm> {
        let linked = self.linked.iter().filter(|it| *it.1 >= base && !self.is_present(it.0));
        let old = BTreeSet::from_iter(linked.map(|it| it.0.clone()).chain(self.folders()));
        let old =
            old.iter().map(|it| it.display().to_string()).reduce(|all, it| all + " and " + &it)?;
        let alarm = alarm!(ArchiveMoving, "a folder that upkeep.archive no longer names is needed");
        Some(alarm.because(format!("some history is still to be copied from {old}, so keep it")))
    }

    fn is_present(&self, dir: &PathBuf) -> bool {
        self.present.iter().any(|it| it.is_at(dir))
    }

    fn edit(&self, change: impl FnOnce(&mut BTreeSet<PathBuf>)) -> io::Result<()> {
        // Alarms must not wait for the disk, so writers take turns by another lock.
        static WRITING: Mutex<()> = Mutex::new(());
        let _turn = WRITING.lock();
        let mut wanted = self.noted.lock().clone();
        change(&mut wanted);
        if wanted != *self.noted.lock() {
            self.note.write(&self.disk, &wanted)?;
            *self.noted.lock() = wanted;
        }
        Ok(())
    }
}
