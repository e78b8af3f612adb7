//! Replies to gateways, held back until what they rest on is committed.
//!
//! A refusal waits for more than its basis. A deposed leader's state is committed but old, and it
//! would tell a client "insufficient funds" for a payment that its successor has already
//! receipted. So a refusal leaves only once an entry appended *after* the verdict has committed.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use forewarn_types::NodeId;
use parking_lot::Mutex;

use crate::Cluster;
use crate::protocol::{Message, Reply, Round};

/// Where a reply goes.
pub type Route = (NodeId, Round);

/// Replies, gathered so that each gateway gets one message.
#[derive(Default)]
pub struct Batch {
    replies: HashMap<Route, Vec<Reply>>,
    len: usize,
}

impl Batch {
    pub fn push(&mut self, route: Route, reply: Reply) {
        self.replies.entry(route).or_default().push(reply);
        self.len += 1;
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }
}

struct Waiting {
    applied: u64,
    /// One batch for each block after `applied` that has been cut.
    batches: VecDeque<Batch>,
}

pub struct Outlet {
    cluster: Arc<dyn Cluster>,
    waiting: Mutex<Waiting>,
}

impl Outlet {
    pub fn new(cluster: Arc<dyn Cluster>, head: u64) -> Self {
        Self { cluster, waiting: Mutex::new(Waiting { applied: head, batches: VecDeque::new() }) }
    }

    /// Sends replies that rest on no state.
    pub fn send(&self, (to, round): Route, replies: Vec<Reply>) {
        if !replies.is_empty() {
            self.cluster.send(to, Message::Replies { round, replies });
        }
    }

    pub fn send_batch(&self, batch: Batch) {
        batch.replies.into_iter().for_each(|(route, replies)| self.send(route, replies));
    }

    /// Notes that the next block was cut. `refusals` leave when it is applied.
    pub fn cut(&self, refusals: Batch) {
        #[cfg(feature = "planted-bugs")]
        if forewarn_types::planted("uncommitted-refusal") {
            self.send_batch(refusals);
            return self.waiting.lock().batches.push_back(Batch::default());
        }
        self.waiting.lock().batches.push_back(refusals);
    }

    /// Sends refusals whose basis is applied, when no block follows to confirm the leadership.
    pub fn confirm_and_send(
        self: &Arc<Self>,
        refusals: Batch,
        sent: impl FnOnce() + Send + 'static,
    ) {
        let outlet = self.clone();
        self.cluster.confirm(Box::new(move || {
            outlet.send_batch(refusals);
            sent();
        }));
    }

    /// Names this node's head, once that is known to be current. It would not be on a leader that
    /// has been deposed, nor on one that applies a block after a follower has receipted it.
    pub fn answer_head(self: &Arc<Self>, route: Route, question: u64) {
        let outlet = self.clone();
        self.cluster.when_current(Box::new(move || {
            let number = outlet.waiting.lock().applied;
            outlet.send(route, vec![Reply::Head { question, number }]);
        }));
    }

    pub fn applied(&self, number: u64) {
        let mut waiting = self.waiting.lock();
        let count = (number - waiting.applied) as usize;
        waiting.applied = number;
        let due: Vec<Batch> = waiting.batches.drain(..count).collect();
        drop(waiting);
        due.into_iter().for_each(|batch| self.send_batch(batch));
    }
}
