//! The node's record: a recent entry that it has applied, kept outside `data/` in the file `remembered`.
//!
//! An old copy of `data/` looks like a clean restart, and a majority of them like a power cut. Beside
//! this record such a log shows that it is old, and one record is enough to stop a cold start that lacks
//! its entry. One that is stale or damaged only claims less.
//!
//! When the whole folder goes back, the record does too. So it also says when its own file was made, which
//! no copy of the file can imitate. A copy that leaves the file out shows itself by that.
//!
//! A snapshot of the volume imitates even that. So each node tells the others what it has synced here,
//! and what it has applied, and they note both in turn: any of them can then show that this disk has gone back.
//! Those that are away hear nothing, so each node also notes which have long been silent.
//!
//! A volume can go back without the rest of its machine, which no power cut does. So the record is also kept
//! in memory that outlasts the process, and on the system's disk. The latest of the three counts.

mod note;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::PathBuf;

use forewarn_consensus::{DiskReport, Origin, Past};
use forewarn_disk::{Disk, Priority};
use forewarn_types::{LogId, Members, NodeId};
use parking_lot::Mutex;

pub use self::note::Note;
use self::note::{Birth, SECOND_COPY};
use crate::Result;

/// Seldom enough that the log's own syncs hardly ever queue behind one.
const SYNC_MS: u64 = 5_000;
/// For so long a folder that came as a copy does not call itself an original. The rest of a moved cluster
/// may not have caught up yet, and would pass for old copies beside it.
const SETTLING_MS: u64 = 60_000;
/// Nodes that have long been removed give way, so that a copy fits its place in the file.
const DISK_REPORTS_MAX: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Place {
    pub id: NodeId,
    pub path: PathBuf,
    /// On a file system in memory.
    pub runtime_path: Option<PathBuf>,
    /// On the system's disk. If it cannot be read it claims nothing, since that is no fault of the node's.
    pub system_path: Option<PathBuf>,
    /// In each checksum, since a restored cluster's folder may be copied over one of the lost cluster's.
    pub cluster: String,
}

pub struct NodeRecord {
    place: Place,
    disk: Disk,
    /// What it says of earlier runs.
    pub past: Past,
    /// A read failed, and may have shown that the log is old.
    pub is_unread: bool,
    /// As the file gave it to this run.
    birth: Option<Birth>,
    /// Never held during I/O.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    origin: Option<Origin>,
    told: DiskReport,
    /// What each other node has told, in any run.
    disk_reports: BTreeMap<NodeId, DiskReport>,
    /// When that was, if in this run.
    heard_ms: BTreeMap<NodeId, u64>,
    /// When this run first wrote.
    began_ms: Option<u64>,
    sync_ms: u64,
    is_named: bool,
    /// As of the last sync that began, and of the last that ended.
    missed: BTreeSet<NodeId>,
    durably_missed: BTreeSet<NodeId>,
    /// What this node had applied at each recent write, with its time.
    recent: VecDeque<(u64, LogId)>,
    /// The last write, until it is copied to the system's disk.
    uncopied: Option<Past>,
    synced_in_copy: Option<LogId>,
}

impl NodeRecord {
    /// Between the calls of [`Self::write`].
    pub const INTERVAL_MS: u64 = 100;
    /// Well over the time between the first and the last machine to stop in one power cut.
    pub const LONG_SILENCE_MS: u64 = 5_000;
    /// A silent member that had applied more than this node had so long ago was running. One that stopped with its
    /// last word had not, even if this node lags.
    pub const RECENT_MS: u64 = Self::LONG_SILENCE_MS / 2;

    /// It does not touch `data/`, and fails only on a later version's file.
    pub fn read(disk: Disk, place: Place) -> Result<Self> {
        let mut is_unread = false;
        let mut read = |path: &PathBuf| {
            Note::read(&disk, path, &place.cluster, |error| {
                tracing::error!("cannot read {error}. So this disk counts as emptied");
                is_unread = true;
            })
        };
        let (own, kept) = (read(&place.path)?, place.runtime_path.as_ref().map(read).transpose()?);
        let warn = |error| tracing::warn!("cannot read {error}");
        let system =
            place.system_path.as_ref().map(|it| Note::read(&disk, it, &place.cluster, warn));
        let kept = system.transpose()?.into_iter().chain(kept).max_by_key(|it| it.past.remembered);
        let later = kept.filter(|it| it.past.remembered > own.past.remembered);
        let past = later.map_or(own.past, |it| it.past);
        let durably_missed = past.missed.keys().copied().collect();
        let state =
            State { disk_reports: past.disk_reports.clone(), durably_missed, ..State::default() }
                .into();
        Ok(Self { place, disk, past, is_unread, birth: own.birth, state })
    }

    /// As this run found it, if called before [`Self::write`]. `has_run` if the rest of the folder shows
    /// that there was once a record.
    pub fn origin(&self, has_run: bool) -> Origin {
        let origin = match (self.disk.volume().stat(&self.place.path), self.birth) {
            (Ok(None), _) if has_run => Origin::Copy,
            (Ok(Some(file)), Some(noted)) if file.born_ns != 0 && noted.ns != 0 => match noted {
                Birth { ns, .. } if ns != file.born_ns => Origin::Copy,
                Birth { is_settling: true, .. } => Origin::Settling,
                _ => Origin::Original,
            },
            _ => Origin::Unknown,
        };
        *self.state.lock().origin.get_or_insert(origin)
    }

    /// What to tell the others. The default until this run has written.
    pub fn told(&self) -> DiskReport {
        self.state.lock().told
    }

    /// Takes note of what `node` has [told](Self::told), and returns whether that is news.
    pub fn hear_disk(&self, now_ms: u64, node: NodeId, told: DiskReport) -> bool {
        if told.noted.index == 0 {
            return false;
        }
        let mut state = self.state.lock();
        state.heard_ms.insert(node, now_ms);
        if state.disk_reports.len() >= DISK_REPORTS_MAX && !state.disk_reports.contains_key(&node) {
            let stalest = state.disk_reports.iter().min_by_key(|it| it.1.applied).map(|it| *it.0);
            state.disk_reports.retain(|id, _| Some(*id) != stalest);
        }
        state.disk_reports.insert(node, told) != Some(told)
    }

    /// Whether a power cut now could leave `node` named as long silent.
    pub fn misses(&self, node: NodeId) -> bool {
        let state = self.state.lock();
        state.missed.contains(&node) || state.durably_missed.contains(&node)
    }

    /// Makes the next write sync.
    pub fn hurry(&self) {
        self.state.lock().sync_ms = 0;
    }

    /// Only for a node that has caught up. What it remembered until then, the cluster either holds or was
    /// forced to give up. The first call syncs only the name, and must come before the node serves, so that no
    /// copy of its folder lacks the file.
    pub fn write(&self, now_ms: u64, applied: LogId, members: &Members) -> Result<()> {
        let Place { id, path, runtime_path, cluster, .. } = &self.place;
        let (past, is_settling, syncs) = self.state.lock().advance(now_ms, *id, applied, members);
        self.state.lock().uncopied = Some(past.clone());
        let text = |ns| {
            Note { past: past.clone(), birth: Some(Birth { ns, is_settling }) }.encode(cluster)
        };
        let open = |path| self.disk.overwrite(path, Priority::Background);
        let kept =
            runtime_path.iter().try_for_each(|it| open(it)?.write_all_at(text(0).as_bytes(), 0));
        // A forced start gave up what the copy may name, and no power cut may bring that back.
        if applied < self.past.remembered && self.state.lock().synced_in_copy.is_none() {
            let _ = self.copy();
        }
        // A write to part of a bad sector fails too, and every later start would count as emptied.
        if self.is_unread && !self.state.lock().is_named {
            self.disk.replace(path, text(0).as_bytes())?;
        }
        // In place, so that it needs no room, and keeps the time at which it was made.
        let file = open(path)?;
        let text = text(self.disk.volume().stat(path)?.map_or(0, |it| it.born_ns));
        file.write_all_at(text.as_bytes(), 0)?;
        // A folder that has run and lacks the file passes for a copy, so no power cut may take its name.
        if !self.state.lock().is_named {
            self.disk.sync_dir(path.with_file_name("."))?;
            self.state.lock().is_named = true;
        }
        if syncs {
            // A power cut may tear the copy that is being written, so the other must be durable.
            file.sync()?;
            file.write_all_at(text.as_bytes(), SECOND_COPY)?;
            file.sync()?;
            let mut state = self.state.lock();
            (state.told.noted, state.durably_missed) = (applied, state.missed.clone());
        }
        Ok(kept?)
    }

    /// Brings the copy on the system's disk up to the last write, and to its last sync. It needs a thread of
    /// its own: the node goes on giving receipts while that disk hangs, and must go on recording them.
    pub fn copy(&self) -> Result<()> {
        let (past, noted, synced) = {
            let mut state = self.state.lock();
            (state.uncopied.take(), state.told.noted, state.synced_in_copy)
        };
        let (Some(path), Some(past)) = (&self.place.system_path, past) else { return Ok(()) };
        let file = self.disk.overwrite(path, Priority::Background)?;
        file.write_all_at(Note { past, birth: None }.encode(&self.place.cluster).as_bytes(), 0)?;
        if Some(noted) != synced {
            file.sync()?;
            self.state.lock().synced_in_copy = Some(noted);
        }
        Ok(())
    }
}

impl State {
    /// What to write, whether the folder is settling, and whether to sync.
    fn advance(
        &mut self,
        now_ms: u64,
        id: NodeId,
        applied: LogId,
        members: &Members,
    ) -> (Past, bool, bool) {
        let is_first = self.began_ms.is_none();
        let began_ms = *self.began_ms.get_or_insert(now_ms);
        self.told.applied = applied;
        self.heard_ms.insert(id, now_ms);
        // They had long been silent when a majority was last heard, and so are a minority.
        let at = |id| self.heard_ms.get(&id).map_or(began_ms, |at| began_ms.max(*at));
        let outlived =
            |id| members.ids().filter(|&it| at(it) > at(id) + NodeRecord::LONG_SILENCE_MS).count();
        let missed =
            BTreeSet::from_iter(members.ids().filter(|&id| outlived(id) >= members.majority()));
        // A power cut must not bring back the absence of a member that has returned.
        let syncs = !is_first && (self.sync_ms <= now_ms || missed != self.missed);
        if syncs {
            (self.sync_ms, self.missed) = (now_ms + SYNC_MS, missed.clone());
        }
        self.recent.retain(|(at_ms, _)| now_ms <= at_ms + NodeRecord::RECENT_MS);
        self.recent.push_back((now_ms, applied));
        let missed = missed.into_iter().map(|id| (id, self.recent[0].1)).collect();
        let is_settling = self.origin == Some(Origin::Copy) && now_ms < began_ms + SETTLING_MS;
        (
            Past { remembered: applied, disk_reports: self.disk_reports.clone(), missed },
            is_settling,
            syncs,
        )
    }
}
