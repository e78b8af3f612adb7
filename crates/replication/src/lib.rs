//! Replication: the threads that run the consensus core over a real log and real links.
//!
//! ```text
//! links ----+                 +--> links
//! proposer -+--> core, under -+--> writer thread --> log
//! timer ----+    one lock     +--> loader thread <-- log     (for followers that lag)
//!                             +--> Events <-- the node's applier and herald
//! ```
//!
//! The rules are all in `forewarn-consensus`. This crate carries them out, and gets the leader's
//! blocks to the followers through a [`relay`].

#![forbid(unsafe_code)]

pub mod apply;
mod driver;
mod early;
mod events;
mod learner;
mod ordered;
mod relay;
mod tail;
mod writer;

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use driver::Driver;
pub use early::{EarlyVoting, StartingNode};
pub use events::Events;
#[cfg(feature = "planted-bugs")]
pub use forewarn_consensus::Bug;
pub use forewarn_consensus::{
    Alarm, ChangeError, Config, DiskReport, Doubt, FollowerStatus, Force, Order, Past, Role, Shown,
    Status, Voter, Wait,
};
use forewarn_consensus::{Boot, Core};
use forewarn_disk::Priority;
use forewarn_log::{LogReader, LogWriter};
use forewarn_peers::{Channel, Peers};
use forewarn_types::{Entry, LogId, Member, Niceness, NodeId, Position, Register};
use parking_lot::Mutex;
#[cfg(feature = "fuzzing")]
pub use relay::Frame;

/// How long a leader that has handed over waits to hear its successor.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub config: Config,
    /// The log is a peer's copy, and this node has not caught up since it was made.
    pub copied: bool,
}

/// One node's part in replication. It runs until [`Self::stop`].
#[derive(Clone)]
pub struct Replication {
    driver: Arc<Driver>,
    threads: Arc<Mutex<Vec<JoinHandle<()>>>>,
}

impl Replication {
    /// Opens the channels `Control` and `Entries`, and keeps `peers`' members up to date. Events
    /// start after `applied`.
    pub fn start(
        writer: LogWriter,
        reader: &LogReader,
        peers: Peers,
        applied: Position,
        voter: Voter,
        options: Options,
    ) -> io::Result<(Self, Events)> {
        let boot = Boot {
            nonce: rand::random(),
            term: writer.term(),
            log: reader.shape(),
            applied: applied.index,
            commit_mark: reader.commit_mark(),
            copied: options.copied,
        };
        let mut config = options.config;
        config.patience_ms += forewarn_peers::REDIAL_DELAY_MAX.as_millis() as u64;
        let core = Core::new(config, voter, boot, 0);
        let log = reader.with_priority(Priority::Needed);
        let driver = Arc::new(Driver::new(core, peers, log, applied.index));
        driver.pass_on_register(&mut driver.state.lock());
        for channel in [Channel::Control, Channel::Entries] {
            let handler = driver.clone();
            driver.peers.on(channel, move |from, event| handler.on_incoming(channel, from, event));
        }
        let threads = vec![
            spawn("raft-timer", &driver, Driver::run_timer)?,
            spawn("log-loader", &driver, Driver::run_loader)?,
            spawn("log-writer", &driver, move |driver| driver.run_writer(writer))?,
        ];
        let events = Events(driver.clone());
        Ok((Self { driver, threads: Arc::new(Mutex::new(threads)) }, events))
    }

    /// Appends block `number` if this node still leads in `term`, without blocking. After one
    /// refusal the term takes no more. The caller bounds what it has proposed and not yet applied.
    pub fn propose(&self, term: u64, number: u64, bytes: Bytes) -> bool {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            !state.stopped && state.core.propose(now_ms, term, number, bytes)
        })
    }

    /// See [`Core::pass`].
    pub fn pass(&self, term: u64, through: u64) {
        let pass = |state: &mut driver::State, now_ms| state.core.pass(now_ms, term, through);
        self.driver.step(&mut self.driver.state.lock(), pass);
    }

    /// See [`Core::withdraw`].
    pub fn withdraw(&self, term: u64, kept: u64, were_own: bool) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            state.core.withdraw(now_ms, term, kept, were_own)
        });
    }

    /// Appends a command if this node still leads in `term`. `done` is given its index once it is
    /// applied, or is dropped, as in [`Self::confirm`].
    pub fn propose_command(
        &self,
        term: u64,
        command: Bytes,
        done: impl FnOnce(u64) + Send + 'static,
    ) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            if let Some(index) = state.core.propose_command(now_ms, term, command) {
                state.mailbox.confirm(index, Box::new(move || done(index)));
            }
        });
    }

    /// Proves that this node was still the leader of `term` at this call. `done` runs inside
    /// [`Events::next`], once an entry appended now has committed in that term and all before it
    /// are applied. Otherwise it is dropped, and its drop must not call back in here.
    pub fn confirm(&self, term: u64, done: Box<dyn FnOnce() + Send>) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            if let Some(index) = state.core.confirm(now_ms, term) {
                state.mailbox.confirm(index, done);
            }
        });
    }

    /// Runs `done` inside [`Events::next`], once all that any node could show at this call is
    /// applied here, if this node leads in `term`. Otherwise it is dropped, as in
    /// [`Self::confirm`]. It adds nothing to the log, so an idle chain can be polled.
    pub fn when_current(&self, term: u64, done: Box<dyn FnOnce() + Send>) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            if state.mailbox.takes_questions() && state.core.question(now_ms, term) {
                state.mailbox.question(done);
            }
        });
    }

    /// The same on a follower, which asks the other followers, and so spares the leader. While too few
    /// of them answer, `done` waits.
    pub fn when_polled(&self, done: Box<dyn FnOnce() + Send>) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            if state.mailbox.takes_questions() && state.core.poll(now_ms) {
                state.mailbox.question(done);
            }
        });
    }

    /// The core's view, which the applier may not have reached yet.
    pub fn status(&self) -> Status {
        self.driver.state.lock().core.status()
    }

    /// See [`apply::Mailbox::lag`].
    pub fn lag(&self, head: u64, commit: u64) -> u64 {
        self.driver.state.lock().mailbox.lag(head, commit)
    }

    /// See [`Core::register`]. The links heed it by the time this returns.
    pub fn register(&self) -> Option<Register> {
        let mut state = self.driver.state.lock();
        self.driver.pass_on_register(&mut state);
        state.core.register()
    }

    /// Whether the disk is full, failing or hung, so that nothing more can be stored here.
    /// It takes no lock.
    pub fn is_stalled(&self) -> bool {
        self.driver.stalled_at_ms.load(Relaxed) <= self.driver.now_ms()
    }

    /// Describes why the log's last write failed, if it did.
    pub fn write_failure<T>(&self, describe: fn(&forewarn_log::Error) -> T) -> Option<T> {
        self.driver.write_failure.lock().as_ref().map(describe)
    }

    /// How long the log's unfinished write has taken so far, if there is one. It takes no lock.
    pub fn writing_for(&self) -> Duration {
        let began_ms = self.driver.stalled_at_ms.load(Relaxed).saturating_sub(writer::HUNG_MS);
        Duration::from_millis(self.driver.now_ms().saturating_sub(began_ms))
    }

    /// A node whose wall clock no majority agrees with hands over, and is the last choice to lead.
    pub fn set_clock_agreed(&self, agreed: bool) {
        self.set_defect(&self.driver.has_wrong_clock, !agreed);
    }

    /// So does one with an alarm that makes it unfit. It still stores entries, and votes.
    pub fn set_fit(&self, is_fit: bool) {
        self.set_defect(&self.driver.is_unfit, !is_fit);
    }

    fn set_defect(&self, defect: &AtomicBool, has_it: bool) {
        let (mut state, Driver { has_wrong_clock, is_unfit, .. }) =
            (self.driver.state.lock(), &*self.driver);
        defect.store(has_it, Relaxed);
        let defects = [has_wrong_clock, is_unfit];
        state.core.set_fit_to_lead(!defects.iter().any(|it| it.load(Relaxed)));
    }

    /// Names the member that stands first when the leader goes. All should name the same.
    pub fn set_heir(&self, heir: Option<NodeId>) {
        self.driver.state.lock().core.set_heir(heir);
    }

    /// Starts handing over to `to`, without blocking. False unless this node still leads in `term`,
    /// and `to` is keeping up.
    pub fn start_handover(&self, term: u64, to: NodeId) -> bool {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            let leads = !state.stopped && state.core.status().term == term;
            leads && state.core.transfer_leadership(now_ms, Some(to)).is_ok()
        })
    }

    /// Hands over to `to`, or to the best follower, and waits to learn who leads, unless too few
    /// members are left to elect anyone.
    pub fn transfer_leadership(&self, to: Option<NodeId>) -> Result<NodeId, ChangeError> {
        let driver = &*self.driver;
        let mut state = driver.state.lock();
        let term = state.core.status().term;
        let successor =
            driver.step(&mut state, |state, now_ms| state.core.transfer_leadership(now_ms, to))?;
        if successor == driver.peers.id() {
            return Ok(successor);
        }
        let deadline = Instant::now() + HANDOVER_TIMEOUT;
        loop {
            let status = state.core.status();
            if let Some(leader) = status.leader.filter(|_| status.term > term) {
                return Ok(leader);
            }
            let linked = |id: &NodeId| driver.peers.is_connected(*id, Channel::Control);
            let electable =
                status.members.ids().filter(linked).count() + 1 >= status.members.majority();
            if state.stopped
                || !electable
                || driver.wake.role.wait_until(&mut state, deadline).timed_out()
            {
                return Err(ChangeError::Interrupted);
            }
        }
    }

    /// See [`Core::extend_log`].
    pub fn extend_log(&self, last: LogId, entries: Vec<Entry>) {
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            if !state.writes.is_full() {
                state.core.extend_log(now_ms, last, entries);
            }
        });
    }

    /// See [`Core::hear_disk`].
    pub fn hear_disk(&self, node: NodeId, told: DiskReport) {
        self.driver.state.lock().core.hear_disk(node, told);
    }

    /// See [`Core::hear_of`].
    pub fn hear_of(&self, node: NodeId, committed: LogId) {
        let core = &mut self.driver.state.lock().core;
        core.hear_of(self.driver.now_ms(), node, committed);
    }

    /// See [`Core::set_doubts`].
    pub fn set_doubts(&self, doubts: Vec<Doubt>) {
        self.driver.state.lock().core.set_doubts(doubts);
    }

    /// See [`Core::end_canvass`].
    pub fn end_canvass(&self) {
        self.driver.state.lock().core.end_canvass();
    }

    /// Passes on the operator's word that the cluster has no members but these.
    pub fn vouch(&self, members: Vec<NodeId>) {
        self.driver.state.lock().core.vouch(members);
    }

    /// Passes on the operator's order to do without some members.
    pub fn force(&self, order: Order, has_unread: bool) {
        let core = &mut self.driver.state.lock().core;
        core.set_unread(has_unread);
        core.force(self.driver.now_ms(), order);
    }

    /// Passes on the operator's word that these removed nodes can never vote again. Fails if the
    /// cluster has outgrown an earlier list of members that still could.
    pub fn note_silenced(&self, nodes: &[NodeId]) -> Result<(), ChangeError> {
        let core = &mut self.driver.state.lock().core;
        core.note_silenced(nodes.iter().copied());
        core.check_none_outgrown(core.status().members.0.len())
    }

    /// Ends this node's part, because it has been removed. [`apply::Event::Removed`] follows.
    pub fn retire(&self) {
        self.driver.step(&mut self.driver.state.lock(), |state, _| state.core.retire());
    }

    /// Adds a running node once it has caught up, and waits for that to commit.
    pub fn add_member(&self, member: Member) -> Result<(), ChangeError> {
        self.change_members(|core, now_ms| core.add_member(now_ms, member))
    }

    /// Removes a follower, or a node that has not joined, and waits for that to commit.
    pub fn remove_member(&self, id: NodeId) -> Result<(), ChangeError> {
        self.change_members(|core, now_ms| match core.remove_member(now_ms, id) {
            Err(ChangeError::NotMember(_)) => core.bar(now_ms, id),
            started => started,
        })
    }

    /// Hands over if this node leads, then ends the threads and closes the log. The links stay up.
    pub fn stop(&self) {
        match self.transfer_leadership(None) {
            Ok(leader) => tracing::info!(leader, "handed over"),
            Err(ChangeError::NotLeader) => {}
            Err(error) => tracing::warn!("stopping without a successor: {error}"),
        }
        self.abort();
    }

    /// Stops without handing over. Writes that are not yet durable are dropped, as in a crash.
    pub fn abort(&self) {
        self.driver.stop();
        for thread in self.threads.lock().drain(..) {
            thread.join().expect("a replication thread does not panic");
        }
    }

    fn change_members(
        &self,
        start: impl FnOnce(&mut Core, u64) -> Result<(), ChangeError>,
    ) -> Result<(), ChangeError> {
        let (changer, outcome) = mpsc::sync_channel(1);
        self.driver.step(&mut self.driver.state.lock(), |state, now_ms| {
            if state.stopped {
                return Err(ChangeError::NotLeader);
            }
            start(&mut state.core, now_ms).map(|()| state.changer = Some(changer))
        })?;
        outcome.recv().unwrap_or(Err(ChangeError::Interrupted))
    }
}

fn spawn(
    name: &str,
    driver: &Arc<Driver>,
    work: impl FnOnce(&Driver) + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    let driver = driver.clone();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        Niceness::Urgent.set();
        work(&driver);
    })
}
