//! The core behind its lock, and what is done with each of its outputs.
//!
//! There is no core thread. Whichever thread has an input takes the lock, feeds the core and passes
//! its outputs on, which saves two wake-ups for each block on every node. So nothing done under the
//! lock may block.

mod loader;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_consensus::{self as consensus, ChangeError, Core, LogWrite, Message, Output};
use forewarn_log::LogReader;
use forewarn_peers::{Channel, Incoming, Peers};
use forewarn_types::wire::Wire;
use forewarn_types::{Members, NodeId, Register};
use parking_lot::{Condvar, Mutex, MutexGuard};

use self::loader::{Load, Unread};
use crate::apply::Mailbox;
use crate::events::Done;
use crate::ordered::Ordered;
use crate::tail::Tail;
use crate::writer::WriteQueue;

pub struct Driver {
    pub state: Mutex<State>,
    pub peers: Peers,
    pub log: LogReader,
    started: Instant,
    /// When the write under way will count as stalled: at once if it has failed, never if none is.
    pub stalled_at_ms: AtomicU64,
    /// Why the last write failed, if it did.
    pub write_failure: Mutex<Option<forewarn_log::Error>>,
    /// What the node has said of itself. They change only under the lock.
    pub has_wrong_clock: AtomicBool,
    pub is_unfit: AtomicBool,
    pub wake: Wakers,
}

/// One for each kind of thread that waits on [`State`].
#[derive(Default)]
pub struct Wakers {
    pub timer: Condvar,
    pub writer: Condvar,
    pub loader: Condvar,
    pub applier: Condvar,
    pub herald: Condvar,
    /// Those who wait for leadership to move.
    pub role: Condvar,
}

pub struct State {
    pub core: Core,
    pub ordered: Ordered,
    pub tail: Tail,
    pub writes: WriteQueue,
    /// Reads that the tail could not answer: at most one for each follower.
    loads: VecDeque<Load>,
    /// Takes those that the log cannot answer either.
    unread: Option<SyncSender<Unread>>,
    pub mailbox: Mailbox<Done>,
    /// Waits for the end of the membership change under way.
    pub changer: Option<SyncSender<Result<(), ChangeError>>>,
    /// As the links have it.
    register: Register,
    /// When the timer thread will next wake by itself.
    alarm_ms: u64,
    pub stopped: bool,
}

impl State {
    fn deadline_ms(&self) -> u64 {
        self.core.deadline_ms().min(self.ordered.deadline_ms())
    }
}

impl Driver {
    /// `core` must have been made at time 0.
    pub fn new(core: Core, peers: Peers, log: LogReader, applied: u64) -> Self {
        let state = State {
            core,
            ordered: Ordered::new(peers.id()),
            tail: Tail::default(),
            writes: WriteQueue::default(),
            loads: VecDeque::new(),
            unread: None,
            mailbox: Mailbox::new(applied),
            changer: None,
            register: Register::default(),
            alarm_ms: 0,
            stopped: false,
        };
        let wake = Wakers::default();
        Self {
            state: Mutex::new(state),
            peers,
            log,
            started: Instant::now(),
            stalled_at_ms: u64::MAX.into(),
            write_failure: Mutex::default(),
            has_wrong_clock: false.into(),
            is_unfit: false.into(),
            wake,
        }
    }

    pub fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    pub fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    /// Gives the core one input, and acts on what follows from it.
    pub fn step<T>(&self, state: &mut State, input: impl FnOnce(&mut State, u64) -> T) -> T {
        let result = input(state, self.now_ms());
        // A block goes to each follower in an equal message, which is encoded once.
        let mut last_sent: Option<(Message, Bytes)> = None;
        while let Some(output) = self.next_output(state) {
            match output {
                _ if state.stopped => {}
                Output::Send { to, message } => {
                    last_sent.take_if(|(last, _)| *last != message);
                    let (message, bytes) = last_sent.get_or_insert_with(|| {
                        let bytes = message.to_bytes();
                        (message, bytes)
                    });
                    if message.is_ordered() {
                        state.ordered.gather(self.now_us(), to, bytes);
                    } else {
                        self.peers.send(to, Channel::Control, bytes.clone());
                    }
                }
                Output::Write { ticket, write } => {
                    match &write {
                        LogWrite::Append(entries) => state.tail.append(entries),
                        LogWrite::TruncateAfter(index) => state.tail.truncate_after(*index),
                        LogWrite::Term(_) | LogWrite::Copied => {}
                    }
                    state.mailbox.note_write(&write);
                    state.writes.push(ticket, write);
                    self.wake.writer.notify_one();
                }
                Output::Read { to, first, bytes_max } => {
                    let bytes_max = bytes_max as usize;
                    match state.tail.read(first, u64::MAX, bytes_max) {
                        Some(entries) => state.core.loaded(to, entries),
                        None => {
                            state.loads.push_back(Load { to, first, bytes_max });
                            self.wake.loader.notify_one();
                        }
                    }
                }
                Output::Peers(members) => {
                    self.pass_on_register(state);
                    self.peers.set_members(Members(members));
                }
                Output::Event(event) => self.announce(state, event),
            }
        }
        if state.mailbox.has_news() {
            self.wake.herald.notify_one();
        }
        if state.mailbox.has_due() {
            self.wake.applier.notify_one();
        }
        if state.deadline_ms() < state.alarm_ms {
            self.wake.timer.notify_one();
        }
        result
    }

    pub fn on_incoming(&self, channel: Channel, from: NodeId, incoming: Incoming) {
        match incoming {
            Incoming::Message(bytes) if channel == Channel::Entries => self.on_frame(from, &bytes),
            Incoming::Message(bytes) => {
                self.step(&mut self.state.lock(), |state, _| {
                    self.receive(state, channel, from, &bytes)
                });
            }
            // The core takes a reset as a sign of death, so it is not told of a link's return.
            Incoming::LinkReset if self.peers.is_connected(from, channel) => {}
            Incoming::LinkReset => self.step(&mut self.state.lock(), |state, now_ms| {
                state.ordered.relay.link_reset(from);
                state.core.link_reset(now_ms, from);
                self.wake.role.notify_all();
            }),
        }
    }

    pub fn receive(&self, state: &mut State, channel: Channel, from: NodeId, bytes: &Bytes) {
        match Message::from_bytes(bytes) {
            // There a relay names the sender.
            Ok(message) if channel == Channel::Entries && !message.is_ordered() => {}
            // Each new leader sends a window of entries, which a stalled disk would pile up.
            // Dropped ones are sent again.
            Ok(message) if message.is_ordered() && state.writes.is_full() => {}
            Ok(message) => state.core.receive(self.now_ms(), from, message),
            Err(error) => tracing::error!(from, "dropped a consensus message: {error}"),
        }
    }

    pub fn run_timer(&self) {
        /// Waking this late shows that the whole process was held up.
        const OVERSLEPT_MS: u64 = 100;
        /// Time for the links to deliver what arrived meanwhile. Without it the core would take
        /// its own pause for its peers' silence.
        const GRACE: Duration = Duration::from_millis(5);
        let mut state = self.state.lock();
        let mut reported = None;
        while !state.stopped {
            state.ordered.relay.tick(self.now_us());
            self.step(&mut state, |state, now_ms| state.core.tick(now_ms));
            self.pass_on_register(&mut state);
            let waiting = state.core.status().waiting;
            if let Some(wait) = waiting.as_ref().filter(|_| waiting != reported) {
                tracing::warn!("there is no leader: {wait}");
            }
            reported = waiting;
            state.alarm_ms = state.deadline_ms().max(self.now_ms() + 1);
            let alarm = self.started + Duration::from_millis(state.alarm_ms);
            self.wake.timer.wait_until(&mut state, alarm);
            if self.now_ms() > state.alarm_ms + OVERSLEPT_MS {
                MutexGuard::unlocked(&mut state, || std::thread::sleep(GRACE));
            }
        }
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        (state.stopped, state.changer) = (true, None);
        let Wakers { timer, writer, loader, applier, herald, role } = &self.wake;
        for waker in [timer, writer, loader, applier, herald, role] {
            waker.notify_all();
        }
    }

    /// Before any message that counts on a change of members, and on the timer for a commit's effect.
    pub fn pass_on_register(&self, state: &mut State) {
        if let Some(register) = state.core.register().filter(|it| *it != state.register) {
            state.register = register.clone();
            self.peers.set_register(register);
        }
    }

    fn announce(&self, state: &mut State, event: consensus::Event) {
        state.mailbox.hear(&event);
        match event {
            consensus::Event::Leading { .. } | consensus::Event::Following { .. } => {
                self.wake.role.notify_all();
            }
            consensus::Event::MembersChanged(result) => {
                if let Some(changer) = state.changer.take() {
                    let _ = changer.try_send(result);
                }
            }
            _ => {}
        }
    }
}
