//! The link with one peer on one channel: a connection each way, and the queue of the outbound one.
//!
//! Each connection carries messages in one direction only, so reading never waits for writing.
//! Nothing is queued while the outbound connection is down.
//!
//! Waking a thread costs more than writing a small message. So on a quiet link the sender writes it,
//! and the link's thread is for large messages, for bursts, and for whatever would have to wait.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_types::NodeId;
use parking_lot::{Condvar, Mutex};

use crate::connection::{Connection, Socket, WRITE_BUFFER_BYTES};
use crate::handshake::Purpose;
use crate::{Channel, Handler, Incoming, MESSAGE_BYTES_MAX, Shared};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const REDIAL_DELAY_MIN: Duration = Duration::from_millis(10);
/// A peer that comes back dials us, which cuts this wait short.
pub const REDIAL_DELAY_MAX: Duration = Duration::from_millis(250);
/// What a queued message costs besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// rustls walks the whole batch for each record that it fills.
const BATCH_MESSAGES_MAX: usize = 256;
/// The sender may hold a lock. Where packets are costly, seven writes of 26 KiB under one made it the
/// limit of the whole cluster (journal/relaying.md).
const AT_ONCE_BYTES_MAX: usize = 8 << 10;
const _: () = assert!(AT_ONCE_BYTES_MAX < WRITE_BUFFER_BYTES / 2);
/// Twice what a gateway sends at most. Its hints may be hostile.
const GATEWAY_BYTES_MAX: usize = 8 << 20;
/// Nothing more is read for so long from a peer that sends a longer one, or it could send them without end.
const TOO_LONG_PAUSE: Duration = Duration::from_secs(1);
/// A message this soon after the last is part of a burst, which the link's thread writes in batches.
const BURST_GAP: Duration = Duration::from_micros(100);

pub(crate) struct Link {
    pub peer: NodeId,
    pub channel: Channel,
    handler: Handler,
    state: Mutex<State>,
    wake: Condvar,
    /// The outbound connection. With `state` locked, it may only be tried.
    writer: Mutex<Option<Connection>>,
    /// Held by the thread that reads the inbound connection. Without it, the last messages of a
    /// replaced connection could be delivered after the first of its successor.
    delivering: Mutex<()>,
}

#[derive(Default)]
struct State {
    outbound: Option<Socket>,
    inbound: Option<Socket>,
    /// When the newer of the two was opened.
    opened: Option<Instant>,
    queue: Vec<Bytes>,
    /// Includes the batch being written.
    queued_bytes: usize,
    last_sent: Option<Instant>,
    /// The inbound connection came or went, or a sender's write is unfinished, so the outbound
    /// connection should look to itself now.
    nudged: bool,
    closed: bool,
    problem: Option<String>,
}

impl Link {
    pub fn start(
        shared: Arc<Shared>,
        peer: NodeId,
        channel: Channel,
        handler: Handler,
    ) -> io::Result<Arc<Self>> {
        let link = Arc::new(Self {
            peer,
            channel,
            handler,
            state: Mutex::default(),
            wake: Condvar::new(),
            writer: Mutex::new(None),
            delivering: Mutex::new(()),
        });
        let dialler = link.clone();
        crate::spawn(format!("link-to-{peer}"), move || dialler.keep_dialling(&shared))?;
        Ok(link)
    }

    pub fn send(&self, message: Bytes) -> bool {
        let mut state = self.state.lock();
        let accepted = state.outbound.is_some()
            && state.queued_bytes < self.channel.queue_bytes_max()
            && message.len() <= MESSAGE_BYTES_MAX;
        if !accepted {
            return false;
        }
        let now = Instant::now();
        let quiet = state.last_sent.replace(now).is_none_or(|last| now >= last + BURST_GAP);
        // With nothing queued or being written, holding the writer keeps this message's turn.
        if quiet
            && state.queued_bytes == 0
            && message.len() <= AT_ONCE_BYTES_MAX
            && let Some(mut writer) = self.writer.try_lock()
            && let Some(connection) = writer.as_mut().filter(|it| it.is_flushed())
        {
            drop(state);
            connection.send_at_once(&message);
            let flushed = connection.is_flushed();
            drop(writer);
            if !flushed {
                self.nudge(&mut self.state.lock());
            }
        } else {
            state.queued_bytes += message.len() + MESSAGE_OVERHEAD_BYTES;
            state.queue.push(message);
            drop(state);
            self.wake.notify_one();
        }
        true
    }

    pub fn age(&self) -> Option<Duration> {
        let state = self.state.lock();
        let is_connected = state.outbound.is_some() && state.inbound.is_some();
        state.opened.filter(|_| is_connected).map(|opened| opened.elapsed())
    }

    pub fn problem(&self) -> Option<String> {
        self.state.lock().problem.clone()
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.outbound.iter().chain(&state.inbound).for_each(Socket::close);
        self.nudge(&mut state);
    }

    /// Delivers what arrives on `connection`, until it ends or another replaces it.
    pub fn deliver(&self, mut connection: Connection) {
        self.channel.set_thread_priority();
        let socket = connection.socket();
        {
            let mut state = self.state.lock();
            if state.closed {
                return;
            }
            state.inbound.replace(socket.clone()).iter().for_each(Socket::close);
            state.opened = Some(Instant::now());
            self.nudge(&mut state);
        }
        let _delivering = self.delivering.lock();
        // The peer's first frame shows that its end takes messages, so the answers to whatever
        // the handler now sends again will not be dropped.
        let mut result = connection.receive_frame(0).map(|_| self.reset());
        let is_gateway = self.channel == Channel::Gateway;
        let bytes_max = if is_gateway { GATEWAY_BYTES_MAX } else { MESSAGE_BYTES_MAX };
        while result.is_ok() {
            result = connection.receive_within(bytes_max).map(|message| {
                (self.handler)(self.peer, Incoming::Message(message));
            });
            connection.delay_acknowledgements();
        }
        if let Some(error) = result.err().filter(|it| it.kind() == io::ErrorKind::FileTooLarge) {
            tracing::warn!(peer = self.peer, channel = ?self.channel, "{error}");
            std::thread::sleep(TOO_LONG_PAUSE);
        }
        {
            let mut state = self.state.lock();
            state.inbound.take_if(|current| Arc::ptr_eq(&current.0, &socket.0));
            self.nudge(&mut state);
        }
        self.reset();
    }

    fn nudge(&self, state: &mut State) {
        state.nudged = true;
        self.wake.notify_one();
    }

    fn reset(&self) {
        if !self.state.lock().closed {
            (self.handler)(self.peer, Incoming::LinkReset);
        }
    }

    fn keep_dialling(&self, shared: &Shared) {
        self.channel.set_thread_priority();
        let mut delay = REDIAL_DELAY_MIN;
        loop {
            let mut dialled = Instant::now();
            let error = match shared.dial(self.peer, Purpose::Link(self.channel)) {
                Ok(connection) => {
                    delay = REDIAL_DELAY_MIN;
                    let Err(error) = self.pump(connection);
                    dialled = Instant::now();
                    *self.writer.lock() = None;
                    let mut state = self.state.lock();
                    (state.outbound, state.queue, state.queued_bytes) = (None, Vec::new(), 0);
                    drop(state);
                    self.reset();
                    error
                }
                Err(error) => {
                    shared.retire_unless_member(self);
                    error
                }
            };
            let mut state = self.state.lock();
            if state.closed {
                return;
            }
            let problem = Some(error.to_string());
            if state.problem != problem {
                state.problem = problem;
                self.report(&error);
            }
            if !state.nudged {
                // An attempt that timed out has waited long enough.
                self.wake.wait_until(&mut state, dialled + delay);
            }
            state.nudged = false;
            delay = (delay * 2).min(REDIAL_DELAY_MAX);
        }
    }

    /// One channel speaks for all, so that a lost peer is one line in the log.
    fn report(&self, error: &io::Error) {
        let (peer, channel) = (self.peer, self.channel);
        if channel != Channel::Control {
            tracing::debug!(peer, ?channel, "no link: {error}");
        } else if error.kind() == ErrorKind::PermissionDenied {
            tracing::error!(peer, "refused: {error}");
        } else {
            tracing::info!(peer, "no link: {error}");
        }
    }

    /// Writes the queue to `connection` until that fails.
    fn pump(&self, mut connection: Connection) -> io::Result<std::convert::Infallible> {
        {
            let mut state = self.state.lock();
            (state.outbound, state.problem) = (Some(connection.socket()), None);
            state.opened = Some(Instant::now());
        }
        connection.send_keepalive()?;
        *self.writer.lock() = Some(connection);
        self.reset();
        let mut batch: Vec<Bytes> = Vec::new();
        loop {
            let written: usize =
                batch.drain(..).map(|message| message.len() + MESSAGE_OVERHEAD_BYTES).sum();
            let mut state = self.state.lock();
            state.queued_bytes -= written;
            if state.queue.is_empty() && !state.nudged {
                self.wake.wait_for(&mut state, KEEPALIVE_INTERVAL);
            }
            if state.closed {
                return Err(ErrorKind::ConnectionAborted.into());
            }
            state.nudged = false;
            std::mem::swap(&mut batch, &mut state.queue);
            drop(state);
            let mut writer = self.writer.lock();
            let connection = writer.as_mut().expect("only this thread takes it away");
            if batch.is_empty() {
                connection.check_open()?;
                connection.send_keepalive()?;
            }
            batch.chunks(BATCH_MESSAGES_MAX).try_for_each(|messages| connection.send(messages))?;
        }
    }
}
