//! What can be done to a node's volume, and whether a cluster that then stays stopped had to.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use forewarn_consensus::Bug;
use forewarn_disk::simulated::{Faults, Snapshot};
use forewarn_log::Log;
use forewarn_types::{Entry, LogId, NodeId};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::disk::{DATA, Files, Image, LOG, STORE, write_store};
use crate::node::Input;
use crate::record::RECORD;
use crate::world::{Crash, World};

/// What a disk does not get over by itself.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Harm {
    FlipInRecord,
    /// In any of the log's files: a footer, the term, the commit mark.
    FlipAnywhere,
    /// The node may go on running, and the sector may heal.
    BadSector,
    /// A power cut, with the sectors of the last write in any order.
    Tear,
    /// The node's own record gets a flipped bit or a bad sector, or is lost.
    SpoilRemembered,
    LoseSegment,
    LoseLog,
    LoseStore,
    Empty,
    /// The folder is deployed again.
    Unused,
    Old,
    /// An old copy of the log's files is put over the newer ones.
    OldSegments,
}

/// What a volume does at a time of its own, whether or not its node runs.
pub enum VolumeEvent {
    Recover,
    HealSectors,
    Mount,
}

impl Harm {
    pub const ALL: [Self; 12] = {
        use Harm::*;
        [
            FlipInRecord,
            FlipAnywhere,
            BadSector,
            Tear,
            SpoilRemembered,
            LoseSegment,
            LoseLog,
            LoseStore,
            Empty,
            Unused,
            Old,
            OldSegments,
        ]
    };

    pub fn leaves_a_sign(self) -> bool {
        !matches!(self, Self::Old | Self::OldSegments)
    }

    pub fn takes_much(self) -> bool {
        matches!(self, Self::LoseLog | Self::LoseStore | Self::Empty | Self::Unused)
    }
}

impl World {
    /// Cuts a node's power, and flips a bit of the entry at `index`, unless that would leave no sign of how
    /// far the log reached. Such a disk is an old one.
    pub fn damage(&mut self, id: NodeId, index: u64) {
        self.crash(id, Crash::PowerLoss);
        let files = self.files(id);
        let records = files.records();
        let marked = files.commit_mark().unwrap_or_default();
        let Some((last, earlier)) = records.split_last() else { return };
        if let Some(record) = earlier.iter().find(|it| it.entry.id.index == index)
            && (index < last.write_start || record.entry.id <= marked)
        {
            self.damaged.insert(record.entry.id);
            let offset = self.rng.random_range(record.bytes.clone());
            let memory = &self.nodes[usize::from(id)].disk.memory;
            memory.flip_bit(&record.file, offset);
            // A store that is past the cut would keep even such a node from voting.
            if self.setup.consensus.bug == Some(Bug::VoteWithCutLog) {
                let _ = write_store(&memory.disk(), STORE, Default::default());
            }
        }
    }

    /// `backups` are the node's earlier disks, from its first.
    pub fn harm(&mut self, id: NodeId, harm: Harm, backups: &[Snapshot]) {
        match harm {
            Harm::BadSector => {}
            Harm::Tear => self.crash(id, Crash::Tear),
            _ => self.crash(id, Crash::PowerLoss),
        }
        let (held, owed) = (self.sound_ids(id), self.nodes[usize::from(id)].owed);
        let dead = backups.iter().rfind(|it| harm == Harm::OldSegments && self.has_dead_end(it));
        let old = dead.or(backups.choose(&mut self.rng)).expect("there is the first");
        let (memory, place) =
            (self.nodes[usize::from(id)].disk.memory.clone(), self.draw_place(id, harm));
        if self.setup.trace {
            eprintln!("{:>6} {harm:?} {id}, near {place:?}", self.now_ms);
        }
        match (harm, place) {
            (Harm::FlipInRecord | Harm::FlipAnywhere, Some((file, at))) => {
                memory.flip_bit(&file, at)
            }
            (Harm::BadSector, Some((file, at)))
                if matches!(memory.disk().volume().exists(&file), Ok(true)) =>
            {
                memory.spoil_sector(&file, at);
                let ms = 100 << self.rng.random_range(0..12);
                self.heal_sectors_after(id, ms);
                // The scrub comes by.
                let _ = self.process(id).map(|it| it.reader.verify());
            }
            (Harm::LoseSegment, _)
                if self.setup.has_bases
                    && !self.files(id).log_files().is_empty()
                    && self.rng.random_ratio(1, 3) =>
            {
                self.swap_disk(id, &self.files(id).without(&Log::base_file(LOG.as_ref())))
            }
            (Harm::LoseSegment, Some((file, _))) => {
                self.swap_disk(id, &self.files(id).without(&file))
            }
            (Harm::SpoilRemembered, _)
                if let Ok(Some(file)) = memory.disk().volume().stat(RECORD.as_ref()) =>
            {
                // Each copy is near an end.
                let near = self.rng.random_range(0..300);
                let at = if self.rng.random() { near } else { file.bytes.saturating_sub(near) };
                match self.rng.random_range(0..3) {
                    0 => memory.flip_bit(RECORD.as_ref(), at),
                    1 => memory.spoil_sector(RECORD.as_ref(), at),
                    _ => drop(memory.disk().volume().remove_file(RECORD.as_ref())),
                }
            }
            (Harm::LoseLog, _) => self.swap_disk(id, &self.files(id).without(LOG.as_ref())),
            (Harm::LoseStore, _) => self.swap_disk(id, &self.files(id).without(STORE.as_ref())),
            (Harm::Empty, _) => self.swap_disk(id, &Snapshot::default()),
            (Harm::Unused, _) => self.swap_disk(id, &backups[0]),
            (Harm::Old, _) => self.swap_disk(id, old),
            (Harm::OldSegments, _) => self.swap_disk(id, &self.files(id).under(&Files::of(old))),
            _ => {}
        }
        self.damaged.extend(&held - &self.sound_ids(id));
        if harm.leaves_a_sign() {
            self.nodes[usize::from(id)].owed = owed;
        }
    }

    /// A byte of the log. Two in three are near its end or a term's, where copies are fewest or hardest to match.
    fn draw_place(&mut self, id: NodeId, harm: Harm) -> Option<(PathBuf, u64)> {
        let (files, rng) = (self.files(id), &mut self.rng);
        if harm == Harm::FlipAnywhere {
            let (name, bytes) = files.log_files().choose(rng)?.clone();
            let at = bytes.saturating_sub(1 + rng.random_range(0..bytes.clamp(1, 200)));
            return Some((Path::new(LOG).join(name), at));
        }
        let records = files.records();
        let terms = Vec::from_iter(records.chunk_by(|a, b| a.entry.id.term == b.entry.id.term));
        let (among, back) = match rng.random_range(0..3) {
            0 => (&records[..], rng.random_range(0..8)),
            1 => (*terms.choose(rng)?, rng.random_range(0..2)),
            _ => (&records[..], rng.random_range(0..=records.len())),
        };
        let record = among.iter().nth_back(back)?;
        Some((record.file.clone(), rng.random_range(record.bytes.clone())))
    }

    /// Whether another entry has committed in the place of this log's last.
    pub fn has_dead_end(&self, data: &Snapshot) -> bool {
        Files::of(data).image().log.last().is_some_and(|last| {
            self.history
                .entries()
                .nth(last.id.index as usize - 1)
                .is_some_and(|it| it.id != last.id)
        })
    }

    fn sound_ids(&self, id: NodeId) -> BTreeSet<LogId> {
        self.backup(id).sound().flatten().map(|it| it.id).collect()
    }

    pub fn fail_device(&mut self, id: NodeId, faults: Faults, for_ms: u64) {
        if self.setup.trace {
            eprintln!("{:>6} {faults:?} {id}, for {for_ms} ms", self.now_ms);
        }
        self.nodes[usize::from(id)].disk.memory.set_faults(faults);
        self.schedule(self.now_ms + for_ms, id, Input::Volume(VolumeEvent::Recover));
    }

    pub fn heal_sectors_after(&mut self, id: NodeId, ms: u64) {
        self.schedule(self.now_ms + ms, id, Input::Volume(VolumeEvent::HealSectors));
    }

    /// The node crashes once it has made so many more changes to its files, and is started again.
    pub fn doom(&mut self, id: NodeId, changes: u32, how: Crash) {
        let node = &mut self.nodes[usize::from(id)];
        node.disk.memory.kill_after(changes);
        node.doom = Some(how);
    }

    /// The machine boots again, and its volume comes only after so long.
    pub fn mount_late(&mut self, id: NodeId, ms: u64) {
        self.crash(id, Crash::PowerLoss);
        let node = &mut self.nodes[usize::from(id)];
        node.unmounted = Some(node.disk.snapshot());
        node.disk.memory.restore(DATA.as_ref(), &Snapshot::default());
        self.schedule(self.now_ms + ms, id, Input::Volume(VolumeEvent::Mount));
    }

    pub fn befall(&mut self, id: NodeId, event: &VolumeEvent) {
        let node = &mut self.nodes[usize::from(id)];
        let memory = &node.disk.memory;
        match event {
            VolumeEvent::Recover => memory.set_faults(Faults::default()),
            VolumeEvent::HealSectors => memory.heal_sectors(),
            VolumeEvent::Mount => {
                memory.mount(DATA.as_ref(), &node.unmounted.take().expect("it is away"))
            }
        }
    }

    /// How many committed entries come before the first of which none of these nodes has a sound copy, even
    /// on a volume that is away, or in a sector that may heal. One that is archived counts too.
    pub fn held_by(&self, ids: impl Iterator<Item = NodeId>) -> u64 {
        let mut held = Vec::new();
        for files in self.healed_volumes(ids) {
            held.extend(files.image().sound().flatten().cloned());
            held.extend(files.ignored());
        }
        held.sort_by_key(|it| it.id);
        let archived = self.archived().index;
        let is_held = |entry: &&Entry| {
            entry.id.index <= archived
                || held[held.partition_point(|it| it.id < entry.id)..].contains(entry)
        };
        self.history.entries().take_while(is_held).count() as u64
    }

    /// The same, but a base stands for all before it, and an archive for nothing. A chain can go on from there.
    pub fn reached_by(&self, ids: impl Iterator<Item = NodeId>) -> u64 {
        let disks = Vec::from_iter(self.healed_volumes(ids).map(|it| it.image()));
        let archived = self.archived().index;
        let is_held = |entry: &&Entry| {
            let mut copies = disks.iter().filter_map(|it| it.copy_of(entry.id));
            entry.id.index <= archived
                || copies.any(|it| it == *entry || it.payload == Image::BEFORE_BASE)
        };
        self.history.entries().take_while(is_held).count() as u64
    }

    fn healed_volumes(&self, ids: impl Iterator<Item = NodeId>) -> impl Iterator<Item = Files> {
        let away = |id: NodeId| self.nodes[usize::from(id)].unmounted.iter().map(Files::of);
        ids.flat_map(move |id| away(id).chain([self.files(id)])).map(Files::healed)
    }

    /// Whether the last wait to settle failed for an entry that was damaged, and of which no disk has a copy that
    /// can be used. That holds up every member, or else only those that need it.
    pub fn lacks_a_last_copy(&self) -> bool {
        let running = Vec::from_iter(self.history.members.ids().filter(|&id| self.runs(id)));
        let is_stopped = running.iter().all(|id| self.unsettled.contains(id));
        running.iter().any(|&id| self.waits_in_vain(id))
            && (is_stopped || self.unsettled.iter().all(|&id| self.needs_a_lost_entry(id)))
    }

    /// As a hole in its log, or past its end, or before its base.
    pub fn needs_a_lost_entry(&self, id: NodeId) -> bool {
        let (end, base) = (self.backup(id).log.len() as u64, self.files(id).base().index);
        let mut holders = self.ids().filter(|&it| self.runs(it) && self.waits_in_vain(it));
        holders.any(|it| {
            let hole = self.backup(it).log.len() as u64 + 1;
            it == id || end < hole || hole <= base
        })
    }

    pub fn waits_in_vain(&self, id: NodeId) -> bool {
        let images =
            Vec::from_iter(self.ids().filter(|&id| self.runs(id)).map(|id| self.backup(id)));
        let (own, held) = (self.backup(id), self.sound_ids(id));
        // An old segment may keep an earlier hole, which is repaired only with the rest of its file.
        let is_later_hole = |lost: &LogId| {
            held.range(lost..).next().is_some_and(|it| it.index > lost.index)
                && held.range(..lost).next_back().is_none_or(|it| it.index < lost.index)
                && images.iter().all(|it| it.copy_of(*lost).is_none())
        };
        own.waits_in_vain(&Vec::from_iter(&images), &self.damaged)
            || self.damaged.iter().any(is_later_hole)
    }
}
