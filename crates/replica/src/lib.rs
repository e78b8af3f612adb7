//! Replicas: nodes that serve clients, and take no part in consensus.
//!
//! ```text
//! leader --- follower <--> replica <--> replica
//!        \-- follower <--> replica
//!
//! down   committed entries, a heartbeat, answers
//! up     payments, and questions about the head
//! both   mail between the nodes' APIs, and second records of values
//! ```
//!
//! A replica has one *source*: a follower, or a replica with a lower id, so there is no cycle. The leader is
//! nobody's source. Every node runs a [`Source`], and a replica an [`Uplink`] too. A source hands what comes up
//! to its own [`Backend`], as if a client had sent it. So a payment has that member's hint and check.
//!
//! A source keeps nothing durable of a replica, waits for none, and bounds what each can make it hold.

#![forbid(unsafe_code)]

mod credits;
mod message;
mod outbox;
mod post;
mod source;
mod uplink;

use std::time::{Duration, Instant};

use bytes::Bytes;
use forewarn_rpc::{Answer, Arrival, Backend, Batch};
use forewarn_types::NodeId;
use futures::future::BoxFuture;
pub use message::{Message, Outcome, Payment};
pub use post::Post;
pub use source::Source;
pub use uplink::{Applied, Uplink};

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(50);

/// The node. No method may block.
pub trait Host: Backend {
    /// [`Backend::submit`], for a replica's call and its tag.
    fn submit_tagged(
        &self,
        call: (Bytes, Option<u64>),
        batch: Option<Batch>,
        arrival: Arrival,
        timeout: Duration,
    ) -> BoxFuture<'static, Answer>;

    /// Passes on that the call with this tag has ended with no outcome.
    fn release(&self, tag: u64);

    /// The newest block for which a repeated call that came `at` that time gets the original answer.
    fn settled(&self, at: Instant) -> u64;

    /// What the audit tells each replica, again and again.
    fn audit_briefing(&self) -> Vec<Bytes>;

    /// Takes a message from the audit of this node's source.
    fn hear_source(&self, source: NodeId, message: &Bytes);

    /// Takes one from a replica's, which may be hostile.
    fn hear_replica(&self, replica: NodeId, message: &Bytes);
}
