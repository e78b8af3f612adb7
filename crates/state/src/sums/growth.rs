//! Builds finer sums beside those that serve, once the state has grown or the cache has been raised.
//!
//! The finer sums get every block from their start, and a scan adds the state before it. Until that has
//! ended, and has matched the state root, the old ones check witnesses, confirm reads and are saved as ever. So
//! a scan that fails, or a restart in the middle of one, loses nothing else. A scan begins only in this node's
//! [turn](super::turns).
//!
//! Sums that a block has condemned are replaced in the same way. So are those that dispute the store where the log
//! cannot say which is wrong, but with no wait for a turn: the scan shows whether it is the store.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use forewarn_store::Store;
use forewarn_types::alarm;
use forewarn_types::alarm::Alarm;
use metrics::gauge;
use parking_lot::Mutex;

use super::build::{Chain, Haste, THREADS, snapshot_for};
use super::pace::Urgency;
use super::turns::Claim;
use super::upkeep::{BUCKET_BYTES_WANTED, bits};
use super::{Sums, prints_bytes};
use crate::{Backing, Inner, State};

/// Buckets are made smaller once they have so many times the bytes that are wanted. A state that grows is
/// then scanned less than one and a half times in all.
const TIMES_TOO_LARGE: u64 = 4;
/// After a scan that failed, or was for a doubt, the others have their turns, and scans take little of this node's time.
const REST_MIN: Duration = Duration::from_secs(10);
const REST_TIMES: u32 = 10;

/// What the state shares with the [`Grower`].
#[derive(Default)]
pub(crate) struct Growth {
    /// It changes only between two blocks.
    finer: Mutex<Option<Arc<Sums>>>,
    is_wanted: AtomicBool,
    has_turn: AtomicBool,
    is_urgent: AtomicBool,
    doubts_store: AtomicBool,
    on_mismatch: OnceLock<Box<dyn Fn(u64) + Send + Sync>>,
    /// The block whose root the last scan contradicted.
    mismatch: Mutex<Option<u64>>,
}

impl Growth {
    pub fn finer(&self) -> Option<Arc<Sums>> {
        self.finer.lock().clone()
    }

    pub fn mismatch(&self) -> Option<u64> {
        *self.mismatch.lock()
    }
}

impl<B> Inner<B> {
    /// Gives `finer` every block after the one that it returns.
    pub fn begin_finer(&self, finer: &Arc<Sums>) -> Option<u64> {
        let sums = self.sums.as_ref()?.write();
        let block = sums.applied.lock().block;
        finer.applied.lock().block = block;
        *self.growth.finer.lock() = Some(finer.clone());
        Some(block)
    }

    /// Puts the finer sums in place, once they have the whole state.
    pub fn adopt_finer(&self) -> Option<()> {
        let mut sums = self.sums.as_ref()?.write();
        let finer = self.growth.finer.lock().take().filter(|it| !it.is_condemned())?;
        finer.declare_complete();
        // Until they are saved, a start takes the old ones' file.
        finer.filed_from.store(sums.filed_from.load(Relaxed), Relaxed);
        let old = std::mem::replace(&mut *sums, finer);
        // The applier does not wait for their memory to be freed.
        drop(sums);
        drop(old);
        Some(())
    }
}

impl<B: Backing> State<B> {
    /// What to tell the other members, for their [`Turns`](super::turns::Turns).
    pub fn sums_claim(&self) -> Option<Claim> {
        let Growth { is_wanted, has_turn, .. } = &self.0.growth;
        let sums = self.0.sums.as_ref()?.read().clone();
        let is_first_scan = !sums.is_complete() && sums.due.is_none();
        match self.0.growth.finer().or(is_first_scan.then_some(sums)) {
            Some(built) => Some(Claim::Scanning(built.strides.load(Relaxed))),
            None if has_turn.load(Relaxed) => Some(Claim::Scanning(0)),
            None => is_wanted.load(Relaxed).then_some(Claim::Waiting),
        }
    }

    /// Holds while the node waits for a scan, since it had no sums that it could load.
    pub fn first_scan_alarm(&self) -> Option<Alarm> {
        let sums = self.0.sums.as_ref().filter(|_| !self.has_sums())?.read();
        sums.due.is_none().then(|| {
            alarm!(SumsMissing, "this node scans its state for the sums that confirm reads, and serves once it has them")
        })
    }

    /// How fast to build new sums beside those that serve.
    pub fn hurry_sums(&self, urgency: Urgency) {
        self.0.growth.is_urgent.store(urgency == Urgency::Now, Relaxed);
    }

    /// Has the store scanned against the state root. If it matches, the sums are those of that scan from then on.
    pub fn doubt_store(&self) {
        self.0.growth.doubts_store.store(true, Relaxed);
    }

    /// `tell` gets the block whose root such a scan contradicts. Only the first call counts.
    pub fn on_mismatch(&self, tell: impl Fn(u64) + Send + Sync + 'static) {
        self.0.growth.on_mismatch.get_or_init(|| Box::new(tell));
    }

    /// Checks no more witnesses until new sums have been built. For just after a block which shows that an earlier
    /// one had a wrong old value. That is in a sum for good.
    pub fn condemn_sums(&self) {
        let Some(sums) = self.0.sums.as_ref().map(|sums| sums.read()) else { return };
        sums.condemn();
        self.0.growth.finer().inspect(|finer| finer.condemn());
    }

    /// Lets one scan for finer sums begin, if they are wanted.
    pub fn grow_sums(&self) {
        let Growth { is_wanted, has_turn, .. } = &self.0.growth;
        has_turn.fetch_or(is_wanted.load(Relaxed), Relaxed);
    }
}

/// The memory that the sums and the prints share with the cache's entries.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub bytes: usize,
    pub sums_bytes_max: usize,
    /// What they took when the cache was made.
    pub first_bytes: usize,
}

impl Room {
    fn finer_bits(&self, present: u8, state_bytes: u64) -> Option<u8> {
        let is_coarse = state_bytes >> present >= TIMES_TOO_LARGE * BUCKET_BYTES_WANTED;
        Some(bits(0, self.sums_bytes_max, state_bytes)).filter(|it| is_coarse && *it > present)
    }

    /// For sums that replace some of the same size. They are coarser where memory cannot hold both.
    fn other_bits(&self, present: &Sums) -> u8 {
        let fits = |bits: &u8| present.bytes() + (size_of::<u64>() << bits) <= self.bytes;
        let coarsest = present.bits.saturating_sub(2);
        (coarsest..=present.bits).rfind(fits).unwrap_or(coarsest)
    }

    /// Where the old sums leave too little, the prints make do with half until the next start.
    fn finer_prints_bytes(&self, bits: u8, old_bytes: usize) -> usize {
        let usual = prints_bytes(bits, self.bytes);
        self.bytes.saturating_sub(old_bytes + (size_of::<u64>() << bits)).clamp(usual / 2, usual)
    }
}

/// For the thread of the sums' upkeep.
pub(super) struct Grower {
    state: Weak<Inner<Store>>,
    chain: Arc<Chain>,
    room: Room,
    scan: Option<(Instant, JoinHandle<io::Result<()>>)>,
    rests_until: Instant,
    /// The scan is for a store that is in doubt.
    is_trial: bool,
    /// The sums that serve were condemned at the last step.
    was_condemned: bool,
}

impl Grower {
    pub fn new(state: Weak<Inner<Store>>, chain: Arc<Chain>, room: Room) -> Self {
        Self {
            state,
            chain,
            room,
            scan: None,
            rests_until: Instant::now(),
            is_trial: false,
            was_condemned: false,
        }
    }

    /// Call it several times a second. Returns whether finer sums have just taken the old ones' place.
    pub fn step(&mut self) -> Option<bool> {
        let inner = self.state.upgrade()?;
        let (growth, sums) = (&inner.growth, inner.sums.as_ref()?.read().clone());
        // The root is now right, whatever the last scan found.
        let was_condemned = std::mem::replace(&mut self.was_condemned, sums.is_condemned());
        if self.was_condemned && !was_condemned {
            self.rests_until = Instant::now();
        }
        let is_free = self.scan.is_none() && Instant::now() >= self.rests_until;
        let bits = self.room.finer_bits(sums.bits, inner.store.entry_bytes());
        let is_wanted = is_free && (bits.is_some() || sums.is_condemned());
        growth.is_wanted.store(is_wanted, Relaxed);
        let is_trial =
            is_free && (growth.doubts_store.swap(false, Relaxed) | inner.store.take_malformed());
        if is_trial || growth.has_turn.load(Relaxed) {
            if is_trial || is_wanted {
                self.is_trial = is_trial;
                self.begin(
                    &inner,
                    bits.unwrap_or_else(|| self.room.other_bits(&sums)),
                    sums.bytes(),
                );
            }
            growth.is_wanted.store(false, Relaxed);
            growth.has_turn.store(false, Relaxed);
        }
        let stage = if self.scan.is_some() { 2 } else { u8::from(is_wanted) };
        gauge!("forewarn_witness_sums_growth").set(stage);
        let Some((began, scan)) = self.scan.take_if(|(_, scan)| scan.is_finished()) else {
            return Some(false);
        };
        let (scanned, took) = (scan.join().expect("a scan does not panic"), began.elapsed());
        let (bits, mismatch, is_spoilt) =
            growth.finer().map(|it| (it.bits, it.mismatch(), it.is_condemned()))?;
        match &scanned {
            Ok(()) => *growth.mismatch.lock() = mismatch,
            Err(error) => tracing::warn!(%error, "keeping the present sums until another scan"),
        }
        // Sums that are tied to a root are worth more than any that only repeat the store.
        let is_better = scanned.is_ok() && (mismatch.is_none() || sums.mismatch().is_some());
        drop(sums);
        let is_adopted = is_better && inner.adopt_finer().is_some();
        if is_adopted {
            tracing::info!(bits, ?took, "the new sums now serve");
        }
        if (self.is_trial || !is_adopted) && !is_spoilt {
            self.rests_until = Instant::now() + REST_MIN.max(took * REST_TIMES);
        }
        match mismatch.filter(|_| self.is_trial) {
            Some(block) => growth.on_mismatch.get().into_iter().for_each(|tell| tell(block)),
            // Doubts that came meanwhile were raised by the old sums.
            None if is_adopted => growth.doubts_store.store(false, Relaxed),
            // A scan that failed has settled nothing.
            None => _ = growth.doubts_store.fetch_or(self.is_trial, Relaxed),
        }
        self.end(&inner);
        Some(is_adopted)
    }

    fn begin(&mut self, inner: &Inner<Store>, bits: u8, old_bytes: usize) -> Option<()> {
        tracing::info!(bits, "building new sums, while the present ones serve");
        let prints_bytes = self.room.finer_prints_bytes(bits, old_bytes);
        let bytes = old_bytes + (size_of::<u64>() << bits) + prints_bytes;
        inner.cache.shrink_by(bytes.saturating_sub(self.room.first_bytes));
        let finer =
            Sums::new(rand::random(), inner.store.salt(), bits, inner.store.position().block);
        let finer = Arc::new(finer.with_prints(prints_bytes));
        let opened_at = inner.begin_finer(&finer)?;
        let (state, chain, finer) =
            (self.state.clone(), self.chain.clone(), Arc::downgrade(&finer));
        let is_trial = self.is_trial;
        let scan = move || {
            let begun = snapshot_for(&state, finer.clone()).zip(finer.upgrade());
            let (snapshot, finer) = begun.ok_or(io::ErrorKind::Interrupted)?;
            // Damage to a file is mended with less than a whole store.
            if is_trial {
                snapshot.check(THREADS).map_err(io::Error::other)?;
            }
            let is_urgent = || state.upgrade().is_some_and(|it| it.growth.is_urgent.load(Relaxed));
            let urgency = || if is_urgent() { Urgency::Now } else { Urgency::Soon };
            chain.build(&finer, opened_at, snapshot, Haste::Beside(&urgency))
        };
        match thread::Builder::new().name("sums".into()).spawn(scan) {
            Ok(scan) => self.scan = Some((Instant::now(), scan)),
            Err(error) => {
                tracing::warn!(%error, "keeping the present sums until another scan");
                self.rests_until = Instant::now() + REST_MIN;
                self.end(inner);
            }
        }
        Some(())
    }

    /// Gives the cache back what the sums that serve do not take.
    fn end(&self, inner: &Inner<Store>) {
        let dropped = inner.growth.finer.lock().take();
        drop(dropped);
        let bytes = inner.sums.as_ref().map_or(0, |sums| sums.read().bytes());
        inner.cache.shrink_by(bytes.saturating_sub(self.room.first_bytes));
        inner.growth.is_wanted.store(false, Relaxed);
        inner.growth.has_turn.store(false, Relaxed);
        gauge!("forewarn_witness_sums_growth").set(0);
    }
}
