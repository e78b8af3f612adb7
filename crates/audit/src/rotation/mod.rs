//! The rotating audit: followers take turns executing a share of the committed blocks again.
//!
//! ```text
//! applier ---- a block whose turn is ours ---> examiner ---- a difference ----> dispute
//!              (starts reading our own         (low priority)                   (asks a second
//!               values of the keys it writes)      ^                             follower; keeps
//!                                                  +---- a peer's question ----- the alarm)
//! ```
//!
//! A difference that a second follower also finds is the leader's, and halts the cluster. One that
//! it does not find is this replica's own, which then holds itself damaged. Both alarms survive a
//! restart. The audit never holds up the applier: a turn that finds the queue full is skipped.

mod alarm;
mod dispute;
mod examiner;
mod message;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub use alarm::{Alarm, damaged_alarm_file};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, bounded};
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;
pub use message::Message;
use tokio::sync::watch;

use self::alarm::AlarmFile;
use self::dispute::{Dispute, Event, Output};
use self::examiner::{Examiner, Questions, Turns};
use crate::{Difference, Error, Result};

/// Every message is sent again until it has its effect, so one that finds the queue full is
/// dropped.
const EVENTS_MAX: usize = 256;
/// How long a question waits for its answer before another follower is asked, and how often a halt
/// is announced again.
const TICK: Duration = Duration::from_secs(1);

/// What the audit needs of the node's peers. No method may block.
pub trait Cluster: Send + Sync + 'static {
    fn members(&self) -> Vec<NodeId>;

    fn leader(&self) -> Option<NodeId>;

    /// The message may be lost.
    fn send(&self, to: NodeId, message: Bytes);

    /// In the same order on every node.
    fn followers(&self) -> Vec<NodeId> {
        let (mut followers, leader) = (self.members(), self.leader());
        followers.retain(|&id| Some(id) != leader);
        followers.sort_unstable();
        followers
    }
}

/// Its threads stop when it is dropped.
pub struct Auditor {
    id: NodeId,
    share: f64,
    ledger: Ledger,
    cluster: Arc<dyn Cluster>,
    turns: Turns,
    events: Sender<Event>,
    alarm: watch::Receiver<Option<Alarm>>,
    threads: Vec<thread::JoinHandle<()>>,
    stop: Option<Sender<()>>,
}

impl Auditor {
    /// `share` is the part of all blocks, from 0 to 1, that the followers audit between them.
    pub fn start(
        id: NodeId,
        share: f64,
        data_dir: &Path,
        disk: Disk,
        ledger: Ledger,
        cluster: Arc<dyn Cluster>,
    ) -> Result<Self> {
        let (file, record) = AlarmFile::open(data_dir, disk, ledger.clone())?;
        let alarm = file.subscribe();
        let (events, inbox) = bounded(EVENTS_MAX);
        let (stop, stopped) = bounded(0);
        let (examiner, turns, questions) = Examiner::new(ledger.clone(), events.clone());
        let dispute = Dispute::new(id, record);
        let (peers, examiner_stopped) = (cluster.clone(), stopped.clone());
        let spawn = || -> io::Result<_> {
            let named = |name: &str| thread::Builder::new().name(name.into());
            Ok(vec![
                named("audit").spawn(move || examiner.run(&examiner_stopped))?,
                named("audit-dispute")
                    .spawn(move || drive(dispute, &inbox, &stopped, file, &*peers, &questions))?,
            ])
        };
        let threads = spawn().map_err(Error::io(data_dir))?;
        Ok(Self { id, share, ledger, cluster, turns, events, alarm, threads, stop: Some(stop) })
    }

    /// Call on the applier's thread, just before it applies `block`: afterwards this replica has
    /// only the block's own word for the values that it replaced.
    pub fn before_apply(&self, block: &Arc<Block>) {
        // The hash draws the blocks, so that no rhythm in the traffic can fall between audits.
        let draw = u32::from_be_bytes(*block.hash.first_chunk().expect("a hash has 32 bytes"));
        let drawn = f64::from(draw) < self.share * 2f64.powi(32) || block.correction().is_some();
        if !drawn || self.alarm.borrow().is_some() {
            return;
        }
        let followers = self.cluster.followers();
        let turn = block.number().checked_rem(followers.len() as u64);
        if turn.is_some_and(|turn| followers[turn as usize] == self.id) {
            self.turns.take(&self.ledger, block);
        }
    }

    /// Takes a message that another node's auditor sent. Never blocks.
    pub fn receive(&self, from: NodeId, message: &Bytes) {
        match Message::from_bytes(message) {
            Ok(message) => drop(self.events.try_send(Event::Message { from, message })),
            Err(error) => tracing::warn!(from, "ignored an audit message: {error}"),
        }
    }

    /// Reports a new link to `peer`. Never blocks.
    pub fn linked(&self, peer: NodeId) {
        let _ = self.events.try_send(Event::Linked(peer));
    }

    /// While there is one, the node must take no transactions. While it is [`Alarm::Damaged`], it
    /// must not answer clients either.
    pub fn alarm(&self) -> Option<Alarm> {
        self.alarm.borrow().clone()
    }

    pub fn is_damaged(&self) -> bool {
        matches!(*self.alarm.borrow(), Some(Alarm::Damaged(_)))
    }

    /// The alarm, as it changes.
    pub fn alarms(&self) -> watch::Receiver<Option<Alarm>> {
        self.alarm.clone()
    }

    /// An operator accepts the chain as it is up to this node's head, which lifts a halt on every
    /// node. Returns the halt's cause, if there was one. Damage takes an emptied `data/` instead.
    pub fn clear_halt(&self) -> Option<Difference> {
        let Some(Alarm::Halted(cause)) = self.alarm() else { return None };
        let _ = self.events.send(Event::Clear { head: self.ledger.head_number() });
        Some(cause)
    }
}

impl Drop for Auditor {
    fn drop(&mut self) {
        self.stop = None;
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Does the dispute's I/O.
fn drive(
    mut dispute: Dispute,
    inbox: &Receiver<Event>,
    stopped: &Receiver<()>,
    mut file: AlarmFile,
    cluster: &dyn Cluster,
    questions: &Questions,
) {
    let ticks = crossbeam_channel::tick(TICK);
    loop {
        let event = crossbeam_channel::select! {
            recv(inbox) -> event => match event {
                Ok(event) => event,
                Err(_) => return,
            },
            recv(ticks) -> _ => Event::Tick,
            recv(stopped) -> _ => return,
        };
        let outputs = dispute.handle(event, &cluster.members(), &cluster.followers());
        file.save(dispute.record());
        for output in outputs {
            match output {
                Output::Send { to, message } => cluster.send(to, message.to_bytes()),
                Output::Examine { asker, question } => drop(questions.try_send((asker, question))),
            }
        }
    }
}
