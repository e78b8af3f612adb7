//! Has a slow transaction's checker run it *before* it joins a block.
//!
//! A block is checked only after all before it, so a check that took a second would hold up every later
//! payment. Instead the checker rehearses the transaction while the leader does, and the leader waits
//! for both. The check then only compares what that rehearsal read with the values at the transaction's
//! turn.
//!
//! The leader's [`Cue`] has its newest values, which the follower's state may lack. They are guesses. So after
//! its own rehearsal it sends a second, with what that read, and a checker that read otherwise rehearses again.
//!
//! A call that is quick on the leader's cache may cost its checker thousands of reads in turn. So the leader
//! names its keys, and the checker reads them together.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use forewarn_block::Block;
use forewarn_check::Groundwork;
use forewarn_disk::Priority;
use forewarn_evm::Rehearser;
use forewarn_ledger::Ledger;
use forewarn_pool::{Pool, Shape};
use forewarn_protocol::{Cue, Message};
use forewarn_state::{Reader, Use, Want};
use forewarn_types::{Key, Niceness, NodeId, Transaction, Value, Witnesses};
use forewarn_warm::is_code;
use parking_lot::Mutex;

/// Cues that one follower has in hand. The leader has at most four rehearsals at once.
const CUES_MAX: usize = 8;
/// Of rehearsals that wait for their block. The oldest give way.
const KEPT_MAX: usize = 64;
const KEPT_BYTES_MAX: usize = 48 << 20;
/// No job lasts longer.
const KEPT_FOR: Duration = Duration::from_secs(10);
/// Keys that wait to be read. Any more are left to the check.
const FORETOLD_MAX: usize = 1 << 18;
/// A batch of the largest codes is 6 MB.
const READER: Shape = Shape {
    name: "foretold",
    threads: 1,
    niceness: Niceness::Ordinary,
    batch_max: 256,
    wake_at: 1,
};
/// About half of a disk read.
const NAP: Duration = Duration::from_micros(250);

/// A follower's side.
pub(super) struct Understudy {
    cues: Pool<(NodeId, Cue)>,
    shape: Shape,
    in_hand: AtomicUsize,
    foretold: Pool<Key>,
    keys_in_hand: AtomicUsize,
    kept: Rehearsals,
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
        Arc::new(Self {
            cues: Pool::new(&shape),
            shape,
            in_hand: 0.into(),
            foretold: Pool::new(&READER),
            keys_in_hand: 0.into(),
            kept: Rehearsals::default(),
        })
    }

    /// `send` takes a message to a leader.
    pub fn start(
        self: &Arc<Self>,
        ledger: Ledger,
        send: impl Fn(NodeId, Message) + Clone + Send + 'static,
    ) -> io::Result<()> {
        let (own, state) = (self.clone(), ledger.state().clone());
        self.foretold.start(&READER, move || {
            let (own, mut reader) = (own.clone(), state.reader());
            move |keys: Vec<Key>| {
                read_together(&mut reader, &keys);
                own.keys_in_hand.fetch_sub(keys.len(), Relaxed);
                0
            }
        })?;
        let own = self.clone();
        self.cues.start(&self.shape, move || {
            let (own, ledger, send) = (own.clone(), ledger.clone(), send.clone());
            move |cues: Vec<(NodeId, Cue)>| {
                for (leader, cue @ Cue { id, .. }) in cues {
                    own.kept.follow(&ledger, cue);
                    own.in_hand.fetch_sub(1, Relaxed);
                    send(leader, Message::Rehearsed { id });
                }
                0
            }
        })
    }

    pub fn take(&self, leader: NodeId, cue: Cue) {
        if cue.raw.is_empty() {
            let has_room = |count| (count < FORETOLD_MAX).then_some(count + cue.values.len());
            if self.keys_in_hand.fetch_update(Relaxed, Relaxed, has_room).is_ok() {
                self.foretold.push(cue.values.into_iter().map(|(key, _)| key));
            }
            return;
        }
        let has_room = |count: usize| (count < CUES_MAX).then_some(count + 1);
        if self.in_hand.fetch_update(Relaxed, Relaxed, has_room).is_ok() {
            self.cues.push([(leader, cue)]);
        }
    }

    /// Puts its rehearsals into the groundwork for the transactions at these indexes.
    pub fn supply(&self, block: &Block, indexes: &[usize], groundwork: &mut [Option<Groundwork>]) {
        let mut kept = self.kept.0.lock();
        while kept.pop_front_if(|(since, _)| since.elapsed() > KEPT_FOR).is_some() {}
        for (index, groundwork) in indexes.iter().zip(groundwork) {
            let hash = block.transactions[*index].hash;
            if let Some(place) = kept.iter().position(|(_, it)| it.transaction.hash == hash) {
                *groundwork = kept.remove(place).map(|(_, rehearsed)| rehearsed);
            }
        }
    }
}

/// Those that wait for their block, oldest first.
#[derive(Default)]
struct Rehearsals(Mutex<VecDeque<(Instant, Groundwork)>>);

impl Rehearsals {
    fn follow(&self, ledger: &Ledger, cue: Cue) {
        if !self.has_rehearsed(&cue) {
            rehearse(ledger, cue).into_iter().for_each(|it| self.keep(it));
        }
    }

    fn has_rehearsed(&self, cue: &Cue) -> bool {
        let values = HashMap::from_iter(cue.values.iter().map(|(key, value)| (*key, value)));
        let kept = self.0.lock();
        let own = kept.iter().find(|(_, it)| it.transaction.raw == cue.raw);
        let own = own.filter(|(since, _)| since.elapsed() < KEPT_FOR / 2);
        let rehearsal = own.and_then(|(_, it)| it.rehearsal.as_ref());
        rehearsal.is_some_and(|it| it.agrees(cue.timestamp, |key| values.get(key).copied()))
    }

    fn keep(&self, groundwork: Groundwork) {
        let mut kept = self.0.lock();
        kept.retain(|(_, earlier)| earlier.transaction.hash != groundwork.transaction.hash);
        kept.push_back((Instant::now(), groundwork));
        let bytes = |(_, it): &(_, Groundwork)| it.rehearsal.as_ref().map_or(0, |it| it.bytes());
        while kept.len() > KEPT_MAX || kept.iter().map(bytes).sum::<usize>() > KEPT_BYTES_MAX {
            kept.pop_front();
        }
    }
}

/// Brings them into the cache.
fn read_together(reader: &mut Reader, keys: &[Key]) {
    let (priority, usage, witnesses) = (Priority::Needed, Use::Real, &Witnesses::default());
    let want = |(token, &key)| Want { key, token, priority, usage, witnesses, testify: None };
    reader.read(&Vec::from_iter((0..).zip(keys).map(want)), drop);
    while reader.in_flight() > 0 {
        std::thread::sleep(NAP);
        reader.poll(drop);
    }
}

fn rehearse(ledger: &Ledger, Cue { raw, timestamp, values, .. }: Cue) -> Option<Groundwork> {
    let transaction = Transaction::decode_submitted(raw, ledger.spec().chain_id).ok()?;
    let sender = transaction.recover_sender().ok()?;
    // The rehearsal would read each in turn.
    let accounts =
        values.iter().filter(|(_, it)| matches!(it, Value::Account(it) if it.has_code()));
    let codes = Vec::from_iter(accounts.map(|(_, it)| Key::Code(it.account().code_hash)));
    let mut reader = ledger.state().reader();
    codes.chunks(READER.batch_max).for_each(|codes| read_together(&mut reader, codes));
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

#[cfg(test)]
mod tests;
