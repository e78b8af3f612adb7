//! For tests: one machine's volumes, in memory, with the faults of real ones. It has no thread and no
//! clock, so one seed and one series of calls give one result.
//!
//! | Fault | Call |
//! |---|---|
//! | The process dies between any two calls | [`Memory::kill_after`] |
//! | A power cut, which tears writes and undoes changes to names | [`Memory::cut_power`] |
//! | A full, read-only or failing device | [`Memory::set_faults`] |
//! | A flipped bit; a bad sector | [`Memory::flip_bit`]; [`Memory::spoil_sector`] |
//! | An old disk | [`Memory::snapshot`], then [`Memory::restore`] |
//! | A volume that comes late | [`Memory::mount`] |
//!
//! Those that take a path panic if it leads nowhere, as that is the test's own mistake.

mod calls;
mod contents;
mod tree;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use self::calls::{Place, View};
use self::tree::{Body, Inode, Node, Unsynced};
use crate::volume::Pins;
use crate::{Device, Disk, DiskModel, FileId};

/// Clones share the files. It starts as an empty `/`.
#[derive(Clone)]
pub struct Memory(Arc<Mutex<State>>);

/// What is wrong with the whole device, for now. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Faults {
    /// How much more the files may grow. Cutting one frees its room, but removing one does not.
    pub room_bytes: Option<usize>,
    pub is_read_only: bool,
    pub fails_reads: bool,
    /// What such a sync did not write stays readable until it leaves the cache, and no later sync writes it.
    pub fails_syncs: bool,
}

/// What a power cut does to unsynced writes. Either way, each overwritten sector is old or new.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tearing {
    /// A file grows only over sectors that were written, as on ext4 and XFS.
    Ordered,
    /// It may grow over any that were not, which hold zeros.
    Unordered,
}

/// What was durable in a folder at one moment. The default is an empty folder.
#[derive(Clone)]
pub struct Snapshot {
    root: Node,
    keeps_births: bool,
}

struct State {
    root: Node,
    rng: SmallRng,
    inodes: u64,
    unsynced: Unsynced,
    faults: Faults,
    changes_left: Option<u32>,
    is_dead: bool,
}

impl Memory {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            root: Snapshot::default().root,
            rng: SmallRng::seed_from_u64(seed),
            inodes: 0,
            unsynced: Unsynced::default(),
            faults: Faults::default(),
            changes_left: None,
            is_dead: false,
        })))
    }

    /// For one run of a process.
    pub fn disk(&self) -> Disk {
        Disk::on(Arc::new(self.view()), Device::Inline, DiskModel::None, false)
    }

    pub fn faults(&self) -> Faults {
        self.0.lock().faults
    }

    pub fn set_faults(&self, faults: Faults) {
        self.0.lock().faults = faults;
    }

    /// Lets so many more calls change or sync something. The next one and all after it then fail and do
    /// nothing, as if the process had died, until [`Self::restart`] or [`Self::cut_power`].
    pub fn kill_after(&self, changes: u32) {
        self.0.lock().changes_left = Some(changes);
    }

    pub fn is_dead(&self) -> bool {
        self.0.lock().is_dead
    }

    /// A new process, with the page cache as the last one left it.
    pub fn restart(&self) {
        let mut state = self.0.lock();
        (state.changes_left, state.is_dead) = (None, false);
    }

    /// A new process, with what was synced and some of what was not.
    pub fn cut_power(&self, tearing: Tearing) {
        self.restart();
        let State { root, rng, unsynced, .. } = &mut *self.0.lock();
        unsynced.cut_power(|| rng.random());
        root.visit(&mut |node| match &node.body {
            Body::File(contents) => contents.lock().cut_power(tearing, rng),
            Body::Folder(folder) => {
                let mut folder = folder.lock();
                (folder.names, folder.is_removed) = (folder.durable.clone(), false);
            }
            Body::Link(_) => {}
        });
    }

    /// One of the byte at `offset`, if the file is so long.
    pub fn flip_bit(&self, file: &Path, offset: u64) {
        let bit = self.0.lock().rng.random_range(0..8);
        self.find(file).file().expect("it is a file").flip_bit(offset as usize, bit);
    }

    /// Reads of the sector that holds `offset` fail, until it is healed or written whole.
    pub fn spoil_sector(&self, file: &Path, offset: u64) {
        self.find(file).file().expect("it is a file").spoil_sector(offset as usize);
    }

    /// Every bad sector of a file that has a name gives its bytes again.
    pub fn heal_sectors(&self) {
        self.0.lock().root.visit(&mut |node| node.file().into_iter().for_each(|mut it| it.heal()));
    }

    pub fn snapshot(&self, dir: &Path) -> Snapshot {
        let mut make =
            |old: &Inode, body| Arc::new(Inode { id: old.id, born_ns: old.born_ns, body });
        Snapshot { root: self.find(dir).copy(&mut BTreeMap::new(), &mut make), keeps_births: true }
    }

    /// Durably puts another folder in the place of `dir`. Whoever has the old one open keeps that.
    pub fn restore(&self, dir: &Path, snapshot: &Snapshot) {
        let state = &mut *self.0.lock();
        let Place { folder, name, .. } = self.view().place(state, dir).expect("it has a parent");
        let (root, id) = (state.graft(snapshot, folder.id.device), folder.id);
        state.unsynced.make(vec![(folder, name.clone(), Some(root))]);
        state.unsynced.sync(|edit| (edit.0.id, &edit.1) == (id, &name));
    }

    /// Hides the folder `dir` under another volume, which stays through power cuts.
    pub fn mount(&self, dir: &Path, snapshot: &Snapshot) {
        let (hidden, state) = (self.find(dir), &mut *self.0.lock());
        let root = state.graft(snapshot, state.inodes + 1);
        hidden.folder().expect("it is a folder").mounted = Some(root);
    }

    /// Shows the folder that was hidden. Take a snapshot first, to mount the volume again.
    pub fn unmount(&self, dir: &Path) {
        let place = self.view().place(&self.0.lock(), dir).ok().and_then(|it| it.node);
        place.expect("it is there").folder().expect("it is a folder").mounted = None;
    }

    fn view(&self) -> View {
        View(self.clone(), Pins::NONE)
    }

    fn find(&self, path: &Path) -> Node {
        let found = self.view().find(&self.0.lock(), path);
        found.unwrap_or_else(|error| panic!("{}: {error}", path.display()))
    }
}

impl Snapshot {
    /// As `cp` would restore it: each file is born anew.
    pub fn as_copy(&self) -> Self {
        Self { root: self.root.clone(), keeps_births: false }
    }
}

impl Default for Snapshot {
    fn default() -> Self {
        let (id, body) = (FileId { device: 0, inode: 0 }, Body::Folder(Default::default()));
        Self { root: Arc::new(Inode { id, born_ns: 0, body }), keeps_births: false }
    }
}

impl State {
    fn inode(&mut self, device: u64, born_ns: Option<u64>, body: Body) -> Node {
        self.inodes += 1;
        let (id, born_ns) = (FileId { device, inode: self.inodes }, born_ns.unwrap_or(self.inodes));
        Arc::new(Inode { id, born_ns, body })
    }

    fn graft(&mut self, snapshot: &Snapshot, device: u64) -> Node {
        snapshot.root.copy(&mut BTreeMap::new(), &mut |old, body| {
            self.inode(device, snapshot.keeps_births.then_some(old.born_ns), body)
        })
    }
}
