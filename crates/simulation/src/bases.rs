//! Stands in for the thread that moves a running node's base, and for the archives.

use forewarn_disk::simulated::Faults;
use forewarn_log::Log;
use forewarn_recovery::{Needs, Order, Peer, Shared, Source, Standing, copy_back, holds, supports};
use forewarn_types::{Entry, LogId, NodeId, Position};
use rand::RngExt;

use crate::checkers::{Checked, Promise, require};
use crate::disk::{Files, Image, LOG, Stored};
use crate::world::{Crash, World};

/// A real store reads 256.
pub const BLOCKS_BEFORE: u64 = 2;
const CHECKPOINT_BLOCKS: u64 = 16;
const PIN_MS: u64 = 500;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bases {
    pub safe_block: u64,
    pub trims: u64,
    /// Segments that running nodes have added before their bases.
    pub copied_back: u64,
    /// Restarts of nodes whose peers had dropped what they needed.
    pub stranded: u64,
}

impl World {
    /// Returns false if the node has restarted.
    pub fn keep_base(&mut self, id: NodeId) -> bool {
        if !self.setup.has_bases || !self.is_up(id) {
            return true;
        }
        if self.setup.has_archive && self.rng.random_ratio(1, 4) {
            let head = Stored::after(self.history.entries()).block;
            self.bases.safe_block = self.rng.random_range(self.bases.safe_block..=head);
        }
        if self.is_stranded(id) {
            self.bases.stranded += 1;
            self.restart(id, Crash::Kill);
            return false;
        }
        if self.is_recovered(id) {
            self.move_base(id);
        }
        true
    }

    fn is_stranded(&mut self, id: NodeId) -> bool {
        let now_ms = self.now_ms;
        let process = self.process(id).expect("it is up");
        let status = process.core.status();
        let known = status.committed.max(process.reader.commit_mark().unwrap_or_default().index);
        process.headway.is_stuck(now_ms, status.committed, status.heard_committed)
            && self.nodes[usize::from(id)].disk.memory.faults() == Faults::default()
            && self.with_peers(id, async |peers| {
                let mut all = peers.iter().map(Peer::description);
                all.any(|it| it.standing <= Standing::Recovering && it.base.index > known)
            })
    }

    fn move_base(&mut self, id: NodeId) {
        let (log, safe_block) =
            (self.process(id).expect("it is up").reader.clone(), self.bases.safe_block);
        let (before, mut turns) = (log.base(), self.rng.random_range(0..32));
        if !holds(before, safe_block) {
            self.bases.copied_back += self.with_peers(id, async |peers| {
                let mut copied = 0;
                for mut peer in peers {
                    while !holds(log.base(), safe_block)
                        && turns > 0
                        && copy_back(&mut peer, &log).await.is_ok()
                    {
                        (copied, turns) = (copied + 1, turns - 1);
                    }
                }
                copied
            });
        }
        let (saved, now_ms) = (self.files(id).stored().unwrap_or_default().position(), self.now_ms);
        let pins = &mut self.process(id).expect("it is up").pins;
        pins.retain(|(_, until_ms)| now_ms < *until_ms);
        let needs = Needs {
            safe_block,
            store: pins.iter().fold(saved, |oldest, it| oldest.min(it.0)),
            blocks_before: BLOCKS_BEFORE,
            unfinished_block: u64::MAX,
            window_segments: (self.setup.seed + u64::from(id)) as usize % 3 * 2,
        };
        if let Some(floor) = needs.floor(&log.starts()) {
            self.bases.trims += u64::from(floor > log.base());
            let _ = log.trim(floor);
        }
        if self.setup.trace && log.base() != before {
            eprintln!(
                "{:>6} node {id}: begins at {:?}, with block {safe_block} safe",
                self.now_ms,
                log.base()
            );
        }
    }

    /// For a donor, whenever it is asked anything.
    pub fn pin(&mut self, id: NodeId, at: Position) {
        let until_ms = self.now_ms + PIN_MS;
        if self.setup.has_bases
            && let Some(process) = self.process(id)
        {
            process.pins.push((at, until_ms));
        }
    }

    /// A peer's entries from `first` on, for a leader whose log begins later.
    pub fn lend(&self, id: NodeId, first: u64) -> Vec<Entry> {
        let log = &self.nodes[usize::from(id)].process.as_ref().expect("it is up").reader;
        let mut sources = self.ids().filter_map(|peer| self.source_in_reach(id, peer));
        sources
            .find_map(|it| log.own_among(first, it.entries(first, None).ok()?).ok())
            .unwrap_or_default()
    }

    /// The last entry that the archives hold.
    pub fn archived(&self) -> LogId {
        self.history.entry_of_block(self.bases.safe_block)
    }

    /// The operator's command has asked the nodes where the archives end.
    pub fn order(&self, id: NodeId) -> Option<Order> {
        let promoted = self.promoted.iter().copied().map(Self::member).collect();
        let force = self.force.clone().filter(|_| !self.untold.contains(&id));
        force.map(|it| Order { archived: self.archived(), promoted, ..it.into() })
    }

    /// The archive's entries, and its checkpoint. `None` if it has none yet.
    pub fn open_archive(&self) -> Option<(Source, Stored)> {
        let log =
            Vec::from_iter(self.history.entries().take(self.archived().index as usize).cloned());
        log.last()?;
        let block = self.bases.safe_block / CHECKPOINT_BLOCKS * CHECKPOINT_BLOCKS;
        let disk =
            Files::holding(&Image { log, ..Image::default() }, self.setup.segment_bytes).disk();
        let (_, log) = Log::open(LOG.as_ref(), disk.clone()).expect("it is sound");
        let source = Shared::new(disk, LOG.as_ref()).source(&log);
        Some((source, Stored { id: self.history.entry_of_block(block), block }))
    }

    /// Whether one of these nodes has a store that its own base supports, and their logs have every
    /// entry since that base. With an archive, none need have.
    pub fn can_open_a_store(&self, ids: &[NodeId]) -> bool {
        let disks = Vec::from_iter(ids.iter().map(|&id| self.files(id).healed()));
        let images = Vec::from_iter(disks.iter().map(Files::image));
        let is_held = |entry: &Entry| images.iter().any(|it| it.copy_of(entry.id) == Some(entry));
        self.bases.safe_block > 0
            || disks.iter().any(|disk| {
                disk.stored().is_some_and(|store| {
                    supports(disk.base(), store.position(), BLOCKS_BEFORE)
                        && self.history.entries().skip(disk.base().index as usize).all(is_held)
                })
            })
    }

    /// For a stopped node whose disk has met nothing worse than crashes since it was last emptied.
    pub fn check_base(&self, id: NodeId, had_caught_up: bool) -> Checked {
        let (disk, dir) = (self.files(id).disk(), LOG.as_ref());
        let was_lossy = Log::loss(dir, &disk).is_ok_and(|it| it.is_some());
        let flaw = match Log::salvage(dir, disk.clone()).and_then(|(_, log)| log.verify()) {
            Err(forewarn_log::Error::Missing(_)) => None,
            Err(error) => Some(error.to_string()),
            Ok(()) if matches!(disk.volume().exists(&dir.join("remains")), Ok(true)) => {
                Some("its end is set aside".into())
            }
            Ok(()) => Log::loss(dir, &disk)
                .ok()
                .flatten()
                .filter(|_| !was_lossy)
                .map(|it| format!("{it:?}")),
        };
        let (base, store) = (self.files(id).base(), self.files(id).stored());
        let is_cut_off =
            had_caught_up && !supports(base, store.unwrap_or_default().position(), BLOCKS_BEFORE);
        let flaw = flaw.or(is_cut_off.then(|| "its log no longer leads to its store".into()));
        require(flaw.is_none(), Promise::SoundBase, || format!("node {id}: {flaw:?}"))
    }
}
