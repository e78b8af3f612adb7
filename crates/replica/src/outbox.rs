//! What waits to be written in one direction of a session, and the means to end that session.

use std::time::Instant;

use forewarn_peers::{Connection, Socket};
use forewarn_types::wire::Wire;
use parking_lot::{Condvar, Mutex};
use tokio::sync::Notify;

use crate::Message;

/// It is written as one frame. This is over half a second of a whole cluster's payments.
pub(crate) const OUTBOX_BYTES_MAX: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct Outbox {
    state: Mutex<State>,
    wake: Condvar,
    /// When it has been emptied, or closed.
    pub freed: Notify,
}

#[derive(Default)]
struct State {
    frame: Vec<u8>,
    is_due: bool,
    is_closed: bool,
    sockets: Vec<Socket>,
}

impl Outbox {
    /// False if it is full or closed. The message then never leaves.
    pub fn push(&self, message: &Message) -> bool {
        let mut state = self.state.lock();
        let before = state.frame.len();
        message.encode(&mut state.frame);
        if state.is_closed || state.frame.len() > OUTBOX_BYTES_MAX {
            state.frame.truncate(before);
            return false;
        }
        drop(state);
        self.nudge();
        true
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().frame.len()
    }

    pub fn nudge(&self) {
        self.state.lock().is_due = true;
        self.wake.notify_one();
    }

    /// Waits for a message or a nudge, at most `until` then. `None` once it is closed.
    pub fn take(&self, until: Instant) -> Option<Vec<u8>> {
        let mut state = self.state.lock();
        self.wake.wait_while_until(&mut state, |it| !it.is_due && !it.is_closed, until);
        state.is_due = false;
        let frame = (!state.is_closed).then(|| std::mem::take(&mut state.frame));
        drop(state);
        self.freed.notify_waiters();
        frame
    }

    /// `call` then ends with the session.
    pub fn tie(&self, call: &Connection) {
        let mut state = self.state.lock();
        match state.is_closed {
            true => call.socket().close(),
            false => state.sockets.push(call.socket()),
        }
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.sockets.drain(..).for_each(|it| it.close());
        self.wake.notify_one();
        self.freed.notify_waiters();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }
}
