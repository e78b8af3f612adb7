//! Has a slow transaction's checker run it *before* it joins a block.
//!
//! A block is checked only after all before it, so a check that took a second would hold up every later
//! payment. Instead the checker rehearses the transaction while the leader does, and the leader waits
//! for both. The check then only compares what that rehearsal read with the values at the transaction's
//! turn.
//!
//! The leader's [`Cue`] has its newest values, which the follower's state may lack. They are guesses: if
//! one is wrong, the comparison fails, and the check executes the transaction after all.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::{Sender, bounded};
use foldhash::HashMap;
use forewarn_block::Block;
use forewarn_check::Groundwork;
use forewarn_disk::Priority;
use forewarn_evm::Rehearser;
use forewarn_ledger::Ledger;
use forewarn_types::{Key, Niceness, NodeId, Transaction};
use parking_lot::Mutex;

use super::leader::Cluster;
use super::pool::{Pool, Shape};
use crate::leader::Job;
use crate::protocol::{Cue, Message};
use crate::warm::is_code;

/// After its own rehearsal the leader waits for so many times as long, and this much more. A checker
/// that is slower still is probably gone.
const WAIT_FACTOR: u32 = 2;
const WAIT_MIN: Duration = Duration::from_millis(250);
/// Cues that one follower has in hand. The leader has at most four rehearsals at once.
const CUES_MAX: usize = 8;
/// Of rehearsals that wait for their block. The oldest give way.
const KEPT_MAX: usize = 64;
const KEPT_BYTES_MAX: usize = 48 << 20;
/// No job lasts longer.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// The leader's side.
#[derive(Default)]
pub(super) struct Cues(Mutex<BTreeMap<u64, Sender<()>>>);

impl Cues {
    /// Runs `rehearse`, which says whether it gave a result, beside the job's checker.
    pub fn beside_checker(
        &self,
        cluster: &dyn Cluster,
        (job, timestamp): (&mut Job, u64),
        rehearse: impl FnOnce(&mut Job) -> bool,
    ) {
        let (id, (sender, done), begun) = (rand::random(), bounded(1), Instant::now());
        if let Some((checker, cue)) = job.cue(id, timestamp, &cluster.checkers()) {
            self.0.lock().insert(id, sender);
            cluster.send(checker, Message::Cue(cue));
        } else {
            drop(sender);
        }
        if rehearse(job) {
            let _ = done.recv_timeout(WAIT_FACTOR * begun.elapsed() + WAIT_MIN);
        }
        self.rehearsed(id);
    }

    pub fn rehearsed(&self, id: u64) {
        self.0.lock().remove(&id);
    }
}

/// A follower's side.
pub(super) struct Understudy {
    cues: Pool<(NodeId, Cue)>,
    shape: Shape,
    in_hand: AtomicUsize,
    /// Oldest first.
    kept: Mutex<VecDeque<(Instant, Groundwork)>>,
}

impl Understudy {
    pub fn new(threads: usize) -> Arc<Self> {
        let shape = Shape {
            name: "understudy",
            threads,
            niceness: Niceness::Spare,
            batch_max: 1,
            wake_at: 1,
        };
        Arc::new(Self { cues: Pool::new(&shape), shape, in_hand: 0.into(), kept: Mutex::default() })
    }

    /// `send` takes a message to a leader.
    pub fn start(
        self: &Arc<Self>,
        ledger: Ledger,
        send: impl Fn(NodeId, Message) + Clone + Send + 'static,
    ) -> io::Result<()> {
        let own = self.clone();
        self.cues.start(&self.shape, move || {
            let (own, ledger, send) = (own.clone(), ledger.clone(), send.clone());
            move |cues: Vec<(NodeId, Cue)>| {
                for (leader, cue @ Cue { id, .. }) in cues {
                    rehearse(&ledger, cue).into_iter().for_each(|groundwork| own.keep(groundwork));
                    own.in_hand.fetch_sub(1, Relaxed);
                    send(leader, Message::Rehearsed { id });
                }
                0
            }
        })
    }

    pub fn take(&self, leader: NodeId, cue: Cue) {
        let has_room = |count: usize| (count < CUES_MAX).then_some(count + 1);
        if self.in_hand.fetch_update(Relaxed, Relaxed, has_room).is_ok() {
            self.cues.push([(leader, cue)]);
        }
    }

    fn keep(&self, groundwork: Groundwork) {
        let mut kept = self.kept.lock();
        kept.retain(|(_, earlier)| earlier.transaction.hash != groundwork.transaction.hash);
        kept.push_back((Instant::now(), groundwork));
        let bytes = |(_, it): &(_, Groundwork)| it.rehearsal.as_ref().map_or(0, |it| it.bytes());
        while kept.len() > KEPT_MAX || kept.iter().map(bytes).sum::<usize>() > KEPT_BYTES_MAX {
            kept.pop_front();
        }
    }

    /// Puts its rehearsals into the groundwork for the transactions at these indexes.
    pub fn supply(&self, block: &Block, indexes: &[usize], groundwork: &mut [Option<Groundwork>]) {
        let mut kept = self.kept.lock();
        while kept.pop_front_if(|(since, _)| since.elapsed() > KEPT_FOR).is_some() {}
        for (index, groundwork) in indexes.iter().zip(groundwork) {
            let hash = block.transactions[*index].hash;
            if let Some(place) = kept.iter().position(|(_, it)| it.transaction.hash == hash) {
                *groundwork = kept.remove(place).map(|(_, rehearsed)| rehearsed);
            }
        }
    }
}

fn rehearse(ledger: &Ledger, Cue { raw, timestamp, values, .. }: Cue) -> Option<Groundwork> {
    let transaction = Transaction::decode_submitted(raw, ledger.spec().chain_id).ok()?;
    let sender = transaction.recover_sender().ok()?;
    // A rehearsal does not record the code that it read, so no guess at that would ever be compared.
    let guesses = HashMap::from_iter(values.into_iter().filter(|(key, _)| !is_code(key)));
    let load = |key: &Key| ledger.state().load_blocking(*key, Priority::Guess).ok();
    let mut read = |key: &Key| guesses.get(key).cloned().or_else(|| load(key));
    let rehearsal = Rehearser::new(ledger.spec()).under(ledger.head().rules).rehearse(
        &mut read,
        timestamp,
        &transaction,
        sender,
    )?;
    let (transaction, rehearsal) = (transaction.into(), Some(rehearsal.into()));
    Some(Groundwork { transaction, sender, reads: None, rehearsal, is_costly: true })
}
