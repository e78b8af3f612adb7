//! The vote of a node that is still copying its store or its log.
//!
//! A muster needs every member, but from each it learns only how good its log is, and that its last
//! run is over. A stand-in says both. It stores no term, and like any such voter it counts only
//! beside a majority that does.

use std::collections::{BTreeMap, BTreeSet};

use forewarn_types::{LogId, NodeId};

use crate::message::{Answer, Body};
use crate::{Message, Origin, Witnessed};

/// Only until a [`Core`](crate::Core) starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StandIn {
    /// As [`Boot::nonce`](crate::Boot::nonce). The core gets another.
    pub nonce: u64,
    /// As [`Boot::remembered`](crate::Boot::remembered).
    pub remembered: LogId,
    pub origin: Origin,
}

/// What a stand-in's disk shows at the moment. Its log meets its [`Claim`](crate::Claim).
#[derive(Clone, Copy, Debug, Default)]
pub struct Shown {
    pub term: u64,
    pub last: LogId,
    pub committed: LogId,
    /// As [`Boot::copied`](crate::Boot::copied).
    pub copied: bool,
    /// See [`LogShape::is_unused`](crate::LogShape::is_unused).
    pub unused: bool,
}

impl StandIn {
    /// Between its [polls](Self::poll). Less than [`Config::patience_ms`](crate::Config::patience_ms), since a
    /// core that has just started may have missed all the earlier ones.
    pub const POLL_MS: u64 = 100;

    /// A removed node is given no copy, so this is how an emptied one learns why. It is also how old
    /// disks that do not name this node hear of its log. Only what is committed is shown, since a node
    /// that cannot lead must hold up no muster that has all of that.
    pub fn poll(committed: LogId, remembered: LogId) -> Message {
        Message { term: 0, body: Body::Poll { last: committed.max(remembered) } }
    }

    /// Adds to a `reply` what its node has [witnessed](crate::Boot::witnessed). It may be the only one
    /// that knows other disks to be old.
    pub fn testify(
        mut reply: Message,
        witnessed: &BTreeMap<NodeId, Witnessed>,
        missed: &BTreeSet<NodeId>,
    ) -> Message {
        if let Body::Answer(answer) = &mut reply.body {
            answer.witnessed.clone_from(witnessed);
            answer.missed.clone_from(missed);
        }
        reply
    }

    pub fn reply(&self, message: &Message, disk: Shown) -> Option<Message> {
        match message.body {
            Body::Poll { .. } => {
                let answer = Answer {
                    nonce: self.nonce,
                    last: disk.last,
                    committed: disk.committed,
                    remembered: self.remembered,
                    witnessed: Default::default(),
                    missed: Default::default(),
                    trusted: false,
                    emptied: disk.copied || disk.last.index == 0,
                    unused: disk.unused,
                    led: false,
                    member: false,
                    unable: true,
                    origin: self.origin,
                };
                Some(Message { term: disk.term, body: Body::Answer(answer) })
            }
            Body::Canvass { candidate, last, muster, .. } if muster == Some(self.nonce) => {
                let body = Body::Vote { candidate, granted: last >= disk.last, stored: false };
                Some(Message { term: message.term, body })
            }
            _ => None,
        }
    }
}
