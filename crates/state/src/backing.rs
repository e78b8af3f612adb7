//! What lies under the cache: the [`Store`], or a simulated one.

use forewarn_disk::Priority;
use forewarn_store::{Ask, Found, Lookups, Salt, Store};
use forewarn_types::{Key, Position, Value, Write};

use crate::Result;

/// No answer is older than the last `apply` that returned before it was asked for.
pub trait Backing: Send + Sync + 'static {
    /// One reader's unanswered asks.
    type Lookups: Send;

    fn lookups(&self) -> Self::Lookups;

    /// Gives `known` the tag and value of each ask that needs no read.
    fn start(&self, lookups: &mut Self::Lookups, asks: &[Ask], known: impl FnMut(u32, Value));

    /// Answers the asks whose reads have ended.
    fn poll(lookups: &mut Self::Lookups, found: impl FnMut(Found));

    /// The value, and whether it took a read.
    fn get_blocking(&self, key: &Key, priority: Priority) -> Result<(Value, bool)>;

    fn apply(&self, position: Position, writes: &[Write]) -> Result<()>;

    fn salt(&self) -> Salt;

    /// See [`Store::set_horizon`].
    fn set_horizon(&self, _block: u64) {}

    fn horizon(&self) -> u64 {
        u64::MAX
    }

    /// About how large the state is on disk.
    fn entry_bytes(&self) -> u64 {
        0
    }

    fn memory_bytes(&self) -> usize {
        0
    }
}

impl Backing for Store {
    type Lookups = Lookups;

    fn lookups(&self) -> Lookups {
        Store::lookups(self)
    }

    fn start(&self, lookups: &mut Lookups, asks: &[Ask], known: impl FnMut(u32, Value)) {
        lookups.start(asks, known);
    }

    fn poll(lookups: &mut Lookups, found: impl FnMut(Found)) {
        lookups.poll(found);
    }

    fn get_blocking(&self, key: &Key, priority: Priority) -> Result<(Value, bool)> {
        self.get_noting_reads(key, priority)
    }

    fn apply(&self, position: Position, writes: &[Write]) -> Result<()> {
        Store::apply(self, position, writes)
    }

    fn salt(&self) -> Salt {
        Store::salt(self)
    }

    fn set_horizon(&self, block: u64) {
        Store::set_horizon(self, block);
    }

    fn horizon(&self) -> u64 {
        Store::horizon(self)
    }

    fn entry_bytes(&self) -> u64 {
        Store::entry_bytes(self)
    }

    fn memory_bytes(&self) -> usize {
        Store::memory_bytes(self)
    }
}
