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
//!
//! A program that disagrees with revm, in a node's own sample or in a confirmed difference, is
//! retired on every node (`recall`). The followers then check its calls between them (`sweeper`).

mod alarm;
mod dispute;
mod examiner;
mod file;
mod message;
mod recall;
mod retirements;
mod sweeper;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

pub use alarm::{Alarm, damaged_alarm_file};
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, bounded};
use forewarn_block::Block;
use forewarn_disk::Disk;
use forewarn_evm::Programs;
use forewarn_ledger::Ledger;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;
pub use message::Message;
pub use recall::inherit_retirements;
use tokio::sync::watch;

use self::alarm::{AlarmFile, Halt};
use self::dispute::{Dispute, Event, Output};
use self::examiner::{Examiner, Questions, Turns};
use self::recall::Recall;
use self::sweeper::Sweeper;
use crate::{Difference, Error, Result};

/// Every message is sent again until it has its effect, so one that finds the queue full is
/// dropped.
const EVENTS_MAX: usize = 256;
/// How long a question waits for its answer before another follower is asked, and how often a halt
/// and the retired programs are announced again.
const TICK: Duration = Duration::from_secs(1);
/// A peer's halt for a block further past this node's head waits until the chain is near it. Halts
/// only rise, so clearing one for a block that is never reached would end them for good.
const HALT_AHEAD_BLOCKS_MAX: u64 = 1 << 16;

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
    recall: Arc<Recall>,
    turns: Turns,
    events: Sender<Event>,
    alarm: watch::Receiver<Option<Alarm>>,
    threads: Vec<thread::JoinHandle<()>>,
    stop: Option<Sender<()>>,
}

impl Auditor {
    /// `share` is the part of all blocks, from 0 to 1, that the followers audit between them.
    /// Those of `programs` that were ever retired are retired again before this returns.
    pub fn start(
        id: NodeId,
        share: f64,
        data_dir: &Path,
        disk: Disk,
        ledger: Ledger,
        programs: Programs,
        cluster: Arc<dyn Cluster>,
    ) -> Result<Self> {
        let (file, record) = AlarmFile::open(data_dir, disk.clone(), ledger.clone())?;
        let alarm = file.subscribe();
        let (events, inbox) = bounded(EVENTS_MAX);
        let (stop, stopped) = bounded(0);
        let waker = events.clone();
        programs.watch(move || drop(waker.try_send(Event::Retired)));
        let recall = Arc::new(Recall::open(data_dir, disk, ledger.clone(), programs));
        let (examiner, turns, questions) =
            Examiner::new(ledger.clone(), recall.clone(), events.clone());
        let sweeper = Sweeper {
            id,
            ledger: ledger.clone(),
            recall: recall.clone(),
            cluster: cluster.clone(),
            alarm: alarm.clone(),
            events: events.clone(),
        };
        let (dispute, peers) = (Dispute::new(id, record), cluster.clone());
        let driver = Driver {
            id,
            dispute,
            file,
            recall: recall.clone(),
            cluster: peers,
            questions,
            ledger: ledger.clone(),
            distant: BTreeMap::new(),
        };
        let (examiner_stopped, sweeper_stopped) = (stopped.clone(), stopped.clone());
        let spawn = || -> io::Result<_> {
            let named = |name: &str| thread::Builder::new().name(name.into());
            Ok(vec![
                named("audit").spawn(move || examiner.run(&examiner_stopped))?,
                named("audit-sweep").spawn(move || sweeper.run(&sweeper_stopped))?,
                named("audit-dispute").spawn(move || driver.run(&inbox, &stopped))?,
            ])
        };
        let threads = spawn().map_err(Error::io(data_dir))?;
        let stop = Some(stop);
        Ok(Self { id, share, ledger, cluster, recall, turns, events, alarm, threads, stop })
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

    /// That a program is retired, and what revm has found of its calls. The node works on.
    pub fn program_alarm(&self) -> Option<String> {
        self.recall.alarm()
    }

    /// An operator has seen [`Self::program_alarm`], which then ends on every node once all blocks
    /// are checked. Returns it, if there was one. The programs stay retired.
    pub fn acknowledge_programs(&self) -> Option<String> {
        let alarm = self.program_alarm()?;
        self.recall.retirements.lock().acknowledge();
        self.recall.save();
        let _ = self.events.send(Event::Retired);
        Some(alarm)
    }

    /// What a backup must keep, for [`inherit_retirements`].
    pub fn retirements(&self) -> Vec<u8> {
        self.recall.export()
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

/// Does the I/O of the dispute and of the recall.
struct Driver {
    id: NodeId,
    dispute: Dispute,
    file: AlarmFile,
    recall: Arc<Recall>,
    cluster: Arc<dyn Cluster>,
    questions: Questions,
    ledger: Ledger,
    /// Each peer's last halt, while it is too far ahead.
    distant: BTreeMap<NodeId, Halt>,
}

impl Driver {
    fn run(mut self, inbox: &Receiver<Event>, stopped: &Receiver<()>) {
        let ticks = crossbeam_channel::tick(TICK);
        loop {
            let event = crossbeam_channel::select! {
                recv(inbox) -> event => match event {
                    Ok(event) => event,
                    Err(_) => break,
                },
                recv(ticks) -> _ => Event::Tick,
                recv(stopped) -> _ => break,
            };
            let members = self.cluster.members();
            self.spread_retirements(&event, &members);
            let (events, followers) = (self.defer_distant_halts(event), self.cluster.followers());
            let handle = |event| self.dispute.handle(event, &members, &followers);
            let outputs: Vec<_> = events.into_iter().flat_map(handle).collect();
            self.file.save(self.dispute.record());
            for output in outputs {
                match output {
                    Output::Send { to, message } => self.cluster.send(to, message.to_bytes()),
                    Output::Examine { asker, question } => {
                        let _ = self.questions.try_send((asker, question));
                    }
                }
            }
        }
        self.recall.collect();
        self.recall.save();
    }

    /// Returns `event` unless it is a distant halt, and the halts that are no longer distant.
    fn defer_distant_halts(&mut self, event: Event) -> Vec<Event> {
        let mut events = Vec::new();
        match event {
            Event::Message { from, message: Message::Halt(halt) } => {
                self.distant.insert(from, halt);
            }
            event => events.push(event),
        }
        let reach = self.ledger.head_number() + HALT_AHEAD_BLOCKS_MAX;
        let near = self.distant.extract_if(.., |_, Halt { accepted_through, confirmed }| {
            confirmed.as_ref().map_or(0, |found| found.block).max(*accepted_through) <= reach
        });
        events.extend(near.map(|(from, it)| Event::Message { from, message: Message::Halt(it) }));
        events
    }

    /// News is saved and told at once, and the sweep's progress at each tick.
    fn spread_retirements(&self, event: &Event, members: &[NodeId]) {
        let told = match event {
            Event::Message { message: Message::Retired(theirs), .. } => {
                let is_news = self.recall.merge(theirs);
                if !is_news {
                    return;
                }
                members
            }
            Event::Retired | Event::Tick => members,
            Event::Linked(peer) => std::slice::from_ref(peer),
            _ => return,
        };
        self.recall.collect();
        let retirements = self.recall.retirements.lock().clone();
        // Before the save, so that a slow disk does not keep a leader from hearing.
        if !retirements.programs().is_empty() {
            let message = Message::Retired(Box::new(retirements)).to_bytes();
            let others = told.iter().filter(|id| **id != self.id);
            others.for_each(|&to| self.cluster.send(to, message.clone()));
        }
        self.recall.save();
    }
}
