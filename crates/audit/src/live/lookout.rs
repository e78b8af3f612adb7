//! Compares the old values of every block with this node's own, as far as that is cheap.
//!
//! A follower asks only its cache. The leader also asks its store for the few keys that have left
//! the cache since it ran on them, because only its state can tell a wrong program from a wrong store.
//! It keeps what it found, for a follower's [`Inquiry`](super::inquiry).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use forewarn_block::Block;
use forewarn_check::check_old;
use forewarn_disk::Priority;
use forewarn_ledger::Ledger;
use forewarn_types::{Value, Write};
use parking_lot::Mutex;

use super::dispute::Event;
use super::examiner::Errand;
use super::message::Question;

/// The leader's, in each second. A cache that is too small to keep a key from its run to its commit
/// must not cost the leader the reads that witnesses spare it. The rest are left to the followers.
const READS_MAX: usize = 1000;
/// Of the blocks that those reads keep in memory while they are in flight.
const READING_BYTES_MAX: usize = 16 << 20;
/// The leader's newest blocks, of which it knows how they compared: a minute's, under load.
const COMPARED_MAX: usize = 1 << 14;

pub(super) struct Lookout {
    errands: Sender<Errand>,
    /// What it finds has a queue of its own, since it is never found again.
    contradictions: Sender<Event>,
    reading_bytes: AtomicUsize,
    /// When this second began, and the reads that are left of it. Only the applier takes the lock.
    allowance: Mutex<(Instant, usize)>,
    /// Whether the leader's state held every old value of a block. `None` while some are read.
    compared: Mutex<BTreeMap<u64, Option<bool>>>,
}

/// One of the leader's blocks, while some of its keys are read.
struct Reading {
    lookout: Arc<Lookout>,
    block: Arc<Block>,
    /// Those that have differed, or that are yet to be compared.
    doubts: AtomicUsize,
}

impl Reading {
    fn compare(&self, write: &Write, held: Value) {
        self.doubts.fetch_sub(usize::from(held == write.old), Relaxed);
        self.lookout.compare(&self.block, write, held, true);
    }
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.lookout.reading_bytes.fetch_sub(self.block.memory_bytes(), Relaxed);
        if let Some(agreed) = self.lookout.compared.lock().get_mut(&self.block.number()) {
            *agreed = Some(*self.doubts.get_mut() == 0);
        }
    }
}

impl Lookout {
    pub fn new(errands: Sender<Errand>, contradictions: Sender<Event>) -> Arc<Self> {
        let allowance = Mutex::new((Instant::now(), READS_MAX));
        let (reading_bytes, compared) = Default::default();
        Arc::new(Self { errands, contradictions, reading_bytes, allowance, compared })
    }

    /// Whether this node, as the leader, found every old value of a block in its own state. `None` if
    /// it may yet.
    pub fn has_agreed(&self, ledger: &Ledger, block: u64) -> Option<bool> {
        // First, since a block is noted before it is applied.
        let is_applied = block <= ledger.head_number();
        self.compared.lock().get(&block).copied().unwrap_or(is_applied.then_some(false))
    }

    /// `block` is the next to be applied, and is not applied during the call.
    pub fn check(self: &Arc<Self>, ledger: &Ledger, block: &Arc<Block>, is_leader: bool) {
        let may_read = is_leader && self.reading_bytes.load(Relaxed) <= READING_BYTES_MAX;
        let reading = may_read.then(|| {
            self.reading_bytes.fetch_add(block.memory_bytes(), Relaxed);
            let mut compared = self.compared.lock();
            compared.insert(block.number(), None);
            if compared.len() > COMPARED_MAX {
                compared.pop_first();
            }
            Arc::new(Reading { lookout: self.clone(), block: block.clone(), doubts: 0.into() })
        });
        let doubt = || reading.iter().for_each(|it| _ = it.doubts.fetch_add(1, Relaxed));
        let (now, (since, reads_left)) = (Instant::now(), &mut *self.allowance.lock());
        if now >= *since + Duration::from_secs(1) {
            (*since, *reads_left) = (now, READS_MAX);
        }
        let uncached = |write: &Write| {
            doubt();
            let Some(reading) = reading.as_ref().filter(|_| *reads_left > 0) else { return };
            *reads_left -= 1;
            let (later, claim) = (reading.clone(), write.clone());
            let done = move |held| {
                if let Ok(held) = held {
                    later.compare(&claim, held);
                }
            };
            // The store answers as of this call, however long the read takes.
            if let Some(held) = ledger.store().get(&write.key, Priority::Audit, done) {
                reading.compare(write, held);
            }
        };
        if let Some((write, held)) = ledger.state().contradiction(&block.writes, uncached) {
            doubt();
            // Now, since the block is about to overwrite the evidence.
            if !ledger.finds_own_fault([write.key]) {
                self.compare(block, write, held, is_leader);
            }
        }
    }

    fn compare(&self, block: &Arc<Block>, write: &Write, held: Value, is_leader: bool) {
        let Err(difference) = check_old(block, write, &held) else { return };
        let (number, key) = (block.number(), write.key);
        if is_leader {
            let (block, difference) = (block.clone(), difference.clone());
            let _ = self.errands.try_send(Errand::Misread { block, key, held, difference });
        }
        let question =
            Question { block: number, hash: block.hash, head: number, doubted: Some(key) };
        let _ = self.contradictions.try_send(Event::Found { question, difference });
    }
}

#[test]
fn the_leader_asks_its_store_for_only_so_many_keys_in_a_second() {
    use forewarn_ledger::testing::{TestChain, Wallet};

    let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
    // Once it is applied, the store contradicts each old value that it is asked about.
    let block = chain.commit((1..=READS_MAX as u64 + 50).map(|slot| wallet.register(slot, 1)));
    let ((errands, misread), (contradictions, _)) =
        (crossbeam_channel::unbounded(), crossbeam_channel::bounded(1));
    Lookout::new(errands, contradictions).check(&chain.ledger, &block, true);
    assert_eq!(misread.iter().count(), READS_MAX);
}

#[test]
fn the_leader_agrees_with_no_block_of_which_it_left_a_key_out() {
    use forewarn_ledger::testing::{TestChain, Wallet};

    for (slots, is_whole) in [(10, true), (READS_MAX as u64 + 1, false)] {
        let (mut chain, mut wallet) = (TestChain::default(), Wallet::new(0));
        let block = chain.commit((1..=slots).map(|slot| wallet.register(slot, 1)));
        let before = TestChain::default();
        let ((errands, _), (contradictions, _)) =
            (crossbeam_channel::bounded(1), crossbeam_channel::bounded(1));
        let lookout = Lookout::new(errands, contradictions);
        assert_eq!(lookout.has_agreed(&before.ledger, 1), None);
        assert_eq!(lookout.has_agreed(&chain.ledger, 1), Some(false));
        lookout.check(&before.ledger, &block, true);
        while Arc::strong_count(&lookout) > 1 {
            std::thread::yield_now();
        }
        assert_eq!(lookout.has_agreed(&chain.ledger, 1), Some(is_whole));
    }
}
