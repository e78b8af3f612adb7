//! Turns cuts into blocks, off the executor's thread.
//!
//! The sealers take cuts in turn. Each works out its block's roots and commitment alone, then waits
//! for the chain's tip, which goes round the ring and so keeps the proposals in order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::thread;

use alloy_primitives::B256;
use crossbeam_channel::{Sender, bounded};
use forewarn_block::{Block, Body, Tip};
use forewarn_types::Niceness;
use parking_lot::{Condvar, Mutex};

use super::leader::Cluster;
use crate::leader::{Cut, Job};

/// Sealing a payment can cost three times what executing it does.
const SEALERS: usize = 4;
/// Cuts that wait for each sealer before the executor does.
const CUTS_QUEUED_MAX: usize = 2;

/// The jobs of a cut, which are freed here so that it need not cost the executor's time.
type Spent = Vec<Box<Job>>;

/// The executor's end of the ring. Dropping it ends the sealers.
pub(super) struct Sealers {
    cuts: Vec<Sender<(Cut, Spent)>>,
    turn: usize,
}

impl Sealers {
    pub fn seal(&mut self, cut: Cut, spent: Spent) {
        // It fails only when the term is over.
        let _ = self.cuts[self.turn].send((cut, spent));
        self.turn = (self.turn + 1) % SEALERS;
    }
}

pub(super) fn start(
    sealed: &Arc<Sealed>,
    tip: Tip,
    cluster: &Arc<dyn Cluster>,
) -> std::io::Result<Sealers> {
    let (mut passes, tips): (Vec<_>, Vec<_>) = (0..SEALERS).map(|_| bounded::<Box<Tip>>(1)).unzip();
    passes[0].send(Box::new(tip)).expect("the first sealer's channel is open and empty");
    passes.rotate_left(1);
    let mut senders = Vec::new();
    for (rank, (pass, tips)) in passes.into_iter().zip(tips).enumerate() {
        let (sender, cuts) = bounded::<(Cut, Spent)>(CUTS_QUEUED_MAX);
        senders.push(sender);
        let (sealed, cluster) = (sealed.clone(), cluster.clone());
        thread::Builder::new().name(format!("sealer-{rank}")).spawn(move || {
            Niceness::Pipeline.set();
            for (cut, spent) in cuts {
                let body = Body::new(cut.env, cut.timestamp_ms, cut.transactions, cut.writes);
                let Ok(mut tip) = tips.recv() else { return };
                let (block, bytes) = tip.seal(body);
                let number = block.number();
                #[cfg(feature = "planted-bugs")]
                forewarn_ledger::planted::note_sealed(&block);
                sealed.insert(block);
                cluster.propose(number, bytes);
                if pass.send(tip).is_err() {
                    return;
                }
                drop(spent);
            }
        })?;
    }
    Ok(Sealers { cuts: senders, turn: 0 })
}

#[derive(Default)]
struct Blocks {
    unapplied: BTreeMap<u64, Arc<Block>>,
    applied: u64,
    closed: bool,
}

/// Blocks that are sealed but not yet in the ledger.
#[derive(Default)]
pub(super) struct Sealed {
    blocks: Mutex<Blocks>,
    changed: Condvar,
}

impl Sealed {
    fn insert(&self, block: Arc<Block>) {
        self.blocks.lock().unapplied.insert(block.number(), block);
        self.changed.notify_all();
    }

    pub fn get(&self, number: u64) -> Option<Arc<Block>> {
        self.blocks.lock().unapplied.get(&number).cloned()
    }

    /// Waits for the hash of a block that this term has cut. `None` if the ledger has the block by
    /// now, or the term is over.
    pub fn wait_for_hash(&self, number: u64) -> Option<B256> {
        let mut blocks = self.blocks.lock();
        self.changed.wait_while(&mut blocks, |blocks| {
            !blocks.closed && blocks.applied < number && !blocks.unapplied.contains_key(&number)
        });
        blocks.unapplied.get(&number).map(|block| block.hash)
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
