//! Turns cuts into blocks, off the executor's thread.
//!
//! A cut goes to the first sealer that is free, so under an easy load one does all the work, and its
//! buffers stay in its core's cache. It gives the lattice and the receipts' root to helpers, and then
//! waits for its turn at the chain's tip, which keeps the proposals in order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;
use std::time::Instant;

use alloy_primitives::B256;
use forewarn_block::{Alone, Block, Body, Hands, Tip};
use forewarn_protocol::Stage;
use forewarn_types::{Helper, Niceness, prefetch};
use parking_lot::{Condvar, Mutex};

use super::Cluster;
use crate::{Cut, Job};

/// Sealing a payment can cost several times what executing it does.
const SEALERS: usize = 4;
/// For fewer transactions, waking a helper takes about as long as its work.
const HELPED_TRANSACTIONS_MIN: usize = 24;
/// Cuts that wait for each sealer before the executor does.
const CUTS_QUEUED_MAX: usize = 2;

/// The jobs of a cut, which are freed here so that it need not cost the executor's time.
type Spent = Vec<Box<Job>>;

struct Sealer {
    cuts: SyncSender<(Cut, Spent, Instant)>,
    /// The cuts that it has been given, and has not finished with.
    load: Arc<AtomicUsize>,
}

/// Dropping it ends the sealers.
pub(super) struct Sealers(Vec<Sealer>);

impl Sealers {
    pub fn seal(&mut self, cut: Cut, spent: Spent) {
        let sealer = self.0.iter().min_by_key(|it| it.load.load(Relaxed)).expect("there are some");
        sealer.load.fetch_add(1, Relaxed);
        // It fails only if the sealer has panicked.
        let _ = sealer.cuts.send((cut, spent, Instant::now()));
    }
}

struct Helpers([Helper; 2]);

impl Hands for Helpers {
    fn both<A: Send, B>(
        &self,
        first: impl FnOnce() -> A + Send,
        second: impl FnOnce() -> B,
    ) -> (A, B) {
        self.0[usize::from(!self.0[0].is_free())].both(first, second)
    }
}

struct Chain {
    tip: Mutex<Tip>,
    moved: Condvar,
    sealed: Arc<Sealed>,
    cluster: Arc<dyn Cluster>,
}

impl Chain {
    /// Each sealer gets its cuts in order, so the one with the next block never waits here.
    fn extend(&self, body: Body) {
        let (mut tip, number) = (self.tip.lock(), body.number());
        self.moved.wait_while(&mut tip, |tip| tip.header.number + 1 < number);
        let (block, bytes) = tip.seal(body);
        #[cfg(feature = "planted-bugs")]
        forewarn_ledger::planted::note_sealed(&block);
        self.sealed.insert(block.clone());
        self.cluster.propose(&block, bytes);
        drop(tip);
        self.moved.notify_all();
    }
}

pub(super) fn start(
    sealed: &Arc<Sealed>,
    tip: Tip,
    cluster: &Arc<dyn Cluster>,
) -> std::io::Result<Sealers> {
    let (sealed, cluster) = (sealed.clone(), cluster.clone());
    let chain = Arc::new(Chain { tip: Mutex::new(tip), moved: Condvar::new(), sealed, cluster });
    let helper = |rank| Helper::start(format!("sealer-{rank}"), Niceness::Pipeline);
    let helpers = Arc::new(Helpers([helper(SEALERS)?, helper(SEALERS + 1)?]));
    let sealers = (0..SEALERS).map(|rank| {
        let (sender, cuts) = sync_channel::<(Cut, Spent, Instant)>(CUTS_QUEUED_MAX);
        let (chain, load) = (chain.clone(), Arc::<AtomicUsize>::default());
        let helpers = helpers.clone();
        let sealer = Sealer { cuts: sender, load: load.clone() };
        thread::Builder::new().name(format!("sealer-{rank}")).spawn(move || {
            Niceness::Pipeline.set();
            let sealing = Stage::new("sealing");
            for (cut, spent, cut_at) in cuts {
                let transactions = cut.transactions.len();
                // Only the first has help. If the others have work, there are no cores to spare.
                let is_helped = rank == 0 && transactions >= HELPED_TRANSACTIONS_MIN;
                let (maker, followers) = (chain.cluster.id(), chain.cluster.checkers());
                chain.extend(if is_helped {
                    cut.into_body(maker, &followers, &*helpers)
                } else {
                    cut.into_body(maker, &followers, &Alone)
                });
                sealing.add(cut_at.elapsed(), transactions);
                free(spent);
                load.fetch_sub(1, Relaxed);
            }
        })?;
        Ok(sealer)
    });
    sealers.collect::<Result<_, _>>().map(Sealers)
}

/// Freeing another thread's memory takes an atomic step, which waits for every miss before it. So
/// the next jobs are fetched meanwhile, a level at a time.
fn free(spent: Spent) {
    let mut jobs = spent.into_iter();
    while let Some(job) = jobs.next() {
        jobs.as_slice().get(2).inspect(|job| prefetch::<Job>(job));
        jobs.as_slice().first().inspect(|job| job.prefetch_parts());
        drop(job);
    }
}

#[derive(Default)]
struct Blocks {
    /// Each with when it was proposed.
    unapplied: BTreeMap<u64, (Arc<Block>, Instant)>,
    applied: u64,
    closed: bool,
}

/// Blocks that are sealed but not yet in the ledger.
pub(super) struct Sealed {
    blocks: Mutex<Blocks>,
    changed: Condvar,
    replicating: Stage,
}

impl Default for Sealed {
    fn default() -> Self {
        let (blocks, changed) = Default::default();
        Self { blocks, changed, replicating: Stage::new("replicating") }
    }
}

impl Sealed {
    fn insert(&self, block: Arc<Block>) {
        self.blocks.lock().unapplied.insert(block.number(), (block, Instant::now()));
        self.changed.notify_all();
    }

    /// Call it once for a block, when it has committed.
    pub fn get(&self, number: u64) -> Option<Arc<Block>> {
        let (block, proposed) = self.blocks.lock().unapplied.get(&number).cloned()?;
        self.replicating.add(proposed.elapsed(), block.transactions.len());
        Some(block)
    }

    /// Waits for the hash of a block that this term has cut. `None` if the ledger has the block by
    /// now, or the term is over.
    pub fn wait_for_hash(&self, number: u64) -> Option<B256> {
        let mut blocks = self.blocks.lock();
        self.changed.wait_while(&mut blocks, |blocks| {
            !blocks.closed && blocks.applied < number && !blocks.unapplied.contains_key(&number)
        });
        blocks.unapplied.get(&number).map(|(block, _)| block.hash)
    }

    pub fn forget_through(&self, number: u64) {
        let mut blocks = self.blocks.lock();
        blocks.applied = number;
        blocks.unapplied = blocks.unapplied.split_off(&(number + 1));
        self.changed.notify_all();
    }

    pub fn close(&self) {
        self.blocks.lock().closed = true;
        self.changed.notify_all();
    }
}
