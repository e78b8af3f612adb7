//! Joins the core's ordered messages to the channel `Entries`, through the [`Relay`].

use bytes::Bytes;
use forewarn_peers::Channel;
use forewarn_types::NodeId;
use forewarn_types::wire::Wire;
use metrics::{Counter, counter};

use crate::driver::{Driver, State};
use crate::relay::{Frame, Output, Purpose, Relay};

pub struct Ordered {
    pub relay: Relay,
    /// The message that the core is sending, and to whom so far.
    gathered: Option<(Bytes, Vec<NodeId>)>,
    /// For each [`Purpose`].
    sent_bytes: [Counter; 4],
}

impl Ordered {
    pub fn new(id: NodeId) -> Self {
        let sent_bytes = ["own", "forward", "repair", "feedback"]
            .map(|purpose| counter!("forewarn_entries_sent_bytes_total", "purpose" => purpose));
        Self { relay: Relay::new(id, rand::random()), gathered: None, sent_bytes }
    }

    /// Calls in a row with clones of one `message` make one sending.
    pub fn gather(&mut self, now_us: u64, to: NodeId, message: &Bytes) {
        match &mut self.gathered {
            Some((same, all)) if std::ptr::eq(&**same, &**message) && !all.contains(&to) => {
                all.push(to)
            }
            _ => {
                self.send_gathered(now_us);
                self.gathered = Some((message.clone(), vec![to]));
            }
        }
    }

    pub fn deadline_ms(&self) -> u64 {
        self.relay.deadline_us().div_ceil(1000)
    }

    fn send_gathered(&mut self, now_us: u64) {
        if let Some((message, followers)) = self.gathered.take() {
            self.relay.send(now_us, &followers, message);
        }
    }
}

impl Driver {
    pub fn on_frame(&self, from: NodeId, bytes: &Bytes) {
        match Frame::from_bytes(bytes) {
            Ok(frame) => self.step(&mut self.state.lock(), |state, _| {
                state.ordered.relay.receive(self.now_us(), from, frame);
            }),
            Err(error) => tracing::error!(from, "dropped a frame of entries: {error}"),
        }
    }

    /// The core's next output. When it has none, the relay's are acted on, which may give it more.
    pub fn next_output(&self, state: &mut State) -> Option<forewarn_consensus::Output> {
        loop {
            if let Some(output) = state.core.output() {
                return Some(output);
            }
            state.ordered.send_gathered(self.now_us());
            match state.ordered.relay.output()? {
                _ if state.stopped => {}
                Output::Deliver { from, message } => {
                    self.receive(state, Channel::Entries, from, &message)
                }
                Output::Send { to, frame, purpose } => {
                    let bytes = frame.len() as u64;
                    if self.peers.send(to, Channel::Entries, frame) {
                        state.ordered.sent_bytes[purpose as usize].increment(bytes);
                    } else if purpose == Purpose::Own {
                        state.core.link_reset(self.now_ms(), to);
                    }
                }
            }
        }
    }
}
