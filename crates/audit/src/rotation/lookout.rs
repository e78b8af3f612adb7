//! Compares the old values of every block with this node's own, as far as that is cheap.
//!
//! A follower asks only its cache. The leader also asks its store for the few keys that have left
//! the cache since it ran on them, because only its state can tell a wrong program from a wrong store.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use forewarn_block::Block;
use forewarn_disk::Priority;
use forewarn_ledger::Ledger;
use forewarn_types::{Value, Write};
use parking_lot::Mutex;

use super::dispute::Event;
use super::examiner::Errand;
use super::message::Question;
use super::old_values::check_old;

/// The leader's, in each second. A cache that is too small to keep a key from its run to its commit
/// must not cost the leader the reads that witnesses spare it. The rest are left to the followers.
const READS_MAX: usize = 1000;
/// Of the blocks that those reads keep in memory while they are in flight.
const READING_BYTES_MAX: usize = 16 << 20;

pub(super) struct Lookout {
    errands: Sender<Errand>,
    /// What it finds has a queue of its own, since it is never found again.
    contradictions: Sender<Event>,
    reading_bytes: AtomicUsize,
    /// When this second began, and the reads that are left of it. Only the applier takes the lock.
    allowance: Mutex<(Instant, usize)>,
}

/// One of the leader's blocks, while some of its keys are read.
struct Reading {
    lookout: Arc<Lookout>,
    block: Arc<Block>,
}

impl Drop for Reading {
    fn drop(&mut self) {
        self.lookout.reading_bytes.fetch_sub(self.block.memory_bytes(), Relaxed);
    }
}

impl Lookout {
    pub fn new(errands: Sender<Errand>, contradictions: Sender<Event>) -> Arc<Self> {
        let allowance = Mutex::new((Instant::now(), READS_MAX));
        Arc::new(Self { errands, contradictions, reading_bytes: AtomicUsize::new(0), allowance })
    }

    /// `block` is the next to be applied, and is not applied during the call.
    pub fn check(self: &Arc<Self>, ledger: &Ledger, block: &Arc<Block>, is_leader: bool) {
        let may_read = is_leader && self.reading_bytes.load(Relaxed) <= READING_BYTES_MAX;
        let reading = may_read.then(|| {
            self.reading_bytes.fetch_add(block.memory_bytes(), Relaxed);
            Arc::new(Reading { lookout: self.clone(), block: block.clone() })
        });
        let (now, (since, reads_left)) = (Instant::now(), &mut *self.allowance.lock());
        if now >= *since + Duration::from_secs(1) {
            (*since, *reads_left) = (now, READS_MAX);
        }
        let uncached = |write: &Write| {
            let Some(reading) = reading.as_ref().filter(|_| *reads_left > 0).cloned() else {
                return;
            };
            *reads_left -= 1;
            let claim = write.clone();
            let done = move |held| {
                if let Ok(held) = held {
                    reading.lookout.compare(&reading.block, &claim, held, is_leader);
                }
            };
            // The store answers as of this call, however long the read takes.
            if let Some(held) = ledger.store().get(&write.key, Priority::Audit, done) {
                self.compare(block, write, held, is_leader);
            }
        };
        if let Some((write, held)) = ledger.state().contradiction(&block.writes, uncached) {
            self.compare(block, write, held, is_leader);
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
