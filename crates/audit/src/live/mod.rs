//! The audit of a running cluster.
//!
//! ```text
//! each block --> shares -- a difference --> dispute <-- a second opinion -- examiner
//!                (checks this node's        (asks a second follower;
//!                 share of it)               keeps the alarm)
//! ```
//!
//! A block is applied only once its shares have passed. One that two checkers find wrong before that is
//! withdrawn (`withdrawals`), and needs no dispute.
//!
//! In an applied block, a difference that a second follower also finds halts the cluster. One that
//! it does not find is this replica's own, which then holds itself damaged. Both alarms survive a
//! restart. Every node also compares each block's old values with those in its cache (`lookout`).
//!
//! A program that disagrees with revm, in a node's own sample or in a confirmed difference, is
//! retired on every node (`recall`).

mod alarm;
mod before;
mod culprits;
mod dispute;
mod examiner;
mod file;
mod findings;
mod inquiries;
mod lookout;
mod message;
mod ordered;
mod recall;
mod replicas;
mod retirements;
mod shares;
mod whole;
mod withdrawals;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{io, thread};

pub use alarm::Alarm;
use alloy_primitives::B256;
use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
pub use findings::{add_wrong_block, read_wrong_block, write_wrong_block};
use forewarn_block::Block;
use forewarn_check::Groundwork;
use forewarn_cluster::Command;
use forewarn_disk::Disk;
use forewarn_evm::Programs;
use forewarn_ledger::Ledger;
use forewarn_types::wire::Wire;
use forewarn_types::{Entry, NodeId, planted};
pub use message::Message;
use parking_lot::Mutex;
pub use retirements::inherit_retirements;
pub use shares::Arrival;
use tokio::sync::watch;

use self::alarm::{AlarmFile, Halt};
use self::dispute::{Dispute, Event, Output};
use self::examiner::{Errand, Examiner};
use self::message::Inquiry;
use self::recall::Recall;
use self::shares::{Desk, Lane, Note, Objector, Teller, Worker, last_sound};
use self::withdrawals::Withdrawals;
use crate::{Difference, Error, Result};

/// Every message is sent again until it has its effect, so one that finds the queue full is
/// dropped.
const EVENTS_MAX: usize = 256;
/// How long a question waits for its answer before another follower is asked, and how often a halt
/// is announced again.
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

    /// Appends that entry to the log, if this node still leads in `term`.
    fn pass(&self, term: u64, through: u64);

    /// Likewise. If the blocks `were_own`, the term ends.
    fn withdraw(&self, term: u64, kept: u64, were_own: bool);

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
    cluster: Arc<dyn Cluster>,
    ledger: Ledger,
    recall: Arc<Recall>,
    desk: Arc<Desk>,
    /// It ends with its thread.
    teller: std::sync::Weak<Mutex<Teller>>,
    notes: Sender<Note>,
    inquiries: Sender<(NodeId, Inquiry, Instant)>,
    withdrawals: Withdrawals,
    contradictions: Sender<Event>,
    events: Sender<Event>,
    alarm: watch::Receiver<Option<Alarm>>,
    halt: watch::Receiver<Halt>,
    is_informed: Arc<AtomicBool>,
    threads: Vec<thread::JoinHandle<()>>,
    stop: Option<Sender<()>>,
}

impl Auditor {
    /// Those of `programs` that were ever retired are retired again before this returns.
    pub fn start(
        id: NodeId,
        data_dir: &Path,
        disk: Disk,
        ledger: Ledger,
        programs: Programs,
        cluster: Arc<dyn Cluster>,
    ) -> Result<Self> {
        let (file, record) = AlarmFile::open(data_dir, disk.clone(), ledger.clone())?;
        let (alarm, halt) = (file.subscribe(), file.halt.subscribe());
        let (notes, noted) = unbounded();
        let desk = Arc::new(Desk::new(id, ledger.clone(), notes.clone()));
        let (contradictions, contradicted) = bounded(1);
        let (events, inbox) = bounded(EVENTS_MAX);
        let (stop, stopped) = bounded(0);
        let (inquiries, asked) = bounded(inquiries::OPEN_MAX);
        let objector = Objector::new(desk.clone(), alarm.clone(), events.clone());
        let recall = Arc::new(Recall::open(data_dir, disk, ledger.clone(), programs.clone()));
        let (examiner, errands) = Examiner::new(id, ledger.clone(), recall.clone(), events.clone());
        let withdrawals = Withdrawals::new(id, ledger.clone(), recall.clone(), events.clone());
        let culprits = withdrawals.culprits.clone();
        let teller = Teller::new(desk.clone(), cluster.clone(), events.clone(), culprits);
        let telling = Arc::new(Mutex::new(teller));
        let teller = Arc::downgrade(&telling);
        let (dispute, peers) = (Dispute::new(id, record), cluster.clone());
        let is_informed = Arc::<AtomicBool>::default();
        let driver = Driver {
            is_informed: is_informed.clone(),
            dispute,
            file,
            cluster: peers,
            errands,
            ledger: ledger.clone(),
            distant: BTreeMap::new(),
        };
        let spawn = || -> io::Result<_> {
            let named = |name: &str| thread::Builder::new().name(name.into());
            let mut threads = Vec::new();
            for lane in Lane::ALL {
                let (name, count) = lane.threads();
                for (desk, programs) in vec![(desk.clone(), programs.clone()); count] {
                    threads.push(named(name).spawn(move || Worker::run(desk, programs, lane))?);
                }
            }
            let teller_stopped = stopped.clone();
            let tell = move || Teller::run(&telling, &noted, &teller_stopped);
            threads.push(named("check-teller").spawn(tell)?);
            let errands_stopped = stopped.clone();
            let run_errands = move || examiner.run_errands(&errands_stopped);
            threads.push(named("audit-errand").spawn(run_errands)?);
            let ended = stopped.clone();
            threads.push(named("audit-objector").spawn(move || objector.run(&ended))?);
            let (own, peers, ended) = (ledger.clone(), cluster.clone(), stopped.clone());
            let answer = move || inquiries::answer(&own, &*peers, &asked, &ended);
            threads.push(named("audit-values").spawn(answer)?);
            let drive = move || driver.run(&inbox, &contradicted, &stopped);
            threads.push(named("audit-dispute").spawn(drive)?);
            Ok(threads)
        };
        let threads = spawn().inspect_err(|_| desk.close()).map_err(Error::io(data_dir))?;
        let stop = Some(stop);
        Ok(Self {
            ledger,
            recall,
            id,
            cluster,
            desk,
            teller,
            notes,
            inquiries,
            withdrawals,
            contradictions,
            events,
            alarm,
            halt,
            is_informed,
            threads,
            stop,
        })
    }

    /// Takes a block as soon as it is in the log, and begins to check this node's share. Every block must
    /// also come once it has passed, in order, and before it is applied. `groundwork` gives what the
    /// gateway has of the transactions at some indexes. Never waits for the disk.
    pub fn take(
        &self,
        block: &Arc<Block>,
        arrival: Arrival,
        groundwork: impl FnOnce(&[usize]) -> Vec<Option<Groundwork>>,
    ) {
        self.desk.take(block, arrival, groundwork);
    }

    /// This node checks its share of the blocks that come from now on. Others have seen to the rest.
    pub fn caught_up(&self) {
        self.desk.caught_up();
        let _ = self.notes.send(Note::CaughtUp);
    }

    /// This node leads, and has the blocks that are `held` after the ledger's head passed or withdrawn. They
    /// `are_doubtful` if entries that passed them may have been given up.
    pub fn take_office(&self, term: u64, held: Vec<Option<Arc<Block>>>, are_doubtful: bool) {
        self.desk.caught_up();
        let head = self.ledger.head_number();
        let _ = self.notes.send(Note::Elected { term, head, held, are_doubtful });
    }

    /// This node has appended its next block.
    pub fn proposed(&self, term: u64, block: &Arc<Block>) {
        self.withdrawals.made_in.store(term, Ordering::Relaxed);
        let _ = self.notes.send(Note::Proposed { term, block: block.clone() });
    }

    /// A held block does not decode.
    pub fn note_malformed(&self, number: u64) {
        tracing::error!("block {number} does not decode");
        self.desk.note_malformed(number);
    }

    pub fn follow(&self) {
        let _ = self.notes.send(Note::Following);
    }

    /// The blocks that have yet to pass never will.
    pub fn forget_held(&self) {
        self.desk.withdraw();
    }

    /// Call on the applier's thread, once it has applied the withdrawal of these entries. If they were
    /// this node's, it examines itself meanwhile.
    pub fn after_withdrawal(&self, void: &[Entry], is_news: bool) {
        self.desk.withdraw();
        self.withdrawals.take(void, is_news)
    }

    /// The transactions that a new leader must drop, each with for how long.
    pub fn barred(&self) -> Vec<(B256, Duration)> {
        self.withdrawals.culprits.lock().barred(Instant::now())
    }

    /// The last block that may go to an archive. Every applied one has passed, but a halt may name it.
    pub fn checked(&self) -> u64 {
        if self.is_informed() { last_sound(&self.ledger, self.alarm.borrow().as_ref()) } else { 0 }
    }

    /// Whether no check of a share is under way.
    pub fn is_idle(&self) -> bool {
        self.desk.is_idle()
    }

    /// On a leader, the followers to whom a new block should give its roots, and the leader's own
    /// transactions.
    pub fn checkers(&self) -> Vec<NodeId> {
        let fit = self.desk.fit.read().clone();
        if fit.is_empty() { self.cluster.followers() } else { fit }
    }

    /// Call on the applier's thread, just before it applies `block`: afterwards this replica has
    /// only the block's own word for the values that it replaced.
    pub fn before_apply(&self, block: &Arc<Block>) {
        if self.alarm.borrow().is_none() && !planted("no-checks") {
            lookout::check(&self.ledger, block, &self.contradictions);
        }
    }

    /// Takes a message that another node's auditor sent. It may take the lock of consensus, but never waits for a disk.
    pub fn receive(&self, from: NodeId, message: &Bytes) {
        match Message::from_bytes(message) {
            Ok(message @ (Message::Votes { .. } | Message::StandIn(_))) => {
                if let Some(teller) = self.teller.upgrade() {
                    Teller::tell(&teller, &self.notes, from, message);
                }
            }
            Ok(Message::Inquiry(it)) => drop(self.inquiries.try_send((from, it, Instant::now()))),
            // This node asks nobody.
            Ok(Message::Value { .. }) => {}
            Ok(Message::Mistaken) if self.cluster.members().contains(&from) => {
                tracing::warn!(from, "a peer has found that this node gave it a wrong value");
                self.ledger.state().doubt_store();
            }
            Ok(Message::Blame(blame)) => self.withdrawals.culprits.lock().blame(blame),
            Ok(message) => drop(self.events.try_send(Event::Message { from, message })),
            Err(_) if Message::is_obsolete(message) => {}
            Err(error) => tracing::warn!(from, "ignored an audit message: {error}"),
        }
    }

    /// Reports a new link to `peer`. Never blocks.
    pub fn linked(&self, peer: NodeId) {
        let _ = self.events.try_send(Event::Linked(peer));
        let _ = self.notes.send(Note::LinkReset(peer));
    }

    /// While there is one, the node must take no transactions. While it is [`Alarm::Damaged`], it
    /// must not answer clients either.
    pub fn alarm(&self) -> Option<Alarm> {
        self.alarm.borrow().clone()
    }

    /// Until then the node must answer no client, as it may have been away when a halt began.
    pub fn is_informed(&self) -> bool {
        self.is_informed.load(Ordering::Acquire)
    }

    pub fn is_damaged(&self) -> bool {
        matches!(*self.alarm.borrow(), Some(Alarm::Damaged(_)))
    }

    /// In a halt, the first block that is known to be wrong. No client may be shown it, or a later one.
    pub fn wrong_block(&self) -> Option<u64> {
        match &*self.alarm.borrow() {
            Some(Alarm::Halted(difference)) => Some(difference.block),
            _ => None,
        }
    }

    /// The alarm, as it changes.
    pub fn alarms(&self) -> watch::Receiver<Option<Alarm>> {
        self.alarm.clone()
    }

    /// Halts commits on every node, for a wrong state root that the audit has missed.
    pub fn halt_for_root(&self) {
        let what = "its state root is wrong, by its own fault or that of an earlier block".into();
        let _ = self
            .events
            .send(Event::Confirmed(Difference { block: self.ledger.head_number(), what }));
    }

    /// Halts commits on every node for a block that was found wrong unheard, unless that halt has been cleared.
    pub fn halt_for(&self, block: u64) {
        let _ = self.events.send(Event::Confirmed(Difference { block, what: String::new() }));
    }

    /// An operator accepts the chain as it is up to this node's head, which lifts a halt on every
    /// node. Returns the halt's cause, if there was one. Damage takes an emptied `data/` instead.
    pub fn clear_halt(&self) -> Option<String> {
        let cause = match self.alarm()? {
            Alarm::Halted(cause) => cause.to_string(),
            Alarm::Damaged(_) => return None,
        };
        let _ = self.events.send(Event::Clear { head: self.ledger.head_number() });
        Some(cause)
    }

    /// All that the audit adds to the node's alarms.
    pub fn conditions(&self) -> impl Iterator<Item = forewarn_types::alarm::Alarm> + use<> {
        let stalled = Some(self.desk.stalled_at.load(Ordering::Relaxed)).filter(|it| *it > 0);
        let stalled = stalled.map(|block| {
            forewarn_types::alarm!(ChecksStalled, "payments wait for the check of block {}", block)
        });
        alarm::conditions(self.alarm(), self.program_alarm())
            .chain(self.withdrawals.alarms())
            .chain(stalled)
    }

    /// That a program is retired. The node works on.
    pub fn program_alarm(&self) -> Option<String> {
        self.recall.alarm()
    }

    /// Call on the applier's thread, after each order. So a node has disabled every
    /// path that the log names before it leads.
    pub fn after_order(&self) {
        self.recall.update([]);
    }

    /// What the cluster has yet to hear of the paths that this node has found wrong.
    pub fn report(&self) -> Option<Command> {
        self.recall.report(self.cluster.leader() == Some(self.id))
    }

    /// What a backup must keep, for [`inherit_retirements`]. `None` while this node does not know.
    pub fn retirements(&self) -> Option<Vec<u8>> {
        self.recall.export()
    }
}

impl Drop for Auditor {
    fn drop(&mut self) {
        self.stop = None;
        self.desk.close();
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Does the I/O of the dispute.
struct Driver {
    dispute: Dispute,
    is_informed: Arc<AtomicBool>,
    file: AlarmFile,
    cluster: Arc<dyn Cluster>,
    errands: Sender<Errand>,
    ledger: Ledger,
    /// Each peer's last halt, while it is too far ahead.
    distant: BTreeMap<NodeId, Halt>,
}

impl Driver {
    fn run(
        mut self,
        inbox: &Receiver<Event>,
        contradicted: &Receiver<Event>,
        stopped: &Receiver<()>,
    ) {
        let ticks = crossbeam_channel::tick(TICK);
        loop {
            let event = crossbeam_channel::select! {
                recv(inbox) -> event => match event {
                    Ok(event) => event,
                    Err(_) => break,
                },
                recv(contradicted) -> event => match event {
                    Ok(event) => event,
                    Err(_) => break,
                },
                recv(ticks) -> _ => Event::Tick,
                recv(stopped) -> _ => break,
            };
            let members = self.cluster.members();
            // It has found the cause itself, and the repair needs no operator.
            if let Event::Message { message: Message::Sound { .. }, .. } = event
                && self.ledger.is_unsound()
            {
                continue;
            }
            let (events, followers) = (self.defer_distant_halts(event), self.cluster.followers());
            let handle = |event| self.dispute.handle(event, &members, &followers);
            let outputs: Vec<_> = events.into_iter().flat_map(handle).collect();
            self.file.save(self.dispute.record());
            let is_informed = self.dispute.is_informed(&members, self.cluster.leader());
            self.is_informed.fetch_or(is_informed, Ordering::Release);
            for output in outputs {
                match output {
                    Output::Send { to, message } => self.cluster.send(to, message.to_bytes()),
                    Output::Examine { asker, question } => {
                        let _ = self.errands.try_send((asker, question));
                    }
                }
            }
        }
    }

    /// Returns `event` unless it is a distant halt, and the halts that are no longer distant.
    fn defer_distant_halts(&mut self, event: Event) -> Vec<Event> {
        let (mut events, reach) = (Vec::new(), self.ledger.head_number() + HALT_AHEAD_BLOCKS_MAX);
        match event {
            Event::Message { from, message: Message::Halt(halt) } => {
                self.distant.insert(from, halt);
            }
            event => events.push(event),
        }
        let near = self.distant.extract_if(.., |_, halt| halt.reach() <= reach);
        events.extend(near.map(|(from, it)| Event::Message { from, message: Message::Halt(it) }));
        events
    }
}
