//! What the store's owner has the manifest hold, as of the manifest's own position: the *tie* to the
//! chain, and the *annex*, which is any bytes.

use bytes::Bytes;

use crate::Store;

/// What a start must know of the chain up to the store's position, without reading its history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tie {
    /// Of the last block applied. Two histories have blocks of the same numbers, but not of one hash.
    pub hash: alloy_primitives::B256,
    /// The last block that corrected the state root, or 0.
    pub corrected: u64,
}

/// It may lie in memory for months, and other nodes take a copy on trust. So it has a checksum there too.
#[derive(Clone)]
pub struct Annex {
    bytes: Bytes,
    checksum: u32,
}

impl Annex {
    pub fn new(bytes: Bytes) -> Self {
        Self { checksum: crc32fast::hash(&bytes), bytes }
    }

    pub fn sound(&self) -> Bytes {
        assert!(
            crc32fast::hash(&self.bytes) == self.checksum,
            "the store's annex has changed in this node's memory: test the machine's memory"
        );
        self.bytes.clone()
    }
}

/// Each with the index from which it holds, ascending. Only those that a save could still need.
pub struct Dated<T>(Vec<(u64, T)>);

impl<T: Clone> Dated<T> {
    pub fn new(saved: T) -> Self {
        Self(vec![(0, saved)])
    }

    fn entry(&self, index: u64) -> &(u64, T) {
        let entry = self.0.iter().rfind(|(from, _)| *from <= index);
        entry.expect("no position is before the flushed one")
    }

    pub fn at(&self, index: u64) -> T {
        self.entry(index).1.clone()
    }

    fn set_next(&mut self, store: &Store, value: T) {
        let (applied, version) = (store.position(), store.shared().version());
        let frozen = version.frozen.iter().rev().map(|(_, position)| *position);
        let saveable = [version.flushed].into_iter().chain(frozen).chain([applied]);
        let kept = saveable.map(|it| self.entry(it.index).clone());
        self.0 = kept.chain([(applied.index + 1, value)]).collect();
    }
}

impl Store {
    /// As of the last position applied. Empty if none was ever set.
    pub fn annex(&self) -> Bytes {
        self.shared().annexes.lock().at(self.position().index).sound()
    }

    /// Makes `annex` part of the next [`Self::apply`]. For the thread that calls that.
    pub fn set_annex(&self, annex: Bytes) {
        self.shared().annexes.lock().set_next(self, Annex::new(annex));
    }

    /// As of the last position applied. A genesis has none, and nor has a store of an earlier release.
    pub fn tie(&self) -> Option<Tie> {
        self.shared().ties.lock().at(self.position().index)
    }

    /// Makes `tie` part of the next [`Self::apply`]. For the thread that calls that.
    pub fn set_tie(&self, tie: Tie) {
        self.shared().ties.lock().set_next(self, Some(tie));
    }

    /// Gives a store that has just been opened its first tie. The next save drops any postings, in the
    /// same step that makes the tie durable.
    pub fn adopt(&self, tie: Tie) {
        *self.shared().ties.lock() = Dated::new(Some(tie));
        self.shared().unsaved.lock().touch();
    }
}

#[test]
fn an_annex_that_has_changed_in_memory_is_neither_saved_nor_copied() {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    let dir = tempfile::tempdir().unwrap();
    Store::create(dir.path(), crate::Salt::random()).unwrap();
    let disk = forewarn_disk::Disk::cached().unwrap();
    let store = Store::open(dir.path(), disk, Default::default()).unwrap();
    store.shared().annexes.lock().0[0].1.bytes = "flipped".into();
    let snapshot = crate::Snapshot::new(store.shared().clone());
    assert!(catch_unwind(AssertUnwindSafe(|| snapshot.annex())).is_err());
    store.shared().unsaved.lock().touch();
    let _ = catch_unwind(AssertUnwindSafe(|| store.shared().save()));
    assert_eq!(crate::manifest::Manifest::read(dir.path()).unwrap().annex, "");
}
