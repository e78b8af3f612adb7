//! The *annex*: some bytes of the store's owner, which the manifest holds as of its own position.

use bytes::Bytes;

use crate::Store;

/// Each with the index from which it holds, ascending. Only those that a save could still need.
pub struct Annexes(Vec<(u64, Bytes)>);

impl Annexes {
    pub fn new(saved: Bytes) -> Self {
        Self(vec![(0, saved)])
    }

    pub fn at(&self, index: u64) -> &(u64, Bytes) {
        self.0
            .iter()
            .rfind(|(from, _)| *from <= index)
            .expect("no position is before the flushed one")
    }
}

impl Store {
    /// As of the last position applied. Empty if none was ever set.
    pub fn annex(&self) -> Bytes {
        self.shared().annexes.lock().at(self.position().index).1.clone()
    }

    /// Makes `annex` part of the next [`Self::apply`]. For the thread that calls that.
    pub fn set_annex(&self, annex: Bytes) {
        let (applied, version) = (self.position(), self.shared().version());
        let frozen = version.frozen.iter().rev().map(|(_, position)| *position);
        let saveable = [version.flushed].into_iter().chain(frozen).chain([applied]);
        let mut annexes = self.shared().annexes.lock();
        annexes.0 = saveable.map(|it| annexes.at(it.index).clone()).collect();
        annexes.0.push((applied.index + 1, annex));
    }
}
