//! The vote of a node that has lost its disk, and is still copying the chain.
//!
//! A muster needs every member, but from an empty disk it learns only that the node's last run is
//! over. So a stand-in says that, and grants every muster its vote. It stores nothing, which is what an
//! empty disk that was emptied again would do, and its node counts as an old disk until it has recovered.

use forewarn_types::LogId;

use crate::Message;
use crate::message::{Answer, Body};

/// Only for a disk that shows no entry at all, and only until a [`Core`](crate::Core) starts on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StandIn {
    /// As [`Boot::nonce`](crate::Boot::nonce). The core gets another.
    pub nonce: u64,
    /// As [`Boot::remembered`](crate::Boot::remembered).
    pub remembered: LogId,
}

impl StandIn {
    /// A removed node is given no copy, so this is how an emptied
    /// one learns why. With no log to show, it passes for no rival.
    pub fn ask_if_removed() -> Message {
        Message { term: 0, body: Body::Poll { last: LogId::default() } }
    }

    pub fn is_dismissed_by(message: &Message) -> bool {
        message.body == Body::Dismissed
    }

    pub fn reply(&self, message: &Message) -> Option<Message> {
        match message.body {
            Body::Poll { .. } => {
                let answer = Answer {
                    nonce: self.nonce,
                    last: LogId::default(),
                    committed: LogId::default(),
                    remembered: self.remembered,
                    trusted: false,
                    emptied: true,
                    unused: true,
                    led: false,
                    member: false,
                    copying: true,
                };
                Some(Message { term: 0, body: Body::Answer(answer) })
            }
            Body::Canvass { candidate, muster, .. } if muster == Some(self.nonce) => {
                Some(Message { term: message.term, body: Body::Vote { candidate, granted: true } })
            }
            _ => None,
        }
    }
}
