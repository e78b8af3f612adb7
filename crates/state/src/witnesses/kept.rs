//! The witnesses that clients' calls have just made, for the payments that follow them.
//!
//! None has to be right: the leader checks it, and the value that goes with it comes from the cache.

use std::sync::OnceLock;
use std::time::{Duration, Instant};

use forewarn_types::Witness;
use parking_lot::Mutex;

use crate::cache::Name;

/// A payment takes its witnesses out, so they last for a second even if half of 30,000 are for none.
const SETS: usize = 4096;
const WAYS: usize = 4;
/// So all of them take at most 16 MiB, and usually a third of that.
const BYTES_MAX: usize = 1 << 10;
/// A witness leaves out what was written since the leader's horizon, which moves on.
const LIFETIME: Duration = Duration::from_secs(2);

struct Entry {
    name: Name,
    bits: u8,
    made: Instant,
    witness: Witness,
}

type Set = Mutex<[Option<Entry>; WAYS]>;

/// Nobody waits for it, since calls run at a lower priority than hints. A node that gets no calls has no table.
#[derive(Default)]
pub(crate) struct Kept(OnceLock<Box<[Set]>>);

impl Kept {
    /// Of the key's bucket of so many `bits`.
    pub fn put(&self, name: Name, bits: u8, witness: &Witness) {
        let sets = self.0.get_or_init(|| (0..SETS).map(|_| Set::default()).collect());
        if witness.bytes() <= BYTES_MAX
            && let Some(mut set) = sets[name.set(SETS)].try_lock()
            && let Some(way) =
                set.iter_mut().min_by_key(|way| way.as_ref().map(|it| (it.name != name, it.made)))
        {
            *way = Some(Entry { name, bits, made: Instant::now(), witness: witness.clone() });
        }
    }

    #[inline]
    pub fn is_unused(&self) -> bool {
        self.0.get().is_none()
    }

    pub fn take(&self, name: Name, bits: u8) -> Option<Witness> {
        let mut set = self.0.get()?[name.set(SETS)].try_lock()?;
        let entry = set.iter_mut().find_map(|way| way.take_if(|it| it.name == name))?;
        (entry.bits == bits && entry.made.elapsed() < LIFETIME).then_some(entry.witness)
    }
}
