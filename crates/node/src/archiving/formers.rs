//! The volumes and shared archives that `upkeep.archive` used to name. They are only read, and only until the node
//! has seen their history elsewhere.
//!
//! The operator deletes an old one once there is no alarm. So each is noted before it is first used, and the alarm
//! is up before the node serves.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use std::{fs, io};

use forewarn_archive::{Objects, SecretKey, under_any_key};
use forewarn_cluster::archives::{ArchiveId, Archives};
use forewarn_config::Location;
use forewarn_disk::Disk;
use forewarn_log::LogReader;
use forewarn_rejoin::{PathList, Volume, linked_folder};
use forewarn_types::alarm::Alarm;
use forewarn_types::tagged::Raw;
use forewarn_types::{Position, alarm, certificate_stamp};
use parking_lot::Mutex;

use super::Archiver;
use super::places::{Reached, open_place};
use crate::Node;

pub struct Formers {
    disk: Disk,
    present: Option<Volume>,
    note: PathList,
    /// What the note says, which includes the present one once that may be used.
    noted: Mutex<BTreeSet<PathBuf>>,
    /// Each folder that an earlier release's links lead to, and where the last of them begins.
    linked: Mutex<BTreeMap<PathBuf, Position>>,
    shared: Shared,
    pub reached: Mutex<Vec<Reached>>,
    /// Why one is not among those.
    pub failure: Mutex<Option<String>>,
}

/// Shared archives have a note of their own, since 0.5.0 would take each line of the other for a former volume.
/// It also has a line for each key's file that the node has used, since a former archive may have another.
/// 0.5.0 kept no such note, and a new node may get none, so such archives are noted by their ids, until they are found in a place.
struct Shared {
    file: PathBuf,
    present: BTreeSet<String>,
    /// The present key's line.
    key: String,
    noted: Mutex<BTreeSet<String>>,
    /// Every present place has answered, so an archive that has none has been left.
    has_looked: AtomicBool,
}

/// With nothing after it, it stands for no key.
const KEY: &str = "key:";
const UNPLACED: &str = "id:";

fn unplaced(id: ArchiveId) -> String {
    format!("{UNPLACED}{:032x}", u128::from_be_bytes(id.0))
}

fn unplaced_among(noted: &BTreeSet<String>) -> BTreeSet<ArchiveId> {
    let ids =
        noted.iter().filter_map(|it| u128::from_str_radix(it.strip_prefix(UNPLACED)?, 16).ok());
    ids.map(|it| Raw(it.to_be_bytes())).collect()
}

/// Alarms must not wait for the disk, so writers take turns by this lock.
static WRITING: Mutex<()> = Mutex::new(());

fn edit<T: Clone + PartialEq>(
    noted: &Mutex<T>,
    change: impl FnOnce(&mut T),
    write: impl FnOnce(&T) -> io::Result<()>,
) -> io::Result<()> {
    let _turn = WRITING.lock();
    let mut wanted = noted.lock().clone();
    change(&mut wanted);
    if wanted != *noted.lock() {
        write(&wanted)?;
        *noted.lock() = wanted;
    }
    Ok(())
}

fn noted_places(node: &Node) -> io::Result<BTreeSet<String>> {
    let file = node.folder.archive_places_file();
    match fs::read(&file) {
        Ok(text) => Ok(String::from_utf8_lossy(&text).lines().map(String::from).collect()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        Err(error) => Err(io::Error::other(format!("cannot read {}: {error}", file.display()))),
    }
}

/// The shared archives that the node has left, and may still need.
pub fn left_places(node: &Node) -> io::Result<Vec<Location>> {
    let noted = noted_places(node)?.into_iter().flat_map(|it| Location::parse(&it));
    Ok(noted.filter(|it| !node.config.upkeep.shared_archives().contains(it)).collect())
}

/// [`Archiver::unplaced`], also for a node that has yet to open its data.
pub fn left_unplaced(node: &Node) -> BTreeSet<ArchiveId> {
    // A note that cannot be read stands for a former archive already.
    let noted = || unplaced_among(&noted_places(node).unwrap_or_default());
    node.replica.get().map_or_else(noted, |it| it.archiver.unplaced())
}

fn keys_among(noted: &BTreeSet<String>) -> Vec<Option<PathBuf>> {
    let paths = noted.iter().filter_map(|it| it.strip_prefix(KEY));
    paths.map(|it| (!it.is_empty()).then(|| it.into())).collect()
}

/// Opens a former archive or a lost member's volume, which may have any key that the node has used.
pub fn open_left(node: &Node, at: &Location, deadline: Duration) -> io::Result<Arc<dyn Objects>> {
    let present = node.config.upkeep.archive_key_file.as_ref().map(|it| node.folder.dir().join(it));
    let earlier = keys_among(&noted_places(node)?).into_iter().filter(|it| *it != present);
    let files = [present.clone()].into_iter().chain(earlier);
    let keys = files.map(|it| it.as_deref().map(SecretKey::read).transpose()).collect();
    let cluster = certificate_stamp(node.authority.as_bytes());
    Ok(under_any_key(open_place(at, None, deadline)?, &cluster, keys))
}

impl Shared {
    fn of(node: &Node) -> Self {
        let file = node.folder.archive_places_file();
        let noted =
            noted_places(node).inspect_err(|it| tracing::error!("{it}")).unwrap_or_default();
        let present =
            node.config.upkeep.shared_archives().iter().map(Location::to_string).collect();
        let key = node.config.upkeep.archive_key_file.as_ref().map(|it| node.folder.dir().join(it));
        let key = format!("{KEY}{}", key.unwrap_or_default().display());
        Self { file, present, key, noted: noted.into(), has_looked: false.into() }
    }

    fn edit(&self, disk: &Disk, change: impl FnOnce(&mut BTreeSet<String>)) -> io::Result<()> {
        edit(&self.noted, change, |all| disk.replace(&self.file, text_of(all.iter()).as_bytes()))
    }
}

fn text_of<'a>(lines: impl Iterator<Item = &'a String>) -> String {
    lines.map(|it| format!("{it}\n")).collect()
}

impl Archiver {
    /// See [`forewarn_admin::BackupNotes::former_archives`]. Two members must reach one to copy from it.
    pub fn former_archives(&self) -> Option<String> {
        let Shared { noted, present, .. } = &self.formers.shared;
        let left = &*noted.lock() - present;
        left.iter().any(|it| !it.starts_with(KEY)).then(|| text_of(left.iter()))
    }
}

impl Formers {
    pub fn of(node: &Node, present: Option<Volume>, log: &LogReader) -> Self {
        let note = PathList(node.folder.archive_folders_file());
        // History that was only in one of them then has an alarm of its own.
        let noted = note.read().inspect_err(|error| tracing::error!("{error}")).unwrap_or_default();
        let links =
            log.starts().into_iter().filter_map(|it| Some((linked_folder(log, it.index + 1)?, it)));
        let (disk, linked) = (node.disk.clone(), Mutex::new(links.collect()));
        let (shared, (reached, failure)) = (Shared::of(node), Default::default());
        Self { disk, present, note, noted: noted.into(), linked, shared, reached, failure }
    }

    pub fn volumes(&self) -> Vec<Location> {
        self.noted
            .lock()
            .iter()
            .filter(|it| !self.is_present(it))
            .map(|it| it.clone().into())
            .collect()
    }

    pub fn all(&self) -> Vec<Location> {
        let (volumes, Shared { present, noted, .. }) = (self.volumes(), &self.shared);
        volumes
            .into_iter()
            .chain(noted.lock().difference(present).flat_map(|it| Location::parse(it)))
            .collect()
    }

    /// Notes the key with which a place was reached, and the place if it is `shared`.
    pub fn note_use(&self, shared: Option<&Location>) -> io::Result<()> {
        let lines = shared.map(Location::to_string).into_iter().chain([self.shared.key.clone()]);
        self.shared.edit(&self.disk, |noted| noted.extend(lines))
    }

    /// Takes the shared archives that this node may need, unless it has noted their places.
    pub fn note_earlier(&self, ids: impl FnOnce() -> BTreeSet<ArchiveId>) {
        if self.shared.noted.lock().is_empty() {
            let ids = ids();
            let lines = || ids.iter().copied().map(unplaced);
            // On a full disk the alarm must come all the same.
            let _ = self.shared.edit(&self.disk, |noted| noted.extend(lines()));
            self.shared.noted.lock().extend(lines());
        }
    }

    /// What is left of those. `None` if nothing at all is noted.
    pub fn earlier(&self) -> Option<BTreeSet<ArchiveId>> {
        let noted = self.shared.noted.lock();
        (!noted.is_empty()).then(|| unplaced_among(&noted))
    }

    /// Takes which archive is in each present place, if that has answered. Only a member learns when it can do without
    /// any other.
    pub fn note_found(&self, found: &[Option<ArchiveId>], is_member: bool) -> io::Result<()> {
        let lines = Vec::from_iter(found.iter().flatten().copied().map(unplaced));
        self.shared.edit(&self.disk, |noted| noted.retain(|it| !lines.contains(it)))?;
        self.shared.has_looked.fetch_or(is_member && lines.len() == found.len(), Relaxed);
        Ok(())
    }

    pub fn has_links(&self) -> bool {
        !self.linked.lock().is_empty()
    }

    /// The first block of the last segment that 0.4.0 has moved to the present volume, or 0.
    pub fn moved_through(&self) -> u64 {
        let linked = self.linked.lock().clone();
        linked.iter().filter(|it| self.is_present(it.0)).map(|it| it.1.block + 1).max().unwrap_or(0)
    }

    /// Forgets each folder whose last link has been replaced by a copy. They are copied oldest first.
    pub fn look_at_links(&self, log: &LogReader) {
        let mut left = self.linked.lock().clone();
        let is_copied = |at: &Position| {
            log.segment_path(at.index + 1).symlink_metadata().is_ok_and(|it| it.is_file())
        };
        left.retain(|_, last| !is_copied(last));
        *self.linked.lock() = left;
    }

    pub fn has_unplaced(&self) -> bool {
        self.shared.noted.lock().iter().any(|it| it.starts_with(UNPLACED))
    }

    /// Whether the node is known to have left any archive.
    pub fn are_needed(&self) -> bool {
        self.has_left_an_unplaced() || !self.all().is_empty()
    }

    fn has_left_an_unplaced(&self) -> bool {
        self.shared.has_looked.load(Relaxed) && self.has_unplaced()
    }

    pub fn keys(&self) -> Vec<Option<PathBuf>> {
        keys_among(&self.shared.noted.lock())
    }

    /// Than the present one.
    pub fn may_have_other_key(&self) -> bool {
        let is_other = |it: &String| it.starts_with(KEY) && *it != self.shared.key;
        self.has_unplaced() || self.shared.noted.lock().iter().any(is_other)
    }

    pub fn note_present(&self) -> io::Result<()> {
        self.edit(|noted| noted.extend(self.present.iter().map(|it| it.dir.clone())))
    }

    pub fn forget(&self) -> io::Result<()> {
        self.edit(|noted| noted.retain(|it| self.present.iter().any(|own| own.dir == *it)))?;
        let Shared { present, key, .. } = &self.shared;
        self.shared.edit(&self.disk, |noted| noted.retain(|it| present.contains(it) || it == key))
    }

    /// The last block that any of those in reach holds, or 0.
    pub fn last_block(&self, state: &Archives) -> u64 {
        let last_block = |it: &Reached| Some(state.get(&it.for_jobs.id())?.last_block());
        self.reached.lock().iter().filter_map(last_block).max().unwrap_or(0)
    }

    pub fn alarm(&self, base: Position) -> Option<Alarm> {
        let linked = self.linked.lock().clone();
        let linked = linked.iter().filter(|it| *it.1 >= base && !self.is_present(it.0));
        let old = linked.map(|it| it.0.clone().into()).chain(self.all());
        let old = BTreeSet::from_iter(old.map(|it| it.to_string()));
        let unplaced = self.has_left_an_unplaced().then(|| {
            "the archive that upkeep.archive named before the upgrade, or before this node came (name it there again, or it cannot be read)".into()
        });
        let old = old.into_iter().chain(unplaced).reduce(|all, it| all + " and " + &it)?;
        let alarm = alarm!(ArchiveMoving, "a place that upkeep.archive no longer names is needed");
        let failure = self.failure.lock().as_ref().map_or(String::new(), |it| format!(" ({it})"));
        Some(alarm.because(format!(
            "some history may still have to be copied from {old}, so keep it{failure}"
        )))
    }

    fn is_present(&self, dir: &PathBuf) -> bool {
        self.present.iter().any(|it| it.is_at(dir))
    }

    fn edit(&self, change: impl FnOnce(&mut BTreeSet<PathBuf>)) -> io::Result<()> {
        edit(&self.noted, change, |it| self.note.write(&self.disk, it))
    }
}
